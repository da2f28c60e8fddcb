//! A world on disk: checkpoints in the background, and whatever can be read back at a start.
//!
//! A checkpoint writes new pages to free slots, syncs them, and then commits one file that names
//! them. Nothing that the checkpoint before it needs is touched until then, so power may fail
//! between any two writes. After any error the store refuses all writes: what a failed sync left
//! behind is unknown, and opening it again is the one way back.

use crate::{
    Budget, Certificates, Disk, NewPages, Pace, PageName, Snapshot, Threads, World, aside,
    cache::BATCH,
    certificates::verify,
    checkpoint::{self, Claim, UNFINISHED, Writer},
    entities::{Contents, Entities},
    entity::{BLOCK_IDS, BLOCK_LEVEL},
    frame,
    load::load,
    pace::Pacer,
    pages::{PAGE_FILE, PageFile, Pages, is_bad_sector},
};
use hollowmere_protocol::{Certified, Founding, Header, Tick, page_hash};
use parking_lot::{Mutex, MutexGuard, RwLock};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

/// Each checkpoint rewrites at least this share of the whole frames' bytes, so about as many files are kept.
const FILES_KEPT: u64 = 64;
/// Pages moved to disk at a time, so that a download or a repair waits for no more than these.
const PAGES_AT_ONCE: usize = 128;
/// What the pace counts for a page, since a disk writes whole blocks.
const PAGE_COST_BYTES: usize = 4 << 10;

pub struct Store {
    pub(crate) pages: Arc<PageFile>,
    saved: Mutex<Saved>,
    budget: Budget,
    rewrite: Mutex<Rewrite>,
    /// Held by every writer, so that `close` can wait for them.
    writing: RwLock<()>,
    closed: AtomicBool,
    /// Whether placing pages has failed. The lock keeps a spill and a checkpoint from placing one page twice.
    placing: Mutex<bool>,
    read_error: Option<String>,
}

/// What the next checkpoint must do although no comparison of worlds shows why.
#[derive(Default)]
struct Rewrite {
    /// It writes these whole.
    blocks: BTreeSet<u32>,
    /// It frees these slots, which mended pages of those blocks have left.
    vacated: Vec<Pages>,
}

