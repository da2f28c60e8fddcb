//! Tells the state folder and the archive that a witness last used from any others, such as an empty mount point.
//!
//! All three folders get one random tag, as a file's name: first the archive, then the state folder, then
//! the log folder. So a folder that lacks the tag of a later one in that order is not the one that was
//! used with it, and the true one may have later ticks.
//!
//! Folders that agree may still be those that an earlier run left on a bare mount point. Only the key is
//! there at every start, so the tag goes [beside the key](KeyNote) last, and no folder passes without that one.

use super::super::{Error, blocking};
use crate::{
    Config, KeyNote, Role,
    known::{Followed, Presence},
};
use hollowmere_history::ArchiveError;
use hollowmere_host::{
    Runtime,
    files::{Folder, Partition},
};
use hollowmere_state::Disk;
use std::{collections::BTreeSet, io, str::FromStr, sync::Arc};

const ARCHIVE_FOLDER: &str = "witnesses";

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Folder(#[from] Error),
    #[error("the key's folder cannot be written: {0}")]
    BesideKey(io::Error),
}

/// Ends the names of one witness's files, since states and archives may be copied between witnesses.
#[derive(Clone)]
struct Suffix(String);

impl Suffix {
    fn of(Config { role, founding, .. }: &Config) -> Self {
        let world = founding.id();
        Self(match role {
            Role::Witness { key, .. } => format!(".{:.8}.{world:.8}", key.ed25519().public()),
            Role::Follower { .. } => format!(".{world:.8}"),
        })
    }

    fn name(&self, kind: &str, value: impl std::fmt::Display) -> String {
        format!("{kind}-{value}{}", self.0)
    }

    fn parse<T: FromStr>(&self, kind: &str, name: &str) -> Option<T> {
        name.strip_prefix(kind)?.strip_prefix('-')?.strip_suffix(&self.0)?.parse().ok()
    }
}

/// What a witness has noted in its archive. The files are empty, so one listing reads them all.
pub struct InArchive {
    pub tags: BTreeSet<u64>,
    pub followed: Vec<Followed>,
}

impl InArchive {
    pub async fn read(config: &Config) -> Result<Self, ArchiveError> {
        let (files, suffix) =
            (config.history.archive.list_files(ARCHIVE_FOLDER).await?, Suffix::of(config));
        Ok(Self {
            tags: files.keys().filter_map(|name| suffix.parse("tag", name)).collect(),
            followed: files.keys().filter_map(|name| suffix.parse("followed", name)).collect(),
        })
    }

    /// Leaves this note as the only one.
    pub async fn set_followed(
        &self,
        config: &Config,
        followed: Option<Followed>,
    ) -> Result<(), ArchiveError> {
        let path = |it| format!("{ARCHIVE_FOLDER}/{}", Suffix::of(config).name("followed", it));
        if let Some(new) = followed.filter(|it| !self.followed.contains(it)) {
            config.history.archive.put_file(&path(new), Vec::new().into()).await?;
        }
        for &old in self.followed.iter().filter(|&&it| Some(it) != followed) {
            config.history.archive.delete_file(&path(old)).await?;
        }
        Ok(())
    }
}

/// Which folders the key last ran on.
#[derive(Clone, Copy, PartialEq)]
enum LastUsed {
    /// There are no others, as in the simulator.
    Any,
    /// The key is new here, or its folder cannot be written.
    NotNoted,
    Unreadable,
    Tagged(u64),
}

impl LastUsed {
    fn read(note: Option<Arc<dyn KeyNote>>) -> Self {
        match note.map(|it| it.read()) {
            None => Self::Any,
            Some(Ok(tag)) => tag.map_or(Self::NotNoted, Self::Tagged),
            Some(Err(_)) => Self::Unreadable,
        }
    }

    fn is_among(self, found: &BTreeSet<u64>) -> bool {
        found.iter().any(|&tag| self == Self::Any || self == Self::Tagged(tag))
    }
}

