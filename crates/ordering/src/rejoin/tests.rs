//! Stories of witness 3 of four, with its real engine, journal, mark and gate.

use super::*;
use crate::{
    MarkSays,
    cuts::Cut,
    engine::{self, Choice, Journal, Motion, Quorum, Report, Subject, Vote},
    message::Message,
    testing::Scene,
};
use Standing::*;
use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Finalization, Finalize, Notarize, Nullify};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Clock, Runner, Supervisor,
    deterministic::{self, Context},
};
use commonware_utils::iter::NonEmpty;
use hollowmere_host::{
    Tasks,
    wal::{Log, Opened},
};
use hollowmere_network::{Channel, Deliver, Inbox, Outbox, To};
use hollowmere_protocol::{Hash, decode};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedReceiver;

const START: u64 = 7;
const NULLIFY: Subject = Subject(View(1), Choice::Nullify);

#[derive(Default)]
struct Sent(Mutex<Vec<(To, Channel, Bytes)>>);

impl Outbox for Sent {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        self.0.lock().push((to, channel, message));
    }
}

struct Story {
    context: Context,
    scene: Scene,
    rejoin: Rejoin,
    reports: UnboundedReceiver<Report>,
    inbox: Inbox,
    sent: Arc<Sent>,
    now_ms: u64,
}

/// Plays the first start of a founded log, and then a second start on the same disk.
fn two_starts(marks: [Mark; 2], first: impl AsyncFnOnce(Story), second: impl AsyncFnOnce(Story)) {
    let [first_mark, second_mark] = marks;
    let ((), disk) = deterministic::Runner::default().start_and_recover(|context| async move {
        crate::found_log(&context, &Scene::new().keys[3]).await.unwrap();
        first(Story::start(context, first_mark).await).await
    });
    deterministic::Runner::from(disk)
        .start(|context| async move { second(Story::start(context, second_mark).await).await });
}

fn play(mark: Mark, story: impl AsyncFnOnce(Story)) {
    two_starts([mark, Mark::default()], story, async |_| ());
}

fn mark_of(standing: Standing) -> Mark {
    let mark = Mark::default();
    mark.renew(Epoch(0), standing);
    mark
}

impl Story {
    async fn start(context: Context, mark: Mark) -> Self {
        Self::start_in(Scene::new(), context, mark).await
    }

    /// In the scene's newest epoch.
    async fn start_in(scene: Scene, context: Context, mark: Mark) -> Self {
        let (sent, inbox) = (Arc::new(Sent::default()), Inbox::new(4));
        let (founding, key) = (scene.founding.clone(), &scene.keys[3]);
        let Opened { log, entries, .. } =
            Log::open(context.child("log"), "lanes", 1 << 20, key.secret_number()).await.unwrap();
        let (committee, journal) = (founding.committees.newest(), Journal::recover(log, &entries));
        let (engine, newest_final) = Engine::open(&context, committee.clone(), key, journal).await;
        let (start, tasks) = ((START, mark.clone()), Tasks::new(context.child("links")));
        let (links, reports) =
            Links::new(&engine, 3, start, sent.clone(), inbox.clone(), <_>::default(), tasks);
        let rejoin =
            Rejoin::new(founding, (engine, links), mark, <_>::default(), START, <_>::default());
        let rejoin = Rejoin { is_due: true, newest_final, ..rejoin };
        Self { context, scene, rejoin, reports, inbox, sent, now_ms: 9_000 }
    }

    fn now(&self) -> Instant {
        Instant::from_ms(self.now_ms)
    }

    /// Does for two seconds what the driver would, in a world that is halted.
    async fn wait(&mut self) -> Standing {
        for _ in 0..2 {
            self.now_ms += 1_000;
            let (rejoin, now) = (&mut self.rejoin, Now::on_one_clock(self.now_ms));
            while let Ok(report) = self.reports.try_recv() {
                if let Report::Final(finalization) = report {
                    rejoin.handle_final(finalization);
                }
            }
            rejoin.poll(&Progress { caught_up: true, saved: Tick(9), ..<_>::default() }, now);
            if rejoin.admission.is_voting() && !rejoin.is_prepared {
                rejoin.prepare_to_vote(&self.context).await.unwrap();
                let floor = rejoin.newest_final.clone();
                rejoin.engine.start(self.context.child("engine"), floor, &rejoin.links);
            }
            rejoin.apply(now.instant);
            self.context.sleep(Duration::from_secs(1)).await;
        }
        self.rejoin.status().standing
    }

