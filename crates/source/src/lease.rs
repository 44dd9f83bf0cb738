//! Whatever a source holds in its server, the server takes back by itself once the source falls silent.
//!
//! A node that is paused, cut off or without power releases nothing, and a snapshot holds up the server's DDL and its vacuum. So each
//! connection that has one tells the server to end it after a [`LEASE`](crate::socket::LEASE) in which it neither asks nor reads anything.
//!
//! A copy may rightly leave a connection idle for longer, while it mends rows or follows other tables. A [`LeasedReader`] then renews
//! the lease, but only while the log confirms the run's claim. Nothing renews it in the middle of a query's rows. So a copy that
//! Silt cannot take rows from lets go too, and [goes on](crate::resume) later.

use std::sync::Arc;
use std::time::Duration;

use silt_core::{Error, Result};
use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard};
use tokio_util::task::AbortOnDropHandle;

use crate::run::SourceRun;

pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) trait Renewable: Send + 'static {
    /// Asks the server something that has no effect.
    fn renew(&mut self) -> impl Future<Output = Result<()>> + Send;
}

/// A connection whose lease is renewed whenever nobody is using it.
pub(crate) struct LeasedReader<R> {
    /// A failed renewal leaves only its error, since its reply might yet come, and be taken for that of a query.
    reader: Arc<Mutex<Result<R>>>,
    _renewing: AbortOnDropHandle<()>,
}

impl<R: Renewable> LeasedReader<R> {
    pub fn new(run: &SourceRun, reader: R) -> Self {
        let reader = Arc::new(Mutex::new(Ok(reader)));
        let renewing = tokio::spawn(keep_renewing(run.clone(), reader.clone()));
        Self { reader, _renewing: AbortOnDropHandle::new(renewing) }
    }

    /// Keep what this returns until every query has been read to its end.
    pub async fn lock(&self) -> Result<MappedMutexGuard<'_, R>> {
        MutexGuard::try_map(self.reader.lock().await, |reader| reader.as_mut().ok())
            .map_err(|failed| failed.as_ref().err().cloned().expect("it has no reader"))
    }

    pub async fn into_inner(self) -> Result<R> {
        std::mem::replace(&mut *self.reader.lock().await, Err(Error::internal("the reader has been taken")))
    }
}

async fn keep_renewing(run: SourceRun, shared: Arc<Mutex<Result<impl Renewable>>>) {
    loop {
        tokio::time::sleep(RENEWAL_INTERVAL).await;
        if run.check_claim().await.is_ok()
            && let Ok(mut idle) = shared.try_lock()
            && let Ok(reader) = &mut *idle
            && let Err(error) = reader.renew().await
        {
            *idle = Err(error);
        }
    }
}
