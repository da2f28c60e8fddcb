//! `hollowmere status`: every witness at a glance, as the one on this machine sees them.

use std::fmt::Write;

use anyhow::Context;
use hollowmere_gateway::{Attendance, Spectators};
use hollowmere_governance::proposal::Source;
use hollowmere_protocol::{Tick, WitnessId};
use hollowmere_witness::{Names, PhaseLabel, Work};

use super::advice;
use crate::{
    admin::{ALL_IS_WELL, Report, WitnessRow, explain, stage_durations, stands_still},
    node::config,
};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    config: config::Args,
}

#[derive(serde::Serialize)]
#[serde(untagged)]
pub(super) enum AnyReport {
    /// Of a witness or a follower.
    Node(Box<Report>),
    Relay(Box<crate::relay::admin::Report>),
}

/// 64 witnesses then take 16 lines.
const COLUMNS: usize = 4;
/// Longer than a restart takes.
const DEAD_S: u64 = 60;

pub async fn run(args: Args) -> anyhow::Result<()> {
    match fetch_any(&config::local_url(args.config.load()?.listen_admin)).await? {
        report if args.json => {
            println!("{}", crate::output::inert_json(&serde_json::to_string_pretty(&report)?))
        }
        AnyReport::Node(report) => print!("{}", render(&report)?),
        AnyReport::Relay(report) => print!("{}", report.render()?),
    }
    Ok(())
}

pub(super) async fn fetch(url: &str) -> anyhow::Result<Report> {
    match fetch_any(url).await? {
        AnyReport::Node(report) => Ok(*report),
        AnyReport::Relay(_) => {
            anyhow::bail!("{url} is a relay's admin port; do this at its witness")
        }
    }
}

pub(super) async fn fetch_any(url: &str) -> anyhow::Result<AnyReport> {
    let answer = super::local_http()?.get(format!("{url}/status")).send().await;
    let answer = answer
        .with_context(|| format!("no witness answers at {url}; start it, or pass its --config"))?;
    let answer = answer.bytes().await?;
    match serde_json::from_slice(&answer) {
        Ok(report) => Ok(AnyReport::Relay(report)),
        Err(_) => Ok(AnyReport::Node(read_report(url, &answer)?.into())),
    }
}

fn read_report(url: &str, answer: &[u8]) -> anyhow::Result<Report> {
    serde_json::from_slice(answer).with_context(|| {
        let answer: serde_json::Value = serde_json::from_slice(answer).unwrap_or_default();
        match answer["build"].is_string() && answer["world"].is_string() {
            true => {
                format!("the node at {url} runs another build; ask it with that build's program")
            }
            false => format!("{url} is not a witness's admin port"),
        }
    })
}

