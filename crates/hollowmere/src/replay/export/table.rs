//! One table, as a folder of Parquet files. A file gets its name only once it is whole, and the newest is
//! replaced by a [longer one](super::file).

use super::file::GrowingFile;
use anyhow::Context;
use hollowmere_protocol::Tick;
use parquet::{
    data_type::ByteArray,
    file::{
        metadata::{KeyValue, ParquetMetaData},
        reader::{FileReader, SerializedFileReader},
        statistics::Statistics,
    },
    record::Row,
};
use std::{
    fs::{self, File},
    path::PathBuf,
};

/// Readers pass over a file whose name begins with a dot.
const UNFINISHED: &str = ".unfinished";
/// In each file's metadata, since its last ticks may have no rows. Release 0.2.0 wrote none.
const LAST_TICK: &str = "hollowmere.last_tick";

pub enum Cell {
    Null,
    Number(u64),
    Bytes(ByteArray),
}

/// Where a table's files end.
pub enum End {
    Known,
    AtLastRowOrLater,
}

pub struct Table {
    pub folder: PathBuf,
    file: GrowingFile,
    /// The last tick of the file of that name, if there is one yet.
    published: Option<Tick>,
    /// Earlier ticks are in the files of earlier runs.
    pub start: Tick,
    /// The rows of earlier ticks are in earlier files.
    first_new: Tick,
}

impl Table {
    pub fn open(folder: PathBuf, schema: &str) -> anyhow::Result<Self> {
        fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
        Ok(Self {
            file: GrowingFile::new(folder.join(UNFINISHED), schema)?,
            folder,
            published: None,
            start: Tick(0),
            first_new: Tick(0),
        })
    }

    /// The first tick of each finished file, in rising order.
    pub fn firsts(&self) -> anyhow::Result<Vec<Tick>> {
        let mut firsts = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let name = entry?.file_name();
            let first = name.to_str().and_then(|name| name.strip_suffix(".parquet")?.parse().ok());
            firsts.extend(first.filter(|&first| *name == *file_name(first)));
        }
        firsts.sort_unstable();
        Ok(firsts)
    }

    pub fn path(&self, first: Tick) -> PathBuf {
        self.folder.join(file_name(first))
    }

    pub fn metadata(&self, first: Tick) -> anyhow::Result<ParquetMetaData> {
        let path = self.path(first);
        let read = || anyhow::Ok(SerializedFileReader::new(File::open(&path)?)?.metadata().clone());
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// The rows of one file.
    pub fn read(
        &self,
        first: Tick,
    ) -> anyhow::Result<impl Iterator<Item = parquet::errors::Result<Row>> + use<>> {
        Ok(SerializedFileReader::new(File::open(self.path(first))?)?.into_iter())
    }

    /// `next` is the first tick that `ticks` lacks. A copy of a running export can have this table end
    /// earlier, so it goes on from there. A kill can leave it with later ticks, whose rows will be passed over.
    pub fn go_on_at(&mut self, next: Tick, firsts: &[Tick]) -> anyhow::Result<End> {
        for &first in firsts.iter().rev().filter(|&&first| first < next) {
            let about = self.metadata(first)?;
            let ticks = about.row_groups().last().and_then(|group| group.columns().first());
            if let Some(Statistics::Int64(ticks)) = ticks.and_then(|column| column.statistics()) {
                self.first_new =
                    ticks.max_opt().map_or(next, |last| Tick(last.cast_unsigned()) + 1);
                break;
            }
        }
        let (start, end) = match firsts.last().filter(|&&first| first < next) {
            None => (next, End::Known),
            Some(&newest) => match self.last_tick_of(newest)? {
                Some(last) => (last.saturating_add(1), End::Known),
                None => (self.first_new.max(newest), End::AtLastRowOrLater),
            },
        };
        self.start = start.min(next);
        Ok(end)
    }

    fn last_tick_of(&self, first: Tick) -> anyhow::Result<Option<Tick>> {
        let about = self.metadata(first)?;
        let mut entries = about.file_metadata().key_value_metadata().into_iter().flatten();
        Ok(entries.find(|it| it.key == LAST_TICK).and_then(|it| it.value.as_ref()?.parse().ok()))
    }

    /// Each row has a cell for each column of the schema, of which the first is this tick.
    pub fn extend(&mut self, tick: Tick, rows: Vec<Vec<Cell>>) -> anyhow::Result<()> {
        if tick >= self.first_new.max(self.start) {
            self.file.extend(rows)?;
        }
        Ok(())
    }

    /// Whether the file can take more rows after it was published.
    pub fn can_grow(&self) -> bool {
        self.file.is_small()
    }

    /// Makes all rows readable in one file, for those of these ticks that no earlier run has written.
    pub fn publish(&mut self, first: Tick, last: Tick) -> anyhow::Result<()> {
        if last < self.start || self.published == Some(last) {
            return Ok(());
        }
        self.file.make_whole(KeyValue::new(LAST_TICK.into(), last.to_string()))?;
        fs::rename(self.folder.join(UNFINISHED), self.path(first.max(self.start)))?;
        File::open(&self.folder)?.sync_all()?;
        self.published = Some(last);
        Ok(())
    }

    /// Later rows go into another file. This one has been published.
    pub fn end_file(&mut self) {
        self.file.clear();
        self.published = None;
    }
}

fn file_name(first: Tick) -> String {
    format!("{:012}.parquet", first.0)
}

impl Cell {
    pub fn bytes_of(bytes: impl Into<Vec<u8>>) -> Self {
        Self::Bytes(bytes.into().into())
    }

    /// Parquet stores an unsigned number in a signed one's bits.
    pub(super) fn number(&self) -> Option<i64> {
        if let Self::Number(number) = self { Some(number.cast_signed()) } else { None }
    }

    pub(super) fn bytes(&self) -> Option<ByteArray> {
        if let Self::Bytes(bytes) = self { Some(bytes.clone()) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use parquet::record::RowAccessor;

    /// DuckDB reads the footer as it plans a query, and opens the name again for the rows.
    #[test]
    fn a_file_that_grows_keeps_its_earlier_rows_where_they_were() {
        let folder = tempfile::tempdir().unwrap();
        let schema = "message ticks { required int64 tick; }";
        let (mut table, mut rows) = (Table::open(folder.path().into(), schema).unwrap(), vec![]);
        let mut ticks = Vec::<i64>::new();
        for tick in 1..=300 {
            let count = if tick == 299 { 100_000 } else { tick as usize % 5 };
            ticks.extend(std::iter::repeat_n(tick, count));
            let new = (0..count).map(|_| vec![Cell::Number(tick as u64)]).collect();
            table.extend(Tick(tick as u64), new).unwrap();
            table.publish(Tick(0), Tick(tick as u64)).unwrap();

            let file = fs::read(table.path(Tick(0))).unwrap();
            assert!(file.starts_with(&rows), "a query that has read the footer finds other bytes");
            // A file ends with its footer, that footer's length, and four magic bytes.
            let (rest, end) = file.split_last_chunk::<8>().unwrap();
            let footer_length = u32::from_le_bytes(*end.first_chunk().unwrap()) as usize;
            rows = rest[..rest.len() - footer_length].to_vec();
            let read = table.read(Tick(0)).unwrap().map(|row| row.unwrap().get_long(0).unwrap());
            assert!(read.eq(ticks.iter().copied()));
            assert!(table.metadata(Tick(0)).unwrap().num_row_groups() < 70);
        }
    }
}
