//! Every kind of vote through every kind of change. A vote belongs to its seat's owner, whatever becomes of
//! the seat's number, key and name. A pledge belongs to one key in one seat.

use super::{
    Story,
    cold_keys::cold,
    counting::AMENDMENT,
    motions::{add, replace},
    newcomer,
};
use hollowmere_governance::{
    Ballot,
    amendment::{Amendment, voter_id},
    cold_keys::{self, FRESH_TICKS},
    election,
    motion::{Motion, Motions, Vote},
    next_sequence,
    pledges::{Statement, Statements, pledger_id},
    succession::nominator_id,
};
use hollowmere_protocol::{
    Card, EntityId, FoundingError, Tick, WitnessId,
    keys::WitnessKey,
    pledge::{self, Pledge, Terms},
};
use hollowmere_state::Origin;

/// The last of five, so that it moves when another is removed.
const SEAT: WitnessId = 4;
const SLOTS: Motion = Motion::AddSlots { total: 9 };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Amendment,
    Nomination,
    Share,
    Stop,
    Pledge,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Growth,
    /// Of seat 0, into which the voter moves.
    Removal,
    /// A quorum gives the voter's seat to a stranger.
    HandOver,
    Rotation,
    FreshAdoption,
    AdoptionAfterNotice,
    NextColdKey,
    /// To the corrected counting.
    Upgrade,
}

impl Kind {
    fn id(self, seat: WitnessId) -> EntityId {
        match self {
            Self::Amendment => voter_id(seat),
            Self::Nomination => nominator_id(seat),
            Self::Share | Self::Stop | Self::Pledge => pledger_id(seat),
        }
    }

    fn verb(self, story: &Story) -> Vec<u8> {
        match self {
            Self::Amendment => AMENDMENT.verb(),
            Self::Nomination => Vote::For(SLOTS).verb(story.in_office().epoch()),
            Self::Share => Statement::Vote(pledge::Vote::Share(Terms::usual(600))).verb(),
            Self::Stop => Statement::Vote(pledge::Vote::Stop).verb(),
            Self::Pledge => {
                Statement::Pledge(Pledge { nonce: Pledge::nonce_from(0), ..Pledge::default() })
                    .verb()
            }
        }
    }

    fn stands(self, story: &Story, seat: WitnessId) -> bool {
        let (record, tick) = (story.world.record(self.id(seat)), story.header.tick);
        let statements = Statements::read(&story.world, seat, tick, &story.committee.founding);
        match self {
            Self::Amendment => Ballot::<Amendment>::from_record(record.as_deref()).is_some(),
            Self::Nomination => {
                Motions::from_record(record.as_deref()).counted_in(tick).any(|it| it == SLOTS)
            }
            Self::Share | Self::Stop => statements.vote.is_some(),
            Self::Pledge => statements.pledge.is_some(),
        }
    }
}

impl Story {
    /// The sequence number that the commands would take.
    fn next_sequence(&self, id: EntityId) -> u64 {
        let record = self.world.record(id);
        next_sequence(id, record.as_deref(), self.header.tick, &self.committee.founding)
    }

    /// Whether it counts.
    fn cast(&mut self, kind: Kind, key: &WitnessKey, seat: WitnessId, sequence: u64) -> bool {
        self.tick(vec![self.sign(key, kind.id(seat), sequence, kind.verb(self))]) == 1
    }

    fn adopt(&mut self, sequence: u64) {
        assert_eq!(self.tick(self.adoption(SEAT, sequence, Some(&cold(0)))), 1);
    }

    /// The seat's cold key names this card, which consents. Returns whether the change is accepted.
    fn rotate(&mut self, key: &WitnessKey, name: &str) -> bool {
        self.rotate_to(key, key.card(name), Some(0))
    }

    fn rotate_to(&mut self, key: &WitnessKey, card: Card, owner: Option<u8>) -> bool {
        let mut motion = replace(SEAT, 0);
        if let Motion::Replace { candidate, .. } = &mut motion {
            candidate.card = card.hash();
        }
        let verb = Vote::For(motion).verb(self.header.epoch);
        assert_eq!(self.tick(self.ballot(&cold(0), nominator_id(SEAT), verb)), 1);
        let verb = self.consent_under((key, &card), owner);
        self.tick(vec![self.answer(key, verb)]);
        self.is_changing()
    }

