//! The ticks between the newest certified state and the newest proposal.
//!
//! A tick is executed as soon as some inputs for it are known, and undone if others become final.
//! The tick leaves the pipeline only when a certificate names the very header that it produced.

use crate::{Stages, replica::Case};
use hollowmere_host::time::Instant;
use hollowmere_ordering::{Agenda, ClosedCut, TICKS_AHEAD_MAX};
use hollowmere_protocol::{Capacity, Certified, Hash, Header, Inputs, Tick};
use hollowmere_state::{Execute, ExecuteError, Executed, Threads, World};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

/// A job runs several ticks only while they are this light, so that a busy tick's preview never waits.
const JOB_ACTIONS_MAX: usize = 256;
const JOB_TICKS_MAX: usize = 32;
/// Less takes under 40 ms on one core, and ends in time beside anything else.
const LARGE_WORK_MIN: usize = 8192;
/// With less for each thread, a quarter of the threads would end the tick while the votes cross.
const THREAD_WORK_MIN: usize = 5120;

/// Where a tick's inputs come from.
#[derive(Clone)]
pub enum Source {
    Cut(Arc<ClosedCut>),
    Record(Arc<Inputs>),
}

/// An executed tick.
pub struct Run {
    pub executed: Arc<Executed>,
    pub inputs: Arc<Inputs>,
    /// The cut that its inputs came from, until they are known to be final.
    pub tentative: Option<Hash>,
    pub from_cut: bool,
    /// Whether its inputs came from a cut, and the signers have yet to be told of the result.
    pub awaits_preview: bool,
    pub stages: Stages,
}

impl Run {
    pub fn header(&self) -> Header {
        self.executed.header
    }

    fn case(&self, parent: &World, parent_header: Header) -> Case {
        let (inputs, first) = (self.inputs.clone(), self.executed.clone());
        Case { parent: parent.clone(), parent_header, inputs, first }
    }
}

/// Some consecutive ticks to execute, on a blocking thread.
pub struct Job {
    world: World,
    header: Header,
    sources: Vec<Source>,
}

pub struct Done {
    pub runs: Vec<Run>,
    /// What stopped the job, and the world and header that the failed tick was to follow.
    pub error: Option<(ExecuteError, World, Header)>,
}

impl Job {
    /// Whether other work should keep off the cores meanwhile.
    pub fn is_large(&self) -> bool {
        self.work() >= LARGE_WORK_MIN
    }

    /// Whether it is in time only if most threads take part throughout.
    pub fn needs_all(&self, threads: &Threads) -> bool {
        threads.count() > 1 && self.work() >= THREAD_WORK_MIN * threads.count()
    }

    fn work(&self) -> usize {
        match &self.sources[0] {
            Source::Cut(cut) => cut.work(),
            Source::Record(inputs) => inputs.len(),
        }
    }

    /// `since_boundary` reads the clock, for the operator's timings alone.
    pub fn run(
        mut self,
        executor: &dyn Execute,
        threads: &Threads,
        since_boundary: impl Fn(Tick, Option<Instant>) -> i64,
    ) -> Done {
        let mut runs = Vec::new();
        let mut action_count = 0;
        for source in self.sources {
            let tick = self.header.tick + 1;
            let mut stages =
                Stages { executing: Some(since_boundary(tick, None)), ..Stages::default() };
            let (inputs, tentative) = match &source {
                Source::Cut(cut) => {
                    stages.proposed = Some(since_boundary(tick, Some(cut.closed_at)));
                    (Arc::new(cut.inputs_on(threads, tick)), Some(cut.digest))
                }
                Source::Record(inputs) => (inputs.clone(), None),
            };
            let executed = match executor.execute(&self.world, &self.header, &inputs) {
                Ok(executed) => Arc::new(executed),
                Err(error) => return Done { runs, error: Some((error, self.world, self.header)) },
            };
            stages.executed = Some(since_boundary(tick, None));
            self.world = executed.world.clone();
            self.header = executed.header;
            action_count += inputs.len();
            let from_cut = tentative.is_some();
            runs.push(Run {
                executed,
                inputs,
                tentative,
                from_cut,
                awaits_preview: from_cut,
                stages,
            });
            if action_count > JOB_ACTIONS_MAX {
                break;
            }
        }
        Done { runs, error: None }
    }
}

#[allow(clippy::large_enum_variant, reason = "it is taken apart at once")]
pub enum Settled {
    Certified(Run, Certified, Case),
    /// The same inputs on the same state gave the quorum another result.
    Diverged(Case),
    /// The next certificate does not follow the base's. Nothing that a witness does can mend that.
    Forked(Certified),
}

pub struct Pipeline {
    capacity: Capacity,
    world: World,
    certified: Certified,
    ahead: VecDeque<Run>,
    certificates: BTreeMap<Tick, Certified>,
    records: BTreeMap<Tick, Arc<Inputs>>,
    /// Counts only for the tick after the base, and only until that has a certificate.
    guess: Option<(Tick, Arc<Inputs>)>,
    /// The first tick that was undone since the caller last asked.
    undone: Option<Tick>,
}

impl Pipeline {
    pub fn new(capacity: Capacity, world: World, certified: Certified) -> Self {
        let (ahead, certificates, records, undone) = Default::default();
        Self { capacity, world, certified, ahead, certificates, records, guess: None, undone }
    }

    /// The newest state that is both executed and certified.
    pub fn base(&self) -> (&World, &Certified) {
        (&self.world, &self.certified)
    }

    pub fn base_tick(&self) -> Tick {
        self.certified.tick()
    }

    pub fn executed_tick(&self) -> Tick {
        self.base_tick() + self.ahead.len() as u64
    }

