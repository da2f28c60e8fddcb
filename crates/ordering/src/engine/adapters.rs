//! Everything that the engine calls: it asks us about cuts, reports to us, and uses our links.

use super::{Digest, Engine, Final, Quorum, Scheme, View, Vote, proposals::Proposals};
use crate::message::Message;
use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::Encode;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Plan,
        types::{Activity, Context},
    },
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{
    BlockedSubscription, Blocker, CheckedSender, LimitedSender, Receiver, Recipients,
};
use commonware_parallel::Sequential;
use commonware_runtime::{IoBuf, IoBufs};
use commonware_utils::{
    NZUsize,
    channel::{oneshot, ring},
};
use hollowmere_network::{Channel, Inbox, Outbox, To};
use hollowmere_protocol::{Hash, WitnessId};
use rand::{SeedableRng, rngs::StdRng};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    num::NonZeroUsize,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
    time::SystemTime,
};
use tokio::sync::mpsc;

/// Covers the views that are not settled yet, also while some fifteen terms fail in a row.
pub(crate) const VOTES_KEPT: usize = 40;

/// Everybody gets the votes and makes its own notarizations and finalizations. Those that are sent
/// are for the few who missed some, and each who learns one passes it on, so a few copies will do.
const GOSSIP_PEERS: usize = 9;

/// More votes to nullify than an honest peer sends in one term, between two pardons.
const NULLIFY_CHECKS_MAX: u8 = 32;

/// The first byte of that kind of quorum, in the engine's encoding.
const NULLIFICATION: u8 = 1;

pub enum Report {
    /// Which cut should follow `parent`? Answering is voting for it.
    Propose(Question<Digest>),
    /// May this cut follow `parent`?
    Verify(Question<bool>, Hash),
    /// A notarization or a nullification, encoded.
    Quorum(View, Bytes),
    Final(Final),
    Nullified(View),
}

pub struct Question<T> {
    pub view: View,
    pub parent: Hash,
    /// Closed when the engine no longer cares.
    pub reply: oneshot::Sender<T>,
}

#[derive(Clone)]
pub struct Links(Arc<Shared>);

struct Shared {
    me: WitnessId,
    scheme: Scheme,
    keys: Vec<PublicKey>,
    ids: BTreeMap<PublicKey, WitnessId>,
    outbox: Arc<dyn Outbox>,
    inbox: Inbox,
    /// Holds a few reports per view, and the engine passes a view only with our answer or a quorum.
    reports: mpsc::UnboundedSender<Report>,
    heard: Mutex<Heard>,
    proposals: Mutex<Proposals>,
}

struct Heard {
    /// Each peer's last votes, to show it if it comes back having forgotten them.
    votes: Vec<VecDeque<Bytes>>,
    /// Those who sent something false. Closing their links would also cut their lanes and their way back.
    muted: BTreeSet<WitnessId>,
    /// How many of each peer's votes to nullify were checked since the last pardon or term.
    nullify_checks: Vec<u8>,
    /// Where the next gossip starts, counted from this witness.
    gossip_turn: usize,
}

impl Links {
    pub fn new(
        engine: &Engine,
        me: WitnessId,
        outbox: Arc<dyn Outbox>,
        inbox: Inbox,
    ) -> (Self, mpsc::UnboundedReceiver<Report>) {
        let (founding, scheme) = (&engine.founding, engine.scheme.clone());
        let keys: Vec<_> = founding.commonware_keys().collect();
        let ids = keys.iter().cloned().zip(founding.witness_ids()).collect();
        let heard = Mutex::new(Heard {
            votes: vec![VecDeque::new(); keys.len()],
            muted: BTreeSet::new(),
            nullify_checks: vec![0; keys.len()],
            gossip_turn: 0,
        });
        let proposals = Mutex::new(Proposals::new(founding.clone(), me, engine.hints.clone()));
        let (reports, receiver) = mpsc::unbounded_channel();
        (
            Self(Arc::new(Shared {
                me,
                scheme,
                keys,
                ids,
                outbox,
                inbox,
                reports,
                heard,
                proposals,
            })),
            receiver,
        )
    }

