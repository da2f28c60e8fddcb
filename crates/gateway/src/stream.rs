//! Drives a [`Session`] for each WebSocket, and wakes them all when a tick is saved.

use crate::{
    Gateway, Next, Reading, Recent, Refusals, Session, TickReceipts,
    occupancy::Visitor,
    server::{PATIENCE, now, now_us},
    socket::{Ended, Frame, Received, Socket},
    source::current,
};
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use hollowmere_network::Budget;
use hollowmere_protocol::{
    ActionId, Tick,
    api::{Follow, Goodbye, HEARTBEAT_MS, Reason, Refusal, Reply},
};
use parking_lot::Mutex;
use slab::Slab;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    future::pending,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, UNIX_EPOCH},
};
use tokio::{
    runtime::Handle,
    sync::{Notify, mpsc},
    task::yield_now,
    time::{Instant, sleep, timeout_at},
};

/// About a millisecond's work.
const WAKE_AT_ONCE: usize = 32;
/// The head start over idle citizens: more than 200 players of one address have receipts at one witness.
const IDLE_TURNS: u32 = 64;
/// A flood gets this many frames read before every other connection has had its turn.
const FRAMES_AT_ONCE: u64 = 4;
/// A longer message counts as several, since it may be made of empty fragments.
const WIRE_BYTES_PER_MESSAGE: u64 = 256;
/// What a stream that is cut off has cost without paying: its last message, its forgeries, and
/// what is read and dropped after the goodbye.
const CUT_OFF_MESSAGES: u64 = 100;
/// So many bytes of whole scenes cost about as much to copy as the rest of an update costs to make.
const UNPAID_BYTES_MAX: u64 = 8 << 10;

/// Everyone who said hello. One task wakes them, so that none needs a timer, and so that it can pick the order.
#[derive(Default)]
pub struct Seats {
    taken: Mutex<Slab<Seat>>,
    woken_at_us: AtomicU64,
    delivery_us: AtomicU64,
}

struct Seat {
    follow: Follow,
    network: u64,
    bell: Arc<Notify>,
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
            for shaper in gateway.shapers() {
                shaper.forget_idle();
            }
        }
    }
}

impl Gateway {
    /// Networks take turns, so that one network's thousands of streams delay only its own.
    /// Those who wait for a receipt start before those who do not.
    ///
    /// They are woken a few at a time. A task that waits in the runtime's queue reads nothing, so waking all
    /// at once would hold up the very actions that are in a hurry for the next boundary.
    fn wake(&self, recent: &Recent) {
        self.counters.delivery_us.store(self.seats.delivery_us.swap(0, Relaxed), Relaxed);
        self.seats.woken_at_us.store(now_us(), Relaxed);
        let executed = recent.newest().and_then(|newest| newest.executed.as_deref());
        let (mut bells, mut counts) = (Vec::new(), BTreeMap::<_, u32>::new());
        for (_, seat) in self.seats.taken.lock().iter() {
            let is_idle = match (seat.follow, executed) {
                (Follow::Citizen(id), Some(tick)) => tick.receipts.of(id).is_empty(),
                _ => false,
            };
            let turn = counts.entry((is_idle, seat.network)).or_default();
            *turn += 1;
            bells.push((*turn + if is_idle { IDLE_TURNS } else { 0 }, seat.bell.clone()));
        }
        bells.sort_by_key(|&(rank, _)| rank);
        let line = Arc::new((bells, AtomicUsize::new(0)));
        for _ in 0..Handle::current().metrics().num_workers() {
            let line = line.clone();
            tokio::spawn(async move {
                while let Some(few) = line.0.chunks(WAKE_AT_ONCE).nth(line.1.fetch_add(1, Relaxed))
                {
                    few.iter().for_each(|(_, bell)| bell.notify_one());
                    // Comes back once this thread has served them, and has looked at its sockets.
                    yield_now().await;
                }
            });
        }
    }
}

struct Stream {
    gateway: Arc<Gateway>,
    socket: Socket,
    session: Session,
    visitor: Visitor,
    bell: Arc<Notify>,
    seat: Option<usize>,
    reading: Reading<'static>,
    /// Whole scenes are paid for before they are made. Actions and heartbeats go on meanwhile.
    paying: Option<BoxFuture<'static, u64>>,
    prepaid_bytes: u64,
    frames: Budget,
    frame_count: u64,
    /// Of actions that waited at the door. Nothing is read while one is here, so they stay few.
    refusals: (Refusals, mpsc::UnboundedReceiver<(ActionId, Reason)>),
}

