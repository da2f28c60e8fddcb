//! Bad input gets a typed answer that says whether it is final, on the stream and over HTTP alike.

use crate::world::{World, get, patiently, until};
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use hollowmere_client::{ActError, Config, Event, Follow, Health, Player, Socket, connect};
use hollowmere_gateway::json;
use hollowmere_protocol::{
    Action, Area, Fate, FateProof, Hash, IDS_MAX, Tick,
    account::AccountVerb,
    api::{self, Goodbye, Hello, Reason, Refusal, Reply, Request},
    decode, encode,
    keys::SecretKey,
};
use hollowmere_rules::{Failure, Outcome, Verb};
use hollowmere_testing::{Random, TestCommittee};
use tokio_tungstenite::tungstenite::Message;

struct Ada {
    world: World,
    player: Player,
    joined: Action,
}

impl Ada {
    async fn join() -> Self {
        let world = World::start().await;
        let follow = Follow::Citizen(world.founding.world.citizens);
        let config = Config::new(follow, Some(key()), vec![0]);
        let mut player = Player::new(world.founding.clone(), world.urls.clone(), config);
        let join = AccountVerb::Join { name: "Ada".into() }.encode();
        let (joined, _) = patiently(player.perform(join)).await.unwrap();
        Self { world, player, joined }
    }

    fn tick(&self) -> Tick {
        self.player.client().seen().unwrap().tick()
    }

    fn sign(&self, sequence: u64, expiry: Tick, verb: impl Into<Bytes>) -> Action {
        Action::sign(
            &self.world.founding,
            &key(),
            self.joined.citizen,
            sequence,
            expiry,
            verb.into(),
        )
    }

    async fn open(&self) -> Socket {
        connect(&self.world.urls[0]).await.unwrap()
    }

    async fn post(&self, body: Vec<u8>) -> (u16, serde_json::Value) {
        let http = reqwest::Client::builder().tls_certs_only([]).build().unwrap();
        let request = http.post(format!("{}/v1/actions", self.world.urls[0])).body(body);
        let answer = request.header("content-type", "application/json").send().await.unwrap();
        (answer.status().as_u16(), serde_json::from_slice(&answer.bytes().await.unwrap()).unwrap())
    }

    /// From another witness than the one that was sent the action, and verified.
    async fn fate(&self, action: &Action) -> Fate {
        let path = format!("/v1/fate/{}", hex::encode(encode(action)));
        let proof = until(async || get(&self.world.urls[1], &path).await?.get("proof").cloned());
        let proof = hex::decode(proof.await.as_str().unwrap()).unwrap();
        decode::<FateProof>(&proof).unwrap().verify(action, &self.world.founding).unwrap()
    }
}

fn key() -> SecretKey {
    SecretKey::from_seed(&[1; 32])
}

fn say() -> Vec<u8> {
    Verb::Say { text: "hello".into() }.encode()
}

fn submit(action: &Action) -> Message {
    Message::binary(encode(&Request::Submit(action.clone())))
}

/// The next refusal or goodbye.
async fn complaint(socket: &mut Socket) -> Reply {
    loop {
        let frame = patiently(socket.next()).await.unwrap().unwrap().into_data();
        if let reply @ (Reply::Refusal(_) | Reply::Goodbye(_)) = decode(&frame).unwrap() {
            return reply;
        }
    }
}

#[tokio::test]
async fn a_player_stops_if_what_it_follows_is_not_in_the_world() {
    let world = World::start().await;
    let follow = |follow| {
        let config = Config::new(follow, Some(key()), vec![0]);
        Player::new(world.founding.clone(), world.urls.clone(), config)
    };
    let event = patiently(follow(Follow::Area(Area { x: 255, y: 0 })).next()).await;
    assert!(matches!(event, Event::Health(Health::NotInWorld)), "{event:?}");
    // The first can never be a slot, and the second is none yet.
    for id in [world.founding.world.citizen_slots, IDS_MAX - 1] {
        let performed = patiently(follow(Follow::Citizen(id)).perform(say())).await;
        assert_eq!(performed.err(), Some(ActError::NotInWorld));
    }
}

