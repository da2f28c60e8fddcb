//! A call auction: at the end of a tick, all of a good that changes hands does so at one price.
//!
//! Better limits are filled first, and at one limit older pools before newer ones, and those before
//! this tick's orders. Equals share in proportion to their amounts. Shares are rounded by lot, so
//! that each one's expectation is exact: neither an order's place in the tick nor splitting it counts.
//!
//! The cost does not depend on how many orders wait, because their owners' records are not touched:
//! each collects with an action of its own. A trade or a cancellation rewrites one citizen and at
//! most one pool, and a pool is filled to the end only once, which the trade that opened it pays for.

use crate::{
    Book, Citizen, Failure, Level, NO_POOL, Order, Outcome, Params, Pool, Record, Side, Spare,
    founding::Chance,
};
use alloc::vec::Vec;
use core::mem::take;
use hollowmere_game::{IDS_MAX, Ledger, Waiting};
use hollowmere_social::Directory;

pub(crate) struct Clearing<'a> {
    pub params: &'a Params,
    pub ledger: &'a mut dyn Ledger,
    pub chance: Chance,
    /// They are the highest ids, and no pool may have one.
    pub added_slots: u32,
    /// No pool takes a new id there.
    pub directory: Option<Directory>,
}

/// An order of this tick, and the outcome to complete for it.
struct Entry<'a> {
    citizen: u32,
    /// Once it is filled, its amount and pool are those of what waits.
    order: Order,
    /// The part of it that does not wait.
    closed: Pool,
    outcome: &'a mut Vec<u8>,
}

impl Entry<'_> {
    fn complete_outcome(&mut self) {
        let Pool { side, good, price, filled, coins, .. } = self.closed;
        let (filled, resting, order) = (filled as u32, self.order.amount, self.order.number);
        Outcome::Traded { side, good, price, filled, coins, resting, order }
            .encode_over(self.outcome);
    }
}

/// All that has one rank in the auction.
struct Tier<'a, 'b> {
    price: u32,
    amount: u64,
    filled: u64,
    /// A level of the book, or else this tick's orders at that price.
    level: Option<Level>,
    entries: &'a mut [Entry<'b>],
}

