//! Operators who lose their disks, or run one key twice.

use std::{fs, path::Path};

use hollowmere::{admin::Consent, files::read_founding, node::key_file};
use rustix::process::Signal;

use crate::{
    draft, everyone,
    guide::{Person, step, until},
};

async fn running_world(home: &Path) -> [Person; 4] {
    let mut operators = draft(home).await;
    everyone(&operators, step("endorse")).await;
    everyone(&operators, step("seal")).await;
    for operator in &mut operators {
        operator.start(step("run"));
    }
    everyone(&operators, step("wait")).await;
    goes_on(&operators[0]).await;
    operators
}

async fn goes_on(operator: &Person) {
    let before = operator.newest_tick().await;
    until("ticks", async || (operator.newest_tick().await > before + 3).then_some(())).await;
}

async fn status_of(operator: &Person) -> serde_json::Value {
    operator.admin("/status").await.unwrap().1["status"].take()
}

/// The status of the answer to a consent for `start` that is signed with the key of `signer`.
async fn post_consent(to: &Person, signer: &Person, start: u64) -> u16 {
    let founding = read_founding(&signer.folder.join("founding.json")).unwrap();
    let key = key_file::read(&signer.folder.join("witness.key")).unwrap();
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let request = http.post(format!("http://{}/consent", to.admin));
    request.json(&Consent::sign(&founding, &key, start)).send().await.unwrap().status().as_u16()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_lost_disks_of_four_halt_the_world_until_an_operator_consents() {
    let home = tempfile::tempdir().unwrap();
    let mut operators = running_world(home.path()).await;
    operators[0].is_refused(step("consent"), "needs no consent").await;
    for operator in &mut operators[..2] {
        operator.stop(Signal::KILL).await;
        fs::remove_dir_all(operator.folder.join("data")).unwrap();
    }
    for operator in &mut operators[..2] {
        operator.start(step("run"));
    }
    for operator in &operators {
        until("the reason for the halt", async || {
            operator.attempt("hollowmere status").await.ok()?.find("from voting: ada, bram")
        })
        .await;
        assert!(operator.log().contains("these have lost their logs"));
        let metrics =
            operator.run("curl -fsS $HOLLOWMERE_LISTEN_ADMIN/metrics | grep awaits").await;
        assert!(
            metrics.contains(r#"{witness="bram"} 1"#) && metrics.contains(r#"{witness="dag"} 0"#)
        );
    }
    operators[0].is_refused("hollowmere consent", "can fork the world").await;

    // A consent does nothing while anybody is missing, and does not outlive its start.
    assert!(operators[3].stop(Signal::TERM).await.success());
    operators[0].run(step("consent")).await;
    until("the consent", async || operators[0].run("hollowmere status").await.find("given")).await;
    let first_start = status_of(&operators[0]).await["start"].as_u64().unwrap();
    operators[0].stop(Signal::KILL).await;
    operators[0].start(step("run"));
    operators[3].start(step("run"));
    operators[3].reaches_phase("no_quorum").await;
    operators[0].reaches_phase("forgot").await;
    let status = status_of(&operators[0]).await;
    assert!(status["has_consent"] == false && status["attested"] == 0, "{status}");
    let [ada, bram, ..] = &operators;
    assert_eq!(post_consent(ada, ada, first_start).await, 409);
    assert_eq!(post_consent(ada, bram, status["start"].as_u64().unwrap()).await, 403);

    // With one of the two the world moves, and the other needs no consent.
    ada.run(step("consent")).await;
    everyone(&operators, step("wait")).await;
    goes_on(bram).await;
    assert_eq!(status_of(bram).await["has_consent"], false);
    ada.run(step("replay")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_processes_on_one_key_say_so_and_the_second_signs_nothing() {
    let home = tempfile::tempdir().unwrap();
    let mut operators = running_world(home.path()).await;
    let mut standby = Person::new(home.path(), "standby");
    standby.run("cp ../cleo/{witness.key,hollowmere.toml,founding.json,addresses.txt} .").await;
    // First on an empty disk, and then with a state, so that it has nothing to download.
    for prepare in ["true", "rm -r data/state; cp -r ../cleo/data/state data/"] {
        standby.run(prepare).await;
        standby.start(step("run"));
        for process in [&standby, &operators[2]] {
            process.reaches_phase("twin").await;
            assert_eq!(process.admin("/health").await.unwrap().0, 503);
            assert!(process.log().contains("another process uses this key"));
        }
        let attested = status_of(&operators[2]).await["attested"].as_u64();
        goes_on(&operators[0]).await;
        assert!(status_of(&operators[2]).await["attested"].as_u64() > attested);
        assert_eq!(status_of(&standby).await["attested"], 0);
        standby.stop(Signal::KILL).await;
        operators[2].reaches_phase("signing").await;
    }

    // The peers keep the link of a frozen process for seconds, and refuse its successor meanwhile.
    operators[2].signal(Signal::STOP);
    fs::remove_file(standby.folder.join("log")).unwrap();
    standby.start(step("run"));
    standby.reaches_phase("signing").await;
    assert!(!standby.log().contains("another process uses this key"));
    operators[2].stop(Signal::KILL).await;
}