    /// The executed ticks beyond the base, oldest first.
    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.ahead.iter()
    }

    /// The result of an executed tick beyond the base, with what it was computed from.
    pub fn case(&self, tick: Tick) -> Option<Case> {
        let at = tick.index_from(self.base_tick().next())?;
        let run = self.ahead.get(at)?;
        Some(match self.ahead.range(..at).next_back() {
            Some(parent) => run.case(&parent.executed.world, parent.header()),
            None => run.case(&self.world, self.certified.header),
        })
    }

    pub fn run_mut(&mut self, tick: Tick) -> Option<&mut Run> {
        let at = tick.index_from(self.base_tick().next())?;
        self.ahead.get_mut(at)
    }

    pub fn has_certificate(&self, tick: Tick) -> bool {
        tick <= self.base_tick() || self.certificates.contains_key(&tick)
    }

    pub fn handle_certificate(&mut self, certified: Certified) {
        let window = self.base_tick() + 1..=self.base_tick() + 2 * TICKS_AHEAD_MAX;
        if window.contains(&certified.tick()) {
            self.certificates.insert(certified.tick(), certified);
        }
    }

    pub fn wants_records(&self) -> bool {
        let action_count: usize = self.records.values().map(|inputs| inputs.len()).sum();
        self.records.len() < 2 * JOB_TICKS_MAX && action_count < 2 * self.capacity.tick_work()
    }

    pub fn handle_record(&mut self, inputs: Arc<Inputs>, certified: Certified) {
        if certified.tick() > self.base_tick() {
            self.records.insert(certified.tick(), inputs);
            self.handle_certificate(certified);
        }
    }

    pub fn handle_guess(&mut self, tick: Tick, inputs: Arc<Inputs>) {
        if tick == self.base_tick() + 1 {
            self.guess = Some((tick, inputs));
        }
    }

    /// Undoes what the agenda overrules, and returns the ticks that it makes final.
    pub fn handle_agenda(&mut self, agenda: &Agenda) -> Vec<Tick> {
        let mut finals = Vec::new();
        for (tick, run) in self.base_tick().next().through(Tick::MAX).zip(&mut self.ahead) {
            let Some(digest) = run.tentative else { continue };
            let Some(cut) = agenda.cut_of(tick) else { break };
            if cut.digest != digest {
                self.undo_from(tick);
                break;
            }
            if tick <= agenda.final_tick {
                run.tentative = None;
                finals.push(tick);
            }
        }
        finals
    }

    pub fn undo_from(&mut self, tick: Tick) {
        let kept = (tick - self.base_tick() - 1) as usize;
        self.undone = Some(self.undone.map_or(tick, |undone| undone.min(tick)));
        self.ahead.truncate(kept);
    }

    pub fn take_undone(&mut self) -> Option<Tick> {
        self.undone.take()
    }

    /// `saved` is the newest tick that history has synced.
    pub fn next_job(&self, agenda: &Agenda, saved: Tick) -> Option<Job> {
        let action_count: usize = self.ahead.iter().map(|run| run.inputs.len()).sum();
        // Each executed tick holds its changes in memory, so fewer busy ticks may wait than empty ones.
        if self.ahead.len() >= 4 && action_count >= self.capacity.actions_ahead() {
            return None;
        }
        let ticks = self.executed_tick().next().through(saved + TICKS_AHEAD_MAX);
        let source = |tick| {
            let guess =
                self.guess.as_ref().filter(|it| it.0 == tick && !self.has_certificate(tick));
            let record = self.records.get(&tick).or(guess.map(|it| &it.1));
            let record = record.cloned().map(Source::Record);
            record.or_else(|| agenda.cut_of(tick).cloned().map(Source::Cut))
        };
        let sources: Vec<_> = ticks.map_while(source).take(JOB_TICKS_MAX).collect();
        let (world, header) = self.tip();
        (!sources.is_empty()).then(|| Job { world: world.clone(), header, sources })
    }

    /// Returns false for a run whose parent was undone in the meantime.
    pub fn handle_run(&mut self, run: Run) -> bool {
        let follows = run.header().previous == self.tip().1.state_hash();
        if follows {
            self.ahead.push_back(run);
        }
        follows
    }

    pub fn poll_settled(&mut self) -> Option<Settled> {
        let tick = self.base_tick() + 1;
        let certified = self.certificates.get(&tick)?.clone();
        if certified.header.previous != self.certified.header.state_hash() {
            return Some(Settled::Forked(certified));
        }
        let case = self.case(tick)?;
        let own = case.result();
        let run = if own == certified.header {
            self.ahead.pop_front().expect("it is the front")
        } else if let Some(executed) = case.first.unswitched_as(&certified.header) {
            let run = self.ahead.pop_front().expect("it is the front");
            self.undo_from(tick);
            Run { executed, ..run }
        } else {
            self.undo_from(tick);
            // Other inputs are no divergence: it had executed a proposal that lost.
            return (own.inputs == certified.header.inputs).then_some(Settled::Diverged(case));
        };
        self.certificates.remove(&tick);
        self.records.remove(&tick);
        self.world = run.executed.world.clone();
        self.certified = certified.clone();
        Some(Settled::Certified(run, certified, case))
    }

    /// Whether only history can give the next tick's inputs, since the agenda's are not the certified ones.
    pub fn awaits_record(&self, agenda: &Agenda) -> bool {
        let tick = self.executed_tick() + 1;
        self.certificates.contains_key(&tick)
            && !self.records.contains_key(&tick)
            && tick > agenda.final_tick
    }

    /// The newest executed state.
    pub fn tip(&self) -> (&World, Header) {
        self.ahead
            .back()
            .map_or((&self.world, self.certified.header), |run| (&run.executed.world, run.header()))
    }
}
