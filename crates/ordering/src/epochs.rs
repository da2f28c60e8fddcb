//! What one epoch's ordering takes over from the epoch before: whether its log is whole, and when
//! it may begin. Nothing else, since its lanes and its first cut follow from the hand-over alone.
//!
//! Each epoch has its own log. A new one is whole if the witness's newest earlier log is whole,
//! because a key that had voted in this epoch would have a log of it. As ever, a whole log may
//! still be a backup.

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;

use crate::{Error, Standing, Status, engine::Journal, generations};
use commonware_runtime::{Error::BlobAlreadyOpen, Storage};
use hollowmere_host::{Runtime, wal::Log, watch};
use hollowmere_protocol::{Epoch, Generation, keys::WitnessKey};
use std::time::Duration;

const CLOSE_PAUSE: Duration = Duration::from_millis(20);
/// A log that stays open for longer has a write that hangs.
const CLOSE_PAUSES_MAX: usize = 500;

/// The newest generation that the witness has run, and its epoch.
pub type Reopened = Option<(Epoch, Generation)>;

pub fn log_name(epoch: Epoch) -> String {
    if epoch == Epoch(0) { "lanes".into() } else { format!("lanes-{epoch}") }
}

/// Begins the log of a key that has never voted in this world. Every other log that is whole descends
/// from this one, so a start that finds none knows that it was lost. To call this for a key that has
/// voted risks a fork.
pub async fn found_log(storage: &impl Storage, key: &WitnessKey) -> Result<(), Error> {
    begin_whole_log(storage, Epoch(0), key).await
}

async fn begin_whole_log(
    storage: &impl Storage,
    epoch: Epoch,
    key: &WitnessKey,
) -> Result<(), Error> {
    let (name, entry) = (log_name(epoch), Journal::first_entry());
    Ok(Log::create(storage, &name, key.secret_number(), &entry).await?)
}

async fn has_log(storage: &impl Storage, name: &str, key: &WitnessKey) -> Result<bool, Error> {
    Ok(Log::exists(storage, name, key.secret_number(), &Journal::first_entry()).await?)
}

/// Whether the newest log of an epoch before this one is whole, and not known to be old. None of them
/// may be open.
pub async fn is_whole_before(
    context: &impl Runtime,
    epoch: Epoch,
    reopened: Reopened,
    key: &WitnessKey,
) -> Result<bool, Error> {
    // A log from before a reopening says nothing of what the key has signed since.
    let oldest = reopened.map_or(0, |(epoch, _)| epoch.0);
    for earlier in (oldest..epoch.0).rev().map(Epoch) {
        let generation = reopened.filter(|it| it.0 == earlier).map(|it| it.1);
        let name = generations::log_name(earlier, generation);
        if has_log(context, &name, key).await? {
            let (log, entries) = Log::open_to_judge(context, &name, key.secret_number()).await?;
            let journal = Journal::recover(log, &entries);
            return Ok(journal.is_whole() && !journal.is_old());
        }
    }
    Ok(false)
}

/// An epoch that has just been ended keeps its log open until its tasks and their writes have ended too.
async fn is_whole_once_closed(
    context: &impl Runtime,
    epoch: Epoch,
    reopened: Reopened,
    key: &WitnessKey,
) -> Result<bool, Error> {
    for _ in 0..CLOSE_PAUSES_MAX {
        match is_whole_before(context, epoch, reopened, key).await {
            Err(Error::Log(BlobAlreadyOpen(..))) => context.sleep(CLOSE_PAUSE).await,
            judged => return judged,
        }
    }
    is_whole_before(context, epoch, reopened, key).await
}

/// Makes this epoch's log if it has none and may have a whole one. `previous` is the status of the
/// epoch before, if that is running.
pub async fn inherit_log(
    context: &impl Runtime,
    epoch: Epoch,
    reopened: Reopened,
    key: &WitnessKey,
    previous: Option<&mut watch::Receiver<Status>>,
) -> Result<(), Error> {
    if epoch == Epoch(0) || has_log(context, &log_name(epoch), key).await? {
        return Ok(());
    }
    // All witnesses begin this log in the same tick, so one power cut can tear it for all.
    Log::delete(context, &log_name(epoch)).await?;
    let mut is_whole = None;
    if let Some(previous) = previous {
        let _ = previous.wait_for(|status| status.has_read_log).await;
        let status = previous.borrow();
        is_whole = status.has_read_log.then_some(status.standing > Standing::Lost);
    }
    let is_whole = match is_whole {
        Some(is_whole) => is_whole,
        None => is_whole_once_closed(context, epoch, reopened, key).await?,
    };
    if is_whole { begin_whole_log(context, epoch, key).await } else { Ok(()) }
}

/// For when this epoch's log is on the disk. Oldest first, so that no log outlives a later one and
/// vouches for it.
pub async fn delete_logs_before(
    storage: &impl Storage,
    epoch: Epoch,
    reopened: Reopened,
) -> Result<(), Error> {
    for earlier in (0..epoch.0).map(Epoch) {
        Log::delete(storage, &log_name(earlier)).await?;
        if let Some((_, generation)) = reopened.filter(|it| it.0 == earlier) {
            generations::delete_generation(storage, earlier, Some(generation)).await?;
        }
    }
    Ok(())
}
