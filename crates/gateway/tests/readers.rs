//! How followers and other readers share a gateway's rate, on a paused clock.

mod stage;

use futures::{StreamExt, stream};
use hollowmere_gateway::{Limits, Serving};
use hollowmere_protocol::{Tick, encode};
use stage::{Stage, port::Backstage};
use std::{sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::Instant,
};

const NEWEST: Tick = Tick(300);

fn serve() -> (Arc<Backstage>, Serving) {
    let mut stage = Stage::new(4, 4, 0);
    for _ in 0..NEWEST.0 {
        stage.advance(Vec::new());
    }
    let limits = Limits { follower_mb_per_s: Some(1), trust_forwarded_for: true, ..<_>::default() };
    Backstage::serve_paused(stage, limits)
}

async fn ask(serving: &Serving, network: u8, topic: &str, body: &[u8]) {
    let mut socket = TcpStream::connect(serving.address).await.unwrap();
    let head = format!(
        "POST /v1/peer/{topic} HTTP/1.1\r\nhost: x\r\nx-forwarded-for: 198.51.{network}.1\r\n\
         content-length: {}\r\n\r\n",
        body.len()
    );
    socket.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
}

/// How many of 100 answers go to followers, beside readers of an old tick. Each has a network to itself.
async fn followers_share(followers: u8, readers: u8) -> usize {
    let (backstage, serving) = &serve();
    *backstage.read_bytes.lock() = 80_000;
    let following = (0..followers).flat_map(|network| [(network, NEWEST); 4]);
    let readers = following.chain((0..readers).flat_map(|it| [(followers + it, Tick(1)); 2]));
    let read = async |(network, tick): (u8, Tick)| {
        ask(serving, network, "history", &encode(&tick)).await;
        network
    };
    let answers = stream::select_all(readers.map(|it| stream::repeat(it).then(read).boxed_local()));
    // The first are paid from what the rate had saved up.
    let served: Vec<u8> = answers.skip(100).take(100).collect().await;
    served.into_iter().filter(|&network| network < followers).count()
}

#[tokio::test(start_paused = true)]
async fn one_reader_of_old_ticks_gets_no_more_than_each_of_four_followers() {
    let share = followers_share(4, 1).await;
    assert!(share >= 70, "the followers got {share}%");
}

#[tokio::test(start_paused = true)]
async fn readers_of_old_ticks_leave_followers_half_of_the_rate() {
    let share = followers_share(1, 20).await;
    assert!(share >= 40, "the follower got {share}%");
}

#[tokio::test(start_paused = true)]
async fn a_reader_pays_for_the_leaves_that_it_has_hashed_however_short_the_answer() {
    let ((_backstage, serving), began) = (serve(), Instant::now());
    for _ in 0..17 {
        ask(&serving, 0, "snapshot", &[0; 64_000]).await;
    }
    assert!(began.elapsed() >= Duration::from_secs(3), "it took only {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_source_names_its_run_only_to_a_follower_that_asks_for_it() {
    let (_backstage, serving) = serve();
    let hops = async |body: &[u8]| {
        let mut socket = TcpStream::connect(serving.address).await.unwrap();
        let head = format!("POST /v1/peer/hops HTTP/1.0\r\ncontent-length: {}\r\n\r\n", body.len());
        socket.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
        let mut answer = Vec::new();
        socket.read_to_end(&mut answer).await.unwrap();
        answer.split_off(answer.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4)
    };
    let (plain, with_run) = (hops(&[]).await, hops(&encode(&true)).await);
    assert_eq!(plain, encode(&(Some(0u8), true)));
    assert_eq!(with_run.strip_prefix(&plain[..]).map(<[u8]>::len), Some(8));
    assert_eq!(hops(&encode(&true)).await, with_run);
}
