//! `hollowmere consent`: lets the witness on this machine help to end a halt although its log is lost.

use anyhow::{Context, ensure};
use hollowmere_protocol::Tick;
use hollowmere_witness::PhaseLabel;

use crate::{
    admin::{Consent, explain},
    files,
    node::{Identity, config},
};

#[derive(clap::Args)]
pub struct Args {
    /// Without this, it only says what is at stake.
    #[arg(long)]
    risk_a_fork: bool,
    /// Do not wait for the answer of this witness, which is gone for good. That risks more.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    without: Vec<String>,
    /// The newest tick that anybody was ever shown. The witness votes only if a log reaches it, and
    /// then one log is enough. A number that is too low gives up the later ticks. Without it, more than
    /// a third must be sure of their logs, or this witness's mark must be left.
    #[arg(long, value_name = "TICK")]
    newest_tick: Option<u64>,
    #[command(flatten)]
    config: config::Args,
}

const RISK: &str = "This witness has lost its log, or runs on a backup, so it may contradict votes that it has sent. \
    If the witnesses that cheat and those that lost their logs are more than a third together, \
    that can fork the world, and a fork does not mend. Read \"A lost disk in a halt\" in \
    docs/operating.md. To go on all the same, add --risk-a-fork";

pub async fn run(Args { risk_a_fork, without, newest_tick, config }: Args) -> anyhow::Result<()> {
    let config = config.load()?;
    let founding = files::read_founding(&config.founding)?;
    let Identity { key, .. } =
        Identity::load(&config, &founding)?.context("a consent needs your `key`")?;
    let url = config::local_url(config.listen_admin);
    let report = super::status::fetch(&url).await?;
    let (phase, meaning) = explain(&report.status.phase);
    // An operator who has restored a backup cannot vouch.
    let is_unsure =
        report.status.phase == PhaseLabel::Unsure && (!without.is_empty() || newest_tick.is_some());
    let start =
        report.status.start.filter(|_| report.status.phase == PhaseLabel::Forgot || is_unsure);
    let start = start
        .with_context(|| format!("this witness needs no consent; it is {phase}: {meaning}"))?;
    let seat_of = |name: &String| {
        let (seat, row) = (0..)
            .zip(&report.witnesses)
            .find(|(_, row)| row.name == *name)
            .with_context(|| format!("no witness is called {name:?}"))?;
        ensure!(!row.connected, "{name:?} is connected, so its answer can be waited for");
        Ok(seat)
    };
    let without = without.iter().map(seat_of).collect::<anyhow::Result<Vec<_>>>()?;
    ensure!(risk_a_fork, RISK);

    let request = super::local_http()?.post(format!("{url}/consent"));
    let consent =
        Consent::sign_on_terms(&founding, &key, start, without.clone(), newest_tick.map(Tick));
    let answer = request.json(&consent).send().await?;
    ensure!(answer.status().is_success(), "the witness refused: {}", answer.text().await?);
    let condition = match without.is_empty() {
        true => "every other witness has answered it",
        false if is_unsure => "all the rest have answered it",
        false => "all the rest have answered it, if more than a third are sure of their logs",
    };
    println!("The consent holds until this witness next starts. It votes once {condition}.");
    match newest_tick {
        Some(tick) => println!("It does not vote unless one of their logs reaches tick {tick}."),
        None => println!(
            "It does not vote unless more than a third are sure of their logs, or its mark is left. \
             Otherwise consent again, with --newest-tick."
        ),
    }
    let rows = (0..).zip(&report.witnesses);
    let missing = rows.filter(|(seat, row)| !row.connected && !without.contains(seat));
    let missing: Vec<_> = missing.map(|(_, row)| row.name.escape_debug().to_string()).collect();
    if !missing.is_empty() {
        println!("It does not hear {}.", missing.join(", "));
    }
    Ok(())
}
