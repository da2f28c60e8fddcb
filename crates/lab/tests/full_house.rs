//! More players come than a witness should have, or than the world has places for. In simulated time.

use std::collections::{BTreeMap, BTreeSet};

use hollowmere_lab::{
    bots::record::What,
    sim::{self, Judged, Played},
    workload::Workload,
};

const RUSH_MS: std::ops::Range<u64> = 6_000..22_000;

fn rush(fault: &str) -> Played {
    let workload = format!(
        "name = 'full house'
        seed = 1
        world = {{ witnesses = 4, citizens = 1000, entities = 4000, state_mb = 1 }}
        network = {{ round_trip_ms = 200, jitter_ms = 10 }}
        simulator = {{ players = 60, sharing_nothing = 0, ends_in_blackout = false }}
        phase = [
            {{ for_s = 6, online = 160, actions_per_s = 60, citizen_skew = 0.6 }},
            {{ for_s = 16, online = 300 }},
            {{ for_s = 4, online = 160 }},
        ]
        fault = [{fault}]"
    );
    play(&workload)
}

fn play(workload: &str) -> Played {
    let workload: Workload = workload.parse().unwrap();
    let played = sim::play(&workload, workload.simulator).unwrap();
    let Judged { report, failures, .. } = sim::judge(&played).unwrap();
    assert!(failures.is_empty(), "{failures:?}\n{report}");
    played
}

/// Of those who were playing when the rush began: their longest wait, and how many left a witness.
/// Also how many have played by its end.
fn fates_of_those_inside(played: &Played) -> (u64, usize, usize) {
    let (mut inside, mut all, mut left) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let (mut sent, mut wait_ms) = (BTreeMap::new(), 0);
    for record in &played.bots {
        let at_ms = record.at_ms.saturating_sub(played.plan.start_ms);
        let counts = RUSH_MS.contains(&at_ms) && inside.contains(&record.citizen);
        match &record.what {
            What::Saw { .. } => {
                all.extend((at_ms < RUSH_MS.end).then_some(record.citizen));
                inside.extend((at_ms < RUSH_MS.start).then_some(record.citizen));
            }
            What::Sent(action) if counts => _ = sent.insert(action.action, at_ms),
            What::Applied { action, .. } => {
                wait_ms = wait_ms.max(sent.remove(action).map_or(0, |sent_ms| at_ms - sent_ms));
            }
            What::Left { .. } if counts => _ = left.insert(record.citizen),
            _ => {}
        }
    }
    assert_eq!((inside.len(), sent.len()), (160, 0), "every action has its receipt");
    (wait_ms, left.len(), all.len())
}

#[test]
fn those_who_are_playing_notice_nothing_of_a_rush() {
    let (wait_ms, left, all) = fates_of_those_inside(&rush(""));
    assert!(wait_ms <= 1_400, "one waited {wait_ms} ms");
    assert!(left == 0 && (220..=240).contains(&all), "{left} left, and {all} played");
}

#[test]
fn the_players_of_a_witness_that_dies_in_a_full_world_play_on_at_the_others() {
    let played = rush("{ at_s = 13, do = 'kill', who = { count = 1 }, for_s = 10 }");
    let (wait_ms, left, _) = fates_of_those_inside(&played);
    assert!(wait_ms <= 2_600, "one waited {wait_ms} ms");
    assert!((20..=60).contains(&left), "{left} left");
}

/// A third of the players log in at the first witness, which is 3.4 times its share.
#[test]
fn a_crowded_witness_sheds_players_and_none_of_them_misses_a_tick() {
    let played = play(
        "name = 'crowded'
        seed = 1
        world = { witnesses = 10, citizens = 2000, entities = 4000, state_mb = 1 }
        network = { round_trip_ms = 200, jitter_ms = 10 }
        simulator = { players = 1000, sharing_nothing = 0, ends_in_blackout = false }
        phase = [{ for_s = 30, online = 800, actions_per_s = 600, gateway_skew = 1.0 }]",
    );
    let (mut homes, mut seen_ms) = (BTreeMap::new(), BTreeMap::new());
    for record in &played.bots {
        match record.what {
            What::Chose => _ = homes.insert(record.citizen, record.witness),
            What::Saw { .. } if record.at_ms > played.plan.start_ms => {
                let before_ms = seen_ms.insert(record.citizen, record.at_ms);
                assert!(before_ms.is_none_or(|ms| record.at_ms - ms < 900), "{record:?}");
            }
            _ => {}
        }
    }
    let players =
        Vec::from_iter((0..10).map(|it| homes.values().filter(|&&home| home == it).count()));
    println!("{players:?}");
    assert!(players.iter().all(|&count| count <= 80 * 7 / 4), "{players:?}");
}

/// The first leader's machine has the ticks about 300 ms after the others, which is hardly ever overdue for a client.
#[test]
fn a_witness_that_has_the_ticks_much_later_than_the_others_sheds_its_players() {
    let played = play(
        "name = 'trailing'
        seed = 1
        world = { witnesses = 7, citizens = 2000, entities = 4000, state_mb = 1 }
        network = { round_trip_ms = 200, jitter_ms = 10 }
        phase = [{ for_s = 30, online = 420, actions_per_s = 400 }]
        [simulator]
        slow = { count = 1, scale = 150, work_ms = 330 }
        sharing_nothing = 0
        ends_in_blackout = false",
    );
    let mut homes = BTreeMap::new();
    for record in played.bots.iter().filter(|record| matches!(record.what, What::Chose)) {
        homes.insert(record.citizen, record.witness);
    }
    let players =
        Vec::from_iter((0..7).map(|it| homes.values().filter(|&&home| home == it).count()));
    let slow = usize::from(played.plan.founding.leaders[0]);
    assert!(players[slow] < 15, "{players:?}");
}

#[test]
fn players_wait_for_each_other_s_updates_only_under_the_cap_that_counts_them() {
    let [apart, shared] = ["witness_mbit_s", "link_mbit_s"].map(|cap| {
        let workload = format!(
            "name = 'narrow link'
            seed = 1
            world = {{ witnesses = 4, citizens = 1000, entities = 4000, state_mb = 1 }}
            network = {{ round_trip_ms = 200, {cap} = 3 }}
            simulator = {{ sharing_nothing = 0, ends_in_blackout = false }}
            phase = [{{ for_s = 12, online = 160, actions_per_s = 60 }}, {{ for_s = 6 }}]"
        );
        // So narrow a link slows the logins, so only the promises are judged.
        let workload: Workload = workload.parse().unwrap();
        let played = sim::play(&workload, workload.simulator).unwrap();
        let report = sim::judge(&played).unwrap().report;
        assert!(report.passed(), "{report}");
        let last = played.plan.tick_at(played.plan.end_ms()) - 2;
        let seen = played.bots.iter().filter_map(|record| match record.what {
            What::Saw { tick, .. } if tick == last => Some(record.at_ms),
            _ => None,
        });
        seen.clone().max().unwrap() - seen.min().unwrap()
    });
    assert!(shared > apart + 20, "a tick's updates came over {apart} and {shared} ms");
}
