//! Cuts and batches that this witness lacks, and whom to ask for them.
//!
//! A missing batch is first asked of one peer, which usually has it and brings no copies. If that
//! fails, cheats may be at work, and half of those who say that they hold it may be liars. Then it
//! joins the next *sweep*: all likely holders are asked for all that is missing, each starting at a
//! different batch. A peer answers in order until its budget is spent. So a few small batches come
//! from every honest holder at once, and of a large backlog each sends a different part.
//!
//! Whoever needs something says so again and again while it does. A want that nobody repeats lapses.

use crate::{engine::View, lanes::Head, message::Wanted, witness_set::WitnessSet};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{Hash, WitnessId};
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// A missing batch is often just behind the message that names it.
const GRACE: Duration = Duration::from_millis(15);
const LAPSE: Duration = Duration::from_millis(1_500);
/// A cut is small, and a bid, a vote or a certificate waits for it. If only the honest third of its
/// quorum holds it, so many peers include one of those in all but one case of 25,000.
const CUT_PEERS: usize = 25;
/// A sweep asks each peer for at most so many batches, or for its part of them if that is more.
/// Every lane of a third of the witnesses fits, and the copies of small batches stay few.
const SWEEP_WANTS_MAX: usize = 32;

/// If real batches of most lanes are missing, no cheats are the cause, but this witness's own link or
/// machine, and more copies would only slow those further. So each is then asked of about so many peers.
const BEHIND_COPIES: usize = 4;

#[derive(Clone, Copy)]
pub struct Want {
    pub wanted: Wanted,
    /// Whether an honest witness holds or needs it. If not, it counts against its lane's bounds.
    pub needed: bool,
    /// Whether it is needed only because of claims, and no cut is known to name it.
    pub is_ahead: bool,
    /// Whether a final cut or an honest claim shows that it exists. A leader can make names up.
    is_real: bool,
    /// The view whose proposal names it, if that is why it is needed. That cut may be invalid.
    pub proposed_in: Option<View>,
    /// Somebody who should have it.
    pub holder: Option<WitnessId>,
    since: Instant,
    ask_at: Instant,
    lapse_at: Instant,
    is_asked: bool,
    /// Whether the batch's ancestors have wants of their own.
    is_split: bool,
}

impl Want {
    fn is_needed_batch(&self) -> bool {
        self.needed && matches!(self.wanted, Wanted::Batches { .. })
    }

    fn awaits_sweep(&self) -> bool {
        self.is_needed_batch() && self.is_asked
    }
}

pub struct Wants {
    lane_count: usize,
    wants: BTreeMap<Name, Want>,
    /// No sweep begins before the answers to the last are due, or it would bring only copies.
    sweep_at: Instant,
    is_hurried: bool,
    /// When each peer last sent a batch that was needed.
    helped_at: BTreeMap<WitnessId, Instant>,
}

/// A batch's lane and height are part of its name. With the digest alone, a cheat could announce a
/// forgery as its own, and then have it charged to another lane, or let in at any height.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Cut(Hash),
    Batch(WitnessId, Head),
}

impl Wants {
    pub fn new(lane_count: usize) -> Self {
        let (wants, sweep_at, is_hurried, helped_at) = Default::default();
        Self { lane_count, wants, sweep_at, is_hurried, helped_at }
    }

    pub fn want(&mut self, wanted: Wanted, needed: bool, holder: Option<WitnessId>, now: Instant) {
        self.want_for(None, wanted, needed, holder, now);
    }

    pub fn want_for(
        &mut self,
        proposed_in: Option<View>,
        wanted: Wanted,
        needed: bool,
        holder: Option<WitnessId>,
        now: Instant,
    ) {
        let name = match wanted {
            Wanted::Cut(digest) => Name::Cut(digest),
            Wanted::Batches { lane, head, .. } => Name::Batch(lane, head),
        };
        let ask_at = now + if matches!(wanted, Wanted::Cut(_)) { GRACE } else { Duration::from_millis(hollowmere_network::knob!("GRACE", 15.0) as u64) };
        // While sweeps go on, a single try would only take budget from the more urgent batches.
        let is_asked = holder.is_none() && now < self.sweep_at;
        let new = Want {
            wanted,
            needed,
            is_ahead: false,
            is_real: false,
            proposed_in: None,
            holder,
            since: now,
            ask_at,
            lapse_at: now,
            is_asked,
            is_split: false,
        };
        let want = self.wants.entry(name).or_insert(new);
        if needed {
            // Whoever was asked may withhold it or send too little, and a vote cannot wait for the retry.
            if !want.needed || holder.is_some() && holder != want.holder {
                want.ask_at = want.ask_at.min(ask_at);
                want.is_asked = false;
            }
            if !want.is_split {
                want.wanted = wanted;
            }
            (want.needed, want.is_ahead, want.proposed_in) = (true, false, proposed_in);
            want.is_real |= proposed_in.is_none();
            want.holder = holder.or(want.holder);
        }
        want.lapse_at = now + LAPSE;
    }

