//! `vectors/frozen/` is the history of a world that real witnesses ran, with an amendment and a
//! hand-over in it. Every later build must replay it, or it could not be installed in a running world.
//!
//! If this test fails, a format or a released version of the rules has changed. Undo that, or make it a
//! new version of the rules. CONTRIBUTING.md says when a history may be recorded.

use std::{fs, path::Path, sync::Arc};

use futures::executor::block_on;
use hollowmere::{files::read_founding, replay::Source};
use hollowmere_governance::amendment::{SCHEDULE_ID, Schedule};
use hollowmere_history::Archive;
use hollowmere_protocol::{Epoch, Tick};
use hollowmere_rules::VERSION_NATIVE;
use rustix::process::Signal;
use serde_json::Value;

use crate::guide::{Person, until};

const FROZEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/frozen");

#[tokio::test]
async fn this_build_replays_every_frozen_history() {
    let (home, mut count) = (tempfile::tempdir().unwrap(), 0);
    let auditor = Person::new(home.path(), "auditor");
    for folder in fs::read_dir(FROZEN).unwrap().map(|entry| entry.unwrap().path()) {
        let at = folder.display();
        let replay = format!("--founding '{at}/founding.json' --from '{at}/archive'");
        let said = auditor.run(&format!("hollowmere replay {replay} --entity {SCHEDULE_ID}")).await;
        assert!(said.ends_with(&fs::read_to_string(folder.join("end.txt")).unwrap()));

        let founding = Arc::new(read_founding(&folder.join("founding.json")).unwrap());
        let entity: Value = serde_json::from_str(&said[..=said.rfind('}').unwrap()]).unwrap();
        let (last, record) = (Tick(entity["tick"].as_u64().unwrap()), entity["bytes"].as_str());
        let record = hex::decode(record.unwrap()).unwrap();
        let version = Schedule::from_record(Some(&record), &founding).version_at(last);
        assert!(version > founding.rules_version, "an amendment came into force");
        let archive = Archive::folder(&folder.join("archive")).unwrap();
        archive.read_chain(&founding).await.unwrap();
        assert!(founding.committees.at(last).epoch() > Epoch(0), "a newcomer took a seat");
        count += 1;
    }
    assert!(count > 0);
}

#[tokio::test]
#[ignore = "it writes to the repository, and takes three minutes"]
async fn record_a_frozen_history() {
    let folder = Path::new(FROZEN).join(format!("rules-{VERSION_NATIVE}"));
    assert!(!folder.exists(), "{} is frozen: see CONTRIBUTING.md", folder.display());
    let home = tempfile::tempdir().unwrap();
    let [mut founders, mut newcomer] =
        ["founders", "newcomer"].map(|it| Person::new(home.path(), it));
    founders.start("exec hollowmere dev --port 0 --bots 12 --rules-version 1");
    until("ticks", async || founders.log().find("\ntick 10 ")).await;
    let url = fs::read_to_string(founders.folder.join("dev-world/address")).unwrap();
    let world = founders.folder.join("dev-world").display().to_string();
    newcomer.run(&format!("hollowmere init erik --follow {url}")).await;
    newcomer.run(&format!("cp {world}/founding.json {world}/witness-0/addresses.txt .")).await;
    newcomer.start("exec hollowmere witness");

    let (card, address) = (newcomer.folder.join("erik.card.json"), newcomer.get("ADDRESS"));
    let nominate = format!("--seat witness-3 --card {} --address {address}", card.display());
    let votes = format!(
        "unset ${{!HOLLOWMERE_@}}; for id in 0 1 2; do cd {world}/witness-$id
         hollowmere nominate {nominate}
         hollowmere amend --rules-version {VERSION_NATIVE} --first-tick 120; done"
    );
    founders.run(&format!("hollowmere join Ada --at {url}; {votes}")).await;
    until("the amendment", async || founders.log().find("\ntick 120 ")).await;
    founders.run("hollowmere act replace-key; hollowmere act say 'For good.'").await;
    founders.run("hollowmere act travel 0 0; hollowmere act claim").await;
    for late in ["claim first_steps", "equip club"] {
        founders.is_refused(&format!("hollowmere act {late}"), "failed in the game").await;
    }
    until("the newcomer to sign", async || {
        newcomer.attempt("hollowmere status").await.ok()?.find("epoch 1; the world can lose 1 more")
    })
    .await;
    // From here on, no tick has a quorum without the newcomer.
    founders.run("hollowmere dev stop 2; hollowmere watch --ticks 20").await;
    newcomer.stop(Signal::TERM).await;
    founders.stop(Signal::INT).await;

    fs::create_dir_all(&folder).unwrap();
    fs::copy(format!("{world}/founding.json"), folder.join("founding.json")).unwrap();
    std::thread::spawn(move || seal(&format!("{world}/witness-0/data"), &folder)).join().unwrap();
}

/// A witness archives a log file only when that is full, so its newest ticks are archived here.
fn seal(data: &str, folder: &Path) {
    let founding = Arc::new(read_founding(&folder.join("founding.json")).unwrap());
    let places = ["archive", "log"].map(|name| format!("{data}/{name}"));
    let mut source = Source::open(&founding, &places).unwrap();
    let archive = Archive::folder(&folder.join("archive")).unwrap();
    let (mut writer, last) = (archive.write(&founding), source.newest());
    for tick in 1..=last.0 {
        block_on(writer.push(&source.get(Tick(tick)).unwrap())).unwrap();
    }
    block_on(writer.finish()).unwrap();
    let hash = source.get(last).unwrap().certificate.header.state_hash();
    fs::write(folder.join("end.txt"), format!("Tick {last} has the state hash {hash}.\n")).unwrap();
}
