//! `hollowmere dev`, as `docs/reference/dev.md` describes it.

use std::time::Duration;

use hollowmere::admin::Report;
use hollowmere_governance::chunks::ModuleName;
use hollowmere_rules::{MODULE, VERSION_MODULE};
use rustix::process::Signal;

use crate::guide::{Person, get, until};

/// The ticks that it printed, with their state hashes and their counts of actions.
fn shown(person: &Person) -> Vec<(u64, String, u64)> {
    let tick = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        ["tick", tick, hash, .., actions, "actions"] => {
            Some((tick.parse().ok()?, hash.into(), actions.parse().ok()?))
        }
        _ => None,
    };
    person.log().lines().filter_map(tick).collect()
}

fn newest(person: &Person) -> u64 {
    shown(person).last().map_or(0, |tick| tick.0)
}

async fn moves_on(person: &Person) {
    let before = shown(person).len();
    until("bots to act", async || {
        shown(person)[before..].iter().skip(3).find(|tick| tick.2 > 0).map(drop)
    })
    .await;
}

async fn halts(person: &Person, witness: &str) {
    let status = format!("hollowmere status --config dev-world/{witness}/hollowmere.toml");
    let status = format!("env -u HOLLOWMERE_LISTEN_ADMIN {status}");
    until("a halt", async || {
        person.attempt(&status).await.ok()?.contains("is no_quorum").then_some(())
    })
    .await;
    let before = newest(person);
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(newest(person), before);
}

#[tokio::test]
async fn a_dev_world_halts_without_a_quorum_resumes_and_outlives_its_process() {
    let home = tempfile::tempdir().unwrap();
    let mut person = Person::new(home.path(), "developer");
    person.start("exec hollowmere dev --port 0 --bots 10");
    moves_on(&person).await;
    assert!(!person.log().split("\ntick").next().unwrap().contains("Halted"), "{}", person.log());
    let page = person.log().lines().next().unwrap().rsplit(' ').next().unwrap().to_owned();
    assert_eq!(get(&page).await.unwrap().0, 200);
    let (_, view) = get(&format!("{page}dev")).await.unwrap();
    let witness = view["witnesses"][0]["url"].as_str().unwrap();
    assert_eq!(get(witness).await.unwrap().0, 200, "a witness serves the page");
    for private in ["dev", "metrics", "status"] {
        assert_eq!(get(&format!("{witness}/{private}")).await.unwrap().0, 404);
    }
    person.is_refused("hollowmere dev --port 0", "is in use").await;
    person.is_refused("hollowmere dev stop 4", "numbered 0 to 3").await;

    person.run(&format!("hollowmere join Ada --at {page}")).await;

    person.run("hollowmere dev stop 3").await;
    moves_on(&person).await;
    person.run("hollowmere dev stop 2").await;
    halts(&person, "witness-0").await;
    person.run("hollowmere dev start 2 3").await;
    moves_on(&person).await;
    person.run("hollowmere dev split 0,1 2,3").await;
    halts(&person, "witness-2").await;
    person.run("hollowmere dev heal").await;
    moves_on(&person).await;
    assert!(shown(&person).is_sorted_by(|a, b| a.0 < b.0));

    assert!(person.stop(Signal::INT).await.success());
    assert!(get(witness).await.is_none(), "its witnesses end with it");
    let (tick, hash, _) = shown(&person).pop().unwrap();
    person.start("exec hollowmere dev --port 0 --bots 10");
    moves_on(&person).await;
    let page = std::fs::read_to_string(person.folder.join("dev-world/address")).unwrap();
    let (_, view) = get(&format!("{page}dev")).await.unwrap();
    let witness = view["witnesses"][0]["url"].as_str().unwrap();
    let old = format!("{witness}/v1/ticks/{tick}");
    let (_, old) =
        until("an old tick", async || get(&old).await.filter(|answer| answer.0 == 200)).await;
    assert!(old["state_hash"].as_str().unwrap().starts_with(&hash), "it is the same world");
    person.run("hollowmere act say 'My citizen file still works'").await;
    person.run("hollowmere dev stop 0").await;
    person.run(&format!("hollowmere act say 'So does the printed address' --at {page}")).await;
    let witness = view["witnesses"][1]["url"].as_str().unwrap();

    person.stop(Signal::KILL).await;
    until("orphans to end", async || get(witness).await.is_none().then_some(())).await;
}

