//! QUIC's settings.

use super::{
    streams::{Class, STRANGER_BYTES_MAX, STREAM_WINDOW_BYTES, WINDOW_BYTES},
    tls,
    window::Windows,
};
use aws_lc_rs::hmac;
use hollowmere_protocol::{
    Hash,
    keys::{Namespace, SecretKey},
};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Endpoint, EndpointConfig, RandomConnectionIdGenerator,
    ServerConfig, TimeSource, TransportConfig,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

/// QUIC's least size, which every path must carry. Larger ones would save 1% of the bytes.
pub const DATAGRAM_BYTES: usize = 1200;
pub const CONNECTION_ID_BYTES: usize = 8;
/// A link that is silent for so long is dropped, and the peer is dialled anew.
pub const SILENCE_MAX: Duration = Duration::from_secs(5);
pub const KEEP_ALIVE: Duration = Duration::from_millis(500);

pub fn endpoint(
    key: &SecretKey,
    world: &Hash,
    versions: &[&str],
    seed: [u8; 32],
) -> (Endpoint, ClientConfig) {
    let (client, server) = tls::configs(key, Namespace::new("hollowmere/link", world), versions);
    let transport = Arc::new(transport());
    let client = QuicClientConfig::try_from(client).expect("the cipher is QUIC's first");
    let mut client = ClientConfig::new(Arc::new(client));
    client.transport_config(transport.clone());
    let server = QuicServerConfig::try_from(server).expect("the cipher is QUIC's first");
    let mut server = ServerConfig::with_crypto(Arc::new(server));
    // For a NAT that changes a port. `Links::handle_quic` lets no link move to another host.
    server.transport_config(transport).migration(true);
    server.time_source(Arc::new(Since(Instant::now())));

    // The same secret in every start, so that a restarted witness ends its old links at once.
    let secret = key.sign(&Namespace::new("hollowmere/link-reset", world), &[]);
    let mut config = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &secret.0)));
    config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)));
    config.min_reset_interval(Duration::ZERO);
    // That bit tells QUIC's datagrams from parity.
    config.grease_quic_bit(false);
    config.rng_seed(Some(seed));
    (Endpoint::new(Arc::new(config), Some(Arc::new(server)), false, None), client)
}

/// Cuts a stateless reset to its least length, which nobody answers. A longer one looks like any
/// packet, so one forged address would have two witnesses reset each other 20 times.
pub fn shorten_reset(response: &mut Vec<u8>) {
    const HEAD_BYTES: usize = 5;
    const TOKEN_BYTES: usize = 16;
    let is_reset = response[0] & 0x80 == 0;
    if is_reset {
        response.drain(HEAD_BYTES..response.len() - TOKEN_BYTES);
    }
}

fn transport() -> TransportConfig {
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(10u32.into()).reordering_threshold(0u32.into());
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams((Class::ALL.len() as u32).into())
        .datagram_receive_buffer_size(None)
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        .receive_window((4 * STRANGER_BYTES_MAX as u32).into())
        .send_window(WINDOW_BYTES.into())
        .max_idle_timeout(Some(SILENCE_MAX.try_into().expect("it is a few seconds")))
        .keep_alive_interval(Some(KEEP_ALIVE))
        .initial_rtt(Duration::from_millis(100))
        .mtu_discovery_config(None)
        .ack_frequency_config(Some(acks))
        // A datagram that parity restores comes late, so only time may declare one lost.
        .packet_threshold(u32::MAX)
        .congestion_controller_factory(Arc::new(Windows));
    config
}

/// Times a caller's proof of its address by the monotonic clock.
struct Since(Instant);

impl TimeSource for Since {
    fn now(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.0.elapsed()
    }
}
