//! A clock that advances only by time that has really passed. Markers of deleted keys age by it.
//!
//! Each leader stamps its entries with how long it has led, by its monotonic clock, and this adds those times up. It stands
//! still while there is no leader, so it falls behind the wall clock, and a marker can only live too long.

use serde::{Deserialize, Serialize};
use silt_core::UnixMillis;

/// How long the leader of `term` had led when it stamped an entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tenure {
    pub term: u64,
    pub elapsed_ms: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct SteadyClock {
    /// The reading when the latest leader began to lead.
    base: UnixMillis,
    latest: Tenure,
}

impl SteadyClock {
    pub fn starting_at(base: UnixMillis) -> Self {
        Self { base, latest: Tenure { term: 0, elapsed_ms: 0 } }
    }

    pub fn now(&self) -> UnixMillis {
        UnixMillis(self.base.0.saturating_add(self.latest.elapsed_ms))
    }

    /// Entries need not be appended in the order of their stamps, so one that is older than the latest counts for nothing.
    pub fn advance(&mut self, stamp: Tenure) {
        if stamp.term > self.latest.term {
            *self = Self { base: self.now(), latest: stamp };
        } else if stamp.term == self.latest.term {
            self.latest.elapsed_ms = self.latest.elapsed_ms.max(stamp.elapsed_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_time_is_counted_twice() {
        let mut clock = SteadyClock::starting_at(UnixMillis(1000));
        let readings = [(1, 50), (1, 40), (3, 5), (1, 70), (3, 9)].map(|(term, elapsed_ms)| {
            clock.advance(Tenure { term, elapsed_ms });
            clock.now().0
        });
        assert_eq!(readings, [1050, 1050, 1055, 1055, 1059]);
    }
}
