//! `hollowmere try-module`: shows a module's hash, what it would have done in the world's newest ticks, and
//! how its migrations would go.
//!
//! The command follows the world by itself, in a folder of its own. So a module that nobody has voted for
//! never runs inside a witness.

use std::{env, fs, path::PathBuf, sync::Arc, time::Instant};

use anyhow::Context;
use commonware_runtime::{Runner, Supervisor};
use hollowmere_host::time::Monotonic;
use hollowmere_protocol::Tick;
use hollowmere_witness::{self as witness, Handle, Role};

use super::ports;
use crate::{
    Program,
    candidate::Candidate,
    files,
    node::{
        Node,
        config::{self, Config},
        stop_signal,
    },
    rehearsal::Rehearsal,
};

#[derive(clap::Args)]
pub struct Args {
    /// The module [default: the one in this program].
    #[arg(value_name = "FILE")]
    module: Option<PathBuf>,
    /// The version of the rules to try [default: the module's newest].
    #[arg(long, value_name = "VERSION")]
    rules_version: Option<u32>,
    /// On how many ticks to try it. With 0 it is only checked, and no world is needed.
    #[arg(long, default_value_t = 20, value_name = "COUNT")]
    ticks: usize,
    /// Where to keep a copy of the world's state meanwhile [default: ~/.cache].
    #[arg(long, value_name = "FOLDER")]
    work: Option<PathBuf>,
    #[command(flatten)]
    config: config::Args,
}

pub fn run(program: Program, args: Args) -> anyhow::Result<()> {
    let began = Instant::now();
    let candidate = match &args.module {
        Some(path) => Candidate::read(path)?,
        None => Candidate::new(program.module.context("name the module's file")?.into())?,
    };
    let (name, about) = (candidate.name, candidate.module.about());
    println!("module   {}", name.hash);
    println!("         {} bytes, compiled in {:.1} s", name.length, began.elapsed().as_secs_f64());
    println!("game     {:?}, versions 1 to {}", about.name, about.version_newest);
    if !about.migrations.is_empty() {
        println!("         these begin with a migration: {:?}", about.migrations);
    }
    if args.ticks == 0 {
        return Ok(());
    }

    let config = args.config.load()?;
    let founding = files::read_founding(&config.founding)?;
    let version = candidate.version_in(&founding, args.rules_version)?;
    let cache = args.work.or_else(hollowmere_kit::cache_folder).unwrap_or_else(env::temp_dir);
    let work = fs::create_dir_all(&cache)
        .and_then(|()| tempfile::Builder::new().prefix("hollowmere-try-").tempdir_in(&cache))
        .with_context(|| format!("cannot write to {}; pass --work", cache.display()))?;
    let follower = Config {
        follow: ports::urls(&config, &founding),
        key: None,
        name: None,
        sentry_for: None,
        home: work.path().into(),
        log_folder: work.path().join("log"),
        state_folder: work.path().join("state"),
        archive: work.path().join("archive").display().to_string(),
        ..config
    };
    let node = &Node::open(program, follower)?;
    let mut rehearsal = Rehearsal::new(node, candidate, version);
    node.runner().start(async |context| {
        let peers = node.followed()?.peers();
        let config = node.witness_config(Role::Follower { peers })?;
        let config = witness::Config { mends_history: false, state_every_ticks: None, ..config };
        let handle = witness::start(Monotonic::new(context).child("node"), config);
        eprintln!("Fetching the world's state, and then {} ticks.", args.ticks);
        tokio::select! {
            done = rehearse(&mut rehearsal, &handle, args.ticks) => done,
            () = stop_signal()? => Ok(()),
        }
    })?;
    print!("{rehearsal}");
    Ok(())
}

async fn rehearse(rehearsal: &mut Rehearsal, handle: &Handle, count: usize) -> anyhow::Result<()> {
    let (mut watch, mut last) = (handle.watch(), Tick(0));
    while rehearsal.tick_count() < count {
        let recent = Arc::clone(&watch.borrow_and_update());
        let mut pairs = recent.ticks.iter().zip(recent.ticks.iter().skip(1));
        let Some((parent, saved)) = pairs.find(|(_, it)| it.certified.tick() > last) else {
            watch.changed().await.ok().context("the follower ended")?;
            continue;
        };
        last = saved.certified.tick();
        if let Some(record) = handle.record(last).await {
            rehearsal.add(parent, saved, &record)?;
        }
    }
    while rehearsal.migrate()? {
        // A signal can end a long migration.
        tokio::task::yield_now().await;
    }
    Ok(())
}
