//! The game's values as plain text. Names and speech are strangers', so they are always escaped.

use hollowmere_client::Surroundings;
use hollowmere_client::Wait;
use hollowmere_gateway::json::{self, Fate, FateKind};
use hollowmere_protocol::{Action, EntityId, Tick, account::AccountOutcome};
use hollowmere_rules::{
    Citizen, Outcome, Page, Params, REACH, Sight, Skill, Tile, Verb, Walk, split_name,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

use crate::output::quoted;

/// Of each kind of thing in reach. Of a kind that is only further off, the nearest is shown.
const NEAREST_SHOWN: usize = 3;

/// Such as `gathered (amount 1, good wood)`.
pub fn plain(value: &impl Serialize) -> String {
    let inner = |value: &Value| match value {
        Value::Object(_) | Value::Array(_) => format!("({})", plain(value)),
        _ => plain(value),
    };
    match serde_json::json!(value) {
        Value::Null => "none".into(),
        Value::String(word) if word.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_') => {
            word
        }
        Value::String(text) => quoted(&text),
        Value::Array(items) => Vec::from_iter(items.iter().map(plain)).join("; "),
        Value::Object(fields) => {
            let field =
                |(name, value): (&String, _)| format!("{} {}", name.escape_debug(), inner(value));
            Vec::from_iter(fields.iter().map(field)).join(", ")
        }
        other => other.to_string(),
    }
}

/// Why the action with this described outcome failed, if it did.
pub fn failure(outcome: &Value) -> Option<String> {
    if let Ok(Outcome::Failed(failure)) = Outcome::deserialize(outcome) {
        return Some(failure.to_string());
    }
    let outcome = AccountOutcome::deserialize(&outcome["account"]).ok()?;
    (outcome != AccountOutcome::KeysChanged).then(|| outcome.to_string())
}

/// False also for an outcome of newer rules, which may be a failure. Another game's failures are unknown here.
pub fn is_success(outcome: &[u8], is_hollowmere: bool) -> bool {
    match AccountOutcome::decode(outcome) {
        Some(outcome) => outcome == AccountOutcome::KeysChanged,
        None => {
            !is_hollowmere || !matches!(Outcome::decode(outcome), None | Some(Outcome::Failed(_)))
        }
    }
}

pub fn outcome(outcome: &Value) -> String {
    match failure(outcome) {
        Some(failure) => format!("failed: {failure}"),
        None => plain(outcome.get("account").unwrap_or(outcome)),
    }
}

/// A handle stands outside the quotes, where no name can put anything.
pub fn name(text: &str) -> String {
    match split_name(text) {
        (name, Some(handle)) => format!("@{} {}", handle.escape_debug(), quoted(name)),
        (name, None) => quoted(name),
    }
}

/// The verbs of version 5 borrow older verbs' outcomes, whose own words would mislead.
fn outcome_of(action: &Action, described: &Value) -> String {
    match (Verb::decode(&action.verb), Outcome::deserialize(described)) {
        (Some(verb), Ok(Outcome::Said)) if !matches!(verb, Verb::Say { .. }) => "done".into(),
        (Some(verb), Ok(it)) if let Some(refusal) = verb.refusal(&it) => {
            format!("failed: {refusal}")
        }
        _ => outcome(described),
    }
}

pub fn fate(action: &Action, fate: &Fate) -> String {
    let tick = fate.tick.unwrap_or_default();
    match fate.fate {
        FateKind::Pending => "No fate yet.".into(),
        FateKind::Applied => format!("Tick {tick}: {}", outcome_of(action, &fate.outcome)),
        FateKind::Displaced => format!("Rejected in tick {tick}: another action took its number."),
        FateKind::Expired => format!("Rejected in tick {tick}: it expired unused."),
    }
}

/// What a page is, and its entries, newest first.
pub fn page(page: &Page, tick: Tick) -> String {
    let mut lines = vec![format!("As of tick {tick}: {}", plain(&page.kind))];
    for (tick, verb) in page.entries() {
        lines.push(format!("  tick {tick}: {}", plain(&Verb::decode(verb))));
    }
    lines.join("\n")
}

/// What follows from a citizen's record: its health, its levels and its quest.
pub fn standing(citizen: &Citizen, params: &Params, tick: Tick) -> Value {
    let career = &citizen.career;
    let quest = career.quest().map(|quest| {
        let row = quest.row();
        let done = citizen.quest_done(row.goal, params).min(row.count.into());
        serde_json::json!({ "text": row.text, "goal": row.goal, "done": done, "of": row.count })
    });
    let levels = BTreeMap::from(Skill::ALL.map(|skill| (plain(&skill), career.level(skill))));
    serde_json::json!({
        "health": citizen.health(tick.0), "levels": levels, "quest": quest,
        "region": params.region(citizen.walk.to.area()),
    })
}

