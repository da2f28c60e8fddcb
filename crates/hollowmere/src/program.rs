//! A program that runs one game's witnesses. A new game is a module, and needs no program of its own. A world that was
//! founded on another game's native rules needs this one:
//!
//! ```no_run
//! # use hollowmere_rules::Hollowmere as MyGame;
//! fn main() -> std::process::ExitCode {
//!     hollowmere::Program::new(&MyGame).main()
//! }
//! ```

use std::{
    panic::{self, AssertUnwindSafe},
    process::ExitCode,
    sync::Arc,
    sync::atomic::AtomicU64,
};

use anyhow::{Context, anyhow, ensure};
use axum::Router;
use clap::{CommandFactory, FromArgMatches, Parser};
use hollowmere_game::Game;
use hollowmere_governance::chunks::ModuleName;
use hollowmere_protocol::{Founding, FoundingRecord, Hash};
use hollowmere_sandbox::Library;
use hollowmere_state::check_params;

use crate::{
    candidate::Candidate,
    commands::EngineCommand,
    process::{self, BlockedStops},
};

/// As Rust has it.
const PANIC_STATUS: i32 = 101;

/// The variable that names a folder for compiled modules. `dev` and the test suite set it.
pub const SHARED_CODE: &str = "HOLLOWMERE_SHARED_CODE";

pub fn share_code_if_told() {
    // A process of another user's compiles for itself.
    let _ = std::env::var_os(SHARED_CODE).map(|it| hollowmere_sandbox::share_code_in(it.as_ref()));
}

#[derive(Clone, Copy)]
pub struct Program {
    /// The native rules. A world that is founded on a module needs none, and may be of any game.
    pub game: &'static dyn Game,
    /// The game's later versions. New worlds are founded on this, and older ones can vote for it.
    pub module: Option<&'static [u8]>,
    /// That module's newest version, which it takes a second to ask it for.
    pub module_version: u32,
    /// What the public port and a dev world serve beside the API, such as the game's page.
    pub page: fn() -> Router,
    /// Company for a dev world.
    pub bots: Option<SpawnBots>,
}

/// See [`Program::founding_rules`].
pub struct FoundingRules {
    pub game: String,
    pub version: u32,
    pub module: Option<Candidate>,
    /// Makes the first state.
    pub library: &'static Library,
}

impl FoundingRules {
    /// The record must have the game's parameters already.
    pub fn write_into(&self, record: &mut FoundingRecord) {
        (record.game, record.rules_version) = (self.game.clone(), self.version);
        if let Some(module) = &self.module {
            record.found_on(module.name.hash);
        }
    }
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
        module: Some(hollowmere_rules::MODULE),
        module_version: hollowmere_rules::VERSION_MODULE,
        page: crate::page::routes,
        bots: Some(crate::dev::bots::spawn),
    };

    /// Without a page or bots.
    pub fn new(game: &'static dyn Game) -> Self {
        Self { game, module: None, module_version: 0, page: Router::new, bots: None }
    }

    /// Runs the [`EngineCommand`] on the command line.
    pub fn main(self) -> ExitCode {
        main(|command: EngineCommand| command.run(self))
    }

    /// Refuses a world that this program cannot start.
    pub fn check(&self, record: &FoundingRecord) -> anyhow::Result<()> {
        if record.founding_module().is_some() {
            return Ok(());
        }
        let (name, version) = (self.game.name(), record.rules_version);
        ensure!(
            record.game == name,
            "this world's game is {:?}, and this program runs {name:?}",
            record.game
        );
        self.first_version(Some(version))?;
        check_params(self.game, &record.first_context()).map_err(|flaw| anyhow!(flaw))
    }

    /// Whether it has native rules of this world's game, and those are not Hollowmere's. Nothing keeps
    /// such rules deterministic, or makes them end.
    pub fn has_unguarded_rules_of(&self, record: &FoundingRecord) -> bool {
        record.game == self.game.name() && record.game != Self::HOLLOWMERE.game.name()
    }

    /// The program's own module, if it has this hash.
    pub fn module_with(&self, hash: Hash) -> Option<Vec<u8>> {
        let is_it = |wasm: &&[u8]| ModuleName::of(wasm).is_some_and(|name| name.hash == hash);
        self.module.filter(is_it).map(Vec::from)
    }

    /// The rules of that world's ticks. Those of its first state may need [`Library::found_on`] too.
    pub fn library(&self, record: &FoundingRecord) -> &'static Library {
        Library::new(&record.game, Some(self.game))
    }

    /// With which a new world begins: `module`, or else this program's. The version is their newest,
    /// unless the founder chose another.
    pub fn founding_rules(
        &self,
        module: Option<Vec<u8>>,
        version: Option<u32>,
    ) -> anyhow::Result<FoundingRules> {
        let is_native = version.is_some_and(|version| version <= self.game.version_newest());
        let Some(wasm) = module.or(self.module.filter(|_| !is_native).map(Vec::from)) else {
            let (game, version) = (self.game.name().into(), self.first_version(version)?);
            let library = Library::new(self.game.name(), Some(self.game));
            return Ok(FoundingRules { game, version, module: None, library });
        };
        let candidate = Candidate::new(wasm)?;
        let about = candidate.module.about();
        let (game, version) = (about.name.clone(), version.unwrap_or(about.version_newest));
        candidate.module.check_fit(&game, version)?;
        let library = Library::of_module(&candidate.wasm)?;
        Ok(FoundingRules { game, version, module: Some(candidate), library })
    }

    fn first_version(&self, chosen: Option<u32>) -> anyhow::Result<u32> {
        let version = chosen.unwrap_or(self.game.version_newest());
        ensure!(
            (1..=self.game.version_newest()).contains(&version),
            "this build does not have version {version} of the rules"
        );
        Ok(version)
    }
}

/// Parses the command line, sets up logging, and prints an error if `run` gives one. Ends the process
/// without returning, since threads may still be running.
pub fn main<C: clap::Subcommand>(run: impl FnOnce(C) -> anyhow::Result<()>) -> ExitCode {
    let stops = BlockedStops::new();
    crate::memory::keep_what_is_freed();
    crate::node::bugs::hush_panics_of_rules();
    let mut matches = Cli::<C>::command().get_matches();
    let is_node = matches!(matches.subcommand_name(), Some("witness" | "relay"));
    let cli = Cli::<C>::from_arg_matches_mut(&mut matches).unwrap_or_else(|error| error.exit());
    let run = AssertUnwindSafe(|| {
        cli.logging.init()?;
        if is_node { stops.watch() } else { stops.unblock() }
            .context("cannot watch for signals")?;
        share_code_if_told();
        run(cli.command).and_then(|()| crate::output::check())
    });
    let Ok(done) = panic::catch_unwind(run) else { process::finish(PANIC_STATUS) };
    let Err(error) = done else { process::finish(0) };
    process::begin_to_fail(1);
    crate::logging::flush();
    // It may quote a file that a witness gave.
    let text = format!("{error:#}").replace(|c: char| c.is_control() && c != '\n', " ");
    eprintln!("error: {}", crate::remote::without_passwords(&text));
    process::finish(1)
}
