//! The events that came while [`Player::perform`](crate::Player::perform) waited, and that its caller has yet to take.

use crate::Event;
use hollowmere_protocol::{Receipt, Tick};
use std::{collections::VecDeque, ops::Range};

/// A tick holds its surroundings.
const WHOLE_EVENTS_MAX: usize = 1024;
/// A caller that only ever performs takes no event, so its receipts need a bound too.
const RECALLED_MAX: usize = 16_384;

/// Older ticks are told as if the stream had skipped them, so none goes missing without a word.
#[derive(Default)]
pub struct Backlog {
    skipped: Option<Range<Tick>>,
    recalled: VecDeque<Event>,
    settled: VecDeque<Event>,
    recent: VecDeque<Event>,
}

impl Backlog {
    pub fn push(&mut self, event: Event) {
        self.recent.push_back(event);
        if self.recent.len() <= WHOLE_EVENTS_MAX {
            return;
        }
        match self.recent.pop_front() {
            Some(Event::Tick(seen)) => {
                self.skip(seen.tick()..seen.tick().next());
                self.recall(seen.tick(), seen.receipts.clone());
            }
            Some(Event::Skipped(ticks)) => self.skip(ticks),
            Some(Event::Recalled { tick, receipts }) => self.recall(tick, receipts),
            Some(settled @ Event::Settled { .. }) => self.settled.push_back(settled),
            _ => {}
        }
    }

    pub fn pop(&mut self) -> Option<Event> {
        let mut queues = [&mut self.recalled, &mut self.settled, &mut self.recent].into_iter();
        self.skipped.take().map(Event::Skipped).or_else(|| queues.find_map(VecDeque::pop_front))
    }

    fn skip(&mut self, ticks: Range<Tick>) {
        self.skipped.get_or_insert(ticks.clone()).end = ticks.end;
    }

    fn recall(&mut self, tick: Tick, receipts: Vec<Receipt>) {
        if !receipts.is_empty() {
            self.recalled.push_back(Event::Recalled { tick, receipts });
            self.recalled.drain(..self.recalled.len().saturating_sub(RECALLED_MAX));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Health, Seen};
    use hollowmere_protocol::{Certified, Hash, Header, keys::PublicKey};
    use hollowmere_testing::TestCommittee;
    use std::sync::Arc;

    fn receipts() -> Vec<Receipt> {
        let (action, key) = (Hash([1; 32]), PublicKey([2; 32]));
        vec![Receipt { action, key, sequence: 0, outcome: Default::default() }]
    }

    fn seen(certified: Certified, receipts: Vec<Receipt>) -> Event {
        Event::Tick(Arc::new(Seen {
            state_hash: certified.header.state_hash(),
            certified: Arc::new(certified),
            receipts,
            record: None,
            is_record_behind: false,
            surroundings: None,
            named: Default::default(),
            frame_bytes: 0,
            passed: None,
        }))
    }

    #[test]
    fn a_tick_that_does_not_fit_is_told_as_skipped_with_its_receipts() {
        let (committee, mut backlog) = (TestCommittee::of(4), Backlog::default());
        for (tick, receipts) in [(Tick(1), vec![]), (Tick(2), receipts()), (Tick(3), vec![])] {
            let header = Header { tick, ..committee.founding.first_header() };
            backlog.push(seen(committee.certify(header), receipts));
        }
        (1..WHOLE_EVENTS_MAX).for_each(|_| backlog.push(Event::Health(Health::Live)));
        assert!(matches!(backlog.pop(), Some(Event::Skipped(it)) if it == (Tick(1)..Tick(3))));
        assert!(matches!(backlog.pop(), Some(Event::Recalled { tick: Tick(2), .. })));
        assert!(matches!(backlog.pop(), Some(Event::Tick(seen)) if seen.tick() == Tick(3)));
    }

    #[test]
    fn what_does_not_fit_is_told_as_one_gap_with_its_newest_receipts() {
        let mut backlog = Backlog::default();
        for tick in 1..=20_000 {
            backlog.push(Event::Skipped(Tick(tick)..Tick(tick + 1)));
            backlog.push(Event::Recalled { tick: Tick(tick), receipts: receipts() });
        }
        (0..WHOLE_EVENTS_MAX).for_each(|_| backlog.push(Event::Health(Health::Live)));
        assert!(matches!(backlog.pop(), Some(Event::Skipped(it)) if it == (Tick(1)..Tick(20_001))));
        for expected in 20_001 - RECALLED_MAX as u64..=20_000 {
            assert!(
                matches!(backlog.pop(), Some(Event::Recalled { tick, .. }) if tick.0 == expected)
            );
        }
        assert_eq!(std::iter::from_fn(|| backlog.pop()).count(), WHOLE_EVENTS_MAX);
    }
}
