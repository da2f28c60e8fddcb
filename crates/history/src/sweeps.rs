//! The order in which wanted ticks are read, in history and at a relay.
//!
//! After a halt or an overload, thousands of players want runs of ticks that overlap. So the wanted ticks are read in
//! sweeps, from low to high, and each reading serves all who wait for that tick. If readers name their next ticks before
//! the sweep gets there, the cost follows the number of ticks, whatever the number of players.
//!
//! A reader could make one sweep last as long as history is. So only the [recent](Age::Recent) ticks are swept as one.
//! Older ones lie in [stretches](stretch_of), which have a sweep each and take turns, a tick at a time.

use hollowmere_protocol::Tick;
use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
};
use tokio::sync::oneshot;

const RECENT_TICKS: u64 = 256;
/// About an action's life, so that most runs lie in one stretch or two.
const STRETCH_TICKS: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Age {
    Recent,
    Old,
}

/// What a reader wants of its tick, and where the answer goes. A reader that has gone is never served.
pub type Reader<Wish, Answer> = (Wish, oneshot::Sender<Answer>);

pub struct Sweeps<Wish, Answer> {
    readers: BTreeMap<Tick, Vec<Reader<Wish, Answer>>>,
    /// Where the sweep of the recent ticks goes on.
    next: Tick,
    /// The same for each stretch in which a tick is wanted.
    stretches: BTreeMap<u64, Tick>,
    turns: VecDeque<u64>,
}

pub fn stretch_of(tick: Tick) -> u64 {
    tick.0 / STRETCH_TICKS
}

impl Age {
    pub fn of(tick: Tick, newest: Tick) -> Self {
        if tick >= first_recent(newest) { Self::Recent } else { Self::Old }
    }
}

fn first_recent(newest: Tick) -> Tick {
    newest.saturating_sub(RECENT_TICKS)
}

impl<Wish, Answer> Default for Sweeps<Wish, Answer> {
    fn default() -> Self {
        let (readers, next, stretches, turns) = Default::default();
        Self { readers, next, stretches, turns }
    }
}

impl<Wish, Answer> Sweeps<Wish, Answer> {
    pub fn push(&mut self, tick: Tick, reader: Reader<Wish, Answer>) {
        self.readers.entry(tick).or_default().push(reader);
        // A recent tick may be old before its turn comes.
        self.stretches.entry(stretch_of(tick)).or_insert_with(|| {
            self.turns.push_back(stretch_of(tick));
            Tick(0)
        });
    }

    /// The next wanted tick of this age that is not `busy`. Its readers stay until they are [taken](Self::take).
    pub fn advance(&mut self, age: Age, newest: Tick, busy: &[Tick]) -> Option<Tick> {
        let first_recent = first_recent(newest);
        if age == Age::Recent {
            let tick = self.find(first_recent..=Tick::MAX, self.next, busy)?;
            self.next = tick.saturating_add(1);
            return Some(tick);
        }
        for _ in 0..self.turns.len() {
            let stretch = self.turns.pop_front()?;
            let first = Tick(stretch * STRETCH_TICKS);
            let last = first + (STRETCH_TICKS - 1);
            let last_old = first_recent.checked_sub(1).map(|it| it.min(last));
            let tick =
                last_old.and_then(|it| self.find(first..=it, self.stretches[&stretch], busy));
            if self.readers.range(first..=last).next().is_some() {
                self.turns.push_back(stretch);
            } else {
                self.stretches.remove(&stretch);
            }
            if let Some(tick) = tick {
                self.stretches.insert(stretch, tick.next());
                return Some(tick);
            }
        }
        None
    }

    /// All who still wait for this tick.
    pub fn take(&mut self, tick: Tick) -> Vec<Reader<Wish, Answer>> {
        let mut readers = self.readers.remove(&tick).unwrap_or_default();
        readers.retain(|(_, answer)| !answer.is_closed());
        readers
    }

    /// The first wanted tick from `next` on, or else the first of all.
    fn find(&mut self, ticks: RangeInclusive<Tick>, next: Tick, busy: &[Tick]) -> Option<Tick> {
        let (first, last) = ticks.into_inner();
        for start in [next.max(first), first].into_iter().filter(|&start| start <= last) {
            while let Some((&tick, readers)) =
                self.readers.range(start..=last).find(|(tick, _)| !busy.contains(tick))
            {
                if readers.iter().any(|(_, answer)| !answer.is_closed()) {
                    return Some(tick);
                }
                self.readers.remove(&tick);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEWEST: Tick = Tick(100_000);

    fn want(sweeps: &mut Sweeps<u64, ()>, tick: u64, wish: u64) -> oneshot::Receiver<()> {
        let (answer, answered) = oneshot::channel();
        sweeps.push(Tick(tick), (wish, answer));
        answered
    }

    /// How many ticks are read for 100 readers, each of a run of 48 that it names 8 ticks ahead.
    fn cost_of_runs_from(first: u64, age: Age) -> usize {
        let (mut sweeps, mut waiting, mut cost) = (Sweeps::default(), Vec::new(), 0);
        // In no order, as they come.
        for start in (0..100).map(|reader| first + reader * 37 % 100) {
            waiting.extend((start..start + 8).map(|tick| want(&mut sweeps, tick, start + 48)));
        }
        while let Some(tick) = sweeps.advance(age, NEWEST, &[]) {
            cost += 1;
            for (end, _) in sweeps.take(tick).into_iter().filter(|(end, _)| tick.0 + 8 < *end) {
                waiting.push(want(&mut sweeps, tick.0 + 8, end));
            }
        }
        assert_eq!(waiting.len(), 100 * 48);
        cost
    }

    #[test]
    fn runs_that_overlap_cost_about_as_much_as_their_ticks_however_old_they_are() {
        assert_eq!(cost_of_runs_from(NEWEST.0 - 200, Age::Recent), 147);
        for first in (1_000..1_128).step_by(8) {
            assert!(cost_of_runs_from(first, Age::Old) <= 2 * 147, "{first}");
        }
    }

    #[test]
    fn a_reader_of_all_history_holds_up_no_other_and_one_who_has_gone_costs_nothing() {
        let mut sweeps = Sweeps::default();
        let _greedy = Vec::from_iter((1_024..1_100).map(|tick| want(&mut sweeps, tick, 0)));
        drop(want(&mut sweeps, 500, 0));
        let _other = want(&mut sweeps, 7, 0);
        let order = [(); 3].map(|()| {
            let tick = sweeps.advance(Age::Old, NEWEST, &[]).unwrap();
            sweeps.take(tick);
            tick.0
        });
        assert_eq!(order, [1_024, 7, 1_025]);
    }

    #[test]
    fn a_tick_that_grows_old_while_it_waits_is_still_read() {
        let mut sweeps = Sweeps::default();
        let _reader = want(&mut sweeps, 10, 0);
        assert_eq!(sweeps.advance(Age::Old, Tick(20), &[]), None);
        assert_eq!(sweeps.advance(Age::Recent, NEWEST, &[]), None);
        assert_eq!(sweeps.advance(Age::Old, NEWEST, &[]), Some(Tick(10)));
    }
}
