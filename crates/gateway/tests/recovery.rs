//! Players are back as soon as the world is. `--nocapture` prints the table of journal/recovery.md.
//!
//! The town is a small copy of the peak: the doors take three times the usual load, and one player in
//! twenty acts twice in every tick.

mod stage;

use hollowmere_client::{Config, Fate, Health};
use hollowmere_protocol::{
    Action, Tick,
    account::{Account, AccountVerb},
};
use stage::{
    say,
    town::{Millis, Mood, Town},
};

const PEOPLE: usize = 120;
const USUAL_MS: Millis = 1600;

/// What happened from the start of the trouble on.
#[derive(Debug)]
struct Outcome {
    actions: usize,
    rejected: usize,
    refusals: usize,
    connects: usize,
    moves: usize,
    ticks_from_history: usize,
    /// Of the actions in the 12 s that begin `grace_ms` after the trouble.
    wait_p99_ms: Millis,
}

fn play(town: &mut Town, duration: Millis) {
    for _ in 0..duration / 100 {
        town.run(100);
        if town.now.is_multiple_of(300) {
            for person in &mut town.people[..PEOPLE / 20] {
                person.act(&say("again"), town.now);
            }
        }
    }
}

fn story(name: &str, grace_ms: Millis, trouble: impl FnOnce(&mut Town)) -> Outcome {
    let mut town = Town::new(13, PEOPLE as u32, 1);
    (town.act_every_ms, town.capacity) = (USUAL_MS, PEOPLE * 3 * 45 / 100);
    play(&mut town, 4000);
    let start = town.now;
    town.connects = 0;
    trouble(&mut town);
    let from = town.now + grace_ms;
    play(&mut town, grace_ms + 12_000);
    town.finish();

    let ends = || town.people.iter().flat_map(|person| &person.ends).filter(|end| end.0 >= start);
    let mut waits: Vec<_> = ends().filter(|end| end.0 >= from).map(|end| end.1).collect();
    waits.sort_unstable();
    let outcome = Outcome {
        actions: ends().count(),
        rejected: town.people.iter().map(|person| person.rejections.len()).sum(),
        refusals: town.people.iter().map(|person| person.refusals).sum(),
        connects: town.connects,
        moves: town.people.iter().map(|person| person.troubles.len()).sum(),
        ticks_from_history: town.people.iter().map(|person| person.ticks_from_history).sum(),
        wait_p99_ms: waits[waits.len() * 99 / 100],
    };
    println!("{name}: {outcome:?}");
    outcome
}

fn halt(town: &mut Town, duration: Millis) {
    town.halted_until = town.now + duration;
    play(town, duration);
}

/// The witnesses need `restart_ms` more for their next tick, once they answer again.
fn stop_all(town: &mut Town, mood: Mood, duration: Millis, restart_ms: Millis) {
    town.moods.fill(mood);
    town.halted_until = town.now + duration + restart_ms;
    play(town, duration);
    town.moods.fill(Mood::Honest);
    play(town, restart_ms);
}

#[test]
fn a_pause_of_all_witnesses_costs_at_most_one_connection_each_and_few_moves() {
    for lead_ms in [0, 200, 400] {
        let outcome = story("pause of 2 s", 5000, |town| {
            play(town, lead_ms);
            stop_all(town, Mood::Paused, 2000, 800);
        });
        assert!(outcome.connects <= PEOPLE && outcome.moves < PEOPLE / 10, "{outcome:?}");
        assert!(outcome.rejected == 0 && outcome.wait_p99_ms <= 1500, "{outcome:?}");
    }
}

#[test]
fn a_halt_of_three_seconds_rejects_nothing() {
    // The witnesses take a while to agree again.
    let outcome = story("halt of 3 s", 10_000, |town| halt(town, 3000 + 1500));
    assert!(outcome.rejected == 0 && outcome.wait_p99_ms <= 1500, "{outcome:?}");
    assert!(outcome.moves < PEOPLE / 10, "{outcome:?}");
}

#[test]
fn the_backlog_of_a_long_halt_holds_up_no_later_action() {
    for (name, duration) in [("halt of 20 s", 20_000), ("halt of 90 s", 90_000)] {
        let outcome = story(name, 10_000, |town| halt(town, duration));
        assert!(outcome.wait_p99_ms <= 1500 && outcome.moves < PEOPLE / 4, "{outcome:?}");
        assert!(outcome.refusals < outcome.actions / 5, "{outcome:?}");
    }
}

#[test]
fn after_a_loss_of_power_everywhere_few_old_ticks_are_read() {
    let outcome = story("no power for 30 s", 10_000, |town| {
        town.moods.fill(Mood::Dead);
        halt(town, 30_000);
        stop_all(town, Mood::CatchingUp, 1000, 0);
    });
    assert!(outcome.wait_p99_ms <= 1500 && outcome.ticks_from_history < 5 * PEOPLE, "{outcome:?}");
}

