//! `replay --export --follow` beside a world in which people play.

use std::{
    fs,
    process::{Child, Stdio},
    time::SystemTime,
};

use parquet::{
    file::reader::SerializedFileReader,
    record::{Row, RowAccessor},
};

use crate::{
    CITIZENS,
    players::Players,
    world::{FOLLOWER, WITNESSES, World, until},
};

struct Following(Child);

impl Drop for Following {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// The rows of each file.
fn files(world: &World, table: &str) -> Vec<Vec<Row>> {
    let paths = fs::read_dir(world.nodes[FOLLOWER].folder.join(table)).into_iter().flatten();
    let mut paths = Vec::from_iter(paths.map(|it| it.unwrap().path()));
    paths.retain(|path| path.extension().is_some());
    paths.sort();
    let rows = |path| SerializedFileReader::try_from(path).unwrap().into_iter().map(Result::unwrap);
    paths.iter().map(|path| rows(path.as_path()).collect()).collect()
}

/// Returns the export's last tick, once that is one which was not due yet.
async fn becomes_current(world: &World, following: &mut Following) -> i64 {
    let due = world.founding.tick_at(SystemTime::now()).0 as i64;
    until("the export", async || {
        assert_eq!(following.0.try_wait().unwrap(), None);
        let last = files(world, "out/ticks").last()?.last()?.get_long(0).unwrap();
        (last > due).then_some(last)
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_followed_export_stays_current_in_few_files_through_a_kill_and_its_source_s_restart() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    let players = Players::start(&world.founding, world.urls(WITNESSES), 0..8);
    let (url, log) = (world.nodes[3].url.clone(), world.nodes[FOLLOWER].folder.join("log"));
    let follow = |world: &World| {
        let mut command = world.command(FOLLOWER);
        command.args(["replay", "--from", &url, "--export", "out", "--follow"]);
        command.stdout(Stdio::null()).stderr(fs::File::create(&log).unwrap());
        Following(command.spawn().unwrap())
    };
    let mut following = follow(&world);
    for _ in 0..3 {
        becomes_current(&world, &mut following).await;
    }
    drop(following);
    let mut following = follow(&world);
    becomes_current(&world, &mut following).await;

    world.kill(3);
    let waits = async || world.nodes[FOLLOWER].has_logged("Waiting after tick").then_some(());
    until("the replay to wait", waits).await;
    world.start(3);
    players.finish().await;
    let last = becomes_current(&world, &mut following).await;
    drop(following);

    let to = last.to_string();
    world.run(FOLLOWER, &["replay", "--from", &url, "--export", "once", "--to", &to]);
    for table in ["ticks", "actions", "entities"] {
        let [followed, once] = ["out", "once"].map(|it| files(&world, &format!("{it}/{table}")));
        assert_eq!(followed.len(), 2, "each run has one file of {table}");
        let mut followed = followed.concat();
        followed.retain(|row| row.get_long(0).unwrap() <= last);
        assert!(followed.len() > 8 && followed == once.concat(), "{table} differ");
    }
}
