//! Heavy ticks come in pieces from many peers.

use super::fetch::{Peer, network, race};
use super::*;
use hollowmere_history::{CertifiedInputs, Fetch, certificate_of};
use hollowmere_host::time::instant;
use hollowmere_network::{Offence, Topic};
use hollowmere_protocol::encode;
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// At 75,000 and at 200,000 actions a second.
const TARGET_ACTIONS: u32 = 45_000;
const RECORD_ACTIONS: u32 = 120_000;

fn a_third(of: Peer) -> Vec<Peer> {
    (0..63).map(|id| if id % 3 == 0 { of } else { Peer::Paced }).collect()
}

/// The links are what the live lanes and votes leave of 500 Mbit/s and of 1 Gbit/s.
#[test]
fn the_heaviest_loads_come_faster_than_the_world_makes_them_whatever_a_third_does() {
    for (ticks, actions, mbit_s) in [(60, TARGET_ACTIONS, 420), (40, RECORD_ACTIONS, 830)] {
        let chain = Chain::new(ticks, |_| actions);
        for (third, pace) in [(Peer::Paced, 3.0), (Peer::Swaps, 2.0), (Peer::Withholds, 1.5)] {
            let (speed, cost) = race(&chain, a_third(third), mbit_s);
            assert!(speed > pace && cost < 1.0);
        }
    }
}

/// The pace at which a witness gets 30 ticks of the record's load that are `age` ticks old, and how many
/// peers it asks for the pieces of each. Each of those must unpack the whole tick.
fn old_race(heavy: &Chain, age: u64, kinds: Vec<Peer>) -> (f64, f64) {
    const TICKS: u64 = 30;
    deterministic::Runner::timed(Duration::from_secs(900)).start(|context| async move {
        let founding = heavy.committee.founding.clone();
        let config =
            Config { pack_file_bytes: u64::MAX, ..Config::new(founding, Archive::memory()) };
        let history = History::open(context.child("history"), config).await.unwrap();
        heavy.append(&history, 1..=TICKS + age).await;
        let (peers, asked) =
            (network(&context, &history, kinds, 830).0, Arc::new(Mutex::default()));
        let noted: Arc<Mutex<BTreeSet<_>>> = asked.clone();
        let peers = Peers::new(0..63, move |peer, topic, request: Bytes| {
            noted.lock().extend((request[13] == 3).then(|| (request.slice(..8), peer)));
            peers.ask(peer, topic, request)
        });
        let start = instant(&context);
        (0..63).for_each(|peer| peers.table().handle_report(peer, Tick(TICKS + age), start));
        let mut fetch: Fetch<CertifiedInputs> = history.fetch(&peers, Tick(1));
        for tick in 1..=TICKS {
            assert_eq!(fetch.next().await.certified.tick(), Tick(tick));
        }
        let pace = 0.6 * TICKS as f64 / (instant(&context) - start).as_secs_f64();
        let unpacked = asked.lock().len() as f64 / TICKS as f64;
        println!("{age} ticks old: {pace:.2} times the world's pace, {unpacked:.1} peers a tick");
        (pace, unpacked)
    })
}

#[test]
fn the_heaviest_ticks_gain_on_the_world_and_come_from_few_peers_each_once_they_have_left_the_logs()
{
    let chain = Chain::new(160, |tick| if tick <= 30 { RECORD_ACTIONS } else { 0 });
    let races = [(30, Peer::Paced, 3.0), (130, Peer::Paced, 3.0), (130, Peer::Withholds, 1.5)];
    let results = races.map(|(age, third, least)| (old_race(&chain, age, a_third(third)), least));
    assert!(results.iter().all(|&((pace, peers), least)| pace > least && peers < 16.0));
}

#[test]
fn a_follower_on_lossy_connections_gains_on_the_target_with_four_sources() {
    assert!(race(&Chain::new(40, |_| TARGET_ACTIONS), vec![Peer::Lossy; 4], 1_000).0 > 1.0);
}

/// Known issue: see `journal/bugs/catchup-far-followers.md`.
#[test]
#[should_panic(expected = "the tick is late at the follower")]
fn a_follower_on_lossy_connections_has_a_tick_within_two_seconds_of_its_boundary() {
    const CERTIFIED_AFTER: Duration = Duration::from_millis(400);
    let chain = Chain::new(1, |_| TARGET_ACTIONS);
    simulate(|context| async move {
        let history = chain.open(&context, "a", &Archive::memory()).await;
        let (peers, _) = network(&context, &history, vec![Peer::Lossy; 4], 1_000);
        let mut fetch: Fetch<CertifiedInputs> = history.fetch(&peers, Tick(1));
        seconds(&context, 1).await;
        chain.append(&history, 1..=1).await;
        let certified_at = instant(&context);
        assert!(*fetch.next().await.inputs == chain.at(1).inputs);
        let age = CERTIFIED_AFTER + (instant(&context) - certified_at);
        assert!(age <= Duration::from_secs(2), "the tick is late at the follower: {age:?}");
    });
}

