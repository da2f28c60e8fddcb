//! Short stories of the rules for actions. Those for witnesses are in `crates/gateway/tests/failover.rs`.

mod traces;

use super::{
    Input, Ms, Output, Policy, Settings,
    patience::{Blame, Patience},
    sender::Sender,
};
use hollowmere_protocol::api::Reason;
use std::collections::BTreeMap;

const TICK_MS: Ms = 600;

fn act(sender: &mut Sender, action: u64, now: Ms) -> bool {
    sender.add(action, false, (20 * TICK_MS, 0), true, now)
}

fn tick(sender: &mut Sender, number: i64) -> Option<Blame> {
    sender.handle_tick(TICK_MS, 400, 0, number * TICK_MS)
}

#[test]
fn without_ticks_only_one_burst_is_sent_and_a_change_of_keys_goes_before_the_backlog() {
    let mut sender = Sender::new(TICK_MS);
    assert_eq!((0..40).filter(|&action| act(&mut sender, action, 0)).count(), 16);
    assert!(!sender.add(40, true, (12_000, 0), true, 0));
    tick(&mut sender, 1);
    assert_eq!(sender.release(1, TICK_MS), [40]);
}

#[test]
fn a_full_door_halves_the_rate_once_however_many_it_refuses() {
    let mut sender = Sender::new(TICK_MS);
    assert!((0..10).all(|action| act(&mut sender, action, 0)));
    (0..10).for_each(|action| sender.handle_refusal(action, Reason::Busy, 0));
    sender.busy.handle_proof(1);
    assert!((10..14).all(|action| !act(&mut sender, action, TICK_MS - 100)));
    tick(&mut sender, 1);
    assert_eq!(sender.release(1, TICK_MS), [10, 11]);
}

#[test]
fn a_refused_action_is_sent_again_at_once_unless_the_world_is_proved_full() {
    for (proved, resent_in) in [(None, Some(1)), (Some(1), Some(11)), (Some(15), None)] {
        let mut sender = Sender::new(TICK_MS);
        act(&mut sender, 0, 0);
        sender.handle_refusal(0, Reason::Busy, 0);
        let first = (1..20).find(|&number| {
            let now = number * TICK_MS;
            act(&mut sender, number as u64, now - 500);
            sender.settle(number as u64, false, now);
            proved.into_iter().for_each(|last| sender.busy.handle_proof(number.min(last)));
            sender.busy.handle_news(number);
            tick(&mut sender, number);
            sender.release(number, now).contains(&0)
        });
        assert_eq!(first, resent_in);
    }
}

#[test]
fn an_action_that_the_client_holds_back_for_a_proof_counts_against_no_door() {
    let mut sender = Sender::new(TICK_MS);
    act(&mut sender, 0, 0);
    for number in 1..20 {
        sender.busy.handle_proof(number);
        sender.busy.handle_news(number);
        assert_eq!(tick(&mut sender, number), None, "in tick {number}");
        assert!(!sender.is_ignored(), "in tick {number}");
        if number == 3 {
            sender.handle_refusal(0, Reason::Busy, number * TICK_MS);
        }
    }
}

#[test]
fn a_spent_allowance_holds_actions_until_the_next_tick_and_does_not_lower_the_rate() {
    let mut sender = Sender::new(TICK_MS);
    assert!((0..10).all(|action| act(&mut sender, action, 0)));
    for number in 0..3 {
        let now = number * TICK_MS;
        (0..10).for_each(|action| sender.handle_refusal(action, Reason::OverAllowance, now));
        assert!(sender.release(number, now).is_empty());
        tick(&mut sender, number + 1);
        assert_eq!(sender.release(number + 1, now + TICK_MS).len(), 4);
    }
}

#[test]
fn a_witness_that_refuses_one_action_slowly_is_blamed_in_time_however_many_others_it_delivers() {
    let mut sender = Sender::new(TICK_MS);
    act(&mut sender, 0, 0);
    let blamed = Vec::from_iter((1..=7).filter(|&number| {
        let now = number * TICK_MS;
        act(&mut sender, number as u64, now - 500);
        if number % 4 == 0 {
            sender.handle_refusal(0, Reason::NotReady, now - 100);
        }
        sender.settle(number as u64, false, now);
        let blame = tick(&mut sender, number);
        sender.release(number, now);
        blame.is_some()
    }));
    assert_eq!(blamed, [7]);
}

/// One action a tick, each of which misses as many ticks as `misses` says. Returns the ticks that blamed.
fn blames(count: i64, misses: fn(i64) -> i64) -> Vec<i64> {
    let mut sender = Sender::new(TICK_MS);
    Vec::from_iter((1..=count).filter(|&number| {
        act(&mut sender, number as u64, number * TICK_MS - 800);
        for action in (1..=number).filter(|&action| number >= action + misses(action)) {
            sender.settle(action as u64, false, number * TICK_MS);
        }
        tick(&mut sender, number).is_some()
    }))
}

