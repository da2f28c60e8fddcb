//! The module on the executor that witnesses use, with its fuel, budgets and limits.

use hollowmere_game::Area;
use hollowmere_kit::TestWorld;
use rules::*;

fn act(world: &mut TestWorld, citizen: u32, verb: Verb) -> Outcome {
    let outcome = world.act(citizen, &encode(&verb));
    assert_eq!(world.faults(), []);
    assert!(world.fuel_percent() <= 100, "{verb:?} needs a higher price");
    decode(&outcome).unwrap()
}

fn body(world: &TestWorld, id: u32) -> Body {
    decode(&world.body(id).unwrap()).unwrap()
}

fn guildmaster(world: &mut TestWorld, name: &str) -> (u32, u32) {
    let citizen = world.join(name).unwrap();
    let Outcome::Made { id } = act(world, citizen, Verb::Found { name: name.into() }) else {
        panic!()
    };
    (citizen, id)
}

#[test]
fn the_highest_sealed_bid_takes_the_fort_and_taxes_a_caravan_with_nobody_acting() {
    let mut world = TestWorld::new();
    let [(ada, _), (bram, guild)] = ["Ada", "Bram"].map(|name| guildmaster(&mut world, name));
    let (salt, bids) = ([7; 16], [(ada, 4), (bram, 6)]);
    for (citizen, gold) in bids {
        let hash = seal(citizen, gold, salt);
        assert_eq!(act(&mut world, citizen, Verb::Seal { hash }), Outcome::Done);
    }
    world.pass(SEAL_TICKS);
    assert_ne!(act(&mut world, ada, Verb::Reveal { at: HOME, gold: 6, salt }), Outcome::Done);
    for (citizen, gold) in bids {
        assert_eq!(act(&mut world, citizen, Verb::Reveal { at: HOME, gold, salt }), Outcome::Done);
    }
    world.pass(REVEAL_TICKS);
    let fort = Fort { holder: Some(guild), ..Fort::default() };
    assert_eq!(body(&world, fort_id(world.params(), HOME)), Body::Fort(fort));

    act(&mut world, ada, Verb::Go { to: Area { x: 0, y: 0 } });
    let Outcome::Made { id } = act(&mut world, ada, Verb::Send { to: HOME, gold: 8 }) else {
        panic!()
    };
    world.pass(STEP_TICKS);
    assert_eq!(world.body(id), None);
    assert!(matches!(body(&world, guild), Body::Guild(Guild { gold: 1, .. })));
}

#[test]
fn the_raider_robs_whoever_is_there() {
    let mut world = TestWorld::new();
    for name in ["Ada", "Bram", "Cy", "Dara"] {
        world.join(name).unwrap();
    }
    assert_eq!(world.join("Raider"), None);
    world.pass(250);
    let raider = body(&world, raider_id(world.params()));
    assert!(matches!(raider, Body::Raider { loot: 1.. }), "{raider:?}");
    assert_eq!(world.faults(), []);
}

#[test]
fn a_full_chat_fits_its_body_and_its_price() {
    let mut world = TestWorld::new();
    // Every action reads the board, which is now as long as it gets.
    for letter in 'a'..='j' {
        let player = world.join(&letter.to_string().repeat(24)).unwrap();
        assert_eq!(act(&mut world, player, Verb::Work), Outcome::Done);
    }
    let (ada, guild) = guildmaster(&mut world, "Ada");
    for _ in 0..25 {
        assert_eq!(act(&mut world, ada, Verb::Chat { text: "a".repeat(160) }), Outcome::Done);
    }
    let bram = world.join("Bram").unwrap();
    assert_eq!(act(&mut world, bram, Verb::Enlist { guild }), Outcome::Done);
}

#[test]
fn version_2_reaches_idle_players_and_the_board() {
    let mut world = TestWorld::founded(*TestWorld::new().params(), "", 1);
    let ada = world.join("Ada").unwrap();
    assert!(matches!(body(&world, ada), Body::OldPlayer { gold: 20, .. }));
    world.begin_version(2);
    world.pass(3);
    assert!(matches!(body(&world, ada), Body::Player(Player { renown: 10, .. })));
    let Body::Board { best } = body(&world, board_id(world.params())) else { panic!() };
    assert_eq!(Vec::from_iter(best.iter().map(|score| score.points)), [10; 10]);
}
