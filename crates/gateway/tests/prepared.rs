//! Updates that are made before their certificate comes.

mod stage;

use hollowmere_gateway::{Limits, Next, Serving, Session};
use hollowmere_protocol::{
    Action, Tick,
    api::{Follow, Hello, Reply, Request, VERSION, VERSION_MIN},
    encode,
    packed::Packing,
};
use hollowmere_rules::{Area, Verb};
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
const CITIZENS: u32 = 1_500;

/// One player on a real port, beside a session that makes each update from the certified tick.
struct Scene {
    backstage: Arc<Backstage>,
    serving: Serving,
    player: Raw,
    reference: Session,
    unpacking: Packing,
}

impl Scene {
    async fn new(version: u16) -> Self {
        let (backstage, serving) =
            Backstage::serve(Stage::new(4, CITIZENS, 0), Limits::default(), 2);
        backstage.advance();
        let hello =
            Request::Hello(Hello { version, ..backstage.hello(Follow::Citizen(CITIZEN), None) });
        let mut reference = Session::new(backstage.founding.clone());
        reference.handle_frame(&encode(&hello), true, &backstage.recent.borrow(), |_| Ok(()));
        let mut player = Raw::open(&serving).await;
        player.send(hello).await;
        let mut scene =
            Self { backstage, serving, player, reference, unpacking: Packing::default() };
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
        let expected = self.unpacking.unpack(self.reference.pack(expected)).unwrap();
        assert_eq!(self.player.reply().await, Some(expected));
    }

    fn released_count(&self) -> u64 {
        self.serving.gateway.counters.updates_released.load(SeqCst)
    }
}

#[tokio::test]
async fn a_prepared_update_waits_for_its_certificate_and_is_then_the_usual_one() {
    for version in VERSION_MIN..=VERSION {
        let mut scene = Scene::new(version).await;
        for sequence in 1..=3 {
            let actions = scene.says(sequence, "soon");
            scene.prepare(actions.clone()).await;
            scene.certify(actions).await;
        }
        scene.certify(Vec::new()).await;
        assert_eq!(scene.released_count(), 3);
    }
}

#[tokio::test]
async fn nothing_leaves_of_a_prepared_tick_that_is_never_certified() {
    let mut scene = Scene::new(VERSION).await;
    scene.prepare(scene.says(1, "undone")).await;
    scene.certify(scene.says(1, "certified")).await;
    scene.certify(Vec::new()).await;
    assert_eq!(scene.released_count(), 0);
}

#[tokio::test]
async fn a_player_of_version_1_is_sent_nothing_packed_and_every_proof_of_receipts() {
    let mut scene = Scene::new(1).await;
    for _ in 0..3 {
        scene.backstage.advance();
        // A packed update of an idle citizen has no receipts.
        let Some(Reply::Update(update)) = scene.player.reply().await else { panic!() };
        assert!(update.receipts.is_some());
    }
}

#[tokio::test]
async fn an_update_that_the_socket_took_in_part_is_finished_before_anything_else() {
    let mut scene = Scene::new(VERSION).await;
    let all_do = |scene: &Scene, sequence, verb: &dyn Fn(u32) -> Verb| {
        let stage = scene.backstage.stage.lock();
        Vec::from_iter((0..CITIZENS).map(|it| stage.sign(it, sequence, Tick(50), &verb(it))))
    };
    scene.certify(all_do(&scene, 0, &|_| Verb::Travel { area: Area { x: 0, y: 0 } })).await;
    // These come to a megabyte, which is several times what the kernel takes for a player who does not read.
    let sent_before = scene.serving.gateway.counters.bytes_sent.load(SeqCst);
    for sequence in 1..=12 {
        let talk = all_do(&scene, sequence, &|_| say(&format!("{sequence:a>50}")));
        *scene.backstage.lane.lock() = Some(talk);
        scene.backstage.advance();
        scene.player.send(Request::Ping(sequence)).await;
    }
    let (mut ticks, mut pongs) = (Vec::new(), Vec::new());
    for _ in 0..24 {
        match scene.player.reply().await {
            Some(Reply::Pong(number)) => pongs.push(number),
            Some(Reply::Update(update)) => {
                let next = scene.reference.poll(&scene.backstage.recent.borrow());
                ticks.push(update.certificate.header.tick.0);
                assert!(matches!(next, Next::Send(Reply::Update(expected)) if expected == update));
            }
            other => panic!("{other:?}"),
        }
    }
    assert_eq!((ticks, pongs), (Vec::from_iter(3..=14), Vec::from_iter(1..=12)));
    assert!(scene.serving.gateway.counters.bytes_sent.load(SeqCst) - sent_before > 1_000_000);
}
