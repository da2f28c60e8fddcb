//! The witness's own download and serving code, in real time, with the links between them modelled.

use super::{
    stage::{Chores, LoadArgs, Stage},
    tenths,
};
use anyhow::Result;
use commonware_runtime::{Clock, Runner, Supervisor, tokio as runtime};
use hollowmere_network::Peers;
use hollowmere_protocol::{Certified, WitnessId, decode};
use hollowmere_rules::Hollowmere;
use hollowmere_state::{Disk, Execute, Executor, Folder, Store, Threads, World, catch_up::Request};
use hollowmere_witness::snapshot::{Snapshots, Wanted};
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::{
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

const ONE_WAY: Duration = Duration::from_millis(100);
const LINK_BYTES_PER_S: f64 = 125e6;
/// What one TCP connection carried at this round trip on the test machines.
const STREAM_BYTES_PER_S: f64 = 14.6e6;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    load: LoadArgs,
    #[arg(long, default_value_t = 63)]
    peers: usize,
    /// This many of the peers name their snapshots and then answer nothing.
    #[arg(long, default_value_t = 0)]
    stalling: usize,
    /// Check the pages and throw them away, where the disk has no room for a second state.
    #[arg(long)]
    discard: bool,
}

pub fn run(args: &Args, dir: &Path, threads: &Threads) -> Result<Value> {
    let stage = Stage::open(dir, 64, threads)?;
    let scratch = tempfile::tempdir_in(dir)?;
    let folder = Folder::open(scratch.path())?;
    let disk: Arc<dyn Disk> =
        if args.discard { Arc::new(WithoutPages(folder)) } else { Arc::new(folder) };
    let store = Arc::new(Store::open(disk, &stage.committee.founding, threads)?.0);
    let (done, tip) = (AtomicBool::new(false), AtomicU64::new(0));
    let (stage, done, tip) = (&stage, &done, &tip);
    let mut result = thread::scope(|scope| {
        runner(dir).start(async |context| {
            let network = Network::new(&context, stage, args.peers, args.stalling, threads);
            let served = network.clone();
            let playing = scope.spawn(move || play(args, stage, &served, threads, done, tip));
            let result = network.download(stage, store, World::default(), threads).await;
            done.store(true, Relaxed);
            playing.join().expect("it does not panic").and(result)
        })
    })?;
    result["ticks_behind_at_the_end"] =
        (tip.load(Relaxed) - result["tick"].as_u64().unwrap_or(0)).into();
    result["world"] = json!(stage.committee.founding.world);
    result["load"] = args.load.describe();
    result["pages_discarded"] = args.discard.into();
    Ok(result)
}

/// Brings `old`, an earlier world of the same store, to the stage's world.
pub fn repair(stage: &Stage, old: World, threads: &Threads) -> Result<Value> {
    runner(stage.folder.parent().unwrap_or(&stage.folder)).start(async |context| {
        let network = Network::new(&context, stage, 63, 0, threads);
        network.download(stage, stage.store.clone(), old, threads).await
    })
}

fn runner(dir: &Path) -> runtime::Runner {
    runtime::Runner::new(runtime::Config::new().with_storage_directory(dir.join("unused")))
}

/// The world moves on at its real pace until the download is done.
fn play(
    args: &Args,
    stage: &Stage,
    network: &Network,
    threads: &Threads,
    done: &AtomicBool,
    tip: &AtomicU64,
) -> Result<()> {
    let executor = Executor::new(stage.committee.founding.clone(), &Hollowmere, threads.clone());
    let (mut traffic, mut chores) = (args.load.traffic(stage), Chores::start(stage, false));
    let (mut world, mut header) = (stage.world.clone(), stage.certified.header);
    while !done.load(Relaxed) {
        let next_at = Instant::now() + stage.committee.founding.tick_length();
        let inputs = traffic.inputs(&world, header.tick + 1);
        let executed = executor.execute(&world, &header, &inputs)?;
        traffic.handle_executed(&executed);
        (world, header) = (executed.world.clone(), executed.header);
        let certified = stage.committee.certify(header);
        network.offer(&world, &certified);
        tip.store(header.tick.0, Relaxed);
        chores.handle_tick(inputs, executed, &certified);
        thread::sleep(next_at.saturating_duration_since(Instant::now()));
    }
    chores.finish().map(drop)
}

