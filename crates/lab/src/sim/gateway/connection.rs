//! What the shipped gateway's logic needs of a machine, in simulated time.

use std::{
    net::IpAddr,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_runtime::{Clock, Supervisor, reschedule};
use futures::future::BoxFuture;
use hollowmere_gateway::{
    Connection, Delivery, Door, Ended, Frame, Message, OwnPast, Refusals, Searched, Sender, Source,
    Upstream, Wire, converse,
};
use hollowmere_host::time::{Instant, instant};
use hollowmere_protocol::{
    Action, EntityId, Tick,
    api::Reason,
    named::{Name, NamedState},
};
use tokio::sync::{
    Notify,
    mpsc::{UnboundedReceiver, UnboundedSender},
};

use super::Event;
use crate::{
    bots::Link,
    sim::{costs::Costs, now_ms, process::Process},
};

/// A socket takes no more while its player has so many replies to read.
const UNREAD_MAX: usize = 24;
/// How often the gateway looks whether it has room again: after 5 ms, 10 ms and so on, for 10 s in all.
const LOOKS: u32 = 11;
/// Any shorter reply, such as a refusal, takes no time to make.
const UPDATE_BYTES_MIN: usize = 100;

/// What the connections of one gateway share.
pub struct Port {
    pub behind: Behind,
    pub delivery: Delivery,
    pub costs: Arc<Costs>,
    pub card: UnboundedSender<Parcel>,
    pub accepted: AtomicU64,
    pub connections: AtomicUsize,
}

pub enum Behind {
    Witness(Arc<Witness>),
    Relay(Arc<dyn Upstream>),
}

pub struct Witness {
    pub source: Arc<dyn Source>,
    pub door: Door,
    /// Wakes the task that serves the door.
    pub knocker: Notify,
}

impl Port {
    pub fn witness(&self) -> &Witness {
        let Behind::Witness(witness) = &self.behind else { unreachable!("a relay has no state") };
        witness
    }

    pub fn offer(
        &self,
        action: Action,
        sender: &Sender,
        refusals: &Refusals,
        clock: &Process,
    ) -> Result<(), Reason> {
        if let Behind::Relay(upstream) = &self.behind {
            return upstream.offer(action, sender, refusals);
        }
        let Witness { source, door, knocker } = self.witness();
        let recent = source.watch().borrow().clone();
        let present = hollowmere_gateway::Present::at(&**source, &recent);
        door.offer(action, sender, refusals, present, instant(clock))?;
        knocker.notify_one();
        Ok(())
    }
}

/// The gateway's end of a connection. The player hears when it is dropped.
pub struct Socket {
    pub link: Link,
    pub address: IpAddr,
    pub events: UnboundedSender<(Link, Event)>,
    pub unread: Arc<AtomicUsize>,
}

impl Drop for Socket {
    fn drop(&mut self) {
        let _ = self.events.send((self.link, Event::Closed));
    }
}

/// Replies on their way through the processor and the link.
pub struct Parcel {
    leaves_at: SystemTime,
    socket: Arc<Socket>,
    replies: Vec<Bytes>,
}

impl Parcel {
    pub async fn carry(mut parcels: UnboundedReceiver<Self>, costs: &Costs) {
        while let Some(Self { leaves_at, socket, replies }) = parcels.recv().await {
            costs.wait_until(leaves_at).await;
            for reply in replies {
                let _ = socket.events.send((socket.link, Event::Frame(reply)));
            }
        }
    }
}

#[derive(Clone)]
struct Line {
    socket: Arc<Socket>,
    costs: Arc<Costs>,
    card: UnboundedSender<Parcel>,
}

impl Wire for Line {
    fn write(&mut self, frame: &Frame, bytes: Range<usize>) -> Result<usize, Ended> {
        if self.socket.unread.load(Relaxed) >= UNREAD_MAX {
            return Ok(0);
        }
        let replies = if bytes.end == frame.len() { frame.replies() } else { Vec::new() };
        self.socket.unread.fetch_add(replies.len(), Relaxed);
        let updates = replies.iter().filter(|reply| reply.len() >= UPDATE_BYTES_MIN).count();
        let leaves_at = self.costs.write(bytes.len(), updates);
        let parcel = Parcel { leaves_at, socket: self.socket.clone(), replies };
        self.card.send(parcel).map_or(Err(Ended::Closed), |()| Ok(bytes.len()))
    }
}

pub struct Timer {
    pub process: Process,
    pub costs: Arc<Costs>,
}

impl hollowmere_gateway::Clock for Timer {
    fn now(&self) -> Instant {
        instant(&self.process)
    }

    fn sleep(&self, span: Duration) -> BoxFuture<'static, ()> {
        Box::pin(self.process.sleep(span))
    }

    fn rest(&self, _: bool) -> Option<BoxFuture<'static, ()>> {
        Some(Box::pin(self.process.sleep_until(self.costs.busy_until()?)))
    }

    fn take_busy_share(&self) -> f64 {
        self.costs.take_busy_share()
    }
}

