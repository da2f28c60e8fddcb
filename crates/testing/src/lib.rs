//! Worlds and players without a network, for tests, benchmarks and the lab. [`TestWorld`] runs any game.
//! The rest play the game that ships, which the engine's own crates may not know. No witness or client uses any of this.

mod committee;
mod disk;
mod fickle;
mod looping;
mod memory;
mod mob;
#[cfg(feature = "net")]
pub mod net;
pub mod path;
mod plain;
pub mod replica;
mod town;

pub use committee::TestCommittee;
pub use disk::MemoryDisk;
pub use fickle::{Draw, Fickle};
pub use hollowmere_solo::TestWorld;
pub use looping::Looping;
pub use memory::{MemoryStorage, apply_alone};
pub use mob::{Deed, Mob};
pub use plain::plain_scene_hash;
pub use town::{Load, Random, Town, Traffic};

use hollowmere_game::Context;
use hollowmere_protocol::{Area, EntityId, Roots, Tick, WorldParams, for_each_sight};
use hollowmere_rules::Hollowmere;
use hollowmere_state::{Disk, Executed, Play, Threads, World};
use std::{io, sync::Arc};

/// The first state, in memory.
pub fn first_world(params: &WorldParams) -> World {
    World::first(&Hollowmere, Context::new(params), &Threads::ONE)
}

/// The first state's roots. With a disk, the state is left on it.
pub fn found(
    params: &WorldParams,
    disk: Option<Arc<dyn Disk>>,
    threads: &Threads,
) -> io::Result<Roots> {
    let first = (Context::new(params), hollowmere_state::Origin::Older);
    hollowmere_state::found(&Hollowmere, first, disk, threads, |_, _| ())
}

/// One tick of the game, to be played action by action.
pub fn play(params: &WorldParams, version: u32, tick: u64) -> Play<'_> {
    Play::new(&Hollowmere, Context { version, tick, ..Context::new(params) })
}

/// What is seen of a record at the tick `now`: each part's area, number and bytes.
pub fn sights(record: &[u8], now: Tick) -> Vec<(Area, u8, Vec<u8>)> {
    let mut sights = Vec::new();
    for_each_sight(record, now, |area, part, sight| sights.push((area, part, sight.to_vec())));
    sights
}

/// `record` with another entity in it, and the same account.
pub fn rewritten(record: &[u8], new: &hollowmere_rules::Record) -> Vec<u8> {
    let (_, account) = hollowmere_game::Entity::split_record(record).expect("it is a record");
    [&new.with_entity(|entity| entity.begin_record(0))[..], account].concat()
}

/// What the tick would have given, had it left `record` in entity `id`.
pub fn falsified(
    mut executed: Executed,
    parent: &World,
    id: EntityId,
    record: Vec<u8>,
) -> Executed {
    executed.world = executed.world.with_record(id, record);
    executed.deltas = executed.world.deltas_since(parent);
    let roots = executed.world.roots();
    executed.header.entities = roots.entities;
    executed.header.scenes = roots.scenes;
    if let Err(at) = executed.changed.binary_search(&id) {
        executed.changed.insert(at, id);
    }
    executed
}
