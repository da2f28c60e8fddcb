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
use webhook::{Notice, Refused, Webhook};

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
        let notices = told.notices(&open.borrow_and_update());
        if notices.is_empty() {
            let _ = open.changed().await;
            continue;
        }
        let notice = match webhook.post_one_of(notices).await {
            Ok(notice) => notice,
            Err(error) => {
                let (is_refused, pause_s) = (error.is::<Refused>(), pause.as_secs());
                let error = format!("{error:#}");
                tracing::warn!(
                    error,
                    pause_s,
                    "`notify_url` did not take a notice, and is tried again"
                );
                // A webhook that dislikes these words may well take the next ones.
                tokio::select! {
                    () = sleep(pause) => {}
                    Ok(()) = open.changed(), if is_refused => {}
                }
                pause = RETRY_PAUSE_MAX.min(pause * 2);
                continue;
            }
        };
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

    /// All that the webhook has yet to hear, the most urgent first.
    fn notices(&self, open: &Concerns) -> Vec<Notice> {
        if self.webhook.is_none() {
            return vec![Notice::Greeting];
        }
        let is_told = |subject| self.open.iter().any(|(told, _)| told == subject);
        let begun = open.iter().filter(|(subject, _)| !is_told(*subject));
        let over = self.open.iter().filter(|(subject, _)| !open.contains_key(subject));
        begun
            .map(|(subject, concern)| Notice::Begun(subject.clone(), concern.clone()))
            .chain(over.map(|(subject, _)| Notice::Over(subject.clone())))
            .collect()
    }

    fn handle_posted(&mut self, notice: Notice, webhook: Hash) {
        match notice {
            Notice::Greeting => self.webhook = Some(webhook),
            Notice::Begun(subject, concern) => self.open.push((subject, concern)),
            Notice::Over(subject) => self.open.retain(|(told, _)| *told != subject),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::{Router, http::StatusCode, routing::post};
    use hollowmere_testing::TestCommittee;
    use serde_json::Value;

    #[tokio::test]
    async fn a_notice_that_the_chat_refuses_holds_up_no_other() {
        let (posts, mut posted) = tokio::sync::mpsc::unbounded_channel();
        let chat = post(async move |body: String| {
            let event = serde_json::from_str::<Value>(&body).unwrap()["event"].take();
            let status = if event == "vote" { StatusCode::BAD_REQUEST } else { StatusCode::OK };
            let _ = posts.send(event);
            status
        });
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
        tokio::spawn(axum::serve(listener, Router::new().route("/", chat)).into_future());

        let webhook = Webhook::new(&url, &TestCommittee::of(4).founding, None).unwrap();
        let concern = Concern { what: "what".into(), next_step: "wait".into() };
        let told =
            Told { webhook: Some(webhook.id()), open: vec![(Subject::Halt, concern.clone())] };
        let (_open, seen) = watch::channel([(Subject::Vote("a link".into()), concern)].into());
        let home = tempfile::tempdir().unwrap();
        tokio::select! {
            never = tell(&webhook, told, home.path().join(NOTE), seen) => match never {},
            events = async { [posted.recv().await.unwrap(), posted.recv().await.unwrap()] } => {
                assert_eq!(events, ["vote", "halt"]);
            }
        }
    }
}
