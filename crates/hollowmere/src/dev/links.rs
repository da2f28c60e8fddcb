//! A dev world's witnesses reach each other only through relays in the parent process. So the
//! network can be split without a witness having any code for it.

use std::net::SocketAddr;

use tokio::{net::UdpSocket, sync::watch};

use super::ReservedPort;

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