pub async fn serve(gateway: Arc<Gateway>, socket: Socket, visitor: Visitor) {
    let mut stream = Stream {
        session: Session::new(gateway.source.founding().clone()),
        visitor: visitor.clone(),
        bell: Arc::default(),
        seat: None,
        reading: Reading::default(),
        paying: None,
        prepaid_bytes: 0,
        frames: gateway.config.limits.frames(),
        frame_count: 0,
        refusals: mpsc::unbounded_channel(),
        gateway,
        socket,
    };
    let ended = tokio::select! {
        biased;
        () = visitor.displaced() => Ended::With(Goodbye::Busy),
        ended = stream.run_and_settle() => ended,
    };
    let counters = &stream.gateway.counters;
    counters.slow_readers.fetch_add((ended == Ended::TimedOut).into(), Relaxed);
    if let Ended::With(goodbye) = ended {
        *counters.goodbyes.lock().entry(goodbye).or_default() += 1;
    }
    // The place of one who was displaced is already another's.
    let patience = if ended == Ended::With(Goodbye::Busy) { Duration::ZERO } else { PATIENCE / 10 };
    Box::pin(stream.socket.close(ended, patience)).await;
}

impl Stream {
    async fn run_and_settle(&mut self) -> Ended {
        use Goodbye::{Forged, Malformed, Oversized, TooFast};
        let Err(ended) = self.run().await;
        if let Ended::With(Oversized | TooFast | Forged | Malformed) = ended {
            self.gateway.messages.pay(&self.visitor, CUT_OFF_MESSAGES).await;
        }
        ended
    }

    async fn run(&mut self) -> Result<Infallible, Ended> {
        loop {
            let is_seated = self.seat.is_some();
            let impatience =
                async || if is_seated { pending().await } else { Box::pin(sleep(PATIENCE)).await };
            tokio::select! {
                biased;
                () = self.bell.notified() => self.handle_bell().await?,
                Some((id, reason)) = self.refusals.1.recv() => self.refuse(id, reason).await?,
                received = self.socket.recv() => self.handle_message(received?).await?,
                (tick, past) = self.reading.done() => Box::pin(self.handle_past(tick, past)).await?,
                Some(bytes) = OptionFuture::from(self.paying.as_mut()) => {
                    (self.paying, self.prepaid_bytes) = (None, self.prepaid_bytes + bytes);
                    Box::pin(self.send_updates()).await?;
                }
                () = impatience() => return Err(Ended::With(Goodbye::BadHello)),
            }
        }
    }

    async fn handle_bell(&mut self) -> Result<(), Ended> {
        if !self.send_updates().await? {
            let heartbeat = self.session.heartbeat(&self.gateway.recent());
            self.send(heartbeat).await?;
        }
        let seats = &self.gateway.seats;
        let delay_us = now_us().saturating_sub(seats.woken_at_us.load(Relaxed));
        seats.delivery_us.fetch_max(delay_us, Relaxed);
        Ok(())
    }

    /// Returns whether there were any. Never waits for history.
    async fn send_updates(&mut self) -> Result<bool, Ended> {
        let mut count = 0u64;
        loop {
            // No tick is held across a write, or a slow reader would keep old worlds alive.
            let next = {
                let recent = self.gateway.recent();
                if self.is_paid_for(&recent) { self.session.poll(&recent) } else { Next::Idle }
            };
            let reply = match next {
                Next::Idle => return Ok(count > 0),
                Next::Send(reply) => reply,
                Next::Past(tick) => {
                    let (gateway, visitor) = (self.gateway.clone(), self.visitor.clone());
                    let read = async move { gateway.read_past(&visitor, tick).await };
                    self.reading.want(tick, || read.boxed());
                    return Ok(count > 0);
                }
            };
            self.send(reply).await?;
            count += 1;
            // Actions do not wait for a long catch-up.
            if count > 1
                && let Some(message) = self.socket.recv().now_or_never()
            {
                self.handle_frame(message?).await?;
            }
        }
    }

