//! Look-ups of a tablet that applies nothing for an hour, while its queue fills with staged commits and small writes.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use silt_delta::DeltaSettings;
use silt_log::{CommitRequest, Op, StagingId};
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::table::{Rows, Table, Write, key};
use crate::{fold, write};

const KEYS: u32 = 30;

fn writes(random: &mut StdRng, round: i64) -> Vec<(u32, i64, Write)> {
    let kinds = [Write::Upsert, Write::Upsert, Write::Delete, Write::Merge(3), Write::Merge(4)];
    let write = |_| (random.random_range(0..KEYS), round + random.random_range(0..6), *kinds.choose(random).unwrap());
    (0..8).map(write).collect()
}

#[tokio::test(start_paused = true)]
async fn a_peek_has_the_rows_of_every_snapshot_that_a_stalled_tablet_has_yet_to_apply() {
    for seed in 0..12 {
        let (random, is_versioned) = (&mut StdRng::seed_from_u64(seed), seed % 3 == 0);
        let settings = DeltaSettings { staged_memory_bytes: (seed % 2) << 20, ..DeltaSettings::default() };
        let mut cluster = Cluster::start(seed, &["delta-1"], settings, <_>::default());
        cluster.run_with_latency("delta-1", cluster.world.disk(), Duration::from_secs(3600));
        let mut table = Table::create(&cluster, "t", 1, is_versioned);
        write(&cluster, &mut table, 0..KEYS, Write::Upsert);
        // Its swap waits for the key index.
        fold(&cluster, &mut table).await;

        let mut snapshots = Vec::new();
        for round in 0..12 {
            if random.random() {
                let (id, void) = (StagingId(random.random()), vec![key(0), key(1)]);
                for _ in 0..3 {
                    let batch = table.batch(&cluster.catalog(), &writes(random, round), &void);
                    cluster.append(|state| state.stage(id, batch)).unwrap();
                }
                cluster.commit(CommitRequest::of([Op::Staged { id, void }]));
            } else {
                let batch = table.batch(&cluster.catalog(), &writes(random, round), &[]);
                cluster.commit(CommitRequest::of([Op::Write(batch)]));
            }
            snapshots.push((cluster.lsn(), table.rows.clone()));
        }

        let (catalog, mut answered) = (cluster.catalog(), 0);
        for (at, rows) in &snapshots {
            for key in (0..KEYS).map(key) {
                match table.peek(&cluster, (&catalog, *at), std::slice::from_ref(&key)).await {
                    Ok(found) => {
                        let expected = Rows::from_iter(rows.get(&key).map(|row| (key.clone(), row.clone())));
                        assert_eq!(found, expected, "seed {seed}, at {at}");
                        answered += 1;
                    }
                    // Only apply knows whether the swap keeps the version of a deleted key.
                    Err(refusal) => assert!(is_versioned && refusal.is_retry(), "seed {seed}: {refusal}"),
                }
            }
        }
        assert!(answered > snapshots.len() * KEYS as usize / 2, "seed {seed}: {answered}");
        let keys = [key(3)];
        let applied = timeout(Duration::from_secs(1), cluster.client.locate(&catalog, table.id, &keys, snapshots[0].0));
        assert!(!matches!(applied.await, Ok(Ok(_))), "seed {seed}: the tablet did not stall");
    }
}
