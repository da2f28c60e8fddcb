//! One order book for each good. The best price goes first, then the oldest order.
//!
//! An order holds what it offers, so a match can never fail. A full side gives its worst order back
//! to make room, so a book stays small and junk can push out at most one order that is better.

use crate::{Failure, Good};
use alloc::vec::Vec;

pub const BOOK_SIDE_MAX: usize = 32;

data! {
    #[derive(Copy)]
    pub enum Side {
        Buy,
        Sell,
    }

    #[derive(Copy)]
    pub struct Order {
        pub number: u64,
        pub citizen: u32,
        /// In coins for each one.
        pub price: u32,
        pub amount: u32,
    }

    /// Both sides list the best order first.
    pub struct Book {
        pub good: Good,
        pub next_order: u64,
        pub bids: Vec<Order>,
        pub asks: Vec<Order>,
    }
}

/// Goods that leave the book for a citizen's bag.
pub(crate) struct Payout {
    pub citizen: u32,
    pub good: Good,
    pub amount: u64,
}

pub(crate) struct Placed {
    pub order: Order,
    pub filled: u32,
    pub coins: u64,
    pub payouts: Vec<Payout>,
}

fn worth(price: u32, amount: u32) -> u64 {
    u64::from(price).saturating_mul(amount.into())
}

impl Side {
    /// What an order on this side must put up.
    pub fn stake(self, good: Good, price: u32, amount: u32) -> (Good, u64) {
        match self {
            Side::Buy => (Good::Coin, worth(price, amount)),
            Side::Sell => (good, amount.into()),
        }
    }

    /// Whether an order at `price` offers at least as much as one at `other`.
    fn offers_as_much(self, price: u32, other: u32) -> bool {
        match self {
            Side::Buy => price >= other,
            Side::Sell => price <= other,
        }
    }
}

impl Book {
    pub(crate) fn new(good: Good) -> Book {
        Book { good, next_order: 0, bids: Vec::new(), asks: Vec::new() }
    }

    /// What the orders hold.
    pub fn stakes(&self) -> impl Iterator<Item = (Good, u64)> {
        let stake = |side: Side| move |o: &Order| side.stake(self.good, o.price, o.amount);
        self.bids.iter().map(stake(Side::Buy)).chain(self.asks.iter().map(stake(Side::Sell)))
    }

    /// The caller has taken the order's stake from its citizen.
    pub(crate) fn place(&mut self, side: Side, citizen: u32, price: u32, amount: u32) -> Placed {
        let good = self.good;
        let mut order = Order { number: self.next_order, citizen, price, amount };
        self.next_order = self.next_order.saturating_add(1);
        let (own, other) = match side {
            Side::Buy => (&mut self.bids, &mut self.asks),
            Side::Sell => (&mut self.asks, &mut self.bids),
        };

        let mut payouts = Vec::new();
        let mut pay = |citizen, (good, amount)| payouts.push(Payout { citizen, good, amount });
        let mut coins = 0u64;
        for maker in other.iter_mut().take_while(|maker| side.offers_as_much(price, maker.price)) {
            let traded = order.amount.min(maker.amount);
            if traded == 0 {
                break;
            }
            order.amount = order.amount.saturating_sub(traded);
            maker.amount = maker.amount.saturating_sub(traded);
            coins = coins.saturating_add(worth(maker.price, traded));
            pay(maker.citizen, side.stake(good, maker.price, traded));
        }
        other.retain(|maker| maker.amount > 0);

        let filled = amount.saturating_sub(order.amount);
        if side == Side::Buy {
            pay(citizen, (good, filled.into()));
            pay(citizen, (Good::Coin, worth(price, filled).saturating_sub(coins)));
        } else {
            pay(citizen, (Good::Coin, coins));
        }

        if order.amount > 0 {
            if let Some(worst) = (own.len() >= BOOK_SIDE_MAX).then(|| own.pop()).flatten() {
                pay(worst.citizen, side.stake(good, worst.price, worst.amount));
            }
            let ahead = own.iter().take_while(|o| side.offers_as_much(o.price, price)).count();
            own.insert(ahead, order);
        }
        Placed { order, filled, coins, payouts }
    }

    /// Returns what the order held.
    pub(crate) fn cancel(&mut self, citizen: u32, number: u64) -> Result<(Good, u64), Failure> {
        for (side, orders) in [(Side::Buy, &mut self.bids), (Side::Sell, &mut self.asks)] {
            if let Some(at) = orders.iter().position(|o| (o.number, o.citizen) == (number, citizen))
            {
                let order = orders.remove(at);
                return Ok(side.stake(self.good, order.price, order.amount));
            }
        }
        Err(Failure::NoSuchOrder)
    }
}