    /// Whether the next update may be made. If not, it is being paid for.
    fn is_paid_for(&mut self, recent: &Recent) -> bool {
        let length = self.session.new_scenes_length(recent).unwrap_or(0) as u64;
        let owed = length.saturating_sub(self.prepaid_bytes);
        if owed <= UNPAID_BYTES_MAX {
            self.paying = None;
            return true;
        }
        if self.paying.is_none() {
            let (gateway, visitor) = (self.gateway.clone(), self.visitor.clone());
            let mut paying = Box::pin(async move {
                gateway.player_bytes.pay(&visitor, owed).await;
                owed
            });
            if (&mut paying).now_or_never().is_some() {
                self.prepaid_bytes += owed;
                return true;
            }
            self.paying = Some(paying);
        }
        false
    }

    async fn handle_past(
        &mut self,
        tick: Tick,
        past: Option<Arc<TickReceipts>>,
    ) -> Result<(), Ended> {
        let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let reply =
            self.session.handle_past(tick, past.as_deref(), &self.gateway.recent(), unix_ms);
        drop(past);
        if let Some(reply) = reply {
            self.send(reply).await?;
        }
        self.send_updates().await.map(drop)
    }

    async fn handle_message(&mut self, message: Received) -> Result<(), Ended> {
        self.handle_frame(message).await?;
        if let (None, Some(follow)) = (self.seat, self.session.follow()) {
            let (network, bell) = (self.visitor.sender.origin.network(), self.bell.clone());
            self.seat =
                Some(self.gateway.seats.taken.lock().insert(Seat { follow, network, bell }));
            self.gateway.counters.players.fetch_add(1, Relaxed);
            Box::pin(self.send_updates()).await?;
        } else if self.session.is_recalling() {
            Box::pin(self.send_updates()).await?;
        }
        Ok(())
    }

    async fn handle_frame(&mut self, received: Received) -> Result<(), Ended> {
        let cost = (received.wire_bytes / WIRE_BYTES_PER_MESSAGE).max(1);
        if !self.frames.try_spend(cost, now()) {
            return Err(Ended::With(Goodbye::TooFast));
        }
        self.gateway.messages.pay_for_stream(&self.visitor, cost).await;
        let reply = received.payload.and_then(|frame| {
            let (recent, sender) = (self.gateway.recent(), &self.visitor.sender);
            let offer = |action| self.gateway.offer(action, sender, &self.refusals.0, &recent);
            self.session.handle_frame(&frame, &recent, offer)
        });
        // These are for earlier frames, so they go first.
        while let Ok((id, reason)) = self.refusals.1.try_recv() {
            self.refuse(id, reason).await?;
        }
        if let Some(reply) = reply {
            self.send(reply).await?;
        }
        self.frame_count += 1;
        if self.frame_count.is_multiple_of(FRAMES_AT_ONCE) {
            yield_now().await;
        }
        Ok(())
    }

    async fn refuse(&mut self, id: ActionId, reason: Reason) -> Result<(), Ended> {
        self.send(Reply::Refusal(Refusal::new(Some(id), reason))).await?;
        if self.visitor.sender.is_forger(now()) {
            Err(Ended::With(Goodbye::Forged))
        } else {
            Ok(())
        }
    }

    async fn send(&mut self, reply: Reply) -> Result<(), Ended> {
        let Self { gateway, socket, visitor, .. } = self;
        let mut prepaid_bytes = 0;
        match reply {
            Reply::Goodbye(goodbye) => return Err(Ended::With(goodbye)),
            Reply::Refusal(refusal) => gateway.count_refusal(refusal.reason),
            Reply::Update(_) => {
                gateway.counters.updates.fetch_add(1, Relaxed);
                prepaid_bytes = std::mem::take(&mut self.prepaid_bytes);
            }
            _ => {}
        }
        let frame = Frame::new(&reply);
        drop(reply);
        let mut sending = pin!(async {
            gateway
                .player_bytes
                .pay_for_stream(visitor, (frame.len() as u64).saturating_sub(prepaid_bytes))
                .await;
            gateway.counters.bytes_sent.fetch_add(frame.len() as u64, Relaxed);
            socket.send(&frame, visitor).await
        });
        if let Poll::Ready(sent) = futures::poll!(&mut sending) {
            return sent;
        }
        let _held = frame.hold(visitor);
        sending.await
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        if let Some(seat) = self.seat {
            self.gateway.seats.taken.lock().remove(seat);
            self.gateway.counters.players.fetch_sub(1, Relaxed);
        }
    }
}
