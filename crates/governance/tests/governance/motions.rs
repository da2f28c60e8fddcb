//! How standing motions replace, add and remove seats, and all that must not.

use super::{Story, newcomer};
use hollowmere_governance::{
    election::{self, Consent, SETTLE_TICKS},
    motion::{Candidate, Motion, Subject, Vote},
    succession::nominator_id,
};
use hollowmere_protocol::{
    Action, Card, Committee, Entity, Epoch, HANDOVER_ID, IDS_MAX, Tick, WitnessId,
    account::AccountVerb,
};
use hollowmere_state::Storage;
use hollowmere_testing::MemoryStorage;
use std::{ops::Range, sync::Arc};

fn candidate(number: u8) -> Candidate {
    Candidate {
        card: newcomer(number).1.hash(),
        address: format!("new-{number}:7000"),
        url: String::new(),
    }
}

pub fn add(numbers: Range<u8>) -> Motion {
    Motion::Add { count: numbers.len() as u8, candidates: numbers.map(candidate).collect() }
}

pub fn replace(seat: WitnessId, number: u8) -> Motion {
    Motion::Replace { seat, candidate: candidate(number) }
}

impl Story {
    pub fn in_office(&self) -> Arc<Committee> {
        self.committee.founding.committees.at(self.header.tick.next()).clone()
    }

    pub fn is_changing(&self) -> bool {
        self.in_office().next().is_some()
    }

    pub fn votes(
        &self,
        voters: impl IntoIterator<Item = WitnessId>,
        votes: &[Vote],
    ) -> Vec<Action> {
        let cast = |seat: WitnessId| {
            (self.header.tick.0 * 100..).zip(votes).map(move |(sequence, vote)| {
                let (key, verb) =
                    (&self.committee.keys[usize::from(seat)], vote.verb(self.in_office().epoch()));
                self.sign(key, nominator_id(seat), sequence, verb)
            })
        };
        voters.into_iter().flat_map(cast).collect()
    }

    pub fn elect(&mut self, voters: impl IntoIterator<Item = WitnessId>, motion: &Motion) {
        let votes = self.votes(voters, &motion.votes());
        assert_eq!(votes.len(), self.tick(votes));
    }

    /// Returns how many counted.
    pub fn consent(&mut self, numbers: Range<u8>) -> usize {
        let consent = |(key, card)| self.answer(&key, Consent::verb(&card));
        self.tick(numbers.map(newcomer).map(consent).collect())
    }

    /// Goes on until the next change can be made, with the keys in their new seats.
    pub fn settle(&mut self, newcomers: Range<u8>) {
        self.idle_until(self.first_tick() - 1);
        let (committee, keys) = (self.in_office(), &mut self.committee.keys);
        keys.extend(newcomers.map(|number| newcomer(number).0));
        keys.retain(|key| committee.witness_with(&key.ed25519().public()).is_some());
        keys.sort_by_key(|key| committee.witness_with(&key.ed25519().public()));
        self.idle_until(self.first_tick() + SETTLE_TICKS - 1);
    }

    pub fn names(&self) -> String {
        let committee = self.in_office();
        Vec::from_iter(committee.cards().iter().map(|it| it.name.replace("witness-", ""))).join(" ")
    }
}

#[test]
fn four_seats_become_64_in_four_votes_and_4_in_one() {
    let mut story = Story::of(4);
    for size in [9, 21, 45, 64] {
        let (group, quorum) =
            (story.in_office().size() as u8..size, story.in_office().quorum() as u16);
        story.elect(1..quorum, &add(group.clone()));
        assert_eq!(
            story.consent(group.clone()),
            0,
            "the quorum is that of the committee in office"
        );
        story.elect([0], &add(group.clone()));
        assert_eq!(story.consent(group.clone()), group.len());
        story.settle(group);
        assert_eq!(story.in_office().size(), usize::from(size));
    }
    let all_but_four = Motion::Remove { seats: (2..62).collect() };
    story.elect((21..64).chain([0]), &all_but_four);
    story.settle(0..0);
    assert_eq!(story.names(), "0 1 newcomer-62 newcomer-63");
    let mut leaders = story.in_office().leaders().to_vec();
    leaders.sort_unstable();
    assert_eq!(leaders, [0, 1, 2, 3]);
    assert!((4..64).all(|seat| story.world.record(nominator_id(seat)).is_none()));
}

#[test]
fn a_group_is_seated_only_whole_only_while_all_are_ready_and_only_if_it_can_be_backed() {
    let mut story = Story::of(4);
    story.elect(0..3, &add(1..7));
    story.consent(1..7);
    assert!(!story.is_changing(), "three founders cannot back six newcomers");
    story.idle_until(Tick(100));
    story.elect(0..3, &add(1..4));
    assert_eq!(story.consent(1..3), 2);
    story.idle_until(Tick(200));
    assert_eq!(story.consent(3..4), 1);
    assert!(!story.is_changing(), "the first two may have died since");
    story.consent(1..3);
    assert!(story.is_changing());
}

