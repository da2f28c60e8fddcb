//! The modules of rules in a state, and how their bytes get there.
//!
//! Once a quorum's ballots name one module, any seat can send it in [chunks](crate::chunks), and the
//! amendment is adopted with the last one. Nothing here looks into the bytes.
//!
//! Two shelves of records alternate, for the module in force and the next one. Records are in
//! memory and in every snapshot, so a follower or a newcomer needs nothing else. A founding module is on
//! its shelf in the first state. It is uploaded all the same, since a replay has nothing but history.

use crate::{
    Records, RecordsMut,
    amendment::{SCHEDULE_ID, Schedule},
    chunks::{CHUNK_BYTES, Chunk, MODULE_BYTES_MAX, ModuleName},
    proposal::{Proposal, Source},
    records::{TAG, tagged, untagged},
    upgrades::{UPGRADES_ID, record_with_next},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{Action, EntityId, Founding, Hash, Tick, Upgrade};
use std::ops::Range;

/// The citizen id of chunks, and the entity whose record is the [`Shelves`]. The shelves' own ids follow.
pub const MODULES_ID: EntityId = (1 << 24) - 700;

/// Clients take no record of over 16 KiB.
const RECORD_BYTES: usize = 72 * CHUNK_BYTES;
const SHELF_IDS: EntityId = MODULE_BYTES_MAX.div_ceil(RECORD_BYTES) as EntityId;
/// The sequence numbers of one upload.
const SEQUENCES: u64 = 1 << 16;

const _: () = assert!(MODULES_ID + 2 * SHELF_IDS < crate::election::ELECTION_ID);

/// Where the rules of the [`Schedule`] come from, and which modules the state holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserializeBounded)]
pub struct Shelves {
    /// Until the schedule's first tick. `None` for native rules whose build no vote has named.
    before: Option<Source>,
    /// From that tick on.
    after: Option<Source>,
    /// The module that each shelf holds whole.
    held: [Option<ModuleName>; 2],
    pub upload: Option<Upload>,
    /// The module of the last amendment, if it proved invalid at its first tick.
    pub refused: Option<ModuleName>,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserializeBounded)]
pub struct Upload {
    pub module: ModuleName,
    shelf: u8,
    /// The tick at whose end it began.
    pub opened: Tick,
    pub received_bytes: u32,
    /// Of the verb that must come next.
    next: Hash,
}

impl Upload {
    fn new(module: ModuleName, shelf: u8, opened: Tick) -> Self {
        Self { module, shelf, opened, received_bytes: 0, next: module.hash }
    }

    /// The place of the first chunk that is missing.
    pub fn place(&self) -> usize {
        self.received_bytes as usize / CHUNK_BYTES
    }

    /// Of the chunk at `place`. No two uploads share a number, so no chunk gets two receipts.
    pub fn sequence(&self, place: usize) -> u64 {
        self.opened.0 * SEQUENCES + place as u64
    }

    /// The bytes of the next chunk, if `action` has them.
    fn take<'a>(&mut self, action: &'a Action) -> Option<&'a [u8]> {
        (action.sequence == self.sequence(self.place())).then_some(())?;
        let Chunk { bytes, next } = Chunk::of(&action.verb, self.next)?;
        let missing = (self.module.length - self.received_bytes) as usize;
        let is_last = bytes.len() == missing;
        (bytes.len() == missing.min(CHUNK_BYTES) && is_last == next.is_none()).then(|| {
            self.received_bytes += bytes.len() as u32;
            self.next = next.unwrap_or(self.next);
            bytes
        })
    }
}

fn shelf_ids(shelf: u8) -> Range<EntityId> {
    let first = MODULES_ID + 1 + EntityId::from(shelf) * SHELF_IDS;
    first..first + SHELF_IDS
}

impl Shelves {
    pub fn of(records: &impl Records) -> Self {
        Self::from_record(records.read(MODULES_ID).as_deref())
    }

    /// `record` is that of [`MODULES_ID`].
    pub fn from_record(record: Option<&[u8]>) -> Self {
        record.and_then(untagged).unwrap_or_default()
    }

    /// The id stays vacant until a vote names a source, as builds without the upgrade leave it.
    fn save(&self, records: &mut impl RecordsMut) {
        if *self != Self::of(records) {
            records.write(MODULES_ID, tagged(self));
        }
    }

    pub fn source_at(&self, schedule: &Schedule, tick: Tick) -> Option<Source> {
        if tick >= schedule.amendment.first_tick { self.after } else { self.before }
    }

    /// `None` if the rules of that tick are native.
    pub fn module_at(&self, schedule: &Schedule, tick: Tick) -> Option<ModuleName> {
        self.source_at(schedule, tick)?.module()
    }

    /// The module of the newest amendment, whether that is in force yet or not.
    pub fn newest_module(&self) -> Option<ModuleName> {
        self.after?.module()
    }

    /// The amendment that is not yet in force after `tick`, as a vote for it would name it.
    pub fn coming(&self, schedule: &Schedule, tick: Tick) -> Option<Proposal> {
        let mut amendment = schedule.coming(tick)?;
        let source = self.after.filter(|_| amendment.version > 0 || self.after != self.before);
        if source.is_some() {
            amendment.version = schedule.amendment.version;
        }
        Some(Proposal { amendment, source })
    }

    fn shelf_of(&self, module: ModuleName) -> Option<u8> {
        (0..2).find(|&shelf| self.held[usize::from(shelf)] == Some(module))
    }

    /// The one that the rules in force do not need.
    fn spare_shelf(&self, in_force: Option<Source>) -> u8 {
        u8::from(in_force.and_then(|it| self.shelf_of(it.module()?)) == Some(0))
    }

