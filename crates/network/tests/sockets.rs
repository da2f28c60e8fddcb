//! The links on real sockets.

use hollowmere_network::{
    Address, Channel, Inbox, Network, Outbox, Sockets, To, connect,
    links::{Setup, VERSIONS},
    probe,
};
use hollowmere_testing::TestCommittee;
use std::{
    io::ErrorKind,
    net::{SocketAddr, UdpSocket},
    process::Command,
    sync::Arc,
    thread,
    time::Duration,
};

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

/// Runs itself again in a network namespace, whose one device is too narrow for a link's datagrams.
#[test]
fn a_probe_does_not_pass_a_path_that_is_too_narrow_for_a_link() {
    const INSIDE: &str = "HOLLOWMERE_TEST_IN_A_NAMESPACE";
    if std::env::var_os(INSIDE).is_some() {
        let (_witness, _, port) = start(0, "127.0.0.1:0", None);
        let address = SocketAddr::from(([127, 0, 0, 1], port)).into();
        return assert!(probe(&address, Duration::from_secs(3)).is_err(), "the probe passed");
    }
    let in_a_namespace = |program: &std::path::Path| {
        let mut command = Command::new("unshare");
        let script = r#"ip link set lo up mtu 1200 && exec "$0" too_narrow_for_a_link"#;
        command.args(["--map-root-user", "--net", "sh", "-c", script]).arg(program);
        command.env(INSIDE, "1").status().is_ok_and(|status| status.success())
    };
    if !in_a_namespace("true".as_ref()) {
        return eprintln!("skipped: this needs `ip`, and the right to make a network namespace");
    }
    assert!(in_a_namespace(&std::env::current_exe().unwrap()));
}
