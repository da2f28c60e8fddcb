//! Reads and writes the [`Stamp`]s of the state folder and the archive. Each value is the name of an empty
//! file, so one listing reads them all, and none can be torn.

use super::super::{Error, blocking, reports};
use crate::{Config, Role, judge::Stamp, reopening::Source};
use hollowmere_host::Runtime;
use hollowmere_protocol::Tick;
use hollowmere_state::Disk;
use std::io;

pub const TAG: &str = "tag";
pub const BORROWED: &str = "borrowed";
pub const FOLLOWED: &str = "followed";
const ARCHIVE_FOLDER: &str = "witnesses";

/// Ends the names of one witness's files, since states and archives may be copied between witnesses.
fn suffix(Config { role, founding, .. }: &Config) -> String {
    let world = founding.id();
    match role {
        Role::Witness { key, .. } => format!(".{:.8}.{world:.8}", key.ed25519().public()),
        Role::Follower { .. } => format!(".{world:.8}"),
    }
}

/// The names of this witness's files of one kind, with their values.
fn values<'a>(names: &'a [String], config: &Config, kind: &str) -> Vec<(&'a String, u64)> {
    let (prefix, suffix) = (format!("{kind}-"), suffix(config));
    let value = |name: &str| {
        name.strip_prefix(&prefix)?.strip_suffix(&suffix)?.split('-').next()?.parse().ok()
    };
    names.iter().filter_map(|name| Some((name, value(name)?))).collect()
}

async fn list(context: &impl Runtime, config: &Config, of: Source) -> Result<Vec<String>, Error> {
    if of == Source::Archive {
        return Ok(config.history.archive.list_files(ARCHIVE_FOLDER).await?.into_keys().collect());
    }
    let disk = config.disk.clone();
    Ok(blocking(context, move || disk.list()).await??.into_iter().map(|it| it.0).collect())
}

pub async fn read(context: &impl Runtime, config: &Config, of: Source) -> Result<Stamp, Error> {
    let names = list(context, config, of).await?;
    let of_kind = |kind| values(&names, config, kind).into_iter().map(|it| it.1);
    Ok(Stamp {
        tags: of_kind(TAG).collect(),
        borrowed: of_kind(BORROWED).max(),
        followed_after: of_kind(FOLLOWED).max().map(Tick),
    })
}

/// Leaves this value as the only one of its kind. The archive keeps its earlier tags, since it gets a new one
/// first, and must still fit the other folders after a kill.
pub async fn set(
    context: &impl Runtime,
    config: &Config,
    (of, kind): (Source, &str),
    value: Option<u64>,
) -> Result<(), Error> {
    let names = list(context, config, of).await?;
    let new = value.map(|value| format!("{kind}-{value}{}", suffix(config)));
    let old = values(&names, config, kind).into_iter().map(|it| it.0.clone());
    let old = Vec::from_iter(old.filter(|name| Some(name) != new.as_ref()));
    let new = new.filter(|name| !names.contains(name));
    if of == Source::Archive {
        let (archive, path) = (&config.history.archive, |it| format!("{ARCHIVE_FOLDER}/{it}"));
        if let Some(name) = new {
            archive.put_file(&path(name), Vec::new().into()).await?;
        }
        for name in old.into_iter().filter(|_| kind != TAG) {
            archive.delete_file(&path(name)).await?;
        }
        return Ok(());
    }
    let disk = config.disk.clone();
    let write = move || {
        new.iter().try_for_each(|name| create(&*disk, name))?;
        old.iter().try_for_each(|name| disk.remove(name))
    };
    Ok(blocking(context, write).await??)
}

fn create(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.write(name, 0, &[])?;
    disk.sync(name)?;
    // A listing syncs the names.
    disk.list().map(drop)
}

/// 6df7ebea kept the state folder's `followed_after` in a file of JSON.
pub async fn migrate(context: &impl Runtime, config: &Config) -> Result<(), Error> {
    const OLD: &str = "only-followed.json";
    let (disk, suffix) = (config.disk.clone(), suffix(config));
    let rename = move || {
        let note: serde_json::Value =
            serde_json::from_slice(&reports::read(&*disk, OLD).ok()??).ok()?;
        disk.rename(OLD, &format!("{FOLLOWED}-{}{suffix}", note["after"].as_u64()?)).ok()
    };
    Ok(blocking(context, rename).await.map(drop)?)
}
