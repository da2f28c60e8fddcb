//! A witness or a follower as a process: its settings, key, folders, runtime and ports.
//!
//! `commands/witness.rs` puts these steps together as they are. The lab calls the same steps, with
//! its own wrappers between them.

pub mod addresses;
pub mod afresh;
pub mod bugs;
pub mod config;
pub mod folder;
pub mod key_file;
mod padding;

use std::{
    net::{SocketAddr, TcpListener},
    path::Path,
    sync::Arc,
};

use anyhow::{Context as _, ensure};
use commonware_runtime::{Clock, Metrics, Network, Resolver, Runner, Spawner, tokio as runtime};
use hollowmere_gateway::{Gateway, Source};
use hollowmere_history::Archive;
use hollowmere_host::time::WallClock;
use hollowmere_network::{Deliver, Outbox};
use hollowmere_protocol::{Founding, WitnessId, keys::WitnessKey};
use hollowmere_state::{Folder, Threads};
use hollowmere_witness::{Handle, Role};

use crate::{Program, admin::Admin};
use addresses::Address;
use config::Config;
use folder::{DataFolder, Label};

/// All that was checked before a start, and the locks on the folders.
pub struct Node {
    pub program: Program,
    pub config: Config,
    pub founding: Arc<Founding>,
    /// `None` for a follower.
    pub identity: Option<Identity>,
    /// Empty for a follower that is told whom to follow and has no list.
    pub addresses: Vec<Address>,
    pub log: DataFolder,
    pub state: DataFolder,
}

pub struct Identity {
    pub id: WitnessId,
    pub key: WitnessKey,
}

impl Identity {
    pub fn load(config: &Config, founding: &Founding) -> anyhow::Result<Option<Self>> {
        let Some(path) = &config.key else { return Ok(None) };
        let key = key_file::read(path)?;
        let holds = |card: &hollowmere_protocol::Card| {
            card.ed25519 == key.ed25519().public() && *card == key.card(&card.name)
        };
        let id = founding.committees.newest().cards().iter().position(holds).with_context(|| {
            format!(
                "the key in {} is on none of the cards of the world {:?}; use the key whose card \
                 you published and that world's record, or leave `key` out to be a follower",
                path.display(),
                founding.name
            )
        })?;
        Ok(Some(Self { id: id as WitnessId, key }))
    }
}

impl Node {
    /// Refuses a wrong key, record or folder with a sentence that says what to do.
    pub fn open(program: Program, config: Config) -> anyhow::Result<Self> {
        let founding = Arc::new(crate::files::read_founding(&config.founding)?);
        program.check(&founding)?;
        let identity = Identity::load(&config, &founding)?;
        ensure!(
            identity.is_none() || config.follow.is_empty(),
            "`follow` is for followers; leave out either it or `key`"
        );
        let addresses = if config.follow.is_empty() || config.addresses.exists() {
            addresses::read(&config.addresses, &founding)?
        } else {
            Vec::new()
        };
        let (log, state) =
            (DataFolder::lock(&config.log_folder)?, DataFolder::lock(&config.state_folder)?);
        bugs::refuse_to_start_after_one(&config.log_folder)?;
        let public = identity.as_ref().map(|identity| identity.key.ed25519().public());
        let labels =
            [(&log, Label::log(founding.id(), public)), (&state, Label::state(founding.id()))];
        // Check both before labelling either, or a refused start would mislabel the empty one.
        labels.iter().try_for_each(|(folder, label)| folder.check(label))?;
        for (folder, label) in labels.iter() {
            folder.claim(label);
        }
        padding::clear(&log.files());
        raise_open_files_limit();
        Ok(Self { program, config, founding, identity, addresses, log, state })
    }

    /// The runtime, with its storage in the log folder. From now on a panic ends the process.
    pub fn runner(&self) -> runtime::Runner {
        bugs::stop_at_the_first(&self.config.log_folder);
        runtime::Runner::new(
            runtime::Config::new()
                .with_storage_directory(self.log.files())
                .with_worker_threads(self.config.threads.max(2))
                // Each thread that a burst leaves behind keeps megabytes of the allocator's pages.
                .with_max_blocking_threads(24 + 2 * self.config.threads)
                .with_read_write_timeout(hollowmere_network::SILENCE_MAX),
        )
    }