#[tokio::test]
async fn every_kind_of_bad_input_is_answered_and_harms_nobody() {
    let mut ada = Ada::join().await;
    bad_actions_are_refused_by_name(&ada).await;
    bad_bytes_are_refused_by_name(&ada).await;
    bad_hellos_get_a_goodbye(&ada).await;
    no_route_ignores_a_query(&ada).await;
    a_burst_is_cut_to_the_allowance_and_nothing_applies_twice(&ada).await;
    rejections_are_proved_also_from_history(&ada).await;
    let (_, fate) = patiently(ada.player.perform(say())).await.unwrap();
    assert!(matches!(fate, Fate::Applied { .. }), "{fate:?}");
}

async fn bad_actions_are_refused_by_name(ada: &Ada) {
    let (founding, id, expiry) = (&ada.world.founding, ada.joined.citizen, ada.tick() + 100);
    let mut forged = ada.sign(100, expiry, say());
    forged.body.sequence += 1;
    let elsewhere =
        Action::sign(&TestCommittee::of(4).founding, &key(), id, 100, expiry, say().into());
    let as_another = |citizen| Action::sign(founding, &key(), citizen, 100, expiry, say().into());
    let mut socket = ada.open().await;
    for (action, reason, is_final, status) in [
        (ada.sign(100, expiry, vec![0; 257]), Reason::Oversized, true, 413),
        (elsewhere, Reason::OtherWorld, true, 409),
        (forged, Reason::Forged, true, 403),
        (ada.sign(100, ada.tick(), say()), Reason::Expired, true, 409),
        (ada.joined.clone(), Reason::NumberUsed, true, 409),
        (ada.sign(0, expiry, say()), Reason::NumberUsed, true, 409),
        (ada.sign(100, Tick::MAX, say()), Reason::TooEarly, false, 409),
        (as_another(0), Reason::Unauthorised, false, 403),
        (as_another(id + 1), Reason::Unauthorised, false, 403),
        (as_another(u32::MAX), Reason::Unauthorised, false, 403),
    ] {
        socket.send(submit(&action)).await.unwrap();
        let refusal = Refusal { action: Some(action.id()), reason, is_final };
        assert_eq!(complaint(&mut socket).await, Reply::Refusal(refusal));
        let body = serde_json::to_vec(&json::SignedAction::from(action)).unwrap();
        let (answered, error) = ada.post(body).await;
        let expected = (status, &serde_json::json!(reason), &is_final.into());
        assert_eq!((answered, &error["error"], &error["final"]), expected);
    }
}

async fn bad_bytes_are_refused_by_name(ada: &Ada) {
    let good = submit(&ada.sign(100, ada.tick(), say())).into_data();
    let mut boastful = good.to_vec();
    boastful[57..61].fill(0xff);
    let mut socket = ada.open().await;
    for (message, reason) in [
        (Message::text("hello"), Reason::Malformed),
        (Message::binary(vec![]), Reason::Malformed),
        (Message::binary(vec![9; 40]), Reason::Malformed),
        (Message::binary(good.slice(..good.len() - 1)), Reason::Malformed),
        (Message::binary([&good[..], &[0]].concat()), Reason::Malformed),
        (Message::binary(boastful), Reason::Malformed),
        (Message::binary(vec![1; 5000]), Reason::Oversized),
    ] {
        socket.send(message).await.unwrap();
        let refusal = Refusal { action: None, reason, is_final: true };
        assert_eq!(complaint(&mut socket).await, Reply::Refusal(refusal));
    }
    let mut random = Random(1);
    for _ in 0..500 {
        let mut damaged = good.to_vec();
        let at = random.below(good.len() as u32) as usize;
        damaged[at] ^= 1 << random.below(8);
        socket.send(Message::binary(damaged)).await.unwrap();
        // The door looks at a signature last, so a wrong citizen or expiry may be refused as that.
        let Reply::Refusal(refusal) = complaint(&mut socket).await else { panic!() };
        let is_right = match refusal.reason {
            Reason::Unauthorised => (5..9).contains(&at),
            Reason::TooEarly => (49..57).contains(&at),
            _ => refusal.is_final,
        };
        assert!(is_right, "{refusal:?} for byte {at}");
    }
    socket.send(Message::binary(vec![1; 20_000])).await.unwrap();
    assert_eq!(complaint(&mut socket).await, Reply::Goodbye(Goodbye::Oversized));

    assert_eq!(ada.post(b"{".into()).await.0, 400);
    assert_eq!(ada.post(vec![b' '; 20_000]).await.0, 413);
}

