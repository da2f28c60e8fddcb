//! What the ticks that a witness keeps hold in records, when players make theirs large.

use super::execution::Execution;
use crate::{Recent, SavedTick, Stages};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{
    account::{Account, AccountVerb},
    keys::PublicKey,
};
use hollowmere_rules::{Tile, Verb};
use hollowmere_state::{Execute, Executed};
use hollowmere_testing::{Deed, Town, first_world, replica};
use std::{sync::Arc, time::Duration};

/// Each citizen stands for so many.
const SCALE: usize = 100;
/// The brake acts only after so many ticks.
const LAG_TICKS: usize = 3;
/// Every tick executes in this time, so that only the records hold the cap down.
const QUICK: Duration = Duration::from_millis(10);

/// One tick, in which the first `count` citizens act. Also returns the bytes of all changed records.
fn act(town: &mut Town, count: u32, verb: Vec<u8>) -> (Executed, usize) {
    act_as(town, 0..count, verb)
}

fn act_as(town: &mut Town, ids: impl Iterator<Item = u32>, verb: Vec<u8>) -> (Executed, usize) {
    let tick = town.header.tick.0 + 1;
    let deeds = ids.map(|citizen| {
        let keys = Account::of_record(&town.world.record(citizen).unwrap()).unwrap().keys;
        let key = keys.iter().rfind(|key| key.owner).unwrap().public;
        Deed { citizen, key, sequence: tick, expiry: tick, verb: verb.clone() }
    });
    let done = town.executor.execute(&town.world, &town.header, &replica::inputs(deeds)).unwrap();
    (town.world, town.header) = (done.world.clone(), done.header);
    let bytes = done.changed.iter().map(|&id| done.world.record(id).unwrap().len()).sum();
    (done, bytes)
}

/// Citizens who were each given so many more keys fill every tick with walks, but for a pause in
/// which the brake lets go. Returns the most megabytes of records kept, and the lowest cap
/// after a tick of walks. The pause itself halves the cap, whatever the records.
fn walk(key_count: u8) -> (usize, u32) {
    walk_after(key_count, None, u32::MAX)
}

fn walk_after(key_count: u8, first: Option<Verb>, walkers_max: u32) -> (usize, u32) {
    let params = Town::params(2000, 4);
    let mut town = Town::new(4, &params, first_world(&params));
    let founding = town.committee.founding.clone();
    let mut execution =
        Execution::new(founding.clone(), town.world.clone(), town.certified(), Instant::default());
    for n in 1..=key_count {
        let key = PublicKey([n; 32]);
        let add = AccountVerb::AddKey { key, owner: false };
        let verb = if n < 8 { add } else { AccountVerb::ReplaceKey { key } };
        act(&mut town, founding.tick_work / SCALE as u32, verb.encode());
    }
    if let Some(verb) = first {
        act(&mut town, founding.tick_work / SCALE as u32, verb.encode());
    }

    let (mut recent, mut sizes, mut mb_most) = (Recent::default(), Vec::new(), 0);
    let mut caps = vec![founding.tick_work; LAG_TICKS];
    let mut cap_least = u32::MAX;
    for tick in 0..80 {
        let cap = caps[tick].max(*founding.tick_work_range().start());
        let walkers =
            if (30..50).contains(&tick) { 0 } else { cap.min(walkers_max) / SCALE as u32 };
        let (done, bytes) =
            act(&mut town, walkers, Verb::Move { to: Tile { x: 0, y: 0 } }.encode());
        assert_eq!(done.work, walkers as usize);
        let (work, record_bytes) = (SCALE * done.work, SCALE * done.record_bytes);
        recent.push(Arc::new(SavedTick {
            certified: town.certified(),
            world: town.world.clone(),
            executed: Some(Arc::new(Executed { work, record_bytes, ..done })),
            stages: Stages::default(),
        }));
        execution.brake.handle_executed(work, QUICK);
        caps.push(execution.cap_wanted(&recent.ticks));
        if walkers > 0 {
            cap_least = cap_least.min(caps[tick + LAG_TICKS]);
        }
        sizes.push(bytes);
        let kept: usize = sizes.iter().rev().take(recent.ticks.len()).sum();
        mb_most = mb_most.max(SCALE * kept / 1_000_000);
    }
    (mb_most, cap_least)
}

/// A witness keeps seven worlds if it can, and the threat model allows full ticks 0.9 GB in all.
#[test]
fn seven_full_ticks_of_walks_keep_under_900_mb_of_records_whatever_keys_the_walkers_hold() {
    for key_count in [3, 7, 11, 15] {
        let (mb, _) = walk(key_count);
        assert!(mb < 900, "with {key_count} more keys each, full ticks keep {mb} MB of records");
    }
}

