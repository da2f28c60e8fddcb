use super::*;
use commonware_runtime::Spawner;
use hollowmere_history::{CertifiedInputs, Checked, Fetch};
use hollowmere_host::Tasks;
use hollowmere_protocol::{FoundingRecord, OUTCOME_BYTES_MAX, decode, encode};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::SystemTime;

const HOP: Duration = Duration::from_millis(100);
const TICK: Duration = Duration::from_millis(600);
const PEAK_ACTIONS: u32 = 18_000;

#[derive(Clone, Copy)]
pub(super) enum Peer {
    Honest,
    /// Honest, but over a new TCP connection, and at the pace that one of 64 witnesses grants.
    Cold,
    /// Honest, over a link that is up, and at the pace that one of 64 witnesses grants to each request.
    Paced,
    /// Honest, and each answer has a TCP connection that loses 0.3% of its packets, with CUBIC.
    Lossy,
    /// Gives true outlines, and answers no request for a piece.
    Withholds,
    /// Gives true outlines, and well-packed pieces whose halves are swapped.
    Swaps,
    /// Changes the last outcome, and nothing else.
    Misreports,
    Dead,
    Slow,
    FlipsABit,
    CutsOff,
    /// Has nothing, and claims a great deal.
    Boasts,
    /// Gives one true tick at a time, as late as if it had waited for it, and admits to no more.
    Drips,
    /// The same, but later each time, so that the asker gets used to it.
    Drags,
    /// Answers the roll call at once and truly, but gives one tick at a time. Each takes so many
    /// times as long as the last, which uses up the asker's patience without ever running it out.
    Creeps(f64),
    /// As `Cold`, but out of reach for so many seconds at first.
    Returns(u64),
    /// Answers everything with as much rubbish as fits.
    Floods,
    /// Calls every job too large unless it is urgent. Then it gives one true tick, a little late.
    Inflates,
}

impl Peer {
    fn drips(self) -> bool {
        matches!(self, Self::Drips | Self::Drags | Self::Creeps(_) | Self::Inflates)
    }
}

struct Connection {
    window: usize,
    free_at: SystemTime,
}

impl Connection {
    const NEW: Self = Self { window: 16 << 10, free_at: SystemTime::UNIX_EPOCH };

    /// When the answer leaves. A second's worth may leave at once.
    fn grant(&mut self, bytes: usize, now: SystemTime) -> SystemTime {
        let cost = Duration::from_secs_f64(bytes.max(540_000) as f64 / 4.3e6);
        self.free_at = self.free_at.max(now) + cost;
        now + self.free_at.duration_since(now).unwrap().saturating_sub(Duration::from_secs(1))
    }

    /// When the last byte leaves. The window doubles with each round trip that fills it.
    fn send(&mut self, bytes: usize, now: SystemTime) -> SystemTime {
        let mut sent_at = now.max(self.free_at);
        while self.window < bytes {
            (self.window, sent_at) = (2 * self.window, sent_at + 2 * HOP);
        }
        self.free_at = sent_at + Duration::from_secs_f64(bytes as f64 / 4.3e6);
        sent_at
    }
}

