//! What a relay shows when its feed is early, late, false or gone.

use crate::{
    rig::{Witness, frames, get, patiently, until},
    stage::say,
};
use futures::FutureExt;
use hollowmere_gateway::{Clock, Feed, Limits, MachineClock, Recent};
use hollowmere_network::Uplink;
use hollowmere_protocol::{
    Tick,
    api::{Follow, Goodbye, Reply, Request},
};
use hollowmere_relay::{Phase, link::measure};
use std::sync::Arc;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tick_comes_ahead_is_shown_to_nobody_and_is_undone_if_another_is_certified() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    let mut direct = witness.stream(&witness.serving, Follow::Citizen(4), None).await;
    let mut stream = witness.stream(&relayed.serving, Follow::Citizen(4), None).await;
    assert_eq!(frames(&mut stream).await, frames(&mut direct).await);

    for (is_certified, undone) in [(true, 0), (false, 1), (true, 1)] {
        let (tick, feed) = (witness.newest(), relayed.relay.feed());
        let speak =
            |text| vec![witness.backstage.stage.lock().sign(4, tick.0, tick + 9, &say(text))];
        let ahead = speak("ahead");
        let upcoming = witness.backstage.stage.lock().execute(ahead.clone());
        let header = upcoming.executed.header;
        witness.backstage.upcoming.send_replace(Some(upcoming.into()));
        until(|| feed.upcoming().filter(|it| *it.header() == header)).await;

        stream.send(Request::Ping(1)).await;
        assert_eq!(stream.reply().await, Some(Reply::Pong(1)));
        assert_eq!(feed.ticks().newest_tick(), Some(tick));
        assert_eq!(get(&relayed.serving, &format!("/v1/ticks/{}", tick + 1)).await.0, 404);

        witness.certify(if is_certified { ahead } else { speak("instead") });
        assert_eq!(frames(&mut stream).await, frames(&mut direct).await);
        let counters = relayed.relay.report().counters;
        assert_eq!((counters.ticks_undone, counters.starts), (undone, 1));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_that_falls_behind_the_witnesss_memory_catches_up_from_its_log() {
    let mut witness = Witness::start(Limits::default());
    let (relayed, prompt) = (witness.relay().await, witness.relay().await);
    let held_back = relayed.tap.gate.write().await;
    for _ in 0..3 * Recent::TICKS_MAX {
        witness.advance(&prompt).await;
    }
    drop(held_back);
    assert_eq!(relayed.reaches(witness.newest()).await.counters.starts, 1);
    let after = Some(witness.newest() - 3);
    let mut direct = witness.stream(&witness.serving, Follow::Citizen(4), after).await;
    let mut stream = witness.stream(&relayed.serving, Follow::Citizen(4), after).await;
    for _ in 0..3 {
        assert_eq!(frames(&mut stream).await, frames(&mut direct).await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_its_witness_a_relay_sends_players_away_and_it_loads_anew_what_it_has_missed() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    let mut stream = witness.stream(&relayed.serving, Follow::Citizen(4), None).await;
    assert_eq!(stream.tick().await, Some(Tick(0)));

    witness.hang_up().await;
    assert_eq!(patiently(stream.reply()).await, Some(Reply::Goodbye(Goodbye::NotReady)));
    assert!(get(&relayed.serving, "/v1/status").await.1.contains("\"ready\":false"));
    for path in ["/v1/ticks/newest", "/v1/entities/4"] {
        assert_eq!(get(&relayed.serving, path).await.0, 503);
    }
    (0..2 * Recent::TICKS_MAX).for_each(|_| witness.certify(witness.bustle()));
    witness.dial(&relayed);
    assert_eq!(relayed.reaches(witness.newest()).await.counters.starts, 2);
    witness.advance(&relayed).await;
    let mut stream = witness.stream(&relayed.serving, Follow::Citizen(4), None).await;
    assert_eq!(stream.tick().await, Some(witness.newest()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_speaks_of_the_present_only_with_every_tick_that_its_witness_confirms() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    let feed = relayed.relay.feed();
    *witness.backstage.is_halting.lock() = true;
    assert!(!feed.confirm().await);
    *witness.backstage.is_halting.lock() = false;

    // The next tick takes about a third of a second over this link.
    witness.uplink.declare(1);
    witness.uplink.spend(30_000, MachineClock::default().now());
    witness.certify(witness.bustle());
    let is_confirmed = feed.confirm().await;
    assert!(!is_confirmed || feed.ticks().newest_tick() == Some(Tick(1)));
    relayed.reaches(Tick(1)).await;
    assert!(feed.confirm().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tick_waits_while_the_witnesss_link_is_taken() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    witness.uplink.declare(1);
    witness.uplink.spend(1 << 30, MachineClock::default().now());
    witness.certify(witness.bustle());
    let report = relayed.until(|it| it.phase == Phase::CatchingUp).await;
    assert_eq!((report.newest, report.witness_newest), (Some(Tick(0)), Some(Tick(1))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_spoiled_tick_is_not_shown_and_costs_only_time() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    let mut stream = witness.stream(&relayed.serving, Follow::Citizen(2), None).await;
    frames(&mut stream).await;
    witness.advance(&relayed).await;
    frames(&mut stream).await;

    // Pulses are shorter than a certificate, and the tick is longer.
    for (lengths, from_end) in [(250..500, 20), (1_000..usize::MAX, 40)] {
        let (before, spoiled) =
            (relayed.relay.report().counters, Arc::new(tokio::sync::Notify::new()));
        let (mut is_done, done) = (false, spoiled.clone());
        *relayed.tap.tamper.lock() = Some(Box::new(move |answer| {
            if lengths.contains(&answer.len()) && !std::mem::replace(&mut is_done, true) {
                let at = answer.len() - from_end;
                answer[at] ^= 1;
                done.notify_one();
            }
        }));
        witness.certify(witness.bustle());
        let report = relayed.until(|it| it.counters.false_answers > before.false_answers).await;
        assert!(
            spoiled.notified().now_or_never().is_some() && report.newest < Some(witness.newest())
        );
        assert_eq!(relayed.reaches(witness.newest()).await.counters.starts, before.starts + 1);
        stream = witness.stream(&relayed.serving, Follow::Citizen(2), None).await;
        frames(&mut stream).await;
        witness.advance(&relayed).await;
        frames(&mut stream).await;
    }
}

/// Without readings the pace would go from its first value straight to the declared one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relays_pace_follows_what_its_witness_has_seen_the_uplink_carry() {
    let mut witness = Witness::start(Limits::default());
    let (relayed, uplink) = (witness.relay().await, Uplink::measured());
    uplink.declare(1_000);
    let first_per_s = uplink.bytes_per_s();
    let measured = until(|| {
        uplink.spend(16_000, MachineClock::default().now());
        (first_per_s + 1..100_000_000).contains(&uplink.bytes_per_s()).then_some(())
    });
    tokio::select! {
        never = measure(relayed.link.clone(), uplink.clone()) => match never {},
        () = measured => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_ticks_of_an_outage_are_asked_for_many_at_a_time() {
    let mut witness = Witness::start(Limits::default());
    let (relayed, prompt) = (witness.relay().await, witness.relay().await);
    let held_back = relayed.tap.tick_gate.write().await;
    for _ in 0..6 * Recent::TICKS_MAX {
        witness.certify(Vec::new());
        prompt.reaches(witness.newest()).await;
    }
    relayed.until(|it| it.witness_newest == Some(witness.newest())).await;
    drop(held_back);
    assert_eq!(relayed.reaches(witness.newest()).await.counters.starts, 1);
    assert!(*relayed.tap.ticks_at_once.lock() >= 8);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_relay_of_a_witness_without_a_lease_says_that_it_waits() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    for (has_lease, phase) in [(false, Phase::Waiting), (true, Phase::Serving)] {
        *witness.backstage.has_lease.lock() = has_lease;
        relayed.until(|it| it.phase == phase).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_that_is_behind_keeps_its_streams_and_puts_newcomers_in_line() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    let mut direct = witness.stream(&witness.serving, Follow::Citizen(4), None).await;
    let mut stream = witness.stream(&relayed.serving, Follow::Citizen(4), None).await;
    for _ in 0..3 {
        assert_eq!(frames(&mut stream).await, frames(&mut direct).await);
        witness.advance(&relayed).await;
    }
    assert_eq!(frames(&mut stream).await, frames(&mut direct).await);

    let (held_back, mut sent) = (relayed.tap.tick_gate.write().await, Vec::new());
    for _ in 0..5 {
        witness.certify(witness.bustle());
        sent.push(frames(&mut direct).await);
    }
    relayed.until(|it| it.phase == Phase::CatchingUp).await;
    for after in [None, Some(Tick(1))] {
        // A hello in a moment of silence, on a busy machine, is told that the relay is not ready.
        let hello = async || witness.stream(&relayed.serving, Follow::Citizen(5), after).await;
        let mut reply = Some(Reply::Goodbye(Goodbye::NotReady));
        for _ in 0..20 {
            if reply == Some(Reply::Goodbye(Goodbye::NotReady)) {
                reply = hello().await.reply().await;
            }
        }
        assert!(matches!(reply, Some(Reply::Wait(_))), "{reply:?}");
    }
    assert_eq!(get(&relayed.serving, "/v1/ticks/newest").await.0, 503);
    drop(held_back);
    for sent in sent {
        assert_eq!(frames(&mut stream).await, sent);
    }
    assert!(*relayed.tap.ticks_at_once.lock() >= 4);
}
