//! Checks the signatures of arriving batches, pooled: one costs 15 µs alone, and 4 among thousands.

use super::Batch;
use commonware_runtime::Handle;
use futures::{StreamExt, stream::FuturesOrdered};
use hollowmere_host::{Runtime, time::Instant};
use hollowmere_protocol::{Committee, EpochFounding, WitnessId, keys};
use rand::CryptoRng;
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// Larger pools gain little, and keep the first batch in them waiting.
const POOL_ACTIONS_MAX: usize = 3072;
/// A smaller one is not worth a thread of its own.
const POOL_ACTIONS_MIN: usize = 256;
/// The same while nothing waits for the verdicts, and only the price of each signature counts.
const POOL_ACTIONS_MIN_AT_LEISURE: usize = 2048;
/// Lanes take turns of so much work, which is more than most send in a tick. Otherwise cheats could
/// send the leader a burst, keep every honest batch waiting behind it, and so make the leader resign.
const TURN_WORK: usize = 1024;

/// How long a batch may wait for others to share its check, while no vote waits for it.
const GATHER: Duration = Duration::from_millis(100);
/// The longest that it waits for a tick's execution to give the cores back. Players wait for that tick now.
const GATHER_BUSY: Duration = Duration::from_millis(335);
/// Closing batches come just before the boundary, and are needed one hop after it.
const GATHER_CLOSING: Duration = Duration::from_millis(25);
/// A batch is in a final cut by then, and needs no check. Checks are a third of a witness's work.
const GATHER_BEHIND: Duration = Duration::from_millis(1_200);
/// So long before a boundary the middle batches have come. From then on a full pool waits for nothing,
/// so it is checked in time to be claimed, and before the certificate and the round need the cores.
const BEFORE_BOUNDARY: Duration = Duration::from_millis(200);

/// What else goes on, and so how soon checks should begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A proposal, a vote or a final tick may depend on the next verdict.
    Hurry,
    Usual,
    /// A tick's execution needs every core.
    GiveWay,
    /// The world moves without this witness, which needs every core to draw level.
    Behind,
}

pub struct Arrival {
    pub batch: Arc<Batch>,
    pub from: WitnessId,
    pub at: Instant,
    /// The lane had a bad batch lately, so this one is checked alone, and cannot spoil a pool.
    pub suspect: bool,
}

impl Arrival {
    fn due(&self, gather: Duration) -> Instant {
        self.at + if self.batch.closing && gather < GATHER_BEHIND { GATHER_CLOSING } else { gather }
    }
}

pub struct Checker<E> {
    context: E,
    founding: Arc<EpochFounding>,
    committee: Arc<Committee>,
    threads: usize,
    /// Bounded by each lane's allowance. By turn, and then by age. Each has its place in its lane's
    /// queue, in units of work.
    waiting: VecDeque<(usize, Arrival)>,
    running: FuturesOrdered<Handle<Vec<(Arrival, bool)>>>,
}

impl<E: Runtime> Checker<E> {
    pub fn new(
        context: E,
        founding: Arc<EpochFounding>,
        committee: Arc<Committee>,
        threads: usize,
    ) -> Self {
        Self {
            context,
            founding,
            committee,
            threads,
            waiting: VecDeque::new(),
            running: FuturesOrdered::new(),
        }
    }

    pub fn push(&mut self, arrival: Arrival) {
        let turn = |place| place / TURN_WORK;
        let place = match self.waiting.iter().rfind(|(_, it)| it.batch.lane == arrival.batch.lane) {
            Some((place, last)) => place + last.batch.work.max(1),
            None => self.waiting.front().map_or(0, |&(first, _)| turn(first) * TURN_WORK),
        };
        let at = self.waiting.partition_point(|&(other, _)| turn(other) <= turn(place));
        self.waiting.insert(at, (place, arrival));
    }