    /// Returns the voter's seat afterwards.
    fn undergo(&mut self, change: Change, has_pledged: bool) -> WitnessId {
        match change {
            Change::Growth | Change::HandOver => {
                self.elect(
                    0..4,
                    &if change == Change::Growth { add(1..2) } else { replace(SEAT, 1) },
                );
                self.consent(1..2);
                self.settle(1..2);
            }
            Change::Removal => {
                self.elect(0..4, &Motion::Remove { seats: vec![0] });
                self.stand_by(1..5);
                self.settle(0..0);
                return 0;
            }
            Change::Rotation => {
                assert!(self.rotate(&newcomer(1).0, "next"));
                self.settle(1..2);
            }
            Change::FreshAdoption => self.adopt(0),
            Change::AdoptionAfterNotice => {
                self.idle_until(Tick(FRESH_TICKS));
                self.adopt(0);
                self.idle_until(self.header.tick + 199);
                self.adopt(1);
            }
            Change::NextColdKey => {
                let verb = cold_keys::verb(Some(cold(1).ed25519().public()));
                assert_eq!(self.tick(self.ballot(&cold(0), nominator_id(SEAT), verb)), 1);
            }
            Change::Upgrade => self.upgrade(0..SEAT + WitnessId::from(!has_pledged)),
        }
        SEAT
    }
}

#[test]
fn each_vote_outlasts_just_the_changes_that_keep_its_owner_and_none_counts_twice() {
    use Kind::{Amendment, Nomination, Pledge, Share, Stop};
    let all = [Amendment, Nomination, Share, Stop, Pledge];
    let rows: [(Change, &[Kind]); 8] = [
        (Change::Growth, &all),
        (Change::Removal, &[Amendment, Nomination, Share, Stop]),
        (Change::HandOver, &[]),
        (Change::Rotation, &[Amendment, Nomination, Share, Stop]),
        (Change::FreshAdoption, &[Share, Stop, Pledge]),
        (Change::AdoptionAfterNotice, &[Stop, Pledge]),
        (Change::NextColdKey, &[Stop, Pledge]),
        (Change::Upgrade, &all),
    ];
    for ((change, kept), kind) in rows.into_iter().flat_map(|row| all.map(|kind| (row, kind))) {
        let origin = if change == Change::Upgrade { Origin::Older } else { Origin::New };
        let mut story = Story::founded(5, origin).giving_notice(5);
        let mut key = story.committee.keys[usize::from(SEAT)].clone();
        if !matches!(change, Change::FreshAdoption | Change::AdoptionAfterNotice) {
            story.adopt(0);
            key = if kind == Pledge { key } else { cold(0) };
        }
        let sequence = if kind == Pledge { 0 } else { story.next_sequence(kind.id(SEAT)) };
        assert!(story.cast(kind, &key, SEAT, sequence), "{kind:?} before {change:?}");

        let seat = story.undergo(change, kind == Pledge);
        assert_eq!(kind.stands(&story, seat), kept.contains(&kind), "{kind:?} after {change:?}");
        if kind == Pledge {
            continue;
        }
        let voter = match change {
            Change::HandOver => newcomer(1).0,
            Change::NextColdKey => cold(1),
            _ => cold(0),
        };
        assert!(!story.cast(kind, &key, seat, sequence), "{kind:?} counts again after {change:?}");
        let next = story.next_sequence(kind.id(seat));
        assert!(story.cast(kind, &voter, seat, next), "no {kind:?} counts after {change:?}");
        let (hot, next) = (story.committee.keys[usize::from(seat)].clone(), pledger_id(seat));
        assert!(story.cast(Stop, &hot, seat, story.next_sequence(next)), "{kind:?}, {change:?}");
    }
}

