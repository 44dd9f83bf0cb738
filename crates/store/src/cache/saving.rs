//! Copies the lasting values that are in memory to the disk, so that the next process starts warm even after a crash.
//!
//! It keeps no queue. Each pass compares the [groups](super::groups) that have changed with the disk, so it also makes up for
//! failed writes, and for copies that have been overwritten.
//!
//! Folds replace most files within minutes, and the disk may be the log's too. So it begins with the oldest groups, which
//! are the likeliest to stay, and after a first burst it writes slowly. Young groups have an allowance that is smaller still.
#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "this is the real disk; a simulation caches in memory"
)]

use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use super::allowance::WriteAllowance;
use super::directory::WriteCause;
use super::spill::Spill;
use super::{CacheKey, Cached, Tiers};

const PASS_INTERVAL: Duration = Duration::from_secs(2);
/// After a quiet spell, this much may be written at the faster rate.
const BURST_BYTES: u64 = 400_000_000;
const BURST_BYTES_PER_SECOND: u64 = 64_000_000;
/// Copies fill no more of the disk than this, or most segments would be reclaimed with their copies still wanted.
const MOST_OF_DISK: f64 = 0.75;

pub(super) fn lasting_room_bytes<K: CacheKey, V: Cached>(disk: &Spill<K, V>) -> u64 {
    (MOST_OF_DISK * disk.capacity_bytes() as f64) as u64
}

/// Its thread ends with the cache.
pub(super) fn start<K: CacheKey, V: Cached>(tiers: Weak<Tiers<K, V>>, steady_rate: u64) -> std::io::Result<()> {
    let run = move || {
        let allowance = &WriteAllowance::new(BURST_BYTES, steady_rate);
        loop {
            sleep(PASS_INTERVAL);
            let Some(tiers) = tiers.upgrade() else { return };
            let disk = tiers.disk.as_deref().expect("only a cache with a disk is saved");
            let room_bytes = lasting_room_bytes(disk).saturating_sub(tiers.set_aside_bytes.load(Relaxed));
            let room_bytes = room_bytes.saturating_sub(tiers.groups.saved_bytes());
            SavingPass {
                tiers: &tiers,
                disk,
                allowance,
                rate: BURST_BYTES_PER_SECOND.max(2 * steady_rate),
                room_bytes,
            }
            .run();
        }
    };
    std::thread::Builder::new().name("disk-cache".into()).spawn(run).map(drop)
}

struct SavingPass<'a, K: CacheKey, V: Cached> {
    tiers: &'a Tiers<K, V>,
    disk: &'a Spill<K, V>,
    allowance: &'a WriteAllowance,
    /// In bytes a second.
    rate: u64,
    /// How much more of the disk copies may take.
    room_bytes: u64,
}

impl<K: CacheKey, V: Cached> SavingPass<'_, K, V> {
    fn run(mut self) {
        let groups = &self.tiers.groups;
        let overwritten = self.disk.directory.lock().take_overwritten();
        overwritten.into_iter().for_each(|range| groups.mark_unsaved(range));
        let unsaved = groups.unsaved();
        let young_age = self.disk.young_age;
        let saved = unsaved.iter().take_while(|(since, group)| self.save(*group, since.elapsed() < young_age)).count();
        metrics::gauge!("silt_cache_saved_bytes").set(groups.saved_bytes() as f64);
        metrics::gauge!("silt_cache_unsaved_entries").set(groups.count_keys(&unsaved[saved..]) as f64);
    }

    /// Returns whether it has saved all of the group.
    fn save(&mut self, group: u64, is_young: bool) -> bool {
        let (mut saved_bytes, mut is_complete) = (0, true);
        for key in self.tiers.groups.begin_saving(group).into_iter().filter(self.disk.lasts) {
            let room_bytes = self.disk.room_bytes(&key).or_else(|| is_complete.then(|| self.write(&key, is_young))?);
            saved_bytes += room_bytes.unwrap_or(0);
            is_complete &= room_bytes.is_some();
        }
        self.tiers.groups.end_saving(group, saved_bytes, is_complete);
        is_complete
    }

    /// Returns how much of the disk the value took, or `None` if nothing more is to be written just now.
    fn write(&mut self, key: &K, is_young: bool) -> Option<u64> {
        let allowances = [self.allowance].into_iter().chain(is_young.then_some(&self.disk.young));
        if self.room_bytes == 0 || !allowances.clone().all(WriteAllowance::has_any) || silt_host::disk::is_behind() {
            return None;
        }
        let Some(value) = self.tiers.memory.peek(key) else { return Some(0) };
        let room_bytes = self.disk.write(key, &value, WriteCause::Copied)?;
        allowances.for_each(|allowance| allowance.take(room_bytes));
        self.room_bytes = self.room_bytes.saturating_sub(room_bytes);
        sleep(Duration::from_secs_f64(room_bytes as f64 / self.rate as f64));
        Some(room_bytes)
    }
}
