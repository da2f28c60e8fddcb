//! The links that ship, on a pretend network of packets and a pretend clock.

use crate::path::{Bottleneck, HEADER_BYTES, Line, Path};
use bytes::Bytes;
use hollowmere_network::{
    Channel, Deliver, To,
    links::{Class, Datagrams, Links, Setup, VERSIONS, Wire},
};
use hollowmere_protocol::{Founding, WitnessId, keys::WitnessKey};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng};
use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

/// The address of a machine, by its number.
pub fn home(machine: usize) -> SocketAddr {
    SocketAddr::from(([127, 1, (machine >> 8) as u8, machine as u8], 1000 + machine as u16))
}

pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub bytes: Vec<u8>,
}

pub struct Heard {
    pub at: Duration,
    /// The receiver's machine.
    pub by: usize,
    pub from: WitnessId,
    pub channel: Channel,
    pub message: Bytes,
}

/// What one machine has sent and been delivered since it was last asked.
#[derive(Default)]
struct Tray {
    sent: Mutex<Vec<(SocketAddr, Vec<u8>)>>,
    delivered: Mutex<Vec<(WitnessId, Channel, Bytes)>>,
}

impl Wire for Tray {
    fn send(&self, Datagrams { to, bytes, each_bytes, .. }: Datagrams) {
        self.sent.lock().extend(bytes.chunks(each_bytes).map(|datagram| (to, datagram.to_vec())));
    }
}

impl Deliver for Tray {
    fn deliver(&self, from: WitnessId, channel: Channel, message: Bytes) {
        self.delivered.lock().push((from, channel, message));
    }

    fn is_chain_loaded(&self) -> bool {
        true
    }
}

struct Machine {
    links: Links,
    tray: Arc<Tray>,
    wake_at: Duration,
    stalled_until: Duration,
}

impl Machine {
    fn next_turn(&self) -> Duration {
        self.wake_at.max(self.stalled_until)
    }
}

/// What a story does to a packet that is about to arrive.
pub enum Fate {
    Arrives,
    Lost,
    HeldUntil(Duration),
}

pub struct Net {
    pub now: Duration,
    pub heard: Vec<Heard>,
    pub meddle: Box<dyn FnMut(&Packet) -> Fate>,
    /// On what a machine sends.
    pub bottlenecks: BTreeMap<usize, Bottleneck>,
    /// Packets and bytes, headers included, by sender and receiver.
    pub sent: BTreeMap<(usize, usize), (usize, usize)>,
    /// What every name stands for.
    pub named: Vec<SocketAddr>,
    /// The machines behind a NAT, and the one address at which it shows and reaches each.
    pub translated: BTreeMap<usize, SocketAddr>,
    /// Lookups get no answer while this is true.
    pub do_lookups_hang: bool,
    path: Path,
    seed: u64,
    /// What the links draw from.
    rng: StdRng,
    began_at: Instant,
    machines: BTreeMap<usize, Machine>,
    lines: BTreeMap<(usize, usize), Line>,
    flying: BTreeMap<(Duration, u64), Packet>,
    packet_count: u64,
}

impl Net {
    pub fn new(path: Path, seed: u64) -> Self {
        let (now, heard, bottlenecks, sent, machines, lines, flying) = Default::default();
        let (meddle, began_at) =
            (Box::new(|_: &Packet| Fate::Arrives), hollowmere_network::clock_start());
        let packet_count = 0;
        Self {
            now,
            heard,
            meddle,
            bottlenecks,
            sent,
            named: Vec::new(),
            translated: BTreeMap::new(),
            do_lookups_hang: false,
            path,
            seed,
            rng: StdRng::seed_from_u64(seed),
            began_at,
            machines,
            lines,
            flying,
            packet_count,
        }
    }

    /// Its list has each founder at the machine of its seat's number. Replaces what ran there.
    pub fn start(&mut self, machine: usize, founding: &Arc<Founding>, key: &WitnessKey) {
        self.start_with(machine, founding, key, |_| {});
    }

