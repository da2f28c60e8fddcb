//! The certificates in a state folder, which tell how far the world has come even if no state is whole.
//!
//! What could not be read stays unknown, also once another state has taken its place. A marker says so,
//! until the files that were set aside with it have been read, or the node [settles](Certificates::settle) it.

use crate::{
    Disk, aside,
    checkpoint::{self, Claim, Reader},
};
use hollowmere_protocol::{Certificate, Certified, Founding, Header};
use std::{collections::BTreeMap, io};

/// What the checkpoints' indexes say. Reading them costs little.
#[derive(Debug, Default)]
pub struct Certificates {
    /// The newest of the state that is in use, whole or not.
    pub in_place: Option<Certified>,
    /// The newest of each state that was set aside.
    pub set_aside: Vec<Certified>,
    /// Why the folder may hold, or may have held, a later one.
    pub unknown: Option<String>,
    /// While `unknown`: no unmarked folder whose checkpoints all have lower numbers can end that.
    pub unread_number: u64,
    pub is_marked: bool,
    /// Whether the state in use has a later checkpoint than `in_place` that could not be read.
    pub(crate) is_unread: bool,
    is_damaged: bool,
}

impl Certificates {
    pub fn on(disk: &dyn Disk, founding: &Founding) -> Self {
        let files = match disk.list() {
            Ok(files) => files,
            Err(error) => {
                return Self {
                    unknown: Some(error.to_string()),
                    is_unread: true,
                    ..Self::default()
                };
            }
        };
        let mut all = Self::under("", disk, &files, founding);
        let numbers = files.iter().filter_map(|(name, _)| checkpoint::file_number(name));
        all.unread_number = numbers.max().unwrap_or(0);
        for (prefix, is_marked) in aside::prefixes(&files) {
            let Self { in_place, unknown, .. } = Self::under(&prefix, disk, &files, founding);
            let gone = || in_place.is_none().then(|| format!("{prefix}* has no certificate"));
            all.unknown = all.unknown.or(unknown.or_else(gone).filter(|_| is_marked));
            all.is_marked |= is_marked;
            all.set_aside.extend(in_place);
        }
        if all.is_marked {
            all.unread_number = u64::MAX;
        }
        all
    }

    /// The same for a node that is about to write to the folder. `was_unknown` is the `unread_number` of
    /// an earlier look, so a folder with no state, or an older one, has lost what could not be read then.
    pub fn before_writing(
        disk: &dyn Disk,
        founding: &Founding,
        was_unknown: Option<u64>,
    ) -> io::Result<Self> {
        let found = Self::on(disk, founding);
        let is_gone = was_unknown
            .is_some_and(|number| found.in_place.is_none() || found.unread_number < number);
        if found.is_marked || found.is_unread || !(found.is_damaged || is_gone) {
            return Ok(found);
        }
        aside::mark_unknown(disk, &aside::unreadable_prefix(disk)?)?;
        Ok(Self::on(disk, founding))
    }

    /// Goes through the checkpoints with this prefix from the newest back.
    fn under(prefix: &str, disk: &dyn Disk, files: &[(String, u64)], founding: &Founding) -> Self {
        let numbered = files.iter().filter_map(|(name, length)| {
            Some((checkpoint::file_number(name.strip_prefix(prefix)?)?, (name, *length)))
        });
        let mut found = Self::default();
        for (number, (name, length)) in BTreeMap::from_iter(numbered).into_iter().rev() {
            let reader = Reader { disk, prefix, error: Default::default() };
            let read = match checkpoint::read_index(&reader, number, length).map(|it| it.claim) {
                Some(Claim::Unfinished) => Ok(None),
                Some(Claim::FirstState) => Ok(Some(Certified::of_founding(founding))),
                Some(Claim::Certified(it)) => verify(*it, founding).map_err(|it| it.to_string()),
                None if reader.error.get().is_some() => Err(reader.error.into_inner().unwrap()),
                None => {
                    found.is_damaged = true;
                    found.unknown.get_or_insert(format!("the index of {name} is damaged"));
                    Ok(checkpoint::salvage_certificate(&reader, number, length, founding))
                }
            };
            match read {
                Ok(None) => {}
                Ok(in_place) => return Self { in_place, ..found },
                Err(error) => (found.unknown, found.is_unread) = (Some(error), true),
            }
        }
        found
    }

    /// The world has moved on with this node, so no state that it has lost can be beyond its history.
    pub fn settle(disk: &dyn Disk) -> io::Result<()> {
        aside::unmark_all(disk)
    }
}

/// `None` for a false certificate. One whose committee is not known yet may well be true.
pub(crate) fn verify(
    certificate: Certificate,
    founding: &Founding,
) -> io::Result<Option<Certified>> {
    let Header { world, epoch, .. } = certificate.header;
    if world == founding.id() && epoch > founding.committees.newest().epoch() {
        return Err(io::Error::other(format!("the hand-over to epoch {} is not known", epoch.0)));
    }
    Ok(certificate.verify(founding).ok())
}
