//! The phase that a replica is in, which decides what it may do.
//!
//! ```text
//! Opening ──> Running (Behind <─> Voting <─> Serving) ──> Stopped
//!    │          │  ^
//!    │          v  │
//!    └─────> Downloading
//! ```

use super::{catch_up::Horizon, execution::Execution, shown::Shown};
use crate::PhaseLabel;
use hollowmere_host::time::{Instant, Now};
use hollowmere_ordering::{self as ordering, Standing};
use hollowmere_protocol::Tick;
use hollowmere_state::Executed;
use std::{sync::Arc, time::Duration};

/// A replica keeps up while it reaches, within this time, the newest tick that it knew of.
const BEHIND_MAX: Duration = Duration::from_secs(2);
/// The same for serving, on a machine that is much slower than most. Its players are better off
/// anywhere else, which in a general overload they are not.
const OUTPACED_BEHIND_MAX: Duration = Duration::from_millis(600);
/// Once the next tick is this late, the status speaks of a halt.
pub const HALT: Duration = Duration::from_millis(2_500);
/// A voter is stalled once it has signed nothing for this long, while so many ticks were certified.
const STALL: Duration = Duration::from_secs(10);
const STALL_TICKS: u64 = 8;

pub enum Phase {
    /// The state is being read from the disk.
    Opening,
    /// The state was missing, too old, damaged or wrong. If it was wrong, `diverged` is the result
    /// that differed from the quorum's.
    Downloading { diverged: Option<Arc<Executed>> },
    /// The only phase that has a state, and so the only one that can execute, sign and serve.
    Running { execution: Box<Execution>, readiness: Readiness, check: ReadinessCheck },
    /// This build lacks the next tick's rules, or has seen a fork. Only an operator can help.
    Stopped(String),
}

/// Each step allows all that the one before it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readiness {
    Behind,
    /// Ordering may take actions and, by its own rules for rejoining, begin to vote. This cannot wait
    /// for `Serving`: after a crash everywhere, the last tick that was shown may need votes again.
    Voting,
    /// Players are told that the newest tick here is the world's newest.
    Serving,
}

impl Phase {
    pub fn execution(&self) -> Option<&Execution> {
        let Self::Running { execution, .. } = self else { return None };
        Some(execution)
    }

    pub fn execution_mut(&mut self) -> Option<&mut Execution> {
        let Self::Running { execution, .. } = self else { return None };
        Some(execution)
    }

    pub fn readiness(&self) -> Readiness {
        let Self::Running { readiness, .. } = self else { return Readiness::Behind };
        *readiness
    }

    /// The one word that tells an operator most. `ordering` is `None` for a follower, and its
    /// epoch's first tick is due at `begins_at`.
    pub fn label(
        &self,
        (ordering, begins_at): (Option<&ordering::Status>, Instant),
        certified_tip: Tick,
        now: Now,
    ) -> PhaseLabel {
        let (execution, is_serving) = match self {
            Self::Stopped(reason) => return PhaseLabel::Stopped(reason.clone()),
            _ if ordering.is_some_and(|it| it.has_twin) => return PhaseLabel::Twin,
            Self::Opening => return PhaseLabel::Opening,
            Self::Downloading { diverged: None } => return PhaseLabel::Downloading,
            Self::Downloading { diverged: Some(_) } => return PhaseLabel::Diverged,
            Self::Running { execution, readiness, .. } => {
                (execution, *readiness == Readiness::Serving)
            }
        };
        let is_halted = execution.is_overdue(HALT, now);
        let is_waiting = is_halted || execution.base_tick() == Tick(0);
        // An epoch that has hardly begun looks halted to its ordering, while the world moves on.
        let stands_still = ordering.is_some_and(|it| it.is_halted)
            && (is_waiting || now.instant >= begins_at + HALT);
        match ordering.map(|it| (it.standing, it.is_voting)) {
            _ if execution.has_diverged() => PhaseLabel::Diverged,
            Some((Standing::Lost, _)) if is_waiting && stands_still => PhaseLabel::Forgot,
            Some((Standing::Unsure, true))
                if (is_waiting || stands_still) && !execution.is_disputed() =>
            {
                PhaseLabel::Unsure
            }
            _ if !is_serving && certified_tip > execution.base_tick() => PhaseLabel::CatchingUp,
            _ if is_halted && execution.is_disputed() => PhaseLabel::SplitVote,
            Some((Standing::Unsure, _)) if is_halted => PhaseLabel::Unsure,
            _ if is_halted => PhaseLabel::NoQuorum,
            Some((_, true)) if ordering.is_some_and(|it| it.is_left_out) => PhaseLabel::LeftOut,
            Some((_, true)) => PhaseLabel::Signing,
            Some(_) => PhaseLabel::Joining,
            None if is_serving => PhaseLabel::Following,
            None => PhaseLabel::CatchingUp,
        }
    }

