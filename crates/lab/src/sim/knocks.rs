//! A check that clients' retries cannot blind. A client takes its action to another witness, so no
//! bot notices a witness that accepts actions and never gets them applied.
//!
//! A *knock* is one action that goes to one witness, and to no other. It is owed a receipt if that
//! witness said that it was ready, and no fault began around it.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use hollowmere_protocol::{
    Action, CheckedAction, EntityId, Tick, account::Account, keys::SecretKey,
};
use hollowmere_witness::{Handle, PhaseLabel};

use super::Played;
use crate::bots::{Plan, record::Record};

/// A witness notices within this time that a fault has cut it off, or halted the world.
const NOTICE_MS: u64 = 5_000;

pub struct Knock {
    pub machine: usize,
    pub at_ms: u64,
    /// Whether the witness said that it was ready.
    pub is_owed: bool,
    action: CheckedAction,
    /// A witness that is ready and busy is offered the action again.
    is_admitted: bool,
    is_applied: bool,
}

pub struct Knocks {
    plan: Arc<Plan>,
    /// The founding citizens that no bot had played by the first knock.
    citizens: Vec<EntityId>,
    pub made: Vec<Knock>,
}

impl Knocks {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self { plan, citizens: Vec::new(), made: Vec::new() }
    }

    /// Knocks once at each of these witnesses. `bots` are all their records so far. After the
    /// faults, `is_over`, a witness that says that it is left out is no longer excused by that.
    pub fn knock<'a>(
        &mut self,
        witnesses: impl Iterator<Item = (usize, &'a Handle)>,
        bots: &[Record],
        (now_ms, is_over): (u64, bool),
    ) {
        let Plan { workload, founding, params, .. } = &*self.plan;
        if self.citizens.is_empty() {
            let played = BTreeSet::from_iter(bots.iter().map(|record| record.citizen));
            let citizens = 0..workload.stuffers_citizens().start;
            self.citizens = citizens.filter(|id| !played.contains(id)).collect();
        }
        for (machine, handle) in witnesses {
            let (recent, number) = (handle.recent(), self.made.len());
            let (Some(newest), Some(turn)) =
                (recent.newest(), number.checked_rem(self.citizens.len()))
            else {
                continue;
            };
            let expiry = newest.certified.tick() + Action::LIFE_TICKS;
            let seats = handle.founding().committees.at(expiry);
            let stays = handle.key().is_some_and(|key| seats.witness_with(&key).is_some());
            let is_ready = match handle.status().phase {
                PhaseLabel::Signing => recent.current && handle.has_lease(),
                PhaseLabel::LeftOut => is_over,
                _ => false,
            };
            let (citizen, sequence) = (self.citizens[turn], (number / self.citizens.len()) as u64);
            let key = SecretKey::of_founding_citizen(params.seed, citizen);
            let verb = Bytes::from_static(&[0]);
            let action = CheckedAction::sign(founding, &key, citizen, sequence, expiry, verb);
            let (is_owed, is_admitted) = (is_ready && stays, handle.submit(action.clone()).is_ok());
            let (at_ms, is_applied) = (now_ms, false);
            self.made.push(Knock { machine, at_ms, is_owed, action, is_admitted, is_applied });
        }
    }

    /// Returns whether a receipt is still owed, and could still come.
    pub fn poll<'a>(&mut self, witness: impl Fn(usize) -> Option<&'a Handle>, now_ms: u64) -> bool {
        let due = self.plan.tick_at(now_ms.saturating_sub(NOTICE_MS));
        let mut is_waiting = false;
        let is_open = |it: &&mut Knock| it.is_owed && !it.is_applied && due <= it.action.expiry;
        for knock in self.made.iter_mut().filter(is_open) {
            let Some(handle) = witness(knock.machine) else { continue };
            let Knock { action, is_admitted, is_applied, .. } = knock;
            *is_admitted = *is_admitted || handle.submit(action.clone()).is_ok();
            let recent = handle.recent();
            let record = recent.newest().and_then(|it| it.world.record(action.citizen));
            *is_applied = record.and_then(|it| Account::of_record(&it)).is_some_and(|account| {
                account.live_key(&action.key).is_some_and(|it| it.window.is_used(action.sequence))
            });
            is_waiting |= !*is_applied;
        }
        is_waiting
    }
}

/// The knocks that were owed a receipt, and that expired without one, each in words.
pub fn unanswered(Played { plan, faults, history, knocks, .. }: &Played) -> Vec<String> {
    let is_unanswered = |Knock { at_ms, action, .. }: &&Knock| {
        let around = at_ms.saturating_sub(NOTICE_MS)..plan.founding.boundary_ms(action.expiry);
        let first = action.expiry - Action::LIFE_TICKS;
        let index = |tick: Tick| tick.0 as usize;
        let Some(life) = history.get(index(first)..index(action.expiry)) else { return false };
        let mut inputs = life.iter().flat_map(|it| it.inputs.iter().zip(&it.outcomes));
        !faults.faults.iter().any(|fault| around.contains(&fault.started_ms))
            && !inputs.any(|(input, outcome)| *input == **action && outcome.is_some())
    };
    let in_words = |Knock { machine, at_ms, is_admitted, .. }: &Knock| {
        let at_s = at_ms.saturating_sub(plan.start_ms) / 1000;
        let how = if *is_admitted { "took an action that expired" } else { "took no action" };
        format!("FirstTry: at {at_s} s, witness {machine} {how}")
    };
    knocks.iter().filter(|it| it.is_owed).filter(is_unanswered).map(in_words).collect()
}
