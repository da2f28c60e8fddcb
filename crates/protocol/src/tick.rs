//! A tick: what went in, and the header whose hash the witnesses sign.

use crate::{
    Action, Certificate, CertificateError, Certified, Domain, ENTITY_DEPTH, Epoch, Founding, Hash,
    Receipts, Seed, Serial, Spread, Tick,
    encoding::{DecodeError, encode, take, take_list, take_slice, unless_followed},
    sort,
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
        Self::of_on(&Serial, &[&actions])
    }

    pub fn of<'a>(actions: impl IntoIterator<Item = &'a Action>) -> Self {
        Self::of_on(&Serial, &Vec::from_iter(actions.into_iter().map(std::slice::from_ref)))
    }

    /// Of the actions in all these lists.
    pub fn of_on(threads: &impl Spread, lists: &[&[Action]]) -> Self {
        Self { actions: sort::distinct(threads, lists), seed: None }
    }

    /// Decodes them off the front of `bytes`, as [`Action::take`] does.
    pub fn take(bytes: &mut Bytes) -> Result<Self, DecodeError> {
        Ok(Self { actions: Action::take_list(bytes)?, seed: take(bytes)? })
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

    /// As [`Self::root`]. Each thread encodes and hashes some pieces of the whole.
    pub fn root_on(&self, threads: &impl Spread) -> Hash {
        const PIECE_BYTES: usize = 64 << 10;
        let count = encode(&(self.len() as u32));
        // For each piece: the action in which it begins, and how many of that one's bytes come before.
        let (mut starts, mut offset) = (vec![(0, 0)], count.len());
        let lengths = self.iter().map(Action::encoded_len).chain([encode(&self.seed).len()]);
        for (at, length) in lengths.enumerate() {
            while starts.len() * PIECE_BYTES < offset + length {
                starts.push((at, starts.len() * PIECE_BYTES - offset));
            }
            offset += length;
        }
        let piece_count = starts.len();
        if piece_count == 1 {
            return self.root();
        }
        let values =
            threads.map(starts.into_iter().enumerate().collect(), |(number, (first, before))| {
                let (mut bytes, end) =
                    (Vec::with_capacity(PIECE_BYTES + 1024), before + PIECE_BYTES);
                bytes.extend(count.iter().filter(|_| number == 0));
                let mut actions = self[first..].iter();
                while bytes.len() < end
                    && let Some(action) = actions.next()
                {
                    action.serialize(&mut bytes).expect("writing to memory cannot fail");
                }
                bytes.extend(encode(&self.seed));
                bytes.truncate(end);
                Domain::INPUTS.hash_piece(&bytes[before..], number * PIECE_BYTES)
            });
        Domain::INPUTS.merge_each(values, [piece_count])[0]
    }

    /// As a [`TickRecord`] holds them.
    pub fn outcomes(&self, receipts: &Receipts) -> Vec<Option<Bytes>> {
        self.borrowed_outcomes(receipts).into_iter().map(Option::<&Bytes>::cloned).collect()
    }

    pub fn borrowed_outcomes<'a>(&self, receipts: &'a Receipts) -> Vec<Option<&'a Bytes>> {
        let mut receipts = receipts.iter().peekable();
        let outcomes = self.iter().enumerate().map(|(at, action)| {
            let name = |a: &Action| (a.citizen, a.key, a.sequence);
            // Only among actions of one name, which are neighbours, does it take a hash to tell.
            let is_last = self.get(at + 1).is_none_or(|next| name(next) != name(action));
            let own = receipts.next_if(|(citizen, receipt)| {
                (*citizen, receipt.key, receipt.sequence) == name(action)
                    && (is_last || receipt.action == action.id())
            });
            own.map(|(_, receipt)| &receipt.outcome)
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

    /// As [`crate::decode`], but verbs and outcomes are slices, and keep the whole buffer alive.
    pub fn decode(mut bytes: Bytes) -> Result<Self, DecodeError> {
        let (certificate, inputs) = (take(&mut bytes)?, Inputs::take(&mut bytes)?);
        let outcome =
            |bytes: &mut Bytes| take::<bool>(bytes)?.then(|| take_slice(bytes)).transpose();
        let outcomes = take_list(&mut bytes, 1, outcome)?;
        unless_followed(Self { certificate, inputs, outcomes }, &bytes)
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
        self.receipts_on(&Serial)
    }

    pub fn receipts_on(&self, threads: &impl Spread) -> Result<Receipts, RecordError> {
        let header = &self.certificate.header;
        if self.inputs.root_on(threads) != header.inputs || !self.inputs.is_sorted() {
            return Err(RecordError::Inputs(header.tick));
        }
        let mut applied = self.inputs.iter().zip(&self.outcomes).filter(|it| it.1.is_some());
        let in_tree = applied.all(|(action, _)| action.citizen >> (2 * ENTITY_DEPTH) == 0);
        if self.outcomes.len() != self.inputs.len() || !in_tree {
            return Err(RecordError::Outcomes(header.tick));
        }
        let receipts =
            Receipts::from_outcomes(threads, &self.inputs, |at| self.outcomes[at].as_deref());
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
        ActionBody, Receipt, decode,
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

    /// Splits work as so many threads would.
    struct Split(usize);

    impl Spread for Split {
        fn count(&self) -> usize {
            self.0
        }

        fn map<T: Send, U: Send>(&self, items: Vec<T>, each: impl Fn(T) -> U) -> Vec<U> {
            items.into_iter().map(each).collect()
        }
    }

    #[test]
    fn inputs_are_the_same_on_any_number_of_threads() {
        for citizens in [1, 40, 100_000] {
            let mut actions: Vec<_> = (0..20_000).map(action).collect();
            (0..).zip(&mut actions).for_each(|(at, it)| it.body.citizen = at * 7_919 % citizens);
            let lists = Vec::from_iter(actions.chunks(700).flat_map(|it| [it, &[]]));
            let all = [1, 2, 7].map(|count| Inputs::of_on(&Split(count), &lists));
            actions.sort();
            actions.dedup_by(|later, earlier| later.body == earlier.body);
            assert!(all.iter().all(|inputs| **inputs == *actions));
            assert_eq!(all[0].root_on(&Serial), all[0].root());
        }
    }

    #[test]
    fn the_root_is_the_same_wherever_a_piece_ends() {
        let seed = Seed { leader: 3, signature: crate::keys::BlsSignature([5; 48]) };
        for length in (65_200..65_600).chain([0, 200_000]) {
            let mut actions = vec![action(0), action(1)];
            actions[0].body.verb = vec![7; length].into();
            let inputs = Inputs { actions, seed: Some(seed) };
            assert_eq!(inputs.root_on(&Serial), Domain::INPUTS.hash(&encode(&inputs)));
        }
    }

    #[test]
    fn a_record_decodes_into_slices_exactly_when_and_as_it_decodes_into_copies() {
        let certificate = crate::decode_first(&mut &[0; 1_000][..]).unwrap();
        let outcomes = vec![Some(vec![1, 2].into()), None, Some(Bytes::new())];
        let record =
            TickRecord { certificate, inputs: Inputs::new((0..3).map(action).collect()), outcomes };
        let whole = encode(&record);
        assert_eq!(TickRecord::decode(whole.clone().into()), Ok(record));
        for (at, byte) in (0..=whole.len()).flat_map(|at| [0, 1, 2, 255].map(|byte| (at, byte))) {
            let changed = [&whole[..at], &[byte], whole.get(at + 1..).unwrap_or_default()].concat();
            for bytes in [changed, whole[..at].to_vec()] {
                assert_eq!(decode(&bytes).ok(), TickRecord::decode(bytes.into()).ok());
            }
        }
    }
}
