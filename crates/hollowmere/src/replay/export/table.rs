//! One table, as a folder of Parquet files. A file gets its name only once it is whole.

use anyhow::Context;
use hollowmere_protocol::Tick;
use parquet::{
    basic::{Compression, ZstdLevel},
    column::writer::{ColumnWriter, ColumnWriterImpl},
    data_type::{ByteArray, DataType},
    file::{properties::WriterProperties, writer::SerializedFileWriter},
    schema::parser::parse_message_type,
};
use std::{
    fs::{self, File},
    path::PathBuf,
};

/// Readers pass over a file whose name begins with a dot.
const UNFINISHED: &str = ".unfinished";
const GROUP_ROWS: usize = 100_000;

pub enum Cell {
    Null,
    Number(u64),
    Bytes(ByteArray),
}

pub struct Table {
    pub folder: PathBuf,
    schema: &'static str,
    rows: Vec<Vec<Cell>>,
    writer: Option<SerializedFileWriter<File>>,
}

impl Table {
    pub fn open(folder: PathBuf, schema: &'static str) -> anyhow::Result<Self> {
        fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
        Ok(Self { folder, schema, rows: Vec::new(), writer: None })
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

    /// Each row has a cell for each column of the schema.
    pub fn extend(&mut self, rows: Vec<Vec<Cell>>) -> anyhow::Result<()> {
        self.rows.extend(rows);
        if self.rows.len() >= GROUP_ROWS {
            self.writer = Some(self.write_group()?);
        }
        Ok(())
    }

    /// Ends the file, whose first tick is `first`.
    pub fn finish(&mut self, first: Tick) -> anyhow::Result<()> {
        self.write_group()?.into_inner()?.sync_all()?;
        fs::rename(self.folder.join(UNFINISHED), self.path(first))?;
        Ok(File::open(&self.folder)?.sync_all()?)
    }

    fn write_group(&mut self) -> anyhow::Result<SerializedFileWriter<File>> {
        let mut writer = self.writer.take().map_or_else(|| self.begin(), Ok)?;
        let rows = std::mem::take(&mut self.rows);
        if rows.is_empty() {
            return Ok(writer);
        }
        let mut group = writer.next_row_group()?;
        for place in 0.. {
            let Some(mut column) = group.next_column()? else { break };
            let cells = rows.iter().map(|row| &row[place]);
            match column.untyped() {
                ColumnWriter::Int64ColumnWriter(column) => write(column, cells.map(Cell::number)),
                ColumnWriter::ByteArrayColumnWriter(column) => {
                    write(column, cells.map(Cell::bytes))
                }
                _ => unreachable!("no schema has another type"),
            }?;
            column.close()?;
        }
        group.close()?;
        Ok(writer)
    }

    fn begin(&self) -> anyhow::Result<SerializedFileWriter<File>> {
        let compression = Compression::ZSTD(ZstdLevel::default());
        let properties = WriterProperties::builder().set_compression(compression).build();
        let (file, schema) =
            (File::create(self.folder.join(UNFINISHED))?, parse_message_type(self.schema)?);
        Ok(SerializedFileWriter::new(file, schema.into(), properties.into())?)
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
    fn number(&self) -> Option<i64> {
        if let Self::Number(number) = self { Some(number.cast_signed()) } else { None }
    }

    fn bytes(&self) -> Option<ByteArray> {
        if let Self::Bytes(bytes) = self { Some(bytes.clone()) } else { None }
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
