//! Request and answer, for what a witness fetches in bulk. Nothing in an answer is trusted.
//!
//! On [`Channel::Asks`] a message is `kind (u8) || number (u64) || body`, where the kind is a
//! request's [`Topic`], or 0 for an answer, which repeats its request's number and epoch.

use crate::{Channel, Inbox, MESSAGE_BYTES_MAX, Offence, Outbox, PeerTable, To, envelope};
use bytes::{Buf, Bytes};
use commonware_macros::select;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use hollowmere_host::{Budget, Tasks, or_never};
use hollowmere_protocol::{Committee, Committees, Epoch, WitnessId, keys::PublicKey};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::sync::oneshot;

const ANSWER: u8 = 0;
const HEAD_BYTES: usize = 9;
const WAITING_BYTES_MAX: usize = 64 << 10;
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
    /// The hand-overs after an epoch.
    Handovers = 5,
    /// A proof of how far the world is. Only for followers.
    Lease = 6,
    /// What a witness knows of reopenings. Only over witnesses' links.
    Reopening = 7,
    /// The newest proof that the world is full. Only for followers.
    Fullness = 8,
}

type Ask = dyn Fn(WitnessId, Topic, Bytes) -> BoxFuture<'static, Option<Bytes>> + Send + Sync;

/// Those who can be asked: other witnesses over their links, or anybody's public port.
#[derive(Clone)]
pub struct Peers {
    roll: Arc<Roll>,
    ask: Arc<Ask>,
    table: PeerTable,
}

/// Who can be asked, until the next roll takes this one's place.
#[derive(Default)]
struct Roll {
    ids: Vec<WitnessId>,
    committee: Option<Arc<Committee>>,
    next: OnceLock<Box<Roll>>,
}

impl Peers {
    /// The longest request or answer.
    pub const BODY_BYTES_MAX: usize = MESSAGE_BYTES_MAX - HEAD_BYTES;
    /// A witness works on so many of a peer's requests at once.
    pub const IN_FLIGHT_MAX: usize = 16;
    /// So many more wait for their turn, if they are short. It ignores any others.
    pub const WAITING_MAX: usize = 32;

    pub fn new<F: Future<Output = Option<Bytes>> + Send + 'static>(
        ids: impl IntoIterator<Item = WitnessId>,
        ask: impl Fn(WitnessId, Topic, Bytes) -> F + Send + Sync + 'static,
    ) -> Self {
        let ask = Arc::new(move |peer, topic, request| ask(peer, topic, request).boxed());
        let roll = Arc::new(Roll { ids: ids.into_iter().collect(), ..Roll::default() });
        Self { roll, ask, table: PeerTable::default() }
    }

    /// A witness's peers change with the committee, so work that lasts must ask anew.
    pub fn ids(&self) -> &[WitnessId] {
        &self.roll().ids
    }

    /// The peers in turn, for ever, whoever they are by then.
    pub fn turns(&self) -> impl Iterator<Item = WitnessId> {
        (0usize..).map_while(|turn| {
            let ids = self.ids();
            Some(ids[turn.checked_rem(ids.len())?])
        })
    }

    /// From now on the peers of this and all its clones are that committee, but for the `own` key.
    pub fn follow(&self, committee: &Arc<Committee>, own: &PublicKey) {
        let roll = self.roll();
        if roll.committee.as_ref().is_none_or(|it| it.epoch() != committee.epoch()) {
            let own = committee.witness_with(own);
            let ids = committee.witness_ids().filter(|&id| Some(id) != own).collect();
            let next = Roll { ids, committee: Some(committee.clone()), ..Roll::default() };
            let _ = roll.next.set(Box::new(next));
        }
    }

    /// The committee whose quorum and bound on cheats apply to these peers' answers.
    pub fn committee<'a>(&'a self, committees: &'a Committees) -> &'a Arc<Committee> {
        self.roll().committee.as_ref().unwrap_or(committees.newest())
    }

    fn roll(&self) -> &Roll {
        let mut roll = &*self.roll;
        while let Some(next) = roll.next.get() {
            roll = next;
        }
        roll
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
    waiting: VecDeque<(Request, Topic, Bytes)>,
    share: u64,
    bytes: Budget,
}

/// Both ends of [`Channel::Asks`].
pub struct Asker {
    outbox: Arc<dyn Outbox>,
    next_number: AtomicU64,
    waiting: Mutex<BTreeMap<Request, oneshot::Sender<Bytes>>>,
    seats: Mutex<Seats>,
    table: PeerTable,
}

/// The epoch and seat that were asked, which name one key, and the request's number.
type Request = (Epoch, WitnessId, u64);

#[derive(Default)]
struct Seats {
    /// The oldest that is not over.
    epoch: Epoch,
    /// That of the newest tick that is known to be certified.
    certified: Epoch,
    /// By epoch.
    committees: Vec<Arc<Committee>>,
}

impl Seats {
    /// The epoch whose witnesses are asked.
    fn asked(&self) -> Epoch {
        self.epoch.max(self.certified)
    }

