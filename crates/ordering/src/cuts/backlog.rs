//! The rule against censorship rests on a rate. A third of the lanes give their backlogs to a bare
//! quorum, and a witness that lacks it all must fetch each lane's assured bytes in every tick. This
//! runs the shipped [`Lane`](crate::lanes::Lane), [`Wants`] and [`Serving`] against that load.

use crate::{
    lanes::{BATCHES_MAX, Batch, BatchBody, Claim, Head},
    message::Wanted,
    pace::Pace,
    serving::Serving,
    testing::Scene,
    wants::{Name, Wants},
};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{Action, WitnessId};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use std::{collections::VecDeque, sync::Arc};

/// The longest chain that a lane may have waiting, of batches of about this size.
fn backlog(scene: &Scene, lane: WitnessId, batch_bytes: usize) -> Vec<Arc<Batch>> {
    let mut action = scene.actions(1).remove(0);
    action.body.verb = vec![0; Action::BYTES_PER_WORK - Action::HEAD_BYTES].into();
    let actions = vec![action; batch_bytes / Action::BYTES_PER_WORK];
    let (namespace, key) =
        (Batch::namespace(scene.founding.committees.founders()), &scene.keys[usize::from(lane)]);
    let mut chain = Vec::<Arc<Batch>>::new();
    for _ in 0..BATCHES_MAX {
        let empty = scene.batch(lane, chain.last().map_or(Head::default(), |it| it.head), 0);
        let body = BatchBody { actions: actions.clone(), ..BatchBody::clone(&empty) };
        chain.push(Arc::new(Batch::seal(&namespace, key.ed25519(), body)));
    }
    chain
}

/// How many batches arrive too late for a leader to have named them before voters complain.
fn late_count(witness_count: usize, batch_bytes: usize) -> usize {
    let mut scene = Scene::with_share(witness_count, 96_000 / witness_count as u32);
    let (founding, pace) = (scene.founding.clone(), Pace::default());
    let (cheats, me) = (0..founding.faults_max() as WitnessId, witness_count as WitnessId - 1);
    let chains = Vec::from_iter(cheats.clone().map(|lane| backlog(&scene, lane, batch_bytes)));
    let claimers = Vec::from_iter(0..founding.quorum() as WitnessId);
    for (lane, chain) in scene.lanes.iter_mut().zip(&chains) {
        for &from in &claimers {
            let claims = chain.iter().map(|batch| Claim::of(batch, true)).collect();
            lane.claims.handle_report(from, claims, Instant::default());
        }
    }
    let size = chains[0][0].bytes.len();
    let per_tick = Serving::assured_bytes(&founding) / size;
    let needed_at = |batch: &Batch| {
        let place = batch.parent.height as usize;
        let bytes = size * (place % per_tick + 1);
        let first_tick = Instant::default() + (pace.inclusion(bytes) - pace.settling(bytes));
        first_tick + founding.tick_length() * (place / per_tick) as u32
    };

    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(1);
    let mut servings = Vec::from_iter(claimers.iter().map(|_| Serving::new(&founding)));
    let (mut wants, mut answers) =
        (Wants::new(witness_count), VecDeque::<(Instant, WitnessId, Arc<Batch>)>::new());
    let mut late_count = chains.len() * BATCHES_MAX;
    for now in (0..25_000).step_by(10).map(Instant::from_ms) {
        while let Some((_, peer, batch)) = answers.pop_front_if(|(at, ..)| *at <= now) {
            if wants.take(Name::Batch(batch.lane, batch.head), peer, now).is_some() {
                late_count -= usize::from(now <= needed_at(&batch));
                scene.lanes[usize::from(batch.lane)].hold(batch, 0);
            }
        }
        for lane in cheats.clone() {
            for head in scene.lanes[usize::from(lane)].to_fetch(now) {
                wants.want(Wanted::Batches { lane, head, above: head.height - 1 }, true, None, now);
            }
        }
        for (peer, wanted) in wants.poll(now, pace.resend(), rng, |_| claimers.clone()) {
            for wanted in wanted.into_iter().filter(|_| !cheats.contains(&peer)) {
                let Wanted::Batches { lane, head, .. } = wanted else { continue };
                if servings[usize::from(peer)].spend(me, size, now) {
                    let batch = &chains[usize::from(lane)][head.height as usize - 1];
                    answers.push_back((now + pace.hops(2), peer, batch.clone()));
                }
            }
        }
    }
    late_count
}

#[test]
fn up_to_16_witnesses_fetch_what_voters_demand_in_time() {
    for witness_count in [4, 7, 13, 16] {
        let late_counts = [10_000, 43_000, 120_000].map(|bytes| late_count(witness_count, bytes));
        assert_eq!(late_counts, [0; 3], "{witness_count} witnesses");
    }
}

#[test]
fn so_do_22_and_64() {
    let late_counts = |count| [10_000, 43_000, 60_000].map(|bytes| late_count(count, bytes));
    assert_eq!([22, 64].map(late_counts), [[0; 3]; 2]);
}
