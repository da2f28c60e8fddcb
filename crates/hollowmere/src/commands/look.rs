//! Every fact printed here is read from a verified proof, never from the witness's own JSON.

use super::social;
use crate::playing::{self, Answer, CitizenFile, Visit, words};
use anyhow::{Context, ensure};
use borsh::BorshDeserializeBounded;
use hollowmere_client::Follow;
use hollowmere_gateway::json;
use hollowmere_protocol::{
    Action, Area, Certificate, EntityId, EntityProof, Header, PageProof, ReceiptsProof, SceneProof,
    Tick, account::Account, decode, merkle::BadProof,
};
use hollowmere_rules::{Citizen, Page, Params, Verb};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{path::Path, time::Duration};
use tokio::time::timeout;

/// Unlike an action, a look does not wait out a halt.
const AROUND_PATIENCE: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    what: What,
    #[command(flatten)]
    playing: playing::Args,
}

#[derive(clap::Subcommand)]
enum What {
    /// Your citizen's record.
    Me,
    /// The nearest things of each kind that your citizen can see; with --json, all of them.
    Around,
    #[command(flatten)]
    Social(social::Look),
    /// A tick's certificate [default: the newest].
    Tick { tick: Option<Tick> },
    /// A citizen, creature, resource, plot or order book.
    Entity { id: EntityId },
    /// One of an entity's pages: a vault, a journal or a house.
    Page { id: EntityId, number: u32 },
    /// All that is visible in an area.
    Scene {
        x: u8,
        y: u8,
        /// Of a thinned crowd, list those whom this id is shown.
        #[arg(long, value_name = "ID", default_value_t = 0)]
        viewer: EntityId,
    },
    /// A citizen's receipts in a tick.
    Receipts { tick: Tick, citizen: EntityId },
    /// What became of an action.
    Fate {
        /// A file that `act --sign-only` wrote, or the action in hex.
        action: String,
    },
}

#[derive(Deserialize)]
struct Proved {
    certificate: Certificate,
    #[serde(with = "hex")]
    proof: Vec<u8>,
}

