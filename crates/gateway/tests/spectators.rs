//! Streams that follow an area, beside players, on a paused clock.

mod stage;

use futures::{StreamExt, future::join_all};
use hollowmere_gateway::{Limits, Next, Serving, Session};
use hollowmere_protocol::{
    Area, Tick,
    api::{Follow, Goodbye, Reply, Request},
    encode,
};
use hollowmere_rules::Verb;
use stage::{
    Stage,
    port::{Backstage, Raw},
    say,
};
use std::{sync::Arc, time::Duration};

const SQUARE: Follow = Follow::Area(Area { x: 0, y: 0 });

fn serve(citizens: u32, limits: Limits) -> (Arc<Backstage>, Serving) {
    let limits = Limits { trust_forwarded_for: true, ..limits };
    Backstage::serve_paused(Stage::new(4, citizens, 0), limits)
}

/// From a network of its own. Returns the first reply too.
async fn knock(
    backstage: &Backstage,
    serving: &Serving,
    number: u32,
    follow: Follow,
) -> (Raw, Reply) {
    let address = format!("10.{}.{}.1", number / 256, number % 256);
    let mut stream = Raw::open_from(serving, &address).await.unwrap();
    stream.send(Request::Hello(backstage.hello(follow, None))).await;
    let reply = stream.reply().await.unwrap();
    (stream, reply)
}

async fn enter(backstage: &Backstage, serving: &Serving, number: u32, follow: Follow) -> Raw {
    let (stream, reply) = knock(backstage, serving, number, follow).await;
    assert!(matches!(reply, Reply::Update(_)), "{reply:?}");
    stream
}

/// All citizens gather in tick 1, and talk in every later one.
fn gather_or_talk(backstage: &Backstage, tick: u64) {
    let verb = match tick {
        1 => Verb::Travel { area: hollowmere_rules::Area { x: 0, y: 0 } },
        _ => say(&(tick % 10).to_string().repeat(100)),
    };
    let act = |citizen| backstage.stage.lock().sign(citizen, tick, Tick(tick + 9), &verb);
    *backstage.lane.lock() = Some((0..backstage.founding.world.citizens).map(act).collect());
    backstage.advance();
}

#[tokio::test(start_paused = true)]
async fn spectators_and_players_have_places_and_lines_of_their_own() {
    let (backstage, serving) =
        serve(9, Limits { players: Some(2), spectators: Some(3), ..Limits::default() });
    let mut inside = Vec::new();
    for number in 0..3 {
        inside.push(enter(&backstage, &serving, number, SQUARE).await);
    }
    assert!(matches!(knock(&backstage, &serving, 3, SQUARE).await.1, Reply::Wait(_)));
    for citizen in 4..6 {
        inside.push(enter(&backstage, &serving, citizen, Follow::Citizen(citizen)).await);
    }
    let load = serving.gateway.load();
    assert_eq!((load.spectators.count, load.spectators.attendance.in_line), (3, 1));
    assert_eq!(load.attendance.in_line, 0);
}

#[tokio::test(start_paused = true)]
async fn the_newest_spectators_give_their_open_files_to_players() {
    let (backstage, serving) = serve(99, Limits { connections: 64, ..Limits::default() });
    let (mut spectators, mut players) = (Vec::new(), Vec::new());
    for number in 100..162 {
        spectators.push(enter(&backstage, &serving, number, SQUARE).await);
    }
    for citizen in 0..50 {
        players.push(enter(&backstage, &serving, citizen, Follow::Citizen(citizen)).await);
    }
    backstage.advance();
    for stream in players.iter_mut().chain(&mut spectators[..14]) {
        assert_eq!(stream.tick().await, Some(Tick(1)));
    }
    for stream in &mut spectators[14..] {
        assert_eq!(stream.reply().await, Some(Reply::Goodbye(Goodbye::Busy)));
    }
}

/// The crowd changes faster than it may be sent, so each spectator has it thinned from a tick of its own on.
#[tokio::test(start_paused = true)]
async fn a_shared_update_is_the_one_that_each_spectator_would_get_alone() {
    let (backstage, serving) = serve(2_400, Limits::default());
    let (mut spectators, mut thinnings) = (Vec::new(), Vec::new());
    for tick in 1..=9 {
        for follow in [SQUARE, SQUARE, Follow::Area(Area { x: 1, y: 0 })] {
            let stream = enter(&backstage, &serving, spectators.len() as u32, follow).await;
            let recent = backstage.stage.lock().recent(Tick(tick - 1));
            let mut alone = Session::new(backstage.founding.clone());
            let hello = encode(&Request::Hello(backstage.hello(follow, None)));
            alone.handle_frame(&hello, true, &recent, |_| Ok(()));
            alone.poll(&recent);
            spectators.push((stream, alone));
        }
        gather_or_talk(&backstage, tick);
        let recent = backstage.stage.lock().recent(Tick(tick));
        thinnings.clear();
        for (stream, alone) in &mut spectators {
            let Next::Send(Reply::Update(update)) = alone.poll(&recent) else {
                panic!("no update")
            };
            thinnings.push(update.surroundings.as_ref().unwrap().thinning);
            assert!(stream.reply().await == Some(Reply::Update(update)), "in tick {tick}");
        }
    }
    assert_ne!(thinnings.first(), thinnings.last());
}

#[tokio::test(start_paused = true)]
async fn spectators_who_need_many_times_the_link_delay_no_player_and_the_newest_are_sent_away() {
    const TICKS: u64 = 8;
    let (backstage, serving) =
        serve(400, Limits { player_mb_per_s: Some(2), players: Some(600), ..Limits::default() });
    for number in 100..500 {
        let mut spectator = enter(&backstage, &serving, number, SQUARE).await;
        tokio::spawn(async move { while spectator.0.next().await.is_some() {} });
    }
    let mut players = Vec::new();
    for citizen in 0..5 {
        players.push(enter(&backstage, &serving, citizen, Follow::Citizen(citizen)).await);
    }
    let (before, began) = (serving.gateway.load(), tokio::time::Instant::now());
    for tick in 1..=TICKS {
        let certified_at = tokio::time::Instant::now();
        gather_or_talk(&backstage, tick);
        for reply in join_all(players.iter_mut().map(Raw::reply)).await {
            assert!(matches!(reply, Some(Reply::Update(it)) if it.surroundings.is_some()));
        }
        assert!(certified_at.elapsed() < Duration::from_millis(200), "in tick {tick}");
        tokio::time::sleep_until(certified_at + Duration::from_millis(600)).await;
    }
    let after = serving.gateway.load();
    assert_eq!(after.attendance.places, before.attendance.places);
    assert!(backstage.rounds.lock().iter().all(|round| round.served <= 5 && !round.is_link_full));
    assert!(after.spectators.sent_away > 0);
    let sent_mb = (after.spectators.bytes_sent - before.spectators.bytes_sent) as f64 / 1e6;
    assert!((2.0..2.0 * began.elapsed().as_secs_f64()).contains(&sent_mb), "{sent_mb} MB");
}
