//! What `hollowmere status`, the metrics and the page say of each seat's conduct: turnout, build and twins.

use std::{collections::BTreeMap, fmt::Write, sync::Arc, time::Instant};

use axum::{
    Json, Router, middleware,
    routing::{get, post},
};
use hollowmere_gateway::refuse_query;
use hollowmere_governance::cold_keys::Custody;
use hollowmere_protocol::Tick;
use hollowmere_state::World;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use serde::Serialize;

use super::{Admin, Report, turnout::Counts};
use crate::seating;

/// The rest are in `status --json`.
const ROWS_MAX: usize = 8;
/// For so long a twin stays in `status` and the metrics. Once the owner stops, the thief looks healthy.
const TWIN_MEMORY_S: u64 = 24 * 3600;

#[derive(Serialize)]
struct PublicRow {
    name: String,
    #[serde(flatten)]
    counts: Counts,
}

impl Admin {
    /// For a witness's public port. A sentry asks the second route.
    pub fn public_routes(self: &Arc<Self>) -> Router {
        let admin = self.clone();
        let answer = async move || Json(admin.public_rows());
        Router::new()
            .route("/v1/turnout", get(answer.clone()))
            .route("/v1/peer/turnout", post(answer))
            .route_layer(middleware::from_fn(refuse_query))
    }

    fn public_rows(&self) -> Vec<PublicRow> {
        let tick = self.handle.recent().newest().map(|it| it.certified.tick()).unwrap_or_default();
        let Some(turnout) = self.turnout.as_ref().map(|it| it.lock()) else { return Vec::new() };
        let cards = self.handle.founding().committees.at(tick).cards().iter();
        cards
            .map(|it| PublicRow { name: it.name.clone(), counts: turnout.of(&it.ed25519) })
            .collect()
    }

    /// Notes failed terms and twins, also in a halt. Runs as long as the witness does.
    pub async fn watch_seats(&self) {
        let mut status = self.handle.watch_status();
        while status.changed().await.is_ok() {
            let failed_term = status.borrow_and_update().failed_term;
            if let (Some(turnout), Some(term)) = (&self.turnout, failed_term) {
                turnout.lock().handle_failed_term(term);
            }
            for name in self.ties.network.iter().flat_map(|network| network.twins()) {
                let last = self.twins.lock().insert(name.clone(), Instant::now());
                if last.is_none_or(|at| at.elapsed().as_secs() > 60) {
                    tracing::warn!(witness = name, "two processes use this witness's key");
                }
            }
        }
    }

    /// What `status` says of the votes in `world`, which is the state of `tick`.
    pub(super) fn seating(&self, world: Option<&World>, tick: Tick) -> Vec<String> {
        let (founding, key) = (self.handle.founding(), self.handle.key());
        let sharer = world.zip(key).filter(|_| self.config.share_history);
        let idle =
            sharer.and_then(|(world, key)| seating::idle_setting(world, founding, tick, &key));
        let links = self.ties.network.as_ref().map(|network| network.shared_upgrades());
        let builds = links.and_then(|links| self.handle.builds_with(&links));
        let upgrade =
            world.and_then(|it| seating::next_upgrade(it, builds.as_ref(), founding, tick));
        seating::lines(world, founding, tick).into_iter().chain(upgrade).chain(idle).collect()
    }

    /// How many seconds ago two processes last showed this witness's key.
    pub(super) fn twin_s(&self, name: &str) -> Option<u64> {
        Some(self.twins.lock().get(name)?.elapsed().as_secs()).filter(|&age| age < TWIN_MEMORY_S)
    }
}

/// Each witness that is reached, and the build that it says it runs.
fn builds(report: &Report) -> impl Iterator<Item = (&str, &str)> {
    let peers = report.links.iter().filter(|link| link.down.is_none());
    let own = report.own_name.as_deref().map(|name| (name, &*report.program));
    own.into_iter().chain(peers.map(|link| (&*link.name, &*link.build)))
}

pub fn render(report: &Report, out: &mut String) -> std::fmt::Result {
    let mut by_build = BTreeMap::<_, Vec<_>>::new();
    for (name, build) in builds(report) {
        by_build.entry(build).or_default().push(name.escape_debug().to_string());
    }
    for (build, names) in &by_build {
        match by_build.len() {
            1 => writeln!(out, "build    {build}: all {} that are reached", names.len())?,
            _ => writeln!(out, "build    {build}: {}", names.join(", "))?,
        }
    }
    for row in &report.witnesses {
        if let Some(minutes) = row.twin_s.map(|seconds| seconds / 60) {
            let name = row.name.escape_debug();
            writeln!(out, "TWIN     two processes used the key of {name}, {minutes} min ago")?;
        }
    }
    render_custody(report, out)?;
    render_turnout(report, out)
}

