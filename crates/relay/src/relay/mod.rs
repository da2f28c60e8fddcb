//! The relay's end: what it holds, and the loops that keep that current.
//!
//! | | |
//! | --- | --- |
//! | [`ticks`] | loads the scenes, and then takes tick after tick |
//! | [`standing`] | asks how the witness is doing, and so knows whether the relay is current |
//! | [`followed`], [`bases`] | which entities the next tick is asked for, and which it builds on |
//! | [`fetches`] | gets entities and pages that a tick came without |
//! | [`recalls`] | gets receipts in ticks that the relay does not hold |
//! | [`actions`], [`lookups`] | take players' actions and questions to the witness |
//! | [`rooms`] | bounds what those questions take of the link |

mod actions;
mod bases;
mod evidence;
mod feed;
mod fetches;
mod followed;
mod lookups;
mod recalls;
mod report;
mod rooms;
mod standing;
mod ticks;

pub use feed::RelayFeed;
pub use report::{Counters, Phase, Report};

use crate::{
    Topic, Workers,
    held::{Held, Outcome},
    queue::Queue,
    wire::Request,
    work::within,
};
use borsh::BorshDeserializeBounded;
use bytes::Bytes;
use futures::future::BoxFuture;
use hollowmere_gateway::{Clock, Lookup, LookupAnswer, NewestFullness};
use hollowmere_host::{time::Instant, watch};
use hollowmere_protocol::{Epoch, Founding, Handover, decode, encode};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// For an answer that the witness may hold back, or that may wait for its link.
const PATIENCE: Duration = Duration::from_secs(10);
/// Far more than a full relay's streams ever wait for. Those who have left may still have theirs queued.
const WAITING_MAX: u64 = 1 << 18;

/// A relay's ways out.
pub trait Line: Send + Sync {
    /// Whether the witness has dialled, and is still there.
    fn is_linked(&self) -> bool;

    /// Asks the witness. `None` for any failure. The caller sets a time limit.
    fn ask(&self, topic: Topic, request: Bytes) -> BoxFuture<'_, Option<Bytes>>;

    /// Asks a follower about history. `None` if there is none that answers in time.
    fn ask_follower<'a>(&'a self, _: &'a Lookup) -> BoxFuture<'a, Option<LookupAnswer>> {
        Box::pin(async { None })
    }
}

/// A gateway takes it as its [`Upstream`](hollowmere_gateway::Upstream), with [`Self::feed`]. [`Self::run`] must be running.
pub struct Relay {
    founding: Arc<Founding>,
    line: Box<dyn Line>,
    clock: Box<dyn Clock>,
    workers: Workers,
    held: watch::Sender<Arc<Held>>,
    /// The tick after those, until its certificate comes.
    upcoming: watch::Sender<Option<Arc<Outcome>>>,
    standing: watch::Sender<standing::Standing>,
    /// When the witness last answered anything about the feed.
    heard_at: Mutex<Instant>,
    followed: Mutex<followed::Followed>,
    confirms: Queue<oneshot::Sender<bool>>,
    fetches: Queue<fetches::Fetch>,
    actions: Queue<actions::Offer>,
    recalls: recalls::Recalls,
    rooms: rooms::Rooms,
    fullness: NewestFullness,
    gateways: Mutex<Vec<String>>,
    counters: Mutex<Counters>,
}

impl Relay {
    pub fn new(
        founding: Arc<Founding>,
        line: Box<dyn Line>,
        clock: Box<dyn Clock>,
        workers: Workers,
    ) -> Arc<Self> {
        Arc::new(Self {
            founding,
            line,
            clock,
            workers,
            held: watch::Sender::default(),
            upcoming: watch::Sender::default(),
            standing: watch::Sender::default(),
            heard_at: Mutex::default(),
            followed: Mutex::default(),
            confirms: Queue::new(WAITING_MAX),
            fetches: Queue::new(WAITING_MAX),
            actions: Queue::new(actions::WAITING_MAX),
            recalls: recalls::Recalls::default(),
            rooms: rooms::Rooms::new(),
            fullness: NewestFullness::default(),
            gateways: Mutex::default(),
            counters: Mutex::default(),
        })
    }

    /// Never returns.
    pub async fn run(&self) {
        futures::join!(
            self.follow_ticks(),
            self.take_pulses(),
            self.serve_confirms(),
            self.serve_fetches(),
            self.forward_actions(),
            self.fetch_fullness(),
            self.serve_recalls(),
            self.rooms.give_turns(&*self.clock),
            self.learn_gateways(),
        );
    }

    fn held(&self) -> Arc<Held> {
        self.held.borrow().clone()
    }

    fn epoch(&self) -> Epoch {
        self.founding.committees.newest().epoch()
    }

    /// Each is checked against the committee before it. A false one shows when a certificate needs it.
    fn learn(&self, handovers: Vec<Handover>) {
        let _ = handovers.into_iter().try_for_each(|it| self.founding.learn(it).map(drop));
    }

    /// `None` if no such answer comes in time.
    async fn ask<T: BorshDeserializeBounded>(&self, request: Request, span: Duration) -> Option<T> {
        let answer = self.line.ask(Topic::Feed, encode(&request).into());
        let answer = within(&*self.clock, span, answer).await??;
        *self.heard_at.lock() = self.clock.now();
        self.counters.lock().feed_bytes += answer.len() as u64;
        decode(&answer).ok()
    }
}
