//! Rules that go by the order of a hash set, panic or never end, on four witness processes.

use std::{fs, path::PathBuf, process::Stdio, sync::Arc, time::Duration};

use beacons::{Verb, encode};
use hollowmere::dev::controls::View;
use hollowmere_client::{Fate, JoinError, Player, join};
use hollowmere_protocol::{EntityId, Founding, account::AccountOutcome, keys::SecretKey};
use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    sync::mpsc,
};

const UNSTABLE: &str = env!("CARGO_BIN_EXE_beacons-unstable");
const FIXED: &str = env!("CARGO_BIN_EXE_beacons");
const ALL: [usize; 4] = [0, 1, 2, 3];

#[tokio::test]
async fn dev_prints_the_tick_the_action_and_the_field_of_a_coin_toss() {
    within_time(async {
        let mut world = World::start(tempfile::tempdir().unwrap(), UNSTABLE).await;
        let (id, ada) = world.join(1).await;
        assert_names(&while_tossing(ada, world.next_stop()).await, id, "00ff02");
    })
    .await;
}

#[tokio::test]
async fn an_operators_witness_executes_native_rules_twice_unless_it_is_told_not_to() {
    within_time(async {
        let world = World::start(tempfile::tempdir().unwrap(), UNSTABLE).await;
        world.run("dev stop 0 1").await;
        let _witnesses = [world.start_with(0, &["witness"]), world.start_as_an_operator(1)];
        for witness in [0, 1] {
            until(async || world.health(witness).await["phase"] == "signing").await;
        }
        let says_twice = |witness| {
            let log = fs::read_to_string(world.folder(witness).join("witness.log")).unwrap();
            log.contains("each tick of native rules is executed twice")
        };
        assert_eq!([0, 1].map(says_twice), [true, false]);
    })
    .await;
}

/// Three of four witnesses agree on most tosses, so in most runs one is certified before they stop.
#[tokio::test]
async fn a_coin_toss_halts_the_world_until_the_build_is_fixed_and_its_history_replays() {
    within_time(async {
        let world = World::start(tempfile::tempdir().unwrap(), UNSTABLE).await;
        world.run("dev stop 0 1 2 3").await;
        let witnesses = ALL.map(|witness| world.start_as_an_operator(witness));
        let (id, ada) = world.join(1).await;
        let has_halted = async || world.logs_with("the state is saved for a fixed build") >= 2;
        while_tossing(ada, until(has_halted)).await;
        assert!(world.logs_with(&format!("(verb 00ff02): `record.sparks` of entity {id}")) >= 2);

        for mut witness in witnesses {
            witness.kill().await.unwrap();
        }
        let folders = ALL.map(|witness| format!("dev-world/witness-{witness}/data"));
        let logs = folders.map(|data| format!(" --from {data}/log --from {data}/archive"));
        let replay = "replay --founding dev-world/founding.json --work replayed";
        world.run(&format!("{replay}{}", logs.concat())).await;
        world.resumes_on_the_fixed_build().await;
    })
    .await;
}

#[tokio::test]
async fn a_restart_is_no_second_try_for_rules_that_differ_from_process_to_process() {
    within_time(async {
        let world = World::start(tempfile::tempdir().unwrap(), UNSTABLE).await;
        let (id, mut ada) = world.join(1).await;
        let digging = async {
            loop {
                let (_, fate) = ada.perform(encode(&Verb::Walk { x: 254, y: 0 })).await.unwrap();
                assert!(!matches!(fate, Fate::Applied { .. }));
            }
        };
        tokio::select! {
            () = until(async || world.all_have_written("split-vote")) => {}
            () = digging => {}
        }
        // The first restart finds the proof, and the second recalls it.
        for _ in 0..2 {
            world.run("dev stop 0 1 2 3").await;
            world.run("dev start 0 1 2 3").await;
            for witness in ALL {
                until(async || world.health(witness).await["phase"] == "stopped").await;
                assert_names(
                    world.health(witness).await["meaning"].as_str().unwrap(),
                    id,
                    "00fe00",
                );
            }
            until(async || world.all_have_written("unstable-")).await;
            for witness in ALL {
                let _ = fs::remove_file(world.state_files(witness).join("split-vote.json"));
            }
        }
        world.resumes_on_the_fixed_build().await;
    })
    .await;
}

