//! One QUIC connection, with its streams and its parity.

use super::{
    Datagrams, Wire,
    loss::{Counts, Loss},
    parity::{ConnectionId, Protector, Restorer},
    quic::{DATAGRAM_BYTES, KEEP_ALIVE},
    stamps::{Note, Stamper},
    streams::{
        self, Breach, Class, Frame, Reader, STRANGER_BYTES_MAX, STREAM_WINDOW_BYTES, WINDOW_BYTES,
        Writer,
    },
    twins::Beacon,
    window,
};
use crate::Backlog;
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use hollowmere_protocol::{Epoch, Handover, encode, keys::PublicKey};
use quinn_proto::{Connection, StreamId, Transmit};
use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

/// QUIC would wait ever longer to call again, or to send beyond a window that is full of lost
/// packets, and so keep a healed network halted.
const CALL_EVERY: Duration = Duration::from_millis(250);
/// On a shorter path a resend is as quick as parity.
pub const PARITY_ROUND_TRIP_MIN: Duration = Duration::from_millis(10);
/// At least so much of a full datagram is messages.
pub const PAYLOAD_BYTES_MIN: usize = DATAGRAM_BYTES - 64;
/// In one call of the kernel, which takes up to 64 kB.
pub const DATAGRAMS_AT_ONCE: usize = 48;
/// Of IPv6 and UDP.
const HEADER_BYTES: usize = 48;

/// What links say to each other. One that cannot be decoded is skipped.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub enum Control {
    /// "Your key has a seat." The link is up once both ends have said so.
    Hello(Hello),
    /// "I do not know your key. Which hand-overs follow this epoch?"
    Unknown(Epoch),
    Handover(Box<Handover>),
    /// How many datagrams parity has restored on this link.
    Restored(u64),
    /// "Another process shows your key", with the last beacon of that process.
    Twin(Option<Beacon>),
    Beacon(Beacon),
    Note(Note),
}

#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub struct Hello {
    /// Drawn at each start.
    pub process: u64,
    pub build: String,
}

pub struct Link {
    pub connection: Connection,
    pub began_at: Instant,
    /// The key that was dialled, or that a caller has proved.
    pub key: Option<PublicKey>,
    /// Decides between links that are equally good, alike at both ends.
    pub lot: u64,
    is_welcomed: bool,
    pub has_taught: bool,
    pub hello: Option<Hello>,
    pub beacon: Option<Beacon>,
    /// In the peer's last datagram, and so in its parity.
    pub id: Option<ConnectionId>,
    /// When it next has work. `None` means now.
    pub wake_at: Option<Instant>,
    /// The last moment at which it was the peer's chosen link.
    pub chosen_at: Instant,
    /// How many acknowledgements have come, and when that number last grew.
    acknowledged: (u64, Instant),
    /// The first datagram of a call that has no answer yet, and when to send it again.
    greeting: Option<(Vec<u8>, Instant)>,
    /// When QUIC last gave a datagram.
    sent_at: Instant,
    /// By class. Empty until the handshake has ended.
    streams: Vec<(Writer, Reader)>,
    /// Upper estimates of what QUIC has taken and not yet sent: all of it, and all but the asks.
    unsent_bytes: usize,
    unsent_live_bytes: usize,
    /// What QUIC had found lost when those estimates last grew by it.
    lost_bytes: u64,
    protector: Protector,
    pub restorer: Restorer,
    restored_count_told: u64,
    pub restored_by_peer: u64,
    pub loss: Loss,
    pub sent_bytes: u64,
    pub parity_bytes: u64,
    /// In the last call of [`Self::transmit`], with the headers of IP and UDP.
    transmitted_bytes: u64,
    pub stamper: Stamper,
}

impl Link {
    pub fn new(connection: Connection, dialled: Option<PublicKey>, now: Instant) -> Self {
        Self {
            connection,
            began_at: now,
            key: dialled,
            lot: 0,
            is_welcomed: false,
            has_taught: false,
            hello: None,
            beacon: None,
            id: None,
            wake_at: None,
            chosen_at: now,
            acknowledged: (0, now),
            greeting: None,
            sent_at: now,
            streams: Vec::new(),
            unsent_bytes: 0,
            unsent_live_bytes: 0,
            lost_bytes: 0,
            protector: Protector::default(),
            restorer: Restorer::default(),
            restored_count_told: 0,
            restored_by_peer: 0,
            loss: Loss::default(),
            sent_bytes: 0,
            parity_bytes: 0,
            transmitted_bytes: 0,
            stamper: Stamper::default(),
        }
    }

    pub fn open_streams(&mut self) -> Result<(), Breach> {
        for class in Class::ALL {
            self.streams.push((Writer::open(class, &mut self.connection)?, Reader::new(class)));
        }
        Ok(())
    }

