//! Sets of ticks, in memory that follows the number of holes and not the world's age.

use std::collections::BTreeMap;
use std::ops::Range;

/// Start to end of each run. Runs neither overlap nor touch.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ranges(BTreeMap<u64, u64>);

impl Ranges {
    pub fn insert(&mut self, Range { mut start, mut end }: Range<u64>) {
        while let Some((&other_start, &other_end)) = self.0.range(..=end).next_back()
            && other_end >= start
        {
            self.0.remove(&other_start);
            (start, end) = (start.min(other_start), end.max(other_end));
        }
        self.0.insert(start, end);
    }

    /// The parts of `within` that are not in the set.
    pub fn holes(&self, within: Range<u64>) -> Vec<Range<u64>> {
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

    #[test]
    fn runs_that_touch_or_overlap_become_one() {
        let mut ranges = Ranges::default();
        for run in [5..7, 20..30, 7..9, 12..13, 18..25, 40..50, 42..44] {
            ranges.insert(run);
        }
        assert_eq!(ranges.0.len(), 4);
        assert_eq!(ranges.holes(1..45), [1..5, 9..12, 13..18, 30..40]);
        assert_eq!(ranges.holes(6..19), [9..12, 13..18]);
        assert_eq!(ranges.holes(49..60), vec![50..60; 1]);
    }
}
