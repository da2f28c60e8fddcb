//! The operator's port: `/metrics`, `/health`, `/ready`, and `/status` for `hollowmere status`.
//! This port changes nothing but for a signed [`Vouch`] or [`Reopen`], and is never part of the public port.

mod leaver;
pub mod links;
mod metrics;
mod notify;
mod orders;
mod report;
mod reserve;
mod rules;
pub mod seats;
mod turnout;

use hollowmere_protocol::Tick;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use axum::{
    Json, Router,
    extract::State,
    http::StatusCode,
    middleware,
    routing::{get, post},
};
use hollowmere_gateway::{Gateway, refuse_query};
use hollowmere_network::Network;
use hollowmere_sandbox::Library;
use hollowmere_witness::{Handle, PhaseLabel, Recent, Stages, Status, reopening::Step};
use serde_json::{Value, json};

use crate::{
    node::{config::Config, folder::by_name, health::Health},
    remote::Remotes,
};
use metrics::Timings;
pub use metrics::stage_durations;
pub(crate) use metrics::{OPENMETRICS, Scrape};
pub use notify::SecretUrl;
pub use orders::{Reopen, Vouch};
pub use report::{ALL_IS_WELL, PHASES, Report, WitnessRow, explain, stands_still};
use reserve::Reserve;
pub use rules::Modules;
use turnout::Turnout;
pub use turnout::{Tap, Tapped};

/// A minute's worth, for `hollowmere status`.
const STAGES_KEPT: usize = 100;

/// A tick that was saved later than promised says nothing about who signs in time.
const TIMELY_MS: i64 = 2_000;

/// This build, as its peers are told.
pub static BUILD: LazyLock<String> = LazyLock::new(|| {
    let program = hollowmere_state::this_program()
        .map_or_else(|error| format!("({})", error.kind()), |hash| format!("{hash:.16}"));
    format!("{} {program}", env!("CARGO_PKG_VERSION"))
});

/// A node's ties to its disks and to others.
pub struct Ties {
    pub health: Arc<Health>,
    /// `None` for a follower.
    pub network: Option<Arc<Network>>,
    pub tap: Arc<Tap>,
    /// `None` for a witness.
    pub sources: Option<Remotes>,
    pub sentries: Remotes,
    pub relays: Remotes,
    /// `None` without relays.
    pub publisher: Option<Arc<hollowmere_relay::Publisher>>,
}

pub struct Admin {
    handle: Handle,
    gateway: Arc<Gateway>,
    ties: Ties,
    /// `None` for a follower, which sees only certificates.
    turnout: Option<Mutex<Turnout>>,
    /// When two processes last showed a witness's key, by its name.
    twins: Mutex<BTreeMap<String, Instant>>,
    config: Config,
    /// The newest version of the rules that this build has.
    version_built: u32,
    library: &'static Library,
    timings: Timings,
    stages: Mutex<VecDeque<Stages>>,
    /// For how many ticks each witness has not signed, by its name.
    silences: Mutex<BTreeMap<String, u64>>,
    reserve: Mutex<Reserve>,
    /// Whether this is a sentry whose witness has said that it is retired.
    serves_a_leaver: AtomicBool,
}

