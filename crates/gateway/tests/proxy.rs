//! The shipped configuration of nginx, without TLS, and scaled down to 60 players.

mod stage;

use hollowmere_gateway::{Limits, Serving};
use socket2::{Domain, Socket, Type};
use stage::{Stage, port::Backstage};
use std::{
    fs,
    io::{Read, Write},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream},
    path::PathBuf,
    process::{Child, Command},
    thread::sleep,
    time::Duration,
};

const CONNECTIONS: usize = 240;
/// Each takes three connections or more.
const UNFINISHED: usize = 2 * CONNECTIONS / 3;
const PLAYER: Ipv4Addr = Ipv4Addr::new(127, 1, 1, 1);
const HALF_A_HEAD: &str = "GET /v1/status HTTP/1.1\r\nHost: a\r\n";
const NGINX: &str = "/usr/sbin/nginx";
const STREAM_MODULE: &str = "/usr/lib/nginx/modules/ngx_stream_module.so";

struct Proxy(Child, PathBuf);

impl Drop for Proxy {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait(), fs::remove_dir_all(&self.1));
    }
}

fn bound(address: Ipv4Addr) -> Socket {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_reuse_address(true).unwrap();
    socket.bind(&SocketAddr::from((address, 0)).into()).unwrap();
    socket
}

fn send(from: Ipv4Addr, to: SocketAddr, request: &str) -> Option<TcpStream> {
    let socket = bound(from);
    socket.connect(&to.into()).ok()?;
    let mut stream = TcpStream::from(socket);
    stream.write_all(request.as_bytes()).ok().map(|()| stream)
}

fn is_served(player: Ipv4Addr, address: SocketAddr, headers: &str) -> bool {
    let (stream, mut head) =
        (send(player, address, &format!("{HALF_A_HEAD}{headers}\r\n")), [0; 12]);
    stream.is_some_and(|mut it| it.read_exact(&mut head).is_ok()) && head.ends_with(b"200")
}

/// Gives `trial` the address of a proxy that has served this player once. `None` without nginx.
fn with_proxy(player: Ipv4Addr, trial: impl FnOnce(SocketAddr) -> bool) -> Option<bool> {
    with_site(player, |site| trial(site.address))
}

struct Site {
    address: SocketAddr,
    /// Answers a PROXY line with the keys by which that client's network and address are counted.
    keys: SocketAddr,
    witness: Serving,
}

fn has_ipv6() -> bool {
    TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_ok()
}

fn with_site<T>(player: Ipv4Addr, trial: impl FnOnce(Site) -> T) -> Option<T> {
    if !fs::exists(NGINX).unwrap() || !fs::exists(STREAM_MODULE).unwrap() {
        assert!(std::env::var_os("CI").is_none(), ".ci/run installs nginx");
        eprintln!("skipped: nginx or its stream module is not installed");
        return None;
    }
    let limits = Limits { trust_forwarded_for: true, ..Limits::default() };
    let (_, serving) = Backstage::serve(Stage::new(4, 4, 0), limits, 1);
    // While these are bound, nobody who asks for any port is given them.
    let reserved = [(); 4].map(|()| bound(Ipv4Addr::LOCALHOST));
    let [address, inner, beyond, keys] =
        reserved.each_ref().map(|it| it.local_addr().unwrap().as_socket().unwrap());
    let listen_ipv6 = format!("listen [::1]:{};", address.port());
    let teller = format!(
        "stream {{ server {{ listen {keys} proxy_protocol; set_real_ip_from 127.0.0.1; \
         return $hollowmere_network$hollowmere_address; }}"
    );
    let front = include_str!("../../../deploy/nginx-stream.conf")
        .replace("stream {", &teller)
        .replace("listen [::]:443;", if has_ipv6() { &listen_ipv6 } else { "" })
        .replace("listen 443", &format!("listen {address}"))
        .replace("127.0.0.1:7443", &inner.to_string())
        .replace("127.0.0.1:7444", &beyond.to_string())
        .replace("hollowmere_network 32", "hollowmere_network 1")
        .replace("hollowmere_beyond 18000", "hollowmere_beyond 8")
        .replace("hollowmere 1000", "hollowmere 3");
    let site = include_str!("../../../deploy/nginx.conf").lines();
    let site = Vec::from_iter(site.filter(|line| !line.contains("ssl_"))).join("\n");
    let site = site
        .replace("127.0.0.1:7443 ssl", &inner.to_string())
        .replace("127.0.0.1:7601", &serving.address.to_string())
        // The attacker does not renew its connections here, so they must not time out.
        .replace("timeout 5s", "timeout 500s");
    let folder = std::env::temp_dir().join(format!("nginx-{}", address.port()));
    fs::create_dir_all(&folder).unwrap();
    let paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let paths = paths.map(|kind| format!("{kind}_temp_path {kind};")).concat();
    let config = format!(
        "load_module {STREAM_MODULE}; daemon off; master_process off; pid pid; error_log log;\n\
         events {{ worker_connections {CONNECTIONS}; }}\n{front}\nhttp {{ access_log off; lingering_timeout 25s; {paths}\n{site}\n}}"
    );
    fs::write(folder.join("nginx.conf"), config).unwrap();
    let mut nginx = Command::new(NGINX);
    nginx.args(["-e", "log", "-c", "nginx.conf", "-p"]).arg(&folder);
    let mut proxy = Proxy(nginx.spawn().unwrap(), folder);

    while !is_served(player, address, "") {
        assert_eq!(proxy.0.try_wait().unwrap(), None, "nginx refuses the configuration");
        sleep(Duration::from_millis(50));
    }
    Some(trial(Site { address, keys, witness: serving }))
}

