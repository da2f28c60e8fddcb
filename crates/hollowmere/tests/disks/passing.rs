//! A witness takes a state only if the records of the last 128 ticks are to be had.

use std::{
    fs,
    ops::Range,
    path::PathBuf,
    process::Command,
    sync::Arc,
    time::{Duration, SystemTime},
};

use hollowmere::node::folder::files_in;
use hollowmere_history::read_log;
use hollowmere_host::wal::checksum;
use hollowmere_protocol::{Domain, Hash, Inputs, Tick, decode, encode};
use hollowmere_state::{self as state, Opened, Store, Threads};
use hollowmere_witness::{PhaseLabel, Status};
use tokio::time::sleep;

use crate::{
    clocks::libfaketime,
    players::Players,
    world::{WITNESSES, World, until},
};

/// The storage library's, at the start of each file of a log.
const HEADER_BYTES: usize = 4096;

/// The tick of a stopped node's state, if that is whole.
pub fn state_tick(world: &World, id: usize) -> Option<Tick> {
    let disk = state::Folder::open(files_in(&world.nodes[id].folder.join("data/state"))).unwrap();
    match Store::open(Arc::new(disk), &world.founding, &Threads::ONE).unwrap().1 {
        Opened::Whole(state) => Some(state.tick()),
        Opened::Scrap(_) => None,
    }
}

/// Every witness has checkpointed one of the last 100 ticks, and is stopped.
pub async fn stopped_world(overdue: u64) -> World {
    let mut world = World::found(100, 600, overdue);
    loop {
        world.start_all().await;
        WITNESSES.for_each(|id| world.kill(id));
        let recent = world.founding.tick_at(SystemTime::now()).saturating_sub(100);
        if WITNESSES.into_iter().all(|id| state_tick(&world, id) > Some(recent)) {
            return world;
        }
    }
}

