//! The relay of a trial: the library code that ships, which cheats when its standard input says so.

use std::{fs, io, process::Command, sync::Arc, thread};

use anyhow::Result;
use hollowmere::{Program, node, relay::RelayNode};

use super::{machine, site::Layout, witness, world};
use crate::{cheats::CheatingRelay, run, workload::Workload};

/// What the relay of the guide has.
const CORES_MAX: usize = 4;

/// Runs one relay that takes its faults from standard input. Trials start it themselves.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: node::config::Args,
}

/// Writes the witness's card into the relay's records.
pub(super) fn command(workload: &Workload, layout: &Layout, relay: usize) -> Result<Command> {
    let seat = workload.network.witness_behind(relay);
    let card = run::relay_folder(&layout.run, relay).join("witness.card.json");
    fs::write(
        &card,
        serde_json::to_vec(&world::key(workload, seat).card(&world::witness_name(seat)))?,
    )?;
    let (host, port) = witness::split(layout.address_of(relay))?;
    let ip = witness::listening_ip(host);
    let threads = workload.world.relay_cores.unwrap_or(layout.threads.min(CORES_MAX));
    let told_mbit_s = workload.network.declared_mbit_s.unwrap_or(workload.network.relay_mbit_s());
    let mut command = machine::this_program("relay");
    command.arg("--relay-for").arg(card).arg("--founding").arg(layout.run.join(run::FOUNDING));
    command.args([
        "--config=/dev/null".into(),
        format!("--listen-public={ip}:{port}"),
        format!("--listen-followers={ip}:{}", port + 1),
        "--listen-admin=127.0.0.1:0".into(),
        format!("--threads={threads}"),
        format!("--link-mbit-s={}", told_mbit_s as u32),
        "--trust-forwarded-for=true".into(),
    ]);
    Ok(command)
}

pub fn run(args: Args) -> Result<()> {
    let node = RelayNode::open(Program::HOLLOWMERE, args.node.load()?)?;
    let relay = CheatingRelay::new(node.relay.clone());
    obey(&relay)?;
    let obedient = relay.clone();
    thread::spawn(move || {
        while obey(&obedient).is_ok() {}
        hollowmere::exit(2);
    });
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    runtime.block_on(node.serve(relay.feed(), relay))
}

/// Without a keeper there is no trial, so then it exits.
fn obey(relay: &Arc<CheatingRelay>) -> Result<()> {
    let Some(line) = io::stdin().lines().next() else { hollowmere::exit(0) };
    relay.impose(serde_json::from_str(&line?)?);
    Ok(())
}
