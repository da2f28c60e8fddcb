//! What this witness holds of one lane, and what its peers say that they hold.

use super::{BATCHES_MAX, Batch, Head, Lags, QUOTAS_MAX};
use crate::log::Segment;
use hollowmere_network::time::Instant;
use hollowmere_protocol::{Tick, WitnessId};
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
const PROBATION_MIN: Duration = Duration::from_secs(4);
const PROBATION_MAX: Duration = Duration::from_secs(60);

/// Two tallies. By then a tip that only seemed to follow a batch has usually been fetched.
const PERHAPS: Duration = Duration::from_millis(650);

/// A batch whose signatures were checked, and which is in the log.
pub struct Held {
    pub batch: Arc<Batch>,
    segment: Segment,
    /// The newest final tick when it was last of use.
    used_at: Tick,
    /// How many witnesses hold it, by their own word.
    pub holders: usize,
    pub quorum_since: Option<Instant>,
    /// The same, counting also those whose tips it cannot follow down to this height, unless it knows of a fork.
    perhaps_since: Option<Instant>,
}

impl Held {
    /// Whether voters who know more of the lane may soon refuse a cut that leaves it out.
    pub fn may_be_demanded(&self, now: Instant) -> bool {
        let is_lasting = |since: Instant| now - since >= PERHAPS;
        self.quorum_since.is_some() || self.perhaps_since.is_some_and(is_lasting)
    }
}

pub enum Path {
    Whole(Vec<Arc<Batch>>),
    /// The highest batch on the way that is not held.
    Lacks(Head),
    /// The head does not extend the base, is too far above it, or has a bad batch on the way.
    Broken,
}

pub struct Lane {
    quota: usize,
    held: BTreeMap<Head, Held>,
    checking: BTreeSet<Head>,
    bad: VecDeque<Head>,
    suspect_until: Instant,
    final_head: Head,
    final_tick: Tick,
    /// How many more actions may be checked without a cut that needs them.
    allowance: usize,
    pub lags: Lags,
    /// Who had to ask for a batch of this lane lately.
    askers: BTreeSet<WitnessId>,
    probation_until: Instant,
    probation: Duration,
}

impl Lane {
    pub fn new(quota: usize) -> Self {
        Self {
            quota,
            held: BTreeMap::new(),
            checking: BTreeSet::new(),
            bad: VecDeque::new(),
            suspect_until: Instant::default(),
            final_head: Head::default(),
            final_tick: 0,
            allowance: QUOTAS_MAX * quota,
            lags: Lags::default(),
            askers: BTreeSet::new(),
            probation_until: Instant::default(),
            probation: Duration::ZERO,
        }
    }

    pub fn get(&self, head: &Head) -> Option<&Held> {
        self.held.get(head)
    }

    /// Whether there is no point in asking for it.
    pub fn knows(&self, head: &Head) -> bool {
        self.held.contains_key(head) || self.checking.contains(head) || self.bad.contains(head)
    }

    pub fn final_head(&self) -> Head {
        self.final_head
    }

    /// Whether to check an arriving batch. One that is not `needed` must fit the lane's bounds.
    pub fn admit(&mut self, batch: &Batch, needed: bool) -> bool {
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
        self.checking.insert(batch.head)
    }

    /// Whether a batch from the owner is worth even parsing.
    pub fn has_allowance(&self) -> bool {
        self.allowance >= BATCH_COST
    }

    /// Its owner was caught cheating. For a while the lane is on probation, with a quarter of its quota.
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
        self.checking.remove(&batch.head);
        let (used_at, quorum_since, perhaps_since) = (self.final_tick, None, None);
        let held = Held { batch, segment, used_at, holders: 0, quorum_since, perhaps_since };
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