/// Whether this witness's seat has, or is about to have, a cold key that its settings do not name.
fn has_foreign_cold_key(report: &Report) -> bool {
    matches!(own_custody(report),
        Some(Custody::Cold { key, .. } | Custody::Announced { key: Some(key), .. })
            if Some(key) != report.cold_key)
}

fn own_custody(report: &Report) -> Option<Custody> {
    let own = report.witnesses.iter().find(|row| Some(&row.name) == report.own_name.as_ref());
    own.map(|row| row.custody)
}

fn render_custody(report: &Report, out: &mut String) -> std::fmt::Result {
    let count = report.witnesses.iter().filter(|row| row.custody.cold_key().is_some()).count();
    let own = match own_custody(report) {
        _ if has_foreign_cold_key(report) => "; YOURS IS NOT YOUR `cold_key`",
        Some(Custody::Cold { .. }) => "; yours does",
        Some(_) => "; yours has none",
        None => "",
    };
    writeln!(out, "cold     {count} of {} seats vote by a cold key{own}", report.witnesses.len())?;
    for row in &report.witnesses {
        if let Custody::Announced { key: Some(_), due, .. } = row.custody {
            writeln!(out, "         {} adopts one at tick {due}", row.name.escape_debug())?;
        }
    }
    Ok(())
}

fn render_turnout(report: &Report, out: &mut String) -> std::fmt::Result {
    let rows = report.witnesses.iter().filter_map(|row| Some((&row.name, row.turnout?)));
    let Some(tick_count) = rows.clone().map(|(_, it)| it.ticks_signed + it.ticks_missed).max()
    else {
        return Ok(());
    };
    let mut worst = Vec::from_iter(rows.filter(|(_, it)| it.ticks_missed + it.terms_failed > 0));
    worst.sort_by_key(|(_, it)| std::cmp::Reverse((it.ticks_missed, it.terms_failed)));
    let faultless = report.witnesses.len() - worst.len();
    writeln!(
        out,
        "turnout  in {tick_count} ticks, {faultless} seats missed none and failed no term"
    )?;
    for (name, counts) in worst.iter().take(ROWS_MAX) {
        let Counts { ticks_signed, ticks_missed, terms_failed, false_signatures } = counts;
        let forged = if *false_signatures > 0 { "; SENT A FALSE SIGNATURE" } else { "" };
        writeln!(
            out,
            "         {}: signed {ticks_signed}, missed {ticks_missed}, failed terms {terms_failed}{forged}",
            name.escape_debug()
        )?;
    }
    if worst.len() > ROWS_MAX {
        writeln!(out, "         and {} more, none worse: see --json", worst.len() - ROWS_MAX)?;
    }
    Ok(())
}

pub fn register(report: &Report, registry: &mut Registry) {
    type Labels = Vec<(&'static str, String)>;
    let mut counter = |name: &str, help: &str, value: fn(Counts) -> u64| {
        let family = Family::<Labels, Counter>::default();
        for row in &report.witnesses {
            let labels = vec![("witness", row.name.clone())];
            row.turnout.inspect(|&counts| _ = family.get_or_create(&labels).inc_by(value(counts)));
        }
        registry.register(name, help, family);
    };
    counter("witness_ticks_signed", "Ticks that it signed in time", |it| it.ticks_signed);
    counter("witness_ticks_missed", "Ticks that it did not sign in time", |it| it.ticks_missed);
    counter("witness_terms_failed", "Terms that ended by its fault", |it| it.terms_failed);
    counter("witness_false_signatures", "Found by spot checks", |it| it.false_signatures);

    let [twins, programs] = <[Family<Labels, Gauge>; 2]>::default();
    for row in &report.witnesses {
        twins.get_or_create(&vec![("witness", row.name.clone())]).set(row.twin_s.is_some().into());
    }
    for (name, build) in builds(report) {
        // A peer's quotation mark would spoil the whole scrape.
        let labels = vec![("witness", name.into()), ("build", build.replace(['"', '\\'], ""))];
        programs.get_or_create(&labels).set(1);
    }
    let is_foreign = ConstGauge::new(i64::from(has_foreign_cold_key(report)));
    registry.register(
        "cold_key_foreign",
        "Whether its seat names another than `cold_key`",
        is_foreign,
    );
    registry.register("witness_twin", "Whether two processes used its key in the last day", twins);
    registry.register("witness_build", "1 for the build that it says it runs", programs);
}
