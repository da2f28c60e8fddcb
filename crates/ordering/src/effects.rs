//! What the orderer asks its driver to do.
//!
//! The driver carries effects out in order. So an entry is in the log before the engine gets the
//! answer that vouches for it, and the engine syncs that same log before its vote leaves.

use crate::{
    cuts::{Agenda, Cut},
    engine::{Motion, Question, View},
    lanes::{Arrival, Batch},
    message::Message,
};
use bytes::Bytes;
use hollowmere_host::wal::Segment;
use hollowmere_network::{Channel, To};
use hollowmere_protocol::{Tick, encode};
use std::{collections::VecDeque, sync::Arc};

/// Of the write-ahead log. Each witness draws a size of up to twice this.
pub const SEGMENT_BYTES_MIN: usize = 8 << 20;

pub enum Effect {
    Send(To, Channel, Bytes),
    /// Check the batch's signatures, and tell the orderer the verdict.
    Check(Arrival),
    Append(Entry),
    /// The orderer needs nothing from the log's segments before this one.
    KeepLogFrom(Segment),
    /// Give the engine this proposal.
    Propose(View, Motion),
    /// Have the engine vote to nullify this view.
    GiveUp(View),
    /// Send this witness's newest votes again, if they are in later views.
    RepeatVotesAfter(View),
    /// Answer the engine. `true` makes it vote for the cut.
    Answer(Question, bool),
    /// A new cut is final. If it moved this witness's lane, `own_nonce` is the nonce of the lane's
    /// new head, or some other number if this process did not seal that batch.
    FinalCut {
        view: View,
        closed: Tick,
        own_nonce: Option<u64>,
    },
    Agenda(Agenda),
}

/// What the orderer keeps in the write-ahead log.
#[derive(Clone)]
pub enum Entry {
    Batch(Arc<Batch>),
    Cut(Arc<Cut>),
    /// A finalization, in the engine's encoding.
    Final(Bytes),
}

/// The effects that the driver has yet to take. It takes them all after each poll.
#[derive(Default)]
pub struct Effects {
    queue: VecDeque<Effect>,
    /// The segment that the log was writing when the driver last said.
    pub segment: Segment,
}

impl Effects {
    pub fn push(&mut self, effect: Effect) {
        self.queue.push_back(effect);
    }

    pub fn pop(&mut self) -> Option<Effect> {
        self.queue.pop_front()
    }

    pub fn send(&mut self, to: To, message: &Message) {
        self.push(Effect::Send(to, Channel::Cuts, encode(message).into()));
    }

    pub fn send_batch(&mut self, to: To, batch: &Batch) {
        self.push(Effect::Send(to, Channel::Batches, batch.bytes.clone()));
    }

    /// Returns the oldest segment that the entry may end up in.
    pub fn append(&mut self, entry: Entry) -> Segment {
        self.push(Effect::Append(entry));
        self.segment
    }
}
