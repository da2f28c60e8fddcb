//! The files that hold records and say where pages lie.
//!
//! A checkpoint file is frames, then an index, then the index's length. A [frame] is about one block
//! of ids: either the whole block, or what changed in it since the checkpoint before. So a block is
//! its newest whole frame plus the later ones, and damage to a frame costs one block.

use crate::{
    Disk, Snapshot, World,
    entity::BLOCKS_MAX,
    frame::{self, StoredEntity},
    pace::{Pacer, SYNC_BYTES},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{
    Certificate, Certified, Domain, Founding, Tick, decode, decode_first, encode,
};
use std::{io, sync::OnceLock};

const CHECKSUM: Domain = Domain::named("hollowmere/checkpoint-1");
const CHECKSUM_BYTES: usize = 32;
const INDEX_BYTES_MAX: u32 = 4 << 20;
const PREFIX: &str = "checkpoint-";
/// A file gets its number only once it is synced, so a torn one is never mistaken for a rotten one.
pub(crate) const UNFINISHED: &str = "unfinished";

/// Far more checkpoints than a node can write while the world is at one tick.
const NUMBERS_PER_TICK: u64 = 100_000;

/// Numbers rise, and are never below the tick's first. So a listing alone tells which of two folders
/// has come further, even if one was wiped in between, or cannot be read.
pub(crate) fn next_number(last: Option<u64>, claim: &Claim) -> u64 {
    let of_tick = claim.tick().and_then(|tick| tick.0.checked_mul(NUMBERS_PER_TICK));
    last.map_or(0, |last| last + 1).max(of_tick.unwrap_or(0))
}

pub(crate) fn file_name(number: u64) -> String {
    format!("{PREFIX}{number:010}")
}

pub(crate) fn file_number(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok().filter(|&number| file_name(number) == name)
}

/// What the entities of a checkpoint are.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub(crate) enum Claim {
    /// A download in progress.
    Unfinished,
    /// Written before the founding record existed.
    FirstState,
    Certified(Box<Certificate>),
}

impl Claim {
    pub fn of(world: &World, certified: &Certified) -> Self {
        let snapshot = Snapshot::new(world.clone(), certified.clone());
        assert!(snapshot.is_ok(), "it is the certified world");
        Self::Certified(Box::new(certified.certificate().clone()))
    }

    pub fn tick(&self) -> Option<Tick> {
        match self {
            Self::Unfinished => None,
            Self::FirstState => Some(Tick(0)),
            Self::Certified(certificate) => Some(certificate.header.tick),
        }
    }
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Index {
    pub claim: Claim,
    pub frames: Vec<Frame>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Frame {
    pub block: u32,
    kind: Kind,
    offset: u64,
    pub length: u32,
}

/// Only 93ed34e wrote plain frames.
#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
enum Kind {
    PlainChanges,
    PlainWhole,
    Changes,
    Whole,
}

impl Frame {
    pub fn is_whole(&self) -> bool {
        matches!(self.kind, Kind::PlainWhole | Kind::Whole)
    }
}

pub(crate) struct Writer<'a> {
    pacer: Pacer<'a>,
    frames: Vec<Frame>,
    written: u64,
    buffer: Vec<u8>,
}

impl<'a> Writer<'a> {
    /// `pacer` is that of [`UNFINISHED`].
    pub fn new(pacer: Pacer<'a>) -> Self {
        Self { pacer, frames: Vec::new(), written: 0, buffer: Vec::new() }
    }

    pub fn length(&self) -> u64 {
        self.written + self.buffer.len() as u64
    }

    /// Returns the length that the frame takes.
    pub fn add(&mut self, block: u32, whole: bool, frame: &[u8]) -> io::Result<u32> {
        let offset = self.length();
        let length = self.append(frame);
        let kind = if whole { Kind::Whole } else { Kind::Changes };
        self.frames.push(Frame { block, kind, offset, length });
        if self.buffer.len() >= SYNC_BYTES {
            let length = self.buffer.len();
            self.flush()?;
            self.pacer.sync_if_due(length)?;
            self.pacer.rest_if_due();
        }
        Ok(length)
    }

