use crate::playing::{self, words};
use anyhow::{Context, ensure};
use hollowmere_client::{Event, Follow, Health, Player};
use hollowmere_gateway::json::{self, FateKind};
use hollowmere_protocol::{
    Action,
    account::{Account, AccountVerb},
    keys::PublicKey,
};
use hollowmere_rules::{Area, Good, Lot, Recipe, Side, Slot, Terms, Tile, Verb};
use hollowmere_state::Describer;
use serde::de::DeserializeOwned;
use serde_json::json;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    deed: Deed,
    /// Send nothing, and print the signed action as POST /v1/actions takes it.
    #[arg(long, global = true)]
    sign_only: bool,
    #[command(flatten)]
    playing: playing::Args,
}

#[derive(clap::Subcommand)]
enum Deed {
    /// Walk towards a tile.
    Move { x: u16, y: u16 },
    /// Go to an area at once, by waystone.
    Travel { x: u8, y: u8 },
    /// Speak to all who are near.
    Say { text: String },
    /// Take from a resource within reach; `look around` lists their ids.
    Gather { resource: u32 },
    /// Strike a creature within reach.
    Attack { creature: u32 },
    /// Make something, such as a plank; docs/rules.md lists the recipes.
    Craft {
        #[arg(value_parser = named::<Recipe>)]
        recipe: Recipe,
        /// How many at most; it stops when the materials run out.
        #[arg(default_value_t = 1)]
        times: u16,
    },
    /// Put on a tool, a weapon or armour from the bag, and throw away what it replaces.
    Equip {
        #[arg(value_parser = named::<Good>)]
        good: Good,
    },
    /// Pay coins to make the tool, the weapon or the armour as good as new.
    Mend {
        #[arg(value_parser = named::<Slot>)]
        slot: Slot,
    },
    /// Finish your quest; `look me` says what it asks.
    Claim,
    /// Bid on the market, at this price each or less.
    Buy(Order),
    /// Offer on the market, at this price each or more.
    Sell(Order),
    /// Close an order, and collect what it bought or earned; `look me` lists them.
    #[command(visible_alias = "collect")]
    Cancel { order: u32 },
    /// Offer a citizen in reach a trade, or with no --get a present.
    #[command(visible_alias = "give")]
    Offer(Barter),
    /// Accept a citizen's offer, if it is exactly this; `look around` lists offers.
    Accept(Barter),
    /// Take back your offer.
    Retract,
    /// Put goods into the bank.
    Deposit(Stash),
    /// Take goods out of the bank.
    Withdraw(Stash),
    /// Add to your house. The first time, it claims the plot.
    Build {
        plot: u32,
        #[arg(value_parser = named::<Good>)]
        material: Good,
    },
    /// Write a citizen file with a key of its own, for a bot or another device. It cannot change keys.
    Grant { file: PathBuf },
    /// End a key's right to act; `look me` lists them.
    Revoke { key: PublicKey },
    /// Replace the key in the citizen file with a fresh one.
    ReplaceKey,
}

#[derive(clap::Args)]
struct Order {
    amount: u32,
    #[arg(value_parser = named::<Good>)]
    good: Good,
    price: u32,
}

#[derive(clap::Args)]
struct Barter {
    citizen: u32,
    /// What you part with, such as 3:wood. May be repeated.
    #[arg(long, value_name = "AMOUNT:GOOD", value_parser = lot)]
    give: Vec<Lot>,
    /// What you receive.
    #[arg(long, value_name = "AMOUNT:GOOD", value_parser = lot)]
    get: Vec<Lot>,
}

fn lot(text: &str) -> anyhow::Result<Lot> {
    let (amount, good) = text.split_once(':').context("write it like 3:wood")?;
    Ok(Lot { good: named(good)?, amount: amount.parse()? })
}

fn terms(mut gives: Vec<Lot>, mut wants: Vec<Lot>) -> Terms {
    gives.sort_by_key(|lot| lot.good);
    wants.sort_by_key(|lot| lot.good);
    Terms { gives, wants }
}

#[derive(clap::Args)]
struct Stash {
    amount: u64,
    #[arg(value_parser = named::<Good>)]
    good: Good,
    #[arg(long, default_value_t = 0)]
    vault: u32,
}

/// Serde's error lists the names that there are.
fn named<T: DeserializeOwned>(name: &str) -> serde_json::Result<T> {
    serde_json::from_value(name.into())
}

const NOT_A_LIVE_KEY: &str =
    "this key may not act for the citizen: it was revoked, or the citizen lapsed and was replaced";

