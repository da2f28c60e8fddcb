//! One operator's part in a reopening, as `docs/reopening.md` describes it.
//!
//! The lab's operators cannot talk to each other. Equal views give equal drafts, so each waits until
//! its draft has stood still for a while.

use hollowmere_protocol::{Founding, Hash, Tick, WitnessId};
use hollowmere_witness::{
    Handle, Standing, Status,
    reopening::{Accepted, Command, Step, Veto, View},
};

use super::operator::Patience;
use crate::{
    schedule::{Conditions, Knowledge},
    tap::Kind,
    workload::{Cheat, Manner},
};

/// How long a halt lasts before the operators stop, if no vouch and no seconding can end it.
const HOPELESS_MS: u64 = 3_000;
/// And if those might. A reboot's allowance is over by then, so a reopening cannot hide their failure.
const DOUBTFUL_MS: u64 = 9_000;
/// A draft with every living witness is approved once it has stood for so long.
const SETTLED_MS: u64 = 1_500;
/// Whoever has not stopped or signed after so long is left out.
const ABSENT_MS: u64 = 6_000;

#[derive(Default)]
pub struct Reopener {
    manner: Manner,
    /// The patience begins anew whenever one of these changes.
    seen: (Tick, Step, Option<Hash>, Option<Hash>),
    patience: Patience,
}

impl Reopener {
    pub fn new(manner: Manner) -> Self {
        Self { manner, ..Self::default() }
    }

    /// Returns what it did, if the checker must know of that.
    pub fn poll(
        &mut self,
        handle: &Handle,
        status: &Status,
        view: &View,
        Conditions { knowledge, cheats, .. }: &Conditions,
        at_ms: u64,
    ) -> Option<(Kind, Tick, Hash)> {
        let draft_hash = view.draft.as_ref().map(|draft| draft.hash);
        let seen = (view.certified, view.step.clone(), draft_hash, view.generation);
        let is_news = std::mem::replace(&mut self.seen, seen) != self.seen;
        if is_news || knowledge.awaits_a_repair || self.manner < Manner::Careful {
            self.patience = Patience::default();
            return None;
        }
        let founding = handle.founding();
        let stop = |waive| {
            handle.reopen(Command::Stop { waive }).ok()?;
            Some((Kind::Stop, view.certified, Hash::EMPTY))
        };
        let patience_ms = self.patience_ms(founding, status, view, knowledge);
        if !self.patience.is_over(patience_ms.is_some(), patience_ms.unwrap_or(0), at_ms) {
            return None;
        }
        self.patience = Patience::default();
        tracing::info!(step = ?view.step, draft = ?view.draft, "the operator acts");
        match &view.step {
            // This cheat stops with the others, and spoils the round by never signing.
            Step::Approve if cheats.contains(&Cheat::Abet) => None,
            Step::Approve => {
                let draft = view.draft.as_ref()?;
                handle
                    .reopen(Command::Approve { hash: draft.hash, accepted: Accepted::ALL })
                    .ok()?;
                Some((Kind::Approval, draft.base, draft.hash))
            }
            Step::AwaitingSignatures(names) if names.len() <= knowledge.cheat_count => {
                let cards = founding.committees.at(view.certified.next()).cards();
                let named = (0..).zip(cards.iter()).filter(|(_, card)| names.contains(&card.name));
                handle.reopen(Command::Without(named.map(|(seat, _)| seat).collect())).ok()?;
                stop(false)
            }
            Step::Vetoed(Veto::Unread(_))
                if knowledge.was_disk_damaged || self.manner >= Manner::Reckless =>
            {
                if !view.unread.is_empty() {
                    handle.reopen(Command::GiveUpFolders).ok()?;
                }
                stop(true)
            }
            Step::Vetoed(Veto::Noted(tick)) if self.manner == Manner::Waiving => {
                handle.reopen(Command::Waive(*tick)).ok()?;
                Some((Kind::Stop, view.certified, Hash::EMPTY))
            }
            Step::Vetoed(_) => stop(self.manner >= Manner::Reckless),
            _ => stop(false),
        }
    }

    /// How long this step must have lasted before the operator acts. `None` for never.
    fn patience_ms(
        &self,
        founding: &Founding,
        status: &Status,
        view: &View,
        knowledge: &Knowledge,
    ) -> Option<u64> {
        let committee = founding.committees.at(view.certified.next());
        let living = committee.size() - knowledge.gone.len();
        let dares = |counted: usize, has_holes: bool| {
            let is_safe = counted > committee.faults_max() + knowledge.faulty_count && !has_holes;
            is_safe || self.manner >= Manner::Reckless
        };
        match view.step {
            // A few may be cheats that were left out, and must not stop the new generation at once.
            Step::Running
                if view.stopped.len() > committee.faults_max() && view.not_entered.is_empty() =>
            {
                Some(HOPELESS_MS)
            }
            Step::Running => {
                let [lost, unsure] = [Standing::Lost, Standing::Unsure].map(|it| count(status, it));
                let is_short = |out| living < committee.quorum() + knowledge.cheat_count + out;
                let is_needed = lost + unsure > 0 && is_short(lost + unsure);
                // A cheat may well vote, and the world resume by itself.
                let is_hopeless =
                    lost > 0 && living < committee.quorum() + lost && view.not_entered.is_empty();
                let counted = living.saturating_sub(lost + unsure);
                // The halt's time also runs while too few are counted to act on it.
                (is_needed || !view.stopped.is_empty()).then_some(match dares(counted, false) {
                    false if view.stopped.is_empty() => u64::MAX,
                    _ if is_hopeless => HOPELESS_MS,
                    _ => DOUBTFUL_MS,
                })
            }
            Step::Gathering | Step::Listing => None,
            Step::Approve => {
                let draft = view.draft.as_ref()?;
                let is_complete = draft.seats.len() >= living;
                dares(draft.counted, !draft.holes.is_empty()).then_some(if is_complete {
                    SETTLED_MS
                } else {
                    ABSENT_MS
                })
            }
            Step::Spoiled(_) => Some(0),
            Step::Vetoed(_) | Step::AwaitingSignatures(_) | Step::Entering(_) => Some(ABSENT_MS),
        }
    }
}

/// How many of those who are heard have this standing, by their own word. `status` counts the same way.
fn count(status: &Status, standing: Standing) -> usize {
    let of = |(seat, peer): (WitnessId, &hollowmere_witness::PeerStatus)| {
        if Some(seat) == status.witness {
            status.standing
        } else {
            peer.standing.filter(|_| peer.connected)
        }
    };
    (0..).zip(&status.peers).map(of).filter(|&it| it == Some(standing)).count()
}
