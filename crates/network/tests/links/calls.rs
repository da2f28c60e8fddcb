//! Getting a link, and keeping the right one.

use crate::*;
use hollowmere_network::links::SILENCE_MAX;
use hollowmere_testing::net::{Fate, home};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::net::SocketAddr;

/// A machine that no list names.
const ELSEWHERE: usize = 99;

fn twins_noticed(net: &Net) -> BTreeSet<usize> {
    net.heard.iter().filter(|it| it.message.is_empty()).map(|it| it.by).collect()
}

#[test]
fn a_link_that_was_held_up_gives_all_that_waited_at_once() {
    let (mut net, _) = pair(hops_of(1), 1);
    for step in 0..400 {
        if step % 67 == 0 {
            let until = net.now + ms(4_000);
            net.meddle = Box::new(move |_| Fate::HeldUntil(until));
        }
        net.send(0, To::One(1), Channel::Votes, "vote");
        net.run_ms(100);
        assert!(step % 67 < 40 || net.heard.len() == step + 1, "step {step}");
    }
}

/// Witness 1 is behind a NAT, whose address then changes.
fn after_a_change_of_address(change: impl FnOnce(&mut SocketAddr)) -> Net {
    let (mut net, world) = (Net::new(hops_of(10), 1), TestCommittee::of(4));
    net.start(0, &world.founding, &world.keys[0]);
    net.start(ELSEWHERE, &world.founding, &world.keys[1]);
    net.run_ms(3_000);
    let mut address = home(ELSEWHERE);
    address.set_port(5_000);
    change(&mut address);
    net.translated.insert(ELSEWHERE, address);
    net
}

#[test]
fn a_link_follows_a_nat_to_another_port_but_to_no_other_host() {
    let waited_ms = wait_ms(&mut after_a_change_of_address(|_| {}), (ELSEWHERE, 1), &[0]);
    assert!(waited_ms <= 200, "{waited_ms} ms");

    let mut net = after_a_change_of_address(|address| address.set_ip(home(7).ip()));
    net.sent.clear();
    net.send(ELSEWHERE, To::All, Channel::Votes, "vote");
    net.run_ms(2_000);
    assert!(net.sent.contains_key(&(ELSEWHERE, 0)) && !net.sent.contains_key(&(0, ELSEWHERE)));
}

/// RFC 9000, 9.3.3: whoever forwards copies of a peer's packets from another port must not get to keep the link.
#[test]
fn the_port_that_a_link_has_left_is_challenged() {
    let mut net = after_a_change_of_address(|_| {});
    wait_ms(&mut net, (ELSEWHERE, 1), &[0]);
    net.run_ms(1_000);
    let old = net.translated[&ELSEWHERE];
    net.translated.insert(ELSEWHERE, SocketAddr::new(old.ip(), old.port() + 1));
    net.sent.clear();
    // Witness 0 has nothing else to send before it hears of the move.
    net.send(ELSEWHERE, To::All, Channel::Votes, "vote");
    net.run_ms(100);
    let nobody = usize::from(old.port() - home(0).port());
    let (_, bytes) = net.sent.get(&(0, nobody)).copied().unwrap_or_default();
    assert!(bytes >= 1_200, "a challenge fills its datagram, and {bytes} bytes went there");
}

#[test]
fn a_name_is_reached_at_its_one_ipv4_address_behind_four_of_ipv6() {
    let (mut net, world) = (Net::new(hops_of(1), 1), TestCommittee::of(4));
    let silent = (1..=4).map(|last| SocketAddr::from(([0xfd00, 0, 0, 0, 0, 0, 0, last], 1_000)));
    net.named = silent.chain([home(0)]).collect();
    net.start(0, &world.founding, &world.keys[0]);
    net.start_with(ELSEWHERE, &world.founding, &world.keys[1], |setup| {
        setup.addresses = [("witness-0".to_owned(), "ada.example:1000".parse().unwrap())].into();
    });
    assert!(wait_ms(&mut net, (ELSEWHERE, 1), &[0]) <= 1_000);
}

