//! A committee whose keys anyone can derive, for tests and trials.

use crate::{
    Attestation, Certificate, Certified, Domain, Founding, FoundingRecord, Hash, Header, Roots,
    SceneDelta, SightKey, Signers, WitnessId, WorldParams,
    keys::{BlsSignature, WitnessKey},
};
use std::{collections::BTreeMap, sync::Arc};

pub struct Committee {
    pub founding: Arc<Founding>,
    pub keys: Vec<WitnessKey>,
}

impl Committee {
    /// Witnesses of a world with nothing in it.
    pub fn of(witness_count: usize) -> Self {
        let world = WorldParams {
            seed: 0,
            citizens: 0,
            citizen_slots: 16,
            entities: 0,
            state_mb: 0,
            areas_per_side: 1,
            joins_per_tick: 1,
        };
        Self::new(witness_count, 0, world, Roots::default())
    }

    pub fn new(witness_count: usize, founded_at_ms: u64, world: WorldParams, roots: Roots) -> Self {
        let seeds = (0..witness_count as WitnessId).map(|witness| Self::seed(world.seed, witness));
        let keys: Vec<_> = seeds.map(|seed| WitnessKey::from_seed(&seed)).collect();
        let cards = keys.iter().enumerate().map(|(id, key)| key.card(&format!("witness-{id}")));
        let record = FoundingRecord::new(
            "trial",
            founded_at_ms,
            cards.collect(),
            "hollowmere",
            world,
            roots,
        );
        let record = FoundingRecord { notice_ticks: FoundingRecord::NOTICE_TICKS_SHORT, ..record };
        Self { founding: Arc::new(record.check().expect("the record is sound")), keys }
    }

    pub fn seed(world_seed: u64, witness: WitnessId) -> [u8; 32] {
        Domain::named("hollowmere/trial-witness").hash_encoded(&(world_seed, witness)).0
    }

    /// Signed by these witnesses, whether or not they are a quorum.
    pub fn certificate(
        &self,
        header: Header,
        signers: impl IntoIterator<Item = WitnessId>,
    ) -> Certificate {
        let signers = Signers::new(&self.founding, signers);
        let attest = |key| Attestation::sign(&self.founding, key, header.tick, header.state_hash());
        let shares: Vec<_> =
            signers.iter().map(|id| attest(&self.keys[usize::from(id)]).signature).collect();
        let signature = BlsSignature::sum(&shares).expect("there is a signer");
        Certificate { header, signers, signature }
    }

    pub fn certify(&self, header: Header) -> Certified {
        let certificate = self.certificate(header, 0..self.founding.quorum);
        certificate.verify(&self.founding).expect("a quorum signed")
    }
}

/// A scene's hash as `docs/protocol.md` defines it, with nothing incremental about it.
pub fn plain_scene_hash(sights: &BTreeMap<SightKey, Vec<u8>>) -> Hash {
    fn node(sights: Vec<(SightKey, &Vec<u8>)>, depth: u32) -> (Hash, [u32; 2]) {
        let count = sights.iter().filter(|(key, _)| key.part() == 0).count() as u32;
        let bytes = SceneDelta::new(sights.iter().copied()).0;
        let size = [count, bytes.len() as u32];
        if bytes.is_empty() {
            return (Hash::EMPTY, size);
        }
        if bytes.len() <= 4096 || depth == 24 {
            return (Domain::SIGHTS.hash(&bytes), size);
        }
        let (left, right) = sights.into_iter().partition(|(key, _)| key.entity() >> depth & 1 == 0);
        (Domain::SPLIT.hash_encoded(&(node(left, depth + 1), node(right, depth + 1))), size)
    }
    if sights.is_empty() {
        return Hash::EMPTY;
    }
    let all = sights.iter().map(|(&key, sight)| (key, sight));
    let (citizens, fixtures) = all.partition(|(key, _)| key.part() < 128);
    Domain::SCENE.hash_encoded(&(node(citizens, 0).0, node(fixtures, 0).0))
}
