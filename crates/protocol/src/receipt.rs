//! Receipts, in a tree by citizen: a leaf is *all* of one citizen's receipts in one tick.
//!
//! So the same proof shows that an action applied and that it did not, and no witness can hide a receipt.

use crate::{
    Action, ActionId, Domain, ENTITY_DEPTH, EntityId, Hash, Header, Spread,
    cache::prefetch_starts,
    keys::PublicKey,
    merkle::{BadProof, Claim, Path, Proof, Tree},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Receipt {
    pub action: ActionId,
    pub key: PublicKey,
    pub sequence: u64,
    pub outcome: Bytes,
}

impl Receipt {
    pub fn new(action: &Action, outcome: Bytes) -> Self {
        Self { action: action.id(), key: action.key, sequence: action.sequence, outcome }
    }

    /// As [`Self::new`] for each, but quicker, and with its citizen.
    pub fn of_each(applied: Vec<(&Action, Bytes)>) -> Vec<(EntityId, Self)> {
        let ids = Action::ids(applied.iter().map(|&(action, _)| action));
        let receipts = applied.into_iter().zip(ids).map(|((action, outcome), id)| {
            let (key, sequence) = (action.key, action.sequence);
            (action.citizen, Self { action: id, key, sequence, outcome })
        });
        receipts.collect()
    }
}

/// The levels of the tree that parts hold. So no two parts share a block of 256 ids.
const PART_DEPTH: u8 = 4;
/// A part ends with the block in which it reaches so many. It is then built within the processor's cache.
const PART_RECEIPTS: usize = 1024;

fn block_of(citizen: EntityId) -> u32 {
    citizen >> (2 * PART_DEPTH)
}

/// Where a list that rises by citizen falls into parts.
fn part_ranges<T>(items: &[T], citizen: impl Fn(&T) -> EntityId) -> Vec<Range<usize>> {
    let (mut ranges, mut start) = (Vec::new(), 0);
    while start < items.len() {
        let full = items.len().min(start + PART_RECEIPTS);
        let block = block_of(citizen(&items[full - 1]));
        let end = full + items[full..].partition_point(|it| block_of(citizen(it)) == block);
        ranges.push(start..end);
        start = end;
    }
    ranges
}

/// One tick's receipts.
#[derive(Clone, Debug)]
pub struct Receipts {
    /// By rising citizen. None is empty.
    parts: Vec<Part>,
    /// For each leaf of `top`: its part, and its place among that one's tops.
    blocks: Vec<(u32, u32)>,
    /// The tree above the parts, whose leaves are the blocks.
    top: Tree,
}

/// What one thread builds at a time.
#[derive(Clone, Debug)]
struct Part {
    /// Rising; `citizens[i]` owns `receipts[i]`.
    citizens: Vec<EntityId>,
    receipts: Vec<Receipt>,
    /// Where each leaf's receipts begin, and then where the last one's end.
    starts: Vec<u32>,
    tree: Tree,
}

impl Part {
    fn new(receipts: impl Iterator<Item = (EntityId, Receipt)>) -> Self {
        let (citizens, receipts): (Vec<_>, Vec<_>) = receipts.unzip();
        let (mut owners, mut starts) = (Vec::with_capacity(citizens.len()), vec![0]);
        let mut end = 0;
        let leaves =
            Domain::RECEIPTS.hash_each_encoded(citizens.chunk_by(|a, b| a == b).map(|run| {
                end += run.len();
                owners.push(run[0]);
                starts.push(end as u32);
                &receipts[end - run.len()..end]
            }));
        Self { citizens, receipts, starts, tree: Tree::lowest_levels(PART_DEPTH, owners, leaves) }
    }
}

impl Receipts {
    /// Takes them in the order of the tick's inputs.
    pub fn new(receipts: impl IntoIterator<Item = (EntityId, Receipt)>) -> Self {
        let receipts = Vec::from_iter(receipts);
        let (ranges, mut rest) = (part_ranges(&receipts, |it| it.0), receipts.into_iter());
        Self::of_parts(ranges.iter().map(|it| Part::new(rest.by_ref().take(it.len()))).collect())
    }

    /// The receipts of a tick's `inputs`. `outcome` is asked about each place among those, and gives
    /// `None` for an action that got no receipt.
    pub fn from_outcomes<'a>(
        threads: &impl Spread,
        inputs: &[Action],
        outcome: impl Fn(usize) -> Option<&'a [u8]> + Sync,
    ) -> Self {
        Self::of_parts(threads.map(part_ranges(inputs, |it| it.citizen), |range| {
            let mut applied = Vec::with_capacity(range.len());
            applied.extend(range.filter_map(|at| Some((&inputs[at], outcome(at)?))));
            // The outcomes lie all over memory, and come while the actions are hashed.
            prefetch_starts(applied.iter().map(|it| it.1));
            let ids = Action::ids(applied.iter().map(|&(action, _)| action));
            let mut outcomes = Vec::with_capacity(applied.iter().map(|it| it.1.len()).sum());
            applied.iter().for_each(|(_, outcome)| outcomes.extend_from_slice(outcome));
            let mut outcomes = Bytes::from(outcomes);
            Part::new(applied.iter().zip(ids).map(|((action, outcome), id)| {
                let (key, sequence) = (action.key, action.sequence);
                let outcome = outcomes.split_to(outcome.len());
                (action.citizen, Receipt { action: id, key, sequence, outcome })
            }))
        }))
    }

    fn of_parts(mut parts: Vec<Part>) -> Self {
        parts.retain(|part| !part.receipts.is_empty());
        let (mut blocks, mut leaves) = (Vec::new(), Vec::new());
        for (at, Part { tree, .. }) in (0..).zip(&parts) {
            blocks.extend((0..tree.tops().len() as u32).map(|top| (at, top)));
            leaves.extend_from_slice(tree.tops());
        }
        Self { parts, blocks, top: Tree::build(ENTITY_DEPTH - PART_DEPTH, leaves) }
    }

    /// The citizen's receipts, if it has any. Also fills in its `path`, unless that has no levels.
    fn find(&self, citizen: EntityId, path: &mut [[Hash; 4]]) -> Option<&[Receipt]> {
        let (lower, upper) = path.split_at_mut_checked(PART_DEPTH.into()).unwrap_or_default();
        let block = self.top.descend(0, block_of(citizen), upper);
        let (part, top) = self.blocks[block.filter(|_| citizen >> (2 * ENTITY_DEPTH) == 0)?];
        let Part { receipts, starts, tree, .. } = &self.parts[part as usize];
        let leaf = tree.descend(top as usize, citizen, lower)?;
        Some(&receipts[starts[leaf] as usize..starts[leaf + 1] as usize])
    }

    pub fn root(&self) -> Hash {
        self.top.root()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (EntityId, &Receipt)> {
        let mut all = entries(&self.parts);
        (0..count(&self.parts)).map(move |_| all.next().expect("they were counted"))
    }

    pub fn of(&self, citizen: EntityId) -> &[Receipt] {
        self.find(citizen, &mut []).unwrap_or_default()
    }

    /// The receipts of the citizens `from..=through`, each with its place among all.
    pub(crate) fn between(
        &self,
        from: EntityId,
        through: EntityId,
    ) -> impl Iterator<Item = (usize, EntityId, &Receipt)> {
        let (before, parts) =
            self.parts.split_at(self.parts.partition_point(|it| it.citizens.last() < Some(&from)));
        (count(before)..)
            .zip(entries(parts))
            .map(|(at, (citizen, receipt))| (at, citizen, receipt))
            .skip(parts.first().map_or(0, |part| part.citizens.partition_point(|&it| it < from)))
            .take_while(move |&(_, citizen, _)| citizen <= through)
    }

    pub(crate) fn prove_all(&self, citizens: &[EntityId]) -> Proof {
        Proof::along(ENTITY_DEPTH, citizens, |citizen, path| {
            self.find(citizen, path);
        })
    }

    pub fn prove(&self, citizen: EntityId) -> ReceiptsProof {
        ReceiptsProof { proof: self.prove_all(&[citizen]), receipts: self.of(citizen).to_vec() }
    }

    /// The nodes around the way from a citizen's leaf to the root.
    pub fn path(&self, citizen: EntityId) -> Path {
        let mut path = Path::default();
        self.find(citizen, &mut path);
        path
    }

    /// Encodes as [`Self::prove`] does, but searches only once and copies no receipt.
    pub fn prove_borrowed(&self, citizen: EntityId) -> (&[Receipt], Proof) {
        let mut path = [[Hash::EMPTY; 4]; ENTITY_DEPTH as usize];
        let receipts = self.find(citizen, &mut path).unwrap_or_default();
        (receipts, Proof::of_path(citizen, &path))
    }
}

fn count(parts: &[Part]) -> usize {
    parts.iter().map(|part| part.receipts.len()).sum()
}

fn entries(parts: &[Part]) -> impl Iterator<Item = (EntityId, &Receipt)> {
    parts.iter().flat_map(|part| part.citizens.iter().copied().zip(&part.receipts))
}

/// All of one citizen's receipts in one tick, which may be none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct ReceiptsProof {
    pub receipts: Vec<Receipt>,
    pub proof: Proof,
}