pub async fn run(Args { deed, sign_only, playing }: Args) -> anyhow::Result<()> {
    let visit = playing.visit().await?;
    let (citizen, path) = (visit.citizen()?, &playing.citizen_file);
    let mut player = visit.player(Follow::Citizen(citizen.citizen), Some(citizen.key()));
    let seen = visit.catch_up(&mut player).await?;
    let account = seen.record.as_ref().and_then(|(_, record)| Account::of_record(record));
    let account = account.context("this citizen has not joined")?;
    let key = account.live_key(&citizen.key().public());
    let sequence = key.context(NOT_A_LIVE_KEY)?.window.next();

    let fresh = citizen.with_fresh_key();
    let fresh_path = match &deed {
        Deed::Grant { file } => Some(file.clone()),
        Deed::ReplaceKey => Some(path.with_added_extension("next")),
        _ => None,
    };
    fresh_path.iter().try_for_each(|path| fresh.create(path))?;
    let replaces = matches!(deed, Deed::ReplaceKey);
    let verb = deed.verb(fresh.key().public());
    if sign_only {
        let (key, expiry) = (citizen.key(), seen.tick() + Action::LIFE_TICKS - 4);
        let action =
            Action::sign(&visit.founding, &key, citizen.citizen, sequence, expiry, verb.into());
        println!("{}", json!(json::SignedAction::from(action)));
        return Ok(());
    }

    let fate = perform(visit.describer(), &mut player, verb).await?;
    let is_done = fate.fate == FateKind::Applied && words::failure(&fate.outcome).is_none();
    match fresh_path {
        Some(fresh_path) if !is_done => std::fs::remove_file(fresh_path)?,
        Some(fresh_path) if replaces => std::fs::rename(fresh_path, path)?,
        _ => {}
    }
    playing.print(&json!(fate), || words::fate(&fate));
    ensure!(fate.fate == FateKind::Applied, "the action was rejected; it is safe to try again");
    ensure!(is_done, "the action failed in the game");
    Ok(())
}

/// Waits for as long as it takes, and says why if that is long.
async fn perform(
    describer: Describer<'_>,
    player: &mut Player,
    verb: Vec<u8>,
) -> anyhow::Result<json::Fate> {
    let action = player.act(verb)?;
    loop {
        match player.next().await {
            Event::Settled { fate, .. } => {
                return Ok(json::Fate::new(describer, &action, Some(&fate), vec![]));
            }
            Event::Refused(refusal) => eprintln!("A witness says: {}. Waiting.", refusal.reason),
            Event::Health(Health::TwoChains) => {
                anyhow::bail!(hollowmere_client::ActError::TwoChains)
            }
            Event::Health(Health::Halted) => eprintln!("The world has halted. Waiting."),
            Event::Health(Health::Connecting) => eprintln!("No witness answers. Waiting."),
            _ => {}
        }
    }
}

impl Deed {
    fn verb(self, fresh_key: PublicKey) -> Vec<u8> {
        let trade = |side, Order { amount, good, price }| Verb::Trade { side, good, price, amount };
        let verb = match self {
            Self::Move { x, y } => Verb::Move { to: Tile { x, y } },
            Self::Travel { x, y } => Verb::Travel { area: Area { x, y } },
            Self::Say { text } => Verb::Say { text },
            Self::Gather { resource } => Verb::Gather { resource },
            Self::Attack { creature } => Verb::Attack { creature },
            Self::Craft { recipe, times } => Verb::Craft { recipe, times },
            Self::Equip { good } => Verb::Equip { good },
            Self::Mend { slot } => Verb::Mend { slot },
            Self::Claim => Verb::Claim,
            Self::Buy(order) => trade(Side::Buy, order),
            Self::Sell(order) => trade(Side::Sell, order),
            Self::Cancel { order } => Verb::Cancel { order },
            Self::Offer(it) => Verb::Offer { to: it.citizen, terms: terms(it.give, it.get) },
            Self::Accept(it) => Verb::Accept { from: it.citizen, terms: terms(it.get, it.give) },
            Self::Retract => Verb::Retract,
            Self::Deposit(Stash { amount, good, vault }) => Verb::Deposit { vault, good, amount },
            Self::Withdraw(Stash { amount, good, vault }) => Verb::Withdraw { vault, good, amount },
            Self::Build { plot, material } => Verb::Build { plot, material },
            Self::Grant { .. } => {
                return AccountVerb::AddKey { key: fresh_key, owner: false }.encode();
            }
            Self::Revoke { key } => return AccountVerb::RevokeKey { key }.encode(),
            Self::ReplaceKey => return AccountVerb::ReplaceKey { key: fresh_key }.encode(),
        };
        verb.encode()
    }
}
