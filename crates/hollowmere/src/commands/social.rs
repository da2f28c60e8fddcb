//! The deeds and looks for handles, friends, mute lists and letters.

use super::look;
use crate::playing::{Visit, words};
use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use hollowmere_bot::social::{Member, Social};
use hollowmere_client::Name;
use hollowmere_governance::amendment::{SCHEDULE_ID, Schedule};
use hollowmere_protocol::{EntityId, Founding, Header, PageProof, Tick};
use hollowmere_rules::{
    VERSION_SOCIAL, Verb,
    social::{HANDLE_RULE, Refusal, to_handle},
    split_name,
};
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// As many ids as fit into a verb.
const MUTED_AT_ONCE: usize = 62;

#[derive(clap::Subcommand)]
pub enum Deed {
    /// Take a handle that nobody else can have or mimic. It is yours for ever, and cannot be changed.
    Handle {
        #[arg(value_parser = handle)]
        handle: String,
    },
    /// Send a letter that only its recipient can read.
    Write {
        #[arg(value_parser = handle)]
        handle: String,
        text: String,
    },
    /// Travel to the side of a citizen, anywhere on the map.
    Visit(Somebody),
    /// Add a friend; `look friends` says who is about.
    Befriend(Somebody),
    /// Remove a friend.
    Unfriend(Somebody),
    /// Hide these citizens' speech and letters, from you and from all who subscribe to your list.
    Mute(Several),
    /// Take citizens off your mute list.
    Unmute(Several),
    /// Also hide those on this citizen's mute list.
    Subscribe(Somebody),
    /// Stop using this citizen's mute list.
    Unsubscribe(Somebody),
}

#[derive(clap::Args)]
pub struct Somebody {
    #[arg(value_name = "HANDLE_OR_ID", value_parser = who)]
    who: Who,
}

#[derive(clap::Args)]
pub struct Several {
    #[arg(value_name = "HANDLE_OR_ID", value_parser = who, required = true, num_args = 1..=MUTED_AT_ONCE)]
    who: Vec<Who>,
}

#[derive(Clone)]
pub enum Who {
    Id(EntityId),
    Handle(String),
}

#[derive(clap::Subcommand)]
pub enum Look {
    /// The citizen who has this handle, anywhere on the map.
    Handle {
        #[arg(value_parser = handle)]
        handle: String,
    },
    /// Your friends, and who of them is about.
    Friends,
    /// Your letters, oldest first, without those of muted citizens.
    Letters,
    /// A citizen's mute list and subscriptions [default: yours].
    Lists {
        #[arg(value_parser = handle)]
        handle: Option<String>,
    },
}

fn handle(text: &str) -> Result<String, &'static str> {
    to_handle(text).ok_or(HANDLE_RULE)
}

pub fn who(text: &str) -> Result<Who, &'static str> {
    text.parse().map(Who::Id).or_else(|_| handle(text).map(Who::Handle))
}

struct Lookups<'a>(&'a Visit);

impl Social for Lookups<'_> {
    type Error = anyhow::Error;

    fn founding(&self) -> &Founding {
        &self.0.founding
    }

    async fn prove(&mut self, names: &[Name]) -> anyhow::Result<Vec<(u64, Vec<u8>)>> {
        let visit = self.0;
        let prove = async |&Name { entity: id, page }: &Name| {
            let Some(number) = page else {
                let (tick, proof) = look::entity(visit, id, |it| !it.record.is_empty()).await?;
                return anyhow::Ok((tick.0, proof.record.to_vec()));
            };
            let path = format!("/v1/entities/{id}/pages/{number}");
            let verify = |proof: &PageProof, header: &Header| proof.verify(id, number, header);
            let (tick, proof) = look::present(visit, &path, verify, |_| true).await?;
            Ok((tick.0, proof.page.to_vec()))
        };
        try_join_all(names.iter().map(prove)).await
    }
}

impl Lookups<'_> {
    async fn get(&mut self, handle: &str) -> anyhow::Result<Member> {
        self.find(handle).await?.with_context(|| format!("nobody has the handle @{handle}"))
    }

    async fn id(&mut self, who: &Who) -> anyhow::Result<EntityId> {
        match who {
            Who::Id(id) => Ok(*id),
            Who::Handle(handle) => Ok(self.get(handle).await?.id),
        }
    }

    async fn own(&mut self) -> anyhow::Result<Member> {
        let own = self.members(&[self.0.citizen()?.citizen]).await?.pop();
        own.with_context(|| format!("{}: hollowmere act handle HANDLE", Refusal::NoHandle))
    }
}

/// An id needs no lookup, and so will do in any game.
pub async fn id_of(visit: &Visit, who: &Who) -> anyhow::Result<EntityId> {
    if matches!(who, Who::Handle(_)) {
        visit.check_game()?;
    }
    Lookups(visit).id(who).await
}

