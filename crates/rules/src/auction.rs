//! A call auction: at the end of a tick, all of a good that changes hands does so at one price.
//!
//! Better limits are filled first, and at one limit older pools before newer ones, and those before
//! this tick's orders. Equals share in proportion to their amounts. Shares are rounded by lot, so
//! that each one's expectation is exact: neither an order's place in the tick nor splitting it counts.
//!
//! A clearing may fill only so many pools. New orders that would still match the book beyond those get their
//! rest back, so every bid stays below every ask.

use crate::{Level, NO_POOL, Side, clearing::Entry};
use alloc::vec::Vec;

/// All that has one rank in the auction.
pub(crate) struct Tier<'a, 'b> {
    pub price: u32,
    pub amount: u64,
    pub filled: u64,
    /// Whether what is not filled may stay in the book.
    pub may_wait: bool,
    /// A level of the book, or else this tick's orders at that price.
    pub level: Option<Level>,
    pub entries: &'a mut [Entry<'b>],
}

/// The bids and the asks, each in the order in which they are filled.
pub(crate) fn tiers<'a, 'b>(
    [bids, asks]: [Vec<Level>; 2],
    new: &'a mut [Entry<'b>],
) -> [Vec<Tier<'a, 'b>>; 2] {
    // Every bid's rank is above every ask's.
    new.sort_by_key(|entry| rank(entry.order.side, entry.order.price));
    let (sells, buys) = new.split_at_mut(new.partition_point(|it| it.order.side == Side::Sell));
    [tiers_of(Side::Buy, bids, buys), tiers_of(Side::Sell, asks, sells)]
}

fn rank(side: Side, price: u32) -> u32 {
    if side == Side::Buy { !price } else { price }
}

fn tiers_of<'a, 'b>(side: Side, levels: Vec<Level>, new: &'a mut [Entry<'b>]) -> Vec<Tier<'a, 'b>> {
    let old = levels.into_iter().map(|level| {
        let (price, amount) = (level.price, level.open);
        Tier { price, amount, filled: 0, may_wait: true, level: Some(level), entries: &mut [] }
    });
    let new = new.chunk_by_mut(|a, b| a.order.price == b.order.price).map(|entries| {
        let price = entries.first().map_or(0, |entry| entry.order.price);
        let amount = entries.iter().map(|entry| u64::from(entry.order.amount)).sum();
        Tier { price, amount, filled: 0, may_wait: true, level: None, entries }
    });
    let mut tiers = Vec::from_iter(old.chain(new));
    tiers.sort_by_key(|tier| rank(side, tier.price));
    tiers
}

/// Matches as much as the limits and the pools allow, and returns the price if that is anything.
pub(crate) fn cross<'a, 'b>(
    bids: &mut [Tier<'a, 'b>],
    asks: &mut [Tier<'a, 'b>],
    mut pools_left: usize,
) -> Option<u32> {
    let (mut buyers, mut sellers) = (bids.iter_mut().peekable(), asks.iter_mut().peekable());
    let mut last = None;
    while let (Some(bid), Some(ask)) = (buyers.peek_mut(), sellers.peek_mut())
        && bid.price >= ask.price
    {
        let pools = bid.untouched_pools().saturating_add(ask.untouched_pools());
        let Some(left) = pools_left.checked_sub(pools) else {
            // Two levels never match, so the other side has only new orders within this one's limit.
            let (side, limit, others) = match bid.level {
                Some(_) => (Side::Sell, bid.price, &mut sellers),
                None => (Side::Buy, ask.price, &mut buyers),
            };
            while let Some(tier) = others.next_if(|it| rank(side, it.price) <= rank(side, limit)) {
                tier.may_wait = false;
            }
            break;
        };
        pools_left = left;
        let amount = bid.open().min(ask.open());
        bid.filled = bid.filled.saturating_add(amount);
        ask.filled = ask.filled.saturating_add(amount);
        last = Some((ask.price, bid.price));
        buyers.next_if(|bid| bid.open() == 0);
        sellers.next_if(|ask| ask.open() == 0);
    }

    // In this range all who trade are within their limits, and nobody with a better one is left out.
    let (low, high) = last?;
    let low = buyers.peek().map_or(low, |bid| low.max(bid.price));
    let high = sellers.peek().map_or(high, |ask| high.min(ask.price));
    // Within it, whoever takes what the book showed pays no more than the book asked.
    let has_waited = |tiers: &[Tier]| tiers.iter().any(|it| it.level.is_some() && it.filled > 0);
    Some(match (has_waited(bids), has_waited(asks)) {
        (_, true) => low,
        (true, _) => high,
        _ => low.midpoint(high),
    })
}

impl Tier<'_, '_> {
    pub fn open(&self) -> u64 {
        self.amount.saturating_sub(self.filled)
    }

    /// Those of a level that this auction has not begun to fill.
    fn untouched_pools(&self) -> usize {
        let level = self.level.filter(|_| self.filled == 0);
        level.map_or(0, |level| level.pools.iter().filter(|&&id| id != NO_POOL).count())
    }
}

/// `amount * numerator / denominator`, rounded up with the probability of its fraction.
pub(crate) fn part(amount: u64, numerator: u64, denominator: u64, lot: u64) -> u64 {
    let product = |a: u64, b: u64| u128::from(a).saturating_mul(b.into());
    let sum = product(amount, numerator).saturating_add(product(lot, denominator) >> 64);
    sum.checked_div(denominator.into()).unwrap_or(0) as u64
}
