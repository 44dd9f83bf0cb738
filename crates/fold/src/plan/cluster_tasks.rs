//! Which query node runs each [cluster task](silt_core::catalog::ClusterTask).
//!
//! A move interrupts a task, so one stays where it is unless its node is not up, or has well over its share.
//! Tasks belong to no client, so they run in the default pool, and in the others only while it has no node up.

use std::collections::BTreeMap;

use silt_core::NodeName;
use silt_core::catalog::{Catalog, MemberState, Role, TaskClaim};

pub fn moves(catalog: &Catalog) -> Vec<(TaskClaim, NodeName)> {
    let up = || catalog.members_with(Role::Query).filter(|member| member.state == MemberState::Up);
    let has_default_pool = up().any(|member| member.pool.is_default());
    let nodes = up().filter(|member| member.pool.is_default() || !has_default_pool);
    let mut counts: BTreeMap<&NodeName, usize> = nodes.map(|member| (&member.name, 0)).collect();
    if counts.is_empty() {
        return Vec::new();
    }
    let share = catalog.tasks.by_id.len().div_ceil(counts.len());
    let mut homeless = Vec::new();
    for task in catalog.tasks.by_id.values() {
        match task.node.as_ref().and_then(|node| counts.get_mut(node)) {
            Some(count) if *count < share + share / 4 => *count += 1,
            _ => homeless.push(task.latest_claim()),
        }
    }
    let place = |task| {
        let (&node, count) = counts.iter_mut().min_by_key(|(_, count)| **count).expect("a node is up");
        *count += 1;
        (task, node.clone())
    };
    homeless.into_iter().map(place).collect()
}

#[cfg(test)]
mod tests {
    use silt_core::Epoch;
    use silt_core::catalog::Member;
    use silt_log::{Maintenance, StateMachine, TaskCommand};

    use super::*;

    fn set_node(log: &mut StateMachine, name: &str, state: MemberState) {
        let member = Member {
            name: name.into(),
            role: Role::Query,
            state,
            rpc: name.into(),
            http: String::new(),
            sql: None,
            zone: None,
            pool: <_>::default(),
        };
        log.propose(Maintenance::PutMember(member)).0.unwrap();
    }

    /// Carries out one plan, which must leave nothing to do. Returns how many tasks it moved, and how many each node has.
    fn settle(log: &mut StateMachine) -> (usize, Vec<usize>) {
        let planned = moves(log.catalog());
        log.propose(Maintenance::Task(TaskCommand::Assign(planned.clone()))).0.unwrap();
        let catalog = log.catalog();
        assert_eq!(moves(catalog), []);
        let count = |name| catalog.tasks.by_id.values().filter(|task| task.node.as_ref() == Some(name)).count();
        (planned.len(), catalog.members.keys().map(count).collect())
    }

    #[test]
    fn tasks_spread_leave_a_node_that_goes_and_otherwise_stay() {
        let mut log = StateMachine::new(Epoch(1));
        for _ in 0..24 {
            log.propose(Maintenance::Task(TaskCommand::Create { kind: "test".into() })).0.unwrap();
        }
        set_node(&mut log, "a", MemberState::Starting);
        assert_eq!(settle(&mut log), (0, vec![0]));
        set_node(&mut log, "a", MemberState::Up);
        assert_eq!(settle(&mut log), (24, vec![24]));
        ["b", "c", "d"].into_iter().for_each(|name| set_node(&mut log, name, MemberState::Up));
        assert_eq!(settle(&mut log), (17, vec![7, 6, 6, 5]));
        set_node(&mut log, "b", MemberState::Down);
        assert_eq!(settle(&mut log), (6, vec![8, 0, 8, 8]));
        set_node(&mut log, "c", MemberState::Draining);
        assert_eq!(settle(&mut log), (8, vec![12, 0, 0, 12]));
    }
}
