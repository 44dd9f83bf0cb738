//! Deciding the steps of a [cluster task](silt_core::catalog::ClusterTask).

use std::sync::Arc;

use silt_core::catalog::{Catalog, ClusterTask, ClusterTaskEdit, Role};
use silt_core::{NodeName, Result};

use super::checks::{distinct, require};
use crate::TaskCommand;

pub(super) fn task_edits(catalog: &Catalog, command: TaskCommand) -> Result<Vec<ClusterTaskEdit>> {
    let tasks = &catalog.tasks;
    match command {
        TaskCommand::Create { kind } => Ok(vec![tasks.create(&kind)?]),
        TaskCommand::Assign(moves) => {
            require(distinct(moves.iter().map(|(from, _)| from.task)), "a task is assigned twice")?;
            let is_query_node = |name| catalog.members.get(name).is_some_and(|member| member.role == Role::Query);
            let possible = moves.iter().filter(|(_, node)| is_query_node(node));
            Ok(possible.filter_map(|(from, node)| Some(next_generation(tasks.check(*from).ok()?, node))).collect())
        }
        TaskCommand::Claim { task, node, rpc } => {
            let is_member = catalog.members.get(&node).is_some_and(|member| member.rpc == rpc);
            let assigned = tasks.by_id.get(&task).filter(|task| is_member && task.node.as_ref() == Some(&node));
            require(assigned.is_some(), "the task is not this node's")?;
            Ok(Vec::from_iter(assigned.map(|task| next_generation(task, &node))))
        }
        TaskCommand::Finish(claim) => Ok(vec![ClusterTaskEdit::Remove(tasks.check(claim)?.id)]),
        TaskCommand::Cancel(task) => {
            Ok(Vec::from_iter(tasks.by_id.contains_key(&task).then_some(ClusterTaskEdit::Remove(task))))
        }
    }
}

fn next_generation(task: &ClusterTask, node: &NodeName) -> ClusterTaskEdit {
    let next = ClusterTask { node: Some(node.clone()), generation: task.generation + 1, ..task.clone() };
    ClusterTaskEdit::Put(Arc::new(next))
}

#[cfg(test)]
mod tests {
    use silt_core::catalog::{Member, MemberState, TaskClaim};
    use silt_core::{ClusterTaskId, Epoch};

    use super::*;
    use crate::{CommitRequest, Maintenance, Op, Outcome, SourcePosition, StateMachine};

    const TASK: ClusterTaskId = ClusterTaskId(1);

    struct TaskScript(StateMachine);

    impl TaskScript {
        fn with_a_task() -> Self {
            let mut log = StateMachine::new(Epoch(1));
            for (name, role) in [("a", Role::Query), ("b", Role::Query), ("delta", Role::Delta)] {
                let (state, http) = (MemberState::Up, String::new());
                let member = Member {
                    name: name.into(),
                    role,
                    state,
                    rpc: name.into(),
                    http,
                    sql: None,
                    zone: None,
                    pool: <_>::default(),
                };
                log.propose(Maintenance::PutMember(member)).0.unwrap();
            }
            let mut script = Self(log);
            script.run(TaskCommand::Create { kind: "test".into() }).unwrap();
            script
        }

        fn run(&mut self, command: TaskCommand) -> Result<()> {
            self.0.propose(Maintenance::Task(command)).0.map(drop)
        }

        fn task(&self) -> &ClusterTask {
            &self.0.catalog().tasks.by_id[&TASK]
        }

        fn assign(&mut self, node: &str) {
            self.run(TaskCommand::Assign(vec![(self.task().latest_claim(), node.into())])).unwrap();
        }

        fn claim(&mut self, node: &str, rpc: &str) -> Result<TaskClaim> {
            self.run(TaskCommand::Claim { task: TASK, node: node.into(), rpc: rpc.into() })?;
            Ok(self.task().latest_claim())
        }