/// Peers a hop away, whose answers share the asker's link. Also counts the bytes on that link.
pub(super) fn network(
    context: &Context,
    history: &History,
    kinds: Vec<Peer>,
    mbit_s: u64,
) -> (Peers, Arc<AtomicUsize>) {
    let (context, history) = (Arc::new(context.child("network")), history.clone());
    let link_free_at = Arc::new(Mutex::new(SystemTime::UNIX_EPOCH));
    let carried = Arc::new(AtomicUsize::new(0));
    let (counter, start) = (carried.clone(), context.current());
    let connections = Arc::new(Vec::from_iter(kinds.iter().map(|_| Mutex::new(Connection::NEW))));
    let (asked, crept) = (Mutex::new(Vec::new()), Arc::new(AtomicUsize::new(0)));
    let peers = Peers::new(0..kinds.len() as u16, move |peer, _, request| {
        let mut asked = asked.lock().unwrap();
        if !asked.contains(&peer) {
            asked.push(peer);
        }
        // Such cheats do harm only if they are asked before the honest, so they always are. Those who
        // creep get only the first place, and ids in a row: with all 21 they cost a minute or two.
        let kind = kinds[match kinds[0] {
            Peer::Creeps(_) => (kinds.len() + peer as usize - asked[0] as usize) % kinds.len(),
            cheat if cheat.drips() => asked.iter().position(|&it| it == peer).unwrap(),
            _ => peer.into(),
        }];
        let (context, history) = (context.clone(), history.clone());
        let (link_free_at, carried, connections, crept) =
            (link_free_at.clone(), carried.clone(), connections.clone(), crept.clone());
        // A task of its own: the answer takes up the link even if the asker has given up.
        let answer = context.child("peer").spawn(move |context| async move {
            context.sleep(HOP).await;
            let age = context.current().duration_since(start).unwrap();
            let mut request = request.to_vec();
            let is_roll_call = request.starts_with(&Tick::MAX.0.to_le_bytes());
            let is_urgent = request[12] == 1;
            if kind.drips() {
                request[8..10].copy_from_slice(&1u16.to_le_bytes());
            }
            let (is_piece, has_outcomes) = (request[13] == 3, request[13] == 2 && !is_roll_call);
            let mut answer = history.answer(request.into()).await.to_vec();
            let middle = answer.len() / 2;
            match kind {
                Peer::Withholds if is_piece => return None,
                Peer::Swaps if is_piece => {
                    let (newest, count, mut records): (Tick, u16, Vec<Vec<u8>>) =
                        hollowmere_protocol::decode(&answer).unwrap();
                    for packed in &mut records {
                        let mut piece = zstd::bulk::decompress(packed, 256 << 10).unwrap();
                        piece.rotate_left(128 << 10);
                        *packed = zstd::bulk::compress(&piece, 1).unwrap();
                    }
                    answer = encode(&(newest, count, records));
                }
                Peer::Misreports if has_outcomes => *answer.last_mut().unwrap() ^= 1,
                Peer::Honest | Peer::Withholds | Peer::Swaps | Peer::Misreports => {}
                Peer::Paced => {
                    let connection = &connections[usize::from(peer)];
                    let sent_at = connection.lock().unwrap().grant(answer.len(), context.current());
                    context.sleep_until(sent_at).await;
                }
                Peer::Lossy => {
                    context.sleep(Duration::from_secs_f64(answer.len() as f64 / 160e3)).await
                }
                Peer::Returns(after_s) if age.as_secs() < after_s => return Some(None),
                Peer::Cold | Peer::Returns(_) => {
                    let connection = &connections[usize::from(peer)];
                    let sent_at = connection.lock().unwrap().send(answer.len(), context.current());
                    context.sleep_until(sent_at).await;
                }
                Peer::Dead => return None,
                Peer::Slow => seconds(&context, 8).await,
                Peer::FlipsABit => answer[middle] ^= 1,
                Peer::CutsOff => answer.truncate(middle),
                Peer::Boasts => answer = encode(&(u64::MAX, 1u16, 0u32)),
                Peer::Drips | Peer::Drags => {
                    let drag = if matches!(kind, Peer::Drags) { age / 4 } else { Duration::ZERO };
                    context.sleep(TICK + drag).await;
                    answer[..8].fill(0);
                }
                Peer::Creeps(_) if is_roll_call => {}
                Peer::Creeps(factor) => {
                    let late_s = 0.6 * factor.powi(crept.load(Ordering::Relaxed) as i32);
                    context.sleep(Duration::from_secs_f64(late_s.min(28.0))).await;
                    crept.fetch_add(1, Ordering::Relaxed);
                }
                Peer::Inflates if is_roll_call => {}
                Peer::Inflates if !is_urgent => answer = encode(&(u64::MAX, 6u16, vec![vec![0u8]])),
                Peer::Inflates => context.sleep(5 * HOP).await,
                Peer::Floods => answer = vec![7; Peers::BODY_BYTES_MAX],
            }
            carried.fetch_add(answer.len(), Ordering::Relaxed);
            let sent_at = {
                let mut free_at = link_free_at.lock().unwrap();
                *free_at = context.current().max(*free_at)
                    + Duration::from_micros(answer.len() as u64 * 8 / mbit_s);
                *free_at
            };
            context.sleep_until(sent_at + HOP).await;
            Some(Some(Bytes::from(answer)))
        });
        async move {
            match answer.await {
                Ok(Some(answer)) => answer,
                _ => std::future::pending().await,
            }
        }
    });
    (peers, counter)
}

