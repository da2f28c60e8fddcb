//! The storage library refuses a whole log for one name that it did not give, such as a `.bak`, or what
//! a killed `rsync` leaves. So a start moves those out of the way. It deletes nothing.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};

use super::files_in;

/// In the log folder.
const ASIDE: &str = "foreign";

/// Before the runtime starts.
pub fn set_aside(log_folder: &Path) -> anyhow::Result<()> {
    for path in find(log_folder)? {
        let to = move_into(&log_folder.join(ASIDE), &path)
            .with_context(|| format!("{} is no part of the log; move it away", path.display()))?;
        tracing::warn!(
            "{} is no part of the log, and was moved to {}",
            path.display(),
            to.display()
        );
    }
    Ok(())
}

/// Fails at one that may hold votes: a log's file that was compressed, renamed or replaced by a link.
pub fn find(log_folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let is_log = |path: &PathBuf| {
        name_of(path).chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it))
    };
    let is_ours = |path: &Path| is_hex(&name_of(path)) && !path.is_symlink() && !path.is_dir();
    let logs = entries(files_in(log_folder)).filter(is_log);
    let foreign = Vec::from_iter(logs.flat_map(entries).filter(|path| !is_ours(path)));
    for path in &foreign {
        let name = name_of(path);
        let stem = name.split('.').next().filter(|stem| stem.len() >= 8 && is_hex(stem));
        let Some(own) = stem.map(|stem| path.with_file_name(stem)) else { continue };
        ensure!(
            own.exists() && is_ours(&own),
            "{} stands where the log would have the plain file {}; put that back, or move this away \
             if the node had removed it",
            path.display(),
            name_of(&own)
        );
    }
    Ok(foreign)
}

/// A folder that cannot be listed is left as it is. The storage library reports that when it lists it.
fn entries(folder: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

fn is_hex(name: &str) -> bool {
    hex::decode(name).is_ok_and(|bytes| hex::encode(bytes) == name)
}

/// Into a new folder, so that nothing which was set aside before is replaced.
fn move_into(aside: &Path, path: &Path) -> io::Result<PathBuf> {
    fs::create_dir_all(aside)?;
    let log = name_of(path.parent().unwrap_or(path)) + "-";
    let folder = tempfile::Builder::new().prefix(&log).tempdir_in(aside)?.keep();
    let to = folder.join(path.file_name().unwrap_or_default());
    fs::rename(path, &to).inspect_err(|_| _ = fs::remove_dir(&folder))?;
    Ok(to)
}
