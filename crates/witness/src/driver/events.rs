//! All that can wake the driver. The sources take turns, so a busy one starves no other.

use super::Error;
use crate::{
    SavedTick,
    pipeline::Done,
    replica::{Housekeeping, SignerEvent},
};
use futures::{
    Stream, StreamExt,
    stream::{self, BoxStream, SelectAll},
};
use hollowmere_history::CertifiedInputs;
use hollowmere_host::watch;
use hollowmere_ordering::Agenda;
use hollowmere_protocol::Tick;
use std::{future::pending, sync::Arc};
use tokio::sync::mpsc;

#[allow(clippy::large_enum_variant, reason = "each is taken apart at once")]
pub enum Event {
    Signer(SignerEvent),
    Agenda(Arc<Agenda>),
    News(Tick),
    Fetched { tick: CertifiedInputs, is_in_history: bool },
    Executed(Done),
    Mended(bool),
    Saved(Vec<SavedTick>),
    Housekeeping(Housekeeping),
}

#[derive(Default)]
pub struct Events(SelectAll<BoxStream<'static, Result<Event, Error>>>);

impl Events {
    pub fn add(&mut self, job: impl Future<Output = Result<Event, Error>> + Send + 'static) {
        self.0.push(stream::once(job).boxed());
    }

    pub fn add_stream(&mut self, events: impl Stream<Item = Event> + Send + 'static) {
        self.0.push(events.map(Ok).boxed());
    }

    pub fn add_channel(&mut self, mut events: mpsc::UnboundedReceiver<Event>) {
        self.add_stream(stream::poll_fn(move |waker| events.poll_recv(waker)));
    }

    /// One event for the value as it is, and one whenever it has changed.
    pub fn add_watch<T>(&mut self, watch: watch::Receiver<T>, event: fn(T) -> Event)
    where
        T: Clone + Send + Sync + 'static,
    {
        self.add_stream(stream::unfold((watch, true), move |(mut watch, is_first)| async move {
            if !is_first {
                watch.changed().await.ok()?;
            }
            let value = watch.borrow_and_update().clone();
            Some((event(value), (watch, false)))
        }));
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Result<Event, Error> {
        match self.0.next().await {
            Some(event) => event,
            None => pending().await,
        }
    }
}
