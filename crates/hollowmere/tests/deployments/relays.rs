//! Private witnesses behind relays, which have no key and no state.

use std::sync::Arc;

use hollowmere_host::watch;
use hollowmere_protocol::{account::AccountVerb, keys::SecretKey};
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    founded, founding_of,
    guide::{Person, get, patiently, step, until},
    players, start,
};

const RELAY: &str = "exec hollowmere relay --relay-for \"$NAME.card.json\"";
const PRIVATE: &str = "exec hollowmere witness --relays \"$RELAY_URLS\"";

/// East and west are ada's relays, and north is bram's. All have one line in the address list for each witness.
async fn relayed() -> (TempDir, [Person; 4], [Person; 3]) {
    let (home, mut operators) = founded().await;
    let mut relays = ["east", "west", "north"].map(|name| Person::new(home.path(), name));
    for (relay, name) in relays.iter_mut().zip(["ada", "ada", "bram"]) {
        relay.set("NAME", name);
        relay.run("cp ../$NAME/founding.json ../$NAME/$NAME.card.json .").await;
        relay.start(RELAY);
    }
    let [east, west, north] = relays.each_ref().map(|relay| &relay.url);
    let (ada, bram) = (operators[0].url.clone(), operators[1].url.clone());
    for operator in &operators {
        operator
            .run(&format!("sed -i 's|{ada}$|{east} {west}|; s|{bram}$|{north}|' addresses.txt"))
            .await;
    }
    operators[0].set("RELAY_URLS", format!("{east},{west}"));
    operators[1].set("HOLLOWMERE_RELAYS", north);
    start(&mut operators, PRIVATE).await;
    for relay in &relays {
        serves(relay).await;
    }
    (home, operators, relays)
}

async fn public_status(node: &Person, is_ready: bool) -> Value {
    let status = async || Some(get(&format!("{}/v1/status", node.url)).await?.1);
    until("a status", async || status().await.filter(|it| it["ready"] == is_ready)).await
}

async fn serves(relay: &Person) -> Value {
    public_status(relay, true).await
}

/// Lets the world go on for some ticks, as this node sees it.
async fn some_ticks(node: &Person) {
    let first = node.newest_tick().await;
    until("more ticks", async || (node.newest_tick().await > first + 5).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn players_and_followers_find_relays_and_need_nothing_else() {
    let (home, operators, [east, west, north]) = relayed().await;
    let all = [&east, &north, &operators[2], &operators[3], &west].map(|it| it.url.clone());
    for node in [&west, &operators[2]] {
        let listed = async || {
            let mut urls: Vec<String> =
                serde_json::from_value(serves(node).await["gateways"].take()).ok()?;
            urls.sort_by_key(|url| all.iter().position(|it| it == url));
            (urls == all).then_some(())
        };
        until("every door in the list", listed).await;
    }

    // No other witness's lane can carry a join for this id.
    let (founding, seat) = (founding_of(&east), serves(&west).await["witness"].as_u64().unwrap());
    assert_eq!(founding.witnesses[seat as usize].name, "ada");
    let citizen = founding.committees.founders().slots().own(seat as _).next().unwrap();
    let key = SecretKey::from_seed(&[1; 32]);
    let mut player = players::player(&founding, &[west.url.clone()].into(), citizen, &key);
    let verb = AccountVerb::Join { name: "tester".into() }.encode();
    patiently("a join", players::outcome_of(&mut player, verb)).await;
    assert_eq!(get(&format!("{}/v1/turnout", west.url)).await.unwrap().1[0]["name"], "ada");

    let mut follower = Person::new(home.path(), "eve");
    follower.set("URL", &west.url);
    follower.set("HOLLOWMERE_INDEX_HOURS", 1);
    follower.start(step("follow"));
    follower.reaches_phase("following").await;
    let mut player = players::player(&founding, &[follower.url.clone()].into(), citizen, &key);
    let verb = hollowmere_rules::Verb::Say { text: "hello".into() }.encode();
    patiently("an action over two links", players::outcome_of(&mut player, verb)).await;

    // Only the follower keeps an index.
    let mut east = east;
    east.stop(Signal::TERM).await;
    east.set("HOLLOWMERE_FOLLOW", &follower.url);
    east.start(RELAY);
    serves(&east).await;
    let is_indexed =
        async || get(&format!("{}/v1/index", east.url)).await.unwrap().1["is_kept"].take();
    assert_eq!(is_indexed().await, json!(true));
    follower.stop(Signal::KILL).await;
    assert_eq!(is_indexed().await, json!(false), "the witness answers in its place");

    let files = east.run("ls").await;
    assert_eq!(Vec::from_iter(files.lines()), ["ada.card.json", "founding.json", "log"]);
    east.is_refused("hollowmere relay", "--relay-for NAME.card.json").await;
    east.is_refused("hollowmere witness --relay-for ada.card.json", "`hollowmere relay`").await;
    east.is_refused("hollowmere witness --relays http://127.0.0.1:1", "only a witness has").await;
}

/// Each player checks that it sees every tick, and that each of its actions gets one receipt.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn players_lose_nothing_while_a_relay_or_its_witness_is_killed_or_paused() {
    let (_home, mut operators, mut relays) = relayed().await;
    let (founding, stop) = (founding_of(&relays[0]), watch::Sender::new(false));
    let urls: Arc<[_]> = relays.iter().map(|relay| relay.url.clone()).collect();
    let play =
        |citizen| players::play(players::newcomer(&founding, &urls, citizen), stop.subscribe());
    let playing = Vec::from_iter((0..6).map(|citizen| tokio::spawn(play(citizen))));
    let ([east, west, north], [ada, _, cleo, _]) = (&mut relays, &mut operators);
    some_ticks(cleo).await;

    east.stop(Signal::KILL).await;
    some_ticks(cleo).await;
    east.start(RELAY);
    serves(east).await;
    west.signal(Signal::STOP);
    some_ticks(cleo).await;
    west.signal(Signal::CONT);
    serves(west).await;

    ada.signal(Signal::STOP);
    public_status(east, false).await;
    some_ticks(cleo).await;
    ada.signal(Signal::CONT);
    serves(east).await;
    ada.stop(Signal::KILL).await;
    public_status(west, false).await;
    some_ticks(cleo).await;
    ada.start(PRIVATE);
    serves(west).await;

    // All must come back to the relays that have been through this.
    north.stop(Signal::KILL).await;
    some_ticks(cleo).await;
    stop.send_replace(true);
    for player in playing {
        assert!(patiently("a player's last receipt", player).await.unwrap().tries.len() > 20);
    }
    for relay in [east, west] {
        assert_eq!(relay.admin("/status").await.unwrap().1["counters"]["false_answers"], 0);
    }
}
