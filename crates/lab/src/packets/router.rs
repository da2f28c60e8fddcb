//! When each packet arrives, if it does. No I/O: times count from any one moment.
//!
//! A packet waits in its sender's outgoing queue, crosses the distance, where it may be lost, and
//! waits in its receiver's incoming queue. A queue serves in the order of arrival, whatever the
//! protocol, and drops what would wait too long. That is a provider's queue, so no sender sees it.

use std::{cmp::Reverse, collections::BinaryHeap, ops::Range, sync::Arc, time::Duration};

use foldhash::HashMap;
use hollowmere_protocol::EntityId;
use hollowmere_testing::path::{Bottleneck, HEADER_BYTES, Line, Path};
use parking_lot::Mutex;

use super::{Flow, Party};
use crate::{faults::cards::Way, workload::Network};

const QUEUE_TIME_MAX: Duration = Duration::from_millis(100);
/// How often paths are forgotten that carried nothing for this long. Players come and go.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// The queues, which all routers share.
pub struct Links {
    network: Network,
    /// For each witness, by [`Way`].
    witnesses: Vec<[Mutex<Queue>; 2]>,
    relays: Vec<[Mutex<Bottleneck>; 2]>,
    /// Of the bots whose line has a rate.
    citizens: Mutex<HashMap<EntityId, [Bottleneck; 2]>>,
}

struct Queue {
    bottleneck: Option<Bottleneck>,
    flow: Flow,
}

impl Links {
    pub fn new(network: &Network, witnesses: usize) -> Self {
        let bottleneck = network.mbit_s().map(|mbit_s| Bottleneck::new(mbit_s, QUEUE_TIME_MAX));
        let queue = |()| Mutex::new(Queue { bottleneck, flow: Flow::default() });
        let relay = |()| Mutex::new(Bottleneck::new(network.relay_mbit_s(), QUEUE_TIME_MAX));
        Self {
            relays: network.relays.clone().map(|_| [(); 2].map(relay)).collect(),
            network: network.clone(),
            witnesses: (0..witnesses).map(|_| [(); 2].map(queue)).collect(),
            citizens: Mutex::default(),
        }
    }

    pub fn witness_count(&self) -> usize {
        self.witnesses.len()
    }

    pub fn relays(&self) -> Range<usize> {
        self.network.relays.clone()
    }

    /// What each witness's queues have carried since the last call.
    pub fn take_flows(&self) -> Vec<[Flow; 2]> {
        let take = |queue: &Mutex<Queue>| std::mem::take(&mut queue.lock().flow);
        self.witnesses.iter().map(|queues| queues.each_ref().map(take)).collect()
    }

    /// When the packet has passed the queue at one of its ends.
    fn pass(&self, packet: &Packet, way: Way, now: Duration) -> Option<Duration> {
        let (own, other) = match way {
            Way::Out => (packet.from, packet.to),
            Way::In => (packet.to, packet.from),
        };
        let payload_bytes = packet.bytes.len().saturating_sub(HEADER_BYTES);
        match (own, other) {
            (_, Party::Lab) | (Party::Lab | Party::Attacker, _) => Some(now),
            (Party::Witness(id), _) => {
                let is_peers = matches!(other, Party::Witness(_));
                let is_capped = is_peers || self.network.link_mbit_s.is_some();
                let Queue { bottleneck, flow } = &mut *self.witnesses[id][way as usize].lock();
                let bottleneck = bottleneck.as_mut().filter(|_| is_capped);
                let passed = bottleneck.map_or(Some(now), |it| it.pass(now, payload_bytes));
                flow.count(is_peers, packet.bytes.len(), passed.map(|at| at - now));
                passed
            }
            (Party::Relay(number), _) => {
                let queues = &self.relays[number - self.network.relays.start];
                queues[way as usize].lock().pass(now, payload_bytes)
            }
            (Party::Citizen(id), _) => {
                let Some(mbit_s) = self.network.line_of(id).mbit_s else { return Some(now) };
                let idle = [Bottleneck::new(mbit_s, QUEUE_TIME_MAX); 2];
                self.citizens.lock().entry(id).or_insert(idle)[way as usize]
                    .pass(now, payload_bytes)
            }
        }
    }

