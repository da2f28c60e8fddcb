//! Output that closes or blocks, signals, and a machine that is short of threads.

use std::{fs, os::unix::fs::MetadataExt};

use rustix::process::Signal;

use crate::{
    founded,
    guide::{Person, step, until},
    is_root, metric, signs_on, start,
};

/// Opens descriptor 4 on a pipe whose reader has gone.
const CLOSED: &str = "rm -f pipe; mkfifo pipe; exec 3<>pipe 4>pipe 3<&-";

#[tokio::test]
async fn a_command_whose_reader_has_gone_finishes_its_work_and_keeps_its_status() {
    let (_home, [ada, ..]) = founded().await;
    let unread = |script: &str| format!("{CLOSED}; exec >&4 2>&4; {script}");
    ada.run(&unread("hollowmere version; hollowmere init eve --dir eve")).await;
    ada.run(&unread(&format!("rm founding.json; {}", step("seal")))).await;
    assert!(ada.folder.join("founding.json").exists());
    ada.run(&unread("hollowmere status && exit 9 || [ $? = 1 ]")).await;
    ada.is_refused("hollowmere version > /dev/full", "cannot write the answer").await;
}

#[tokio::test]
async fn a_witness_whose_log_is_not_read_signs_on_counts_the_lost_lines_and_stops_cleanly() {
    let (_home, mut operators) = founded().await;
    let unread = "mkfifo pipe; exec hollowmere witness --log-filter trace 2<>pipe";
    start(&mut operators, unread).await;
    let ada = &mut operators[0];
    until("a full queue", async || {
        // Each connection is logged.
        for _ in 0..200 {
            metric(ada, "quorum").await;
        }
        (metric(ada, "log_lines_dropped_total").await > 0.0).then_some(())
    })
    .await;
    signs_on(ada).await;
    ada.run("grep -q 'lines were dropped' pipe").await;
    ada.run("dd if=/dev/zero of=pipe bs=1 oflag=nonblock || true").await;
    assert!(ada.stop(Signal::TERM).await.success());
}

#[tokio::test]
async fn the_signals_of_log_rotation_end_no_witness() {
    let (_home, mut operators) = founded().await;
    start(&mut operators, step("run")).await;
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2, Signal::XFSZ] {
        operators[0].signal(signal);
    }
    assert!(operators[0].stop(Signal::TERM).await.success());
}

/// Gives the folder to a user who runs nothing else. Returns what runs a command as that user.
async fn hand_to_a_new_user(operator: &Person) -> String {
    let user = rand::random_range(40_000..60_000);
    let give = r#"cp "$(command -v hollowmere)" .; chmod 755 ..; chown -R"#;
    operator.run(&format!(r#"{give} {user} . "$(dirname "$HOLLOWMERE_MARK_FOLDER")""#)).await;
    format!("setpriv --reuid {user} --regid {user} --clear-groups")
}

#[tokio::test]
async fn a_shortage_of_threads_is_not_taken_for_a_bug() {
    if !is_root() {
        return;
    }
    let (_home, mut operators) = founded().await;
    let ada = &operators[0];
    let as_user = hand_to_a_new_user(ada).await;
    let starts = format!(
        "for limit in $(seq 1 16); do
            timeout -s KILL 2 {as_user} prlimit --nproc=$limit ./hollowmere witness || true
        done"
    );
    let said = ada.run(&starts).await;
    assert!(!ada.folder.join("data/log/stopped-by-a-bug").exists());
    assert!(said.contains("the machine is short of threads"));
    start(&mut operators, &format!("exec {as_user} ./hollowmere witness")).await;
}

#[tokio::test]
async fn a_witness_whose_core_dumps_are_banned_cannot_be_dumped_through_a_pipe() {
    if !is_root() {
        return;
    }
    let (_home, mut operators) = founded().await;
    let ada = &mut operators[0];
    let as_user = hand_to_a_new_user(ada).await;
    ada.start(&format!("echo -n $$ > pid; exec {as_user} prlimit --core=0 ./hollowmere witness"));
    until("a start", async || ada.admin("/health").await).await;
    let pid = fs::read_to_string(ada.folder.join("pid")).unwrap();
    // That is how Linux shows a process that is not dumpable.
    assert_eq!(fs::metadata(format!("/proc/{pid}/mem")).unwrap().uid(), 0);
    assert!(!ada.log().contains("cannot sync each file"), "it still reaches its own descriptors");
}

#[tokio::test]
async fn a_key_that_came_through_a_pipe_outlasts_a_start_afresh() {
    let (_home, mut operators) = founded().await;
    let once =
        "mkfifo -m 600 key.pipe; mv witness.key secret; (cat secret > key.pipe; rm key.pipe) &
        exec hollowmere witness --key key.pipe";
    start(&mut operators, once).await;
    let ada = &operators[0];
    for count in 1..3 {
        ada.run(&format!("mv data/state moved-{count}")).await;
        let has_started =
            async || (ada.log().matches("program afresh").count() == count).then_some(());
        until("a start afresh", has_started).await;
        signs_on(ada).await;
    }
}
