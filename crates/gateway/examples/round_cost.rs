//! What logins and rounds cost a gateway in bytes and processor time, for each form of update.
//!
//! `round_cost ONLINE CITIZENS ENTITIES CROWD PLAYERS`, where each of those online acts 0.75 times a second and CROWD of them
//! stand in one area. Three gateways are shown the same ticks in turn, and each has the same PLAYERS on loopback. Those
//! only read, between the rounds. The time includes the kernel's, for both ends of the connections. Linux only.

#[path = "../tests/stage/mod.rs"]
mod stage;

use hollowmere_gateway::{Limits, Recent, Serving};
use hollowmere_protocol::{
    EntityId, WorldParams,
    api::{Follow, Request, STREAM_PATH},
    encode,
};
use hollowmere_testing::{Load, Traffic};
use socket2::{SockFilter, SockRef};
use stage::{Stage, port::Backstage};
use std::{
    collections::BTreeSet,
    fs,
    io::Read,
    net::TcpStream,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread::sleep,
    time::Duration,
};
use tokio_tungstenite::tungstenite::{self, Message, WebSocket, protocol::WebSocketConfig};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// By then nearly all who are online have come home.
const WARMING_TICKS: usize = 30;
const TICKS_IN_A_RUN: usize = 8;

struct Bench {
    name: &'static str,
    backstage: Arc<Backstage>,
    serving: Serving,
    threads: BTreeSet<PathBuf>,
    players: Vec<WebSocket<TcpStream>>,
    /// Since the last report.
    cpu_ns: u64,
    bytes: u64,
}

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<u32>().unwrap()));
    let [online, citizens, entities, crowd, player_count] = numbers[..] else {
        panic!("give ONLINE CITIZENS ENTITIES CROWD PLAYERS")
    };
    let mut stage = Stage::of(64, WorldParams::derive(1, citizens, entities, 4), 0);
    let load =
        Load { crowd, churn_per_tick: 0, ..Load::uneven(online, online as usize * 45 / 100) };
    let mut traffic = Traffic::new(&stage.ticks[0].world, &stage.founding.world, load, 5);
    let mut active = BTreeSet::new();
    for _ in 0..WARMING_TICKS {
        active.extend(play_a_tick(&mut stage, &mut traffic));
    }
    let step = active.len() / player_count as usize;
    let ids = Vec::from_iter(active.into_iter().step_by(step).take(player_count as usize));

    let forms = [("packed", false), ("lean", true), ("lean, all lines lossy", true)];
    let mut benches = forms.map(|(name, is_lean)| Bench::log_in(name, &stage, &ids, is_lean));
    let drop_all = [SockFilter::new(0x06, 0, 0, 0)];
    let lossy = benches[2].players.iter();
    lossy.for_each(|it| SockRef::from(it.get_ref()).attach_filter(&drop_all).unwrap());
    for run in 0..4 {
        for tick in 0..TICKS_IN_A_RUN {
            play_a_tick(&mut stage, &mut traffic);
            // Whichever is first finds the least in the processor's cache.
            for at in 0..benches.len() {
                benches[(at + tick) % forms.len()].show(stage.recent(stage.newest()));
            }
            for player in benches[2].players.iter().filter(|_| (run, tick) == (0, 0)) {
                SockRef::from(player.get_ref()).detach_filter().unwrap();
            }
        }
        let what = if run == 0 { "an update, warming up" } else { "an update" };
        benches.iter_mut().for_each(|bench| bench.report(what, TICKS_IN_A_RUN));
    }
    for _ in 0..3 {
        let bench = &mut benches[2];
        for has_filler in [false, true] {
            let before = bench.gateway_cpu_ns();
            for player in &mut bench.players {
                player.send(Message::binary(encode(&Request::Record))).unwrap();
                if has_filler {
                    player.send(Message::binary(encode(&Request::Filler))).unwrap();
                }
            }
            sleep(Duration::from_millis(100));
            bench.cpu_ns = bench.gateway_cpu_ns() - before;
            bench.report(if has_filler { "a request and its filler" } else { "a request" }, 1);
        }
    }
}

