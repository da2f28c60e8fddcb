//! Bugs in the rules, timers, new entities, joins and migrations, with a game that does as each verb says.

use hollowmere_game::{
    Applied, Area, Call, Context, Entity, EntityId, Game, IDS_MAX, Ledger, WAKE_RETRY_TICKS,
    Waiting, WorldParams,
};
use hollowmere_protocol::{
    FoundingRecord, Hash, Header, Inputs, Tick,
    account::{Account, AccountOutcome},
    encode,
    keys::SecretKey,
};
use hollowmere_state::{
    Damaged, Execute, Executor, PageName, Play, Storage, Store, Threads, found,
};
use hollowmere_testing::{Deed, MemoryDisk, MemoryStorage, TestCommittee, TestWorld};
use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

/// A verb's second byte. Its first sets the price, and its third is a number.
const NOTHING: u8 = 0;
const PANIC: u8 = 1;
const READ: u8 = 2;
const READ_FOR_EVER: u8 = 3;
const CATCH_OVERSPENDING: u8 = 4;
const BREAK_LIMIT: u8 = 5;
const SETTLE_AND_PANIC: u8 = 6;
const SEND_CARAVAN: u8 = 7;
const COUNT_ARRIVALS: u8 = 8;
const TELL_SIGNER: u8 = 9;
const UNWRAP_PAGE: u8 = 10;
const THROW: u8 = 11;

const GOAL: Area = Area { x: 1, y: 1 };
/// The tick of the timer that each thing of the first state has.
const DAWN: u64 = 500;

/// Version 2 is strict and has a fixed timer. Versions 3 and 4 migrate.
#[derive(Debug)]
struct Workshop;

fn append(ledger: &mut dyn Ledger, id: EntityId, bytes: &[u8]) {
    let body = [ledger.entity(id).unwrap_or_default().body, bytes].concat();
    ledger.set_entity(id, &Entity::unseen(&body));
}

impl Game for Workshop {
    fn name(&self) -> &'static str {
        "workshop"
    }

    fn version_newest(&self) -> u32 {
        4
    }

    fn strict_since(&self) -> Option<u32> {
        Some(2)
    }

    fn first(&self, context: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        append(ledger, id, &[1]);
        if id >= context.world.citizen_slots {
            ledger.wake(id, DAWN);
        }
    }

    fn may_join(&self, _: &Context, _: EntityId, _: &str, ledger: &dyn Ledger) -> bool {
        ledger.signer().unwrap().key != TestWorld::key_of("stranger")
    }

    fn join(&self, _: &Context, id: EntityId, name: &str, ledger: &mut dyn Ledger) -> Vec<u8> {
        append(ledger, id, &[1]);
        assert_ne!(name, "unlucky");
        Vec::new()
    }

    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied {
        let (id, number, mut applied) = (call.citizen, call.verb[2], Applied::default());
        append(ledger, id, &call.verb[1..2]);
        match (call.verb[1], number) {
            (PANIC, _) => {
                ledger.set_page(id, 0, vec![1]);
                ledger.create(&Entity::seen(GOAL, b"ghost", &[]));
                ledger.wake(id, 0);
                panic!("the number is {number}");
            }
            (READ, _) => (0..number).for_each(|_| _ = ledger.entity(id)),
            (READ_FOR_EVER, _) => while ledger.entity(id).is_some() {},
            (CATCH_OVERSPENDING, _) => {
                _ = catch_unwind(AssertUnwindSafe(|| while ledger.entity(id).is_some() {}));
            }
            (BREAK_LIMIT, 0) => ledger.set_entity(id, &Entity::unseen(&[0; 4097])),
            (BREAK_LIMIT, 1) => append(ledger, context.world.citizen_slots - 1, &[1]),
            (BREAK_LIMIT, 2) => append(ledger, IDS_MAX, &[1]),
            (BREAK_LIMIT, 3) => ledger.set_page(id, 1, vec![1]),
            (BREAK_LIMIT, 4) => applied.outcome = vec![0; 257],
            (BREAK_LIMIT, _) => applied.outcome = AccountOutcome::KeysChanged.encode(),
            (SETTLE_AND_PANIC, _) => applied.settle = Some(id),
            (SEND_CARAVAN, _) => {
                let caravan = ledger.create(&Entity::unseen(b"caravan")).unwrap();
                (0..2).for_each(|_| ledger.wake(caravan, context.tick + u64::from(number)));
            }
            (COUNT_ARRIVALS, _) => applied.outcome = vec![ledger.in_area(GOAL).len() as u8],
            (TELL_SIGNER, _) => {
                let signer = ledger.signer().unwrap();
                applied.outcome = encode(&(signer.is_owner, signer.key));
            }
            (THROW, _) => ledger.set_entity(number.into(), &Entity::seen(GOAL, b"thrown", &[7])),
            (UNWRAP_PAGE, _) => applied.outcome = ledger.page(id, number.into()).unwrap(),
            _ => {}
        }
        applied
    }

    fn settle(&self, _: &Context, id: EntityId, waiting: &mut [Waiting], ledger: &mut dyn Ledger) {
        append(ledger, id, b"s");
        assert_eq!(waiting[0].call.verb[2], 0);
    }

    fn wake(&self, context: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        if ledger.entity(id).unwrap().body != b"caravan" {
            return append(ledger, id, &[context.tick.saturating_sub(DAWN) as u8]);
        }
        ledger.set_entity(id, &Entity::seen(GOAL, b"here", &[context.is_seed_secret.into()]));
        assert!(context.version >= 2);
    }

    fn migrates(&self, version: u32) -> bool {
        version >= 3
    }

    fn migrate(&self, _: &Context, version: u32, id: EntityId, ledger: &mut dyn Ledger) {
        append(ledger, id, &[version as u8]);
        assert_ne!((version, id), (3, 5));
    }
}

