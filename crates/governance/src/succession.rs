//! How the committee changes without a referee. Its inputs are ordinary actions under reserved ids, like
//! an amendment's votes, and they write a [`CommitteeChange`], which then cannot be called off.
//!
//! An [`election`] makes any change. A [`Nomination`] and its [`Acceptance`] replace one seat: worlds
//! have those in their histories, so they count for ever. `docs/reference/succession.md` has the bytes.

use crate::{
    Ballot, Records, RecordsMut,
    amendment::{Amendment, SCHEDULE_ID, Schedule},
    ballot::{Choice, count_ballots},
    cold_keys, election,
    motion::{Candidate, Motion, Motions},
    pledges,
    records::{TAG, tagged, untagged},
    upgrades::Upgrades,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{
    Action, Arrival, Card, ChangeKind, Committee, CommitteeChange, EntityId, Epoch, Founding,
    FoundingRecord, HANDOVER_ID, Hash, Header, IDS_MAX, SeatChange, Tick, Upgrade, WitnessId,
    keys::{BlsPublicKey, BlsSignature},
};

const _: () = assert!(IDS_MAX <= Nomination::FIRST_ID);

/// The first id of each kind of record of which every seat has one. They belong to the seat's holder.
const SEAT_RECORDS: &[EntityId] = &[Amendment::FIRST_ID, Nomination::FIRST_ID];

/// The citizen id under which a witness nominates.
pub fn nominator_id(witness: WitnessId) -> EntityId {
    Nomination::FIRST_ID + EntityId::from(witness)
}

/// One witness's vote to give a seat to a card.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Nomination {
    /// The epoch that the change would begin, so no vote outlasts the next change of any seat.
    pub epoch: Epoch,
    pub seat: WitnessId,
    /// [`Card::hash`].
    pub card: Hash,
    pub address: String,
    pub url: String,
}

/// The newcomer's consent, and its word that it is ready. The action's key completes the card.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Acceptance {
    pub epoch: Epoch,
    pub seat: WitnessId,
    pub name: String,
    pub bls: BlsPublicKey,
    pub possession: BlsSignature,
}

impl Choice for Nomination {
    const FIRST_ID: EntityId = HANDOVER_ID - FoundingRecord::WITNESSES_MAX as EntityId;
}

impl Nomination {
    /// Withdraws an earlier nomination, since no change begins epoch 0.
    pub const NONE: Self = Self {
        epoch: Epoch(0),
        seat: 0,
        card: Hash::EMPTY,
        address: String::new(),
        url: String::new(),
    };

    pub fn verb(&self) -> Vec<u8> {
        tagged(self)
    }

    /// The nomination in a seat's `record` as a motion, if it could still be accepted after `committee`.
    pub fn standing(record: Option<&[u8]>, committee: &Committee) -> Option<Motion> {
        let Self { epoch, seat, card, address, url } = Ballot::<Self>::from_record(record)?.choice;
        let motion = Motion::Replace { seat, candidate: Candidate { card, address, url } };
        (epoch > committee.next().map_or(committee, |next| next).epoch()).then_some(motion)
    }
}

impl Acceptance {
    /// A longer name would not fit a verb.
    pub const NAME_BYTES_MAX: usize = 64;

    pub fn new(nomination: &Nomination, card: &Card) -> Self {
        let Card { name, bls, possession, .. } = card.clone();
        Self { epoch: nomination.epoch, seat: nomination.seat, name, bls, possession }
    }

    pub fn verb(&self) -> Vec<u8> {
        tagged(self)
    }

    /// The card of `action`, if that accepts this nomination in `tick`.
    fn card_of(
        action: &Action,
        nomination: &Nomination,
        upgrades: Upgrades,
        tick: Tick,
    ) -> Option<Card> {
        let Self { epoch, seat, name, bls, possession } = untagged(&action.verb)?;
        let card = Card { name, ed25519: action.key, bls, possession };
        let accepts = upgrades.hears_consent(action, tick)
            && card.name.len() <= Self::NAME_BYTES_MAX
            && (epoch, seat, card.hash()) == (nomination.epoch, nomination.seat, nomination.card);
        accepts.then_some(card)
    }
}

/// All that a seat with this `record` has standing in `tick`, in either form.
pub fn standing(record: Option<&[u8]>, committee: &Committee, tick: Tick) -> Vec<Motion> {
    let motions = Motions::from_record(record).counted_in(tick);
    motions.chain(Nomination::standing(record, committee)).collect()
}

/// The newest change of the committee, whether or not it is in force yet.
pub fn newest_change(records: &impl Records) -> Option<CommitteeChange> {
    CommitteeChange::of_record(&records.read(HANDOVER_ID)?)
}

/// The nomination that a quorum has made for the next epoch, and that nobody has accepted yet.
/// `committee` is that of the records' own tick.
pub fn elected(records: &impl Records, committee: &Committee) -> Option<Nomination> {
    // A stranger can make the door do this, so the nominations are compared as bytes.
    let ballots =
        Vec::from_iter(committee.witness_ids().filter_map(|id| records.read(nominator_id(id))));
    let undecoded = ballots.iter().filter_map(|it| it.get(size_of::<u8>() + size_of::<u64>()..));
    let mut choices = Vec::from_iter(undecoded);
    choices.sort_unstable();
    let choice =
        choices.chunk_by(|a, b| a == b).find(|equal| equal.len() >= committee.quorum())?[0];
    let nomination: Nomination = hollowmere_protocol::decode(choice).ok()?;
    let newest = records.read(HANDOVER_ID).as_deref().and_then(CommitteeChange::of_record);
    let epoch = newest.map_or(Epoch(0), |change| change.epoch);
    (nomination.epoch == epoch.next()).then_some(nomination)
}

