//! Votes on the rules and the cap on work, in executed ticks.

use hollowmere_governance::amendment::{Amendment, SCHEDULE_ID, Schedule, voter_id};
use hollowmere_protocol::{
    Action, EntityId, FoundingRecord, Header, Inputs, Tick, WitnessId, WorldParams, keys::SecretKey,
};
use hollowmere_rules::{Failure, Hollowmere, Outcome, Recipe, VERSION_NATIVE, Verb};
use hollowmere_state::{Execute, ExecuteError, Executed, Executor, Threads, World};
use hollowmere_testing::TestCommittee;

struct Story {
    committee: TestCommittee,
    world: World,
    header: Header,
}

const NOTICE_TICKS: u64 = 3;

impl Story {
    fn of(witness_count: usize) -> Self {
        let params = WorldParams::derive(1, 1, 200, 0);
        let world =
            World::first(&Hollowmere, hollowmere_game::Context::new(&params), &Threads::ONE);
        let mut committee = TestCommittee::new(witness_count, 0, params, world.roots());
        let mut record = FoundingRecord::clone(&committee.founding);
        record.notice_ticks = NOTICE_TICKS as u32;
        committee.founding = record.check().unwrap().into();
        Self { header: committee.founding.first_header(), committee, world }
    }

    fn vote(&self, witness: WitnessId, sequence: u64, version: u32, first_tick: Tick) -> Action {
        self.vote_for(witness, sequence, Amendment { version, first_tick, tick_work: 0 })
    }

    fn vote_for(&self, witness: WitnessId, sequence: u64, amendment: Amendment) -> Action {
        let key = self.committee.keys[usize::from(witness)].ed25519();
        let verb = amendment.verb().into();
        Action::sign(&self.committee.founding, key, voter_id(witness), sequence, Tick(50), verb)
    }

    fn votes(&self, count: WitnessId, sequence: u64, version: u32, tick: Tick) -> Vec<Action> {
        (0..count).map(|witness| self.vote(witness, sequence, version, tick)).collect()
    }

    fn tick(&mut self, actions: Vec<Action>) -> Result<Executed, ExecuteError> {
        let executor = Executor::new(self.committee.founding.clone(), &Hollowmere, Threads::ONE);
        let executed = executor.execute(&self.world, &self.header, &Inputs::new(actions))?;
        self.world = executed.world.clone();
        self.header = executed.header;
        Ok(executed)
    }

    fn idle_until(&mut self, tick: Tick) {
        while self.header.tick < tick {
            self.tick(vec![]).unwrap();
        }
    }

    fn receipts_for(&mut self, actions: Vec<Action>) -> usize {
        self.tick(actions).unwrap().receipts.iter().count()
    }

    fn version_at(&self, tick: Tick) -> u32 {
        Schedule::from_record(self.world.record(SCHEDULE_ID).as_deref(), &self.committee.founding)
            .version_at(tick)
    }

    /// Runs a tick in which a citizen tries the recipe that version 2 adds.
    fn knows_the_woven_cloak(&mut self) -> bool {
        let verb = Verb::Craft { recipe: Recipe::WovenCloak, times: 1 }.encode().into();
        let key = SecretKey::of_founding_citizen(1, 0);
        let craft =
            Action::sign(&self.committee.founding, &key, 0, self.header.tick.0, Tick(50), verb);
        let receipts = self.tick(vec![craft]).unwrap().receipts;
        let outcome = Outcome::decode(&receipts.iter().next().unwrap().1.outcome);
        outcome.unwrap() != Outcome::Failed(Failure::Malformed)
    }
}

#[test]
fn forty_three_equal_votes_change_the_rules_at_the_tick_they_name_and_42_do_not() {
    let mut story = Story::of(64);
    assert_eq!(story.receipts_for(story.votes(42, 0, 2, Tick(7))), 42);
    story.tick(vec![story.vote(42, 0, 2, Tick(8))]).unwrap();
    assert_eq!(story.version_at(Tick(100)), 1);
    let adopting = story.tick(vec![story.vote(42, 1, 2, Tick(7))]).unwrap();
    assert_eq!(adopting.deltas.iter().count(), 0, "votes are not part of any scene");
    story.idle_until(Tick(5));
    assert!(!story.knows_the_woven_cloak());
    assert_eq!(story.header.tick, Tick(6));
    assert!(story.knows_the_woven_cloak());
}

#[test]
fn a_vote_counts_once_in_its_ticks_and_only_under_its_witness_s_key() {
    let mut story = Story::of(4);
    let (old, new) = (story.vote(0, 0, 2, Tick(90)), story.vote(0, 1, 1, Tick(90)));
    assert_eq!(story.receipts_for(vec![old.clone(), story.vote(0, 0, 2, Tick(91))]), 1);
    assert_eq!(story.receipts_for(vec![new.clone()]), 1);
    let (founding, key) = (&story.committee.founding, story.committee.keys[1].ed25519());
    let sign = |citizen, expiry, verb| Action::sign(founding, key, citizen, 0, expiry, verb);
    let verb = || old.verb.clone();
    let void = vec![
        sign(voter_id(2), Tick(50), verb()),
        sign(voter_id(4), Tick(50), verb()),
        sign(SCHEDULE_ID, Tick(50), verb()),
        sign(EntityId::MAX, Tick(50), verb()),
        sign(voter_id(1), Tick(2), verb()),
        sign(voter_id(1), Tick(104), verb()),
        sign(voter_id(1), Tick(50), "junk".into()),
        old.clone(),
        new,
    ];
    assert_eq!(story.receipts_for(void), 0);
}

