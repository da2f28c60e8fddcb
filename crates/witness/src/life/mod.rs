//! One life of a witness: from opening its disk until that disk fails.
//!
//! It alternates between [`running`], which executes and certifies tick after tick, and a
//! download, which is the way out whenever its state is missing, too old, damaged or wrong.

mod brake;
mod clock_check;
mod feeds;
mod keeper;
mod promises;
mod running;
mod scribe;
mod voice;

use crate::{
    Config, Phase, Recent, Role, Status,
    attester::Attester,
    handle::Stores,
    snapshot::{Snapshots, Wanted},
};
use commonware_macros::select;
use commonware_runtime::Handle;
use hollowmere_history::History;
use hollowmere_network::{
    Inbox, Offence, Peers, Runtime,
    time::{self, Instant, Now},
    watch,
};
use hollowmere_ordering::{self as ordering, Agenda, Door, Progress, Standing};
use hollowmere_protocol::{Certified, Founding, Tick};
use hollowmere_state::{Divergence, Executed, Opened, Snapshot, Store, World};
use parking_lot::Mutex;
use promises::Promises;
use std::{convert::Infallible, future::pending, io, sync::Arc, time::Duration};
use voice::Voice;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the state cannot be read or written: {0}")]
    State(#[from] io::Error),
    #[error("the log of attestations failed: {0}")]
    Log(commonware_runtime::Error),
    #[error(transparent)]
    History(#[from] hollowmere_history::DiskError),
    #[error(transparent)]
    Ordering(#[from] ordering::Error),
    #[error("a task failed: {0}")]
    Task(#[from] commonware_runtime::Error),
}

/// What outlasts a life.
#[derive(Clone)]
pub struct Outlets {
    pub recent: watch::Sender<Arc<Recent>>,
    pub upcoming: watch::Sender<Option<Arc<crate::Upcoming>>>,
    pub status: watch::Sender<Status>,
    pub stores: watch::Sender<Option<Stores>>,
    pub door: Door,
    /// The start for which the operator last consented.
    pub consent: Arc<Mutex<Option<u64>>>,
    /// The next life must close it before it opens the same files.
    pub store: Arc<Mutex<Option<Arc<Store>>>>,
}

/// What a witness has and a follower lacks.
struct Seat {
    voice: Voice,
    inbox: Inbox,
    status: watch::Receiver<ordering::Status>,
}

struct Life<E> {
    context: E,
    started_at: Instant,
    /// The newest tick that it showed before this start, or signed: another alone may have shown that.
    shown_before: Tick,
    config: Config,
    founding: Arc<Founding>,
    peers: Peers,
    outlets: Outlets,
    store: Arc<Store>,
    history: History,
    snapshots: Snapshots,
    promises: Promises,
    seat: Option<Seat>,
    agenda: watch::Receiver<Arc<Agenda>>,
    progress: watch::Sender<Progress>,
    /// The newest tick that is known to be certified. A follower's is `None` until a peer answers.
    known: watch::Sender<Option<Tick>>,
}

/// Why the state at hand will not do.
struct Stranded {
    local: World,
    wanted: Wanted,
    /// Its own result for the tick on which it diverged.
    diverged: Option<Arc<Executed>>,
}

pub async fn live<E: Runtime>(
    mut context: E,
    config: Config,
    peers: Peers,
    outlets: Outlets,
) -> Result<Infallible, Error> {
    let (founding, started_at) = (config.founding.clone(), time::instant(&context));
    let (promises, promised, log_failed) = Promises::open(context.child("promises")).await?;
    // Uneven sizes keep the witnesses from all archiving in the same tick.
    let mut history = config.history.clone();
    history.segment_bytes -= context.next_u32() as usize % history.segment_bytes.div_ceil(2);
    let history = History::open(context.child("history"), history).await?;
    let known = watch::Sender::new(Some(history.newest()));
    let shown_before = promised.iter().map(|signed| signed.tick).fold(history.newest(), Tick::max);

    // Ordering starts first, so that the batches of the ticks that pass during the load are held.
    let needed_after = history.newest();
    let progress = watch::Sender::new(Progress { needed_after, ..Progress::default() });
    let (mut seat, mut ordering_failed) = (None, None);
    let no_agenda = watch::Sender::default();
    let mut agenda = no_agenda.subscribe();
    if let (Role::Witness { key, outbox, inbox }, Some(me)) =
        (config.role.clone(), outlets.status.borrow().witness)
    {
        let mut attester = Attester::new(founding.clone(), me, key.clone(), Tick(0));
        promised.into_iter().for_each(|signed| attester.remember(signed));
        let voice = Voice::new(
            attester,
            founding.clone(),
            outbox.clone(),
            peers.table().clone(),
            context.next_u64(),
        );
        let ordering = ordering::Config {
            founding: founding.clone(),
            committee: founding.committees.newest().clone(),
            key,
            outbox,
            inbox: inbox.clone(),
            peers: peers.table().clone(),
            door: outlets.door.clone(),
            threads: config.threads.count(),
            lost_attestations: promises.are_known_to_be_lost(),
            progress: progress.subscribe(),
        };
        let ordering = ordering::start(context.child("ordering"), ordering);
        let (executor, recent) = (config.executor.clone(), outlets.recent.subscribe());
        context
            .child("prefetch")
            .spawn(|context| feeds::prefetch(context, executor, recent, ordering.held));
        seat = Some(Seat { voice, inbox, status: ordering.status });
        (agenda, ordering_failed) = (ordering.agenda, Some(ordering.task));
    } else {
        let (founding, peers, known) = (founding.clone(), peers.clone(), known.clone());
        known.send_replace(None);
        context.child("news").spawn(|context| feeds::news(context, founding, peers, known));
    }

    let opening = config.clone();
    let (store, opened) =
        blocking(&context, move || Store::open(opening.disk, &opening.founding, &opening.threads))
            .await??;
    let store = outlets.store.lock().insert(Arc::new(store)).clone();
    let snapshots = Snapshots::new(
        context.child("snapshots"),
        founding.clone(),
        store.clone(),
        config.threads.clone(),
    );
    outlets
        .stores
        .send_replace(Some(Stores { history: history.clone(), snapshots: snapshots.clone() }));
    history.mend_from(&peers);

    let scrub_from = context.next_u32() % founding.world.entities.max(1);
    let (scrubber, scrub_peers) = (snapshots.clone(), peers.clone());
    let life = Life {
        started_at,
        shown_before,
        context,
        config,
        founding,
        peers,
        outlets,
        store,
        history,
        snapshots,
        promises,
        seat,
        agenda,
        progress,
        known,
    };
    let ordering_failed = async {
        match ordering_failed {
            Some(task) => task.await,
            None => pending().await,
        }
    };
    select! {
        error = log_failed => Err(Error::Log(error?)),
        error = ordering_failed => Err(error?.into()),
        error = scrubber.scrub(&scrub_peers, scrub_from) => Err(error.into()),
        result = life.run(opened) => result,
    }
}

impl<E: Runtime> Life<E> {
    async fn run(mut self, opened: Opened) -> Result<Infallible, Error> {
        let mut snapshot = match opened {
            Opened::Whole(snapshot) => snapshot,
            Opened::Scrap(local) => {
                self.download(Stranded { local, wanted: Wanted::default(), diverged: None }).await?
            }
        };
        loop {
            let stranded = running::run(&mut self, snapshot).await?;
            snapshot = self.download(stranded).await?;
        }
    }

    async fn download(
        &mut self,
        Stranded { local, wanted, diverged }: Stranded,
    ) -> Result<Snapshot, Error> {
        self.outlets.recent.send_replace(Arc::default());
        let phase = if diverged.is_some() { Phase::Diverged } else { Phase::Downloading };
        self.publish_phase(phase.clone(), self.known());
        self.progress.send_modify(|progress| progress.caught_up = false);
        let (snapshots, peers) = (self.snapshots.clone(), self.peers.clone());
        let snapshot = select! {
            snapshot = snapshots.download(&peers, local, wanted) => snapshot?,
            never = self.wait_aside(phase) => match never {},
        };
        if let Some(ours) = diverged {
            self.report_divergence(ours, snapshot.world().clone(), snapshot.certified().header);
        }
        Ok(snapshot)
    }

    /// While it downloads, it lets ordering drop the batches of the ticks that are certified meanwhile.
    async fn wait_aside(&mut self, phase: Phase) -> Infallible {
        let first = hollowmere_protocol::Certificate::of_founding(&self.founding);
        loop {
            self.context.sleep(Duration::from_millis(200)).await;
            let now = time::now(&self.context);
            while self.hear(now).is_some() {}
            if let Some(seat) = &mut self.seat {
                seat.voice.poll_send(&first, false, false, now.instant);
            }
            self.publish_clock_error(now);
            let known = self.known();
            self.progress.send_modify(|progress| {
                (progress.needed_after, progress.keep_after) = (known, known)
            });
            self.publish_phase(phase.clone(), known);
        }
    }

    /// Adds what ordering knows of twins and of lost logs, and logs each change.
    fn publish_phase(&self, mut phase: Phase, tick: Tick) {
        let ordering = self.seat.as_ref().map(|seat| seat.status.borrow().clone());
        let start = ordering.as_ref().map(|ordering| ordering.start);
        let ordering::Status { standing, has_twin, mut forgetful, .. } =
            ordering.unwrap_or_default();
        if (has_twin || standing == Standing::Twin) && !matches!(phase, Phase::Stopped(_)) {
            phase = Phase::Twin;
        }
        // One that is cut off takes the world to be halted, and so does a liar.
        if !matches!(phase, Phase::Forgot | Phase::NoQuorum | Phase::SplitVote) {
            forgetful.clear();
        }
        let has_consent = start.is_some() && *self.outlets.consent.lock() == start;
        self.outlets.status.send_modify(|status| {
            if status.phase != phase {
                tracing::info!(tick = tick.0, "now {phase:?}");
                if phase == Phase::Twin {
                    tracing::error!("another process uses this key: stop one of them");
                }
            }
            if forgetful.iter().any(|id| !status.forgetful.contains(id)) {
                let name = |&id| &self.founding.witnesses[usize::from(id)].name;
                tracing::warn!(
                    witnesses = ?Vec::from_iter(forgetful.iter().map(name)),
                    "the world is halted, and these have lost their logs: they vote only once it \
                     moves without them, or after `hollowmere consent`"
                );
            }
            (status.phase, status.start) = (phase, start);
            (status.forgetful, status.has_consent) = (forgetful, has_consent);
        });
    }

    /// Handles one waiting message, if there is any, and returns the certificate that it brought.
    fn hear(&mut self, now: Now) -> Option<Option<Certified>> {
        let known = self.known();
        let seat = self.seat.as_mut()?;
        let (from, message) = seat.inbox.try_recv(hollowmere_network::Channel::Attestations)?;
        let mut news = seat.voice.handle_message(from, &message, now);
        // One from the future, of a key that once cheated, would keep every later life from serving.
        let due = known.max(self.founding.tick_at_ms(now.wall.0));
        news.recalled.retain(|attestation| attestation.tick <= due);
        if !news.recalled.is_empty() {
            self.promises.record(news.recalled, || ());
        }
        let checked = news
            .certificate
            .filter(|new| new.header.tick > known)
            .map(|new| new.verify(&self.founding));
        if let Some(Err(_)) = checked {
            self.peers.table().blame(from, Offence::FalseCertificate, now.instant);
        }
        if let Some(conflict) = news.conflict.filter(|conflict| conflict.holds(&self.founding)) {
            self.peers.table().blame(from, Offence::Equivocation, now.instant);
            self.outlets.status.send_modify(|status| status.conflicts += 1);
            let name = format!("evidence-{from}-{}.json", conflict.first.tick);
            tracing::error!(
                witness = from,
                file = name,
                "a witness signed two hashes for one tick"
            );
            self.write_report(name, move || serde_json::json!(conflict));
        }
        let certified = checked.and_then(Result::ok);
        self.learn(certified.as_ref().map_or(Tick(0), |certified| certified.tick()));
        Some(certified)
    }

    fn publish_clock_error(&self, now: Now) {
        let ahead_ms =
            clock_check::ahead_ms(&self.peers.table().pongs(), self.founding.faults_max(), now);
        self.outlets.status.send_modify(|status| {
            let before = status.clock_error();
            status.clock_ahead_ms = ahead_ms;
            // Only when it is news, since the estimate jitters with the links.
            match (before, status.clock_error()) {
                (None, Some(error)) => tracing::warn!("{error}"),
                (Some(_), None) if ahead_ms.is_some() => tracing::info!("the clock is right again"),
                _ => {}
            }
        });
    }

    fn known(&self) -> Tick {
        self.known.borrow().unwrap_or(Tick(0))
    }

    /// The newest certified tick that can be had now. A crash everywhere can leave a later one that
    /// is known and that nobody holds: only voting makes that again, so nobody may wait for it.
    fn within_reach(&self, now: Instant) -> Tick {
        if self.seat.is_none() {
            return self.known();
        }
        let saved_by_an_honest_peer =
            self.peers.table().saved_by_more_than(self.founding.faults_max(), now);
        saved_by_an_honest_peer.max(self.history.newest()).min(self.known())
    }

    /// Wakes nobody, since `known` is only ever read. A follower's stays `None` until a peer answers.
    fn learn(&self, certified: Tick) {
        self.known.send_if_modified(|known| {
            *known = known.map(|known| known.max(certified));
            false
        });
    }

    /// `world` is certified. If it is of a later tick than `ours`, the fields cannot be compared.
    fn report_divergence(
        &self,
        ours: Arc<Executed>,
        world: World,
        header: hollowmere_protocol::Header,
    ) {
        let tick = ours.header.tick;
        let name = format!("divergence-{tick}.json");
        tracing::error!(
            tick = tick.0,
            file = name,
            "this witness had computed a wrong state, and is repaired"
        );
        self.write_report(name, move || {
            let divergence = (header.tick == tick)
                .then(|| Divergence::between((&ours.world, &ours.header), (&world, &header)));
            let differing = divergence.iter().flat_map(|divergence| &divergence.entities);
            let entities: String = differing.map(|it| format!(" --entity {}", it.id)).collect();
            let replay = "hollowmere replay --founding FOUNDING --from ARCHIVE --from LOG_FOLDER";
            serde_json::json!({
                "tick": tick,
                "our_header": ours.header,
                "divergence": divergence,
                "reproduce": format!("{replay} --to {tick}{entities}"),
            })
        });
    }

    /// For the operator, beside the state. The witness goes on if it cannot be written.
    fn write_report(
        &self,
        name: String,
        report: impl FnOnce() -> serde_json::Value + Send + 'static,
    ) {
        let disk = self.config.disk.clone();
        drop(blocking(&self.context, move || {
            let _ = disk.remove(&name);
            let written = disk
                .write(&name, 0, format!("{:#}\n", report()).as_bytes())
                .and_then(|()| disk.sync(&name));
            written
                .inspect_err(|error| tracing::warn!(%error, name, "a report could not be written"))
        }));
    }
}

/// Starts at once, on a thread that may block.
fn blocking<E: Runtime, T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
    context: &E,
    work: F,
) -> Handle<T> {
    context.child("work").shared(true).spawn(|_| async { work() })
}
