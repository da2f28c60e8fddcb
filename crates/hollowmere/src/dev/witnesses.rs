//! A dev world's witnesses: ordinary `hollowmere witness` processes, each in a folder of its own.
//! One more is a follower, which keeps the index for the explorer.

use std::{
    fs::{self, File},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, ensure};
use hollowmere_protocol::{Card, Founding};
use serde::{Deserialize, Serialize};
use tokio::{
    process::{Child, Command},
    sync::watch,
};

use super::{
    ReservedPort,
    links::{self, Sides},
};
use crate::node::config;

const NODE: &[&str] = &["witness", "--until-stdin-closes", "--execute-twice"];
const RELAY: &[&str] = &["relay", "--until-stdin-closes"];
const ONE_ADDRESS: &str = "# Every bot and browser comes from the same address.\n\
    connections_per_address = 18000\nmessages_per_address_per_s = 60000\n\
    player_mb_per_address_per_s = 100\n";

pub struct Witnesses {
    /// Noted at the start: once a build has replaced this program, the system no longer gives its path.
    program: PathBuf,
    all: Vec<Witness>,
    follower: Witness,
    relays: Vec<Witness>,
    sides: watch::Sender<Sides>,
    _ports: Vec<ReservedPort>,
}

struct Witness {
    name: String,
    folder: PathBuf,
    url: String,
    admin_url: String,
    command: &'static [&'static str],
    process: Option<Child>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct WitnessView {
    pub id: usize,
    pub name: String,
    pub url: String,
    pub admin_url: String,
    pub running: bool,
    pub side: usize,
}

impl Witnesses {
    /// Gives each witness its ports, and an address list that leads through the splittable links. The public
    /// port stays the same from run to run, because citizen files name it. A relay, if there is one, has that port.
    pub async fn prepare(
        world: &Path,
        founding: &Founding,
        page: Option<&Path>,
        has_relays: bool,
    ) -> anyhow::Result<Self> {
        let names: Vec<_> = founding.witnesses.iter().map(|card| card.name.as_str()).collect();
        let page = page.map(std::path::absolute).transpose()?;
        let page =
            page.map(|it| format!("page = {}\n", toml::Value::from(it.display().to_string())));
        let page = page.unwrap_or_default();
        let mut reserved = Vec::new();
        for name in &names {
            let public = ReservedPort::noted_in(&world.join(name).join("public-address"))?;
            reserved.extend([
                ReservedPort::new()?,
                public,
                ReservedPort::new()?,
                ReservedPort::new()?,
            ]);
        }
        let free: Vec<_> = reserved.iter().map(|port| port.address).collect();
        let (ports, _) = free.as_chunks::<4>();
        let sides = watch::Sender::new(vec![0; names.len()]);
        let (mut all, mut relays) = (Vec::new(), Vec::new());
        let follower_ports = [ReservedPort::new()?, ReservedPort::new()?];
        for (id, (name, [witnesses, public, admin, followers])) in
            names.iter().zip(ports).enumerate()
        {
            let mut list = String::new();
            for (other, (name, [target, public, ..])) in names.iter().zip(ports).enumerate() {
                let relay =
                    links::relay([id, other], [*witnesses, *target], sides.subscribe()).await?;
                list += &format!("{name} {relay} http://{public}\n");
            }
            let index = follower_ports[0].address;
            let (url, mut public, mut relayed) = (format!("http://{public}"), *public, Vec::new());
            if has_relays {
                let own = [ReservedPort::new()?, ReservedPort::new()?, ReservedPort::new()?];
                let [hidden, link, admin] = own.each_ref().map(|port| port.address);
                relays.push(Witness::relay(world, &founding.witnesses[id], [public, link, admin])?);
                (public, relayed) = (hidden, vec![&url]);
                reserved.extend(own);
            }
            let settings = format!(
                "# Written anew by each `hollowmere dev`.\n\
                 key = 'witness.key'\nfounding = '../founding.json'\nthreads = 2\n\
                 # The whole world is in one folder, so its witnesses can only be restored together.\n\
                 standing_word = 'never-restored'\n\
                 {ONE_ADDRESS}joins_per_site = 100000\nrelays = {relayed:?}\n\
                 indexes = ['http://{index}']\n{page}\
                 listen_witnesses = '{witnesses}'\nlisten_public = '{public}'\nlisten_admin = '{admin}'\n\
                 # The public port is kept from an earlier run, and may be taken for UDP by now.\n\
                 listen_followers = '{followers}'\n"
            );
            let folder = world.join(name);
            fs::write(folder.join("addresses.txt"), list)?;
            fs::write(folder.join(config::FILE_NAME), settings)?;
            let (name, admin_url) = (name.to_string(), format!("http://{admin}"));
            all.push(Witness { name, folder, url, admin_url, command: NODE, process: None });
        }
        let follower = Witness::follower(world, &all, &follower_ports)?;
        let _ports = reserved.into_iter().chain(follower_ports).collect();
        Ok(Self { program: std::env::current_exe()?, all, follower, relays, sides, _ports })
    }

    pub fn view(&mut self) -> Vec<WitnessView> {
        let sides = self.sides.borrow();
        let views = self.all.iter_mut().enumerate().map(|(id, witness)| WitnessView {
            id,
            running: witness.is_running(),
            name: witness.name.clone(),
            url: witness.url.clone(),
            admin_url: witness.admin_url.clone(),
            side: sides[id],
        });
        views.collect()
    }

