//! Seeds in which a third dies, and may return, beside survivors on poor machines.
//!
//! Their disks and hosts stay within the stated bounds, so no tick may be late.

use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus,
    seq::{IndexedRandom, SliceRandom},
};

use crate::schedule::{STOLEN_PERCENT_MAX, SYNC_MS_MAX};

pub const FIRST_WITH_POOR_HOSTS: u64 = 950_000_000;

pub fn draw(seed: u64) -> String {
    let stream = blake3::derive_key("hollowmere/lab/poor hosts", &seed.to_le_bytes());
    let rng = &mut Xoshiro256PlusPlus::from_seed(stream);
    let witnesses = *[4, 7, 7, 10].choose(rng).expect("there are some");
    let mut ids = Vec::from_iter(0..witnesses);
    ids.shuffle(rng);
    let (dead, living) = ids.split_at((witnesses - 1) / 3);
    let (at_s, down_s) = (rng.random_range(6..=12), rng.random_range(2..=14));
    let back = if rng.random() { format!(", for_s = {down_s}") } else { String::new() };
    let mut faults = format!("{{ at_s = {at_s}, do = 'kill', who = {{ ids = {dead:?} }}{back} }},");
    for id in &living[..rng.random_range(1..=dead.len())] {
        let harm = match rng.random() {
            true => format!("'slow_disk', delay_ms = {}", rng.random_range(20..=SYNC_MS_MAX)),
            false => {
                format!("'stolen_cores', percent = {}", rng.random_range(20..=STOLEN_PERCENT_MAX))
            }
        };
        let at_s = rng.random_range(0..=at_s);
        faults += &format!("\n{{ at_s = {at_s}, do = {harm}, who = {{ ids = [{id}] }} }},");
    }
    let (round_trip_ms, per_s) = (rng.random_range(20..=200), rng.random_range(50..=300));
    let shares_cores: bool = rng.random();
    format!(
        "name = 'seed-{seed}'
seed = {seed}
world = {{ witnesses = {witnesses}, citizens = 1000, entities = 3000, state_mb = 1, tick_work = 960 }}
network = {{ round_trip_ms = {round_trip_ms}, jitter_ms = 10 }}
simulator = {{ scale = 100, shares_cores = {shares_cores}, sharing_nothing = 0, ends_in_blackout = false }}
phase = [{{ for_s = 40, online = 200, actions_per_s = {per_s}, mix = {{ move = 3, say = 1 }} }}]
fault = [
{faults}
]
"
    )
}
