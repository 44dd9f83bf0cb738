//! Holds back puts and deletes until their owner has made sure that the store is the right one.

use std::sync::Arc;

use silt_core::{Error, Result};
use silt_host::watch;
use tokio::time::timeout;

use crate::Store;

/// It is granted once, and for good. Clones share it.
#[derive(Clone, Default)]
pub struct WritePermit(Arc<watch::Sender<bool>>);

impl WritePermit {
    pub fn grant(&self) {
        self.0.send_replace(true);
    }

    pub fn is_granted(&self) -> bool {
        *self.0.borrow()
    }

    pub async fn granted(&self) {
        self.0.subscribe().wait_for(|&is_granted| is_granted).await.ok();
    }
}

impl Store {
    /// Waits for the store's permit, for as long as a request would wait for a store that is away.
    pub async fn until_writable(&self) -> Result<()> {
        let Some(permit) = &self.permit else { return Ok(()) };
        timeout(self.sender.settings.request_timeout, permit.granted()).await.map_err(|_| {
            let why = self.problem().map_or("it is not yet known to be this cluster's".into(), |it| it.to_string());
            Error::retry(format!("the object store is away: {why}"))
        })
    }
}
