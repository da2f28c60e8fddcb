//! What every operator sees of the others: builds, turnout and twins.

use std::sync::Arc;

use futures::future::join_all;
use hollowmere_host::watch;
use rustix::process::Signal;

use crate::{
    founded, founding_of,
    guide::{Person, get, patiently, step, until},
    metric, players, says, signs_on, start,
};

async fn count(watcher: &Person, what: &str, of: &Person) -> f64 {
    metric(watcher, &format!("witness_{what}{{witness=\"{}\"}}", of.get("NAME"))).await
}

/// `EARLIER_BUILD` may name the program to upgrade from. Otherwise that is this one with another hash.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_builds_run_together_under_load_and_all_see_who_runs_which_and_who_was_away() {
    let (_home, mut operators) = founded().await;
    let earlier = std::env::var("EARLIER_BUILD").unwrap_or(env!("CARGO_BIN_EXE_hollowmere").into());
    operators[0].run(&format!("cp '{earlier}' ../earlier; echo >> ../earlier")).await;
    operators[0].start(step("run"));
    operators[1..].iter_mut().for_each(|operator| operator.start("exec ../earlier witness"));
    join_all(operators.iter().map(signs_on)).await;
    let founding = founding_of(&operators[0]);
    let urls: Arc<[String]> = operators.iter().map(|operator| operator.url.clone()).collect();
    let (stop, stopped) = watch::channel(false);
    let load = Vec::from_iter((0..20).map(|citizen| {
        tokio::spawn(players::play(players::newcomer(&founding, &urls, citizen), stopped.clone()))
    }));

    for (turn, left) in (1..).zip([": bram, cleo, dag\n", ": cleo, dag\n", ": dag\n"]) {
        says(&operators[0], left).await;
        let missed = count(&operators[0], "ticks_missed_total", &operators[turn]).await;
        assert!(operators[turn].stop(Signal::TERM).await.success());
        // But for the last turn, these ticks need the signatures of both builds.
        until("misses", async || {
            let now = count(&operators[0], "ticks_missed_total", &operators[turn]).await;
            (now >= missed + 3.0).then_some(())
        })
        .await;
        let signed = count(&operators[0], "ticks_signed_total", &operators[turn]).await;
        operators[turn].start(step("run"));
        until("signatures", async || {
            let now = count(&operators[0], "ticks_signed_total", &operators[turn]).await;
            (now >= signed + 3.0).then_some(())
        })
        .await;
    }
    says(&operators[0], ": all 4 that are reached").await;
    says(&operators[0], "dag: signed ").await;
    stop.send_replace(true);
    for diary in patiently("the players", join_all(load)).await {
        assert!(!diary.unwrap().tries.is_empty());
    }

    let (_, report) = operators[0].admin("/status").await.unwrap();
    let leader = report["status"]["leader"].as_u64().unwrap() as usize;
    let url = format!("{}/v1/turnout", operators[(leader + 1) % 4].url);
    let failed = async || get(&url).await.unwrap().1[leader]["terms_failed"].as_u64().unwrap();
    let before = failed().await;
    operators[leader].stop(Signal::KILL).await;
    until("a failed term", async || (failed().await > before).then_some(())).await;
}

#[tokio::test]
async fn every_operator_sees_a_twin_and_nobody_takes_a_restart_for_one() {
    let (home, mut operators) = founded().await;
    start(&mut operators, step("run")).await;
    operators[0].stop(Signal::KILL).await;
    operators[0].start(step("run"));
    signs_on(&operators[0]).await;
    for other in &operators[1..] {
        assert_eq!(count(other, "twin", &operators[0]).await, 0.0);
    }

    let mut copy = Person::new(home.path(), "copy");
    copy.run("cp -p ../ada/{witness.key,hollowmere.toml,founding.json,addresses.txt} .").await;
    copy.start(step("run"));
    for other in &operators[1..] {
        says(other, "TWIN     two processes used the key of ada").await;
    }
    operators[0].stop(Signal::TERM).await;
    signs_on(&copy).await;
    assert_eq!(count(&operators[1], "twin", &operators[0]).await, 1.0, "the copy looks healthy");
}

#[tokio::test]
async fn a_key_from_a_pipe_or_a_credential_signs_and_is_sure_of_its_log_after_a_kill() {
    let (_home, mut operators) = founded().await;
    let hand_in = "mkdir credentials; mv witness.key credentials; chmod -R a-w credentials";
    join_all(operators[..2].iter().map(|operator| operator.run(hand_in))).await;
    operators[1].set("CREDENTIALS_DIRECTORY", operators[1].folder.join("credentials").display());
    let scripts = [
        "exec hollowmere witness --key <(cat credentials/witness.key)",
        r#"exec hollowmere witness --key "$CREDENTIALS_DIRECTORY/witness.key""#,
        step("run"),
    ];
    // With the fourth away, one sure witness could not carry two that are unsure.
    for _ in 0..2 {
        operators.iter_mut().zip(scripts).for_each(|(operator, script)| operator.start(script));
        join_all(operators[..3].iter().map(signs_on)).await;
        join_all(operators[..3].iter_mut().map(|operator| operator.stop(Signal::KILL))).await;
    }
    assert_eq!(
        operators[1].run("ls -A credentials; chmod u+w ../*/credentials").await,
        "witness.key\n"
    );
    operators[0]
        .is_refused("hollowmere witness --key <(true)", "nothing came through the pipe")
        .await;
}

#[tokio::test]
async fn founders_need_no_vouch_if_only_their_witnesses_are_told_of_a_mark_folder() {
    let home = tempfile::tempdir().unwrap();
    let mut operators = ["ada", "bram", "cleo", "dag"].map(|name| Person::new(home.path(), name));
    for (name, count) in [("card", 4), ("assemble", 1), ("endorse", 4), ("seal", 4)] {
        let script = format!("unset HOLLOWMERE_MARK_FOLDER; STARTS=1s NOTICE=3s\n{}", step(name));
        join_all(operators[..count].iter().map(|operator| operator.run(&script))).await;
    }
    start(&mut operators, step("run")).await;
}

/// With fewer, the batches of a committee that has grown would overflow their buffers.
#[tokio::test]
async fn one_of_four_founders_listens_on_as_many_sockets_as_64_seats_need() {
    let (_home, [mut ada, ..]) = founded().await;
    ada.start(step("run"));
    until("the start", async || ada.admin("/health").await).await;
    let port: u16 = ada.get("ADDRESS").rsplit(':').next().unwrap().parse().unwrap();
    let sockets = std::fs::read_to_string("/proc/net/udp").unwrap();
    assert!(sockets.matches(&format!(": 0100007F:{port:04X} ")).count() > 16);
}
