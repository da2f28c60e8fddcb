//! Who says that it holds which batch of one lane, above the lane's final head.
//!
//! A witness claims one batch at each height *first-hand*: the first that it got. It also fetches,
//! and then claims, whatever more witnesses claim first-hand than may cheat. So if anybody sees a
//! quorum of first-hand claims, more honest witnesses than may cheat made them to everybody, every
//! honest witness soon claims the batch, and the leader too sees a quorum. A claim names its batch
//! by digest, so neither a fork nor a long chain can hide it.
//!
//! Cheats can give each honest witness another branch, and claim each in turn. So in a lane that has
//! forked, each witness's word brings only its *ration*: as much in a tick as voters may demand of a
//! leader. Cheats use up their own, and the honest claimers of a batch that is demanded keep theirs.

use super::{BATCHES_MAX, Batch, Head};
use crate::{serving::Serving, witness_set::WitnessSet};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_host::{Budget, time::Instant};
use hollowmere_protocol::{EpochFounding, WitnessId};
use std::collections::{BTreeMap, BTreeSet};

/// At one height, at most three batches have more first-hand claims than there may be cheats.
pub const CLAIMS_MAX: usize = 4 * BATCHES_MAX;
/// The same with all that is added until the next whole report.
const CLAIMS_AND_ADDED_MAX: usize = 3 * CLAIMS_MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Claim {
    pub head: Head,
    pub is_first_hand: bool,
    /// Rounded up.
    pub size_kib: u16,
}

