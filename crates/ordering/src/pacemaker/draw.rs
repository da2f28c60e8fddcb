//! Who leads a new term. Every witness bids, and the best bid wins.
//!
//! The best is the *heir's*, who is next in line after the last term's leader. Otherwise it is the
//! one with the lowest ticket, which is unique to its bidder and secret until sent. A witness that
//! is dead or mute makes no bid, so it costs nothing.
//!
//! Bids arrive at different times in different places. So each witness first *backs* the best bid
//! that it has, and then chooses among those that somebody backed. A bid that one honest witness
//! backs is thus weighed by all, and a bid that came too late to be backed is weighed by none.

use super::{Ledger, Offer};
use crate::{
    engine::{Motion, View, term_of},
    pace::Pace,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_network::time::Instant;
use hollowmere_protocol::{
    Domain, Founding, Hash, Signers, WitnessId,
    keys::{BlsSignature, Namespace, WitnessKey},
};
use std::collections::BTreeMap;

/// A witness's BLS signature of a term's first view. No other signature is valid, so it cannot be retried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Ticket(BlsSignature);

impl Ticket {
    pub fn sign(founding: &Founding, key: &WitnessKey, view: View) -> Self {
        Self(key.sign_bls(&Self::namespace(founding), &view.to_le_bytes()))
    }

    fn is_from(&self, witness: WitnessId, founding: &Founding, view: View) -> bool {
        let signers = Signers::new(founding, [witness]);
        founding.verify_bls(&signers, &Self::namespace(founding), &view.to_le_bytes(), &self.0)
    }

    /// The lowest wins.
    pub fn lot(&self) -> Hash {
        Domain::named("hollowmere/lot").hash_encoded(self)
    }

    fn namespace(founding: &Founding) -> Namespace {
        Namespace::new("hollowmere/ticket", &founding.id())
    }
}

/// "This was the best bid that I had when the term began."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Backing {
    pub view: View,
    pub bidder: WitnessId,
    pub lot: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Heir,
    Drawn(Hash),
    /// It led last, or failed as that leader's heir.
    Replaced(Hash),
}

impl Rank {
    /// A rank follows from the bid's own parent, so all who hold the bid rank it alike.
    fn of(founding: &Founding, backing: Backing, (parent, led): (View, Motion)) -> Self {
        let line = &founding.leaders;
        let place = line.iter().position(|&id| id == led.leader);
        let heir = place.map(|place| line[(place + 1) % line.len()]);
        match backing.bidder {
            bidder if Some(bidder) != heir && bidder != led.leader => Self::Drawn(backing.lot),
            bidder if Some(bidder) == heir && term_of(parent) + 1 == term_of(backing.view) => {
                Self::Heir
            }
            _ => Self::Replaced(backing.lot),
        }
    }
}

/// What a draw is made from.
pub struct Entries<'a> {
    pub founding: &'a Founding,
    pub me: WitnessId,
    pub view: View,
    pub entered_at: Instant,
    pub ledger: &'a Ledger,
    /// One from each bidder, whose parent the ledger allows.
    pub bids: Vec<(WitnessId, &'a Offer)>,
    /// By backer.
    pub backings: &'a [Option<Backing>],
}

impl Entries<'_> {
    /// Best first. A bid for a tick that is not due yet is left out, since nobody could vote for it.
    fn ranked(&self, pace: Pace) -> Vec<(Rank, Backing, &Offer)> {
        let mut ranked = Vec::new();
        for &(bidder, bid) in &self.bids {
            if let Some(ticket) = bid.ticket
                && let Some(led) = self.ledger.parent(bid.parent, self.view)
                && bid.boundary <= self.entered_at + pace.hops(2)
            {
                let backing = Backing { view: self.view, bidder, lot: ticket.lot() };
                ranked.push((Rank::of(self.founding, backing, (bid.parent, led)), backing, bid));
            }
        }
        ranked.sort_unstable_by_key(|(rank, backing, _)| (*rank, backing.bidder));
        ranked
    }

    /// A witness that begins a term late must not bring its own bid in late, so it does not count.
    fn backers(&self, backing: Backing) -> usize {
        let all = self.founding.witness_ids().zip(self.backings);
        all.filter(|&(backer, its)| *its == Some(backing) && backer != backing.bidder).count()
    }

    /// Whether an honest witness backs a bid that is better than `rank`, and is still on its way here.
    fn awaits_better_than(&self, rank: Rank) -> bool {
        let Some(parent) = self.ledger.newest_parent(self.view) else { return false };
        let mut backings = self.backings.iter().flatten().filter(|it| it.view == self.view);
        backings.any(|&backing| {
            self.bids.iter().all(|(bidder, _)| *bidder != backing.bidder)
                && Rank::of(self.founding, backing, parent) < rank
                && self.backers(backing) > self.founding.faults_max()
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Draw {
    backed_at: Option<Instant>,
    /// Each bidder's true lot, or `None` if its ticket was false. Each gets one check in a term.
    checked: BTreeMap<WitnessId, Option<Hash>>,
}

pub struct Winner {
    pub motion: Motion,
    pub is_heir: bool,
}

impl Draw {
    /// The bid to back, once. That is as soon as the heir has bid, or else most witnesses.
    pub fn poll_backing(&mut self, entries: &Entries, pace: Pace, now: Instant) -> Option<Backing> {
        if self.backed_at.is_some() {
            return None;
        }
        let ranked = entries.ranked(pace);
        let most_have_bid = 2 * entries.bids.len() > entries.founding.witnesses.len();
        if ranked.first()?.0 != Rank::Heir && !most_have_bid {
            return None;
        }
        let (_, backing, _) = ranked.into_iter().find(|entry| self.is_true(entries, entry))?;
        self.backed_at = Some(now);
        Some(backing)
    }

    pub fn draws_at(&self, pace: Pace) -> Instant {
        self.backed_at.map_or(Instant::MAX, |at| at + pace.draw())
    }

    /// Nothing can beat the heir, so only the others must wait for the draw.
    pub fn poll_winner(&mut self, entries: &Entries, pace: Pace, now: Instant) -> Option<Winner> {
        for entry @ (rank, backing, bid) in entries.ranked(pace) {
            let is_heir = rank == Rank::Heir;
            if !is_heir && now < self.draws_at(pace) {
                return None;
            }
            // An heir that bid in good time need not wait a hop to hear that it is backed.
            let is_own = is_heir
                && backing.bidder == entries.me
                && bid.arrived_at + pace.hops(1) / 2 <= entries.entered_at;
            if (is_own || entries.backers(backing) > 0) && self.is_true(entries, &entry) {
                let motion = bid.motion(backing.bidder);
                return (!entries.awaits_better_than(rank)).then_some(Winner { motion, is_heir });
            }
        }
        None
    }

    fn is_true(
        &mut self,
        entries: &Entries,
        &(rank, Backing { view, bidder, lot }, bid): &(Rank, Backing, &Offer),
    ) -> bool {
        let check = || bid.ticket.filter(|it| it.is_from(bidder, entries.founding, view));
        rank == Rank::Heir
            || *self.checked.entry(bidder).or_insert_with(|| check().map(|_| lot)) == Some(lot)
    }
}
