use std::{
    env, fs, mem,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, ensure};
use hollowmere_protocol::{Domain, ENTITY_DEPTH, EntityId, Founding, Tick, TickRecord};
use hollowmere_state::{Describer, ExecuteError, Executed, Folder, Store, Threads, World};
use indicatif::{ProgressBar, ProgressStyle};

use crate::{
    Program,
    output::inert_json,
    remote::is_url,
    replay::{Differs, Export, Replay, Source, UnstableTicks},
};

#[derive(clap::Args)]
pub struct Args {
    /// The founding record. Nothing else is trusted.
    #[arg(long, env = "HOLLOWMERE_FOUNDING", value_name = "FILE", default_value = "founding.json")]
    founding: PathBuf,
    /// An archive folder, s3://BUCKET/PREFIX, a log folder or a witness's URL. Give several, and
    /// each makes up for the others' holes.
    #[arg(long, value_name = "FOLDER_OR_URL", required = true)]
    from: Vec<String>,
    /// Start from the newest certified state in the sources that is no later than this tick, and not
    /// from the founding. That proves only the ticks after it.
    #[arg(long, value_name = "TICK")]
    since: Option<Tick>,
    /// The last tick to replay [default: the newest there].
    #[arg(long, value_name = "TICK")]
    to: Option<Tick>,
    /// Print this entity as this build computes it, after the last tick or the first bad one.
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    #[arg(value_parser = clap::value_parser!(u32).range(..1 << (2 * ENTITY_DEPTH)))]
    entity: Vec<EntityId>,
    /// Write the verified ticks, actions and changed entities here, as Parquet tables for DuckDB or
    /// pandas. A folder that holds an export gets the ticks that it lacks.
    #[arg(long, value_name = "FOLDER")]
    export: Option<PathBuf>,
    /// Go on with each new tick until stopped, and keep the export current. One source must be a URL.
    #[arg(long, conflicts_with_all = ["to", "entity"])]
    follow: bool,
    /// Keep the replayed state here, so that the next replay goes on from it [default: a folder in
    /// ~/.cache, kept only while a replay is unfinished].
    #[arg(long, value_name = "FOLDER")]
    work: Option<PathBuf>,
    /// How many cores execute a tick [default: up to 8].
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
}

pub fn run(program: Program, args: Args) -> anyhow::Result<()> {
    let founding = std::sync::Arc::new(crate::files::read_founding(&args.founding)?);
    program.check(&founding)?;
    ensure!(
        !args.follow || args.from.iter().any(|location| is_url(location)),
        "--follow needs a witness's or a follower's URL in --from"
    );
    let library = program.library(&founding);
    let mut source = match args.follow {
        true => Source::open_to_follow(&founding, &args.from)?,
        false => Source::open(&founding, &args.from)?,
    };
    let (newest, from) = (source.newest(), args.from.join(" and "));
    let to = args.to.unwrap_or_else(|| source.newest_in_reach());
    if args.to.is_none() && to < newest {
        eprintln!(
            "The replay ends with tick {to}. The fragments in {from} do not give the later ticks \
             up to {newest}: for those, name the log folder or more archives too."
        );
    }
    ensure!(args.to.is_some() || newest > Tick(0), "there is no tick of this world in {from}");
    ensure!(args.since.is_none_or(|since| since <= to), "--since is after the last tick, {to}");
    ensure!(source.may_have(to), "the newest tick in {from} is {newest}");

    let open_export = |folder| Export::open(folder, &founding, library.into());
    let export = args.export.as_deref().map(open_export).transpose()?;
    for (table, gap) in export.iter().flat_map(Export::gaps) {
        let (first, last) = (gap.start(), gap.end());
        println!(
            "The table `{table}` lacks the ticks {first} to {last}, and they are not written again."
        );
    }
    let work = args.work.clone().unwrap_or_else(|| default_work(&founding, &args));
    fs::create_dir_all(&work).with_context(|| format!("cannot make {}", work.display()))?;
    let lock = fs::File::open(&work)?;
    ensure!(lock.try_lock().is_ok(), "another replay uses {}; pass --work", work.display());
    let replayed = work.join("replayed");
    refuse_others_in(&replayed, &args)?;
    // The default folder is only a cache, so it must not keep an export from going on.
    if let Some(export) = export.as_ref().filter(|_| args.work.is_none())
        && let Ok(Some(header)) = Store::header_on(&Folder::open(&replayed)?, &founding)
        && !export.is_sure_through(header.tick)
    {
        fs::remove_dir_all(&replayed).context("cannot remove the replayed state")?;
    }

    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let threads = Threads::new(args.threads.map_or(cores, NonZeroUsize::get));
    let bar = progress_bar("reading a certified state");
    let progress = |done, total| {
        bar.set_length(total);
        bar.set_position(done);
    };
    let trusted =
        crate::replay::prepare(&source, args.since, (&founding, &threads), &replayed, progress)?;
    bar.finish_and_clear();
    if let Some(since) = args.since.filter(|&since| trusted.is_none() && since > Tick(0)) {
        println!(
            "No certified state of tick {since} or before is used; this replay began at the founding."
        );
    }
    if let Some(module) = founding.founding_module()
        && !matches!(Store::header_on(&Folder::open(&replayed)?, &founding), Ok(Some(_)))
    {
        let own = program.module_with(module);
        library.found_on(&own.map_or_else(|| source.founding_module(module), Ok)?)?;
    }
    let bar = progress_bar("making the first state");
    let mut replay = Replay::open(&founding, library, &replayed, &threads, |done, total| {
        bar.set_length(total);
        bar.set_position(done);
    })?;
    bar.finish_and_clear();
    let start = replay.certified().tick();
    // A source may be behind the one that the last run followed.
    let to = if args.follow { to.max(start) } else { to };
    ensure!(start <= to, "{} is already at tick {start}; pass another --work", work.display());
    if start > trusted.map_or(Tick(0), |it| it.tick) {
        println!("Resuming after tick {start}, from {}.", work.display());
    }
    if let Some(export) = export {
        replay.export_to(export)?;
    }

    let bar = progress_bar("replaying ticks").with_position(start.0);
    bar.set_length(to.0);
    bar.reset_eta();
    let (began, mut action_count) = (Instant::now(), 0);
    let each = |record: &TickRecord, _: &Executed| {
        action_count += record.inputs.len();
        bar.inc(1);
    };
    let result = match args.follow {
        true => follow(&mut replay, &mut source, &bar, each),
        false => replay.run(&mut source, to, each),
    };
    bar.finish_and_clear();
    print_unstable(replay.unstable());
    let differs = result.as_ref().err().and_then(|error| error.downcast_ref::<Differs>());
    let (world, tick) = match differs {
        Some(Differs { executed, .. }) => (&executed.world, executed.header.tick),
        None => (replay.world(), replay.certified().tick()),
    };
    for &id in &args.entity {
        print_entity(Describer::new(Some(library), &founding, world), world, id, tick);
    }

    // After a witness or a bucket went away, the same command goes on from here.
    let is_remote = args.from.iter().any(|location| location.contains("://"));
    let is_ours = |error: &anyhow::Error| error.is::<Differs>() || error.is::<ExecuteError>();
    let unfinished = is_remote && result.as_ref().is_err_and(|error| !is_ours(error));
    let kept = match args.work.is_some() || unfinished {
        true => replay.save(),
        false => fs::remove_dir_all(&work).context("cannot remove the replayed state"),
    };
    result.and(kept)?;
    println!(
        "Replayed {} ticks with {action_count} actions in {:.1} s. Every state hash is the certified one.",
        to - start,
        began.elapsed().as_secs_f64()
    );
    if let Some(header) = trusted {
        println!(
            "This replay began at the certified state of tick {}, with the hash {}.\n\
             It proves the later ticks. That state itself rests on a quorum's word, until a replay reaches it.",
            header.tick,
            header.state_hash()
        );
    }
    println!("Tick {to} has the state hash {}.", replay.certified().header.state_hash());
    Ok(())
}

