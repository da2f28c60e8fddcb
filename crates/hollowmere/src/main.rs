use std::process::ExitCode;

use clap::Parser;
use hollowmere::commands::Command;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A persistent shared game world with no referee.
#[derive(Parser)]
#[command(name = "hollowmere", version)]
struct Cli {
    #[command(flatten)]
    logging: hollowmere::logging::Args,
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    hollowmere::memory::keep_what_is_freed();
    let cli = Cli::parse();
    cli.logging.init();
    match cli.command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
