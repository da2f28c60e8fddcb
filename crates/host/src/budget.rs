//! The one rate limiter: a token bucket that can go into debt.
//!
//! A cost that is known beforehand is paid with [`Budget::try_spend`]. One that is known only
//! afterwards, such as the size of an answer, is paid with [`Budget::spend`], and the next piece of
//! work waits for [`Budget::debt`]. Either way, what is spent in any span of time exceeds the rate
//! by no more than the burst and one piece of work.

use crate::time::Instant;
use std::time::Duration;

const PS_PER_MS: u128 = 1_000_000_000;

/// Starts full. The bucket is kept as the moment at which it will be full again, so nothing has to
/// refill it. Times are in picoseconds, in which even one byte of a fast link has a price.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    full_at_ps: u128,
    price_ps: u64,
    burst: u64,
}

impl Budget {
    /// Earns `amount` in each `period`, and saves up to `burst`. An amount of 0 counts as 1.
    pub fn new(amount: u64, period: Duration, burst: u64) -> Self {
        let price_ps = period.as_nanos() * 1000 / u128::from(amount.max(1));
        Self { full_at_ps: 0, price_ps: price_ps.clamp(1, i64::MAX as u128) as u64, burst }
    }

    pub fn per_second(amount: u64, burst: u64) -> Self {
        Self::new(amount, Duration::from_secs(1), burst)
    }

    /// Takes the rate and the burst of `other`, and is full again no sooner or later for that.
    pub fn change_to(&mut self, other: Self) {
        *self = Self { full_at_ps: self.full_at_ps, ..other };
    }

    /// Spends all of `amount` or, if less is left, nothing.
    pub fn try_spend(&mut self, amount: u64, now: Instant) -> bool {
        let is_covered = amount <= self.left(now);
        if is_covered {
            self.spend(amount, now);
        }
        is_covered
    }

    /// Spends `amount`, and goes into debt for what is not there.
    pub fn spend(&mut self, amount: u64, now: Instant) {
        self.full_at_ps = self.full_at_ps.max(ps(now)).saturating_add(self.price_of(amount));
    }

    /// Spends `amount`, and returns the debt: how long the next piece of work must wait.
    pub fn charge(&mut self, amount: u64, now: Instant) -> Duration {
        self.spend(amount, now);
        self.debt(now)
    }

    pub fn left(&self, now: Instant) -> u64 {
        let left_ps = self.price_of(self.burst).saturating_sub(self.spent_ps(now));
        (left_ps / u128::from(self.price_ps)) as u64
    }

    /// How long it takes until the debt is paid, rounded up to the clock's milliseconds.
    pub fn debt(&self, now: Instant) -> Duration {
        let debt_ps = self.spent_ps(now).saturating_sub(self.price_of(self.burst));
        Duration::from_millis(debt_ps.div_ceil(PS_PER_MS).try_into().unwrap_or(u64::MAX))
    }

    /// A full budget is as good as a new one, so a table of budgets may forget it.
    pub fn is_full(&self, now: Instant) -> bool {
        self.spent_ps(now) == 0
    }

    fn spent_ps(&self, now: Instant) -> u128 {
        self.full_at_ps.saturating_sub(ps(now))
    }

    fn price_of(&self, amount: u64) -> u128 {
        u128::from(amount) * u128::from(self.price_ps)
    }
}

fn ps(instant: Instant) -> u128 {
    u128::from(instant.as_ms()) * PS_PER_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn at(ms: u64) -> Instant {
        Instant::from_ms(ms)
    }

    #[test]
    fn a_budget_gives_its_burst_and_then_its_rate_however_long_it_was_idle() {
        let mut budget = Budget::new(4, Duration::from_millis(600), 16);
        let mut take_all = |ms| (0..100).filter(|_| budget.try_spend(1, at(ms))).count();
        assert_eq!([0, 149, 150, 750, 1_000_000].map(&mut take_all), [16, 0, 1, 4, 16]);
    }

    #[test]
    fn a_debt_is_paid_off_at_the_rate_and_nothing_is_left_until_then() {
        let mut budget = Budget::per_second(1_000_000_000, 1_000_000);
        budget.spend(501_000_001, at(7));
        assert_eq!(budget.debt(at(7)), Duration::from_millis(501));
        assert!(!budget.try_spend(1, at(507)));
        assert_eq!((budget.debt(at(508)), budget.left(at(508))), (Duration::ZERO, 999_999));
        assert!(!budget.is_full(at(508)) && budget.is_full(at(509)));
    }

    #[test]
    fn no_figure_overflows() {
        for amount in [0, u64::MAX] {
            let mut budget = Budget::new(amount, Duration::MAX, u64::MAX);
            for _ in 0..3 {
                budget.spend(u64::MAX, Instant::MAX);
            }
            assert!(!budget.try_spend(1, Instant::MAX) && !budget.debt(at(0)).is_zero());
        }
    }
}