    pub fn start_with(
        &mut self,
        machine: usize,
        founding: &Arc<Founding>,
        key: &WitnessKey,
        change: impl FnOnce(&mut Setup),
    ) {
        let tray = Arc::<Tray>::default();
        let founders = founding.witnesses.iter().enumerate();
        let mut setup = Setup {
            founding: founding.clone(),
            key: key.ed25519().clone(),
            addresses: founders
                .map(|(seat, card)| (card.name.clone(), home(seat).into()))
                .collect(),
            versions: VERSIONS,
            build: format!("build {machine}"),
            inbox: tray.clone(),
        };
        change(&mut setup);
        let links = Links::new(setup, tray.clone(), &mut self.rng, self.began_at + self.now);
        self.machines
            .insert(machine, Machine { links, tray, wake_at: self.now, stalled_until: self.now });
    }

    pub fn kill(&mut self, machine: usize) {
        self.machines.remove(&machine);
    }

    /// Its links get no turn for so long.
    pub fn stall(&mut self, machine: usize, span: Duration) {
        self.machines.get_mut(&machine).expect("it runs").stalled_until = self.now + span;
    }

    pub fn upgrade(&mut self, machine: usize, upgrade: hollowmere_protocol::Upgrade) {
        let machine = self.machines.get_mut(&machine).expect("it runs");
        machine.links.handle_upgrade(upgrade, self.began_at + self.now);
    }

    /// The time, as an [`hollowmere_network::Uplink`] is told it.
    pub fn moment(&self) -> hollowmere_protocol::time::Instant {
        hollowmere_network::moment(self.began_at + self.now)
    }

    pub fn links(&self, machine: usize) -> &Links {
        &self.machines[&machine].links
    }

    pub fn send(&mut self, machine: usize, to: To, channel: Channel, message: impl Into<Bytes>) {
        let machine = self.machines.get_mut(&machine).expect("it was started");
        machine.links.handle_message(to, channel, message.into(), self.began_at + self.now);
        machine.wake_at = self.now;
    }

    pub fn write_unframed(&mut self, machine: usize, class: Class, bytes: Vec<u8>) {
        let machine = self.machines.get_mut(&machine).expect("it was started");
        machine.links.write_unframed(class, bytes.into());
        machine.wake_at = self.now;
    }

    /// Puts a packet on its way. Returns whether it will arrive.
    pub fn launch(&mut self, packet: Packet) -> bool {
        let (ends, length) = ((packet.from, packet.to), packet.bytes.len());
        let (count, bytes) = self.sent.entry(ends).or_default();
        (*count, *bytes) = (*count + 1, *bytes + HEADER_BYTES + length);
        let seed = self.seed << 32 ^ (ends.0 << 16 ^ ends.1) as u64;
        let line = self.lines.entry(ends).or_insert_with(|| Line::new(self.path, seed));
        let narrow = self.bottlenecks.get_mut(&packet.from);
        let left_at = narrow.map_or(Some(self.now), |narrow| narrow.pass(self.now, length));
        left_at.and_then(|at| line.carry(at)).map(|due| self.fly(due, packet)).is_some()
    }

    fn fly(&mut self, due: Duration, packet: Packet) {
        self.packet_count += 1;
        self.flying.insert((due, self.packet_count), packet);
    }

    pub fn run_ms(&mut self, ms: u64) {
        self.run_until(self.now + Duration::from_millis(ms));
    }

    pub fn run_until(&mut self, end: Duration) {
        loop {
            let arrival = self.flying.first_key_value().map(|((due, _), _)| *due);
            let wakes = self.machines.values().map(Machine::next_turn);
            match wakes.chain(arrival).min().filter(|&next| next <= end) {
                Some(next) => self.now = self.now.max(next),
                None => return self.now = end,
            }
            self.land();
            self.poll();
        }
    }

