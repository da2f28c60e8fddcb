//! The tick beside the key, which shows a log to be old once a reboot has taken the mark.
//!
//! The key has attested that tick, and the log had synced this before, so no true log ends earlier. The tick
//! is also certified, so only a reopening that forks the world takes it back. No signature waits for the
//! note, which therefore may lack the last tick.

use super::{blocking, disks::Disks};
use crate::{Config, Recent};
use hollowmere_history::History;
use hollowmere_host::{Runtime, watch};
use std::{sync::Arc, time::Duration};

/// Between two writes, where ticks come faster.
const PAUSE: Duration = Duration::from_millis(400);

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
