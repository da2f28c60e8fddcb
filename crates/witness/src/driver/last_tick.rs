//! The tick beside the key, which shows a log to be old once a reboot has taken the mark.
//!
//! The key has attested that tick, and the log had synced this before, so no true log ends earlier. The tick
//! is also certified, so only a reopening that forks the world takes it back. No signature waits for the
//! note, which therefore misses the loss of a log's last second or two.

use super::{Error, blocking, disks::Disks};
use crate::{Config, KeyNote, known::Known};
use hollowmere_history::History;
use hollowmere_host::Runtime;
use hollowmere_protocol::Tick;
use std::{sync::Arc, time::Duration};

const PAUSE: Duration = Duration::from_secs(1);

/// Returns the tick that the log must have come to, and keeps the note up to date for this run.
/// A witness that `has_entered` a reopening in this run owes nothing to its earlier logs.
pub async fn read_and_keep(
    context: &impl Runtime,
    config: &Config,
    (disks, history): (Disks, History),
    has_entered: bool,
) -> Result<Tick, Error> {
    let Some(note) = config.last_tick.clone() else { return Ok(Tick(0)) };
    let (reader, mark) = (note.clone(), config.mark.clone());
    let noted = Tick(blocking(context, move || reader.read()).await??.unwrap_or(0));
    let newest = move || {
        let tick = mark.attested().min(history.newest());
        (has_entered || tick > Tick(0) && disks.known(Known::is_settled)).then_some(tick)
    };
    context.child("last_tick").spawn(move |context| keep(context, note, noted, newest));
    Ok(if has_entered { Tick(0) } else { noted })
}

async fn keep(
    context: impl Runtime,
    note: Arc<dyn KeyNote>,
    mut noted: Tick,
    newest: impl Fn() -> Option<Tick>,
) {
    let mut has_warned = false;
    loop {
        if let Some(tick) = newest().filter(|&it| it != noted) {
            let note = note.clone();
            match blocking(&context, move || note.write(tick.0)).await {
                Ok(Ok(())) => noted = tick,
                Ok(Err(error)) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!(%error, "cannot note the newest tick beside the key; trying again")
                }
                _ => {}
            }
        }
        context.sleep(PAUSE).await;
    }
}
