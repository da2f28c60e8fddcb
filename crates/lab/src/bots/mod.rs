//! Bots that play a workload's phases through the real client, and observers that time each tick.
//!
//! [`Troupe`] and [`Observers`] do no I/O. A shard drives each on a thread of its own over real
//! sockets; the simulator drives the very same ones over pretend sockets.

mod address;
mod bot;
mod distance;
mod frames;
mod hostile;
mod observers;
mod plan;
mod purposes;
pub mod record;
mod society;
mod sockets;
mod throng;
mod troupe;

use std::{
    collections::VecDeque,
    net::{IpAddr, ToSocketAddrs},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
pub use distance::Distant;
use hollowmere_client::CertificateCache;
use hollowmere_protocol::{EntityId, Founding, WitnessId};
pub use observers::Observers;
pub use plan::{Plan, Share};
use record::{Record, What, Writer};
use sockets::Gateways;
pub use throng::Throng;
pub use troupe::Troupe;

use crate::{
    check,
    packets::Party,
    run::unix_ms,
    workload::{Network, Workload},
};

/// A thread's worth. Real players have a device each, and the last bot of a thread waits for all
/// the others' updates: about 40 ms with this many.
const BOTS_PER_TROUPE: u32 = 400;

/// Names one connection. Names are never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link {
    pub owner: u32,
    pub number: u32,
}

#[derive(Debug)]
pub enum Order {
    /// To be answered with `handle_opened` or `handle_closed`.
    Connect {
        link: Link,
        /// The seat, or the number of a relay.
        witness: usize,
        /// A newcomer's, from its hand-over. Without one, the seat's founder is meant.
        url: Option<String>,
        /// Where the gateway is to believe that the connection comes from.
        address: IpAddr,
        /// Who opens it, which decides its way through the network.
        from: Party,
    },
    Send {
        link: Link,
        frame: Bytes,
    },
    Close {
        link: Link,
    },
}

/// The URL of whoever has the seat at this time, unless that is its founder.
fn newcomer_url(founding: &Founding, seat: usize, at_ms: u64) -> Option<String> {
    // Where the size changes, each machine has its own place among the gateways.
    let changes = founding.committees.changes().filter(|_| !founding.committees.has_resized());
    let begun = changes.filter(|change| founding.boundary_ms(change.first_tick) <= at_ms);
    Some(begun.filter(|change| usize::from(change.seat) == seat).last()?.url.clone())
}

/// For the driver to empty.
#[derive(Default)]
pub struct Output {
    pub orders: VecDeque<Order>,
    pub records: Vec<Record>,
    /// The time of the call that is being handled.
    now_ms: u64,
}

impl Output {
    fn record(&mut self, citizen: EntityId, witness: WitnessId, what: What) {
        self.records.push(Record { at_ms: self.now_ms, citizen, witness, what });
    }
}

/// The players' side of many connections.
pub trait Players {
    fn handle_opened(&mut self, link: Link, now_ms: u64);
    /// Takes a clock, because checking the frame is part of the wait.
    fn handle_frame(&mut self, link: Link, frame: &[u8], clock: &dyn Fn() -> u64);
    fn handle_closed(&mut self, link: Link, now_ms: u64);
    /// Sends what is due. Call it on time, however many frames are waiting.
    fn handle_schedule(&mut self, now_ms: u64);
    /// Lets clients give up on witnesses. Call it only when no frame is waiting.
    fn handle_timeout(&mut self, now_ms: u64);
    /// When the next of those two calls is due.
    fn poll_timeout(&self) -> u64;
    /// The lower, the sooner this link should be read. `None` while it must not be read at all.
    fn urgency(&self, link: Link) -> Option<u64>;
    fn output(&mut self) -> &mut Output;
    /// Whether the phases and the drain are over.
    fn is_done(&self, now_ms: u64) -> bool;
    /// Writes the last records.
    fn finish(&mut self, now_ms: u64);
}

