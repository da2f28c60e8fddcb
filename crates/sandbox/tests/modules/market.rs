//! The market of the game that ships, where fuel is short.

use crate::{
    hollowmere::{MODULE, MODULE_5, burden, newest},
    story::{Observed, Story, succession},
};
use hollowmere_game::{Context, WorldParams};
use hollowmere_governance::{
    amendment::{Amendment, SCHEDULE_ID, Schedule},
    tagged,
};
use hollowmere_protocol::account::AccountOutcome;
use hollowmere_rules::*;
use hollowmere_state::{Executed, Executor, Rules, Threads};
use hollowmere_testing::{Random, rewritten};
use std::sync::Mutex;

/// That of a world of four seats, which has voted it down as far as it can.
const LOWEST_CAP: u32 = 32;
const CITIZENS: u32 = 800;

impl Story {
    /// The same world, under these rules from now on, and with this cap on work.
    pub fn amend(&mut self, rules: &'static dyn Rules, version: u32, tick_work: u32) {
        let founding = &self.committee.founding;
        let amendment = Amendment { version, tick_work, first_tick: self.header.tick };
        let schedule = Schedule { amendment, ..Schedule::of(&self.world, founding) };
        self.world = self.world.with_record(SCHEDULE_ID, tagged(&schedule));
        self.executor = Executor::new(founding.clone(), succession(rules, 0, rules), Threads::ONE);
    }
}

fn params() -> WorldParams {
    WorldParams::derive(11, CITIZENS, 1_300, 0)
}

fn citizen(story: &Story, id: u32) -> Citizen {
    Citizen::decode(&story.world.record(id).unwrap()).unwrap()
}

/// All that is in bags and in pools.
fn held(story: &Story) -> Goods {
    let (mut audit, pools) = (Audit::default(), Params(params()).spare_list());
    let records = (0..CITIZENS).chain(pools..pools + 1_000).filter_map(|id| story.world.record(id));
    records.for_each(|record| audit.count_record(&record));
    audit.held
}

fn run(story: &mut Story, verbs: impl IntoIterator<Item = (u32, Verb)>) -> Executed {
    story.tick(&story.inputs(verbs.into_iter().map(|(id, verb)| (id, verb.encode()))))
}

fn outcome(executed: &Executed, id: u32) -> Option<Outcome> {
    Outcome::decode(&executed.receipts.of(id)[0].outcome)
}

fn wood(side: Side, price: u32, amount: u32) -> Verb {
    Verb::Trade { side, good: Good::Wood, price, amount }
}

fn book(story: &Story) -> Book {
    let record = story.world.record(Params(params()).book(Good::Wood).unwrap()).unwrap();
    let Some(Record::Book(book)) = Record::decode(&record) else { panic!("it is no book") };
    book
}

/// Everybody is rich, and two pools wait on this side at each of the 200 prices. Citizens from 400 on have no orders.
fn deepest_book(rules: &'static dyn Rules, version: u32, side: Side) -> Story {
    let mut story = Story::new(rules, Context { version, ..Context::new(&params()) }, 1);
    for id in 0..CITIZENS {
        let mut bag = citizen(&story, id).bag;
        bag.add_all([(Good::Coin, 1 << 30), (Good::Wood, 1 << 20)]);
        let rich = Record::Citizen(Citizen { bag, ..citizen(&story, id) });
        story.world =
            story.world.with_record(id, rewritten(&story.world.record(id).unwrap(), &rich));
    }
    let mut prices = Vec::from_iter((1..=20_000).filter(|&it| side.limit(it) == Some(it)));
    if side == Side::Sell {
        prices.reverse();
    }
    for (id, price) in (0..).zip(prices) {
        run(&mut story, [(id, wood(side, price, 2))]);
        // A pool that has begun to fill takes no more orders.
        run(&mut story, [(id + 200, wood(side, price, 1)), (id, wood(other(side), price, 1))]);
    }
    let Book { bids, asks, .. } = book(&story);
    assert_eq!(bids.iter().chain(&asks).flat_map(|it| it.pools).filter(|&it| it > 0).count(), 400);
    story
}

fn other(side: Side) -> Side {
    if side == Side::Buy { Side::Sell } else { Side::Buy }
}

/// A tick in which so many citizens from 400 on each try to take that whole book, beside a trade in every other one.
fn sweep(story: &mut Story, side: Side, count: u32) -> Executed {
    let price = if side == Side::Buy { 1 } else { 20_000 };
    let sweeps = (400..400 + count).map(|id| (id, wood(other(side), price, 1_000)));
    let bid = |good| Verb::Trade { side: Side::Buy, good, price: 1, amount: 1 };
    run(story, sweeps.chain((0..).zip(Good::ALL[2..].iter().copied().map(bid))))
}

#[test]
fn the_deepest_book_clears_at_the_lowest_cap_beside_all_other_books() {
    for side in [Side::Buy, Side::Sell] {
        let mut story = deepest_book(*MODULE, VERSION_MODULE, side);
        story.amend(*MODULE, VERSION_MODULE, LOWEST_CAP);
        let (first, before) = ((story.world.clone(), story.header), held(&story));
        for count in [1, 2, 5, 20, 60, 100, 150, 200, 300] {
            (story.world, story.header) = first.clone();
            let executed = sweep(&mut story, side, count);
            assert_eq!(executed.faults, [], "{count} sweeps");
            assert_eq!(held(&story), before);

            // The price is that of the last pool that was filled, and what still matches the book goes back.
            let Book { bids, asks, last_price, .. } = book(&story);
            let levels = [bids, asks].concat();
            let mut sum = 0;
            for id in 400..400 + count {
                let Some(Outcome::Traded { filled, coins, resting: 0, .. }) =
                    outcome(&executed, id)
                else {
                    panic!("{:?}", outcome(&executed, id))
                };
                assert_eq!(coins, u64::from(filled * last_price));
                sum += filled;
            }
            assert_eq!((sum, levels.len() as u32), ((49 + count) & !1, 200 - sum / 2));
            let next = match side {
                Side::Buy => side.limit(last_price - 1),
                Side::Sell => side.limit(last_price + 1),
            };
            assert_eq!(Some(levels[0].price), next);
        }
    }
}

