//! Memory and disk must not follow a world's age. The ignored tests are the full-sized measurements
//! in `bench/results/`; each prints its report as one line of JSON.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant, SystemTime},
};

use hollowmere::{follower::forward, remote::Remotes};
use hollowmere_protocol::{Action, Founding, keys::SecretKey};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::Serialize;
use serde_json::json;

use crate::{
    players::{Players, verb},
    world::{FOLLOWER, WITNESSES, World, until},
};

const DAY: u64 = 144_000;

/// Of each figure, the largest among the nodes.
#[derive(Clone, Copy, Debug, Default, Serialize)]
struct Sample {
    at_s: u64,
    tick: u64,
    memory_mb: u64,
    threads: u64,
    open_files: u64,
    log_mb: u64,
    state_mb: u64,
    archive_mb: u64,
}

/// One sample for each twentieth of the way to `last`, with the most that was seen in it.
async fn watch_until(world: &World, node_count: usize, last: u64) -> Vec<Sample> {
    let (start, nodes) = (Instant::now(), &world.nodes[..node_count]);
    let (mut samples, mut tick) = (vec![Sample::default(); 20], 0);
    while tick < last {
        let saved = async || Some(nodes[0].report().await?.status.saved.0).filter(|&it| it > tick);
        tick = until("another tick", saved).await;
        let sample = &mut samples[((tick - 1) * 20 / last).min(19) as usize];
        (sample.at_s, sample.tick) = (start.elapsed().as_secs(), tick);
        for node in nodes {
            let mb = |folder| {
                let files = node.files(folder).into_iter().flat_map(|file| file.metadata());
                files.map(|file| file.len()).sum::<u64>() >> 20
            };
            let count = |what| {
                std::fs::read_dir(format!("/proc/{}/{what}", node.process_id())).unwrap().count()
                    as u64
            };
            for (most, now) in [
                (&mut sample.memory_mb, node.memory_mb("RssAnon")),
                (&mut sample.threads, count("task")),
                (&mut sample.open_files, count("fd")),
                (&mut sample.log_mb, mb("log")),
                (&mut sample.state_mb, mb("state")),
                (&mut sample.archive_mb, mb("archive")),
            ] {
                *most = now.max(*most);
            }
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    samples.retain(|sample| sample.tick > 0);
    samples
}

/// The last quarter may exceed the first half by a fifth and a little, which is an allocator's noise.
fn assert_flat(samples: &[Sample], last: u64) {
    type Figure = fn(&Sample) -> u64;
    let figures: [(&str, Figure); 4] = [
        ("memory", |it| it.memory_mb),
        ("open files", |it| it.open_files),
        ("the log", |it| it.log_mb),
        ("the state", |it| it.state_mb),
    ];
    for (name, figure) in figures {
        let most = |ticks: std::ops::Range<u64>| {
            samples.iter().filter(|it| ticks.contains(&it.tick)).map(figure).max().unwrap()
        };
        let (early, late) = (most(0..last / 2), most(last * 3 / 4..u64::MAX));
        assert!(late <= early * 6 / 5 + 24, "{name} grew from {early} to {late}: {samples:?}");
    }
}

async fn catch_up(overdue: u64) {
    let mut world = World::found(100, 600, overdue);
    WITNESSES.for_each(|id| world.start(id));
    let samples = watch_until(&world, 4, overdue).await;
    for id in WITNESSES {
        world.recovers(id).await;
    }
    let diary = Players::start(&world.founding, world.urls(WITNESSES), 0..8).finish().await;
    let peak_mb = WITNESSES.map(|id| world.nodes[id].memory_mb("VmHWM")).max();
    println!("{}", json!({ "overdue": overdue, "peak_memory_mb": peak_mb, "samples": samples }));
    assert_eq!(diary.applied_count(), diary.fates.len());
    diary.holds_against(&world, &[&world.nodes[0].url]);
    assert_flat(&samples, overdue);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_world_that_stood_still_certifies_every_overdue_tick_in_bounded_memory() {
    catch_up(4_000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement: about ten minutes"]
async fn a_day_overdue() {
    catch_up(DAY).await;
}

/// Signs for many citizens, a few of them much busier than the rest, and reads no answer.
fn crowd(founding: Arc<Founding>, first: u32, per_s: u64) -> impl Fn() -> Vec<Action> {
    let key = |citizen| (SecretKey::of_founding_citizen(founding.world.seed, citizen), 0);
    let citizens: Vec<_> = (first..founding.world.citizens).map(key).collect();
    let (start, crowd) = (Instant::now(), Mutex::new((citizens, 0, StdRng::seed_from_u64(5))));
    move || {
        let (citizens, sent, chance) = &mut *crowd.lock().unwrap();
        let due = start.elapsed().as_millis() as u64 * per_s / 1000;
        let expiry = founding.tick_at(SystemTime::now()) + 60;
        let action = |_| {
            let at = (chance.random::<f64>().powi(2) * citizens.len() as f64) as usize;
            let (key, sequence) = &mut citizens[at];
            *sequence += 1;
            let verb = verb(*sequence).encode().into();
            Action::sign(&founding, key, first + at as u32, *sequence, expiry, verb)
        };
        (std::mem::replace(sent, due).max(due.saturating_sub(per_s))..due).map(action).collect()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement: about 45 minutes"]
async fn a_day_under_load() {
    let ticks = std::env::var("TICKS").map_or(DAY, |ticks| ticks.parse().unwrap());
    // Much shorter, and an action's life of 100 ticks is over before a cut can name it.
    let (tick_ms, per_s) = (15, 2_000);
    let mut world = World::found(2_000, tick_ms, 0);
    world.start_all().await;
    world.start(FOLLOWER);
    let players = Players::start_asking(&world.founding, world.urls(0..=FOLLOWER), 0..10, true);
    let remotes = Remotes::new(&*world.urls(WITNESSES)).unwrap();
    let take = crowd(world.founding.clone(), 10, per_s);
    let load = forward(remotes, || true, move |_| take());
    let samples = tokio::select! {
        samples = watch_until(&world, 5, ticks) => samples,
        () = load => unreachable!("it runs for ever"),
    };
    let report =
        json!({ "ticks": ticks, "tick_ms": tick_ms, "offered_per_s": per_s, "samples": samples });
    println!("{report}");
    let diary = players.finish().await;
    println!("{} of the players' {} actions applied", diary.applied_count(), diary.fates.len());
    crate::stop(&mut world, diary.last_tick(), 0..=FOLLOWER).await;
    let replayed = world.run(0, &["replay", "--from", "data/archive", "--from", "data/log"]);
    println!("{replayed}");
    let actions: u64 = replayed.split(' ').nth(4).unwrap().parse().unwrap();
    let offered = per_s * ticks * u64::from(tick_ms) / 1000;
    assert!(actions > offered / 2, "there was no load: {actions} of {offered} actions");
    diary.holds_against_disk_of(&world, FOLLOWER);
    assert_flat(&samples, ticks);
}
