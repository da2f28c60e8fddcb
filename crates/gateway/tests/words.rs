//! What a reader can make the rules describe, where, and at whose cost.

mod stage;

use futures::future::join_all;
use hollowmere_gateway::{Config, Gateway, Limits, Serving};
use hollowmere_protocol::{Tick, area_of};
use hollowmere_rules::{Area, Verb};
use hollowmere_testing::Looping;
use stage::{Stage, port::Backstage};
use std::{thread, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, sleep},
};

/// Also gives the path of a scene.
fn serve(stage: Stage) -> (&'static Looping, [Serving; 2], String) {
    let record = stage.recent(stage.newest()).newest().unwrap().world.record(0);
    let area = area_of(&record.unwrap()).unwrap();
    let limits = Limits { cores: 1, trust_forwarded_for: true, ..Limits::default() };
    let ((backstage, plain), (rules, game)) =
        (Backstage::serve_paused(stage, limits), Looping::leak());
    let gateway = Gateway::new(backstage, Config { limits, game: Some(game), ..Config::default() });
    let serving = gateway.serve_here(([127, 0, 0, 1], 0).into()).unwrap();
    (rules, [serving, plain], format!("/v1/scenes/{}/{}", area.x, area.y))
}

async fn get(serving: &Serving, network: u8, path: &str) -> String {
    let mut socket = TcpStream::connect(serving.address).await.unwrap();
    let head = format!("GET {path} HTTP/1.0\r\nx-forwarded-for: 198.51.{network}.1\r\n\r\n");
    socket.write_all(head.as_bytes()).await.unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.0 200"), "{answer}");
    answer.split_once("\r\n\r\n").unwrap().1.into()
}

#[tokio::test(start_paused = true)]
async fn a_loop_runs_on_no_thread_that_serves_players_and_leaves_its_answer_in_hex() {
    let (rules, [serving, plain], scene) = serve(Stage::new(4, 100, 0));
    for path in ["/v1/entities/0", &scene] {
        let before = rules.calls().len();
        assert_eq!(get(&serving, 0, path).await, get(&plain, 0, path).await);
        assert!(rules.calls().len() > before);
    }
    let (calls, own) = (rules.calls(), thread::current().id());
    assert!(calls.iter().all(|it| it.0 != own), "the rules ran on the thread that serves players");
    assert!(calls.len() > 20 && calls.iter().filter(|it| it.1 == 256).count() == 2);
}

#[tokio::test(start_paused = true)]
async fn a_reader_pays_for_its_fuel_beforehand_and_another_passes_it() {
    let (rules, [serving, _], scene) = &serve(Stage::new(4, 100, 0));
    let began = Instant::now();
    let flood = join_all((0..50).map(|_| get(serving, 0, scene)));
    let other = async {
        sleep(Duration::from_secs(1)).await;
        // A second's worth may go at once.
        assert!(rules.used_units() <= 2 * 6_000 + 512, "{} units", rules.used_units());
        get(serving, 1, "/v1/entities/0").await;
        began.elapsed()
    };
    let (_, answered_after) = tokio::join!(flood, other);
    assert!(answered_after < Duration::from_millis(1_500), "{answered_after:?}");
    assert!(began.elapsed() > Duration::from_secs(2), "the flood was over too soon");
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_a_crowd_does_not_wait_in_the_queue_of_another_who_asked_for_it_first() {
    let (mut stage, area) = (Stage::new(4, 1_000, 0), Area { x: 1, y: 1 });
    let travel = |citizen| stage.sign(citizen, 0, Tick(50), &Verb::Travel { area });
    stage.advance((0..1_000).map(travel).collect());
    let (_, [serving, _], scene) = &serve(stage);
    let views = Vec::from_iter((0..24).map(|viewer| format!("{scene}/{viewer}")));
    let began = Instant::now();
    let flood = join_all(views.iter().map(|view| get(serving, 0, view)));
    let other = async {
        sleep(Duration::from_millis(500)).await;
        get(serving, 1, &views[23]).await;
        began.elapsed()
    };
    let (_, answered_after) = tokio::join!(flood, other);
    assert!(answered_after < began.elapsed() / 2, "{answered_after:?} of {:?}", began.elapsed());
}