    fn oldest_open(&self) -> Option<&Arc<Committee>> {
        self.committees.get(self.epoch.0 as usize)
    }

    /// The one account of the key that has this seat in `epoch`: its seat in the oldest open epoch, or
    /// else its later seat and that it is a newcomer. `None` for a key that has retired.
    fn asker(&self, seat: WitnessId, epoch: Epoch) -> Option<(WitnessId, bool)> {
        let own = self.committees.iter().rfind(|committee| committee.epoch() <= epoch);
        let (Some(own), Some(open)) = (own, self.oldest_open()) else { return Some((seat, false)) };
        match own.cards().get(usize::from(seat)).and_then(|card| open.witness_with(&card.ed25519)) {
            Some(seat) => Some((seat, false)),
            None => (epoch > self.epoch).then_some((seat, true)),
        }
    }
}

impl Asker {
    /// `first_number` should be random, so that answers meant for an earlier run match nothing.
    pub fn new(outbox: Arc<dyn Outbox>, first_number: u64) -> Arc<Self> {
        Arc::new(Self {
            outbox,
            next_number: first_number.into(),
            waiting: Mutex::default(),
            seats: Mutex::default(),
            table: PeerTable::default(),
        })
    }

    /// The epochs before this one are over. Whoever still has a seat is answered in any of them,
    /// since that is how a witness that was away learns of the hand-overs.
    pub fn handle_epoch(&self, committees: &Committees, epoch: Epoch) {
        let committees = committees.iter().cloned().collect();
        let seats = &mut *self.seats.lock();
        *seats = Seats { epoch, committees, ..*seats };
    }

    /// A tick of this epoch is certified, so its witnesses are asked from now on. After a loss of
    /// power its newcomer may be the only one who holds that tick.
    pub fn handle_certified(&self, epoch: Epoch) {
        self.seats.lock().certified = epoch;
    }

    /// Answers arrive only while [`Self::serve`] runs.
    pub fn peers(self: &Arc<Self>, ids: impl IntoIterator<Item = WitnessId>) -> Peers {
        let asker = self.clone();
        let peers = Peers::new(ids, move |peer, topic, request| {
            let number = asker.next_number.fetch_add(1, Ordering::Relaxed);
            let epoch = asker.seats.lock().asked();
            let (sender, answer) = oneshot::channel();
            let mut waiting = asker.waiting.lock();
            waiting.retain(|_, sender| !sender.is_closed());
            waiting.insert((epoch, peer, number), sender);
            drop(waiting);
            asker.send((epoch, peer), topic as u8, number, &request);
            answer.map(Result::ok)
        });
        Peers { table: self.table.clone(), ..peers }
    }

    /// Runs for ever. Requests are answered side by side, each peer's at its own pace.
    /// `quorum` holds until an [epoch](Self::handle_epoch) is known.
    pub async fn serve<F: Future<Output = Bytes>>(
        &self,
        tasks: &Tasks,
        quorum: usize,
        inbox: &Inbox,
        answer: impl Fn(Topic, Bytes) -> F,
    ) {
        // By seat, and whether it is the newcomer, whom the leaver must not be able to starve.
        let mut accounts = BTreeMap::<(WitnessId, bool), Account>::new();
        // A second's worth may be taken at once, so a short fetch is not slowed at all.
        let share = || {
            let quorum = self.seats.lock().oldest_open().map_or(quorum, |it| it.quorum());
            QUORUM_BYTES_PER_S / (quorum as u64 - 1).max(1)
        };
        let new_account = || Account {
            in_flight: 0,
            waiting: VecDeque::new(),
            share: share(),
            bytes: Budget::per_second(share(), share()),
        };
        let starts = Mutex::new(Budget::new(1, GAP, 1));
        // The batches of a witness that has missed a reopening seem false, and it must hear why.
        let is_refused = |(peer, is_newcomer): (WitnessId, bool), topic| {
            topic != Topic::Reopening
                && !is_newcomer
                && self.table.is_penalized(peer, Offence::FalseBatch, tasks.now())
        };
        let in_turn = async |asker, debt, topic, request| {
            tasks.wait(debt).await;
            let turn = starts.lock().charge(1, tasks.now());
            tasks.wait(turn).await;
            if is_refused(asker, topic) { Bytes::new() } else { answer(topic, request).await }
        };
        let mut answering = FuturesUnordered::new();
        loop {
            let asker = select! {
                answered = or_never(answering.next()) => {
                    let ((epoch, peer, number), asker, body): (Request, (WitnessId, bool), Bytes) = answered;
                    let account = accounts.entry(asker).or_insert_with(new_account);
                    account.in_flight -= 1;
                    account.bytes.spend((body.len() as u64).saturating_sub(LEAST_BYTES), tasks.now());
                    self.send((epoch, peer), ANSWER, number, &body);
                    asker
                },
                (peer, message) = inbox.recv(Channel::Asks) => {
                    let (epoch, mut body) = envelope::open(message);
                    let Some((topic, number)) = take_head(&mut body) else { continue };
                    let seated = self.seats.lock().asker(peer, epoch);
                    let asker = seated.unwrap_or((peer, false));
                    let account = accounts.entry(asker).or_insert_with(new_account);
                    let has_room = account.in_flight < Peers::IN_FLIGHT_MAX
                        || account.waiting.len() < Peers::WAITING_MAX && body.len() <= WAITING_BYTES_MAX;
                    match topic {
                        Some(topic) if seated.is_none() || !has_room || is_refused(asker, topic) => {}
                        Some(topic) => account.waiting.push_back(((epoch, peer, number), topic, body)),
                        None => self.handle_answer((epoch, peer, number), body),
                    }
                    asker
                },
            };
            let account = accounts.entry(asker).or_insert_with(new_account);
            if std::mem::replace(&mut account.share, share()) != account.share {
                account.bytes = Budget::per_second(account.share, account.share);
            }
            if account.in_flight < Peers::IN_FLIGHT_MAX
                && let Some((request, topic, body)) = account.waiting.pop_front()
            {
                account.in_flight += 1;
                let debt = account.bytes.charge(LEAST_BYTES, tasks.now());
                let answer = in_turn(asker, debt, topic, body);
                answering.push(answer.map(move |body| (request, asker, body)));
            }
        }
    }