#[test]
fn an_idle_link_is_never_silent_for_long_and_delivers_nothing() {
    let (mut net, _) = pair(hops_of(1), 1);
    for _ in 0..5 {
        net.sent.clear();
        net.run_until(net.now + SILENCE_MAX * 3 / 5);
        assert!(net.sent.contains_key(&(0, 1)) && net.sent.contains_key(&(1, 0)));
    }
    assert!(net.heard.is_empty());
}

/// When the slowest link of witness `late`, among `count`, is up. It starts so long after the others.
fn link_ms(count: usize, (machine, late): (usize, usize), after_ms: u64, hop_ms: u64) -> u64 {
    let (mut net, world) = (Net::new(hops_of(hop_ms), 1), TestCommittee::of(count.max(4)));
    let others = Vec::from_iter((0..count).filter(|&seat| seat != late));
    others.iter().for_each(|&seat| net.start(seat, &world.founding, &world.keys[seat]));
    net.run_ms(after_ms);
    net.start(machine, &world.founding, &world.keys[late]);
    wait_ms(&mut net, (machine, late), &others)
}

#[test]
fn two_that_start_together_do_not_keep_refusing_each_other() {
    for case in 0..300 {
        let waited_ms = link_ms(2, (case % 2, case % 2), case as u64 * 7 % 500, 1);
        assert!(waited_ms <= 200, "{case}: {waited_ms}");
    }
}

#[test]
fn one_that_has_moved_dials_those_who_lack_its_address() {
    let (mut net, world) = (Net::new(hops_of(1), 1), TestCommittee::of(4));
    net.start(ELSEWHERE, &world.founding, &world.keys[3]);
    net.run_ms(2_000);
    net.start(0, &world.founding, &world.keys[0]);
    net.run_ms(60_000);
    net.send(ELSEWHERE, To::All, Channel::Votes, "vote");
    net.run_ms(100);
    assert_eq!(net.heard.len(), 1);
}

#[test]
fn one_that_has_moved_gets_every_link_at_its_first_call() {
    let cases = [(0, 3_000), (3, 3_400), (6, 3_800), (6, 4_500), (6, 5_100)];
    for (hop_ms, wait_ms_max) in [(2, 200), (100, 800)] {
        for (late, after_ms) in (0..20).map(|case| (6, 3_000 + 37 * case)).chain(cases) {
            let waited_ms = link_ms(7, (ELSEWHERE, late), after_ms, hop_ms);
            assert!(waited_ms <= wait_ms_max, "{late}, {hop_ms}: {waited_ms}");
        }
    }
}

#[test]
fn calls_that_cross_on_long_links_are_not_refused() {
    for after_ms in (0..1_000).step_by(100) {
        let waited_ms = link_ms(7, (3, 3), after_ms, 100);
        assert!(waited_ms <= 800, "{after_ms}: {waited_ms}");
    }
}

#[test]
fn round_trips_of_a_second_and_a_half_still_link() {
    assert!(link_ms(4, (ELSEWHERE, 3), 1_000, 750) <= 5_500);
}

#[test]
fn a_message_comes_once_and_in_order_while_the_spare_of_two_links_is_given_up() {
    let (mut net, _) = pair(hops_of(100), 1);
    for number in 0..200 {
        (0..2).for_each(|machine| net.send(machine, To::All, Channel::Votes, vec![number]));
        net.run_ms(50);
    }
    net.run_ms(100);
    for by in 0..2 {
        assert!(net.heard.iter().filter(|it| it.by == by).map(|it| it.message[0]).eq(0..200));
    }
}

#[test]
fn a_witness_that_is_killed_and_restarted_is_heard_at_once_and_is_no_twin() {
    for (machine, wait_ms_max) in [(1, 800), (ELSEWHERE, 2_100)] {
        for down_ms in [0, 300, 1_000, 3_000, 20_000] {
            let (mut net, world) = pair(hops_of(100), 1);
            net.kill(1);
            net.run_ms(down_ms);
            net.start(machine, &world.founding, &world.keys[1]);
            let waited_ms = wait_ms(&mut net, (machine, 1), &[0]);
            assert!(waited_ms <= wait_ms_max, "{machine}, {down_ms}: {waited_ms}");
            net.run_ms(10_000);
            assert_eq!(twins_noticed(&net), [].into());
        }
    }
}

