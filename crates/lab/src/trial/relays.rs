//! The relays of one machine: their processes, and all that is done to them from outside.

use std::{
    fs,
    io::Write,
    path::PathBuf,
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
        mpsc::{self, RecvTimeoutError},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::process::Signal;

use super::{
    keeper::Log,
    machine::Owned,
    placement::Placement,
    relay,
    site::Layout,
    status::Enquirer,
    usage::{Meter, Watched},
    witness,
};
use crate::{
    run::{self, Crash, RelayRecords, RelayStart, Usage, unix_ms},
    schedule::{RelayConditions, Schedule},
    workload::{RelayHarm, Workload},
};

/// How often a keeper looks at its process, and asks one that has just started whether it serves.
const POLL: Duration = Duration::from_millis(50);
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);
const RESTART_AFTER_CRASH: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Relays {
    keepers: Vec<(usize, mpsc::Sender<RelayConditions>, JoinHandle<Result<()>>)>,
    starts: Arc<Mutex<Vec<RelayStart>>>,
    usage: Arc<Mutex<Vec<Usage>>>,
    path: PathBuf,
}

struct Keeper {
    relay: usize,
    witness: usize,
    command: Command,
    placement: Placement,
    log: Log,
    enquirer: Enquirer,
    pid: Arc<AtomicU32>,
    child: Option<Owned>,
    conditions: RelayConditions,
    starts: Arc<Mutex<Vec<RelayStart>>>,
    crashes: Arc<Mutex<Vec<Crash>>>,
}

impl Relays {
    pub fn start(
        workload: &Workload,
        layout: &Layout,
        crashes: &Arc<Mutex<Vec<Crash>>>,
    ) -> Result<Self> {
        let mut relays = Self::default();
        let Some(&first) = layout.relays.keys().next() else { return Ok(relays) };
        relays.path = run::relay_folder(&layout.run, first).join(run::RELAY_RECORDS);
        let (meter, to_watch) = mpsc::channel();
        for (&relay, placement) in &layout.relays {
            let records = run::relay_folder(&layout.run, relay);
            fs::create_dir_all(&records)?;
            let (address, pid) = (layout.address_of(relay), Arc::<AtomicU32>::default());
            let port = witness::split(address)?.1;
            let watched = Watched { witness: relay, pid: pid.clone(), folders: None, port };
            meter.send(watched).ok().context("the channel is new")?;
            let keeper = Keeper {
                relay,
                witness: workload.network.witness_behind(relay),
                command: relay::command(workload, layout, relay)?,
                placement: placement.clone(),
                log: Log { path: records.join("log"), bytes_max: layout.log_bytes_max },
                enquirer: Enquirer::new(&[address.to_owned()])?,
                pid,
                child: None,
                conditions: RelayConditions::default(),
                starts: relays.starts.clone(),
                crashes: crashes.clone(),
            };
            let (orders, received) = mpsc::channel();
            relays.keepers.push((relay, orders, thread::spawn(move || keeper.run(&received))));
        }
        let namespaces = layout.relays.values().filter_map(|it| it.namespace.clone()).collect();
        Meter::new(to_watch, namespaces).keep(&relays.usage);
        Ok(relays)
    }

    pub fn numbers(&self) -> impl Iterator<Item = usize> {
        self.keepers.iter().map(|(relay, ..)| *relay)
    }

    pub fn impose(&self, schedule: &Schedule) {
        for (relay, orders, _) in &self.keepers {
            // A keeper that has failed is noticed elsewhere.
            let _ = orders.send(schedule.relay_conditions(*relay));
        }
    }

    pub fn notice_failures(&mut self) -> Result<()> {
        let Some((relay, _, keeper)) = self.keepers.extract_if(.., |it| it.2.is_finished()).next()
        else {
            return Ok(());
        };
        let ended = keeper.join().ok().context("a keeper panicked")?;
        ended.with_context(|| format!("cannot keep relay {relay}"))?;
        bail!("the keeper of relay {relay} stopped");
    }

    pub fn save(&self) -> Result<()> {
        if self.keepers.is_empty() {
            return Ok(());
        }
        let (starts, usage) = (self.starts.lock().clone(), self.usage.lock().clone());
        run::write_json(&self.path, &RelayRecords { starts, usage })
    }
}

impl Drop for Relays {
    /// Returns when every relay is dead.
    fn drop(&mut self) {
        let threads = Vec::from_iter(self.keepers.drain(..).map(|(.., thread)| thread));
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}

impl Keeper {
    fn run(mut self, orders: &mpsc::Receiver<RelayConditions>) -> Result<()> {
        self.command.stdin(Stdio::piped()).stderr(Stdio::piped());
        let mut start = None;
        loop {
            self.notice_crash()?;
            if self.conditions.contains(&RelayHarm::Kill) {
                (self.child, start) = (None, None);
                self.pid.store(0, Ordering::Relaxed);
            } else if self.child.is_none() {
                start = Some(self.start()?);
            }
            let serves = || self.enquirer.ask([0], ANSWER_TIME_MAX).values().any(|it| it.ready);
            if let Some(start) = start.take_if(|_| serves()) {
                self.starts.lock()[start].serving_ms = Some(unix_ms());
            }
            match orders.recv_timeout(POLL) {
                Ok(conditions) => {
                    self.conditions = conditions;
                    self.impose_conditions();
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }

    /// Returns the place of this start among all.
    fn start(&mut self) -> Result<usize> {
        let start = RelayStart { relay: self.relay, at_ms: unix_ms(), serving_ms: None };
        let mut child = self.placement.spawn(&mut self.command).context("cannot start a relay")?;
        self.log.follow(child.stderr.take().expect("it is piped"));
        self.pid.store(child.id(), Ordering::Relaxed);
        self.child = Some(Owned(child));
        self.impose_conditions();
        let mut starts = self.starts.lock();
        starts.push(start);
        Ok(starts.len() - 1)
    }

    fn impose_conditions(&mut self) {
        let Some(child) = &mut self.child else { return };
        let line = serde_json::to_string(&self.conditions).expect("they are plain data") + "\n";
        // A child that has died is noticed elsewhere.
        let _ = child.0.stdin.as_mut().map(|pipe| pipe.write_all(line.as_bytes()));
        let is_paused = self.conditions.contains(&RelayHarm::Pause);
        child.signal(if is_paused { Signal::STOP } else { Signal::CONT });
    }

    fn notice_crash(&mut self) -> Result<()> {
        let Some(child) = &mut self.child else { return Ok(()) };
        if let Some(status) = child.0.try_wait()? {
            let (relay, log) = (self.relay, self.log.path.display());
            tracing::error!("relay {relay} stopped by itself ({status}): see {log}");
            let status = format!("its relay {relay}, {status}");
            self.crashes.lock().push(Crash { at_ms: unix_ms(), witness: self.witness, status });
            self.child = None;
            thread::sleep(RESTART_AFTER_CRASH);
        }
        Ok(())
    }
}
