//! A follower's link to one of its sources: requests and answers over QUIC.
//!
//! On a long path that loses packets, one TCP connection carries about 160 kB/s. This link has the
//! [congestion window](super::window) of the witnesses' links, and a stream for each request.
//! Either end may dial, so a private witness can serve its sentries and relays without an open port.
//!
//! A request is `topic length (u8) || topic || body length (u32) || body`, and an answer is
//! `length (u32) || body`. A stream is reset in place of an answer that is refused.

use super::{
    loss::Counts,
    tls,
    window::{self, Windows},
};
use crate::Peers;
use bytes::Bytes;
use futures::{
    Stream, StreamExt,
    future::{Either, select},
};
use hollowmere_protocol::{
    Hash,
    keys::{Namespace, PublicKey, SecretKey},
};
use parking_lot::Mutex;
use quinn::{
    ClientConfig, Connection, Endpoint, EndpointConfig, Incoming, RecvStream, SendStream,
    ServerConfig, TokioRuntime, TransportConfig, VarInt,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use rustls::pki_types::CertificateDer;
use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    pin::pin,
    sync::Arc,
    time::Duration,
};

const VERSIONS: &[&str] = &["hollowmere-follower/1"];
/// A link ends after so long without a packet.
pub const SILENCE_MAX: Duration = Duration::from_secs(2);
const KEEP_ALIVE: Duration = Duration::from_millis(500);
/// Asked for each socket, each way. The kernel gives what its settings allow.
const BUFFER_BYTES: usize = 4 << 20;
const ANSWERS_WINDOW_BYTES: u32 = 32 << 20;
const REQUESTS_MAX: u32 = 256;
/// The requests that a relay may have open. A further one waits, whatever its topic.
pub const RELAY_REQUESTS_MAX: u32 = 1_024;
const RELAY_UNREAD_BYTES_MAX: u32 = 4 << 20;
/// The longest answer to a relay.
pub const FEED_BYTES_MAX: usize = 256 << 20;
/// An answer up to this long, such as a certificate, passes the longer ones.
const SHORT_BYTES: usize = 16 << 10;

/// One end of a link. It closes when its last clone is dropped. All calls need a Tokio runtime.
#[derive(Clone)]
pub struct Link(Connection);

/// The link to one node, while there is one.
#[derive(Clone, Default)]
pub struct Slot(Arc<Mutex<Option<Link>>>);

pub struct Listener(Endpoint);

/// A caller that has shown that it receives at its address. Its handshake has cost nothing yet.
pub struct Call(Incoming);

/// One request. Dropping it refuses it, or gives up what is left of its answer.
pub struct Request(SendStream, RecvStream);

impl Link {
    /// The most that a caller can make the answering end hold unread.
    pub const UNREAD_BYTES_MAX: u32 = 256 << 10;

    /// Fails unless the holder of `expected` answers. Each link has its own socket, and so its own buffer.
    pub async fn dial(
        (address, expected): (SocketAddr, PublicKey),
        key: &SecretKey,
        world: &Hash,
    ) -> io::Result<Self> {
        let any: IpAddr = if address.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let endpoint = endpoint(UdpSocket::bind((any, 0))?, None)?;
        let client = QuicClientConfig::try_from(tls_configs(key, world).0);
        let mut client = ClientConfig::new(Arc::new(client.expect("the cipher is QUIC's first")));
        client.transport_config(transport());
        let call =
            endpoint.connect_with(client, address, "hollowmere").map_err(io::Error::other)?;
        let link = Some(Self(call.await?)).filter(|link| link.key() == Some(expected));
        link.ok_or_else(|| io::Error::other("another key answers there"))
    }

    /// The other end's key, which the handshake has proved.
    pub fn key(&self) -> Option<PublicKey> {
        tls::parse(self.0.peer_identity()?.downcast_ref::<Vec<CertificateDer>>()?.first()?)
    }

    pub fn address(&self) -> IpAddr {
        self.0.remote_address().ip()
    }

    /// How many packets have come.
    pub fn heard_count(&self) -> u64 {
        self.0.stats().udp_rx.datagrams
    }

    pub(super) fn sent_bytes(&self) -> u64 {
        self.0.stats().udp_tx.bytes
    }

    pub(super) fn counts(&self) -> Counts {
        let path = self.0.stats().path;
        Counts { sent: path.sent_packets, lost: path.lost_packets }
    }

    pub(super) fn is_open(&self) -> bool {
        self.0.close_reason().is_none()
    }

    pub async fn closed(&self) {
        self.0.closed().await;
    }

    pub fn close(&self) {
        self.0.close(VarInt::default(), &[]);
    }

    /// `None` for any failure, and for an answer longer than any honest one. The caller sets a time limit.
    pub async fn ask(&self, topic: &str, body: Bytes) -> Option<Bytes> {
        self.ask_framed(&mut framed(topic, body)?).await
    }

    /// The same for the very bytes of a request.
    pub async fn ask_framed(&self, request: &mut [Bytes]) -> Option<Bytes> {
        self.exchange(request, Peers::BODY_BYTES_MAX, false).await
    }

