//! The log folders on which a node has run, and which no copy has succeeded.
//!
//! A log beneath a mount point is an old copy if it was copied onto the disk above. If that disk's log was
//! begun from nothing, the disk may have been the wrong one, and the node may return to the log that it hid.

use std::{fs, io, path::Path};

use hollowmere_client::durable::{self, Readers};
use hollowmere_history::HeldFolder;

use super::LABEL_FILE;

const NOTE: &str = ".last-run.logs";

/// Their [lasting identities](HeldFolder::lasting_identity). `None` if no start has noted any in this folder.
pub fn read(folder: &Path) -> Option<Vec<u128>> {
    match fs::read(folder.join(NOTE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        bytes => {
            Some(bytes.ok().and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default())
        }
    }
}

pub fn note(folder: &Path, log: &HeldFolder) -> io::Result<()> {
    let identity = HeldFolder::lasting_identity(&log.metadata()?);
    let mut known = read(folder).unwrap_or_default();
    if known.contains(&identity) {
        return Ok(());
    }
    if log.path().join(LABEL_FILE).exists() {
        known.clear();
    }
    known.push(identity);
    durable::replace(&folder.join(NOTE), &serde_json::to_vec(&known)?, Readers::All)
}
