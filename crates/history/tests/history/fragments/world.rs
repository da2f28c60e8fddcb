//! Real keepers and archives around a made-up certified state. Only the first chapters have ticks.

use crate::{Chain, NONE};
use bytes::Bytes;
use commonware_runtime::{Clock, Handle, Spawner, Supervisor, deterministic::Context};
use futures::TryStreamExt;
use hollowmere_history::{
    Archive, Config, History,
    fragments::{Seat, SharingStatus, View, rules::Limits},
};
use hollowmere_network::Peers;
use hollowmere_protocol::{
    Tick, Upgrade, WitnessId,
    keys::PublicKey,
    pledge::{Pledge, Recorded, Sharing, Terms},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub const TERMS: Terms = Terms { chapter_ticks: 10, day_ticks: 30 };
/// The last tick of the chapters that can be shared.
pub const LAST: u64 = 29;
const TICK: Duration = Duration::from_millis(600);
const NODES_MAX: usize = 70;

pub struct State {
    pub tick: Tick,
    pub sharing: Option<Sharing>,
    pub is_halted: bool,
    /// The node in each seat, and its pledge.
    pub seats: Vec<(usize, Option<Recorded<Pledge>>)>,
    /// Nodes that renew seat 0's pledge as their own, and answer with flipped bits.
    pub cheats: BTreeSet<usize>,
    running: BTreeMap<usize, History>,
}

pub struct World {
    pub context: Context,
    pub chain: Arc<Chain>,
    pub state: Arc<Mutex<State>>,
    pub archives: Vec<Archive>,
    pub full_archives: BTreeSet<usize>,
    processes: BTreeMap<usize, Handle<()>>,
    start_count: usize,
}

struct Witness(Arc<Mutex<State>>, usize);

impl Seat for Witness {
    fn key(&self) -> PublicKey {
        PublicKey([self.1 as u8; 32])
    }

    fn view(&self) -> Option<View> {
        let State { tick, sharing, is_halted, ref seats, .. } = *self.0.lock();
        let count = seats.len() as i32;
        Some(View {
            tick,
            sharing: sharing?,
            limits: Limits {
                cheats: (count - 1) / 3,
                slack: 7 * count / 32,
                has_enough_seats: count >= 16,
            },
            seat: seats.iter().position(|seat| seat.0 == self.1).map(|seat| seat as WitnessId),
            keys: seats.iter().map(|seat| PublicKey([seat.0 as u8; 32])).collect(),
            pledges: seats.iter().map(|seat| seat.1.clone()).collect(),
            is_current: !is_halted,
        })
    }

    fn tick(&self) -> Tick {
        self.0.lock().tick
    }

    fn upgrade(&self) -> Upgrade {
        Upgrade::NEWEST
    }

    fn pledge(&self, seat: WitnessId, tick: Tick, sequence: u64, value: Pledge) {
        let recorded = &mut self.0.lock().seats[usize::from(seat)].1;
        assert_eq!(sequence, recorded.as_ref().map_or(0, |last| last.sequence + 1));
        *recorded = Some(Recorded { sequence, tick, value });
    }

    fn leisure(&self) -> hollowmere_host::Leisure {
        Box::new(|work| work())
    }
}

impl World {
    /// Every seat has all ticks, and the world has chosen to share them.
    pub async fn new(context: Context, seat_count: usize) -> Self {
        let mut world = Self::stopped(context, seat_count).await;
        (0..seat_count).for_each(|node| world.start(node));
        world
    }

    pub async fn stopped(context: Context, seat_count: usize) -> Self {
        let chain = Chain::new(LAST + 3, |tick| 40 * (tick as u32 % 3));
        let archives = Vec::from_iter((0..NODES_MAX).map(|_| Archive::memory()));
        for archive in &archives[..seat_count] {
            // Segments end within chapters, as real ones do.
            for ticks in [1..=7, 8..=23, 24..=LAST, LAST + 1..=LAST + 3] {
                let mut writer = archive.write(&chain.committee.founding);
                for tick in ticks {
                    writer.push(&chain.at(tick)).await.unwrap();
                }
                writer.finish().await.unwrap();
            }
        }
        let state = Arc::new(Mutex::new(State {
            tick: Tick(100),
            sharing: Some(Sharing { terms: TERMS, first_tick: Tick(0) }),
            is_halted: false,
            seats: (0..seat_count).map(|node| (node, None)).collect(),
            cheats: BTreeSet::new(),
            running: BTreeMap::new(),
        }));
        let (full_archives, processes) = Default::default();
        Self { context, chain, state, archives, full_archives, processes, start_count: 0 }
    }

    /// With a new log, which holds only the newest tick.
    pub fn start(&mut self, node: usize) {
        self.start_count += 1;
        let config = self.chain.config(&format!("log-{}", self.start_count), &self.archives[node]);
        let config = Config { last_resort: Some(self.peers(node, false)), ..config };
        let (state, peers, newest) =
            (self.state.clone(), self.peers(node, true), self.chain.at(LAST + 3));
        let is_full_archive = self.full_archives.contains(&node);
        let process = self.context.child("node").spawn(move |context| async move {
            let history = History::open(context, config).await.unwrap();
            history.append(newest).await.unwrap();
            history.mend_from(&peers);
            state.lock().running.insert(node, history.clone());
            history.share(&Witness(state, node), is_full_archive).await;
        });
        assert!(self.processes.insert(node, process).is_none());
    }

    /// Links lead to seats, and public ports to nodes.
    fn peers(&self, asker: usize, are_links: bool) -> Peers {
        let state = self.state.clone();
        let count = state.lock().seats.len() as WitnessId + 2;
        Peers::new(0..count, move |peer, _, request| {
            let (history, is_cheat) = {
                let (state, peer) = (state.lock(), usize::from(peer));
                let node =
                    if are_links { state.seats.get(peer).map(|it| it.0) } else { Some(peer) };
                let is_cheat = node.is_some_and(|node| state.cheats.contains(&node));
                let node = if is_cheat { Some(0) } else { node.filter(|&node| node != asker) };
                (node.and_then(|node| state.running.get(&node).cloned()), is_cheat)
            };
            async move {
                let Some(history) = history else { return std::future::pending().await };
                let mut answer = Vec::from(match are_links {
                    true => history.answer(request).await,
                    false => history.answer_and_count(request).await.0,
                });
                answer.iter_mut().skip(50).take(usize::from(is_cheat)).for_each(|byte| *byte ^= 1);
                Some(Bytes::from(answer))
            }
        })
    }

    pub fn kill(&mut self, node: usize) {
        self.processes.remove(&node).unwrap().abort();
        self.state.lock().running.remove(&node);
    }

    pub fn wipe(&mut self, node: usize) {
        self.kill(node);
        self.archives[node] = Archive::memory();
    }

    pub async fn days(&self, count: u64) {
        for _ in 0..TERMS.days(count) {
            self.tick().await;
        }
    }

    pub async fn tick(&self) {
        self.context.sleep(TICK).await;
        let state = &mut *self.state.lock();
        state.tick += u64::from(!state.is_halted);
        let lie = state.seats[0].1.clone();
        let cheats = state.seats.iter_mut().filter(|seat| state.cheats.contains(&seat.0));
        cheats.for_each(|seat| seat.1 = lie.clone());
    }

    pub async fn until(&self, what: &str, holds: impl AsyncFn() -> bool) {
        for _ in 0..TERMS.days(20) {
            self.tick().await;
            if holds().await {
                return;
            }
        }
        let all = Vec::from_iter(self.processes.keys().map(|&node| (node, self.status(node))));
        panic!("gave up waiting until {what}: {all:?}");
    }

    /// Until each of these nodes has so many whole segments and files of fragments.
    pub async fn until_each_has(
        &self,
        nodes: std::ops::Range<usize>,
        whole: usize,
        fragments: usize,
    ) {
        for node in nodes {
            let has = async || self.counts(node).await == (whole, fragments);
            self.until(&format!("node {node} has {whole} and {fragments} files"), has).await;
        }
    }

    /// Its segments of the ticks that can be shared, and its files of fragments.
    pub async fn counts(&self, node: usize) -> (usize, usize) {
        let segments = self.files(node, "00000000/0").await.into_iter();
        let old = segments.filter(|name| name.as_str() < "00000000/000000000030");
        (old.count(), self.files(node, ".fragment").await.len())
    }

    pub async fn files(&self, node: usize, part: &str) -> Vec<String> {
        let all: Vec<_> = self.archives[node].store().list(None).try_collect().await.unwrap();
        all.into_iter().map(|it| it.location.to_string()).filter(|it| it.contains(part)).collect()
    }

    pub fn history(&self, node: usize) -> History {
        self.state.lock().running[&node].clone()
    }

    pub fn status(&self, node: usize) -> SharingStatus {
        self.history(node).sharing_status().unwrap_or_default()
    }

    pub fn slack(&self, node: usize) -> Option<i32> {
        self.status(node).thinnest.map(|(_, slack)| slack)
    }

    pub async fn until_whole(&self, node: usize) {
        let is_whole = async || {
            let mut reader = self.archives[node].read(&self.chain.committee.founding, Tick(1));
            let mut count = 0;
            while self.history(node).status().is_whole()
                && matches!(reader.next().await, Ok(Some(_)))
            {
                count += 1;
            }
            count >= LAST
        };
        self.until("it has every tick whole", is_whole).await;
    }

    /// After a restart, so that nothing comes from a cache.
    pub async fn reads_every_tick(&mut self, node: usize) {
        self.kill(node);
        self.start(node);
        self.tick().await;
        for tick in 1..=LAST {
            let began_at = self.context.current();
            assert_eq!(self.chain.absent(&self.history(node), tick..=tick).await, NONE);
            let took = self.context.current().duration_since(began_at).unwrap();
            assert!(took < Duration::from_secs(1), "tick {tick} took {took:?} of simulated time");
        }
    }
}

impl Drop for World {
    /// Each node holds the state through its peers.
    fn drop(&mut self) {
        self.state.lock().running.clear();
    }
}
