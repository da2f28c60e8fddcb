//! What the engine asks and tells: whether to vote for a cut, which quorums it has, and who cheats.

use super::{Links, Question, Report, outlet::Output};
use crate::engine::{Digest, Final, Motion, Quorum, Scheme, View, split};
use commonware_actor::Feedback;
use commonware_codec::Encode;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Plan,
        types::{Activity, Context},
    },
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{BlockedSubscription, Blocker};
use commonware_utils::{
    NZUsize,
    channel::{oneshot, ring},
};

impl Automaton for Links {
    type Context = Context<Digest, PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, _: Self::Context) -> oneshot::Receiver<Digest> {
        unreachable!("only the ghost leads")
    }

    async fn verify(&mut self, context: Self::Context, payload: Digest) -> oneshot::Receiver<bool> {
        let (reply, answer) = oneshot::channel();
        let (view, (parent, _)) = (View::from(context.round.view()), split(context.parent.1));
        let (cut, leader) = split(payload);
        let _ = self.0.reports.send(Report::Verify(Question { view, leader, parent, cut }, reply));
        answer
    }
}

impl CertifiableAutomaton for Links {}

impl Relay for Links {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// The leader sends its cuts itself.
    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Links {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let report = match activity {
            // The engine enters the next view at this, and not at the notarization itself.
            Activity::Certification(quorum) => {
                let (view, motion) = (View::from(quorum.view()), Motion::of(&quorum.proposal));
                Report::Notarized(view, motion, Quorum::Notarization(quorum).encode())
            }
            Activity::Nullification(quorum) => {
                Report::Nullified(View::from(quorum.view()), Quorum::Nullification(quorum).encode())
            }
            Activity::Finalization(finalization) => Report::Final(Final(finalization)),
            _ => return Feedback::Ok,
        };
        self.put_out(Output::Report(report));
        Feedback::Ok
    }
}

impl Blocker for Links {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        // Only a witness's first seat has a link.
        if let Some(&witness) = self.0.ids.get(&peer) {
            self.blame(witness);
        }
        Feedback::Ok
    }

    /// Nobody is muted for long enough to be worth avoiding.
    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        ring::channel(NZUsize!(1)).1
    }
}
