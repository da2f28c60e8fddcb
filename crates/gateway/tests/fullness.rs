//! When a gateway that must fetch the proof of a full world looks for it.

mod stage;

use hollowmere_gateway::Limits;
use hollowmere_protocol::{
    Tick,
    api::{Follow, Reply, Request},
};
use stage::{
    Stage,
    port::{Backstage, Raw},
    say,
};
use std::{cell::Cell, future::ready, time::Duration};
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn a_refusal_renews_the_search_for_a_proof_that_was_asked_for_long_ago() {
    let (backstage, serving) = Backstage::serve_paused(Stage::new(4, 4, 0), Limits::default());
    let fetches = Cell::new(0);
    let ask = |_| {
        fetches.set(fetches.get() + 1);
        ready(None)
    };
    let play = async {
        let mut stream = Raw::open(&serving).await;
        stream.send(Request::Hello(backstage.hello(Follow::Citizen(0), None))).await;
        assert_eq!(stream.tick().await, Some(Tick(0)));
        stream.send(Request::Full { after: Tick(0) }).await;
        sleep(Duration::from_secs(4)).await;
        let in_one_search = fetches.get();
        assert!(in_one_search > 0);

        *backstage.lane.lock() = None;
        let action = backstage.stage.lock().sign(0, 0, Tick(50), &say("hi"));
        stream.send(Request::Submit(action)).await;
        while !matches!(stream.reply().await.unwrap(), Reply::Refusal(_)) {}
        sleep(Duration::from_secs(4)).await;
        assert_eq!(fetches.get(), 2 * in_one_search);
    };
    tokio::select! {
        biased;
        never = backstage.fullness.fetch(&backstage.founding, ask, sleep) => match never {},
        () = play => {}
    }
}
