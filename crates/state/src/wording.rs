//! With how much fuel each of many things is [described](crate::Describer).
//!
//! A game may use [`DESCRIPTION_UNITS_MAX`] for one description, which is a hundred times what most take.
//! So everything first gets a little. What ran out is tried again in batches of growing size, with four
//! times the fuel at each try. That ends when a whole batch has used the most fuel in vain, and the rest
//! stays in hex. The cost of each try is thus known beforehand, and no clock or thread decides a result.

use std::collections::VecDeque;

/// The most fuel for one description, in [units](crate::fuel::PER_UNIT).
pub const DESCRIPTION_UNITS_MAX: u32 = 256;
const BATCH_MAX: usize = 16;

/// The tries at a list of things, which it knows by their places.
pub struct Wording {
    first_units: u32,
    /// Of the present try.
    units: u32,
    untried: VecDeque<usize>,
    ran_out: Vec<usize>,
    /// How many the present batch began with, or 0 in the first try.
    batch_count: usize,
    waiting: VecDeque<usize>,
}

impl Wording {
    /// For a first try: enough for each verb, outcome and sight of Hollowmere's.
    pub const BRIEF_UNITS: u32 = 1;
    /// And for each of its entities.
    pub const ENTITY_UNITS: u32 = 6;

    pub fn new(count: usize, first_units: u32) -> Self {
        let (untried, ran_out, waiting) = ((0..count).collect(), Vec::new(), VecDeque::new());
        Self { first_units, units: first_units, untried, ran_out, batch_count: 0, waiting }
    }

    /// The next things to describe, and the units for each. Together they have at most `units_max`, unless
    /// one has more. Call [`Self::handle_ran_out`] before asking again.
    pub fn next_try(&mut self, units_max: usize) -> Option<(Vec<usize>, u32)> {
        if self.untried.is_empty() {
            self.begin_a_try();
        }
        let count = (units_max / self.units as usize).max(1).min(self.untried.len());
        (count > 0).then(|| (self.untried.drain(..count).collect(), self.units))
    }

    pub fn handle_ran_out(&mut self, places: impl IntoIterator<Item = usize>) {
        self.ran_out.extend(places);
    }

    /// Whether the things are being tried for the first time.
    pub fn is_first_try(&self) -> bool {
        self.batch_count == 0
    }

    fn begin_a_try(&mut self) {
        let ran_out = std::mem::take(&mut self.ran_out);
        if self.is_first_try() {
            self.waiting = ran_out.into();
        } else if !ran_out.is_empty() && self.units < DESCRIPTION_UNITS_MAX {
            (self.untried, self.units) = (ran_out.into(), more_than(self.units));
            return;
        } else if ran_out.len() == self.batch_count {
            self.waiting.clear();
        }
        self.batch_count = (2 * self.batch_count).clamp(1, BATCH_MAX).min(self.waiting.len());
        self.untried = self.waiting.drain(..self.batch_count).collect();
        self.units = more_than(self.first_units);
    }
}

fn more_than(units: u32) -> u32 {
    (4 * units).min(DESCRIPTION_UNITS_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST_UNITS: u32 = Wording::BRIEF_UNITS;

    /// How many get their words, and the units that were given in all.
    fn run(needs: &[u32], units_max: usize) -> (usize, u32) {
        let (mut wording, mut described, mut given) =
            (Wording::new(needs.len(), FIRST_UNITS), 0, 0);
        while let Some((places, units)) = wording.next_try(units_max) {
            assert!(places.len() == 1 || places.len() * units as usize <= units_max);
            given += places.len() as u32 * units;
            described += places.iter().filter(|&&at| needs[at] <= units).count();
            wording.handle_ran_out(places.into_iter().filter(|&at| needs[at] > units));
        }
        (described, given)
    }

    #[test]
    fn a_heavy_game_gets_all_its_words_and_a_loop_gets_the_most_fuel_only_once() {
        for units_max in [1, 100, usize::MAX] {
            assert_eq!(run(&[], units_max), (0, 0));
            assert_eq!(run(&[1; 1000], units_max), (1000, 1000 * FIRST_UNITS));
            let heavy = Vec::from_iter(1..=DESCRIPTION_UNITS_MAX);
            let (described, given) = run(&heavy, units_max);
            assert!(described == heavy.len() && given < 4 * heavy.iter().sum::<u32>());
            let (described, given) = run(&[u32::MAX; 1000], units_max);
            assert!(described == 0 && given < 1000 * FIRST_UNITS + 2 * DESCRIPTION_UNITS_MAX);
        }
    }

    #[test]
    fn a_loop_among_heavy_things_takes_no_words_from_light_ones_or_from_its_batch() {
        assert_eq!(run(&[u32::MAX, 1, 1], usize::MAX).0, 2);
        assert_eq!(run(&[9, u32::MAX, 9, 9, u32::MAX, 9], usize::MAX).0, 4);
    }
}
