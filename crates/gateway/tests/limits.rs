//! What one player can take from a gateway, and what happens beyond that.
//! Bad input of every kind is tested against whole witnesses, in the `hollowmere` crate.

mod stage;

use futures::SinkExt;
use hollowmere_gateway::{Door, Limits, Recent, Serving};
use hollowmere_protocol::{
    Action, Area, EntityId,
    api::{Follow, Goodbye, REPLY_BYTES_MAX, Reason, Refusal, Reply, Request},
    keys::SecretKey,
};
use hollowmere_rules::Verb;
use stage::{
    Stage,
    port::{Backstage, Raw},
    say,
};
use std::{sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};
use tokio_tungstenite::tungstenite::Message;

fn knock(door: &Door, stage: &Stage, action: &Action, now: u64) -> Result<(), Reason> {
    door.admit(action.clone(), &stage.recent(stage.newest()), now, false, |_| Ok(()))
}

#[test]
fn a_copy_is_dropped_at_first_and_let_through_later() {
    let stage = Stage::new(4, 4, 0);
    let (door, action) = (Door::new(stage.founding.clone()), stage.sign(0, 0, 50, &say("hi")));
    let full = door.admit(action.clone(), &stage.recent(0), 0, false, |_| Err(Reason::Busy));
    assert_eq!(full, Err(Reason::Busy));
    assert_eq!(knock(&door, &stage, &action, 1), Ok(()), "a refused copy is not remembered");
    assert_eq!(knock(&door, &stage, &action, 900), Err(Reason::Duplicate));
    assert_eq!(knock(&door, &stage, &action, 1100), Ok(()));
}

#[tokio::test]
async fn an_update_that_is_too_long_ends_in_a_goodbye_that_says_so() {
    // A long record stands in for the 200,000 citizens whose scene would be as long.
    for (record_bytes, fits) in [(REPLY_BYTES_MAX - 100_000, true), (REPLY_BYTES_MAX, false)] {
        let mut stage = Stage::new(4, 4, 0);
        let first = std::sync::Arc::get_mut(&mut stage.ticks[0]).unwrap();
        first.world = first.world.with_record(0, vec![9; record_bytes]);
        let (backstage, serving) = Backstage::serve(stage, Limits::default(), 1);
        let mut raw = Raw::open(&serving).await;
        raw.send(Request::Hello(backstage.hello(Follow::Citizen(0), None))).await;
        match raw.reply().await.expect("the connection does not just drop") {
            Reply::Update(_) => assert!(fits),
            other => assert!(!fits && other == Reply::Goodbye(Goodbye::Crowded)),
        }
    }
}

#[test]
fn a_full_door_spends_no_time_on_a_signature() {
    let stage = Stage::new(4, 4, 0);
    let (door, mut forged) = (Door::new(stage.founding.clone()), stage.sign(1, 0, 50, &say("hi")));
    forged.body.citizen = 0;
    let at_full_door = |action, current| {
        let recent = Recent { current, ..stage.recent(0) };
        door.admit(action, &recent, 0, true, |_| unreachable!())
    };
    assert_eq!(at_full_door(forged, true), Err(Reason::Busy));
    // The lane of a witness that is catching up is closed too, but its players should not wait for it.
    assert_eq!(at_full_door(stage.sign(0, 0, 50, &say("hi")), false), Err(Reason::NotReady));
}

#[test]
fn an_allowance_is_spent_only_by_its_own_citizen() {
    let stage = Stage::new(4, 4, 0);
    let door = Door::new(stage.founding.clone());
    let admitted = |citizen, sequences: std::ops::Range<u64>, now| {
        let actions = sequences.map(|sequence| stage.sign(citizen, sequence, 50, &say("hi")));
        actions.filter(|action| knock(&door, &stage, action, now).is_ok()).count()
    };
    for sequence in 0..64 {
        let mut forged = stage.sign(1, sequence, 50, &say("hi"));
        forged.body.citizen = 0;
        assert_eq!(knock(&door, &stage, &forged, 0), Err(Reason::Forged));
    }
    assert_eq!(admitted(0, 0..64, 0), 16);
    assert_eq!(admitted(1, 0..64, 0), 16);
    assert_eq!(admitted(0, 16..64, 600), 4);
    // Or a thief could fend off the revocation of the key that he stole.
    let revoke = stage.sign(0, 99, 50, &Verb::RevokeKey { key: [9; 32] });
    assert_eq!(knock(&door, &stage, &revoke, 600), Ok(()));
}

