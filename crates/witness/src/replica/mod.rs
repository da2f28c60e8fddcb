//! All that a running witness or follower decides, as a struct without I/O.
//!
//! The [driver](crate::driver) calls [`Replica::handle_event`], then [`Replica::poll`],
//! and then performs what [`Replica::poll_effect`] returns. A tick takes this way:
//!
//! | Event | Part | Effect |
//! | --- | --- | --- |
//! | the agenda names its inputs | [`Execution`] | execute it |
//! | it is executed | [`Signer`] | send a preview |
//! | its inputs are final, and a quorum's previews match | [`Signer`] | sign, and sync the signature |
//! | the signature is synced | [`Signer`] | send it, and write the tick's record ahead |
//! | a quorum has signed | [`Signer`] | add the signatures up to a certificate |
//! | it is certified | [`Execution`] | append it to history |
//! | history has synced it | [`Shown`] | show it to players |
//!
//! A follower has no [`Signer`], and fetches ticks that are certified already.

#![allow(clippy::large_enum_variant, clippy::result_large_err, reason = "a tick has few events")]

mod brake;
mod catch_up;
mod clock_check;
mod execution;
mod incident;
mod phase;
mod reports;
mod roll_call;
mod shown;
mod signer;
#[cfg(test)]
mod tests;

pub use brake::PAGE_BYTES_HELD;
pub use execution::{Housekeeping, Write};
pub use incident::Incident;
pub use signer::{Signer, SignerEffect, SignerEvent};

use crate::{
    PhaseLabel, Recent, SavedTick, Status, Upcoming,
    pipeline::{Done, Job},
    snapshot::Wanted,
};
use catch_up::Horizon;
use execution::{Change, Execution, Exit};
use hollowmere_history::CertifiedInputs;
use hollowmere_host::time::{Instant, Now, UnixMs};
use hollowmere_ordering::{Agenda, Progress};
use hollowmere_protocol::{Certified, Founding, Inputs, Tick};
use hollowmere_state::{PageName, World};
use phase::{Phase, Readiness, ReadinessCheck};
use shown::Shown;
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// The longest time between two calls of [`Replica::poll`], and between two statuses.
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub enum Event {
    Signer(SignerEvent),
    Agenda(Arc<Agenda>),
    /// A peer has shown a follower the certificate of this tick.
    News(Tick),
    /// Inputs that nobody vouches for, but that a follower expects to be certified for this tick.
    Guess(Tick, Arc<Inputs>),
    /// A certified tick, from this node's own history or from a peer's.
    Fetched {
        tick: CertifiedInputs,
        is_in_history: bool,
    },
    Executed(Done),
    /// Whether peers had good copies of all the damaged pages.
    Mended(bool),
    /// History has synced these ticks with their certificates.
    Saved(Vec<SavedTick>),
    Housekeeping(Housekeeping),
}

pub enum Effect {
    Work(Work),
    Signer(SignerEffect),
    /// Players may see these ticks.
    Show(Recent),
    Prepare(Arc<Upcoming>),
    /// For ordering.
    Progress(Progress),
    Status(Status),
    /// Write a file for the operator.
    Record(Incident),
}

/// Work on the state that [`Replica::handle_state`] was last given. [`Work::Download`] is the last
/// of it: from then on no result of earlier work may be handed in.
pub enum Work {
    /// Answer with [`Event::Executed`].
    Execute(Job),
    /// Fetch good copies of damaged pages, and answer with [`Event::Mended`].
    Mend {
        world: World,
        pages: Vec<PageName>,
    },
    /// Answer with an [`Event::Fetched`] for every certified tick from this one on.
    Fetch(Tick),
    StopFetching,
    /// Answer with [`Event::Saved`] once a certified tick is synced.
    Write(Write),
    /// Checkpoint and free at leisure, and answer with [`Event::Housekeeping`].
    Retire(Retired),
    /// Answer with [`Replica::handle_state`].
    Download(Download),
}

/// A tick that has been shown.
pub struct Retired {
    pub saved: Arc<SavedTick>,
    /// The ticks that this one pushed out of the recent ones. Freeing a state takes a while.
    pub expired: Vec<Arc<SavedTick>>,
    pub recent_count: usize,
}

pub struct Download {
    /// Only what differs from this state is fetched.
    pub local: World,
    pub wanted: Wanted,
}

type Effects = VecDeque<Effect>;

enum Role {
    Follower { started_at: Instant, has_news: bool },
    Witness(Box<Signer>),
}

pub struct Replica {
    founding: Arc<Founding>,
    phase: Phase,
    role: Role,
    shown: Shown,
    agenda: Arc<Agenda>,
    /// The newest tick that is known to be certified.
    certified_tip: Tick,
    /// The newest tick in this node's own history.
    history_tip: Tick,
    progress: Progress,
    status: Status,
    status_due_at: Instant,
    effects: Effects,
}

