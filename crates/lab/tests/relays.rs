//! Players and spectators behind relays that die, pause, lie, drop and stall, in simulated time.

use std::collections::BTreeSet;

use hollowmere_lab::{
    bots::record::What,
    check::{Promise, Report},
    sim::{self, FIRST_WITH_RELAYS, Judged, Played},
    workload::Workload,
};
use rayon::prelude::*;

/// The first relay of witness 1.
const HIT: u16 = 5;

fn play(relays: u32, faults: &str) -> Played {
    play_at(20, relays, faults)
}

fn play_at(round_trip_ms: u32, relays: u32, faults: &str) -> Played {
    let workload: Workload = format!(
        "name = 'relays'
        seed = 9
        world = {{ witnesses = 4, citizens = 800, entities = 3000, state_mb = 1, relays = {relays} }}
        network = {{ round_trip_ms = 200, jitter_ms = 10, relay_round_trip_ms = {round_trip_ms} }}
        simulator = {{ sharing_nothing = 0, ends_in_blackout = false }}
        [[phase]]
        for_s = 6
        online = 120
        spectators = 40
        actions_per_s = 90
        mix = {{ move = 55, gather = 12, attack = 12, say = 6, stash = 3 }}
        place_skew = 0.8
        churn_per_s = 2
        [[phase]]
        for_s = 10
        [[phase]]
        for_s = 14
        {faults}"
    )
    .parse()
    .unwrap();
    sim::play(&workload, workload.simulator).unwrap()
}

fn hit(harm: &str) -> Played {
    play(2, &format!("[[fault]]\nat_s = 7\nfor_s = 8\nwho = {{ ids = [1] }}\n{harm}"))
}

fn judge(played: &Played) -> Report {
    let Judged { report, failures, .. } = sim::judge(played).unwrap();
    assert!(failures.is_empty(), "{failures:?}\n{report}");
    report
}

#[test]
fn a_relay_adds_little_more_than_its_round_trip_and_no_bot_reaches_a_witness() {
    let [direct, relayed] = [0, 1].map(|relays| play(relays, ""));
    let dialled = relayed.bots.iter().filter(|it| it.what == What::Dialled);
    assert_eq!(dialled.map(|it| it.witness).min(), Some(4));
    let [before, after] = [direct, relayed].map(|it| judge(&it).phases[2].wait_ms.p99.unwrap());
    assert!(after <= before + 50, "{before} ms at witnesses, and {after} ms at relays");
}

#[test]
fn a_bad_relay_costs_its_players_time_and_no_action() {
    let cheat = |how| format!("do = 'byzantine_relay'\nhow = '{how}'");
    let harms = [
        "do = 'kill_relay'".into(),
        "do = 'pause_relay'".into(),
        cheat("lie"),
        cheat("drop"),
        cheat("stall"),
    ];
    harms.par_iter().for_each(|harm: &String| {
        let played = hit(harm);
        let report = judge(&played);
        println!("{harm}\n{report}");
        assert!(report.moves.count >= 10, "{harm}: its players stayed\n{report}");
        for phase in &report.phases {
            assert_eq!(phase.never_certified, 0, "{harm}\n{report}");
            assert!(phase.spectator_tick_ms.max.is_some(), "{harm}\n{report}");
        }
        assert_eq!(report.lies_caught > 0, harm.contains("lie"), "{harm}\n{report}");
        let restarts =
            Vec::from_iter(report.relay_restarts.iter().map(|it| it.serving_again_s.unwrap()));
        assert_eq!(restarts.len(), usize::from(harm.contains("kill")));
        assert!(restarts.iter().all(|&seconds| seconds < 5.0));
    });
}

