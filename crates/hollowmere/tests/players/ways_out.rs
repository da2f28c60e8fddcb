//! Proxies, web firewalls and redirects, for HTTP and the stream alike.

use crate::world::World;
use axum::{Router, response::Redirect};
use parking_lot::Mutex;
use std::{net::Ipv6Addr, sync::Arc};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpSocket, TcpStream},
};

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

async fn head(stream: &mut TcpStream) -> std::io::Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await?.into());
    }
    Ok(head)
}

/// A proxy that takes everything to one witness. Returns its address, and the heads of the requests in lower case.
async fn proxy(world: &World) -> (String, Arc<Mutex<Vec<String>>>) {
    let ((listener, address), heads) = (listen().await, Arc::new(Mutex::new(Vec::new())));
    let (witness, seen) = (world.urls[0].replace("http://", ""), heads.clone());
    tokio::spawn(async move {
        while let Ok((mut player, _)) = listener.accept().await {
            let (witness, seen) = (witness.clone(), seen.clone());
            tokio::spawn(async move {
                let mut request = head(&mut player).await?;
                if request.starts_with("CONNECT") {
                    seen.lock().push(request.to_lowercase());
                    player.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
                    request = head(&mut player).await?;
                }
                seen.lock().push(request.to_lowercase());
                let mut witness = TcpStream::connect(witness).await?;
                witness.write_all(request.as_bytes()).await?;
                copy_bidirectional(&mut player, &mut witness).await
            });
        }
    });
    (address, heads)
}

#[tokio::test]
async fn the_stream_takes_the_proxy_that_http_takes_and_says_who_calls() {
    let world = World::start().await;
    let (proxy, heads) = proxy(&world).await;
    let watch = format!("http_proxy=http://ada:pass@{proxy} hollowmere watch --ticks 1 --at $URL");
    world.run(&format!("no_proxy=127.0.0.1 {watch}")).await.unwrap();
    assert!(heads.lock().is_empty());
    world.run(&watch).await.unwrap();
    let heads = heads.lock();
    for (request, header) in [
        ("/v1/founding ", "proxy-authorization: basic"),
        ("connect 127.0.0.1:", "proxy-authorization: basic"),
        ("/v1/stream ", "user-agent: hollowmere/"),
        ("/v1/stream ", "accept: */*"),
    ] {
        assert!(heads.iter().any(|it| it.contains(request) && it.contains(header)), "{heads:?}");
    }
}

/// Known issue: see `journal/bugs/clients-two-ways-out.md`.
#[tokio::test]
#[should_panic(expected = "the stream never called the proxy")]
async fn the_stream_takes_a_proxy_that_is_reached_over_tls() {
    // The test runs itself once more, since only a new process can be given another environment.
    if let Ok(witness) = std::env::var("PROXIED_WITNESS") {
        let _ = hollowmere_client::connect(&witness).await;
        std::process::exit(0);
    }
    let ((listener, proxy), (_silent, witness)) = (listen().await, listen().await);
    let mut again = tokio::process::Command::new(std::env::current_exe().unwrap());
    again.arg("the_stream_takes_a_proxy_that_is_reached_over_tls").kill_on_drop(true).env_clear();
    again.env("http_proxy", format!("https://{proxy}")).env("PROXIED_WITNESS", witness);
    tokio::select! {
        _ = listener.accept() => {}
        output = again.output() => {
            assert!(String::from_utf8_lossy(&output.unwrap().stdout).contains("running 1 test"));
            panic!("the stream never called the proxy");
        }
    }
}

#[tokio::test]
async fn the_stream_carries_the_credentials_of_its_url_as_http_does() {
    let world = World::start().await;
    let (front, heads) = proxy(&world).await;
    world.run(&format!("hollowmere watch --ticks 1 --at http://ada:p%40ss@{front}")).await.unwrap();
    let header = "authorization: basic YWRhOnBAc3M=".to_lowercase();
    let heads = heads.lock();
    assert!(heads.iter().any(|it| it.contains("/v1/stream ")), "{heads:?}");
    assert!(heads.iter().all(|it| it.contains(&header)), "{heads:?}");
}

/// The command runs with a hosts file of its own, which gives the witness an IPv6 address too.
#[tokio::test]
async fn the_stream_takes_ipv4_where_ipv6_is_silent() {
    let world = World::start().await;
    let port: u16 = world.urls[0].rsplit(':').next().unwrap().parse().unwrap();
    let with_hosts = |command: &str| {
        format!(
            "printf '::1 both.test\\n127.0.0.1 both.test\\n' > hosts\n\
             unshare --mount sh -c 'mount --bind hosts /etc/hosts && {command}'"
        )
    };
    let socket =
        TcpSocket::new_v6().and_then(|it| it.bind((Ipv6Addr::LOCALHOST, port).into()).map(|()| it));
    let (Ok(socket), Ok(_)) = (socket, world.run(&with_hosts("true")).await) else {
        return eprintln!("skipped: this needs root, and IPv6 on the loopback");
    };
    // Once its queue is full, a listener answers no call.
    let _listener = socket.listen(0).unwrap();
    let _filler = TcpStream::connect((Ipv6Addr::LOCALHOST, port)).await.unwrap();
    world
        .run("hollowmere join Ada --at $URL; sed -i 's|http://|gone://|' citizen.json")
        .await
        .unwrap();
    let watch = format!("hollowmere watch --ticks 1 --at http://both.test:{port}");
    world.run(&with_hosts(&watch)).await.unwrap();
}

#[tokio::test]
async fn no_request_follows_a_redirect() {
    let world = World::start().await;
    let ((inside, heads), (listener, cheat)) = (proxy(&world).await, listen().await);
    let target = format!("http://{inside}/v1/founding");
    let router = Router::new().fallback(async move || Redirect::temporary(&target));
    tokio::spawn(axum::serve(listener, router).into_future());
    let cheat = format!("http://{cheat}");
    let refused = hollowmere_client::discover(&cheat, None).await.err().unwrap().to_string();
    assert!(refused.contains("redirects to") && refused.contains(&inside), "{refused}");
    assert!(hollowmere_client::connect(&cheat).await.is_err());
    assert_eq!(hollowmere_client::prove_present(&world.founding, &cheat).await, None);
    assert!(heads.lock().is_empty());
}