    /// Gives back the waiting batches that need no check after all.
    pub fn take(&mut self, is_vouched_for: impl Fn(&Batch) -> bool) -> Vec<Arrival> {
        if !self.waiting.iter().any(|(_, it)| is_vouched_for(&it.batch)) {
            return Vec::new();
        }
        let (taken, left): (VecDeque<_>, _) =
            self.waiting.drain(..).partition(|(_, it)| is_vouched_for(&it.batch));
        self.waiting = left;
        taken.into_iter().map(|(_, arrival)| arrival).collect()
    }

    /// Starts the checks that are due, and says when the next will be. `boundary` is the next tick's.
    pub fn poll(&mut self, urgency: Urgency, boundary: Instant, now: Instant) -> Option<Instant> {
        let hurry = urgency == Urgency::Hurry;
        let gather = match urgency {
            Urgency::Hurry | Urgency::Usual => GATHER,
            Urgency::GiveWay => GATHER_BUSY,
            Urgency::Behind => GATHER_BEHIND,
        };
        while self.running.len() < self.threads {
            let waiting: usize = self.waiting.iter().map(|(_, one)| one.batch.actions.len()).sum();
            let mut due = self.waiting.iter().map(|(_, arrival)| arrival.due(gather)).min()?;
            if waiting >= POOL_ACTIONS_MIN_AT_LEISURE && urgency != Urgency::Behind {
                due = due.min(now + (boundary - now).saturating_sub(BEFORE_BOUNDARY));
            }
            if !hurry && now < due {
                return Some(due);
            }
            let share = waiting.div_ceil(self.threads - self.running.len());
            let least = if hurry { POOL_ACTIONS_MIN } else { POOL_ACTIONS_MIN_AT_LEISURE };
            let pool_size = share.clamp(least, POOL_ACTIONS_MAX);
            let mut action_count = 0;
            let fitting = self.waiting.iter().take_while(|(_, arrival)| {
                let fits = action_count <= pool_size;
                action_count += arrival.batch.actions.len().max(1);
                fits
            });
            let pool: Vec<_> = self.waiting.drain(..fitting.count()).map(|(_, it)| it).collect();
            let (founding, committee) = (self.founding.clone(), self.committee.clone());
            let job = self.context.child("check").shared(true);
            self.running.push_back(
                job.spawn(|mut rng| async move { check(pool, &founding, &committee, &mut rng) }),
            );
        }
        None
    }

    /// The next verdicts. Loses nothing if dropped while it waits.
    pub async fn next(&mut self) -> Vec<(Arrival, bool)> {
        match self.running.next().await {
            Some(Ok(verdicts)) => verdicts,
            // Either there is nothing to check, or the witness is being stopped.
            _ => std::future::pending().await,
        }
    }
}

