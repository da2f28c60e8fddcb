//! Hand-built lanes for the tests.

use crate::lanes::{Batch, BatchBody, Demand, Head, Lane, OwnLane};
use hollowmere_host::time::UnixMs;
use hollowmere_network::PeerTable;
use hollowmere_protocol::{
    Action, EpochFounding, FoundingRecord, Seed, Tick, WitnessId,
    keys::{SecretKey, WitnessKey},
};
use hollowmere_testing::TestCommittee;
use std::{cell::Cell, sync::Arc};

pub struct Scene {
    pub founding: Arc<EpochFounding>,
    pub keys: Vec<WitnessKey>,
    pub lanes: Vec<Lane>,
    pub peers: PeerTable,
    sequence: Cell<u64>,
}

impl Scene {
    pub fn new() -> Self {
        Self::of(4)
    }

    /// An even share is 512 actions, and a batch holds 128.
    pub fn of(witness_count: usize) -> Self {
        Self::with_share(witness_count, 512)
    }

    pub fn with_share(witness_count: usize, even_share: u32) -> Self {
        let TestCommittee { founding, keys } = TestCommittee::of(witness_count);
        let tick_work = even_share * witness_count as u32;
        let record = FoundingRecord { tick_work, ..FoundingRecord::clone(&founding) };
        let founding = Arc::new(record.check().unwrap()).in_first_epoch();
        let lanes = founding.witness_ids().map(|_| Lane::new(&founding, Tick(0))).collect();
        Self { founding, keys, lanes, peers: PeerTable::default(), sequence: Cell::new(0) }
    }

    /// Gives seat 3 to a new key.
    pub fn hand_over(&mut self, first_tick: Tick) {
        let mut committee = TestCommittee {
            founding: self.founding.of_all_epochs().clone(),
            keys: self.keys.clone(),
        };
        committee.hand_over(3, first_tick);
        self.keys = committee.keys;
    }

    pub fn own_lane(&self, lane: WitnessId) -> OwnLane {
        OwnLane::new(
            self.founding.clone(),
            self.founding.committees.founders(),
            lane,
            self.keys[usize::from(lane)].ed25519().clone(),
        )
    }

    pub fn seed(&self, leader: WitnessId, tick: Tick) -> Seed {
        Seed::sign(self.founding.committees.at(tick), leader, &self.keys[usize::from(leader)], tick)
    }

    /// Of one unit each.
    pub fn actions(&self, count: usize) -> Vec<Action> {
        let key = SecretKey::of_founding_citizen(0, 0);
        let next = || self.sequence.replace(self.sequence.get() + 1);
        (0..count)
            .map(|_| Action::sign(&self.founding, &key, 0, next(), Tick(9), "\0".into()))
            .collect()
    }

    pub fn batch(&self, lane: WitnessId, parent: Head, action_count: usize) -> Arc<Batch> {
        let actions = self.actions(action_count);
        let demand = Demand { work: 0, cap: self.founding.tick_work };
        let body = BatchBody {
            lane,
            parent,
            start: 0,
            sealed_at: UnixMs(0),
            closing: true,
            demand,
            actions,
        };
        Arc::new(Batch::seal(
            &Batch::namespace(self.founding.committees.founders()),
            self.keys[usize::from(lane)].ed25519(),
            body,
        ))
    }

    pub fn hold(&mut self, lane: WitnessId, parent: Head, action_count: usize) -> Head {
        let batch = self.batch(lane, parent, action_count);
        self.lanes[usize::from(lane)].hold(batch.clone(), 0);
        batch.head
    }
}
