//! `hollowmere status`: every witness at a glance, as the one on this machine sees them.

use std::fmt::Write;

use anyhow::Context;
use hollowmere_protocol::WitnessId;
use hollowmere_witness::PhaseLabel;
use hollowmere_witness::{Names, Status, Work};

use crate::{
    admin::{Report, WitnessRow, explain, stage_durations, stands_still},
    node::config,
};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    config: config::Args,
}

/// 64 witnesses then take 16 lines.
const COLUMNS: usize = 4;
/// Longer than a restart takes.
const DEAD_S: u64 = 60;

pub async fn run(args: Args) -> anyhow::Result<()> {
    let report = fetch(&config::local_url(args.config.load()?.listen_admin)).await?;
    match args.json {
        true => println!("{}", serde_json::to_string_pretty(&report)?),
        false => print!("{}", render(&report)?),
    }
    Ok(())
}

pub(super) async fn fetch(url: &str) -> anyhow::Result<Report> {
    let answer = super::local_http()?.get(format!("{url}/status")).send().await;
    let answer = answer
        .with_context(|| format!("no witness answers at {url}; start it, or pass its --config"))?;
    answer.json().await.with_context(|| format!("{url} is not a witness's admin port"))
}

fn render(report: &Report) -> Result<String, std::fmt::Error> {
    let Report { status, witnesses, quorum, .. } = report;
    let mut out = String::new();
    let own_name = report.own_name.as_deref().unwrap_or("a follower");
    let (phase, meaning) = explain(&status.phase);
    writeln!(out, "world    {:?}, {:.16}", report.name, report.world)?;
    writeln!(out, "here     {own_name} is {phase}: {meaning}")?;
    writeln!(
        out,
        "tick     {} saved, {} due; {} players here",
        status.saved, report.due, report.players
    )?;
    if let Some(missing @ 1..) = report.missing_ticks {
        writeln!(out, "history  {missing} ticks are missing here, and are asked of the others")?;
    }
    if let Some(error) = status.clock_error() {
        writeln!(out, "clock    {error}")?;
    }

    let Names { forgetful, unsure, copied } = &status.names;
    let [forgetful, unsure, copied] = [forgetful, unsure, copied]
        .map(|names| Vec::from_iter(names.iter().map(|name| name.escape_debug().to_string())));
    if !forgetful.is_empty() {
        writeln!(out, "halted   lost logs keep these from voting: {}", forgetful.join(", "))?;
        writeln!(out, "         bring the others back, or else see `hollowmere consent`")?;
    }
    if !unsure.is_empty() {
        writeln!(out, "halted   these cannot tell their logs from backups: {}", unsure.join(", "))?;
        writeln!(
            out,
            "         bring every witness back with its log, or else see `hollowmere vouch`"
        )?;
    }
    if let Some(advice) = beyond_vouches(report) {
        writeln!(out, "         {advice}")?;
    }
    if !copied.is_empty() {
        writeln!(
            out,
            "copied   the log folders of these end too early, or were copied or changed by hand: {}",
            copied.join(", ")
        )?;
        writeln!(
            out,
            "         each needs `hollowmere vouch` if it lacks nothing, and else its newer disk,"
        )?;
        writeln!(out, "         or `hollowmere consent --newest-tick TICK`")?;
    }
    let is_waiting = matches!(status.phase, PhaseLabel::Forgot | PhaseLabel::Unsure);
    if status.lacks_newest_tick && is_waiting {
        writeln!(
            out,
            "consent  given, to no effect: it needs --newest-tick, and a log that reaches the newest tick"
        )?;
    } else if status.has_consent && status.phase == PhaseLabel::Forgot {
        writeln!(out, "consent  given; it needs everybody's answer")?;
    }

    crate::admin::links::render(&report.links, &mut out)?;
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
    write!(out, "rules    version {}", report.rules_version)?;
    if let Some(coming) = report.coming {
        write!(out, "; {coming} is adopted, from tick {}", coming.first_tick)?;
        let against = witnesses.iter().filter(|row| row.against).count();
        write!(out, " ({against} of {quorum} votes to call it off)")?;
    }
    let mut votes: Vec<_> = witnesses.iter().filter_map(|row| row.vote).collect();
    votes.sort_unstable();
    for same in votes.chunk_by(|a, b| a == b).filter(|same| Some(same[0]) != report.coming) {
        write!(
            out,
            "; {} of {quorum} votes for {} from tick {}",
            same.len(),
            same[0],
            same[0].first_tick
        )?;
    }

    writeln!(out)?;
    render_seats(report, &mut out)?;

    let signing = witnesses.iter().filter(|row| row.signing).count();
    writeln!(
        out,
        "signing  {signing} of {}, and a tick needs {quorum}; * leads\n",
        witnesses.len()
    )?;
    let width = witnesses.iter().map(|row| row.name.len()).max().unwrap_or(0);
    let cells = (0..).zip(witnesses).map(|(id, row)| {
        let mark = if status.leader == Some(id) { '*' } else { ' ' };
        format!("{mark}{:<width$} {:<10}", row.name.escape_debug().to_string(), state(row, status))
    });
    for line in cells.collect::<Vec<_>>().chunks(COLUMNS) {
        writeln!(out, "{}", line.join(" ").trim_end())?;
    }
    Ok(out)
}

