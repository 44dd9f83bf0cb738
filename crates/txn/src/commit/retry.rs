//! When an optimistic commit that has met a conflict tries again, locks its keys or its tables first, or gives up.

use std::time::Duration;

use silt_core::{Error, Result};
use silt_log::LockScope;
use tokio::time::Instant;

use crate::TxnSettings;

const SHORTEST_LOCK: Duration = Duration::from_millis(20);
/// A round longer than this is not put under a lock, so long as rounds are getting shorter by themselves.
const TOLERABLE_LOCK: Duration = Duration::from_millis(100);
/// However long the first round took, there is time for this many more like it.
const FEWEST_ROUNDS: u32 = 4;
/// So many locks cover only the keys that were read. If those have not helped, the statement wants other keys each time.
const KEY_LOCKS: u32 = 3;

/// The history of one commit's rounds. A round reads what it must and then proposes the commit.
pub(super) struct RetryPolicy {
    losses: u32,
    first_loss: Option<Instant>,
    limit: Duration,
    round_began: Instant,
    last_round: Duration,
    locks: u32,
    /// A lone statement never gives up. Each round that it loses is one in which another has won, or its lock has run out.
    is_lone: bool,
}

impl RetryPolicy {
    pub fn new(settings: &TxnSettings, is_lone: bool) -> Self {
        let limit = settings.retry_timeout;
        Self {
            losses: 0,
            first_loss: None,
            limit,
            round_began: Instant::now(),
            last_round: Duration::MAX,
            locks: 0,
            is_lone,
        }
    }

    pub fn begin_round(&mut self) {
        self.round_began = Instant::now();
    }

    /// Records a failed round, and returns what the next should lock and for how long, if at all. A lock delays
    /// others, so the first retry does without.
    pub fn lose(&mut self, was_too_busy: bool) -> Result<Option<(LockScope, Duration)>> {
        metrics::counter!("silt_txn_conflicts_total").increment(1);
        let round = self.round_began.elapsed();
        if self.first_loss.is_none() {
            self.limit = self.limit.max(FEWEST_ROUNDS * round);
        }
        let first_loss = *self.first_loss.get_or_insert_with(Instant::now);
        if first_loss.elapsed() > self.limit && !self.is_lone {
            return Err(Error::retry("other writers kept changing the same rows; nothing was written"));
        }
        self.losses += 1;
        let mut is_catching_up = false;
        if round > TOLERABLE_LOCK {
            is_catching_up = round < self.last_round / 4 * 3;
            self.last_round = round;
        }
        if (self.losses == 1 || is_catching_up) && !was_too_busy {
            return Ok(None);
        }
        self.locks += 1;
        let scope = if self.locks <= KEY_LOCKS { LockScope::Keys } else { LockScope::Tables };
        Ok(Some((scope, SHORTEST_LOCK.max(round) * (1 << self.locks.min(8)))))
    }
}
