//! In which order a real stream sends ticks and heartbeats, and reads its player's messages.

mod stage;

use futures::{SinkExt, StreamExt};
use hollowmere_gateway::Limits;
use hollowmere_protocol::{
    Tick,
    api::{Follow, Hello, Reply, Request},
    decode, encode,
};
use hollowmere_rules::{Area, Verb};
use stage::{
    Stage,
    port::{Backstage, Raw},
    say,
};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::sleep;
use tokio_tungstenite::tungstenite::Message;

/// The pings are in the hello's packet, so they wait from the start.
async fn resume_with_pings(hello: Hello, stream: &mut Raw, count: u64) {
    let hello = Request::Hello(hello);
    for request in [hello].into_iter().chain((0..count).map(Request::Ping)) {
        stream.0.feed(Message::binary(encode(&request))).await.unwrap();
    }
    stream.0.flush().await.unwrap();
}

/// The next replies, with a `U` for each update and a `p` for each pong.
async fn order(stream: &mut Raw, count: usize) -> String {
    let mut order = String::new();
    for _ in 0..count {
        order.push(match stream.reply().await {
            Some(Reply::Update(_)) => 'U',
            Some(Reply::Pong(_)) => 'p',
            other => panic!("{other:?}"),
        });
    }
    order
}

#[tokio::test]
async fn a_tick_from_history_does_not_wait_until_its_player_has_no_more_messages() {
    let limits = Limits { messages_per_address_per_s: 20, ..Limits::default() };
    // A gateway keeps the certificates that come while it runs, so these ticks come before it.
    let mut stage = Stage::new(4, 4, 0);
    (0..30).for_each(|_| stage.advance(Vec::new()));
    let (backstage, serving) = Backstage::serve(stage, limits, 1);
    let mut stream = Raw::open(&serving).await;
    resume_with_pings(backstage.hello(Follow::Ticks, Some(Tick(0))), &mut stream, 60).await;
    let order = order(&mut stream, 60).await;
    assert!(order.contains('U'), "{order}");
    assert_eq!(backstage.wanted.lock().first(), Some(&Tick(1)));
}

#[tokio::test(start_paused = true)]
async fn messages_wait_for_one_update_at_most_of_a_long_catch_up() {
    let mut stage = Stage::new(4, 800, 0);
    for sequence in 0..14 {
        let travel = Verb::Travel { area: Area { x: 0, y: 0 } };
        let verb =
            if sequence == 0 { travel } else { say(&(sequence % 10).to_string().repeat(100)) };
        stage.advance((0..800).map(|it| stage.sign(it, sequence, Tick(50), &verb)).collect());
    }
    let limits = Limits { link_mbit_s: 8, ..Limits::default() };
    let (backstage, serving) = Backstage::serve_paused(stage, limits);
    let mut stream = Raw::open(&serving).await;
    let hello = backstage.hello(Follow::Citizen(0), Some(Tick(8)));
    resume_with_pings(hello, &mut stream, 10).await;
    let order = order(&mut stream, 16).await;
    assert!(
        order.trim_start_matches('U').starts_with("pppppppppp") && order.ends_with("UUUUU"),
        "{order}"
    );
}

#[tokio::test]
async fn messages_are_read_after_a_write_that_lasted_until_the_next_tick() {
    let mut stage = Stage::new(4, 4, 0);
    let first = Arc::get_mut(&mut stage.ticks[0]).unwrap();
    first.world = first.world.with_record(1, vec![9; 3_000_000]);
    let limits = Limits { player_mb_per_address_per_s: 1, ..Limits::default() };
    let (backstage, serving) = Backstage::serve(stage, limits, 1);
    let mut stream = Raw::open(&serving).await;
    stream.send(Request::Hello(backstage.hello(Follow::Citizen(0), None))).await;
    assert_eq!(stream.tick().await, Some(Tick(0)));
    // A stall of this machine can outlast the write, and then the order says nothing.
    for _ in 0..5 {
        // This one's record puts the address in debt for 2 s or more.
        let mut neighbour = Raw::open(&serving).await;
        neighbour.send(Request::Hello(backstage.hello(Follow::Citizen(1), None))).await;
        neighbour.tick().await.unwrap();
        drop(neighbour);
        let updates = || serving.gateway.counters.updates.load(Relaxed);
        let before = updates();
        backstage.advance();
        while updates() == before {
            sleep(Duration::from_millis(5)).await;
        }
        stream.send(Request::Ping(0)).await;
        backstage.advance();
        if order(&mut stream, 3).await == "UpU" {
            return;
        }
    }
    panic!("the ping always waited for the next tick's update");
}

#[tokio::test]
async fn a_heartbeat_goes_ahead_of_a_large_update() {
    let mut stage = Stage::new(4, 400, 0);
    let travel = |at| Verb::Travel { area: Area { x: at, y: at } };
    let apart = |citizen| if citizen == 0 { travel(3) } else { travel(0) };
    stage.advance((0..400).map(|it| stage.sign(it, 0, Tick(50), &apart(it))).collect());
    stage.advance((1..400).map(|it| stage.sign(it, 1, Tick(50), &say(&"a".repeat(100)))).collect());
    let arrival = stage.sign(0, 1, Tick(50), &travel(0));
    let (backstage, serving) = Backstage::serve(stage, Limits::default(), 1);
    let mut stream = Raw::open(&serving).await;
    stream.send(Request::Hello(backstage.hello(Follow::Citizen(0), None))).await;
    assert_eq!(stream.tick().await, Some(Tick(2)));
    // Its answer shows that the stream has ended its first round of updates.
    stream.send(Request::Ping(0)).await;
    assert_eq!(stream.reply().await, Some(Reply::Pong(0)));

    *backstage.lane.lock() = Some(vec![arrival]);
    backstage.advance();
    let mut announced = None;
    loop {
        let frame = stream.0.next().await.unwrap().unwrap().into_data();
        match decode(&frame).unwrap() {
            Reply::Status(status) => announced = Some(status.newest),
            _ => break assert!(frame.len() > 8 << 10, "an update of {} bytes", frame.len()),
        }
    }
    assert_eq!(announced, Some(Tick(3)));
}
