//! A committed history must give the committed hashes, however it is run. `.ci/other-builds` runs
//! these tests again unoptimised, under a false clock and on other processors.
//!
//! The history has every verb, outcome, failure and refusal, ticks that are empty and ticks that are
//! large enough for threads, and an amendment to version 2. A change to the rules that moves a hash
//! needs a new rules version. `UPDATE_VECTORS=1` writes the history only if someone has deleted it,
//! which CONTRIBUTING.md forbids.

use hollowmere_governance::amendment::{self, Amendment};
use hollowmere_protocol::{
    Action, Area, Domain, Founding, Inputs, Receipts, Tick, WorldParams,
    account::{AccountOutcome, admit},
    api::Reason,
    decode, encode,
    keys::Signature,
};
use hollowmere_rules::{Outcome, Params, Recipe};
use hollowmere_state::{Executed, Storage, World};
use hollowmere_testing::{
    Deed, MemoryStorage, Mob, TestCommittee,
    replica::{self, Replica, Setup},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
};

const PLAIN: Setup = Setup::PLAIN;
const RELOADED: Setup = Setup { reload_ticks: Some(1), ..PLAIN };
/// The game's 20, and the engine's 7.
const FAILURE_COUNT: usize = 27;
/// The game's 18, and the tag of the engine's.
const OUTCOME_COUNT: usize = 19;
const AMENDMENT: Amendment = Amendment { version: 2, first_tick: Tick(70), tick_work: 0 };

struct History {
    committee: Arc<TestCommittee>,
    params: Params,
    ticks: Vec<Inputs>,
    hashes: Vec<String>,
}

static HISTORY: LazyLock<History> = LazyLock::new(|| {
    if env::var_os("UPDATE_VECTORS").is_some() && !path("state-hashes.txt").exists() {
        fs::create_dir_all(path("")).unwrap();
        write_history();
    }
    let founding = Founding::from_json(&fs::read(path("founding.json")).unwrap()).unwrap();
    let keys = TestCommittee::new(4, 0, founding.world, founding.first_state).keys;
    let ticks: Vec<Vec<Deed>> = decode(&fs::read(path("actions.bin")).unwrap()).unwrap();
    let hashes = fs::read_to_string(path("state-hashes.txt")).unwrap();
    History {
        params: Params(founding.world),
        committee: Arc::new(TestCommittee { founding: Arc::new(founding), keys }),
        ticks: ticks.into_iter().map(replica::inputs).collect(),
        hashes: hashes.lines().map(str::to_owned).collect(),
    }
});

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/history").join(name)
}

/// Some failures are rare, so it takes the first mob that meets them all.
fn write_history() {
    let seed = (1..200).find(|&seed| write_history_of(seed) == (OUTCOME_COUNT, FAILURE_COUNT));
    assert!(seed.is_some(), "no mob meets every failure");
}

/// Returns how many kinds of outcome and of failure it has.
fn write_history_of(seed: u64) -> (usize, usize) {
    let params = WorldParams::derive(11, 240, 1700, 2);
    let committee = replica::committee(&params, 1);
    let (mut replica, mut mob) =
        (Replica::new(committee.clone(), PLAIN), Mob::new(&params, seed, 40));
    let (mut ticks, mut hashes, mut failures) = (Vec::new(), String::new(), BTreeSet::new());
    let mut outcomes = BTreeSet::new();
    for tick in 1..=130 {
        let count = match tick {
            2 | 69 | 71 | 125 => 700,
            30..=40 => 0,
            _ => 50,
        };
        let mut deeds = mob.deeds(tick, count, |id| replica.world.record(id));
        for (witness, card) in (0..).zip(&committee.founding.witnesses).filter(|_| tick == 50) {
            let (citizen, key) = (amendment::voter_id(witness), card.ed25519);
            deeds.push(Deed { citizen, key, sequence: 0, expiry: tick, verb: AMENDMENT.verb() });
        }
        let Executed { header, receipts, .. } = replica.advance(&replica::inputs(deeds.clone()));
        for (_, receipt) in receipts.iter().filter(|&(id, _)| !amendment::is_reserved(id)) {
            outcomes.insert(receipt.outcome[0]);
            if is_failure(&receipt.outcome) {
                failures.insert(receipt.outcome.clone());
            }
        }
        hashes += &format!("{}\n", header.state_hash());
        ticks.push(deeds);
    }
    fs::write(path("founding.json"), committee.founding.to_json()).unwrap();
    fs::write(path("actions.bin"), encode(&ticks)).unwrap();
    fs::write(path("state-hashes.txt"), hashes).unwrap();
    (outcomes.len(), failures.len())
}