/// Says how many times faster than the world it fetched, and how many bytes for each one needed.
pub(super) fn race(chain: &Arc<Chain>, kinds: Vec<Peer>, mbit_s: u64) -> (f64, f64) {
    let chain = chain.clone();
    deterministic::Runner::timed(Duration::from_secs(600)).start(|context| async move {
        let (founding, ticks) = (&chain.committee.founding, chain.records.len() as u64);
        // One history stands for all peers, whose caches of unpacked ticks would be their own.
        let config = Config {
            pack_file_bytes: u64::MAX,
            ..Config::new(founding.clone(), Archive::memory())
        };
        let history = History::open(context.child("history"), config).await.unwrap();
        chain.append(&history, 1..=ticks).await;
        let (peers, carried) = network(&context, &history, kinds, mbit_s);
        let start = context.current();
        let mut fetch =
            Fetch::start(&Tasks::new(context.child("fetch")), founding, &peers, Tick(1)..Tick::MAX);
        for tick in 1..=ticks {
            assert!(fetch.next().await == chain.at(tick));
        }
        let took = context.current().duration_since(start).unwrap();
        let needed: usize = chain.records.iter().map(|record| encode(&**record).len()).sum();
        let cost = carried.load(Ordering::Relaxed) as f64 / needed as f64;
        let speed = (TICK * ticks as u32).div_duration_f64(took);
        println!("{speed:.1} times the world's pace, {cost:.2} times the bytes");
        (speed, cost)
    })
}

fn a_third_bad() -> Vec<Peer> {
    let bad = [Peer::Dead, Peer::Slow, Peer::FlipsABit, Peer::CutsOff, Peer::Boasts];
    (0..63).map(|id| if id % 3 == 0 { bad[id / 3 % 5] } else { Peer::Honest }).collect()
}

#[test]
fn peak_ticks_come_ten_times_faster_than_the_world_makes_them() {
    let chain = Chain::new(150, |_| PEAK_ACTIONS);
    for kinds in
        [vec![Peer::Honest; 3], vec![Peer::Honest, Peer::Dead, Peer::Honest], a_third_bad()]
    {
        let (speed, cost) = race(&chain, kinds, 1_000);
        assert!(speed > 10.0 && cost < 1.5);
    }
}

#[test]
fn one_who_restarts_among_many_is_not_held_up_by_new_connections() {
    let chain = Chain::new(150, |_| PEAK_ACTIONS);
    let dead: [fn(usize) -> bool; 4] =
        [|_| false, |id| id % 3 == 0, |id| id < 20, |id| (5 * id + 3) * id % 61 < 21];
    for is_dead in dead {
        let kinds = (0..63).map(|id| if is_dead(id) { Peer::Dead } else { Peer::Cold });
        let (speed, cost) = race(&chain, kinds.collect(), 1_000);
        assert!(speed > 4.5 && cost < 1.5);
    }
}

#[test]
fn cheats_who_are_asked_first_cannot_keep_the_asker_by_dripping() {
    for chain in [Chain::new(150, |_| 3), Chain::new(150, |_| PEAK_ACTIONS)] {
        for cheat in [Peer::Drips, Peer::Drags] {
            for (cheat_count, peer_count) in [(1, 3), (1, 63), (21, 63)] {
                let mut kinds = vec![Peer::Cold; peer_count];
                kinds[..cheat_count].fill(cheat);
                assert!(race(&chain, kinds, 1_000).0 > 1.5);
            }
        }
    }
}

#[test]
fn cheats_cannot_use_up_the_askers_patience_bit_by_bit() {
    for chain in [Chain::new(150, |_| 3), Chain::new(150, |_| PEAK_ACTIONS)] {
        for factor in [1.0, 1.1, 1.3, 1.9] {
            let mut kinds = vec![Peer::Cold; 63];
            kinds[..21].fill(Peer::Creeps(factor));
            assert!(race(&chain, kinds, 1_000).0 > 1.5);
        }
    }
}

