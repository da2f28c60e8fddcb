//! What a seat can nominate. Its motions stand side by side, each until it is carried out, withdrawn
//! or a month old. [`crate::election`] counts them, and `docs/reference/succession.md` has the bytes.

use crate::records::{tagged, untagged};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{Committee, Epoch, Founding, Hash, Tick, WitnessId, decode, encode};
use serde::{Deserialize, Serialize};

/// Starts the verb of a [`Vote`], and that of a [`Consent`](crate::election::Consent).
pub(crate) const VERB_TAG: u8 = 0xfe;
/// A seat's record holds no more, so a cheat cannot make the count slow.
pub const MOTIONS_MAX: usize = 96;
/// Otherwise cheats could complete a quorum with votes that their voters have long forgotten.
const LIFE_MS: u64 = 30 * 86_400_000;

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
pub struct Candidate {
    /// [`Card::hash`](hollowmere_protocol::Card::hash).
    pub card: Hash,
    pub address: String,
    pub url: String,
}

/// Of those that are elected together, the least is carried out first.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Motion {
    Replace {
        seat: WitnessId,
        candidate: Candidate,
    },
    /// Rising. One byte for each lets a verb name nearly all seats.
    Remove {
        seats: Vec<u8>,
    },
    /// A group is seated whole or not at all, since its cheats could otherwise come first and be more
    /// than a third. The motion counts once it has `count` candidates.
    Add {
        count: u8,
        candidates: Vec<Candidate>,
    },
    /// With those that were added before.
    AddSlots {
        total: u32,
    },
}

/// A voter has one motion on each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Subject {
    Seat(WitnessId),
    Removal,
    Growth,
    Slots,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Vote {
    For(Motion),
    /// The next candidate of the voter's [`Motion::Add`], since a verb has room for only one.
    AlsoAdd {
        place: u8,
        candidate: Candidate,
    },
    /// `None` withdraws all.
    Withdraw(Option<Subject>),
}

impl Motion {
    pub fn subject(&self) -> Subject {
        match *self {
            Self::Replace { seat, .. } => Subject::Seat(seat),
            Self::Remove { .. } => Subject::Removal,
            Self::Add { .. } => Subject::Growth,
            Self::AddSlots { .. } => Subject::Slots,
        }
    }

    pub fn candidates(&self) -> &[Candidate] {
        match self {
            Self::Replace { candidate, .. } => std::slice::from_ref(candidate),
            Self::Add { candidates, .. } => candidates,
            Self::Remove { .. } | Self::AddSlots { .. } => &[],
        }
    }

    /// The votes that make this motion, in their order.
    pub fn votes(&self) -> Vec<Vote> {
        let Self::Add { count, candidates } = self.clone() else {
            return vec![Vote::For(self.clone())];
        };
        let vote = |(place, candidate)| match place {
            0 => Vote::For(Self::Add { count, candidates: vec![candidate] }),
            _ => Vote::AlsoAdd { place, candidate },
        };
        (0..=u8::MAX).zip(candidates).map(vote).collect()
    }

    fn is_whole(&self) -> bool {
        !matches!(self, Self::Add { count, candidates } if candidates.len() != usize::from(*count))
    }

    /// What is left to do in the `next` committee. `heir` gives the seat that each seat's holder has there.
    fn carried_over(
        self,
        next: &Committee,
        heir: impl Fn(WitnessId) -> Option<WitnessId>,
    ) -> Option<Self> {
        match self {
            Self::Replace { seat, candidate } => {
                Some(Self::Replace { seat: heir(seat)?, candidate })
            }
            Self::Remove { seats } => {
                let heirs = seats.into_iter().filter_map(|seat| heir(seat.into()));
                let mut seats = Vec::from_iter(heirs.map(|seat| seat as u8));
                seats.sort_unstable();
                (!seats.is_empty()).then_some(Self::Remove { seats })
            }
            Self::AddSlots { total } if total <= next.slots().added() => None,
            Self::Add { .. } | Self::AddSlots { .. } => Some(self),
        }
    }
}

impl Vote {
    /// The vote counts in this epoch, by whose numbers it names seats, and after mere rotations.
    pub fn verb(&self, epoch: Epoch) -> Vec<u8> {
        encode(&(VERB_TAG, epoch, self))
    }

