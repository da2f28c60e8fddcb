//! What a client promises, whatever its witness does. Times are the town's pretend ones.

mod stage;

use hollowmere_client::{Client, Command, Config, Fate, Follow, Health, Lie, Now, Trouble, UnixMs};
use hollowmere_protocol::{
    Tick,
    account::AccountVerb,
    api::{Goodbye, Reason, SceneUpdate, Update},
};
use stage::town::Millis;
use stage::{
    say,
    town::{FORBIDDEN, Mood, Person, Town},
};

/// Witness 0 turns to `mood` for good. Returns the longest wait, and why its players left it.
fn one_witness_turns(mood: Mood, halt_ms: Millis) -> (Millis, Vec<Trouble>) {
    let mut town = Town::new(4, 40, 1);
    town.run(3500);
    town.moods[0] = mood;
    town.halted_until = town.now + halt_ms;
    town.run(9000);
    let longest = *town.finish().last().unwrap();
    for person in &town.people {
        assert!(person.rejections.is_empty() && person.client.gateway() != Some(0));
        assert_eq!(person.ticks_skipped, 0);
        assert_eq!(person.client.seen().unwrap().tick(), town.stage.newest());
    }
    let mut troubles: Vec<_> = town.people.iter().flat_map(|it| it.troubles.clone()).collect();
    assert_eq!(troubles.len(), 10, "only its own players move, and once");
    troubles.dedup();
    (longest, troubles)
}

#[test]
fn in_a_healthy_world_nobody_moves_and_nothing_is_sent_twice() {
    let mut town = Town::new(4, 40, 1);
    town.run(20_000);
    let waits = town.finish();
    assert!(waits.len() > 500 && *waits.last().unwrap() <= 1120);
    assert_eq!((town.connects, town.admitted), (40, waits.len()));
    assert!(town.people.iter().all(|person| person.healths == [Health::Live]));
}

#[test]
fn play_goes_on_when_the_own_witness_dies_with_the_leader() {
    let (longest, troubles) = one_witness_turns(Mood::Dead, 1500);
    assert!(longest <= 2600, "{longest}");
    assert_eq!(troubles, [Trouble::Closed]);
}

#[test]
fn a_witness_that_stalls_refuses_or_swallows_is_left() {
    for (mood, trouble) in [
        (Mood::Paused, Trouble::Silent),
        (Mood::CutOff(Tick(5)), Trouble::Stale),
        (Mood::Stale(3), Trouble::Stale),
        (Mood::Censor, Trouble::Swallowing),
        (Mood::Busy, Trouble::Swallowing),
        (Mood::CatchingUp, Trouble::Goodbye(Goodbye::NotReady)),
    ] {
        let (longest, troubles) = one_witness_turns(mood, 0);
        assert!(longest <= 3000, "{trouble}: {longest}");
        assert!(troubles.contains(&trouble), "{trouble}: {troubles:?}");
    }
}

#[test]
fn a_cheat_cannot_keep_those_whom_it_refuses_by_making_every_other_tick_late() {
    let mut town = Town::new(4, 40, 1);
    town.run(3500);
    town.capacity = 0;
    for _ in 0..800 {
        let late = (town.now - 1310) / 600;
        town.moods[0] = Mood::CutOff(Tick((late | 1).min(town.stage.newest().0)));
        town.run(10);
    }
    for person in town.people.iter().step_by(4) {
        assert!(!person.troubles.is_empty() && person.ticks_skipped == 0);
    }
}

#[test]
fn a_lie_is_never_shown_and_its_teller_is_left() {
    type Tell = fn(&mut Update);
    let lies: [(Tell, Trouble); 4] = [
        (|it| it.receipts.as_mut().unwrap().receipts.clear(), Trouble::Lied(Lie::Receipts)),
        (|it| it.record = None, Trouble::Lied(Lie::Record)),
        (
            |it| it.surroundings.as_mut().unwrap().scenes.fill(SceneUpdate::Whole(<_>::default())),
            Trouble::Lied(Lie::Scenes),
        ),
        (|it| (it.record, it.surroundings) = (None, None), Trouble::Withholding),
    ];
    for (tell, trouble) in lies {
        let (longest, troubles) = one_witness_turns(Mood::Liar(tell), 0);
        assert!(longest <= 1800, "{trouble}: {longest}");
        assert_eq!(troubles, [trouble]);
    }
}

#[test]
fn a_halt_is_called_one_and_brings_no_storm() {
    let mut town = Town::new(4, 40, 1);
    town.persist();
    town.run(3500);
    town.halted_until = town.now + 30_000;
    town.run(2700);
    assert!(town.people.iter().all(|person| person.client.health() == Health::Halted));
    town.run(37_300);
    let waits = town.finish();
    assert!(town.connects <= 40 * 12, "{} connections", town.connects);
    assert!(town.admitted <= waits.len() * 5 / 4, "{} copies of {}", town.admitted, waits.len());
    for person in &town.people {
        // A client is connecting until its second opinion has come.
        let ([Health::Live, Health::Connecting, rest @ ..] | [Health::Live, rest @ ..]) =
            &person.healths[..]
        else {
            panic!("{:?}", person.healths)
        };
        assert_eq!(rest, [Health::Halted, Health::CatchingUp, Health::Live]);
        assert!(person.rejections.is_empty());
    }
}

#[test]
fn the_end_of_a_halt_lets_players_leave_the_witness_at_which_it_gathered_them() {
    let mut town = Town::new(8, 40, 1);
    town.act_every_ms = 0;
    town.run(3500);
    town.moods[1..].fill(Mood::Dead);
    town.halted_until = town.now + 16_000;
    town.run(15_900);
    assert!(town.people.iter().all(|person| person.client.gateway() == Some(0)));
    town.moods.fill(Mood::Honest);
    town.moods[0] = Mood::Stale(4);
    town.run(5000);
    assert!(town.people.iter().all(|person| person.client.gateway() != Some(0)));
}

