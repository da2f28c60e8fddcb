//! How the rules and the cap on work change without a referee: witnesses vote, and a quorum of equal votes amends.
//!
//! A vote is an ordinary action, signed with the Ed25519 key on the witness's card, for a citizen id
//! that the game never uses. So its signature was checked before the tick, it is part of history,
//! and anyone can get a proof of it. This lies outside the rules, so that it is the same in every
//! version. `docs/amendments.md` has the bytes.

use crate::{
    Ballot, Storage,
    ballot::{Choice, count_ballots, tagged, untagged},
    counting::Counting,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{
    Action, Committee, ENTITY_DEPTH, EntityId, Founding, FoundingRecord, IDS_MAX, Tick, WitnessId,
};
use std::fmt;

/// The entity whose record is the [`Schedule`]. It is vacant until the first amendment.
pub const SCHEDULE_ID: EntityId = (1 << (2 * ENTITY_DEPTH)) - 1;

/// In a vote, 0 for the version or the cap keeps the one in force.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserializeBounded,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Amendment {
    pub version: u32,
    pub first_tick: Tick,
    pub tick_work: u32,
}

/// The newest amendment, and the version and cap that hold until its first tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Schedule {
    pub version_before: u32,
    pub amendment: Amendment,
    pub tick_work_before: u32,
}

/// The citizen id under which a witness votes.
pub fn voter_id(witness: WitnessId) -> EntityId {
    Amendment::FIRST_ID + EntityId::from(witness)
}

/// Whether actions under this id are for the engine and not for the game.
pub fn is_reserved(citizen: EntityId) -> bool {
    citizen >= IDS_MAX
}

impl Choice for Amendment {
    const FIRST_ID: EntityId = SCHEDULE_ID - FoundingRecord::WITNESSES_MAX as EntityId;
}

impl Amendment {
    /// A vote to keep the rules in force. A quorum of these calls an adopted amendment off.
    pub const NONE: Self = Self { version: 0, first_tick: Tick(0), tick_work: 0 };

    /// Whether adoption in `tick` leaves the world's notice before the first tick.
    pub fn leaves_notice(&self, tick: Tick, founding: &Founding) -> bool {
        self.first_tick > tick.saturating_add(founding.notice_ticks.into())
    }

    pub fn verb(&self) -> Vec<u8> {
        tagged(self)
    }
}

impl fmt::Display for Amendment {
    /// What it changes.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.version, self.tick_work) {
            (version, 0) => write!(f, "version {version}"),
            (0, tick_work) => write!(f, "a cap of {tick_work}"),
            (version, tick_work) => write!(f, "version {version} with a cap of {tick_work}"),
        }
    }
}

impl Schedule {
    /// `record` is that of [`SCHEDULE_ID`].
    pub fn from_record(record: Option<&[u8]>, founding: &Founding) -> Self {
        let founded = Self::steady(founding.rules_version, founding.tick_work, Tick(0));
        record.and_then(untagged).unwrap_or(founded)
    }

    fn steady(version: u32, tick_work: u32, first_tick: Tick) -> Self {
        let amendment = Amendment { version, first_tick, tick_work };
        Self { version_before: version, amendment, tick_work_before: tick_work }
    }

    /// The cap that witnesses ask ordering for. No tick's result depends on it.
    pub fn tick_work_at(&self, tick: Tick) -> u32 {
        let Amendment { first_tick, tick_work, .. } = self.amendment;
        if tick >= first_tick { tick_work } else { self.tick_work_before }
    }

    /// The amendment that is not yet in force after `tick`, with 0 for what it keeps.
    pub fn coming(&self, tick: Tick) -> Option<Amendment> {
        let Amendment { version, first_tick, tick_work } = self.amendment;
        let changed = |new, old| if new == old { 0 } else { new };
        let version = changed(version, self.version_before);
        let tick_work = changed(tick_work, self.tick_work_before);
        (first_tick > tick).then_some(Amendment { version, first_tick, tick_work })
    }

    pub fn version_at(&self, tick: Tick) -> u32 {
        if tick >= self.amendment.first_tick { self.amendment.version } else { self.version_before }
    }

    /// Whether a quorum for `choice` in `tick` would adopt it. Any other vote for a change is void.
    pub fn may_adopt(&self, choice: Amendment, tick: Tick, founding: &Founding) -> bool {
        choice != Amendment::NONE && self.amended(choice, tick, founding).is_some()
    }

