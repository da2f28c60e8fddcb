//! The shipped program, run by people who follow its documents.

mod dev;
mod ending;
mod frozen;
mod guide;
mod lapsing;
mod last_tick;
mod mishaps;
mod monitoring;
mod players;
mod succession;
mod tools;
mod weaver;

use std::{fs, path::Path, sync::Arc};

use futures::future::join_all;
use guide::{Person, patiently, step, until};
use hollowmere::files::read_founding;
use hollowmere_host::watch;
use hollowmere_protocol::{
    Founding, Tick,
    account::{AccountOutcome, AccountVerb},
    keys::SecretKey,
};
use hollowmere_rules::{Outcome, VERSION_MODULE, Verb};
use rustix::process::Signal;

const PLAYERS: u32 = 50;
const NOTICE_TICKS: u64 = 5;

/// The ceremony up to the draft.
async fn draft(home: &Path) -> [Person; 4] {
    let mut operators = ["ada", "bram", "cleo", "dag"].map(|name| Person::new(home, name));
    everyone(&operators, step("card")).await;
    operators[2].set("STARTS", "1s");
    operators[2].set("NOTICE", "3s");
    // So that there is a version to amend to.
    operators[2].run(&step("assemble").replace("--out", "--rules-version 1 --out")).await;
    operators
}

