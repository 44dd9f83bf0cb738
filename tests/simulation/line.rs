//! The collector deletes nothing from a bucket whose line has gone another way than its log.

use std::time::Duration;

use silt_core::object::Publisher;
use silt_core::{Lsn, ObjectName};
use silt_fence::{FenceError, Mismatch};
use silt_fold::scheduler::Collector;
use tokio::time::Instant;

use crate::harness::{Cluster, ClusterSettings, Table, simulate};
use crate::scheduling::upserts;

/// The rival is one mark ahead, or so far ahead that the name of this log's next mark is free again.
#[test]
fn a_log_that_has_been_forked_collects_nothing() {
    for lead in [1, 5] {
        simulate(async {
            let cluster = Cluster::start(0, ClusterSettings { has_no_scheduler: true, ..<_>::default() }).await;
            let (store, epoch) = (&cluster.client.store, cluster.snapshot().await.catalog.epoch);
            let orphan = ObjectName::new(epoch, Publisher::Checkpoint { lsn: Lsn(1) }, 0, 0, "pack");
            let collect = async || {
                store.put(&orphan, "rows".into()).await.unwrap();
                Collector::new(&cluster.client).sweep(&ObjectName::epoch_prefix(epoch), None).await
            };
            collect().await.unwrap();
            assert!(cluster.objects().await.is_empty());

            let ours = cluster.snapshot().await.catalog.line.number;
            let mark = store.get(&ObjectName::in_line(epoch, (ours, 0))).await.unwrap();
            store.put(&ObjectName::in_line(epoch, (ours + lead, 0)), mark).await.unwrap();
            // This log has made its own next mark, and was about to put it.
            cluster.client.log.propose(silt_log::Maintenance::ExtendLine { after: ours, token: 7 }).await.unwrap();
            let refusal = cluster.client.fence().cover(Lsn::ZERO).await.unwrap_err();
            assert!(matches!(refusal, FenceError::WrongStore(Mismatch::ForeignMark { .. })), "{refusal}");
            assert_eq!(collect().await, Err(refusal.into()));
            assert!(cluster.objects().await.contains(&orphan));
        });
    }
}

#[test]
fn only_a_restart_of_every_log_node_waits_for_the_lease() {
    simulate(async {
        let mut cluster = Cluster::start(0, ClusterSettings::default()).await;
        let mut table = Table::create(&cluster, "t", false).await;
        let mut time_a_fold = async |cluster: &Cluster| {
            table.write(cluster, &upserts(0..10)).await;
            let began = Instant::now();
            cluster.fold_everything().await;
            began.elapsed()
        };
        time_a_fold(&cluster).await;
        let leader = cluster.leader().await;
        cluster.machines.kill(&leader).await;
        assert!(time_a_fold(&cluster).await < Duration::from_secs(4));
        cluster.machines.start(&leader);
        cluster.machines.restart("log").await;
        assert!((6..12).contains(&time_a_fold(&cluster).await.as_secs()));
    });
}
