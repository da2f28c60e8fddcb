//! The game on four witness processes, with clients that verify everything.

use std::{fs, path::Path, process::Stdio, sync::Arc, time::Duration};

use beacons::{Outcome, Sight, Verb, encode};
use hollowmere::dev::controls::View;
use hollowmere_client::{Event, Fate, Player, join};
use hollowmere_game::Entity;
use hollowmere_protocol::{EntityId, Founding, Tick, keys::SecretKey};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

const PROGRAM: &str = env!("CARGO_BIN_EXE_beacons");

#[tokio::test]
async fn a_second_game_is_played_amended_and_replayed_on_real_witnesses() {
    let home = tempfile::tempdir().unwrap();
    // Only so that a broken world ends the test.
    tokio::time::timeout(Duration::from_mins(15), story(home.path())).await.unwrap();
}

async fn story(home: &Path) {
    let mut dev = Command::new(PROGRAM);
    dev.args(["dev", "--port", "0", "--rules-version", "1"])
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

    run(home, PROGRAM, "dev stop 3").await;
    let first_tick = amend(home, &mut ada).await;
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
    run(home, PROGRAM, &format!("{replay} --to {first_tick}")).await;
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
async fn amend(home: &Path, player: &mut Player) -> Tick {
    let (now, _) = perform(player, Verb::Forage).await;
    let first_tick = now + 50;
    let vote = async |witness| {
        let config = format!("--config dev-world/witness-{witness}/hollowmere.toml");
        run(home, PROGRAM, &format!("amend --rules-version 2 --first-tick {first_tick} {config}"))
            .await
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

async fn run(home: &Path, program: &str, arguments: &str) -> String {
    let mut command = Command::new(program);
    command.args(arguments.split_whitespace()).current_dir(home).kill_on_drop(true);
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