    /// A witness is `Signing` only while it does sign. `attested` is its newest synced attestation.
    pub fn unless_stalled(
        &mut self,
        label: PhaseLabel,
        attested: Tick,
        now: Instant,
    ) -> PhaseLabel {
        let Self::Running { execution, check, .. } = self else { return label };
        let (base, should_sign) = (execution.base_tick(), label == PhaseLabel::Signing);
        let silence = check.silence.filter(|silence| silence.attested == attested);
        let silence = silence.unwrap_or(Silence { attested, base, since: now });
        check.silence = should_sign.then_some(silence);
        let is_long = now - silence.since >= STALL && base >= silence.base + STALL_TICKS;
        if should_sign && is_long { PhaseLabel::Stalled } else { label }
    }
}

/// When a voter last signed or began to vote, and how far the world was then.
#[derive(Clone, Copy)]
struct Silence {
    attested: Tick,
    base: Tick,
    since: Instant,
}

/// Decides the [`Readiness`].
#[derive(Default)]
pub struct ReadinessCheck {
    executing: KeepingUp,
    saving: KeepingUp,
    silence: Option<Silence>,
}

impl ReadinessCheck {
    pub fn handle_outpaced(&mut self, is_outpaced: bool) {
        self.saving.is_outpaced = is_outpaced;
    }

    pub fn poll(
        &mut self,
        executed: Tick,
        shown: &Shown,
        horizon: Horizon,
        now: Instant,
    ) -> Readiness {
        // Cheats could certify a tick and leave the one before it open. Executing is then enough to vote.
        let goal =
            if executed >= horizon.certified { horizon.certified } else { horizon.within_reach };
        let may_vote =
            horizon.allows >= Readiness::Voting && self.executing.poll(executed, goal, now);
        let may_serve = horizon.allows == Readiness::Serving
            && shown.servable().is_some_and(|tick| self.saving.poll(tick, horizon.certified, now));
        match (may_vote, may_serve) {
            (_, true) => Readiness::Serving,
            (true, false) => Readiness::Voting,
            (false, false) => Readiness::Behind,
        }
    }
}

/// Whether a replica keeps up with a world that moves on while it tries.
#[derive(Default)]
struct KeepingUp {
    /// A tick known to be certified, and since when the replica has been trying to reach it.
    goal: Option<(Tick, Instant)>,
    keeps_up: bool,
    is_outpaced: bool,
}

impl KeepingUp {
    fn poll(&mut self, reached: Tick, known: Tick, now: Instant) -> bool {
        let (goal, since) = *self.goal.get_or_insert((known, now));
        let in_time =
            now - since <= if self.is_outpaced { OUTPACED_BEHIND_MAX } else { BEHIND_MAX };
        if reached >= known {
            self.goal = None;
            self.keeps_up = true;
        } else if reached >= goal {
            // A goal that came from a peer who lags is reached too easily to prove anything.
            self.keeps_up = in_time && (self.keeps_up || reached + 2 >= known);
            self.goal = Some((known, now));
        } else if !in_time {
            self.keeps_up = false;
        }
        self.keeps_up
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_keeps_up_through_a_burst_but_not_while_replaying_or_stuck() {
        let mut check = KeepingUp::default();
        assert!(!check.poll(Tick(10), Tick(500), Instant::from_ms(0)));
        assert!(!check.poll(Tick(500), Tick(560), Instant::from_ms(30_000)));
        assert!(check.poll(Tick(560), Tick(561), Instant::from_ms(31_000)));
        assert!(check.poll(Tick(561), Tick(650), Instant::from_ms(31_500)));
        assert!(!check.poll(Tick(600), Tick(650), Instant::from_ms(34_000)));
    }
}
