//! `spoil` and `usurp`: cheats on who leads.
//!
//! A term that cannot succeed ends early only when more witnesses dissent than may cheat. So spoilers
//! and usurpers set apart just that many honest witnesses, and no more.

use std::ops::Range;

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Notarize, Nullify};
use hollowmere_network::{Channel, To};
use hollowmere_ordering::{
    cuts::Cut,
    engine::{self, Digest, Motion, View, Vote, first_of_term, term_of},
    message::{Message, Proposal},
    pacemaker::{Backing, TENURE_VIEWS, deputy},
};
use hollowmere_protocol::{Hash, Seed, WitnessId, decode, encode};

use super::{Cheater, postpone::Route};
use crate::workload::Cheat;

/// Those without the proposal have given up by the time that they hear the others' votes.
const SPOIL_HOPS: f64 = 3.5;
/// The same for a term's second proposal, counted from the bid.
const SECOND_SPOIL_HOPS: f64 = 4.3;
/// A vote that follows a spoiled proposal by so much arrives just before all give up.
const LAST_VOTE_HOPS: f64 = 1.8;
/// If its tick has waited so many hops, a term is too hurried for voters to follow others and fetch the cut.
const HURRIED_HOPS: Range<f64> = 7.9..20.0;
/// By then the draw is long over.
const MID_TERM_HOPS: f64 = 10.0;

/// The best bid that a usurper has seen: its view, whether it lacks an heir's rank, and its lot.
pub type BestBid = Option<(View, bool, Hash)>;

impl Cheater {
    /// Whether this message of its honest self is kept back, or is sent in another form.
    pub(super) fn leading_swallows(&self, channel: Channel, message: &Bytes) -> bool {
        if !self.does(Cheat::Spoil) && !self.does(Cheat::Usurp) {
            return false;
        }
        match channel {
            Channel::Cuts => match decode(message) {
                Ok(Message::Proposal(bid)) if bid.ticket.is_some() => self.spoil_draw(bid),
                // These build on its true bid, which nobody has seen.
                Ok(Message::Proposal(Proposal { view, .. })) if view <= first_of_term(view) + 2 => {
                    Message::Pulse.send(&*self.outbox, To::All);
                }
                Ok(Message::Proposal(proposal)) => self.spoil_view(proposal, SPOIL_HOPS),
                // An heir backs itself as its term begins.
                Ok(Message::Backing(backing)) => {
                    let kept = self.memory.lock().kept_bid.take_if(|it| it.0.view == backing.view);
                    if let Some((bid, tick)) = kept {
                        let bid = encode(&Message::Proposal(bid)).into();
                        self.postpone(None, 0.0, Route::AsHeir(tick), Channel::Cuts, bid);
                    }
                }
                Ok(Message::Complaint { .. }) => {}
                _ => return false,
            },
            Channel::Votes => {
                if let Some(Vote::Notarize(vote)) = engine::decode_vote(message)
                    && self.does(Cheat::Usurp)
                {
                    self.undermine(vote.proposal.round.view().into(), Motion::of(&vote.proposal));
                }
            }
            Channel::Quorums | Channel::Repair => {}
            _ => return false,
        }
        true
    }

