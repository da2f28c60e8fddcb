//! Executes the certified inputs afresh, and looks whether bots were shown what was really there.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use anyhow::Result;
use hollowmere::{
    Program,
    replay::{Replay, Source},
};
use hollowmere_protocol::{Action, Founding, Tick, TickRecord};
use hollowmere_state::{Execute, Executed, Loader, Origin, Threads, World};

use super::{Findings, Promise, Verdict, succession};
use crate::bots::record::View;

/// As `hollowmere replay` does it, up to tick `last`. The state goes to a folder in `scratch`.
pub fn replay_archive(
    founding: &Arc<Founding>,
    archive: &Path,
    scratch: &Path,
    last: Tick,
    verdict: &mut Verdict,
) -> Result<()> {
    let Verdict { views, findings, .. } = verdict;
    let scratch = tempfile::Builder::new().prefix("replay-").tempdir_in(scratch)?;
    let threads = Threads::new(std::thread::available_parallelism()?.get().min(8));
    let mut source = Source::open(founding, &[archive.to_string_lossy()])?;
    let confirm = |_: &_, executed: &_| confirm_views(founding, executed, views, findings);
    let library = Program::HOLLOWMERE.library(founding);
    if let Some(module) = founding.founding_module() {
        let own = Program::HOLLOWMERE.module_with(module);
        library.found_on(&own.map_or_else(|| source.founding_module(module), Ok)?)?;
    }
    let replayed = Replay::open(founding, library, scratch.path(), &threads, |_, _| ())
        .and_then(|mut replay| replay.run(&mut source, last, confirm));
    if let Err(error) = replayed {
        findings.add(Promise::Replay, format!("{error:#}"));
    }
    Ok(())
}

/// For a small world whose history is at hand.
pub fn replay_in_memory(
    founding: &Arc<Founding>,
    history: &[Arc<TickRecord>],
    verdict: &mut Verdict,
) {
    let Verdict { views, findings, .. } = verdict;
    // The replay finds each committee in the state that it computes, and takes nobody's word.
    let (known, founding) = (founding, &Arc::new(founding.fresh()));
    // That differs from this build only in a run whose seats have all gone over to it.
    let executor = crate::sim::NextBuild::new(founding.clone());
    let mut state = (first_world(founding), founding.first_header());
    for record in history {
        if !Action::check_all(record.inputs.iter(), founding, &mut rand::rng()) {
            let case = format!("tick {} holds an action that its key did not sign", record.tick());
            findings.add(Promise::Replay, case);
        }
        if !record.inputs.has_true_seed(founding, record.tick()) {
            findings.add(Promise::Replay, format!("tick {} has a false seed", record.tick()));
        }
        let executed = executor.execute(&state.0, &state.1, &record.inputs).ok();
        let Some(executed) = executed.filter(|it| it.header == record.certificate.header) else {
            let case = format!("executing tick {} does not give the certified hash", record.tick());
            return findings.add(Promise::Replay, case);
        };
        let certified = match record.certificate.clone().verify(founding) {
            Ok(certified) => certified,
            Err(error) => return findings.add(Promise::Saved, error.to_string()),
        };
        if let Some(handover) = executed.world.handover(&certified) {
            for chain in [founding, known] {
                if let Err(error) = succession::learn(chain, handover.clone(), findings) {
                    return findings.add(Promise::Replay, error.to_string());
                }
            }
        }
        confirm_views(founding, &executed, views, findings);
        state = (executed.world, executed.header);
    }
}

/// Shows every state of a history that has [replayed](replay_in_memory).
pub fn each_state(
    founding: &Arc<Founding>,
    history: &[Arc<TickRecord>],
    mut show: impl FnMut(&World),
) {
    let executor = crate::sim::NextBuild::new(founding.clone());
    let (mut world, mut header) = (first_world(founding), founding.first_header());
    for record in history {
        Executed { world, header, .. } =
            executor.execute(&world, &header, &record.inputs).expect("it replays");
        show(&world);
    }
}

fn first_world(founding: &Founding) -> World {
    let library = Program::HOLLOWMERE.library(founding);
    let module = founding.founding_module().and_then(|it| Program::HOLLOWMERE.module_with(it));
    module.inspect(|wasm| library.take_founding_module(wasm));
    World::first(library, founding.first_context(), &Threads::ONE)
        .founded_as(Origin::Recorded(founding.first_state))
}

fn confirm_views(
    founding: &Founding,
    Executed { header, world, faults, .. }: &Executed,
    views: &mut BTreeSet<(Tick, View)>,
    findings: &mut Findings,
) {
    if let Some(fault) = faults.first() {
        findings.add(Promise::Replay, fault.to_string());
    }
    while let Some(&(tick, view)) = views.first().filter(|(tick, _)| *tick <= header.tick) {
        views.pop_first();
        let areas = view.centre.surroundings(founding.world.areas_per_side);
        let scenes = areas.into_iter().map(|area| world.scene_hash(area));
        if tick == header.tick && view != View::new(view.centre, scenes) {
            let case =
                format!("in tick {tick} a bot was shown false scenes around {:?}", view.centre);
            findings.add(Promise::CertifiedOnly, case);
        }
    }
}
