//! Holds back puts and deletes until their owner has made sure that the store is the right one.

use std::sync::Arc;

use silt_host::watch;

/// Clones share it.
#[derive(Clone, Default)]
pub struct WritePermit {
    grant: Arc<watch::Sender<Option<WriteGrant>>>,
    is_wanted: Arc<watch::Sender<bool>>,
}

#[derive(Clone)]
struct WriteGrant {
    last_mark: u64,
    current_mark: Arc<dyn Fn() -> u64 + Send + Sync>,
}

impl WritePermit {
    /// Grants it for good.
    pub fn grant(&self) {
        self.grant_through(0, || 0);
    }

    /// Grants it to each write that begins before `current_mark` has passed `last_mark`. A later one wants it again.
    pub fn grant_through(&self, last_mark: u64, current_mark: impl Fn() -> u64 + Send + Sync + 'static) {
        self.is_wanted.send_replace(false);
        self.grant.send_replace(Some(WriteGrant { last_mark, current_mark: Arc::new(current_mark) }));
    }

    /// Whether it has been granted, even if it has lapsed since.
    pub fn was_granted(&self) -> bool {
        self.grant.borrow().is_some()
    }

    pub async fn granted(&self) {
        // A write keeps its mark while it waits. Over a slow link, every grant may have lapsed by the time it is made.
        let (mut grants, mut mark) = (self.grant.subscribe(), None);
        loop {
            let grant = grants.borrow_and_update().clone();
            if grant.is_some_and(|grant| *mark.get_or_insert_with(&*grant.current_mark) <= grant.last_mark) {
                return;
            }
            self.is_wanted.send_if_modified(|is_wanted| !std::mem::replace(is_wanted, true));
            grants.changed().await.ok();
        }
    }

    /// Returns once someone has waited for it since it was last granted.
    pub async fn wanted(&self) {
        self.is_wanted.subscribe().wait_for(|&is_wanted| is_wanted).await.ok();
    }
}
