//! A real player's connection: a WebSocket, and the gateway's limits on what is asked through it.

use crate::{
    Connection, Ended, Following, Gateway, Message, OwnPast, Refusals, Searched, Sender,
    clock::now, converse, limits::PATIENCE, named::Naming, occupancy::Visitor, socket::Socket,
};
use futures::{FutureExt, future::BoxFuture};
use hollowmere_host::Budget;
use hollowmere_protocol::{
    Action, EntityId, Tick,
    api::{Goodbye, Reason},
    named::{Name, NamedState},
};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    sync::Notify,
    task::{JoinSet, yield_now},
};

/// A flood gets this many frames read before every other connection has had its turn.
const FRAMES_AT_ONCE: u64 = 4;
/// A longer message counts as several, since it may be made of empty fragments.
const WIRE_BYTES_PER_MESSAGE: u64 = 256;
/// All streams share the lock that paying takes.
const MESSAGES_PAID_AT_ONCE: u64 = 8;
/// What a stream that is cut off has cost without paying: its last message, its forgeries, and
/// what is read and dropped after the goodbye.
const CUT_OFF_MESSAGES: u64 = 100;

struct Player {
    gateway: Arc<Gateway>,
    socket: Socket,
    visitor: Visitor,
    frames: Budget,
    frame_count: u64,
    unpaid_messages: u64,
    naming: Option<Box<Naming>>,
}

pub async fn serve(gateway: Arc<Gateway>, socket: Socket, visitor: Visitor) {
    use Goodbye::{Busy, Forged, Malformed, Oversized, TooFast};
    let (wire, frames) = (socket.wire(visitor.clone()), gateway.config.limits.frames());
    let (frame_count, unpaid_messages, naming) = Default::default();
    let mut player = Player {
        gateway: gateway.clone(),
        socket,
        visitor,
        frames,
        frame_count,
        unpaid_messages,
        naming,
    };
    let (ended, is_whole) = converse(&gateway.delivery, &mut player, wire).await;
    let Player { socket, visitor, .. } = &mut player;
    // The place of one who was displaced is already another's.
    let patience = if ended == Ended::With(Busy) { Duration::ZERO } else { PATIENCE / 10 };
    if let Ended::With(Oversized | TooFast | Forged | Malformed) = ended {
        tokio::select! {
            () = Box::pin(gateway.messages.pay(visitor, CUT_OFF_MESSAGES)) => {}
            () = visitor.displaced() => return,
        }
    }
    Box::pin(socket.close(ended, is_whole, patience)).await;
}

impl Connection for Player {
    fn sender(&self) -> &Sender {
        &self.visitor.sender
    }

    fn call_to_leave(&self) -> Arc<Notify> {
        self.visitor.call_to_leave()
    }

    fn receive(&mut self) -> impl Future<Output = Result<Message, Ended>> + Send {
        self.socket.receive()
    }

    async fn pay_for_message(&mut self) -> Result<(), Ended> {
        let cost = (self.socket.last_wire_bytes / WIRE_BYTES_PER_MESSAGE).max(1);
        if !self.frames.try_spend(cost, now()) {
            return Err(Ended::With(Goodbye::TooFast));
        }
        // Opening the stream has paid for as many as it may owe.
        self.unpaid_messages += cost;
        if self.unpaid_messages >= MESSAGES_PAID_AT_ONCE {
            let owed = std::mem::take(&mut self.unpaid_messages);
            Box::pin(self.gateway.messages.pay_for_stream(&self.visitor, owed)).await;
        }
        self.frame_count += 1;
        if self.frame_count.is_multiple_of(FRAMES_AT_ONCE) {
            yield_now().await;
        }
        Ok(())
    }

    fn writable(&self) -> BoxFuture<'static, Result<(), Ended>> {
        self.socket.writable()
    }

    fn offer(&self, action: Action, refusals: &Refusals) -> Result<(), Reason> {
        let (gateway, sender) = (&self.gateway, &self.visitor.sender);
        let Some(upstream) = gateway.upstream() else {
            return gateway.offer(action, sender, refusals, &gateway.recent());
        };
        upstream.offer(action, sender, refusals)?;
        gateway.counters.admitted.fetch_add(1, Relaxed);
        Ok(())
    }

    fn leave_lobby(&self) {
        self.visitor.leave_lobby();
    }

    fn give_way(&self) {
        self.visitor.give_way();
    }

    fn read_past(
        &self,
        tick: Tick,
        citizen: Option<EntityId>,
    ) -> BoxFuture<'static, Option<OwnPast>> {
        let (gateway, visitor) = (self.gateway.clone(), self.visitor.clone());
        Box::pin(async move {
            if citizen.is_none()
                && let Some(certified) = gateway.certificates.get(tick)
            {
                // As during any read, the player's messages get a turn.
                yield_now().await;
                gateway.old_certificates.pay(&visitor, 1).await;
                return Some(OwnPast::without_receipts(certified));
            }
            gateway.old_ticks.pay(&visitor, 1).await;
            if let Some(upstream) = gateway.upstream() {
                let read = upstream.read_past(tick, citizen, &visitor.sender);
                return gateway.in_turn(visitor.sender.origin, tick, read).await;
            }
            // In a task of its own, or the whole tick would wait for a stream that is busy.
            let (mut task, origin) = (JoinSet::new(), visitor.sender.origin);
            task.spawn(async move {
                Some(OwnPast::new(&*gateway.read_paid_past(origin, tick).await?, citizen))
            });
            task.join_next().await?.ok()?
        })
    }

    fn search_past(&self, tick: Tick, citizen: EntityId) -> BoxFuture<'static, Searched> {
        if self.gateway.upstream().is_none() {
            return self.read_past(tick, Some(citizen)).map(Searched::Read).boxed();
        }
        let (gateway, visitor) = (self.gateway.clone(), self.visitor.clone());
        Box::pin(async move {
            gateway.old_ticks.pay(&visitor, 1).await;
            let (upstream, sender) = (gateway.upstream().expect("it is a relay"), &visitor.sender);
            gateway.in_turn(sender.origin, tick, upstream.search_past(tick, citizen, sender)).await
        })
    }

    fn hold(&self, bytes: usize) -> Following {
        Some(Box::new(self.visitor.hold(bytes as u64, &[])))
    }

    fn least_unix_ms(&self) -> u64 {
        self.gateway.least_unix_ms()
    }

    fn rename(&mut self, names: Vec<Name>) {
        self.naming = Naming::renamed(self.naming.take(), names);
    }

    async fn prove_names(&mut self, tick: Tick) -> Result<Option<Arc<NamedState>>, Ended> {
        let Some(naming) = &mut self.naming else { return Ok(None) };
        naming.prove_and_pay(&self.gateway, &self.visitor, tick).await.map_err(Ended::With)
    }
}
