//! Runs a module's migrations to their end on a copy of a state, in ticks without actions.

use std::{fmt, sync::Arc};

use hollowmere_game::IDS_MAX;
use hollowmere_governance::succession;
use hollowmere_protocol::{Epoch, Founding, Header, Inputs};
use hollowmere_sandbox::Module;
use hollowmere_state::{
    Execute, Executor, Fault, Migration, Parent, Rulebook, Rules, Threads, World,
};

/// New pages stay in memory. Beyond so many bytes, the run goes on from the first state, at the place that it has reached.
const PAGE_BYTES_MAX: usize = 1 << 30;

pub struct Migrating {
    founding: Arc<Founding>,
    executor: Executor,
    module: &'static Module,
    version: u32,
    first: (World, Header),
    newest: (World, Header),
    page_bytes: usize,
    /// One for each migration that has begun.
    pub progress: Vec<Progress>,
}

pub struct Progress {
    version: u32,
    /// Entities for which the module was called, whether or not that failed.
    reached: usize,
    tick_count: u64,
    has_ended: bool,
}

impl Migrating {
    /// In the `first` state, the module is in force as `version`.
    pub fn new(
        first: (World, Header),
        (module, version): (&'static Module, u32),
        founding: &Founding,
        threads: Threads,
    ) -> anyhow::Result<Self> {
        // The copy runs ahead of the world, and has none of the hand-overs that the world makes meanwhile.
        let known = succession::newest_change(&first.0).map_or(first.1.epoch, |it| it.epoch);
        let own = Arc::new(founding.fresh());
        for handover in founding.committees.handovers_after(Epoch(0)) {
            if own.committees.newest().epoch() < known {
                own.learn(handover)?;
            }
        }
        Ok(Self {
            executor: Executor::new(own.clone(), Rulebook::Loader(module), threads),
            founding: own,
            module,
            version,
            newest: first.clone(),
            first,
            page_bytes: 0,
            progress: Vec::new(),
        })
    }

    /// Runs one tick, and returns its faults. `None` if no migration is left.
    pub fn step(&mut self) -> anyhow::Result<Option<Vec<Fault>>> {
        let (world, header) = &self.newest;
        let place = Migration::of(world, &self.founding);
        let Some(due) = place.due(self.version, |it| self.module.migrates(it)) else {
            return Ok(None);
        };
        let executed = self.executor.execute(world, header, &Inputs::default())?;
        let place = Migration::of(&executed.world, &self.founding);

        if self.progress.last().is_none_or(|last| last.version != due.version) {
            let version = due.version;
            self.progress.push(Progress { version, reached: 0, tick_count: 0, has_ended: false });
        }
        let progress = self.progress.last_mut().expect("it has begun");
        progress.has_ended = place.version > due.version;
        progress.tick_count += 1;
        let end = if progress.has_ended { IDS_MAX } else { place.next };
        let ids =
            std::iter::successors(world.occupied_from(due.next), |id| world.occupied_from(id + 1));
        progress.reached += ids.take_while(|&id| id < end).count();

        self.newest = (executed.world, executed.header);
        self.page_bytes += executed.page_bytes;
        if self.page_bytes > PAGE_BYTES_MAX {
            self.newest = (self.first.0.with_record(Migration::ID, place.record()), self.first.1);
            self.page_bytes = 0;
        }
        Ok(Some(executed.faults))
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { version, reached, tick_count, has_ended } = self;
        let end = if *has_ended { "and ended" } else { "AND WAS NOT RUN TO ITS END" };
        write!(
            f,
            "the migration to version {version} reached {reached} entities in {tick_count} ticks \
             without actions, {end}"
        )
    }
}
