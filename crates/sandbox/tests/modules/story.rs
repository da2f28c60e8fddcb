//! A world in memory under any rules, and modules to play it with.

use hollowmere_game::{Call, Context, Subject, WorldParams};
use hollowmere_protocol::{FoundingRecord, Header, Inputs, account::Account};
use hollowmere_rules::Verb;
use hollowmere_sandbox::Module;
use hollowmere_state::{
    CallLedger, Described, Discipline, Ending, Entry, Execute, Executed, Executor, Hint, Loader,
    Rulebook, Rules, Threads, World,
};
use hollowmere_testing::{Deed, TestCommittee, replica};
use std::{fmt, sync::Arc};

/// What `cargo xtask modules` has left in `target/`.
pub fn built(name: &str) -> Vec<u8> {
    let folder = "../../target";
    let wasm = std::fs::read(format!("{}/{folder}/{name}.wasm", env!("CARGO_MANIFEST_DIR")));
    wasm.expect("run `cargo xtask modules` first")
}

pub fn load(wasm: &[u8]) -> &'static Module {
    Box::leak(Box::new(Module::load(wasm).unwrap()))
}

/// A module whose `apply` runs `body`, and answers with the 16 bytes at address 48. Its inbox is at 1,024.
/// `wake` shows all of its first memory, as the pages of entity 0. Its other entries do nothing.
pub fn handmade(items: &str, body: &str) -> Vec<u8> {
    let text = format!(
        r#"(module
            (import "hollowmere1" "set_page" (func $set_page (param i32 i32 i32 i32)))
            (data (i32.const 0) "\10\00\00\00\02\00\00\00\01\00\00\00\00\00\00\00\01x")
            (data (i32.const 32) "\30\00\00\00\10\00\00\00")
            {items}
            (memory 4)
            (global (export "inbox") i32 (i32.const 1024))
            (func $apply (local $a i32) (local $b i32) (local $c i32) (local $d i32) {body})
            (func (export "run") (param $entry i32) (result i32) (local $page i32)
                (if (i32.eq (local.get $entry) (i32.const 5)) (then (call $apply)))
                (if (i32.eq (local.get $entry) (i32.const 7)) (then (loop
                    (call $set_page (i32.const 0) (local.get $page)
                        (i32.shl (local.get $page) (i32.const 12)) (i32.const 4096))
                    (local.tee $page (i32.add (local.get $page) (i32.const 1)))
                    (br_if 0 (i32.lt_u (i32.shl (memory.size) (i32.const 4)))))))
                (select (i32.const 32) (i32.const 0) (local.get $entry))))"#
    );
    wat::parse_str(text).unwrap_or_else(|error| panic!("{error}"))
}

/// A module whose calls with a ledger go through a function.
pub struct Observed {
    module: &'static Module,
    call: Box<Observer>,
}

type Observer =
    dyn Fn(&Module, &Context, &mut Entry, &mut dyn CallLedger, &mut u64) -> Ending + Sync;

impl Observed {
    pub fn leak(
        module: &'static Module,
        call: impl Fn(&Module, &Context, &mut Entry, &mut dyn CallLedger, &mut u64) -> Ending
        + Sync
        + 'static,
    ) -> &'static Self {
        Box::leak(Box::new(Self { module, call: Box::new(call) }))
    }
}

impl fmt::Debug for Observed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.module.fmt(f)
    }
}

impl Rules for Observed {
    fn call(
        &self,
        context: &Context,
        entry: &mut Entry,
        ledger: &mut dyn CallLedger,
        fuel: &mut u64,
    ) -> Ending {
        (self.call)(self.module, context, entry, ledger, fuel)
    }

    fn hint(&self, context: &Context, calls: &[Call], hints: &mut [Hint]) {
        self.module.hint(context, calls, hints);
    }

    fn describe(&self, context: &Context, subject: Subject, units: u32) -> Described {
        self.module.describe(context, subject, units)
    }

    fn check(&self, context: &Context) -> Result<(), String> {
        self.module.check(context)
    }

    fn discipline(&self, version: u32) -> Discipline {
        self.module.discipline(version)
    }

    fn migrates(&self, version: u32) -> bool {
        self.module.migrates(version)
    }
}

/// The first rules run the versions below this one, and the second the rest.
#[derive(Debug)]
struct Succession(&'static dyn Rules, u32, &'static dyn Rules);

impl Loader for Succession {
    fn rules(&self, version: u32, _: Option<&World>) -> Option<&dyn Rules> {
        Some(if version < self.1 { self.0 } else { self.2 })
    }
}

