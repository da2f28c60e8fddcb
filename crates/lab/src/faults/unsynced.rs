//! What a loss of power would take away.
//!
//! Writes go straight to the disk, so that they cost what they cost and a killed process keeps them.
//! Beside them this remembers what each one replaced, until a sync covers it. Losing power is then
//! putting that back, newest first, before the witness starts again.

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{Blob, BlobVersion, Storage, WriteOptions};
use hollowmere_state::Disk;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum FileName {
    Blob { partition: String, name: Vec<u8> },
    State(String),
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Unsynced {
    files: BTreeMap<FileName, File>,
    changes_so_far: u64,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct File {
    length: u64,
    /// Oldest first.
    changes: Vec<Change>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Change {
    number: u64,
    offset: u64,
    old_bytes: Vec<u8>,
    old_length: u64,
}

impl Unsynced {
    pub(super) fn opened(&mut self, name: &FileName, length: u64) {
        self.files.entry(name.clone()).or_default().length = length;
    }

    pub(super) fn length(&self, name: &FileName) -> u64 {
        self.files.get(name).map_or(0, |file| file.length)
    }

    pub(super) fn changing(
        &mut self,
        name: &FileName,
        range: Range<u64>,
        old_bytes: Vec<u8>,
        resized: Option<u64>,
    ) {
        let file = self.files.entry(name.clone()).or_default();
        let number = self.changes_so_far;
        file.changes.push(Change {
            number,
            offset: range.start,
            old_bytes,
            old_length: file.length,
        });
        file.length = resized.unwrap_or(file.length.max(range.end));
        self.changes_so_far += 1;
    }

    /// Taken when a sync starts, and given to `synced` when it ends.
    pub(super) fn mark(&self) -> u64 {
        self.changes_so_far
    }

    pub(super) fn synced(&mut self, name: &FileName, mark: u64) {
        if let Some(file) = self.files.get_mut(name) {
            file.changes.retain(|change| change.number >= mark);
        }
    }

    /// Without a new name the file is removed.
    pub(super) fn renamed(&mut self, from: &FileName, to: Option<FileName>) {
        let file = self.files.remove(from).unwrap_or_default();
        self.files.extend(to.map(|to| (to, file)));
    }

    pub(super) fn removed_blobs(&mut self, in_partition: &str, named: Option<&[u8]>) {
        self.files.retain(|file, _| match file {
            FileName::Blob { partition, name } => {
                partition != in_partition || named.is_some_and(|named| named != name)
            }
            FileName::State(_) => true,
        });
    }

    /// Takes the unsynced changes back from the bare disks of a witness that is not running, and
    /// returns how many they were. Of a file's `n` changes, the oldest `survivors(n)` stay.
    pub async fn lose(
        self,
        storage: &impl Storage,
        disk: &dyn Disk,
        mut survivors: impl FnMut(usize) -> usize,
    ) -> Result<usize> {
        let mut lost_count = 0;
        for (name, File { mut changes, .. }) in self.files {
            let lost = changes.split_off(survivors(changes.len()).min(changes.len()));
            if lost.is_empty() {
                continue;
            }
            lost_count += lost.len();
            match name {
                FileName::Blob { partition, name } => {
                    undo_in_blob(storage, &partition, &name, lost).await?;
                }
                FileName::State(name) => undo_in_state(disk, &name, &lost)?,
            }
        }
        Ok(lost_count)
    }
}

async fn undo_in_blob(
    storage: &impl Storage,
    partition: &str,
    name: &[u8],
    lost: Vec<Change>,
) -> Result<()> {
    if !storage.scan(partition).await.unwrap_or_default().iter().any(|other| other == name) {
        return Ok(());
    }
    let any_version = BlobVersion::new(0)..=BlobVersion::new(u16::MAX);
    let (blob, ..) = storage.open_versioned(partition, name, any_version).await?;
    for change in lost.into_iter().rev() {
        if !change.old_bytes.is_empty() {
            blob.write_at(change.offset, change.old_bytes, WriteOptions::default()).await?;
        }
        blob.resize(change.old_length).await?;
    }
    Ok(blob.sync().await?)
}

/// A [`Disk`] cannot shorten a file, so what was appended turns to zeros, as file systems may have it.
fn undo_in_state(disk: &dyn Disk, name: &str, lost: &[Change]) -> Result<()> {
    let Some((_, length)) = disk.list()?.into_iter().find(|(other, _)| other == name) else {
        return Ok(());
    };
    for change in lost.iter().rev().filter(|change| !change.old_bytes.is_empty()) {
        disk.write(name, change.offset, &change.old_bytes)?;
    }
    let zeros = vec![0; 1 << 20];
    for offset in (lost[0].old_length..length).step_by(zeros.len()) {
        disk.write(name, offset, &zeros[..zeros.len().min((length - offset) as usize)])?;
    }
    Ok(disk.sync(name)?)
}