impl Admin {
    pub fn new(
        handle: Handle,
        gateway: Arc<Gateway>,
        ties: Ties,
        config: Config,
        (library, version_built): (&'static Library, u32),
    ) -> Arc<Self> {
        Arc::new(Self {
            reserve: Mutex::new(Reserve::take(&config.log_folder)),
            turnout: handle.key().map(|key| Turnout::new(handle.founding().clone(), key).into()),
            twins: Mutex::default(),
            handle,
            gateway,
            ties,
            config,
            version_built,
            library,
            timings: Timings::new(),
            stages: Mutex::default(),
            silences: Mutex::default(),
            serves_a_leaver: AtomicBool::new(false),
        })
    }

    pub fn routes(self: &Arc<Self>) -> Router {
        type Shared = State<Arc<Admin>>;
        Router::new()
            .route("/metrics", get(async |admin: Shared| (OPENMETRICS, admin.metrics())))
            .route("/status", get(async |admin: Shared| Json(admin.report())))
            .route("/health", get(async |admin: Shared| verdict(admin.status(), is_healthy)))
            .route("/ready", get(async |admin: Shared| verdict(admin.confirmed().await, is_ready)))
            .route("/vouch", post(async |admin: Shared, Json(vouch)| admin.vouch(vouch)))
            .route("/reopen", post(async |admin: Shared, Json(order)| admin.reopen(order)))
            .route_layer(middleware::from_fn(refuse_query))
            .with_state(self.clone())
    }

    /// Records the stages and the signers of each tick that this witness saves. Runs as long as the witness does.
    pub async fn time_ticks(&self) {
        let (mut watch, mut last) = (self.handle.watch(), Tick(0));
        while watch.changed().await.is_ok() {
            let recent = watch.borrow_and_update().clone();
            if let Some(newest) = recent.newest_if_current().map(|newest| newest.certified.tick())
                && newest > last
            {
                // Nobody was watched during a catch-up.
                self.count_silences((newest - last).min(recent.ticks.len() as u64));
                self.renew_reserve();
                self.count_turnout(&recent, last);
            }
            let mut kept = self.stages.lock();
            // The ticks of a catch-up say nothing about how fast the world is.
            for tick in
                recent.ticks.iter().filter(|tick| recent.current && tick.certified.tick() > last)
            {
                self.timings.observe(&tick.stages, &self.gateway.counters);
                kept.push_back(tick.stages);
            }
            let excess = kept.len().saturating_sub(STAGES_KEPT);
            kept.drain(..excess);
            last = recent.newest().map_or(last, |tick| tick.certified.tick());
        }
    }

    /// For the ticks after `last`.
    fn count_turnout(&self, recent: &Recent, last: Tick) {
        let (Some(turnout), Some(newest)) = (&self.turnout, recent.newest()) else { return };
        let (mut turnout, now) = (turnout.lock(), Instant::now());
        for saved in recent.ticks.iter().filter(|it| it.certified.tick() > last) {
            // A tick that was fetched may be from before this witness had its links.
            if saved.stages.ordered.is_some()
                && saved.stages.saved.is_some_and(|ms| ms <= TIMELY_MS)
            {
                turnout.handle_saved(saved.certified.clone(), now);
            }
        }
        turnout.poll(&self.ties.tap, newest.certified.tick(), now);
    }

    fn renew_reserve(&self) {
        let mut reserve = self.reserve.lock();
        if !reserve.is_held() && self.handle.reopening().step == Step::Running {
            reserve.renew(&self.config.log_folder);
        }
    }

    /// The one source of `status`, the metrics, notices and `doctor`.
    fn archive_error(&self) -> Option<String> {
        let of_last_use = || self.handle.history_status()?.archive_error;
        self.ties.health.archive_error().or_else(of_last_use)
    }

    /// The node's last word may date from before a pause, so its lease is judged here.
    fn status(&self) -> Status {
        self.status_if(self.handle.has_lease())
    }

    async fn confirmed(&self) -> Status {
        self.status_if(self.handle.confirm().await)
    }

    fn status_if(&self, is_current: bool) -> Status {
        let mut status = self.handle.status();
        if let Some(newest) = self.handle.recent().newest() {
            status.saved = newest.certified.tick();
        }
        if is_ready(&status.phase) && !is_current {
            status.phase = PhaseLabel::CatchingUp;
        }
        status.restart_error = status.restart_error.map(|error| by_name(&error).into_owned());
        status.log_write_s = self.ties.health.log_write_s();
        status.key_note_lag_s = self.ties.health.key_note_lag().map_or(0, |lag| lag.as_secs());
        // A node that cannot save falls behind, and waiting will not bring it back.
        if status.log_error().is_some()
            && matches!(status.phase, PhaseLabel::CatchingUp | PhaseLabel::Downloading)
        {
            status.phase = PhaseLabel::Stalled;
        }
        if self.serves_a_leaver.load(Relaxed) && is_healthy(&status.phase) {
            status.phase = PhaseLabel::Retired;
        }
        if let Some(sentence) = crate::node::endless::call().filter(|_| is_healthy(&status.phase)) {
            status.phase = PhaseLabel::Stuck(sentence);
        }
        status
    }
}

fn verdict(status: Status, is_good: fn(&PhaseLabel) -> bool) -> (StatusCode, Json<Value>) {
    let (phase, meaning) = explain(&status.phase);
    let code =
        if is_good(&status.phase) { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (code, Json(json!({ "phase": phase, "meaning": meaning, "tick": status.saved })))
}

/// False only when waiting will not help, and a person must act.
fn is_healthy(phase: &PhaseLabel) -> bool {
    use PhaseLabel::{SplitVote, Stopped, Stuck, Twin};
    !matches!(phase, Twin | SplitVote | Stuck(_) | Stopped(_))
}

/// Whether it does its whole job now. A rolling restart waits for this before it goes on.
fn is_ready(phase: &PhaseLabel) -> bool {
    matches!(phase, PhaseLabel::Signing | PhaseLabel::Following)
}
