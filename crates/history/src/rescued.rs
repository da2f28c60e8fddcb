//! Giving and fetching the inputs that a witness [kept](crate::History::keep_inputs) of a destroyed tick.
//!
//! They have no certificate, and only executing them can show that they are true.

use crate::segment::RECORD_BYTES_MAX;
use crate::serve::{ANSWER_BYTES_MAX, Answer, Form, Request};
use crate::{ARCHIVE_TIME_MAX, Shared, archive::inputs_name};
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{Inputs, Tick, WitnessId, decode, encode};

impl Shared {
    /// The answer, and what it cost. An absent file counts as a full answer, since a bucket charges for the request.
    pub(crate) async fn answer_on_rescued(&self, request: Request) -> (Answer, usize) {
        let archive = self.config.archive.clone();
        let name = inputs_name(&self.config.founding.id(), request.from);
        let start = u64::from(request.piece) * ANSWER_BYTES_MAX as u64;
        let range = start..start + ANSWER_BYTES_MAX as u64;
        let read = self.in_turn(async move { archive.get_file_range(&name, range).await });
        let read = self.tasks.timeout(ARCHIVE_TIME_MAX, read).await.flatten().and_then(Result::ok);
        let cost =
            read.as_ref().filter(|it| !it.is_empty()).map_or(ANSWER_BYTES_MAX, |it| it.len());
        (Answer { newest: Tick(0), pieces: 1, records: Vec::from_iter(read) }, cost)
    }
}

/// What this peer gives as the rescued inputs of a tick. The caller sets a time limit.
pub async fn rescued_inputs_of(peers: &Peers, peer: WitnessId, tick: Tick) -> Option<Inputs> {
    let mut bytes = Vec::new();
    for piece in 0..=(RECORD_BYTES_MAX / ANSWER_BYTES_MAX) as u16 {
        let request = (Request { from: tick, count: 1, piece, wait: false }, Form::Rescued);
        let answer = peers.ask(peer, Topic::History, encode(&request).into()).await?;
        let piece = decode::<Answer>(&answer).ok()?.records.pop()?;
        bytes.extend_from_slice(&piece);
        if piece.len() != ANSWER_BYTES_MAX {
            break;
        }
    }
    decode(&bytes).ok()
}
