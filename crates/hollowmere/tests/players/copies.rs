//! Citizen files that are copied, linked and moved about.

use crate::{
    stale::{frozen, look},
    world::World,
};
use serde_json::Value;

async fn next_number(world: &World, file: &str) -> u64 {
    let signed = world.run(&format!("hollowmere act say hi --sign-only --as {file}")).await;
    signed.unwrap().parse::<Value>().unwrap()["sequence"].as_u64().unwrap()
}

#[tokio::test]
async fn two_copies_of_a_citizen_file_do_not_sign_the_same_number() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL; cp citizen.json copy.json").await.unwrap();
    world.run("hollowmere act say hi --as copy.json").await.unwrap();
    assert_ne!(next_number(&world, "citizen.json").await, next_number(&world, "copy.json").await);
}

#[tokio::test]
async fn two_copies_of_a_folder_do_not_sign_the_same_number() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL; mkdir twin; cp -a citizen.* twin").await.unwrap();
    let twin = next_number(&world, "twin/citizen.json").await;
    assert_ne!(next_number(&world, "citizen.json").await, twin);
}

#[tokio::test]
async fn no_look_goes_back_under_another_name() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    world.run("sed -i 's|http://|gone://|' citizen.json").await.unwrap();
    world.run("cp citizen.json copy.json; ln -s citizen.json link.json").await.unwrap();
    let liar = frozen(&world, &["/v1/ticks/newest"]).await;
    world.run("hollowmere act deposit 1 coin --at $URL").await.unwrap();
    for file in ["link.json", "copy.json", "nobody.json"] {
        let words = format!("tick --as {file} {liar} --founding dev-world/founding.json");
        let refused = look(&world, &words).await.unwrap_err();
        assert!(refused.contains("was shown before"), "{refused}");
    }
}

#[tokio::test]
async fn a_new_key_does_not_overwrite_a_citizen_file_that_was_swapped_meanwhile() {
    let world = World::start().await;
    let prepare = "hollowmere join Ada --at $URL --as ada.json; ln -s ada.json me.json
hollowmere join Bram --at $URL --as bram.json";
    world.run(prepare).await.unwrap();
    let bram = world.run("cat bram.json").await.unwrap();
    let replace = async |file: &str, swap: &str| {
        let script = format!(
            "hollowmere act replace-key --as {file} &
until grep -q next_keys ada.json || ! kill -0 $!; do sleep 0.01; done
kill -STOP $! || true; {swap}; kill -CONT $! || true; wait"
        );
        world.run(&script).await.unwrap();
    };
    replace("me.json", "ln -sf bram.json me.json").await;
    assert!(world.run("cat bram.json").await.unwrap() == bram, "Bram's key is lost");
    world.run("hollowmere act say hi --as ada.json").await.unwrap();

    replace("ada.json", "mv ada.json away.json; mv bram.json ada.json").await;
    assert!(world.run("cat ada.json").await.unwrap() == bram, "Bram's key is lost");
    world.run("mv away.json ada.json; hollowmere act say hi --as ada.json").await.unwrap();
}

#[tokio::test]
async fn a_key_that_is_not_proved_revoked_is_not_overwritten() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    // The file's key is as unknown to the account as one that was added after the tick shown.
    let newer =
        format!(r#"sed -i 's|"secret": ".*"|"secret": "{}"|' citizen.json"#, "07".repeat(32));
    world.run(&format!("cp citizen.json citizen.json.next; {newer}")).await.unwrap();
    world.run("hollowmere act say hi").await.unwrap();
    world.run(&format!("grep -l {} citizen.json*", "07".repeat(32))).await.expect("it is lost");
}

#[tokio::test]
async fn a_note_that_cannot_be_read_is_not_taken_for_none() {
    let world = World::start().await;
    world.run("hollowmere join Ada --at $URL").await.unwrap();
    let stem = format!("citizen.{:.8}", world.founding.id());
    for note in
        ["citizen.json.action".into(), format!("{stem}.tick"), format!("{stem}.handovers.json")]
    {
        // A link to itself gives an error even to root.
        let refused =
            world.run(&format!("rm -f {note}; ln -s {note} {note}; hollowmere act say hi")).await;
        assert!(refused.as_ref().is_err_and(|said| said.contains(&note)), "{refused:?}");
        world.run(&format!("rm {note}")).await.unwrap();
    }
}

#[tokio::test]
async fn a_newcomer_can_print_the_whole_hash_of_its_card_again() {
    let world = World::start().await;
    let first = world.run("hollowmere init ada --dir ada").await.unwrap();
    let hash = world.run("hollowmere nominate --hash-of ada/ada.card.json").await.unwrap();
    assert!(hash.trim().len() == 64 && first.contains(hash.trim()), "{first}{hash}");
}

#[tokio::test]
async fn a_write_that_fails_leaves_the_old_file_whole() {
    let world = World::start().await;
    let assemble =
        "hollowmere found assemble ?/?.card.json --name W --starts 1h --entities 200 --state-mb 0";
    let cards = "for name in a b c d; do hollowmere init $name --dir $name; done";
    world.run(&format!("{cards}; {assemble}; cp draft.json before")).await.unwrap();
    let refused = world.run(&format!("trap '' XFSZ; ulimit -f 1; {assemble}")).await.unwrap_err();
    assert!(refused.contains("cannot write draft.json"), "{refused}");
    world.run("cmp draft.json before").await.unwrap();
}
