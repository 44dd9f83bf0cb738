//! The wall clock. For intervals and deadlines use `tokio::time`, which never jumps and which tests can pause.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use silt_core::UnixMillis;

#[derive(Clone)]
pub struct Clock(Arc<dyn Fn() -> Duration + Send + Sync>);

impl Clock {
    pub fn new(read: impl Fn() -> UnixMillis + Send + Sync + 'static) -> Self {
        Self(Arc::new(move || Duration::from_millis(read().0)))
    }

    pub fn system() -> Self {
        Self(Arc::new(|| SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()))
    }

    pub fn now(&self) -> UnixMillis {
        UnixMillis((self.0)().as_millis() as u64)
    }

    /// Microseconds since 1970, which is the precision of SQL's timestamps.
    pub fn now_micros(&self) -> i64 {
        (self.0)().as_micros() as i64
    }
}
