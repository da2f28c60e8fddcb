//! `hollowmere nominate`: votes to replace, add or remove seats, or to add slots. See [`hollowmere_governance::motion`].

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use hollowmere_governance::{
    cold_keys::Custody,
    counting::{COUNTING_ID, Counting},
    election,
    motion::{Candidate, MOTIONS_MAX, Motion, Subject},
    removal, succession,
};
use hollowmere_protocol::{Arrival, Card, ChangeKind, Committee, Domain, Hash, Resize, WitnessId};

use super::{
    voter::{self, Voter},
    withdraw,
};
use crate::{
    ceremony, files,
    node::{addresses, config},
    remote::Remotes,
    seating,
};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true).args(["seat", "add", "remove", "citizen_slots", "withdraw", "hash_of"]))]
#[command(group = clap::ArgGroup::new("cards").args(["seat", "add"]))]
pub struct Args {
    #[command(flatten)]
    replacement: Option<Replacement>,
    /// Add a seat for each of these cards, all at once. Beside each NAME.card.json must be the
    /// newcomer's NAME.address, with its line of the address list.
    #[arg(long, value_name = "CARD", num_args = 1..)]
    add: Vec<PathBuf>,
    /// The hash of the card, or of the group of cards. Any other is refused.
    #[arg(long, value_parser = parse_hash, requires = "cards")]
    hash: Option<Hash>,
    /// Remove the seats of these witnesses, all at once.
    #[arg(long, value_name = "NAME", num_args = 1..)]
    remove: Vec<String>,
    /// Add slots for citizens, so that the world has this many in all.
    #[arg(long, value_name = "COUNT")]
    citizen_slots: Option<u32>,
    /// Take back all your nominations, or only some: those that replace or remove the witness of this
    /// name, or the one of `add`, `remove` or `citizen-slots`. That calls a change off until it is accepted.
    #[arg(long, value_name = "NAME")]
    withdraw: Option<Option<String>>,
    /// Only print the hash of this card, or of this group of cards.
    #[arg(long, value_name = "CARD", num_args = 1..)]
    hash_of: Vec<PathBuf>,
    #[command(flatten)]
    voter: voter::Args,
}

