//! What players who are inside get during a rush of logins or a flood, on a paused clock.

mod stage;

use futures::{SinkExt, StreamExt, future::join_all};
use hollowmere_gateway::{Delivered, Limits, Serving};
use hollowmere_protocol::{
    Tick,
    api::{Follow, Reason, Reply, Request},
    encode,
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

const INSIDE: u32 = 40;
const TICK: Duration = Duration::from_millis(600);

/// A link of 8 Mbit/s, and 800 citizens in one area, so that a login there takes about 25 kB.
async fn serve() -> (Arc<Backstage>, Serving, Vec<Raw>) {
    let mut stage = Stage::new(4, 800, 0);
    let gather = Verb::Travel { area: Area { x: 0, y: 0 } };
    stage.advance((0..800).map(|it| stage.sign(it, 0, Tick(50), &gather)).collect());
    let (players, trust_forwarded_for) = (Some(2_000), true);
    let limits = Limits { link_mbit_s: 8, players, trust_forwarded_for, ..Limits::default() };
    let (backstage, serving) = Backstage::serve_paused(stage, limits);
    let mut inside = Vec::new();
    for citizen in 0..INSIDE {
        inside.push(log_in(&backstage, &serving, citizen).await);
        assert_eq!(inside.last_mut().unwrap().tick().await, Some(Tick(1)));
    }
    (backstage, serving, inside)
}

async fn log_in(backstage: &Backstage, serving: &Serving, citizen: u32) -> Raw {
    let address = format!("10.{}.{}.1", citizen / 256, citizen % 256);
    let mut stream = Raw::open_from(serving, &address).await.unwrap();
    stream.send(Request::Hello(backstage.hello(Follow::Citizen(citizen), None))).await;
    stream
}

/// Ten ticks in which a few citizens talk. Returns the longest that a player inside waited for one.
async fn play(backstage: &Backstage, inside: &mut [Raw]) -> Duration {
    let mut longest = Duration::ZERO;
    for _ in 0..10 {
        let (tick, began) = (backstage.stage.lock().newest() + 1, tokio::time::Instant::now());
        let talk = |it| backstage.stage.lock().sign(it, tick.0, tick + 9, &say("hello"));
        *backstage.lane.lock() = Some((0..10).map(talk).collect());
        backstage.advance();
        for reply in join_all(inside.iter_mut().map(Raw::reply)).await {
            let Some(Reply::Update(update)) = reply else { panic!("{reply:?}") };
            assert!(update.certificate.header.tick == tick && update.surroundings.is_some());
        }
        longest = longest.max(began.elapsed());
        sleep(TICK.saturating_sub(began.elapsed())).await;
    }
    longest
}

#[tokio::test(start_paused = true)]
async fn ten_times_as_many_logins_as_players_delay_no_tick_and_most_are_told_to_come_back() {
    let (backstage, serving, mut inside) = serve().await;
    let newcomer = async |citizen| {
        sleep(Duration::from_millis(10) * (citizen - INSIDE)).await;
        let mut stream = log_in(&backstage, &serving, citizen).await;
        let first = stream.reply().await;
        if let Some(Reply::Update(update)) = &first {
            let age = backstage.stage.lock().newest().since(update.certificate.header.tick);
            assert!(age <= 1 && update.surroundings.is_some(), "a login is {age} ticks behind");
        }
        tokio::spawn(async move { while stream.0.next().await.is_some() {} });
        first
    };
    let (longest, firsts) =
        tokio::join!(play(&backstage, &mut inside), join_all((INSIDE..11 * INSIDE).map(newcomer)));
    assert!(longest < TICK, "a player waited for {longest:?}");
    let waiters = firsts.iter().filter(|it| matches!(it, Some(Reply::Wait(_)))).count();
    let entered = firsts.iter().filter(|it| matches!(it, Some(Reply::Update(_)))).count();
    assert!(waiters > 200 && entered > 50 && waiters + entered == 400, "{waiters}, {entered}");
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_requests_that_are_answered_at_once_leaves_the_link_to_the_rounds() {
    let (backstage, serving, mut inside) = serve().await;
    // Their pongs would take the whole link.
    for flooder in 0..100 {
        let stream = Raw::open_from(&serving, &format!("10.9.{flooder}.1")).await.unwrap();
        let (mut sink, stream) = stream.0.split();
        tokio::spawn(stream.count());
        tokio::spawn(async move {
            while sink.send(Message::Ping(vec![0; 120].into())).await.is_ok() {
                sleep(Duration::from_millis(12)).await;
            }
        });
    }
    let longest = play(&backstage, &mut inside).await;
    assert!(longest < TICK / 2, "a player waited for {longest:?}");
}

#[tokio::test(start_paused = true)]
async fn each_tick_s_round_is_reported_once_and_busy_costs_no_write_of_its_own() {
    let (backstage, serving, mut inside) = serve().await;
    play(&backstage, &mut inside).await;
    let rounds = std::mem::take(&mut *backstage.rounds.lock());
    let summary = |round: &Delivered| (round.tick.0, round.served, round.left_out);
    let summaries = Vec::from_iter(rounds.iter().map(summary).filter(|it| it.0 > 1));
    assert_eq!(summaries, Vec::from_iter((2..12).map(|tick| (tick, INSIDE.into(), 0))));

    *backstage.lane.lock() = None;
    let action = backstage.stage.lock().sign(0, 99, Tick(50), &say("hello"));
    let (counters, player) = (&serving.gateway.counters, &mut inside[0]);
    player.0.send(Message::binary(encode(&Request::Submit(action)))).await.unwrap();
    let mut sent_before = counters.bytes_sent.load(Relaxed);
    while !counters.refused.lock().contains_key(&Reason::Busy) {
        sent_before = counters.bytes_sent.load(Relaxed);
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(counters.bytes_sent.load(Relaxed), sent_before);
    backstage.advance();
    assert!(matches!(player.reply().await, Some(Reply::Refusal(it)) if it.reason == Reason::Busy));
    assert_eq!(player.tick().await, Some(Tick(12)));
}