    /// Whether a quorum for this module would begin an upload onto the shelf of the coming amendment's.
    pub fn upload_calls_off(&self, module: ModuleName, in_force: Option<Source>) -> bool {
        let coming = self.newest_module().and_then(|it| self.shelf_of(it));
        self.shelf_of(module).is_none() && coming == Some(self.spare_shelf(in_force))
    }

    /// The ids whose records hold the module's bytes, each after a tag. `None` unless a shelf holds all of it.
    pub fn ids_of(&self, module: ModuleName) -> Option<Range<EntityId>> {
        let first = shelf_ids(self.shelf_of(module)?).start;
        Some(first..first + module.length.div_ceil(RECORD_BYTES as u32))
    }

    /// `None` unless a shelf holds all of that module.
    pub fn bytes_of(&self, module: ModuleName, records: &impl Records) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(module.length as usize);
        for record in self.ids_of(module)?.map_while(|id| records.read(id)) {
            bytes.extend(&record[1..]);
        }
        Some(bytes)
    }

    /// Whether history still lacks some of the founding module.
    pub fn is_uploading_founding_module(&self) -> bool {
        self.upload.is_some_and(|upload| self.shelf_of(upload.module).is_some())
    }
}

/// What the first state of a world that is founded on a module holds beside the game's entities.
///
/// # Panics
/// If the module is empty or too long.
pub fn founding_records(wasm: &[u8]) -> Vec<(EntityId, Vec<u8>)> {
    let module = ModuleName::of(wasm).expect("the module was validated");
    let source = Some(Source::Module(module));
    let shelves = Shelves {
        before: source,
        after: source,
        held: [Some(module), None],
        upload: Some(Upload::new(module, 0, Tick(0))),
        refused: None,
    };
    let upgrades = (0..Upgrade::MODULES.0)
        .fold(vec![TAG], |record, _| record_with_next(Some(&record), Tick(0)));
    let parts = wasm.chunks(RECORD_BYTES).map(|part| [&[TAG], part].concat());
    [(UPGRADES_ID, upgrades), (MODULES_ID, tagged(&shelves))]
        .into_iter()
        .chain(shelf_ids(0).zip(parts))
        .collect()
}

/// Gives an outcome to each of these actions that is the upload's next chunk. Returns whether that has ended it.
pub(crate) fn count_chunks(
    records: &mut impl RecordsMut,
    (actions, outcomes): (&[Action], &mut [Option<Vec<u8>>]),
    tick: Tick,
    founding: &Founding,
) -> bool {
    let mut chunks =
        actions.iter().zip(outcomes).filter(|it| it.0.citizen == MODULES_ID).peekable();
    let mut shelves = chunks.peek().map(|_| Shelves::of(records)).unwrap_or_default();
    let Some(mut upload) = shelves.upload else { return false };
    let (committee, has_bytes) =
        (founding.committees.at(tick), shelves.is_uploading_founding_module());
    for (action, outcome) in chunks {
        let id = shelf_ids(upload.shelf).start + upload.received_bytes / RECORD_BYTES as u32;
        if action.life().contains(&tick)
            && committee.witness_with(&action.key).is_some()
            && let Some(bytes) = upload.take(action)
        {
            *outcome = Some(vec![TAG]);
            if !has_bytes {
                records.write(id, [records.read(id).as_deref().unwrap_or(&[TAG]), bytes].concat());
            }
        }
    }
    let is_whole = upload.received_bytes == upload.module.length;
    if is_whole {
        shelves.held[usize::from(upload.shelf)] = Some(upload.module);
    }
    shelves.upload = (!is_whole).then_some(upload);
    shelves.save(records);
    is_whole
}

/// Carries out what a quorum's ballots name at the end of `tick`. If that is a module whose bytes are
/// missing, it begins their upload instead.
pub(crate) fn follow_quorum(
    records: &mut impl RecordsMut,
    proposal: Proposal,
    tick: Tick,
    founding: &Founding,
) {
    let (schedule, mut shelves) = (Schedule::of(records, founding), Shelves::of(records));
    let in_force = shelves.source_at(&schedule, tick);
    let Some(amended) = schedule.amended(proposal, in_force, tick, founding) else { return };
    match proposal.module().filter(|&module| shelves.shelf_of(module).is_none()) {
        None => {
            let keeps_rules = proposal.amendment.version == 0;
            let after = if keeps_rules { in_force } else { proposal.source };
            shelves = Shelves { before: in_force, after, refused: None, ..shelves };
            records.write(SCHEDULE_ID, tagged(&amended));
        }
        Some(_) if shelves.is_uploading_founding_module() => {}
        Some(module) if shelves.upload.is_some_and(|upload| upload.module == module) => {}
        Some(module) => {
            let shelf = shelves.spare_shelf(in_force);
            if shelves.upload_calls_off(module, in_force) {
                (shelves.before, shelves.after) = (in_force, in_force);
                records.write(SCHEDULE_ID, tagged(&schedule.steady_from(tick)));
            }
            shelves.held[usize::from(shelf)] = None;
            shelves.upload = Some(Upload::new(module, shelf, tick));
            shelf_ids(shelf).for_each(|id| records.write(id, Vec::new()));
        }
    }
    shelves.save(records);
}

/// For the first tick of a module that has turned out invalid: the old rules stay. A new cap still begins.
pub fn keep_old_rules(records: &mut impl RecordsMut, founding: &Founding) {
    let (mut schedule, shelves) = (Schedule::of(records, founding), Shelves::of(records));
    schedule.amendment.version = schedule.version_before;
    records.write(SCHEDULE_ID, tagged(&schedule));
    Shelves { after: shelves.before, refused: shelves.newest_module(), ..shelves }.save(records);
}
