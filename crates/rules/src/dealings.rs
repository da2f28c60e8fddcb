//! What may pass between citizens, and how it does so face to face.
//!
//! Joining is free, so a newcomer's gift is bound to it: it can be used, but can never reach another
//! citizen or pay for land. Goods do either only if [`Citizen::can_part_with`] lets them.
//!
//! An offer is part of its maker's record, and those nearby see it. Nothing reaches the other
//! citizen's record until that one accepts, and it does so by repeating the terms.

use crate::{
    Citizen, Failure, Good, Goods, Order, Outcome, Quest, REACH, Record,
    turn::{Acted, Turn, require},
};
use alloc::vec::Vec;

/// Enough to try crafting and the bank.
pub const NEWCOMER_GIFT: [(Good, u64); 3] = [(Good::Coin, 30), (Good::Wood, 6), (Good::Herb, 2)];

/// For how long an offer can be accepted. Two minutes.
pub const OFFER_TICKS: u32 = 200;

/// Different goods on each side of an offer.
pub const OFFER_LOTS_MAX: usize = 4;

data! {
    #[derive(Default)]
    pub struct Dealings {
        /// How much of what the citizen owns came of its gift or its first quests.
        pub bound: Goods,
        /// The size of a house whose plot went to another. It is put up again on the next plot.
        pub packed_house: u32,
        pub next_order: u32,
        pub orders: Vec<Order>,
    }

    #[derive(Copy)]
    pub struct Lot {
        pub good: Good,
        pub amount: u64,
    }

    /// As their maker sees them. Each side is by rising good. A present wants nothing.
    pub struct Terms {
        pub gives: Vec<Lot>,
        pub wants: Vec<Lot>,
    }

    pub struct Offer {
        pub to: u32,
        /// The last tick in which it can be accepted.
        pub until: u32,
        pub terms: Terms,
    }
}

impl Citizen {
    /// How much of a good in the bag may go to others. Banking the gift frees none of it.
    pub fn spare(&self, good: Good) -> u64 {
        self.bag[good].saturating_sub(self.dealings.bound[good])
    }

    pub(crate) fn can_part_with(&self, amounts: &[(Good, u64)]) -> Result<(), Failure> {
        require(self.bag.has_all(amounts), Failure::NotEnough)?;
        require(amounts.iter().all(|&(good, amount)| self.spare(good) >= amount), Failure::Bound)
    }

    /// Takes all of these different goods out of what is not bound, or none.
    pub(crate) fn part_with(&mut self, amounts: &[(Good, u64)]) -> Result<(), Failure> {
        self.can_part_with(amounts)?;
        for &(good, amount) in amounts {
            self.bag.take(good, amount);
        }
        Ok(())
    }

    pub(crate) fn add_bound(&mut self, amounts: impl IntoIterator<Item = (Good, u64)>) {
        for (good, amount) in amounts {
            self.bag.add(good, amount);
            self.dealings.bound.add(good, amount);
        }
    }

    /// Takes goods that the bag holds, to make something of them. What is bound goes last, and the
    /// caller binds what it makes of that.
    pub(crate) fn use_up(&mut self, good: Good, amount: u64) {
        self.dealings.bound.take(good, amount.saturating_sub(self.spare(good)));
        self.bag.take(good, amount);
    }

    /// Takes goods that the bag holds, for nothing that could be handed on. What is bound goes first.
    pub(crate) fn lose(&mut self, good: Good, amount: u64) {
        self.dealings.bound[good] = self.dealings.bound[good].saturating_sub(amount);
        self.bag.take(good, amount);
    }
}

impl Quest {
    /// The first quests take so little that a swarm would do them over and over.
    pub fn is_reward_bound(self) -> bool {
        (self as u8) < Quest::Tuskers as u8
    }
}

impl Terms {
    pub fn goods(&self) -> impl Iterator<Item = Good> {
        self.gives.iter().chain(&self.wants).map(|lot| lot.good)
    }

    fn is_sound(&self) -> bool {
        let is_sound = |lots: &[Lot]| {
            lots.len() <= OFFER_LOTS_MAX
                && lots.iter().all(|lot| lot.amount > 0)
                && lots.is_sorted_by(|a, b| a.good < b.good)
        };
        // The maker's bag bounds what it gives, but wanting is free. All who are near must read the
        // amount, and JavaScript has no exact number from 2^53 up.
        let is_modest = self.wants.iter().all(|lot| lot.amount <= u32::MAX.into());
        is_modest && is_sound(&self.gives) && is_sound(&self.wants) && self.goods().next().is_some()
    }
}

fn amounts(lots: &[Lot]) -> Vec<(Good, u64)> {
    lots.iter().map(|lot| (lot.good, lot.amount)).collect()
}

impl Turn<'_> {
    /// Replaces the citizen's last offer. The goods stay in its bag.
    pub(crate) fn offer(&mut self, to: u32, terms: Terms) -> Acted {
        require(terms.is_sound(), Failure::BadAmount)?;
        let other = self.record(to).filter(|_| to != self.call.citizen);
        let Some(Record::Citizen(other)) = other else { return Err(Failure::NoSuchTarget) };
        self.require_in_reach(other.walk.position(self.tick))?;
        self.citizen.can_part_with(&amounts(&terms.gives))?;

        let until = self.now().saturating_add(OFFER_TICKS);
        self.citizen.offer = Some(Offer { to, until, terms });
        Ok(Outcome::Offered { to, until })
    }

    pub(crate) fn retract(&mut self) -> Acted {
        self.citizen.offer.take().ok_or(Failure::NoSuchOffer)?;
        Ok(Outcome::Retracted)
    }

    /// Both bags change, or neither.
    pub(crate) fn accept(&mut self, from: u32, terms: Terms) -> Acted {
        let (id, now, tick) = (self.call.citizen, self.now(), self.tick);
        let citizen = &mut *self.citizen;
        Citizen::update(from, self.ledger, |maker, _| {
            let is_meant = |it: &Offer| it.to == id && now <= it.until && it.terms == terms;
            maker.offer.take().filter(is_meant).ok_or(Failure::NoSuchOffer)?;
            let distance = maker.walk.position(tick).distance(citizen.walk.position(tick));
            require(distance <= REACH, Failure::OutOfReach)?;
            let (gives, wants) = (amounts(&terms.gives), amounts(&terms.wants));
            maker.part_with(&gives).or(Err(Failure::NoSuchOffer))?;
            citizen.part_with(&wants)?;

            maker.bag.add_all(wants);
            citizen.bag.add_all(gives);
            Ok(Outcome::Accepted { from, terms })
        })
    }
}