pub fn succession(
    old: &'static dyn Rules,
    from: u32,
    new: &'static dyn Rules,
) -> Rulebook<'static> {
    Rulebook::Loader(Box::leak(Box::new(Succession(old, from, new))))
}

pub struct Story {
    pub committee: TestCommittee,
    pub executor: Executor,
    pub world: World,
    pub header: Header,
}

impl Story {
    /// The world has the usual cap on work.
    pub fn new(rules: &'static dyn Rules, context: Context, threads: usize) -> Self {
        let (rulebook, threads) = (succession(rules, 0, rules), Threads::new(threads));
        let world = World::first(rulebook, context, &threads);
        let mut committee = TestCommittee::new(4, 0, *context.world, world.roots());
        let mut record = FoundingRecord::clone(&committee.founding);
        (record.rules_version, record.game_params) = (context.version, context.params.into());
        committee.founding = Arc::new(record.check().unwrap());
        let executor = Executor::new(committee.founding.clone(), rulebook, threads);
        Self { header: committee.founding.first_header(), committee, executor, world }
    }

    pub fn params(&self) -> &WorldParams {
        &self.committee.founding.world
    }

    /// For the next tick: each citizen's verb, as often as that citizen is named.
    pub fn inputs(&self, verbs: impl IntoIterator<Item = (u32, impl Into<Vec<u8>>)>) -> Inputs {
        let expiry = self.header.tick.0 + 1;
        let mut counts = vec![0; self.params().citizens as usize];
        replica::inputs(verbs.into_iter().map(|(citizen, verb)| {
            let account = Account::of_record(&self.world.record(citizen).unwrap()).unwrap();
            counts[citizen as usize] += 1;
            let sequence = 16 * expiry + counts[citizen as usize];
            Deed { citizen, key: account.keys[0].public, sequence, expiry, verb: verb.into() }
        }))
    }

    pub fn tick(&mut self, inputs: &Inputs) -> Executed {
        let executed = self.executor.execute(&self.world, &self.header, inputs).unwrap();
        (self.world, self.header) = (executed.world.clone(), executed.header);
        executed
    }
}

type Verbs = Vec<(u32, Vec<u8>)>;

/// Ticks that make the verbs of version 5 as costly as they can be. Each has a name, and one action for each of
/// `count` citizens. All succeed if `count` is a multiple of 4 and over 256.
pub fn costly_social_ticks(count: u32) -> Vec<(&'static str, Verbs)> {
    let tick = |name, verb: &dyn Fn(u32) -> (u32, Verb)| {
        (name, (0..count).map(verb).map(|(id, verb)| (id, verb.encode())).collect())
    };
    let letter = |to, length| Verb::Letter { to, sealed: vec![7; length] };
    let mut ticks = vec![tick("claims", &|id| {
        let digit = |place: u32| char::from(b"abcefghknoprstxy"[(id >> (4 * place) & 15) as usize]);
        let handle = "m".repeat(15) + &String::from_iter((0..5).map(digit));
        (id, Verb::ClaimHandle { handle })
    })];
    // Each id goes to the front of the list, which moves all others.
    ticks.extend((0..15).map(|round| {
        let citizens = Vec::from_iter((0..62).map(|at| u32::MAX - 59 * round - at));
        let (citizens, is_on) = (&citizens, true);
        tick("mutes", &|id| (id, Verb::Mute { citizens: citizens.clone(), is_on }))
    }));
    let others = |id: u32, step: u32| (id + 4 * step) % count;
    ticks.push(tick("subscriptions", &|id| {
        (id, Verb::Subscribe { citizen: others(id, 1), is_on: true })
    }));
    ticks.extend((1..=64).map(|step| {
        tick("friends", &|id| (id, Verb::Befriend { citizen: others(id, step), is_on: true }))
    }));
    // A mailbox of short letters has the most to look through, and a long one then pushes three out.
    for (name, length, steps) in [("short letters", 108, 1..33), ("long letters", 247, 33..35)] {
        ticks.extend(steps.map(|step| tick(name, &|id| (others(id, step), letter(id, length)))));
    }
    let length = |id| if id % 16 < 4 { 247 } else { 108 };
    ticks.push(tick("letters to one", &|id| (id, letter(0, length(id)))));
    ticks.push(tick("visits", &|id| (id, Verb::Visit { citizen: others(id, 1) })));
    ticks
}