#[test]
fn honest_peers_are_asked_again_after_a_time_when_only_cheats_answered() {
    for chain in [Chain::new(150, |_| 3), Chain::new(150, |_| PEAK_ACTIONS)] {
        for (away_s, factor) in [(5, 1.9), (30, 1.9), (30, 30.0)] {
            let mut kinds = vec![Peer::Returns(away_s); 63];
            kinds[..21].fill(Peer::Creeps(factor));
            let took_s = 90.0 / race(&chain, kinds, 1_000).0;
            assert!(took_s < away_s as f64 + 75.0);
        }
    }
}

#[test]
fn the_dead_do_not_help_those_who_drip() {
    let pace = |chain, count, honest| {
        let kinds = [Peer::Drips, Peer::Dead, honest].map(|kind| vec![kind; count]);
        race(chain, kinds.concat(), 1_000).0
    };
    let (light, peak) = (Chain::new(150, |_| 3), Chain::new(150, |_| PEAK_ACTIONS));
    for (count, honest) in [(1, Peer::Honest), (21, Peer::Honest), (21, Peer::Cold)] {
        assert!(pace(&light, count, honest) > 1.5 && pace(&peak, count, honest) > 1.5);
    }
    assert!(pace(&light, 1, Peer::Cold) > 1.5);
    // One such peer grants only 1.05 times the peak's bytes.
    assert!(pace(&peak, 1, Peer::Cold) > 0.9 * race(&peak, vec![Peer::Cold], 1_000).0);
}

#[test]
fn cheats_cannot_make_the_asker_take_one_tick_at_a_time() {
    let mut kinds = vec![Peer::Cold; 63];
    kinds[..21].fill(Peer::Inflates);
    assert!(race(&Chain::new(150, |_| PEAK_ACTIONS), kinds, 1_000).0 > 3.0);
}

#[test]
fn those_who_flood_the_link_are_not_called_again() {
    let chain = Chain::new(150, |_| PEAK_ACTIONS);
    let kinds = (0..63).map(|id| if id % 3 == 0 { Peer::Floods } else { Peer::Cold });
    let (speed, cost) = race(&chain, kinds.collect(), 80);
    assert!(speed > 1.5 && cost < 1.5);
}

#[test]
fn a_thin_link_is_not_choked_by_asking_twice() {
    let chain = Chain::new(40, |_| PEAK_ACTIONS);
    for (mbit_s, kinds) in [100, 10]
        .into_iter()
        .flat_map(|mbit_s| [(mbit_s, vec![Peer::Honest; 7]), (mbit_s, vec![Peer::Cold; 63])])
    {
        let (_, cost) = race(&chain, kinds, mbit_s);
        assert!(cost < 1.5);
    }
}

#[test]
fn uneven_ticks_come_in_order_and_one_too_large_for_a_message_in_pieces() {
    let chain = Chain::new(1_500, |tick| match tick {
        700 => 150_000,
        701..=704 => 30_000,
        _ if tick % 97 == 0 => 4_000,
        _ => 0,
    });
    assert!(race(&chain, a_third_bad(), 1_000).0 > 10.0);
}

#[test]
fn a_tick_of_the_shortest_actions_with_the_longest_outcomes_is_fetched() {
    let mut chain = Chain { committee: TestCommittee::of(4), records: Vec::new() };
    chain.push_with_outcome(100_000, Bytes::new(), vec![1; OUTCOME_BYTES_MAX].into());
    simulate(|context| async move {
        let history = chain.open(&context, "holder", &Archive::memory()).await;
        chain.append(&history, 1..=1).await;
        let (founding, peers) = (&chain.committee.founding, peers_of(&[history]));
        let tasks = Tasks::new(context.child("fetch"));
        let mut fetch = Fetch::start(&tasks, founding, &peers, Tick(1)..Tick(2));
        assert!(tasks.timeout(Duration::from_secs(10), fetch.next()).await == Some(chain.at(1)));
    });
}