/// Witness 1 falls silent. Returns how long the last of its players took to dial another gateway, and the wait's p99.
fn fall_silent(relays: u32, harm: &str) -> (u64, u64) {
    let fault = format!("[[fault]]\nat_s = 7\nfor_s = 8\nwho = {{ ids = [1] }}\ndo = '{harm}'");
    let played = play(relays, &fault);
    let from_ms = played.faults.faults[0].started_ms;
    let (mut staying, mut delays_ms) = (BTreeSet::new(), Vec::new());
    for it in played.bots.iter().filter(|it| it.at_ms < from_ms + 8_000) {
        let (is_hit, after_ms) = (it.witness % 4 == 1, it.at_ms.saturating_sub(from_ms));
        match it.what {
            What::Chose if is_hit => {
                assert!(after_ms < 600, "{harm}: a player moved to the same witness");
                staying.insert(it.citizen);
            }
            What::Dialled if after_ms > 0 && staying.remove(&it.citizen) => {
                delays_ms.push(after_ms)
            }
            What::Chose | What::LoggedOff => _ = staying.remove(&it.citizen),
            _ => {}
        }
    }
    assert!(staying.is_empty() && delays_ms.len() >= 20, "{harm}: {staying:?} stayed");
    (delays_ms.into_iter().max().unwrap(), judge(&played).phases[1].wait_ms.p99.unwrap())
}

/// `journal/relay-trials.md`
#[test]
fn players_doubt_the_relays_of_a_silent_witness_as_soon_as_they_would_doubt_that_witness() {
    let runs = [(0, "pause"), (2, "pause"), (2, "kill")].into_par_iter();
    let runs: Vec<_> = runs.map(|(relays, harm)| fall_silent(relays, harm)).collect();
    println!("{runs:?}");
    for &(doubt_ms, wait_ms) in &runs[1..] {
        assert!(doubt_ms <= runs[0].0 + 50 && wait_ms <= 2_600, "{runs:?}");
    }
}

/// How many players and spectators a gateway has said goodbye to.
fn goodbyes(report: &Report) -> u64 {
    report.failovers.iter().filter(|it| it.0.contains("Goodbye")).map(|it| it.1).sum()
}

/// `journal/bugs/relays-do-not-recover-from-a-storm.md`, and so the next.
#[test]
fn relays_that_all_stall_keep_their_streams() {
    let fault = "at_s = 7\nfor_s = 4\nwho = { ids = [0, 1, 2, 3] }\ndo = 'pause_relay'";
    let report = judge(&play(1, &format!("[[fault]]\n{fault}")));
    assert_eq!(goodbyes(&report), 0, "{report}");
    assert!(report.phases[2].wait_ms.p99.unwrap() < 2_000, "{report}");
}

/// As when the feed's requests wait in a full link's queue.
#[test]
fn a_round_trip_of_over_a_tick_makes_ticks_late_but_not_ever_later() {
    // The simulator's own limit on the wait is for near relays. This path alone adds a tick and more.
    let Judged { report, failures, .. } = sim::judge(&play_at(800, 1, "")).unwrap();
    assert!(failures.iter().all(|it| it.starts_with("Players")), "{failures:?}");
    assert!(report.findings.0.is_empty(), "{report}");
    assert_eq!(goodbyes(&report), 0, "{report}");
    assert!((1_000..3_000).contains(&report.phases[2].wait_ms.p99.unwrap()), "{report}");
}

#[test]
fn the_checker_blames_a_relay_that_lies_unasked() {
    let mut played = hit("do = 'byzantine_relay'\nhow = 'lie'");
    let mut caught = played.bots.iter().filter(|it| matches!(it.what, What::Caught { .. }));
    assert!(caught.all(|it| it.witness == HIT));
    played.faults.relay_faults[0].witnesses = vec![2];
    let report = sim::judge(&played).unwrap().report;
    assert!(report.findings.0[&Promise::CertifiedOnly].first[0].starts_with("honest relay 5"));
}

#[test]
fn seeds_with_relays_keep_every_promise() {
    (1..7).into_par_iter().for_each(|seed| {
        let (played, Judged { report, failures, .. }) =
            sim::run_seed(FIRST_WITH_RELAYS + seed).unwrap();
        assert!(!played.faults.relay_faults.is_empty());
        assert!(failures.is_empty(), "seed {seed}: {failures:?}\n{report}");
    });
}
