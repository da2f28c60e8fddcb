//! Hand-built lanes for the tests.

use crate::lanes::{Batch, BatchBody, Head, Lane};
use hollowmere_network::time::UnixMs;
use hollowmere_protocol::{
    Action, Founding, WitnessId,
    keys::{SecretKey, WitnessKey},
    testing::Committee,
};
use std::{cell::Cell, sync::Arc};

pub struct Scene {
    pub founding: Arc<Founding>,
    pub keys: Vec<WitnessKey>,
    pub lanes: Vec<Lane>,
    sequence: Cell<u64>,
}

impl Scene {
    pub fn new() -> Self {
        Self::of(4)
    }

    pub fn of(witness_count: usize) -> Self {
        let Committee { founding, keys } = Committee::of(witness_count);
        let lanes = founding.witness_ids().map(|_| Lane::new(&founding)).collect();
        Self { founding, keys, lanes, sequence: Cell::new(0) }
    }

    pub fn actions(&self, count: usize) -> Vec<Action> {
        let key = SecretKey::of_founding_citizen(0, 0);
        let next = || self.sequence.replace(self.sequence.get() + 1);
        (0..count)
            .map(|_| Action::sign(&self.founding, &key, 0, next(), 9, "verb".into()))
            .collect()
    }

    pub fn batch(&self, lane: WitnessId, parent: Head, action_count: usize) -> Arc<Batch> {
        let actions = self.actions(action_count);
        let body =
            BatchBody { lane, parent, start: 0, sealed_at: UnixMs(0), closing: true, actions };
        Arc::new(Batch::seal(
            &Batch::namespace(&self.founding),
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
