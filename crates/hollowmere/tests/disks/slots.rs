//! Entering a world that has few slots, on real processes.

use crate::world::World;
use futures::{SinkExt, StreamExt};
use hollowmere_bot::{Bot, Error};
use hollowmere_client::{Config, Follow, Player, SecretKey, Wait, connect, join, made_citizen};
use hollowmere_protocol::{
    WorldParams,
    account::{self, AccountVerb},
    api::{Hello, Reply, Request},
    decode, encode,
};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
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

#[derive(Default)]
struct Front {
    hellos: Vec<Hello>,
    is_full: bool,
}

/// Stands before the first witness. Returns its address.
async fn start_front(world: &World) -> (Arc<[String]>, Arc<Mutex<Front>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [format!("http://{}", listener.local_addr().unwrap())].into();
    let (url, front) = (world.nodes[0].url.clone(), Arc::<Mutex<Front>>::default());
    let noted = front.clone();
    tokio::spawn(async move {
        let streams =
            futures::stream::repeat(()).then(async |()| listener.accept().await.unwrap().0);
        streams.for_each_concurrent(None, async |it| _ = relay(it, &url, &noted).await).await
    });
    (addresses, front)
}

/// Passes one connection on to the witness, and notes each hello.
async fn relay(mut stream: TcpStream, url: &str, front: &Mutex<Front>) -> Option<()> {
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
                    front.lock().hellos.push(hello);
                    if front.lock().is_full {
                        let wait = Reply::Wait(Wait { ahead: 0, estimate_s: None, return_ms: 2000 });
                        return player.send(Message::binary(encode(&wait))).await.ok();
                    }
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
    let (addresses, front) = start_front(&world).await;
    let mut taken = Vec::new();
    // The last draws among seven that are taken, and so gives up once in 10^10 runs.
    for newcomer in 0..VACANT as u8 - 2 {
        let key = SecretKey::from_seed(&[newcomer; 32]);
        let joined = join(world.founding.clone(), addresses.clone(), &key, "Ada", |_| Ok(()));
        let own = Follow::Citizen(joined.await.unwrap().join.citizen);
        let followed = Vec::from_iter(front.lock().hellos.drain(..).map(|hello| hello.follow));
        // A join that expires on a busy machine draws again, so other vacant ids may be among them.
        assert!(followed.contains(&own), "{followed:?}");
        assert!(!followed.iter().any(|it| taken.contains(it)), "{followed:?}");
        taken.push(own);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newcomer_whose_id_is_taken_while_it_waits_keeps_its_place() {
    let world = small_world().await;
    let (addresses, front) = start_front(&world).await;
    front.lock().is_full = true;
    let [ada, bram] = [1, 2].map(|seed| SecretKey::from_seed(&[seed; 32]));
    let take_its_id = async {
        while front.lock().hellos.is_empty() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        let config = Config::new(front.lock().hellos[0].follow, Some(bram), vec![0]);
        let mut player =
            Player::new(world.founding.clone(), [world.nodes[0].url.clone()].into(), config);
        let verb = AccountVerb::Join { name: "Bram".into() }.encode();
        while !made_citizen(&player.perform(verb.clone()).await.unwrap().1) {}
        front.lock().is_full = false;
    };
    let joining = join(world.founding.clone(), addresses, &ada, "Ada", |_| Ok(()));
    // On a busy machine the second join may expire.
    let _ = tokio::join!(joining, take_its_id);
    let hellos = &front.lock().hellos;
    let second = hellos.iter().find(|hello| hello.follow != hellos[0].follow).unwrap();
    assert!(second.resume.is_some(), "it went to the back of the line");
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
