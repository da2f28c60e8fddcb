//! Writes replayed ticks as Parquet tables. `docs/reference/export.md` describes them.
//!
//! The three tables' files end at the same ticks, and the file of `ticks` is the last to get its name. So a later run
//! goes on after that table, unless another is shorter, as in a copy of a running export. No file is ever removed, and the
//! only ones that are replaced are this run's newest, and those that a kill left without their file of `ticks`.
//!
//! A file of release 0.2.0 does not say where it ends, so its table goes on after its last row. A replay may begin
//! later than that only if `ticks` counts no action in between that would have given it a row.

mod file;
mod table;

use crate::files::read_text;
use anyhow::{Context, bail, ensure};
use hollowmere_game::Json;
use hollowmere_protocol::{Action, Entity, EntityId, Founding, Header, Inputs, Tick, area_of};
use hollowmere_state::{Describer, Executed, Rulebook, Wording, World};
use parquet::record::RowAccessor;
use rayon::prelude::*;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::{Arc, Once},
};
use table::{Cell, End, Table};

const TICKS: &str = "message ticks {
    required int64 tick;
    required int64 time (TIMESTAMP(MILLIS, true));
    required int64 actions;
    required binary state_hash (STRING);
}";
const ACTIONS: &str = "message actions {
    required int64 tick;
    required int64 time (TIMESTAMP(MILLIS, true));
    required int64 citizen;
    required binary verb (STRING);
    required binary outcome (STRING);
    required binary id (STRING);
    required binary key (STRING);
    required int64 sequence (INTEGER(64, false));
    required binary verb_bytes;
    required binary outcome_bytes;
}";
const ENTITIES: &str = "message entities {
    required int64 tick;
    required int64 time (TIMESTAMP(MILLIS, true));
    required int64 id;
    optional int64 area_x;
    optional int64 area_y;
    optional binary entity (STRING);
    optional binary entity_bytes;
}";

/// In all tables together. An interrupted export loses at most so many.
const FILE_ROWS: usize = 4_000_000;
const FIRST_IDS_AT_ONCE: usize = 100_000;

