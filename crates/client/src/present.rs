//! Whether a tick may pass for the present.
//!
//! A certificate shows only that a tick was the newest once, and the local clock may be wrong either way. A quorum's
//! [proof of the present](crate::prove_present) needs no clock. The client counts on from it by the monotonic clock.
//! Once the proof is old, the wall clock must agree too, since the world gains on that count after a halt.

use crate::Instant;
use hollowmere_protocol::Tick;
use std::time::Duration;

/// For so long a proof overrules the wall clock.
const PROOF_LIFE: Duration = Duration::from_secs(12);

pub enum Present {
    /// The caller has not undertaken to fetch proofs, so the wall clock decides until it brings one.
    ByClock,
    Unproved,
    /// No later tick than `newest` was certified at `asked_at`.
    Proved {
        newest: Tick,
        asked_at: Instant,
    },
}

impl Present {
    /// Until when `tick` is fresh. That is `grace` after it fell due, and `by_clock` by the wall clock.
    pub fn fresh_until(
        &self,
        (tick, came_at): (Tick, Instant),
        tick_length: Duration,
        grace: Duration,
        by_clock: Instant,
    ) -> Instant {
        match *self {
            Self::ByClock => by_clock,
            Self::Unproved => Instant::default(),
            Self::Proved { newest, asked_at } => {
                let time = |from: Tick, to: Tick| tick_length * to.since(from).min(1 << 20) as u32;
                let due_at = asked_at + time(newest, tick) - time(tick, newest);
                (due_at.min(came_at) + grace).min(by_clock.max(asked_at + PROOF_LIFE))
            }
        }
    }
}
