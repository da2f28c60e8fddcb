//! What operators' votes do on real witnesses, and what the commands say of them.

use futures::future::join_all;
use hollowmere_governance::upgrades::UPGRADES_ID;
use rustix::process::Signal;

use crate::{
    founded, founded_by,
    guide::{Person, get, step, until},
    says, signs_on, start,
    stored::{unpack, vouches_if_asked},
};

async fn status(operator: &Person) -> String {
    until("a status", async || operator.attempt("hollowmere status").await.ok()).await
}

#[tokio::test]
async fn a_withdrawal_by_name_takes_back_the_vote_to_remove_that_witness_or_says_why_not() {
    let (_home, mut operators) =
        founded_by(["ada", "bram", "cleo", "dag", "eve"], step("assemble")).await;
    start(&mut operators, step("run")).await;
    let (ada, remove) = (&operators[0], "hollowmere nominate --remove eve");
    ada.run(remove).await;
    let hint = "`--withdraw remove` takes back your vote to remove the seats of eve";
    ada.is_refused("hollowmere nominate --withdraw dag", hint).await;
    let said = ada.run("hollowmere nominate --withdraw eve").await;
    assert!(said.contains("your vote to remove the seats of eve is withdrawn"));

    join_all(operators[1..4].iter().map(|operator| operator.run(remove))).await;
    says(ada, "nominee  3 of 4 votes remove the seats of eve").await;
    ada.run(remove).await;
    says(ada, "accepted there are no seats for eve").await;
    ada.is_refused("hollowmere nominate --withdraw eve", "too late").await;
    let said = operators[1].run("hollowmere nominate --remove dag 2>&1").await;
    assert!(said.contains("That is accepted, and holds from tick"), "{said}");
}

#[tokio::test]
async fn an_operator_votes_while_players_have_all_the_places() {
    let (home, mut operators) = founded().await;
    join_all(operators.iter().map(|it| it.run("echo 'players = 1' >> hollowmere.toml"))).await;
    start(&mut operators, step("run")).await;
    let ada = &operators[0];
    let mut watchers = ["one", "two", "three", "four"].map(|name| Person::new(home.path(), name));
    for (watcher, operator) in watchers.iter_mut().zip(&operators) {
        watcher.start(&format!("hollowmere watch --at {}", operator.url));
        let url = format!("{}/v1/status", operator.url);
        until("a full gateway", async || get(&url).await.filter(|it| it.1["players"] == 1)).await;
    }
    let said = ada.run("hollowmere amend --tick-work 52000 --first-tick 1000000").await;
    assert!(said.contains("Counted in tick"), "{said}");
}

#[tokio::test]
async fn a_removal_waits_while_too_few_of_those_who_stay_are_running() {
    let names = ["ada", "bram", "cleo", "dag", "eve", "finn", "gus"];
    let (_home, mut operators) = founded_by(names, step("assemble")).await;
    start(&mut operators, step("run")).await;
    let remove = "hollowmere nominate --remove eve finn gus";
    let [cleo, dag, ..] = &mut operators[2..] else { unreachable!() };
    for operator in [cleo, dag] {
        operator.run(remove).await;
        operator.stop(Signal::KILL).await;
    }
    join_all([0, 1, 4, 5, 6].map(|at| operators[at].run(remove))).await;
    says(&operators[0], "it waits until 1 more of those who stay are signing").await;
    signs_on(&operators[0]).await;
    assert!(!status(&operators[0]).await.contains("accepted"));

    operators[2].start(step("run"));
    says(&operators[0], "accepted there are no seats for eve, finn, gus").await;
}

/// Three running seats of the world that 93ed34e left, and its fourth.
async fn all_but_one_upgraded(home: &std::path::Path) -> Option<([Person; 3], Person)> {
    let [ada, bram, cleo, _, eve, ..] = unpack("93ed34e", home).await?;
    let mut early = [ada, bram, cleo];
    early.iter_mut().for_each(|operator| operator.start(step("run")));
    join_all(early.iter().map(vouches_if_asked)).await;
    Some((early, eve))
}

/// The clock also lags for a moment at each switch: `status` shows the new seats before their first tick is due.
#[tokio::test]
async fn a_newcomer_votes_although_by_its_clock_it_has_no_seat_yet() {
    let home = tempfile::tempdir().unwrap();
    let Some(([ada, _bram, _cleo], mut eve)) = all_but_one_upgraded(home.path()).await else {
        return;
    };
    let offset_s: i64 = eve.get("FAKETIME").parse().unwrap();
    eve.set("FAKETIME", format!("{:+}", offset_s - 86_400));
    eve.run("hollowmere nominate --citizen-slots 1000000").await;
    says(&ada, "nominee  1 of 3 votes").await;
}

#[tokio::test]
async fn a_released_world_gets_the_corrected_counting_once_its_last_seat_has_upgraded() {
    let home = tempfile::tempdir().unwrap();
    let Some((early, mut eve)) = all_but_one_upgraded(home.path()).await else { return };
    says(&early[0], "until these seats have upgraded, or are gone: eve\n").await;
    let url = format!("{}/v1/entities/{UPGRADES_ID}", early[0].url);
    let is_corrected =
        async || Some(!get(&url).await.filter(|it| it.0 == 200)?.1["record"].is_null());
    assert!(!until("an answer", is_corrected).await);

    eve.start(step("run"));
    until("the corrected counting", async || is_corrected().await.filter(|&it| it)).await;
    signs_on(&eve).await;
    assert!(!status(&eve).await.contains("upgrade 1"));
    eve.run(step("replay")).await;
    let bars_old_builds =
        async || eve.attempt(r#"grep '"format":[3-9]' data/log/label"#).await.ok();
    until("a label that the releases refuse", bars_old_builds).await;
}
