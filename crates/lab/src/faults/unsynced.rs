//! What a loss of power would take from real files. The simulator has disks of its own.
//!
//! Writes go straight to the disk, so that they cost what they cost and a killed process keeps them.
//! Beside them this remembers what each one replaced, until a sync covers it. Losing power is then
//! putting that back, newest first, once the witness is dead.

use std::{collections::BTreeMap, fs, io, ops::Range, os::unix::fs::FileExt, path::Path};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use commonware_runtime::BLOB_PAGE_SIZE;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded)]
pub(super) enum FileName {
    Blob { partition: String, name: Vec<u8> },
    State(String),
}

#[derive(Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Unsynced {
    files: BTreeMap<FileName, File>,
    changes_so_far: u64,
}

#[derive(Default, BorshSerialize, BorshDeserializeBounded)]
struct File {
    length: u64,
    /// Oldest first.
    changes: Vec<Change>,
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
struct Change {
    number: u64,
    offset: u64,
    old_bytes: Vec<u8>,
    old_length: u64,
}

impl Unsynced {
    /// The runtime syncs what an earlier handle left, before it hands out a new one.
    pub(super) fn opened(&mut self, name: &FileName, length: u64) {
        self.files.insert(name.clone(), File { length, changes: Vec::new() });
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

    /// Takes the unsynced changes back from the files of a dead witness, and counts them. `log` is
    /// the runtime's storage directory.
    pub fn lose(self, log: &Path, state: &Path) -> io::Result<usize> {
        let mut lost_count = 0;
        for (name, File { changes, .. }) in self.files {
            let (path, header_bytes) = match name {
                FileName::Blob { partition, name } => {
                    (log.join(partition).join(hex::encode(name)), BLOB_PAGE_SIZE.into())
                }
                FileName::State(name) => (state.join(name), 0),
            };
            // A file may have been removed in the witness's last moment.
            let (Some(oldest), true) = (changes.first(), path.exists()) else { continue };
            let file = fs::File::options().write(true).open(path)?;
            for change in changes.iter().rev() {
                file.write_all_at(&change.old_bytes, header_bytes + change.offset)?;
            }
            file.set_len(header_bytes + oldest.old_length)?;
            file.sync_all()?;
            lost_count += changes.len();
        }
        Ok(lost_count)
    }
}