    /// Whether the other end has proved its key, and has not been told that the key has a seat.
    pub fn awaits_welcome(&self) -> bool {
        !self.streams.is_empty() && !self.is_welcomed
    }

    pub fn welcome(&mut self, own: Hello) {
        self.is_welcomed = true;
        self.connection.set_receive_window(WINDOW_BYTES.into());
        self.tell(&Control::Hello(own));
    }

    pub fn is_welcomed(&self) -> bool {
        self.is_welcomed
    }

    /// The process at the other end, once the link is up.
    pub fn process(&self) -> Option<u64> {
        self.hello.as_ref().filter(|_| self.is_welcomed).map(|hello| hello.process)
    }

    /// When the other end last acknowledged anything, as far as the calls of this have seen.
    pub fn heard_at(&mut self, now: Instant) -> Instant {
        let count = self.connection.stats().frame_rx.acks;
        if count > self.acknowledged.0 {
            self.acknowledged = (count, now);
        }
        self.acknowledged.1
    }

    pub fn push(&mut self, class: Class, frame: Frame) {
        self.streams[class as usize].0.push(frame);
        self.wake_at = None;
    }

    pub fn tell(&mut self, control: &Control) {
        self.push(Class::Urgent, streams::frame(streams::CONTROL, encode(control).into()));
    }

    pub fn queued_bytes(&self) -> usize {
        let queued = self.streams.iter().map(|(writer, _)| writer.queued_bytes());
        self.unsent_bytes + queued.sum::<usize>()
    }

    /// A window's worth leaves in each round trip.
    pub fn backlog(&self) -> Backlog {
        let live = self.streams.iter().take(Class::Asks as usize);
        let queued: usize = live.map(|(writer, _)| writer.queued_bytes()).sum();
        let window = self.connection.congestion_state().window().min(STREAM_WINDOW_BYTES.into());
        let bytes_per_s = (window as f64 / self.connection.rtt().as_secs_f64()) as usize;
        Backlog {
            bytes: self.unsent_live_bytes + queued,
            bytes_per_s,
            is_choked: window::is_choked(&self.connection),
        }
    }

    pub fn queued_answer_bytes(&self) -> usize {
        self.streams.get(Class::Asks as usize).map_or(0, |(writer, _)| writer.queued_bytes())
    }

    /// `None` stands for any stream.
    pub fn handle_readable(&mut self, stream: Option<StreamId>) {
        for (index, (_, reader)) in (0..).zip(&mut self.streams) {
            reader.is_drained &= stream.is_some_and(|it| it.index() != index);
        }
    }

    /// QUIC has been given this datagram.
    pub fn handle_datagram(&mut self, datagram: &[u8]) {
        // The two ends measure the path a little differently.
        if self.connection.min_rtt() >= PARITY_ROUND_TRIP_MIN / 2 {
            self.restorer.handle_datagram(datagram);
        }
    }

    /// Until the link is up, only short frames of the urgent stream are read.
    pub fn poll_frame(
        &mut self,
        class: Class,
        now: Instant,
    ) -> Result<Option<(u8, Bytes)>, Breach> {
        let bytes_max = match (self.process(), class) {
            (Some(_), _) => class.message_bytes_max(),
            (None, Class::Urgent) if !self.streams.is_empty() => STRANGER_BYTES_MAX,
            (None, _) => return Ok(None),
        };
        self.streams[class as usize].1.poll(&mut self.connection, bytes_max, now)
    }

    /// As QUIC sees them.
    pub fn counts(&self) -> Counts {
        let path = self.connection.stats().path;
        Counts { sent: path.sent_packets, lost: path.lost_packets }
    }

    /// Parity hides losses from QUIC, so each end tells the other how many it has hidden.
    pub fn sample_loss(&mut self) {
        let Counts { sent, lost } = self.counts();
        self.loss.handle_sample(Counts { sent, lost: lost.saturating_add(self.restored_by_peer) });
        if self.restored_count_told < self.restorer.restored_count {
            self.restored_count_told = self.restorer.restored_count;
            self.tell(&Control::Restored(self.restored_count_told));
        }
    }

    /// Hands QUIC what the receiver has room for.
    pub fn flush(&mut self) -> Result<(), Breach> {
        for (class, (writer, _)) in Class::ALL.into_iter().zip(&mut self.streams) {
            let bytes = writer.flush(&mut self.connection)?;
            self.unsent_bytes += bytes;
            self.unsent_live_bytes += if class == Class::Asks { 0 } else { bytes };
        }
        Ok(())
    }