fn workshop(version: u32, entities: u32) -> (TestWorld, WorldParams) {
    let shape = WorldParams::derive(1, 16, entities, 0);
    (TestWorld::founded(&Workshop, shape, "", version), shape)
}

#[test]
fn a_panic_undoes_one_action_and_is_named() {
    let mut world = TestWorld::new(&Workshop);
    let outcomes =
        world.act_together(&[(3, [0, NOTHING, 0]), (3, [0x40, PANIC, 7]), (3, [0, READ, 0])]);
    assert_eq!(outcomes, [vec![], AccountOutcome::RulesPanicked.encode(), vec![]]);
    world.pass(2);
    assert_eq!(world.body(3).unwrap(), [1, NOTHING, READ]);
    assert_eq!((world.page(3, 0), world.in_area(GOAL)), (None, vec![]));
    let [fault] = world.faults() else { panic!("{:?}", world.faults()) };
    let sentence = r#"in tick 1, citizen 3's action 1 (verb 400107) panicked: "the number is 7""#;
    assert_eq!(fault.to_string(), sentence);

    world.act(4, &[0x40, PANIC, 0]);
    let account = Account::of_record(&world.record(4).unwrap()).unwrap();
    assert!(account.keys[0].window.is_used(3) && account.allowance.spent == 1);
}

#[test]
fn a_price_bounds_the_use_of_the_ledger_from_the_strict_version_on() {
    let (mut world, over) = (workshop(1, 2_000).0, AccountOutcome::OverBudget.encode());
    assert!(world.act(0, &[0, READ, 255]).is_empty());
    world.begin_version(2);
    // Each action begins with a read and a write, which are 5 steps.
    for (price, reads_max) in [(0, 27), (0xe1, 251)] {
        assert!(world.act(1, &[price, READ, reads_max]).is_empty());
        assert_eq!(world.act(1, &[price, READ, reads_max + 1]), over);
    }
    assert_eq!(world.act(1, &[0, READ_FOR_EVER, 0]), over);
    assert_eq!(world.act(1, &[0, CATCH_OVERSPENDING, 0]), over);
    assert_eq!(world.body(1).unwrap(), [1, READ, READ]);
}

