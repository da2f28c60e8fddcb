//! How the rules and the cap on work change without a referee: witnesses vote, and a quorum of equal votes amends.
//!
//! A vote is an ordinary action, signed with the Ed25519 key on the witness's card, for a citizen id
//! that the game never uses. So its signature was checked before the tick, it is part of history,
//! and anyone can get a proof of it. This lies outside the rules, so that it is the same in every
//! version. `docs/reference/amendments.md` has the bytes.

use crate::{
    Records, RecordsMut,
    ballot::Choice,
    modules,
    proposal::{Proposal, Source},
    records::{TAG, tagged, untagged},
    upgrades::Upgrades,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{
    Action, Committee, ENTITY_DEPTH, EntityId, Founding, FoundingRecord, IDS_MAX, Tick, WitnessId,
};
use std::fmt;

/// The entity whose record is the [`Schedule`]. It is vacant until the first amendment.
pub const SCHEDULE_ID: EntityId = (1 << (2 * ENTITY_DEPTH)) - 1;

/// In a vote, 0 for the version or the cap keeps the one in force.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserializeBounded,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Amendment {
    pub version: u32,
    pub first_tick: Tick,
    pub tick_work: u32,
}

/// The newest amendment, and the version and cap that hold until its first tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Schedule {
    pub version_before: u32,
    pub amendment: Amendment,
    pub tick_work_before: u32,
}

/// The citizen id under which a witness votes.
pub fn voter_id(witness: WitnessId) -> EntityId {
    Amendment::FIRST_ID + EntityId::from(witness)
}

/// Whether actions under this id are for the engine and not for the game.
pub fn is_reserved(citizen: EntityId) -> bool {
    citizen >= IDS_MAX
}

impl Choice for Amendment {
    const FIRST_ID: EntityId = SCHEDULE_ID - FoundingRecord::WITNESSES_MAX as EntityId;
}

impl Amendment {
    /// A vote to keep the rules in force. A quorum of these calls an adopted amendment off.
    pub const NONE: Self = Self { version: 0, first_tick: Tick(0), tick_work: 0 };

    /// Whether adoption in `tick` leaves the world's notice before the first tick.
    pub fn leaves_notice(&self, tick: Tick, founding: &Founding) -> bool {
        self.first_tick > tick.saturating_add(founding.notice_ticks.into())
    }

    pub fn verb(&self) -> Vec<u8> {
        tagged(self)
    }
}

impl fmt::Display for Amendment {
    /// What it changes.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.version, self.tick_work) {
            (version, 0) => write!(f, "version {version}"),
            (0, tick_work) => write!(f, "a cap of {tick_work}"),
            (version, tick_work) => write!(f, "version {version} with a cap of {tick_work}"),
        }
    }
}

impl Schedule {
    pub fn of(records: &impl Records, founding: &Founding) -> Self {
        Self::from_record(records.read(SCHEDULE_ID).as_deref(), founding)
    }

    /// `record` is that of [`SCHEDULE_ID`].
    pub fn from_record(record: Option<&[u8]>, founding: &Founding) -> Self {
        let founded = Self::steady(founding.rules_version, founding.tick_work, Tick(0));
        record.and_then(untagged).unwrap_or(founded)
    }

    fn steady(version: u32, tick_work: u32, first_tick: Tick) -> Self {
        let amendment = Amendment { version, first_tick, tick_work };
        Self { version_before: version, amendment, tick_work_before: tick_work }
    }

    /// The cap that witnesses ask ordering for. Timers and fuel get shares of it.
    pub fn tick_work_at(&self, tick: Tick) -> u32 {
        let Amendment { first_tick, tick_work, .. } = self.amendment;
        if tick >= first_tick { tick_work } else { self.tick_work_before }
    }

