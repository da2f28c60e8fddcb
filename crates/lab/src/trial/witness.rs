//! The witness of a trial: the library code that ships, with the lab's wrappers around it.

use hollowmere_protocol::{Tick, pledge::Terms};
use std::{
    fs::{self, File},
    io::{self, Write},
    net::{SocketAddr, ToSocketAddrs},
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    thread,
};

use anyhow::{Context, Result, bail};
use clap::ValueEnum;
use commonware_runtime::{Runner, Spawner, Supervisor};
use hollowmere::node::{self, Node, addresses::Address, key_file};
use hollowmere_gateway::Limits;
use hollowmere_host::{time::Monotonic, watch};
use hollowmere_network::Inbox;

use hollowmere_witness::{Handle, PhaseLabel, Role, RoundTime, Status};
use rustix::process::{Signal, getpid, kill_process};

use super::{keeper::Notice, machine, site::Layout, usage, world};
use crate::{
    cheats,
    faults::{Arrivals, Faults, FaultyWire, Operator, Rig},
    run::{self, Imitation},
    tap::{self, Signed},
    workload::{Network, Workload},
};

/// Runs one witness that takes its faults from standard input. Trials start it themselves.
#[derive(clap::Args)]
pub struct Args {
    /// The run's folder, with the workload in it.
    #[arg(long, value_name = "DIR")]
    run: PathBuf,
    /// Where it leaves what it had not synced when its power is cut.
    #[arg(long, value_name = "FILE")]
    unsynced: PathBuf,
    /// Where it notes the bytes that its links have sent.
    #[arg(long, value_name = "FILE")]
    sent: PathBuf,
    #[arg(long)]
    network: Imitation,
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    node: node::config::Args,
}

pub(crate) fn split(address: &str) -> Result<(&str, u16)> {
    let split =
        || address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    split()
        .filter(|(_, port)| *port < u16::MAX)
        .with_context(|| format!("{address} is not a host:port"))
}

/// A machine may not have the address under which the others know it.
pub(super) fn listening_ip(host: &str) -> &str {
    if host == "127.0.0.1" { host } else { "0.0.0.0" }
}

/// Which machine, in which seat.
#[derive(Clone, Copy, clap::Args)]
pub struct Place {
    #[arg(long)]
    pub seat: usize,
    /// A founder's has the number of its seat.
    #[arg(long)]
    pub machine: usize,
}

/// Writes the key and the founders' addresses, which no fault touches, beside the witness's state.
pub(super) fn command(workload: &Workload, layout: &Layout, place: Place) -> Result<Command> {
    let (folders, Place { seat, machine }) = (layout.folders_of(place), place);
    let _ = fs::remove_file(folders.key());
    key_file::create(&folders.key(), &world::key_seed(workload, machine))?;
    let line = |(witness, gateway): (usize, &String)| {
        let (host, port) = split(gateway)?;
        Ok(format!("{} {host}:{} http://{gateway}\n", world::witness_name(witness), port + 1))
    };
    let lines = layout.gateways.iter().enumerate().map(line).collect::<Result<String>>()?;
    fs::write(folders.addresses(), lines)?;

    let mut command = machine::this_program("witness");
    command.arg("--run").arg(&layout.run).arg("--unsynced").arg(folders.unsynced());
    command.args([format!("--seat={seat}"), format!("--machine={machine}")]);
    let network = layout.network.to_possible_value().expect("none is skipped");
    command.arg("--sent").arg(folders.sent()).args(["--network", network.get_name()]);
    add_settings(&mut command, layout, place)?;
    // A newcomer has none, and serves its players itself.
    for relay in workload.relays_of(seat).filter(|_| machine == seat) {
        command.arg(format!("--relays=http://{}", layout.address_of(relay)));
    }
    if machine >= workload.seatings.founder_count() {
        command.args(["--name", &world::witness_name(machine)]);
    }
    Ok(command)
}

