//! The tombstones that a load's files are born with, on their way from the store. Only a copy of a table has any.

use std::sync::Arc;

use silt_core::Result;
use tokio::sync::SetOnce;
use tokio_util::task::AbortOnDropHandle;

use crate::tablet::Tombstones;

pub struct BitmapDownload {
    outcome: Arc<SetOnce<Result<Vec<Tombstones>>>>,
    _task: Option<AbortOnDropHandle<()>>,
}

impl BitmapDownload {
    pub fn of_nothing(file_count: usize) -> Self {
        Self { outcome: Arc::new(SetOnce::new_with(Some(Ok(vec![Tombstones::none(); file_count])))), _task: None }
    }

    pub fn start(fetch: impl Future<Output = Result<Vec<Tombstones>>> + Send + 'static) -> Self {
        let outcome = Arc::new(SetOnce::new());
        let done = outcome.clone();
        let task = tokio::spawn(async move { drop(done.set(fetch.await)) });
        Self { outcome, _task: Some(AbortOnDropHandle::new(task)) }
    }

    pub fn outcome(&self) -> Option<&Result<Vec<Tombstones>>> {
        self.outcome.get()
    }

    /// Waits through any outage of the store.
    pub async fn finished(&self) {
        self.outcome.wait().await;
    }
}
