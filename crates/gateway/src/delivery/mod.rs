//! Everything that a gateway sends to players, in one order. `docs/gateway.md` has the rules.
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
//! Nothing here knows a socket, a thread or the machine's clock, so the simulator runs all of it.

mod addresses;
mod audience;
mod lag;
mod logins;
mod outbox;
mod round;
mod scheduler;
mod stream;
mod tasks;

pub use outbox::Wire;
pub(crate) use stream::{Errand, News, Stream};
pub use tasks::Clock;

use crate::{
    Counters, Ended, Feed, Frame, Limits, Pace, Places, Proofs, Ticks,
    broadcast::{Broadcasts, Snapshot},
    limits::{MB, UPDATE_BYTES},
};
use audience::Audience;
use hollowmere_host::time::Instant;
use hollowmere_network::Uplink;
use hollowmere_protocol::{
    Tick,
    api::{Hello, Reason, Reply},
};
use logins::Logins;
use parking_lot::Mutex;
use round::{Outcome, Round, Visited};
use scheduler::{Class, Job, Scheduler, Ticket, Turn};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use stream::{State, Stop};
use tokio::sync::{Notify, oneshot};

/// A frame is cut if it is longer than so many of the link's pieces.
const PIECES_AT_ONCE: u64 = 3;
/// More refusals than these do not wait for the next round.
const POSTPONED_MAX: usize = 16;
/// So short an answer goes at once, like a pong.
const SHORT_ANSWER_BYTES: u64 = 1 << 10;

pub struct Delivery {
    pub(crate) feed: Box<dyn Feed>,
    pub(crate) clock: Box<dyn Clock>,
    pub places: Arc<Places>,
    pub counters: Arc<Counters>,
    uplink: Uplink,
    credit_bytes: u64,
    broadcasts: Broadcasts,
    audience: Audience<Arc<Stream>>,
    logins: Mutex<Logins>,
    lag: Mutex<lag::Lag>,
    /// Whoever holds a stream's lock may take this one, but not the other way round.
    scheduler: Mutex<Scheduler<Arc<Stream>, Holder>>,
    /// By the last round that has ended.
    is_link_full: AtomicBool,
    has_work: Notify,
    round_ended: Notify,
}

enum Holder {
    Stream(Arc<Stream>),
    /// Somebody else writes so many bytes to this address, once told.
    Answer(u64, u64, oneshot::Sender<()>),
}

/// What one step may write, and has written.
struct Pen<'a> {
    ticks: Snapshot<'a>,
    frame: Frame,
    limit: usize,
    written: u64,
    now: Instant,
}

impl Delivery {
    /// [`Self::announce`] and at least one [`Self::work`] must be running.
    pub fn new(
        feed: Box<dyn Feed>,
        limits: &Limits,
        uplink: Uplink,
        clock: Box<dyn Clock>,
    ) -> Self {
        let (founding, bounds) = (feed.founding(), limits.bounds(feed.founding()));
        let per_address = u64::from(limits.player_mb_per_address_per_s) * MB;
        Self {
            places: Places::new(bounds, founding.tick_length()),
            counters: Arc::default(),
            credit_bytes: limits.stream_credit_bytes(),
            broadcasts: Broadcasts::new(founding.world),
            audience: Audience::default(),
            logins: Mutex::default(),
            lag: Mutex::default(),
            scheduler: Scheduler::new(uplink.clone(), bounds.player_bytes_per_s, per_address)
                .into(),
            is_link_full: false.into(),
            has_work: Notify::new(),
            round_ended: Notify::new(),
            feed,
            clock,
            uplink,
        }
    }

    /// About how many bytes wait for the link, apart from the round.
    pub fn waiting_bytes(&self) -> u64 {
        self.scheduler.lock().waiting_bytes()
    }

    /// For a hello that the session has accepted. Returns false if it is a newcomer's, and too many logins wait.
    pub(crate) fn admit(&self, stream: &Stream, hello: &Hello) -> bool {
        if hello.resume.is_some() {
            return true;
        }
        let mut state = stream.state.lock();
        let price = state.session.lacking_bytes(&*self.feed.ticks()) as u64;
        let bytes_per_s = self.scheduler.lock().newcomer_bytes_per_s();
        let mut logins = self.logins.lock();
        state.login = logins.has_room(price, bytes_per_s).then_some(price);
        state.login.inspect(|_| logins.add(stream.path[0], price)).is_some()
    }

