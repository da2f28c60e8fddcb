//! Answers the engine's questions by the rules of [`super::vote`], and fetches what an answer needs.

use super::{Chain, ClosedCut, Cut, Room, TICKS_AHEAD_MAX, Verdict, judge, omitted_lane};
use crate::{
    effects::{Effect, Effects},
    engine::{Question, View, first_of_term},
    lanes::Lanes,
    pace::Pace,
    wants::Wants,
};
use hollowmere_host::time::{Instant, Now};
use hollowmere_protocol::{Committee, EpochFounding, Hash, Tick, WitnessId};
use std::sync::Arc;

/// The engine's open questions, and when it asked them.
#[derive(Default)]
pub struct Voter(Vec<(Question, Instant)>);

/// What an answer is made from.
pub struct Evidence<'a> {
    pub founding: &'a EpochFounding,
    pub committee: &'a Committee,
    pub me: WitnessId,
    pub chain: &'a mut Chain,
    pub lanes: &'a mut Lanes,
    /// The newest certified tick.
    pub saved: Tick,
    pub pace: Pace,
    /// Whether to fetch the batches that a cut names in this view.
    pub is_fetching: &'a dyn Fn(View) -> bool,
}

/// How a question was answered.
pub enum Ballot {
    /// For a bid that closes no tick, which vouches for nothing new.
    Repeat,
    /// `is_unfair` if the cut leaves out a batch that an honest leader would have named.
    For {
        view: View,
        cut: Hash,
        is_unfair: bool,
    },
    Against(View),
}

impl Voter {
    pub fn is_waiting(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn handle_question(&mut self, question: Question, now: Instant) {
        self.0.push((question, now));
    }

    pub fn handle_withdrawn(&mut self, question: Question) {
        if let Some(at) = self.0.iter().position(|(open, _)| *open == question) {
            self.0.remove(at);
        }
    }

    /// Answers the questions that can be answered by now.
    pub fn poll(
        &mut self,
        mut evidence: Evidence,
        wants: &mut Wants,
        effects: &mut Effects,
        now: Now,
    ) -> Vec<Ballot> {
        let mut ballots = Vec::new();
        for (question, asked_at) in std::mem::take(&mut self.0) {
            let Some(ballot) = evidence.weigh(question, asked_at, wants, effects, now) else {
                self.0.push((question, asked_at));
                continue;
            };
            effects.push(Effect::Answer(question, !matches!(ballot, Ballot::Against(_))));
            ballots.push(ballot);
        }
        ballots
    }
}

impl Evidence<'_> {
    /// `None` while a cut or a batch is missing, or the cut's ticks are not due.
    fn weigh(
        &mut self,
        question: Question,
        asked_at: Instant,
        wants: &mut Wants,
        effects: &mut Effects,
        now: Now,
    ) -> Option<Ballot> {
        let Question { view, leader, .. } = question;
        let Self { founding, committee, saved, pace, .. } = *self;
        let holder = (leader != self.me).then_some(leader);
        let parent = self.chain.get_or_want(question.parent, holder, wants, now.instant)?;
        // A witness that lacks the cut is following other voters, to whom the leader did send it.
        let cut = self.chain.get_or_want(question.cut, None, wants, now.instant)?;
        let is_bid = view == first_of_term(view);
        if is_bid && question.cut == question.parent {
            return Some(Ballot::Repeat);
        }
        // A term's first cut is never held back, so no difference of clocks can stop the world.
        let overdue_ms = now.wall.0.saturating_sub(pace.proposal().as_millis() as u64);
        let overdue = if is_bid { Tick::default() } else { founding.tick_at_ms(overdue_ms) };
        let verdict =
            match judge(founding, committee, (&parent, &cut), self.lanes, (saved, overdue), now) {
                // Last, so that a cut that has to wait costs its pairings once.
                Verdict::Vote(closed) if !closed.is_seeded_by(leader, committee) => {
                    Verdict::Refuse("its seeds are not its leader's for its ticks")
                }
                verdict => verdict,
            };
        match verdict {
            Verdict::Vote(closed) => {
                // To propose early must not be a way around the rule against censorship.
                let proposed_at = asked_at.max(cut.boundary(founding, now));
                // Far ahead of certification, an honest leader's cuts may be empty.
                let omitted =
                    omitted_lane(founding, (&cut, &closed), self.lanes, pace, proposed_at)
                        .filter(|_| cut.closed <= saved + TICKS_AHEAD_MAX / 2);
                if let Some(lane) = omitted {
                    tracing::info!(leader, lane, "a cut omits a batch that a quorum has long held");
                }
                assert_eq!((closed.digest, cut.parent), (question.cut, question.parent));
                assert!(cut.closed <= saved + TICKS_AHEAD_MAX, "ordering waits for certificates");
                self.vouch(&parent, &cut, closed, effects);
                Some(Ballot::For { view, cut: question.cut, is_unfair: omitted.is_some() })
            }
            Verdict::Wait(missing) => {
                if (self.is_fetching)(view) {
                    let room = |share| Room::new(founding, share, cut.closed - parent.closed).work;
                    let room = parent.shares(founding).into_iter().map(room);
                    self.lanes.want_proposed(missing, (view, leader), room, wants, now.instant);
                }
                None
            }
            Verdict::Refuse(why) => {
                tracing::info!(leader, why, "a proposal is refused");
                Some(Ballot::Against(view))
            }
        }
    }

    /// Puts the cut in the log, and keeps all that a vote for it vouches for from being dropped.
    fn vouch(
        &mut self,
        parent: &Arc<Cut>,
        cut: &Arc<Cut>,
        closed: Arc<ClosedCut>,
        effects: &mut Effects,
    ) {
        self.chain.keep(cut.parent, parent, false, effects);
        self.chain.keep(closed.digest, cut, false, effects);
        for (id, batches) in closed.lanes.iter().enumerate() {
            let mut head = parent.heads[id];
            for batch in batches {
                assert_eq!(batch.parent, head, "a vote skips no batch");
                head = batch.head;
            }
            assert_eq!(head, cut.heads[id], "a vote covers the whole lane");
            self.lanes[id].vouch(batches, cut.closed);
        }
        self.chain.set_closed(closed);
    }
}
