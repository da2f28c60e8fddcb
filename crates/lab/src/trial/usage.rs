//! What each witness uses, as the operating system counts it.

use std::{
    collections::{HashMap, HashSet},
    fs,
    io::{self, Write},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use super::{folders::Folders, traffic};
use crate::run::{LOAD, Load, Usage, unix_ms};

/// Reading the table of 80,000 sockets is not free.
pub const INTERVAL: Duration = Duration::from_secs(2);

pub struct Watched {
    pub witness: usize,
    /// 0 while it is down.
    pub pid: Arc<AtomicU32>,
    pub folders: Folders,
    pub ports: [u16; 2],
}

pub struct Meter {
    watched: Vec<Watched>,
    /// Each witness comes here as its machine is set up.
    started: mpsc::Receiver<Watched>,
    /// Where any witness of the world listens for the others.
    link_ports: HashSet<u16>,
    last_at: Instant,
    cpu_s_by_pid: HashMap<u32, f64>,
    /// By inode: its owner's place in `watched`, and the bytes it had sent.
    sockets: HashMap<u32, (Option<usize>, u64)>,
}

impl Meter {
    pub fn new(started: mpsc::Receiver<Watched>, link_ports: HashSet<u16>) -> Self {
        let (watched, cpu_s_by_pid, sockets) = Default::default();
        Self { watched, started, link_ports, last_at: Instant::now(), cpu_s_by_pid, sockets }
    }

    pub fn sample(&mut self) -> Vec<Usage> {
        let seconds = std::mem::replace(&mut self.last_at, Instant::now()).elapsed().as_secs_f64();
        let at_ms = unix_ms();
        self.watched.extend(self.started.try_iter());
        let pids: Vec<_> = self.watched.iter().map(|one| one.pid.load(Ordering::Relaxed)).collect();
        let processes: Vec<_> =
            pids.iter().map(|&pid| cpu_s_and_rss(pid).unwrap_or_default()).collect();
        let sent = self.bytes_sent(&pids);
        let round = |value: f64| (value * 1000.0).round() / 1000.0;
        let usage = |(place, one): (usize, &Watched)| {
            let (cpu_s, rss) = processes[place];
            let before = self.cpu_s_by_pid.insert(pids[place], cpu_s).unwrap_or(0.0);
            Usage {
                at_ms,
                witness: one.witness,
                cores: round((cpu_s - before).max(0.0) / seconds),
                rss_mb: (rss / 1_000_000) as f64,
                disk_mb: (one.folders.bytes_on_disk() / 1_000_000) as f64,
                log_mb: (one.folders.log_bytes() / 1_000_000) as f64,
                mbit_s_out: round(sent[place] as f64 * 8e-6 / seconds),
            }
        };
        self.watched.iter().enumerate().map(usage).collect()
    }

    /// To players and to witnesses, since the last sample. A socket's last moments are missed.
    fn bytes_sent(&mut self, pids: &[u32]) -> Vec<u64> {
        let mut sent = vec![0; pids.len()];
        let (before, mut dialled) = (std::mem::take(&mut self.sockets), None);
        for socket in traffic::sockets().unwrap_or_default() {
            let (owner, counted) = before.get(&socket.inode).copied().unwrap_or_else(|| {
                let mut owner =
                    self.watched.iter().position(|one| one.ports.contains(&socket.local_port));
                if owner.is_none() && self.link_ports.contains(&socket.remote_port) {
                    owner = dialled.get_or_insert_with(|| owners(pids)).get(&socket.inode).copied();
                }
                (owner, 0)
            });
            // A connection that nobody has accepted yet has no inode.
            if socket.inode != 0 {
                self.sockets.insert(socket.inode, (owner, socket.bytes_sent));
            }
            if let Some(owner) = owner {
                sent[owner] += socket.bytes_sent.saturating_sub(counted);
            }
        }
        sent
    }
}

/// For each open socket's inode, the place of its process among `pids`.
fn owners(pids: &[u32]) -> HashMap<u32, usize> {
    let inode = |entry: fs::DirEntry| {
        let target = fs::read_link(entry.path()).ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    };
    let of_process = |(place, pid)| {
        let open_files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        open_files.filter_map(inode).map(move |inode| (inode, place))
    };
    pids.iter().enumerate().flat_map(of_process).collect()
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
