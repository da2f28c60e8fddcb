//! What the market stores, and the two verbs by which a citizen enters and leaves it.
//!
//! An order lives in its owner's record, which has room for eight. Orders that wait at one price
//! share a [`Pool`], and a [`Book`] has one [`Level`] for each price. So a book has the same bound
//! however many orders wait, and it never has to refuse or evict one. `clearing` does the matching.

use crate::{
    Citizen, Failure, Good, Outcome,
    turn::{Acted, Turn, require},
};
use alloc::vec::Vec;

/// From this version on only a clearing moves a trader's goods, and its work has a bound. Earlier, `trade` took
/// the stake, and a clearing that ran out of fuel left that in an order without a pool.
pub const VERSION_SAFE_STAKES: u32 = 6;

/// For each citizen, over all goods.
pub const ORDERS_MAX: usize = 8;

/// Up to each price, a limit must be a multiple of the step beside it. That makes 200 prices.
pub const PRICE_STEPS: [(u32, u32); 6] =
    [(50, 1), (200, 5), (500, 10), (2_000, 50), (5_000, 100), (20_000, 500)];

/// In place of a pool's id. Id 0 is never the market's.
pub const NO_POOL: u32 = 0;

data! {
    #[derive(Copy)]
    pub enum Side {
        Buy,
        Sell,
    }

    #[derive(Copy)]
    pub struct Order {
        /// Each citizen counts its own orders.
        pub number: u32,
        pub side: Side,
        pub good: Good,
        /// The limit, in coins for each one.
        pub price: u32,
        pub amount: u32,
        /// The entity that holds its stake. It is [`NO_POOL`] if the order itself does: see [`VERSION_SAFE_STAKES`].
        pub pool: u32,
    }

    /// Orders that wait at one price, and are filled in proportion to their amounts. Once some of
    /// it is filled a pool takes no more orders, so all of its orders have the same share of that.
    #[derive(Copy)]
    pub struct Pool {
        pub side: Side,
        pub good: Good,
        pub price: u32,
        /// The sum of its orders' amounts.
        pub amount: u64,
        /// How many of those have changed hands, and for how many coins in all.
        pub filled: u64,
        pub coins: u64,
    }

    #[derive(Copy)]
    pub struct Level {
        pub price: u32,
        /// What its pools still want to buy or sell.
        pub open: u64,
        /// The older is filled first. Only that one can be closed to new orders, so two are enough.
        pub pools: [u32; 2],
    }

    /// Both sides list the best price first, and every bid is below every ask.
    pub struct Book {
        pub good: Good,
        /// Of the last clearing in which anything changed hands, or 0.
        pub last_price: u32,
        pub bids: Vec<Level>,
        pub asks: Vec<Level>,
    }

    /// A link in the list of ids that pools have given back.
    #[derive(Copy)]
    pub struct Spare {
        pub next: u32,
    }
}

impl Side {
    /// The nearest price of the ladder that is no worse for the trader than `price`.
    pub fn limit(self, price: u32) -> Option<u32> {
        let [.., (highest, _)] = PRICE_STEPS;
        let price = if self == Side::Buy { price.min(highest) } else { price };
        let (_, step) = PRICE_STEPS.into_iter().find(|&(up_to, _)| price <= up_to)?;
        let steps = if self == Side::Buy { price.checked_div(step)? } else { price.div_ceil(step) };
        steps.checked_mul(step).filter(|&limit| limit > 0)
    }

    /// What an order on this side must put up.
    pub fn stake(self, good: Good, price: u32, amount: u64) -> (Good, u64) {
        match self {
            Side::Buy => (Good::Coin, amount.saturating_mul(price.into())),
            Side::Sell => (good, amount),
        }
    }
}

impl Pool {
    pub fn open(&self) -> u64 {
        self.amount.saturating_sub(self.filled)
    }

