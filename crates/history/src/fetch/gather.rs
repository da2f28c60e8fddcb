//! Gets the pieces that outlines name, oldest first, each from whichever peer would give it soonest.
//!
//! A peer must unpack all of an old tick to give any piece of it, so those come from few peers each.

use super::{LOOK_AGAIN, stall::Stall};
use crate::pieces;
use crate::serve::{Answer, Form, Request};
use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use hollowmere_host::{Tasks, or_never, time::Instant};
use hollowmere_network::{
    Peers, Topic,
    fetcher::{ASK_TIME_MAX, AskId, Fetcher, Holds, Verdict, common_tip},
};
use hollowmere_protocol::{Hash, Tick, WitnessId, decode, encode};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

/// 30 MB/s from one peer at round trips of 200 ms. For a follower each is a TCP connection of its own,
/// so that a lost packet slows only that one.
const ASKS_PER_PEER_MAX: usize = 24;
/// A peer that was no further behind when it last spoke has probably got the tick since.
const LIKELY_TICKS: u64 = 20;
/// A heavy tick that is older has left the peers' logs, and is held only in packs.
const LOGGED_TICKS: u64 = 120;
/// So has one after which so many pieces have come: 128 MB, which is ten ticks at 190,000 actions a second.
const LOGGED_PIECES: u64 = 512;
/// All witnesses together grant about so many requests in a second. Whoever has unpacked a tick is asked
/// for its part of those, since more would queue there while other peers are idle.
const ASKS_PER_S: usize = 512;
/// Nobody may have the pieces that a guess names.
const GUESS_TIME_MAX: Duration = Duration::from_secs(5);
/// So it is also given up once the requests that brought nothing outnumber its pieces by more than this.
const GUESS_SPARE_MISSES: usize = 8;

/// The pieces of one tick. It ends when `done` is closed.
pub(super) struct Order {
    pub tick: Tick,
    /// Who gave the outline, and so should have the pieces.
    pub author: WitnessId,
    pub hashes: Vec<Hash>,
    /// Those that the caller has already, in their places.
    pub known: Vec<Option<Bytes>>,
    pub done: oneshot::Sender<Vec<Bytes>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Hashes {
    Certified,
    /// Only the author's word, so a piece that does not fit them proves no lie.
    Guessed,
}

/// An order's number, and that of one of its pieces.
type Piece = (u64, usize);

#[derive(Clone, Copy)]
struct Ask {
    peer: WitnessId,
    piece: Piece,
    tick: Tick,
    hash: Hash,
}

struct Job {
    order: Order,
    pieces: Vec<Option<Bytes>>,
    began_at: Instant,
    miss_count: usize,
    /// If the tick is old: the peers that were asked for pieces of it and have failed none, and for how many.
    unpackers: Option<BTreeMap<WitnessId, usize>>,
}

impl Job {
    fn is_hopeless_as_a_guess(&self, now: Instant) -> bool {
        now - self.began_at > GUESS_TIME_MAX
            || self.miss_count > self.pieces.len() + GUESS_SPARE_MISSES
    }

    fn ask(&self, peer: WitnessId, piece: Piece) -> Ask {
        Ask { peer, piece, tick: self.order.tick, hash: self.order.hashes[piece.1] }
    }
}

pub(super) struct Gather {
    peers: Peers,
    hashes: Hashes,
    fetcher: Fetcher<Ask>,
    jobs: BTreeMap<u64, Job>,
    job_count: u64,
    /// The missing pieces that are not awaited.
    queue: BTreeSet<Piece>,
    stall: Stall,
    /// How many pieces have come that were missing.
    pub piece_count: Arc<AtomicU64>,
}

impl Gather {
    pub fn new(peers: &Peers, hashes: Hashes, window_max: usize, now: Instant) -> Self {
        Self {
            peers: peers.clone(),
            hashes,
            fetcher: Fetcher::new(peers, window_max, now).with_asks_per_peer(ASKS_PER_PEER_MAX),
            jobs: BTreeMap::new(),
            job_count: 0,
            queue: BTreeSet::new(),
            stall: Stall::new(now),
            piece_count: Arc::default(),
        }
    }

    /// Runs until no more orders can come. Whoever sends them bounds their bytes.
    pub async fn run(mut self, tasks: Tasks, mut orders: mpsc::UnboundedReceiver<Order>) {
        let (peers, hashes) = (self.peers.clone(), self.hashes);
        let exchange = async |(id, ask)| (id, exchange(&tasks, &peers, hashes, ask).await);
        let (mut asking, mut timer) = (FuturesUnordered::new(), None);
        loop {
            while let Some(ask) = self.poll_ask(tasks.now()) {
                asking.push(exchange(ask));
            }
            if timer.is_none() && !self.jobs.is_empty() {
                timer = Some(tasks.sleep(LOOK_AGAIN));
            }
            commonware_macros::select! {
                order = orders.recv() => match order {
                    Some(order) => self.handle_order(order, tasks.now()),
                    None => return,
                },
                (id, piece) = or_never(asking.next()) => self.handle_piece(id, piece, tasks.now()),
                () = or_never(futures::future::OptionFuture::from(timer.as_mut())) => timer = None,
            }
        }
    }

    fn handle_order(&mut self, mut order: Order, now: Instant) {
        if self.jobs.is_empty() {
            self.stall.handle_progress(now);
        }
        self.job_count += 1;
        let mut pieces = std::mem::take(&mut order.known);
        pieces.resize(order.hashes.len(), None);
        let missing = (0..pieces.len()).filter(|&number| pieces[number].is_none());
        self.queue.extend(missing.map(|number| (self.job_count, number)));
        let logged_ticks = LOGGED_TICKS.min(LOGGED_PIECES / (pieces.len() as u64).max(1));
        let is_old = common_tip(&self.peers, now).since(order.tick) > logged_ticks;
        let unpackers = is_old.then(BTreeMap::new);
        let job = Job { order, pieces, began_at: now, miss_count: 0, unpackers };
        self.jobs.insert(self.job_count, job);
    }

