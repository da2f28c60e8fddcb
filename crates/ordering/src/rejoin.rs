//! The roll call, and all else that [`Admission`] is told.

use crate::{
    Progress, Standing,
    admission::{Admission, Seen, TWIN_MEMORY},
    engine::{self, Engine, Final, Forged, Links, View},
    message::Message,
    orderer::Role,
};
use bytes::Bytes;
use hollowmere_host::time::{Instant, Now};
use hollowmere_network::{Outbox, PeerTable, To};
use hollowmere_protocol::{Founding, Tick, WitnessId};
use rand::CryptoRng;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const ROLL_CALL_GAP: Duration = Duration::from_millis(300);

pub struct Rejoin {
    founding: Arc<Founding>,
    me: WitnessId,
    outbox: Arc<dyn Outbox>,
    links: Links,
    pub engine: Engine,
    pub admission: Admission,
    pub standing: Standing,
    pub newest_final: Option<Final>,
    call_at: Instant,
    /// Who has answered since the last call. Each answer may cost two checks in vain, so each call
    /// gets one from each peer.
    answered: BTreeSet<WitnessId>,
    /// When each peer last said that it has lost its log and finds the world halted.
    forgetful: BTreeMap<WitnessId, Instant>,
    twin_heard_at: Option<Instant>,
}

impl Rejoin {
    pub fn new(
        founding: Arc<Founding>,
        me: WitnessId,
        outbox: Arc<dyn Outbox>,
        links: Links,
        engine: Engine,
        start: u64,
        now: Instant,
    ) -> Self {
        Self {
            admission: Admission::new(start, &founding, engine.journal.is_whole(), now),
            founding,
            me,
            outbox,
            links,
            engine,
            standing: Standing::Joining,
            newest_final: None,
            call_at: now,
            answered: BTreeSet::new(),
            forgetful: BTreeMap::new(),
            twin_heard_at: None,
        }
    }

    pub fn role(&self) -> Role {
        Role {
            is_voting: self.standing == Standing::Voting,
            nonce: self.admission.nonce(),
            is_announcing: self.admission.is_announcing(),
        }
    }

    pub fn has_twin(&self) -> bool {
        self.twin_heard_at.is_some()
    }

    fn final_view(&self) -> View {
        self.newest_final.as_ref().map_or(View::default(), Final::view)
    }

    pub fn handle_final(&mut self, finalization: Final) {
        if finalization.view() > self.final_view() {
            self.newest_final = Some(finalization);
        }
    }

    /// Follows the engine's quorums while this witness does not vote itself.
    pub fn handle_quorum(
        &mut self,
        from: WitnessId,
        bytes: Bytes,
        rng: &mut impl CryptoRng,
        now: Instant,
    ) {
        match self.engine.check_final(bytes, self.final_view(), rng) {
            Ok(Some(finalization)) => {
                if self.engine.has_signed(&finalization) {
                    self.admission.handle_own_signature(finalization.view(), now);
                }
                self.handle_final(finalization);
            }
            Ok(None) => {}
            Err(Forged) => self.links.blame(from),
        }
    }

    pub fn handle_message(
        &mut self,
        from: WitnessId,
        message: &Message,
        rng: &mut impl CryptoRng,
        now: Instant,
    ) {
        match *message {
            Message::RollCall { start, is_forgetful } => {
                if is_forgetful {
                    self.forgetful.insert(from, now);
                }
                let present = Message::Present {
                    start,
                    remembers: self.admission.remembers(),
                    votes: self.links.votes_of(from),
                    finalization: self.newest_final.as_ref().map(Final::encode),
                };
                present.send(&*self.outbox, To::One(from));
            }
            Message::Present { start, remembers, ref votes, ref finalization } => {
                let is_asked = self.standing != Standing::Voting && start == self.admission.start();
                if !is_asked || !self.answered.insert(from) {
                    return;
                }
                if let Some(finalization) = finalization {
                    self.handle_quorum(from, finalization.clone(), rng, now);
                }
                self.handle_shown_votes(votes, rng, now);
                self.admission.handle_answer(from, remembers);
            }
            _ => {}
        }
    }

    fn handle_shown_votes(&mut self, votes: &[Bytes], rng: &mut impl CryptoRng, now: Instant) {
        for vote in votes.iter().take(engine::VOTES_KEPT) {
            let settled = self.admission.settled_view(self.engine.journaled, self.final_view());
            match self.engine.check_forgotten(vote, settled, rng) {
                Ok(None) => {}
                Ok(Some(view)) => {
                    self.engine.journal.set_whole(false);
                    self.admission.handle_forgotten_vote(view, now);
                }
                // An honest peer shows only what came over this key's own link. A liar's answer
                // still counts, since it could as well have shown nothing.
                Err(Forged) => break,
            }
        }
    }

    /// The links deliver a message from this witness itself when another process has its key.
    pub fn handle_twin(&mut self, now: Instant) {
        self.twin_heard_at = Some(now);
        self.admission.handle_twin(now);
    }

