//! How links begin and end: dialling, answering, and admitting a proved key.

use super::{
    Links,
    link::{Control, Link},
    streams::Breach,
    tls,
};
use crate::Address;
use hollowmere_protocol::{Upgrade, keys::PublicKey};
use quinn_proto::{
    ConnectionError, ConnectionHandle, EndpointEvent, Incoming, Side, TransportErrorCode,
};
use std::{
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};

/// A call that has not become a link by then ends. One takes three round trips.
const CALL_TIME_MAX: Duration = Duration::from_secs(6);
/// After a call or a link has ended.
const REDIAL_AFTER: Duration = Duration::from_millis(200);
/// TLS's alert `no_application_protocol`.
const NO_COMMON_VERSION: u8 = 120;

/// Why a link ends. Both operators read these words.
#[derive(Debug, thiserror::Error)]
pub enum End {
    #[error("no answer over UDP")]
    Silent,
    #[error("the key has no seat")]
    NoSeat,
    #[error("another key answers at the address")]
    WrongKey,
    #[error("the builds share no version of the protocol")]
    NoCommonVersion,
    #[error("the world has an upgrade that the older build lacks")]
    Outdated,
    #[error("too many links")]
    Surplus,
    #[error("the protocol was broken")]
    Breach,
    #[error(transparent)]
    Quic(ConnectionError),
}

impl From<Breach> for End {
    fn from(_: Breach) -> Self {
        Self::Breach
    }
}

impl From<ConnectionError> for End {
    fn from(error: ConnectionError) -> Self {
        match error {
            ConnectionError::TimedOut => Self::Silent,
            ConnectionError::ConnectionClosed(close)
                if close.error_code == TransportErrorCode::crypto(NO_COMMON_VERSION) =>
            {
                Self::NoCommonVersion
            }
            error => Self::Quic(error),
        }
    }
}

impl Links {
    /// A name to resolve, for [`Self::handle_lookup`]. Each peer has at most one at a time.
    pub fn poll_lookup(&mut self) -> Option<(PublicKey, Address)> {
        self.lookups.pop()
    }

    /// The addresses that the name last stood for were dialled when the lookup began, so this dials only new ones.
    pub fn handle_lookup(
        &mut self,
        key: PublicKey,
        found: io::Result<Vec<SocketAddr>>,
        now: Instant,
    ) {
        let Some(peer) = self.roster.peers.get_mut(&key) else { return };
        let contact = &mut peer.contact;
        let dialled = contact.resolved.clone();
        match found {
            Ok(found) => contact.resolved = crate::worth_dialling(found),
            Err(error) => contact.failure = Some(error.to_string()),
        }
        contact.is_resolving = false;
        if contact.links.is_empty() {
            self.dial(key, &dialled, now);
        }
    }

    fn dial(&mut self, key: PublicKey, except: &[SocketAddr], now: Instant) {
        let Some(peer) = self.roster.peers.get_mut(&key) else { return };
        let contact = &mut peer.contact;
        for &to in contact.resolved.iter().filter(|to| !except.contains(to)) {
            if let Ok((handle, call)) =
                self.endpoint.connect(now, self.dialling.clone(), to, "witness")
            {
                self.table.0.insert(handle, Box::new(Link::new(call, Some(key), now)));
                contact.dial_at = Some(now + CALL_TIME_MAX);
            }
        }
    }

    pub(super) fn tend_calls(&mut self, now: Instant) {
        self.callers.forget_idle(now);
        let is_overdue =
            |link: &Link| link.process().is_none() && now >= link.began_at + CALL_TIME_MAX;
        for handle in self.table.find(is_overdue) {
            let why = if self.table[handle].awaits_welcome() { End::NoSeat } else { End::Silent };
            self.end(handle, &why, now);
        }
        for key in Vec::from_iter(self.roster.peers.keys().copied()) {
            self.choose(key, now);
            if let Some(surplus) = self.roster.peers[&key].contact.surplus(&self.table, now) {
                self.end(surplus, &End::Surplus, now);
            }
            self.dial_if_due(key, now);
        }
    }

    fn dial_if_due(&mut self, key: PublicKey, now: Instant) {
        let Some(peer) = self.roster.peers.get_mut(&key) else { return };
        let contact = &mut peer.contact;
        let is_due = contact.links.is_empty() && contact.dial_at.is_none_or(|at| at <= now);
        let is_calling = || self.table.0.values().any(|link| link.key == Some(key));
        if !is_due || is_calling() {
            return;
        }
        match peer.address.clone() {
            Some(Address::Number(socket)) => contact.resolved = vec![socket],
            Some(_) if contact.is_resolving => {}
            Some(name) => {
                contact.is_resolving = true;
                self.lookups.push((key, name));
            }
            None => return,
        }
        contact.dial_at = Some(now + 5 * REDIAL_AFTER);
        self.dial(key, &[], now);
    }