/// The tags beside the key, in the log folder and in the state folder. Each has one, but for a kill during a change.
pub struct Tags {
    last_used: LastUsed,
    in_log: BTreeSet<u64>,
    in_state: BTreeSet<u64>,
}

fn log_folder(context: &impl Runtime) -> impl Folder {
    Partition { storage: context.child("tag"), name: "tag".into() }
}

impl Tags {
    pub async fn read(context: &impl Runtime, config: &Config) -> Result<Self, Error> {
        let in_log = log_folder(context).list().await.map_err(Error::Notes)?;
        let (disk, suffix) = (config.disk.clone(), Suffix::of(config));
        let note = config.last_tag.clone();
        let (files, last_used) =
            blocking(context, move || (disk.list(), LastUsed::read(note))).await?;
        let in_state = files?.iter().filter_map(|(name, _)| suffix.parse("tag", name)).collect();
        Ok(Self { last_used, in_log: in_log.into_iter().collect(), in_state })
    }

    pub fn state(&self) -> Presence {
        self.presence(&self.in_state, &self.in_log)
    }

    pub fn archive(&self, archive: &InArchive) -> Presence {
        self.presence(&archive.tags, &(&self.in_log | &self.in_state))
    }

    fn presence(&self, found: &BTreeSet<u64>, in_later_folders: &BTreeSet<u64>) -> Presence {
        if !in_later_folders.is_subset(found) {
            Presence::Missing
        } else if self.last_used.is_among(found) {
            Presence::InPlace
        } else if self.in_log.is_empty() || self.last_used == LastUsed::NotNoted {
            Presence::Untagged
        } else {
            Presence::Missing
        }
    }

    /// Gives the present folders one tag, which no others have. `archive` stays true of the archive, even after a failure.
    pub async fn adopt(
        self,
        context: &mut impl Runtime,
        config: &Config,
        archive: &mut InArchive,
    ) -> Result<u64, Failure> {
        let fits = self.in_log.is_subset(&self.in_state) && self.in_state.is_subset(&archive.tags);
        let tag = match self.in_state.first().filter(|_| fits) {
            Some(&tag) => tag,
            None => context.next_u64(),
        };
        let (disk, suffix) = (config.disk.clone(), Suffix::of(config));
        if !archive.tags.contains(&tag) {
            let path = format!("{ARCHIVE_FOLDER}/{}", suffix.name("tag", tag));
            config.history.archive.put_file(&path, Vec::new().into()).await?;
            archive.tags.insert(tag);
        }
        if !self.in_state.iter().eq([&tag]) {
            let write = move || tag_state(&*disk, &suffix, tag, self.in_state);
            blocking(context, write).await.map_err(Error::Task)?.map_err(Error::State)?;
        }
        tag_log(&log_folder(context), tag, self.in_log).await.map_err(Error::Notes)?;
        Ok(tag)
    }
}

/// Makes the folders with this tag those that were last used.
pub async fn note_beside_key(
    context: &impl Runtime,
    config: &Config,
    tag: u64,
) -> Result<(), Failure> {
    let Some(note) = config.last_tag.clone() else { return Ok(()) };
    let write = move || match note.read() {
        Ok(Some(noted)) if noted == tag => Ok(()),
        _ => note.write(tag),
    };
    blocking(context, write).await.map_err(Error::Task)?.map_err(Failure::BesideKey)
}

fn tag_state(disk: &dyn Disk, suffix: &Suffix, tag: u64, mut old: BTreeSet<u64>) -> io::Result<()> {
    if !old.remove(&tag) {
        let name = suffix.name("tag", tag);
        disk.write(&name, 0, &[])?;
        disk.sync(&name)?;
        // A listing syncs the names.
        disk.list()?;
    }
    old.into_iter().try_for_each(|old| disk.remove(&suffix.name("tag", old)))
}

async fn tag_log(
    folder: &impl Folder,
    tag: u64,
    mut old: BTreeSet<u64>,
) -> Result<(), commonware_runtime::Error> {
    if !old.remove(&tag) {
        folder.open(tag).await?;
    }
    for old in old {
        folder.remove(old).await?;
    }
    Ok(())
}
