//! From a seed to a workload in which nobody cheats, and any number of disks are restored or wiped.
//!
//! Each wave sets the trap that forks a careless world. Up to a third stop and miss some ticks. Then
//! they return beside signers of those ticks whose disks were put back to about the parting.

use std::fmt::Write;

use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus,
    seq::{IndexedRandom, SliceRandom},
};

/// A wipe's allowance, and as long again in which ticks must be on time.
pub(super) const CALM_MS: u64 = 40_000;
pub(super) const STOPS: [&str; 3] = ["'kill'", "'pause'", "'power_loss'"];

pub fn draw(seed: u64) -> String {
    let stream = blake3::derive_key("hollowmere/lab/restores", &seed.to_le_bytes());
    let rng = &mut Xoshiro256PlusPlus::from_seed(stream);
    let witnesses = pick(rng, &[4, 4, 4, 5, 7, 7, 10]);
    let (mut faults, mut at_ms, mut mended_ms) = (String::new(), rng.random_range(0..6_000), 0);
    for _ in 0..rng.random_range(1..=3) {
        mended_ms = wave(rng, witnesses, at_ms, &mut faults).max(mended_ms);
        // The next wave may strike the seconding, the ceremony, or a world that has long gone on.
        let gap_max_ms = pick(rng, &[4_000, 12_000, 45_000]);
        at_ms = mended_ms + rng.random_range(0..gap_max_ms);
    }
    let (round_trip_ms, for_s) = (pick(rng, &[10, 200, 200, 280]), (mended_ms + CALM_MS) / 1000);
    format!(
        "# Any number of restores.
name = 'seed-{seed}'
seed = {seed}
world = {{ witnesses = {witnesses}, citizens = 60, entities = 400, state_mb = 0 }}
network = {{ round_trip_ms = {round_trip_ms}, jitter_ms = 10 }}
phase = [{{ for_s = {for_s}, online = 8, actions_per_s = 8, mix = {{ move = 1 }} }}]
fault = [\n{faults}]
simulator = {{ crashes_between_writes = true, varies_housekeeping = true, sharing_nothing = 0 }}
"
    )
}

/// Returns when its last fault ends.
fn wave(rng: &mut Xoshiro256PlusPlus, witnesses: usize, parting_ms: u64, text: &mut String) -> u64 {
    let mut ids = Vec::from_iter(0..witnesses);
    ids.shuffle(rng);
    let third = (witnesses - 1) / 3;
    let (stale, signers) = ids.split_at(pick(rng, &[0, 1, third, third, third]));
    let (forgetful, holders) = signers.split_at(rng.random_range(1..=signers.len()));
    let apart_ms = rng.random_range(300..6_000);
    let (at_ms, mut mended_ms) = (parting_ms + apart_ms, 0_u64);
    let mut add = |at_ms: u64, for_ms: u64, harm: &str, ids: &[usize]| {
        mended_ms = mended_ms.max(write_fault(text, at_ms, for_ms, harm, ids));
    };
    for &id in stale {
        add(parting_ms, apart_ms + 1_000, pick(rng, &STOPS), &[id]);
    }
    let are_all_images: bool = rng.random();
    for &id in forgetful {
        let any_ms = rng.random_range(1..apart_ms + 3_000);
        let age_s = seconds(pick(rng, &[apart_ms, apart_ms - 100, apart_ms - 250, any_ms]));
        let harm = match rng.random_range(0..4) {
            0 if !are_all_images => "'wipe'".to_owned(),
            1 if !are_all_images => format!("'rollback', age_s = {age_s}, in_place = true"),
            _ => format!("'rollback', age_s = {age_s}"),
        };
        add(at_ms, 1_000, &harm, &[id]);
    }
    for &id in holders {
        if rng.random_ratio(2, 3) {
            add(at_ms, rng.random_range(500..12_000), pick(rng, &STOPS), &[id]);
        }
    }
    mended_ms
}

/// Returns when the fault ends.
pub(super) fn write_fault(
    text: &mut String,
    at_ms: u64,
    for_ms: u64,
    harm: &str,
    ids: &[usize],
) -> u64 {
    let (at_s, for_s) = (seconds(at_ms), seconds(for_ms));
    let who = format!("who = {{ ids = {ids:?} }}");
    let _ = writeln!(text, "  {{ at_s = {at_s}, for_s = {for_s}, do = {harm}, {who} }},");
    at_ms + for_ms
}

pub(super) fn pick<T: Copy>(rng: &mut Xoshiro256PlusPlus, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

fn seconds(ms: u64) -> f64 {
    ms as f64 / 1000.0
}
