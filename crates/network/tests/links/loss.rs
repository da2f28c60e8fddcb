//! Lost packets must not cost round trips.

use crate::*;
use hollowmere_testing::net::Fate;

#[test]
fn lost_packets_delay_neither_votes_nor_the_busiest_lanes_batches() {
    for (loss, delay_ms_max) in [(0.003, 125), (0.01, 125), (0.05, 140)] {
        let (mut net, _) = pair(Path { loss, ..hops_of(100) }, 1);
        net.play(10, 4, |_| {});
        let [votes, batches] = net.play(200, 4, |_| {}).map(|delays| p99(&delays));
        assert!(votes.max(batches) <= ms(delay_ms_max), "{loss}: {votes:?}, {batches:?}");
        // One report of 0.3% rests on about nine lost packets, so chance moves it by a half.
        let reports = (0..20).map(|_| {
            net.play(20, 4, |_| {});
            net.links(0).reports()[0].loss
        });
        let reported = reports.sum::<f64>() / 20.0;
        println!("{loss} is reported as {reported:.4}");
        assert!((0.7..1.3).contains(&(reported / loss)), "{loss} is reported as {reported}");
    }
}

#[test]
fn a_clean_path_ends_up_without_parity() {
    let (mut net, _) = pair(hops_of(100), 1);
    net.play(150, 1, |_| {});
    let before = net.links(0).reports()[0].parity_bytes;
    net.play(10, 1, |_| {});
    assert!(before > 0 && net.links(0).reports()[0].parity_bytes == before);
}

#[test]
fn a_path_that_drops_large_packets_carries_everything() {
    let (mut net, _) = pair(Path { loss: 0.01, ..hops_of(100) }, 1);
    // What IPv6's least packet leaves for a datagram.
    net.meddle = Box::new(|it| if it.bytes.len() > 1232 { Fate::Lost } else { Fate::Arrives });
    for delays in net.play(50, 1, |_| {}) {
        assert!(delays.last() < Some(&ms(1_000)), "{:?}", delays.last());
    }
}

#[test]
fn a_seed_decides_the_whole_course() {
    let [first, second] = [(); 2].map(|()| {
        let (mut net, _) = pair(Path { loss: 0.05, ..hops_of(100) }, 1);
        (net.play(10, 1, |_| {}), net.sent)
    });
    assert_eq!(first, second);
}
