//! The phantoms' process: it wires the seats together, and then follows the model tick by tick.

use std::{collections::BTreeMap, fs::File, io::Write, path::PathBuf, sync::Arc};

use anyhow::{Context as _, Result};
use commonware_runtime::{Runner, Supervisor, tokio as runtime};
use hollowmere_host::{time::Monotonic, watch};
use hollowmere_network::{
    Address, Deliver, Inbox, Outbox, Sockets,
    links::{Setup, VERSIONS},
};
use hollowmere_ordering::Progress;
use hollowmere_protocol::{Founding, Tick, WitnessId};
use hollowmere_witness::Door;
use parking_lot::Mutex;

use super::{
    Cast, REAL, STATE,
    copies::Chorus,
    desks::Desks,
    lanes,
    report::{self, Line, Tally},
    seats::{self, Seat},
    switch::{Deaf, Ear, Ends, ModelsEar, Mouth, Switch},
};
use crate::{
    bots::{Plan, Share},
    check,
    faults::Arrivals,
    packets::Namespace,
    run::{self, Run},
    trial::{usage, witness::split, world},
    workload::{Network, Workload},
};

/// Plays all witnesses but the first. A trial with `phantoms` starts it itself.
#[derive(clap::Args)]
pub struct Args {
    /// The run's folder, with the workload and the founding record in it.
    #[arg(long, value_name = "DIR")]
    run: PathBuf,
    /// Holds a copy of the first state.
    #[arg(long, value_name = "FOLDER")]
    scratch: PathBuf,
    /// Each seat's, as host:port. Its links listen one port higher.
    #[arg(long = "gateway", required = true)]
    gateways: Vec<String>,
    /// Each seat's, with real packets.
    #[arg(long = "namespace")]
    namespaces: Vec<PathBuf>,
    /// For the model, and as many for the leader.
    #[arg(long)]
    threads: usize,
}

pub fn run(args: Args) -> Result<()> {
    let Plan { workload, founding, .. } = check::read_plan(&args.run, 0)?;
    let config = runtime::Config::new().with_storage_directory(args.scratch.join("links"));
    let process =
        Process { cast: Cast::of(&founding), args, workload, founding, tally: <_>::default() };
    runtime::Runner::new(config).start(|context| process.run(Monotonic::new(context)))
}

struct Process {
    args: Args,
    workload: Workload,
    founding: Arc<Founding>,
    cast: Cast,
    tally: Arc<Mutex<Tally>>,
}

impl Process {
    async fn run(self, context: Monotonic<runtime::Context>) -> Result<()> {
        let Self { founding, cast, .. } = &self;
        let inbox = |seat| (seat, Inbox::new(cast.count.into()));
        let inboxes = BTreeMap::from_iter(cast.phantoms().map(inbox));
        let deaf = inboxes.iter().filter(|(seat, _)| cast.is_deaf(**seat));
        let deaf = Deaf(deaf.map(|(_, inbox)| inbox.clone()).collect());
        let ends =
            cast.phantoms().map(|seat| Ok((seat, self.connect(&context, seat, &inboxes, &deaf)?)));
        let (ends, opens_at_ms) = (ends.collect::<Result<_>>()?, founding.founded_at_ms);
        let switch = Arc::new(Switch { cast: *cast, opens_at_ms, ends });
        let seat = |seat: WitnessId, outbox: Arc<dyn Outbox>| Seat {
            founding: founding.clone(),
            key: self.key(seat),
            outbox,
            inbox: inboxes[&seat].clone(),
            folder: self.args.scratch.join(seat.to_string()),
            threads: if cast.is_deaf(seat) { 1 } else { self.args.threads },
        };
        let chorus = Chorus::new(founding, switch.clone(), |seat| self.key(seat), deaf);
        let model = seat(cast.model, Arc::new(chorus));
        let is_asked = !self.workload.faults.is_empty();
        let model = model.start_witness(self.args.scratch.join(STATE), is_asked)?;
        let desks = Desks::new(&context, founding, model.clone())?;
        for seat in cast.phantoms().filter(|&seat| seat != cast.model) {
            desks.open(&context, seat, inboxes[&seat].clone(), switch.ends[&seat].link.clone());
        }
        let [of_leader, of_deaf] =
            [(); 2].map(|()| watch::Sender::new(seats::progress(founding, Tick(0))));
        let start = |id| {
            let progress = if cast.is_deaf(id) { &of_deaf } else { &of_leader };
            let seat = seat(id, Arc::new(Mouth(id, switch.clone())));
            seat.start_orderer(id == cast.leader, progress.subscribe())
        };
        let door = |id| if id == cast.model { model.door().clone() } else { start(id) };
        let mut doors = Some(Vec::from_iter(cast.phantoms().map(door)));

        let mut file = File::create(self.args.run.join(run::PHANTOMS).join(report::TICKS))?;
        let (mut recent, mut saved) = (model.watch(), Tick(0));
        loop {
            recent.changed().await?;
            let shown = model.recent();
            for new in shown.ticks.iter().filter(|it| it.certified.tick() > Tick(0)) {
                let tick = new.certified.tick();
                if tick <= saved {
                    continue;
                }
                saved = tick;
                desks.offer(new, &shown);
                let line = Line {
                    tick,
                    receipts: new.executed.as_ref().map_or(0, |it| it.receipts.iter().len()) as u64,
                    stages: new.stages,
                    leader: model.status().leader,
                    cpu_s: usage::cpu_s_and_rss(std::process::id()).unwrap_or_default().0,
                    tally: std::mem::take(&mut self.tally.lock()),
                };
                file.write_all((serde_json::to_string(&line)? + "\n").as_bytes())?;
            }
            let progress = seats::progress(founding, saved);
            of_leader.send_replace(progress);
            of_deaf.send_replace(Progress { saved: Tick(0), ..progress });
            // The trial writes this once the real witness is up.
            let run = self.args.run.join(run::RUN);
            if let Some(doors) = doors.take_if(|_| run.exists()) {
                self.fill_lanes(run::read_json::<Run>(&run)?.start_ms, doors, &model);
            }
        }
    }