    /// The amendment that is not yet in force after `tick`, with 0 for what it keeps.
    pub fn coming(&self, tick: Tick) -> Option<Amendment> {
        let Amendment { version, first_tick, tick_work } = self.amendment;
        let changed = |new, old| if new == old { 0 } else { new };
        let version = changed(version, self.version_before);
        let tick_work = changed(tick_work, self.tick_work_before);
        (first_tick > tick).then_some(Amendment { version, first_tick, tick_work })
    }

    pub fn version_at(&self, tick: Tick) -> u32 {
        if tick >= self.amendment.first_tick { self.amendment.version } else { self.version_before }
    }

    /// The same until `tick`, and no amendment after it.
    pub(crate) fn steady_from(&self, tick: Tick) -> Self {
        Self::steady(self.version_at(tick), self.tick_work_at(tick), tick)
    }

    /// Whether a quorum for `proposal` in `tick`, whose rules come from `in_force`, would adopt it. Any
    /// other vote for a change is void.
    pub fn may_adopt(
        &self,
        proposal: Proposal,
        in_force: Option<Source>,
        tick: Tick,
        founding: &Founding,
    ) -> bool {
        proposal != Proposal::NONE && self.amended(proposal, in_force, tick, founding).is_some()
    }

    /// What the schedule becomes if a quorum's votes name `proposal` at the end of `tick`.
    ///
    /// The notice runs from this tick, however old the votes are, because cheats can hold back the
    /// deciding ones. Calling off needs no notice, since every build has the rules in force.
    pub(crate) fn amended(
        &self,
        proposal: Proposal,
        in_force: Option<Source>,
        tick: Tick,
        founding: &Founding,
    ) -> Option<Self> {
        let (choice, steady) = (proposal.amendment, self.steady_from(tick));
        if choice == Amendment::NONE {
            return (self.amendment.first_tick > tick).then_some(steady);
        }
        // History names a module by its hash, so only native rules need a new number for each change.
        let is_new_module = proposal.module().is_some() && proposal.source != in_force;
        let version = match choice.version {
            0 => steady.version_before,
            version if version > steady.version_before => version,
            version if version == steady.version_before && is_new_module => version,
            _ => return None,
        };
        let tick_work = match choice.tick_work {
            0 => steady.tick_work_before,
            tick_work if founding.tick_work_range().contains(&tick_work) => tick_work,
            _ => return None,
        };
        let is_change = is_new_module
            || (version, tick_work) != (steady.version_before, steady.tick_work_before);
        let amendment = Amendment { version, tick_work, ..choice };
        (is_change && choice.leaves_notice(tick, founding)).then_some(Self { amendment, ..steady })
    }
}

/// Counts a tick's votes, which are its inputs under the highest reserved ids, and gives each one's outcome.
pub(crate) fn count_votes(
    records: &mut impl RecordsMut,
    (actions, has_upload_ended): (&[Action], bool),
    tick: Tick,
    founding: &Founding,
) -> Vec<Option<Vec<u8>>> {
    let outcomes = Vec::from_iter(actions.iter().map(|action| {
        let record = Proposal::record_after(action, records, tick, founding)?;
        records.write(action.citizen, record);
        Some(vec![TAG])
    }));
    let has_news = has_upload_ended || outcomes.iter().any(Option::is_some);
    if (has_news || Upgrades::of(records).recounts(tick, founding))
        && let Some(proposal) = choice_of_quorum(records, founding.committees.at(tick))
    {
        modules::follow_quorum(records, proposal, tick, founding);
    }
    outcomes
}

fn choice_of_quorum(records: &impl Records, committee: &Committee) -> Option<Proposal> {
    let choice = |id| Proposal::of_record(records.read(voter_id(id)).as_deref());
    let choices: Vec<Proposal> = committee.witness_ids().filter_map(choice).collect();
    let support = |choice: &Proposal| choices.iter().filter(|&other| other == choice).count();
    choices.iter().copied().find(|choice| support(choice) >= committee.quorum())
}
