//! Records the witnesses' votes to share old history, and their pledges of what they hold.
//!
//! Both are ordinary actions under reserved ids, like an amendment's votes. The state only records a
//! pledge, and each witness judges for itself what the pledges allow.
//! `docs/reference/fragment-format.md` has the bytes.

use crate::{
    Records, RecordsMut,
    ballot::voters_key,
    records::{TAG, tagged, untagged},
    upgrades::Upgrades,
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

/// The seat that has this [`pledger_id`].
pub fn seat_of(id: EntityId) -> Option<WitnessId> {
    (IDS_MAX..PLEDGERS_END).contains(&id).then(|| (id - IDS_MAX) as WitnessId)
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
/// the witness pledges. The vote belongs to the seat's owner, and the pledge to one key in one seat.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Statements {
    /// The sequence number that the next vote must exceed. Without a vote, 0 bars none.
    pub last_vote: u64,
    pub vote: Option<Recorded<Vote>>,
    pub pledge: Option<Recorded<Pledge>>,
}

impl Statements {
    /// Those in a seat's `record` that were made by its holder in `tick`. A newcomer inherits none.
    pub fn of(record: Option<&[u8]>, seat: WitnessId, tick: Tick, founding: &Founding) -> Self {
        let Some(Self { last_vote, vote, pledge }) = record.and_then(untagged) else {
            return Self::default();
        };
        let since = seated_since(&founding.committees, seat, tick);
        let pledge = pledge.filter(|pledge| pledge.tick >= since);
        match vote {
            Some(vote) if vote.tick < since => Self { last_vote: 0, vote: None, pledge },
            vote => Self { last_vote, vote, pledge },
        }
    }

    /// As [`Self::of`] the seat's record among these.
    pub fn read(records: &impl Records, seat: WitnessId, tick: Tick, founding: &Founding) -> Self {
        Self::of(records.read(pledger_id(seat)).as_deref(), seat, tick, founding)
    }

    fn record(&self) -> Vec<u8> {
        tagged(self)
    }

    /// What `action` makes of its seat's record in `tick`, if it counts.
    pub fn after(
        action: &Action,
        records: &impl Records,
        tick: Tick,
        founding: &Founding,
    ) -> Option<Self> {
        let seat = seat_of(action.citizen)?;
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
        let (mut all, sequence) = (Self::read(records, seat, tick, founding), action.sequence);
        let counts = match statement {
            Statement::Vote(value) => {
                let is_new = all.last_vote < sequence || all.last_vote == 0 && all.vote.is_none();
                (all.last_vote, all.vote) = (sequence, Some(Recorded { sequence, tick, value }));
                // Or a thief of the witness's key could leave a number that no later vote exceeds.
                let is_bounded = !is_witness || sequence <= tick.0;
                is_bounded && is_new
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

/// For the first tick of an epoch. `heir` gives the seat that each seat's owner has in it. The owner's vote
/// goes there. A pledge stays only with the same key in the same seat, whose number names its fragments.
pub(crate) fn carry_over(
    records: &mut impl RecordsMut,
    heir: impl Fn(WitnessId) -> Option<WitnessId>,
    tick: Tick,
    founding: &Founding,
) {
    let (before, next) = (founding.committees.at(tick - 1), founding.committees.at(tick));
    // Owners move only down, into seats that are cleared by then.
    for (seat, card) in before.witness_ids().zip(before.cards()) {
        if next.cards().get(usize::from(seat)) == Some(card) {
            continue;
        }
        let Statements { last_vote, vote, .. } =
            Statements::read(records, seat, tick - 1, founding);
        records.write(pledger_id(seat), Vec::new());
        if let Some(heir) = heir(seat) {
            let vote = vote.map(|vote| Recorded { tick, ..vote });
            let carried = Statements { last_vote, vote, pledge: None };
            records.write(pledger_id(heir), carried.record());
        }
    }
}

/// For the tick in which a cold key comes into force. The last key's vote to share may be a thief's, and
/// goes unless it `is_trusted`. A vote to stop deletes nothing, and stays.
pub(crate) fn change_voters_key(
    records: &mut impl RecordsMut,
    seat: WitnessId,
    is_trusted: bool,
    tick: Tick,
    founding: &Founding,
) {
    let all = Statements::read(records, seat, tick, founding);
    let vote = all.vote.filter(|vote| is_trusted || vote.value == Vote::Stop);
    // No ballot counts that was made before, and the witness's key can still vote to stop.
    records.write(pledger_id(seat), Statements { last_vote: tick.0, vote, ..all }.record());
}

pub fn sharing(records: &impl Records) -> Option<Sharing> {
    sharing_in(&records.read(SHARING_ID)?)
}

/// Whether the world has made no choice on sharing, and this seat has no vote on it. `tick` is the records' own.
pub fn lacks_vote(
    records: &impl Records,
    seat: WitnessId,
    tick: Tick,
    founding: &Founding,
) -> bool {
    sharing(records).is_none() && Statements::read(records, seat, tick, founding).vote.is_none()
}

/// `record` is that of [`SHARING_ID`].
pub fn sharing_in(record: &[u8]) -> Option<Sharing> {
    untagged(record)
}

/// Counts a tick's inputs under the reserved ids before [`PLEDGERS_END`], and gives each one's outcome.
pub(crate) fn count(
    records: &mut impl RecordsMut,
    actions: &[Action],
    tick: Tick,
    founding: &Founding,
) -> Vec<Option<Vec<u8>>> {
    let mut has_vote = Upgrades::of(records).recounts(tick, founding);
    let outcomes = Vec::from_iter(actions.iter().map(|action| {
        let all = Statements::after(action, records, tick, founding)?;
        has_vote |= all.vote.as_ref().is_some_and(|vote| vote.tick == tick);
        records.write(action.citizen, all.record());
        Some(vec![TAG])
    }));
    if has_vote && let Some(sharing) = chosen(records, tick, founding) {
        records.write(SHARING_ID, tagged(&sharing));
    }
    outcomes
}

/// What the votes change at the end of `tick`, if anything.
fn chosen(records: &impl Records, tick: Tick, founding: &Founding) -> Option<Sharing> {
    let committee = founding.committees.at(tick);
    let vote = |seat| Statements::read(records, seat, tick, founding).vote;
    let votes = Vec::from_iter(committee.witness_ids().filter_map(vote).map(|vote| vote.value));
    let support = |vote: &Vote| votes.iter().filter(|&other| other == vote).count();
    let before = records.read(SHARING_ID).as_deref().and_then(sharing_in);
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
