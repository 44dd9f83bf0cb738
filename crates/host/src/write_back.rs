//! Sends writes that are never synced to the disk, late and slowly.
//!
//! Left alone, Linux gathers gigabytes of them and sends them at once, and a log on the same disk waits behind them all.
//! But to send each at once would saturate the disk with spills that are about to be deleted. So one thread
//! sends what has lasted for a while, a piece at a time, and rests the longer the slower the disk is. See journal/write-stalls.md.
//!
//! Linux also sends all that waits whenever it runs out of free pages. So only what may soon be deleted is delayed.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is the real disk")]

use std::fs::{self, File};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use nix::libc::{
    POSIX_FADV_DONTNEED, SYNC_FILE_RANGE_WAIT_AFTER, SYNC_FILE_RANGE_WRITE, posix_fadvise, sync_file_range,
};
use parking_lot::Mutex;

/// How long a write waits, unless more than so many bytes do. By default Linux itself begins after 30 s.
pub(crate) const DELAY: Duration = Duration::from_secs(20);
const MAX_DELAYED_BYTES: u64 = 256 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const PIECE_BYTES: u64 = 2 << 20;
/// The thread rests this many times as long as the disk took.
const REST_PER_WRITE: f64 = 25.0;
/// One stall of the disk must not stop a writer for minutes.
const MAX_WRITERS_REST: Duration = Duration::from_secs(2);
/// With this much waiting, writes that are optional pause, and the rests begin to shorten.
const BEHIND_BYTES: u64 = 384 << 20;
/// With this much there are no rests. So it keeps up with any rate that the disk can.
const RESTLESS_BYTES: u64 = 1 << 30;
/// Any more are left to the kernel.
const MAX_QUEUED: usize = 1 << 14;

struct UnsyncedWrite {
    path: PathBuf,
    bytes: Range<u64>,
    due: Instant,
}

static QUEUED_BYTES: AtomicU64 = AtomicU64::new(0);
static QUEUE: LazyLock<SyncSender<UnsyncedWrite>> = LazyLock::new(|| {
    let (sender, receiver) = sync_channel(MAX_QUEUED);
    thread::Builder::new().name("write-back".into()).spawn(|| receiver.into_iter().for_each(send_when_due)).ok();
    sender
});

/// Only the file's name is kept, so that its room is freed as soon as it is removed.
pub(crate) fn schedule(file: &File, bytes: Range<u64>, delay: Duration) {
    if let Ok(path) = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())) {
        let len = bytes.end - bytes.start;
        QUEUED_BYTES.fetch_add(len, Relaxed);
        if QUEUE.try_send(UnsyncedWrite { path, bytes, due: Instant::now() + delay }).is_err() {
            QUEUED_BYTES.fetch_sub(len, Relaxed);
        }
    }
}

/// Callers take turns, so together they have as much of the disk as the thread has.
pub(crate) fn send_and_uncache(file: &File, bytes: Range<u64>) {
    static TURN: Mutex<()> = Mutex::new(());
    for start in bytes.clone().step_by(PIECE_BYTES as usize) {
        let _turn = TURN.lock();
        let len = PIECE_BYTES.min(bytes.end - start);
        let took = send_piece(file, start, len);
        // SAFETY: it takes no pointer, and the descriptor is open. It is only advice.
        unsafe { posix_fadvise(file.as_raw_fd(), 0, (start + len) as i64, POSIX_FADV_DONTNEED) };
        sleep(rest_after(took, 0).min(MAX_WRITERS_REST));
    }
}

pub(crate) fn is_behind() -> bool {
    QUEUED_BYTES.load(Relaxed) > BEHIND_BYTES
}

fn send_when_due(UnsyncedWrite { path, bytes, due }: UnsyncedWrite) {
    while Instant::now() < due && QUEUED_BYTES.load(Relaxed) <= MAX_DELAYED_BYTES {
        sleep(POLL_INTERVAL);
    }
    for start in bytes.clone().step_by(PIECE_BYTES as usize) {
        let Some(took) = send(&path, start, PIECE_BYTES.min(bytes.end - start)) else { break };
        let began = Instant::now();
        while let Some(left) = rest_after(took, QUEUED_BYTES.load(Relaxed)).checked_sub(began.elapsed()) {
            sleep(left.min(POLL_INTERVAL));
        }
    }
    QUEUED_BYTES.fetch_sub(bytes.end - bytes.start, Relaxed);
}

/// Returns how long the disk took, or `None` if the file is gone.
fn send(path: &Path, offset: u64, len: u64) -> Option<Duration> {
    Some(send_piece(&File::open(path).ok()?, offset, len))
}

fn send_piece(file: &File, offset: u64, len: u64) -> Duration {
    let began = Instant::now();
    let flags = SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes no pointer, and the descriptor is open. If it fails, the kernel writes in its own time.
    unsafe { sync_file_range(file.as_raw_fd(), offset as i64, len as i64, flags) };
    metrics::counter!("silt_disk_written_back_bytes_total").increment(len);
    began.elapsed()
}

fn rest_after(took: Duration, queued_bytes: u64) -> Duration {
    let ease = RESTLESS_BYTES.saturating_sub(queued_bytes) as f64 / (RESTLESS_BYTES - BEHIND_BYTES) as f64;
    took.mul_f64(REST_PER_WRITE * ease.min(1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rests_grow_with_the_disks_wait_and_shrink_with_the_backlog() {
        let secs = Duration::from_secs;
        assert_eq!(rest_after(secs(1), 0), secs(25));
        assert_eq!(rest_after(secs(4), BEHIND_BYTES), secs(100));
        assert_eq!(rest_after(secs(4), BEHIND_BYTES.midpoint(RESTLESS_BYTES)), secs(50));
        assert_eq!(rest_after(secs(4), 2 * RESTLESS_BYTES), Duration::ZERO);
    }

    #[test]
    fn a_removed_file_is_not_written() {
        let path = std::env::temp_dir().join(format!("silt-write-back-{}", std::process::id()));
        fs::write(&path, [1; 100]).unwrap();
        let while_there = send(&path, 0, 100);
        fs::remove_file(&path).unwrap();
        assert!(while_there.is_some());
        assert_eq!(send(&path, 0, 100), None);
    }
}
