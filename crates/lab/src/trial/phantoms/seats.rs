//! The shipped code that the phantoms run, each on a runtime and in a folder of its own.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Result, bail};
use commonware_runtime::{Runner, Supervisor, tokio as runtime};
use hollowmere_history::Archive;
use hollowmere_host::{time::Monotonic, watch};
use hollowmere_network::{Inbox, Outbox, PeerTable};
use hollowmere_ordering::{self as ordering, Door, Progress, StandingWord};
use hollowmere_protocol::{Founding, Tick, keys::WitnessKey};
use hollowmere_state::{Folder, Threads};
use hollowmere_witness::{Handle, Role};

/// The real witness may still ask for the batches of so many certified ticks.
const KEPT_TICKS: u64 = 16;

pub struct Seat {
    pub founding: Arc<Founding>,
    pub key: WitnessKey,
    pub outbox: Arc<dyn Outbox>,
    pub inbox: Inbox,
    pub folder: PathBuf,
    pub threads: usize,
}

/// How far the world has come, for a phantom that only orders. It always bears the whole cap, so the
/// real witness's load does not fall when this process is slow.
pub fn progress(founding: &Founding, saved: Tick) -> Progress {
    Progress {
        saved,
        needed_after: saved,
        keep_after: saved.saturating_sub(KEPT_TICKS),
        tick_work: founding.tick_work,
        executed: saved,
        world_work: founding.tick_work,
        signing_work: founding.tick_work,
        caught_up: true,
        ..Progress::default()
    }
}

impl Seat {
    /// Runs on a new thread. If `task` ends, so does the process.
    fn spawn(self, task: impl AsyncFnOnce(Self, runtime::Context) -> Result<()> + Send + 'static) {
        let config = runtime::Config::new()
            .with_storage_directory(self.folder.join("log"))
            .with_worker_threads(self.threads);
        super::spawn("seat", move || {
            let folder = self.folder.clone();
            let ended = runtime::Runner::new(config).start(|context| task(self, context));
            tracing::error!(?folder, ?ended, "a phantom has stopped");
            hollowmere::exit(2);
        });
    }

    /// The model, on this first state. If it `is_asked` for much history it packs none, since one
    /// witness's cache of unpacked ticks cannot stand for those of all.
    pub fn start_witness(self, state: PathBuf, is_asked: bool) -> Result<Handle> {
        let (sender, started) = std::sync::mpsc::channel();
        self.spawn(async move |seat, context| {
            let Self { founding, key, outbox, inbox, folder, threads } = seat;
            let context = Monotonic::new(context);
            ordering::found_log(&context, &key).await?;
            let library = hollowmere::Program::HOLLOWMERE.library(&founding);
            let mut config = hollowmere_witness::Config::new(
                founding,
                library,
                Role::Witness { key, outbox, inbox },
                Arc::new(Folder::open(state)?),
                Archive::folder(&folder.join("archive"))?,
                Threads::new(threads),
            );
            config.standing_word = StandingWord::NeverRestored;
            if is_asked {
                config.history.pack_file_bytes = u64::MAX;
            }
            sender.send(hollowmere_witness::start(context.child("witness"), config))?;
            std::future::pending().await
        });
        Ok(started.recv()?)
    }

    /// Returns the lane's door. Without a log of its own, and while `progress` names no saved tick,
    /// an orderer never votes. It still seals its lane by the leader's advice and within its share.
    pub fn start_orderer(self, has_log: bool, progress: watch::Receiver<Progress>) -> Door {
        let door = Door::default();
        let own_door = door.clone();
        self.spawn(async move |seat, context| {
            let Self { founding, key, outbox, inbox, threads, .. } = seat;
            let context = Monotonic::new(context);
            if has_log {
                ordering::found_log(&context, &key).await?;
            }
            let committee = founding.committees.founders().clone();
            let peers = PeerTable::default();
            peers.assign_to(&committee);
            let config = ordering::Config {
                founding: founding.in_epoch_of(&committee),
                committee,
                previous: None,
                key,
                nonce: rand::random(),
                outbox,
                inbox,
                peers,
                door: own_door,
                capacity: founding.capacity(),
                threads,
                lost_attestations: false,
                mark: Default::default(),
                is_disk_old: false,
                reopened: None,
                standing_word: StandingWord::NeverRestored,
                word: watch::Sender::default().subscribe(),
                elsewhere: watch::Sender::default().subscribe(),
                began_by: watch::Sender::default().subscribe(),
                progress,
            };
            let task = ordering::start(context.child("ordering"), config).task;
            bail!(task.await?)
        });
        door
    }
}
