//! What the verbs of recovery cost a tick for each unit of their price, beside verbs that were there before:
//! `cargo run --release -p hollowmere-state --example guardians [THREADS]`

use hollowmere_governance::upgrades::{UPGRADES_ID, record_with_next};
use hollowmere_protocol::{
    EntityId, Header, Inputs, Tick, Upgrade, WorldParams,
    account::{Account, AccountVerb},
    keys::PublicKey,
    recovery::{CLOCK_ID, Clock, Guardians, RecoveryVerb},
};
use hollowmere_rules::{Hollowmere, Verb};
use hollowmere_state::{Execute, Executor, Threads, World};
use hollowmere_testing::{Deed, TestCommittee, first_world};
use std::time::Instant;

const COUNT: u32 = 20_000;

struct Bench {
    executor: Executor,
    world: World,
    header: Header,
}

impl Bench {
    /// Times a tick in which each citizen sends one verb, and goes on from it.
    fn tick(&mut self, name: &str, verb: impl Fn(EntityId) -> Vec<u8>) {
        let tick = self.header.tick.0 + 1;
        let deed = |citizen| {
            let key =
                Account::of_record(&self.world.record(citizen).unwrap()).unwrap().keys[0].public;
            Deed { citizen, key, sequence: tick, expiry: tick, verb: verb(citizen) }.action()
        };
        let inputs = Inputs::new((0..COUNT).map(deed).collect());
        let runs = (0..7).map(|_| {
            let began = Instant::now();
            let executed = self.executor.execute(&self.world, &self.header, &inputs).unwrap();
            (began.elapsed(), executed)
        });
        let (time, executed) = runs.min_by_key(|run| run.0).unwrap();
        let each = |count: usize| time.as_secs_f64() * 1e6 / count as f64;
        let outcome = hex::encode(&executed.receipts.of(9)[0].outcome);
        let (action, unit) = (each(inputs.len()), each(executed.work));
        println!("{name:44} {action:5.2} us an action {unit:5.2} us a unit  outcome {outcome:.4}");
        (self.world, self.header) = (executed.world, executed.header);
    }
}

fn main() {
    let threads = std::env::args().nth(1).map_or(1, |count| count.parse().unwrap());
    let params = WorldParams::derive(1, COUNT, 2 * COUNT, 0);
    let upgrades = (0..Upgrade::NEWEST.0)
        .fold(None, |old: Option<Vec<u8>>, _| Some(record_with_next(old.as_deref(), Tick(0))));
    let world = first_world(&params).with_record(UPGRADES_ID, upgrades.unwrap());
    // The same citizens count as ones who have joined, and so can be guardians.
    let params = WorldParams { citizens: 0, entities: COUNT, ..params };
    let founding = TestCommittee::new(4, 0, params, world.roots()).founding;
    let header = founding.first_header();
    let executor = Executor::new(founding, &Hollowmere, Threads::new(threads));
    let mut bench = Bench { executor, world, header };

    let key = |number: u8| PublicKey([number; 32]);
    let retract = |_| Verb::Retract.encode();
    let next = |id: EntityId, step: u32| (id + 997 * step) % COUNT;
    let naming = |id| Guardians::new((1..=7).map(|step| next(id, step)).collect(), 4, 16);
    bench.tick("retract, the cheapest verb", retract);
    bench.tick("name seven guardians", |id| RecoveryVerb::NameGuardians(naming(id)).encode());
    let clock = Clock { open: 1_000, ..Clock::default() };
    bench.world = bench.world.with_record(CLOCK_ID, clock.record());
    bench.tick("retract, with seven guardians", retract);
    for step in 1..=7 {
        bench.tick(&format!("approval number {step}, in one chain"), |id| {
            let ward = next(id, COUNT - step);
            RecoveryVerb::ApproveRecovery { ward, key: key(step as u8) }.encode()
        });
    }
    bench.tick("retract, with seven approvals", retract);
    bench.tick("approve one stranger", |_| {
        RecoveryVerb::ApproveRecovery { ward: 0, key: key(9) }.encode()
    });
    bench.tick("attack the next citizen", |id| Verb::Attack { creature: next(id, 1) }.encode());
    for number in 10..17 {
        bench
            .tick("add a key", |_| AccountVerb::AddKey { key: key(number), owner: false }.encode());
    }
    bench.tick("approve, with all keys and approvals", |id| {
        RecoveryVerb::ApproveRecovery { ward: next(id, COUNT - 1), key: key(99) }.encode()
    });
    bench.tick("retract, with all keys and approvals", retract);
    bench.tick("name seven, with all keys", |id| {
        RecoveryVerb::NameGuardians(Guardians { needed: 1, ..naming(id) }).encode()
    });
    bench.tick("cancel", |_| RecoveryVerb::CancelRecovery.encode());
}
