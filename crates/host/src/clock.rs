//! The wall clock. For intervals and deadlines use `tokio::time`, which never jumps and which tests can pause.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use silt_core::UnixMillis;

use crate::Alarm;

#[derive(Clone)]
pub struct Clock {
    read: Arc<dyn Fn() -> Duration + Send + Sync>,
    is_real: bool,
}

impl Clock {
    pub fn new(read: impl Fn() -> UnixMillis + Send + Sync + 'static) -> Self {
        Self { read: Arc::new(move || Duration::from_millis(read().0)), is_real: false }
    }

    pub fn system() -> Self {
        Self { read: Arc::new(|| SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()), is_real: true }
    }

    pub fn alarm(&self) -> Alarm {
        Alarm::new(self.is_real)
    }

    pub fn now(&self) -> UnixMillis {
        UnixMillis((self.read)().as_millis() as u64)
    }

    /// Microseconds since 1970, which is the precision of SQL's timestamps.
    pub fn now_micros(&self) -> i64 {
        (self.read)().as_micros() as i64
    }
}