    async fn give_up(&mut self, view: View) -> Standing {
        self.wait().await;
        self.rejoin.links.give_up(view);
        self.wait().await
    }

    fn scheme(&self, witness: WitnessId) -> engine::Scheme {
        engine::scheme(&self.rejoin.engine.committee, &self.scene.keys[usize::from(witness)])
    }

    fn motion(&self) -> Motion {
        Motion {
            parent: View(0),
            cut: Cut::first(&self.rejoin.engine.committee).digest(),
            leader: 0,
        }
    }

    fn hear_nullify(&self, from: WitnessId, signer: WitnessId, view: View) {
        let vote =
            Nullify::sign::<engine::Digest>(&self.scheme(signer), engine::round(Epoch(0), view));
        self.inbox.deliver(from, Channel::Votes, Vote::Nullify(vote.unwrap()).encode());
    }

    fn finalization(&self, view: View, signers: std::ops::Range<WitnessId>) -> Bytes {
        self.finalization_of(Motion { parent: view - 1, ..self.motion() }, view, signers)
    }

    fn finalization_of(
        &self,
        motion: Motion,
        view: View,
        signers: std::ops::Range<WitnessId>,
    ) -> Bytes {
        let proposal = motion.in_view(Epoch(0), view);
        let votes = signers.map(|id| Finalize::sign(&self.scheme(id), proposal.clone()).unwrap());
        let votes = NonEmpty::try_new(Vec::from_iter(votes).into_iter()).unwrap();
        let quorum = Finalization::from_owned_finalizes(&self.scheme(0), votes, &Sequential);
        Quorum::Finalization(quorum.unwrap()).encode()
    }

    /// The others make the nonce final in the view before this one, and then this one.
    async fn move_on(&mut self, nonce: u64, view: View) -> Standing {
        let (quorum, now) = (self.finalization(view, 0..3), self.now());
        self.rejoin.admission.handle_cut(view - 1, Tick(5), Some(nonce), now);
        if self.rejoin.is_prepared {
            self.inbox.deliver(0, Channel::Quorums, quorum);
        } else {
            self.rejoin.handle_quorum(0, quorum, &mut self.context, now);
        }
        self.wait().await
    }

    fn hear(&self, from: WitnessId, message: Message) {
        self.rejoin.links.gate().handle_message(from, message, self.now());
    }

    fn hear_backer(&self, from: WitnessId, nonce: u64, subject: Subject) {
        let committee = self.rejoin.engine.committee.id();
        self.hear(from, Message::Cast { nonce, committee, votes: vec![subject] });
    }

    /// Whether anything has left on this channel since the last call.
    fn has_sent(&self, channel: Channel) -> bool {
        self.sent.0.lock().extract_if(.., |it| it.1 == channel).count() > 0
    }

    /// The answers to unsure peers since the last call.
    fn backed(&self) -> Vec<(To, u64, Vec<Subject>)> {
        let answer = |(to, _, message): (_, _, Bytes)| match decode(&message).unwrap() {
            Message::Cast { nonce, votes, .. } => Some((to, nonce, votes)),
            _ => None,
        };
        self.sent.0.lock().extract_if(.., |it| it.1 == Channel::Cuts).filter_map(answer).collect()
    }
}

#[test]
fn an_unsure_vote_leaves_only_once_more_than_a_third_have_backed_that_vote_for_this_start() {
    play(Mark::default(), async |mut story| {
        assert_eq!(story.give_up(View(1)).await, Unsure);
        story.hear_backer(0, START, NULLIFY);
        story.hear_backer(0, START, NULLIFY);
        story.hear_backer(1, START + 1, NULLIFY);
        story.hear_backer(1, START, Subject(View(2), Choice::Nullify));
        story.hear_backer(2, START, Subject(View(1), Choice::Finalize(story.motion())));
        story.hear(2, Message::Cast { nonce: START, committee: Hash::EMPTY, votes: vec![NULLIFY] });
        // That peer has answered as sure, but may have restarted before it cast this.
        story.hear_nullify(1, 1, View(1));
        story.wait().await;
        assert!(
            !story.has_sent(Channel::Votes),
            "everybody has answered, and only one backs the vote"
        );
        story.hear_backer(2, START, NULLIFY);
        assert!(story.has_sent(Channel::Votes));
    });
}

