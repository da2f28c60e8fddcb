//! Numbering and signing actions.

use super::{Client, Pending, small};
use crate::{Instant, Now, gaps::first_free_sequence, policy::Input};
use bytes::Bytes;
use hollowmere_protocol::{
    Action, Tick,
    account::{Account, AccountVerb},
    api::{self, Follow},
    recovery::RecoveryVerb,
};

/// How long an action is tried unless the caller says otherwise: 12 s with the usual tick. That outlasts a halt of
/// 3 s with its backlog, or a run of bad witnesses, and it is also the longest that any backlog can last.
pub const LIFE_TICKS_DEFAULT: u64 = 20;
/// A little short of what the rules allow, for a door that is a few ticks behind.
pub const LIFE_TICKS_MAX: u64 = Action::LIFE_TICKS - 4;
/// Half a key's window, so that no action shuts out another that is still being sent.
const ALIVE_MAX: usize = 256;
/// With those that only wait for the proof of their expiry, as in a long halt.
const PENDING_MAX: usize = 4096;

/// An action that has its number, and that no witness has seen yet.
pub struct Unsent {
    action: Action,
    give_up_at: Instant,
}

impl Unsent {
    pub fn action(&self) -> &Action {
        &self.action
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ActError {
    #[error("acting needs a citizen to follow and a key")]
    NoKey,
    #[error("the citizen's record has not arrived yet")]
    NotReady,
    #[error("the verb is longer than {} bytes", Action::VERB_BYTES_MAX)]
    Oversized,
    #[error("too many actions are still waiting for their fate")]
    TooManyWaiting,
    #[error(
        "the citizen has lapsed: it earned nothing and stayed away, and an action could now fall \
         to a newcomer who takes its id. Join anew"
    )]
    Lapsed,
    #[error(
        "witnesses show two different chains of hand-overs: the world has forked, or the keys of \
         an old committee have leaked"
    )]
    TwoChains,
    #[error("that id is no citizen's, or that area is off the map")]
    NotInWorld,
}

impl Client {
    /// Signs `verb` under the next free number, and tries it for [`LIFE_TICKS_DEFAULT`], or a change of keys
    /// for as long as the rules allow.
    pub fn act(&mut self, verb: Bytes, now: Now) -> Result<Action, ActError> {
        let life_ticks = usual_life_ticks(&verb);
        self.act_within(verb, life_ticks, now)
    }

    /// Like [`Self::act`], for an action that is worth trying for `life_ticks` from now, at most
    /// [`LIFE_TICKS_MAX`]. They pass in a halt too. An action needs two or three even when all is well.
    pub fn act_within(
        &mut self,
        verb: Bytes,
        life_ticks: u64,
        now: Now,
    ) -> Result<Action, ActError> {
        let unsent = self.sign(verb, life_ticks, now)?;
        Ok(self.send(unsent, now))
    }

    /// The first half of [`Self::act_within`], for a caller who saves an action before it is sent.
    pub fn sign(&mut self, verb: Bytes, life_ticks: u64, now: Now) -> Result<Unsent, ActError> {
        let (Follow::Citizen(citizen), Some(key)) = (self.config.follow, &self.config.key) else {
            return Err(ActError::NoKey);
        };
        self.health.check()?;
        let seen = self.seen.as_ref().ok_or(ActError::NotReady)?;
        let (_, record) = seen.record.as_ref().ok_or(ActError::NotReady)?;
        if verb.len() > Action::VERB_BYTES_MAX {
            return Err(ActError::Oversized);
        }
        let alive = self.pending.iter().filter(|it| now.instant < it.give_up_at).count();
        if alive >= ALIVE_MAX || self.waiting() >= PENDING_MAX {
            return Err(ActError::TooManyWaiting);
        }
        if self.expiry_max < Tick::MAX
            && let Some(account) = Account::of_record(record)
            && account.is_still_of(&key.public(), self.expiry_max)
        {
            self.expiry_max = self.expiry_max.max(account.safe_until(&self.founding.world));
        }
        if seen.tick() >= self.expiry_max {
            return Err(ActError::Lapsed);
        }
        // A key that joins has no past, and the caller numbers a voter's actions.
        let has_past = self.founding.world.may_be_slot(citizen) && !is_join(&verb);
        let free = first_free_sequence(record, key.public());
        let is_alone =
            std::mem::replace(&mut self.knows_sequence, true) && free <= self.next_sequence;
        let jump = if has_past && !is_alone { self.config.first_jump } else { 0 };
        let sequence = after_jump(self.next_sequence.max(free), jump);
        self.next_sequence = sequence.saturating_add(1);
        let life_ticks = life_ticks.clamp(1, LIFE_TICKS_MAX);
        // Counting on from the last tick is safe, but too little if that tick was old. The wall clock may add
        // as much as cannot make the action too early.
        let count_on = |(tick, at): (Tick, Instant)| {
            tick + (now.instant - at).as_millis() as u64 / u64::from(self.founding.tick_ms)
        };
        let counted = count_on(self.reached().unwrap_or((seen.tick(), self.seen_at)));
        let expiry =
            (self.tick_at(now) + life_ticks).clamp(counted + life_ticks, counted + LIFE_TICKS_MAX);
        let expiry = expiry.min(self.expiry_max);
        let action = Action::sign(&self.founding, key, citizen, sequence, expiry, verb);
        let give_up_at = now.instant + self.founding.tick_length() * life_ticks as u32;
        Ok(Unsent { action, give_up_at })
    }

