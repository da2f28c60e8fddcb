//! A dev world's witnesses reach each other only through relays in the parent process. So the
//! network can be split without a witness having any code for it.

use std::net::{Ipv4Addr, SocketAddr};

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
        let socket = bind_anywhere()?;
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
