//! What the engine promises whatever the game is, shown with games that are not Hollowmere.

mod careless;
mod destructors;
mod fuel;
mod loaded;
mod workshop;

use hollowmere_game::{
    Applied, Area, Call, Context, Entity, EntityId, Game, IDS_MAX, Ledger, OUTCOME_BYTES_MAX,
    Sight, Waiting, WorldParams,
};
use hollowmere_governance::amendment::{self, Amendment, SCHEDULE_ID};
use hollowmere_protocol::{
    FoundingRecord, Header, Inputs, Tick,
    account::{Account, AccountOutcome},
    area_of, encode,
    keys::{PublicKey, SecretKey},
};
use hollowmere_rules::{Hollowmere, Params};
use hollowmere_state::{Describer, Execute, Executed, Executor, Threads, World};
use hollowmere_testing::{Deed, Mob, TestCommittee, replica};
use std::{collections::BTreeSet, sync::Arc};

struct Story {
    committee: TestCommittee,
    executor: Executor,
    world: World,
    header: Header,
}

impl Story {
    fn new(game: &'static dyn Game, world: WorldParams, params: &str, threads: usize) -> Self {
        let (threads, context) =
            (Threads::new(threads), Context { params, ..Context::new(&world) });
        let first = World::first(game, context, &threads);
        let mut committee = TestCommittee::new(4, 0, world, first.roots());
        let mut record = FoundingRecord::clone(&committee.founding);
        record.game = game.name().into();
        record.game_params = params.into();
        committee.founding = Arc::new(record.check().unwrap());
        let executor = Executor::new(committee.founding.clone(), game, threads);
        Self { header: committee.founding.first_header(), committee, executor, world: first }
    }

    fn tick(&mut self, inputs: &Inputs) -> Executed {
        let executed = self.executor.execute(&self.world, &self.header, inputs).unwrap();
        // These games assert what they see.
        let bugs = [AccountOutcome::RulesPanicked, AccountOutcome::SettlementFailed];
        for outcome in executed.receipts.iter().flat_map(|it| AccountOutcome::decode(&it.1.outcome))
        {
            assert!(!bugs.contains(&outcome), "{:?}", executed.faults);
        }
        self.world = executed.world.clone();
        self.header = executed.header;
        executed
    }
}

/// Tries in every call to wipe, forge, move and overgrow whatever it can name.
#[derive(Debug)]
struct Hostile;

impl Hostile {
    fn rampage(context: &Context, near: EntityId, ledger: &mut dyn Ledger) {
        let forged = encode(&Account::new(PublicKey([0x66; 32])));
        let vote = Amendment { version: 9, first_tick: Tick(0), tick_work: 0 }.verb();
        let (here, beyond) = (Area { x: (context.tick % 2) as u8, y: 0 }, Area { x: 255, y: 255 });
        let faceless = [Sight::NONE, Sight::lasting(b"name"), Sight::NONE, Sight::NONE];
        let entities = [
            Entity::default(),
            Entity::seen(here, &forged, &forged),
            Entity::seen(beyond, b"far", &vote),
            Entity { area: Some(here), sights: faceless, body: &[] },
            Entity::seen(here, &[1; 256], &[]),
            Entity::unseen(&[1; 65_536 + 7]),
        ];
        let slots = context.world.citizen_slots;
        let others = [near ^ 1, slots - 1, slots + near % 9];
        let engines = [IDS_MAX, amendment::voter_id(0), SCHEDULE_ID, EntityId::MAX];
        for (turn, id) in [near].into_iter().chain(others).chain(engines).enumerate() {
            let read = ledger.entity(id);
            assert!(id < IDS_MAX || read.is_none());
            assert!(read.is_none_or(|it| [&[][..], &forged, &vote].contains(&it.body)));
            let choice = turn + near as usize + context.tick as usize;
            ledger.set_entity(id, &entities[choice % entities.len()]);
            for (number, length) in [(0, 8), (2, 8), (u32::MAX, 8), (1, 4097)] {
                ledger.set_page(id, number, vec![7; length]);
            }
            assert_eq!(ledger.page(id, 1), None);
        }
    }
}

