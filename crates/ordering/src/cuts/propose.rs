//! What a leader proposes.
//!
//! To wait until all claim a batch would cost every action a hop. So a leader also names batches
//! that some voters may lack, but only as many as it can pass on to them in time, whichever third
//! of the owners have withheld theirs. Beyond that it names only what they have had time to fetch.
//!
//! In a busy world no link could pass the honest lanes' last batches on to everybody. The leader
//! then owes each to a few voters drawn by lot, its *relays*, where the others' next sweep finds it.
//! A batch that a quorum claims has honest holders already, and needs none.

use super::{Cut, Room, TICKS_AHEAD_MAX, assured_bytes, fits, heavy_bytes, heavy_bytes_max};
use crate::{
    lanes::{Batch, Head, Lane, shares::fair_level},
    pace::Pace,
    witness_set::WitnessSet,
};
use hollowmere_host::time::{Instant, Now};
use hollowmere_network::{Offence, PeerTable};
use hollowmere_protocol::{EpochFounding, Tick, WitnessId};
use std::sync::Arc;

/// Of 63 voters, so many are all cheats in one draw of 19,000.
const RELAYS_MIN: usize = 8;
/// Relays cost a sweep. So with them the dearest lanes may on average be only so many times as dear
/// as some honest one. That may be the busiest.
const RELAYED_SKEW_MAX: usize = 3;
/// Voters may have to sweep for so much of a lane, in per cent of the median lane. Gateways spread
/// their players, so honest lanes stay below that.
const SWEPT_PERCENT_MAX: usize = 160;

pub struct Proposer<'a> {
    pub founding: &'a EpochFounding,
    /// The committee's.
    pub last_tick: Tick,
    pub lanes: &'a [Lane],
    pub peers: &'a PeerTable,
    /// The peers whose claims are up to date. The others are down, or too slow to be waited for.
    pub voters: WitnessSet,
    /// A bid has less time, and must not fail. So it names only what a quorum claims, and counts on
    /// nobody's having fetched it.
    pub is_bid: bool,
    /// The last ticks took longer than usual, perhaps because of all that had to be passed on.
    pub is_late: bool,
    /// The leader has no room to pass batches on, so it too names only what a quorum claims.
    pub is_link_full: bool,
    /// False for a bid whose voters would fetch nothing. Later cuts can wait until it is final.
    pub is_fetched: bool,
    pub pace: Pace,
}

pub struct Proposed {
    pub cut: Cut,
    /// By lane, the named batches, and the voters who may lack each.
    pub owed: Vec<Vec<(Head, WitnessSet)>>,
    /// By lane, to how many of those voters the leader must pass them on, if not to all.
    pub relay_counts: Vec<Option<usize>>,
}

struct Candidate {
    batch: Arc<Batch>,
    owed_to: WitnessSet,
    /// The bytes that passing it on could take.
    cost: usize,
    has_quorum: bool,
    /// The witnesses who claim it beyond a quorum. Each is one more honest holder.
    spare_holder_count: usize,
}

impl Candidate {
    /// The bytes that passing it on to one voter could take.
    fn copy_bytes(&self) -> usize {
        self.cost.min(self.batch.bytes.len())
    }

    /// What a sweep could take of it from the honest members of a bare quorum, of whom there are so many.
    fn served_bytes(&self, honest_count: usize) -> usize {
        self.copy_bytes() * honest_count / (honest_count + self.spare_holder_count)
    }

    /// The bytes that one relay could need.
    fn relayed_bytes(&self) -> usize {
        if self.has_quorum { 0 } else { self.copy_bytes() }
    }
}

/// How many of the candidates, from the first, stay within the budget.
fn affordable(branch: &[Candidate], budget: usize, cost: impl Fn(&Candidate) -> usize) -> usize {
    let mut spent = 0;
    let within = branch.iter().take_while(|candidate| {
        spent += cost(candidate);
        spent <= budget
    });
    within.count()
}

/// Each branch's sum, from the least.
fn sorted_sums(branches: &[Vec<Candidate>], of: impl Fn(&Candidate) -> usize) -> Vec<usize> {
    let mut sums = Vec::from_iter(branches.iter().map(|branch| branch.iter().map(&of).sum()));
    sums.sort_unstable();
    sums
}

