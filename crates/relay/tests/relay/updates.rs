//! A relay's streams get the very bytes that its witness's do.

use crate::{
    rig::{CITIZENS, Relayed, Witness, frames, get},
    stage::{Stage, port::Raw},
};
use hollowmere_gateway::{Feed, Limits, Next, Session};
use hollowmere_governance::succession::{Acceptance, Nomination, nominator_id};
use hollowmere_protocol::{
    Action, Area, Epoch, HANDOVER_ID, SeatChange, Tick,
    api::{Follow, Hello, Reply, Request},
    decode, encode,
    keys::WitnessKey,
    named::Name,
};

/// The same stream at the witness and at the relay.
struct Twins(String, [Raw; 2]);

impl Twins {
    async fn open(witness: &Witness, relayed: &Relayed, requests: &[Request]) -> Self {
        let streams = [Raw::open(&witness.serving).await, Raw::open(&relayed.serving).await];
        let mut twins = Self(format!("{requests:?}"), streams);
        for request in requests {
            twins.send(request.clone()).await;
        }
        twins
    }

    async fn send(&mut self, request: Request) {
        for stream in &mut self.1 {
            stream.send(request.clone()).await;
        }
    }

    /// Returns the last of the replies that were compared.
    async fn compare(&mut self) -> Reply {
        let [direct, relayed] = &mut self.1;
        let (direct, relayed) = (frames(direct).await, frames(relayed).await);
        assert!(direct == relayed, "the bytes differ after {}", self.0);
        decode(direct.last().unwrap()).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_kind_of_stream_gets_the_same_bytes_while_others_come_and_go() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    witness.advance(&relayed).await;
    let hello = |follow| witness.backstage.hello(follow, None);
    let names = [Name::entity(5), Name::page(6, 0), Name::page(6, 1), Name::entity(9_000_000)];
    let mut openings = vec![
        vec![Request::Hello(hello(Follow::Ticks))],
        vec![Request::Hello(hello(Follow::Area(Area { x: 1, y: 1 })))],
        vec![Request::Hello(Hello { version: 1, ..hello(Follow::Citizen(8)) })],
        vec![Request::Hello(hello(Follow::Citizen(CITIZENS - 1)))],
        vec![Request::Lean, Request::Hello(hello(Follow::Citizen(7)))],
        vec![Request::Lean, Request::Hello(hello(Follow::Area(Area { x: 1, y: 1 })))],
        vec![Request::Hello(hello(Follow::Citizen(nominator_id(0))))],
        vec![Request::Name(names.into()), Request::Hello(hello(Follow::Citizen(9)))],
    ];
    let (mut all, mut packed_count) = (Vec::new(), 0);
    for round in 0..24 {
        // Some are neighbours in the trees of those who are there, and some are not.
        let citizens = [round, 21 * round, 499 - round].map(|it| hello(Follow::Citizen(it)));
        openings.extend(citizens.map(|hello| vec![Request::Hello(hello)]));
        for requests in openings.drain(..) {
            all.push(Twins::open(&witness, &relayed, &requests).await);
        }
        for twins in &mut all {
            packed_count += usize::from(matches!(twins.compare().await, Reply::Packed(_)));
        }
        all.remove(8 + round as usize % 3);
        witness.advance(&relayed).await;
    }
    assert!(packed_count > 500, "only {packed_count} were packed");
    let counters = relayed.relay.report().counters;
    assert!(
        counters.fetched_entities < 200,
        "followed entities come with their ticks: {counters:?}"
    );
    assert_eq!((counters.starts, counters.false_answers), (1, 0));

    drop(all);
    relayed.until(|it| (it.citizens, it.named) == (0, 0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_player_who_resumes_or_recalls_gets_the_same_bytes_however_long_ago_it_left() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    for tick in 1..=300 {
        witness.certify(if (20..260).contains(&tick) { Vec::new() } else { witness.bustle() });
        relayed.reaches(Tick(tick)).await;
    }
    for (citizen, after) in [(10, 299), (11, 294), (12, 270), (13, 1)] {
        let hello = witness.backstage.hello(Follow::Citizen(citizen), Some(Tick(after)));
        let mut twins = Twins::open(&witness, &relayed, &[Request::Hello(hello)]).await;
        for _ in after..300 {
            twins.compare().await;
        }
        for from in [3, 200, 290].map(Tick) {
            twins.send(Request::Recall { from, through: from + 90 }).await;
            let [at_the_witness, at_the_relay] = &mut twins.1;
            let recalled = at_the_witness.recall(from + 90).await;
            assert!(!recalled.receipts.receipts.is_empty());
            assert_eq!(at_the_relay.recall(from + 90).await, recalled);
        }
    }
    assert_eq!(relayed.tap.follower.lock().1, [""; 0], "the witness has all of these");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_learns_a_hand_over_and_passes_it_on_before_its_first_tick() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    let hello = Request::Hello(witness.backstage.hello(Follow::Citizen(3), None));
    let mut twins = Twins::open(&witness, &relayed, std::slice::from_ref(&hello)).await;
    twins.compare().await;
    let votes = votes_for_a_newcomer(&witness.backstage.stage.lock());
    witness.certify(votes);
    for _ in 0..SeatChange::NOTICE_TICKS + 2 {
        relayed.reaches(witness.newest()).await;
        witness.certify(Vec::new());
    }
    relayed.reaches(witness.newest()).await;
    assert!(get(&relayed.serving, "/v1/ticks/newest").await.1.contains("\"epoch\":1"));
    for relayed in [&relayed, &witness.relay().await] {
        let handovers = get(&relayed.serving, "/v1/handovers").await;
        assert_eq!(handovers, get(&witness.serving, "/v1/handovers").await);
    }
    let [_, stream] = &mut twins.1;
    let mut replies = Vec::new();
    for _ in 0..3 {
        replies.extend(frames(stream).await.iter().map(|frame| decode::<Reply>(frame).unwrap()));
    }
    assert!(replies.iter().any(|reply| matches!(reply, Reply::Handover(_))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_round_that_comes_before_a_citizen_is_fetched_sends_nobody_away_in_tick_0() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    let (mut session, ticks) =
        (Session::new(witness.backstage.founding.clone()), relayed.relay.feed().ticks());
    let hello = Request::Hello(witness.backstage.hello(Follow::Citizen(3), None));
    session.handle_frame(&encode(&hello), true, &*ticks, |_| Ok(()));
    assert!(matches!(session.poll(&*ticks), Next::Past(Tick(0))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_player_without_a_stream_gets_the_same_answers_about_its_fates() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    for _ in 0..30 {
        witness.advance(&relayed).await;
    }
    let mut twins = Twins::open(&witness, &relayed, &[Request::Inquire(10)]).await;
    assert!(matches!(twins.compare().await, Reply::Standing(_)));
    for tick in [2, 29].map(Tick) {
        twins
            .send(Request::Search { citizen: 10, from: tick, through: tick, every_tick: true })
            .await;
        let Reply::Found(found) = twins.compare().await else { panic!("no answer") };
        assert_eq!(found[0].receipts.receipts.len(), usize::from((10 + tick.0 - 1) % 3 == 0));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_skip_whose_citizen_comes_too_late_skips_again_and_is_not_sent_bare() {
    let mut witness = Witness::start(Limits::default());
    let relayed = witness.relay().await;
    for _ in 0..20 {
        witness.advance(&relayed).await;
    }
    let (mut session, feed) =
        (Session::new(witness.backstage.founding.clone()), relayed.relay.feed());
    let hello = witness.backstage.hello(Follow::Citizen(3), Some(Tick(1)));
    let hello = Request::Hello(Hello { skip_from: Tick(0), ..hello });
    session.handle_frame(&encode(&hello), true, &*feed.ticks(), |_| Ok(()));
    assert!(matches!(session.poll(&*feed.ticks()), Next::Past(Tick(20))));
    for _ in 0..8 {
        witness.advance(&relayed).await;
    }
    let past = witness.backstage.stage.lock().past(Tick(20));
    assert_eq!(session.handle_past(Tick(20), past.as_ref(), &*feed.ticks(), 0), None);
    assert!(matches!(session.poll(&*feed.ticks()), Next::Past(Tick(28))));
}

fn votes_for_a_newcomer(stage: &Stage) -> Vec<Action> {
    let key = WitnessKey::from_seed(&[9; 32]);
    let card = key.card("newcomer");
    let nomination = Nomination { epoch: Epoch(1), seat: 3, card: card.hash(), ..Nomination::NONE };
    let sign = |key: &WitnessKey, id, verb: Vec<u8>| {
        Action::sign(&stage.founding, key.ed25519(), id, 1, stage.newest() + 9, verb.into())
    };
    let votes = (0..3)
        .zip(&stage.committee.keys)
        .map(|(seat, key)| sign(key, nominator_id(seat), nomination.verb()));
    votes.chain([sign(&key, HANDOVER_ID, Acceptance::new(&nomination, &card).verb())]).collect()
}