pub async fn run(Args { what, playing }: Args) -> anyhow::Result<()> {
    let mut visit = playing.visit().await?;
    super::game::learn_rules(&mut visit).await;
    let describer = visit.describer();
    let found = match what {
        What::Me => me(&visit, &playing.citizen_file).await?,
        What::Social(look) => {
            let (found, words) = social::look(&visit, look).await?;
            playing.print(&found, || words);
            return Ok(());
        }
        What::Entity { id } => {
            let (tick, proof) = entity(&visit, id, |_| true).await?;
            describe(&visit, tick, id, &proof)
        }
        What::Around => {
            let mut player = visit.player(Follow::Citizen(visit.citizen()?.citizen), None);
            let seen = timeout(AROUND_PATIENCE, visit.catch_up(&mut player)).await;
            let seen = seen.context("no witness gave a tick that is new enough")??;
            let seen = visit.find_own(&mut player, seen).await?;
            visit.remember(seen.tick());
            visit.warn_if_old(seen.tick());
            let around = seen.surroundings.as_ref().context("this citizen has not joined")?;
            let sights: Vec<json::Sight> =
                around.sights().map(|it| json::Sight::new(describer, it)).collect();
            let found = json!({
                "tick": seen.tick(), "centre": around.centre, "citizens": around.citizen_count,
                "thinning": around.filter.thinning(), "sights": sights,
            });
            if !visit.is_hollowmere() {
                playing.print(&found, || lines(&found, "").join("\n"));
                return Ok(());
            }
            let (me, params) = (visit.citizen()?.citizen, Params(visit.founding.world));
            let record = seen.record.as_ref().and_then(|(_, record)| Citizen::decode(record));
            let record = record.context("this build cannot read the citizen's record")?;
            let hidden = match record.handle() {
                Some(_) => social::hidden(&visit).await?,
                None => Default::default(),
            };
            playing.print(&found, || {
                let mut lines = vec![words::surroundings(
                    &sights,
                    (me, record.walk),
                    &hidden,
                    &params,
                    seen.tick(),
                )];
                if !sights.iter().any(|sight| sight.entity == me) {
                    lines.push("You are resting: others will see you when you next act.".into());
                }
                lines.extend(words::crowd(around));
                lines.join("\n")
            });
            return Ok(());
        }
        What::Tick { tick } => self::tick(&visit, tick).await?,
        What::Page { id, number } => {
            let path = format!("/v1/entities/{id}/pages/{number}");
            let verify = |proof: &PageProof, header: &Header| proof.verify(id, number, header);
            let (tick, proof) = present(&visit, &path, verify, |_| true).await?;
            let page = Page::decode(&proof.page).filter(|_| visit.is_hollowmere());
            let Some(page) = page else {
                let page = describer.page(&proof.page);
                let found = json!({ "tick": tick, "id": id, "number": number, "page": page });
                playing.print(&found, || lines(&found, "").join("\n"));
                return Ok(());
            };
            let entry = |(tick, verb)| json!({ "tick": tick, "verb": Verb::decode(verb) });
            let entries = Vec::from_iter(page.entries().map(entry));
            let found = json!({ "tick": tick, "id": id, "number": number, "page": page, "entries": entries });
            playing.print(&found, || words::page(&page, tick));
            return Ok(());
        }
        What::Scene { x, y, viewer } => {
            let verify = |proof: &SceneProof, header: &Header| {
                proof.verify(Area { x, y }, viewer, header).map(drop)
            };
            let (tick, proof) =
                present(&visit, &format!("/v1/scenes/{x}/{y}/{viewer}"), verify, |_| true).await?;
            let sights: Vec<json::Sight> = proof
                .scene
                .changes()
                .filter(|it| !it.1.is_empty())
                .map(|it| json::Sight::new(describer, it))
                .collect();
            json!({ "tick": tick, "shows_one_citizen_in": 1u32 << proof.thinning, "sights": sights })
        }
        What::Receipts { tick, citizen } => {
            let path = format!("/v1/ticks/{tick}/receipts/{citizen}");
            let verify = |proof: &ReceiptsProof, header: &Header| match header.tick == tick {
                true => proof.verify(citizen, header),
                false => Err(BadProof),
            };
            let check = |body: &[u8]| Ok(Answer::Good(proved(&visit, body, verify)?.1));
            let proof = visit.ask(&path, check).await?;
            visit.remember(tick);
            let receipts: Vec<json::Receipt> =
                proof.receipts.iter().map(|it| json::Receipt::new(describer, it)).collect();
            json!({ "tick": tick, "citizen": citizen, "receipts": receipts })
        }
        What::Fate { action } => {
            let (action, fate) = fate(&visit, &action).await?;
            playing.print(&json!(fate), || words::fate(&action, &fate));
            return Ok(());
        }
    };
    playing.print(&found, || lines(&found, "").join("\n"));
    Ok(())
}

pub(super) fn proved<P: BorshDeserializeBounded>(
    visit: &Visit,
    body: &[u8],
    verify: impl Fn(&P, &Header) -> Result<(), BadProof>,
) -> anyhow::Result<(Tick, P)> {
    let Proved { certificate, proof } = serde_json::from_slice(body)?;
    let (certified, proof) = (certificate.verify(&visit.founding)?, decode(&proof)?);
    verify(&proof, &certified.header)?;
    Ok((certified.tick(), proof))
}

/// Asks for something as it is now. Unless the answer `is_expected`, the other witnesses are asked for a newer one.
pub(super) async fn present<P: BorshDeserializeBounded>(
    visit: &Visit,
    path: &str,
    verify: impl Fn(&P, &Header) -> Result<(), BadProof>,
    is_expected: impl Fn(&P) -> bool,
) -> anyhow::Result<(Tick, P)> {
    let check = |body: &[u8]| {
        let (tick, proof) = proved(visit, body, &verify)?;
        Ok(match visit.as_of(tick, (tick, proof))? {
            Answer::Good(found) if !is_expected(&found.1) => Answer::Doubtful(tick, found),
            answer => answer,
        })
    };
    visit.prove_present().await;
    let (tick, proof) = visit.ask(path, check).await?;
    visit.remember(tick);
    visit.warn_if_old(tick);
    Ok((tick, proof))
}