/// Of a sweep by so many citizens with the longest records, in a tick at this cap.
fn faults_of_the_heaviest(count: u32, tick_work: u32) -> usize {
    let mut story = deepest_book(*MODULE, VERSION_MODULE, Side::Buy);
    story.amend(*MODULE, VERSION_MODULE, tick_work);
    (400..CITIZENS).for_each(|id| burden(&mut story, id, Tile { x: 16, y: 16 }, ORDERS_MAX - 1));
    let before = held(&story);
    let executed = sweep(&mut story, Side::Buy, count);
    assert!(held(&story) == before, "goods were lost");
    executed.faults.len()
}

#[test]
fn the_heaviest_citizens_trade_if_trades_take_no_more_than_a_third_of_the_cap() {
    for count in [1, 20, 100, 400] {
        assert_eq!(faults_of_the_heaviest(count, 3 * 2 * (35 + count)), 0, "{count}");
    }
}

#[test]
#[should_panic = "the clearing ran out of fuel"]
fn known_issue_the_heaviest_citizens_trade_in_a_tick_full_of_trades() {
    assert!(faults_of_the_heaviest(20, LOWEST_CAP) == 0, "the clearing ran out of fuel");
}

#[test]
fn a_stake_that_version_5_left_in_an_order_comes_back_once() {
    let mut story = deepest_book(*MODULE_5, 5, Side::Buy);
    let (first, before) = ((story.world.clone(), story.header), held(&story));
    // `can_lose_stakes` names the caps at which this happens.
    let safe_cap = (0..).find(|&cap| !can_lose_stakes(5, cap)).unwrap();
    for (cap, is_lost) in [(safe_cap, false), (26_000, true)] {
        (story.world, story.header) = first.clone();
        story.amend(*MODULE_5, 5, cap);
        sweep(&mut story, Side::Buy, 1);
        assert_eq!(held(&story) != before, is_lost);
    }

    story.amend(*MODULE, VERSION_MODULE, LOWEST_CAP);
    let (levels, cancel) = (book(&story).bids, (400, Verb::Cancel { order: 0 }));
    let executed = run(&mut story, [cancel.clone(), cancel]);
    let outcomes = executed.receipts.of(400).iter().map(|it| Outcome::decode(&it.outcome).unwrap());
    let outcomes = Vec::from_iter(outcomes);
    assert!(matches!(outcomes[0], Outcome::Cancelled { filled: 0, returned: 1_000, .. }));
    assert_eq!(outcomes[1], Outcome::Failed(Failure::NoSuchOrder));
    assert_eq!((held(&story), book(&story).bids), (before, levels));
    assert_eq!(citizen(&story, 400).dealings.orders, []);
}

#[test]
fn goods_and_coins_are_conserved_wherever_the_fuel_of_any_call_ends() {
    let (params, mut random) = (params(), Random(2));
    let cuts = Mutex::new(Random(1));
    // Every third call gets a random part of its fuel, most often a small one.
    let starved = Observed::leak(*MODULE, move |module, context, entry, ledger, fuel| {
        let mut cuts = cuts.lock().unwrap();
        if cuts.below(3) == 0 {
            *fuel = (*fuel >> cuts.below(6)) * u64::from(cuts.below(1_000)) / 1_000;
        }
        module.call(context, entry, ledger, fuel)
    });
    let mut story = Story::new(*MODULE, newest(&params), 1);
    let (before, traders, mut failure_count) = (held(&story), 0..20, 0);
    for tick in 0..600 {
        story.amend(starved, VERSION_MODULE, [LOWEST_CAP, 4_000, 104_000][tick % 3]);
        let verbs = Vec::from_iter((0..random.below(40)).map(|_| {
            let id = random.below(traders.end);
            let orders = citizen(&story, id).dealings.orders;
            let (side, good) = (random.below(2) as usize, 1 + random.below(3) as usize);
            let (side, good) = ([Side::Buy, Side::Sell][side], Good::ALL[good]);
            // Two of these can be more than their sender has.
            let (price, amount) = (20 + random.below(30), 1 + random.below(120));
            match orders.get(random.below(6) as usize) {
                Some(order) => (id, Verb::Cancel { order: order.number }),
                None => (id, Verb::Trade { side, good, price, amount }),
            }
        }));
        let executed = run(&mut story, verbs);
        assert_eq!(held(&story), before, "tick {tick}");
        assert!(
            executed.faults.iter().all(|it| it.cause.contains("fuel")),
            "{:?}",
            executed.faults
        );
        let failed = AccountOutcome::SettlementFailed.encode();
        failure_count += executed.receipts.iter().filter(|it| it.1.outcome[..] == failed).count();
    }
    assert!(failure_count > 300, "{failure_count}");

    // All that the pools hold is some order's.
    story.amend(*MODULE, VERSION_MODULE, LOWEST_CAP);
    story.tick(&Default::default());
    let orders =
        |id| citizen(&story, id).dealings.orders.into_iter().map(move |it| (id, it.number));
    let orders = Vec::from_iter(traders.flat_map(orders));
    for (id, order) in orders {
        run(&mut story, [(id, Verb::Cancel { order })]);
    }
    let mut bags = Goods::default();
    (0..CITIZENS).for_each(|id| bags.add_all(citizen(&story, id).bag.iter()));
    assert_eq!(bags, before);
}
