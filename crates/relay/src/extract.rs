//! Some entities of one tick: their rows and receipts, and all that proves those.
//!
//! An extract may build on one of the tick before, its *base*. Only what differs from that is sent then.
//!
//! Players choose how long their records are, and which entities they name. So rows get [`BYTES_PER_ID`] on average,
//! and the longest are left out until the rest fit. A relay fetches those behind its feed, and only their streams wait.

use crate::{
    sparse::{Nodes, Shape, Siblings},
    wire::{compress, decompress},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use hollowmere_protocol::{
    EntityId, Hash, Header, Receipt, Receipts, entity_leaves,
    merkle::{Path, Proof},
    receipts_leaf,
};
use hollowmere_state::World;

/// A usual citizen who acts takes about 450, and one who does not takes none.
const BYTES_PER_ID: usize = 512;
/// Room for some of the longest rows, however few ids there are.
const BYTES_MIN: usize = 256 << 10;
const HASH_BYTES: usize = size_of::<Hash>();

/// Nothing in it was taken without a check against the header.
pub struct Extract {
    shape: Shape,
    /// For each id, the hash of its pages and then its record.
    rows: Vec<Bytes>,
    entities: Nodes,
    /// `None` for a tick that the relay has loaded.
    receipts: Option<(Vec<Vec<Receipt>>, Nodes)>,
}

/// The tick before, as the witness has it.
pub struct Since<'a> {
    /// Of the base.
    pub ids: Vec<EntityId>,
    pub world: &'a World,
    /// The entities in which that world differs from the next.
    pub changed: &'a [EntityId],
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
struct Sent {
    has_base: bool,
    left_out: Vec<EntityId>,
    /// Of each row, or 0 if it is the base's.
    lengths: Vec<u32>,
    /// Each is xored with the base's, which leaves mostly zeros.
    rows: Bytes,
    entities: Siblings,
    receipts: Option<(Vec<Vec<Receipt>>, Siblings)>,
}

impl Extract {
    /// `ids` must rise strictly, and lie in the tree.
    pub fn write(
        (world, receipts): (&World, Option<&Receipts>),
        mut ids: Vec<EntityId>,
        since: Option<Since>,
    ) -> Bytes {
        let has = |ids: &[EntityId], id: EntityId| ids.binary_search(&id).is_ok();
        let base = |id| since.as_ref().filter(|since| has(&since.ids, id));
        let is_sent = |id| base(id).is_none_or(|since| has(since.changed, id));
        let own = |id| receipts.map_or(&[][..], |receipts| receipts.of(id));
        let weigh = |&id: &EntityId| {
            let receipts = borsh::object_length(own(id)).unwrap_or(usize::MAX / 2);
            (world.read_entity(id, |record, _| HASH_BYTES + record.len()) + receipts, id)
        };
        let weights = ids.iter().filter(|&&id| is_sent(id)).map(weigh).collect();
        let left_out = heaviest(weights, BYTES_MIN + BYTES_PER_ID * ids.len());
        ids.retain(|&id| !has(&left_out, id));

        let (mut lengths, mut rows) = (Vec::with_capacity(ids.len()), Vec::new());
        for &id in &ids {
            let start = rows.len();
            if is_sent(id) {
                world.read_entity(id, |record, pages| {
                    rows.extend_from_slice(&pages.0);
                    rows.extend_from_slice(record);
                });
                if let Some(since) = base(id) {
                    since.world.read_entity(id, |record, pages| {
                        xor(&mut rows[start..], &pages.0);
                        xor(&mut rows[start + HASH_BYTES..], record);
                    });
                }
            }
            lengths.push((rows.len() - start) as u32);
        }
        let lists = Vec::from_iter(ids.iter().map(|&id| own(id).to_vec()));
        let shape = Shape::new(ids);
        let since = since.map(|it| (Shape::new(it.ids), Shape::new(it.changed.to_vec())));
        let shapes = since.as_ref().map(|(base, changed)| (base, changed));
        compress(&Sent {
            has_base: since.is_some(),
            left_out,
            lengths,
            rows: rows.into(),
            entities: shape.write(shapes, |id, from| world.entity_path(id, from)),
            receipts: receipts.map(|it| (lists, shape.write(None, |id, _| it.path(id)))),
        })
    }

    /// `ids` and `base` are those that were asked with. `None` if the bytes do not fit the header.
    pub fn read(
        bytes: &[u8],
        (mut ids, has_receipts): (Vec<EntityId>, bool),
        base: Option<&Self>,
        header: &Header,
    ) -> Option<Self> {
        let Sent { has_base, left_out, lengths, rows: sent, entities, receipts } =
            decompress(bytes)?;
        ids.retain(|id| left_out.binary_search(id).is_err());
        if lengths.len() != ids.len() || receipts.is_some() != has_receipts {
            return None;
        }
        let (base, mut sent) = (base.filter(|_| has_base), &sent[..]);
        let rows = ids.iter().zip(lengths).map(|(&id, length)| {
            let old = base.and_then(|base| Some(&base.rows[base.shape.place_of(id)?]));
            if length == 0 {
                return old.cloned();
            }
            // A row of its own, since it may outlive its neighbours for hours.
            let mut row = sent.split_off(..length as usize)?.to_vec();
            xor(&mut row, old.map_or(&[], |old| old));
            (row.len() >= HASH_BYTES).then(|| row.into())
        });
        let (rows, shape): (Vec<Bytes>, _) = (rows.collect::<Option<_>>()?, Shape::new(ids));

        let parts = rows.iter().map(|row| (&row[HASH_BYTES..], pages_of(row)));
        let leaves = entity_leaves(&Vec::from_iter(parts));
        let base = base.map(|base| (&base.shape, &base.entities));
        let entities = shape.read(base, (leaves, entities), header.entities)?;
        let receipts = match receipts {
            Some((lists, siblings)) if lists.len() == rows.len() => {
                let leaves = lists.iter().map(|list| receipts_leaf(list)).collect();
                Some((lists, shape.read(None, (leaves, siblings), header.receipts)?))
            }
            Some(_) => return None,
            None => None,
        };
        Some(Self { shape, rows, entities, receipts })
    }

    pub fn ids(&self) -> &[EntityId] {
        &self.shape.ids
    }

    pub fn has(&self, id: EntityId) -> bool {
        self.shape.place_of(id).is_some()
    }

    /// About what it takes of memory.
    pub fn memory_bytes(&self) -> usize {
        let rows: usize = self.rows.iter().map(Bytes::len).sum();
        rows + 2 * self.shape.family_count() * size_of::<[Hash; 4]>()
    }

    /// For one of its ids, as are the next.
    pub fn row(&self, id: EntityId) -> (Hash, Bytes) {
        let row = &self.rows[self.place_of(id)];
        (pages_of(row), row.slice(HASH_BYTES..))
    }

    pub fn path(&self, id: EntityId, from: u8) -> Path {
        self.shape.path(&self.entities, id, from)
    }

    pub fn receipts(&self, id: EntityId) -> (&[Receipt], Proof) {
        let (lists, nodes) = self.receipts.as_ref().expect("the tick was executed");
        (&lists[self.place_of(id)], Proof::of_path(id, &self.shape.path(nodes, id, 0)))
    }

    fn place_of(&self, id: EntityId) -> usize {
        self.shape.place_of(id).expect("only known entities are asked about")
    }
}

/// The ids, rising, without which the rest weigh no more than `bytes_max`. The lightest always stays.
fn heaviest(mut weights: Vec<(usize, EntityId)>, bytes_max: usize) -> Vec<EntityId> {
    weights.sort_unstable();
    let mut sum = 0;
    let too_heavy = weights.iter().skip_while(|(bytes, _)| {
        sum += bytes;
        sum <= bytes_max || sum == *bytes
    });
    let mut ids = Vec::from_iter(too_heavy.map(|&(_, id)| id));
    ids.sort_unstable();
    ids
}

fn pages_of(row: &[u8]) -> Hash {
    Hash(*row.first_chunk().expect("a row begins with a hash"))
}

/// As far as both go.
fn xor(bytes: &mut [u8], other: &[u8]) {
    bytes.iter_mut().zip(other).for_each(|(byte, other)| *byte ^= other);
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::{Epoch, Tick, WorldParams};

    fn header_of(world: &World) -> Header {
        let (none, entities) = (Hash::EMPTY, world.roots().entities);
        let (tick, epoch) = (Tick(1), Epoch(0));
        Header {
            world: none,
            tick,
            epoch,
            previous: none,
            inputs: none,
            receipts: none,
            entities,
            scenes: none,
        }
    }

    fn first_world() -> World {
        hollowmere_testing::first_world(&WorldParams::derive(1, 500, 3_500, 2))
    }

    fn with_noise(world: World, ids: impl Iterator<Item = EntityId>, length: usize) -> World {
        let noise =
            || [vec![255], Vec::from_iter((0..length).map(|_| rand::random::<u8>()))].concat();
        ids.fold(world, |world, id| world.with_record(id, noise()))
    }

    #[test]
    fn the_longest_rows_are_left_out_so_that_players_cannot_swell_a_feed() {
        let (world, ids) =
            (with_noise(first_world(), 1_000..1_400, 8_000), Vec::from_iter(0..1_400));
        let bytes = Extract::write((&world, None), ids.clone(), None);
        let extract =
            Extract::read(&bytes, (ids.clone(), false), None, &header_of(&world)).unwrap();
        assert!(bytes.len() < BYTES_MIN + BYTES_PER_ID * ids.len(), "{} bytes", bytes.len());
        assert!((0..1_000).all(|id| extract.has(id)) && extract.ids().len() < 1_200);
    }

    #[test]
    fn only_what_differs_from_the_base_is_sent_and_nothing_passes_under_another_root() {
        let (old, changed) = (first_world(), [7, 8, 300, 2_000_000]);
        let new = with_noise(old.clone(), changed.into_iter(), 50);
        let ids = Vec::from_iter((0..500).step_by(4));
        let whole = Extract::write((&old, None), ids.clone(), None);
        let base = Extract::read(&whole, (ids.clone(), false), None, &header_of(&old)).unwrap();

        let since = Since { ids: ids.clone(), world: &old, changed: &changed };
        let ids = [&ids[1..], &[501, 2_000_001]].concat();
        let bytes = Extract::write((&new, None), ids.clone(), Some(since));
        assert!(bytes.len() * 10 < whole.len(), "{} of {} bytes", bytes.len(), whole.len());
        let read =
            |world| Extract::read(&bytes, (ids.clone(), false), Some(&base), &header_of(world));
        let extract = read(&new).unwrap();
        assert!(ids.iter().all(|&id| extract.path(id, 0) == new.entity_path(id, 0)));
        assert!(read(&old).is_none());
    }

    #[test]
    fn no_flipped_bit_gives_a_false_row_or_a_panic() {
        let (world, ids) = (first_world(), vec![3, 4, 900_000]);
        let honest = Extract::write((&world, Some(&Receipts::new([]))), ids.clone(), None);
        let plain = zstd::decode_all(&honest[..]).unwrap();
        for at in 0..plain.len() {
            let mut spoiled = plain.clone();
            spoiled[at] ^= 1 << (at % 8);
            let bytes = zstd::bulk::compress(&spoiled, 1).unwrap();
            if let Some(extract) =
                Extract::read(&bytes, (ids.clone(), true), None, &header_of(&world))
            {
                for &id in &ids {
                    assert_eq!(extract.row(id).1, world.record(id).unwrap_or_default());
                    assert_eq!(extract.path(id, 0), world.entity_path(id, 0));
                    assert_eq!(extract.receipts(id), Receipts::new([]).prove_borrowed(id));
                }
            }
        }
    }
}
