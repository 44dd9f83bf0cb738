//! Keeps the bucket's [line](crate::line) close behind the log, and ends if the bucket is another log's.
//!
//! Log nodes that have all just started may be a copy of a cluster that is still running, and if that one is idle they
//! have all its marks. So their leader first watches the line for a few intervals, and writes nothing. A cluster that has
//! made a mark since this node started has been through that already, so an ordinary change of leader does not wait.

use std::time::Duration;

use silt_core::{Error, Lsn, ObjectName};
use silt_host::watch;
use silt_log::Maintenance;
use silt_store::WritePermit;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Fence;
use crate::error::{FenceError, FenceResult, Mismatch};
use crate::line::{Line, Tidied};
use crate::rules::{RENEWALS_OF_A_RIVAL, Sightings, judge};
use crate::wholeness::CONSENT;

/// For how many intervals the line must stand still.
pub(crate) const QUIET_INTERVALS: u32 = 4;
/// A store may lack the log's last mark, so it takes two to leave behind every store but the new leader's.
const MARKS_OF_A_NEW_LEADER: u64 = 2;
/// How far back a new leader looks for records that earlier ones had no time to delete.
const MARKS_LEFT_BEHIND: u64 = 8;

/// Every log node has one, and holds it while it leads.
pub struct BucketLease {
    fence: Fence,
    /// The number of the log's last mark, as this node found it when it started.
    mark_at_start: u64,
}

impl BucketLease {
    /// Call it when the node starts. It waits until the log has a leader.
    pub async fn new(fence: Fence) -> Self {
        loop {
            match fence.log.snapshot().await {
                Ok(snapshot) => return Self { fence, mark_at_start: snapshot.catalog.line.number },
                Err(_) => sleep(fence.settings.scheduler_interval).await,
            }
        }
    }

    /// About the longest that the watch takes, if the store answers.
    pub fn longest_watch(&self) -> Duration {
        self.fence.settings.lease_interval * (QUIET_INTERVALS + RENEWALS_OF_A_RIVAL as u32)
    }

    /// Grants `permit` once this log may use the bucket, and returns why it may not. Any change of `hurry` brings the next renewal
    /// forward.
    pub async fn hold<T>(
        &self,
        permit: &WritePermit,
        mut hurry: watch::Receiver<T>,
        note_failure: fn(&Error),
    ) -> Mismatch {
        let fence = &self.fence;
        let up_to = (fence.log.latest().catalog.line.number.saturating_sub(MARKS_LEFT_BEHIND), 0);
        let mut tidied = Tidied { up_to, renewal: None };
        let mut noted = None;
        loop {
            let next_at = Instant::now() + fence.settings.lease_interval;
            let round = async {
                if permit.was_granted() {
                    return renew(fence, Lsn::ZERO, &mut tidied, &mut noted).await;
                }
                let lsn = acquire(fence, self.mark_at_start).await?;
                permit.grant();
                renew(fence, lsn, &mut tidied, &mut noted).await
            };
            match round.await {
                Err(FenceError::WrongStore(mismatch)) => return mismatch,
                Err(error) => note_failure(&error.into()),
                Ok(()) => {}
            }
            timeout_at(next_at, hurry.changed()).await.ok();
        }
    }
}

/// Waits until no other log is using the bucket, marks it as the one in use, and returns the log's end.
async fn acquire(fence: &Fence, mark_at_start: u64) -> FenceResult<Lsn> {
    let interval = fence.settings.lease_interval;
    let (first, ours) = Line::compare(fence).await?;
    if first.is_empty() && ours.number == 0 {
        check_unmarked(fence).await?;
    } else if !first.is_empty() && ours.number == mark_at_start {
        let (mut place, mut still_since) = (first.place(), Instant::now());
        loop {
            sleep(interval / 2).await;
            let is_last_look = still_since.elapsed() >= interval * QUIET_INTERVALS;
            let seen = Line::compare(fence).await?.0.place();
            judge(Sightings::Renewals { first: first.place(), latest: seen })?;
            if seen > place {
                (place, still_since) = (seen, Instant::now());
            } else if is_last_look {
                break;
            }
        }
    }
    loop {
        let snapshot = fence.log.snapshot().await?;
        if snapshot.catalog.line.number >= ours.number + MARKS_OF_A_NEW_LEADER {
            fence.store.until_writable().await?;
            // The line has begun again, and the consent must not cover a later copy.
            if first.is_empty() && ours.number > 0 {
                fence.store.delete(&[CONSENT.into()]).await?;
            }
            return Ok(snapshot.lsn);
        }
        fence.cover(snapshot.lsn.next()).await?;
    }
}

/// Builds before data version 12 kept no line, but the names of their objects also show a log that has gone back.
async fn check_unmarked(fence: &Fence) -> FenceResult<()> {
    let listed = fence.store.list(&ObjectName::epoch_prefix(fence.log.latest().catalog.epoch)).await?;
    let snapshot = fence.log.snapshot().await?;
    let listed = Vec::from_iter(listed.into_iter().map(|listed| listed.name));
    judge(Sightings::Unmarked { listed: &listed, next_job: snapshot.catalog.next.job, lsn: snapshot.lsn }).map(drop)
}

/// Marks the log if it has changed, or if `at_least` is later than its mark. An idle log seldom gets an entry.
///
/// It also sees that a mark names each new checkpoint, and then tells the log. `noted` is the last that it has told of.
async fn renew(fence: &Fence, at_least: Lsn, tidied: &mut Tidied, noted: &mut Option<Lsn>) -> FenceResult<()> {
    let before = fence.log.latest();
    let (mut line, mut head, mut turn) =
        Line::cover(fence, fence.log.reports().await?.last_change.max(at_least)).await?;
    let named = |line: &Line| line.checkpoint().map(|checkpoint| checkpoint.lsn);
    if named(&line) < before.catalog.checkpoint.as_ref().map(|checkpoint| checkpoint.lsn) && head.lsn < before.lsn {
        drop(turn);
        (line, head, turn) = Line::cover(fence, before.lsn).await?;
    }
    // A deposed leader would look like a rival to its successor.
    if fence.log.leader().as_ref() != Some(&fence.name) {
        return Ok(());
    }
    let named = named(&line);
    line.renew(fence, head, turn, tidied).await?;
    if let Some(checkpoint) = named.filter(|_| named > *noted) {
        fence.log.propose(Maintenance::NoteMarked(checkpoint)).await?;
        *noted = named;
    }
    Ok(())
}
