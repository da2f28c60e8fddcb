//! A dev world's witnesses reach each other only through relays in the parent process. So the
//! network can be split without a witness having any code for it.

use std::net::{Ipv4Addr, SocketAddr};

use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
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
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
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

/// Free ports below the range that systems give to outgoing connections, one of which could
/// otherwise take the port of a witness that is stopped.
pub fn free_addresses() -> impl Iterator<Item = SocketAddr> {
    let ports = rand::random_range(10_000..31_000)..32_768;
    let addresses = ports.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    addresses.filter(|address| std::net::TcpListener::bind(address).is_ok())
}
