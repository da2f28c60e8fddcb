//! `dawdle`, `spoil` and `usurp`: cheats on who leads, and on how fast.
//!
//! A term that cannot succeed ends early only when more witnesses dissent than may cheat. So spoilers
//! and usurpers set apart just that many honest witnesses, and no more.

use std::time::Duration;

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Notarize, Nullify};
use commonware_runtime::Clock;
use futures::{StreamExt, channel::mpsc};
use hollowmere_network::{Channel, Deliver, To, time::WallClock};
use hollowmere_ordering::{
    engine::{self, Digest, Motion, View, Vote, first_of_term, term_of},
    message::{Message, Proposal},
    pacemaker::Backing,
};
use hollowmere_protocol::{Hash, Tick, WitnessId, decode, encode};

use super::Cheater;
use crate::workload::{Cheat, Network};

/// By turns, how long a dawdler holds a proposal back. The first just meets the deadline, and the
/// mean is just within what voters bear for ever.
const DAWDLE_HOPS: [f64; 2] = [3.7, 1.7];
/// A dawdler hears of a batch so late that it names it just before voters would complain.
const STALE_HOPS: f64 = 11.5;
/// Those without the proposal have given up by the time that they hear the others' votes.
const SPOIL_HOPS: f64 = 3.5;
/// A vote that is sent this long after a proposal was due arrives just before all give up.
const LAST_VOTE_HOPS: f64 = 5.5;
/// By then the draw is long over.
const MID_TERM_HOPS: f64 = 10.0;
const HOP_MIN_MS: f64 = 100.0;

/// A message that waits for so many hops, from a tick's boundary or else from now.
pub struct Postponed {
    since: Option<Tick>,
    hops: f64,
    route: Route,
    channel: Channel,
    message: Bytes,
}

enum Route {
    Out(Vec<WitnessId>),
    /// To its honest self, from this peer.
    In(WitnessId),
}

/// The best bid that a usurper has seen: its view, whether it lacks an heir's rank, and its lot.
pub type BestBid = Option<(View, bool, Hash)>;

pub async fn run(
    clock: &(impl Clock + WallClock),
    cheater: &Cheater,
    network: Network,
    postponed: mpsc::UnboundedReceiver<Postponed>,
) {
    let hop_ms = (network.round_trip_ms / 2.0).max(HOP_MIN_MS);
    let release = |Postponed { since, hops, route, channel, message }| async move {
        let now_ms = clock.wall().0;
        let since_ms = since.map_or(now_ms, |tick| cheater.founding.boundary_ms(tick).min(now_ms));
        let due_ms = since_ms + (hops * hop_ms) as u64;
        clock.sleep(Duration::from_millis(due_ms.saturating_sub(now_ms))).await;
        match route {
            Route::Out(peers) => cheater.send_to(&peers, channel, &message),
            Route::In(from) => cheater.inbox.deliver(from, channel, message),
        }
    };
    postponed.for_each_concurrent(None, release).await;
}

impl Cheater {
    /// Whether this message of its honest self is kept back, or is sent in another form.
    pub(super) fn leading_swallows(&self, channel: Channel, message: &Bytes) -> bool {
        let spoils = self.does(Cheat::Spoil) || self.does(Cheat::Usurp);
        match channel {
            Channel::Cuts if spoils => match decode(message) {
                Ok(Message::Proposal(bid)) if bid.ticket.is_some() => self.spoil_draw(bid),
                Ok(Message::Proposal(proposal)) => self.spoil_view(proposal),
                Ok(Message::Backing(_) | Message::Complaint { .. }) => {}
                _ => return false,
            },
            Channel::Votes if spoils => {
                if let Some(Vote::Notarize(vote)) = engine::decode_vote(message)
                    && self.does(Cheat::Usurp)
                {
                    self.undermine(vote.proposal.round.view().get(), Motion::of(&vote.proposal));
                }
            }
            Channel::Quorums | Channel::Repair if spoils => {}
            Channel::Cuts if self.does(Cheat::Dawdle) => {
                let Ok(Message::Proposal(Proposal { ticket: None, cut, .. })) = decode(message)
                else {
                    return false;
                };
                self.did("held back a cut");
                Message::Pulse.send(&*self.outbox, To::All);
                let others = self.founding.witness_ids().filter(|&id| id != self.me());
                let (hops, route) = (DAWDLE_HOPS[cut.closed as usize % 2], others.collect());
                self.postpone(Some(cut.closed), hops, Route::Out(route), channel, message.clone());
            }
            _ => return false,
        }
        true
    }

    /// Whether this batch is kept from its honest self for now.
    pub(super) fn dawdles_over(&self, from: WitnessId, batch: &Bytes) -> bool {
        let dawdles = self.does(Cheat::Dawdle) && self.leader() == Some(self.me());
        if dawdles {
            self.did("sat on a batch");
            self.postpone(None, STALE_HOPS, Route::In(from), Channel::Batches, batch.clone());
        }
        dawdles
    }

