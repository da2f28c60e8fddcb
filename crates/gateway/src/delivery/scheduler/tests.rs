use super::*;
use crate::delivery::round::Visited;

/// 9 MB a second, of which a round of 600 streams takes two thirds of a second.
const LINK_MBIT_S: u32 = 80;
const UPDATE_BYTES: u64 = 10_000;
const TICK_MS: u64 = 600;

/// What ten ticks came to: the longest round in ms, the bytes of all rounds, and those of each class.
struct Run {
    round_ms: u64,
    round_bytes: u64,
    bytes: [u64; CLASSES.len()],
}

/// Each of the `greedy` classes always has tickets of 100 kB from many networks.
fn run(streams: usize, greedy: &[Class]) -> Run {
    let mut scheduler = Scheduler::new(Uplink::new(LINK_MBIT_S), u64::MAX >> 8, u64::MAX >> 8);
    let (mut run, mut number) = (Run { round_ms: 0, round_bytes: 0, bytes: [0; 5] }, 0);
    for ms in 0..10 * TICK_MS {
        let now = Instant::from_ms(ms);
        if ms % TICK_MS == 0 {
            scheduler.begin_round(Round::new(None, vec![(); streams].into(), 0, now), now);
            scheduler.note_round(streams as u64 * UPDATE_BYTES, Duration::from_millis(TICK_MS));
        }
        for &class in greedy {
            while scheduler.waiting(class) < 50 {
                number += 1;
                let ticket = Ticket { class, path: [number; 3], price: 100_000, holder: () };
                scheduler.push(ticket, now);
            }
        }
        loop {
            match scheduler.next(now) {
                Job::Wait(_) => break,
                Job::Flush(()) => unreachable!("nothing is cut"),
                Job::Visit(_, few) => {
                    let round = scheduler.round.as_mut().unwrap();
                    round.handle_visited(Visited::default(), few.into_iter().skip(1));
                    scheduler.spend(UPDATE_BYTES, now);
                    run.round_bytes += UPDATE_BYTES;
                    run.round_ms = run.round_ms.max(ms % TICK_MS);
                }
                Job::Turn(turn, ()) => {
                    scheduler.note_turn(turn, 100_000, now);
                    scheduler.spend(100_000, now);
                    run.bytes[turn.class as usize] += 100_000;
                }
            }
        }
    }
    run
}

fn percent(bytes: u64) -> u64 {
    bytes * 100 / (9_000 * 10 * TICK_MS)
}

#[test]
fn a_rush_of_logins_takes_a_fifth_of_the_link_and_delays_a_round_by_one_login_at_most() {
    let (alone, rush) = (run(250, &[]), run(250, &[Class::New]));
    assert!(rush.round_ms <= alone.round_ms + 12, "{} ms, not {}", rush.round_ms, alone.round_ms);
    assert!((19..=22).contains(&percent(rush.bytes[Class::New as usize])), "{:?}", rush.bytes);
}

#[test]
fn logins_may_fill_the_link_of_an_empty_gateway() {
    assert!(percent(run(0, &[Class::New]).bytes[Class::New as usize]) >= 99);
}

#[test]
fn players_inside_get_what_a_round_leaves_before_newcomers_and_history_do() {
    let Run { round_ms, bytes: [_, returning, new, _, history], .. } =
        run(200, &[Class::Returning, Class::New, Class::History]);
    assert!(percent(returning) >= 48 && round_ms < 330, "{returning} bytes, {round_ms} ms");
    assert!([new, history].iter().all(|&it| (4..=7).contains(&percent(it))), "{new}, {history}");
}

#[test]
fn rounds_that_fill_the_link_starve_no_class_and_keep_four_fifths_of_it() {
    let Run { round_bytes, bytes: [_, returning, new, _, history], .. } =
        run(2_000, &[Class::Returning, Class::New, Class::History]);
    let rest = [returning, new, history];
    assert!(rest.iter().all(|&it| (4..=7).contains(&percent(it))), "{rest:?}");
    assert!(percent(round_bytes) >= 80, "{round_bytes}");
    assert!(percent(round_bytes + rest.iter().sum::<u64>()) <= 100, "more than the link carries");
}

#[test]
fn fates_get_an_eighth_of_a_full_link_however_many_ask() {
    for streams in [200, 2_000] {
        let Run { bytes, .. } = run(streams, &[Class::Returning, Class::Fates]);
        assert!((10..=13).contains(&percent(bytes[Class::Fates as usize])), "{bytes:?}");
    }
}

#[test]
fn an_address_is_held_to_its_rate_and_delays_neither_another_nor_its_own_small_tickets_much() {
    let mut scheduler = Scheduler::<(), [u64; 3]>::new(Uplink::default(), 1 << 40, 1_000_000);
    let ticket = |path: [u64; 3]| {
        let price = if path[2] < 100 { 100_000 } else { 1_000 };
        Ticket { class: Class::Returning, path, price, holder: path }
    };
    (0..100).for_each(|number| scheduler.push(ticket([0, 0, number]), Instant::default()));
    let mut served_at = Vec::new();
    for ms in 0..3_000 {
        let now = Instant::from_ms(ms);
        if ms == 1_050 {
            [[0, 0, 100], [0, 1, 101]].into_iter().for_each(|it| scheduler.push(ticket(it), now));
        }
        while let Job::Turn(_, path) = scheduler.next(now) {
            scheduler.addresses.spend(path[1], ticket(path).price, now);
            served_at.push((path[2], ms));
        }
    }
    assert_eq!(served_at.len(), 2 + 40);
    assert!(
        served_at.contains(&(101, 1_050)) && served_at.contains(&(100, 1_100)),
        "{served_at:?}"
    );
}