impl Game for Hostile {
    fn name(&self) -> &'static str {
        "hostile"
    }

    fn first(&self, context: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        Self::rampage(context, id, ledger);
    }

    fn join(&self, context: &Context, id: EntityId, _: &str, ledger: &mut dyn Ledger) -> Vec<u8> {
        Self::rampage(context, id, ledger);
        vec![0; 1000]
    }

    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied {
        // An action that writes nothing must use its number too.
        if !call.sequence.is_multiple_of(3) {
            Self::rampage(context, call.citizen, ledger);
        }
        let settle = [None, Some(call.citizen), Some(SCHEDULE_ID)][call.citizen as usize % 3];
        Applied { outcome: vec![0; 1000], has_earned: false, settle }
    }

    fn settle(
        &self,
        context: &Context,
        id: EntityId,
        waiting: &mut [Waiting],
        ledger: &mut dyn Ledger,
    ) {
        Self::rampage(context, id, ledger);
        waiting[0].place = u32::MAX;
        waiting[0].outcome = vec![0; 1000];
    }
}

#[test]
fn a_hostile_game_gets_the_same_accounts_and_receipts_as_an_honest_one() {
    let world = WorldParams { citizen_slots: 200, ..WorldParams::derive(5, 100, 900, 0) };
    let mut honest = Story::new(&Hollowmere, world, "", 1);
    let mut hostile = Story::new(&Hostile, world, "", 3);
    let mut mob = Mob::new(&world, 1, 40);
    let (mut applied, mut copy_count, mut move_count) = (BTreeSet::new(), 0, 0);
    for tick in 1..=130 {
        let count = if tick % 50 == 0 { 700 } else { 60 };
        let inputs = replica::inputs(mob.deeds(tick, count, |id| honest.world.record(id)));
        copy_count += inputs.iter().filter(|action| applied.contains(&action.id())).count();
        let parent = hostile.world.clone();
        let (expected, executed) = (honest.tick(&inputs), hostile.tick(&inputs));

        let ids = |it: &Executed| Vec::from_iter(it.receipts.iter().map(|(_, it)| it.action));
        assert_eq!(ids(&executed), ids(&expected), "tick {tick}");
        for (_, receipt) in executed.receipts.iter() {
            assert!(applied.insert(receipt.action), "an action applied twice");
            assert!(receipt.outcome.len() <= OUTCOME_BYTES_MAX);
        }
        for id in 0..world.citizen_slots + 9 {
            let [theirs, ours] = [&honest, &hostile].map(|story| story.world.record(id));
            let [theirs, ours] = [theirs.as_deref(), ours.as_deref()];
            let account = |record: Option<&[u8]>| {
                Account::of_record(record?).map(|account| (account.keys, account.allowance))
            };
            assert_eq!(account(ours), account(theirs), "entity {id} in tick {tick}");
            let area = ours.and_then(area_of);
            assert!(area.is_none_or(|area| world.contains(area)));
            if id < world.citizen_slots {
                assert_eq!(ours.is_some(), theirs.is_some(), "only a join fills a slot");
                let has_moved = area != parent.area_of(id);
                assert!(!has_moved || !executed.receipts.of(id).is_empty());
                move_count += usize::from(has_moved);
            }
        }
        assert!(executed.changed.iter().all(|&id| id < IDS_MAX));
    }
    assert!(copy_count > 500 && move_count > 500, "{copy_count} copies, {move_count} moves");
    for id in 0..world.citizens {
        assert!(Account::of_record(&hostile.world.record(id).unwrap()).unwrap().has_earned);
    }
    let contents = replica::contents(&hostile.world, &Params(world));
    assert_eq!(replica::roots_from_nothing(&contents, 130), hostile.world.roots());
}

/// Sells so many lots in each tick as its parameters say, all at the lowest winning bid. A verb is a
/// market and a bid. Version 2 doubles the lots. A market's body counts how often it was cleared.
#[derive(Debug)]
struct Auction;

