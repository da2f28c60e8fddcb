//! Finds the citizen's receipts in ticks that the stream skipped.
//!
//! Every receipt uses one sequence number, and the citizen's record lists the used numbers of each key. So the
//! records on both sides of a gap prove which receipts it holds. An action whose number is still unused did
//! not apply, which takes no old tick to prove. For the others the witness is asked where they are. If it
//! passes one over, each tick is asked for by itself, and then it cannot.

use hollowmere_protocol::{Action, Receipt, Tick, keys::PublicKey};
use hollowmere_rules::{Citizen, Key, Window};
use std::ops::Range;

/// In a longer gap only the client's own actions are looked for, so no gap costs more than this one.
const GAP_TICKS_MAX: Tick = 256;
/// Bounds what a witness that skips and never answers can make a client hold.
const SOUGHT_MAX: usize = 4096;

pub type Number = (PublicKey, u64);

#[derive(Default)]
pub struct Gaps(Vec<Sought>);

/// A number that may have a receipt in `ticks`.
struct Sought {
    number: Number,
    ticks: Range<Tick>,
    /// The first tick that is still to be searched.
    next: Tick,
    /// The second pass, which takes no witness's word for any tick.
    is_thorough: bool,
}

impl Gaps {
    /// `before` and `after` are the citizen's records around the gap. `shown` are the numbers of the receipts
    /// that came since `before` was proved, those of the tick after the gap included.
    pub fn open<'a>(
        &mut self,
        gap: Range<Tick>,
        [before, after]: [&[u8]; 2],
        shown: &[Number],
        pending: impl Iterator<Item = &'a Action>,
    ) {
        let (before, after) = (keys(before).unwrap_or_default(), keys(after));
        let length = gap.end - gap.start;
        let mut sought = Vec::new();
        if length <= GAP_TICKS_MAX && self.0.len() < SOUGHT_MAX {
            for key in after.iter().flatten() {
                let (public, old) = (PublicKey(key.public), window(&before, key.public));
                let new = marked(&key.window).filter(|&sequence| !old.is_used(sequence));
                sought.extend(new.map(|sequence| ((public, sequence), gap.clone())));
            }
        }
        for action in pending {
            let is_unused = after.as_ref().is_some_and(|after| {
                let (old, new) = (window(&before, action.key.0), window(after, action.key.0));
                // The rules remember a used number for an action's life. Later they may forget a revoked key,
                // and one that is added again starts empty: the old numbers show that this did not happen.
                let is_kept = length < Action::LIFE_TICKS
                    || (old.is_used(old.highest) && marked(&old).all(|used| new.is_used(used)));
                is_kept && !new.is_used(action.sequence)
            });
            let number = (action.key, action.sequence);
            if !is_unused && sought.iter().all(|(other, _)| *other != number) {
                let (first, last) = action.life().into_inner();
                sought.push((number, gap.start.max(first)..gap.end.min(last.saturating_add(1))));
            }
        }
        for (number, ticks) in sought {
            if !ticks.is_empty() && !shown.contains(&number) {
                self.0.push(Sought { number, next: ticks.start, ticks, is_thorough: false });
            }
        }
    }

    /// Whether a skipped tick may hold a receipt of this action's number.
    pub fn may_hold(&self, action: &Action) -> bool {
        self.0.iter().any(|sought| sought.number == (action.key, action.sequence))
    }

    /// The first and the last tick to ask for.
    pub fn question(&self) -> Option<(Tick, Tick)> {
        let first = self.0.iter().min_by_key(|sought| (sought.next, !sought.is_thorough))?;
        Some((first.next, if first.is_thorough { first.next } else { first.ticks.end - 1 }))
    }

    /// `receipts` are proved to be all of the citizen's in `tick`, and the witness says that there are none from
    /// `from` up to there. Returns whether they are news.
    pub fn handle_answer(&mut self, from: Tick, tick: Tick, receipts: &[Receipt]) -> bool {
        let mut is_news = false;
        self.0.retain_mut(|sought| {
            let is_it = |receipt: &Receipt| (receipt.key, receipt.sequence) == sought.number;
            if sought.ticks.contains(&tick) && receipts.iter().any(is_it) {
                is_news = true;
                return false;
            }
            let passed = if sought.is_thorough { tick } else { from };
            if (passed..=tick).contains(&sought.next) {
                sought.next = tick + 1;
            }
            if sought.next >= sought.ticks.end && !sought.is_thorough {
                (sought.next, sought.is_thorough) = (sought.ticks.start, true);
            }
            sought.next < sought.ticks.end
        });
        is_news
    }
}

/// `None` for a record that is no citizen's, such as a voter's: it proves nothing about numbers.
fn keys(record: &[u8]) -> Option<Vec<Key>> {
    if record.is_empty() { Some(Vec::new()) } else { Some(Citizen::decode(record)?.keys.0) }
}

/// A revoked key counts too: its numbers stay used if it is added again.
fn window(keys: &[Key], public: [u8; 32]) -> Window {
    keys.iter().find(|key| key.public == public).map(|key| key.window.clone()).unwrap_or_default()
}

pub fn first_free_sequence(record: &[u8], key: PublicKey) -> u64 {
    window(&keys(record).unwrap_or_default(), key.0).next()
}

/// The numbers that surely had a receipt. Those below the window only count as used.
fn marked(window: &Window) -> impl Iterator<Item = u64> {
    let lowest = window.highest.saturating_sub(window.used.len() as u64 * 8 - 1);
    (lowest..=window.highest).filter(|&sequence| window.is_used(sequence))
}
