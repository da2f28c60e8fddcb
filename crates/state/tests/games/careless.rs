//! A game whose every call decodes its bytes with one function, which panics on some.

use super::Story;
use hollowmere_game::{
    Applied, Call, Context, EntityId, Game, IDS_MAX, Json, Ledger, Reads, Subject, WorldParams,
};
use hollowmere_governance::amendment::voter_id;
use hollowmere_protocol::{
    Inputs,
    account::{AccountOutcome, AccountVerb},
    keys::SecretKey,
};
use hollowmere_state::{Describer, Execute, RunningCall, check_params};
use hollowmere_testing::{Deed, replica};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Hints that were asked about the engine's actions, or that no watchdog could have named.
static STRAY_HINTS: AtomicUsize = AtomicUsize::new(0);

#[derive(Debug)]
struct Careless {
    gives_hints: bool,
}

fn argument(bytes: &[u8]) -> u8 {
    bytes[1]
}

fn note_hint(call: &Call) {
    let name = format!("citizen {}'s action {}", call.citizen, call.sequence);
    let is_named = RunningCall::all().iter().any(|it| it.call.starts_with(&name));
    let is_stray = !is_named || call.citizen >= IDS_MAX || AccountVerb::claims(call.verb);
    STRAY_HINTS.fetch_add(is_stray.into(), Relaxed);
}

impl Game for Careless {
    fn name(&self) -> &'static str {
        "careless"
    }

    fn check(&self, context: &Context) -> Result<(), &'static str> {
        (argument(context.params.as_bytes()) > 0).then_some(()).ok_or("too small")
    }

    fn first(&self, _: &Context, _: EntityId, _: &mut dyn Ledger) {}

    fn join(&self, _: &Context, _: EntityId, _: &str, _: &mut dyn Ledger) -> Vec<u8> {
        Vec::new()
    }

    fn apply(&self, _: &Context, call: &Call, _: &mut dyn Ledger) -> Applied {
        Applied { outcome: vec![argument(call.verb)], ..Applied::default() }
    }

    fn reads(&self, _: &Context, call: &Call) -> Reads {
        note_hint(call);
        Reads { entity: self.gives_hints.then(|| argument(call.verb).into()), ..Reads::default() }
    }

    fn may_settle(&self, _: &Context, call: &Call) -> bool {
        note_hint(call);
        !self.gives_hints || argument(call.verb) > 0
    }

    fn describe(&self, _: &Context, subject: Subject) -> Option<Json> {
        let (Subject::Verb(bytes) | Subject::Outcome(bytes)) = subject else { return None };
        Some(argument(bytes).into())
    }
}

static CARELESS: Careless = Careless { gives_hints: true };

/// Every second verb is too short. There are also a join and a vote.
fn inputs(world: &WorldParams) -> Inputs {
    let deed = |citizen, verb| {
        let key = SecretKey::of_founding_citizen(world.seed, citizen).public();
        Deed { citizen, key, sequence: 77_000, expiry: 1, verb }
    };
    let plays = (0..world.citizens).map(|id| deed(id, vec![1; 1 + id as usize % 2]));
    let join = deed(world.citizens, AccountVerb::Join { name: "Ada".into() }.encode());
    replica::inputs(plays.chain([join, deed(voter_id(0), vec![1, 1])]))
}

#[test]
fn a_hint_that_panics_changes_no_hash_and_stops_nothing() {
    let world = WorldParams::derive(5, 700, 900, 0);
    let inputs = inputs(&world);
    let expected = Story::new(&Careless { gives_hints: false }, world, "", 1);
    let expected = expected.executor.execute(&expected.world, &expected.header, &inputs).unwrap();
    assert_eq!(expected.receipts.of(0)[0].outcome, AccountOutcome::RulesPanicked.encode());
    assert_eq!(expected.receipts.of(1)[0].outcome, vec![1]);
    for threads in [1, 3] {
        let story = Story::new(&CARELESS, world, "", threads);
        story.executor.prefetch(&story.world, &inputs);
        let executed = story.executor.execute(&story.world, &story.header, &inputs).unwrap();
        assert_eq!(executed.header, expected.header);
    }
    assert_eq!(STRAY_HINTS.load(Relaxed), 0);
}

#[test]
fn bytes_on_which_describe_panics_are_shown_in_hex() {
    let story = Story::new(&CARELESS, WorldParams::derive(5, 2, 900, 0), "", 1);
    let describer = Describer::newest(&CARELESS, &story.committee.founding);
    assert_eq!([describer.verb(&[1, 7]), describer.verb(&[1])], [Json::from(7), "01".into()]);
    assert_eq!(describer.outcome(&[2]), "02");
}

#[test]
fn parameters_on_which_the_check_panics_are_refused() {
    let world = WorldParams::derive(5, 2, 900, 0);
    let check = |params| check_params(&CARELESS, &Context { params, ..Context::new(&world) });
    assert_eq!([check("11"), check("1\0")], [Ok(()), Err("too small".into())]);
    assert!(check("1").unwrap_err().contains("index out of bounds"));
}
