use super::*;
use crate::{
    Agenda, ClosedCut, Config, Door, Progress,
    cuts::{Cut, Verdict, judge},
    effects::{Effect, Effects},
    lanes::{Batch, Head, Lanes, Sealer, Sealing},
    testing::Scene,
};
use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use hollowmere_host::{
    files::{Folder, Partition},
    time::{Instant, Now},
};
use hollowmere_network::{Channel, Inbox, Outbox, PeerTable, To};
use hollowmere_protocol::{Hash, Tick, keys};
use std::{sync::Arc, time::Duration};

const FIRST: Tick = Tick(5);

fn scene() -> Scene {
    let mut scene = Scene::new();
    scene.hand_over(FIRST);
    scene
}

#[test]
fn a_voter_refuses_a_cut_beyond_its_committees_last_tick() {
    let Scene { founding, lanes, .. } = scene();
    let (old, now) = (founding.committees.founders(), Now::on_one_clock(60_000));
    let parent = Cut::first(old);
    let verdict = |closed| {
        let cut = parent.next(closed, &vec![Vec::new(); 4]);
        judge(&founding, old, (&parent, &cut), &lanes, (Tick(0), Tick(0)), now)
    };
    assert!(matches!(verdict(FIRST - 1), Verdict::Vote(_)));
    assert!(matches!(verdict(FIRST), Verdict::Refuse(_)));
    assert_eq!(Cut::first(founding.committees.newest()).closed, FIRST - 1);
}

#[test]
fn a_batch_of_one_epoch_cannot_fork_its_owners_lane_in_the_next() {
    let scene = scene();
    let (founding, batch) = (&scene.founding, scene.batch(0, Head::default(), 0));
    let is_signed = founding.committees.iter().map(|committee| {
        let namespace = Batch::namespace(committee);
        let mut signed = Vec::new();
        batch.add_signatures(&mut signed, &namespace, founding, committee).unwrap();
        keys::verify_all(&signed, &mut rand::rng())
    });
    assert_eq!(Vec::from_iter(is_signed), [true, false]);
}

/// Seals until the boundary of `tick`, and returns how many actions went into batches.
fn seal_for(tick: Tick, sealer: &mut Sealer, scene: &Scene) -> usize {
    let mut lanes = Lanes::new(scene.founding.clone(), scene.peers.clone(), Tick(0));
    let sealing = Sealing {
        work_max: None,
        bytes_max: usize::MAX,
        is_leader: false,
        nonce: 7,
        announce: false,
        cap: Some(scene.founding.tick_work),
    };
    let (mut effects, due) = (Effects::default(), scene.founding.boundary_ms(tick));
    for ms in [due - 530, due - 330, due - 130] {
        sealer.seal(sealing, &mut lanes, &mut effects, Now::on_one_clock(ms));
    }
    let sent = std::iter::from_fn(|| effects.pop()).filter_map(|effect| match effect {
        Effect::Send(_, _, bytes) => Batch::parse(bytes, &scene.founding),
        _ => None,
    });
    sent.map(|batch| batch.actions.len()).sum()
}

#[test]
fn two_epochs_share_the_door_and_what_misses_the_last_cut_goes_into_the_next_lane() {
    let (scene, door) = (scene(), Door::default());
    let founding = &scene.founding;
    let [mut old, mut new] = [Tick(1), FIRST].map(|tick| {
        let (committee, key) = (founding.committees.at(tick).clone(), scene.keys[0].ed25519());
        Sealer::new(founding.clone(), committee, 0, key.clone(), door.clone(), Instant::default())
    });
    door.put_back(scene.actions(2));
    assert_eq!(seal_for(FIRST - 1, &mut new, &scene), 0);
    assert_eq!(seal_for(FIRST - 1, &mut old, &scene), 2);

    let last = Cut { closed: FIRST - 1, ..Cut::first(founding.committees.founders()) };
    old.handle_final(&last, 512, false);
    assert_eq!(seal_for(FIRST, &mut old, &scene), 0);
    assert_eq!(seal_for(FIRST, &mut new, &scene), 2);
}