    /// Wants a batch that an honest witness claims, whether or not a cut names it.
    pub fn want_ahead(&mut self, lane: WitnessId, head: Head, now: Instant) {
        let want = self.wants.get(&Name::Batch(lane, head));
        let is_ahead = want.is_none_or(|want| !want.needed || want.is_ahead);
        let wanted = Wanted::Batches { lane, head, above: head.height - 1 };
        self.want_for(want.and_then(|want| want.proposed_in), wanted, true, None, now);
        self.wants
            .entry(Name::Batch(lane, head))
            .and_modify(|want| (want.is_ahead, want.is_real) = (is_ahead, true));
    }

    /// Wants a batch that an honest witness holds, and keeps that want from growing into one for a chain.
    pub fn want_alone(&mut self, lane: WitnessId, head: Head, now: Instant) {
        self.want(Wanted::Batches { lane, head, above: head.height - 1 }, true, None, now);
        self.wants.entry(Name::Batch(lane, head)).and_modify(|want| want.is_split = true);
    }

    /// The peer has sent this. Returns the want for it, if there was one.
    pub fn take(&mut self, name: Name, from: WitnessId, now: Instant) -> Option<Want> {
        let want = self.wants.remove(&name)?;
        if want.is_needed_batch() {
            self.helped_at.insert(from, now);
        }
        Some(want)
    }

    /// Narrows a want for a chain to its head, and wants the rest from `next_missing` down, which
    /// is given the height that the chain ends above.
    pub fn split(&mut self, name: Name, next_missing: impl FnOnce(u64) -> Option<Head>) {
        let Some(want) = self.wants.get_mut(&name).filter(|want| want.needed) else { return };
        let Wanted::Batches { lane, head, above } = want.wanted else { return };
        let Some(lower) = next_missing(above) else { return };
        let rest = Want { wanted: Wanted::Batches { lane, head: lower, above }, ..*want };
        want.wanted = Wanted::Batches { lane, head, above: head.height - 1 };
        want.is_split = true;
        self.wants.insert(Name::Batch(lane, lower), rest);
    }

