//! Acknowledgements wait for the link's next message, and ride in its packet.
//!
//! A witness sends each peer something about once a hop. With QUIC's usual delay of 25 ms, every
//! message also costs a packet, a timer and two wake-ups for its acknowledgement.
//!
//! `quinn` asks a peer for no longer a delay than the round trip, unless the peer has announced that
//! it cannot answer sooner. It has no setting for that announcement, so [`Patient`] makes it.

use super::quic::FIRST_ROUND_TRIP;
use bytes::Buf;
use quinn_proto::{
    AckFrequencyConfig, ConnectError, ConnectionId, RttEstimator, Side, VarInt,
    coding::Codec,
    crypto::{ClientConfig, Keys, ServerConfig, Session, UnsupportedVersion},
    transport_parameters::TransportParameters,
};
use std::{sync::Arc, time::Duration};

/// A hop of 100 ms, a sync, and some slack. A packet that parity cannot restore may be resent so much later.
const HOLD: Duration = Duration::from_millis(150);
/// After a full packet the sender has more, and may be waiting for room in its window.
pub const HOLD_IN_MID_MESSAGE: Duration = Duration::from_millis(25);
/// More packets than this are acknowledged at once.
const HELD_PACKETS_MAX: u32 = 10;

/// The transport parameters `max_ack_delay` (RFC 9000) and `min_ack_delay` (draft-ietf-quic-ack-frequency).
const ANNOUNCED: [(u32, u32); 2] =
    [(0x0b, HOLD.as_millis() as u32), (0xff04_de1b, HOLD.as_micros() as u32)];

pub fn frequency() -> AckFrequencyConfig {
    let mut config = AckFrequencyConfig::default();
    // Reporting gaps at once made votes late on a full link: journal/cost-of-a-peer.md.
    config.ack_eliciting_threshold(HELD_PACKETS_MAX.into()).reordering_threshold(0u32.into());
    config
}

/// Round trips without the time for which their acknowledgements were held. QUIC computes those, but
/// shows only their moving average, in which the newest has an eighth of the weight (RFC 9002, 5.3).
#[derive(Clone, Default)]
pub struct Samples {
    average: Option<Duration>,
    has_new: bool,
}

impl Samples {
    /// QUIC takes a sample after this.
    pub fn handle_ack_end(&mut self) {
        self.has_new = true;
    }

    /// The last acknowledgement's sample, once.
    pub fn poll(&mut self, estimator: &RttEstimator) -> Option<Duration> {
        let average = estimator.get();
        if !std::mem::take(&mut self.has_new)
            || average == FIRST_ROUND_TRIP && self.average.is_none()
        {
            return None;
        }
        let before = self.average.replace(average).unwrap_or(average);
        Some((8 * average).saturating_sub(7 * before).max(estimator.min()))
    }
}

/// A handshake that announces how long acknowledgements are held.
pub struct Patient<C>(pub Arc<C>);

impl<C: ClientConfig> ClientConfig for Patient<C> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        self.0.clone().start_session(version, name, &with_hold(parameters, Side::Server))
    }
}

impl<C: ServerConfig> ServerConfig for Patient<C> {
    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.0.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.0.retry_tag(version, id, packet)
    }

    fn start_session(
        self: Arc<Self>,
        version: u32,
        parameters: &TransportParameters,
    ) -> Box<dyn Session> {
        self.0.clone().start_session(version, &with_hold(parameters, Side::Client))
    }
}

/// Each parameter is `id || length || value`, and all three are variable-length integers here.
fn with_hold(own: &TransportParameters, reader: Side) -> TransportParameters {
    let (mut old, mut new) = (Vec::new(), Vec::new());
    own.write(&mut old);
    let mut rest = &old[..];
    while !rest.is_empty() {
        let start = rest;
        let [id, length] = [(); 2].map(|()| VarInt::decode(&mut rest).expect("QUIC wrote it"));
        rest.advance(length.into_inner() as usize);
        if ANNOUNCED.iter().all(|&(announced, _)| id != announced.into()) {
            new.extend(&start[..start.len() - rest.len()]);
        }
    }
    for (id, number) in ANNOUNCED {
        let mut value = Vec::new();
        VarInt::from(number).encode(&mut value);
        [id, value.len() as u32].into_iter().for_each(|it| VarInt::from(it).encode(&mut new));
        new.extend(value);
    }
    TransportParameters::read(reader, &mut &new[..]).expect("both delays are within QUIC's bounds")
}