#[test]
fn a_held_vote_that_is_found_in_the_log_is_held_again() {
    let mark = Mark::default();
    let second = async |mut story: Story| {
        assert_eq!(story.rejoin.engine.votes.len(), 1);
        assert_eq!(story.give_up(View(1)).await, Unsure);
        assert!(!story.has_sent(Channel::Votes));
        (0..2).for_each(|peer| story.hear_backer(peer, START, NULLIFY));
        assert!(story.has_sent(Channel::Votes));
    };
    two_starts([mark.clone(), mark], async |mut story| _ = story.give_up(View(1)).await, second);
}

#[test]
fn a_held_vote_completes_a_quorum_only_with_votes_that_came_straight_from_their_signers() {
    play(Mark::default(), async |mut story| {
        story.give_up(View(1)).await;
        story.hear_nullify(1, 1, View(1));
        story.hear_nullify(0, 2, View(1));
        story.wait().await;
        assert!(!story.has_sent(Channel::Quorums), "a relayed vote has counted");
        story.hear_nullify(2, 2, View(1));
        story.wait().await;
        assert_eq!([Channel::Quorums, Channel::Votes].map(|it| story.has_sent(it)), [true, false]);
    });
}

#[test]
fn only_a_sure_witness_backs_and_a_flood_of_questions_gets_ten_answers_a_second() {
    for standing in [Unsure, Vouched, Sure] {
        play(mark_of(standing), async |mut story| {
            assert_eq!(story.wait().await, standing);
            story.hear(1, Message::Unsure { nonce: 5 });
            story.rejoin.links.give_up(View(1));
            story.context.sleep(Duration::from_secs(1)).await;
            assert_eq!(story.has_sent(Channel::Votes), standing.is_counted());
            for _ in 0..200 {
                story.hear(2, Message::Unsure { nonce: 6 });
                story.now_ms += 5;
            }
            let mut answers = vec![(To::One(1), 5, vec![]), (To::One(1), 5, vec![NULLIFY])];
            answers.extend(vec![(To::One(2), 6, vec![NULLIFY]); 10]);
            assert_eq!(story.backed(), if standing == Sure { answers } else { Vec::new() });
        });
    }
}

#[test]
fn a_vouch_holds_for_its_own_start_and_outlasts_a_kill_but_no_reboot() {
    for (is_rebooted, standing) in [(false, Vouched), (true, Unsure)] {
        let first = async |mut story: Story| {
            story.rejoin.handle_word(Word { vouch: Some(START + 1), stop: None });
            assert_eq!(story.give_up(View(1)).await, Unsure);
            story.rejoin.handle_word(Word { vouch: Some(START), stop: None });
            assert_eq!((story.wait().await, story.has_sent(Channel::Votes)), (Vouched, true));
        };
        let mark = Mark::default();
        let marks = [mark.clone(), if is_rebooted { Mark::default() } else { mark }];
        two_starts(marks, first, async |mut story| assert_eq!(story.wait().await, standing));
    }
}

#[test]
fn a_log_that_is_shown_to_be_old_signs_nothing_whatever_anybody_says_and_stays_so() {
    let signs: [fn(&mut Story); 3] = [
        |it| it.rejoin.handle_elsewhere(Elsewhere { beyond_history: Tick(1), is_unread: false }),
        |it| it.rejoin.handle_previous(&Status { is_old: true, ..Status::default() }, Tick(0)),
        |it| {
            it.rejoin.handle_quorum(
                0,
                it.finalization(View(1), 1..4),
                &mut it.context,
                <_>::default(),
            )
        },
    ];
    for sign in signs {
        let stays_silent = async |mut story: Story| {
            story.rejoin.handle_word(Word { vouch: Some(START), stop: None });
            assert_eq!(story.give_up(View(1)).await, Lost);
            (0..3).for_each(|peer| story.hear_backer(peer, START, NULLIFY));
            assert!(story.sent.0.lock().is_empty());
        };
        let first = async |mut story: Story| {
            sign(&mut story);
            stays_silent(story).await;
        };
        two_starts([Mark::default(), mark_of(Sure)], first, stays_silent);
    }
}