/// Ends only with an error.
fn follow(
    replay: &mut Replay,
    source: &mut Source,
    bar: &ProgressBar,
    each: impl FnMut(&TickRecord, &Executed),
) -> anyhow::Result<()> {
    let (mut has_caught_up, mut unstable_count) = (false, 0);
    let each_round = |replay: &Replay| {
        if !mem::replace(&mut has_caught_up, true) {
            bar.finish_and_clear();
            let tick = replay.certified().tick();
            println!(
                "Every state hash up to tick {tick} is the certified one. Following the world."
            );
        }
        if mem::replace(&mut unstable_count, replay.unstable().count) != unstable_count {
            print_unstable(replay.unstable());
        }
    };
    match replay.follow(source, each, each_round)? {}
}

/// The state's folder is a cache, which people remove without a look.
fn refuse_others_in(replayed: &Path, args: &Args) -> anyhow::Result<()> {
    let Ok(replayed) = replayed.canonicalize() else { return Ok(()) };
    let named = args.from.iter().map(Path::new).chain(args.export.as_deref());
    for path in named.chain([&*args.founding]) {
        ensure!(
            !path.canonicalize().is_ok_and(|path| path.starts_with(&replayed)),
            "{} lies where the replayed state would be kept; pass another --work",
            path.display()
        );
    }
    Ok(())
}

/// Only the very same command resumes: a replay vouches for its source too.
fn default_work(founding: &Founding, args: &Args) -> PathBuf {
    let cache = hollowmere_kit::cache_folder();
    let here = env::current_dir().unwrap_or_default().display().to_string();
    let export = args.export.as_ref().map(|folder| folder.display().to_string());
    let command = (founding.id(), here, &args.from, args.to, export);
    let name = Domain::named("hollowmere/replay").hash_encoded(&(command, args.since));
    cache.unwrap_or_else(env::temp_dir).join(format!("hollowmere/replay-{name:.16}"))
}

fn progress_bar(doing: &'static str) -> ProgressBar {
    let template = "{msg} {wide_bar} {human_pos}/{human_len}, {eta} left";
    let style = ProgressStyle::with_template(template).expect("the template is sound");
    ProgressBar::no_length().with_style(style).with_message(doing)
}

fn print_unstable(UnstableTicks { count, explained }: &UnstableTicks) {
    if *count > 0 {
        println!(
            "The rules are not deterministic: {count} of the ticks gave the certified hash only when executed again."
        );
    }
    for instability in explained {
        println!("  {instability}");
    }
}

fn print_entity(describer: Describer, world: &World, id: EntityId, tick: Tick) {
    let record = world.record(id);
    let bytes = record.as_deref();
    let entity = serde_json::json!({
        "id": id,
        "tick": tick,
        "record": bytes.map(|record| describer.entity(record)),
        "account": bytes.map(|record| describer.account(record)),
        "bytes": bytes.map(hex::encode),
        "pages": world.page_hashes(id),
    });
    println!("{}", inert_json(&format!("{entity:#}")));
}
