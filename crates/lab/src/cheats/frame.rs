//! `frame` and `frame_fork`: honest leaders are made to look like censors.
//!
//! A voter complains of a leader who leaves out a batch that a quorum has long claimed first-hand.
//! Both cheats complete such a quorum for the voters, and keep the leader from naming the batch.
//! Neither casts a vote.

use commonware_runtime::Clock;

use super::{Cheater, league::LOOK};
use crate::workload::Cheat;

/// Long enough for voters to complain, and for the term to end.
const LOOKS_MAX: usize = 60;
/// A lane's backlog, in shares.
const SHARES_MAX: usize = 6;

impl Cheater {
    /// All that a lane may hold goes to just enough voters for a quorum with the league. The leader
    /// must fetch it from them, who serve little, or from the league, which serves nothing.
    pub(super) async fn frame(&self, clock: &impl Clock) {
        for salt in (0..).take_while(|_| self.does(Cheat::Frame)) {
            let (line, chain) = (self.honest_line(), self.heavy_chain(salt, SHARES_MAX));
            let other_count = self.founding.faults_max().min(line.len());
            self.give(&line[other_count..], &chain);
            self.show_accomplices(&chain, &[]);
            self.did("gave its backlog to a quorum without the leader");
            let tip = chain.last().map(|batch| batch.head);
            let goes_on = |_: &_| self.does(Cheat::Frame) && Some(self.settled_head()) != tip;
            for _ in (0..LOOKS_MAX / 3).take_while(goes_on) {
                self.claim(self.honest_line().get(1..).unwrap_or_default(), true);
                clock.sleep(3 * LOOK).await;
            }
            clock.sleep(LOOK).await;
        }
    }

    /// First it withholds a batch, so that the leader names its lane only on a quorum of claims. Then
    /// it forks. One branch goes to just enough voters for a quorum with the league. Each other voter
    /// gets a decoy of its own, which the league claims to the leader, and which the leader fetches first.
    pub(super) async fn frame_with_forks(&self, clock: &impl Clock) {
        let mut wary_leader = None;
        let few = self.founding.faults_max();
        for salt in (0..).step_by(few).take_while(|_| self.does(Cheat::FrameFork)) {
            let (line, base) = (self.honest_line(), self.settled_head());
            let Some((&leader, voters)) = line.split_first() else { return };
            let salts = salt..salt + few as u64;
            let mut rivals: Vec<_> = salts.flat_map(|it| self.chain(base, it, 1, &[])).collect();
            rivals.sort_by_key(|batch| batch.head);
            let (decoys, winner) = rivals.split_at(rivals.len().saturating_sub(1));
            if wary_leader.replace(leader) == Some(leader) {
                let (decoyed, holders) = voters.split_at(decoys.len().min(voters.len()));
                for (&voter, decoy) in decoyed.iter().zip(decoys) {
                    self.give(&[voter], [decoy]);
                }
                self.give(holders, winner);
                self.show_accomplices(winner, decoys);
                self.did("forked its lane, with decoys for the leader");
            } else {
                self.give(&[leader], winner);
            }
            clock.sleep(LOOK).await;
            let goes_on = |_: &_| self.does(Cheat::FrameFork) && self.settled_head() == base;
            for _ in (0..LOOKS_MAX).take_while(goes_on) {
                self.claim(voters, true);
                self.claim(&[leader], false);
                clock.sleep(LOOK).await;
            }
            // By then the cut is final.
            clock.sleep(3 * LOOK).await;
        }
    }
}
