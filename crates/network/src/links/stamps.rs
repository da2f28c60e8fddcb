//! Times the queue of this witness's own link, for the [`Uplink`](crate::Uplink).
//!
//! A round trip would not do: it includes the peer's queue, and acknowledgements that were held back. So a witness
//! that has players sends numbered *stamps* to all peers, and each peer tells when they arrived. Both go with a vote
//! or a batch if they can. The two clocks differ, but what a stamp took beyond the quickest recent one is its time in
//! queues, one way.
//!
//! The median answer counts, once two thirds of the peers have answered. So no third of cheats, slow machines or bad
//! paths can make up a queue. They can hide one only from a stamp that a full third of the others has not answered.

use super::loss::{Counts, LOSS_OF_A_FULL_PATH};
use crate::{Mark, Reading};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_host::time::Instant;
use std::{collections::VecDeque, time::Duration};

/// After so long, a stamp is judged once two thirds of the peers have answered.
const PATIENCE: Duration = Duration::from_millis(500);
const FORGET_AFTER: Duration = Duration::from_secs(3);
/// The quickest stamp is that of the last one or two such spans, since routes change and clocks drift.
const PATH_MEMORY: Duration = Duration::from_secs(10);
/// If more piled up in an outage, they would exceed the peer's quota, and hold up the votes behind them.
const UNANSWERED_MAX: usize = 14;
/// Then a peer that has answered none gets another.
const RETRY_AFTER: Duration = Duration::from_secs(10);

#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Note {
    pub stamp: Option<u16>,
    /// The other end's stamps that came since the last note, each with the low bits of the clock in ms.
    arrivals: Vec<(u16, u32)>,
}

impl Note {
    pub fn of_arrival(number: u16, at_ms: u32) -> Self {
        Self { stamp: None, arrivals: vec![(number, at_ms)] }
    }
}

/// One link's part.
#[derive(Default)]
pub struct Stamper {
    arrivals: Vec<(u16, u32)>,
    /// The stamps that the peer may still answer, once each, with the link's packets until then.
    unanswered: VecDeque<(u16, Counts)>,
    stamped_at: Instant,
    /// The least differences of the clocks, in this span and the one before.
    least_ms: [Option<i32>; 2],
    least_since: Instant,
}

impl Stamper {
    /// If there is anything to say.
    pub fn note(&mut self, stamp: Option<u16>, counts: Counts, now: Instant) -> Option<Note> {
        if now >= self.stamped_at + RETRY_AFTER {
            self.unanswered.pop_front();
        }
        let stamp = stamp.filter(|_| self.unanswered.len() < UNANSWERED_MAX);
        if let Some(number) = stamp {
            self.unanswered.push_back((number, counts));
            self.stamped_at = now;
        }
        let arrivals = std::mem::take(&mut self.arrivals);
        (stamp.is_some() || !arrivals.is_empty()).then_some(Note { stamp, arrivals })
    }

    /// Answers come in order, so no earlier stamp gets one any more.
    fn answer(&mut self, number: u16) -> Option<Counts> {
        let index = self.unanswered.iter().position(|it| it.0 == number)?;
        self.unanswered.drain(..=index).next_back().map(|(_, counts)| counts)
    }

    fn queue(&mut self, difference_ms: i32, now: Instant) -> Duration {
        if self.least_ms[0].is_none() || now >= self.least_since + PATH_MEMORY {
            let is_recent = now < self.least_since + 2 * PATH_MEMORY;
            (self.least_ms, self.least_since) =
                ([None, self.least_ms[0].filter(|_| is_recent)], now);
        }
        let least = |ms: Option<i32>| ms.map_or(difference_ms, |ms| ms.min(difference_ms));
        self.least_ms[0] = Some(least(self.least_ms[0]));
        let least_ms = least(self.least_ms[0]).min(least(self.least_ms[1]));
        Duration::from_millis(difference_ms.abs_diff(least_ms).into())
    }
}

