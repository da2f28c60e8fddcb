//! A committee whose keys anyone can derive, for tests and trials.

use hollowmere_protocol::{
    Attestation, Certificate, Certified, Domain, Founding, FoundingRecord, HANDOVER_ID, Handover,
    Header, Roots, SeatChange, Seed, Signers, Tick, WitnessId, WorldParams,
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

    /// Gives a seat to a new key from `first_tick` on, and returns the old key. From then on
    /// [`Self::certificate`] signs with the new one.
    pub fn hand_over(&mut self, seat: WitnessId, first_tick: Tick) -> WitnessKey {
        let before = self.founding.committees.newest();
        let epoch = before.epoch().next();
        let key = WitnessKey::from_seed(&Self::seed(u64::MAX - epoch.0, seat));
        let change = SeatChange {
            epoch,
            first_tick,
            seat,
            card: key.card(&format!("newcomer-{epoch}")),
            tick_work: before.tick_work(),
            address: format!("newcomer-{epoch}:7600"),
            url: String::new(),
        };
        let world = crate::first_world(&WorldParams::derive(1, 1, 200, 0));
        let world = world.with_record(HANDOVER_ID, change.record());
        let header = Header {
            tick: before.first_tick(),
            epoch: before.epoch(),
            entities: world.roots().entities,
            ..self.founding.first_header()
        };
        let certificate = self.certificate(header, 0..self.founding.quorum);
        let handover = Handover { certificate, entity: world.prove_entity(HANDOVER_ID) };
        self.founding.learn(handover).expect("a quorum signed");
        std::mem::replace(&mut self.keys[usize::from(seat)], key)
    }

    /// The seed that this witness gives the tick if it leads.
    pub fn tick_seed(&self, leader: WitnessId, tick: Tick) -> Seed {
        Seed::sign(self.founding.committees.at(tick), leader, &self.keys[usize::from(leader)], tick)
    }

    pub fn certify(&self, header: Header) -> Certified {
        let certificate = self.certificate(header, 0..self.founding.quorum);
        certificate.verify(&self.founding).expect("a quorum signed")
    }
}
