//! What a change to one scene costs a witness and a player, in microseconds of processor time.
//!
//! `cargo run --release -p hollowmere-state --example scenes`. With the argument `floods`, what
//! hostile crowds cost a player in bytes. journal/scenes.md has the figures.

use hollowmere_protocol::{
    Action, ActionBody, Area, CrowdMeter, Header, Inputs, Scene, Tick, WorldParams,
    account::AccountVerb,
    encode,
    keys::{SecretKey, Signature},
};
use hollowmere_rules::{self as rules, Hollowmere, Verb};
use hollowmere_state::{Execute, Executed, Executor, Threads, World};
use hollowmere_testing::{Load, TestCommittee, Traffic, first_world};
use rustix::time::{ClockId, clock_gettime};

const AREA: Area = Area { x: 0, y: 0 };

fn main() {
    if std::env::args().any(|argument| argument == "floods") {
        return floods();
    }
    println!("citizens  changed  witness: tick  player: delta  player: whole scene");
    for size in [100, 7_000, 12_000, 215_000] {
        crowd(size);
    }
    usual_mix();
}

/// The least of some runs, since a busy machine only ever adds time.
fn micros<T>(run_count: u32, mut work: impl FnMut() -> T) -> f64 {
    (0..run_count).map(|_| timed(&mut work).1).fold(f64::MAX, f64::min)
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
    };
    let started = now();
    let result = std::hint::black_box(work());
    (result, now() - started)
}

fn crowd(size: u32) {
    let params = WorldParams { citizen_slots: size, ..WorldParams::derive(1, 0, 183, 0) };
    let first = first_world(&params);
    let founding = TestCommittee::new(4, 0, params, first.roots()).founding;
    let executor = Executor::new(founding.clone(), &Hollowmere, Threads::ONE);
    let execute = |world: &World, header: &Header, inputs: &Inputs| {
        executor.execute(world, header, inputs).expect("there is no disk")
    };
    let joins = inputs(0..size, 0, &AccountVerb::Join { name: "Aldwyn".into() });
    let Executed { world, header, .. } = execute(&first, &founding.first_header(), &joins);
    let scene = world.scene(AREA);
    let whole = scene.whole();
    let whole_us = micros(20, || Scene::default().apply(&whole).map(|it| it.hash()));
    for count in [0, 1, 100, size] {
        // A prime stride picks ids that are scattered over the trie.
        let ids = (0..count).map(|at| (u64::from(at) * 7919 % u64::from(size)) as u32);
        let moves = inputs(ids, 1, &Verb::Move { to: rules::Tile::in_area(AREA, 2, 16) });
        let run_count = (200_000 / (count + 1)).clamp(3, 200);
        let witness_us = micros(run_count, || execute(&world, &header, &moves));
        let delta = execute(&world, &header, &moves).deltas.get(AREA).cloned().unwrap_or_default();
        assert_eq!(delta.changes().count(), count as usize);
        let player_us = micros(run_count, || scene.apply(&delta).map(|it| it.hash()));
        println!("{size:>8} {count:>8} {witness_us:>14.1} {player_us:>14.1} {whole_us:>20.1}");
    }
}

fn inputs(
    ids: impl Iterator<Item = u32>,
    sequence: u64,
    verb: &impl borsh::BorshSerialize,
) -> Inputs {
    let key = SecretKey::from_seed(&[1; 32]).public();
    let action = |citizen| {
        let verb = hollowmere_protocol::encode(verb).into();
        let body =
            ActionBody { world: [0; 4], citizen, key, sequence, expiry: Tick(sequence + 50), verb };
        Action { body, signature: Signature([0; 64]) }
    };
    Inputs::new(ids.map(action).collect())
}

