//! The two things that a witness must remember of [`Known`](crate::known::Known), since no later look at
//! its disks would find them again.

use super::super::{blocking, reports};
use crate::Config;
use commonware_runtime::Error;
use hollowmere_host::{
    Runtime,
    files::{Folder, Partition},
};
use hollowmere_protocol::{Certificate, Certified, Founding, Tick};
use hollowmere_state::Disk;
use std::io;

/// The newest certificate that the witness was shown. Either folder may be lost alone, so each has a
/// copy. In the log folder, a file's number is its tick.
const SHOWN: &str = "shown.json";

fn shown_folder(context: &impl Runtime) -> impl Folder {
    Partition { storage: context.child("shown"), name: "shown".into() }
}

/// Holds an empty file while the state's tick is not known, since the operator may move that folder away.
fn unknown_folder(context: &impl Runtime) -> impl Folder {
    Partition { storage: context.child("unknown"), name: "unknown-state".into() }
}

pub async fn was_state_unknown(context: &impl Runtime) -> Result<bool, Error> {
    Ok(!unknown_folder(context).list().await?.is_empty())
}

pub async fn set_state_unknown(context: &impl Runtime, is_unknown: bool) -> Result<(), Error> {
    match (was_state_unknown(context).await?, is_unknown) {
        (false, true) => unknown_folder(context).open(0).await.map(drop),
        (true, false) => unknown_folder(context).remove(0).await,
        _ => Ok(()),
    }
}

/// The copies that can be read, and whether a later one may be among the others.
pub async fn read_shown(
    context: &impl Runtime,
    Config { disk, founding, .. }: &Config,
) -> Result<(Vec<Certified>, bool), Error> {
    let (folder, disk) = (shown_folder(context), disk.clone());
    let in_state = blocking(context, move || read_from_state(&*disk)).await?;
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
        Some(newest) => numbers.last().is_some_and(|&last| Tick(last) > newest),
        None => !numbers.is_empty() || !matches!(in_state, Ok(None)),
    };
    Ok((shown, is_unread))
}

fn read_from_state(disk: &dyn Disk) -> io::Result<Option<Vec<u8>>> {
    let Some((_, length)) = disk.list()?.into_iter().find(|(name, _)| name == SHOWN) else {
        return Ok(None);
    };
    let mut bytes = vec![0; length as usize];
    disk.read(SHOWN, 0, &mut bytes).map(|()| Some(bytes))
}

fn parse(bytes: &[u8], founding: &Founding) -> Option<Certified> {
    serde_json::from_slice::<Certificate>(bytes).ok()?.verify(founding).ok()
}

/// One copy will do, since a witness with a full disk may be needed for a reopening.
pub async fn write_shown(
    context: &impl Runtime,
    config: &Config,
    shown: &Certified,
) -> Result<(), Error> {
    let text = format!("{:#}\n", serde_json::json!(shown.certificate()));
    let (disk, bytes) = (config.disk.clone(), text.clone().into_bytes());
    let in_state = blocking(context, move || reports::write(&*disk, SHOWN, &text)).await?;
    let (folder, number) = (shown_folder(context), shown.tick().0);
    let in_log = async {
        let _ = folder.remove(number).await;
        folder.open(number).await?.0.write_and_sync(0, bytes).await?;
        for earlier in folder.list().await?.into_iter().filter(|&it| it < number) {
            folder.remove(earlier).await?;
        }
        Ok(())
    };
    in_log.await.or_else(|error| in_state.map_err(|_| error))
}

/// Once history has passed every tick that was shown.
pub async fn remove_shown(context: &impl Runtime, config: &Config) -> Result<(), Error> {
    let (folder, disk) = (shown_folder(context), config.disk.clone());
    let remove = move || match read_from_state(&*disk) {
        Ok(None) => Ok(()),
        _ => disk.remove(SHOWN),
    };
    // A copy that stays does no harm, and the next start tries again.
    let _ = blocking(context, remove).await?;
    for number in folder.list().await? {
        folder.remove(number).await?;
    }
    Ok(())
}
