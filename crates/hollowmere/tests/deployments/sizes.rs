//! Operators who follow the guide make their world larger and smaller.

use std::{fs, path::Path};

use futures::future::join_all;
use hollowmere_protocol::IDS_MAX;
use rustix::process::Signal;
use serde_json::json;

use crate::{
    guide::{Person, step, until},
    stored::{json, unpack, vouches_if_asked},
};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// Acts until it is told to stop, and ends at the first action that is not applied.
const LOAD: &str =
    "until [ -e stop ]; do hollowmere act say hello --json >> receipts; done; touch stopped";
/// The lab's witness, which takes the same settings as the one that ships.
const CHEAT: &str = "exec hollowmere-lab witness --run . --unsynced unsynced --sent sent --network modelled \
                     --seat 8 --machine 8 < <(cat conditions.json; tail --pid $$ -f /dev/null)";

/// Somebody new, on the same clock as `other`.
fn person_beside(other: &Person, home: &Path, name: &str) -> Person {
    let mut person = Person::new(home, name);
    for variable in ["LD_PRELOAD", "FAKETIME", "FAKETIME_DONT_FAKE_MONOTONIC", "NO_FAKE_STAT"] {
        person.set(variable, other.get(variable));
    }
    person.set("WORLD_URL", &other.url);
    person
}

async fn status_says(operator: &Person, words: &str) {
    until(words, async || operator.attempt("sleep 1; hollowmere status").await.ok()?.find(words))
        .await;
}

/// It tells its peers different things, and signs false hashes.
fn cheats(person: &mut Person) {
    let workload = "name = 'cheat'\nseed = 1
        world = { witnesses = 16, citizens = 0, entities = 0, state_mb = 0 }
        phase = [{ for_s = 1, online = 0, actions_per_s = 0, mix = { move = 1 } }]
        fault = [{ at_s = 0, do = 'byzantine', how = 'equivocate', who = { ids = [8] } }]";
    let conditions =
        json!({ "Conditions": { "cheats": ["equivocate", "wrong_hash"], "accomplices": [8] } });
    fs::write(person.folder.join("workload.toml"), workload).unwrap();
    fs::write(person.folder.join("conditions.json"), format!("{conditions}\n")).unwrap();
    fs::create_dir_all(person.folder.join("witnesses/8")).unwrap();
    person.start(CHEAT);
}

