//! The stock program runs another game, all of whose verbs are bugs, from its founding module alone.

#[path = "../../../guest/examples/hostile/verbs.rs"]
mod verbs;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::join_all;
use hollowmere::remote::Remotes;
use hollowmere_client::{Event, Fate, Player, now_ms};
use hollowmere_protocol::{
    Action, Tick,
    account::{AccountOutcome, AccountVerb},
    encode,
    keys::SecretKey,
};
use rustix::process::Signal;
use verbs::*;

use crate::{
    founded_with, founding_of,
    guide::{Person, patiently, step, until},
    modules::{REPLAYED, hostile, passes},
    players, signs_on, start,
};

const BUGS: [u8; 15] = [
    STATIC_COUNTER,
    ENDLESS_LOOP,
    RECURSION,
    HUGE_ALLOCATION,
    PANICKING_DESTRUCTOR,
    LEAKED_ADDRESS,
    UNWRITTEN_MEMORY,
    NAN_BITS,
    ENDLESS_READS,
    GROWTH,
    ENDLESS_TIMER,
    ENDLESS_SETTLEMENT,
    GROWING_SETTLEMENT,
    ENDLESS_HINT,
    WHOLE_LEDGER,
];
const DEAREST: u8 = 0xc0;
const TICKS: usize = 25;

