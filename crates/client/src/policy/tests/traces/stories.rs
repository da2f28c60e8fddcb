//! Stories that the random traces are too short for. Each asserts its promise, and is recorded.

use super::{Input, Mood::*, Ms, Output, STEP_MS, TICK_MS, World};

impl World {
    fn pass(&mut self, duration_ms: Ms) {
        for _ in 0..duration_ms / STEP_MS {
            self.step();
            self.now += STEP_MS;
        }
    }

    /// Twice in each tick.
    fn act(&mut self, actions: std::ops::Range<crate::policy::ActionNumber>) {
        for action in actions {
            let expiry = self.now / TICK_MS + 20;
            self.fates.insert(action, (expiry, true));
            let (life_ms, first_tick) = (expiry * TICK_MS - self.now, expiry - 100);
            self.tell(Input::Act { action, is_urgent: false, life_ms, first_tick });
            self.pass(TICK_MS / 2);
        }
    }

    /// A waiter who has a turn at each of so many gateways.
    fn waiting_at(count: usize, seed: u32) -> Self {
        let mut world = Self::new(seed, vec![Full; count]);
        world.pass((10_000 << count) - 10_000);
        assert_eq!(world.turns.len(), count, "a look went where the client had a place");
        // The first looks give up all places but the best.
        world.lapsed.clear();
        world
    }
}

pub fn recorded() -> impl Iterator<Item = String> {
    [silence(3, 1), silence(4, 2), halt(1), growth(1), notice(1), join(1), join_for_a_doors_slot(1)]
        .into_iter()
        .chain([
            dead_neighbours(3),
            refusing(Flooded, 3),
            refusing(Flooded, 2),
            refusing(Picky, 1),
            refusing(Rationing, 1),
            late_after_a_halt(),
            searching_again(),
            full_everywhere(),
            troubles_in_a_full_world(),
        ])
        .flat_map(|world| world.lines)
}

/// A world grows from 4 seats to 64, and then loses its founders and their 20 neighbours.
fn dead_neighbours(seed: u32) -> World {
    let mut world = World::new(seed, vec![Honest; 4]);
    world.pass(3_000);
    world.moods.resize(64, Honest);
    (4..64).for_each(|gateway| world.tell(Input::Add { gateway }));
    world.moods[..24].fill(Paused);
    world.pass(12_000);
    assert!(world.policy.own().is_some_and(|(_, own)| own >= 24), "it still tries the dead");
    world
}

/// A player who acts twice in each tick meets so many such doors in a row.
fn refusing(mood: super::Mood, count: usize) -> World {
    let mut world = World::new(0, vec![Honest; 10]);
    world.pass(3_000);
    world.moods[..count].fill(mood);
    world.act(0..100);
    assert!(world.policy.own().is_some_and(|(_, own)| own >= count), "the player is still refused");
    world
}

/// All doors refuse, and prove that the world is full.
fn full_everywhere() -> World {
    let mut world = World::new(0, vec![Honest; 10]);
    world.pass(3_000);
    world.moods.fill(Flooded);
    let own = |world: &World| world.policy.own().map(|(_, gateway)| gateway);
    world.act(0..60);
    assert_eq!(own(&world), Some(0), "a door is left although it has a proof");
    world.act(60..80);
    assert!(own(&world) > Some(0), "a proof keeps a player for ever");
    world.moods.fill(Honest);
    world.act(80..110);
    world
}

/// In a full world a door refuses single actions, the world stalls, and a witness ignores actions and then dies.
fn troubles_in_a_full_world() -> World {
    let mut world = World::new(0, vec![Rationing; 10]);
    world.pass(3_000);
    world.moods[0] = Flooded;
    world.act(0..80);
    let own = |world: &World| world.policy.own().map(|(_, gateway)| gateway);
    assert_eq!(own(&world), Some(1));
    world.moods.fill(Paused);
    world.pass(2_500);
    world.moods.fill(Rationing);
    world.act(80..95);
    let censor = own(&world).unwrap();
    world.moods[censor] = Censor;
    world.act(95..123);
    world.moods.fill(Flooded);
    world.moods[censor] = Dead;
    world.act(123..127);
    let successor = own(&world);
    world.act(127..137);
    assert_eq!(own(&world), successor, "a full door is left at its first refusal");
    world
}

/// A player finds a near witness, is sent away by it, and finds another.
fn searching_again() -> World {
    let mut world = World::new(5, vec![Honest; 13]);
    let own = |world: &World| world.policy.own().map(|(_, gateway)| gateway);
    world.pass(9_000);
    assert_eq!(own(&world), Some(2));
    world.moods[..3].fill(Dead);
    world.pass(40_000);
    assert_eq!(own(&world), Some(7));
    world
}

