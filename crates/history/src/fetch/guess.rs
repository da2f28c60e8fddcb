//! A follower gets the next tick's inputs before they are certified, to execute them meanwhile.
//!
//! One source gives their outline, and several give [stripes](super::stripes) of pieces. If the certified outline turns out to be the
//! same, the fetch of history takes these pieces, so that no byte comes twice.

use super::gather::{Gather, Hashes, Order};
use super::stripes::Stripes;
use super::{AHEAD_MAX, PIECES_PER_ANSWER};
use crate::pieces::{self, Outline, PIECE_BYTES};
use crate::serve::{Answer, Form, Request};
use bytes::Bytes;
use commonware_macros::select;
use futures::future::{FutureExt, Shared};
use futures::stream::{self, BoxStream, FuturesUnordered, StreamExt};
use hollowmere_host::{Tasks, or_never};
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{Hash, Tick, WitnessId, decode, encode};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

/// For so long after the outline, stripes are awaited. What they have not brought is then asked for by hash.
const STRIPE_PATIENCE: Duration = Duration::from_millis(800);
/// The fetch of history may be a tick or two behind the newest guess.
const GUESSES_KEPT: usize = 3;

type Pieces = Shared<oneshot::Receiver<Vec<Bytes>>>;

/// The hashes of the newest guesses, and their pieces, which may still be on their way.
#[derive(Default)]
pub(crate) struct LastGuess(Mutex<VecDeque<(Vec<Hash>, Pieces)>>);

impl LastGuess {
    pub(super) async fn pieces(&self, hashes: &[Hash]) -> Option<Vec<Bytes>> {
        let pieces = self.0.lock().iter().find(|guess| guess.0 == hashes)?.1.clone();
        pieces.await.ok()
    }

    fn add(&self, hashes: Vec<Hash>, pieces: Pieces) {
        let mut guesses = self.0.lock();
        guesses.truncate(GUESSES_KEPT - 1);
        guesses.push_front((hashes, pieces));
    }
}

pub struct Guesser {
    tasks: Tasks,
    peers: Peers,
    orders: mpsc::UnboundedSender<Order>,
    last: Arc<LastGuess>,
    stripes: Mutex<Stripes>,
}

impl Guesser {
    pub(crate) fn spawn(tasks: &Tasks, peers: &Peers, last: Arc<LastGuess>) -> Self {
        let (orders, receiver) = mpsc::unbounded_channel();
        let gather =
            Gather::new(peers, Hashes::Guessed, AHEAD_MAX * PIECES_PER_ANSWER, tasks.now());
        tasks.spawn("guess", gather.run(tasks.clone(), receiver));
        Self { tasks: tasks.clone(), peers: peers.clone(), orders, last, stripes: Mutex::default() }
    }

    /// The pieces of the encoded inputs that `source` says it has executed. The caller sets a time limit.
    pub async fn ask(&self, source: WitnessId, tick: Tick, bytes_max: usize) -> Option<Vec<Bytes>> {
        let ids = self.peers.ids().iter().copied();
        let from_source = ids.clone().skip_while(move |&it| it != source).chain(ids);
        let senders = self.stripes.lock().choose(from_source);
        let ask = |peer, count, piece, form| {
            let request = (Request { from: tick, count, piece, wait: false }, form);
            let answer = self.peers.ask(peer, Topic::Inputs, encode(&request).into());
            answer.map(|answer| Some(decode::<Answer>(&answer?).ok()?.records))
        };
        let mut outline = ask(source, 1, 0, Form::Outline);
        let mut awaited = FuturesUnordered::new();
        for (number, &sender) in senders.iter().enumerate() {
            let stripe = ask(sender, senders.len() as u16, number as u16, Form::Stripe);
            awaited.push(stripe.map(move |stripe| (number, stripe)));
        }
        let mut early = Vec::new();
        let outline = loop {
            select! {
                outline = &mut outline => break outline?.pop()?,
                stripe = or_never(awaited.next()) => early.push(stripe),
            }
        };
        let outline: Outline = decode(&outline).ok()?;
        let (_, last) =
            outline.open().filter(|_| outline.hashes.len() <= bytes_max / PIECE_BYTES)?;
        self.stripes.lock().piece_count = outline.hashes.len();
        let mut pieces = Vec::new();
        if !outline.hashes.is_empty() {
            let (done, gathered) = oneshot::channel();
            let (gathered, hashes) = (gathered.shared(), outline.hashes);
            self.last.add(hashes.clone(), gathered.clone());
            let known =
                self.check(stream::iter(early).chain(awaited).boxed(), &senders, &hashes).await;
            self.orders.send(Order { tick, author: source, hashes, known, done }).ok()?;
            pieces = gathered.await.ok()?;
        }
        pieces.push(last);
        Some(pieces)
    }

    /// The pieces that the stripes bring in time and that have these hashes.
    async fn check(
        &self,
        mut stripes: BoxStream<'_, (usize, Option<Vec<Bytes>>)>,
        senders: &[WitnessId],
        hashes: &[Hash],
    ) -> Vec<Option<Bytes>> {
        let (mut known, mut delays) = (vec![None; hashes.len()], vec![None; senders.len()]);
        let began_at = self.tasks.now();
        let checking = async {
            while let Some((number, packed)) = stripes.next().await {
                let Some(packed) = packed else { continue };
                let delay = self.tasks.now() - began_at;
                let places = (number..hashes.len()).step_by(senders.len());
                let wanted = Vec::from_iter(places.clone().map(|at| (at, hashes[at])).zip(packed));
                let check =
                    |((at, hash), packed): (_, Bytes)| (at, pieces::check(&packed, at, hash));
                let checked =
                    self.tasks.compute(move || Vec::from_iter(wanted.into_iter().map(check)));
                for (at, piece) in checked.await {
                    known[at] = piece;
                }
                delays[number] = places.into_iter().all(|at| known[at].is_some()).then_some(delay);
            }
        };
        self.tasks.timeout(STRIPE_PATIENCE, checking).await;
        self.stripes.lock().judge(senders.iter().copied().zip(delays));
        known
    }
}
