//! Certified ticks from peers, in order. No peer is trusted, and one honest holder is enough.
//!
//! A tick comes in three steps, each of which works on later ticks than the next: one peer gives its
//! certificate and [outline](crate::pieces), many give its pieces, and the whole is decoded.

mod check;
mod gather;
mod guess;
mod outlines;
mod plan;
mod stall;
mod stripes;

pub use check::{CertifiedInputs, Checked};
pub use guess::Guesser;
pub(crate) use guess::LastGuess;

use crate::serve::{Answer, Form, Request};
use check::{Outlined, Part};
use commonware_macros::select;
use futures::future::OptionFuture;
use futures::stream::{FuturesOrdered, StreamExt};
use gather::{Gather, Hashes, Order};
use hollowmere_host::{Tasks, or_never};
use hollowmere_network::{Offence, Peers, Topic};
use hollowmere_protocol::{
    Certificate, Certified, Founding, Tick, TickRecord, WitnessId, decode, encode,
};
use outlines::Driver;
use plan::Plan;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

/// Answers with outlines that may be held or awaited: ten times the world's pace even if each takes 2 s.
pub(crate) const AHEAD_MAX: usize = 32;
/// For each of those, so many pieces may be awaited. In all that is 1 Gbit/s for half a second.
const PIECES_PER_ANSWER: usize = 8;
/// And records of so many bytes may be unfinished, so that a late piece leaves the link busy.
const BYTES_PER_ANSWER: usize = 6 << 20;
const LOOK_AGAIN: Duration = Duration::from_millis(100);

/// Fetches ahead in a task of its own, by a bounded amount, until it is dropped.
pub struct Fetch<T = Arc<TickRecord>> {
    batches: mpsc::Receiver<Vec<T>>,
    batch: std::vec::IntoIter<T>,
    tasks: Tasks,
    piece_count: Arc<AtomicU64>,
}

impl Fetch {
    /// For callers that keep no history. Others use [`crate::History::fetch`].
    pub fn start(
        tasks: &Tasks,
        founding: &Arc<Founding>,
        peers: &Peers,
        ticks: Range<Tick>,
    ) -> Self {
        Self::spawn(tasks, founding, peers, ticks, AHEAD_MAX, Arc::default())
    }
}

impl<T: Checked> Fetch<T> {
    pub(crate) fn spawn(
        tasks: &Tasks,
        founding: &Arc<Founding>,
        peers: &Peers,
        ticks: Range<Tick>,
        ahead_max: usize,
        guess: Arc<LastGuess>,
    ) -> Self {
        let ticks = ticks.start.max(Tick(1))..ticks.end;
        let (sender, batches) = mpsc::channel(1);
        let (orders, receiver) = mpsc::unbounded_channel();
        let gather =
            Gather::new(peers, Hashes::Certified, ahead_max * PIECES_PER_ANSWER, tasks.now());
        let piece_count = gather.piece_count.clone();
        let gather = gather.run(tasks.clone(), receiver);
        let form = if T::HAS_OUTCOMES { Form::OutlineAndOutcomes } else { Form::Outline };
        let driver =
            Driver { tasks: tasks.clone(), founding: founding.clone(), peers: peers.clone(), form };
        let assembly = Assembly { driver, orders, guess, ahead_max };
        tasks.spawn("fetch", async move {
            select! {
                () = sender.closed() => {},
                () = assembly.run(ticks, &sender) => {},
                () = gather => {},
            }
        });
        Self { batches, batch: Vec::new().into_iter(), tasks: tasks.clone(), piece_count }
    }

    /// As [`Self::next`], unless no true piece has come for so long. Busy peers can take longer over a whole tick.
    pub async fn next_unless_stalled(&mut self, patience: Duration) -> Option<T> {
        loop {
            let (tasks, count) = (self.tasks.clone(), self.piece_count.load(Relaxed));
            let record = tasks.timeout(patience, self.next()).await;
            if record.is_some() || self.piece_count.load(Relaxed) == count {
                return record;
            }
        }
    }

    /// The next tick, verified, for however long it takes. Dropping the future loses nothing.
    pub async fn next(&mut self) -> T {
        loop {
            if let Some(record) = self.batch.next() {
                return record;
            }
            match self.batches.recv().await {
                Some(batch) => self.batch = batch.into_iter(),
                None => std::future::pending().await,
            }
        }
    }
}

