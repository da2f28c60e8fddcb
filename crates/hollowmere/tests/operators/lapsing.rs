//! A citizen lapses, and the next holder of its id adds its public keys, which takes nobody's consent.

use std::{fs, path::Path, sync::Arc};

use hollowmere::files::read_founding;
use hollowmere_bot::{Bot, Error, rules::Verb};
use hollowmere_client::{ActError, Config, Fate, Follow, Player};
use hollowmere_protocol::{
    account::{self, AccountVerb},
    keys::SecretKey,
};
use serde_json::Value;

use crate::{
    draft, everyone,
    guide::{Person, step, until},
};

/// With ticks of 200 ms and 25 slots, so that a lapse takes 20 s.
async fn found(home: &Path) -> [Person; 4] {
    let mut operators = draft(home).await;
    let assemble = step("assemble").replace("--out", "--citizen-slots 25 --out");
    let faster = r#"sed -i 's/"tick_ms": 600/"tick_ms": 200/' "$SHARED/draft.json""#;
    operators[2].run(&format!("rm \"$SHARED/draft.json\"\n{assemble}\n{faster}")).await;
    everyone(&operators, step("endorse")).await;
    everyone(&operators, step("seal")).await;
    operators.iter_mut().for_each(|operator| operator.start(step("run")));
    everyone(&operators, step("wait")).await;
    operators
}

fn read(file: &Path) -> (u32, [u8; 32]) {
    let file: Value = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    let secret = hex::decode(file["secret"].as_str().unwrap()).unwrap();
    (file["citizen"].as_u64().unwrap() as u32, secret.try_into().unwrap())
}

async fn take_over(operators: &[Person], citizen: u32, adopted: Option<[u8; 32]>) {
    let founding = Arc::new(read_founding(&operators[0].folder.join("founding.json")).unwrap());
    let urls = operators.iter().map(|operator| operator.url.clone()).collect();
    let key = Some(SecretKey::from_seed(&[6; 32]));
    let config = Config::new(Follow::Citizen(citizen), key, vec![0, 1, 2, 3]);
    let mut thief = Player::new(founding.clone(), urls, config);
    loop {
        let seen = thief.next_tick().await;
        let record = seen.record.as_ref().map(|(_, record)| &record[..]);
        let is_taken = record.is_some_and(|record| !record.is_empty());
        if is_taken && account::is_open(&founding.world, record, seen.tick()) {
            break;
        }
    }
    let key = adopted.map(|secret| SecretKey::from_seed(&secret).public());
    let adopt = key.map(|key| AccountVerb::AddKey { key, owner: true });
    for verb in [AccountVerb::Join { name: "Ada".into() }].into_iter().chain(adopt) {
        // An action lives for only 4 s here.
        while !matches!(thief.perform(verb.encode()).await.unwrap().1, Fate::Applied { .. }) {}
    }
}

