//! Stories of nondeterministic rules and of flipped bits.

use super::*;
use crate::replica::stability::STREAK;
use hollowmere_ordering::lanes::{Batch, BatchBody};
use hollowmere_protocol::{Action, Entity};
use hollowmere_state::{Executed, Executor};
use hollowmere_testing::{Draw, Fickle, falsified};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Runs [`Fickle`], counts its executions, and gets those wrong whose numbers `is_wrong` names.
pub(super) struct Machine {
    executor: Executor,
    count: AtomicUsize,
    is_wrong: fn(usize) -> bool,
}

impl Machine {
    pub(super) fn new(story: &Story, is_wrong: fn(usize) -> bool) -> Self {
        // The stories' states hold no hand-over, so the executor must know of none.
        let executor = Executor::new(Arc::new(story.founding().fresh()), &Fickle, Threads::ONE);
        Self { executor, count: AtomicUsize::new(0), is_wrong }
    }

    pub(super) fn sound(story: &Story) -> Self {
        Self::new(story, |_| false)
    }

    fn count(&self) -> usize {
        self.count.load(Relaxed)
    }
}

impl Execute for Machine {
    fn execute(
        &self,
        parent: &World,
        header: &Header,
        inputs: &Inputs,
    ) -> Result<Executed, ExecuteError> {
        let executed = self.executor.execute(parent, header, inputs)?;
        let is_wrong = (self.is_wrong)(self.count.fetch_add(1, Relaxed));
        let record = Entity::unseen(&[31, 255]).begin_record(0);
        Ok(if is_wrong { falsified(executed, parent, Fickle::PRIZE, record) } else { executed })
    }

    fn prefetch(&self, _: &World, _: &[Action]) {}

    fn program(&self) -> Option<Hash> {
        None
    }
}

impl Story {
    /// Makes `tick` final, with one action of citizen 3.
    fn order_draw(&mut self, tick: Tick, draw: Draw) {
        let founding = self.founding();
        let body = BatchBody {
            lane: 0,
            parent: Default::default(),
            start: 0,
            sealed_at: self.now.wall,
            closing: true,
            demand: Default::default(),
            actions: vec![Fickle::draw(&founding, 3, tick, draw)],
        };
        let namespace = Batch::namespace(founding.committees.founders());
        let batch = Batch::seal(&namespace, self.town.committee.keys[0].ed25519(), body);
        let cut = ClosedCut {
            digest: Hash([1; 32]),
            ticks: tick..=tick,
            closed_at: self.now.instant,
            lanes: vec![vec![Arc::new(batch)]],
            shares: vec![100],
            seeds: Default::default(),
        };
        let agenda = Agenda { cuts: vec![Arc::new(cut)], final_tick: tick };
        self.replica.handle_event(Event::Agenda(Epoch(0), Arc::new(agenda)), self.now);
        self.poll();
    }

    /// Does the checks that are asked for, until there are no more.
    pub(super) fn check_on(&mut self, machine: &Machine) {
        while let Some(check) = take!(self, Effect::Work(Work::Check(it)) => it).pop() {
            let threads = (&Threads::ONE, &Threads::ONE);
            let checked = check.run(machine, ((&Fickle).into(), &self.founding()), threads);
            self.replica.handle_event(Event::Checked(checked), self.now);
            self.poll();
        }
    }

    /// Executes and checks all that is asked for, while so many seconds pass. Each tick counts
    /// as a minute late.
    fn work_on(&mut self, machine: &Machine, seconds: u64) {
        for second in 0..=seconds {
            self.wait(second.min(1) * 1_000);
            self.check_on(machine);
            while let Some(job) = self.jobs().pop() {
                self.replica.handle_event(
                    Event::Executed(job.run(machine, &Threads::ONE, |_, _| 60_000)),
                    self.now,
                );
                self.poll();
                self.check_on(machine);
            }
        }
    }

    /// The replica's newest result for the tick after its base.
    fn result(&mut self) -> Header {
        take!(self, Effect::Prepare(it) => it.executed.header).pop().unwrap()
    }

    /// The hashes that it has previewed since the last call, without repeats.
    fn previewed(&mut self) -> Vec<Hash> {
        let reports =
            take!(self, Effect::Signer(_, SignerEffect::Broadcast(Message::Report(it))) => it);
        let mut hashes =
            Vec::from_iter(reports.iter().flat_map(|it| &it.previews).map(|it| it.state_hash));
        hashes.dedup();
        hashes
    }

    /// Witness 1 gets the same for tick 1, witness 2 something else, and witness 3 is down.
    fn split(&mut self, machine: &Machine, draw: Draw) -> Header {
        self.order_draw(Tick(1), draw);
        self.work_on(machine, 0);
        let result = self.result();
        self.preview(1..2, result);
        self.preview(2..3, other_than(result));
        result
    }

    /// A witness that has been signing for a tick, so that it cannot have executed the next before.
    fn seasoned() -> Self {
        let mut story = Self::voting();
        story.certify(&Machine::sound(&story), Tick(1), Draw::CERTAIN);
        story.previewed();
        story
    }

