//! Runs [`Players`] on one thread, over real WebSockets.
//!
//! A tick reaches thousands of connections at once. An async runtime would serve them in the order
//! of arrival, with the schedule's timer behind them all. This loop keeps to the schedule between
//! any two reads, and reads the most urgent connection first.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    io::{self, ErrorKind},
    net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs},
    time::Duration,
};

use anyhow::{Context, Result};
use foldhash::HashMap;
use hollowmere_protocol::api;
use mio::{Events, Interest, Poll, Token, net::TcpStream};
use nix::sys::socket::{setsockopt, sockopt::IpBindAddressNoPort};
use rustix::{
    io::Errno,
    net::{self, AddressFamily, SocketFlags, SocketType},
};
use tokio_tungstenite::tungstenite::{
    ClientHandshake, ClientRequestBuilder, Error, HandshakeError, WebSocket,
    client::client_with_config,
    handshake::{MidHandshake, client::Response},
    protocol::WebSocketConfig,
};

use super::{
    Link, Order, Players,
    frames::Frames,
    record::{Record, What, Writer},
};
use crate::{packets::Party, run::unix_ms};

/// How often to look whether the run is over, and whether a slow reader reads again.
const LOOK_MS: u64 = 100;
/// What one link may have read in one turn.
const BUFFER_BYTES: usize = 64 << 10;
/// A thread with so many links has something to do in nearly every millisecond, and waking it for each thing would cost
/// more than the work. So it naps instead of waiting for its sockets. The naps count as part of the bots' waits.
const NAPPING_LINKS_MIN: usize = 256;
const NAP: Duration = Duration::from_millis(3);

struct Wire {
    stage: Stage,
    /// Since when it is in `ready`, or was last found in `stalled`.
    queued_ms: Option<u64>,
    /// The gateway has closed it, which no further event will say.
    is_ending: bool,
}

enum Stage {
    /// With the gateway's address, and the player's.
    Connecting(TcpStream, SocketAddr, IpAddr),
    Greeting(Box<MidHandshake<ClientHandshake<TcpStream>>>),
    Open(Frames),
}

#[derive(Clone, Copy)]
pub struct Gateways<'a> {
    pub addresses: &'a [SocketAddr],
    /// Whether they are reached through a network of [real packets](crate::packets).
    pub has_real_packets: bool,
}

struct Driver<'a, P> {
    players: P,
    gateways: Gateways<'a>,
    poll: Poll,
    wires: HashMap<Link, Wire>,
    ready: BinaryHeap<Reverse<(u64, Link)>>,
    stalled: Vec<Link>,
    /// The longest that a link waited in `ready` since the last look.
    lag_ms: u64,
    buffer: Vec<u8>,
}

/// Returns once the players are done and `may_end` agrees.
pub fn drive(
    players: impl Players,
    gateways: Gateways,
    mut writer: Writer,
    may_end: impl Fn() -> bool,
) -> Result<()> {
    let (wires, ready, stalled) = Default::default();
    let (poll, buffer) = (Poll::new()?, vec![0; BUFFER_BYTES]);
    let mut driver = Driver { players, gateways, poll, wires, ready, stalled, lag_ms: 0, buffer };
    let mut events = Events::with_capacity(1 << 14);
    let mut look_ms = 0;
    loop {
        let now_ms = unix_ms();
        if now_ms >= look_ms {
            look_ms = now_ms + LOOK_MS;
            std::mem::take(&mut driver.stalled).into_iter().for_each(|link| driver.queue(link));
            let ms = std::mem::take(&mut driver.lag_ms) as u32;
            let lagged =
                Record { at_ms: now_ms, citizen: 0, witness: 0, what: What::Lagged { ms } };
            driver.players.output().records.push(lagged);
            writer.write(driver.players.output().records.drain(..))?;
            if driver.players.is_done(now_ms) && may_end() {
                driver.players.finish(now_ms);
                writer.write(driver.players.output().records.drain(..))?;
                return writer.finish();
            }
        }
        let wait_ms = driver.players.poll_timeout().min(look_ms).saturating_sub(now_ms);
        let may_nap = driver.wires.len() >= NAPPING_LINKS_MIN;
        let wait_ms = if driver.ready.is_empty() && !may_nap { wait_ms } else { 0 };
        match driver.poll.poll(&mut events, Some(Duration::from_millis(wait_ms))) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            polled => polled?,
        }
        for event in &events {
            driver.wake(link_of(event.token()), event.is_read_closed() || event.is_error());
        }
        driver.turn()?;
        if may_nap && driver.ready.is_empty() && driver.players.poll_timeout() > now_ms {
            std::thread::sleep(NAP);
        }
    }
}

