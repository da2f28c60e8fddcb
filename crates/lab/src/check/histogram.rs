//! Exact counts of whole numbers, one of which stands for "never".

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};

const NEVER: u32 = u32::MAX;

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserializeBounded)]
pub struct Histogram(BTreeMap<u32, u64>);

impl Histogram {
    /// `None` is larger than every number.
    pub fn add(&mut self, value: Option<u64>) {
        let value = value.and_then(|value| value.try_into().ok());
        *self.0.entry(value.unwrap_or(NEVER)).or_default() += 1;
    }

    /// Rounds up by 1 or 2%, and to 10 at least, for histograms of which there are hundreds.
    pub fn add_coarsely(&mut self, value: Option<u64>) {
        self.add(value.map(|value| value.next_multiple_of(10 << (value / 1000).max(1).ilog2())));
    }

    pub fn merge(&mut self, other: &Self) {
        for (&value, count) in &other.0 {
            *self.0.entry(value).or_default() += count;
        }
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// How many values are above `limit`.
    pub fn count_above(&self, limit: u32) -> u64 {
        self.0.range(limit + 1..).map(|(_, count)| count).sum()
    }

    pub fn count_never(&self) -> u64 {
        self.0.get(&NEVER).copied().unwrap_or(0)
    }

    /// The least value that this many of each thousand do not exceed. 0 if there are no values.
    pub fn per_mille(&self, per_mille: u64) -> Option<u64> {
        let rank = (self.count() * per_mille).div_ceil(1000);
        let mut below = 0;
        let reached = self.0.iter().find(|&(_, count)| {
            below += count;
            below >= rank
        });
        let value = reached.map_or(0, |(&value, _)| value);
        (value != NEVER).then_some(value.into())
    }
}

impl FromIterator<Option<u64>> for Histogram {
    fn from_iter<I: IntoIterator<Item = Option<u64>>>(values: I) -> Self {
        let mut histogram = Self::default();
        values.into_iter().for_each(|value| histogram.add(value));
        histogram
    }
}
