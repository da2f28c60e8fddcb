//! Records the witnesses' votes to share old history, and their pledges of what they hold.
//!
//! Both are ordinary actions under reserved ids, like an amendment's votes. The state only records a
//! pledge, and each witness judges for itself what the pledges allow. `docs/fragment-format.md` has the bytes.

use crate::{
    Storage, World,
    ballot::{Records, TAG, tagged, untagged, voters_key},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{
    Action, EntityId, Founding, FoundingRecord, IDS_MAX, Tick, WitnessId,
    pledge::{Pledge, Recorded, Sharing, Terms, Vote, seated_since},
};

/// The first id after those under which seats pledge.
pub const PLEDGERS_END: EntityId = IDS_MAX + FoundingRecord::WITNESSES_MAX as EntityId;
/// The entity whose record is the world's [`Sharing`]. It is vacant until the world has chosen.
pub const SHARING_ID: EntityId = (1 << 24) - 705;
/// In every verb, so that no action in a history from before pledges reads as one.
const MARK: [u8; 8] = *b"HMSHARE1";

/// The citizen id under which a witness votes on sharing, and pledges.
pub fn pledger_id(seat: WitnessId) -> EntityId {
    IDS_MAX + EntityId::from(seat)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Statement {
    Vote(Vote),
    Pledge(Pledge),
}

impl Statement {
    pub fn verb(&self) -> Vec<u8> {
        tagged(&(MARK, self))
    }
}

/// A seat's newest statements. Each kind has its own sequence numbers, since an operator votes while
/// the witness pledges.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Statements {
    pub vote: Option<Recorded<Vote>>,
    pub pledge: Option<Recorded<Pledge>>,
}

impl Statements {
    /// Those in a seat's `record` that were made by its holder in `tick`. A newcomer inherits none.
    pub fn of(record: Option<&[u8]>, seat: WitnessId, tick: Tick, founding: &Founding) -> Self {
        let Some((_, Self { vote, pledge })) = record.and_then(untagged::<(u64, Self)>) else {
            return Self::default();
        };
        let since = seated_since(&founding.committees, seat, tick);
        Self {
            vote: vote.filter(|vote| vote.tick >= since),
            pledge: pledge.filter(|pledge| pledge.tick >= since),
        }
    }

    /// The record starts like a ballot's, with the sequence number of the last vote.
    fn record(&self) -> Vec<u8> {
        tagged(&(self.vote.as_ref().map_or(0, |vote| vote.sequence), self))
    }

    /// What `action` makes of its seat's record in `tick`, if it counts.
    pub fn after(
        action: &Action,
        records: &impl Records,
        tick: Tick,
        founding: &Founding,
    ) -> Option<Self> {
        let seat = WitnessId::try_from(action.citizen.checked_sub(IDS_MAX)?).ok()?;
        let committee = founding.committees.at(tick);
        let is_witness = committee.cards().get(usize::from(seat))?.ed25519 == action.key;
        let (MARK, statement) = untagged::<([u8; 8], Statement)>(&action.verb)? else {
            return None;
        };
        // To choose deleting takes the key that votes on the rules. Either key can stop it.
        let is_voter = || voters_key(records, committee, seat) == Some(action.key);
        let is_signed = match statement {
            Statement::Vote(Vote::Share(_)) => is_voter(),
            Statement::Vote(Vote::Stop) => is_witness || is_voter(),
            Statement::Pledge(_) => is_witness,
        };
        (is_signed && action.life().contains(&tick)).then_some(())?;
        let record = records.read(action.citizen);
        let (mut all, sequence) =
            (Self::of(record.as_deref(), seat, tick, founding), action.sequence);
        let counts = match statement {
            Statement::Vote(value) => {
                let last = all.vote.replace(Recorded { sequence, tick, value });
                // Or a thief of the witness's key could leave a number that no later vote exceeds.
                let is_bounded = !is_witness || sequence <= tick.0;
                is_bounded && last.is_none_or(|last| last.sequence < sequence)
            }
            // A compare-and-swap, so that a pledge which a cheat has held back cannot undo a withdrawal.
            Statement::Pledge(value) => {
                let last = all.pledge.replace(Recorded { sequence, tick, value });
                sequence == last.map_or(0, |last| last.sequence + 1)
            }
        };
        counts.then_some(all)
    }
}

/// Deletes a seat's vote to share. Its pledge stays, and so does a vote to stop, which deletes nothing.
pub(crate) fn forget_vote(
    storage: &mut impl Storage,
    seat: WitnessId,
    tick: Tick,
    founding: &Founding,
) {
    let all = Statements::of(storage.record(pledger_id(seat)), seat, tick, founding);
    let Some(vote) = all.vote else { return };
    // A thief may have left a number that no later vote exceeds.
    let vote = (vote.value == Vote::Stop).then_some(Recorded { sequence: 0, ..vote });
    storage.set_record(pledger_id(seat), Statements { vote, ..all }.record());
}

pub fn sharing(world: &World) -> Option<Sharing> {
    sharing_in(&world.record(SHARING_ID)?)
}

/// `record` is that of [`SHARING_ID`].
pub fn sharing_in(record: &[u8]) -> Option<Sharing> {
    untagged(record)
}

/// Counts a tick's inputs under the reserved ids before [`PLEDGERS_END`], and gives each one's outcome.
pub(crate) fn count(
    storage: &mut impl Storage,
    actions: &[Action],
    tick: Tick,
    founding: &Founding,
) -> Vec<Option<Vec<u8>>> {
    let mut has_vote = false;
    let outcomes = Vec::from_iter(actions.iter().map(|action| {
        let all = Statements::after(action, storage, tick, founding)?;
        has_vote |= all.vote.as_ref().is_some_and(|vote| vote.tick == tick);
        storage.set_record(action.citizen, all.record());
        Some(vec![TAG])
    }));
    if has_vote && let Some(sharing) = chosen(storage, tick, founding) {
        storage.set_record(SHARING_ID, tagged(&sharing));
    }
    outcomes
}

/// What the votes change at the end of `tick`, if anything.
fn chosen(storage: &impl Storage, tick: Tick, founding: &Founding) -> Option<Sharing> {
    let committee = founding.committees.at(tick);
    let vote = |seat| Statements::of(storage.record(pledger_id(seat)), seat, tick, founding).vote;
    let votes = Vec::from_iter(committee.witness_ids().filter_map(vote).map(|vote| vote.value));
    let support = |vote: &Vote| votes.iter().filter(|&other| other == vote).count();
    let before = storage.record(SHARING_ID).and_then(sharing_in);
    // Stopping is safe, so one honest vote is enough, and cheats cannot keep deletions going.
    if support(&Vote::Stop) > committee.faults_max() {
        return Some(Sharing { first_tick: Tick::MAX, ..before? });
    }
    let Vote::Share(terms) = *votes.iter().find(|vote| support(vote) >= committee.quorum())? else {
        return None;
    };
    // What was coded and deleted depends on the terms, and a late vote must not begin a new notice.
    let is_change = before.is_none_or(|before| before == Sharing { terms, first_tick: Tick::MAX });
    let first_tick = tick.saturating_add(u64::from(founding.notice_ticks) + 1);
    (is_change && terms.is_sound() && committee.size() >= Terms::SEATS_MIN)
        .then_some(Sharing { terms, first_tick })
}

#[cfg(test)]
mod tests;
