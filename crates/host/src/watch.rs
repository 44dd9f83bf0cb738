//! A value that tasks wait on, like `tokio::sync::watch`, but which wakes them in the order that they began to wait.
//!
//! Tokio's spreads its waiters over eight lists at random, and that draw cannot be seeded without `tokio_unstable`. With
//! two waiters on one channel, a simulation no longer replays.

use std::sync::Arc;

use tokio::sync::Notify;
use tokio::sync::watch::{self, Ref};

pub struct Sender<T> {
    // Dropped in this order, so that those who are woken find the channel closed.
    value: watch::Sender<T>,
    notify: NotifyOnDrop,
}

pub struct Receiver<T> {
    value: watch::Receiver<T>,
    notify: Arc<Notify>,
}

#[derive(Clone, Default)]
struct NotifyOnDrop(Arc<Notify>);

/// Every sender has been dropped.
#[derive(Debug, PartialEq, Eq)]
pub struct Closed;

impl<T> Sender<T> {
    pub fn new(value: T) -> Self {
        Self { value: watch::Sender::new(value), notify: NotifyOnDrop::default() }
    }

    pub fn subscribe(&self) -> Receiver<T> {
        Receiver { value: self.value.subscribe(), notify: self.notify.0.clone() }
    }

    pub fn borrow(&self) -> Ref<'_, T> {
        self.value.borrow()
    }

    /// Whether nobody has a receiver.
    pub fn is_closed(&self) -> bool {
        self.value.is_closed()
    }

    pub fn send_replace(&self, value: T) -> T {
        let previous = self.value.send_replace(value);
        self.notify.0.notify_waiters();
        previous
    }

    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        self.value.send_modify(modify);
        self.notify.0.notify_waiters();
    }

    /// Wakes the waiters only if `modify` returns true.
    pub fn send_if_modified(&self, modify: impl FnOnce(&mut T) -> bool) -> bool {
        let modified = self.value.send_if_modified(modify);
        if modified {
            self.notify.0.notify_waiters();
        }
        modified
    }
}

impl<T> Receiver<T> {
    pub fn borrow(&self) -> Ref<'_, T> {
        self.value.borrow()
    }

    pub fn borrow_and_update(&mut self) -> Ref<'_, T> {
        self.value.borrow_and_update()
    }

    pub fn has_changed(&self) -> Result<bool, Closed> {
        self.value.has_changed().map_err(|_| Closed)
    }

    pub fn mark_changed(&mut self) {
        self.value.mark_changed();
    }

    pub fn mark_unchanged(&mut self) {
        self.value.mark_unchanged();
    }

    /// Waits for a value that this receiver has not seen.
    pub async fn changed(&mut self) -> Result<(), Closed> {
        loop {
            let notified = self.notify.notified();
            let closed = self.value.has_changed().is_err();
            if self.value.borrow_and_update().has_changed() {
                return Ok(());
            } else if closed {
                return Err(Closed);
            }
            notified.await;
        }
    }

    pub async fn wait_for(&mut self, mut condition: impl FnMut(&T) -> bool) -> Result<(), Closed> {
        while !condition(&self.borrow_and_update()) {
            self.changed().await?;
        }
        Ok(())
    }
}

impl<T: Default> Default for Sender<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { value: self.value.clone(), notify: self.notify.clone() }
    }
}

impl<T> Clone for Receiver<T> {
    fn clone(&self) -> Self {
        Self { value: self.value.clone(), notify: self.notify.clone() }
    }
}

impl Drop for NotifyOnDrop {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn waiters_wake_in_order_and_see_the_last_value_before_the_end() {
        let (sender, (report, mut woken)) = (Sender::new(0), tokio::sync::mpsc::unbounded_channel());
        for waiter in 0..20 {
            let (mut receiver, report) = (sender.subscribe(), report.clone());
            tokio::spawn(async move { report.send((waiter, receiver.changed().await, receiver.changed().await)) });
        }
        tokio::task::yield_now().await;
        sender.send_replace(1);
        drop(sender);
        for waiter in 0..20 {
            assert_eq!(woken.recv().await, Some((waiter, Ok(()), Err(Closed))));
        }
    }
}