/// What ends a halt that true vouches do not. They give no lost log a vote, and nobody may vouch for a backup.
fn beyond_vouches(report: &Report) -> Option<String> {
    let (status, witnesses, quorum) = (&report.status, &report.witnesses, report.quorum);
    let mut consent = "hollowmere consent --newest-tick TICK".to_owned();
    let absent = witnesses.iter().filter(|row| !row.connected);
    let absent = Vec::from_iter(absent.map(|row| row.name.escape_debug().to_string()));
    if !absent.is_empty() {
        consent += &format!(" --without {}", absent.join(","));
    }
    let seats = (0..).zip(witnesses);
    let logs = seats.filter(|(id, row)| row.connected && !status.forgetful.contains(id)).count();
    if witnesses.len() - absent.len() < quorum {
        None
    } else if logs < quorum {
        Some(format!(
            "too few logs are here for vouches to be enough: a lost one needs `{consent}`"
        ))
    } else {
        let is_anybody_unsure = !status.unsure.is_empty();
        is_anybody_unsure.then(|| format!("if too few can vouch, those who wait need `{consent}`"))
    }
}

fn render_seats(report: &Report, out: &mut String) -> std::fmt::Result {
    let Report { witnesses, quorum, epoch, .. } = report;
    let name = |seat: WitnessId| match witnesses.get(usize::from(seat)) {
        Some(row) => row.name.escape_debug().to_string(),
        None => format!("number {seat}"),
    };
    write!(out, "seats    epoch {epoch}")?;
    // A follower sees only the first signers of each tick.
    let has_links = report.status.witness.is_some();
    match report.spare_seats() {
        _ if !has_links => writeln!(out)?,
        ..0 => writeln!(out, "; too few sign")?,
        0 => writeln!(out, "; THE NEXT LOSS HALTS THE WORLD")?,
        spare => writeln!(out, "; the world can lose {spare} more")?,
    }
    for (seat, row) in (0..).zip(witnesses).filter(|(_, row)| has_links && row.silent_s >= DEAD_S) {
        let (hours, minutes) = (row.silent_s / 3600, row.silent_s / 60 % 60);
        writeln!(out, "dead     {} has not signed for {hours} h {minutes} min", name(seat))?;
    }
    if let Some(successor) = &report.successor {
        let (old, new) = (name(successor.seat), successor.name.escape_debug());
        writeln!(out, "accepted {new} has the seat of {old} from tick {}", successor.first_tick)?;
    }
    let mut nominees: Vec<_> = witnesses.iter().filter_map(|row| row.nominee.as_ref()).collect();
    nominees.sort_unstable();
    for same in nominees.chunk_by(|a, b| a == b) {
        let (count, nominee) = (same.len(), same[0]);
        let place = format!("{} {}", nominee.address, nominee.url);
        writeln!(
            out,
            "nominee  {count} of {quorum} votes give the seat of {} to the card {:.16} at {}",
            name(nominee.seat),
            nominee.card,
            place.trim_end().escape_debug()
        )?;
    }
    Ok(())
}

/// A follower has no links to witnesses, and sees only who is in the certificates.
fn state(row: &WitnessRow, status: &Status) -> String {
    let has_links = status.witness.is_some();
    match row.behind {
        _ if row.signing => "signs".into(),
        _ if !has_links => "-".into(),
        _ if !row.connected => "DOWN".into(),
        _ if row.lost_its_log => "LOST LOG".into(),
        _ if row.is_unsure => "UNSURE".into(),
        Some(ticks @ 1..) => format!("LAGS {ticks}"),
        Some(0) if stands_still(status) => "waits".into(),
        _ => "NOT SIGNING".into(),
    }
}

fn median(values: &mut [i64]) -> Option<i64> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
