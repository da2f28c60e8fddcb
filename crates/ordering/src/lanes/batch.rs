//! A batch: some actions, signed by the lane's owner so that anyone may pass it on.

use super::Demand;
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use hollowmere_host::time::UnixMs;
use hollowmere_protocol::{
    Action, ActionError, Committee, Domain, EpochFounding, Hash, WitnessId, decode_first, encode,
    keys::{Namespace, SecretKey, Signature, Signed},
};
use std::ops::Deref;

const BODY: Domain = Domain::named("hollowmere/batch/body");
const SIGNED: Domain = Domain::named("hollowmere/batch/signed");
const DIGEST: Domain = Domain::named("hollowmere/batch");

/// Names a batch. The default is a lane's start, before its first batch.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserializeBounded,
)]
pub struct Head {
    pub height: u64,
    pub digest: Hash,
}

/// What a batch's name is computed from. It proves who the batch's parent is, without the batch.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Link {
    pub parent: Head,
    /// Covers the signature too, or a relay could spoil a good batch's name.
    signed_hash: Hash,
}

impl Link {
    pub fn head(&self) -> Option<Head> {
        Some(Head { height: self.parent.height.checked_add(1)?, digest: DIGEST.hash_encoded(self) })
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct BatchBody {
    pub lane: WitnessId,
    pub parent: Head,
    /// A random number that its owner drew when it last started.
    pub start: u64,
    pub sealed_at: UnixMs,
    /// Whether it is the last one before a boundary.
    pub closing: bool,
    pub demand: Demand,
    pub actions: Vec<Action>,
}

/// On the wire and in the log it is `signature || body`.
#[derive(Debug)]
pub struct Batch {
    body: BatchBody,
    body_hash: Hash,
    signature: Signature,
    pub link: Link,
    pub head: Head,
    pub bytes: Bytes,
    /// Of all its actions.
    pub work: usize,
    pub joins: usize,
}

impl Batch {
    /// Small enough to be passed on to every peer at once, in about a hop.
    pub const BYTES_MAX: usize = 128 << 10;
    /// What a batch takes beside its actions.
    pub(crate) const HEAD_BYTES: usize = 135;

    /// What it counts for against a ration and a lane's free bytes: its size, or that of the shortest
    /// actions with as much work. So those bound units as well as bytes.
    pub(crate) fn weight(&self) -> usize {
        let of_work = Self::HEAD_BYTES + self.work * Action::HEAD_BYTES;
        of_work.min(Self::BYTES_MAX).max(self.bytes.len())
    }

    /// How many of these actions, from the first, fit into one batch.
    pub fn fitting(actions: &[Action], founding: &EpochFounding) -> usize {
        let (mut byte_count, mut work, mut joins) = (Self::HEAD_BYTES, 0, 0);
        let fitting = actions.iter().take_while(|action| {
            byte_count += borsh::object_length(action).expect("an action is small");
            work += action.work();
            joins += usize::from(action.is_join());
            byte_count <= Self::BYTES_MAX
                && work <= founding.batch_work_max()
                && joins <= founding.lane_joins_max()
        });
        fitting.count()
    }

    /// The first actions, as many as have no more than this work together, and the others.
    pub(crate) fn split_at_work(&self, mut work: usize) -> [&[Action]; 2] {
        if self.work <= work {
            return [&self.actions, &[]];
        }
        let fitting = self.actions.iter().map_while(|action| {
            work = work.checked_sub(action.work())?;
            Some(())
        });
        self.actions.split_at(fitting.count()).into()
    }

    /// Whether it has a join for a slot of another lane. No honest witness votes for such a batch.
    pub(crate) fn trespasses(&self, founding: &EpochFounding) -> bool {
        self.joins > 0 && !self.actions.iter().all(|action| founding.may_carry(self.lane, action))
    }

    pub fn namespace(committee: &Committee) -> Namespace {
        committee.ordering_namespace("hollowmere/batch")
    }

    pub fn seal(namespace: &Namespace, key: &SecretKey, body: BatchBody) -> Self {
        let encoded = encode(&body);
        let body_hash = BODY.hash(&encoded);
        let signature = key.sign(namespace, &body_hash.0);
        let bytes = [&signature.0[..], &encoded].concat().into();
        Self::new(body, body_hash, signature, bytes).expect("a lane is never that high")
    }

    /// Checks its form, but no signature.
    pub fn parse(bytes: Bytes, founding: &EpochFounding) -> Option<Self> {
        let (&signature, encoded) = bytes.split_first_chunk()?;
        if bytes.len() > Self::BYTES_MAX {
            return None;
        }
        let mut rest = encoded;
        let (lane, parent, start, sealed_at, closing, demand) = decode_first(&mut rest).ok()?;
        // The verbs stay where they are, so no action needs an allocation.
        let mut rest = bytes.slice_ref(rest);
        let actions = Action::take_list(&mut rest).ok()?;
        let body = BatchBody { lane, parent, start, sealed_at, closing, demand, actions };
        if !rest.is_empty() || !founding.witness_ids().contains(&body.lane) {
            return None;
        }
        let batch = Self::new(body, BODY.hash(encoded), Signature(signature), bytes.clone())?;
        (batch.work <= founding.batch_work_max()).then_some(batch)
    }

    fn new(body: BatchBody, body_hash: Hash, signature: Signature, bytes: Bytes) -> Option<Self> {
        let link =
            Link { parent: body.parent, signed_hash: SIGNED.hash_encoded(&(body_hash, signature)) };
        let head = link.head()?;
        let work = body.actions.iter().map(Action::work).sum();
        let joins = body.actions.iter().filter(|action| action.is_join()).count();
        Some(Self { body, body_hash, signature, link, head, bytes, work, joins })
    }

    /// Adds the batch's own signature and those of its actions. Fails if an action is malformed.
    pub(crate) fn add_signatures<'a>(
        &'a self,
        pool: &mut Vec<Signed<'a>>,
        namespace: &'a Namespace,
        founding: &'a EpochFounding,
        committee: &Committee,
    ) -> Result<(), ActionError> {
        let key = committee.cards()[usize::from(self.lane)].ed25519;
        pool.push(Signed { namespace, message: &self.body_hash.0, key, signature: self.signature });
        Action::add_signatures(&self.actions, &self.bytes, founding, pool)
    }
}

impl Deref for Batch {
    type Target = BatchBody;

    fn deref(&self) -> &BatchBody {
        &self.body
    }
}
