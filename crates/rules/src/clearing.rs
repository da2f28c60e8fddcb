//! Carries out a book's cancellations and its [auction](crate::auction), at the end of a tick.
//!
//! A clearing that fails is undone, and the actions that waited for it are not. So all goods move here.
//!
//! The cost does not depend on how many orders wait, because their owners' records are not touched:
//! each collects with an action of its own. A trade or a cancellation rewrites one citizen and at
//! most one pool, and a pool is filled to the end only once, which the trade that opened it pays for.
//! That trade's fuel is long gone, so one clearing fills only as many pools as its own budget surely covers.

use crate::{
    Book, Citizen, Failure, Level, NO_POOL, Order, Outcome, Params, Pool, Record, Side, Spare,
    VERSION_SAFE_STAKES,
    auction::{Tier, cross, part, tiers},
    founding::Chance,
};
use alloc::vec::Vec;
use core::mem::take;
use hollowmere_game::{Entity, IDS_MAX, Ledger, Waiting};
use hollowmere_social::Directory;

/// A clearing fills at most so many pools, and [`POOLS_PER_ACTION`] more for each action that waits for it. That
/// fits the least budget of a settlement, which is that of a full tick at the lowest cap, with every book in it.
const POOLS_BASE: usize = 49;
const POOLS_PER_ACTION: usize = 1;

pub(crate) struct Clearing<'a> {
    pub params: &'a Params,
    pub version: u32,
    pub ledger: &'a mut dyn Ledger,
    pub chance: Chance,
    /// They are the highest ids, and no pool may have one.
    pub added_slots: u32,
    /// No pool takes a new id there.
    pub directory: Option<Directory>,
}

/// An order of this tick, and the outcome to complete for it.
pub(crate) struct Entry<'a> {
    citizen: u32,
    /// Once it is filled, its amount and pool are those of what waits.
    pub order: Order,
    /// The part of it that does not wait.
    closed: Pool,
    outcome: &'a mut Vec<u8>,
}

impl Entry<'_> {
    /// The order as it was before the auction.
    fn as_sent(&self) -> Order {
        Order { amount: self.order.amount.saturating_add(self.closed.amount as u32), ..self.order }
    }

    fn traded(&self) -> Outcome {
        let Pool { side, good, price, filled, coins, .. } = self.closed;
        let (filled, resting, order) = (filled as u32, self.order.amount, self.order.number);
        Outcome::Traded { side, good, price, filled, coins, resting, order }
    }
}

impl Clearing<'_> {
    /// Cancellations go first, so that they do not race the tick's trades.
    pub fn run(mut self, id: u32, waiting: &mut [Waiting]) {
        let mut book = match self.record(id) {
            Some(Record::Book(book)) => Some(book),
            _ => None,
        };
        let pools_max = match self.takes_stakes() {
            true => POOLS_BASE.saturating_add(waiting.len().saturating_mul(POOLS_PER_ACTION)),
            false => usize::MAX,
        };
        let mut entries = Vec::with_capacity(waiting.len());
        for Waiting { call, outcome, .. } in waiting {
            let citizen = call.citizen;
            match Outcome::decode(outcome) {
                Some(Outcome::Traded { side, good, price, resting: amount, order, .. }) => {
                    book.get_or_insert_with(|| Book::new(good));
                    let order = Order { number: order, side, good, price, amount, pool: NO_POOL };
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

        if self.takes_stakes() {
            entries.sort_by_key(|it| it.citizen);
            for (count, own) in (1u32..).zip(entries.chunk_by_mut(|a, b| a.citizen == b.citizen)) {
                self.check(own);
                // A module keeps all that it has read until its next write. The book is written again below.
                if count.is_multiple_of(8) {
                    self.ledger.set_entity(id, &Entity::default());
                }
            }
            entries.retain(|it| it.order.amount > 0);
        }

        let [mut bids, mut asks] =
            tiers([take(&mut book.bids), take(&mut book.asks)], &mut entries);
        book.last_price = cross(&mut bids, &mut asks, pools_max).unwrap_or(book.last_price);
        book.bids = self.fill(bids, book.last_price);
        book.asks = self.fill(asks, book.last_price);
        Record::Book(book).write(id, self.ledger);
        entries.iter_mut().for_each(|entry| entry.traded().encode_over(entry.outcome));

        // By rising id, each trader is written once, and the records are read in the order in which they lie.
        entries.sort_by_key(|it| it.citizen);
        entries.chunk_by_mut(|a, b| a.citizen == b.citizen).for_each(|own| self.pay(own));
    }

    fn takes_stakes(&self) -> bool {
        self.version >= VERSION_SAFE_STAKES
    }

    /// Places one citizen's orders on a copy of its record, and so numbers them. An order that the
    /// citizen can no longer place fails, and is left without an amount.
    fn check(&self, own: &mut [Entry]) {
        let mut copy = own.first().and_then(|it| Citizen::read(it.citizen, self.ledger));
        for Entry { order, outcome, .. } in own {
            match copy.as_mut().map_or(Err(Failure::NoSuchTarget), |it| it.place(*order)) {
                Ok(number) => order.number = number,
                Err(failure) => {
                    Outcome::Failed(failure).encode_over(outcome);
                    order.amount = 0;
                }
            }
        }
    }

    /// Gives one citizen what its orders of this tick came to.
    fn pay(&mut self, own: &mut [Entry]) {
        let Some(&Entry { citizen: id, .. }) = own.first() else { return };
        let (takes_stakes, version) = (self.takes_stakes(), self.version);
        let paid = Citizen::update(id, self.ledger, |citizen, _| {
            if takes_stakes {
                own.sort_by_key(|it| it.order.number.wrapping_sub(citizen.dealings.next_order));
                for entry in &*own {
                    let placed = citizen.place(entry.as_sent());
                    assert!(placed == Ok(entry.order.number), "the record is as it was checked");
                    citizen.career.note(&entry.traded(), version);
                }
            }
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
            let Order { side, good, price, amount, .. } = order;
            let pool = match order.pool {
                NO_POOL => Pool { side, good, price, amount: amount.into(), filled: 0, coins: 0 },
                id => read_pool(ledger, id).ok_or(Failure::NoSuchOrder)?,
            };

            let filled = part(amount.into(), pool.filled, pool.amount, chance.next());
            let coins = part(filled, pool.coins, pool.filled, chance.next());
            let share = Pool { amount: amount.into(), filled, coins, ..pool };
            citizen.bag.add_all(share.holds());
            closed = Some((order.pool, pool, share));
            let (filled, returned) = (filled as u32, share.open() as u32);
            Ok(Outcome::Cancelled { side, good, price, filled, coins, returned, order: number })
        })?;
        let (pool_id, mut pool, share) = closed.ok_or(Failure::NoSuchOrder)?;
        if pool_id == NO_POOL {
            return Ok(outcome);
        }

        pool.amount = pool.amount.saturating_sub(share.amount);
        pool.filled = pool.filled.saturating_sub(share.filled);
        pool.coins = pool.coins.saturating_sub(share.coins);
        let levels = if pool.side == Side::Buy { &mut book.bids } else { &mut book.asks };
        let found = levels.iter_mut().enumerate().find(|(_, level)| level.price == pool.price);
        if let Some((place, level)) = found {
            level.open = level.open.saturating_sub(share.open());
            if pool.open() == 0 {
                level.drop_pool(pool_id);
            }
            if level.open == 0 {
                levels.remove(place);
            }
        }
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
        let rest = tier.open();
        let pool =
            (rest > 0 && tier.may_wait).then(|| self.join(&mut level, empty, rest)).flatten();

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
