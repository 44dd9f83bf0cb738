//! Holds back puts and deletes until their owner has made sure that the store is the right one.

use std::sync::Arc;

use silt_host::watch;

type PermitCondition = Arc<dyn Fn() -> bool + Send + Sync>;

/// Clones share it.
#[derive(Clone, Default)]
pub struct WritePermit {
    holds_while: Arc<watch::Sender<Option<PermitCondition>>>,
    is_wanted: Arc<watch::Sender<bool>>,
}

impl WritePermit {
    /// Grants it for good.
    pub fn grant(&self) {
        self.grant_while(|| true);
    }

    /// Grants it for as long as `condition` holds, which is asked before each write. After that it is wanted again.
    pub fn grant_while(&self, condition: impl Fn() -> bool + Send + Sync + 'static) {
        self.is_wanted.send_replace(false);
        self.holds_while.send_replace(Some(Arc::new(condition)));
    }

    pub fn is_granted(&self) -> bool {
        let condition = self.holds_while.borrow().clone();
        condition.is_some_and(|holds| holds())
    }

    /// Whether it has been granted, even if it has lapsed since.
    pub fn was_granted(&self) -> bool {
        self.holds_while.borrow().is_some()
    }

    pub async fn granted(&self) {
        let mut grants = self.holds_while.subscribe();
        while !self.is_granted() {
            self.is_wanted.send_if_modified(|is_wanted| !std::mem::replace(is_wanted, true));
            grants.changed().await.ok();
        }
    }

    /// Returns once someone has waited for it since it was last granted.
    pub async fn wanted(&self) {
        self.is_wanted.subscribe().wait_for(|&is_wanted| is_wanted).await.ok();
    }
}