fn render(report: &Report) -> Result<String, std::fmt::Error> {
    let Report { status, witnesses, quorum, .. } = report;
    let mut out = String::new();
    let own_name = report.own_name.as_deref().unwrap_or("a follower");
    let (phase, mut meaning) = explain(&status.phase);
    if meaning == ALL_IS_WELL && report.archive_error.is_some() {
        meaning = "its archive fails, so its log grows";
    }
    if meaning == ALL_IS_WELL && status.disk_error().is_some() {
        meaning = "a disk hangs";
    }
    let is_kept_down = status.phase == PhaseLabel::Opening && status.restart_error.is_some();
    if is_kept_down {
        meaning = "a disk fails, so it neither signs nor sees the world";
    }
    writeln!(out, "world    {:?}, {:.16}", report.name, report.world)?;
    writeln!(out, "here     {own_name} is {phase}: {meaning}")?;
    if let Some(error) = status.disk_error() {
        writeln!(out, "disk     {error}")?;
    }
    if let Some(error) = &report.archive_error {
        writeln!(out, "archive  {error}")?;
    }
    if is_kept_down {
        let step = "make room on that disk, mount it or mend it, and delete nothing from the log folder; this node keeps trying";
        writeln!(out, "next     {}", advice::next_step(report).as_deref().unwrap_or(step))?;
    }
    if report.is_retired() || is_kept_down {
        return Ok(out);
    }
    writeln!(
        out,
        "tick     {} saved, {} due; {} players here",
        status.saved, report.due, report.players
    )?;
    if let Some(error) = status.catch_up_error() {
        writeln!(out, "behind   {error}")?;
    }
    render_places(report.attendance, report.spectators, &mut out)?;
    if let Some(missing @ 1..) = report.missing_ticks {
        writeln!(out, "history  {missing} ticks are missing here, and are asked of the others")?;
    }
    for line in report.sharing.iter().flat_map(|sharing| sharing.lines()) {
        writeln!(out, "shared   {line}")?;
    }
    if let Some(error) = status.clock_error() {
        writeln!(out, "clock    {error}")?;
    }

    if let Some(standing) = status.standing {
        let standing = format!("{standing:?}").to_lowercase();
        writeln!(out, "log      {standing}; standing word: {}", status.standing_word)?;
    }
    if let Some(generation) = report.reopening.generation {
        writeln!(out, "reopened by the statement {generation:.16}")?;
    }
    let Names { forgetful, unsure } = &status.names;
    for (line, names) in [
        ("halted   lost logs keep these from voting", forgetful),
        ("halted   these cannot tell their logs from backups", unsure),
        ("halted   these have stopped for a reopening", &report.reopening.stopped),
    ] {
        if !names.is_empty() {
            writeln!(out, "{line}: {}", advice::list(names))?;
        }
    }
    if let Some(step) = advice::next_step(report) {
        writeln!(out, "next     {step}")?;
    }

    crate::admin::links::render(&report.links, &mut out)?;
    crate::admin::links::render_remotes(report, &mut out)?;
    crate::admin::seats::render(report, &mut out)?;
    let mut times: Vec<_> = report.stages.iter().filter_map(|stages| stages.saved).collect();
    if let (Some(middle), Some(slowest)) = (median(&mut times), times.last()) {
        writeln!(
            out,
            "times    median {middle} ms, slowest {slowest} ms, over the last {} ticks",
            times.len()
        )?;
        let all: Vec<_> = report.stages.iter().map(stage_durations).collect();
        let medians = (0..all[0].len()).filter_map(|at| {
            let mut times: Vec<_> = all.iter().filter_map(|stages| stages[at].1).collect();
            Some(format!("{} {}", all[0][at].0, median(&mut times)?))
        });
        writeln!(out, "stages   {}", medians.collect::<Vec<_>>().join(", "))?;
    }

    if let Some(Work { cap, share }) = status.work {
        let brake = if cap < report.tick_work as usize {
            ", as much as a quorum has shown that it bears"
        } else {
            ""
        };
        writeln!(out, "work     up to {cap} units in a tick{brake}; {share} are this lane's")?;
    }
    render_rules(report, &mut out)?;
    render_seats(report, &mut out)?;

    let signing = witnesses.iter().filter(|row| row.signing).count();
    writeln!(
        out,
        "signing  {signing} of {}, and a tick needs {quorum}; * leads\n",
        witnesses.len()
    )?;
    let width = witnesses.iter().map(|row| row.name.len()).max().unwrap_or(0);
    let cells = witnesses.iter().map(|row| {
        let mark = if row.leads { '*' } else { ' ' };
        format!("{mark}{:<width$} {:<10}", row.name.escape_debug().to_string(), state(row, report))
    });
    for line in cells.collect::<Vec<_>>().chunks(COLUMNS) {
        writeln!(out, "{}", line.join(" ").trim_end())?;
    }
    Ok(out)
}

