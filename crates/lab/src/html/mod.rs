//! `report.html`: one file that needs nothing else, with plots over time and the faults marked.

mod links;
mod plot;
mod stages;

use std::{
    collections::BTreeMap,
    fmt::{self, Write},
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;
use plot::{Band, Line, Plot, Style, Timeline};
use stages::Timings;

use crate::{
    check::{
        Changes, Comeback, IN_TIME_MS, NORMAL_WAIT_MS, PhaseReport, PlayersPoint, Promises,
        RecoveryReport, Report, or_never,
    },
    packets::{self, Sample},
    run::{self, Crash, Load, Run, Usage, read_json},
    schedule::{FaultLog, Injected},
    workload::Harm,
};

pub const PAGE: &str = "report.html";

/// Writes the page into the run's folder, and returns its path.
pub fn write(dir: &Path, report: &Report, crashes: &[Crash]) -> Result<PathBuf> {
    let Run { start_ms, .. } = read_json(&dir.join(run::RUN))?;
    let log: FaultLog = read_json(&dir.join(run::FAULTS))?;
    let phase_ends_s: Vec<_> =
        report.phases.iter().map(|phase| phase.from_s + phase.for_s).collect();
    let overloads = report.comebacks.iter().filter(|row| row.after == Comeback::OVERLOAD);
    let faults = log.faults.iter().chain(&log.relay_faults);
    let mut bands = Vec::from_iter(faults.map(|fault| band(fault, start_ms)));
    bands.extend(overloads.flat_map(overload_bands));
    bands.sort_by(|one, other| one.from_s.total_cmp(&other.from_s));
    let timeline = Timeline {
        length_s: phase_ends_s.last().copied().unwrap_or(0.0).max(1.0),
        faults: bands,
        phase_ends_s,
    };
    let usage = read_json(&dir.join(run::USAGE)).unwrap_or_default();
    let page = Page {
        report,
        crashes,
        start_ms,
        timeline,
        usage,
        loads: read_loads(dir),
        timings: Timings::read(dir),
        packets: packets::read(dir)?,
    };
    let mut html = String::new();
    page.write(&mut html)?;
    let path = dir.join(PAGE);
    fs::write(&path, html)?;
    Ok(path)
}

fn read_loads(dir: &Path) -> BTreeMap<String, Vec<Load>> {
    let mut loads = BTreeMap::<String, Vec<_>>::new();
    for path in run::files_in(&dir.join(run::LOAD), "jsonl") {
        let name = path.file_stem().unwrap_or_default().to_string_lossy();
        let text = fs::read_to_string(&path).unwrap_or_default();
        let samples = text.lines().filter_map(|line| serde_json::from_str::<Load>(line).ok());
        loads.entry(name.split('-').take(1).collect()).or_default().extend(samples);
    }
    loads
}

fn band(fault: &Injected, start_ms: u64) -> Band {
    let sizes: Vec<_> = fault.sides.iter().map(|side| side.len().to_string()).collect();
    let name = match fault.harm {
        Harm::Byzantine { how } => format!("{how:?}"),
        ref harm => harm.name().into(),
    };
    let label = match fault.witnesses[..] {
        _ if !sizes.is_empty() => format!("split {}", sizes.join("/")),
        [witness] => format!("{name} #{witness}"),
        ref many => format!("{name} × {}", many.len()),
    };
    let to_s = fault.ended_ms.map_or(f64::MAX, |ended_ms| since(start_ms, ended_ms));
    Band { from_s: since(start_ms, fault.started_ms), to_s, label }
}

/// The overloaded phase, and the time after it until the wait was normal.
fn overload_bands(&Comeback { from_s, to_s, wait_normal_s, .. }: &Comeback) -> [Band; 2] {
    let label = match wait_normal_s {
        Some(after_s) => format!("wait normal after {after_s} s"),
        None => "wait never normal again".to_owned(),
    };
    let normal_s = wait_normal_s.map_or(f64::MAX, |after_s| to_s + after_s);
    [
        Band { from_s, to_s, label: Comeback::OVERLOAD.to_owned() },
        Band { from_s: to_s, to_s: normal_s, label },
    ]
}

fn since(start_ms: u64, at_ms: u64) -> f64 {
    (at_ms as f64 - start_ms as f64) / 1000.0
}

struct Page<'a> {
    report: &'a Report,
    crashes: &'a [Crash],
    start_ms: u64,
    timeline: Timeline,
    usage: Vec<Usage>,
    /// By what the machines ran: all, witnesses or bots.
    loads: BTreeMap<String, Vec<Load>>,
    timings: Timings,
    /// Each with the seconds that it covers.
    packets: Vec<(f64, Sample)>,
}