    fn certify(&mut self, machine: &Machine, tick: Tick, draw: Draw) -> Header {
        self.order_draw(tick, draw);
        self.work_on(machine, 0);
        let result = self.result();
        self.settle(result);
        result
    }

    fn settle(&mut self, result: Header) {
        self.show_certificate(result);
        let written = self.written();
        self.save(written);
    }

    fn recall(&mut self, memory: Memory) {
        self.replica.handle_event(Event::Recalled(memory), self.now);
    }

    #[track_caller]
    fn assert_stopped_at(&mut self, tick: u64) {
        let PhaseLabel::Stopped(reason) = self.label() else { panic!("it goes on") };
        let parts = [&*format!("tick {tick} gave two results"), "at citizen 3's", "`record.prize`"];
        assert!(parts.iter().all(|part| reason.contains(part)), "{reason}");
    }
}

fn other_than(result: Header) -> Header {
    Header { entities: Hash([9; 32]), ..result }
}

/// With four choices, 15 more equal results come once in a billion runs.
const FICKLE: Draw = Draw::of(4);

#[test]
fn a_split_vote_on_fickle_rules_gets_no_second_preview_and_no_signature() {
    let mut story = Story::seasoned();
    let machine = Machine::sound(&story);
    story.order_draw(Tick(2), FICKLE);
    story.work_on(&machine, 0);
    let first = story.result();
    story.preview(1..3, other_than(first));
    story.work_on(&machine, 60);
    assert_eq!(story.previewed(), [first.state_hash()]);
    story.assert_stopped_at(2);
    assert_eq!(take!(story, Effect::Record(it) => it.file_name()), ["unstable-2.json"]);
    story.preview(1..4, first);
    assert_eq!(story.signed(), []);
}

/// Known issue: see `journal/luck.md`.
#[test]
#[should_panic(expected = "a coin toss was signed")]
fn fickle_rules_get_no_signature_even_if_a_quorum_agrees_at_its_first_try() {
    let mut story = Story::seasoned();
    story.order_draw(Tick(2), FICKLE);
    story.work_on(&Machine::sound(&story), 0);
    let first = story.result();
    story.preview(1..4, first);
    assert!(!story.signed().contains(&story.attestation(0, first)), "a coin toss was signed");
}

#[test]
fn a_restart_on_an_empty_disk_is_no_second_try() {
    let mut story = Story::voting();
    story.order_draw(Tick(1), FICKLE);
    story.work_on(&Machine::sound(&story), 0);
    let result = story.result();
    story.preview(1..4, result);
    assert_eq!((story.previewed(), story.signed()), (vec![], vec![]));
    story.assert_stopped_at(1);
    let is_proved = |reason: &str| reason.contains("inputs, at citizen 3");
    assert!(matches!(story.label(), PhaseLabel::Stopped(reason) if is_proved(&reason)));
}

#[test]
fn a_flipped_bit_heals_in_a_bare_quorum() {
    let flips: [fn(usize) -> bool; 3] = [|at| at == 0, |at| at == 1, |at| at == STREAK - 1];
    for is_wrong in flips {
        let right = {
            let mut peer = Story::seasoned();
            peer.certify(&Machine::sound(&peer), Tick(2), Draw::CERTAIN)
        };
        let mut story = Story::seasoned();
        let machine = Machine::new(&story, is_wrong);
        story.order_draw(Tick(2), Draw::CERTAIN);
        story.preview(1..2, right);
        story.preview(2..3, other_than(right));
        story.work_on(&machine, 10);
        story.preview(2..3, right);
        assert_eq!(story.signed(), [story.attestation(0, right)]);
    }
}

#[test]
fn a_stable_build_waits_out_a_split_vote_at_a_fixed_cost() {
    let mut story = Story::voting();
    let machine = Machine::sound(&story);
    let result = story.split(&machine, Draw::CERTAIN);
    story.work_on(&machine, 100);
    assert_eq!((story.label(), machine.count()), (PhaseLabel::SplitVote, STREAK));
    assert_eq!(take!(story, Effect::Record(it) => it.file_name()), ["split-vote.json"]);
    story.preview(2..3, result);
    assert_eq!(story.signed(), [story.attestation(0, result)]);
}

#[test]
fn the_next_process_of_a_build_previews_only_the_result_that_it_noted() {
    let mut story = Story::voting();
    let machine = Machine::sound(&story);
    let result = story.split(&machine, Draw::CERTAIN);
    story.work_on(&machine, 10);
    let note = take!(story, Effect::Record(Incident::SplitVote(it)) => Arc::new(it.result)).pop();
    let restart = |is_wrong| {
        let mut story = Story::voting();
        story.recall(Memory { split: note.clone(), ..Memory::default() });
        story.order_draw(Tick(1), Draw::CERTAIN);
        story.work_on(&Machine::new(&story, is_wrong), 0);
        story
    };
    assert_eq!(restart(|_| false).previewed(), [result.state_hash()]);
    assert_eq!(restart(|at| at == 0).previewed(), [result.state_hash()]);
    let mut story = restart(|_| true);
    assert_eq!(story.previewed(), []);
    story.assert_stopped_at(1);
}

