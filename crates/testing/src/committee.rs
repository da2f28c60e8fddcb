//! A committee whose keys anyone can derive, for tests and trials.

use hollowmere_protocol::{
    Attestation, Certificate, Certified, Domain, Founding, FoundingRecord, Header, Roots, Signers,
    WitnessId, WorldParams,
    keys::{BlsSignature, WitnessKey},
};
use std::sync::Arc;

pub struct TestCommittee {
    pub founding: Arc<Founding>,
    pub keys: Vec<WitnessKey>,
}

impl TestCommittee {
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
