//! Crowds that need several times what a gateway may send, on a paused clock.

mod stage;

use futures::future::join_all;
use hollowmere_gateway::{Limits, Serving};
use hollowmere_protocol::{
    Area, Tick,
    api::{Follow, Hello, Recalled, Reply, Request, Update, YOUNG_TICKS},
    named::Name,
};
use hollowmere_rules::Verb;
use stage::{
    Stage,
    port::{Backstage, Raw},
    say,
};
use std::{sync::atomic::Ordering::Relaxed, time::Duration};

const CITIZENS: u32 = 800;
const TO_THE_CROWD: Verb = Verb::Travel { area: hollowmere_rules::Area { x: 0, y: 0 } };

fn serve(mb_per_s: u32) -> (std::sync::Arc<Backstage>, Serving) {
    let limits = Limits {
        players: Some(600),
        player_mb_per_s: Some(mb_per_s),
        trust_forwarded_for: true,
        ..Limits::default()
    };
    Backstage::serve_paused(Stage::new(4, CITIZENS, 0), limits)
}

/// A stream that has a network to itself, and that allows the gateway to skip.
async fn enter(backstage: &Backstage, serving: &Serving, number: u32, follow: Follow) -> Raw {
    let address = format!("10.{}.{}.1", number / 256, number % 256);
    let mut stream = Raw::open_from(serving, &address).await.unwrap();
    let hello = Hello { skip_from: Tick(0), ..backstage.hello(follow, None) };
    stream.send(Request::Hello(hello)).await;
    assert_eq!(stream.tick().await, Some(Tick(0)));
    stream
}

