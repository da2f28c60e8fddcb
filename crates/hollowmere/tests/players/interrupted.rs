//! Commands that are killed at the worst moment: a witness has their action, and they have no receipt.

use crate::{
    coins,
    world::{World, patiently, until},
};
use futures::{SinkExt, StreamExt};
use hollowmere_client::{Config, Fate, Follow, Player, connect};
use hollowmere_protocol::{
    Action, Tick,
    account::AccountVerb,
    api::Request,
    decode, encode,
    keys::{PublicKey, SecretKey},
};
use serde_json::Value;
use tokio::{net::TcpListener, sync::mpsc};
use tokio_tungstenite::tungstenite::Message;

/// Runs the command through a witness that keeps its action, and then kills it.
async fn interrupt(world: &World, command: &str) -> Action {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let at = format!("--at http://{}", listener.local_addr().unwrap());
    let (kept, mut actions) = mpsc::unbounded_channel();
    let relay = async |stream| {
        let mut player = tokio_tungstenite::accept_async(stream).await.ok()?;
        let mut witness = connect(&world.urls[0]).await.ok()?;
        loop {
            tokio::select! {
                frame = witness.next() => player.send(frame?.ok()?).await.ok()?,
                frame = player.next() => {
                    let frame = frame?.ok()?.into_data();
                    match decode(&frame).ok()? {
                        Request::Submit(action) => return kept.send(action).ok(),
                        _ => witness.send(Message::binary(frame)).await.ok()?,
                    }
                }
            }
        }
    };
    let streams = futures::stream::repeat(()).then(async |()| listener.accept().await.unwrap().0);
    // The command must know of no other witness, or a slow test would let it move on.
    let script = format!(
        "[ ! -e citizen.json ] || sed -i 's|http://|gone://|' citizen.json\n\
exec hollowmere {command} {at} --founding dev-world/founding.json"
    );
    tokio::select! {
        action = actions.recv() => action.unwrap(),
        ended = world.run(&script) => panic!("{ended:?}"),
        () = streams.for_each_concurrent(None, async |stream| _ = relay(stream).await) => panic!(),
    }
}

fn player(world: &World, citizen: u32, key: Option<SecretKey>) -> Player {
    let config = Config::new(Follow::Citizen(citizen), key, vec![0, 1, 2, 3]);
    Player::new(world.founding.clone(), world.urls.clone(), config)
}

/// The witness passes the action on after all.
async fn pass_on(world: &World, action: &Action) {
    let mut player = player(world, action.citizen, None);
    let is_its = |receipt: &hollowmere_protocol::Receipt| receipt.action == action.id();
    while !patiently(player.next_tick()).await.receipts.iter().any(is_its) {
        player.send_untracked(encode(&Request::Submit(action.clone())).into());
    }
}

async fn live_keys(world: &World) -> Vec<PublicKey> {
    let me: Value =
        world.run("hollowmere look me --json --at $URL").await.unwrap().parse().unwrap();
    let keys = me["account"]["keys"].as_array().unwrap().iter();
    let live = keys.filter(|key| key["revoked_at"].is_null());
    live.map(|key| key["public"].as_str().unwrap().parse().unwrap()).collect()
}

#[tokio::test]
async fn an_interrupted_join_is_finished_by_the_next_unless_a_witness_took_its_id() {
    let world = World::start().await;
    let join = interrupt(&world, "join Ada").await;
    let thief = SecretKey::from_seed(&[6; 32]);
    let mut squatter = player(&world, join.citizen, Some(thief));
    let adopt = AccountVerb::AddKey { key: join.key, owner: true }.encode();
    for verb in [join.verb.to_vec(), adopt] {
        assert!(matches!(patiently(squatter.perform(verb)).await.unwrap().1, Fate::Applied { .. }));
    }
    world.run("hollowmere act say mine --at $URL").await.unwrap_err();
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    assert_eq!(live_keys(&world).await.len(), 1);

    world.run("rm citizen.json").await.unwrap();
    let join = interrupt(&world, "join Bram").await;
    pass_on(&world, &join).await;
    world.run("hollowmere join Bram --at $URL; hollowmere act say mine --at $URL").await.unwrap();
    assert_eq!(live_keys(&world).await, [join.key]);
}

#[tokio::test]
async fn a_join_that_was_left_over_does_not_end_in_a_dead_key() {
    let world = World::start().await;
    let join = interrupt(&world, "join Ada").await;
    pass_on(&world, &join).await;
    // As after a kill between writing the citizen file and removing the draft.
    let leave = "cp -p citizen.json.joining draft; hollowmere join Ada --at $URL
mv draft citizen.json.joining; hollowmere act replace-key --at $URL; mv citizen.json ada.json";
    world.run(leave).await.unwrap();
    world.run("hollowmere join Bram --at $URL; hollowmere act say mine --at $URL").await.unwrap();
}