/// What the TypeScript and the Python client say after joining at `$WORLD_URL`.
async fn latecomers(person: &Person) -> Vec<String> {
    let scripts = [
        format!(r#"cd {ROOT}/web; node_modules/.bin/vite-node test/latecomer.ts "$WORLD_URL""#),
        format!(r#"{ROOT}/python/run python tests/latecomer.py "$WORLD_URL""#),
    ];
    // In this process's own environment, which knows where packages come from.
    let installing = tokio::process::Command::new(format!("{ROOT}/python/run"))
        .args(["python", "-c", ""])
        .status();
    assert!(installing.await.unwrap().success());
    join_all(scripts.iter().map(|script| person.run(script))).await
}

/// One founder is dead throughout, and from 9 seats on the last of the first newcomers cheats.
#[tokio::test]
async fn the_world_that_93ed34e_founded_grows_to_16_seats_and_shrinks_to_7() {
    let home = tempfile::tempdir().unwrap();
    let Some(people) = unpack("93ed34e", home.path()).await else { return };
    let [ada, bram, _dead, _dag, eve, mut follower, player] = people;
    let mut honest = vec![ada, bram, eve];
    honest.iter_mut().chain([&mut follower]).for_each(|node| node.start(step("run")));
    join_all(honest.iter().map(vouches_if_asked)).await;
    honest[0].run(r#"cp addresses.txt "$SHARED/founders.address""#).await;
    let account = json(&player, "cat me.json").await["account"].clone();
    let mut players =
        Vec::from_iter((0..4).map(|at| person_beside(&honest[0], home.path(), &format!("p{at}"))));
    join_all(players.iter().map(|it| it.run(r#"hollowmere join "$NAME" --at "$WORLD_URL""#))).await;
    players.push(player);
    players.iter_mut().for_each(|player| player.start(LOAD));

    let mut cheat = None;
    for (group, size) in [(4..9, 9), (9..16, 16)] {
        let mut newcomers = Vec::from_iter(
            group.map(|at| person_beside(&honest[0], home.path(), &format!("n{at}"))),
        );
        for newcomer in &newcomers {
            newcomer.run(step("newcomer")).await;
            newcomer.run(step("apply")).await;
        }
        if cheat.is_none() {
            cheats(cheat.insert(newcomers.pop().unwrap()));
        }
        newcomers.iter_mut().for_each(|newcomer| newcomer.start(step("run")));
        let hash = newcomers[0].run(step("group-hash")).await[..64].to_owned();
        honest.iter_mut().for_each(|operator| operator.set("GROUP_HASH", &hash));
        join_all(honest.iter().map(|operator| operator.run(step("add")))).await;
        status_says(&honest[0], "accepted there are new seats").await;
        honest[0].run(r#"rm -r "$SHARED/newcomers""#).await;
        status_says(&honest[0], &format!(" of {size}, and a tick needs")).await;
        join_all(newcomers.iter().map(|newcomer| newcomer.reaches_phase("signing"))).await;
        honest.extend(newcomers);
    }

    // All five honest ones that stay are needed. Three of them move to other seats, as the cheat does.
    let leavers = "bram eve n4 n6 n7 n9 n10 n11 n13";
    honest.iter_mut().for_each(|operator| operator.set("LEAVERS", leavers));
    join_all(honest.iter().map(|operator| operator.run(step("remove")))).await;
    let leaves = |it: &Person| leavers.split(' ').any(|name| name == it.get("NAME"));
    let (mut leaving, staying): (Vec<_>, Vec<_>) = honest.into_iter().partition(leaves);
    join_all(leaving.iter().map(|leaver| leaver.run(step("retire")))).await;
    join_all(leaving.iter_mut().map(|leaver| leaver.stop(Signal::KILL))).await;
    status_says(&staying[0], " of 7, and a tick needs 5").await;
    let last = staying[0].newest_tick().await + 40;
    for node in staying.iter().chain([&follower]) {
        until("the smaller committee", async || (node.newest_tick().await > last).then_some(()))
            .await;
        let is_expected =
            |line: &str| !line.contains("ERROR") || line.contains("signed two hashes");
        assert!(node.log().lines().all(is_expected));
    }
    assert!(cheat.as_ref().unwrap().log().contains("cheated"));
    staying[0].run("hollowmere status").await;

    for player in &players {
        player.run("touch stop").await;
        until("every action's receipt", async || {
            player.folder.join("stopped").exists().then_some(())
        })
        .await;
        player.run(r#"wc -l receipts; ! grep -v '"said"' receipts"#).await;
    }
    let keys = |account: &serde_json::Value| {
        Vec::from_iter(account["keys"].as_array().unwrap().iter().map(|key| key["public"].clone()))
    };
    assert_eq!(
        keys(&json(&players[4], "hollowmere look me --json").await["account"]),
        keys(&account)
    );

    let mut stranger = person_beside(&staying[4], home.path(), "stranger");
    stranger.set("URL", &staying[4].url);
    stranger.run("cp ../ada/founding.json .").await;
    assert!(stranger.run(step("replay")).await.contains("Every state hash is the certified one"));
    assert!(
        stranger.run(r#"hollowmere verify --from "$URL""#).await.contains("of 7 witnesses signed")
    );
    stranger.run(r#"hollowmere join Late --founding founding.json --at "$URL""#).await;
    assert!(latecomers(&stranger).await.iter().all(|said| said.contains("among 7 seats")));
}

#[tokio::test]
async fn a_full_world_takes_newcomers_of_all_three_clients_once_slots_are_added() {
    let home = tempfile::tempdir().unwrap();
    let mut operators = ["ada", "bram", "cleo", "dag"].map(|name| Person::new(home.path(), name));
    join_all(operators.iter().map(|it| it.run(step("card")))).await;
    for operator in &mut operators {
        operator.set("STARTS", "1s");
        operator.set("NOTICE", "3s");
        operator.set("SLOTS", 101);
    }
    let small = "--citizen-slots 1 --entities 200 --state-mb 0";
    operators[0].run(&step("assemble").replace("--entities 20000 --state-mb 10", small)).await;
    operators[0].run(r#"sed -i 's/"tick_ms": 600/"tick_ms": 200/' "$SHARED/draft.json""#).await;
    for name in ["endorse", "seal"] {
        join_all(operators.iter().map(|it| it.run(step(name)))).await;
    }
    operators.iter_mut().for_each(|operator| operator.start(step("run")));
    join_all(operators.iter().map(|it| it.run(step("wait")))).await;
    let [mut first, second] = ["first", "second"].map(|name| {
        let mut player = Person::new(home.path(), name);
        player.set("WORLD_URL", &operators[0].url);
        player
    });
    let join = r#"hollowmere join "$NAME" --at "$WORLD_URL""#;
    let metrics = "curl -fsS http://$HOLLOWMERE_LISTEN_ADMIN/metrics | grep citizen_slots";
    first.run(join).await;
    // In so small a world, an idle citizen would lapse within the notice.
    first.start(LOAD);
    second.is_refused(join, "full").await;
    assert!(operators[0].run(metrics).await.contains("hollowmere_citizen_slots_open 0"));

    join_all(operators[1..].iter().map(|it| it.run(step("add-slots")))).await;
    status_says(&operators[0], "seats    epoch 1").await;
    assert!(operators[0].run(metrics).await.contains("hollowmere_citizen_slots_open 100"));
    second.run(join).await;
    assert_eq!(json(&second, "hollowmere act say hello --json").await["outcome"], "said");
    for said in latecomers(&second).await {
        let id: u32 =
            said.split_once(" as ").unwrap().1.split(' ').next().unwrap().parse().unwrap();
        assert!((IDS_MAX - 100..IDS_MAX).contains(&id));
    }
    first.run("touch stop; until [ -e stopped ]; do sleep 0.2; done").await;
}