fn render_rules(report: &Report, out: &mut String) -> std::fmt::Result {
    let Report { witnesses, quorum, modules, .. } = report;
    write!(out, "rules    version {}", report.rules_version)?;
    if let Some(module) = modules.in_force {
        write!(out, " (module {:.16})", module.hash)?;
    }
    if let Some(coming) = report.coming {
        write!(out, "; {coming:.16} is adopted, from tick {}", coming.amendment.first_tick)?;
        let against = witnesses.iter().filter(|row| row.against).count();
        write!(out, " ({against} of {quorum} votes to call it off)")?;
    }
    let mut votes: Vec<_> = witnesses.iter().filter_map(|row| row.vote).collect();
    votes.sort_unstable();
    for same in votes.chunk_by(|a, b| a == b).filter(|same| Some(same[0]) != report.coming) {
        let (count, vote, first_tick) = (same.len(), same[0], same[0].amendment.first_tick);
        write!(out, "; {count} of {quorum} votes for {vote:.16} from tick {first_tick}")?;
    }
    writeln!(out)?;

    if votes.windows(2).any(|it| it[0].amendment == it[1].amendment && it[0] != it[1]) {
        writeln!(out, "         VOTES FOR ONE VERSION NAME DIFFERENT CODE, and do not add up")?;
    }
    if let Some(Source::Build(build)) = report.coming.and_then(|coming| coming.source)
        && !report.program.ends_with(&build.to_string())
    {
        writeln!(out, "         this node runs another build than the adopted one")?;
    }
    modules.sentences().try_for_each(|sentence| writeln!(out, "module   {sentence}"))
}

pub(crate) fn render_places(
    players: Attendance,
    spectators: Spectators,
    out: &mut String,
) -> std::fmt::Result {
    let Attendance { places, places_with_reserve, in_line, line_s, excess } = players;
    write!(out, "places   {places}, or {places_with_reserve} if other witnesses fail")?;
    if in_line > 0 {
        let wait = line_s.map_or("which has not moved".into(), |s| format!("for about {s} s"));
        write!(out, "; {in_line} wait in line, {wait}")?;
    }
    if excess > 0 {
        write!(out, "; {excess} players beyond its share are asked to move")?;
    }
    writeln!(out)?;
    if let Spectators { count: count @ 1.., attendance, .. } = spectators {
        let Attendance { places, in_line, .. } = attendance;
        writeln!(out, "watching {count} spectators, of {places} at most; {in_line} wait in line")?;
    }
    Ok(())
}

fn render_seats(report: &Report, out: &mut String) -> std::fmt::Result {
    let Report { witnesses, epoch, .. } = report;
    let name = |seat: WitnessId| match witnesses.get(usize::from(seat)) {
        Some(row) => row.name.escape_debug().to_string(),
        None => format!("number {seat}"),
    };
    write!(out, "seats    epoch {epoch}")?;
    // A follower sees only the first signers of each tick.
    let has_links = report.status.witness.is_some();
    match report.spare_seats() {
        _ if !has_links => writeln!(out)?,
        _ if report.due == Tick(0) => writeln!(out, "; the first tick is not due yet")?,
        ..0 => writeln!(out, "; too few sign")?,
        0 => writeln!(out, "; THE NEXT LOSS HALTS THE WORLD")?,
        spare => writeln!(out, "; the world can lose {spare} more")?,
    }
    for (seat, row) in (0..).zip(witnesses).filter(|(_, row)| has_links && row.silent_s >= DEAD_S) {
        let (hours, minutes) = (row.silent_s / 3600, row.silent_s / 60 % 60);
        writeln!(out, "dead     {} has not signed for {hours} h {minutes} min", name(seat))?;
    }
    report.seating.iter().try_for_each(|line| writeln!(out, "{line}"))
}

/// A follower has no links to witnesses, and sees only who is in the certificates.
fn state(row: &WitnessRow, Report { status, due, .. }: &Report) -> String {
    let has_links = status.witness.is_some();
    match row.behind {
        _ if row.signing => "signs".into(),
        _ if !has_links => "-".into(),
        _ if !row.connected => "DOWN".into(),
        _ if row.lost_its_log => "LOST LOG".into(),
        _ if row.is_unsure => "UNSURE".into(),
        Some(ticks @ 1..) => format!("LAGS {ticks}"),
        Some(0) if stands_still(status) => "waits".into(),
        _ if *due == Tick(0) => "waits".into(),
        _ => "NOT SIGNING".into(),
    }
}

fn median(values: &mut [i64]) -> Option<i64> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::read_report;

    #[test]
    fn a_node_of_another_build_is_not_taken_for_another_program() {
        let said = |answer: &[u8]| read_report("there", answer).err().unwrap().to_string();
        assert!(said(br#"{"world": "00", "build": "0.1.0"}"#).contains("runs another build"));
        assert!(said(b"<html>").contains("not a witness's admin port"));
    }
}
