//! From a seed to a world that grows and shrinks, with faults around each change.
//!
//! The *suspects* may die for good, cheat, or lose their disks. No committee has more of them than its
//! own bound. Crashes, pauses and splits hit anybody.

use std::fmt::Write;

use hollowmere_protocol::safe_quorum;
use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus,
    seq::{IndexedRandom, SliceRandom},
};

/// Every seed from this one up to [`super::FIRST_WITH_FOLDERS`] changes its size, and no other seed does.
pub const FIRST_WITH_SIZES: u64 = 1_000_000_000;
/// From one change's first tick to the next one's, if nothing is in the way: 232 ticks.
const STEP_S: f64 = 139.2;
const FIRST_STEP_S: f64 = 123.0;
const MACHINES_MAX: usize = 16;
const CHEATS: [&str; 8] =
    ["equivocate", "withhold", "wrong_hash", "bad_snapshot", "spoil", "usurp", "mutate", "mutate"];

pub fn draw(seed: u64) -> String {
    let stream = blake3::derive_key("hollowmere/lab/sizes", &seed.to_le_bytes());
    let rng = &mut Xoshiro256PlusPlus::from_seed(stream);
    let founders = pick(rng, &[4, 4, 4, 5, 7, 10]);
    let (mut committees, mut steps) = (vec![Vec::from_iter(0..founders)], Vec::new());
    let mut machine_count = founders;
    for _ in 0..rng.random_range(1..=2) {
        let mut seated = committees.last().expect("there are the founders").clone();
        let growth_max =
            (3 * safe_quorum(seated.len()) - seated.len()).min(MACHINES_MAX - machine_count);
        if seated.len() == 4 || growth_max > 0 && rng.random_ratio(1, 3) {
            let count = growth_max.min(rng.random_range(1..=2 * growth_max));
            seated.extend(machine_count..machine_count + count);
            machine_count += count;
            steps.push(format!("{{ add = {count} }}"));
        } else {
            seated.shuffle(rng);
            let removed = seated.split_off(rng.random_range(4..seated.len()));
            steps.push(format!("{{ remove = {removed:?} }}"));
        }
        committees.push(seated);
    }

    let mut faults = String::new();
    for suspect in suspects(rng, &committees, machine_count) {
        // A newcomer that fails before it is accepted keeps its whole group out.
        let first =
            committees.iter().position(|it| it.contains(&suspect)).expect("all have a seat");
        let at_s = moment(rng, first.max(1)..=steps.len());
        let harm = match rng.random_range(0..5) {
            0 => "'kill'".to_owned(),
            1 => format!("'wipe', for_s = {}", pick(rng, &[1, 1, 40])),
            2 => format!("'rollback', for_s = 1, age_s = {}", pick(rng, &[2, 10, 30])),
            _ => format!("'byzantine', how = '{}'", pick(rng, &CHEATS)),
        };
        let _ = writeln!(
            faults,
            "  {{ at_s = {at_s:.2}, do = {harm}, who = {{ ids = [{suspect}] }} }},"
        );
    }
    for _ in 0..rng.random_range(0..=2) {
        let (at_s, for_s) = (moment(rng, 1..=steps.len()), rng.random_range(1..8));
        let count = rng.random_range(1..=machine_count);
        let harm = match pick(rng, &["kill", "pause", "power_loss", "partition"]) {
            "partition" => format!(
                "'partition', sides = [{}, {}]",
                count.div_ceil(2),
                machine_count - count.div_ceil(2)
            ),
            kind => {
                let ids = rand::seq::index::sample(rng, machine_count, count).into_vec();
                format!("'{kind}', who = {{ ids = {ids:?} }}")
            }
        };
        let _ = writeln!(faults, "  {{ at_s = {at_s:.2}, for_s = {for_s}, do = {harm} }},");
    }
    let (round_trip_ms, for_s) = (pick(rng, &[10, 200, 200]), switch_s(steps.len()) as u64 + 90);
    format!(
        "name = 'seed-{seed}'
seed = {seed}
world = {{ witnesses = {machine_count}, citizens = 60, entities = 400, state_mb = 0 }}
network = {{ round_trip_ms = {round_trip_ms}, jitter_ms = 10 }}
sizes = {{ founders = {founders}, steps = [{}] }}
phase = [{{ for_s = {for_s}, online = 8, actions_per_s = 8, mix = {{ move = 1 }} }}]
fault = [\n{faults}]
simulator = {{ crashes_between_writes = true, varies_housekeeping = true, sharing_nothing = 1 }}
",
        steps.join(", ")
    )
}

fn suspects(
    rng: &mut Xoshiro256PlusPlus,
    committees: &[Vec<usize>],
    machine_count: usize,
) -> Vec<usize> {
    let mut suspects = Vec::new();
    for machine in rand::seq::index::sample(rng, machine_count, machine_count) {
        suspects.push(machine);
        let has_quorum = |seated: &Vec<usize>| {
            seated.iter().filter(|it| !suspects.contains(it)).count() >= safe_quorum(seated.len())
        };
        if !committees.iter().all(has_quorum) {
            suspects.pop();
        }
    }
    suspects
}

fn switch_s(step: usize) -> f64 {
    FIRST_STEP_S + (step - 1) as f64 * STEP_S
}

/// Most often at the switch to one of these epochs, and otherwise in its notice or just after it.
fn moment(rng: &mut Xoshiro256PlusPlus, steps: std::ops::RangeInclusive<usize>) -> f64 {
    let offset_s = if rng.random_ratio(2, 3) { -3.0..3.0 } else { -80.0..22.0 };
    switch_s(rng.random_range(steps)) + rng.random_range(offset_s)
}

fn pick<T: Copy>(rng: &mut Xoshiro256PlusPlus, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}
