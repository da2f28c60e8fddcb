//! `hollowmere cold`: a key that votes for a seat and stays offline. See [`hollowmere_state::cold_keys`].

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use hollowmere_protocol::encode;
use hollowmere_state::{cold_keys, last_sequence, succession::nominator_id};

use super::voter::{self, Voter};
use crate::{
    ballot_file::BallotFile,
    files,
    node::{cold_key::ColdKey, config, key_file},
    remote::Remotes,
    seating,
};

/// A vote is sent again after so many ticks without its receipt, so many times.
const AGAIN_TICKS: usize = 5;
const TRIES: usize = 6;

#[derive(clap::Subcommand)]
pub enum Step {
    /// Offline: make a cold key, and print its public half.
    New(Secret),
    /// Offline: print a cold key's public half.
    Show(Secret),
    /// Offline: show what a ballot does, and sign it.
    Sign {
        ballot: PathBuf,
        #[command(flatten)]
        secret: Secret,
    },
    /// Online: cast a signed ballot. This needs no key.
    Submit {
        ballot: PathBuf,
        #[command(flatten)]
        config: Box<config::Args>,
    },
    /// Online: write the ballot by which your cold key gives way to another.
    Replace {
        /// As `hollowmere cold new` printed it.
        new_key: ColdKey,
        #[command(flatten)]
        voter: Box<voter::Args>,
    },
}

#[derive(clap::Args)]
pub struct Secret {
    /// The cold key's secret half.
    #[arg(long = "secret", default_value = "cold.key", value_name = "FILE")]
    path: PathBuf,
}

pub async fn run(step: Step) -> anyhow::Result<()> {
    match step {
        Step::New(Secret { path }) => {
            println!("{}", ColdKey(Some(key_file::create_cold(&path)?.public())));
            eprintln!(
                "That is public. {} is secret: back it up, and keep it offline.",
                path.display()
            );
        }
        Step::Show(Secret { path }) => {
            println!("{}", ColdKey(Some(key_file::read_cold(&path)?.public())));
        }
        Step::Sign { ballot, secret } => sign(&ballot, &secret.path)?,
        Step::Submit { ballot, config } => submit(&ballot, &config.load()?).await?,
        Step::Replace { new_key, voter } => {
            let key = new_key.0.context("a seat cannot give up its cold key")?;
            let founding = Arc::new(files::read_founding(&voter.config.clone().load()?.founding)?);
            let mut voter = Voter::connect(&voter, &founding, nominator_id).await?;
            ensure!(
                voter.custody.cold_key().is_some(),
                "this seat has no cold key; set `cold_key`"
            );
            voter.cast(vec![cold_keys::verb(Some(key))]).await?;
        }
    }
    Ok(())
}

fn sign(path: &Path, secret: &Path) -> anyhow::Result<()> {
    let mut ballot: BallotFile = files::read_json(path, "a ballot")?;
    let (founding, key) = (ballot.check()?, key_file::read_cold(secret)?);
    ensure!(ballot.cold_key == key.public(), "this ballot is for another cold key");
    println!("{}", ballot.describe(&founding)?);
    ballot.sign(&founding, &key);
    files::write_json(path, &ballot)?;
    println!(
        "Signed. If the above is not what you meant, delete {0}. Otherwise take it back, and run \
         `hollowmere cold submit {0}`.",
        path.display()
    );
    Ok(())
}

async fn submit(path: &Path, config: &config::Config) -> anyhow::Result<()> {
    let ballot: BallotFile = files::read_json(path, "a ballot")?;
    let founding = Arc::new(ballot.check()?);
    ballot.action(&founding, 0, ballot.first_tick)?;
    let urls = voter::find_world(config, &founding).await?;
    let (remotes, mut player) =
        (Remotes::new(&*urls)?, voter::watch(&founding, &urls, ballot.voter, None));
    let (mut seen, _) = voter::next_record(&mut player).await?;
    for (place, sequence) in (0..ballot.votes.len()).zip(ballot.first_sequence..) {
        let mut sent = Vec::new();
        for waited in 0.. {
            if seen.receipts.iter().any(|receipt| sent.contains(&receipt.action)) {
                break;
            }
            let last = seen.record.as_ref().and_then(|it| last_sequence(&it.1));
            match last >= Some(sequence) {
                // An earlier run of this command may have ended halfway.
                true if place + 1 < ballot.votes.len() => break,
                true => bail!(
                    "this ballot's number is used: the ballot has been cast already, or another of \
                     your seat's took its place. Unless `hollowmere status` shows the votes as you \
                     meant them, make a new one"
                ),
                false => {}
            }
            ensure!(
                waited < TRIES * AGAIN_TICKS,
                "the ballot was not counted. If the seats or your cold key have changed, make a new one"
            );
            if waited % AGAIN_TICKS == 0 {
                let action = ballot.action(&founding, place, seen.tick())?;
                sent.push(action.id());
                remotes.post_to_all(
                    "actions",
                    Bytes::from(encode(&vec![action])),
                    Duration::from_secs(5),
                );
            }
            (seen, _) = voter::next_record(&mut player).await?;
        }
    }
    println!("Counted in tick {}. `hollowmere status` shows the votes.", seen.tick());
    if let Some(accepted) = seating::accepted(founding.committees.at(seen.tick())) {
        println!("{accepted}, which no ballot calls off");
    }
    Ok(())
}
