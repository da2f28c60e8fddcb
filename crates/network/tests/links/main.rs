//! The links that ship, on a pretend network of packets. All times are pretend too.

mod calls;
mod congestion;
mod loss;
mod players;
mod strangers;
mod successors;

use hollowmere_network::{Channel, To};
use hollowmere_testing::{TestCommittee, net::Net, path::Path};
use std::{collections::BTreeSet, time::Duration};

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn hops_of(hop_ms: u64) -> Path {
    Path { hop: ms(hop_ms), ..Path::default() }
}

/// Witnesses 0 and 1 of four, linked.
fn pair(path: Path, seed: u64) -> (Net, TestCommittee) {
    let (mut net, world) = (Net::new(path, seed), TestCommittee::of(4));
    (0..2).for_each(|seat| net.start(seat, &world.founding, &world.keys[seat]));
    net.run_ms(3_000);
    (net, world)
}

fn p99(sorted: &[Duration]) -> Duration {
    sorted[sorted.len() * 99 / 100]
}

/// Until the witness in `seat`, on `machine`, has heard all `others`, and all have heard it.
fn wait_ms(net: &mut Net, (machine, seat): (usize, usize), others: &[usize]) -> u64 {
    let (mut waited_ms, mut pairs) = (0, BTreeSet::new());
    net.heard.clear();
    while pairs.len() < 2 * others.len() && waited_ms < 30_000 {
        net.send(machine, To::All, Channel::Votes, "vote");
        others
            .iter()
            .for_each(|&other| net.send(other, To::One(seat as _), Channel::Votes, "vote"));
        net.run_ms(50);
        waited_ms += 50;
        let votes = net.heard.iter().filter(|it| it.channel == Channel::Votes);
        let meant = votes.filter(|it| it.by == machine || others.contains(&it.by));
        pairs.extend(meant.map(|it| (it.from, it.by)));
    }
    waited_ms
}
