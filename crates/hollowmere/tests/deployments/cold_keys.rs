//! A seat of a released world adopts a cold key, votes with it, and replaces a stolen hot key alone.

use axum::{
    Router,
    body::Bytes,
    http::{Method, Uri},
};
use futures::future::join_all;
use hollowmere_governance::{
    amendment::Amendment,
    cold_keys::{COLD_KEYS_ID, ColdKeys, Custody, FRESH_TICKS},
    pledges::{Statements, pledger_id},
};
use hollowmere_protocol::{EntityProof, Tick, decode};
use rustix::process::Signal;
use serde_json::Value;
use std::fs;

use crate::{
    founded, founded_by, founded_with, founding_of,
    guide::{Person, get, step, until},
    http, says, signs_on, start,
    stored::{unpack, vouches_if_asked},
};

/// Carries the operator's ballot to the offline machine and back, and casts it. Returns what the signer saw.
pub async fn cast(operator: &Person, offline: &Person) -> String {
    let ballot = operator.folder.join("ballot.json").display().to_string();
    offline.run(&format!("cp '{ballot}' .")).await;
    let shown = offline.run(step("cold-sign")).await;
    offline.run(&format!("cp ballot.json '{ballot}'")).await;
    operator.run(step("cold-submit")).await;
    shown
}

pub async fn new_key(offline: &Person) -> String {
    offline.run(step("cold-new")).await.lines().next().unwrap().into()
}

#[tokio::test]
async fn a_founder_votes_by_ballots_that_its_cold_key_signs_elsewhere() {
    let (home, mut operators) = founded().await;
    let [offline, second] = ["offline", "second"].map(|name| Person::new(home.path(), name));
    let key = new_key(&offline).await;
    let init = format!("hollowmere init ada --dir other --cold-key {key}; cp other/*.toml .");
    operators[0].run(&init).await;
    start(&mut operators, step("run")).await;
    let [ada, bram, ..] = &operators;
    says(bram, "cold     1 of 4 seats vote by a cold key; yours has none").await;

    let vote = "hollowmere amend --tick-work 52000 --first-tick 1000000";
    assert!(ada.run(vote).await.contains("NOT CAST YET"));
    ada.is_refused(step("cold-submit"), "not signed").await;
    ada.is_refused("hollowmere cold sign ballot.json --secret witness.key", "not a cold key").await;
    assert!(cast(ada, &offline).await.contains("vote   a cap of 52000 from tick 1000000"));
    says(bram, "1 of 3 votes for a cap of 52000").await;
    ada.is_refused(step("cold-submit"), "has been cast already").await;

    // Of two ballots, the one that was made later wins, and is not taken for cast.
    ada.run(&format!("{vote} --ballot earlier.json")).await;
    signs_on(ada).await;
    ada.run(step("against")).await;
    offline.run("hollowmere cold sign ../ada/earlier.json").await;
    ada.run("hollowmere cold submit earlier.json").await;
    cast(ada, &offline).await;

    ada.run(&format!("hollowmere cold replace {}", new_key(&second).await)).await;
    cast(ada, &offline).await;
    says(ada, "YOURS IS NOT YOUR `cold_key`").await;
    ada.run(step("against")).await;
    assert!(cast(ada, &second).await.contains("keep the rules in force"));
}

