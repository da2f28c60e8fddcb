//! A value that many tasks can watch, with the interface of `tokio::sync::watch`. That one wakes its
//! receivers in an order drawn from the operating system's randomness, so no seed would repeat a run.

use parking_lot::{RwLock, RwLockReadGuard};
use std::sync::{
    Arc,
    atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
};
use tokio::sync::Notify;

struct Shared<T> {
    value: RwLock<T>,
    /// Rises while `value` is locked for writing.
    version: AtomicU64,
    senders: AtomicUsize,
    news: Notify,
}

pub struct Sender<T>(Arc<Shared<T>>);

pub struct Receiver<T> {
    shared: Arc<Shared<T>>,
    seen: u64,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("nobody is left to change the value")]
pub struct Closed;

pub fn channel<T>(value: T) -> (Sender<T>, Receiver<T>) {
    let sender = Sender::new(value);
    let receiver = sender.subscribe();
    (sender, receiver)
}

impl<T> Sender<T> {
    pub fn new(value: T) -> Self {
        let (version, senders, news) = (0.into(), 1.into(), Notify::new());
        Self(Arc::new(Shared { value: value.into(), version, senders, news }))
    }

    pub fn subscribe(&self) -> Receiver<T> {
        Receiver { shared: self.0.clone(), seen: self.0.version.load(SeqCst) }
    }

    pub fn borrow(&self) -> RwLockReadGuard<'_, T> {
        self.0.value.read()
    }

    /// Wakes the receivers only if `modify` returns true.
    pub fn send_if_modified(&self, modify: impl FnOnce(&mut T) -> bool) {
        let mut value = self.0.value.write();
        if modify(&mut value) {
            self.0.version.fetch_add(1, SeqCst);
            drop(value);
            self.0.news.notify_waiters();
        }
    }

    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        self.send_if_modified(|value| {
            modify(value);
            true
        });
    }

    /// The old value is dropped outside the lock.
    pub fn send_replace(&self, mut new: T) {
        self.send_modify(|value| std::mem::swap(value, &mut new));
    }
}

impl<T> Receiver<T> {
    pub fn borrow(&self) -> RwLockReadGuard<'_, T> {
        self.shared.value.read()
    }

    pub fn borrow_and_update(&mut self) -> RwLockReadGuard<'_, T> {
        let value = self.shared.value.read();
        self.seen = self.shared.version.load(SeqCst);
        value
    }

    /// Waits for a value that this receiver has not seen. Safe to cancel.
    pub async fn changed(&mut self) -> Result<(), Closed> {
        loop {
            // Made before the checks, so that it hears of whatever follows them.
            let news = self.shared.news.notified();
            let is_closed = self.shared.senders.load(SeqCst) == 0;
            let version = self.shared.version.load(SeqCst);
            if std::mem::replace(&mut self.seen, version) != version {
                return Ok(());
            }
            if is_closed {
                return Err(Closed);
            }
            news.await;
        }
    }

    pub async fn wait_for(&mut self, mut suits: impl FnMut(&T) -> bool) -> Result<(), Closed> {
        while !suits(&self.borrow_and_update()) {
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
        self.0.senders.fetch_add(1, SeqCst);
        Self(self.0.clone())
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        if self.0.senders.fetch_sub(1, SeqCst) == 1 {
            self.0.news.notify_waiters();
        }
    }
}

impl<T> Clone for Receiver<T> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), seen: self.seen }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn a_receiver_hears_of_each_change_once_and_of_the_last_before_the_end() {
        let (sender, mut receiver) = channel(0);
        sender.send_if_modified(|_| false);
        assert!(receiver.changed().now_or_never().is_none());
        sender.clone().send_replace(1);
        drop(sender);
        assert!(matches!(receiver.changed().now_or_never(), Some(Ok(()))));
        assert!(matches!(receiver.changed().now_or_never(), Some(Err(Closed))));
        assert_eq!(*receiver.borrow(), 1);
    }
}