/// The rule for crowds, if it hides anyone here.
pub fn crowd(around: &Surroundings) -> Option<String> {
    let (all, one_in) = (around.citizen_count, 1u32 << around.filter.thinning());
    (one_in > 1).then(|| {
        format!("A throng of {all}: you see those whose id differs from yours by a multiple of {one_in}.")
    })
}

/// A count of each kind of thing, and the nearest few with their ids.
pub fn surroundings(
    sights: &[json::Sight],
    (me, walk): (EntityId, Walk),
    hidden: &BTreeSet<EntityId>,
    params: &Params,
    tick: Tick,
) -> String {
    let mut things: Vec<(EntityId, String, Tile, String)> = Vec::new();
    let mut offers = Vec::new();
    // An entity's name and speech follow its body.
    for &json::Sight { entity: id, ref sight, .. } in sights {
        let (kind, tile, note) = match Sight::deserialize(sight).ok() {
            Some(Sight::Citizen(walk)) => ("citizen".into(), walk.position(tick.0), String::new()),
            Some(Sight::Resource(it)) => {
                (plain(&it.kind), it.tile, format!(", stock {}", it.stock(tick.0)))
            }
            Some(Sight::Creature(it)) => {
                let health = format!(", health {}", it.health(tick.0));
                (plain(&it.kind), it.position(params, id, tick.0), health)
            }
            Some(Sight::Plot(plot)) => match plot.owner.filter(|_| !plot.is_free(tick.0)) {
                Some(owner) => ("house".into(), plot.tile, format!(", owned by {owner}")),
                None => ("free plot".into(), plot.tile, String::new()),
            },
            Some(Sight::Name { text, .. }) => {
                if let Some((.., note)) = things.last_mut() {
                    *note = format!(", {}", name(&text));
                }
                continue;
            }
            Some(Sight::Speech(_)) if hidden.contains(&id) => continue,
            Some(Sight::Speech(speech)) => {
                if let Some((.., note)) = things.last_mut() {
                    *note += &format!(", who says {}", quoted(&speech.text));
                }
                continue;
            }
            Some(Sight::Offer(offer)) => {
                if offer.to == me && tick.0 <= u64::from(offer.until) {
                    offers
                        .push(format!("Citizen {id} makes you an offer: {}", plain(&offer.terms)));
                }
                continue;
            }
            None => continue,
        };
        things.push((id, kind, tile, note));
    }
    let here = walk.position(tick.0);
    let mut kinds = BTreeMap::<String, Vec<_>>::new();
    for (id, kind, tile, note) in things.into_iter().filter(|thing| thing.0 != me) {
        kinds.entry(kind).or_default().push((here.distance(tile), id, tile, note));
    }
    let (x, y) = (here.x, here.y);
    let mut lines = vec![format!("Tick {tick}: you are at {x}, {y}, and reach {REACH} tiles.")];
    for (kind, mut things) in kinds {
        things.sort_by_key(|&(distance, id, ..)| (distance, id));
        let in_reach = things.iter().take_while(|thing| thing.0 <= REACH).count();
        let shown = things.iter().take(in_reach.clamp(1, NEAREST_SHOWN));
        for (rank, (distance, id, tile, note)) in shown.enumerate() {
            let head =
                if rank == 0 { format!("{kind}: {} in sight", things.len()) } else { "".into() };
            lines.push(format!(
                "{head:26} id {id} at {}, {} (distance {distance}){note}",
                tile.x, tile.y
            ));
        }
    }
    lines.extend(offers);
    lines.join("\n")
}

pub fn line(Wait { ahead, estimate_s, .. }: Wait) -> String {
    let estimate = match estimate_s {
        None => "The line has not moved yet.".into(),
        Some(seconds @ ..90) => format!("At its present pace that is about {} s.", seconds.max(1)),
        Some(seconds) => {
            format!("At its present pace that is about {} minutes.", seconds.div_ceil(60))
        }
    };
    format!("The world is full. You are number {} in line. {estimate}", u64::from(ahead) + 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::encode;
    use hollowmere_rules::Failure;

    #[test]
    fn a_failure_that_only_newer_rules_know_is_no_success() {
        assert!(is_success(&encode(&Outcome::Said), true));
        assert!(is_success(&AccountOutcome::KeysChanged.encode(), true));
        assert!(!is_success(&AccountOutcome::NotOwner.encode(), true));
        let mut failure = encode(&Outcome::Failed(Failure::Malformed));
        assert!(!is_success(&failure, true));
        failure[1] = u8::MAX;
        assert!(!is_success(&failure, true));
    }
}
