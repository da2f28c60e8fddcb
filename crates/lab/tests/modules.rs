//! Worlds adopt one module of rules after another, among every kind of fault.

use hollowmere_governance::modules::{MODULES_ID, Shelves};
use hollowmere_lab::{
    check,
    sim::{self, Judged, Played},
    workload::Workload,
};
use hollowmere_protocol::Tick;
use hollowmere_rules::{Outcome, VERSION_SOCIAL, Verb, social::Refusal};
use rayon::prelude::*;
use std::collections::BTreeSet;

/// The first tick of each module that came into force, and of each that was refused.
fn changes(Played { plan, history, .. }: &Played) -> (Vec<Tick>, Vec<Tick>) {
    let (mut adopted, mut refused, mut last) = (Vec::new(), Vec::new(), None);
    check::each_state(&plan.founding, history, |world| {
        let schedule = hollowmere_governance::amendment::Schedule::of(world, &plan.founding);
        let shelves = Shelves::of(world);
        let now = (shelves.module_at(&schedule, world.tick()), shelves.refused);
        let (module, refusal) = last.replace(now).unwrap_or(now);
        adopted.extend((now.0 != module).then(|| world.tick()));
        refused.extend((now.1.is_some() && refusal.is_none()).then(|| world.tick()));
    });
    (adopted, refused)
}

/// Returns in how many of these seeds a module came into force.
fn keep_every_promise(seeds: Vec<u64>) -> usize {
    let play = |&seed: &u64| {
        let (played, Judged { failures, .. }) = sim::run_seed(seed).unwrap();
        assert_eq!(failures, [""; 0], "seed {seed}");
        !changes(&played).0.is_empty()
    };
    seeds.into_par_iter().filter(play).count()
}

fn small_seeds(from: u64, count: usize) -> impl Iterator<Item = u64> {
    let is_small = |&seed: &u64| sim::draw(seed).parse::<Workload>().unwrap().world.witnesses <= 7;
    [sim::FIRST_WITH_MODULES, sim::FIRST_FOUNDED_ON_A_MODULE]
        .into_iter()
        .flat_map(move |first| (first + from..).filter(is_small).take(count))
}

#[test]
fn a_few_seeds_adopt_modules_among_their_faults() {
    assert!(keep_every_promise(small_seeds(0, 3).collect()) >= 4);
}

#[test]
fn seeds_that_adopt_modules_keep_every_promise() {
    let kinds =
        [(sim::FIRST_WITH_RESTORES, 12), (sim::FIRST_WITH_SIZES, 2), (sim::FIRST_WITH_FOLDERS, 4)];
    let seeds =
        Vec::from_iter(kinds.into_iter().flat_map(|(from, count)| small_seeds(from, count)));
    assert!(keep_every_promise(seeds) >= 24);
}

#[test]
fn seats_take_turns_to_upload_past_those_that_are_down_or_lack_the_file() {
    let workload = "name = 'uploads'\nseed = 1
        world = { witnesses = 7, citizens = 600, entities = 1200, state_mb = 0, tick_work = 12000 }
        network = { round_trip_ms = 200 }
        phase = [{ for_s = 90, measured = true, online = 20, actions_per_s = 20 }]
        fault = [{ at_s = 5, for_s = 80, do = 'kill', who = { ids = [2] } }]
        simulator = { adopts_modules = true, is_newly_founded = true, sharing_nothing = 1 }";
    let workload: Workload = workload.parse().unwrap();
    let played = sim::play(&workload, workload.simulator).unwrap();
    let Judged { failures, report, .. } = sim::judge(&played).unwrap();
    assert!(failures.is_empty() && report.ticks_late == 0, "{failures:?}\n{report}");
    let (adopted, refused) = changes(&played);
    assert!(adopted.len() >= 2 && !refused.is_empty(), "{adopted:?} {refused:?}");

    let inputs = played.history.iter().flat_map(|it| it.inputs.iter().zip(&it.outcomes));
    let chunks = Vec::from_iter(inputs.filter(|(action, _)| action.citizen == MODULES_ID));
    let counted = chunks.iter().filter(|(_, outcome)| outcome.is_some()).count();
    println!("{counted} of {} chunks counted; {adopted:?} {refused:?}", chunks.len());
    assert!(chunks.len() < counted * 3 / 2, "{counted} of {}", chunks.len());
}

