//! Notices a second process on this witness's key.
//!
//! A peer that has links to two processes with one key talks to only one. It also keeps handing each
//! the other's last [`Beacon`], and each answers with a new one that repeats what it was handed. So a
//! process that gets a beacon from another process, which repeats a recent one of its own, has proof
//! that both are alive. No peer can forge that, and no process that ended before this one began can
//! have signed it.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{
    Hash, encode,
    keys::{Namespace, SecretKey, Signature},
};
use std::time::Duration;

/// Enough for both ways through a peer on links of 1 s a round trip. An older answer may be a replay.
const ANSWER_AGE_MAX: Duration = Duration::from_secs(6);

/// A process, by its random number, and a moment on its own clock.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
struct Stamp {
    process: u64,
    at_ms: u64,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
pub struct Beacon {
    own: Stamp,
    answers: Stamp,
    signature: Signature,
}

/// Whether two of these beacons, from the links to one key, answer each other. Only two processes that
/// were alive at once can have made those, so a restart never looks like this.
pub fn are_twins(beacons: impl Iterator<Item = Beacon> + Clone) -> bool {
    let mut pairs = beacons.map(|it| (it.own.process, it.answers.process));
    let all = pairs.clone();
    pairs.any(|(own, other)| own != other && all.clone().any(|pair| pair == (other, own)))
}

pub struct Twins {
    process: u64,
    key: SecretKey,
    namespace: Namespace,
}

impl Twins {
    pub fn new(world: &Hash, key: SecretKey, process: u64) -> Self {
        Self { process, key, namespace: Namespace::new("hollowmere/beacon", world) }
    }

    /// Returns the answer, and whether `handed` proves a twin.
    pub fn handle(&self, handed: Option<Beacon>, now: Instant) -> (Beacon, bool) {
        let twins = handed.filter(|Beacon { own, answers, signature }| {
            own.process != self.process
                && self.key.public().verify(&self.namespace, &encode(&(own, answers)), signature)
        });
        let is_proof = twins.is_some_and(|Beacon { answers: Stamp { process, at_ms }, .. }| {
            process == self.process && now < Instant::from_ms(at_ms) + ANSWER_AGE_MAX
        });
        let own = Stamp { process: self.process, at_ms: now.as_ms() };
        let answers = twins.map(|beacon| beacon.own).unwrap_or_default();
        let signature = self.key.sign(&self.namespace, &encode(&(own, answers)));
        (Beacon { own, answers, signature }, is_proof)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn only_a_signed_and_recent_answer_from_another_process_proves_a_twin() {
        let TestCommittee { founding, keys } = TestCommittee::of(4);
        let [first, second, earlier, forger] = [(0, 1), (0, 2), (0, 9), (1, 3)]
            .map(|(key, process)| Twins::new(&founding.id(), keys[key].ed25519().clone(), process));
        let now = Instant::from_ms(1_000);
        let proves = |beacon, at_ms| first.handle(Some(beacon), Instant::from_ms(at_ms)).1;
        let answer_to = |asker: &Twins| second.handle(Some(asker.handle(None, now).0), now).0;
        let answer = answer_to(&first);
        let signed_by = |twins: &Twins| {
            let (own, answers) = (Stamp { process: twins.process, at_ms: 1_000 }, answer.answers);
            let signature = twins.key.sign(&twins.namespace, &encode(&(own, answers)));
            Beacon { own, answers, signature }
        };
        assert!(proves(answer, 2_000) && proves(signed_by(&second), 2_000));
        let (reply, unanswered) = (first.handle(Some(answer), now).0, first.handle(None, now).0);
        assert!(are_twins([answer, reply].into_iter()));
        assert!(!are_twins([answer, unanswered].into_iter()), "a restart");
        assert!(!proves(answer, 7_000), "a replay");
        assert!(!proves(answer_to(&earlier), 2_000), "a predecessor");
        assert!(!proves(signed_by(&first), 2_000), "an echo");
        assert!(!proves(signed_by(&forger), 2_000), "a forgery");
    }
}
