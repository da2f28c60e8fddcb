//! Every open action has its fate within 10 s of when the player can reach an honest gateway, whatever its stream lacks.

mod stage;

use hollowmere_client::{Lie, Trouble};
use hollowmere_protocol::api::{Recalled, Reply};
use stage::{
    say,
    town::{Millis, Mood, Town},
};

const LIMIT_MS: Millis = 10_000;
const FAR_MS: Millis = 300;

/// Its one person acts in each of so many ticks, and hears nothing of that. The door swallows every third action.
/// The town checks each fate against the truth.
fn deaf_town(acts: u64, then_ms: Millis) -> Town {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(4000);
    town.people[0].is_asleep = true;
    for number in 0..acts {
        let action = town.people[0].act(&say("anybody?"), town.now).unwrap();
        if number % 3 != 2 {
            town.smuggle(action);
        }
        town.run(600);
    }
    town.run(then_ms);
    // Its connection is gone, with all that it had not sent yet.
    town.moods.fill(Mood::Dead);
    town.people[0].is_asleep = false;
    town.run(20);
    town.answer_ms = FAR_MS;
    town
}

/// Whether all actions have their fates so long after the gateways have taken these moods.
fn settles_within(town: &mut Town, moods: [Mood; 4], limit_ms: Millis) -> bool {
    town.moods = moods.into();
    town.run(limit_ms);
    town.people[0].client.waiting() == 0
}

#[test]
fn a_stream_that_gets_no_tick_learns_its_fates() {
    let mut town = deaf_town(9, 30_000);
    let last = town.people[0].client.seen().unwrap().tick();
    assert!(settles_within(&mut town, [Mood::Starved; 4], LIMIT_MS));
    let person = &town.people[0];
    assert_eq!((person.waits.len(), person.rejections.len()), (6, 3));
    assert_eq!(person.client.seen().unwrap().tick(), last);
    let (tick, record) = person.client.record_ahead().unwrap();
    assert_eq!(Some(&**record), town.stage.ticks[tick.0 as usize].world.record(0).as_deref());

    // The skip that comes at last still recalls each of those ticks once.
    town.moods.fill(Mood::Honest);
    town.run(LIMIT_MS);
    assert!(town.people[0].ticks_skipped > 0 && town.people[0].unrecalled.is_empty());
    assert!(town.people[0].client.record_ahead().is_none());
}

#[test]
fn a_player_in_line_learns_its_fates_and_then_opens_no_more_side_links() {
    let mut town = deaf_town(9, 30_000);
    assert!(settles_within(&mut town, [Mood::Full(5000); 4], LIMIT_MS));
    assert!(town.people[0].client.place_in_line().is_some());
    assert_eq!((town.people[0].waits.len(), town.people[0].rejections.len()), (6, 3));
    town.connects = 0;
    town.run(10_000);
    assert!(town.connects <= 3, "{} connections", town.connects);
}

#[test]
fn an_action_that_is_signed_in_line_has_its_fate_though_the_next_turn_is_a_minute_away() {
    let mut town = deaf_town(0, 0);
    town.return_ms = 60_000;
    settles_within(&mut town, [Mood::Full(5000); 4], 5000);
    let action = town.people[0].act(&say("anybody?"), town.now).unwrap();
    town.smuggle(action);
    assert!(settles_within(&mut town, [Mood::Full(5000); 4], LIMIT_MS));
}

#[test]
fn in_line_an_action_is_not_called_expired_before_its_last_tick() {
    let mut town = deaf_town(3, 0);
    assert!(!settles_within(&mut town, [Mood::Full(5000); 4], 8000));
    assert_eq!((town.people[0].waits.len(), town.people[0].rejections.len()), (2, 0));
    assert!(settles_within(&mut town, [Mood::Full(5000); 4], 4000 + LIMIT_MS));
}

