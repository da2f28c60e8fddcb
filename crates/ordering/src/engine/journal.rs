//! The engine's files, kept in memory and made durable through the lanes' log.
//!
//! Left alone, the engine creates, syncs and removes a file for every view, on the path of every
//! vote. Here a vote costs one sync, and since the log is written in order, that same sync covers
//! the cut and the batches that the vote vouches for.

use crate::log::{Log, Segment};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use commonware_runtime::{
    Blob, BlobVersion, BufMut, Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, Storage,
    WriteOptions,
};
use hollowmere_protocol::{decode, encode};
use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{Arc, Mutex, MutexGuard},
};
use tokio::sync::oneshot;

/// The first byte of its entries in the log.
pub const JOURNAL: u8 = 3;
/// The engine only appends, so only lost entries leave a hole in a file. A wider one is a false number.
const HOLE_BYTES_MAX: u64 = 1 << 20;

#[derive(BorshSerialize, BorshDeserializeBounded)]
enum Change {
    Write { offset: u64, bytes: Vec<u8> },
    Resize(u64),
    Remove,
}

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    /// Where its first change lies.
    segment: Segment,
}

type Files = BTreeMap<Vec<u8>, Contents>;

/// It holds one partition, whatever its name.
#[derive(Clone)]
pub struct Journal {
    log: Log,
    files: Arc<Mutex<Files>>,
}

impl Journal {
    pub fn recover(log: Log, entries: &[(Segment, bytes::Bytes)]) -> Self {
        let mut files = Files::new();
        for (segment, entry) in entries {
            if let Some(Ok((name, change))) =
                entry.strip_prefix(&[JOURNAL]).map(decode::<(Vec<u8>, Change)>)
                && hole_bytes(&files, &name, &change) <= HOLE_BYTES_MAX
            {
                apply(&mut files, &name, change, *segment);
            }
        }
        Self { log, files: Arc::new(Mutex::new(files)) }
    }

    pub fn oldest_segment(&self) -> Option<Segment> {
        self.files().values().map(|file| file.segment).min()
    }

    fn change(&self, name: &[u8], change: Change) {
        let mut files = self.files();
        let segment = self.log.append(&[&[JOURNAL], &encode(&(name, &change))]);
        apply(&mut files, name, change, segment);
    }

    fn files(&self) -> MutexGuard<'_, Files> {
        self.files.lock().expect("no holder panics")
    }
}

fn hole_bytes(files: &Files, name: &[u8], change: &Change) -> u64 {
    let (Change::Write { offset: end, .. } | Change::Resize(end)) = change else { return 0 };
    end.saturating_sub(files.get(name).map_or(0, |file| file.bytes.len() as u64))
}

fn apply(files: &mut Files, name: &[u8], change: Change, segment: Segment) {
    let file =
        &mut files.entry(name.into()).or_insert(Contents { segment, ..Default::default() }).bytes;
    match change {
        Change::Write { offset, bytes } => {
            let place = offset as usize..offset as usize + bytes.len();
            file.resize(file.len().max(place.end), 0);
            file[place].copy_from_slice(&bytes);
        }
        Change::Resize(length) => file.resize(length as usize, 0),
        Change::Remove => drop(files.remove(name)),
    }
}

impl Storage for Journal {
    type Blob = File;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(File, u64, BlobVersion), Error> {
        let length = self.files().get(name).map_or(0, |file| file.bytes.len());
        Ok((File { journal: self.clone(), name: name.into() }, length as u64, *versions.end()))
    }

    /// Durable with the next sync. Until then a crash only brings back old votes, which is safe.
    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let names = match name {
            Some(name) => vec![name.into()],
            None => self.scan(partition).await?,
        };
        names.iter().for_each(|name| self.change(name, Change::Remove));
        Ok(())
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.files().keys().cloned().collect())
    }
}

pub struct File {
    journal: Journal,
    name: Vec<u8>,
}

impl Blob for File {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let files = self.journal.files();
        let bytes = files.get(&self.name).map_or(&[][..], |file| &file.bytes);
        let bytes = bytes
            .get(offset as usize..offset as usize + length)
            .ok_or(Error::BlobInsufficientLength)?;
        let mut buffers = Some(buffers.into())
            .filter(|given| given.len() <= length)
            .unwrap_or_else(|| IoBufMut::with_capacity(length).into());
        buffers.put_bytes(0, length - buffers.len());
        buffers.copy_from_slice(bytes);
        Ok(buffers)
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at_buf(offset, length, IoBufMut::with_capacity(length), options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = bytes.into().coalesce().as_ref().to_vec();
        self.journal.change(&self.name, Change::Write { offset, bytes });
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.journal.change(&self.name, Change::Resize(length));
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        self.start_sync().await.await
    }

    async fn start_sync(&self) -> Handle<()> {
        let (sender, synced) = oneshot::channel();
        self.journal.log.after_sync(move || _ = sender.send(()));
        // If the log fails, the witness starts again. An error would only make the engine panic first.
        Handle::from_future(async {
            match synced.await {
                Ok(()) => Ok(()),
                Err(_) => std::future::pending().await,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, deterministic};

    #[test]
    fn a_false_offset_under_a_good_checksum_costs_one_entry() {
        let write = |offset, text: &str| Change::Write { offset, bytes: text.into() };
        let changes =
            [write(0, "one"), write(u64::MAX, "lie"), Change::Resize(1 << 60), write(4, "two")];
        let entries = changes.map(|change| (0, encode(&(JOURNAL, &b"view"[..], change)).into()));
        deterministic::Runner::default().start(|context| async move {
            let (log, _) = Log::open_to_read(&context, "test", 0).await.unwrap();
            assert_eq!(Journal::recover(log, &entries).files()[&b"view"[..]].bytes, b"one\0two");
        });
    }
}
