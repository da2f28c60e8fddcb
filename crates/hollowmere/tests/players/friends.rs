//! Handles, friends, mute lists and letters, from the command line and from a Rust bot.

use crate::world::{World, patiently};
use hollowmere_bot::{Bot, social::Social};
use hollowmere_rules::{Outcome, Verb};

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