#[test]
fn a_spent_budget_keeps_nobody_with_a_witness_that_is_cut_off() {
    let mut town = Town::new(5, 20, 1);
    town.run(3500);
    town.moods.fill(Mood::Censor);
    town.run(14_000);
    town.act_every_ms = 0;
    town.moods.fill(Mood::Honest);
    // As a witness and its follower are.
    town.moods[..2].fill(Mood::CutOff(town.stage.newest()));
    for person in &mut town.people {
        person.act(&say("anyone?"), town.now).unwrap();
    }
    let cut_at = town.now;
    town.run(8000);
    for person in &town.people {
        assert_eq!(person.client.seen().unwrap().tick(), town.stage.newest());
    }
    town.finish();
    let mut ends = town.people.iter().flat_map(|person| &person.ends);
    assert!(ends.all(|&(at, wait)| at < cut_at - 10 || wait < Millis::MAX), "an action expired");
}

#[test]
fn whoever_waits_out_a_halt_at_a_witness_that_stays_cut_off_is_back_with_the_world() {
    for (others, halt_ms) in [Mood::Dead, Mood::Paused, Mood::CatchingUp]
        .into_iter()
        .flat_map(|mood| [17_000, 23_000, 29_000].map(|ms| (mood, ms)))
    {
        let mut town = Town::new(4, 8, 1);
        town.act_every_ms = 0;
        town.run(3500);
        town.moods.fill(others);
        town.moods[0] = Mood::CutOff(town.stage.newest());
        town.halted_until = town.now + halt_ms;
        town.run(halt_ms);
        town.moods[1..].fill(Mood::Honest);
        town.run(3000);
        for person in &town.people {
            assert_eq!(person.client.seen().unwrap().tick(), town.stage.newest(), "{halt_ms} ms");
        }
    }
}

/// Known issue: see `journal/bugs/N50-stays-with-a-cut-off-witness.md`.
#[test]
#[should_panic(expected = "a player is still behind")]
fn whoever_waits_out_a_halt_among_a_third_that_stays_cut_off_is_back_within_ten_seconds() {
    for halt_ms in [8_000, 17_000, 29_000, 53_000] {
        for first in 1..=10 {
            let mut town = Town::new(13, 1, 1);
            town.act_every_ms = 0;
            town.run(3500);
            let cut_off = Mood::CutOff(town.stage.newest());
            town.moods[0] = cut_off;
            town.moods[first..first + 3].fill(cut_off);
            town.halted_until = town.now + halt_ms;
            town.run(halt_ms + 10_000);
            let behind = town.stage.newest().since(town.people[0].client.seen().unwrap().tick());
            assert!(
                behind <= 1,
                "a player is still behind, by {behind} ticks ({halt_ms} ms, {first})"
            );
        }
    }
}

/// `journal/bugs/stale-first-tick.md`
#[test]
fn a_gateway_that_begins_with_an_old_tick_and_then_skips_costs_no_tick() {
    for (age, slow_ms) in [(17, 0), (22, 0), (30, 6000)] {
        let mut town = Town::new(4, 1, 1);
        (town.act_every_ms, town.people[0].is_asleep) = (0, true);
        town.run(30_000);
        let first = town.stage.newest() - age;
        town.moods[0] = Mood::CutOff(first);
        let config = Config::new(Follow::Citizen(0), None, vec![0, 1, 2, 3]);
        town.people[0].slow_ms = slow_ms;
        let now = town.people[0].clocks(town.now);
        town.people[0] = Person::new(Client::new(town.stage.founding.fresh().into(), config, now));
        town.people[0].slow_ms = slow_ms;
        town.run(300);
        assert_eq!(town.people[0].client.seen().unwrap().tick(), first);
        town.moods[0] = Mood::Honest;
        town.run(3000);
        assert_eq!(town.people[0].client.seen().unwrap().tick(), town.stage.newest());
        assert_eq!(town.people[0].ticks_skipped, 0, "{age}");
    }
}

#[test]
fn a_link_that_lags_makes_no_client_skip_that_the_other_has_kept_close() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(20_000);
    let last = town.stage.newest();
    town.moods.fill(Mood::CutOff(last));
    town.run(12_000);
    // The own witness wakes to the whole backlog, of which the second has had the first part.
    town.moods.fill(Mood::CutOff(last + 8));
    town.moods[0] = Mood::CutOff(last);
    town.run(300);
    assert_eq!(town.people[0].client.seen().unwrap().tick(), last + 8);
    town.moods.fill(Mood::Honest);
    town.run(3000);
    assert_eq!(town.people[0].client.seen().unwrap().tick(), town.stage.newest());
    assert_eq!(town.people[0].ticks_skipped, 0);
}

#[test]
fn a_rival_that_has_surroundings_which_the_own_link_left_out_is_called_no_liar() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(3500);
    let last = town.stage.newest();
    town.moods.fill(Mood::CutOff(last));
    town.run(6000);
    assert!(town.people[0].rival().is_some());
    town.moods[0] = Mood::Reminiscing(last + 2);
    town.run(10);
    assert_eq!(town.people[0].ticks_from_history, 2);
    town.moods[1..].fill(Mood::Honest);
    town.run(3000);
    assert_eq!(town.people[0].client.seen().unwrap().tick(), town.stage.newest());
    assert!(!town.people[0].troubles.iter().any(|it| matches!(it, Trouble::Lied(_))));
}

#[test]
fn a_cheat_cannot_shake_off_every_rival_with_a_tick_from_history() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(3500);
    let mut last = town.stage.newest();
    town.moods[0] = Mood::Reminiscing(last);
    town.people[0].is_asleep = true;
    town.run(5000);
    town.people[0].is_asleep = false;
    let mut connects = town.connects;
    for _ in 0..800 {
        town.run(10);
        if std::mem::replace(&mut connects, town.connects) < town.connects {
            // The rival is given its hello, and the cheat is quicker with the tick that this asks for.
            town.run(10);
            last += 1;
            town.moods[0] = Mood::Reminiscing(last);
        }
    }
    assert_eq!(town.people[0].client.seen().unwrap().tick(), town.stage.newest());
}

#[test]
fn halts_in_quick_succession_cost_few_connections_and_none_once_they_are_over() {
    for dead in [0, 5, 12] {
        let mut town = Town::new(13, 13, 1);
        town.run(3500);
        town.moods[..dead].fill(Mood::Dead);
        for _ in 0..6 {
            town.halted_until = town.now + 9000;
            town.run(9100);
        }
        assert!(town.connects <= 13 * (1 + 8 + 6 * 5), "{} connections", town.connects);
        town.moods.fill(Mood::Honest);
        town.run(3000);
        let connects = town.connects;
        town.run(15_000);
        assert_eq!(town.connects, connects);
    }
}

