use super::*;
use crate::{Lease, proof};
use commonware_runtime::{
    Clock, Runner, Spawner, Supervisor,
    deterministic::{self, Context},
};
use futures::FutureExt;
use hollowmere_history::Archive;
use hollowmere_protocol::{Header, Inputs, Receipts, WitnessId, encode};
use hollowmere_state::catch_up::Answer;
use hollowmere_testing::TestCommittee;
use std::future::pending;

async fn history_of(
    context: &Context,
    committee: &TestCommittee,
    name: &str,
    ticks: impl IntoIterator<Item = u64>,
) -> History {
    let config = hollowmere_history::Config::new(committee.founding.clone(), Archive::memory());
    let config = hollowmere_history::Config { partition: name.into(), ..config };
    let history = History::open(context.child("history"), config).await.unwrap();
    for tick in ticks.into_iter().map(Tick) {
        let (inputs, receipts) = (Inputs::default(), Receipts::new([]));
        let first = committee.founding.first_header();
        let header = Header { tick, inputs: inputs.root(), receipts: receipts.root(), ..first };
        let record = TickRecord::new(committee.certificate(header, 0..3), inputs, &receipts);
        history.append(record.into()).await.unwrap();
    }
    history
}

#[derive(Clone, Copy)]
enum Peer {
    Lacks,
    Holds,
    Absent,
}

/// After how many seconds tick 1 is given up, if so many of these peers say that they have saved it.
fn given_up_after(peers: [Peer; 3], saved_count: u16) -> Option<u64> {
    deterministic::Runner::default().start(|context| async move {
        let committee = TestCommittee::of(4);
        let lacking = history_of(&context, &committee, "lacking", [2]).await;
        let holding = history_of(&context, &committee, "holding", [1, 2]).await;
        let peers = Peers::new(0..3, move |peer, _, request| {
            let (lacking, holding) = (lacking.clone(), holding.clone());
            async move {
                match peers[usize::from(peer)] {
                    Peer::Lacks => Some(lacking.answer(request).await),
                    Peer::Holds => Some(holding.answer(request).await),
                    Peer::Absent => pending().await,
                }
            }
        });
        let (passable, (out, mut events)) =
            (watch::Sender::new(Tick(0)), mpsc::unbounded_channel());
        let (asked, passable) = ((committee.founding.clone(), peers.clone()), passable.subscribe());
        context.child("holes").spawn(|context| destroyed(context, asked, passable, out));
        for second in 0..200 {
            for peer in 0..saved_count {
                peers.table().handle_report(peer, Tick(2), time::instant(&context));
            }
            context.sleep(Duration::from_secs(1)).await;
            if events.try_recv().is_ok() {
                return Some(second);
            }
        }
        None
    })
}

#[test]
fn a_record_is_given_up_only_if_an_honest_peer_has_saved_its_tick_and_a_quorum_lacks_it() {
    use Peer::*;
    assert!(matches!(given_up_after([Lacks; 3], 2), Some(4..=6)));
    assert!(matches!(given_up_after([Lacks, Lacks, Absent], 2), Some(60..=80)));
    // The one may be a cheat that hides the only certificate.
    assert_eq!(given_up_after([Lacks; 3], 1), None);
    assert_eq!(given_up_after([Lacks, Absent, Absent], 3), None);
    assert_eq!(given_up_after([Lacks, Holds, Absent], 3), None);
}

#[test]
fn the_wait_for_a_holder_begins_anew_when_it_reports_again_and_asks_for_no_records() {
    assert_a_holder_is_awaited(100);
    // Its first answer begins the wait anew too, but may come long after its reports.
    assert_a_holder_is_awaited(150);
}