    /// As [`Self::ask`], for a relay: its witness's answers may be as long as the largest crowd.
    /// An urgent request passes the others that wait.
    pub async fn ask_witness(&self, topic: &str, body: Bytes, is_urgent: bool) -> Option<Bytes> {
        window::make_firm(self.0.congestion_state());
        self.exchange(&mut framed(topic, body)?, FEED_BYTES_MAX, is_urgent).await
    }

    async fn exchange(
        &self,
        request: &mut [Bytes],
        bytes_max: usize,
        is_urgent: bool,
    ) -> Option<Bytes> {
        self.0.set_receive_window(ANSWERS_WINDOW_BYTES.into());
        let (mut send, mut receive) = self.0.open_bi().await.ok()?;
        send.set_priority(is_urgent.into()).ok()?;
        send.write_all_chunks(request).await.ok()?;
        send.finish().ok()?;
        let length = read_length(&mut receive).await.filter(|&it| it <= bytes_max)?;
        read_body(&mut receive, length).await
    }

    /// The other end's next request. It can make none before the first call of this.
    pub async fn next_request(&self) -> Option<Request> {
        self.next_of(REQUESTS_MAX).await
    }

    /// The same for a relay, which asks for all of its players.
    pub async fn next_request_of_relay(&self) -> Option<Request> {
        window::make_firm(self.0.congestion_state());
        self.0.set_receive_window(RELAY_UNREAD_BYTES_MAX.into());
        self.next_of(RELAY_REQUESTS_MAX).await
    }

    async fn next_of(&self, requests_max: u32) -> Option<Request> {
        self.0.set_max_concurrent_bi_streams(requests_max.into());
        self.0.accept_bi().await.ok().map(|(send, receive)| Request(send, receive))
    }
}

impl Slot {
    pub fn get(&self) -> Option<Link> {
        self.0.lock().clone().filter(Link::is_open)
    }

    /// Closes the link that it replaces.
    pub fn set(&self, link: Option<Link>) {
        if let Some(old) = std::mem::replace(&mut *self.0.lock(), link) {
            old.close();
        }
    }
}

impl Listener {
    pub fn new(socket: UdpSocket, key: &SecretKey, world: &Hash) -> io::Result<Self> {
        let server = QuicServerConfig::try_from(tls_configs(key, world).1);
        let mut server =
            ServerConfig::with_crypto(Arc::new(server.expect("the cipher is QUIC's first")));
        // A caller that could move its link could aim our answers at somebody else.
        server.transport_config(transport()).migration(false);
        server.incoming_buffer_size(8 << 10).incoming_buffer_size_total(4 << 20);
        endpoint(socket, Some(server)).map(Self)
    }

    pub async fn next_call(&self) -> Option<Call> {
        loop {
            let incoming = self.0.accept().await?;
            if incoming.remote_address_validated() {
                return Some(Call(incoming));
            }
            let _ = incoming.retry();
        }
    }
}

impl Call {
    pub fn address(&self) -> IpAddr {
        self.0.remote_address().ip()
    }

    pub async fn accept(self) -> Option<Link> {
        self.0.await.ok().map(Link)
    }
}

impl Request {
    /// The topic, and the length of the body.
    pub async fn head(&mut self) -> Option<(String, usize)> {
        let mut topic_length = [0];
        self.1.read_exact(&mut topic_length).await.ok()?;
        let mut topic = vec![0; topic_length[0].into()];
        self.1.read_exact(&mut topic).await.ok()?;
        let is_word = |topic: &String| topic.bytes().all(|byte| byte.is_ascii_lowercase());
        Some((String::from_utf8(topic).ok().filter(is_word)?, read_length(&mut self.1).await?))
    }

    pub async fn body(&mut self, length: usize) -> Option<Bytes> {
        read_body(&mut self.1, length).await
    }

    /// `None` if the other end stops waiting for an answer first.
    pub async fn unless_given_up<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), pin!(self.0.stopped())).await {
            Either::Left((done, _)) => Some(done),
            Either::Right(_) => None,
        }
    }

    /// Ends once the other end has all of it. The caller sets a time limit.
    pub async fn answer(self, body: Bytes) -> Option<()> {
        self.0.set_priority((body.len() <= SHORT_BYTES).into()).ok()?;
        self.answer_framed(&mut [length_of(&body)?, body]).await
    }

    /// The same for an answer of `length` bytes that come in pieces, as the machine's link has room.
    pub async fn answer_in_pieces(
        mut self,
        length: usize,
        pieces: impl Stream<Item = Bytes>,
        is_urgent: bool,
    ) -> Option<()> {
        // A crowd's short answers can fill the window, so not even those pass an urgent one.
        self.0.set_priority(2 * i32::from(is_urgent) + i32::from(length <= SHORT_BYTES)).ok()?;
        self.0.write_all(&u32::try_from(length).ok()?.to_le_bytes()).await.ok()?;
        let mut pieces = pin!(pieces);
        while let Some(piece) = pieces.next().await {
            self.0.write_chunk(piece).await.ok()?;
        }
        self.answer_framed(&mut []).await
    }

    /// The same for the very bytes of an answer.
    pub async fn answer_framed(mut self, answer: &mut [Bytes]) -> Option<()> {
        self.0.write_all_chunks(answer).await.ok()?;
        self.0.finish().ok()?;
        self.0.stopped().await.ok().map(drop)
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        let _ = self.0.reset(VarInt::default());
    }
}

