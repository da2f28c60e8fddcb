//! A world on disk: checkpoints in the background, and whatever can be read back at a start.
//!
//! A checkpoint writes new pages to free slots, syncs them, and then commits one file that names
//! them. Nothing that the checkpoint before it needs is touched until then, so power may fail
//! between any two writes. After any error the store refuses all writes: what a failed sync left
//! behind is unknown, and opening it again is the one way back.

use crate::{
    Disk, NewPages, PageName, Snapshot, Threads, World, aside,
    checkpoint::{self, Claim, Writer},
    entity::{BLOCK_IDS, BLOCK_LEVEL, Entities, Entity},
    load::{claims, load},
    page::{PAGE_FILE, Page, PageFile},
};
use hollowmere_protocol::{
    Certificate, Certified, ENTITY_DEPTH, Founding, Header, Tick, page_hash,
};
use parking_lot::{Mutex, MutexGuard, RwLock};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
};

/// Each checkpoint rewrites at least this share of the blocks, which bounds the number of files.
const FILES_MAX: usize = 64;
/// Pages moved to disk at a time, so that a download or a repair waits for no more than these.
const PAGES_AT_ONCE: usize = 512;

pub struct Store {
    pub(crate) pages: Arc<PageFile>,
    saved: Mutex<Saved>,
    /// Blocks that the next checkpoint must write whole, since no comparison of trees shows why.
    rewrite: Mutex<BTreeSet<u32>>,
    /// Held by every writer, so that `close` can wait for them.
    writing: RwLock<()>,
    closed: AtomicBool,
    /// Whether placing pages has failed. The lock keeps a spill and a checkpoint from placing one page twice.
    placing: Mutex<bool>,
    read_error: Option<String>,
}

/// The last checkpoint.
pub(crate) struct Saved {
    /// Holding them keeps their slots from being used again.
    pub entities: Entities,
    /// `None` unless the checkpoint is a whole, certified state.
    pub tick: Option<Tick>,
    /// Its header, if [`Store::keep`] was called for it.
    pub kept: Option<Header>,
    pub files: BTreeSet<u64>,
    /// For each block, the file with its newest whole frame.
    pub whole_in: BTreeMap<u32, u64>,
}

/// How hard a checkpoint may press on the disk.
#[derive(Clone, Copy)]
pub enum Pace {
    Fast,
    /// A little at a time, each bit synced. One large sync holds up every vote's sync for seconds.
    Gentle,
}

impl Pace {
    pub(crate) fn after_write(self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        if let Self::Gentle = self {
            disk.sync(name)?;
            disk.rest();
        }
        Ok(())
    }
}

/// What a disk held.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "made once at a start")]
pub enum Opened {
    Whole(Snapshot),
    /// Nothing, part of a download, or a damaged checkpoint: good only for saving a download bytes.
    Scrap(World),
}

impl Opened {
    pub fn world(&self) -> &World {
        match self {
            Self::Whole(snapshot) => snapshot.world(),
            Self::Scrap(world) => world,
        }
    }
}

impl Store {
    /// Reads every record and rebuilds both trees. Pages are checked later, as they are read.
    pub fn open(
        disk: Arc<dyn Disk>,
        founding: &Founding,
        threads: &Threads,
    ) -> io::Result<(Self, Opened)> {
        let (mut store, claim) = Self::load(disk, threads)?;
        let entities = store.saved.lock().entities.clone();
        let certified = match claim {
            Claim::Unfinished => None,
            Claim::FirstState => Some(Certified::of_founding(founding)),
            Claim::Certified(certificate) => {
                verify(*certificate, founding).unwrap_or_else(|error| {
                    store.read_error = Some(error.to_string());
                    None
                })
            }
        };
        let tick = certified.as_ref().map_or(Tick(0), Certified::tick);
        let world = World::default().with_entities(entities, tick, threads).0;
        let opened = match certified {
            Some(certified) => {
                Snapshot::new(world, certified).map_or_else(Opened::Scrap, Opened::Whole)
            }
            None => Opened::Scrap(world),
        };
        store.saved.lock().tick = matches!(opened, Opened::Whole(_)).then_some(tick);
        store.read_error.take_if(|_| matches!(opened, Opened::Whole(_)));
        Ok((store, opened))
    }

    /// The certified header of the newest checkpoint that has one, whole or not. This reads little.
    /// After an error nobody knows how far the state on this disk has come.
    pub fn header_on(disk: &dyn Disk, founding: &Founding) -> io::Result<Option<Header>> {
        for claim in claims(disk)? {
            if let Claim::Certified(certificate) = claim?
                && let Some(certified) = verify(*certificate, founding)?
            {
                return Ok(Some(certified.header));
            }
        }
        Ok(None)
    }

    pub(crate) fn load(disk: Arc<dyn Disk>, threads: &Threads) -> io::Result<(Self, Claim)> {
        let pages = PageFile::new(disk);
        let loaded = load(&pages, threads)?;
        let (saved, rewrite) = (Mutex::new(loaded.saved), Mutex::new(loaded.damaged_blocks));
        let store = Self {
            pages,
            saved,
            rewrite,
            writing: RwLock::default(),
            closed: false.into(),
            placing: false.into(),
            read_error: loaded.read_error,
        };
        Ok((store, loaded.claim))
    }

