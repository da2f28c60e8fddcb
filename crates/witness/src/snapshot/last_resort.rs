//! Where a witness gets a state when no peer has one: from its own archive, or else from the founding record.
//!
//! No replay crosses a hole in history, so the latest state in any archive comes first. A peer's archived state is left to that
//! peer, which serves it once it is loaded: its parts can be checked only all together, so a cheat could send them for ever.

use super::{Download, Shared};
use futures::future::join_all;
use hollowmere_governance::chunks::Search;
use hollowmere_history::{Archive, ArchivedState, History, StateError, StateSource};
use hollowmere_host::time::Instant;
use hollowmere_network::Peers;
use hollowmere_protocol::{Certified, Tick};
use hollowmere_state::{Import, Rulebook, Snapshot};
use std::{io, sync::Arc, time::Duration};

const RETRY_PAUSE: Duration = Duration::from_secs(5);
const PEER_PATIENCE: Duration = Duration::from_secs(12);
const GLANCE_PATIENCE: Duration = Duration::from_secs(2);
const READ_PATIENCE: Duration = Duration::from_secs(60);
/// How long a state is put off while an archive may yet give a later one.
const ARCHIVE_WAIT: Duration = Duration::from_secs(600);

pub struct LastResort {
    /// Taken when the first state is made.
    rulebook: Option<Rulebook<'static>>,
    /// For the founding module, and the last tick that it has read.
    search: Option<(Search, Tick)>,
    archive: StateSource,
    history: History,
    /// All later states in the archive have proved damaged.
    sound_through: Tick,
    /// When peers were first asked for their archived states.
    asked_at: Option<Instant>,
    /// Whether the archive was searched for a state beyond those that peers offer.
    has_compared: bool,
    try_at: Instant,
}

impl LastResort {
    pub fn new(rulebook: Rulebook<'static>, archive: Archive, history: History) -> Self {
        let (archive, try_at) = (StateSource::Archive(archive), Instant::default());
        Self {
            rulebook: Some(rulebook),
            search: None,
            archive,
            history,
            sound_through: Tick::MAX,
            asked_at: None,
            has_compared: false,
            try_at,
        }
    }

    /// Gives nothing unless the download is in vain, or the archive has a later state than all peers offer.
    /// Fails only if the state folder does.
    pub(super) async fn poll(
        &mut self,
        shared: &Arc<Shared>,
        (download, peers): (&Download, &Peers),
        at_least: Tick,
    ) -> io::Result<Option<Snapshot>> {
        let now = shared.tasks.now();
        if !download.is_in_vain(now) {
            let offered = download.newest_offered().filter(|&it| it < self.history.newest());
            let Some(offered) = offered.filter(|_| !self.has_compared) else { return Ok(None) };
            self.has_compared = true;
            // An archive that hangs must not hold up a download.
            let own = shared.tasks.timeout(GLANCE_PATIENCE, self.newest_own(shared)).await;
            if own <= Some(offered) {
                return Ok(None);
            }
            return Ok(self.load_archived(shared, offered.next()).await?.unwrap_or_default());
        }
        if now < self.try_at {
            return Ok(None);
        }
        let is_overdue = now >= *self.asked_at.get_or_insert(now) + ARCHIVE_WAIT;
        if !is_overdue {
            // The holder of the latest waits for nobody, even if that one proves damaged.
            let theirs = newest_of_peers(shared, download, peers).await;
            if theirs >= at_least.max(Tick(1)) && theirs > self.newest_own(shared).await {
                self.try_at = shared.tasks.now() + RETRY_PAUSE;
                return Ok(None);
            }
        }
        let loaded = self.load_archived(shared, at_least).await?;
        self.try_at = shared.tasks.now() + RETRY_PAUSE;
        let is_unread = match loaded {
            Ok(Some(snapshot)) => return Ok(Some(snapshot)),
            Ok(None) => false,
            Err(error) => {
                tracing::warn!(%error, "no peer has a state, and the archive's cannot be read");
                true
            }
        };
        let is_due = at_least == Tick(0) && (!is_unread || is_overdue);
        let is_due = is_due && self.has_founding_rules(shared).await;
        let Some(rulebook) = self.rulebook.take_if(|_| is_due) else { return Ok(None) };
        let owner = shared.clone();
        shared.tasks.blocking(move || first_state(&owner, rulebook)).await?
    }

