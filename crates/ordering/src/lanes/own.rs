//! This witness's own lane: the batches that it sealed and that no final cut holds yet.

use super::{BATCHES_MAX, Batch, BatchBody, Head, QUOTAS_MAX};
use hollowmere_network::time::UnixMs;
use hollowmere_protocol::{
    Action, Founding, WitnessId,
    keys::{Namespace, SecretKey},
};
use std::{collections::VecDeque, sync::Arc};

pub struct OwnLane {
    lane: WitnessId,
    key: SecretKey,
    namespace: Namespace,
    quota: usize,
    final_head: Head,
    in_flight: VecDeque<Arc<Batch>>,
    /// How many of those, from the first, an earlier life sealed.
    resumed_count: usize,
    unsealed: Vec<Action>,
}

impl OwnLane {
    pub fn new(founding: &Founding, lane: WitnessId, key: SecretKey) -> Self {
        Self {
            lane,
            key,
            namespace: Batch::namespace(founding),
            quota: founding.lane_quota as usize,
            final_head: Head::default(),
            in_flight: VecDeque::new(),
            resumed_count: 0,
            unsealed: Vec::new(),
        }
    }

    /// How many actions the door may admit in the next tick.
    pub fn room(&self) -> usize {
        let in_flight: usize = self.in_flight.iter().map(|batch| batch.actions.len()).sum();
        (QUOTAS_MAX * self.quota).saturating_sub(in_flight + self.unsealed.len()).min(self.quota)
    }

    /// The batch in flight that was sealed only for its `start`. It is small enough to repeat.
    pub fn announcement(&self, start: u64) -> Option<&Arc<Batch>> {
        self.in_flight.iter().find(|batch| batch.start == start && batch.actions.is_empty())
    }

    /// Goes on from what an earlier life `left` after the final head, if nothing is in flight yet,
    /// and returns that. A fork beside those batches would lose to them, and cost a whole try.
    pub fn resume(&mut self, left: impl Iterator<Item = Arc<Batch>>) -> Vec<Arc<Batch>> {
        if !self.in_flight.is_empty() {
            return Vec::new();
        }
        self.in_flight.extend(left.take(BATCHES_MAX - 1));
        // Behind a backlog, which peers may have refused, its number would wait for many ticks.
        if self.in_flight.iter().map(|batch| batch.actions.len()).sum::<usize>() > self.quota {
            self.in_flight.clear();
        }
        self.resumed_count = self.in_flight.len();
        self.in_flight.iter().cloned().collect()
    }

    /// With `announce`, makes sure that a batch bearing `start` is in flight, even an empty one.
    pub fn seal(
        &mut self,
        actions: Vec<Action>,
        start: u64,
        announce: bool,
        now: UnixMs,
        closing: bool,
    ) -> Vec<Arc<Batch>> {
        self.unsealed.extend(actions);
        let mut sealed = Vec::new();
        while self.in_flight.len() < BATCHES_MAX {
            let announced = self.in_flight.iter().any(|batch| batch.start == start);
            if self.unsealed.is_empty() && (announced || !announce) {
                break;
            }
            // Small batches can be checked side by side, and fill a quota more exactly.
            let count = Batch::fitting(&self.unsealed).min((self.quota / 2).max(1));
            let body = BatchBody {
                lane: self.lane,
                parent: self.in_flight.back().map_or(self.final_head, |batch| batch.head),
                start,
                sealed_at: now,
                closing,
                actions: self.unsealed.drain(..count).collect(),
            };
            let batch = Arc::new(Batch::seal(&self.namespace, &self.key, body));
            assert!(batch.bytes.len() <= Batch::BYTES_MAX, "peers would take it for junk");
            self.in_flight.push_back(batch.clone());
            sealed.push(batch);
        }
        sealed
    }

    /// Returns the batch at `head` if it is one of those in flight.
    pub fn handle_final(&mut self, head: Head) -> Option<Arc<Batch>> {
        if std::mem::replace(&mut self.final_head, head) == head {
            return None;
        }
        if let Some(at) = self.in_flight.iter().position(|batch| batch.head == head) {
            self.resumed_count = self.resumed_count.saturating_sub(at + 1);
            return self.in_flight.drain(..=at).next_back();
        }
        // A branch from before this start won. Go on from it, and carry the actions over.
        let lost = self.in_flight.drain(..).skip(std::mem::take(&mut self.resumed_count));
        self.unsealed.splice(..0, lost.flat_map(|batch| batch.actions.clone()));
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Scene;

    #[test]
    fn an_owner_that_lost_its_disk_goes_on_from_its_final_head_and_loses_no_action() {
        let scene = Scene::new();
        let forgotten = scene.batch(0, Head::default(), 1);
        let mut own = OwnLane::new(&scene.founding, 0, scene.keys[0].ed25519().clone());
        own.seal(scene.actions(3), 7, true, UnixMs(0), true);
        assert!(own.handle_final(forgotten.head).is_none());
        let [again] = &own.seal(Vec::new(), 7, true, UnixMs(0), true)[..] else {
            panic!("one batch")
        };
        assert_eq!((again.parent, again.actions.len()), (forgotten.head, 3));
        assert_eq!(own.handle_final(again.head).map(|batch| batch.start), Some(7));
    }

    #[test]
    fn a_restarted_owner_announces_itself_after_the_batches_that_it_left() {
        let scene = Scene::new();
        let left = scene.batch(0, Head::default(), 1);
        let restart = || {
            let mut own = OwnLane::new(&scene.founding, 0, scene.keys[0].ed25519().clone());
            own.resume([left.clone()].into_iter());
            assert_eq!(own.seal(Vec::new(), 7, true, UnixMs(0), true)[0].parent, left.head);
            own
        };
        let mut own = restart();
        own.handle_final(left.head);
        assert!(
            own.seal(Vec::new(), 7, true, UnixMs(0), true).is_empty(),
            "its number is still in flight"
        );

        let (mut own, rival) = (restart(), scene.batch(0, Head::default(), 2));
        own.handle_final(rival.head);
        let again = &own.seal(Vec::new(), 7, true, UnixMs(0), true)[0];
        assert_eq!((again.parent, again.actions.len()), (rival.head, 0));
    }

    #[test]
    fn a_restarted_owner_does_not_queue_behind_a_backlog() {
        let scene = Scene::new();
        let first = scene.batch(0, Head::default(), 300);
        let left = [first.clone(), scene.batch(0, first.head, 300)];
        let mut own = OwnLane::new(&scene.founding, 0, scene.keys[0].ed25519().clone());
        assert!(own.resume(left.into_iter()).is_empty());
        assert_eq!(own.seal(Vec::new(), 7, true, UnixMs(0), true)[0].parent, Head::default());
    }
}
