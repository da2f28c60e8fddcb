//! What users stored under a release opens whole. `vectors/stored/record` made each world.

use std::{fs, ops::Range, os::unix::fs::MetadataExt, path::Path};

use futures::future::join_all;
use hollowmere_client::now_ms;
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    guide::{Person, get, step, until},
    signs_on,
};

const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/stored");
/// In the order of their addresses. Eve has taken the seat of Dag, whose folder is gone.
const PEOPLE: [&str; 7] = ["ada", "bram", "cleo", "dag", "eve", "follower", "player"];
const PUBLISH_ADDRESS: &str =
    r#"echo "$NAME $HOLLOWMERE_LISTEN_WITNESSES $URL" | tee -a ../*/addresses.txt"#;
pub const COMPLAINTS: [&str; 5] =
    ["ERROR", "is a copy", "Downloading", "rebuil", "no part of the log"];

/// The small world of this release.
pub async fn unpack(release: &str, home: &Path) -> Option<[Person; 7]> {
    unpack_for(PEOPLE, 4..5, release, home).await
}

/// Leaves the files as after a reboot, half a minute after the release was stopped.
pub async fn unpack_for<const N: usize>(
    names: [&str; N],
    newcomers: Range<usize>,
    world: &str,
    home: &Path,
) -> Option<[Person; N]> {
    let mut people = names.map(|name| Person::new(home, name));
    let Ok(library) = people[0].attempt("ls /usr/lib/*/faketime/libfaketimeMT.so.1").await else {
        assert!(std::env::var_os("CI").is_none(), "CI must install libfaketime");
        eprintln!("skipped: this needs libfaketime");
        return None;
    };
    // Unpacking leaves the signs of a restore, which an upgrade does not.
    let unpack = format!(
        "cd ..; tar --extract --no-same-owner --exclude '.last-run-*' --file '{STORED}/{world}.tar.xz'
        find */data/log/files ! -name 'stamp*' -exec touch {{}} +"
    );
    people[0].run(&unpack).await;
    let stopped_s = fs::metadata(home.join("player/me.json")).unwrap().mtime();
    for (host, person) in (1..).zip(&people) {
        let move_ports = format!(
            r#"sed -i "s/127.77.0.{host}:7600/$HOLLOWMERE_LISTEN_WITNESSES/
                s/127.77.0.{host}:7601/$HOLLOWMERE_LISTEN_PUBLIC/
                s/127.77.0.{host}:7602/$HOLLOWMERE_LISTEN_ADMIN/" \
                ../*/hollowmere.toml ../*/addresses.txt ../player/*.json"#
        );
        person.run(&move_ports).await;
    }
    for newcomer in &people[newcomers] {
        newcomer.run(PUBLISH_ADDRESS).await;
    }
    let offset_s = stopped_s + 30 - (now_ms() / 1000) as i64;
    for person in &mut people {
        person.set("LD_PRELOAD", library.lines().next().unwrap());
        person.set("FAKETIME", format!("{offset_s:+}"));
        person.set("FAKETIME_DONT_FAKE_MONOTONIC", 1);
        person.set("NO_FAKE_STAT", 1);
    }
    Some(people)
}

pub async fn vouches_if_asked(operator: &Person) {
    until("the witness to sign", async || {
        let (_, health) = operator.admin("/health").await?;
        if health["phase"] == "unsure" {
            // Others' vouches may have ended the need meanwhile.
            let _ = operator.attempt(step("vouch")).await;
        }
        (health["phase"] == "signing").then_some(())
    })
    .await;
}

/// Starts the node, and waits until it holds this tick.
pub async fn opens(node: &mut Person, tick: &Value) {
    node.start(step("run"));
    let saved = async || node.admin("/health").await?.1["tick"].as_u64();
    until("the stored ticks", async || (saved().await >= tick.as_u64()).then_some(())).await;
}

pub async fn json(person: &Person, script: &str) -> Value {
    serde_json::from_str(&person.run(&format!("{script} 2>> log")).await).unwrap()
}

#[tokio::test]
async fn the_world_that_93ed34e_left_plays_on_and_replays() {
    plays_on_and_replays("93ed34e", &[]).await;
}

#[tokio::test]
async fn the_world_that_d66bea8a_left_plays_on_and_replays() {
    plays_on_and_replays("d66bea8a", &[]).await;
}

#[tokio::test]
async fn the_world_that_6df7ebea_left_plays_on_and_replays() {
    plays_on_and_replays("6df7ebea", &[]).await;
}

#[tokio::test]
async fn the_world_that_0_2_0_founded_on_a_module_plays_on_and_replays() {
    let checks = [
        "grep '#module=' ../ada/founding.json",
        r#"hollowmere look letters | grep '@finch: "A stored letter"'"#,
        // Finch's id. A subshell that asked for it would remove libfaketime's semaphore as it ends.
        "hollowmere look guardians | grep -w 217",
    ];
    plays_on_and_replays("0.2.0", &checks).await;
}

/// The player runs each of `checks` once the world moves again.
async fn plays_on_and_replays(release: &str, checks: &[&str]) {
    let home = tempfile::tempdir().unwrap();
    let Some(people) = unpack(release, home.path()).await else { return };
    let [ada, bram, cleo, _dag, eve, mut follower, player] = people;
    let mut operators = [ada, bram, cleo, eve];
    let (receipt, before) =
        (json(&player, "cat receipt.json").await, json(&player, "cat me.json").await);
    let replay =
        |tick: &Value| format!("hollowmere replay --from data/archive --from data/log --to {tick}");

    // With no citizen file and no witness running, the chain can come only from the folder for state.
    let look = "hollowmere look me --as nobody.json --founding ../ada/founding.json --at";
    player.is_refused(&format!("{look} {}", operators[0].url), "no citizen file").await;
    player.run("ls .local/state/hollowmere/*.chain/1").await;

    // Alone, so that nothing which fails to open can be fetched from a peer.
    for node in operators.iter_mut().chain([&mut follower]) {
        node.run(&replay(&before["tick"])).await;
        opens(node, &before["tick"]).await;
        let status = node.stop(Signal::TERM).await;
        assert!(status.success(), "{}: {status}", node.folder.display());
    }

    operators.iter_mut().chain([&mut follower]).for_each(|node| node.start(step("run")));
    join_all(operators.iter().map(vouches_if_asked)).await;
    join_all(operators.iter().map(signs_on)).await;
    follower.reaches_phase("following").await;
    let url = format!("{}/v1/index/actions/{}", follower.url, receipt["action"].as_str().unwrap());
    let (_, found) = until("the index", async || get(&url).await.filter(|it| it.0 == 200)).await;
    assert_eq!(found["places"][0]["tick"], receipt["tick"], "{found}");

    assert_eq!(json(&player, "hollowmere look me --json").await["account"], before["account"]);
    for check in checks {
        player.run(check).await;
    }
    let mut last = Value::Null;
    for file in ["citizen.json", "bot.json"] {
        last = json(&player, &format!("hollowmere act say again --json --as {file}")).await;
        assert_eq!(last["outcome"], "said");
    }
    for node in operators.iter_mut().chain([&mut follower]) {
        let is_past =
            async || (Some(node.newest_tick().await) > last["tick"].as_u64()).then_some(());
        until("the last action", is_past).await;
        assert!(node.stop(Signal::TERM).await.success());
        let replayed = node.run(&replay(&last["tick"])).await;
        assert!(replayed.contains("Every state hash is the certified one"));
        for complaint in COMPLAINTS {
            assert!(!node.log().contains(complaint), "{complaint}");
        }
    }
}