#[test]
fn an_amendment_can_be_called_off_until_it_is_in_force_and_never_reaches_back() {
    let mut story = Story::of(4);
    story.tick(story.votes(3, 0, 2, Tick(1))).unwrap();
    assert_eq!(story.version_at(Tick(100)), 1, "its tick had come already");
    story.tick(story.votes(3, 1, 2, Tick(9))).unwrap();
    story.tick(story.votes(3, 2, 0, Tick(0))).unwrap();
    assert_eq!(story.version_at(Tick(100)), 1, "called off");
    story.tick(story.votes(3, 3, 2, Tick(8))).unwrap();
    story.idle_until(Tick(7));
    story.tick(story.votes(3, 4, 0, Tick(0))).unwrap();
    story.tick(story.votes(3, 5, 1, Tick(40))).unwrap();
    assert_eq!(story.version_at(Tick(100)), 2, "in force since tick 8");
}

/// 22 honest votes stand for a long time and look harmless. The 21 cheats add theirs in `tick`.
fn ambush(tick: Tick) -> Story {
    let mut story = Story::of(64);
    story.tick(story.votes(22, 0, VERSION_NATIVE + 1, Tick(40))).unwrap();
    story.idle_until(tick - 1);
    let cheats = (43..64).map(|cheat| story.vote(cheat, 0, VERSION_NATIVE + 1, Tick(40)));
    assert_eq!(story.receipts_for(cheats.collect()), 21);
    story
}

#[test]
fn the_deciding_vote_must_leave_the_notice_however_old_the_others_are() {
    for tick in 40 - NOTICE_TICKS..40 {
        ambush(Tick(tick)).idle_until(Tick(41));
    }
    assert_eq!(ambush(Tick(39 - NOTICE_TICKS)).version_at(Tick(40)), VERSION_NATIVE + 1);
}

#[test]
fn a_quorum_calls_an_amendment_off_in_any_tick_of_its_notice() {
    let Amendment { version, first_tick, .. } = Amendment::NONE;
    for tick in 40 - NOTICE_TICKS..40 {
        for (against, version_after) in [(42, VERSION_NATIVE + 1), (43, 1)] {
            let mut story = ambush(Tick(39 - NOTICE_TICKS));
            story.idle_until(Tick(tick - 1));
            story.tick(story.votes(against, 1, version, first_tick)).unwrap();
            assert_eq!(story.version_at(Tick(40)), version_after);
        }
    }
}

#[test]
fn an_adopted_amendment_cannot_be_brought_forward_or_exchanged_without_notice() {
    let mut story = Story::of(4);
    story.tick(story.votes(3, 0, 2, Tick(9))).unwrap();
    story.tick(story.votes(3, 1, 2, Tick(2 + NOTICE_TICKS))).unwrap();
    story.idle_until(Tick(8 - NOTICE_TICKS));
    story.tick(story.votes(3, 2, 3, Tick(9))).unwrap();
    assert_eq!([8, 9].map(|tick| story.version_at(Tick(tick))), [1, 2]);
}

#[test]
fn a_quorum_changes_the_cap_within_its_range_and_a_later_version_keeps_it() {
    let mut story = Story::of(4);
    let founding = story.committee.founding.clone();
    let (usual, range) = (founding.tick_work, founding.tick_work_range());
    let mut caps_after = |count, version, tick_work, first_tick| {
        let (choice, sequence) = (Amendment { version, first_tick, tick_work }, story.header.tick);
        story.tick((0..count).map(|id| story.vote_for(id, sequence.0, choice)).collect()).unwrap();
        let schedule = Schedule::from_record(story.world.record(SCHEDULE_ID).as_deref(), &founding);
        [first_tick - 1, first_tick].map(|tick| schedule.tick_work_at(tick))
    };
    let (least, most) = (*range.start(), *range.end());
    assert_eq!(caps_after(3, 0, least - 1, Tick(9)), [usual; 2]);
    assert_eq!(caps_after(3, 0, most + 1, Tick(9)), [usual; 2]);
    assert_eq!(caps_after(2, 0, most, Tick(9)), [usual; 2]);
    assert_eq!(caps_after(3, 0, most, Tick(4 + NOTICE_TICKS)), [usual; 2]);
    assert_eq!(caps_after(3, 0, most, Tick(9)), [usual, most]);
    for _ in 6..9 {
        caps_after(0, 0, 0, Tick(9));
    }
    assert_eq!(caps_after(3, 2, 0, Tick(20)), [most; 2]);
    assert_eq!([19, 20].map(|tick| story.version_at(Tick(tick))), [1, 2]);
}

#[test]
fn a_build_that_lacks_the_version_stops_at_its_first_tick() {
    let mut story = Story::of(4);
    let version = VERSION_NATIVE + 1;
    story.tick(story.votes(3, 0, version, Tick(5))).unwrap();
    story.idle_until(Tick(4));
    assert_eq!(
        story.tick(vec![]).unwrap_err(),
        ExecuteError::UnknownRules { tick: Tick(5), version }
    );
}