    /// Looks for a founding module in history, unless it is at hand.
    async fn has_founding_rules(&mut self, shared: &Shared) -> bool {
        let Some(loader) = self.rulebook.map(Rulebook::loader) else { return false };
        let wanted = shared.founding.founding_module();
        let Some(hash) = wanted.filter(|_| loader.founding_module().is_none()) else {
            return true;
        };
        let (search, last) = self.search.get_or_insert_with(|| (Search::new(hash), Tick(0)));
        while let Some(record) = self.history.get(last.next()).await {
            *last += 1;
            if let Some(wasm) = search.read(&record.inputs) {
                loader.take_founding_module(wasm);
                return true;
            }
        }
        tracing::warn!(
            "no peer has a state, and history here lacks the founding module: put it into the \
             state folder as modules/{hash}.wasm, and start again"
        );
        false
    }

    /// The tick of the newest archived state, sound or not, or else 0.
    async fn newest_own(&self, shared: &Shared) -> Tick {
        let head = in_time(shared, self.archive.newest_by(&shared.founding, Tick::MAX)).await;
        head.ok().flatten().map_or(Tick(0), |it| it.certified.tick())
    }

    /// History has passed such a state, so it is as good as one in the state folder.
    /// The outer error is that folder's, and the inner one the archive's.
    async fn load_archived(
        &mut self,
        shared: &Arc<Shared>,
        at_least: Tick,
    ) -> io::Result<Result<Option<Snapshot>, StateError>> {
        loop {
            let newest = self.sound_through.min(self.history.newest());
            let state =
                match in_time(shared, self.archive.newest_by(&shared.founding, newest)).await {
                    Ok(Some(state)) if state.certified.tick() >= at_least.max(Tick(1)) => state,
                    other => return Ok(other.map(|_| None)),
                };
            let tick = state.certified.tick();
            tracing::warn!(tick = tick.0, "no peer has a state: loading one from the archive");
            match import(shared, state).await? {
                Ok(None) | Err(StateError::Part(_)) => self.sound_through = tick - 1,
                other => return Ok(other),
            }
            tracing::warn!(tick = tick.0, "that archived state is damaged");
        }
    }
}

async fn in_time<T>(
    shared: &Shared,
    read: impl Future<Output = Result<T, StateError>>,
) -> Result<T, StateError> {
    shared.tasks.timeout(READ_PATIENCE, read).await.unwrap_or(Err(StateError::Silent))
}

async fn import(
    shared: &Arc<Shared>,
    state: ArchivedState,
) -> io::Result<Result<Option<Snapshot>, StateError>> {
    let mut import = Import::default();
    for number in 0..state.part_count {
        let part = match in_time(shared, state.part(&shared.founding, number)).await {
            Ok(part) => part,
            Err(error) => return Ok(Err(error)),
        };
        let owner = shared.clone();
        let add = move || import.with(&part, &owner.store, &owner.threads);
        let Some(longer) = shared.tasks.blocking(add).await?? else { return Ok(Ok(None)) };
        import = longer;
    }
    let threads = shared.threads.clone();
    shared.tasks.blocking(move || import.finish(&state.certified, &threads)).await.map(Ok)
}

/// The tick of the newest state in the archives of those without a state, or else 0.
async fn newest_of_peers(shared: &Shared, download: &Download, peers: &Peers) -> Tick {
    let Shared { tasks, founding, .. } = shared;
    let ask = |peer| async move {
        let source = StateSource::Peer(tasks.clone(), peers.clone(), peer);
        let head = tasks.timeout(PEER_PATIENCE, source.newest_by(founding, Tick::MAX)).await;
        Some(head?.ok()??.certified.tick())
    };
    let ticks = join_all(download.peers_without_state().into_iter().map(ask)).await;
    ticks.into_iter().flatten().max().unwrap_or_default()
}

/// `None` if this build makes another one than the founders did.
fn first_state(shared: &Shared, rulebook: Rulebook) -> io::Result<Option<Snapshot>> {
    let Shared { founding, store, threads, .. } = shared;
    tracing::warn!("no peer has a state: making the first one, to replay all history on it");
    let world = store.first_world(rulebook, founding, threads)?;
    let first = Snapshot::new(world, Certified::of_founding(founding)).ok();
    if first.is_none() {
        tracing::error!("this build does not make the founding record's first state");
    }
    Ok(first)
}