    /// A usurper backs the best bid to a few only. If the bid came too late for any honest witness to
    /// back it, those few vote for it and the others do not.
    pub(super) fn leading_overhears(&self, bidder: WitnessId, message: &Message) {
        let &Message::Proposal(Proposal { view, parent, ticket: Some(ticket), .. }) = message
        else {
            return;
        };
        self.memory.lock().tickets.insert((view, bidder), ticket);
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
    pub(super) fn split(&self) -> (Vec<WitnessId>, Vec<WitnessId>) {
        let mut most = self.honest_line();
        let few = most.split_off(most.len().saturating_sub(self.founding.faults_max()));
        (most, few)
    }

    /// Whether it is next in line after a term that lasted, or else the deputy.
    fn is_heir(&self, bid: &Proposal) -> bool {
        let before = first_of_term(bid.view - 1);
        let tickets = &mut self.memory.lock().tickets;
        *tickets = tickets.split_off(&(before, 0));
        tickets.extend(bid.ticket.map(|ticket| ((bid.view, self.me()), ticket)));
        if bid.parent >= before + TENURE_VIEWS {
            return self.line()[1] == self.me();
        }
        let tickets = tickets.range(..(bid.view, 0)).map(|(&(_, id), &ticket)| (id, ticket));
        let has_lasted = bid.parent >= first_of_term(bid.parent) + TENURE_VIEWS;
        let replaced = &self.line()[..1 + usize::from(has_lasted)];
        let tickets = tickets.filter(|(id, _)| !replaced.contains(id));
        deputy(&self.committee, before, tickets.collect()) == Some(self.me())
    }

    /// Its bid closes no tick. An heir gives it to a few only, who vote for it at once while the others
    /// draw, so that the term lasts as long as a drawn one may. Any other spoiler hopes to win the draw,
    /// and spoils its second view. A usurper splits the draw, and tries to win it again in mid-term.
    fn spoil_draw(&self, bid: Proposal) {
        // Two votes in one view would count as an offence.
        if std::mem::replace(&mut self.memory.lock().spoiled_view, bid.view) == bid.view {
            return;
        }
        let most = self.split().0;
        let cut = Cut { closed: bid.cut.closed + 1, ..bid.cut.clone() };
        let sign = |tick| Seed::sign(&self.committee, self.me(), &self.key, tick);
        let parent_closed =
            self.memory.lock().cut(&cut.parent).map_or(bid.cut.closed, |it| it.closed);
        if !self.does(Cheat::Usurp) && self.is_heir(&bid) {
            self.memory.lock().kept_bid = Some((bid, parent_closed.next()));
            return;
        }
        let cut = cut.seeded(parent_closed, sign);
        let (view, parent) = (bid.view + 1, bid.view);
        let second = Proposal { view, parent, ticket: None, cut, leads_ms: Vec::new() };
        let bid = self.bid_to_a_few(bid);
        if self.is_heir(&bid) {
            return;
        }
        if self.does(Cheat::Usurp) {
            self.did("claimed a term ahead of time");
            self.outbox.send(To::All, Channel::Votes, self.vote_for(&second));
            Message::Proposal(second).send(&*self.outbox, To::All);
            let late = encode(&Message::Proposal(bid)).into();
            return self.postpone(None, MID_TERM_HOPS, Route::Out(most), Channel::Cuts, late);
        }
        self.tell(&most, &Message::Proposal(bid));
        self.spoil_view(second, SECOND_SPOIL_HOPS);
    }

    /// Returns the bid that it made of this one, which closes no tick.
    fn bid_to_a_few(&self, mut bid: Proposal) -> Proposal {
        bid.cut = self.memory.lock().cut(&bid.cut.parent).cloned().unwrap_or(bid.cut);
        self.did("bid an empty cut");
        self.tell(&self.split().1, &Message::Proposal(bid.clone()));
        bid
    }

    /// Its term has just begun, and the oldest open tick has waited so many hops. A draw lasts no
    /// longer than an heir's view in a hurried term, so there it does better with a bid that comes
    /// just before the backing. The few without it give up, and the rest learn of that a hop later.
    pub(super) fn spoil_as_heir(&self, bid: Bytes, waited_hops: f64) {
        if HURRIED_HOPS.contains(&waited_hops) {
            self.did("gave its bid to half");
            self.send_to(&self.split().0, Channel::Cuts, &bid);
        } else if let Ok(Message::Proposal(bid)) = decode(&bid) {
            self.bid_to_a_few(bid);
        }
    }

    /// The proposal comes late, and to less than a quorum. A usurper has it notarized at the last moment,
    /// by when too many have given up for it to become final. That term lasts until its last deadline.
    fn spoil_view(&self, proposal: Proposal, hops: f64) {
        self.did("gave its proposal to half");
        Message::Pulse.send(&*self.outbox, To::All);
        let mut receivers = self.split().0;
        if self.does(Cheat::Usurp) {
            receivers = self.honest_line();
            // The last leader may be dead.
            receivers.sort_by_key(|&id| Some(id) == self.leader());
            let (all, vote) = (Route::Out(receivers.clone()), self.vote_for(&proposal));
            self.postpone(None, hops + LAST_VOTE_HOPS, all, Channel::Votes, vote);
            receivers.truncate(self.founding.quorum() - 1);
        }
        let message = encode(&Message::Proposal(proposal)).into();
        self.postpone(None, hops, Route::Out(receivers), Channel::Cuts, message);
    }

    /// With the league's standing votes and complaints, one honest witness that stumbles ends the term.
    fn undermine(&self, view: View, motion: Motion) {
        if !self.is_accomplice(motion.leader) && view > first_of_term(view) {
            self.did("voted early against a leader");
            let vote =
                Nullify::sign::<Digest>(self.scheme(), engine::round(self.epoch(), view + 1));
            let vote = Vote::Nullify(vote.expect("it is a witness"));
            self.outbox.send(To::All, Channel::Votes, vote.encode());
            Message::Complaint { term: first_of_term(view) }.send(&*self.outbox, To::All);
        }
    }

    fn vote_for(&self, &Proposal { view, parent, ref cut, .. }: &Proposal) -> Bytes {
        let motion = Motion { parent, cut: cut.digest(), leader: self.me() };
        let vote = Notarize::sign(self.scheme(), motion.in_view(self.epoch(), view));
        Vote::Notarize(vote.expect("it is a witness")).encode()
    }
}
