//! `hollowmere witness`: a witness, or without a key a follower.

use std::{io, sync::Arc};

use anyhow::Context as _;
use commonware_runtime::{Runner, Supervisor, tokio::Context};
use futures::{
    FutureExt,
    future::{LocalBoxFuture, join, pending},
};
use hollowmere_host::time::Monotonic;
use hollowmere_network::Inbox;
use hollowmere_protocol::keys::WitnessKey;
use hollowmere_witness::{self as witness, Handle, Role, Twice};

use crate::{
    Program, follower,
    node::{Node, afresh, config, stop_signal},
    stand_ins,
};

const CANNOT_START_AFRESH: &str = "cannot start afresh after a disk error";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: config::Args,
    /// Stop when standard input closes, so as not to outlive the program that started it.
    #[arg(long, help_heading = "Options")]
    until_stdin_closes: bool,
    /// Execute each tick twice before signing it, to find nondeterministic rules [default: while
    /// another game's native rules are in force].
    #[arg(long, help_heading = "Options", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    execute_twice: Option<bool>,
}

pub fn run(program: Program, args: Args) -> anyhow::Result<()> {
    crate::process::prepare()?;
    let Args { config, until_stdin_closes, execute_twice } = args;
    let config = config.load();
    let disks = config.as_ref().ok().and_then(afresh::Disks::if_afresh);
    let run = || run_node(Node::open(program, config?)?, until_stdin_closes, execute_twice);
    if !afresh::is_afresh() {
        return run();
    }
    afresh::unless_a_disk_fails(disks.as_ref(), run)
        .unwrap_or_else(|| wait_for(disks, until_stdin_closes))
}

fn wait_for(disks: Option<afresh::Disks>, until_stdin_closes: bool) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        tokio::select! {
            error = afresh::start_again(disks) => Err(error).context(CANNOT_START_AFRESH),
            () = stop_signal()? => Ok(()),
            () = stdin_closed(), if until_stdin_closes => Ok(()),
        }
    })
}

fn run_node(
    node: Node,
    until_stdin_closes: bool,
    execute_twice: Option<bool>,
) -> anyhow::Result<()> {
    // Borrowed, so that the folders stay locked until the runtime's last task has ended.
    let node = &node;
    node.runner().start(|context| async move {
        let context = Monotonic::new(context);
        let (handle, forwarding) = match &node.key {
            Some(key) => {
                (start_witness(&context, node, key, execute_twice)?, pending().boxed_local())
            }
            None => start_follower(&context, node)?,
        };
        tokio::select! {
            error = afresh::when_stuck(node, handle.watch_status()) => {
                Err(error).context(CANNOT_START_AFRESH)
            }
            stopped = node.serve(handle.clone(), Arc::new(handle)) => stopped,
            () = forwarding => unreachable!("it runs for ever"),
            () = stdin_closed(), if until_stdin_closes => Ok(()),
        }
    })
}

fn start_witness(
    context: &Monotonic<Context>,
    node: &Node,
    key: &WitnessKey,
    execute_twice: Option<bool>,
) -> anyhow::Result<Handle> {
    let executes_twice = match execute_twice {
        Some(true) => Twice::Always,
        None if node.program.has_unguarded_rules_of(&node.founding) => {
            tracing::info!(
                "each tick of native rules is executed twice; a module needs no such guard"
            );
            Twice::UnderNativeRules
        }
        Some(false) | None => Twice::Never,
    };
    let (key, inbox) = (key.clone(), Inbox::new(node.founding.committees.newest().size()));
    let outbox = node.connect(&key, Arc::new(inbox.clone()))?;
    let config = node.witness_config(Role::Witness { key, outbox, inbox })?;
    Ok(witness::start(context.child("node"), witness::Config { executes_twice, ..config }))
}

/// Also gives the work of passing its players' actions on, and of replacing its sources.
fn start_follower(
    context: &Monotonic<Context>,
    node: &Node,
) -> anyhow::Result<(Handle, LocalBoxFuture<'static, ()>)> {
    let remotes = node.followed()?;
    let config = node.witness_config(Role::Follower { peers: remotes.peers() })?;
    let handle = witness::start(context.child("node"), config);
    let (door, served, leased) = (handle.door().clone(), handle.clone(), handle.clone());
    let has_lease = move || leased.has_lease();
    let forwarding = follower::forward(remotes.clone(), has_lease, move |hops| {
        served.set_hops(hops);
        let actions = door.take();
        door.open_for(8192);
        actions
    });
    let (founding, watched) = (node.founding.clone(), handle.clone());
    let is_sentry = node.config.sentry_for.is_some();
    let choosing = async move {
        if !is_sentry {
            stand_ins::choose(remotes, &founding, || watched.status()).await;
        }
    };
    Ok((handle, join(forwarding, choosing).map(drop).boxed_local()))
}

pub(super) async fn stdin_closed() {
    let (open, closed) = tokio::sync::oneshot::channel::<()>();
    // Not one of the runtime's threads, which it would wait for when it stops.
    std::thread::spawn(move || {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        drop(open);
    });
    let _ = closed.await;
}
