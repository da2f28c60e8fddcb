//! The roll call, and all else that [`Admission`](crate::admission::Admission) is told.

use super::Orderer;
use crate::{
    Standing,
    admission::{Seen, TWIN_MEMORY},
    engine::{self, Final, Forged},
    message::Message,
};
use bytes::Bytes;
use hollowmere_network::{
    PeerTable, To,
    time::{Instant, Now},
};
use hollowmere_protocol::{Tick, WitnessId};
use rand::CryptoRng;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Roll {
    /// Who has answered since the last call. Each answer may cost two checks in vain, so each call
    /// gets one from each peer.
    answered: BTreeSet<WitnessId>,
    /// When each peer last said that it has lost its log and finds the world halted.
    forgetful: BTreeMap<WitnessId, Instant>,
    twin_heard_at: Option<Instant>,
}

impl Roll {
    pub fn has_twin(&self) -> bool {
        self.twin_heard_at.is_some()
    }
}

impl Orderer {
    pub(super) fn call_the_roll(&mut self) {
        self.roll.answered.clear();
        let (start, is_forgetful) = (self.admission.start(), self.standing == Standing::Forgot);
        self.send(To::All, &Message::RollCall { start, is_forgetful });
    }

    pub(super) fn handle_roll_call(
        &mut self,
        from: WitnessId,
        start: u64,
        is_forgetful: bool,
        now: Instant,
    ) {
        if is_forgetful {
            self.roll.forgetful.insert(from, now);
        }
        let present = Message::Present {
            start,
            remembers: self.admission.remembers(),
            votes: self.parts.links.votes_of(from),
            finalization: self.newest_final.as_ref().map(Final::encode),
        };
        self.send(To::One(from), &present);
    }

    pub(super) fn handle_present(
        &mut self,
        from: WitnessId,
        start: u64,
        remembers: bool,
        (votes, finalization): (Vec<Bytes>, Option<Bytes>),
        rng: &mut impl CryptoRng,
        now: Now,
    ) {
        let is_asked = self.standing != Standing::Voting && start == self.admission.start();
        if !is_asked || !self.roll.answered.insert(from) {
            return;
        }
        if let Some(finalization) = finalization {
            self.handle_quorum(from, finalization, rng, now);
        }
        for vote in votes.iter().take(engine::VOTES_KEPT) {
            let settled =
                self.admission.settled_view(self.parts.engine.journaled, self.final_view());
            match self.parts.engine.check_forgotten(vote, settled, rng) {
                Ok(None) => {}
                Ok(Some(view)) => {
                    self.parts.engine.journal.set_whole(false);
                    self.admission.handle_forgotten_vote(view, now.instant);
                }
                // An honest peer shows only what came over this key's own link. A liar's answer
                // still counts, since it could as well have shown nothing.
                Err(Forged) => break,
            }
        }
        self.admission.handle_answer(from, remembers);
    }

    /// The links deliver a message from this witness itself when another process has its key.
    pub(super) fn handle_twin(&mut self, now: Instant) {
        self.roll.twin_heard_at = Some(now);
        self.admission.handle_twin(now);
    }

    pub(super) fn poll_standing(&mut self, Now { instant: now, wall }: Now) {
        self.roll.forgetful.retain(|_, said_at| now < *said_at + PeerTable::SILENCE_MAX);
        self.roll.twin_heard_at.take_if(|at| now >= *at + TWIN_MEMORY);
        if self.progress.consent == Some(self.admission.start()) {
            self.admission.handle_consent();
        }
        let final_view = self.final_view();
        if self.admission.has_outlived_its_votes(final_view) {
            self.parts.engine.drop_recalled_after(final_view);
        }
        let seen = Seen {
            final_view,
            certified: self.progress.saved,
            is_ready: self.progress.caught_up
                && self.parts.engine.unexplained(final_view).next().is_none(),
            has_begun: wall.0 >= self.parts.founding.boundary_ms(Tick(1)),
        };
        let standing = self.admission.poll(seen, now);
        if std::mem::replace(&mut self.standing, standing) != standing {
            tracing::debug!(?standing, view = final_view.0);
        }
    }

    pub(super) fn forgetful(&self) -> Vec<WitnessId> {
        let me = (self.standing == Standing::Forgot).then_some(self.parts.me);
        let mut all: Vec<_> = self.roll.forgetful.keys().copied().chain(me).collect();
        all.sort_unstable();
        all
    }
}
