//! Sixteen witnesses share their old history, with short chapters and days.

use std::{fs, ops::Range};

use hollowmere_protocol::{Tick, WorldParams};

use crate::{
    players::Players,
    world::{World, until},
};

const SEATS: Range<usize> = 0..16;
/// As many as may cheat, and the slack of three.
const LOSERS: Range<usize> = 0..8;
const READER: usize = 16;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn half_of_the_seats_lose_their_fragments_and_every_tick_still_replays() {
    let params = WorldParams::derive(11, 100, 800, 2);
    let mut world = World::found_for(SEATS.len(), params, |record| record.notice_ticks = 10);
    SEATS.for_each(|id| world.start(id));
    for id in SEATS {
        world.recovers(id).await;
    }
    let players = Players::start(&world.founding, world.urls(SEATS), 0..16);
    let vote = ["share-history", "--key=witness.key", "--chapter-ticks=20", "--day-ticks=30"];
    let voters = Vec::from_iter((0..11).map(|id| {
        let own = format!("--listen-public={}", world.nodes[id].url.trim_start_matches("http://"));
        world.command(id).args(vote).arg(own).spawn().unwrap()
    }));
    for mut voter in voters {
        assert!(until("a vote", async || voter.try_wait().unwrap()).await.success());
    }
    let diary = players.finish().await;

    // A start seals the log's last file, which would otherwise take 1,000 ticks. The players' last
    // tick must be in that file at every seat.
    for node in &world.nodes[SEATS] {
        let has_it = async || (node.report().await?.status.saved > diary.last_tick()).then_some(());
        until("the last tick", has_it).await;
    }
    for ids in [0..4, 4..8, 8..12, 12..16] {
        ids.clone().for_each(|id| world.kill(id));
        ids.clone().for_each(|id| world.start(id));
        for id in ids {
            world.recovers(id).await;
        }
    }
    // Each later chapter gets a segment before it is coded, so the folder is never empty.
    let later = format!("{:012}", world.founding.tick_at(std::time::SystemTime::now()).next().0);
    let last = diary.last_tick().to_string();
    for id in SEATS {
        let node = &world.nodes[id];
        let has_let_go = async || {
            (node.report().await?.sharing?.whole_from > diary.last_tick()).then_some(())?;
            let verify = ["verify", "--from=data/archive", "--from=data/log", "--tick", &last];
            let segments = node.files("archive/00000000");
            let is_gone = segments.iter().all(|it| it.file_name().unwrap() > later.as_str());
            (is_gone && !world.command(id).args(verify).output().ok()?.status.success())
                .then_some(())
        };
        until("the whole copies to go", has_let_go).await;
    }

    // The losers stay down, so that nothing is repaired yet, and the world halts.
    for id in LOSERS {
        world.kill(id);
        fs::remove_dir_all(world.nodes[id].folder.join("data/archive/fragments")).unwrap();
    }
    diary.holds_against(&world, &[&world.nodes[15].url]);
    diary.holds_against(&world, &Vec::from_iter(world.nodes[9..13].iter().map(|it| &*it.archive)));

    LOSERS.for_each(|id| world.start(id));
    for id in LOSERS {
        world.recovers(id).await;
        let is_repaired = async || {
            let sharing = world.nodes[id].report().await?.sharing?;
            (sharing.lacking_chapters == 0 && sharing.thinnest?.1 >= 7).then_some(())
        };
        until("the repair", is_repaired).await;
    }
    diary.holds_against(&world, &Vec::from_iter(world.nodes[4..8].iter().map(|it| &*it.archive)));
    assert!(world.nodes[0].metric("history_slack_seats").await >= Some(3.0));
    let admin = format!("--listen-admin={}", world.nodes[0].admin);
    let status = world.command(0).args(["status", "--key=witness.key", &admin]).output().unwrap();
    assert!(String::from_utf8_lossy(&status.stdout).contains("has a slack of"), "{status:?}");
    world.run(READER, &["verify", "--from", &world.nodes[0].url, "--tick", &Tick(1).to_string()]);
    let replayed = world.run(READER, &["replay", "--from", &world.nodes[0].url]);
    assert!(replayed.contains("Every state hash is the certified one"), "{replayed}");
}
