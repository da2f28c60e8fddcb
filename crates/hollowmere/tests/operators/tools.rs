//! What an operator's commands say is true.

use std::fs;

use hollowmere_protocol::Card;
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    draft, everyone,
    guide::{Person, get, step, until},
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
async fn one_witnesss_unsound_url_keeps_nobody_from_voting() {
    let home = tempfile::tempdir().unwrap();
    let [ada, ..] = &running_world(home.path()).await;
    ada.run(r"sed -i 's|^\(dag [^ ]*\) .*|\1 http://dag:port|' addresses.txt").await;
    ada.run("grep -q dag:port addresses.txt; hollowmere nominate --withdraw").await;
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_player_who_knows_only_a_follower_can_join() {
    let home = tempfile::tempdir().unwrap();
    let [ada, bram, ..] = &running_world(home.path()).await;
    let [mut follower, mut player] = ["eve", "player"].map(|name| Person::new(home.path(), name));
    follower.set("URL", &ada.url);
    follower.start(step("follow"));
    follower.reaches_phase("following").await;
    player.set("URL", &follower.url);
    player.run(r#"hollowmere join Ada --at "$URL"; hollowmere act say hello"#).await;

    // It gives no password or path away, nor a private source if it has a list of public ones.
    let with_password = ada.url.replace("://", "://eve:secret@");
    let private = ada.url.replace("127.0.0.1", "localhost");
    for (prepare, source, named) in [
        ("true", format!("{with_password},{}/secret,{}", ada.url, bram.url), 1),
        ("cp ../ada/addresses.txt .", private, 4),
    ] {
        follower.stop(Signal::TERM).await;
        follower.run(prepare).await;
        follower.start(&format!("exec hollowmere witness --follow {source}"));
        let status = format!("{}/v1/status", follower.url);
        let (_, status) = until("a status", async || get(&status).await).await;
        let urls = status["gateways"].as_array().unwrap();
        assert!(urls.len() == named && urls.contains(&bram.url.clone().into()), "{status}");
    }
}

#[tokio::test]
async fn no_error_quotes_a_secret_that_was_named_by_mistake() {
    let home = tempfile::tempdir().unwrap();
    let operators = draft(home.path()).await;
    everyone(&operators, step("endorse")).await;
    let ada = &operators[0];
    ada.run(step("seal")).await;
    let key = ada.run("cut -d: -f2 witness.key | tee bare.key").await;
    for flag in ["--config", "--addresses", "--founding"] {
        for file in ["witness.key", "bare.key"] {
            let said = ada.attempt(&format!("hollowmere witness {flag} {file}")).await.unwrap_err();
            assert!(said.contains(file) && !said.contains(key.trim()), "{said}");
        }
    }
}

#[tokio::test]
async fn an_endorser_is_shown_the_hash_of_every_card() {
    let home = tempfile::tempdir().unwrap();
    let operators = draft(home.path()).await;
    let shown = operators[0].run(step("endorse")).await;
    for operator in &operators {
        let path = operator.folder.join(format!("{}.card.json", operator.get("NAME")));
        let card: Card = hollowmere::files::read_json(&path, "a card").unwrap();
        assert!(shown.contains(&format!("{} {}", card.hash(), card.name)), "{shown}");
    }
}

#[tokio::test]
async fn no_other_site_can_work_the_controls_of_a_dev_world() {
    let home = tempfile::tempdir().unwrap();
    let mut person = Person::new(home.path(), "developer");
    person.start("exec hollowmere dev --port 0 --bots 1");
    until("the address", async || person.log().find("Play at")).await;
    let heal = |header| {
        format!(
            r#"curl -fsS "$(cat dev-world/address)dev/heal" -H '{header}' \
                -H 'Content-Type: application/json' -d '{{}}'"#
        )
    };
    for header in ["Host: a.example", "Host: localhost.a.example:1", "Origin: http://a.example"] {
        person.is_refused(&heal(header), "403").await;
    }
    for header in ["Host: localhost:7700", "Host: [::1]:7700", "Origin: http://localhost:5173"] {
        person.run(&heal(header)).await;
    }
    person.stop(Signal::INT).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn root_leaves_nothing_of_its_own_in_the_folder_of_the_services_user() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: it needs root");
    }
    let home = tempfile::tempdir().unwrap();
    let operators = draft(home.path()).await;
    everyone(&operators, step("endorse")).await;
    everyone(&operators, step("seal")).await;
    let ada = &operators[0];
    // As after a lost disk.
    if ada.attempt("rm -rf data; chown -R 54321 .").await.is_err() {
        return eprintln!("skipped: it needs a second user");
    }
    for command in ["doctor", "holders"] {
        let said = ada.attempt(&format!("hollowmere {command}")).await.unwrap_err();
        assert_eq!(ada.run("find . -user root").await, "", "{command} left these");
        assert!(said.contains("sudo -u '#54321'"), "{said}");
    }
    // With disks of their own, whose new file systems are root's.
    let disk = tempfile::tempdir().unwrap();
    let disk = disk.path().display();
    for flags in [
        format!("--log-folder {disk}"),
        format!("--log-folder {disk}/log --state-folder {disk}/state"),
        format!("--log-folder {disk} --state-folder {disk}/state"),
    ] {
        let said = ada.attempt(&format!("hollowmere doctor {flags}")).await.unwrap_err();
        assert_eq!(ada.run(&format!("find . {disk} -mindepth 1 -user root")).await, "", "{flags}");
        assert!(said.contains("sudo -u '#54321'"), "{said}");
    }
}
