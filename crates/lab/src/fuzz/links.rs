//! The links between witnesses: datagrams and parity from anybody, and streams from a seat.

use super::{Script, seats::CHAIN};
use hollowmere_network::{Channel, To, links::Class};
use hollowmere_protocol::{Epoch, encode};
use hollowmere_testing::{
    TestCommittee,
    net::{Fate, Net, Packet},
    path::Path,
};
use std::{cell::RefCell, rc::Rc, sync::LazyLock, time::Duration};

const CHEAT: usize = 2;
const WORD: [u8; 3_000] = [7; _];

/// Two honest witnesses hear only each other's own words as each other's, and stay in touch.
pub fn links(mut script: Script) {
    static FOUNDERS: LazyLock<TestCommittee> = LazyLock::new(|| TestCommittee::of(4));
    let mut net = Net::new(Path { hop: Duration::from_millis(10), ..Path::default() }, 0);
    for machine in 0..=CHEAT {
        net.start(machine, &FOUNDERS.founding.fresh().into(), &FOUNDERS.keys[machine]);
    }
    // Every fifth packet is lost, so that parity has something to restore.
    let seen = Rc::new(RefCell::new(Vec::new()));
    let tap = seen.clone();
    net.meddle = Box::new(move |packet| {
        tap.borrow_mut().push(Packet { bytes: packet.bytes.clone(), ..*packet });
        if tap.borrow().len().is_multiple_of(5) { Fate::Lost } else { Fate::Arrives }
    });
    net.run_ms(4 * u64::from(script.byte()) + 20);
    for _ in 0..100 {
        if script.is_over() {
            break;
        }
        net.send(1, To::One(0), Channel::Batches, &WORD[..]);
        if script.byte() < 128 {
            let (class, frame) = frame(&mut script);
            net.write_unframed(CHEAT, class, script.spoil(&frame));
        } else if let Some(packet) = seen.borrow().iter().nth_back(script.below(32)) {
            net.launch(Packet { bytes: script.spoil(&packet.bytes), ..*packet });
        }
        net.run_ms(script.below(16) as u64);
    }

    net.meddle = Box::new(|_| Fate::Arrives);
    let is_in_touch = (0..100).any(|_| {
        net.send(1, To::One(0), Channel::Votes, &WORD[..]);
        net.run_ms(200);
        net.heard.iter().any(|it| (it.by, it.from, it.channel) == (0, 1, Channel::Votes))
    });
    assert!(is_in_touch);
    let is_true = |it: &hollowmere_testing::net::Heard| it.from == 1 && it.message == WORD[..];
    assert!(net.heard.iter().all(|it| usize::from(it.from) == CHEAT || is_true(it)));
}

/// A message, or one of the things that links say to each other.
fn frame(script: &mut Script) -> (Class, Vec<u8>) {
    let (number, beacon) = (script.number(), [1u8; 96]);
    let control = match script.below(8) as u8 {
        0 => encode(&(0u8, number, "build")),
        2 => encode(&(2u8, script.pick(&CHAIN.founding.committees.handovers_after(Epoch(0))))),
        4 => encode(&(4u8, Some(beacon))),
        5 => encode(&(5u8, beacon)),
        tag @ (1 | 3) => encode(&(tag, number)),
        _ => {
            let channel = *script.pick(&Channel::ALL);
            return (Class::of(channel), encode(&(channel as u8, script.bytes())));
        }
    };
    (Class::Urgent, encode(&(u8::MAX, script.spoil(&control))))
}
