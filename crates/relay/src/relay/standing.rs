//! Whether a relay is current. It has only its witness's word for that, and players can ask for proof as they do anywhere.
//!
//! The relay keeps asking for a [`Pulse`]. Its *lag* is the age of the last question whose answer named no tick that it
//! lacks, so a slow feed, a silent witness and the relay's own pause all count alike. It is *current* below [`LAG_MAX`],
//! and only then speaks of the present.
//!
//! A relay that is no longer current still *serves* the streams that it has. Sending them away would make them all dial
//! and log in elsewhere, which costs far more than late ticks do, and so puts the next relay behind.

use super::Relay;
use crate::{
    wire::{Pulse, Request},
    work::within,
};
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use hollowmere_gateway::{LAG_MAX, Ticks};
use hollowmere_host::time::Instant;
use hollowmere_protocol::Tick;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::oneshot;

const PULSE_GAP: Duration = Duration::from_millis(100);
/// A question does not wait for the answer to the one before, or a slow round trip would pass for silence.
pub const PULSES_MAX: usize = 32;
/// The witness is gone if it answers none of so many. They are counted, and not timed, since the relay may have stood still.
const UNANSWERED_MAX: u32 = 50;
const PULSE_PATIENCE: Duration = PULSE_GAP.saturating_mul(UNANSWERED_MAX);
/// By then its gateway has sent most streams away, a few at a time.
const SERVING_LAG_MAX: Duration = Duration::from_secs(30);
/// Whoever wants the present within this time shares one question to the witness.
const CONFIRM_GAP: Duration = Duration::from_millis(10);
/// A witness takes up to a lease for its answer, and the relay may then still lack the tick.
const CONFIRM_PATIENCE: Duration = Duration::from_secs(4);
pub const CONFIRMS_MAX: usize = 64;

#[derive(Default)]
pub struct Standing {
    /// `None` if the last question went unanswered.
    pub pulse: Option<Pulse>,
    /// When that was asked.
    asked_at: Instant,
    /// The ticks that the witness has lately named, and when it was last asked for each.
    named: BTreeMap<Tick, Instant>,
    /// The questions that have been due since the last answer.
    unanswered: u32,
}

impl Standing {
    fn handle_pulse(&mut self, pulse: Option<Pulse>, asked_at: Instant) {
        if asked_at < self.asked_at {
            return;
        }
        self.named.retain(|_, &mut at| asked_at < at + SERVING_LAG_MAX);
        self.named.extend(pulse.as_ref().and_then(|pulse| Some((pulse.newest?, asked_at))));
        self.unanswered *= u32::from(pulse.is_none());
        (self.pulse, self.asked_at) = (pulse, asked_at);
    }

    pub fn witness_tick(&self) -> Option<Tick> {
        self.pulse.as_ref()?.newest
    }

    fn lag(&self, held: Tick, now: Instant) -> Duration {
        let in_step_at = self.named.range(..=held).map(|(_, &at)| at).max();
        in_step_at.map_or(SERVING_LAG_MAX, |at| now - at)
    }

    fn is_current(&self, held: Tick, now: Instant) -> bool {
        self.witness_tick().is_some() && self.lag(held, now) < LAG_MAX
    }

    fn may_catch_up(&self, held: Tick, now: Instant) -> bool {
        let is_witness_behind = self.pulse.as_ref().is_some_and(|it| it.newest.is_none());
        !is_witness_behind
            && self.unanswered < UNANSWERED_MAX
            && self.lag(held, now) < SERVING_LAG_MAX
    }
}

impl Relay {
    pub(super) async fn take_pulses(&self) {
        let ask = async |asked_at| {
            let request = Request::Pulse { epoch: self.epoch() };
            let mut pulse: Option<Pulse> = self.ask(request, PULSE_PATIENCE).await;
            pulse.iter_mut().for_each(|it| self.learn(std::mem::take(&mut it.handovers)));
            (pulse, asked_at)
        };
        let (mut open, mut due) = (FuturesUnordered::new(), self.clock.sleep(Duration::ZERO));
        loop {
            tokio::select! {
                biased;
                Some((pulse, asked_at)) = open.next() => {
                    self.standing.send_modify(|standing| standing.handle_pulse(pulse, asked_at));
                }
                () = &mut due => {
                    due = self.clock.sleep(PULSE_GAP);
                    self.standing.send_modify(|it| it.unanswered = it.unanswered.saturating_add(1));
                    if open.len() < PULSES_MAX {
                        open.push(ask(self.clock.now()));
                    }
                }
            }
            let is_serving = self.held().newest_tick().is_some_and(|it| self.serves_at(it));
            self.held.send_if_modified(|held| {
                let differs = held.is_serving != is_serving;
                if differs {
                    Arc::make_mut(held).is_serving = is_serving;
                }
                differs
            });
        }
    }

    pub(super) fn lag(&self) -> Duration {
        let held = self.held.borrow().newest_tick();
        held.map_or(SERVING_LAG_MAX, |held| self.standing.borrow().lag(held, self.clock.now()))
    }

    pub(super) fn is_current(&self) -> bool {
        let held = self.held.borrow().newest_tick();
        held.is_some_and(|held| self.standing.borrow().is_current(held, self.clock.now()))
    }

    /// Whether streams go on, if this is the newest tick that the relay holds.
    pub(super) fn serves_at(&self, held: Tick) -> bool {
        let was_serving = self.held.borrow().is_serving;
        let (standing, now) = (self.standing.borrow(), self.clock.now());
        standing.is_current(held, now) || was_serving && standing.may_catch_up(held, now)
    }

    /// Waits until the witness is current at `floor` or beyond, and gives its tick.
    pub(super) async fn witness_tick_from(&self, floor: Tick) -> Tick {
        let mut standing = self.standing.subscribe();
        loop {
            if let Some(tick) =
                standing.borrow_and_update().witness_tick().filter(|&it| it >= floor)
            {
                return tick;
            }
            let _ = standing.changed().await;
        }
    }

    pub(super) fn has_lease(&self) -> bool {
        let has_lease = self.standing.borrow().pulse.as_ref().is_some_and(|it| it.has_lease);
        has_lease && self.is_current()
    }

    /// The question leaves after this call, so its answer covers every tick that was certified before.
    pub(super) fn confirm(&self) -> BoxFuture<'static, bool> {
        let (answer, answered) = oneshot::channel();
        if self.has_lease() {
            self.confirms.push([0; 3], 1, answer);
        }
        Box::pin(async { answered.await.unwrap_or(false) })
    }

    pub(super) async fn serve_confirms(&self) {
        let serve = |waiting: Vec<oneshot::Sender<bool>>| async {
            let confirm = async {
                let tick: Option<Tick> = self.ask(Request::Confirm, CONFIRM_PATIENCE).await?;
                let (tick, mut held) = (tick?, self.held.subscribe());
                held.wait_for(|held| held.current_tick() >= Some(tick)).await.ok()
            };
            let is_current =
                within(&*self.clock, CONFIRM_PATIENCE, confirm).await.flatten().is_some();
            waiting.into_iter().for_each(|answer| _ = answer.send(is_current));
        };
        let batches = self.confirms.batches(u64::MAX, CONFIRM_GAP, &*self.clock);
        batches.for_each_concurrent(CONFIRMS_MAX, serve).await;
    }
}
