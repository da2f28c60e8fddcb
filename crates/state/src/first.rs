//! The first state. It is made at the founding, and again only if no peer has any state to download.

use crate::{
    Damaged, Disk, Note, Play, Rulebook, Storage, Store, Threads, World,
    checkpoint::Claim,
    entities::Entities,
    entity::{BLOCK_IDS, Entity},
    pages::Pages,
    upkeep::{self, Timers},
};
use hollowmere_game::Context;
use hollowmere_governance::{
    modules,
    upgrades::{UPGRADES_ID, record_with_next},
};
use hollowmere_protocol::{EntityId, FoundingRecord, Roots, Tick, page_hash};
use std::{
    io, slice,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

/// A thread writes its pages once it holds this many bytes.
const BYTES_AT_ONCE: usize = 1 << 20;

/// Says whether a first state has the corrected counting of votes.
#[derive(Clone, Copy, Debug)]
pub enum Origin {
    /// A world that is founded now, and so has it.
    New,
    /// A world as builds founded it that lacked the corrected counting.
    Older,
    /// Whichever of the two has the roots that a founding record names.
    Recorded(Roots),
}

/// Makes the first state and returns its roots. With a disk, which must hold no state yet, the
/// pages stream to it and [`Store::open`] will find tick 0 there. `progress` is told how many ids
/// are done, and of how many.
pub fn found<'a>(
    rulebook: impl Into<Rulebook<'a>>,
    (context, origin): (Context, Origin),
    disk: Option<Arc<dyn Disk>>,
    threads: &Threads,
    progress: impl Fn(u64, u64) + Sync,
) -> io::Result<Roots> {
    let play = &first_play(rulebook.into(), context)?;
    let Some(disk) = disk else {
        return Ok(generate(play, &Keep::Hashes, threads, progress)?.founded_as(origin).roots());
    };
    if disk.list()?.iter().any(|(name, _)| crate::checkpoint::file_number(name).is_some()) {
        return Err(io::Error::new(
            io::ErrorKind::AlreadyExists,
            "the folder holds a state already",
        ));
    }
    let store = Store::load(disk, threads)?;
    let world = generate(play, &Keep::On(&store), threads, progress)?.founded_as(origin);
    store.save(crate::Pace::Fast, &world.entities, Claim::FirstState)?;
    Ok(world.roots())
}

impl World {
    /// The first state of an [older](Origin::Older) world with every page in memory, for small worlds.
    pub fn first<'a>(
        rulebook: impl Into<Rulebook<'a>>,
        context: Context,
        threads: &Threads,
    ) -> Self {
        let play = first_play(rulebook.into(), context).expect("the rules are at hand");
        generate(&play, &Keep::InMemory, threads, |_, _| ()).expect("no disk is involved")
    }

    /// Completes the first state of an older world to that of `origin`.
    pub fn founded_as(self, origin: Origin) -> Self {
        match origin {
            // One that is founded on a module has its upgrades already.
            _ if self.record(UPGRADES_ID).is_some() => self,
            Origin::Older => self,
            Origin::Recorded(roots) if roots == self.roots() => self,
            Origin::New | Origin::Recorded(_) => {
                self.with_record(UPGRADES_ID, record_with_next(None, Tick(0)))
            }
        }
    }
}

impl Store {
    /// The first state, with its pages in this store. It is in no checkpoint yet.
    pub fn first_world<'a>(
        &self,
        rulebook: impl Into<Rulebook<'a>>,
        founding: &FoundingRecord,
        threads: &Threads,
    ) -> io::Result<World> {
        let play = &first_play(rulebook.into(), founding.first_context())?;
        let world = self.write(|| generate(play, &Keep::On(self), threads, |_, _| ()))?;
        Ok(world.founded_as(Origin::Recorded(founding.first_state)))
    }
}

/// The rules that make the first state, and their module if they have one.
type First<'a> = (Play<'a>, Option<&'a [u8]>);

fn first_play<'a>(rulebook: Rulebook<'a>, context: Context<'a>) -> io::Result<First<'a>> {
    let missing =
        || io::Error::other(format!("version {} of the rules cannot be had", context.version));
    let rules = rulebook.founding_rules(context.version).ok_or_else(missing)?;
    Ok((Play::outside_ticks(rules, context), rulebook.loader().founding_module()))
}

enum Keep<'a> {
    Hashes,
    InMemory,
    On(&'a Store),
}

