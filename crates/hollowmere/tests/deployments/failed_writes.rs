//! Writes that fail in an archived state, or in a start that the witness made itself.

use std::fs::{self, File};

use crate::{
    founded, founding_of,
    guide::{Person, step, until},
    is_root, signs_on, start,
};

async fn logs(operator: &Person, words: &str) {
    until(words, async || operator.log().find(words)).await;
}

#[tokio::test]
async fn a_start_removes_an_abandoned_state_and_no_other() {
    let (_home, [mut ada, ..]) = founded().await;
    let world = founding_of(&ada).id();
    // The newest is looked at first.
    let [abandoned, damaged, in_use] = [1, 2, 3].map(|tick| {
        let folder = ada.folder.join(format!("data/archive/states/{tick:012}.{world:.8}"));
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("00000000.part"), "entities").unwrap();
        folder
    });
    fs::write(damaged.join("head"), "").unwrap();
    let writer = File::open(&in_use).unwrap();
    writer.lock_shared().unwrap();
    ada.start(step("run"));
    until("the parts to go", async || (!abandoned.exists()).then_some(())).await;
    assert!([damaged, in_use].iter().all(|it| it.join("00000000.part").exists()));
}

#[tokio::test]
async fn a_state_that_does_not_fit_leaves_nothing_behind() {
    if !is_root() {
        return;
    }
    let (_home, mut operators) = founded().await;
    if operators[0].attempt("unshare --mount mount -t tmpfs tmpfs .").await.is_err() {
        return eprintln!("skipped: cannot mount");
    }
    let nearly_full = "mkdir -p data/archive; ln -s /proc/$$/cwd inside
        exec unshare --mount sh -ec 'mount -t tmpfs -o size=10m tmpfs data/archive
            fallocate -l 9300k data/archive/other
            exec hollowmere witness --state-every-ticks 4'";
    start(&mut operators, nearly_full).await;
    let ada = &operators[0];
    logs(ada, "a state is not archived").await;
    let states = || fs::read_dir(ada.folder.join("inside/data/archive/states")).unwrap().count();
    until("the parts to go", async || (states() == 0).then_some(())).await;
    assert!(!ada.log().contains("No space left"));
}

#[tokio::test]
async fn a_failed_state_costs_no_later_period_its_state() {
    let (_home, mut operators) = founded().await;
    let blocked = "mkdir -p data/archive; touch data/archive/states
        exec hollowmere witness --state-every-ticks 4";
    start(&mut operators, blocked).await;
    let ada = &operators[0];
    logs(ada, "a state is not archived").await;
    ada.run("rm data/archive/states").await;
    until("a state", async || ada.attempt("ls data/archive/states/*/head").await.ok()).await;
}

#[tokio::test]
async fn a_witness_outlasts_a_disk_that_fails_again_while_it_starts_afresh() {
    let (_home, mut operators) = founded().await;
    let from_a_copy = r#"echo $$ > pid; cp "$(command -v hollowmere)" program
        exec ./program witness > >(cat) 2>&1"#;
    start(&mut operators, from_a_copy).await;
    let ada = &operators[0];
    // So writes fail from the very moment of the next start.
    let failing = r#"rm program
        printf '#!/bin/sh\nexec prlimit --fsize=0: hollowmere "$@"' > program; chmod +x program
        mv data/state moved"#;
    ada.run(failing).await;
    logs(ada, "mend its disk").await;
    ada.run("prlimit --pid $(cat pid) --fsize=unlimited:").await;
    signs_on(ada).await;
}

/// On an XFS that has shut down, no folder can be looked up, and making one fails with "File exists".
#[tokio::test]
async fn so_it_does_if_that_disk_fails_with_an_error_that_names_no_disk() {
    let (_home, mut operators) = founded().await;
    let broken = "mv data/state moved; touch data/state
        HOLLOWMERE_STARTED_AFRESH=1 exec hollowmere witness";
    operators[0].start(broken);
    operators[1..].iter_mut().for_each(|operator| operator.start(step("run")));
    let ada = &operators[0];
    logs(ada, "is made again once the disks take writes").await;
    ada.run("rm data/state; mv moved data/state").await;
    signs_on(ada).await;
}
