//! The cost of a tick, of a restart and of a replay, and what the disk holds meanwhile.

use super::{
    Spread,
    stage::{self, Chores, LoadArgs, Stage},
    tenths,
};
use anyhow::{Result, ensure};
use hollowmere_protocol::{Action, Certified, TickRecord, decode, encode};
use hollowmere_rules::Hollowmere;
use hollowmere_state::{Execute, Executed, Executor, Threads, World};
use serde_json::{Value, json};
use std::{
    path::Path,
    thread,
    time::{Duration, Instant},
};

/// While the bots travel to their areas, which is not what they usually do.
const WARM_UP_TICKS: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    load: LoadArgs,
    /// Measured, after 20 that are not.
    #[arg(long, default_value_t = 500)]
    ticks: usize,
    /// From one tick's start to the next. Less than a real tick makes checkpoints overlap more ticks.
    #[arg(long, default_value_t = 600)]
    pace_ms: u64,
    /// Leave pages in the operating system's cache. Otherwise it is emptied at every checkpoint.
    #[arg(long)]
    warm: bool,
    /// Execute without having seen the actions before.
    #[arg(long)]
    no_prefetch: bool,
    /// Afterwards run the same ticks again from their records, as fast as they go.
    #[arg(long)]
    replay: bool,
    /// Afterwards bring the pinned world up to date by a download.
    #[arg(long)]
    repair: bool,
}

#[derive(Default)]
struct Sample {
    prefetch_ms: f64,
    execute_ms: f64,
    processor_ms: f64,
    changed_state: usize,
    work: usize,
    entities: usize,
    pages: usize,
    bytes: usize,
    scenes: usize,
}

fn ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

pub fn run(args: &Args, dir: &Path, threads: &Threads) -> Result<Value> {
    let mut stage = Stage::open(dir, 64, threads)?;
    let opened_memory_mb = stage::peak_memory_mb();
    let executor = Executor::new(stage.committee.founding.clone(), &Hollowmere, threads.clone());
    let mut traffic = args.load.traffic(&stage);
    let mut chores = Chores::start(&stage, !args.warm);
    let pinned = (stage.world.clone(), stage.certified.clone());
    let (disk_mb_before, written_before) = (stage::disk_mb(&*stage.disk)?, stage::written_mb());

    let processor_at_start = stage::processor_time();
    let (mut samples, mut records) = (Vec::new(), Vec::new());
    // What this thread does between ticks is the bots' work and the benchmark's own.
    let (mut in_ticks, mut in_warm_up) = (Duration::ZERO, Duration::ZERO);
    let other_threads = || {
        let own = stage::this_threads_time();
        stage::processor_time().saturating_sub(own)
    };
    for count in 0..WARM_UP_TICKS + args.ticks {
        if count == WARM_UP_TICKS {
            in_warm_up = other_threads() + in_ticks;
        }
        let next_at = Instant::now() + Duration::from_millis(args.pace_ms);
        let mut inputs = traffic.inputs(&stage.world, stage.certified.tick() + 1);
        if let Some(only) = args.load.only {
            inputs = only.rewrite(&inputs, &stage.committee.founding.world);
        }
        let (started, processor_before) = (Instant::now(), stage::processor_time());
        let own_before = stage::this_threads_time();
        if !args.no_prefetch {
            // As batches come: about a lane's share at a time.
            inputs.chunks(256).for_each(|batch| executor.prefetch(&stage.world, batch));
        }
        let prefetched = Instant::now();
        let execute = || executor.execute(&stage.world, &stage.certified.header, &inputs);
        let executed = threads.hurry(execute)?;
        let (execute_ms, processor) = (ms(prefetched.elapsed()), stage::processor_time());
        in_ticks += stage::this_threads_time() - own_before;
        samples.push(Sample {
            prefetch_ms: ms(prefetched - started),
            execute_ms,
            processor_ms: ms(processor - processor_before),
            work: inputs.iter().map(Action::work).sum(),
            changed_state: traffic.handle_executed(&executed),
            ..changes(&stage.world, &executed)?
        });

        (stage.world, stage.certified) =
            (executed.world.clone(), stage.committee.certify(executed.header));
        if args.replay {
            let certificate = stage.certified.certificate().clone();
            records.push(encode(&TickRecord::new(certificate, inputs.clone(), &executed.receipts)));
        }
        chores.handle_tick(inputs, executed, &stage.certified);
        thread::sleep(next_at.saturating_duration_since(Instant::now()));
    }
    let checkpoints = chores.finish()?;
    stage.store.checkpoint(&stage.world, &stage.certified)?;
    let with_chores = other_threads() + in_ticks - in_warm_up;
    let disk_mb =
        checkpoints.iter().map(|it| it.disk_mb).fold(stage::disk_mb(&*stage.disk)?, u64::max);

    let samples = &samples[WARM_UP_TICKS..];
    let spread = |value: fn(&Sample) -> f64| samples.iter().map(value).collect::<Spread>();
    let params = stage.committee.founding.world;
    let records_mb = records.iter().map(Vec::len).sum::<usize>() as u64 / 1_000_000;
    let mut result = json!({
        "world": params,
        "load": args.load.describe(),
        "run": {
            "first_tick": pinned.1.tick() + 1, "ticks": args.ticks, "pace_ms": args.pace_ms,
            "cache": if args.warm { "kept" } else { "emptied at every checkpoint" },
            "prefetch": !args.no_prefetch,
        },
        "restart_s": tenths(stage.restart.as_secs_f64()),
        "execute_ms": spread(|it| it.execute_ms),
        "prefetch_ms": spread(|it| it.prefetch_ms),
        "processor_ms": spread(|it| it.processor_ms),
        "per_tick": {
            "actions_that_changed_state": spread(|it| it.changed_state as f64).mean,
            "work": spread(|it| it.work as f64).mean,
            "entities": spread(|it| it.entities as f64).mean,
            "pages": spread(|it| it.pages as f64).mean,
            "bytes": spread(|it| it.bytes as f64).mean,
            "scenes": spread(|it| it.scenes as f64).mean,
            "processor_ms_with_chores": tenths(ms(with_chores) / args.ticks as f64),
            "processor_ms_with_chores_and_bots": tenths(ms(stage::processor_time() - processor_at_start) / (WARM_UP_TICKS + args.ticks) as f64),
            "written_mb": tenths((stage::written_mb() - written_before) / (WARM_UP_TICKS + args.ticks) as f64),
        },
        "checkpoints": checkpoints.len(),
        "checkpoint_ms": checkpoints.iter().map(|it| ms(it.took)).collect::<Spread>(),
        "disk_mb": { "before": disk_mb_before, "peak_with_pin": disk_mb },
        "disk_to_state": (disk_mb as f64 / f64::from(params.state_mb) * 1e3).round() / 1e3,
        "opened_memory_mb": opened_memory_mb,
        "peak_memory_mb": stage::peak_memory_mb().map(|mb| mb - records_mb),
    });
    if args.repair {
        result["repair"] = super::download::repair(&stage, pinned.0.clone(), threads)?;
    }
    if args.replay {
        result["replay"] = replay(&stage, &executor, pinned, &records, !args.warm)?;
    }
    Ok(result)
}

