//! What we assume of the library. If an upgrade fails one of these, read it again before going on.

use super::*;
use crate::cuts::Cut;
use commonware_codec::Encode;
use commonware_consensus::simplex::types::{
    Attributable, Finalize, Notarize, Nullification, Nullify, Proposal,
};
use commonware_cryptography::certificate::Scheme as _;
use commonware_runtime::{Clock, Handle, Runner, Supervisor, deterministic};
use commonware_utils::{Faults, N3f1, iter::NonEmpty};
use hollowmere_host::wal::{Log, Opened};
use hollowmere_network::{Channel, Deliver, Inbox, Outbox, To};
use hollowmere_protocol::{Epoch, Tick, WitnessId};
use hollowmere_testing::TestCommittee;
use std::{sync::Mutex, time::Duration};
use tokio::sync::mpsc::UnboundedReceiver;

#[derive(Default)]
struct Sent(Mutex<Vec<Vote>>, Mutex<Vec<Channel>>);

impl Outbox for Sent {
    fn send(&self, _: To, channel: Channel, message: Bytes) {
        self.0.lock().unwrap().extend(decode_vote(&message).filter(|_| channel == Channel::Votes));
        self.1.lock().unwrap().push(channel);
    }
}

/// Witness 0's engine, with the test for its pacemaker and for its peers.
struct Bench {
    context: deterministic::Context,
    committee: TestCommittee,
    /// Of a quorum.
    schemes: Vec<Scheme>,
    engine: Engine,
    links: Links,
    reports: UnboundedReceiver<Report>,
    inbox: Inbox,
    sent: Arc<Sent>,
    writer: Handle<commonware_runtime::Error>,
}

impl Bench {
    async fn open(context: deterministic::Context, witness_count: usize) -> Self {
        let committee = TestCommittee::of(witness_count);
        let Opened { log, entries, writer } =
            Log::open(context.child("log"), "lanes", 1 << 20, 1).await.unwrap();
        let (founding, journal) = (committee.founding.clone(), Journal::recover(log, &entries));
        let (engine, _) = Engine::open(
            &context,
            founding.committees.newest().clone(),
            &committee.keys[0],
            journal,
        )
        .await;
        let (sent, inbox) = (Arc::new(Sent::default()), Inbox::new(witness_count));
        let tasks = hollowmere_host::Tasks::new(context.child("links"));
        let (links, reports) = Links::new(
            &engine,
            0,
            <_>::default(),
            sent.clone(),
            inbox.clone(),
            <_>::default(),
            tasks,
        );
        links.gate().poll(crate::Standing::Sure, <_>::default());
        let signers = committee.keys.iter().take(committee.founding.committees.founders().quorum());
        let schemes =
            signers.map(|key| scheme(committee.founding.committees.newest(), key)).collect();
        Self { context, committee, schemes, engine, links, reports, inbox, sent, writer }
    }

    async fn start(&mut self) {
        self.engine.start(self.context.child("engine"), None, &self.links);
        self.settle().await;
    }

    fn motion(&self) -> Motion {
        let first = Cut::first(self.committee.founding.committees.founders());
        Motion { parent: View(0), cut: Cut { closed: Tick(1), ..first }.digest(), leader: 3 }
    }

    fn hear(&self, peers: std::ops::Range<usize>, vote: impl Fn(&Scheme) -> Option<Vote>) {
        for peer in peers {
            let vote = vote(&self.schemes[peer]).unwrap();
            self.inbox.deliver(peer as WitnessId, Channel::Votes, vote.encode());
        }
    }

    /// Says yes to every proposal, and returns the quorums that the engine reports.
    async fn settle(&mut self) -> Vec<&'static str> {
        let mut quorums = Vec::new();
        for _ in 0..3 {
            self.context.sleep(Duration::from_secs(1)).await;
            while let Ok(report) = self.reports.try_recv() {
                match report {
                    Report::Verify(_, reply) => reply.send(true).unwrap(),
                    Report::Notarized(..) => quorums.push("notarized"),
                    Report::Nullified(..) => quorums.push("nullified"),
                    Report::Final(_) => quorums.push("final"),
                }
            }
        }
        quorums
    }

    /// The vote is one short of a quorum with the ghost's and this witness's own, until the last peer's.
    async fn completes(&mut self, vote: impl Fn(&Scheme) -> Option<Vote>) -> Vec<&'static str> {
        let quorum = self.committee.founding.committees.founders().quorum();
        self.hear(1..quorum - 1, &vote);
        assert_eq!(self.settle().await, [""; 0], "with a quorum of {quorum}");
        self.hear(quorum - 1..quorum, &vote);
        self.settle().await
    }
}

#[test]
fn for_every_size_the_cheats_and_the_ghost_are_within_the_bound_and_a_quorum_is_the_foundings() {
    for witness_count in 4..=100 {
        let TestCommittee { founding, keys } = TestCommittee::of(witness_count);
        let scheme = scheme(founding.committees.newest(), &keys[0]);
        let seat_count = scheme.participants().len();
        let faulty_seat_count = 3 * founding.committees.founders().faults_max() + 1;
        assert!(faulty_seat_count <= N3f1::max_faults(seat_count) as usize, "{witness_count}");
        // The quorum is reached without the ghost, and not with one witness less and the ghost.
        let seats = 3 * (founding.committees.founders().quorum() - 1) + 2
            ..=3 * founding.committees.founders().quorum();
        assert!(seats.contains(&(N3f1::quorum(seat_count) as usize)), "{witness_count}");
    }
}