/// Witness 0 loses its log and its archive, and the others lose all.
async fn assert_the_last_state_stays(overdue: u64, peers_have_the_first: bool) {
    let mut world = stopped_world(overdue).await;
    let last = state_tick(&world, 0);
    for id in WITNESSES {
        for folder in if id == 0 { &["data/log", "data/archive"][..] } else { &["data"] } {
            let _ = fs::remove_dir_all(world.nodes[id].folder.join(folder));
        }
        if id > 0 && peers_have_the_first {
            let files = files_in(&world.nodes[id].folder.join("data/state"));
            let disk = Arc::new(state::Folder::open(files).unwrap());
            hollowmere_testing::found(&world.founding.world, Some(disk), &Threads::ONE).unwrap();
        }
        world.start(id);
    }
    for node in &world.nodes[WITNESSES] {
        let phase = async || Some(node.report().await?.status.phase);
        until("the start", async || phase().await.filter(|it| *it != PhaseLabel::Opening)).await;
    }
    // Twice as long as a witness waits once no peer has a state.
    sleep(Duration::from_secs(10)).await;
    world.kill(0);
    assert_eq!(state_tick(&world, 0), last);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_state_of_a_world_is_not_overwritten_by_making_the_first() {
    assert_the_last_state_stays(800, false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_state_of_a_world_is_not_overwritten_by_downloading_the_first() {
    assert_the_last_state_stays(800, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_young_state_that_outlived_its_log_is_not_overwritten_by_making_the_first() {
    assert_the_last_state_stays(50, false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_young_state_that_outlived_its_log_is_not_overwritten_by_downloading_the_first() {
    assert_the_last_state_stays(50, true).await;
}

/// Puts a link that leads nowhere in place of a stopped node's newest checkpoint. Calling what it
/// returns ends the fault.
pub fn hide_checkpoint(world: &World, id: usize) -> impl FnOnce() + use<> {
    let files = world.nodes[id].files("state").into_iter();
    let is_checkpoint = |it: &PathBuf| it.to_string_lossy().contains("/checkpoint-");
    let (file, aside) =
        (files.filter(is_checkpoint).max().unwrap(), world.nodes[id].folder.join("aside"));
    fs::rename(&file, &aside).unwrap();
    std::os::unix::fs::symlink(&file, &file).unwrap();
    move || fs::rename(aside, file).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_state_of_a_world_is_not_overwritten_while_it_cannot_be_read() {
    let mut world = stopped_world(200).await;
    let last = state_tick(&world, 0);
    let reveal = hide_checkpoint(&world, 0);
    shell(&world, 0, "rm -rf data/log data/archive");
    (1..4).for_each(|id| shell(&world, id, "rm -r data"));
    WITNESSES.for_each(|id| world.start(id));
    for node in &world.nodes[1..4] {
        let phase = async || Some(node.report().await?.status.phase);
        until("the start", async || phase().await.filter(|it| *it != PhaseLabel::Opening)).await;
    }
    // Twice as long as a witness waits once no peer has a state.
    sleep(Duration::from_secs(10)).await;
    reveal();
    let phase = async || Some(world.nodes[0].report().await?.status.phase);
    until("a new try", async || phase().await.filter(|it| *it != PhaseLabel::Opening)).await;
    world.kill(0);
    assert_eq!(state_tick(&world, 0), last);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_state_that_cannot_be_read_is_replaced_while_the_world_goes_on() {
    let mut world = stopped_world(0).await;
    let _ = hide_checkpoint(&world, 0);
    world.start_all().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_is_one_whose_witness_the_quorum_needs() {
    let mut world = stopped_world(0).await;
    let _ = hide_checkpoint(&world, 0);
    (0..3).for_each(|id| world.start(id));
    for id in 0..3 {
        world.recovers(id).await;
    }
}

/// The peers come back from older backups. Witness 0 starts after `script`, with this environment.
async fn assert_an_unreadable_state_outlasts_older_ones(script: &str, settings: &[(&str, &str)]) {
    let mut world = stopped_world(0).await;
    WITNESSES.for_each(|id| shell(&world, id, "cp -a data backup"));
    let backed_up = world.founding.tick_at(SystemTime::now());
    while state_tick(&world, 0) <= Some(backed_up) {
        world.start_all().await;
        WITNESSES.for_each(|id| world.kill(id));
    }
    let last = state_tick(&world, 0);
    let reveal = hide_checkpoint(&world, 0);
    shell(&world, 0, script);
    (1..4).for_each(|id| shell(&world, id, "rm -r data && mv backup data"));
    world.forget_marks_and_ticks();
    (1..4).for_each(|id| world.start(id));
    world.environment = settings.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    world.start(0);
    let has_opened = async |id: usize| {
        let phase = async || Some(world.nodes[id].report().await?.status.phase);
        until("the start", async || phase().await.filter(|it| *it != PhaseLabel::Opening)).await
    };
    for id in 1..4 {
        has_opened(id).await;
    }
    // Two more tries, and time for a download.
    sleep(Duration::from_secs(15)).await;
    reveal();
    has_opened(0).await;
    world.kill(0);
    assert_eq!(state_tick(&world, 0), last);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unreadable_state_is_not_replaced_by_an_older_one_beside_a_restored_log() {
    let script = "rm -rf data/log data/archive && mv backup/log data/";
    assert_an_unreadable_state_outlasts_older_ones(script, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unreadable_state_is_not_replaced_by_an_older_one_under_a_clock_that_is_behind() {
    let Some(library) = libfaketime() else { return };
    let settings = [
        ("LD_PRELOAD", library.to_str().unwrap()),
        ("FAKETIME", "-1h"),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    ];
    assert_an_unreadable_state_outlasts_older_ones("rm -rf data/log data/archive", &settings).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unreadable_state_beside_a_lost_log_is_replaced_while_the_world_goes_on() {
    let mut world = stopped_world(0).await;
    let _ = hide_checkpoint(&world, 0);
    shell(&world, 0, "rm -rf data/log data/archive");
    world.start_all().await;
}

pub fn shell(world: &World, id: usize, script: &str) {
    let mut shell = Command::new("sh");
    shell.args(["-c", script]).current_dir(&world.nodes[id].folder);
    assert!(shell.status().unwrap().success());
}

/// Witness 0 loses its log, and the others come back from older backups.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_state_that_outlived_its_log_gives_way_to_no_older_one_and_to_no_other_branch() {
    let mut world = stopped_world(200).await;
    (1..4).for_each(|id| shell(&world, id, "cp -a data backup"));
    world.start_all().await;
    let played = Players::start(&world.founding, world.urls(WITNESSES), 0..8).finish().await;
    let saved = async |world: &World| Some(world.nodes[0].report().await?.status.saved);
    let is_checkpointed = |tick: &Tick| *tick > played.last_tick() + 30;
    until("a checkpoint", async || saved(&world).await.filter(is_checkpointed)).await;
    WITNESSES.for_each(|id| world.kill(id));
    let last = state_tick(&world, 0);
    shell(&world, 0, "rm -rf data/log data/archive");
    (1..4).for_each(|id| shell(&world, id, "rm -r data && mv backup data"));
    world.forget_marks_and_ticks();

    world.start(1);
    for is_killed in [true, false] {
        world.start(0);
        let older = until("a download", async || saved(&world).await.filter(|it| it.0 > 0)).await;
        assert!(Some(older) < last);
        if is_killed {
            world.kill(0);
            assert_eq!(state_tick(&world, 0), last);
        }
    }
    // False vouches let the others certify those ticks again, without the players' actions.
    (2..4).for_each(|id| world.start(id));
    until("the stop", async || {
        for id in 1..4 {
            // One that needs no vouch refuses it.
            let admin = format!("--listen-admin={}", world.nodes[id].admin);
            let vouch = ["vouch", "--not-from-a-backup", "--key=witness.key", &admin];
            world.command(id).args(vouch).output().unwrap();
        }
        matches!(world.nodes[0].report().await?.status.phase, PhaseLabel::Stopped(_)).then_some(())
    })
    .await;
    world.kill(0);
    assert_eq!(state_tick(&world, 0), last);
}

fn destroy_record(world: &World, tick: Tick) {
    let header_start = encode(&(world.founding.id(), tick));
    for node in &world.nodes[WITNESSES] {
        // After a second start the archive has the tick too, and the log still has them all.
        node.files("archive").into_iter().for_each(|file| fs::remove_file(file).unwrap());
        for file in node.files("log/files/history") {
            let mut bytes = fs::read(&file).unwrap();
            while let Some(at) = bytes.windows(header_start.len()).position(|it| it == header_start)
            {
                bytes[at] ^= 1;
            }
            fs::write(file, bytes).unwrap();
        }
    }
}

/// Until the witness attests a tick that was not yet due.
async fn signs_again(world: &World, id: usize) {
    let due = world.founding.tick_at(SystemTime::now());
    let status = async || Some(world.nodes[id].report().await?.status);
    let signs = |it: &Status| it.phase == PhaseLabel::Signing && it.attested > due;
    until("a new tick", async || status().await.filter(signs)).await;
}

/// The lab plays this test and the next in simulated time too, and there they have 20 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_halted_world_goes_on_although_every_copy_of_a_recent_record_is_damaged() {
    let mut world = stopped_world(800).await;
    destroy_record(&world, WITNESSES.filter_map(|id| state_tick(&world, id)).min().unwrap());
    for id in [2, 3] {
        fs::remove_dir_all(world.nodes[id].folder.join("data/state")).unwrap();
    }
    WITNESSES.for_each(|id| world.start(id));
    signs_again(&world, 2).await;
    let missing = async || world.nodes[2].metric("history_missing_ticks").await;
    until("all other ticks", async || missing().await.filter(|&it| it == 1.0)).await;
}

/// Every state has outlived its history, so no witness runs or reports a saved tick.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_halted_world_goes_on_although_every_state_is_beyond_the_last_sound_record() {
    let mut world = stopped_world(800).await;
    let (oldest, due) = (
        WITNESSES.filter_map(|id| state_tick(&world, id)).min().unwrap(),
        world.founding.tick_at(SystemTime::now()),
    );
    oldest.through(due).for_each(|tick| destroy_record(&world, tick));
    WITNESSES.for_each(|id| world.start(id));
    signs_again(&world, 2).await;
}

/// What players did in the tick is then in the batches alone, which go once the tick is passed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_inputs_of_a_tick_whose_record_is_given_up_are_kept() {
    let mut world = World::found(100, 600, 0);
    world.start_all().await;
    let players = Players::start(&world.founding, world.urls(WITNESSES), 0..8);
    let last = players.finish().await.last_tick();
    let saved = async |world: &World| Some(world.nodes[0].report().await?.status.saved);
    until("a checkpoint", async || saved(&world).await.filter(|it| *it > last + 40)).await;
    WITNESSES.for_each(|id| world.kill(id));
    let log = files_in(&world.nodes[0].folder.join("data/log")).join("history");
    let log = read_log(&log, &world.founding).await.unwrap();
    let (mut records, mut newest) = (log.read(&world.founding, Tick(1)), None);
    while let Some(record) = records.next().await.unwrap() {
        newest = Some(record).filter(|it| it.inputs.iter().count() > 0).or(newest);
    }
    let record = newest.unwrap();

    destroy_record(&world, record.tick());
    for id in [2, 3] {
        fs::remove_dir_all(world.nodes[id].folder.join("data/state")).unwrap();
    }
    WITNESSES.for_each(|id| world.start(id));
    signs_again(&world, 2).await;
    let kept = world.nodes[2..4].iter().flat_map(|node| node.files("archive/inputs"));
    let mut kept = kept.map(|file| decode::<Inputs>(&fs::read(file).unwrap()).unwrap());
    assert!(kept.any(|inputs| inputs == record.inputs), "the tick's actions are lost");

    let ([two, three], next) = ([2, 3].map(|id| &world.nodes[id].url), record.tick().next());
    let said = world.run(0, &["replay", "--from", two, "--from", three, "--to", &next.to_string()]);
    assert!(said.contains(&format!("Tick {next} proves their rescued inputs")), "{said}");
}

/// Takes each cut from the logs that pruning up to this tick would have dropped, and returns the last
/// tick of the oldest that stays.
///
/// It becomes a sound entry of no known kind. Two damaged entries in a row would hide the votes after them.
fn drop_cuts_before(world: &World, tick: Tick) -> Tick {
    struct Logged {
        body: Range<usize>,
        digest: Hash,
        parent: Hash,
        closed: Tick,
    }
    // An entry has a length and a checksum. A cut's then has the kind 1, its parent and its last tick.
    let cuts_in = |bytes: &[u8]| {
        let (mut cuts, mut at) = (Vec::new(), HEADER_BYTES);
        while let Some(Ok(length)) = bytes.get(at..at + 4).map(decode::<u32>) {
            if let Some([1, cut @ ..]) = bytes.get(at + 12..at + 12 + length as usize) {
                let (parent, closed) = decode::<(Hash, Tick)>(&cut[..40]).unwrap();
                let mut digest = Domain::named("hollowmere/cut").hash(cut);
                digest.0[30..].fill(0);
                cuts.push(Logged { body: at + 12..at + 13 + cut.len(), digest, parent, closed });
            }
            at += 12 + length as usize;
        }
        cuts
    };
    let logs = world.nodes[WITNESSES].iter().flat_map(|node| node.files("log/files/lanes"));
    let logs = Vec::from_iter(logs.map(|file| (fs::read(&file).unwrap(), file)));
    let cuts = Vec::from_iter(logs.iter().flat_map(|(bytes, _)| cuts_in(bytes)));
    let parent_of = |cut: &Logged| cuts.iter().find(|it| it.digest == cut.parent);
    assert!(cuts.iter().any(|cut| parent_of(cut).is_some()), "a cut's digest is made otherwise");
    // The newest cut up to the tick may never have become final. A later one needs its own parent.
    let newest = cuts.iter().map(|cut| cut.closed).filter(|&closed| closed <= tick).max().unwrap();
    let parents = cuts.iter().filter(|cut| cut.closed > tick).filter_map(parent_of);
    let floor = parents.map(|cut| cut.closed).fold(newest, Tick::min);
    for (mut bytes, file) in logs {
        let segment = u64::from_str_radix(file.file_name().unwrap().to_str().unwrap(), 16).unwrap();
        for Logged { body, .. } in cuts_in(&bytes).into_iter().filter(|cut| cut.closed < floor) {
            let (offset, sum) = (body.start - 12 - HEADER_BYTES, body.start - 8..body.start);
            let stored: u64 = decode(&bytes[sum.clone()]).unwrap();
            let secret = stored ^ checksum(segment, offset, &bytes[body.clone()]);
            bytes[body.start] = u8::MAX;
            let stored = secret ^ checksum(segment, offset, &bytes[body]);
            bytes[sum].copy_from_slice(&stored.to_le_bytes());
        }
        fs::write(file, bytes).unwrap();
    }
    floor
}

/// Three witnesses replay up to the hole, and have nothing to attest its tick from.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_halted_world_goes_on_although_one_state_is_left_beyond_a_tick_without_record_or_batches()
{
    let mut world = stopped_world(800).await;
    let newest = state_tick(&world, 0).unwrap();
    let hole = drop_cuts_before(&world, newest);
    hole.through(world.founding.tick_at(SystemTime::now()))
        .for_each(|it| destroy_record(&world, it));
    for node in &world.nodes[1..4] {
        let files = files_in(&node.folder.join("data/state"));
        fs::remove_dir_all(&files).unwrap();
        let disk = Arc::new(state::Folder::open(files).unwrap());
        hollowmere_testing::found(&world.founding.world, Some(disk), &Threads::ONE).unwrap();
    }
    WITNESSES.for_each(|id| world.start(id));
    crate::reopening::reopen_from(&world, newest).await;
    signs_again(&world, 2).await;
}

/// Another way out of that halt. Witness 3 may have lost its disk too.
async fn assert_copies_of_the_newest_state_end_the_halt(is_a_disk_lost: bool) {
    let mut world = stopped_world(800).await;
    let newest = state_tick(&world, 0).unwrap();
    let hole = drop_cuts_before(&world, newest);
    hole.through(world.founding.tick_at(SystemTime::now()))
        .for_each(|it| destroy_record(&world, it));
    (1..4).for_each(|id| shell(&world, id, "rm -r data/state"));
    for node in &world.nodes[1..4] {
        let disk =
            Arc::new(state::Folder::open(files_in(&node.folder.join("data/state"))).unwrap());
        hollowmere_testing::found(&world.founding.world, Some(disk), &Threads::ONE).unwrap();
    }
    WITNESSES.for_each(|id| world.start(id));
    for node in &world.nodes[WITNESSES] {
        let status = async || Some(node.report().await?.status);
        let stands = |it: &Status| it.phase == PhaseLabel::NoQuorum && it.saved.next() == hole;
        until("the halt", async || status().await.filter(stands)).await;
    }
    WITNESSES.for_each(|id| world.kill(id));
    let log = fs::read_to_string(world.nodes[0].folder.join("log")).unwrap();
    assert!(
        log.contains(&format!("history lacks the tick of the state on the disk tick={newest}"))
    );

    (1..4).for_each(|id| shell(&world, id, "mv data/state aside && cp -a ../0/data/state data"));
    if is_a_disk_lost {
        shell(&world, 3, "rm -r data");
    }
    WITNESSES.for_each(|id| world.start(id));
    for id in WITNESSES {
        signs_again(&world, id).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_of_the_newest_state_end_a_halt_before_a_tick_without_record_or_batches() {
    assert_copies_of_the_newest_state_end_the_halt(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn they_do_so_too_if_one_witness_comes_back_on_empty_folders() {
    assert_copies_of_the_newest_state_end_the_halt(true).await;
}
