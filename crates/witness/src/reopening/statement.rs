//! What the members of a reopening sign, and what it risks.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_ordering::is_epoch_untouched;
use hollowmere_protocol::{
    Committee, Domain, Epoch, Founding, Generation, Hash, Tick, WitnessId,
    keys::{Namespace, Signature, WitnessKey},
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const PURPOSE: &str = "hollowmere/reopening";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Statement {
    pub epoch: Epoch,
    /// The committee's id, which also names the world.
    pub committee: Hash,
    /// Higher than that of any statement that a member has signed before.
    pub round: u64,
    pub base: Tick,
    pub base_hash: Hash,
    /// By seat.
    pub members: Vec<Member>,
    /// Recent ticks whose records no member holds, and which witnesses may pass all the same. Oldest first.
    pub holes: Vec<Tick>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Member {
    pub seat: WitnessId,
    /// Kept only in memory, so no later process of this key can enter the generation.
    pub nonce: Hash,
    pub is_counted: bool,
}

/// The risks that an operator must accept by name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Accepted {
    /// Fewer than a quorum are counted, so fewer cheats than usual can fork the world.
    pub fork: bool,
    /// At most a third are counted, so the world can fork although nobody cheats.
    pub fork_without_cheats: bool,
    pub holes: bool,
}

impl Accepted {
    pub const ALL: Self = Self { fork: true, fork_without_cheats: true, holes: true };

    pub fn covers(self, needed: Self) -> bool {
        self.fork >= needed.fork
            && self.fork_without_cheats >= needed.fork_without_cheats
            && self.holes >= needed.holes
    }
}

impl Statement {
    pub fn hash(&self) -> Hash {
        Domain::named(PURPOSE).hash_encoded(self)
    }

    pub fn generation(&self) -> Generation {
        Generation { id: self.hash(), base: self.base }
    }

    /// A later reopening ranks higher, even if waivers have given it an earlier base.
    pub fn rank(&self) -> (Epoch, u64, Tick) {
        (self.epoch, self.round, self.base)
    }

    pub fn member(&self, seat: WitnessId) -> Option<&Member> {
        self.members.iter().find(|member| member.seat == seat)
    }

    /// `None` unless the members are a quorum of a known committee, and the base lies in its epoch.
    pub fn committee<'a>(&self, founding: &'a Founding) -> Option<&'a Arc<Committee>> {
        founding.committees.of(self.epoch).filter(|committee| {
            committee.id() == self.committee
                && (committee.first_tick() - 1..=committee.last_tick()).contains(&self.base)
                && self.members.len() >= committee.quorum()
                && self.members.is_sorted_by(|one, next| one.seat < next.seat)
                && self.members.iter().all(|it| committee.witness_ids().contains(&it.seat))
                && self.holes.is_sorted_by(|one, next| one < next)
                && self.holes.last().is_none_or(|&last| last <= self.base)
        })
    }

    /// The next committee, if it may have voted although no tick after the base is certified.
    fn successor<'a>(&self, committee: &'a Committee) -> Option<&'a Committee> {
        let next = committee.next().filter(|it| !is_epoch_untouched(self.base, it.first_tick()));
        next.map(|it| &**it)
    }

    /// The counted members, but for those who leave just after the base.
    pub fn counted(&self, committee: &Committee) -> usize {
        let leaves = |seat| self.successor(committee).is_some() && committee.is_leaving(seat);
        self.members.iter().filter(|it| it.is_counted && !leaves(it.seat)).count()
    }

    /// At a hand-over's switch the counted members must suffice in both committees. Before it, the next
    /// one can have certified nothing unless this one has certified the tick after the base.
    fn tallies<'a>(&self, committee: &'a Committee) -> [(usize, &'a Committee); 2] {
        let all = self.members.iter().filter(|it| it.is_counted).count();
        [
            (all, committee),
            (self.counted(committee), self.successor(committee).unwrap_or(committee)),
        ]
    }

    /// How few counted members can fork the world by cheating.
    pub fn cheats_to_fork(&self, committee: &Committee) -> usize {
        let [now, next] =
            self.tallies(committee).map(|(counted, of)| counted.saturating_sub(of.faults_max()));
        now.min(next)
    }

    pub fn risks(&self, committee: &Committee) -> Accepted {
        Accepted {
            fork: self.tallies(committee).iter().any(|(counted, of)| *counted < of.quorum()),
            fork_without_cheats: self.cheats_to_fork(committee) == 0,
            holes: !self.holes.is_empty(),
        }
    }

    pub fn sign(&self, key: &WitnessKey) -> Signature {
        key.ed25519().sign(&Namespace::new(PURPOSE, &self.committee), &self.hash().0)
    }

    pub fn is_signed_by(&self, committee: &Committee, seat: WitnessId, signed: &Signature) -> bool {
        let (card, namespace) =
            (committee.cards().get(usize::from(seat)), committee.namespace(PURPOSE));
        card.is_some_and(|card| card.ed25519.verify(&namespace, &self.hash().0, signed))
    }
}

/// A statement with the signature of every member, in their order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Reopening {
    pub statement: Statement,
    pub signatures: Vec<Signature>,
}

impl Reopening {
    pub fn is_valid(&self, founding: &Founding) -> bool {
        let Self { statement, signatures } = self;
        statement.committee(founding).is_some_and(|committee| {
            let mut pairs = statement.members.iter().zip(signatures);
            signatures.len() == statement.members.len()
                && pairs.all(|(member, it)| statement.is_signed_by(committee, member.seat, it))
        })
    }
}
