//! A Parquet file that is written again with more rows, and in which every earlier footer stays true.
//!
//! DuckDB reads a footer when it plans a query, and opens the name again to read the rows. So a longer
//! file begins with all the bytes of the last one but its footer, and new rows are a new group. Many
//! small groups would slow every later query, so they are written once more as one, which takes
//! their place in the footer.

use super::table::Cell;
use parquet::{
    basic::{Compression, ZstdLevel},
    column::writer::{ColumnWriter, ColumnWriterImpl},
    data_type::DataType,
    file::{
        metadata::{
            FileMetaData, KeyValue, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData,
        },
        properties::{EnabledStatistics, WriterProperties, WriterPropertiesPtr},
        writer::{SerializedRowGroupWriter, TrackedWrite},
    },
    schema::{
        parser::parse_message_type,
        types::{SchemaDescPtr, SchemaDescriptor},
    },
};
use std::{
    fs::File,
    io::{self, Read, Seek, Write},
    path::PathBuf,
    sync::Arc,
};

const MAGIC: &[u8] = b"PAR1";
const GROUP_ROWS: usize = 100_000;
/// A file of 10,000 ticks then has about 110 groups at most.
const SMALL_GROUPS_MAX: usize = 64;

pub struct GrowingFile {
    draft_path: PathBuf,
    schema: SchemaDescPtr,
    properties: WriterPropertiesPtr,
    draft: Option<TrackedWrite<File>>,
    /// The last whole file, under whatever name, and its length without the footer.
    whole: Option<(File, u64)>,
    groups: Vec<RowGroupMetaData>,
    /// So many of the last groups may yet become one.
    small_count: usize,
    /// Of those groups, and then those that are in none.
    rows: Vec<Vec<Cell>>,
    grouped_count: usize,
    row_count: usize,
}

impl GrowingFile {
    pub fn new(draft_path: PathBuf, schema: &str) -> anyhow::Result<Self> {
        let properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(true);
        Ok(Self {
            draft_path,
            schema: SchemaDescriptor::new(parse_message_type(schema)?.into()).into(),
            properties: properties.build().into(),
            draft: None,
            whole: None,
            groups: Vec::new(),
            small_count: 0,
            rows: Vec::new(),
            grouped_count: 0,
            row_count: 0,
        })
    }

    /// Each row has a cell for each column of the schema.
    pub fn extend(&mut self, rows: Vec<Vec<Cell>>) -> anyhow::Result<()> {
        self.row_count += rows.len();
        self.rows.extend(rows);
        if self.rows.len() - self.grouped_count >= GROUP_ROWS {
            self.add_group()?;
            self.keep_groups();
        }
        Ok(())
    }

    /// Whether it is still cheap to write again.
    pub fn is_small(&self) -> bool {
        self.row_count < GROUP_ROWS
    }

    /// Leaves a synced file with all rows under the draft's name, which the caller must then change.
    pub fn make_whole(&mut self, note: KeyValue) -> anyhow::Result<()> {
        if self.small_count == SMALL_GROUPS_MAX {
            self.groups.truncate(self.groups.len() - self.small_count);
            self.grouped_count = 0;
            self.add_group()?;
            self.keep_groups();
        } else if self.rows.len() > self.grouped_count {
            self.add_group()?;
        }
        let mut draft = self.take_draft()?;
        let (length, row_count) = (draft.bytes_written() as u64, self.row_count as i64);
        let (version, by) = (self.properties.writer_version(), self.properties.created_by());
        let (notes, schema) = (Some(vec![note]), self.schema.clone());
        let about =
            FileMetaData::new(version.as_num(), row_count, Some(by.into()), notes, schema, None);
        let footer = ParquetMetaData::new(about, self.groups.clone());
        ParquetMetaDataWriter::new(&mut draft, &footer).finish()?;
        let file = draft.into_inner()?;
        file.sync_all()?;
        self.whole = Some((file, length));
        Ok(())
    }

    /// Later rows begin another file. This one has been made whole.
    pub fn clear(&mut self) {
        self.keep_groups();
        (self.whole, self.groups, self.row_count) = (None, Vec::new(), 0);
    }

    fn keep_groups(&mut self) {
        (self.rows, self.grouped_count, self.small_count) = (Vec::new(), 0, 0);
    }

    fn add_group(&mut self) -> anyhow::Result<()> {
        let (mut draft, place) = (self.take_draft()?, self.groups.len().try_into()?);
        let (schema, properties) = (self.schema.clone(), self.properties.clone());
        let mut group = SerializedRowGroupWriter::new(schema, properties, &mut draft, place, None);
        for place in 0.. {
            let Some(mut column) = group.next_column()? else { break };
            let cells = self.rows[self.grouped_count..].iter().map(|row| &row[place]);
            match column.untyped() {
                ColumnWriter::Int64ColumnWriter(column) => write(column, cells.map(Cell::number)),
                ColumnWriter::ByteArrayColumnWriter(column) => {
                    write(column, cells.map(Cell::bytes))
                }
                _ => unreachable!("no schema has another type"),
            }?;
            column.close()?;
        }
        self.groups.push(Arc::unwrap_or_clone(group.close()?));
        (self.draft, self.grouped_count) = (Some(draft), self.rows.len());
        self.small_count += 1;
        Ok(())
    }

    fn take_draft(&mut self) -> io::Result<TrackedWrite<File>> {
        if let Some(draft) = self.draft.take() {
            return Ok(draft);
        }
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(true);
        let mut draft = TrackedWrite::new(options.open(&self.draft_path)?);
        let Some((mut whole, length)) = self.whole.take() else {
            return draft.write_all(MAGIC).map(|()| draft);
        };
        whole.rewind()?;
        if io::copy(&mut whole.take(length), &mut draft)? < length {
            return Err(io::Error::other("the table's newest file has been cut short"));
        }
        Ok(draft)
    }
}

fn write<T: DataType>(
    column: &mut ColumnWriterImpl<T>,
    cells: impl Iterator<Item = Option<T::T>>,
) -> parquet::errors::Result<usize> {
    let (mut values, mut is_present) = (Vec::new(), Vec::new());
    for cell in cells {
        is_present.push(i16::from(cell.is_some()));
        values.extend(cell);
    }
    column.write_batch(&values, Some(&is_present), None)
}