/// Only nominations that agree in all of these add up.
#[derive(clap::Args)]
struct Replacement {
    /// Give another card the seat that this witness holds.
    #[arg(long, value_name = "NAME", required = false, requires_all = ["card", "address"])]
    seat: String,
    /// The newcomer's card, which its `hollowmere init` made.
    #[arg(long, value_name = "FILE", required = false, requires = "seat")]
    card: PathBuf,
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

pub async fn run(args: Args) -> anyhow::Result<()> {
    if !args.hash_of.is_empty() {
        let cards = args.hash_of.iter().map(|path| files::read_json(path, "a card"));
        let cards: Vec<Card> = cards.collect::<Result<_, _>>()?;
        for card in cards.iter().filter(|_| cards.len() > 1) {
            eprintln!("{}  {}", card.hash(), card.name.escape_debug());
        }
        println!("{}", hash_of(&cards));
        return Ok(());
    }
    let arrivals = args.arrivals()?;
    let config = args.voter.config.clone().load()?;
    let founding = Arc::new(files::read_founding(&config.founding)?);
    let voter = Voter::connect(&args.voter, &founding, succession::nominator_id).await?;
    let next_tick = voter.now.next();
    let committee = founding.committees.at(next_tick);
    let epoch = committee.epoch();
    if let Some(what) = &args.withdraw {
        return withdraw::run(what.as_deref(), voter, committee).await;
    }

    let hash = hash_of(arrivals.iter().map(|arrival| &arrival.card));
    for Arrival { card, .. } in &arrivals {
        let accepted = committee.next().into_iter().flat_map(|next| next.newcomers());
        for other in accepted.map(|it| &it.card).filter(|&other| other != card) {
            ensure!(
                other.name != card.name,
                "another card named {:?} has just been given a seat, so this one needs a new name",
                card.name
            );
            ensure!(
                other.bls != card.bls && other.ed25519 != card.ed25519,
                "another card with a key of {:?} has just been given a seat, so this one needs a new key",
                card.name
            );
        }
    }
    let new_name = arrivals.first().map(|it| it.card.name.clone());
    let change = args.change(arrivals, committee)?;
    founding.check_change(next_tick, &change)?;
    super::share_history::check_change(&change, committee, &voter, &config).await?;
    // Before the vote, since a cheat would accept the seat at once.
    ensure!(
        args.hash.is_none_or(|told| told == hash),
        "what you name is not the card, or the group of cards, with that hash; somebody may have replaced a file"
    );
    let motion = motion_for(change);
    check_stayers(&motion, committee, &voter, &config).await?;
    let standing = succession::standing(Some(&voter.record), committee, next_tick);
    match standing.iter().find(|it| it.subject() == motion.subject()) {
        Some(earlier) if *earlier == motion => {}
        Some(earlier) => {
            eprintln!("This replaces your vote to {}.", seating::motion(earlier, committee));
            let accepted = voter.ports.change_after(voter.now).await?;
            if let Some(change) = accepted.filter(|it| motion_for(it.kind.clone()) == *earlier) {
                eprintln!(
                    "That is accepted, and holds from tick {} all the same.",
                    change.first_tick
                );
            }
        }
        None => ensure!(
            standing.len() < MOTIONS_MAX,
            "withdraw one of your {MOTIONS_MAX} nominations first"
        ),
    }
    if motion.subject() == Subject::Seat(voter.seat) && !voter.custody.may_rotate(next_tick) {
        eprintln!(
            "This needs a quorum. A seat changes its card alone only by a cold key, once in 30 days."
        );
    }
    if let Some(name) = new_name.filter(|_| motion.subject() == Subject::Seat(voter.seat))
        && let start = election::own_names(&committee.cards()[usize::from(voter.seat)])
        && voter.custody.may_rotate(next_tick)
        && !name.starts_with(&start)
    {
        eprintln!(
            "While any other seat nominates a candidate, this needs a quorum. A name that begins \
             with {start:?} needs none."
        );
    }
    let verbs = motion.votes().iter().map(|vote| vote.verb(epoch)).collect();
    let Some(tick) = voter.cast(verbs).await? else { return Ok(()) };
    println!(
        "Counted in tick {tick}: you vote to {}. It takes {} such votes, and yours stands for 30 \
         days; `hollowmere status` shows them.",
        seating::motion(&motion, committee),
        committee.quorum()
    );
    if let Custody::Announced { key: Some(_), due, .. } = voter.custody {
        println!(
            "But your cold key takes over in tick {due}, which ends this vote. Cast it again then."
        );
    }
    Ok(())
}

/// The first counting takes old votes for proof that those who stay are alive. So in a world that still has
/// it, each voter looks for itself.
async fn check_stayers(
    motion: &Motion,
    committee: &Committee,
    voter: &Voter,
    config: &config::Config,
) -> anyhow::Result<()> {
    let Motion::Remove { seats } = motion else { return Ok(()) };
    if Counting::from_record(Some(&voter.look_up(COUNTING_ID).await?)).is_corrected() {
        return Ok(());
    }
    let report = super::status::fetch(&config::local_url(config.listen_admin)).await;
    let rows = report
        .context("until every seat has upgraded, a removal needs your running witness, which tells who is alive")?
        .witnesses;
    let is_alive = |card: &Card| rows.iter().any(|row| row.name == card.name && row.connected);
    let absent = removal::absent(seats, committee, is_alive);
    ensure!(
        absent == 0,
        "this removal would halt the world: {absent} more of those who stay must be running. \
         Remove or replace the dead seats first"
    );
    Ok(())
}

impl Args {
    /// By name, the shortest first, so that the order of the files does not matter.
    fn arrivals(&self) -> anyhow::Result<Vec<Arrival>> {
        if let Some(Replacement { card, address, url, .. }) = &self.replacement {
            return Ok(vec![arrival(card, address, url)?]);
        }
        let mut arrivals =
            self.add.iter().map(|card| listed_arrival(card)).collect::<Result<Vec<_>, _>>()?;
        arrivals.sort_by_cached_key(|it| (it.card.name.len(), it.card.name.clone()));
        Ok(arrivals)
    }

