//! What keeping history costs on a real disk: `measure FOLDER TICKS ACTIONS_PER_TICK IN_FLIGHT [plain]`.

use commonware_runtime::{Clock, Runner, Supervisor, tokio as runtime};
use futures::{StreamExt, stream};
use hollowmere_history::{Archive, Config, History, fragments::code::Layout};
use hollowmere_host::time::Monotonic;
use hollowmere_protocol::{Tick, TickRecord, pledge::Code};
use hollowmere_testing::{Load, Town, Traffic};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// As in a witness, which also sets `MIMALLOC_PURGE_DELAY=30000`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The process's own time and the kernel's time for it, in nanoseconds.
fn processor_ns() -> [u64; 2] {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    [13, 14].map(|at| stat.split(' ').nth(at).unwrap().parse::<u64>().unwrap() * 10_000_000)
}

/// Bots play the real game, each at 0.75 actions a second, as at peak.
fn play(ticks: u64, actions: u64) -> (Town, Vec<Arc<TickRecord>>) {
    let online = (actions as u32 * 20 / 9).max(50);
    let params = Town::params(4 * online, 1);
    let mut town = Town::new(4, &params, hollowmere_testing::first_world(&params));
    town.traffic = Traffic::new(&town.world, &params, Load::uneven(online, actions as usize), 1);
    let record = |_| {
        let (inputs, executed) = town.tick();
        let certificate = town.certified().certificate().clone();
        Arc::new(TickRecord::new(certificate, inputs, &executed.receipts))
    };
    let records = (0..ticks).map(record).collect();
    (town, records)
}

/// What a seat of 64 does to share these ticks.
async fn share(history: &History, last: Tick, actions: u64) {
    let now = || processor_ns().iter().sum::<u64>();
    let (mut first, mut spent) = (Tick(1), [0, 0]);
    while first <= last {
        let (began, pack, packed) = (now(), history.pack(first, last).await.unwrap(), now());
        Layout::encode(Code(16), first..=pack.last, &pack.parts, &[63]).unwrap();
        spent = [spent[0] + packed - began, spent[1] + now() - packed];
        first = pack.last.next();
    }
    let [packing, coding] = spent.map(|ns| ns / (last.0 * actions).max(1));
    println!("sharing an action: {packing} ns to verify and pack it, and {coding} ns to code it");
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{what}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let folder = PathBuf::from(&arguments[1]);
    let [ticks, actions, in_flight] = [2, 3, 4].map(|at| arguments[at].parse::<u64>().unwrap());
    let (town, records) = play(ticks, actions);
    let founding = town.committee.founding;
    let archive = Archive::folder(&folder.join("archive")).unwrap();
    let mut config = Config::new(founding.clone(), archive.clone());
    config.mend_bytes_per_s = 1 << 30;
    if arguments.get(5).is_some_and(|it| it == "plain") {
        config.pack_file_bytes = u64::MAX;
    }
    let runner = runtime::Config::new().with_storage_directory(folder.join("log"));
    runtime::Runner::new(runner).start(|context| async move {
        let history =
            &History::open(Monotonic::new(context.child("history")), config).await.unwrap();
        let (start, mut log_bytes_max) = (Instant::now(), 0);
        let before = processor_ns();
        let appends = stream::iter(&records).map(async |record| {
            let start = Instant::now();
            history.append(record.clone()).await.unwrap();
            start.elapsed()
        });
        let mut appends = appends.buffered(in_flight as usize);
        let mut times = Vec::new();
        while let Some(time) = appends.next().await {
            if times.len() % 64 == 0 {
                log_bytes_max = history.status().log_bytes.max(log_bytes_max);
            }
            times.push(time);
            // Quicker than a world, but slow enough for the archive to keep up.
            context.sleep(Duration::from_micros(3 * actions)).await;
        }
        while history.status().unarchived_bytes > 16 << 20 {
            context.sleep(Duration::from_millis(500)).await;
        }
        println!("appended in {:.1?}; the log held up to {log_bytes_max} bytes", start.elapsed());
        report("append", times);
        let [own, kernel] =
            [0, 1].map(|at| (processor_ns()[at] - before[at]) / (ticks * actions).max(1));
        println!("processor time for an action: {own} ns, and {kernel} ns in the kernel");
        let sizes = archive.store().list(None).map(|object| object.unwrap().size);
        let bytes = sizes.fold(0, async |sum, size| sum + size).await;
        let archived = archive.read(&founding, Tick(1)).newest().await.unwrap().0 * actions;
        println!("the archive has {:.1} bytes for an action", bytes as f64 / archived as f64);

        let (mut first, mut again) = (Vec::new(), Vec::new());
        for record in records.iter().step_by(records.len().div_ceil(100)) {
            for times in [&mut first, &mut again] {
                let start = Instant::now();
                let proof = history.receipts(record.tick()).await.unwrap().receipts.prove(0);
                times.push(start.elapsed());
                proof.verify(0, &record.certificate.header).unwrap();
            }
        }
        report("an old tick's receipts", first);
        report("the same again", again);
        share(history, Tick(ticks.min(48)), actions).await;
    });
}
