//! What a conversation waits for while it goes on listening.

use crate::{Feed, door::rests_on_a_tick};
use futures::future::BoxFuture;
use hollowmere_protocol::{Tick, api::Reply};
use std::collections::VecDeque;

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

/// The one tick of history that a session waits for, while its driver goes on serving the present.
#[derive(Default)]
pub(super) struct Reading<'a, T>(Option<(Tick, BoxFuture<'a, T>)>);

impl<'a, T> Reading<'a, T> {
    /// Calls `read` unless this tick is being read already, which would lose its place in history's queue.
    pub fn want(&mut self, tick: Tick, read: impl FnOnce() -> BoxFuture<'a, T>) {
        if self.0.as_ref().is_none_or(|(wanted, _)| *wanted != tick) {
            self.0 = Some((tick, read()));
        }
    }

    /// Never resolves while nothing is wanted. Safe to cancel.
    pub async fn done(&mut self) -> (Tick, T) {
        let Some((tick, read)) = &mut self.0 else { return std::future::pending().await };
        let done = (*tick, read.await);
        self.0 = None;
        done
    }
}