    /// A usurper backs the best bid to a few only. If the bid came too late for any honest witness to
    /// back it, those few vote for it and the others do not.
    pub(super) fn leading_overhears(&self, bidder: WitnessId, message: &Message) {
        let &Message::Proposal(Proposal { view, parent, ticket: Some(ticket), .. }) = message
        else {
            return;
        };
        if !self.does(Cheat::Usurp) || self.is_accomplice(bidder) {
            return;
        }
        let is_heir = bidder == self.line()[1] && term_of(parent) + 1 == term_of(view);
        let (bid, best) = ((view, !is_heir, ticket.lot()), &mut *self.best_bid.lock());
        if best.is_none_or(|best| best.0 < view || best.0 == view && bid < best) {
            *best = Some(bid);
            self.did("backed a bid to a few");
            let backing = Backing { view, bidder, lot: ticket.lot() };
            self.tell(&self.split().1, &Message::Backing(backing));
        }
    }

    /// The honest witnesses, and apart from them the last in line, as many as may cheat.
    fn split(&self) -> (Vec<WitnessId>, Vec<WitnessId>) {
        let mut most = self.honest_line();
        let few = most.split_off(most.len().saturating_sub(self.founding.faults_max()));
        (most, few)
    }

    /// Its bid closes no tick, and the term lasts until the overdue ticks' last deadline. An heir gives
    /// the bid to a few only, so that the others follow their votes and allow it the time of a draw.
    /// A usurper that is no heir splits the draw instead, and tries to win it again in mid-term.
    fn spoil_draw(&self, mut bid: Proposal) {
        let (most, few) = self.split();
        bid.cut = self.memory.lock().cut(&bid.cut.parent).cloned().unwrap_or(bid.cut);
        let motion = Motion { parent: bid.parent, cut: bid.cut.digest(), leader: self.me() };
        self.did("bid an empty cut");
        self.tell(&few, &Message::Proposal(bid.clone()));
        if self.line()[1] == self.me() {
            self.outbox.send(To::All, Channel::Votes, self.vote_for(bid.view, motion));
        } else if !self.does(Cheat::Usurp) {
            self.tell(&most, &Message::Proposal(bid));
        } else {
            self.did("claimed a term ahead of time");
            let view = bid.view + 1;
            let motion = Motion { parent: bid.view, ..motion };
            self.outbox.send(To::All, Channel::Votes, self.vote_for(view, motion));
            let second = Proposal { view, parent: bid.view, ticket: None, ..bid.clone() };
            Message::Proposal(second).send(&*self.outbox, To::All);
            let late = encode(&Message::Proposal(bid)).into();
            self.postpone(None, MID_TERM_HOPS, Route::Out(most), Channel::Cuts, late);
        }
    }

    /// The proposal comes late, and to less than a quorum. A usurper completes the quorum for its heir
    /// alone, who is then the last to give up and to bid.
    fn spoil_view(&self, proposal: Proposal) {
        self.did("gave its proposal to half");
        Message::Pulse.send(&*self.outbox, To::All);
        let Proposal { view, parent, .. } = proposal;
        let mut receivers = self.split().0;
        if self.does(Cheat::Usurp) && view > first_of_term(view) + 1 {
            receivers = self.honest_line();
            receivers.truncate(self.founding.quorum() - 1);
            let motion = Motion { parent, cut: proposal.cut.digest(), leader: self.me() };
            let heir = Route::Out(receivers.iter().copied().take(1).collect());
            self.postpone(None, LAST_VOTE_HOPS, heir, Channel::Votes, self.vote_for(view, motion));
        }
        let message = encode(&Message::Proposal(proposal)).into();
        self.postpone(None, SPOIL_HOPS, Route::Out(receivers), Channel::Cuts, message);
    }

    /// With the league's standing votes and complaints, one honest witness that stumbles ends the term.
    fn undermine(&self, view: View, motion: Motion) {
        if !self.is_accomplice(motion.leader) && view > first_of_term(view) {
            self.did("voted early against a leader");
            let vote = Nullify::sign::<Digest>(&self.scheme, engine::round(view + 1));
            let vote = Vote::Nullify(vote.expect("it is a witness"));
            self.outbox.send(To::All, Channel::Votes, vote.encode());
            Message::Complaint { term: first_of_term(view) }.send(&*self.outbox, To::All);
        }
    }

    fn vote_for(&self, view: View, motion: Motion) -> Bytes {
        let vote = Notarize::sign(&self.scheme, motion.in_view(view));
        Vote::Notarize(vote.expect("it is a witness")).encode()
    }

    fn send_to(&self, peers: &[WitnessId], channel: Channel, message: &Bytes) {
        for &peer in peers {
            self.outbox.send(To::One(peer), channel, message.clone());
        }
    }

    fn postpone(
        &self,
        since: Option<Tick>,
        hops: f64,
        route: Route,
        channel: Channel,
        message: Bytes,
    ) {
        if let Some(postponed) = self.postponed.get() {
            let _ = postponed.unbounded_send(Postponed { since, hops, route, channel, message });
        }
    }
}
