//! When a witness that has just started may vote. It cannot tell an old disk from its own, so it
//! assumes that it forgot something. `journal/forgetting.md` has the argument.
//!
//! It draws a random number and puts it in its lane. A final cut that holds the number was proposed
//! after this start, so nothing that it signed before can concern a later view. If no cut comes,
//! because the world is halted, it may instead trust its disk, once all but the possible cheats
//! have answered its roll call and none has shown a vote that the disk lacks. An empty disk
//! can neither be trusted nor speak for another, except at the founding, when every disk is empty.

use crate::{Millis, engine::View};
use hollowmere_protocol::WitnessId;
use std::collections::BTreeMap;

/// No new cut for this long, and the world is taken to be halted.
const HALT_MS: Millis = 2_500;
/// How long to watch for another process on this key, before the first vote.
const TWIN_WATCH_MS: Millis = 700;
/// A live twin shows itself again within a second. One that was stopped must not cost the whole allowance.
const TWIN_MEMORY_MS: Millis = 5_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    #[default]
    Joining,
    /// Its disk is empty, or lacks a vote that peers showed, and the world is halted.
    Forgot,
    /// Its key signed something after this start, and it did not.
    Twin,
    Voting,
}

pub struct Admission {
    start: u64,
    /// How many others must answer: with this witness, a quorum.
    answers_needed: usize,
    /// With whether each remembers having voted.
    answered: BTreeMap<WitnessId, bool>,
    /// Whether its own disk holds any vote, and whether the world has closed a tick.
    remembers: bool,
    has_past: bool,
    /// The newest view in which its key signed something that the disk lacks.
    forgotten: View,
    /// The first finalization that held `start`, and when it was seen.
    held: Option<(View, Millis)>,
    last_cut_at: Millis,
    twin_until: Millis,
    voting: bool,
}

impl Admission {
    pub fn new(start: u64, quorum: usize, remembers: bool, now: Millis) -> Self {
        Self {
            start,
            answers_needed: quorum - 1,
            answered: BTreeMap::new(),
            remembers,
            has_past: false,
            forgotten: 0,
            held: None,
            last_cut_at: now,
            twin_until: 0,
            voting: false,
        }
    }

    pub fn start(&self) -> u64 {
        self.start
    }

    /// Whether its lane must still carry the number.
    pub fn is_announcing(&self) -> bool {
        !self.voting && self.held.is_none()
    }

    /// Votes up to this view would tell it nothing new.
    pub fn settled_view(&self, final_view: View) -> View {
        self.held.map_or(final_view, |(held, _)| final_view.min(held + 1)).max(self.forgotten)
    }

    /// Call after the answer's votes were handled.
    pub fn handle_answer(&mut self, from: WitnessId, start: u64, remembers: bool) {
        if start == self.start {
            self.answered.insert(from, remembers);
        }
    }

    /// The world has closed a tick.
    pub fn handle_past(&mut self) {
        self.has_past = true;
    }

    /// A checked signature of its own key, which its disk lacks.
    pub fn handle_unknown_vote(&mut self, view: View, now: Millis) {
        self.forgotten = self.forgotten.max(view);
        // An earlier life can have voted one view ahead of the cut that holds the number, but no more.
        if self.held.is_some_and(|(held, _)| view > held + 1) {
            self.twin_until = now + TWIN_MEMORY_MS;
        }
    }

    /// A new cut is final. `own_head` is the number in its lane's head, if the head moved.
    pub fn handle_cut(&mut self, view: View, own_head: Option<u64>, now: Millis) {
        self.last_cut_at = now;
        match own_head {
            Some(start) if start == self.start => _ = self.held.get_or_insert((view, now)),
            // Its lane had come to its own number, and somebody else has extended it since.
            Some(_) if self.held.is_some() => self.twin_until = now + TWIN_MEMORY_MS,
            _ => {}
        }
    }

