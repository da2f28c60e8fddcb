//! The first state. It is made once, at the founding; a witness that lacks it later downloads.

use crate::{
    Disk, Store, Threads, World,
    checkpoint::Claim,
    entity::{BLOCK_IDS, Entities, Entity, Pages},
    page::Page,
    rules_params,
    tree::Leaf,
};
use hollowmere_protocol::{
    ENTITY_DEPTH, EntityId, Roots, Tick, WorldParams, keys::SecretKey, page_hash,
};
use hollowmere_rules as rules;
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
    params: &WorldParams,
    disk: Option<Arc<dyn Disk>>,
    threads: &Threads,
    progress: impl Fn(u64, u64) + Sync,
) -> io::Result<Roots> {
    let Some(disk) = disk else {
        return Ok(generate(params, &Keep::Hashes, threads, progress)?.roots());
    };
    if disk.list()?.iter().any(|(name, _)| crate::checkpoint::file_number(name).is_some()) {
        return Err(io::Error::new(
            io::ErrorKind::AlreadyExists,
            "the folder holds a state already",
        ));
    }
    let store = Store::load(disk, threads)?.0;
    let world = generate(params, &Keep::On(&store), threads, progress)?;
    store.save(crate::Pace::Fast, &world.entities, Claim::FirstState)?;
    Ok(world.roots())
}

impl World {
    /// The first state with every page in memory, for small worlds.
    pub fn first(params: &WorldParams, threads: &Threads) -> Self {
        generate(params, &Keep::InMemory, threads, |_, _| ()).expect("no disk is involved")
    }
}

enum Keep<'a> {
    Hashes,
    InMemory,
    On(&'a Store),
}

fn generate(
    params: &WorldParams,
    keep: &Keep,
    threads: &Threads,
    progress: impl Fn(u64, u64) + Sync,
) -> io::Result<World> {
    let params = rules_params(params);
    let (id_count, done) = (params.id_count(), AtomicU64::new(0));
    let blocks = threads.map((0..id_count).step_by(BLOCK_IDS as usize).collect(), |first| {
        let ids = first..id_count.min(first + BLOCK_IDS);
        let count = ids.len() as u64;
        let leaves = generate_block(&params, ids, keep);
        progress(done.fetch_add(count, Ordering::Relaxed) + count, id_count.into());
        leaves
    });
    let blocks = blocks.into_iter().collect::<io::Result<Vec<_>>>()?;
    let entities =
        Entities::empty(ENTITY_DEPTH).with(blocks.into_iter().flatten().collect(), threads);
    Ok(World::default().with_entities(entities, Tick(0), threads).0)
}

fn generate_block(
    params: &rules::Params,
    ids: std::ops::Range<EntityId>,
    keep: &Keep,
) -> io::Result<Vec<Leaf<Entity>>> {
    let key = |citizen| SecretKey::of_founding_citizen(params.seed, citizen).public().0;
    let mut leaves = Vec::new();
    let (mut unwritten, mut unwritten_bytes) = (Vec::new(), 0);
    for id in ids.clone() {
        if let Some(first) = rules::first_entity(params, id, key) {
            let pages = (0..first.pages).map(|number| {
                let bytes = rules::first_page(params, id, number);
                if let Keep::InMemory = keep {
                    return Page::new(bytes);
                }
                let page = Page::missing(page_hash(&bytes));
                unwritten_bytes += bytes.len();
                unwritten.push((page.clone(), bytes));
                page
            });
            let pages = Pages::new(pages.collect());
            leaves.push(Entity { record: first.record.into(), pages }.into_leaf(id));
        }
        if unwritten_bytes >= BYTES_AT_ONCE || id + 1 == ids.end {
            if let Keep::On(store) = keep {
                let pages: Vec<_> =
                    unwritten.iter().map(|(page, bytes)| (&**page, &bytes[..])).collect();
                store.pages.place(&pages)?;
            }
            unwritten.clear();
            unwritten_bytes = 0;
        }
    }
    Ok(leaves)
}
