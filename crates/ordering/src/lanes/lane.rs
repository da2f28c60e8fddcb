//! What this witness holds of one lane, and what its peers say that they hold.

use super::{BATCHES_MAX, Batch, Claims, Head, Lags, QUOTAS_MAX};
use crate::{log::Segment, witness_set::WitnessSet};
use hollowmere_network::time::Instant;
use hollowmere_protocol::{Founding, Tick, WitnessId};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

/// A batch that no cut has named for this many ticks never will be, and would pin the log.
const ORPHAN_TICKS: Tick = 512;
/// Even an empty batch costs something to check and to keep.
const BATCH_COST: usize = 16;
/// A mended owner must get its lane back in time to rejoin through it.
const SUSPECT: Duration = Duration::from_secs(5);
/// An owner that withholds its batches again and again can add a fetch to one tick in so long.
const PROBATION: Duration = Duration::from_secs(30);

/// A batch whose signatures were checked, and which is in the log.
#[derive(Clone)]
pub struct Held {
    pub batch: Arc<Batch>,
    segment: Segment,
    /// The newest final tick when it was last of use.
    used_at: Tick,
    /// Its place among the lane's arrivals.
    arrival: u64,
    /// If this witness proposed it before all had it: those to whom it has passed the batch on.
    passed_on: Option<WitnessSet>,
}

/// A batch whose signatures are being checked.
#[derive(Clone)]
struct Checking {
    /// Known only if the owner itself sent the batch: anybody else may have forged it.
    parent: Option<Head>,
    arrival: u64,
}

pub enum Path {
    Whole(Vec<Arc<Batch>>),
    /// The highest batch on the way that is not held.
    Lacks(Head),
    /// The head does not extend the base, is too far above it, or has a bad batch on the way.
    Broken,
}

#[derive(Clone)]
pub struct Lane {
    quota: usize,
    faults_max: usize,
    held: BTreeMap<Head, Held>,
    checking: BTreeMap<Head, Checking>,
    arrival_count: u64,
    bad: VecDeque<Head>,
    pub claims: Claims,
    suspect_until: Instant,
    probation_until: Instant,
    final_head: Head,
    final_tick: Tick,
    /// How many more actions may be checked without a cut that needs them.
    allowance: usize,
    pub lags: Lags,
}

impl Lane {
    pub fn new(founding: &Founding) -> Self {
        let quota = founding.lane_quota as usize;
        Self {
            quota,
            faults_max: founding.faults_max(),
            held: BTreeMap::new(),
            checking: BTreeMap::new(),
            arrival_count: 0,
            bad: VecDeque::new(),
            claims: Claims::new(founding),
            suspect_until: Instant::default(),
            probation_until: Instant::default(),
            final_head: Head::default(),
            final_tick: 0,
            allowance: QUOTAS_MAX * quota,
            lags: Lags::default(),
        }
    }

    pub fn get(&self, head: &Head) -> Option<&Arc<Batch>> {
        Some(&self.held.get(head)?.batch)
    }

    /// Whether there is no point in asking for it.
    pub fn knows(&self, head: &Head) -> bool {
        self.held.contains_key(head) || self.checking.contains_key(head) || self.bad.contains(head)
    }

    pub fn final_head(&self) -> Head {
        self.final_head
    }

    /// Whether to check an arriving batch. One that is not `needed` must fit the lane's bounds.
    pub fn admit(&mut self, batch: &Batch, from: WitnessId, needed: bool) -> bool {
        if self.knows(&batch.head) {
            return false;
        }
        if !needed {
            let backlog = self.above(self.final_head.height).map(|held| held.batch.actions.len());
            let (count, actions) =
                backlog.fold((0, 0), |sum, actions| (sum.0 + 1, sum.1 + actions));
            let cost = batch.actions.len().max(BATCH_COST);
            let fits = count < 2 * BATCHES_MAX && actions < 2 * QUOTAS_MAX * self.quota;
            if !fits || batch.head.height <= self.final_head.height || cost > self.allowance {
                return false;
            }
            self.allowance -= cost;
        }
        let parent = (from == batch.lane).then_some(batch.parent);
        self.checking.insert(batch.head, Checking { parent, arrival: self.arrival_count });
        self.arrival_count += 1;
        true
    }

    /// Whether a batch from the owner is worth even parsing.
    pub fn has_allowance(&self) -> bool {
        self.allowance >= BATCH_COST
    }

    /// Its owner was caught cheating. For a while the lane has a quarter of its quota.
    pub fn suspect(&mut self, now: Instant) {
        (self.suspect_until, self.allowance) = (now + SUSPECT, 0);
    }

    pub fn is_suspect(&self, now: Instant) -> bool {
        now < self.suspect_until
    }

    /// Called once a round.
    pub fn refill(&mut self, tick_count: usize, now: Instant) {
        let per_tick = self.quota / if self.is_suspect(now) { 4 } else { 1 } + 4 * BATCH_COST;
        self.allowance =
            (self.allowance + tick_count * per_tick).min(QUOTAS_MAX.max(tick_count) * per_tick);
    }