/// Replays the history, compares every hash, and shows each tick to `look` with its parent.
fn replay(setup: Setup, mut look: impl FnMut(&World, &Inputs, &Executed)) {
    let mut replica = Replica::new(HISTORY.committee.clone(), setup);
    assert_eq!(replica.world.roots(), HISTORY.committee.founding.first_state);
    assert_eq!((HISTORY.ticks.len(), HISTORY.hashes.len()), (130, 130));
    for (inputs, hash) in HISTORY.ticks.iter().zip(&HISTORY.hashes) {
        let parent = replica.world.clone();
        let executed = replica.advance(inputs);
        let header = executed.header;
        assert_eq!(header.state_hash().to_string(), *hash, "tick {}, {setup:?}", header.tick);
        look(&parent, inputs, &executed);
    }
}

fn is_failure(outcome: &[u8]) -> bool {
    matches!(Outcome::decode(outcome), Some(Outcome::Failed(_)))
        || AccountOutcome::decode(outcome).is_some_and(|it| it != AccountOutcome::KeysChanged)
}

fn check(setup: Setup) {
    replay(setup, |_, _, _| ());
}

fn outcome_of<'a>(action: &Action, executed: &'a Executed) -> Option<&'a [u8]> {
    let mut receipts = executed.receipts.of(action.citizen).iter();
    receipts.find(|receipt| receipt.action == action.id()).map(|receipt| &receipt.outcome[..])
}

#[test]
fn the_history_has_every_verb_outcome_and_failure() {
    let [mut verbs, mut outcomes, mut failures] = <[BTreeSet<Vec<u8>>; 3]>::default();
    let (mut cloaks_woven, mut ties) = (0, 0);
    replay(PLAIN, |_, inputs, executed| {
        for action in inputs.iter().filter(|action| !amendment::is_reserved(action.citizen)) {
            let Some(outcome) = outcome_of(action, executed) else { continue };
            outcomes.insert(outcome[..1].to_vec());
            match is_failure(outcome) {
                true => failures.insert(outcome.to_vec()),
                false => verbs.insert(action.verb[..1].to_vec()),
            };
            let outcome = Outcome::decode(outcome);
            let is_woven =
                matches!(outcome, Some(Outcome::Crafted { recipe: Recipe::WovenCloak, .. }));
            cloaks_woven += usize::from(is_woven);
        }
        let number = |action: &Action| (action.citizen, action.key, action.sequence);
        ties += inputs.windows(2).filter(|pair| number(&pair[0]) == number(&pair[1])).count();
    });
    assert_eq!(
        [verbs, outcomes, failures].map(|seen| seen.len()),
        [21, OUTCOME_COUNT, FAILURE_COUNT]
    );
    assert!(cloaks_woven > 0 && ties > 10);
}

#[test]
fn any_number_of_threads_gives_the_same_hashes() {
    for threads in [1, 2, 3, 16] {
        check(Setup { threads, ..PLAIN });
    }
}

#[test]
fn cold_and_warm_caches_give_the_same_hashes() {
    for (reload_ticks, prefetch) in [(Some(1000), false), (Some(1000), true), (Some(7), true)] {
        check(Setup { threads: 2, reload_ticks, prefetch, rehearse: false });
    }
}

#[test]
fn saving_and_reloading_at_every_tick_gives_the_same_hashes() {
    check(RELOADED);
}

#[test]
fn ticks_that_were_executed_and_undone_leave_no_trace() {
    check(Setup { threads: 2, reload_ticks: Some(20), prefetch: true, rehearse: true });
}

#[test]
fn reading_and_proving_everything_leaves_no_trace() {
    replay(Setup { reload_ticks: Some(20), ..PLAIN }, |_, _, Executed { world, header, .. }| {
        let contents = replica::contents(world, &HISTORY.params);
        for &id in contents.records.keys().step_by(50) {
            world.prove_entity(id).verify(id, header).unwrap();
        }
        world.prove_scenes(&Area { x: 1, y: 1 }.surroundings(HISTORY.params.areas_per_side));
    });
}

#[test]
fn the_order_and_number_of_arrivals_do_not_matter() {
    for inputs in &HISTORY.ticks {
        // A signer can make many signatures for one action, and lanes can bring them in any order.
        let twin = |action: &Action| Action { signature: Signature([1; 64]), ..action.clone() };
        let mut arrivals: Vec<_> =
            inputs.iter().flat_map(|a| [twin(a), a.clone(), a.clone()]).collect();
        arrivals.sort_by_cached_key(|action| Domain::named("shuffle").hash_encoded(action));
        assert_eq!(Inputs::new(arrivals), *inputs);
    }
}

