//! Where a phantom's messages go: over its own link to the real witness, and in memory to other phantoms.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use hollowmere_network::{Channel, Deliver, Inbox, Outbox, To};
use hollowmere_ordering::{lanes::Claim, message::Message};
use hollowmere_protocol::{WitnessId, decode};
use parking_lot::Mutex;

use super::{Cast, REAL, report::Tally};
use crate::run::unix_ms;

/// No batch is this short, and a request for a lane's dictionary is.
const KEYS_REQUEST_BYTES_MAX: usize = 64;

/// A phantom's place at the switch.
pub struct Ends {
    pub link: Arc<dyn Outbox>,
    /// Adds the distance.
    pub arrivals: Arc<dyn Deliver>,
    /// A deaf phantom's batches in flight. By these claims a peer finds out that it has lost one.
    pub own_claims: Mutex<Vec<Claim>>,
}

pub struct Switch {
    pub cast: Cast,
    /// The first term is lost if the witnesses meet long before the first tick, or long after it. No later leader would be
    /// the phantom that is made to lead, so nothing passes until all have loaded their state and the world is founded.
    pub opens_at_ms: u64,
    pub ends: BTreeMap<WitnessId, Ends>,
}

impl Switch {
    /// What is for all reaches no deaf phantom.
    pub fn send(&self, from: WitnessId, to: To, channel: Channel, message: Bytes) {
        if unix_ms() < self.opens_at_ms {
            return;
        }
        let Cast { leader, model, .. } = self.cast;
        let seats = match to {
            To::All if leader == REAL => &[REAL, model][..],
            To::All => &[REAL, model, leader],
            To::One(seat) => &[seat],
        };
        for &seat in seats.iter().filter(|&&seat| seat != from) {
            match self.ends.get(&seat) {
                Some(ends) => ends.arrivals.deliver(from, channel, message.clone()),
                None => self.ends[&from].link.send(To::One(REAL), channel, message.clone()),
            }
        }
    }
}

/// The outbox of the leader, or of a deaf phantom. The model speaks for the latter, but for its lane.
pub struct Mouth(pub WitnessId, pub Arc<Switch>);

impl Outbox for Mouth {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        let Self(seat, switch) = self;
        if channel == Channel::Batches || !switch.cast.is_deaf(*seat) {
            switch.send(*seat, to, channel, message);
        } else if channel == Channel::Cuts
            && let Ok(Message::Holds(lanes, _)) = decode(&message)
        {
            let own = lanes.into_iter().find(|(lane, _)| lane == seat);
            *switch.ends[seat].own_claims.lock() = own.unwrap_or_default().1;
        }
    }
}

/// Whether the message asks its receiver for batches, cuts or a dictionary.
pub fn is_request(channel: Channel, message: &[u8]) -> bool {
    match channel {
        Channel::Cuts => matches!(decode(message), Ok(Message::Want(_))),
        Channel::Batches => message.len() <= KEYS_REQUEST_BYTES_MAX,
        _ => false,
    }
}

/// The ear of the leader, or of a deaf phantom, which hears only requests.
///
/// The real witness may ask for cuts and batches that this phantom does not hold. The model then gets the request as
/// the phantom's own, so that each phantom has its own budget, and the answer goes back the same way.
pub struct Ear {
    pub seat: WitnessId,
    pub is_deaf: bool,
    pub inbox: Inbox,
    pub model: Inbox,
    pub tally: Arc<Mutex<Tally>>,
}

impl Deliver for Ear {
    fn deliver(&self, from: WitnessId, channel: Channel, message: Bytes) {
        let is_request = is_request(channel, &message);
        let is_beyond_it = match channel {
            Channel::Repair => self.is_deaf,
            Channel::Cuts => self.is_deaf && is_request,
            _ => false,
        };
        if from == REAL && channel == Channel::Asks {
            self.tally.lock().requests += 1;
            self.inbox.deliver(from, channel, message);
        } else if from == REAL && is_beyond_it {
            self.tally.lock().requests += 1;
            self.model.deliver(self.seat, channel, message);
        } else if is_request || !self.is_deaf && channel != Channel::Asks {
            self.inbox.deliver(from, channel, message);
        }
    }
}

/// The inboxes of the deaf, who learn of each proposal and each quorum when the model does.
#[derive(Clone)]
pub struct Deaf(pub Vec<Inbox>);

impl Deaf {
    pub fn tell(&self, from: WitnessId, channel: Channel, message: &Bytes) {
        self.0.iter().for_each(|inbox| inbox.deliver(from, channel, message.clone()));
    }

    pub fn tell_if_proposal(&self, from: WitnessId, channel: Channel, message: &Bytes) {
        if channel == Channel::Cuts && matches!(decode(message), Ok(Message::Proposal(_))) {
            self.tell(from, channel, message);
        }
    }
}

pub struct ModelsEar {
    pub inbox: Inbox,
    pub deaf: Deaf,
}

impl Deliver for ModelsEar {
    fn deliver(&self, from: WitnessId, channel: Channel, message: Bytes) {
        self.deaf.tell_if_proposal(from, channel, &message);
        self.inbox.deliver(from, channel, message);
    }
}