/// Peer 1 is a cheat. Peer 2 holds tick 1, and is down from its first reports until 100 s.
fn assert_a_holder_is_awaited(answers_from_s: u64) {
    deterministic::Runner::default().start(|context| async move {
        let committee = TestCommittee::of(4);
        let lacking = history_of(&context, &committee, "lacking", [2]).await;
        let holding = history_of(&context, &committee, "holding", [1, 2]).await;
        let (clock, back_at) = (
            Arc::new(context.child("clock")),
            context.current() + Duration::from_secs(answers_from_s),
        );
        let (sizes, mut answered) = mpsc::unbounded_channel();
        let peers = Peers::new(0..3, move |peer, _, request| {
            let (history, sizes) =
                (if peer == 2 { &holding } else { &lacking }.clone(), sizes.clone());
            let is_down = peer == 2 && clock.current() < back_at;
            async move {
                let answer = if is_down { pending().await } else { history.answer(request).await };
                let _ = sizes.send(answer.len());
                Some(answer)
            }
        });
        let (passable, (out, mut events)) =
            (watch::Sender::new(Tick(0)), mpsc::unbounded_channel());
        let (asked, passable) = ((committee.founding.clone(), peers.clone()), passable.subscribe());
        context.child("holes").spawn(|context| destroyed(context, asked, passable, out));
        for second in 0..155 {
            for peer in if (5..100).contains(&second) { 1..2 } else { 1..3 } {
                peers.table().handle_report(peer, Tick(2), time::instant(&context));
            }
            context.sleep(Duration::from_secs(1)).await;
            assert!(events.try_recv().is_err(), "given up after {second} s");
        }
        // At the peak a record from every peer, every few seconds, would leave the copy no room.
        let largest = std::iter::from_fn(|| answered.try_recv().ok()).max().unwrap();
        assert!(largest < 32, "an answer of {largest} bytes");
    });
}

/// Peer 2 may have the only batches of tick 1, and is back after 200 s.
#[test]
fn batches_count_as_lost_only_once_every_peer_has_had_time_to_give_them() {
    deterministic::Runner::default().start(|context| async move {
        let committee = TestCommittee::of(4);
        let lacking = history_of(&context, &committee, "lacking", [2]).await;
        let (clock, back_at) =
            (Arc::new(context.child("clock")), context.current() + Duration::from_secs(200));
        let peers = Peers::new(0..3, move |peer, _, request| {
            let (history, is_down) = (lacking.clone(), peer == 2 && clock.current() < back_at);
            async move { Some(if is_down { pending().await } else { history.answer(request).await }) }
        });
        let (passable, (out, mut events)) =
            (watch::Sender::new(Tick(0)), mpsc::unbounded_channel());
        let (asked, passable) = ((committee.founding.clone(), peers.clone()), passable.subscribe());
        context.child("holes").spawn(|context| destroyed(context, asked, passable, out));
        for second in 0..240 {
            (0..2).for_each(|it| peers.table().handle_report(it, Tick(2), time::instant(&context)));
            context.sleep(Duration::from_secs(1)).await;
            if let Ok(Event::Destroyed { has_asked_all: true, .. }) = events.try_recv() {
                return assert!(second >= 208, "after {second} s");
            }
        }
        panic!("the halt stays");
    });
}

/// Peers 0 and 1 report the tick and lack it throughout. Peer 2 holds it, and is back after 55 s.
#[test]
fn a_holder_that_comes_back_late_gets_the_whole_wait() {
    deterministic::Runner::default().start(|context| async move {
        let committee = TestCommittee::of(4);
        let lacking = history_of(&context, &committee, "lacking", [2]).await;
        let holding = history_of(&context, &committee, "holding", [1, 2]).await;
        let (clock, back_at) =
            (Arc::new(context.child("clock")), context.current() + Duration::from_secs(55));
        let peers = Peers::new(0..3, move |peer, _, request| {
            let history = if peer == 2 { &holding } else { &lacking }.clone();
            let is_down = peer == 2 && clock.current() < back_at;
            async move { Some(if is_down { pending().await } else { history.answer(request).await }) }
        });
        let (passable, (out, mut events)) =
            (watch::Sender::new(Tick(0)), mpsc::unbounded_channel());
        let (asked, passable) = ((committee.founding.clone(), peers.clone()), passable.subscribe());
        context.child("holes").spawn(|context| destroyed(context, asked, passable, out));
        for second in 0..115 {
            (0..2).for_each(|it| peers.table().handle_report(it, Tick(2), time::instant(&context)));
            context.sleep(Duration::from_secs(1)).await;
            assert!(events.try_recv().is_err(), "given up after {second} s");
        }
    });
}

