//! `notify_url`, with webhooks on loopback.

use std::{fs, sync::Arc, time::SystemTime};

use axum::{Json, Router, http::StatusCode, routing::post};
use futures::FutureExt;
use parking_lot::Mutex;
use serde_json::Value;
use tokio::net::TcpListener;

use crate::{
    CITIZENS,
    passing::shell,
    reopening,
    world::{WITNESSES, World, until},
};

const SECRET: &str = "/hooks/open-sesame";

struct Webhook {
    url: String,
    notices: Arc<Mutex<Vec<Value>>>,
}

impl Webhook {
    /// Fails at its first post.
    async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}{SECRET}", listener.local_addr().unwrap());
        let (notices, is_up) = (Arc::<Mutex<Vec<_>>>::default(), Arc::new(Mutex::new(false)));
        let taken = notices.clone();
        let take = async move |Json(notice)| {
            if !std::mem::replace(&mut *is_up.lock(), true) {
                return StatusCode::BAD_GATEWAY;
            }
            taken.lock().push(notice);
            StatusCode::NO_CONTENT
        };
        tokio::spawn(axum::serve(listener, Router::new().route(SECRET, post(take))).into_future());
        Self { url, notices }
    }

    /// The text of the first such notice.
    async fn hears(&self, event: &str, is_over: bool) -> String {
        let is_it = |it: &&Value| it["event"] == event && it["over"] == is_over;
        let text = || Some(self.notices.lock().iter().find(is_it)?["text"].as_str()?.to_owned());
        until(&format!("a notice of {event}, over: {is_over}"), async || text()).await
    }

    fn count(&self, event: &str) -> usize {
        self.notices.lock().iter().filter(|it| it["event"] == event).count()
    }
}

fn set_url(world: &World, id: usize, url: &str) {
    let settings = world.nodes[id].folder.join("hollowmere.toml");
    fs::write(settings, format!("notify_url = '{url}'")).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_halt_and_a_needed_vouch_are_told_once_through_restarts_and_again_when_over() {
    let (mut world, webhook) = (World::found(CITIZENS, 600, 0), Webhook::start().await);
    set_url(&world, 0, &webhook.url);
    world.start_all().await;
    webhook.hears("greeting", false).await;

    (2..4).for_each(|id| world.kill(id));
    let halt = webhook.hears("halt", false).await;
    assert!(halt.contains("witness-0: No tick has come since"), "{halt}");
    assert!(halt.contains("Next: wait until 3 witnesses reach each other"), "{halt}");
    let error = reqwest::Client::builder().tls_certs_only([]).build().unwrap();
    let error = error.get(format!("{}/v1/entities/0", world.nodes[0].url)).send().await.unwrap();
    let error: Value = error.json().await.unwrap();
    assert_eq!(error["error"], "not_ready");
    assert!(error["message"].as_str().unwrap().contains("the world has halted"), "{error}");

    let note = world.nodes[0].folder.join(".last-run.notices");
    until("the note", async || fs::read_to_string(&note).ok()?.find("Halt")).await;
    world.cut_the_power();
    WITNESSES.for_each(|id| world.start(id));
    assert!(webhook.hears("vouch", false).await.contains("Next: run `hollowmere vouch`"));
    assert_eq!(webhook.count("halt"), 1);
    for id in 0..3 {
        world.vouch(id).await;
    }
    webhook.hears("vouch", true).await;
    webhook.hears("halt", true).await;
    assert_eq!(["greeting", "halt", "vouch"].map(|event| webhook.count(event)), [1, 2, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn votes_and_disks_are_told_and_a_webhook_that_hangs_or_is_dead_stops_no_witness() {
    let (mut world, webhook) = (World::found(CITIZENS, 600, 0), Webhook::start().await);
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dead = hollowmere::dev::ReservedPort::new().unwrap();
    set_url(&world, 0, &webhook.url);
    set_url(&world, 1, &format!("http://{}{SECRET}", silent.local_addr().unwrap()));
    set_url(&world, 2, &format!("http://{}{SECRET}", dead.address));
    let filter = "hollowmere=debug,reqwest=trace,hyper=trace,hyper_util=trace";
    world.environment.push(("HOLLOWMERE_LOG_FILTER".into(), filter.into()));
    shell(&world, 0, "ln -s ../disk data/archive");
    // The fourth never runs, so each tick needs all three.
    (0..3).for_each(|id| world.start(id));
    let _unanswered = until("a post", async || silent.accept().now_or_never()).await.unwrap();
    world.recovers(1).await;
    world.recovers(2).await;

    let notice_ticks = world.founding.notice_ticks;
    let first_tick = world.founding.tick_at(SystemTime::now()) + u64::from(notice_ticks) + 1000;
    let work = world.founding.tick_work * 2;
    let vote = format!("hollowmere amend --tick-work {work} --first-tick {first_tick}");
    reopening::shell(&world, 1, &vote, &[]).unwrap();
    let open = webhook.hears("vote", false).await;
    assert!(open.contains(&format!("from tick {first_tick}. Next: if you agree")), "{open}");
    reopening::shell(&world, 1, "hollowmere amend --against", &[]).unwrap();
    webhook.hears("vote", true).await;

    assert!(webhook.hears("archive", false).await.contains("mount its disk"));
    shell(&world, 0, "mkdir disk");
    webhook.hears("archive", true).await;
    assert_eq!(["vote", "archive"].map(|event| webhook.count(event)), [2, 2]);
    shell(&world, 0, "mv data/state away");
    assert!(webhook.hears("disk", false).await.contains("after a disk's error"));

    for id in [0, 2] {
        assert!(world.nodes[id].has_logged("`notify_url` did not take a notice"));
    }
    let shown =
        "cat log; cat .last-run.notices; hollowmere status --json; hollowmere witness --help";
    for id in 0..3 {
        let said = reopening::shell(
            &world,
            id,
            &shown.replace(';', " || true;"),
            &[("HOLLOWMERE_NOTIFY_URL", &webhook.url)],
        );
        assert!(!said.unwrap().contains(SECRET));
    }
}
