//! A tick: what went in, and the header whose hash the witnesses sign.

use crate::{
    Action, ActionBody, Certificate, CertificateError, Certified, Domain, ENTITY_DEPTH, Epoch,
    Founding, Hash, Receipt, Receipts, Seed, Tick,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Deref;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
pub struct Header {
    pub world: Hash,
    pub tick: Tick,
    /// The committee that certifies this tick. A verifier that knows another one for it must refuse.
    pub epoch: Epoch,
    /// The state hash of the tick before.
    pub previous: Hash,
    pub inputs: Hash,
    pub receipts: Hash,
    pub entities: Hash,
    pub scenes: Hash,
}

impl Header {
    pub fn state_hash(&self) -> Hash {
        Domain::HEADER.hash_encoded(self)
    }
}

/// A tick's distinct actions, sorted, so that it does not matter which lane brought which, or when.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Inputs {
    actions: Vec<Action>,
    seed: Option<Seed>,
}

impl Inputs {
    pub fn new(actions: Vec<Action>) -> Self {
        Self::of(&actions)
    }

    /// All of a tick waits for this. So it sorts pointers, nearly always without following them, and
    /// copies the verbs into one buffer, where cloning each would allocate.
    pub fn of<'a>(actions: impl IntoIterator<Item = &'a Action>) -> Self {
        let start =
            |a: &Action| u64::from(u32::from_be_bytes(a.world)) << 32 | u64::from(a.citizen);
        let mut sorted: Vec<_> = actions.into_iter().map(|a| (start(a), a)).collect();
        sorted.sort_unstable();
        sorted.dedup_by(|later, earlier| later.0 == earlier.0 && later.1.body == earlier.1.body);
        let verbs: Vec<_> = sorted.iter().map(|(_, action)| &action.verb[..]).collect();
        let mut verbs = Bytes::from(verbs.concat());
        let copies = sorted.into_iter().map(|(_, Action { body, signature })| Action {
            body: ActionBody { verb: verbs.split_to(body.verb.len()), ..*body },
            signature: *signature,
        });
        Self { actions: copies.collect(), seed: None }
    }

    /// A tick without actions has no use for a seed, and keeps none. So the ticks of a halt need no signatures.
    pub fn with_seed(self, seed: Option<Seed>) -> Self {
        Self { seed: seed.filter(|_| !self.actions.is_empty()), ..self }
    }

    pub fn seed(&self) -> Option<Seed> {
        self.seed
    }

    /// Whether there is a seed exactly if there are actions, and a witness of the tick's committee signed it.
    /// That this witness was the leader is the quorum's word.
    pub fn has_true_seed(&self, founding: &Founding, tick: Tick) -> bool {
        match self.seed {
            Some(seed) => !self.is_empty() && seed.is_of(founding.committees.at(tick), tick),
            None => self.is_empty(),
        }
    }

    /// What the tick's dice and its order of citizens follow from. No action and no earlier hash
    /// goes into it, since a leader could vary those until it liked the result.
    pub fn chance(&self, world: Hash, tick: Tick) -> Hash {
        Domain::named("hollowmere/chance").hash_encoded(&(world, tick, self.seed))
    }

    /// Covers the signatures too, so inputs under a certificate need no second check.
    pub fn root(&self) -> Hash {
        Domain::INPUTS.hash_encoded(self)
    }

    /// As a [`TickRecord`] holds them.
    pub fn outcomes(&self, receipts: &Receipts) -> Vec<Option<Bytes>> {
        let mut receipts = receipts.iter().peekable();
        let outcomes = self.iter().enumerate().map(|(at, action)| {
            let name = |a: &Action| (a.citizen, a.key, a.sequence);
            // Only among actions of one name, which are neighbours, does it take a hash to tell.
            let is_last = self.get(at + 1).is_none_or(|next| name(next) != name(action));
            let own = receipts.next_if(|(citizen, receipt)| {
                (*citizen, receipt.key, receipt.sequence) == name(action)
                    && (is_last || receipt.action == action.id())
            });
            own.map(|(_, receipt)| receipt.outcome.clone())
        });
        let outcomes = outcomes.collect();
        assert!(receipts.next().is_none(), "receipts are in the order of the inputs");
        outcomes
    }
}

