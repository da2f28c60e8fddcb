//! Who the witnesses are. Every tick has exactly one committee, and only its keys count for that tick.
//!
//! The number of seats, and so the quorum, is the same in every committee of a world.

use crate::{
    Card, Epoch, FoundingError, Hash, Signers, Tick, WitnessId,
    keys::{BlsSignature, Namespace, ProvenKey, PublicKey},
};
use commonware_cryptography::ed25519;
use std::{collections::BTreeSet, ops::Range, sync::Arc};

/// The witnesses of one epoch, whose keys were checked.
pub struct Committee {
    world: Hash,
    epoch: Epoch,
    cards: Vec<Card>,
    bls_keys: Vec<ProvenKey>,
    leaders: Vec<WitnessId>,
}

impl Committee {
    pub(crate) fn check(
        world: Hash,
        epoch: Epoch,
        cards: Vec<Card>,
        leaders: Vec<WitnessId>,
    ) -> Result<Self, FoundingError> {
        let named: BTreeSet<_> = leaders.iter().copied().collect();
        if leaders.len() != cards.len() || !named.into_iter().eq(0..cards.len() as WitnessId) {
            return Err(FoundingError::Leaders);
        }
        let mut seen = BTreeSet::new();
        let mut bls_keys = Vec::new();
        for card in &cards {
            if !seen.insert(&card.ed25519.0[..]) || !seen.insert(&card.bls.0[..]) {
                return Err(FoundingError::DuplicateKey(card.name.clone()));
            }
            let proven =
                card.ed25519.for_commonware().and(ProvenKey::new(&card.bls, &card.possession));
            bls_keys.push(proven.ok_or_else(|| FoundingError::RogueKey(card.name.clone()))?);
        }
        Ok(Self { world, epoch, cards, bls_keys, leaders })
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// A witness's id is its place in this list.
    pub fn cards(&self) -> &[Card] {
        &self.cards
    }

    /// Every witness once, in the order in which they lead.
    pub fn leaders(&self) -> &[WitnessId] {
        &self.leaders
    }

    pub fn size(&self) -> usize {
        self.cards.len()
    }

    pub fn quorum(&self) -> usize {
        safe_quorum(self.size())
    }

    /// How many witnesses may cheat without harm: 21 of 64.
    pub fn faults_max(&self) -> usize {
        self.size() - self.quorum()
    }

    pub fn witness_ids(&self) -> Range<WitnessId> {
        0..self.size() as WitnessId
    }

    pub fn witness_with(&self, key: &PublicKey) -> Option<WitnessId> {
        self.witness_ids().find(|&witness| self.cards[usize::from(witness)].ed25519 == *key)
    }

    /// The witnesses' Ed25519 keys, as the transport and the ordering engine want them.
    pub fn commonware_keys(&self) -> impl Iterator<Item = ed25519::PublicKey> {
        self.cards.iter().map(|card| card.ed25519.for_commonware().expect("the keys were checked"))
    }

    /// Keeps what witnesses sign for this `purpose` apart from other purposes and other worlds.
    pub fn namespace(&self, purpose: &str) -> Namespace {
        Namespace::new(purpose, &self.world)
    }

    /// False also if there is no such witness.
    pub fn verify_bls_of(
        &self,
        witness: WitnessId,
        namespace: &Namespace,
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        let key = self.bls_keys.get(usize::from(witness));
        key.is_some_and(|key| signature.verify(&[key], namespace, message))
    }

    /// Whether `sum` is the sum of exactly these witnesses' signatures. Says nothing of how many they are.
    pub(crate) fn verify_bls_sum(
        &self,
        signers: &Signers,
        namespace: &Namespace,
        message: &[u8],
        sum: &BlsSignature,
    ) -> bool {
        let keys: Option<Vec<_>> =
            signers.iter().map(|witness| self.bls_keys.get(usize::from(witness))).collect();
        signers.0.len() == self.size().div_ceil(8)
            && keys.is_some_and(|keys| sum.verify(&keys, namespace, message))
    }
}

pub(crate) fn safe_quorum(witness_count: usize) -> usize {
    witness_count - (witness_count - 1) / 3
}

/// The committees of a world, as far as they are known. No seat can change hands yet, so the
/// founding committee has every tick.
pub struct Committees {
    founders: Arc<Committee>,
}

impl Committees {
    pub(crate) fn new(founders: Committee) -> Self {
        Self { founders: Arc::new(founders) }
    }

    /// The committee that orders and certifies this tick.
    pub fn at(&self, _tick: Tick) -> &Arc<Committee> {
        &self.founders
    }

    /// For what belongs to no tick, such as links between witnesses and their names in a report.
    pub fn newest(&self) -> &Arc<Committee> {
        self.at(Tick::MAX)
    }
}
