//! How much may be written to a disk that the log may share: a burst at once, and then only at a steady rate.

use parking_lot::Mutex;
use tokio::time::Instant;

use super::CacheSettings;

/// The allowance for young values is saved up for this long.
const YOUNG_BURST_SECONDS: u64 = 512;

pub struct WriteAllowance {
    burst_bytes: f64,
    bytes_per_second: f64,
    /// How much was left, and when. It is negative after a write that was larger than that.
    left: Mutex<(f64, Instant)>,
}

impl WriteAllowance {
    pub(super) fn new(burst_bytes: u64, bytes_per_second: u64) -> Self {
        let (burst_bytes, bytes_per_second) = (burst_bytes as f64, bytes_per_second as f64);
        Self { burst_bytes, bytes_per_second, left: Mutex::new((burst_bytes, Instant::now())) }
    }

    /// For what folds may soon replace. It covers all that a quiet cluster writes, and little of a busy one's.
    pub fn for_young(settings: &CacheSettings) -> Self {
        let rate = settings.young_bytes_per_second;
        Self::new(rate.saturating_mul(YOUNG_BURST_SECONDS), rate)
    }

    /// Takes this much, if there is as much left.
    pub fn try_take(&self, size_bytes: u64) -> bool {
        self.update(|left| {
            let is_enough = *left >= size_bytes as f64;
            *left -= if is_enough { size_bytes as f64 } else { 0.0 };
            is_enough
        })
    }

    pub(super) fn has_any(&self) -> bool {
        self.update(|left| *left > 0.0)
    }

    pub(super) fn take(&self, size_bytes: u64) {
        self.update(|left| *left -= size_bytes as f64);
    }

    pub(super) fn give(&self, size_bytes: u64) {
        self.update(|left| *left += size_bytes as f64);
    }

    fn update<T>(&self, change: impl FnOnce(&mut f64) -> T) -> T {
        let (left, at) = &mut *self.left.lock();
        let before = std::mem::replace(at, Instant::now());
        *left = self.burst_bytes.min(*left + self.bytes_per_second * (*at - before).as_secs_f64());
        change(left)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_gives_a_burst_and_then_its_rate_and_never_saves_up_more() {
        let allowance = WriteAllowance::new(100, 10);
        let all = || (0..).take_while(|_| allowance.try_take(10)).count();
        assert_eq!(all(), 10);
        tokio::time::sleep(Duration::from_secs(3)).await;
        allowance.give(10);
        assert_eq!(all(), 4);
        tokio::time::sleep(Duration::from_secs(1000)).await;
        assert_eq!(all(), 10);
    }
}
