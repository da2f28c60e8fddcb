//! Tells a flipped bit from nondeterministic rules, by the results of executing one tick many times.
//!
//! A bit flips once. So one odd result is forgiven, and a second one is not.

use hollowmere_protocol::Hash;

/// A result counts once it has come this often in a row. Rules that toss a coin get that far, with
/// at most one odd result, in 1 of 16,000 inquiries. `journal/luck.md` has the other figures.
pub const STREAK: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Execute the tick again.
    Open,
    /// The newest result is the true one.
    Stable,
    Unstable,
}

/// The state hashes of one tick, from one state and one set of inputs, oldest first.
pub struct Tally(Vec<Hash>);

impl Tally {
    pub fn new(first: Hash) -> Self {
        Self(vec![first])
    }

    /// An earlier process of this build found `earlier` stable, so that can never be the odd one.
    pub fn after(earlier: Hash, first: Hash) -> Self {
        Self(vec![earlier, earlier, first])
    }

    pub fn add(&mut self, result: Hash) {
        self.0.push(result);
    }

    pub fn is_unanimous(&self) -> bool {
        self.streak() == self.0.len()
    }

    /// How often in a row the newest result has come.
    pub fn streak(&self) -> usize {
        self.0.iter().rev().take_while(|&it| Some(it) == self.0.last()).count()
    }

    /// `enough` equal results are stable if there was no other.
    pub fn verdict(&self, enough: usize) -> Verdict {
        let others = |result| self.0.iter().filter(|&it| it != result).count();
        let needed = if self.is_unanimous() { enough } else { STREAK };
        match self.0.iter().map(others).min() {
            Some(2..) => Verdict::Unstable,
            _ if self.streak() >= needed => Verdict::Stable,
            _ => Verdict::Open,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADS: Hash = Hash([1; 32]);
    const TAILS: Hash = Hash([2; 32]);

    /// The chance that an inquiry which began with `results` finds heads stable, over all that can follow.
    fn chance_of_heads(results: &[Hash], p: f64) -> f64 {
        match Tally(results.into()).verdict(STREAK) {
            Verdict::Stable => f64::from(results.ends_with(&[HEADS])),
            Verdict::Unstable => 0.0,
            Verdict::Open => {
                assert!(results.len() < 2 * STREAK + 2, "an inquiry has an end");
                let after = |next| chance_of_heads(&[results, &[next]].concat(), p);
                p * after(HEADS) + (1.0 - p) * after(TAILS)
            }
        }
    }

    #[test]
    fn one_flipped_bit_is_forgiven_wherever_it_comes() {
        for before in 0..STREAK {
            let results = [vec![HEADS; before], vec![TAILS]].concat();
            assert_eq!(chance_of_heads(&results, 1.0), 1.0);
        }
    }

    #[test]
    fn a_result_is_taken_on_no_more_often_than_its_chance_to_the_sixteenth() {
        for p in [0.1, 0.5, 0.67, 0.9, 0.99_f64] {
            let bound = p.powi(16) * 1.000_001;
            assert!(chance_of_heads(&[TAILS], p) <= bound, "in a split vote");
            assert!(chance_of_heads(&[], p) <= 2.0 * bound, "after a restart on an empty disk");
            assert_eq!(chance_of_heads(&Tally::after(TAILS, HEADS).0, p), 0.0, "with its note");
        }
    }
}
