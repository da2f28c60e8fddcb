//! A failed assertion stops a real process, and the shipped program then refuses to sign on.

use std::{
    fs,
    process::{Command, Stdio},
    sync::Arc,
};

use clap::Parser;
use commonware_runtime::{Runner, Supervisor};
use hollowmere::node::{Node, bugs, config};
use hollowmere_host::time::Monotonic;
use hollowmere_network::Inbox;
use hollowmere_protocol::{Action, Header, Inputs};
use hollowmere_state::{self as state, Execute, ExecuteError, Executed};
use hollowmere_witness::Role;

use crate::world::until;

const ARGUMENTS: &str = "BUGGY_WITNESS_ARGUMENTS";

/// Returns the right header with its parent's world, as no check but an assertion would notice.
struct LosesChanges(Arc<dyn Execute>);

impl Execute for LosesChanges {
    fn execute(
        &self,
        parent: &state::World,
        header: &Header,
        inputs: &Inputs,
    ) -> Result<Executed, ExecuteError> {
        Ok(Executed { world: parent.clone(), ..self.0.execute(parent, header, inputs)? })
    }

    fn prefetch(&self, _: &state::World, _: &[Action]) {}
}

/// The steps of `hollowmere witness`, with that bug.
fn run_buggy_witness(arguments: &str) {
    #[derive(Parser)]
    struct Cli {
        #[command(flatten)]
        config: config::Args,
    }
    let node = &Node::open(
        hollowmere::Program::HOLLOWMERE,
        Cli::parse_from(arguments.split(' ')).config.load().unwrap(),
    )
    .unwrap();
    node.runner().start(|context| async move {
        let context = Monotonic::new(context);
        let (key, inbox) = (node.identity.as_ref().unwrap().key.clone(), Inbox::new(4));
        let outbox = node.connect(&key, Arc::new(inbox.clone())).unwrap();
        let mut config = node.witness_config(Role::Witness { key, outbox, inbox }).unwrap();
        config.executor = Arc::new(LosesChanges(config.executor));
        let _witness = hollowmere_witness::start(context.child("node"), config);
        // Standard input closes when the test ends.
        let _ = tokio::task::spawn_blocking(|| std::io::read_to_string(std::io::stdin())).await;
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failed_assertion_stops_the_process_until_the_operator_has_seen_it() {
    if let Ok(arguments) = std::env::var(ARGUMENTS) {
        return std::thread::spawn(move || run_buggy_witness(&arguments)).join().unwrap();
    }
    let (mut world, players) = crate::running_world().await;
    world.kill(0);
    let node = &world.nodes[0];
    let arguments =
        format!("witness --key=witness.key --threads=2 --listen-witnesses={}", node.links);
    let mut buggy = Command::new(std::env::current_exe().unwrap());
    buggy.arg("a_failed_assertion_stops_the_process").env(ARGUMENTS, arguments);
    buggy.current_dir(&node.folder).stdin(Stdio::piped()).stdout(Stdio::null());
    let mut buggy = buggy.spawn().unwrap();
    let ended = until("the assertion to fail", async || buggy.try_wait().unwrap()).await;
    assert_eq!(ended.code(), Some(bugs::EXIT_STATUS));
    let unit = include_str!("../../../../deploy/hollowmere.service");
    assert!(unit.contains(&format!("\nRestartPreventExitStatus={}\n", bugs::EXIT_STATUS)));

    let mut again = world.command(0);
    let again = again.args(["witness", "--key=witness.key", "--until-stdin-closes"]).output();
    let (again, file) = (again.unwrap(), bugs::file_in(&node.folder.join("data/log")));
    let said = String::from_utf8(again.stderr).unwrap();
    assert!(
        !again.status.success() && said.contains("only the certified state is shown"),
        "{said}"
    );

    fs::remove_file(file).unwrap();
    world.start(0);
    world.recovers(0).await;
    players.finish().await;
}

#[test]
fn a_note_that_cannot_be_read_stops_the_start_all_the_same() {
    let folder = tempfile::tempdir().unwrap();
    bugs::refuse_to_start_after_one(folder.path()).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", bugs::file_in(folder.path())).unwrap();
    let refusal = bugs::refuse_to_start_after_one(folder.path()).unwrap_err();
    assert!(refusal.to_string().contains("a bug stopped this node"), "{refusal}");
}

#[test]
fn a_stop_that_comes_while_a_bug_is_noted_hides_neither_the_note_nor_the_status() {
    if let Ok(folder) = std::env::var(ARGUMENTS) {
        bugs::stop_at_the_first(folder.as_ref());
        std::thread::spawn(|| panic!("{}", "a bug ".repeat(100_000)));
        // The note is a pipe: this returns once the hook has opened it, and the hook then waits for a reader.
        let mut note = fs::File::open(bugs::file_in(folder.as_ref())).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(std::time::Duration::from_millis(200));
            std::io::copy(&mut note, &mut std::io::sink())
        });
        hollowmere::exit(0);
    }
    let folder = tempfile::tempdir().unwrap();
    assert!(Command::new("mkfifo").arg(bugs::file_in(folder.path())).status().unwrap().success());
    let mut node = Command::new(std::env::current_exe().unwrap());
    let ended = node.arg("a_stop_that_comes_while_a_bug").env(ARGUMENTS, folder.path()).output();
    assert_eq!(ended.unwrap().status.code(), Some(bugs::EXIT_STATUS));
}

#[test]
fn the_note_of_a_bug_is_synced_before_the_process_ends() {
    if let Ok(folder) = std::env::var(ARGUMENTS) {
        bugs::stop_at_the_first(folder.as_ref());
        panic!("a bug");
    }
    if !crate::room::can_trace() {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let mut strace = Command::new("strace");
    strace.args(["-fy", "-etrace=fsync"]).arg(std::env::current_exe().unwrap());
    let ended = strace.arg("the_note_of_a_bug").env(ARGUMENTS, folder.path()).output().unwrap();
    assert_eq!(ended.status.code(), Some(bugs::EXIT_STATUS));
    let calls = String::from_utf8_lossy(&ended.stderr);
    for synced in [bugs::file_in(folder.path()), folder.path().into()] {
        assert!(calls.contains(&format!("<{}>", synced.display())), "{calls}");
    }
}
