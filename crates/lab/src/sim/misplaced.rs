//! From a seed to a workload in which paths lead to the wrong folders for a while, and how that is judged.
//!
//! Nothing is destroyed, and no operator names a tick in a waiver. So no certified tick may be lost or signed
//! anew, whatever else the operators give up or risk. That rests on one assumption, which the draws keep:
//! where operators take risks, at most a third of the keys have lost the tick that is noted beside them.

use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus,
    seq::{IndexedRandom, SliceRandom},
};

use super::{
    Played,
    restores::{CALM_MS, STOPS, pick, write_fault},
};
use crate::{
    tap::{Kind, Signed},
    workload::Manner,
};

/// Every seed from this one up to [`super::FIRST_NEWLY_FOUNDED`] has wrong folders, and no earlier seed does.
pub const FIRST_WITH_WRONG_FOLDERS: u64 = 2_000_000_000_000;

struct Draw {
    rng: Xoshiro256PlusPlus,
    /// Those whose key folders may be wrong come first.
    ids: Vec<usize>,
    wrong_key_count: usize,
    /// Whether a power cut leaves no signer a true data folder, so that only the keys' notes prevent a fork.
    spares_nothing: bool,
    faults: String,
    mended_ms: u64,
}

pub fn draw(seed: u64) -> String {
    let stream = blake3::derive_key("hollowmere/lab/misplaced", &seed.to_le_bytes());
    let mut rng = Xoshiro256PlusPlus::from_seed(stream);
    let (witnesses, takes_risks) = (pick(&mut rng, &[4, 4, 4, 5, 7]), rng.random_ratio(3, 4));
    let mut ids = Vec::from_iter(0..witnesses);
    ids.shuffle(&mut rng);
    let wrong_key_count = if takes_risks { (witnesses - 1) / 3 } else { witnesses };
    let spares_nothing = seed % 4 == 3;
    let mut draw =
        Draw { rng, ids, wrong_key_count, spares_nothing, faults: String::new(), mended_ms: 0 };
    for _ in 0..draw.rng.random_range(1..=3) {
        let at_ms = draw.mended_ms + draw.rng.random_range(3_000..15_000);
        match draw.rng.random_range(0..4) {
            0 => draw.archives_drop_out(at_ms),
            1 => draw.disks_change_under_a_few(at_ms),
            _ => draw.power_cut(at_ms),
        }
    }
    let Draw { mut rng, faults, mended_ms, .. } = draw;
    let operators = if takes_risks { "reckless" } else { "careful" };
    let word = if takes_risks && rng.random_ratio(1, 3) { "never-restored" } else { "none" };
    let (round_trip_ms, for_s) = (pick(&mut rng, &[10, 200]), (mended_ms + CALM_MS) / 1000);
    let kind = if spares_nothing { " Power cuts spare nothing." } else { "" };
    format!(
        "# Paths lead to the wrong folders.{kind}
name = 'seed-{seed}'
seed = {seed}
world = {{ witnesses = {witnesses}, citizens = 60, entities = 400, state_mb = 0 }}
network = {{ round_trip_ms = {round_trip_ms}, jitter_ms = 10 }}
phase = [{{ for_s = {for_s}, online = 8, actions_per_s = 12, mix = {{ move = 1 }} }}]
fault = [\n{faults}]

[simulator]
crashes_between_writes = true
varies_housekeeping = true
sharing_nothing = 0
ends_in_blackout = false
keys_lie_apart = true
operators = '{operators}'
standing_word = '{word}'
"
    )
}

impl Draw {
    fn add(&mut self, at_ms: u64, for_ms: u64, harm: &str, ids: &[usize]) {
        self.mended_ms =
            self.mended_ms.max(write_fault(&mut self.faults, at_ms, for_ms, harm, ids));
    }

    /// An old copy is from `copied_ms` or from any time.
    fn misplace(&mut self, (at_ms, for_ms, copied_ms): (u64, u64, u64), how: &str, id: usize) {
        let any_ms = self.rng.random_range(0..at_ms);
        let age_s = (at_ms - pick(&mut self.rng, &[copied_ms, copied_ms, any_ms])) as f64 / 1000.0;
        let age = if how.contains("'old'") { format!(", age_s = {age_s}") } else { String::new() };
        self.add(at_ms, for_ms, &format!("'misplace', {how}{age}"), &[id]);
    }