    fn handle_answer(&self, request: Request, body: Bytes) {
        if let Some(sender) = self.waiting.lock().remove(&request) {
            let _ = sender.send(body);
        }
    }

    fn send(&self, (epoch, peer): (Epoch, WitnessId), kind: u8, number: u64, body: &[u8]) {
        let message = [&[kind][..], &number.to_le_bytes(), body].concat();
        self.outbox.send(To::One(peer), Channel::Asks, envelope::wrap(epoch, message.into()));
    }
}

/// A message without a topic is an answer.
fn take_head(message: &mut Bytes) -> Option<(Option<Topic>, u64)> {
    let (kind, number) = (message.try_get_u8().ok()?, message.try_get_u64_le().ok()?);
    let topic = [Topic::History, Topic::Snapshot, Topic::Handovers, Topic::Reopening]
        .into_iter()
        .find(|&topic| topic as u8 == kind);
    Some((topic, number))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Deliver;
    use commonware_runtime::{Clock, Runner, Spawner, Supervisor, deterministic};
    use hollowmere_protocol::Tick;
    use hollowmere_testing::TestCommittee;

    struct Nobody;

    impl Outbox for Nobody {
        fn send(&self, _: To, _: Channel, _: Bytes) {}
    }

    struct Addressees(Mutex<Vec<(Epoch, To)>>);

    impl Outbox for Addressees {
        fn send(&self, to: To, _: Channel, message: Bytes) {
            self.0.lock().push((envelope::epoch_of(&message), to));
        }
    }

    #[test]
    fn a_key_that_moves_into_a_gap_is_answered_at_the_seat_from_which_it_asked() {
        for (open, epoch, seat) in [(Epoch(0), Epoch(1), 0), (Epoch(1), Epoch(0), 4)] {
            deterministic::Runner::default().start(|context| async move {
                let mut world = TestCommittee::of(5);
                world.remove_seats(&[0], Tick(201));
                let sent = Arc::new(Addressees(Mutex::default()));
                let (asker, inbox) = (Asker::new(sent.clone(), 7), Inbox::new(5));
                asker.handle_epoch(&world.founding.committees, open);
                let request = [&[Topic::History as u8][..], &[0; 8]].concat();
                inbox.deliver(seat, Channel::Asks, envelope::wrap(epoch, request.into()));
                context.child("asks").spawn(|context| async move {
                    asker.serve(&Tasks::new(context), 3, &inbox, async |_, _| Bytes::new()).await;
                });
                context.sleep(Duration::from_secs(1)).await;
                assert_eq!(*sent.0.lock(), [(epoch, To::One(seat))]);
            });
        }
    }

    /// The leaver keeps its link, and can guess the number from the requests that it once got.
    #[test]
    fn a_retired_key_cannot_answer_in_its_newcomers_name() {
        deterministic::Runner::default().start(|context| async move {
            let mut founders = TestCommittee::of(4);
            founders.hand_over(3, Tick(201));
            let (asker, inbox) = (Asker::new(Arc::new(Nobody), 7), Inbox::new(4));
            asker.handle_epoch(&founders.founding.committees, Epoch(1));
            let answer = asker.peers([3]).ask(3, Topic::History, Bytes::new());
            for (epoch, body) in [(Epoch(0), "leaver"), (Epoch(1), "newcomer")] {
                let message = [&[ANSWER][..], &7u64.to_le_bytes(), body.as_bytes()].concat();
                inbox.deliver(3, Channel::Asks, envelope::wrap(epoch, message.into()));
            }
            context.child("asks").spawn(|context| async move {
                asker.serve(&Tasks::new(context), 3, &inbox, async |_, _| Bytes::new()).await;
            });
            let answer = context.timeout(Duration::from_secs(1), answer).await;
            assert_eq!(answer.ok().flatten().unwrap(), "newcomer");
        });
    }
}