impl Replica {
    /// A follower that is opening its state. The counters of `status` go on from where they are.
    pub fn new(founding: Arc<Founding>, history_tip: Tick, status: Status, now: Instant) -> Self {
        Self {
            founding,
            phase: Phase::Opening,
            role: Role::Follower { started_at: now, has_news: false },
            shown: Shown::new(history_tip),
            agenda: Arc::default(),
            certified_tip: history_tip,
            history_tip,
            progress: Progress { needed_after: history_tip, ..Progress::default() },
            status,
            status_due_at: now,
            effects: Effects::new(),
        }
    }

    /// Makes this follower a witness.
    pub fn start_signing(&mut self, mut signer: Signer) {
        assert!(matches!(self.role, Role::Follower { .. }), "a replica has one key at a time");
        // Another witness alone may have shown a tick that this key helped to certify.
        self.shown.require(signer.newest_signed());
        if let Some(execution) = self.phase.execution() {
            signer.handle_change(Change::Replaced(execution.base_tick()));
        }
        self.role = Role::Witness(Box::new(signer));
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    /// The state on the disk is too damaged to load, and `local` is what is left of it.
    pub fn handle_damaged_state(&mut self, local: World) {
        let download = Download { local, wanted: Wanted::default() };
        self.exit(Exit::Download { download, diverged: None });
    }

    /// A certified state has been loaded or downloaded.
    pub fn handle_state(&mut self, world: World, certified: Certified, now: Instant) {
        match &mut self.phase {
            Phase::Opening => {}
            Phase::Downloading { diverged } => {
                if let Some(ours) = diverged.take() {
                    let (world, header) = (world.clone(), certified.header);
                    Incident::Divergence { ours, world, header }.record(&mut self.effects);
                }
            }
            Phase::Running { .. } | Phase::Stopped(_) => unreachable!("no state was asked for"),
        }
        self.learn(certified.tick());
        self.shown.handle_state(&world, &certified, self.history_tip, &mut self.effects);
        self.phase = Phase::Running {
            execution: Box::new(Execution::new(self.founding.clone(), world, certified, now)),
            check: ReadinessCheck::default(),
            readiness: Readiness::Behind,
        };
    }

    pub fn handle_history_tip(&mut self, tick: Tick) {
        self.history_tip = tick;
    }

    /// Whether there is room for an [`Event::Fetched`].
    pub fn wants_fetched(&self) -> bool {
        self.phase.execution().is_some_and(Execution::wants_fetched)
    }

    pub fn handle_event(&mut self, event: Event, now: Now) {
        let effects = &mut self.effects;
        match (event, &mut self.role, self.phase.execution_mut()) {
            (Event::Signer(event), Role::Witness(signer), execution) => {
                signer.handle_event(event, &mut self.certified_tip, execution, now, effects);
            }
            (Event::News(tick), Role::Follower { has_news, .. }, _) => {
                *has_news = true;
                self.learn(tick);
            }
            (Event::Guess(tick, inputs), role, execution) => {
                assert!(!matches!(role, Role::Witness(_)), "a witness executes no guess");
                if let Some(execution) = execution {
                    execution.handle_guess(tick, inputs);
                }
            }
            (Event::Agenda(agenda), ..) => self.agenda = agenda,
            (Event::Fetched { tick, is_in_history }, _, Some(execution)) => {
                self.certified_tip = self.certified_tip.max(tick.certified.tick());
                execution.handle_fetched(tick, is_in_history);
            }
            (Event::Executed(done), _, Some(execution)) => execution.handle_executed(done, effects),
            (Event::Mended(is_mended), _, Some(execution)) => {
                if let Err(exit) = execution.handle_mended(is_mended) {
                    self.exit(exit);
                }
            }
            (Event::Housekeeping(done), _, Some(execution)) => execution.housekeeping = done,
            (Event::Saved(ticks), ..) => self.handle_saved(ticks, now),
            // Work that was begun before the replica stopped, or before it became a witness.
            (Event::Fetched { .. } | Event::Executed(_) | Event::Mended(_), _, None)
            | (Event::Housekeeping(_), _, None)
            | (Event::News(_), Role::Witness(_), _) => {}
            (Event::Signer(_), Role::Follower { .. }, _) => {
                unreachable!("a follower has no signer")
            }
        }
    }

    fn handle_saved(&mut self, mut ticks: Vec<SavedTick>, now: Now) {
        for saved in &mut ticks {
            saved.stages.saved = Some(since_boundary(&self.founding, saved.certified.tick(), now));
            if let Role::Witness(signer) = &self.role {
                saved.stages.spread_ms = signer.ordering().spread_ms;
                saved.stages.check_ms = signer.ordering().check_ms;
            }
        }
        self.shown.handle_saved(ticks, &mut self.effects);
    }

    /// Does all that the events and the time have made possible.
    pub fn poll(&mut self, now: Now) {
        if let Err(exit) = self.advance(now) {
            self.exit(exit);
        }
        self.shown.set_current(self.phase.readiness() == Readiness::Serving, &mut self.effects);
        if let Role::Witness(signer) = &mut self.role {
            signer.poll_send(&self.phase, &self.shown, self.certified_tip, now, &mut self.effects);
        }
        self.poll_progress();
        if now.instant >= self.status_due_at {
            self.status_due_at = now.instant + POLL_INTERVAL;
            self.update_status(now);
            self.effects.push_back(Effect::Status(self.status.clone()));
        }
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        let effect = self.effects.pop_front()?;
        if let Effect::Record(Incident::Equivocation(_)) = effect {
            self.status.conflicts += 1;
        }
        Some(effect)
    }

    /// Moves ticks on their way. Nothing is executed or signed in any phase but [`Phase::Running`].
    fn advance(&mut self, now: Now) -> Result<(), Exit> {
        let Phase::Running { execution, check, readiness } = &mut self.phase else { return Ok(()) };
        let settled = execution.settle(&self.agenda, now, &mut self.effects);
        self.certified_tip = self.certified_tip.max(execution.base_tick());
        for change in execution.take_changes() {
            self.status.divergences += u32::from(change == Change::Diverged);
            if let Role::Witness(signer) = &mut self.role {
                signer.handle_change(change);
            }
        }
        settled?;

        let horizon = match &mut self.role {
            Role::Witness(signer) => {
                signer.poll_sign(execution, now, &mut self.effects);
                signer.horizon(self.certified_tip, self.history_tip, now.instant)
            }
            Role::Follower { started_at, has_news } => {
                // A follower's sources may be as stale as its own disk, so it must see the world move.
                let boundary = UnixMs(self.founding.boundary_ms(self.certified_tip));
                let has_moved = *has_news && now.instant_at(boundary) > *started_at;
                Horizon::of_follower(self.certified_tip, self.history_tip, has_moved)
            }
        };
        execution.catch_up(&self.agenda, horizon, *readiness, now.instant, &mut self.effects)?;
        execution.execute(&self.agenda, &mut self.effects)?;
        *readiness = check.poll(execution.executed_tick(), &self.shown, horizon, now.instant);
        Ok(())
    }

    fn exit(&mut self, exit: Exit) {
        self.status_due_at = Instant::default();
        match exit {
            Exit::Download { download, diverged } => {
                self.phase = Phase::Downloading { diverged };
                self.shown.clear(&mut self.effects);
                self.effects.push_back(Effect::Work(Work::Download(download)));
            }
            Exit::Stop(reason) => {
                tracing::error!(reason, "this witness stops signing");
                self.phase = Phase::Stopped(reason);
                self.effects.push_back(Effect::Work(Work::StopFetching));
            }
        }
    }

    fn learn(&mut self, certified: Tick) {
        self.certified_tip = self.certified_tip.max(certified);
    }

    fn poll_progress(&mut self) {
        let mut progress = self.progress;
        progress.caught_up = self.phase.readiness() >= Readiness::Voting;
        if let Role::Witness(signer) = &self.role {
            progress.consent = signer.consent();
        }
        match &self.phase {
            Phase::Opening | Phase::Stopped(_) => {}
            // Ordering may drop the batches of the ticks that are certified during the download.
            Phase::Downloading { .. } => {
                progress.needed_after = self.certified_tip;
                progress.keep_after = self.certified_tip;
            }
            Phase::Running { execution, .. } => {
                let newest = self.shown.newest();
                progress.saved = execution.base_tick();
                progress.tick_work = execution.cap_wanted(newest);
                progress.execute_ms = newest.and_then(|it| it.stages.execute_ms()).unwrap_or(0);
                progress.needed_after = execution.base_tick().max(self.history_tip);
                progress.keep_after =
                    execution.housekeeping.tick.saturating_sub(self.shown.spare_ticks());
            }
        }
        if progress != self.progress {
            self.progress = progress;
            self.effects.push_back(Effect::Progress(progress));
        }
    }

    fn update_status(&mut self, now: Now) {
        if let Some(execution) = self.phase.execution() {
            self.status.ordered = execution.base_tick();
            self.status.executed = execution.executed_tick();
        }
        if let Some(newest) = self.shown.newest() {
            self.status.saved = newest.certified.tick();
        }
        let signer = match &self.role {
            Role::Witness(signer) => Some(signer),
            Role::Follower { .. } => None,
        };
        let label = self.phase.label(signer.map(|it| it.ordering()), self.certified_tip, now);
        if label != self.status.phase {
            tracing::info!(tick = self.status.saved.0, "now {label:?}");
            if label == PhaseLabel::Twin {
                tracing::error!("another process uses this key: stop one of them");
            }
            self.status.phase = label;
        }
        if let Some(signer) = signer {
            signer.update_status(&mut self.status, now);
        }
    }
}

/// In milliseconds, for the operator's timings.
pub fn since_boundary(founding: &Founding, tick: Tick, now: Now) -> i64 {
    now.wall.0.wrapping_sub(founding.boundary_ms(tick)) as i64
}