#[test]
fn one_miss_is_never_blamed_and_a_sudden_second_one_is() {
    assert!(blames(100, |action| (action % 30 < 3).into()).is_empty());
    assert!(blames(100, |_| 1).is_empty());
    assert_eq!(blames(12, |action| if action < 10 { 0 } else { 3 }), [11]);
}

#[test]
fn a_witness_that_slows_down_by_degrees_is_borne_for_a_while_and_then_blamed() {
    assert_eq!(blames(60, |action| (action / 5).min(3))[0], 43);
}

#[test]
fn a_late_receipt_counts_as_a_late_tick() {
    let mut patience = Patience::new();
    let blamed = (0..80).position(|number| {
        if number % 2 == 0 {
            patience.handle_miss(2)
        } else {
            patience.handle_receipt(Some(2))
        }
        patience.handle_tick(false).is_some()
    });
    assert_eq!(blamed, Some(32));
}

#[test]
fn a_late_receipt_excuses_one_more_miss() {
    let blamed = [0, 1].map(|receipt_misses| {
        let mut patience = Patience::new();
        // The first slack fades.
        (0..20).for_each(|_| _ = patience.handle_tick(false));
        patience.handle_receipt(Some(receipt_misses));
        patience.handle_tick(false);
        (0..20).find(|&misses| {
            patience.handle_miss(misses);
            patience.handle_tick(false).is_some()
        })
    });
    assert_eq!(blamed, [Some(2), Some(3)]);
}

#[test]
fn a_receipt_in_a_tick_that_comes_on_the_heels_of_a_late_one_earns_no_slack() {
    let mut sender = Sender::new(TICK_MS);
    (1..20).for_each(|number| _ = tick(&mut sender, number));
    act(&mut sender, 0, 11_000);
    assert_eq!(sender.handle_tick(1100, 900, 0, 12_500), None);
    act(&mut sender, 1, 12_500);
    sender.settle(0, false, 12_600);
    assert_eq!(sender.handle_tick(100, 400, 1, 12_600), None);
    assert_eq!([22, 23].map(|number| tick(&mut sender, number)), [None, Some(Blame::Swallowing)]);
}

#[test]
fn on_a_slow_line_a_rival_has_time_to_answer_though_the_own_witness_was_found_by_a_probe() {
    let round_trips_ms = [400, 200, 400, 400];
    let gateways = (0..round_trips_ms.len()).collect();
    let settings = Settings { tick_ms: TICK_MS, gateways, finds_nearest: true, luck: 0, after: 0 };
    let mut policy = Policy::new(settings, 0);
    // By link: its round trip, and when its stream begins. No witness lets an action through.
    let (mut links, mut answers, mut joined) = (BTreeMap::new(), Vec::new(), Vec::new());
    for now in (0..20_000).step_by(50) {
        let tick = now / TICK_MS;
        let mut inputs = vec![Input::Timeout { age_ms: 0 }];
        inputs.extend(answers.extract_if(.., |(at, _)| *at <= now).map(|(_, input)| input));
        for (&link, _) in links.iter().filter(|(_, (_, from))| now % TICK_MS == 0 && now > *from) {
            inputs.push(Input::Tick { link, tick, age_ms: 500, is_bare: false, receipts: 0 });
        }
        if now == 15_000 {
            inputs.push(Input::Act { action: 0, is_urgent: false, life_ms: 12_000, first_tick: 0 });
        }
        inputs.into_iter().for_each(|input| policy.handle(input, now));
        while let Some(output) = policy.poll_output() {
            match output {
                Output::Dial { link, gateway } => {
                    links.insert(link, (round_trips_ms[gateway], Ms::MAX));
                    answers.push((now + 2 * round_trips_ms[gateway], Input::Opened { link }));
                }
                Output::Ping { link } => answers.push((now + links[&link].0, Input::Pong { link })),
                Output::Hello { link, .. } => {
                    let (round_trip_ms, from) = links.get_mut(&link).unwrap();
                    *from = now + *round_trip_ms;
                    answers.push((*from, Input::Status { link, newest: tick }));
                }
                Output::Joined { gateway } => joined.push(gateway),
                _ => {}
            }
        }
    }
    assert!(matches!(joined[..], [0, 1, _, ..]), "{joined:?}");
}

#[test]
fn no_stall_excuses_seven_ticks_without_a_receipt() {
    let mut patience = Patience::new();
    patience.handle_stall();
    let blamed = (1..20).find(|&misses| {
        patience.handle_miss(misses);
        patience.handle_tick(false).is_some()
    });
    assert_eq!(blamed, Some(7));
}

