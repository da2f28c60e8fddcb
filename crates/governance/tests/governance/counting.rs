//! How an older world comes to the corrected counting, and the quorums that fall without a vote.

use super::{
    Story,
    motions::{add, replace},
    newcomer,
};
use hollowmere_governance::{
    amendment::{Amendment, SCHEDULE_ID, Schedule, voter_id},
    counting::{COUNTING_ID, Counting, awaited_seats},
    election::Consent,
    motion::Motion,
    pledges::{self, Statement},
};
use hollowmere_protocol::{
    HANDOVER_ID, Tick, WitnessId,
    pledge::{Pledge, Sharing, Terms, Vote},
};
use hollowmere_state::Origin;
use std::ops::Range;

pub const AMENDMENT: Amendment = Amendment { version: 2, first_tick: Tick(1 << 30), tick_work: 0 };
const TERMS: Terms = Terms { chapter_ticks: 100, day_ticks: 1_000 };

impl Story {
    /// The first pledges of these seats say that their builds have the corrected counting.
    pub fn upgrade(&mut self, seats: Range<WitnessId>) {
        let pledge = Pledge { nonce: Pledge::nonce_from(7), ..Pledge::default() };
        self.state(seats, 0, Statement::Pledge(pledge));
    }

    /// Removes the last seat, and goes on until the next change can be made.
    fn remove_last(&mut self) {
        let last = self.in_office().size() - 1;
        self.elect(0..last as WitnessId, &Motion::Remove { seats: vec![last as u8] });
        self.stand_by(0..last);
        self.settle(0..0);
    }

    fn amend(&mut self, seats: Range<WitnessId>, choice: Amendment) {
        let key = |seat| &self.committee.keys[usize::from(seat)];
        let votes = seats.clone().flat_map(|it| self.ballot(key(it), voter_id(it), choice.verb()));
        assert_eq!(self.tick(votes.collect()), seats.len());
    }

    fn is_adopted(&self) -> bool {
        let record = self.world.record(SCHEDULE_ID);
        let schedule = Schedule::from_record(record.as_deref(), &self.committee.founding);
        schedule.coming(self.header.tick).is_some()
    }

    fn counting(&self) -> Counting {
        Counting::of(&self.world)
    }
}

#[test]
fn an_older_world_keeps_its_counting_until_every_seat_has_said_that_it_has_the_new_one() {
    let mut story = Story::of(7);
    story.upgrade(0..6);
    story.state(6..7, 0, Statement::Pledge(Pledge { nonce: u64::MAX, ..Pledge::default() }));
    assert_eq!(story.world.record(COUNTING_ID), None, "an old build would compute another state");
    assert_eq!(awaited_seats(&story.world, story.header.tick, &story.committee.founding), [6]);
    let pledge = Pledge { nonce: Pledge::nonce_from(u64::MAX), ..Pledge::default() };
    story.state(6..7, 1, Statement::Pledge(pledge));
    let corrected = Counting::Corrected { first_tick: story.header.tick.next() };
    assert_eq!(story.counting(), corrected);
    story.state(0..7, 2, Statement::Vote(Vote::Stop));
    story.state(0..1, 1, Statement::Pledge(Pledge::default()));
    assert_eq!(story.counting(), corrected, "there is no way back");
}

#[test]
fn the_counting_changes_once_a_dead_seat_is_gone_and_not_before_accepted_newcomers_have_spoken() {
    let mut story = Story::of(5);
    story.upgrade(0..4);
    story.remove_last();
    assert_eq!(story.counting(), Counting::Corrected { first_tick: story.first_tick().next() });

    let mut story = Story::of(4);
    story.elect(0..3, &add(1..4));
    story.consent(1..4);
    story.upgrade(0..4);
    story.settle(1..4);
    assert_eq!(story.counting(), Counting::First);
    story.upgrade(4..7);
    assert!(story.counting().is_corrected());
}

#[test]
fn a_newcomer_with_an_old_build_gets_no_seat_under_the_corrected_counting() {
    let (mut story, (key, card)) = (Story::founded(4, Origin::New), newcomer(1));
    story.elect(0..3, &replace(3, 1));
    let expiry = story.header.tick + 50;
    assert_eq!(story.tick(vec![story.sign(&key, HANDOVER_ID, expiry.0, Consent::verb(&card))]), 0);
    assert_eq!(story.consent(1..2), 1);
}

#[test]
fn no_consent_that_the_first_counting_heard_gives_a_seat_under_the_corrected_one() {
    let mut story = Story::of(5);
    story.upgrade(0..4);
    story.elect(0..4, &Motion::Remove { seats: vec![4] });
    story.elect(0..4, &add(1..4));
    story.idle_until(story.first_tick() - 2);
    assert_eq!(story.consent(1..4), 3);
    story.settle(0..0);
    story.tick(vec![]);
    assert!(story.counting().is_corrected());
    assert!(!story.is_changing(), "their builds are unknown");
    story.consent(1..4);
    assert!(story.is_changing());
}

#[test]
fn a_quorum_that_a_removal_makes_adopts_at_once_and_not_by_a_vote_against() {
    let [mut older, new] = [Origin::Older, Origin::New].map(|origin| {
        let mut story = Story::founded(5, origin);
        story.amend(0..3, AMENDMENT);
        story.remove_last();
        story
    });
    assert_eq!([older.is_adopted(), new.is_adopted()], [false, true]);
    older.amend(3..4, Amendment::NONE);
    assert!(older.is_adopted(), "histories of the first counting replay as they were");
}

#[test]
fn a_quorum_that_the_first_counting_has_overlooked_adopts_in_the_first_corrected_tick() {
    let mut story = Story::of(5);
    story.amend(0..3, AMENDMENT);
    story.remove_last();
    story.upgrade(0..4);
    assert!(!story.is_adopted());
    story.tick(vec![]);
    assert!(story.is_adopted());
}

#[test]
fn votes_on_sharing_are_counted_again_when_the_seats_change() {
    let mut story = Story::founded(15, Origin::New);
    story.state(0..15, 0, Statement::Vote(Vote::Share(TERMS)));
    story.elect(0..11, &add(1..2));
    story.consent(1..2);
    story.settle(1..2);
    assert!(pledges::sharing(&story.world).is_some(), "a later vote to stop would have begun it");

    story.state(0..5, 1, Statement::Vote(Vote::Stop));
    story.remove_last();
    let stopped = Sharing { terms: TERMS, first_tick: Tick::MAX };
    assert_eq!(pledges::sharing(&story.world), Some(stopped), "five of 15 are over a third");
}
