//! The kernel's own TCP through the devices. These need root.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
};

use nix::sys::socket::{getsockopt, sockopt};

use super::*;

#[test]
fn a_stream_of_small_packets_meets_the_witnesss_queue_and_arrives_whole() {
    // The queue holds 9 packets, and TCP begins with a burst of 10.
    let network = Network { link_mbit_s: Some(1.0), ..Network::default() };
    let packets = PacketNetwork::start(&network, 2, 1, 2).unwrap();
    let (witness, attacker) = (Party::Witness(1), Party::Attacker);
    let at = (witness.address(), 80);
    let listener = packets.namespace(witness).within(|| TcpListener::bind(at)).unwrap();
    let connect = || {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.bind((attacker.address(), 0).into())?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        runtime.block_on(async { socket.connect(at.into()).await?.into_std() })
    };
    let mut player = packets.namespace(attacker).within(connect).unwrap();
    player.set_nonblocking(false).unwrap();
    let mut gateway = listener.accept().unwrap().0;
    for end in [&player, &gateway] {
        let name = getsockopt(end, sockopt::TcpCongestion).unwrap();
        assert!(name.to_string_lossy().starts_with("cubic"), "{name:?}");
    }

    let (sent, mut got) = (Vec::from_iter((0..100_000_u32).map(|at| (at % 251) as u8)), Vec::new());
    thread::scope(|scope| {
        let sent = &sent;
        scope.spawn(move || gateway.write_all(sent).unwrap());
        player.read_to_end(&mut got).unwrap();
    });
    assert!(got == sent);
    let links = packets.sample().links;
    let Traffic { bytes, passed, dropped } = links[1][0].players;
    assert!(bytes > 100_000 && bytes <= 1_500 * passed && dropped > 0, "{links:?}");
    assert_eq!(links[0][0].players.passed + links[1][0].peers.passed, 0);
}

#[test]
fn a_namespace_does_not_reach_this_machines_own_ports() {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let connect = || TcpStream::connect(listener.local_addr()?);
    let packets = PacketNetwork::start(&Network::default(), 1, 1, 1).unwrap();
    assert!(packets.namespace(Party::Lab).within(connect).is_err());
    assert!(connect().is_ok());
}
