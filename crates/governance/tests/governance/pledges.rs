//! Votes to share history, and pledges, in executed ticks.

use hollowmere_governance::{
    pledges::{Statement, Statements, pledger_id, sharing},
    tagged,
};
use hollowmere_protocol::{
    Action, Hash, Header, Inputs, Tick, WitnessId, WorldParams,
    pledge::{Chapters, Code, Head, Holding, Pledge, Sharing, Terms, Vote},
};
use hollowmere_rules::Hollowmere;
use hollowmere_state::{Execute, Executor, Threads, World};
use hollowmere_testing::TestCommittee;
use std::ops::Range;

const TERMS: Terms = Terms { chapter_ticks: 100, day_ticks: 1_000 };

struct Story {
    committee: TestCommittee,
    world: World,
    header: Header,
}

impl Story {
    fn of(seat_count: usize) -> Self {
        let params = WorldParams::derive(1, 1, 200, 0);
        let world =
            World::first(&Hollowmere, hollowmere_game::Context::new(&params), &Threads::ONE);
        let committee = TestCommittee::new(seat_count, 0, params, world.roots());
        Self { header: committee.founding.first_header(), committee, world }
    }

    fn sign(&self, key: WitnessId, seat: WitnessId, sequence: u64, verb: Vec<u8>) -> Action {
        let (founding, key) =
            (&self.committee.founding, self.committee.keys[usize::from(key)].ed25519());
        Action::sign(founding, key, pledger_id(seat), sequence, Tick(100), verb.into())
    }

    /// Returns the number of receipts.
    fn tick(&mut self, actions: Vec<Action>) -> usize {
        let executor = Executor::new(self.committee.founding.clone(), &Hollowmere, Threads::ONE);
        let executed = executor.execute(&self.world, &self.header, &Inputs::new(actions)).unwrap();
        (self.world, self.header) = (executed.world, executed.header);
        executed.receipts.iter().count()
    }

    fn vote(&mut self, seats: Range<WitnessId>, vote: Vote) -> Option<Sharing> {
        let sign = |seat| self.sign(seat, seat, self.header.tick.0, Statement::Vote(vote).verb());
        let votes = Vec::from_iter(seats.clone().map(sign));
        assert_eq!(self.tick(votes), seats.len());
        sharing(&self.world)
    }
}

#[test]
fn a_quorum_chooses_with_notice_and_over_a_third_stop_at_once() {
    let mut story = Story::of(16);
    let notice_ticks = u64::from(story.committee.founding.notice_ticks);
    let from = |first_tick| Some(Sharing { terms: TERMS, first_tick });
    assert_eq!(story.vote(0..10, Vote::Share(TERMS)), None);
    let chosen = story.vote(10..11, Vote::Share(TERMS));
    assert_eq!(chosen, from(Tick(3) + notice_ticks));
    assert_eq!(story.vote(11..16, Vote::Share(TERMS)), chosen);
    assert_eq!(story.vote(0..16, Vote::Share(Terms { day_ticks: 30, ..TERMS })), chosen);
    assert_eq!(story.vote(0..5, Vote::Stop), chosen);
    assert_eq!(story.vote(5..6, Vote::Stop), from(Tick::MAX));
    assert_eq!(story.vote(5..16, Vote::Share(TERMS)), from(Tick(8) + notice_ticks));
}

#[test]
fn a_small_world_and_unsound_terms_choose_nothing() {
    assert_eq!(Story::of(15).vote(0..15, Vote::Share(TERMS)), None);
    assert_eq!(Story::of(16).vote(0..16, Vote::Share(Terms { chapter_ticks: 0, ..TERMS })), None);
}

#[test]
fn a_pledge_counts_only_from_its_seat_and_with_the_next_sequence_number() {
    let mut story = Story::of(4);
    let head = Head { code: Code(4), chapter: 0, manifest: Hash::EMPTY };
    let holding = Holding { head, firsts: Chapters::default(), seconds: Chapters::default() };
    let longest = Pledge { holdings: vec![holding; Pledge::HOLDINGS_MAX], ..Pledge::default() };
    let verb = Statement::Pledge(longest.clone()).verb();
    assert!(verb.len() <= Action::VERB_BYTES_MAX);
    for (key, sequence, counted) in
        [(1, 0, 0), (2, 1, 0), (2, 0, 1), (2, 0, 0), (2, 2, 0), (2, 1, 1)]
    {
        assert_eq!(story.tick(vec![story.sign(key, 2, sequence, verb.clone())]), counted);
    }
    assert_eq!(story.tick(vec![story.sign(2, 2, 2, tagged(&Statement::Pledge(longest)))]), 0);
}

#[test]
fn a_newcomer_inherits_no_pledge_and_the_other_seats_keep_theirs() {
    let mut story = Story::of(4);
    let pledge = |seat| story.sign(seat, seat, 0, Statement::Pledge(Pledge::default()).verb());
    story.tick(vec![pledge(1), pledge(2)]);
    story.committee.hand_over(2, Tick(201));
    let counts = |seat, tick| {
        let record = story.world.record(pledger_id(seat));
        Statements::of(record.as_deref(), seat, Tick(tick), &story.committee.founding)
            .pledge
            .is_some()
    };
    assert_eq!([counts(2, 200), counts(2, 201), counts(1, 201)], [true, false, true]);
}

#[test]
fn the_key_of_a_witness_cannot_use_up_its_seats_sequence_numbers() {
    let mut story = Story::of(4);
    for (sequence, counted) in [(u64::MAX, 0), (2, 1)] {
        let stop = story.sign(0, 0, sequence, Statement::Vote(Vote::Stop).verb());
        assert_eq!(story.tick(vec![stop]), counted);
    }
}
