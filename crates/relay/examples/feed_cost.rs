//! Counts a relay's feed, and times both of its ends, without a network.
//!
//! `cargo run --release --example feed_cost -- CITIZENS ONLINE ACTIONS_PER_TICK PLAYERS THREADS`, where PLAYERS of those
//! online use the relay, which has THREADS. The ticks are executed beforehand.

#[path = "../../gateway/tests/stage/mod.rs"]
mod stage;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use hollowmere_gateway::{Feed, Interest, Limits, MachineClock};
use hollowmere_network::Uplink;
use hollowmere_protocol::Tick;
use hollowmere_relay::{Line, Publisher, Relay, Subscriber, Topic, Workers};
use hollowmere_testing::{Load, Traffic};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use stage::{Stage, port::Backstage};
use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WALKING: u64 = 20;
/// The relay asks for a tick before its players come, and the next one has their whole rows.
const FIRST: u64 = WALKING + 3;
const LAST: u64 = FIRST + 12;

/// Notes when the last long answer was ready.
struct Direct(Subscriber, Arc<Mutex<Instant>>);

impl Line for Direct {
    fn is_linked(&self) -> bool {
        true
    }

    fn ask(&self, topic: Topic, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            let answer = self.0.answer(Some(&request).filter(|_| topic == Topic::Feed)?).await?;
            if answer.bytes.len() > 1_000 {
                *self.1.lock() = Instant::now();
            }
            Some(answer.bytes)
        })
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let numbers: Vec<u32> = std::env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    let [citizens, online, actions, players, threads] = numbers[..] else {
        panic!("give CITIZENS ONLINE ACTIONS_PER_TICK PLAYERS THREADS")
    };
    let mut stage = Stage::new(64, citizens, 0);
    let (founding, load) = (stage.founding.clone(), Load::uneven(online, actions as usize));
    let mut traffic = Traffic::new(&stage.ticks[0].world, &founding.world, load, 5);
    let mut seen = BTreeSet::new();
    for tick in 1..=LAST {
        let inputs = traffic.inputs(&stage.ticks.last().unwrap().world, Tick(tick));
        seen.extend(inputs.iter().map(|action| action.citizen));
        stage.advance(inputs.to_vec());
        traffic.handle_executed(stage.ticks.last().unwrap().executed.as_ref().unwrap());
    }
    let ids = seen.into_iter().sample(&mut rand::rng(), players as usize);
    // A witness keeps fewer ticks the fuller they are.
    let kept = (672_000 / actions as usize).max(7);
    let recents = Vec::from_iter((0..=LAST).map(|tick| {
        let mut recent = stage.recent(Tick(tick));
        recent.ticks.drain(..recent.ticks.len().saturating_sub(kept));
        Arc::new(recent)
    }));
    let (backstage, _serving) = Backstage::serve(stage, Limits::default(), 1);
    backstage.recent.send_replace(recents[WALKING as usize].clone());

    let (clock, workers) = (Box::<MachineClock>::default(), Workers::for_witness());
    let publisher = Publisher::new(backstage.clone(), Uplink::default(), clock, workers);
    let (written_at, memory_before) = (Arc::new(Mutex::new(Instant::now())), memory_mb());
    let line = Box::new(Direct(publisher.subscriber(), written_at.clone()));
    let relay = Relay::new(
        founding,
        line,
        Box::<MachineClock>::default(),
        Workers::for_relay(threads as usize),
    );
    let (feed, running) = (relay.feed(), relay.clone());
    tokio::spawn(async move { running.run().await });
    let measure = async |work: BoxFuture<'_, ()>| {
        let (began, before) = (Instant::now(), relay.report().counters.feed_bytes);
        work.await;
        let (took, written) = (began.elapsed(), written_at.lock().duration_since(began));
        let bytes = relay.report().counters.feed_bytes - before;
        [bytes as f64 / 1e3, written.as_secs_f64() * 1e3, (took - written).as_secs_f64() * 1e3]
    };
    let show = |tick: u64| {
        let (backstage, recents, feed) = (&backstage, &recents, &feed);
        Box::pin(async move {
            backstage.recent.send_replace(recents[tick as usize].clone());
            while feed.ticks().newest_tick() != Some(Tick(tick)) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        })
    };

    let [kb, written, read] = measure(show(WALKING)).await;
    println!("loading the scenes: {kb:.0} kB in {:.0} ms", written + read);
    show(WALKING + 1).await;
    let (_following, sender) =
        (feed.follow(&ids, Interest::Citizen), stage::sender("192.0.2.1", 0));
    let fetches = join_all(ids.chunks(1).map(|id| feed.fetch(Tick(WALKING + 1), id, &sender)));
    let [kb, written, read] = measure(Box::pin(async { drop(fetches.await) })).await;
    println!("fetching all players for one tick: {kb:.0} kB in {:.0} ms", written + read);
    let mut ticks = Vec::new();
    for tick in WALKING + 2..=LAST {
        tokio::time::sleep(Duration::from_millis(300)).await;
        ticks.push(measure(show(tick)).await);
    }
    for (at, what) in ["kB", "ms at the witness", "ms at the relay"].into_iter().enumerate() {
        let mut all =
            Vec::from_iter(ticks[(FIRST - WALKING - 1) as usize..].iter().map(|it| it[at]));
        all.sort_by(f64::total_cmp);
        println!(
            "a tick, {what}: median {:.0}, most {:.0}",
            all[all.len() / 2],
            all[all.len() - 1]
        );
    }
    println!("memory of both ends: {} MB", memory_mb().saturating_sub(memory_before));
}

/// Of this process, on Linux.
fn memory_mb() -> u64 {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096 / 1_000_000
}
