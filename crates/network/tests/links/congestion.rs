//! Downloads, narrow links, and the bounds on queues.

use crate::*;
use hollowmere_network::{MESSAGE_BYTES_MAX, envelope};
use hollowmere_protocol::{Epoch, Tick};
use hollowmere_testing::path::Bottleneck;
use std::collections::VecDeque;

const TICKS: u32 = 100;
const SECONDS: f64 = TICKS as f64 * 0.6;

/// Keeps answers from witness 0 to witness 1 waiting. `counts` are those sent and arrived, in MB.
pub fn download(net: &mut Net, counts: &mut (usize, usize)) {
    counts.1 += net.heard.extract_if(.., |it| it.channel == Channel::Asks).count();
    if counts.0 < counts.1 + 8 {
        counts.0 += 1;
        net.send(0, To::One(1), Channel::Asks, vec![0; 1_000_000]);
    }
}

/// Returns the download's Mbit/s and the votes' slowest 1%, after as long to settle.
fn beside_a_download(net: &mut Net, mut beside: impl FnMut(&mut Net)) -> (f64, Duration) {
    let mut counts = (0, 0);
    let [_, settled] = [(); 2].map(|()| {
        let before = counts.1;
        let [votes, _] = net.play(TICKS, 1, |net| (download(net, &mut counts), beside(net)).1);
        ((counts.1 - before) as f64 * 8.0 / (SECONDS + 3.0), p99(&votes))
    });
    settled
}

#[test]
fn loss_does_not_slow_a_download_and_votes_pass_it() {
    for loss in [0.0, 0.003, 0.01] {
        let (mut net, _) = pair(Path { loss, ..hops_of(100) }, 1);
        let (mbit_s, votes) = beside_a_download(&mut net, |_| {});
        println!("{loss}: {mbit_s:.0} Mbit/s, votes {votes:?}");
        assert!(mbit_s >= 40.0 && votes <= ms(130), "{loss}: {mbit_s} Mbit/s, votes {votes:?}");
    }
}

/// QUIC takes no datagram that a download has left far behind, so parity must not wait for its time.
#[test]
fn no_lost_vote_waits_for_a_resend_beside_a_quick_download() {
    for seed in 1..=3 {
        let (mut net, _) = pair(Path { loss: 0.01, ..hops_of(100) }, seed);
        let mut counts = (0, 0);
        let [votes, _] = net.play(TICKS, 1, |net| download(net, &mut counts));
        assert!(votes.last() <= Some(&ms(200)), "seed {seed}: {:?}", votes.last());
    }
}

#[test]
fn a_download_fills_a_narrow_link_but_not_its_queue() {
    for queue_ms in [10, 1_000] {
        let (mut net, _) = pair(hops_of(100), 1);
        net.bottlenecks.insert(0, Bottleneck::new(10.0, ms(queue_ms)));
        let (mbit_s, votes) = beside_a_download(&mut net, |_| {});
        let offered = net.sent[&(0, 1)].1 as f64 * 8e-6 / (2.0 * SECONDS + 6.0);
        println!("{queue_ms}: {mbit_s:.1} of {offered:.1} Mbit/s, votes {votes:?}");
        assert!(mbit_s >= 5.0 && offered <= 11.0 && votes <= ms(200), "{queue_ms}");
    }
}

/// A flow that halves its window at a loss, and else adds a packet in each round trip.
pub struct Reno {
    window: f64,
    /// When each packet's fate is known, and whether it arrived.
    flying: VecDeque<(Duration, bool)>,
    halved_at: Duration,
    arrived_count: u32,
}

impl Default for Reno {
    fn default() -> Self {
        Self { window: 10.0, flying: [].into(), halved_at: ms(0), arrived_count: 0 }
    }
}

impl Reno {
    pub fn step(&mut self, net: &mut Net) {
        while let Some((_, has_arrived)) = self.flying.pop_front_if(|(at, _)| *at <= net.now) {
            if has_arrived {
                self.window += 1.0 / self.window;
                self.arrived_count += 1;
            } else if net.now > self.halved_at + ms(200) {
                (self.window, self.halved_at) = ((self.window / 2.0).max(2.0), net.now);
            }
        }
        for _ in (self.flying.len()..self.window as usize).take(3) {
            let passed_at = net.bottlenecks.get_mut(&0).unwrap().pass(net.now, 1472);
            self.flying.push_back((passed_at.unwrap_or(net.now) + ms(40), passed_at.is_some()));
        }
    }
}

