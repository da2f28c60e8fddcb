//! Benchmarks of one witness's state, without a network or signatures. `bench/state.md` has the
//! commands and what they gave. Limit the cores with `taskset`.

mod download;
mod only;
mod stage;
mod ticks;

use crate::run::write_json;
use anyhow::Result;
use hollowmere_protocol::WorldParams;
use hollowmere_state::{Folder, Threads};
use serde::Serialize;
use serde_json::{Value, json};
use std::{path::PathBuf, sync::Arc, time::Instant};

#[derive(clap::Args)]
pub struct Args {
    /// Where the state is kept between benchmarks.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Also write the result here.
    #[arg(long)]
    out: Option<PathBuf>,
    /// What else the reader should know, such as who shared the machine.
    #[arg(long, default_value = "")]
    note: String,
    #[command(subcommand)]
    bench: Bench,
}

#[derive(clap::Subcommand)]
enum Bench {
    /// Makes the first state, which the others start from.
    Found(Size),
    /// Restarts from the disk, plays ticks with checkpoints and a pinned snapshot, and replays them.
    Ticks(ticks::Args),
    /// Downloads a moving world over modelled links, in real time.
    Download(download::Args),
}

#[derive(clap::Args)]
struct Size {
    #[arg(long, default_value_t = 400_000)]
    citizens: u32,
    #[arg(long, default_value_t = 3_000_000)]
    entities: u32,
    #[arg(long, default_value_t = 20_000)]
    state_mb: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run(args: &Args) -> Result<()> {
    let threads = Threads::new(args.threads);
    let load_before = stage::load_average();
    let mut result = match &args.bench {
        Bench::Found(size) => first_state(args, size, &threads)?,
        Bench::Ticks(ticks) => ticks::run(ticks, &args.dir, &threads)?,
        Bench::Download(download) => download::run(download, &args.dir, &threads)?,
    };
    result["where"] = json!({
        "commit": crate::trial::commit(),
        "machine": crate::trial::machine::describe(),
        "cores": std::thread::available_parallelism()?.get(),
        "threads": args.threads,
        "load_average": [load_before, stage::load_average()],
        "note": args.note,
    });
    println!("{result:#}");
    args.out.as_ref().map_or(Ok(()), |out| write_json(out, &result))
}

fn first_state(args: &Args, size: &Size, threads: &Threads) -> Result<Value> {
    let params = WorldParams::derive(size.seed, size.citizens, size.entities, size.state_mb);
    let disk = Arc::new(Folder::open(args.dir.join(stage::STATE))?);
    let started = Instant::now();
    let roots = hollowmere_testing::found(&params, Some(disk.clone()), threads)?;
    let took_s = tenths(started.elapsed().as_secs_f64());
    write_json(&args.dir.join(stage::WORLD), &(params, roots))?;
    let (disk_mb, peak_memory_mb) = (stage::disk_mb(&*disk)?, stage::peak_memory_mb());
    Ok(
        json!({ "world": params, "took_s": took_s, "disk_mb": disk_mb, "peak_memory_mb": peak_memory_mb }),
    )
}

fn tenths(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}

#[derive(Serialize)]
struct Spread {
    mean: f64,
    p50: f64,
    p99: f64,
    max: f64,
}

impl FromIterator<f64> for Spread {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut values: Vec<_> = values.into_iter().collect();
        values.sort_by(f64::total_cmp);
        let rank = |percent: usize| (values.len() * percent).div_ceil(100).saturating_sub(1);
        let at = |percent| values.get(rank(percent)).copied().map_or(0.0, tenths);
        let mean = tenths(values.iter().sum::<f64>() / values.len().max(1) as f64);
        Self { mean, p50: at(50), p99: at(99), max: at(100) }
    }
}
