//! Whose hand-over is checked. Anybody can offer one, and to check it takes milliseconds.
//!
//! Networks that have lately offered a false one share a rate of their own, so they use up nobody else's.

use super::callers::network_of;
use hollowmere_host::{Budget, time::Instant};
use std::{collections::BTreeMap, net::IpAddr, time::Duration};

const LIES_PER_S: u64 = 10;
/// So about 6,000 networks are remembered at most.
const MEMORY: Duration = Duration::from_secs(600);

pub struct Teachers {
    /// Of those who have not lied, and of those who have.
    rates: [Budget; 2],
    forgiven_at: BTreeMap<IpAddr, Instant>,
}

impl Default for Teachers {
    fn default() -> Self {
        Self { rates: [Budget::per_second(LIES_PER_S, 1); 2], forgiven_at: BTreeMap::new() }
    }
}

impl Teachers {
    pub fn may_teach(&self, from: IpAddr, now: Instant) -> bool {
        self.rates[usize::from(self.has_lied(from, now))].left(now) > 0
    }

    pub fn handle_lie(&mut self, from: IpAddr, now: Instant) {
        let has_lied = self.has_lied(from, now);
        self.rates[usize::from(has_lied)].spend(1, now);
        if !has_lied {
            self.forgiven_at.retain(|_, at| now < *at);
            self.forgiven_at.insert(network_of(from), now + MEMORY);
        }
    }

    fn has_lied(&self, from: IpAddr, now: Instant) -> bool {
        self.forgiven_at.get(&network_of(from)).is_some_and(|&at| now < at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_liars_cost_twenty_checks_a_second_and_bounded_memory() {
        let (mut teachers, mut check_count) = (Teachers::default(), 0);
        for ms in (0..700_000u32).step_by(10) {
            for from in [0, ms].map(|number| IpAddr::from(number.to_be_bytes())) {
                if teachers.may_teach(from, Instant::from_ms(ms.into())) {
                    teachers.handle_lie(from, Instant::from_ms(ms.into()));
                    check_count += 1;
                }
            }
        }
        assert_eq!((check_count, teachers.forgiven_at.len()), (20 * 700, 6_000));
    }
}