pub(super) async fn entity(
    visit: &Visit,
    id: EntityId,
    is_expected: impl Fn(&EntityProof) -> bool,
) -> anyhow::Result<(Tick, EntityProof)> {
    let verify = |proof: &EntityProof, header: &Header| proof.verify(id, header);
    present(visit, &format!("/v1/entities/{id}"), verify, is_expected).await
}

/// An id alone does not make a record the player's own: the citizen may have lapsed, and another taken its place.
async fn me(visit: &Visit, path: &Path) -> anyhow::Result<Value> {
    let own = visit.citizen()?;
    let is_own = |proof: &EntityProof| visit.check_own(Account::of_record(&proof.record).as_ref());
    let (tick, proof) = entity(visit, own.citizen, |proof| is_own(proof).is_ok()).await?;
    is_own(&proof).with_context(|| format!("as of tick {tick}"))?;
    let successor = CitizenFile::spare_path(path);
    if successor.exists() {
        eprintln!(
            "Keep {}: it may hold your only live key, until `act` moves it.",
            successor.display()
        );
    }
    Ok(describe(visit, tick, own.citizen, &proof))
}

fn describe(visit: &Visit, tick: Tick, id: EntityId, proof: &EntityProof) -> Value {
    let describer = visit.describer();
    let mut found = json!({ "tick": tick, "id": id, "record": describer.entity(&proof.record) });
    if let account @ Value::Object(_) = describer.account(&proof.record) {
        found["account"] = account;
    }
    if let Some(citizen) = Citizen::decode(&proof.record).filter(|_| visit.is_hollowmere()) {
        found["standing"] = words::standing(&citizen, &Params(visit.founding.world), tick);
    }
    found
}

async fn tick(visit: &Visit, wanted: Option<Tick>) -> anyhow::Result<Value> {
    let path = format!("/v1/ticks/{}", wanted.map_or("newest".into(), |tick| tick.to_string()));
    let check = |body: &[u8]| {
        let certified = serde_json::from_slice::<Certificate>(body)?.verify(&visit.founding)?;
        ensure!(wanted.is_none_or(|tick| tick == certified.tick()), "it is another tick");
        match wanted {
            Some(_) => Ok(Answer::Good(certified)),
            None => visit.as_of(certified.tick(), certified),
        }
    };
    if wanted.is_none() {
        visit.prove_present().await;
    }
    let certified = visit.ask(&path, check).await?;
    visit.remember(certified.tick());
    if wanted.is_none() {
        visit.warn_if_old(certified.tick());
    }
    Ok(json!(json::Tick::new(&certified, &visit.founding)))
}

async fn fate(visit: &Visit, action: &str) -> anyhow::Result<(Action, json::Fate)> {
    let action: Action = match hex::decode(action) {
        Ok(bytes) => decode(&bytes)?,
        Err(_) => {
            crate::files::read_json::<json::SignedAction>(Path::new(action), "an action")?.into()
        }
    };
    // Here it would be proved to have expired, though it may have applied in its own world.
    action.check_form(&visit.founding)?;
    let mut fate = visit.fate(&action, false).await?;
    if fate.is_none() {
        // "Pending" comes with no proof, but the citizen's record shows whether the number is still free.
        let (tick, proof) = entity(visit, action.citizen, |_| true).await?;
        if playing::is_over(&action, tick, Account::of_record(&proof.record).as_ref()) {
            let proved = visit.fate(&action, true).await;
            fate =
                proved.context("its number is used or its life is over, but no fate is proved")?;
        }
    }
    let fate = json::Fate::new(visit.describer(), &action, fate.as_ref(), Vec::new());
    Ok((action, fate))
}

/// A field to a line, and a line to each item of a list.
fn lines(value: &Value, indent: &str) -> Vec<String> {
    let deeper = format!("{indent}  ");
    let field = |(name, value): (&String, &Value)| {
        let (name, short) = (name.escape_debug(), words::plain(value));
        if short.len() < 80 || !(value.is_object() || value.is_array()) {
            return vec![format!("{indent}{name}: {short}")];
        }
        [vec![format!("{indent}{name}:")], lines(value, &deeper)].concat()
    };
    match value {
        Value::Object(fields) => fields.iter().flat_map(field).collect(),
        Value::Array(items) => {
            items.iter().map(|it| indent.to_owned() + &words::plain(it)).collect()
        }
        other => vec![words::plain(other)],
    }
}
