//! No key signs against a certificate on any of its disks, or one that it was shown.

use std::{fs, time::Duration};

use hollowmere::node::key_file;
use hollowmere_protocol::{Certificate, Hash, Header, Tick};
use hollowmere_testing::TestCommittee;
use hollowmere_witness::{
    PhaseLabel, Standing,
    reopening::{Source, Step, Veto},
};
use tokio::time::sleep;

use crate::{
    CITIZENS,
    last_tick::LastTick,
    passing::{shell, state_tick},
    players::Players,
    reopening::{
        agreed, approve, halt, is_advised, lose_every_log, reaches, step, stop_as_advised, talk_at,
    },
    stop,
    world::{WITNESSES, World, until},
};

/// Each witness has a folder `backup`, is stopped and rebooted, and has a state beyond that backup.
/// Returns the tick of witness 0's, whose certificate it has saved as `newest.json`.
async fn world_beyond_its_backups() -> (World, Tick) {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    WITNESSES.for_each(|id| world.kill(id));
    WITNESSES.for_each(|id| shell(&world, id, "cp -a data backup"));
    // Further than any cut in those logs.
    let backed_up = world.founding.tick_at(std::time::SystemTime::now()) + 2;
    while state_tick(&world, 0) <= Some(backed_up) {
        world.start_all().await;
        sleep(Duration::from_secs(5)).await;
        WITNESSES.for_each(|id| world.kill(id));
    }
    world.forget_marks_and_ticks();
    let tick = state_tick(&world, 0).unwrap();
    let number = tick.to_string();
    world.run(0, &["verify", "--from", "data/log", "--tick", &number, "--save", "newest.json"]);
    (world, tick)
}

fn put_back(world: &World, id: usize, folders: &str) {
    shell(
        world,
        id,
        &format!("for it in {folders}; do rm -r data/$it && mv backup/$it data; done"),
    );
}

/// All of them, since an earlier one might show the log to be old.
fn hide_checkpoints(world: &World, id: usize) {
    shell(
        world,
        id,
        "for it in data/state/files/checkpoint-*; do rm $it; ln -s $PWD/$it $it; done",
    );
}

fn start_with_false_words(world: &mut World, ids: impl Iterator<Item = usize>) {
    for id in ids {
        shell(world, id, "echo 'standing_word = \"never-restored\"' > hollowmere.toml");
        world.start(id);
    }
}

/// Witness 0 is needed for a quorum. The wait is longer than two tries at a state, and a download.
async fn assert_witness_0_signs_nothing(world: &World) {
    let status = async |id: usize| Some(world.nodes[id].report().await?.status);
    for id in 1..3 {
        let is_vouched = async || (status(id).await?.standing? == Standing::Vouched).then_some(());
        until("the false word", is_vouched).await;
    }
    // On a busy disk, a start can take longer than the wait.
    until("a look at the disks", async || status(0).await?.standing).await;
    sleep(Duration::from_secs(15)).await;
    assert_eq!(until("a status", async || status(0).await).await.attested, Tick(0));
}