/// Returns the person who has the file, once it has been shown a tick after the take-over.
async fn lapse(home: &Path, operators: &[Person], file: &str) -> Person {
    let mut ada = Person::new(home, "player");
    ada.set("URL", &operators[0].url);
    until("a join", async || ada.attempt(r#"hollowmere join Ada --at "$URL""#).await.ok()).await;
    until("a grant", async || ada.attempt("hollowmere act grant helper.json").await.ok()).await;
    let (citizen, secret) = read(&ada.folder.join(file));
    take_over(operators, citizen, Some(secret)).await;
    let thief = SecretKey::from_seed(&[6; 32]).public().to_string();
    let own = SecretKey::from_seed(&secret).public().to_string();
    let look = format!("hollowmere look entity {citizen} --json --as {file}");
    let has_both = |seen: &String| seen.contains(&thief) && seen.contains(&own);
    until("the take-over", async || ada.attempt(&look).await.ok().filter(has_both)).await;
    ada
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_next_holder_of_an_id_cannot_adopt_the_key_that_joined() {
    let home = tempfile::tempdir().unwrap();
    let operators = found(home.path()).await;
    let ada = lapse(home.path(), &operators, "citizen.json").await;
    for command in ["look me", "act say mine"] {
        let refused = async || ada.attempt(&format!("hollowmere {command}")).await.unwrap_err();
        until(command, async || refused().await.find("may not act")).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_next_holder_of_an_id_cannot_adopt_a_key_that_never_acted() {
    let home = tempfile::tempdir().unwrap();
    let operators = found(home.path()).await;
    let ada = lapse(home.path(), &operators, "helper.json").await;
    let look = async || ada.attempt("hollowmere look me --as helper.json").await;
    let is_final =
        |said: &Result<_, String>| said.as_ref().err().is_none_or(|it| it.contains("may not"));
    let said = until("an answer", async || Some(look().await).filter(is_final)).await;
    assert!(said.is_err(), "the next holder is taken for one's own");

    for file in ["helper.json", "citizen.json"] {
        let (citizen, secret) = read(&ada.folder.join(file));
        let rejoined = Bot::rejoin(&operators[0].url, None, citizen, secret).await;
        assert!(matches!(rejoined, Err(Error::Stranger)), "{file}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bot_that_has_lapsed_does_not_take_the_next_holder_for_itself() {
    let home = tempfile::tempdir().unwrap();
    let operators = found(home.path()).await;
    let mut bot =
        until("a join", async || Bot::join(&operators[0].url, None, "Bot").await.ok()).await;
    let citizen = bot.citizen;
    let watch = async {
        while bot.me().name == "Bot" {
            bot.next_tick().await?;
        }
        Ok(())
    };
    let (watched, ()) = tokio::join!(watch, take_over(&operators, citizen, None));
    assert!(matches!(watched, Err(Error::Stranger)), "{watched:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_never_acted_is_accepted_in_a_world_that_is_old_enough_for_a_lapse() {
    let home = tempfile::tempdir().unwrap();
    let operators = found(home.path()).await;
    let url = &operators[0].url;
    let mut watcher = until("a join", async || Bot::join(url, None, "Bot").await.ok()).await;
    while watcher.now() <= 100 {
        watcher.next_tick().await.unwrap();
    }
    let mut ada = Person::new(home.path(), "player");
    ada.set("URL", url);
    until("a join", async || ada.attempt(r#"hollowmere join Ada --at "$URL""#).await.ok()).await;
    until("a grant", async || ada.attempt("hollowmere act grant helper.json").await.ok()).await;
    until("a look", async || ada.attempt("hollowmere look me --as helper.json").await.ok()).await;

    let path = ada.folder.join("helper.json");
    let (citizen, secret) = read(&path);
    let file: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let safe_until = file["safe_until"].as_u64().unwrap();
    Bot::rejoin_with_new_key(url, None, citizen, secret, safe_until).await.unwrap();
}

/// A witness could hold the action back until it has taken the id and added the key.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_action_is_signed_that_could_fall_to_the_next_holder() {
    let home = tempfile::tempdir().unwrap();
    let operators = found(home.path()).await;
    let mut ada = Person::new(home.path(), "player");
    ada.set("URL", &operators[0].url);
    until("a join", async || ada.attempt(r#"hollowmere join Ada --at "$URL""#).await.ok()).await;
    let mut bot =
        until("a join", async || Bot::join(&operators[0].url, None, "Bot").await.ok()).await;
    let joined = bot.now();
    while bot.now() <= joined + 100 {
        bot.next_tick().await.unwrap();
    }
    let said = bot.act(Verb::Say { text: "back".into() }).await;
    assert!(matches!(said, Err(Error::Act(ActError::Lapsed))), "{said:?}");
    let refused = async || ada.attempt("hollowmere act say back").await.unwrap_err();
    until("a refusal", async || refused().await.find("has lapsed")).await;
}