    /// Sends all that is due, and notes when more will be. Returns the bytes that this took of the wire.
    pub fn transmit(&mut self, wire: &dyn Wire, buffer: &mut Vec<u8>, now: Instant) -> u64 {
        let mut stats = self.connection.stats();
        self.count_lost(stats.path.lost_bytes);
        buffer.clear();
        while let Some(transmit) = self.poll_transmit(buffer, now) {
            let each_bytes = transmit.segment_size.unwrap_or(transmit.size);
            // After a move, QUIC also challenges the old path.
            self.send_to(transmit.destination, wire, buffer, each_bytes);
            let before = std::mem::replace(&mut stats, self.connection.stats());
            if before.udp_tx.datagrams == 0 && self.connection.side().is_client() {
                self.greeting = Some((buffer.clone(), now + CALL_EVERY));
            }
            if stats.frame_tx.stream > before.frame_tx.stream {
                buffer.chunks(each_bytes).for_each(|datagram| self.protect(datagram, now));
            }
            self.protector.count_sent(buffer.len().div_ceil(each_bytes));
            self.send_parity(wire, now);
            buffer.clear();
        }
        self.greeting.take_if(|_| stats.udp_rx.datagrams > 0);
        if let Some((greeting, _)) = self.greeting.take_if(|(_, due)| *due <= now) {
            self.send(wire, &greeting, greeting.len());
            self.greeting = Some((greeting, now + CALL_EVERY));
        }
        self.send_parity(wire, now);
        let greeting = self.greeting.as_ref().map(|(_, due)| *due);
        let overdue = Some(self.overdue_at()).filter(|&at| at > now);
        let timers = [self.connection.poll_timeout(), self.protector.next_due(), greeting, overdue];
        let pauses = self.streams.iter().map(|(_, reader)| reader.paused_until);
        self.wake_at = Some(pauses.chain(timers).flatten().fold(now + KEEP_ALIVE, Instant::min));
        std::mem::take(&mut self.transmitted_bytes)
    }

    /// What was lost is sent again, ahead of all that still waits.
    fn count_lost(&mut self, lost_bytes: u64) {
        let new_bytes = lost_bytes - std::mem::replace(&mut self.lost_bytes, lost_bytes);
        for unsent in [&mut self.unsent_bytes, &mut self.unsent_live_bytes] {
            *unsent += if *unsent > 0 { new_bytes as usize } else { 0 };
        }
    }

    fn send_parity(&mut self, wire: &dyn Wire, now: Instant) {
        while let Some(parity) = self.protector.poll(now) {
            let bytes = parity.concat();
            self.parity_bytes += bytes.len() as u64;
            self.send(wire, &bytes, parity[0].len());
        }
    }

    fn poll_transmit(&mut self, buffer: &mut Vec<u8>, now: Instant) -> Option<Transmit> {
        let mut transmit = self.connection.poll_transmit(now, DATAGRAMS_AT_ONCE, buffer);
        if transmit.is_none() && now >= self.overdue_at() {
            transmit = window::poll_beyond(&mut self.connection, buffer, now);
        }
        transmit.inspect(|_| self.sent_at = now)
    }

    /// When one datagram may pass a full window.
    fn overdue_at(&self) -> Instant {
        self.sent_at + CALL_EVERY
    }

    /// Downloads get no parity, nor does a path that has no room for it. QUIC does not say what a datagram holds, but it sends asks last, and
    /// leaves a datagram short only when no stream has more.
    fn protect(&mut self, datagram: &[u8], now: Instant) {
        let is_last = datagram.len() < PAYLOAD_BYTES_MIN;
        let is_live = is_last || self.unsent_live_bytes > 0;
        for unsent in [&mut self.unsent_bytes, &mut self.unsent_live_bytes] {
            *unsent = if is_last { 0 } else { unsent.saturating_sub(PAYLOAD_BYTES_MIN) };
            *unsent = (*unsent).min(WINDOW_BYTES as usize);
        }
        if let Some(loss) = self.loss.to_mend()
            && is_live
            && !window::is_narrow(&self.connection)
            && self.connection.min_rtt() >= PARITY_ROUND_TRIP_MIN
        {
            self.protector.handle_sent(datagram, loss, now);
        }
    }

    fn send(&mut self, wire: &dyn Wire, bytes: &[u8], each_bytes: usize) {
        self.send_to(self.connection.remote_address(), wire, bytes, each_bytes);
    }

    fn send_to(&mut self, to: SocketAddr, wire: &dyn Wire, bytes: &[u8], each_bytes: usize) {
        let from = self.connection.local_ip();
        self.sent_bytes += bytes.len() as u64;
        self.transmitted_bytes +=
            (bytes.len() + bytes.len().div_ceil(each_bytes) * HEADER_BYTES) as u64;
        wire.send(Datagrams { to, from, bytes, each_bytes });
    }
}