#[tokio::test]
async fn a_report_that_the_disk_refuses_is_written_once_it_can_be() {
    within_time(async {
        let mut world = World::start(tempfile::tempdir().unwrap(), UNSTABLE).await;
        let folders = ALL.map(|witness| world.state_files(witness));
        let obstacles = || {
            let names = (0..1_000).map(|tick| format!("unstable-{tick}.json.new"));
            names.flat_map(|name| folders.each_ref().map(|folder| folder.join(&name)))
        };
        obstacles().for_each(|path| fs::create_dir(path).unwrap());
        let (_, ada) = world.join(1).await;
        while_tossing(ada, world.next_stop()).await;
        until(async || world.logs_with("a report could not be written") > 0).await;

        obstacles().for_each(|path| fs::remove_dir(path).unwrap());
        until(async || {
            let mut files = folders.iter().flat_map(|folder| fs::read_dir(folder).unwrap());
            files.any(|file| file.unwrap().file_name().to_string_lossy().starts_with("unstable-"))
        })
        .await;
    })
    .await;
}

#[tokio::test]
async fn a_panic_fails_one_action_and_dev_names_it_and_says_when_edited_rules_do_not_fit() {
    within_time(async {
        let mut world = World::start(tempfile::tempdir().unwrap(), UNSTABLE).await;
        let (id, mut ada) = world.join(1).await;
        assert_eq!(walk(&mut ada, 253, 7).await, AccountOutcome::RulesPanicked.encode());
        let line = world.line_with("(verb 00fd07) panicked at ").await;
        for part in [&format!("citizen {id}'s action"), "beacons-unstable.rs", "out of bounds"] {
            assert!(line.contains(part), "{line}");
        }
        until(async || world.logs_with("(verb 00fd07) panicked") >= 3).await;

        walk(&mut ada, 251, 3).await;
        world.line_with("too long, so the write was dropped").await;
        let sparks = |player: &Player| {
            let (_, record) = player.client().seen()?.record.as_ref()?;
            Some(beacons::Player::decode(&hollowmere_game::Entity::of_record(record)?)?.sparks)
        };
        while sparks(&ada) != Some(77) {
            ada.next().await;
        }
        let refusal = world.join_as(2, "Mallory").await.map(drop).unwrap_err();
        assert!(matches!(refusal, JoinError::Refused), "{refusal}");

        // Without checkpoints, the other build must execute the tick of the panic.
        world.run("dev stop 0 1 2 3").await;
        world.dev.kill().await.unwrap();
        ALL.into_iter()
            .for_each(|it| fs::remove_dir_all(world.folder(it).join("data/state")).unwrap());
        let mut dev = World::spawn_dev(&world.home, FIXED);
        let mut lines = BufReader::new(dev.stdout.take().unwrap()).lines();
        while !lines.next_line().await.unwrap().unwrap().contains("no longer fit this world") {}
    })
    .await;
}

#[tokio::test]
async fn an_action_that_does_not_end_is_named_and_does_not_hold_up_a_stop() {
    within_time(async {
        let mut world = World::start(tempfile::tempdir().unwrap(), UNSTABLE).await;
        world.run("dev stop 0").await;
        let mut witness = world.start_as_an_operator(0);
        until(async || world.health(0).await["phase"] == "signing").await;
        let (id, mut ada) = world.join(1).await;
        tokio::select! {
            _ = walk(&mut ada, 252, 0) => panic!("it ended"),
            () = until(async || world.health(0).await["phase"] == "stuck") => {}
        }
        let health = reqwest::get(format!("{}/health", world.view.witnesses[0].admin_url)).await;
        assert_eq!(health.unwrap().status(), 503);
        let line = world.line_with(&format!("is still executing citizen {id}'s action")).await;
        assert!(line.contains("(verb 00fc00)"), "{line}");

        let terminate = format!("kill {}", witness.id().unwrap());
        Command::new("sh").args(["-c", &terminate]).status().await.unwrap();
        assert!(witness.wait().await.unwrap().success());
    })
    .await;
}

async fn walk(player: &mut Player, x: u8, y: u8) -> Vec<u8> {
    loop {
        let (_, fate) = player.perform(encode(&Verb::Walk { x, y })).await.unwrap();
        if let Fate::Applied { outcome, .. } = fate {
            return outcome.to_vec();
        }
    }
}

async fn while_tossing<T>(mut player: Player, wait: impl Future<Output = T>) -> T {
    let tossing = async {
        loop {
            player.perform(encode(&Verb::Walk { x: 255, y: 2 })).await.unwrap();
        }
    };
    tokio::select! {
        result = wait => result,
        never = tossing => never,
    }
}

#[track_caller]
fn assert_names(reason: &str, citizen: EntityId, verb: &str) {
    for part in [
        "the rules are not deterministic: tick ".into(),
        format!("citizen {citizen}'s action"),
        format!("(verb {verb})"),
        format!("`record.sparks` of entity {citizen}"),
    ] {
        assert!(reason.contains(&part), "{reason}");
    }
}

struct World {
    dev: Child,
    lines: mpsc::UnboundedReceiver<String>,
    view: View,
    home: TempDir,
}

