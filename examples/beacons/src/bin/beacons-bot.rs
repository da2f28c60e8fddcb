//! A verifying client that joins a dev world, forages, and bids until it holds a beacon.

use std::{fs, path::Path};

use anyhow::{Context, bail};
use beacons::{Outcome, Verb, encode};
use hollowmere::dev::{ADDRESS_FILE, controls::View};
use hollowmere_client::{Fate, Player, join};
use hollowmere_protocol::{Founding, keys::SecretKey};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let folder = Path::new("dev-world");
    let address = fs::read_to_string(folder.join(ADDRESS_FILE))
        .context("run `hollowmere dev --watch examples/beacons`")?;
    let view: View = reqwest::get(format!("{address}dev")).await?.json().await?;
    let urls = view.witnesses.into_iter().map(|witness| witness.url).collect();
    // The founding record is all that the client trusts.
    let founding = Founding::from_json(&fs::read(folder.join("founding.json"))?)?;
    let key = SecretKey::from_seed(&rand::random());
    let mut player = join(founding.into(), urls, &key, "Bot", |_| Ok(())).await?.player;

    let mut savings = 0;
    loop {
        if let Outcome::Found { sparks } = perform(&mut player, Verb::Forage).await? {
            savings += sparks;
        }
        if let Outcome::Won { .. } = perform(&mut player, Verb::Bid { sparks: savings }).await? {
            return Ok(());
        }
    }
}

async fn perform(player: &mut Player, verb: Verb) -> anyhow::Result<Outcome> {
    let (_, fate) = player.perform(encode(&verb)).await?;
    let Fate::Applied { tick, outcome } = fate else { bail!("{verb:?} was rejected: {fate:?}") };
    let outcome = borsh::from_slice(&outcome)?;
    println!("tick {tick}: {verb:?}: {outcome:?}");
    Ok(outcome)
}