#[test]
fn a_split_of_any_length_heals_within_a_second() {
    for split_ms in (500..20_000).step_by(650) {
        let (mut net, _) = pair(hops_of(100), 1);
        net.run_ms(5_000);
        net.meddle = Box::new(|_| Fate::Lost);
        for _ in 0..split_ms / 50 {
            (0..2).for_each(|machine| net.send(machine, To::All, Channel::Batches, vec![0; 3_000]));
            net.run_ms(50);
        }
        net.meddle = Box::new(|_| Fate::Arrives);
        let waited_ms = wait_ms(&mut net, (1, 1), &[0]);
        assert!(waited_ms <= 1_000, "{split_ms}: {waited_ms}");
    }
}

#[test]
fn a_twin_at_the_old_address_does_not_draw_messages_away_from_one_that_has_moved() {
    for hop_ms in [2, 100] {
        let (mut net, world) = (Net::new(hops_of(hop_ms), 1), TestCommittee::of(4));
        (0..3).for_each(|seat| net.start(seat, &world.founding, &world.keys[seat]));
        net.start(ELSEWHERE, &world.founding, &world.keys[3]);
        net.run_ms(3_000);
        net.start(3, &world.founding, &world.keys[3]);
        net.run_ms(2_000);
        for _ in 0..20 {
            net.send(3, To::All, Channel::Votes, "the twin's");
            net.run_ms(1_000);
            assert_eq!(twins_noticed(&net), [3, ELSEWHERE].into());
            assert!(net.heard.iter().all(|it| it.message != "the twin's"));
            assert_eq!(wait_ms(&mut net, (ELSEWHERE, 3), &[0, 1, 2]), hop_ms.max(50));
            assert!(net.heard.drain(..).all(|it| it.by != 3 || it.message.is_empty()));
        }
        net.kill(ELSEWHERE);
        assert!(wait_ms(&mut net, (3, 3), &[0, 1, 2]) <= 2_100, "the spare takes over");
    }
}

#[test]
fn builds_agree_on_a_version_and_an_operator_is_told_if_they_cannot() {
    let (mut net, world) = (Net::new(hops_of(10), 1), TestCommittee::of(4));
    let versions: [&[&str]; 3] = [&["one"], &["two", "one"], &["two"]];
    for (seat, versions) in versions.into_iter().enumerate() {
        net.start_with(seat, &world.founding, &world.keys[seat], |it| it.versions = versions);
    }
    net.run_ms(7_000);
    let [newer, newest, absent] = &net.links(0).reports()[..] else { panic!("three peers") };
    assert_eq!((&newer.down, &*newer.build, newer.round_trip_ms.round()), (&None, "build 1", 20.0));
    assert_eq!(newest.down.as_deref(), Some("the builds share no version of the protocol"));
    assert_eq!(absent.down.as_deref(), Some("no answer over UDP"));
    assert_eq!(wait_ms(&mut net, (1, 1), &[0, 2]), 50);
}

#[test]
fn both_ends_keep_the_same_link_of_a_name_with_several_addresses() {
    for seed in 0..60 {
        let (mut net, world) = (Net::new(hops_of(20), 1), TestCommittee::of(4));
        let (caller, callee) = (seed % 2, 1 - seed % 2);
        net.named = vec![home(callee); 2 + seed % 3];
        net.start_with(callee, &world.founding, &world.keys[callee], |it| it.addresses.clear());
        net.start_with(caller, &world.founding, &world.keys[caller], |setup| {
            let name = "witness.example:7600".parse().unwrap();
            setup.addresses = [(format!("witness-{callee}"), name)].into();
        });
        // So that the two ends see the handshakes finish in different orders.
        let mut rng = StdRng::seed_from_u64(seed as u64);
        net.meddle =
            Box::new(move |_| if rng.random_bool(0.15) { Fate::Lost } else { Fate::Arrives });
        net.run_ms(300);
        net.meddle = Box::new(|_| Fate::Arrives);
        net.run_ms(2_700);
        for _ in 0..200 {
            (0..2).for_each(|machine| net.send(machine, To::All, Channel::Votes, "vote"));
            net.run_ms(50);
        }
        assert_eq!(net.heard.len(), 400, "seed {seed}");
    }
}

