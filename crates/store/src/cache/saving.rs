//! Copies the lasting values that are in memory to the disk, so that the next process starts warm even after a crash.
//!
//! It keeps no queue. Each pass compares memory with the disk, so it also makes up for failed writes, and for copies that
//! have been overwritten. An idle cache makes no passes.
//!
//! Folds replace most files within a minute or two, and the disk may be the log's too. So after a first burst it writes
//! slowly, and begins with the values that have waited longest, which are the likeliest to stay.
#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "this is the real disk; a simulation caches in memory"
)]

use std::collections::HashMap;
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
/// After a quiet spell, this much may be written at the faster rate.
const BURST_BYTES: f64 = 400e6;
const BURST_BYTES_PER_SECOND: f64 = 64e6;
const STEADY_BYTES_PER_SECOND: f64 = 6e6;
/// A large tier has a higher steady rate, which would fill it in this time.
const FILLING_TIME: Duration = Duration::from_secs(1800);
/// Copies fill no more of the disk than this, or most segments would be reclaimed with their copies still wanted.
const MOST_OF_DISK: f64 = 0.75;

pub(super) fn lasting_room_bytes<K: CacheKey, V: Cached>(disk: &Spill<K, V>) -> u64 {
    (MOST_OF_DISK * disk.capacity_bytes() as f64) as u64
}

/// Its thread ends with the cache.
pub(super) fn start<K: CacheKey, V: Cached>(tiers: Weak<Tiers<K, V>>) -> std::io::Result<()> {
    let run = move || {
        let mut saver = Saver { allowed_bytes: BURST_BYTES, last_pass: Instant::now(), missing_since: HashMap::new() };
        let mut rest = PASS_INTERVAL;
        loop {
            sleep(rest);
            let Some(tiers) = tiers.upgrade() else { return };
            if let Some(disk) = tiers.disk.as_ref().filter(|_| tiers.may_have_unsaved.swap(false, Relaxed)) {
                rest = PASS_INTERVAL.max(saver.pass(&tiers, disk) * REST_PER_LISTING);
            }
        }
    };
    std::thread::Builder::new().name("disk-cache".into()).spawn(run).map(drop)
}

struct Saver<K> {
    allowed_bytes: f64,
    last_pass: Instant,
    missing_since: HashMap<K, Instant>,
}

impl<K: CacheKey> Saver<K> {
    /// Returns how long the listing took.
    fn pass<V: Cached>(&mut self, tiers: &Tiers<K, V>, disk: &Spill<K, V>) -> Duration {
        let (began, capacity_bytes) = (Instant::now(), disk.capacity_bytes() as f64);
        let steady_rate = STEADY_BYTES_PER_SECOND.max(capacity_bytes / FILLING_TIME.as_secs_f64());
        self.allowed_bytes = BURST_BYTES.min(self.allowed_bytes + steady_rate * (began - self.last_pass).as_secs_f64());
        self.last_pass = began;

        let (mut used_bytes, mut missing) = (0, Vec::new());
        for (key, _) in tiers.memory.iter().filter(|(key, _)| (disk.lasts)(key)) {
            match disk.room_bytes(&key) {
                Some(room_bytes) => used_bytes += room_bytes,
                None => missing.push(self.missing_since.remove_entry(&key).unwrap_or((key, began))),
            }
        }
        missing.sort_unstable_by_key(|&(_, since)| std::cmp::Reverse(since));
        let listing = began.elapsed().min(Duration::from_millis(200));

        let mut written_bytes = 0;
        while let Some((key, _)) = missing.last()
            && used_bytes + written_bytes + tiers.set_aside_bytes.load(Relaxed) <= lasting_room_bytes(disk)
        {
            if written_bytes as f64 >= self.allowed_bytes || silt_host::disk::is_behind() {
                tiers.may_have_unsaved.store(true, Relaxed);
                break;
            }
            if let Some(value) = tiers.memory.peek(key) {
                let written = disk.write(key, &value, WriteCause::Copied);
                // A write that succeeds may overwrite other copies.
                tiers.may_have_unsaved.fetch_or(written != Some(0), Relaxed);
                let Some(room_bytes) = written else { break };
                written_bytes += room_bytes;
            }
            missing.pop();
            let due = Duration::from_secs_f64(written_bytes as f64 / BURST_BYTES_PER_SECOND);
            sleep(due.saturating_sub(began.elapsed()));
        }
        metrics::gauge!("silt_cache_saved_bytes").set((used_bytes + written_bytes) as f64);
        metrics::gauge!("silt_cache_unsaved_entries").set(missing.len() as f64);
        self.allowed_bytes -= written_bytes as f64;
        self.missing_since = missing.into_iter().collect();
        listing
    }
}