#[test]
fn a_mark_that_is_ahead_shows_the_log_to_be_old_and_is_kept_for_the_right_log() {
    let mark = mark_of(Sure);
    let first = async |story: Story| {
        let vote = Notarize::sign(&story.scheme(3), story.motion().in_view(Epoch(0), View(1)));
        mark.handle_vote(Epoch(0), &Vote::Notarize(vote.unwrap()).encode());
    };
    let second = async |mut story: Story| assert_eq!(story.wait().await, Lost);
    two_starts([Mark::default(), mark.clone()], first, second);
    assert_eq!((mark.of(Epoch(0)).says, mark.of(Epoch(0)).votes.len()), (MarkSays::Sure, 1));
}

#[test]
fn a_vouch_waits_for_a_state_that_cannot_be_read_and_a_late_read_still_shuts_the_gate() {
    for (beyond_history, standing) in [(Tick(0), Vouched), (Tick(20), Lost)] {
        play(Mark::default(), async |mut story| {
            story.rejoin.handle_elsewhere(Elsewhere { beyond_history: Tick(0), is_unread: true });
            story.rejoin.handle_word(Word { vouch: Some(START), stop: None });
            assert_eq!(
                (story.give_up(View(1)).await, story.has_sent(Channel::Votes)),
                (Unsure, false)
            );
            story.rejoin.handle_elsewhere(Elsewhere { beyond_history, is_unread: false });
            assert_eq!(story.wait().await, standing);
            (0..3).for_each(|peer| story.hear_backer(peer, START, NULLIFY));
            assert_eq!(story.has_sent(Channel::Votes), standing == Vouched);
        });
    }
}

#[test]
fn rejoining_makes_any_witness_sure_and_no_vote_at_or_below_its_floor_leaves() {
    for is_lost in [false, true] {
        let first = async |mut story: Story| {
            if is_lost {
                story.rejoin.handle_old_log("the story");
            }
            story.give_up(View(1)).await;
            assert_eq!(story.move_on(START, View(5)).await, Sure);
            story.hear(1, Message::Unsure { nonce: 5 });
            assert_eq!(story.backed(), [(To::One(1), 5, vec![])]);
            assert!(!story.has_sent(Channel::Votes));
        };
        let mark = Mark::default();
        two_starts([mark.clone(), mark.clone()], first, async |mut story| {
            assert_eq!(
                (story.give_up(View(5)).await, story.has_sent(Channel::Votes)),
                (Sure, false)
            );
            story.give_up(View(6)).await;
            assert!(story.has_sent(Channel::Votes));
        });
        assert_eq!(mark.of(Epoch(0)).floor, View(5), "a log from before the floor would pass");
    }
}

/// The next epoch's log may have rotted alone, and no cut can carry a nonce there until it is needed.
#[test]
fn a_nonce_of_the_epoch_before_mends_this_ones_log_but_no_sure_mark_or_reopening_there() {
    let first = async |story: Story| {
        story.rejoin.engine.journal.set_whole(false);
        story.context.sleep(Duration::from_secs(1)).await;
    };
    two_starts([Mark::default(), mark_of(Sure)], first, async |mut story| {
        let reopened =
            Status { has_rejoined: true, reopened_after: Some(Tick(0)), ..<_>::default() };
        story.rejoin.handle_previous(&reopened, Tick(0));
        for (has_rejoined, standing) in [(false, Lost), (true, Sure)] {
            story.rejoin.handle_previous(
                &Status { standing: Sure, has_rejoined, ..<_>::default() },
                Tick(0),
            );
            assert_eq!(story.wait().await, standing);
            assert_eq!(story.rejoin.engine.journal.is_whole(), has_rejoined);
        }
    });
}

