//! Which fragments a seat should hold, and so what it makes, pledges and gives up. No I/O is done here.
//!
//! A mistake here costs disk or slack, but deletes nothing by itself: that takes a [`verdict`](super::rules::verdict).

use super::rules::{Evidence, FRESH_DAYS, Holders, WHOLE_DAYS};
use hollowmere_protocol::{
    Tick, WitnessId,
    pledge::{Chapters, Code, Head, Holding, Pledge, Sharing, Terms},
};
use std::collections::{BTreeMap, BTreeSet};

/// A seat that has not pledged for so many days is taken for gone.
const LAPSE_DAYS: u64 = 7;
/// By this age every living seat has pledged a chapter, and a day is left to make second fragments.
const SETTLED_DAYS: u64 = 2;

/// Fragments by chapter, code and number.
pub(super) type Stock = BTreeSet<(u32, Code, u16)>;

pub(super) struct Plan<'a> {
    evidence: &'a Evidence,
    /// The fragments that are sound here, each with its manifest and certificates.
    stock: &'a Stock,
    seat: WitnessId,
    /// The code for the present number of seats, and this seat's two fragments in it.
    pub code: Code,
    numbers: [u16; 2],
    whole_from: u32,
    /// The chapters of which the seat should hold a second fragment. One range, so that a pledge can name it.
    seconds: Chapters,
}

impl<'a> Plan<'a> {
    /// `None` without a seat.
    pub fn new(evidence: &'a Evidence, stock: &'a Stock, whole_from: u32) -> Option<Self> {
        let (seat, code) = (evidence.seat?, Code::for_seats(evidence.pledges.len()));
        let (numbers, seconds) = (code.fragments_of(seat)?, Chapters::default());
        let plan = Self { evidence, stock, seat, code, numbers, whole_from, seconds };
        let shared_end = plan.shared_end();
        let wanted = (0..plan.coded_end()).filter(|&it| plan.wants_second(it, it < shared_end));
        Some(Self { seconds: hull(wanted), ..plan })
    }

    /// Before this chapter, whole copies may be gone.
    fn shared_end(&self) -> u32 {
        self.whole_from.max(given_up_end(self.evidence))
    }

    /// A world that has shrunk below 16 seats keeps up what it has shared, and shares no more.
    fn coded_end(&self) -> u32 {
        let Evidence { tick, sharing: Sharing { terms, .. }, limits, pledges, .. } = self.evidence;
        // Seats take turns, so that no quorum is busy coding in the same ticks.
        let turns_ticks = u64::from(terms.chapter_ticks.min(terms.day_ticks));
        let due = tick.saturating_sub(turns_ticks * u64::from(self.seat) / pledges.len() as u64);
        if limits.has_enough_seats { terms.chapter_of(due) } else { self.shared_end() }
    }

    /// Of 64 seats, it begins at 52 holders and ends at 56, so that one seat's coming and going moves no data.
    fn wants_second(&self, chapter: u32, is_shared: bool) -> bool {
        let Evidence { tick, sharing, limits, pledges, .. } = self.evidence;
        let is_held = self.stock.contains(&(chapter, self.code, self.numbers[1]));
        let days = if is_held { FRESH_DAYS } else { LAPSE_DAYS };
        let all = self.evidence.holders(chapter, self.code, days).all;
        let is_short = Holders { all, double: 0 }.spare(self.code) < limits.cheats + limits.slack;
        if is_held {
            return is_short || 8 * all < 7 * pledges.len();
        }
        // While fewer than a quorum hold a chapter, the others are usually still coding it.
        let is_worth_it = all + limits.cheats as usize >= pledges.len()
            || is_shared && self.evidence.slack(chapter) < limits.slack;
        (is_short || 16 * all <= 13 * pledges.len())
            && tick.since(sharing.terms.last_tick(chapter)) >= sharing.terms.days(SETTLED_DAYS)
            && is_worth_it
    }

    /// The fragments to make, by chapter, the most urgent first. A chapter that is whole here is cheap to
    /// code, and each manifest needs the one before. Shared ones are repaired from the newest back, so
    /// that what the seat holds is one range, which it can pledge.
    pub fn missing(&self) -> Vec<(u32, Vec<u16>)> {
        let whole = self.whole_from..self.coded_end();
        let lacking = |chapter| {
            let wanted = &self.numbers[..1 + usize::from(self.seconds.contains(chapter))];
            let is_lacking = |&number: &u16| !self.stock.contains(&(chapter, self.code, number));
            let numbers = Vec::from_iter(wanted.iter().copied().filter(is_lacking));
            (!numbers.is_empty()).then_some((chapter, numbers))
        };
        let chapters = whole.chain((0..self.whole_from).rev());
        let mut missing = Vec::from_iter(chapters.filter_map(lacking));
        missing.sort_by_key(|(_, numbers)| numbers[0] != self.numbers[0]);
        missing
    }

