//! A lost witness follows the world, so its state and its archive pass the end of its true log, which
//! may only be unmounted. This note in the state folder says that they then tell nothing against that log.
//! The state folder may be unmounted too, so the archive gets [a copy](super::tags::InArchive).

use crate::{driver::reports, known::Followed};
use hollowmere_state::Disk;
use std::io;

const NOTE: &str = "only-followed.json";

/// Without a good note, every tick counts against the log.
pub fn read(disk: &dyn Disk) -> Option<Followed> {
    serde_json::from_slice(&reports::read(disk, NOTE).ok()??).ok()
}

pub fn write(disk: &dyn Disk, followed: Followed) -> io::Result<()> {
    reports::write(disk, NOTE, &serde_json::to_string(&followed)?)
}

pub fn remove(disk: &dyn Disk) -> io::Result<()> {
    if disk.list()?.iter().any(|(name, _)| name == NOTE) { disk.remove(NOTE) } else { Ok(()) }
}
