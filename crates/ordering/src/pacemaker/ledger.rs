//! The engine's certificates since the newest final view, which say what a proposal may build on.

use crate::{
    cuts::Cut,
    engine::{Motion, View, first_of_term, next_term, term_of},
};
use hollowmere_protocol::{Committee, WitnessId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ledger {
    /// The first is final.
    notarized: BTreeMap<View, Motion>,
    nullified: BTreeSet<View>,
}

impl Ledger {
    pub fn new(committee: &Committee) -> Self {
        // As if the last in line had led before the founding, so that the first is the heir.
        let leader = *committee.leaders().last().expect("there are witnesses");
        let first = Motion { parent: View(0), cut: Cut::first(committee).digest(), leader };
        Self { notarized: [(View(0), first)].into(), nullified: BTreeSet::new() }
    }

    pub fn handle_notarized(&mut self, view: View, motion: Motion) {
        if view > self.newest_final().0 {
            self.notarized.insert(view, motion);
        }
    }

    pub fn handle_final(&mut self, view: View, motion: Motion) {
        if view > self.newest_final().0 {
            self.notarized = self.notarized.split_off(&view);
            self.notarized.insert(view, motion);
            self.nullified = self.nullified.split_off(&view);
        }
    }

    pub fn handle_nullified(&mut self, view: View) {
        self.nullified.insert(view);
    }

    pub fn newest_final(&self) -> (View, Motion) {
        let (&view, &motion) = self.notarized.first_key_value().expect("one is always final");
        (view, motion)
    }

    /// What was notarized in `parent`, if a proposal in `view` may build on it.
    pub fn parent(&self, parent: View, view: View) -> Option<Motion> {
        let motion = *self.notarized.get(&parent)?;
        // A nullification covers the rest of its term.
        let mut at = parent + 1;
        while at < view && self.nullified.range(first_of_term(at)..=at).next().is_some() {
            at = next_term(at);
        }
        (at == view).then_some(motion)
    }

    /// The newest view that a proposal in `view` may build on.
    pub fn newest_parent(&self, view: View) -> Option<(View, Motion)> {
        let mut earlier = self.notarized.range(..view).rev();
        earlier.find_map(|(&parent, _)| Some((parent, self.parent(parent, view)?)))
    }

    /// Whether the witness led in a notarized view from the newest final one up to `view`.
    pub fn has_led(&self, witness: WitnessId, view: View) -> bool {
        self.notarized.range(..=view).any(|(_, motion)| motion.leader == witness)
    }

    /// How many terms have ended since the last one that made something final.
    pub fn failed_terms(&self, view: View) -> u64 {
        term_of(view).saturating_sub(term_of(self.newest_final().0) + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn failed_terms_add_up_until_a_view_is_final() {
        let founding = TestCommittee::of(4).founding;
        let mut ledger = Ledger::new(founding.committees.newest());
        let view = (0..12).fold(1, |view, _| next_term(View(view)).0);
        assert_eq!([1, view].map(|view| ledger.failed_terms(View(view))), [0, 12]);
        let (_, motion) = ledger.newest_final();
        ledger.handle_notarized(View(view), motion);
        assert_eq!(ledger.failed_terms(View(view + 1)), 12);
        ledger.handle_final(View(view), motion);
        assert_eq!(
            [view + 1, next_term(View(view)).0].map(|view| ledger.failed_terms(View(view))),
            [0, 0]
        );
    }
}