#[test]
fn an_overload_is_not_multiplied_by_those_whom_it_refuses() {
    let mut town = Town::new(16, 120, 1);
    town.persist();
    town.run(3500);
    // They offer 54 actions a tick.
    (town.capacity, town.knocks, town.admitted, town.connects) = (30, 0, 0, 0);
    town.run(30_000);
    let (knocks, admitted, connects) = (town.knocks, town.admitted, town.connects);
    town.capacity = usize::MAX;
    town.run(15_000);
    let waiting: usize = town.people.iter().map(|person| person.client.waiting()).sum();
    println!("{knocks} knocks, {admitted} admitted, {connects} connections, {waiting} waiting");
    assert!(admitted > 50 * 30 * 9 / 10, "the doors were kept full");
    assert!(knocks < 3 * admitted && connects < 7 * 120);
    assert!(waiting < 120, "the backlog is gone");
    town.finish();
    assert!(town.people.iter().all(|person| person.rejections.is_empty()));
}

#[test]
fn doors_that_share_an_overload_get_fresh_actions_and_hardly_a_connection() {
    for act_every_ms in [150, 300, 500] {
        let mut town = Town::new(7, 21, 1);
        town.run(9500);
        town.moods.fill(Mood::Rationing);
        (town.act_every_ms, town.connects) = (act_every_ms, 0);
        town.run(23_000);
        assert_eq!(town.connects, 0, "every {act_every_ms} ms");
        assert!(town.people.iter().all(|person| person.client.is_busy()));
        town.people.iter_mut().for_each(|person| person.waits.clear());
        town.run(120_000);
        let waits = town.people.iter().flat_map(|person| &person.waits);
        let in_time = waits.filter(|&&wait| wait <= 2000).count();
        println!("every {act_every_ms} ms: {in_time} in time, {} connections", town.connects);
        assert!(in_time >= 21 * 200 * 8 / 10 && town.connects <= 21 * 3, "every {act_every_ms} ms");
        // The town checks that each has its one true fate.
        town.finish();
    }
}

#[test]
fn doors_whose_shares_are_rarer_than_any_patience_move_nobody() {
    let mut town = Town::new(16, 48, 1);
    town.run(9500);
    town.moods.fill(Mood::Thin(6_000));
    town.connects = 0;
    town.run(25_000);
    assert_eq!(town.connects, 0);
    town.moods.fill(Mood::Honest);
    town.finish();
}

/// Sixteen such doors, whose 48 players have a proof that the world is full.
fn full_town(mood: Mood) -> Town {
    let mut town = Town::new(16, 48, 1);
    town.run(9500);
    town.moods.fill(mood);
    town.run(15_000);
    town.connects = 0;
    town
}

#[test]
fn in_a_full_world_the_shares_go_to_fresh_actions() {
    let mut town = full_town(Mood::Thin(4_000));
    town.act_every_ms = 2_500;
    town.run(5_000);
    town.people.iter_mut().for_each(|person| person.waits.clear());
    town.run(30_000);
    let waits = Vec::from_iter(town.people.iter().flat_map(|person| &person.waits));
    let fresh = waits.iter().filter(|&&&wait| wait <= 1200).count();
    assert!(waits.len() > 48 * 5 && fresh * 10 > waits.len() * 9, "{fresh} of {}", waits.len());
}

#[test]
fn in_a_full_world_neither_late_actions_nor_a_stall_set_players_moving_again() {
    let mut town = full_town(Mood::Thin(9_000));
    town.halted_until = town.now + 2500;
    town.run(3000);
    town.moods.fill(Mood::ThinAndTardy(9_000, 1500));
    town.run(20_000);
    let moves: usize = town.people.iter().map(|person| person.troubles.len()).sum();
    assert!(moves <= 48 * 2, "{moves} moves");
}

#[test]
fn a_full_world_keeps_nobody_at_a_door_that_only_says_busy() {
    let mut town = full_town(Mood::Thin(6_000));
    let before = Vec::from_iter(town.people.iter().map(|person| person.troubles.len()));
    town.moods.fill(Mood::Busy);
    town.run(23_000);
    assert!(town.people.iter().zip(before).all(|(person, count)| person.troubles.len() > count));
}

#[test]
fn a_door_that_says_busy_at_random_lets_no_action_expire() {
    for act_every_ms in [300, 600, 1330] {
        let mut town = Town::new(4, 40, 1);
        town.run(3500);
        (town.moods[0], town.act_every_ms) = (Mood::Fickle, act_every_ms);
        town.run(30_000);
        let longest = *town.finish().last().unwrap();
        let expired: usize = town.people.iter().map(|person| person.rejections.len()).sum();
        println!("every {act_every_ms} ms: {expired} expired, and one waited {longest} ms");
        assert_eq!(expired, 0, "actions expired in an idle world, at one every {act_every_ms} ms");
    }
}

#[test]
fn a_third_of_doors_that_say_busy_at_random_let_no_action_expire() {
    let mut town = Town::new(13, 130, 1);
    town.run(3500);
    town.moods[..4].fill(Mood::Fickle);
    town.run(30_000);
    town.finish();
    assert!(town.people.iter().all(|person| person.rejections.is_empty()));
}

#[test]
fn a_cheat_that_rations_its_players_keeps_none_for_three_seconds_and_lets_no_action_expire() {
    let mut town = Town::new(4, 40, 1);
    town.run(3500);
    (town.moods[0], town.act_every_ms) = (Mood::Rationing, 300);
    town.run(3000);
    assert!(town.people.iter().all(|person| person.client.gateway() != Some(0)));
    town.run(47_000);
    assert!(town.people.iter().all(|person| person.client.gateway() != Some(0)));
    town.finish();
    assert!(town.people.iter().all(|person| person.rejections.is_empty()));
}

#[test]
fn a_proof_that_the_world_is_full_keeps_nobody_at_a_cheat_for_over_32_ticks() {
    for mood in [Mood::Busy, Mood::Censor] {
        let mut town = full_town(Mood::Thin(6_000));
        town.moods[0] = mood;
        town.run(23_000);
        assert!(town.people.iter().all(|person| person.client.gateway() != Some(0)));
    }
}

