//! On which peers a quorum can count.
//!
//! A witness that has restarted is heard long before it votes, and may not vote in a view that is already under way. So a
//! peer counts from the view after it says that it votes, until it says otherwise or falls silent. A cheat that says that
//! it does not vote could as well be silent.

use crate::{engine::View, witness_set::WitnessSet};
use hollowmere_protocol::WitnessId;

#[derive(Default)]
pub struct Turnout {
    willing: WitnessSet,
    /// Those who have been willing since `view` began.
    voters: WitnessSet,
    view: View,
}

impl Turnout {
    pub fn handle_word(&mut self, peer: WitnessId, votes: bool) {
        if votes { self.willing.insert(peer) } else { self.willing.remove(peer) }
    }

    /// The voters among the `live` peers. If they and this witness are no quorum, it must wait for any that is alive.
    pub fn poll(&mut self, view: View, live: WitnessSet, quorum: usize) -> WitnessSet {
        self.willing = self.willing & live;
        let is_new = std::mem::replace(&mut self.view, view) != view;
        self.voters = if is_new { self.willing } else { self.voters & self.willing };
        if self.voters.count() + 1 >= quorum { self.voters } else { live }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_silence_a_peer_counts_from_the_view_after_it_says_that_it_votes() {
        let peers = |count| WitnessSet::from_iter(1..=count);
        let mut turnout = Turnout::default();
        assert_eq!(turnout.poll(View(1), peers(6), 5), peers(6), "nobody has said anything");
        (1..=6).for_each(|peer| turnout.handle_word(peer, true));
        assert_eq!([4, 6].map(|count| turnout.poll(View(2), peers(count), 5)), [peers(4); 2]);
        turnout.handle_word(5, true);
        turnout.handle_word(6, false);
        assert_eq!([2, 3].map(|view| turnout.poll(View(view), peers(6), 5)), [peers(4), peers(5)]);
    }
}
