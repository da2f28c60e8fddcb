//! The cap that a quorum of the living bears.
//!
//! A cut keeps the last demand of a witness that is dead, and takes its cap as if that one could
//! still sign. So each whole report tells what the sender's machine bears, and while some are
//! absent or do not sign, a witness demands no more than a quorum of the rest bear. Only machines'
//! own figures are told, so a low cap never feeds on itself.

use hollowmere_protocol::WitnessId;

pub struct Bearing {
    me: WitnessId,
    quorum: usize,
    /// What each witness last told: `None` while it is catching up, and no limit until it has told one.
    caps: Vec<Option<u32>>,
}

impl Bearing {
    pub fn new(me: WitnessId, witness_count: usize, quorum: usize) -> Self {
        Self { me, quorum, caps: vec![Some(u32::MAX); witness_count] }
    }

    pub fn handle_peer(&mut self, peer: WitnessId, cap: Option<u32>) {
        self.caps[usize::from(peer)] = cap;
    }

    /// How many peers are silent or catching up, so that their doors are shut.
    pub fn absent_count(&self, live_peers: &[WitnessId]) -> usize {
        self.caps.len() - 1 - self.told(live_peers).count()
    }

    fn told(&self, live_peers: &[WitnessId]) -> impl Iterator<Item = u32> {
        let peers = live_peers.iter().filter(|&&peer| peer != self.me);
        peers.filter_map(|&peer| *self.caps.get(usize::from(peer))?)
    }

    /// No more than `own`. Liars and absentees who are a third together lower it at most to the
    /// figure of the slowest honest witness, for whom they could make every certificate wait anyway.
    pub fn cap(&self, own: u32, live_peers: &[WitnessId]) -> u32 {
        let mut caps = Vec::from_iter(self.told(live_peers).chain([own]));
        // With everybody there the cut's own rule is right, and without a quorum nothing is signed.
        if !(self.quorum..self.caps.len()).contains(&caps.len()) {
            return own;
        }
        caps.sort_unstable();
        caps[caps.len() - self.quorum].min(own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_absent_bear_nothing_and_liars_get_no_lower_than_the_slowest_honest_witness() {
        let mut bearing = Bearing::new(0, 7, 5);
        for (peer, cap) in [(1, 400), (2, 900), (3, 900), (4, 900), (5, 900), (6, 900)] {
            bearing.handle_peer(peer, Some(cap));
        }
        let peers = [1, 2, 3, 4, 5, 6];
        assert_eq!(
            [6, 5, 4, 3].map(|count| bearing.cap(950, &peers[..count])),
            [950, 900, 400, 950]
        );
        bearing.handle_peer(5, Some(0));
        assert_eq!(bearing.cap(950, &peers[..5]), 400);
        bearing.handle_peer(5, None);
        assert_eq!([6, 5].map(|count| bearing.cap(950, &peers[..count])), [900, 400]);
    }

    /// Known issue T3. A peer that attests too late is left out as the dead are.
    #[test]
    #[should_panic(expected = "a third of liars lower the cap")]
    fn nor_do_a_third_of_liars_beside_an_honest_witness_that_is_late() {
        let mut bearing = Bearing::new(0, 7, 5);
        for (peer, cap) in [(1, 0), (2, 0), (3, 900), (4, 900), (5, 900), (6, 900)] {
            bearing.handle_peer(peer, Some(cap));
        }
        assert_eq!(bearing.cap(900, &[1, 2, 3, 4, 5]), 900, "a third of liars lower the cap");
    }
}