impl Clearing<'_> {
    /// Cancellations go first, so that they do not race the tick's trades.
    pub fn run(mut self, id: u32, waiting: &mut [Waiting]) {
        let mut book = match self.record(id) {
            Some(Record::Book(book)) => Some(book),
            _ => None,
        };
        let (mut buys, mut sells) = (Vec::new(), Vec::new());
        for Waiting { call, outcome, .. } in waiting {
            let citizen = call.citizen;
            match Outcome::decode(outcome) {
                Some(Outcome::Traded { side, good, price, resting: amount, order, .. }) => {
                    book.get_or_insert_with(|| Book::new(good));
                    let order = Order { number: order, side, good, price, amount, pool: NO_POOL };
                    let entries = if side == Side::Buy { &mut buys } else { &mut sells };
                    let closed = Pool { side, good, price, amount: 0, filled: 0, coins: 0 };
                    entries.push(Entry { citizen, order, closed, outcome });
                }
                Some(Outcome::Cancelled { good, order, .. }) => {
                    let book = book.get_or_insert_with(|| Book::new(good));
                    let cancelled = self.cancel(book, citizen, order);
                    cancelled.unwrap_or_else(Outcome::Failed).encode_over(outcome);
                }
                _ => {}
            }
        }
        let Some(mut book) = book else { return };

        let mut bids = tiers(Side::Buy, take(&mut book.bids), &mut buys);
        let mut asks = tiers(Side::Sell, take(&mut book.asks), &mut sells);
        book.last_price = cross(&mut bids, &mut asks).unwrap_or(book.last_price);
        book.bids = self.fill(bids, book.last_price);
        book.asks = self.fill(asks, book.last_price);
        Record::Book(book).write(id, self.ledger);
        buys.iter_mut().chain(&mut sells).for_each(Entry::complete_outcome);

        // By rising id, each trader is written once, and the records are read in the order in which they lie.
        let mut entries = buys;
        entries.append(&mut sells);
        entries.sort_by_key(|it| it.citizen);
        entries.chunk_by_mut(|a, b| a.citizen == b.citizen).for_each(|own| self.pay(own));
    }

    /// Gives one citizen what its orders of this tick came to.
    fn pay(&mut self, own: &mut [Entry]) {
        let Some(&Entry { citizen: id, .. }) = own.first() else { return };
        let paid = Citizen::update(id, self.ledger, |citizen, _| {
            for Entry { order, closed, .. } in &*own {
                citizen.bag.add_all(closed.holds());
                citizen.dealings.orders.retain_mut(|kept| {
                    if kept.number == order.number {
                        (kept.amount, kept.pool) = (order.amount, order.pool);
                    }
                    kept.amount > 0
                });
            }
            Ok(())
        });
        if let Err(failure) = paid {
            own.iter_mut().for_each(|entry| Outcome::Failed(failure).encode_over(entry.outcome));
        }
    }

    /// Takes an order out of its pool, with its share of what that has traded.
    fn cancel(&mut self, book: &mut Book, id: u32, number: u32) -> Result<Outcome, Failure> {
        let (mut closed, chance) = (None, &mut self.chance);
        let outcome = Citizen::update(id, self.ledger, |citizen, ledger| {
            let orders = &mut citizen.dealings.orders;
            let place = orders.iter().position(|order| order.number == number);
            let order = orders.remove(place.ok_or(Failure::NoSuchOrder)?);
            let pool = read_pool(ledger, order.pool).ok_or(Failure::NoSuchOrder)?;

            let Order { side, good, price, amount, .. } = order;
            let filled = part(amount.into(), pool.filled, pool.amount, chance.next());
            let coins = part(filled, pool.coins, pool.filled, chance.next());
            let share = Pool { amount: amount.into(), filled, coins, ..pool };
            citizen.bag.add_all(share.holds());
            closed = Some((order.pool, pool, share));
            let (filled, returned) = (filled as u32, share.open() as u32);
            Ok(Outcome::Cancelled { side, good, price, filled, coins, returned, order: number })
        })?;
        let (pool_id, mut pool, share) = closed.ok_or(Failure::NoSuchOrder)?;

        pool.amount = pool.amount.saturating_sub(share.amount);
        pool.filled = pool.filled.saturating_sub(share.filled);
        pool.coins = pool.coins.saturating_sub(share.coins);
        let levels = if pool.side == Side::Buy { &mut book.bids } else { &mut book.asks };
        if let Some(level) = levels.iter_mut().find(|level| level.price == pool.price) {
            level.open = level.open.saturating_sub(share.open());
            if pool.open() == 0 {
                level.drop_pool(pool_id);
            }
        }
        levels.retain(|level| level.open > 0);
        match pool.amount {
            0 => self.free(pool_id),
            _ => Record::Pool(pool).write(pool_id, self.ledger),
        }
        Ok(outcome)
    }

    /// Carries out what [`cross`] decided for one side, and returns that side's levels.
    fn fill(&mut self, tiers: Vec<Tier>, price: u32) -> Vec<Level> {
        let mut levels = Vec::with_capacity(tiers.len());
        for tier in tiers {
            let level = match tier.level {
                Some(level) => self.fill_level(level, tier.filled, price),
                None => {
                    let empty = Level { price: tier.price, open: 0, pools: [NO_POOL; 2] };
                    let level = levels.pop_if(|level: &mut Level| level.price == tier.price);
                    self.fill_entries(level.unwrap_or(empty), tier, price)
                }
            };
            levels.extend((level.open > 0).then_some(level));
        }
        levels
    }

    fn fill_level(&mut self, mut level: Level, mut amount: u64, price: u32) -> Level {
        level.open = level.open.saturating_sub(amount);
        for id in level.pools {
            let Some(mut pool) = (amount > 0).then(|| read_pool(self.ledger, id)).flatten() else {
                break;
            };
            let filled = amount.min(pool.open());
            amount = amount.saturating_sub(filled);
            pool.filled = pool.filled.saturating_add(filled);
            pool.coins = pool.coins.saturating_add(filled.saturating_mul(price.into()));
            if pool.open() == 0 {
                level.drop_pool(id);
            }
            Record::Pool(pool).write(id, self.ledger);
        }
        level
    }

    /// Pays each of this tick's orders at one limit its share, and leaves the rest in `level`.
    fn fill_entries(&mut self, mut level: Level, tier: Tier, price: u32) -> Level {
        let Some(&Entry { order: Order { side, good, .. }, .. }) = tier.entries.first() else {
            return level;
        };
        let empty = Pool { side, good, price: tier.price, amount: 0, filled: 0, coins: 0 };
        let rest = tier.amount.saturating_sub(tier.filled);
        let pool = (rest > 0).then(|| self.join(&mut level, empty, rest)).flatten();

        // One lot for all, applied to running sums, makes the shares add up.
        let (lot, mut sum, mut given) = (self.chance.next(), 0u64, 0);
        for Entry { order, closed, .. } in tier.entries {
            sum = sum.saturating_add(order.amount.into());
            let filled = part(sum, tier.filled, tier.amount, lot).saturating_sub(given);
            given = given.saturating_add(filled);
            let resting = pool.map_or(0, |_| order.amount.saturating_sub(filled as u32));
            let coins = filled.saturating_mul(price.into());
            let amount = order.amount.saturating_sub(resting).into();
            *closed = Pool { amount, filled, coins, ..empty };
            (order.amount, order.pool) = (resting, pool.unwrap_or(NO_POOL));
        }
        level
    }

    /// Adds `amount` to the level's newest pool, or to a new one if that has begun to fill.
    /// `None` if the world has run out of ids.
    fn join(&mut self, level: &mut Level, empty: Pool, amount: u64) -> Option<u32> {
        let newest = level.pools.into_iter().rfind(|&id| id != NO_POOL);
        let newest = newest.and_then(|id| Some((id, read_pool(self.ledger, id)?)));
        let (id, mut pool) = match newest.filter(|(_, pool)| pool.filled == 0) {
            Some(open) => open,
            None => {
                let place = level.pools.iter_mut().find(|id| **id == NO_POOL)?;
                *place = self.allocate()?;
                (*place, empty)
            }
        };
        pool.amount = pool.amount.saturating_add(amount);
        level.open = level.open.saturating_add(amount);
        Record::Pool(pool).write(id, self.ledger);
        Some(id)
    }

    fn allocate(&mut self) -> Option<u32> {
        let head = self.params.spare_list();
        let mut id = self.next_spare(head);
        // Earlier versions may have made pools there, and those ids stay the market's.
        if let Some(ids) = self.directory.map(Directory::ids).filter(|ids| ids.contains(&id))
            && !matches!(self.record(id), Some(Record::Spare(_)))
        {
            id = ids.end;
        }
        let id = Some(id).filter(|&id| id < IDS_MAX.saturating_sub(self.added_slots))?;
        Record::Spare(Spare { next: self.next_spare(id) }).write(head, self.ledger);
        Some(id)
    }

    fn free(&mut self, id: u32) {
        let head = self.params.spare_list();
        Record::Spare(Spare { next: self.next_spare(head) }).write(id, self.ledger);
        Record::Spare(Spare { next: id }).write(head, self.ledger);
    }

    /// The list ends in the ids that were never used, in rising order.
    fn next_spare(&self, id: u32) -> u32 {
        match self.record(id) {
            Some(Record::Spare(Spare { next })) => next,
            _ => id.saturating_add(1),
        }
    }

    fn record(&self, id: u32) -> Option<Record> {
        Record::of_entity(&self.ledger.entity(id)?)
    }
}

