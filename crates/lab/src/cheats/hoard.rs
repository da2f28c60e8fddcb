//! `hoard`: the leader gets batches that it cannot pass on in time. The cheat casts no vote, and
//! takes four ways in turn.

use commonware_runtime::Clock;
use hollowmere_ordering::{
    lanes::Claim,
    message::{Message, Wanted},
};

use super::{
    Cheater,
    league::{BATCHES_MAX, LOOK},
};
use crate::workload::Cheat;

/// Each way lasts this long, so accomplices keep in step.
const TURN_LOOKS: usize = 60;
/// By then voters have given up asking for the gaps between the batches that they hold.
const LAPSE_LOOKS: usize = 20;

impl Cheater {
    pub(super) async fn hoard(&self, clock: &impl Clock) {
        for turn in (0..).take_while(|_| self.does(Cheat::Hoard)) {
            match turn % 4 {
                0 => self.hoard_gaps(clock, turn).await,
                1 => self.hoard_claimed(clock, turn).await,
                2 => self.hoard_unclaimed(clock, turn, self.founding.quorum() - 1).await,
                _ => self.hoard_unclaimed(clock, turn, 1).await,
            }
        }
    }

    fn looks(&self) -> impl Iterator<Item = usize> {
        (0..TURN_LOOKS).take_while(|_| self.does(Cheat::Hoard))
    }

    /// Voters hold every other batch of the longest chain, so that each gap may cost them a fetch.
    async fn hoard_gaps(&self, clock: &impl Clock, salt: u64) {
        let chain = self.chain(self.settled_head(), salt, BATCHES_MAX, &[]);
        self.give(&self.honest_line(), chain.iter().skip(1).step_by(2));
        let mut given_to = None;
        for look in self.looks() {
            let line = self.honest_line();
            if look == TURN_LOOKS - LAPSE_LOOKS / 2 {
                // The next turn needs an empty backlog.
                self.give(&line, &chain);
            } else if let Some(&leader) = line.first().filter(|_| look >= LAPSE_LOOKS)
                && given_to.replace(leader) != Some(leader)
            {
                self.give(&[leader], &chain);
                self.did("filled the gaps for the leader alone");
            }
            clock.sleep(LOOK).await;
        }
    }

    /// The league's claims make a quorum, so that a full share looks as if everybody could have it.
    async fn hoard_claimed(&self, clock: &impl Clock, salt: u64) {
        let (line, chain) = (self.honest_line(), self.heavy_chain(salt, 1));
        self.give(&line[..line.len().saturating_sub(self.founding.faults_max())], &chain);
        self.show_accomplices(&chain, &[]);
        self.did("gave its share to a bare quorum");
        for look in self.looks() {
            if look % 3 == 1 {
                self.claim(&line, true);
            }
            clock.sleep(LOOK).await;
        }
    }

    /// The league claims nothing, so that the leader does not reckon with it. Then it asks the leader
    /// for every batch, and takes the link from the voters who need it.
    async fn hoard_unclaimed(&self, clock: &impl Clock, salt: u64, holder_count: usize) {
        let (line, chain) = (self.honest_line(), self.heavy_chain(salt, 1));
        self.give(&line[..holder_count.min(line.len())], &chain);
        self.show_accomplices(&chain, &[]);
        self.did("gave its share to the leader, and asked for it back");
        for _ in self.looks() {
            let mut wanted = Vec::new();
            for (&lane, claims) in &*self.claims.lock() {
                let only = |&Claim { head, .. }| Wanted::Batches {
                    lane,
                    head,
                    above: head.height.saturating_sub(1),
                };
                wanted.extend(claims.iter().map(only));
            }
            self.tell(self.leader().as_slice(), &Message::Want(wanted));
            clock.sleep(LOOK).await;
        }
    }
}
