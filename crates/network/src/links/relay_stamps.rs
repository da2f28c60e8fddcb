//! [Stamps](super::stamps) from a relay to its witness, which time the queue of the relay's own uplink.
//!
//! Each is a request, and its answer is the low bits of the witness's clock in ms. The witness's word is enough, since it
//! could as well starve its relay outright.
//!
//! A stamp that has waited for a stalled witness looks like one that has waited in a queue, and only the witness can tell
//! them apart. So it adds a byte for such a stamp, which then does not count. A relay of 0.2.0 would not read that byte,
//! and is known by its empty request.

use super::{
    followers::{Link, Request},
    stamps::{Note, Stamper, Stamps},
};
use crate::{MARK_EVERY, Uplink, moment};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesOrdered};
use hollowmere_host::time::Instant;
use parking_lot::Mutex;
use std::{convert::Infallible, time::Duration};
use tokio::time::{sleep, timeout};

pub const TOPIC: &str = "relaystamp";
/// A pause of the players lasts until the stamp that follows it has left.
const TURN: Duration = Duration::from_millis(4);
/// So often a witness notes that it runs.
const WATCH_GAP: Duration = Duration::from_millis(10);
/// A shorter wait is no queue to the gauge.
const STALL_MIN: Duration = Duration::from_millis(25);
/// What has piled up in a stall is read within this time.
const BACKLOG_TIME: Duration = Duration::from_millis(10);

/// The witness's end.
#[derive(Default)]
pub struct Answerer(Mutex<Stalls>);

#[derive(Default)]
struct Stalls {
    ran_at: Instant,
    woke_at: Instant,
}

impl Stalls {
    /// Notes that the witness runs. Returns whether what it reads now may have waited for it.
    fn run(&mut self, now: Instant) -> bool {
        if now >= std::mem::replace(&mut self.ran_at, now) + STALL_MIN {
            self.woke_at = now;
        }
        now < self.woke_at + BACKLOG_TIME
    }
}

fn now() -> Instant {
    moment(tokio::time::Instant::now().into_std())
}

impl Answerer {
    /// To be run where the link's packets are read.
    pub async fn watch(&self) -> Infallible {
        loop {
            self.0.lock().run(now());
            sleep(WATCH_GAP).await;
        }
    }

    pub async fn answer(&self, request: Request, body: &[u8]) -> Option<()> {
        let has_waited = self.0.lock().run(now()) && !body.is_empty();
        let mut answer = Vec::from((now().as_ms() as u32).to_le_bytes());
        answer.extend(has_waited.then_some(1));
        request.answer(answer.into()).await
    }
}