#[test]
fn a_split_heals_while_lookups_hang_and_a_moved_peer_is_found_once_they_end() {
    let (mut net, world) = (Net::new(hops_of(20), 1), TestCommittee::of(4));
    net.named = vec![home(1)];
    net.start_with(1, &world.founding, &world.keys[1], |it| it.addresses.clear());
    net.start_with(0, &world.founding, &world.keys[0], |setup| {
        setup.addresses = [("witness-1".into(), "witness.example:7600".parse().unwrap())].into();
    });
    let hearer = |net: &mut Net| {
        net.run_ms(8_000);
        net.send(0, To::All, Channel::Votes, "vote");
        net.run_ms(500);
        net.heard.pop().map(|it| it.by)
    };
    assert_eq!(hearer(&mut net), Some(1));
    net.do_lookups_hang = true;
    net.meddle = Box::new(|_| Fate::Lost);
    assert_eq!(hearer(&mut net), None);
    net.meddle = Box::new(|_| Fate::Arrives);
    assert_eq!(hearer(&mut net), Some(1));

    net.meddle = Box::new(|it| if it.from == 1 { Fate::Lost } else { Fate::Arrives });
    net.start_with(ELSEWHERE, &world.founding, &world.keys[1], |it| it.addresses.clear());
    net.named = vec![home(ELSEWHERE)];
    assert_eq!(hearer(&mut net), None);
    net.do_lookups_hang = false;
    assert_eq!(hearer(&mut net), Some(ELSEWHERE));
}

#[test]
fn a_one_way_split_heals_whichever_end_has_the_others_address() {
    for (machine, deaf) in [(1, 0), (1, 1), (ELSEWHERE, 0), (ELSEWHERE, ELSEWHERE)] {
        for split_ms in (500..20_000).step_by(650) {
            let (mut net, world) = (Net::new(hops_of(100), 1), TestCommittee::of(4));
            net.start(0, &world.founding, &world.keys[0]);
            net.start(machine, &world.founding, &world.keys[1]);
            net.run_ms(8_000);
            net.meddle = Box::new(move |it| if it.to == deaf { Fate::Lost } else { Fate::Arrives });
            for _ in 0..split_ms / 50 {
                for from in [0, machine] {
                    net.send(from, To::All, Channel::Batches, vec![0; 3_000]);
                }
                net.run_ms(50);
            }
            net.meddle = Box::new(|_| Fate::Arrives);
            let waited_ms = wait_ms(&mut net, (machine, 1), &[0]);
            assert!(waited_ms <= 1_500, "{machine}, {deaf}, {split_ms}: {waited_ms}");
        }
    }
}

/// QUIC sends no keep-alive through a full window, and waits ever longer between its probes.
#[test]
fn a_split_that_fills_the_window_heals_within_a_second() {
    let mut waits = Vec::new();
    for (hop_ms, bytes) in [(2, 12_000), (15, 12_000), (100, 100_000)] {
        for split_ms in (500..7_000).step_by(250) {
            let (mut net, _) = pair(hops_of(hop_ms), 1);
            net.run_ms(5_000);
            net.meddle = Box::new(|_| Fate::Lost);
            for _ in 0..split_ms / 50 {
                (0..2).for_each(|from| net.send(from, To::All, Channel::Batches, vec![0; bytes]));
                net.run_ms(50);
            }
            net.meddle = Box::new(|_| Fate::Arrives);
            waits.push((hop_ms, split_ms, wait_ms(&mut net, (1, 1), &[0])));
        }
    }
    waits.retain(|&(.., waited_ms)| waited_ms > 1_000);
    assert_eq!(waits, []);
}
