//! Who has which address, and how a witness on loopback comes to see it.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional},
    net::{TcpListener, TcpSocket, TcpStream},
};

/// A carrier's address, behind which two thirds of the honest players are.
pub const SHARED: IpAddr = IpAddr::V4(Ipv4Addr::new(100, 64, 0, 1));

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    /// One IPv4 address.
    One,
    /// The IPv4 address that honest players share.
    Shared,
    /// 72 IPv4 addresses, each in a network of its own.
    Scattered,
    /// An IPv6 /48, with a new /64 for each connection.
    Network,
    /// 1,000 IPv4 networks, which is more than a gateway promises to withstand.
    Botnet,
}

impl Origin {
    /// The address of the attacker's connection of this number.
    pub fn address(self, number: u32) -> IpAddr {
        let in_network = |at: u32| Ipv4Addr::new(11, 128 + (at >> 8) as u8, at as u8, 1).into();
        match self {
            Self::One => in_network(0),
            Self::Shared => SHARED,
            Self::Scattered => in_network(number % 72),
            Self::Botnet => in_network(number % 1_000),
            // Bits reversed, so that even a few connections are spread over all of the /48.
            Self::Network => {
                let subnet = (number as u16).reverse_bits();
                Ipv6Addr::new(0x2001, 0xdb8, 0xbad, subnet, 0, 0, 0, 1).into()
            }
        }
    }
}

/// An address that an honest player has to itself. Every other one is IPv6.
pub fn own(number: u32) -> IpAddr {
    let [_, _, high, low] = number.to_be_bytes();
    match number % 2 {
        0 => Ipv4Addr::new(101, high, low, 1).into(),
        _ => Ipv6Addr::new(0x3fff, number as u16, 0, 0, 0, 0, 0, 1).into(),
    }
}

/// Opens a connection from a loopback address that stands for `from`, which is what a witness that
/// trusts no proxy sees. The /48 becomes a /24. Each source address also has ports of its own.
pub async fn dial(from: IpAddr, to: SocketAddr) -> io::Result<TcpStream> {
    assert!(to.ip().is_loopback(), "attacks go to loopback only");
    let [b, c, d] = match from {
        IpAddr::V4(from) => [from.octets()[1], from.octets()[2], from.octets()[3]],
        IpAddr::V6(from) => match from.octets() {
            [0x3f, _, high, low, ..] => [high, low, 2],
            octets => [250, 0, octets[6]],
        },
    };
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::new(127, b, c, d), 0).into())?;
    socket.set_nodelay(true)?;
    socket.connect(to).await
}

/// The header that a proxy adds. A witness that trusts no proxy ignores it.
pub fn forwarded_for(from: IpAddr) -> String {
    format!("x-forwarded-for: {from}\r\n")
}

/// Gives the shipped client an address, as a proxy in front of a witness would.
#[derive(Clone, Copy)]
pub struct Proxy(SocketAddr);

impl Proxy {
    pub async fn start() -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let proxy = Self(listener.local_addr()?);
        tokio::spawn(async move {
            loop {
                if let Ok((player, _)) = listener.accept().await {
                    tokio::spawn(relay(player));
                }
            }
        });
        Ok(proxy)
    }

    /// The URLs through which a player comes to these witnesses from `from`.
    pub fn urls(self, from: IpAddr, doors: &[SocketAddr]) -> Arc<[String]> {
        doors.iter().map(|to| format!("http://{}/{from}/{to}", self.0)).collect()
    }
}

async fn relay(player: TcpStream) -> anyhow::Result<()> {
    player.set_nodelay(true)?;
    let (mut player, mut request_line) = (BufReader::new(player), String::new());
    player.read_line(&mut request_line).await?;
    let [method, from, to, rest] = Vec::from_iter(request_line.splitn(4, '/'))[..] else {
        anyhow::bail!("the URL is not one of the proxy's");
    };
    let from = from.parse()?;
    let mut witness = dial(from, to.parse()?).await?;
    witness.write_all(format!("{method}/{rest}{}", forwarded_for(from)).as_bytes()).await?;
    copy_bidirectional(&mut player, &mut witness).await?;
    Ok(())
}