#[test]
fn an_old_proof_keeps_nobody_at_a_cheat() {
    let mut town = full_town(Mood::Thin(6_000));
    town.moods.fill(Mood::Honest);
    town.moods[0] = Mood::Busy;
    town.run(9_000);
    assert!(town.people.iter().all(|person| person.client.gateway() != Some(0)));
}

#[test]
fn rivals_that_are_told_to_wait_are_paid_from_the_budget() {
    let mut town = Town::new(13, 1, 1);
    town.run(3500);
    town.moods.fill(Mood::Full(7));
    (town.moods[0], town.connects) = (Mood::Busy, 0);
    town.run(60_000);
    assert!(town.connects <= 7, "{} connections", town.connects);
}

#[test]
fn a_revocation_waits_behind_no_routine_action_and_overtakes_no_change_of_keys() {
    let mut town = Town::new(4, 1, 1);
    town.persist();
    town.act_every_ms = 0;
    town.run(2000);
    town.capacity = 0;
    for _ in 0..10 {
        town.people[0].act(&say("routine"), town.now).unwrap();
    }
    town.run(3000);
    let key = town.stage.key(1).public();
    let changes = [AccountVerb::AddKey { key, owner: false }, AccountVerb::RevokeKey { key }]
        .map(|verb| town.people[0].act(&verb, town.now).unwrap().id());
    town.capacity = 1;
    town.finish();
    let ticks = town.stage.ticks.iter().filter_map(|saved| saved.executed.as_ref());
    let applied: Vec<_> = ticks.flat_map(|it| it.receipts.of(0)).map(|it| it.action).collect();
    assert_eq!((applied.len(), &applied[..2]), (12, &changes[..]));
}

#[test]
fn a_player_whose_own_line_is_slow_soon_stops_running_from_witness_to_witness() {
    let mut town = Town::new(4, 1, 1);
    town.run(3500);
    // Whichever witness it has falls silent, and any other answers.
    for _ in 0..300 {
        town.moods.fill(Mood::Honest);
        town.moods[town.people[0].client.gateway().unwrap()] = Mood::Paused;
        town.run(100);
    }
    let moves = town.people[0].troubles.len();
    assert!((3..=5).contains(&moves), "{moves} moves");
    town.moods.fill(Mood::Honest);
    town.finish();
    assert!(town.people[0].rejections.is_empty() && town.people[0].ticks_skipped == 0);
}

#[test]
fn after_many_moves_a_witness_that_gives_no_tick_is_still_left_within_eight_seconds() {
    for is_silent in [true, false] {
        let mut town = Town::new(4, 1, 1);
        town.act_every_ms = 0;
        town.run(3500);
        for _ in 0..6 {
            let (own, since) = (town.people[0].client.gateway().unwrap(), town.now);
            let last = town.people[0].client.seen().unwrap().tick();
            town.moods.fill(Mood::Honest);
            town.moods[own] = if is_silent { Mood::Paused } else { Mood::CutOff(last) };
            while town.people[0].client.gateway() == Some(own) {
                assert!(town.now <= since + 8100, "it stays (silent: {is_silent})");
                town.run(10);
            }
        }
        town.run(1000);
        assert_eq!(town.people[0].client.seen().unwrap().tick(), town.stage.newest());
        assert_eq!(town.people[0].ticks_skipped, 0);
    }
}

#[test]
fn after_a_long_absence_every_tick_comes_from_history_for_those_who_want_it() {
    let mut town = Town::with(4, 8, 1, |config| Config { every_tick: true, ..config });
    town.run(3450);
    town.act_every_ms = 0;
    town.moods.fill(Mood::Dead);
    town.run(30_000);
    assert!(town.connects <= 8 * 30);
    assert_eq!(town.people[0].client.health(), Health::Connecting);
    town.moods.fill(Mood::Honest);
    town.run(3000);
    town.finish();
    for person in &town.people {
        assert!(person.ticks_from_history > 30 && person.client.health() == Health::Live);
        assert!(person.client.seen().unwrap().surroundings.is_some());
    }
}

/// As for those who play through one follower. The longest outage is longer than an action's life.
#[test]
fn a_restart_of_the_only_gateway_costs_no_tick_and_no_action() {
    for down_ms in [1000, 4000, 10_000] {
        let mut town = Town::with(4, 8, 1, |config| Config { gateways: vec![0], ..config });
        town.run(3450);
        for (mood, duration) in [(Mood::Dead, down_ms), (Mood::CatchingUp, 5000)] {
            town.moods[0] = mood;
            town.run(duration);
        }
        town.moods[0] = Mood::Honest;
        town.run(3000);
        for person in &town.people {
            assert_eq!(person.client.seen().unwrap().tick(), town.stage.newest(), "{down_ms}");
        }
        town.finish();
        for person in &town.people {
            assert_eq!(person.ticks_skipped, 0, "{down_ms}");
            assert!(person.rejections.is_empty() || down_ms > 4000, "{down_ms}");
        }
    }
}

#[test]
fn a_witness_that_has_just_started_gives_no_young_tick_from_history() {
    for is_halted in [false, true] {
        let mut town = Town::new(4, 8, 1);
        town.run(3450);
        town.moods.fill(Mood::Paused);
        town.run(1200);
        let first = town.stage.newest();
        town.moods.fill(Mood::StartedAt(first));
        town.halted_until = if is_halted { Millis::MAX / 2 } else { 0 };
        // The tick that the players lack turns six ticks old just after this.
        town.run(town.stage.founding.boundary_ms(first - 1 + 6) - town.now - 10);
        assert!(town.people.iter().all(|person| person.ticks_from_history == 0));
        town.run(8000);
        for person in &town.people {
            assert_eq!((person.ticks_from_history, person.ticks_skipped), (1, 0));
            assert_eq!(person.client.seen().unwrap().tick(), town.stage.newest());
        }
    }
}

#[test]
fn an_action_that_no_door_lets_in_is_proved_expired() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(2000);
    town.moods.fill(Mood::Censor);
    let action = town.people[0].act(&say("anyone?"), town.now).unwrap();
    town.finish();
    assert_eq!(town.people[0].rejections, [Fate::Expired { tick: action.expiry }]);
    assert!(town.connects < 16);
}