fn changes(parent: &World, executed: &Executed) -> Result<Sample> {
    let (world, entities, scenes) =
        (&executed.world, executed.changed.len(), executed.deltas.iter().len());
    let mut sample = Sample { entities, scenes, ..Sample::default() };
    for &id in &executed.changed {
        sample.bytes += world.record(id).map_or(0, |record| record.len());
        let old = parent.page_hashes(id);
        for (number, hash) in (0..).zip(world.page_hashes(id)) {
            if old.get(number as usize) != Some(&hash) {
                sample.pages += 1;
                sample.bytes += world.page(id, number)?.map_or(0, |page| page.len());
            }
        }
    }
    Ok(sample)
}

/// As a witness that is behind: one thread checks records against their certificates, and the
/// ticks run as they come, with checkpoints.
fn replay(
    stage: &Stage,
    executor: &Executor,
    (mut world, certified): (World, Certified),
    records: &[Vec<u8>],
    cold: bool,
) -> Result<Value> {
    stage.store.checkpoint(&world, &certified)?;
    let mut header = certified.header;
    if cold {
        stage::empty_cache(&stage.folder)?;
    }
    let mut chores = Chores::start(stage, cold);
    let started = Instant::now();
    thread::scope(|scope| {
        let (checked, ready) = std::sync::mpsc::sync_channel(4);
        scope.spawn(move || {
            let check = |bytes: &Vec<u8>| -> Result<_> {
                let record: TickRecord = decode(bytes)?;
                Ok((record.verify(&stage.committee.founding)?.0, record.inputs))
            };
            records.iter().map(check).try_for_each(|record| checked.send(record).ok())
        });
        for record in ready {
            let (certified, inputs) = record?;
            let executed = executor.execute(&world, &header, &inputs)?;
            ensure!(executed.header == certified.header, "tick {} differs", certified.tick());
            (world, header) = (executed.world.clone(), executed.header);
            chores.handle_tick(inputs, executed, &certified);
        }
        Ok(())
    })?;
    let took = started.elapsed();
    chores.finish()?;
    let real_time = stage.committee.founding.tick_length() * records.len() as u32;
    Ok(json!({
        "ticks": records.len(),
        "took_s": tenths(took.as_secs_f64()),
        "times_real_time": tenths(real_time.div_duration_f64(took)),
    }))
}
