//! The first state. It is made at the founding, and again only if no peer has any state to download.

use crate::{
    Damaged, Disk, Play, Storage, Store, Threads, World,
    checkpoint::Claim,
    entities::Entities,
    entity::{BLOCK_IDS, Entity},
    pages::Pages,
};
use hollowmere_game::{Context, Game};
use hollowmere_protocol::{EntityId, Roots, Tick, page_hash};
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

/// A thread writes its pages once it holds this many bytes.
const BYTES_AT_ONCE: usize = 1 << 20;

/// Makes the first state and returns its roots. With a disk, which must hold no state yet, the
/// pages stream to it and [`Store::open`] will find tick 0 there. `progress` is told how many ids
/// are done, and of how many.
pub fn found(
    game: &dyn Game,
    context: Context,
    disk: Option<Arc<dyn Disk>>,
    threads: &Threads,
    progress: impl Fn(u64, u64) + Sync,
) -> io::Result<Roots> {
    let play = &Play { game, context };
    let Some(disk) = disk else {
        return Ok(generate(play, &Keep::Hashes, threads, progress)?.roots());
    };
    if disk.list()?.iter().any(|(name, _)| crate::checkpoint::file_number(name).is_some()) {
        return Err(io::Error::new(
            io::ErrorKind::AlreadyExists,
            "the folder holds a state already",
        ));
    }
    let store = Store::load(disk, threads)?.0;
    let world = generate(play, &Keep::On(&store), threads, progress)?;
    store.save(crate::Pace::Fast, &world.entities, Claim::FirstState)?;
    Ok(world.roots())
}

impl World {
    /// The first state with every page in memory, for small worlds.
    pub fn first(game: &dyn Game, context: Context, threads: &Threads) -> Self {
        generate(&Play { game, context }, &Keep::InMemory, threads, |_, _| ())
            .expect("no disk is involved")
    }
}

impl Store {
    /// The first state, with its pages in this store. It is in no checkpoint yet.
    pub fn first_world(
        &self,
        game: &dyn Game,
        context: Context,
        threads: &Threads,
    ) -> io::Result<World> {
        self.write(|| generate(&Play { game, context }, &Keep::On(self), threads, |_, _| ()))
    }
}

enum Keep<'a> {
    Hashes,
    InMemory,
    On(&'a Store),
}

fn generate(
    play: &Play,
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
        let (count, made) = (ids.len() as u64, generate_block(play, &ids, keep));
        progress(done.fetch_add(count, Ordering::Relaxed) + count, world.entities.into());
        made.map_or_else(|error| (Vec::new(), Err(error)), |entities| (entities, Ok(())))
    });
    results.into_iter().collect::<io::Result<()>>()?;
    Ok(World::default().with_entities(entities, Tick(0), threads).0)
}

fn generate_block(
    play: &Play,
    ids: &[EntityId],
    keep: &Keep,
) -> io::Result<Vec<(EntityId, Entity)>> {
    let mut entities = Vec::new();
    let (mut unwritten, mut unwritten_bytes) = (Vec::new(), 0);
    for &id in ids {
        let mut lone = Lone { id, record: Vec::new(), pages: Vec::new() };
        play.first(&mut lone, id);
        unwritten_bytes += lone.pages.iter().map(Vec::len).sum::<usize>();
        let pages = match keep {
            Keep::Hashes => Pages::missing(lone.pages.iter().map(|page| page_hash(page)).collect()),
            _ => Pages::in_memory(lone.pages),
        };
        unwritten.push(pages.clone());
        entities.push((id, Entity { record: lone.record.into(), pages }));
        if unwritten_bytes >= BYTES_AT_ONCE || ids.last() == Some(&id) {
            if let Keep::On(store) = keep {
                store.pages.settle(&unwritten)?;
            }
            unwritten.clear();
            unwritten_bytes = 0;
        }
    }
    Ok(entities)
}

/// A state of one entity. Writes to any other are dropped.
struct Lone {
    id: EntityId,
    record: Vec<u8>,
    pages: Vec<Vec<u8>>,
}

impl Storage for Lone {
    fn record(&self, id: EntityId) -> Option<&[u8]> {
        (id == self.id && !self.record.is_empty()).then_some(&self.record)
    }

    fn set_record(&mut self, id: EntityId, record: Vec<u8>) {
        if id == self.id {
            self.record = record;
        }
    }

    fn page_count(&mut self, id: EntityId) -> u32 {
        if id == self.id { self.pages.len() as u32 } else { 0 }
    }

    fn page(&mut self, id: EntityId, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        Ok(self.pages.get(number as usize).filter(|_| id == self.id).cloned())
    }

    fn set_page(&mut self, id: EntityId, number: u32, page: Vec<u8>) {
        match self.pages.get_mut(number as usize) {
            _ if id != self.id => {}
            Some(old) => *old = page,
            None => self.pages.push(page),
        }
    }
}
