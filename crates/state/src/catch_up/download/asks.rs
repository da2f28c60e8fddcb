//! Requests: which snapshot a round is after, and which peer gets which part of the work.

use super::{Ask, AskId, Download, Flight, OVERDUE_MIN, Work};
use crate::catch_up::{message::*, sources::choose};
use hollowmere_protocol::WitnessId;
use std::{collections::VecDeque, time::Duration};

/// 64 MB: twice what a link of 1 Gbit/s holds in a round trip of 250 ms.
const IN_FLIGHT_MAX: usize = 128;
const SILENT: Duration = Duration::from_secs(30);
/// How long a round waits for more peers to name their snapshots, and when it asks them again.
const OFFERS_WAIT: Duration = Duration::from_secs(1);
const STUCK: Duration = Duration::from_secs(5);

impl Download {
    /// Call it after answers, and every tenth of a second or so without any.
    pub fn poll_asks(&mut self, now: Duration) -> Vec<Ask> {
        self.requeue_overdue(now);
        self.steer(now);
        let mut asks = Vec::new();
        // Peers take turns, so that all serve alike. The start jumps about, or cheats who stand in a
        // row would hand the last pages on to each other.
        let mut peers: VecDeque<_> = self.sources.keys().copied().collect();
        let start = self.next_id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        peers.rotate_left(start as usize % self.sources.len().max(1));
        while let Some(peer) = peers.pop_front() {
            if let Some(work) = self.next_work(peer, now) {
                asks.push(self.ask(peer, work, now));
                peers.push_back(peer);
            }
        }
        asks
    }

    /// Picks the round's snapshot, changes it, or gives the round up.
    fn steer(&mut self, now: Duration) {
        let offers = self
            .sources
            .iter()
            .filter_map(|(&peer, source)| Some((peer, source, source.ticks.as_ref()?)));
        let awake = offers.clone().filter(|(_, source, _)| !source.rests(now));
        let best = || {
            let offers = awake.clone().map(|(peer, _, ticks)| (peer, &ticks[..]));
            choose(offers, self.wanted.at_least, self.wanted.preferred)
        };
        let Some(tick) = self.round.tick else {
            let waited = now - self.round.started_at;
            let enough = (self.founding.quorum() - 1).min(self.sources.len());
            if offers.clone().count() >= enough || waited >= OFFERS_WAIT {
                self.round.tick = best();
                self.round.progressed_at = now;
            }
            if self.round.tick.is_none() && waited >= 2 * OFFERS_WAIT + 2 * self.latency {
                self.start_round(now);
            }
            return;
        };
        let holders = offers.clone().filter(|(.., ticks)| ticks.contains(&tick));
        // Cheats may be most of those who answer first, so later offers can overrule the choice.
        let (holder_count, offer_count) = (holders.clone().count(), offers.count());
        if 2 * holder_count < offer_count
            && let Some(best) = best()
            && awake.filter(|(.., ticks)| ticks.contains(&best)).count() > holder_count
        {
            return self.change_round(Some(best), now);
        }
        let gone = holders.filter(|holder| holder.1.dropped_it).count();
        // On slow links a second offer replaces the first, and may leave no holder to say "gone". And
        // if under half are left, they may all be cheats.
        let is_gone = holder_count == 0 || gone > 0 && 2 * (holder_count - gone) < offer_count;
        if is_gone || now - self.round.progressed_at > STUCK + 4 * self.latency {
            self.start_round(now);
        }
    }

