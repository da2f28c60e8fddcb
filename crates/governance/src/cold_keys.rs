//! A seat's **cold key** casts its ballots in place of the key on its card, and can give the seat to
//! another card with no other vote. `docs/reference/succession.md` has the bytes.
//!
//! The card's key adopts it, so a thief of that key could adopt one too. An adoption therefore needs a
//! notice, which any other word of the card's key begins again. A thief can block the owner, but cannot
//! win while the owner's witness reaches an honest door. Only in a seat's first minutes does an adoption count at once.
//!
//! All seats share one record, which is read only in ticks that have a ballot or begin an epoch.

use crate::{
    Records, RecordsMut,
    amendment::voter_id,
    ballot::{SEQUENCES_PER_TICK, is_cast},
    pledges,
    records::{TAG, tagged, untagged},
    succession::nominator_id,
    upgrades::Upgrades,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{
    Action, EntityId, Epoch, Founding, SeatChange, Tick, Upgrade, WitnessId, decode, encode,
    keys::PublicKey,
};

/// The entity whose record is the [`ColdKeys`]. It is vacant until the first adoption is announced.
pub const COLD_KEYS_ID: EntityId = (1 << 24) - 704;
/// In so many ticks from a card's first, its adoption needs no notice.
pub const FRESH_TICKS: u64 = 1_000;
const VERB_TAG: u8 = 0xfd;
/// Every client checks every hand-over for ever, and each one holds up other changes for its notice.
const ROTATION_GAP_MS: u64 = 30 * 86_400_000;

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct ColdKeys {
    /// Every later epoch has begun with a rotation.
    pub same_holders_since: Epoch,
    /// By seat, up to the last that has announced a key.
    seats: Vec<Custody>,
}

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserializeBounded,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Custody {
    #[default]
    Hot,
    /// The card's key still votes. With no `key`, an announcement was called off.
    Announced {
        key: Option<PublicKey>,
        due: Tick,
        next_sequence: u64,
    },
    Cold {
        key: PublicKey,
        rotates_from: Tick,
    },
}

impl ColdKeys {
    pub fn from_record(record: Option<&[u8]>) -> Option<Self> {
        untagged(record?)
    }

    pub fn of(records: &impl Records) -> Option<Self> {
        Self::from_record(records.read(COLD_KEYS_ID).as_deref())
    }

    pub fn custody(&self, seat: WitnessId) -> Custody {
        self.seats.get(usize::from(seat)).copied().unwrap_or_default()
    }

    fn set(&mut self, seat: WitnessId, custody: Custody) {
        self.seats.resize(self.seats.len().max(usize::from(seat) + 1), Custody::Hot);
        self.seats[usize::from(seat)] = custody;
    }
}

impl Custody {
    pub fn of(records: &impl Records, seat: WitnessId) -> Self {
        ColdKeys::of(records).map(|keys| keys.custody(seat)).unwrap_or_default()
    }

    pub fn cold_key(self) -> Option<PublicKey> {
        if let Self::Cold { key, .. } = self { Some(key) } else { None }
    }

    pub fn may_rotate(self, tick: Tick) -> bool {
        matches!(self, Self::Cold { rotates_from, .. } if rotates_from <= tick)
    }

    /// The sequence number with which the card's key takes a step towards `wanted` in `tick`, if one is open.
    pub fn next_step(self, wanted: Option<PublicKey>, tick: Tick) -> Option<u64> {
        match self {
            Self::Hot => wanted.map(|_| 0),
            Self::Announced { key, due, next_sequence } => {
                (key != wanted || key.is_some() && due <= tick).then_some(next_sequence)
            }
            Self::Cold { .. } => None,
        }
    }
}

/// "This seat's cold key is to be `key`." It goes under the seat's [`nominator_id`].
pub fn verb(key: Option<PublicKey>) -> Vec<u8> {
    encode(&(VERB_TAG, key))
}

pub fn of_verb(verb: &[u8]) -> Option<Option<PublicKey>> {
    decode(verb.strip_prefix(&[VERB_TAG])?).ok()
}

/// Whether `action` names a cold key, and lives long enough to count if a door admits it for `tick`.
pub fn is_lasting_word(action: &Action, tick: Tick) -> bool {
    of_verb(&action.verb).is_some() && action.expiry > tick + Action::LIFE_TICKS / 4
}

/// The seat whose custody `action` changes in `tick`, and what that becomes.
pub(crate) fn after(
    action: &Action,
    records: &impl Records,
    tick: Tick,
    founding: &Founding,
) -> Option<(WitnessId, Custody)> {
    let wanted = of_verb(&action.verb)?;
    let seat = WitnessId::try_from(action.citizen.checked_sub(nominator_id(0))?).ok()?;
    let custody = Custody::of(records, seat);
    if let Custody::Cold { rotates_from, .. } = custody {
        let is_cast = is_cast(action, nominator_id(0), records, tick, founding);
        return is_cast.then_some((seat, Custody::Cold { key: wanted?, rotates_from }));
    }
    // The number must be exactly the next, or a thief could use up all of them.
    let is_open = founding.committees.at(tick).witness_with(&action.key) == Some(seat)
        && action.life().contains(&tick)
        && custody.next_step(wanted, tick) == Some(action.sequence);
    let mut committees = founding.committees.iter().filter(|_| is_open);
    let seated_at = committees.find(|it| it.witness_with(&action.key).is_some())?.first_tick();
    let is_due = matches!(custody, Custody::Announced { key, .. } if key == wanted);
    let custody = match wanted.filter(|_| is_due || tick < seated_at + FRESH_TICKS) {
        Some(key) => Custody::Cold { key, rotates_from: tick },
        None => Custody::Announced {
            key: wanted,
            due: tick + u64::from(founding.notice_ticks).max(SeatChange::NOTICE_TICKS),
            next_sequence: action.sequence + 1,
        },
    };
    Some((seat, custody))
}

/// Counts the adoptions among `actions`, and fills in their `outcomes`.
pub(crate) fn count(
    records: &mut impl RecordsMut,
    (actions, outcomes): (&[Action], &mut [Option<Vec<u8>>]),
    tick: Tick,
    founding: &Founding,
) {
    let mut last_seat = None;
    for (action, outcome) in actions.iter().zip(outcomes) {
        let change = after(action, records, tick, founding);
        let Some((seat, custody)) = change.filter(|it| Some(it.0) != last_seat) else { continue };
        let same_holders_since = founding.committees.at(tick).epoch();
        let mut keys =
            ColdKeys::of(records).unwrap_or(ColdKeys { same_holders_since, seats: Vec::new() });
        let is_fresh = keys.custody(seat) == Custody::Hot;
        keys.set(seat, custody);
        records.write(COLD_KEYS_ID, tagged(&keys));
        // The last key's ballots may be a thief's. Numbers start high, so that no ballot counts again
        // which the new key signed for an earlier seat.
        if custody.cold_key().is_some() {
            for id in [voter_id(seat), nominator_id(seat)] {
                records.write(id, tagged(&tick.0.saturating_mul(SEQUENCES_PER_TICK)));
            }
            // A new seat's witness casts the vote of its settings just before it adopts its cold key.
            if Upgrades::of(records).has(Upgrade::CORRECTED_COUNTING) {
                pledges::change_voters_key(records, seat, is_fresh, tick, founding);
            }
        }
        (last_seat, *outcome) = (Some(seat), Some(vec![TAG]));
    }
}

/// For the first tick of an epoch. `heir` gives the seat that each seat's holder has in it.
pub(crate) fn carry_over(
    records: &mut impl RecordsMut,
    heir: impl Fn(WitnessId) -> Option<WitnessId>,
    is_rotation: bool,
    tick: Tick,
    founding: &Founding,
) {
    let Some(before) = ColdKeys::of(records) else { return };
    let committee = founding.committees.at(tick);
    let same_holders_since =
        if is_rotation { before.same_holders_since } else { committee.epoch() };
    let mut keys = ColdKeys { same_holders_since, seats: Vec::new() };
    for (seat, mut custody) in (0..).zip(before.seats) {
        let Some(seat) = heir(seat) else { continue };
        if let Custody::Cold { rotates_from, .. } = &mut custody
            && committee.newcomers().iter().any(|newcomer| newcomer.seat == seat)
        {
            *rotates_from = tick + ROTATION_GAP_MS / u64::from(founding.tick_ms);
        }
        keys.set(seat, custody);
    }
    records.write(COLD_KEYS_ID, tagged(&keys));
}
