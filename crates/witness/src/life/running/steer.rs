//! Catching up on certified ticks that the agenda does not bring.

use super::Running;
use crate::life::{
    Stranded,
    feeds::{self, Fed},
};
use hollowmere_network::{Peers, Runtime};
use hollowmere_ordering::Millis;
use hollowmere_protocol::Tick;
use hollowmere_state::{Executed, catch_up::Wanted};
use std::sync::Arc;
use tokio::sync::mpsc;

/// Further behind than this, fetching what differs is quicker than replaying.
const REPLAY_TICKS_MAX: Tick = 400;
/// A certified tick that the agenda has not brought within this time is fetched from history.
const FETCH_AFTER_MS: Millis = 350;
const FEW_HOLDERS_AFTER_MS: Millis = 1_000;
/// If history does not bring it either, a snapshot will.
const DOWNLOAD_AFTER_MS: Millis = 8_000;

impl<E: Runtime> Running<'_, E> {
    /// Chooses the way forward when the agenda alone does not bring it: history, or a snapshot.
    pub(super) fn steer(&mut self, now: Millis) -> Option<Stranded> {
        // The clock may have been set back.
        let sinces = [&mut self.unsettled_since, &mut self.behind_since].into_iter().flatten();
        sinces.chain([&mut self.moved_at]).for_each(|since| *since = now.min(*since));
        let (base, known) = (self.pipeline.base_tick(), self.life.known());
        if base >= known && self.life.seat.is_some() {
            (self.unsettled_since, self.behind_since) = (None, None);
            self.few_holders.clear();
            self.stop_feed();
            return None;
        }
        let is_behind = base < known && base < self.life.within_reach(now);
        let has_come_in_reach = is_behind && self.behind_since.is_none();
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        let waited = self.behind_since.map_or(0, |since| now.saturating_sub(since));
        let unsettled_ms = now.saturating_sub(*self.unsettled_since.get_or_insert(now));
        if has_come_in_reach && unsettled_ms > FETCH_AFTER_MS {
            // It has asked in vain so far, and would go on waiting for answers that were lost.
            self.stop_feed();
        }
        self.look_for_few_holders(is_behind, unsettled_ms, now);
        let replayable = base.max(self.life.history.newest()) + REPLAY_TICKS_MAX;
        // A chain of empty ticks can outrun that bound for a moment, and is quick to replay.
        let far_behind = known > replayable
            && (!self.recent.current || self.life.seat.is_none() && waited > 1_000);
        if self.stopped.is_none() && (far_behind || waited > DOWNLOAD_AFTER_MS && !self.executing) {
            // Its own tick will do, or it would wait for ever if the peers lost theirs meanwhile.
            return Some(self.stranded(base + Tick::from(far_behind), None));
        }
        let on_agenda =
            self.pipeline.executed_tick() > base || self.agenda.cut_of(base + 1).is_some();
        if self.feed.is_none()
            && (!on_agenda
                || !self.pipeline.has_certificate(base + 1) && known > base + 2
                || unsettled_ms > FETCH_AFTER_MS)
        {
            let (out, records) = mpsc::channel(4);
            let (founding, sources) =
                (self.life.founding.clone(), (self.life.history.clone(), self.sources()));
            let task =
                self.life.context.child("feed").spawn(move |context| {
                    feeds::records(context, founding, sources, base + 1, out)
                });
            self.feed = Some((task, records));
        }
        None
    }

    /// After a crash everywhere one peer alone may hold the next tick, and asking all in turn takes a
    /// second each. The set only grows meanwhile, so a cheat can restart the fetch but once.
    fn look_for_few_holders(&mut self, is_behind: bool, unsettled_ms: Millis, now: Millis) {
        let count = self.few_holders.len();
        if is_behind {
            self.few_holders.clear();
        } else if let Some(seat) = &self.life.seat
            && unsettled_ms > FEW_HOLDERS_AFTER_MS
        {
            self.few_holders.extend(seat.voice.ahead_of(self.pipeline.base_tick(), now));
        }
        if self.few_holders.len() != count {
            self.stop_feed();
        }
    }

    fn sources(&self) -> Peers {
        let all = self.life.peers.clone();
        if self.few_holders.is_empty() {
            return all;
        }
        Peers::new(self.few_holders.clone(), move |peer, topic, body| all.ask(peer, topic, body))
    }

    pub(super) fn handle_fed(&mut self, Fed { record, certified, is_local }: Fed) {
        self.life.learn(certified.tick());
        self.local.extend(is_local.then_some(certified.tick()));
        self.pipeline.handle_record(record, certified);
    }

    pub(super) fn stop_feed(&mut self) {
        self.feed.take().into_iter().for_each(|(task, _)| task.abort());
    }

    pub(super) fn stranded(&self, at_least: Tick, diverged: Option<Arc<Executed>>) -> Stranded {
        let preferred = diverged.as_ref().map(|ours| ours.header.tick);
        let local = diverged.as_ref().map_or(self.pipeline.base().0, |ours| &ours.world).clone();
        Stranded { local, wanted: Wanted { at_least, preferred }, diverged }
    }
}
