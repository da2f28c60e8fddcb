//! Actions and lookups at a relay fare as they would at its witness.

use crate::{
    rig::{CITIZENS, Witness, get, http, patiently, sender, until},
    stage::{Stage, port::Raw, say},
};
use hollowmere_gateway::{Limits, LookupAnswer, Places, Upstream, json::SignedAction};
use hollowmere_protocol::{
    Action, Tick,
    account::AccountVerb,
    api::{Goodbye, Reason, Refusal, Reply, Request},
    encode,
    keys::SecretKey,
};

async fn refusal(stream: &mut Raw, action: &Action) -> Reason {
    stream.send(Request::Submit(action.clone())).await;
    let Some(Reply::Refusal(refusal)) = patiently(stream.reply()).await else { panic!() };
    assert_eq!(refusal, Refusal::new(Some(action.id()), refusal.reason));
    refusal.reason
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_action_gets_the_doors_own_verdict_and_a_forger_is_cut_off_alone() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    witness.advance(&relayed).await;
    let sign =
        |citizen, expiry| witness.backstage.stage.lock().sign(citizen, 5, Tick(expiry), &say("hi"));
    let (mut stream, mut forger) =
        (Raw::open(&relayed.serving).await, Raw::open(&relayed.serving).await);
    assert_eq!(refusal(&mut stream, &sign(1, 1)).await, Reason::Expired);
    assert_eq!(refusal(&mut stream, &sign(1, 900)).await, Reason::TooEarly);
    *witness.backstage.is_halting.lock() = true;
    assert_eq!(
        refusal(&mut stream, &sign(1, 900)).await,
        Reason::NotReady,
        "a later tick may allow it"
    );

    let forged = Action { signature: sign(2, 9).signature, ..sign(1, 9) };
    for _ in 0..100 {
        forger.send(Request::Submit(forged.clone())).await;
    }
    while patiently(forger.reply()).await.unwrap() != Reply::Goodbye(Goodbye::Forged) {}
    stream.send(Request::Submit(sign(1, 9))).await;
    let lane = until(|| witness.backstage.lane.lock().clone().filter(|it| !it.is_empty())).await;
    assert_eq!(lane, [sign(1, 9)]);
    stream.send(Request::Ping(3)).await;
    assert_eq!(
        stream.reply().await,
        Some(Reply::Pong(3)),
        "a forged copy's refusal is not this player's"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seats_relays_together_give_an_address_the_joins_of_one_door() {
    let mut witness =
        Witness::on(Stage::new(4, 0, 0), Limits { joins_per_site: 3, ..Limits::default() });
    let relays = [witness.relay().await, witness.relay().await];
    let founding = witness.backstage.founding.clone();
    let join = |citizen: u32| {
        let (key, verb) =
            (SecretKey::from_seed(&rand::random()), AccountVerb::Join { name: "tester".into() });
        Action::sign(&founding, &key, citizen, 0, Tick(50), verb.encode().into())
    };
    let lane_has = |count| {
        let lane = &witness.backstage.lane;
        until(move || (lane.lock().as_ref()?.len() == count).then_some(()))
    };
    let mut streams = Vec::new();
    for (relay, address) in [(0, "192.0.2.1"), (1, "192.0.2.1"), (0, "198.51.100.1")] {
        streams.push(Raw::open_from(&relays[relay].serving, address).await.unwrap());
    }
    for citizen in 0..3 {
        streams[citizen % 2].send(Request::Submit(join(citizen as u32))).await;
        lane_has(citizen + 1).await;
    }
    for stream in &mut streams[..2] {
        assert_eq!(refusal(stream, &join(3)).await, Reason::JoinElsewhere);
    }
    for (address, citizen, status) in [("192.0.2.1", 4, 429), ("203.0.113.1", 5, 202)] {
        let request = http().post(format!("http://{}/v1/actions", relays[1].serving.address));
        let request =
            request.header("x-forwarded-for", address).json(&SignedAction::from(join(citizen)));
        assert_eq!(request.send().await.unwrap().status(), status);
    }
    streams[2].send(Request::Submit(join(6))).await;
    lane_has(5).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_route_answers_as_at_the_witness_and_history_goes_to_a_follower() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    let action = witness.bustle().remove(0);
    for _ in 0..20 {
        witness.advance(&relayed).await;
    }
    let fate = format!("/v1/fate/{}", hex::encode(encode(&action)));
    let entity = format!("/v1/entities/{}", CITIZENS + 1);
    let own =
        ["/v1/founding", "/v1/handovers", "/v1/openapi.json", "/v1/ticks/newest", "/v1/ticks/19"];
    let present = [&entity, "/v1/entities/3/pages/0", "/v1/scenes/1/1", "/v1/scenes/1/1/7"];
    let history = [&fate, "/v1/ticks/1/receipts/0", "/v1/ticks/2/actions/900/901", "/v1/index"];
    let wrong =
        ["/v1/ticks/21", "/v1/ticks/x", "/v1/entities/3?tick=1", "/v1/nothing", "/v1/actions"];
    for path in own.iter().chain(&present).chain(&history).chain(&wrong) {
        let answer = get(&relayed.serving, path).await;
        assert_eq!(answer, get(&witness.serving, path).await, "{path}");
        assert_eq!(answer.0 == 200, !wrong.contains(path), "{path}: {answer:?}");
    }
    let status = get(&relayed.serving, "/v1/status").await.1;
    assert!(status.contains("\"witness\":0") && status.contains("\"ready\":true"), "{status}");

    for (status, is_taken) in [(200, true), (503, false)] {
        for path in own.iter().chain(&present).chain(&history) {
            // The follower's answer is true, and known by its last space.
            let body = get(&witness.serving, path).await.1 + " ";
            let answer = LookupAnswer { status, content_type: None, body: body.clone().into() };
            relayed.tap.follower.lock().0 = Some(answer);
            let is_followers = get(&relayed.serving, path).await.1 == body;
            let is_old_tick = history.contains(path) && *path != "/v1/index";
            assert_eq!(is_followers, is_taken && is_old_tick, "{path}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn strangers_lookups_that_use_up_the_witnesss_rate_keep_no_action_out() {
    let mut witness = Witness::start(Limits { messages_per_s: Some(20), ..Limits::default() });
    let relayed = witness.relay().await;
    let mut stream = Raw::open_from(&relayed.serving, "192.0.2.1").await.unwrap();
    let mut flood = tokio::task::JoinSet::new();
    for _ in 0..60 {
        flood.spawn(http().get(format!("http://{}/v1/entities/1", relayed.serving.address)).send());
    }
    until(|| (witness.serving.gateway.load().waiting_messages > 200).then_some(())).await;
    let late = witness.backstage.stage.lock().sign(1, 5, Tick(0), &say("hi"));
    assert_eq!(refusal(&mut stream, &late).await, Reason::Expired, "it has reached the door");
}

#[tokio::test]
async fn streams_at_one_address_have_a_share_each_of_the_witnesss_door() {
    let witness = Witness::start(Limits::default());
    let ports = [1, 2].map(|host| witness.serving.relayed_ports()([192, 0, 2, host].into()));
    let origin = sender(0, 1).origin;
    let senders = (0..20).flat_map(|number| ports.each_ref().map(|it| it.sender(origin, number)));
    let shares = std::collections::BTreeSet::from_iter(senders.map(|it| it.path_of_actions()[0]));
    assert_eq!(shares.len(), 40);
}

/// On one thread, the relay passes nothing on while the test offers.
#[tokio::test]
async fn streams_at_one_address_have_a_share_each_of_a_relays_full_queue() {
    let mut witness = Witness::start(Limits::default());
    let (action, relayed) = (witness.bustle().remove(0), witness.relay().await);
    let places =
        Places::new(relayed.serving.gateway.bounds(), witness.backstage.founding.tick_length());
    let mut refusals = [(); 2].map(|()| tokio::sync::mpsc::unbounded_channel());
    for number in 1..=32 {
        for (network, (refusals, _)) in [0, number].into_iter().zip(&refusals) {
            let sender = sender(network, 1);
            places.give_share(&sender);
            for _ in 0..200 {
                Upstream::offer(&*relayed.relay, action.clone(), &sender, refusals).unwrap();
            }
        }
    }
    assert_eq!(refusals.each_mut().map(|(_, refused)| refused.len()), [32 * (200 - 128); 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proof_that_the_world_is_full_reaches_those_who_ask_a_witness_its_relay_or_a_followers_source()
 {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    witness.advance(&relayed).await;
    let prove = |tick| witness.backstage.stage.lock().committee.prove_full(Tick(tick), 2);
    witness.backstage.fullness.post(prove(1));
    for (serving, tick) in [(&witness.serving, 2), (&relayed.serving, 3)] {
        let mut stream = Raw::open(serving).await;
        stream.send(Request::Full { after: Tick(tick - 1) }).await;
        stream.send(Request::Ping(3)).await;
        assert_eq!(stream.reply().await, Some(Reply::Pong(3)), "an old proof was sent");
        witness.backstage.fullness.post(prove(tick));
        assert_eq!(patiently(stream.reply()).await, Some(Reply::Full(prove(tick))));
    }
    let url = format!("http://{}/v1/peer/fullness", witness.serving.address);
    let answer = http().post(url).header("content-type", "application/octet-stream").send().await;
    assert_eq!(answer.unwrap().bytes().await.unwrap(), encode(&Some(prove(3))));
}
