//! Updates that are made before their certificate comes.

mod stage;

use hollowmere_gateway::{Limits, Next, Serving, Session};
use hollowmere_protocol::{
    Action, Tick,
    api::{Follow, Reply, Request},
    encode,
};
use stage::{
    Stage,
    port::{Backstage, Raw},
    say,
};
use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

const CITIZEN: u32 = 3;

/// One player on a real port, beside a session that makes each update from the certified tick.
struct Scene {
    backstage: Arc<Backstage>,
    serving: Serving,
    player: Raw,
    reference: Session,
}

impl Scene {
    async fn new() -> Self {
        let (backstage, serving) = Backstage::serve(Stage::new(4, 100, 0), Limits::default(), 2);
        backstage.advance();
        let hello = Request::Hello(backstage.hello(Follow::Citizen(CITIZEN), None));
        let mut reference = Session::new(backstage.founding.clone());
        reference.handle_frame(&encode(&hello), true, &backstage.recent.borrow(), |_| Ok(()));
        let mut player = Raw::open(&serving).await;
        player.send(hello).await;
        let mut scene = Self { backstage, serving, player, reference };
        scene.expect_the_certified_update().await;
        scene
    }

    fn says(&self, sequence: u64, text: &str) -> Vec<Action> {
        vec![self.backstage.stage.lock().sign(CITIZEN, sequence, Tick(50), &say(text))]
    }

    /// Returns once the update is made, and a pong shows that nothing of it was sent.
    async fn prepare(&mut self, actions: Vec<Action>) {
        let prepared = &self.serving.gateway.counters.updates_prepared;
        let before = prepared.load(SeqCst);
        let upcoming = self.backstage.stage.lock().execute(actions);
        self.backstage.upcoming.send_replace(Some(Arc::new(upcoming)));
        while prepared.load(SeqCst) == before {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        self.player.send(Request::Ping(7)).await;
        assert_eq!(self.player.reply().await, Some(Reply::Pong(7)));
    }

    async fn certify(&mut self, actions: Vec<Action>) {
        *self.backstage.lane.lock() = Some(actions);
        self.backstage.advance();
        self.expect_the_certified_update().await;
    }

    async fn expect_the_certified_update(&mut self) {
        let next = self.reference.poll(&self.backstage.recent.borrow());
        let Next::Send(expected) = next else { panic!("a tick was certified") };
        assert_eq!(self.player.reply().await, Some(expected));
    }

    fn released_count(&self) -> u64 {
        self.serving.gateway.counters.updates_released.load(SeqCst)
    }
}

#[tokio::test]
async fn a_prepared_update_waits_for_its_certificate_and_is_then_the_usual_one() {
    let mut scene = Scene::new().await;
    for sequence in 1..=3 {
        let actions = scene.says(sequence, "soon");
        scene.prepare(actions.clone()).await;
        scene.certify(actions).await;
    }
    scene.certify(Vec::new()).await;
    assert_eq!(scene.released_count(), 3);
}

#[tokio::test]
async fn nothing_leaves_of_a_prepared_tick_that_is_never_certified() {
    let mut scene = Scene::new().await;
    scene.prepare(scene.says(1, "undone")).await;
    scene.certify(scene.says(1, "certified")).await;
    scene.certify(Vec::new()).await;
    assert_eq!(scene.released_count(), 0);
}