impl Level {
    fn drop_pool(&mut self, id: u32) {
        match self.pools {
            [first, other] if first == id => self.pools = [other, NO_POOL],
            [other, second] if second == id => self.pools = [other, NO_POOL],
            _ => {}
        }
    }
}

fn read_pool(ledger: &dyn Ledger, id: u32) -> Option<Pool> {
    match Record::of_entity(&ledger.entity(id)?)? {
        Record::Pool(pool) => Some(pool),
        _ => None,
    }
}

/// One side of the auction, in the order in which it is filled.
fn tiers<'a, 'b>(side: Side, levels: Vec<Level>, new: &'a mut [Entry<'b>]) -> Vec<Tier<'a, 'b>> {
    let rank = |price: u32| if side == Side::Buy { !price } else { price };
    new.sort_by_key(|entry| rank(entry.order.price));
    let old = levels.into_iter().map(|level| {
        let (price, amount) = (level.price, level.open);
        Tier { price, amount, filled: 0, level: Some(level), entries: &mut [] }
    });
    let new = new.chunk_by_mut(|a, b| a.order.price == b.order.price).map(|entries| {
        let price = entries.first().map_or(0, |entry| entry.order.price);
        let amount = entries.iter().map(|entry| u64::from(entry.order.amount)).sum();
        Tier { price, amount, filled: 0, level: None, entries }
    });
    let mut tiers = Vec::from_iter(old.chain(new));
    tiers.sort_by_key(|tier| rank(tier.price));
    tiers
}

/// Matches as much as the limits allow, and returns the price if that is anything.
fn cross(bids: &mut [Tier], asks: &mut [Tier]) -> Option<u32> {
    let (mut buyers, mut sellers) = (bids.iter_mut().peekable(), asks.iter_mut().peekable());
    let mut last = None;
    while let (Some(bid), Some(ask)) = (buyers.peek_mut(), sellers.peek_mut())
        && bid.price >= ask.price
    {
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
    fn open(&self) -> u64 {
        self.amount.saturating_sub(self.filled)
    }
}

/// `amount * numerator / denominator`, rounded up with the probability of its fraction.
fn part(amount: u64, numerator: u64, denominator: u64, lot: u64) -> u64 {
    let product = |a: u64, b: u64| u128::from(a).saturating_mul(b.into());
    let sum = product(amount, numerator).saturating_add(product(lot, denominator) >> 64);
    sum.checked_div(denominator.into()).unwrap_or(0) as u64
}
