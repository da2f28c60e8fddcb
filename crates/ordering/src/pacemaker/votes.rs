//! What each peer voted for lately. The link vouches for the sender, so no signature is checked.

use crate::{
    engine::{Motion, View},
    witness_set::WitnessSet,
};
use hollowmere_protocol::{Committee, WitnessId};
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Votes {
    faults_max: usize,
    peers: Vec<Voter>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Voter {
    /// In an even view and in an odd one, since a voter may be one view ahead.
    notarized: [Option<(View, Motion)>; 2],
    nullified: View,
}

impl Voter {
    fn motion(&self, view: View) -> Option<Motion> {
        let (voted_in, motion) = self.notarized[view.0 as usize % 2]?;
        (voted_in == view).then_some(motion)
    }
}

impl Votes {
    pub fn new(committee: &Committee) -> Self {
        let peers = vec![Voter::default(); committee.size()];
        Self { faults_max: committee.faults_max(), peers }
    }

    /// Returns whether the pacemaker may have to act on this vote.
    pub fn handle_notarize(&mut self, from: WitnessId, view: View, motion: Motion) -> bool {
        self.peers[usize::from(from)].notarized[view.0 as usize % 2] = Some((view, motion));
        let alike = self.motions(view).filter(|other| *other == motion).count();
        alike == self.faults_max + 1 || alike < self.motions(view).count()
    }

    pub fn handle_nullify(&mut self, from: WitnessId, view: View) {
        self.peers[usize::from(from)].nullified = view;
    }

    /// A motion that more peers have voted for than may cheat.
    pub fn supported(&self, view: View) -> Option<Motion> {
        let mut motions: Vec<_> = self.motions(view).collect();
        motions.sort_unstable();
        let mut alike = motions.chunk_by(|one, other| one == other);
        alike.find(|alike| alike.len() > self.faults_max).map(|alike| alike[0])
    }

    /// Those who have nullified an `open` view, or voted in `view` for something other than `chosen`.
    pub fn dissenters(&self, open: Range<View>, view: View, chosen: Option<Motion>) -> WitnessSet {
        let dissenters = (0..).zip(&self.peers).filter(|(_, peer)| {
            let differs = peer.motion(view).zip(chosen).is_some_and(|(its, ours)| its != ours);
            differs || open.contains(&peer.nullified)
        });
        dissenters.map(|(id, _)| id).collect()
    }

    fn motions(&self, view: View) -> impl Iterator<Item = Motion> {
        self.peers.iter().filter_map(move |peer| peer.motion(view))
    }
}