#[tokio::test]
async fn a_backup_of_an_interrupted_join_keeps_its_citizen_though_that_has_a_second_key() {
    let world = World::start().await;
    let join = interrupt(&world, "join Ada").await;
    pass_on(&world, &join).await;
    let lose = "cp -p citizen.json.joining backup; hollowmere join Ada --at $URL
hollowmere act grant guest.json --at $URL; rm citizen.json; mv backup citizen.json.joining";
    world.run(lose).await.unwrap();
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    assert!(live_keys(&world).await.contains(&join.key), "the only owner's key was overwritten");
}

#[tokio::test]
async fn a_backup_of_an_interrupted_join_is_not_removed_for_a_guests_key() {
    let world = World::start().await;
    let join = interrupt(&world, "join Ada").await;
    pass_on(&world, &join).await;
    let lose = "cp -p citizen.json.joining backup; hollowmere join Ada --at $URL
hollowmere act grant guest.json --at $URL; mv guest.json citizen.json; mv backup citizen.json.joining";
    world.run(lose).await.unwrap();
    let refusal = world.run("hollowmere join Ada --at $URL").await;
    assert!(world.folder.path().join("citizen.json.joining").exists(), "{refusal:?}");
    let regain = "mv citizen.json guest.json; hollowmere join Ada --at $URL
hollowmere act replace-key --at $URL";
    world.run(regain).await.unwrap();
}

#[tokio::test]
async fn the_next_act_reports_an_interrupted_one_and_then_does_its_own() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    let before = coins(&world, "").await;
    let earlier = interrupt(&world, "act deposit 2 coin").await;
    pass_on(&world, &earlier).await;
    let said = world.run("hollowmere act deposit 2 coin --at $URL 2>&1").await.unwrap();
    assert_eq!(said.matches("deposited").count(), 2, "{said}");
    assert_eq!(coins(&world, "--at $URL").await, before - 4);

    interrupt(&world, "act deposit 2 coin").await;
    let said = world.run("hollowmere act deposit 2 coin --at $URL 2>&1").await.unwrap();
    assert!(said.contains("expired") && said.matches("deposited").count() == 1, "{said}");
    assert_eq!(coins(&world, "--at $URL").await, before - 6);
}

#[tokio::test]
async fn two_actions_that_were_only_signed_differ_in_their_numbers() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    let sign = async || {
        let signed = world.run("hollowmere act say hi --sign-only 2>>said").await.unwrap();
        signed.parse::<Value>().unwrap()["sequence"].as_u64().unwrap()
    };
    // On a busy machine a tick can be so late that the numbers jump. Such a pair shows nothing.
    let mut last = 0;
    for _ in 0..50 {
        let numbers = [sign().await, sign().await];
        let said = world.run("cat said; rm said").await.unwrap();
        if !said.contains("is old by this clock") {
            return assert_eq!(numbers, [last + 1, last + 2]);
        }
        last = numbers[1];
    }
    panic!("every tick was late");
}

#[tokio::test]
async fn the_key_of_an_interrupted_replacement_is_never_lost() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    for has_applied in [true, false] {
        for again in ["say hi", "replace-key"] {
            let earlier = interrupt(&world, "act replace-key").await;
            if has_applied {
                pass_on(&world, &earlier).await;
            }
            assert_eq!(live_keys(&world).await.len(), 1);
            world.run(&format!("hollowmere act {again} --at $URL")).await.unwrap();
            world
                .run("cp citizen.json copy.json; hollowmere act say hi --as copy.json --at $URL")
                .await
                .unwrap();
        }
    }

    // Nothing but the two keys is left of a replacement that was signed here and sent from elsewhere.
    let signed = world.run("hollowmere act replace-key --sign-only --at $URL").await.unwrap();
    let signed: hollowmere_gateway::json::SignedAction = serde_json::from_str(&signed).unwrap();
    pass_on(&world, &signed.into()).await;
    world.run("rm citizen.json.action; hollowmere act say hi --at $URL").await.unwrap();
}

