//! Waiters at real gateways, across halts and hand-overs.

mod stage;

use hollowmere_client::{Config, Player};
use hollowmere_gateway::{Limits, Serving};
use hollowmere_protocol::{
    Arrival, ChangeKind, Resize, Tick,
    api::{Follow, Goodbye, Reply, Request, Wait},
    keys::WitnessKey,
};
use stage::{
    Stage,
    port::{Backstage, Raw},
};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{sleep, timeout};

async fn full_gateway() -> (Arc<Backstage>, Serving, Raw) {
    fill(|stage, limits| Backstage::serve(stage, limits, 1)).await
}

/// With the stream that holds its only place.
async fn fill(
    serve: fn(Stage, Limits) -> (Arc<Backstage>, Serving),
) -> (Arc<Backstage>, Serving, Raw) {
    let limits = Limits { players: Some(1), ..Limits::default() };
    let (backstage, serving) = serve(Stage::new(4, 4, 0), limits);
    let mut holder = Raw::open(&serving).await;
    holder.send(Request::Hello(backstage.hello(Follow::Ticks, None))).await;
    assert_eq!(holder.tick().await, Some(Tick(0)));
    (backstage, serving, holder)
}

/// `None` if the gateway is not ready.
async fn ahead_of(backstage: &Backstage, serving: &Serving, citizen: u32) -> Option<u32> {
    let mut stream = Raw::open(serving).await;
    stream.send(Request::Hello(backstage.hello(Follow::Citizen(citizen), None))).await;
    match stream.reply().await.unwrap() {
        Reply::Wait(wait) => Some(wait.ahead),
        Reply::Goodbye(Goodbye::NotReady) => None,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn in_a_halt_a_turn_lasts_for_as_long_as_its_waiter_comes_back() {
    let (backstage, serving, _holder) = full_gateway().await;
    let ahead_of = async |citizen| ahead_of(&backstage, &serving, citizen).await;
    assert_eq!([ahead_of(0).await, ahead_of(1).await], [Some(0), Some(1)]);
    *backstage.has_lease.lock() = false;
    for _ in 0..(Wait::RETURN_MS_MIN + Wait::GRACE_MS) / 1000 + 2 {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(ahead_of(1).await, None);
    }
    *backstage.has_lease.lock() = true;
    assert_eq!([ahead_of(2).await, ahead_of(1).await], [Some(1), Some(0)]);
}

#[tokio::test]
async fn a_waiter_who_is_let_in_as_a_halt_begins_keeps_its_turn() {
    let (backstage, serving, holder) = full_gateway().await;
    let ahead_of = async |citizen| ahead_of(&backstage, &serving, citizen).await;
    assert_eq!(ahead_of(0).await, Some(0));
    drop(holder);
    while serving.gateway.counters.players.load(Relaxed) > 0 {
        sleep(Duration::from_millis(10)).await;
    }
    *backstage.is_halting.lock() = true;
    assert_eq!(ahead_of(0).await, None);
    assert_eq!(ahead_of(1).await, Some(1), "a later waiter was let in");
}

#[tokio::test(start_paused = true)]
async fn a_waiter_is_missed_only_while_ticks_or_hellos_reach_the_gateway() {
    let (backstage, serving, _holder) = fill(Backstage::serve_paused).await;
    let ahead_of = async |citizen| ahead_of(&backstage, &serving, citizen).await;
    assert_eq!(ahead_of(0).await, Some(0));
    sleep(Duration::from_secs(9)).await;
    assert_eq!(ahead_of(1).await, Some(1));
    for _ in 0..15 {
        backstage.advance();
        sleep(backstage.founding.tick_length()).await;
    }
    assert_eq!(ahead_of(2).await, Some(0));
}

#[tokio::test]
async fn a_waiter_learns_of_a_new_seat_and_says_hello_there() {
    let (full, serving, _holder) = full_gateway().await;
    let (new, new_serving) = Backstage::serve(Stage::new(4, 4, 0), Limits::default(), 1);
    let card = WitnessKey::from_seed(&[9; 32]).card("nia");
    let arrival =
        Arrival { card, address: String::new(), url: format!("http://{}", new_serving.address) };
    full.stage.lock().committee.change(ChangeKind::Resize(Resize::Add(vec![arrival])), Tick(1000));
    let config = Config { keeps_chain: false, ..Config::new(Follow::Citizen(0), None, vec![0]) };
    let mut player =
        Player::new(full.founding.fresh().into(), [serving.address.to_string()].into(), config);
    let waiting = async {
        while *new.rounds_wanted.lock() == 0 {
            let _ = timeout(Duration::from_millis(100), player.next()).await;
        }
    };
    timeout(Duration::from_secs(120), waiting).await.expect("it never tried the new seat");
}