/// The stamps that are on their way.
#[derive(Default)]
pub struct Stamps {
    /// That of the next stamp.
    pub number: u16,
    /// The oldest first.
    sent: VecDeque<Sent>,
}

struct Sent {
    number: u16,
    mark: Mark,
    copy_count: usize,
    queues: Vec<Duration>,
    lossy_count: usize,
}

impl Stamps {
    pub fn handle_sent(&mut self, mark: Mark, copy_count: usize) {
        let (number, queues) = (self.number, Vec::new());
        self.sent.push_back(Sent { number, mark, copy_count, queues, lossy_count: 0 });
        self.number = number.wrapping_add(1);
    }

    /// That stamp gives no reading.
    pub fn forget(&mut self, number: u16) {
        self.sent.retain(|sent| sent.number != number);
    }

    pub fn handle_note(&mut self, link: &mut Stamper, note: Note, counts: Counts, now: Instant) {
        if link.arrivals.len() < UNANSWERED_MAX {
            link.arrivals.extend(note.stamp.map(|number| (number, now.as_ms() as u32)));
        }
        for (number, at_ms) in note.arrivals.into_iter().take(UNANSWERED_MAX) {
            if let Some(before) = link.answer(number)
                && let Some(sent) = self.sent.iter_mut().find(|sent| sent.number == number)
            {
                let difference_ms = at_ms.wrapping_sub(sent.mark.at.as_ms() as u32) as i32;
                sent.queues.push(link.queue(difference_ms, now));
                let chance = LOSS_OF_A_FULL_PATH * (counts.sent - before.sent) as f64 + 2.0;
                sent.lossy_count += usize::from((counts.lost - before.lost) as f64 > chance);
            }
        }
    }

    /// Of the next stamp that can be judged. `peer_count` includes those that are down.
    pub fn poll(&mut self, peer_count: usize, now: Instant) -> Option<Reading> {
        let is_heard = |sent: &Sent| 3 * sent.queues.len() >= 2 * peer_count;
        loop {
            let mut sent = self.sent.pop_front_if(|sent| {
                let waited = now - sent.mark.at;
                sent.queues.len() == sent.copy_count
                    || waited >= if is_heard(sent) { PATIENCE } else { FORGET_AFTER }
            })?;
            if is_heard(&sent) {
                sent.queues.sort_unstable();
                let queue = sent.queues[(sent.queues.len() - 1) / 2];
                let is_lossy = 2 * sent.lossy_count > sent.queues.len();
                return Some(Reading { mark: sent.mark, queue, is_lossy });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of nine peers, the first answer a second stamp with so much more delay than the first.
    fn queue_ms(answers_ms: &[u32]) -> Option<u128> {
        let (mut stamps, mut links) = (Stamps::default(), [(); 9].map(|()| Stamper::default()));
        let [_, second] = [&[0; 9], answers_ms].map(|answers_ms| {
            let (number, counts, now) = (stamps.number, Counts::default(), Instant::default());
            links.iter_mut().for_each(|link| _ = link.note(Some(number), counts, now));
            stamps.handle_sent(Mark::default(), links.len());
            for (link, &at_ms) in links.iter_mut().zip(answers_ms) {
                let note = Note { stamp: None, arrivals: vec![(number, at_ms); 5] };
                stamps.handle_note(link, note, counts, now);
            }
            stamps.poll(links.len(), now + PATIENCE)
        });
        second.map(|reading| reading.queue.as_millis())
    }

    #[test]
    fn a_third_that_answers_first_and_often_makes_up_no_queue() {
        assert_eq!(queue_ms(&[900, 900, 900, 1, 2]), None);
        assert_eq!(queue_ms(&[900, 900, 900, 1, 2, 3]), Some(3));
        assert_eq!(queue_ms(&[0, 0, 0, 70, 80, 90, 95]), Some(70));
    }
}