#[tokio::test]
async fn a_dev_world_adopts_each_sound_module_that_is_written_and_serves_a_folder_as_its_page() {
    let home = tempfile::tempdir().unwrap();
    let mut person = Person::new(home.path(), "author");
    let folder = person.folder.clone();
    let write = |name: &str, bytes: &[u8]| std::fs::write(folder.join(name), bytes).unwrap();
    // A custom section changes only the hash.
    let edited = [MODULE, b"\0\x02\x01x"].concat();
    write("rules.wasm", MODULE);
    write("index.html", b"");
    person.run("mkdir page; echo 1 > page/index.html").await;
    person
        .start("exec hollowmere dev --port 0 --bots 10 --areas 4 --module rules.wasm --page page");
    moves_on(&person).await;
    let page = person.log().lines().next().unwrap().rsplit(' ').next().unwrap().to_owned();
    let (_, view) = get(&format!("{page}dev")).await.unwrap();
    assert_eq!(view["founding"]["world"]["areas_per_side"], 4);

    write("page/index.html", b"2");
    let witness = &view["witnesses"][0];
    assert_eq!(get(&page).await.unwrap(), (200, 2.into()));
    assert_eq!(get(witness["url"].as_str().unwrap()).await.unwrap(), (200, 1.into()));
    let exposing = "hollowmere witness --config dev-world/witness-0/hollowmere.toml --page .";
    person.is_refused(exposing, "would show this node's own files").await;

    let has_said = async |text: &str| {
        until(text, async || person.log().contains(text).then_some(())).await;
    };
    write("rules.wasm", &MODULE[..1000]);
    has_said("The old rules stay: rules.wasm is refused").await;
    for wasm in [&edited, MODULE] {
        write("rules.wasm", wasm);
        let hash = ModuleName::of(wasm).unwrap().hash;
        has_said(&format!("as version {VERSION_MODULE}, module {hash:.16}")).await;
        let status = format!("{}/status", witness["admin_url"].as_str().unwrap());
        let is_in_force = async || {
            let report: Report = serde_json::from_value(get(&status).await?.1).unwrap();
            (report.modules.in_force == ModuleName::of(wasm)).then_some(())
        };
        until("the module to be in force", is_in_force).await;
        moves_on(&person).await;
    }
    let last = newest(&person);
    person
        .run(&format!(
            "hollowmere replay --founding dev-world/founding.json --from {page} --to {last}"
        ))
        .await;
}

#[tokio::test]
async fn with_relays_the_page_and_the_bots_reach_no_witness() {
    let home = tempfile::tempdir().unwrap();
    let mut person = Person::new(home.path(), "ada");
    person.start("exec hollowmere dev --port 0 --bots 10 --relays");
    moves_on(&person).await;
    let page = std::fs::read_to_string(person.folder.join("dev-world/address")).unwrap();
    person.run(&format!("hollowmere join Ada --at {page}")).await;
    person.run("hollowmere dev stop 3").await;
    person.run("hollowmere act say 'Through a relay'").await;

    let status = async |node: &str| {
        let command = format!("hollowmere status --config dev-world/{node}/hollowmere.toml");
        person.run(&format!("env -u HOLLOWMERE_LISTEN_ADMIN {command}")).await
    };
    assert!(status("witness-0").await.contains("; 0 players here"));
    assert!(status("witness-0-relay").await.contains("a relay for witness-0 is serving"));
    assert!(person.stop(Signal::INT).await.success());
}
