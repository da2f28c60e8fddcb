//! Times one gateway sending full-size ticks to real, verifying clients, without any ordering.
//!
//! `cargo run --release --example fanout -- PLAYERS CROWD THREADS`, where PLAYERS of the 40,000 online use
//! this gateway and CROWD of the 40,000 stand in one area. The ticks are executed beforehand and handed over
//! on their boundaries. The players are a second process, for the limit on open files. They also send
//! actions at the peak's rate, which are timed to the door and then dropped.

#[path = "../tests/stage/mod.rs"]
mod stage;

use hollowmere_client::{CertificateCache, Config, Event, Follow, Player};
use hollowmere_gateway::Limits;
use hollowmere_protocol::{
    Action, EntityId, Founding, Tick, api::Request, encode, keys::SecretKey,
};
use hollowmere_testing::{Load, Traffic};
use stage::{Stage, port::Backstage};
use std::{
    collections::BTreeSet,
    io::Write,
    process::{Command, Stdio},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Time to make the world and execute its ticks; then to log in; then the measured ticks.
const LEAD: Duration = Duration::from_secs(50);
const WALKING: u64 = 20;
const LOGIN: u64 = WALKING + 10;
const LAST: u64 = LOGIN + 25;

fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    match numbers[..] {
        [players, crowd, threads] => serve(players, crowd as u32, threads),
        [] => play(),
        _ => panic!("give PLAYERS CROWD THREADS"),
    }
}

fn serve(players: usize, crowd: u32, threads: usize) {
    let founded_at_ms = hollowmere_client::now_ms() + LEAD.as_millis() as u64 - WALKING * 600;
    let mut stage = Stage::new(64, 400_000, founded_at_ms);
    let founding = stage.founding.clone();
    let load = Load { crowd, ..Load::uneven(40_000, 18_000) };
    let mut traffic = Traffic::new(&stage.ticks[0].world, &founding.world, load, 5);
    let mut online = BTreeSet::new();
    for tick in 1..=LAST {
        let inputs = traffic.inputs(&stage.ticks.last().unwrap().world, Tick(tick));
        online.extend(inputs.iter().map(|action| action.citizen).filter(|_| tick <= WALKING));
        stage.advance(inputs.to_vec());
        traffic.handle_executed(stage.ticks.last().unwrap().executed.as_ref().unwrap());
    }
    let recents: Vec<_> = (0..=LAST).map(|tick| Arc::new(stage.recent(Tick(tick)))).collect();
    // All players come from one address.
    let (connections_per_address, player_mb_per_address_per_s) = (u32::MAX, u32::MAX);
    let limits = Limits {
        link_mbit_s: 10_000,
        connections_per_address,
        player_mb_per_address_per_s,
        messages_per_address_per_s: u32::MAX,
        ..Limits::default()
    };
    let (backstage, serving) = Backstage::serve(stage, limits, threads);
    let show = |tick: Tick| {
        let wait = founding.boundary(tick).duration_since(SystemTime::now());
        std::thread::sleep(wait.expect("this machine is too slow for the lead time"));
        backstage.recent.send_replace(recents[tick.0 as usize].clone());
    };
    show(Tick(WALKING));

    let citizens: Vec<_> = online.into_iter().take(players).collect();
    let mut child = Command::new(std::env::current_exe().unwrap());
    let mut child = child.stdin(Stdio::piped()).spawn().unwrap();
    let orders = serde_json::json!((founding.to_json(), serving.address, citizens));
    write!(child.stdin.take().unwrap(), "{orders}").unwrap();
    Tick(WALKING + 1).through(Tick(LOGIN)).for_each(show);
    let (cpu_before, mut written) = (cpu_ms(), Vec::new());
    for tick in LOGIN + 1..=LAST {
        show(Tick(tick));
        written.push(serving.gateway.counters.delivery_us.load(Relaxed) as f64 / 1000.0);
    }
    let cpu = (cpu_ms() - cpu_before) / (LAST - LOGIN) as f64;
    child.wait().unwrap();
    let admissions = backstage.admissions.lock();
    let measured = admissions.iter().filter(|(_, at)| *at > founding.boundary(Tick(LOGIN)));
    let delays = measured.map(|&(sent_us, at)| (unix_us(at) - sent_us) as f64 / 1000.0);
    println!("an action: admitted after {} ms", spread(delays.collect()));
    println!("gateway: {cpu:.0} ms of processor a tick; last write after {} ms", spread(written));
}

