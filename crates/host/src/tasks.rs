//! The runtime behind a trait object, so that those who hold it need no type parameter.

use crate::time::{self, Instant};
use commonware_runtime::{Clock, Handle, Spawner};
use futures::future::{BoxFuture, FutureExt};
use std::{io, sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// Tasks and time. Tasks end with the one that owns the context.
#[derive(Clone)]
pub struct Tasks(Arc<dyn Host>);

/// Leaves a job to threads that run only on cores which ticks do not need.
pub type Leisure = Box<dyn FnOnce(Box<dyn FnOnce() + Send>) + Send>;

trait Host: Send + Sync {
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

struct Tokio {
    started_at: std::time::Instant,
}

impl Host for Tokio {
    fn now(&self) -> Instant {
        Instant::default() + self.started_at.elapsed()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }

    fn spawn(&self, _: &'static str, _: bool, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

impl Tasks {
    pub fn new(context: impl Spawner + Clock) -> Self {
        Self(Arc::new(context))
    }

    /// On the caller's Tokio runtime. For tools, which have no folder to start a [`crate::Runtime`] in.
    pub fn on_tokio() -> Self {
        Self(Arc::new(Tokio { started_at: std::time::Instant::now() }))
    }

    pub fn now(&self) -> Instant {
        self.0.now()
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    /// Like [`Self::sleep`], but does not even yield if there is nothing to wait for.
    pub async fn wait(&self, duration: Duration) {
        if !duration.is_zero() {
            self.sleep(duration).await;
        }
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
        or_never(self.blocking(work).map(Result::ok)).await
    }

    /// The same at the lowest priority, where work can take minutes. A stop waits for every thread of the
    /// runtime, so none of those waits for this work. Work that nobody awaits any more is not begun.
    pub async fn at_leisure<T: Send + 'static>(
        &self,
        leisure: Leisure,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        let job = Box::new(move || {
            if !sender.is_closed() {
                let _ = sender.send(work());
            }
        });
        self.compute(move || leisure(job)).await;
        or_never(result.map(Result::ok)).await
    }
}

/// Like [`Tasks::blocking`], for a caller that holds the runtime's context itself.
pub fn blocking<E: Spawner, T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
    context: &E,
    work: F,
) -> Handle<T> {
    context.child("work").shared(true).spawn(|_| async { work() })
}

/// For an arm of `select!` that may have nothing to wait for: `None` never resolves.
pub async fn or_never<T>(future: impl Future<Output = Option<T>>) -> T {
    match future.await {
        Some(value) => value,
        None => std::future::pending().await,
    }
}
