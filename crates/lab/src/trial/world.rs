//! The world that a workload describes. All of it, keys included, follows from the workload and the
//! founding time, so machines that found it separately get the same one.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result};
use hollowmere::{FoundingRules, Program};
use hollowmere_game::Game;
use hollowmere_protocol::{
    Action, Domain, Founding, FoundingRecord, Roots, WorldParams, keys::WitnessKey,
};
use hollowmere_rules::Hollowmere;
use hollowmere_state::{Disk, Folder, Origin, Threads};

use crate::workload::{Cheat, Phase, Rules, Workload, World};

pub fn params(workload: &Workload) -> Result<WorldParams> {
    let world = workload.world;
    let params = WorldParams::derive(
        workload.seed,
        world.citizens,
        world.entities,
        world.state_mb.try_into()?,
    );
    params
        .check()
        .and(Hollowmere.check(&hollowmere_game::Context::new(&params)))
        .map_err(|error| anyhow::anyhow!("the rules allow no such world: {error}"))?;
    Ok(params)
}

pub fn rules(workload: &Workload) -> Result<FoundingRules> {
    let version = (workload.world.rules == Some(Rules::Native)).then_some(1);
    Program::HOLLOWMERE.founding_rules(None, version)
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
    let (params, FoundingRules { version, library, .. }) = (params(workload)?, rules(workload)?);
    let first = hollowmere_game::Context { version, ..hollowmere_game::Context::new(&params) };
    hollowmere_state::found(library, (first, Origin::New), disk, &Threads::new(threads), |_, _| ())
        .context("cannot write the first state")
}

pub fn founding(workload: &Workload, roots: Roots, founded_at_ms: u64) -> Result<Founding> {
    let card = |witness| key(workload, witness).card(&witness_name(witness));
    let cards = (0..workload.seatings.founder_count()).map(card).collect();
    let mut record = FoundingRecord::new(
        &workload.name,
        founded_at_ms,
        cards,
        Hollowmere.name(),
        params(workload)?,
        roots,
    );
    rules(workload)?.write_into(&mut record);
    let World { tick_work, machine_cores, .. } = workload.world;
    let for_machine = machine_cores.map(FoundingRecord::tick_work_for);
    record.tick_work =
        tick_work.or(for_machine).unwrap_or_else(|| cap_on_one_machine(&record, workload));
    if workload.world.share_history.is_some() {
        record.notice_ticks = FoundingRecord::NOTICE_TICKS_SHORT;
    }
    Ok(record.check()?)
}

/// Witnesses that share a machine bear less than the recommended one. So the cap is twice what the
/// honest load needs, but no more than that machine's, unless a cheat's lane would be lighter than at 7101467.
fn cap_on_one_machine(record: &FoundingRecord, workload: &Workload) -> u32 {
    let count = workload.world.witnesses as u32;
    let busiest = workload.phases.iter().map(Phase::work_per_s).fold(0.0, f64::max);
    let honest = (2.0 * busiest * f64::from(record.tick_ms) / 1000.0) as u32;
    let modest =
        honest.max(256 * count).min(FoundingRecord::tick_work_for(FoundingRecord::CORES_USUAL));
    // Each lane could then hold so many actions.
    let old_quota = (record.world.citizen_slots / count).clamp(512, 65_536);
    let sends_the_longest = [Cheat::Dawdle, Cheat::Frame, Cheat::FrameFork, Cheat::Hoard]
        .into_iter()
        .any(|cheat| workload.has_cheat(cheat));
    let even_share = if workload.has_cheat(Cheat::Flood) {
        // With a share of just that quota, a fifth fewer of a flood's actions reached a tick.
        old_quota * 4 / 3
    } else if sends_the_longest && !workload.has_cheat(Cheat::Stuff) {
        let longest_bytes = Action::HEAD_BYTES + Action::VERB_BYTES_MAX;
        old_quota * longest_bytes.div_ceil(Action::BYTES_PER_WORK) as u32
    } else {
        // Stuffers would fill the whole of a larger cap, which one machine cannot execute for all.
        return modest;
    };
    (count * even_share + honest).min(FoundingRecord::TICK_WORK_MAX)
}
