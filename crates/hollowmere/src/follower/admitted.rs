//! What one source has admitted, and would lose if it were killed now.
//!
//! A source can be killed and ready again between two requests, so an answer alone does not show that it has lived on.
//! Each of its processes draws a number, its *run*. An action is safe once the run to which it was sent has outlived it
//! by [`SPREAD`].
//!
//! A source that is cut off lives on, and keeps its lease for a while. So an action is also kept until the source
//! shows a lease that it has earned since.

use super::ways::Reach;
use hollowmere_witness::Lease;
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

/// A source that is up so long after it has admitted an action has passed that on to the others.
const SPREAD: Duration = Duration::from_secs(1);

/// `None` if the source did not say.
type Run = Option<u64>;

pub struct Admitted<T> {
    run: Run,
    actions: Vec<(Run, Instant, T)>,
    /// What the source has outlived, with the time at which it was seen to.
    outlived: VecDeque<(Instant, T)>,
}

impl<T> Default for Admitted<T> {
    fn default() -> Self {
        Self { run: None, actions: Vec::new(), outlived: VecDeque::new() }
    }
}

impl<T> Admitted<T> {
    /// The last that the source has named.
    pub fn run(&self) -> Run {
        self.run
    }

    pub fn is_empty(&self) -> bool {
        self.actions.is_empty()
    }

    /// `run` is from before the actions were sent, since the next run's first answer can overtake the last of theirs.
    pub fn add(&mut self, actions: impl IntoIterator<Item = T>, run: Run, now: Instant) {
        self.actions.extend(actions.into_iter().map(|action| (run, now, action)));
    }

    /// Forgets what is safe, and returns what may have gone to another run.
    pub fn handle_run(&mut self, run: Run, asked_at: Instant) -> Vec<T> {
        self.run = run.or(self.run);
        let lost = self.actions.extract_if(.., |(run, ..)| *run != self.run);
        let lost = lost.map(|(.., action)| action).collect();
        let outlived = self.actions.extract_if(.., |(_, at, _)| *at + SPREAD <= asked_at);
        self.outlived.extend(outlived.map(|(.., action)| (asked_at, action)));
        lost
    }

    /// Forgets what has reached the other witnesses, and returns what a source that is cut off has kept from them.
    pub fn handle_reach(&mut self, reach: Reach, asked_at: Instant) -> Vec<T> {
        match reach {
            Reach::CutOff => return self.outlived.drain(..).map(|(_, action)| action).collect(),
            Reach::Doubted => {}
            Reach::Undoubted => self.outlived.retain(|(at, _)| asked_at < *at + Lease::LENGTH),
        }
        Vec::new()
    }

    pub fn take_all(&mut self) -> Vec<T> {
        self.actions.drain(..).map(|(.., action)| action).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_loses_only_what_the_old_run_was_not_seen_to_outlive() {
        let (mut admitted, now) = (Admitted::default(), Instant::now());
        admitted.add(["early"], Some(1), now);
        admitted.add(["late"], Some(1), now + SPREAD / 2);
        assert!(admitted.handle_run(Some(1), now + SPREAD).is_empty());
        assert_eq!(admitted.handle_run(Some(2), now + 9 * SPREAD), ["late"]);
        admitted.add(["overtaken"], Some(1), now + 9 * SPREAD);
        assert_eq!(admitted.handle_run(Some(2), now + 9 * SPREAD), ["overtaken"]);
    }

    #[test]
    fn what_a_source_admits_while_its_last_lease_runs_out_is_lost_once_it_is_cut_off() {
        let (mut admitted, now) = (Admitted::default(), Instant::now());
        for (at, action) in [(now, "spread"), (now + Lease::LENGTH, "kept back")] {
            admitted.add([action], None, at);
            admitted.handle_run(None, at + SPREAD);
            assert!(admitted.handle_reach(Reach::Undoubted, at + SPREAD).is_empty());
        }
        assert!(admitted.handle_reach(Reach::Doubted, now + 8 * SPREAD).is_empty());
        assert_eq!(admitted.handle_reach(Reach::CutOff, now + 9 * SPREAD), ["kept back"]);
    }

    #[test]
    fn a_source_that_names_no_run_gets_no_copies_and_has_nothing_kept_for_long() {
        for first in [None, Some(1)] {
            let (mut admitted, now) = (Admitted::default(), Instant::now());
            admitted.handle_run(first, now);
            admitted.add(["action"], admitted.run(), now);
            assert!(admitted.handle_run(None, now + SPREAD).is_empty() && admitted.is_empty());
        }
    }
}