#[test]
fn a_player_in_line_asks_elsewhere_if_its_gateway_does_not_help() {
    for bad in [Mood::FullAndOld, Mood::FullAndCutOff] {
        let mut town = deaf_town(9, 30_000);
        let moods = [bad, Mood::Full(5000), Mood::Full(5000), Mood::Full(5000)];
        assert!(settles_within(&mut town, moods, LIMIT_MS));
    }
}

#[test]
fn a_player_whose_witness_brings_nothing_learns_its_fates_from_a_full_one() {
    for is_silent in [true, false] {
        let mut town = Town::new(4, 1, 1);
        town.act_every_ms = 0;
        town.run(4000);
        let action = town.people[0].act(&say("anybody?"), town.now).unwrap();
        town.smuggle(action);
        let own = if is_silent { Mood::Paused } else { Mood::CutOff(town.stage.newest()) };
        let full = Mood::Full(5000);
        assert!(settles_within(&mut town, [own, full, full, full], LIMIT_MS));
        assert_eq!((town.people[0].waits.len(), town.people[0].client.gateway()), (1, Some(0)));
    }
}

#[test]
fn a_far_player_has_all_fates_of_a_gap_of_a_thousand_ticks_in_time() {
    for mood in [Mood::Honest, Mood::Starved, Mood::Full(5000)] {
        let mut town = deaf_town(150, 510_000);
        // After so late an action the record proves nothing, and each life is searched tick by tick.
        town.smuggle(town.stage.sign(0, 900, town.stage.newest() + 9, &say("from my phone")));
        town.run(1200);
        assert!(settles_within(&mut town, [mood; 4], LIMIT_MS));
        assert_eq!((town.people[0].waits.len(), town.people[0].rejections.len()), (100, 50));
        assert!(!town.people[0].troubles.contains(&Trouble::Swallowing));
    }
}

#[test]
fn a_search_keeps_its_progress_through_moves() {
    let mut town = deaf_town(150, 30_000);
    (town.history_reads, town.search_ticks_max) = (0, 10);
    while town.people[0].client.waiting() > 0 {
        assert!(town.now < 400_000, "the search never ends");
        settles_within(&mut town, [Mood::Honest; 4], 4000);
        settles_within(&mut town, [Mood::Dead; 4], 20);
    }
    assert!(town.people[0].troubles.len() > 1, "it never moved");
    // Two passes through the gap's 200 ticks.
    assert!(town.history_reads < 400, "{} reads", town.history_reads);
}

#[test]
fn a_gateway_that_knows_no_inquiry_still_gives_every_fate_after_a_skip() {
    let mut town = deaf_town(20, 30_000);
    assert!(settles_within(&mut town, [Mood::Old; 4], LIMIT_MS));
    assert_eq!(town.people[0].refusals, 0);
}

#[test]
fn a_false_answer_convicts_its_gateway() {
    fn found(reply: &mut Reply, spoil: fn(&mut Vec<Recalled>)) {
        if let Reply::Found(found) = reply {
            spoil(found);
        }
    }
    let lies: [(fn(&mut Reply), _); 5] = [
        (|it| found(it, |found| found[0].receipts.receipts.clear()), Some(Lie::Receipts)),
        (|it| found(it, |found| found.reverse()), Some(Lie::Malformed)),
        (|it| found(it, Vec::clear), Some(Lie::Malformed)),
        (|it| found(it, |found| found[0].certificate.header.inputs.0[0] ^= 1), None),
        (
            |reply| {
                if let Reply::Standing(standing) = reply {
                    standing.record.record.clear();
                }
            },
            Some(Lie::Record),
        ),
    ];
    for (tell, lie) in lies {
        let mut town = deaf_town(2, 30_000);
        settles_within(&mut town, [Mood::StarvedLiar(tell); 4], LIMIT_MS);
        let person = &town.people[0];
        let is_it =
            |it: &Trouble| matches!(it, Trouble::Lied(told) if lie.is_none_or(|it| it == *told));
        assert!(person.troubles.iter().any(is_it), "{:?}", person.troubles);
    }
}