#[test]
fn a_bad_write_is_named_and_from_the_strict_version_on_fails_its_action() {
    let mut world = workshop(1, 2_000).0;
    let causes = ["too long", "nobody has joined", "the engine's", "page before it", "257 bytes"];
    for (number, cause) in (0..).zip(causes) {
        assert_eq!(AccountOutcome::decode(&world.act(0, &[0, BREAK_LIMIT, number])), None);
        assert!(world.faults()[usize::from(number)].cause.contains(cause));
    }
    world.begin_version(2);
    for number in 0..6 {
        assert_eq!(world.act(1, &[0, BREAK_LIMIT, number]), AccountOutcome::BrokenLimit.encode());
    }
    assert_eq!([0, 1].map(|id| world.body(id).unwrap().len()), [6, 1]);
}

#[test]
fn a_write_that_would_move_another_citizen_is_named() {
    let mut world = TestWorld::new(&Workshop);
    world.act_together(&[(0, [0, THROW, 1]), (0, [0, THROW, 0])]);
    assert_eq!([0, 1].map(|id| world.area_of(id)), [Some(GOAL), None]);
    assert_eq!(world.body(1).unwrap(), [7]);
    let [fault] = world.faults() else { panic!("{:?}", world.faults()) };
    assert!(fault.cause.contains("moved citizen 1"), "{fault}");
}

#[test]
fn a_settlement_that_panics_is_undone_alone() {
    let mut world = TestWorld::new(&Workshop);
    let outcomes =
        world.act_together(&[(0, [0, SETTLE_AND_PANIC, 1]), (1, [0, SETTLE_AND_PANIC, 0])]);
    assert_eq!(outcomes, [AccountOutcome::SettlementFailed.encode(), vec![]]);
    assert_eq!(world.body(0).unwrap(), [1, SETTLE_AND_PANIC]);
    assert_eq!(world.body(1).unwrap(), [1, SETTLE_AND_PANIC, b's']);
}

/// Page 0 is damaged, and reading any other finds a bug in the engine.
struct Broken(MemoryStorage);

impl Storage for Broken {
    fn record(&self, id: EntityId) -> Option<&[u8]> {
        self.0.record(id)
    }

    fn set_record(&mut self, id: EntityId, record: Vec<u8>) {
        self.0.set_record(id, record);
    }

    fn page_count(&mut self, _: EntityId) -> u32 {
        2
    }

    fn page(&mut self, entity: EntityId, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        assert!(number == 0, "a bug in the engine");
        Err(Damaged(PageName { entity, number, hash: Hash::EMPTY }))
    }

    fn set_page(&mut self, _: EntityId, _: u32, _: Vec<u8>) {}
}

#[test]
fn a_damaged_page_or_a_panic_of_the_engine_is_no_outcome() {
    let (shape, storage) = (WorldParams::derive(1, 1, 1, 0), &mut Broken(MemoryStorage::default()));
    let play = Play::new(&Workshop, Context { tick: 1, ..Context::new(&shape) });
    play.first(storage, 0);
    let (before, key) = (storage.0.clone(), SecretKey::of_founding_citizen(1, 0).public());
    let mut read = |number| {
        let verb = vec![0, UNWRAP_PAGE, number];
        play.apply(storage, &Deed { citizen: 0, key, sequence: 0, expiry: 1, verb }.action())
    };
    assert!(read(0).is_err());
    let panic = catch_unwind(AssertUnwindSafe(|| read(1))).unwrap_err();
    assert_eq!(panic.downcast_ref(), Some(&"a bug in the engine"));
    assert_eq!(storage.0, before);
}

#[test]
fn a_new_entity_is_woken_once_in_its_tick_whether_or_not_anybody_acts() {
    let (mut world, shape) = workshop(2, 2_000);
    let first = shape.first_ids()[1].end;
    world.act(0, &[0x20, SEND_CARAVAN, 10]);
    world.act(1, &[0x20, SEND_CARAVAN, 10]);
    world.pass(8);
    assert!(world.in_area(GOAL).is_empty());
    world.pass(1);
    assert_eq!(world.act(2, &[0, COUNT_ARRIVALS, 0]), [1]);
    assert_eq!(world.in_area(GOAL), [first, first + 1]);
    let had_secret_seeds = [first, first + 1].map(|id| world.body(id).unwrap());
    assert_eq!(had_secret_seeds, [[0], [1]]);
    assert_eq!(world.faults(), []);
}