/// The last checkpoint.
pub(crate) struct Saved {
    /// Holding them keeps their slots from being used again.
    pub contents: Contents,
    /// Likewise for the slots that it names and that their pages have left since.
    pub vacated: Vec<Pages>,
    /// `None` unless the checkpoint is a whole, certified state.
    pub tick: Option<Tick>,
    /// Its header, if [`Store::keep`] was called for it.
    pub kept: Option<Header>,
    /// Their numbers and lengths.
    pub files: BTreeMap<u64, u64>,
    /// For each block, the file with its newest whole frame, and that frame's length.
    pub whole_in: BTreeMap<u32, (u64, u32)>,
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
        Self::open_within(Budget::of(founding), disk, founding, threads)
    }

    /// The same with another budget than the world's.
    pub fn open_within(
        budget: Budget,
        disk: Arc<dyn Disk>,
        founding: &Founding,
        threads: &Threads,
    ) -> io::Result<(Self, Opened)> {
        let (mut store, claim, entities) = Self::load_within(budget, disk, threads)?;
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
        let found = Certificates::on(disk, founding);
        match found.unknown {
            Some(error) if found.is_unread => Err(io::Error::other(error)),
            _ => Ok(found.in_place.map(|it| it.header).filter(|it| it.tick > Tick(0))),
        }
    }

    /// For a store in which no tick is played.
    pub(crate) fn load(disk: Arc<dyn Disk>, threads: &Threads) -> io::Result<Self> {
        Ok(Self::load_within(Budget::for_work(0), disk, threads)?.0)
    }

    fn load_within(
        budget: Budget,
        disk: Arc<dyn Disk>,
        threads: &Threads,
    ) -> io::Result<(Self, Claim, Entities)> {
        let pages = PageFile::new(disk, budget.patch_bytes);
        let loaded = load(&pages, threads)?;
        let store = Self {
            pages,
            saved: Mutex::new(loaded.saved),
            budget,
            rewrite: Mutex::new(Rewrite { blocks: loaded.damaged_blocks, vacated: Vec::new() }),
            writing: RwLock::default(),
            closed: false.into(),
            placing: false.into(),
            read_error: loaded.read_error,
        };
        Ok((store, loaded.claim, loaded.entities))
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
            let mut pacer = self.pacer(PAGE_FILE, Pace::Gentle);
            self.in_batches(pages.homeless(), |batch| self.settle(&mut pacer, batch))?;
            self.in_turn(|| pacer.sync())
        })
    }

    /// Waits for writes in progress and refuses later ones. Then the disk may be opened again.
    pub fn close(&self) {
        self.closed.store(true, Ordering::Relaxed);
        drop(self.writing.write());
    }

    pub fn budget(&self) -> Budget {
        self.budget
    }

    /// The bytes of the page file up to its last page in use.
    pub fn page_file_bytes(&self) -> u64 {
        self.pages.end()
    }

    pub(crate) fn holds_certified(&self) -> bool {
        self.saved.lock().tick.is_some()
    }

    /// Writes those of the copies that are pages of `world`, and returns their names.
    pub fn mend(&self, world: &World, copies: &[(PageName, &[u8])]) -> io::Result<Vec<PageName>> {
        let true_copies = copies.iter().filter(|(name, bytes)| page_hash(bytes) == name.hash);
        let pages =
            true_copies.filter_map(|&(name, bytes)| Some((name, world.pages_with(&name)?, bytes)));
        let pages: Vec<_> = pages.collect();
        let names = pages.iter().map(|page| page.0).collect();
        self.write(|| self.in_turn(|| self.fill(pages))).map(|()| names)
    }

    /// Writes pages that were missing or damaged, within a [`Self::write`]. The bytes must match the hashes.
    pub(crate) fn fill(&self, mut pages: Vec<(PageName, Pages, &[u8])>) -> io::Result<()> {
        pages.sort_by_key(|(name, ..)| (name.entity, name.number));
        pages.dedup_by_key(|(name, ..)| *name);
        let (mut homeless, mut vacated) = (Vec::new(), Vec::new());
        for (name, pages, bytes) in &pages {
            let slot = pages.whole_in(&self.pages, name.number);
            let slot = slot.filter(|at| at.length() == bytes.len());
            match slot.map(|at| self.pages.disk.write(PAGE_FILE, at.offset(), bytes)) {
                Some(Ok(())) => {}
                Some(Err(error)) if !is_bad_sector(&error) => return Err(error),
                _ => homeless.push(((pages, name.number), *bytes)),
            }
        }
        let placed = self.pages.place(&homeless, &mut vacated);
        let mut rewrite = self.rewrite.lock();
        rewrite.blocks.extend(pages.iter().map(|(name, ..)| name.entity / BLOCK_IDS));
        rewrite.vacated.extend(vacated);
        placed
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
            let number = checkpoint::next_number(saved.files.keys().next_back().copied(), &claim);
            let rewrite = std::mem::take(&mut *self.rewrite.lock());
            saved.vacated.extend(rewrite.vacated);
            let mut pacer = self.pacer(PAGE_FILE, pace);
            self.place_new_pages(&mut pacer, &saved.contents, entities)?;
            let mut writer = Writer::new(self.pacer(UNFINISHED, pace));
            let whole =
                self.write_frames((&mut writer, &mut pacer), saved, entities, rewrite.blocks)?;
            self.pages.pad()?;
            // Only now, since a page may have been filled while the frames were written.
            self.in_turn(|| self.pages.disk.sync(PAGE_FILE))?;
            let length = writer.commit(number, claim.clone())?;

            saved.contents = Contents::of(entities);
            saved.vacated.clear();
            saved.tick = claim.tick();
            saved.kept = None;
            saved.files.insert(number, length);
            saved
                .whole_in
                .extend(whole.into_iter().map(|(block, length)| (block, (number, length))));
            let oldest_needed = saved.whole_in.values().map(|it| it.0).min().unwrap_or(number);
            while let Some(&oldest) =
                saved.files.keys().next().filter(|&&first| first < oldest_needed)
            {
                self.pages.disk.remove(&checkpoint::file_name(oldest))?;
                saved.files.remove(&oldest);
            }
            Ok(())
        })
    }

    fn pacer(&self, name: &'static str, pace: Pace) -> Pacer<'_> {
        Pacer::new(&*self.pages.disk, name, pace, self.budget)
    }

    fn place_new_pages(&self, pacer: &mut Pacer, old: &Contents, new: &Entities) -> io::Result<()> {
        self.in_batches(old.new_pages_in(new).into_iter(), |batch| {
            self.settle(pacer, batch).map(|()| pacer.rest_if_due())
        })
    }

    /// Gives `write` those of the lists that have pages which are not on the disk yet.
    fn in_batches(
        &self,
        lists: impl Iterator<Item = Pages>,
        mut write: impl FnMut(&[Pages]) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut batch, mut page_count) = (Vec::new(), 0);
        let mut lists = lists.peekable();
        while lists.peek().is_some() {
            let few = Vec::from_iter(lists.by_ref().take(BATCH));
            Pages::prefetch_each(few.iter());
            for pages in few {
                let count = self.pages.homeless(&pages).len();
                batch.extend((count > 0).then_some(pages));
                page_count += count;
                if page_count >= PAGES_AT_ONCE {
                    write(&std::mem::take(&mut batch))?;
                    page_count = 0;
                }
            }
        }
        write(&batch)
    }

    fn settle(&self, pacer: &mut Pacer, lists: &[Pages]) -> io::Result<()> {
        self.in_turn(|| pacer.sync_if_due(self.pages.settle(lists)? * PAGE_COST_BYTES))
    }

    /// Writes a block's idle patched pages whole, if patches take much memory. The checkpoint must
    /// then write the block whole.
    fn retire_patches(
        &self,
        pacer: &mut Pacer,
        (entities, block): (&Entities, u32),
        vacated: &mut Vec<Pages>,
    ) -> io::Result<()> {
        if !self.pages.has_many_patches() {
            return Ok(());
        }
        let (mut lists, mut idle) = (Vec::new(), Vec::new());
        entities.each(BLOCK_LEVEL, block, |_, entity| lists.push(entity.pages.clone()));
        for pages in &lists {
            idle.extend(pages.idle_patches().into_iter().map(|number| (pages, number)));
        }
        // The old slots stay taken until the checkpoint ends, so the file may grow by as much.
        let count_max = (self.pages.end() / 64).div_ceil(PAGE_COST_BYTES as u64) as usize;
        idle.truncate(count_max.saturating_sub(vacated.len()));
        for batch in idle.chunks(PAGES_AT_ONCE).take_while(|_| self.pages.has_many_patches()) {
            self.in_turn(|| {
                self.pages.rewrite(batch, vacated)?;
                pacer.sync_if_due(batch.len() * PAGE_COST_BYTES)
            })?;
            pacer.rest_if_due();
        }
        Ok(())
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
    /// near twice the records' size. While they are small beside the pages, half as many bytes will do,
    /// and they grow to three times that size. Returns the lengths of the whole frames.
    fn write_frames(
        &self,
        (writer, pacer): (&mut Writer, &mut Pacer),
        saved: &mut Saved,
        entities: &Entities,
        mut whole: BTreeSet<u32>,
    ) -> io::Result<BTreeMap<u32, u32>> {
        let nothing = Contents::default();
        let frame = |old, block| frame::encode(old, entities, block, &self.pages);
        let mut add_whole = |writer: &mut Writer, block| {
            self.retire_patches(pacer, (entities, block), &mut saved.vacated)?;
            writer.add(block, true, &frame(&nothing, block))
        };
        let blocks = entities.occupied(BLOCK_LEVEL).into_iter();
        whole.extend(blocks.filter(|block| !saved.whole_in.contains_key(block)));

        let mut others: Vec<_> = saved.whole_in.keys().copied().collect();
        others.retain(|block| !whole.contains(block));
        for &block in &others {
            let changes = frame(&saved.contents, block);
            if !changes.is_empty() {
                writer.add(block, false, &changes)?;
            }
        }
        let are_small = saved.files.values().sum::<u64>() < self.pages.end() / 8;
        let budget = writer.length() + writer.length() / if are_small { 2 } else { 1 };
        others.sort_by_key(|block| saved.whole_in[block].0);
        let mut due = saved.whole_in.values().map(|it| u64::from(it.1)).sum::<u64>() / FILES_KEPT;
        let mut lengths = BTreeMap::new();
        for block in whole {
            lengths.insert(block, add_whole(writer, block)?);
        }
        for block in others {
            if due == 0 && writer.length() >= budget {
                break;
            }
            due = due.saturating_sub(saved.whole_in[&block].1.into());
            lengths.insert(block, add_whole(writer, block)?);
        }
        Ok(lengths)
    }
}
