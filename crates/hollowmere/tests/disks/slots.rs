//! Entering a world that has few slots, on real processes.

use crate::world::World;
use futures::{SinkExt, StreamExt};
use hollowmere_bot::{Bot, Error};
use hollowmere_client::{Follow, SecretKey, connect, join};
use hollowmere_protocol::{WorldParams, account, api::Request, decode};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};
use tokio_tungstenite::tungstenite::Message;

const VACANT: u32 = 10;

async fn small_world() -> World {
    let params = WorldParams { citizen_slots: 4 + VACANT, ..WorldParams::derive(11, 4, 200, 0) };
    let mut world = World::found_with(params, 200, 0);
    world.start_all().await;
    world
}

/// Passes one connection on to the witness, and notes what each hello follows.
async fn relay(mut stream: TcpStream, url: &str, followed: &Mutex<Vec<Follow>>) -> Option<()> {
    let mut head = [0; 14];
    stream.peek(&mut head).await.ok()?;
    if &head != b"GET /v1/stream" {
        let mut witness = TcpStream::connect(&url["http://".len()..]).await.ok()?;
        return copy_bidirectional(&mut stream, &mut witness).await.ok().map(drop);
    }
    let mut player = tokio_tungstenite::accept_async(stream).await.ok()?;
    let mut witness = connect(url).await.ok()?;
    loop {
        tokio::select! {
            frame = witness.next() => player.send(frame?.ok()?).await.ok()?,
            frame = player.next() => {
                let frame = frame?.ok()?.into_data();
                if let Request::Hello(hello) = decode(&frame).ok()? {
                    followed.lock().push(hello.follow);
                }
                witness.send(Message::binary(frame)).await.ok()?;
            }
        }
    }
}

/// In a full world, each such stream would wait through the whole line.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newcomer_opens_no_stream_for_an_id_that_is_taken() {
    let world = small_world().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses: Arc<[_]> = [format!("http://{}", listener.local_addr().unwrap())].into();
    let (url, followed) = (world.nodes[0].url.clone(), Arc::new(Mutex::new(Vec::new())));
    let noted = followed.clone();
    tokio::spawn(async move {
        let streams =
            futures::stream::repeat(()).then(async |()| listener.accept().await.unwrap().0);
        streams.for_each_concurrent(None, async |it| _ = relay(it, &url, &noted).await).await
    });
    let mut taken = Vec::new();
    // The last draws among seven that are taken, and so gives up once in 10^10 runs.
    for newcomer in 0..VACANT as u8 - 2 {
        let key = SecretKey::from_seed(&[newcomer; 32]);
        let joined = join(world.founding.clone(), addresses.clone(), &key, "Ada", |_| Ok(()));
        let own = Follow::Citizen(joined.await.unwrap().join.citizen);
        let followed = std::mem::take(&mut *followed.lock());
        // A join that expires on a busy machine draws again, so other vacant ids may be among them.
        assert!(followed.contains(&own), "{followed:?}");
        assert!(!followed.iter().any(|it| taken.contains(it)), "{followed:?}");
        taken.push(own);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bot_does_not_come_back_as_a_citizen_that_has_lapsed() {
    let world = small_world().await;
    let url = &world.nodes[0].url;
    let mut bot = Bot::join(url, None, "Ada").await.unwrap();
    let lapse = bot.now() + account::lapse_ticks(&world.founding.world);
    while bot.player.next_tick().await.tick().0 <= lapse {}
    assert!(matches!(Bot::rejoin(url, None, bot.citizen, bot.secret).await, Err(Error::Stranger)));
}
