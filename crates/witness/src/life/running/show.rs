//! What leaves the loop: saved ticks for players, progress for ordering, and status.

use super::{Running, since_boundary};
use crate::{
    Phase, SavedTick,
    life::{brake, keeper::Keep, voice::Informed},
};
use hollowmere_network::{
    Runtime,
    time::{Now, UnixMs},
};
use hollowmere_ordering::{Progress, Standing};
use hollowmere_protocol::Tick;
use hollowmere_state::amendment::{SCHEDULE_ID, Schedule};
use std::{sync::Arc, time::Duration};

/// Once the next tick is this late, the status speaks of a halt.
const HALT: Duration = Duration::from_millis(2_500);

impl<E: Runtime> Running<'_, E> {
    /// Their records are on the disk, so players may see them.
    pub(super) fn handle_saved(&mut self, ticks: Vec<SavedTick>, now: Now) {
        let ordering =
            self.life.seat.as_ref().map(|seat| seat.status.borrow().clone()).unwrap_or_default();
        for mut saved in ticks {
            let stages = &mut saved.stages;
            stages.saved = Some(since_boundary(&self.life.founding, saved.certified.tick(), now));
            (stages.spread_ms, stages.check_ms) = (ordering.spread_ms, ordering.check_ms);
            let saved = Arc::new(saved);
            let expired = self.recent.push(saved.clone());
            if !expired.is_empty() {
                self.life.snapshots.keep_recent(self.recent.ticks.len());
            }
            self.life.snapshots.offer(saved.world.clone(), saved.certified.clone());
            let _ = self.keep.send(Keep { saved, expired });
        }
        self.show();
    }

    pub(super) fn show(&mut self) {
        let mut shown = self.recent.clone();
        shown.ticks.retain(|saved| saved.certified.tick() >= self.first_shown);
        if shown.ticks.is_empty() {
            shown.ticks = self.life.outlets.recent.borrow().ticks.clone();
        }
        self.life.outlets.recent.send_replace(Arc::new(shown));
    }

    fn saved_tick(&self) -> Tick {
        self.recent.newest().expect("there is always one").certified.tick()
    }

    pub(super) fn publish_progress(&mut self, now: Now) {
        let known = self.life.known();
        let informed = match &mut self.life.seat {
            Some(seat) => seat.voice.poll_informed(known, seat.status.borrow().remembers),
            // A follower's sources may be as stale as its own disk, so it must see the world move.
            None => Informed {
                to_vote: false,
                to_serve: now.instant_at(UnixMs(self.life.founding.boundary_ms(known)))
                    > self.life.started_at,
            },
        };
        let current = informed.to_serve
            && self.saved_tick() >= self.life.shown_before.max(self.first_shown)
            && self.serving.poll(self.saved_tick(), known, now.instant)
            && self.stopped.is_none();
        if std::mem::replace(&mut self.recent.current, current) != current {
            self.show();
        }
        // Cheats could certify a tick and leave the one before it open. Executing is then enough to vote.
        let executed = self.pipeline.executed_tick();
        let goal = if executed >= known { known } else { self.life.within_reach(now.instant) };
        let caught_up = informed.to_vote && self.voting.poll(executed, goal, now.instant);
        let saved = self.pipeline.base_tick();
        let progress = Progress {
            saved,
            tick_work: self.cap_wanted(),
            execute_ms: self.recent.newest().and_then(|it| it.stages.execute_ms()).unwrap_or(0),
            needed_after: saved.max(self.life.history.newest()),
            keep_after: self.kept.borrow().tick.saturating_sub(self.recent.spare_ticks()),
            caught_up,
            consent: *self.life.outlets.consent.lock(),
        };
        self.life.progress.send_if_modified(|old| std::mem::replace(old, progress) != progress);
    }

    fn cap_wanted(&self) -> u32 {
        let (founding, (world, base)) = (&self.life.founding, self.pipeline.base());
        // What a lane says after this tick's certificate goes into the next cut, and binds the one after.
        let schedule = Schedule::from_record(world.record(SCHEDULE_ID), founding);
        let cap = schedule.tick_work_at(base.tick() + 2);
        let newest = self.recent.newest();
        let timed = newest.and_then(|it| it.executed.as_ref().zip(it.stages.execute_ms()));
        let (work, execute_ms) = timed.map_or((0, 0), |(executed, ms)| (executed.work, ms));
        brake::for_processor(cap, founding.tick_ms, work, execute_ms)
            .min(brake::for_disk(cap, self.kept.borrow().page_bytes))
    }

    pub(super) fn publish_status(&mut self, now: Now) {
        self.life.promises.forget_through(self.kept.borrow().tick);
        self.life.publish_clock_error(now);
        let next = self.pipeline.base_tick() + 1;
        let halted = self.is_overdue(HALT, now);
        let ordering = self.life.seat.as_ref().map(|seat| seat.status.borrow().clone());
        let ordering = ordering.as_ref();
        let phase = match (&self.stopped, ordering.map(|ordering| ordering.standing)) {
            (Some(why), _) => Phase::Stopped(why.clone()),
            _ if self.diverged => Phase::Diverged,
            (_, Some(Standing::Twin)) => Phase::Twin,
            (_, Some(Standing::Forgot)) => Phase::Forgot,
            _ if self.life.known() >= next && !self.recent.current => Phase::CatchingUp,
            _ if halted && self.doubted.is_some() => Phase::SplitVote,
            _ if halted => Phase::NoQuorum,
            (_, Some(Standing::Joining)) => Phase::Joining,
            (_, Some(Standing::Voting)) => Phase::Signing,
            (_, None) if self.recent.current => Phase::Following,
            (_, None) => Phase::CatchingUp,
        };
        self.life.publish_phase(phase, next - 1);
        self.life.outlets.status.send_modify(|status| {
            status.leader = ordering.map(|ordering| ordering.leader);
            status.work = ordering.map(|ordering| ordering.work);
            status.ordered = ordering.map_or(next - 1, |ordering| ordering.ordered);
            (status.executed, status.saved) = (self.pipeline.executed_tick(), self.saved_tick());
            status.attested = status.attested.max(self.attested);
            status.peers = self
                .life
                .seat
                .as_ref()
                .map_or(Vec::new(), |seat| seat.voice.peer_statuses(now.instant));
        });
    }
}
