//! A released world with added seats, a cold key, packs and fragments opens whole.
//! `vectors/stored/record-grown` made it.

use futures::future::join_all;
use rustix::process::Signal;

use crate::{
    guide::step,
    says, signs_on,
    stored::{COMPLAINTS, json, opens, unpack_for, vouches_if_asked},
};

const REPLAYED: &str = "Every state hash is the certified one";

#[tokio::test]
async fn the_grown_world_that_d66bea8a_left_plays_on_and_replays() {
    plays_on_and_replays("d66bea8a-grown").await;
}

#[tokio::test]
async fn the_grown_world_that_6df7ebea_left_plays_on_and_replays() {
    plays_on_and_replays("6df7ebea-grown").await;
}

async fn plays_on_and_replays(world: &str) {
    let home = tempfile::tempdir().unwrap();
    let mut names: [String; 18] = std::array::from_fn(|at| format!("seat{at}"));
    [names[16], names[17]] = ["follower".into(), "player".into()];
    let unpacking = unpack_for(names.each_ref().map(String::as_str), 4..16, world, home.path());
    let Some([mut seats @ .., mut follower, player]) = unpacking.await else { return };
    let receipt = json(&player, "cat receipt.json").await;
    let before = json(&player, "cat me.json").await;

    // Nothing runs yet, so nothing which fails to open can be fetched or repaired.
    let own = "hollowmere replay --from data/archive --from data/log --to";
    assert!(follower.run(&format!("{own} {}", before["tick"])).await.contains(REPLAYED));
    let verify = format!("hollowmere verify --tick {} --from data/archive", receipt["tick"]);
    follower.run(&verify).await;
    seats[0].attempt(&verify).await.expect_err("a seat keeps only a fragment of that tick");
    for quarter in ["0..3", "4..7", "8..11", "12..15"] {
        let shared =
            format!("hollowmere replay --to 9999 --from=../seat{{{quarter}}}/data/archive");
        assert!(follower.run(&shared).await.contains(REPLAYED));
    }

    for node in seats.iter_mut().chain([&mut follower]) {
        opens(node, &before["tick"]).await;
        assert!(node.stop(Signal::TERM).await.success());
        let log = node.log();
        assert_eq!(COMPLAINTS.iter().find(|&it| log.contains(it)), None);
    }

    seats.iter_mut().chain([&mut follower]).for_each(|node| node.start(step("run")));
    join_all(seats.iter().map(vouches_if_asked)).await;
    join_all(seats.iter().map(signs_on)).await;
    follower.reaches_phase("following").await;
    assert_eq!(json(&player, "hollowmere look me --json").await["account"], before["account"]);
    says(&seats[0], "1 of 16 seats vote by a cold key").await;
    // The release signed this ballot.
    seats[0].run(step("cold-submit")).await;
    let last = json(&player, "hollowmere act say again --json").await;
    assert_eq!(last["outcome"], "said");
    let all = format!("hollowmere replay --from {} --to {}", seats[15].url, last["tick"]);
    signs_on(&seats[15]).await;
    assert!(follower.run(&all).await.contains(REPLAYED));

    let stops = seats.iter_mut().chain([&mut follower]).map(|node| node.stop(Signal::TERM));
    assert!(join_all(stops).await.iter().all(|status| status.success()));
}
