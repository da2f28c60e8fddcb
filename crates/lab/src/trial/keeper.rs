//! One witness's process, and all that is done to it from outside. Each keeper has a thread, so that
//! faults hit many witnesses at the same moment and a slow copy of one's disk delays no other.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    path::{Path, PathBuf},
    process::{ChildStderr, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
        mpsc::{self, RecvTimeoutError},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::{folders::Folders, machine::Owned, placement::Placement};
use crate::{
    run::{self, Crash, unix_ms},
    schedule::{Conditions, Injected},
    workload::Harm,
};

const POLL: Duration = Duration::from_millis(200);
/// A witness that stopped by itself is started again, as a service manager would do it.
const RESTART_AFTER_CRASH: Duration = Duration::from_secs(1);

/// What a keeper writes to its own child's standard input, one JSON value a line.
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a trial has few")]
pub enum Notice {
    Conditions(Conditions),
    PowerLoss,
}

#[allow(clippy::large_enum_variant, reason = "a trial has few")]
pub enum Order {
    /// The fault that has just hit this witness, and all that is now in force on it.
    Suffer(Option<Injected>, Conditions),
    /// Keep the disk as it is now, for the rollback of this index.
    Remember(usize),
}

pub struct Keeper {
    witness: usize,
    command: Command,
    placement: Placement,
    folders: Folders,
    log: Log,
    pid: Arc<AtomicU32>,
    child: Option<Owned>,
    conditions: Conditions,
    /// Whether its key and its disk were destroyed.
    is_gone: bool,
    start_after: Instant,
    /// Copies of the disk whose first pass is running.
    copying: Vec<(usize, JoinHandle<std::io::Result<()>>)>,
    crashes: Arc<Mutex<Vec<Crash>>>,
}

impl Keeper {
    pub fn new(
        witness: usize,
        mut command: Command,
        placement: Placement,
        folders: Folders,
        log: Log,
        pid: Arc<AtomicU32>,
        crashes: Arc<Mutex<Vec<Crash>>>,
    ) -> Self {
        super::folders::delete_abandoned_marks();
        command.stdin(Stdio::piped()).stderr(Stdio::piped());
        let (child, conditions, copying) = Default::default();
        let start_after = Instant::now();
        Self {
            witness,
            command,
            placement,
            folders,
            log,
            pid,
            child,
            conditions,
            is_gone: false,
            start_after,
            copying,
            crashes,
        }
    }

    /// Keeps the witness running until the orders end.
    pub fn run(mut self, orders: &mpsc::Receiver<Order>) -> Result<()> {
        loop {
            self.notice_crash()?;
            if self.log.path.with_file_name(run::RETIRED).exists() {
                self.destroy()?;
            }
            let is_wanted = !self.conditions.down && !self.is_gone;
            if self.child.is_none() && is_wanted && Instant::now() >= self.start_after {
                self.start()?;
            }
            self.finish_copies(|_, first_pass| first_pass.is_finished())?;
            match orders.recv_timeout(POLL) {
                Ok(Order::Suffer(fault, conditions)) => self.suffer(fault, conditions)?,
                Ok(Order::Remember(index)) => {
                    let (now, earlier) = (self.folders.clone(), self.earlier(index));
                    self.copying.push((index, thread::spawn(move || now.mirror_to(&earlier))));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }

    fn suffer(&mut self, fault: Option<Injected>, conditions: Conditions) -> Result<()> {
        let new_build =
            self.conditions.bad_build_since_ms.is_some() && conditions.bad_build_since_ms.is_none();
        if let Some(fault) = fault.filter(|_| !self.is_gone) {
            match fault.harm {
                Harm::PowerLoss => self.cut_power()?,
                Harm::Replace { .. } => self.destroy()?,
                Harm::Wipe => {
                    self.kill();
                    self.folders.wipe()?;
                    self.folders.lose_marks()?;
                }
                Harm::Rollback { in_place, .. } => {
                    self.kill();
                    if !in_place {
                        self.folders.lose_marks()?;
                    }
                    self.finish_copies(|index, _| index == fault.index)?;
                    self.folders.replace_with(&self.earlier(fault.index))?;
                }
                Harm::CorruptDisk { bytes } => {
                    self.folders.corrupt(bytes, fault.started_ms ^ self.witness as u64)?;
                }
                _ => {}
            }
        }
        self.conditions = conditions;
        if self.conditions.down || new_build {
            self.kill();
        }
        self.impose_conditions();
        Ok(())
    }

    fn start(&mut self) -> Result<()> {
        let mut child =
            self.placement.spawn(&mut self.command).context("cannot start a witness")?;
        self.log.follow(child.stderr.take().expect("it is piped"));
        self.pid.store(child.id(), Ordering::Relaxed);
        self.child = Some(Owned(child));
        self.impose_conditions();
        Ok(())
    }

    fn impose_conditions(&mut self) {
        self.tell(&Notice::Conditions(self.conditions.clone()));
        self.signal(if self.conditions.paused { Signal::STOP } else { Signal::CONT });
    }

    fn tell(&mut self, notice: &Notice) {
        if let Some(pipe) = self.child.as_mut().and_then(|child| child.0.stdin.as_mut()) {
            let line = serde_json::to_string(notice).expect("a notice is plain data") + "\n";
            // A child that has died is noticed elsewhere.
            let _ = pipe.write_all(line.as_bytes());
        }
    }

    fn signal(&self, signal: Signal) {
        self.child.iter().for_each(|child| child.signal(signal));
    }

    fn kill(&mut self) {
        self.child = None;
        self.pid.store(0, Ordering::Relaxed);
    }

    fn destroy(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.is_gone, true) {
            self.kill();
            self.folders.wipe()?;
            fs::remove_file(self.folders.key())?;
            tracing::info!("the key and the disk of witness {} are destroyed", self.witness);
        }
        Ok(())
    }

    /// Only the process knows what it has not synced, so it says so and kills itself.
    fn cut_power(&mut self) -> Result<()> {
        self.tell(&Notice::PowerLoss);
        self.signal(Signal::CONT);
        if let Some(child) = &mut self.child {
            child.0.wait()?;
        }
        self.kill();
        self.folders.lose_marks()?;
        let lost_count = self.folders.lose_unsynced()?;
        tracing::debug!("witness {} lost {lost_count} unsynced writes", self.witness);
        Ok(())
    }

    fn notice_crash(&mut self) -> Result<()> {
        let Some(child) = &mut self.child else { return Ok(()) };
        if let Some(status) = child.0.try_wait()? {
            let (witness, log) = (self.witness, self.log.path.display());
            tracing::error!("witness {witness} stopped by itself ({status}): see {log}");
            self.crashes.lock().push(Crash {
                at_ms: unix_ms(),
                witness,
                status: status.to_string(),
            });
            self.kill();
            self.start_after = Instant::now() + RESTART_AFTER_CRASH;
        }
        Ok(())
    }

    fn earlier(&self, index: usize) -> Folders {
        self.folders.beside(&format!("before-fault-{index}"))
    }

    /// The second pass needs the witness to stand still, which no schedule excuses, so it is logged.
    fn finish_copies(
        &mut self,
        due: impl Fn(usize, &JoinHandle<std::io::Result<()>>) -> bool,
    ) -> Result<()> {
        let due: Vec<_> = self.copying.extract_if(.., |(index, pass)| due(*index, pass)).collect();
        for (index, first_pass) in due {
            first_pass.join().expect("copying does not panic")?;
            let stopped_at = Instant::now();
            if let Some(child) = &self.child {
                child.stand_still();
            }
            self.folders.mirror_to(&self.earlier(index))?;
            self.impose_conditions();
            let (witness, pause) = (self.witness, stopped_at.elapsed());
            tracing::info!("witness {witness} stood still for {pause:.0?} while its disk was kept");
        }
        Ok(())
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.kill();
        let _ = self.folders.lose_marks();
    }
}

/// A witness's messages, over all its lives: the first `bytes_max` in `log`, and the latest of the
/// rest in `log.end`. So a witness that complains without end cannot make a run too large to keep.
#[derive(Clone)]
pub struct Log {
    pub path: PathBuf,
    pub bytes_max: u64,
}

impl Log {
    pub fn follow(&self, messages: ChildStderr) {
        let Self { path, bytes_max } = self.clone();
        let append = |path: &Path| File::options().create(true).append(true).open(path);
        thread::spawn(move || -> std::io::Result<()> {
            let (mut file, end) = (append(&path)?, path.with_extension("end"));
            let mut is_end = false;
            for line in BufReader::new(messages).split(b'\n') {
                if file.metadata()?.len() > bytes_max {
                    if std::mem::replace(&mut is_end, true) {
                        fs::write(&end, "")?;
                    }
                    file = append(&end)?;
                }
                file.write_all(&[&line?[..], b"\n"].concat())?;
            }
            Ok(())
        });
    }
}
