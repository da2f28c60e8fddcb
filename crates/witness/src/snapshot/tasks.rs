//! The runtime behind a trait object, so that [`super::Snapshots`] has no type parameter.

use bytes::Bytes;
use commonware_runtime::{Clock, Spawner};
use futures::future::{BoxFuture, FutureExt};
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{WitnessId, encode};
use hollowmere_state::catch_up::Request;
use parking_lot::Mutex;
use std::{
    io,
    time::{Duration, SystemTime},
};
use tokio::sync::oneshot;

pub(super) struct Tasks {
    context: Box<dyn Context>,
    /// The clock's last reading, and the time that had passed by then.
    clock: Mutex<(SystemTime, Duration)>,
}

trait Context: Send + Sync {
    fn read_clock(&self) -> SystemTime;
    fn wait(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn start_blocking(&self, work: Box<dyn FnOnce() + Send>);
}

impl<C: Spawner + Clock> Context for C {
    fn read_clock(&self) -> SystemTime {
        self.current()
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
        Self { clock: Mutex::new((context.current(), Duration::ZERO)), context: Box::new(context) }
    }

    /// Never goes back, even if the machine's clock is set back.
    pub fn now(&self) -> Duration {
        let mut clock = self.clock.lock();
        let reading = self.context.read_clock();
        *clock = (reading, clock.1 + reading.duration_since(clock.0).unwrap_or_default());
        clock.1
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
