//! Rules that are not compiled in take over by vote. They never unwind, as a sandbox would not.

use super::Story;
use hollowmere_game::{
    Applied, Call, Context, Entity, EntityId, Game, Ledger, Subject, WorldParams,
};
use hollowmere_governance::amendment::{Amendment, voter_id};
use hollowmere_protocol::{Inputs, Tick, account::AccountOutcome, keys::SecretKey};
use hollowmere_state::{
    CallLedger, Described, Describer, Discipline, Ending, Entry, Execute, ExecuteError, Executor,
    Hint, Loader, Native, Rulebook, Rules, Threads, World,
};
use hollowmere_testing::{Deed, replica};

const WRITE: u8 = 0;
const TRAP: u8 = 1;
const BURN_FUEL: u8 = 2;
const READ_FOR_EVER: u8 = 3;
const REFUSE: u8 = 4;
const FORGE_OUTCOME: u8 = 5;

/// Version 1.
#[derive(Debug)]
struct Compiled;

impl Game for Compiled {
    fn name(&self) -> &'static str {
        "loaded"
    }

    fn first(&self, _: &Context, _: EntityId, _: &mut dyn Ledger) {}

    fn join(&self, _: &Context, _: EntityId, _: &str, _: &mut dyn Ledger) -> Vec<u8> {
        Vec::new()
    }

    fn apply(&self, _: &Context, _: &Call, _: &mut dyn Ledger) -> Applied {
        Applied { outcome: b"compiled".into(), ..Applied::default() }
    }
}

/// Version 2. Each action writes its citizen, and then does what its verb says.
#[derive(Debug)]
struct Module;

impl Rules for Module {
    fn call(
        &self,
        _: &Context,
        entry: &mut Entry,
        ledger: &mut dyn CallLedger,
        _: &mut u64,
    ) -> Ending {
        let Entry::Apply(call) = entry else { return Ending::Done(Applied::default()) };
        ledger.set_entity(call.citizen, &Entity::unseen(b"written"));
        let done = |outcome: &[u8]| {
            Ending::Done(Applied { outcome: outcome.into(), ..Applied::default() })
        };
        match call.verb[0] {
            TRAP => Ending::Trapped(": unreachable".into()),
            BURN_FUEL => Ending::OutOfFuel,
            READ_FOR_EVER => {
                while !ledger.has_failed() {
                    ledger.entity(call.citizen);
                }
                done(b"too late")
            }
            REFUSE => Ending::Refused,
            FORGE_OUTCOME => done(&AccountOutcome::RulesPanicked.encode()),
            _ => done(b"module"),
        }
    }

    fn hint(&self, _: &Context, _: &[Call], _: &mut [Hint]) {}

    fn describe(&self, _: &Context, _: Subject, _: u32) -> Described {
        Ok(Some("by the module".into()))
    }

    fn check(&self, _: &Context) -> Result<(), String> {
        Ok(())
    }

    fn discipline(&self, _: u32) -> Discipline {
        Discipline::Metered
    }

    fn migrates(&self, _: u32) -> bool {
        false
    }
}

#[derive(Debug)]
struct Both;

impl Loader for Both {
    fn rules(&self, version: u32, _: Option<&World>) -> Option<&dyn Rules> {
        match version {
            1 => Some(&Native(&Compiled)),
            2 => Some(&Module),
            _ => None,
        }
    }
}

/// A world after tick 12, which has voted for this version from tick 13 on.
fn before(version: u32, threads: usize) -> Story {
    let mut story = Story::new(&Compiled, WorldParams::derive(5, 700, 900, 0), "", 1);
    let founding = story.committee.founding.clone();
    story.executor =
        Executor::new(founding.clone(), Rulebook::Loader(&Both), Threads::new(threads));
    let verb = Amendment { version, first_tick: Tick(13), tick_work: 0 }.verb();
    let votes = (0..).zip(&founding.witnesses).map(|(witness, card)| {
        let citizen = voter_id(witness);
        Deed { citizen, key: card.ed25519, sequence: 0, expiry: 1, verb: verb.clone() }
    });
    story.tick(&replica::inputs(votes));
    for _ in 2..=12 {
        let executed = story.tick(&every_verb(&story));
        assert_eq!(
            executed.receipts.iter().filter(|it| it.1.outcome == b"compiled"[..]).count(),
            700
        );
    }
    story
}

/// A citizen's verb is its id modulo 6.
fn every_verb(story: &Story) -> Inputs {
    let (world, sequence) = (story.committee.founding.world, story.header.tick.0);
    replica::inputs((0..world.citizens).map(|citizen| {
        let key = SecretKey::of_founding_citizen(world.seed, citizen).public();
        Deed { citizen, key, sequence, expiry: 50, verb: vec![(citizen % 6) as u8] }
    }))
}

#[test]
fn loaded_rules_take_over_at_their_tick_and_only_a_call_that_is_done_keeps_its_writes() {
    let headers = [1, 3].map(|threads| {
        let story = before(2, threads);
        let executed = story.executor.execute(&story.world, &story.header, &every_verb(&story));
        let executed = executed.unwrap();
        for (verb, outcome) in [
            (WRITE, b"module".to_vec()),
            (TRAP, AccountOutcome::RulesPanicked.encode()),
            (BURN_FUEL, AccountOutcome::OverBudget.encode()),
            (READ_FOR_EVER, AccountOutcome::OverBudget.encode()),
            (REFUSE, AccountOutcome::RulesPanicked.encode()),
            (FORGE_OUTCOME, AccountOutcome::BrokenLimit.encode()),
        ] {
            assert_eq!(executed.receipts.of(verb.into())[0].outcome, outcome, "verb {verb}");
            let record = executed.world.record(verb.into()).unwrap();
            let is_written = Entity::of_record(&record).unwrap().body == b"written";
            assert_eq!(is_written, verb == WRITE, "verb {verb}");
        }
        assert_eq!(executed.faults[0].cause, "panicked: unreachable");
        assert_eq!(executed.faults[1].cause, "used all its 1572864 units of fuel");

        let founding = &story.committee.founding;
        let describe =
            |world| Describer::new(Some(Rulebook::Loader(&Both)), founding, world).page(&[7]);
        assert_eq!([&story.world, &executed.world].map(describe), ["07", "by the module"]);
        executed.header
    });
    assert_eq!(headers[0], headers[1]);
}

#[test]
fn a_version_that_cannot_be_loaded_stops_the_executor_before_its_first_tick() {
    let story = before(3, 1);
    let executed = story.executor.execute(&story.world, &story.header, &every_verb(&story));
    assert_eq!(executed.err(), Some(ExecuteError::UnknownRules { tick: Tick(13), version: 3 }));
}
