//! The files that hold records and say where pages lie.
//!
//! A checkpoint file is frames, then an index, then the index's length. A frame is about one block
//! of ids: either the whole block, or what changed in it since the checkpoint before. So a block is
//! its newest whole frame plus the later ones, and damage to a frame costs one block.

use crate::{
    Disk, Pace, Snapshot, World,
    entity::{BLOCK_IDS, BLOCK_LEVEL, BLOCKS_MAX, Entities, Entity},
    page::{Location, PageFile},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_game::PAGES_MAX;
use hollowmere_protocol::{Certificate, Certified, Domain, Hash, Tick, decode, encode};
use std::{
    io,
    sync::{Arc, OnceLock},
};

const CHECKSUM: Domain = Domain::named("hollowmere/checkpoint-1");
const CHECKSUM_BYTES: usize = 32;
const INDEX_BYTES_MAX: u32 = 4 << 20;
const PREFIX: &str = "checkpoint-";
/// A file gets its number only once it is synced, so a torn one is never mistaken for a rotten one.
pub(crate) const UNFINISHED: &str = "unfinished";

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
    pub whole: bool,
    offset: u64,
    length: u32,
}

/// One entity. Pages that are not listed are as they were.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Entry {
    pub id_in_block: u16,
    pub record: Box<[u8]>,
    pub page_count: u32,
    pub pages: Vec<(u32, Hash, Option<Location>)>,
}

/// How one block of `new` differs from `old`. Every page that is listed must be placed by now.
pub(crate) fn entries(
    old: &Entities,
    new: &Entities,
    block: u32,
    file: &Arc<PageFile>,
) -> Vec<Entry> {
    let mut entries = Vec::new();
    new.changes_since(old, (BLOCK_LEVEL, block), |id, old, new| {
        let new = Entity::or_vacant(new);
        let pages = new.pages_since(Entity::or_vacant(old));
        entries.push(Entry {
            id_in_block: (id % BLOCK_IDS) as u16,
            record: new.record.clone(),
            page_count: new.pages.len() as u32,
            pages: pages
                .map(|(number, page)| (number, page.hash, page.location_in(file)))
                .collect(),
        });
    });
    entries
}

pub(crate) struct Writer<'a> {
    disk: &'a dyn Disk,
    pace: Pace,
    frames: Vec<Frame>,
    written: u64,
    buffer: Vec<u8>,
}

impl<'a> Writer<'a> {
    pub fn new(disk: &'a dyn Disk, pace: Pace) -> Self {
        Self { disk, pace, frames: Vec::new(), written: 0, buffer: Vec::new() }
    }

    pub fn length(&self) -> u64 {
        self.written + self.buffer.len() as u64
    }

    pub fn add(&mut self, block: u32, whole: bool, entries: &[Entry]) -> io::Result<()> {
        let offset = self.length();
        let length = self.append(entries);
        self.frames.push(Frame { block, whole, offset, length });
        if self.buffer.len() >= 2 << 20 {
            self.flush()?;
            self.pace.after_write(self.disk, UNFINISHED)?;
        }
        Ok(())
    }

    /// Once this returns, the file is there after any loss of power; before, it may not be.
    pub fn commit(mut self, number: u64, claim: Claim) -> io::Result<()> {
        let index = Index { claim, frames: std::mem::take(&mut self.frames) };
        let length = self.append(&index);
        self.buffer.extend_from_slice(&length.to_le_bytes());
        self.flush()?;
        self.disk.sync(UNFINISHED)?;
        self.disk.rename(UNFINISHED, &file_name(number))
    }

    fn append(&mut self, value: &(impl BorshSerialize + ?Sized)) -> u32 {
        let bytes = encode(value);
        self.buffer.extend_from_slice(&bytes);
        self.buffer.extend_from_slice(&CHECKSUM.hash(&bytes).0);
        (bytes.len() + CHECKSUM_BYTES) as u32
    }

    fn flush(&mut self) -> io::Result<()> {
        self.disk.write(UNFINISHED, self.written, &self.buffer)?;
        self.written = self.length();
        self.buffer.clear();
        Ok(())
    }
}

/// Remembers a read that failed, since the bytes behind it may be sound.
pub(crate) struct Reader<'a> {
    pub disk: &'a dyn Disk,
    pub error: OnceLock<String>,
}

impl Reader<'_> {
    fn read(&self, number: u64, offset: u64, buffer: &mut [u8]) -> Option<()> {
        let name = file_name(number);
        let note = |error| self.error.get_or_init(|| format!("{name}: {error}"));
        self.disk.read(&name, offset, buffer).map_err(note).ok()
    }
}

/// `None` for a failed read or any kind of damage, here and below.
pub(crate) fn read_index(disk: &Reader, number: u64, file_length: u64) -> Option<Index> {
    let (end, mut length) = (file_length.checked_sub(4)?, [0; 4]);
    disk.read(number, end, &mut length)?;
    let length = Some(u32::from_le_bytes(length)).filter(|&length| length <= INDEX_BYTES_MAX)?;
    let index: Index = read_checked(disk, number, end.checked_sub(length.into())?, length)?;
    let is_inside = |frame: &Frame| frame.offset.saturating_add(frame.length.into()) <= end;
    index.frames.iter().all(|frame| frame.block < BLOCKS_MAX && is_inside(frame)).then_some(index)
}

pub(crate) fn read_frame(disk: &Reader, number: u64, frame: &Frame) -> Option<Vec<Entry>> {
    let entries: Vec<Entry> = read_checked(disk, number, frame.offset, frame.length)?;
    entries.iter().all(|entry| entry.page_count <= PAGES_MAX).then_some(entries)
}

fn read_checked<T: BorshDeserializeBounded>(
    disk: &Reader,
    number: u64,
    offset: u64,
    length: u32,
) -> Option<T> {
    let mut bytes = vec![0; length as usize];
    disk.read(number, offset, &mut bytes)?;
    let (bytes, checksum) = bytes.split_last_chunk()?;
    (CHECKSUM.hash(bytes).0 == *checksum).then(|| decode(bytes).ok())?
}
