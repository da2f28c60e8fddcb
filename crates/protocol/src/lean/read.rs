//! Turns tables back into entries.

use super::{COLUMN_BITS, ENTRIES_BYTES_MAX, bits::Reader, column::Columns, tails};
use crate::{Scene, SceneDelta, SceneError, SightKey};
use std::ops::Range;

/// The key and the sight's length.
const ENTRY_HEAD: usize = 5;

struct Expansion<'a> {
    bits: Reader<'a>,
    held: Vec<(SightKey, &'a [u8])>,
    columns: Columns,
    values: Vec<u32>,
    /// Table after table.
    entries: Vec<u8>,
    /// Each one's key, and where it lies in `entries`.
    places: Vec<(SightKey, Range<u32>)>,
}

/// The delta of which `lean` is the [lean form](super::shrink) for a player who holds `held`.
pub fn expand(held: &Scene, lean: &[u8]) -> Result<SceneDelta, SceneError> {
    let mut expansion = Expansion {
        bits: Reader::new(lean),
        held: Vec::with_capacity(held.length() / 16),
        columns: Columns::default(),
        values: Vec::new(),
        entries: Vec::new(),
        places: Vec::new(),
    };
    held.sights().for_each(|entry| expansion.held.push(entry));
    while let row_count @ 1.. = expansion.bits.number()? {
        expansion.read_table(row_count as usize)?;
    }
    let Expansion { bits, entries, mut places, .. } = expansion;
    bits.finish()?;
    // Most tables are in order already, and this sort merges such runs.
    places.sort_by_key(|place| place.0);
    let mut delta = Vec::with_capacity(entries.len());
    for (_, place) in places {
        delta.extend_from_slice(&entries[place.start as usize..place.end as usize]);
    }
    Ok(SceneDelta(delta.into()))
}

impl<'a> Expansion<'a> {
    fn check_room(&self, bytes: usize) -> Result<(), SceneError> {
        if self.entries.len() + bytes <= ENTRIES_BYTES_MAX { Ok(()) } else { Err(SceneError) }
    }

    /// The key of each row, and the sight that it changes.
    fn read_names(&mut self, count: usize) -> Result<Vec<(SightKey, &'a [u8])>, SceneError> {
        let part = if self.bits.flag()? { None } else { Some(self.bits.bits(8)? as u8) };
        let (mut name, mut rows) = (self.bits.number()?, Vec::with_capacity(count));
        self.bits.series(count - 1, &mut self.values)?;
        for gap in self.values.iter().chain([&0]) {
            let row = match part {
                Some(part) => (name >> 24 == 0).then(|| (SightKey::new(name, part), &[][..])),
                None => self.held.get(name as usize).copied(),
            };
            rows.push(row.ok_or(SceneError)?);
            name += gap + 1;
        }
        Ok(rows)
    }

    fn read_table(&mut self, count: usize) -> Result<(), SceneError> {
        self.check_room(count * ENTRY_HEAD)?;
        let rows = self.read_names(count)?;
        let width = self.bits.bits(COLUMN_BITS)? as usize;
        self.check_room(count * (ENTRY_HEAD + width))?;
        self.columns.reset(count, width);
        rows.iter().enumerate().for_each(|(at, (_, old))| self.columns.set_old(at, old));
        self.columns.read(&mut self.bits, &mut self.values)?;

        let lengths = self.columns.lengths().iter().map(|&length| usize::from(length));
        let bytes = count * ENTRY_HEAD + lengths.clone().sum::<usize>();
        self.check_room(bytes)?;
        if lengths.clone().any(|length| length < width) {
            return Err(SceneError);
        }
        let longer = lengths.clone().filter(|&length| length > width);
        let (letters, tails) = match &Vec::from_iter(longer.map(|length| length - width))[..] {
            [] => Default::default(),
            lengths => tails::read(&mut self.bits, lengths, &mut self.values)?,
        };

        let (mut start, mut tails) = (self.entries.len(), tails.into_iter());
        self.entries.resize(start + bytes, 0);
        self.places.reserve(count);
        for (at, ((key, _), length)) in rows.into_iter().zip(lengths).enumerate() {
            let end = start + ENTRY_HEAD + length;
            let (key_bytes, rest) = self.entries[start..end].split_at_mut(size_of::<u32>());
            let (cells, tail) = rest.split_at_mut(1 + width);
            key_bytes.copy_from_slice(&key.0.to_le_bytes());
            self.columns.copy_row(at, cells);
            if !tail.is_empty() {
                tail.copy_from_slice(&letters[tails.next().expect("each was read")]);
            }
            self.places.push((key, start as u32..end as u32));
            start = end;
        }
        Ok(())
    }
}
