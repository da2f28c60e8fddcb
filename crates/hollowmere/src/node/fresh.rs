//! A key and its log are made together, and no command begins a log at any other time.
//!
//! A whole log says that its key cast no vote beyond those in it. For an empty log that is certain
//! only of a key that was drawn a moment ago: one that is read from a file may come from a backup.

use std::path::Path;

use anyhow::{Context, ensure};
use commonware_runtime::{Runner, tokio as runtime};
use hollowmere_host::time::Monotonic;
use hollowmere_protocol::{Epoch, keys::WitnessKey};

use super::{
    folder::{self, DataFolder},
    key_file,
};

/// Draws a key into a new file, and begins its log in an empty folder.
pub fn create(key_path: &Path, log_folder: &Path) -> anyhow::Result<WitnessKey> {
    ensure!(
        key_path.symlink_metadata().is_err(),
        "cannot create the key file {}, since it exists",
        key_path.display()
    );
    ensure!(
        folder::files_under(&folder::files_in(log_folder)).is_empty(),
        "{} holds the log of another key; a new key needs an empty log folder",
        log_folder.display()
    );
    let key = key_file::create(key_path, &rand::random())?;
    super::found_log(log_folder, &key)?;
    Ok(key)
}

/// Whether this is the log that [`create`] began for this key, and no witness has run on it.
pub fn is_unused(log_folder: &Path, key: &WitnessKey) -> anyhow::Result<bool> {
    let folder = DataFolder::lock(log_folder)?;
    if folder.label().is_some() {
        return Ok(false);
    }
    let config = runtime::Config::new().with_storage_directory(folder.files());
    let is_whole = runtime::Runner::new(config).start(async |context| {
        hollowmere_witness::is_whole_before(&Monotonic::new(context), Epoch(1), None, key).await
    });
    is_whole.with_context(|| format!("cannot read the log in {}", log_folder.display()))
}
