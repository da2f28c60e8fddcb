//! What old ticks cost a relay's witness, and what players who want them can take from others.

use crate::{
    rig::{Relayed, Witness, get, http, patiently, sender, until},
    stage::{Stage, port::Raw, say},
};
use futures::{FutureExt, future::join_all};
use hollowmere_gateway::{
    Feed, Limits, Lookup, LookupAnswer, Serving, Upstream, json::SignedAction,
};
use hollowmere_protocol::{
    Tick,
    api::{Reply, Request},
    encode,
};
use hollowmere_relay::Phase;
use parking_lot::Mutex;
use std::sync::Arc;

const CITIZENS: u32 = 40;

/// The ticks below 64 are old.
async fn aged() -> (Witness, Relayed) {
    let mut stage = Stage::new(4, CITIZENS, 0);
    (0..320).for_each(|_| stage.advance(Vec::new()));
    let mut witness = Witness::on(stage, Limits::default());
    let relayed = witness.relay().await;
    (witness, relayed)
}

/// Polls each once.
fn begin<F: Future>(all: impl Iterator<Item = F>) -> Vec<std::pin::Pin<Box<F>>> {
    let mut all = Vec::from_iter(all.map(Box::pin));
    assert!(all.iter_mut().all(|it| tokio::task::unconstrained(it).now_or_never().is_none()));
    all
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tick_is_read_once_for_all_who_wait_for_it_however_old_it_is() {
    let (witness, relayed) = aged().await;
    let senders = Vec::from_iter((0..CITIZENS).map(|number| sender(number, 1)));
    for first in [1, 200] {
        let shut = witness.backstage.history_gate.write().await;
        let wishes = (0..CITIZENS).flat_map(|id| (0..24).map(move |at| (id, id + at)));
        let reads = begin(wishes.map(|(id, at)| {
            let tick = Tick(first + u64::from(at));
            Upstream::read_past(&*relayed.relay, tick, Some(id), &senders[id as usize])
        }));
        drop(shut);
        assert!(patiently(join_all(reads)).await.iter().all(Option::is_some));
        // A few were asked for before all had come, and again if the link has ended on a busy machine.
        let count = std::mem::take(&mut *witness.backstage.wanted.lock()).len();
        assert!(count <= 2 * 63, "63 ticks from {first} on were read {count} times");
    }
}

/// `journal/bugs/searches-fill-a-relays-link.md`
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_search_that_finds_nothing_costs_the_witness_about_one_proof() {
    let (_witness, relayed) = aged().await;
    let sent = Arc::new(Mutex::new(0));
    let counted = sent.clone();
    *relayed.tap.tamper.lock() = Some(Box::new(move |answer| *counted.lock() += answer.len()));
    let (mut stranger, mut from, through) =
        (Raw::open(&relayed.serving).await, Tick(100), Tick(199));
    let proof = loop {
        stranger.send(Request::Search { citizen: 1, from, through, every_tick: false }).await;
        let Some(Reply::Found(mut found)) = stranger.reply().await else { panic!("no answer") };
        let last = found.pop().unwrap();
        from = last.certificate.header.tick + 1;
        if from > through {
            break encode(&last).len();
        }
    };
    let sent = *sent.lock();
    assert!(sent <= 8 * proof, "the witness has sent {sent} bytes for a proof of {proof}");
}

/// The ticks with receipts that a citizen's searches find, and the last that they pass before history has a hole.
async fn search(at: &Serving, every_tick: bool) -> (Vec<Tick>, Tick) {
    let (mut player, mut from, mut found) = (Raw::open(at).await, Tick(1), Vec::new());
    loop {
        player.send(Request::Search { citizen: 1, from, through: Tick(200), every_tick }).await;
        let Some(Reply::Found(ticks)) = patiently(player.reply()).await else {
            return (found, from - 1);
        };
        from = ticks.last().unwrap().certificate.header.tick + 1;
        let ticks = ticks.iter().filter(|it| every_tick || !it.receipts.receipts.is_empty());
        found.extend(ticks.map(|it| it.certificate.header.tick));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_search_finds_what_it_would_at_the_witness_even_if_that_is_too_old_to_leave_out_proofs() {
    let mut stage = Stage::new(4, CITIZENS, 0);
    for tick in 0..150 {
        let action = [6, 31, 32, 90]
            .contains(&tick)
            .then(|| stage.sign(1, tick, Tick(tick + 9), &say("hi")));
        stage.advance(action.into_iter().collect());
    }
    stage.ticks[101] = stage.ticks[0].clone();
    let mut witness = Witness::on(stage, Limits::default());
    let relayed = witness.relay().await;
    for (is_old, every_tick) in [(false, false), (false, true), (true, false)] {
        *relayed.tap.refuses_searches.lock() = is_old;
        let found = search(&relayed.serving, every_tick).await;
        assert_eq!(found, search(&witness.serving, every_tick).await);
        assert_eq!((found.0.len(), found.1), (if every_tick { 100 } else { 4 }, Tick(100)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fate_names_its_ticks_ahead_of_historys_sweep() {
    let (witness, relayed) = aged().await;
    let action = witness.backstage.stage.lock().sign(1, 0, Tick(250), &say("unsent"));
    let path = format!("/v1/fate/{}", hex::encode(encode(&action)));
    let shut = witness.backstage.history_gate.write().await;
    let ahead = async {
        until(|| witness.backstage.wanted.lock().contains(&Tick(157)).then_some(())).await;
        drop(shut);
    };
    let ((status, fate), ()) = tokio::join!(get(&relayed.serving, &path), ahead);
    assert!(status == 200 && fate.contains("\"expired\""), "{status} {fate}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_that_does_not_answer_is_not_said_to_lack_a_tick() {
    let (mut witness, relayed) = aged().await;
    witness.hang_up().await;
    relayed.until(|it| it.phase == Phase::Unlinked).await;
    let player = sender(0, 1);
    let read = |tick| Upstream::read_past(&*relayed.relay, Tick(tick), Some(1), &player);
    let reads = begin([5, 200].into_iter().map(read));
    // By then the relay has tried both.
    assert_eq!(get(&relayed.serving, "/v1/entities/1").await.0, 503);
    witness.dial(&relayed);
    assert!(patiently(join_all(reads)).await.iter().all(Option::is_some));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tick_that_the_witness_lacks_comes_from_a_follower_or_is_said_to_be_lacking() {
    let (witness, relayed) = aged().await;
    let body = get(&witness.serving, "/v1/ticks/5/receipts/1").await.1.into();
    {
        let ticks = &mut witness.backstage.stage.lock().ticks;
        ticks[5] = ticks[0].clone();
    }
    let player = sender(0, 1);
    let read = || patiently(Upstream::read_past(&*relayed.relay, Tick(5), Some(1), &player));
    assert!(read().await.is_none());
    relayed.tap.follower.lock().0 = Some(LookupAnswer { status: 200, content_type: None, body });
    assert!(read().await.is_some());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_that_players_abandon_do_not_pile_up_at_the_witness() {
    let (witness, relayed) = aged().await;
    let _shut = witness.backstage.history_gate.write().await;
    let (relay, senders) = (&*relayed.relay, Vec::from_iter((0..60).map(|it| sender(it, 1))));
    for _ in 0..20 {
        let read = |(tick, sender)| Upstream::read_past(relay, Tick(tick), Some(1), sender);
        let reads = (1..).zip(&senders).map(read);
        tokio::select! {
            biased;
            _ = join_all(reads) => unreachable!("history is shut"),
            _ = relayed.relay.feed().confirm() => {}
        }
    }
    let count = witness.backstage.wanted.lock().len();
    assert!(count < 60, "{count} reads were begun");
    witness.certify(Vec::new());
    relayed.reaches(witness.newest()).await;

    let lookup =
        Upstream::look_up(relay, Lookup::get("/v1/ticks/100/receipts/1".into()), &senders[0]);
    tokio::select! {
        () = until(|| witness.backstage.wanted.lock().contains(&Tick(100)).then_some(())) => {}
        _ = lookup => {}
    }
    until(|| (witness.serving.gateway.load().connections == 0).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lookups_that_wait_for_history_hold_up_no_tick_action_page_or_proof() {
    let (witness, relayed) = aged().await;
    let _shut = witness.backstage.history_gate.write().await;
    let senders = Vec::from_iter((0..1_200).map(|it| sender(it / 100, it as u8 % 4)));
    // A link can end on a busy machine, so whatever fails here is tried again.
    let lookups = join_all(senders.iter().map(async |sender| {
        let lookup = Lookup::get("/v1/ticks/200/receipts/1".into());
        while Upstream::look_up(&*relayed.relay, lookup.clone(), sender).await.is_err() {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    }));
    let others = async {
        until(|| (witness.backstage.wanted.lock().len() >= 192).then_some(())).await;
        let action = witness.backstage.stage.lock().sign(1, 0, Tick(330), &say("hi"));
        let (url, action) =
            (format!("http://{}/v1/actions", relayed.serving.address), SignedAction::from(action));
        while http().post(&url).json(&action).send().await.unwrap().status() == 503 {}
        witness.certify(Vec::new());
        relayed.reaches(witness.newest()).await;
        while get(&relayed.serving, "/v1/entities/1").await.0 != 200 {}
        let feed = relayed.relay.feed();
        let has_pages = async || {
            feed.fetch(witness.newest(), &[1], &senders[0]).await;
            feed.page_hashes(witness.newest(), 1, &senders[0]).await.map(|it| !it.is_empty())
        };
        while has_pages().await != Some(true) {}
    };
    tokio::select! {
        () = patiently(others) => {}
        _ = lookups => unreachable!("history is shut"),
    }
}
