//! What a question about fates may cost a gateway, and what it is told while history is slow.

mod stage;

use hollowmere_gateway::{Limits, Serving};
use hollowmere_protocol::{
    Arrival, ChangeKind, Resize, Tick,
    api::{Follow, Reason, Refusal, Reply, Request, SEARCH_TICKS_MAX},
    keys::WitnessKey,
};
use stage::{
    Stage,
    port::{Backstage, Raw},
};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// Of 200 ticks without a receipt.
fn serve() -> (Arc<Backstage>, Serving) {
    let mut stage = Stage::new(4, 4, 0);
    (0..200).for_each(|_| stage.advance(Vec::new()));
    Backstage::serve_paused(stage, Limits::default())
}

fn search(from: u64, through: u64) -> Request {
    Request::Search { citizen: 0, from: Tick(from), through: Tick(through), every_tick: true }
}

/// The first and the last tick of the next answer.
async fn found(stream: &mut Raw) -> (u64, u64) {
    let found = match stream.reply().await {
        Some(Reply::Found(found)) => found,
        Some(Reply::Recalled(recalled)) => vec![recalled],
        other => panic!("{other:?}"),
    };
    let ticks = Vec::from_iter(found.iter().map(|it| it.certificate.header.tick.0));
    assert!(ticks.is_sorted_by(|one, next| one + 1 == *next));
    (ticks[0], ticks[ticks.len() - 1])
}

/// Returns once the gateway has read all that was sent.
async fn ping(stream: &mut Raw) {
    stream.send(Request::Ping(7)).await;
    assert_eq!(stream.reply().await, Some(Reply::Pong(7)));
}

#[tokio::test(start_paused = true)]
async fn a_slow_recall_or_search_says_how_far_it_has_come() {
    let (backstage, serving) = serve();
    let mut stream = Raw::open(&serving).await;
    stream.send(Request::Hello(backstage.hello(Follow::Citizen(0), None))).await;
    assert_eq!(stream.tick().await, Some(Tick(200)));
    // Each read takes 300 ms, one after the other.
    *backstage.read_time.lock().await = Duration::from_millis(300);
    stream.send(Request::Recall { from: Tick(1), through: Tick(100) }).await;
    let (_, recalled) = found(&mut stream).await;
    stream.send(search(recalled + 1, 100)).await;
    let (first, last) = found(&mut stream).await;
    assert!(first == recalled + 1 && last < 100, "{recalled}, {first}, {last}");
    let mut wanted = backstage.wanted.lock().clone();
    wanted.sort();
    assert!(wanted.is_sorted_by(|one, next| one < next), "a tick was read twice");
}

#[tokio::test(start_paused = true)]
async fn however_often_a_search_is_replaced_one_connection_has_32_reads_open() {
    let (backstage, serving) = serve();
    let (mut stream, shut) = (Raw::open(&serving).await, backstage.history_gate.write().await);
    for from in 1..=100 {
        stream.send(search(from, from + 31)).await;
    }
    ping(&mut stream).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(backstage.wanted.lock().len(), 32);
    drop(shut);
    assert_eq!(found(&mut stream).await.0, 100);
}

#[tokio::test(start_paused = true)]
async fn a_search_ends_with_the_newest_tick_and_waits_for_its_first() {
    let (backstage, serving) = serve();
    let mut stream = Raw::open(&serving).await;
    stream.send(search(1, u64::MAX)).await;
    assert!(found(&mut stream).await.1 <= SEARCH_TICKS_MAX);
    stream.send(search(195, u64::MAX)).await;
    assert_eq!(found(&mut stream).await, (195, 200));
    stream.send(search(201, 210)).await;
    ping(&mut stream).await;
    backstage.advance();
    assert_eq!(found(&mut stream).await, (201, 201));
}

#[tokio::test(start_paused = true)]
async fn a_question_about_no_citizen_or_no_tick_is_refused() {
    let (_backstage, serving) = serve();
    let mut stream = Raw::open(&serving).await;
    let (from, through) = (Tick(1), Tick(2));
    let of_nobody = Request::Search { citizen: u32::MAX, from, through, every_tick: false };
    let recall = Request::Recall { from, through };
    for question in [Request::Inquire(u32::MAX), of_nobody, search(2, 1), recall] {
        stream.send(question).await;
        assert_eq!(
            stream.reply().await,
            Some(Reply::Refusal(Refusal::new(None, Reason::Malformed)))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_follows_the_hand_overs_that_its_asker_lacks() {
    let (backstage, serving) = serve();
    let card = WitnessKey::from_seed(&[9; 32]).card("nia");
    let arrival = Arrival { card, address: String::new(), url: String::new() };
    backstage
        .stage
        .lock()
        .committee
        .change(ChangeKind::Resize(Resize::Add(vec![arrival])), Tick(1000));
    let mut stream = Raw::open(&serving).await;
    stream.send(Request::Inquire(0)).await;
    assert!(matches!(stream.reply().await, Some(Reply::Handover(_))));
    assert!(matches!(stream.reply().await, Some(Reply::Standing(_))));
}
