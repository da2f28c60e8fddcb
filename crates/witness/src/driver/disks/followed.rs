//! A lost witness follows the world, so its state and its archive pass the end of its true log, which
//! may only be unmounted. This note in the state folder says that they then tell nothing against that log.
//! Either may be unmounted too, so the archive gets [a note of its own](super::tags::InArchive).
//! The log that is in place notes where its own ticks end, since it may later pass the others on to true folders.

use crate::{driver::reports, known::Followed};
use commonware_runtime::Error;
use hollowmere_host::{
    Runtime,
    files::{Folder, Partition},
};
use hollowmere_protocol::Tick;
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

/// Holds an empty file, whose number is a tick.
fn log_folder(context: &impl Runtime) -> impl Folder {
    Partition { storage: context.child("followed"), name: "followed-after".into() }
}

/// Where this log ended when it began to follow, if it has.
pub async fn read_in_log(context: &impl Runtime) -> Result<Option<Tick>, Error> {
    Ok(log_folder(context).list().await?.into_iter().max().map(Tick))
}

pub async fn write_in_log(context: &impl Runtime, after: Tick) -> Result<(), Error> {
    log_folder(context).open(after.0).await.map(drop)
}

pub async fn remove_in_log(context: &impl Runtime) -> Result<(), Error> {
    let folder = log_folder(context);
    for number in folder.list().await? {
        folder.remove(number).await?;
    }
    Ok(())
}
