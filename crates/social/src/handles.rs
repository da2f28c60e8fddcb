//! Handles, and the directory that keeps them unique.
//!
//! A handle is plain ASCII, so no other script's letters can mimic one. Within ASCII, two handles with one
//! [look](look_of) count as the same. A handle is never given up, so nobody can take over another's good name.

use crate::{
    BOXES, Lists, Mailbox, Member, Refusal, TAG_HANDLES, TAG_LISTS, TAG_MAILBOX, encode, require,
};
use alloc::{string::String, vec::Vec};
use core::ops::{Range, RangeInclusive};
use hollowmere_game::{Entity, EntityId, IDS_MAX, Ledger, PAGES_MAX, WorldParams};

pub const HANDLE_BYTES: RangeInclusive<usize> = 3..=20;
pub const HANDLE_RULE: &str =
    "A handle has 3 to 20 of the characters a to z, 0 to 9 and _, and begins with a letter.";

/// A mark and an id.
const ENTRY_BYTES: usize = 12;

pub fn is_handle(text: &str) -> bool {
    HANDLE_BYTES.contains(&text.len())
        && text.as_bytes().first().is_some_and(u8::is_ascii_lowercase)
        && text.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'))
}

/// The handle that a person means by typing, say, ` @Ada`.
pub fn to_handle(text: &str) -> Option<String> {
    let text = text.trim();
    Some(text.strip_prefix('@').unwrap_or(text).to_ascii_lowercase()).filter(|it| is_handle(it))
}

/// The same for handles that a reader could take for each other. A letter that two others can imitate becomes those
/// two, so each character is replaced by itself, and no replacement makes room for another.
pub fn look_of(handle: &str) -> Vec<u8> {
    let mut look = Vec::with_capacity(handle.len().saturating_mul(2));
    for byte in handle.bytes() {
        match byte {
            b'_' => {}
            b'd' => look.extend(*b"cl"),
            b'm' => look.extend(*b"rn"),
            b'w' => look.extend(*b"vv"),
            b'0' => look.push(b'o'),
            b'1' | b'i' => look.push(b'l'),
            b'2' => look.push(b'z'),
            b'3' => look.push(b'e'),
            b'4' => look.push(b'a'),
            b'5' => look.push(b's'),
            b'6' | b'8' => look.push(b'b'),
            b'7' => look.push(b't'),
            b'9' | b'q' => look.push(b'g'),
            b'u' => look.push(b'v'),
            other => look.push(other),
        }
    }
    look
}

/// FNV-1a. Whoever finds two looks with one mark can keep others from a handle, as by claiming that handle.
fn mark_of(look: &[u8]) -> u64 {
    let step = |mark: u64, &byte| (mark ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    look.iter().fold(0xcbf2_9ce4_8422_2325, step)
}

/// [`Self::IDS`] entities from `first` on, which the game must leave alone. Each holds up to 341 handles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Directory {
    pub first: EntityId,
}

impl Directory {
    pub const IDS: u32 = 1 << 16;

    /// Just below the lowest id that a vote could make a citizen's slot. `None` unless that is above `ids_used`.
    pub fn below_slots(world: &WorldParams, ids_used: u32) -> Option<Self> {
        let first = IDS_MAX.checked_sub(world.added_slots_max())?.checked_sub(Self::IDS)?;
        (first > ids_used).then_some(Self { first })
    }

    pub fn ids(self) -> Range<EntityId> {
        self.first..self.first.saturating_add(Self::IDS)
    }

    /// The entity that lists this handle or its look-alike, if anybody has one.
    pub fn id_of(self, handle: &str) -> EntityId {
        self.id_of_mark(mark_of(&look_of(handle)))
    }

    fn id_of_mark(self, mark: u64) -> EntityId {
        let folded = (mark ^ mark >> 16 ^ mark >> 32 ^ mark >> 48) as u16;
        self.first.saturating_add(folded.into())
    }
}

/// The body of one of a directory's entities.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Handles {
    /// Oldest first.
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Entry {
    #[serde(with = "hex")]
    pub mark: [u8; 8],
    pub citizen: EntityId,
}

fn entries(body: &[u8]) -> Option<impl Iterator<Item = Entry>> {
    let (entries, []) = body.strip_prefix(&[TAG_HANDLES])?.as_chunks::<ENTRY_BYTES>() else {
        return None;
    };
    Some(
        entries.iter().map(|&[mark @ .., a, b, c, d]| Entry {
            mark,
            citizen: u32::from_le_bytes([a, b, c, d]),
        }),
    )
}

impl Entry {
    fn add_to(self, body: &mut Vec<u8>) {
        body.extend(self.mark);
        body.extend(self.citizen.to_le_bytes());
    }
}

impl Handles {
    pub fn decode(body: &[u8]) -> Option<Self> {
        Some(Self { entries: entries(body)?.collect() })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut body = Vec::from([TAG_HANDLES]);
        self.entries.iter().for_each(|entry| entry.add_to(&mut body));
        body
    }

    /// Who has this handle **or a look-alike**. That citizen's record says which.
    pub fn holder(&self, handle: &str) -> Option<EntityId> {
        let mark = mark_of(&look_of(handle)).to_le_bytes();
        self.entries.iter().find(|entry| entry.mark == mark).map(|entry| entry.citizen)
    }
}

/// A claim that will succeed. Before it is made, the game writes any of its own pages that the citizen still lacks.
#[must_use]
pub struct Claim {
    member: Member,
    id: EntityId,
    body: Vec<u8>,
}

impl Claim {
    /// No handle may hold a word that looks like one of `reserved`.
    pub fn check(
        ledger: &mut dyn Ledger,
        directory: Directory,
        member: Member,
        handle: &str,
        reserved: &[&str],
    ) -> Result<Self, Refusal> {
        require(is_handle(handle), Refusal::BadText)?;
        require(ledger.signer().is_some_and(|it| it.is_owner), Refusal::NotOwner)?;
        require(member.first_page.saturating_add(BOXES) < PAGES_MAX, Refusal::Full)?;
        require(ledger.page(member.citizen, member.first_page).is_none(), Refusal::HasHandle)?;
        let look = look_of(handle);
        let holds = |word: Vec<u8>| look.windows(word.len().max(1)).any(|part| *part == word);
        require(!reserved.iter().map(|word| look_of(word)).any(holds), Refusal::Taken)?;

        let mark = mark_of(&look);
        let id = directory.id_of_mark(mark);
        let body = ledger.entity(id).map_or(&[TAG_HANDLES][..], |entity| entity.body);
        let entry = Entry { mark: mark.to_le_bytes(), citizen: member.citizen };
        // Something of the game's that lies here is never overwritten.
        let mut others = entries(body).ok_or(Refusal::Full)?;
        require(others.all(|other| other.mark != entry.mark), Refusal::Taken)?;
        require(body.len() <= Entity::BODY_BYTES_MAX - ENTRY_BYTES, Refusal::Full)?;
        let mut body = body.to_vec();
        entry.add_to(&mut body);
        Ok(Self { member, id, body })
    }

    /// The game must then keep the handle in the citizen's record, and say that the citizen
    /// [has earned](hollowmere_game::Applied::has_earned), so that its id never changes hands.
    pub fn make(self, ledger: &mut dyn Ledger) {
        let Self { member, id, body } = self;
        ledger.set_entity(id, &Entity::unseen(&body));
        ledger.set_page(member.citizen, member.lists_page(), encode(TAG_LISTS, &Lists::default()));
        for page in member.mailbox_pages() {
            ledger.set_page(member.citizen, page, encode(TAG_MAILBOX, &Mailbox::default()));
        }
    }
}
