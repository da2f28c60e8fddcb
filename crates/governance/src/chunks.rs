//! How a module of rules is named, and cut into verbs.
//!
//! Each verb holds the hash of the next, and the module's hash is that of the first. So each chunk is
//! checked when it arrives, whoever sent it, and nobody can spoil an upload.

use crate::{modules::MODULES_ID, records::TAG};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{Action, Domain, Hash};
use serde::{Deserialize, Serialize};

pub const MODULE_BYTES_MAX: usize = 1 << 20;
/// A verb also has the tag, and the hash of the next verb.
pub(crate) const CHUNK_BYTES: usize = Action::VERB_BYTES_MAX - 1 - size_of::<Hash>();
const CHUNK: Domain = Domain::named("hollowmere/module");
/// Follows the last chunk.
const END: Hash = Hash([0; 32]);

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
pub struct ModuleName {
    pub hash: Hash,
    pub length: u32,
}

impl ModuleName {
    /// `None` for no bytes, or too many.
    pub fn of(wasm: &[u8]) -> Option<Self> {
        (1..=MODULE_BYTES_MAX)
            .contains(&wasm.len())
            .then(|| Self { hash: CHUNK.hash(&verbs(wasm)[0]), length: wasm.len() as u32 })
    }
}

/// The verbs that upload a module, in their order.
pub fn verbs(wasm: &[u8]) -> Vec<Vec<u8>> {
    let mut verbs = Vec::<Vec<u8>>::new();
    for chunk in wasm.chunks(CHUNK_BYTES).rev() {
        let next = verbs.last().map_or(END, |verb| CHUNK.hash(verb));
        verbs.push([&[TAG][..], &next.0, chunk].concat());
    }
    verbs.reverse();
    verbs
}

pub(crate) struct Chunk<'a> {
    pub bytes: &'a [u8],
    /// The hash of the next verb. `None` in the last.
    pub next: Option<Hash>,
}

impl<'a> Chunk<'a> {
    /// `None` unless the verb has this hash.
    pub fn of(verb: &'a [u8], hash: Hash) -> Option<Self> {
        let (&next, bytes) = verb.strip_prefix(&[TAG])?.split_first_chunk()?;
        let next = Some(Hash(next)).filter(|&next| next != END);
        (CHUNK.hash(verb) == hash).then_some(Self { bytes, next })
    }
}

/// Finds a module in history, for whoever knows its hash and has no state.
#[derive(Clone, Debug)]
pub struct Search {
    wasm: Vec<u8>,
    next: Option<Hash>,
}

impl Search {
    pub fn new(module: Hash) -> Self {
        Self { wasm: Vec::new(), next: Some(module) }
    }

    /// Takes the inputs of the next tick, and returns the module once it is whole.
    pub fn read(&mut self, inputs: &[Action]) -> Option<&[u8]> {
        for action in inputs.iter().filter(|action| action.citizen == MODULES_ID) {
            let next = self.next.filter(|_| self.wasm.len() < MODULE_BYTES_MAX);
            if let Some(Chunk { bytes, next }) = next.and_then(|it| Chunk::of(&action.verb, it)) {
                self.wasm.extend(bytes);
                self.next = next;
            }
        }
        self.next.is_none().then_some(&self.wasm)
    }
}
