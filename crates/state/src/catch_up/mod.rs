//! Getting a certified world from peers. An empty disk, an old one, a rotten one and a divergence
//! are all the same case: a local world that differs from the certified one.
//!
//! Every piece is checked on its own before it is used, along one chain of hashes:
//!
//! 1. the certificate, against the founding record;
//! 2. the hash of every block of 1,024 ids, against the certificate;
//! 3. the entities in a block that differ from ours, against the block's hash;
//! 4. the pages that we lack, against the hashes in their entities.
//!
//! Progress is nothing but a world with some old entities and some missing pages. So it can be
//! checkpointed like any other, and when peers drop a snapshot, the next costs only the difference.

mod local;
mod message;
mod serve;

pub use local::{False, LocalCopy, Unsaved, Work};
pub use message::{Answer, BlockRequest, Change, PAGES_PER_REQUEST, Request};
pub use serve::{Pins, Shelf};
