//! Catching up on certified ticks that the agenda does not bring.

use super::{Running, lag::Lag};
use crate::life::{
    Stranded,
    feeds::{self, Fed},
};
use crate::snapshot::Wanted;
use hollowmere_history::CertifiedInputs;
use hollowmere_network::{Runtime, time::Instant};
use hollowmere_protocol::Tick;
use hollowmere_state::Executed;
use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// Further behind than this, fetching what differs is quicker than replaying.
const REPLAY_TICKS_MAX: u64 = 400;
/// If neither the agenda nor history brings a certified tick, a snapshot will.
const DOWNLOAD_AFTER: Duration = Duration::from_secs(8);

impl<E: Runtime> Running<'_, E> {
    /// Chooses the way forward when the agenda alone does not bring it: history, or a snapshot.
    pub(super) fn steer(&mut self, now: Instant) -> Option<Stranded> {
        let (base, known) = (self.pipeline.base_tick(), self.life.known());
        if base >= known && self.life.seat.is_some() {
            self.lag = Lag::default();
            self.stop_feed();
            return None;
        }
        let is_behind = base < known && base < self.life.within_reach(now);
        if self.lag.poll_restart(is_behind, now) {
            self.stop_feed();
        }
        // No download begins while the tick is out of reach: it may have to be voted for again.
        let waited = if is_behind { self.lag.behind_for(now) } else { Duration::ZERO };
        let replayable = base.max(self.life.history.newest()) + REPLAY_TICKS_MAX;
        // A chain of empty ticks can outrun that bound for a moment, and is quick to replay.
        let far_behind = known > replayable
            && (!self.recent.current
                || self.life.seat.is_none() && waited > Duration::from_secs(1));
        if self.stopped.is_none() && (far_behind || waited > DOWNLOAD_AFTER && !self.executing) {
            // Its own tick will do, or it would wait for ever if the peers lost theirs meanwhile.
            return Some(self.stranded(base + u64::from(far_behind), None));
        }
        let on_agenda =
            self.pipeline.executed_tick() > base || self.agenda.cut_of(base + 1).is_some();
        if self.feed.is_none()
            && (!on_agenda
                || !self.pipeline.has_certificate(base + 1) && known > base + 2
                || self.lag.is_fetch_due(now))
        {
            let (out, records) = mpsc::channel(2);
            let pages = (self.life.config.executor.clone(), self.life.outlets.recent.subscribe());
            let sources = (self.life.history.clone(), self.life.peers.clone());
            let task = self
                .life
                .context
                .child("feed")
                .spawn(move |context| feeds::records(context, pages, sources, base + 1, out));
            self.feed = Some((task, records));
        }
        None
    }

    pub(super) fn handle_fed(&mut self, Fed { tick, is_local }: Fed) {
        let CertifiedInputs { certified, inputs } = tick;
        self.life.learn(certified.tick());
        self.local.extend(is_local.then_some(certified.tick()));
        self.pipeline.handle_record(inputs, certified);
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