impl Deref for Inputs {
    type Target = [Action];

    fn deref(&self) -> &[Action] {
        &self.actions
    }
}

/// What history keeps of a tick: enough to replay it, and to prove its receipts without replaying.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct TickRecord {
    pub certificate: Certificate,
    pub inputs: Inputs,
    /// One for each input; `None` where it got no receipt.
    pub outcomes: Vec<Option<Bytes>>,
}

impl TickRecord {
    pub fn new(certificate: Certificate, inputs: Inputs, receipts: &Receipts) -> Self {
        let outcomes = inputs.outcomes(receipts);
        Self { certificate, inputs, outcomes }
    }

    pub fn tick(&self) -> Tick {
        self.certificate.header.tick
    }

    /// Checks every byte against the founding record.
    pub fn verify(&self, founding: &Founding) -> Result<(Certified, Receipts), RecordError> {
        Ok((self.certificate.clone().verify(founding)?, self.receipts()?))
    }

    /// Checks the inputs and outcomes against the header, but not the header's signature.
    pub fn receipts(&self) -> Result<Receipts, RecordError> {
        let header = &self.certificate.header;
        if self.inputs.root() != header.inputs || !self.inputs.is_sorted() {
            return Err(RecordError::Inputs(header.tick));
        }
        let applied =
            || self.inputs.iter().zip(&self.outcomes).filter_map(|(a, o)| Some((a, o.as_ref()?)));
        let in_tree = applied().all(|(action, _)| action.citizen >> (2 * ENTITY_DEPTH) == 0);
        if self.outcomes.len() != self.inputs.len() || !in_tree {
            return Err(RecordError::Outcomes(header.tick));
        }
        let applied = applied().map(|(action, outcome)| (action, outcome.clone()));
        let receipts = Receipts::new(Receipt::of_each(applied.collect()));
        if receipts.root() != header.receipts {
            return Err(RecordError::Outcomes(header.tick));
        }
        Ok(receipts)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the inputs of tick {0} are not the certified ones")]
    Inputs(Tick),
    #[error("the outcomes of tick {0} are not the certified ones")]
    Outcomes(Tick),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        encode,
        keys::{PublicKey, Signature},
    };

    /// Few values in each field, so that many actions tie far into the comparison.
    fn action(seed: u32) -> Action {
        let [a, b, c, d, e, f, g, ..] = Domain::PAGE.hash_encoded(&seed).0;
        let body = ActionBody {
            world: [a % 2, 0, 0, a / 2 % 2],
            citizen: u32::from(b % 3) * 255,
            key: PublicKey([c % 2; 32]),
            sequence: u64::from(d % 2),
            expiry: Tick(u64::from(e % 2)),
            verb: vec![f % 2; usize::from(f % 3)].into(),
        };
        Action { body, signature: Signature([g; 64]) }
    }

    #[test]
    fn inputs_are_sorted_by_every_field_and_keep_the_lowest_signature_of_a_body() {
        let mut actions: Vec<_> = (0..1_000).map(action).collect();
        let inputs = Inputs::of(&actions);
        actions.sort();
        actions.dedup_by(|later, earlier| later.body == earlier.body);
        assert_eq!(*inputs, *actions);
    }

    #[test]
    fn a_record_gives_each_outcome_to_its_own_action_among_those_of_one_number() {
        let inputs = Inputs::new((0..1_000).map(action).filter(|a| a.world == [0; 4]).collect());
        for every in 1..9 {
            let outcome = |at: usize| at.is_multiple_of(every).then(|| encode(&(at as u32)).into());
            let outcomes: Vec<Option<Bytes>> = (0..inputs.len()).map(outcome).collect();
            let applied = inputs.iter().zip(outcomes.clone());
            let receipts =
                Receipts::new(applied.filter_map(|(a, o)| Some((a.citizen, Receipt::new(a, o?)))));
            assert_eq!(inputs.outcomes(&receipts), outcomes);
        }
    }
}
