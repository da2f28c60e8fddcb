//! One real witness among phantoms: a single process that holds every other key, and does the work
//! of about one and a half witnesses for them all. So one machine can give a witness a large world's load.
//!
//! | Seat | Runs | Says by itself |
//! | --- | --- | --- |
//! | the *model* | the whole witness that ships, without a gateway | everything |
//! | the first in the line of leaders | the ordering that ships | all but previews and attestations |
//! | each other | that ordering too, but it hears only proposals and finalizations | its lane's batches |
//!
//! The rest of what a phantom says is a [copy](copies) of what the model says, signed with the
//! phantom's own key. Each has its own QUIC link to the real witness, which takes it for a real peer.

mod copies;
mod desks;
mod lanes;
mod process;
mod report;
mod seats;
mod switch;

use std::{fs::File, path::Path};

use anyhow::{Context, Result, ensure};
use hollowmere::node::folder::files_in;
use hollowmere_protocol::{Founding, WitnessId};
pub use process::{Args, run};
pub use report::{PhantomsReport, read_report, saved_ms};

use super::{
    folders::{self, Folders},
    machine::{self, Owned, Scratch},
    site::Layout,
};
use crate::{
    packets::{PacketNetwork, Party},
    run,
    workload::Workload,
};

/// The seat of the real witness.
const REAL: WitnessId = 0;
/// The phantoms' disk. On the real one, their writes would hold up the real witness's syncs.
const MEMORY: &str = "/dev/shm";
/// In their scratch folder.
const STATE: &str = "state";
const LOG: &str = "log";

/// Which phantom does what.
#[derive(Clone, Copy)]
struct Cast {
    count: WitnessId,
    /// The real witness, if the seed makes that the first in line.
    leader: WitnessId,
    model: WitnessId,
}

impl Cast {
    fn of(founding: &Founding) -> Self {
        let (count, leader) = (founding.witnesses.len() as WitnessId, founding.leaders[0]);
        Self { count, leader, model: if leader == 1 { 2 } else { 1 } }
    }

    fn phantoms(self) -> impl Iterator<Item = WitnessId> {
        REAL + 1..self.count
    }

    /// Whether this seat holds no lane but its own.
    fn is_deaf(self, seat: WitnessId) -> bool {
        ![REAL, self.leader, self.model].contains(&seat)
    }
}

/// No other phantom could lead in the real witness's place.
pub(super) fn check_faults(workload: &Workload, founding: &Founding) -> Result<()> {
    ensure!(
        !workload.world.phantoms || workload.faults.is_empty() || Cast::of(founding).leader != REAL,
        "with this `seed` the real witness leads the phantoms, so it can have no fault"
    );
    Ok(())
}

/// A named thread, so that a profile of the phantoms can be read.
fn spawn(name: &str, work: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new().name(name.into()).spawn(work).expect("the system has a thread");
}

/// The phantoms' process, as the trial sees it.
pub(super) struct Phantoms {
    process: Option<Owned>,
    scratch: Scratch,
}

impl Phantoms {
    /// Copies the first state.
    pub fn prepare(workload: &Workload, first: &Folders) -> Result<Self> {
        let scratch = Scratch::new(Path::new(MEMORY), workload.world.state_mb * 5 / 4)?;
        folders::mirror(&files_in(&first.state), &scratch.path.join(STATE))?;
        Ok(Self { process: None, scratch })
    }

    pub fn start(&mut self, layout: &Layout, packets: Option<&PacketNetwork>) -> Result<()> {
        let records = layout.run.join(run::PHANTOMS);
        std::fs::create_dir_all(&records)?;
        let mut command = machine::this_program("phantoms");
        command.arg("--run").arg(&layout.run).arg("--scratch").arg(&self.scratch.path);
        for (seat, gateway) in layout.gateways.iter().enumerate() {
            command.arg("--gateway").arg(gateway);
            if let Some(packets) = packets {
                command.arg("--namespace").arg(packets.namespace(Party::Witness(seat)).path());
            }
        }
        command.arg(format!("--threads={}", layout.threads));
        command.stderr(File::create(records.join(LOG))?);
        self.process = Some(Owned(command.spawn().context("cannot start the phantoms")?));
        Ok(())
    }

    /// Ends the process, and gives the model's folders. A wiped witness lacks ticks that those have.
    pub fn stop(&mut self, founding: &Founding) -> Folders {
        self.process = None;
        let folder = self.scratch.path.join(Cast::of(founding).model.to_string());
        Folders::under(&folder, &folder)
    }

    pub fn check_alive(&mut self) -> Result<()> {
        let status = self.process.as_mut().context("no phantom was started")?.0.try_wait()?;
        ensure!(
            status.is_none(),
            "the phantoms stopped by themselves: see {}/{LOG}",
            run::PHANTOMS
        );
        Ok(())
    }
}