async fn comes_to(world: &World, id: usize, suits: impl Fn(&Step) -> bool) {
    let step = async || Some(world.nodes[id].report().await?.reopening.step);
    until("a step of the reopening", async || step().await.filter(&suits)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_world_that_lost_every_log_and_state_resumes_from_the_one_archive_that_is_left() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    let before = Players::start(&world.founding, world.urls(WITNESSES), 0..8).finish().await;
    let last = halt(&mut world).await;
    // A start seals the log's last file.
    world.kill(0);
    world.start(0);
    let verify = ["verify", "--from", "data/archive", "--tick", &last.tick.to_string()];
    let is_archived = || world.command(0).args(verify).output().unwrap().status.success();
    until("the archive", async || is_archived().then_some(())).await;
    lose_every_log(&mut world);
    WITNESSES.for_each(|id| shell(&world, id, "rm -r data/state"));
    (1..4).for_each(|id| shell(&world, id, "rm -r data/archive"));
    WITNESSES.for_each(|id| world.start(id));
    stop_as_advised(&world, WITNESSES).await;

    let draft = agreed(&world, &[0, 1, 2, 3], |_| true).await;
    assert!(draft.base >= before.last_tick() && draft.holes.is_empty(), "{draft:?}");
    approve(&world, "approve-uncounted", &draft);
    last.assert_is_kept(&world.nodes[3].url).await;
    stop(&mut world, draft.base, WITNESSES).await;
    WITNESSES.for_each(|id| before.holds_against_disk_of(&world, id));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_state_that_was_never_read_tells_against_false_words_also_once_it_is_moved_away() {
    let (mut world, _) = world_beyond_its_backups().await;
    put_back(&world, 0, "log archive");
    (1..3).for_each(|id| put_back(&world, id, "log archive state"));
    hide_checkpoints(&world, 0);
    start_with_false_words(&mut world, 0..3);
    assert_witness_0_signs_nothing(&world).await;

    world.kill(0);
    shell(&world, 0, "mv data/state moved");
    world.start(0);
    let has_a_state =
        async || (world.nodes[0].report().await?.status.phase == PhaseLabel::Unsure).then_some(());
    until("a download", has_a_state).await;
    world.kill(0);
    world.start(0);
    assert_witness_0_signs_nothing(&world).await;
    (0..3).for_each(|id| drop(step(&world, id, "stop", &[]).unwrap()));
    comes_to(&world, 0, |step| *step == Step::Vetoed(Veto::Unread(Source::State))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_state_that_was_never_read_stays_unknown_once_a_backup_has_taken_its_place() {
    let (mut world, _) = world_beyond_its_backups().await;
    put_back(&world, 0, "log archive");
    (1..3).for_each(|id| put_back(&world, id, "log archive state"));
    hide_checkpoints(&world, 0);
    start_with_false_words(&mut world, 0..3);
    let standing = async || world.nodes[0].report().await?.status.standing;
    until("the doubt", async || standing().await.filter(|&it| it == Standing::Unsure)).await;

    world.kill(0);
    put_back(&world, 0, "state");
    world.start(0);
    assert_witness_0_signs_nothing(&world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shown_certificate_binds_votes_and_statements_after_a_restart_and_the_loss_of_a_folder() {
    let (mut world, tick) = world_beyond_its_backups().await;
    (0..3).for_each(|id| put_back(&world, id, "log archive state"));
    world.start(0);
    let show = || {
        world
            .command(0)
            .args(["reopen", "show", "newest.json", "--key=witness.key"])
            .arg(format!("--listen-admin={}", world.nodes[0].admin))
            .output()
            .unwrap()
            .status
            .success()
    };
    until("the certificate", async || show().then_some(())).await;
    world.kill(0);
    start_with_false_words(&mut world, 0..3);
    assert_witness_0_signs_nothing(&world).await;

    world.kill(0);
    shell(&world, 0, "rm -r data/log");
    world.start(0);
    stop_as_advised(&world, 0..3).await;
    for id in 0..3 {
        comes_to(&world, id, |step| *step == Step::Vetoed(Veto::LacksBase(tick))).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shown_certificate_of_another_branch_is_reported_as_a_fork() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    reaches(&world, 0, Tick(10)).await;
    let url = world.nodes[0].url.clone();
    world.run(0, &["verify", "--from", &url, "--tick", "5", "--save", "ours.json"]);
    let file = |name: &str| world.nodes[0].folder.join(name);
    let ours: Certificate = serde_json::from_slice(&fs::read(file("ours.json")).unwrap()).unwrap();
    let key = |id: usize| key_file::read(&world.nodes[id].folder.join("witness.key")).unwrap();
    let signers = TestCommittee {
        founding: world.founding.fresh().into(),
        keys: WITNESSES.map(key).collect(),
    };
    let theirs = signers.certificate(Header { inputs: Hash([1; 32]), ..ours.header }, 0..3);
    fs::write(file("theirs.json"), serde_json::to_vec(&theirs).unwrap()).unwrap();

    let admin = format!("--listen-admin={}", world.nodes[0].admin);
    for name in ["ours.json", "theirs.json"] {
        world.run(0, &["reopen", "show", name, "--key=witness.key", &admin]);
    }
    let evidence =
        async || world.nodes[0].files("state").into_iter().find(|it| it.ends_with("fork-5.json"));
    until("the evidence", evidence).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_word_counts_without_the_last_archive_only_once_that_is_given_up() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    reaches(&world, 0, Tick(5)).await;
    let is_tag = |it: &std::path::PathBuf| it.parent().is_some_and(|it| it.ends_with("tag"));
    until("the tag", async || world.nodes[0].files("log").into_iter().find(is_tag)).await;
    WITNESSES.for_each(|id| world.kill(id));
    world.forget_marks();
    shell(&world, 0, "mv data/archive unmounted");
    start_with_false_words(&mut world, 0..3);
    is_advised(&world, 0, "`hollowmere reopen give-up-folders`").await;
    let status = until("a report", async || world.nodes[0].report().await).await.status;
    assert_eq!(status.standing, Some(Standing::Unsure));
    step(&world, 0, "give-up-folders", &[]).unwrap();
    reaches(&world, 0, status.saved + 5).await;
}

/// Each witness has rebooted under a false word, and knows all the same that it has forgotten.
async fn world_on_backups_beside_newer_notes() -> (World, LastTick) {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    WITNESSES.for_each(|id| world.kill(id));
    WITNESSES.for_each(|id| shell(&world, id, "cp -a data backup"));
    let backed_up = world.founding.tick_at(std::time::SystemTime::now()) + 2;
    world.start_all().await;
    for id in WITNESSES {
        let noted = || fs::read_to_string(world.key_note(id, "tick")?).ok()?.trim().parse().ok();
        until("the note", async || noted().filter(|&it| Tick(it) > backed_up)).await;
    }
    let talker = talk_at(&world, 0).await;
    world.cut_the_power();
    let last = talker.stop();
    WITNESSES.for_each(|id| shell(&world, id, "mv data newest && mv backup data"));
    start_with_false_words(&mut world, WITNESSES);
    for node in &world.nodes[WITNESSES] {
        let has_forgotten = async || {
            let status = node.report().await?.status;
            assert_eq!(status.attested, Tick(0), "the false word counts");
            (status.phase == PhaseLabel::Forgot).then_some(())
        };
        until("the verdict", has_forgotten).await;
    }
    (world, last)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_tick_beside_the_key_tells_against_false_words_for_restored_folders() {
    let (mut world, last) = world_on_backups_beside_newer_notes().await;
    WITNESSES.for_each(|id| world.kill(id));
    WITNESSES.for_each(|id| shell(&world, id, "rm -r data && mv newest data"));
    world.start_all().await;
    last.assert_is_kept(&world.nodes[0].url).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_tick_beside_the_key_vetoes_a_reopening_from_restored_folders() {
    let (mut world, last) = world_on_backups_beside_newer_notes().await;
    stop_as_advised(&world, WITNESSES).await;
    for id in WITNESSES {
        let is_vetoed = async || {
            let view = world.nodes[id].report().await?.reopening;
            assert_ne!(view.step, Step::Approve, "the base leaves out an attested tick");
            if !view.untagged.is_empty() {
                step(&world, id, "give-up-folders", &[]).ok()?;
            }
            matches!(view.step, Step::Vetoed(Veto::Noted(_))).then_some(())
        };
        until("the veto", is_vetoed).await;
        is_advised(&world, id, "mount every disk and restart").await;
    }

    WITNESSES.for_each(|id| world.kill(id));
    WITNESSES.for_each(|id| shell(&world, id, "rm -r data && mv newest data"));
    WITNESSES.for_each(|id| world.start(id));
    last.assert_is_kept(&world.nodes[0].url).await;
}
