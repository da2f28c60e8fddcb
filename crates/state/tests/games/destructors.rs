//! A game with a destructor that panics while its call is undone. Rust aborts at that.

use super::Story;
use hollowmere_game::{Applied, Call, Context, EntityId, Game, Ledger, WorldParams};
use hollowmere_protocol::keys::SecretKey;
use hollowmere_state::{Execute, is_panic_of_rules};
use hollowmere_testing::{Deed, replica};
use std::{
    env, panic,
    process::{self, Command, Output},
    thread,
};

const IN_CHILD: &str = "HOLLOWMERE_TEST_DESTRUCTOR";

struct Coins;

impl Drop for Coins {
    fn drop(&mut self) {
        panic!("coins were not paid in");
    }
}

#[derive(Debug)]
struct Purse;

impl Game for Purse {
    fn name(&self) -> &'static str {
        "purse"
    }

    fn first(&self, _: &Context, _: EntityId, _: &mut dyn Ledger) {}

    fn join(&self, _: &Context, _: EntityId, _: &str, _: &mut dyn Ledger) -> Vec<u8> {
        Vec::new()
    }

    fn apply(&self, _: &Context, call: &Call, _: &mut dyn Ledger) -> Applied {
        let coins = Coins;
        let outcome = vec![call.verb[1]];
        std::mem::forget(coins);
        Applied { outcome, ..Applied::default() }
    }
}

/// Runs the calling test again in a process of its own, which executes a verb that is too short.
fn execute_in_a_child() -> Output {
    if env::var_os(IN_CHILD).is_none() {
        let mut child = Command::new("sh");
        child.args(["-c", "ulimit -c 0; exec \"$@\"", "--"]).arg(env::current_exe().unwrap());
        child.args(["--exact", "--nocapture", thread::current().name().unwrap()]);
        return child.env(IN_CHILD, "1").output().unwrap();
    }
    panic::set_hook(Box::new(|panic| _ = is_panic_of_rules(panic)));
    let world = WorldParams::derive(5, 2, 900, 0);
    let key = SecretKey::of_founding_citizen(world.seed, 1).public();
    let inputs = replica::inputs([Deed { citizen: 1, key, sequence: 7, expiry: 1, verb: vec![1] }]);
    let story = Story::new(&Purse, world, "", 1);
    story.executor.execute(&story.world, &story.header, &inputs).unwrap();
    process::exit(0)
}

#[test]
fn an_abort_by_a_destructor_names_the_action_and_the_line() {
    let said = String::from_utf8(execute_in_a_child().stderr).unwrap();
    assert!(said.contains("in tick 1, citizen 1's action 7 (verb 01)"), "{said}");
    assert!(said.contains("destructors.rs:"), "{said}");
}

/// Known issue: see `journal/bugs/destructor-aborts-the-node.md`.
#[test]
#[should_panic(expected = "SIGABRT")]
fn a_destructor_that_panics_while_its_call_is_undone_stops_nothing() {
    let status = execute_in_a_child().status;
    assert!(status.success(), "{status}");
}