    /// A fragment of another code or seat is kept until the present ones are enough by themselves.
    pub fn keeps(&self, chapter: u32, code: Code, number: u16) -> bool {
        if code == self.code && self.numbers.contains(&number) {
            return number == self.numbers[0] || self.seconds.contains(chapter);
        }
        let (holders, limits) =
            (self.evidence.holders(chapter, self.code, FRESH_DAYS), self.evidence.limits);
        holders.spare(self.code) < limits.cheats + limits.slack
            || !self.stock.contains(&(chapter, self.code, self.numbers[0]))
    }

    /// `heads` has the newest manifest of each code. That of the present code is named even by a seat
    /// that holds nothing, so that after a second wipe its own pledge still tells it the truth.
    pub fn holdings(&self, heads: &BTreeMap<Code, Head>) -> Vec<Holding> {
        let holding = |&head: &Head| {
            let [firsts, seconds] = head.code.fragments_of(self.seat)?.map(|number| {
                let is_held = |&chapter: &u32| self.stock.contains(&(chapter, head.code, number));
                let held = Vec::from_iter((0..=head.chapter).filter(is_held));
                let run = held.chunk_by(|a, b| a + 1 == *b).max_by_key(|run| run.len());
                let run = run.unwrap_or_default().iter().copied();
                hull(run.filter(|&chapter| self.keeps(chapter, head.code, number)))
            });
            let is_worth_naming = head.code == self.code || !firsts.range().is_empty();
            is_worth_naming.then_some(Holding { head, firsts, seconds })
        };
        let mut holdings = Vec::from_iter(heads.values().filter_map(holding));
        holdings.sort_by_key(|it| (it.head.code == self.code, it.firsts.range().len()));
        holdings.reverse();
        holdings.truncate(Pledge::HOLDINGS_MAX);
        holdings
    }
}

fn hull(mut rising: impl DoubleEndedIterator<Item = u32>) -> Chapters {
    let Some(start) = rising.next() else { return Chapters::default() };
    Chapters { start, end: rising.next_back().unwrap_or(start) + 1 }
}

fn pledges(evidence: &Evidence) -> impl Iterator<Item = &Pledge> {
    evidence.pledges.iter().flatten().map(|pledge| &pledge.value)
}

/// Also if an earlier process signed it.
fn last_own_pledge(evidence: &Evidence) -> Option<&Pledge> {
    Some(&evidence.pledges[usize::from(evidence.seat?)].as_ref()?.value)
}

/// An honest seat has given up its whole copies of the chapters before this one, so a seat that lacks
/// them need not fetch them.
pub(super) fn given_up_end(evidence: &Evidence) -> u32 {
    let vouched = Pledge::vouched_whole_from(pledges(evidence), evidence.limits.cheats as usize);
    let end = vouched.max(last_own_pledge(evidence).map(|own| own.whole_from));
    end.unwrap_or(0).min(old_end(evidence.tick, evidence.sharing.terms))
}

/// A pledge counts only where its newest manifest is known. So it names no chapter from this one on,
/// which other seats may still have to code. Below 16 seats they code only what somebody has given up.
pub(super) fn pledged_end(evidence: &Evidence) -> u32 {
    let Evidence { tick, sharing: Sharing { terms, .. }, limits, .. } = evidence;
    let due_end = terms.chapter_of(tick.saturating_sub(terms.days(3) / 2));
    let given_up_end = pledges(evidence).map(|pledge| pledge.whole_from).max();
    given_up_end.filter(|_| !limits.has_enough_seats).map_or(due_end, |end| end.min(due_end))
}

/// No chapter from this one on can have been deleted.
pub(super) fn old_end(tick: Tick, terms: Terms) -> u32 {
    terms.chapter_of(tick.saturating_sub(terms.days(WHOLE_DAYS)))
}

/// For each code, the newest manifest that an honest seat has named.
pub(super) fn true_heads(evidence: &Evidence) -> BTreeMap<Code, Head> {
    let heads = |pledge: &Pledge| BTreeSet::from_iter(pledge.holdings.iter().map(|it| it.head));
    let mut named = Vec::from_iter(pledges(evidence).flat_map(heads));
    named.sort_unstable();
    let equal = named.chunk_by(|a, b| a == b);
    let vouched = equal.filter(|all| all.len() > evidence.limits.cheats as usize).map(|all| all[0]);
    let mut all = last_own_pledge(evidence).map(heads).unwrap_or_default();
    all.extend(vouched);
    all.into_iter().map(|head| (head.code, head)).collect()
}
