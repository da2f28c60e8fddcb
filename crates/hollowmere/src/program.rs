//! A program that runs one game's witnesses. A game in another crate needs only this:
//!
//! ```no_run
//! # use hollowmere_rules::Hollowmere as MyGame;
//! fn main() -> std::process::ExitCode {
//!     hollowmere::Program::new(&MyGame).main()
//! }
//! ```

use std::{process::ExitCode, sync::Arc, sync::atomic::AtomicU64};

use anyhow::{anyhow, ensure};
use axum::Router;
use clap::Parser;
use hollowmere_game::Game;
use hollowmere_protocol::{Founding, FoundingRecord};
use hollowmere_state::check_params;

use crate::commands::EngineCommand;

#[derive(Clone, Copy)]
pub struct Program {
    pub game: &'static dyn Game,
    /// What the public port and a dev world serve beside the API, such as the game's page.
    pub page: fn() -> Router,
    /// Company for a dev world.
    pub bots: Option<SpawnBots>,
}

/// Starts so many founding citizens on the current runtime, who play through these URLs and count
/// their receipts.
pub type SpawnBots = fn(&Arc<Founding>, &Arc<[String]>, u32, &Arc<AtomicU64>);

/// A persistent shared game world with no referee.
#[derive(Parser)]
#[command(name = "hollowmere", version)]
struct Cli<C: clap::Subcommand> {
    #[command(flatten)]
    logging: crate::logging::Args,
    #[command(subcommand)]
    command: C,
}

impl Program {
    /// The game that ships with the engine.
    pub const HOLLOWMERE: Self = Self {
        game: &hollowmere_rules::Hollowmere,
        page: crate::page::routes,
        bots: Some(crate::dev::bots::spawn),
    };

    /// Without a page or bots.
    pub fn new(game: &'static dyn Game) -> Self {
        Self { game, page: Router::new, bots: None }
    }

    /// Runs the [`EngineCommand`] on the command line.
    pub fn main(self) -> ExitCode {
        main(|command: EngineCommand| command.run(self))
    }

    /// Refuses a world that this program cannot start.
    pub fn check(&self, record: &FoundingRecord) -> anyhow::Result<()> {
        let (name, version) = (self.game.name(), record.rules_version);
        ensure!(
            record.game == name,
            "this world's game is {:?}, and this program runs {name:?}",
            record.game
        );
        self.first_version(Some(version))?;
        check_params(self.game, &record.first_context()).map_err(|flaw| anyhow!(flaw))
    }

    /// The version of the rules that a world begins with: the newest, unless its founder chose another.
    pub(crate) fn first_version(&self, chosen: Option<u32>) -> anyhow::Result<u32> {
        let version = chosen.unwrap_or(self.game.version_newest());
        ensure!(
            (1..=self.game.version_newest()).contains(&version),
            "this build does not have version {version} of the rules"
        );
        Ok(version)
    }
}

/// Parses the command line, sets up logging, and prints an error if `run` gives one.
pub fn main<C: clap::Subcommand>(run: impl FnOnce(C) -> anyhow::Result<()>) -> ExitCode {
    crate::memory::keep_what_is_freed();
    crate::node::bugs::hush_panics_of_rules();
    let cli = Cli::<C>::parse();
    let done = cli.logging.init().and_then(|()| run(cli.command));
    crate::logging::flush();
    match done.and_then(|()| crate::output::check()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // It may quote a file that a witness gave.
            let text = format!("{error:#}").replace(|c: char| c.is_control() && c != '\n', " ");
            eprintln!("error: {}", crate::remote::without_passwords(&text));
            ExitCode::FAILURE
        }
    }
}