    pub fn of_verb(verb: &[u8], epochs: std::ops::RangeInclusive<Epoch>) -> Option<Self> {
        let (named, vote): (Epoch, Self) = decode(verb.strip_prefix(&[VERB_TAG])?).ok()?;
        epochs.contains(&named).then_some(vote)
    }
}

/// One seat's motions, each with the last tick in which it counts.
#[derive(Default)]
pub struct Motions(Vec<(Tick, Motion)>);

impl Motions {
    /// `record` is that of the seat's [`nominator_id`](crate::succession::nominator_id).
    pub fn from_record(record: Option<&[u8]>) -> Self {
        match record.and_then(untagged::<(u64, Epoch, _)>) {
            Some((_, Epoch(0), motions)) => Self(motions),
            _ => Self::default(),
        }
    }

    /// The 0 stands where a [`Nomination`](crate::succession::Nomination) has its epoch.
    pub(crate) fn record(&self, sequence: u64) -> Vec<u8> {
        tagged(&(sequence, Epoch(0), &self.0))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn counted_in(self, tick: Tick) -> impl Iterator<Item = Motion> {
        self.0.into_iter().filter(move |(until, it)| tick <= *until && it.is_whole()).map(|it| it.1)
    }

    /// Whether these motions are as `vote` would leave them.
    pub fn reflect(&self, vote: &Vote) -> bool {
        let on = |subject| self.0.iter().map(|it| &it.1).find(|it| it.subject() == subject);
        let is_part_of = |subject| on(subject).is_some_and(|it| it.votes().contains(vote));
        match vote {
            Vote::For(motion) => is_part_of(motion.subject()),
            Vote::AlsoAdd { .. } => is_part_of(Subject::Growth),
            Vote::Withdraw(Some(subject)) => on(*subject).is_none(),
            Vote::Withdraw(None) => self.is_empty(),
        }
    }

    /// Returns whether the vote counts.
    pub(crate) fn cast(&mut self, vote: Vote, tick: Tick, founding: &Founding) -> bool {
        self.0.retain(|&(until, _)| tick <= until);
        match vote {
            Vote::For(motion) => {
                self.0.retain(|(_, other)| other.subject() != motion.subject());
                if self.0.len() == MOTIONS_MAX {
                    return false;
                }
                self.0.push((tick + LIFE_MS / u64::from(founding.tick_ms), motion));
            }
            Vote::AlsoAdd { place, candidate } => {
                let growth = self.0.iter_mut().find(|(_, it)| it.subject() == Subject::Growth);
                let Some((_, Motion::Add { count, candidates })) = growth else { return false };
                let place = usize::from(place);
                if place != candidates.len() || place >= Committee::GROUP_MAX.min((*count).into()) {
                    return false;
                }
                candidates.push(candidate);
            }
            Vote::Withdraw(subject) => {
                self.0.retain(|(_, motion)| subject.is_some_and(|it| it != motion.subject()));
            }
        }
        true
    }

    /// Into the `next` committee, which has `seated` these cards.
    pub(crate) fn carried_over(
        self,
        next: &Committee,
        seated: &[Hash],
        heir: impl Fn(WitnessId) -> Option<WitnessId>,
    ) -> Self {
        let is_open =
            |motion: &Motion| motion.candidates().iter().all(|it| !seated.contains(&it.card));
        let open = self.0.into_iter().filter(|(_, motion)| is_open(motion));
        Self(open.filter_map(|(until, it)| Some((until, it.carried_over(next, &heir)?))).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mixture_of_two_groups_reflects_neither() {
        let group = |cards: [u8; 3]| {
            let candidate =
                |it| Candidate { card: Hash([it; 32]), address: String::new(), url: String::new() };
            Motion::Add { count: 3, candidates: cards.map(candidate).into() }
        };
        let standing = Motions(vec![(Tick::MAX, group([1, 2, 6]))]);
        let stands = |cards| group(cards).votes().iter().all(|vote| standing.reflect(vote));
        assert_eq!([[1, 2, 3], [4, 5, 6], [1, 2, 6]].map(stands), [false, false, true]);
    }
}