    fn key(&self, seat: WitnessId) -> hollowmere_protocol::keys::WitnessKey {
        world::key(&self.workload, seat.into())
    }

    fn address(&self, seat: WitnessId) -> Result<std::net::SocketAddr> {
        let (host, port) = split(&self.args.gateways[usize::from(seat)])?;
        Ok((host.parse::<std::net::IpAddr>()?, port + 1).into())
    }

    /// Opens the seat's link to the real witness.
    fn connect(
        &self,
        context: &Monotonic<runtime::Context>,
        seat: WitnessId,
        inboxes: &BTreeMap<WitnessId, Inbox>,
        deaf: &Deaf,
    ) -> Result<Ends> {
        let Self { workload, founding, cast, .. } = self;
        let network =
            Network { witness_mbit_s: None, link_mbit_s: None, ..workload.network.clone() };
        let (count, seed) = (cast.count.into(), workload.seed ^ u64::from(seat) << 32);
        let [inbox, model] = [seat, cast.model].map(|seat| inboxes[&seat].clone());
        let (is_deaf, tally) = (cast.is_deaf(seat), self.tally.clone());
        let near: Arc<dyn Deliver> = match seat == cast.model {
            true => Arc::new(ModelsEar { inbox, deaf: deaf.clone() }),
            false => Arc::new(Ear { seat, is_deaf, inbox, model, tally }),
        };
        let far =
            Arrivals::new(context.child("in"), near.clone(), &network, seat.into(), count, seed);
        let arrivals: Arc<dyn Deliver> = Arc::new(far);
        let namespace = self.args.namespaces.get(usize::from(seat));
        let real = (world::witness_name(REAL.into()), Address::Number(self.address(REAL)?));
        let setup = Setup {
            founding: founding.clone(),
            key: self.key(seat).ed25519().clone(),
            addresses: [real].into(),
            versions: VERSIONS,
            build: "a phantom".into(),
            inbox: if namespace.is_some() { near } else { arrivals.clone() },
        };
        let address = self.address(seat)?;
        let connect = || {
            let sockets = Sockets::bind(address, 1)?;
            hollowmere_network::connect(setup, sockets.clone(), sockets)
        };
        let link = match namespace {
            Some(path) => Namespace::open(path)?.within(connect),
            None => connect(),
        };
        let link = link.with_context(|| format!("cannot listen on {address}"))?;
        Ok(Ends { link, arrivals, own_claims: Mutex::default() })
    }

    fn fill_lanes(&self, start_ms: u64, doors: Vec<Door>, model: &hollowmere_witness::Handle) {
        let phases = self.workload.phantoms_phases.clone();
        let workload = Workload { phases, ..self.workload.clone() };
        let plan = Arc::new(Plan::new(workload, self.founding.clone(), start_ms));
        let troupes = doors.len() as u32;
        for (troupe, door) in (0..).zip(doors) {
            let (plan, model, tally) = (plan.clone(), model.clone(), self.tally.clone());
            super::spawn("throng", move || {
                lanes::fill(plan, Share { troupe, troupes }, &door, &model, &tally)
            });
        }
    }
}