    /// A caller first gets only a short token to send back, so a forged address gains nothing.
    pub(super) fn answer(&mut self, call: Incoming, now: Instant) {
        if !call.remote_address_validated() {
            match self.endpoint.retry(call, &mut self.buffer) {
                Ok(token) => self.respond(&token),
                Err(error) => self.endpoint.ignore(error.into_incoming()),
            }
            return;
        }
        let from = call.remote_address().ip();
        let mut known = self.roster.peers.values().flat_map(|peer| &peer.contact.resolved);
        let is_known = known.any(|address| address.ip() == from);
        if self.roster.peers.is_empty() || !self.callers.admits(from, is_known, now) {
            let refusal = self.endpoint.refuse(call, &mut self.buffer);
            return self.respond(&refusal);
        }
        match self.endpoint.accept(call, now, &mut self.buffer, None) {
            Ok((handle, connection)) => {
                self.table.0.insert(handle, Box::new(Link::new(connection, None, now)));
                if let Some(displaced) = self.callers.take_place(from, handle) {
                    self.end(displaced, &End::Surplus, now);
                }
            }
            Err(error) => error.response.iter().for_each(|refusal| self.respond(refusal)),
        }
    }

    /// The world has this upgrade. A build that lacks it could compute or accept something else, so it gets no link.
    pub fn handle_upgrade(&mut self, upgrade: Upgrade, now: Instant) {
        if upgrade > self.upgrade {
            self.upgrade = upgrade;
            for handle in self.table.find(|link| self.is_outdated(link)) {
                self.end(handle, &End::Outdated, now);
            }
        }
    }

    fn is_outdated(&self, link: &Link) -> bool {
        self.shared_upgrade(link).is_some_and(|both_have| both_have < self.upgrade)
    }

    /// The newest that both ends have, once they have agreed on a version.
    fn shared_upgrade(&self, link: &Link) -> Option<Upgrade> {
        let version = tls::version_of(&link.connection)?;
        Some(Upgrade(self.setup.versions.iter().skip_while(|&&own| own != version).count() as u8))
    }

    /// Each peer that has a link, and the newest upgrade that both its build and this one have.
    pub fn shared_upgrades(&self) -> Vec<(PublicKey, Upgrade)> {
        let upgrades = self.roster.peers.iter().filter_map(|(&key, peer)| {
            Some((key, self.shared_upgrade(&self.table[peer.contact.chosen?.0])?))
        });
        upgrades.collect()
    }

    /// The handshake has ended, so the other end has proved a key.
    pub(super) fn handle_connected(&mut self, handle: ConnectionHandle) -> Result<(), End> {
        let is_outdated = self.is_outdated(&self.table[handle]);
        let link = &mut self.table[handle];
        let key = tls::key_of(&link.connection).ok_or(Breach)?;
        if *link.key.get_or_insert(key) != key {
            return Err(End::WrongKey);
        }
        if is_outdated {
            return Err(End::Outdated);
        }
        link.lot = tls::lot_of(&link.connection).ok_or(Breach)?;
        link.open_streams()?;
        if !self.roster.peers.contains_key(&key) {
            link.tell(&Control::Unknown(self.roster.newest));
        }
        Ok(())
    }

    /// Tells a proved key that it has a seat, once the roster says so.
    pub(super) fn welcome(&mut self, handle: ConnectionHandle, now: Instant) -> Result<(), End> {
        let link = &mut self.table[handle];
        let Some(key) = link.key.filter(|_| link.awaits_welcome()) else { return Ok(()) };
        let Some(peer) = self.roster.peers.get_mut(&key) else { return Ok(()) };
        if !peer.contact.welcomes.try_spend(1, crate::moment(now)) {
            return Err(End::Surplus);
        }
        link.welcome(self.hello.clone());
        link.chosen_at = now;
        peer.contact.links.push(handle);
        self.callers.leave_place(link.connection.remote_address().ip(), handle);
        if let Some(surplus) = peer.contact.surplus(&self.table, now) {
            self.end(surplus, &End::Surplus, now);
        }
        self.choose(key, now);
        Ok(())
    }

    pub(super) fn choose(&mut self, key: PublicKey, now: Instant) {
        let favoured = if self.setup.key.public() < key { Side::Client } else { Side::Server };
        if let Some(peer) = self.roster.peers.get_mut(&key) {
            peer.contact.choose(&mut self.table, favoured, now);
        }
    }

    /// Says why once, and forgets the link. If that is lost, the peer's next datagram gets a reset.
    pub(super) fn end(&mut self, handle: ConnectionHandle, why: &End, now: Instant) {
        let mut link = self.table.0.remove(&handle).expect("a link ends once");
        link.connection.close(now, 0u32.into(), why.to_string().into());
        link.transmit(&*self.wire, &mut self.buffer, now);
        self.endpoint.handle_event(handle, EndpointEvent::drained());
        self.callers.leave_place(link.connection.remote_address().ip(), handle);
        self.ids.retain(|_, of| *of != handle);
        let Some(key) = link.key else { return };
        if let Some(peer) = self.roster.peers.get_mut(&key) {
            let pause = if matches!(why, End::Silent) { Duration::ZERO } else { REDIAL_AFTER };
            peer.contact.links.retain(|other| *other != handle);
            peer.contact.dial_at = Some(now + pause);
            peer.contact.failure = Some(why.to_string());
        }
        self.choose(key, now);
    }
}