#[test]
fn a_stopped_witness_neither_votes_nor_backs_until_it_rejoins_by_a_newer_nonce() {
    play(mark_of(Sure), async |mut story| {
        story.wait().await;
        story.rejoin.handle_word(Word { vouch: None, stop: Some(1) });
        story.give_up(View(1)).await;
        story.hear(1, Message::Unsure { nonce: 5 });
        (0..2).for_each(|peer| story.hear_nullify(peer, peer, View(1)));
        story.wait().await;
        assert!(story.sent.0.lock().is_empty());
        story.move_on(START, View(5)).await;
        assert_eq!(story.rejoin.status().stopped, Some(1));
        story.move_on(story.rejoin.role().nonce, View(7)).await;
        assert_eq!(story.rejoin.status().acts_as(), Sure);
    });
}

/// Known issue N34. Only a final view makes earlier votes needless.
#[test]
#[should_panic(expected = "the log grows with every failed term")]
fn failed_terms_do_not_fill_the_log() {
    let [sooner, later] = [60, 120].map(|count| {
        let fail_terms = async |mut story: Story| {
            let mut view = View(1);
            for _ in 0..count {
                story.give_up(view).await;
                (0..2).for_each(|peer| story.hear_nullify(peer, peer, view));
                view = engine::next_term(view);
            }
        };
        let mut votes = 0;
        let count_votes = async |story: Story| votes = story.rejoin.engine.votes.len();
        two_starts([mark_of(Sure), Mark::default()], fail_terms, count_votes);
        votes
    });
    assert!(later <= sooner, "the log grows with every failed term: {sooner} votes, {later}");
}

#[test]
fn a_true_log_reaches_a_checkpoint_although_the_cut_of_its_newest_finalization_never_came() {
    let cut = |story: &Story, closed| Cut {
        closed: Tick(closed),
        ..Cut::first(&story.rejoin.engine.committee)
    };
    let first = async |mut story: Story| {
        for view in [5, 6] {
            let motion =
                Motion { parent: View(view - 1), cut: cut(&story, view).digest(), leader: 0 };
            let (quorum, now) = (story.finalization_of(motion, View(view), 0..3), story.now());
            story.rejoin.handle_quorum(0, quorum, &mut story.context, now);
            story.rejoin.prepare_to_vote(&story.context).await.unwrap();
        }
    };
    two_starts([Mark::default(), Mark::default()], first, async |mut story| {
        story.rejoin.handle_logged(Tick(4), [cut(&story, 5), cut(&story, 7)].iter());
        let standings = [5, 6].map(|tick| {
            story
                .rejoin
                .handle_elsewhere(Elsewhere { beyond_history: Tick(tick), ..<_>::default() });
            story.rejoin.status().standing
        });
        assert_eq!(standings, [Unsure, Lost]);
    });
}

/// The witness has no log, in an epoch that begins with tick 300.
fn play_before_a_switch(story: impl AsyncFnOnce(Story)) {
    deterministic::Runner::default().start(|context| async move {
        let mut committee = hollowmere_testing::TestCommittee::of(4);
        committee.hand_over(0, Tick(300));
        let mut scene = Scene::new();
        scene.founding = committee.founding.in_epoch_of(committee.founding.committees.newest());
        scene.keys = committee.keys;
        let mut started = Story::start_in(scene, context, Mark::default()).await;
        started.rejoin.is_due = false;
        story(started).await
    });
}

#[test]
fn a_log_is_trusted_in_a_new_epoch_just_if_nobody_could_vote_there_when_the_start_began() {
    for (certified, could_vote) in [(200, false), (297, false), (298, true), (299, true)] {
        play_before_a_switch(async |mut story| {
            let ended = Status { ordered: Tick(299), ..<_>::default() };
            story.rejoin.handle_previous(&ended, Tick(certified));
            story.rejoin.handle_began_by(Tick(certified));
            assert_eq!(story.rejoin.is_due, could_vote);
            assert_eq!(story.wait().await, if could_vote { Lost } else { Sure });
        });
    }
}

#[test]
fn a_twin_tells_against_a_start_from_before_the_epoch() {
    play_before_a_switch(async |mut story| {
        story.rejoin.handle_began_by(Tick(200));
        story.rejoin.handle_twin(story.now());
        assert_eq!(story.wait().await, Unsure);
        story.rejoin.handle_began_by(Tick(200));
        assert_eq!(story.wait().await, Unsure);
    });
}