    /// Returns when to call again.
    pub fn poll(&mut self, progress: &Progress, Now { instant: now, wall }: Now) -> Instant {
        self.forgetful.retain(|_, said_at| now < *said_at + PeerTable::SILENCE_MAX);
        self.twin_heard_at.take_if(|at| now >= *at + TWIN_MEMORY);
        if progress.consent == Some(self.admission.start()) {
            self.admission.handle_consent();
        }
        let final_view = self.final_view();
        if self.admission.has_outlived_its_votes(final_view) {
            self.engine.drop_recalled_after(final_view);
        }
        let seen = Seen {
            final_view,
            certified: progress.saved,
            is_ready: progress.caught_up && self.engine.unexplained(final_view).next().is_none(),
            has_begun: wall.0 >= self.founding.boundary_ms(Tick(1)),
        };
        let standing = self.admission.poll(seen, now);
        if std::mem::replace(&mut self.standing, standing) != standing {
            tracing::debug!(?standing, view = final_view.0);
        }
        if standing == Standing::Voting {
            return Instant::MAX;
        }
        if now >= self.call_at {
            self.call_at = now + ROLL_CALL_GAP;
            self.answered.clear();
            let (start, is_forgetful) = (self.admission.start(), standing == Standing::Forgot);
            Message::RollCall { start, is_forgetful }.send(&*self.outbox, To::All);
        }
        self.call_at
    }

    pub fn forgetful(&self) -> Vec<WitnessId> {
        let me = (self.standing == Standing::Forgot).then_some(self.me);
        let mut all: Vec<_> = self.forgetful.keys().copied().chain(me).collect();
        all.sort_unstable();
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        cuts::Cut,
        engine::{Journal, Motion, Quorum, Vote},
        testing::Scene,
    };
    use commonware_codec::Encode;
    use commonware_consensus::simplex::types::{Finalize, Notarization, Notarize};
    use commonware_parallel::Sequential;
    use commonware_runtime::{
        Clock, Runner, Supervisor,
        deterministic::{self, Context},
    };
    use commonware_utils::iter::NonEmpty;
    use hollowmere_host::{
        Tasks,
        time::UnixMs,
        wal::{Log, Opened},
    };
    use hollowmere_network::{Channel, Inbox};

    const START: u64 = 7;

    struct Nowhere;

    impl Outbox for Nowhere {
        fn send(&self, _: To, _: Channel, _: Bytes) {}
    }

    /// Long enough after the start for the world to count as halted.
    fn now() -> Now {
        Now { instant: Instant::from_ms(9_000), wall: UnixMs(9_000) }
    }

    async fn start(context: &Context, scene: &Scene, is_whole: bool) -> Rejoin {
        let Opened { log, entries, .. } =
            Log::open(context.child("log"), "lanes", 1 << 20, 1).await.unwrap();
        let (founding, journal) = (scene.founding.clone(), Journal::recover(log, &entries));
        journal.set_whole(is_whole);
        let (engine, _) = Engine::open(
            context,
            founding.clone(),
            founding.committees.newest().clone(),
            &scene.keys[3],
            journal,
        )
        .await;
        let (peers, tasks) = (PeerTable::default(), Tasks::new(context.child("links")));
        let (links, _) = Links::new(&engine, 3, Arc::new(Nowhere), Inbox::new(4), peers, tasks);
        Rejoin::new(founding, 3, Arc::new(Nowhere), links, engine, START, Instant::default())
    }

    fn answer(rejoin: &mut Rejoin, start: u64, votes: Vec<Bytes>, context: &mut Context) {
        let present = Message::Present { start, remembers: true, votes, finalization: None };
        for peer in 0..3 {
            rejoin.handle_message(peer, &present, context, now().instant);
        }
    }

    #[test]
    fn only_answers_to_this_very_roll_call_end_a_halt() {
        deterministic::Runner::default().start(|mut context| async move {
            let mut rejoin = start(&context, &Scene::new(), true).await;
            for (start, standing) in [(START + 1, Standing::Joining), (START, Standing::Voting)] {
                answer(&mut rejoin, start, Vec::new(), &mut context);
                rejoin.poll(&Progress { caught_up: true, ..Progress::default() }, now());
                assert_eq!(rejoin.standing, standing);
            }
        });
    }

    #[test]
    fn a_witness_that_is_shown_its_vote_to_finalize_votes_only_once_it_has_the_notarization() {
        deterministic::Runner::default().start(|mut context| async move {
            let scene = Scene::new();
            let mut rejoin = start(&context, &scene, false).await;
            let schemes = Vec::from_iter(
                scene.keys.iter().map(|it| engine::scheme(scene.founding.committees.newest(), it)),
            );
            let cut = Cut::first(&scene.founding).digest();
            let proposal = Motion { parent: View(0), cut, leader: 0 }
                .in_view(hollowmere_protocol::Epoch(0), View(1));
            let forgotten = Vote::Finalize(Finalize::sign(&schemes[3], proposal.clone()).unwrap());

            // The world is halted, the operator consents and everybody answers, so nothing else is amiss.
            let progress =
                Progress { caught_up: true, consent: Some(START), ..Progress::default() };
            rejoin.poll(&progress, now());
            answer(&mut rejoin, START, vec![forgotten.encode()], &mut context);
            rejoin.poll(&progress, now());
            assert_eq!(rejoin.standing, Standing::Joining);

            let votes = schemes[..3].iter().map(|it| Notarize::sign(it, proposal.clone()).unwrap());
            let votes = NonEmpty::try_new(votes).unwrap();
            let quorum = Notarization::from_owned_notarizes(&schemes[0], votes, &Sequential);
            let quorum = Quorum::Notarization(quorum.unwrap()).encode();
            rejoin.handle_quorum(0, quorum, &mut context, now().instant);
            rejoin.poll(&progress, now());
            assert_eq!(rejoin.standing, Standing::Voting);

            // The engine would panic on a journal that held the vote alone.
            rejoin.engine.adopt_recalled(&context, None).await.unwrap();
            let _voting = rejoin.engine.start(context.child("engine"), None, &rejoin.links);
            context.sleep(Duration::from_secs(1)).await;
        });
    }
}
