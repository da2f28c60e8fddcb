//! Prints the processor time of one witness's links to 63 others, on real sockets with round trips
//! of 200 to 210 ms. The argument is how many times the peak's bytes each lane has.

use hollowmere_network::{
    Channel, Deliver, Network, Outbox, Sockets, To, connect,
    links::{Datagrams, Setup, VERSIONS, Wire},
};
use hollowmere_testing::{TestCommittee, net::tick_of_traffic};
use std::{
    fs,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEATS: usize = 64;
const TICKS: u32 = 15;
const TICK: Duration = Duration::from_millis(600);

#[derive(Default)]
struct Count(AtomicUsize);

impl Deliver for Count {
    fn deliver(&self, _: u16, _: Channel, _: bytes::Bytes) {
        self.0.fetch_add(1, Relaxed);
    }
}

/// Holds back what a peer sends for the whole round trip.
struct Far(mpsc::Sender<(Instant, SocketAddr, Vec<u8>, usize)>);

impl Far {
    fn new(sockets: Arc<Sockets>, delay: Duration) -> Self {
        let (sender, flying) = mpsc::channel::<(Instant, _, Vec<u8>, _)>();
        thread::spawn(move || {
            for (sent_at, to, bytes, each_bytes) in flying {
                thread::sleep(sent_at + delay - Instant::now());
                sockets.send(Datagrams { to, from: None, bytes: &bytes, each_bytes });
            }
        });
        Self(sender)
    }
}

impl Wire for Far {
    fn send(&self, Datagrams { to, bytes, each_bytes, .. }: Datagrams) {
        let _ = self.0.send((Instant::now(), to, bytes.to_vec(), each_bytes));
    }
}

fn start(
    world: &TestCommittee,
    seat: usize,
    hub: Option<SocketAddr>,
    inbox: Arc<Count>,
) -> (Arc<Network>, SocketAddr) {
    let sockets = Sockets::bind(([127, 0, 0, 1], 0).into(), hub.map_or(SEATS, |_| 1)).unwrap();
    let setup = Setup {
        founding: world.founding.clone(),
        key: world.keys[seat].ed25519().clone(),
        addresses: hub.iter().map(|&it| ("witness-0".into(), it.into())).collect(),
        versions: VERSIONS,
        build: String::new(),
        inbox,
    };
    let delay = Duration::from_micros(200_000 + 160 * seat as u64);
    let wire: Arc<dyn Wire> =
        if hub.is_some() { Arc::new(Far::new(sockets.clone(), delay)) } else { sockets.clone() };
    (connect(setup, sockets.clone(), wire).unwrap(), sockets.address())
}

fn main() {
    let factor = std::env::args().nth(1).map_or(1.0, |it| it.parse().expect("it is a number"));
    let (world, heard) = (TestCommittee::of(SEATS), Arc::new(Count::default()));
    let (hub, address) = start(&world, 0, None, heard.clone());
    let task = fs::read_dir("/proc/self/task").unwrap().last().unwrap().unwrap().path();
    let usage = || {
        let text = fs::read_to_string(task.join("schedstat")).unwrap();
        Vec::from_iter(text.split_whitespace().map(|it| it.parse::<u64>().unwrap()))
    };
    let peers = (1..SEATS).map(|seat| start(&world, seat, Some(address), heard.clone()).0);
    let all = Vec::from_iter(peers.chain([hub]));
    thread::sleep(Duration::from_secs(3));

    let (began_at, before) = (Instant::now(), usage());
    for tick in 0..TICKS {
        for (at, channel, bytes) in tick_of_traffic(1) {
            thread::sleep(began_at + TICK * tick + at - Instant::now());
            let factor = if channel == Channel::Batches { factor } else { 1.0 };
            let message = bytes::Bytes::from(vec![1; (bytes as f64 * factor) as usize]);
            all.iter().for_each(|network| network.send(To::All, channel, message.clone()));
        }
    }
    thread::sleep(TICK);
    let each = |at: usize| (usage()[at] - before[at]) / u64::from(TICKS);
    println!("{:.1} ms and {} wake-ups a tick", each(0) as f64 / 1e6, each(2));
    assert_eq!(heard.0.load(Relaxed), 2 * (SEATS - 1) * tick_of_traffic(1).len() * TICKS as usize);
}