#[test]
fn a_source_gets_to_send_no_more_than_the_certified_inputs_allow() {
    // The true outline of a small tick, that of a large one under too few signatures, and noise.
    for (action_count, signer_count, pieces) in [(10, 3, 170u16), (40_000, 2, 2), (10, 0, 170)] {
        let chain = Chain::new(1, |_| action_count);
        simulate(|context| async move {
            let history = chain.open(&context, "holder", &Archive::memory()).await;
            chain.append(&history, 1..=1).await;
            let start = match signer_count {
                0 => vec![7; 64],
                _ => encode(
                    &chain.committee.certificate(chain.at(1).certificate.header, 0..signer_count),
                ),
            };
            let (holder, asked) = (peers_of(&[history]), Arc::new(Mutex::new(Vec::new())));
            let noted = asked.clone();
            let cheat = Peers::new(0..1, move |peer, topic, request: Bytes| {
                let (holder, start, noted) = (holder.clone(), start.clone(), noted.clone());
                async move {
                    let (_, _, piece, ..): (Tick, u16, u16, bool, u8) = decode(&request).ok()?;
                    noted.lock().unwrap().push(piece);
                    let answer = holder.ask(peer, topic, request).await?;
                    let (newest, _, mut records): (Tick, u16, Vec<Vec<u8>>) =
                        decode(&answer).ok()?;
                    for record in &mut records {
                        record.resize(3 << 20, 0);
                        record[..start.len()].copy_from_slice(&start);
                    }
                    Some(encode(&(newest, pieces, records)).into())
                }
            });
            let tasks = Tasks::new(context.child("fetch"));
            let _fetch = Fetch::start(&tasks, &chain.committee.founding, &cheat, Tick(1)..Tick(2));
            seconds(&context, 1).await;
            assert_eq!(asked.lock().unwrap().iter().max(), Some(&0), "{signer_count} signers");
        });
    }
}

#[test]
fn a_tick_of_full_lanes_and_the_longest_verbs_is_kept_and_fetched() {
    let mut chain = Chain { committee: TestCommittee::of(4), records: Vec::new() };
    chain.push(FoundingRecord::TICK_WORK_MAX, vec![0; Action::VERB_BYTES_MAX].into());
    simulate(|context| async move {
        let history = chain.open(&context, "holder", &Archive::memory()).await;
        chain.append(&history, 1..=1).await;
        let (founding, peers) = (&chain.committee.founding, peers_of(&[history]));
        let mut fetch =
            Fetch::start(&Tasks::new(context.child("fetch")), founding, &peers, Tick(1)..Tick(2));
        commonware_macros::select! {
            record = fetch.next() => assert!(record == chain.at(1)),
            _ = seconds(&context, 10) => panic!("the tick was not fetched"),
        }
    });
}

#[test]
fn peers_that_each_hold_a_part_give_the_whole() {
    let chain = Chain::new(90, |_| 3);
    simulate(|context| async move {
        let mut parts = Vec::new();
        for (part, name) in ["a", "b", "c"].into_iter().enumerate() {
            parts.push(chain.open(&context, name, &Archive::memory()).await);
            for tick in (1..=90).filter(|tick| tick / 7 % 3 == part as u64) {
                chain.append(&parts[part], tick..=tick).await;
            }
        }
        let mut fetch: Fetch = parts[0].fetch(&peers_of(&parts), Tick(1));
        for tick in 1..=90 {
            assert_eq!(fetch.next().await, chain.at(tick));
        }
    });
}

#[test]
fn a_minute_of_ticks_in_tiny_files_comes_in_a_few_round_trips() {
    let chain = Chain::new(100, |_| 3);
    simulate(|context| async move {
        let config = Config { segment_bytes: 1_000, ..chain.config("a", &Archive::memory()) };
        let history = History::open(context.child("history"), config).await.unwrap();
        for tick in 1..=100 {
            chain.append(&history, tick..=tick).await;
        }
        let (peers, _) = network(&context, &history, vec![Peer::Honest; 3], 1_000);
        let (start, mut fetch): (_, Fetch) = (context.current(), history.fetch(&peers, Tick(1)));
        for tick in 1..=100 {
            assert_eq!(fetch.next().await, chain.at(tick));
        }
        let took = context.current().duration_since(start).unwrap();
        assert!(took < 7 * HOP, "{took:?}");
    });
}

#[test]
fn dead_peers_in_a_row_cost_a_second_each() {
    let chain = Chain::new(10, |_| 3);
    for honest in 0..6 {
        let mut kinds = vec![Peer::Dead; 6];
        kinds[honest] = Peer::Honest;
        assert!(race(&chain, kinds, 1_000).0 > 1.0);
    }
}