    /// Has all batches that are needed by then swept, as soon as no sweep is under way.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub fn is_empty(&self) -> bool {
        self.wants.is_empty()
    }

    pub fn next_ask(&self) -> Option<Instant> {
        let at = |want: &Want| {
            want.ask_at.max(if want.awaits_sweep() { self.sweep_at } else { want.ask_at })
        };
        self.wants.values().map(at).min()
    }

    /// What to ask of each peer now, most wanted first.
    pub fn poll(
        &mut self,
        now: Instant,
        retry: Duration,
        rng: &mut impl Rng,
        likely_holders: impl Fn(&Wanted) -> Vec<WitnessId>,
    ) -> BTreeMap<WitnessId, Vec<Wanted>> {
        self.wants.retain(|_, want| now < want.lapse_at);
        let is_hurried = now >= self.sweep_at && std::mem::take(&mut self.is_hurried);
        let mut asks = BTreeMap::<_, Vec<_>>::new();
        let (mut swept, mut lacking_lanes) = (Vec::new(), WitnessSet::default());
        for want in self.wants.values_mut() {
            let is_due = now >= want.ask_at && (!want.awaits_sweep() || now >= self.sweep_at);
            let mut peers = BTreeSet::from_iter(want.holder);
            if is_hurried && want.is_needed_batch() || is_due && want.awaits_sweep() {
                peers.extend(likely_holders(&want.wanted));
                swept.push((want.since, want.wanted, WitnessSet::from_iter(peers)));
                if let Wanted::Batches { lane, .. } = want.wanted
                    && want.is_real
                {
                    lacking_lanes.insert(lane);
                }
            } else if is_due {
                if want.needed && (want.is_asked || want.holder.is_none()) {
                    let (mut likely, mut count) = (likely_holders(&want.wanted), CUT_PEERS);
                    if let Wanted::Batches { lane, .. } = want.wanted {
                        // The owner has failed to deliver this batch once, so it does not get the single try.
                        likely.retain(|&peer| peer != lane);
                        count = 1;
                    }
                    peers.extend(likely.sample(rng, count));
                }
                hollowmere_network::probe::add("asked", 1);
                for peer in peers {
                    asks.entry(peer).or_default().push(want.wanted);
                }
            } else {
                continue;
            }
            want.is_asked = true;
            want.ask_at = now + retry;
        }
        if !swept.is_empty() {
            self.sweep_at = now + retry;
            // An honest peer that has sent a large batch has no budget for the next sweep.
            let is_helper =
                |peer| self.helped_at.get(&peer).is_some_and(|&at| now < at + 2 * retry);
            let is_behind = lacking_lanes.count() > self.lane_count / 2;
            hollowmere_network::probe::add("swept", swept.len() as u64);
            Self::sweep(swept, is_behind, is_helper, rng, &mut asks);
        }
        asks
    }

    /// Deals the batches out like cards, the longest wanted first and to the helpers first. Each
    /// peer is asked for its own hand, and then for its neighbours'.
    fn sweep(
        mut swept: Vec<(Instant, Wanted, WitnessSet)>,
        is_behind: bool,
        is_helper: impl Fn(WitnessId) -> bool,
        rng: &mut impl Rng,
        asks: &mut BTreeMap<WitnessId, Vec<Wanted>>,
    ) {
        swept.sort_by_key(|&(since, wanted, _)| match wanted {
            Wanted::Batches { head, .. } => (since, head.height),
            Wanted::Cut(_) => (since, 0),
        });
        let holders = swept.iter().fold(WitnessSet::default(), |all, (.., some)| all | *some);
        let mut peers = Vec::from_iter(holders.iter());
        let mut copies_left = vec![if is_behind { BEHIND_COPIES } else { usize::MAX }; swept.len()];
        peers.shuffle(rng);
        peers.sort_by_key(|&peer| !is_helper(peer));
        let helper_count = peers.partition_point(|&peer| is_helper(peer));
        for (place, &peer) in peers.iter().enumerate() {
            // The helpers' hands cover everything, since all the others may be liars.
            let hand_count =
                swept.len().min(if place < helper_count { helper_count } else { peers.len() });
            let hands = (place..place + hand_count).map(|hand| hand % hand_count);
            let dealt = hands.flat_map(|hand| (hand..swept.len()).step_by(hand_count));
            let held = dealt.filter(|&at| swept[at].2.contains(peer) && copies_left[at] > 0);
            let even_count = (BEHIND_COPIES * swept.len()).div_ceil(peers.len());
            let count = if is_behind { even_count.min(SWEEP_WANTS_MAX) } else { SWEEP_WANTS_MAX };
            for at in Vec::from_iter(held.take(count.max(swept.len().div_ceil(hand_count)))) {
                copies_left[at] -= 1;
                asks.entry(peer).or_default().push(swept[at].1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{SeedableRng, rngs::StdRng};

    const RETRY: Duration = Duration::from_millis(280);

    fn batch(lane: WitnessId) -> Wanted {
        Wanted::Batches { lane, head: Head::default(), above: 0 }
    }

    #[test]
    fn a_batch_is_asked_of_one_holder_and_then_of_all_and_a_cut_of_more_than_may_cheat() {
        for (wanted, counts) in [(batch(1), [1, 43, 43]), (Wanted::Cut(Hash::EMPTY), [25; 3])] {
            let (mut wants, rng) = (Wants::new(64), &mut StdRng::seed_from_u64(1));
            wants.want(wanted, true, None, Instant::default());
            let tries = [0, 1, 2].map(|count| {
                let now = Instant::default() + GRACE + RETRY * count;
                assert_eq!(wants.next_ask(), Some(now));
                wants.poll(now, RETRY, rng, |_| (0..43).collect()).len()
            });
            assert_eq!(tries, counts);
        }
    }

    #[test]
    fn a_sweep_asks_everybody_for_everything_and_each_starts_elsewhere() {
        let (mut wants, rng) = (Wants::new(64), &mut StdRng::seed_from_u64(1));
        for lane in 0..21 {
            wants.want(batch(lane), true, Some(0), Instant::default());
        }
        wants.hurry();
        let asks = wants.poll(Instant::default(), RETRY, rng, |_| (0..42).collect());
        for wanted in (0..21).map(batch) {
            assert_eq!(asks.values().filter(|asked| asked.contains(&wanted)).count(), 42);
            assert_eq!(asks.values().filter(|asked| asked[0] == wanted).count(), 2);
        }
    }

    #[test]
    fn a_witness_that_lacks_most_lanes_asks_for_few_copies_of_each() {
        let (mut wants, rng) = (Wants::new(64), &mut StdRng::seed_from_u64(1));
        (0..50).for_each(|lane| wants.want(batch(lane), true, Some(0), Instant::default()));
        wants.hurry();
        let asks = wants.poll(Instant::default(), RETRY, rng, |_| (0..63).collect());
        for wanted in (0..50).map(batch) {
            let count = asks.values().filter(|asked| asked.contains(&wanted)).count();
            assert_eq!(count, BEHIND_COPIES);
        }
    }

    #[test]
    fn batches_that_a_leader_made_up_do_not_make_a_witness_seem_behind() {
        let asked_counts = [false, true].map(|are_claimed| {
            let (mut wants, rng) = (Wants::new(64), &mut StdRng::seed_from_u64(1));
            let (now, head) = (Instant::default(), Head { height: 1, digest: Hash([7; 32]) });
            for lane in 1..50 {
                let named = Wanted::Batches { lane, head, above: 0 };
                wants.want_for(Some(View::default()), named, true, Some(0), now);
                if are_claimed {
                    wants.want_ahead(lane, head, now);
                }
            }
            wants.want(batch(0), true, None, now);
            wants.hurry();
            let asks = wants.poll(now, RETRY, rng, |_| (0..63).collect());
            asks.values().filter(|asked| asked.contains(&batch(0))).count()
        });
        // Each peer is asked for at most so many of the 50.
        assert!(asked_counts[0] >= SWEEP_WANTS_MAX, "{asked_counts:?}");
        assert_eq!(asked_counts[1], BEHIND_COPIES);
    }

    #[test]
    fn no_hurry_starts_a_sweep_before_the_answers_to_the_last_are_due() {
        let (mut wants, rng) = (Wants::new(64), &mut StdRng::seed_from_u64(1));
        wants.want(batch(0), true, None, Instant::default());
        let asked_counts = [0, 150, 280].map(|ms| {
            wants.hurry();
            wants.poll(Instant::from_ms(ms), RETRY, rng, |_| (0..43).collect()).len()
        });
        assert_eq!(asked_counts, [43, 0, 43]);
    }

    #[test]
    fn the_owner_of_a_missing_batch_is_asked_only_beside_others() {
        for seed in 0..20 {
            let (mut wants, rng) = (Wants::new(64), &mut StdRng::seed_from_u64(seed));
            let batch = Wanted::Batches { lane: 1, head: Head::default(), above: 0 };
            wants.want(batch, true, None, Instant::default());
            let tries = [0, 1].map(|count| {
                let now = Instant::default() + GRACE + RETRY * count;
                Vec::from_iter(wants.poll(now, RETRY, rng, |_| vec![1, 2]).into_keys())
            });
            assert_eq!(tries, [vec![2], vec![1, 2]]);
        }
    }

    #[test]
    fn a_wanted_digest_lets_in_no_batch_of_another_lane_or_height() {
        let (mut wants, head) = (Wants::new(64), Head { height: 5, digest: Hash([7; 32]) });
        wants.want(Wanted::Batches { lane: 1, head, above: 4 }, true, None, Instant::default());
        assert!(wants.take(Name::Batch(2, head), 0, Instant::default()).is_none());
        assert!(
            wants
                .take(Name::Batch(1, Head { height: 1 << 40, ..head }), 0, Instant::default())
                .is_none()
        );
        assert!(wants.take(Name::Batch(1, head), 0, Instant::default()).is_some());
    }

    #[test]
    fn a_leader_that_names_a_batch_is_asked_at_once_though_another_just_was() {
        let (mut wants, head) = (Wants::new(64), Head { height: 5, digest: Hash([7; 32]) });
        let rng = &mut StdRng::seed_from_u64(1);
        let mut asked = |holder, ms| {
            let now = Instant::from_ms(ms);
            wants.want(Wanted::Batches { lane: 1, head, above: 4 }, true, Some(holder), now);
            Vec::from_iter(wants.poll(now + GRACE, RETRY, rng, |_| Vec::new()).into_keys())
        };
        assert_eq!([asked(2, 0), asked(2, 50), asked(3, 100)], [vec![2], vec![], vec![3]]);
    }
}
