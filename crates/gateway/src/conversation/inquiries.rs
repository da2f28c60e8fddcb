//! Answers a player's questions about its fates, beside its stream and whether or not it has one.
//!
//! However many questions a connection sends, it has one record and a few reads open, and one answer of each kind waiting
//! for the link.

use super::{Connection, if_any, waits::Reading};
use crate::{Delivery, Following, OwnPast, Search, Searched, Sender, limits::PATIENCE, standing};
use futures::{
    FutureExt,
    future::{BoxFuture, ready},
};
use hollowmere_protocol::{EntityId, api::Reply};
use std::time::Duration;

/// So long after its first tick was read, a search says how far it has come.
const SEARCH_TIME: Duration = Duration::from_secs(1);
/// Several times the ticks that a relay asks its witness for at once.
const READS_MAX: usize = 32;
/// A longer answer counts against the gateway's memory.
const UNCOUNTED_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Inquiries<'a> {
    standing: Option<BoxFuture<'a, Option<Reply>>>,
    search: Option<Search>,
    /// Outlasts a search, since the next most likely goes on where that one has ended.
    reading: Reading<Searched, READS_MAX>,
    /// Until the search is late, or its first tick may exist, or no next search is expected any more.
    timer: Option<BoxFuture<'static, ()>>,
    is_late: bool,
    answer: Option<BoxFuture<'a, Reply>>,
    held: (usize, Following),
}

impl<'a> Inquiries<'a> {
    pub fn inquire(&mut self, citizen: EntityId, delivery: &'a Delivery, sender: &Sender) {
        let sender = sender.clone();
        let prove = async move {
            let tick = delivery.feed.ticks().newest_tick()?;
            delivery.feed.fetch(tick, &[citizen], &sender).await;
            let reply = standing(&*delivery.feed.ticks(), tick, citizen)?;
            Some(delivery.pay_for_fates(sender.path(), reply).await)
        };
        self.standing.get_or_insert_with(|| prove.boxed());
    }

    pub fn search(&mut self, search: Search) {
        (self.search, self.timer, self.is_late) = (Some(search), None, false);
    }

    /// Takes the search as far as the ticks that have been read. Call it before each [`Self::next`].
    pub fn go_on(&mut self, delivery: &'a Delivery, connection: &impl Connection) {
        let Some(search) = self.search.as_mut().filter(|_| self.answer.is_none()) else { return };
        let (recent, citizen) = (delivery.feed.ticks(), search.citizen());
        let reply = loop {
            let Some(ticks) = search.wanted(&*recent) else {
                self.timer.get_or_insert_with(|| delivery.clock.sleep(SEARCH_TIME));
                break None;
            };
            let read = |tick| match OwnPast::in_memory(&*recent, tick, citizen) {
                Some(past) => ready(Searched::Read(Some(past))).boxed(),
                None if search.needs_proof(tick) => {
                    connection.read_past(tick, Some(citizen)).map(Searched::Read).boxed()
                }
                None => connection.search_past(tick, citizen),
            };
            self.reading.want(Some(citizen), &ticks, read);
            match self.reading.take(Some(citizen), *ticks.start()) {
                Some(past) => {
                    if let Some(reply) = search.handle_searched(past) {
                        break Some(reply);
                    }
                    self.timer.get_or_insert_with(|| delivery.clock.sleep(SEARCH_TIME));
                }
                None if self.is_late => break search.answer(),
                None => break None,
            }
        };
        if search.found_bytes() > self.held.0.max(UNCOUNTED_BYTES) {
            let bytes = search.found_bytes().next_power_of_two();
            self.held = (bytes, connection.hold(bytes));
        }
        if let Some(reply) = reply {
            (self.search, self.timer) = (None, Some(delivery.clock.sleep(PATIENCE)));
            self.answer = Some(delivery.pay_for_fates(connection.sender().path(), reply).boxed());
        }
    }

    /// Takes one step, and returns the reply if one is paid for. Never resolves while nothing is asked. Safe to cancel.
    pub async fn next(&mut self) -> Option<Reply> {
        tokio::select! {
            biased;
            reply = if_any(&mut self.standing) => {
                self.standing = None;
                return reply;
            }
            reply = if_any(&mut self.answer) => {
                (self.answer, self.held) = Default::default();
                return Some(reply);
            }
            () = self.reading.step() => {}
            () = if_any(&mut self.timer) => {
                (self.timer, self.is_late) = (None, true);
                if self.search.is_none() {
                    self.reading.forget();
                }
            }
        }
        None
    }
}