/// After a crash everywhere, one of 63 peers holds tick 1. `claimants` have reported that they do.
fn time_to_find_the_holder(holder: u16, claimants: Vec<u16>) -> Duration {
    let chain = Chain::new(1, |_| 3);
    deterministic::Runner::timed(Duration::from_secs(600)).start(|context| async move {
        let history = chain.open(&context, "a", &Archive::memory()).await;
        chain.append(&history, 1..=1).await;
        let mut kinds = vec![Peer::Dead; 63];
        kinds[usize::from(holder)] = Peer::Honest;
        let (peers, start) = (network(&context, &history, kinds, 1_000).0, context.current());
        for peer in 0..63 {
            let tip = Tick(claimants.contains(&peer).into());
            peers.table().handle_tip(peer, tip, hollowmere_host::time::instant(&context));
        }
        let mut fetch: Fetch = history.fetch(&peers, Tick(1));
        assert_eq!(fetch.next().await, chain.at(1));
        context.current().duration_since(start).unwrap()
    })
}

#[test]
fn the_one_peer_that_claims_a_tick_is_asked_first() {
    for holder in [0, 31, 62] {
        assert!(time_to_find_the_holder(holder, vec![holder]) < 3 * HOP);
    }
}

#[test]
fn a_claimant_that_brings_nothing_hides_the_holder_only_for_a_while() {
    for holder in [0, 31, 62] {
        assert!(time_to_find_the_holder(holder, vec![1]) < Duration::from_secs(4));
    }
}

#[test]
fn a_dead_third_that_claims_a_tick_is_not_waited_for_one_by_one() {
    for holder in [0, 5, 10, 15, 21] {
        let took = time_to_find_the_holder(holder, Vec::from_iter(0..22));
        assert!(took < Duration::from_secs(3), "{took:?}");
    }
}

/// The longest of 63 fetches of tick 1. All 63 peers are alive. 21 of them claim it and never answer,
/// `holder_count` have it, and the rest claim nothing.
fn longest_fetch_beside_false_claims(holder_count: u16) -> Duration {
    let chain = Chain::new(1, |_| 3);
    let time = |shift: u16| {
        let chain = chain.clone();
        deterministic::Runner::timed(Duration::from_secs(600)).start(|context| async move {
            let history = chain.open(&context, "a", &Archive::memory()).await;
            chain.append(&history, 1..=1).await;
            let rank = move |peer: u16| (peer * 16 + shift) % 63;
            let kind = |peer| if rank(peer) < holder_count { Peer::Honest } else { Peer::Dead };
            let peers = network(&context, &history, (0..63).map(kind).collect(), 1_000).0;
            let table = peers.table().clone();
            context.child("reports").spawn(move |context| async move {
                loop {
                    for peer in 0..63 {
                        let tip = Tick((rank(peer) < holder_count + 21).into());
                        table.handle_report(peer, tip, hollowmere_host::time::instant(&context));
                    }
                    context.sleep(2 * HOP).await;
                }
            });
            // A fetch draws its lots by the time of its start.
            context.sleep(HOP + Duration::from_millis(shift.into())).await;
            let (start, mut fetch): (_, Fetch) =
                (context.current(), history.fetch(&peers, Tick(1)));
            assert_eq!(fetch.next().await, chain.at(1));
            context.current().duration_since(start).unwrap()
        })
    };
    let mut times = Vec::from_iter((0..63).map(time));
    times.sort_unstable();
    println!("{holder_count} holders: {times:.1?}");
    times[62]
}

#[test]
fn cheats_who_claim_a_tick_do_not_hide_its_only_holder() {
    assert!(longest_fetch_beside_false_claims(1) < Duration::from_secs(3));
}

/// Known issue: see `journal/bugs/N15-lost-request-keeps-the-only-holder-out.md`.
#[test]
#[should_panic(expected = "the cheats are waited for one by one")]
fn cheats_who_claim_a_tick_do_not_hide_a_dozen_holders() {
    let longest = longest_fetch_beside_false_claims(12);
    assert!(longest < Duration::from_secs(10), "the cheats are waited for one by one");
}

