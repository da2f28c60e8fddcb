//! No crowd makes an area unservable, and those who stop playing leave the scene.

use hollowmere_client::{Follow, Now, Seen};
use hollowmere_game::{Context, Game};
use hollowmere_protocol::{
    Action, ActionBody, Area, CROWD_MAX, CrowdMeter, Header, Inputs, WorldParams,
    account::{AccountVerb, NAME_BYTES_MAX},
    api::{REPLY_BYTES_MAX, SceneUpdate, Update},
    encode,
    keys::{SecretKey, Signature},
};
use hollowmere_rules::{self as rules, Hollowmere, Verb};
use hollowmere_state::*;
use hollowmere_testing::{MemoryDisk, TestCommittee, first_world};
use std::{collections::BTreeSet, ops::Range, sync::Arc};

const AREA: Area = Area { x: 0, y: 0 };

struct Story {
    committee: TestCommittee,
    executor: Executor,
    world: World,
    header: Header,
}

impl Story {
    fn new(params: WorldParams) -> Self {
        let params = WorldParams { citizen_slots: 50_000, ..params };
        let world = first_world(&params);
        let committee = TestCommittee::new(4, 0, params, world.roots());
        let executor = Executor::new(committee.founding.clone(), &Hollowmere, Threads::ONE);
        Self { header: committee.founding.first_header(), committee, executor, world }
    }

    /// One area with as many things as a world may have.
    fn in_one_area() -> Self {
        let params = WorldParams {
            areas_per_side: 1,
            ..WorldParams::derive(1, 0, rules::AREA_THINGS_MAX, 0)
        };
        let fits = |params| Hollowmere.check(&Context::new(&params)).is_ok();
        assert!(fits(params) && !fits(WorldParams { entities: params.entities + 1, ..params }));
        Self::new(params)
    }

    fn act(&mut self, ids: Range<u32>, verb: impl borsh::BorshSerialize) -> Executed {
        let (key, tick) = (SecretKey::from_seed(&[1; 32]).public(), self.header.tick + 1);
        let action = |citizen| {
            let verb = hollowmere_protocol::encode(&verb).into();
            let body =
                ActionBody { world: [0; 4], citizen, key, sequence: tick.0, expiry: tick, verb };
            Action { body, signature: Signature([0; 64]) }
        };
        let inputs = Inputs::new(ids.map(action).collect());
        let executed = self.executor.execute(&self.world, &self.header, &inputs).unwrap();
        (self.world, self.header) = (executed.world.clone(), executed.header);
        executed
    }

    fn wait(&mut self) -> Executed {
        self.act(0..0, Verb::Say { text: String::new() })
    }

    fn count(&self, part: u8) -> usize {
        self.world.scene(AREA).sights().filter(|(key, _)| key.part() == part).count()
    }
}

/// A player who verifies every tick, and what its gateway remembers of it.
struct Viewer {
    citizen: u32,
    meter: CrowdMeter,
    seen: Option<Seen>,
}

impl Viewer {
    fn of(citizen: u32) -> Self {
        Self { citizen, meter: CrowdMeter::default(), seen: None }
    }

    /// Returns the thinning, and the length of the surroundings.
    fn follow(&mut self, story: &Story, tick: &Executed) -> (u8, usize) {
        let (citizen, founding) = (self.citizen, &story.committee.founding);
        let centre = (tick.world.area_of(citizen).unwrap(), founding.world.areas_per_side);
        let held =
            self.seen.as_ref().map(|it| (it.surroundings.as_ref().unwrap().centre, &tick.deltas));
        let around = tick.world.surroundings(centre, citizen, held, &mut self.meter);
        let (thinning, length) = (around.thinning, encode(&around).len());
        let update = Update {
            certificate: story.committee.certificate(tick.header, 0..3),
            receipts: Some(tick.receipts.prove(citizen)),
            record: Some(tick.world.prove_entity(citizen)),
            surroundings: Some(around),
        };
        let (now, follow) = (Now::on_one_clock(0), Follow::Citizen(citizen));
        let seen =
            Seen::verify(update, 0, now, self.seen.as_ref(), follow, founding, None).unwrap();
        assert_eq!(seen.centre().is_some(), thinning == 0, "only a whole crowd can be resumed");
        self.seen = Some(seen);
        (thinning, length)
    }
}

fn join() -> AccountVerb {
    AccountVerb::Join { name: "n".repeat(NAME_BYTES_MAX) }
}

fn say() -> Verb {
    Verb::Say { text: "s".repeat(rules::SPEECH_BYTES_MAX) }
}

