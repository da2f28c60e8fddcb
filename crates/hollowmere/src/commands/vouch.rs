//! `hollowmere vouch`: tells the witness on this machine that its log is not from a backup.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use hollowmere_witness::Standing;

use crate::{
    admin::{Vouch, explain},
    files,
    node::{Identity, config},
};

#[derive(clap::Args)]
pub struct Args {
    /// Without this, it only says what is at stake.
    #[arg(long)]
    not_from_a_backup: bool,
    #[command(flatten)]
    config: config::Args,
}

const RISK: &str = "This witness cannot tell its log from a backup. Vouch only if you know that, since \
    this key was last sure, it has run only on this log, and that this log was never put back from a \
    backup or a snapshot. A false vouch counts as a cheat and can fork the world, and a fork does not \
    mend. Read docs/troubleshooting.md. If you do know, add --not-from-a-backup";

pub async fn run(Args { not_from_a_backup, config }: Args) -> anyhow::Result<()> {
    let config = config.load()?;
    let founding = files::read_founding(&config.founding)?;
    let Identity { key, .. } =
        Identity::load(&config, &founding)?.context("a vouch needs your `key`")?;
    let url = config::local_url(config.listen_admin);
    let status = super::status::fetch(&url).await?.status;
    let (phase, meaning) = explain(&status.phase);
    ensure!(
        status.standing != Some(Standing::Lost),
        "this witness's log is lost or old, so no vouch helps; `hollowmere status` names the next step"
    );
    let start = status.start.filter(|_| status.standing == Some(Standing::Unsure));
    let start =
        start.with_context(|| format!("this witness needs no vouch; it is {phase}: {meaning}"))?;
    ensure!(not_from_a_backup, RISK);

    let request = super::local_http()?.post(format!("{url}/vouch"));
    let answer = request.json(&Vouch::sign(&founding, &key, start)).send().await?;
    ensure!(answer.status().is_success(), "the witness refused: {}", answer.text().await?);
    for _ in 0..100 {
        if super::status::fetch(&url).await?.status.standing.is_some_and(Standing::is_counted) {
            println!("This witness is now vouched for, until its machine next reboots.");
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    bail!(
        "the witness did not take the vouch, as when its log proves old or its state or archive cannot be read"
    )
}
