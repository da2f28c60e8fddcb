//! A world without witnesses, in memory. A native game's tests link [`TestWorld`], and a module's reach it
//! through `hollowmere test-world`. Anyone can derive its keys, so no real world has any use for it.

mod world;

pub use world::TestWorld;

use hollowmere_protocol::{
    Domain, FoundingRecord, Roots, WitnessId, WorldParams, keys::WitnessKey,
};

/// The seed of a witness's key in a test or a trial.
pub fn witness_seed(world_seed: u64, witness: WitnessId) -> [u8; 32] {
    Domain::named("hollowmere/trial-witness").hash_encoded(&(world_seed, witness)).0
}

/// A record of the game that ships, with a short notice, and the keys of its witnesses.
pub fn found(
    witness_count: usize,
    founded_at_ms: u64,
    world: WorldParams,
    roots: Roots,
) -> (FoundingRecord, Vec<WitnessKey>) {
    let seeds = (0..witness_count as WitnessId).map(|witness| witness_seed(world.seed, witness));
    let keys: Vec<_> = seeds.map(|seed| WitnessKey::from_seed(&seed)).collect();
    let cards = keys.iter().enumerate().map(|(id, key)| key.card(&format!("witness-{id}")));
    let record =
        FoundingRecord::new("trial", founded_at_ms, cards.collect(), "hollowmere", world, roots);
    (FoundingRecord { notice_ticks: FoundingRecord::NOTICE_TICKS_SHORT, ..record }, keys)
}
