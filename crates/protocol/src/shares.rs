//! The first half of a sort on many threads. Each then sorts one share, and works on it while it is in the cache.

use crate::Spread;

/// Several, so that a thread which has to wait for its core holds up little.
const HANDS_PER_THREAD: usize = 2;
const SAMPLES_PER_SHARE: usize = 8;

/// Items in shares of about equal size. Each share's keys are above those of the share before.
pub struct Shares<T> {
    /// What each task has dealt, by share.
    hands: Vec<Vec<Vec<T>>>,
    count: usize,
}

impl<T: Clone + Send> Shares<T> {
    /// Deals what `make` gives for each entry of the lists. `make` is also told the list's number.
    pub fn deal<'a, E: Sync>(
        threads: &impl Spread,
        lists: &[&'a [E]],
        entries_per_share: usize,
        key: impl Fn(&E) -> u64 + Sync,
        make: impl Fn(usize, &'a E) -> Option<T> + Sync,
    ) -> Self {
        let bounds = bounds(lists, entry_count(lists) / entries_per_share, &key);
        let count = bounds.len() + 1;
        let length = lists.len().div_ceil(count.min(HANDS_PER_THREAD * threads.count())).max(1);
        let hands = threads.map(lists.chunks(length).enumerate().collect(), |(hand, lists)| {
            // A hand may have its entries in a few shares, and then those grow.
            let room = entry_count(lists) / count * 5 / 4 + 4;
            let mut shares = vec![Vec::new(); count];
            for (number, &list) in (hand * length..).zip(lists) {
                for entry in list {
                    let Some(item) = make(number, entry) else { continue };
                    let key = key(entry);
                    let share = &mut shares[bounds.partition_point(|&it| it <= key)];
                    if share.capacity() == 0 {
                        share.reserve(room);
                    }
                    share.push(item);
                }
            }
            shares
        });
        Self { hands, count }
    }

    /// The numbers of those that are not empty.
    pub fn numbers(&self) -> Vec<usize> {
        Vec::from_iter((0..self.count).filter(|&at| self.parts(at).any(|it| !it.is_empty())))
    }

    pub fn length(&self, number: usize) -> usize {
        self.parts(number).map(<[T]>::len).sum()
    }

    /// One share's items, in the order of the lists.
    pub fn gather(&self, number: usize) -> Vec<T> {
        Vec::from_iter(self.parts(number)).concat()
    }

    fn parts(&self, number: usize) -> impl Iterator<Item = &[T]> {
        self.hands.iter().map(move |hand| &hand[number][..])
    }
}

fn entry_count<E>(lists: &[&[E]]) -> usize {
    lists.iter().map(|list| list.len()).sum()
}

/// The keys at which the second and each later share begins.
fn bounds<E>(lists: &[&[E]], share_count: usize, key: impl Fn(&E) -> u64) -> Vec<u64> {
    if share_count < 2 {
        return Vec::new();
    }
    let step = (entry_count(lists) / (SAMPLES_PER_SHARE * share_count)).max(1);
    let mut sample = Vec::from_iter(lists.iter().copied().flatten().step_by(step).map(key));
    sample.sort_unstable();
    let mut bounds =
        Vec::from_iter((1..share_count).map(|at| sample[at * sample.len() / share_count]));
    bounds.dedup();
    bounds
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Serial;

    #[test]
    fn shares_rise_by_key_keep_equal_keys_together_and_keep_the_order_of_the_lists() {
        for (count, key_count) in [(0, 1), (5, 3), (5_000, 1), (5_000, 7), (5_000, 4_001)] {
            let entries = Vec::from_iter((0..count).map(|at: u64| (at * 7_919 % key_count, at)));
            let lists = Vec::from_iter(entries.chunks(300).flat_map(|it| [it, &[]]));
            let make = |list, it: &(u64, u64)| (it.1 % 5 != 1).then_some((it.0, it.1, list));
            let shares = Shares::deal(&Serial, &lists, 100, |it| it.0, make);
            let shares = Vec::from_iter(shares.numbers().into_iter().map(|at| shares.gather(at)));
            assert!(shares.iter().all(|share| share.is_sorted_by_key(|it| it.1)));
            assert!(key_count < 100 || shares.iter().all(|share| share.len() < 400));

            let sorted = Vec::from_iter(shares.into_iter().map(|mut share| {
                share.sort_unstable();
                share
            }));
            assert!(sorted.is_sorted_by(|a, b| a[a.len() - 1].0 < b[0].0));
            let all = entries.iter().filter_map(|it| make(2 * (it.1 as usize / 300), it));
            let mut all = Vec::from_iter(all);
            all.sort_unstable();
            assert_eq!(sorted.concat(), all);
        }
    }
}