#[test]
fn a_tcp_flow_beside_a_download_keeps_a_share_and_starves_no_vote() {
    for queue_ms in [10, 40, 150] {
        let (mut net, _) = pair(hops_of(20), 1);
        net.bottlenecks.insert(0, Bottleneck::new(20.0, ms(queue_ms)));
        let mut tcp = Reno::default();
        let (mbit_s, votes) = beside_a_download(&mut net, |net| tcp.step(net));
        let tcp_mbit_s = f64::from(tcp.arrived_count) * 1500.0 * 8e-6 / (2.0 * SECONDS);
        println!("{queue_ms}: {mbit_s:.1} and TCP {tcp_mbit_s:.1} Mbit/s, votes {votes:?}");
        assert!(tcp_mbit_s >= 3.0 && mbit_s >= 1.0 && votes <= ms(queue_ms + 100), "{queue_ms}");
    }
}

#[test]
fn a_flood_is_read_no_faster_than_its_quota() {
    let (mut net, _) = pair(hops_of(1), 1);
    (0..4_000).for_each(|_| net.send(0, To::One(1), Channel::Batches, "junk"));
    net.send(0, To::One(1), Channel::Votes, "vote");
    net.run_ms(2_000);
    assert_eq!(net.heard[0].message, "vote");
    assert!((1_000..=2 + 256 + 800).contains(&net.heard.len()), "{}", net.heard.len());
}

/// A leaver is answered in every epoch in which it has had its seat, and chooses in which it asks.
#[test]
fn answers_that_wait_for_a_leaver_take_no_room_from_its_newcomer() {
    let (mut net, mut world) = (Net::new(hops_of(1), 1), TestCommittee::of(4));
    world.hand_over(2, Tick(300));
    let leaver = world.hand_over(1, Tick(600));
    for (machine, key) in [(0, &world.keys[0]), (1, &leaver), (9, &world.keys[1])] {
        net.start(machine, &world.founding, key);
    }
    net.run_ms(3_000);
    let mut answer = |epoch, byte_count| {
        let message = envelope::wrap(Epoch(epoch), vec![1; byte_count].into());
        net.send(0, To::One(1), Channel::Asks, message);
    };
    for epoch in [0, 1] {
        (0..12).for_each(|_| answer(epoch, MESSAGE_BYTES_MAX));
    }
    answer(2, 16 << 10);
    net.run_ms(3_000);
    assert_eq!([1, 9].map(|by| net.heard.iter().filter(|it| it.by == by).count()), [8, 1]);
}

#[test]
fn votes_pass_two_streams_that_are_both_full() {
    let (mut net, _) = pair(hops_of(20), 1);
    net.bottlenecks.insert(0, Bottleneck::new(4.0, ms(20)));
    for step in 0..600 {
        for channel in [Channel::Batches, Channel::Asks] {
            net.send(0, To::One(1), channel, vec![0; 200_000]);
        }
        net.heard.clear();
        net.send(0, To::One(1), Channel::Votes, "vote");
        net.run_ms(150);
        let has_come = net.heard.iter().any(|it| it.channel == Channel::Votes);
        // The window takes a few round trips to shrink to the link.
        assert!(has_come || step < 20, "step {step}");
    }
}

/// The players' updates fill the uplink for 40% of each tick, and the lane for 30%.
#[test]
fn a_queue_that_drains_in_every_tick_does_not_slow_the_lane() {
    let windows = [0, 100, 200, 300, 400, 500].map(|updates_at_ms| {
        let (mut net, _) = pair(Path { loss: 0.003, ..hops_of(100) }, 1);
        net.bottlenecks.insert(0, Bottleneck::new(6.5, ms(1_000)));
        let mut window_bytes = 0;
        net.play(TICKS, 4, |net| {
            if net.now.as_millis() % 600 == updates_at_ms {
                net.bottlenecks.get_mut(&0).unwrap().pass(net.now, 195_000);
                window_bytes = net.links(0).reports()[0].window_bytes;
            }
        });
        window_bytes
    });
    assert!(windows.iter().all(|&bytes| bytes >= 500_000), "{windows:?}");
}

