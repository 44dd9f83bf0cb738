//! Copies the lasting values that are in memory to the disk, so that the next process starts warm even after a crash.
//!
//! It keeps no queue. Each pass compares memory with the disk, so it also makes up for failed writes, and for copies that
//! have been overwritten. An idle cache makes no passes.
#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "this is the real disk; a simulation caches in memory"
)]

use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::directory::WriteCause;
use super::spill::Spill;
use super::{CacheKey, Cached, Tiers};

const PASS_INTERVAL: Duration = Duration::from_secs(2);
/// It rests at least this many times as long as it took to list what is missing.
const REST_PER_LISTING: u32 = 100;
/// The disk may be the log's too.
const BYTES_PER_SECOND: f64 = 64e6;
/// Copies fill no more of the disk than this, or most segments would be reclaimed with their copies still wanted.
const MOST_OF_DISK: f64 = 0.75;

/// Its thread ends with the cache.
pub(super) fn start<K: CacheKey, V: Cached>(tiers: Weak<Tiers<K, V>>) -> std::io::Result<()> {
    let run = move || {
        let mut rest = PASS_INTERVAL;
        loop {
            sleep(rest);
            let Some(tiers) = tiers.upgrade() else { return };
            if let Some(disk) = tiers.disk.as_ref().filter(|_| tiers.may_have_unsaved.swap(false, Relaxed)) {
                rest = PASS_INTERVAL.max(pass(&tiers, disk) * REST_PER_LISTING);
            }
        }
    };
    std::thread::Builder::new().name("disk-cache".into()).spawn(run).map(drop)
}

/// Returns how long the listing took.
fn pass<K: CacheKey, V: Cached>(tiers: &Tiers<K, V>, disk: &Spill<K, V>) -> Duration {
    let began = Instant::now();
    let (mut used_bytes, mut missing) = (0, Vec::new());
    for (key, _) in tiers.memory.iter().filter(|(key, _)| (disk.lasts)(key)) {
        match disk.room_bytes(&key) {
            Some(room_bytes) => used_bytes += room_bytes,
            None => missing.push(key),
        }
    }
    let listing = began.elapsed().min(Duration::from_millis(200));
    let mut unsaved = missing.len();
    let mut written_bytes = 0;
    for key in missing {
        if (used_bytes + written_bytes) as f64 > MOST_OF_DISK * disk.capacity_bytes() as f64 {
            break;
        }
        if let Some(value) = tiers.memory.peek(&key) {
            let written = disk.write(&key, &value, WriteCause::Copied);
            // A write that succeeds may overwrite other copies.
            tiers.may_have_unsaved.fetch_or(written != Some(0), Relaxed);
            let Some(room_bytes) = written else { break };
            written_bytes += room_bytes;
        }
        unsaved -= 1;
        sleep(Duration::from_secs_f64(written_bytes as f64 / BYTES_PER_SECOND).saturating_sub(began.elapsed()));
    }
    metrics::gauge!("silt_cache_saved_bytes").set((used_bytes + written_bytes) as f64);
    metrics::gauge!("silt_cache_unsaved_entries").set(unsaved as f64);
    listing
}
