//! The follower of a trial: the shipped program without a key, on cores that nothing else uses.

use std::{
    fs::{self, File},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use hollowmere::node::folder::files_in;

use super::{
    folders::{self, Folders},
    machine::{self, Owned, Ports},
    placement::{Placement, reserve_cores},
    site::Layout,
    status::Enquirer,
};
use crate::{run, workload};

const START_TIME_MAX: Duration = Duration::from_secs(120);

pub struct Follower {
    pub address: String,
    folders: Folders,
    placement: Placement,
    process: Option<Owned>,
    _ports: Ports,
}

impl Follower {
    /// Copies the first state, and keeps the calling thread, and all that it starts from now on,
    /// off the follower's cores.
    pub fn prepare(wanted: workload::Follower, disk: &Path, first: &Folders) -> Result<Self> {
        let folders = Folders::under(disk, disk);
        folders::mirror(&files_in(&first.state), &files_in(&folders.state))?;
        let cores = Some(reserve_cores(wanted.cores, "follower.cores")?);
        let placement = Placement { cores, namespace: None };
        let ports = machine::claim_ports(1)?.remove(0);
        let address = format!("127.0.0.1:{}", ports.first);
        Ok(Self { address, folders, placement, process: None, _ports: ports })
    }

    /// Returns once it serves players.
    pub fn start(&mut self, layout: &Layout) -> Result<()> {
        let records = layout.run.join(run::FOLLOWER);
        fs::create_dir_all(&records)?;
        let mut command = machine::this_program("shipped");
        command.args(["witness", "--config=/dev/null", "--listen-admin=127.0.0.1:0"]);
        command.args(["--trust-forwarded-for=true", "--listen-public", &self.address]);
        command.arg("--listen-followers=127.0.0.1:0");
        // A player who reconnects has two connections for a moment.
        command.args(["--connections=19000", "--link-mbit-s=100000"]);
        command.args(layout.gateways.iter().map(|gateway| format!("--follow=http://{gateway}")));
        command.arg("--founding").arg(layout.run.join(run::FOUNDING));
        command.arg("--log-folder").arg(&self.folders.log);
        command.arg("--state-folder").arg(&self.folders.state);
        command.arg("--archive").arg(&self.folders.archive);
        command.stderr(File::create(records.join("log"))?);

        let process = self.placement.spawn(&mut command).map(Owned);
        self.process = Some(process.context("cannot start the follower")?);

        let enquirer = Enquirer::new(std::slice::from_ref(&self.address))?;
        let deadline = Instant::now() + START_TIME_MAX;
        while !enquirer.ask([0], Duration::from_secs(1)).values().any(|status| status.ready) {
            self.check_alive()?;
            ensure!(Instant::now() < deadline, "the follower did not get up to the present tick");
            thread::sleep(Duration::from_millis(250));
        }
        Ok(())
    }

    pub fn check_alive(&mut self) -> Result<()> {
        let status = self.process.as_mut().context("the follower was not started")?.0.try_wait()?;
        ensure!(status.is_none(), "the follower stopped by itself: see {}/log", run::FOLLOWER);
        Ok(())
    }
}