fn generate(
    (play, module): &First,
    keep: &Keep,
    threads: &Threads,
    progress: impl Fn(u64, u64) + Sync,
) -> io::Result<World> {
    let (world, done) = (play.context.world, AtomicU64::new(0));
    let ranges = world.first_ids();
    let blocks = ranges.iter().flat_map(|ids| ids.start / BLOCK_IDS..ids.end.div_ceil(BLOCK_IDS));
    let mut blocks = Vec::from_iter(blocks);
    blocks.dedup();
    let (entities, results) = Entities::from_blocks(&blocks, threads, |block| {
        let ids = block * BLOCK_IDS..(block + 1) * BLOCK_IDS;
        let ids = Vec::from_iter(ids.filter(|id| ranges.iter().any(|ids| ids.contains(id))));
        let mut notes = Vec::new();
        let lones = ids.iter().map(|&id| {
            let mut lone = Lone::vacant(id);
            play.first(&mut Few { lones: slice::from_mut(&mut lone), notes: &mut notes }, id);
            lone
        });
        let (count, made) = (ids.len() as u64, keep.each(lones));
        progress(done.fetch_add(count, Ordering::Relaxed) + count, world.entities.into());
        made.map_or_else(|error| (Vec::new(), Err(error)), |entities| (entities, Ok(notes)))
    });
    let notes = results.into_iter().collect::<io::Result<Vec<_>>>()?.concat();
    if let Some(fault) = notes.iter().find_map(Note::fault) {
        tracing::warn!("a bug in the game's rules: {fault}");
    }

    let mut lones = Vec::from_iter(upkeep::IDS.map(Lone::vacant));
    let storage = &mut Few { lones: &mut lones, notes: &mut Vec::new() };
    let mut timers = Timers::open(storage);
    timers
        .insert_all(storage, notes.iter().filter_map(Note::timer).collect())
        .expect("it is memory");
    timers.save(storage);
    lones.retain(|lone| !lone.record.is_empty() || !lone.pages.is_empty());
    let shelved = module.iter().flat_map(|wasm| modules::founding_records(wasm));
    lones.extend(shelved.map(|(id, record)| Lone { record, ..Lone::vacant(id) }));
    let entities = entities.with(keep.each(lones.into_iter())?, threads);
    Ok(World::default().with_entities(entities, Tick(0), threads).0)
}

impl Keep<'_> {
    fn each(
        &self,
        lones: impl ExactSizeIterator<Item = Lone>,
    ) -> io::Result<Vec<(EntityId, Entity)>> {
        let (mut entities, count) = (Vec::new(), lones.len());
        let (mut unwritten, mut unwritten_bytes) = (Vec::new(), 0);
        for Lone { id, record, pages } in lones {
            unwritten_bytes += pages.iter().map(Vec::len).sum::<usize>();
            let pages = match self {
                Keep::Hashes => Pages::missing(pages.iter().map(|page| page_hash(page)).collect()),
                _ => Pages::in_memory(pages),
            };
            unwritten.push(pages.clone());
            entities.push((id, Entity { record: record.into(), pages }));
            if unwritten_bytes >= BYTES_AT_ONCE || entities.len() == count {
                if let Keep::On(store) = self {
                    store.pages.settle(&unwritten)?;
                }
                unwritten.clear();
                unwritten_bytes = 0;
            }
        }
        Ok(entities)
    }
}

struct Lone {
    id: EntityId,
    record: Vec<u8>,
    pages: Vec<Vec<u8>>,
}

impl Lone {
    fn vacant(id: EntityId) -> Self {
        Self { id, record: Vec::new(), pages: Vec::new() }
    }
}

/// A state of a few entities. Writes to any other are dropped.
struct Few<'a> {
    lones: &'a mut [Lone],
    notes: &'a mut Vec<Note>,
}

impl Few<'_> {
    fn get_mut(&mut self, id: EntityId) -> Option<&mut Lone> {
        self.lones.iter_mut().find(|lone| lone.id == id)
    }
}

impl Storage for Few<'_> {
    fn record(&self, id: EntityId) -> Option<&[u8]> {
        Some(&self.lones.iter().find(|lone| lone.id == id && !lone.record.is_empty())?.record)
    }

    fn set_record(&mut self, id: EntityId, record: Vec<u8>) {
        if let Some(lone) = self.get_mut(id) {
            lone.record = record;
        }
    }

    fn page_count(&mut self, id: EntityId) -> u32 {
        self.get_mut(id).map_or(0, |lone| lone.pages.len() as u32)
    }

    fn page(&mut self, id: EntityId, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        Ok(self.get_mut(id).and_then(|lone| lone.pages.get(number as usize).cloned()))
    }

    fn set_page(&mut self, id: EntityId, number: u32, page: Vec<u8>) {
        let Some(Lone { pages, .. }) = self.get_mut(id) else { return };
        match pages.get_mut(number as usize) {
            Some(old) => *old = page,
            None => pages.push(page),
        }
    }

    fn note(&mut self, note: Note) {
        self.notes.push(note);
    }
}