fn answer_to(request: &str, to: SocketAddr) -> Vec<u8> {
    let (mut stream, mut answer) = (TcpStream::connect(to).unwrap(), Vec::new());
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_to_end(&mut answer).unwrap();
    answer
}

fn status_page(at: SocketAddr) -> String {
    String::from_utf8(answer_to(&format!("{HALF_A_HEAD}Connection: close\r\n\r\n"), at)).unwrap()
}

#[test]
fn a_player_is_served_over_ipv6_within_its_networks_share_and_beyond() {
    if !has_ipv6() {
        return eprintln!("skipped: this machine has no IPv6");
    }
    with_site(PLAYER, |site| {
        let address = SocketAddr::from((Ipv6Addr::LOCALHOST, site.address.port()));
        assert!(status_page(address).starts_with("HTTP/1.1 200"));
        let _share = TcpStream::connect(address).unwrap();
        assert!(status_page(address).starts_with("HTTP/1.1 200"));
    });
}

#[test]
fn connections_are_counted_by_prefixes_however_an_address_is_written() {
    with_site(PLAYER, |site| {
        for client in ["2001:db8::1", "2001:db8:0:1::1", "2001:a0a::", "::1", "10.0.10.7"] {
            let (family, prefixes) = match client.parse().unwrap() {
                IpAddr::V4(it) => (4, [&it.octets()[..3], &it.octets()].concat()),
                IpAddr::V6(it) => (6, [&it.octets()[..6], &it.octets()[..8]].concat()),
            };
            let line = format!("PROXY TCP{family} {client} {client} 1 1\r\n");
            assert_eq!(answer_to(&line, site.keys), prefixes, "{client}");
        }
    });
}

#[test]
fn any_origin_may_read_the_witnesss_answer_and_the_proxys_own() {
    with_site(PLAYER, |site| {
        let served = status_page(site.address);
        drop(site.witness);
        for (answer, status) in [(served, "200"), (status_page(site.address), "502")] {
            // A browser refuses the header if it comes twice.
            let count = answer.to_lowercase().matches("access-control-allow-origin: *").count();
            assert_eq!((&answer[9..12], count), (status, 1), "{answer}");
        }
    });
}

/// Whether a player is served while an address in each of so many networks keeps beginning requests.
fn is_served_beside(networks: usize, unfinished: &str, player: Ipv4Addr) -> Option<bool> {
    with_proxy(player, |address| {
        let begin = |number: usize| {
            // Until nginx has read something, it may close a connection to make room.
            sleep(Duration::from_millis(50));
            send(Ipv4Addr::new(127, 0, 9 + (number % networks) as u8, 1), address, unfinished)
        };
        let _held = Vec::from_iter((0..UNFINISHED).map(begin));
        is_served(player, address, "")
    })
}

#[test]
fn cookies_lock_no_browser_out_of_the_proxy() {
    let (browser, cookies) =
        (Ipv4Addr::new(127, 2, 2, 2), format!("Cookie: a={}\r\n", "x".repeat(20_000)));
    assert_ne!(with_proxy(PLAYER, |address| is_served(browser, address, &cookies)), Some(false));
}

#[test]
fn one_address_that_never_ends_its_bodies_locks_no_player_out_of_the_proxy() {
    let request = "POST /v1/actions HTTP/1.1\r\nHost: a\r\nContent-Length: 500\r\n\r\nx";
    assert_ne!(is_served_beside(1, request, PLAYER), Some(false));
}

#[test]
fn one_address_that_never_ends_its_headers_locks_no_player_out_of_the_proxy() {
    let is_served = is_served_beside(1, HALF_A_HEAD, PLAYER);
    assert_ne!(is_served, Some(false), "the player is not served");
}

#[test]
fn nor_does_it_lock_out_another_address_of_its_network() {
    assert_ne!(is_served_beside(1, HALF_A_HEAD, Ipv4Addr::new(127, 0, 9, 2)), Some(false));
}

#[test]
fn forty_networks_that_never_end_their_headers_lock_no_player_out_of_the_proxy() {
    assert_ne!(is_served_beside(40, HALF_A_HEAD, PLAYER), Some(false));
}

#[test]
fn the_shipped_limits_leave_room_for_the_shares_of_three_hundred_networks() {
    let number_after = |words: &str| -> usize {
        let (_, rest) =
            include_str!("../../../deploy/nginx-stream.conf").split_once(words).unwrap();
        rest.split([';', '.']).next().unwrap().parse().unwrap()
    };
    // A player takes four of nginx's connections, and six beyond its network's share.
    let shares = 4 * 300 * number_after("limit_conn hollowmere_network ");
    let beyond = 6 * number_after("limit_conn hollowmere_beyond ");
    assert!(shares + beyond <= number_after("worker_rlimit_nofile there to "));
}

/// `journal/bugs/many-addresses-fill-the-proxy.md`
#[test]
#[should_panic(expected = "the player is not served")]
fn more_networks_than_the_proxy_has_shares_for_lock_no_player_out() {
    let is_served = is_served_beside(UNFINISHED, HALF_A_HEAD, PLAYER);
    assert_eq!(is_served, Some(true), "the player is not served");
}
