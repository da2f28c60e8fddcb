//! A whole state as plain entities, for the archive. This form holds only what the entities' hashes cover,
//! so it outlasts any change to checkpoints or to the page file. `docs/reference/archive-format.md` has the bytes.

use crate::{
    Damaged, Disk, PageName, Snapshot, Store, Threads, World,
    entities::Entities,
    entity::{BLOCK_IDS, BLOCK_LEVEL, Entity},
    pages::{Pages, read_each},
};
use hollowmere_protocol::{Certified, ENTITY_DEPTH, EntityId, decode, encode};
use std::{io, sync::Arc};

/// An id, its record and its pages.
type Plain = (EntityId, Vec<u8>, Vec<Vec<u8>>);

/// A part ends at about this size, if a page counts as `PAGE_BYTES`.
const PART_BYTES: usize = 8 << 20;
const PAGE_BYTES: usize = 4 << 10;
/// No record or page of a true state comes near this.
const ITEM_BYTES_MAX: usize = 512 << 10;

impl World {
    /// The encoded entities from the id `from` on, as many as make a part, and the id to go on from if
    /// any are left. Blocks on the disk.
    pub fn export_part(&self, from: EntityId) -> Result<(Vec<u8>, Option<EntityId>), Damaged> {
        let blocks = self.entities.occupied(BLOCK_LEVEL).into_iter();
        let ids = blocks.flat_map(|block| from.max(block * BLOCK_IDS)..(block + 1) * BLOCK_IDS);
        let mut entities = ids.filter_map(|id| {
            self.entities.read(id, |it| (!it.is_vacant()).then(|| (id, it.to_owned())))
        });
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes < PART_BYTES
            && let Some((id, entity)) = entities.next()
        {
            bytes += entity.record.len() + PAGE_BYTES * entity.pages.len();
            taken.push((id, entity));
        }
        let wanted = taken
            .iter()
            .flat_map(|(_, it)| (0..it.pages.len() as u32).map(|number| (&it.pages, number)));
        let mut read = read_each(&Vec::from_iter(wanted)).into_iter();
        let mut part = Vec::<Plain>::new();
        for (id, Entity { record, pages }) in taken {
            let page = |(number, hash)| {
                read.next().flatten().ok_or(Damaged(PageName { entity: id, number, hash }))
            };
            let pages = (0..).zip(pages.hashes()).map(page).collect::<Result<_, _>>()?;
            part.push((id, record.into(), pages));
        }
        Ok((encode(&part), entities.next().map(|(id, _)| id)))
    }
}

/// Builds a state from exported parts, which may be anybody's, on a disk that holds none yet. Only if it
/// is the certified one does this succeed, and [`Store::open`] find it there.
pub fn import(
    parts: impl IntoIterator<Item = io::Result<impl AsRef<[u8]>>>,
    certified: &Certified,
    disk: Arc<dyn Disk>,
    threads: &Threads,
) -> io::Result<()> {
    let invalid = |what: &str| io::Error::new(io::ErrorKind::InvalidData, what);
    let (store, mut import) = (Store::load(disk, threads)?, Import::default());
    for part in parts {
        import = import
            .with(part?.as_ref(), &store, threads)?
            .ok_or_else(|| invalid("a part is damaged"))?;
    }
    let snapshot = import.finish(certified, threads);
    let snapshot = snapshot.ok_or_else(|| invalid("its entities are not the certified ones"))?;
    store.checkpoint(snapshot.world(), certified)
}

/// The parts of a state that have been read so far.
#[derive(Default)]
pub struct Import {
    entities: Entities,
    next_id: EntityId,
}

impl Import {
    /// Writes the next part's pages to the store. `None` if the part is damaged.
    pub fn with(self, part: &[u8], store: &Store, threads: &Threads) -> io::Result<Option<Self>> {
        let Self { entities, mut next_id } = self;
        let part = decode::<Vec<Plain>>(part).ok().filter(|part| {
            part.iter().all(|(id, record, pages)| {
                let free_ids =
                    std::mem::replace(&mut next_id, id.saturating_add(1))..1 << (2 * ENTITY_DEPTH);
                free_ids.contains(id)
                    && pages.iter().chain([record]).all(|it| it.len() <= ITEM_BYTES_MAX)
            })
        });
        let entity = |(id, record, pages): Plain| {
            (id, Entity { record: record.into(), pages: Pages::in_memory(pages) })
        };
        let Some(part) = part else { return Ok(None) };
        let part = Vec::from_iter(part.into_iter().map(entity));
        let pages = Vec::from_iter(part.iter().map(|(_, it)| it.pages.clone()));
        store.write(|| store.pages.settle(&pages))?;
        Ok(Some(Self { entities: entities.with(part, threads), next_id }))
    }

    /// `None` unless this is the certified state. It is in no checkpoint yet.
    pub fn finish(self, certified: &Certified, threads: &Threads) -> Option<Snapshot> {
        // Scenes are derived only from records that a quorum has signed.
        let world = (self.entities.root() == certified.header.entities)
            .then(|| World::default().with_entities(self.entities, certified.tick(), threads).0)?;
        Snapshot::new(world, certified.clone()).ok()
    }
}