#[test]
fn of_two_devices_that_pick_one_number_one_is_proved_displaced() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(2000);
    let other = town.stage.sign(0, 0, Tick(10), &say("first"));
    let frame =
        hollowmere_protocol::encode(&hollowmere_protocol::api::Request::Submit(other.clone()));
    town.people[0].client.send_untracked(frame.into());
    town.people[0].act(&say("second"), town.now).unwrap();
    town.finish();
    assert_eq!(town.people[0].rejections, [Fate::Displaced { tick: Tick(4), by: other.id() }]);
}

#[test]
fn a_newcomer_is_not_led_into_the_distant_past() {
    let mut town = Town::new(4, 1, 1);
    town.run(30_000);
    town.moods[0] = Mood::CutOff(Tick(2));
    town.act_every_ms = 0;
    let config = Config::new(Follow::Citizen(0), Some(town.stage.key(0)), vec![0, 1]);
    town.people[0] =
        Person::new(Client::new(town.stage.founding.clone(), config, Now::on_one_clock(town.now)));
    town.run(1000);
    assert_eq!(town.people[0].healths, [Health::Live]);
    assert_eq!(town.people[0].ticks_from_history, 0);
    // It goes on from the numbers that its earlier session used.
    assert!(
        town.people[0].act(&AccountVerb::Join { name: "x".into() }, town.now).unwrap().sequence
            > 15
    );
}

/// The table in `journal/failover.md`: `cargo test --release --test failover -- --ignored --nocapture`.
#[test]
#[ignore = "a measurement"]
fn measure_a_third_of_64_witnesses_failing() {
    println!("| 21 of 64 are | seed | p50 | p99 | max | connections each | copies of an action |");
    for (name, mood, halt_ms) in [
        ("killed, with the leader", Mood::Dead, 1500),
        ("paused, with the leader", Mood::Paused, 1500),
        ("cut off", Mood::CutOff(Tick(5)), 0),
        ("3 ticks stale", Mood::Stale(3), 0),
        ("censoring", Mood::Censor, 0),
        ("fine, and one tick is 1 s late", Mood::Honest, 1500),
        ("fine, and the world halts for 30 s", Mood::Honest, 30_000),
    ] {
        for seed in [11, 12] {
            let mut town = Town::new(64, 640, seed);
            town.run(3500 + 250 * (seed - 11));
            let settled: usize = town.people.iter_mut().map(|it| it.waits.drain(..).count()).sum();
            (town.connects, town.admitted) = (0, town.admitted - settled);
            town.moods[..21].fill(mood);
            town.halted_until = town.now + halt_ms;
            town.run(halt_ms + 9000);
            let waits = town.finish();
            let at = |percent: usize| waits[(waits.len() - 1) * percent / 100];
            let each = town.connects as f64 / 640.0;
            let copies = town.admitted as f64 / waits.len() as f64;
            let (p50, p99, max) = (at(50), at(99), at(100));
            println!("| {name} | {seed} | {p50} | {p99} | {max} | {each:.2} | {copies:.2} |");
        }
    }
}

#[test]
fn a_silent_witness_is_left_on_time_however_the_clock_is_set() {
    const YEAR_MS: u64 = 365 * 86_400_000;
    let at = |ms, wall_ms| Now { wall: UnixMs(wall_ms), ..Now::on_one_clock(ms) };
    for wall_ms in [0, 2 * YEAR_MS] {
        let config = Config::new(Follow::Ticks, None, vec![0, 1]);
        let mut client = Client::new(Town::new(4, 4, 1).stage.founding, config, at(0, YEAR_MS));
        assert!(matches!(client.poll_command(), Some(Command::Connect { gateway: 0, .. })));
        client.handle_timeout(at(100, wall_ms));
        assert_eq!(client.poll_command(), None);
        client.handle_timeout(at(3_000, wall_ms + 2_900));
        assert!(matches!(client.poll_command(), Some(Command::Connect { gateway: 1, .. })));
    }
}

/// Its one person's clock is a minute slow.
fn town_with_a_slow_clock() -> Town {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.people[0].is_asleep = true;
    town.run(60_000);
    (town.people[0].slow_ms, town.people[0].is_asleep) = (60_000, false);
    town.run(3000);
    town
}

#[test]
fn a_slow_clock_keeps_no_client_live_in_a_halt() {
    let mut town = town_with_a_slow_clock();
    town.halted_until = town.now + 10_000;
    town.run(2700);
    assert_eq!(town.people[0].healths, [Health::Live, Health::Halted]);
}

#[test]
fn a_slow_clock_keeps_no_client_with_a_witness_that_is_cut_off() {
    let mut town = town_with_a_slow_clock();
    town.moods[0] = Mood::CutOff(town.stage.newest());
    town.run(4500);
    assert_eq!(town.people[0].troubles, [Trouble::Stale]);
}

#[test]
fn a_censor_cannot_keep_its_players_by_passing_itself_off_as_a_stalled_world() {
    let mut town = Town::new(4, 40, 1);
    town.run(3500);
    for _ in 0..1000 {
        town.moods[0] = Mood::CutOff(Tick(town.stage.newest().0 / 4 * 4));
        town.run(10);
    }
    assert!(town.people.iter().all(|person| person.client.gateway() != Some(0)));
}

#[test]
fn a_witness_that_throttles_its_players_with_a_refusal_now_and_then_is_left() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 300;
    town.run(3500);
    for _ in 0..3000 {
        // It lets two actions through for each that it refuses.
        let person = &town.people[0];
        town.moods[0] =
            if person.waits.len() > 2 * person.refusals + 10 { Mood::Busy } else { Mood::Honest };
        town.run(10);
    }
    assert_eq!(town.people[0].troubles, [Trouble::Swallowing]);
}

#[test]
fn a_witness_cannot_keep_one_action_out_by_refusing_it_slowly_and_delivering_the_rest() {
    // After `busy` the client itself holds the action back for a while.
    for (reason, wait_max) in [(Reason::NotReady, 4800), (Reason::Busy, 10_200)] {
        for delay_ms in [2400, 1700, 1000, 500, 0] {
            let mut town = Town::new(4, 1, 1);
            town.act_every_ms = 300;
            town.run(3500);
            town.moods[0] = Mood::Picky(delay_ms, reason);
            town.people[0].act(&say(FORBIDDEN), town.now).unwrap();
            town.run(14_000);
            let longest = *town.finish().last().unwrap();
            assert_eq!(town.people[0].rejections, [], "{reason:?} after {delay_ms} ms");
            assert!(longest <= wait_max, "{reason:?} after {delay_ms} ms: {longest}");
        }
    }
}

