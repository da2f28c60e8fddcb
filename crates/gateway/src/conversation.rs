//! Listens to one player, and runs the errands of its stream. It writes nothing: [`Delivery`] does.

mod inquiries;
mod waits;

use crate::{
    Delivery, Following, Frame, Interest, LAG_MAX, OwnPast, Place, Question, Refusals, Searched,
    Sender, Session, Wire,
    delivery::{Errand, News, Stream},
    limits::PATIENCE,
    session::{answer_to_action, read_request},
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use hollowmere_protocol::{
    Action, ActionId, EntityId, Fullness, Tick,
    api::{Follow, Goodbye, Hello, Reason, Refusal, Reply, Request, Wait},
    named::{Name, NamedState},
};
use inquiries::Inquiries;
use std::{
    convert::Infallible,
    future::pending,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use tokio::sync::{Notify, mpsc};
use waits::{Doubted, Reading};

/// Each takes about a kilobyte until it is sent.
const STREAM_READS_MAX: usize = 16;

/// What a conversation needs of the machine: a WebSocket with the gateway's limits on it, or the simulator's.
pub trait Connection: Send {
    fn sender(&self) -> &Sender;

    /// Whoever notifies this ends the connection with [`Goodbye::Busy`].
    fn call_to_leave(&self) -> Arc<Notify>;

    /// Loses nothing if dropped while it waits.
    fn receive(&mut self) -> impl Future<Output = Result<Message, Ended>> + Send;

    /// Returns once the last message may be handled.
    fn pay_for_message(&mut self) -> impl Future<Output = Result<(), Ended>> + Send;

    /// Resolves when the [`Wire`] has room again.
    fn writable(&self) -> BoxFuture<'static, Result<(), Ended>>;

    /// As [`crate::Door::offer`].
    fn offer(&self, action: Action, refusals: &Refusals) -> Result<(), Reason>;

    /// The stream has got a place.
    fn leave_lobby(&self) {}

    /// That place is a spectator's, so the connection is the first to go if players need its file.
    fn give_way(&self) {}

    fn read_past(
        &self,
        tick: Tick,
        citizen: Option<EntityId>,
    ) -> BoxFuture<'static, Option<OwnPast>>;

    /// The same for a tick that matters only if the citizen has receipts in it.
    fn search_past(&self, tick: Tick, citizen: EntityId) -> BoxFuture<'static, Searched> {
        self.read_past(tick, Some(citizen)).map(Searched::Read).boxed()
    }

    /// Counts so much of the gateway's memory against this connection, until the result is dropped.
    fn hold(&self, _bytes: usize) -> Following {
        None
    }

    /// A Unix time in milliseconds that has surely passed.
    fn least_unix_ms(&self) -> u64;

    fn rename(&mut self, names: Vec<Name>);

    /// `None` if the tick has left memory.
    fn prove_names(
        &mut self,
        tick: Tick,
    ) -> impl Future<Output = Result<Option<Arc<NamedState>>, Ended>> + Send;
}

pub enum Message {
    Request(Bytes),
    /// A ping or a pong of the WebSocket protocol, and the bytes that answer it.
    Control(Vec<u8>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ended {
    Closed,
    /// The player stopped reading, and our patience or the kernel's ran out.
    TimedOut,
    With(Goodbye),
    InLine(Wait),
}

impl Ended {
    pub fn last_reply(self) -> Option<Reply> {
        match self {
            Self::With(goodbye) => Some(Reply::Goodbye(goodbye)),
            Self::InLine(wait) => Some(Reply::Wait(wait)),
            Self::Closed | Self::TimedOut => None,
        }
    }
}

struct Conversation<'a, C> {
    delivery: &'a Delivery,
    connection: &'a mut C,
    stream: Arc<Stream>,
    /// Its place, and its key in the audience. `None` before the hello.
    place: Option<Place>,
    key: Option<usize>,
    following: Following,
    /// Of actions that waited at the door. Nothing is read while one is here, so they stay few.
    refusals: (Refusals, mpsc::UnboundedReceiver<(ActionId, Reason)>),
    doubted: Doubted,
    reading: Reading<Option<OwnPast>, STREAM_READS_MAX>,
    /// The tick from history that the stream waits for.
    awaited: Option<Tick>,
    /// `None` until the first question, since most streams never ask one.
    inquiries: Option<Box<Inquiries<'a>>>,
    /// Whether the feed knows which tick is the newest, for a newcomer.
    confirming: Option<BoxFuture<'static, bool>>,
    /// The proof that the player has asked for.
    proving: Option<BoxFuture<'static, Fullness>>,
    draining: Option<BoxFuture<'static, Result<(), Ended>>>,
    is_stuffed: bool,
    has_acted: bool,
    /// Whether it has been in the players' queues, which only one who floods can be before its hello.
    has_queued: bool,
    /// For short replies in a flood. Nothing more is read until that is paid.
    owed_bytes: u64,
}

#[allow(clippy::large_enum_variant, reason = "it is matched at once")]
enum Event {
    News,
    Refused(ActionId, Reason),
    Doubted(Vec<u8>, bool),
    Confirmed(bool),
    Proved(Fullness),
    Drained,
    Past,
    Inquired(Option<Box<Reply>>),
    Message(Message),
}

/// Serves a connection to its end. Returns why it ended, and whether the wire is between two replies, so that the
/// [last](Ended::last_reply) can follow.
pub async fn converse(
    delivery: &Delivery,
    connection: &mut impl Connection,
    wire: Box<dyn Wire>,
) -> (Ended, bool) {
    let session = Session::sharing(delivery.feed.founding().clone(), delivery.lean_scenes.clone());
    let leave = connection.call_to_leave();
    let mut conversation = Conversation {
        stream: Stream::new(connection.sender().path(), session, wire),
        delivery,
        connection,
        place: None,
        key: None,
        following: None,
        refusals: mpsc::unbounded_channel(),
        doubted: Doubted::default(),
        reading: Reading::default(),
        awaited: None,
        inquiries: None,
        confirming: None,
        proving: None,
        draining: None,
        is_stuffed: false,
        has_acted: false,
        has_queued: false,
        owed_bytes: 0,
    };
    let ended = tokio::select! {
        biased;
        () = leave.notified() => Ended::With(Goodbye::Busy),
        Err(ended) = conversation.run() => ended,
    };
    let counters = &delivery.counters;
    counters.slow_readers.fetch_add((ended == Ended::TimedOut).into(), Relaxed);
    if let Ended::With(goodbye) = ended {
        *counters.goodbyes.lock().entry(goodbye).or_default() += 1;
    }
    (ended, conversation.delivery.leave(&conversation.stream, conversation.key.take()))
}

impl<C: Connection> Conversation<'_, C> {
    async fn run(&mut self) -> Result<Infallible, Ended> {
        loop {
            match self.next_event().await? {
                Event::News => Box::pin(self.handle_news()).await?,
                Event::Refused(id, reason) => self.refuse(id, reason)?,
                Event::Doubted(frame, is_current) => {
                    if let Ok(Request::Submit(action)) = read_request(&frame) {
                        self.submit(action, is_current).map_or(Ok(()), |it| self.say(it))?;
                    }
                }
                Event::Confirmed(is_current) => self.begin_at_the_newest(is_current)?,
                Event::Proved(proof) => {
                    self.proving = None;
                    self.say_handovers()?;
                    self.say(Reply::Full(proof))?;
                }
                Event::Drained => {
                    (self.draining, self.has_queued) = (None, true);
                    self.delivery.request(&self.stream);
                }
                Event::Past => self.read_past(),
                Event::Inquired(None) => {}
                Event::Inquired(Some(reply)) => self.answer(*reply)?,
                Event::Message(message) => {
                    if !self.is_part_of_hello(&message) {
                        self.connection.pay_for_message().await?;
                    }
                    self.handle_message(message)?;
                    if let owed @ 1.. = std::mem::take(&mut self.owed_bytes) {
                        Box::pin(self.delivery.pay(self.connection.sender().path(), owed)).await;
                    }
                }
            }
        }
    }

    /// A [`Request::Lean`] comes in one packet with its hello. If it took a turn of its own, each hello in a rush would wait twice.
    fn is_part_of_hello(&self, message: &Message) -> bool {
        self.key.is_none()
            && matches!(message, Message::Request(frame) if read_request(frame) == Ok(Request::Lean))
            && !self.stream.state.lock().session.is_lean
    }

    async fn next_event(&mut self) -> Result<Event, Ended> {
        let mut impatience = self.key.is_none().then(|| self.delivery.clock.sleep(PATIENCE));
        let listens = self.doubted.has_room() && self.confirming.is_none() && !self.is_stuffed;
        let mut inquired = self.inquiries.as_mut().map(|inquiries| {
            inquiries.go_on(self.delivery, self.connection);
            inquiries.next().map(|reply| reply.map(Box::new)).boxed()
        });
        Ok(tokio::select! {
            biased;
            () = self.stream.wake.notified() => Event::News,
            Some((id, reason)) = self.refusals.1.recv() => Event::Refused(id, reason),
            (frame, is_current) = self.doubted.next() => Event::Doubted(frame, is_current),
            is_current = if_any(&mut self.confirming) => Event::Confirmed(is_current),
            proof = if_any(&mut self.proving) => Event::Proved(proof),
            drained = if_any(&mut self.draining) => drained.map(|()| Event::Drained)?,
            // A busy player would never catch up if its messages came first. They get a turn during each read.
            () = self.reading.step() => Event::Past,
            reply = if_any(&mut inquired) => Event::Inquired(reply),
            message = self.connection.receive(), if listens => Event::Message(message?),
            () = if_any(&mut impatience) => return Err(Ended::With(Goodbye::BadHello)),
        })
    }

    async fn handle_news(&mut self) -> Result<(), Ended> {
        let News { errand, is_blocked, is_stuffed } = self.stream.take_news()?;
        self.is_stuffed = is_stuffed;
        if is_blocked {
            self.draining.get_or_insert_with(|| self.connection.writable());
        }
        match errand {
            Some(Errand::ReadPast(tick)) => {
                self.awaited = Some(tick);
                self.read_past();
            }
            Some(Errand::ProveNames(tick)) => {
                if let Some(proved) = self.connection.prove_names(tick).await? {
                    self.stream.state.lock().handle_names(tick, proved);
                }
                self.delivery.request(&self.stream);
            }
            None => {}
        }
        Ok(())
    }

    /// Hands over the awaited tick if it has come, and reads on towards those in memory.
    fn read_past(&mut self) {
        let Some(tick) = self.awaited else { return };
        let citizen = self.stream.state.lock().session.citizen();
        let recent = self.delivery.feed.ticks();
        let later = tick.next().through(recent.newest_tick().unwrap_or(tick));
        let old = later.take(STREAM_READS_MAX).take_while(|&it| recent.get(it).is_none());
        let ticks = tick..=old.last().filter(|_| citizen.is_some()).unwrap_or(tick);
        self.reading.want(citizen, &ticks, |tick| self.connection.read_past(tick, citizen));
        if let Some(past) = self.reading.take(citizen, tick) {
            self.awaited = None;
            self.stream.state.lock().handle_past(tick, past, self.connection.least_unix_ms());
            self.delivery.request(&self.stream);
        }
    }

    fn handle_message(&mut self, message: Message) -> Result<(), Ended> {
        // These are for earlier frames, so they go first.
        while let Ok((id, reason)) = self.refusals.1.try_recv() {
            self.refuse(id, reason)?;
        }
        match message {
            Message::Request(frame) => self.handle_frame(&frame)?,
            Message::Control(answer) if answer.is_empty() => {}
            Message::Control(answer) => {
                self.owed_bytes += self.delivery.say_control(&self.stream, Frame::raw(answer));
            }
        }
        // What was read for a stream that has skipped since.
        if self.reading.holds_ticks()
            && !self.stream.state.lock().session.lacks_ticks(&*self.delivery.feed.ticks())
        {
            self.reading.forget();
        }
        let (load, now) = (|| self.delivery.feed.lane_load(), self.delivery.clock.now());
        let advice = self.place.as_mut().and_then(|place| place.poll(load, now));
        self.advise(advice)
    }

    fn handle_frame(&mut self, frame: &[u8]) -> Result<(), Ended> {
        let reply = match read_request(frame) {
            Err(refusal) => Some(Reply::Refusal(refusal)),
            Ok(Request::Submit(action)) => {
                if !std::mem::replace(&mut self.has_acted, true) {
                    self.stream.state.lock().session.may_begin_later = false;
                }
                let (reply, feed) = (self.submit(action, true), &*self.delivery.feed);
                reply.and_then(|reply| self.doubted.sift(frame, reply, feed))
            }
            Ok(Request::Filler) => None,
            Ok(Request::Hello(hello)) => return self.handle_hello(hello),
            Ok(request) => {
                let mut state = self.stream.state.lock();
                let reply =
                    state.session.handle_request(request, true, &*self.delivery.feed.ticks());
                if let Some(names) = state.session.take_names() {
                    state.rename(!names.is_empty());
                    self.connection.rename(names);
                }
                let question = state.session.take_question();
                drop(state);
                question.into_iter().for_each(|question| self.ask(question));
                reply
            }
        };
        reply.map_or(Ok(()), |reply| self.say(reply))
    }

    fn ask(&mut self, question: Question) {
        match question {
            Question::Standing(citizen) => {
                let inquiries = self.inquiries.get_or_insert_default();
                inquiries.inquire(citizen, self.delivery, self.connection.sender());
            }
            Question::Search(search) => self.inquiries.get_or_insert_default().search(search),
            Question::Full(tick) => {
                self.proving = Some(self.delivery.feed.fullness().after(tick).boxed());
            }
        }
    }

    fn say_handovers(&mut self) -> Result<(), Ended> {
        loop {
            let handover = self.stream.state.lock().session.poll_handover();
            let Some(handover) = handover else { return Ok(()) };
            self.say(handover)?;
        }
    }

    /// The reply is paid for. It passes the ticks that the stream lacks, but not the hand-overs.
    fn answer(&mut self, reply: Reply) -> Result<(), Ended> {
        self.say_handovers()?;
        match reply {
            Reply::Goodbye(goodbye) => return Err(Ended::With(goodbye)),
            reply => self.delivery.say_paid(&self.stream, Frame::new(&reply)),
        }
        Ok(())
    }

    /// Takes no lock that a round needs.
    fn submit(&self, action: Action, is_current: bool) -> Option<Reply> {
        let offer = |action| self.connection.offer(action, &self.refusals.0);
        answer_to_action(action, is_current, offer)
    }

    fn handle_hello(&mut self, hello: Hello) -> Result<(), Ended> {
        let (delivery, is_new) = (self.delivery.serving(hello.follow), hello.resume.is_none());
        let (places, sender, now) =
            (&delivery.places, self.connection.sender(), delivery.clock.now());
        // A relay that is behind has no lease, but a line. Whoever is told "not ready" dials the next gateway at once.
        let is_current = !is_new || delivery.feed.has_lease() || delivery.feed.lag() >= LAG_MAX;
        let status = self.stream.state.lock().session.handle_hello(
            hello,
            is_current,
            &*delivery.feed.ticks(),
        );
        // Whoever looks for another gateway must not settle on a second relay of the same silent witness.
        let is_silent = delivery.feed.silence() > delivery.feed.founding().tick_length();
        let status = status.and_then(|it| if is_silent { Err(Goodbye::NotReady) } else { Ok(it) });
        if status == Err(Goodbye::NotReady) {
            places.keep_turn(sender, &hello, now);
        }
        let status = status.map_err(Ended::With)?;
        if delivery.is_gallery() && self.has_queued {
            return Err(Ended::With(Goodbye::Busy));
        }
        self.delivery = delivery;
        let entered = match delivery.admit(&self.stream, &hello) {
            true => places.enter(sender, &hello, self.connection.call_to_leave(), now),
            false => Err(places.put_off(sender, &hello, now)),
        };
        let (place, advice) = entered.map_err(|last| {
            delivery.counters.told_to_wait.fetch_add(1, Relaxed);
            if let Reply::Wait(wait) = last {
                Ended::InLine(wait)
            } else {
                Ended::With(Goodbye::Busy)
            }
        })?;
        self.place = Some(place);
        self.connection.leave_lobby();
        if delivery.is_gallery() {
            self.connection.give_way();
        }
        self.advise(advice)?;
        self.say(Reply::Status(status))?;
        self.stream.state.lock().is_confirming = is_new;
        if let Follow::Citizen(citizen) = hello.follow {
            self.following = delivery.feed.follow(&[citizen], Interest::Citizen);
        }
        self.key = Some(delivery.join(&self.stream, &hello));
        if is_new {
            self.confirming = Some(delivery.feed.confirm());
        } else {
            delivery.request(&self.stream);
        }
        Ok(())
    }

    fn begin_at_the_newest(&mut self, is_current: bool) -> Result<(), Ended> {
        self.confirming = None;
        let mut state = self.stream.state.lock();
        if let Err(goodbye) =
            state.session.begin_at_the_newest(is_current, &*self.delivery.feed.ticks())
        {
            self.place.take().into_iter().for_each(|it| it.give_back(self.delivery.clock.now()));
            return Err(Ended::With(goodbye));
        }
        (state.is_confirming, state.session.may_begin_later) = (false, !self.has_acted);
        drop(state);
        self.delivery.request(&self.stream);
        Ok(())
    }

    fn advise(&mut self, advice: Option<Reply>) -> Result<(), Ended> {
        let Some(advice) = advice else { return Ok(()) };
        self.delivery.counters.asked_to_move.fetch_add(1, Relaxed);
        self.say(advice)
    }

    fn refuse(&mut self, id: ActionId, reason: Reason) -> Result<(), Ended> {
        // A client does not repeat an open request, and a relay looks for a proof only for a while after each.
        if reason == Reason::Busy && self.proving.is_some() {
            self.delivery.feed.fullness().ask();
        }
        self.say(Reply::Refusal(Refusal::new(Some(id), reason)))?;
        let is_forger = self.connection.sender().is_forger(self.delivery.clock.now());
        if is_forger { Err(Ended::With(Goodbye::Forged)) } else { Ok(()) }
    }

    fn say(&mut self, reply: Reply) -> Result<(), Ended> {
        match reply {
            Reply::Goodbye(goodbye) => return Err(Ended::With(goodbye)),
            Reply::Refusal(refusal) => self.delivery.door_counters().count_refusal(refusal.reason),
            _ => {}
        }
        self.owed_bytes += self.delivery.say(&self.stream, reply);
        Ok(())
    }
}

/// For a conversation that is dropped while it runs.
impl<C> Drop for Conversation<'_, C> {
    fn drop(&mut self) {
        self.delivery.leave(&self.stream, self.key.take());
    }
}

async fn if_any<T>(future: &mut Option<BoxFuture<'_, T>>) -> T {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}
