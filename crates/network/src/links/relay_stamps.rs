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
            uplink.handle_reading(reading, now()); crate::probe::max("pace", uplink.bytes_per_s() / 125_000); crate::probe::max("queue", reading.queue.as_millis() as u64);
        }
    }
}