/// Whether a door should let `action` in for `tick`, which follows `records`.
pub(crate) fn admits(
    action: &Action,
    records: &impl Records,
    tick: Tick,
    founding: &Founding,
) -> bool {
    if election::admits(action, records, tick, founding)
        || cold_keys::after(action, records, tick, founding).is_some()
    {
        return true;
    }
    if action.citizen != HANDOVER_ID {
        return Ballot::<Nomination>::cast_by(action, records, tick, founding).is_some();
    }
    elected(records, founding.committees.at(Tick(tick.0.saturating_sub(1))))
        .is_some_and(|it| Acceptance::card_of(action, &it, Upgrades::of(records), tick).is_some())
}

/// Begins the tick after `parent`, and returns its epoch. Votes move with their voters, and a newcomer
/// inherits none: the leaver could have left a sequence number that nothing exceeds.
pub(crate) fn begin_tick(
    records: &mut impl RecordsMut,
    parent: &Header,
    founding: &Founding,
) -> Epoch {
    let tick = parent.tick.next();
    let change = records.read(HANDOVER_ID).as_deref().and_then(CommitteeChange::of_record);
    let Some(change) = change.filter(|change| change.first_tick == tick) else {
        return parent.epoch;
    };
    let before = founding.committees.at(parent.tick);
    let is_rotation = election::is_rotation(records, change.epoch);
    let heir = |seat: WitnessId| {
        let heir = if is_rotation { Some(seat) } else { change.seat_after(seat, before.size()) };
        heir.filter(|_| before.witness_ids().contains(&seat))
    };
    // Holders move only down, into seats that are cleared by then.
    for seat in before.witness_ids().filter(|&seat| heir(seat) != Some(seat)) {
        for first_id in SEAT_RECORDS {
            let id = first_id + EntityId::from(seat);
            if let (Some(heir), Some(record)) = (heir(seat), records.read(id)) {
                records.write(first_id + EntityId::from(heir), record.into_owned());
            }
            records.write(id, Vec::new());
        }
    }
    let next = founding.committees.at(tick);
    cold_keys::carry_over(records, heir, is_rotation, tick, founding);
    election::carry_over(records, next, heir);
    if Upgrades::of(records).has(Upgrade::CORRECTED_COUNTING) {
        pledges::carry_over(records, heir, tick, founding);
    }
    if next.size() < before.size() {
        withdraw_nominations(records, next);
    }
    change.epoch
}

/// Nothing says by which epoch's numbers a [`Nomination`] from the notice of a removal names its seat.
fn withdraw_nominations(records: &mut impl RecordsMut, committee: &Committee) {
    for id in committee.witness_ids().map(nominator_id) {
        if let Some(ballot) = Ballot::<Nomination>::from_record(records.read(id).as_deref())
            && ballot.choice.epoch > committee.epoch()
        {
            records.write(id, tagged(&Ballot { choice: Nomination::NONE, ..ballot }));
        }
    }
}

/// Counts a tick's inputs under the reserved ids up to [`HANDOVER_ID`], and gives each one's outcome.
pub(crate) fn count(
    records: &mut impl RecordsMut,
    actions: &[Action],
    tick: Tick,
    founding: &Founding,
) -> Vec<Option<Vec<u8>>> {
    let mut outcomes = count_ballots::<Nomination>(records, actions, tick, founding);
    let newest = records.read(HANDOVER_ID).as_deref().and_then(CommitteeChange::of_record);
    let is_free = newest.is_none_or(|change| change.first_tick <= tick);
    let mut kind = None;
    if is_free
        && !actions.is_empty()
        && let Some((place, accepted)) = accepted(records, actions, tick, founding)
    {
        (outcomes[place], kind) = (Some(vec![TAG]), Some(accepted));
    }
    let may_change = is_free && kind.is_none();
    let elected = election::count(records, (actions, &mut outcomes), may_change, tick, founding);
    cold_keys::count(records, (actions, &mut outcomes), tick, founding);
    if let Some(kind) = kind.or(elected) {
        let (epoch, first_tick) =
            (founding.committees.at(tick).epoch().next(), tick + SeatChange::NOTICE_TICKS);
        let tick_work = Schedule::from_record(records.read(SCHEDULE_ID).as_deref(), founding)
            .tick_work_at(first_tick);
        records.write(HANDOVER_ID, CommitteeChange { epoch, first_tick, tick_work, kind }.record());
    }
    outcomes
}

/// The change that an [`Acceptance`] among these actions makes, and that action's place.
fn accepted(
    records: &impl Records,
    actions: &[Action],
    tick: Tick,
    founding: &Founding,
) -> Option<(usize, ChangeKind)> {
    let nomination = elected(records, founding.committees.at(tick))?;
    let (place, card) = actions.iter().enumerate().find_map(|(place, action)| {
        Some((place, Acceptance::card_of(action, &nomination, Upgrades::of(records), tick)?))
    })?;
    // This costs a pairing. All acceptances of one nomination have the same card, so one check will do.
    card.check().ok()?;
    let Nomination { seat, address, url, .. } = nomination;
    let kind = ChangeKind::Replace(seat, Arrival { card, address, url });
    founding.check_change(tick, &kind).is_ok().then_some((place, kind))
}
