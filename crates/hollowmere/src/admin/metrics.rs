//! Prometheus metrics. All but the histograms are read from the witness at each scrape, so that no
//! other crate knows of Prometheus, and no metric can fall out of step with what it shows.

use serde::Serialize;
use std::{collections::BTreeMap, fmt::Debug, sync::atomic::Ordering::Relaxed};

use hollowmere_gateway::{Counters, Gateway};
use hollowmere_witness::{PhaseLabel, Stages};
use prometheus_client::{
    encoding::{EncodeMetric, text},
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::Histogram,
    },
    registry::Registry,
};

use super::{Admin, PHASES, explain};

type Label = [(&'static str, String); 1];

/// With edges at the floor of 0.4 s, the tick's length and the promised 2 s.
const SECONDS: [f64; 18] = [
    0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.45, 0.5, 0.6, 0.8, 1.2, 2.0, 5.0,
    30.0,
];

pub(super) struct Timings {
    tick: Histogram,
    stages: Family<Label, Histogram, fn() -> Histogram>,
}

/// How long each stage took, in milliseconds. Executing overlaps ordering, so they do not add up.
pub fn stage_durations(stages: &Stages) -> [(&'static str, Option<i64>); 9] {
    let span = |from: Option<i64>, to: Option<i64>| Some(to?.saturating_sub(from?).max(0));
    [
        ("spread", stages.spread_ms),
        ("check", stages.check_ms),
        ("propose", span(Some(0), stages.proposed)),
        ("order", span(stages.proposed, stages.ordered)),
        ("execute", span(stages.executing, stages.executed)),
        ("compare", span(stages.ordered.max(stages.executed), stages.compared)),
        ("sync", span(stages.compared, stages.attested)),
        ("certify", span(stages.attested, stages.certified)),
        ("save", span(stages.certified, stages.saved)),
    ]
}

impl Timings {
    pub fn new() -> Self {
        let histogram: fn() -> Histogram = || Histogram::new(SECONDS);
        Self { tick: histogram(), stages: Family::new_with_constructor(histogram) }
    }

    pub fn observe(&self, stages: &Stages, gateway: &Counters) {
        let seconds = |ms: i64| ms.max(0) as f64 / 1000.0;
        if let Some(saved) = stages.saved {
            self.tick.observe(seconds(saved));
        }
        let deliver = ("deliver", Some((gateway.delivery_us.load(Relaxed) / 1000) as i64));
        for (stage, ms) in stage_durations(stages).into_iter().chain([deliver]) {
            if let Some(ms) = ms {
                self.stages.get_or_create(&[("stage", stage.into())]).observe(seconds(ms));
            }
        }
    }
}

pub(crate) const OPENMETRICS: [(&str, &str); 1] =
    [("content-type", "application/openmetrics-text; version=1.0.0; charset=utf-8")];

pub(crate) struct Scrape(Registry);

impl Scrape {
    pub fn new() -> Self {
        Self(Registry::with_prefix("hollowmere"))
    }

    pub fn encode(&self) -> String {
        let mut encoded = String::new();
        text::encode(&mut encoded, &self.0).expect("writing to a string cannot fail");
        encoded
    }

    fn add(
        &mut self,
        name: &str,
        help: &str,
        metric: impl EncodeMetric + Send + Sync + Debug + 'static,
    ) {
        self.0.register(name, help, metric);
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.add(name, help, ConstGauge::new(value as f64));
    }

    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.add(name, help, ConstCounter::new(value));
    }

    fn by_reason(&mut self, name: &str, help: &str, counts: &BTreeMap<impl Serialize, u64>) {
        let family = Family::<Label, Counter>::default();
        for (reason, &count) in counts {
            let reason = serde_json::json!(reason).as_str().unwrap_or_default().to_owned();
            family.get_or_create(&[("reason", reason)]).inc_by(count);
        }
        self.add(name, help, family);
    }

    pub fn gauges<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (&'a str, u64)>,
    ) {
        let family = Family::<Label, Gauge>::default();
        for (of, value) in values {
            family.get_or_create(&[(label, of.into())]).set(value as i64);
        }
        self.add(name, help, family);
    }

    pub fn add_gateway(&mut self, gateway: &Gateway) {
        let counters = &gateway.counters;
        self.gauge("players", "Streams that are open", counters.players.load(Relaxed));
        for (name, help, counter) in [
            ("actions_admitted", "Actions put into this witness's lane", &counters.admitted),
            ("player_sent_bytes", "Bytes of streams", &counters.bytes_sent),
            ("turned_away", "Connections and requests beyond the limits", &counters.turned_away),
            ("told_to_wait", "Hellos that found no place", &counters.told_to_wait),
            ("asked_to_move", "Players asked to use another witness", &counters.asked_to_move),
            ("trailing_updates", "Sent late, since the link was full", &counters.trailing_updates),
            ("sent_away", "Streams ended since updates fell behind the ticks", &counters.sent_away),
            ("slow_readers", "Streams cut off for not reading", &counters.slow_readers),
            (
                "bad_forwarded_for",
                "Requests whose trusted X-Forwarded-For ends in no address",
                &counters.bad_forwarded_for,
            ),
        ] {
            self.counter(name, help, counter.load(Relaxed));
        }
        let mut refused = counters.refused.lock().clone();
        // An alert on a rate needs the series to be there before the trouble starts.
        refused.entry(hollowmere_protocol::api::Reason::Busy).or_default();
        self.by_reason("actions_refused", "Actions refused at the door", &refused);
        self.by_reason("goodbyes", "Streams that the gateway ended", &counters.goodbyes.lock());

        let load = gateway.load();
        let (attendance, spectators) = (load.attendance, load.spectators);
        for (name, help, value) in [
            ("spectator_sent_bytes", "Bytes of spectators' streams", spectators.bytes_sent),
            (
                "spectators_told_to_wait",
                "Their hellos that found no place",
                spectators.told_to_wait,
            ),
            ("spectators_sent_away", "Those whom the players left no time", spectators.sent_away),
        ] {
            self.counter(name, help, value);
        }
        if let Some(line_s) = attendance.line_s {
            self.gauge("gateway_line_seconds", "How long a newcomer would wait", u64::from(line_s));
        }
        for (name, help, value) in [
            (
                "gateway_busy",
                "Whether the public port is at one of its limits",
                load.is_busy.into(),
            ),
            ("gateway_places", "Players beyond which newcomers wait", attendance.places),
            ("spectators", "Streams that follow an area", spectators.count),
            (
                "spectator_places",
                "Spectators beyond which new ones wait",
                spectators.attendance.places,
            ),
            ("gateway_in_line", "Newcomers who wait for a place", attendance.in_line),
            ("gateway_excess_players", "Players beyond this witness's share", attendance.excess),
            ("gateway_connections", "Connections on the public port", load.connections),
            ("gateway_memory_bytes", "Requests and replies on their way", load.memory_bytes),
            ("gateway_waiting_work", "Units of work that wait at the door", load.waiting_work),
            ("gateway_waiting_messages", "Messages that wait to be read", load.waiting_messages),
            ("gateway_waiting_bytes", "Bytes that wait to be sent", load.waiting_bytes),
        ] {
            self.gauge(name, help, value);
        }
    }
}

impl Admin {
    pub(super) fn metrics(&self) -> String {
        let mut scrape = Scrape::new();
        self.add_world(&mut scrape);
        scrape.add_gateway(&self.gateway);
        self.add_machine(&mut scrape);
        scrape.encode()
    }

    fn add_world(&self, scrape: &mut Scrape) {
        let report = self.report();
        let (status, rows) = (&report.status, &report.witnesses);
        super::links::register(&report.links, &mut scrape.0);
        if let Some(network) = &self.ties.network {
            let help = "The rate to which all that this witness sends is paced, as measured";
            scrape.gauge("uplink_bytes_per_second", help, network.uplink().bytes_per_s());
        }
        super::seats::register(&report, &mut scrape.0);
        for (name, remotes) in [
            ("sources_unlinked", &report.sources),
            ("sentries_down", &report.sentries),
            ("relays_down", &report.relays),
        ] {
            let count = remotes.iter().filter(|it| !it.has_link).count();
            scrape.gauge(name, "Those with no link over UDP", count as u64);
        }
        let sent_bytes = self.ties.publisher.as_ref().map_or(0, |it| it.sent_bytes());
        scrape.counter("relays_sent_bytes", "Of the relays' feeds", sent_bytes);
        let phases = PHASES.each_ref().map(|phase| explain(phase).0);
        let phases = phases.map(|name| (name, (name == explain(&status.phase).0).into()));
        scrape.gauges("phase", "1 for the phase that it is in", "phase", phases);
        scrape.gauges("build", "This build's version", "version", [(&*report.build, 1)]);
        scrape.counter("restarts", "Starts from disk after a disk error", status.restarts.into());
        if report.is_retired() {
            return;
        }
        scrape.gauge("is_witness", "0 for a follower", status.witness.is_some().into());
        let ticks = [
            ("due", report.due),
            ("ordered", status.ordered),
            ("executed", status.executed),
            ("attested", status.attested),
            ("saved", status.saved),
        ];
        let work = status.work.unwrap_or_default();
        let limits = [
            ("amended", report.tick_work.into()),
            ("braked", work.cap as u64),
            ("lane", work.share as u64),
        ];
        if let Some(newest) = self.handle.recent().newest() {
            let (founding, tick) = (self.handle.founding(), newest.certified.tick());
            let (all, open) = (
                founding.committees.at(tick).slots().count(),
                crate::seating::open_slots(&newest.world, founding, tick),
            );
            scrape.gauge("citizen_slots", "The most citizens that the world can have", all.into());
            scrape.gauge("citizen_slots_open", "About how many are vacant or have lapsed", open);
        }
        scrape.gauges("work_max", "The units of work that the next tick may hold", "limit", limits);
        let ticks = ticks.map(|(step, tick)| (step, tick.0));
        scrape.gauges("newest_tick", "The newest tick to have reached a step", "step", ticks);
        scrape.add(
            "tick_seconds",
            "From a tick's boundary until it is saved here",
            self.timings.tick.clone(),
        );
        scrape.add(
            "stage_seconds",
            "How long each stage of a tick took",
            self.timings.stages.clone(),
        );
        let help = "For how long the checkpoint in progress has been running";
        scrape.gauge("checkpoint_running_seconds", help, status.checkpoint_s);
        let help = "For how long a write to the log's disk has been running";
        scrape.gauge("log_write_running_seconds", help, status.log_write_s);
        let help = "For how long the newest tick could not be noted beside the key";
        scrape.gauge("key_note_lag_seconds", help, status.key_note_lag_s);
        scrape.counter(
            "divergences",
            "Results that were not the quorum's",
            status.divergences.into(),
        );
        scrape.counter(
            "cheats_caught",
            "Witnesses caught signing two hashes for a tick",
            status.conflicts.into(),
        );

        if let Some(ahead_ms) = status.clock_ahead_ms {
            let help = "How far the clock is at least ahead of most peers', or behind if negative";
            scrape.add("clock_ahead_seconds", help, ConstGauge::new(ahead_ms as f64 / 1000.0));
        }

        scrape.gauge("quorum", "How many witnesses a tick needs", report.quorum as u64);
        let connected = rows.iter().map(|row| (&*row.name, row.connected.into()));
        scrape.gauges("witness_connected", "Whether it is heard from", "witness", connected);
        let signing = rows.iter().map(|row| (&*row.name, row.signing.into()));
        scrape.gauges("witness_signing", "Whether it signed a recent tick", "witness", signing);
        let silent = rows.iter().map(|row| (&*row.name, row.silent_s));
        let help = "For how long it has not signed, since this process started";
        scrape.gauges("witness_silent_seconds", help, "witness", silent);
        let help = "How many more witnesses the world can lose without a halt";
        scrape.add("spare_seats", help, ConstGauge::new(report.spare_seats()));
        scrape.gauge("epoch", "How many seats have changed hands", report.epoch.0);
        let forgetful = rows.iter().map(|row| (&*row.name, row.lost_its_log.into()));
        // Around a hand-over, one who waits may have no row.
        let forgetful = forgetful.chain(status.names.forgetful.iter().map(|name| (&**name, 1)));
        let help = "Whether it has lost its log and waits for consent, in a halt";
        scrape.gauges("witness_awaits_consent", help, "witness", forgetful);
        let unsure = rows.iter().map(|row| (&*row.name, row.is_unsure.into()));
        let unsure = unsure.chain(status.names.unsure.iter().map(|name| (&**name, 1)));
        let help = "Whether it cannot tell its log from a backup and waits for a vouch, in a halt";
        scrape.gauges("witness_needs_vouch", help, "witness", unsure);
        let leader = rows.iter().find(|row| row.leads);
        scrape.gauges(
            "witness_leading",
            "1 for the leader",
            "witness",
            leader.map(|row| (&*row.name, 1)),
        );

        let coming = report.coming.filter(|coming| coming.amendment.version > 0);
        let adopted = coming.map_or(report.rules_version, |coming| coming.amendment.version);
        // Every build has a version that is a module.
        let module = coming.map_or(report.modules.in_force, |coming| coming.module());
        let built = self.version_built.max(module.map_or(0, |_| adopted));
        let versions = [("in_force", report.rules_version), ("adopted", adopted), ("built", built)];
        scrape.gauges(
            "rules_version",
            "Versions of the rules",
            "which",
            versions.map(|(which, version)| (which, version.into())),
        );
    }

    fn add_machine(&self, scrape: &mut Scrape) {
        let config = &self.config;
        let folders = [("log", &*config.log_folder), ("state", &*config.state_folder)];
        let free = folders
            .into_iter()
            .filter_map(|(name, path)| Some((name, crate::node::folder::free_bytes(path).ok()?)))
            .chain(self.ties.health.archive_free_bytes().map(|bytes| ("archive", bytes)));
        scrape.gauges("disk_free_bytes", "Room on a folder's disk", "folder", free);
        let help = "Lines that the log's reader was too slow for";
        scrape.counter("log_lines_dropped", help, crate::logging::dropped_lines());
        let sharing = self.handle.sharing_status().unwrap_or_default();
        if let Some((_, slack)) = sharing.thinnest {
            let help =
                "Seats, beyond a third that cheat, which the thinnest shared chapter can lose";
            scrape.add("history_slack_seats", help, ConstGauge::new(f64::from(slack)));
        }
        let help = "Seats by which the thinnest shared chapter falls short of its slack";
        scrape.gauge("history_slack_shortfall_seats", help, sharing.shortfall());
        let help = "Chapters of which this seat lacks a fragment that it should hold";
        scrape.gauge("history_lacking_fragments", help, sharing.lacking_chapters as u64);
        let is_stuck = sharing.kept_because.is_some() || sharing.error.is_some();
        let help = "Whether an old chapter stays whole for want of evidence, or after an error";
        scrape.gauge("history_sharing_stuck", help, is_stuck.into());
        let Some(history) = self.handle.history_status() else { return };
        scrape.gauge("history_log_bytes", "History in the log folder", history.log_bytes);
        scrape.gauge(
            "history_unarchived_bytes",
            "History that is not in the archive yet",
            history.unarchived_bytes,
        );
        scrape.gauge(
            "history_archive_failing",
            "Whether the archive fails, hangs or has lost its disk",
            self.archive_error().is_some().into(),
        );
        // A retired witness looks for no holes.
        if self.status().phase != PhaseLabel::Retired {
            let help = "Whether the archive has been listed since the start";
            scrape.gauge("history_archive_listed", help, history.missing_ticks.is_some().into());
        }
        scrape.gauge(
            "history_unreadable_files",
            "Files of the history log that cannot be read",
            history.unreadable_files as u64,
        );
        scrape.gauge(
            "history_damaged_segments",
            "Segments waiting to be fetched again",
            history.damaged_segments as u64,
        );
        if let Some(missing) = self.missing_ticks() {
            scrape.gauge("history_missing_ticks", "Ticks in neither log nor archive", missing);
        }
    }
}