    /// The second half, which must follow before this client is given anything else.
    pub fn send(&mut self, Unsent { action, give_up_at }: Unsent, now: Now) -> Action {
        self.signed += 1;
        let (number, first_tick) = (self.signed, *action.life().start());
        let has_begun = self.reached().is_some_and(|(tick, _)| first_tick <= tick + 1);
        let (id, looked_through) = (action.id(), Tick(0));
        self.pending.push(Pending {
            number,
            id,
            action: action.clone(),
            give_up_at,
            looked_through,
        });
        let act = Input::Act {
            action: number,
            is_urgent: changes_keys(&action.verb),
            life_ms: (give_up_at - now.instant).as_millis() as i64,
            first_tick: if has_begun { 0 } else { small(first_tick.0) },
        };
        self.tell(act, now);
        action
    }

    /// For a caller who knows that the key has signed no number from `sequence` on, so that no
    /// [jump](Config::first_jump) is needed. The client cannot read that from a record that is no citizen's.
    pub fn skip_to_sequence(&mut self, sequence: u64) {
        self.knows_sequence = true;
        self.next_sequence = self.next_sequence.max(sequence);
    }

    /// No action that is signed from now on outlives the citizen's `Account::safe_until`. A witness could hold one
    /// back, take the lapsed id, add the key and let the action apply, and would then pass for the citizen.
    /// A later record of the same citizen puts the limit off.
    pub fn expire_by(&mut self, safe_until: Tick) {
        self.expiry_max = safe_until;
    }

    /// A tick that the world is proved to have reached, if the stream is far behind it.
    fn reached(&self) -> Option<(Tick, Instant)> {
        let last = self.last_tick()?;
        self.reached.filter(|&(tick, _)| tick > last + api::SKIP_TICKS)
    }
}

fn after_jump(sequence: u64, jump: u64) -> u64 {
    sequence + (u128::from(jump) * u128::from(u64::MAX - sequence)).div_ceil(1 << 64) as u64
}

/// For how long [`Client::act`] tries an action with this verb.
pub fn usual_life_ticks(verb: &[u8]) -> u64 {
    if changes_keys(verb) { LIFE_TICKS_MAX } else { LIFE_TICKS_DEFAULT }
}

pub(crate) fn is_join(verb: &[u8]) -> bool {
    verb.first() == Some(&Action::JOIN_TAG)
}

/// A change of keys goes before all else, since a thief may be using the old one.
fn changes_keys(verb: &[u8]) -> bool {
    AccountVerb::decode(verb).is_some() && !is_join(verb) || RecoveryVerb::decode(verb).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random_jump;
    use std::collections::BTreeSet;

    #[test]
    fn many_runs_on_one_key_draw_different_numbers() {
        // Jumps of 24 bits would give about 300 pairs.
        let numbers = BTreeSet::from_iter((0..100_000).map(|_| after_jump(7, random_jump())));
        assert!(numbers.len() > 99_995, "{}", numbers.len());
    }

    #[test]
    fn a_year_of_the_longest_jump_in_every_tick_leaves_a_key_its_numbers() {
        let last = (0..144_000 * 365).fold(0, |sequence, _| after_jump(sequence, 1 << 40));
        assert!(u64::MAX - last > 1 << 59);
    }
}