/// A table's name, and ticks that it lacks.
type Gap = (&'static str, RangeInclusive<Tick>);

type ActionCounts = BTreeMap<Tick, i64>;

pub struct Export {
    folder: PathBuf,
    _lock: File,
    founding: Arc<Founding>,
    rulebook: Rulebook<'static>,
    ticks: Table,
    actions: Table,
    entities: Table,
    gaps: Vec<Gap>,
    /// The ticks of the files that are being written are `first..next`. Those before `unpublished` are readable,
    /// or lie after the last row of an old file and had no action that gives it one.
    first: Tick,
    unpublished: Tick,
    next: Tick,
    row_count: usize,
    /// A write has failed, so those files may hold a part of a tick.
    is_broken: bool,
    hex_warning: Once,
}

impl Export {
    pub fn open(
        folder: &Path,
        founding: &Arc<Founding>,
        rulebook: Rulebook<'static>,
    ) -> anyhow::Result<Self> {
        let mut ticks = Table::open(folder.join("ticks"), TICKS)?;
        let lock = File::open(&ticks.folder)?;
        ensure!(lock.try_lock().is_ok(), "another replay exports to {}", folder.display());
        let mut actions = Table::open(folder.join("actions"), ACTIONS)?;
        let mut entities = Table::open(folder.join("entities"), ENTITIES)?;
        let firsts = [ticks.firsts()?, actions.firsts()?, entities.firsts()?];
        claim(folder, founding, firsts.iter().all(Vec::is_empty))?;
        let (next, mut gaps) = extent(&ticks, &firsts[0])?;
        for (table, firsts) in [&ticks, &actions, &entities].into_iter().zip(&firsts) {
            if let Some(&stray) = firsts.iter().find(|&&first| first > next) {
                bail!(
                    "{} is there, but {} lacks tick {next} and all after it; put those files back, \
                     or export to another folder",
                    table.path(stray).display(),
                    ticks.folder.display()
                );
            }
        }
        let first_lacking = |end, start, rowless: &ActionCounts| match end {
            End::Known => Ok(start),
            End::AtLastRowOrLater => {
                first_with_actions(&ticks, &firsts[0], start, rowless).map(|it| it.unwrap_or(next))
            }
        };
        let ends = (actions.go_on_at(next, &firsts[1])?, entities.go_on_at(next, &firsts[2])?);
        let of_seats = match ends.1 {
            End::AtLastRowOrLater if entities.start < actions.start => {
                seats_actions(&actions, &firsts[1], entities.start)?
            }
            _ => ActionCounts::new(),
        };
        let unpublished = first_lacking(ends.0, actions.start, &ActionCounts::new())?
            .min(first_lacking(ends.1, entities.start, &of_seats)?);
        for (name, firsts) in ["actions", "entities"].into_iter().zip(&firsts[1..]) {
            gaps.extend((firsts.is_empty() && next > Tick(0)).then(|| (name, Tick(0)..=next - 1)));
        }
        ticks.start = next;
        let next = actions.start.min(entities.start);
        Ok(Self {
            folder: folder.into(),
            _lock: lock,
            founding: founding.clone(),
            rulebook,
            ticks,
            actions,
            entities,
            gaps,
            first: next,
            unpublished,
            next,
            row_count: 0,
            is_broken: false,
            hex_warning: Once::new(),
        })
    }

    pub(super) fn check(&self) -> anyhow::Result<()> {
        ensure!(!self.is_broken, "cannot export to {}", self.folder.display());
        Ok(())
    }

    /// The ticks of files that were moved away. They are not written again.
    pub fn gaps(&self) -> &[Gap] {
        &self.gaps
    }

    /// Whether a replay that begins after this tick leaves out none that the readable files lack.
    pub fn can_go_on_after(&self, tick: Tick) -> bool {
        tick == Tick(0) || tick < self.unpublished
    }

    /// Whether a replay that begins after this tick also meets every tick that may lack rows.
    pub fn is_sure_through(&self, tick: Tick) -> bool {
        tick == Tick(0) || tick < self.first
    }

    /// Takes the state from which the replay goes on.
    pub(super) fn begin(&mut self, world: &World, header: &Header) -> anyhow::Result<()> {
        ensure!(
            self.can_go_on_after(header.tick),
            "{} lacks tick {}, but the replay begins after tick {}; pass another --work, and no --since",
            self.folder.display(),
            self.unpublished,
            header.tick
        );
        if !self.is_sure_through(header.tick) {
            self.pass_over(header.tick);
        }
        self.add(header, 0, |export| {
            let ids = Vec::from_iter(export.founding.world.first_ids().into_iter().flatten());
            ids.chunks(FIRST_IDS_AT_ONCE).try_for_each(|ids| export.add_entities(world, ids))
        })
    }

    /// The ticks up to `last` had no player's action, so only timers and migrations can have changed an entity in them.
    fn pass_over(&mut self, last: Tick) {
        let first = self.entities.start;
        if first <= last {
            eprintln!(
                "The table `entities` has no row for the ticks {first} to {last}, which had no player's action. \
                 If it was copied from a running export of 0.2.0, it may lack what timers did in them."
            );
        }
        (self.first, self.next) = (last + 1, last + 1);
    }

    /// Takes a tick that came out as certified. One that the folder already has is passed over.
    pub(super) fn add_tick(&mut self, inputs: &Inputs, executed: &Executed) -> anyhow::Result<()> {
        self.add(&executed.header, executed.receipts.iter().len(), |export| {
            export.add_actions(inputs, executed)?;
            export.add_entities(&executed.world, &executed.changed)
        })
    }

    /// Makes all that was added readable. Later ticks join the same files, while those are small.
    pub(super) fn publish(&mut self) -> anyhow::Result<()> {
        let can_grow = self.tables().iter().all(|table| table.can_grow());
        self.write_files(!can_grow)
    }

    /// Makes all that was added readable, in files that never change again.
    pub(super) fn finish(&mut self) -> anyhow::Result<()> {
        self.write_files(true)
    }

    fn write_files(&mut self, are_final: bool) -> anyhow::Result<()> {
        if self.first == self.next || self.is_broken {
            return Ok(());
        }
        let (first, last) = (self.first, self.next - 1);
        let published = self.tables().into_iter().try_for_each(|table| table.publish(first, last));
        self.note(published)?;
        self.unpublished = self.unpublished.max(self.next);
        if are_final {
            self.tables().into_iter().for_each(Table::end_file);
            (self.first, self.row_count) = (self.next, 0);
        }
        Ok(())
    }

    /// In the order in which their files get their names.
    fn tables(&mut self) -> [&mut Table; 3] {
        [&mut self.actions, &mut self.entities, &mut self.ticks]
    }

    fn add(
        &mut self,
        header: &Header,
        action_count: usize,
        add_rows: impl FnOnce(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        if header.tick < self.next {
            return Ok(());
        }
        assert_eq!(header.tick, self.next, "a replay leaves no tick out");
        let row = self.row([Cell::Number(action_count as u64), text(header.state_hash())]);
        let added = add_rows(self).and_then(|()| self.ticks.extend(self.next, vec![row]));
        self.note(added)?;
        self.next += 1;
        self.row_count += 1;
        if self.row_count >= FILE_ROWS { self.finish() } else { Ok(()) }
    }

    fn note(&mut self, written: anyhow::Result<()>) -> anyhow::Result<()> {
        self.is_broken |= written.is_err();
        written.with_context(|| format!("cannot export to {}", self.folder.display()))
    }

    /// An input without a receipt changed nothing, and gets no row.
    fn add_actions(&mut self, inputs: &Inputs, executed: &Executed) -> anyhow::Result<()> {
        let describer = Describer::new(Some(self.rulebook), &self.founding, &executed.world);
        let start = self.row_start();
        let row = |describer: Describer, action: &Action| {
            let id = action.id();
            let receipt = executed.receipts.of(action.citizen).iter().find(|it| it.action == id)?;
            let cells = [
                Cell::Number(action.citizen.into()),
                json(&describer.verb(&action.verb)),
                json(&describer.outcome(&receipt.outcome)),
                text(id),
                text(action.key),
                Cell::Number(action.sequence),
                Cell::bytes_of(&action.verb[..]),
                Cell::bytes_of(&receipt.outcome[..]),
            ];
            Some(row(start, cells))
        };
        let rows = self.rows(describer, inputs, row);
        self.row_count += rows.len();
        self.actions.extend(self.next, rows)
    }

    fn add_entities(&mut self, world: &World, ids: &[EntityId]) -> anyhow::Result<()> {
        let describer = Describer::new(Some(self.rulebook), &self.founding, world);
        let (start, is_first) = (self.row_start(), self.next == Tick(0));
        let row = |describer: Describer, &id: &EntityId| {
            let record = world.record(id).unwrap_or_default();
            let area = area_of(&record);
            let bytes =
                Entity::split_record(&record).map(|(_, rest)| &record[..record.len() - rest.len()]);
            let cells = [
                Cell::Number(id.into()),
                area.map_or(Cell::Null, |area| Cell::Number(area.x.into())),
                area.map_or(Cell::Null, |area| Cell::Number(area.y.into())),
                bytes.map_or(Cell::Null, |_| json(&describer.entity(&record))),
                bytes.map_or(Cell::Null, Cell::bytes_of),
            ];
            (bytes.is_some() || !is_first).then(|| row(start, cells))
        };
        let games_ids = ids.iter().copied().filter(|&id| id < hollowmere_game::IDS_MAX);
        let rows = self.rows(describer, &Vec::from_iter(games_ids), row);
        self.row_count += rows.len();
        self.entities.extend(self.next, rows)
    }

    fn rows<T: Sync>(
        &self,
        describer: Describer,
        things: &[T],
        row: impl Fn(Describer, &T) -> Option<Vec<Cell>> + Sync,
    ) -> Vec<Vec<Cell>> {
        let mut rows = Vec::from_iter(things.iter().map(|_| (None, false)));
        let mut wording = Wording::new(things.len(), Wording::ENTITY_UNITS);
        while let Some((places, units)) = wording.next_try(usize::MAX) {
            let tried =
                places.par_iter().map(|&at| describer.within(units, |it| row(it, &things[at])));
            for (&at, tried) in places.iter().zip(tried.collect::<Vec<_>>()) {
                wording.handle_ran_out(tried.1.then_some(at));
                rows[at] = tried;
            }
        }
        if rows.iter().any(|(_, ran_out)| *ran_out) {
            self.hex_warning.call_once(|| {
                eprintln!(
                    "The game's `describe` runs out of fuel in tick {}. Such rows are in hex, and so may \
                     be others of their tick that need much fuel.",
                    self.next
                )
            });
        }
        rows.into_iter().filter_map(|(row, _)| row).collect()
    }

    fn row<const N: usize>(&self, cells: [Cell; N]) -> Vec<Cell> {
        row(self.row_start(), cells)
    }

    /// The tick that is being added, and its boundary.
    fn row_start(&self) -> [u64; 2] {
        [self.next.0, self.founding.boundary_ms(self.next)]
    }
}

fn row<const N: usize>(start: [u64; 2], cells: [Cell; N]) -> Vec<Cell> {
    start.into_iter().map(Cell::Number).chain(cells).collect()
}

fn text(value: impl ToString) -> Cell {
    Cell::bytes_of(value.to_string())
}

fn json(value: &Json) -> Cell {
    Cell::bytes_of(serde_json::to_vec(value).expect("writing to memory cannot fail"))
}

/// Names the world in a folder without tables, and refuses the tables of any other world.
fn claim(folder: &Path, founding: &Founding, is_empty: bool) -> anyhow::Result<()> {
    let (path, world) = (folder.join("world.txt"), founding.id().to_string());
    if is_empty {
        fs::write(&path, format!("{world}\n"))?;
        [&path, folder].into_iter().try_for_each(|it| File::open(it)?.sync_all())?;
    }
    let exported = read_text(&path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(exported.trim() == world, "{} holds the export of another world", folder.display());
    Ok(())
}

/// The first tick from `from` on for which these files of `ticks` count more actions than `rowless` does.
fn first_with_actions(
    ticks: &Table,
    firsts: &[Tick],
    from: Tick,
    rowless: &ActionCounts,
) -> anyhow::Result<Option<Tick>> {
    for &first in files_from(firsts, from) {
        for row in ticks.read(first)? {
            let row = row?;
            let tick = Tick(row.get_long(0)?.cast_unsigned());
            if tick >= from && row.get_long(2)? > rowless.get(&tick).copied().unwrap_or(0) {
                return Ok(Some(tick));
            }
        }
    }
    Ok(None)
}

/// The seats' actions from `from` on, up to the first of a player. They change nothing that `entities` shows.
fn seats_actions(actions: &Table, firsts: &[Tick], from: Tick) -> anyhow::Result<ActionCounts> {
    let mut counts = ActionCounts::new();
    for &first in files_from(firsts, from) {
        for row in actions.read(first)? {
            let row = row?;
            let tick = Tick(row.get_long(0)?.cast_unsigned());
            if tick < from {
                continue;
            }
            if row.get_long(2)? < i64::from(hollowmere_game::IDS_MAX) {
                return Ok(counts);
            }
            *counts.entry(tick).or_default() += 1;
        }
    }
    Ok(counts)
}

/// Those of a table's files that can hold this tick or a later one.
fn files_from(firsts: &[Tick], from: Tick) -> &[Tick] {
    &firsts[firsts.partition_point(|&first| first <= from).saturating_sub(1)..]
}

/// The tick after the last one in these files of `ticks`, and the ticks that lack before it.
fn extent(ticks: &Table, firsts: &[Tick]) -> anyhow::Result<(Tick, Vec<Gap>)> {
    let (mut next, mut gaps) = (Tick(0), Vec::new());
    for &first in firsts {
        let path = ticks.path(first);
        let count = ticks.metadata(first)?.file_metadata().num_rows();
        ensure!(count > 0, "{} has no tick", path.display());
        ensure!(first >= next, "{} repeats ticks of the file before it", path.display());
        gaps.extend((first > next).then(|| ("ticks", next..=first - 1)));
        next = first.saturating_add(count.cast_unsigned());
    }
    Ok((next, gaps))
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::{Looping, Town, first_world};

    #[test]
    fn a_loop_in_describe_costs_each_row_only_a_little_fuel() {
        let (params, folder) = (Town::params(200, 0), tempfile::tempdir().unwrap());
        let (town, (rules, rulebook)) =
            (Town::new(4, &params, first_world(&params)), Looping::leak());
        let mut export = Export::open(folder.path(), &town.committee.founding, rulebook).unwrap();
        export.begin(&town.world, &town.header).unwrap();
        export.finish().unwrap();
        let rows = export.entities.read(Tick(0)).unwrap().count() as u64;
        assert!(rows > 1000 && rules.used_units() < 10 * rows, "{} units", rules.used_units());
    }
}
