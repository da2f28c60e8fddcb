//! An operator copies, moves or puts back a witness's files, and asks the tools about them.

use std::{fs, os::unix::fs::symlink, path::Path, process::Command};

use hollowmere::node::folder::files_under;
use hollowmere_protocol::SeatChange;
use hollowmere_witness::Standing;

use crate::{
    CITIZENS, OVERDUE, edit,
    passing::shell,
    reopening,
    room::{can_trace, traced_start},
    world::{WITNESSES, World, until},
};

fn is_synced(calls: &str, path: &Path) -> bool {
    calls.contains(&format!("<{}>", path.canonicalize().unwrap().display()))
}

#[test]
fn a_start_syncs_its_key_notes_settings_and_state_on_another_disk_than_the_logs() {
    if !can_trace() {
        return;
    }
    let (world, disk) = (World::found(CITIZENS, 600, 0), tempfile::tempdir_in("/dev/shm").unwrap());
    let (home, log) = (&world.nodes[0].folder, disk.path().join("log"));
    shell(&world, 0, &format!("mv data/log {}; touch hollowmere.toml", log.display()));
    symlink(log, home.join("data/log")).unwrap();
    let tag = world.key_note(0, "seal").unwrap().with_extension("tag");
    fs::write(&tag, "7\n").unwrap();
    fs::write(home.join(".last-run.mounts"), "{}").unwrap();
    let named = ["witness.key", "founding.json", "addresses.txt", "hollowmere.toml"];
    let files = [named.map(|it| home.join(it)).into(), files_under(&home.join("data/state"))];
    let (_, calls) = traced_start(&world, &[]);
    for file in files.concat().iter().chain([&tag, &home.join(".last-run.mounts")]) {
        assert!(is_synced(&calls, file), "{} is not synced\n{calls}", file.display());
    }
}

#[test]
fn a_command_syncs_the_copy_of_a_secret_that_it_relies_on() {
    if !can_trace() {
        return;
    }
    let world = World::found(CITIZENS, 600, 0);
    let home = &world.nodes[0].folder;
    shell(&world, 0, "mkdir copied; cp -p witness.key copied; touch copied/citizen.json");
    for (file, line) in [
        ("witness.key", "vouch --not-from-a-backup --listen-admin=127.0.0.1:1 --key"),
        ("citizen.json", "look me --as"),
    ] {
        let (mut strace, file) = (Command::new("strace"), home.join("copied").join(file));
        strace.args(["-fy", "-etrace=fsync", env!("CARGO_BIN_EXE_hollowmere")]);
        let ended = strace.args(line.split(' ')).arg(&file).current_dir(home).output().unwrap();
        let calls = String::from_utf8_lossy(&ended.stderr);
        assert!(file.ancestors().take(3).all(|path| is_synced(&calls, path)), "{calls}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_doctor_does_not_call_an_archive_whole_whose_copy_was_cut_short() {
    let mut world = World::found(CITIZENS, 600, OVERDUE);
    world.start_all().await;
    let is_segment = |it: &std::path::PathBuf| it.parent().unwrap().ends_with("00000000");
    let first = async || world.nodes[0].files("archive").into_iter().find(is_segment);
    until("a segment", async || first().await.filter(|it| !it.to_string_lossy().contains('#')))
        .await;
    let segment = first().await.unwrap();
    WITNESSES.for_each(|id| world.kill(id));
    edit(&segment, |bytes| bytes.truncate(bytes.len() / 2));
    // An older world's log has long dropped this file.
    fs::remove_file(&world.nodes[0].files("log/files/history")[0]).unwrap();
    world.start(0);
    until("a listing", async || world.nodes[0].metric("history_missing_ticks").await).await;
    let doctor = |world: &World| {
        let port = world.nodes[0].url.trim_start_matches("http://");
        let script = format!("hollowmere doctor --listen-public {port} || true");
        reopening::shell(world, 0, &script, &[]).unwrap()
    };
    let said = doctor(&world);
    assert!(said.contains("hmm   archive"), "{said}");
    (1..4).for_each(|id| world.start(id));
    until("the mending", async || doctor(&world).contains("history is whole").then_some(())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_state_from_before_the_archive_was_replaced_does_not_make_that_one_missing() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    let tag = |world: &World| fs::read(world.key_note(0, "tag")?).ok();
    let first = until("a tag", async || tag(&world)).await;
    world.kill(0);
    shell(&world, 0, "cp -a data/state backup; rm -r data/archive");
    world.start(0);
    until("a new tag", async || tag(&world).filter(|it| *it != first)).await;
    world.cut_the_power();
    shell(&world, 0, "rm -r data/state; mv backup data/state");
    (0..3).for_each(|id| world.start(id));
    let is_unsure = async || {
        let status = world.nodes[0].report().await?.status;
        (status.standing == Some(Standing::Unsure) && !status.is_unread).then_some(())
    };
    until("a witness that would take a vouch", is_unsure).await;
    for id in 0..3 {
        world.vouch(id).await;
    }
    world.recovers(0).await;
}

/// A witness that has lost all of its folders cannot know who has left.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founder_without_a_line_bars_no_start_once_it_may_have_left() {
    let mut world = World::found(CITIZENS, 600, SeatChange::NOTICE_TICKS + 1);
    shell(&world, 0, "sed -i s/witness-3/newcomer/ addresses.txt");
    world.start_all().await;
    assert!(world.nodes[0].has_logged("witness-3 has no line"));

    let young = World::found(CITIZENS, 60_000, 0);
    let script = "sed -i s/witness-3/typo/ addresses.txt; hollowmere witness --until-stdin-closes";
    let said = reopening::shell(&young, 0, script, &[]).unwrap_err();
    assert!(said.contains("witness-3 has no line"), "{said}");
}