fn framed(topic: &str, body: Bytes) -> Option<[Bytes; 3]> {
    let head = [&[u8::try_from(topic.len()).ok()?], topic.as_bytes()].concat();
    Some([head.into(), length_of(&body)?, body])
}

fn length_of(body: &[u8]) -> Option<Bytes> {
    Some(Bytes::copy_from_slice(&u32::try_from(body.len()).ok()?.to_le_bytes()))
}

async fn read_length(stream: &mut RecvStream) -> Option<usize> {
    let mut length = [0; 4];
    stream.read_exact(&mut length).await.ok()?;
    Some(u32::from_le_bytes(length) as usize)
}

async fn read_body(stream: &mut RecvStream, length: usize) -> Option<Bytes> {
    stream.read_to_end(length).await.ok().filter(|body| body.len() == length).map(Bytes::from)
}

fn tls_configs(key: &SecretKey, world: &Hash) -> (rustls::ClientConfig, rustls::ServerConfig) {
    tls::configs(key, Namespace::new("hollowmere/follower-link", world), VERSIONS)
}

fn endpoint(socket: UdpSocket, server: Option<ServerConfig>) -> io::Result<Endpoint> {
    let options = socket2::SockRef::from(&socket);
    options.set_recv_buffer_size(BUFFER_BYTES)?;
    options.set_send_buffer_size(BUFFER_BYTES)?;
    Endpoint::new(EndpointConfig::default(), server, socket, Arc::new(TokioRuntime))
}

fn transport() -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(0u32.into())
        .datagram_receive_buffer_size(None)
        .stream_receive_window((crate::MESSAGE_BYTES_MAX as u32).into())
        .receive_window(Link::UNREAD_BYTES_MAX.into())
        .send_window(ANSWERS_WINDOW_BYTES.into())
        // The older request is for the older tick.
        .send_fairness(false)
        .max_idle_timeout(Some(SILENCE_MAX.try_into().expect("it is a few seconds")))
        .keep_alive_interval(Some(KEEP_ALIVE))
        .initial_rtt(Duration::from_millis(100))
        .mtu_discovery_config(None)
        .congestion_controller_factory(Arc::new(Windows));
    Arc::new(config)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;
    use tokio::net::UdpSocket;

    /// Whether a request is answered once a NAT sends the follower's packets from a new port of this host.
    async fn is_answered_after_a_move_to(host: &str) -> bool {
        let (key, world) = (SecretKey::from_seed(&[1; 32]), Hash::EMPTY);
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let source = socket.local_addr().unwrap();
        let listener = Listener::new(socket, &key, &world).unwrap();
        tokio::spawn(async move {
            while let Some(call) = listener.next_call().await {
                let Some(link) = call.accept().await else { continue };
                while let Some(request) = link.next_request().await {
                    request.answer(Bytes::new()).await;
                }
            }
        });

        let bind = async |host| UdpSocket::bind((host, 0)).await.unwrap();
        let (inside, old, new) =
            (bind("127.0.0.1").await, bind("127.0.0.1").await, bind(host).await);
        let outside = Cell::new(&old);
        let nat = async {
            let (mut follower, mut up, mut down) = (source, [0; 1500], [0; 1500]);
            loop {
                tokio::select! {
                    Ok((length, from)) = inside.recv_from(&mut up) => {
                        follower = from;
                        let _ = outside.get().send_to(&up[..length], source).await;
                    }
                    Ok(length) = outside.get().recv(&mut down) => {
                        let _ = inside.send_to(&down[..length], follower).await;
                    }
                }
            }
        };
        let follow = async {
            // A busy machine can stall a link to its end.
            for _ in 0..60 {
                let call = Link::dial((inside.local_addr().unwrap(), key.public()), &key, &world);
                if let Ok(link) = call.await
                    && link.ask("any", Bytes::new()).await.is_some()
                {
                    outside.set(&new);
                    return link.ask("any", Bytes::new()).await.is_some();
                }
            }
            panic!("no link answers even before the move")
        };
        tokio::select! {
            () = nat => unreachable!(),
            is_answered = follow => is_answered,
        }
    }

    /// `journal/bugs/addresses-that-were-not-reached.md`
    #[tokio::test]
    #[should_panic(expected = "the link has ended")]
    async fn a_followers_link_follows_a_nat_to_another_port() {
        assert!(is_answered_after_a_move_to("127.0.0.1").await, "the link has ended");
    }

    #[tokio::test]
    async fn a_follower_cannot_aim_its_answers_at_another_host() {
        assert!(!is_answered_after_a_move_to("127.0.0.2").await);
    }
}