/// The newest tick that this peer can show a certificate for. The caller sets a time limit.
/// Up to `known` the peer is taken at its word.
pub async fn newest_of(
    founding: &Founding,
    peers: &Peers,
    peer: WitnessId,
    known: Tick,
) -> Option<Tick> {
    match ask_certificate(peers, peer, Tick::MAX).await?.newest {
        claimed if claimed <= known => Some(claimed),
        claimed => Some(certificate_of(founding, peers, peer, claimed).await?.tick()),
    }
}

/// This peer's own certificate of the tick. The caller sets a time limit.
pub async fn certificate_of(
    founding: &Founding,
    peers: &Peers,
    peer: WitnessId,
    tick: Tick,
) -> Option<Certified> {
    let certificate = ask_certificate(peers, peer, tick).await?.records.pop()?;
    let certificate: Certificate = decode(&certificate).ok()?;
    certificate.verify(founding).ok().filter(|it| it.tick() == tick)
}

async fn ask_certificate(peers: &Peers, peer: WitnessId, from: Tick) -> Option<Answer> {
    let request = encode(&(Request { from, count: 1, piece: 0, wait: false }, Form::Certificate));
    decode(&peers.ask(peer, Topic::History, request.into()).await?).ok()
}

/// Makes records of outlines.
struct Assembly {
    driver: Driver,
    orders: mpsc::UnboundedSender<Order>,
    guess: Arc<LastGuess>,
    ahead_max: usize,
}

impl Assembly {
    async fn run<T: Checked>(&self, mut ticks: Range<Tick>, out: &mpsc::Sender<Vec<T>>) {
        let Driver { tasks, peers, .. } = &self.driver;
        loop {
            let (sender, outlines) = mpsc::channel(1);
            let plan = Plan::new(ticks.clone(), peers, self.ahead_max, tasks.now());
            let liar = select! {
                () = self.driver.run(plan, sender) => return,
                liar = self.until_a_lie(outlines, &mut ticks.start, out) => liar,
            };
            // Its later outlines are no better, so all begins anew.
            peers.table().blame(liar, Offence::FalsePiece, tasks.now());
            tasks.sleep(LOOK_AGAIN).await;
        }
    }

    /// Returns the peer that gave false outcomes for `next` or a tick soon after it.
    async fn until_a_lie<T: Checked>(
        &self,
        mut outlines: mpsc::Receiver<Vec<Outlined<T>>>,
        next: &mut Tick,
        out: &mpsc::Sender<Vec<T>>,
    ) -> WitnessId {
        let (mut begun, mut begun_bytes) = (FuturesOrdered::new(), 0);
        loop {
            let has_room =
                begun.len() < self.ahead_max && begun_bytes < self.ahead_max * BYTES_PER_ANSWER;
            select! {
                finished = or_never(begun.next()) => {
                    let (bytes, records): (usize, Result<Vec<T>, _>) = finished;
                    let records = match records {
                        Ok(records) => records,
                        Err(liar) => return liar,
                    };
                    *next += records.len() as u64;
                    let _ = out.send(records).await;
                    begun_bytes -= bytes;
                },
                batch = or_never(OptionFuture::from(has_room.then(|| or_never(outlines.recv())))) => {
                    let bytes: usize = batch.iter().map(|outlined| outlined.bytes).sum();
                    begun_bytes += bytes;
                    begun.push_back(async move { (bytes, self.finish(batch).await) });
                },
            }
        }
    }

    async fn finish<T: Checked>(&self, batch: Vec<Outlined<T>>) -> Result<Vec<T>, WitnessId> {
        let mut records = Vec::new();
        for Outlined { part, .. } in batch {
            records.push(match part {
                Part::Whole(record) => record,
                Part::Rim(rim) => {
                    let (tick, author) = (rim.tick, rim.author);
                    let pieces = match self.guess.pieces(&rim.hashes).await {
                        Some(pieces) => pieces,
                        None => {
                            let (done, pieces) = oneshot::channel();
                            let _ = self.orders.send(Order {
                                tick,
                                author,
                                hashes: rim.hashes.clone(),
                                known: Vec::new(),
                                done,
                            });
                            or_never(async { pieces.await.ok() }).await
                        }
                    };
                    let founding = self.driver.founding.clone();
                    self.driver
                        .tasks
                        .compute(move || rim.fill(&pieces, &founding))
                        .await
                        .ok_or(author)?
                }
            });
        }
        Ok(records)
    }
}
