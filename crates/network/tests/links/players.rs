//! Players' updates beside votes and batches, in one plain queue whose rate was declared wrongly.

use crate::{
    congestion::{Reno, download},
    *,
};
use hollowmere_network::Uplink;
use hollowmere_testing::{
    net::{Fate, tick_of_traffic},
    path::Bottleneck,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{cell::RefCell, collections::VecDeque, rc::Rc};

const SEGMENT_BYTES: u64 = 1_448;
/// Linux's least wait before it sends a lost segment again.
const RESEND_AFTER: Duration = Duration::from_millis(200);

/// Seven witnesses, of which the first has players.
struct World {
    net: Net,
    uplink: Uplink,
    round_bytes: u64,
    /// Of the present round. The next takes its place.
    unwritten_bytes: u64,
    /// When each lost segment is sent again, by a kernel that asks nobody.
    resends: VecDeque<Duration>,
}

/// What the first witness has sent in some ticks.
#[derive(Debug)]
struct Outcome {
    /// Beyond the hop, for the slowest twentieth.
    vote_ms: u128,
    players_mbit_s: f64,
    paced_mbit_s: f64,
}

impl World {
    fn new(path: Path, declared_mbit_s: u32, players_mbit_s: f64) -> Self {
        let path = Path { jitter: path.jitter.max(ms(2)), ..path };
        let (mut net, committee) = (Net::new(path, 1), TestCommittee::of(7));
        (0..7).for_each(|seat| net.start(seat, &committee.founding, &committee.keys[seat]));
        net.run_ms(3_000);
        let uplink = net.links(0).uplink.clone();
        uplink.declare(declared_mbit_s);
        let round_bytes = (players_mbit_s * 125e3 * 0.6) as u64;
        Self { net, uplink, round_bytes, unwritten_bytes: 0, resends: VecDeque::new() }
    }

    fn narrowed(mut self, mbit_s: f64, queue_ms: u64) -> Self {
        self.net.bottlenecks.insert(0, Bottleneck::new(mbit_s, ms(queue_ms)));
        self
    }

    fn play(&mut self, ticks: u64, mut beside: impl FnMut(&mut Net)) -> Outcome {
        let mut passed_bytes = 0;
        self.net.heard.clear();
        for at in (0..600 * ticks).map(|step| ms(step % 600)) {
            for (_, channel, bytes) in tick_of_traffic(1).into_iter().filter(|it| it.0 == at) {
                let mut message = (self.net.now.as_millis() as u64).to_le_bytes().to_vec();
                message.resize(bytes / 2, 0);
                (0..7).for_each(|from| self.net.send(from, To::All, channel, message.clone()));
            }
            if at == ms(420) {
                self.unwritten_bytes = self.round_bytes;
            }
            passed_bytes += self.write();
            beside(&mut self.net);
            self.net.run_ms(1);
        }
        let votes = self.net.heard.iter().filter(|it| (it.from, it.channel) == (0, Channel::Votes));
        let sent_at = |vote: &[u8]| ms(u64::from_le_bytes(*vote.first_chunk().unwrap()));
        let mut delays = Vec::from_iter(votes.map(|it| it.at - sent_at(&it.message)));
        delays.sort_unstable();
        Outcome {
            vote_ms: delays
                .get(delays.len() * 19 / 20)
                .map_or(u128::MAX, |it| (*it - delays[0]).as_millis()),
            players_mbit_s: passed_bytes as f64 / 125e3 / (0.6 * ticks as f64),
            paced_mbit_s: self.uplink.bytes_per_s() as f64 / 125e3,
        }
    }

    /// Returns the bytes that the queue took.
    fn write(&mut self) -> u64 {
        let (now, moment, mut count) = (self.net.now, self.net.moment(), 0);
        while self.unwritten_bytes > 0 && self.uplink.debt(moment).is_zero() {
            let segments = self.uplink.piece_bytes().div_ceil(SEGMENT_BYTES);
            self.uplink.spend(segments * SEGMENT_BYTES, moment);
            self.unwritten_bytes = self.unwritten_bytes.saturating_sub(segments * SEGMENT_BYTES);
            count += segments;
        }
        while self.resends.pop_front_if(|due| *due <= now).is_some() {
            count += 1;
        }
        let Some(queue) = self.net.bottlenecks.get_mut(&0) else { return count * SEGMENT_BYTES };
        let lost = (0..count).filter(|_| queue.pass(now, SEGMENT_BYTES as usize + 24).is_none());
        let lost = lost.count();
        // Sockets that hold a round's worth take no more.
        let room = (self.round_bytes / SEGMENT_BYTES) as usize;
        self.resends.extend((self.resends.len()..room).take(lost).map(|_| now + RESEND_AFTER));
        (count - lost as u64) * SEGMENT_BYTES
    }
}

/// Votes and batches take 1.6 of the link's 12 Mbit/s.
#[test]
fn players_get_what_a_slow_link_has_left_and_hardly_delay_a_vote_whatever_was_declared() {
    let cases = [
        (12, 100, 40.0),
        (40, 100, 6.0),
        (40, 100, 9.0),
        (1_000, 100, 40.0),
        (1_000, 2_000, 40.0),
        (40, 40, 40.0),
    ];
    for (declared_mbit_s, queue_ms, wanted) in cases {
        let mut world = World::new(hops_of(100), declared_mbit_s, wanted).narrowed(12.0, queue_ms);
        let [first, settled] = [25, 50].map(|ticks| world.play(ticks, |_| {}));
        println!("{declared_mbit_s}, {queue_ms}, {wanted}: {first:.1?} {settled:.1?}");
        let limits_ms = if declared_mbit_s == 12 { (5, 5) } else { (400, 40) };
        assert!(first.vote_ms <= limits_ms.0 && settled.vote_ms <= limits_ms.1);
        assert!(settled.players_mbit_s >= 0.95 * wanted.min(9.0));
    }
}

#[test]
fn the_pace_follows_a_link_that_slows_down_and_recovers() {
    for (slow_mbit_s, queue_ms) in [(30.0, 100), (12.0, 100), (12.0, 2_000)] {
        let mut world = World::new(hops_of(100), 100, 40.0).narrowed(100.0, queue_ms);
        assert_eq!(world.play(12, |_| {}).paced_mbit_s, 90.0);
        let mut world = world.narrowed(slow_mbit_s, queue_ms);
        let [first, second, slowed] = [12, 12, 25].map(|ticks| world.play(ticks, |_| {}));
        let mut world = world.narrowed(100.0, queue_ms);
        let recovered = world.play(35, |_| {});
        println!(
            "{slow_mbit_s}, {queue_ms}: {first:.1?} {second:.1?} {slowed:.1?} {recovered:.1?}"
        );
        assert!(slowed.vote_ms <= 80 && slowed.paced_mbit_s < 1.1 * slow_mbit_s);
        assert!(slowed.players_mbit_s >= slow_mbit_s / 3.0 && recovered.paced_mbit_s == 90.0);
    }
}

#[test]
fn players_are_served_in_every_tick_beside_a_download() {
    let mut world = World::new(hops_of(100), 1_000, 9.0).narrowed(20.0, 100);
    let mut counts = (0, 0);
    let outcomes = [(); 60].map(|()| world.play(1, |net| download(net, &mut counts)));
    let least = outcomes[12..].iter().map(|it| it.players_mbit_s).fold(f64::MAX, f64::min);
    assert!(least >= 1.5 && counts.1 >= 20, "{counts:?}, {outcomes:.1?}");
}

#[test]
fn an_outage_leaves_the_pace_alone() {
    for ticks in [2, 6] {
        let mut world = World::new(hops_of(100), 100, 10.0);
        world.play(12, |_| {});
        // Without ticks there are only heartbeats.
        let round_bytes = std::mem::replace(&mut world.round_bytes, 20_000);
        world.net.meddle =
            Box::new(|packet| if packet.from == 0 { Fate::Lost } else { Fate::Arrives });
        world.play(ticks, |_| {});
        world.round_bytes = round_bytes;
        world.net.meddle = Box::new(|_| Fate::Arrives);
        assert_eq!([(); 10].map(|()| world.play(1, |_| {}).paced_mbit_s), [90.0; 10], "{ticks}");
    }
}

#[test]
fn neither_lost_packets_nor_jitter_slow_the_players() {
    for (loss, jitter) in [(0.01, ms(0)), (0.05, ms(0)), (0.003, ms(20))] {
        let mut world = World::new(Path { loss, jitter, ..hops_of(100) }, 100, 40.0);
        world.play(10, |_| {});
        let paces = [(); 10].map(|()| world.play(10, |_| {}).paced_mbit_s);
        assert_eq!(paces, [90.0; 10], "{loss}, {jitter:?}");
    }
}

/// The peers' own queues hold up all that they send, as a full way in would.
#[test]
fn a_queue_on_the_way_back_does_not_slow_the_players() {
    let mut world = World::new(hops_of(100), 100, 40.0);
    world.net.bottlenecks.extend((1..7).map(|peer| (peer, Bottleneck::new(12.0, ms(1_000)))));
    let outcome = world.play(30, |net| {
        if net.now.as_millis() % 600 == 420 {
            net.bottlenecks.values_mut().for_each(|queue| _ = queue.pass(net.now, 400_000));
        }
    });
    assert_eq!(outcome.paced_mbit_s, 90.0);
}

#[test]
fn a_third_of_the_peers_cannot_slow_the_players_by_reading_late() {
    for (late_count, is_gradual, is_slowed) in
        [(2, false, false), (2, true, false), (6, true, true)]
    {
        let mut world = World::new(hops_of(100), 100, 40.0);
        world.play(12, |_| {});
        let held = Rc::new(RefCell::new(BTreeSet::new()));
        // They read nothing from when a round has begun until 100 ms after it has ended, or they read at half its pace.
        let paces = [(); 30].map(|()| {
            let outcome = world.play(1, |net| {
                let since_round = (net.now.as_millis() as u64 + 80) % 600;
                let (now, began) = (net.now, net.now - ms(since_round));
                let late_ms = if is_gradual { (2 * since_round).min(540) } else { 370 };
                let (until, was_held) = (began + ms(late_ms), Rc::clone(&held));
                net.meddle = Box::new(move |packet| {
                    let is_late = packet.from == 0 && packet.to <= late_count && now < until;
                    if is_late && was_held.borrow_mut().insert(packet.bytes.clone()) {
                        Fate::HeldUntil(until)
                    } else {
                        Fate::Arrives
                    }
                });
            });
            outcome.paced_mbit_s
        });
        assert_eq!(paces.iter().any(|&it| it < 90.0), is_slowed, "{late_count}: {paces:.1?}");
    }
}

#[test]
fn players_keep_half_of_what_they_want_beside_another_programs_upload() {
    let mut outcomes = Vec::new();
    for queue_ms in [40, 150] {
        let mut world = World::new(hops_of(100), 20, 8.0).narrowed(20.0, queue_ms);
        let mut tcp = Reno::default();
        let [_, outcome] = [(); 2].map(|()| world.play(80, |net| tcp.step(net)));
        println!("{queue_ms}: {outcome:.1?}");
        outcomes.push(outcome.players_mbit_s);
    }
    assert!(outcomes.iter().all(|&mbit_s| mbit_s >= 4.0), "{outcomes:?}");
}

/// The host takes a third of the time from the links' thread, and as much from whatever passes its packets on.
fn busy_host(seed: u64) -> impl FnMut(&mut Net) {
    let (mut rng, mut next_at) = (StdRng::seed_from_u64(seed), [Duration::ZERO; 2]);
    move |net| {
        let now = net.now;
        for (thread, at) in next_at.iter_mut().enumerate().filter(|(_, at)| **at <= now) {
            let span = ms(if rng.random_ratio(1, 20) { 250 } else { 60 }).mul_f64(rng.random());
            *at = now + span + ms(rng.random_range(0..140));
            if thread == 0 {
                net.stall(0, span);
            } else {
                let until = now + span;
                let fate =
                    move |from| if from == 0 { Fate::HeldUntil(until) } else { Fate::Arrives };
                net.meddle = Box::new(move |packet| fate(packet.from));
            }
        }
    }
}

#[test]
fn a_busy_host_does_not_pass_for_a_slow_link() {
    for seed in 0..4 {
        let (mut world, mut host) = (World::new(hops_of(100), 200, 60.0), busy_host(seed));
        world.play(20, &mut host);
        let paces = [(); 10].map(|()| world.play(6, &mut host).paced_mbit_s);
        println!("{seed}: {paces:.0?}");
        assert!(paces.iter().all(|&it| it >= 120.0), "{seed}: {paces:.0?}");
    }
}

#[test]
fn a_slow_link_is_still_measured_on_a_busy_host() {
    for (seed, queue_ms) in [(0, 100), (1, 400), (2, 2_000)] {
        let mut world = World::new(hops_of(100), 1_000, 40.0).narrowed(12.0, queue_ms);
        let mut host = busy_host(seed);
        let [_, settled] = [25, 75].map(|ticks| world.play(ticks, &mut host));
        println!("{queue_ms}: {settled:.1?}");
        assert!(settled.vote_ms <= 500 && settled.players_mbit_s >= 6.0, "{settled:.1?}");
    }
}

#[test]
fn the_pace_recovers_although_every_peer_reads_a_little_late() {
    let path = Path { jitter: ms(25), ..hops_of(100) };
    let mut world = World::new(path, 100, 40.0).narrowed(30.0, 100);
    world.play(30, |_| {});
    let mut world = world.narrowed(200.0, 100);
    let paces = [(); 5].map(|()| world.play(12, |_| {}).paced_mbit_s);
    println!("{paces:.0?}");
    assert!(paces[4] == 90.0, "{paces:.0?}");
}