#[test]
fn joins_which_anyone_can_sign_cannot_fill_a_lane() {
    let stage = Stage::new(4, 4, 0);
    let (door, key) = (Door::new(stage.founding.clone()), SecretKey::from_seed(&[1; 32]));
    let verb = Verb::Join { name: "x".into() }.encode();
    let join = |id: EntityId| Action::sign(&stage.founding, &key, id, 0, 50, verb.clone().into());
    let admitted = (4..1000).filter(|&id| knock(&door, &stage, &join(id), 0).is_ok()).count();
    assert_eq!(admitted as u32, stage.founding.world.joins_per_tick);
}

/// The status and the body.
async fn get(serving: &Serving, path: &str, headers: &str) -> (u16, serde_json::Value) {
    let mut socket = TcpStream::connect(serving.address).await.unwrap();
    let request = format!("GET {path} HTTP/1.1\r\nhost: x\r\nconnection: close\r\n{headers}\r\n");
    let _ = socket.write_all(request.as_bytes()).await;
    let mut answer = Vec::new();
    let _ = socket.read_to_end(&mut answer).await;
    let (head, body) = str::from_utf8(&answer).unwrap().split_once("\r\n\r\n").unwrap();
    assert!(head.lines().any(|line| line == format!("content-length: {}", body.len())));
    (head[9..12].parse().unwrap(), serde_json::from_str(body).unwrap())
}

#[tokio::test]
async fn an_address_gets_only_so_many_connections() {
    let limits = Limits { connections_per_address: 2, ..Limits::default() };
    let (_, serving) = Backstage::serve(Stage::new(4, 4, 0), limits, 1);
    let streams = [Raw::open(&serving).await, Raw::open(&serving).await];
    let (status, body) = get(&serving, "/v1/status", "").await;
    assert_eq!((status, &body["error"], &body["final"]), (503, &"busy".into(), &false.into()));
    drop(streams);
    while get(&serving, "/v1/status", "").await.0 != 200 {}
}

#[tokio::test]
async fn behind_a_proxy_the_limits_go_by_the_address_that_the_proxy_saw() {
    for trust_forwarded_for in [true, false] {
        let limits =
            Limits { requests_per_address_per_s: 1, trust_forwarded_for, ..<_>::default() };
        let (_, serving) = Backstage::serve(Stage::new(4, 4, 0), limits, 1);
        let from = async |addresses: &str| {
            get(&serving, "/v1/status", &format!("x-forwarded-for: {addresses}\r\n")).await.0
        };
        let mut claim = 0;
        while from(&format!("192.0.2.{claim}, 2001:db8::{claim}")).await != 429 {
            claim += 1;
            assert!(claim < 250, "neither a false claim nor a /64 is a way around the limit");
        }
        if trust_forwarded_for {
            assert_eq!(from("192.0.2.1").await, 200);
        }
    }
}

#[tokio::test]
async fn a_stream_catches_up_though_its_address_may_read_less_than_the_world_makes() {
    let limits = Limits { requests_per_address_per_s: 1, ..Limits::default() };
    let (backstage, serving) = Backstage::serve(Stage::new(4, 4, 0), limits, 1);
    let mut newest = 30;
    (0..newest).for_each(|_| backstage.advance());
    let mut stream = Raw::open(&serving).await;
    stream.send(Request::Hello(backstage.hello(Follow::Ticks, Some(0)))).await;
    let mut seen = 0;
    while seen < newest {
        tokio::select! {
            tick = stream.tick() => seen = tick.unwrap(),
            () = sleep(Duration::from_millis(600)) => {
                backstage.advance();
                newest += 1;
                assert!(newest < 40, "it is still at tick {seen}");
            }
        }
    }
}