#[test]
fn full_ticks_keep_under_900_mb_although_the_walkers_have_also_made_long_speeches() {
    let (mb, _) = walk_after(15, Some(Verb::Say { text: "t".repeat(100) }), u32::MAX);
    assert!(mb < 900, "full ticks keep {mb} MB of records");
}

/// The lighter ticks are as heavy as they can be without a brake, which then comes too late.
#[test]
fn nor_do_the_largest_records_keep_more_after_ticks_that_no_brake_acts_on() {
    let params = Town::params(2000, 4);
    let mut town = Town::new(4, &params, first_world(&params));
    let (done, _) = act(&mut town, 0, Vec::new());
    let (mut recent, work) = (Recent::default(), town.committee.founding.tick_work as usize);
    let mut kept_after = |bytes_per_work: usize| {
        let record_bytes = work * bytes_per_work;
        recent.push(Arc::new(SavedTick {
            certified: town.certified(),
            world: town.world.clone(),
            executed: Some(Arc::new(Executed { work, record_bytes, ..done.clone() })),
            stages: Stages::default(),
        }));
        let kept = recent.ticks.iter().filter_map(|it| Some(it.executed.as_ref()?.record_bytes));
        let mb = kept.sum::<usize>() / 1_000_000;
        assert!(mb < 900, "full ticks keep {mb} MB of records");
        recent.ticks.len()
    };
    assert_eq!([600; 8].map(&mut kept_after)[7], 7);
    assert_eq!([2_200; 5].map(&mut kept_after), [7, 6, 3, 3, 3]);
    assert_eq!([600; 8].map(&mut kept_after)[7], 7);
}

/// Known issue H14. The store holds the last checkpoint's world until the next is written, as this
/// test does. All 400,000 citizens have many keys and walk in turn, as quickly as the brake lets them.
#[test]
#[should_panic(expected = "MB of replaced records")]
fn the_last_checkpoint_and_the_kept_ticks_together_keep_under_900_mb() {
    const CITIZENS: u32 = 400_000 / SCALE as u32;
    let params = Town::params(CITIZENS, 4);
    let mut town = Town::new(4, &params, first_world(&params));
    let founding = town.committee.founding.clone();
    let mut execution =
        Execution::new(founding.clone(), town.world.clone(), town.certified(), Instant::default());
    for n in 1..=15 {
        let key = PublicKey([n; 32]);
        let add = AccountVerb::AddKey { key, owner: false };
        let verb = if n < 8 { add } else { AccountVerb::ReplaceKey { key } };
        act(&mut town, CITIZENS, verb.encode());
    }

    let (checkpoint, mut recent) = (town.world.clone(), Recent::default());
    let (mut caps, mut walkers) = (vec![founding.tick_work; LAG_TICKS], (0..CITIZENS).cycle());
    for tick in 0..10 {
        let count = caps[tick].max(*founding.tick_work_range().start()) as usize / SCALE;
        let walk = Verb::Move { to: Tile { x: 0, y: 0 } }.encode();
        let (done, _) = act_as(&mut town, walkers.by_ref().take(count), walk);
        let (work, record_bytes) = (SCALE * done.work, SCALE * done.record_bytes);
        recent.push(Arc::new(SavedTick {
            certified: town.certified(),
            world: town.world.clone(),
            executed: Some(Arc::new(Executed { work, record_bytes, ..done })),
            stages: Stages::default(),
        }));
        execution.brake.handle_executed(work, QUICK);
        caps.push(execution.cap_wanted(&recent.ticks));
        let worlds = [&checkpoint].into_iter().chain(recent.ticks.iter().map(|it| &it.world));
        let replaced = worlds.clone().zip(worlds.skip(1)).flat_map(|(old, new)| {
            let records = (0..CITIZENS).map(|id| (old.record(id), new.record(id)));
            records.filter(|(old, new)| old != new).map(|(old, _)| old.unwrap().len())
        });
        let mb = SCALE * replaced.sum::<usize>() / 1_000_000;
        assert!(mb < 900, "{mb} MB of replaced records are kept after {} ticks", tick + 1);
    }
}

#[test]
fn usual_accounts_do_not_lower_the_cap() {
    assert_eq!([0, 2].map(|key_count| walk(key_count).1), [104_000; 2]);
}

/// Known issue H14. The brake takes the rest of a tick to be as heavy as their part of it.
#[test]
#[should_panic(expected = "hold the cap at")]
fn large_accounts_that_fill_a_third_of_each_tick_leave_most_of_the_cap() {
    let (mb, cap) = walk_after(15, None, 34_000);
    assert!(cap > 104_000 * 2 / 3, "they keep {mb} MB, and hold the cap at {cap}");
}
