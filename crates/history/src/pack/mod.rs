//! The canonical, compact form of consecutive ticks' inputs and outcomes: `docs/reference/archive-format.md`.
//!
//! Every seat must compute the same bytes for years, so no compressor is used. Each signer's key is
//! stored once in a pack, and so is each *shape*: what many actions have in common, such as their
//! lengths, first bytes and zero bytes. Any one tick can be read with those two tables alone.

mod numbers;
mod packer;
mod shape;
mod tables;

pub use packer::Packer;
pub(crate) use tables::Tables;

use crate::segment::{self, MAGIC_BYTES};
use bytes::Bytes;
use hollowmere_protocol::{Certificate, Tick, TickRecord};

const MAGIC: &[u8; MAGIC_BYTES] = b"HMCANON1";

/// What [`History::pack`](crate::History::pack) gives.
pub struct Pack {
    pub first: Tick,
    pub last: Tick,
    /// Joined, these are the same on every seat.
    pub parts: Vec<Bytes>,
    /// One for each tick. Seats hold different signatures, so these are no part of the pack.
    pub certificates: Vec<Certificate>,
}

/// The records of a whole pack, given each tick's certificate. They are not verified.
pub fn unpack(pack: &Bytes, certificates: &[Certificate]) -> Option<Vec<TickRecord>> {
    let (tables, entries) = segment::split(pack, certificates.len())?;
    let tables = Tables::parse(&tables).filter(|_| pack.starts_with(MAGIC))?;
    certificates.iter().zip(entries).map(|(it, entry)| tables.record(it, &entry)).collect()
}