#[test]
fn for_every_size_a_running_engine_needs_exactly_a_quorum_of_real_signatures() {
    for witness_count in 4..=100 {
        deterministic::Runner::default().start(|context| async move {
            let mut bench = Bench::open(context, witness_count).await;
            bench.start().await;
            let proposal = bench.motion().in_view(Epoch(0), View(1));
            bench.links.propose(View(1), bench.motion());
            let notarize = |it: &Scheme| Notarize::sign(it, proposal.clone()).map(Vote::Notarize);
            assert_eq!(bench.completes(notarize).await, ["notarized"]);
            let finalize = |it: &Scheme| Finalize::sign(it, proposal.clone()).map(Vote::Finalize);
            assert_eq!(bench.completes(finalize).await, ["final"]);
            bench.links.give_up(View(2));
            let nullify = |it: &Scheme| {
                Nullify::sign::<Digest>(it, round(Epoch(0), View(2))).map(Vote::Nullify)
            };
            assert_eq!(bench.completes(nullify).await, ["nullified"]);
        });
    }
}

#[test]
fn a_certificate_cannot_be_made_of_one_witnesss_further_seats_or_of_the_ghosts() {
    let TestCommittee { founding, keys } = TestCommittee::of(4);
    let schemes: Vec<_> =
        keys.iter().map(|key| scheme(founding.committees.newest(), key)).collect();
    let mut votes = Vec::new();
    for scheme in &schemes[..2] {
        let vote = Nullify::sign::<Digest>(scheme, round(Epoch(0), View(1))).unwrap();
        for seat in scheme.other_seats(vote.signer()).chain([vote.signer(), scheme.ghost()]) {
            let mut vote = vote.clone();
            vote.attestation.signer = seat;
            votes.push(vote);
        }
    }
    let votes = NonEmpty::try_new(votes.iter()).unwrap();
    assert!(Nullification::from_nullifies(&schemes[0], votes, &Sequential).is_err());
}

#[test]
fn the_engine_votes_only_when_the_ghost_speaks_and_no_peer_can_speak_for_the_ghost() {
    deterministic::Runner::default().start(|context| async move {
        let mut bench = Bench::open(context, 4).await;
        bench.start().await;
        bench.hear(1..3, |scheme| {
            let mut vote = Notarize::sign(scheme, first_proposal())?;
            vote.attestation.signer = scheme.ghost();
            Some(Vote::Notarize(vote))
        });
        bench.context.sleep(Duration::from_mins(1)).await;
        assert_eq!((bench.settle().await, bench.sent.0.lock().unwrap().len()), (vec![], 0));
        bench.links.give_up(View(1));
        bench.settle().await;
        assert!(matches!(bench.sent.0.lock().unwrap()[0], Vote::Nullify(_)));
    });
}

/// Among five, the ghost and the engine's own unsynced vote complete a quorum.
#[test]
fn beside_a_disk_that_hangs_the_engine_goes_on_and_nothing_that_it_signs_leaves() {
    for witness_count in [4, 5] {
        deterministic::Runner::default().start(|context| async move {
            let mut bench = Bench::open(context, witness_count).await;
            bench.start().await;
            bench.writer.abort();
            let (proposal, peers) =
                (bench.motion().in_view(Epoch(0), View(1)), 1..bench.schemes.len());
            bench.links.propose(View(1), bench.motion());
            bench.hear(peers, |it| Notarize::sign(it, proposal.clone()).map(Vote::Notarize));
            assert_eq!(bench.settle().await, [""; 0]);
            assert_eq!(*bench.sent.1.lock().unwrap(), []);
            bench.engine.read_journal(&bench.context).await.unwrap();
            let has_voted_twice = bench.engine.remembered.contains(&(View(1), false));
            assert_eq!(has_voted_twice, witness_count == 5);
        });
    }
}

#[test]
fn a_finalization_that_is_not_on_the_disk_is_not_reported() {
    deterministic::Runner::default().start(|context| async move {
        let mut bench = Bench::open(context, 4).await;
        bench.start().await;
        let proposal = bench.motion().in_view(Epoch(0), View(1));
        bench.links.propose(View(1), bench.motion());
        bench.completes(|it| Notarize::sign(it, proposal.clone()).map(Vote::Notarize)).await;
        bench.writer.abort();
        let finalize = |it: &Scheme| Finalize::sign(it, proposal.clone()).map(Vote::Finalize);
        assert_eq!(bench.completes(finalize).await, [""; 0]);
        assert!(bench.engine.read_journal(&bench.context).await.unwrap().is_some());
    });
}

fn first_proposal() -> Proposal<Digest> {
    Motion { parent: View(0), cut: Hash([0; 32]), leader: 1 }.in_view(Epoch(0), View(1))
}

/// We read and write the engine's journal, whose format is not a public interface.
#[test]
fn we_can_read_the_votes_that_the_engine_journals() {
    let ((), disk) = deterministic::Runner::default().start_and_recover(|context| async move {
        let mut bench = Bench::open(context, 4).await;
        bench.start().await;
        let proposal = bench.motion().in_view(Epoch(0), View(1));
        bench.links.propose(View(1), bench.motion());
        bench.completes(|it| Notarize::sign(it, proposal.clone()).map(Vote::Notarize)).await;
    });
    deterministic::Runner::from(disk).start(|context| async move {
        let engine = Bench::open(context, 4).await.engine;
        assert_eq!(engine.remembered, [(View(1), false), (View(1), true)].into());
    });
}
