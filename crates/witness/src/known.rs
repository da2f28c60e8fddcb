//! The certificates that a node has found on its disks or was shown. No reopening leaves one of them out,
//! and two that contradict each other stop the node.

use hollowmere_protocol::{Certified, Header, Tick};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Known {
    /// A few from each source.
    certificates: BTreeMap<Tick, Certified>,
    fork: Option<[Certified; 2]>,
}

impl Known {
    pub fn add(&mut self, certified: Certified) {
        self.compare(&certified);
        if certified.tick() > Tick(0) {
            self.certificates.entry(certified.tick()).or_insert(certified);
        }
    }

    /// Keeps the evidence if this certificate is of another branch than a known one.
    pub fn compare(&mut self, other: &Certified) {
        let near = self.certificates.range(other.tick().saturating_sub(1)..=other.tick().next());
        let pairs =
            near.map(|(&tick, it)| if tick <= other.tick() { [it, other] } else { [other, it] });
        let mut forks = pairs.filter(|[first, second]| match first.tick() == second.tick() {
            true => first.header != second.header,
            false => first.header.state_hash() != second.header.previous,
        });
        self.fork = self.fork.take().or(forks.next().map(|pair| pair.map(Certified::clone)));
    }

    pub fn has(&self, header: &Header) -> bool {
        self.certificates.get(&header.tick).is_some_and(|it| it.header == *header)
    }

    pub fn newest(&self) -> Option<&Certified> {
        self.certificates.values().next_back()
    }

    pub fn ticks(&self) -> impl Iterator<Item = Tick> {
        self.certificates.keys().copied()
    }

    pub fn fork(&self) -> Option<&[Certified; 2]> {
        self.fork.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::Hash;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn a_certificate_of_another_branch_is_a_fork_at_its_tick_and_at_both_neighbours() {
        let world = TestCommittee::of(4);
        let branch = |inputs| {
            let next = |last: &Header| {
                Some(Header {
                    tick: last.tick.next(),
                    previous: last.state_hash(),
                    inputs,
                    ..*last
                })
            };
            let headers = std::iter::successors(Some(world.founding.first_header()), next);
            Vec::from_iter(headers.skip(1).take(4).map(|header| world.certify(header)))
        };
        let (ours, theirs) = (branch(Hash([1; 32])), branch(Hash([2; 32])));
        let fork_with = |other: &Certified| {
            let mut known = Known::default();
            known.add(ours[1].clone());
            known.compare(other);
            known.fork().map(|pair| pair.each_ref().map(|it| it.tick().0))
        };
        assert!(ours.iter().all(|it| fork_with(it).is_none()));
        let forks = Vec::from_iter(theirs[..3].iter().map(fork_with));
        assert_eq!(forks, [Some([1, 2]), Some([2, 2]), Some([2, 3])]);
    }
}
