//! A removal in a world that shares its history.

use super::Story;
use hollowmere_protocol::{
    Hash, WitnessId,
    pledge::{Chapters, Code, Head, Holding, Pledge, Terms, Vote},
};
use hollowmere_state::{
    motion::Motion,
    pledges::{Statement, pledger_id},
};
use std::ops::Range;

const TERMS: Terms = Terms { chapter_ticks: 10, day_ticks: 30 };

impl Story {
    fn state(&mut self, seats: Range<WitnessId>, sequence: u64, statement: Statement) {
        let sign = |seat| {
            let key = &self.committee.keys[usize::from(seat)];
            self.sign(key, pledger_id(seat), sequence, statement.verb())
        };
        assert_eq!(seats.len(), self.tick(seats.clone().map(sign).collect()));
    }

    /// These seats have given up five chapters, and hold one fragment of each in this range.
    fn pledge(&mut self, seats: Range<WitnessId>, sequence: u64, code: u8, held: Range<u32>) {
        let head = Head { code: Code(code), chapter: 9, manifest: Hash::EMPTY };
        let firsts = Chapters { start: held.start, end: held.end };
        let holdings = vec![Holding { head, firsts, seconds: Chapters::default() }];
        self.state(
            seats,
            sequence,
            Statement::Pledge(Pledge { nonce: 0, whole_from: 5, holdings }),
        );
    }
}

/// Whether six of 16 seats go, if this happens before the last vote. Ten seats bear three cheats, and
/// a chapter needs four fragments. Seat 10 moves, so seven of the seats from 1 to 9 must hold one.
fn is_removed(meanwhile: impl FnOnce(&mut Story)) -> bool {
    let (mut story, removal) =
        (Story::of(16), Motion::Remove { seats: vec![0, 11, 12, 13, 14, 15] });
    story.state(0..16, 0, Statement::Vote(Vote::Share(TERMS)));
    story.pledge(0..16, 0, 4, 0..9);
    story.elect(0..10, &removal);
    meanwhile(&mut story);
    story.elect(10..11, &removal);
    story.in_office().next().is_some()
}

#[test]
fn a_removal_waits_while_the_pledges_of_those_who_keep_their_seats_would_not_outlast_the_cheats() {
    assert!(is_removed(|story| story.pledge(1..3, 1, 4, 0..0)));
    assert!(is_removed(|story| story.pledge(1..10, 1, 4, 0..5)), "later chapters are whole");
    assert!(!is_removed(|story| story.pledge(1..4, 1, 4, 0..4)));
    assert!(!is_removed(|story| story.pledge(1..4, 1, 4, 1..9)));
    assert!(!is_removed(|story| story.pledge(1..4, 1, 0, 0..9)), "the cheats' own code counts");
    assert!(!is_removed(|story| story.idle_until(story.header.tick + TERMS.days(1))));
    assert!(is_removed(|story| {
        story.pledge(1..4, 1, 4, 0..0);
        story.pledge(1..2, 2, 4, 0..9);
    }));
}
