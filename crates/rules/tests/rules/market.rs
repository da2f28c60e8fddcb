use crate::*;
use hollowmere_testing::Random;

pub const WOOD: Good = Good::Wood;

pub fn market() -> Story {
    let mut story = Story::new();
    for id in [ADA, BRAM, CORA] {
        story.set_bag(id, &[(Good::Coin, 1000), (WOOD, 100)]);
    }
    story
}

pub fn buy(amount: u32, price: u32) -> Verb {
    Verb::Trade { side: Side::Buy, good: WOOD, price, amount }
}

pub fn sell(amount: u32, price: u32) -> Verb {
    Verb::Trade { side: Side::Sell, good: WOOD, price, amount }
}

pub fn purse(story: &Story, id: u32) -> (u64, u64) {
    (story.holds(id, Good::Coin), story.holds(id, WOOD))
}

/// A few trades and cancellations by the founders, at prices that often meet.
pub fn haggling(story: &Story, random: &mut Random) -> Vec<(u32, Verb)> {
    Vec::from_iter((0..1 + random.below(10)).map(|_| {
        let (id, amount, price) = (random.below(10), 1 + random.below(9), 5 + random.below(5));
        let orders = story.citizen(id).dealings.orders;
        match orders.get(random.below(8) as usize) {
            Some(order) => (id, Verb::Cancel { order: order.number }),
            None => (id, [buy, sell][random.below(2) as usize](amount, price)),
        }
    }))
}

pub fn book(story: &Story) -> Book {
    let Record::Book(book) = story.record(story.params.book(WOOD).unwrap()) else { panic!() };
    book
}

impl Story {
    /// Closes these citizens' orders, which also collects what was filled.
    pub fn cancel_all(&mut self, ids: &[u32]) {
        let orders = |id| self.citizen(id).dealings.orders.into_iter().map(move |it| (id, it));
        let orders = ids.iter().copied().flat_map(orders);
        self.tick(&Vec::from_iter(orders.map(|(id, it)| (id, Verb::Cancel { order: it.number }))));
    }
}

#[test]
fn a_buyer_takes_the_cheapest_and_all_trade_at_the_last_price_that_it_reaches() {
    let mut story = market();
    story.tick(&[(ADA, sell(4, 7)), (BRAM, sell(1, 5))]);
    let bought = story.tick(&[(CORA, buy(4, 9))]);
    assert!(matches!(bought[0], Outcome::Traded { filled: 4, coins: 28, resting: 0, .. }));
    story.cancel_all(&[ADA, BRAM]);
    assert_eq!([ADA, BRAM, CORA].map(|id| purse(&story, id)), [(1021, 97), (1007, 99), (972, 104)]);
}

#[test]
fn a_generous_limit_pays_what_the_book_asked_and_new_orders_meet_in_the_middle() {
    let mut story = market();
    story.tick(&[(ADA, sell(1, 3))]);
    story.tick(&[(BRAM, buy(1, 900))]);
    assert_eq!(book(&story).last_price, 3);
    story.tick(&[(ADA, buy(1, 40))]);
    story.tick(&[(BRAM, sell(1, 1))]);
    assert_eq!(book(&story).last_price, 40);
    story.tick(&[(ADA, buy(1, 20)), (BRAM, sell(1, 10))]);
    assert_eq!(book(&story).last_price, 15);
}

#[test]
fn sellers_share_too_small_a_bid_and_the_rest_waits() {
    let mut story = market();
    story.tick(&[(ADA, buy(3, 8))]);
    let sold = story.tick(&[(BRAM, sell(3, 6)), (CORA, sell(6, 6))]);
    assert!(matches!(sold[0], Outcome::Traded { filled: 1, coins: 6, resting: 2, .. }));
    assert!(matches!(sold[1], Outcome::Traded { filled: 2, coins: 12, resting: 4, .. }));
    story.cancel_all(&[ADA]);
    assert_eq!(purse(&story, ADA), (982, 103));
}

