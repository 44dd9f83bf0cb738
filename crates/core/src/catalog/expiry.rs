//! Whether the clocks may be trusted to expire rows.
//!
//! Rows expire by the time that a majority of the log nodes have passed, so one wrong clock does no harm. But all may jump together.
//! So that time must also stay under a *ceiling*, which rises only with the log's steady clock. Once it has passed the ceiling,
//! nothing expires until an operator agrees.

use serde::{Deserialize, Serialize};

use crate::UnixMillis;

/// The ceiling rises faster than the steady clock by one part in so many, since that stands still during elections.
const DRIFT: u64 = 100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    /// The next reading is taken on trust.
    #[default]
    Ready,
    /// The ceiling, as it was at that steady time.
    Running {
        ceiling: UnixMillis,
        steady: UnixMillis,
    },
    /// The clocks have jumped.
    Held,
    Off,
}

impl Expiry {
    /// What becomes of it when the clocks read `time`. Jumps add up, so that many small ones count as a large one.
    pub fn after_reading(self, time: UnixMillis, steady: UnixMillis, max_jump_ms: u64) -> Self {
        let most = time.0.saturating_add(max_jump_ms);
        let ceiling = match self {
            Self::Held | Self::Off => return self,
            Self::Ready => most,
            Self::Running { ceiling, steady: then } => {
                let elapsed = steady.0.saturating_sub(then.0);
                ceiling.0.saturating_add(elapsed).saturating_add(elapsed / DRIFT)
            }
        };
        if time.0 > ceiling { Self::Held } else { Self::Running { ceiling: UnixMillis(ceiling.min(most)), steady } }
    }

    pub fn is_on(self) -> bool {
        matches!(self, Self::Ready | Self::Running { .. })
    }

    /// As `SHOW expiry` has it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Ready | Self::Running { .. } => "on",
            Self::Held => "held",
            Self::Off => "off",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reading is a wall time and a steady time, in seconds. A jump may have 600.
    fn after(readings: impl IntoIterator<Item = (u64, u64)>) -> &'static str {
        let read = |expiry: Expiry, (time, steady)| {
            expiry.after_reading(UnixMillis(time * 1000), UnixMillis(steady * 1000), 600_000)
        };
        readings.into_iter().fold(Expiry::Ready, read).name()
    }

    #[test]
    fn a_jump_holds_it_for_good() {
        assert_eq!(after([(5000, 0), (5660, 60)]), "on");
        assert_eq!(after([(5000, 0), (5670, 60)]), "held");
        assert_eq!(after([(5000, 0), (5670, 60), (5120, 120), (9_005_000, 9_000_000)]), "held");
    }

    #[test]
    fn small_jumps_add_up_unless_they_are_rare() {
        assert_eq!(after((0..20).map(|n| (n * 120, n * 60))), "held");
        assert_eq!(after((0..2000).map(|n| (n * 86_700, n * 86_400))), "on");
    }

    #[test]
    fn calm_years_earn_no_larger_jump() {
        assert_eq!(after([(0, 0), (90_000_000, 90_000_000), (90_000_700, 90_000_001)]), "held");
    }
}