#[tokio::test]
async fn founders_who_have_cold_keys_still_vote_to_share_history_by_their_settings() {
    // With overdue ticks, an adoption is tried again sooner than the vote.
    let earlier = r#"STARTS=$(date -u -d '-120 sec' +%FT%TZ)"#;
    let (home, mut operators) = founded_with(&[earlier, step("assemble")].join("\n")).await;
    let offline = Person::new(home.path(), "offline");
    let key = new_key(&offline).await;
    let set = format!(r#"printf 'cold_key = "{key}"\nshare_history = true\n' >> hollowmere.toml"#);
    join_all(operators.iter().map(|operator| operator.run(&set))).await;
    start(&mut operators, step("run")).await;
    says(&operators[0], "4 of 4 seats vote by a cold key").await;
    let founding = founding_of(&operators[0]);
    for seat in 0..4 {
        let record =
            until("an answer", async || record(&operators[0], pledger_id(seat)).await).await;
        assert!(Statements::of(Some(&record), seat, Tick(1), &founding).vote.is_some());
    }

    // The next cold key deletes that vote, and the setting cannot cast it again.
    let ada = &operators[0];
    ada.run(&format!("hollowmere cold replace {}", new_key(ada).await)).await;
    cast(ada, &offline).await;
    says(ada, "so `share_history` does nothing. Run `hollowmere share-history`").await;
}

/// Starts the world, and waits until the first operator votes by a cold key that is in its own folder.
async fn start_cold(operators: &mut [Person]) {
    let key = new_key(&operators[0]).await;
    operators[0].set("COLD_KEY", key);
    operators[0].run(step("cold-adopt")).await;
    start(operators, step("run")).await;
    says(&operators[0], "yours does").await;
}

#[tokio::test]
async fn a_ballot_goes_on_only_after_its_own_first_half() {
    let (home, mut operators) =
        founded_by(["ada", "bram", "cleo", "dag", "eve"], step("assemble")).await;
    start_cold(&mut operators).await;
    Person::new(home.path(), "nia").run("hollowmere init nia").await;
    let (ada, sign, submit) = (&operators[0], step("cold-sign"), step("cold-submit"));
    let replace = "--seat eve --card ../nia/nia.card.json --address 127.0.0.1:1";
    for what in ["--remove eve", replace] {
        ada.run(&format!("hollowmere nominate {what}\n{sign}\n{submit}")).await;
    }
    let path = ada.folder.join("ballot.json");
    // Ballots that are made in one tick get one number.
    let make = async |what: &str, number: &mut Option<Value>| {
        ada.run(&format!("hollowmere nominate {what}")).await;
        let mut ballot: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        ballot["first_sequence"] = number.get_or_insert(ballot["first_sequence"].take()).clone();
        ballot.to_string()
    };
    for (other, is_first_half) in [(replace, false), ("--withdraw remove", true)] {
        let mut number = None;
        let withdrawal = make("--withdraw eve", &mut number).await;
        fs::write(&path, make(other, &mut number).await).unwrap();
        ada.run(&format!("{sign}\n{submit}")).await;
        fs::write(&path, withdrawal).unwrap();
        let said = ada.attempt(&format!("{sign}\n{submit}")).await;
        assert_eq!(said.is_ok(), is_first_half, "{said:?}");
    }
    ada.is_refused("hollowmere nominate --withdraw eve", "no nomination to withdraw").await;
}

#[tokio::test]
async fn a_ballot_for_an_amendment_that_comes_too_late_fails() {
    let (_home, mut operators) = founded().await;
    start_cold(&mut operators).await;
    let ada = &operators[0];
    let said = ada.run("hollowmere amend --tick-work 52000 --first-tick 1000000").await;
    assert!(said.contains("It must be cast by tick"), "{said}");
    // The same as if the time had passed.
    let late = Amendment { version: 0, first_tick: Tick(1), tick_work: 52_000 };
    let path = ada.folder.join("ballot.json");
    let mut ballot: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    ballot["votes"][0]["verb"] = hex::encode(late.verb()).into();
    fs::write(&path, ballot.to_string()).unwrap();
    ada.run(step("cold-sign")).await;
    ada.is_refused(step("cold-submit"), "tick 1 is too soon").await;
}

#[tokio::test]
async fn a_cold_withdrawal_that_comes_too_late_fails() {
    let (_home, mut operators) =
        founded_by(["ada", "bram", "cleo", "dag", "eve"], step("assemble")).await;
    start_cold(&mut operators).await;
    let (ada, remove) = (&operators[0], "hollowmere nominate --remove eve");
    let (sign, submit) = (step("cold-sign"), step("cold-submit"));
    for script in [remove, sign, submit, "hollowmere nominate --withdraw eve", sign] {
        ada.run(script).await;
    }
    join_all(operators[1..4].iter().map(|operator| operator.run(remove))).await;
    says(ada, "accepted there are no seats for eve").await;
    ada.is_refused(submit, "too late").await;
}

#[tokio::test]
async fn a_ballot_is_not_given_up_while_a_copy_that_was_sent_can_still_count() {
    let (home, mut operators) = founded().await;
    start_cold(&mut operators).await;
    let (ada, courier) = (&operators[0], Person::new(home.path(), "courier"));
    ada.run(&[step("against"), step("cold-sign")].join("\n")).await;

    // The courier's only port lets no action through for 40 ticks, as the ticks after a halt carry none.
    let (has_sent, mut sent) = tokio::sync::watch::channel(false);
    let (open, is_open) = tokio::sync::watch::channel(false);
    let url = ada.url.clone();
    let relay = move |method: Method, uri: Uri, body: Bytes| async move {
        if uri.path().ends_with("/actions") && !*is_open.borrow() {
            has_sent.send_replace(true);
            return Bytes::new();
        }
        let answer = http().request(method, format!("{url}{uri}")).body(body).send().await;
        answer.unwrap().bytes().await.unwrap()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let submit = format!(
        "cp ../ada/{{founding,ballot}}.json .; hollowmere cold submit ballot.json --follow http://{}",
        listener.local_addr().unwrap()
    );
    tokio::spawn(axum::serve(listener, Router::new().fallback(relay)).into_future());
    let opening = async {
        sent.changed().await.unwrap();
        let due = ada.newest_tick().await + 40;
        until("40 ticks", async || (ada.newest_tick().await >= due).then_some(())).await;
        open.send_replace(true);
    };
    let (said, ()) = tokio::join!(courier.run(&submit), opening);
    assert!(said.contains("Counted in tick"), "{said}");
}

async fn record(witness: &Person, id: u32) -> Option<Vec<u8>> {
    let (_, entity) = get(&format!("{}/v1/entities/{id}", witness.url)).await?;
    let proof: EntityProof = decode(&hex::decode(entity["proof"].as_str()?).unwrap()).unwrap();
    Some(proof.record.to_vec())
}

/// The first seat's, as this witness shows it.
async fn custody(witness: &Person) -> Option<Custody> {
    Some(ColdKeys::from_record(Some(&record(witness, COLD_KEYS_ID).await?))?.custody(0))
}

async fn with_old_seats(notice: &str) -> (tempfile::TempDir, [Person; 4]) {
    // A seat's first ticks, in which an adoption needs no notice, are all due at once.
    let earlier = r#"STARTS=$(date -u -d '-205 sec' +%FT%TZ)"#;
    let quicker = r#"sed -i 's/"tick_ms": 600/"tick_ms": 200/' "$SHARED/draft.json""#;
    let (home, mut operators) =
        founded_with(&[earlier, &format!("NOTICE={notice}"), step("assemble"), quicker].join("\n"))
            .await;
    start(&mut operators, step("run")).await;
    let bram = &operators[1];
    until("an old seat", async || (bram.newest_tick().await > FRESH_TICKS).then_some(())).await;
    (home, operators)
}

#[tokio::test]
async fn a_nomination_in_the_notice_of_an_adoption_says_when_it_ends() {
    let (_home, mut operators) = with_old_seats("3600s").await;
    let ada = &mut operators[0];
    ada.stop(Signal::TERM).await;
    ada.set("COLD_KEY", new_key(ada).await);
    ada.run(step("cold-adopt")).await;
    ada.start(step("run"));
    until("the announcement", async || custody(ada).await).await;
    signs_on(ada).await;
    let said = ada.run("hollowmere init eve --dir eve; hollowmere nominate --seat dag --card eve/eve.card.json \
 --address 127.0.0.1:1 --url http://127.0.0.1:1").await;
    assert!(said.contains("which ends this vote"), "{said}");
}

#[tokio::test]
async fn the_owner_calls_off_a_thiefs_cold_key_although_the_thiefs_copy_has_the_seats_links() {
    let (home, mut operators) = with_old_seats("3s").await;
    let [ada, bram, ..] = &mut operators;
    ada.stop(Signal::TERM).await;

    let mut thief = Person::new(home.path(), "thief");
    thief.run("cp -p ../ada/{witness.key,hollowmere.toml,founding.json,addresses.txt} .").await;
    thief.set("COLD_KEY", new_key(&thief).await);
    thief.run(step("cold-adopt")).await;
    thief.start(step("run"));
    until("the announcement", async || custody(bram).await).await;
    // A copy that meets its twin before it has voted never gets the seat's lane.
    signs_on(&thief).await;

    ada.start(step("run"));
    until("a call-off", async || match custody(bram).await? {
        Custody::Announced { next_sequence, .. } => (next_sequence > 1).then_some(()),
        custody => panic!("the thief has won: {custody:?}"),
    })
    .await;
    ada.logs("calling that off").await;
    signs_on(&thief).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a hand-over's notice takes two minutes"]
async fn a_seat_that_93ed34e_founded_adopts_a_cold_key_and_replaces_its_hot_key_alone() {
    let home = tempfile::tempdir().unwrap();
    let Some(people) = unpack("93ed34e", home.path()).await else { return };
    let [ada, bram, cleo, mut heir, eve, ..] = people;
    let (mut operators, offline) = ([ada, bram, cleo, eve], Person::new(home.path(), "offline"));
    let key = new_key(&offline).await;
    operators[0].set("COLD_KEY", &key);
    operators[0].run(step("cold-adopt")).await;
    operators.iter_mut().for_each(|operator| operator.start(step("run")));
    join_all(operators.iter().map(vouches_if_asked)).await;
    says(&operators[0], "yours does").await;

    // The old witness runs on, as a thief's would, and nothing here uses its folder.
    heir.run(r#"cp ../bram/addresses.txt "$SHARED/all.address""#).await;
    for (variable, value) in [
        ("NAME", "ada-2"),
        ("OLD_NAME", "ada"),
        ("COLD_KEY", &key),
        ("WORLD_URL", &operators[1].url),
    ] {
        heir.set(variable, value);
    }
    heir.run(step("newcomer")).await;
    heir.start(step("run"));
    heir.run(step("rotate")).await;
    assert!(cast(&heir, &offline).await.contains("give the seat of ada to the card"));
    operators[0].reaches_phase("retired").await;
    signs_on(&heir).await;
    says(&heir, "yours does").await;
    heir.run(step("replay")).await;
}
