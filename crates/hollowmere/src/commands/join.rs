use crate::playing::{self, CitizenFile, words};
use anyhow::ensure;
use hollowmere_client::Newcomer;
use hollowmere_gateway::json;
use hollowmere_protocol::FoundingRecord;
use rand::seq::SliceRandom;
use serde_json::json;
use std::{fs, io};

#[derive(clap::Args)]
pub struct Args {
    /// What others will call you.
    name: String,
    #[command(flatten)]
    playing: playing::Args,
}

pub async fn run(Args { name, playing }: Args) -> anyhow::Result<()> {
    let path = &playing.citizen_file;
    ensure!(!path.exists(), "{} exists; for another citizen, pass --as FILE", path.display());
    let visit = playing.visit().await?;
    let founding = FoundingRecord::clone(&visit.founding);
    let mut citizen = CitizenFile::new(0, visit.gateways().await, founding);
    // The witnesses that were named come first. The others are for when those send us elsewhere.
    let mut urls = citizen.gateways.clone();
    urls.shuffle(&mut rand::rng());
    urls.sort_by_key(|url| !visit.remotes.urls().contains(url));

    let (key, mut is_saved) = (citizen.key(), false);
    let save = |id| {
        if std::mem::take(&mut is_saved) {
            fs::remove_file(path)?;
        }
        citizen.citizen = id;
        citizen.create(path).map_err(|error| io::Error::other(format!("{error:#}")))?;
        is_saved = true;
        Ok(())
    };
    let joined =
        hollowmere_client::join(visit.founding.clone(), urls.into(), &key, &name, save).await;
    if joined.is_err() && is_saved {
        fs::remove_file(path)?;
    }
    let Newcomer { join, fate, .. } = joined?;
    let (id, fate) = (join.citizen, json::Fate::new(visit.describer(), &join, Some(&fate), vec![]));
    let joined = json!({ "citizen": id, "tick": fate.tick, "outcome": fate.outcome, "file": path });
    playing.print(&joined, || {
        let (fate, path) = (words::fate(&fate), path.display());
        format!("{fate}\nYou are citizen {id}. Keep {path} safe: it holds your only key.")
    });
    Ok(())
}
