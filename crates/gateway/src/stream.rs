//! Drives a [`Session`] for each WebSocket, and wakes them all when a tick is saved.

use crate::{
    Gateway, Next, Recent, Session,
    server::{PATIENCE, Visitor},
    source::current,
};
use axum::extract::ws::{Message, WebSocket};
use futures::FutureExt;
use hollowmere_protocol::{
    Tick,
    api::{Follow, Goodbye, HEARTBEAT_MS, Reply},
};
use parking_lot::Mutex;
use slab::Slab;
use std::{
    io::ErrorKind,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};
use tokio::{
    runtime::Handle,
    sync::Notify,
    task::yield_now,
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_tungstenite::tungstenite;

/// About a millisecond's work.
const WAKE_AT_ONCE: usize = 32;

/// Everyone who said hello. One task wakes them, so that none needs a timer, and so that it can pick the order.
#[derive(Default)]
pub struct Seats {
    taken: Mutex<Slab<(Follow, Arc<Notify>)>>,
    woken_at_us: AtomicU64,
    delivery_us: AtomicU64,
}

pub async fn announce(gateway: Arc<Gateway>) {
    let mut watch = gateway.source.watch();
    let heartbeat = Duration::from_millis(HEARTBEAT_MS);
    let (mut announced, mut deadline) = (None, Instant::now() + heartbeat);
    loop {
        let changed = timeout_at(deadline, watch.changed()).await;
        if matches!(changed, Ok(Err(_))) {
            tokio::time::sleep_until(deadline).await;
        }
        let recent = watch.borrow_and_update().clone();
        let newest = current(&recent).map(|newest| newest.certified.tick());
        if newest.is_some_and(|tick| announced != Some(tick)) || Instant::now() >= deadline {
            (announced, deadline) = (newest, Instant::now() + heartbeat);
            gateway.wake(&recent);
            gateway.addresses.forget_idle(gateway.now());
        }
    }
}

impl Gateway {
    /// Those who wait for a receipt go first.
    ///
    /// They are woken a few at a time. A task that waits in the runtime's queue reads nothing, so waking all
    /// at once would hold up the very actions that are in a hurry for the next boundary.
    fn wake(&self, recent: &Recent) {
        self.counters.delivery_us.store(self.seats.delivery_us.swap(0, Relaxed), Relaxed);
        self.seats.woken_at_us.store(self.now_us(), Relaxed);
        let executed = recent.newest().and_then(|newest| newest.executed.as_deref());
        let (mut bells, mut idle) = (Vec::new(), Vec::new());
        for (_, (follow, bell)) in self.seats.taken.lock().iter() {
            match (follow, executed) {
                (Follow::Citizen(id), Some(tick)) if tick.receipts.of(*id).is_empty() => {
                    idle.push(bell.clone());
                }
                _ => bells.push(bell.clone()),
            }
        }
        bells.append(&mut idle);
        let line = Arc::new((bells, AtomicUsize::new(0)));
        for _ in 0..Handle::current().metrics().num_workers() {
            let line = line.clone();
            tokio::spawn(async move {
                while let Some(few) = line.0.chunks(WAKE_AT_ONCE).nth(line.1.fetch_add(1, Relaxed))
                {
                    few.iter().for_each(|bell| bell.notify_one());
                    // Comes back once this thread has served them, and has looked at its sockets.
                    yield_now().await;
                }
            });
        }
    }
}

struct Stream {
    gateway: Arc<Gateway>,
    socket: WebSocket,
    session: Session,
    visitor: Visitor,
    bell: Arc<Notify>,
    seat: Option<usize>,
}

#[derive(PartialEq)]
enum Ended {
    Closed,
    Oversized,
    /// It stopped reading, and our patience or the kernel's ran out.
    TimedOut,
}

impl From<axum::Error> for Ended {
    fn from(error: axum::Error) -> Self {
        match error.into_inner().downcast_ref() {
            Some(tungstenite::Error::Capacity(_)) => Self::Oversized,
            Some(tungstenite::Error::Io(io)) if io.kind() == ErrorKind::TimedOut => Self::TimedOut,
            _ => Self::Closed,
        }
    }
}

pub async fn serve(gateway: Arc<Gateway>, socket: WebSocket, visitor: Visitor) {
    let session = Session::new(gateway.source.founding().clone(), &gateway.config.limits);
    let mut stream = Stream { gateway, socket, session, visitor, bell: Arc::default(), seat: None };
    let ended = loop {
        if let Err(ended) = stream.step().await {
            break ended;
        }
    };
    stream.gateway.counters.slow_readers.fetch_add((ended == Ended::TimedOut).into(), Relaxed);
    if ended == Ended::Oversized {
        let _ = stream.send(Reply::Goodbye(Goodbye::Oversized)).await;
    }
}

impl Stream {
    async fn step(&mut self) -> Result<(), Ended> {
        if self.seat.is_none() {
            return match timeout(PATIENCE, self.socket.recv()).await {
                Ok(message) => self.handle_message(message).await,
                Err(_) => self.send(Reply::Goodbye(Goodbye::BadHello)).await,
            };
        }
        tokio::select! {
            biased;
            () = self.bell.notified() => self.handle_bell().await,
            message = self.socket.recv() => self.handle_message(message).await,
        }
    }

    async fn handle_bell(&mut self) -> Result<(), Ended> {
        if !self.send_updates().await? {
            let heartbeat = self.session.heartbeat(&self.gateway.recent());
            self.send(heartbeat).await?;
        }
        let seats = &self.gateway.seats;
        let delay_us = self.gateway.now_us().saturating_sub(seats.woken_at_us.load(Relaxed));
        seats.delivery_us.fetch_max(delay_us, Relaxed);
        Ok(())
    }

    /// Returns whether there were any.
    async fn send_updates(&mut self) -> Result<bool, Ended> {
        let mut count = 0u64;
        loop {
            // No tick is held across a write, or a slow reader would keep old worlds alive.
            let next = self.session.poll(&self.gateway.recent());
            let reply = match next {
                Next::Idle => return Ok(count > 0),
                Next::Send(reply) => reply,
                Next::Past(tick) => Box::pin(self.past(tick)).await,
            };
            self.send(reply).await?;
            count += 1;
            // Actions do not wait for a long catch-up.
            if count > 1
                && let Some(message) = self.socket.recv().now_or_never()
            {
                self.handle_frame(message).await?;
            }
        }
    }

    async fn past(&mut self, tick: Tick) -> Reply {
        let gateway = &self.gateway;
        // Over its address's limit a stream still gains on the world, or it would stay behind for ever.
        if !gateway.addresses.request(self.visitor.address, gateway.now()) {
            sleep(gateway.source.founding().tick_length() / 4).await;
        }
        let past = gateway.source.past(tick).await;
        let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.session.handle_past(past.as_deref(), &gateway.recent(), unix_ms)
    }

    async fn handle_message(&mut self, message: Received) -> Result<(), Ended> {
        self.handle_frame(message).await?;
        if let (None, Some(follow)) = (self.seat, self.session.follow()) {
            self.seat = Some(self.gateway.seats.taken.lock().insert((follow, self.bell.clone())));
            self.gateway.counters.players.fetch_add(1, Relaxed);
            Box::pin(self.send_updates()).await?;
        }
        Ok(())
    }

    async fn handle_frame(&mut self, message: Received) -> Result<(), Ended> {
        let message = message.ok_or(Ended::Closed)??;
        let is_control = !matches!(message, Message::Binary(_) | Message::Text(_));
        // As an empty frame, any other kind counts against the limit too, and text is malformed.
        let frame = if let Message::Binary(frame) = message { frame } else { Default::default() };
        let reply = {
            let (gateway, recent) = (&self.gateway, self.gateway.recent());
            let admit = |action| gateway.admit(action, &recent);
            self.session.handle_frame(&frame, &recent, gateway.now(), admit)
        };
        match reply {
            Some(Reply::Refusal(_)) if is_control => Ok(()),
            Some(reply) => self.send(reply).await,
            None => Ok(()),
        }
    }

    async fn send(&mut self, reply: Reply) -> Result<(), Ended> {
        let counters = &self.gateway.counters;
        let mut frame = Vec::with_capacity(borsh::object_length(&reply).unwrap_or(0));
        borsh::to_writer(&mut frame, &reply).expect("writing to memory cannot fail");
        counters.bytes_sent.fetch_add(frame.len() as u64, Relaxed);
        let is_last = matches!(reply, Reply::Goodbye(_));
        counters.updates.fetch_add(matches!(reply, Reply::Update(_)).into(), Relaxed);
        if let Reply::Refusal(refusal) = reply {
            self.gateway.count_refusal(refusal.reason);
        }
        let sent = timeout(PATIENCE, self.socket.send(Message::Binary(frame.into()))).await;
        sent.map_err(|_| Ended::TimedOut)??;
        if is_last {
            let _ = Box::pin(timeout(PATIENCE / 10, self.linger())).await;
            return Err(Ended::Closed);
        }
        Ok(())
    }

    /// Closing with unread bytes resets the connection, which can take the goodbye with it.
    async fn linger(&mut self) {
        let _ = self.socket.send(Message::Close(None)).await;
        while let Some(Ok(_)) = self.socket.recv().await {}
    }
}

type Received = Option<Result<Message, axum::Error>>;

impl Drop for Stream {
    fn drop(&mut self) {
        if let Some(seat) = self.seat {
            self.gateway.seats.taken.lock().remove(seat);
            self.gateway.counters.players.fetch_sub(1, Relaxed);
        }
    }
}