/// Witness 0 of four, behind an uplink with a queue of 100 ms.
fn behind_a_thin_uplink(mbit_s: f64) -> Net {
    let (mut net, world) = (Net::new(hops_of(100), 1), TestCommittee::of(4));
    (0..4).for_each(|seat| net.start(seat, &world.founding, &world.keys[seat]));
    net.run_ms(3_000);
    net.bottlenecks.insert(0, Bottleneck::new(mbit_s, ms(100)));
    net
}

/// Sends a vote and a batch five times a second. Returns the Mbit/s that reached the uplink.
fn offer(net: &mut Net, mbit_s: f64, seconds: u32) -> f64 {
    let sent = |net: &Net| (1..4).map(|peer| net.sent[&(0, peer)].1).sum::<usize>();
    let before = sent(net);
    for _ in 0..5 * seconds {
        net.send(0, To::All, Channel::Batches, vec![0; (mbit_s * 1e6 / 8.0 / 15.0) as usize]);
        net.send(0, To::All, Channel::Votes, (net.now.as_millis() as u64).to_le_bytes().to_vec());
        net.run_ms(200);
    }
    (sent(net) - before) as f64 * 8e-6 / f64::from(seconds)
}

#[test]
fn links_below_the_windows_floor_send_little_in_vain_and_tell_their_backlogs() {
    for mbit_s in [0.5, 1.0, 2.0, 7.0] {
        let mut net = behind_a_thin_uplink(mbit_s);
        offer(&mut net, 3.0 * mbit_s, 4);
        net.heard.clear();
        let sent = offer(&mut net, 3.0 * mbit_s, 8);
        let votes = net.heard.iter().filter(|it| it.channel == Channel::Votes);
        let sent_at = |vote: &[u8]| ms(u64::from_le_bytes(vote.try_into().unwrap()));
        let quick_count = votes.filter(|it| it.at < sent_at(&it.message) + ms(600)).count();
        let queues = Vec::from_iter(net.links(0).backlogs().iter().map(|it| it.2.time().as_secs()));
        println!("{mbit_s}: {sent:.2} Mbit/s, {quick_count} of 120 votes, queues of {queues:?} s");
        assert!(sent <= 1.5 * mbit_s && quick_count >= 90, "{mbit_s}");
        assert!(queues.iter().all(|&seconds| seconds >= 2), "{mbit_s}");
    }
}

#[test]
fn a_dip_below_the_floor_leaves_no_backlog_after_eight_seconds() {
    let mut net = behind_a_thin_uplink(0.5);
    offer(&mut net, 1.5, 4);
    net.bottlenecks.clear();
    offer(&mut net, 1.5, 8);
    let backlogs = net.links(0).backlogs();
    assert!(backlogs.iter().all(|it| it.2.time() < ms(100)), "{backlogs:?}");
}

#[test]
fn a_deep_queue_on_the_path_shows_as_a_backlog_within_four_seconds() {
    let mut net = behind_a_thin_uplink(1.0);
    net.bottlenecks.insert(0, Bottleneck::new(1.0, ms(5_000)));
    offer(&mut net, 2.0, 4);
    let backlogs = net.links(0).backlogs();
    assert!(backlogs.iter().all(|it| it.2.time() > ms(250)), "{backlogs:?}");
}

/// A leader that is asked for many copies at once has such a queue, and so has a host that stalls.
#[test]
fn a_busy_lane_has_no_backlog_six_seconds_after_a_deep_queue() {
    let mut net = behind_a_thin_uplink(100.0);
    net.bottlenecks.insert(0, Bottleneck::new(100.0, ms(5_000)));
    offer(&mut net, 20.0, 2);
    for bytes in [22_000_000, 11_000_000] {
        net.bottlenecks.get_mut(&0).unwrap().pass(net.now, bytes);
        offer(&mut net, 20.0, 1);
    }
    let waiting = [(); 6].map(|()| {
        offer(&mut net, 20.0, 1);
        net.links(0).backlogs().iter().map(|it| it.2.bytes).sum::<usize>()
    });
    assert!(waiting[0] > 1_000_000 && waiting[5] == 0, "{waiting:?}");
}
