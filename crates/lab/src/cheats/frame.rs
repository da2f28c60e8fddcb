//! `frame` and `frame_fork`: honest leaders are made to look like censors.
//!
//! A voter refuses a leader who leaves out a batch that a quorum claims to hold, and claims may
//! differ from peer to peer. Both cheats keep a batch one step short of a quorum among the honest,
//! and then complete that quorum for some voters, never for the leader. Neither casts a vote.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use commonware_runtime::Clock;
use hollowmere_network::{Channel, To};
use hollowmere_ordering::lanes::{Batch, Head};
use hollowmere_protocol::WitnessId;

use super::{
    Cheater,
    league::{LOOK, is_ordering},
};
use crate::workload::Cheat;

/// Meanwhile the last batches of its honest self get into a final cut.
const SETTLING: Duration = Duration::from_secs(3);
/// One more than a cut may name of a lane, so that nobody fetches the chain on hearing of its tip.
const CHAIN_BATCHES: usize = 33;
/// With two forked lanes, each with refusers of its own, no leader can satisfy both.
const FORKED_LANES: usize = 2;

/// The forks of the league's lanes, which their owners show to all accomplices.
#[derive(Default)]
pub struct Forks(BTreeMap<WitnessId, Fork>);

#[derive(Clone, Copy)]
struct Fork {
    base: Head,
    /// The branches for the larger and for the smaller side of the honest. A tie between branches
    /// goes to the higher digest, so that one is for the smaller side.
    low: Head,
    high: Head,
}

impl Forks {
    fn note(&mut self, batch: &Batch) {
        let new = Fork { base: batch.parent, low: batch.head, high: batch.head };
        let fork = self.0.entry(batch.lane).or_insert(new);
        (fork.low, fork.high) = (fork.low.min(batch.head), fork.high.max(batch.head));
    }
}

pub async fn run(clock: &impl Clock, cheater: &Cheater) {
    loop {
        let cheat = cheater.wait_for(clock, &[Cheat::Frame, Cheat::FrameFork]).await;
        clock.sleep(SETTLING).await;
        match cheat {
            _ if !cheater.does(cheat) => {}
            Cheat::Frame => cheater.frame(clock).await,
            _ => cheater.frame_with_forks(clock).await,
        }
        cheater.forks.lock().0.clear();
    }
}

impl Cheater {
    /// Whether this message of its honest self is kept back.
    pub(super) fn frame_swallows(&self, channel: Channel, message: &Bytes) -> bool {
        (self.does(Cheat::Frame) || self.does(Cheat::FrameFork)) && is_ordering(channel, message)
    }

    /// Whether this is a branch of an accomplice's fork, which is not for its honest self.
    pub(super) fn frame_intercepts(
        &self,
        from: WitnessId,
        channel: Channel,
        message: &Bytes,
    ) -> bool {
        if channel == Channel::Batches
            && self.does(Cheat::FrameFork)
            && self.is_accomplice(from)
            && let Some(batch) = Batch::parse(message.clone(), &self.founding)
            && batch.lane == from
            && batch.sealed_at.0 < 2
        {
            self.forks.lock().note(&batch);
            return true;
        }
        false
    }

    /// One byte that is no batch puts its own lane on probation everywhere, so that a leader names
    /// the lane's batches only on seeing a quorum of claims.
    fn get_suspected(&self) {
        self.outbox.send(To::All, Channel::Batches, Bytes::from_static(&[0]));
    }

    /// A long chain goes to a quorum less one. The holders form two halves, far apart in the line of
    /// leaders, and the cheat claims the chain to whichever half has nobody about to lead.
    async fn frame(&self, clock: &impl Clock) {
        let (line, base) = (self.honest_line(), self.settled_head());
        let chain = self.chain(base, 0, CHAIN_BATCHES, &[]);
        let Some(tip) = chain.last().map(|batch| batch.head) else { return };
        let holder_count = line.len().min(self.founding.quorum() - 1);
        let other_count = line.len() - holder_count;
        // The line has some without the chain, the first half, the others without, the second half.
        let first = &line[other_count.div_ceil(2)..][..holder_count / 2];
        let second = &line[holder_count / 2 + other_count..];
        for &to in first.iter().chain(second) {
            self.give(to, &chain);
        }
        self.did("gave a long chain to a quorum less one");
        clock.sleep(3 * LOOK).await;

        let reach = (other_count / 4).clamp(1, 4) + usize::from(other_count < 4);
        let mut has_first_led = false;
        for look in (0u64..).take_while(|_| self.does(Cheat::Frame)) {
            if look.is_multiple_of(10) {
                self.get_suspected();
            }
            let coming = self.honest_line();
            let is_far =
                |half: &[WitnessId]| !coming.iter().take(reach).any(|id| half.contains(id));
            has_first_led |= coming.first().is_some_and(|leader| first.contains(leader));
            let (tells_first, tells_second) = (has_first_led && is_far(first), is_far(second));
            for to in &line {
                let is_told =
                    tells_first && first.contains(to) || tells_second && second.contains(to);
                self.claim(*to, [(self.me(), if is_told { tip } else { base })]);
            }
            clock.sleep(LOOK).await;
        }
    }

    /// Two cheats each fork their lane. The league claims one branch to the smaller side of the
    /// honest, which keeps their tips on it, and the other to just enough voters to end every term.
    async fn frame_with_forks(&self, clock: &impl Clock) {
        let (cheats, honest): (Vec<_>, Vec<_>) =
            self.founding.witness_ids().partition(|&id| self.is_accomplice(id));
        let large_count = self.founding.quorum().saturating_sub(cheats.len()).min(honest.len());
        let (large, small) = honest.split_at(large_count);
        let refuser_count = (self.founding.faults_max() + 1).saturating_sub(cheats.len()).max(1);

        let mut branches = Vec::new();
        if cheats.iter().take(FORKED_LANES).any(|&id| id == self.me()) {
            let base = self.settled_head();
            branches.extend((0..2).flat_map(|salt| self.chain(base, salt, 1, &[])));
            branches.sort_by_key(|batch| batch.head);
            branches.iter().for_each(|branch| self.forks.lock().note(branch));
            for &accomplice in cheats.iter().filter(|&&id| id != self.me()) {
                self.give(accomplice, &branches);
            }
        }
        for round in (0u64..).take_while(|_| self.does(Cheat::FrameFork)) {
            if round.is_multiple_of(4) {
                self.get_suspected();
            }
            // By now the accomplices' claims are in place.
            if round == 3 && !branches.is_empty() {
                large.iter().for_each(|&to| self.give(to, &branches[..1]));
                small.iter().for_each(|&to| self.give(to, &branches[1..]));
                self.did("forked its lane between two sides");
            }
            let forks = self.forks.lock().0.clone();
            for (place, &to) in honest.iter().enumerate() {
                let tip = |(rank, (&lane, fork)): (usize, (_, &Fork))| match place {
                    _ if place >= large.len() => (lane, fork.high),
                    _ if place / refuser_count == rank => (lane, fork.low),
                    _ => (lane, fork.base),
                };
                self.claim(to, forks.iter().enumerate().map(tip));
            }
            clock.sleep(3 * LOOK).await;
        }
    }
}
