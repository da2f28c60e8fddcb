//! A lost witness follows the world, so its state and its archive pass the end of its true log, which
//! may only be unmounted. This note in the state folder says that they then tell nothing against that log.

use crate::driver::reports;
use hollowmere_protocol::Tick;
use hollowmere_state::Disk;
use std::io;

const NOTE: &str = "only-followed-after";

/// The newest tick that the disks had when the witness was found lost. Without a good note, every tick
/// counts against the log.
pub fn read(disk: &dyn Disk) -> Option<Tick> {
    serde_json::from_slice(&reports::read(disk, NOTE).ok()??).ok().map(Tick)
}

pub fn write(disk: &dyn Disk, tick: Tick) -> io::Result<()> {
    reports::write(disk, NOTE, &tick.0.to_string())
}

pub fn remove(disk: &dyn Disk) -> io::Result<()> {
    if disk.list()?.iter().any(|(name, _)| name == NOTE) { disk.remove(NOTE) } else { Ok(()) }
}
