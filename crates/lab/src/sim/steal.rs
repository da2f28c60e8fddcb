//! A host that takes a machine's cores away, each by itself and in spells. The guest cannot see that, so it moves no
//! thread off a core that stands still, and every hand-over between threads can meet one.

use std::{
    ops::Range,
    pin::Pin,
    time::{Duration, SystemTime},
};

use commonware_runtime::{Clock, deterministic::Context};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

const CORES: usize = 4;
/// As on rented machines: `journal/bugs/stolen-cores-in-a-bare-quorum.md`.
const STALL_MS: Range<u64> = 20..150;
/// A task that is woken so soon again has kept its thread busy.
const BUSY: Duration = Duration::from_millis(3);

pub type Stall = Pin<Box<dyn Future<Output = ()> + Send>>;

pub struct Thief {
    clock: Context,
    /// Of each core's time, below 100.
    pub percent: u32,
    /// By core, the stall that is under way or next.
    stalls: [Range<SystemTime>; CORES],
    rng: Xoshiro256PlusPlus,
}

/// The core on which a task last ran, and when.
#[derive(Clone, Copy)]
pub struct Seat(usize, SystemTime);

impl Thief {
    pub fn new(clock: Context, percent: u32, seed: u64) -> Self {
        let now = clock.current();
        let rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { clock, percent, stalls: [(); CORES].map(|()| now..now), rng }
    }

    /// Finds a task that was woken its core. Returns what it must wait for, if that stands still.
    pub fn wake(&mut self, seat: &mut Option<Seat>) -> Option<Stall> {
        let now = self.clock.current();
        let kept = seat.filter(|&Seat(_, ran_at)| now <= ran_at + BUSY);
        let core = kept.map_or_else(|| self.rng.random_range(0..CORES), |Seat(core, _)| core);
        let stall = &mut self.stalls[core];
        while stall.end <= now {
            let [run, stop] = [100 - self.percent, self.percent].map(|part| {
                Duration::from_millis(self.rng.random_range(STALL_MS)) * part / self.percent
            });
            *stall = stall.end + run..stall.end + run + stop;
        }
        let until = stall.contains(&now).then_some(stall.end);
        *seat = Some(Seat(core, until.unwrap_or(now)));
        Some(Box::pin(self.clock.sleep_until(until?)))
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, Supervisor, deterministic};

    use super::*;

    #[test]
    fn a_busy_task_loses_the_stolen_part_of_its_time() {
        deterministic::Runner::default().start(async |context| {
            let (mut thief, mut seat) = (Thief::new(context.child("thief"), 75, 1), None);
            let (began_at, mut lost) = (context.current(), Duration::ZERO);
            while context.current() < began_at + Duration::from_secs(30) {
                let woken_at = context.current();
                futures::future::OptionFuture::from(thief.wake(&mut seat)).await;
                lost += context.current().duration_since(woken_at).unwrap();
                context.sleep(Duration::from_millis(1)).await;
            }
            assert!((21..=23).contains(&lost.as_secs()), "{lost:?}");
        });
    }
}