#[test]
fn a_cheat_earns_no_patience_by_delivering_just_as_a_rival_is_opened() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(3500);
    for _ in 0..6000 {
        let (last, connects) = (town.people[0].client.seen().unwrap().tick(), town.connects);
        assert!(town.now < town.stage.founding.boundary_ms(last + 1) + 2400, "at {}", town.now);
        town.moods[0] = Mood::CutOff(last);
        town.run(10);
        if town.connects > connects {
            town.moods[0] = Mood::Honest;
            town.run(10);
        }
    }
}

#[test]
fn a_halt_that_used_up_the_connections_does_not_leave_players_with_censors() {
    let mut town = Town::new(13, 130, 1);
    town.run(3500);
    town.halted_until = town.now + 20_000;
    town.run(20_000);
    town.moods[..4].fill(Mood::Censor);
    // What was sent into the halt has expired by now.
    town.run(13_000);
    let rejections = |town: &Town| town.people.iter().map(|it| it.rejections.len()).sum::<usize>();
    let before = rejections(&town);
    town.run(40_000);
    town.finish();
    assert_eq!(rejections(&town), before);
}

#[test]
fn two_censors_in_a_row_cost_an_action_no_more_than_one() {
    let mut town = Town::new(13, 1, 1);
    town.act_every_ms = 0;
    town.run(3500);
    town.moods[0] = Mood::Censor;
    town.people[0].act(&say("hello"), town.now).unwrap();
    while town.people[0].rival().is_none() {
        town.run(10);
    }
    town.moods[town.people[0].rival().unwrap()] = Mood::Censor;
    assert!(matches!(town.finish()[..], [..=2400]));
}

#[test]
fn beside_a_third_of_censors_hardly_an_action_waits_three_seconds() {
    let mut town = Town::new(31, 310, 1);
    town.run(9500);
    town.people.iter_mut().for_each(|person| person.waits.clear());
    town.moods[..10].fill(Mood::Censor);
    town.run(3000);
    let waits = town.finish();
    let late = waits.iter().filter(|&&wait| wait > 3000).count();
    println!("{late} of {} waited over 3 s, with {} connections", waits.len(), town.connects);
    assert!(late * 400 < waits.len());
}

#[test]
fn the_successor_of_a_censor_gets_no_slack_for_delivering_nothing() {
    let mut town = Town::with(64, 1, 1, |it| Config { gateways: (0..64).collect(), ..it });
    // The client still has the slack with which it logs in, and the first blame doubles that.
    town.moods[..2].fill(Mood::Censor);
    town.run(8000);
    assert_eq!(town.people[0].troubles, [Trouble::Swallowing; 2]);
}

#[test]
fn an_action_outlasts_a_run_of_eight_cheats() {
    for mood in [Mood::Censor, Mood::Busy] {
        let mut town = Town::with(64, 1, 1, |it| Config { gateways: (0..64).collect(), ..it });
        town.act_every_ms = 0;
        town.run(9500);
        town.moods[..8].fill(mood);
        town.people[0].act(&say("hello"), town.now).unwrap();
        assert_eq!(town.finish().len(), 1);
    }
}

/// No client can tell a censor before it has tried it, and this one's order begins with all that there may be.
fn act_beside_21_cheats(mood: Mood) {
    let mut town = Town::with(64, 1, 1, |it| Config { gateways: (0..64).collect(), ..it });
    town.act_every_ms = 0;
    town.run(3500);
    town.moods[..21].fill(mood);
    town.people[0].act(&say("hello"), town.now).unwrap();
    assert!(!town.finish().is_empty(), "the action expired");
}

#[test]
fn no_action_expires_if_the_first_21_witnesses_censor() {
    act_beside_21_cheats(Mood::Censor);
}

/// To the client this looks like an overload, in which it must open few connections. Known issue T4.
#[test]
#[should_panic(expected = "the action expired")]
fn no_action_expires_if_the_first_21_witnesses_say_that_they_are_busy() {
    act_beside_21_cheats(Mood::Busy);
}

/// Known issue: see `journal/bugs/starved-gateways.md`.
#[test]
#[should_panic(expected = "the action expired")]
fn no_action_expires_while_its_player_is_sent_away_by_all_gateways() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(3500);
    town.moods[0] = Mood::Dead;
    town.run(10);
    town.moods.fill(Mood::Full(0));
    town.people[0].act(&say("hello"), town.now).unwrap();
    town.run(15_000);
    town.moods.fill(Mood::Honest);
    assert!(!town.finish().is_empty(), "the action expired");
}

/// Known issue: see `journal/bugs/N52-signed-too-far-behind.md`.
#[test]
#[should_panic(expected = "the action expired")]
fn an_action_applies_that_is_signed_far_behind_before_any_proof_of_the_present() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(3500);
    town.people[0].is_asleep = true;
    town.run(90_000);
    town.moods.fill(Mood::Stale(140));
    town.people[0].is_asleep = false;
    town.run(1000);
    town.people[0].act(&say("hello"), town.now).unwrap();
    town.moods.fill(Mood::Honest);
    assert!(!town.finish().is_empty(), "the action expired");
}

#[test]
fn an_action_applies_though_both_clocks_have_gained_over_a_minute_on_the_world() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    (town.people[0].slow_ms, town.people[0].fast_ms) = (70_000, 70_000);
    town.people[0].is_asleep = true;
    town.run(70_000);
    town.people[0].is_asleep = false;
    town.run(3500);
    town.people[0].slow_ms = 0;
    town.run(3500);
    town.people[0].act(&say("hello"), town.now).unwrap();
    assert!(!town.finish().is_empty(), "the action expired");
}

#[test]
fn a_witness_is_not_blamed_for_an_action_that_a_rival_lost() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(3500);
    town.moods.fill(Mood::Censor);
    town.moods[0] = Mood::Paused;
    town.halted_until = town.now + 2800;
    town.run(1600);
    assert!(town.people[0].rival().is_some());
    town.people[0].act(&say("hello"), town.now).unwrap();
    town.run(400);
    town.moods[0] = Mood::Honest;
    assert!(matches!(town.finish()[..], [..=1800]));
    assert_eq!((town.connects, &town.people[0].troubles[..]), (2, &[][..]));
}

