//! Holds back puts and deletes until their owner has made sure that the store is the right one.

use std::sync::Arc;

use silt_host::watch;

/// It is granted once, and for good. Clones share it.
#[derive(Clone, Default)]
pub struct WritePermit {
    is_granted: Arc<watch::Sender<bool>>,
    is_wanted: Arc<watch::Sender<bool>>,
}

impl WritePermit {
    pub fn grant(&self) {
        self.is_granted.send_replace(true);
    }

    pub fn is_granted(&self) -> bool {
        *self.is_granted.borrow()
    }

    pub async fn granted(&self) {
        self.is_wanted.send_if_modified(|is_wanted| !std::mem::replace(is_wanted, true));
        self.is_granted.subscribe().wait_for(|&is_granted| is_granted).await.ok();
    }

    /// Returns once someone has waited for it.
    pub async fn wanted(&self) {
        self.is_wanted.subscribe().wait_for(|&is_wanted| is_wanted).await.ok();
    }
}
