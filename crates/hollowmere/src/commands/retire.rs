//! `hollowmere retire`: erases a leaver's key, once the world no longer needs it.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use hollowmere_history::newest_of;
use hollowmere_protocol::{Founding, Tick, keys::PublicKey};
use hollowmere_witness::PhaseLabel;
use tokio::time::{sleep, timeout};

use crate::{
    admin::explain,
    chain, files,
    node::{
        self, addresses,
        config::{self, Config},
        key_file,
    },
    remote::Remotes,
};

const PATIENCE: Duration = Duration::from_secs(5);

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
                if report.status.phase != PhaseLabel::Retired {
                    format!("this witness is {}", explain(&report.status.phase).0)
                } else if has_left(&config, &founding, &public).await? {
                    break;
                } else {
                    "no public URL shows a tick after this key's last; name one under `follow`"
                        .into()
                }
            }
        };
        if why != said {
            eprintln!("Waiting: {why}.");
            said = why;
        }
        sleep(Duration::from_secs(1)).await;
    }
    if key_file::is_handed_in(path) {
        println!(
            "The seat has changed hands. Erase the key where it is kept, and every backup of it."
        );
        return Ok(());
    }
    key_file::erase(path)?;
    println!("The seat has changed hands, and {shown} is erased. Erase every backup of it too.");
    Ok(())
}

/// The admin port proves nothing, so a certificate must show that a committee without this key has begun.
async fn has_left(config: &Config, founding: &Founding, key: &PublicKey) -> anyhow::Result<bool> {
    let (seats, _) = addresses::read(&config.addresses, founding)?;
    let urls = addresses::sound_urls(&seats).into_iter();
    let remotes = Remotes::new(urls.chain(config.follow.clone()))?;
    chain::fetch(&remotes, founding).await?;
    let own = founding.committees.iter().filter(|it| it.witness_with(key).is_some());
    let last = own.map(|committee| committee.last_tick()).max().unwrap_or(Tick::MAX);
    let peers = remotes.peers();
    let ask = |&peer| timeout(PATIENCE, newest_of(founding, &peers, peer, last));
    let answers = join_all(peers.ids().iter().map(ask)).await;
    Ok(answers.into_iter().flatten().flatten().any(|newest| newest > last))
}