#[test]
fn lasting_trouble_of_any_kind_costs_eight_connections_and_then_one_in_twelve_seconds() {
    for mood in [Mood::Censor, Mood::Busy, Mood::Paused, Mood::CutOff(Tick(5)), Mood::Stale(3)] {
        let mut town = Town::new(13, 1, 1);
        town.run(3500);
        town.moods.fill(mood);
        town.run(60_000);
        assert!(town.connects <= 1 + 8 + 60 / 12, "{} connections", town.connects);
    }
}

#[test]
fn a_tick_that_misses_every_lane_now_and_then_moves_nobody() {
    let mut town = Town::new(13, 130, 1);
    town.run(3500);
    for delay_ms in [600, 0, 0, 600, 600, 600, 0, 0, 0, 0, 0, 600] {
        town.moods.fill(Mood::Tardy(delay_ms));
        town.run(1800);
    }
    assert!(town.finish().last() > Some(&1600));
    assert_eq!(town.connects, 130);
}

#[test]
fn a_witness_that_slows_down_by_degrees_is_left_within_a_minute() {
    for act_every_ms in [300, 700, 1330] {
        let mut town = Town::new(4, 1, 1);
        town.act_every_ms = act_every_ms;
        for delay_ms in [0, 300, 600, 900, 1200] {
            town.moods[0] = Mood::Tardy(delay_ms);
            town.run(2000);
        }
        town.moods[0] = Mood::Tardy(1500);
        town.run(30_000);
        assert_eq!(town.people[0].troubles, [Trouble::Swallowing], "every {act_every_ms} ms");
    }
}

#[test]
fn in_a_world_that_is_late_everywhere_players_soon_stay() {
    let mut town = Town::new(13, 130, 1);
    town.run(3500);
    town.moods.fill(Mood::Tardy(1500));
    town.run(60_000);
    town.finish();
    let moves: usize = town.people.iter().map(|person| person.troubles.len()).sum();
    println!("late everywhere: {moves} moves and {} connections", town.connects);
    assert!(moves <= 4 * 130 && town.people.iter().all(|person| person.rejections.is_empty()));
}

#[test]
fn a_new_client_whom_no_witness_is_ready_for_calls_that_a_halt_and_gets_in_afterwards() {
    let mut town = Town::new(4, 1, 1);
    town.moods.fill(Mood::CatchingUp);
    town.run(30_000);
    assert_eq!(town.people[0].healths, [Health::Halted]);
    town.moods.fill(Mood::Honest);
    town.run(3000);
    assert_eq!(town.people[0].healths, [Health::Halted, Health::Live]);
}

#[test]
fn a_witness_that_is_cut_off_is_not_taken_for_a_halted_world() {
    let mut town = Town::new(4, 40, 1);
    town.run(3500);
    town.moods[0] = Mood::CutOff(town.stage.newest());
    town.moods[1] = Mood::Paused;
    town.run(20_000);
    for person in &town.people {
        assert!(!person.healths.contains(&Health::Halted), "{:?}", person.healths);
        assert_eq!(person.client.health(), Health::Live);
    }
}

#[test]
fn a_proof_of_the_present_tells_a_clock_that_is_ahead_from_a_witness_that_is_behind() {
    let mut town = Town::new(4, 1, 1);
    town.run(60_500);
    let ahead = |ms| Now { wall: UnixMs(ms + 30_000), ..Now::on_one_clock(ms) };
    let (client, now) = (&mut town.people[0].client, ahead(town.now));
    let tick = client.seen().unwrap().tick();
    assert!(!client.doubts_its_clock());
    for (newest, health) in [(tick + 50, Health::CatchingUp), (tick, Health::Live)] {
        client.handle_present(newest, now.instant, now);
        assert_eq!((client.health(), client.doubts_its_clock()), (health, true));
    }
    client.handle_timeout(ahead(town.now + 2600));
    assert_ne!(client.health(), Health::Live);
}

#[test]
fn a_world_that_is_slow_everywhere_is_sent_ever_fewer_connections() {
    for (mood, first_minute, later_minutes) in [(Mood::Stale(2), 5, 7), (Mood::Tardy(1500), 6, 7)] {
        let mut town = Town::new(64, 1, 1);
        town.act_every_ms = 600;
        town.run(9500);
        town.moods.fill(mood);
        town.connects = 0;
        town.run(60_000);
        let first = std::mem::take(&mut town.connects);
        town.run(240_000);
        println!("slow everywhere: {first} connections, and then {}", town.connects);
        assert!(first <= first_minute && town.connects <= later_minutes);
    }
}

#[test]
fn after_halts_and_beside_the_dead_losing_a_witness_costs_two_ticks_at_most() {
    for mood in [Mood::Dead, Mood::Paused, Mood::CatchingUp] {
        let mut town = Town::new(7, 28, 1);
        town.run(3500);
        town.moods[5..].fill(Mood::Dead);
        for halt_ms in [17_000, 7000] {
            town.halted_until = town.now + halt_ms;
            town.run(halt_ms + 5000);
        }
        town.run(2000);
        town.moods[0] = mood;
        for _ in 0..600 {
            town.run(10);
            let oldest = town.people.iter().map(|it| it.client.seen().unwrap().tick()).min();
            assert!(town.stage.newest() - oldest.unwrap() <= 2, "at {} ms", town.now);
        }
        assert!(town.people.iter().all(|person| person.client.gateway() != Some(0)));
    }
}

#[test]
fn in_a_full_world_a_newcomer_keeps_its_best_place_and_knocks_seldom() {
    let mut town = Town::with(13, 1, 1, |it| Config { gateways: (0..13).collect(), ..it });
    town.moods.fill(Mood::Full(90));
    town.moods[1] = Mood::Full(7);
    town.run(16_000);
    assert_eq!(town.people[0].client.place_in_line().map(|it| it.ahead), Some(7));
    assert_eq!((town.connects, &town.people[0].healths[..]), (3 + 3, &[][..]));
    town.moods[1] = Mood::Honest;
    town.run(5000);
    let client = &town.people[0].client;
    assert_eq!((client.gateway(), client.place_in_line()), (Some(1), None));
}

