//! Which rules count the witnesses' votes. `docs/counting.md` lists how the two sets differ.
//!
//! A world that this build founds has the corrected counting in its first state. An older world keeps
//! the first counting, by which its history replays, until every seat has said that its build has the
//! corrected one. A seat says so in the nonce of a pledge, which every build records alike. So all builds
//! compute the same states until no seat has an old one.
//!
//! A word outlives its build, so a quorum that has gone back can certify the tick of the switch without
//! the switch. The certificate then decides: see `Executed::following` in the state's crate.

use crate::{
    Records, RecordsMut, election,
    pledges::Statements,
    records::{tagged, untagged},
};
use hollowmere_protocol::{
    Action, CommitteeChange, EntityId, Founding, HANDOVER_ID, Tick, WitnessId,
};

/// The entity whose record is the first tick of the corrected counting. It is vacant before that tick.
pub const COUNTING_ID: EntityId = (1 << 24) - 703;
/// Builds that lack the corrected counting give their consents smaller sequence numbers.
const CONSENT_SEQUENCE_MIN: u64 = 1 << 52;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counting {
    First,
    Corrected { first_tick: Tick },
}

impl Counting {
    /// That of the tick which follows these records.
    pub fn of(records: &impl Records) -> Self {
        Self::from_record(records.read(COUNTING_ID).as_deref())
    }

    pub fn from_record(record: Option<&[u8]>) -> Self {
        record.and_then(untagged).map_or(Self::First, |first_tick| Self::Corrected { first_tick })
    }

    /// The record of [`COUNTING_ID`] from that tick on.
    pub fn record(first_tick: Tick) -> Vec<u8> {
        tagged(&first_tick)
    }

    pub fn is_corrected(self) -> bool {
        self != Self::First
    }

    /// Whether standing votes are counted in `tick` although none is cast, since their quorum may be new.
    /// Otherwise the next vote would carry them, even a vote against.
    pub(crate) fn recounts(self, tick: Tick, founding: &Founding) -> bool {
        let Self::Corrected { first_tick } = self else { return false };
        tick == first_tick || tick == founding.committees.at(tick).first_tick()
    }

    /// Whether `action` can be a consent or an acceptance in `tick`. A newcomer whose build counts by
    /// other rules gets no seat, since the larger quorum could not rely on it.
    pub(crate) fn hears_consent(self, action: &Action, tick: Tick) -> bool {
        action.citizen == HANDOVER_ID
            && action.life().contains(&tick)
            && (self == Self::First || action.sequence >= CONSENT_SEQUENCE_MIN)
    }
}

/// The sequence number for a consent or an acceptance that has this expiry.
pub fn consent_sequence(expiry: Tick) -> u64 {
    CONSENT_SEQUENCE_MIN + expiry.0
}

/// The seats of `tick` that have not said that their builds have the corrected counting.
pub fn awaited_seats(records: &impl Records, tick: Tick, founding: &Founding) -> Vec<WitnessId> {
    let has_said = |seat| {
        let pledge = Statements::read(records, seat, tick, founding).pledge;
        pledge.is_some_and(|pledge| pledge.value.knows_corrected_counting())
    };
    founding.committees.at(tick).witness_ids().filter(|&seat| !has_said(seat)).collect()
}

/// Ends the counting of `tick`. While a change of seats is waiting, its newcomers' builds are unknown.
pub(crate) fn end_tick(
    records: &mut impl RecordsMut,
    has_statement: bool,
    tick: Tick,
    founding: &Founding,
) {
    let is_settled = || {
        let change = records.read(HANDOVER_ID).as_deref().and_then(CommitteeChange::of_record);
        change.is_none_or(|change| change.first_tick <= tick)
    };
    if (has_statement || tick == founding.committees.at(tick).first_tick())
        && Counting::of(records) == Counting::First
        && is_settled()
        && awaited_seats(records, tick, founding).is_empty()
    {
        records.write(COUNTING_ID, Counting::record(tick.next()));
        election::forget_consents(records);
    }
}
