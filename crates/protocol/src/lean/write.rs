//! Sorts entries into tables, and chooses how to write each. A reader needs none of these choices.

use super::{
    COLUMN_BITS, ENTRIES_BYTES_MAX, WIDTH_MAX,
    bits::{Code, Writer},
    column::{Columns, Plan},
    tails,
};
use crate::{Scene, SceneDelta, SightKey};
use bytes::Bytes;

/// Sights of one kind with more lengths than these are taken for texts, and share a table.
const LENGTHS_MAX: usize = 3;
/// A column costs about two bytes before its first row, so fewer new rows are all tail.
const NEW_ROWS_MIN: usize = 3;

struct Row<'a> {
    /// From the top: whether it is held, its part, its first byte, its length, and its name.
    order: u64,
    sight: &'a [u8],
    old: &'a [u8],
}

impl<'a> Row<'a> {
    /// `held` is the place and the sight of the entry that it replaces.
    fn new(key: SightKey, sight: &'a [u8], held: Option<(u32, &'a [u8])>) -> Self {
        let is_alike = |old: &[u8]| {
            let differing = || old.iter().zip(sight).filter(|(old, new)| old != new).count();
            old.len() == sight.len() && (old.len() <= 16 || differing() <= old.len() / 2)
        };
        let held = held.filter(|&(_, old)| sight.is_empty() || is_alike(old));
        let (name, old) = held.unwrap_or((key.entity(), &[]));
        let first = sight.first().copied().unwrap_or(0);
        let kind =
            u32::from_be_bytes([held.is_some().into(), key.part(), first, sight.len() as u8]);
        Self { order: u64::from(kind) << 32 | u64::from(name), sight, old }
    }

    /// Its place among the held entries, or else its entity's id.
    fn name(&self) -> u32 {
        self.order as u32
    }

    fn is_held(&self) -> bool {
        self.order >> 56 == 1
    }

    fn part(&self) -> u8 {
        (self.order >> 48) as u8
    }

    fn is_of_kind(&self, other: &Self) -> bool {
        self.order >> 40 == other.order >> 40
    }

    fn is_as_long(&self, other: &Self) -> bool {
        self.sight.len() == other.sight.len()
    }
}

/// The lean form of a `delta` that applies to `held`, which is empty for a whole scene. `None` if that would be no shorter.
pub fn shrink(held: &Scene, delta: &SceneDelta) -> Option<Bytes> {
    if delta.0.len() > ENTRIES_BYTES_MAX {
        return None;
    }
    let (mut rows, mut held) = (Vec::with_capacity(delta.0.len() / 12), held.sights());
    let (mut next, mut place) = (held.next(), 0);
    for (key, sight) in delta.changes() {
        while next.is_some_and(|(old_key, _)| old_key < key) {
            (next, place) = (held.next(), place + 1);
        }
        let old = next.filter(|&(old_key, _)| old_key == key);
        rows.push(Row::new(key, sight, old.map(|(_, old)| (place, old))));
    }
    rows.sort_unstable_by_key(|row| row.order);

    let (mut out, mut columns) = (Writer::default(), Columns::default());
    for kind in rows.chunk_by_mut(Row::is_of_kind) {
        let length_count = kind.chunk_by(Row::is_as_long).count();
        if length_count <= LENGTHS_MAX.min(kind.len() / NEW_ROWS_MIN) {
            kind.chunk_by(Row::is_as_long).for_each(|it| write_table(&mut out, it, &mut columns));
        } else {
            kind.sort_unstable_by_key(Row::name);
            write_table(&mut out, kind, &mut columns);
        }
    }
    out.number(0);
    Some(out.finish()).filter(|lean| lean.len() < delta.0.len()).map(Bytes::from)
}

/// `rows` rise by name.
fn write_table(out: &mut Writer, rows: &[Row], columns: &mut Columns) {
    let is_held = rows[0].is_held();
    out.number(rows.len() as u32);
    out.flag(is_held);
    if !is_held {
        out.bits(8, rows[0].part().into());
    }
    out.number(rows[0].name());
    let gaps = rows.windows(2).map(|pair| pair[1].name() - pair[0].name() - 1);
    out.series(Code::best_for(gaps.clone()), gaps);

    let shortest = rows.iter().map(|row| row.sight.len()).fold(WIDTH_MAX, usize::min);
    let width = if is_held || rows.len() >= NEW_ROWS_MIN { shortest } else { 0 };
    columns.reset(rows.len(), width);
    for (at, row) in rows.iter().enumerate() {
        columns.set_new(at, row.sight);
        if is_held {
            columns.set_old(at, row.old);
        }
    }
    let mut plans = columns.plan(is_held);
    if rows.iter().any(|row| row.sight.len() > shortest) {
        // A text is shorter in one piece, so the columns end with the last that says next to nothing.
        let is_cheap = |plan: &Option<Plan>| plan.is_none_or(|it| it.total_bits() <= rows.len());
        plans.truncate(1 + plans.iter().rposition(is_cheap).unwrap_or(0));
    }
    let width = plans.len() - 1;
    out.bits(COLUMN_BITS, width as u32);
    (0..).zip(plans).for_each(|(column, plan)| columns.write(out, column, plan));

    let rest = rows.iter().map(|row| &row.sight[width..]).filter(|tail| !tail.is_empty());
    let rest = Vec::from_iter(rest);
    if !rest.is_empty() {
        tails::write(out, &rest);
    }
}
