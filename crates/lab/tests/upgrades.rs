//! Witnesses go over to a build that computes something else, one at a time and under load.

use hollowmere_lab::{
    sim::{self, Judged, NextBuild, Played},
    workload::Workload,
};
use hollowmere_protocol::{Inputs, account::AccountOutcome, recovery::RecoveryVerb};
use hollowmere_rules::Hollowmere;
use hollowmere_state::{Execute, ExecuteError, Executor, Origin, Threads};
use hollowmere_testing::first_world;

/// Whoever starts after the first second has the next build. Insists that every promise is kept.
fn play(for_s: u32, faults: &[String], is_newly_founded: bool) -> Played {
    play_with(for_s, faults, &format!("is_newly_founded = {is_newly_founded}"))
}

fn play_with(for_s: u32, faults: &[String], settings: &str) -> Played {
    let faults = faults.join(", ");
    let workload = format!(
        "name = 'upgrades'\nseed = 1
        world = {{ witnesses = 4, citizens = 60, entities = 400, state_mb = 0 }}
        network = {{ round_trip_ms = 200 }}
        phase = [{{ for_s = {for_s}, measured = true, online = 6, actions_per_s = 6 }}]
        fault = [{faults}]
        [simulator]
        sharing_nothing = 1
        ends_in_blackout = false
        next_build_from_s = 1
        {settings}"
    );
    let workload: Workload = workload.parse().unwrap();
    let played = sim::play(&workload, workload.simulator).unwrap();
    let Judged { failures, report, .. } = sim::judge(&played).unwrap();
    assert!(failures.is_empty() && report.ticks_late == 0, "{failures:?}\n{report}");
    played
}

fn restart(at_s: u32, id: u32) -> String {
    format!("{{ at_s = {at_s}, for_s = 1, do = 'kill', who = {{ ids = [{id}] }} }}")
}

/// The second of the run at which this build stops following history. Until then it gets every hash.
fn stops_at_s(Played { plan, history, .. }: &Played) -> Option<u64> {
    let founding = &plan.founding;
    let executor = Executor::new(founding.clone(), &Hollowmere, Threads::ONE);
    let mut world = first_world(&founding.world).founded_as(Origin::Recorded(founding.first_state));
    let mut parent = founding.first_header();
    for record in history {
        let (inputs, header): (&Inputs, _) = (&record.inputs, record.certificate.header);
        match executor.execute(&world, &parent, inputs) {
            Ok(executed) => (world, parent) = (executed.world, executed.header),
            Err(error) => {
                let (tick, upgrade) = (header.tick, NextBuild::UPGRADE);
                assert_eq!(error, ExecuteError::UnknownUpgrade { tick, upgrade });
                return Some((founding.boundary_ms(tick) - plan.start_ms) / 1000);
            }
        }
        assert_eq!(parent, header);
    }
    None
}

#[test]
fn an_upgrade_begins_soon_after_the_last_seat_has_it_and_older_builds_then_stop() {
    let restarts = [0, 1, 2, 3].map(|id| restart(2 + 10 * id, id));
    assert_eq!(stops_at_s(&play(45, &restarts[..3], true)), None);
    // An older world first takes the corrected counting.
    for is_newly_founded in [true, false] {
        let at_s = stops_at_s(&play(55, &restarts, is_newly_founded));
        assert!(matches!(at_s, Some(33..48)), "{at_s:?}");
    }
}

#[test]
fn an_upgrade_waits_for_seats_that_have_pledged_and_gone_back() {
    let turns = (0..).zip([0, 1, 0, 1, 2, 3, 0, 1]);
    let restarts = Vec::from_iter(turns.map(|(turn, id)| restart(12 + 10 * turn, id)));
    // In their second turns, seats 0 and 1 return to this build.
    let played = play_with(105, &restarts, "is_newly_founded = true\nlast_build_in_s = [30, 50]");
    let at_s = stops_at_s(&played);
    assert!(matches!(at_s, Some(83..98)), "{at_s:?}");
}

#[test]
fn a_dead_seat_holds_an_upgrade_up_until_its_successor_has_pledged() {
    let mut faults = Vec::from([0, 1, 2].map(|id| restart(2 + 10 * id, id)));
    faults.push("{ at_s = 32, do = 'replace', who = { ids = [3] } }".into());
    let played = play(185, &faults, true);
    let founding = &played.plan.founding;
    let seated_ms = founding.boundary_ms(founding.committees.newest().first_tick());
    let seated_s = (seated_ms - played.plan.start_ms) / 1000;
    let at_s = stops_at_s(&played);
    assert!(at_s.is_some_and(|at_s| (seated_s..seated_s + 10).contains(&at_s)), "{at_s:?}");
}

#[test]
fn hostile_verbs_of_recovery_change_nothing() {
    let workload = "name = 'usurpers'\nseed = 1
        world = { witnesses = 4, citizens = 60, entities = 400, state_mb = 0 }
        network = { round_trip_ms = 200 }
        phase = [{ for_s = 30, measured = true, online = 20, actions_per_s = 10, hostile = { recovery = 100 } }]
        fault = [{ at_s = 15, for_s = 2, do = 'kill', who = { ids = [1] } }]
        [simulator]
        sharing_nothing = 1
        # So the seats pledge to this build's upgrades, and none ever has the next.
        next_build_from_s = 1000";
    let workload: Workload = workload.parse().unwrap();
    let played = sim::play(&workload, workload.simulator).unwrap();
    let Judged { failures, report, .. } = sim::judge(&played).unwrap();
    assert!(failures.is_empty(), "{failures:?}\n{report}");
    let all = played.history.iter().flat_map(|record| record.inputs.iter().zip(&record.outcomes));
    let own = all.filter(|(action, _)| RecoveryVerb::decode(&action.verb).is_some());
    let outcomes = Vec::from_iter(own.filter_map(|(_, it)| AccountOutcome::decode(it.as_ref()?)));
    let count = |outcome| outcomes.iter().filter(|&&it| it == outcome).count();
    assert_eq!(count(AccountOutcome::KeysChanged), 0);
    assert!(count(AccountOutcome::BadKey) > 10 && count(AccountOutcome::NoSuchKey) > 50);
}
