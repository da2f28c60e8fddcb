//! The one way out for this witness's votes, which its [`Standing`] opens or shuts.
//!
//! An unsure witness holds each vote until it is [backed](crate::seconding), and a sure one backs its
//! peers with its own. The witness's engine counts a held vote at once, and may complete a quorum with
//! it. That is safe only because the other votes came straight from their signers, in this start: each
//! was cast freely or was backed. So peers' single votes must never be relayed or stored.

use super::{Motion, VOTES_KEPT, View, Vote, decode_vote};
use crate::{Backers, Mark, Standing, message::Message};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use commonware_consensus::Viewable;
use hollowmere_host::time::Instant;
use hollowmere_network::{Channel, Outbox, To};
use hollowmere_protocol::{Committee, WitnessId};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const ASK_INTERVAL: Duration = Duration::from_millis(300);
/// An answer is far larger than a question, so a peer gets one at most this often.
const ANSWER_INTERVAL: Duration = Duration::from_millis(100);
/// A peer that has asked is told of each new vote for this long, which outlasts five lost questions.
const ASK_MEMORY: Duration = Duration::from_millis(1_800);
/// To notarize and finalize one view, and to notarize the next.
const REPEATED_MAX: usize = 3;

/// A vote without its signer.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded,
)]
pub struct Subject(pub View, pub Choice);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded,
)]
pub enum Choice {
    Notarize(Motion),
    Nullify,
    Finalize(Motion),
}

impl Subject {
    pub fn of(vote: &Vote) -> Self {
        let choice = match vote {
            Vote::Notarize(vote) => Choice::Notarize(Motion::of(&vote.proposal)),
            Vote::Nullify(_) => Choice::Nullify,
            Vote::Finalize(vote) => Choice::Finalize(Motion::of(&vote.proposal)),
        };
        Self(vote.view().into(), choice)
    }
}

pub struct Gate {
    committee: Arc<Committee>,
    /// This start's nonce.
    nonce: u64,
    mark: Mark,
    outbox: Arc<dyn Outbox>,
    standing: Standing,
    /// No vote in this view or an earlier one leaves, since the key may have forgotten another there.
    floor: View,
    /// The engine repeats the one vote without which a view cannot end, so old ones may be dropped.
    held: BTreeMap<Subject, Bytes>,
    /// The newest votes that have left in this start.
    cast: BTreeMap<Subject, Bytes>,
    backers: Backers<Subject>,
    next_ask_at: Instant,
    /// The nonce of each unsure peer, and when it was last answered.
    seconders: BTreeMap<WitnessId, (u64, Instant)>,
}

impl Gate {
    /// A new gate is shut.
    pub fn new(committee: Arc<Committee>, nonce: u64, mark: Mark, outbox: Arc<dyn Outbox>) -> Self {
        Self {
            backers: Backers::new(committee.size(), committee.faults_max() + 1),
            committee,
            nonce,
            mark,
            outbox,
            standing: Standing::Lost,
            floor: View(0),
            held: BTreeMap::new(),
            cast: BTreeMap::new(),
            next_ask_at: Instant::default(),
            seconders: BTreeMap::new(),
        }
    }

    pub fn raise_floor(&mut self, floor: View) {
        self.floor = self.floor.max(floor);
        self.held.retain(|Subject(view, _), _| *view > floor);
        self.cast.retain(|Subject(view, _), _| *view > floor);
    }

    pub fn poll(&mut self, standing: Standing, now: Instant) {
        if std::mem::replace(&mut self.standing, standing) != standing {
            self.release();
        }
        self.seconders.retain(|_, (_, answered_at)| now < *answered_at + ASK_MEMORY);
        if standing == Standing::Unsure && now >= self.next_ask_at {
            self.next_ask_at = now + ASK_INTERVAL;
            Message::Unsure { nonce: self.nonce }.send(&*self.outbox, To::All);
        }
    }

    /// A vote of the engine's that is on the disk. Returns whether the engine itself may count it.
    pub fn handle_own(&mut self, vote: Bytes) -> bool {
        let subject = Subject::of(&decode_vote(&vote).expect("the engine has encoded it"));
        if self.standing == Standing::Lost || subject.0 <= self.floor {
            return false;
        }
        // A held vote too, since it may leave inside a quorum.
        self.mark.handle_vote(self.committee.epoch(), &vote);
        self.held.insert(subject, vote);
        self.release();
        if self.held.len() > VOTES_KEPT {
            self.held.pop_first();
        }
        true
    }

    /// Takes a [`Message::Unsure`] or a [`Message::Cast`], and returns any other.
    pub fn handle_message(
        &mut self,
        from: WitnessId,
        message: Message,
        now: Instant,
    ) -> Option<Message> {
        match message {
            Message::Unsure { nonce } => {
                let last = self.seconders.get(&from);
                let is_due = last.is_none_or(|&(_, at)| now >= at + ANSWER_INTERVAL);
                if is_due {
                    self.seconders.insert(from, (nonce, now));
                    self.back(from, nonce, self.cast.keys().copied().collect());
                }
            }
            Message::Cast { nonce, committee, votes } => {
                if (self.standing, nonce, committee)
                    == (Standing::Unsure, self.nonce, self.committee.ordering_id())
                {
                    self.backers.handle_answer(from, votes);
                    self.release();
                }
            }
            other => return Some(other),
        }
        None
    }

    /// A broken link loses votes, and a bare quorum needs every one. The engine repeats only a vote
    /// to nullify, which makes those before it useless.
    pub fn repeat_after(&self, final_view: View) {
        let newest = self.cast.iter().rev().take(REPEATED_MAX);
        let open = newest.take_while(|(it, _)| it.0 > final_view && it.1 != Choice::Nullify);
        for (_, vote) in open.filter(|_| self.standing != Standing::Lost) {
            self.outbox.send(To::All, Channel::Votes, vote.clone());
        }
    }

    fn release(&mut self) {
        let may_leave = |subject: &Subject, _: &mut Bytes| match self.standing {
            Standing::Lost => false,
            Standing::Unsure => self.backers.is_backed(subject),
            Standing::Vouched | Standing::Sure => true,
        };
        for (subject, vote) in Vec::from_iter(self.held.extract_if(.., may_leave)) {
            self.outbox.send(To::All, Channel::Votes, vote.clone());
            if self.cast.insert(subject, vote).is_none() {
                for (&peer, &(nonce, _)) in &self.seconders {
                    self.back(peer, nonce, vec![subject]);
                }
            }
            if self.cast.len() > VOTES_KEPT {
                self.cast.pop_first();
            }
        }
    }

    fn back(&self, peer: WitnessId, nonce: u64, votes: Vec<Subject>) {
        if self.standing == Standing::Sure {
            let answer = Message::Cast { nonce, committee: self.committee.ordering_id(), votes };
            answer.send(&*self.outbox, To::One(peer));
        }
    }
}