/// Says how long after its peers a follower had each of 100 new ticks.
fn follow(kinds: Vec<Peer>) -> Vec<Duration> {
    let chain = Chain::new(100, |_| 50);
    deterministic::Runner::timed(Duration::from_secs(600)).start(|context| async move {
        let history = chain.open(&context, "a", &Archive::memory()).await;
        let (peers, _) = network(&context, &history, kinds, 1_000);
        let start = context.current();
        let world = chain.clone();
        let mut fetch: Fetch = history.fetch(&peers, Tick(1));
        context.child("world").spawn(move |context| async move {
            for tick in 1..=100 {
                context.sleep_until(start + TICK * tick).await;
                world.append(&history, tick.into()..=tick.into()).await;
            }
        });
        let mut lags = Vec::new();
        for tick in 1..=100 {
            assert_eq!(fetch.next().await, chain.at(tick.into()));
            lags.push(context.current().duration_since(start + TICK * tick).unwrap());
        }
        lags
    })
}

#[test]
fn a_follower_gets_each_new_tick_one_hop_after_its_peers() {
    let lags = follow(a_third_bad());
    assert!(lags[9..].iter().all(|&lag| lag < HOP * 3 / 2), "{lags:?}");
}

#[test]
fn a_follower_leaves_those_who_drip() {
    for cheat in [Peer::Drips, Peer::Drags] {
        let mut kinds = vec![Peer::Honest; 63];
        kinds[..21].fill(cheat);
        let lags = follow(kinds);
        assert!(lags[9..].iter().all(|&lag| lag < HOP * 3 / 2), "{lags:?}");
    }
}

#[test]
fn no_flipped_bit_changes_the_inputs_that_a_witness_replays() {
    let chain = Chain::new(2, |_| 2);
    let (founding, record) = (&chain.committee.founding, chain.at(1));
    let bytes = encode(&*record);
    assert_eq!(
        *CertifiedInputs::check(bytes.clone().into(), Tick(1), founding).unwrap().inputs,
        record.inputs
    );
    assert!(CertifiedInputs::check(bytes.clone().into(), Tick(2), founding).is_none());
    for at in 0..bytes.len() - encode(&record.outcomes).len() {
        let mut bytes = bytes.clone();
        bytes[at] ^= 1;
        assert!(
            CertifiedInputs::check(bytes.clone().into(), Tick(1), founding).is_none(),
            "byte {at}"
        );
    }
}

#[test]
fn a_short_answer_tells_how_much_was_read_for_it() {
    let chain = Chain::new(2, |tick| if tick == 2 { 60_000 } else { 0 });
    simulate(|context| async move {
        let config = Config::new(chain.committee.founding.clone(), Archive::memory());
        let history = History::open(context.child("history"), config).await.unwrap();
        chain.append(&history, 1..=2).await;
        // A large record that is read and left out, and a piece of it that does not exist.
        for (from, piece) in [(1u64, 0u16), (2, 999)] {
            let request = encode(&(from, 2u16, piece, false)).into();
            let (answer, read_bytes) = history.answer_and_count(request).await;
            assert!(answer.len() < 1_000 && read_bytes > 3 << 20, "{from}: {read_bytes}");
        }
    });
}

#[test]
fn no_request_gets_more_than_one_message() {
    let chain = Chain::new(6, |tick| if tick == 2 { 60_000 } else { 9_000 });
    simulate(|context| async move {
        let config = Config::new(chain.committee.founding.clone(), Archive::memory());
        let history = History::open(context.child("history"), config).await.unwrap();
        chain.append(&history, 1..=6).await;
        let mut requests = vec![Vec::new(), vec![255; 13], vec![1; 1_000]];
        for from in [0, 1, 2, 3, 7, u64::MAX] {
            for (count, piece) in [(0, 0), (u16::MAX, 0), (1, 1), (1, u16::MAX)] {
                requests.push(encode(&(from, count, piece, true)));
                requests.extend((1..=5u8).map(|form| encode(&(from, count, piece, true, form))));
                requests.push(encode(&(from, count, piece, true, 3u8, [0u8; 32])));
            }
        }
        for request in requests {
            assert!(history.answer(request.into()).await.len() <= Peers::BODY_BYTES_MAX);
        }
    });
}
