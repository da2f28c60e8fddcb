//! The world that a workload describes. All of it, keys included, follows from the workload and the
//! founding time, so machines that found it separately get the same one.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result};
use hollowmere_protocol::{Domain, Founding, FoundingRecord, Roots, WorldParams, keys::WitnessKey};
use hollowmere_rules::Params;
use hollowmere_state::{Disk, Folder, Threads};

use crate::workload::Workload;

pub fn params(workload: &Workload) -> Result<WorldParams> {
    let world = workload.world;
    let params =
        Params::derive(workload.seed, world.citizens, world.entities, world.state_mb.try_into()?);
    params.check().map_err(|error| anyhow::anyhow!("the rules allow no such world: {error}"))?;
    Ok(hollowmere_state::world_params(&params))
}

pub fn key_seed(workload: &Workload, witness: usize) -> [u8; 32] {
    Domain::named("hollowmere/lab/witness").hash_encoded(&(workload.seed, witness)).0
}

pub fn key(workload: &Workload, witness: usize) -> WitnessKey {
    WitnessKey::from_seed(&key_seed(workload, witness))
}

pub fn witness_name(witness: usize) -> String {
    format!("witness-{witness}")
}

/// Generates the first state: into a folder, or else only to learn its roots.
pub fn first_state(workload: &Workload, folder: Option<&Path>, threads: usize) -> Result<Roots> {
    let disk = folder.map(Folder::open).transpose()?.map(|disk| Arc::new(disk) as Arc<dyn Disk>);
    hollowmere_state::found(&params(workload)?, disk, &Threads::new(threads), |_, _| ())
        .context("cannot write the first state")
}

pub fn founding(workload: &Workload, roots: Roots, founded_at_ms: u64) -> Result<Founding> {
    let card = |witness| key(workload, witness).card(&witness_name(witness));
    let cards = (0..workload.world.witnesses).map(card).collect();
    let mut record =
        FoundingRecord::new(&workload.name, founded_at_ms, cards, params(workload)?, roots);
    record.lane_quota = workload.world.lane_quota.unwrap_or(record.lane_quota);
    Ok(record.check()?)
}
