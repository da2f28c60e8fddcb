//! The lab's command line. Each command exits 0 only if every promise was kept.

use std::{io::IsTerminal, path::PathBuf};

use anyhow::Result;
use clap::Parser;
use hollowmere_lab::{
    bots, sim,
    trial::{self, many},
    workload::Workload,
};
use tracing_subscriber::{EnvFilter, fmt::writer::MakeWriterExt};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Trials, simulations and checks of Hollowmere's promises.
#[derive(Parser)]
#[command(name = "hollowmere-lab", version)]
enum Command {
    Trial(trial::Args),
    Sim(sim::Args),
    Leaders(sim::leaders::Args),
    /// Reads a workload file and prints it with every phase filled in.
    Explain {
        workload: PathBuf,
    },
    /// Runs endless actions through two differently set up executors, and compares every tick.
    Soak(hollowmere_lab::soak::Args),
    /// Measures one witness's state: a tick, a restart, a replay, a download.
    Bench(hollowmere_lab::bench::Args),
    Attack(hollowmere_lab::attacks::Args),
    /// The shipped program's commands, for a test that cannot name that program.
    #[command(subcommand, hide = true)]
    Shipped(Box<hollowmere::commands::Command>),
    Bots(bots::Args),
    /// Judges the records in a run's folder again, also those gathered from many machines.
    Check {
        dir: PathBuf,
    },
    Prepare(many::Prepare),
    Meet(trial::meet::Meet),
    Host(many::Host),
    Play(many::Play),
    Gather(many::Gather),
    Witness(Box<trial::witness::Args>),
    Relay(Box<trial::relay::Args>),
    Phantoms(trial::phantoms::Args),
}

/// Returns whether every promise was kept.
fn run(command: Command) -> Result<bool> {
    match command {
        Command::Soak(args) => Ok(hollowmere_lab::soak::run(&args)),
        Command::Bench(args) => {
            hollowmere::memory::keep_what_is_freed();
            hollowmere_lab::bench::run(&args).map(|()| true)
        }
        Command::Attack(args) => hollowmere_lab::attacks::run(&args),
        Command::Shipped(command) => command.run().map(|()| true),
        Command::Bots(args) => bots::run(&args).map(|()| true),
        Command::Trial(args) => trial::run(&args),
        Command::Sim(args) => sim::run(&args),
        Command::Leaders(args) => sim::leaders::run(&args).map(|()| true),
        Command::Check { dir } => trial::conclude(&dir),
        Command::Prepare(args) => args.run().map(|()| true),
        Command::Meet(args) => args.run().map(|()| true),
        Command::Host(args) => args.run().map(|()| true),
        Command::Play(args) => args.run().map(|()| true),
        Command::Gather(args) => args.run(),
        Command::Witness(args) => {
            hollowmere::memory::keep_what_is_freed();
            trial::witness::run(*args).map(|()| true)
        }
        Command::Relay(args) => {
            hollowmere::memory::keep_what_is_freed();
            trial::relay::run(*args).map(|()| true)
        }
        Command::Phantoms(args) => {
            hollowmere::memory::keep_what_is_freed();
            trial::phantoms::run(args).map(|()| true)
        }
        Command::Explain { workload } => {
            println!("{:#?}", Workload::read(&workload)?);
            Ok(true)
        }
    }
}

fn main() {
    trial::prepare_process();
    hollowmere::share_code_if_told();
    let filter = EnvFilter::try_from_default_env()
        .unwrap_or_else(|_| EnvFilter::new("warn,hollowmere=info"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr.with_filter(|line| !hollowmere::logging::is_noise(line)))
        .with_ansi(std::io::stderr().is_terminal())
        .init();
    hollowmere::finish(match run(Command::parse()) {
        Ok(has_passed) => i32::from(!has_passed),
        Err(error) => {
            eprintln!("error: {error:#}");
            2
        }
    })
}
