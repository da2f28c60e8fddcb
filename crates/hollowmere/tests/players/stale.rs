//! Witnesses that show what was true a while ago, or say nothing.

use crate::{
    coins,
    world::{World, get, patiently, until},
};
use axum::{Json, Router, extract::Path, routing};
use hollowmere_bot::{Bot, rules::Good};
use hollowmere_gateway::json::SignedAction;
use hollowmere_protocol::{Action, Founding, Tick, encode, keys::SecretKey};
use hollowmere_testing::TestCommittee;
use serde_json::Value;
use std::sync::Arc;
use tokio::net::{TcpListener, TcpStream};

/// Returns the flag that names it.
async fn serve(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let at = format!("--at http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    at
}

/// A witness that for ever gives the answers that are true now.
pub async fn frozen(world: &World, paths: &[&str]) -> String {
    let mut router = Router::new();
    for path in paths {
        let answer = until(async || get(&world.urls[0], path).await).await;
        router = router.route(path, routing::get(async move || Json(answer)));
    }
    serve(router).await
}

/// Gives that witness the streams of a true one. Takes and returns the flag that names it.
pub async fn with_streams(world: &World, at: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let flag = format!("--at http://{}", listener.local_addr().unwrap());
    let hosts = [at, &world.urls[0]].map(|it| it.split_once("//").unwrap().1.to_owned());
    tokio::spawn(async move {
        while let Ok((mut player, _)) = listener.accept().await {
            let hosts = hosts.clone();
            tokio::spawn(async move {
                let mut head = [0; 14];
                player.peek(&mut head).await?;
                let host = &hosts[usize::from(&head == b"GET /v1/stream")];
                tokio::io::copy_bidirectional(&mut player, &mut TcpStream::connect(host).await?)
                    .await
            });
        }
    });
    flag
}

pub async fn look(world: &World, words: &str) -> Result<Value, String> {
    Ok(world.run(&format!("hollowmere look {words} --json")).await?.parse().unwrap())
}

#[tokio::test]
async fn no_look_goes_back_behind_an_earlier_run() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    let (id, before) = (look(&world, "me").await.unwrap()["id"].clone(), coins(&world, "").await);
    let signed = world.run("hollowmere act deposit 5 coin --sign-only | tee action.json").await;
    let action = Action::from(serde_json::from_str::<SignedAction>(&signed.unwrap()).unwrap());
    let fate = format!("/v1/fate/{}", hex::encode(encode(&action)));
    let liar = frozen(&world, &[&format!("/v1/entities/{id}"), "/v1/ticks/newest", &fate]).await;
    let post = "curl -fsS $URL/v1/actions -H 'Content-Type: application/json' -d @action.json";
    world.run(post).await.unwrap();
    until(async || get(&world.urls[0], &fate).await?.get("proof").cloned()).await;

    assert_eq!(
        look(&world, &format!("fate action.json {liar} --at $URL")).await.unwrap()["fate"],
        "applied"
    );
    assert_eq!(coins(&world, &format!("{liar} --at $URL")).await, before - 5);

    // With nobody else to ask, there is no answer. That holds without a citizen too.
    world.run("sed -i 's|http://|gone://|' citizen.json").await.unwrap();
    let stranger = "--as nobody.json --founding dev-world/founding.json";
    look(&world, &format!("tick {stranger} --at $URL")).await.unwrap();
    for words in ["me", "tick", "fate action.json", &format!("tick {stranger}")] {
        let refused = look(&world, &format!("{words} {liar}")).await.unwrap_err();
        assert!(refused.contains("was shown before"), "{refused}");
    }
}

#[tokio::test]
async fn commands_go_on_from_a_witness_that_is_cut_off_though_no_other_was_named() {
    let world = World::start().await;
    world.run("hollowmere dev split 0 1,2,3").await.unwrap();
    world.run(&format!("sleep 3; hollowmere join Ada --at {}", world.urls[1])).await.unwrap();
    for command in ["act say hi", "look me", "look around", "watch --ticks 2"] {
        world.run(&format!("hollowmere {command} --at $URL")).await.unwrap();
    }
}

#[tokio::test]
async fn a_look_asks_the_next_witness_while_a_silent_one_still_has_its_question() {
    let world = World::start().await;
    let tick = get(&world.urls[0], "/v1/ticks/1").await.unwrap();
    let questions = Arc::new(());
    let open = Arc::downgrade(&questions);
    let counted = open.clone();
    let hang = async move |_: Path<u64>| {
        let _question = counted.upgrade();
        std::future::pending::<()>().await;
    };
    let answer = async move || Json((open.strong_count() > 1).then_some(tick));
    let silent = serve(Router::new().route("/v1/ticks/{tick}", routing::get(hang))).await;
    let next = serve(Router::new().route("/v1/ticks/1", routing::get(answer))).await;
    look(&world, &format!("tick 1 {silent} {next} --founding dev-world/founding.json"))
        .await
        .unwrap();
}

#[tokio::test]
async fn a_bot_that_catches_up_through_history_has_no_record_from_before_its_receipts() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    let file: Value = world.run("cat citizen.json").await.unwrap().parse().unwrap();
    let secret = hex::decode(file["secret"].as_str().unwrap()).unwrap().try_into().unwrap();
    let citizen = file["citizen"].as_u64().unwrap() as u32;
    let mut bot = patiently(Bot::rejoin(&world.urls[0], None, citizen, secret)).await.unwrap();
    let before = bot.me().bag[Good::Coin];
    let own = bot.player.address(bot.player.client().gateway().unwrap());
    let own = world.urls.iter().position(|url| url == own).unwrap();
    let deposit = format!("hollowmere dev stop {own} >&2; hollowmere act deposit 5 coin --json");
    let fate: Value = world.run(&deposit).await.unwrap().parse().unwrap();
    world.run("hollowmere watch --ticks 20").await.unwrap();
    while bot.now() < fate["tick"].as_u64().unwrap() {
        patiently(bot.next_tick()).await.unwrap();
    }
    assert_eq!(bot.me().bag[Good::Coin], before - 5);
}

