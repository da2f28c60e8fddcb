//! What each witness uses, as the operating system counts it.

use std::{
    collections::HashMap,
    fs,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use super::{folders::Folders, traffic};
use crate::{
    packets::Namespace,
    run::{LOAD, Load, Usage, unix_ms},
};

/// Reading the table of 80,000 sockets is not free.
pub const INTERVAL: Duration = Duration::from_secs(2);

pub struct Watched {
    pub witness: usize,
    /// 0 while it is down.
    pub pid: Arc<AtomicU32>,
    /// A relay has none.
    pub folders: Option<Folders>,
    /// For players.
    pub port: u16,
}

pub struct Meter {
    watched: Vec<Watched>,
    /// Each witness comes here as its machine is set up.
    started: mpsc::Receiver<Watched>,
    /// The witnesses' own, if they have any. Each has its own table of sockets.
    namespaces: Vec<Namespace>,
    last_at: Instant,
    cpu_s_by_pid: HashMap<u32, f64>,
    link_bytes_by_pid: HashMap<u32, u64>,
    bytes_by_inode: HashMap<u32, u64>,
}

impl Meter {
    pub fn new(started: mpsc::Receiver<Watched>, namespaces: Vec<Namespace>) -> Self {
        let (watched, cpu_s_by_pid, link_bytes_by_pid, bytes_by_inode) = Default::default();
        Self {
            watched,
            started,
            namespaces,
            last_at: Instant::now(),
            cpu_s_by_pid,
            link_bytes_by_pid,
            bytes_by_inode,
        }
    }

    /// Adds to the samples for as long as they live.
    pub fn keep(mut self, samples: &Arc<parking_lot::Mutex<Vec<Usage>>>) {
        let samples = Arc::downgrade(samples);
        thread::spawn(move || {
            while let Some(samples) = samples.upgrade() {
                thread::sleep(INTERVAL);
                let sample = self.sample();
                samples.lock().extend(sample);
            }
        });
    }

    pub fn sample(&mut self) -> Vec<Usage> {
        let seconds = std::mem::replace(&mut self.last_at, Instant::now()).elapsed().as_secs_f64();
        let at_ms = unix_ms();
        self.watched.extend(self.started.try_iter());
        let pids: Vec<_> = self.watched.iter().map(|one| one.pid.load(Ordering::Relaxed)).collect();
        let processes: Vec<_> =
            pids.iter().map(|&pid| cpu_s_and_rss(pid).unwrap_or_default()).collect();
        let sent = self.bytes_sent();
        let round = |value: f64| (value * 1000.0).round() / 1000.0;
        let usage = |(place, one): (usize, &Watched)| {
            let (cpu_s, rss) = processes[place];
            let before = self.cpu_s_by_pid.insert(pids[place], cpu_s).unwrap_or(0.0);
            Usage {
                at_ms,
                witness: one.witness,
                cores: round((cpu_s - before).max(0.0) / seconds),
                rss_mb: (rss / 1_000_000) as f64,
                disk_mb: (one.folders.as_ref().map_or(0, Folders::bytes_on_disk) / 1_000_000)
                    as f64,
                log_mb: (one.folders.as_ref().map_or(0, Folders::log_bytes) / 1_000_000) as f64,
                mbit_s_out: round(sent[place] as f64 * 8e-6 / seconds),
            }
        };
        self.watched.iter().enumerate().map(usage).collect()
    }

    /// To players and to witnesses, since the last sample. A socket's last moments are missed.
    fn bytes_sent(&mut self) -> Vec<u64> {
        let mut sent = vec![0; self.watched.len()];
        let before = std::mem::take(&mut self.bytes_by_inode);
        let own = self.namespaces.is_empty().then(traffic::sockets);
        let tables = self.namespaces.iter().map(|it| it.within(traffic::sockets)).chain(own);
        for socket in tables.flatten().flatten() {
            let Some(owner) = self.watched.iter().position(|one| one.port == socket.local_port)
            else {
                continue;
            };
            // A connection that nobody has accepted yet has no inode.
            if socket.inode != 0 {
                self.bytes_by_inode.insert(socket.inode, socket.bytes_sent);
            }
            sent[owner] +=
                socket.bytes_sent.saturating_sub(*before.get(&socket.inode).unwrap_or(&0));
        }
        for (sent, one) in sent.iter_mut().zip(&self.watched) {
            if let Some((pid, bytes)) = one.folders.as_ref().and_then(|it| read_sent(&it.sent())) {
                *sent +=
                    bytes.saturating_sub(self.link_bytes_by_pid.insert(pid, bytes).unwrap_or(0));
            }
        }
        sent
    }
}

/// The kernel counts no bytes for a UDP socket, so a witness notes its own, for as long as it lives.
pub fn note_sent(path: PathBuf, bytes: impl Fn() -> u64 + Send + 'static) {
    thread::spawn(move || -> io::Result<()> {
        let file = fs::File::create(path)?;
        loop {
            file.write_all_at(format!("{} {}", std::process::id(), bytes()).as_bytes(), 0)?;
            thread::sleep(INTERVAL / 20);
        }
    });
}

fn read_sent(path: &Path) -> Option<(u32, u64)> {
    let note = fs::read_to_string(path).ok()?;
    let (pid, bytes) = note.split_once(' ')?;
    Some((pid.parse().ok()?, bytes.parse().ok()?))
}

/// Records this machine's load under `name`, for as long as the process lives.
pub fn record_load(run: &Path, name: &str) -> io::Result<()> {
    fs::create_dir_all(run.join(LOAD))?;
    let path = run.join(LOAD).join(format!("{name}.jsonl"));
    let mut file = fs::File::options().create(true).append(true).open(path)?;
    thread::spawn(move || -> Option<()> {
        loop {
            let (before, began) = (machine_times()?, Instant::now());
            thread::sleep(INTERVAL);
            let after = machine_times()?;
            let [all, idle, waited_us] = [0, 1, 2].map(|at| after[at] - before[at]);
            let busy_percent = (100.0 - 100.0 * idle / all.max(1.0)).round();
            let waiting_percent = (waited_us / began.elapsed().as_secs_f64() / 1e4).round();
            let load = Load { at_ms: unix_ms(), busy_percent, waiting_percent };
            file.write_all((serde_json::to_string(&load).ok()? + "\n").as_bytes()).ok()?;
        }
    });
    Ok(())
}

/// All processor time and the idle part of it, and the microseconds for which threads have waited.
fn machine_times() -> Option<[f64; 3]> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let times = stat.split_whitespace().skip(1).take(8).map(|time| time.parse().ok());
    let times = times.collect::<Option<Vec<f64>>>()?;
    let pressure = fs::read_to_string("/proc/pressure/cpu").unwrap_or_default();
    let waited =
        pressure.split_whitespace().find_map(|word| word.strip_prefix("total=")?.parse().ok());
    Some([times.iter().sum(), times.get(3)? + times.get(4)?, waited.unwrap_or(0.0)])
}

pub(crate) fn cpu_s_and_rss(pid: u32) -> Option<(f64, u64)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    // Numbered as in proc(5), where the first after the name is the third.
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let cpu_s = (field(14)? + field(15)?) as f64 / rustix::param::clock_ticks_per_second() as f64;
    Some((cpu_s, field(24)? * rustix::param::page_size() as u64))
}
