//! What a gateway counts.

use hollowmere_protocol::api::{Goodbye, Reason};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::atomic::AtomicU64};

/// For metrics. All but the first two only rise.
#[derive(Debug, Default)]
pub struct Counters {
    /// Streams that said hello.
    pub players: AtomicU64,
    /// How long the last round of a tick took.
    pub delivery_us: AtomicU64,
    pub updates: AtomicU64,
    /// Proofs that were made of entities that streams name.
    pub named_proofs: AtomicU64,
    pub bytes_sent: AtomicU64,
    pub admitted: AtomicU64,
    pub refused: Mutex<BTreeMap<Reason, u64>>,
    pub goodbyes: Mutex<BTreeMap<Goodbye, u64>>,
    /// HTTP connections and requests that were refused or displaced, for the [`Limits`].
    pub turned_away: AtomicU64,
    /// Hellos that found no place, and players who were asked to move to another witness.
    pub told_to_wait: AtomicU64,
    pub asked_to_move: AtomicU64,
    /// Streams that were ended since rounds took longer than a tick.
    pub sent_away: AtomicU64,
    /// Updates that went late and without surroundings, since the link was full.
    pub trailing_updates: AtomicU64,
    /// Streams that were cut off for not reading.
    pub slow_readers: AtomicU64,
    /// Requests that counted as the proxy's own, since their `X-Forwarded-For` could not be read.
    pub bad_forwarded_for: AtomicU64,
}

impl Counters {
    pub(crate) fn count_refusal(&self, reason: Reason) {
        *self.refused.lock().entry(reason).or_default() += 1;
    }
}
