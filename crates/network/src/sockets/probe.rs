//! Whether a witness's port can be reached, asked without any key.

use crate::Address;
use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    time::{Duration, Instant},
};

const TRIES: u32 = 3;

/// The round trip to a witness. Blocks for up to `patience` for each address that a name stands for.
pub fn probe(address: &Address, patience: Duration) -> io::Result<Duration> {
    let mut outcome = Err(io::ErrorKind::NotFound.into());
    for to in futures::executor::block_on(address.resolve())? {
        outcome = outcome.or_else(|_| probe_one(to, patience));
    }
    outcome
}

/// Calls in a version of QUIC that is reserved never to exist. The answer lists the real versions
/// (RFC 9000, section 6), and repeats the caller's connection id, which here numbers the try.
fn probe_one(to: SocketAddr, patience: Duration) -> io::Result<Duration> {
    let any: IpAddr =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0))?;
    // As on a link's socket, so that no datagram is split to fit a path that is too narrow for a link.
    quinn_udp::UdpSocketState::new((&socket).into())?;
    socket.set_nonblocking(false)?;
    socket.connect(to)?;
    socket.set_read_timeout(Some(patience / TRIES))?;
    let (mut sent_at, mut answer) = (Vec::new(), [0; 64]);
    for number in 0..TRIES as u8 {
        let mut call = vec![0xc0, 0x1a, 0x1a, 0x1a, 0x1a, 0, 1, number];
        call.resize(1200, 0);
        sent_at.push(Instant::now());
        socket.send(&call)?;
        match socket.recv(&mut answer).map(|length| &answer[..length]) {
            Ok(&[_, 0, 0, 0, 0, 1, answered, ..]) if answered <= number => {
                return Ok(sent_at[usize::from(answered)].elapsed());
            }
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
            _ => {}
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}
