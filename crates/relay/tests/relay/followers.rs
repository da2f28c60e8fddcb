//! A relay gives its witness's answers, whatever its follower has or lacks.

use crate::rig::{Relayed, Witness, get, http};
use bytes::Bytes;
use hollowmere_gateway::{Limits, LookupAnswer, Serving};
use hollowmere_protocol::{Tick, encode};
use hollowmere_relay::Phase;
use hollowmere_state::catch_up::{Answer, Request};
use serde_json::{Value, json};

async fn post(at: &Serving, topic: &str, body: &[u8]) -> (u16, Bytes) {
    let url = format!("http://{}/v1/peer/{topic}", at.address);
    let answer = http().post(url).body(body.to_vec()).send().await.unwrap();
    (answer.status().as_u16(), answer.bytes().await.unwrap())
}

async fn at_tick_5() -> (Witness, Relayed) {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    for _ in 0..5 {
        witness.advance(&relayed).await;
    }
    (witness, relayed)
}

fn follower_says(relayed: &Relayed, body: impl Into<Bytes>) {
    let answer = LookupAnswer { status: 200, content_type: None, body: body.into() };
    relayed.tap.follower.lock().0 = Some(answer);
}

fn history_request(from: Tick, count: u16) -> Vec<u8> {
    encode(&(from, count, 0u16, true))
}

