//! A follower gets the next tick's inputs before they are certified, to execute them meanwhile.
//!
//! One source gives their outline, and all give pieces. If the certified outline turns out to be the
//! same, the fetch of history takes these pieces, so that no byte comes twice.

use super::gather::{Gather, Hashes, Order};
use super::{AHEAD_MAX, PIECES_PER_ANSWER};
use crate::pieces::{Outline, PIECE_BYTES};
use crate::serve::{Answer, Form, Request};
use bytes::Bytes;
use futures::future::{FutureExt, Shared};
use hollowmere_host::Tasks;
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{Hash, Tick, WitnessId, decode, encode};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};

type Pieces = Shared<oneshot::Receiver<Vec<Bytes>>>;

/// The hashes of the newest guess, and its pieces, which may still be on their way.
#[derive(Default)]
pub(crate) struct LastGuess(Mutex<Option<(Vec<Hash>, Pieces)>>);

impl LastGuess {
    pub(super) async fn pieces(&self, hashes: &[Hash]) -> Option<Vec<Bytes>> {
        let pieces = self.0.lock().as_ref().filter(|guess| guess.0 == hashes)?.1.clone();
        pieces.await.ok()
    }
}

pub struct Guesser {
    peers: Peers,
    orders: mpsc::UnboundedSender<Order>,
    last: Arc<LastGuess>,
}

impl Guesser {
    pub(crate) fn spawn(tasks: &Tasks, peers: &Peers, last: Arc<LastGuess>) -> Self {
        let (orders, receiver) = mpsc::unbounded_channel();
        let gather =
            Gather::new(peers, Hashes::Guessed, AHEAD_MAX * PIECES_PER_ANSWER, tasks.now());
        tasks.spawn("guess", gather.run(tasks.clone(), receiver));
        Self { peers: peers.clone(), orders, last }
    }

    /// The pieces of the encoded inputs that `source` says it has executed. The caller sets a time limit.
    pub async fn ask(&self, source: WitnessId, tick: Tick, bytes_max: usize) -> Option<Vec<Bytes>> {
        let request = (Request { from: tick, count: 1, piece: 0, wait: false }, Form::Outline);
        let answer = self.peers.ask(source, Topic::Inputs, encode(&request).into()).await?;
        let outline: Outline = decode(&decode::<Answer>(&answer).ok()?.records.pop()?).ok()?;
        let (_, last) =
            outline.open().filter(|_| outline.hashes.len() <= bytes_max / PIECE_BYTES)?;
        let mut pieces = Vec::new();
        if !outline.hashes.is_empty() {
            let (done, gathered) = oneshot::channel();
            let (gathered, hashes) = (gathered.shared(), outline.hashes);
            *self.last.0.lock() = Some((hashes.clone(), gathered.clone()));
            self.orders.send(Order { tick, author: source, hashes, done }).ok()?;
            pieces = gathered.await.ok()?;
        }
        pieces.push(last);
        Some(pieces)
    }
}
