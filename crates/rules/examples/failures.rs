//! What a full tick costs if every action does the same costly thing. Takes a number of threads.

#![expect(clippy::disallowed_types, reason = "it times the rules, and is no part of them")]

use hollowmere_game::{Applied, Call, Context, Entity, Game, Ledger, WorldParams};
use hollowmere_protocol::{FoundingRecord, account::Account};
use hollowmere_state::{Execute, Executor, Threads, World, is_panic_of_rules};
use hollowmere_testing::{Deed, TestCommittee, replica};
use std::{panic, sync::Arc, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACTIONS: u32 = 160_000;
const KINDS: [&str; 6] = ["write", "panic", "overspend", "create", "set a timer", "count"];

#[derive(Debug)]
struct Costly;

impl Game for Costly {
    fn name(&self) -> &'static str {
        "costly"
    }

    fn strict_since(&self) -> Option<u32> {
        Some(1)
    }

    fn first(&self, _: &Context, _: u32, _: &mut dyn Ledger) {}

    fn join(&self, _: &Context, _: u32, _: &str, _: &mut dyn Ledger) -> Vec<u8> {
        Vec::new()
    }

    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied {
        let (id, counter) = (call.citizen, context.world.citizen_slots);
        ledger.set_entity(id, &Entity::unseen(&[1; 100]));
        match KINDS[usize::from(call.verb[0])] {
            "panic" => panic!("citizen {id} has found a bug"),
            "overspend" => while ledger.entity(id).is_some() {},
            "create" => _ = ledger.create(&Entity::unseen(b"new")),
            "set a timer" => ledger.wake(id, 100 + u64::from(id % 1_000)),
            "count" => ledger.set_entity(counter, &Entity::unseen(&id.to_le_bytes())),
            _ => {}
        }
        Applied::default()
    }
}

fn main() {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |it| _ = (!is_panic_of_rules(it)).then(|| print(it))));
    let threads = Threads::new(std::env::args().nth(1).map_or(2, |it| it.parse().unwrap()));
    let params = WorldParams::derive(1, ACTIONS, ACTIONS, 0);
    let world = World::first(&Costly, Context::new(&params), &threads);
    let record = FoundingRecord::clone(&TestCommittee::new(4, 0, params, world.roots()).founding);
    let founding = Arc::new(FoundingRecord { game: "costly".into(), ..record }.check().unwrap());
    let executor = Executor::new(founding.clone(), &Costly, threads);
    for (tag, kind) in (0..).zip(KINDS) {
        let inputs = replica::inputs((0..ACTIONS).map(|citizen| {
            let key = Account::of_record(&world.record(citizen).unwrap()).unwrap().keys[0].public;
            Deed { citizen, key, sequence: 0, expiry: 1, verb: vec![tag] }
        }));
        let times_ms = [(); 3].map(|()| {
            let started = Instant::now();
            let executed = executor.execute(&world, &founding.first_header(), &inputs).unwrap();
            assert_eq!(executed.receipts.iter().len(), inputs.len());
            started.elapsed().as_millis()
        });
        println!("{kind}: {times_ms:?} ms");
    }
}