/// Plays one shard of a workload's bots against running witnesses. Shard 0 also observes.
#[derive(clap::Args)]
pub struct Args {
    /// Holds founding.json and workload.toml. The records go to its clients/.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 0)]
    shard: u32,
    #[arg(long, default_value_t = 1)]
    shards: u32,
    /// When the first phase begins, in Unix milliseconds. Bots log on at once: allow them 3 s.
    #[arg(long)]
    start_ms: u64,
    /// Each witness's gateway as host:port, in the order of the founding record.
    #[arg(long, value_delimiter = ',', required = true)]
    addresses: Vec<String>,
    /// The same for every shard. By default, one for each 400 bots, and among all shards two for each core at most.
    #[arg(long)]
    threads: Option<u32>,
    /// Afterwards, fetch the history from the witnesses and write this shard's verdict.
    #[arg(long)]
    judge: bool,
    /// The witnesses are as far away as they should be, so the workload's regions add no delay.
    #[arg(long)]
    real_network: bool,
    /// This process is in a trial's network of real packets, where each bot has its own address.
    #[arg(long, hide = true)]
    real_packets: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let Args { dir, shard, shards, .. } = args;
    let plan = Arc::new(check::read_plan(dir, args.start_ms)?);
    ensure!(shard < shards, "shards are numbered from 0 to --shards less one");
    let others = plan.workload.relays().len() + usize::from(plan.workload.follower.is_some());
    let count = plan.workload.world.witnesses + others;
    ensure!(
        args.addresses.len() == count,
        "give {count} addresses: each witness's, then the relays' or a follower's"
    );
    let resolve = |address: &String| {
        let found = address.to_socket_addrs().ok().and_then(|mut all| all.next());
        found.with_context(|| format!("{address} is not a host:port"))
    };
    let addresses = &args.addresses.iter().map(resolve).collect::<Result<Vec<_>>>()?;
    // More threads would only be woken more often. With fewer, one that shares its core holds up too many bots.
    let most = (2 * thread::available_parallelism()?.get() as u32).div_ceil(*shards);
    let usual = plan.workload.most_connected().div_ceil(shards * BOTS_PER_TROUPE).min(most);
    let threads = args.threads.unwrap_or(usual).max(1);
    let own = (0..threads).map(|thread| thread * shards + shard);

    let certificates = Arc::<CertificateCache>::default();
    let gateways = Gateways { addresses, has_real_packets: args.real_packets };
    let play = |troupe| {
        let share = Share { troupe, troupes: threads * shards };
        let writer = Writer::create(&record::troupe_file(dir, troupe))?;
        let troupe = Troupe::new(plan.clone(), share, certificates.clone(), unix_ms());
        let Workload { network, seed, .. } = &plan.workload;
        let is_distant = !args.real_network && !args.real_packets;
        let network = if is_distant { network.clone() } else { Network::default() };
        let troupe = Distant::new(troupe, network, share, *seed, unix_ms);
        sockets::drive(troupe, gateways, writer, || true)
    };
    let all_played = AtomicBool::new(false);
    let observe = || {
        let writer = Writer::create(&record::observers_file(dir))?;
        let observers = Observers::new(plan.clone(), unix_ms());
        sockets::drive(observers, gateways, writer, || all_played.load(Ordering::Relaxed))
    };
    thread::scope(|scope| {
        let join = |thread: thread::ScopedJoinHandle<Result<()>>| {
            thread.join().map_err(|_| anyhow!("a thread of bots panicked"))?
        };
        let observers = (*shard == 0).then(|| scope.spawn(observe));
        let troupes: Vec<_> = own.clone().map(|troupe| scope.spawn(move || play(troupe))).collect();
        let played: Vec<_> = troupes.into_iter().map(join).collect();
        all_played.store(true, Ordering::Relaxed);
        played.into_iter().chain(observers.map(join)).collect::<Result<()>>()
    })?;

    if args.judge {
        let files = own.map(|troupe| record::troupe_file(dir, troupe));
        let files: Vec<_> =
            files.chain((*shard == 0).then(|| record::observers_file(dir))).collect();
        check::judge_shard(&plan, &files, &args.addresses[..plan.workload.world.witnesses])?
            .write(&check::verdict_file(dir, *shard))?;
    }
    Ok(())
}
