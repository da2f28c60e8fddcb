//! Executes history again from the founding record alone, and compares every state hash.
//!
//! Five stages work side by side: reading ticks, checking their signatures, executing them, freeing
//! them, and writing checkpoints, which keep memory flat and let a replay resume.

mod checked;
mod export;
mod follow;
mod rescued;
mod retry;
mod source;
mod start;

pub use export::Export;
pub use source::Source;
pub use start::prepare;

use std::{
    path::Path,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context, anyhow, bail, ensure};
use hollowmere_protocol::{Certificate, Certified, Founding, HANDOVER_ID, Tick, TickRecord};
use hollowmere_state::{
    self as state, Execute, Executed, Executor, Instability, Opened, Rulebook, Store, Threads,
    World, Writes,
};

/// About 50 ticks at peak.
const CHECKPOINT_INPUTS: usize = 1_000_000;
const CHECKPOINT_TICKS: u64 = 10_000;
const EXPLAINED_TICKS_MAX: usize = 10;

pub struct Replay {
    founding: Arc<Founding>,
    rulebook: Rulebook<'static>,
    executor: Executor,
    store: Store,
    world: World,
    certified: Certified,
    unstable: UnstableTicks,
    export: Option<Export>,
    /// Since the last checkpoint.
    unsaved_inputs: usize,
}

/// The ticks that gave their certified hash only when they were executed again.
#[derive(Default)]
pub struct UnstableTicks {
    pub count: usize,
    /// The first ten.
    pub explained: Vec<Instability>,
}

/// This build does not arrive at what a quorum signed.
#[derive(Debug)]
pub struct Differs {
    pub record: Arc<TickRecord>,
    pub executed: Executed,
    /// If the tick gave different results, of which none is the certified one.
    pub instability: Option<Instability>,
}

impl Replay {
    /// Goes on from the checkpoint in `folder`, or else makes the first state there.
    pub fn open(
        founding: &Arc<Founding>,
        rulebook: impl Into<Rulebook<'static>>,
        folder: &Path,
        threads: &Threads,
        progress: impl Fn(u64, u64) + Sync,
    ) -> anyhow::Result<Self> {
        let rulebook = rulebook.into();
        let disk = || state::Folder::open(folder).map(Arc::new);
        let mut opened = Store::open(disk()?, founding, threads)?;
        if let Some(error) = opened.0.read_error() {
            bail!("cannot go on from the state in {}: {error}", folder.display());
        }
        if let Opened::Scrap(_) = opened.1 {
            drop(opened);
            state::discard(&*disk()?)?;
            let first = (founding.first_context(), state::Origin::Recorded(founding.first_state));
            state::found(rulebook, first, Some(disk()?), threads, progress)
                .with_context(|| format!("cannot write the first state to {}", folder.display()))?;
            opened = Store::open(disk()?, founding, threads)?;
        }
        let (store, Opened::Whole(snapshot)) = opened else {
            bail!("tick 0 is bad: the world's parameters do not give the founding record's roots");
        };
        let (world, certified) = snapshot.into_parts();
        if let Some(handover) = world.handover(&certified) {
            founding.learn(handover)?;
        }
        let executor = Executor::new(founding.clone(), rulebook, threads.clone());
        let unstable = UnstableTicks::default();
        Ok(Self {
            founding: founding.clone(),
            rulebook,
            executor,
            store,
            world,
            certified,
            unstable,
            export: None,
            unsaved_inputs: 0,
        })
    }

    /// From now on, every tick that is found good is also written there.
    pub fn export_to(&mut self, mut export: Export) -> anyhow::Result<()> {
        export.begin(&self.world, &self.certified.header)?;
        self.export = Some(export);
        Ok(())
    }

    pub fn unstable(&self) -> &UnstableTicks {
        &self.unstable
    }

    /// The last tick that was found good.
    pub fn certified(&self) -> &Certified {
        &self.certified
    }

    pub fn world(&self) -> &World {
        &self.world
    }

