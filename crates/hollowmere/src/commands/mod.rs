//! One module for each command, with its `Args` and its `run`.

pub mod act;
pub(crate) mod advice;
pub mod amend;
pub mod build;
pub mod cold;
pub mod dev;
pub mod doctor;
pub mod found;
mod game;
pub mod holders;
pub mod init;
pub mod join;
pub mod look;
pub mod move_out;
pub mod nominate;
mod ports;
pub mod relay;
pub mod reopen;
pub mod replay;
pub mod retire;
pub mod share_history;
mod social;
pub mod status;
pub mod test_world;
pub mod try_module;
pub mod verify;
pub mod version;
mod voter;
pub mod vouch;
pub mod watch;
mod withdraw;
pub mod witness;

use crate::Program;

// The commands of the `hollowmere` program, which can also play its game.
#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Engine(Box<EngineCommand>),
    /// Become a citizen, and write its key to a file.
    Join(join::Args),
    /// Do something in the world, and wait for the verified receipt.
    Act(act::Args),
    /// Follow the ticks, a citizen or an area, verifying all of it.
    Watch(watch::Args),
    /// Look something up, and verify its proof.
    Look(look::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Engine(command) => command.run(Program::HOLLOWMERE),
            Self::Join(args) => block_on(join::run(args)),
            Self::Act(args) => block_on(act::run(args)),
            Self::Watch(args) => block_on(watch::run(args)),
            Self::Look(args) => block_on(look::run(args)),
        }
    }
}

// The commands that work for any game. Doc comments here would end up in `--help`.
#[derive(clap::Subcommand)]
pub enum EngineCommand {
    /// Run a small world on this machine, with witnesses, bots and the page.
    Dev(dev::Args),
    /// Build a game's rules as a module, with the same hash wherever it is built.
    Build(build::Args),
    #[command(hide = true)]
    TestWorld(test_world::Args),

    // Checking.
    /// Execute history again from tick 0, and compare every state hash.
    Replay(replay::Args),
    /// Check a tick, or evidence of cheating, against the founding record.
    Verify(verify::Args),

    // Founding and operating.
    /// Make a witness's key, card and configuration.
    Init(init::Args),
    /// Found a world together with strangers.
    #[command(subcommand)]
    Found(found::Step),
    /// Run a witness, or without a key a follower.
    Witness(witness::Args),
    /// Serve a witness's players from a machine that has no key and no state.
    Relay(relay::Args),
    /// Show every witness as the one on this machine sees it.
    Status(status::Args),
    /// Wait until enough of the remaining witnesses hold the history of one that has left.
    Holders(crate::node::config::Args),
    /// Check this machine's peers, clock, disks and limits.
    Doctor(crate::node::config::Args),
    /// Tell a witness that waits in a halt that its log is not from a backup.
    Vouch(vouch::Args),
    /// Resume, together with a quorum of operators, a world that cannot resume by itself.
    #[command(subcommand)]
    Reopen(reopen::Step),
    /// Vote for a new version of the rules.
    Amend(amend::Args),
    /// Show a module's hash, and what it would change in the world's newest ticks.
    TryModule(try_module::Args),
    /// Vote that the seats share old history, instead of each keeping all of it.
    ShareHistory(share_history::Args),
    /// Vote to give a seat to a new operator or a new key.
    Nominate(nominate::Args),
    /// Make a cold key, which votes for a seat from an offline machine, and sign and cast its ballots.
    #[command(subcommand)]
    Cold(cold::Step),
    /// Wait until this witness's seat has changed hands, and then erase its key.
    Retire(crate::node::config::Args),
    /// Give up this machine's trust in its log, before the key runs anywhere else.
    MoveOut(crate::node::config::Args),
    /// Print this build's version.
    Version,
}

impl EngineCommand {
    pub fn run(self, program: Program) -> anyhow::Result<()> {
        // These print what players wrote, which must stay as it is.
        let quotes_players = matches!(self, Self::Replay(_) | Self::Verify(_) | Self::TestWorld(_));
        if program.game.name() != Program::HOLLOWMERE.game.name()
            && !quotes_players
            && let Some(name) = std::env::current_exe()?.file_name()
        {
            crate::output::advise_to_run(&name.to_string_lossy());
        }
        match self {
            Self::Dev(args) => block_on(dev::run(program, args)),
            Self::Build(args) => build::run(args),
            Self::TestWorld(args) => test_world::run(args),

            // Checking.
            Self::Replay(args) => replay::run(program, args),
            Self::Verify(args) => verify::run(program, args),

            // Founding and operating.
            Self::Init(args) => init::run(args),
            Self::Found(step) => found::run(program, step),
            Self::Witness(args) => witness::run(program, args),
            Self::Relay(args) => relay::run(program, args),
            Self::Status(args) => block_on(status::run(args)),
            Self::Holders(args) => block_on(holders::run(args)),
            Self::Doctor(args) => block_on(doctor::run(args)),
            Self::Vouch(args) => block_on(vouch::run(args)),
            Self::Reopen(step) => block_on(reopen::run(step)),
            Self::Amend(args) => block_on(amend::run(program, args)),
            Self::TryModule(args) => try_module::run(program, args),
            Self::ShareHistory(args) => block_on(share_history::run(args)),
            Self::Nominate(args) => block_on(nominate::run(args)),
            Self::Cold(step) => block_on(cold::run(step)),
            Self::Retire(args) => block_on(retire::run(args)),
            Self::MoveOut(args) => move_out::run(args),
            Self::Version => version::run(program),
        }
    }
}

/// Runs a command that needs sockets or timers. A witness brings its own runtime instead.
pub fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let outcome = runtime.block_on(command);
    // A drop would wait for every lookup of a dead name that the client library has given up.
    runtime.shutdown_background();
    outcome
}

/// For this machine's own ports, which no proxy of the environment's can reach.
pub(crate) fn local_http() -> reqwest::Result<reqwest::Client> {
    reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .timeout(std::time::Duration::from_secs(10))
        .build()
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    #[test]
    fn a_command_ends_without_waiting_for_a_lookup_that_it_gave_up() {
        let ((end, ended), (report, reported)) = (mpsc::channel(), mpsc::channel());
        let (begin, begun) = tokio::sync::oneshot::channel();
        let lookup = move || {
            begin.send(()).unwrap();
            report.send(ended.recv_timeout(Duration::from_secs(60)))
        };
        let command = async {
            tokio::task::spawn_blocking(lookup);
            Ok(begun.await?)
        };
        super::block_on(command).unwrap();
        let _ = end.send(());
        assert_eq!(reported.recv().unwrap(), Ok(()));
    }
}
