//! What a player signs. Its validity needs no state; whether it applies is decided in a tick.

use crate::{
    Domain, EntityId, Founding, Hash, Tick,
    encoding::{DecodeError, encode, take, take_list, take_slice},
    keys::{self, PublicKey, SecretKey, Signature, Signed},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use rand::CryptoRng;
use std::ops::{Deref, RangeInclusive};

/// The hash of an action's body. It leaves out the signature, of which a signer can make many.
pub type ActionId = Hash;

/// The order of the fields is the order of a tick's inputs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded)]
pub struct ActionBody {
    /// The world id's first bytes, to tell a wrong world from a forgery. The signature covers all of it.
    pub world: [u8; 4],
    pub citizen: EntityId,
    pub key: PublicKey,
    pub sequence: u64,
    /// The last tick in which it may apply.
    pub expiry: Tick,
    pub verb: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded)]
pub struct Action {
    pub body: ActionBody,
    pub signature: Signature,
}

impl Action {
    pub const VERB_BYTES_MAX: usize = 256;
    /// An action may apply in its expiry tick and in this many before it.
    pub const LIFE_TICKS: u64 = 100;
    /// The most units of work that one action counts for.
    pub const WORK_MAX: usize = 8;
    /// The most bytes that one unit of work pays for.
    pub const BYTES_PER_WORK: usize = 160;
    /// What an action takes beside its verb.
    pub const HEAD_BYTES: usize = 124;
    /// The first byte of the verb that takes a citizen's slot.
    pub const JOIN_TAG: u8 = 0xe0;

    pub fn sign(
        founding: &Founding,
        key: &SecretKey,
        citizen: EntityId,
        sequence: u64,
        expiry: Tick,
        verb: Bytes,
    ) -> Self {
        let world = world_tag(founding);
        let body = ActionBody { world, citizen, key: key.public(), sequence, expiry, verb };
        let signature = key.sign(&founding.actions, &encode(&body));
        Self { body, signature }
    }

    pub fn id(&self) -> ActionId {
        Domain::ACTION.hash_encoded(&self.body)
    }

