//! A private witness behind its sentries, and followers' links.

use std::sync::Arc;

use hollowmere_protocol::{
    Action, EntityId, Founding, Tick, account::AccountVerb, keys::SecretKey,
};
use rustix::process::Signal;
use serde_json::json;

use crate::{
    founded, founding_of,
    guide::{Person, get, patiently, step, until},
    http, metric, players, says, start,
};

/// The status with which an action from `address` is answered.
async fn post(door: &Person, address: &str, action: &Action) -> u16 {
    let body = json!({
        "world": hex::encode(action.world), "citizen": action.citizen, "key": action.key,
        "sequence": action.sequence, "expiry": action.expiry.0, "verb": hex::encode(&action.verb),
        "signature": action.signature,
    });
    let request = http().post(format!("{}/v1/actions", door.url)).json(&body);
    request.header("x-forwarded-for", address).send().await.unwrap().status().as_u16()
}

async fn sign_join(door: &Person, founding: &Founding, citizen: EntityId) -> Action {
    let (key, expiry) = (SecretKey::from_seed(&rand::random()), door.newest_tick().await + 90);
    let verb = AccountVerb::Join { name: "tester".into() }.encode().into();
    Action::sign(founding, &key, citizen, 0, Tick(expiry), verb)
}

/// Like [`post`] for a join, once the door is ready.
async fn join(door: &Person, founding: &Founding, address: &str, citizen: EntityId) -> u16 {
    let join = sign_join(door, founding, citizen).await;
    until("a door that is ready", async || {
        Some(post(door, address, &join).await).filter(|&status| status != 503)
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_private_witness_takes_players_and_joins_through_its_sentries() {
    let (home, mut operators) = founded().await;
    let mut sentries = ["east", "west"].map(|name| Person::new(home.path(), name));
    for sentry in &mut sentries {
        sentry.set("NAME", "ada");
        sentry.set("HOLLOWMERE_TRUST_FORWARDED_FOR", true);
        sentry.run("cp ../ada/founding.json ../ada/ada.card.json .").await;
        sentry.start(step("sentry"));
    }
    let [east, west] = &sentries;
    says(east, "ITS WITNESS HAS NOT CALLED").await;
    east.is_refused("hollowmere doctor --sentry-for ada.card.json", "its witness has not called")
        .await;
    operators[0].set("SENTRY_URLS", format!("{},{}", east.url, west.url));
    operators[0].set("HOLLOWMERE_JOINS_PER_SITE", 3);
    start(&mut operators, step("private")).await;
    for sentry in &sentries {
        sentry.reaches_phase("following").await;
        says(&operators[0], &format!("sentry   {} is linked", sentry.url)).await;
    }

    // Both sentries together give an address what the witness's one door gives.
    let founding = founding_of(east);
    let mut answers = Vec::new();
    for citizen in 0..6 {
        answers.push(join(&sentries[citizen as usize % 2], &founding, "127.1.0.1", citizen).await);
    }
    assert_eq!(answers, [202, 202, 202, 429, 429, 429]);
    assert_eq!(join(east, &founding, "127.2.0.1", 6).await, 202);

    // No other witness's lane can carry a join for this id.
    let (_, status) = get(&format!("{}/v1/status", west.url)).await.unwrap();
    let seat = status["witness"].as_u64().expect("a sentry names its witness's seat");
    assert_eq!(founding.witnesses[seat as usize].name, "ada");
    let citizen = founding.committees.founders().slots().own(seat as _).next().unwrap();
    let (urls, key): (Arc<[_]>, _) = ([west.url.clone()].into(), SecretKey::from_seed(&[1; 32]));
    let mut player = players::player(&founding, &urls, citizen, &key);
    let verb = AccountVerb::Join { name: "tester".into() }.encode();
    patiently("a join", players::outcome_of(&mut player, verb)).await;
    assert_eq!(get(&format!("{}/v1/turnout", west.url)).await.unwrap().1[0]["name"], "ada");

    operators[0].stop(Signal::KILL).await;
    says(west, "ITS WITNESS HAS NOT CALLED").await;
    let late = sign_join(west, &founding, 7).await;
    assert_eq!(post(west, "127.3.0.1", &late).await, 503, "the newcomer is not to blame");
    operators[0].start(step("private"));
    let mut follower = Person::new(home.path(), "eve");
    follower.set("URL", &west.url);
    west.reaches_phase("following").await;
    follower.start(step("follow"));
    follower.reaches_phase("following").await;
    says(&follower, "sources  1 of 1 are linked").await;
    assert_eq!(metric(&follower, "sources_unlinked").await, 0.0);
    let mut player = players::player(&founding, &[follower.url.clone()].into(), citizen, &key);
    let verb = hollowmere_rules::Verb::Say { text: "hello".into() }.encode();
    patiently("an action over two links", players::outcome_of(&mut player, verb)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sentry_takes_no_newcomer_for_its_witness() {
    let (home, mut operators) = founded().await;
    let [mut sentry, mut nia] = ["east", "nia"].map(|name| Person::new(home.path(), name));
    sentry.set("NAME", "ada");
    sentry.run("cp ../ada/founding.json ../ada/ada.card.json .").await;
    sentry.start(step("sentry"));
    operators[0].set("SENTRY_URLS", &sentry.url);
    start(&mut operators, step("private")).await;
    nia.set("WORLD_URL", &operators[1].url);
    nia.run(step("newcomer")).await;
    nia.run(step("apply")).await;
    nia.start(step("run"));
    add(&nia, &mut operators[1..]).await;
    says(&sentry, "accepted there are new seats").await;

    operators[0].stop(Signal::KILL).await;
    let killed_in = founding_of(&sentry).tick_at(std::time::SystemTime::now()).0;
    let has_gone_on = async || (nia.newest_tick().await > killed_in + 30).then_some(());
    until("the world to go on", has_gone_on).await;
    assert!(sentry.newest_tick().await <= killed_in + 1, "the sentry follows another witness");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newcomers_sentry_takes_no_action_before_the_seat_begins() {
    let (home, mut operators) = founded().await;
    start(&mut operators, step("run")).await;
    let (founding, key) = (founding_of(&operators[0]), SecretKey::from_seed(&[1; 32]));
    let citizen = founding.committees.founders().slots().own(0).next().unwrap();
    let urls = operators.iter().map(|it| it.url.clone()).collect();
    let mut player = players::player(&founding, &urls, citizen, &key);
    let verb = AccountVerb::Join { name: "tester".into() }.encode();
    patiently("a join", players::outcome_of(&mut player, verb)).await;

    let [mut sentry, mut nia] = ["east", "nia"].map(|name| Person::new(home.path(), name));
    nia.set("WORLD_URL", &operators[1].url);
    nia.set("SENTRY_URLS", &sentry.url);
    nia.run(step("newcomer")).await;
    nia.run(step("apply")).await;
    sentry.set("NAME", "nia");
    sentry.run("cp ../nia/founding.json ../nia/nia.card.json .").await;
    sentry.start(step("sentry"));
    nia.start(step("private"));
    let is_shut = async || {
        let status = get(&format!("{}/v1/status", sentry.url)).await?.1;
        let verb = hollowmere_rules::Verb::Say { text: "hello".into() }.encode().into();
        let tick = status["newest"].as_u64()?;
        let action =
            Action::sign(&founding, &key, citizen, (1 << 50) + tick, Tick(tick + 20), verb);
        let says_so = status["phase"] == "following" && status["ready"] == false;
        (says_so && post(&sentry, "127.0.0.1", &action).await == 503).then_some(())
    };
    let is_current = async || {
        let newest = get(&format!("{}/v1/ticks/newest", nia.url)).await?.1;
        newest.get("error").is_none().then_some(())
    };
    until("a newcomer that has caught up", is_current).await;
    let status = until("its status", async || get(&format!("{}/v1/status", nia.url)).await).await.1;
    assert_eq!(status["ready"], false, "it has no lane before its election");
    until("a sentry that follows and refuses actions", is_shut).await;

    add(&nia, &mut operators[1..]).await;
    says(&sentry, "accepted there are new seats").await;
    nia.reaches_phase("joining").await;
    // The notice has 200 ticks, after which the sentry is rightly ready.
    until("a sentry that follows and refuses actions", is_shut).await;
}

async fn add(newcomer: &Person, voters: &mut [Person]) {
    let hash = newcomer.run(step("group-hash")).await[..64].to_owned();
    for voter in voters {
        voter.set("GROUP_HASH", &hash);
        voter.run(step("add")).await;
    }
}
