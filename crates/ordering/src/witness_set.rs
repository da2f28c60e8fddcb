//! A set of witnesses that is cheap to copy and to count.

use hollowmere_protocol::{FoundingRecord, WitnessId};
use std::ops::{BitAnd, BitOr, Sub};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct WitnessSet([u64; FoundingRecord::WITNESSES_MAX / 64]);

impl WitnessSet {
    pub fn insert(&mut self, witness: WitnessId) {
        self.0[usize::from(witness / 64)] |= 1 << (witness % 64);
    }

    pub fn remove(&mut self, witness: WitnessId) {
        self.0[usize::from(witness / 64)] &= !(1 << (witness % 64));
    }

    pub fn contains(&self, witness: WitnessId) -> bool {
        self.0[usize::from(witness / 64)] >> (witness % 64) & 1 == 1
    }

    pub fn iter(self) -> impl Iterator<Item = WitnessId> {
        let word_count = self.0.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1);
        (0..64 * word_count as WitnessId).filter(move |&id| self.contains(id))
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }
}

impl BitAnd for WitnessSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] & other.0[at]))
    }
}

impl BitOr for WitnessSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] | other.0[at]))
    }
}

impl Sub for WitnessSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] & !other.0[at]))
    }
}

impl FromIterator<WitnessId> for WitnessSet {
    fn from_iter<I: IntoIterator<Item = WitnessId>>(witnesses: I) -> Self {
        let mut set = Self::default();
        for witness in witnesses {
            set.insert(witness);
        }
        set
    }
}