/// After how many seconds a witness with a state of tick 9 gives up tick 5, which no peer has.
/// Each peer offers these states, or is absent.
fn stranded_for(offers: [Option<&'static [u64]>; 3], served: Option<Tick>) -> Option<u64> {
    deterministic::Runner::default().start(|context| async move {
        let committee = TestCommittee::of(4);
        let history = history_of(&context, &committee, "lacking", 1..=4).await;
        let peers = Peers::new(0..3, move |peer, topic, request| {
            let history = history.clone();
            async move {
                let Some(offer) = offers[usize::from(peer)] else { return pending().await };
                let offer = Answer::Ticks(offer.iter().copied().map(Tick).collect());
                let is_offer = matches!(topic, Topic::Snapshot);
                Some(if is_offer { encode(&offer).into() } else { history.answer(request).await })
            }
        });
        let (passable, (out, mut events)) =
            (watch::Sender::new(Tick(4)), mpsc::unbounded_channel());
        let (asked, ticks) =
            ((committee.founding, peers), (Tick(0)..=Tick(9), passable.subscribe()));
        context.child("holes").spawn(move |it| stranded(it, asked, ticks, move || served, out));
        for second in 0..200 {
            context.sleep(Duration::from_secs(1)).await;
            if events.try_recv().is_ok() {
                return Some(second);
            }
        }
        None
    })
}

#[test]
fn a_state_beyond_a_destroyed_record_is_gone_on_from_only_if_no_older_one_is_to_be_had() {
    let [beyond, older, none]: [Option<&[u64]>; 3] = [Some(&[7]), Some(&[7, 4]), Some(&[])];
    assert!(matches!(stranded_for([beyond, none, none], None), Some(4..=6)));
    assert!(matches!(stranded_for([beyond, beyond, None], None), Some(60..=80)));
    assert!(matches!(stranded_for([beyond, beyond, older], None), Some(60..=80)));
    assert_eq!(stranded_for([beyond, beyond, older], Some(Tick(4))), None);
    // The one may be a cheat, and the absent one may have the tick's batches.
    assert_eq!(stranded_for([beyond, none, None], None), None);
    assert_eq!(stranded_for([beyond, older, older], None), None);
    assert_eq!(stranded_for([none; 3], None), None);
}

/// Every peer in turn is the one that has this node's own tick 2, and answers long before the others.
#[test]
fn a_peer_on_a_nodes_own_branch_does_not_hide_a_fork_from_it() {
    let is_found = |own_peers: RangeInclusive<WitnessId>, is_follower| {
        deterministic::Runner::default().start(|context| async move {
            let committee = TestCommittee::of(4);
            let own = history_of(&context, &committee, "own", [1]).await;
            let ahead = history_of(&context, &committee, "ahead", [1]).await;
            let other = history_of(&context, &committee, "other", [1, 2]).await;
            let base = own.inputs(Tick(1)).await.unwrap().certified.header;
            let header = Header { tick: Tick(2), previous: base.state_hash(), ..base };
            let certificate = committee.certificate(header, 0..3);
            let record = TickRecord::new(certificate, Inputs::default(), &Receipts::new([]));
            ahead.append(record.into()).await.unwrap();
            let clock = Arc::new(context.child("clock"));
            let peers = Peers::new(0..4, move |peer, _, request| {
                let (history, delay_ms) = if own_peers.contains(&peer) {
                    (ahead.clone(), 0)
                } else {
                    (other.clone(), 1500)
                };
                let clock = clock.clone();
                async move {
                    clock.sleep(Duration::from_millis(delay_ms)).await;
                    Some(history.answer(request).await)
                }
            });
            let found = fork(committee.founding, (own, peers), None, is_follower).await;
            found.is_some()
        })
    };
    assert!(!(0..4).all(|peer| is_found(peer..=peer, false)), "the first answer is enough");
    assert!((0..4).all(|peer| is_found(peer..=peer, true)));
    // A cheat that has signed the other branch can show this one.
    assert!((0..3).all(|peer| is_found(peer..=peer + 1, true)), "a cheat hides the fork");
    assert!(!is_found(0..=3, true));
}

/// How long after an outage the copy has the next record, while peers serve the same snapshot.
fn copy_resumes_after(outage: Duration) -> Duration {
    deterministic::Runner::default().start(|context| async move {
        let committee = TestCommittee::of(4);
        let source = history_of(&context, &committee, "source", 1..=40).await;
        let history = history_of(&context, &committee, "own", []).await;
        let clock = Arc::new(context.child("clock"));
        // Only the first requests are answered before it. What is sent during it is lost.
        let cut_at = context.current() + Duration::from_millis(50);
        let healed_at = cut_at + outage;
        let is_cut = move |now| (cut_at..healed_at).contains(&now);
        let peers = Peers::new(0..3, move |_, _, request| {
            let (source, clock) = (source.clone(), clock.clone());
            async move {
                if is_cut(clock.current()) {
                    return pending().await;
                }
                clock.sleep(Duration::from_millis(100)).await;
                Some(source.answer(request).await)
            }
        });
        let (passable, certified) = (watch::Sender::new(Tick(0)), watch::Sender::new(Tick(40)));
        let tips = (passable.subscribe(), certified.subscribe());
        let sources = (history.clone(), peers.clone());
        (0..3).for_each(|it| peers.table().handle_report(it, Tick(40), time::instant(&context)));
        context.child("copy").spawn(|context| copy(context, sources, tips, || Some(Tick(40))));
        while history.held_through(Tick(0)) < Tick(40) {
            for peer in (0..3).filter(|_| !is_cut(context.current())) {
                peers.table().handle_report(peer, Tick(40), time::instant(&context));
            }
            passable.send_replace(history.held_through(Tick(0)));
            context.sleep(POLL_INTERVAL).await;
        }
        context.current().duration_since(healed_at).expect("the outage held up the copy")
    })
}

#[test]
fn an_outage_in_mid_download_holds_up_the_copy_for_no_more_than_its_backoff() {
    let waits = Vec::from_iter((1..45).map(|it| copy_resumes_after(Duration::from_secs(it))));
    assert!(waits.iter().all(|wait| wait.as_millis() <= 4_000), "{waits:.1?}");
}

/// A witness passes each tick that is 128 behind the newest, so its first requests are soon for ticks that it needs no more.
#[test]
fn a_copy_whose_first_record_is_slow_to_come_draws_level_with_a_moving_world() {
    deterministic::Runner::default().start(|context| async move {
        let committee = TestCommittee::of(4);
        let source = history_of(&context, &committee, "source", 1..=400).await;
        let history = history_of(&context, &committee, "own", []).await;
        let clock = Arc::new(context.child("clock"));
        let peers = Peers::new(0..3, move |_, _, request| {
            let (source, wait) = (source.clone(), clock.sleep(Duration::from_secs(5)));
            wait.then(move |()| async move { Some(source.answer(request).await) })
        });
        let (passable, certified) = (watch::Sender::new(Tick(10)), watch::Sender::new(Tick(138)));
        let tips = (passable.subscribe(), certified.subscribe());
        let sources = (history.clone(), peers.clone());
        context.child("copy").spawn(|context| copy(context, sources, tips, || None));
        for newest in (138..250).map(Tick) {
            (0..3).for_each(|it| peers.table().handle_report(it, newest, time::instant(&context)));
            certified.send_replace(newest);
            passable.send_replace(history.held_through(newest - 128));
            context.sleep(Duration::from_millis(600)).await;
        }
        assert!(*passable.borrow() >= Tick(249), "it has got to {}", *passable.borrow());
    });
}

/// The cheat answers first, with a genuine proof whose path is as long as a follower will take.
#[test]
fn a_source_that_pads_its_proofs_denies_no_lease_further_down_a_chain() {
    deterministic::Runner::default().start(|context| async move {
        let (committee, clock) = (Arc::new(TestCommittee::of(4)), context.child("clock"));
        let founding = committee.founding.clone();
        let peers = Peers::new(0..2, move |source, _, request| {
            let (padding, takes_ms) = [(proof::PATH_MAX, 5), (1, 100)][usize::from(source)];
            let answer = proof::tests::padded(&committee, decode(&request).unwrap(), padding);
            let wait = clock.sleep(Duration::from_millis(takes_ms));
            wait.map(move |()| Some(encode(&answer).into()))
        });
        let (rounds, (out, mut events)) = (Arc::new(Rounds::default()), mpsc::unbounded_channel());
        let asking =
            proofs(context.child("proofs"), (founding.clone(), peers), rounds.clone(), out);
        let relaying = async {
            while let Some(Event::Proven(proven)) = events.recv().await {
                rounds.handle_proof(proven.challenge, proven.proof);
            }
        };
        let (challenge, asked_at) = (Hash([1; 32]), time::now(&context));
        let proof = select! {
            proof = rounds.prove(challenge) => proof.unwrap(),
            _ = futures::future::join(asking, relaying) => unreachable!(),
        };
        assert!(proof.check(&founding, challenge, asked_at).is_some(), "its follower refuses this");
    });
}

/// No round begins while a node waits for its disk, and its followers go on asking.
#[test]
fn challenges_that_piled_up_before_a_start_hold_up_no_later_one() {
    deterministic::Runner::default().start(|context| async move {
        let (founding, waiting) = (TestCommittee::of(4).founding, Arc::new(Rounds::default()));
        let ask = || waiting.prove(Hash::EMPTY).now_or_never();
        while ask().is_none() {}
        let mut due = pin!(rounds(context.child("rounds"), &founding, waiting.clone(), None));
        ask();
        select! {
            _ = due.next() => {},
            () = context.sleep(Lease::LENGTH) => panic!("no round begins"),
        }
        assert!(ask().is_none(), "the next one waits for its proof");
    });
}