    /// Each folder by itself, or all three on one disk.
    fn misplace_any(&mut self, times: (u64, u64, u64), id: usize) {
        let is_one_disk = self.rng.random();
        let has_wrong_key = self.ids[..self.wrong_key_count].contains(&id) && self.rng.random();
        let folders = match is_one_disk {
            true => vec![""],
            false => vec![", only = 'log'", ", only = 'state'", ", only = 'archive'"],
        };
        for only in folders.into_iter().chain(has_wrong_key.then_some(", only = 'key'")) {
            let shows = pick(&mut self.rng, &["empty", "used", "old", "old", "old", "error"]);
            let is_bare = self.rng.random_ratio(1, 4);
            let (at_ms, for_ms, copied_ms) = times;
            let for_ms = for_ms + pick(&mut self.rng, &[0, 0, 4_000]);
            if is_one_disk || self.rng.random_ratio(2, 3) {
                let how = format!("shows = '{shows}', bare = {is_bare}{only}");
                self.misplace((at_ms, for_ms, copied_ms), &how, id);
            }
        }
    }

    /// For long enough that logs are pruned.
    fn archives_drop_out(&mut self, at_ms: u64) {
        let for_ms = self.rng.random_range(10_000..40_000);
        for id in self.ids.clone() {
            let shows = pick(&mut self.rng, &["empty", "empty", "used", "old"]);
            let how = format!("shows = '{shows}', bare = true, only = 'archive'");
            self.misplace((at_ms, for_ms, at_ms / 2), &how, id);
            if self.rng.random_ratio(1, 4) {
                let restart_ms = at_ms + self.rng.random_range(0..for_ms);
                self.add(restart_ms, 1_000, "'kill'", &[id]);
            }
        }
    }

    fn disks_change_under_a_few(&mut self, at_ms: u64) {
        let count = self.rng.random_range(1..=2);
        for id in Vec::from_iter(self.ids.sample(&mut self.rng, count).copied()) {
            let times = (at_ms, self.rng.random_range(500..25_000), at_ms / 2);
            self.misplace_any(times, id);
        }
    }

    /// Up to a third stop and miss some ticks. Then the signers of those ticks start on the wrong folders.
    fn power_cut(&mut self, parting_ms: u64) {
        let mut ids = self.ids.clone();
        ids.shuffle(&mut self.rng);
        let (stale, signers) = ids.split_at(pick(&mut self.rng, &[0, 1, (ids.len() - 1) / 3]));
        let apart_ms = self.rng.random_range(2_000..15_000);
        let (at_ms, for_ms) = (parting_ms + apart_ms, self.rng.random_range(5_000..40_000));
        for &id in stale {
            let stop = pick(&mut self.rng, &STOPS);
            self.add(parting_ms, apart_ms + 1_500, stop, &[id]);
        }
        let cut = pick(&mut self.rng, &["'power_loss'", "'power_loss'", "'kill'"]);
        self.add(at_ms, 1_500, cut, signers);
        let spared_count = pick(&mut self.rng, &[0, 0, 1, 2]);
        let times = (at_ms + 500, for_ms, parting_ms);
        for (place, &id) in signers.iter().enumerate() {
            if self.spares_nothing {
                let shows = pick(&mut self.rng, &["old", "old", "empty", "used"]);
                self.misplace(times, &format!("shows = '{shows}'"), id);
            } else if place >= spared_count {
                self.misplace_any(times, id);
            }
        }
        if self.rng.random_ratio(1, 3) {
            let again_ms = at_ms + self.rng.random_range(2_000..for_ms);
            self.add(again_ms, 1_000, cut, &ids);
        }
    }
}

/// Takes the place of the promises of time, which do not hold while a quorum lacks its disks.
pub fn failures(played: &Played) -> Vec<String> {
    let Played { plan, history, certified, .. } = played;
    let mut failures = Vec::new();
    let twice = certified.windows(2).find(|pair| pair[0].0 == pair[1].0);
    failures.extend(twice.map(|pair| format!("Fork: tick {} has two certificates", pair[0].0)));
    let newest = certified.last().map_or(0, |it| it.0.0);
    if (history.len() as u64) < newest {
        failures.push(format!("Lost: tick {} of {newest} is on no disk", history.len() + 1));
    }
    // A known issue: members who enter a reopening on stand-ins, and then lose those, can strand the others.
    let mended_ms = played.faults.faults.iter().filter_map(|it| it.ended_ms).max();
    let is_early = |it: &Signed| it.kind == Kind::Approval && Some(it.at_ms) < mended_ms;
    let must_resume = plan.workload.simulator.operators >= Manner::Reckless
        && played.is_newest_in_place
        && !played.signed.iter().any(is_early);
    if must_resume && newest < plan.tick_at(plan.end_ms()).0 {
        failures.push(format!("Stalled: at tick {newest}, although every true disk is back"));
    }
    failures
}