#[test]
fn the_longest_surroundings_fit_a_reply_with_room_to_spare() {
    let mut story = Story::in_one_area();
    // With the longest name and speech, a citizen takes 167 bytes.
    let shown_count = CROWD_MAX.bytes / 167;
    story.act(0..2 * shown_count, join());
    story.act(0..2 * shown_count, say());
    let around = story.world.surroundings((AREA, 1), 0, None, &mut CrowdMeter::default());
    let [SceneUpdate::Whole(scene)] = &around.scenes[..] else { panic!("nothing was held") };
    assert_eq!(
        scene.changes().filter(|(key, _)| !key.is_fixture()).count(),
        3 * shown_count as usize
    );
    let shares = |viewer| {
        let around = story.world.surroundings((AREA, 1), viewer, None, &mut CrowdMeter::default());
        matches!(&around.scenes[0], SceneUpdate::Whole(other) if other.0.as_ptr() == scene.0.as_ptr())
    };
    assert!(shares(2) && !shares(1), "those who are shown the same share one copy");
    // Eight more areas have things, and a delta may also remove all that the player held.
    let things: usize =
        scene.changes().filter(|it| it.0.is_fixture()).map(|it| 5 + it.1.len()).sum();
    let longest = encode(&around).len() + 8 * things + 3 * 5 * CROWD_MAX.count as usize;
    assert!(longest < REPLY_BYTES_MAX.min(1_200_000), "{longest}");
}

#[test]
fn a_citizen_who_comes_and_goes_at_the_limit_costs_the_others_only_its_own_bytes() {
    let mut story = Story::new(WorldParams::derive(1, 0, 183 * 9, 0));
    let (near, far) = (rules::Area { x: 0, y: 0 }, rules::Area { x: 2, y: 2 });
    story.act(0..CROWD_MAX.count + 1, join());
    let (gathered, mut viewer) =
        (story.act(0..CROWD_MAX.count + 1, Verb::Travel { area: near }), Viewer::of(0));
    viewer.follow(&story, &gathered);
    for area in [far, near, far, near] {
        let tick = story.act(2..3, Verb::Travel { area });
        assert!(matches!(viewer.follow(&story, &tick), (1, ..1_000)));
    }
    // Where few are, all are shown at once.
    let tick = story.act(0..2, Verb::Travel { area: far });
    assert_eq!(viewer.follow(&story, &tick).0, 0);
}

#[test]
fn seven_thousand_who_walk_all_the_time_are_shown_whole_and_if_they_shout_they_are_thinned() {
    let (mut story, mut viewer) = (Story::in_one_area(), Viewer::of(7_777));
    let alone = story.act(7_777..7_778, join());
    viewer.follow(&story, &alone);
    let walk = Verb::Travel { area: rules::Area { x: 0, y: 0 } };
    for round in 0..7 {
        let tick =
            if round == 0 { story.act(0..7_000, join()) } else { story.act(0..7_000, &walk) };
        assert_eq!(viewer.follow(&story, &tick).0, 0);
    }
    let mut shout = || {
        let tick = story.act(0..7_000, say());
        viewer.follow(&story, &tick)
    };
    let updates: [_; 4] = std::array::from_fn(|_| shout());
    assert!(matches!(updates, [(1, ..450_000), (1 | 2, _), _, (3, ..150_000)]), "{updates:?}");
}

#[test]
fn speech_fades_and_the_idle_leave_and_a_reloaded_world_agrees_in_every_tick() {
    let mut story = Story::in_one_area();
    story.act(0..64, join());
    story.act(0..64, say());
    let (records, mut counts) = (story.world.roots().entities, vec![]);
    let mut viewer = Viewer::of(5);
    let disk = Arc::new(MemoryDisk::default());
    let open = |story: &Story| {
        Store::open(disk.clone(), &story.committee.founding, &Threads::ONE).unwrap()
    };
    for _ in 0..340 {
        let executed = story.wait();
        viewer.follow(&story, &executed);
        assert_eq!(executed.header.entities, records);
        counts.push((story.count(rules::PART_BODY), story.count(rules::PART_SPEECH)));
        if executed.header.tick.is_multiple_of(13) {
            let (store, _) = open(&story);
            store.checkpoint(&story.world, &story.committee.certify(story.header)).unwrap();
            store.close();
            let Opened::Whole(loaded) = open(&story).1 else { panic!("its scenes differ") };
            story.world = loaded.world().clone();
        }
    }
    // Item n is for n + 1 ticks after the last action.
    assert_eq!([18, 50, 298, 330].map(|at| counts[at]), [(64, 64), (64, 0), (64, 0), (0, 0)]);
    assert!(counts.windows(2).all(|pair| pair[0].0 - pair[1].0 <= 2), "the work is spread");

    assert_eq!(story.world.area_of(5), Some(AREA));
    story.act(5..6, Verb::Say { text: String::new() });
    assert_eq!((story.count(rules::PART_NAME), story.count(rules::PART_SPEECH)), (1, 0));
}

#[test]
fn founding_citizens_are_in_no_scene_and_arrivals_are_spread() {
    let mut story = Story::new(WorldParams::derive(1, 100, 183 * 16 * 16, 0));
    let areas = (0..16).flat_map(|x| (0..16).map(move |y| Area { x, y }));
    assert!(areas.clone().all(|area| story.world.scene(area).citizen_count() == 0));

    story.act(1_000..2_600, join());
    let counts = Vec::from_iter(areas.map(|area| story.world.scene(area).citizen_count()));
    assert_eq!(counts.iter().filter(|count| (60..140).contains(*count)).count(), 16);

    story.act(1_000..2_600, Verb::Travel { area: rules::Area { x: 0, y: 0 } });
    let tile = |id| rules::Citizen::decode(&story.world.record(id).unwrap()).unwrap().walk.to;
    assert!(BTreeSet::from_iter((1_000..2_600).map(tile).map(|it| (it.x, it.y))).len() > 600);
}