    /// What it bought or earned, and the rest of its stake.
    pub fn holds(&self) -> [(Good, u64); 2] {
        let (_, stake) = self.side.stake(self.good, self.price, self.amount);
        match self.side {
            Side::Buy => [(self.good, self.filled), (Good::Coin, stake.saturating_sub(self.coins))],
            Side::Sell => [(self.good, self.open()), (Good::Coin, self.coins)],
        }
    }
}

impl Book {
    pub fn new(good: Good) -> Book {
        Book { good, last_price: 0, bids: Vec::new(), asks: Vec::new() }
    }
}

/// Whether some book can be too deep for a clearing's budget, so that its traders lose their stakes.
pub fn can_lose_stakes(version: u32, tick_work: u32) -> bool {
    /// Gives each of 36 settlements the steps for two pools at all 200 prices.
    const SAFE_CAP: u32 = 36 * 64 * 16;
    version > crate::VERSION_NATIVE && version < VERSION_SAFE_STAKES && tick_work < SAFE_CAP
}

impl Citizen {
    fn check_order(&self, &Order { side, good, price, amount, .. }: &Order) -> Result<(), Failure> {
        require(self.dealings.orders.len() < ORDERS_MAX, Failure::TooManyOrders)?;
        self.can_part_with(&[side.stake(good, price, amount.into())])
    }

    /// Takes the order's stake, and keeps the order under the next number, which it returns.
    pub(crate) fn place(&mut self, order: Order) -> Result<u32, Failure> {
        self.check_order(&order)?;
        let (good, stake) = order.side.stake(order.good, order.price, order.amount.into());
        self.bag.take(good, stake);
        let number = self.dealings.next_order;
        self.dealings.next_order = number.wrapping_add(1);
        self.dealings.orders.push(Order { number, ..order });
        Ok(number)
    }
}

/// Neither verb touches the book, so both can run side by side with all other turns. Their outcomes
/// here are drafts, which the clearing completes.
impl Turn<'_> {
    pub(crate) fn trade(&mut self, side: Side, good: Good, price: u32, amount: u32) -> Acted {
        self.params.book(good).ok_or(Failure::WrongGood)?;
        let price = side.limit(price).filter(|_| amount > 0).ok_or(Failure::BadAmount)?;
        let draft = Order { number: 0, side, good, price, amount, pool: NO_POOL };
        let order = if self.version >= VERSION_SAFE_STAKES {
            self.citizen.check_order(&draft)?;
            draft.number
        } else {
            self.citizen.place(draft)?
        };
        Ok(Outcome::Traded { side, good, price, filled: 0, coins: 0, resting: amount, order })
    }

    pub(crate) fn cancel(&mut self, order: u32) -> Acted {
        let mut orders = self.citizen.dealings.orders.iter();
        // In earlier versions, an order without a pool may be one of this tick.
        let is_placed = |it: &Order| it.pool != NO_POOL || self.version >= VERSION_SAFE_STAKES;
        let found = orders.find(|it| it.number == order && is_placed(it));
        let &Order { side, good, price, amount, .. } = found.ok_or(Failure::NoSuchOrder)?;
        Ok(Outcome::Cancelled { side, good, price, filled: 0, coins: 0, returned: amount, order })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Record;
    use alloc::collections::BTreeSet;

    #[test]
    fn a_book_with_a_level_at_every_price_fits_in_an_entity() {
        let [bids, asks] = [Side::Buy, Side::Sell]
            .map(|side| BTreeSet::from_iter((0..30_000).filter_map(|price| side.limit(price))));
        assert_eq!((bids.len(), &bids), (200, &asks));
        let asks = asks.into_iter().map(|price| Level { price, open: 1, pools: [1, 2] }).collect();
        let book = Record::Book(Book { asks, ..Book::new(Good::Wood) });
        book.with_entity(|entity| assert_eq!(Record::of_entity(entity).as_ref(), Some(&book)));
    }
}
