//! What a leader proposes.
//!
//! To wait until all claim a batch would cost every action a hop. So a leader also names batches
//! that some voters may lack, but only as many as it can pass on to them in time, whichever third
//! of the owners have withheld theirs. No owner can then make an honest leader miss a deadline.

use super::{Cut, TICKS_AHEAD_MAX, fits};
use crate::{
    lanes::{Head, Lane},
    pace::Pace,
    witness_set::WitnessSet,
};
use hollowmere_network::time::{Instant, Now};
use hollowmere_protocol::{Founding, Tick};

/// What a leader may have to pass on for one cut: 200 ms of the link of 1 Gbit/s that it must have.
const PASS_ON_BYTES_MAX: usize = 25_000_000;

pub struct Proposer<'a> {
    pub founding: &'a Founding,
    pub lanes: &'a [Lane],
    /// The peers whose claims are up to date. The others are down, or too slow to be waited for.
    pub voters: WitnessSet,
    /// A bid has less time, so it names only what a quorum claims.
    pub is_bid: bool,
    pub pace: Pace,
}

pub struct Proposed {
    pub cut: Cut,
    /// By lane, the batches that the leader must pass on to any voter who asks.
    pub unsettled: Vec<Vec<Head>>,
}

impl Proposer<'_> {
    /// The cut after `parent`, or `None` if no tick is due. `saved` is the newest certified tick.
    pub fn propose(&self, parent: &Cut, saved: Tick, now: Now) -> Option<Proposed> {
        // Between what voters demand and what they allow, since their `saved` differs a little.
        let closed = self.founding.tick_at_ms(now.wall.0).min(saved + TICKS_AHEAD_MAX * 3 / 4);
        let tick_count = closed.checked_sub(parent.closed).filter(|&count| count > 0)?;
        let lanes = self.lanes.iter().zip(&parent.heads);
        let branches: Vec<_> =
            lanes.map(|(lane, &base)| self.branch(lane, base, tick_count, now.instant)).collect();
        let costs = branches.iter().map(|branch| branch.iter().map(|(_, cost)| cost).sum());
        let share = fair_share(costs.collect(), self.founding.faults_max());

        let (mut heads, mut unsettled) = (parent.heads.clone(), vec![Vec::new(); branches.len()]);
        for (lane, branch) in branches.into_iter().enumerate() {
            let mut spent = 0;
            for (head, cost) in branch {
                spent += cost;
                if spent > share {
                    break;
                }
                heads[lane] = head;
                if cost > 0 {
                    unsettled[lane].push(head);
                }
            }
        }
        Some(Proposed { cut: Cut { parent: parent.digest(), closed, heads }, unsettled })
    }

    /// The batches that may follow `base`, each with the bytes that passing it on could take.
    fn branch(
        &self,
        lane: &Lane,
        base: Head,
        tick_count: Tick,
        now: Instant,
    ) -> Vec<(Head, usize)> {
        let needs_quorum = self.is_bid || lane.is_on_probation(now);
        let (mut named, mut branch, mut at) = (Vec::new(), Vec::new(), base);
        loop {
            let children =
                lane.children(at).filter(|it| fits(self.founding, &named, it, tick_count));
            let children = children.map(|batch| (batch, lane.claims.holders(&batch.head)));
            let allowed = children.filter(|(_, it)| !needs_quorum || it.quorum_at.is_some());
            let priced = allowed.map(|(batch, holders)| {
                // An honest witness claims it, so by now the others have fetched it.
                let is_settled =
                    holders.quorum_at.is_some_and(|at| now >= at + self.pace.settling());
                let lacking = if is_settled { 0 } else { (self.voters - holders.all).count() };
                (lacking, batch)
            });
            let Some((lacking, batch)) = priced.min_by_key(|(lacking, _)| *lacking) else {
                return branch;
            };
            branch.push((batch.head, lacking * batch.bytes.len()));
            named.push(batch.clone());
            at = batch.head;
        }
    }
}

/// The most that one lane may cost, so that the `faults_max` dearest together stay within the bound.
fn fair_share(mut costs: Vec<usize>, faults_max: usize) -> usize {
    costs.sort_unstable();
    let dearest = &costs[costs.len() - faults_max..];
    let mut left = PASS_ON_BYTES_MAX;
    for (at, &cost) in dearest.iter().enumerate() {
        let share = left / (dearest.len() - at);
        if cost > share {
            return share;
        }
        left -= cost;
    }
    usize::MAX
}