/// Triggers the bug in every tick. Returns its outcomes, and how long after its boundary the slowest tick came.
async fn provoke(mut player: Player, bug: u8) -> (BTreeSet<Vec<u8>>, u64) {
    players::outcome_of(&mut player, AccountVerb::Join { name: "tester".into() }.encode()).await;
    let founding = player.client().founding().clone();
    let (mut outcomes, mut sent, mut slowest_ms) = (Vec::new(), 0, 0);
    while outcomes.len() < TICKS {
        match player.next().await {
            Event::Tick(seen) if sent < TICKS => {
                let age_ms = now_ms().saturating_sub(founding.boundary_ms(seen.tick()));
                slowest_ms = slowest_ms.max(if outcomes.is_empty() { 0 } else { age_ms });
                if player.client().waiting() < 4 {
                    player.act(vec![bug | DEAREST]).unwrap();
                    sent += 1;
                }
            }
            Event::Settled { fate: Fate::Applied { outcome, .. }, .. } => {
                outcomes.push(outcome.to_vec());
            }
            Event::Settled { fate, .. } => panic!("bug {bug} ended as {fate:?}"),
            _ => {}
        }
    }
    (outcomes.into_iter().collect(), slowest_ms)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_bug_of_a_hostile_module_has_one_hash_and_nobody_needs_its_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, hostile()).unwrap();
    let module = format!("--module {} --game-params 'a b' --out", file.path().display());
    let (home, mut operators) = founded_with(&step("assemble").replace("--out", &module)).await;
    let wrong = module.replace("'a b'", "wrong");
    operators[0].is_refused(&step("assemble").replace("--out", &wrong), "those are wrong").await;
    drop(file);
    operators[0].run("rm -r ../shared/draft.json ../*/data/state/modules").await;
    start(&mut operators, "exec hollowmere witness --execute-twice").await;
    let mut follower = Person::new(home.path(), "follower");
    follower.set("URL", &operators[1].url);
    follower.start(step("follow"));

    let urls: Arc<[String]> = operators.iter().map(|it| it.url.clone()).collect();
    let founding = founding_of(&operators[0]);
    let bugs = BUGS.repeat(4);
    let play = |(&bug, citizen)| provoke(players::newcomer(&founding, &urls, citizen), bug);
    let results = patiently("the players", join_all(bugs.iter().zip(0..).map(play))).await;
    println!("the slowest tick took {} ms", results.iter().map(|it| it.1).max().unwrap());
    let mut outcomes = BTreeMap::<u8, BTreeSet<_>>::new();
    for (&bug, (seen, _)) in bugs.iter().zip(results) {
        outcomes.entry(bug).or_default().extend(seen);
    }
    let number = |number: u32| [&[0][..], &number.to_le_bytes()].concat();
    for (bug, expected) in [
        (STATIC_COUNTER, number(0)),
        (UNWRITTEN_MEMORY, number(0)),
        (NAN_BITS, number(0x7fc0_0000)),
        (ENDLESS_HINT, number(0)),
        (ENDLESS_TIMER, number(0)),
        (ENDLESS_LOOP, AccountOutcome::OverBudget.encode()),
        (ENDLESS_READS, AccountOutcome::OverBudget.encode()),
        (HUGE_ALLOCATION, AccountOutcome::OverBudget.encode()),
        (RECURSION, AccountOutcome::RulesPanicked.encode()),
        (PANICKING_DESTRUCTOR, AccountOutcome::RulesPanicked.encode()),
        (ENDLESS_SETTLEMENT, AccountOutcome::SettlementFailed.encode()),
    ] {
        assert_eq!(outcomes[&bug], BTreeSet::from([expected]), "bug {bug}");
    }
    assert_eq!(outcomes[&LEAKED_ADDRESS].len(), 1);

    let last = operators[0].newest_tick().await;
    for node in operators.iter().chain([&follower]) {
        passes(node, last).await;
        let log = node.log();
        let complaints = ["diverge", "not deterministic", "ERROR"];
        assert_eq!(complaints.iter().find(|&it| log.contains(it)), None);
    }
    let status = async || operators[0].attempt("hollowmere status").await.ok();
    until("the upload", async || status().await.filter(|it| !it.contains("in history"))).await;
    assert!(follower.run(step("replay")).await.contains(REPLAYED));

    // With no state anywhere, the witnesses find the module in their own history.
    follower.stop(Signal::TERM).await;
    join_all(operators.iter_mut().map(|it| it.stop(Signal::TERM))).await;
    operators[0].run("rm -r ../*/data/state").await;
    assert!(operators[0].run("hollowmere replay --from data/log").await.contains(REPLAYED));
    operators.iter_mut().for_each(|operator| operator.start(step("run")));
    join_all(operators.iter().map(signs_on)).await;
    assert!(operators.iter().any(|it| it.log().contains("making the first one")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_ticks_of_each_costly_bug_have_one_hash_and_halt_nothing() {
    const CAP: u32 = 12_000;
    /// Each sends its allowance of four actions, which cost 7 units each.
    const CITIZENS: u32 = CAP / 28;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, hostile()).unwrap();
    let module = file.path().display();
    let flags = format!("--module {module} --tick-work {CAP} --bot-citizens {CITIZENS} --out");
    let (_home, mut operators) = founded_with(&step("assemble").replace("--out", &flags)).await;
    let open = "echo 'messages_per_address_per_s = 60000' >> hollowmere.toml";
    join_all(operators.iter().map(|operator| operator.run(open))).await;
    start(&mut operators, step("run")).await;

    let (ada, founding) = (&operators[0], founding_of(&operators[0]));
    let doors = Remotes::new(operators.iter().map(|operator| operator.url.clone())).unwrap();
    let key = |citizen| (citizen, SecretKey::of_founding_citizen(founding.world.seed, citizen));
    let keys = Vec::from_iter((0..CITIZENS).map(key));
    let costly = [
        ENDLESS_LOOP,
        RECURSION,
        GROWTH,
        ENDLESS_READS,
        ENDLESS_SETTLEMENT,
        ENDLESS_HINT,
        ENDLESS_TIMER,
    ];
    let first = ada.newest_tick().await;
    for (round, bug) in (0..).zip(costly.into_iter().flat_map(|bug| [bug; 4])) {
        let expiry = Tick(ada.newest_tick().await + 50);
        let sign = |(citizen, key): &(u32, SecretKey), place: u64| {
            let verb = vec![bug | DEAREST].into();
            Action::sign(&founding, key, *citizen, 4 * round + place, expiry, verb)
        };
        let batches = keys.chunks(27).enumerate().map(|(at, keys)| {
            let batch = keys.iter().flat_map(|it| (0..4).map(|place| sign(it, place)));
            doors.post(at % 4, "actions", encode(&Vec::from_iter(batch)).into())
        });
        join_all(batches).await;
        passes(ada, first + round).await;
    }
    join_all(operators.iter().map(signs_on)).await;

    let stages = ada.admin("/status").await.unwrap().1["stages"].take();
    let flooded = stages.as_array().unwrap().iter().rev().take(31);
    println!("ticks took {:?} ms", Vec::from_iter(flooded.map(|it| it["saved"].to_string())));
    assert!(operators.iter().all(|it| !it.log().contains("diverge")));
    let replayed = ada.run(step("replay")).await;
    let (_, rest) = replayed.split_once("ticks with ").unwrap();
    let action_count: u32 = rest.split(' ').next().unwrap().parse().unwrap();
    assert!(replayed.contains(REPLAYED) && action_count > 8 * CITIZENS);
}
