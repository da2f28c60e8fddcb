//! Request and answer, for what a witness fetches in bulk. Nothing in an answer is trusted.
//!
//! On [`Channel::Asks`] a message is `kind (u8) || number (u64) || body`, where the kind is a
//! request's [`Topic`], or 0 for an answer, which repeats its request's number.

use crate::{Channel, Inbox, MESSAGE_BYTES_MAX, Offence, Outbox, PeerTable, To};
use bytes::{Buf, Bytes};
use commonware_macros::select;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use hollowmere_host::{Budget, Tasks, or_never};
use hollowmere_protocol::WitnessId;
use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::sync::oneshot;

const ANSWER: u8 = 0;
const HEAD_BYTES: usize = 9;
/// What the rest of a quorum sends to one asker between them: more than its link of 1 Gbit/s takes.
/// Cheats are half as many, so all of them together cannot fill one witness's link with answers.
const QUORUM_BYTES_PER_S: u64 = 180_000_000;
/// Between the starts of any two answers, so that a burst of requests cannot take every core.
const GAP: Duration = Duration::from_millis(3);
/// Each request costs so much in advance, so that cheats together can take only half of the starts.
const LEAST_BYTES: u64 = QUORUM_BYTES_PER_S / 1000 * GAP.as_millis() as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topic {
    History = 1,
    Snapshot = 2,
    /// This and the next are for followers, and are not answered over witnesses' links.
    Inputs = 3,
    Certificate = 4,
}

type Ask = dyn Fn(WitnessId, Topic, Bytes) -> BoxFuture<'static, Option<Bytes>> + Send + Sync;

/// Those who can be asked: other witnesses over their links, or anybody's public port.
#[derive(Clone)]
pub struct Peers {
    ids: Arc<[WitnessId]>,
    ask: Arc<Ask>,
    table: PeerTable,
}

impl Peers {
    /// The longest request or answer.
    pub const BODY_BYTES_MAX: usize = MESSAGE_BYTES_MAX - HEAD_BYTES;
    /// A witness ignores a peer's requests beyond this many unanswered ones.
    pub const IN_FLIGHT_MAX: usize = 16;

    pub fn new<F: Future<Output = Option<Bytes>> + Send + 'static>(
        ids: impl IntoIterator<Item = WitnessId>,
        ask: impl Fn(WitnessId, Topic, Bytes) -> F + Send + Sync + 'static,
    ) -> Self {
        let ask = Arc::new(move |peer, topic, request| ask(peer, topic, request).boxed());
        Self { ids: ids.into_iter().collect(), ask, table: PeerTable::default() }
    }

    pub fn ids(&self) -> &[WitnessId] {
        &self.ids
    }

    /// All clones share the table.
    pub fn table(&self) -> &PeerTable {
        &self.table
    }

    /// The answer may never come, so the caller sets a time limit.
    pub fn ask(
        &self,
        peer: WitnessId,
        topic: Topic,
        request: Bytes,
    ) -> BoxFuture<'static, Option<Bytes>> {
        (self.ask)(peer, topic, request)
    }
}

/// What one peer has been asking for.
struct Account {
    in_flight: usize,
    bytes: Budget,
}

/// Both ends of [`Channel::Asks`].
pub struct Asker {
    outbox: Arc<dyn Outbox>,
    next_number: AtomicU64,
    waiting: Mutex<BTreeMap<(WitnessId, u64), oneshot::Sender<Bytes>>>,
}

impl Asker {
    /// `first_number` should be random, so that answers meant for an earlier run match nothing.
    pub fn new(outbox: Arc<dyn Outbox>, first_number: u64) -> Arc<Self> {
        Arc::new(Self { outbox, next_number: first_number.into(), waiting: Mutex::default() })
    }

    /// Answers arrive only while [`Self::serve`] runs.
    pub fn peers(self: &Arc<Self>, ids: impl IntoIterator<Item = WitnessId>) -> Peers {
        let asker = self.clone();
        Peers::new(ids, move |peer, topic, request| {
            let number = asker.next_number.fetch_add(1, Ordering::Relaxed);
            let (sender, answer) = oneshot::channel();
            let mut waiting = asker.waiting.lock().expect("no holder panics");
            waiting.retain(|_, sender| !sender.is_closed());
            waiting.insert((peer, number), sender);
            drop(waiting);
            asker.send(peer, topic as u8, number, &request);
            answer.map(Result::ok)
        })
    }

    /// Runs for ever. Requests are answered side by side, each peer's at its own pace.
    pub async fn serve<F: Future<Output = Bytes>>(
        &self,
        tasks: &Tasks,
        quorum: usize,
        inbox: &Inbox,
        table: &PeerTable,
        answer: impl Fn(Topic, Bytes) -> F,
    ) {
        let mut accounts = BTreeMap::<WitnessId, Account>::new();
        // A second's worth may be taken at once, so a short fetch is not slowed at all.
        let share = QUORUM_BYTES_PER_S / (quorum as u64 - 1).max(1);
        let new_account = || Account { in_flight: 0, bytes: Budget::per_second(share, share) };
        let starts = Mutex::new(Budget::new(1, GAP, 1));
        let is_refused = |peer| table.is_penalized(peer, Offence::FalseBatch, tasks.now());
        let in_turn = async |peer, debt, topic, request| {
            tasks.wait(debt).await;
            let turn = starts.lock().expect("no holder panics").charge(1, tasks.now());
            tasks.wait(turn).await;
            if is_refused(peer) { Bytes::new() } else { answer(topic, request).await }
        };
        let mut answering = FuturesUnordered::new();
        loop {
            select! {
                answered = or_never(answering.next()) => {
                    let (peer, number, body): (_, _, Bytes) = answered;
                    let account = accounts.entry(peer).or_insert_with(new_account);
                    account.in_flight -= 1;
                    account.bytes.spend((body.len() as u64).saturating_sub(LEAST_BYTES), tasks.now());
                    self.send(peer, ANSWER, number, &body);
                },
                (peer, mut body) = inbox.recv(Channel::Asks) => {
                    let Some((topic, number)) = take_head(&mut body) else { continue };
                    let account = accounts.entry(peer).or_insert_with(new_account);
                    match topic {
                        Some(_) if account.in_flight == Peers::IN_FLIGHT_MAX || is_refused(peer) => {}
                        Some(topic) => {
                            account.in_flight += 1;
                            let debt = account.bytes.charge(LEAST_BYTES, tasks.now());
                            let answer = in_turn(peer, debt, topic, body);
                            answering.push(answer.map(move |body| (peer, number, body)));
                        }
                        None => self.handle_answer(peer, number, body),
                    }
                },
            }
        }
    }

    fn handle_answer(&self, peer: WitnessId, number: u64, body: Bytes) {
        if let Some(sender) = self.waiting.lock().expect("no holder panics").remove(&(peer, number))
        {
            let _ = sender.send(body);
        }
    }

    fn send(&self, peer: WitnessId, kind: u8, number: u64, body: &[u8]) {
        let message = [&[kind][..], &number.to_le_bytes(), body].concat();
        self.outbox.send(To::One(peer), Channel::Asks, message.into());
    }
}

/// A message without a topic is an answer.
fn take_head(message: &mut Bytes) -> Option<(Option<Topic>, u64)> {
    let (kind, number) = (message.try_get_u8().ok()?, message.try_get_u64_le().ok()?);
    let topic = [Topic::History, Topic::Snapshot].into_iter().find(|&topic| topic as u8 == kind);
    Some((topic, number))
}