#[test]
fn a_final_cut_of_the_next_epoch_makes_no_proposal_of_this_one_final() {
    let agenda = |ticks: &[u64], final_tick| {
        let cut = |&tick| ClosedCut {
            digest: Hash::EMPTY,
            ticks: Tick(tick)..=Tick(tick),
            closed_at: Instant::default(),
            lanes: Vec::new(),
            shares: Vec::new(),
            seeds: Default::default(),
        };
        Agenda { cuts: ticks.iter().map(cut).map(Arc::new).collect(), final_tick: Tick(final_tick) }
    };
    let old = agenda(&[3, 4], 3);
    let waiting = old.followed_by(&agenda(&[5], 4), FIRST);
    assert_eq!((waiting.final_tick, waiting.cuts.len()), (Tick(3), 3));
    let begun = old.followed_by(&agenda(&[5], 5), FIRST);
    assert_eq!(begun.final_tick, FIRST);
    assert_eq!([3, 4, 5].map(|tick| begun.cut_of(Tick(tick)).is_some()), [true, false, true]);
}

#[test]
fn a_log_is_whole_only_by_descent_from_the_newest_earlier_one() {
    deterministic::Runner::default().start(|context| async move {
        let key = &Scene::new().keys[0];
        let inherits = async |epoch| {
            inherit_log(&context, Epoch(epoch), None, key, None).await.unwrap();
            has_log(&context, &log_name(Epoch(epoch)), key).await.unwrap()
        };
        assert!(!inherits(1).await, "the disk is empty");
        found_log(&context, key).await.unwrap();
        assert!(inherits(3).await, "it has voted in no epoch between");

        delete_logs_before(&context, Epoch(3), None).await.unwrap();
        assert!(!inherits(2).await, "it has forgotten the chain, and may have voted there");
        Log::create(&context, &log_name(Epoch(4)), key.secret_number(), b"junk").await.unwrap();
        assert!(!inherits(5).await, "its newest log is lost");
    });
}

#[test]
fn a_reopened_epoch_hands_down_the_log_of_its_generation_and_no_other() {
    deterministic::Runner::default().start(|context| async move {
        let (key, generation) =
            (&Scene::new().keys[0], Generation { id: Hash([7; 32]), base: FIRST });
        let reopened = Some((Epoch(0), generation));
        let is_whole = async || is_whole_before(&context, Epoch(2), reopened, key).await.unwrap();
        found_log(&context, key).await.unwrap();
        assert!(!is_whole().await, "the first generation's log was kept, and its own is lost");
        crate::delete_generation(&context, Epoch(0), None).await.unwrap();
        crate::begin_generation(&context, Epoch(0), generation, key).await.unwrap();
        assert!(is_whole().await);
        delete_logs_before(&context, Epoch(2), reopened).await.unwrap();
        assert!(!is_whole().await, "the generation's log outlives its epoch");
    });
}

#[test]
fn a_log_that_was_found_old_hands_down_no_whole_one() {
    let ((), disk) = deterministic::Runner::default().start_and_recover(|context| async move {
        let key = &Scene::new().keys[0];
        found_log(&context, key).await.unwrap();
        let opened =
            Log::open(context.child("log"), "lanes", 1 << 20, key.secret_number()).await.unwrap();
        Journal::recover(opened.log, &opened.entries).set_old();
        context.sleep(Duration::from_secs(1)).await;
    });
    deterministic::Runner::from(disk).start(|context| async move {
        assert!(!is_whole_before(&context, Epoch(1), None, &Scene::new().keys[0]).await.unwrap());
    });
}

struct Nobody;

impl Outbox for Nobody {
    fn send(&self, _: To, _: Channel, _: Bytes) {}
}