#[test]
fn several_seats_are_replaced_with_one_vote_each_and_an_absent_newcomer_holds_up_nobody() {
    let mut story = Story::of(10);
    for seat in 7..10 {
        story.elect(0..7, &replace(seat, seat as u8));
    }
    for number in [8, 9] {
        story.consent(number..10);
        story.settle(number..number + 1);
    }
    story.consent(7..8);
    story.settle(7..8);
    assert_eq!(story.names(), "0 1 2 3 4 5 6 newcomer-7 newcomer-8 newcomer-9");
    assert!(election::tally(&story.world, &story.in_office(), story.header.tick).is_empty());
}

#[test]
fn a_removal_needs_a_quorum_of_those_who_stay_and_motions_follow_voters_and_leavers() {
    let mut story = Story::of(7);
    story.elect([2, 3, 4, 5], &replace(6, 1));
    story.elect([2], &replace(0, 2));
    let removal = Motion::Remove { seats: vec![0, 1] };
    story.elect(0..5, &removal);
    assert!(!story.is_changing(), "only three of the five who stay have shown that they live");
    story.elect([6], &removal);
    story.idle_until(story.first_tick() - 2);
    let late = story.votes([2], &replace(1, 3).votes());
    story.settle(0..0);
    assert_eq!(story.names(), "5 6 2 3 4");
    assert_eq!(story.tick(late), 0, "it meant another holder of seat 1");
    assert_eq!(story.consent(1..3), 1);
    story.settle(1..2);
    assert_eq!(story.names(), "5 newcomer-1 2 3 4");
    assert!(election::tally(&story.world, &story.in_office(), story.header.tick).is_empty());
}

#[test]
fn no_vote_or_consent_counts_twice_after_its_withdrawal_after_a_month_or_for_a_rogue_key() {
    let (mut story, (key, card)) = (Story::of(4), newcomer(1));
    let votes = story.votes(0..3, &add(1..3).votes());
    assert_eq!([story.tick(votes.clone()), story.tick(votes)], [6, 0]);
    let consent = story.sign(&key, HANDOVER_ID, 0, Consent::verb(&card));
    let admits = |story: &Story| {
        hollowmere_governance::admits(
            &consent,
            &story.world,
            story.header.tick.next(),
            &story.committee.founding,
        )
    };
    assert!(admits(&story));
    assert_eq!([story.tick(vec![consent.clone()]), story.tick(vec![consent.clone()])], [1, 0]);
    let count = |tick| election::tally(&story.world, &story.in_office(), Tick(tick)).len();
    assert_eq!([count(4_320_001), count(4_320_002)], [1, 0]);

    let rogue = Card { bls: newcomer(9).1.bls, ..card };
    let candidate = Candidate { card: rogue.hash(), ..candidate(1) };
    story.elect(0..3, &Motion::Replace { seat: 3, candidate });
    story.tick(story.votes([0], &[Vote::Withdraw(Some(Subject::Growth))]));
    assert!(!admits(&story) && election::is_elected(&story.world, &rogue));
    assert_eq!(story.consent(1..3), 0);
    assert_eq!(story.tick(vec![story.sign(&key, HANDOVER_ID, 0, Consent::verb(&rogue))]), 0);
    assert_eq!(story.committee.founding.committees.newest().epoch(), Epoch(0));
}

#[test]
fn a_join_takes_an_added_slot_only_if_the_game_has_neither_a_record_nor_a_page_there() {
    let (story, mut storage) = (Story::of(4), MemoryStorage::default());
    let mut play = hollowmere_testing::play(&story.committee.founding.world, 1, 1);
    play.context.added_slots = 3;
    let ids @ [with_record, with_page, _vacant, _no_slot] = [1, 2, 3, 4].map(|it| IDS_MAX - it);
    let record = Entity { body: b"thing", ..Entity::default() }.begin_record(0);
    storage.set_record(with_record, record.clone());
    storage.set_page(with_page, 0, b"page".into());
    let has_joined = ids.map(|id| {
        let join =
            story.sign(&newcomer(1).0, id, 0, AccountVerb::Join { name: "Wren".into() }.encode());
        play.apply(&mut storage, &join).unwrap().is_some()
    });
    assert_eq!(has_joined, [false, false, true, false]);
    assert_eq!([storage.record(with_record), storage.record(with_page)], [Some(&record[..]), None]);
    assert_eq!(storage.page(with_page, 0).unwrap().unwrap(), b"page");
}
