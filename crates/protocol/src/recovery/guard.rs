//! A citizen's guardians, and what is waiting for its delay.

use super::{Moment, RecoveryError, Timing};
use crate::{
    EntityId,
    account::{Account, Key},
    decode_first, encode,
    keys::PublicKey,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::Serialize;

pub const GUARDIANS_MAX: usize = 7;

/// The default is to have none.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize,
)]
pub struct Guardians {
    /// Strictly rising.
    pub citizens: Vec<EntityId>,
    /// So many must approve the same key.
    pub needed: u8,
    /// In [open](super::Clock::open) ticks.
    pub delay_ticks: u32,
}

/// A change and approvals never wait together. An approval that began later would also be due later, and the
/// change would end it.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize,
)]
pub struct Guard {
    pub guardians: Guardians,
    pub change: Option<Change>,
    /// At most one of each guardian.
    pub approvals: Vec<Approval>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize)]
pub struct Change {
    pub to: Guardians,
    pub due: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize)]
pub struct Approval {
    pub guardian: EntityId,
    pub key: PublicKey,
    pub due: u64,
}

/// All approvals of one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Recovery {
    pub key: PublicKey,
    pub guardians: Vec<EntityId>,
    /// When enough of them will each have waited the delay. `None` while they are too few.
    pub due: Option<u64>,
}

impl Guardians {
    /// Sorts them.
    pub fn new(mut citizens: Vec<EntityId>, needed: u8, delay_ticks: u32) -> Self {
        citizens.sort_unstable();
        Self { citizens, needed, delay_ticks }
    }

    pub(super) fn check(&self, ward: EntityId, timing: Timing) -> Result<(), RecoveryError> {
        let (ids, min, max) = (&self.citizens, timing.delay_ticks_min, timing.delay_ticks_max);
        if *self == Self::default() {
            Ok(())
        } else if ids.len() > GUARDIANS_MAX
            || !ids.is_sorted_by(|a, b| a < b)
            || ids.contains(&ward)
        {
            Err(RecoveryError::BadGuardians)
        } else if !(1..=ids.len()).contains(&self.needed.into()) {
            Err(RecoveryError::BadCount)
        } else if !(min..=max).contains(&self.delay_ticks) {
            Err(RecoveryError::BadDelay { min, max })
        } else {
            Ok(())
        }
    }
}

impl Guard {
    /// As it was last written. Read it [at](Self::at) the present.
    pub fn of(account: &Account) -> Self {
        let bytes = Vec::from_iter(account.keys.iter().filter_map(Key::stored).flatten().copied());
        decode_first(&mut &bytes[..]).unwrap_or_default()
    }

    pub(super) fn store_in(&self, account: &mut Account) {
        account.keys.retain(|key| key.stored().is_none());
        if *self != Self::default() {
            account.keys.extend(encode(self).chunks(Key::STORED_BYTES).map(Key::storing));
        }
    }

    /// When the clock shows `open`. A change takes effect without a write.
    pub fn at(mut self, open: u64) -> Self {
        if let Some(change) = self.change.take_if(|change| change.due <= open) {
            self.guardians = change.to;
        }
        self
    }

    /// One for each key that has an approval.
    pub fn recoveries(&self) -> Vec<Recovery> {
        let mut approvals = Vec::from_iter(&self.approvals);
        approvals.sort_by_key(|it| (it.key, it.due));
        let last_needed = usize::from(self.guardians.needed).saturating_sub(1);
        let recoveries = approvals.chunk_by(|a, b| a.key == b.key).map(|all| Recovery {
            key: all[0].key,
            guardians: all.iter().map(|it| it.guardian).collect(),
            due: all.get(last_needed).map(|it| it.due),
        });
        recoveries.collect()
    }

    pub fn recovery_of(&self, key: &PublicKey) -> Option<Recovery> {
        self.recoveries().into_iter().find(|it| it.key == *key)
    }

    /// The first guardians wait for their own delay, so that no stolen key plants any unseen.
    pub(super) fn name(&mut self, to: Guardians, now: &Moment) -> Option<u64> {
        let waits_for = if self.guardians.citizens.is_empty() { &to } else { &self.guardians };
        let due = now.start + u64::from(waits_for.delay_ticks);
        self.approvals.clear();
        self.change = (to != self.guardians).then_some(Change { to, due });
        self.change.as_ref().map(|change| change.due)
    }

    /// To approve the same key again changes nothing.
    pub(super) fn approve(
        &mut self,
        guardian: EntityId,
        key: PublicKey,
        now: &Moment,
    ) -> Result<u64, RecoveryError> {
        let is_among = |guardians: &Guardians| guardians.citizens.contains(&guardian);
        match &self.change {
            Some(change) if is_among(&change.to) || is_among(&self.guardians) => {
                return Err(RecoveryError::Changing);
            }
            None if is_among(&self.guardians) => {}
            _ => return Err(RecoveryError::NotGuardian),
        }
        if let Some(same) =
            self.approvals.iter().find(|it| (it.guardian, it.key) == (guardian, key))
        {
            return Ok(same.due);
        }
        let due = now.start + u64::from(self.guardians.delay_ticks);
        self.approvals.retain(|it| it.guardian != guardian);
        self.approvals.push(Approval { guardian, key, due });
        Ok(due)
    }

    pub(super) fn withdraw(&mut self, guardian: EntityId) -> Result<(), RecoveryError> {
        let place = self.approvals.iter().position(|it| it.guardian == guardian);
        self.approvals.remove(place.ok_or(RecoveryError::NoApproval)?);
        Ok(())
    }

    /// A change stays: it may be the owner's own answer to these approvals.
    pub(super) fn cancel(&mut self) -> Result<(), RecoveryError> {
        let ended = std::mem::take(&mut self.approvals);
        if ended.is_empty() { Err(RecoveryError::NoApproval) } else { Ok(()) }
    }

    /// A revoked key must not come back through approvals from before.
    pub(crate) fn forget_key(account: &mut Account, key: &PublicKey) {
        let mut guard = Self::of(account);
        guard.approvals.retain(|it| it.key != *key);
        guard.store_in(account);
    }

    pub(super) fn claim(&mut self, key: &PublicKey, now: &Moment) -> Result<(), RecoveryError> {
        let due = self.recovery_of(key).and_then(|it| it.due);
        due.filter(|&due| due <= now.open).ok_or(RecoveryError::NotDue)?;
        self.approvals.clear();
        Ok(())
    }
}
