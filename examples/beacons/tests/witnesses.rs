//! The game on four witness processes, with clients that verify everything.

use std::{
    fs,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::Duration,
};

use beacons::{Outcome, Sight, Verb, encode};
use hollowmere::dev::controls::View;
use hollowmere_client::{Event, Fate, Player, join};
use hollowmere_game::{Entity, WorldParams};
use hollowmere_kit::{Project, TestWorld};
use hollowmere_protocol::{
    EntityId, Founding, Tick,
    keys::{SecretKey, WitnessKey},
};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

const NATIVE: &str = env!("CARGO_BIN_EXE_beacons");

#[tokio::test]
async fn a_second_game_is_played_amended_and_replayed_on_real_witnesses() {
    let home = tempfile::tempdir().unwrap();
    // Only so that a broken world ends the test.
    tokio::time::timeout(Duration::from_mins(15), story(home.path(), None, None)).await.unwrap();
}

/// The program that runs it has no native rules of this game.
#[tokio::test]
async fn so_is_its_module_by_the_stock_program() {
    let (home, module) = (tempfile::tempdir().unwrap(), module());
    let story = story(home.path(), module.to_str(), module.to_str());
    tokio::time::timeout(Duration::from_mins(15), story).await.unwrap();
}

#[tokio::test]
async fn a_world_of_native_rules_votes_their_module_in() {
    let (home, module) = (tempfile::tempdir().unwrap(), module());
    let story = story(home.path(), None, module.to_str());
    tokio::time::timeout(Duration::from_mins(15), story).await.unwrap();
}

#[tokio::test]
async fn a_new_world_is_founded_on_the_module_and_not_on_the_native_rules() {
    let (home, mut cards) = (tempfile::tempdir().unwrap(), String::new());
    for seed in 0..4 {
        let card = WitnessKey::from_seed(&[seed; 32]).card(&format!("witness-{seed}"));
        fs::write(home.path().join(&card.name), serde_json::to_vec(&card).unwrap()).unwrap();
        cards += &format!(" {}", card.name);
    }
    let assemble = format!(
        "found assemble --name new --starts 1day --entities 2000 --state-mb 1 --citizen-slots 16 {cards}"
    );
    let refusal = refusal(home.path(), &assemble).await;
    assert!(refusal.contains("no new world is founded on the native rules"), "{refusal}");
    assert!(!home.path().join("draft.json").exists());
    run(home.path(), NATIVE, &format!("{assemble} --module {}", module().display())).await;
}

#[test]
fn a_test_world_plays_the_module_and_shows_its_fuel_and_its_mistakes() {
    let (module, shape) = (module(), WorldParams::derive(1, 16, 2_000, 0));
    let mut world = TestWorld::run_by(stock().as_ref(), &module, shape, "", Some(1));
    let ada = world.join("Ada").unwrap();
    let act = |world: &mut TestWorld, verb| borsh::from_slice(&world.act(ada, &encode(&verb)));
    assert_eq!(act(&mut world, Verb::Bid { sparks: 1 }).ok(), Some(Outcome::TooPoor));
    let before = world.fuel_percent();
    let Ok(Outcome::Found { sparks }) = act(&mut world, Verb::Forage) else { panic!() };
    assert!((before + 1..=100).contains(&world.fuel_percent()), "a roll of the dice takes fuel");
    assert_eq!(world.body(ada), Some(encode(&sparks)));
    assert_eq!(act(&mut world, Verb::Bid { sparks: 1 }).ok(), Some(Outcome::Won { price: 0 }));

    world.begin_version(2);
    let finds = [(); 20].map(|()| act(&mut world, Verb::Forage).unwrap());
    assert!(finds.iter().all(|it| matches!(it, Outcome::Found { sparks } if sparks % 2 == 0)));
    assert_eq!((world.tick(), world.faults()), (24, vec![]));

    let misuse = catch_unwind(AssertUnwindSafe(|| world.act(9_999, &[]))).unwrap_err();
    assert!(misuse.downcast_ref::<String>().unwrap().contains("entity 9999 is no citizen"));
}

fn module() -> PathBuf {
    Project::open(env!("CARGO_MANIFEST_DIR").as_ref()).unwrap().build().unwrap()
}

/// The workspace's tests build it.
fn stock() -> String {
    Path::new(NATIVE).with_file_name("hollowmere").display().to_string()
}

