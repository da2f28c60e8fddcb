//! Whether a relay is current. It has only its witness's word for that, and players can ask for proof as they do anywhere.
//!
//! The relay keeps asking for a [`Pulse`]. It is *current* while it holds the tick that the witness named in answer to a
//! question of the last [`LAG_MAX`]. So a slow feed, a silent witness and the relay's own pause all end that alike.

use super::Relay;
use crate::{
    wire::{Pulse, Request},
    work::within,
};
use futures::{StreamExt, future::BoxFuture};
use hollowmere_gateway::Ticks;
use hollowmere_host::time::Instant;
use hollowmere_protocol::Tick;
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::sync::oneshot;

const PULSE_GAP: Duration = Duration::from_millis(100);
/// As long as a witness's lease.
const LAG_MAX: Duration = Duration::from_secs(2);
/// Whoever wants the present within this time shares one question to the witness.
const CONFIRM_GAP: Duration = Duration::from_millis(10);
/// A witness takes up to a lease for its answer, and the relay may then still lack the tick.
const CONFIRM_PATIENCE: Duration = Duration::from_secs(4);
pub const CONFIRMS_MAX: usize = 64;

#[derive(Default)]
pub struct Standing {
    /// `None` if the last question went unanswered.
    pub pulse: Option<Pulse>,
    /// The ticks that the witness has lately named, and when it was asked. Oldest first.
    named: VecDeque<(Tick, Instant)>,
}

impl Standing {
    fn handle_pulse(&mut self, pulse: Option<Pulse>, asked_at: Instant) {
        self.named.retain(|&(_, at)| asked_at < at + LAG_MAX);
        self.named.extend(pulse.as_ref().and_then(|pulse| Some((pulse.newest?, asked_at))));
        self.pulse = pulse;
    }

    pub fn witness_tick(&self) -> Option<Tick> {
        self.pulse.as_ref()?.newest
    }

    fn is_current(&self, held: Tick, now: Instant) -> bool {
        let is_recent =
            |&(tick, asked_at): &(Tick, Instant)| tick <= held && now < asked_at + LAG_MAX;
        self.witness_tick().is_some() && self.named.iter().any(is_recent)
    }
}

impl Relay {
    pub(super) async fn take_pulses(&self) {
        loop {
            let asked_at = self.clock.now();
            let mut pulse: Option<Pulse> =
                self.ask(Request::Pulse { epoch: self.epoch() }, LAG_MAX).await;
            self.learn(
                pulse.as_mut().map(|it| std::mem::take(&mut it.handovers)).unwrap_or_default(),
            );
            self.standing.send_modify(|standing| standing.handle_pulse(pulse, asked_at));
            let is_current = self.held().newest_tick().is_some_and(|it| self.is_current_at(it));
            self.held.send_if_modified(|held| {
                let differs = held.is_current != is_current;
                if differs {
                    Arc::make_mut(held).is_current = is_current;
                }
                differs
            });
            self.clock.sleep(PULSE_GAP).await;
        }
    }

    pub(super) fn is_current_at(&self, held: Tick) -> bool {
        self.standing.borrow().is_current(held, self.clock.now())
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
        has_lease && self.held().newest_tick().is_some_and(|newest| self.is_current_at(newest))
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
