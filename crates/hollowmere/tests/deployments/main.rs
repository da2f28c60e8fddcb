//! The shipped program on machines as they really are: with other programs' files, proxies, editors,
//! log readers and limits, and with what an earlier release left there.

mod cold_keys;
#[path = "../operators/ending.rs"]
mod ending;
mod failed_writes;
mod files;
#[path = "../operators/guide.rs"]
mod guide;
mod health;
mod hostile;
mod modules;
#[path = "../operators/players.rs"]
mod players;
mod process;
mod proxies;
mod relay_guide;
mod relays;
mod seats;
mod sentries;
mod service;
mod sizes;
mod stored;
mod stored_grown;
mod votes;

use futures::future::join_all;
use guide::{Person, step, until};
use tempfile::TempDir;

/// Four operators with a sealed record. Nothing runs yet.
async fn founded() -> (TempDir, [Person; 4]) {
    founded_with(step("assemble")).await
}

async fn founded_with(assemble: &str) -> (TempDir, [Person; 4]) {
    founded_by(["ada", "bram", "cleo", "dag"], assemble).await
}

async fn founded_by<const N: usize>(names: [&str; N], assemble: &str) -> (TempDir, [Person; N]) {
    let home = tempfile::tempdir().unwrap();
    let mut operators = names.map(|name| Person::new(home.path(), name));
    operators[0].set("STARTS", "1s");
    operators[0].set("NOTICE", "3s");
    for (script, count) in
        [(step("card"), N), (assemble, 1), (step("endorse"), N), (step("seal"), N)]
    {
        join_all(operators[..count].iter().map(|operator| operator.run(script))).await;
    }
    (home, operators)
}

#[tokio::test]
async fn before_the_first_tick_is_due_status_blames_nobody_for_not_signing() {
    let (_home, [mut ada, ..]) = founded_with(&["STARTS=3600s", step("assemble")].join("\n")).await;
    ada.start(step("run"));
    says(&ada, "the first tick is not due yet").await;
    assert!(!ada.run("hollowmere status").await.contains("NOT SIGNING"));
}

/// The first operator starts with `script`, and the others as the guide says.
async fn start(operators: &mut [Person], script: &str) {
    operators[0].start(script);
    operators[1..].iter_mut().for_each(|operator| operator.start(step("run")));
    join_all(operators.iter().map(signs_on)).await;
}

/// Until it has signed three more ticks.
async fn signs_on(operator: &Person) {
    let attested = async || operator.admin("/status").await?.1["status"]["attested"].as_u64();
    let first = until("a signature", async || attested().await.filter(|&tick| tick > 0)).await;
    until("more signatures", async || attested().await.filter(|&tick| tick >= first + 3)).await;
}

fn founding_of(person: &Person) -> std::sync::Arc<hollowmere_protocol::Founding> {
    hollowmere::files::read_founding(&person.folder.join("founding.json")).unwrap().into()
}

/// Until `hollowmere status` has these words.
async fn says(person: &Person, words: &str) {
    until(words, async || person.attempt("hollowmere status").await.ok()?.find(words)).await;
}

fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

async fn text_at(url: String) -> String {
    http().get(url).send().await.unwrap().text().await.unwrap()
}

async fn metric(operator: &Person, name: &str) -> f64 {
    let metrics = text_at(format!("http://{}/metrics", operator.admin)).await;
    let name = format!("hollowmere_{name} ");
    metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok()).unwrap()
}

/// A developer may do without. CI may not.
fn is_root() -> bool {
    let is_root = rustix::process::geteuid().is_root();
    assert!(is_root || std::env::var_os("CI").is_none(), "CI runs as root");
    if !is_root {
        eprintln!("skipped: this needs root");
    }
    is_root
}