/// What an operator has in `hollowmere.toml`.
pub(super) fn add_settings(command: &mut Command, layout: &Layout, place: Place) -> Result<()> {
    let (folders, gateway) = (layout.folders_of(place), layout.gateway_of(place)?);
    let (host, port) = split(&gateway)?;
    let ip = listening_ip(host);
    for (flag, path) in [
        ("--founding", &layout.run.join(run::FOUNDING)),
        ("--key", &folders.key()),
        ("--addresses", &folders.addresses()),
        ("--log-folder", &folders.log),
        ("--state-folder", &folders.state),
        ("--mark-folder", &folders.marks()),
        ("--archive", &folders.archive),
    ] {
        command.arg(flag).arg(path);
    }
    command.args([
        "--config=/dev/null".into(),
        format!("--listen-public={ip}:{port}"),
        format!("--listen-followers={ip}:0"),
        format!("--listen-witnesses={ip}:{}", port + 1),
        "--listen-admin=127.0.0.1:0".into(),
        format!("--threads={}", layout.threads),
    ]);
    Ok(())
}

pub fn run(args: Args) -> Result<()> {
    let workload = Workload::read(&args.run.join(run::WORKLOAD))?;
    let mut config = args.node.load()?;
    // No link limits a trial that names none.
    let link_mbit_s = workload.network.told_mbit_s().unwrap_or(100_000);
    config.limits = Limits { link_mbit_s, trust_forwarded_for: true, ..config.limits };
    let mut node = Node::open(hollowmere::Program::HOLLOWMERE, config)?;
    node.sharing.vote = (workload.world.share_history)
        .map(|it| Terms { chapter_ticks: it.chapter_ticks, day_ticks: it.day_ticks });
    let node = &node;
    let key = node.key.as_ref().context("a trial's witness needs a key")?;
    let Place { seat, machine } = args.place;
    let (faults, seats) = (Faults::new(&workload, seat.try_into()?, machine), seats(node)?);
    // What is in force comes first, before anything touches a disk or a link.
    obey(&faults, &args.unsynced)?;
    let obedient = faults.clone();
    thread::spawn(move || {
        loop {
            obey(&obedient, &args.unsynced).unwrap_or_else(|error| give_up(&error));
        }
    });

    let records = run::witness_folder(&args.run, machine);
    let append = |name| File::options().create(true).append(true).open(records.join(name));
    let (signed, stages, rounds) = (append(tap::FILE)?, append(run::STAGES)?, append(run::ROUNDS)?);
    let last_sure_ms = tap::last_sure_ms(&tap::read_file(&records.join(tap::FILE))?, machine);
    let tap = Box::new(move |entry: Signed| {
        let written = borsh::to_vec(&entry).and_then(|bytes| (&signed).write_all(&bytes));
        written.unwrap_or_else(|error| give_up(&error.into()));
    });
    let network = match args.network {
        Imitation::Modelled => workload.network.with_cards(),
        Imitation::RealPackets => Network::default(),
        Imitation::Outside => workload.network.without_distance(),
    };

    node.runner().start(|context| async move {
        let context = Monotonic::new(context);
        let (count, seed) = (faults.witness_count(), workload.seed ^ (machine as u64) << 32);
        let inbox = Inbox::new(count);
        let arrivals = Arrivals::new(
            context.child("in"),
            Arc::new(inbox.clone()),
            &network,
            seat,
            count,
            seed,
        );
        let outbox = node.connect_through(key, Arc::new(arrivals), |sockets| {
            let has_real_packets = args.network == Imitation::RealPackets;
            let wire = Arc::new(FaultyWire::new(sockets, faults.clone(), seats, has_real_packets));
            let counted = wire.clone();
            usage::note_sent(args.sent, move || counted.sent_bytes());
            wire
        })?;
        let config = node.witness_config(Role::Witness { key: key.clone(), outbox, inbox })?;
        let rig = Rig {
            faults,
            network: workload.network.clone(),
            modelled: network,
            uplink: None,
            tap,
            wait: thread::sleep,
            proposals: None,
            may_cheat: cheats::are_in(&workload),
            has_successions: workload.has_successions(),
            stuffers_citizens: workload.stuffers_citizens(),
            operator: Operator { last_sure_ms, ..Operator::default() },
        };
        let (handle, source) = rig.start(context.child("node"), config)?;
        let watched = handle.clone();
        context.child("stages").spawn(|_| record_stages(watched, stages));
        let ended = handle.watch_rounds();
        context.child("rounds").spawn(|_| record_rounds(ended, rounds));
        let status = handle.watch_status();
        context
            .child("retirement")
            .spawn(move |_| note_retirement(status, records.join(run::RETIRED)));
        node.serve(handle, source).await
    })
}

