//! `hollowmere retire`: erases a leaver's key, once the world no longer needs it.

use std::time::Duration;

use anyhow::{Context, ensure};
use hollowmere_witness::PhaseLabel;

use crate::{
    admin::explain,
    files,
    node::{self, config, key_file},
};

pub async fn run(args: config::Args) -> anyhow::Result<()> {
    let config = args.load()?;
    let founding = files::read_founding(&config.founding)?;
    let path = config.key.as_ref().context("retiring needs your `key`")?;
    let public = key_file::read(path)?.ed25519().public();
    let (url, shown) = (config::local_url(config.listen_admin), path.display());
    let mut said = String::new();
    loop {
        let why = match super::status::fetch(&url).await {
            Err(error) => error.to_string(),
            Ok(report) => {
                node::learn_chain(&config, &founding)?;
                // In a rotation one machine has two witnesses. No two cards ever have one name.
                let card = founding.committees.cards().find(|card| card.ed25519 == public);
                let is_ours = card.is_some_and(|card| report.own_name.as_ref() == Some(&card.name));
                ensure!(
                    report.world == founding.id() && is_ours,
                    "the witness at {url} has had no seat with {shown}; run this in the leaver's folder"
                );
                let has_successor = founding.committees.newest().witness_with(&public).is_none();
                if report.status.phase == PhaseLabel::Retired && has_successor {
                    break;
                }
                format!("this witness is {}", explain(&report.status.phase).0)
            }
        };
        if why != said {
            eprintln!("Waiting: {why}.");
            said = why;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    key_file::erase(path)?;
    println!("The seat has changed hands, and {shown} is erased. Erase every backup of it too.");
    Ok(())
}