impl Page<'_> {
    fn write(&self, html: &mut String) -> fmt::Result {
        let Report { workload, place, machines, commit, ticks, ticks_late, .. } = self.report;
        let (workload, machines, style) =
            (escape(workload), escape(machines), include_str!("report.css"));
        write!(html, "<!doctype html><html lang=en><meta charset=utf-8>")?;
        write!(html, "<meta name=viewport content='width=device-width'>")?;
        write!(html, "<title>{workload}</title><style>{style}</style><h1>{workload}</h1>")?;
        write!(html, "<p class=quiet>{place} · {machines} · commit {commit} · ")?;
        write!(html, "{ticks} ticks, {ticks_late} late</p>")?;
        self.promises(html)?;
        self.phases(html)?;
        self.comebacks(html)?;
        self.players(html)?;
        self.churn(html)?;
        self.links(html)?;
        self.stages(html)?;
        self.witnesses(html)?;
        self.machines(html)?;
        self.recoveries(html)?;
        self.excuses(html)
    }

    fn promises(&self, html: &mut String) -> fmt::Result {
        let Promises { saved, one_hash, replay, exactly_once, certified_only, two_seconds } =
            self.report.promises;
        for (name, kept) in [
            ("saved", Some(saved)),
            ("one hash", Some(one_hash)),
            ("replay", replay),
            ("exactly once", Some(exactly_once)),
            ("certified only", Some(certified_only)),
            ("two seconds", Some(two_seconds)),
        ] {
            let word = kept.map_or("not judged", |kept| if kept { "kept" } else { "broken" });
            write!(html, "<span class='promise {word}'><b>{name}</b> {word}</span>")?;
        }
        for (promise, breaches) in &self.report.findings.0 {
            let first = escape(breaches.first.first().map_or("", String::as_str));
            write!(
                html,
                "<p class=broken>{promise:?}, {} times, such as: {first}</p>",
                breaches.count
            )?;
        }
        for sentence in self.report.lateness() {
            write!(html, "<p class=broken>Players were served late: {sentence}.</p>")?;
        }
        for sentence in self.report.distortions() {
            write!(html, "<p class=broken>The figures are distorted: {sentence}.</p>")?;
        }
        for panic in &self.report.panics {
            write!(html, "<p class=broken>A witness panicked: {}</p>", escape(panic))?;
        }
        if self.report.stalled_after_blackout {
            write!(html, "<p class=broken>The world did not move on after the last blackout.</p>")?;
        }
        for Crash { at_ms, witness, status } in self.crashes {
            let (at_s, status) = (since(self.start_ms, *at_ms), escape(status));
            write!(html, "<p class=broken>Witness {witness} crashed at {at_s:.1} s: {status}</p>")?;
        }
        Ok(())
    }

    fn phases(&self, html: &mut String) -> fmt::Result {
        let heads = [
            "Phase",
            "saw the<br>median tick",
            "certified /s",
            "in time /s",
            "connections<br>/s",
            "changed state",
            "wait ms<br>p50 / p99 / p99.9",
            "tick ms<br>p50 / p99 / max",
            "login ms<br>p99 / max",
            "busiest witness:<br>cores",
            "RSS MB",
            "disk MB",
            "Mbit/s out",
        ];
        write!(html, "<table><tr><th>{}", heads.join("<th>"))?;
        for phase in &self.report.phases {
            let PhaseReport {
                online, certified_per_s, wait_ms: wait, tick_ms: tick, witness, ..
            } = phase;
            let class = if phase.measured { "measured" } else { "warm-up" };
            write!(
                html,
                "<tr class={class}><td>{}<td>{online}<td>{certified_per_s:.0}",
                span(phase)
            )?;
            let PhaseReport { in_time_per_s, in_time_percent, connections_per_s, .. } = phase;
            let class = if phase.is_late() { "broken" } else { "plain" };
            write!(html, "<td class={class}>{in_time_per_s:.0} ({in_time_percent:.1}%)")?;
            write!(html, "<td>{connections_per_s:.1}")?;
            write!(html, "<td>{:.0}%", phase.changed_state_percent)?;
            for times in [[wait.p50, wait.p99, wait.p999], [tick.p50, tick.p99, tick.max]] {
                write!(html, "<td>{}", times.map(or_never).join(" / "))?;
            }
            write!(
                html,
                "<td>{} / {}",
                or_never(phase.login_ms.p99),
                or_never(phase.login_ms.max)
            )?;
            write!(
                html,
                "<td>{:.2}<td>{:.0}<td>{:.0}",
                witness.cores, witness.rss_mb, witness.disk_mb
            )?;
            write!(html, "<td>{:.0}", witness.mbit_s_out)?;
        }
        write!(
            html,
            "</table><p class=quiet>Grey phases are not measured. In the plots, faults and overloads are "
        )?;
        write!(
            html,
            "shaded, dotted lines end phases, and a red dot is a time that never ended.</p>"
        )
    }

    fn comebacks(&self, html: &mut String) -> fmt::Result {
        if self.report.comebacks.is_empty() {
            return Ok(());
        }
        write!(html, "<h2>How soon the players were back</h2><table><tr><th>After")?;
        write!(html, "<th>ticks on the clock,<br>s after its end")?;
        write!(html, "<th>wait p99 within {NORMAL_WAIT_MS} ms,<br>s after its end")?;
        write!(
            html,
            "<th>s after the ticks<th>wait p99 ms, from<br>5 / 10 / 15 s after the ticks"
        )?;
        for row in &self.report.comebacks {
            let Comeback { after, from_s, to_s, .. } = row;
            write!(html, "<tr class=plain><td>{}, {from_s:.0}–{to_s:.0} s", escape(after))?;
            for seconds in [row.on_the_clock_s, row.wait_normal_s, row.wait_normal_after_clock_s] {
                write!(html, "<td>{}", or_never(seconds.map(|s| format!("{s:.1}"))))?;
            }
            let waits = row.wait_p99_ms_after_clock.values().map(|&ms| or_never(ms));
            write!(html, "<td>{}", Vec::from_iter(waits).join(" / "))?;
        }
        write!(html, "</table>")
    }

    /// One figure of what happened in each second.
    fn each_second(&self, name: &str, figure: fn(&PlayersPoint) -> u64) -> Line {
        let points = self.report.series.players.iter();
        Line::new(name, points.map(|point| (f64::from(point.at_s) + 0.5, figure(point) as f64)))
    }

    fn churn(&self, html: &mut String) -> fmt::Result {
        let Report { connections, moves, refusals, failovers, .. } = self.report;
        write!(html, "<h2>Refusals, connections and moves</h2>")?;
        let lines = vec![
            self.each_second("refusals", |point| point.refusals),
            self.each_second("connections opened", |point| point.connections),
            self.each_second("moves", |point| point.moves),
        ];
        self.plot(html, "Each second", Style::Lines, None, lines)?;
        write!(html, "<table><tr><th><th>in all<th>most by one player<th>players with any")?;
        for (name, Changes { count, most_by_one_player, players_percent }) in
            [("Connections (for a player, those after logging in)", connections), ("Moves", moves)]
        {
            write!(html, "<tr class=plain><td>{name}<td>{count}<td>{most_by_one_player}")?;
            write!(html, "<td>{players_percent:.1}%")?;
        }
        for (what, counts) in [("Refused", refusals), ("Left a witness", failovers)] {
            for (reason, count) in counts {
                write!(html, "<tr class=plain><td>{what}: {}<td>{count}<td><td>", escape(reason))?;
            }
        }
        write!(html, "</table>")
    }

    fn plot(
        &self,
        html: &mut String,
        title: &str,
        style: Style,
        limit: Option<f64>,
        mut lines: Vec<Line>,
    ) -> fmt::Result {
        for line in &mut lines {
            line.points.retain(|(at_s, _)| (0.0..=self.timeline.length_s).contains(at_s));
        }
        write!(html, "{}", Plot { title, style, lines, limit, timeline: &self.timeline })
    }

    fn players(&self, html: &mut String) -> fmt::Result {
        let time = |ms: Option<u64>| ms.map_or(f64::INFINITY, |ms| ms as f64);
        let series = &self.report.series;
        let seconds = || series.seconds.iter().map(|point| (f64::from(point.at_s) + 0.5, point));
        let ticks = || series.ticks.iter().map(|point| (point.at_s, point));
        write!(html, "<h2>What players saw</h2>")?;
        let goodput = vec![
            Line::new("sent", seconds().map(|(at_s, point)| (at_s, point.sent as f64))),
            Line::new("in time", seconds().map(|(at_s, point)| (at_s, point.in_time as f64))),
            self.each_second("connections opened", |point| point.connections),
        ];
        let title = format!("Goodput: actions a second that were verified within {IN_TIME_MS} ms");
        self.plot(html, &title, Style::Lines, None, goodput)?;
        let waits = vec![
            Line::new("p99", seconds().map(|(at_s, point)| (at_s, time(point.wait_p99_ms)))),
            Line::new("p50", seconds().map(|(at_s, point)| (at_s, time(point.wait_p50_ms)))),
        ];
        let normal = Some(NORMAL_WAIT_MS as f64);
        self.plot(html, "Wait, ms, by when the action was due", Style::Logarithmic, normal, waits)?;
        let behind = vec![
            self.each_second("p99", |point| point.ticks_behind.p99.unwrap_or(0)),
            self.each_second("p50", |point| point.ticks_behind.p50.unwrap_or(0)),
            self.each_second("the furthest", |point| point.ticks_behind.max.unwrap_or(0)),
        ];
        self.plot(html, "Ticks behind the observers", Style::Lines, None, behind)?;
        let players =
            ticks().filter_map(|(at_s, point)| Some((at_s, point.players_p99_ms? as f64)));
        let times = vec![
            Line::new("at an observer", ticks().map(|(at_s, point)| (at_s, time(point.tick_ms)))),
            Line::new("at 99% of the players", players),
        ];
        self.plot(
            html,
            "Tick time, ms from its boundary",
            Style::Logarithmic,
            Some(2000.0),
            times,
        )?;
        let load = vec![
            Line::new("certified", seconds().map(|(at_s, point)| (at_s, point.certified as f64))),
            Line::new("sent", seconds().map(|(at_s, point)| (at_s, point.sent as f64))),
            Line::new(
                "players who saw the tick",
                ticks().map(|(at_s, point)| (at_s, point.online as f64)),
            ),
            self.each_second("receipts, by when they came", |point| point.receipts),
        ];
        self.plot(html, "Honest actions due each second", Style::Lines, None, load)
    }

    fn stages(&self, html: &mut String) -> fmt::Result {
        let ticks = &self.report.series.ticks;
        let (added, work) = (self.timings.added(ticks), self.timings.work(ticks));
        write!(
            html,
            "<h2>Where a tick's time went</h2><p class=quiet>At the median witness. A stage "
        )?;
        write!(html, "adds only what was not hidden behind those before it.</p>")?;
        self.stage_table(html, "ms added, p50 / p99", &added)?;
        self.plot(html, "ms added", Style::Stacked, Some(2000.0), added)?;
        self.stage_table(html, "ms of work, p50 / p99", &work)?;
        self.plot(html, "ms of work in the network's shadow", Style::Lines, None, work)
    }

    fn stage_table(&self, html: &mut String, title: &str, lines: &[Line]) -> fmt::Result {
        write!(html, "<table><tr><th>{title}")?;
        lines.iter().try_for_each(|line| write!(html, "<th>{}", line.name))?;
        for phase in self.report.phases.iter().filter(|phase| phase.measured) {
            write!(html, "<tr><td>{}", span(phase))?;
            for line in lines {
                let during =
                    |point: &&(f64, f64)| (0.0..phase.for_s).contains(&(point.0 - phase.from_s));
                let values: Vec<_> =
                    line.points.iter().filter(during).map(|point| point.1).collect();
                write!(
                    html,
                    "<td>{:.0} / {:.0}",
                    percentile(&values, 50),
                    percentile(&values, 99)
                )?;
            }
        }
        write!(html, "</table>")
    }

    fn witnesses(&self, html: &mut String) -> fmt::Result {
        type Reading = fn(&Usage) -> f64;
        let readings: [(&str, Reading); 4] = [
            ("Cores", |usage| usage.cores),
            ("Resident memory, MB", |usage| usage.rss_mb),
            ("Sent, Mbit/s", |usage| usage.mbit_s_out),
            ("Disk, MB", |usage| usage.disk_mb),
        ];
        if self.usage.is_empty() {
            return Ok(());
        }
        write!(html, "<h2>What witnesses used</h2>")?;
        for (title, reading) in readings {
            let samples = || self.usage.iter().map(|usage| (usage.at_ms, reading(usage)));
            let lines =
                vec![self.ranked("busiest", 100, samples()), self.ranked("median", 50, samples())];
            self.plot(html, title, Style::Lines, None, lines)?;
        }
        Ok(())
    }

    fn machines(&self, html: &mut String) -> fmt::Result {
        let lines = self.loads.iter().flat_map(|(role, loads)| {
            let busy = loads.iter().map(|load| (load.at_ms, load.busy_percent));
            let waiting = loads.iter().map(|load| (load.at_ms, load.waiting_percent));
            [
                self.ranked(&format!("{role}: cores busy"), 100, busy),
                self.ranked(&format!("{role}: a thread waited for one"), 100, waiting),
            ]
        });
        if self.loads.is_empty() {
            return Ok(());
        }
        self.plot(html, "The busiest whole machine, %", Style::Lines, Some(100.0), lines.collect())
    }

    /// A percentile of each two seconds, since machines take their samples at their own moments.
    fn ranked(
        &self,
        name: &str,
        percent: usize,
        samples: impl Iterator<Item = (u64, f64)>,
    ) -> Line {
        let mut by_time = BTreeMap::<_, Vec<_>>::new();
        for (at_ms, value) in samples {
            by_time.entry(at_ms / 2_000 * 2_000).or_default().push(value);
        }
        let point = |(at_ms, all): (u64, Vec<f64>)| {
            (since(self.start_ms, at_ms), percentile(&all, percent))
        };
        Line::new(name, by_time.into_iter().map(point))
    }

    fn excuses(&self, html: &mut String) -> fmt::Result {
        write!(
            html,
            "<h2>Excuses</h2><table><tr><th>As in docs/internals/lab.md<th>times granted"
        )?;
        for (excuse, count) in &self.report.excuses.0 {
            write!(html, "<tr class=plain><td>{}<td>{count}", excuse.name())?;
        }
        write!(html, "</table>")
    }

    fn recoveries(&self, html: &mut String) -> fmt::Result {
        if self.report.recoveries.is_empty() {
            return Ok(());
        }
        write!(
            html,
            "<h2>Recoveries</h2><table><tr><th>After<th>witnesses<th>signing again, s<br>"
        )?;
        write!(html, "median<th>slowest<th>allowance, s<th>overdue<th>lowest pace")?;
        let same_fault =
            |a: &RecoveryReport, b: &RecoveryReport| a.fault == b.fault && a.witness < b.witness;
        for rows in self.report.recoveries.chunk_by(same_fault) {
            let times: Vec<_> =
                rows.iter().map(|row| row.signing_again_s.unwrap_or(f64::INFINITY)).collect();
            let overdue = rows.iter().filter(|row| row.overdue).count();
            let class = if overdue > 0 { "broken" } else { "plain" };
            write!(html, "<tr class={class}><td>{}<td>{}", escape(&rows[0].fault), rows.len())?;
            write!(html, "<td>{:.1}<td>{:.1}", percentile(&times, 50), percentile(&times, 100))?;
            write!(html, "<td>{:.1}<td>{overdue}", rows[0].allowance_s)?;
            let pace = rows.iter().filter_map(|row| row.pace).reduce(f64::min);
            write!(html, "<td>{}", pace.map_or(String::new(), |pace| format!("{pace:.1}")))?;
        }
        write!(html, "</table>")
    }
}

fn span(phase: &PhaseReport) -> String {
    format!("{}–{} s", phase.from_s, phase.from_s + phase.for_s)
}

fn percentile(values: &[f64], percent: usize) -> f64 {
    let mut values = values.to_vec();
    values.sort_by(f64::total_cmp);
    values.get((values.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or(0.0)
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