    pub fn hold(&mut self, batch: Arc<Batch>, segment: Segment) {
        let arrival = self.checking.remove(&batch.head).map_or(self.arrival_count, |it| it.arrival);
        self.arrival_count += 1;
        let held = Held { batch, segment, used_at: self.final_tick, arrival, passed_on: None };
        self.held.insert(held.batch.head, held);
    }

    pub fn reject(&mut self, head: Head) {
        self.checking.remove(&head);
        self.bad.push_front(head);
        self.bad.truncate(BATCHES_MAX);
    }

    /// The batches after `base`, up to `head`.
    pub fn path(&self, base: Head, head: Head) -> Path {
        if head.height.saturating_sub(base.height) > BATCHES_MAX as u64 {
            return Path::Broken;
        }
        let mut batches = Vec::new();
        let mut at = head;
        while at.height > base.height {
            match self.held.get(&at) {
                Some(held) => {
                    batches.push(held.batch.clone());
                    at = held.batch.parent;
                }
                None if self.bad.contains(&at) => return Path::Broken,
                None => return Path::Lacks(at),
            }
        }
        batches.reverse();
        if at == base { Path::Whole(batches) } else { Path::Broken }
    }

    /// The held batches that directly follow `parent`. More than one is a fork.
    pub fn children(&self, parent: Head) -> impl Iterator<Item = &Arc<Batch>> {
        let above = self.above(parent.height).map(|held| &held.batch);
        let next_height = above.take_while(move |batch| batch.parent.height == parent.height);
        next_height.filter(move |batch| batch.parent == parent)
    }

    fn above(&self, height: u64) -> impl Iterator<Item = &Held> {
        let from = Head { height: height.saturating_add(1), ..Head::default() };
        self.held.range(from..).map(|(_, held)| held)
    }

    /// The branch that this witness claims first-hand: after the final head, always the batch that
    /// came first. One that is still being checked counts, so that its claim is in time for the leader.
    pub fn branch(&self) -> impl Iterator<Item = Head> {
        let first_child = |parent: Head| {
            let held = self.children(parent).map(|it| (self.held[&it.head].arrival, it.head));
            let checking = self.checking.iter().filter(|(_, it)| it.parent == Some(parent));
            Some(held.chain(checking.map(|(&head, it)| (it.arrival, head))).min()?.1)
        };
        let branch =
            std::iter::successors(first_child(self.final_head), move |&it| first_child(it));
        branch.take(BATCHES_MAX)
    }

    /// The batches that an honest witness claims first-hand, as far as this one can tell.
    pub fn widely_claimed(&self) -> impl Iterator<Item = Head> {
        let wide = self.claims.iter().filter(|(_, it)| it.first_hand.count() > self.faults_max);
        wide.map(|(head, _)| head)
    }

    /// All that this witness claims, and whether it does so first-hand.
    pub fn own_claims(&self) -> Vec<(Head, bool)> {
        let branch: Vec<_> = self.branch().collect();
        let others =
            self.widely_claimed().filter(|it| self.get(it).is_some() && !branch.contains(it));
        others.map(|head| (head, false)).chain(branch.iter().map(|&head| (head, true))).collect()
    }

    /// This witness proposes a batch that some voters may lack, and so owes it to them.
    pub fn offer_to_pass_on(&mut self, head: &Head) {
        if let Some(held) = self.held.get_mut(head) {
            held.passed_on.get_or_insert_default();
        }
    }

    /// Whether the voter is owed this batch, which it is once. If more ask than may cheat, the owner
    /// has withheld it from an honest one.
    pub fn pass_on(&mut self, head: &Head, voter: WitnessId, now: Instant) -> bool {
        let is_open = head.height > self.final_head.height;
        let passed_on = self.held.get_mut(head).and_then(|held| held.passed_on.as_mut());
        let Some(passed_on) = passed_on.filter(|_| is_open) else { return false };
        if self.claims.holders(head).all.contains(voter) || !passed_on.insert(voter) {
            return false;
        }
        if passed_on.count() > self.faults_max {
            self.probation_until = now + PROBATION;
        }
        true
    }

    /// On probation, a batch is proposed only once a quorum claims it.
    pub fn is_on_probation(&self, now: Instant) -> bool {
        now < self.probation_until
    }

    /// Keeps what a vote is about to vouch for from being taken for an orphan.
    pub fn vouch(&mut self, batches: &[Arc<Batch>]) {
        for batch in batches {
            self.held.entry(batch.head).and_modify(|held| held.used_at = self.final_tick);
        }
    }

    /// Drops the branches that can no longer count.
    pub fn handle_final(&mut self, head: Head, tick: Tick) {
        (self.final_head, self.final_tick) = (head, tick);
        self.claims.handle_final(head);
        let mut dead = BTreeSet::new();
        for held in self.above(head.height) {
            let parent = held.batch.parent;
            let forked = parent.height == head.height && parent != head || dead.contains(&parent);
            if forked || held.used_at + ORPHAN_TICKS < tick {
                dead.insert(held.batch.head);
            }
        }
        for head in &dead {
            self.held.remove(head);
        }
    }

    /// Forgets the batches up to `height`, and returns the oldest log segment still needed.
    pub fn prune(&mut self, height: u64) -> Option<Segment> {
        self.held.retain(|head, _| head.height > height);
        self.held.values().map(|held| held.segment).min()
    }
}
