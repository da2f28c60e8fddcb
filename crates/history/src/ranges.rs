//! Sets of ticks, in memory that follows the number of holes and not the world's age.

use hollowmere_protocol::Tick;
use std::collections::BTreeMap;
use std::ops::Range;

/// Start to end of each run. Runs neither overlap nor touch.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ranges(BTreeMap<Tick, Tick>);

impl FromIterator<Range<Tick>> for Ranges {
    fn from_iter<I: IntoIterator<Item = Range<Tick>>>(ranges: I) -> Self {
        let mut all = Self::default();
        ranges.into_iter().for_each(|range| all.insert(range));
        all
    }
}

impl Ranges {
    pub fn insert(&mut self, Range { mut start, mut end }: Range<Tick>) {
        while let Some((&other_start, &other_end)) = self.0.range(..=end).next_back()
            && other_end >= start
        {
            self.0.remove(&other_start);
            start = start.min(other_start);
            end = end.max(other_end);
        }
        self.0.insert(start, end);
    }

    pub fn with(&self, other: &Self) -> Self {
        let mut both = self.clone();
        other.0.iter().for_each(|(&start, &end)| both.insert(start..end));
        both
    }

    pub fn contains(&self, tick: Tick) -> bool {
        self.0.range(..=tick).next_back().is_some_and(|(_, &end)| tick < end)
    }

    /// The first tick in the set from this one on.
    pub fn first_from(&self, tick: Tick) -> Option<Tick> {
        if self.contains(tick) { Some(tick) } else { self.0.range(tick..).next().map(|it| *it.0) }
    }

    /// The parts of `within` that are not in the set.
    pub fn holes(&self, within: Range<Tick>) -> Vec<Range<Tick>> {
        let mut holes = Vec::new();
        let mut next = within.start;
        for (&start, &end) in self.0.range(..within.end) {
            if start > next {
                holes.push(next..start);
            }
            next = next.max(end);
        }
        if next < within.end {
            holes.push(next..within.end);
        }
        holes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ticks(range: Range<u64>) -> Range<Tick> {
        Tick(range.start)..Tick(range.end)
    }

    #[test]
    fn runs_that_touch_or_overlap_become_one() {
        let mut ranges = Ranges::default();
        for run in [5..7, 20..30, 7..9, 12..13, 18..25, 40..50, 42..44] {
            ranges.insert(ticks(run));
        }
        assert_eq!(ranges.0.len(), 4);
        assert_eq!(ranges.holes(ticks(1..45)), [1..5, 9..12, 13..18, 30..40].map(ticks));
        assert_eq!(ranges.holes(ticks(6..19)), [9..12, 13..18].map(ticks));
        assert_eq!(ranges.holes(ticks(49..60)), [50..60; 1].map(ticks));
    }
}
