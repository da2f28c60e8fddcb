//! A member's mute list, and the members to whose mute lists it subscribes. No rule reads either: clients do.

use crate::{Member, Refusal, TAG_LISTS, decode, encode, set};
use alloc::vec::Vec;
use hollowmere_game::{EntityId, Ledger};

pub const MUTED_MAX: usize = 900;
pub const SUBSCRIPTIONS_MAX: usize = 16;

/// Both by rising id.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    serde::Serialize,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub struct Lists {
    pub muted: Vec<EntityId>,
    pub subscriptions: Vec<EntityId>,
}

impl Lists {
    pub fn decode(page: &[u8]) -> Option<Self> {
        decode(TAG_LISTS, page)
    }
}

impl Member {
    /// The page that [`Self::mute`], [`Self::subscribe`] and a [`Claim`](crate::Claim) read.
    pub fn lists_page(self) -> u32 {
        self.first_page
    }

    /// Puts all of these on the mute list, or none. With `is_on` false it takes them off.
    pub fn mute(
        self,
        ledger: &mut dyn Ledger,
        citizens: &[EntityId],
        is_on: bool,
    ) -> Result<(), Refusal> {
        self.edit_lists(ledger, |lists| {
            citizens.iter().try_for_each(|&id| set(&mut lists.muted, id, is_on, MUTED_MAX))
        })
    }

    /// The game has checked that a new `keeper` has a handle.
    pub fn subscribe(
        self,
        ledger: &mut dyn Ledger,
        keeper: EntityId,
        is_on: bool,
    ) -> Result<(), Refusal> {
        self.edit_lists(ledger, |lists| {
            set(&mut lists.subscriptions, keeper, is_on, SUBSCRIPTIONS_MAX)
        })
    }

    fn edit_lists(
        self,
        ledger: &mut dyn Ledger,
        edit: impl FnOnce(&mut Lists) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let mut lists = self.read(ledger, self.lists_page(), TAG_LISTS).ok_or(Refusal::NoHandle)?;
        edit(&mut lists)?;
        ledger.set_page(self.citizen, self.lists_page(), encode(TAG_LISTS, &lists));
        Ok(())
    }
}