#[test]
fn a_log_that_was_torn_as_it_began_begins_again_and_a_longer_one_is_lost() {
    for (length, is_whole) in [(0, true), (9, true), (4_096, false)] {
        deterministic::Runner::default().start(|context| async move {
            let key = &Scene::new().keys[0];
            found_log(&context, key).await.unwrap();
            let folder = Partition { storage: context.child("disk"), name: log_name(Epoch(1)) };
            folder.open(0).await.unwrap().0.write_and_sync(0, vec![0; length]).await.unwrap();
            inherit_log(&context, Epoch(1), None, key, None).await.unwrap();
            assert_eq!(is_whole_before(&context, Epoch(2), None, key).await.unwrap(), is_whole);
        });
    }
}

#[test]
fn an_outage_of_the_disk_as_a_log_is_inherited_does_not_lose_it() {
    deterministic::Runner::default().start(|context| async move {
        let key = &Scene::new().keys[0];
        found_log(&context, key).await.unwrap();
        let (faults, always) =
            (context.storage_fault_config(), commonware_utils::probability!(1.0));
        faults.write().read_rate = Some(always);
        faults.write().sync_rate = Some(always);
        let inherited = inherit_log(&context, Epoch(1), None, key, None).await;
        assert!(inherited.is_err(), "the start would go on to make a log that is lost");
        *faults.write() = Default::default();
        inherit_log(&context, Epoch(1), None, key, None).await.unwrap();
        assert!(is_whole_before(&context, Epoch(2), None, key).await.unwrap());
    });
}

/// An instance also ends when its disk is full, and that can happen to all witnesses at once.
#[test]
fn a_log_outlives_its_instance_until_its_last_tick_is_no_longer_needed() {
    deterministic::Runner::default().start(|context| async move {
        let Scene { founding, keys, .. } = scene();
        let key = keys[0].clone();
        found_log(&context, &key).await.unwrap();
        let committee = founding.committees.newest().clone();
        let status = Status { has_read_log: true, ..Status::default() };
        let (previous, progress) = (watch::Sender::new(status), watch::Sender::default());
        let config = Config {
            founding,
            committee,
            previous: Some(previous.subscribe()),
            key: key.clone(),
            nonce: 1,
            outbox: Arc::new(Nobody),
            inbox: Inbox::new(4),
            peers: PeerTable::default(),
            door: Door::default(),
            capacity: scene().founding.capacity(),
            threads: 1,
            lost_attestations: false,
            mark: Default::default(),
            is_disk_old: false,
            reopened: None,
            standing_word: Default::default(),
            word: watch::Sender::default().subscribe(),
            began_by: watch::channel(None).1,
            elsewhere: watch::Sender::default().subscribe(),
            progress: progress.subscribe(),
        };
        let _ordering = crate::start(context.child("ordering"), config);
        let is_kept = async || {
            context.sleep(Duration::from_secs(1)).await;
            has_log(&context, &log_name(Epoch(0)), &key).await.unwrap()
        };
        assert!(is_kept().await);
        drop(previous);
        assert!(is_kept().await, "the founders are still voting");
        progress.send_replace(Progress { keep_after: FIRST, ..Progress::default() });
        assert!(!is_kept().await);
    });
}

#[test]
fn an_epoch_waits_for_the_log_of_an_ended_one_to_close() {
    deterministic::Runner::default().start(async |context| {
        let key = hollowmere_testing::TestCommittee::of(4).keys[0].clone();
        found_log(&context, &key).await.unwrap();
        let folder = Partition { storage: context.child("ended"), name: log_name(Epoch(0)) };
        let file = folder.open(0).await.unwrap();
        let close = async {
            context.sleep(Duration::from_secs(1)).await;
            drop(file);
        };
        futures::join!(inherit_log(&context, Epoch(2), None, &key, None), close).0.unwrap();
        assert!(has_log(&context, &log_name(Epoch(2)), &key).await.unwrap());
    });
}
