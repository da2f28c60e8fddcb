//! Runs certified ticks again with other rules, and collects what comes out otherwise.
//!
//! Each tick starts from the certified state before it, so one difference does not cause later ones.
//! Migrations need many ticks on one state, and are tried afterwards.

mod migration;

use std::{collections::BTreeSet, fmt, sync::Arc, time::Instant};

use hollowmere_governance::{
    amendment::{SCHEDULE_ID, Schedule, is_reserved},
    tagged,
    upgrades::Upgrades,
};
use hollowmere_protocol::{EntityId, Founding, Receipts, Tick, TickRecord};
use hollowmere_sandbox::Library;
use hollowmere_state::{
    Describer, Divergence, Execute, Executed, Executor, Migration, Rulebook, Rules, Threads, World,
};
use hollowmere_witness::SavedTick;

use crate::{candidate::Candidate, node::Node};
use migration::Migrating;

const EXAMPLES_MAX: usize = 5;
const LINE_CHARACTERS_MAX: usize = 300;

pub struct Rehearsal {
    founding: Arc<Founding>,
    library: &'static Library,
    candidate: Candidate,
    version: u32,
    threads: Threads,
    executor: Executor,
    /// The newest tick that was tried, and the migration that would be due after it.
    newest: Option<(Arc<SavedTick>, Option<Migration>)>,
    migrating: Option<Migrating>,
    ticks: Vec<Tick>,
    action_count: usize,
    slowest_ms: u128,
    outcomes: Findings,
    entities: Findings,
    faults: Findings,
}

#[derive(Default)]
struct Findings {
    count: usize,
    examples: Vec<String>,
}

impl Findings {
    fn add(&mut self, example: impl FnOnce() -> String) {
        self.count += 1;
        self.examples.extend((self.examples.len() < EXAMPLES_MAX).then(example));
    }
}

impl Rehearsal {
    pub fn new(node: &Node, candidate: Candidate, version: u32) -> Self {
        let (founding, threads) = (node.founding.clone(), Threads::new(node.config.threads));
        Self {
            executor: Executor::new(
                founding.clone(),
                Rulebook::Loader(candidate.module),
                threads.clone(),
            ),
            founding,
            library: node.library,
            candidate,
            version,
            threads,
            newest: None,
            migrating: None,
            ticks: Vec::new(),
            action_count: 0,
            slowest_ms: 0,
            outcomes: Findings::default(),
            entities: Findings::default(),
            faults: Findings::default(),
        }
    }

    pub fn tick_count(&self) -> usize {
        self.ticks.len()
    }

    /// With the tried version in force.
    fn amended(&self, world: &World) -> World {
        let mut schedule = Schedule::of(world, &self.founding);
        (schedule.version_before, schedule.amendment.version) = (self.version, self.version);
        world.with_record(SCHEDULE_ID, tagged(&schedule))
    }

    /// Runs one more tick of the migrations that follow the tried ticks, and says whether any was left.
    pub fn migrate(&mut self) -> anyhow::Result<bool> {
        let Some((saved, Some(due))) = &self.newest else { return Ok(false) };
        if self.migrating.is_none() {
            let world = self.amended(&saved.world).with_record(Migration::ID, due.record());
            let (first, rules) =
                ((world, saved.certified.header), (self.candidate.module, self.version));
            self.migrating =
                Some(Migrating::new(first, rules, &self.founding, self.threads.clone())?);
        }
        let faults = self.migrating.as_mut().expect("it has begun").step()?;
        faults.iter().flatten().for_each(|fault| self.faults.add(|| fault.to_string()));
        Ok(faults.is_some())
    }