    /// Once this returns, the file is there after any loss of power; before, it may not be.
    /// Returns its length.
    pub fn commit(mut self, number: u64, claim: Claim) -> io::Result<u64> {
        let index = Index { claim, frames: std::mem::take(&mut self.frames) };
        let length = self.append(&encode(&index));
        self.buffer.extend_from_slice(&length.to_le_bytes());
        self.flush()?;
        self.pacer.disk.sync(UNFINISHED)?;
        self.pacer.disk.rename(UNFINISHED, &file_name(number)).map(|()| self.written)
    }

    fn append(&mut self, bytes: &[u8]) -> u32 {
        self.buffer.extend_from_slice(bytes);
        self.buffer.extend_from_slice(&CHECKSUM.hash(bytes).0);
        (bytes.len() + CHECKSUM_BYTES) as u32
    }

    fn flush(&mut self) -> io::Result<()> {
        self.pacer.disk.write(UNFINISHED, self.written, &self.buffer)?;
        self.written = self.length();
        self.buffer.clear();
        Ok(())
    }
}

/// Remembers a read that failed, since the bytes behind it may be sound.
pub(crate) struct Reader<'a> {
    pub disk: &'a dyn Disk,
    /// Of the files' names. It is empty unless they were set aside.
    pub prefix: &'a str,
    pub error: OnceLock<String>,
}

impl Reader<'_> {
    fn read(&self, number: u64, offset: u64, buffer: &mut [u8]) -> Option<()> {
        let name = format!("{}{}", self.prefix, file_name(number));
        let note = |error| self.error.get_or_init(|| format!("{name}: {error}"));
        self.disk.read(&name, offset, buffer).map_err(note).ok()
    }
}

/// `None` for a failed read or any kind of damage, here and below.
pub(crate) fn read_index(disk: &Reader, number: u64, file_length: u64) -> Option<Index> {
    let (end, mut length) = (file_length.checked_sub(4)?, [0; 4]);
    disk.read(number, end, &mut length)?;
    let length = Some(u32::from_le_bytes(length)).filter(|&length| length <= INDEX_BYTES_MAX)?;
    let index = read_checked(disk, number, end.checked_sub(length.into())?, length)?;
    let index: Index = decode(&index).ok()?;
    let is_inside = |frame: &Frame| frame.offset.saturating_add(frame.length.into()) <= end;
    index.frames.iter().all(|frame| frame.block < BLOCKS_MAX && is_inside(frame)).then_some(index)
}

/// A certificate proves itself, so it counts although the index around it is damaged.
pub(crate) fn salvage_certificate(
    disk: &Reader,
    number: u64,
    file_length: u64,
    founding: &Founding,
) -> Option<Certified> {
    let mut tail = vec![0; file_length.min(INDEX_BYTES_MAX.into()) as usize];
    disk.read(number, file_length - tail.len() as u64, &mut tail)?;
    // A certificate starts with the world's id, and the index comes after all that players can write.
    let world = founding.id().0;
    let start = tail.windows(world.len()).rposition(|bytes| bytes == world)?;
    decode_first::<Certificate>(&mut &tail[start..]).ok()?.verify(founding).ok()
}

pub(crate) fn apply_frame(
    disk: &Reader,
    (number, frame): &(u64, Frame),
    block: &mut [StoredEntity],
) -> Option<()> {
    let bytes = read_checked(disk, *number, frame.offset, frame.length)?;
    match frame.kind {
        Kind::PlainChanges | Kind::PlainWhole => frame::apply_plain(block, &bytes),
        Kind::Changes | Kind::Whole => frame::apply(block, &bytes),
    }
}

fn read_checked(disk: &Reader, number: u64, offset: u64, length: u32) -> Option<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    disk.read(number, offset, &mut bytes)?;
    let checksum = bytes.split_off(bytes.len().checked_sub(CHECKSUM_BYTES)?);
    (CHECKSUM.hash(&bytes).0[..] == checksum).then_some(bytes)
}