#[test]
fn a_waiter_keeps_coming_back_to_a_gateway_that_is_not_ready() {
    let mut town = Town::new(4, 1, 1);
    town.moods.fill(Mood::Full(7));
    town.run(5000);
    town.moods.fill(Mood::CatchingUp);
    town.run(60_000);
    assert_eq!(town.people[0].client.place_in_line().map(|it| it.ahead), Some(7));
}

#[test]
fn a_waiter_who_has_stopped_looking_gets_in_at_a_new_seat_once_that_opens() {
    let mut town = Town::with(13, 1, 1, |it| Config { gateways: (0..12).collect(), ..it });
    town.moods.fill(Mood::Full(7));
    town.moods[12] = Mood::CatchingUp;
    town.run(640_000);
    town.people[0].client.add_gateway(12);
    town.run(60_000);
    town.moods[12] = Mood::Honest;
    town.run(25_000);
    assert_eq!(town.people[0].client.gateway(), Some(12));
}

#[test]
fn a_clock_that_is_ahead_costs_no_turn_in_line() {
    let mut town = Town::new(4, 1, 1);
    town.moods.fill(Mood::Full(7));
    town.people[0].fast_ms = 30_000;
    town.people[0].client.require_proof();
    town.run(16_000);
    let (newest, now) = (town.stage.newest(), town.people[0].clocks(town.now));
    let client = &mut town.people[0].client;
    assert!(client.wants_proof());
    client.handle_reached(newest, now);
    client.handle_present(newest, now.instant, now);
    assert!(!client.wants_proof());
    town.run(60_000);
    town.moods[0] = Mood::Honest;
    town.run(6000);
    assert_eq!(town.people[0].client.seen().map(|it| it.tick()), Some(town.stage.newest()));
    assert_eq!(town.people[0].troubles, []);
}

#[test]
fn an_outage_of_the_players_own_network_is_not_taken_for_a_halted_world() {
    for outage_ms in (4000..12_000).step_by(700) {
        let mut town = Town::new(4, 4, 1);
        town.run(3000);
        town.moods.fill(Mood::Dead);
        town.run(outage_ms);
        town.moods.fill(Mood::SlowToStart(200));
        town.run(6000);
        for Person { healths, .. } in &town.people {
            assert!(!healths.contains(&Health::Halted), "{healths:?}");
            assert_eq!(healths.last(), Some(&Health::Live));
        }
    }
}

#[test]
fn a_cheats_endless_line_holds_nobody() {
    let mut town = Town::new(13, 1, 1);
    town.moods.fill(Mood::Full(90));
    town.moods[0] = Mood::Full(0);
    town.run(5000);
    town.moods[1..].fill(Mood::Honest);
    town.run(16_000);
    assert_eq!(town.people[0].client.health(), Health::Live);
}

#[test]
fn a_crowded_witnesss_players_spread_over_the_near_ones_and_lose_nothing() {
    let mut town = Town::with(4, 40, 1, |mut config| {
        config.gateways.sort_by_key(|&gateway| gateway != 0);
        config
    });
    (town.moods[0], town.pong_ms[3]) = (Mood::Crowded, 300);
    town.run(9000);
    assert!(*town.finish().last().unwrap() <= 1120);
    let at = |gateway| town.people.iter().filter(|it| it.client.gateway() == Some(gateway)).count();
    assert!(at(1) + at(2) == 40 && at(1).min(at(2)) >= 10, "{:?}", [0, 1, 2, 3].map(at));
}

#[test]
fn where_all_are_crowded_players_look_ever_more_seldom_and_stay() {
    let mut town = Town::new(13, 13, 1);
    town.moods.fill(Mood::Crowded);
    town.run(60_000);
    assert!(town.connects <= 13 * (1 + 3 + 3), "{} connections", town.connects);
    assert!(town.people.iter().all(|person| person.troubles.is_empty()));
}

#[test]
fn an_action_that_is_signed_far_behind_counts_its_life_from_the_proved_present() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(3500);
    town.people[0].is_asleep = true;
    town.run(90_000);
    town.moods.fill(Mood::Stale(140));
    town.people[0].is_asleep = false;
    town.run(1000);
    let newest = town.stage.newest();
    town.people[0].client.handle_reached(newest, Now::on_one_clock(town.now));
    assert!(town.people[0].act(&say("hello"), town.now).unwrap().expiry >= newest + 20);
}

/// The first so many gateways are relays of one witness.
fn town_with_relays(count: usize) -> Town {
    let mut town = Town::new(7, 40, 1);
    town.seats[..count].fill(0);
    town
}

fn told_of_a_halt(town: &Town) -> usize {
    town.people.iter().filter(|it| it.healths.contains(&Health::Halted)).count()
}

#[test]
fn the_relays_of_a_witness_that_is_cut_off_are_not_taken_for_a_halted_world() {
    for count in [2, 4] {
        let mut town = town_with_relays(count);
        town.run(3500);
        town.moods[..count].fill(Mood::CutOff(town.stage.newest()));
        town.run(10_000);
        assert_eq!(told_of_a_halt(&town), 0, "{count} relays");
    }
}

#[test]
fn nor_are_those_of_a_dead_witness_by_players_in_line() {
    for count in [2, 4] {
        let mut town = town_with_relays(count);
        town.moods.fill(Mood::Full(7));
        town.moods[..count].fill(Mood::CatchingUp);
        town.run(60_000);
        assert_eq!(told_of_a_halt(&town), 0, "{count} relays");
    }
}

#[test]
fn players_behind_relays_are_still_told_of_a_true_halt() {
    // A client that knows only one witness's relays first tries them all.
    for (count, within_ms) in [(2, 15_000), (4, 15_000), (7, 90_000)] {
        let mut town = town_with_relays(count);
        town.run(3500);
        town.halted_until = Millis::MAX;
        town.run(within_ms);
        assert_eq!(told_of_a_halt(&town), town.people.len(), "{count} relays");

        let mut town = town_with_relays(count);
        town.moods.fill(Mood::Full(7));
        town.run(3500);
        town.moods.fill(Mood::CatchingUp);
        town.run(8 * within_ms);
        assert_eq!(told_of_a_halt(&town), town.people.len(), "{count} relays, in line");
    }
}
