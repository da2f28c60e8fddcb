//! What somebody without a seat can do at a witness's port.

use crate::*;
use hollowmere_protocol::Tick;
use hollowmere_testing::net::{Fate, Packet, home};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::sync::Arc;

/// In its own copy of the world, whose hand-over witness 0 will refuse, a stranger has seat 3.
fn stranger() -> TestCommittee {
    let mut own = TestCommittee::of(4);
    own.hand_over(3, Tick(300));
    own
}

#[test]
fn a_key_without_a_seat_is_not_heard_and_hears_nothing() {
    let (mut net, world, stranger) = (Net::new(hops_of(1), 1), TestCommittee::of(4), stranger());
    let inbox = hollowmere_network::Inbox::new(4);
    net.start_with(0, &world.founding, &world.keys[0], |it| it.inbox = Arc::new(inbox.clone()));
    net.start(3, &stranger.founding, &stranger.keys[3]);
    for _ in 0..100 {
        [0, 3].into_iter().for_each(|machine| net.send(machine, To::All, Channel::Votes, "vote"));
        net.run_ms(100);
    }
    assert!(net.heard.is_empty() && inbox.try_recv(Channel::Votes).is_none());
    let report = &net.links(0).reports()[2];
    assert_eq!(report.down.as_deref(), Some("another key answers at the address"));
}

#[test]
fn a_seats_key_in_another_world_gets_no_link() {
    let (mut net, [ours, theirs]) = (Net::new(hops_of(1), 1), [4, 5].map(TestCommittee::of));
    assert_eq!(ours.founding.witnesses[1], theirs.founding.witnesses[1]);
    net.start(0, &ours.founding, &ours.keys[0]);
    net.start(1, &theirs.founding, &theirs.keys[1]);
    wait_ms(&mut net, (1, 1), &[0]);
    assert!(net.heard.is_empty());
}

/// All that witness 1 sends to witness 0 in its first seconds, calls and parity included.
fn recording() -> (Net, Vec<Vec<u8>>) {
    let (mut net, world) = (Net::new(hops_of(20), 1), TestCommittee::of(4));
    let recorded = Arc::new(Mutex::new(Vec::new()));
    let recorder = recorded.clone();
    net.meddle = Box::new(move |packet| {
        recorder.lock().extend((packet.from == 1 && packet.to == 0).then(|| packet.bytes.clone()));
        Fate::Arrives
    });
    (0..2).for_each(|seat| net.start(seat, &world.founding, &world.keys[seat]));
    net.run_ms(1_000);
    net.play(2, 1, |_| {});
    (net, recorded.lock().clone())
}

#[test]
fn packets_in_a_victims_name_bring_it_fewer_bytes_and_break_no_link() {
    let ((mut net, recorded), mut rng) = (recording(), StdRng::seed_from_u64(1));
    for round in 0..60 {
        for mut bytes in recorded.iter().cloned() {
            if round % 2 == 1 {
                let head_bytes = bytes.len().min(25);
                bytes[rng.random_range(0..head_bytes)] = rng.random();
            }
            if round % 3 == 1 {
                bytes.truncate(rng.random_range(0..bytes.len()));
            }
            net.sent.clear();
            net.launch(Packet { from: 77, to: 0, bytes });
            net.run_ms(25);
            let answered = net.sent.get(&(0, 77)).map_or(0, |sent| sent.1);
            assert!(answered < net.sent[&(77, 0)].1, "round {round}: {answered} bytes");
        }
    }
    assert!(net.heard.is_empty(), "a replay was delivered");
    assert_eq!(wait_ms(&mut net, (1, 1), &[0]), 50);
}

#[test]
fn a_packet_in_another_witnesss_name_starts_no_exchange_between_the_two() {
    let (mut net, world) = (Net::new(hops_of(1), 1), TestCommittee::of(4));
    for seat in 0..2 {
        net.start_with(seat, &world.founding, &world.keys[seat], |it| it.addresses.clear());
    }
    for length in [22, 41, 100, 1_200] {
        net.launch(Packet { from: 1, to: 0, bytes: vec![0x40; length] });
        net.sent.clear();
        net.run_ms(1_000);
        assert_eq!(net.sent.values().map(|sent| sent.0).sum::<usize>(), 1, "{length} bytes");
    }
}

#[test]
fn strangers_who_never_finish_their_calls_keep_nobody_out() {
    call_beside_strangers(20);
}

/// Together they may begin more handshakes than all strangers are allowed.
#[test]
fn nor_do_strangers_at_a_hundred_addresses() {
    call_beside_strangers(100);
}

fn call_beside_strangers(address_count: usize) {
    let (mut net, world, stranger) = (Net::new(hops_of(5), 1), TestCommittee::of(4), stranger());
    net.start(0, &world.founding, &world.keys[0]);
    // 67 calls a second from each address. Each proves its address, and then falls silent.
    let call = |net: &mut Net| {
        for machine in 100..100 + address_count {
            net.start_with(machine, &stranger.founding, &stranger.keys[3], |setup| {
                setup.addresses = [("witness-0".into(), home(0).into())].into();
            });
        }
        net.run_ms(15);
    };
    // A caller's next process must not end the last one's call.
    net.meddle = Box::new(|it| match (100..999).contains(&it.to) && it.bytes.len() > 200 {
        true => Fate::Lost,
        false => Fate::Arrives,
    });
    (0..200).for_each(|_| call(&mut net));
    // Its packets arrive just after the strangers'.
    net.start(999, &world.founding, &world.keys[1]);
    (0..10).for_each(|_| call(&mut net));
    assert_eq!(net.links(0).reports()[0].down, None);
}
