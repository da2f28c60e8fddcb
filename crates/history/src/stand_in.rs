//! Lets one node answer a peer's request for history in another's name, as a relay's follower does for its witness.
//!
//! A certified tick is the same everywhere, so the stand-in's records will do. Which ticks are held, which is the
//! newest, and what an archive has of states and fragments differ from node to node, and only the other can say them.

use crate::serve::{Answer, Form, read_request};
use bytes::Bytes;
use hollowmere_protocol::{Tick, decode, encode};

/// What to ask the stand-in, unless the request is not for ticks up to `newest`. It is not to wait for them.
pub fn request(request: &[u8], newest: Tick) -> Option<Bytes> {
    let (mut request, form) = read_request(request)?;
    request.wait = false;
    let is_for_ticks = request.count > 0 && !matches!(form, Form::State(_));
    (is_for_ticks && request.from <= newest).then(|| encode(&(request, form)).into())
}

/// The stand-in's answer as a node with the tick `newest` would give it. `None` if it has no record.
pub fn answer(answer: &[u8], newest: Tick) -> Option<Bytes> {
    let answer: Answer = decode(answer).ok()?;
    let has_record = answer.records.first().is_some_and(|record| !record.is_empty());
    has_record.then(|| encode(&Answer { newest: newest.max(answer.newest), ..answer }).into())
}
