//! How long a worker goes on scanning for a query that runs elsewhere.
//!
//! Dropping a query on its coordinator does not reliably stop its tasks, and a coordinator that dies drops nothing.
//! So each scan asks, block by block, whether it is still wanted.

use std::time::Duration;

use parking_lot::Mutex;
use silt_core::{Error, Result};
use tokio::time::Instant;

/// A scan heeds the one in its session's extensions, if there is one.
#[derive(Debug)]
pub struct Lease {
    /// `None` once it has been ended, which is final.
    until: Mutex<Option<Instant>>,
}

impl Lease {
    pub fn new(term: Duration) -> Self {
        Self { until: Mutex::new(Some(Instant::now() + term)) }
    }

    pub fn renew(&self, term: Duration) {
        if let Some(until) = &mut *self.until.lock() {
            *until = Instant::now() + term;
        }
    }

    pub fn end(&self) {
        *self.until.lock() = None;
    }

    pub fn check(&self) -> Result<()> {
        match *self.until.lock() {
            Some(until) if Instant::now() < until => Ok(()),
            _ => Err(Error::retry("a worker lost touch with the node that runs the query")),
        }
    }
}