    /// `begun` is whether the first tick is due yet, for until then no cut can come.
    pub fn poll(
        &mut self,
        final_view: View,
        caught_up: bool,
        begun: bool,
        now: Millis,
    ) -> Standing {
        if self.voting {
            return Standing::Voting;
        }
        if now < self.twin_until {
            return Standing::Twin;
        }
        let halted = !begun || now >= self.last_cut_at + HALT_MS;
        let moved_on =
            self.held.is_some_and(|(view, at)| final_view > view && now >= at + TWIN_WATCH_MS);
        let answers = self.answered.values().filter(|&&remembers| remembers || !self.has_past);
        let vouched = halted && answers.count() >= self.answers_needed;
        let wiped = self.has_past && !self.remembers && !moved_on;
        if wiped || self.forgotten > final_view {
            return if halted { Standing::Forgot } else { Standing::Joining };
        }
        self.voting = caught_up && (moved_on || vouched);
        if self.voting { Standing::Voting } else { Standing::Joining }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answered_by(count: WitnessId) -> Admission {
        let mut admission = Admission::new(7, 43, true, 0);
        (0..count).for_each(|peer| admission.handle_answer(peer, 7, true));
        admission
    }

    #[test]
    fn in_a_moving_world_it_votes_only_after_a_final_cut_holds_its_number() {
        let mut admission = answered_by(63);
        admission.handle_cut(10, Some(6), 2_000);
        assert_eq!(admission.poll(11, true, true, 3_000), Standing::Joining);
        admission.handle_cut(12, Some(7), 3_000);
        assert_eq!(admission.poll(12, true, true, 4_000), Standing::Joining);
        assert_eq!(admission.poll(14, false, true, 4_000), Standing::Joining);
        assert_eq!(admission.poll(14, true, true, 4_000), Standing::Voting);
    }

    #[test]
    fn in_a_halted_world_it_needs_42_answers_to_this_very_roll_call() {
        let mut admission = answered_by(41);
        admission.handle_answer(50, 6, true);
        assert_eq!(admission.poll(5, true, true, 9_000), Standing::Joining);
        admission.handle_answer(50, 7, true);
        assert_eq!(admission.poll(5, true, true, 9_000), Standing::Voting);
    }

    #[test]
    fn the_wiped_cannot_vouch_for_each_other_once_the_world_has_a_past() {
        let among_the_wiped = || {
            let mut admission = answered_by(21);
            (21..42).for_each(|peer| admission.handle_answer(peer, 7, false));
            admission
        };
        assert_eq!(among_the_wiped().poll(0, true, true, 9_000), Standing::Voting);
        let mut admission = among_the_wiped();
        admission.handle_past();
        assert_eq!(admission.poll(5, true, true, 9_000), Standing::Joining);
    }

    #[test]
    fn an_empty_disk_never_restarts_a_halted_world() {
        let mut admission = Admission { remembers: false, ..answered_by(63) };
        admission.handle_past();
        assert_eq!(admission.poll(5, true, true, 60_000), Standing::Forgot);
        admission.handle_cut(8, Some(7), 61_000);
        assert_eq!(admission.poll(10, true, true, 62_000), Standing::Voting);
    }

    #[test]
    fn one_shown_to_have_forgotten_waits_until_the_world_moves_without_it() {
        let mut admission = answered_by(63);
        admission.handle_unknown_vote(6, 100);
        assert_eq!(admission.poll(5, true, true, 60_000), Standing::Forgot);
        assert_eq!(admission.poll(6, true, true, 60_000), Standing::Voting);
    }

    #[test]
    fn a_newcomer_on_a_key_in_use_refuses_to_vote() {
        let mut admission = answered_by(63);
        admission.handle_cut(10, Some(7), 1_000);
        admission.handle_unknown_vote(12, 1_500);
        assert_eq!(admission.poll(13, true, true, 2_000), Standing::Twin);
    }
}