/// A quarter of the full world under a quarter of the peak, with 7,000 in a crowd and without.
fn usual_mix() {
    let params = WorldParams::derive(1, 100_000, 750_000, 0);
    let first = first_world(&params);
    let founding = TestCommittee::new(4, 0, params, first.roots()).founding;
    let executor = Executor::new(founding.clone(), &Hollowmere, Threads::ONE);
    for crowd in [0, 7_000] {
        let (mut world, mut header) = (first.clone(), founding.first_header());
        let load = Load { crowd, ..Load::uneven(10_000, 4_500) };
        let mut traffic = Traffic::new(&world, &params, load, 1);
        let (mut witness, mut player, mut empty) = (Vec::new(), Vec::new(), Vec::new());
        let (mut busiest, mut busiest_bytes, mut changed_count) = (Vec::new(), 0, 0);
        for tick in 1..=400 {
            let inputs = traffic.inputs(&world, Tick(tick));
            let (executed, witness_us) = timed(|| executor.execute(&world, &header, &inputs));
            let executed = executed.expect("there is no disk");
            let changed = traffic.handle_executed(&executed);
            if tick > 350 {
                witness.push(witness_us);
                empty.push(timed(|| executor.execute(&world, &header, &Inputs::default())).1);
                let follow = |(area, delta)| {
                    micros(3, || world.scene(area).apply(delta).map(|it| it.hash()))
                };
                let all: f64 = executed.deltas.iter().map(follow).sum();
                player.push(all / executed.deltas.iter().len() as f64);
                let delta = executed.deltas.get(AREA).expect("it is the busiest area");
                busiest.push(follow((AREA, delta)));
                busiest_bytes += delta.0.len();
                changed_count += changed;
            }
            (world, header) = (executed.world, executed.header);
        }
        let [witness, empty, player, busiest] =
            [witness, empty, player, busiest].map(|mut times| {
                times.sort_by(f64::total_cmp);
                times[times.len() / 10]
            });
        println!(
            "usual mix, crowd of {crowd}, lowest tenth: tick {witness:.0}, empty tick {empty:.0}, player for each \
             changed scene {player:.1}, for the busiest {busiest:.0} ({} kbit/s, {} bytes whole); {}% changed state",
            busiest_bytes * 8 / (50 * 600),
            world.scene(AREA).length(),
            changed_count / (50 * 45),
        );
    }
}

/// Citizens from 1 up are the attacker's, and 0 is a player in the corner who only watches.
fn floods() {
    let (near, far) = (rules::Area { x: 0, y: 0 }, rules::Area { x: 2, y: 2 });
    let travel = |ids, tick, area| inputs(ids, tick, &Verb::Travel { area }).to_vec();
    let shout = |ids, tick| inputs(ids, tick, &Verb::Say { text: "s".repeat(100) }).to_vec();
    type Flood<'a> = &'a dyn Fn(u64) -> Vec<Action>;
    let floods: [(&str, u32, Flood); 4] = [
        ("11,900 shout in every tick", 11_900, &|tick| shout(1..11_900, tick)),
        ("215,000 shout, 12,000 in a tick", 215_000, &|tick| {
            let first = (tick % 17) as u32 * 12_000;
            shout(first + 1..first + 12_001, tick)
        }),
        ("2,000 of 12,001 come and go", 12_001, &|tick| {
            let walkers = travel(
                2_001 + tick as u32 % 10 * 1_000..3_001 + tick as u32 % 10 * 1_000,
                tick,
                near,
            );
            [walkers, travel(1..2_001, tick, [near, far][tick as usize % 2])].concat()
        }),
        ("11,900 shout, go and come", 11_900, &|tick| match tick % 9 {
            0 => shout(1..11_900, tick),
            step => travel(1..11_900, tick, [near, far][step as usize % 2]),
        }),
    ];
    for (name, size, flood) in floods {
        let params = WorldParams { citizen_slots: size, ..WorldParams::derive(1, 0, 183 * 9, 0) };
        let mut world = first_world(&params);
        let founding = TestCommittee::new(4, 0, params, world.roots()).founding;
        let (mut header, executor) =
            (founding.first_header(), Executor::new(founding, &Hollowmere, Threads::new(3)));
        let (mut meter, mut lengths) = (CrowdMeter::default(), Vec::new());
        for tick in 1..=622 {
            let inputs = match tick {
                1 => inputs(0..size, tick, &AccountVerb::Join { name: "n".repeat(24) }),
                2 => Inputs::new(travel(0..size, tick, near)),
                _ => Inputs::new(flood(tick)),
            };
            let executed = executor.execute(&world, &header, &inputs).expect("there is no disk");
            (world, header) = (executed.world, executed.header);
            if tick > 1 {
                let held = (tick > 2).then_some((AREA, &executed.deltas));
                lengths.push(encode(&world.surroundings((AREA, 3), 0, held, &mut meter)).len());
            }
        }
        let kbit_s = lengths.iter().sum::<usize>() * 8 / (600 * lengths.len());
        let longest = lengths.iter().max().expect("there were ticks");
        println!(
            "{name}: {kbit_s} kbit/s, longest {longest} bytes, last thinning {}",
            meter.thinning()
        );
    }
}