    /// `saved` is the tick of `record`, and follows `parent`.
    pub fn add(
        &mut self,
        parent: &SavedTick,
        saved: &Arc<SavedTick>,
        record: &TickRecord,
    ) -> anyhow::Result<()> {
        let (founding, tick) = (&*self.founding, record.tick());
        let [before, place] = [&parent.world, &saved.world].map(|it| Migration::of(it, founding));
        let (is_moving, upgrades) = (place != before, Upgrades::of(&saved.world));
        let due = self.candidate.migration_from(self.version, (place, is_moving), upgrades)?;
        self.newest = Some((saved.clone(), due));
        let mut amended = self.amended(&parent.world);
        // Otherwise each tick would repeat the first slice of a new migration.
        if !is_moving {
            amended = amended.with_record(Migration::ID, Migration::after(self.version).record());
        }
        let began = Instant::now();
        let tried = self.executor.execute(&amended, &parent.certified.header, &record.inputs)?;
        self.slowest_ms = self.slowest_ms.max(began.elapsed().as_millis());
        self.ticks.push(tick);

        let old = Describer::new(Some(self.library), founding, &saved.world);
        let new =
            Describer::new(Some(Rulebook::Loader(self.candidate.module)), founding, &tried.world);
        let plays = record.inputs.iter().zip(&record.outcomes);
        for (action, certified) in plays.filter(|(action, _)| !is_reserved(action.citizen)) {
            self.action_count += 1;
            let outcome = outcome_of(&tried.receipts, action);
            if outcome != certified.as_deref() {
                let show = |describer: Describer, outcome: Option<&[u8]>| {
                    outcome.map_or("no receipt".into(), |it| describer.outcome(it).to_string())
                };
                self.outcomes.add(|| {
                    let (verb, citizen) = (old.verb(&action.verb), action.citizen);
                    let (was, is) = (show(old, certified.as_deref()), show(new, outcome));
                    format!("tick {tick}, citizen {citizen}: {verb} gave {was}, and now {is}")
                });
            }
        }

        let (ours, theirs) =
            ((&tried.world, &tried.header), (&saved.world, &saved.certified.header));
        let divergence = std::cell::LazyCell::new(|| Divergence::between(new, ours, theirs));
        for id in differing(&tried, saved) {
            self.entities.add(|| {
                let listed = divergence.entities.iter().filter(|it| it.id == id);
                let fields = listed
                    .flat_map(|it| &it.fields)
                    .map(|it| format!("{} was {}, and now {}", it.field, it.certified, it.ours));
                format!("tick {tick}, entity {id}: {}", Vec::from_iter(fields).join("; "))
            });
        }
        tried.faults.iter().for_each(|fault| self.faults.add(|| fault.to_string()));
        Ok(())
    }
}

fn outcome_of<'a>(
    receipts: &'a Receipts,
    action: &hollowmere_protocol::Action,
) -> Option<&'a [u8]> {
    let id = action.id();
    Some(&receipts.of(action.citizen).iter().find(|receipt| receipt.action == id)?.outcome)
}

/// The game's entities.
fn differing(tried: &Executed, saved: &SavedTick) -> BTreeSet<EntityId> {
    let changed = saved.executed.iter().flat_map(|it| &it.changed).chain(&tried.changed);
    let read = |world: &World, id| world.read_entity(id, |record, pages| (record.to_vec(), pages));
    let differs = |&id: &EntityId| read(&tried.world, id) != read(&saved.world, id);
    changed.copied().filter(|&id| !is_reserved(id)).filter(differs).collect()
}

impl fmt::Display for Rehearsal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Some(first), Some(last)) = (self.ticks.first(), self.ticks.last()) else {
            return writeln!(f, "tried    no tick");
        };
        writeln!(
            f,
            "tried    version {} on {} ticks from {first} to {last}, with {} actions; the slowest took {} ms",
            self.version,
            self.ticks.len(),
            self.action_count,
            self.slowest_ms
        )?;
        for progress in self.migrating.iter().flat_map(|it| &it.progress) {
            writeln!(f, "migrated {progress}")?;
        }
        match (&self.newest, &self.migrating) {
            (Some((_, Some(_))), None) => writeln!(f, "migrated NOTHING: the trial was stopped")?,
            (Some((_, None)), _) if self.candidate.module.migrates(self.version) => {
                let version = self.version;
                writeln!(
                    f,
                    "migrated nothing: this world is past the migration to version {version}"
                )?;
            }
            _ => {}
        }
        for (label, findings, what) in [
            ("outcomes", &self.outcomes, "differ"),
            ("entities", &self.entities, "differ"),
            ("bugs    ", &self.faults, "calls failed, counting at most 16 in a tick"),
        ] {
            writeln!(f, "{label} {} {what}", findings.count)?;
            for example in &findings.examples {
                // The module wrote some of this.
                let plain = example.chars().map(|it| if it.is_control() { ' ' } else { it });
                writeln!(f, "         {}", String::from_iter(plain.take(LINE_CHARACTERS_MAX)))?;
            }
        }
        Ok(())
    }
}
