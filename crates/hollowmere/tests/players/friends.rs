//! Handles, friends, mute lists and letters, from the command line and from a Rust bot.

use crate::{
    stale::{frozen, with_streams},
    world::{World, patiently, until},
};
use hollowmere_bot::{Bot, social::Social};
use hollowmere_rules::{Outcome, Params, Verb};

fn step(name: &str) -> &'static str {
    let guide = include_str!("../../../../docs/friends.md");
    let block = guide.split_once(&format!("<!-- step: {name} -->\n```sh\n")).unwrap().1;
    block.split_once("```").unwrap().0
}

async fn does(bot: &mut Bot, verb: Verb) {
    assert_eq!(patiently(bot.act(verb)).await.unwrap(), Outcome::Said);
}

#[tokio::test]
async fn every_command_in_the_guide_to_friends_works_and_a_bot_answers_a_letter() {
    let world = World::start().await;
    let join = async |name| patiently(Bot::join(&world.urls[1], None, name)).await.unwrap();
    let (mut bram, mut pest) = (join("Bram").await, join("@bram").await);
    does(&mut bram, Verb::ClaimHandle { handle: "bram".into() }).await;
    does(&mut pest, Verb::ClaimHandle { handle: "pest".into() }).await;

    world.run("hollowmere join Ada --at $URL").await.unwrap();
    for (command, why) in [
        ("look letters", "choose a handle first"),
        ("act befriend bram", "failed: choose a handle first"),
        ("act handle brarn", "looks like one that is"),
        ("act handle Аda", "3 to 20 of the characters"),
        ("look handle brarn", "nobody has the handle @brarn"),
        ("act write bram ''", "1 to 182 bytes"),
    ] {
        let said = world.run(&format!("hollowmere {command}")).await.unwrap_err();
        assert!(said.contains(why), "{command}: {said}");
    }
    let said =
        world.run(&[step("handle"), step("friends"), step("letters")].concat()).await.unwrap();
    assert!(said.contains(&format!("@bram \"Bram\", id {}: about", bram.citizen)), "{said}");

    let ada = patiently(bram.find("@Ada")).await.unwrap().unwrap();
    assert!(patiently(bram.find("acla")).await.unwrap().is_none());
    assert_eq!(ada.record.walk.to.distance(bram.position()), 1);
    let own = patiently(bram.find("bram")).await.unwrap().unwrap();
    for (secret, text) in [(bram.secret, Some("Meet me by the mere".into())), (pest.secret, None)] {
        let letters = patiently(bram.letters(&own, &[secret])).await.unwrap();
        assert_eq!(
            Vec::from_iter(letters.into_iter().map(|it| (it.from, it.text))),
            [(ada.id, text)]
        );
    }

    for (bot, text) in [(&mut bram, "On my\nway"), (&mut pest, "Free coins")] {
        does(bot, ada.letter(&world.founding, bot.citizen, text).unwrap()).await;
    }
    patiently(pest.act(Verb::Visit { citizen: ada.id })).await.unwrap();
    let mut shown = async || {
        does(&mut pest, Verb::Say { text: "Free coins".into() }).await;
        // The command's witness must have seen that tick.
        world.run("hollowmere watch --ticks 2 > /dev/null; hollowmere look letters; hollowmere look around").await.unwrap()
    };
    let before = shown().await;
    assert!(before.contains(r#"@bram: "On my\nway""#), "{before}");
    assert_eq!(before.matches("Free coins").count(), 2, "{before}");
    let said = world.run(step("mute")).await.unwrap();
    assert!(said.contains("subscriptions: @bram"), "{said}");
    let after = shown().await;
    assert!(after.contains("On my") && after.contains(r#"@pest "@bram""#), "{after}");
    assert!(!after.contains("Free coins"), "{after}");

    let keys =
        "hollowmere act replace-key; hollowmere act replace-key; hollowmere act grant bot.json";
    world.run(keys).await.unwrap();
    for (file, text) in [("citizen.json", "On my"), ("bot.json", "not written to this key")] {
        let letters = world.run(&format!("hollowmere look letters --as {file}")).await.unwrap();
        assert!(letters.contains(text), "{letters}");
    }
}

#[tokio::test]
async fn no_letter_is_sealed_to_the_keys_of_an_old_record() {
    let world = World::start().await;
    let mut bram = patiently(Bot::join(&world.urls[0], None, "Bram")).await.unwrap();
    does(&mut bram, Verb::ClaimHandle { handle: "bram".into() }).await;
    world.run("hollowmere join Ada --at $URL; hollowmere act handle ada").await.unwrap();
    let present = async || hollowmere_client::prove_present(&world.founding, &world.urls[0]).await;
    let passes = async |ticks: u64| {
        let from = until(present).await;
        until(async || present().await.filter(|&tick| tick > from + ticks)).await;
    };
    passes(1).await;
    let listing = Params(world.founding.world).directory().unwrap().id_of("bram");
    let [listing, record] = [listing, bram.citizen].map(|id| format!("/v1/entities/{id}"));
    let liar = with_streams(&world, &frozen(&world, &[&listing, &record]).await).await;
    passes(6).await;

    world.run("sed -i 's|http://|gone://|' citizen.json").await.unwrap();
    let write = format!("hollowmere act write bram Hello {liar}");
    let refused = world.run(&write).await.unwrap_err();
    assert!(refused.contains("no witness proved which keys @bram has now"), "{refused}");
    world.run(&format!("{write} --at $URL")).await.unwrap();
}

const TWO_MEMBERS: &str = "hollowmere join Ada --at $URL; hollowmere act handle ada
hollowmere join Bram --at $URL --as bram.json; hollowmere act handle bram --as bram.json";

#[tokio::test]
async fn a_letter_is_sent_from_a_machine_whose_clock_is_ahead() {
    let world = World::start().await;
    world.run(TWO_MEMBERS).await.unwrap();
    let write = "LD_PRELOAD=$(echo /usr/lib/*/faketime/libfaketimeMT.so.1) FAKETIME=+8s \
                 FAKETIME_DONT_FAKE_MONOTONIC=1 hollowmere act write bram Hello";
    world.run(write).await.unwrap();
}

#[tokio::test]
async fn a_letter_waits_out_a_halt() {
    let world = World::start().await;
    world.run(TWO_MEMBERS).await.unwrap();
    let script = "hollowmere dev stop 2 3; sleep 4
hollowmere act write bram Hello 2> said &
until grep -qs halted said || ! kill -0 $!; do sleep 0.1; done
hollowmere dev start 2 3; wait $! || { cat said >&2; exit 1; }";
    world.run(script).await.unwrap();
}

#[tokio::test]
async fn an_old_backup_that_meets_a_later_key_keeps_the_key_in_between() {
    let world = World::start().await;
    world.run(TWO_MEMBERS).await.unwrap();
    let read = |name: &str| -> serde_json::Value {
        std::fs::read_to_string(world.folder.path().join(name)).unwrap().parse().unwrap()
    };
    let mut backup = read("citizen.json");
    world
        .run("hollowmere act replace-key; hollowmere act write ada Between --as bram.json")
        .await
        .unwrap();
    // A backup from the middle of the first replacement, beside the spare file of an unfinished second one.
    backup["next_keys"] = serde_json::json!([{ "secret": read("citizen.json")["secret"] }]);
    world.run("hollowmere act replace-key").await.unwrap();
    let mut spare = read("citizen.json");
    spare.as_object_mut().unwrap().remove("past_keys");
    for (name, file) in [("citizen.json", backup), ("citizen.json.next", spare)] {
        std::fs::write(world.folder.path().join(name), file.to_string()).unwrap();
    }
    let letters = world.run("hollowmere act say Back; hollowmere look letters").await.unwrap();
    assert!(letters.contains("Between"), "{letters}");
}

#[tokio::test]
async fn a_name_in_any_script_is_shown_as_written_and_steers_no_terminal() {
    let world = World::start().await;
    let (readable, control) = ("हिंदी❤️", '\u{9b}');
    world.run(&format!("hollowmere join '{readable}{control}' --at $URL")).await.unwrap();
    let look = async |how| until(async || world.run(how).await.ok()).await;
    let (words, json) = (look("hollowmere look me").await, look("hollowmere look me --json").await);
    assert!(json.contains(&format!("{readable}\\u009b")), "{json:?}");
    assert!(words.contains(&format!("{readable}\\u{{9b}}")), "{words:?}");
}