    /// Shows `each` every tick that came out as certified, and stops at the first that does not.
    pub fn run(
        &mut self,
        source: &mut Source,
        to: Tick,
        mut each: impl FnMut(&TickRecord, &Executed),
    ) -> anyhow::Result<()> {
        let Self {
            founding,
            rulebook,
            executor,
            store,
            world,
            certified,
            unstable,
            export,
            unsaved_inputs,
        } = self;
        let (founding, store, first) = (&**founding, &*store, certified.tick().next());
        // The source has checked every certificate. Only those that are kept are checked again.
        let certify = |last: &Certificate| last.clone().verify(founding).expect("it passed before");
        let mut last = certified.certificate().clone();
        let checkers = &checked::threads()?;
        let result = thread::scope(|scope| {
            let records = checked::ticks(scope, (source, checkers), founding, first, to);
            let (save, saves) = mpsc::sync_channel::<(World, Certified)>(0);
            let saver = scope.spawn(move || {
                saves.iter().try_for_each(|(world, certified)| store.checkpoint(&world, &certified))
            });
            let (free, spent) = mpsc::sync_channel(2);
            scope.spawn(move || spent.iter().for_each(drop));
            for read in records {
                let (rescued, record, has_true_seed) = read?;
                let tick = record.tick();
                let (base, next) = ((world.clone(), last.header), &record.certificate.header);
                let (base, parent) =
                    rescued.execute((founding, executor), base, next, export.as_mut())?;
                rescued::check_chain(founding, &base, &parent)?;
                // Only now, since under a forged chain even a true seed fails.
                ensure!(
                    has_true_seed,
                    "tick {tick} is bad: a quorum certified a seed that is no witness's signature of it"
                );
                let execute =
                    || Ok(executor.execute(&base, &parent, &record.inputs)?.following(next));
                let retry::Tries { best: executed, other } =
                    retry::until_certified(&record.certificate.header, execute)
                        .with_context(|| format!("cannot execute tick {tick}"))?;
                let explain = |other: Executed| {
                    let results = [&other, &executed].map(|it| Writes::of(it, &record.inputs));
                    Instability::between(
                        (*rulebook, founding),
                        &base,
                        &record.inputs,
                        results.each_ref(),
                    )
                };
                if executed.header != record.certificate.header {
                    let instability = other.map(explain);
                    return Err(anyhow!(Differs { record, executed, instability }));
                }
                unstable.count += usize::from(other.is_some());
                if unstable.explained.len() < EXPLAINED_TICKS_MAX {
                    unstable.explained.extend(other.map(explain));
                }
                // The source's chain may be short, and it must not be another than the state's.
                if executed.changed.binary_search(&HANDOVER_ID).is_ok()
                    && let Some(handover) = executed.world.handover(&certify(&record.certificate))
                {
                    founding.learn(handover)?;
                }
                if let Some(export) = export {
                    export.add_tick(&record.inputs, &executed)?;
                }
                each(&record, &executed);
                *world = executed.world.clone();
                last = record.certificate.clone();
                *unsaved_inputs += record.inputs.len();
                let _ = free.send((base, executed, record));
                if *unsaved_inputs >= CHECKPOINT_INPUTS || tick.is_multiple_of(CHECKPOINT_TICKS) {
                    *unsaved_inputs = 0;
                    // First, since a later run could not export the ticks before its checkpoint.
                    export.as_mut().map_or(Ok(()), Export::finish)?;
                    if save.send((world.clone(), certify(&last))).is_err() {
                        break;
                    }
                }
            }
            drop(save);
            saver.join().expect("it does not panic").context("cannot write a checkpoint")
        });
        *certified = certify(&last);
        result.and(export.as_mut().map_or(Ok(()), Export::publish))
    }

    /// So that the next replay in this folder starts after the last good tick, unless the export has
    /// failed before that tick.
    pub fn save(&self) -> anyhow::Result<()> {
        if self.export.as_ref().is_some_and(|it| !it.can_go_on_after(self.certified.tick())) {
            return Ok(());
        }
        self.store.checkpoint(&self.world, &self.certified).context("cannot write a checkpoint")
    }
}

impl std::fmt::Display for Differs {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (ours, theirs) = (&self.executed.header, &self.record.certificate.header);
        write!(f, "tick {} is bad: executing it does not give the certified hash", theirs.tick)?;
        if let Some(instability) = &self.instability {
            write!(f, "\n  the rules are not deterministic: {instability}")?;
        }
        for (name, ours, theirs) in [
            ("state hash", ours.state_hash(), theirs.state_hash()),
            ("previous", ours.previous, theirs.previous),
            ("receipts", ours.receipts, theirs.receipts),
            ("entities", ours.entities, theirs.entities),
            ("scenes", ours.scenes, theirs.scenes),
        ] {
            if ours != theirs {
                write!(f, "\n  {name:10}  certified {theirs:.16}  executed {ours:.16}")?;
            }
        }
        let differing =
            self.record.inputs.iter().zip(&self.record.outcomes).filter(|(it, theirs)| {
                let ours =
                    self.executed.receipts.of(it.citizen).iter().find(|r| r.action == it.id());
                ours.map(|receipt| &receipt.outcome) != theirs.as_ref()
            });
        differing.take(5).try_for_each(|(action, _)| {
            write!(f, "\n  citizen {}'s action {} ends otherwise", action.citizen, action.sequence)
        })
    }
}

impl std::error::Error for Differs {}
