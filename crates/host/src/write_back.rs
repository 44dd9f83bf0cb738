//! Sends writes that are never synced to the disk, late and slowly.
//!
//! Left alone, Linux gathers gigabytes of them and sends them at once, and a log on the same disk waits behind them all.
//! But to send each at once would saturate the disk with spills and copies that are about to be deleted. So one thread
//! sends what has lasted for a while, a piece at a time, and rests the longer the slower the disk is. See journal/write-stalls.md.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is the real disk")]

use std::fs::{self, File};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use nix::libc::{SYNC_FILE_RANGE_WAIT_AFTER, SYNC_FILE_RANGE_WRITE, sync_file_range};

/// By default Linux itself begins after 30 s.
const DELAY: Duration = Duration::from_secs(20);
const PIECE_BYTES: u64 = 2 << 20;
/// While it is on time, the thread rests this many times as long as the disk took.
const REST_PER_WRITE: f64 = 30.0;
/// The rests shorten as it falls behind, and end when it is this late. So it keeps up with any rate that the disk can.
const MAX_LATENESS: Duration = Duration::from_secs(90);
/// Any more are left to the kernel.
const MAX_QUEUED: usize = 1 << 14;

struct UnsyncedWrite {
    path: PathBuf,
    bytes: Range<u64>,
    due: Instant,
}

static QUEUE: LazyLock<SyncSender<UnsyncedWrite>> = LazyLock::new(|| {
    let (sender, receiver) = sync_channel(MAX_QUEUED);
    thread::Builder::new().name("write-back".into()).spawn(|| receiver.into_iter().for_each(send_when_due)).ok();
    sender
});

/// Only the file's name is kept, so that its room is freed as soon as it is removed.
pub(crate) fn schedule(file: &File, bytes: Range<u64>) {
    if let Ok(path) = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())) {
        QUEUE.try_send(UnsyncedWrite { path, bytes, due: Instant::now() + DELAY }).ok();
    }
}

fn send_when_due(UnsyncedWrite { path, bytes, due }: UnsyncedWrite) {
    sleep(due.saturating_duration_since(Instant::now()));
    for start in bytes.clone().step_by(PIECE_BYTES as usize) {
        let Some(took) = send(&path, start, PIECE_BYTES.min(bytes.end - start)) else { return };
        sleep(rest_after(took, due.elapsed()));
    }
}

/// Returns how long the disk took, or `None` if the file is gone.
fn send(path: &Path, offset: u64, len: u64) -> Option<Duration> {
    let file = File::open(path).ok()?;
    let began = Instant::now();
    let flags = SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes no pointer, and the descriptor is open. If it fails, the kernel writes in its own time.
    unsafe { sync_file_range(file.as_raw_fd(), offset as i64, len as i64, flags) };
    metrics::counter!("silt_disk_written_back_bytes_total").increment(len);
    Some(began.elapsed())
}

fn rest_after(took: Duration, lateness: Duration) -> Duration {
    let slack = MAX_LATENESS.saturating_sub(lateness);
    took.mul_f64(REST_PER_WRITE * slack.div_duration_f64(MAX_LATENESS)).min(slack)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_disk_is_given_longer_rests_but_never_past_the_limit() {
        let ms = Duration::from_millis;
        assert_eq!(rest_after(ms(1), Duration::ZERO), ms(30));
        assert_eq!(rest_after(ms(100), Duration::ZERO), ms(3000));
        assert_eq!(rest_after(ms(100), MAX_LATENESS / 2), ms(1500));
        assert_eq!(rest_after(ms(60_000), MAX_LATENESS / 2), MAX_LATENESS / 2);
        assert_eq!(rest_after(ms(100), MAX_LATENESS * 2), Duration::ZERO);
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
