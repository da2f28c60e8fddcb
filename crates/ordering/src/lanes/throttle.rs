//! Overload must turn into "busy" at the door, since an action that is in a cut has to be executed.
//!
//! Quotas bound a cheat, and are far above what a machine can execute. So each witness also admits
//! less while ticks pile up behind execution, and more again once they do not.

use hollowmere_protocol::Tick;

/// One late tick, as at a change of leader, is no overload.
const PATIENCE_TICKS: u32 = 2;
const ACTIONS_MIN: usize = 32;

pub struct Throttle {
    limit: usize,
    admitted: usize,
    behind_for: u32,
}

impl Throttle {
    pub fn new(quota: usize) -> Self {
        Self { limit: quota, admitted: 0, behind_for: 0 }
    }

    pub fn count(&mut self, action_count: usize) {
        self.admitted += action_count;
    }

    /// Once a tick. `waiting` is how many ticks are ordered and not yet certified here.
    pub fn next_limit(&mut self, waiting: Tick, quota: usize) -> usize {
        let admitted = std::mem::take(&mut self.admitted);
        self.behind_for = if waiting >= 2 { self.behind_for + 1 } else { 0 };
        self.limit = match self.behind_for {
            0 => self.limit + self.limit / 8 + ACTIONS_MIN / 4,
            1..PATIENCE_TICKS => self.limit,
            // An idle lane is not the cause, and must not be found shut when players come.
            _ if admitted < ACTIONS_MIN => self.limit,
            _ => admitted * 3 / 4,
        };
        self.limit = self.limit.max(ACTIONS_MIN).min(quota);
        self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offered_three_times_what_it_can_execute_it_keeps_ticks_on_time_and_recovers() {
        let (quota, capacity) = (20_000, 1_000);
        let mut throttle = Throttle::new(quota);
        let (mut limit, mut backlog, mut executed) = (quota, 0usize, 0);
        for tick in 0..200 {
            let admitted = limit.min(3 * capacity);
            throttle.count(admitted);
            let done = capacity.min(backlog + admitted);
            (backlog, executed) = (backlog + admitted - done, executed + done);
            limit = throttle.next_limit(backlog.div_ceil(capacity) as Tick, quota);
            assert!(tick < 30 || backlog <= 3 * capacity, "{backlog} wait at tick {tick}");
        }
        assert!(executed > 200 * capacity * 3 / 4, "only {executed}");
        assert_eq!((0..50).map(|_| throttle.next_limit(1, quota)).last(), Some(quota));
    }
}
