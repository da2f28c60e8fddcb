//! Prints what two witnesses' traffic takes on several paths, in pretend time: the one-way delays
//! of votes and batches, and the packets and bytes that carried them. The argument is a seed.

use hollowmere_testing::{
    TestCommittee,
    net::{Net, tick_of_traffic},
    path::Path,
};
use std::time::{Duration, Instant};

const TICKS: u32 = 2_000;

fn main() {
    let seed = std::env::args().nth(1).map_or(1, |seed| seed.parse().expect("a seed is a number"));
    let (world, ms) = (TestCommittee::of(4), Duration::from_millis);
    println!(
        "loss% burst lane | votes p50 p99 p99.9 | batches p50 p99 p99.9 | packets bytes us/tick"
    );
    for (percent, burst_ms) in [(0.0, 0), (0.3, 0), (1.0, 0), (5.0, 0), (1.0, 10), (1.0, 50)] {
        for factor in [1, 4] {
            let path =
                Path { hop: ms(100), jitter: ms(0), loss: percent / 100.0, burst: ms(burst_ms) };
            let mut net = Net::new(path, seed);
            (0..2).for_each(|seat| net.start(seat, &world.founding, &world.keys[seat]));
            net.run_ms(3_000);
            net.play(20, factor, |_| {});
            net.sent.clear();
            let began = Instant::now();
            print!("{percent:5} {burst_ms:5} {factor:4}");
            for delays in net.play(TICKS, factor, |_| {}) {
                let [p50, p99, p999] =
                    [500, 990, 999].map(|it| delays[delays.len() * it / 1000].as_millis());
                print!(" | {p50:10} {p99:3} {p999:5}");
            }
            let (packets, bytes) = net.sent[&(0, 1)];
            let payload: usize = tick_of_traffic(factor).iter().map(|(.., bytes)| bytes).sum();
            let ratio = bytes as f64 / (payload * TICKS as usize) as f64;
            let took = began.elapsed() / TICKS / 2;
            println!(" | {:7} {ratio:5.2} {:7}", packets / TICKS as usize, took.as_micros());
        }
    }
}
