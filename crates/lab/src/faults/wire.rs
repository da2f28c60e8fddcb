//! How long a message takes between two witnesses. No I/O: times go in and come out.

use std::time::{Duration, SystemTime};

use hollowmere_network::{
    Backlog,
    links::{Class, redundancy::*},
};
use hollowmere_testing::path::Line;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use super::cards::{Queue, Way};
use crate::workload::Network;

const SEGMENT_BYTES: usize = 1448;
/// Linux's least retransmission timeout.
const TIMEOUT_MIN: Duration = Duration::from_millis(200);
/// After this many lost copies of one segment, the message counts as lost with its connection.
const RESENDS_MAX: i32 = 8;

/// One direction of a witness's network card, which its streams share fairly: a message waits
/// behind those of its own stream, but not behind bulk data in others.
pub struct Cap {
    bits_per_s: Option<f64>,
    busy_until: Vec<SystemTime>,
    /// In place of those, if players share it.
    queue: Option<Queue>,
}

impl Cap {
    pub fn new(network: &Network, witness: usize, way: Way, links: usize) -> Self {
        let bits_per_s = network.witness_mbit_s.map(|mbit_s| mbit_s * 1e6);
        let queue = network.queue(witness, way);
        Self { bits_per_s, busy_until: vec![SystemTime::UNIX_EPOCH; links], queue }
    }

    /// Of a link that has an even part of the card. `None` if links have no queues of their own.
    pub fn backlog(&self, now: SystemTime, link: usize, peer_count: usize) -> Option<Backlog> {
        let bytes_per_s = self.bits_per_s? / 8.0 / peer_count as f64;
        let time = self.busy_until.get(link)?.duration_since(now).unwrap_or_default();
        let bytes = (time.as_secs_f64() * bytes_per_s) as usize;
        Some(Backlog { bytes, bytes_per_s: bytes_per_s as usize, is_choked: false })
    }

    /// Of the card that players share, if they do.
    pub fn shared_queue(&self, now: SystemTime) -> Duration {
        let empty_at = self.queue.as_ref().map_or(now, |queue| queue.pass(now, 0));
        empty_at.duration_since(now).unwrap_or_default()
    }

    /// When the last byte has passed.
    pub fn pass(&mut self, now: SystemTime, link: usize, bytes: usize) -> SystemTime {
        if let Some(queue) = &self.queue {
            return queue.pass(now, bytes);
        }
        let Some(bits_per_s) = self.bits_per_s else { return now };
        let alone = Duration::from_secs_f64(bytes as f64 * 8.0 / bits_per_s);
        let others = self.busy_until.iter().enumerate().filter(|&(other, _)| other != link);
        let backlogs = others.filter_map(|(_, until)| until.duration_since(now).ok());
        // Each busy link sends as much meanwhile, if it has that much.
        let shared: Duration = backlogs.map(|backlog| backlog.min(alone)).sum();
        self.busy_until[link] = self.busy_until[link].max(now) + alone + shared;
        self.busy_until[link]
    }
}

/// The distance to one witness.
pub struct Distance {
    /// From each of the others.
    round_trips: Vec<Duration>,
    jitter: Duration,
    loss: f64,
    rng: Xoshiro256PlusPlus,
    /// From each of the others. Empty with plain links.
    lines: Vec<Line>,
}