/// Peers that share one copy of the world, each with a connection into the downloader's one link.
struct Network {
    context: runtime::Context,
    peers: Vec<(Snapshots, Pipe)>,
    stalling: usize,
    link: Pipe,
    bytes: [AtomicU64; 2],
}

/// When it will have carried all that it was given.
struct Pipe(Mutex<SystemTime>, f64);

impl Pipe {
    fn carry(&self, bytes: usize) -> SystemTime {
        let mut free_at = self.0.lock();
        *free_at = SystemTime::now().max(*free_at) + Duration::from_secs_f64(bytes as f64 / self.1);
        *free_at
    }
}

impl Network {
    fn new(
        context: &runtime::Context,
        stage: &Stage,
        count: usize,
        stalling: usize,
        threads: &Threads,
    ) -> Arc<Self> {
        let pipe = |rate| Pipe(SystemTime::now().into(), rate);
        let (founding, store) = (&stage.committee.founding, &stage.store);
        let peer = |_| {
            let snapshots = Snapshots::new(
                context.child("peer"),
                founding.clone(),
                store.clone(),
                threads.clone(),
            );
            (snapshots, pipe(STREAM_BYTES_PER_S))
        };
        let (peers, link) = ((0..count).map(peer).collect(), pipe(LINK_BYTES_PER_S));
        let network = Self {
            context: context.child("network"),
            peers,
            stalling,
            link,
            bytes: Default::default(),
        };
        network.offer(&stage.world, &stage.certified);
        Arc::new(network)
    }

    fn offer(&self, world: &World, certified: &Certified) {
        self.peers.iter().for_each(|(peer, _)| peer.offer(world.clone(), certified.clone()));
    }

    async fn download(
        self: &Arc<Self>,
        stage: &Stage,
        store: Arc<Store>,
        local: World,
        threads: &Threads,
    ) -> Result<Value> {
        let network = self.clone();
        let peers = Peers::new(0..self.peers.len() as WitnessId, move |peer, _, request| {
            let network = network.clone();
            async move {
                let (snapshots, stream) = &network.peers[usize::from(peer)];
                network.bytes[0].fetch_add(request.len() as u64, Relaxed);
                if usize::from(peer) < network.stalling
                    && !matches!(decode(&request), Ok(Request::Ticks { .. }))
                {
                    return std::future::pending().await;
                }
                network.context.sleep(ONE_WAY).await;
                let answer = snapshots.answer(request).await;
                network.context.sleep_until(stream.carry(answer.len())).await;
                network.context.sleep_until(network.link.carry(answer.len()) + ONE_WAY).await;
                network.bytes[1].fetch_add(answer.len() as u64, Relaxed);
                Some(answer)
            }
        });
        let context = self.context.child("downloader");
        let snapshots =
            Snapshots::new(context, stage.committee.founding.clone(), store, threads.clone());
        let started = Instant::now();
        let snapshot = snapshots.download(&peers, local, Wanted::default()).await?;
        let took_s = started.elapsed().as_secs_f64();
        let [sent, fetched] = self.bytes.each_ref().map(|bytes| bytes.load(Relaxed));
        Ok(json!({
            "links": "modelled: 1 Gbit/s, 200 ms, 14.6 MB/s a connection",
            "peers": self.peers.len(), "stalling": self.stalling, "tick": snapshot.tick(),
            "took_s": tenths(took_s), "fetched_mb": fetched / 1_000_000, "sent_mb": sent / 1_000_000,
            "link_used_percent": tenths(fetched as f64 / took_s / LINK_BYTES_PER_S * 100.0),
        }))
    }
}

struct WithoutPages(Folder);

impl Disk for WithoutPages {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.list()
    }

    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read(name, offset, buffer)
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if name == "pages" { Ok(()) } else { self.0.write(name, offset, bytes) }
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.0.sync(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
}