    fn land(&mut self) {
        while let Some(first) = self.flying.first_entry().filter(|it| it.key().0 <= self.now) {
            let packet = first.remove();
            match ((self.meddle)(&packet), self.machines.get_mut(&packet.to)) {
                (Fate::HeldUntil(due), _) if due > self.now => self.fly(due, packet),
                (Fate::Lost, _) | (_, None) => {}
                (_, Some(machine)) => {
                    let now = self.began_at + self.now;
                    let from = self.translated.get(&packet.from).copied();
                    let from = from.unwrap_or(home(packet.from));
                    machine.links.handle_datagram(from, None, &packet.bytes, now);
                    machine.wake_at = self.now;
                }
            }
        }
    }

    fn poll(&mut self) {
        let (at, mut packets) = (self.now, Vec::new());
        for (&by, machine) in self.machines.iter_mut().filter(|(_, it)| it.next_turn() <= at) {
            while !self.do_lookups_hang
                && let Some((key, _)) = machine.links.poll_lookup()
            {
                machine.links.handle_lookup(key, Ok(self.named.clone()), self.began_at + at);
            }
            let wait = machine.links.poll(self.began_at + at) - (self.began_at + at);
            // As a real timer does.
            machine.wake_at =
                at + Duration::from_millis(wait.as_nanos().div_ceil(1_000_000) as u64);
            for (from, channel, message) in machine.tray.delivered.lock().drain(..) {
                self.heard.push(Heard { at, by, from, channel, message });
            }
            for (to, bytes) in machine.tray.sent.lock().drain(..) {
                let behind_a_nat = self.translated.iter().find(|(_, at)| **at == to);
                let at_home = Some(usize::from(to.port() - home(0).port()))
                    .filter(|machine| to.is_ipv4() && !self.translated.contains_key(machine));
                let to = behind_a_nat.map(|(&machine, _)| machine).or(at_home);
                packets.extend(to.map(|to| Packet { from: by, to, bytes }));
            }
        }
        for packet in packets {
            self.launch(packet);
        }
    }
}

/// What one witness sends another in a tick of the peak: the moment, the channel and the bytes.
/// A lane of `factor` 1 is an average one, and the busiest of 64 has 4.
pub fn tick_of_traffic(factor: usize) -> [(Duration, Channel, usize); 7] {
    let vote = |ms| (Duration::from_millis(ms), Channel::Votes, 150);
    let batch = |ms, bytes| (Duration::from_millis(ms), Channel::Batches, factor * bytes);
    [
        vote(105),
        batch(115, 13_600),
        vote(205),
        vote(215),
        vote(320),
        batch(355, 13_600),
        batch(475, 6_800),
    ]
}

impl Net {
    /// Machines 0 and 1 send each other [`tick_of_traffic`], and `beside` is called every millisecond.
    /// Returns the sorted delays of the votes and of the batches. One that never came took an hour.
    pub fn play(
        &mut self,
        ticks: u32,
        factor: usize,
        mut beside: impl FnMut(&mut Self),
    ) -> [Vec<Duration>; 2] {
        let plan = tick_of_traffic(factor);
        for ms in 0..u64::from(ticks) * 600 {
            let due = plan.iter().find(|(at, ..)| *at == Duration::from_millis(ms % 600));
            if let Some(&(_, channel, bytes)) = due {
                let mut message = (self.now.as_micros() as u64).to_le_bytes().to_vec();
                message.resize(bytes, 0);
                (0..2).for_each(|machine| self.send(machine, To::All, channel, message.clone()));
            }
            beside(self);
            self.run_ms(1);
        }
        self.run_ms(3_000);
        [Channel::Votes, Channel::Batches].map(|channel| {
            let heard = self.heard.extract_if(.., |heard| heard.channel == channel);
            let mut delays = Vec::from_iter(heard.map(|heard| {
                let sent_us = *heard.message.first_chunk().expect("it begins with its time");
                heard.at - Duration::from_micros(u64::from_le_bytes(sent_us))
            }));
            let count = 2 * ticks as usize * plan.iter().filter(|it| it.1 == channel).count();
            delays.sort_unstable();
            delays.resize(count.max(delays.len()), Duration::from_hours(1));
            delays
        })
    }
}