#[test]
fn the_overdue_ticks_of_a_halt_bring_no_copies_of_a_module_that_is_being_uploaded() {
    let workload = "name = 'halted-upload'\nseed = 1
        world = { witnesses = 4, citizens = 600, entities = 1200, state_mb = 0, tick_work = 4000, rules = 'module' }
        network = { round_trip_ms = 20 }
        phase = [{ for_s = 330, online = 2, actions_per_s = 0.1 }]
        fault = [{ at_s = 0, for_s = 300, do = 'pause', who = { ids = [0, 1] } }]
        simulator = { is_newly_founded = true, sharing_nothing = 1 }";
    let workload: Workload = workload.parse().unwrap();
    let played = sim::play(&workload, workload.simulator).unwrap();
    let ticks = played.history.iter().map(|it| (it.tick(), it.inputs.iter().zip(&it.outcomes)));
    let chunks = ticks.flat_map(|(tick, inputs)| {
        inputs.filter(|it| it.0.citizen == MODULES_ID).map(move |it| (tick, it.1.is_some()))
    });
    let chunks = Vec::from_iter(chunks);
    let counted = Vec::from_iter(chunks.iter().filter(|it| it.1).map(|it| it.0));
    println!("{} of {} chunks counted", counted.len(), chunks.len());
    assert!(counted.last() > Some(&Tick(500)), "the halt is to interrupt the upload");
    assert!(chunks.len() < counted.len() * 3 / 2, "{} of {}", counted.len(), chunks.len());
    let mut is_uploading = true;
    check::each_state(&played.plan.founding, &played.history, |world| {
        is_uploading = Shelves::of(world).upload.is_some();
    });
    assert!(!is_uploading);
}

#[test]
fn bots_take_handles_and_write_letters_while_spammers_abuse_both_and_a_witness_restarts() {
    let workload = "name = 'social'\nseed = 1
        world = { witnesses = 4, citizens = 600, entities = 1200, state_mb = 0, rules = 'module' }
        network = { round_trip_ms = 100 }
        fault = [{ at_s = 15, for_s = 10, do = 'kill', who = { ids = [2] } }]
        simulator = { is_newly_founded = true, sharing_nothing = 1 }
        [[phase]]
        for_s = 45
        measured = true
        online = 60
        actions_per_s = 40
        mix = { move = 20, say = 10, trade = 10, social = 60 }
        hostile = { spam = 100, replay = 10, duplicate = 10 }";
    let workload: Workload = workload.parse().unwrap();
    let played = sim::play(&workload, workload.simulator).unwrap();
    let Judged { failures, report, .. } = sim::judge(&played).unwrap();
    assert!(failures.is_empty(), "{failures:?}\n{report}");

    let (mut done, mut refused) = (BTreeSet::new(), Vec::new());
    for (action, outcome) in played.history.iter().flat_map(|it| it.inputs.iter().zip(&it.outcomes))
    {
        let Some((verb, outcome)) = Verb::decode(&action.verb).zip(outcome.as_ref()) else {
            continue;
        };
        let outcome = Outcome::decode(outcome).expect("no call ran out of fuel");
        refused.extend(verb.refusal(&outcome));
        done.extend(
            (verb.since() == VERSION_SOCIAL && outcome.changed_state()).then(|| action.verb[0]),
        );
    }
    assert_eq!(done.len(), 6, "{done:x?}");
    for refusal in [Refusal::HasHandle, Refusal::Full] {
        assert!(refused.contains(&refusal), "{refusal:?}");
    }
}