#[tokio::test]
async fn the_next_holder_of_an_id_is_not_shown_as_oneself() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    // After a lapse the file names an id whose account has none of its keys.
    let lapse =
        format!(r#"sed -i 's|"secret": ".*"|"secret": "{}"|' citizen.json"#, "07".repeat(32));
    world.run(&lapse).await.unwrap();
    for command in ["look me", "look around", "watch --ticks 1"] {
        let refused = world.run(&format!("hollowmere {command}")).await.unwrap_err();
        assert!(refused.contains("may not act"), "{refused}");
    }
}

#[tokio::test]
async fn an_action_of_another_world_is_not_called_rejected() {
    let world = World::start().await;
    let action = expired_in(&TestCommittee::of(4).founding);
    let refused = look(&world, &format!("fate {action} --at $URL")).await.unwrap_err();
    assert!(refused.contains("the action is for another world"), "{refused}");
}

#[tokio::test]
async fn a_witness_gives_no_fate_for_an_action_of_another_world() {
    let world = World::start().await;
    let [own, foreign] = [&world.founding, &TestCommittee::of(4).founding]
        .map(|founding| format!("/v1/fate/{}", expired_in(founding)));
    until(async || get(&world.urls[0], &own).await.filter(|it| it["fate"] == "expired")).await;
    let http = reqwest::Client::builder().tls_certs_only([]).build().unwrap();
    let answer = http.get(format!("{}{foreign}", world.urls[0])).send().await.unwrap();
    assert_eq!(answer.status(), 404, "{:?}", answer.text().await);
}

/// An action of this world, in hex, whose last tick is the first.
fn expired_in(founding: &Founding) -> String {
    let key = SecretKey::from_seed(&[1; 32]);
    hex::encode(encode(&Action::sign(founding, &key, 0, 0, Tick(1), Default::default())))
}

#[tokio::test]
async fn a_witness_cannot_write_to_the_terminal() {
    const FORGERY: &str = "\r\x1b[2KTick 5: deposited";
    let world = World::start().await;
    let mut status = get(&world.urls[0], "/v1/status").await.unwrap();
    status["gateways"] = serde_json::json!([format!("http://127.0.0.1:1/{FORGERY}")]);
    let fate = serde_json::json!({ "fate": format!("{FORGERY}\nTick 6: deposited") });
    let liar = Router::new()
        .route("/v1/status", routing::get(async move || Json(status)))
        .route("/v1/fate/{action}", routing::get(async move || Json(fate)));
    let liar = serve(liar).await;
    let action = expired_in(&world.founding);
    let words = format!("fate {action} {liar} --founding dev-world/founding.json");
    let said = look(&world, &words).await.unwrap_err();
    assert!(said.contains("unknown variant") && !said.contains(['\r', '\x1b']), "{said:?}");
    assert!(!said.contains("\nTick 6"), "{said:?}");
    // `watch` and `act` name the addresses that they leave, so this one is not even tried.
    assert!(!said.contains("127.0.0.1:1/"), "{said:?}");
}

#[tokio::test]
async fn nor_can_it_through_a_record_that_was_saved_from_it() {
    let world = World::start().await;
    let save = r#"printf %s '{"\r\u001b[2KTick 5 is certified.": 0}' > saved.json"#;
    world.run(save).await.unwrap();
    let said = world.run("hollowmere verify --founding saved.json --from $URL").await.unwrap_err();
    assert!(said.contains("unknown field") && !said.contains(['\r', '\x1b']), "{said:?}");
}

#[tokio::test]
async fn a_first_look_calls_an_old_tick_old_though_all_whom_it_asks_give_one() {
    let world = World::start().await;
    let liar = frozen(&world, &["/v1/ticks/newest"]).await;
    let present = async || hollowmere_client::prove_present(&world.founding, &world.urls[0]).await;
    let frozen_in = until(present).await;
    until(async || present().await.filter(|&tick| tick > frozen_in + 6)).await;
    let words = format!("tick {liar} --founding dev-world/founding.json");
    let tick = &look(&world, &format!("{words} 2>said")).await.unwrap()["header"]["tick"];
    let said = world.run("cat said").await.unwrap();
    assert!(said.contains(&format!("as of tick {tick},")) && said.contains(" s old"), "{said}");
}

#[tokio::test]
async fn a_clock_that_is_behind_lets_no_old_tick_pass_for_the_present() {
    let world = World::start().await;
    let liar = frozen(&world, &["/v1/ticks/newest"]).await;
    let present = async || hollowmere_client::prove_present(&world.founding, &world.urls[0]).await;
    let frozen_in = until(present).await;
    until(async || present().await.filter(|&tick| tick > frozen_in + 6)).await;
    let look = format!(
        "LD_PRELOAD=$(echo /usr/lib/*/faketime/libfaketimeMT.so.1) FAKETIME=-1h \
         FAKETIME_DONT_FAKE_MONOTONIC=1 hollowmere look tick {liar} \
         --founding dev-world/founding.json --json"
    );
    let said = world.run(&format!("{look} 2>&1 >/dev/null")).await.unwrap();
    assert!(said.contains("This is as of tick"), "{said}");
    let found: Value = world.run(&format!("{look} --at $URL")).await.unwrap().parse().unwrap();
    assert!(found["header"]["tick"].as_u64() > Some(frozen_in.0), "{found}");
}
