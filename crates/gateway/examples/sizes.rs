//! Weighs receipt proofs at the peak's size: by citizen, as they are, and by position in the tick.

#[path = "../tests/stage/mod.rs"]
mod stage;

use hollowmere_protocol::{Domain, TickRecord, encode, merkle::Tree};
use hollowmere_state::testing::{Load, Traffic};
use std::time::Instant;

fn main() {
    let mut stage = stage::Stage::new(64, 400_000, 0);
    let load = Load::uneven(40_000, 18_000);
    let mut traffic = Traffic::new(&stage.ticks[0].world, &stage.founding.world, load, 9);
    let mut online = Vec::new();
    for tick in 1..=8 {
        let inputs = traffic.inputs(&stage.ticks.last().unwrap().world, tick);
        stage.advance(inputs.to_vec());
        let saved = stage.ticks.last().unwrap();
        let executed = saved.executed.as_ref().unwrap();
        traffic.handle_executed(executed);
        online.extend(inputs.iter().map(|it| it.citizen));
        online.sort();
        online.dedup();
        if tick < 6 {
            continue;
        }
        let receipts = &executed.receipts;
        let mean = |sizes: Vec<usize>| sizes.iter().sum::<usize>() / sizes.len();
        let (idle, busy): (Vec<u32>, Vec<u32>) =
            online.iter().partition(|&&id| receipts.of(id).is_empty());
        let size = |ids: &[u32]| {
            mean(ids.iter().map(|&id| encode(&receipts.prove(id).proof).len()).collect())
        };
        let dense = Tree::build(
            8,
            (0..).zip(receipts.iter().map(|it| Domain::RECEIPTS.hash_encoded(it.1))).collect(),
        );
        let by_position = |width: u32| {
            mean(
                (0..17_000)
                    .map(|at| encode(&dense.prove(&Vec::from_iter(at..at + width))).len())
                    .collect(),
            )
        };
        let proofs: Vec<_> = idle.iter().map(|&id| (id, receipts.prove(id))).collect();
        let started = Instant::now();
        proofs.iter().for_each(|(id, proof)| proof.verify(*id, &executed.header).unwrap());
        let verify = started.elapsed() / proofs.len() as u32;
        let record = TickRecord::new(saved.certified.certificate().clone(), inputs, receipts);
        let started = Instant::now();
        record.receipts().unwrap();
        println!(
            "by citizen: idle {} B, acting {} B ({} acting), checked in {verify:?}; by position: one {} B, two {} B; receipt {} B; entity proof {} B; rebuilt in {:?}",
            size(&idle),
            size(&busy),
            busy.len(),
            by_position(1),
            by_position(2),
            mean(receipts.iter().map(|it| encode(it.1).len()).collect()),
            mean(busy.iter().map(|&id| encode(&saved.world.prove_entity(id)).len()).collect()),
            started.elapsed()
        );
    }
}