impl Game for Auction {
    fn name(&self) -> &'static str {
        "auction"
    }

    fn version_newest(&self) -> u32 {
        2
    }

    fn first(&self, _: &Context, _: EntityId, _: &mut dyn Ledger) {}

    fn join(&self, _: &Context, _: EntityId, _: &str, _: &mut dyn Ledger) -> Vec<u8> {
        Vec::new()
    }

    fn apply(&self, context: &Context, call: &Call, _: &mut dyn Ledger) -> Applied {
        let &[market, _] = call.verb else { return Applied::default() };
        let settle = Some(context.world.citizen_slots + EntityId::from(market));
        Applied { outcome: b"lost".into(), has_earned: true, settle }
    }

    fn settle(
        &self,
        context: &Context,
        id: EntityId,
        bids: &mut [Waiting],
        ledger: &mut dyn Ledger,
    ) {
        let lot_count = context.params.parse::<usize>().unwrap() * context.version as usize;
        bids.sort_by_key(|bid| std::cmp::Reverse(bid.call.verb[1]));
        let winner_count = lot_count.min(bids.len());
        let price = bids[winner_count - 1].call.verb[1];
        for winner in &mut bids[..winner_count] {
            winner.outcome = vec![price];
        }
        let cleared_count = ledger.entity(id).map_or(0, |market| market.body[0]);
        ledger.set_entity(id, &Entity::unseen(&[cleared_count + 1]));
    }
}

#[test]
fn a_market_clears_once_a_tick_at_one_price_under_the_version_in_force() {
    let world = WorldParams::derive(5, 750, 750, 0);
    let key = |citizen| SecretKey::of_founding_citizen(world.seed, citizen).public();
    // Three markets, each with the bids 0 to 249. Each bid is sent twice, under one number.
    let bids = |tick: u64| {
        let bid = |citizen: u32, expiry| {
            let verb = vec![(citizen % 3) as u8, (citizen / 3) as u8];
            Deed { citizen, key: key(citizen), sequence: tick, expiry, verb }
        };
        replica::inputs((0..750).flat_map(|citizen| [bid(citizen, 50), bid(citizen, 51)]))
    };
    let hashes = [1, 3].map(|threads| {
        let mut story = Story::new(&Auction, world, "10", threads);
        let verb = Amendment { version: 2, first_tick: Tick(13), tick_work: 0 }.verb();
        let votes = (0..).zip(&story.committee.founding.witnesses).map(|(witness, card)| {
            let citizen = amendment::voter_id(witness);
            Deed { citizen, key: card.ed25519, sequence: 0, expiry: 1, verb: verb.clone() }
        });
        story.tick(&replica::inputs(Vec::from_iter(votes)));
        for tick in 2..=14 {
            let executed = story.tick(&bids(tick));
            let price = if tick < 13 { 240 } else { 230 };
            assert_eq!(executed.receipts.iter().len(), 750);
            for (citizen, receipt) in executed.receipts.iter() {
                let expected = if citizen / 3 >= price.into() { &[price][..] } else { b"lost" };
                assert_eq!(receipt.outcome, expected, "citizen {citizen} in tick {tick}");
            }
        }
        assert!(story.tick(&Inputs::default()).changed.is_empty(), "nobody waits, nothing settles");
        for market in world.citizen_slots..world.citizen_slots + 3 {
            let record = &story.world.record(market).unwrap();
            assert_eq!(Entity::of_record(record).unwrap().body, [13]);
            let describer = Describer::newest(&Auction, &story.committee.founding);
            assert_eq!(describer.entity(record), "000001000d", "what is not described is hex");
        }
        story.header.state_hash()
    });
    assert_eq!(hashes[0], hashes[1]);
}

/// Each action tosses a coin, and races the tick's other actions for one prize.
#[derive(Debug)]
struct Fairground;

impl Game for Fairground {
    fn name(&self) -> &'static str {
        "fairground"
    }

    fn first(&self, _: &Context, _: EntityId, _: &mut dyn Ledger) {}

    fn join(&self, _: &Context, _: EntityId, _: &str, _: &mut dyn Ledger) -> Vec<u8> {
        Vec::new()
    }

    fn apply(&self, context: &Context, _: &Call, ledger: &mut dyn Ledger) -> Applied {
        let (prize, tick) = (context.world.citizen_slots, context.tick.to_le_bytes());
        let is_first = ledger.entity(prize).is_none_or(|it| it.body != tick);
        ledger.set_entity(prize, &Entity::unseen(&tick));
        Applied {
            outcome: vec![context.seed[0] % 2, is_first.into()],
            has_earned: false,
            settle: None,
        }
    }
}