/// Gives the uplink its readings, until the link closes.
pub async fn measure(link: &Link, uplink: &Uplink) {
    let (mut stamps, mut stamper) = (Stamps::default(), Stamper::default());
    let (mut answers, mut stamped_at) = (FuturesOrdered::new(), Instant::default());
    let mut sent_bytes = link.sent_bytes();
    let ask = |number: u16| async move {
        let answer = link.ask_witness(TOPIC, Bytes::from_static(&[1]), true).await?;
        let (clock, flag) = answer.split_first_chunk()?;
        Some((number, u32::from_le_bytes(*clock), !flag.is_empty()))
    };
    while link.is_open() {
        let (at, usually_from) = (now(), stamped_at + MARK_EVERY);
        let counted_bytes = std::mem::replace(&mut sent_bytes, link.sent_bytes());
        uplink.count_peers(sent_bytes - counted_bytes, at);
        let has_players = uplink.has_players(at);
        let due_at = uplink.wants_mark_at(usually_from).or(has_players.then_some(usually_from));
        if due_at.is_some_and(|due_at| due_at <= at) {
            let has_room = stamper.note(Some(stamps.number), link.counts(), at).is_some();
            answers.extend(has_room.then(|| ask(stamps.number)));
            stamps.handle_sent(uplink.mark(at), has_room.into());
            stamped_at = at;
        }
        let turn = if has_players { TURN } else { MARK_EVERY };
        if answers.is_empty() {
            sleep(turn).await;
        } else if let Ok(Some(Some((number, at_ms, has_waited)))) =
            timeout(turn, answers.next()).await
        {
            if has_waited {
                stamps.forget(number);
            }
            let note = Note::of_arrival(number, at_ms);
            stamps.handle_note(&mut stamper, note, link.counts(), now());
        }
        while let Some(reading) = stamps.poll(1, now()) {
            uplink.handle_reading(reading, now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Reading;
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

    /// For 40 s, a relay that is declared to have 1,000 Mbit/s sends a round in each tick. From the 10th second on, its
    /// link carries the second of `links_mbit_s`, and its witness runs and stalls in turn, for each time that `turn_ms` gives.
    /// Returns the paces of the last 20 s in Mbit/s, sorted.
    fn paces_mbit_s(
        round_bytes: u64,
        links_mbit_s: [u64; 2],
        mut turn_ms: impl FnMut() -> u64,
    ) -> Vec<u64> {
        let (uplink, mut paces) = (Uplink::measured(), Vec::new());
        uplink.declare(1_000);
        let (mut unsent, mut queued, mut stamps) = (0, 0u64, Vec::new());
        let (mut is_stalled, mut until_ms) = (false, 20_000 + turn_ms());
        let mut stalls = Stalls::default();
        for ms in 10_000..50_000 {
            let now = Instant::from_ms(ms);
            let bytes_per_ms = 125 * links_mbit_s[usize::from(ms >= 20_000)];
            unsent = if ms % 600 == 0 { round_bytes } else { unsent };
            queued = queued.saturating_sub(bytes_per_ms);
            while unsent > 0 && uplink.debt(now).is_zero() {
                let piece = unsent.min(uplink.piece_bytes());
                uplink.spend(piece, now);
                (unsent, queued) = (unsent - piece, queued + piece);
            }
            if ms % 50 == 0 {
                stamps.push((uplink.mark(now), ms + queued / bytes_per_ms));
            }
            if ms == until_ms {
                (is_stalled, until_ms) = (!is_stalled, ms + turn_ms());
            }
            if !is_stalled && ms % WATCH_GAP.as_millis() as u64 == 0 {
                stalls.run(now);
            }
            let read = stamps.extract_if(.., |it| it.1 <= ms && !is_stalled);
            for (mark, _) in read.filter(|_| !stalls.run(now)) {
                uplink.handle_reading(Reading { mark, queue: now - mark.at, is_lossy: false }, now);
            }
            paces.extend((ms > 30_000).then(|| uplink.bytes_per_s() / 125_000));
        }
        paces.sort_unstable();
        paces
    }

    /// A round leaves in one burst and takes the slower link 500 ms. No bytes lie between the stamps behind it.
    #[test]
    fn a_queue_that_lets_its_stamps_out_together_lowers_the_pace() {
        let paces = paces_mbit_s(750_000, [1_000, 12], || 60_000);
        let median = paces[paces.len() / 2];
        assert!((9..=15).contains(&median), "{median} Mbit/s");
    }

    #[test]
    fn a_witness_that_stalls_hides_no_queue() {
        for seed in 0..12 {
            let mut chance = Xoshiro256PlusPlus::seed_from_u64(seed);
            let paces = paces_mbit_s(750_000, [1_000, 12], || chance.random_range(30..300));
            let median = paces[paces.len() / 2];
            assert!((9..=15).contains(&median), "{median} Mbit/s with seed {seed}");
        }
    }

    /// `journal/bugs/a-stalling-witness-slowed-its-relay.md`
    #[test]
    fn the_pace_follows_the_link_and_not_the_stalls_of_the_witness() {
        for seed in 0..12 {
            let mut chance = Xoshiro256PlusPlus::seed_from_u64(seed);
            let paces = paces_mbit_s(18_750_000, [500; 2], || chance.random_range(30..300));
            let (least, median) = (paces[0], paces[paces.len() / 2]);
            assert!(least >= 400 && median <= 700, "{least} and {median} Mbit/s with seed {seed}");
        }
    }
}