    fn change(
        &self,
        mut arrivals: Vec<Arrival>,
        committee: &Committee,
    ) -> anyhow::Result<ChangeKind> {
        if let Some(replacement) = &self.replacement {
            return Ok(ChangeKind::Replace(
                seat_of(&replacement.seat, committee)?,
                arrivals.remove(0),
            ));
        }
        let resize = if let Some(wanted) = self.citizen_slots {
            let slots = committee.slots();
            let (count, founded) = (slots.count(), slots.count() - slots.added());
            let most = founded + slots.added_max();
            ensure!(
                count < wanted && wanted <= most,
                "the world has {count} slots, and can grow to {most}"
            );
            Resize::Slots(wanted - founded)
        } else if arrivals.is_empty() {
            let seats = self.remove.iter().map(|name| seat_of(name, committee));
            let mut seats = seats.collect::<Result<Vec<_>, _>>()?;
            seats.sort_unstable();
            seats.dedup();
            Resize::Remove(seats)
        } else {
            Resize::Add(arrivals)
        };
        Ok(ChangeKind::Resize(resize))
    }
}

/// Refuses what the world would never accept.
fn arrival(card: &Path, address: &str, url: &Option<String>) -> anyhow::Result<Arrival> {
    let parsed = url.as_ref().and_then(|url| reqwest::Url::parse(url).ok());
    ensure!(
        parsed.is_none_or(|url| url.username().is_empty() && url.password().is_none()),
        "the URL has a user name or a password, and a nomination is public for ever"
    );
    let card: Card = files::read_json(card, "a card")?;
    ceremony::check_name(&card.name)?;
    card.check()?;
    address.parse::<hollowmere_network::Address>()?;
    let url = Remotes::new(url)?.urls().concat();
    ensure!(
        address.len() + url.len() <= 200,
        "the address and the URL may have 200 bytes together"
    );
    Ok(Arrival { card, address: address.into(), url })
}

fn listed_arrival(card: &Path) -> anyhow::Result<Arrival> {
    let Card { name, .. } = files::read_json(card, "a card")?;
    ceremony::check_name(&name)?;
    let path = card.with_file_name(format!("{name}.address"));
    let advice = || format!("{} must have the line `{name} HOST:PORT [URL]`", path.display());
    let listed =
        addresses::parse(&files::read_text(&path).with_context(advice)?).with_context(advice)?;
    let line = listed.get(&name).with_context(advice)?;
    arrival(card, &line.host_and_port, &line.public_url)
}

/// A card's own hash, or one for several cards in any order.
fn hash_of<'a>(cards: impl IntoIterator<Item = &'a Card>) -> Hash {
    let mut hashes = Vec::from_iter(cards.into_iter().map(Card::hash));
    hashes.sort_unstable();
    match hashes[..] {
        [only] => only,
        _ => Domain::named("hollowmere/cards").hash_encoded(&hashes),
    }
}

fn seat_of(name: &str, committee: &Committee) -> anyhow::Result<WitnessId> {
    let mut seats = committee.witness_ids().zip(committee.cards());
    let seat = seats.find(|(_, holder)| holder.name == name).map(|(seat, _)| seat);
    seat.with_context(|| format!("no seat is held by {name:?}"))
}

pub(super) fn motion_for(change: ChangeKind) -> Motion {
    let candidate = |Arrival { card, address, url }| Candidate { card: card.hash(), address, url };
    match change {
        ChangeKind::Replace(seat, arrival) => {
            Motion::Replace { seat, candidate: candidate(arrival) }
        }
        ChangeKind::Resize(Resize::Add(arrivals)) => Motion::Add {
            count: arrivals.len() as u8,
            candidates: arrivals.into_iter().map(candidate).collect(),
        },
        ChangeKind::Resize(Resize::Remove(seats)) => {
            Motion::Remove { seats: seats.into_iter().map(|seat| seat as u8).collect() }
        }
        ChangeKind::Resize(Resize::Slots(total)) => Motion::AddSlots { total },
    }
}
