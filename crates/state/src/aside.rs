//! A state that cannot be read may be a world's last, so its files are renamed and never written to.
//!
//! The files become `unreadable-N.NAME`. A marker exists while they are being renamed, and the next
//! start finishes what a crash interrupted. So a state is never left half in place.

use crate::{Disk, checkpoint, pages::PAGE_FILE};
use std::{collections::BTreeMap, io};

const PREFIX: &str = "unreadable-";
const MARKER: &str = "moving";
/// Says that the state with this prefix [may be beyond history](crate::Certificates).
const UNKNOWN: &str = "unknown";

/// A prefix for the names of unreadable files, which no file on this disk has yet.
pub fn unreadable_prefix(disk: &dyn Disk) -> io::Result<String> {
    let last = disk.list()?.iter().filter_map(|(name, _)| Some(split(name)?.0)).max();
    Ok(prefix(last.map_or(1, |last| u64::from(last) + 1)))
}

/// Returns the prefix that the files were given.
pub(crate) fn set_aside(disk: &dyn Disk) -> io::Result<String> {
    let prefix = unreadable_prefix(disk)?;
    touch(disk, &format!("{prefix}{MARKER}"))?;
    finish(disk).map(|_| prefix)
}

/// Completes a setting aside, if one was begun. Returns the listing after that.
pub(crate) fn finish(disk: &dyn Disk) -> io::Result<Vec<(String, u64)>> {
    let files = disk.list()?;
    let marked = files.iter().filter_map(|(name, _)| split(name)).find(|it| it.1 == MARKER);
    let Some((number, _)) = marked else { return Ok(files) };
    let prefix = prefix(number.into());
    mark_unknown(disk, &prefix)?;
    for (name, _) in &files {
        if name == PAGE_FILE || checkpoint::file_number(name).is_some() {
            disk.rename(name, &format!("{prefix}{name}"))?;
        }
    }
    disk.remove(&format!("{prefix}{MARKER}"))?;
    disk.list()
}

pub(crate) fn mark_unknown(disk: &dyn Disk, prefix: &str) -> io::Result<()> {
    touch(disk, &format!("{prefix}{UNKNOWN}"))
}

pub(crate) fn unmark_all(disk: &dyn Disk) -> io::Result<()> {
    let mut marked = prefixes(&disk.list()?).into_iter().filter(|(_, is_marked)| *is_marked);
    marked.try_for_each(|(prefix, _)| disk.remove(&format!("{prefix}{UNKNOWN}")))
}

/// The prefixes in a listing, and whether each is marked as unknown.
pub(crate) fn prefixes(files: &[(String, u64)]) -> BTreeMap<String, bool> {
    let mut prefixes = BTreeMap::new();
    for (number, name) in files.iter().filter_map(|(name, _)| split(name)) {
        *prefixes.entry(prefix(number.into())).or_default() |= name == UNKNOWN;
    }
    prefixes
}

fn touch(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.write(name, 0, b"\n")?;
    disk.sync(name)
}

fn prefix(number: u64) -> String {
    format!("{PREFIX}{number}.")
}

fn split(name: &str) -> Option<(u32, &str)> {
    let number: u32 = name.strip_prefix(PREFIX)?.split_once('.')?.0.parse().ok()?;
    Some((number, name.strip_prefix(&prefix(number.into()))?))
}