    fn path(&self, from: Party, to: Party) -> Path {
        match (from, to) {
            (Party::Witness(from), Party::Witness(to)) => self.network.path(from, to),
            (Party::Citizen(citizen), Party::Witness(gateway) | Party::Relay(gateway))
            | (Party::Witness(gateway) | Party::Relay(gateway), Party::Citizen(citizen)) => {
                self.network.path_of_bot(citizen, gateway)
            }
            (Party::Witness(_), Party::Relay(_)) | (Party::Relay(_), Party::Witness(_)) => {
                self.network.path_of_relay()
            }
            _ => Path::default(),
        }
    }
}

pub struct Packet {
    pub from: Party,
    pub to: Party,
    pub bytes: Vec<u8>,
}

impl Packet {
    /// `None` for what no party sent to another, such as the kernel's own greetings in IPv6.
    fn parse(bytes: &[u8], links: &Links) -> Option<Self> {
        let party = |at: usize| {
            Party::at(*bytes.get(at..)?.first_chunk()?).filter(|&party| match party {
                Party::Witness(id) => id < links.witness_count(),
                Party::Relay(number) => links.relays().contains(&number),
                _ => true,
            })
        };
        let is_ipv4 = bytes.first()? >> 4 == 4;
        is_ipv4.then_some(Self { from: party(12)?, to: party(16)?, bytes: bytes.to_vec() })
    }
}

/// Ordered by time, and then by the order in which packets were sent.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Step {
    due: Duration,
    number: u64,
    /// Whether the receiver's queue is behind it.
    is_last: bool,
    /// Its place among the packets.
    slot: usize,
}

/// The packets of some senders. A pair's packets keep their order.
pub struct Router {
    links: Arc<Links>,
    seed: u64,
    /// With when each was last used.
    lines: HashMap<(Party, Party), (Line, Duration)>,
    forgot_at: Duration,
    steps: BinaryHeap<Reverse<Step>>,
    packets: slab::Slab<Packet>,
    count: u64,
}

impl Router {
    pub fn new(links: Arc<Links>, seed: u64) -> Self {
        let (lines, forgot_at, steps, packets) = Default::default();
        Self { links, seed, lines, forgot_at, steps, packets, count: 0 }
    }

    pub fn handle_packet(&mut self, now: Duration, bytes: &[u8]) {
        if now > self.forgot_at + FORGET_AFTER {
            self.lines.retain(|_, (_, used_at)| *used_at >= self.forgot_at);
            self.forgot_at = now;
        }
        let Some(packet) = Packet::parse(bytes, &self.links) else { return };
        let Some(left_at) = self.links.pass(&packet, Way::Out, now) else { return };
        self.count += 1;
        let (from, to, number) = (packet.from, packet.to, self.count);
        let new = || (Line::new(self.links.path(from, to), self.seed ^ number << 16), now);
        let (line, used_at) = self.lines.entry((from, to)).or_insert_with(new);
        *used_at = now;
        let Some(due) = line.carry(left_at) else { return };
        let slot = self.packets.insert(packet);
        self.steps.push(Reverse(Step { due, number, is_last: false, slot }));
    }

