//! Whether a witness keeps up with a world that moves on while it tries.

use hollowmere_network::time::Instant;
use hollowmere_protocol::Tick;
use std::time::Duration;

/// It keeps up while it reaches, within this time, the newest tick that it knew of.
const BEHIND_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Chase {
    /// A tick known to be certified, and since when it has been trying to reach it.
    goal: Option<(Tick, Instant)>,
    keeps_up: bool,
}

impl Chase {
    pub fn poll(&mut self, reached: Tick, known: Tick, now: Instant) -> bool {
        let (goal, since) = *self.goal.get_or_insert((known, now));
        let in_time = now - since <= BEHIND_MAX;
        if reached >= known {
            (self.goal, self.keeps_up) = (None, true);
        } else if reached >= goal {
            // A goal set on hearsay from a laggard is reached too easily to prove anything.
            self.keeps_up = in_time && (self.keeps_up || reached + 2 >= known);
            self.goal = Some((known, now));
        } else if !in_time {
            self.keeps_up = false;
        }
        self.keeps_up
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_up_through_a_burst_but_not_while_replaying_or_stuck() {
        let mut chase = Chase::default();
        assert!(!chase.poll(Tick(10), Tick(500), Instant::from_ms(0)));
        assert!(!chase.poll(Tick(500), Tick(560), Instant::from_ms(30_000)));
        assert!(chase.poll(Tick(560), Tick(561), Instant::from_ms(31_000)));
        assert!(chase.poll(Tick(561), Tick(650), Instant::from_ms(31_500)));
        assert!(!chase.poll(Tick(600), Tick(650), Instant::from_ms(34_000)));
    }
}
