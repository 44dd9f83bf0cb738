use openraft::EntryPayload;
use openraft::storage::{IOFlushed, RaftLogStorage};
use silt_core::UnixMillis;
use silt_host::Disk;
use silt_host::simulated::{MemoryDisk, World};

use super::Wal;
use crate::Settings;
use crate::node::raft::{Entry, LogId, Stamped, genesis, log_id};
use crate::proposal::Proposal;

fn entry(log_id: LogId) -> Entry {
    let proposal = Proposal { header: log_id.to_string().into(), body: vec![7; 200].into() };
    Entry { log_id, payload: EntryPayload::Normal(Stamped { at: UnixMillis::ZERO, proposal }) }
}

async fn open(world: &World, disk: &MemoryDisk, snapshot: LogId) -> Wal {
    let settings = Settings { segment_bytes: 700, tail_bytes: 700, ..Settings::default() };
    Wal::open(&world.host("log", disk), &settings, snapshot).await.unwrap()
}

async fn append(wal: &mut Wal, ids: &[LogId]) -> bool {
    wal.append(ids.iter().copied().map(entry).collect::<Vec<_>>(), IOFlushed::noop()).await.unwrap();
    wal.settled().await.is_ok()
}

async fn contents(wal: &mut Wal) -> Vec<LogId> {
    let entries = openraft::RaftLogReader::try_get_log_entries(wal, ..).await.unwrap();
    assert!(entries.iter().all(|read| format!("{read:?}") == format!("{:?}", entry(read.log_id))));
    entries.iter().map(|entry| entry.log_id).collect()
}

#[tokio::test]
async fn a_crash_keeps_all_that_was_synced_and_nothing_that_was_truncated() {
    for seed in 0..50 {
        let world = World::new(seed);
        let below = |bound: usize| world.random.next_u64() as usize % bound;
        let (mut disk, mut snapshot, mut expected) = (world.disk(), genesis(), Vec::<LogId>::new());
        let mut wal = open(&world, &disk, snapshot).await;
        for term in 1..100 {
            let last = expected.last().unwrap_or(&snapshot).index;
            let next: Vec<_> = (1..=1 + below(5) as u64).map(|ahead| log_id(term, last + ahead)).collect();
            match below(8) {
                0 => {
                    expected.truncate(below(expected.len() + 1));
                    wal.truncate_after(Some(*expected.last().unwrap_or(&snapshot))).await.unwrap();
                }
                1 => {
                    // Either a checkpoint, or a leader's snapshot from beyond the end.
                    snapshot = *expected.get(below(expected.len() + 1)).unwrap_or(&next[next.len() - 1]);
                    expected.retain(|id| id.index > snapshot.index);
                    wal.purge(snapshot).await.unwrap();
                }
                2 => {
                    disk.fail_syncs(true);
                    assert!(!append(&mut wal, &next).await);
                    disk.fail_syncs(false);
                    assert!(!append(&mut wal, &[]).await, "a failed sync is final");
                    disk = disk.crash();
                    wal = open(&world, &disk, snapshot).await;
                    expected.extend(&next[..contents(&mut wal).await.len() - expected.len()]);
                }
                _ => {
                    assert!(append(&mut wal, &next).await);
                    expected.extend(next);
                }
            }
            assert_eq!(contents(&mut wal).await, expected, "seed {seed}");
        }
    }
}

#[tokio::test]
async fn a_flipped_bit_anywhere_leaves_a_prefix() {
    let world = World::new(0);
    let (disk, ids) = (world.disk(), Vec::from_iter((1..=8).map(|index| log_id(1, index))));
    let mut wal = open(&world, &disk, genesis()).await;
    for pair in ids.chunks(2) {
        append(&mut wal, pair).await;
    }
    for name in disk.list().unwrap() {
        for offset in 0..disk.read(&name).unwrap().unwrap().len() {
            let damaged = disk.copy();
            damaged.flip_bit(&name, offset);
            let found = contents(&mut open(&world, &damaged, genesis()).await).await;
            assert!(found.len() < ids.len() && ids.starts_with(&found), "{name} at {offset}");
        }
    }
}