impl ReceiptsProof {
    pub fn verify(&self, citizen: EntityId, header: &Header) -> Result<(), BadProof> {
        self.claim(citizen, header).verify()
    }

    pub fn claim<'a>(&'a self, citizen: EntityId, header: &'a Header) -> Claim<'a> {
        Claim::new(&self.proof, ENTITY_DEPTH, &[(citizen, leaf(&self.receipts))], &header.receipts)
    }
}

/// Of all of one citizen's receipts in one tick.
pub fn leaf(receipts: &[Receipt]) -> Hash {
    if receipts.is_empty() { Hash::EMPTY } else { Domain::RECEIPTS.hash_encoded(receipts) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ActionBody, Inputs, Serial, Tick, keys::Signature};

    #[test]
    fn receipts_built_in_parts_have_the_root_and_proofs_of_one_tree() {
        for (count, ids) in [(0, 1u32), (5_000, 3), (5_000, 3_000), (5_000, 1 << 24)] {
            let action = |sequence: u64| {
                let citizen = (sequence * 2_654_435_761 % u64::from(ids)) as u32;
                let (key, verb) = (PublicKey([1; 32]), Bytes::new());
                let body =
                    ActionBody { world: [0; 4], citizen, key, sequence, expiry: Tick(1), verb };
                Action { body, signature: Signature([0; 64]) }
            };
            let inputs = Inputs::new((0..count).map(action).collect());
            let has_receipt = |at: usize| !at.is_multiple_of(7) && !(1_000..3_500).contains(&at);
            let outcome = |at: usize| has_receipt(at).then(|| &b"an outcome"[at % 11..]);
            let own = |(at, it): (usize, &Action)| {
                Some((it.citizen, Receipt::new(it, outcome(at)?.into())))
            };
            let all = Vec::from_iter(inputs.iter().enumerate().filter_map(own));
            let leaves = all
                .chunk_by(|a, b| a.0 == b.0)
                .map(|run| (run[0].0, leaf(&Vec::from_iter(run.iter().map(|it| it.1.clone())))));
            let tree = Tree::build(ENTITY_DEPTH, leaves.collect());

            for receipts in
                [Receipts::from_outcomes(&Serial, &inputs, outcome), Receipts::new(all.clone())]
            {
                assert_eq!(receipts.root(), tree.root());
                assert!(receipts.iter().eq(all.iter().map(|(citizen, it)| (*citizen, it))));
                for id in inputs.iter().step_by(17).map(|it| it.citizen).chain([0, 900_000]) {
                    let own = all.iter().filter(|it| it.0 == id).map(|it| &it.1);
                    assert!(receipts.of(id).iter().eq(own));
                    assert_eq!(receipts.of(id + (1 << 24)), []);
                    let mut some = vec![id / 2, id.saturating_sub(1), id];
                    some.dedup();
                    assert_eq!(receipts.prove(id).proof, tree.prove(&[id]));
                    let leaves = Vec::from_iter(some.iter().map(|&id| (id, leaf(receipts.of(id)))));
                    receipts.prove_all(&some).verify(ENTITY_DEPTH, &leaves, &tree.root()).unwrap();
                    let places = (0..all.len()).filter(|&at| (id / 2..=id).contains(&all[at].0));
                    assert!(
                        receipts
                            .between(id / 2, id)
                            .eq(places.map(|at| (at, all[at].0, &all[at].1)))
                    );
                }
            }
        }
    }
}