impl Claim {
    pub fn of(batch: &Batch, is_first_hand: bool) -> Self {
        Self { head: batch.head, is_first_hand, size_kib: batch.bytes.len().div_ceil(1024) as u16 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Holders {
    pub first_hand: WitnessSet,
    pub all: WitnessSet,
    /// Since when each of those has been a quorum.
    pub first_hand_quorum_at: Option<Instant>,
    pub quorum_at: Option<Instant>,
}

impl Holders {
    fn insert(&mut self, witness: WitnessId, is_first_hand: bool) {
        self.all.insert(witness);
        if is_first_hand {
            self.first_hand.insert(witness);
        }
    }

    fn date_quorums(&mut self, quorum: usize, now: Instant) {
        let since = |set: WitnessSet, at: Option<Instant>| {
            (set.count() >= quorum).then_some(at.unwrap_or(now))
        };
        self.quorum_at = since(self.all, self.quorum_at);
        self.first_hand_quorum_at = since(self.first_hand, self.first_hand_quorum_at);
    }
}

#[derive(Clone, Copy, Debug)]
struct Ration {
    kib: Budget,
    batches: Budget,
}

#[derive(Clone, Debug)]
pub struct Claims {
    /// How much of the lane is fetched at a time: what one peer serves in a tick, or two batches if that is more.
    window_bytes: usize,
    quorum: usize,
    faults_max: usize,
    final_height: u64,
    by_witness: Vec<Vec<Claim>>,
    by_batch: BTreeMap<Head, Holders>,
    /// Those of them that more witnesses claim than may cheat.
    wide: BTreeSet<Head>,
    /// Whether one of those may be missing here. Most reports only repeat what is held.
    pub(super) may_be_lacking: bool,
    /// By witness.
    rations: Vec<Ration>,
    ration_kib: usize,
}

impl Claims {
    pub fn new(founding: &EpochFounding) -> Self {
        let by_witness = vec![Vec::new(); founding.size()];
        let each_tick = |it: usize| Budget::new(it as u64, founding.tick_length(), 2 * it as u64);
        // A claim's size is rounded up.
        let ration_kib = Serving::assured_bytes(founding).div_ceil(1024) + BATCHES_MAX;
        let ration = Ration { kib: each_tick(ration_kib), batches: each_tick(BATCHES_MAX) };
        Self {
            rations: vec![ration; by_witness.len()],
            ration_kib,
            window_bytes: founding.capacity().served_bytes().max(2 * Batch::BYTES_MAX),
            quorum: founding.quorum(),
            faults_max: founding.faults_max(),
            final_height: 0,
            by_witness,
            by_batch: BTreeMap::new(),
            wide: BTreeSet::new(),
            may_be_lacking: false,
        }
    }

    /// Replaces the witness's claims by those of these that an honest one could make. Returns whether they changed.
    pub fn handle_report(&mut self, from: WitnessId, mut claims: Vec<Claim>, now: Instant) -> bool {
        claims.truncate(CLAIMS_MAX);
        claims.retain(|claim| claim.head.height > self.final_height);
        claims.sort_by_key(|claim| (claim.head.height, !claim.is_first_hand));
        claims.dedup_by_key(|claim| {
            claim.is_first_hand.then_some(claim.head.height).ok_or(claim.head)
        });
        if claims == self.by_witness[usize::from(from)] {
            return false;
        }
        let mut old = std::mem::replace(&mut self.by_witness[usize::from(from)], claims);
        old.retain(|claim| claim.head.height > self.final_height);
        let new = &self.by_witness[usize::from(from)];
        for claim in &old {
            if let Some(holders) = self.by_batch.get_mut(&claim.head) {
                holders.first_hand.remove(from);
                holders.all.remove(from);
            }
        }
        for claim in new {
            let holders = self.by_batch.entry(claim.head).or_default();
            holders.insert(from, claim.is_first_hand);
            holders.date_quorums(self.quorum, now);
            self.may_be_lacking |=
                holders.all.count() == self.faults_max + 1 && self.wide.insert(claim.head);
        }
        for claim in &old {
            let Some(holders) = self.by_batch.get_mut(&claim.head) else { continue };
            holders.date_quorums(self.quorum, now);
            if holders.all.count() <= self.faults_max {
                self.wide.remove(&claim.head);
            }
            if holders.all.count() == 0 {
                self.by_batch.remove(&claim.head);
            }
        }
        true
    }

    /// Adds to the witness's claims, and returns those that are new. No claim is taken back here, so
    /// a second first-hand claim at one height waits for a whole report.
    pub fn add(&mut self, from: WitnessId, mut claims: Vec<Claim>, now: Instant) -> Vec<Claim> {
        let known = &mut self.by_witness[usize::from(from)];
        known.drain(..known.partition_point(|it| it.head.height <= self.final_height));
        claims.truncate(CLAIMS_MAX);
        claims.retain(|claim| {
            let place = |it: &Claim| (it.head.height, !it.is_first_hand);
            let at = known.partition_point(|it| place(it) <= place(claim));
            let is_known = match claim.is_first_hand {
                true => known[..at].last().is_some_and(|it| place(it) == place(claim)),
                false => self.by_batch.get(&claim.head).is_some_and(|it| it.all.contains(from)),
            };
            let is_final = claim.head.height <= self.final_height;
            if is_known || is_final || known.len() == CLAIMS_AND_ADDED_MAX {
                return false;
            }
            known.insert(at, *claim);
            let holders = self.by_batch.entry(claim.head).or_default();
            holders.insert(from, claim.is_first_hand);
            holders.date_quorums(self.quorum, now);
            self.may_be_lacking |=
                holders.all.count() == self.faults_max + 1 && self.wide.insert(claim.head);
            true
        });
        claims
    }

    pub fn holders(&self, head: &Head) -> Holders {
        self.by_batch.get(head).copied().unwrap_or_default()
    }

    /// The batches that more witnesses claim than may cheat, lowest first. Cheats alone can make half a
    /// million other claims in all lanes, so nothing may walk through those.
    pub fn wide(&self) -> impl Iterator<Item = (Head, &Holders)> {
        self.wide.iter().map(|head| (*head, &self.by_batch[head]))
    }

    /// Lowest first.
    #[cfg(test)]
    pub fn iter(&self) -> impl Iterator<Item = (Head, &Holders)> {
        self.by_batch.iter().map(|(&head, holders)| (head, holders))
    }

    /// The lowest window's worth of what the witness claims, first-hand or not, and `is_lacking`.
    /// If the lane is `rationed_at` this time, no more than is left of the witness's ration,
    /// of which one tick's worth is kept for first-hand claims.
    pub fn window(
        &self,
        witness: WitnessId,
        is_first_hand: bool,
        rationed_at: Option<Instant>,
        is_lacking: impl Fn(&Head) -> bool,
    ) -> impl Iterator<Item = Head> {
        let Ration { kib, batches } = self.rations[usize::from(witness)];
        let left = |budget: Budget, each_tick: usize| {
            let kept = if is_first_hand { 0 } else { each_tick as u64 };
            rationed_at.map_or(u64::MAX, |now| budget.left(now).saturating_sub(kept))
        };
        let (kib_max, count_max) = (left(kib, self.ration_kib), left(batches, BATCHES_MAX));
        let claims = self.by_witness[usize::from(witness)].iter().filter(move |claim| {
            claim.is_first_hand == is_first_hand
                && claim.head.height > self.final_height
                && is_lacking(&claim.head)
        });
        let (mut byte_count, window_bytes) = (0, self.window_bytes);
        let window =
            claims.take(count_max.min(BATCHES_MAX as u64) as usize).take_while(move |claim| {
                let has_room = byte_count < window_bytes;
                byte_count += usize::from(claim.size_kib.max(1)) << 10;
                has_room && (byte_count >> 10) as u64 <= kib_max
            });
        window.map(|claim| claim.head)
    }

    /// The batch was fetched on these witnesses' word. Each pays its true weight.
    pub fn charge(&mut self, batch: &Batch, witnesses: WitnessSet, now: Instant) {
        for witness in witnesses.iter() {
            let ration = &mut self.rations[usize::from(witness)];
            ration.kib.spend(batch.weight().div_ceil(1024) as u64, now);
            ration.batches.spend(1, now);
        }
    }

    pub fn handle_final(&mut self, head: Head) {
        self.final_height = head.height;
        let lowest = Head { height: head.height.saturating_add(1), ..Head::default() };
        self.by_batch = self.by_batch.split_off(&lowest);
        self.wide = self.wide.split_off(&lowest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::Hash;
    use hollowmere_testing::TestCommittee;

    fn claim(height: u64, name: u8) -> Claim {
        Claim { head: Head { height, digest: Hash([name; 32]) }, is_first_hand: true, size_kib: 1 }
    }

    #[test]
    fn a_liar_gets_one_first_hand_claim_at_each_height_and_only_its_last_report_is_kept() {
        let mut claims = Claims::new(&TestCommittee::of(4).founding.in_first_epoch());
        for name in 0..100 {
            let rivals = (0..1_000).flat_map(|height| [claim(height, name), claim(height, 255)]);
            claims.handle_report(1, rivals.collect(), Instant::default());
        }
        assert!(claims.iter().map(|(head, _)| head.digest.0[0]).eq([99; CLAIMS_MAX / 2 - 1]));
    }

    #[test]
    fn additions_give_a_liar_no_second_claim_at_a_height_and_last_until_its_next_report() {
        let (mut claims, now) =
            (Claims::new(&TestCommittee::of(4).founding.in_first_epoch()), Instant::default());
        claims.handle_report(1, vec![claim(1, 7)], now);
        assert_eq!(claims.add(1, vec![claim(1, 7), claim(1, 8), claim(2, 8)], now), [claim(2, 8)]);
        for height in 3..1_000 {
            claims.add(1, vec![claim(height, 8)], now);
        }
        assert_eq!(claims.iter().count(), CLAIMS_AND_ADDED_MAX);
        claims.handle_report(1, Vec::new(), now);
        assert_eq!(claims.iter().count(), 0);
    }

    #[test]
    fn a_quorum_dates_from_its_last_claim_and_lapses_with_any() {
        let mut claims = Claims::new(&TestCommittee::of(4).founding.in_first_epoch());
        let mut report = |from, report: &[Claim], ms| {
            claims.handle_report(from, report.to_vec(), Instant::from_ms(ms));
            claims.holders(&claim(1, 7).head).first_hand_quorum_at.map(Instant::as_ms)
        };
        assert_eq!([0, 1, 2].map(|from| report(from, &[claim(1, 7)], 5)), [None, None, Some(5)]);
        assert_eq!(report(2, &[claim(1, 7), claim(2, 8)], 9), Some(5));
        assert_eq!(report(2, &[claim(1, 9)], 9), None);
    }

    #[test]
    fn only_what_more_than_a_third_claim_is_walked_through() {
        let (mut claims, now) =
            (Claims::new(&crate::testing::Scene::new().founding), Instant::default());
        let head = |height| Head { height, ..Head::default() };
        let claim = |height| Claim { head: head(height), is_first_hand: true, size_kib: 1 };
        let wide = |claims: &Claims| Vec::from_iter(claims.wide().map(|(head, _)| head.height));
        claims.handle_report(0, (1..=4).map(claim).collect(), now);
        assert_eq!(wide(&claims), [0; 0]);
        claims.handle_report(1, vec![claim(1), claim(2)], now);
        claims.add(2, vec![claim(3)], now);
        assert_eq!(wide(&claims), [1, 2, 3]);
        claims.handle_report(1, vec![claim(1)], now);
        claims.handle_final(head(1));
        assert_eq!(wide(&claims), [3]);
    }
}