#[test]
fn a_result_from_rotten_memory_is_not_noted_so_that_a_restart_cures_it() {
    let story = Story::follower();
    let (machine, inputs) = (Machine::sound(&story), Arc::new(Inputs::of([])));
    let is_noted = |parent: World| {
        let (parent_header, inputs) = (story.town.header, inputs.clone());
        let first = Arc::new(machine.execute(&parent, &parent_header, &inputs).unwrap());
        let check = Check::Note(Case { parent, parent_header, inputs, first });
        let threads = (&Threads::ONE, &Threads::ONE);
        matches!(
            check.run(&machine, ((&Fickle).into(), &story.founding()), threads),
            Checked::Noted(Some(_))
        )
    };
    let world = &story.town.world;
    assert!(is_noted(world.clone()));
    assert!(!is_noted(world.with_rotten_record(3, world.record(4).unwrap())));
}

#[test]
fn a_dissent_after_a_lucky_certificate_stops_the_witness_and_saves_its_state() {
    let mut story = Story::seasoned();
    let machine = Machine::sound(&story);
    let lucky = story.certify(&machine, Tick(2), Draw::of(200));
    story.order_draw(Tick(3), Draw::CERTAIN);
    story.work_on(&machine, 0);
    let third = story.result();
    assert_eq!(machine.count(), 2, "without a dissent nothing is executed again");
    story.preview(3..4, other_than(lucky));
    story.work_on(&machine, 5);
    story.assert_stopped_at(2);
    assert_eq!(take!(story, Effect::Work(Work::Checkpoint(it)) => it.certified.header), [lucky]);

    // Peers may have signed on the strength of its preview, and could never sign another hash.
    story.preview(1..3, third);
    assert_eq!(story.signed(), [story.attestation(0, third)]);
    story.show_certificate(third);
    story.previewed();
    story.order_draw(Tick(4), Draw::CERTAIN);
    story.work_on(&machine, 5);
    let fourth = story.result();
    story.preview(1..4, fourth);
    assert_eq!((fourth.tick, story.previewed(), story.signed()), (Tick(4), vec![], vec![]));
}

#[test]
fn the_dissenter_itself_finds_the_rules_unstable_before_it_repairs_its_state() {
    let mut story = Story::seasoned();
    let machine = Machine::sound(&story);
    story.order_draw(Tick(2), FICKLE);
    story.work_on(&machine, 0);
    let result = story.result();
    story.show_certificate(other_than(result));
    story.check_on(&machine);
    story.assert_stopped_at(2);
    story.work_on(&machine, 0);
    assert_eq!(take!(story, Effect::Work(Work::Download(it)) => it.wanted.at_least), [Tick(2)]);
}

#[test]
fn a_cheat_who_dissents_from_every_tick_causes_one_review_and_hides_no_other_dissent() {
    let mut story = Story::seasoned();
    let machine = Machine::sound(&story);
    for tick in Tick(2).through(Tick(41)) {
        story.order_draw(tick, Draw::CERTAIN);
        story.work_on(&machine, 0);
        let result = story.result();
        story.preview(1..3, result);
        let signed = story.signed();
        assert_eq!(signed, [story.attestation(0, result)]);
        story.tell(SignerEvent::Synced(signed));
        story.settle(result);
        story.preview(3..4, other_than(result));
        story.wait(600);
    }
    assert_eq!((story.label(), machine.count()), (PhaseLabel::Signing, 40 + 8));
    let lucky = story.certify(&machine, Tick(42), Draw::of(200));
    story.preview(2..3, other_than(lucky));
    story.work_on(&machine, 0);
    story.assert_stopped_at(42);
}

#[test]
fn a_review_rests_four_times_as_long_as_it_works() {
    let mut story = Story::seasoned();
    let machine = Machine::sound(&story);
    let result = story.certify(&machine, Tick(2), Draw::CERTAIN);
    story.preview(3..4, other_than(result));
    for (ms, count) in [(100, 2), (399, 2), (1, 9)] {
        story.wait(ms);
        story.check_on(&machine);
        assert_eq!(machine.count(), count);
    }
}

#[test]
fn a_dev_world_or_one_of_native_rules_previews_a_tick_only_after_executing_it_twice() {
    for executes_twice in [Twice::Always, Twice::UnderNativeRules] {
        let mut story = Story::seasoned();
        story.recall(Memory { executes_twice, ..Memory::default() });
        let machine = Machine::new(&story, |at| at > 1 && at % 2 == 1);
        let second = story.certify(&machine, Tick(2), Draw::CERTAIN);
        assert_eq!(machine.count(), 2);
        story.order_draw(Tick(3), Draw::CERTAIN);
        story.work_on(&machine, 0);
        assert_eq!(story.previewed(), [second.state_hash()]);
        story.assert_stopped_at(3);
    }
}