/// After a halt, every witness stays behind.
fn late_after_a_halt() -> World {
    let mut world = World::new(0, vec![Honest; 4]);
    for (mood, duration_ms) in [(Honest, 3_000), (CutOff, 9_000), (Stale, 4_000)] {
        world.moods.fill(mood);
        world.pass(duration_ms);
    }
    let before = world.lines.len();
    world.pass(18_000);
    assert!(world.lines[before..].iter().any(|it| it.contains("dial")), "no other was asked");
    world
}

fn silence(count: usize, seed: u32) -> World {
    let mut world = World::waiting_at(count, seed);
    world.moods[1..].fill(Paused);
    world.pass(40_000);
    assert!(!world.lapsed.contains(&0), "the turn lapsed, with {count} gateways and seed {seed}");
    world
}

fn halt(seed: u32) -> World {
    let mut world = World::waiting_at(2, seed);
    for (moods, is_halted) in [([NotReady, Full], false), ([NotReady; 2], true), ([Full; 2], false)]
    {
        world.moods = moods.into();
        world.pass(20_000);
        assert_eq!(world.policy.is_line_halted(), is_halted);
        assert!(world.lapsed.is_empty() && world.policy.best_line().is_some());
    }
    world
}

fn growth(seed: u32) -> World {
    let mut world = World::waiting_at(1, seed);
    world.moods.extend([Paused, Paused, NotReady]);
    (1..4).for_each(|gateway| world.tell(Input::Add { gateway }));
    world.pass(30_000);
    assert!(world.lapsed.is_empty());
    world.moods[3] = Honest;
    world.pass(30_000);
    assert_eq!(world.policy.own().map(|(_, gateway)| gateway), Some(3));
    world
}

/// All four witnesses are down for a while, and five newcomers wait for their switch.
fn notice(seed: u32) -> World {
    let mut world = World::new(seed, vec![Honest; 4]);
    world.pass(3_000);
    world.moods.extend([NotReady; 5]);
    (4..9).for_each(|gateway| world.tell(Input::Add { gateway }));
    world.moods[..4].fill(Dead);
    world.pass(7_000 + 500 * Ms::from(seed));
    world.moods[..4].fill(Honest);
    world.pass(5_000);
    assert!(world.policy.own().is_some(), "the client still tries the newcomers, with seed {seed}");
    world
}

#[test]
fn newcomers_that_are_not_ready_put_off_the_return_to_a_witness_by_one_try_at_most() {
    (0..40).for_each(|seed| drop(notice(seed)));
}

#[test]
fn a_join_for_a_full_doors_own_slot_reaches_that_door() {
    (0..40).for_each(|seed| drop(join_for_a_doors_slot(seed)));
}

#[test]
fn silent_gateways_cost_no_turn_at_one_that_answers() {
    for count in 2..=6 {
        (0..40).for_each(|seed| drop(silence(count, seed)));
    }
}

#[test]
fn a_waiter_learns_of_a_halt_and_keeps_its_turns() {
    (0..40).for_each(|seed| drop(halt(seed)));
}

#[test]
fn a_waiter_keeps_its_turn_beside_silent_newcomers_and_enters_at_one_that_opens() {
    (0..40).for_each(|seed| drop(growth(seed)));
}

fn begin_join(seed: u32, moods: Vec<super::Mood>) -> World {
    let mut world = World::new(seed, moods);
    world.pass(3_000);
    let expiry = world.now / TICK_MS + 40;
    world.fates.insert(0, (expiry, true));
    let (life_ms, first_tick) = (expiry * TICK_MS - world.now, expiry - 100);
    world.tell(Input::Act { action: 0, is_urgent: false, life_ms, first_tick });
    world
}

fn join_for_a_doors_slot(seed: u32) -> World {
    let mut moods = vec![Full; 8];
    moods[1] = TakingNoJoins;
    let mut world = begin_join(seed, moods);
    let has_arrived = (0..10 * TICK_MS / STEP_MS).any(|_| {
        world.pass(STEP_MS);
        let wires = world.wires.values().filter(|wire| wire.gateway == 0);
        wires.flat_map(|wire| &wire.requests).any(|(_, it)| matches!(it, Output::Submit { .. }))
    });
    assert!(has_arrived, "the join has not reached the slot's door, with seed {seed}");
    world
}

fn join(seed: u32) -> World {
    let mut world = begin_join(seed, vec![TakingNoJoins, Full, Full, Full, Full]);
    world.pass(15_000);
    assert!(world.fates.is_empty(), "the join has reached no witness, with seed {seed}");
    world
}

#[test]
fn a_newcomer_at_a_follower_joins_although_all_witnesses_are_full() {
    (0..40).for_each(|seed| drop(join(seed)));
}