#[test]
fn an_overload_is_not_multiplied_and_is_forgotten_ten_seconds_later() {
    let outcome = story("six times the load for 25 s", 10_000, |town| {
        (town.act_every_ms, town.admitted) = (230, 0);
        play(town, 25_000);
        assert!(town.admitted > town.capacity * 41 * 9 / 10, "{} admitted", town.admitted);
        town.act_every_ms = USUAL_MS;
    });
    assert!(outcome.wait_p99_ms <= 1500, "{outcome:?}");
    assert!(outcome.refusals < outcome.actions / 5, "{outcome:?}");
    assert!(outcome.connects < outcome.actions / 40, "{outcome:?}");
}

/// Its one person sends three actions, of which the door swallows the second, and falls asleep.
fn sleeper() -> Town {
    let mut town = Town::new(4, 1, 1);
    town.run(4000);
    town.finish();
    for mood in [Mood::Honest, Mood::Censor, Mood::Honest] {
        town.moods[0] = mood;
        town.people[0].act(&say("good night"), town.now).unwrap();
        town.run(20);
    }
    town.people[0].waits.clear();
    town.people[0].is_asleep = true;
    town
}

/// The town checks each fate and each recalled receipt against the truth.
fn wake(town: &mut Town, mood: Mood) {
    town.moods[0] = mood;
    town.people[0].is_asleep = false;
    town.run(30);
    let person = &town.people[0];
    assert_eq!(person.client.seen().unwrap().tick(), town.stage.newest());
    assert!(person.ticks_skipped > 0 && person.ticks_from_history == 0);
    town.finish();
    let person = &town.people[0];
    assert!(matches!(person.rejections[..], [Fate::Expired { .. }]) && person.waits.len() == 2);
}

#[test]
fn waking_costs_the_same_after_half_a_minute_and_after_five_minutes() {
    let reads = [30_000, 300_000].map(|duration| {
        let mut town = sleeper();
        town.run(duration);
        wake(&mut town, Mood::Honest);
        assert!(town.people[0].unrecalled.is_empty() && town.people[0].troubles.is_empty());
        town.history_reads
    });
    assert!(reads[0] == reads[1] && reads[0] <= 3, "{reads:?}");
}

/// Its device sleeps with both clocks stopped, and a minute later this says whether it has the newest tick.
fn catches_up_with_a_slow_clock(change: fn(Config) -> Config) -> bool {
    let mut town = Town::with(4, 1, 1, change);
    town.act_every_ms = 0;
    town.run(4000);
    town.people[0].is_asleep = true;
    town.run(15_000);
    town.people[0].slow_ms = 15_000;
    town.people[0].is_asleep = false;
    town.moods.fill(Mood::Dead);
    town.run(10);
    town.moods.fill(Mood::Honest);
    town.run(60_000);
    town.people[0].client.seen().unwrap().tick() == town.stage.newest()
}

#[test]
fn a_slow_clock_does_not_keep_a_client_in_history() {
    assert!(catches_up_with_a_slow_clock(|config| config));
}

#[test]
fn a_slow_clock_does_not_keep_a_client_in_history_that_wants_every_tick() {
    let wants_all = |config| Config { every_tick: true, ..config };
    assert!(catches_up_with_a_slow_clock(wants_all), "still behind");
}

#[test]
fn the_receipts_of_another_device_are_recalled_after_a_long_gap() {
    let mut town = sleeper();
    town.run(6000);
    town.smuggle(town.stage.sign(0, 100, town.stage.newest() + 9, &say("from my phone")));
    town.run(200_000);
    wake(&mut town, Mood::Honest);
    assert_eq!(town.people[0].unrecalled, [], "never recalled");
}

#[test]
fn a_long_gap_is_searched_to_its_end_and_holds_up_no_fate() {
    let mut town = sleeper();
    for sequence in [1000, 2000, 3000] {
        town.run(300_000);
        town.smuggle(town.stage.sign(0, sequence, town.stage.newest() + 9, &say("from my phone")));
    }
    town.run(3000);
    wake(&mut town, Mood::Hiding);
    assert_ne!(town.people[0].unrecalled, [], "the fates waited for the search");
    town.run(30_000);
    assert_eq!(town.people[0].unrecalled, []);
    assert_eq!(town.people[0].troubles, []);
}

#[test]
fn a_thief_cannot_hide_a_receipt_in_a_gap_under_a_number_that_was_passed_over() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    // The last action is in the gap's last tick, so the witness need show no other.
    for (sequence, is_asleep, then_ms) in
        [(100, false, 18_000), (5, true, 18_000), (600, true, 1700)]
    {
        town.people[0].is_asleep = is_asleep;
        town.smuggle(town.stage.sign(0, sequence, town.stage.newest() + 9, &say("mine now")));
        town.run(then_ms);
    }
    town.moods.fill(Mood::Hiding);
    town.people[0].is_asleep = false;
    town.run(10_000);
    assert!(town.people[0].ticks_skipped > 0);
    assert_eq!(town.people[0].unrecalled, []);
}