    pub fn channel(&self, channel: Channel) -> (Link, Link) {
        let link = Link { links: self.clone(), channel, to: Vec::new() };
        (link.clone(), link)
    }

    pub async fn recv(&self, channel: Channel) -> (WitnessId, Bytes) {
        loop {
            let (from, message) = self.0.inbox.recv(channel).await;
            let mut heard = self.heard();
            let votes = &mut heard.votes[usize::from(from)];
            if channel == Channel::Votes && message.len() < 256 && !votes.contains(&message) {
                // A copy, since the message may be a slice of a large buffer.
                votes.push_front(Bytes::copy_from_slice(&message));
                votes.truncate(VOTES_KEPT);
                if let Some(proposal) = self.proposals().handle_vote(from, &votes[0]) {
                    Message::PassedOn(proposal).send(&*self.0.outbox, To::All);
                }
            }
            if heard.muted.contains(&from) {
                continue;
            }
            if channel == Channel::Votes
                && self.is_false_nullify(&message, &mut heard.nullify_checks[usize::from(from)])
            {
                heard.muted.insert(from);
                continue;
            }
            return (from, message);
        }
    }

    /// The engine keeps a peer's first vote to nullify a view, even a false one, and refuses any
    /// other. If the view cannot end without that peer, it would not end once the peer is mended either.
    /// One that there is no time to check counts as false.
    fn is_false_nullify(&self, message: &Bytes, checks: &mut u8) -> bool {
        let Some(Vote::Nullify(vote)) = super::decode_vote(message) else { return false };
        *checks = checks.saturating_add(1);
        // One signature is checked without random numbers.
        let rng = &mut StdRng::from_seed([0; 32]);
        *checks > NULLIFY_CHECKS_MAX || !vote.verify::<_, Digest>(rng, &self.0.scheme, &Sequential)
    }

    pub fn votes_of(&self, witness: WitnessId) -> Vec<Bytes> {
        self.heard().votes[usize::from(witness)].iter().cloned().collect()
    }

    /// Whether it was heard to vote for a cut in the term of `view`.
    pub fn has_proposed(&self, leader: WitnessId, view: View) -> bool {
        let mut votes =
            self.votes_of(leader).into_iter().filter_map(|vote| super::decode_vote(&vote));
        votes.any(|vote| {
            !matches!(vote, Vote::Nullify(_))
                && super::next_term(vote.view().get()) == super::next_term(view)
        })
    }

    /// Whether its newest vote was to nullify one of these views.
    pub fn has_nullified(&self, peer: WitnessId, views: &Range<View>) -> bool {
        let newest = self.heard().votes[usize::from(peer)].front().and_then(super::decode_vote);
        matches!(newest, Some(Vote::Nullify(vote)) if views.contains(&vote.view().get()))
    }

    pub fn mute(&self, witness: WitnessId) {
        self.heard().muted.insert(witness);
    }

    pub fn unmute_all(&self) {
        let mut heard = self.heard();
        heard.muted.clear();
        heard.nullify_checks.fill(0);
    }

    /// The next few peers in turn.
    fn gossip_peers(&self) -> Vec<To> {
        let (count, me) = (self.0.keys.len(), usize::from(self.0.me));
        let mut heard = self.heard();
        let turns = heard.gossip_turn..heard.gossip_turn + GOSSIP_PEERS.min(count - 1);
        heard.gossip_turn = turns.end % (count - 1);
        turns.map(|turn| To::One(((me + 1 + turn % (count - 1)) % count) as WitnessId)).collect()
    }

    pub fn proposals(&self) -> MutexGuard<'_, Proposals> {
        self.0.proposals.lock().expect("no holder panics")
    }

    fn heard(&self) -> MutexGuard<'_, Heard> {
        self.0.heard.lock().expect("no holder panics")
    }

    fn ask<T>(
        &self,
        context: Context<Digest, PublicKey>,
        report: impl FnOnce(Question<T>) -> Report,
    ) -> oneshot::Receiver<T> {
        let (reply, answer) = oneshot::channel();
        let (view, (_, parent)) = (context.round.view().get(), context.parent);
        let _ = self.0.reports.send(report(Question { view, parent: Hash(parent.0), reply }));
        answer
    }
}

