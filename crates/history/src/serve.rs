//! What peers ask and are told. One answer costs the reading of a few MB or of one record, and no signature check.

use crate::pieces::{self, Outline, PIECE_BYTES};
use crate::segment::{self, Draft, FRAME_HEAD_BYTES};
use crate::{Shared, read::Frames, read::NoFrame, read::Turn, states};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{Hash, Inputs, Tick, WitnessId, decode, decode_first, encode};
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// A tick at peak fits in one answer. A larger record comes in pieces of this size.
pub(crate) const ANSWER_BYTES_MAX: usize = 3 << 20;
pub(crate) const ANSWER_TICKS_MAX: u64 = 256;
/// An answer this short goes on into the next file, since each costs the asker a round trip.
const SHORT_BYTES: usize = 64 << 10;
const READS_MAX: usize = 32;
const WAIT_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Request {
    pub from: Tick,
    pub count: u16,
    /// Which piece of the record of `from`, if that is too large for one answer.
    pub piece: u16,
    /// Hold the answer if `from` is about to be certified.
    pub wait: bool,
}

/// What is wanted of the ticks. It follows the [`Request`], and one without it asks for whole records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub(crate) enum Form {
    Record,
    /// Each tick's certificate and [`Outline`].
    Outline,
    OutlineAndOutcomes,
    /// One packed piece of the inputs of `from`, but not the last. It is given only if it has this hash, so
    /// that rot gets no honest peer blamed.
    Piece(Hash),
    /// That of `from`.
    Certificate,
    /// Not of ticks, but of the archived state of `from`.
    State(states::Question),
    /// Of inputs that are not certified yet: every `count`th packed piece from `piece` on, but not the last.
    Stripe,
    /// A piece of the [rescued](crate::rescued) inputs of `from`.
    Rescued,
}

/// The inputs that followers last asked for before their certificate.
pub(crate) type Upcoming = Mutex<Option<Encoded>>;

#[derive(Clone)]
pub(crate) struct Encoded {
    inputs: Weak<Inputs>,
    encoded: Bytes,
    outline: Bytes,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Answer {
    pub newest: Tick,
    /// If over 1, `records` holds one of so many pieces of one record.
    pub pieces: u16,
    /// Of `from` and the ticks after it. There may be fewer than were asked for, or none.
    pub records: Vec<Bytes>,
}

/// The tick up to which a peer says that it holds all history. The caller sets a time limit.
pub async fn whole_through(peers: &Peers, peer: WitnessId) -> Option<Tick> {
    let request = Request { from: Tick(0), count: 0, piece: 0, wait: false };
    let answer = peers.ask(peer, Topic::History, encode(&request).into()).await?;
    decode(decode::<Answer>(&answer).ok()?.records.first()?).ok()
}

/// Whether a peer says that it lacks this tick. One that is not ready says nothing. The caller sets a
/// time limit.
pub async fn lacks(peers: &Peers, peer: WitnessId, tick: Tick) -> Option<bool> {
    Some(first_held(peers, peer, tick).await? != Some(tick))
}

/// The first tick from this one on that a peer says it holds, if any. The caller sets a time limit.
pub(crate) async fn first_held(peers: &Peers, peer: WitnessId, from: Tick) -> Option<Option<Tick>> {
    let request = Request { from, count: 0, piece: 0, wait: false };
    let answer = peers.ask(peer, Topic::History, encode(&request).into()).await?;
    decode::<Answer>(&answer).ok()?.records.first().map(|tick| decode(tick)).transpose().ok()
}

pub(crate) fn read_request(mut bytes: &[u8]) -> Option<(Request, Form)> {
    let request = decode_first(&mut bytes).ok()?;
    Some((request, if bytes.is_empty() { Form::Record } else { decode(bytes).ok()? }))
}

impl Shared {
    pub(crate) async fn answer(&self, bytes: &[u8]) -> (Bytes, usize) {
        let (mut answer, mut read_bytes) = (Answer::default(), 0);
        if let Some((request, form)) = read_request(bytes) {
            let mut newest = self.newest.subscribe();
            if request.wait && request.from <= newest.borrow().saturating_add(2) {
                let arrived = async { newest.wait_for(|&it| it >= request.from).await };
                self.tasks.timeout(WAIT_MAX, arrived).await;
            }
            if (request.from, request.count) == (Tick(0), 0) {
                answer.records = vec![encode(&self.whole_through().await).into()];
            } else if request.count == 0 {
                if request.from <= *newest.borrow() || self.log.lock().reach.may_hide(request.from)
                {
                    (answer, read_bytes) = self.first_held(request.from).await;
                }
            } else if request.from <= *newest.borrow()
                || (request.from, form) == (Tick::MAX, Form::State(states::Question::Head))
            {
                (answer, read_bytes) = self.read_for(request, form).await;
            }
        }
        answer.newest = *self.newest.borrow();
        (encode(&answer).into(), read_bytes)
    }

