//! What a conversation waits for while it goes on listening.

use crate::{Feed, door::rests_on_a_tick};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use hollowmere_protocol::{EntityId, Tick, api::Reply};
use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
};

/// The frames of one stream whose refusal a later tick could undo. Each is handled again once the
/// feed has confirmed its ticks, and the stream goes on meanwhile.
#[derive(Default)]
pub(super) struct Doubted(VecDeque<(Vec<u8>, BoxFuture<'static, bool>)>);

impl Doubted {
    const FRAMES_MAX: usize = 16;

    /// No frame may be read without room.
    pub fn has_room(&self) -> bool {
        self.0.len() < Self::FRAMES_MAX
    }

    /// Returns the reply to `frame`, unless that has to wait.
    pub fn sift(&mut self, frame: &[u8], reply: Reply, feed: &dyn Feed) -> Option<Reply> {
        if !matches!(&reply, Reply::Refusal(refusal) if rests_on_a_tick(refusal.reason)) {
            return Some(reply);
        }
        self.0.push_back((frame.to_vec(), feed.confirm()));
        None
    }

    /// The oldest frame, and what the feed said. Never resolves while there is none. Safe to cancel.
    pub async fn next(&mut self) -> (Vec<u8>, bool) {
        let Some((_, confirming)) = self.0.front_mut() else { return std::future::pending().await };
        let is_current = confirming.await;
        (self.0.pop_front().expect("it was just there").0, is_current)
    }
}

/// One citizen's next few ticks from history, which are read while the conversation goes on serving the present.
///
/// History and relays serve all open reads in sweeps. A reader that asked for each tick only once it had the one before
/// would be passed by every sweep.
pub(super) struct Reading<T, const OPEN_MAX: usize> {
    /// With the result, once there is one.
    wanted: BTreeMap<Key, Option<T>>,
    /// A read that is no longer wanted goes on, and counts. So a change of mind brings no more work.
    open: FuturesUnordered<BoxFuture<'static, (Key, T)>>,
}

type Key = (Option<EntityId>, Tick);

impl<T, const OPEN_MAX: usize> Default for Reading<T, OPEN_MAX> {
    fn default() -> Self {
        Self { wanted: BTreeMap::new(), open: FuturesUnordered::new() }
    }
}

impl<T: 'static, const OPEN_MAX: usize> Reading<T, OPEN_MAX> {
    /// Forgets all other ticks. Calls `read` for the first of these that are not being read already.
    pub fn want(
        &mut self,
        citizen: Option<EntityId>,
        ticks: &RangeInclusive<Tick>,
        mut read: impl FnMut(Tick) -> BoxFuture<'static, T>,
    ) {
        let last = ticks.start().saturating_add(OPEN_MAX as u64 - 1).min(*ticks.end());
        let near = *ticks.start()..=last;
        self.wanted.retain(|(of, tick), _| *of == citizen && near.contains(tick));
        for key in ticks.start().through(last).map(|tick| (citizen, tick)) {
            if self.open.len() < OPEN_MAX && !self.wanted.contains_key(&key) {
                self.wanted.insert(key, None);
                self.open.push(read(key.1).map(move |past| (key, past)).boxed());
            }
        }
    }

    pub fn holds_ticks(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub fn forget(&mut self) {
        self.wanted.clear();
    }

    /// What history gave for this tick, if its read has ended.
    pub fn take(&mut self, citizen: Option<EntityId>, tick: Tick) -> Option<T> {
        self.wanted.get(&(citizen, tick))?.as_ref()?;
        self.wanted.remove(&(citizen, tick))?
    }

    /// Resolves when reads have ended, and never while none is open. Safe to cancel.
    pub async fn step(&mut self) {
        if self.open.is_empty() {
            return std::future::pending().await;
        }
        let mut ended = self.open.next().await;
        while let Some((key, past)) = ended {
            self.wanted.entry(key).and_modify(|slot| *slot = Some(past));
            ended = self.open.next().now_or_never().flatten();
        }
    }
}
