//! `hollowmere nominate`: votes to give a seat to a new card. See [`hollowmere_state::succession`].

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, ensure};
use hollowmere_protocol::{Card, Founding, Hash, SeatChange, Tick, WitnessId};
use hollowmere_state::{
    Ballot,
    succession::{self, Nomination},
};

use super::voter::Voter;
use crate::{ceremony, files, node::config, remote::Remotes};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true).args(["seat", "withdraw", "hash_of"]))]
pub struct Args {
    #[command(flatten)]
    choice: Option<Choice>,
    /// Take your nomination back. That calls a hand-over off until the newcomer has accepted.
    #[arg(long)]
    withdraw: bool,
    /// Only print this card's hash. A newcomer runs this on its own card, and tells the others.
    #[arg(long, value_name = "FILE")]
    hash_of: Option<PathBuf>,
    #[command(flatten)]
    config: config::Args,
}

/// Only nominations that agree in all of these add up.
#[derive(clap::Args)]
struct Choice {
    /// The name of the witness who holds the seat now.
    #[arg(long, value_name = "NAME", required = false, requires_all = ["card", "address"])]
    seat: String,
    /// The newcomer's card, which its `hollowmere init` made.
    #[arg(long, value_name = "FILE", required = false, requires = "seat")]
    card: PathBuf,
    /// The card's hash, as the newcomer told it to you. Any other card is refused.
    #[arg(long, value_parser = parse_hash, requires = "seat")]
    hash: Option<Hash>,
    /// Where witnesses reach the newcomer.
    #[arg(long, value_name = "HOST:PORT", required = false, requires = "seat")]
    address: String,
    /// Where players reach the newcomer.
    #[arg(long, requires = "seat")]
    url: Option<String>,
}

/// A part of a hash would not do: a cheat could try cards until one matches it.
fn parse_hash(text: &str) -> Result<Hash, &'static str> {
    let advice = "write all 64 digits. The newcomer gets them from `init`, or from `hollowmere \
                  nominate --hash-of` with its own card";
    text.trim().parse().map_err(|_| advice)
}

pub async fn run(Args { choice, config, hash_of, .. }: Args) -> anyhow::Result<()> {
    if let Some(card) = hash_of {
        println!("{}", files::read_json::<Card>(&card, "a card")?.hash());
        return Ok(());
    }
    let url = choice.as_ref().and_then(|it| reqwest::Url::parse(it.url.as_ref()?).ok());
    ensure!(
        url.is_none_or(|url| url.username().is_empty() && url.password().is_none()),
        "--url has a user name or a password, and a nomination is public for ever"
    );
    let config = config.load()?;
    let founding = Arc::new(files::read_founding(&config.founding)?);
    let voter = Voter::connect(&config, &founding, succession::nominator_id).await?;
    let last = Ballot::<Nomination>::from_record(Some(&voter.record)).map(|ballot| ballot.sequence);
    let Some(choice) = choice else {
        let tick = voter.cast(last, Nomination::NONE.verb()).await?;
        println!("Counted in tick {tick}: you nominate nobody.");
        return Ok(());
    };
    let card: Card = files::read_json(&choice.card, "a card")?;
    let nomination = choice.nomination(&card, &founding)?;
    // Before the vote, since a cheat would accept the seat at once.
    ensure!(
        choice.hash.is_none_or(|hash| hash == nomination.card),
        "{} is not the card with that hash; somebody may have replaced it",
        choice.card.display()
    );
    let tick = voter.cast(last, nomination.verb()).await?;
    println!(
        "Counted in tick {tick}: the seat of {} goes to {}, whose card has the hash {}. It takes \
         {} such votes, and then the newcomer accepts; `hollowmere status` shows them.",
        choice.seat,
        card.name,
        nomination.card,
        founding.quorum()
    );
    Ok(())
}

impl Choice {
    /// Refuses what the world would never accept.
    fn nomination(&self, card: &Card, founding: &Founding) -> anyhow::Result<Nomination> {
        ceremony::check_name(&card.name)?;
        self.address.parse::<hollowmere_network::Address>()?;
        let url = Remotes::new(&self.url)?.urls().concat();
        let committee = founding.committees.newest();
        let seat = committee.cards().iter().position(|holder| holder.name == self.seat);
        let seat = seat.with_context(|| format!("no seat is held by {:?}", self.seat))?;
        let change = SeatChange {
            epoch: committee.epoch().next(),
            first_tick: Tick::MAX,
            seat: seat as WitnessId,
            card: card.clone(),
            tick_work: founding.tick_work,
            address: self.address.clone(),
            url,
        };
        founding.committees.check_change(Tick::MAX, &change)?;
        let SeatChange { epoch, seat, address, url, .. } = change;
        ensure!(
            address.len() + url.len() <= 200,
            "the address and the URL may have 200 bytes together"
        );
        Ok(Nomination { epoch, seat, card: card.hash(), address, url })
    }
}
