//! Two witnesses of four are given a founding's empty log again and a false vouch, which forks the world.

use std::{fs, ops::Range, sync::Arc};

use hollowmere::node::{folder::files_in, key_file};
use hollowmere_state::{self as state, Threads};
use hollowmere_witness::PhaseLabel;

use crate::{
    players::Players,
    world::{FOLLOWER, World, until},
};

async fn play(world: &World, ids: Range<usize>) {
    for id in ids.clone() {
        world.recovers(id).await;
    }
    Players::start(&world.founding, world.urls(ids), 0..8).finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_that_meet_a_fork_write_the_evidence_and_keep_the_true_history_readable() {
    let mut world = World::found(100, 600, 0);
    world.start(FOLLOWER);
    (0..3).for_each(|id| world.start(id));
    play(&world, 0..3).await;
    let shown = until("a tick", async || world.nodes[0].shown().await).await;
    world.recovers(FOLLOWER).await;
    let state_hash = |world: &World, id: usize| {
        let (url, tick) = (&world.nodes[id].url, shown.to_string());
        let said = world.run(3, &["replay", "--from", url, "--to", &tick]);
        said.lines().find(|line| line.contains("has the state hash")).expect(&said).to_owned()
    };
    let true_hash = state_hash(&world, 0);
    world.kill(FOLLOWER);
    // So witness 0 can give the follower a next tick that is on its own branch.
    world.recovers(0).await;
    world.kill(0);
    // So the follower meets the other branch in a download.
    fs::remove_dir_all(world.nodes[FOLLOWER].folder.join("data/state")).unwrap();
    for id in [1, 2] {
        world.wipe(id);
        let folder = &world.nodes[id].folder;
        let disk = Arc::new(state::Folder::open(files_in(&folder.join("data/state"))).unwrap());
        hollowmere_testing::found(&world.founding.world, Some(disk), &Threads::ONE).unwrap();
        let key = key_file::read(&folder.join("witness.key")).unwrap();
        hollowmere::node::found_log(&folder.join("data/log"), &key).unwrap();
    }
    // Or these would show that the logs are old.
    world.forget_marks_and_ticks();
    for id in 1..4 {
        world.start(id);
        world.vouch(id).await;
    }
    play(&world, 1..4).await;
    assert_ne!(state_hash(&world, 1), true_hash);

    for id in [0, FOLLOWER] {
        world.start(id);
        let node = &world.nodes[id];
        let has_evidence = async || {
            let files = node.files("state");
            let mut names = files.iter().filter_map(|file| file.file_stem()?.to_str());
            names.find_map(|name| name.strip_prefix("fork-")?.parse::<u64>().ok())
        };
        until("the evidence", has_evidence).await;
        let is_stopped = async || {
            matches!(node.report().await?.status.phase, PhaseLabel::Stopped(_)).then_some(())
        };
        until("the stop", is_stopped).await;
        assert_eq!(state_hash(&world, id), true_hash);
    }
    assert!(!world.nodes[0].folder.join("data/log/stopped-by-a-bug").exists());
}
