//! Takes unwanted values off the disk, which would otherwise stay until their segment is overwritten.
//!
//! Only the records that the directory knows, and whose keys are wanted, stay. All other bytes become holes in their files. So
//! this also removes what an earlier process left, and no value that is in use has to be fetched again.
#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "this is the real disk; a simulation caches in memory"
)]

use std::fs::File;
use std::io::{ErrorKind, Result};
use std::ops::Range;
use std::time::Duration;

use tokio::sync::oneshot;

use super::record;
use super::segment::RecordPlace;
use super::spill::Spill;
use super::{Cache, CacheKey, Cached};

/// A file system may discard freed blocks as it commits, and a log on the same disk would wait for all of them.
const SEGMENT_PAUSE: Duration = Duration::from_millis(200);

impl<K: CacheKey, V: Cached> Cache<K, V> {
    /// As [`Self::retain`], on the disk too. `decode` reads a key as this build encodes it. It may take minutes, on a
    /// thread of its own.
    pub async fn scrub(&self, decode: fn(&[u8]) -> Option<K>, keep: impl Fn(&K) -> bool + Send + 'static) {
        self.retain(&keep);
        let Some(disk) = self.0.disk.clone() else { return };
        let (running, ended) = oneshot::channel::<()>();
        let scrub = move || {
            disk.scrub(|stored| disk.key_in(stored).and_then(decode).is_some_and(|key| keep(&key)));
            drop(running);
        };
        if let Err(error) = std::thread::Builder::new().name("disk-cache".into()).spawn(scrub) {
            tracing::warn!(%error, "erased rows may stay in the disk cache");
        }
        ended.await.ok();
    }
}

impl<K: CacheKey, V: Cached> Spill<K, V> {
    fn scrub(&self, is_wanted: impl Fn(&[u8]) -> bool) {
        for segment in 0..self.segments.count {
            match self.scrub_segment(segment, &is_wanted) {
                Ok(()) => std::thread::sleep(SEGMENT_PAUSE),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => tracing::warn!(%error, segment, "erased rows may stay in the disk cache"),
            }
        }
        metrics::counter!("silt_cache_scrubs_total").increment(1);
    }

    fn scrub_segment(&self, segment: u32, is_wanted: impl Fn(&[u8]) -> bool) -> Result<()> {
        let file = self.segments.open_records(segment)?;
        let (sequence, mut unwanted) = self.directory.lock().records_in(segment);
        unwanted.retain(|&(_, place)| !record::read_key(&file, place).is_some_and(|key| is_wanted(&key)));

        let mut open = self.open.lock();
        let kept = {
            let mut directory = self.directory.lock();
            if directory.records_in(segment).0 != sequence {
                return Ok(());
            }
            unwanted.iter().for_each(|&(hash, _)| directory.remove(hash, segment));
            directory.records_in(segment).1
        };
        let mut gaps = gaps_between(kept.iter().map(|&(_, place)| place).collect(), file.metadata()?.len());
        if gaps.try_for_each(|gap| punch_hole(&file, gap)).is_err() {
            // Not every file system has holes.
            kept.iter().for_each(|&(hash, _)| self.directory.lock().remove(hash, segment));
            *open = None;
            file.set_len(0)?;
        }
        Ok(())
    }
}

fn gaps_between(mut places: Vec<RecordPlace>, file_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    places.sort_by_key(|place| place.offset);
    let records = places.into_iter().map(|it| u64::from(it.offset)..u64::from(it.offset) + u64::from(it.length));
    let mut end = 0;
    let gap_before = move |record: Range<u64>| std::mem::replace(&mut end, record.end)..record.start;
    records.chain(std::iter::once(file_bytes..file_bytes)).map(gap_before).filter(|gap| !gap.is_empty())
}

#[cfg(target_os = "linux")]
fn punch_hole(file: &File, bytes: Range<u64>) -> Result<()> {
    use nix::fcntl::{FallocateFlags, fallocate};
    let flags = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
    Ok(fallocate(file, flags, bytes.start as i64, (bytes.end - bytes.start) as i64)?)
}

#[cfg(not(target_os = "linux"))]
fn punch_hole(_: &File, _: Range<u64>) -> Result<()> {
    Err(ErrorKind::Unsupported.into())
}
