//! Prints what one input costs to hash, and one action to decode, sort, receipt and verify.
//!
//! `cargo run --release -p hollowmere-protocol --example costs -- hashes | actions [count] [threads] | signatures`

use bytes::Bytes;
use hollowmere_protocol::{
    Action, ActionBody, Domain, Hash, Inputs, Receipt, Receipts, Tick, decode, encode,
    keys::{PublicKey, SecretKey, Signature},
    merkle,
};
use hollowmere_state::Threads;
use hollowmere_testing::TestCommittee;
use rand::{random, random_range};
use std::{hint::black_box, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let number = |at, default| std::env::args().nth(at).map_or(default, |it| it.parse().unwrap());
    match std::env::args().nth(1).as_deref() {
        Some("hashes") => hashes(),
        Some("actions") => actions(number(2, 45_000), &Threads::new(number(3, 1))),
        Some("signatures") => signatures(),
        _ => eprintln!("say `hashes`, `actions` or `signatures`"),
    }
}

/// The result is dropped after the clock has stopped.
fn time<T>(name: &str, count: usize, mut work: impl FnMut() -> T) {
    let mut times = [0.0; 21].map(|_| {
        let start = Instant::now();
        let _result = black_box(work());
        start.elapsed().as_nanos() as f64 / count as f64
    });
    times.sort_by(f64::total_cmp);
    println!("{name:40} {:9.1} ns (from {:.1} to {:.1})", times[10], times[0], times[20]);
}

fn hashes() {
    for lengths in [61..80, 80..200, 250..450, 1_024..4_096] {
        let inputs = Vec::from_iter((0..4_096).map(|_| vec![7; random_range(lengths.clone())]));
        let inputs = Vec::from_iter(inputs.iter().map(Vec::as_slice));
        let together = || Vec::from_iter(inputs.chunks(256).map(|it| Domain::PAGE.hash_each(it)));
        time(&format!("{lengths:?} bytes in lanes"), inputs.len(), together);
        let alone = || Vec::from_iter(inputs.iter().map(|it| Domain::PAGE.hash(it)));
        time(&format!("{lengths:?} bytes alone"), inputs.len(), alone);
    }
    let families = vec![[Hash(random()); 4]; 4_096];
    time("a node", families.len(), || Vec::from_iter(families.chunks(256).map(merkle::parents)));
}

/// Some citizens act far more often than others.
fn citizen(online: usize) -> u32 {
    (random::<f64>().powf(1.5) * online as f64) as u32 * 4
}

fn actions(count: usize, threads: &Threads) {
    let actions = Vec::from_iter((0..count as u64).map(|sequence| {
        let (citizen, verb) = (citizen(2 * count), vec![1; random_range(3..12)].into());
        let key = PublicKey(Domain::PAGE.hash_encoded(&citizen).0);
        let body = ActionBody { world: [0; 4], citizen, key, sequence, expiry: Tick(9), verb };
        Action { body, signature: Signature([3; 64]) }
    }));
    let batches = || Vec::from_iter(actions.chunks(200).map(|it| Bytes::from(encode(it))));
    time("encode", count, batches);
    let batches = batches();
    time("decode", count, || Vec::from_iter(batches.iter().map(|it| decode::<Vec<Action>>(it))));
    time("take_list", count, || {
        Vec::from_iter(batches.iter().map(|it| Action::take_list(&mut it.clone())))
    });
    time("id", count, || Vec::from_iter(actions.iter().map(Action::id)));
    time("ids", count, || Action::ids(&actions));
    time("Inputs::of", count, || Inputs::of(&actions));
    let lists = Vec::from_iter(actions.chunks(200));
    time("Inputs::of_on", count, || Inputs::of_on(threads, &lists));
    let inputs = Inputs::of(&actions);
    time("root", count, || inputs.root());
    time("root_on", count, || inputs.root_on(threads));
    let outcome = &[2; 11][..];
    let applied = || inputs.iter().map(|it| (it, Bytes::from_static(outcome))).collect();
    let receipts = || Receipts::new(Receipt::of_each(applied()));
    time("Receipts::new", count, receipts);
    time("Receipts::from_outcomes", count, || {
        Receipts::from_outcomes(threads, &inputs, |_| Some(outcome))
    });
    let receipts = receipts();
    time("prove", count, || {
        actions.iter().for_each(|it| drop(black_box(receipts.prove(it.citizen))))
    });
}

fn signatures() {
    let founding = &*TestCommittee::of(4).founding;
    let signed = |count: u32, signers: u32| {
        Vec::from_iter((0..count).map(|at| {
            let key = SecretKey::of_founding_citizen(1, at % signers);
            Action::sign(founding, &key, at % signers, at.into(), Tick(9), vec![1; 5].into())
        }))
    };
    let check = |pool: &[Action]| assert!(Action::check_all(pool, founding, &mut rand::rng()));
    let actions = signed(16_384, 16_384);
    for size in [1, 2, 3, 4, 8, 24, 128, 512, 2_048, 4_096, 16_384] {
        let actions = &actions[..size * (1_024 / size).max(1)];
        time(&format!("pools of {size}"), actions.len(), || actions.chunks(size).for_each(check));
    }
    let actions = signed(4_096, 512);
    time("a pool of 4096 by 512 signers", actions.len(), || check(&actions));
}
