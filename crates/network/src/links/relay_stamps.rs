//! [Stamps](super::stamps) from a relay to its witness, which time the queue of the relay's own uplink.
//!
//! Each is a request without a body, and its answer is the low bits of the witness's clock in ms. The witness's word
//! is enough, since it could as well starve its relay outright.

use super::{
    followers::{Link, Request},
    stamps::{Note, Stamper, Stamps},
};
use crate::{MARK_EVERY, Uplink, moment};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesOrdered};
use hollowmere_host::time::Instant;
use std::time::Duration;
use tokio::time::{sleep, timeout};

pub const TOPIC: &str = "relaystamp";
/// A pause of the players lasts until the stamp that follows it has left.
const TURN: Duration = Duration::from_millis(4);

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
    let mut sent_bytes = link.sent_bytes();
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
            for (mark, _) in stamps.extract_if(.., |it| it.1 <= ms && !is_stalled) {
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

    /// Known issue: see `journal/bugs/a-stalling-witness-slowed-its-relay.md`.
    #[test]
    #[should_panic(expected = "the stalls lower the pace")]
    fn the_pace_follows_the_link_and_not_the_stalls_of_the_witness() {
        for seed in 0..12 {
            let mut chance = Xoshiro256PlusPlus::seed_from_u64(seed);
            let paces = paces_mbit_s(18_750_000, [500; 2], || chance.random_range(30..300));
            assert!(paces[0] >= 400, "the stalls lower the pace to {} Mbit/s", paces[0]);
        }
    }
}
