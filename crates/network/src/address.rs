//! Where a witness listens for the others.

use crate::Resolver;
use rustls::pki_types::DnsName;
use std::{io, net::SocketAddr, str::FromStr};

/// `host:port`, by name or number.
#[derive(Clone, Debug, PartialEq)]
pub enum Address {
    Number(SocketAddr),
    Name(String, u16),
}

impl Address {
    /// Waits for the system's answer, however long that takes. This needs no runtime.
    pub async fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
        match self {
            Self::Number(socket) => Ok(vec![*socket]),
            Self::Name(host, port) => {
                let mut found = Resolver::system().look_up(host).wait().await?;
                found.iter_mut().for_each(|address| address.set_port(*port));
                Ok(found.into_iter().map(canonical).collect())
            }
        }
    }
}

/// The first four of a name's addresses, taking IPv6 and IPv4 in turn, since a machine may reach only one kind.
pub fn worth_dialling(found: Vec<SocketAddr>) -> Vec<SocketAddr> {
    const ADDRESSES_MAX: usize = 4;
    let mut counts = [0; 2];
    let ranked = found.into_iter().map(|address| {
        let count = &mut counts[usize::from(address.is_ipv4())];
        *count += 1;
        (*count, address)
    });
    let mut ranked = Vec::from_iter(ranked);
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, address)| address).take(ADDRESSES_MAX).collect()
}

/// An IPv4 address in its own form, also where an IPv6 socket has reported it.
pub(crate) fn canonical(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

impl From<SocketAddr> for Address {
    fn from(socket: SocketAddr) -> Self {
        Self::Number(canonical(socket))
    }
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let named = || {
            let (host, port) = text.rsplit_once(':')?;
            DnsName::try_from(host).ok()?;
            Some(Self::Name(host.to_owned(), port.parse().ok()?))
        };
        let numbered = text.parse::<SocketAddr>().ok().map(Self::from);
        numbered.or_else(named).ok_or_else(|| AddressError(text.to_owned()))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not an address: write host:port")]
pub struct AddressError(String);