#[tokio::test]
async fn a_flood_of_frames_ends_its_connection() {
    let limits = Limits { frames_per_connection_per_s: 2, ..Limits::default() };
    let (_, serving) = Backstage::serve(Stage::new(4, 4, 0), limits, 1);
    let mut stream = Raw::open(&serving).await;
    for _ in 0..200 {
        stream.0.feed(Message::Ping(<_>::default())).await.unwrap();
    }
    stream.0.flush().await.unwrap();
    assert_eq!(stream.reply().await, Some(Reply::Goodbye(Goodbye::Busy)));
    assert_eq!(stream.reply().await, None);
}

#[tokio::test]
async fn an_overloaded_witness_says_busy_and_keeps_sending_ticks() {
    let (backstage, serving) = Backstage::serve(Stage::new(4, 4, 0), Limits::default(), 1);
    let mut stream = Raw::open(&serving).await;
    stream.send(Request::Hello(backstage.hello(Follow::Citizen(0), None))).await;
    assert_eq!(stream.tick().await, Some(0));
    *backstage.lane.lock() = None;
    let action = backstage.stage.lock().sign(0, 0, 50, &say("hi"));
    stream.send(Request::Submit(action.clone())).await;
    let refusal = Refusal { action: Some(action.id()), reason: Reason::Busy, is_final: false };
    assert_eq!(stream.reply().await, Some(Reply::Refusal(refusal)));
    backstage.advance();
    assert_eq!(stream.tick().await, Some(1));
}

#[tokio::test]
async fn a_witness_that_is_catching_up_says_so_and_shows_nothing() {
    let (backstage, serving) = Backstage::serve(Stage::new(4, 4, 0), Limits::default(), 1);
    let hello = || Request::Hello(backstage.hello(Follow::Citizen(0), None));
    let mut early = Raw::open(&serving).await;
    early.send(hello()).await;
    assert_eq!(early.tick().await, Some(0));

    backstage.stage.lock().advance(Vec::new());
    let behind = Recent { current: false, ..backstage.stage.lock().recent(1) };
    backstage.recent.send_replace(behind.into());
    let mut late = Raw::open(&serving).await;
    late.send(hello()).await;
    for stream in [&mut early, &mut late] {
        assert_eq!(stream.reply().await, Some(Reply::Goodbye(Goodbye::NotReady)));
    }
    for path in ["ticks/newest", "ticks/1", "ticks/1/receipts/0", "entities/0", "scenes/0/0"] {
        let (status, body) = get(&serving, &format!("/v1/{path}"), "").await;
        assert_eq!((status, &body["error"]), (503, &"not_ready".into()), "{path}");
    }
    assert_eq!(get(&serving, "/v1/status", "").await.1["ready"], false);
}

#[tokio::test]
async fn a_slow_reader_holds_up_nobody_is_cut_off_and_can_resume() {
    let (backstage, serving) = Backstage::serve(Stage::new(4, 400, 0), Limits::default(), 1);
    let hello = |after| Request::Hello(backstage.hello(Follow::Area(Area { x: 1, y: 1 }), after));
    let (mut slow, mut quick) = (Raw::open(&serving).await, Raw::open(&serving).await);
    for stream in [&mut slow, &mut quick] {
        stream.send(hello(None)).await;
        assert_eq!(stream.tick().await, Some(0));
    }
    let mut tick = 0;
    while serving.gateway.counters.slow_readers.load(Relaxed) == 0 {
        let chatter =
            |citizen| backstage.stage.lock().sign(citizen, tick, tick + 9, &say(&"a".repeat(100)));
        *backstage.lane.lock() = Some((0..400).map(chatter).collect());
        backstage.advance();
        tick += 1;
        assert_eq!(quick.tick().await, Some(tick));
        sleep(Duration::from_millis(100)).await;
        assert!(tick < 2000, "it was never cut off");
    }

    let mut last = 0;
    while let Some(next) = slow.tick().await {
        assert_eq!(next, std::mem::replace(&mut last, next) + 1);
    }
    assert!(last < tick);
    let mut resumed = Raw::open(&serving).await;
    resumed.send(hello(Some(last))).await;
    for next in last + 1..=tick {
        assert_eq!(resumed.tick().await, Some(next));
    }
}
