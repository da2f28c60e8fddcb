//! Cold pages: bank vaults, journals and the chronicles of houses.
//!
//! Every page ends in a scroll of fixed length. A new entry goes to its front and pushes the oldest
//! writing off its end, so playing never makes a page grow.

use crate::{Citizen, Goods, moment};
use alloc::vec::Vec;
use hollowmere_game::Ledger;

pub(crate) const PAGE_BYTES_MIN: u32 = 1024;
pub(crate) const PAGE_BYTES_MAX: u32 = hollowmere_game::PAGE_BYTES_MAX as u32;

data! {
    #[expect(clippy::large_enum_variant, reason = "a page lives on the stack, for one action")]
    pub enum PageKind {
        /// Holds goods. Its scroll is the statement.
        Vault(Goods),
        Journal,
        House,
    }

    pub struct Page {
        pub kind: PageKind,
        /// How many of the scroll's bytes are entries. The rest is older than the world.
        pub written: u32,
        #[serde(with = "hex")]
        pub scroll: Vec<u8>,
    }
}

impl Page {
    /// A page that encodes to `bytes` bytes.
    pub(crate) fn blank(kind: PageKind, bytes: u32) -> Page {
        let mut page = Page { kind, written: 0, scroll: Vec::new() };
        page.fit(bytes as usize);
        page
    }

    pub(crate) fn length(&self) -> usize {
        borsh::object_length(self).unwrap_or(0)
    }

    /// Cuts or pads the scroll's end, since a vault's goods take more or less room as they change.
    pub(crate) fn fit(&mut self, bytes: usize) {
        const { assert!(Goods::BYTES_MAX < PAGE_BYTES_MIN as usize - 200) };
        let head = self.length().saturating_sub(self.scroll.len());
        self.scroll.resize(bytes.saturating_sub(head), 0);
        self.written = self.written.min(self.scroll.len() as u32);
    }

    /// Notes the verb that changed the page, as: the tick, the verb's length, the verb.
    pub(crate) fn write(&mut self, tick: u64, verb: &[u8]) {
        let length = self.scroll.len();
        let entry = [&moment(tick).to_le_bytes()[..], &[verb.len() as u8], verb].concat();
        if entry.len() <= length {
            self.scroll.rotate_right(entry.len());
            for (old, new) in self.scroll.iter_mut().zip(&entry) {
                *old = *new;
            }
            self.written = self.written.saturating_add(entry.len() as u32).min(length as u32);
        }
    }

    /// The ticks and encoded verbs that are still whole on the scroll, newest first.
    pub fn entries(&self) -> impl Iterator<Item = (u32, &[u8])> {
        let mut rest = self.scroll.get(..self.written as usize).unwrap_or_default();
        core::iter::from_fn(move || {
            let (&[a, b, c, d, length], tail) = rest.split_first_chunk()?;
            let verb;
            (verb, rest) = tail.split_at_checked(length.into())?;
            Some((u32::from_le_bytes([a, b, c, d]), verb))
        })
    }
}

/// The first vault and journal are made together, so that page numbers have no gaps.
pub(crate) fn make_first_pages(id: u32, citizen: &mut Citizen, ledger: &mut dyn Ledger) {
    if citizen.vaults == 0 {
        citizen.vaults = 1;
        for (number, kind) in (0..).zip([PageKind::Vault(Goods::default()), PageKind::Journal]) {
            ledger.set_page(id, number, Page::blank(kind, PAGE_BYTES_MIN).encode());
        }
    }
}

/// A citizen's even pages are vaults.
pub(crate) fn vault_page(vault: u32) -> u32 {
    vault.saturating_mul(2)
}

/// The odd ones are the journal's volumes, which are written in turn.
pub(crate) fn journal_page(vaults: u32, sequence: u64) -> u32 {
    vault_page(in_turn(vaults, sequence)) | 1
}

/// One of `count` pages, chosen by the action alone so that it can be fetched before the tick.
pub(crate) fn in_turn(count: u32, sequence: u64) -> u32 {
    sequence.checked_rem(count.into()).unwrap_or(0) as u32
}