#[test]
fn a_player_has_its_fates_in_time_though_its_witness_answers_no_search() {
    let mut town = deaf_town(2, 30_000);
    // The dead connection was at the first.
    let moods = [Mood::Honest, Mood::Forgetful, Mood::Forgetful, Mood::Forgetful];
    assert!(settles_within(&mut town, moods, LIMIT_MS), "the fates are late");
}

#[test]
fn an_answer_that_comes_after_a_side_link_has_given_it_is_no_lie() {
    let mut town = deaf_town(2, 30_000);
    while town.people[0].ticks_skipped == 0 {
        settles_within(&mut town, [Mood::Honest; 4], 10);
    }
    let (own, mut moods) = (town.people[0].client.gateway().unwrap(), [Mood::Full(5000); 4]);
    for mood in [Mood::Paused, Mood::Honest] {
        moods[own] = mood;
        assert!(settles_within(&mut town, moods, 9000));
    }
    let person = &town.people[0];
    assert_eq!((&*person.troubles, person.client.gateway()), (&[Trouble::Closed][..], Some(own)));
}

#[test]
fn a_witness_that_claims_ticks_and_answers_nothing_holds_no_fate_back() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(4000);
    let full = Mood::Full(5000);
    settles_within(&mut town, [Mood::Claiming, full, full, full], 10_000);
    town.people[0].act(&say("anybody?"), town.now).unwrap();
    assert!(settles_within(&mut town, [Mood::Claiming, full, full, full], LIMIT_MS));
}

#[test]
fn a_line_whose_standings_are_true_but_old_holds_no_fate_back() {
    let (mut town, full) = (deaf_town(9, 30_000), Mood::Full(5000));
    assert!(settles_within(&mut town, [Mood::FullAndSlow, full, full, full], LIMIT_MS));
}

#[test]
fn a_witness_whose_ticks_are_true_but_old_holds_no_fate_back() {
    let (mut town, full) = (Town::new(4, 1, 1), Mood::Full(5000));
    town.act_every_ms = 0;
    town.run(4000);
    settles_within(&mut town, [Mood::Slow, full, full, full], 30_000);
    let action = town.people[0].act(&say("anybody?"), town.now).unwrap();
    town.smuggle(action);
    assert!(settles_within(&mut town, [Mood::Slow, full, full, full], LIMIT_MS));
}

#[test]
fn a_record_that_is_asked_for_comes_in_line() {
    let mut town = deaf_town(0, 30_000);
    // As after a receipt in a tick that came without the record.
    let last = town.people[0].client.seen().unwrap().tick();
    settles_within(&mut town, [Mood::Reminiscing(last + 2); 4], 1000);
    assert!(town.people[0].client.seen().unwrap().is_record_behind);
    town.people[0].client.ask_for_record();
    settles_within(&mut town, [Mood::Dead; 4], 20);
    settles_within(&mut town, [Mood::Full(5000); 4], LIMIT_MS);
    assert!(town.people[0].client.record_ahead().is_some());
}

/// Known issue: see `journal/bugs/a-late-gateway-holds-fates-back.md`.
#[test]
#[should_panic(expected = "the fates are late")]
fn a_player_has_its_fates_in_time_though_only_one_of_thirteen_gateways_helps() {
    let mut town = Town::new(13, 1, 1);
    town.act_every_ms = 0;
    town.run(4000);
    town.moods.fill(Mood::Dead);
    town.run(20);
    town.moods.fill(Mood::FullAndOld);
    town.moods[6] = Mood::Full(5000);
    town.run(10_000);
    let action = town.people[0].act(&say("anybody?"), town.now).unwrap();
    town.smuggle(action);
    town.run(LIMIT_MS);
    assert_eq!(town.people[0].client.waiting(), 0, "the fates are late");
}