impl World {
    fn spawn_dev(home: &TempDir, program: &str) -> Child {
        let mut dev = Command::new(program);
        dev.args(["dev", "--port", "0"]).current_dir(home).stdout(Stdio::piped());
        dev.kill_on_drop(true).spawn().unwrap()
    }

    async fn start(home: TempDir, program: &str) -> Self {
        let mut dev = Self::spawn_dev(&home, program);
        let mut output = BufReader::new(dev.stdout.take().unwrap()).lines();
        // The follower of a killed `dev` may still hold its folder, and the new one's end is told first.
        let address = loop {
            let line = output.next_line().await.unwrap().unwrap();
            println!("{line}");
            if let Some(address) = line.strip_prefix("Play at ") {
                break address.to_owned();
            }
        };
        while !output.next_line().await.unwrap().unwrap().starts_with("tick") {}
        let (sender, lines) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Ok(Some(line)) = output.next_line().await {
                println!("{line}");
                let _ = sender.send(line);
            }
        });
        let view = reqwest::get(format!("{address}dev")).await.unwrap().json().await.unwrap();
        Self { dev, lines, view, home }
    }

    /// Such a witness executes each tick only once.
    fn start_as_an_operator(&self, witness: usize) -> Child {
        self.start_with(witness, &["witness", "--execute-twice=false"])
    }

    fn start_with(&self, witness: usize, arguments: &[&str]) -> Child {
        let log = fs::File::create(self.folder(witness).join("witness.log")).unwrap();
        let mut command = Command::new(UNSTABLE);
        command.args(arguments).current_dir(self.folder(witness)).stderr(log);
        command.kill_on_drop(true).spawn().unwrap()
    }

    async fn join(&self, seed: u8) -> (EntityId, Player) {
        self.join_as(seed, "Ada").await.unwrap()
    }

    async fn join_as(&self, seed: u8, name: &str) -> Result<(EntityId, Player), JoinError> {
        let urls = self.view.witnesses.iter().map(|witness| witness.url.clone()).collect();
        let founding = fs::read(self.home.path().join("dev-world/founding.json")).unwrap();
        let founding = Arc::new(Founding::from_json(&founding).unwrap());
        let key = SecretKey::from_seed(&[seed; 32]);
        let joined = join(founding, urls, &key, name, |_| Ok(())).await?;
        Ok((joined.join.citizen, joined.player))
    }

    async fn resumes_on_the_fixed_build(mut self) {
        self.run("dev stop 0 1 2 3").await;
        self.dev.kill().await.unwrap();
        Self::start(self.home, FIXED).await.join(2).await;
    }

    /// The next line in which `dev` says why a witness has stopped.
    async fn next_stop(&mut self) -> String {
        self.line_with("has stopped signing").await
    }

    async fn line_with(&mut self, words: &str) -> String {
        loop {
            let line = self.lines.recv().await.unwrap();
            if line.contains(words) {
                return line;
            }
        }
    }

    /// Null while the witness does not answer.
    async fn health(&self, witness: usize) -> Value {
        match reqwest::get(format!("{}/health", self.view.witnesses[witness].admin_url)).await {
            Ok(answer) => answer.json().await.unwrap(),
            Err(_) => Value::Null,
        }
    }

    fn folder(&self, witness: usize) -> PathBuf {
        self.home.path().join(format!("dev-world/witness-{witness}"))
    }

    fn state_files(&self, witness: usize) -> PathBuf {
        hollowmere::node::folder::files_in(&self.folder(witness).join("data/state"))
    }

    fn all_have_written(&self, prefix: &str) -> bool {
        let is_whole = |path| serde_json::from_slice::<Value>(&fs::read(path).unwrap()).is_ok();
        ALL.into_iter().all(|witness| {
            let mut files = fs::read_dir(self.state_files(witness)).unwrap().map(Result::unwrap);
            files.any(|it| {
                // A draft has another ending until it is synced.
                let name = it.file_name().into_string().unwrap();
                name.starts_with(prefix) && name.ends_with(".json") && is_whole(it.path())
            })
        })
    }

    fn logs_with(&self, words: &str) -> usize {
        let log = |witness| fs::read_to_string(self.folder(witness).join("witness.log")).unwrap();
        ALL.into_iter().filter(|&witness| log(witness).contains(words)).count()
    }

    async fn run(&self, arguments: &str) {
        let mut command = Command::new(UNSTABLE);
        command.args(arguments.split(' ')).current_dir(&self.home).kill_on_drop(true);
        let output = command.output().await.unwrap();
        println!("{}", String::from_utf8_lossy(&output.stdout));
        assert!(
            output.status.success(),
            "{arguments}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
    }
}

async fn until(holds: impl AsyncFn() -> bool) {
    while !holds().await {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Only so that a broken world ends the test.
async fn within_time(story: impl Future<Output = ()>) {
    tokio::time::timeout(Duration::from_mins(10), story).await.unwrap();
}
