//! Holds back puts and deletes until their owner has made sure that the store is the right one.

use std::sync::Arc;

use silt_host::watch;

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
