//! What a leader proposes.
//!
//! To wait until all claim a batch would cost every action a hop. So a leader also names batches
//! that some voters may lack, but only as many as it can pass on to them in time, whichever third
//! of the owners have withheld theirs. Beyond that it names only what they have had time to fetch.

use super::{Cut, TICKS_AHEAD_MAX, assured_bytes, fits};
use crate::{
    lanes::{Batch, Head, Lane},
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
    /// A bid has less time, and must not fail. So it names only what a quorum claims, and counts on
    /// nobody's having fetched it.
    pub is_bid: bool,
    /// The last ticks took longer than usual, perhaps because of all that had to be passed on.
    pub is_late: bool,
    pub pace: Pace,
}

pub struct Proposed {
    pub cut: Cut,
    /// By lane, the batches that the leader must pass on, and to whom if they ask.
    pub owed: Vec<Vec<(Head, WitnessSet)>>,
}

struct Candidate {
    head: Head,
    owed_to: WitnessSet,
    /// The bytes that passing it on could take.
    cost: usize,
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
        let costs = branches.iter().map(|branch| branch.iter().map(|it| it.cost).sum());
        let budget = PASS_ON_BYTES_MAX / if self.is_bid || self.is_late { 4 } else { 1 };
        let share = fair_share(costs.collect(), self.founding.faults_max(), budget);

        let (mut heads, mut owed) = (parent.heads.clone(), vec![Vec::new(); branches.len()]);
        for (lane, branch) in branches.into_iter().enumerate() {
            let mut spent = 0;
            for Candidate { head, owed_to, cost } in branch {
                spent += cost;
                if spent > share {
                    break;
                }
                heads[lane] = head;
                owed[lane].push((head, owed_to));
            }
        }
        Some(Proposed { cut: Cut { parent: parent.digest(), closed, heads }, owed })
    }

    /// The batches that may follow `base`. At a fork it takes the cheapest.
    fn branch(&self, lane: &Lane, base: Head, tick_count: Tick, now: Instant) -> Vec<Candidate> {
        let needs_quorum = self.is_bid || lane.is_on_probation(now);
        let (mut named, mut branch, mut at) = (Vec::new(), Vec::new(), base);
        loop {
            let price = |batch: &Batch| {
                let holders = lane.claims.holders(&batch.head);
                // An honest witness claims it, so by now the others have fetched it.
                let claimed = holders.quorum_at.zip(assured_bytes(&named, batch));
                let is_free = !self.is_bid
                    && claimed.is_some_and(|(at, bytes)| now >= at + self.pace.settling(bytes));
                let owed_to =
                    if is_free { WitnessSet::default() } else { self.voters - holders.all };
                let cost = owed_to.count() * batch.bytes.len();
                let is_allowed = fits(self.founding, &named, batch, tick_count)
                    && (holders.quorum_at.is_some() || !needs_quorum);
                is_allowed.then_some(Candidate { head: batch.head, owed_to, cost })
            };
            let children = lane.children(at).filter_map(|batch| Some((price(batch)?, batch)));
            let Some((next, batch)) = children.min_by_key(|(it, _)| it.cost) else { return branch };
            at = next.head;
            branch.push(next);
            named.push(batch.clone());
        }
    }
}

/// The most that one lane may cost, so that the `faults_max` dearest together stay within the budget.
fn fair_share(mut costs: Vec<usize>, faults_max: usize, mut budget: usize) -> usize {
    costs.sort_unstable();
    let dearest = &costs[costs.len() - faults_max..];
    for (at, &cost) in dearest.iter().enumerate() {
        let share = budget / (dearest.len() - at);
        if cost > share {
            return share;
        }
        budget -= cost;
    }
    usize::MAX
}