    /// Rounds visit the stream from now on. Returns the key to leave with.
    pub(crate) fn join(&self, stream: &Arc<Stream>, hello: &Hello) -> usize {
        self.counters.players.fetch_add(1, Relaxed);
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

    /// For a short reply. It waits for nothing, but `busy` goes with the next round if the stream is in them: in an
    /// overload, a write for each would cost as much as the rounds do.
    pub(crate) fn say(&self, stream: &Arc<Stream>, reply: Reply) {
        let state = &mut *stream.state.lock();
        match reply {
            Reply::Refusal(refusal)
                if refusal.reason == Reason::Busy
                    && state.session.follow().is_some()
                    && state.postponed.len() < POSTPONED_MAX =>
            {
                state.postponed.push(refusal)
            }
            reply => self.send_short(stream, state, &mut Frame::new(&reply)),
        }
    }

    /// The same for a pong of the WebSocket protocol.
    pub(crate) fn say_control(&self, stream: &Arc<Stream>, mut frame: Frame) {
        self.send_short(stream, &mut stream.state.lock(), &mut frame);
    }

    fn send_short(&self, stream: &Stream, state: &mut State, last: &mut Frame) {
        let mut frame = Frame::default();
        state.push_postponed(&mut frame);
        frame.append(last);
        let now = self.clock.now();
        self.charge_address(stream, state, frame.len() as u64, now);
        let written = state.outbox.send(&mut frame, usize::MAX);
        self.spend(written as u64, now);
        if state.outbox.is_blocked() || state.outbox.is_stuffed() {
            stream.wake.notify_one();
        }
    }

    /// Has the stream sent what it lacks, in its turn. Call it when the stream begins, and after each of its [`News`].
    pub(crate) fn request(&self, stream: &Arc<Stream>) {
        let (mut state, recent) = (stream.state.lock(), self.feed.ticks());
        state.outbox.unblock();
        let unproved = state.session.in_memory(&*recent).filter(|it| state.lacks_names(it.0));
        let stop = match unproved.filter(|_| state.outbox.is_empty()) {
            Some((tick, _)) => Stop::Errand(Errand::ProveNames(tick)),
            None => Stop::Ticket,
        };
        let is_first = self.follow_up(stream, &mut state, stop, &*recent);
        drop((state, recent));
        if is_first {
            self.step_in();
        }
    }

    /// Returns once an answer over HTTP may be written.
    pub async fn pay(&self, path: [u64; 3], bytes: u64) {
        struct Cancel<'a>(&'a Delivery, [u64; 3]);
        impl Drop for Cancel<'_> {
            fn drop(&mut self) {
                self.0.scheduler.lock().cancel(self.1);
            }
        }
        if bytes <= SHORT_ANSWER_BYTES {
            return self.spend_on_answer(path[1], bytes, self.clock.now());
        }
        let (call, paid) = oneshot::channel();
        let holder = Holder::Answer(path[1], bytes, call);
        let cancel = Cancel(self, path);
        if self.push(Ticket { class: Class::History, path, price: bytes, holder }) {
            self.step_in();
        }
        let _ = paid.await;
        std::mem::forget(cancel);
    }

    fn spend_on_answer(&self, address: u64, bytes: u64, now: Instant) {
        let mut scheduler = self.scheduler.lock();
        scheduler.addresses.spend(address, bytes, now);
        scheduler.spend(bytes, now);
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
        if self.step().is_ok() && self.scheduler.lock().is_idle(self.clock.now()) {
            return;
        }
        self.has_work.notify_one();
    }

    /// Does the next job, and returns how many streams that served. Else says how long there will be none.
    fn step(&self) -> Result<usize, Option<Duration>> {
        let now = self.clock.now();
        let job = self.scheduler.lock().next(now);
        let mut pen = Pen {
            ticks: Snapshot::new(self.feed.ticks(), &self.broadcasts),
            frame: Frame::default(),
            limit: (PIECES_AT_ONCE * self.uplink.piece_bytes()) as usize,
            written: 0,
            now,
        };
        match job {
            Job::Wait(wait) => return Err(wait),
            Job::Visit(began, streams) => return Ok(self.visit_some(began, streams, &mut pen)),
            Job::Flush(stream) => self.flush(&stream, &mut stream.state.lock(), &mut pen),
            Job::Turn(turn, Holder::Stream(stream)) => self.take_turn(turn, &stream, &mut pen),
            Job::Turn(turn, Holder::Answer(address, bytes, call)) => {
                self.spend_on_answer(address, bytes, now);
                self.scheduler.lock().note_turn(turn, bytes, now);
                let _ = call.send(());
            }
        }
        self.spend(pen.written, now);
        Ok(1)
    }

    fn spend(&self, bytes: u64, now: Instant) {
        self.counters.bytes_sent.fetch_add(bytes, Relaxed);
        self.scheduler.lock().spend(bytes, now);
    }

    /// Visits streams until a piece of the link is written, and gives the others back to their round.
    fn visit_some(&self, began: Instant, streams: Vec<Arc<Stream>>, pen: &mut Pen) -> usize {
        let (mut visited, mut updates) = (Visited::default(), 0);
        let (count, mut streams) = (streams.len(), streams.into_iter());
        while pen.written < pen.limit as u64 / PIECES_AT_ONCE
            && let Some(stream) = streams.next()
        {
            updates += self.visit(&stream, &mut visited, pen);
        }
        self.counters.updates.fetch_add(updates, Relaxed);
        self.spend(pen.written, pen.now);
        let (count, mut scheduler) = (count - streams.len(), self.scheduler.lock());
        if let Some(round) = scheduler.round.as_mut().filter(|round| round.began == began) {
            round.handle_visited(visited, streams);
        }
        let over = scheduler.round.take_if(|round| round.is_over());
        drop(scheduler);
        over.into_iter().for_each(|round| self.end_round(round));
        count
    }

    /// Returns how many updates the stream was given.
    fn visit(&self, stream: &Arc<Stream>, visited: &mut Visited, pen: &mut Pen) -> u64 {
        let (state, recent) = (&mut *stream.state.lock(), &*pen.ticks.recent);
        if state.outbox.ended().is_some() || !state.outbox.is_empty() {
            return 0;
        }
        state.push_postponed(&mut pen.frame);
        let (before, half_tick) = (pen.frame.len(), self.feed.founding().tick_length() / 2);
        let has_waited = state.ticket.is_some_and(|(_, since)| since + half_tick <= pen.now);
        let trails = has_waited && !stream.is_running();
        let trailing = if trails { self.trail(state, &mut pen.frame, recent) } else { 0 };
        let is_over_its_rate = state.credit_bytes == 0
            && state.session.lacks_ticks(recent)
            && !state.is_confirming
            && !self.scheduler.lock().addresses.is_free(stream.path[1], pen.now);
        let (light, stop) = if is_over_its_rate {
            stream.stop_running();
            (0, Stop::Ticket)
        } else {
            stream.fill(state, &mut pen.frame, &pen.ticks, false)
        };
        visited.note(stream, light, (pen.frame.len() - before) as u64);
        let count = trailing + light;
        if count == 0 {
            let heartbeat = state.session.heartbeat(recent);
            state.push(&mut pen.frame, heartbeat);
        }
        self.send(stream, state, stop, pen);
        count
    }

    fn trail(&self, state: &mut State, frame: &mut Frame, recent: &dyn Ticks) -> u64 {
        let mut count = 0;
        while let Some(update) = state.session.poll_trailing(recent) {
            frame.push_reply(&update);
            count += 1;
        }
        self.counters.trailing_updates.fetch_add(count, Relaxed);
        count
    }

    fn take_turn(&self, turn: Turn, stream: &Arc<Stream>, pen: &mut Pen) {
        let state = &mut *stream.state.lock();
        state.ticket = None;
        if state.outbox.ended().is_some() {
            return;
        }
        let bytes = if state.outbox.is_empty() {
            if matches!(turn.class, Class::Returning | Class::New) {
                stream.begin_turn(state, &*pen.ticks.recent);
                self.end_login(stream, state);
            }
            state.push_postponed(&mut pen.frame);
            let (count, stop) = stream.fill(state, &mut pen.frame, &pen.ticks, true);
            self.counters.updates.fetch_add(count, Relaxed);
            self.send(stream, state, stop, pen)
        } else {
            self.flush(stream, state, pen);
            pen.written
        };
        self.scheduler.lock().note_turn(turn, bytes, pen.now);
    }

    /// Begins to write the pen's frame, and returns its length.
    fn send(&self, stream: &Arc<Stream>, state: &mut State, stop: Stop, pen: &mut Pen) -> u64 {
        let length = pen.frame.len() as u64;
        if length > 0 {
            self.charge_address(stream, state, length, pen.now);
            pen.written += state.outbox.send(&mut pen.frame, pen.limit) as u64;
        }
        self.go_on(stream, state, stop, &*pen.ticks.recent);
        length
    }

    fn flush(&self, stream: &Arc<Stream>, state: &mut State, pen: &mut Pen) {
        if state.outbox.is_stuffed() {
            stream.wake.notify_one();
        }
        pen.written += state.outbox.flush(pen.limit) as u64;
        let recent = &*pen.ticks.recent;
        let is_due = state.session.lacks_ticks(recent) || state.session.is_recalling();
        let stop = if is_due { Stop::Ticket } else { Stop::Done };
        self.go_on(stream, state, stop, recent);
    }

    /// Sees to it that somebody takes the stream's next step after a write.
    fn go_on(&self, stream: &Arc<Stream>, state: &mut State, stop: Stop, recent: &dyn Ticks) {
        if state.outbox.is_blocked() || state.outbox.ended().is_some() {
            stream.wake.notify_one();
        } else if !state.outbox.is_empty() {
            self.scheduler.lock().begun.push_back(stream.clone());
        } else {
            self.follow_up(stream, state, stop, recent);
        }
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
            Stop::Ticket if state.ticket.is_some_and(|it| it.0 <= stream.class(state, recent)) => {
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

    /// Cuts the last round short, if it is not over. `tick` is `None` for heartbeats. Returns the number of streams.
    fn begin_round(&self, tick: Option<Tick>, recent: &dyn Ticks) -> usize {
        let last = self.scheduler.lock().round.take();
        last.into_iter().for_each(|round| self.end_round(round));
        let newest = recent.newest_tick().and_then(|newest| recent.get(newest));
        let broadcast = newest.and_then(Proofs::changes).map(|changes| self.broadcasts.of(changes));
        let now = self.clock.now();
        let mut order = self.audience.order(broadcast.as_deref(), self.places.proven_streams());
        if self.is_link_full.load(Relaxed) {
            order.sort_by_cached_key(|stream| stream.weight_class());
        } else if !self.logins.lock().is_empty() {
            // Newcomers get only heartbeats from it.
            order.sort_by_cached_key(|stream| !stream.is_running());
        }
        self.broadcasts.forget_crowds();
        let (count, mut scheduler) = (order.len(), self.scheduler.lock());
        let round = Round::new(tick, order.into(), scheduler.waiting(Class::Returning), now);
        scheduler.begin_round(round, now);
        let empty = scheduler.round.take_if(|round| round.is_over());
        drop(scheduler);
        empty.into_iter().for_each(|round| self.end_round(round));
        count
    }

    fn end_round(&self, round: Round<Arc<Stream>>) {
        let tick_length = self.feed.founding().tick_length();
        let Outcome { delivered, pace, took, is_link_full, unreached } =
            round.end(tick_length, self.places.bounds().player_bytes_per_s, self.clock.now());
        // If the processor is what is short, two ticks in the next round's one write cost less than trailing would.
        unreached.iter().filter(|_| is_link_full).for_each(|stream| stream.stop_running());
        self.is_link_full.store(is_link_full, Relaxed);
        self.counters.sent_away.fetch_add(self.places.handle_round(pace, took), Relaxed);
        if let Some(mut delivered) = delivered {
            self.scheduler.lock().note_round(delivered.bytes, tick_length);
            self.counters.delivery_us.store(took.as_micros() as u64, Relaxed);
            delivered.took += self.lag.lock().take(self.clock.now());
            self.feed.delivered(delivered);
        }
        self.round_ended.notify_one();
    }
}

impl Visited {
    /// The stream was given so many light updates, and so many bytes in all.
    fn note(&mut self, stream: &Stream, updates: u64, bytes: u64) {
        let usual_updates = ((bytes + UPDATE_BYTES / 2) / UPDATE_BYTES).max(updates);
        if let Some(weight) = usual_updates.checked_div(updates) {
            stream.weight.store(weight, Relaxed);
        }
        let is_running = updates > 0 || stream.is_running();
        self.bytes += bytes;
        self.pace.add(Pace {
            streams: is_running.into(),
            extra_updates: if updates > 0 { usual_updates - 1 } else { 0 },
            trailing: (!is_running).into(),
            extra_weight: stream.weight.load(Relaxed).min(Pace::WEIGHT_MAX) - 1,
            has_waited: false,
        });
    }
}