        fn commit(&mut self, claim: TaskClaim, sequence: u64) -> Result<Outcome> {
            let source = Some(SourcePosition { name: "feed".into(), sequence, previous: None });
            self.0.commit(CommitRequest { source, ..CommitRequest::of([Op::CheckClaim(claim)]) }).0
        }
    }

    #[test]
    fn offsets_are_set_only_by_a_commit_that_is_carried_out() {
        let mut log = TaskScript::with_a_task();
        log.assign("a");
        let [former, claim] = [(); 2].map(|()| log.claim("a", "a").unwrap());
        let mut set = |claim, sequence, offset| {
            let source = Some(SourcePosition { name: "feed".into(), sequence, previous: None });
            let ops = [Op::CheckClaim(claim), Op::SetOffsets(TASK, vec![("p".into(), offset)])];
            drop(log.0.commit(CommitRequest { source, ..CommitRequest::of(ops) }));
            log.0.offsets_of(TASK).pop().map(|(_, offset)| offset)
        };
        assert_eq!(set(claim, 1, 7), Some(7));
        assert_eq!(set(claim, 1, 8), Some(7));
        assert_eq!(set(former, 2, 9), Some(7));
        assert_eq!(set(claim, 2, 0), None);
    }

    #[test]
    fn a_move_a_new_run_and_the_end_each_shut_out_the_run_before() {
        let mut log = TaskScript::with_a_task();
        log.assign("a");
        let first = log.claim("a", "a").unwrap();
        assert!(matches!(log.commit(first, 1), Ok(Outcome::Committed(_))));
        let second = log.claim("a", "a").unwrap();
        assert!(log.commit(first, 2).is_err());
        assert!(matches!(log.commit(second, 2), Ok(Outcome::Committed(_))));
        log.assign("b");
        assert!(log.commit(second, 3).is_err() && log.run(TaskCommand::Finish(second)).is_err());
        let third = log.claim("b", "b").unwrap();
        log.run(TaskCommand::Finish(third)).unwrap();
        assert!(log.commit(third, 3).is_err());
        assert_eq!(log.0.sources(), [("feed".to_owned(), 2)]);
        assert!([first, second, third].iter().all(|&claim| log.0.catalog().tasks.has_superseded(claim)));
    }

    /// Two runs may cut a stream into different transactions, so the old one must not take the new one's for its own.
    #[test]
    fn an_old_run_is_not_told_that_it_has_resent() {
        let mut log = TaskScript::with_a_task();
        log.assign("a");
        let (old, new) = (log.claim("a", "a").unwrap(), log.claim("a", "a").unwrap());
        log.commit(new, 1).unwrap();
        assert!(log.commit(old, 1).is_err());
        assert_eq!(log.commit(new, 1), Ok(Outcome::Resent));
    }

    #[test]
    fn only_the_assigned_process_can_claim() {
        let mut log = TaskScript::with_a_task();
        assert!(log.claim("a", "a").is_err());
        log.assign("a");
        assert!(log.claim("b", "b").is_err() && log.claim("a", "the address of a twin").is_err());
        assert!(log.claim("a", "a").is_ok());
    }

    #[test]
    fn a_stale_or_impossible_move_is_skipped() {
        let mut log = TaskScript::with_a_task();
        let stale = log.task().latest_claim();
        log.assign("a");
        log.run(TaskCommand::Assign(vec![(stale, "b".into())])).unwrap();
        log.assign("delta");
        log.assign("absent");
        assert_eq!((log.task().node.clone(), log.task().generation), (Some("a".into()), 1));
    }

    #[test]
    fn a_task_that_is_made_again_has_another_id() {
        let mut log = TaskScript::with_a_task();
        log.run(TaskCommand::Cancel(TASK)).unwrap();
        log.run(TaskCommand::Create { kind: "test".into() }).unwrap();
        assert!(log.0.catalog().tasks.by_id.keys().eq([&TASK.next()]));
    }
}
