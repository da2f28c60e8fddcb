//! The rule against censorship rests on a rate. A third of the lanes give their backlogs to a bare
//! quorum, and a witness that lacks it all must fetch each lane's assured bytes in every tick. This
//! runs the shipped [`Lane`], [`Wants`] and [`Serving`] against that load,
//! and against all that such lanes can make an honest leader name at once.

use super::Cut;
use crate::{
    lanes::{BATCHES_MAX, Batch, BatchBody, Claim, Head, Lane},
    message::Wanted,
    pace::Pace,
    serving::Serving,
    testing::Scene,
    wants::{Name, Wants},
};
use hollowmere_host::time::{Instant, Now, UnixMs};
use hollowmere_protocol::{Action, Tick, WitnessId};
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
    let cheats = 0..founding.faults_max() as WitnessId;
    let chains = Vec::from_iter(cheats.map(|lane| backlog(&scene, lane, batch_bytes)));
    claim(&mut scene, &chains, founding.quorum());
    let size = chains[0][0].bytes.len();
    let per_tick = Serving::assured_bytes(&founding) / size;
    let needed_at = |batch: &Batch| {
        let place = batch.parent.height as usize;
        let bytes = size * (place % per_tick + 1);
        let first_tick = Instant::default() + (pace.inclusion(bytes) - pace.settling(bytes));
        first_tick + founding.tick_length() * (place / per_tick) as u32
    };

    let arrivals = fetch(&mut scene, &chains, founding.quorum(), |lane, now| lane.to_fetch(now));
    let in_time = arrivals.iter().filter(|(batch, at)| *at <= needed_at(batch));
    chains.len() * BATCHES_MAX - in_time.count()
}

/// When each batch of the first lanes' `chains` reaches the last witness, which wants the `heads` of
/// each lane. The first `claimer_count` claim them all, and only the honest among those answer.
fn fetch(
    scene: &mut Scene,
    chains: &[Vec<Arc<Batch>>],
    claimer_count: usize,
    mut heads: impl FnMut(&mut Lane, Instant) -> Vec<Head>,
) -> Vec<(Arc<Batch>, Instant)> {
    let (founding, pace) = (scene.founding.clone(), Pace::default());
    let (cheats, me) = (0..chains.len() as WitnessId, founding.size() as WitnessId - 1);
    let claimers = Vec::from_iter(0..claimer_count as WitnessId);
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(1);
    let mut servings = Vec::from_iter(claimers.iter().map(|_| Serving::new(&founding)));
    let (mut wants, mut answers) =
        (Wants::new(founding.size()), VecDeque::<(Instant, WitnessId, Arc<Batch>)>::new());
    let mut arrivals = Vec::new();
    for now in (0..25_000).step_by(10).map(Instant::from_ms) {
        while let Some((_, peer, batch)) = answers.pop_front_if(|(at, ..)| *at <= now) {
            if wants.take(Name::Batch(batch.lane, batch.head), peer, now).is_some() {
                arrivals.push((batch.clone(), now));
                scene.lanes[usize::from(batch.lane)].hold(batch, 0);
            }
        }
        for lane in cheats.clone() {
            for head in heads(&mut scene.lanes[usize::from(lane)], now) {
                wants.want(Wanted::Batches { lane, head, above: head.height - 1 }, true, None, now);
            }
        }
        for (peer, wanted) in wants.poll(now, pace.resend(), rng, |_| claimers.clone()) {
            for wanted in wanted.into_iter().filter(|_| !cheats.contains(&peer)) {
                let Wanted::Batches { lane, head, .. } = wanted else { continue };
                let batch = &chains[usize::from(lane)][head.height as usize - 1];
                if servings[usize::from(peer)].spend(me, batch.bytes.len(), now) {
                    answers.push_back((now + pace.hops(2), peer, batch.clone()));
                }
            }
        }
    }
    arrivals
}