    /// The held batches that follow `base`. At a fork it takes the branch that most others hold.
    pub fn after(&self, base: Head) -> impl Iterator<Item = &Held> {
        let child = |parent: Head| {
            let next_height = self
                .above(parent.height)
                .take_while(|held| held.batch.parent.height == parent.height);
            next_height.filter(|held| held.batch.parent == parent).max_by_key(|held| held.holders)
        };
        std::iter::successors(child(base), move |held| child(held.batch.head))
    }

    pub fn tip(&self) -> Head {
        self.after(self.final_head).last().map_or(self.final_head, |held| held.batch.head)
    }

    fn above(&self, height: u64) -> impl Iterator<Item = &Held> {
        let from = Head { height: height.saturating_add(1), ..Head::default() };
        self.held.range(from..).map(|(_, held)| held)
    }

    /// Counts each batch's holders from the peers' tips, and returns the tips that it cannot follow.
    pub fn tally(
        &mut self,
        tips: &[(WitnessId, Head)],
        quorum: usize,
        now: Instant,
    ) -> Vec<(WitnessId, Head)> {
        let mut counts = BTreeMap::from([(self.tip(), 1)]);
        let (mut lacking, mut unknown) = (BTreeMap::new(), Vec::new());
        for &(peer, tip) in tips.iter().filter(|(_, tip)| tip.height > self.final_head.height) {
            *counts.entry(tip).or_default() += 1;
            // Most peers name the same tip.
            if let Path::Lacks(head) =
                lacking.entry(tip).or_insert_with(|| self.path(self.final_head, tip))
            {
                unknown.push((peer, *head));
            }
        }
        // What it holds at each height, or knows to lie under something that it holds.
        let open = self.above(self.final_head.height);
        let seen: BTreeSet<_> = open.flat_map(|it| [it.batch.head, it.batch.parent]).collect();
        let is_forked = |height: u64| {
            let from = Head { height, ..Head::default() };
            seen.range(from..).nth(1).is_some_and(|second| second.height == height)
        };
        for (head, held) in self.held.range_mut(self.final_head..).rev() {
            held.holders = counts.get(head).copied().unwrap_or(0);
            *counts.entry(held.batch.parent).or_default() += held.holders;
            held.quorum_since = (held.holders >= quorum).then(|| held.quorum_since.unwrap_or(now));
            let above = unknown.iter().filter(|(_, lacked)| lacked.height > head.height).count();
            let perhaps = held.holders + above >= quorum && !is_forked(head.height);
            held.perhaps_since = perhaps.then(|| held.perhaps_since.unwrap_or(now));
        }
        self.askers.clear();
        unknown.retain(|(_, head)| !self.knows(head));
        unknown
    }

    /// A voter asked the leader for a batch. If an honest one had to, the owner is holding back.
    pub fn handle_asked(&mut self, asker: WitnessId, faults_max: usize, now: Instant) {
        self.askers.insert(asker);
        if self.askers.len() > faults_max && !self.is_on_probation(now) {
            let relapsed = now < self.probation_until + PROBATION_MAX;
            self.probation = if relapsed {
                (2 * self.probation).clamp(PROBATION_MIN, PROBATION_MAX)
            } else {
                PROBATION_MIN
            };
            self.probation_until = now + self.probation;
        }
    }

    /// On probation, a batch is named only once a quorum holds it.
    pub fn is_on_probation(&self, now: Instant) -> bool {
        now < self.probation_until || self.is_suspect(now)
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
        let mut dead = BTreeSet::new();
        for held in self.above(head.height) {
            let parent = held.batch.parent;
            let forked = parent.height == head.height && parent != head || dead.contains(&parent);
            if forked || held.used_at + ORPHAN_TICKS < tick {
                dead.insert(held.batch.head);
            }
        }
        dead.iter().for_each(|head| _ = self.held.remove(head));
    }

    /// Forgets the batches up to `height`, and returns the oldest log segment still needed.
    pub fn prune(&mut self, height: u64) -> Option<Segment> {
        self.held.retain(|head, _| head.height > height);
        self.held.values().map(|held| held.segment).min()
    }
}
