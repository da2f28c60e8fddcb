//! Puts a certified state into the archive once in each period, so that an audit can begin there.
//!
//! States are large, and can be computed again from the ticks, so the seats take turns. A follower keeps
//! one of every period. Any tick of a period will do, so a node that restarts just takes a later one.

use crate::{Recent, SavedTick, Status};
use hollowmere_history::{Archive, ArchiveError, History, StateWriter};
use hollowmere_host::{Tasks, watch};
use hollowmere_protocol::{Founding, Hash, WitnessId};
use hollowmere_state::Damaged;
use std::{num::NonZeroU64, sync::Arc, time::Duration};
use tokio::sync::Notify;

/// A seat's turn comes once in so many periods, so 4 of 64 seats keep each state.
const TURNS_MAX: u64 = 16;
/// A state is taken about a minute into a period of a week.
const LOOKS_PER_PERIOD: u64 = 10_000;
/// After a failure the pause is this part of a period, up to the limit.
const TRIES_PER_PERIOD: u32 = 4;
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(600);

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    State(#[from] Damaged),
}

pub(crate) struct Archivist {
    pub tasks: Tasks,
    pub founding: Arc<Founding>,
    pub history: History,
    pub archive: Archive,
    pub recent: watch::Receiver<Arc<Recent>>,
    pub status: watch::Receiver<Status>,
}

impl Archivist {
    pub async fn run(self, period_ticks: NonZeroU64) {
        let founding = &self.founding;
        let look_ticks = (period_ticks.get() / LOOKS_PER_PERIOD).clamp(1, 1_000);
        let period_ms = period_ticks.get().saturating_mul(founding.tick_ms.into());
        let retry_pause = RETRY_PAUSE_MAX.min(Duration::from_millis(period_ms) / TRIES_PER_PERIOD);
        // The founding record gives the state of period 0.
        let mut done_period = 0;
        loop {
            self.tasks.sleep(Duration::from_millis(look_ticks * u64::from(founding.tick_ms))).await;
            let Some(saved) = self.recent.borrow().newest_if_current().cloned() else { continue };
            let (tick, seat) = (saved.certified.tick(), self.status.borrow().witness);
            let (period, seat_count) =
                (tick.0 / period_ticks, founding.committees.at(tick).cards().len());
            if period <= done_period || seat.is_some_and(|it| !has_turn(it, seat_count, period)) {
                continue;
            }
            match self.archive_unless_done(saved, period_ticks).await {
                Ok(()) => done_period = period,
                Err(error) => {
                    tracing::warn!(tick = tick.0, %error, "a state is not archived; a later one will be");
                    self.archive.remove_abandoned_states(&founding.id()).await;
                    self.tasks.sleep(retry_pause).await;
                }
            }
        }
    }

    async fn archive_unless_done(
        &self,
        saved: Arc<SavedTick>,
        period_ticks: NonZeroU64,
    ) -> Result<(), Failure> {
        let tick = saved.certified.tick();
        let newest = self.history.tidy_states().await?;
        if newest.is_some_and(|newest| newest.0 / period_ticks == tick.0 / period_ticks) {
            return Ok(());
        }
        let writer = self.write_parts(&saved).await;
        // The last holder of an old world frees much.
        self.tasks.compute(move || drop(saved)).await;
        writer?.finish().await?;
        tracing::info!(tick = tick.0, "a certified state is in the archive");
        Ok(())
    }

    async fn write_parts(&self, saved: &SavedTick) -> Result<StateWriter<'_>, Failure> {
        let (mut writer, mut next) = (self.history.write_state(&saved.certified), Some(0));
        while let Some(from) = next {
            // Not on idle-priority threads: reading a world takes locks that the next tick needs.
            let part;
            let world = saved.world.clone();
            (part, next) = self.tasks.compute(move || world.export_part(from)).await?;
            writer.push(part).await?;
        }
        Ok(writer)
    }
}

/// Removes what a kill, or the end of a driver's run, has left of a state. This runs beside the driver,
/// which may not get far on the disk that those parts fill, and must not wait for an archive that hangs.
pub(crate) async fn sweep(tasks: Tasks, archive: Archive, world: Hash, run_ended: Arc<Notify>) {
    loop {
        archive.remove_abandoned_states(&world).await;
        run_ended.notified().await;
        // The run's tasks take a moment to end.
        tasks.sleep(crate::RESTART_PAUSE).await;
    }
}

fn has_turn(seat: WitnessId, seat_count: usize, period: u64) -> bool {
    let turn_count = TURNS_MAX.min(seat_count as u64);
    u64::from(seat) % turn_count == period % turn_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_period_has_a_keeper_and_no_seat_has_more_than_its_share() {
        for (seat_count, keeper_counts) in [(1, 1..=1), (4, 1..=1), (17, 1..=2), (64, 4..=4)] {
            for period in 1..100 {
                let keepers = (0..seat_count).filter(|&it| has_turn(it, seat_count.into(), period));
                assert!(keeper_counts.contains(&keepers.count()));
            }
        }
    }
}
