//! What keeping history costs on a real disk: `measure FOLDER TICKS ACTIONS_PER_TICK IN_FLIGHT`.

use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Supervisor, tokio as runtime};
use futures::{StreamExt, stream};
use hollowmere_history::{Archive, Config, History};
use hollowmere_host::time::Monotonic;
use hollowmere_protocol::keys::{PublicKey, Signature};
use hollowmere_protocol::{
    Action, ActionBody, Header, Inputs, Receipt, Receipts, Tick, TickRecord,
};
use hollowmere_testing::TestCommittee;
use rand::RngExt;
use rayon::prelude::*;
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

fn record(committee: &TestCommittee, tick: Tick, action_count: u64) -> Arc<TickRecord> {
    let mut rng = rand::rng();
    let actions = (0..action_count).map(|sequence| {
        // 40,000 citizens online among 400,000, a few of them far busier than the rest.
        let citizen = (rng.random::<f64>().powf(2.5) * 40_000.0) as u32 * 10;
        let (key, verb) = (PublicKey(rng.random()), rng.random::<[u8; 7]>().to_vec().into());
        let body = ActionBody { world: [0; 4], citizen, key, sequence, expiry: tick, verb };
        Action { body, signature: Signature(rng.random()) }
    });
    let inputs = Inputs::new(actions.collect());
    let receipt = |it: &Action| (it.citizen, Receipt::new(it, Bytes::from_static(&[1; 12])));
    let receipts = Receipts::new(inputs.iter().map(receipt));
    let first = committee.founding.first_header();
    let header = Header { tick, inputs: inputs.root(), receipts: receipts.root(), ..first };
    Arc::new(TickRecord::new(committee.certificate(header, 0..3), inputs, &receipts))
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
    let committee = TestCommittee::of(4);
    let records: Vec<_> =
        (1..=ticks).into_par_iter().map(|tick| record(&committee, Tick(tick), actions)).collect();
    let config = Config::new(committee.founding, Archive::folder(&folder.join("archive")).unwrap());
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
            // A witness's log stays short too.
            while history.status().unarchived_bytes > 48 << 20 {
                context.sleep(Duration::from_millis(50)).await;
            }
        }
        println!("appended in {:.1?}; the log held up to {log_bytes_max} bytes", start.elapsed());
        report("append", times);
        let [own, kernel] =
            [0, 1].map(|at| (processor_ns()[at] - before[at]) / (ticks * actions).max(1));
        println!("processor time for an action: {own} ns, and {kernel} ns in the kernel");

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
    });
}
