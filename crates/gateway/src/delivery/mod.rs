//! Everything that a gateway sends to players, in one order. `docs/internals/gateway.md` has the rules.
//!
//! Each tick begins a *round*, which visits every [`Stream`]. Whatever else a stream needs, it gets with a ticket, after
//! the round. The [`Scheduler`] says which is next, and [`Delivery::step`] does it. Only short replies go at once.
//!
//! So when the link or the processor is short, load is shed from the end of that order:
//!
//! 1. History and newcomers get what is left, and newcomers who would wait long are told to come back.
//! 2. Streams that name entities or need whole scenes wait for a turn, and *trail* meanwhile.
//! 3. So do the heaviest running streams, if a round does not reach them on a full link.
//! 4. [`Places`] lets in fewer newcomers, and at last sends the newest streams away.
//!
//! A relay whose feed is late also lowers its [`intake`].
//!
//! Answers about fates have a share of their own at every stage.
//!
//! Spectators come after all that, in the [`gallery`].
//!
//! Nothing here knows a socket, a thread or the machine's clock, so the simulator runs all of it.

mod addresses;
mod audience;
mod gallery;
mod intake;
mod jobs;
mod lag;
mod logins;
mod outbox;
mod round;
mod scheduler;
mod stream;
mod tasks;
mod warming;

pub use intake::{LAG_MAX, LAG_USUAL_MAX};
pub use outbox::Wire;
pub(crate) use stream::{Errand, News, Stream};
pub use tasks::Clock;

use crate::{
    Counters, Ended, Feed, Frame, LeanScenes, Limits, Places, Ticks, broadcast::Broadcasts,
    limits::MB,
};
use audience::Audience;
use gallery::Role;
use hollowmere_host::time::Instant;
use hollowmere_network::Uplink;
use hollowmere_protocol::api::{Hello, Reason, Reply};
use intake::Intake;
use logins::Logins;
use parking_lot::Mutex;
use scheduler::{Class, Scheduler, Ticket};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use stream::{State, Stop};
use tokio::sync::{Notify, oneshot};

/// More refusals than these do not wait for the next round.
const POSTPONED_MAX: usize = 16;
/// So short an answer over HTTP may go at once, like a pong.
const SHORT_ANSWER_BYTES: u64 = 1 << 10;

pub struct Delivery {
    pub(crate) feed: Arc<dyn Feed>,
    pub(crate) clock: Arc<dyn Clock>,
    role: Role,
    pub places: Arc<Places>,
    pub counters: Arc<Counters>,
    uplink: Uplink,
    credit_bytes: u64,
    broadcasts: Arc<Broadcasts>,
    pub(crate) lean_scenes: Arc<LeanScenes>,
    audience: Audience<Arc<Stream>>,
    intake: Mutex<Intake>,
    logins: Mutex<Logins>,
    lag: Mutex<lag::Lag>,
    /// Whoever holds a stream's lock may take this one, but not the other way round.
    scheduler: Mutex<Scheduler<Arc<Stream>, Holder>>,
    /// By the last round that has ended.
    is_link_full: AtomicBool,
    has_work: Arc<Notify>,
    round_ended: Notify,
}

enum Holder {
    Stream(Arc<Stream>),
    /// Somebody else writes so many bytes, once called. They count against a player's address, or are a follower's.
    Answer {
        bytes: u64,
        address: Option<u64>,
        call: oneshot::Sender<()>,
    },
}

impl Delivery {
    /// [`Self::announce`] and at least one [`Self::work`] must be running.
    pub fn new(
        feed: Box<dyn Feed>,
        limits: &Limits,
        uplink: Uplink,
        clock: Box<dyn Clock>,
    ) -> Self {
        let (feed, clock) = (Arc::<dyn Feed>::from(feed), Arc::<dyn Clock>::from(clock));
        let (founding, bounds) = (feed.founding(), limits.bounds(feed.founding()));
        let per_address = u64::from(limits.player_mb_per_address_per_s) * MB;
        let (broadcasts, has_work) = (Arc::new(Broadcasts::new(founding.world)), Arc::default());
        let lean_scenes = Arc::<LeanScenes>::default();
        let with = |role, counters| Self {
            role,
            places: Places::new(bounds, founding.tick_length()),
            counters,
            credit_bytes: limits.stream_credit_bytes(),
            broadcasts: broadcasts.clone(),
            lean_scenes: lean_scenes.clone(),
            audience: Audience::default(),
            intake: Intake::new().into(),
            logins: Mutex::default(),
            lag: Mutex::default(),
            scheduler: Scheduler::new(uplink.clone(), bounds.player_bytes_per_s, per_address)
                .into(),
            is_link_full: false.into(),
            has_work: Arc::clone(&has_work),
            round_ended: Notify::new(),
            feed: feed.clone(),
            clock: clock.clone(),
            uplink: uplink.clone(),
        };
        let counters = Arc::<Counters>::default();
        let gallery = with(Role::spectators(counters.clone()), Arc::default());
        with(Role::players(gallery), counters)
    }

