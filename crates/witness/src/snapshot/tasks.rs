//! The runtime behind a trait object, so that [`super::Snapshots`] has no type parameter.

use bytes::Bytes;
use commonware_runtime::{Clock, Spawner};
use futures::future::{BoxFuture, FutureExt};
use hollowmere_network::{
    Peers, Topic,
    time::{self, Instant},
};
use hollowmere_protocol::{WitnessId, encode};
use hollowmere_state::catch_up::Request;
use std::{io, time::Duration};
use tokio::sync::oneshot;

pub(super) struct Tasks {
    context: Box<dyn Context>,
}

trait Context: Send + Sync {
    fn read_clock(&self) -> Instant;
    fn wait(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn start_blocking(&self, work: Box<dyn FnOnce() + Send>);
}

impl<C: Spawner + Clock> Context for C {
    fn read_clock(&self) -> Instant {
        time::instant(self)
    }

    fn wait(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep(duration).boxed()
    }

    fn start_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.child("work").shared(true).spawn(|_| async { work() });
    }
}

impl Tasks {
    pub fn new(context: impl Spawner + Clock) -> Self {
        Self { context: Box::new(context) }
    }

    pub fn now(&self) -> Instant {
        self.context.read_clock()
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.context.wait(duration)
    }

    /// Starts at once. Fails only if the witness is being stopped.
    pub fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (sender, result) = oneshot::channel();
        self.context.start_blocking(Box::new(move || drop(sender.send(work()))));
        result.map(|result| result.map_err(|_| io::ErrorKind::Interrupted.into())).boxed()
    }

    /// A peer that says nothing in time has given an empty answer.
    pub fn ask(
        &self,
        peers: &Peers,
        peer: WitnessId,
        request: &Request,
        patience: Duration,
    ) -> BoxFuture<'static, Bytes> {
        let answer = peers.ask(peer, Topic::Snapshot, encode(request).into());
        let silence = self.sleep(patience);
        Box::pin(async move {
            commonware_macros::select! {
                answer = answer => answer.unwrap_or_default(),
                _ = silence => Bytes::new(),
            }
        })
    }
}
