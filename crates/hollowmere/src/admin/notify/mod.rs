//! Tells the operator's webhook when the world needs them, and again when that is over.
//!
//! Looking and posting run side by side, and share only the set of open concerns. So a webhook that is slow or
//! dead delays no look, and nothing queues up for it: once it answers, it is told how that set differs from
//! what it was last told. What it was told is kept in a file, so that a restart repeats nothing.

mod concerns;
mod steady;
mod webhook;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use hollowmere_client::durable::{self, Readers};
use hollowmere_protocol::Hash;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

use super::Admin;
use concerns::{Concern, Sight, Subject};
use steady::Steady;
pub use webhook::SecretUrl;
use webhook::{Notice, Webhook};

const NOTE: &str = ".last-run.notices";
const LOOK_PAUSE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(120);

type Concerns = BTreeMap<Subject, Concern>;

/// What a webhook has been told, and has not heard the end of.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Told {
    /// `None` until the webhook has had its greeting.
    webhook: Option<Hash>,
    open: Vec<(Subject, Concern)>,
}

impl Admin {
    /// Runs as long as the node does. It fails only at once.
    pub async fn notify(&self) -> anyhow::Result<Infallible> {
        let Some(url) = &self.config.notify_url else { return std::future::pending().await };
        let webhook = Webhook::new(url, self.handle.founding(), self.report().own_name)?;
        let note = self.config.home.join(NOTE);
        let told = Told::read(&note, webhook.id());
        let mut steady = Steady::new(told.open.iter().cloned(), Instant::now());
        let (open, seen) = watch::channel(steady.open());
        let look = async {
            // The process that this one has replaced may have had no time to look.
            let mut restarts = (!crate::node::afresh::is_afresh()).then_some(0);
            loop {
                sleep(LOOK_PAUSE).await;
                let (report, motions) = (self.report(), self.open_motions());
                let has_restarted =
                    restarts.replace(report.status.restarts) != Some(report.status.restarts);
                steady.handle_sight(Sight::of(&report, has_restarted, motions), Instant::now());
                let now = steady.open();
                open.send_if_modified(|old| {
                    let differs = !old.keys().eq(now.keys());
                    *old = now;
                    differs
                });
            }
        };
        tokio::select! {
            never = look => Ok(never),
            never = tell(&webhook, told, note, seen) => Ok(never),
        }
    }

    fn open_motions(&self) -> Vec<String> {
        let recent = self.handle.recent();
        let Some(newest) = recent.newest() else { return Vec::new() };
        crate::seating::open_motions(&newest.world, self.handle.founding(), newest.certified.tick())
    }
}

async fn tell(
    webhook: &Webhook,
    mut told: Told,
    note: PathBuf,
    mut open: watch::Receiver<Concerns>,
) -> Infallible {
    let mut pause = RETRY_PAUSE;
    loop {
        let Some(notice) = told.next_notice(&open.borrow_and_update()) else {
            let _ = open.changed().await;
            continue;
        };
        if let Err(error) = webhook.post(&notice).await {
            let (error, pause_s) = (format!("{error:#}"), pause.as_secs());
            tracing::warn!(
                error,
                pause_s,
                "`notify_url` did not take a notice, and is tried again"
            );
            sleep(pause).await;
            pause = RETRY_PAUSE_MAX.min(pause * 2);
            continue;
        }
        pause = RETRY_PAUSE;
        told.handle_posted(notice, webhook.id());
        let (json, note) = (serde_json::to_vec(&told).expect("it is plain data"), note.clone());
        // The disk may be the very thing that fails, so no later notice waits for it for long.
        let write = spawn_blocking(move || durable::replace(&note, &json, Readers::Owner));
        if let Ok(Ok(Err(error))) = tokio::time::timeout(RETRY_PAUSE, write).await {
            tracing::warn!(%error, "cannot write {NOTE}, so a restart may repeat a notice");
        }
    }
}

impl Told {
    /// Another webhook has been told nothing. Losing the file only repeats a notice.
    fn read(note: &Path, webhook: Hash) -> Self {
        let told = fs::read(note).ok().and_then(|json| serde_json::from_slice::<Self>(&json).ok());
        told.filter(|told| told.webhook == Some(webhook)).unwrap_or_default()
    }

    fn next_notice(&self, open: &Concerns) -> Option<Notice> {
        if self.webhook.is_none() {
            return Some(Notice::Greeting);
        }
        let is_told = |subject| self.open.iter().any(|(told, _)| told == subject);
        let begun = open.iter().find(|(subject, _)| !is_told(*subject));
        let over = self.open.iter().find(|(subject, _)| !open.contains_key(subject));
        begun
            .map(|(subject, concern)| Notice::Begun(subject.clone(), concern.clone()))
            .or(over.map(|(subject, _)| Notice::Over(subject.clone())))
    }

    fn handle_posted(&mut self, notice: Notice, webhook: Hash) {
        match notice {
            Notice::Greeting => self.webhook = Some(webhook),
            Notice::Begun(subject, concern) => self.open.push((subject, concern)),
            Notice::Over(subject) => self.open.retain(|(told, _)| *told != subject),
        }
    }
}