async fn everyone(operators: &[Person], script: &str) -> Vec<String> {
    join_all(operators.iter().map(|operator| operator.run(script))).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn four_operators_found_a_world_run_it_restart_in_turn_amend_it_and_a_fifth_replays_it() {
    let home = tempfile::tempdir().unwrap();
    let mut operators = draft(home.path()).await;
    everyone(&operators, step("endorse")).await;
    everyone(&operators, step("seal")).await;
    operators.iter_mut().for_each(|operator| operator.start(step("run")));
    everyone(&operators, step("wait")).await;

    let founding = Arc::new(read_founding(&operators[0].folder.join("founding.json")).unwrap());
    let urls: Arc<[String]> = operators.iter().map(|operator| operator.url.clone()).collect();
    let (stop, stopped) = watch::channel(false);
    let load = (0..PLAYERS).map(|citizen| {
        tokio::spawn(players::play(players::newcomer(&founding, &urls, citizen), stopped.clone()))
    });
    let load: Vec<_> = load.collect();
    let weaver = tokio::spawn(weaver::prepare(founding.clone(), urls.clone(), PLAYERS + 1));
    let mut watcher = monitoring::has_prometheus().then(|| Person::new(home.path(), "watcher"));
    watcher.iter_mut().for_each(|watcher| monitoring::start(watcher, operators[0].admin));
    patiently("keys to change", a_citizen_lends_revokes_and_replaces_keys(&founding, &urls)).await;
    // A busy test machine may make the doctor frown, so only what it must find is asked of it.
    let (Ok(seen) | Err(seen)) = operators[0].attempt(step("look")).await;
    assert!(seen.contains("all 3 answer") && seen.contains("median of 3 witnesses"), "{seen}");
    until("all to sign", async || {
        operators[0].run("hollowmere status").await.find("signing  4 of 4")
    })
    .await;

    for turn in 0..operators.len() {
        assert!(operators[turn].stop(Signal::TERM).await.success());
        let other = &operators[(turn + 1) % 4];
        let before = other.newest_tick().await;
        until("three to go on", async || (other.newest_tick().await > before + 2).then_some(()))
            .await;
        operators[turn].start(step("run"));
        operators[turn].run(step("wait")).await;
    }

    let weaver = patiently("herbs", weaver).await.unwrap();
    an_amendment_needs_notice_and_can_be_called_off(&operators).await;
    let first_tick = operators[0].newest_tick().await + NOTICE_TICKS + 35;
    operators.iter_mut().for_each(|operator| operator.set("FIRST_TICK", first_tick));
    everyone(&operators[..2], step("amend")).await;
    until("two votes", async || {
        operators[3].run("hollowmere status").await.find("2 of 3 votes for version 2")
    })
    .await;
    operators[2].run(step("amend")).await;
    until("version 2", async || (operators[3].newest_tick().await > first_tick + 3).then_some(()))
        .await;

    patiently("a cloak", weaver.weave()).await;
    let woven_by = operators[3].newest_tick().await.max(first_tick + 3);

    if let Some(watcher) = &watcher {
        monitoring::check(watcher, operators[0].admin).await;
    }
    stop.send_replace(true);
    let diaries = patiently("the players", join_all(load)).await;
    let diaries: Vec<_> = diaries.into_iter().map(Result::unwrap).collect();
    let tries: Vec<_> = diaries.iter().flat_map(|diary| &diary.tries).collect();
    assert!(tries.iter().all(|&&(tick, is_known)| is_known == (tick >= Tick(first_tick))));
    assert!(tries.iter().any(|one| one.1) && tries.iter().any(|one| !one.1));
    let slowest = diaries.iter().map(|diary| diary.slowest_tick_ms).max().unwrap();
    println!("{} receipts; the slowest tick reached a player after {slowest} ms", tries.len());

    let mut fifth = Person::new(home.path(), "eve");
    fifth.set("URL", &operators[3].url);
    fifth.start(step("follow"));
    fifth.reaches_phase("following").await;
    assert_eq!(guide::get(&fifth.url).await.unwrap().0, 200, "a follower serves the page");
    assert_eq!(read_founding(&fifth.folder.join("founding.json")).unwrap().id(), founding.id());
    fifth.run(step("replay")).await;
    let across = format!("hollowmere replay --from \"$URL\" --to {woven_by}");
    fifth.run(&across).await;

    witnesses_that_lack_a_version_stop_at_its_tick_and_say_why(&operators).await;
    for operator in &operators {
        let key = fs::read_to_string(operator.folder.join("witness.key")).unwrap();
        assert!(!operator.log().contains(key.trim().rsplit(':').next().unwrap()));
    }
}

async fn a_citizen_lends_revokes_and_replaces_keys(founding: &Arc<Founding>, urls: &Arc<[String]>) {
    use hollowmere_client::Event;
    let [first, bot, second] = [1, 2, 3].map(|seed| SecretKey::from_seed(&[seed; 32]));
    let with = |key| players::player(founding, urls, PLAYERS, key);
    let outcome_of = async |key, verb| players::outcome_of(&mut with(key), verb).await;
    let plays = async |key, verb| {
        assert!(Outcome::decode(&outcome_of(key, verb).await).unwrap().changed_state());
    };
    let changes_keys = async |key, verb: AccountVerb| {
        assert_eq!(outcome_of(key, verb.encode()).await, AccountOutcome::KeysChanged.encode());
    };
    let greeting = || Verb::Say { text: "hello".into() };
    plays(&first, AccountVerb::Join { name: "keyholder".into() }.encode()).await;
    changes_keys(&first, AccountVerb::AddKey { key: bot.public(), owner: false }).await;
    plays(&bot, greeting().encode()).await;
    changes_keys(&first, AccountVerb::ReplaceKey { key: second.public() }).await;
    changes_keys(&second, AccountVerb::RevokeKey { key: bot.public() }).await;
    for key in [&first, &bot] {
        let mut player = with(key);
        player.next_tick().await;
        player.next_tick().await;
        player.act(greeting().encode()).unwrap();
        loop {
            match player.next().await {
                Event::Refused(refusal) => {
                    break assert_eq!(
                        refusal.reason,
                        hollowmere_protocol::api::Reason::Unauthorised
                    );
                }
                Event::Settled { fate, .. } => panic!("a revoked key's action ended as {fate:?}"),
                _ => {}
            }
        }
    }
}

async fn an_amendment_needs_notice_and_can_be_called_off(operators: &[Person]) {
    let vote = |first_tick| format!("hollowmere amend --rules-version 2 --first-tick {first_tick}");
    let status = async || operators[3].run("hollowmere status").await;
    let now = operators[0].newest_tick().await;
    operators[0].is_refused(&vote(now + NOTICE_TICKS), "needs 5 ticks of notice").await;
    everyone(&operators[..3], &vote(now + 10_000)).await;
    everyone(&operators[..2], step("against")).await;
    until("two against", async || status().await.find("(2 of 3 votes to call it off)")).await;
    operators[3].run(step("against")).await;
    until("the call-off", async || (!status().await.contains("is adopted")).then_some(())).await;
}

async fn witnesses_that_lack_a_version_stop_at_its_tick_and_say_why(operators: &[Person]) {
    let (version, first_tick) =
        (VERSION_MODULE + 1, operators[0].newest_tick().await + NOTICE_TICKS + 25);
    let vote = format!("hollowmere amend --rules-version {version} --first-tick {first_tick}");
    operators[0].is_refused(&vote, "install the one you vote for first").await;
    everyone(&operators[1..], &format!("{vote} --force")).await;
    let why = format!("tick {first_tick} needs version {version} of the rules");
    for operator in operators {
        let health = operator.reaches_phase("stopped").await;
        assert!(health["meaning"].as_str().unwrap().contains(&why), "{health}");
        until("the last tick", async || {
            (operator.newest_tick().await == first_tick - 1).then_some(())
        })
        .await;
        assert_eq!(operator.admin("/health").await.unwrap().0, 503);
        assert!(
            operator.admin("/status").await.unwrap().1["status"]["attested"].as_u64().unwrap()
                < first_tick
        );
        operator.logs(&why).await;
    }
}

#[tokio::test]
async fn a_wrong_draft_key_record_or_folder_is_refused_with_what_to_do() {
    let home = tempfile::tempdir().unwrap();
    let mut operators = draft(home.path()).await;
    let ada = &operators[0];
    ada.is_refused("hollowmere init ada", "cannot create the key file").await;
    ada.run(r#"sed 's/"seed": "1"/"seed": "2"/' "$SHARED/draft.json" > rigged.json"#).await;
    ada.is_refused("hollowmere found endorse rigged.json", "do not endorse it").await;
    everyone(&operators[..3], step("endorse")).await;
    ada.is_refused(step("seal"), "endorsements are missing from: dag").await;
    ada.is_refused(r#"hollowmere witness --founding "$SHARED/draft.json""#, "get a sealed record")
        .await;
    operators[3].run(step("endorse")).await;
    everyone(&operators, step("seal")).await;

    operators[0].is_refused(step("endorse"), "is sealed already").await;

    operators[0].start(step("run"));
    let ada = &operators[0];
    until("a start", async || ada.admin("/ready").await.filter(|ready| ready.0 == 503)).await;
    assert_eq!(ada.admin("/status?tick=1").await.unwrap().0, 400);
    ada.is_refused("hollowmere witness", "data/log is in use").await;
    ada.is_refused("hollowmere witness --log-folder a --state-folder b", "stop what has that port")
        .await;
    ada.is_refused("hollowmere doctor", "too few for a quorum: no answer from bram, cleo, dag")
        .await;
    assert!(operators[0].stop(Signal::TERM).await.success());

    let ada = &operators[0];
    ada.run("hollowmere init stranger --dir other; sed 's/Hollowmere/Elsewhere/' founding.json > other.json").await;
    for (flags, advice) in [
        ("--key other/witness.key", "use the key whose card you published"),
        ("--key ../bram/witness.key", "use the same `key` as then"),
        ("--key ada.card.json", "is not a witness's key file"),
        ("--founding other.json", "use that world's record"),
        ("--log-folder data/state --state-folder data/log", "swapped"),
        ("--index-hours 1", "set `index_hours` on a follower"),
        ("--addresses nowhere.txt", "a line of `NAME HOST:PORT [URL]`"),
    ] {
        ada.is_refused(&format!("hollowmere witness {flags}"), advice).await;
    }
    ada.is_refused(
        "echo 'treads = 2' >> hollowmere.toml; hollowmere witness",
        "unknown field `treads`",
    )
    .await;
    ada.is_refused(
        "hollowmere found endorse --config other/hollowmere.toml ../shared/draft.json",
        "none of the cards",
    )
    .await;
}
