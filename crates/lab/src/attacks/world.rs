//! Four processes of the shipped program, founded by its own commands, and what they use.

use std::{
    env, fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use hollowmere::{dev::ReservedPort, files::read_founding, node::folder::files_under};
use hollowmere_protocol::Founding;
use hollowmere_rules::Area;
use rustix::thread::sched_getaffinity;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{CORES, Cores, pin};
use crate::trial::{
    machine::{Owned, Scratch},
    usage::cpu_s_and_rss,
};

pub const WITNESSES: usize = 4;
/// A run is aborted beyond this, for the sake of whatever else the machine does.
const RSS_BYTES_MAX: u64 = 6_000_000_000;
/// The default of `found assemble`, which counts founding citizens among the entities.
const THINGS: u32 = 100_000;

pub struct World {
    pub founding: Arc<Founding>,
    /// What the program says of its version.
    pub build: String,
    /// The first is the attacked one.
    witnesses: Vec<Witness>,
    http: reqwest::Client,
    _scratch: Scratch,
}

struct Witness {
    process: Owned,
    folder: PathBuf,
    /// For other witnesses, for players, and for the operator.
    ports: [ReservedPort; 3],
}

pub fn middle(founding: &Founding) -> Area {
    let middle = (founding.world.areas_per_side / 2) as u8;
    Area { x: middle, y: middle }
}

impl World {
    pub(super) fn start(
        program: &Path,
        citizens: u32,
        is_direct: bool,
        cores: &Cores,
    ) -> Result<Self> {
        let scratch = Scratch::new(&env::temp_dir(), 5_000)?;
        let home = &scratch.path;
        let build = found(program, home, citizens)?;
        let (mut ports, mut addresses) = (Vec::new(), String::new());
        for id in 0..WITNESSES {
            let own = [ReservedPort::new()?, ReservedPort::new()?, ReservedPort::new()?];
            addresses += &format!("w{id} {} http://{}\n", own[0].address, own[1].address);
            ports.push(own);
        }
        fs::write(home.join("addresses.txt"), addresses)?;
        let (mut witnesses, own_cores) = (Vec::new(), sched_getaffinity(None)?);
        for (id, ports) in ports.into_iter().enumerate() {
            let folder = home.join(format!("w{id}"));
            let [links, public, admin] = ports.each_ref().map(|port| port.address);
            let line = format!(
                "witness --until-stdin-closes --founding=../founding.json --threads={CORES} \
                 --addresses=../addresses.txt --listen-witnesses={links} --listen-public={public} \
                 --listen-admin={admin} --trust-forwarded-for={}",
                !is_direct
            );
            let mut command = command(program, &folder, &line);
            command.stdin(Stdio::piped()).stderr(fs::File::create(folder.join("log"))?);
            pin(&cores.witnesses[id]);
            let process = command.spawn().map(Owned);
            pin(&own_cores);
            witnesses.push(Witness { process: process?, folder, ports });
        }
        let founding = Arc::new(read_founding(&home.join("founding.json"))?);
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let http = http.timeout(Duration::from_secs(5)).build()?;
        Ok(Self { founding, build, witnesses, http, _scratch: scratch })
    }

    pub fn doors(&self) -> Vec<SocketAddr> {
        self.witnesses.iter().map(|witness| witness.ports[1].address).collect()
    }

    pub fn log(&self) -> PathBuf {
        self.witnesses[0].folder.join("log")
    }

    pub async fn ready(&self) -> Result<()> {
        for _ in 0..1_200 {
            let asked = self.witnesses.iter().map(|witness| self.admin(witness, "/ready"));
            if futures::future::join_all(asked).await.iter().all(Option::is_some) {
                return Ok(());
            }
            sleep(Duration::from_millis(100)).await;
        }
        bail!("the witnesses did not become ready:\n{}", fs::read_to_string(self.log())?)
    }

    async fn admin(&self, witness: &Witness, path: &str) -> Option<String> {
        let url = format!("http://{}{path}", witness.ports[2].address);
        self.http.get(url).send().await.ok()?.error_for_status().ok()?.text().await.ok()
    }

    /// Actions that all doors together have let in.
    async fn admitted(&self) -> u64 {
        let mut admitted = 0;
        for witness in &self.witnesses {
            let metrics = self.admin(witness, "/metrics").await.unwrap_or_default();
            let count = |line: &str| {
                line.strip_prefix("hollowmere_actions_admitted_total ")?.parse::<u64>().ok()
            };
            admitted += metrics.lines().find_map(count).unwrap_or(0);
        }
        admitted
    }
}

fn command(program: &Path, folder: &Path, line: &str) -> Command {
    let mut command = Command::new(program);
    // Without the environment, since the program takes its settings from there too.
    command.env_clear().current_dir(folder).args(line.split(' '));
    command.envs(std::env::vars().filter(|it| it.0 == hollowmere::SHARED_CODE));
    command
}

/// Holds the ceremony in `home`, and returns the program's version.
fn found(program: &Path, home: &Path, citizens: u32) -> Result<String> {
    let run = |folder: &Path, line: &str| {
        let output = command(program, folder, line).output();
        let output = output.with_context(|| format!("cannot run {}", program.display()))?;
        ensure!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    };
    let files = |kind| Vec::from_iter((0..WITNESSES).map(|id| format!("w{id}/w{id}.{kind}.json")));
    for id in 0..WITNESSES {
        run(home, &format!("init w{id} --dir=w{id}"))?;
    }
    let (cards, entities) = (files("card").join(" "), citizens + THINGS);
    let world = format!("--name=attacked --bot-citizens={citizens} --entities={entities}");
    run(home, &format!("found assemble {cards} --starts=1s {world}"))?;
    for id in 0..WITNESSES {
        run(&home.join(format!("w{id}")), "found endorse ../draft.json")?;
    }
    run(home, &format!("found seal draft.json {}", files("endorsement").join(" ")))?;
    Ok(run(home, "version")?.split_whitespace().collect::<Vec<_>>().join(" "))
}

/// From before the attacker's first byte until the honest players are done. All is of the attacked
/// witness unless it says otherwise.
#[derive(Serialize, Deserialize)]
pub struct Usage {
    pub seconds: f64,
    pub rss_before_mb: u64,
    /// For each witness, the most resident memory that it had beyond what it began with.
    pub growth_mb: Vec<u64>,
    pub processor_s: f64,
    pub disk_growth_mb: u64,
    /// By all doors, the honest players' included.
    pub actions_admitted: u64,
}

pub struct Meter<'a> {
    world: &'a World,
    began: std::time::Instant,
    /// For each witness, its processor time in seconds and its resident bytes.
    first: Vec<(f64, u64)>,
    most: Vec<(f64, u64)>,
    disk_bytes: u64,
    admitted: u64,
}

