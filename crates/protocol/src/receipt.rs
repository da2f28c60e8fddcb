//! Receipts, in a tree by citizen: a leaf is *all* of one citizen's receipts in one tick.
//!
//! So the same proof shows that an action applied and that it did not, and no witness can hide a receipt.

use crate::{
    Action, ActionId, Domain, ENTITY_DEPTH, EntityId, Hash, Header,
    keys::PublicKey,
    merkle::{BadProof, Proof, Tree},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;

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
        let ids = Domain::ACTION.hash_each_encoded(applied.iter().map(|(action, _)| &action.body));
        let receipts = applied.into_iter().zip(ids).map(|((action, outcome), id)| {
            let (key, sequence) = (action.key, action.sequence);
            (action.citizen, Self { action: id, key, sequence, outcome })
        });
        receipts.collect()
    }
}

/// One tick's receipts.
#[derive(Clone, Debug)]
pub struct Receipts {
    /// Rising; `citizens[i]` owns `receipts[i]`.
    citizens: Vec<EntityId>,
    receipts: Vec<Receipt>,
    tree: Tree,
}

impl Receipts {
    /// Takes them in the order of the tick's inputs.
    pub fn new(receipts: impl IntoIterator<Item = (EntityId, Receipt)>) -> Self {
        let (citizens, receipts): (Vec<_>, Vec<_>) = receipts.into_iter().unzip();
        let mut rest = &receipts[..];
        let runs = citizens.chunk_by(|a, b| a == b);
        let owned = runs.clone().map(|run| rest.split_off(..run.len()).expect("they are as many"));
        let leaves = runs.map(|run| run[0]).zip(Domain::RECEIPTS.hash_each_encoded(owned));
        let tree = Tree::build(ENTITY_DEPTH, leaves.collect());
        Self { citizens, receipts, tree }
    }

    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (EntityId, &Receipt)> {
        self.citizens.iter().copied().zip(&self.receipts)
    }

    pub fn of(&self, citizen: EntityId) -> &[Receipt] {
        let start = self.citizens.partition_point(|&other| other < citizen);
        let count = self.citizens[start..].iter().take_while(|&&other| other == citizen).count();
        &self.receipts[start..start + count]
    }

    /// The receipts of the citizens `from..=through`, each with its place among all.
    pub(crate) fn between(
        &self,
        from: EntityId,
        through: EntityId,
    ) -> impl Iterator<Item = (usize, EntityId, &Receipt)> {
        let start = self.citizens.partition_point(|&citizen| citizen < from);
        let end = self.citizens.partition_point(|&citizen| citizen <= through);
        (start..end).map(|at| (at, self.citizens[at], &self.receipts[at]))
    }

    pub(crate) fn prove_all(&self, citizens: &[EntityId]) -> Proof {
        self.tree.prove(citizens)
    }

    pub fn prove(&self, citizen: EntityId) -> ReceiptsProof {
        ReceiptsProof { receipts: self.of(citizen).to_vec(), proof: self.tree.prove(&[citizen]) }
    }
}

/// All of one citizen's receipts in one tick, which may be none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct ReceiptsProof {
    pub receipts: Vec<Receipt>,
    pub proof: Proof,
}

impl ReceiptsProof {
    pub fn verify(&self, citizen: EntityId, header: &Header) -> Result<(), BadProof> {
        self.proof.verify(ENTITY_DEPTH, &[(citizen, leaf(&self.receipts))], &header.receipts)
    }
}

pub(crate) fn leaf(receipts: &[Receipt]) -> Hash {
    if receipts.is_empty() { Hash::EMPTY } else { Domain::RECEIPTS.hash_encoded(receipts) }
}
