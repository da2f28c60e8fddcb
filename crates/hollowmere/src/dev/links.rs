//! A dev world's witnesses reach each other only through relays in the parent process. So the
//! network can be split without a witness having any code for it.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
};

use tokio::{
    net::{TcpListener, TcpSocket, UdpSocket},
    sync::watch,
};

/// The side of each witness. All are on side 0 while the network is whole.
pub type Sides = Vec<usize>;

/// No witness sends a longer one.
const DATAGRAM_BYTES_MAX: usize = 1500;

/// Opens a port that leads from the first address to the second, and back, while the two witnesses
/// are on one side.
pub async fn relay(
    witnesses: [usize; 2],
    [caller, callee]: [SocketAddr; 2],
    sides: watch::Receiver<Sides>,
) -> std::io::Result<SocketAddr> {
    let port = ReservedPort::new()?;
    let (address, socket) = (port.address, UdpSocket::bind(port.address).await?);
    tokio::spawn(async move {
        let (_reserved, mut datagram) = (port, [0; DATAGRAM_BYTES_MAX]);
        loop {
            let Ok((length, from)) = socket.recv_from(&mut datagram).await else { continue };
            let [one, other] = witnesses.map(|witness| sides.borrow()[witness]);
            if one == other {
                let to = if from == callee { caller } else { callee };
                let _ = socket.send_to(&datagram[..length], to).await;
            }
        }
    });
    Ok(address)
}

/// A loopback port that stays free for a child process, also while that is stopped.
///
/// Linux gives a port that is bound to nobody who asks for any port, yet lets another socket
/// listen on it as long as this one does not. Elsewhere the port is only free at first.
pub struct ReservedPort {
    pub address: SocketAddr,
    _socket: Option<TcpSocket>,
}

impl ReservedPort {
    pub fn new() -> std::io::Result<Self> {
        Self::hold(bind_anywhere()?)
    }

    /// The port that `file` notes, unless it is taken by now. A new one is noted there.
    pub fn noted_in(file: &Path) -> std::io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        // Or the last run's closed connections would keep the port taken for a minute.
        socket.set_reuseaddr(true)?;
        let noted = fs::read_to_string(file).ok().and_then(|address| address.parse().ok());
        if noted.is_some_and(|address| socket.bind(address).is_ok()) {
            return Self::hold(socket);
        }
        let port = Self::new()?;
        fs::write(file, port.address.to_string())?;
        Ok(port)
    }

    fn hold(socket: TcpSocket) -> std::io::Result<Self> {
        socket.set_reuseaddr(true)?;
        Ok(Self {
            address: socket.local_addr()?,
            _socket: cfg!(target_os = "linux").then_some(socket),
        })
    }
}

pub fn listen_anywhere() -> std::io::Result<TcpListener> {
    bind_anywhere()?.listen(1024)
}

/// The system picks from the range of outgoing connections, which a trial's bots can use up.
/// The port's number is free for UDP too.
fn bind_anywhere() -> std::io::Result<TcpSocket> {
    let bind = |port| {
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
        std::net::UdpSocket::bind(socket.local_addr()?)?;
        std::io::Result::Ok(socket)
    };
    let mut ports = [0; 3].into_iter().chain((0..100).map(|_| rand::random_range(10_000..32_768)));
    let socket = ports.find_map(|port| bind(port).ok());
    socket.ok_or_else(|| std::io::Error::other("this machine has no free port on 127.0.0.1"))
}