#[tokio::test]
async fn the_key_of_an_interrupted_replacement_moves_in_however_old_its_file_is() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    let earlier = interrupt(&world, "act replace-key").await;
    pass_on(&world, &earlier).await;
    // As if a lapse could have passed between the making of the key and the citizen's last action.
    let age = r#"sed -i 's/"safe_until": [0-9]*/"safe_until": 0/' citizen.json"#;
    world.run(age).await.unwrap();
    world.run("hollowmere act say hi --sign-only --at $URL").await.unwrap();
    world.run("! grep -q next_keys citizen.json && hollowmere look me --at $URL").await.unwrap();
}

#[tokio::test]
async fn a_backup_of_the_citizen_file_alone_works_after_an_interrupted_replacement() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    let earlier = interrupt(&world, "act replace-key").await;
    pass_on(&world, &earlier).await;
    world.run("cp citizen.json backup.json; rm citizen.json*").await.unwrap();
    for command in ["look me", "act say hi", "act replace-key"] {
        world.run(&format!("hollowmere {command} --as backup.json --at $URL")).await.unwrap();
    }
}

#[tokio::test]
async fn the_key_of_an_interrupted_replacement_outlives_a_restore_of_the_citizen_file() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL; cp citizen.json backup").await.unwrap();
    let earlier = interrupt(&world, "act replace-key").await;
    // A second try must not push the first one's key out.
    let restore = "cp backup citizen.json; hollowmere act replace-key --sign-only
cp backup citizen.json";
    world.run(restore).await.unwrap();
    pass_on(&world, &earlier).await;
    world.run("hollowmere act say hi").await.unwrap();
}

#[tokio::test]
async fn a_replacement_key_that_has_only_granted_another_rejoins() {
    let world = World::start().await;
    let play = "hollowmere join Ada --at $URL; hollowmere act replace-key
test ! -e citizen.json.next && hollowmere act grant guest.json";
    world.run(play).await.unwrap();
    let file: Value = world.run("cat citizen.json").await.unwrap().parse().unwrap();
    let secret = hex::decode(file["secret"].as_str().unwrap()).unwrap().try_into().unwrap();
    let id = file["citizen"].as_u64().unwrap() as u32;
    patiently(hollowmere_bot::Bot::rejoin(&world.urls[0], None, id, secret)).await.unwrap();
}

#[tokio::test]
async fn nobody_comes_back_as_a_citizen_that_a_witness_made_with_their_key() {
    let world = World::start().await;
    let (secret, id) = ([7; 32], world.founding.common_slots().end - 1);
    let (key, join) = (SecretKey::from_seed(&secret), AccountVerb::Join { name: "Ada".into() });
    let mut squatter = player(&world, id, Some(SecretKey::from_seed(&[6; 32])));
    let mut tick = Tick(0);
    for verb in [&join, &AccountVerb::AddKey { key: key.public(), owner: true }] {
        tick = patiently(squatter.perform(verb.encode())).await.unwrap().1.tick();
    }
    let late = Action::sign(&world.founding, &key, id, 0, tick + 90, join.encode().into());
    pass_on(&world, &late).await;

    let file = serde_json::json!({
        "citizen": id, "secret": hex::encode(secret), "gateways": [],
        "founding": crate::world::get(&world.urls[0], "/v1/founding").await,
    });
    std::fs::write(world.folder.path().join("citizen.json"), file.to_string()).unwrap();
    let refused = world.run("hollowmere act say mine --at $URL").await.unwrap_err();
    assert!(refused.contains("may be a stranger"), "{refused}");
    for id in [id, world.founding.world.citizen_slots, hollowmere_protocol::IDS_MAX - 1] {
        let bot = patiently(hollowmere_bot::Bot::rejoin(&world.urls[0], None, id, secret)).await;
        assert!(matches!(bot, Err(hollowmere_bot::Error::Stranger)));
    }
}

#[tokio::test]
async fn a_letter_to_the_key_of_an_interrupted_replacement_opens() {
    let world = World::start().await;
    let join = "hollowmere join Ada --at $URL; hollowmere act handle ada --at $URL
export HOLLOWMERE_AT=$URL; hollowmere join Bram --as bram.json; hollowmere act handle bram --as bram.json";
    world.run(join).await.unwrap();
    let replacement = interrupt(&world, "act replace-key").await;
    pass_on(&world, &replacement).await;
    // So that whichever witness Bram asks has seen the new key.
    let write = "hollowmere watch --ticks 3 --as bram.json; hollowmere act write ada 'Good morning' --as bram.json";
    world.run(write).await.unwrap();
    let look = async || world.run("hollowmere look letters --at $URL").await.ok();
    let shown = until(async || look().await.filter(|shown| shown.contains("@bram"))).await;
    assert!(shown.contains("Good morning"), "{shown}");
}
