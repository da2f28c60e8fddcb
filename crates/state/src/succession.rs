//! How a seat changes hands without a referee: a quorum nominates a card, and its owner accepts.
//!
//! Nominations and acceptances are ordinary actions under reserved ids, like an amendment's votes.
//! A newcomer accepts only once it is ready to vote, so one who never turns up changes nothing.
//! The acceptance writes the [`SeatChange`], which then cannot be called off. `docs/succession.md`
//! has the bytes.

use crate::{
    Ballot, Storage, World,
    amendment::{SCHEDULE_ID, Schedule, voter_id},
    ballot::{Choice, TAG, count_ballots, tagged, untagged},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{
    Action, Card, Certified, EntityId, Epoch, Founding, FoundingRecord, HANDOVER_ID, Handover,
    Hash, Header, IDS_MAX, SeatChange, Tick, WitnessId,
    keys::{BlsPublicKey, BlsSignature},
};

const _: () = assert!(IDS_MAX <= Nomination::FIRST_ID);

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
    fn card_of(action: &Action, nomination: &Nomination, tick: Tick) -> Option<Card> {
        let Self { epoch, seat, name, bls, possession } = untagged(&action.verb)?;
        let card = Card { name, ed25519: action.key, bls, possession };
        let accepts = action.citizen == HANDOVER_ID
            && action.life().contains(&tick)
            && card.name.len() <= Self::NAME_BYTES_MAX
            && (epoch, seat, card.hash()) == (nomination.epoch, nomination.seat, nomination.card);
        accepts.then_some(card)
    }
}

/// The newest change of a seat, whether or not it is in force yet.
pub fn newest_change(world: &World) -> Option<SeatChange> {
    SeatChange::of_record(&world.record(HANDOVER_ID)?)
}

/// The nomination that a quorum has made for the next epoch, and that nobody has accepted yet.
pub fn elected(world: &World, founding: &Founding) -> Option<Nomination> {
    elected_in(|id| world.record(id), founding)
}

fn elected_in<R: std::ops::Deref<Target = [u8]>>(
    record: impl Fn(EntityId) -> Option<R>,
    founding: &Founding,
) -> Option<Nomination> {
    // A stranger can make the door do this, so the nominations are compared as bytes.
    let ballots = Vec::from_iter(founding.witness_ids().filter_map(|id| record(nominator_id(id))));
    let undecoded = ballots.iter().filter_map(|it| it.get(size_of::<u8>() + size_of::<u64>()..));
    let mut choices = Vec::from_iter(undecoded);
    choices.sort_unstable();
    let choice = choices.chunk_by(|a, b| a == b).find(|equal| equal.len() >= founding.quorum())?[0];
    let nomination: Nomination = hollowmere_protocol::decode(choice).ok()?;
    let newest = record(HANDOVER_ID).as_deref().and_then(SeatChange::of_record);
    let epoch = newest.map_or(Epoch(0), |change| change.epoch);
    (nomination.epoch == epoch.next()).then_some(nomination)
}

/// The hand-over that a certified state holds, from the acceptance until the old committee's last tick.
pub fn handover(world: &World, certified: &Certified) -> Option<Handover> {
    let is_pending = newest_change(world)?.first_tick > certified.tick();
    is_pending.then(|| Handover {
        certificate: certified.certificate().clone(),
        entity: world.prove_entity(HANDOVER_ID),
    })
}

/// Whether a door should let `action` in for `tick`, which follows `world`.
pub fn admits(action: &Action, world: &World, tick: Tick, founding: &Founding) -> bool {
    if action.citizen != HANDOVER_ID {
        let record = world.record(action.citizen);
        return Ballot::<Nomination>::cast_by(action, record.as_deref(), tick, founding).is_some();
    }
    elected(world, founding).is_some_and(|it| Acceptance::card_of(action, &it, tick).is_some())
}

/// Begins the tick after `parent`, and returns its epoch. A newcomer inherits no vote: the leaver
/// could have left a sequence number that nothing exceeds.
pub(crate) fn begin_tick(storage: &mut impl Storage, parent: &Header) -> Epoch {
    let change = storage.record(HANDOVER_ID).and_then(SeatChange::of_record);
    let Some(change) = change.filter(|change| change.first_tick == parent.tick.next()) else {
        return parent.epoch;
    };
    storage.set_record(voter_id(change.seat), Vec::new());
    storage.set_record(nominator_id(change.seat), Vec::new());
    change.epoch
}

/// Counts a tick's inputs under the reserved ids up to [`HANDOVER_ID`], and gives each one's outcome.
pub(crate) fn count(
    storage: &mut impl Storage,
    actions: &[Action],
    tick: Tick,
    founding: &Founding,
) -> Vec<Option<Vec<u8>>> {
    let mut outcomes = count_ballots::<Nomination>(storage, actions, tick, founding);
    if let Some((place, change)) = accepted(storage, actions, tick, founding) {
        storage.set_record(HANDOVER_ID, change.record());
        outcomes[place] = Some(vec![TAG]);
    }
    outcomes
}

/// The change that one of these actions makes, and that action's place.
fn accepted(
    storage: &impl Storage,
    actions: &[Action],
    tick: Tick,
    founding: &Founding,
) -> Option<(usize, SeatChange)> {
    let newest = storage.record(HANDOVER_ID).and_then(SeatChange::of_record);
    if actions.is_empty() || newest.is_some_and(|pending| pending.first_tick > tick) {
        return None;
    }
    let nomination = elected_in(|id| storage.record(id), founding)?;
    let (place, card) = actions.iter().enumerate().find_map(|(place, action)| {
        Some((place, Acceptance::card_of(action, &nomination, tick)?))
    })?;
    let first_tick = tick + SeatChange::NOTICE_TICKS;
    let schedule = Schedule::from_record(storage.record(SCHEDULE_ID), founding);
    let tick_work = schedule.tick_work_at(first_tick);
    let Nomination { epoch, seat, address, url, .. } = nomination;
    let change = SeatChange { epoch, first_tick, seat, card, tick_work, address, url };
    // This costs a pairing. All acceptances of one nomination have the same card, so one check will do.
    founding.committees.check_change(tick, &change).is_ok().then_some((place, change))
}