    fn poll_ask(&mut self, now: Instant) -> Option<(AskId, Ask)> {
        self.finish_jobs(now);
        while let Some(&ask) = self.fetcher.poll_overdue(now) {
            self.requeue(ask);
        }
        self.poll_queue(now).or_else(|| {
            let (&number, job) = self.jobs.first_key_value()?;
            let piece = (number, job.pieces.iter().position(Option::is_none)?);
            let ask = |peer| job.ask(peer, piece);
            self.stall.poll_ask((&self.peers, job.order.tick), &mut self.fetcher, ask, now)
        })
    }

    fn finish_jobs(&mut self, now: Instant) {
        let is_over = |_: &u64, job: &mut Job| {
            job.pieces.iter().all(Option::is_some)
                || job.order.done.is_closed()
                || self.hashes == Hashes::Guessed && job.is_hopeless_as_a_guess(now)
        };
        for (number, Job { order, pieces, .. }) in self.jobs.extract_if(.., is_over) {
            self.queue.retain(|piece| piece.0 != number);
            if let Some(pieces) = pieces.into_iter().collect() {
                let _ = order.done.send(pieces);
            }
        }
    }

    fn poll_queue(&mut self, now: Instant) -> Option<(AskId, Ask)> {
        let mut piece = *self.queue.first()?;
        let peer = loop {
            if let Some(peer) = self.choose(piece.0, now) {
                break peer;
            }
            // While one tick waits for the peer that has unpacked it, others can give the next.
            self.jobs[&piece.0].unpackers.as_ref()?.first_key_value()?;
            piece = *self.queue.range((piece.0 + 1, 0)..).next()?;
        };
        let job = self.jobs.get_mut(&piece.0).expect("a queued piece has a job");
        job.unpackers.iter_mut().for_each(|unpackers| *unpackers.entry(peer).or_default() += 1);
        let ask = job.ask(peer, piece);
        self.queue.remove(&piece);
        Some((self.fetcher.handle_sent(peer, ask, now), ask))
    }

    fn choose(&mut self, number: u64, now: Instant) -> Option<WitnessId> {
        let (job, table) = (&self.jobs[&number], self.peers.table());
        // A follower hears of its sources' newest ticks only when it asks them for something.
        let is_urgent = self.jobs.keys().next() == Some(&number);
        let share = ASKS_PER_S / self.peers.ids().len().max(1);
        let asked_of = |peer| job.unpackers.as_ref()?.get(&peer).copied();
        let holds = |peer| match job.order.tick.since(table.tip(peer)) {
            _ if asked_of(peer).is_some_and(|count| count < share) => Holds::Unpacked,
            0 => Holds::Claims,
            _ if peer == job.order.author => Holds::Claims,
            behind if is_urgent || behind <= LIKELY_TICKS => Holds::Maybe,
            _ => Holds::No,
        };
        self.fetcher.choose(holds, now)
    }

    fn requeue(&mut self, Ask { peer, piece, .. }: Ask) {
        if let Some(job) = self.jobs.get_mut(&piece.0).filter(|job| job.pieces[piece.1].is_none()) {
            job.unpackers.as_mut().map(|unpackers| unpackers.remove(&peer));
            self.queue.insert(piece);
        }
    }

    fn handle_piece(&mut self, id: AskId, piece: Result<Bytes, Verdict>, now: Instant) {
        let Some(flight) = self.fetcher.take(id) else { return };
        self.fetcher.judge(&flight, piece.as_ref().map_or_else(|it| *it, |_| Verdict::Useful), now);
        let name = flight.work.piece;
        match (piece, self.jobs.get_mut(&name.0)) {
            (Ok(bytes), Some(job)) => {
                let is_new = job.pieces[name.1].replace(bytes).is_none();
                self.piece_count.fetch_add(is_new.into(), Relaxed);
                self.queue.remove(&name);
                self.stall.handle_progress(now);
            }
            (Err(_), Some(job)) if !flight.is_overdue => {
                job.miss_count += 1;
                self.requeue(flight.work);
            }
            _ => {}
        }
    }
}

async fn exchange(
    tasks: &Tasks,
    peers: &Peers,
    hashes: Hashes,
    ask: Ask,
) -> Result<Bytes, Verdict> {
    let (topic, misfit) = match hashes {
        Hashes::Certified => (Topic::History, Verdict::False),
        Hashes::Guessed => (Topic::Inputs, Verdict::Useless),
    };
    let request = Request { from: ask.tick, count: 1, piece: ask.piece.1 as u16, wait: false };
    let answer = peers.ask(ask.peer, topic, encode(&(request, Form::Piece(ask.hash))).into());
    let answer = tasks.timeout(ASK_TIME_MAX, answer).await.flatten();
    // A peer that is not ready answers with nothing at all.
    let answer = answer.filter(|bytes| !bytes.is_empty()).ok_or(Verdict::Useless)?;
    let Answer { newest, mut records, .. } = decode(&answer).or(Err(Verdict::False))?;
    peers.table().handle_tip(ask.peer, newest, tasks.now());
    let packed = records.pop().ok_or(Verdict::Useless)?;
    tasks.compute(move || pieces::check(&packed, ask.piece.1, ask.hash)).await.ok_or(misfit)
}
