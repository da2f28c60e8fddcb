//! Looks for one citizen's receipts in a range of ticks, to answer a [`Request::Recall`] or a [`Request::Search`].
//!
//! A search does not depend on what the stream has been sent, or on whether there is one. It answers with what it has
//! once that is long or late, so a player who moves or is sent away loses little.

use crate::{OwnPast, Ticks};
use hollowmere_protocol::{
    EntityId, Tick,
    api::{Goodbye, Recalled, Reply, Request, SEARCH_TICKS_MAX, Standing},
};
use std::ops::RangeInclusive;

/// An answer ends with the tick that makes it this long.
const ANSWER_BYTES: usize = 48 << 10;
/// A relay proves every so many ticks without receipts, so that a late answer can say how far the search has come.
const PROOF_EVERY: u64 = 32;

/// What a search has learned of one tick.
#[allow(clippy::large_enum_variant, reason = "a search holds only a few")]
pub enum Searched {
    /// `None` if history lacks the tick.
    Read(Option<OwnPast>),
    /// By the word of a relay's witness, the citizen has no receipt there.
    Nothing,
}

pub struct Search {
    citizen: EntityId,
    kind: Kind,
    /// The first and the last tick that are still to be read.
    next: Tick,
    through: Tick,
    found: Vec<Recalled>,
    found_bytes: usize,
    /// The last tick that was proved, unless it is in `found`.
    passed: Option<Recalled>,
    /// Whether the tick before `next` was passed without a proof.
    has_skipped: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    FirstReceipts,
    AllReceipts,
    EveryTick,
}

impl Search {
    /// `None` for another request, an empty range, or a recall without a `followed` citizen.
    pub(crate) fn of(request: &Request, followed: Option<EntityId>) -> Option<Self> {
        let (citizen, from, through, kind) = match *request {
            Request::Recall { from, through } => (followed?, from, through, Kind::FirstReceipts),
            Request::Search { citizen, from, through, every_tick } => {
                let kind = if every_tick { Kind::EveryTick } else { Kind::AllReceipts };
                (citizen, from, through, kind)
            }
            _ => return None,
        };
        let through = through.min(from.saturating_add(SEARCH_TICKS_MAX - 1));
        let (found, found_bytes, passed) = Default::default();
        (from <= through).then_some(Self {
            citizen,
            kind,
            next: from,
            through,
            found,
            found_bytes,
            passed,
            has_skipped: false,
        })
    }

    pub fn citizen(&self) -> EntityId {
        self.citizen
    }

    pub(crate) fn found_bytes(&self) -> usize {
        self.found_bytes
    }

    /// The ticks that are still to be read. `None` while the first does not exist.
    pub fn wanted(&mut self, recent: &dyn Ticks) -> Option<RangeInclusive<Tick>> {
        let newest = recent.newest_tick().filter(|&newest| self.next <= newest)?;
        self.through = self.through.min(newest);
        Some(self.next..=self.through)
    }

    /// Whether the answer may need this tick although it has no receipts.
    pub(crate) fn needs_proof(&self, tick: Tick) -> bool {
        self.kind == Kind::EveryTick || tick == self.through || tick.0.is_multiple_of(PROOF_EVERY)
    }

    /// As [`Self::handle_read`]. The same tick, or the one before, may be wanted next.
    pub(crate) fn handle_searched(&mut self, searched: Searched) -> Option<Reply> {
        match searched {
            // It was read for an earlier search.
            Searched::Nothing if self.needs_proof(self.next) => {}
            Searched::Nothing => (self.next, self.has_skipped) = (self.next + 1, true),
            Searched::Read(None) if self.has_skipped => {
                (self.next, self.through, self.has_skipped) = (self.next - 1, self.next - 1, false);
            }
            Searched::Read(past) => return self.handle_read(past),
        }
        None
    }

    /// Takes the first of those. Returns the answer, which ends the search.
    pub fn handle_read(&mut self, past: Option<OwnPast>) -> Option<Reply> {
        let Some(recalled) = past.and_then(OwnPast::into_recalled) else {
            return self.answer().or(Some(Reply::Goodbye(Goodbye::NoHistory)));
        };
        assert_eq!(recalled.certificate.header.tick, self.next, "ticks are read in order");
        self.next += 1;
        (self.passed, self.has_skipped) = (None, false);
        if recalled.receipts.receipts.is_empty() && self.kind != Kind::EveryTick {
            self.passed = Some(recalled);
        } else {
            self.found_bytes += borsh::object_length(&recalled).unwrap_or(0);
            self.found.push(recalled);
        }
        let is_enough = self.found_bytes >= ANSWER_BYTES
            || self.kind == Kind::FirstReceipts && !self.found.is_empty();
        if is_enough || self.next > self.through { self.answer() } else { None }
    }

    /// Ends the search with as far as it has come, unless it has read no tick yet.
    pub fn answer(&mut self) -> Option<Reply> {
        self.found.extend(self.passed.take());
        match self.kind {
            Kind::FirstReceipts => self.found.pop().map(Reply::Recalled),
            _ if self.found.is_empty() => None,
            _ => Some(Reply::Found(std::mem::take(&mut self.found))),
        }
    }
}

/// The answer to a [`Request::Inquire`], if this tick is in memory and knows the citizen.
pub fn standing(recent: &dyn Ticks, tick: Tick, citizen: EntityId) -> Option<Reply> {
    let proofs = recent.get(tick).filter(|proofs| proofs.knows(citizen))?;
    let certificate = proofs.certified().certificate().clone();
    let record = proofs.prove_entity(citizen);
    Some(Reply::Standing(Standing { certificate, record }))
}