async fn bad_hellos_get_a_goodbye(ada: &Ada) {
    let world = ada.world.founding.id();
    let good = Hello {
        version: api::VERSION,
        world,
        follow: Follow::Ticks,
        resume: None,
        skip_from: Tick(0),
    };
    for (hellos, goodbye) in [
        (vec![Hello { version: api::VERSION + 1, ..good }], Goodbye::Version),
        (vec![Hello { world: Hash::EMPTY, ..good }], Goodbye::OtherWorld),
        (vec![Hello { follow: Follow::Area(Area { x: 255, y: 0 }), ..good }], Goodbye::BadHello),
        (vec![Hello { follow: Follow::Citizen(u32::MAX), ..good }], Goodbye::BadHello),
        (vec![good, good], Goodbye::BadHello),
        (vec![], Goodbye::BadHello),
    ] {
        let mut socket = ada.open().await;
        for hello in hellos {
            socket.send(Message::binary(encode(&Request::Hello(hello)))).await.unwrap();
        }
        assert_eq!(complaint(&mut socket).await, Reply::Goodbye(goodbye));
    }
}

async fn no_route_ignores_a_query(ada: &Ada) {
    let url = &ada.world.urls[0];
    let description = get(url, "/v1/openapi.json").await.unwrap();
    let described = description["paths"].as_object().unwrap().keys().map(String::as_str);
    let http = reqwest::Client::builder().tls_certs_only([]).build().unwrap();
    for path in described.chain(["/v1/openapi.json", "/v1/stream", "/v1/peer/history"]) {
        let parts = path.split('/').map(|part| if part.starts_with('{') { "1" } else { part });
        let address = format!("{url}{}?tick=1", Vec::from_iter(parts).join("/"));
        let is_posted = ["/v1/actions", "/v1/peer/history"].contains(&path);
        let request = if is_posted { http.post(address) } else { http.get(address) };
        let answer = request.send().await.unwrap();
        assert_eq!(answer.status(), 400, "{path}");
        let error: json::Error = serde_json::from_slice(&answer.bytes().await.unwrap()).unwrap();
        assert_eq!((error.error.as_str(), error.is_final), ("unknown_parameter", true), "{path}");
    }
    let page = http.get(format!("{url}/?witness={url}")).send().await.unwrap();
    assert_eq!(page.status(), 200, "the page reads its own query");
}

async fn a_burst_is_cut_to_the_allowance_and_nothing_applies_twice(ada: &Ada) {
    let expiry = ada.tick() + 100;
    let actions: Vec<_> = (100..164).map(|sequence| ada.sign(sequence, expiry, say())).collect();
    let mut socket = ada.open().await;
    for action in [&actions[0]].into_iter().chain(&actions) {
        socket.feed(submit(action)).await.unwrap();
    }
    socket.flush().await.unwrap();
    let Reply::Refusal(copy) = complaint(&mut socket).await else { panic!() };
    assert!(matches!(copy.reason, Reason::Duplicate | Reason::NumberUsed), "{copy:?}");
    let Reply::Refusal(excess) = complaint(&mut socket).await else { panic!() };
    assert_eq!((excess.reason, excess.is_final), (Reason::OverAllowance, false));
    assert!(!actions[..16].iter().any(|action| excess.action == Some(action.id())));
    assert!(matches!(ada.fate(&actions[0]).await, Fate::Applied { .. }));
}

async fn rejections_are_proved_also_from_history(ada: &Ada) {
    let (joined, never_sent) = (&ada.joined, ada.sign(200, ada.tick() + 20, say()));
    assert_eq!(ada.fate(&never_sent).await, Fate::Expired { tick: never_sent.expiry });
    let Fate::Applied { tick, .. } = ada.fate(joined).await else { panic!() };
    let rival = ada.sign(joined.sequence, joined.expiry, say());
    assert_eq!(ada.fate(&rival).await, Fate::Displaced { tick, by: joined.id() });

    // Bytes that are no verb are the game's business: they use their number and get a receipt.
    let nonsense = ada.sign(201, never_sent.expiry + 80, vec![0xee; 9]);
    let body = serde_json::to_vec(&json::SignedAction::from(nonsense.clone())).unwrap();
    until(async || (ada.post(body.clone()).await.1["error"] == "number_used").then_some(())).await;
    let Fate::Applied { outcome, .. } = ada.fate(&nonsense).await else { panic!() };
    assert_eq!(Outcome::decode(&outcome), Some(Outcome::Failed(Failure::Malformed)));
}
