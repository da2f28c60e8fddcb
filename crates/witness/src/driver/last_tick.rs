//! The tick beside the key, which shows a log to be old once a reboot has taken the mark.
//!
//! The key has attested that tick, and the log had synced this before, so no true log ends earlier. The tick
//! is also certified, so only a reopening that forks the world takes it back. No signature waits for the
//! note, which therefore may lack the last tick. A second note names a tick that was attested and is not saved,
//! since others may hold its certificate.

use super::{blocking, disks::Disks};
use crate::{Config, KeyNote, Mark, Recent};
use hollowmere_history::History;
use hollowmere_host::{Runtime, watch};
use hollowmere_protocol::Tick;
use std::{sync::Arc, time::Duration};

/// Between two writes, where ticks come faster.
const PAUSE: Duration = Duration::from_millis(400);
/// Between two looks at whether the last attested tick is saved. A world that moves gets no second note.
const UNSAVED_PAUSE: Duration = Duration::from_secs(1);

/// Writes each tick as it is saved. A witness that `has_entered` a reopening in this run owes nothing to its earlier logs.
pub async fn keep(
    context: impl Runtime,
    Config { last_tick, mark, .. }: Config,
    (disks, history, mut recent): (Disks, History, watch::Receiver<Arc<Recent>>),
    has_entered: bool,
) {
    let Some(note) = last_tick else { return };
    let (marked_at_start, mut noted, mut has_warned) = (mark.attested(), None, false);
    loop {
        let tick = mark.attested().min(history.newest());
        // Only a log on which the key signs in this run is known to be the true one.
        let is_due = has_entered
            || mark.attested() > marked_at_start
                && (tick > disks.verdict().noted || disks.is_settled());
        if is_due && noted != Some(tick) {
            let note = note.clone();
            match blocking(&context, move || note.write(tick.0)).await {
                Ok(Ok(())) => noted = Some(tick),
                Ok(Err(error)) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!(%error, "cannot note the newest tick beside the key; trying again")
                }
                _ => {}
            }
            disks.update(|evidence| evidence.key_tick = tick);
            context.sleep(PAUSE).await;
        } else if recent.changed().await.is_err() {
            return;
        }
    }
}

/// Writes the newest attested tick if it stays unsaved. The mark has it too, but does not outlast a reboot.
pub async fn keep_unsaved(
    context: impl Runtime,
    (note, mark): (Arc<dyn KeyNote>, Mark),
    (disks, history): (Disks, History),
    has_entered: bool,
) {
    let read = note.clone();
    let found = blocking(&context, move || read.read()).await;
    let mut noted = Tick(found.ok().and_then(|it| it.ok()?).unwrap_or(0));
    let mut is_void = has_entered && noted > Tick(0);
    loop {
        let attested = mark.attested();
        if !is_void {
            context.sleep(UNSAVED_PAUSE).await;
        }
        if is_void || attested > history.newest().max(noted) {
            let (note, tick) = (note.clone(), if is_void { Tick(0) } else { attested });
            if let Ok(Ok(())) = blocking(&context, move || note.write(tick.0)).await {
                (noted, is_void) = (tick, false);
                disks.update(|evidence| evidence.key_attested = tick);
            } else {
                context.sleep(UNSAVED_PAUSE).await;
            }
        }
    }
}
