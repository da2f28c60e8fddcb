//! A command whose own network is down for a while, in a world that has no fault.

use crate::world::{World, get, until};
use futures::StreamExt;
use serde_json::Value;
use std::fs;
use tokio::{
    io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

/// A witness's status names the others, to which the command would move instead of waiting.
async fn hide_urls(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut bytes = vec![0; 1 << 16];
    while let length @ 1.. = from.read(&mut bytes).await? {
        for at in 0..length {
            if bytes[at..length].starts_with(b"http://") {
                bytes[at..at + 4].copy_from_slice(b"gone");
            }
        }
        to.write_all(&bytes[..length]).await?;
    }
    Ok(())
}

/// Passes connections on to the first witness. They end when this is dropped.
async fn relay(listener: &TcpListener, world: &World) -> ! {
    let pass_on = async |mut player: TcpStream| {
        let mut witness = TcpStream::connect(&world.urls[0]["http://".len()..]).await.unwrap();
        let ((mut asked, told), (answers, mut asking)) = (player.split(), witness.split());
        tokio::select! {
            _ = io::copy(&mut asked, &mut asking) => {}
            _ = hide_urls(answers, told) => {}
        }
    };
    let players = futures::stream::repeat(()).then(async |()| listener.accept().await.unwrap().0);
    players.for_each_concurrent(None, pass_on).await;
    unreachable!()
}

#[tokio::test]
async fn watch_tells_the_ticks_that_it_skipped_and_the_receipts_in_them() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    // The command must know of no other witness.
    let watch = format!(
        "sed 's|http://|gone://|' citizen.json > watcher.json\n\
         exec hollowmere watch --json --as watcher.json --at http://{} > told",
        listener.local_addr().unwrap()
    );
    let told = async |test: &dyn Fn(&Value) -> bool| {
        let find = async || {
            let text = fs::read_to_string(world.folder.path().join("told")).ok()?;
            text.lines().filter_map(|line| line.parse().ok()).find(test)
        };
        tokio::select! {
            line = until(find) => line,
            never = relay(&listener, &world) => never,
        }
    };
    let story = async {
        told(&|_| true).await;
        let fate = world.run("hollowmere act say word --json --at $URL").await.unwrap();
        let fate: Value = fate.parse().unwrap();
        let tick = fate["tick"].as_u64().unwrap();
        let newest = async || get(&world.urls[0], "/v1/status").await?["newest"].as_u64();
        // A hello spares 24 ticks, and a skip takes 16 more.
        until(async || newest().await.filter(|&newest| newest > tick + 42)).await;

        let line = told(&|line| line["receipts"][0]["action"] == fate["action"]).await;
        assert_eq!((&line["tick"], &line["recalled"]), (&tick.into(), &true.into()));
        let gap = &told(&|line| line["skipped"].is_object()).await["skipped"];
        assert!((gap["from"].as_u64()..=gap["through"].as_u64()).contains(&Some(tick)));
    };
    tokio::select! {
        ended = world.run(&watch) => panic!("{ended:?}"),
        () = story => {}
    }
}

/// journal/bugs/gateways-are-never-learned.md
#[tokio::test]
#[should_panic(expected = "the citizen file has learned no gateway")]
async fn known_issue_a_citizen_file_learns_the_gateways_that_its_own_one_names() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    let path = world.folder.path().join("citizen.json");
    let read = || serde_json::from_slice::<Value>(&fs::read(&path).unwrap()).unwrap();
    let mut file = read();
    file["gateways"] = serde_json::json!([world.urls[0]]);
    fs::write(&path, file.to_string()).unwrap();
    world.run("hollowmere act say hello").await.unwrap();
    let known = read()["gateways"].as_array().unwrap().len();
    assert!(known > 1, "the citizen file has learned no gateway");
}
