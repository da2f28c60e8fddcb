//! The runtime behind a trait object, so that those who hold it need no type parameter.

use crate::time::{self, Instant};
use commonware_runtime::{Clock, Spawner};
use futures::future::{BoxFuture, FutureExt};
use std::{io, sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// Tasks and time. Tasks end with the one that owns the context.
#[derive(Clone)]
pub struct Tasks(Arc<dyn Host>);

pub trait Host: Send + Sync {
    fn now(&self) -> Instant;
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn spawn(&self, label: &'static str, blocks: bool, task: BoxFuture<'static, ()>);
}

impl<C: Spawner + Clock> Host for C {
    fn now(&self) -> Instant {
        time::instant(self)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Clock::sleep(self, duration).boxed()
    }

    fn spawn(&self, label: &'static str, blocks: bool, task: BoxFuture<'static, ()>) {
        Spawner::spawn(self.child(label).shared(blocks), |_| task);
    }
}

impl Tasks {
    pub fn new(host: impl Host + 'static) -> Self {
        Self(Arc::new(host))
    }

    pub fn now(&self) -> Instant {
        self.0.now()
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    pub async fn timeout<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        commonware_macros::select! {
            value = future => Some(value),
            _ = self.sleep(limit) => None,
        }
    }

    pub fn spawn(&self, label: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(label, false, task.boxed());
    }

    /// Starts at once, away from the threads that carry votes. Fails only if the tasks are being stopped.
    pub fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (sender, result) = oneshot::channel();
        self.0.spawn("compute", true, async move { drop(sender.send(work())) }.boxed());
        result.map(|result| result.map_err(|_| io::ErrorKind::Interrupted.into())).boxed()
    }

    /// The same, but it never resolves once the tasks were stopped.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let Ok(value) = self.blocking(work).await else { return std::future::pending().await };
        value
    }
}
