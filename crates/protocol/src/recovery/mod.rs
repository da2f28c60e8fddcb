//! Recovery by guardians: enough of the citizens whom an owner has named can add an owner's key, after a
//! delay in which any owner can cancel that. `docs/reference/guardians.md` has the rules and the bytes.
//!
//! All of it is kept in the ward's account, which no game can read or write, and which each of the ward's
//! streams is sent when it changes. Whoever takes a lapsed slot gets a new account, and so no guardians.
//! Only a citizen who can never lapse may be a guardian, so no stranger inherits a guardianship.
//!
//! Clients from before [`Upgrade::GUARDIANS`](crate::Upgrade::GUARDIANS) must still read every record and
//! outcome. So a [`Guard`] is stored as keys that can never act, and no outcome is new.

mod clock;
mod guard;

pub use clock::{CLOCK_ID, Clock, Moment, Timing};
pub use guard::{Approval, Change, GUARDIANS_MAX, Guard, Guardians, Recovery};

use crate::{
    EntityId, WorldParams,
    account::{Account, AccountOutcome, is_weak},
    decode, encode,
    keys::PublicKey,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::Serialize;

/// Every other first byte may be a game's. These verbs begin as an `add_key` of 32 zero bytes, and so have its
/// price. Their tags stand where its `owner` does, and are no `bool`.
const PREFIX: [u8; 33] = {
    let mut prefix = [0; 33];
    prefix[0] = 0x4c;
    prefix
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize)]
#[repr(u8)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryVerb {
    /// By an owner. These replace the guardians after the delay, and every approval ends now. To name those
    /// in force calls a change off.
    NameGuardians(Guardians) = 2,
    /// By an owner of one of the ward's guardians, in place of its earlier approval.
    ApproveRecovery { ward: EntityId, key: PublicKey } = 3,
    /// By the same.
    WithdrawApproval { ward: EntityId } = 4,
    /// By an owner. Ends every approval.
    CancelRecovery = 5,
    /// By the approved key itself, once the delay is over. The key becomes an owner's.
    ClaimRecovery = 6,
}

/// Why a [`RecoveryVerb`] fails. A receipt has only its [outcome](Self::outcome).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryError {
    #[error("only an owner's key may do this")]
    NotOwner,
    #[error("name at most {GUARDIANS_MAX} guardians, each once, and not yourself")]
    BadGuardians,
    #[error("at least one guardian must be needed, and at most all")]
    BadCount,
    #[error("in this world the delay must be from {min} to {max} ticks")]
    BadDelay { min: u32, max: u32 },
    #[error(
        "citizen {0} cannot be a guardian: a guardian must have joined and earned something, so that \
         its slot never passes to a stranger"
    )]
    Unfit(EntityId),
    #[error("you are not one of that citizen's guardians")]
    NotGuardian,
    #[error("that citizen is changing its guardians: wait until the new ones have taken over")]
    Changing,
    #[error("that key is an owner's already, or anyone could sign for it")]
    BadKey,
    #[error("there is no approval to end")]
    NoApproval,
    #[error("too few guardians have approved this key, or the delay is not over")]
    NotDue,
}

impl RecoveryError {
    pub fn outcome(self) -> AccountOutcome {
        match self {
            Self::NotOwner => AccountOutcome::NotOwner,
            Self::BadGuardians | Self::BadCount | Self::BadDelay { .. } => {
                AccountOutcome::Malformed
            }
            Self::Unfit(_) | Self::BadKey => AccountOutcome::BadKey,
            Self::NotGuardian | Self::Changing | Self::NoApproval | Self::NotDue => {
                AccountOutcome::NoSuchKey
            }
        }
    }
}

/// Who sends a [`RecoveryVerb`].
#[derive(Clone, Copy)]
pub struct Sender<'a> {
    pub citizen: EntityId,
    pub key: &'a PublicKey,
    pub account: &'a Account,
}

/// What a verb that succeeds leaves.
#[derive(Debug)]
pub struct Effect {
    /// The sender, or its [ward](RecoveryVerb::ward).
    pub citizen: EntityId,
    pub account: Account,
    /// The [`Clock`] must run until it shows this.
    pub due: Option<u64>,
}

impl RecoveryVerb {
    pub fn encode(&self) -> Vec<u8> {
        encode(&(PREFIX, self))
    }

    #[inline]
    pub fn decode(verb: &[u8]) -> Option<Self> {
        decode(verb.strip_prefix(&PREFIX)?).ok()
    }

    /// The other citizen whose account it may change.
    pub fn ward(&self) -> Option<EntityId> {
        match *self {
            Self::ApproveRecovery { ward, .. } | Self::WithdrawApproval { ward } => Some(ward),
            _ => None,
        }
    }

    /// The other citizens whose accounts [`Self::perform`] may ask for.
    pub fn others(&self) -> Vec<EntityId> {
        match self {
            Self::NameGuardians(named) => named.citizens.clone(),
            _ => self.ward().into_iter().collect(),
        }
    }

    /// The one rule, by which a tick runs the verb and a client can tell beforehand why it would fail.
    pub fn perform(
        &self,
        sender: Sender,
        (world, now): (&WorldParams, &Moment),
        account_of: impl Fn(EntityId) -> Option<Account>,
    ) -> Result<Effect, RecoveryError> {
        if *self != Self::ClaimRecovery && !sender.account.is_owner(sender.key) {
            return Err(RecoveryError::NotOwner);
        }
        let (citizen, mut account) = match self.ward() {
            Some(ward) => (ward, account_of(ward).ok_or(RecoveryError::NotGuardian)?),
            None => (sender.citizen, sender.account.clone()),
        };
        let (mut guard, mut due) = (Guard::of(&account).at(now.open), None);
        match self {
            Self::NameGuardians(named) => {
                named.check(citizen, now.timing)?;
                let is_unfit = |&id: &EntityId| !can_guard(world, id, || account_of(id));
                if let Some(&id) = named.citizens.iter().find(|id| is_unfit(id)) {
                    return Err(RecoveryError::Unfit(id));
                }
                due = guard.name(named.clone(), now);
            }
            Self::ApproveRecovery { key, .. } => {
                due = Some(guard.approve(sender.citizen, *key, now)?);
                if is_weak(key) || account.is_owner(key) {
                    return Err(RecoveryError::BadKey);
                }
            }
            Self::WithdrawApproval { .. } => guard.withdraw(sender.citizen)?,
            Self::CancelRecovery => guard.cancel()?,
            Self::ClaimRecovery => {
                guard.claim(sender.key, now)?;
                account.make_owner(sender.key);
            }
        }
        guard.store_in(&mut account);
        Ok(Effect { citizen, account, due })
    }

    /// Whether this is a cancellation or a claim that will succeed. No other key of the citizen may hold
    /// those up by spending the allowance.
    pub(crate) fn is_urgent(&self, account: &Account, key: &PublicKey, now: &Moment) -> bool {
        let guard = || Guard::of(account).at(now.open);
        match self {
            Self::CancelRecovery => account.is_owner(key) && guard().cancel().is_ok(),
            Self::ClaimRecovery => guard().claim(key, now).is_ok(),
            _ => false,
        }
    }
}

/// Anybody can derive a founding citizen's key, and one who has earned nothing can lapse.
fn can_guard(world: &WorldParams, id: EntityId, account: impl Fn() -> Option<Account>) -> bool {
    id >= world.citizens && account().is_some_and(|account| account.has_earned)
}
