//! Decides which actions are worth sending to all witnesses. Only a tick decides what applies.
//!
//! Whatever a door admits costs every witness bandwidth, a signature check and history for ever, so it
//! turns away all that it can tell would get no receipt.

use crate::{
    Millis, Recent,
    limits::{Bucket, Rate},
    source::current,
};
use hollowmere_protocol::{
    Action, ActionError, ActionId, CheckedAction, EntityId, Founding, api::Reason, keys::PublicKey,
};
use hollowmere_rules::{self as rules, ALLOWANCE_BURST, ALLOWANCE_PER_TICK, Params, Verb};
use hollowmere_state::{
    amendment::{self, Vote},
    request, rules_params,
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// Until about when the first copy has its receipt, after which the citizen's record turns copies away.
const COPY_MS: Millis = 1000;
const SWEEP_MS: Millis = 3000;
const SHARDS: usize = 64;

pub struct Door {
    founding: Arc<Founding>,
    params: Params,
    shards: Vec<Mutex<Shard>>,
    /// Anybody can sign a join, so no allowance of a citizen bounds them.
    joins: Mutex<Bucket>,
}

#[derive(Default)]
struct Shard {
    /// A key that revokes another has its own allowance, which the thief of that other cannot use up.
    callers: BTreeMap<(EntityId, Option<PublicKey>), Caller>,
    swept_at: Millis,
}

#[derive(Default)]
struct Caller {
    allowance: Bucket,
    admitted: Vec<(ActionId, Millis)>,
}

impl Door {
    pub fn new(founding: Arc<Founding>) -> Self {
        let shards = (0..SHARDS).map(|_| Mutex::default()).collect();
        Self { params: rules_params(&founding.world), founding, shards, joins: Mutex::default() }
    }

    /// Hands the action to `submit` if it passes. `is_busy` says that `submit` would refuse any.
    pub fn admit(
        &self,
        action: Action,
        recent: &Recent,
        now: Millis,
        is_busy: bool,
        submit: impl FnOnce(CheckedAction) -> Result<(), Reason>,
    ) -> Result<(), Reason> {
        // Unchecked, or an overload would spend on signatures the time that execution lacks.
        if is_busy && recent.current {
            return Err(Reason::Busy);
        }
        // Before the rest, so that a forgery is called one, and never spends its victim's allowance.
        let action = action.check(&self.founding).map_err(|error| match error {
            ActionError::Oversized => Reason::Oversized,
            ActionError::OtherWorld => Reason::OtherWorld,
            ActionError::Forged => Reason::Forged,
        })?;
        let newest = current(recent).ok_or(Reason::NotReady)?;
        let record = newest.world.record(action.citizen);
        let tick = newest.certified.tick() + 1;
        if amendment::is_reserved(action.citizen) {
            Vote::cast_by(&action, record, tick, &self.founding).ok_or(Reason::Unauthorised)?;
        } else {
            rules::admit(&self.params, record, &request(&action), tick).map_err(reason)?;
        }

        let id = action.id();
        let revokes = matches!(Verb::decode(&action.verb), Some(Verb::RevokeKey { .. }));
        let mut shard = self.shards[action.citizen as usize % SHARDS].lock();
        shard.sweep(now);
        let caller = (action.citizen, revokes.then_some(action.key));
        let caller = shard.callers.entry(caller).or_default();
        caller.admitted.retain(|&(_, at)| now < at + COPY_MS);
        if caller.admitted.iter().any(|&(admitted, _)| admitted == id) {
            return Err(Reason::Duplicate);
        }
        let mut allowance = caller.allowance;
        if !allowance.take(self.rate(ALLOWANCE_PER_TICK.into(), ALLOWANCE_BURST.into()), now) {
            return Err(Reason::OverAllowance);
        }
        let joins = self.params.joins_per_tick;
        if record.is_none() && !self.joins.lock().take(self.rate(joins, joins), now) {
            return Err(Reason::Busy);
        }
        submit(action)?;
        caller.allowance = allowance;
        caller.admitted.push((id, now));
        Ok(())
    }

    fn rate(&self, per_tick: u32, burst: u32) -> Rate {
        Rate::new(per_tick, self.founding.tick_ms, burst)
    }
}

impl Shard {
    fn sweep(&mut self, now: Millis) {
        if now >= self.swept_at + SWEEP_MS {
            self.swept_at = now;
            self.callers.retain(|_, caller| {
                let remembers = caller.admitted.last().is_some_and(|&(_, at)| now < at + COPY_MS);
                remembers || !caller.allowance.is_full(now)
            });
        }
    }
}

fn reason(refusal: rules::Refusal) -> Reason {
    match refusal {
        rules::Refusal::TooEarly => Reason::TooEarly,
        rules::Refusal::Expired => Reason::Expired,
        rules::Refusal::Unauthorised | rules::Refusal::BadJoin => Reason::Unauthorised,
        rules::Refusal::SlotTaken => Reason::SlotTaken,
        rules::Refusal::NumberUsed => Reason::NumberUsed,
        rules::Refusal::OverAllowance => Reason::OverAllowance,
    }
}
