//! The witness, gateway, client, bots and checker together, in simulated time.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use hollowmere_lab::{
    bots::record::{Kind, What},
    check::{NORMAL_WAIT_MS, RecoveryReport},
    sim::{self, Judged, Played, Setup},
    workload::Workload,
};
use hollowmere_protocol::Tick;
use hollowmere_rules::Outcome;
use rayon::prelude::*;

const REGRESSIONS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/regressions");

fn lab(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_hollowmere-lab")).args(arguments).output();
    let output = output.unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{said}{}", String::from_utf8_lossy(&output.stderr));
    said
}

fn play_file(path: &Path) -> Played {
    let workload = Workload::read(path).unwrap();
    sim::play(&workload, workload.simulator).unwrap()
}

/// Plays it, and insists that it passes as a seed would have to.
#[track_caller]
fn story(witnesses: usize, rest: &str) -> (Played, Judged) {
    let world = format!("witnesses = {witnesses}, citizens = 400, entities = 4000, state_mb = 1");
    let workload = format!("name = 'story'\nseed = 1\nworld = {{ {world} }}\n{rest}");
    let setup = Setup { sharing_nothing: 1, ..Setup::default() };
    let played = sim::play(&workload.parse().unwrap(), setup).unwrap();
    let judged = sim::judge(&played).unwrap();
    assert!(judged.failures.is_empty(), "{:?}\n{}", judged.failures, judged.report);
    (played, judged)
}

#[test]
fn a_workload_gives_the_same_run_in_another_process() {
    // The first two once differed from run to run.
    for name in [
        "catch-up-after-a-long-absence",
        "full-disk-while-a-peer-reads-history",
        "rollback-while-all-peers-restart",
    ] {
        let (path, dir) = (format!("{REGRESSIONS}/{name}.toml"), tempfile::tempdir().unwrap());
        let fingerprint = format!("fingerprint {:.16}", play_file(path.as_ref()).fingerprint);
        assert!(lab(&["sim", &path, "--out", dir.path().to_str().unwrap()]).contains(&fingerprint));
    }
}

/// Each of these once failed as a seed: `journal/simulator-bugs.md` tells how.
#[test]
fn workloads_that_found_bugs_pass() {
    all_pass(REGRESSIONS);
}

