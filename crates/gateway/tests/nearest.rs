//! How clients find a near witness, and what a cheat gains by being near. Times are the town's pretend ones.

mod stage;

use hollowmere_client::Trouble;
use stage::town::{Millis, Mood, Town};

fn town_at(pong_ms: &[Millis], people: u32) -> Town {
    let mut town = Town::new(pong_ms.len(), people, 1);
    town.pong_ms = pong_ms.to_vec();
    town
}

fn players_at(town: &Town, witness: usize) -> usize {
    town.people.iter().filter(|person| person.client.gateway() == Some(witness)).count()
}

#[test]
fn players_spread_over_the_near_witnesses_and_being_nearer_still_draws_nobody() {
    let mut town = town_at(&[0, 40, 40, 170, 200, 200, 300], 210);
    town.run(12_000);
    let connects = town.connects;
    town.run(3_000);
    assert_eq!(town.connects, connects, "the search is over");
    assert!(connects < 210 * 5 / 2, "{connects}");
    let near = [0, 1, 2].map(|witness| players_at(&town, witness));
    assert!(near.iter().sum::<usize>() == 210 && near.iter().all(|&it| it < 85), "{near:?}");
    assert!(*town.finish().last().unwrap() <= 1120, "a move delays no action");
}

#[test]
fn only_those_move_who_gain_a_tenth_of_a_second_and_they_move_once() {
    let pong_ms = [0, 70, 130, 180, 250, 320, 320, 320];
    let mut town = town_at(&pong_ms, 40);
    town.run(12_000);
    for (citizen, person) in town.people.iter().enumerate() {
        let (first, is_far) = (citizen % 8, pong_ms[citizen % 8] > 160);
        assert_eq!(person.client.gateway(), Some(if is_far { 0 } else { first }));
        assert_eq!(person.troubles.len(), usize::from(is_far), "from {first}");
    }
}

#[test]
fn where_all_are_about_as_far_nobody_moves_and_the_search_ends() {
    for (witnesses, probes) in [(4, 3), (24, 8)] {
        let mut town = town_at(&[180, 200].repeat(witnesses / 2), 8);
        town.run(18_000);
        assert_eq!(town.connects, 8 * (1 + probes));
        assert!(town.people.iter().all(|person| person.troubles.is_empty()));
    }
}

#[test]
fn a_witness_that_guesses_at_pings_or_is_near_without_new_ticks_draws_nobody() {
    for (mood, pong_ms) in [(Mood::Guessing, 400), (Mood::Stale(1), 0), (Mood::CatchingUp, 0)] {
        let mut town = town_at(&[pong_ms, 250, 250, 250], 8);
        town.moods[0] = mood;
        town.run(15_000);
        assert!(town.connects >= 8 + 6, "nobody looked for a nearer witness");
        for (citizen, person) in town.people.iter().enumerate().filter(|it| it.0 % 4 != 0) {
            assert_eq!(
                (person.client.gateway(), &person.troubles[..]),
                (Some(citizen % 4), &[][..])
            );
        }
    }
}

#[test]
fn players_fail_over_to_the_next_nearest_and_the_cheat_that_they_left_does_not_win_them_back() {
    let mut town = town_at(&[170, 250, 400, 400, 400, 400, 400], 14);
    town.run(15_000);
    assert_eq!(players_at(&town, 0), 14);
    town.moods[0] = Mood::Censor;
    town.run(4_000);
    assert_eq!(players_at(&town, 1), 14);
    town.moods[0] = Mood::Honest;
    town.run(20_000);
    assert_eq!(players_at(&town, 1), 14);
}

#[test]
fn a_player_who_is_drawn_to_a_near_door_that_says_busy_leaves_it_at_once() {
    let mut town = town_at(&[200, 0, 300, 300], 1);
    (town.moods[1], town.act_every_ms) = (Mood::Busy, 300);
    town.run(12_000);
    assert_eq!(town.people[0].troubles, [Trouble::Far, Trouble::Swallowing]);
    assert!(*town.finish().last().unwrap() <= 1800);
}

/// As with a relay beside the players.
#[test]
fn if_only_the_cheats_are_near_players_meet_them_ever_more_seldom_and_lose_no_action() {
    let mut town = town_at(&[vec![0; 21], vec![200; 43]].concat(), 8);
    town.moods[..21].fill(Mood::Censor);
    town.run(100_000);
    let waits = town.finish();
    assert!(town.people.iter().all(|person| person.rejections.is_empty()));
    for person in &town.people {
        let departures = person.troubles.iter().filter(|&&it| it == Trouble::Swallowing).count();
        assert!((2..=7).contains(&departures), "{:?}", person.troubles);
    }
    assert!(waits[waits.len() * 8 / 10] <= 1120);
}
