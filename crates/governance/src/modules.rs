//! Amendments that name a module of rules by its hash, and how its bytes get into the state.
//!
//! Once a quorum's ballots hold one [`Proposal`], any seat can send the module in chunks. The hash is
//! a chain through them, so each chunk is checked when it arrives, and no seat can spoil an upload. The
//! amendment is adopted with the last chunk. Nothing here looks into the bytes.
//!
//! Two shelves of records alternate, for the module in force and the next one. Records are in
//! memory and in every snapshot, so a follower or a newcomer needs nothing else.

use crate::{
    Ballot, Choice, Records, RecordsMut,
    amendment::{Amendment, SCHEDULE_ID, Schedule, choice_of_quorum},
    records::{TAG, tagged, untagged},
    upgrades::Upgrades,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{Action, Domain, EntityId, Founding, Hash, Tick, Upgrade};
use std::ops::Range;

/// The citizen id of chunks, and the entity whose record is the [`Shelves`]. The shelves' own ids follow.
pub const MODULES_ID: EntityId = (1 << 24) - 700;
pub const MODULE_BYTES_MAX: usize = 1 << 20;

/// A verb also has the tag, and the hash of the chunks after it.
const CHUNK_BYTES: usize = Action::VERB_BYTES_MAX - 1 - size_of::<Hash>();
/// Clients take no record of over 16 KiB.
const RECORD_BYTES: usize = 72 * CHUNK_BYTES;
const SHELF_IDS: EntityId = MODULE_BYTES_MAX.div_ceil(RECORD_BYTES) as EntityId;
/// The sequence numbers of one upload.
const SEQUENCES: u64 = 1 << 16;
const CHUNK: Domain = Domain::named("hollowmere/module");
/// Follows the last chunk.
const END: Hash = Hash([0; 32]);

const _: () = assert!(MODULES_ID + 2 * SHELF_IDS < crate::election::ELECTION_ID);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct ModuleName {
    pub hash: Hash,
    pub length: u32,
}

impl ModuleName {
    /// `None` for no bytes, or too many.
    pub fn of(module: &[u8]) -> Option<Self> {
        (1..=MODULE_BYTES_MAX).contains(&module.len()).then(|| Self {
            hash: CHUNK.hash(&chunk_verbs(module)[0]),
            length: module.len() as u32,
        })
    }
}

/// The verbs that upload a module, in their order.
pub fn chunk_verbs(module: &[u8]) -> Vec<Vec<u8>> {
    let mut verbs = Vec::<Vec<u8>>::new();
    for chunk in module.chunks(CHUNK_BYTES).rev() {
        let next = verbs.last().map_or(END, |verb| CHUNK.hash(verb));
        verbs.push([&[TAG][..], &next.0, chunk].concat());
    }
    verbs.reverse();
    verbs
}

/// A vote for an amendment whose version of the rules is this module. It replaces the seat's last ballot of either kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Proposal {
    pub amendment: Amendment,
    pub module: ModuleName,
}

impl Choice for Proposal {
    const FIRST_ID: EntityId = Amendment::FIRST_ID;
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserializeBounded)]
struct Shelf {
    module: ModuleName,
    /// As which the module was adopted, or 0.
    version: u32,
    /// The tick at whose end the upload began.
    opened: Tick,
    received_bytes: u32,
    /// Of the verb that must come next.
    next: Hash,
}

impl Shelf {
    fn is_whole(&self) -> bool {
        self.received_bytes == self.module.length
    }

    /// No two uploads share a number, so no chunk gets two receipts.
    fn sequences(&self) -> Range<u64> {
        let of =
            |bytes: u32| self.opened.0 * SEQUENCES + u64::from(bytes.div_ceil(CHUNK_BYTES as u32));
        of(self.received_bytes)..of(self.module.length)
    }
}

fn shelf_ids(place: usize) -> Range<EntityId> {
    let first = MODULES_ID + 1 + place as EntityId * SHELF_IDS;
    first..first + SHELF_IDS
}

/// The modules of a state.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Shelves([Option<Shelf>; 2]);

impl Shelves {
    pub fn of(records: &impl Records) -> Self {
        records.read(MODULES_ID).as_deref().and_then(untagged).unwrap_or_default()
    }

    fn place_of(&self, version: u32) -> Option<usize> {
        self.0.iter().position(|it| it.is_some_and(|shelf| shelf.version == version && version > 0))
    }

    /// The shelf that the rules of `tick` do not need.
    fn spare(&self, schedule: &Schedule, tick: Tick) -> usize {
        usize::from(self.place_of(schedule.version_at(tick)) == Some(0))
    }

    /// `None` if that version is native, or neither in force nor coming.
    pub fn module_of(&self, version: u32) -> Option<ModuleName> {
        Some(self.0[self.place_of(version)?]?.module)
    }

    /// Those of [`Self::module_of`].
    pub fn bytes_of(&self, version: u32, records: &impl Records) -> Option<Vec<u8>> {
        let parts = shelf_ids(self.place_of(version)?).map_while(|id| records.read(id));
        Some(parts.flat_map(|record| record[1..].to_vec()).collect())
    }
}