#[test]
fn a_latecomer_gets_no_share_of_what_was_filled_before_it_came() {
    let mut story = market();
    story.tick(&[(ADA, sell(4, 5))]);
    story.tick(&[(CORA, buy(1, 5))]);
    story.tick(&[(BRAM, sell(100, 5))]);
    story.tick(&[(CORA, buy(3, 5))]);
    story.cancel_all(&[BRAM, ADA]);
    assert_eq!([ADA, BRAM].map(|id| purse(&story, id)), [(1020, 96), (1000, 100)]);
}

#[test]
fn small_orders_that_leave_a_pool_early_take_only_their_share_on_average() {
    let mut story = market();
    for _ in 0..150 {
        story.tick(&[(ADA, sell(1, 1)), (BRAM, sell(2, 1))]);
        story.tick(&[(CORA, buy(1, 1))]);
        story.cancel_all(&[ADA, BRAM]);
        story.edit(BRAM, |bram| bram.bag.add(WOOD, 1));
    }
    assert!((35..=65).contains(&(100 - story.holds(ADA, WOOD))), "50 are expected");
}

#[test]
fn only_its_owner_cancels_an_order_and_only_once() {
    let mut story = market();
    let Outcome::Traded { order, .. } = story.tick(&[(ADA, buy(3, 8))])[0] else { panic!() };
    let outcomes = story.tick(&[BRAM, ADA, ADA].map(|id| (id, Verb::Cancel { order })));
    assert!(matches!(outcomes[1], Outcome::Cancelled { filled: 0, returned: 3, .. }));
    assert_eq!([&outcomes[0], &outcomes[2]], [&failed(Failure::NoSuchOrder); 2]);
    assert_eq!(purse(&story, ADA), (1000, 100));
}

#[test]
fn a_cancellation_takes_effect_before_the_trades_of_its_tick() {
    let mut story = market();
    story.tick(&[(ADA, sell(1, 5))]);
    story.tick(&[(BRAM, buy(1, 5)), (ADA, Verb::Cancel { order: 0 })]);
    assert_eq!(purse(&story, ADA), (1000, 100));
}

#[test]
fn trading_with_oneself_gains_nothing() {
    let mut story = market();
    story.tick(&[(ADA, sell(5, 3))]);
    story.tick(&[(ADA, buy(5, 9))]);
    story.cancel_all(&[ADA]);
    assert_eq!(purse(&story, ADA), (1000, 100));
}

#[test]
fn a_citizen_has_eight_orders_and_its_limits_are_rounded_in_its_favour() {
    let mut story = market();
    let outcomes = story.tick(&vec![(ADA, sell(1, 999)); ORDERS_MAX + 1]);
    assert!(matches!(outcomes[0], Outcome::Traded { price: 1000, .. }));
    assert_eq!(outcomes[ORDERS_MAX], failed(Failure::TooManyOrders));
    let outcomes = story.tick(&[(BRAM, buy(1, 999)), (BRAM, sell(1, 20_001))]);
    assert!(matches!(outcomes[0], Outcome::Traded { price: 950, resting: 1, .. }));
    assert_eq!(outcomes[1], failed(Failure::BadAmount));
}

#[test]
fn a_trade_that_fills_thousands_of_orders_rewrites_three_records() {
    let mut story = market();
    let sellers = 100..1100;
    for id in sellers.clone() {
        let join = story.sign(id, key(id), AccountVerb::Join { name: "Sybil".into() }).action();
        play(&story.params, 1, 1).apply(&mut story.ledger, &join).unwrap();
        story.edit(id, |seller| seller.bag.add(WOOD, 8));
    }
    story.tick(&Vec::from_iter(sellers.flat_map(|id| vec![(id, sell(1, 1)); ORDERS_MAX])));
    story.set_bag(ADA, &[(Good::Coin, 8000)]);
    let before = story.ledger.clone();
    story.tick(&[(ADA, buy(8000, 1))]);
    assert_eq!(purse(&story, ADA), (0, 8000));
    let changed = story.ledger.records.iter().filter(|&(id, new)| before.records[id] != *new);
    assert_eq!(changed.count(), 3, "the buyer, the book and one pool");
}