    /// What the schedule becomes if a quorum's votes name `choice` at the end of `tick`.
    ///
    /// The notice runs from this tick, however old the votes are, because cheats can hold back the
    /// deciding ones. Calling off needs no notice, since every build has the rules in force.
    fn amended(&self, choice: Amendment, tick: Tick, founding: &Founding) -> Option<Self> {
        let steady = Self::steady(self.version_at(tick), self.tick_work_at(tick), tick);
        if choice == Amendment::NONE {
            return (self.amendment.first_tick > tick).then_some(steady);
        }
        let version = match choice.version {
            0 => steady.version_before,
            version if version > steady.version_before => version,
            _ => return None,
        };
        let tick_work = match choice.tick_work {
            0 => steady.tick_work_before,
            tick_work if founding.tick_work_range().contains(&tick_work) => tick_work,
            _ => return None,
        };
        let is_change = (version, tick_work) != (steady.version_before, steady.tick_work_before);
        let amendment = Amendment { version, tick_work, ..choice };
        (is_change && choice.leaves_notice(tick, founding)).then_some(Self { amendment, ..steady })
    }
}

/// Counts a tick's votes, which are its inputs under the highest reserved ids, and gives each one's outcome.
pub(crate) fn count_votes(
    storage: &mut impl Storage,
    actions: &[Action],
    tick: Tick,
    founding: &Founding,
) -> Vec<Option<Vec<u8>>> {
    let outcomes = count_ballots::<Amendment>(storage, actions, tick, founding);
    let schedule = Schedule::from_record(storage.record(SCHEDULE_ID), founding);
    if (outcomes.iter().any(Option::is_some) || Counting::of(storage).recounts(tick, founding))
        && let Some(choice) = choice_of_quorum(storage, founding.committees.at(tick))
        && let Some(schedule) = schedule.amended(choice, tick, founding)
    {
        storage.set_record(SCHEDULE_ID, tagged(&schedule));
    }
    outcomes
}

fn choice_of_quorum(storage: &impl Storage, committee: &Committee) -> Option<Amendment> {
    let choice = |id| Some(Ballot::from_record(storage.record(voter_id(id)))?.choice);
    let choices: Vec<Amendment> = committee.witness_ids().filter_map(choice).collect();
    let support = |choice: &Amendment| choices.iter().filter(|&other| other == choice).count();
    choices.iter().copied().find(|choice| support(choice) >= committee.quorum())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Execute, ExecuteError, Executed, Executor, Threads, World};
    use hollowmere_protocol::{Header, Inputs, WorldParams, keys::SecretKey};
    use hollowmere_rules::{Failure, Hollowmere, Outcome, Recipe, VERSION_NEWEST, Verb};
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

        fn vote(
            &self,
            witness: WitnessId,
            sequence: u64,
            version: u32,
            first_tick: Tick,
        ) -> Action {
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
            let executor =
                Executor::new(self.committee.founding.clone(), &Hollowmere, Threads::ONE);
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
            Schedule::from_record(
                self.world.record(SCHEDULE_ID).as_deref(),
                &self.committee.founding,
            )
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
        story.tick(story.votes(22, 0, VERSION_NEWEST + 1, Tick(40))).unwrap();
        story.idle_until(tick - 1);
        let cheats = (43..64).map(|cheat| story.vote(cheat, 0, VERSION_NEWEST + 1, Tick(40)));
        assert_eq!(story.receipts_for(cheats.collect()), 21);
        story
    }

    #[test]
    fn the_deciding_vote_must_leave_the_notice_however_old_the_others_are() {
        for tick in 40 - NOTICE_TICKS..40 {
            ambush(Tick(tick)).idle_until(Tick(41));
        }
        assert_eq!(ambush(Tick(39 - NOTICE_TICKS)).version_at(Tick(40)), VERSION_NEWEST + 1);
    }

    #[test]
    fn a_quorum_calls_an_amendment_off_in_any_tick_of_its_notice() {
        let Amendment { version, first_tick, .. } = Amendment::NONE;
        for tick in 40 - NOTICE_TICKS..40 {
            for (against, version_after) in [(42, VERSION_NEWEST + 1), (43, 1)] {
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
            let (choice, sequence) =
                (Amendment { version, first_tick, tick_work }, story.header.tick);
            story
                .tick((0..count).map(|id| story.vote_for(id, sequence.0, choice)).collect())
                .unwrap();
            let schedule =
                Schedule::from_record(story.world.record(SCHEDULE_ID).as_deref(), &founding);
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
        let version = VERSION_NEWEST + 1;
        story.tick(story.votes(3, 0, version, Tick(5))).unwrap();
        story.idle_until(Tick(4));
        assert_eq!(
            story.tick(vec![]).unwrap_err(),
            ExecuteError::UnknownRules { tick: Tick(5), version }
        );
    }
}
