//! [Stamps](super::stamps) from a relay to its witness, which time the queue of the relay's own uplink.
//!
//! Each is a request without a body, and its answer is the low bits of the witness's clock in ms. The witness's word
//! is enough, since it could as well starve its relay outright.
//!
//! But a witness that stalls reads its stamps late, and no other witness is there to outvote it. A queue lets stamps out
//! one by one, between the players' bytes, whereas a stall ends for all at once. So late stamps that came together tell nothing.

use super::{
    followers::{Link, Request},
    stamps::{Note, Stamper, Stamps},
};
use crate::{MARK_EVERY, Reading, Uplink, moment};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesOrdered};
use hollowmere_host::time::Instant;
use std::time::Duration;
use tokio::time::{sleep, timeout};

pub const TOPIC: &str = "relaystamp";
/// A pause of the players lasts until the stamp that follows it has left.
const TURN: Duration = Duration::from_millis(4);
/// Stamps leave ten times as far apart.
const TOGETHER: Duration = Duration::from_millis(5);

/// Holds each late reading until the next has had time to show whether both came together.
#[derive(Default)]
struct Sieve {
    last_arrival: Option<Instant>,
    held: Option<(Reading, Instant)>,
}

impl Sieve {
    /// Returns the readings that count, in their order.
    fn handle_reading(
        &mut self,
        reading: Reading,
        now: Instant,
    ) -> impl Iterator<Item = Reading> + use<> {
        let arrival = reading.mark.at + reading.queue;
        let is_bunched =
            self.last_arrival.replace(arrival).is_some_and(|it| arrival <= it + TOGETHER);
        let before = self.held.take().filter(|_| !is_bunched).map(|(held, _)| held);
        // No stall loses packets.
        let is_doubtful = reading.queue > TOGETHER && !reading.is_lossy;
        self.held = (is_doubtful && !is_bunched).then_some((reading, now));
        before.into_iter().chain((!is_doubtful).then_some(reading))
    }

    fn poll(&mut self, now: Instant) -> Option<Reading> {
        self.held.take_if(|(_, since)| now > *since + TOGETHER).map(|(held, _)| held)
    }
}

fn now() -> Instant {
    moment(tokio::time::Instant::now().into_std())
}

pub async fn answer(request: Request) -> Option<()> {
    request.answer(Bytes::copy_from_slice(&(now().as_ms() as u32).to_le_bytes())).await
}

/// Gives the uplink its readings, until the link closes.
pub async fn measure(link: &Link, uplink: &Uplink) {
    let (mut stamps, mut stamper) = (Stamps::default(), Stamper::default());
    let (mut answers, mut stamped_at) = (FuturesOrdered::new(), Instant::default());
    let (mut sent_bytes, mut sieve) = (link.sent_bytes(), Sieve::default());
    let ask = |number: u16| async move {
        let clock = link.ask_witness(TOPIC, Bytes::new(), true).await?;
        Some(Note::of_arrival(number, u32::from_le_bytes(clock[..].try_into().ok()?)))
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
        } else if let Ok(Some(Some(note))) = timeout(turn, answers.next()).await {
            stamps.handle_note(&mut stamper, note, link.counts(), now());
        }
        while let Some(reading) = stamps.poll(1, now()) {
            sieve.handle_reading(reading, now()).for_each(|it| uplink.handle_reading(it, now()));
        }
        sieve.poll(now()).into_iter().for_each(|it| uplink.handle_reading(it, now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

    /// For 40 s, a relay sends what a link of 500 Mbit/s carries in 300 ms of each tick. From the 10th on, its witness
    /// stalls and runs in turn, for up to 300 ms each. Returns the least and the median pace of the last 20 s, in Mbit/s.
    fn paces_mbit_s(seed: u64) -> (u64, u64) {
        const BYTES_PER_MS: u64 = 62_500;
        let (uplink, mut sieve, mut paces) = (Uplink::measured(), Sieve::default(), Vec::new());
        uplink.declare(1_000);
        let (mut unsent, mut queued, mut stamps) = (0, 0u64, Vec::new());
        let mut chance = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut is_stalled, mut until_ms) = (false, 20_000);
        for ms in 10_000..50_000 {
            let now = Instant::from_ms(ms);
            unsent = if ms % 600 == 0 { 300 * BYTES_PER_MS } else { unsent };
            queued = queued.saturating_sub(BYTES_PER_MS);
            while unsent > 0 && uplink.debt(now).is_zero() {
                let piece = unsent.min(uplink.piece_bytes());
                uplink.spend(piece, now);
                (unsent, queued) = (unsent - piece, queued + piece);
            }
            if ms % 50 == 0 {
                stamps.push((uplink.mark(now), ms + queued / BYTES_PER_MS));
            }
            if ms == until_ms {
                (is_stalled, until_ms) = (!is_stalled, ms + chance.random_range(30..300));
            }
            for (mark, _) in stamps.extract_if(.., |it| it.1 <= ms && !is_stalled) {
                let reading = Reading { mark, queue: now - mark.at, is_lossy: false };
                sieve.handle_reading(reading, now).for_each(|it| uplink.handle_reading(it, now));
            }
            sieve.poll(now).into_iter().for_each(|it| uplink.handle_reading(it, now));
            paces.extend((ms > 30_000).then(|| uplink.bytes_per_s() / 125_000));
        }
        paces.sort_unstable();
        (paces[0], paces[paces.len() / 2])
    }

    /// `journal/bugs/a-stalling-witness-slowed-its-relay.md`
    #[test]
    fn the_pace_follows_the_link_and_not_the_stalls_of_the_witness() {
        for (least, median) in (0..12).map(paces_mbit_s) {
            assert!(least >= 400 && median <= 700, "{least} and {median} Mbit/s");
        }
    }
}