/// Books, pools and citizens' orders are three accounts of the same thing.
#[test]
fn after_any_trading_the_book_agrees_with_the_orders_and_all_can_be_taken_out() {
    let (mut story, mut random) = (Story::new(), Random(1));
    let citizens = Vec::from_iter(0..story.params.citizens);
    for _ in 0..400 {
        let verbs = haggling(&story, &mut random);
        story.wait(3);

        let outcomes = story.tick(&verbs);

        let Book { bids, asks, last_price, .. } = book(&story);
        assert!(bids.iter().rev().chain(&asks).is_sorted_by(|a, b| a.price < b.price));
        for outcome in outcomes {
            if let Outcome::Traded { side, price, filled: filled @ 1.., coins, .. } = outcome {
                assert_eq!(coins, u64::from(filled * last_price));
                assert!(if side == Side::Buy { last_price <= price } else { last_price >= price });
            }
        }
        let mut open = std::collections::BTreeMap::new();
        let orders =
            Vec::from_iter(citizens.iter().flat_map(|&id| story.citizen(id).dealings.orders));
        for (&id, record) in story.ledger.records.range(story.params.spare_list()..) {
            let Some(Record::Pool(pool)) = Record::decode(record) else { continue };
            let members = orders.iter().filter(|order| order.pool == id);
            assert_eq!(pool.amount, members.map(|order| u64::from(order.amount)).sum::<u64>());
            if pool.open() > 0 {
                *open.entry(pool.price).or_default() += pool.open();
            }
        }
        assert_eq!(open, bids.iter().chain(&asks).map(|it| (it.price, it.open)).collect());
    }
    story.wait(3);
    story.cancel_all(&citizens);
    let ids = story.ledger.records.range(story.params.spare_list()..);
    assert!(ids.clone().all(|(_, it)| matches!(Record::decode(it), Some(Record::Spare(_)))));
    assert!(ids.count() <= 1 + 10 * ORDERS_MAX, "ids are used again");
}

#[test]
fn from_version_6_a_trade_takes_its_stake_and_its_number_in_the_clearing() {
    let mut story = Story { version: VERSION_SAFE_STAKES, ..market() };
    let bank = Verb::Deposit { vault: 0, good: WOOD, amount: 30 };
    let outcomes =
        story.tick(&[sell(80, 9), sell(60, 9), sell(60, 8), bank, buy(1, 2)].map(|it| (ADA, it)));
    assert_eq!([&outcomes[0], &outcomes[2]], [&failed(Failure::NotEnough); 2]);
    assert!(matches!(outcomes[1], Outcome::Traded { resting: 60, order: 0, .. }));
    assert!(matches!(outcomes[4], Outcome::Traded { resting: 1, order: 1, .. }));
    assert_eq!(purse(&story, ADA), (998, 10));

    let outcomes = story.tick(&vec![(BRAM, sell(1, 999)); ORDERS_MAX + 1]);
    assert_eq!(outcomes[ORDERS_MAX], failed(Failure::TooManyOrders));
    assert_eq!(purse(&story, BRAM), (1000, 92));
}

#[test]
fn version_6_trades_as_version_5_does_while_no_rounding_or_bound_decides() {
    let [old, new] = [5, VERSION_SAFE_STAKES].map(|version| {
        let (mut story, mut random) = (Story { version, ..Story::new() }, Random(3));
        story.edit(ADA, |ada| ada.career.quest = Quest::MarketDay as u8);
        let outcomes = Vec::from_iter((0..400).flat_map(|_| {
            let verbs = haggling(&story, &mut random);
            story.tick(&verbs[..1])
        }));
        (outcomes, story.ledger)
    });
    assert!(old == new);
}
