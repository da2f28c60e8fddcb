//! `/ready` and `doctor` do not say that all is well when it is not.

use rustix::process::Signal;

use crate::{
    founded,
    guide::{Person, step, until},
    is_root, signs_on, start,
};

#[tokio::test]
async fn a_witness_whose_log_disk_hangs_is_not_ready_until_it_signs_again() {
    if !is_root() {
        return;
    }
    let (home, mut operators) = founded().await;
    start(&mut operators, "echo $$ > pid; exec hollowmere witness").await;
    let (ada, mut disk) = (&operators[0], Person::new(home.path(), "disk"));
    disk.start(
        "exec strace -f -o /dev/null -e trace=pwritev2,fdatasync -e inject=pwritev2,fdatasync:delay_enter=600s \
         $(realpath ../ada/data/log/files/lanes/* | sed 's/^/-P /') -p $(cat ../ada/pid)",
    );
    ada.reaches_phase("stalled").await;
    assert_eq!(ada.admin("/ready").await.unwrap().0, 503);
    ada.is_refused("hollowmere doctor", "FIX   node        it is stalled").await;
    ada.logs("now Stalled").await;
    disk.stop(Signal::KILL).await;
    signs_on(ada).await;
    ada.reaches_phase("signing").await;
}

#[tokio::test]
async fn the_doctor_finds_what_would_stop_the_next_start_and_a_useless_archive_or_url() {
    let (_home, mut operators) = founded().await;
    start(&mut operators, step("run")).await;
    let ada = &operators[0];
    // A busy test machine may make the doctor frown, so only what it must find is asked of it.
    let findings = async |script: &str| ada.attempt(script).await.unwrap_or_else(|said| said);
    until("a clean bill of health", async || {
        let said = findings("hollowmere doctor").await;
        let is_good = |subject| said.contains(&format!("ok    {subject}"));
        ["node", "urls", "archive"].into_iter().all(is_good).then_some(())
    })
    .await;
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    let key_elsewhere = format!(
        "cp witness.key {0}; hollowmere doctor --key {0}/witness.key",
        elsewhere.path().display()
    );
    for (script, finding) in [
        ("hollowmere doctor", "hmm   key         its folder is on the log's device"),
        (&key_elsewhere, "ok    key         its folder is on another device"),
        ("hollowmere doctor --archive founding.json/archive", "FIX   archive     cannot write"),
        ("hollowmere doctor --log-folder data/state --state-folder data/log", "swapped"),
        ("hollowmere doctor --indexes http://$HOLLOWMERE_LISTEN_ADMIN", "(404 Not Found)"),
        ("touch data/log/stopped-by-a-bug; hollowmere doctor", "FIX   node        a bug stopped"),
    ] {
        let said = findings(script).await;
        assert!(said.contains(finding), "{script}\n{said}");
    }
}
