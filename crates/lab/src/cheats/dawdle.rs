//! `dawdle`: while one of them leads, dawdlers make ticks as slow as voters bear.
//!
//! Proposals are late and stale. And a few honest witnesses, too few to end the term, are starved:
//! they get no proposals. Cuts become final without them, but the league attests nothing, so each
//! certificate waits until the starved have fetched what they lack. To starve them of full lanes too
//! risks complaints, so the league does that in short bursts, or while its leader's heir is one of it.

use std::ops::Range;

use bytes::Bytes;
use commonware_runtime::Clock;
use hollowmere_network::{Channel, To};
use hollowmere_ordering::message::{Message, Proposal};
use hollowmere_protocol::{Action, WitnessId, decode, encode};

use super::{Cheater, postpone::Route};
use crate::workload::Cheat;

/// By turns, how long a dawdler holds a proposal back. The first just meets the deadline, and the
/// mean is just within what voters bear for ever.
const DAWDLE_HOPS: [f64; 2] = [3.7, 1.7];
/// A dawdler hears of a batch so late that it names it just before voters would complain.
const STALE_HOPS: f64 = 11.5;
/// What a dawdler sends of its lane in a tick, to all peers together: a third of 1 Gbit/s.
const TICK_BYTES: usize = 25_000_000;

/// A burst takes the last few of every so many views.
const BURST_VIEWS: Range<u64> = 36..40;

pub async fn run(clock: &impl Clock, cheater: &Cheater) {
    loop {
        cheater.wait_for(clock, &[Cheat::Dawdle]).await;
        let each = encode(&*cheater.useless_action(0, Action::VERB_BYTES_MAX)).len();
        let count = TICK_BYTES / cheater.founding.quorum() / each;
        let numbers = 0..cheater.founding.tick_work.min(count as u32);
        let useless: Vec<_> =
            numbers.map(|number| cheater.useless_action(number, Action::VERB_BYTES_MAX)).collect();
        while cheater.does(Cheat::Dawdle) {
            if cheater.starves_of_lanes() {
                cheater.fill_lane(&useless);
            }
            clock.sleep(cheater.founding.tick_length()).await;
        }
    }
}

impl Cheater {
    fn dawdles(&self) -> bool {
        self.does(Cheat::Dawdle) && self.leader().is_some_and(|leader| self.is_accomplice(leader))
    }

    fn starves_of_lanes(&self) -> bool {
        let is_burst = BURST_VIEWS.contains(&(self.memory.lock().view.0 % BURST_VIEWS.end));
        self.dawdles() && (is_burst || self.is_accomplice(self.line()[1]))
    }

    /// Those of these receivers that are not starved.
    fn fed(&self, to: To) -> Vec<WitnessId> {
        let (_, starved) = self.split();
        let is_meant = |id: WitnessId| id != self.me() && [To::All, To::One(id)].contains(&to);
        self.founding.witness_ids().filter(|&id| is_meant(id) && !starved.contains(&id)).collect()
    }

    /// Whether this message of its honest self is kept back, or is sent late or to fewer.
    pub(super) fn dawdle_swallows(&self, to: To, channel: Channel, message: &Bytes) -> bool {
        if !self.dawdles() {
            return false;
        }
        match channel {
            Channel::Attestations => {}
            Channel::Batches if self.starves_of_lanes() => {
                self.did("starved a few of its lane");
                self.send_to(&self.fed(to), channel, message);
            }
            Channel::Cuts => {
                let Ok(Message::Proposal(Proposal { ticket: None, cut, .. })) = decode(message)
                else {
                    return false;
                };
                self.did("held back a cut");
                Message::Pulse.send(&*self.outbox, To::All);
                let (hops, route) =
                    (DAWDLE_HOPS[cut.closed.0 as usize % 2], Route::Out(self.fed(to)));
                self.postpone(Some(cut.closed), hops, route, channel, message.clone());
            }
            _ => return false,
        }
        true
    }

    /// Whether this message is kept from its honest self, which then neither serves the starved nor
    /// reckons with what they lack.
    pub(super) fn dawdle_intercepts(
        &self,
        from: WitnessId,
        channel: Channel,
        message: &Bytes,
    ) -> bool {
        if !self.dawdles() || self.is_accomplice(from) {
            return false;
        }
        if channel == Channel::Batches && self.leader() == Some(self.me()) {
            self.did("sat on a batch");
            self.postpone(None, STALE_HOPS, Route::In(from), channel, message.clone());
            return true;
        }
        channel == Channel::Cuts && self.fed(To::One(from)).is_empty()
    }
}
