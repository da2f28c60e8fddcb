//! Open bugs of gateways and clients. Each test is expected to fail, and names the bug's analysis.

mod stage;

use hollowmere_game::{Applied, Call, Context, EntityId, Game, Json, Ledger, Subject};
use hollowmere_gateway::{Config, Gateway, Limits};
use parking_lot::Mutex;
use stage::{Stage, port::Backstage};
use std::thread::{self, ThreadId};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// Notes the threads on which it describes.
#[derive(Debug)]
struct Spy(Mutex<Vec<ThreadId>>);

impl Game for Spy {
    fn name(&self) -> &'static str {
        hollowmere_rules::Hollowmere.name()
    }

    fn version_newest(&self) -> u32 {
        hollowmere_rules::Hollowmere.version_newest()
    }

    fn first(&self, _: &Context, _: EntityId, _: &mut dyn Ledger) {}

    fn join(&self, _: &Context, _: EntityId, _: &str, _: &mut dyn Ledger) -> Vec<u8> {
        Vec::new()
    }

    fn apply(&self, _: &Context, _: &Call, _: &mut dyn Ledger) -> Applied {
        Applied::default()
    }

    fn describe(&self, _: &Context, _: Subject) -> Option<Json> {
        self.0.lock().push(thread::current().id());
        None
    }
}

/// journal/bugs/describe-blocks-the-gateway.md
#[tokio::test]
#[should_panic(expected = "the rules ran on the thread that serves players")]
async fn a_reader_makes_the_rules_describe_on_no_thread_that_serves_players() {
    static SPY: Spy = Spy(Mutex::new(Vec::new()));
    let (backstage, _) = Backstage::serve(Stage::new(4, 4, 0), Limits::default(), 1);
    let game: &'static dyn Game = &SPY;
    let gateway = Gateway::new(backstage, Config { game: Some(game.into()), ..Config::default() });
    let serving = gateway.serve_here(([127, 0, 0, 1], 0).into()).unwrap();
    let mut reader = TcpStream::connect(serving.address).await.unwrap();
    reader.write_all(b"GET /v1/entities/0 HTTP/1.0\r\n\r\n").await.unwrap();
    reader.read_u8().await.unwrap();
    let (threads, own) = (SPY.0.lock().clone(), thread::current().id());
    assert!(!threads.is_empty());
    assert!(!threads.contains(&own), "the rules ran on the thread that serves players");
}
