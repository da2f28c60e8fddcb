//! How long batches trail the messages that name them, on this witness's own link and machine.
//!
//! Claims and proposals overtake batches. So to a witness that is short of link or processor every batch looks withheld,
//! and the copies for which it asks make the next ones later still. It can tell that from cheats, who own too few lanes:
//! the *owners* of most lanes then deliver what it has missed.

use crate::lanes::Head;
use hollowmere_host::time::Instant;
use hollowmere_protocol::WitnessId;
use std::{collections::VecDeque, time::Duration};

/// Long enough for the batches of several ticks.
const MEMORY: Duration = Duration::from_secs(2);
const PATIENCE_MAX: Duration = Duration::from_millis(1_200);
/// For each lane. It seals four batches in a tick.
const AWAITED_MAX: usize = 8;

pub struct Lateness {
    lanes: Vec<Lane>,
    patience: Duration,
    renew_at: Instant,
}

#[derive(Clone, Default)]
struct Lane {
    /// Batches of which another peer's copy came first, and since when each had been missed.
    awaited: VecDeque<(Head, Instant)>,
    /// The longest recent wait for the owner's own copy, and when it ended.
    longest: (Duration, Instant),
}

impl Lane {
    fn longest(&self, now: Instant) -> Duration {
        if now < self.longest.1 + MEMORY { self.longest.0 } else { Duration::ZERO }
    }
}

impl Lateness {
    pub fn new(lane_count: usize) -> Self {
        let lanes = vec![Lane::default(); lane_count];
        Self { lanes, patience: Duration::ZERO, renew_at: Instant::default() }
    }

    /// `missed_since` is `None` if the batch was not missed, or if its owner may be answering a request.
    pub fn handle_batch(
        &mut self,
        (id, head): (WitnessId, Head),
        from: WitnessId,
        missed_since: Option<Instant>,
        now: Instant,
    ) {
        let Some(lane) = self.lanes.get_mut(usize::from(id)) else { return };
        if from != id {
            lane.awaited.extend(missed_since.map(|since| (head, since)));
            lane.awaited.drain(..lane.awaited.len().saturating_sub(AWAITED_MAX));
            return;
        }
        let place = lane.awaited.iter().position(|it| it.0 == head);
        let earlier = place.and_then(|place| lane.awaited.remove(place)).map(|it| it.1);
        let wait = missed_since.or(earlier).map_or(Duration::ZERO, |since| now - since);
        if wait > lane.longest(now) {
            (lane.longest, self.renew_at) = ((wait, now), now);
        }
    }

    /// How much longer than usual to wait before asking for a batch: half as much again as most lanes have needed.
    pub fn patience(&mut self, now: Instant) -> Duration {
        if now >= self.renew_at {
            let mut waits = Vec::from_iter(self.lanes.iter().map(|lane| lane.longest(now)));
            let middle = (waits.len() - 1) / 2;
            let usual = *waits.select_nth_unstable(middle).1;
            (self.patience, self.renew_at) = ((usual * 3 / 2).min(PATIENCE_MAX), now + MEMORY / 8);
        }
        self.patience
    }
}
