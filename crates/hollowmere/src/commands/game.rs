//! Another game's rules, which the players' commands take from its world to read and write its bytes.

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use hollowmere_governance::{
    amendment::{SCHEDULE_ID, Schedule},
    chunks::ModuleName,
    modules::{MODULES_ID, Shelves},
};
use hollowmere_protocol::{EntityProof, Header, Tick, account::AccountVerb};
use hollowmere_rules::Verb;
use hollowmere_sandbox::Module;

use super::look::proved;
use crate::playing::Visit;

/// Without them, the game's bytes are shown in hex.
pub async fn learn_rules(visit: &mut Visit) {
    if !visit.is_hollowmere() {
        let fetched = fetch(visit).await;
        let say = |error: &_| eprintln!("The game's rules are not at hand: {error:#}");
        visit.module = fetched.inspect_err(say).ok().flatten();
    }
}

/// The module in force and its version, or `None` if the rules are native.
async fn fetch(visit: &Visit) -> anyhow::Result<Option<(&'static Module, u32)>> {
    let record = async |id| {
        let verify = |proof: &EntityProof, header: &Header| proof.verify(id, header);
        let check = |body: &[u8]| {
            let (tick, proof) = proved(visit, body, verify)?;
            visit.as_of(tick, (tick, proof.record))
        };
        visit.ask(&format!("/v1/entities/{id}"), check).await
    };
    // An old module may give a verb other bytes.
    visit.prove_present().await;
    let ((tick, shelves), (_, schedule)) =
        tokio::try_join!(record(MODULES_ID), record(SCHEDULE_ID))?;
    let shelves = Shelves::from_record(Some(&shelves));
    let schedule = Schedule::from_record(Some(&schedule), &visit.founding);
    let Some(name) = shelves.module_at(&schedule, tick) else { return Ok(None) };
    let parts = try_join_all(shelves.ids_of(name).into_iter().flatten().map(record)).await?;
    let wasm = Vec::from_iter(parts.iter().flat_map(|(_, part)| part.iter().skip(1)).copied());
    ensure!(ModuleName::of(&wasm) == Some(name), "they have just changed; try again");
    Ok(Some((Module::cached(&wasm)?, schedule.version_at(tick))))
}

/// `text` is JSON, as the game describes a verb. A bare word stands for that string.
pub fn parse_verb(visit: &Visit, text: &str) -> anyhow::Result<Vec<u8>> {
    let is_word = text.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
    let json = if is_word { format!("{text:?}") } else { text.into() };
    if visit.is_hollowmere() {
        return Ok(serde_json::from_str::<Verb>(&json).context("that is no verb")?.encode());
    }
    let (module, version) = visit.module.context("only a game's module can read its verbs")?;
    let verb = module.parse_verb(&visit.founding.context(version, Tick(0)), &json);
    let verb = verb.map_err(anyhow::Error::msg).context("that is no verb")?;
    // The rules are strangers' code, and must not get a change of keys signed.
    ensure!(!AccountVerb::claims(&verb), "the game makes that one of the engine's verbs");
    Ok(verb)
}
