//! Overload must turn into "busy" at the door, since an action that is in a cut has to be executed.
//!
//! Quotas bound a cheat, and are far above what a machine can execute. So each witness also admits
//! less while ticks pile up behind execution, and more again as far as execution has time to spare.
//! What it admits shows in the backlog only some ticks later, so a rule that waits for that overshoots.

use hollowmere_protocol::Tick;

/// One late tick, as at a change of leader, is no overload.
const PATIENCE_TICKS: u32 = 2;
const ACTIONS_MIN: usize = 32;

pub struct Throttle {
    limit: usize,
    admitted: usize,
    waiting: Tick,
    behind_for: u32,
}

impl Throttle {
    pub fn new(quota: usize) -> Self {
        Self { limit: quota, admitted: 0, waiting: 0, behind_for: 0 }
    }

    pub fn count(&mut self, action_count: usize) {
        self.admitted += action_count;
    }

    /// Once a tick. `waiting` is how many ticks are ordered and not yet certified here, and
    /// `busy_percent` how much of a tick's length it took to execute the last.
    pub fn next_limit(&mut self, waiting: Tick, busy_percent: u32, quota: usize) -> usize {
        let admitted = std::mem::take(&mut self.admitted);
        let is_gaining = waiting < std::mem::replace(&mut self.waiting, waiting);
        self.behind_for = if waiting >= 2 { self.behind_for + 1 } else { 0 };
        self.limit = match self.behind_for {
            0 => match busy_percent {
                ..12 => self.limit + self.limit / 3,
                12..25 => self.limit + self.limit / 8,
                25..50 => self.limit + self.limit / 32,
                50..85 => self.limit + self.limit.div_ceil(64),
                85.. => self.limit,
            },
            1..PATIENCE_TICKS => self.limit,
            // An idle lane is not the cause, and must not be found shut when players come.
            _ if is_gaining || admitted < ACTIONS_MIN => self.limit,
            _ => admitted * 2 / 3,
        };
        self.limit = self.limit.max(ACTIONS_MIN).min(quota);
        self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    #[test]
    fn offered_three_times_what_it_can_execute_it_settles_with_ticks_on_time_and_recovers() {
        let (quota, capacity) = (20_000, 1_000);
        let mut throttle = Throttle::new(quota);
        // What is admitted is ordered two ticks later.
        let mut lane = VecDeque::from([0, 0]);
        let mut backlog = VecDeque::<(usize, usize)>::new();
        let (mut limit, mut busy_percent, mut executed) = (quota, 0, 0);
        for tick in 0..200 {
            let admitted = limit.min(3 * capacity);
            throttle.count(admitted);
            lane.push_back(admitted);
            backlog.extend(lane.pop_front().map(|size| (size, size)));
            let mut time = capacity;
            while let Some((size, left)) = backlog.pop_front_if(|(_, left)| *left <= time) {
                (time, executed) = (time - left, executed + size);
                busy_percent = (100 * size / capacity) as u32;
            }
            backlog.front_mut().into_iter().for_each(|(_, left)| *left -= time);
            limit = throttle.next_limit(backlog.len() as Tick, busy_percent, quota);
            assert!(tick < 30 || backlog.is_empty(), "{backlog:?} wait at tick {tick}");
        }
        assert!(executed > 200 * capacity * 3 / 4, "only {executed}");
        assert_eq!((0..15).map(|_| throttle.next_limit(1, 10, quota)).last(), Some(quota));
    }
}
