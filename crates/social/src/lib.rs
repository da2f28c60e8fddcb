//! Unique handles, friends, mute lists and mailboxes, for any game's rules. `docs/reference/social.md` specifies
//! every byte, and says how a game includes them.
//!
//! The game owns the verbs and their prices, and calls one function of this crate for each. A citizen who claims a
//! handle becomes a [`Member`], and gets five pages after its own: one of [`Lists`], and [`BOXES`] [`Mailbox`]es.
//! A [`Directory`] of entities leads from a handle to its citizen.
//!
//! No call reads more than one page, which [`Member`] names beforehand for the game's hints. A refusal changes nothing.
//! Letters are opaque here: `hollowmere-letters` encrypts them.

#![no_std]
#![deny(
    clippy::arithmetic_side_effects,
    clippy::expect_used,
    clippy::indexing_slicing,
    clippy::panic,
    clippy::unwrap_used
)]

extern crate alloc;

mod handles;
mod lists;
mod mailbox;

pub use handles::{
    Claim, Directory, Entry, HANDLE_BYTES, HANDLE_RULE, Handles, is_handle, look_of, to_handle,
};
pub use lists::{Lists, MUTED_MAX, SUBSCRIPTIONS_MAX};
pub use mailbox::{BOXES, FRIENDS_MAX, Letter, Mailbox, SEALED_BYTES_MAX};

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use hollowmere_game::{EntityId, Ledger};

/// The first bytes of what this crate stores. A game's own bodies and pages must begin with others.
const TAG_HANDLES: u8 = 0x70;
const TAG_LISTS: u8 = 0x71;
const TAG_MAILBOX: u8 = 0x72;

/// A citizen, and where its pages of this crate begin: just after all of the game's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    pub citizen: EntityId,
    pub first_page: u32,
}

/// Why a call changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The handle breaks [`HANDLE_RULE`], or the letter is empty or too long.
    BadText,
    /// A handle is for ever, so a guest key cannot choose it.
    NotOwner,
    /// Another citizen has this handle or a look-alike, or the game has reserved a word in it.
    Taken,
    HasHandle,
    /// The citizen who acts has no handle.
    NoHandle,
    /// The citizen who is named has no handle.
    NoMember,
    /// The list is full, or there is no room for the handle.
    Full,
}

impl core::fmt::Display for Refusal {
    fn fmt(&self, f: &mut core::fmt::Formatter) -> core::fmt::Result {
        f.write_str(match self {
            Self::BadText => "that handle or letter is too short, too long or not plain",
            Self::NotOwner => "only an owner's key can choose a handle",
            Self::Taken => "that handle is reserved or taken, or looks like one that is",
            Self::HasHandle => "the citizen has a handle already",
            Self::NoHandle => "choose a handle first",
            Self::NoMember => "no other citizen with a handle has that id",
            Self::Full => "there is no room for more",
        })
    }
}

fn require(condition: bool, otherwise: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(otherwise) }
}

fn decode<T: BorshDeserialize>(tag: u8, bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes.strip_prefix(&[tag])?).ok()
}

fn encode(tag: u8, value: &impl BorshSerialize) -> Vec<u8> {
    let value = (tag, value);
    // Measured first, because a page may be kept in memory for long.
    let mut bytes = Vec::with_capacity(borsh::object_length(&value).unwrap_or(0));
    assert!(value.serialize(&mut bytes).is_ok(), "writing to memory cannot fail");
    bytes
}

impl Member {
    fn read<T: BorshDeserialize>(self, ledger: &mut dyn Ledger, page: u32, tag: u8) -> Option<T> {
        decode(tag, &ledger.page(self.citizen, page)?)
    }
}

/// Puts an id into a rising list of at most `max`, or takes it out. To do either twice changes nothing.
fn set(ids: &mut Vec<EntityId>, id: EntityId, is_on: bool, max: usize) -> Result<(), Refusal> {
    match (ids.binary_search(&id), is_on) {
        (Err(_), true) if ids.len() >= max => return Err(Refusal::Full),
        (Err(at), true) => ids.insert(at, id),
        (Ok(at), false) => _ = ids.remove(at),
        _ => {}
    }
    Ok(())
}
