//! The wall clock. For intervals and deadlines use `tokio::time`, which never jumps and which tests can pause.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use silt_core::UnixMillis;

#[derive(Clone)]
pub struct Clock(Arc<dyn Fn() -> UnixMillis + Send + Sync>);

impl Clock {
    pub fn new(read: impl Fn() -> UnixMillis + Send + Sync + 'static) -> Self {
        Self(Arc::new(read))
    }

    pub fn system() -> Self {
        Self::new(|| UnixMillis(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64))
    }

    pub fn now(&self) -> UnixMillis {
        (self.0)()
    }
}
