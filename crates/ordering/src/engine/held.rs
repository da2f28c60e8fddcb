//! The votes of a log that may be a backup, until they are safe to send.
//!
//! Such a key may have voted in a view that is still open, heard only by a witness that is absent. So
//! each new vote waits until more than a third, who are sure of their logs, have cast the very same.
//! Every quorum for a vote that contradicts it would need one of those, and they have forgotten nothing.
//!
//! The witness's own engine counts the vote at once. A quorum that it completes has 42 other votes,
//! which are sure ones or have waited likewise.

use super::{Motion, VOTES_KEPT, View, Vote, decode_vote};
use crate::witness_set::WitnessSet;
use bytes::Bytes;
use commonware_consensus::Viewable;
use hollowmere_protocol::WitnessId;
use std::collections::VecDeque;

/// A vote without its signer.
#[derive(Clone, Copy, PartialEq)]
enum Subject {
    Notarize(View, Motion),
    Nullify(View),
    Finalize(View, Motion),
}

impl Subject {
    fn of(vote: &Bytes) -> Option<Self> {
        let vote = decode_vote(vote)?;
        let view = View::from(vote.view());
        Some(match vote {
            Vote::Notarize(vote) => Self::Notarize(view, Motion::of(&vote.proposal)),
            Vote::Nullify(_) => Self::Nullify(view),
            Vote::Finalize(vote) => Self::Finalize(view, Motion::of(&vote.proposal)),
        })
    }
}

pub struct HeldVotes {
    sure: WitnessSet,
    needed: usize,
    /// Each peer's last votes, newest first.
    heard: Vec<VecDeque<Subject>>,
    /// Oldest first. The engine repeats the one vote without which a view cannot end.
    held: VecDeque<(Subject, Bytes)>,
}

impl HeldVotes {
    /// `heard` has each peer's last votes so far, and a vote leaves once `needed` sure ones have cast it.
    pub fn new(needed: usize, heard: &[VecDeque<Bytes>]) -> Self {
        let subjects = |votes: &VecDeque<Bytes>| votes.iter().filter_map(Subject::of).collect();
        let heard = heard.iter().map(subjects).collect();
        Self { sure: WitnessSet::default(), needed, heard, held: VecDeque::new() }
    }

    /// Each `handle_*` returns the votes that may leave now.
    pub fn handle_sure(&mut self, sure: WitnessSet) -> Vec<Bytes> {
        let is_news = std::mem::replace(&mut self.sure, sure) != sure;
        self.release(|_| is_news)
    }

    pub fn handle_own(&mut self, vote: Bytes) -> Vec<Bytes> {
        let subject = Subject::of(&vote).expect("the engine has encoded it");
        self.held.retain(|(held, _)| *held != subject);
        self.held.push_back((subject, vote));
        if self.held.len() > VOTES_KEPT {
            self.held.pop_front();
        }
        self.release(|held| held == subject)
    }

    pub fn handle_heard(&mut self, from: WitnessId, vote: &Bytes) -> Vec<Bytes> {
        let Some(subject) = Subject::of(vote) else { return Vec::new() };
        let heard = &mut self.heard[usize::from(from)];
        heard.push_front(subject);
        heard.truncate(VOTES_KEPT);
        self.release(|held| held == subject)
    }

    /// What still waits in the views after `view`.
    pub fn into_votes_after(self, view: View) -> Vec<Bytes> {
        let is_later = |(Subject::Notarize(at, _)
                        | Subject::Nullify(at)
                        | Subject::Finalize(at, _)): Subject| at > view;
        self.held.into_iter().filter(|it| is_later(it.0)).map(|(_, vote)| vote).collect()
    }

    fn release(&mut self, has_changed: impl Fn(Subject) -> bool) -> Vec<Bytes> {
        let mut released = Vec::new();
        self.held.retain(|(subject, vote)| {
            let has_cast = |&peer: &WitnessId| self.heard[usize::from(peer)].contains(subject);
            let may_leave =
                has_changed(*subject) && self.sure.iter().filter(has_cast).count() >= self.needed;
            released.extend(may_leave.then(|| vote.clone()));
            !may_leave
        });
        released
    }
}
