//! The links on real sockets.

use hollowmere_network::{
    Address, Channel, Inbox, Network, Outbox, Sockets, To, connect,
    links::{Setup, VERSIONS},
    probe,
};
use hollowmere_protocol::Tick;
use hollowmere_testing::TestCommittee;
use std::{
    collections::BTreeSet,
    io::ErrorKind,
    net::{SocketAddr, UdpSocket},
    process::Command,
    sync::Arc,
    thread,
    time::Duration,
};

/// Its list has only witness 0, if any. Also returns its port.
fn start(seat: usize, listen: &str, first: Option<String>) -> (Arc<Network>, Inbox, u16) {
    start_in(&TestCommittee::of(4), seat, listen, first)
}

fn start_in(
    TestCommittee { founding, keys }: &TestCommittee,
    seat: usize,
    listen: &str,
    first: Option<String>,
) -> (Arc<Network>, Inbox, u16) {
    let inbox = Inbox::new(4);
    let sockets = Sockets::bind(listen.parse().unwrap(), 4).unwrap();
    let setup = Setup {
        founding: founding.clone(),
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
#[cfg(target_os = "linux")]
fn a_running_witness_opens_a_socket_for_each_new_seat_and_reads_them_all() {
    let mut world = TestCommittee::of(4);
    let (_witness, _, port) = start_in(&world, 0, "127.0.0.127:0", None);
    world.add_seats(5, Tick(300));
    // One reading of the kernel's table can skip a socket or repeat it.
    let (own, mut inodes) = (format!("7F00007F:{port:04X}"), BTreeSet::new());
    for _ in 0..1_200 {
        let table = std::fs::read_to_string("/proc/net/udp").unwrap();
        let rows = table.lines().map(|row| Vec::from_iter(row.split_whitespace()));
        inodes.extend(rows.filter(|row| row[1] == own).map(|row| row[9].to_owned()));
        if inodes.len() >= 9 {
            break;
        }
        thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(inodes.len(), 9);
    // Each comes from another port, by which the kernel picks a socket.
    for _ in 0..30 {
        probe(&SocketAddr::from(([127, 0, 0, 127], port)).into(), Duration::from_secs(60)).unwrap();
    }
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
