//! Tasks that count, one commit at a time, while their nodes and the log's are killed and cut off.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use silt_core::catalog::{Member, MemberState, Role, TaskClaim};
use silt_core::{ClusterTaskId, Error, Lsn, Result};
use silt_log::{CommitRequest, LogClient, Maintenance, Op, Outcome, Report, SourcePosition, TaskCommand, TaskWorkers};
use tokio::time::sleep;

use crate::harness::{Cluster, ClusterSettings, Equipment, LOG_NODES, eventually, member, simulate};

const RUNNERS: [&str; 2] = ["query-2", "query-3"];
const TASKS: u64 = 4;
const GOAL: u64 = 600;

/// The generation of each acknowledged commit, by task and LSN.
type Acknowledged = Arc<Mutex<BTreeMap<(ClusterTaskId, Lsn), u64>>>;

/// It reads its position only once, so it would repeat a number if an earlier run could still commit.
async fn count(log: LogClient, claim: TaskClaim, acknowledged: Acknowledged) -> Result<()> {
    let name = claim.task.to_string();
    let last = log.sources().await?.into_iter().find(|(source, _)| *source == name).map_or(0, |(_, last)| last);
    for sequence in last + 1..=GOAL {
        let source = Some(SourcePosition { name: name.clone(), sequence, previous: None });
        match log.commit(CommitRequest { source, ..CommitRequest::of([Op::CheckClaim(claim)]) }).await? {
            Outcome::Committed(lsn) => acknowledged.lock().insert((claim.task, lsn), claim.generation),
            // A panic would only have the task run again.
            _ => acknowledged.lock().insert((claim.task, Lsn::ZERO), u64::MAX),
        };
        if sequence % 250 == 0 {
            return Err(Error::retry("a passing fault"));
        }
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

async fn runner(equipment: Equipment, acknowledged: Acknowledged) {
    let log = equipment.connect().await.log;
    let me = Member { state: MemberState::Up, ..member(&equipment.name, Role::Query) };
    let (mut workers, its_log) = (TaskWorkers::default(), log.clone());
    workers.add("count", move |claim| count(its_log.clone(), claim, acknowledged.clone()));
    tokio::select! {
        biased;
        never = log.keep_reporting(|| Report::new(me.clone())) => match never {},
        never = log.keep_running_tasks(&me, workers) => match never {},
    }
}

async fn count_through_faults(seed: u64) {
    let mut cluster = Cluster::start(seed, ClusterSettings::default()).await;
    let (acknowledged, mut random) = (Acknowledged::default(), StdRng::seed_from_u64(seed));
    let start = |cluster: &mut Cluster, name| cluster.machines.run(name, |it| runner(it, acknowledged.clone()));
    RUNNERS.into_iter().for_each(|name| start(&mut cluster, name));
    // The test's own client is a query node too, and runs its share.
    let (log, me) = (cluster.client.log.clone(), member("query-1", Role::Query));
    let (mut workers, its_log, its_record) = (TaskWorkers::default(), log.clone(), acknowledged.clone());
    workers.add("count", move |claim| count(its_log.clone(), claim, its_record.clone()));
    let faults = async {
        cluster.await_up().await;
        for _ in 0..TASKS {
            log.propose(Maintenance::Task(TaskCommand::Create { kind: "count".into() })).await.unwrap();
        }
        for _ in 0..8 {
            let (node, log_node) = (*RUNNERS.choose(&mut random).unwrap(), *LOG_NODES.choose(&mut random).unwrap());
            let length = Duration::from_millis(random.random_range(0..8000));
            sleep(Duration::from_secs(2)).await;
            match random.random_range(0..3) {
                0 => {
                    cluster.machines.kill(node).await;
                    sleep(length).await;
                    start(&mut cluster, node);
                }
                1 => {
                    cluster.machines.world.network.isolate(node);
                    sleep(length).await;
                    cluster.machines.world.network.heal();
                }
                _ => cluster.machines.restart(log_node).await,
            }
        }
        cluster.until("every task has finished", |catalog| catalog.tasks.by_id.is_empty()).await;
    };
    tokio::select! {
        biased;
        () = faults => {}
        never = log.keep_running_tasks(&me, workers) => match never {},
    }

    let positions = eventually("the positions", async || log.sources().await).await;
    assert_eq!(positions, Vec::from_iter((1..=TASKS).map(|task| (task.to_string(), GOAL))), "seed {seed}");
    let commits = Vec::from_iter(acknowledged.lock().iter().map(|(&(task, _), &generation)| (task, generation)));
    assert!(commits.is_sorted(), "seed {seed}: a run has committed after a later one, or repeated its number");
}

#[test]
fn a_task_goes_on_elsewhere_and_no_earlier_run_commits() {
    for seed in 0..12 {
        simulate(count_through_faults(seed));
    }
}