    /// Reads only while the listings say too little. Peers give up a record that all say they lack, so
    /// a tick that cannot be read counts as held.
    async fn first_held(&self, from: Tick) -> (Answer, usize) {
        let listed = |from| {
            let logged = self.log.lock().places.range(from..).next().map(|(tick, _)| *tick);
            logged.into_iter().chain(self.inventory.lock().first_held_from(from)).min()
        };
        let is_sure =
            Some(self.inventory.lock()).is_some_and(|it| it.listed && it.damaged.is_empty());
        let is_readable = Some(self.log.lock())
            .is_some_and(|log| !log.reach.may_hide(from) && !log.unread.contains_key(&from));
        let is_listed = is_sure && is_readable && listed(from) == Some(from);
        let (first, read_bytes) = if is_listed || self.is_in_fragments(from).await != Some(false) {
            (Some(from), 0)
        } else if is_sure && is_readable {
            (listed(from), 0)
        } else {
            match self.read_in(&mut Turn::take(&self.serving).await, from, 1, 0).await {
                Ok(read) => (Some(from), read.frames[0].bytes.len() + read.extra_bytes),
                Err(NoFrame::Unreadable) => (Some(from), 0),
                Err(NoFrame::Absent) => (listed(from.saturating_add(1)), 0),
            }
        };
        let records = Vec::from_iter(first.map(|tick| encode(&tick).into()));
        (Answer { records, ..Answer::default() }, read_bytes)
    }

    /// The records, and how many bytes were read.
    async fn read_across_files<'a>(
        &'a self,
        turn: &mut Turn<'a>,
        from: Tick,
        count: u64,
    ) -> (Vec<Bytes>, usize) {
        let end = from.saturating_add(count).min(self.newest.borrow().saturating_add(1));
        let (mut records, mut byte_count, mut extra_count) = (Vec::new(), 0, 0);
        for _ in 0..READS_MAX {
            let next = from + records.len() as u64;
            if next >= end || byte_count >= SHORT_BYTES {
                break;
            }
            let read = self.read_in(turn, next, end - next, ANSWER_BYTES_MAX - byte_count).await;
            let Ok(Frames { frames, extra_bytes, .. }) = read else { break };
            extra_count += extra_bytes;
            byte_count += frames.iter().map(|frame| frame.bytes.len()).sum::<usize>();
            // A record that is too large must come alone.
            if next > from && byte_count > ANSWER_BYTES_MAX {
                break;
            }
            records.extend(frames.iter().map(|frame| frame.record_bytes()));
        }
        (records, byte_count + extra_count)
    }

    async fn read_for(&self, request: Request, form: Form) -> (Answer, usize) {
        let turn = &mut Turn::take(&self.serving).await;
        let inputs_at = Draft::head_bytes(&self.config.founding, request.from) - FRAME_HEAD_BYTES;
        let number = usize::from(request.piece);
        let (offset, length, hash) = match form {
            Form::Certificate => (0, inputs_at, None),
            Form::Piece(hash) => (inputs_at + number * PIECE_BYTES, PIECE_BYTES, Some(hash)),
            Form::State(question) => {
                turn.move_to(&self.serving_archived).await;
                return self.answer_on_state(request.from, question).await;
            }
            Form::Rescued => {
                turn.move_to(&self.serving_archived).await;
                return self.answer_on_rescued(request).await;
            }
            _ => return self.read_records(turn, request, form).await,
        };
        let fits = move |bytes: &[u8]| hash.is_none_or(|hash| pieces::hash(number, bytes) == hash);
        let (read, read_bytes) = self.read_within(turn, request.from, offset, length, fits).await;
        let read = match read {
            Some(piece) if hash.is_some() => {
                Some(self.tasks.compute(move || pieces::pack(&piece)).await)
            }
            read => read,
        };
        (Answer { newest: Tick(0), pieces: 1, records: Vec::from_iter(read) }, read_bytes)
    }

