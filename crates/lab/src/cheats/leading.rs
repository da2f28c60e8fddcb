//! `dawdle`, `hoard`, `spoil` and `usurp`: cheats on who leads, and on how fast.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::{
    Viewable,
    simplex::types::{Notarize, Nullify, Proposal},
    types::{Epoch, Round, View},
};
use commonware_runtime::Clock;
use hollowmere_network::{Channel, To};
use hollowmere_ordering::{
    cuts::Cut,
    engine::{self, Digest, Vote},
    lanes::{Batch, Head},
    message::Message,
};
use hollowmere_protocol::{Action, Hash, WitnessId, decode, encode};

use super::{
    Cheater,
    league::{LOOK, is_ordering},
    side,
};
use crate::workload::{Cheat, Network};

/// How long voters wait for a view's notarization.
const NOTARIZE_TIMEOUT_MS: f64 = 680.0;
/// How far voters let a proposal lag behind the clock.
const LAG_MAX_MS: f64 = 600.0;
/// What a dawdler leaves the voters for their syncs.
const MARGIN_MS: f64 = 25.0;
/// The most batches of one lane that a cut may name.
const BATCHES_MAX: u64 = 32;
/// The leader and the next in line, so that a new leader has its hoard from the start.
const HOARD_RECEIVERS: usize = 2;

/// A term that a dawdler has taken over from its honest self.
pub struct Term {
    /// The last proposal that its honest self made.
    last_honest: (engine::View, Cut),
    /// Who voted to notarize each view since.
    voters: BTreeMap<engine::View, BTreeSet<WitnessId>>,
}

pub async fn run(clock: &impl Clock, cheater: &Cheater, network: Network) {
    let dawdle = async {
        loop {
            cheater.wait_for(clock, &[Cheat::Dawdle]).await;
            if cheater.dawdle(clock, &network).await {
                *cheater.term.lock() = None;
            }
        }
    };
    let hoard = async {
        loop {
            cheater.wait_for(clock, &[Cheat::Hoard]).await;
            cheater.hoard(clock).await;
        }
    };
    futures::join!(dawdle, hoard);
}

impl Cheater {
    /// Whether this message of its honest self is kept back, or was sent in another form.
    pub(super) fn leading_swallows(&self, channel: Channel, message: &Bytes) -> bool {
        if self.does(Cheat::Hoard) && is_ordering(channel, message) {
            return true;
        }
        let vote = if channel == Channel::Votes { engine::decode_vote(message) } else { None };
        if self.does(Cheat::Spoil) || self.does(Cheat::Usurp) {
            return match vote {
                Some(vote) => self.spoil(&vote, message),
                None => channel == Channel::Quorums,
            };
        }
        let mut term = self.term.lock();
        if !self.does(Cheat::Dawdle) {
            *term = None;
        } else if term.is_some() {
            let is_cut = channel == Channel::Cuts
                && matches!(decode(message), Ok(Message::Proposal { .. } | Message::Cuts(_)));
            return is_cut || vote.is_some();
        } else if let Some(Vote::Notarize(vote)) = vote
            && self.leads(vote.view())
            && let Some(cut) = self.memory.lock().cut(&Hash(vote.proposal.payload.0))
        {
            let last_honest = (vote.view().get(), cut.clone());
            *term = Some(Term { last_honest, voters: BTreeMap::new() });
        }
        false
    }

    pub(super) fn leading_overhears(&self, from: WitnessId, channel: Channel, message: &Bytes) {
        if channel == Channel::Votes
            && let Some(term) = &mut *self.term.lock()
            && let Some(Vote::Notarize(vote)) = engine::decode_vote(message)
        {
            term.voters.entry(vote.view().get()).or_default().insert(from);
        }
    }

    fn leads(&self, view: View) -> bool {
        engine::leader_of(&self.founding, view.get()) == self.me()
    }

    /// Its proposals go to half of the honest, which proves nothing against it, and it helps no
    /// quorum. A usurper also votes early against every view of an honest leader, but tells only
    /// that half. Returns whether the vote is kept back.
    fn spoil(&self, vote: &Vote, message: &Bytes) -> bool {
        let for_half = match vote {
            // So that it is not skipped as dead when its turn comes.
            Vote::Nullify(_) => return false,
            Vote::Notarize(_) if self.leads(vote.view()) => {
                self.did("gave its proposal to half");
                message.clone()
            }
            Vote::Notarize(_) if self.does(Cheat::Usurp) => {
                self.did("voted early against a leader");
                let round = Round::new(Epoch::zero(), View::new(vote.view().get() + 1));
                let vote = Nullify::sign::<Digest>(&self.scheme, round).expect("it is a witness");
                Vote::Nullify(vote).encode()
            }
            _ => return true,
        };
        let conditions = self.faults.conditions();
        for peer in self.founding.witness_ids().filter(|&id| side(&conditions, id) == Some(0)) {
            self.outbox.send(To::One(peer), Channel::Votes, for_half.clone());
        }
        true
    }

