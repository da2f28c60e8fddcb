//! What the cheats that make up a lane and claims of their own have in common.

use std::{collections::BTreeMap, time::Duration};

use commonware_runtime::Clock;
use hollowmere_host::time::UnixMs;
use hollowmere_network::{Channel, To};
use hollowmere_ordering::{
    lanes::{Batch, BatchBody, Claim, Demand, Head},
    message::Message,
};
use hollowmere_protocol::{Action, WitnessId, decode};

use super::Cheater;
use crate::workload::Cheat;

/// How often a cheat looks at its fault and at the world.
pub const LOOK: Duration = Duration::from_millis(100);
/// The most batches of one lane that a cut may name.
pub const BATCHES_MAX: usize = 32;
const LANE_CHEATS: [Cheat; 3] = [Cheat::Frame, Cheat::FrameFork, Cheat::Hoard];
/// Meanwhile the last batches of its honest self get into a final cut.
const SETTLING: Duration = Duration::from_secs(2);

/// By lane, what its owner wants the whole league to claim.
pub type Claims = BTreeMap<WitnessId, Vec<Claim>>;

pub async fn run(clock: &impl Clock, cheater: &Cheater) {
    loop {
        let cheat = cheater.wait_for(clock, &LANE_CHEATS).await;
        clock.sleep(SETTLING).await;
        match cheat {
            Cheat::Frame => cheater.frame(clock).await,
            Cheat::FrameFork => cheater.frame_with_forks(clock).await,
            _ => cheater.hoard(clock).await,
        }
        cheater.claims.lock().clear();
    }
}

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

    pub(super) fn makes_up_its_lane(&self) -> bool {
        LANE_CHEATS.iter().any(|&cheat| self.does(cheat))
    }

    /// Whether this message of its honest self is kept back: every vote, proposal, batch and claim.
    pub(super) fn league_swallows(&self, channel: Channel, message: &[u8]) -> bool {
        self.makes_up_its_lane()
            && match channel {
                Channel::Batches | Channel::Votes | Channel::Quorums | Channel::Repair => true,
                Channel::Cuts => {
                    matches!(
                        decode(message),
                        Ok(Message::Holds(..) | Message::HoldsToo(_) | Message::Proposal(_))
                    )
                }
                Channel::Attestations | Channel::Asks => false,
            }
    }

    pub(super) fn league_overhears(&self, from: WitnessId, message: &Message) {
        if let Message::Holds(report, _) = message
            && self.makes_up_its_lane()
            && self.is_accomplice(from)
        {
            self.claims.lock().extend(report.iter().filter(|(lane, _)| *lane == from).cloned());
        }
    }

    pub(super) fn is_accomplice(&self, witness: WitnessId) -> bool {
        self.faults.conditions().accomplices.contains(&witness.into())
    }

    /// The witnesses in the order in which they are heirs, from the present leader on.
    pub(super) fn line(&self) -> Vec<WitnessId> {
        let (mut line, leader) = (self.committee.leaders().to_vec(), self.leader());
        let place = line.iter().position(|&id| Some(id) == leader).unwrap_or(0);
        line.rotate_left(place);
        line
    }

    pub(super) fn honest_line(&self) -> Vec<WitnessId> {
        self.line().into_iter().filter(|&id| !self.is_accomplice(id)).collect()
    }

    /// The head of its lane in the newest cut that an honest witness voted to finalize.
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
        let (namespace, mut chain) = (Batch::namespace(&self.committee), Vec::<Batch>::new());
        for _ in 0..count {
            let body = BatchBody {
                parent: chain.last().map_or(base, |batch| batch.head),
                sealed_at: UnixMs(salt),
                closing: false,
                demand: Demand { work: u32::MAX, cap: u32::MAX },
                actions: actions.to_vec(),
                ..model.clone()
            };
            chain.push(Batch::seal(&namespace, self.key.ed25519(), body));
        }
        chain
    }

    /// A chain of the longest actions, up to so many of the lane's present shares.
    pub(super) fn heavy_chain(&self, salt: u64, share_count: usize) -> Vec<Batch> {
        let share = self.handle.get().and_then(|it| it.status().work).map_or(0, |it| it.share);
        let action = self.useless_action(0, Action::VERB_BYTES_MAX);
        let actions = vec![Action::clone(&action); self.founding.batch_work_max()];
        let each = Batch::fitting(&actions, &self.founding);
        let count = BATCHES_MAX.min(share_count * share / (each * action.work()));
        self.chain(self.settled_head(), salt, count, &actions[..each])
    }

    pub(super) fn give<'a>(
        &self,
        peers: &[WitnessId],
        batches: impl IntoIterator<Item = &'a Batch>,
    ) {
        for batch in batches {
            for &peer in peers {
                self.outbox.send(To::One(peer), Channel::Batches, batch.bytes.clone());
            }
        }
    }

    /// Has the league claim the `chain` first-hand and the `decoys` second-hand, though it holds none.
    /// Each is said to be as large as can be, so that peers fetch few at a time.
    pub(super) fn show_accomplices(&self, chain: &[Batch], decoys: &[Batch]) {
        let claims = chain.iter().map(|batch| Claim::of(batch, true));
        let claims = claims.chain(decoys.iter().map(|batch| Claim::of(batch, false)));
        let claims: Vec<_> = claims.map(|claim| Claim { size_kib: u16::MAX, ..claim }).collect();
        self.claims.lock().insert(self.me(), claims.clone());
        let others = self.founding.witness_ids().filter(|&id| id != self.me());
        let accomplices: Vec<_> = others.filter(|&id| self.is_accomplice(id)).collect();
        self.tell(&accomplices, &Message::Holds(vec![(self.me(), claims)], None));
    }

    /// Makes the league's first-hand claims, or else its second-hand ones.
    pub(super) fn claim(&self, peers: &[WitnessId], is_first_hand: bool) {
        let mut report = Vec::from_iter(self.claims.lock().clone());
        for (_, claims) in &mut report {
            claims.retain(|claim| claim.is_first_hand == is_first_hand);
        }
        self.tell(peers, &Message::Holds(report, None));
    }

    pub(super) fn tell(&self, peers: &[WitnessId], message: &Message) {
        for &peer in peers {
            message.send(&*self.outbox, To::One(peer));
        }
    }
}
