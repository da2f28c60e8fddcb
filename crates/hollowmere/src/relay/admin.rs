//! A relay's port for its operator: its status, its health and its metrics.

use std::{
    fmt::{self, Write},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::SystemTime,
};

use axum::{Json, Router, extract::State, http::StatusCode, middleware, routing::get};
use hollowmere_gateway::{Attendance, Gateway, Spectators, refuse_query};
use hollowmere_protocol::{Founding, Hash, Tick};
use hollowmere_relay::{Counters, Phase, Relay};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::RelayNode;
use crate::admin::{ALL_IS_WELL, OPENMETRICS, Scrape};

const PHASES: [Phase; 6] = [
    Phase::Unlinked,
    Phase::Unanswered,
    Phase::Waiting,
    Phase::Loading,
    Phase::CatchingUp,
    Phase::Serving,
];

struct Admin {
    relay: Arc<Relay>,
    gateway: Arc<Gateway>,
    founding: Arc<Founding>,
    relay_for: String,
}

/// What `/status` gives, and `hollowmere status` shows.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub world: Hash,
    pub name: String,
    pub build: String,
    /// The name on its witness's card.
    pub relay_for: String,
    /// The newest tick whose boundary has passed, by this machine's clock.
    pub due: Tick,
    #[serde(flatten)]
    pub relay: hollowmere_relay::Report,
    pub players: u64,
    pub attendance: Attendance,
    pub spectators: Spectators,
    /// How long the last tick took to reach all players.
    pub delivery_us: u64,
}

/// A phase's name, and what it means for the operator.
pub fn explain(phase: Phase) -> (&'static str, &'static str) {
    match phase {
        Phase::Unlinked => (
            "unlinked",
            "its witness has not called; name this relay's URL in the witness's `relays`, and open \
             the relay's public port for UDP",
        ),
        Phase::Unanswered => (
            "unanswered",
            "its witness has called, and gives no feed; name this relay under `relays`, not `sentries`",
        ),
        Phase::Waiting => (
            "waiting",
            "its witness is behind or cut off, or the world has halted; see that one's status",
        ),
        Phase::Loading => ("loading", "it is fetching the scenes from its witness"),
        Phase::CatchingUp => ("catching_up", "it is fetching the ticks that it missed"),
        Phase::Serving => ("serving", ALL_IS_WELL),
    }
}

pub fn routes(node: &RelayNode, gateway: Arc<Gateway>) -> Router {
    type Shared = State<Arc<Admin>>;
    let (relay, founding) = (node.relay.clone(), node.founding.clone());
    Router::new()
        .route("/status", get(async |admin: Shared| Json(admin.report())))
        .route("/metrics", get(async |admin: Shared| (OPENMETRICS, admin.metrics())))
        // No phase of a relay's is one that a restart would end.
        .route("/health", get(async |admin: Shared| admin.verdict(|_| true)))
        .route("/ready", get(async |admin: Shared| admin.verdict(|it| it == Phase::Serving)))
        .route_layer(middleware::from_fn(refuse_query))
        .with_state(Arc::new(Admin { relay, gateway, founding, relay_for: node.card.name.clone() }))
}

impl Admin {
    fn report(&self) -> Report {
        let (load, counters) = (self.gateway.load(), &self.gateway.counters);
        Report {
            world: self.founding.id(),
            name: self.founding.name.clone(),
            build: env!("CARGO_PKG_VERSION").into(),
            relay_for: self.relay_for.clone(),
            due: self.founding.tick_at(SystemTime::now()),
            relay: self.relay.report(),
            players: counters.players.load(Relaxed),
            attendance: load.attendance,
            spectators: load.spectators,
            delivery_us: counters.delivery_us.load(Relaxed),
        }
    }

    fn verdict(&self, is_good: fn(Phase) -> bool) -> (StatusCode, Json<serde_json::Value>) {
        let report = self.relay.report();
        let (phase, meaning) = explain(report.phase);
        let status =
            if is_good(report.phase) { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
        (status, Json(json!({ "phase": phase, "meaning": meaning, "tick": report.newest })))
    }

    fn metrics(&self) -> String {
        let (mut scrape, Report { relay, build, due, delivery_us, .. }) =
            (Scrape::new(), self.report());
        let phases = PHASES.map(|phase| (explain(phase).0, (phase == relay.phase).into()));
        scrape.gauges("relay_phase", "1 for the phase that it is in", "phase", phases);
        scrape.gauges("build", "This build's version", "version", [(&*build, 1)]);
        let ticks =
            [("due", Some(due)), ("witness", relay.witness_newest), ("shown", relay.newest)];
        let ticks = ticks.into_iter().filter_map(|(step, tick)| Some((step, tick?.0)));
        scrape.gauges("relay_newest_tick", "The newest tick to have reached a step", "step", ticks);
        let followed = [("citizens", relay.citizens), ("named", relay.named)];
        scrape.gauges("relay_followed", "Entities that its feed carries", "kind", followed);
        scrape.gauge(
            "relay_round_microseconds",
            "For the last tick to reach all players",
            delivery_us,
        );
        let counters = relay.counters;
        for (name, help, value) in [
            ("relay_feed_bytes", "From its witness, without lookups", counters.feed_bytes),
            ("relay_loads", "How often it has fetched all scenes", counters.starts),
            ("relay_ticks_undone", "Sent ahead, and certified otherwise", counters.ticks_undone),
            ("relay_false_answers", "That did not fit their certificate", counters.false_answers),
            ("relay_fetched_entities", "That a tick came without", counters.fetched_entities),
            ("relay_lookups", "HTTP requests that it passed on", counters.lookups),
        ] {
            scrape.counter(name, help, value);
        }
        scrape.add_gateway(&self.gateway);
        scrape.encode()
    }
}

impl Report {
    pub fn render(&self) -> Result<String, fmt::Error> {
        let Self { relay, relay_for, due, players, .. } = self;
        let (mut out, (phase, meaning)) = (String::new(), explain(relay.phase));
        let or_none = |tick: Option<Tick>| tick.map_or("none".into(), |tick| tick.to_string());
        writeln!(out, "world    {:?}, {:.16}", self.name, self.world)?;
        writeln!(out, "here     a relay for {} is {phase}: {meaning}", relay_for.escape_debug())?;
        writeln!(
            out,
            "tick     {} shown, {due} due; {players} players here",
            or_none(relay.newest)
        )?;
        if let Some(phase) = &relay.witness_phase {
            let (phase, newest) = (phase.escape_debug(), or_none(relay.witness_newest));
            writeln!(out, "witness  says that it is {phase}, at tick {newest}")?;
        }
        crate::commands::status::render_places(self.attendance, self.spectators, &mut out)?;
        let Counters { feed_bytes, false_answers, .. } = relay.counters;
        let (citizens, named, feed_mb) = (relay.citizens, relay.named, feed_bytes / 1_000_000);
        writeln!(
            out,
            "feed     {citizens} citizens and {named} named entities; {feed_mb} MB so far"
        )?;
        if false_answers > 0 {
            writeln!(
                out,
                "false    {false_answers} ANSWERS OF ITS WITNESS DID NOT FIT THEIR CERTIFICATES"
            )?;
        }
        writeln!(out, "round    the last took {} ms", self.delivery_us / 1000)?;
        Ok(out)
    }
}
