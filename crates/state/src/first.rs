//! The first state. It is made at the founding, and again only if no peer has any state to download.

use crate::{
    Disk, Play, Store, Threads, World,
    checkpoint::Claim,
    draft::Edit,
    entity::{BLOCK_IDS, Entities, Entity},
    pages::Pages,
    tree::Leaf,
    turns::Alone,
};
use hollowmere_game::{Context, Game};
use hollowmere_protocol::{ENTITY_DEPTH, EntityId, Roots, Tick, page_hash};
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
    let mut stretches = Vec::new();
    for ids in world.first_ids() {
        let firsts = ids.clone().step_by(BLOCK_IDS as usize);
        stretches.extend(firsts.map(|first| first..ids.end.min(first + BLOCK_IDS)));
    }
    let blocks = threads.map(stretches, |ids| {
        let count = ids.len() as u64;
        let leaves = generate_block(play, ids, keep);
        progress(done.fetch_add(count, Ordering::Relaxed) + count, world.entities.into());
        leaves
    });
    let blocks = blocks.into_iter().collect::<io::Result<Vec<_>>>()?;
    let entities =
        Entities::empty(ENTITY_DEPTH).with(blocks.into_iter().flatten().collect(), threads);
    Ok(World::default().with_entities(entities, Tick(0), threads).0)
}

fn generate_block(
    play: &Play,
    ids: std::ops::Range<EntityId>,
    keep: &Keep,
) -> io::Result<Vec<Leaf<Entity>>> {
    let mut leaves = Vec::new();
    let (mut unwritten, mut unwritten_bytes) = (Vec::new(), 0);
    for id in ids.clone() {
        let mut alone = Alone::new([Some(Edit::new(id, Entity::or_vacant(None))), None]);
        play.first(&mut alone, id);
        if let [Some(edit), _] = alone.edits {
            let (record, pages) = edit.into_written();
            let pages = match keep {
                Keep::Hashes => Pages::missing(pages.map(|bytes| page_hash(&bytes)).collect()),
                _ => Pages::in_memory(pages.inspect(|it| unwritten_bytes += it.len()).collect()),
            };
            unwritten.push(pages.clone());
            leaves.push(Entity { record: record.into(), pages }.into_leaf(id));
        }
        if unwritten_bytes >= BYTES_AT_ONCE || id + 1 == ids.end {
            if let Keep::On(store) = keep {
                store.pages.settle(&unwritten)?;
            }
            unwritten.clear();
            unwritten_bytes = 0;
        }
    }
    Ok(leaves)
}