pub async fn verb(visit: &Visit, deed: &Deed) -> anyhow::Result<Vec<u8>> {
    if visit.founding.rules_version < VERSION_SOCIAL {
        let (tick, proof) = look::entity(visit, SCHEDULE_ID, |_| true).await?;
        let schedule = Schedule::from_record(Some(&proof.record), &visit.founding);
        if schedule.version_at(tick.next()) < VERSION_SOCIAL {
            bail!("this world has yet to vote for version {VERSION_SOCIAL} of the rules");
        }
    }
    let lookups = &mut Lookups(visit);
    let is_on = matches!(deed, Deed::Befriend(_) | Deed::Mute(_) | Deed::Subscribe(_));
    let verb = match deed {
        Deed::Handle { handle } => Verb::ClaimHandle { handle: handle.clone() },
        Deed::Write { handle, text } => {
            let to = lookups.get(handle).await?;
            ensure!(
                visit.is_recent(Tick(to.tick)),
                "nothing was sent: no witness proved which keys @{handle} has now, and one of tick {} may have been revoked",
                to.tick
            );
            to.letter(&visit.founding, visit.citizen()?.citizen, text)?
        }
        Deed::Visit(it) => Verb::Visit { citizen: lookups.id(&it.who).await? },
        Deed::Befriend(it) | Deed::Unfriend(it) => {
            Verb::Befriend { citizen: lookups.id(&it.who).await?, is_on }
        }
        Deed::Subscribe(it) | Deed::Unsubscribe(it) => {
            Verb::Subscribe { citizen: lookups.id(&it.who).await?, is_on }
        }
        Deed::Mute(it) | Deed::Unmute(it) => {
            let mut citizens = Vec::new();
            for who in &it.who {
                citizens.push(lookups.id(who).await?);
            }
            Verb::Mute { citizens, is_on }
        }
    };
    Ok(verb.encode())
}

/// Whose speech the player has asked not to see.
pub async fn hidden(visit: &Visit) -> anyhow::Result<BTreeSet<EntityId>> {
    let lookups = &mut Lookups(visit);
    let own = lookups.own().await?;
    lookups.hidden(&own).await
}

/// As JSON, and in words.
pub async fn look(visit: &Visit, look: Look) -> anyhow::Result<(Value, String)> {
    visit.check_game()?;
    let lookups = &mut Lookups(visit);
    let listed = |rows: Vec<(Value, String)>, nothing: &str| {
        let (values, lines): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        (values.into(), if lines.is_empty() { nothing.into() } else { lines.join("\n") })
    };
    Ok(match look {
        Look::Handle { handle } => describe(&lookups.get(&handle).await?),
        Look::Friends => {
            let own = lookups.own().await?;
            listed(lookups.friends(&own).await?.iter().map(describe).collect(), "No friends yet.")
        }
        Look::Letters => listed(letters(lookups).await?, "No letters."),
        Look::Lists { handle } => {
            let keeper = match handle {
                Some(handle) => lookups.get(&handle).await?,
                None => lookups.own().await?,
            };
            let lists = lookups.lists(&keeper).await?;
            let keepers = lookups.members(&lists.subscriptions).await?;
            let keepers = String::from_iter(keepers.iter().map(|it| format!(" @{}", it.handle)));
            let muted = String::from_iter(lists.muted.iter().map(|id| format!(" {id}")));
            (json!(lists), format!("muted:{muted}\nsubscriptions:{keepers}"))
        }
    })
}

async fn letters(lookups: &mut Lookups<'_>) -> anyhow::Result<Vec<(Value, String)>> {
    let own = lookups.own().await?;
    let hidden = lookups.hidden(&own).await?;
    let mut letters = lookups.letters(&own, &lookups.0.secrets()?).await?;
    letters.retain(|letter| !hidden.contains(&letter.from));
    let writers = Vec::from_iter(BTreeSet::from_iter(letters.iter().map(|letter| letter.from)));
    let writers = lookups.members(&writers).await?;
    let rows = letters.into_iter().map(|letter| {
        let handle = writers.iter().find(|it| it.id == letter.from).map_or("", |it| &it.handle);
        let text = letter.text.as_ref();
        let shown =
            text.map_or("(not written to this key)".into(), |text| crate::output::quoted(text));
        let value =
            json!({ "tick": letter.tick, "from": letter.from, "handle": handle, "text": text });
        (value, format!("Tick {}, @{handle}: {shown}", letter.tick))
    });
    Ok(rows.collect())
}

fn describe(Member { id, handle, tick, is_about, record, .. }: &Member) -> (Value, String) {
    let (name, at) = (split_name(&record.name).0, record.walk.position(*tick));
    let state = if *is_about { "about" } else { "resting" };
    let line = format!("{}, id {id}: {state}, at {}, {}", words::name(&record.name), at.x, at.y);
    let value = json!({
        "tick": tick, "id": id, "handle": handle, "name": name, "is_about": is_about, "at": at,
    });
    (value, line)
}
