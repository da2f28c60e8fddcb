//! `hollowmere cold`: a key that votes for a seat and stays offline. See [`hollowmere_governance::cold_keys`].

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use hollowmere_governance::{
    cold_keys::{self, COLD_KEYS_ID, ColdKeys},
    last_sequence,
    succession::{self, nominator_id},
};
use hollowmere_protocol::{Action, Fate, Tick};

use super::{
    amend,
    ports::Ports,
    voter::{self, Voter},
    withdraw,
};
use crate::{
    ballot_file::BallotFile,
    files,
    node::{cold_key::ColdKey, config, key_file},
    seating,
};

/// No further copy of a vote is sent once so many ticks have passed without it.
const TRYING_TICKS: u64 = Action::LIFE_TICKS * 3 / 4;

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
            let voter = Voter::connect(&voter, &founding, nominator_id).await?;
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
    let ports = Ports::find(config, &founding).await?;
    let (mut tick, record) = ports.present_record(ballot.voter).await?;
    let committee = founding.committees.at(tick.next());
    let mut withdrawn = succession::standing(Some(&record), committee, tick.next());
    withdrawn.retain(|it| {
        ballot.votes.iter().any(|vote| withdraw::takes_back(&vote.verb, it, committee))
    });
    for place in 0..ballot.votes.len() {
        tick = cast(&ballot, place, &ports, tick).await?;
    }
    let verbs = Vec::from_iter(ballot.votes.iter().map(|vote| vote.verb.clone()));
    voter::check_whole(&verbs, &ports, ballot.voter, tick).await?;
    withdraw::refuse_if_accepted(&withdrawn, &ports, tick, committee).await?;
    match ballot.amendment(&founding) {
        Some(choice) => amend::say_counted(choice, tick, &founding)?,
        None => println!("Counted in tick {tick}. `hollowmere status` shows the votes."),
    }
    if let Some(accepted) = seating::accepted(founding.committees.at(tick)) {
        println!("{accepted}, which no ballot calls off");
    }
    Ok(())
}

/// Returns a tick by which the vote at `place` has counted. It gives up only while no copy that it sent is alive.
async fn cast(
    ballot: &BallotFile,
    place: usize,
    ports: &Ports,
    start: Tick,
) -> anyhow::Result<Tick> {
    let (seat, mut least) = (ballot.seat(&ports.founding)?, start);
    loop {
        let (now, record) = ports.record_from(ballot.voter, least).await?;
        let is_reflected = || voter::is_reflected(&ballot.votes[place].verb, &record);
        match last_sequence(&record) >= Some(ballot.first_sequence + place as u64) {
            // An earlier run of this command may have ended halfway.
            true if place + 1 < ballot.votes.len() && is_reflected() => return Ok(now),
            true => bail!(
                "this ballot's number is used: the ballot has been cast already, or another of \
                 your seat's took its place. Unless `hollowmere status` shows the votes as you \
                 meant them, make a new one"
            ),
            false => {}
        }
        let keys = ColdKeys::from_record(Some(&ports.record_from(COLD_KEYS_ID, now).await?.1));
        ensure!(
            keys.and_then(|keys| keys.custody(seat).cold_key()) == Some(ballot.cold_key),
            "the ballot was not counted, since the seats or your cold key have changed; make a new one"
        );
        ensure!(
            least < start + TRYING_TICKS,
            "the ballot was not counted. Submit it again, or make a new one if the seats have changed"
        );
        if let Some(choice) = ballot.amendment(&ports.founding) {
            amend::check_in_time(choice, ports, now).await?;
        }
        match ports.settle(&ballot.action(&ports.founding, place, now)?, now).await? {
            Fate::Applied { tick, .. } => return Ok(tick),
            rejected => least = rejected.tick(),
        }
    }
}