    /// About how many bytes wait for the link, apart from the round.
    pub fn waiting_bytes(&self) -> u64 {
        self.scheduler.lock().waiting_bytes()
    }

    /// For a hello that the session has accepted. Returns false if the feed is too late for it, or if it is a newcomer's
    /// and too many logins wait.
    pub(crate) fn admit(&self, stream: &Stream, hello: &Hello) -> bool {
        let lag = self.feed.lag();
        let has_room = self.intake.lock().has_room(lag);
        has_room && (hello.resume.is_some() || self.admit_login(stream))
    }

    fn admit_login(&self, stream: &Stream) -> bool {
        let mut state = stream.state.lock();
        let price = state.session.lacking_bytes(&*self.feed.ticks()) as u64;
        let now = self.clock.now();
        let bytes_per_s = self.scheduler.lock().expected_newcomer_bytes_per_s(now);
        let is_admitted = self.logins.lock().admit(stream.path[0], price, bytes_per_s, now);
        state.login = is_admitted.then_some(price);
        is_admitted
    }

    /// Rounds visit the stream from now on. Returns the key to leave with.
    pub(crate) fn join(&self, stream: &Arc<Stream>, hello: &Hello) -> usize {
        self.counters.players.fetch_add(1, Relaxed);
        self.intake.lock().count_hello();
        self.audience.join(hello.follow, stream.path, stream.clone())
    }

    /// Returns whether all that was begun is written, so that a goodbye can follow.
    pub(crate) fn leave(&self, stream: &Stream, key: Option<usize>) -> bool {
        if let Some(key) = key {
            self.audience.leave(key);
            self.counters.players.fetch_sub(1, Relaxed);
        }
        let state = &mut *stream.state.lock();
        state.outbox.end(Ended::Closed);
        self.end_login(stream, state);
        if state.ticket.take().is_some() {
            self.scheduler.lock().cancel(stream.path);
        }
        state.outbox.is_empty()
    }

    fn end_login(&self, stream: &Stream, state: &mut State) {
        if let Some(price) = state.login.take() {
            self.logins.lock().remove(stream.path[0], price);
        }
    }

    /// For a short reply, which goes at once. But the refusals that an overload breeds go with the next round, if the
    /// stream is in them: a write for each would cost more than reading the action did. Returns what is [owed](Self::pay) for it.
    pub(crate) fn say(&self, stream: &Stream, reply: Reply) -> u64 {
        use Reason::{Busy, Duplicate, Expired, NumberUsed};
        let state = &mut *stream.state.lock();
        if let Reply::Refusal(refusal) = reply
            && matches!(refusal.reason, Busy | Expired | Duplicate | NumberUsed)
            && state.session.follow().is_some()
            && state.postponed.len() < POSTPONED_MAX
        {
            state.postponed.push(refusal);
            return 0;
        }
        self.send_short(stream, state, Frame::new(&reply))
    }

    /// The same for a pong of the WebSocket protocol.
    pub(crate) fn say_control(&self, stream: &Stream, frame: Frame) -> u64 {
        self.send_short(stream, &mut stream.state.lock(), frame)
    }

    /// For what [`Self::pay_for_fates`] has returned.
    pub(crate) fn say_paid(&self, stream: &Stream, frame: Frame) {
        self.send_now(stream, &mut stream.state.lock(), frame);
    }

    fn send_short(&self, stream: &Stream, state: &mut State, last: Frame) -> u64 {
        let written = self.send_now(stream, state, last);
        let is_paid =
            self.scheduler.lock().try_spend_short(stream.path[1], written, self.clock.now());
        if is_paid { 0 } else { written }
    }

    fn send_now(&self, stream: &Stream, state: &mut State, mut last: Frame) -> u64 {
        let mut frame = Frame::default();
        state.push_postponed(&mut frame);
        frame.append(&mut last);
        let written = state.outbox.send(&mut frame, usize::MAX) as u64;
        if state.outbox.is_blocked() || state.outbox.is_stuffed() {
            stream.wake.notify_one();
        }
        self.counters.bytes_sent.fetch_add(written, Relaxed);
        written
    }

