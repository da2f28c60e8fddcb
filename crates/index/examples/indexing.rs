//! What the index costs for full ticks:
//! `cargo run --release -p hollowmere-index --example indexing FOLDER TICKS TICK_MS KEEP_TICKS`.
//!
//! A tick comes every `TICK_MS`, or later if the index is 8 behind. Each has 18,000 actions, all of different citizens, which is
//! the worst case. The processor time is the whole process's, so it includes compaction.

use hollowmere_index::{Entries, Index, Source};
use hollowmere_protocol::{ActionId, Domain, Tick};
use rustix::time::{ClockId, clock_gettime};
use std::{
    fs,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

const ACTIONS: u32 = 18_000;
const LOOKUPS: u32 = 2_000;

struct Town(AtomicU64);

fn id(tick: Tick, nth: u32) -> ActionId {
    Domain::ACTION.hash_encoded(&(tick, nth))
}

impl Source for Town {
    fn newest(&self) -> Tick {
        Tick(self.0.load(Relaxed))
    }

    async fn receipts(&self, tick: Tick) -> Option<Entries> {
        let citizen = |nth| 5 * nth + u32::from(id(tick, nth).0[31] % 5);
        Some((0..ACTIONS).map(|nth| (citizen(nth), id(tick, nth))).collect())
    }
}

fn processor_us() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut args = std::env::args().skip(1);
    let folder = tempfile::tempdir_in(args.next().expect("name a folder")).unwrap();
    let [ticks, tick_ms, keep_ticks] =
        [(); 3].map(|()| args.next().expect("three numbers").parse::<u64>().unwrap());
    let (town, index) = (Town(0.into()), Index::new(folder.path().join("index"), keep_ticks));
    let measure = async {
        let (began, before) = (Instant::now(), processor_us());
        while index.covered().end <= Tick(ticks) {
            let due = began.elapsed().as_millis() as u64 / tick_ms;
            town.0.store(ticks.min(due).min(index.covered().end.0 + 8), Relaxed);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let actions = ticks as f64 * f64::from(ACTIONS);
        println!("{:.0} actions a second", actions / began.elapsed().as_secs_f64());
        println!("{:.2} µs of processor time an action", (processor_us() - before) / actions);
        let tables = bytes(&folder.path().join("index/keyspaces"));
        println!("{:.1} bytes of tables an action", tables as f64 / actions);
        println!("{} MB of journals", (bytes(folder.path()) - tables) / 1_000_000);

        let before = processor_us();
        for nth in 0..LOOKUPS {
            let tick = Tick(1 + u64::from(nth) * 7 % ticks);
            assert_eq!(index.places(id(tick, nth), tick).await.unwrap().items[0].tick, tick);
            index.ticks(41 * nth, tick).await.unwrap();
        }
        println!("{:.0} µs a lookup", (processor_us() - before) / f64::from(2 * LOOKUPS));
    };
    tokio::select! {
        never = index.keep(&town) => match never {},
        () = measure => {}
    }
}