impl Distance {
    pub fn new(network: &Network, to: usize, witness_count: usize, seed: u64) -> Self {
        let round_trip =
            |from| Duration::from_secs_f64(network.round_trip_ms_between(from, to) / 1e3);
        let line = |from| Line::new(network.path(from, to), seed ^ (from as u64) << 48);
        Self {
            lines: (0..witness_count).filter(|_| !network.plain_links).map(line).collect(),
            round_trips: (0..witness_count).map(round_trip).collect(),
            jitter: Duration::from_secs_f64(network.jitter_ms / 1e3),
            loss: network.loss_percent / 100.0,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// The time of one hop. Congestion control is left out.
    pub fn hop(
        &mut self,
        from: usize,
        class: Class,
        bytes: usize,
        now: SystemTime,
    ) -> Option<Duration> {
        let round_trip = *self.round_trips.get(from)?;
        let hop = (round_trip + self.jitter.mul_f64(self.rng.random())) / 2;
        let now = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        match self.lines.get_mut(from) {
            _ if self.loss == 0.0 => Some(hop),
            Some(line) => Some(hop + mended(line, class, bytes, now)?),
            None => Some(hop + self.resent(round_trip, bytes)?),
        }
    }

    /// What loss adds on a plain link. The first resend follows after a round trip and a quarter,
    /// later ones after a timeout that doubles.
    fn resent(&mut self, round_trip: Duration, bytes: usize) -> Option<Duration> {
        let mut delay = Duration::ZERO;
        let segments = bytes.div_ceil(SEGMENT_BYTES).max(1) as f64;
        let luck: f64 = self.rng.random();
        for copies in 1..=RESENDS_MAX {
            let all_arrived = (1.0 - self.loss.powi(copies)).powf(segments);
            if luck < all_arrived {
                return Some(delay);
            }
            delay += resend_after(round_trip, copies);
        }
        None
    }
}

fn resend_after(round_trip: Duration, lost_copies: i32) -> Duration {
    match lost_copies {
        1 => round_trip * 5 / 4,
        _ => (round_trip + TIMEOUT_MIN) * (1 << (lost_copies - 2)),
    }
}

/// What loss adds on the links that ship. Parity restores what it can, and the rest is resent.
fn mended(line: &mut Line, class: Class, bytes: usize, now: Duration) -> Option<Duration> {
    let (round_trip, count) = (2 * line.path.hop, bytes.div_ceil(PAYLOAD_BYTES_MIN).max(1));
    let has_parity = (class != Class::Asks || count == 1)
        && round_trip >= PARITY_ROUND_TRIP_MIN
        && line.path.loss < LOSS_OF_A_FULL_PATH;
    let (mut delay, mut missing) = (Duration::ZERO, 0);
    for group in (0..count).step_by(GROUP_MAX).map(|first| GROUP_MAX.min(count - first)) {
        let lost = (0..group).filter(|_| line.loses(now)).count();
        if lost > 0 {
            let parity = if has_parity { parity_count(group, line.path.loss) } else { 0 };
            let times = (0..parity).map(|nth| if group == 1 { REPEATS[nth] } else { GROUP_TIME });
            match times.filter(|&later| !line.loses(now + later)).nth(lost - 1) {
                Some(later) => delay = delay.max(later),
                None => missing += lost,
            }
        }
    }
    for copies in 1..=RESENDS_MAX {
        if missing == 0 {
            return Some(delay);
        }
        delay += resend_after(round_trip, copies);
        missing = (0..missing).filter(|_| line.loses(now + delay)).count();
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_network::Channel;
    use hollowmere_testing::{
        TestCommittee,
        net::{Net, tick_of_traffic},
    };

    /// Compares the share of messages that parity delays, and the share that wait for a resend.
    #[test]
    fn the_model_delays_as_many_messages_as_the_links_that_ship() {
        const TICKS: u32 = 1_000;
        let (world, ms) = (TestCommittee::of(4), Duration::from_millis);
        for (loss_percent, loss_burst_ms) in [(1.0, 0.0), (5.0, 0.0), (2.0, 50.0)] {
            let network =
                Network { round_trip_ms: 200.0, loss_percent, loss_burst_ms, ..Network::default() };
            let mut net = Net::new(network.path(0, 1), 1);
            (0..2).for_each(|seat| net.start(seat, &world.founding, &world.keys[seat]));
            net.run_ms(3_000);
            net.play(20, 1, |_| {});
            let real = net.play(TICKS, 1, |_| {});

            let mut model = Distance::new(&network, 1, 4, 1);
            for (channel, real) in [Channel::Votes, Channel::Batches].into_iter().zip(real) {
                let plan = (0..2 * TICKS).flat_map(|tick| tick_of_traffic(1).map(|it| (tick, it)));
                let hops = plan.filter(|(_, it)| it.1 == channel).map(|(tick, (at, _, bytes))| {
                    let now = SystemTime::UNIX_EPOCH + ms(600) * tick + at;
                    model.hop(0, Class::of(channel), bytes, now).unwrap()
                });
                let modelled = Vec::from_iter(hops);
                for (over_ms, slack) in [(104, 0.005), (170, 0.001)] {
                    let [real, modelled] = [&real, &modelled].map(|delays| {
                        delays.iter().filter(|&&it| it > ms(over_ms)).count() as f64
                            / delays.len() as f64
                    });
                    let case = (loss_percent, channel, over_ms, real, modelled);
                    println!("{case:?}");
                    assert!(real.max(modelled) <= 2.0 * real.min(modelled) + slack, "{case:?}");
                }
            }
        }
    }
}