impl Proposer<'_> {
    /// The cut after `parent`, or `None` if no tick is due. `saved` is the newest certified tick.
    pub fn propose(&self, parent: &Cut, saved: Tick, now: Now) -> Option<Proposed> {
        // Between what voters demand and what they allow, since their `saved` differs a little.
        let due = self.founding.tick_at_ms(now.wall.0);
        let closed = due.min(saved + TICKS_AHEAD_MAX * 3 / 4).min(self.last_tick);
        let tick_count = closed.since(parent.closed);
        if tick_count == 0 {
            return None;
        }
        // Voters would wait with their votes: see `judge`.
        let is_empty = closed < due && saved < parent.closed;
        let shares = parent.shares(self.founding);
        let lanes = self.founding.witness_ids().zip(&parent.heads).zip(&shares);
        let branches = lanes.map(|((owner, &base), &share)| {
            let room = if is_empty {
                Room::default()
            } else {
                Room::new(self.founding, share, tick_count)
            };
            self.branch(owner, base, room, now.instant)
        });
        let branches: Vec<_> = branches.collect();

        // The `faults_max` dearest lanes together stay within the budget.
        let mut costs = sorted_sums(&branches, |it| it.cost);
        let dearest = costs.split_off(self.founding.quorum());
        let honest_cost = if self.is_bid { 0 } else { costs[costs.len() - 1] };
        let relayed_budget = RELAYED_SKEW_MAX * dearest.len() * honest_cost;
        let relayed_cost_max = fair_level(dearest.clone(), relayed_budget);
        let caution = if self.is_bid || self.is_late { 4 } else { 1 };
        let cost_max = fair_level(dearest, self.founding.capacity().pass_on_bytes() / caution);
        let relayed_max = cost_max / RELAYS_MIN;
        let median_bytes = sorted_sums(&branches, |it| it.batch.bytes.len())[branches.len() / 2];
        // Each cheat's lane has one honest holder's share, of which one sweep brings about half.
        let servable_bytes = self.founding.capacity().served_bytes() / 2;
        let usual_bytes = median_bytes * SWEPT_PERCENT_MAX / 100;
        let [swept_max, served_max] =
            [usual_bytes, servable_bytes].map(|bytes| relayed_max.max(bytes / caution));
        let honest_count = self.founding.quorum() - self.founding.faults_max();

        let mut named = vec![Vec::new(); branches.len()];
        let mut owed = vec![Vec::new(); branches.len()];
        let mut relay_counts = vec![None; branches.len()];
        for (lane, mut branch) in branches.into_iter().enumerate() {
            let direct_count = affordable(&branch, cost_max, |it| it.cost);
            let relayed_count = affordable(&branch, relayed_cost_max, |it| it.cost)
                .min(affordable(&branch, relayed_max, Candidate::relayed_bytes))
                .min(affordable(&branch, swept_max, Candidate::copy_bytes))
                .min(affordable(&branch, served_max, |it| it.served_bytes(honest_count)));
            branch.truncate(direct_count.max(relayed_count));
            let is_relayed = relayed_count > direct_count;
            if is_relayed {
                let relayed_bytes: usize = branch.iter().map(Candidate::relayed_bytes).sum();
                relay_counts[lane] = cost_max.checked_div(relayed_bytes);
            }
            for Candidate { batch, owed_to, has_quorum, .. } in branch {
                let owed_to =
                    if is_relayed && has_quorum { WitnessSet::default() } else { owed_to };
                owed[lane].push((batch.head, owed_to));
                named[lane].push(batch);
            }
        }

        // Voters refuse more in the heaviest lanes.
        let heavy = heavy_bytes(self.founding, &named);
        let bytes_max = fair_level(heavy, heavy_bytes_max(self.founding, &shares));
        for (named, owed) in named.iter_mut().zip(&mut owed) {
            let mut byte_count = 0;
            named.retain(|batch| {
                byte_count += batch.bytes.len();
                byte_count <= bytes_max
            });
            owed.truncate(named.len());
        }
        Some(Proposed { cut: parent.next(closed, &named), owed, relay_counts })
    }

    /// The batches that may follow `base`. At a fork it takes the cheapest.
    fn branch(&self, owner: WitnessId, base: Head, room: Room, now: Instant) -> Vec<Candidate> {
        let lane = &self.lanes[usize::from(owner)];
        // On probation, a lane's batch is named only once a quorum claims it.
        let is_on_probation = self.peers.is_penalized(owner, Offence::WithheldBatch, now)
            || self.peers.is_penalized(owner, Offence::FalseBatch, now);
        let needs_quorum = self.is_bid || self.is_link_full || is_on_probation;
        let (mut named, mut branch, mut at) = (Vec::new(), Vec::new(), base);
        loop {
            let price = |batch: &Arc<Batch>| {
                let holders = lane.claims.holders(&batch.head);
                // An honest witness claims it, so by now the others have fetched it.
                let claimed = holders.quorum_at.zip(assured_bytes(self.founding, &named, batch));
                let is_free = !self.is_bid
                    && claimed.is_some_and(|(at, bytes)| now >= at + self.pace.settling(bytes));
                let owed_to =
                    if is_free { WitnessSet::default() } else { self.voters - holders.all };
                let cost = owed_to.count() * batch.bytes.len();
                let has_quorum = holders.quorum_at.is_some();
                let is_allowed = fits(self.founding, &named, batch, room)
                    && (has_quorum || !needs_quorum)
                    && (cost == 0 || self.is_fetched);
                let spare_holder_count = holders.all.count().saturating_sub(self.founding.quorum());
                let batch = batch.clone();
                is_allowed.then_some(Candidate {
                    batch,
                    owed_to,
                    cost,
                    has_quorum,
                    spare_holder_count,
                })
            };
            let children = lane.children(at).filter_map(price);
            let Some(next) = children.min_by_key(|it| it.cost) else { return branch };
            at = next.batch.head;
            named.push(next.batch.clone());
            branch.push(next);
        }
    }
}
