//! Sharing this machine with other trials, and leaving nothing behind on it.
//!
//! Cleaning up needs no code of ours to run, so it also happens after Ctrl-C or SIGKILL: the kernel
//! kills each child when its parent dies, and a small shell waits for a pipe to close before it
//! removes the scratch folder.

use std::{
    env, fs,
    net::{Ipv4Addr, TcpListener, UdpSocket},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use rustix::process::{self, Resource, Rlimit, Signal, WaitId, WaitIdOptions};

const PARENT: &str = "HOLLOWMERE_LAB_PARENT";
/// Below the ports that outgoing connections get, so that none takes a killed witness's port.
const PORTS: std::ops::Range<u16> = 20_000..32_000;

/// Another run of this program, which dies with the thread that spawns it.
pub fn this_program(subcommand: &str) -> Command {
    // Not the program's path, where a build may put another one in the middle of a trial.
    lab_program(Path::new("/proc/self/exe"), subcommand)
}

/// As [`this_program`], for any build of the lab.
pub fn lab_program(program: &Path, subcommand: &str) -> Command {
    let mut command = Command::new(program);
    command.arg0("hollowmere-lab").arg(subcommand).env(PARENT, std::process::id().to_string());
    command.stdin(Stdio::null());
    command
}

/// The first thing that the lab's program does.
pub fn prepare_process() {
    let open_files = process::getrlimit(Resource::Nofile);
    let _ =
        process::setrlimit(Resource::Nofile, Rlimit { current: open_files.maximum, ..open_files });
    if let Ok(parent) = env::var(PARENT) {
        let _ = process::set_parent_process_death_signal(Some(Signal::KILL));
        if parent != std::os::unix::process::parent_id().to_string() {
            hollowmere::exit(1);
        }
    }
}

/// A child that is killed when this is dropped.
pub struct Owned(pub Child);

impl Owned {
    pub fn signal(&self, signal: Signal) {
        let _ = process::kill_process(process::Pid::from_child(&self.0), signal);
    }

    /// Returns once every thread has stopped, so that no write is half done.
    pub fn stand_still(&self) {
        self.signal(Signal::STOP);
        let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let _ = process::waitid(WaitId::Pid(process::Pid::from_child(&self.0)), until);
    }
}

impl Drop for Owned {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A folder that is removed when this is dropped or the process dies.
pub struct Scratch {
    pub path: PathBuf,
    janitor: Child,
}

impl Scratch {
    pub fn new(parent: &Path, needed_mb: u64) -> Result<Self> {
        fs::create_dir_all(parent)?;
        let disk = rustix::fs::statvfs(parent)?;
        let free_mb = disk.f_bavail * disk.f_frsize / 1_000_000;
        ensure!(
            needed_mb < free_mb,
            "this trial needs {needed_mb} MB in {}, which has {free_mb}: name another with --scratch",
            parent.display()
        );
        let path = tempfile::Builder::new().prefix("hollowmere-trial-").tempdir_in(parent)?.keep();
        // Witnesses die a moment after their parent, and may write until then.
        let script = r#"read -r done || sleep 1; rm -rf "$0""#;
        let mut janitor = Command::new("sh");
        janitor.args(["-c", script]).arg(&path).stdin(Stdio::piped()).process_group(0);
        Ok(Self { path, janitor: janitor.spawn().context("cannot start sh")? })
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if let Some(mut pipe) = self.janitor.stdin.take() {
            let _ = std::io::Write::write_all(&mut pipe, b"\n");
        }
        let _ = self.janitor.wait();
    }
}

/// An even port and the next one, which no other trial takes while this lives, not even when the
/// witness is down: trials claim a TCP port by holding the UDP port of the same number.
pub struct Ports {
    pub first: u16,
    _claim: UdpSocket,
}

pub fn claim_ports(count: usize) -> Result<Vec<Ports>> {
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    let claim = |first| {
        let _claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, first)).ok()?;
        (is_free(first) && is_free(first + 1)).then_some(Ports { first, _claim })
    };
    let ports: Vec<_> = PORTS.step_by(2).filter_map(claim).take(count).collect();
    ensure!(
        ports.len() == count,
        "too few ports are free between {} and {}",
        PORTS.start,
        PORTS.end
    );
    Ok(ports)
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Such as `32 cores, 128 GiB`.
pub fn describe() -> String {
    let memory = rustix::system::sysinfo();
    let bytes = memory.totalram as f64 * f64::from(memory.mem_unit);
    format!("{} cores, {:.0} GiB", cores(), bytes / f64::from(1 << 30))
}