/// One player's connection.
pub struct Caller {
    process: Process,
    port: Arc<Port>,
    sender: Sender,
    line: Line,
    frames: UnboundedReceiver<Bytes>,
    leave: Arc<Notify>,
}

impl Caller {
    pub fn new(
        process: Process,
        port: Arc<Port>,
        sender: Sender,
        socket: Socket,
        frames: UnboundedReceiver<Bytes>,
    ) -> Self {
        let line =
            Line { socket: socket.into(), costs: port.costs.clone(), card: port.card.clone() };
        port.connections.fetch_add(1, Relaxed);
        Self { process, port, sender, line, frames, leave: Arc::default() }
    }

    pub async fn serve(mut self) {
        let (port, wire) = (self.port.clone(), Box::new(self.line.clone()));
        port.costs.accept().await;
        let _ = self.line.socket.events.send((self.line.socket.link, Event::Opened));
        let (ended, is_whole) = converse(&port.delivery, &mut self, wire).await;
        if let Some(last) = ended.last_reply().filter(|_| is_whole).as_ref().map(Frame::new) {
            let _ = self.line.write(&last, 0..last.len());
        }
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.port.connections.fetch_sub(1, Relaxed);
    }
}

impl Connection for Caller {
    fn sender(&self) -> &Sender {
        &self.sender
    }

    fn call_to_leave(&self) -> Arc<Notify> {
        self.leave.clone()
    }

    async fn receive(&mut self) -> Result<Message, Ended> {
        self.frames.recv().await.map(Message::Request).ok_or(Ended::Closed)
    }

    async fn pay_for_message(&mut self) -> Result<(), Ended> {
        self.port.costs.receive().await;
        Ok(())
    }

    fn writable(&self) -> BoxFuture<'static, Result<(), Ended>> {
        let (clock, unread) = (self.process.child("socket"), self.line.socket.unread.clone());
        Box::pin(async move {
            for look in 0..LOOKS {
                clock.sleep(Duration::from_millis(5 << look)).await;
                if unread.load(Relaxed) < UNREAD_MAX {
                    return Ok(());
                }
            }
            Err(Ended::TimedOut)
        })
    }

    fn offer(&self, action: Action, refusals: &Refusals) -> Result<(), Reason> {
        self.port.offer(action, &self.sender, refusals, &self.process)
    }

    fn read_past(
        &self,
        tick: Tick,
        citizen: Option<EntityId>,
    ) -> BoxFuture<'static, Option<OwnPast>> {
        let (port, sender) = (self.port.clone(), self.sender.clone());
        Box::pin(async move {
            // As on a real stream, where a task of its own reads.
            reschedule().await;
            if let Behind::Relay(upstream) = &port.behind {
                return upstream.read_past(tick, citizen, &sender).await;
            }
            let past = port.witness().source.past(tick).await?;
            port.costs.rebuild(&past).await;
            Some(OwnPast::new(&past, citizen))
        })
    }

    fn search_past(&self, tick: Tick, citizen: EntityId) -> BoxFuture<'static, Searched> {
        let Behind::Relay(upstream) = &self.port.behind else {
            let read = self.read_past(tick, Some(citizen));
            return Box::pin(async { Searched::Read(read.await) });
        };
        let (upstream, sender) = (upstream.clone(), self.sender.clone());
        Box::pin(async move {
            reschedule().await;
            upstream.search_past(tick, citizen, &sender).await
        })
    }

    fn least_unix_ms(&self) -> u64 {
        now_ms(&self.process)
    }

    fn rename(&mut self, _: Vec<Name>) {
        unreachable!("the lab's players name nothing")
    }

    async fn prove_names(&mut self, _: Tick) -> Result<Option<Arc<NamedState>>, Ended> {
        unreachable!("the lab's players name nothing")
    }
}
