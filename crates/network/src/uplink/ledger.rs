//! How many bytes were handed to the link, and when.

use hollowmere_host::time::Instant;
use std::{collections::VecDeque, time::Duration};

/// Bytes that are added within so long share an entry.
const GRAIN: Duration = Duration::from_millis(4);
/// How far a mark looks back. Longer than a queue takes to build up unnoticed.
const SPAN: Duration = Duration::from_secs(2);
/// The span, and the time that the news of a mark may take.
const MEMORY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Bytes {
    pub all: u64,
    pub players: u64,
}

/// A place among the bytes that were sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mark {
    pub at: Instant,
    before: Bytes,
}

/// Bytes that have passed the link within some time.
#[derive(Clone, Copy, Default)]
pub(super) struct Run {
    pub bytes: Bytes,
    pub per_s: f64,
}

impl Mark {
    pub(super) fn bytes_since(self, earlier: Self) -> u64 {
        self.before.all.saturating_sub(earlier.before.all)
    }
}

#[derive(Default)]
pub(super) struct Ledger {
    total: Bytes,
    entries: VecDeque<Mark>,
    players_at: Option<Instant>,
}

impl Ledger {
    pub fn add(&mut self, bytes: Bytes, now: Instant) {
        if self.entries.back().is_none_or(|last| now >= last.at + GRAIN) {
            while self.entries.pop_front_if(|first| now > first.at + MEMORY).is_some() {}
            self.entries.push_back(self.mark(now));
        }
        if bytes.players > 0 {
            self.players_at = Some(now);
        }
        self.total.all += bytes.all;
        self.total.players += bytes.players;
    }

    pub fn mark(&self, now: Instant) -> Mark {
        Mark { at: now, before: self.total }
    }

    /// The mark left the link after `queue`, which is not zero, and so had all bytes before it. Of the runs of bytes that end at the mark
    /// and begin after `since`, returns the one that passed fastest.
    ///
    /// The link is at least that fast. If the mark did wait in the link's queue, the link was busy ever since some
    /// run began, and so is exactly that fast. Only bytes that the queue dropped make it seem faster.
    pub fn fastest_run(&self, since: Instant, mark: Mark, queue: Duration) -> Run {
        let since = since.max(mark.at - SPAN);
        let starts = self.entries.iter().filter(|it| (since..=mark.at).contains(&it.at));
        let runs = starts.map(|start| {
            let all = mark.before.all.saturating_sub(start.before.all);
            let players = mark.before.players.saturating_sub(start.before.players);
            let time = (mark.at - start.at) + queue;
            Run { bytes: Bytes { all, players }, per_s: all as f64 / time.as_secs_f64() }
        });
        runs.max_by(|one, other| one.per_s.total_cmp(&other.per_s)).unwrap_or_default()
    }

    /// How long the queue is now, on a link of this rate that drops nothing.
    pub fn queue(&self, per_s: f64, now: Instant) -> Duration {
        let left = self.entries.iter().map(|start| {
            Duration::from_secs_f64((self.total.all - start.before.all) as f64 / per_s)
                .saturating_sub(now - start.at)
        });
        left.max().unwrap_or_default()
    }

    pub fn player_bytes_since(&self, mark: Mark) -> u64 {
        self.total.players - mark.before.players
    }

    pub fn has_players(&self, now: Instant) -> bool {
        self.players_at.is_some_and(|at| now < at + SPAN)
    }

    /// The mean of the last seconds.
    pub fn peer_bytes_per_s(&self) -> u64 {
        let Some((first, last)) = self.entries.front().zip(self.entries.back()) else { return 0 };
        let peers = |bytes: Bytes| bytes.all - bytes.players;
        (peers(self.total) - peers(first.before)) * 1000
            / (last.at - first.at).max(SPAN).as_millis() as u64
    }
}
