//! The engine against one plain loop over the actions, with a game in which the order of turns
//! always shows, and whose hints are as wrong as a test likes.

use hollowmere_game::{
    Applied, Area, Call, Context, Entity, EntityId, Game, Ledger, Reads, Waiting, WorldParams,
};
use hollowmere_governance::amendment::{Amendment, SCHEDULE_ID, Schedule};
use hollowmere_protocol::{Domain, FoundingRecord, Tick, encode, keys::SecretKey};
use hollowmere_state::{Execute, Executor, Play, Threads, World};
use hollowmere_testing::{Deed, MemoryStorage, Random, TestCommittee, replica};
use std::sync::Arc;

const CITIZENS: u32 = 1500;
const THINGS: u32 = 6000;

/// Each call folds some entities into one number, and writes that back to them.
#[derive(Debug)]
struct Tangle;

/// The second byte of a verb. Two bytes of target follow.
const TOUCHES_TARGET: u8 = 1;
const HINTS_TARGET: u8 = 2;
/// Goes on to an entity that depends on all that it has read.
const STRAYS: u8 = 4;
const SETTLES: u8 = 8;
const HINTS_SETTLEMENT: u8 = 16;
const SETTLEMENT_STRAYS: u8 = 32;
/// Waits for its citizen, its target or any entity, in place of one of three things.
const SETTLES_ELSEWHERE: u8 = 64;
/// Panics, overspends, creates an entity, sets a timer or lists an area, by all that it has read.
const DARES: u8 = 128;

/// Version 2 is strict, and migrates.
const AMENDMENT: Amendment = Amendment { version: 2, first_tick: Tick(30), tick_work: 16_000 };

fn version_at(tick: u64) -> u32 {
    1 + u32::from(Tick(tick) >= AMENDMENT.first_tick)
}

fn entity_id(context: &Context, number: u64) -> EntityId {
    let number = (number % u64::from(CITIZENS + THINGS)) as u32;
    number.checked_sub(CITIZENS).map_or(number, |thing| context.world.citizen_slots + thing)
}

fn target(context: &Context, call: &Call) -> EntityId {
    entity_id(context, u16::from_le_bytes([call.verb[2], call.verb[3]]).into())
}

fn has(call: &Call, flag: u8) -> bool {
    call.verb[1] & flag != 0
}

fn stir(ledger: &mut dyn Ledger, id: EntityId, sum: u64) -> u64 {
    let body = ledger.entity(id).unwrap_or_default().body.to_vec();
    let hash = Domain::PAGE.hash_encoded(&(sum, body, ledger.page(id, sum as u32 % 2))).0;
    let (body, area) = (hash.repeat((hash[8] % 8).into()), Area { x: hash[9] % 2, y: 0 });
    match hash[10] % 8 {
        0 => {}
        1 => ledger.set_entity(id, &Entity::default()),
        2 | 3 => {
            // A gap is rare, or no large settlement would end well under strict rules.
            let number = u32::from(hash[11] % 3);
            let may_write = number == 0 || hash[12] < 4 || ledger.page(id, number - 1).is_some();
            ledger.set_page(id, if may_write { number } else { 0 }, body);
        }
        _ => ledger.set_entity(id, &Entity::seen(area, &hash[..(hash[11] % 32).into()], &body)),
    }
    u64::from_le_bytes(hash.as_chunks().0[0])
}

fn dare(context: &Context, ledger: &mut dyn Ledger, sum: u64) -> u64 {
    match (sum >> 32) % 64 {
        // Unlike `panic!`, this prints nothing.
        0..8 => std::panic::resume_unwind(Box::new("a bug")),
        8..12 => (0..2_000).for_each(|_| _ = ledger.entity(entity_id(context, sum))),
        12..16 => return sum ^ u64::from(ledger.create(&Entity::unseen(b"new")).unwrap()),
        16 if sum.is_multiple_of(4) => {
            let ids = ledger.in_area(Area { x: 1, y: 0 }).into_iter();
            return ids.fold(sum, |sum, id| sum.rotate_left(1) ^ u64::from(id));
        }
        _ => ledger.wake(entity_id(context, sum), context.tick + sum % 7),
    }
    sum
}

impl Game for Tangle {
    fn name(&self) -> &'static str {
        "tangle"
    }

    fn version_newest(&self) -> u32 {
        2
    }

    fn strict_since(&self) -> Option<u32> {
        Some(2)
    }

    fn wake(&self, context: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        let sum = stir(ledger, id, context.tick);
        let sum = dare(context, ledger, sum);
        stir(ledger, entity_id(context, sum), sum);
    }

    fn migrates(&self, _: u32) -> bool {
        true
    }

    fn migrate(&self, _: &Context, _: u32, id: EntityId, ledger: &mut dyn Ledger) {
        stir(ledger, id, id.into());
    }

    fn first(&self, _: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        stir(ledger, id, id.into());
    }

    fn join(&self, _: &Context, _: EntityId, _: &str, _: &mut dyn Ledger) -> Vec<u8> {
        Vec::new()
    }

    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied {
        let mut sum = stir(ledger, call.citizen, call.sequence);
        if has(call, TOUCHES_TARGET) {
            sum = stir(ledger, target(context, call), sum);
        }
        if has(call, STRAYS) {
            sum = stir(ledger, entity_id(context, sum), sum);
        }
        if has(call, DARES) {
            sum = dare(context, ledger, sum);
        }
        let settle = has(call, SETTLES).then(|| match has(call, SETTLES_ELSEWHERE) {
            true => {
                [call.citizen, target(context, call), entity_id(context, sum)][(sum % 3) as usize]
            }
            false => context.world.citizen_slots + sum as u32 % 3,
        });
        Applied { outcome: sum.to_le_bytes().into(), has_earned: true, settle }
    }

    fn settle(&self, context: &Context, id: u32, waiting: &mut [Waiting], ledger: &mut dyn Ledger) {
        let mut sum = stir(ledger, id, 0);
        for Waiting { call, outcome, .. } in waiting {
            sum = stir(ledger, call.citizen, sum);
            if has(call, SETTLEMENT_STRAYS) {
                sum = stir(ledger, entity_id(context, sum), sum);
            }
            outcome.extend(sum.to_le_bytes());
        }
        dare(context, ledger, sum);
    }

    fn reads(&self, context: &Context, call: &Call) -> Reads {
        let entity = has(call, HINTS_TARGET).then(|| target(context, call));
        Reads { entity, page: entity.map(|id| (id << (id % 20), id % 5)), is_contended: false }
    }

    fn may_settle(&self, _: &Context, call: &Call) -> bool {
        has(call, HINTS_SETTLEMENT)
    }
}