    /// Why the state could not be read or verified when the store was opened. The disk may then hold a
    /// whole state although it gave [`Opened::Scrap`], so the store refuses every write.
    pub fn read_error(&self) -> Option<&str> {
        self.read_error.as_deref()
    }

    /// Closes the store, and gives its files names that nothing reads or writes. The next `open`
    /// finds an empty disk.
    pub fn set_aside(&self) -> io::Result<()> {
        self.close();
        let files = aside::set_aside(&*self.pages.disk)? + "*";
        tracing::warn!(error = self.read_error(), files, "an unreadable state is set aside");
        Ok(())
    }

    /// The checkpoint on the disk, which has this header, may be all that is left of its ticks. Until
    /// a later state is checkpointed, no older or unfinished one is written in its place.
    pub fn keep(&self, header: Header) {
        self.saved.lock().kept = Some(header);
    }

    /// Makes `world` what the next `open` gives, unless a [kept](Self::keep) state is newer.
    /// It costs as much as changed since the last one.
    pub fn checkpoint(&self, world: &World, certified: &Certified) -> io::Result<()> {
        self.save(Pace::Fast, &world.entities, Claim::of(world, certified))
    }

    /// A checkpoint in the background, which may have been overtaken. It does nothing if the disk
    /// holds a later state by now.
    pub fn checkpoint_at(
        &self,
        pace: Pace,
        world: &World,
        certified: &Certified,
    ) -> io::Result<()> {
        let mut saved = self.saved.lock();
        if saved.tick > Some(certified.tick()) {
            return Ok(());
        }
        self.replace(&mut saved, pace, &world.entities, Claim::of(world, certified))
    }

    /// Moves to disk those of the pages that some world still names. Their slots count as free after
    /// a restart, unless a checkpoint has named them.
    pub fn spill(&self, pages: &NewPages) -> io::Result<()> {
        self.write(|| {
            for pages in pages.0.chunks(PAGES_AT_ONCE) {
                let alive: Vec<_> = pages.iter().filter_map(Weak::upgrade).collect();
                self.place(Pace::Gentle, alive.iter().map(|page| &**page))?;
            }
            Ok(())
        })
    }

    /// Waits for writes in progress and refuses later ones. Then the disk may be opened again.
    pub fn close(&self) {
        self.closed.store(true, Ordering::Relaxed);
        drop(self.writing.write());
    }

    /// The bytes of the page file up to its last page in use.
    pub fn page_file_bytes(&self) -> u64 {
        self.pages.space.lock().end()
    }

    pub(crate) fn holds_certified(&self) -> bool {
        self.saved.lock().tick.is_some()
    }

    /// Writes those of the copies that are pages of `world`, and returns their names.
    pub fn mend(&self, world: &World, copies: &[(PageName, &[u8])]) -> io::Result<Vec<PageName>> {
        let true_copies = copies.iter().filter(|(name, bytes)| page_hash(bytes) == name.hash);
        let pages = true_copies
            .filter_map(|&(name, bytes)| Some((name, &**world.named_page(&name)?, bytes)));
        let pages: Vec<_> = pages.collect();
        let names = pages.iter().map(|page| page.0).collect();
        self.fill(pages).map(|()| names)
    }

    /// Writes pages that were missing or damaged. The bytes must match the hashes.
    pub(crate) fn fill(&self, mut pages: Vec<(PageName, &Page, &[u8])>) -> io::Result<()> {
        pages.sort_by_key(|(name, ..)| (name.entity, name.number));
        pages.dedup_by_key(|(name, ..)| *name);
        self.write(|| {
            let mut homeless = Vec::new();
            for &(_, page, bytes) in &pages {
                match page.location_in(&self.pages) {
                    Some(at) => self.pages.disk.write(PAGE_FILE, at.offset, bytes)?,
                    None => homeless.push((page, bytes)),
                }
            }
            self.pages.place(&homeless)?;
            self.rewrite.lock().extend(pages.iter().map(|(name, ..)| name.entity / BLOCK_IDS));
            Ok(())
        })
    }

    pub(crate) fn write<T>(&self, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let _writing = self.writing.read();
        if let Some(error) = &self.read_error {
            return Err(io::Error::other(format!("an unreadable state is kept as it is: {error}")));
        }
        if self.closed.load(Ordering::Relaxed) {
            return Err(io::Error::other("the store is closed, or an earlier write failed"));
        }
        write().inspect_err(|_| self.closed.store(true, Ordering::Relaxed))
    }

    pub(crate) fn save(&self, pace: Pace, entities: &Entities, claim: Claim) -> io::Result<()> {
        self.replace(&mut self.saved.lock(), pace, entities, claim)
    }

