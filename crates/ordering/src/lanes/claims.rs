//! Who says that it holds which batch of one lane, above the lane's final head.
//!
//! A witness claims one batch at each height *first-hand*: the first that it got. It also fetches,
//! and then claims, whatever more witnesses claim first-hand than may cheat. So if anybody sees a
//! quorum of first-hand claims, more honest witnesses than may cheat made them to everybody, every
//! honest witness soon claims the batch, and the leader too sees a quorum. Claims name each batch by
//! its digest and are never taken back, so neither a fork nor a liar can hide them.

use super::{BATCHES_MAX, Head};
use crate::witness_set::WitnessSet;
use hollowmere_network::time::Instant;
use hollowmere_protocol::{Founding, Hash, WitnessId};
use std::collections::BTreeMap;

/// At one height, at most this many batches have more first-hand claims than there may be cheats.
const RIVALS_MAX: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Holders {
    pub first_hand: WitnessSet,
    pub all: WitnessSet,
    pub first_hand_quorum_at: Option<Instant>,
    pub quorum_at: Option<Instant>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Height {
    batches: BTreeMap<Hash, Holders>,
    /// Who has made its one first-hand claim, and who has made one, two or three others.
    claimed_first: WitnessSet,
    claimed_others: [WitnessSet; RIVALS_MAX],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Claims {
    quorum: usize,
    final_height: u64,
    heights: BTreeMap<u64, Height>,
}

impl Claims {
    pub fn new(founding: &Founding) -> Self {
        Self { quorum: founding.quorum(), final_height: 0, heights: BTreeMap::new() }
    }

    /// Returns the batch's holders if the claim is new, and within the bounds of an honest witness's.
    pub fn handle_claim(
        &mut self,
        from: WitnessId,
        head: Head,
        is_first_hand: bool,
        now: Instant,
    ) -> Option<Holders> {
        // The sender may know of a later final head.
        if !(1..=2 * BATCHES_MAX as u64).contains(&head.height.saturating_sub(self.final_height)) {
            return None;
        }
        let height = self.heights.entry(head.height).or_default();
        let is_first_hand = is_first_hand && height.claimed_first.insert(from);
        let is_known = height.batches.get(&head.digest).is_some_and(|it| it.all.contains(from));
        if !is_first_hand
            && (is_known || !height.claimed_others.iter_mut().any(|others| others.insert(from)))
        {
            return None;
        }
        let holders = height.batches.entry(head.digest).or_default();
        holders.all.insert(from);
        if is_first_hand {
            holders.first_hand.insert(from);
        }
        if holders.all.count() >= self.quorum {
            holders.quorum_at.get_or_insert(now);
        }
        if holders.first_hand.count() >= self.quorum {
            holders.first_hand_quorum_at.get_or_insert(now);
        }
        Some(*holders)
    }

    pub fn holders(&self, head: &Head) -> Holders {
        let height = self.heights.get(&head.height);
        height.and_then(|it| it.batches.get(&head.digest)).copied().unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Head, &Holders)> {
        self.heights.iter().flat_map(|(&height, at)| {
            at.batches.iter().map(move |(&digest, holders)| (Head { height, digest }, holders))
        })
    }

    /// A witness that did not claim the new final head was on a branch that lost, and claims afresh.
    pub fn handle_final(&mut self, head: Head) {
        if head.height <= self.final_height {
            return;
        }
        let kept = self.holders(&head).all;
        self.final_height = head.height;
        self.heights = self.heights.split_off(&(head.height + 1));
        for height in self.heights.values_mut() {
            for claimed in height.claimed_others.iter_mut().chain([&mut height.claimed_first]) {
                *claimed = *claimed & kept;
            }
            height.batches.retain(|_, holders| {
                (holders.first_hand, holders.all) = (holders.first_hand & kept, holders.all & kept);
                holders.quorum_at.take_if(|_| holders.all.count() < self.quorum);
                holders.first_hand_quorum_at.take_if(|_| holders.first_hand.count() < self.quorum);
                holders.all.count() > 0
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::testing::Committee;

    fn head(height: u64, name: u8) -> Head {
        Head { height, digest: Hash([name; 32]) }
    }

    #[test]
    fn a_liar_gets_one_first_hand_claim_and_three_others_at_each_height() {
        let mut claims = Claims::new(&Committee::of(4).founding);
        for height in 0..1_000 {
            for name in 0..10 {
                claims.handle_claim(1, head(height, name), true, Instant::default());
            }
        }
        assert_eq!(claims.iter().count(), 2 * BATCHES_MAX * 4);
        let first_hand = claims.iter().filter(|(_, holders)| holders.first_hand.contains(1));
        assert!(first_hand.map(|(head, _)| head.digest.0[0]).eq([0; 2 * BATCHES_MAX]));
    }

    #[test]
    fn claims_on_a_branch_that_lost_make_room_for_those_on_the_winner() {
        let mut claims = Claims::new(&Committee::of(4).founding);
        for (from, name) in [(1, 7), (2, 8)] {
            claims.handle_claim(from, head(1, name), true, Instant::default());
            claims.handle_claim(from, head(2, name), true, Instant::default());
        }
        claims.handle_final(head(1, 7));
        let holders = claims.handle_claim(2, head(2, 7), true, Instant::default()).unwrap();
        assert_eq!((holders.first_hand.count(), claims.iter().count()), (2, 1));
    }
}
