//! Finds the citizen's receipts in ticks that the stream skipped.
//!
//! Every receipt uses one sequence number, and the citizen's record lists the used numbers of each key. So the
//! records on both sides of a gap prove which receipts it holds. An action whose number is still unused did
//! not apply, which takes no old tick to prove. For the others the witness is asked where they are. If it
//! passes one over, each tick is asked for by itself, and then it cannot. The same is done
//! from the start where the records cannot list the gap's numbers, since a window slid past some or was forgotten.

use hollowmere_protocol::{
    Action, Receipt, Tick,
    account::{Account, Key, Window},
    keys::PublicKey,
};
use std::{collections::BTreeSet, ops::Range};

/// A search of more ticks than this waits for all shorter ones, so that it holds up no action's fate.
const SHORT_TICKS_MAX: u64 = 256;
/// Beyond this a gap takes one entry, which bounds what a witness that skips and never answers can make a client hold.
const SOUGHT_MAX: usize = 4096;

pub type Number = (PublicKey, u64);

#[derive(Default)]
pub struct Gaps {
    sought: Vec<Sought>,
    /// The ticks with receipts that were found, for as long as one can be asked for again.
    found: BTreeSet<Tick>,
}

/// A number that may have a receipt in `ticks`.
struct Sought {
    /// `None` for any number at all, so that no receipt ends the search.
    number: Option<Number>,
    ticks: Range<Tick>,
    /// The first tick of the gap that holds `ticks`.
    gap: Tick,
    /// The first tick that is still to be searched.
    next: Tick,
    /// The second pass, which takes no witness's word for any tick.
    is_thorough: bool,
}

/// The next ticks to ask about, both included.
#[derive(Clone, Copy)]
pub struct Question {
    pub from: Tick,
    pub through: Tick,
    /// Whether each tick must be proved, also one without receipts.
    pub every_tick: bool,
}

impl Sought {
    fn is_long(&self) -> bool {
        self.ticks.end - self.ticks.start > SHORT_TICKS_MAX
    }

    /// The least is asked first. A gap's second passes wait for its first ones, and so share one walk through it.
    fn rank(&self) -> impl Ord + use<> {
        let is_second_pass = self.is_thorough && self.number.is_some();
        (self.is_long(), self.gap, is_second_pass, self.next, !self.is_thorough)
    }
}

impl Gaps {
    /// `before` and `after` are the citizen's records around the gap. `shown` are the numbers of the receipts
    /// that came since `before` was proved, those of the tick after the gap included. `pending` are the actions
    /// whose numbers have no receipt in that tick.
    pub fn open<'a>(
        &mut self,
        gap: Range<Tick>,
        [before, after]: [&[u8]; 2],
        shown: &[Number],
        pending: impl Iterator<Item = &'a Action>,
    ) {
        let (before, after) = (keys(before).unwrap_or_default().0, keys(after));
        if let Some((_, acted_at)) = &after {
            // No receipt is later than the citizen's last action.
            let ticks = gap.start..gap.end.min(acted_at.saturating_add(1));
            let listed = kept(&after, gap.start).and_then(|after| used_since(&before, after));
            match listed.filter(|_| self.sought.len() < SOUGHT_MAX) {
                Some(numbers) => {
                    for number in numbers.into_iter().filter(|number| !shown.contains(number)) {
                        self.seek(gap.start, Some(number), ticks.clone());
                    }
                }
                None => self.seek(gap.start, None, ticks),
            }
        }
        pending.for_each(|action| self.seek_action(gap.start, gap.clone(), &after, action));
    }

    /// For ticks that the stream has not come to. Each action has its own first such tick, and `record` is that of
    /// the tick `last`. All share one walk.
    pub fn open_ahead<'a>(
        &mut self,
        last: Tick,
        record: &[u8],
        pending: impl Iterator<Item = (Tick, &'a Action)>,
    ) {
        let after = keys(record);
        for (first, action) in pending {
            self.seek_action(Tick(0), first..last.next(), &after, action);
        }
    }

    fn seek_action(
        &mut self,
        gap: Tick,
        ticks: Range<Tick>,
        after: &Option<Keys>,
        action: &Action,
    ) {
        // Only within the action's life is a number sure to be used at most once.
        let (first, last) = action.life().into_inner();
        let ticks = ticks.start.max(first)..ticks.end.min(last.saturating_add(1));
        let kept = kept(after, ticks.start);
        if kept.is_none_or(|after| window(after, action.key).is_used(action.sequence)) {
            self.seek(gap, Some((action.key, action.sequence)), ticks);
        }
    }

    /// The action has its fate.
    pub fn forget(&mut self, action: &Action) {
        self.sought.retain(|sought| sought.number != Some((action.key, action.sequence)));
    }

    fn seek(&mut self, gap: Tick, number: Option<Number>, ticks: Range<Tick>) {
        if !ticks.is_empty() {
            let (next, is_thorough) = (ticks.start, number.is_none());
            self.sought.push(Sought { number, ticks, gap, next, is_thorough });
        }
    }

    /// Whether a skipped tick may hold a receipt of this action's number.
    pub fn may_hold(&self, action: &Action) -> bool {
        self.sought.iter().any(|sought| sought.number == Some((action.key, action.sequence)))
    }

    /// Whether all that is left may take long even with an honest witness.
    pub fn is_long(&self) -> bool {
        self.sought.iter().all(Sought::is_long)
    }

    /// One question serves all numbers that are in the same pass through the same gap.
    pub fn question(&self) -> Option<Question> {
        let first = self.sought.iter().min_by_key(|it| it.rank())?;
        let pass = |it: &Sought| (it.is_long(), it.gap, it.is_thorough);
        let ends = self.sought.iter().filter(|it| pass(it) == pass(first)).map(|it| it.ticks.end);
        Some(Question { from: first.next, through: ends.max()? - 1, every_tick: first.is_thorough })
    }

    /// No earlier tick can be asked for again.
    fn first_open(&self) -> Tick {
        let first_of = |it: &Sought| if it.is_thorough { it.next } else { it.ticks.start };
        self.sought.iter().map(first_of).min().unwrap_or(Tick::MAX)
    }

    /// `receipts` are proved to be all of the citizen's in `tick`, and the witness says that there are none from
    /// `from` up to there. Returns whether they are news.
    pub fn handle_answer(&mut self, from: Tick, tick: Tick, receipts: &[Receipt]) -> bool {
        let is_news = !receipts.is_empty() && tick >= self.first_open() && self.found.insert(tick);
        self.sought.retain_mut(|sought| {
            let is_it = |receipt: &Receipt| Some((receipt.key, receipt.sequence)) == sought.number;
            if sought.ticks.contains(&tick) && receipts.iter().any(is_it) {
                return false;
            }
            let passed = if sought.is_thorough { tick } else { from };
            if (passed..=tick).contains(&sought.next) {
                sought.next = tick + 1;
            }
            if sought.next >= sought.ticks.end && !sought.is_thorough {
                sought.next = sought.ticks.start;
                sought.is_thorough = true;
            }
            sought.next < sought.ticks.end
        });
        self.found = self.found.split_off(&self.first_open());
        is_news
    }
}