    fn replace(
        &self,
        saved: &mut Saved,
        pace: Pace,
        entities: &Entities,
        claim: Claim,
    ) -> io::Result<()> {
        let is_later = |kept: Header| match &claim {
            Claim::Certified(it) => it.header.tick > kept.tick || it.header == kept,
            Claim::Unfinished | Claim::FirstState => false,
        };
        if !saved.kept.is_none_or(is_later) {
            return Ok(());
        }
        self.write(|| {
            let number = saved.files.last().map_or(0, |last| last + 1);
            let rewrite = std::mem::take(&mut *self.rewrite.lock());
            self.place_new_pages(pace, &saved.entities, entities)?;
            let mut writer = Writer::new(&*self.pages.disk, pace);
            let whole = self.write_frames(&mut writer, saved, entities, rewrite)?;
            // Only now, since a page may have been filled while the frames were written.
            self.in_turn(|| self.pages.disk.sync(PAGE_FILE))?;
            writer.commit(number, claim.clone())?;

            saved.entities = entities.clone();
            saved.tick = claim.tick();
            saved.kept = None;
            saved.files.insert(number);
            saved.whole_in.extend(whole.into_iter().map(|block| (block, number)));
            let oldest_needed = saved.whole_in.values().copied().min().unwrap_or(number);
            while let Some(&oldest) = saved.files.first().filter(|&&first| first < oldest_needed) {
                self.pages.disk.remove(&checkpoint::file_name(oldest))?;
                saved.files.remove(&oldest);
            }
            Ok(())
        })
    }

    fn place_new_pages(&self, pace: Pace, old: &Entities, new: &Entities) -> io::Result<()> {
        let mut pages = Vec::new();
        new.changes_since(old, (ENTITY_DEPTH, 0), |_, old, new| {
            let changed = Entity::or_vacant(new).pages_since(Entity::or_vacant(old));
            let changed = changed.map(|(_, page)| &**page);
            pages.extend(changed.filter(|page| page.location_in(&self.pages).is_none()));
        });
        for pages in pages.chunks(PAGES_AT_ONCE) {
            if self.place(pace, pages.iter().copied())? && matches!(pace, Pace::Gentle) {
                self.pages.disk.rest();
            }
        }
        Ok(())
    }

    /// Says whether any of them was not on the disk yet.
    fn place<'a>(&self, pace: Pace, pages: impl Iterator<Item = &'a Page>) -> io::Result<bool> {
        self.in_turn(|| {
            let homeless = pages.filter(|page| page.location_in(&self.pages).is_none());
            let read: Vec<_> = homeless.filter_map(|page| Some((page, page.read()?))).collect();
            if read.is_empty() {
                return Ok(false);
            }
            let read: Vec<_> = read.iter().map(|(page, bytes)| (*page, &bytes[..])).collect();
            self.pages.place(&read)?;
            if let Pace::Gentle = pace {
                self.pages.disk.sync(PAGE_FILE)?;
            }
            Ok(true)
        })
    }

    /// A failed sync is reported only once, so a running checkpoint must learn of a spill's here.
    fn in_turn<T>(&self, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let mut has_failed = self.placing.lock();
        if *has_failed {
            return Err(io::Error::other("an earlier write of pages failed"));
        }
        let result = write().inspect_err(|_| *has_failed = true);
        MutexGuard::unlock_fair(has_failed);
        result
    }

    /// Writes what changed, and then as many bytes again of the blocks that were written whole the
    /// longest ago. So old files fall out of use at a steady cost, and all of them together stay
    /// near twice the records' size. Returns the blocks that it wrote whole.
    fn write_frames(
        &self,
        writer: &mut Writer,
        saved: &Saved,
        entities: &Entities,
        mut whole: BTreeSet<u32>,
    ) -> io::Result<BTreeSet<u32>> {
        let nothing = Entities::empty(ENTITY_DEPTH);
        let entries = |old, block| checkpoint::entries(old, entities, block, &self.pages);
        let blocks = entities.occupied(BLOCK_LEVEL).into_iter();
        whole.extend(blocks.filter(|block| !saved.whole_in.contains_key(block)));

        let mut others: Vec<_> = saved.whole_in.keys().copied().collect();
        others.retain(|block| !whole.contains(block));
        for &block in &others {
            let changes = entries(&saved.entities, block);
            if !changes.is_empty() {
                writer.add(block, false, &changes)?;
            }
        }
        let budget = 2 * writer.length();
        others.sort_by_key(|block| saved.whole_in[block]);
        let count_min = others.len().div_ceil(FILES_MAX);
        for &block in &whole {
            writer.add(block, true, &entries(&nothing, block))?;
        }
        for (count, block) in others.into_iter().enumerate() {
            if count >= count_min && writer.length() >= budget {
                break;
            }
            writer.add(block, true, &entries(&nothing, block))?;
            whole.insert(block);
        }
        Ok(whole)
    }
}

/// `None` for a false certificate. One whose committee is not known yet may well be true.
fn verify(certificate: Certificate, founding: &Founding) -> io::Result<Option<Certified>> {
    let Header { world, epoch, .. } = certificate.header;
    if world == founding.id() && epoch > founding.committees.newest().epoch() {
        return Err(io::Error::other(format!("the hand-over to epoch {} is not known", epoch.0)));
    }
    Ok(certificate.verify(founding).ok())
}