    /// Voters fix what they demand of a proposal when the leader's vote for it arrives. So that vote
    /// leaves a view early, for a cut as stale as they accept, and the cut itself at the last moment.
    /// Returns whether it had a term, which is over then.
    async fn dawdle(&self, clock: &impl Clock, network: &Network) -> bool {
        let round_trip_ms = network.round_trip_ms + network.jitter_ms;
        let hold = Duration::from_millis((NOTARIZE_TIMEOUT_MS - round_trip_ms - MARGIN_MS) as u64);
        let lag_ms = (LAG_MAX_MS - round_trip_ms / 2.0 - MARGIN_MS) as u64;
        let last_honest = self.term.lock().as_ref().map(|term| term.last_honest.clone());
        let Some((mut view, mut parent)) = last_honest else { return false };
        let goes_on = || self.does(Cheat::Dawdle) && self.leader() == Some(self.me());
        while goes_on() {
            let now = clock.current().duration_since(UNIX_EPOCH).unwrap_or_default();
            let cut = self.stale_cut(&parent, now.as_millis() as u64 - lag_ms);
            let round = Round::new(Epoch::zero(), View::new(view + 1));
            let proposal = Proposal::new(round, View::new(view), Digest::from(cut.digest().0));
            let vote = Notarize::sign(&self.scheme, proposal).expect("it is a witness");
            self.outbox.send(To::All, Channel::Votes, Vote::Notarize(vote).encode());
            while goes_on() && !self.is_notarized(view) {
                clock.sleep(Duration::from_millis(2)).await;
            }
            clock.sleep(hold).await;
            self.memory.lock().note(cut.clone());
            let body = Message::Proposal { cut: cut.clone(), leads_ms: Vec::new() };
            self.outbox.send(To::All, Channel::Cuts, encode(&body).into());
            self.did("held back a cut");
            (view, parent) = (view + 1, cut);
        }
        true
    }

    fn is_notarized(&self, view: engine::View) -> bool {
        let Some(term) = &mut *self.term.lock() else { return false };
        term.voters.retain(|&later, _| later >= view);
        term.voters.get(&view).map_or(0, BTreeSet::len) + 1 >= self.founding.quorum()
    }

    /// Closes the tick that was due at `at_ms`, and names what its honest self last claimed to hold.
    fn stale_cut(&self, parent: &Cut, at_ms: u64) -> Cut {
        let mut heads = parent.heads.clone();
        for (head, &tip) in heads.iter_mut().zip(self.memory.lock().holds.iter().flatten()) {
            if (head.height + 1..=head.height + BATCHES_MAX).contains(&tip.height) {
                *head = tip;
            }
        }
        let closed = self.founding.tick_at_ms(at_ms).max(parent.closed + 1);
        Cut { parent: parent.digest(), closed, heads }
    }

    /// Each receiver gets a quota of the longest actions, in a chain that nobody else has. A leader
    /// that names it must serve it to every voter within the view.
    async fn hoard(&self, clock: &impl Clock) {
        let quota = self.founding.lane_quota as usize;
        let batch_count = quota.div_ceil(Batch::ACTIONS_MAX);
        let action = self.useless_action(0, Action::VERB_BYTES_MAX);
        let actions = vec![Action::clone(&action); quota / batch_count];
        // For each receiver, the base and the tip of its chain.
        let mut given = BTreeMap::<WitnessId, (Head, Head)>::new();
        for look in (0u64..).take_while(|_| self.does(Cheat::Hoard)) {
            let (line, base) = (self.honest_line(), self.settled_head());
            given.retain(|_, (old_base, _)| *old_base == base);
            for &to in line.iter().take(HOARD_RECEIVERS) {
                if given.contains_key(&to) {
                    continue;
                }
                let chain = self.chain(base, to.into(), batch_count, &actions);
                given.extend(chain.last().map(|tip| (to, (base, tip.head))));
                self.give(to, &chain);
                self.did("gave a quota to one witness alone");
            }
            if look.is_multiple_of(3) {
                for &to in &line {
                    self.claim(to, [(self.me(), given.get(&to).map_or(base, |&(_, tip)| tip))]);
                }
            }
            clock.sleep(LOOK).await;
        }
    }
}
