use std::time::Duration;

use openraft::EntryPayload;
use openraft::storage::{IOFlushed, RaftLogStorage};
use silt_core::UnixMillis;
use silt_host::Disk;
use silt_host::simulated::{MemoryDisk, World};
use tokio::time::timeout;

use super::Wal;
use crate::LogSettings;
use crate::node::raft::{LogId, RaftEntry, Stamped, genesis, log_id};
use crate::proposal::Proposal;

fn entry(log_id: LogId) -> RaftEntry {
    let proposal = Proposal { header: log_id.to_string().into(), body: vec![7; 200].into() };
    RaftEntry { log_id, payload: EntryPayload::Normal(Stamped { at: UnixMillis::ZERO, tenure: None, proposal }) }
}

async fn open(world: &World, disk: &MemoryDisk, snapshot: LogId) -> Wal {
    let settings = LogSettings { segment_bytes: 700, tail_bytes: 700, ..LogSettings::default() };
    Wal::open(&world.host("log", disk), &settings, snapshot).await.unwrap()
}

async fn purge(wal: &mut Wal, through: LogId) {
    wal.purge(through).await.unwrap();
    timeout(Duration::from_millis(1), wal.clone().keep_spares()).await.unwrap_err();
}

fn files(disk: &MemoryDisk, prefix: &str) -> usize {
    disk.list().unwrap().iter().filter(|name| name.starts_with(prefix)).count()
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

#[tokio::test(start_paused = true)]
async fn a_crash_keeps_all_that_was_synced_and_nothing_that_was_truncated() {
    for (seed, recycles) in (0..50).flat_map(|seed| [(seed, false), (seed, true)]) {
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
                    // Otherwise the crash finds the spent segments still there.
                    if recycles { purge(&mut wal, snapshot).await } else { wal.purge(snapshot).await.unwrap() }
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
            assert_eq!(contents(&mut wal).await, expected, "seed {seed}, recycling: {recycles}");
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

#[tokio::test(start_paused = true)]
async fn spent_segments_are_written_over_and_removed_if_they_are_not_needed() {
    let world = World::new(0);
    let (disk, ids) = (world.disk(), Vec::from_iter((1..=30).map(|index| log_id(1, index))));
    let mut wal = open(&world, &disk, genesis()).await;
    for segment in ids[..20].chunks(5) {
        append(&mut wal, segment).await;
    }
    let slow_read = wal.0.state.lock().places[10].clone();
    purge(&mut wal, ids[14]).await;
    append(&mut wal, &ids[20..25]).await;
    assert_eq!((files(&disk, "wal-"), files(&disk, "spare-")), (2, 1));
    assert_eq!(super::segments::read(&[slow_read]).unwrap()[0].log_id, ids[10]);
    timeout(Duration::from_secs(100), wal.clone().keep_spares()).await.unwrap_err();
    assert_eq!(files(&disk, "spare-"), 0);
    assert_eq!(contents(&mut open(&world, &disk.crash(), ids[14]).await).await, ids[15..25]);
}

/// As a client could arrange, whose row holds the bytes of an entry to come.
#[tokio::test(start_paused = true)]
async fn what_a_segment_held_before_is_never_taken_for_an_entry() {
    let world = World::new(0);
    let (disk, forger, ids) = (world.disk(), world.disk(), Vec::from_iter((1..=12).map(|index| log_id(1, index))));
    append(&mut open(&world, &forger, ids[9]).await, &ids[10..]).await;
    let forgery = forger.read(&forger.list().unwrap()[0]).unwrap().unwrap();
    let mut wal = open(&world, &disk, genesis()).await;
    for segment in ids[..10].chunks(5) {
        append(&mut wal, segment).await;
    }
    purge(&mut wal, ids[4]).await;
    let file = disk.open("spare-1").unwrap().unwrap();
    append(&mut wal, &ids[10..11]).await;
    // The padding after entry 11 is lost, as in a torn write.
    file.write_at(forgery.len() as u64 / 2, &forgery[forgery.len() / 2..]).unwrap();
    assert_eq!(contents(&mut open(&world, &disk.copy(), ids[4]).await).await, ids[5..11]);
}

#[tokio::test(start_paused = true)]
async fn erased_entries_leave_every_file_and_the_others_outlive_a_crash() {
    for seed in 0..60 {
        let world = World::new(seed);
        let below = |bound: usize| world.random.next_u64() as usize % bound;
        let (mut disk, mut ids, mut purged) = (world.disk(), Vec::new(), 0);
        let mut wal = open(&world, &disk, genesis()).await;
        for round in 0..30 {
            for _ in 0..=below(3) {
                // Each has a term of its own, so that no entry's text is a part of another's.
                let next = (1..=1 + below(4)).map(|ahead| (ids.len() + ahead) as u64);
                let next = Vec::from_iter(next.map(|index| log_id(1000 + index, index)));
                assert!(append(&mut wal, &next).await);
                ids.extend(next);
            }
            purged += 1 + below(ids.len() - purged);
            purge(&mut wal, ids[purged - 1]).await;
            if round % 3 < 2 {
                continue;
            }
            assert!(!wal.erase_through(purged as u64 + 1).await.unwrap());
            let erased = purged - below(2);
            assert!(wal.erase_through(erased as u64).await.unwrap());
            if below(2) == 0 {
                disk = disk.crash();
                wal = open(&world, &disk, ids[purged - 1]).await;
                assert!(wal.erase_through(erased as u64).await.unwrap());
            }
            // This must not take a spare that has an erased entry.
            let index = ids.len() as u64 + 1;
            ids.push(log_id(1000 + index, index));
            assert!(append(&mut wal, &ids[ids.len() - 1..]).await);
            timeout(Duration::from_secs(90), wal.clone().keep_spares()).await.unwrap_err();

            let bytes = disk.list().unwrap().into_iter().flat_map(|name| disk.read(&name).unwrap().unwrap());
            let text = String::from_utf8_lossy(&Vec::from_iter(bytes)).into_owned();
            let is_on_disk = |id: &LogId| text.contains(&id.to_string());
            assert!(!ids[..erased].iter().any(is_on_disk) && ids[purged..].iter().all(is_on_disk), "seed {seed}");
            assert_eq!(contents(&mut wal).await, ids[purged..]);
        }
    }
}
