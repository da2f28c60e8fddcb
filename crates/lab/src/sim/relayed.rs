//! Seeds whose players and spectators reach only relays, some of which fail or cheat.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};

use super::draw::{self, FIRST_NEWLY_FOUNDED};
use crate::workload::Workload;

/// This seed plus `n` is the seed `n` in a newly founded world, with relays.
pub const FIRST_WITH_RELAYS: u64 = 2 * FIRST_NEWLY_FOUNDED;

const HARMS: [&str; 5] = [
    "do = 'kill_relay'",
    "do = 'pause_relay'",
    "do = 'byzantine_relay'\nhow = 'lie'",
    "do = 'byzantine_relay'\nhow = 'drop'",
    "do = 'byzantine_relay'\nhow = 'stall'",
];

pub fn draw(seed: u64) -> String {
    let text = draw::draw(FIRST_NEWLY_FOUNDED + seed % FIRST_NEWLY_FOUNDED);
    let workload: Workload = text.parse().expect("every seed draws a workload");
    let stream = blake3::derive_key("hollowmere/lab/relays", &seed.to_le_bytes());
    let rng = &mut Xoshiro256PlusPlus::from_seed(stream);
    let mut file: toml::Table = text.parse().expect("a workload is TOML");
    let set = |table: &mut toml::Value, key: &str, value: u32| {
        table.as_table_mut().expect("it is a table").insert(key.into(), value.into());
    };
    set(&mut file["world"], "relays", rng.random_range(1..=2));
    set(&mut file["phase"][0], "spectators", workload.phases[0].online.div_ceil(3));
    let half_s = workload.length_ms() / 2_000;
    let faults = file.entry("fault").or_insert(toml::Value::Array(Vec::new()));
    // All at one seat, which then counts like one more cheat at its door.
    let seat = rng.random_range(0..workload.seatings.founder_count());
    for _ in 0..rng.random_range(1..=3) {
        let (at_s, for_s) = (rng.random_range(0..=half_s), rng.random_range(1..=12));
        let harm = HARMS.choose(rng).expect("there are some");
        let fault = format!("at_s = {at_s}\nfor_s = {for_s}\nwho = {{ ids = [{seat}] }}\n{harm}");
        let fault: toml::Table = fault.parse().expect("it is TOML");
        faults.as_array_mut().expect("faults are a list").push(fault.into());
    }
    file.to_string()
}