impl<P: Players> Driver<'_, P> {
    fn turn(&mut self) -> Result<()> {
        let began_ms = unix_ms();
        self.players.handle_schedule(began_ms);
        self.obey()?;
        let until_ms = unix_ms() + 2;
        while let Some(Reverse((_, link))) = self.ready.pop() {
            self.serve(link);
            self.obey()?;
            if unix_ms() >= until_ms {
                return Ok(());
            }
        }
        // With frames still unread, a client would take its own delay for the witness's silence.
        self.players.handle_timeout(began_ms);
        self.obey()
    }

    fn wake(&mut self, link: Link, is_ending: bool) {
        let Some(wire) = self.wires.get_mut(&link) else { return };
        wire.is_ending |= is_ending;
        if wire.queued_ms.is_none() {
            self.queue(link);
        }
    }

    fn queue(&mut self, link: Link) {
        let Some(wire) = self.wires.get_mut(&link) else { return };
        wire.queued_ms = Some(unix_ms());
        match self.players.urgency(link) {
            Some(urgency) => self.ready.push(Reverse((urgency, link))),
            None => self.stalled.push(link),
        }
    }

    fn obey(&mut self) -> Result<()> {
        while let Some(order) = self.players.output().orders.pop_front() {
            match order {
                Order::Connect { link, witness, url, address, from } => {
                    let named = url.and_then(|url| {
                        url.strip_prefix("http://")?.to_socket_addrs().ok()?.next()
                    });
                    let gateway = named.unwrap_or(self.gateways.addresses[witness]);
                    self.connect(link, self.gateways.source(gateway, link, from), gateway, address)?
                }
                Order::Close { link } => drop(self.wires.remove(&link)),
                Order::Send { link, frame } => {
                    if let Some(Wire { stage: Stage::Open(socket), .. }) = self.wires.get_mut(&link)
                        && socket.send(frame).is_err()
                    {
                        self.lose(link);
                    }
                }
            }
        }
        Ok(())
    }

    fn connect(
        &mut self,
        link: Link,
        source: Option<Ipv4Addr>,
        gateway: SocketAddr,
        player: IpAddr,
    ) -> Result<()> {
        /// This process has too many open files: the tester's trouble, not the witness's.
        const EMFILE: i32 = 24;
        match dial(source, gateway) {
            Ok(mut stream) => {
                let interest = Interest::READABLE | Interest::WRITABLE;
                self.poll.registry().register(&mut stream, token_of(link), interest)?;
                let stage = Stage::Connecting(stream, gateway, player);
                self.wires.insert(link, Wire { stage, queued_ms: None, is_ending: false });
            }
            Err(error) if error.raw_os_error() == Some(EMFILE) => {
                return Err(error).context("run more shards, with fewer bots each");
            }
            Err(_) => self.lose(link),
        }
        Ok(())
    }

    fn lose(&mut self, link: Link) {
        self.wires.remove(&link);
        self.players.handle_closed(link, unix_ms());
    }

    fn serve(&mut self, link: Link) {
        let Some(wire) = self.wires.get_mut(&link) else { return };
        self.lag_ms = self.lag_ms.max(wire.queued_ms.map_or(0, |ms| unix_ms().saturating_sub(ms)));
        let Stage::Open(socket) = &mut wire.stage else { return self.greet(link) };
        // An error shows again on reading.
        let _ = socket.flush();
        match socket
            .read(&mut self.buffer, |frame| self.players.handle_frame(link, frame, &unix_ms))
        {
            Ok(false) if !wire.is_ending => wire.queued_ms = None,
            Ok(_) => self.queue(link),
            Err(_) => self.lose(link),
        }
    }

    fn greet(&mut self, link: Link) {
        let Some(wire) = self.wires.remove(&link) else { return };
        let greeted = match wire.stage {
            Stage::Connecting(stream, ..) if stream.peer_addr().is_err() => return self.lose(link),
            Stage::Connecting(stream, gateway, player) => begin_greeting(stream, gateway, player),
            Stage::Greeting(greeting) => greeting.handshake(),
            Stage::Open(_) => unreachable!("an open link is read"),
        };
        let stage = match greeted {
            // A gateway says nothing before the player has, so the library holds no bytes.
            Ok((socket, _)) => Stage::Open(Frames::new(socket.into_inner())),
            Err(HandshakeError::Interrupted(greeting)) => Stage::Greeting(Box::new(greeting)),
            Err(HandshakeError::Failure(_)) => return self.lose(link),
        };
        let is_open = matches!(stage, Stage::Open(_));
        self.wires.insert(link, Wire { stage, queued_ms: None, is_ending: wire.is_ending });
        if is_open {
            self.players.handle_opened(link, unix_ms());
            self.wake(link, false);
        }
    }
}

impl Gateways<'_> {
    /// Real players do not share their ports. From one address, the kernel's search for a free one took
    /// half of a machine of 32 cores whenever 40,000 bots reconnected.
    fn source(&self, gateway: SocketAddr, link: Link, from: Party) -> Option<Ipv4Addr> {
        if gateway.is_ipv4() && gateway.ip().is_loopback() {
            return Some(Ipv4Addr::new(127, 1, link.owner as u8, 1));
        }
        self.has_real_packets.then(|| from.address())
    }
}

fn dial(source: Option<Ipv4Addr>, gateway: SocketAddr) -> io::Result<TcpStream> {
    let Some(source) = source else { return TcpStream::connect(gateway) };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = net::socket_with(AddressFamily::INET, SocketType::STREAM, flags, None)?;
    // The port is then chosen when the destination is known, and is taken from nobody else.
    setsockopt(&socket, IpBindAddressNoPort, &true)?;
    net::bind(&socket, &SocketAddr::from((source, 0)))?;
    match net::connect(&socket, &gateway) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(socket.into()),
        Err(error) => Err(error.into()),
    }
}

#[allow(clippy::result_large_err, reason = "the library's own type")]
fn begin_greeting(
    stream: TcpStream,
    gateway: SocketAddr,
    player: IpAddr,
) -> Result<(WebSocket<TcpStream>, Response), HandshakeError<ClientHandshake<TcpStream>>> {
    stream.set_nodelay(true).map_err(Error::Io)?;
    let config = WebSocketConfig::default().read_buffer_size(0);
    let url =
        format!("ws://{gateway}{}", api::STREAM_PATH).parse().expect("an address makes a URL");
    // A trial's gateways take every peer for their proxy.
    let request = ClientRequestBuilder::new(url).with_header("X-Forwarded-For", player.to_string());
    client_with_config(request, stream, Some(config))
}

fn token_of(link: Link) -> Token {
    Token((link.owner as usize) << 32 | link.number as usize)
}

fn link_of(Token(token): Token) -> Link {
    Link { owner: (token >> 32) as u32, number: token as u32 }
}