    /// Links a witness to the others. What arrives goes to `inbox`.
    pub fn connect(
        &self,
        context: &(impl Spawner + Clock + WallClock + rand::CryptoRng + Network + Resolver + Metrics),
        key: &WitnessKey,
        inbox: Arc<dyn Deliver>,
    ) -> anyhow::Result<Arc<dyn Outbox>> {
        let listen = self.config.listen_witnesses;
        // The links listen in a task of their own, where a taken port would be only a line in the log.
        TcpListener::bind(listen).with_context(|| cannot_listen(listen, "listen_witnesses"))?;
        let addresses: Vec<_> = self.addresses.iter().map(|one| one.witness.clone()).collect();
        let context = context.child("network");
        Ok(hollowmere_network::connect(context, &self.founding, key, listen, &addresses, inbox))
    }

    /// For [`hollowmere_witness::start`], with the real disk, archive and executor.
    pub fn witness_config(&self, role: Role) -> anyhow::Result<hollowmere_witness::Config> {
        let disk = Arc::new(Folder::open(self.state.files())?);
        let archive = Archive::open(&self.config.archive);
        let archive = archive
            .with_context(|| format!("cannot use {} as the `archive`", self.config.archive))?;
        let threads = Threads::new(self.config.threads);
        Ok(hollowmere_witness::Config::new(
            self.founding.clone(),
            self.program.game,
            role,
            disk,
            archive,
            threads,
        ))
    }

    pub fn public_urls(&self) -> Vec<String> {
        self.addresses.iter().filter_map(|address| address.public_url.clone()).collect()
    }

    /// Serves players from `source`, and the operator from `handle`, until SIGTERM or Ctrl-C.
    pub async fn serve(&self, handle: Handle, source: Arc<dyn Source>) -> anyhow::Result<()> {
        let (config, stop) = (&self.config, stop_signal()?);
        let gateways = self.public_urls();
        let mut limits = config.limits;
        // Or whoever filled the public port would leave the witness no way to open its own files.
        let files = u32::try_from(raise_open_files_limit()).unwrap_or(u32::MAX);
        let connections_max = files - OWN_FILES.min(files / 2);
        if limits.connections > connections_max {
            tracing::warn!(connections_max, "the limit on open files lowers `connections`");
            limits.connections = connections_max;
        }
        if config.key.is_none() {
            // Witnesses would count a follower's newcomers as one site's, and could not tell them so.
            limits.joins_per_site = 0;
        }
        let gateway = Gateway::new(
            source,
            hollowmere_gateway::Config { limits, gateways, game: Some(self.program.game) },
        );
        let public = gateway.serve(config.listen_public, (self.program.page)(), config.threads);
        let public =
            public.with_context(|| cannot_listen(config.listen_public, "listen_public"))?;
        let listener = tokio::net::TcpListener::bind(config.listen_admin).await;
        let listener =
            listener.with_context(|| cannot_listen(config.listen_admin, "listen_admin"))?;
        let admin = Admin::new(handle, gateway, config.clone(), self.program.game.version_newest());

        let card = self
            .identity
            .as_ref()
            .map(|own| &self.founding.committees.newest().cards()[usize::from(own.id)]);
        let name = card.map_or("a follower", |card| &card.name);
        tracing::info!(name, world = %self.founding.id(), public = %public.address, admin = %config.listen_admin, "started");
        tokio::select! {
            served = axum::serve(listener, admin.routes()).into_future() => served?,
            () = admin.time_ticks() => anyhow::bail!("the witness ended"),
            () = stop => tracing::info!("stopping"),
        }
        Ok(())
    }
}

/// Begins the log of a key that has never voted in this world: see [`hollowmere_witness::found_log`].
pub fn found_log(log_folder: &Path, key: &WitnessKey) -> anyhow::Result<()> {
    let folder = DataFolder::lock(log_folder)?;
    let config = runtime::Config::new().with_storage_directory(folder.files());
    let key = key.clone();
    // A runtime cannot be started on a thread that already runs one.
    let write = std::thread::spawn(move || {
        runtime::Runner::new(config)
            .start(async |context| hollowmere_witness::found_log(&context, &key).await)
    });
    let written = write.join().expect("writing does not panic");
    written.with_context(|| format!("cannot begin a log in {}", log_folder.display()))
}

fn cannot_listen(address: SocketAddr, setting: &str) -> String {
    format!("cannot listen on {address}; stop what has that port, or change `{setting}`")
}

/// Ends at SIGTERM or Ctrl-C. From this call on, neither kills the process.
pub fn stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Open files that are kept from players, for disks and peers.
pub const OWN_FILES: u32 = 1000;

/// Every player is an open file, and the usual soft limit is 1,024. Returns the new limit.
pub fn raise_open_files_limit() -> u64 {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