/// Each tick has its own odds of each thing that a verb can do: never, rarely or often.
fn verbs(random: &mut Random) -> impl FnMut() -> Vec<u8> + use<> {
    let mut random = Random(random.below(u32::MAX).into());
    let mut pick = |choices: [u32; 4]| choices[random.below(4) as usize];
    let [targets, settles] = [[0, 200, 400, 1000], [0, 20, 100, 900]].map(&mut pick);
    let [strays, settlement_strays, bad_target, bad_settlement, elsewhere, dares] =
        [[0, 0, 5, 200]; 6].map(&mut pick);
    let (target_count, only_hinted_stray) =
        (pick([3, 300, CITIZENS, CITIZENS + THINGS]), pick([0, 0, 1, 1]));
    move || {
        let mut flag = |per_mille, flags| if random.below(1000) < per_mille { flags } else { 0 };
        let honest = flag(targets, TOUCHES_TARGET | HINTS_TARGET)
            | flag(settles, SETTLES | HINTS_SETTLEMENT);
        let lies = flag(bad_target, HINTS_TARGET) | flag(bad_settlement, HINTS_SETTLEMENT);
        let strays = if honest == 0 && only_hinted_stray == 1 { 0 } else { strays };
        let flags = honest ^ lies
            | flag(strays, STRAYS)
            | flag(settlement_strays, SETTLEMENT_STRAYS)
            | flag(dares, DARES)
            | flag(elsewhere, SETTLES_ELSEWHERE);
        [[0x60, flags], (random.below(target_count) as u16).to_le_bytes()].concat()
    }
}

fn compare(seed: u64, thread_count: usize) {
    let params = WorldParams::derive(seed, CITIZENS, CITIZENS + THINGS, 0);
    let (mut random, threads) = (Random(seed), Threads::new(thread_count));
    let mut world = World::first(&Tangle, Context::new(&params), &threads);
    let mut record =
        FoundingRecord::clone(&TestCommittee::new(4, 0, params, world.roots()).founding);
    record.game = Tangle.name().into();
    let founding = Arc::new(record.check().unwrap());
    let executor = Executor::new(founding.clone(), &Tangle, threads);
    let schedule = Schedule { version_before: 1, amendment: AMENDMENT, tick_work_before: 0 };
    let schedule = encode(&(0xff_u8, schedule));
    world = world.with_record(SCHEDULE_ID, schedule.clone());
    let keys =
        Vec::from_iter((0..CITIZENS).map(|id| SecretKey::of_founding_citizen(seed, id).public()));

    let (mut header, mut plain) = (founding.first_header(), MemoryStorage::default());
    let play = |tick| Play::new(&Tangle, founding.context(version_at(tick), Tick(tick)));
    params.first_ids().into_iter().flatten().for_each(|id| play(0).first(&mut plain, id));
    plain.records.insert(SCHEDULE_ID, schedule);
    for tick in 1..=66 {
        let count = if tick % 11 == 0 { 0 } else { 500 + random.below(1000) };
        let mut verb = verbs(&mut random);
        let deeds = (0..count).map(|_| {
            let (citizen, sequence) =
                (random.below(CITIZENS), 4 * tick + u64::from(random.below(4)));
            Deed { citizen, key: keys[citizen as usize], sequence, expiry: tick, verb: verb() }
        });
        let inputs = replica::inputs(deeds);
        let executed = executor.execute(&world, &header, &inputs).unwrap();
        let story = format!("seed {seed}, {thread_count} threads, tick {tick}");
        assert!(count == 0 || 2 * executed.receipts.iter().len() > inputs.len(), "{story}");
        assert!(
            replica::serial_agrees(&mut plain, (play(tick), &founding), &inputs, &executed),
            "{story}"
        );
        assert_eq!(replica::roots_from_nothing(&plain, tick), executed.world.roots(), "{story}");
        (world, header) = (executed.world, executed.header);
    }
}

#[test]
fn any_threads_and_any_hints_give_the_result_of_one_plain_loop() {
    for (seed, thread_count) in (0..).zip([1, 2, 3, 8]) {
        compare(seed, thread_count);
    }
}

#[test]
#[ignore = "takes minutes"]
fn so_do_many_more_worlds() {
    (4..200).for_each(|seed| compare(seed, 1 + seed as usize % 4));
}
