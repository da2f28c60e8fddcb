//! Executing the agenda's ticks, and settling each against its certificate.

use super::{Event, Running, since_boundary};
use crate::{
    life::{Error, Stranded, scribe::Write},
    pipeline::{Done, Settled},
};
use hollowmere_network::{
    Runtime,
    time::{self, Instant, Now},
};
use hollowmere_protocol::Tick;
use hollowmere_state::ExecuteError;
use std::{sync::Arc, time::Duration};

/// History and the keeper may lag this far before execution waits for them.
const UNKEPT_TICKS_MAX: u64 = 256;

impl<E: Runtime> Running<'_, E> {
    pub(super) fn execute(&mut self) {
        let history_lags = self.pipeline.base_tick() > self.kept.borrow().tick + UNKEPT_TICKS_MAX;
        if self.executing
            || self.stopped.is_some()
            || history_lags
            || self.pipeline.awaits_record(&self.agenda)
        {
            return;
        }
        let Some(job) = self.pipeline.next_job(&self.agenda) else { return };
        let (executor, founding) = (self.life.config.executor.clone(), self.life.founding.clone());
        let threads = self.life.config.threads.clone();
        self.executing = true;
        self.work.push(self.life.context.child("execute").shared(true).spawn(|clock| async move {
            // One reading of the wall clock, since the time that a tick took counts towards a leader's deadline.
            let began = time::now(&clock);
            let since = |tick, at: Option<Instant>| {
                let at = at.unwrap_or_else(|| time::instant(&clock));
                since_boundary(&founding, tick, began)
                    + (at.as_ms() as i64 - began.instant.as_ms() as i64)
            };
            Event::Executed(threads.run(|| job.run(&*executor, since)))
        }));
    }

    pub(super) async fn handle_executed(
        &mut self,
        Done { runs, error }: Done,
    ) -> Result<Option<Stranded>, Error> {
        self.executing = false;
        for run in runs {
            let (header, from_cut) = (run.header(), run.from_cut);
            if self.pipeline.handle_run(run) && from_cut {
                self.life.seat.iter_mut().for_each(|seat| seat.voice.preview(header));
            }
        }
        match error {
            None => {}
            Some((ExecuteError::Damaged(damaged), world)) => {
                let is_mended =
                    self.life.snapshots.mend(&self.life.peers, &world, &damaged).await?;
                if !is_mended {
                    return Ok(Some(self.stranded(self.pipeline.base_tick(), None)));
                }
            }
            Some((error @ ExecuteError::UnknownRules { tick, .. }, _)) => {
                // A tick that is only proposed may yet be undone, and the amendment with it.
                if tick == self.pipeline.base_tick() + 1 {
                    tracing::error!(%error, "this witness stops signing");
                    self.stopped = Some(error.to_string());
                } else {
                    self.life.context.sleep(Duration::from_millis(20)).await;
                }
            }
        }
        Ok(None)
    }

    /// Follows the agenda, and moves the base over every tick whose certificate matches.
    pub(super) fn settle(&mut self, now: Now) -> Option<Stranded> {
        let finals = self.pipeline.handle_agenda(&self.agenda);
        finals.iter().for_each(|&tick| self.stamp(tick, now, |stages| &mut stages.ordered));
        let mut settled = Vec::new();
        let mut stranded = None;
        while let Some(next) = self.pipeline.poll_settled() {
            match next {
                Settled::Certified(mut run, certified) => {
                    run.stages.certified =
                        Some(since_boundary(&self.life.founding, certified.tick(), now));
                    if let Some(ours) =
                        self.doubted.take().filter(|ours| ours.header != certified.header)
                    {
                        self.note_divergence(certified.tick());
                        self.life.report_divergence(
                            ours,
                            run.executed.world.clone(),
                            certified.header,
                        );
                    }
                    (self.moved_at, self.diverged) = (now.instant, false);
                    self.lag.handle_base_moved();
                    settled.push((run, certified));
                }
                Settled::Forked(certified) => {
                    let why = format!(
                        "the certificate of tick {} contradicts the tick before it",
                        certified.tick()
                    );
                    if self.stopped.is_none() {
                        tracing::error!("{why}: over a third of the witnesses cheated or forgot");
                        let both = serde_json::json!([**self.pipeline.base().1, *certified]);
                        self.life.write_report(format!("fork-{}.json", certified.tick()), || both);
                    }
                    self.stopped = Some(why);
                    break;
                }
                // A passing fault is cured by executing again. Anything else needs the quorum's state.
                Settled::Diverged(run) if self.diverged => {
                    stranded = Some(self.stranded(run.header().tick, Some(run.executed)));
                }
                Settled::Diverged(run) => {
                    self.note_divergence(run.header().tick);
                    self.doubted = Some(run.executed);
                }
            }
        }
        let (undone, base) = (self.pipeline.take_undone(), self.pipeline.base_tick());
        if let Some(seat) = &mut self.life.seat {
            finals.into_iter().for_each(|tick| seat.voice.attester.handle_final(tick));
            undone.into_iter().for_each(|tick| seat.voice.attester.handle_undone(tick));
            settled.last().into_iter().for_each(|_| seat.voice.attester.handle_saved(base));
        }
        if !settled.is_empty() {
            self.life.learn(base);
        }
        for (run, certified) in settled {
            let is_in_history = self.local.contains(&certified.tick());
            let _ = self.write.send(Write::Certified { run, certified, is_in_history });
        }
        self.local = self.local.split_off(&(base + 1));
        if let Some(run) = self.pipeline.run_mut(base + 1) {
            self.life.outlets.upcoming.send_if_modified(|old| {
                let is_new = old.as_ref().is_none_or(|old| old.executed.header != run.header());
                let (inputs, executed) = (run.inputs.clone(), run.executed.clone());
                *old = Some(Arc::new(crate::Upcoming { inputs, executed }));
                is_new
            });
        }
        stranded
    }

    fn note_divergence(&mut self, tick: Tick) {
        if !std::mem::replace(&mut self.diverged, true) {
            tracing::error!(tick = tick.0, "this witness's hash differs from the quorum's");
            self.life.outlets.status.send_modify(|status| status.divergences += 1);
        }
    }
}
