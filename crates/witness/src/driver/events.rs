//! All that can wake the driver. The sources take turns, so a busy one starves no other.

use super::Error;
use crate::replica::Event;
use futures::{
    Stream, StreamExt,
    stream::{self, AbortHandle, BoxStream, SelectAll},
};
use hollowmere_host::{or_never, watch};
use tokio::sync::mpsc;

#[derive(Default)]
pub struct Events(SelectAll<BoxStream<'static, Result<Event, Error>>>);

impl Events {
    pub fn add(&mut self, job: impl Future<Output = Result<Event, Error>> + Send + 'static) {
        self.0.push(stream::once(job).boxed());
    }

    /// The event of `second` comes after that of `first`.
    pub fn add_in_turn(
        &mut self,
        first: impl Future<Output = Result<Event, Error>> + Send + 'static,
        second: impl Future<Output = Result<Event, Error>> + Send + 'static,
    ) {
        self.0.push(stream::once(first).chain(stream::once(second)).boxed());
    }

    pub fn add_stream(&mut self, events: impl Stream<Item = Event> + Send + 'static) {
        self.0.push(events.map(Ok).boxed());
    }

    pub fn add_channel(&mut self) -> mpsc::UnboundedSender<Event> {
        let (sender, mut events) = mpsc::unbounded_channel();
        self.add_stream(stream::poll_fn(move |waker| events.poll_recv(waker)));
        sender
    }

    /// One event for the value as it is, and one whenever it has changed.
    pub fn add_watch<T>(
        &mut self,
        watch: watch::Receiver<T>,
        event: impl Fn(T) -> Event + Copy + Send + 'static,
    ) where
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

    /// The handle drops all of the group's sources.
    pub fn add_group(&mut self, group: Self) -> AbortHandle {
        let (events, handle) = stream::abortable(group.0);
        self.0.push(events.boxed());
        handle
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Result<Event, Error> {
        or_never(self.0.next()).await
    }
}