/// Only `cargo xtask soak` runs this.
#[test]
fn long_workloads_that_found_bugs_pass() {
    all_pass(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/long-regressions"));
}

fn all_pass(folder: &str) {
    let paths = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
    assert!(!paths.is_empty());
    let judge = |path| (path, sim::judge(&play_file(path)).unwrap().failures);
    let mut failed: Vec<_> = paths.par_iter().map(PathBuf::as_path).map(judge).collect();
    failed.retain(|(_, failures)| !failures.is_empty());
    assert!(failed.is_empty(), "{failed:#?}");
}

#[test]
fn the_labs_operator_vouches_beside_a_seat_that_was_never_filled() {
    let path = Path::new(REGRESSIONS).join("a-blackout-beside-a-seat-that-was-never-filled.toml");
    let Judged { report, failures, .. } = sim::judge(&play_file(&path)).unwrap();
    assert!(failures.is_empty() && report.ticks_late == 0, "{failures:?}\n{report}");
}

#[test]
fn twenty_seeds_keep_every_promise() {
    lab(&["sim", "--seeds", "1..26", "--witnesses-max", "7"]);
}

/// Some paths differ only in a large committee: gossip, for one, reaches all of a small one at once.
#[test]
fn a_world_of_64_keeps_every_promise_while_its_leader_and_20_more_die() {
    let (_, Judged { report, .. }) = story(
        64,
        "network = { round_trip_ms = 200 }
        phase = [{ for_s = 10, online = 64, actions_per_s = 64 }]
        fault = [{ at_s = 3, do = 'kill', who = { next_leaders = 21 }, for_s = 4 }]",
    );
    assert_eq!((report.ticks_late, report.phases[0].never_certified), (0, 0), "{report}");
    assert_eq!(report.recoveries.len(), 21, "{report}");
}

/// Only `cargo xtask soak` runs this. These worlds count votes as new ones do, unlike the twenty.
#[test]
fn two_hundred_seeds_keep_every_promise() {
    let seeds = sim::FIRST_NEWLY_FOUNDED + 1..sim::FIRST_NEWLY_FOUNDED + 240;
    lab(&["sim", "--seeds", &format!("{seeds:?}"), "--witnesses-max", "7"]);
}

#[test]
fn seeds_of_every_kind_are_also_drawn_in_a_newly_founded_world() {
    let firsts = [0, sim::FIRST_WITH_RESTORES, sim::FIRST_WITH_SIZES, sim::FIRST_WITH_FOLDERS];
    let is_new = |seed| sim::draw(seed).parse::<Workload>().unwrap().simulator.is_newly_founded;
    for seed in firsts.into_iter().flat_map(|first| first..first + 100) {
        assert!(!is_new(seed) && is_new(sim::FIRST_NEWLY_FOUNDED + seed), "seed {seed}");
    }
}

/// Only `cargo xtask soak` runs this. The countings differ most where seats change.
#[test]
fn seeds_of_newly_founded_worlds_keep_every_promise() {
    let kinds = [
        (sim::FIRST_WITH_RESTORES, "hand_over", 6),
        (sim::FIRST_WITH_RESTORES, "replace", 6),
        (sim::FIRST_WITH_RESTORES, "restores", 6),
        (sim::FIRST_WITH_SIZES, "sizes", 12),
        (sim::FIRST_WITH_FOLDERS, "Folders", 6),
    ];
    let seeds = kinds.into_iter().flat_map(|(first, word, count)| {
        let is_wanted = move |&seed: &u64| {
            let text = sim::draw(seed);
            text.contains(word) && text.parse::<Workload>().unwrap().world.witnesses <= 7
        };
        (sim::FIRST_NEWLY_FOUNDED + first..).filter(is_wanted).take(count)
    });
    let failures = Vec::from_iter(seeds).into_par_iter().flat_map_iter(|seed| {
        sim::run_seed(seed).unwrap().1.failures.into_iter().map(move |it| (seed, it))
    });
    assert_eq!(failures.collect::<Vec<_>>(), []);
}

#[test]
fn a_workload_file_leaves_a_folder_that_can_be_checked_again() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path().to_str().unwrap();
    lab(&["sim", concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml"), "--out", dir]);
    assert!(lab(&["check", dir]).contains("Every promise was kept."));
}

#[test]
fn bots_do_all_that_a_phase_asks_for() {
    let (played, Judged { report, .. }) = story(
        4,
        "network = { round_trip_ms = 200 }
        [[phase]]
        for_s = 6
        online = 100
        actions_per_s = 200
        mix = { move = 50, gather = 12, attack = 12, say = 6, craft = 5, trade = 5, stash = 3, build = 2, join = 1 }
        citizen_skew = 3.0
        gateway_skew = 2.0
        crowd = 30
        [[phase]]
        for_s = 24
        actions_per_s = 100
        in_step_percent = 50
        churn_per_s = 1
        slow_reader_percent = 10
        hostile = { duplicate = 5, replay = 5, equivocate = 5, forged = 5, malformed = 5, expired = 5, spam = 8 }
        [[phase]]
        # Spam that was refused has a fate only when it expires, 50 ticks later.
        for_s = 32
        online = 60
        slow_reader_percent = 0
        hostile = {}",
    );
    for phase in &report.phases {
        assert_eq!((phase.sent_percent, phase.never_certified), (100.0, 0), "{report}");
        assert!(phase.changed_state_percent > 80.0, "{report}");
    }
    assert!((60..=64).contains(&report.phases[2].online), "{report}");
    let hostile: Vec<_> = report.phases[1].hostile_sent.values().copied().collect();
    // Duplicate, equivocate, expired, forged, malformed, replay, rival, spam.
    assert_eq!(hostile, [240, 120, 120, 120, 120, 120, 120, 192]);

    let count = |is: fn(&What) -> bool| played.bots.iter().filter(|it| is(&it.what)).count();
    assert!(count(|what| matches!(what, What::Stalled)) >= 10);
    let (mut kinds, mut fates) = (BTreeMap::new(), BTreeMap::<_, usize>::new());
    for record in &played.bots {
        match &record.what {
            What::Sent(sent) => _ = kinds.entry(sent.action).or_insert(sent.kind),
            What::Applied { action, .. } => *fates.entry((kinds[action], true)).or_default() += 1,
            What::Rejected { action, .. } => *fates.entry((kinds[action], false)).or_default() += 1,
            _ => {}
        }
    }
    assert!(fates[&(Kind::Equivocate, false)] > 10, "some rivals win");
    assert!(fates[&(Kind::Rival, true)] > 10, "and their bots see that: {fates:?}");
    // The rest bear the names of bots that log off or stop reading.
    for kind in [Kind::Forged, Kind::Malformed, Kind::Expired, Kind::Spam] {
        assert!(fates.get(&(kind, false)) > Some(&80), "{fates:?}");
    }
    assert!(count(|what| matches!(what, What::LoggedOn { .. })) > 100 + 24);

    let (mut per_tick, mut crowd, mut first_witnesses) = (BTreeMap::new(), Vec::new(), [0; 4]);
    for record in &played.bots {
        let tick = played.plan.tick_at(record.at_ms);
        match &record.what {
            What::Sent(sent) if sent.kind == Kind::Honest => {
                *per_tick.entry((record.citizen, tick)).or_insert(0) += 1;
            }
            What::Saw { tick: Tick(25), view: Some(view), in_crowd: true, .. } => {
                crowd.push(view.centre)
            }
            What::LoggedOn { .. } => first_witnesses[usize::from(record.witness)] += 1,
            _ => {}
        }
    }
    assert_eq!(per_tick.values().max(), Some(&2));
    let area = played.plan.crowd_area();
    assert!(crowd.iter().filter(|at| (at.x, at.y) == (area.x, area.y)).count() >= 20);
    first_witnesses.sort_unstable();
    assert!(first_witnesses[3] > 3 * first_witnesses[2], "{first_witnesses:?}");
}

#[test]
fn players_are_judged_from_10_s_after_a_heal_and_fail_a_seed_if_they_are_not_back() {
    let (mut played, _) = story(
        4,
        "network = { round_trip_ms = 200 }
        phase = [{ for_s = 22, online = 5, actions_per_s = 5 }]
        fault = [{ at_s = 5, do = 'partition', sides = [2, 2], for_s = 2.5 }]",
    );
    assert_eq!(sim::settled_seconds(&played), [0, 1, 18, 19, 20, 21]);
    let (start_ms, records) = (played.plan.start_ms, played.bots.clone());
    // The bots get all that they would have got within `held_s` only at its end.
    let mut fails_if = |held_s: std::ops::Range<u64>, is_held: fn(&What) -> bool| {
        played.bots = records.clone();
        for record in played.bots.iter_mut().filter(|record| is_held(&record.what)) {
            if held_s.contains(&(record.at_ms.saturating_sub(start_ms) / 1000)) {
                record.at_ms = start_ms + held_s.end * 1000;
            }
        }
        played.bots.sort_by_key(|record| record.at_ms);
        sim::judge(&played).unwrap().failures.iter().any(|it| it.starts_with("Players"))
    };
    let kinds: [fn(&What) -> bool; 2] =
        [|what| matches!(what, What::Applied { .. }), |what| matches!(what, What::Saw { .. })];
    for is_held in kinds {
        assert!(!fails_if(8..18, is_held) && fails_if(8..22, is_held));
    }
}

/// `mid-heal` at a hundredth of its size. With the client of f1e431d the last phase's p99 was 7.8 s.
#[test]
fn after_a_halt_at_the_peak_the_players_are_back_as_soon_as_the_world_is() {
    let played = play_file(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/heal.toml").as_ref());
    let Judged { report, failures, .. } = sim::judge(&played).unwrap();
    assert!(failures.is_empty(), "{failures:?}\n{report}");
    assert!(report.phases[2].wait_ms.p99.is_some_and(|ms| ms <= NORMAL_WAIT_MS), "{report}");
}

#[test]
fn without_a_cap_more_work_than_the_machine_can_execute_makes_ticks_late() {
    let ticks_late = |verb: &str| {
        let workload: Workload = format!(
            "name = 'uncapped'
            seed = 1
            world = {{ witnesses = 7, citizens = 400, entities = 4000, state_mb = 1, tick_work = 96_000 }}
            network = {{ round_trip_ms = 200 }}
            phase = [{{ for_s = 10, online = 20, actions_per_s = 60, mix = {{ {verb} = 1 }} }}]
            simulator = {{ scale = 1200, sharing_nothing = 0, ends_in_blackout = false }}"
        )
        .parse()
        .unwrap();
        sim::judge(&sim::play(&workload, workload.simulator).unwrap()).unwrap().report.ticks_late
    };
    // The players and the frames are the same, and a `say` is five times the work.
    assert_eq!(ticks_late("move"), 0);
    assert!(ticks_late("say") > 0);
}

#[test]
fn at_a_round_trip_of_a_second_the_world_advances_late() {
    let (_, Judged { report, .. }) = story(
        7,
        "network = { round_trip_ms = 1000 }
        phase = [{ for_s = 40, online = 5, actions_per_s = 2 }, { for_s = 30 }]",
    );
    assert!(report.phases[1].tick_ms.max.is_some_and(|ms| ms < 6_000), "{report}");
}

#[test]
fn on_disks_that_take_longer_than_a_leader_may_the_world_advances_late() {
    let (_, Judged { report, .. }) = story(
        7,
        "network = { round_trip_ms = 20 }
        phase = [{ for_s = 60, online = 5, actions_per_s = 2 }]
        fault = [{ at_s = 3, do = 'slow_disk', who = { all = true }, delay_ms = 700, for_s = 57 }]",
    );
    assert!(report.phases[0].tick_ms.max.is_some_and(|ms| ms < 45_000), "{report}");
}

#[test]
fn after_a_spell_of_slow_links_the_world_speeds_up_again() {
    let (_, Judged { report, .. }) = story(
        7,
        "network = { round_trip_ms = 200 }
        phase = [{ for_s = 55, online = 5, actions_per_s = 2 }, { for_s = 10 }]
        fault = [{ at_s = 5, do = 'slow', who = { all = true }, delay_ms = 400, for_s = 40 }]",
    );
    assert!(report.phases[1].tick_ms.max.is_some_and(|ms| ms < 500), "{report}");
}

#[test]
fn three_faulty_leaders_in_a_row_leave_time_to_spare_on_the_longest_links() {
    for (how, most_ms) in [("withhold", 1_900), ("equivocate", 1_950)] {
        for at_s in [3.0, 3.2, 3.4] {
            let (_, Judged { report, .. }) = story(
                10,
                &format!(
                    "network = {{ round_trip_ms = 240 }}
                    phase = [{{ for_s = 7, online = 10, actions_per_s = 20 }}]
                    fault = [{{ at_s = {at_s}, do = 'byzantine', how = '{how}', who = {{ next_leaders = 3 }} }}]"
                ),
            );
            assert!(report.phases[0].tick_ms.max.is_some_and(|ms| ms < most_ms), "{report}");
        }
    }
}

#[test]
fn at_a_round_trip_of_a_second_a_restart_leaves_time_to_spare() {
    for (who, for_s) in [("count = 1", 10), ("count = 1", 70), ("all = true", 1)] {
        for at_s in [8.0, 8.2, 8.4] {
            let (_, Judged { report, .. }) = story(
                4,
                &format!(
                    "network = {{ round_trip_ms = 1000 }}
                    phase = [{{ for_s = {}, online = 5, actions_per_s = 5 }}]
                    fault = [{{ at_s = {at_s}, do = 'kill', who = {{ {who} }}, for_s = {for_s} }}]",
                    for_s + 20
                ),
            );
            let is_quick = |row: &RecoveryReport| row.signing_again_s.is_some_and(|s| s < 7.0);
            assert!(report.recoveries.iter().all(is_quick), "{report}");
        }
    }
}

#[test]
fn after_many_halts_a_bare_quorum_changes_its_leader_as_quickly_as_ever() {
    let pause = |n: usize| {
        let (at_s, ids) = (3 + 6 * n, [0, 1, 2].map(|id| (3 * n + id) % 7));
        format!("{{ at_s = {at_s}, do = 'pause', who = {{ ids = {ids:?} }}, for_s = 4 }},")
    };
    let (_, Judged { report, .. }) = story(
        7,
        &format!(
            "network = {{ round_trip_ms = 20 }}
            phase = [{{ for_s = 58, online = 5, actions_per_s = 2 }}, {{ for_s = 8 }}]
            fault = [{} {{ at_s = 58, do = 'kill', who = {{ next_leaders = 2 }} }}]",
            String::from_iter((0..9).map(pause))
        ),
    );
    assert!(report.phases[1].tick_ms.max.is_some_and(|ms| ms < 1_200), "{report}");
}

#[test]
fn clocks_that_are_seconds_off_on_a_third_change_nothing() {
    for offset_ms in [-5_000, 5_000] {
        let (_, Judged { report, .. }) = story(
            7,
            &format!(
                "network = {{ round_trip_ms = 200 }}
                phase = [{{ for_s = 8, online = 14, actions_per_s = 20 }}, {{ for_s = 15 }}]
                fault = [{{ at_s = 3, do = 'clock_skew', who = {{ next_leaders = 2 }}, offset_ms = {offset_ms} }}]"
            ),
        );
        assert_eq!(report.ticks_late, 0);
        assert!(report.phases[1].tick_ms.max.is_some_and(|ms| ms < 500), "{report}");
        assert!(report.phases[1].wait_ms.p99.is_some_and(|ms| ms < 2_000), "{report}");
    }
}

#[test]
fn leaders_whose_clocks_are_behind_cost_one_term_in_all() {
    for at_s in [3.0, 3.2, 3.4] {
        let (_, Judged { report, .. }) = story(
            13,
            &format!(
                "network = {{ round_trip_ms = 200 }}
                phase = [{{ for_s = 7, online = 4, actions_per_s = 4 }}]
                fault = [{{ at_s = {at_s}, do = 'clock_skew', who = {{ next_leaders = 4 }}, offset_ms = -3600000 }}]"
            ),
        );
        assert!(report.phases[0].tick_ms.max.is_some_and(|ms| ms < 1_500), "{report}");
    }
}

#[test]
fn two_seconds_after_its_clock_is_set_right_a_witness_carries_the_quorum_on_time() {
    const YEAR_MS: i64 = 365 * 86_400_000;
    let restart = "{ at_s = 4, do = 'kill', who = { ids = [1] }, for_s = 1 },";
    for (offset_ms, meanwhile) in
        [(YEAR_MS, ""), (-YEAR_MS, ""), (YEAR_MS, restart), (-YEAR_MS, restart)]
    {
        let (_, Judged { report, .. }) = story(
            4,
            &format!(
                "network = {{ round_trip_ms = 200 }}
                phase = [{{ for_s = 14, online = 8, actions_per_s = 8 }}, {{ for_s = 12 }}]
                fault = [{{ at_s = 2, do = 'clock_skew', who = {{ ids = [1] }}, offset_ms = {offset_ms}, for_s = 10 }},
                    {meanwhile} {{ at_s = 14, do = 'kill', who = {{ ids = [0] }} }}]"
            ),
        );
        assert!(report.phases[1].tick_ms.max.is_some_and(|ms| ms < 2_000), "{report}");
    }
}

#[test]
fn newcomers_join_at_the_founding_s_full_rate_while_the_leader_dies() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/workloads/newcomers.toml");
    let played = play_file(path.as_ref());
    let Judged { report, failures, .. } = sim::judge(&played).unwrap();
    assert!(failures.is_empty(), "{failures:?}\n{report}");
    let is_join = |what: &What| match what {
        What::Applied { outcome, .. } => {
            matches!(Outcome::decode(outcome), Some(Outcome::Joined { .. }))
        }
        _ => false,
    };
    let joined = played.bots.iter().filter(|record| is_join(&record.what)).count();
    // The phase has 35 ticks, and the mix is drawn at random.
    let full_rate = 35 * played.plan.params.joins_per_tick as usize;
    assert!(joined >= full_rate * 97 / 100, "{joined} of {full_rate}");
    let phase = &report.phases[1];
    assert_eq!(phase.never_certified, 0, "{report}");
    assert!(phase.wait_ms.p999.is_some_and(|ms| ms <= 10_000), "{report}");
}

#[test]
fn on_a_map_bots_pay_for_their_distance_until_they_have_found_their_own_region() {
    let (played, _) = story(
        4,
        "network = { regions = [2, 2], round_trips_ms = [[8, 200], [200, 8]], player_ms = 30 }
        [[phase]]
        for_s = 10
        online = 40
        actions_per_s = 20",
    );
    let (mut dialled_ms, mut greetings_ms) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for record in &played.bots {
        match record.what {
            What::Dialled => drop(dialled_ms.insert(record.citizen, record.at_ms)),
            What::Chose => {
                let greeting_ms = record.at_ms - dialled_ms[&record.citizen];
                greetings_ms.entry(record.citizen).or_default().push((greeting_ms, record.witness));
            }
            _ => {}
        }
    }
    // A login takes three round trips.
    let is_near = |(ms, _): (u64, u16)| match ms {
        114..140 => true,
        690..720 => false,
        _ => panic!("a login took {ms} ms"),
    };
    for chosen in greetings_ms.values() {
        let regions = Vec::from_iter(chosen.iter().map(|(_, witness)| witness / 2));
        let first = regions[0];
        assert_eq!(regions, if is_near(chosen[0]) { vec![first] } else { vec![first, 1 - first] });
    }
    let in_first_region = greetings_ms.values().filter(|it| it.last().unwrap().1 < 2).count();
    assert!((19..=21).contains(&in_first_region), "{in_first_region}");
}
