//! The cuts that this witness knows, by digest.

use super::{ClosedCut, Cut};
use crate::{
    effects::{Effects, Entry},
    message::Wanted,
    wants::Wants,
};
use hollowmere_host::{time::Instant, wal::Segment};
use hollowmere_protocol::{Committee, Hash, Tick, WitnessId};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

pub struct Chain {
    /// Cuts that were voted for or are final, and so are in the log.
    kept: BTreeMap<Hash, Kept>,
    /// What each peer sent lately, unjudged. Each peer can push out only its own.
    offered: Vec<VecDeque<(Hash, Arc<Cut>)>>,
    first: (Hash, Arc<Cut>),
}

struct Kept {
    cut: Arc<Cut>,
    segment: Segment,
    is_final: bool,
    closed: Option<Arc<ClosedCut>>,
}

impl Chain {
    /// The most cuts in one answer.
    pub const ANSWER_MAX: usize = 16;

    pub fn new(committee: &Committee) -> Self {
        let first = Cut::first(committee);
        let offered = vec![VecDeque::new(); committee.size()];
        Self { kept: BTreeMap::new(), offered, first: (first.digest(), Arc::new(first)) }
    }

    pub fn get(&self, digest: &Hash) -> Option<Arc<Cut>> {
        let kept = self.kept.get(digest).map(|kept| &kept.cut);
        let offered = || {
            self.offered
                .iter()
                .flatten()
                .chain([&self.first])
                .find(|(offered, _)| offered == digest)
        };
        kept.or_else(|| offered().map(|(_, cut)| cut)).cloned()
    }

    pub fn offer(&mut self, from: WitnessId, cut: Cut) {
        let digest = cut.digest();
        if cut.has_lanes(self.offered.len()) && !self.kept.contains_key(&digest) {
            let offered = &mut self.offered[usize::from(from)];
            offered.retain(|(known, _)| *known != digest);
            offered.push_front((digest, Arc::new(cut)));
            // On slow links a want is answered several times, which must not push out the proposals.
            offered.truncate(2 * Self::ANSWER_MAX);
        }
    }

    /// The cut, or else a request for it.
    pub fn get_or_want(
        &self,
        digest: Hash,
        holder: Option<WitnessId>,
        wants: &mut Wants,
        now: Instant,
    ) -> Option<Arc<Cut>> {
        let cut = self.get(&digest);
        if cut.is_none() {
            wants.want(Wanted::Cut(digest), true, holder, now);
        }
        cut
    }

    /// Logs the cut, unless it is in the log already.
    pub fn keep(&mut self, digest: Hash, cut: &Arc<Cut>, is_final: bool, effects: &mut Effects) {
        let kept = self.kept.entry(digest).or_insert_with(|| {
            assert_eq!(cut.digest(), digest, "the next start must find it by this digest");
            let segment = effects.append(Entry::Cut(cut.clone()));
            Kept { cut: cut.clone(), segment, is_final, closed: None }
        });
        kept.is_final |= is_final;
    }

    pub fn recover(&mut self, cut: Arc<Cut>, segment: Segment, final_cuts: &[Hash]) {
        let digest = cut.digest();
        let is_final = final_cuts.contains(&digest);
        self.kept.entry(digest).or_insert(Kept { cut, segment, is_final, closed: None });
    }

    /// Of those that closed no tick after `tick`.
    pub fn newest_final(&self, tick: Tick) -> Option<(Hash, Arc<Cut>)> {
        let old = self.kept.iter().filter(|(_, kept)| kept.is_final && kept.cut.closed <= tick);
        let (&digest, kept) = old.max_by_key(|(_, kept)| kept.cut.closed)?;
        Some((digest, kept.cut.clone()))
    }

    pub fn closed(&self, digest: &Hash) -> Option<Arc<ClosedCut>> {
        self.kept.get(digest)?.closed.clone()
    }

    pub fn set_closed(&mut self, closed: Arc<ClosedCut>) {
        if let Some(kept) = self.kept.get_mut(&closed.digest) {
            kept.closed.get_or_insert(closed);
        }
    }

    /// A cut and its ancestors.
    pub fn answer(&self, digest: &Hash) -> Vec<Cut> {
        let ancestors = std::iter::successors(self.get(digest), |cut| {
            Some(self.kept.get(&cut.parent)?.cut.clone())
        });
        ancestors.take(Self::ANSWER_MAX).map(|cut| (*cut).clone()).collect()
    }

    /// Forgets all before the newest final cut that closed no tick after `tick`, and returns that cut.
    pub fn prune(&mut self, tick: Tick) -> Option<Arc<Cut>> {
        let (_, floor) = self.newest_final(tick)?;
        self.kept.retain(|_, kept| kept.cut.closed >= floor.closed);
        Some(floor)
    }

    pub fn oldest_segment(&self) -> Option<Segment> {
        self.kept.values().map(|kept| kept.segment).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn an_answer_that_comes_again_and_again_pushes_out_no_proposal() {
        let founding = TestCommittee::of(4).founding;
        let cut = |closed| Cut { closed, ..Cut::first(founding.committees.founders()) };
        let mut chain = Chain::new(founding.committees.founders());
        (20..24).for_each(|closed| chain.offer(1, cut(Tick(closed))));
        for _ in 0..4 {
            (1..=Chain::ANSWER_MAX as u64).for_each(|closed| chain.offer(1, cut(Tick(closed))));
        }
        assert!((20..24).all(|closed| chain.get(&cut(Tick(closed)).digest()).is_some()));
    }
}