    /// The next packet that has arrived by now.
    pub fn poll_packet(&mut self, now: Duration) -> Option<Packet> {
        while self.steps.peek()?.0.due <= now {
            let Reverse(step) = self.steps.pop()?;
            if step.is_last {
                return Some(self.packets.remove(step.slot));
            }
            // By its due time, so that a late caller makes no burst of packets that came apart.
            match self.links.pass(&self.packets[step.slot], Way::In, step.due) {
                Some(due) => self.steps.push(Reverse(Step { due, is_last: true, ..step })),
                None => drop(self.packets.remove(step.slot)),
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::{Party::*, *};

    fn router(network: &str) -> Router {
        Router::new(Arc::new(Links::new(&toml::from_str(network).unwrap(), 3)), 1)
    }

    fn send(router: &mut Router, at_ms: u64, from: Party, to: Party, count: usize) {
        let mut packet = [0x45; 1_500];
        packet[12..16].copy_from_slice(&from.address().octets());
        packet[16..20].copy_from_slice(&to.address().octets());
        (0..count).for_each(|_| router.handle_packet(Duration::from_millis(at_ms), &packet));
    }

    /// In milliseconds, with each packet's sender.
    fn arrivals(router: &mut Router) -> Vec<(u64, Party)> {
        let mut all = Vec::new();
        for ms in 0..5_000 {
            let now = Duration::from_micros(1_000 * ms + 1);
            all.extend(std::iter::from_fn(|| router.poll_packet(now)).map(|it| (ms, it.from)));
        }
        all
    }

    /// At 12 Mbit/s a packet takes 1 ms in each queue.
    const NARROW: &str = "round_trip_ms = 200\nlink_mbit_s = 12";

    #[test]
    fn a_vote_waits_behind_updates_to_players_but_an_observer_does_not() {
        let mut router = router(NARROW);
        send(&mut router, 0, Witness(0), Citizen(7), 50);
        send(&mut router, 0, Witness(0), Witness(1), 1);
        send(&mut router, 0, Witness(0), Lab, 1);
        send(&mut router, 0, Witness(2), Witness(0), 1);
        let all = arrivals(&mut router);
        assert_eq!(all[0], (0, Witness(0)));
        assert_eq!(all[50..], [(50, Witness(0)), (102, Witness(2)), (152, Witness(0))]);
    }

    #[test]
    fn a_full_queue_drops_what_comes_next_either_way() {
        for (way, player, peer) in [
            (Way::Out, (Witness(0), Citizen(7)), (Witness(0), Witness(1))),
            (Way::In, (Attacker, Witness(0)), (Witness(1), Witness(0))),
        ] {
            let mut router = router("link_mbit_s = 12");
            send(&mut router, 0, player.0, player.1, 300);
            send(&mut router, 0, peer.0, peer.1, 1);
            let arrived = arrivals(&mut router).len() as u64;
            let flow = router.links.take_flows()[0][way as usize];
            assert_eq!(flow.players.dropped, 199);
            assert_eq!(flow.players.bytes, 101 * 1_500);
            assert_eq!(arrived + flow.peers.dropped, 102);
            assert!(flow.wait_ms_max >= 100);
        }
    }

    #[test]
    fn a_cap_between_witnesses_leaves_players_alone() {
        let mut router = router("witness_mbit_s = 12");
        send(&mut router, 0, Witness(0), Citizen(7), 300);
        send(&mut router, 0, Witness(0), Witness(1), 10);
        let all = arrivals(&mut router);
        assert_eq!((all.len(), all[299].0, all[309].0), (310, 0, 11));
    }

    #[test]
    fn each_bot_has_a_line_of_its_own_with_its_delay_and_rate() {
        let mut router = router("lines = [{ percent = 100, round_trip_ms = 80, mbit_s = 1.2 }]");
        send(&mut router, 0, Witness(0), Citizen(7), 2);
        send(&mut router, 0, Witness(1), Citizen(8), 1);
        send(&mut router, 1, Citizen(7), Witness(0), 1);
        let expected = [(50, Witness(0)), (50, Witness(1)), (51, Citizen(7)), (60, Witness(0))];
        assert_eq!(arrivals(&mut router), expected);
    }

    #[test]
    fn witnesses_and_lines_each_lose_their_own_share() {
        let lossy = "loss_percent = 10\nlines = [{ percent = 100, loss_percent = 30 }]";
        for (to, expected) in [(Witness(1), 9_000), (Citizen(7), 7_000), (Lab, 10_000)] {
            let mut router = router(lossy);
            send(&mut router, 0, Witness(0), to, 10_000);
            assert!(arrivals(&mut router).len().abs_diff(expected) < 200, "to {to:?}");
        }
    }
}
