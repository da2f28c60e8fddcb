//! The one gate for every change to what a tick computes or voters accept.
//!
//! A world has its [`Upgrade`]s in order. A seat whose build has the next one says so in the nonce of a
//! pledge, which every build records alike. Once all seats have, the tick records that the upgrade holds
//! from the next tick on. So all builds compute the same states until no seat has an older one.
//!
//! The gate needs no knowledge of the upgrade. A build that lacks it still computes the tick that opens
//! it, and then stops. No such build gets a seat, since a consent's sequence number tells its build.
//!
//! A pledge outlives its process, so the others [withhold theirs](crate::builds) beside a seat that has gone back.
//! A quorum that goes back to older builds and older logs after the last pledge can still certify
//! that tick without the record. The certificate then decides: see `Executed::following` in the state's crate.

use crate::{Records, RecordsMut, election, pledges::Statements, records::TAG};
use hollowmere_protocol::{
    Action, CommitteeChange, EntityId, Founding, HANDOVER_ID, Tick, Upgrade, WitnessId,
};

/// The entity whose record is the tag, and then the first tick of each upgrade. It is vacant before the first.
pub const UPGRADES_ID: EntityId = (1 << 24) - 703;

/// Those of a world.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Upgrades {
    pub newest: Upgrade,
    /// The first tick of the newest.
    pub since: Tick,
}

impl Upgrades {
    /// Those of the tick which follows these records.
    pub fn of(records: &impl Records) -> Self {
        Self::from_record(records.read(UPGRADES_ID).as_deref())
    }

    pub fn from_record(record: Option<&[u8]>) -> Self {
        let after = |before: Self, since| Self { newest: before.newest.next(), since };
        first_ticks(record).fold(Self::default(), after)
    }

    pub fn has(self, upgrade: Upgrade) -> bool {
        self.newest >= upgrade
    }

    /// What a seat names in its pledges if the newest upgrade of its build is `build`.
    pub fn to_pledge(self, build: Upgrade) -> Upgrade {
        build.min(self.newest.next())
    }

    /// Whether standing votes are counted in `tick` although none is cast, since their quorum or their rules
    /// may be new. Otherwise the next vote would carry them, even a vote against.
    pub(crate) fn recounts(self, tick: Tick, founding: &Founding) -> bool {
        self.has(Upgrade::CORRECTED_COUNTING)
            && (tick == self.since || tick == founding.committees.at(tick).first_tick())
    }

    /// Whether `action` can be a consent or an acceptance in `tick`. A newcomer whose build lacks one of
    /// the upgrades gets no seat, since the larger quorum could not rely on it.
    pub(crate) fn hears_consent(self, action: &Action, tick: Tick) -> bool {
        action.citizen == HANDOVER_ID
            && action.life().contains(&tick)
            && action.sequence >= self.newest.consent_sequence(Tick(0))
    }
}

/// The first tick of each upgrade in the record of [`UPGRADES_ID`], in their order.
pub fn first_ticks(record: Option<&[u8]>) -> impl Iterator<Item = Tick> {
    let (ticks, _) = record.and_then(|it| it.strip_prefix(&[TAG])).unwrap_or_default().as_chunks();
    ticks.iter().map(|&bytes| Tick(u64::from_le_bytes(bytes)))
}

/// What that record becomes if the next upgrade begins with `first_tick`.
pub fn record_with_next(record: Option<&[u8]>, first_tick: Tick) -> Vec<u8> {
    [record.unwrap_or(&[TAG]), &first_tick.0.to_le_bytes()].concat()
}

/// The seats of `tick` that have not pledged to the world's next upgrade.
pub fn awaited_seats(records: &impl Records, tick: Tick, founding: &Founding) -> Vec<WitnessId> {
    let is_awaited = |&seat: &WitnessId| pledged_in(records, seat, tick, founding).is_none();
    founding.committees.at(tick).witness_ids().filter(is_awaited).collect()
}

/// The tick that recorded the seat's pledge, if that is one to the world's next upgrade.
pub(crate) fn pledged_in(
    records: &impl Records,
    seat: WitnessId,
    tick: Tick,
    founding: &Founding,
) -> Option<Tick> {
    let pledge = Statements::read(records, seat, tick, founding).pledge?;
    pledge.value.is_to(Upgrades::of(records).newest.next()).then_some(pledge.tick)
}

/// Opens the gate at the end of `tick` if it is due. While a change of seats is waiting, its newcomers'
/// builds are unknown, and so are the builds behind the consents that are recorded.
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
        && is_settled()
        && awaited_seats(records, tick, founding).is_empty()
    {
        let record = record_with_next(records.read(UPGRADES_ID).as_deref(), tick.next());
        records.write(UPGRADES_ID, record);
        election::forget_consents(records);
    }
}