fn unix_us(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_micros() as u64
}

/// Its sequence number is the time.
fn send_timed_action(player: &mut Player, citizen: EntityId, key: &SecretKey) {
    let Some(tick) = player.client().seen().map(|seen| seen.tick()) else { return };
    let (founding, now_us) = (player.client().founding(), unix_us(SystemTime::now()));
    let action = Action::sign(founding, key, citizen, now_us, tick + 50, "verb".into());
    player.send_untracked(encode(&Request::Submit(action)).into());
}

/// Of this process, on Linux.
fn cpu_ms() -> f64 {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let stats = threads.flat_map(|it| std::fs::read_to_string(it.path().join("schedstat")));
    stats.map(|it| it.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e6).sum()
}

fn spread(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    let at = |percent: usize| values[(values.len() - 1) * percent / 100];
    format!("p50 {:.0}, p99 {:.0}, max {:.0}", at(50), at(99), at(100))
}

#[tokio::main(worker_threads = 12)]
async fn play() {
    let (founding, address, citizens): (String, String, Vec<EntityId>) =
        serde_json::from_reader(std::io::stdin()).unwrap();
    let founding = Arc::new(Founding::from_json(founding.as_bytes()).unwrap());
    let (addresses, cache) = (Arc::from([address]), Arc::new(CertificateCache::default()));
    let follow = |citizen| {
        let config = Config::new(Follow::Citizen(citizen), None, vec![0]);
        let config = Config { certificates: Some(cache.clone()), ..config };
        let mut player = Player::new(founding.clone(), Arc::clone(&addresses), config);
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(u64::from(citizen) % 3000)).await;
            let key =
                SecretKey::of_founding_citizen(player.client().founding().world.seed, citizen);
            let (mut ticks, mut beat) =
                (Vec::new(), tokio::time::interval(Duration::from_millis(1333)));
            while ticks.len() < (LAST - LOGIN) as usize {
                let event = tokio::select! {
                    event = player.next() => event,
                    _ = beat.tick() => {
                        send_timed_action(&mut player, citizen, &key);
                        continue;
                    }
                };
                match event {
                    Event::Tick(seen) if seen.tick() > Tick(LOGIN) => {
                        let age = player.client().founding().boundary(seen.tick()).elapsed();
                        let age_ms = age.unwrap().as_secs_f64() * 1000.0;
                        ticks.push((age_ms, !seen.receipts.is_empty(), seen.frame_bytes));
                    }
                    Event::Left { trouble, .. } => eprintln!("citizen {citizen} left: {trouble}"),
                    _ => {}
                }
            }
            (ticks, player)
        })
    };
    let players = Vec::from_iter(citizens.into_iter().map(follow));
    tokio::time::sleep(founding.boundary(Tick(LOGIN)).duration_since(SystemTime::now()).unwrap())
        .await;
    let cpu_before = cpu_ms();
    let players = futures::future::try_join_all(players).await.unwrap();
    let cpu_us = (cpu_ms() - cpu_before) * 1000.0 / (LAST - LOGIN) as f64 / players.len() as f64;
    for (who, has_receipt) in [("with a receipt", true), ("idle", false)] {
        let ticks = players.iter().flat_map(|it| &it.0).filter(|tick| tick.1 == has_receipt);
        println!("{who}: verified after {} ms", spread(ticks.map(|tick| tick.0).collect()));
    }
    let bytes = players.iter().map(|it| it.0.iter().map(|tick| tick.2).sum::<usize>());
    let kbit_s = bytes.map(|bytes| bytes as f64 * 8.0 / 600.0 / (LAST - LOGIN) as f64);
    println!("a player: {cpu_us:.0} us of processor a tick; kbit/s {}", spread(kbit_s.collect()));
}