    /// As [`Self::id`] of each, but three times as quick.
    pub fn ids<'a>(actions: impl IntoIterator<Item = &'a Self>) -> Vec<ActionId> {
        Domain::ACTION.hash_each_encoded(actions.into_iter().map(|action| &action.body))
    }

    #[inline]
    pub fn encoded_len(&self) -> usize {
        Self::HEAD_BYTES + self.verb.len()
    }

    /// Decodes one off the front of `bytes`. Its verb is a slice, and keeps the whole buffer alive.
    #[inline]
    pub fn take(bytes: &mut Bytes) -> Result<Self, DecodeError> {
        let (world, citizen, key, sequence, expiry) = take(bytes)?;
        let body = ActionBody { world, citizen, key, sequence, expiry, verb: take_slice(bytes)? };
        Ok(Self { body, signature: take(bytes)? })
    }

    /// As [`Self::take`], for a list.
    pub fn take_list(bytes: &mut Bytes) -> Result<Vec<Self>, DecodeError> {
        take_list(bytes, Self::HEAD_BYTES, Self::take)
    }

    /// What it counts for against a tick's cap. The top three bits of the verb's first byte state its
    /// price, and the game gives each verb a tag with the right bits. So nobody can understate a
    /// price, and no version of the rules is needed to read it.
    #[inline]
    pub fn work(&self) -> usize {
        let price = 1 + self.verb.first().map_or(0, |tag| usize::from(tag >> 5));
        price.max(self.encoded_len().div_ceil(Self::BYTES_PER_WORK))
    }

    /// Whether it counts against the bounds on joins, whatever the rules then make of it.
    pub fn is_join(&self) -> bool {
        self.verb.first() == Some(&Self::JOIN_TAG)
    }

    /// The ticks in which it may apply.
    pub fn life(&self) -> RangeInclusive<Tick> {
        self.expiry.saturating_sub(Self::LIFE_TICKS)..=self.expiry
    }

    /// Checking is the only way to obtain a [`CheckedAction`].
    pub fn check(self, founding: &Founding) -> Result<CheckedAction, ActionError> {
        self.check_form(founding)?;
        if !self.key.verify(&founding.actions, &encode(&self.body), &self.signature) {
            return Err(ActionError::Forged);
        }
        Ok(CheckedAction(self))
    }

    /// Whether [`Self::check`] would pass them all, at about a quarter of its cost.
    pub fn check_all<'a>(
        actions: impl IntoIterator<Item = &'a Self>,
        founding: &Founding,
        rng: &mut impl CryptoRng,
    ) -> bool {
        let (actions, mut signed) = (Vec::from_iter(actions), Vec::new());
        let encoded = encode(&actions);
        Self::add_signatures(actions, &encoded, founding, &mut signed)
            .is_ok_and(|()| keys::verify_all(&signed, rng))
    }

    /// [`Self::check`] for each, at the cost of [`Self::check_all`] if all pass.
    pub fn check_each(
        actions: Vec<Self>,
        founding: &Founding,
        rng: &mut impl CryptoRng,
    ) -> Vec<Result<CheckedAction, ActionError>> {
        // Fewer than three would be checked one by one, and after a forgery a second time.
        let all_pass = actions.len() >= 3 && Self::check_all(&actions, founding, rng);
        let check =
            |one| if all_pass { Ok(CheckedAction(one)) } else { Self::check(one, founding) };
        actions.into_iter().map(check).collect()
    }

    /// Adds their signatures to a pool that is checked together. `encoded` must end with the encoding
    /// of just these actions, in which the signed bytes are left.
    pub fn add_signatures<'a, 'b>(
        actions: impl IntoIterator<Item = &'b Self, IntoIter: DoubleEndedIterator>,
        mut encoded: &'a [u8],
        founding: &'a Founding,
        pool: &mut Vec<Signed<'a>>,
    ) -> Result<(), ActionError> {
        for action in actions.into_iter().rev() {
            action.check_form(founding)?;
            let own;
            (encoded, own) = encoded.split_at(encoded.len() - action.encoded_len());
            let (message, signature) = own.split_last_chunk().expect("an action is longer");
            assert_eq!(*signature, action.signature.0, "these are the action's bytes");
            let (key, signature) = (action.key, action.signature);
            pool.push(Signed { namespace: &founding.actions, message, key, signature });
        }
        Ok(())
    }

    /// All of [`Self::check`] but the signature.
    pub fn check_form(&self, founding: &Founding) -> Result<(), ActionError> {
        if self.verb.len() > Self::VERB_BYTES_MAX {
            return Err(ActionError::Oversized);
        }
        if self.world != world_tag(founding) {
            return Err(ActionError::OtherWorld);
        }
        Ok(())
    }
}

fn world_tag(founding: &Founding) -> [u8; 4] {
    let [a, b, c, d, ..] = founding.id().0;
    [a, b, c, d]
}

impl Deref for Action {
    type Target = ActionBody;

    fn deref(&self) -> &ActionBody {
        &self.body
    }
}

/// An action whose form and signature were checked.
#[derive(Clone, Debug)]
pub struct CheckedAction(Action);

impl CheckedAction {
    /// Whoever signs an action need not check it. Panics if the verb is too long.
    pub fn sign(
        founding: &Founding,
        key: &SecretKey,
        citizen: EntityId,
        sequence: u64,
        expiry: Tick,
        verb: Bytes,
    ) -> Self {
        assert!(verb.len() <= Action::VERB_BYTES_MAX);
        Self(Action::sign(founding, key, citizen, sequence, expiry, verb))
    }

    pub fn into_action(self) -> Action {
        self.0
    }
}

impl Deref for CheckedAction {
    type Target = Action;

    fn deref(&self) -> &Action {
        &self.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ActionError {
    #[error("the verb is longer than {} bytes", Action::VERB_BYTES_MAX)]
    Oversized,
    #[error("the action is for another world")]
    OtherWorld,
    #[error("the signature is not valid")]
    Forged,
}
