//! The notes in the log folder.

use super::super::{self as driver, blocking, reports};
use crate::Config;
use commonware_runtime::Error;
use hollowmere_host::{
    Runtime,
    files::{Folder, Partition},
};
use hollowmere_protocol::{Certificate, Certified, Founding, Tick};
use hollowmere_state::unreadable_prefix;
use std::collections::BTreeSet;

/// A number, as the name of an empty file in a folder of its own.
pub struct Number(&'static str);

/// The [tag](crate::judge::Stamp::tags) of the folders with which this log was last used.
pub const TAG: Number = Number("tag");
/// Is there while the state's tick is not known, since the operator may move that folder away. It is the
/// [number](hollowmere_state::Certificates::unread_number) from the first look that failed, so that
/// the same state still ends the doubt if it returns after another has taken its place.
pub const UNKNOWN_STATE: Number = Number("unknown-state");

impl Number {
    fn folder(&self, context: &impl Runtime) -> impl Folder {
        Partition { storage: context.child("note"), name: self.0.into() }
    }

    /// There are two after a kill during a change.
    pub async fn read(&self, context: &impl Runtime) -> Result<BTreeSet<u64>, driver::Error> {
        self.folder(context).list().await.map(BTreeSet::from_iter).map_err(driver::Error::Notes)
    }

    pub async fn set(&self, context: &impl Runtime, new: Option<u64>) -> Result<(), driver::Error> {
        let (folder, mut old) = (self.folder(context), self.read(context).await?);
        if let Some(new) = new.filter(|new| !old.remove(new)) {
            folder.open(new).await.map_err(driver::Error::Notes)?;
        }
        for old in old {
            folder.remove(old).await.map_err(driver::Error::Notes)?;
        }
        Ok(())
    }
}

/// The newest certificate that the witness was shown. Either folder may be lost alone, so each has a
/// copy. In the log folder, a file's number is its tick.
const SHOWN: &str = "shown.json";

fn shown_folder(context: &impl Runtime) -> impl Folder {
    Partition { storage: context.child("shown"), name: "shown".into() }
}

/// The copies that can be read, and whether a later one may be among the others.
pub async fn read_shown(
    context: &impl Runtime,
    Config { disk, founding, .. }: &Config,
) -> Result<(Vec<Certified>, bool), Error> {
    let (folder, disk) = (shown_folder(context), disk.clone());
    let in_state = blocking(context, move || reports::read(&*disk, SHOWN)).await?;
    let mut shown =
        Vec::from_iter(in_state.as_ref().ok().and_then(|it| parse(it.as_ref()?, founding)));
    let numbers = folder.list().await?;
    for &number in &numbers {
        let read = async {
            let (file, length) = folder.open(number).await.ok()?;
            parse(&file.read(0, length as usize).await.ok()?, founding)
        };
        shown.extend(read.await);
    }
    let is_unread = match shown.iter().map(Certified::tick).max() {
        // The state folder's copy may be the only one of a later tick.
        Some(newest) => {
            in_state.is_err() || numbers.last().is_some_and(|&last| Tick(last) > newest)
        }
        None => !numbers.is_empty() || !matches!(in_state, Ok(None)),
    };
    Ok((shown, is_unread))
}

fn parse(bytes: &[u8], founding: &Founding) -> Option<Certified> {
    serde_json::from_slice::<Certificate>(bytes).ok()?.verify(founding).ok()
}

/// One copy will do, since a witness with a full disk may be needed for a reopening. A copy that
/// cannot be read may be the last of its certificate, so it gives way only to one of its tick that is saved.
pub async fn write_shown(
    context: &impl Runtime,
    config: &Config,
    shown: &Certified,
) -> Result<(), Error> {
    let text = format!("{:#}\n", serde_json::json!(shown.certificate()));
    let (disk, mut bytes) = (config.disk.clone(), text.clone().into_bytes());
    let write =
        move || reports::read(&*disk, SHOWN).and_then(|_| reports::write(&*disk, SHOWN, &text));
    let in_state = blocking(context, write).await?;
    let (folder, number) = (shown_folder(context), shown.tick().0);
    let in_log = async {
        if in_state.is_ok() {
            let _ = folder.remove(number).await;
        }
        let (file, length) = folder.open(number).await?;
        bytes.resize(bytes.len().max(length as usize), b' ');
        file.write_and_sync(0, bytes).await?;
        for earlier in folder.list().await?.into_iter().filter(|&it| it < number) {
            folder.remove(earlier).await?;
        }
        Ok(())
    };
    in_log.await.or_else(|error| in_state.map_err(|_| error))
}

/// Once history has passed every tick that was shown.
pub async fn remove_shown(context: &impl Runtime, config: &Config) -> Result<(), driver::Error> {
    let disk = config.disk.clone();
    let remove = move || match reports::read(&*disk, SHOWN) {
        Ok(None) => Ok(()),
        Ok(Some(_)) => disk.remove(SHOWN),
        Err(_) => disk.rename(SHOWN, &(unreadable_prefix(&*disk)? + SHOWN)),
    };
    // A copy that stays does no harm, and the next start tries again.
    let _ = blocking(context, remove).await?;
    Number("shown").set(context, None).await
}
