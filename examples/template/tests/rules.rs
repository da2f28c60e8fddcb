//! The module on the executor that witnesses use, with its fuel, budgets and limits.

use hollowmere_kit::TestWorld;
use rules::*;

fn act(world: &mut TestWorld, citizen: u32, verb: Verb) -> Outcome {
    let outcome = world.act(citizen, &encode(&verb));
    assert_eq!(world.faults(), []);
    assert!(world.fuel_percent() <= 100, "{verb:?} needs a higher price");
    decode(&outcome).unwrap()
}

fn world_with_a_tree() -> (TestWorld, u32, u32) {
    let mut world = TestWorld::new();
    let ada = world.join("Ada").unwrap();
    let Outcome::Planted { tree } = act(&mut world, ada, Verb::Plant) else { panic!("no tree") };
    (world, ada, tree)
}

#[test]
fn a_tree_ripens_by_itself_and_its_picker_tops_the_board() {
    let (mut world, ada, tree) = world_with_a_tree();
    assert!(matches!(act(&mut world, ada, Verb::Pick { tree }), Outcome::Refused { .. }));
    world.pass(GROWING_TICKS);
    let Outcome::Picked { apples } = act(&mut world, ada, Verb::Pick { tree }) else { panic!() };
    let best = vec![Score { citizen: ada, player: Player { name: "Ada".into(), apples } }];
    assert_eq!(world.body(board_id(world.params())), Some(encode(&Body::Board { best })));
}

#[test]
fn of_two_who_pick_in_one_tick_only_one_gets_apples() {
    let (mut world, ada, tree) = world_with_a_tree();
    let bram = world.join("Bram").unwrap();
    world.pass(GROWING_TICKS);
    let pick = encode(&Verb::Pick { tree });
    let outcomes = world.act_together(&[(ada, &pick[..]), (bram, &pick[..])]);
    let picked = outcomes.iter().filter(|it| matches!(decode(it), Some(Outcome::Picked { .. })));
    assert_eq!(picked.count(), 1);
}

#[test]
fn a_tree_that_nobody_picks_withers() {
    let (mut world, _, tree) = world_with_a_tree();
    world.pass(GROWING_TICKS + RIPE_TICKS - 1);
    assert!(world.in_area(HOME).contains(&tree));
    world.pass(1);
    assert_eq!(world.body(tree), None);
}

/// The heaviest action of the game. `act` checks that its price gives it enough fuel.
#[test]
fn a_pick_pays_for_a_full_board_of_long_names() {
    let mut world = TestWorld::new();
    for letter in 'a'..='l' {
        let player = world.join(&letter.to_string().repeat(24)).unwrap();
        let Outcome::Planted { tree } = act(&mut world, player, Verb::Plant) else { panic!() };
        world.pass(GROWING_TICKS);
        assert!(matches!(act(&mut world, player, Verb::Pick { tree }), Outcome::Picked { .. }));
    }
}
