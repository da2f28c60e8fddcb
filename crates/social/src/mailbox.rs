//! A member's friends, and the letters that it was sent.
//!
//! A letter always arrives, and older ones make room for it. Strangers push each other's letters out once they have
//! a quarter of the room. Among friends or among strangers, whoever has the most letters loses its oldest. So no
//! flood takes more than that quarter from friends, and a single flooder pushes out mostly its own.
//!
//! Each mailbox lists the friends whose letters it takes, so that posting reads only one page.

use crate::{Member, Refusal, TAG_MAILBOX, decode, encode, require, set};
use alloc::vec::Vec;
use hollowmere_game::{EntityId, Ledger, PAGE_BYTES_MAX};

/// A letter goes to the mailbox that its writer's id leaves as the remainder.
pub const BOXES: u32 = 4;
/// In each mailbox.
pub const FRIENDS_MAX: usize = 64;
/// What a verb of 256 bytes has left after a tag, an id and a length.
pub const SEALED_BYTES_MAX: usize = 247;

/// For letters, beside the tag, two counts and the friends.
const ROOM_BYTES: usize = PAGE_BYTES_MAX - 9 - 4 * FRIENDS_MAX;
const STRANGERS_BYTES: usize = ROOM_BYTES / 4;
/// A shorter letter counts for this much, which bounds their number and so the work of making room.
const WEIGHT_BYTES_MIN: usize = 120;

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
pub struct Mailbox {
    /// By rising id.
    pub friends: Vec<EntityId>,
    /// Oldest first.
    pub letters: Vec<Letter>,
}

#[derive(
    Clone, Debug, PartialEq, Eq, serde::Serialize, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct Letter {
    pub from: EntityId,
    pub tick: u32,
    #[serde(with = "hex")]
    pub sealed: Vec<u8>,
}

impl Letter {
    fn weight(&self) -> usize {
        self.sealed.len().saturating_add(12).max(WEIGHT_BYTES_MIN)
    }
}

impl Mailbox {
    pub fn decode(page: &[u8]) -> Option<Self> {
        decode(TAG_MAILBOX, page)
    }

    /// A letter that the new one needs the room of, if there is one.
    fn one_too_many(&self) -> Option<usize> {
        if self.letters.iter().map(Letter::weight).sum::<usize>() <= ROOM_BYTES {
            return None;
        }
        let is_strangers = |letter: &Letter| self.friends.binary_search(&letter.from).is_err();
        let of_strangers = self.letters.iter().filter(|it| is_strangers(it)).map(Letter::weight);
        let takes_strangers = of_strangers.sum::<usize>() > STRANGERS_BYTES;
        let writers = Vec::from_iter(self.letters.iter().map(|letter| letter.from));
        let older = self.letters.split_last()?.1.iter().enumerate();
        // Of equals, `max_by_key` gives the last, so this goes from the newest back.
        let choices = older.filter(|(_, it)| is_strangers(it) == takes_strangers).rev();
        let count = |writer| writers.iter().filter(|&&it| it == writer).count();
        choices.max_by_key(|(_, letter)| count(letter.from)).map(|(at, _)| at)
    }
}

impl Member {
    /// The page that [`Self::befriend`] and [`Self::post`] read, for that friend or writer.
    pub fn mailbox_page(self, other: EntityId) -> u32 {
        self.first_page.saturating_add(1).saturating_add(other % BOXES)
    }

    pub fn mailbox_pages(self) -> impl Iterator<Item = u32> {
        (0..BOXES).map(move |other| self.mailbox_page(other))
    }

    /// The game has checked that a new `friend` has a handle. The friend is not asked, and gives nothing away.
    pub fn befriend(
        self,
        ledger: &mut dyn Ledger,
        friend: EntityId,
        is_on: bool,
    ) -> Result<(), Refusal> {
        let page = self.mailbox_page(friend);
        let mut mailbox: Mailbox = self.read(ledger, page, TAG_MAILBOX).ok_or(Refusal::NoHandle)?;
        set(&mut mailbox.friends, friend, is_on, FRIENDS_MAX)?;
        ledger.set_page(self.citizen, page, encode(TAG_MAILBOX, &mailbox));
        Ok(())
    }

    /// Delivers a letter to this member. The game has checked that its writer has a handle.
    pub fn post(self, ledger: &mut dyn Ledger, letter: Letter) -> Result<(), Refusal> {
        require((1..=SEALED_BYTES_MAX).contains(&letter.sealed.len()), Refusal::BadText)?;
        let page = self.mailbox_page(letter.from);
        let mut mailbox: Mailbox = self.read(ledger, page, TAG_MAILBOX).ok_or(Refusal::NoMember)?;
        mailbox.letters.push(letter);
        while let Some(at) = mailbox.one_too_many() {
            mailbox.letters.remove(at);
        }
        ledger.set_page(self.citizen, page, encode(TAG_MAILBOX, &mailbox));
        Ok(())
    }
}
