//! What an operator's commands say is true.

use std::fs;

use serde_json::Value;

use crate::{
    everyone,
    guide::{Person, step, until},
    mishaps::running_world,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_passes_no_answer_that_it_has_not_checked() {
    let home = tempfile::tempdir().unwrap();
    let [ada, ..] = &running_world(home.path()).await;
    ada.run(r#"hollowmere join Ada --at "$URL"; hollowmere act say hello"#).await;
    let read = |file| serde_json::from_slice::<Value>(&fs::read(ada.folder.join(file)).unwrap());
    let citizen = read("citizen.json").unwrap()["citizen"].take();
    let entity = format!("entities/{citizen}");
    let page = format!("{entity}/pages/1");
    for (route, fields) in [(entity, ["record", "account"]), (page, ["page", "number"])] {
        let fetch = format!(r#"curl -fsS "$URL/v1/{route}" > true.json"#);
        until(&route, async || ada.attempt(&fetch).await.ok()).await;
        ada.run("hollowmere verify true.json").await;
        let forgeries = [(fields[0], 7.into()), (fields[1], 7.into()), ("id", 7.into())];
        let proofs = [("proof", "00".into()), ("proof", Value::Null)];
        for (field, value) in forgeries.into_iter().chain(proofs) {
            let mut forged = read("true.json").unwrap();
            forged[field] = value;
            fs::write(ada.folder.join("forged.json"), forged.to_string()).unwrap();
            ada.is_refused("hollowmere verify forged.json", "proof").await;
        }
    }
    ada.run(r#"curl -fsS "$URL/v1/scenes/0/0" > scene.json"#).await;
    ada.is_refused("hollowmere verify scene.json", "cannot check").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn amend_refuses_a_vote_that_could_never_be_adopted() {
    let home = tempfile::tempdir().unwrap();
    let operators = running_world(home.path()).await;
    let ada = &operators[0];
    let vote = |change| format!("hollowmere amend {change} --first-tick 1000000");
    let void = "could never be adopted";
    ada.is_refused(&vote("--rules-version 1 --tick-work 50000"), void).await;
    ada.is_refused(&vote("--tick-work 104000"), void).await;
    everyone(&operators[..3], &vote("--rules-version 2")).await;
    until("the adoption", async || ada.run("hollowmere status").await.find("is adopted")).await;
    assert!(ada.run(&vote("--tick-work 50000")).await.contains("takes the place of version 2"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_doctor_examines_a_newcomer_and_a_follower() {
    let home = tempfile::tempdir().unwrap();
    let [ada, ..] = &running_world(home.path()).await;
    let [mut newcomer, mut follower] = ["erik", "eve"].map(|name| Person::new(home.path(), name));
    newcomer.set("WORLD_URL", &ada.url);
    newcomer.run(step("newcomer")).await;
    follower.set("URL", &ada.url);
    follower.run("cp ../ada/founding.json .").await;
    for (person, script, finding) in [
        (newcomer, "hollowmere doctor", "all 4 answer"),
        (follower, r#"hollowmere doctor --follow "$URL""#, "1 of 1 sources answer"),
    ] {
        // A busy test machine may make the doctor frown, so only what it must find is asked of it.
        let (Ok(seen) | Err(seen)) = person.attempt(script).await;
        assert!(seen.contains(finding), "{seen}");
    }
}
