//! What the cheats that play with lanes and claims have in common.

use std::time::Duration;

use commonware_runtime::Clock;
use hollowmere_network::{Channel, To, time::UnixMs};
use hollowmere_ordering::{
    lanes::{Batch, BatchBody, Claim, Head},
    message::Message,
};
use hollowmere_protocol::{Action, WitnessId, decode, encode};

use super::Cheater;
use crate::workload::Cheat;

/// How often a cheat looks at its fault and at the world.
pub const LOOK: Duration = Duration::from_millis(100);

impl Cheater {
    /// Returns once one of these cheats is in force.
    pub(super) async fn wait_for(&self, clock: &impl Clock, cheats: &[Cheat]) -> Cheat {
        loop {
            clock.sleep(LOOK).await;
            if let Some(&cheat) = cheats.iter().find(|&&cheat| self.does(cheat)) {
                return cheat;
            }
        }
    }

    pub(super) fn is_accomplice(&self, witness: WitnessId) -> bool {
        self.faults.conditions().accomplices.contains(&witness.into())
    }

    /// The honest witnesses in the order in which they will lead, from the present leader on.
    pub(super) fn honest_line(&self) -> Vec<WitnessId> {
        let (mut line, leader) = (self.founding.leaders.clone(), self.leader());
        let place = line.iter().position(|&id| Some(id) == leader).unwrap_or(0);
        line.rotate_left(place);
        line.retain(|&id| !self.is_accomplice(id));
        line
    }

    /// The head of its lane in the newest cut that its honest self voted to finalize.
    pub(super) fn settled_head(&self) -> Head {
        self.memory.lock().settled_head
    }

    /// `count` batches of its own lane on `base`, each with these actions. Chains with different
    /// `salt` are rivals. Empty until its honest self has sealed a batch to take after.
    pub(super) fn chain(
        &self,
        base: Head,
        salt: u64,
        count: usize,
        actions: &[Action],
    ) -> Vec<Batch> {
        let Some(model) = self.memory.lock().own_batch.clone() else { return Vec::new() };
        let (namespace, mut chain) = (Batch::namespace(&self.founding), Vec::<Batch>::new());
        for _ in 0..count {
            let body = BatchBody {
                parent: chain.last().map_or(base, |batch| batch.head),
                sealed_at: UnixMs(salt),
                closing: false,
                actions: actions.to_vec(),
                ..model.clone()
            };
            chain.push(Batch::seal(&namespace, self.key.ed25519(), body));
        }
        chain
    }

    pub(super) fn give(&self, to: WitnessId, batches: &[Batch]) {
        for batch in batches {
            self.outbox.send(To::One(to), Channel::Batches, batch.bytes.clone());
        }
    }

    /// Tells one peer what its honest self holds, but with these tips for these lanes.
    pub(super) fn claim(&self, to: WitnessId, tips: impl IntoIterator<Item = (WitnessId, Head)>) {
        let Some(mut heads) = self.memory.lock().holds.clone() else { return };
        let claim = |head| vec![Claim { head, is_first_hand: true, size_kib: 1 }];
        heads.extend(tips.into_iter().map(|(lane, head)| (lane, claim(head))));
        self.outbox.send(To::One(to), Channel::Cuts, encode(&Message::Holds(heads)).into());
    }
}

/// Whether this is a vote, a proposal, a batch or a claim: all that a cheat keeps back while it
/// makes up a lane and claims of its own.
pub fn is_ordering(channel: Channel, message: &[u8]) -> bool {
    match channel {
        Channel::Batches | Channel::Votes | Channel::Quorums | Channel::Repair => true,
        Channel::Cuts => {
            matches!(decode(message), Ok(Message::Holds(_) | Message::Proposal { .. }))
        }
        Channel::Attestations | Channel::Asks => false,
    }
}