impl Automaton for Links {
    type Context = Context<Digest, PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        self.ask(context, Report::Propose)
    }

    async fn verify(&mut self, context: Self::Context, cut: Digest) -> oneshot::Receiver<bool> {
        self.ask(context, |question| Report::Verify(question, Hash(cut.0)))
    }
}

impl CertifiableAutomaton for Links {}

impl Relay for Links {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// The cut has left already: it does not wait for the sync that the vote waits for.
    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Links {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let entered = match &activity {
            Activity::Certification(quorum) => Some(quorum.view().get() + 1),
            Activity::Finalization(quorum) => Some(quorum.view().get() + 1),
            Activity::Nullification(quorum) => Some(super::next_term(quorum.view().get())),
            _ => None,
        };
        if matches!(activity, Activity::Nullification(_)) {
            self.heard().nullify_checks.fill(0);
        }
        entered.into_iter().for_each(|view| self.proposals().handle_entered(view));
        let report = match activity {
            Activity::Notarization(quorum) => {
                Report::Quorum(quorum.view().get(), Quorum::Notarization(quorum).encode())
            }
            Activity::Finalization(finalization) => Report::Final(Final(finalization)),
            Activity::Nullification(quorum) => {
                let view = quorum.view().get();
                let _ = self.0.reports.send(Report::Nullified(view));
                Report::Quorum(view, Quorum::Nullification(quorum).encode())
            }
            _ => return Feedback::Ok,
        };
        self.0.reports.send(report).map_or(Feedback::Closed, |()| Feedback::Ok)
    }
}

impl Blocker for Links {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        self.mute(self.0.ids[&peer]);
        Feedback::Ok
    }

    /// Nobody is muted for long enough to be worth avoiding.
    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        ring::channel(NZUsize!(1)).1
    }
}

/// One channel, in the shape that the engine expects.
#[derive(Clone)]
pub struct Link {
    links: Links,
    channel: Channel,
    to: Vec<To>,
}

impl std::fmt::Debug for Link {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.channel.fmt(f)
    }
}

impl LimitedSender for Link {
    type PublicKey = PublicKey;
    type Checked<'a> = Self;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Self, SystemTime> {
        let peers = |keys: &[PublicKey]| {
            let ids = keys.iter().map(|key| self.links.0.ids[key]);
            ids.filter(|&id| id != self.links.0.me).map(To::One).collect()
        };
        let to = match recipients {
            Recipients::All => vec![To::All],
            Recipients::Some(keys) => peers(&keys),
            Recipients::One(key) => peers(&[key]),
        };
        Ok(Self { to, ..self.clone() })
    }
}

impl CheckedSender for Link {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        let keys = &self.links.0.keys;
        let of = |to: &To| match *to {
            To::All => &keys[..],
            To::One(witness) => std::slice::from_ref(&keys[usize::from(witness)]),
        };
        self.to.iter().flat_map(of).cloned().collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _urgent: bool) -> Unreliable<Feedback> {
        let message = Bytes::from(message.into().coalesce());
        // A nullification changes the leader, so it is rare and urgent.
        let is_routine =
            self.channel == Channel::Quorums && message.first() != Some(&NULLIFICATION);
        let to =
            if is_routine && self.to == [To::All] { self.links.gossip_peers() } else { self.to };
        to.iter().for_each(|&to| self.links.0.outbox.send(to, self.channel, message.clone()));
        Unreliable::new(Feedback::Ok)
    }
}

impl Receiver for Link {
    type Error = Infallible;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<(PublicKey, IoBuf), Infallible> {
        let (from, message) = self.links.recv(self.channel).await;
        Ok((self.links.0.keys[usize::from(from)].clone(), message.into()))
    }

    fn capacity(&self) -> NonZeroUsize {
        NZUsize!(16 * self.links.0.keys.len())
    }
}