    /// Has the stream sent what it lacks, in its turn. Call it when the stream begins, and after each of its [`News`].
    pub(crate) fn request(&self, stream: &Arc<Stream>) {
        let (mut state, recent) = (stream.state.lock(), self.feed.ticks());
        state.outbox.unblock();
        let unproved = state.session.in_memory(&*recent).filter(|it| state.lacks_names(it.0));
        let stop = match unproved.filter(|_| state.outbox.is_empty()) {
            Some((tick, _)) => Stop::Errand(Errand::ProveNames(tick)),
            None => state.unfetched(&*recent).map_or(Stop::Ticket, Stop::Errand),
        };
        let is_first = self.follow_up(stream, &mut state, stop, &*recent);
        drop((state, recent));
        if is_first {
            self.step_in();
        }
    }

    /// Returns once an answer over HTTP may be written, or once the short replies that were not covered are paid for.
    pub(crate) async fn pay(&self, path: [u64; 3], bytes: u64) {
        let is_paid = bytes <= SHORT_ANSWER_BYTES
            && self.scheduler.lock().try_spend_short(path[1], bytes, self.clock.now());
        if !is_paid {
            self.await_turn(Class::History, path, bytes, Some(path[1])).await;
        }
    }

    /// The same for history that a follower reads, which has rates of its own.
    pub(crate) async fn pay_for_follower(&self, path: [u64; 3], bytes: u64) {
        self.await_turn(Class::History, path, bytes, None).await;
    }

    /// Returns an answer about a player's fates once it may be written.
    pub(crate) async fn pay_for_fates(&self, path: [u64; 3], reply: Reply) -> Reply {
        let ([network, address, connection], bytes) = (path, borsh::object_length(&reply));
        // Tickets are cancelled by their path, and this one is apart from the stream's own.
        let path = [network, address, !connection];
        self.await_turn(Class::Fates, path, bytes.unwrap_or(0) as u64, Some(address)).await;
        reply
    }

    async fn await_turn(&self, class: Class, path: [u64; 3], bytes: u64, address: Option<u64>) {
        struct Cancel<'a>(&'a Delivery, [u64; 3]);
        impl Drop for Cancel<'_> {
            fn drop(&mut self) {
                self.0.scheduler.lock().cancel(self.1);
            }
        }
        let (call, paid) = oneshot::channel();
        let holder = Holder::Answer { bytes, address, call };
        let cancel = Cancel(self, path);
        if self.push(Ticket { class, path, price: bytes, holder }) {
            self.step_in();
        }
        let _ = paid.await;
        std::mem::forget(cancel);
    }

    /// Returns whether nothing is ahead of the ticket. If something is, a worker will come to both.
    fn push(&self, ticket: Ticket<Holder>) -> bool {
        let (mut scheduler, now) = (self.scheduler.lock(), self.clock.now());
        let is_first = !scheduler.has_work_before(ticket.class, now);
        scheduler.push(ticket, now);
        is_first
    }

    /// Whoever brings the only ticket serves it too, which saves waking a worker.
    fn step_in(&self) {
        if !self.is_gallery()
            && self.step().is_ok()
            && self.scheduler.lock().is_idle(self.clock.now())
        {
            return;
        }
        self.has_work.notify_one();
    }

    /// Returns whether the stream took a ticket, and nothing is ahead of that.
    fn follow_up(
        &self,
        stream: &Arc<Stream>,
        state: &mut State,
        stop: Stop,
        recent: &dyn Ticks,
    ) -> bool {
        match stop {
            Stop::Done => false,
            Stop::Errand(errand) => {
                state.errand = Some(errand);
                stream.wake.notify_one();
                false
            }
            Stop::Ticket
                if state.ticket.is_some_and(|it| it.0.covers(stream.class(state, recent))) =>
            {
                false
            }
            Stop::Ticket => {
                let (class, price) = (stream.class(state, recent), state.price(recent));
                if state.ticket.replace((class, self.clock.now())).is_some() {
                    self.scheduler.lock().cancel(stream.path);
                }
                let holder = Holder::Stream(stream.clone());
                self.push(Ticket { class, path: stream.path, price, holder })
            }
        }
    }

    fn spend(&self, bytes: u64, now: Instant) {
        self.counters.bytes_sent.fetch_add(bytes, Relaxed);
        self.scheduler.lock().spend(bytes, now);
    }

    fn charge_address(&self, stream: &Stream, state: &mut State, bytes: u64, now: Instant) {
        if let Some(left) = state.credit_bytes.checked_sub(bytes) {
            state.credit_bytes = left;
            return;
        }
        let (addresses, address) = (&mut self.scheduler.lock().addresses, stream.path[1]);
        addresses.spend(address, bytes - state.credit_bytes, now);
        state.credit_bytes = if addresses.is_free(address, now) { self.credit_bytes } else { 0 };
        addresses.spend(address, state.credit_bytes, now);
    }
}
