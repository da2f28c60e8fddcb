//! The updates that rounds write, held against those of a session that proves everything anew.

mod stage;

use hollowmere_gateway::{Limits, Next, Serving, Session};
use hollowmere_protocol::{
    Action, Tick,
    api::{Follow, Hello, Reply, Request, VERSION, VERSION_MIN},
    encode,
    packed::Packing,
};
use hollowmere_rules::{Area, Verb};
use rand::{RngExt, SeedableRng, rngs::StdRng};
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
        reference.handle_frame(&encode(&hello), true, &**backstage.recent.borrow(), |_| Ok(()));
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

    /// Shows the gateway a tick without its certificate. A pong shows that nothing of it was sent.
    async fn announce(&mut self, actions: Vec<Action>) {
        let upcoming = self.backstage.stage.lock().execute(actions);
        self.backstage.upcoming.send_replace(Some(Arc::new(upcoming)));
        tokio::time::sleep(Duration::from_millis(50)).await;
        self.player.send(Request::Ping(7)).await;
        assert_eq!(self.player.reply().await, Some(Reply::Pong(7)));
    }

    async fn certify(&mut self, actions: Vec<Action>) {
        *self.backstage.lane.lock() = Some(actions);
        self.backstage.advance();
        self.expect_the_certified_update().await;
    }

    async fn expect_the_certified_update(&mut self) {
        let next = self.reference.poll(&**self.backstage.recent.borrow());
        let Next::Send(expected) = next else { panic!("a tick was certified") };
        let expected = self.unpacking.unpack(self.reference.pack(expected)).unwrap();
        assert_eq!(self.player.reply().await, Some(expected));
    }
}

#[tokio::test]
async fn an_upcoming_tick_waits_for_its_certificate() {
    for version in VERSION_MIN..=VERSION {
        let mut scene = Scene::new(version).await;
        for sequence in 1..=3 {
            let actions = scene.says(sequence, "soon");
            scene.announce(actions.clone()).await;
            scene.certify(actions).await;
        }
        scene.certify(Vec::new()).await;
    }
}

#[tokio::test]
async fn nothing_leaves_of_a_prepared_tick_that_is_never_certified() {
    let mut scene = Scene::new(VERSION).await;
    scene.announce(Vec::new()).await;
    scene.certify(scene.says(1, "certified")).await;
    scene.announce(scene.says(2, "undone")).await;
    scene.certify(Vec::new()).await;
}

#[tokio::test]
async fn updates_are_right_while_citizens_talk_and_travel_and_ticks_come_in_rushes() {
    let (mut scene, mut rng) = (Scene::new(VERSION).await, StdRng::seed_from_u64(1));
    let side = scene.backstage.founding.world.areas_per_side as u8;
    for rush in [1, 1, 2, 1, 5, 1, 15, 1, 1, 3].repeat(3) {
        let recent = {
            let mut stage = scene.backstage.stage.lock();
            for _ in 0..rush {
                let (tick, others) = (stage.newest(), [0, 2, 40, 200][rng.random_range(0..4)]);
                let mut actors = Vec::from_iter((0..others).map(|_| rng.random_range(0..CITIZENS)));
                actors.extend(rng.random_bool(0.5).then_some(CITIZEN));
                let actions = actors.into_iter().map(|citizen| {
                    let [x, y] = [(); 2].map(|()| rng.random_range(0..side));
                    let verb = match rng.random_range(0..4) {
                        0 => Verb::Travel { area: Area { x, y } },
                        _ => say(&"a".repeat(rng.random_range(1..60))),
                    };
                    stage.sign(citizen, tick.0, tick + 9, &verb)
                });
                let actions = actions.collect();
                stage.advance(actions);
            }
            stage.recent(stage.newest())
        };
        scene.backstage.recent.send_replace(recent.into());
        for _ in 0..rush {
            scene.expect_the_certified_update().await;
        }
    }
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
                let next = scene.reference.poll(&**scene.backstage.recent.borrow());
                ticks.push(update.certificate.header.tick.0);
                assert!(matches!(next, Next::Send(Reply::Update(expected)) if expected == update));
            }
            other => panic!("{other:?}"),
        }
    }
    assert_eq!((ticks, pongs), (Vec::from_iter(3..=14), Vec::from_iter(1..=12)));
    assert!(scene.serving.gateway.counters.bytes_sent.load(SeqCst) - sent_before > 1_000_000);
}