/// The module that is being uploaded in `tick`, and the sequence numbers of its last chunks, which are missing.
pub fn upload(
    records: &impl Records,
    tick: Tick,
    founding: &Founding,
) -> Option<(ModuleName, Range<u64>)> {
    let shelves = Shelves::of(records);
    let shelf = shelves.0[shelves.spare(&Schedule::of(records, founding), tick)]?;
    (!shelf.is_whole()).then(|| (shelf.module, shelf.sequences()))
}

pub(crate) fn proposal_cast_by(
    action: &Action,
    records: &impl Records,
    tick: Tick,
    founding: &Founding,
) -> Option<Ballot<Proposal>> {
    let ballot = Ballot::<Proposal>::cast_by(action, records, tick, founding)?;
    let Proposal { amendment, module } = ballot.choice;
    let is_sound =
        amendment.version > 0 && (1..=MODULE_BYTES_MAX).contains(&(module.length as usize));
    (is_sound && Upgrades::of(records).has(Upgrade::MODULES)).then_some(ballot)
}

/// Whether a seat has signed this as one of the missing chunks. Only the next one can be checked further.
pub(crate) fn may_be_chunk(
    action: &Action,
    records: &impl Records,
    tick: Tick,
    founding: &Founding,
) -> bool {
    action.citizen == MODULES_ID
        && action.life().contains(&tick)
        && founding.committees.at(tick).witness_with(&action.key).is_some()
        && upload(records, tick, founding).is_some_and(|it| it.1.contains(&action.sequence))
}

/// Returns the outcome if this is the next chunk.
pub(crate) fn count_chunk(
    records: &mut impl RecordsMut,
    action: &Action,
    tick: Tick,
    founding: &Founding,
) -> Option<Vec<u8>> {
    may_be_chunk(action, records, tick, founding).then_some(())?;
    let mut shelves = Shelves::of(records);
    let place = shelves.spare(&Schedule::of(records, founding), tick);
    let shelf = shelves.0[place].as_mut()?;
    let (next, chunk) = action.verb.strip_prefix(&[TAG])?.split_first_chunk()?;
    let missing = (shelf.module.length - shelf.received_bytes) as usize;
    let is_next = action.sequence == shelf.sequences().start
        && CHUNK.hash(&action.verb) == shelf.next
        && chunk.len() == missing.min(CHUNK_BYTES)
        && (chunk.len() == missing) == (Hash(*next) == END);
    is_next.then_some(())?;

    let id = shelf_ids(place).start + shelf.received_bytes / RECORD_BYTES as u32;
    records.write(id, [records.read(id).as_deref().unwrap_or(&[TAG]), chunk].concat());
    (shelf.received_bytes, shelf.next) = (shelf.received_bytes + chunk.len() as u32, Hash(*next));
    records.write(MODULES_ID, tagged(&shelves));
    Some(vec![TAG])
}

/// If a quorum's proposal could be adopted in `tick`: adopts it if its bytes are there, and otherwise asks for them.
pub(crate) fn follow_quorum(
    records: &mut impl RecordsMut,
    tick: Tick,
    founding: &Founding,
) -> Option<()> {
    let Proposal { amendment, module } = choice_of_quorum(records, founding.committees.at(tick))?;
    let (schedule, mut shelves) = (Schedule::of(records, founding), Shelves::of(records));
    let amended = schedule.amended(amendment, tick, founding)?;
    let place = shelves.spare(&schedule, tick);
    match &mut shelves.0[place] {
        Some(shelf) if shelf.module == module => {
            shelf.is_whole().then_some(())?;
            shelf.version = amendment.version;
            records.write(SCHEDULE_ID, tagged(&amended));
        }
        other => {
            *other = Some(Shelf {
                module,
                version: 0,
                opened: tick,
                received_bytes: 0,
                next: module.hash,
            });
            shelf_ids(place).for_each(|id| records.write(id, Vec::new()));
            // A coming amendment may have needed this shelf.
            if let Some(steady) = schedule.amended(Amendment::NONE, tick, founding) {
                records.write(SCHEDULE_ID, tagged(&steady));
            }
        }
    }
    records.write(MODULES_ID, tagged(&shelves));
    Some(())
}

/// For a schedule that names no coming module. A native version may then take the number of one that was called off.
pub(crate) fn forget_coming(records: &mut impl RecordsMut, schedule: &Schedule, tick: Tick) {
    let mut shelves = Shelves::of(records);
    if let Some(shelf) = &mut shelves.0[shelves.spare(schedule, tick)] {
        shelf.version = 0;
        records.write(MODULES_ID, tagged(&shelves));
    }
}

/// For the first tick of a module that has turned out invalid: the old rules stay. A new cap still begins.
pub fn keep_old_rules(records: &mut impl RecordsMut, tick: Tick, founding: &Founding) {
    let mut schedule = Schedule::of(records, founding);
    schedule.amendment.version = schedule.version_before;
    records.write(SCHEDULE_ID, tagged(&schedule));
    forget_coming(records, &schedule, tick);
}