#[test]
fn a_cold_keys_thief_uses_up_no_number_of_the_next_key() {
    let mut story = Story::founded(5, Origin::New);
    story.adopt(0);
    assert!(story.cast(Kind::Share, &cold(0), SEAT, u64::MAX));
    story.undergo(Change::NextColdKey, false);
    assert!(story.cast(Kind::Stop, &cold(1), SEAT, story.next_sequence(pledger_id(SEAT))));
}

#[test]
fn no_vote_takes_a_number_of_the_witnesss_own_and_a_later_ballot_has_a_higher_one() {
    let mut story = Story::of(5);
    story.idle_until(Tick(20));
    for id in [pledger_id(0), nominator_id(0), voter_id(0)] {
        let earlier = story.next_sequence(id);
        assert!(earlier >= story.header.tick.0, "pledges and adoptions count up from 0");
        story.tick(vec![]);
        assert!(story.next_sequence(id) > earlier);
    }
}

#[test]
fn a_rotation_takes_no_name_that_anothers_candidate_could_have() {
    let rotates = |origin, is_contested, name: &str| {
        let mut story = Story::founded(5, origin);
        story.adopt(0);
        if is_contested {
            story.elect([0], &replace(SEAT, 1));
        }
        story.rotate(&newcomer(2).0, name)
    };
    let taken = newcomer(1).1.name;
    assert!(!rotates(Origin::New, true, &taken));
    assert!(rotates(Origin::New, true, "witness-4-2028"));
    assert!(rotates(Origin::New, false, "anything"));
    assert!(!rotates(Origin::New, false, "a,b"), "no command could name that seat");
    assert!(
        rotates(Origin::Older, true, &taken),
        "histories of the first counting replay as they were"
    );
}

/// Known issue: see `journal/bugs/rotation-takes-a-name.md`.
#[test]
#[should_panic(expected = "the candidate needs a new card")]
fn a_candidate_is_seated_although_a_rotation_wanted_its_name_before_the_first_vote() {
    let is_seated_after_a_rotation_to = |name: &str| {
        let mut story = Story::founded(5, Origin::New);
        story.adopt(0);
        if story.rotate(&newcomer(2).0, name) {
            story.settle(2..3);
        }
        story.elect(0..4, &replace(SEAT, 1));
        story.consent(1..2);
        story.is_changing()
    };
    assert!(is_seated_after_a_rotation_to("anything"));
    assert!(is_seated_after_a_rotation_to(&newcomer(1).1.name), "the candidate needs a new card");
}

/// While a seat nominates newcomer 1, another rotates to a card with that newcomer's public signing key.
fn story_of_a_copied_key(origin: Origin) -> Story {
    let mut story = Story::founded(5, origin);
    story.adopt(0);
    story.elect([0], &replace(SEAT, 1));
    let (key, Card { bls, possession, .. }) = (newcomer(2).0, newcomer(1).1);
    story.rotate_to(&key, Card { bls, possession, ..key.card("witness-4-2") }, Some(0));
    story
}

#[test]
fn a_signed_consent_serves_only_the_cold_key_that_it_names() {
    let rotates = |owner| {
        let (mut story, (key, card)) = (Story::founded(5, Origin::New), newcomer(1));
        story.adopt(0);
        story.rotate_to(&key, card, owner)
    };
    assert_eq!([None, Some(1), Some(0)].map(rotates), [false, false, true]);
}

#[test]
fn a_rotation_takes_no_key_of_anothers_candidate() {
    assert!(!story_of_a_copied_key(Origin::New).is_changing(), "the candidate's key is taken");
}

#[test]
fn the_state_tells_why_a_candidate_whose_key_was_taken_gets_no_seat() {
    let (mut story, motion) = (story_of_a_copied_key(Origin::Older), replace(SEAT, 1));
    story.idle_until(story.first_tick());
    story.elect(0..4, &motion);
    story.consent(1..2);
    let flaw = election::flaw(&motion, &story.world, story.header.tick, &story.committee.founding);
    assert!(matches!(flaw, Some(FoundingError::DuplicateKey(_))), "{flaw:?}");
}
