//! From a seed to a workload in which logs, states and archives are lost or restored each by itself.
//!
//! Up to a third stop and miss some ticks. Then the signers of those ticks lose folders, so that the
//! newest certificates may be left in any one place. In every other seed the operators risk a fork, by
//! false standing words or by reopening however few are counted. Only [`super::holdings`] guards those.

use std::fmt::Write;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};

use super::restores::{CALM_MS, STOPS, pick, write_fault};

/// Every seed from this one up to [`super::FIRST_WITH_WRONG_FOLDERS`] loses folders separately, and no earlier seed does.
pub const FIRST_WITH_FOLDERS: u64 = 1_000_000_000_000;

pub fn draw(seed: u64) -> String {
    let stream = blake3::derive_key("hollowmere/lab/folders", &seed.to_le_bytes());
    let rng = &mut Xoshiro256PlusPlus::from_seed(stream);
    let (witnesses, may_fork) = (pick(rng, &[4, 4, 4, 5, 7]), seed % 2 == 1);
    let mut ids = Vec::from_iter(0..witnesses);
    ids.shuffle(rng);
    let (stale, signers) = ids.split_at(pick(rng, &[0, 1, (witnesses - 1) / 3]));
    let hit_count = if may_fork { signers.len() } else { rng.random_range(1..=signers.len()) };
    let (hit, holders) = signers.split_at(hit_count);
    let (parting_ms, apart_ms) = (rng.random_range(1_000..8_000), rng.random_range(1_000..25_000));
    let (at_ms, mut faults, mut mended_ms) = (parting_ms + apart_ms, String::new(), 0_u64);
    let mut add = |at_ms: u64, for_ms: u64, harm: &str, ids: &[usize]| {
        mended_ms = mended_ms.max(write_fault(&mut faults, at_ms, for_ms, harm, ids));
    };
    for &id in stale {
        add(parting_ms, apart_ms + 1_000, pick(rng, &STOPS), &[id]);
    }
    let are_all_logs_images = may_fork && rng.random();
    for &id in hit {
        let in_place = !are_all_logs_images && rng.random_ratio(1, 4);
        for folder in ["log", "state", "archive"] {
            let any_ms = rng.random_range(1..at_ms);
            let restore = |age_ms: u64| {
                format!("'rollback', age_s = {}, in_place = {in_place}", age_ms as f64 / 1000.0)
            };
            let harm = match rng.random_range(0..5) {
                _ if folder == "log" && are_all_logs_images => restore(apart_ms - 100),
                0 => "'wipe'".to_owned(),
                1 => restore(any_ms),
                2 | 3 if folder != "log" || !may_fork => continue,
                _ => restore(apart_ms - 100),
            };
            add(at_ms, 1_000, &format!("{harm}, only = '{folder}'"), &[id]);
        }
    }
    for &id in holders {
        if rng.random() {
            add(at_ms, rng.random_range(500..12_000), pick(rng, &STOPS), &[id]);
        }
    }
    // What a witness has found out, or was shown, must outlast a restart in the midst of the recovery.
    if rng.random() {
        add(
            at_ms + rng.random_range(1_200..14_000),
            1_000,
            pick(rng, &["'kill'", "'power_loss'"]),
            &ids,
        );
    }
    let risks = if may_fork { risks(rng, hit) } else { String::new() };
    let (round_trip_ms, for_s) = (pick(rng, &[10, 200, 200]), (mended_ms + CALM_MS) / 1000);
    format!(
        "# Folders are lost separately.
name = 'seed-{seed}'
seed = {seed}
world = {{ witnesses = {witnesses}, citizens = 60, entities = 400, state_mb = 0 }}
network = {{ round_trip_ms = {round_trip_ms}, jitter_ms = 10 }}
phase = [{{ for_s = {for_s}, online = 8, actions_per_s = 30, mix = {{ move = 1 }} }}]
fault = [\n{faults}]

[simulator]
crashes_between_writes = true
varies_housekeeping = true
sharing_nothing = 0
{risks}"
    )
}

fn risks(rng: &mut Xoshiro256PlusPlus, hit: &[usize]) -> String {
    let mut text = "may_fork = true\nends_in_blackout = false\noperators = 'reckless'\n".to_owned();
    let (shown, damaged) = (pick(rng, hit), pick(rng, hit));
    for risk in [
        "standing_word = 'never-restored'".to_owned(),
        format!("is_shown = {shown}"),
        format!("keeps_its_state = {damaged}\nkept_state_is_damaged = true"),
    ] {
        if rng.random_ratio(1, 4) {
            let _ = writeln!(text, "{risk}");
        }
    }
    text
}
