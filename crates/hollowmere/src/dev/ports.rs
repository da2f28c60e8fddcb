//! Loopback ports that stay free for a child process, for TCP and UDP, also while that is stopped.
//!
//! A UDP port cannot be held for another process. So these ports lie below the range from which the
//! system serves a request for any port, and a lock keeps two worlds from choosing the same one.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
    os::{linux::net::SocketAddrExt, unix::net as unix},
    path::Path,
};

use tokio::net::TcpSocket;

/// The lab's trials take the ports from 20,000 on, and Linux gives out those from 32,768 on.
const PORTS: Range<u16> = 10_000..20_000;
const TRIES_MAX: usize = 1000;

pub struct ReservedPort {
    pub address: SocketAddr,
    /// An abstract socket's name is unique in a network namespace, as a port is, and ends with its process.
    _lock: unix::UnixDatagram,
    /// Bound without listening, so the child can listen. A port that was noted may lie in the system's range.
    _socket: TcpSocket,
}

impl ReservedPort {
    pub fn new() -> io::Result<Self> {
        let hold = |_| Self::hold((Ipv4Addr::LOCALHOST, rand::random_range(PORTS)).into()).ok();
        let mut held = (0..TRIES_MAX).filter_map(hold);
        held.find(|port| UdpSocket::bind(port.address).is_ok())
            .ok_or_else(|| io::Error::other("this machine has no free port on 127.0.0.1"))
    }

    /// The TCP port that `file` notes, unless it is taken by now. A new one is noted there.
    pub fn noted_in(file: &Path) -> io::Result<Self> {
        let noted = fs::read_to_string(file).ok().and_then(|address| address.parse().ok());
        if let Some(Ok(port)) = noted.map(Self::hold) {
            return Ok(port);
        }
        let port = Self::new()?;
        fs::write(file, port.address.to_string())?;
        Ok(port)
    }

    fn hold(address: SocketAddr) -> io::Result<Self> {
        let name = unix::SocketAddr::from_abstract_name(format!("hollowmere-port-{address}"))?;
        let (_lock, _socket) = (unix::UnixDatagram::bind_addr(&name)?, TcpSocket::new_v4()?);
        // Or the last run's closed connections would keep the port taken for a minute.
        _socket.set_reuseaddr(true)?;
        _socket.bind(address)?;
        Ok(Self { address, _lock, _socket })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_program_that_asks_for_any_port_can_get_a_reserved_one() {
        let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap();
        let first_given: u16 = range.split_whitespace().next().unwrap().parse().unwrap();
        if first_given < PORTS.end {
            return eprintln!("skipped: this machine gives out ports from {first_given} on");
        }
        let ports = [(); 50].map(|()| ReservedPort::new().unwrap());
        assert!(ports.iter().all(|port| port.address.port() < first_given));
    }

    #[test]
    fn a_noted_port_is_not_shared_with_a_world_that_has_reserved_it_since() {
        let (file, other) = (tempfile::NamedTempFile::new().unwrap(), ReservedPort::new().unwrap());
        fs::write(&file, other.address.to_string()).unwrap();
        assert_ne!(ReservedPort::noted_in(file.path()).unwrap().address, other.address);
    }
}
