//! From a seed to a workload with a rush of up to four times what the cap, the machines or the links bear.
//!
//! Links may be slower than their witnesses are told, and a third may fail or cheat meanwhile. No tick may be late, and
//! players must be back 10 s after the rush.

use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus,
    seq::{IndexedRandom, SliceRandom},
};

pub const FIRST_WITH_RUSHES: u64 = 500_000_000;

/// Each bot and action stands for 100, so this is the cap of the recommended machine.
const TICK_WORK: u32 = 960;
const HARMS: [&str; 6] = [
    "do = 'kill'",
    "do = 'pause'",
    "do = 'byzantine', how = 'stuff'",
    "do = 'byzantine', how = 'censor'",
    "do = 'byzantine', how = 'dawdle'",
    "do = 'byzantine', how = 'wrong_hash'",
];

pub fn draw(seed: u64) -> String {
    let stream = blake3::derive_key("hollowmere/lab/rushes", &seed.to_le_bytes());
    let rng = &mut Xoshiro256PlusPlus::from_seed(stream);
    let witnesses = *[7, 7, 10].choose(rng).expect("there are some");
    let (short, scale, link) = match rng.random_range(0..3) {
        0 => ("the cap", 100, String::new()),
        1 => ("processor", rng.random_range(150..=400), String::new()),
        _ => {
            let (mbit_s, factor) =
                (rng.random_range(2..=5), [1, 3, 300].choose(rng).expect("some"));
            (
                "link",
                100,
                format!(", link_mbit_s = {mbit_s}, declared_mbit_s = {}", mbit_s * factor),
            )
        }
    };
    let (calm_s, rush_s) = (rng.random_range(3..=8), rng.random_range(4..=14));
    let (calm_per_s, rush_per_s) = (rng.random_range(2..=60), rng.random_range(620..=960));
    let mut ids = Vec::from_iter(0..witnesses);
    ids.shuffle(rng);
    ids.truncate(rng.random_range(1..=(witnesses - 1) / 3));
    let (at_s, harm) = (rng.random_range(0..calm_s + rush_s), HARMS.choose(rng).expect("some"));
    let for_s = rng.random_range(1..=calm_s + rush_s - at_s);
    let fault = format!("{{ at_s = {at_s}, for_s = {for_s}, {harm}, who = {{ ids = {ids:?} }} }}");
    let fault = if rng.random() { fault } else { String::new() };
    let gateway_skew = [0.0, 0.3, 0.6].choose(rng).expect("some");
    format!(
        "# A rush, short of {short}.
name = 'seed-{seed}'
seed = {seed}
world = {{ witnesses = {witnesses}, citizens = 1200, entities = 3000, state_mb = 1, tick_work = {TICK_WORK} }}
network = {{ round_trip_ms = 200, jitter_ms = 10{link} }}
phase = [
    {{ for_s = {calm_s}, online = 300, actions_per_s = {calm_per_s}, gateway_skew = {gateway_skew:?}, mix = {{ move = 1, say = 3 }} }},
    {{ for_s = {rush_s}, actions_per_s = {rush_per_s} }},
    {{ for_s = 20, actions_per_s = {calm_per_s} }},
]
fault = [{fault}]
simulator = {{ scale = {scale}, sharing_nothing = 0, ends_in_blackout = false }}
"
    )
}
