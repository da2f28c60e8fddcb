//! A cold key against a thief of the hot one, and against its own seat's cheating.

use super::{Story, motions::replace, newcomer};
use hollowmere_governance::{
    amendment::{Amendment, voter_id},
    cold_keys::{self, Custody, FRESH_TICKS},
    counting::Counting,
    election::Consent,
    last_sequence,
    motion::{Motion, Vote},
    succession::nominator_id,
};
use hollowmere_protocol::{Action, Card, Epoch, HANDOVER_ID, Tick, WitnessId, keys::WitnessKey};

pub fn cold(number: u8) -> WitnessKey {
    WitnessKey::from_seed(&[200 + number; 32])
}

impl Story {
    /// The verb of a consent under the cold key with this number.
    pub fn consent_under(&self, own: (&WitnessKey, &Card), owner: Option<u8>) -> Vec<u8> {
        let cold_key = owner.map(|it| cold(it).ed25519().public());
        Consent::verb_under(own, cold_key, Counting::of(&self.world), &self.committee.founding)
    }

    pub fn custody(&self, seat: WitnessId) -> Custody {
        Custody::of(&self.world, seat)
    }

    /// The card's key names a cold key.
    pub fn adoption(
        &self,
        seat: WitnessId,
        sequence: u64,
        key: Option<&WitnessKey>,
    ) -> Vec<Action> {
        let verb = cold_keys::verb(key.map(|key| key.ed25519().public()));
        vec![self.sign(&self.committee.keys[usize::from(seat)], nominator_id(seat), sequence, verb)]
    }

    pub fn ballot(&self, key: &WitnessKey, id: u32, verb: Vec<u8>) -> Vec<Action> {
        let last = self.world.record(id).as_deref().and_then(last_sequence);
        vec![self.sign(key, id, last.map_or(0, |last| last + 1), verb)]
    }
}

#[test]
fn once_adopted_a_cold_key_alone_votes_and_a_thiefs_ballots_are_gone() {
    let (mut story, hot) = (Story::of(4), Story::of(4).committee.keys[0].clone());
    let theft = Vote::For(replace(0, 9)).verb(Epoch(0));
    assert_eq!(story.tick(vec![story.sign(&hot, nominator_id(0), u64::MAX, theft.clone())]), 1);
    assert_eq!(story.tick(story.adoption(0, 0, Some(&cold(0)))), 1);
    assert_eq!(story.consent(9..10), 0, "the thief's card is not elected alone");

    let change = |to| cold_keys::verb(Some(cold(to).ed25519().public()));
    let ballots = [
        (voter_id(0), Amendment::NONE.verb()),
        (nominator_id(0), theft),
        (nominator_id(0), change(1)),
    ];
    let mut cast = Vec::new();
    for (id, verb) in ballots {
        assert_eq!(story.tick(story.ballot(&hot, id, verb.clone())), 0);
        cast.extend(story.ballot(&cold(0), id, verb));
        assert_eq!(story.tick(cast.clone()), 1, "none counts twice");
    }
    assert_eq!(story.tick(story.ballot(&cold(0), voter_id(0), Amendment::NONE.verb())), 0);
    assert_eq!(story.tick(story.ballot(&cold(1), nominator_id(0), change(0))), 1);
    assert_eq!(story.tick(cast), 0, "nor does one when its key is back");
}

#[test]
fn a_thief_cannot_adopt_a_cold_key_while_the_owner_answers() {
    let mut story = Story::with_notice(4, 5);
    story.idle_until(Tick(FRESH_TICKS));
    assert_eq!(story.tick(story.adoption(0, u64::MAX, Some(&cold(9)))), 0);
    let announcement = story.adoption(0, 0, Some(&cold(9)));
    assert_eq!(
        story.tick([announcement.clone(), story.adoption(0, 1, Some(&cold(9)))].concat()),
        1
    );
    assert_eq!(story.tick(story.adoption(0, 1, None)), 1);
    assert_eq!(story.tick(announcement), 0);

    assert_eq!(story.tick(story.adoption(0, 2, Some(&cold(0)))), 1);
    let Custody::Announced { due, .. } = story.custody(0) else { panic!("it is not announced") };
    story.idle_until(due - 2);
    assert_eq!(story.tick(story.adoption(0, 3, Some(&cold(0)))), 0);
    assert_eq!(story.tick(story.adoption(0, 3, Some(&cold(9)))), 1);
    assert_eq!(story.custody(0).cold_key(), None, "another key's notice is of no use");
    assert_eq!(story.tick(story.adoption(0, 4, Some(&cold(0)))), 1);
    story.idle_until(story.header.tick + 199);
    assert_eq!(story.tick(story.adoption(0, 5, Some(&cold(0)))), 1);
    assert_eq!(story.custody(0).cold_key(), Some(cold(0).ed25519().public()));
}

#[test]
fn a_cheat_rotates_once_spoils_no_ballot_and_loses_its_cold_key_with_its_seat() {
    let mut story = Story::of(5);
    story.tick(
        [story.adoption(0, 0, Some(&cold(0))), story.adoption(4, 0, Some(&cold(4)))].concat(),
    );
    let rotate = |story: &mut Story, number| {
        let verb = Vote::For(replace(0, number)).verb(story.header.epoch);
        assert_eq!(story.tick(story.ballot(&cold(0), nominator_id(0), verb)), 1);
        let (key, card) = newcomer(number);
        let mut consent = |owner: Option<u8>| {
            let verb = story.consent_under((&key, &card), owner);
            story.tick(vec![story.sign(&key, HANDOVER_ID, 0, verb)]);
            story.in_office().next().is_some()
        };
        assert!(!consent(None) && !consent(Some(4)), "it took another's candidate");
        consent(Some(0))
    };
    assert!(rotate(&mut story, 1));
    story.settle(1..2);
    assert_eq!(story.in_office().cards()[0], newcomer(1).1);
    assert!(!rotate(&mut story, 2));
    assert_eq!(story.tick(story.adoption(0, 0, Some(&cold(9)))), 0, "a new hot key adopts nothing");

    let removal = Motion::Remove { seats: vec![0] };
    let signed_before = Vote::For(removal.clone()).verb(Epoch(0));
    assert_eq!(story.tick(story.ballot(&cold(4), nominator_id(4), signed_before.clone())), 1);
    story.elect(1..4, &removal);
    story.settle(0..0);
    assert_eq!(story.custody(0).cold_key(), Some(cold(4).ed25519().public()), "it has moved down");
    assert_eq!(story.custody(4), Custody::Hot);
    assert_eq!(story.tick(story.ballot(&cold(4), nominator_id(0), signed_before)), 0);
}
