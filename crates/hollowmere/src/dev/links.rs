//! A dev world's witnesses reach each other only through relays in the parent process. So the
//! network can be split without a witness having any code for it.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
};

use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpSocket, TcpStream},
    sync::watch,
};

/// The side of each witness. All are on side 0 while the network is whole.
pub type Sides = Vec<usize>;

/// Opens a port that leads to `target` while the two witnesses are on one side.
pub async fn relay(
    witnesses: [usize; 2],
    target: SocketAddr,
    sides: watch::Receiver<Sides>,
) -> std::io::Result<SocketAddr> {
    let listener = listen_anywhere()?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        loop {
            let Ok((caller, _)) = listener.accept().await else { continue };
            let mut sides = sides.clone();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = sides.wait_for(|sides| sides[witnesses[0]] != sides[witnesses[1]]) => {}
                    _ = pass_on(caller, target) => {}
                }
            });
        }
    });
    Ok(address)
}

async fn pass_on(mut caller: TcpStream, target: SocketAddr) -> std::io::Result<()> {
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    copy_bidirectional(&mut caller, &mut callee).await.map(drop)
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
fn bind_anywhere() -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    let mut ports = (0..1).chain((0..100).map(|_| rand::random_range(10_000..32_768)));
    match ports.any(|port| socket.bind((Ipv4Addr::LOCALHOST, port).into()).is_ok()) {
        true => Ok(socket),
        false => Err(std::io::Error::other("this machine has no free port on 127.0.0.1")),
    }
}