#[test]
fn no_receipt_of_any_key_can_be_hidden_in_a_gap() {
    for mood in [Mood::Honest, Mood::Hiding] {
        let mut town = sleeper();
        let (expiry, guest) = (town.stage.newest() + 90, town.stage.key(1));
        let add = AccountVerb::AddKey { key: guest.public(), owner: false };
        let by_guest =
            Action::sign(&town.stage.founding, &guest, 0, 0, expiry, say("hi").encode().into());
        for action in [town.stage.sign(0, 100, expiry, &add), by_guest] {
            town.run(6000);
            town.smuggle(action);
        }
        town.run(20_000);
        wake(&mut town, mood);
        town.run(3000);
        assert_eq!(town.people[0].unrecalled, []);
    }
}

#[test]
fn a_number_that_the_record_has_forgotten_is_not_taken_for_unused() {
    let mut town = sleeper();
    let (own, other) = (town.stage.key(0), town.stage.key(1));
    let by_other = |town: &mut Town, sequence, verb: AccountVerb| {
        let (founding, expiry) = (&town.stage.founding, town.stage.newest() + 9);
        town.smuggle(Action::sign(founding, &other, 0, sequence, expiry, verb.encode().into()));
        town.run(2000);
    };
    town.run(2000);
    town.smuggle(town.stage.sign(
        0,
        100,
        Tick(50),
        &AccountVerb::ReplaceKey { key: other.public() },
    ));
    town.run(65_000);
    let third = town.stage.key(2).public();
    by_other(&mut town, 0, AccountVerb::AddKey { key: third, owner: false });
    by_other(&mut town, 1, AccountVerb::AddKey { key: own.public(), owner: true });
    let record = &town.stage.ticks.last().unwrap().world.record(0).unwrap();
    let account = Account::of_record(record).unwrap();
    assert_eq!(account.live_key(&own.public()).unwrap().window.next(), 0);
    wake(&mut town, Mood::Hiding);
}

#[test]
fn a_witness_whose_history_hangs_still_gives_the_present_and_is_left_in_the_end() {
    let mut town = sleeper();
    town.run(30_000);
    (town.moods[0], town.people[0].is_asleep) = (Mood::Forgetful, false);
    town.run(100);
    let connects = town.connects;
    town.people[0].act(&say("good morning"), town.now).unwrap();
    town.run(2000);
    let person = &town.people[0];
    assert!(matches!(person.waits[..], [..=1200]) && person.client.health() == Health::Live);
    assert_eq!((town.connects, person.client.waiting()), (connects, 2));
    // One side link brings the old fates.
    town.run(6000);
    let person = &town.people[0];
    assert!(person.troubles.is_empty() && person.client.health() == Health::Live);
    assert_eq!((town.connects, person.client.waiting()), (connects + 1, 0));
    town.run(6000);
    assert_eq!((town.people[0].waits.len(), town.people[0].troubles.len()), (3, 1));
}

#[test]
fn a_caller_chooses_how_long_its_action_is_tried() {
    for (life_ticks, applies) in [(5, false), (50, true)] {
        let mut town = Town::new(4, 1, 1);
        town.act_every_ms = 0;
        town.run(2000);
        (town.capacity, town.people[0].life_ticks) = (0, Some(life_ticks));
        town.people[0].act(&say("let me in"), town.now).unwrap();
        town.run(4000);
        assert_eq!(town.people[0].client.waiting(), usize::from(applies));
        town.run(16_000);
        town.capacity = usize::MAX;
        assert_eq!(town.finish().len(), usize::from(applies));
    }
}

#[test]
fn a_login_that_is_slow_everywhere_is_not_begun_again() {
    let mut town = Town::new(4, 4, 1);
    town.moods.fill(Mood::SlowToStart(5000));
    town.run(5100);
    assert!(town.people.iter().all(|person| person.client.seen().is_some()));
}

#[test]
fn an_action_that_a_tick_drops_as_over_the_allowance_is_sent_again() {
    let mut town = Town::new(4, 1, 1);
    town.act_every_ms = 0;
    town.run(3000);
    // After a stall the client is slow to blame its witness.
    town.halted_until = town.now + 4000;
    town.run(5400);
    for sequence in 0..16 {
        town.smuggle(town.stage.sign(0, sequence, town.stage.newest() + 9, &say("from my phone")));
    }
    town.people[0].client.skip_to_sequence(16);
    town.people[0].act(&say("one too many"), town.now);
    town.act_every_ms = 1330;
    town.run(12_000);
    let longest = *town.finish().last().unwrap();
    assert!((1800..3600).contains(&longest), "{longest} ms");
    assert!(town.people[0].rejections.is_empty() && town.people[0].troubles.is_empty());
}

#[test]
fn a_citizen_is_not_called_lapsed_by_a_limit_that_its_record_has_outgrown() {
    let mut town = Town::new(4, 1, 1);
    town.run(3000);
    town.people[0].client.expire_by(town.stage.newest() + 10);
    town.run(9000);
    assert!(town.people[0].act(&say("I have earned"), town.now).is_some(), "called lapsed");
}