    async fn read_records<'a>(
        &'a self,
        turn: &mut Turn<'a>,
        request: Request,
        form: Form,
    ) -> (Answer, usize) {
        let cached = self.large_records.lock().get(request.from);
        let (mut records, read_bytes) = match cached {
            // An outline is made by hashing all of the record.
            Some(record) => {
                (vec![record.clone()], record.len() * usize::from(form != Form::Record))
            }
            None => {
                let count = u64::from(request.count).min(ANSWER_TICKS_MAX);
                self.read_across_files(turn, request.from, count).await
            }
        };
        let first = records.first().cloned().unwrap_or_default();
        if form != Form::Record {
            let outline = move || records.iter().map_while(|it| outline_of(it, form)).collect();
            records = self.tasks.compute(outline).await;
        }
        let answer = match &records[..] {
            [record] if record.len() > ANSWER_BYTES_MAX => {
                self.large_records.lock().insert(request.from, first.clone(), first.len());
                let mut pieces = record.chunks(ANSWER_BYTES_MAX);
                let count = pieces.len() as u16;
                let piece = pieces.nth(request.piece.into()).map(|it| record.slice_ref(it));
                Answer { newest: Tick(0), pieces: count, records: Vec::from_iter(piece) }
            }
            _ => Answer { newest: Tick(0), pieces: 1, records },
        };
        (answer, read_bytes)
    }

    pub(crate) async fn answer_ahead(
        &self,
        bytes: &[u8],
        inputs: Option<Arc<Inputs>>,
    ) -> Option<Bytes> {
        let (request, form): (Request, Form) = decode(bytes).ok()?;
        let Some(inputs) = inputs else {
            let is_piece = matches!(form, Form::Piece(_)) && request.count > 0;
            return if is_piece { Some(self.answer(bytes).await.0) } else { None };
        };
        let (_turn, upcoming) = (self.serving.acquire().await, self.upcoming.clone());
        let make = move || {
            let mut upcoming = upcoming.lock();
            if upcoming.as_ref().is_none_or(|it| it.inputs.as_ptr() != Arc::as_ptr(&inputs)) {
                let encoded = Bytes::from(encode(&*inputs));
                let outline = encode(&Outline::of(&encoded)).into();
                *upcoming = Some(Encoded { inputs: Arc::downgrade(&inputs), encoded, outline });
            }
            let Encoded { encoded, outline, .. } = upcoming.clone()?;
            drop(upcoming);
            match form {
                Form::Outline => Some(vec![outline]),
                Form::Stripe => {
                    let mut all = encoded.chunks(PIECE_BYTES);
                    all.next_back();
                    let stripe =
                        all.skip(request.piece.into()).step_by(request.count.max(1).into());
                    Some(stripe.take(ANSWER_BYTES_MAX / PIECE_BYTES).map(pieces::pack).collect())
                }
                Form::Piece(hash) => {
                    let piece = encoded.chunks(PIECE_BYTES).nth(request.piece.into())?;
                    (pieces::hash(request.piece.into(), piece) == hash)
                        .then(|| vec![pieces::pack(piece)])
                }
                _ => None,
            }
        };
        let records = self.tasks.compute(make).await?;
        Some(encode(&Answer { newest: *self.newest.borrow(), pieces: 1, records }).into())
    }
}

fn outline_of(record: &[u8], form: Form) -> Option<Bytes> {
    let [certificate, inputs, outcomes] = segment::split_record(record)?;
    let outcomes = if form == Form::OutlineAndOutcomes { outcomes } else { &[] };
    Some([certificate, &encode(&Outline::of(inputs)), outcomes].concat().into())
}