#[test]
fn an_action_sent_again_after_a_restart_gets_no_second_receipt() {
    let (mut has_failed, mut failures_resent) = (BTreeMap::new(), 0);
    replay(RELOADED, |_, inputs, executed| {
        let is_resent = |action: &&Action| has_failed.get(&action.id()) == Some(&true);
        failures_resent += inputs.iter().filter(is_resent).count();
        for (_, receipt) in executed.receipts.iter() {
            assert_eq!(has_failed.insert(receipt.action, is_failure(&receipt.outcome)), None);
        }
    });
    assert!(failures_resent > 50);
}

#[test]
fn the_reason_for_a_failure_is_under_the_hash() {
    let mut failures = 0;
    replay(PLAIN, |_, _, executed| {
        let mut receipts: Vec<_> =
            executed.receipts.iter().map(|(id, r)| (id, r.clone())).collect();
        assert_eq!(Receipts::new(receipts.clone()).root(), executed.header.receipts);
        if let Some((_, failed)) = receipts.iter_mut().find(|(_, it)| it.outcome[0] == 0) {
            failed.outcome = vec![0, failed.outcome[1] ^ 1].into();
            assert_ne!(Receipts::new(receipts).root(), executed.header.receipts);
            failures += 1;
        }
    });
    assert!(failures > 100);
}

#[test]
fn every_tick_conserves_goods_and_an_empty_one_changes_no_entity() {
    replay(PLAIN, |parent, inputs, executed| {
        replica::audit(parent, executed).unwrap();
        assert!(!inputs.is_empty() || parent.roots().entities == executed.header.entities);
    });
}

/// A second executor in a dozen lines, which shares only the playing of one action and the hash functions.
#[test]
fn a_plain_executor_that_rebuilds_its_roots_from_nothing_agrees() {
    let params = HISTORY.params;
    let first = Replica::new(HISTORY.committee.clone(), PLAIN).world;
    let mut ledger: MemoryStorage = replica::contents(&first, &params);
    let mut refusals = BTreeSet::new();
    replay(Setup { threads: 4, ..PLAIN }, |_, inputs, executed| {
        let tick = executed.header.tick;
        let version = if tick < AMENDMENT.first_tick { 1 } else { 2 };
        let mut rules = hollowmere_testing::play(&params, version, tick.0);
        rules.context.seed = inputs.chance(executed.header.world, tick).0;
        let order = Vec::from_iter(
            replica::in_turn(inputs, &executed.header).into_iter().map(|at| &inputs[at]),
        );
        let mut results = Vec::new();
        for &action in &order {
            let advice = admit(&params, 0, ledger.record(action.citizen), action, tick);
            let outcome = rules.apply(&mut ledger, action).unwrap();
            assert_eq!(outcome.is_some(), advice.is_ok(), "no action is dropped without a reason");
            // A bad join is told apart from any other action by a stranger's key.
            let is_bad_join = |reason| reason == Reason::Unauthorised && action.is_join();
            refusals.extend(advice.err().map(|reason| (reason, is_bad_join(reason))));
            results.push(outcome);
        }
        rules
            .settle(&mut ledger, order.iter().map(|it| &it.body).enumerate(), &mut results)
            .unwrap();
        for (action, applied) in order.iter().zip(&results) {
            assert_eq!(applied.as_ref().map(|it| &it.outcome[..]), outcome_of(action, executed));
        }
        // Votes are not the game's, and have tests of their own.
        for &id in executed.changed.iter().filter(|&&id| amendment::is_reserved(id)) {
            ledger.set_record(id, executed.world.record(id).unwrap());
        }
        assert_eq!(
            replica::roots_from_nothing(&ledger, tick.0),
            executed.world.roots(),
            "tick {tick}"
        );
    });
    assert_eq!(refusals.len(), 7, "the history has all seven refusals");
}

#[test]
fn one_wrong_bit_shows_in_the_next_hash() {
    let mut replica = Replica::new(HISTORY.committee.clone(), PLAIN);
    let id = HISTORY.params.things().end - 1;
    let mut record = replica.world.record(id).unwrap();
    *record.last_mut().unwrap() ^= 1;
    replica.world = replica.world.with_record(id, record);
    assert_ne!(
        replica.advance(&HISTORY.ticks[0]).header.state_hash().to_string(),
        HISTORY.hashes[0]
    );
}
