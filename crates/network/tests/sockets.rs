//! The links on real sockets.

use hollowmere_network::{
    Address, Channel, Inbox, Network, Outbox, Sockets, To, connect,
    links::{Setup, VERSIONS},
    probe,
};
use hollowmere_testing::TestCommittee;
use std::{io::ErrorKind, net::UdpSocket, sync::Arc, thread, time::Duration};

/// Its list has only witness 0, if any. Also returns its port.
fn start(seat: usize, listen: &str, first: Option<String>) -> (Arc<Network>, Inbox, u16) {
    let (TestCommittee { founding, keys }, inbox) = (TestCommittee::of(4), Inbox::new(4));
    let sockets = Sockets::bind(listen.parse().unwrap(), 4).unwrap();
    let setup = Setup {
        founding,
        key: keys[seat].ed25519().clone(),
        addresses: first.iter().map(|it| ("witness-0".into(), it.parse().unwrap())).collect(),
        versions: VERSIONS,
        build: String::new(),
        inbox: Arc::new(inbox.clone()),
    };
    (connect(setup, sockets.clone(), sockets.clone()).unwrap(), inbox, sockets.address().port())
}

#[test]
fn a_witness_dials_names_and_either_kind_of_address_wherever_it_listens() {
    let mut cases = vec![("127.0.0.1:0", "localhost", "127.0.0.2:0")];
    if UdpSocket::bind("[::1]:0").is_ok() {
        cases.push(("[::1]:0", "[::1]", "127.0.0.1:0"));
        cases.push(("127.0.0.1:0", "127.0.0.1", "[::1]:0"));
        cases.push(("[::]:0", "127.0.0.3", "[::]:0"));
    }
    for (listen, host, callers) in cases {
        let (_callee, inbox, port) = start(0, listen, None);
        let (caller, ..) = start(1, callers, Some(format!("{host}:{port}")));
        let heard = (0..1_200).find_map(|_| {
            caller.send(To::One(0), Channel::Batches, vec![7; 100_000].into());
            thread::sleep(Duration::from_millis(50));
            inbox.try_recv(Channel::Batches)
        });
        assert!(heard == Some((1, vec![7; 100_000].into())), "{callers} to {listen}");
    }
}

#[test]
fn a_port_that_a_witness_has_is_refused_to_another() {
    let first = Sockets::bind("127.0.0.1:0".parse().unwrap(), 4).unwrap();
    let refusal = Sockets::bind(first.address(), 4).err().map(|error| error.kind());
    assert_eq!(refusal, Some(ErrorKind::AddrInUse));
}

#[test]
fn a_probe_tells_a_witness_from_a_port_that_drops_packets() {
    let (_witness, _, port) = start(0, "127.0.0.1:0", None);
    probe(&Address::Name("localhost".into(), port), Duration::from_secs(60)).unwrap();
    let blocked = UdpSocket::bind("127.0.0.1:0").unwrap();
    let silence = probe(&blocked.local_addr().unwrap().into(), Duration::from_millis(300));
    assert_eq!(silence.unwrap_err().kind(), ErrorKind::TimedOut);
}
