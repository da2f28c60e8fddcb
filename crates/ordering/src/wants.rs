//! Cuts and batches that this witness lacks, and whom to ask next.
//!
//! Whoever needs one says so again and again while it does. A want that nobody repeats lapses.

use crate::{lanes::Head, message::Wanted};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{Hash, WitnessId};
use rand::Rng;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// A missing batch is often just behind the message that names it.
const GRACE: Duration = Duration::from_millis(15);
const LAPSE: Duration = Duration::from_millis(1_500);

pub struct Want {
    pub wanted: Wanted,
    /// Whether an honest witness holds or needs it. If not, it counts against its lane's bounds.
    pub needed: bool,
    /// Somebody who should have it.
    pub holder: Option<WitnessId>,
    ask_at: Instant,
    lapse_at: Instant,
    tries: u32,
    /// Where the next try goes on in the list of those who may have it.
    turn: Option<usize>,
}

#[derive(Default)]
pub struct Wants(BTreeMap<Name, Want>);

/// A batch's lane and height are part of its name. With the digest alone, a cheat could announce a
/// forgery as its own, and then have it charged to another lane, or let in at any height.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Cut(Hash),
    Batch(WitnessId, Head),
}

impl Wants {
    pub fn want(&mut self, wanted: Wanted, needed: bool, holder: Option<WitnessId>, now: Instant) {
        let name = match wanted {
            Wanted::Cut(digest) => Name::Cut(digest),
            Wanted::Batches { lane, head, .. } => Name::Batch(lane, head),
        };
        let ask_at = now + GRACE;
        let new = Want { wanted, needed, holder, ask_at, lapse_at: now, tries: 0, turn: None };
        let want = self.0.entry(name).or_insert(new);
        if needed {
            // Whoever was asked may withhold it or send too little, and a vote cannot wait for the retry.
            if !want.needed || holder.is_some() && holder != want.holder {
                want.ask_at = want.ask_at.min(now + GRACE);
            }
            (want.wanted, want.needed, want.holder) = (wanted, true, holder.or(want.holder));
        }
        want.lapse_at = now + LAPSE;
    }

    pub fn take(&mut self, name: Name) -> Option<Want> {
        self.0.remove(&name)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn next_ask(&self) -> Option<Instant> {
        self.0.values().map(|want| want.ask_at).min()
    }

    /// Asks one peer, then five others, then twenty-five. Three tries thus reach an honest holder past
    /// 21 cheats, and the usual single try brings no copies. A cut is small, and a bid or a vote waits
    /// for it, so five are asked at once.
    pub fn poll(
        &mut self,
        now: Instant,
        retry: Duration,
        rng: &mut impl Rng,
        likely_holders: impl Fn(&Wanted) -> Vec<WitnessId>,
    ) -> BTreeMap<WitnessId, Vec<Wanted>> {
        self.0.retain(|_, want| now < want.lapse_at);
        let mut asks = BTreeMap::<_, Vec<_>>::new();
        for want in self.0.values_mut().filter(|want| want.ask_at <= now) {
            let mut peers = BTreeSet::from_iter(want.holder);
            if want.needed && (want.tries > 0 || want.holder.is_none()) {
                let (likely, count) = (likely_holders(&want.wanted), 5usize.pow(want.tries % 3));
                let count =
                    if matches!(want.wanted, Wanted::Cut(_)) { count.max(5) } else { count };
                let turn = want.turn.get_or_insert_with(|| rng.next_u32() as usize);
                // The owner has failed to deliver this batch once, so it does not get the single try.
                if let Wanted::Batches { lane, .. } = want.wanted
                    && count == 1
                    && likely.get(*turn % likely.len().max(1)) == Some(&lane)
                {
                    *turn += 1;
                }
                peers.extend(likely.iter().cycle().skip(*turn % likely.len().max(1)).take(count));
                *turn += count;
            }
            for peer in peers {
                asks.entry(peer).or_default().push(want.wanted);
            }
            want.tries += 1;
            want.ask_at = now + retry;
        }
        asks
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{SeedableRng, rngs::StdRng};

    const RETRY: Duration = Duration::from_millis(280);

    #[test]
    fn three_tries_reach_more_holders_than_may_cheat() {
        let batch = Wanted::Batches { lane: 1, head: Head::default(), above: 0 };
        for (wanted, counts) in [(batch, [1, 5, 25]), (Wanted::Cut(Hash::EMPTY), [5, 5, 25])] {
            let (mut wants, rng) = (Wants::default(), &mut StdRng::seed_from_u64(1));
            wants.want(wanted, true, None, Instant::default());
            let tries = [0, 1, 2].map(|count| {
                let now = Instant::default() + GRACE + RETRY * count;
                Vec::from_iter(wants.poll(now, RETRY, rng, |_| (0..43).collect()).into_keys())
            });
            assert_eq!(tries.each_ref().map(Vec::len), counts);
            assert_eq!(BTreeSet::from_iter(tries.concat()).len(), counts.iter().sum::<usize>());
        }
    }

    #[test]
    fn the_owner_of_a_missing_batch_is_asked_only_beside_others() {
        for seed in 0..20 {
            let (mut wants, rng) = (Wants::default(), &mut StdRng::seed_from_u64(seed));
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
        let (mut wants, head) = (Wants::default(), Head { height: 5, digest: Hash([7; 32]) });
        wants.want(Wanted::Batches { lane: 1, head, above: 4 }, true, None, Instant::default());
        assert!(wants.take(Name::Batch(2, head)).is_none());
        assert!(wants.take(Name::Batch(1, Head { height: 1 << 40, ..head })).is_none());
        assert!(wants.take(Name::Batch(1, head)).is_some());
    }

    #[test]
    fn a_leader_that_names_a_batch_is_asked_at_once_though_another_just_was() {
        let (mut wants, head) = (Wants::default(), Head { height: 5, digest: Hash([7; 32]) });
        let rng = &mut StdRng::seed_from_u64(1);
        let mut asked = |holder, ms| {
            let now = Instant::from_ms(ms);
            wants.want(Wanted::Batches { lane: 1, head, above: 4 }, true, Some(holder), now);
            Vec::from_iter(wants.poll(now + GRACE, RETRY, rng, |_| Vec::new()).into_keys())
        };
        assert_eq!([asked(2, 0), asked(2, 50), asked(3, 100)], [vec![2], vec![], vec![3]]);
    }
}
