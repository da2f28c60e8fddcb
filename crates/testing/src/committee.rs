//! A committee whose keys anyone can derive, for tests and trials.

use hollowmere_governance::pledges::{Statement, pledger_id};
use hollowmere_protocol::{
    Action, Arrival, Attestation, Certificate, Certified, ChangeKind, CommitteeChange, Founding,
    Fullness, FullnessShare, HANDOVER_ID, Handover, Header, Resize, Roots, Seed, Signers, Tick,
    Upgrade, WitnessId, WorldParams,
    keys::{BlsSignature, WitnessKey},
    pledge::Pledge,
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
        let (record, keys) = hollowmere_solo::found(witness_count, founded_at_ms, world, roots);
        Self { founding: Arc::new(record.check().expect("the record is sound")), keys }
    }

    pub fn seed(world_seed: u64, witness: WitnessId) -> [u8; 32] {
        hollowmere_solo::witness_seed(world_seed, witness)
    }

    /// Signed by these witnesses, whether or not they are a quorum.
    pub fn certificate(
        &self,
        header: Header,
        signers: impl IntoIterator<Item = WitnessId>,
    ) -> Certificate {
        let signers = Signers::new(self.founding.committees.at(header.tick), signers);
        let attest = |key| Attestation::sign(&self.founding, key, header.tick, header.state_hash());
        let shares: Vec<_> =
            signers.iter().map(|id| attest(&self.keys[usize::from(id)]).signature).collect();
        let signature = BlsSignature::sum(&shares).expect("there is a signer");
        Certificate { header, signers, signature }
    }

    /// Signed by the first so many witnesses, whether or not they are enough.
    pub fn prove_full(&self, tick: Tick, signer_count: usize) -> Fullness {
        let shares = self.keys.iter().map(|key| FullnessShare::sign(&self.founding, key, tick));
        let shares = Vec::from_iter((0..).zip(shares).take(signer_count));
        Fullness::sum(self.founding.committees.at(tick), &shares).expect("there is a signer")
    }

    /// Gives a seat to a new key from `first_tick` on, and returns the old key. From then on
    /// [`Self::certificate`] signs with the new one.
    pub fn hand_over(&mut self, seat: WitnessId, first_tick: Tick) -> WitnessKey {
        let epoch = self.founding.committees.newest().epoch().next();
        let (key, arrival) = self.newcomer(seat, &format!("newcomer-{epoch}"));
        self.change(ChangeKind::Replace(seat, arrival), first_tick);
        std::mem::replace(&mut self.keys[usize::from(seat)], key)
    }

    pub fn add_seats(&mut self, count: usize, first_tick: Tick) {
        let epoch = self.founding.committees.newest().epoch().next();
        let newcomer = |seat| self.newcomer(seat as WitnessId, &format!("newcomer-{epoch}-{seat}"));
        let (keys, arrivals): (Vec<_>, _) = (self.keys.len()..).take(count).map(newcomer).unzip();
        self.change(ChangeKind::Resize(Resize::Add(arrivals)), first_tick);
        self.keys.extend(keys);
    }

    pub fn remove_seats(&mut self, seats: &[WitnessId], first_tick: Tick) {
        self.change(ChangeKind::Resize(Resize::Remove(seats.to_vec())), first_tick);
        let newest = self.founding.committees.newest();
        let seat = |key: &WitnessKey| newest.witness_with(&key.ed25519().public());
        self.keys.retain(|key| seat(key).is_some());
        self.keys.sort_by_key(seat);
    }

    fn newcomer(&self, seat: WitnessId, name: &str) -> (WitnessKey, Arrival) {
        let epoch = self.founding.committees.newest().epoch().next();
        let key = WitnessKey::from_seed(&Self::seed(u64::MAX - epoch.0, seat));
        let arrival =
            Arrival { card: key.card(name), address: format!("{name}:7600"), url: String::new() };
        (key, arrival)
    }

    /// Makes the newest committee certify a change. The caller keeps `keys` in the order of the seats.
    pub fn change(&self, kind: ChangeKind, first_tick: Tick) {
        let before = self.founding.committees.newest();
        let (epoch, tick_work) = (before.epoch().next(), before.tick_work());
        let change = CommitteeChange { epoch, first_tick, tick_work, kind };
        let world = crate::first_world(&WorldParams::derive(1, 1, 200, 0));
        let world = world.with_record(HANDOVER_ID, change.record());
        let header = Header {
            tick: before.first_tick(),
            epoch: before.epoch(),
            entities: world.roots().entities,
            ..self.founding.first_header()
        };
        let certificate = self.certificate(header, 0..before.quorum() as WitnessId);
        let handover = Handover { certificate, entity: world.prove_entity(HANDOVER_ID) };
        self.founding.learn(handover).expect("a quorum signed");
    }

    /// The seed that this witness gives the tick if it leads.
    pub fn tick_seed(&self, leader: WitnessId, tick: Tick) -> Seed {
        Seed::sign(self.founding.committees.at(tick), leader, &self.keys[usize::from(leader)], tick)
    }

    /// The pledges in which all founders say that their builds have the corrected counting.
    pub fn upgrade_words(&self, sequence: u64) -> Vec<Action> {
        let pledge = Pledge {
            nonce: Pledge::nonce_from(Upgrade::CORRECTED_COUNTING, 0),
            ..Pledge::default()
        };
        let verb = Statement::Pledge(pledge).verb();
        let sign = |(seat, key): (WitnessId, &WitnessKey)| {
            let (key, verb) = (key.ed25519(), verb.clone().into());
            Action::sign(&self.founding, key, pledger_id(seat), sequence, Tick(15), verb)
        };
        (0..).zip(&self.keys).map(sign).collect()
    }

    pub fn certify(&self, header: Header) -> Certified {
        let quorum = self.founding.committees.at(header.tick).quorum();
        let certificate = self.certificate(header, 0..quorum as WitnessId);
        certificate.verify(&self.founding).expect("a quorum signed")
    }
}
