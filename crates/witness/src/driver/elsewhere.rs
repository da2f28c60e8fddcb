//! Reads how far the state and the archive had come at the start, by which ordering may find the log old.
//!
//! A read that fails shows nothing, not even an absence, so it is repeated until it succeeds.

use super::blocking;
use crate::Config;
use hollowmere_history::History;
use hollowmere_host::{Runtime, watch};
use hollowmere_ordering::Elsewhere;
use hollowmere_protocol::Tick;
use hollowmere_state::Store;
use std::time::Duration;

/// An archive that hangs must not keep a witness from starting.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const LATER_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// `logged` is the newest tick of history, and `state` that of the state if it could be read.
pub async fn watch(
    context: &impl Runtime,
    config: Config,
    (history, logged): (History, Tick),
    mut state: Option<Tick>,
) -> watch::Receiver<Elsewhere> {
    // A late read also sees what this start has written, but history has those ticks too.
    let judge = move |state: Option<Tick>, archive: Option<Tick>| Elsewhere {
        beyond_history: state
            .max(archive)
            .filter(|&tick| tick > logged.max(history.newest()))
            .unwrap_or_default(),
        is_unread: state.is_none() || archive.is_none(),
    };
    let mut archive = archive_tick(context, &config, logged, FIRST_PATIENCE).await;
    let (sender, receiver) = watch::channel(judge(state, archive));
    if sender.borrow().is_unread {
        let unread = if state.is_none() { "state" } else { "archive" };
        tracing::warn!("the {unread} cannot be read, and no vouch counts until it can");
        context.child("elsewhere").spawn(move |context| async move {
            while state.is_none() || archive.is_none() {
                context.sleep(RETRY_PAUSE).await;
                if state.is_none() {
                    state = state_tick(&context, &config).await;
                    sender.send_replace(judge(state, archive));
                }
                if archive.is_none() {
                    archive = archive_tick(&context, &config, logged, LATER_PATIENCE).await;
                    sender.send_replace(judge(state, archive));
                }
            }
        });
    }
    receiver
}

async fn state_tick(context: &impl Runtime, config: &Config) -> Option<Tick> {
    let (disk, founding) = (config.disk.clone(), config.founding.clone());
    let header = blocking(context, move || Store::header_on(&*disk, &founding)).await.ok()?.ok()?;
    Some(header.map_or(Tick(0), |header| header.tick))
}

async fn archive_tick(
    context: &impl Runtime,
    config: &Config,
    after: Tick,
    patience: Duration,
) -> Option<Tick> {
    let (archive, founding) = (config.history.archive.clone(), config.founding.clone());
    let newest = async move { archive.newest_after(after, &founding).await };
    Some(context.timeout(patience, newest).await.ok()?.ok()?.unwrap_or_default())
}