/// With the tick of the citizen's last action.
type Keys = (Vec<Key>, Tick);

/// The keys, if their windows show every number that was used from this tick on. An account forgets a used number only
/// in an action that comes more than an action's life later.
fn kept(after: &Option<Keys>, since: Tick) -> Option<&[Key]> {
    let (keys, acted_at) = after.as_ref()?;
    (*acted_at <= since + Action::LIFE_TICKS).then_some(keys)
}

/// `None` for a record that is no citizen's, such as a voter's: it proves nothing about numbers.
fn keys(record: &[u8]) -> Option<Keys> {
    if record.is_empty() {
        return Some(Default::default());
    }
    Account::of_record(record).map(|account| (account.keys, account.allowance.at))
}

/// The numbers that had a receipt between two records. `None` if the windows cannot tell.
fn used_since(before: &[Key], after: &[Key]) -> Option<Vec<Number>> {
    let mut numbers = Vec::new();
    for key in after {
        let (old, new) = (window(before, key.public), &key.window);
        let has_come_back = before.iter().any(|old| {
            old.public == key.public && old.revoked_at.is_some_and(|at| key.revoked_at != Some(at))
        });
        let lowest_of = |it: &Window| it.highest.saturating_sub(it.used.len() as u64 * 8 - 1);
        let lowest = lowest_of(new);
        // A number that was free, and has since slid out of the window, may have been used on the way.
        if has_come_back || (lowest_of(&old)..lowest).any(|sequence| !old.is_used(sequence)) {
            return None;
        }
        let used = (lowest..=new.highest).filter(|&it| new.is_used(it) && !old.is_used(it));
        numbers.extend(used.map(|sequence| (key.public, sequence)));
    }
    Some(numbers)
}

/// A revoked key counts too: its numbers stay used if it is added again.
fn window(keys: &[Key], public: PublicKey) -> Window {
    keys.iter().find(|key| key.public == public).map(|key| key.window.clone()).unwrap_or_default()
}

pub fn first_free_sequence(record: &[u8], key: PublicKey) -> u64 {
    window(&keys(record).unwrap_or_default().0, key).next()
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: PublicKey = PublicKey([1; 32]);

    /// What is recalled at an honest witness, if no tick has a receipt.
    fn questions(mut gaps: Gaps) -> Vec<(u64, u64)> {
        let mut asked = Vec::new();
        while let Some(Question { from, through, every_tick }) = gaps.question() {
            let through = if every_tick { from } else { through };
            gaps.handle_answer(from, through, &[]);
            asked.push((from.0, through.0));
        }
        asked
    }

    #[test]
    fn actions_of_many_expiries_share_one_walk_through_a_gap() {
        let mut gaps = Gaps::default();
        for expiry in 1..=100 {
            gaps.seek(Tick(1), Some((KEY, expiry)), Tick(1)..Tick(expiry + 1));
        }
        let count = questions(gaps).len();
        assert!(count <= 200, "{count} questions");
    }

    #[test]
    fn a_later_gap_holds_up_no_second_pass() {
        let mut gaps = Gaps::default();
        gaps.seek(Tick(1), Some((KEY, 0)), Tick(1)..Tick(3));
        gaps.seek(Tick(20), Some((KEY, 1)), Tick(20)..Tick(22));
        assert_eq!(questions(gaps), [(1, 2), (1, 1), (2, 2), (20, 21), (20, 20), (21, 21)]);
    }
}