/// `module` has the first rules and `next_module` the second, unless they are native.
async fn story(home: &Path, module: Option<&str>, next_module: Option<&str>) {
    let program = &module.map_or(NATIVE.into(), |_| stock());
    let rules = module.map(|file| format!("--module={file}"));
    let mut dev = Command::new(program);
    dev.args(["dev", "--port", "0", "--rules-version", "1"])
        .args(&rules)
        .current_dir(home)
        .stdout(Stdio::piped())
        .kill_on_drop(true);
    let mut dev = dev.spawn().unwrap();
    let mut lines = BufReader::new(dev.stdout.take().unwrap()).lines();
    let first_line = lines.next_line().await.unwrap().unwrap();
    let address = first_line.rsplit(' ').next().unwrap();
    while !lines.next_line().await.unwrap().unwrap().starts_with("tick") {}
    tokio::spawn(async move { while let Ok(Some(_)) = lines.next_line().await {} });

    let view: View = reqwest::get(format!("{address}dev")).await.unwrap().json().await.unwrap();
    let urls: Arc<[String]> = view.witnesses.into_iter().map(|witness| witness.url).collect();
    let founding = fs::read(home.join("dev-world/founding.json")).unwrap();
    let founding = Arc::new(Founding::from_json(&founding).unwrap());
    assert!(run(home, env!("CARGO_BIN_EXE_beacons-bot"), "").await.contains("Won { price: 0 }"));

    let key = SecretKey::from_seed(&[1; 32]);
    let ada = join(founding.clone(), urls.clone(), &key, "Ada", |_| Ok(())).await.unwrap();
    let id = ada.join.citizen;
    let mut ada = ada.player;
    assert_eq!(perform(&mut ada, Verb::Bid { sparks: 1 }).await.1, Outcome::TooPoor);
    assert_eq!(perform(&mut ada, Verb::Walk { x: 200, y: 0 }).await.1, Outcome::Nonsense);
    while sparks(&ada) < 10 {
        perform(&mut ada, Verb::Forage).await;
    }
    outbids_itself(&mut ada).await;
    assert!(holders(&ada).contains(&id));

    if module.is_some() {
        let stock = async |arguments: &str| run(home, program, arguments).await;
        assert!(stock(&format!("join Bram --at {address}")).await.contains("Arrived"));
        assert!(stock("act verb Forage").await.contains("Found (sparks "));
        assert!(stock(r#"act verb {"Bid":{"sparks":99}}"#).await.contains("TooPoor"));
        assert!(stock("look around").await.contains("Player (name Ada)"));
        let vote = "amend --rules-version 2 --first-tick 9999 --config dev-world/witness-0/hollowmere.toml";
        assert!(refusal(home, vote).await.contains("was founded on a module"));
    }

    run(home, program, "dev stop 3").await;
    let rules = next_module.map(|file| format!("--module={file}")).unwrap_or_default();
    let first_tick = amend(home, program, &rules, &mut ada).await;
    // Only version 2 finds more than 6 sparks, and only by doubling.
    loop {
        let (tick, outcome) = perform(&mut ada, Verb::Forage).await;
        let Outcome::Found { sparks } = outcome else { panic!("{outcome:?}") };
        assert!(if tick < first_tick { sparks <= 6 } else { sparks % 2 == 0 }, "{sparks}");
        if sparks > 6 {
            break;
        }
    }
    let replay =
        format!("replay --founding dev-world/founding.json --work replayed --from {}", urls[0]);
    run(home, program, &format!("{replay} --to {first_tick}")).await;
}

/// Two bids in one tick: the higher wins at the price of the lower, and the rest comes back.
async fn outbids_itself(player: &mut Player) {
    let before = sparks(player);
    loop {
        let bids = [3, 7].map(|sparks| player.act(encode(&Verb::Bid { sparks })).unwrap());
        let mut fates = [None, None];
        while fates.contains(&None) {
            if let Event::Settled { action, fate } = player.next().await {
                fates[usize::from(action == bids[1])] = Some(fate);
            }
        }
        // A boundary may fall between the two. Each then wins for nothing, and they are sent again.
        if let [
            Some(Fate::Applied { tick, outcome }),
            Some(Fate::Applied { tick: other, outcome: high }),
        ] = fates
            && tick == other
        {
            assert_eq!(outcome, encode(&Outcome::Outbid));
            assert_eq!(high, encode(&Outcome::Won { price: 3 }));
            assert_eq!(sparks(player), before - 3);
            return;
        }
    }
}

/// The three living witnesses vote for version 2. Returns its first tick.
async fn amend(home: &Path, program: &str, rules: &str, player: &mut Player) -> Tick {
    let (now, _) = perform(player, Verb::Forage).await;
    let first_tick = now + 50;
    let vote = async |witness| {
        let config = format!("--config dev-world/witness-{witness}/hollowmere.toml");
        let vote = format!("amend {rules} --rules-version 2 --first-tick {first_tick} {config}");
        let name = Path::new(program).file_name().unwrap().display();
        assert!(run(home, program, &vote).await.contains(&format!("`{name} status` shows them")));
    };
    tokio::join!(vote(0), vote(1), vote(2));
    first_tick
}

async fn perform(player: &mut Player, verb: Verb) -> (Tick, Outcome) {
    loop {
        // On a busy machine an action may expire, which is safe to repeat.
        if let (_, Fate::Applied { tick, outcome }) = player.perform(encode(&verb)).await.unwrap() {
            return (tick, borsh::from_slice(&outcome).unwrap());
        }
    }
}

fn sparks(player: &Player) -> u32 {
    let (_, record) = player.client().seen().unwrap().record.as_ref().unwrap();
    beacons::Player::decode(&Entity::of_record(record).unwrap()).unwrap().sparks
}

fn holders(player: &Player) -> Vec<EntityId> {
    let mut holders = Vec::new();
    for (_, sight) in player.client().seen().unwrap().surroundings.as_ref().unwrap().sights() {
        if let Ok(Sight::Beacon { holder: Some(holder) }) = borsh::from_slice(sight) {
            holders.push(holder);
        }
    }
    holders
}

/// What the program with the native rules says as it fails.
async fn refusal(home: &Path, arguments: &str) -> String {
    let mut command = Command::new(NATIVE);
    let output =
        command.args(arguments.split_whitespace()).current_dir(home).output().await.unwrap();
    assert!(!output.status.success(), "{arguments} was not refused");
    String::from_utf8(output.stderr).unwrap()
}

async fn run(home: &Path, program: &str, arguments: &str) -> String {
    let mut command = Command::new(program);
    command.args(arguments.split_whitespace()).current_dir(home).kill_on_drop(true);
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