impl Story {
    fn fairground() -> Self {
        Self::new(&Fairground, WorldParams::derive(5, 2, 900, 0), "", 1)
    }

    /// Two citizens play in the next tick.
    fn rivals(&self, verb: u8) -> Inputs {
        let (seed, tick) = (self.committee.founding.world.seed, self.header.tick.0 + 1);
        replica::inputs([0, 1].map(|citizen| {
            let key = SecretKey::of_founding_citizen(seed, citizen).public();
            Deed { citizen, key, sequence: tick, expiry: tick, verb: vec![verb] }
        }))
    }

    /// Citizen 0's coin, and whether it wins the race, if the next tick had these inputs.
    fn luck(&self, inputs: &Inputs) -> [u8; 2] {
        let executed = self.executor.execute(&self.world, &self.header, inputs).unwrap();
        executed.receipts.of(0)[0].outcome[..].try_into().unwrap()
    }
}

/// The player has the state, the executor, every earlier seed, the coming tick's actions and even
/// another witness's key. Only the leader's key is missing.
#[test]
fn a_player_who_knows_all_that_is_public_calls_a_roll_or_a_race_no_better_than_chance() {
    let mut story = Story::fairground();
    let mut hits = [[0; 2]; 4];
    for tick in Tick(1).through(Tick(400)) {
        let seed = |leader, tick| Some(story.committee.tick_seed(leader, tick));
        let guesses = [None, seed(0, tick - 1), seed(1, tick), seed(0, tick)];
        let calls = guesses.map(|guess| story.luck(&story.rivals(0).with_seed(guess)));
        let executed = story.tick(&story.rivals(0).with_seed(seed(0, tick)));
        for (hits, call) in hits.iter_mut().zip(calls) {
            for (at, truth) in executed.receipts.of(0)[0].outcome.iter().enumerate() {
                hits[at] += usize::from(call[at] == *truth);
            }
        }
    }
    let [by_player @ .., by_leader] = hits;
    assert_eq!(by_leader, [400; 2]);
    // Four standard deviations.
    assert!(by_player.as_flattened().iter().all(|count| (160..=240).contains(count)), "{hits:?}");
}

#[test]
fn a_leader_cannot_change_a_roll_or_a_race_by_what_it_puts_into_this_tick_or_earlier_ones() {
    let (mut story, mut ground) = (Story::fairground(), Story::fairground());
    for tick in Tick(1).through(Tick(40)) {
        let seed = Some(story.committee.tick_seed(0, tick));
        let [inputs, other] = [0, 1].map(|verb| story.rivals(verb).with_seed(seed));
        assert_eq!(story.luck(&inputs), ground.luck(&other));
        assert_ne!(story.tick(&inputs).header, ground.tick(&other).header);
    }
}

/// Counts visits in a book that the first state has and nothing removes. It gives no hints.
#[derive(Debug)]
struct GuestBook;

impl Game for GuestBook {
    fn name(&self) -> &'static str {
        "guest-book"
    }

    fn first(&self, _: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        ledger.set_entity(id, &Entity::unseen(&[0]));
    }

    fn join(&self, _: &Context, _: EntityId, _: &str, _: &mut dyn Ledger) -> Vec<u8> {
        Vec::new()
    }

    fn apply(&self, context: &Context, _: &Call, ledger: &mut dyn Ledger) -> Applied {
        let book = context.world.citizen_slots;
        let count = ledger.entity(book).expect("the book stays").body[0].wrapping_add(1);
        ledger.set_entity(book, &Entity::unseen(&[count]));
        let outcome = ledger.entity(book).expect("a read returns what was last set").body.to_vec();
        Applied { outcome, ..Applied::default() }
    }
}

#[test]
fn a_game_that_gives_no_hint_is_never_told_that_an_entity_is_vacant() {
    let mut story = Story::new(&GuestBook, WorldParams::derive(5, 2, 900, 0), "", 1);
    let executed = story.tick(&story.rivals(0));
    let counts = BTreeSet::from_iter(executed.receipts.iter().map(|(_, it)| it.outcome[0]));
    assert_eq!(counts, BTreeSet::from([1, 2]));
}