/// The first `claimer_count` claim every batch.
fn claim(scene: &mut Scene, chains: &[Vec<Arc<Batch>>], claimer_count: usize) {
    for (lane, chain) in scene.lanes.iter_mut().zip(chains) {
        for from in 0..claimer_count as WitnessId {
            let claims = chain.iter().map(|batch| Claim::of(batch, true)).collect();
            lane.claims.handle_report(from, claims, Instant::default());
        }
    }
}

/// Of 64 lanes, 43 are honest and bring their part of this load. The others are full, and have
/// reached only `claimer_count` witnesses, who have just claimed them. An honest leader proposes.
///
/// Returns how many bytes of those lanes it names, and when a voter that has none of them holds all.
fn withheld(actions_per_s: usize, batch_bytes: usize, claimer_count: usize) -> (usize, u64) {
    let mut scene = Scene::with_share(64, 5_000);
    let cheat_count = scene.founding.faults_max() as WitnessId;
    let lane_bytes = actions_per_s * 3 / 5 / 64 * 131;
    let chain = |lane| match lane < cheat_count {
        true => backlog(&scene, lane, batch_bytes),
        false => backlog(&scene, lane, lane_bytes / 4)[..4].to_vec(),
    };
    let mut chains = Vec::from_iter((0..64).map(chain));
    for batch in chains.iter().flatten() {
        scene.lanes[usize::from(batch.lane)].hold(batch.clone(), 0);
    }
    chains.truncate(cheat_count.into());
    claim(&mut scene, &chains, claimer_count);
    // No batch has settled, since the claims are as new as the proposal.
    let now = Now { instant: Instant::default(), wall: UnixMs(600) };
    let first = Cut::first(scene.founding.committees.founders());
    let cut = scene.proposer().propose(&first, Tick(0), now).unwrap().cut;

    let mut voter = Scene::with_share(64, 5_000);
    let named =
        chains.iter().zip(&cut.heads).map(|(all, last)| all[..last.height as usize].to_vec());
    let named = Vec::from_iter(named);
    let mut lanes = named.iter().cycle();
    let arrivals = fetch(&mut voter, &named, claimer_count, |lane, _| {
        let heads = lanes.next().unwrap().iter().map(|batch| batch.head);
        heads.filter(|head| !lane.knows(head)).collect()
    });
    assert_eq!(arrivals.len(), named.iter().flatten().count());
    let byte_count = arrivals.iter().map(|(batch, _)| batch.bytes.len()).sum();
    (byte_count, arrivals.last().map_or(0, |(_, at)| at.as_ms()))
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

/// The cheats do not vote, so a quorum needs every voter that they have left out.
#[test]
fn at_any_load_voters_fetch_what_an_honest_leader_names_in_time_for_their_votes() {
    let pace = Pace::default();
    let allowed_ms = (pace.notarization() - pace.hops(1)).as_millis() as u64;
    for (actions_per_s, batch_bytes) in
        [(75_000, 45_000), (200_000, 120_000), (400_000, 20_000), (400_000, 90_000)]
    {
        for claimer_count in [43, 48, 55, 62] {
            let (byte_count, ms) = withheld(actions_per_s, batch_bytes, claimer_count);
            let case = (actions_per_s, batch_bytes, claimer_count);
            println!("{case:?}: {byte_count} bytes took {ms} ms");
            assert!(byte_count > 2_000_000, "only {byte_count} bytes were withheld");
            assert!(ms <= allowed_ms, "{case:?}: {byte_count} bytes took {ms} ms");
        }
    }
}

/// At 200,000 actions a second, the busiest honest lanes bring 1.4 times the median's 245 kB.
#[test]
fn a_few_voters_who_lag_keep_no_busy_lane_out_of_a_cut() {
    let (byte_count, _) = withheld(200_000, 45_000, 59);
    assert!(byte_count / 21 >= 343_000, "{byte_count}");
}