/// All citizens gather in tick 1, and talk in every later one.
async fn gather_and_talk(backstage: &Backstage, last: u64) {
    for tick in 1..=last {
        let verb = if tick == 1 { TO_THE_CROWD } else { say(&(tick % 10).to_string().repeat(100)) };
        let act = |citizen| backstage.stage.lock().sign(citizen, tick, Tick(tick + 9), &verb);
        *backstage.lane.lock() = Some((0..CITIZENS).map(act).collect());
        backstage.advance();
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

async fn read_every_tick(backstage: &Backstage, stream: &mut Raw, last: u64) -> Vec<Update> {
    let mut updates = Vec::new();
    for tick in (1..=last).map(Tick) {
        let update = match stream.reply().await {
            Some(Reply::Update(update)) => update,
            other => panic!("{other:?} came in place of tick {tick}"),
        };
        assert_eq!(update.certificate.header.tick, tick);
        let age = backstage.stage.lock().newest().since(tick);
        assert!(update.surroundings.is_some() || update.receipts.is_none() || age > YOUNG_TICKS);
        updates.push(update);
    }
    updates
}

/// Sixty players of the crowd, and their updates through the last tick that is old when `last` is certified.
async fn trail(
    backstage: &Backstage,
    serving: &Serving,
    last: u64,
    asks_for_record: impl Fn(u32) -> bool,
) -> (Vec<Raw>, Vec<Vec<Update>>) {
    let mut streams = Vec::new();
    for citizen in 1..=60 {
        let mut stream = enter(backstage, serving, citizen, Follow::Citizen(citizen)).await;
        if asks_for_record(citizen) {
            stream.send(Request::Record).await;
        }
        streams.push(stream);
    }
    let read = |stream| read_every_tick(backstage, stream, last - YOUNG_TICKS - 1);
    let (all, ()) =
        tokio::join!(join_all(streams.iter_mut().map(read)), gather_and_talk(backstage, last));
    (streams, all)
}

#[tokio::test(start_paused = true)]
async fn players_who_wait_for_the_link_get_the_record_for_which_act_waits() {
    let (backstage, serving) = serve(1);
    let asks = |citizen| citizen % 2 == 0;
    let (_, all) = trail(&backstage, &serving, 24, asks).await;
    let mut answered = [0, 0];
    for (citizen, updates) in (1..).zip(all) {
        let trailing = updates.iter().filter(|it| it.surroundings.is_none());
        for (place, update) in trailing.enumerate() {
            // Each tick has a receipt, so the record comes unasked with every seventh.
            assert_eq!(update.record.is_some(), place % 7 == if asks(citizen) { 0 } else { 6 });
            if let Some(record) = &update.record {
                record.verify(citizen, &update.certificate.header).unwrap();
                answered[usize::from(asks(citizen))] += 1;
            }
        }
    }
    assert!(!answered.contains(&0), "{answered:?}");
}

#[tokio::test(start_paused = true)]
async fn players_who_wait_for_the_link_skip_no_tick_and_miss_no_receipt() {
    const LAST: u64 = 24;
    let (backstage, serving) = serve(1);
    let (mut streams, all) = trail(&backstage, &serving, LAST, |_| false).await;
    assert!(all.iter().flatten().all(|it| it.receipts.as_ref().unwrap().receipts.len() == 1));
    assert!(serving.gateway.counters.trailing_updates.load(Relaxed) > 0);

    // Once the others have gone, one who trailed is shown the present.
    let trailed = all.iter().position(|it| it.last().unwrap().surroundings.is_none()).unwrap();
    let mut stream = streams.swap_remove(trailed);
    drop(streams);
    for tick in LAST - YOUNG_TICKS..=LAST {
        let Some(Reply::Update(update)) = stream.reply().await else { panic!("no update") };
        assert!(update.certificate.header.tick == Tick(tick) && update.surroundings.is_some());
    }
}

async fn newer_streams_are_served_beside_old_ones(follow: Follow, names: Vec<Name>) {
    const LAST: u64 = 12;
    let (backstage, serving) = serve(5);
    for number in 0..300 {
        let mut watcher = enter(&backstage, &serving, number, follow).await;
        watcher.send(Request::Name(names.clone())).await;
        tokio::spawn(
            async move { while futures::StreamExt::next(&mut watcher.0).await.is_some() {} },
        );
    }
    let mut newer = Vec::new();
    for number in 300..320 {
        newer.push(enter(&backstage, &serving, number, Follow::Ticks).await);
    }
    let read = |stream| read_every_tick(&backstage, stream, LAST);
    tokio::join!(join_all(newer.iter_mut().map(read)), gather_and_talk(&backstage, LAST));
    assert_eq!(serving.gateway.counters.sent_away.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn old_streams_that_watch_a_crowd_cost_no_newer_one_its_place() {
    newer_streams_are_served_beside_old_ones(Follow::Area(Area { x: 0, y: 0 }), Vec::new()).await;
}

#[tokio::test(start_paused = true)]
async fn old_streams_that_follow_a_citizen_of_a_crowd_cost_no_newer_one_its_place() {
    newer_streams_are_served_beside_old_ones(Follow::Citizen(0), Vec::new()).await;
}

fn most_names() -> Vec<Name> {
    (0..64).map(|number| Name { entity: number * 12, page: None }).collect()
}

#[tokio::test(start_paused = true)]
async fn old_streams_that_name_many_entities_cost_no_newer_one_its_place() {
    newer_streams_are_served_beside_old_ones(Follow::Ticks, most_names()).await;
}

#[tokio::test(start_paused = true)]
async fn streams_whose_names_wait_for_the_link_skip_no_tick() {
    const LAST: u64 = 30;
    let (backstage, serving) = serve(1);
    let mut streams = Vec::new();
    for number in 0..150 {
        let mut stream = enter(&backstage, &serving, number, Follow::Ticks).await;
        stream.send(Request::Name(most_names())).await;
        stream.send(Request::Ping(0)).await;
        assert_eq!(stream.reply().await, Some(Reply::Pong(0)));
        streams.push(stream);
    }
    let read = async |stream: &mut Raw| {
        for tick in (1..LAST - YOUNG_TICKS).map(Tick) {
            let (came, is_named) = match stream.reply().await {
                Some(Reply::Named(_)) => (stream.tick().await.unwrap(), true),
                Some(Reply::Update(update)) => (update.certificate.header.tick, false),
                other => panic!("{other:?} came in place of tick {tick}"),
            };
            assert_eq!(came, tick);
            assert!(is_named || backstage.stage.lock().newest().since(tick) > YOUNG_TICKS);
        }
    };
    tokio::join!(join_all(streams.iter_mut().map(read)), gather_and_talk(&backstage, LAST));
}

/// While many others trail, one who was away since tick 1 returns, and sends these
/// requests. Returns what it is sent in the next 10 s, and the newest tick by then.
async fn return_to_a_full_link(requests: fn(Hello) -> Vec<Request>) -> (Vec<Reply>, Tick) {
    const AWAY: u64 = 22;
    let (backstage, serving) = serve(1);
    for citizen in 1..=200 {
        let mut other = enter(&backstage, &serving, citizen, Follow::Citizen(citizen)).await;
        tokio::spawn(
            async move { while futures::StreamExt::next(&mut other.0).await.is_some() {} },
        );
    }
    let come_back = async {
        tokio::time::sleep(Duration::from_millis(500 * AWAY)).await;
        let mut stream = Raw::open_from(&serving, "10.9.9.1").await.unwrap();
        for request in requests(backstage.hello(Follow::Citizen(0), Some(Tick(1)))) {
            stream.send(request).await;
        }
        let mut replies = Vec::new();
        let read = async {
            while let Some(reply) = stream.reply().await {
                replies.push(reply);
            }
        };
        let _ = tokio::time::timeout(Duration::from_secs(10), read).await;
        (replies, backstage.stage.lock().newest())
    };
    tokio::join!(come_back, gather_and_talk(&backstage, AWAY + 21)).0
}

async fn is_trailing_soon_after_its_return(requests: fn(Hello) -> Vec<Request>) {
    let (replies, newest) = return_to_a_full_link(requests).await;
    let Some(Reply::Update(last)) = replies.last() else { panic!("no tick came") };
    let lag = newest.since(last.certificate.header.tick);
    assert!(lag <= YOUNG_TICKS + 3, "{lag} ticks behind");
}

#[tokio::test(start_paused = true)]
async fn a_player_whose_skip_waits_for_the_link_gets_the_ticks_that_it_missed() {
    let may_skip = |hello| vec![Request::Hello(Hello { skip_from: Tick(0), ..hello })];
    is_trailing_soon_after_its_return(may_skip).await;
}

#[tokio::test(start_paused = true)]
async fn a_player_who_spares_every_tick_gains_on_the_world_on_a_full_link() {
    is_trailing_soon_after_its_return(|hello| vec![Request::Hello(hello)]).await;
}

#[tokio::test(start_paused = true)]
async fn questions_about_fates_are_answered_on_a_full_link_while_the_stream_lacks_ticks() {
    let ask = |hello| {
        let recall = Request::Recall { from: Tick(2), through: Tick(12) };
        vec![Request::Hello(hello), Request::Inquire(0), recall]
    };
    let (replies, _) = return_to_a_full_link(ask).await;
    let is_it = |it: &Recalled| it.certificate.header.tick == Tick(2);
    assert!(replies.iter().any(|it| matches!(it, Reply::Recalled(it) if is_it(it))), "no recall");
    assert!(replies.iter().any(|it| matches!(it, Reply::Standing(_))));
}

/// Known issue: see `journal/bugs/heavy-streams-on-a-full-link.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a receipt is over four ticks late")]
async fn players_who_wait_for_the_link_get_their_receipts_in_time() {
    const LAST: u64 = 24;
    let (backstage, serving) = serve(1);
    let mut streams = Vec::new();
    for citizen in 1..=60 {
        streams.push(enter(&backstage, &serving, citizen, Follow::Citizen(citizen)).await);
    }
    let read = async |stream: &mut Raw| {
        for _ in 1..LAST - YOUNG_TICKS {
            let tick = stream.tick().await.unwrap();
            let age = backstage.stage.lock().newest().since(tick);
            assert!(age <= 4, "a receipt is over four ticks late");
        }
    };
    tokio::join!(join_all(streams.iter_mut().map(read)), gather_and_talk(&backstage, LAST));
}