#[test]
fn a_timer_that_fails_waits_for_the_fixed_rules() {
    let mut world = workshop(1, 2_000).0;
    world.act(0, &[0x20, SEND_CARAVAN, 0]);
    world.pass(2 * WAKE_RETRY_TICKS);
    assert_eq!((world.faults().len(), world.in_area(GOAL).len()), (2, 0));
    world.begin_version(2);
    world.pass(1);
    assert_eq!((world.faults().len(), world.in_area(GOAL).len()), (2, 1));
}

#[test]
fn timers_beyond_their_share_run_later_in_order_and_none_is_lost() {
    let (mut world, shape) = workshop(2, 30_016);
    world.pass(DAWN);
    (0..10).for_each(|_| drop(world.act(0, &[0, NOTHING, 0])));
    let [_, things] = shape.first_ids();
    let delays = Vec::from_iter(things.flat_map(|id| world.body(id).unwrap().split_off(1)));
    assert!(delays.len() == 30_000 && delays.is_sorted());
    let counts = Vec::from_iter(delays.chunk_by(|a, b| a == b).map(<[u8]>::len));
    let cap = TestCommittee::of(4).founding.tick_work as usize;
    assert_eq!(counts[..3], [256, cap / 16, cap / 16]);
}

#[test]
fn migrations_visit_every_entity_once_in_slices_and_in_the_order_of_their_versions() {
    let (mut world, shape) = workshop(2, 2_000);
    let bodies = |world: &TestWorld| {
        Vec::from_iter(shape.first_ids().into_iter().flatten().map(|id| world.body(id).unwrap()))
    };
    world.pass(1);
    world.begin_version(4);
    world.pass(1);
    // The call that failed was charged 32 units.
    assert_eq!(bodies(&world).iter().filter(|body| body.len() == 2).count(), 256 - 32);
    world.pass(30);
    let mut expected = vec![vec![1, 3, 4]; 2_000];
    expected[5] = vec![1, 4];
    assert_eq!((bodies(&world), world.faults().len()), (expected, 1));

    let mut new = workshop(4, 2_000).0;
    new.pass(1);
    assert_eq!(new.body(0).unwrap(), [1]);
}

#[test]
fn the_game_sees_who_signed_and_may_refuse_a_join() {
    let mut world = TestWorld::new(&Workshop);
    assert_eq!([world.join("stranger"), world.join("unlucky")], [None, None]);
    assert_eq!((world.record(16), world.faults().len()), (None, 1));
    assert_eq!(world.join("ada"), Some(16));
    assert_eq!(world.act(16, &[0, TELL_SIGNER, 0]), encode(&(true, TestWorld::key_of("ada"))));
    assert_eq!(world.act_as_guest(16, &[0, TELL_SIGNER, 0])[0], 0);
}

#[test]
fn timers_are_read_back_from_a_disk() {
    let (shape, disk) = (WorldParams::derive(1, 16, 2_000, 0), Arc::new(MemoryDisk::default()));
    let (context, threads) = (Context::new(&shape), Threads::ONE);
    let roots = found(
        &Workshop,
        (context, hollowmere_state::Origin::New),
        Some(disk.clone()),
        &threads,
        |_, _| (),
    )
    .unwrap();
    let mut committee = TestCommittee::new(4, 0, shape, roots);
    let record = FoundingRecord::clone(&committee.founding);
    committee.founding =
        Arc::new(FoundingRecord { game: "workshop".into(), ..record }.check().unwrap());
    let mut header = Header { tick: Tick(DAWN - 1), ..committee.founding.first_header() };
    let mut woken = Vec::new();
    for _ in 0..9 {
        let (store, opened) = Store::open(disk.clone(), &committee.founding, &threads).unwrap();
        let executor = Executor::new(committee.founding.clone(), &Workshop, Threads::ONE);
        let executed = executor.execute(opened.world(), &header, &Inputs::default()).unwrap();
        woken.extend(executed.changed.iter().copied().filter(|&id| id < IDS_MAX));
        header = executed.header;
        store.checkpoint(&executed.world, &committee.certify(header)).unwrap();
        store.close();
    }
    assert_eq!(woken, Vec::from_iter(shape.first_ids()[1].clone()));
}
