//! Each link finds the largest datagram whose parity its path carries.

use crate::*;
use hollowmere_testing::net::{Fate, Packet};
use std::{cell::Cell, rc::Rc};

/// Since the limit was set: QUIC's longest datagram that passed, and how many of any kind were too long.
fn limit_to(net: &mut Net, bytes_max: usize) -> Rc<Cell<(usize, usize)>> {
    let seen = Rc::<Cell<(usize, usize)>>::default();
    let noted = seen.clone();
    net.meddle = Box::new(move |Packet { bytes, .. }| {
        let (longest, dropped_count) = noted.get();
        if bytes.len() > bytes_max {
            noted.set((longest, dropped_count + 1));
            return Fate::Lost;
        }
        let is_parity = bytes[0] == 0;
        noted.set((if is_parity { longest } else { longest.max(bytes.len()) }, dropped_count));
        Fate::Arrives
    });
    seen
}

#[test]
fn a_link_takes_the_largest_size_at_which_all_its_parity_passes() {
    // Ethernet over IPv4 and over IPv6, a peer of 6df7ebea, and a tunnel.
    for bytes_max in [1472, 1452, 1400, 1372] {
        let (mut net, world) =
            (Net::new(Path { loss: 0.01, ..hops_of(100) }, 1), TestCommittee::of(4));
        limit_to(&mut net, bytes_max);
        (0..2).for_each(|seat| net.start(seat, &world.founding, &world.keys[seat]));
        net.run_ms(3_000);
        net.play(20, 8, |_| {});
        let seen = limit_to(&mut net, bytes_max);
        net.play(20, 8, |_| {});
        let (longest, dropped_count) = seen.get();
        assert!((bytes_max - 180..=bytes_max - 142).contains(&longest), "{longest} of {bytes_max}");
        assert_eq!(dropped_count, 0, "{bytes_max}");
    }
}

#[test]
fn a_link_goes_on_when_its_path_narrows_to_the_least_size() {
    for factor in [1, 8] {
        let (mut net, _) = pair(hops_of(100), 1);
        let seen = limit_to(&mut net, usize::MAX);
        net.play(10, factor, |_| {});
        assert!(seen.get().0 > 1232);
        limit_to(&mut net, 1232);
        let longest = net.play(20, factor, |_| {}).map(|delays| *delays.last().unwrap());
        println!("{factor}: {longest:?}");
        assert!(longest.iter().all(|&delay| delay < ms(2_000)), "{longest:?}");
    }
}