#[test]
fn only_those_who_gave_a_false_piece_or_false_outcomes_are_blamed() {
    let chain = Chain::new(40, |_| 9_000);
    for cheat in [Peer::Swaps, Peer::Misreports] {
        let chain = &chain;
        simulate(|context| async move {
            let history = chain.open(&context, "a", &Archive::memory()).await;
            chain.append(&history, 1..=40).await;
            let (peers, _) =
                network(&context, &history, vec![Peer::Honest, cheat, Peer::Honest], 1_000);
            (0..3).for_each(|peer| peers.table().handle_tip(peer, Tick(40), instant(&context)));
            let mut fetch: Fetch = history.fetch(&peers, Tick(1));
            for tick in 1..=40 {
                assert!(fetch.next().await == chain.at(tick));
            }
            let is_blamed =
                |peer| peers.table().is_penalized(peer, Offence::FalsePiece, instant(&context));
            assert_eq!([0, 1, 2].map(is_blamed), [false, true, false]);
        });
    }
}

#[test]
fn a_reader_waits_for_a_slow_tick_while_its_pieces_come_and_not_for_a_withheld_one() {
    let chain = &Chain::new(1, |_| TARGET_ACTIONS);
    for (peer, is_expected) in [(Peer::Honest, true), (Peer::Withholds, false)] {
        simulate(|context| async move {
            let history = chain.open(&context, "a", &Archive::memory()).await;
            chain.append(&history, 1..=1).await;
            let (peers, _) = network(&context, &history, vec![peer], 2);
            let (began, patience) = (instant(&context), Duration::from_secs(8));
            let mut fetch: Fetch = history.fetch(&peers, Tick(1));
            assert_eq!(fetch.next_unless_stalled(patience).await.is_some(), is_expected);
            assert!(instant(&context) - began >= patience);
        });
    }
}

#[test]
fn the_one_holder_of_a_few_pieces_is_found_among_a_third_that_withholds_them() {
    let chain = Chain::new(1, |_| 5_000);
    for holder in [0, 7, 21] {
        let chain = &chain;
        simulate(|context| async move {
            let history = chain.open(&context, "a", &Archive::memory()).await;
            chain.append(&history, 1..=1).await;
            let mut kinds = [vec![Peer::Withholds; 22], vec![Peer::Dead; 41]].concat();
            kinds[holder] = Peer::Honest;
            let (peers, _) = network(&context, &history, kinds, 1_000);
            let report = async {
                for _ in 0..4 {
                    (0..22)
                        .for_each(|it| peers.table().handle_report(it, Tick(1), instant(&context)));
                    seconds(&context, 1).await;
                }
            };
            let mut fetch: Fetch = history.fetch(&peers, Tick(1));
            commonware_macros::select! {
                () = report => panic!("the holder was not found in 4 s"),
                record = fetch.next() => assert!(record == chain.at(1)),
            }
        });
    }
}

#[test]
fn a_fetch_that_nobody_reads_stops_and_a_certificate_comes_without_its_record() {
    let chain = Chain::new(30, |_| RECORD_ACTIONS);
    simulate(|context| async move {
        let history = chain.open(&context, "a", &Archive::memory()).await;
        chain.append(&history, 1..=30).await;
        let (peers, carried) = network(&context, &history, vec![Peer::Honest; 7], 1_000);
        assert!(certificate_of(&chain.committee.founding, &peers, 0, Tick(3)).await.is_some());
        assert!(carried.load(Relaxed) < 1_000);
        let _fetch: Fetch<CertifiedInputs> = history.fetch(&peers, Tick(1));
        seconds(&context, 30).await;
        assert!((100 << 20..200 << 20).contains(&carried.load(Relaxed)), "{carried:?}");
    });
}

#[test]
fn a_guess_takes_one_round_trip_once_the_size_of_ticks_is_known_and_soon_shuns_a_silent_source() {
    let chain = Chain::new(1, |_| TARGET_ACTIONS);
    simulate(|context| async move {
        let history = chain.open(&context, "both", &Archive::memory()).await;
        let (source, inputs) = (history.clone(), Arc::new(chain.at(1).inputs.clone()));
        let tasks = hollowmere_host::Tasks::new(context.child("path"));
        let peers = Peers::new(0..4, move |peer, _, request| {
            let (source, inputs) = (source.clone(), inputs.clone());
            let round_trip =
                tasks.sleep(Duration::from_millis(if peer == 3 { 60_000 } else { 200 }));
            async move {
                round_trip.await;
                source.answer_ahead(&request, Some(inputs)).await
            }
        });
        let (guesser, mut took_ms) = (history.guesser(&peers), Vec::new());
        for _ in 0..4 {
            let began_at = instant(&context);
            let guess = guesser.ask(0, Tick(1), 10 << 20).await.unwrap().concat();
            assert!(guess == encode(&chain.at(1).inputs));
            took_ms.push((instant(&context) - began_at).as_millis());
        }
        assert!(took_ms[2..].iter().all(|&ms| ms < 300), "{took_ms:?}");
    });
}