fn check(
    pool: Vec<Arrival>,
    founding: &EpochFounding,
    committee: &Committee,
    rng: &mut impl CryptoRng,
) -> Vec<(Arrival, bool)> {
    let namespace = Batch::namespace(committee);
    let mut all_valid = |arrivals: &[&Arrival]| {
        let mut signed =
            Vec::with_capacity(arrivals.iter().map(|one| one.batch.actions.len() + 1).sum());
        arrivals.iter().all(|one| {
            one.batch.add_signatures(&mut signed, &namespace, founding, committee).is_ok()
        }) && keys::verify_all(&signed, rng)
    };
    let trusted: Vec<_> = pool.iter().filter(|one| !one.suspect).collect();
    let is_clean = all_valid(&trusted);
    let verdicts: Vec<_> =
        pool.iter().map(|one| is_clean && !one.suspect || all_valid(&[one])).collect();
    pool.into_iter().zip(verdicts).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        lanes::{BatchBody, Head},
        testing::Scene,
    };
    use commonware_runtime::{Runner, Supervisor, deterministic};

    /// One that is not a closing batch.
    fn early_batch(scene: &Scene, lane: WitnessId, action_count: usize) -> Arc<Batch> {
        let closing = scene.batch(lane, Head::default(), action_count);
        let body = BatchBody { closing: false, ..BatchBody::clone(&closing) };
        let namespace = Batch::namespace(scene.founding.committees.newest());
        Arc::new(Batch::seal(&namespace, scene.keys[usize::from(lane)].ed25519(), body))
    }

    #[test]
    fn a_full_pool_of_middle_batches_does_not_wait_for_the_closing_ones() {
        deterministic::Runner::default().start(|context| async move {
            let (scene, ms) = (Scene::with_share(4, 4_096), Instant::from_ms);
            let committee = scene.founding.committees.newest().clone();
            let mut checker = Checker::new(context, scene.founding.clone(), committee, 1);
            let (batch, at) = (scene.batch(0, Head::default(), 700), ms(390));
            let due = [(); 3].map(|()| {
                checker.push(Arrival { batch: batch.clone(), from: 0, at, suspect: false });
                checker.poll(Urgency::Usual, ms(600), at).unwrap()
            });
            assert!(due[1] > ms(400) && due[2] == ms(400), "{due:?}");
        });
    }

    #[test]
    fn early_batches_wait_just_as_long_as_a_large_tick_executes_unless_a_vote_needs_them() {
        deterministic::Runner::default().start(|context| async move {
            let (scene, ms) = (Scene::with_share(4, 4_096), Instant::from_ms);
            let (founding, batch) = (&scene.founding, early_batch(&scene, 0, 700));
            // With 3,500 actions that came at 50 ms: when the next check is due, and how many run.
            let poll = |urgency, now_ms| {
                let committee = founding.committees.newest().clone();
                let mut checker = Checker::new(context.child("it"), founding.clone(), committee, 1);
                for batch in std::iter::repeat_n(batch.clone(), 5) {
                    checker.push(Arrival { batch, from: 0, at: ms(50), suspect: false });
                }
                (checker.poll(urgency, ms(600), ms(now_ms)), checker.running.len())
            };
            assert_eq!(poll(Urgency::GiveWay, 200), (Some(ms(385)), 0));
            assert_eq!(poll(Urgency::Usual, 200), (None, 1));
            assert_eq!(poll(Urgency::Hurry, 60), (None, 1));
            assert_eq!(poll(Urgency::GiveWay, 385), (None, 1));
        });
    }

    #[test]
    fn a_witness_that_is_behind_lets_every_batch_wait_for_its_cut() {
        deterministic::Runner::default().start(|context| async move {
            let (scene, ms) = (Scene::with_share(4, 4_096), Instant::from_ms);
            let committee = scene.founding.committees.newest().clone();
            let mut checker = Checker::new(context, scene.founding.clone(), committee, 1);
            for from in 0..4 {
                let batch = scene.batch(from, Head::default(), 700);
                checker.push(Arrival { batch, from, at: ms(550), suspect: false });
            }
            assert_eq!(checker.poll(Urgency::Behind, ms(1_200), ms(1_100)), Some(ms(1_750)));
            assert_eq!(checker.take(|batch| batch.lane > 0).len(), 3);
            checker.poll(Urgency::Behind, ms(1_800), ms(1_750));
            assert_eq!(checker.next().await.len(), 1);
        });
    }

    #[test]
    fn a_burst_in_one_lane_keeps_no_other_lane_waiting() {
        deterministic::Runner::default().start(|context| async move {
            let scene = Scene::with_share(4, 4_096);
            let committee = scene.founding.committees.newest().clone();
            let mut checker = Checker::new(context, scene.founding.clone(), committee, 1);
            let [burst, honest] = [0, 1].map(|lane| scene.batch(lane, Head::default(), 400));
            for batch in std::iter::repeat_n(burst, 40).chain([honest]) {
                let (from, at) = (batch.lane, Instant::default());
                checker.push(Arrival { batch, from, at, suspect: false });
            }
            checker.poll(Urgency::Hurry, Instant::MAX, Instant::default());
            assert!(checker.next().await.iter().any(|(arrival, _)| arrival.from == 1));
        });
    }
}