/// Whose seat an address is. A newcomer's address is known only if its host is given by number.
fn seats(node: &Node) -> Result<impl Fn(SocketAddr) -> Option<usize> + use<>> {
    let resolve = |address: &Address| {
        let found = address.host_and_port.to_socket_addrs().ok().and_then(|mut all| all.next());
        found.with_context(|| format!("cannot resolve {}", address.host_and_port))
    };
    let lines = node::addresses::parse(&fs::read_to_string(&node.config.addresses)?)?;
    let lines = (0..).map_while(|witness| lines.get(&world::witness_name(witness)));
    let listed: Vec<_> = lines.map(resolve).collect::<Result<_>>()?;
    let founding = node.founding.clone();
    Ok(move |address| {
        let mut changes = founding.committees.changes();
        let newcomer = || Some(changes.find(|it| it.address.parse() == Ok(address))?.seat.into());
        listed.iter().position(|&listed| listed == address).or_else(newcomer)
    })
}

/// A witness that cannot be audited or harmed must not go on as if it could.
fn give_up(error: &anyhow::Error) {
    tracing::error!("the trial has lost its hold on this witness: {error:#}");
    hollowmere::exit(2);
}

/// Tells the keeper what `hollowmere status` would tell an operator: that the key may be erased.
async fn note_retirement(mut status: watch::Receiver<Status>, path: PathBuf) -> Result<()> {
    while status.borrow_and_update().phase != PhaseLabel::Retired {
        status.changed().await?;
    }
    Ok(fs::write(path, "")?)
}

async fn record_stages(handle: Handle, mut file: File) -> Result<()> {
    let (mut recent, mut recorded) = (handle.watch(), 0);
    loop {
        recent.changed().await?;
        for saved in &handle.recent().ticks {
            if saved.certified.tick() > Tick(recorded) {
                recorded = saved.certified.tick().0;
                file.write_all(
                    (serde_json::to_string(&(recorded, saved.stages))? + "\n").as_bytes(),
                )?;
            }
        }
    }
}

async fn record_rounds(mut ended: watch::Receiver<RoundTime>, mut file: File) -> Result<()> {
    loop {
        ended.changed().await?;
        let RoundTime { tick, streams, .. } = *ended.borrow_and_update();
        file.write_all(format!("[{},{streams},{}]\n", tick.0, run::unix_ms()).as_bytes())?;
    }
}

/// Obeys the keeper's next notice. Without a keeper there is no trial, so then it exits.
fn obey(faults: &Faults, unsynced: &Path) -> Result<()> {
    let Some(line) = io::stdin().lines().next() else { hollowmere::exit(0) };
    match serde_json::from_str(&line?)? {
        Notice::Conditions(conditions) => faults.set(conditions),
        Notice::PowerLoss => {
            let frozen = faults.cut_power();
            tracing::info!("the power is cut");
            fs::write(unsynced, borsh::to_vec(&*frozen)?)?;
            kill_process(getpid(), Signal::KILL)?;
            bail!("SIGKILL did not end this process");
        }
    }
    Ok(())
}
