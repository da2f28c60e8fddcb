//! A removal looks at the seats that stay, and at their fragments, in the tick that accepts it.

use super::Story;
use hollowmere_governance::{
    election::{self, Consent, Obstacle},
    motion::Motion,
    pledges::{Statement, pledger_id},
};
use hollowmere_protocol::{
    Hash, WitnessId,
    pledge::{Chapters, Code, Head, Holding, Pledge, Terms, Vote},
};
use hollowmere_state::Origin;
use std::ops::Range;

const TERMS: Terms = Terms { chapter_ticks: 10, day_ticks: 30 };

impl Story {
    /// The witnesses of these seats consent. Returns how many counted.
    pub fn stand_by(&mut self, seats: impl IntoIterator<Item = usize>) -> usize {
        let (committee, keys) = (self.in_office(), &self.committee.keys);
        let consent =
            |seat: usize| self.answer(&keys[seat], Consent::verb(&committee.cards()[seat]));
        self.tick(seats.into_iter().map(consent).collect())
    }

    pub fn state(&mut self, seats: Range<WitnessId>, sequence: u64, statement: Statement) {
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
        (Story::founded(16, Origin::New), Motion::Remove { seats: vec![0, 11, 12, 13, 14, 15] });
    story.state(0..16, 0, Statement::Vote(Vote::Share(TERMS)));
    story.pledge(0..16, 0, 4, 0..9);
    story.elect(0..10, &removal);
    meanwhile(&mut story);
    story.elect(10..11, &removal);
    story.stand_by(1..11);
    story.is_changing()
}

/// Known issue: see `journal/counting.md`.
#[test]
#[should_panic(expected = "dead seats get the world")]
fn an_older_world_has_no_fault_of_the_first_counting_while_it_upgrades() {
    let mut story = Story::founded(7, Origin::Older);
    story.elect([2, 3, 0, 1, 4, 5, 6], &Motion::Remove { seats: vec![4, 5, 6] });
    assert!(!story.is_changing(), "dead seats get the world, since nobody had to stand by");
}

#[test]
fn old_votes_of_dead_seats_hand_them_no_world() {
    let removal = Motion::Remove { seats: vec![4, 5, 6] };
    let [older, mut story] = [Origin::Older, Origin::New].map(|origin| {
        let mut story = Story::founded(7, origin);
        story.elect([2, 3], &removal);
        assert_eq!(story.stand_by([2, 3]), 0, "no consent counts before the election");
        story.elect([0, 1, 4, 5, 6], &removal);
        story
    });
    assert!(older.is_changing(), "histories of the first counting replay as they were");
    assert_eq!(story.stand_by([0, 1, 4, 5, 6]), 2, "the leavers' consent is of no use");
    let (tick, founding) = (story.header.tick, &story.committee.founding);
    assert_eq!(
        election::obstacle((&removal, true), &story.world, tick, founding),
        Some(Obstacle::Absent(1))
    );
    story.idle_until(tick + 50);
    assert_eq!(story.stand_by([2]), 1);
    assert!(!story.is_changing(), "the first two may have died since");
    story.stand_by([0, 1]);
    assert!(story.is_changing());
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