#[test]
fn a_guess_that_comes_true_is_not_fetched_again_and_a_false_one_gets_nobody_blamed() {
    let (chain, other) = (Chain::new(1, |_| TARGET_ACTIONS), Chain::new(1, |_| TARGET_ACTIONS + 1));
    for is_true in [true, false] {
        let (chain, guessed) = (chain.clone(), if is_true { chain.at(1) } else { other.at(1) });
        simulate(|context| async move {
            let source = chain.open(&context, "source", &Archive::memory()).await;
            let follower = chain.open(&context, "follower", &Archive::memory()).await;
            let executed = [guessed.clone(), chain.at(1)].map(|it| Arc::new(it.inputs.clone()));
            let carried = Arc::new(AtomicUsize::new(0));
            let (served, counter) = (source.clone(), carried.clone());
            let peers = Peers::new(0..3, move |peer, topic, request| {
                let (source, counter) = (served.clone(), counter.clone());
                let inputs = executed[usize::from(peer > 0)].clone();
                async move {
                    let answer = match topic {
                        Topic::Inputs => source.answer_ahead(&request, Some(inputs)).await?,
                        _ => source.answer(request).await,
                    };
                    counter.fetch_add(answer.len(), Relaxed);
                    Some(answer)
                }
            });
            let guesser = follower.guesser(&peers);
            assert!(guesser.ask(0, Tick(1), 1 << 20).await.is_none(), "it is over the cap");
            let guess = guesser.ask(0, Tick(1), 10 << 20).await.unwrap().concat();
            assert!(guess == encode(&guessed.inputs));

            chain.append(&source, 1..=1).await;
            let fetched: CertifiedInputs = follower.fetch(&peers, Tick(1)).next().await;
            assert!(*fetched.inputs == chain.at(1).inputs);
            assert_eq!(carried.load(Relaxed) < guess.len(), is_true, "{carried:?}");
            let is_blamed =
                |peer| peers.table().is_penalized(peer, Offence::FalsePiece, instant(&context));
            assert_eq!([0, 1, 2].map(is_blamed), [false; 3]);
        });
    }
}

#[test]
fn a_guess_whose_pieces_nobody_has_costs_few_requests_and_no_bytes() {
    let chain = Chain::new(2, |_| TARGET_ACTIONS);
    simulate(|context| async move {
        let source = chain.open(&context, "source", &Archive::memory()).await;
        let follower = chain.open(&context, "follower", &Archive::memory()).await;
        let [real, made_up] = [1, 2].map(|tick| Arc::new(chain.at(tick).inputs.clone()));
        let answer_sizes = Arc::new(std::sync::Mutex::new(Vec::new()));
        let sizes = answer_sizes.clone();
        let peers = Peers::new(0..3, move |_, _, request: Bytes| {
            let (source, sizes, is_piece) = (source.clone(), sizes.clone(), request[13] == 3);
            let inputs = if is_piece { real.clone() } else { made_up.clone() };
            async move {
                let answer = source.answer_ahead(&request, Some(inputs)).await.unwrap_or_default();
                sizes.lock().unwrap().extend(is_piece.then_some(answer.len()));
                Some(answer)
            }
        });
        let guesser = follower.guesser(&peers);
        assert!(guesser.ask(0, Tick(1), 10 << 20).await.is_none());
        seconds(&context, 10).await;
        let sizes = answer_sizes.lock().unwrap();
        // It names 21 pieces.
        assert!((21..=63).contains(&sizes.len()), "{} requests", sizes.len());
        assert_eq!(sizes.iter().sum::<usize>(), 0);
    });
}

/// About one bit of each tick has rotted in one of three honest archives.
#[test]
fn an_honest_holder_of_a_rotten_copy_is_not_blamed() {
    let chain = Chain::new(20, |_| 9_000);
    simulate(|context| async move {
        let mut holders = Vec::new();
        for name in ["rotten", "b", "c"] {
            let archive = Archive::memory();
            let mut writer = archive.write(&chain.committee.founding);
            for tick in 1..=20 {
                writer.push(&chain.at(tick)).await.unwrap();
            }
            writer.finish().await.unwrap();
            for path in super::archive::segments(&archive).await {
                let store = archive.store();
                let mut bytes = store.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
                for byte in bytes.iter_mut().skip(300_000).step_by(1_100_000) {
                    *byte ^= u8::from(name == "rotten");
                }
                store.put(&path, bytes.into()).await.unwrap();
            }
            let history = chain.open(&context, name, &archive).await;
            chain.append(&history, 20..=20).await;
            holders.push(history);
        }
        let peers = peers_of(&holders);
        (0..3).for_each(|peer| peers.table().handle_tip(peer, Tick(20), instant(&context)));
        let mut fetch: Fetch = holders[1].fetch(&peers, Tick(1));
        for tick in 1..=20 {
            assert!(fetch.next().await == chain.at(tick));
        }
        let is_blamed = peers.table().is_penalized(0, Offence::FalsePiece, instant(&context));
        assert!(!is_blamed, "an honest holder is blamed");
    });
}