    /// Also starts the follower and the relays, unless they run.
    pub fn start(&mut self, ids: &[usize]) -> anyhow::Result<()> {
        self.check(ids)?;
        self.follower.start(&self.program)?;
        self.relays.iter_mut().try_for_each(|relay| relay.start(&self.program))?;
        ids.iter().try_for_each(|&id| self.all[id].start(&self.program))
    }

    /// As a crash would: without warning.
    pub async fn stop(&mut self, ids: &[usize]) -> anyhow::Result<()> {
        self.check(ids)?;
        for &id in ids {
            if let Some(mut process) = self.all[id].process.take() {
                process.kill().await?;
            }
        }
        Ok(())
    }

    /// Those who are in none of the groups make one more side. No groups at all is a heal.
    pub fn split(&mut self, groups: &[Vec<usize>]) -> anyhow::Result<()> {
        self.check(&groups.concat())?;
        let side = |id| groups.iter().position(|group| group.contains(&id)).unwrap_or(groups.len());
        self.sides.send_replace((0..self.all.len()).map(side).collect());
        Ok(())
    }

    /// The logs of witnesses that ended although nobody stopped them. Each is reported once.
    pub fn take_failed(&mut self) -> Vec<PathBuf> {
        let failed = self.processes().filter_map(|witness| {
            witness.process.take_if(|process| !matches!(process.try_wait(), Ok(None)))?;
            Some(witness.log_path())
        });
        failed.collect()
    }

    pub async fn stop_all_cleanly(&mut self) {
        let processes = self.processes().filter_map(|witness| witness.process.take());
        // Waiting closes a process's standard input, and dropping it kills one that is slow to go.
        let ends = processes.map(|mut process| async move { process.wait().await });
        let _ =
            tokio::time::timeout(Duration::from_secs(10), futures::future::join_all(ends)).await;
    }

    fn processes(&mut self) -> impl Iterator<Item = &mut Witness> {
        self.all.iter_mut().chain([&mut self.follower]).chain(&mut self.relays)
    }

    fn check(&self, ids: &[usize]) -> anyhow::Result<()> {
        let count = self.all.len();
        ensure!(ids.iter().all(|&id| id < count), "the witnesses are numbered 0 to {}", count - 1);
        Ok(())
    }
}

impl Witness {
    fn follower(world: &Path, sources: &[Self], ports: &[ReservedPort; 2]) -> anyhow::Result<Self> {
        let follow = Vec::from_iter(sources.iter().map(|witness| &witness.url));
        let (public, admin, name) = (ports[0].address, ports[1].address, "follower");
        let settings = format!(
            "# Written anew by each `hollowmere dev`.\n\
             founding = '../founding.json'\nthreads = 1\nfollow = {follow:?}\nindex_hours = 168\n\
             listen_public = '{public}'\nlisten_admin = '{admin}'\n"
        );
        let folder = world.join(name);
        fs::create_dir_all(&folder)?;
        fs::write(folder.join(config::FILE_NAME), settings)?;
        let (url, admin_url) = (format!("http://{public}"), format!("http://{admin}"));
        Ok(Self { name: name.into(), folder, url, admin_url, command: NODE, process: None })
    }

    fn relay(
        world: &Path,
        card: &Card,
        [public, link, admin]: [SocketAddr; 3],
    ) -> anyhow::Result<Self> {
        let name = format!("{}-relay", card.name);
        let settings = format!(
            "# Written anew by each `hollowmere dev`.\n\
             founding = '../founding.json'\nrelay_for = 'witness.card.json'\nthreads = 1\n{ONE_ADDRESS}\
             listen_public = '{public}'\nlisten_followers = '{link}'\nlisten_admin = '{admin}'\n"
        );
        let folder = world.join(&name);
        fs::create_dir_all(&folder)?;
        fs::write(folder.join("witness.card.json"), serde_json::to_vec_pretty(card)?)?;
        fs::write(folder.join(config::FILE_NAME), settings)?;
        let (url, admin_url) = (format!("http://{public}"), format!("http://{admin}"));
        Ok(Self { name, folder, url, admin_url, command: RELAY, process: None })
    }

    fn is_running(&mut self) -> bool {
        self.process.as_mut().is_some_and(|process| matches!(process.try_wait(), Ok(None)))
    }

    fn log_path(&self) -> PathBuf {
        self.folder.join("witness.log")
    }

    fn start(&mut self, program: &Path) -> anyhow::Result<()> {
        if self.is_running() {
            return Ok(());
        }
        let mut command = Command::new(program);
        // Settings meant for a real witness on this machine must not reach this one.
        for (name, _) in std::env::vars_os() {
            let text = name.to_string_lossy();
            if text.starts_with("HOLLOWMERE_") && text != "HOLLOWMERE_LOG_FILTER" {
                command.env_remove(&name);
            }
        }
        let process = command
            .args(self.command)
            .current_dir(&self.folder)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(File::options().create(true).append(true).open(self.log_path())?)
            // Ctrl-C is for the parent alone.
            .process_group(0)
            .kill_on_drop(true)
            .spawn();
        self.process = Some(process.with_context(|| format!("cannot start {}", self.name))?);
        Ok(())
    }
}