/// Returns those who acted.
fn play_a_tick(stage: &mut Stage, traffic: &mut Traffic) -> Vec<EntityId> {
    let inputs = traffic.inputs(&stage.ticks.last().unwrap().world, stage.newest() + 1);
    stage.advance(inputs.to_vec());
    traffic.handle_executed(stage.ticks.last().unwrap().executed.as_ref().unwrap());
    // Older worlds take much memory.
    if let Some(oldest) = stage.ticks.len().checked_sub(Recent::TICKS_MAX) {
        let kept = stage.ticks[oldest].clone();
        stage.ticks[..oldest].fill(kept);
    }
    inputs.iter().map(|action| action.citizen).collect()
}

impl Bench {
    fn log_in(name: &'static str, stage: &Stage, ids: &[EntityId], is_lean: bool) -> Self {
        let limits = Limits {
            link_mbit_s: 10_000,
            cores: 8,
            connections_per_address: u32::MAX,
            player_mb_per_address_per_s: u32::MAX,
            messages_per_address_per_s: u32::MAX,
            ..Limits::default()
        };
        let (stage, others) = (stage.fork(), threads());
        let (backstage, serving) = Backstage::serve(stage, limits, 2);
        sleep(Duration::from_millis(100));
        let threads = &threads() - &others;
        let url = format!("ws://{}{STREAM_PATH}", serving.address);
        let config = WebSocketConfig::default().read_buffer_size(1 << 10);
        let mut bench =
            Self { name, backstage, serving, threads, players: Vec::new(), cpu_ns: 0, bytes: 0 };
        let before = bench.gateway_cpu_ns();
        for &id in ids {
            let socket = TcpStream::connect(bench.serving.address).unwrap();
            socket.set_nodelay(true).unwrap();
            let (mut player, _) =
                tungstenite::client::client_with_config(&url, socket, Some(config)).unwrap();
            let hello = Request::Hello(bench.backstage.hello(Follow::Citizen(id), None));
            for request in is_lean.then_some(Request::Lean).into_iter().chain([hello]) {
                player.send(Message::binary(encode(&request))).unwrap();
            }
            let mut lengths = std::iter::repeat_with(|| player.read().unwrap().len() as u64);
            bench.bytes += lengths.find(|&length| length > 100).unwrap();
            player.get_ref().set_nonblocking(true).unwrap();
            bench.players.push(player);
        }
        bench.cpu_ns = bench.gateway_cpu_ns() - before;
        bench.report("a login", 1);
        bench
    }

    fn show(&mut self, recent: Recent) {
        let (tick, counters) =
            (recent.newest().unwrap().certified.tick(), &self.serving.gateway.counters);
        // Freeing a tick is no part of a round.
        let _earlier = self.backstage.recent.borrow().clone();
        let before = (self.gateway_cpu_ns(), counters.bytes_sent.load(Relaxed));
        self.backstage.recent.send_replace(recent.into());
        while self.backstage.rounds.lock().last().is_none_or(|round| round.tick < tick) {
            sleep(Duration::from_millis(1));
        }
        self.cpu_ns += self.gateway_cpu_ns() - before.0;
        self.bytes += counters.bytes_sent.load(Relaxed) - before.1;
        let mut buffer = vec![0; 1 << 20];
        self.players.iter_mut().for_each(|player| drop(player.get_mut().read(&mut buffer)));
    }

    fn report(&mut self, what: &str, count: usize) {
        let count = (count * self.players.len()) as u64;
        let (bytes, ns) = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.cpu_ns));
        println!(
            "{what}, {}: {} bytes, {:.1} us",
            self.name,
            bytes / count,
            (ns / count) as f64 / 1e3
        );
    }

    fn gateway_cpu_ns(&self) -> u64 {
        let stats = self.threads.iter().flat_map(|it| fs::read_to_string(it.join("schedstat")));
        stats.map(|it| it.split(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    }
}

fn threads() -> BTreeSet<PathBuf> {
    fs::read_dir("/proc/self/task").unwrap().flatten().map(|thread| thread.path()).collect()
}