#[test]
fn a_rush_of_ticks_uses_up_no_slack() {
    let mut patience = Patience::new();
    assert!((0..16).all(|_| patience.handle_tick(true).is_none()));
    patience.handle_miss(2);
    assert!(patience.handle_tick(false).is_none());
}

#[test]
fn an_action_that_is_always_refused_is_sent_and_blamed_in_every_tick_of_its_last_call() {
    let mut sender = Sender::new(TICK_MS);
    act(&mut sender, 0, 0);
    for number in 1..20 {
        sender.handle_refusal(0, Reason::Busy, number * TICK_MS - 100);
        let is_blamed = tick(&mut sender, number).is_some();
        let sent = sender.release(number, number * TICK_MS);
        assert!(number <= 10 || (is_blamed && sent == [0]), "tick {number}");
    }
}

#[test]
fn an_action_that_a_tick_may_have_dropped_as_over_the_allowance_is_sent_again() {
    for (receipts, resent_in) in [(16, &[2][..]), (15, &[])] {
        let mut sender = Sender::new(TICK_MS);
        act(&mut sender, 0, 0);
        let resent = Vec::from_iter((0..8).filter(|&number| {
            let now = 7000 + number * TICK_MS;
            act(&mut sender, 1, now - 500);
            sender.settle(1, false, now);
            let (since_ms, receipts) = if number == 0 { (7000, receipts) } else { (TICK_MS, 1) };
            assert_eq!(sender.handle_tick(since_ms, 400, receipts, now), None);
            !sender.release(number, now).is_empty()
        }));
        assert_eq!(resent, resent_in);
    }
}

/// The door says `busy` once, and from tick 21 on all gateways are `lag` ticks behind. The own one may then keep saying
/// that it is crowded. Returns how long after that tick's boundary each connection was opened.
fn dials_of_a_rested_client(lag: i64, is_crowded: bool) -> Vec<Ms> {
    let gateways = (0..8).collect();
    let settings = Settings { tick_ms: TICK_MS, gateways, finds_nearest: false, luck: 0, after: 0 };
    let mut policy = Policy::new(settings, 0);
    let (mut links, mut answers, mut dials) = (Vec::new(), Vec::new(), Vec::new());
    for now in (0..34_000).step_by(100) {
        let (newest, mut inputs) = ((now - 500) / TICK_MS, std::mem::take(&mut answers));
        let tick = if newest <= 20 { newest } else { (newest - lag).max(20) };
        for &link in links.iter().filter(|_| now % TICK_MS == 500) {
            let age_ms = now - tick * TICK_MS;
            inputs.push(match newest {
                21.. if tick == 20 => Input::Status { link, newest },
                _ => Input::Tick { link, tick, age_ms, is_bare: false, receipts: 0 },
            });
        }
        if now == 11_000 {
            inputs.extend([
                Input::Act { action: 0, is_urgent: false, life_ms: 12_000, first_tick: 0 },
                Input::Refused { link: links[0], action: 0, reason: Reason::Busy },
                Input::Settled { action: 0, is_expired: false },
            ]);
        }
        if is_crowded && now >= 15_000 && now % 3_000 == 0 {
            inputs.extend(links.first().map(|&link| Input::Crowded { link }));
        }
        inputs.push(Input::Timeout { age_ms: 0 });
        inputs.into_iter().for_each(|input| policy.handle(input, now));
        while let Some(output) = policy.poll_output() {
            match output {
                Output::Dial { link, .. } => {
                    answers.push(Input::Opened { link });
                    dials.extend((now > 0).then_some(now - 21 * TICK_MS));
                }
                Output::Hello { link, .. } => {
                    answers.push(Input::Status { link, newest });
                    links.push(link);
                }
                Output::Close { link } => links.retain(|&open| open != link),
                _ => {}
            }
        }
    }
    dials
}

/// `journal/bugs/players-who-stayed-at-a-late-gateway.md`
#[test]
fn a_refusal_keeps_no_client_at_a_gateway_that_falls_behind_and_a_slow_world_is_asked_once() {
    // A stream that trails is 7 ticks behind.
    let dials = dials_of_a_rested_client(7, false);
    assert!(dials.first() == Some(&2_000) && dials.iter().all(|&ms| ms < 6_000), "{dials:?}");
}

#[test]
fn a_refusal_keeps_no_client_at_a_gateway_that_asks_it_to_leave_and_that_pays_for_three_tries() {
    for lag in [0, 2] {
        assert_eq!(dials_of_a_rested_client(lag, false), [0; 0]);
        let dials = dials_of_a_rested_client(lag, true);
        assert!(dials.len() >= 3 && dials[0] < 3_600, "{dials:?}");
        assert!(lag > 0 || dials.len() == 3, "{dials:?}");
    }
}