impl<'a> Meter<'a> {
    pub async fn start(world: &'a World) -> Self {
        let first: Vec<_> = world.witnesses.iter().map(Witness::processor_s_and_rss).collect();
        let (disk_bytes, admitted) = (world.witnesses[0].disk_bytes(), world.admitted().await);
        let began = std::time::Instant::now();
        Self { world, began, most: first.clone(), first, disk_bytes, admitted }
    }

    /// Returns only if the run must be aborted, and says why.
    pub async fn watch(&mut self) -> String {
        loop {
            for (id, witness) in self.world.witnesses.iter().enumerate() {
                let Some((processor_s, rss)) = cpu_s_and_rss(witness.process.0.id()) else {
                    return "the lab cannot open a file; raise its limit on open files".into();
                };
                let most = &mut self.most[id];
                *most = (most.0.max(processor_s), most.1.max(rss));
                if rss == 0 {
                    return format!("witness {id} ended");
                }
                if rss > RSS_BYTES_MAX {
                    witness.process.signal(rustix::process::Signal::KILL);
                    return format!("witness {id} passed {} MB", RSS_BYTES_MAX / 1_000_000);
                }
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    pub async fn finish(self) -> Usage {
        let Self { world, first, most, .. } = self;
        let growth = first.iter().zip(&most).map(|(first, most)| (most.1 - first.1) / 1_000_000);
        let disk_growth = world.witnesses[0].disk_bytes().saturating_sub(self.disk_bytes);
        Usage {
            seconds: self.began.elapsed().as_millis() as f64 / 1000.0,
            rss_before_mb: first[0].1 / 1_000_000,
            growth_mb: growth.collect(),
            processor_s: ((most[0].0 - first[0].0) * 10.0).round() / 10.0,
            disk_growth_mb: disk_growth / 1_000_000,
            actions_admitted: world.admitted().await.saturating_sub(self.admitted),
        }
    }
}

impl Witness {
    fn processor_s_and_rss(&self) -> (f64, u64) {
        cpu_s_and_rss(self.process.0.id()).unwrap_or_default()
    }

    fn disk_bytes(&self) -> u64 {
        use std::os::unix::fs::MetadataExt;
        let files = files_under(&self.folder.join("data"));
        files.iter().filter_map(|file| file.metadata().ok()).map(|about| about.blocks() * 512).sum()
    }
}