    fn next_work(&mut self, peer: WitnessId, now: Duration) -> Option<Work> {
        let source = self.sources.get_mut(&peer)?;
        if source.ticks.is_none() {
            return source.poll_offer(now).then_some(Work::Ticks);
        }
        let tick = self.round.tick?;
        // One that was a tick or two behind when it answered has it by now.
        let may_hold = source.ticks.iter().flatten().any(|&held| held.abs_diff(tick) <= 2);
        let awaited = self.flights.values().filter(|flight| !flight.overdue);
        // A request that was lost on the way must not keep its place until it times out.
        let in_flight = self.flights.values().filter(|flight| {
            let is_lost = now - flight.sent_at > STUCK + 8 * self.latency;
            flight.peer == peer && !is_lost && !matches!(flight.work, Work::Ticks)
        });
        if !may_hold
            || !source.has_room(in_flight.count(), now)
            || awaited.clone().count() >= IN_FLIGHT_MAX
        {
            return None;
        }
        if self.round.certified.is_none() {
            let is_top = |flight: &&Flight| {
                matches!(flight.work, Work::Top) && flight.round == self.progress.rounds
            };
            // If it is gone, most must say so before the round ends, and by threes that takes long.
            let gone = self.sources.values().filter(|source| source.dropped_it).count();
            return (awaited.filter(is_top).count() < 3 + 4 * gone).then_some(Work::Top);
        }
        // A few blocks are spread over many peers, since one block can fill an answer.
        let count = (self.round.blocks.len() / IN_FLIGHT_MAX).clamp(1, BLOCKS_PER_REQUEST);
        let blocks = std::iter::from_fn(|| self.round.blocks.pop_front());
        let blocks: Vec<_> = blocks.filter(|&block| self.copy.differs(block)).take(count).collect();
        if !blocks.is_empty() {
            return Some(Work::Blocks(blocks));
        }
        let places = std::iter::from_fn(|| self.pages.pop_front());
        let names = places.filter_map(|place| Some(self.copy.missing_page(place)?.0));
        let names: Vec<_> = names.take(PAGES_PER_REQUEST).collect();
        (!names.is_empty()).then_some(Work::Pages(names))
    }

    fn ask(&mut self, peer: WitnessId, work: Work, now: Duration) -> Ask {
        let (id, tick) = (AskId(self.next_id), self.round.tick.unwrap_or_default());
        self.next_id += 1;
        let salt = id.0 as u8;
        let request = match &work {
            Work::Ticks => Request::Ticks,
            Work::Top => Request::Top { tick },
            Work::Blocks(blocks) => {
                let blocks = blocks.iter().map(|&block| self.copy.request(block, salt));
                Request::Blocks { tick, salt, blocks: blocks.collect() }
            }
            Work::Pages(names) => Request::Pages { tick: Some(tick), names: names.clone() },
        };
        let is_offer = matches!(work, Work::Ticks);
        let patience = if is_offer { STUCK } else { SILENT };
        let round = self.progress.rounds;
        self.flights.insert(id, Flight { peer, round, sent_at: now, work, overdue: is_offer });
        Ask { id, peer, request, patience }
    }

    fn requeue_overdue(&mut self, now: Duration) {
        let patience = OVERDUE_MIN.max(3 * self.latency);
        let mut flights = std::mem::take(&mut self.flights);
        for flight in flights.values_mut().filter(|flight| !flight.overdue) {
            if now - flight.sent_at > patience {
                flight.overdue = true;
                self.source(flight.peer).handle_overdue();
                self.requeue(flight.round, &flight.work);
            }
        }
        self.flights = flights;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryDisk, Store, Threads, World, catch_up::Wanted};
    use hollowmere_protocol::{encode, testing::Committee};
    use std::sync::Arc;

    #[test]
    fn a_round_ends_at_once_when_second_offers_leave_its_snapshot_no_holder() {
        let founding = Committee::of(4).founding;
        let disk = Arc::new(MemoryDisk::default());
        let store = Arc::new(Store::open(disk, &founding, &Threads::ONE).unwrap().0);
        let download =
            &mut Download::new(founding, store, World::default(), &[1, 2, 3], Wanted::default());
        let at = Duration::from_millis;
        let answer_all = |download: &mut Download, asks: Vec<Ask>, answer: Answer, ms| {
            assert_eq!(asks.len(), 3);
            for ask in asks {
                download.handle_answer(ask.id, &encode(&answer), at(ms)).unwrap();
            }
        };

        // A round trip takes 900 ms, so each peer is asked twice for its offer.
        let (first, second) = (download.poll_asks(at(0)), download.poll_asks(at(500)));
        answer_all(download, first, Answer::Ticks(vec![5]), 900);
        let tops = download.poll_asks(at(900));
        assert!(tops.iter().all(|ask| matches!(ask.request, Request::Top { tick: 5 })));
        answer_all(download, second, Answer::Ticks(vec![30]), 1_400);
        answer_all(download, tops, Answer::Gone, 1_800);

        let asks = download.poll_asks(at(1_800));
        let goes_on = |ask: &Ask| matches!(ask.request, Request::Ticks | Request::Top { tick: 30 });
        assert!(!asks.is_empty() && asks.iter().all(goes_on), "{asks:?}");
    }
}