fn history_answer(newest: u64, records: &[&'static str]) -> Vec<u8> {
    encode(&(Tick(newest), 1u16, Vec::from_iter(records.iter().map(|&it| Bytes::from(it)))))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_follower_lacks_or_says_of_itself_is_asked_of_the_witness() {
    let (witness, relayed) = at_tick_5().await;
    let (lacks, has) = (history_answer(2, &[]), history_answer(2, &["anything"]));
    let (top, pages) =
        (Request::Top { tick: Tick(5) }, Request::Pages { tick: None, names: vec![] });
    let offers = encode(&Request::Ticks { keep: None });
    for (topic, request, followers) in [
        ("history", history_request(Tick(4), 1), lacks),
        // The newest tick, the first that is held from 1 on, and up to which all are held.
        ("history", history_request(Tick::MAX, 1), has.clone()),
        ("history", history_request(Tick(1), 0), has.clone()),
        ("history", history_request(Tick(0), 0), has),
        ("snapshot", offers.clone(), encode(&Answer::Ticks(vec![]))),
        ("snapshot", offers, encode(&Answer::Ticks(vec![Tick(2)]))),
        ("snapshot", encode(&top), encode(&Answer::Gone)),
        ("snapshot", encode(&pages), encode(&Answer::Pages(vec![Some("one".into()), None]))),
    ] {
        follower_says(&relayed, followers);
        let answer = post(&relayed.serving, topic, &request).await;
        assert_eq!(answer, post(&witness.serving, topic, &request).await, "{topic} {request:?}");
    }

    let action = witness.bustle().remove(0);
    let fate = format!("/v1/fate/{}", hex::encode(encode(&action)));
    follower_says(&relayed, get(&witness.serving, &fate).await.1);
    witness.advance(&relayed).await;
    assert!(get(&relayed.serving, &fate).await.1.contains("\"applied\""));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_answers_for_its_index() {
    let (_witness, relayed) = at_tick_5().await;
    for is_kept in [false, true] {
        let index =
            |others: &[&str]| json!({ "is_kept": is_kept, "covered": null, "others": others });
        follower_says(&relayed, index(&["http://only.the.follower.names"]).to_string());
        let answer: Value =
            serde_json::from_str(&get(&relayed.serving, "/v1/index").await.1).unwrap();
        assert_eq!(answer, index(&[]));
    }
    follower_says(&relayed, "hints");
    assert_eq!(get(&relayed.serving, "/v1/index/citizens/1/5").await.1, "hints");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_known_topics_of_an_honest_length_cross_the_link() {
    let (witness, relayed) = at_tick_5().await;
    let unknown = post(&relayed.serving, "nothing", &[0; 100]).await;
    assert_eq!(unknown, post(&witness.serving, "nothing", &[0; 100]).await);
    for (topic, bytes) in [("history", 1_000), ("snapshot", 70_000), ("actions", 140_000)] {
        let url = format!("http://{}/v1/peer/{topic}", relayed.serving.address);
        // The relay may hang up before all is sent.
        let answer = http().post(url).body(vec![0; bytes]).send().await;
        assert!(answer.is_err() || answer.unwrap().status() == 413, "{topic}");
    }
    assert_eq!(relayed.relay.report().counters.lookups, 0);

    let mut longest = witness.bustle().remove(0);
    longest.body.verb = vec![0; hollowmere_protocol::Action::VERB_BYTES_MAX].into();
    let batch = encode(&vec![longest; hollowmere_gateway::FORWARDED_ACTIONS_MAX]);
    assert_eq!(post(&relayed.serving, "actions", &batch).await.0, 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn in_a_halt_every_route_answers_as_at_the_witness() {
    let (witness, relayed) = at_tick_5().await;
    let fate = |action| format!("/v1/fate/{}", hex::encode(encode(&action)));
    let settled = fate(witness.bustle().remove(0));
    witness.advance(&relayed).await;
    let pending = fate(witness.bustle().remove(0));
    let past = [&*settled, "/v1/ticks/6", "/v1/ticks/2/receipts/1", "/v1/handovers", "/v1/index"];
    let present =
        [&*pending, "/v1/ticks/newest", "/v1/ticks/7", "/v1/entities/1", "/v1/scenes/1/1"];
    let unready = LookupAnswer { status: 503, content_type: None, body: "not ready".into() };

    *witness.backstage.is_halting.lock() = true;
    for (has_lease, phase) in [(true, Phase::Serving), (false, Phase::Waiting)] {
        *witness.backstage.has_lease.lock() = has_lease;
        relayed.until(|it| it.phase == phase).await;
        for follower in [None, Some(unready.clone())] {
            relayed.tap.follower.lock().0 = follower;
            for path in past.iter().chain(&present) {
                let answer = get(&relayed.serving, path).await;
                assert_eq!(answer, get(&witness.serving, path).await, "{path}");
                assert_eq!(answer.0, if past.contains(path) { 200 } else { 503 }, "{path}");
            }
        }
    }
}

/// Changes the last digit of a number, or of bytes in hex.
fn spoil(value: &mut Value) {
    *value = match value.take() {
        Value::Number(number) => (number.as_u64().unwrap() ^ 1).into(),
        Value::String(text) if text == "applied" => "expired".into(),
        Value::String(mut hex) => {
            let other = if hex.pop() == Some('0') { "1" } else { "0" };
            (hex + other).into()
        }
        other => panic!("{other}"),
    };
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_s_true_proof_spares_the_witness_and_a_false_one_reaches_no_player() {
    let (mut witness, relayed) = at_tick_5().await;
    let action = witness.bustle().remove(0);
    witness.advance(&relayed).await;
    let (receipts, others) =
        (format!("/v1/ticks/6/receipts/{}", action.citizen), "/v1/ticks/5/receipts/0");
    let (fate, root) =
        (format!("/v1/fate/{}", hex::encode(encode(&action))), "/certificate/header/entities");
    // A relay answers for the ticks that it has seen itself, and this one has seen only the last.
    let relayed = witness.relay().await;
    for (path, fields) in [
        ("/v1/ticks/2", &["/header/entities", "/signature", "/state_hash", "/boundary_ms"][..]),
        (&receipts, &[root, "/proof", "/receipts/0/action", "/receipts/0/sequence"]),
        ("/v1/ticks/6/actions/900/901", &[root, "/proof", "/through"]),
        (&fate, &["/proof", "/fate", "/tick", "/action"]),
    ] {
        let truth = get(&witness.serving, path).await.1;
        // Only the follower's answer has line breaks.
        let json: Value = truth.parse().unwrap();
        follower_says(&relayed, format!("{json:#}"));
        assert_eq!(get(&relayed.serving, path).await.1, format!("{json:#}"), "{path}");

        let mut lies = Vec::from_iter(fields.iter().map(|field| {
            let mut lie = json.clone();
            spoil(lie.pointer_mut(field).unwrap_or_else(|| panic!("{path} has no {field}")));
            lie.to_string()
        }));
        lies.push(get(&witness.serving, others).await.1);
        for lie in lies {
            follower_says(&relayed, lie);
            assert_eq!(get(&relayed.serving, path).await.1, truth, "the relay repeats the lie");
        }
    }
}

/// journal/bugs/relay-repeats-its-followers-lie.md
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_s_false_record_or_snapshot_reaches_no_node() {
    let (witness, relayed) = at_tick_5().await;
    let (tick, blocks) = (Tick(5), Vec::new());
    let pages = Request::Pages { tick: None, names: vec![] };
    for (topic, request, lie) in [
        ("history", history_request(Tick(2), 1), history_answer(5, &["a lie"])),
        ("snapshot", encode(&pages), encode(&Answer::Pages(vec![Some("a lie".into())]))),
        (
            "snapshot",
            encode(&Request::Blocks { tick, salt: 0, blocks }),
            encode(&Answer::Blocks(vec![vec![]])),
        ),
    ] {
        follower_says(&relayed, lie);
        let answer = post(&relayed.serving, topic, &request).await;
        assert_eq!(
            answer,
            post(&witness.serving, topic, &request).await,
            "the relay repeats the lie"
        );
    }
}
