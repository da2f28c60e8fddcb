//! A tick's way through a witness: execute, preview, sign, assemble, save, show.

use super::{
    Error, Life, Stranded, blocking,
    feeds::{self, Fed},
    keeper::{Keep, Keeper},
    promises::Promise,
    voice::Informed,
};
use crate::{
    Phase, Recent, SavedTick, Stages,
    attester::{Assembled, Comparison},
    pace::Pace,
    pipeline::{Done, Pipeline, Run, Settled},
};
use commonware_macros::select;
use commonware_runtime::Handle;
use futures::{StreamExt, stream::FuturesUnordered};
use hollowmere_network::{Channel, Runtime, watch};
use hollowmere_ordering::{self as ordering, Agenda, Millis, Progress, Standing};
use hollowmere_protocol::{Attestation, Certified, Founding, Tick};
use hollowmere_state::{ExecuteError, Executed, Snapshot, catch_up::Wanted};
use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// Further behind than this, fetching what differs is quicker than replaying.
const REPLAY_TICKS_MAX: Tick = 400;
/// History may lag this far before execution waits for it.
const UNKEPT_TICKS_MAX: Tick = 256;
/// Batches are kept a little beyond need, for peers that are just behind.
const SPARE_TICKS: Tick = 16;
/// A certified tick that the agenda has not brought within this time is fetched from history.
const FETCH_AFTER_MS: Millis = 350;
/// If history does not bring it either, a snapshot will.
const DOWNLOAD_AFTER_MS: Millis = 8_000;
const EXECUTE_AGAIN_MS: Millis = 2_000;

enum Event {
    Executed(Done),
    Assembled(Assembled),
    AttestationsSynced(Vec<Attestation>),
    CertificatesSynced(Vec<(Run, Certified)>),
}

struct Running<'a, E> {
    life: &'a mut Life<E>,
    pipeline: Pipeline,
    agenda: Arc<Agenda>,
    recent: Recent,
    /// Results of blocking work and of syncs. Each is asked for a bounded number of times.
    events: mpsc::UnboundedSender<Event>,
    work: FuturesUnordered<Handle<Event>>,
    executing: bool,
    assembly_count: usize,
    keep: mpsc::UnboundedSender<Keep>,
    kept: watch::Receiver<Tick>,
    feed: Option<(Handle<()>, mpsc::Receiver<Fed>)>,
    /// Ticks that came from its own history, and need not be written there again.
    local: BTreeSet<Tick>,
    /// Saved ticks whose inputs no vote of its own has synced. They are shown once history has them.
    withheld: BTreeSet<Tick>,

    /// When the base last moved, and since when it has known of a certified tick beyond it.
    moved_at: Millis,
    unsettled_since: Option<Millis>,
    /// Since when such a tick has been within reach, too.
    behind_since: Option<Millis>,
    executed_again_at: Millis,
    /// Its first result for the tick after the base, if it has since come to doubt it.
    doubted: Option<Arc<Executed>>,
    diverged: bool,
    stopped: Option<String>,
    serving: Pace,
    voting: Pace,
    attested: Tick,
}

/// Runs until the state at hand will not do.
pub async fn run<E: Runtime>(life: &mut Life<E>, snapshot: Snapshot) -> Result<Stranded, Error> {
    let (world, certified) = snapshot.into_parts();
    let tick = certified.tick();
    let (keep, work) = mpsc::unbounded_channel();
    let (kept_sender, kept) = watch::channel(tick);
    let checkpoint_ticks = life.config.checkpoint_ticks.max(1);
    let keeper = Keeper {
        history: life.history.clone(),
        store: life.store.clone(),
        leisure: life.config.leisure.clone(),
        checkpoint_ticks,
        // At a random point, so that the witnesses do not all write at once.
        next_checkpoint: tick + 1 + life.context.next_u64() % checkpoint_ticks,
        work,
        kept: kept_sender,
    };
    let mut keeper = life.context.child("keeper").spawn(|context| keeper.run(context));
    life.snapshots.offer(world.clone(), certified.clone());
    life.learn(tick);
    life.seat.iter_mut().for_each(|seat| seat.voice.handle_new_base(tick));
    let first = SavedTick {
        certified: certified.clone(),
        world: world.clone(),
        executed: None,
        stages: Stages::default(),
    };
    let (events, mut inbox) = mpsc::unbounded_channel();
    let now = ordering::now(&life.context);
    let agenda = life.agenda.borrow_and_update().clone();
    let mut pipeline = Pipeline::new(world, certified);
    life.shown.drain(..).for_each(|certified| pipeline.handle_certificate(certified));
    let mut running = Running {
        pipeline,
        agenda,
        life,
        recent: Recent { ticks: [Arc::new(first)].into(), current: false },
        events,
        work: FuturesUnordered::new(),
        executing: false,
        assembly_count: 0,
        keep,
        kept,
        feed: None,
        local: BTreeSet::new(),
        withheld: BTreeSet::new(),
        moved_at: now,
        unsettled_since: None,
        behind_since: None,
        executed_again_at: 0,
        doubted: None,
        diverged: false,
        stopped: None,
        serving: Pace::default(),
        voting: Pace::default(),
        attested: 0,
    };
    running.show();
    let stranded = select! {
        result = &mut keeper => return Err(result?.expect_err("its sender is still here")),
        stranded = running.run(&mut inbox) => stranded?,
    };
    running.stop_feed();
    // A checkpoint that is still being written must not land on top of the download.
    drop(running);
    keeper.await??;
    Ok(stranded)
}

impl<E: Runtime> Running<'_, E> {
    async fn run(
        &mut self,
        synced: &mut mpsc::UnboundedReceiver<Event>,
    ) -> Result<Stranded, Error> {
        let inbox = self.life.seat.as_ref().map(|seat| seat.inbox.clone());
        let mut chores_at = 0;
        loop {
            let now = ordering::now(&self.life.context);
            for _ in 0..64 {
                let Some(certified) = self.life.hear(now) else { break };
                certified
                    .into_iter()
                    .for_each(|certified| self.pipeline.handle_certificate(certified));
            }
            if let Some(stranded) = self.settle(now).or_else(|| self.steer(now)) {
                return Ok(stranded);
            }
            self.execute();
            self.attest(now);
            self.publish_progress(now);
            if now.abs_diff(chores_at) >= 100 {
                chores_at = now;
                self.publish_status(now);
            }

            let wants_records = self.pipeline.wants_records();
            let fed =
                self.feed.as_mut().filter(|_| wants_records).map(|(_, records)| records.recv());
            let working = (!self.work.is_empty()).then(|| self.work.next());
            let event = select! {
                event = synced.recv() => event,
                result = or_never(working) => result.transpose()?,
                _ = self.life.agenda.changed() => {
                    self.agenda = self.life.agenda.borrow_and_update().clone();
                    None
                },
                _ = or_never((!self.withheld.is_empty()).then(|| self.kept.changed())) => {
                    self.show();
                    None
                },
                fed = or_never(fed) => {
                    match fed {
                        Some(fed) => self.handle_fed(fed),
                        None => self.stop_feed(),
                    }
                    None
                },
                () = or_never(inbox.as_ref().map(|inbox| inbox.ready(Channel::Attestations))) => None,
                () = self.life.context.sleep(Duration::from_millis(100)) => None,
            };
            let now = ordering::now(&self.life.context);
            match event {
                Some(Event::Executed(done)) => {
                    if let Some(stranded) = self.handle_executed(done).await? {
                        return Ok(stranded);
                    }
                }
                Some(Event::Assembled(assembled)) => self.handle_assembled(assembled),
                Some(Event::AttestationsSynced(attestations)) => {
                    self.handle_attested(attestations, now)
                }
                Some(Event::CertificatesSynced(ticks)) => self.handle_saved(ticks, now),
                None => {}
            }
        }
    }

    fn execute(&mut self) {
        let history_lags = self.pipeline.base_tick() > *self.kept.borrow() + UNKEPT_TICKS_MAX;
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
            let since = |tick, at: Option<Millis>| {
                since_boundary(&founding, tick, at.unwrap_or_else(|| ordering::now(&clock)))
            };
            Event::Executed(threads.run(|| job.run(&*executor, since)))
        }));
    }

    async fn handle_executed(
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
    fn settle(&mut self, now: Millis) -> Option<Stranded> {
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
                    (self.moved_at, self.diverged) = (now, false);
                    (self.unsettled_since, self.behind_since) = (None, None);
                    settled.push((run, certified));
                }
                // A passing fault is cured by executing again. Anything else needs the quorum's state.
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
            let shown: Vec<_> = settled
                .iter()
                .map(|(_, certified)| Promise::Shown(Box::new((**certified).clone())))
                .collect();
            let events = self.events.clone();
            self.life
                .promises
                .record(shown, move || _ = events.send(Event::CertificatesSynced(settled)));
        }
        stranded
    }

    fn note_divergence(&mut self, tick: Tick) {
        if !std::mem::replace(&mut self.diverged, true) {
            tracing::error!(tick, "this witness's hash differs from the quorum's");
            self.life.outlets.status.send_modify(|status| status.divergences += 1);
        }
    }

    /// Chooses the way forward when the agenda alone does not bring it: history, or a snapshot.
    fn steer(&mut self, now: Millis) -> Option<Stranded> {
        // The clock may have been set back.
        let sinces = [&mut self.unsettled_since, &mut self.behind_since].into_iter().flatten();
        sinces.chain([&mut self.moved_at]).for_each(|since| *since = now.min(*since));
        let (base, known) = (self.pipeline.base_tick(), self.life.known());
        if base >= known && self.life.seat.is_some() {
            (self.unsettled_since, self.behind_since) = (None, None);
            self.stop_feed();
            return None;
        }
        let is_behind = base < known && base < self.life.within_reach(now);
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        let waited = self.behind_since.map_or(0, |since| now.saturating_sub(since));
        let unsettled_ms = now.saturating_sub(*self.unsettled_since.get_or_insert(now));
        let replayable = base.max(self.life.history.newest()) + REPLAY_TICKS_MAX;
        // A chain of empty ticks can outrun that bound for a moment, and is quick to replay.
        let far_behind = known > replayable
            && (!self.recent.current || self.life.seat.is_none() && waited > 1_000);
        if self.stopped.is_none() && (far_behind || waited > DOWNLOAD_AFTER_MS && !self.executing) {
            // Its own tick will do, or it would wait for ever if the peers lost theirs meanwhile.
            return Some(self.stranded(base + Tick::from(far_behind), None));
        }
        let on_agenda =
            self.pipeline.executed_tick() > base || self.agenda.cut_of(base + 1).is_some();
        if self.feed.is_none()
            && (!on_agenda
                || !self.pipeline.has_certificate(base + 1) && known > base + 2
                || unsettled_ms > FETCH_AFTER_MS)
        {
            let (out, records) = mpsc::channel(4);
            let (founding, sources) =
                (self.life.founding.clone(), (self.life.history.clone(), self.life.peers.clone()));
            let task =
                self.life.context.child("feed").spawn(move |context| {
                    feeds::records(context, founding, sources, base + 1, out)
                });
            self.feed = Some((task, records));
        }
        None
    }

    fn handle_fed(&mut self, Fed { record, certified, is_local }: Fed) {
        self.life.learn(certified.tick());
        self.local.extend(is_local.then_some(certified.tick()));
        self.pipeline.handle_record(record, certified);
    }

    fn stop_feed(&mut self) {
        self.feed.take().into_iter().for_each(|(task, _)| task.abort());
    }

    fn stranded(&self, at_least: Tick, diverged: Option<Arc<Executed>>) -> Stranded {
        let preferred = diverged.as_ref().map(|ours| ours.header.tick);
        let local = diverged.as_ref().map_or(self.pipeline.base().0, |ours| &ours.world).clone();
        Stranded { local, wanted: Wanted { at_least, preferred }, diverged }
    }

    fn attest(&mut self, now: Millis) {
        let next = self.pipeline.base_tick() + 1;
        let Some(seat) = &mut self.life.seat else { return };
        let voice = &mut seat.voice;
        let overdue = |ms| now >= self.moved_at.max(self.life.founding.boundary_ms(next)) + ms;
        if seat.status.borrow().standing == Standing::Voting
            && voice.has_recalled()
            && self.stopped.is_none()
        {
            let attestations = voice.attester.poll_sign(&voice.syncing);
            if !attestations.is_empty() {
                voice.syncing.extend(attestations.iter().map(|attestation| attestation.tick));
                let (events, promises) =
                    (self.events.clone(), attestations.clone().into_iter().map(Promise::Signed));
                self.life.promises.record(promises, move || {
                    _ = events.send(Event::AttestationsSynced(attestations))
                });
            }
        }
        while self.assembly_count < self.life.config.threads.count()
            && let Some(assembly) = voice.attester.poll_assembly()
        {
            let founding = self.life.founding.clone();
            self.assembly_count += 1;
            self.work.push(blocking(&self.life.context, move || {
                Event::Assembled(assembly.run(&founding))
            }));
        }
        let saved = &self.recent.newest().expect("there is always one").certified;
        // On an empty or old disk all that it knows is hearsay, which must not reassure others.
        let hearsay =
            (!seat.status.borrow().remembers).then(|| Certified::of_founding(&self.life.founding));
        // One that was wiped may vote while it knows of ticks that it lacks, but must not speak for them.
        let is_behind = !self.recent.current && Some(saved.tick()) < *self.life.known.borrow();
        let whole = saved.tick() >= self.life.shown_before && (hearsay.is_some() || !is_behind);
        voice.poll_send(hearsay.as_ref().unwrap_or(saved), whole, overdue(700), now);

        let disputed = voice.attester.comparison(next) == Comparison::Disputed;
        if disputed
            && overdue(EXECUTE_AGAIN_MS / 2)
            && now.abs_diff(self.executed_again_at) >= EXECUTE_AGAIN_MS
        {
            tracing::warn!(tick = next, "no state hash has a quorum of previews: executing again");
            self.executed_again_at = now;
            voice.attester.handle_undone(next);
            let first = self.pipeline.undo_from(next).map(|run| run.executed);
            self.pipeline.take_undone();
            self.doubted = self.doubted.take().or(first);
            return self.execute();
        }
        let tick = self.pipeline.executed_tick();
        if voice.attester.comparison(tick) == Comparison::Agreed {
            self.stamp(tick, now, |stages| &mut stages.compared);
        }
    }

    fn handle_attested(&mut self, attestations: Vec<Attestation>, now: Millis) {
        for attestation in attestations {
            self.stamp(attestation.tick, now, |stages| &mut stages.attested);
            self.attested = self.attested.max(attestation.tick);
            self.life.seat.iter_mut().for_each(|seat| seat.voice.attest(attestation));
        }
    }

    fn handle_assembled(&mut self, assembled: Assembled) {
        self.assembly_count -= 1;
        self.life.seat.iter_mut().for_each(|seat| seat.voice.attester.handle_assembled(&assembled));
        assembled
            .certified
            .into_iter()
            .for_each(|certified| self.pipeline.handle_certificate(certified));
    }

    /// Their certificates are on the disk, so players may see them.
    fn handle_saved(&mut self, ticks: Vec<(Run, Certified)>, now: Millis) {
        let ordering =
            self.life.seat.as_ref().map(|seat| *seat.status.borrow()).unwrap_or_default();
        for (Run { executed, inputs, stages, from_cut, tentative }, certified) in ticks {
            let tick = certified.tick();
            let saved = Some(since_boundary(&self.life.founding, tick, now));
            let stages = Stages {
                saved,
                spread_ms: ordering.spread_ms,
                check_ms: ordering.check_ms,
                ..stages
            };
            self.life.snapshots.offer(executed.world.clone(), certified.clone());
            let saved = Arc::new(SavedTick {
                certified,
                world: executed.world.clone(),
                executed: Some(executed),
                stages,
            });
            self.recent.ticks.push_back(saved.clone());
            let is_full = self.recent.ticks.len() > Recent::TICKS_MAX;
            let expired = self.recent.ticks.pop_front_if(|_| is_full);
            let inputs = (!self.local.remove(&tick)).then_some(inputs);
            let is_final_cut = from_cut && tentative.is_none() && self.agenda.is_synced(tick);
            if inputs.is_some() && !(is_final_cut && ordering.standing == Standing::Voting) {
                self.withheld.insert(tick);
            }
            let _ = self.keep.send(Keep { saved, inputs, expired });
        }
        self.local = self.local.split_off(&self.saved_tick());
        self.show();
    }

    fn show(&mut self) {
        self.withheld = self.withheld.split_off(&(*self.kept.borrow_and_update() + 1));
        let mut shown = self.recent.clone();
        shown.ticks.retain(|saved| saved.certified.tick() <= self.shown_tick());
        if shown.ticks.is_empty() {
            shown.ticks = self.life.outlets.recent.borrow().ticks.clone();
        }
        self.life.outlets.recent.send_replace(Arc::new(shown));
    }

    fn shown_tick(&self) -> Tick {
        self.withheld.first().map_or(self.saved_tick(), |first| first - 1)
    }

    fn saved_tick(&self) -> Tick {
        self.recent.newest().expect("there is always one").certified.tick()
    }

    fn publish_progress(&mut self, now: Millis) {
        let known = self.life.known();
        let informed = match &mut self.life.seat {
            Some(seat) => seat.voice.poll_informed(known),
            // A follower's sources may be as stale as its own disk, so it must see the world move.
            None => Informed {
                to_vote: false,
                to_serve: self.life.founding.boundary_ms(known) > self.life.started_at,
            },
        };
        let current = informed.to_serve
            && self.shown_tick() >= self.life.shown_before
            && self.serving.poll(self.shown_tick(), known, now)
            && self.stopped.is_none();
        if std::mem::replace(&mut self.recent.current, current) != current {
            self.show();
        }
        // Cheats could certify a tick and leave the one before it open. Executing is then enough to vote.
        let executed = self.pipeline.executed_tick();
        let goal = if executed >= known { known } else { self.life.within_reach(now) };
        let caught_up = informed.to_vote && self.voting.poll(executed, goal, now);
        let saved = self.pipeline.base_tick();
        let progress = Progress {
            saved,
            needed_after: saved.max(self.life.history.newest()),
            keep_after: self.kept.borrow().saturating_sub(SPARE_TICKS),
            caught_up,
        };
        self.life.progress.send_if_modified(|old| std::mem::replace(old, progress) != progress);
    }

    fn publish_status(&mut self, now: Millis) {
        self.life.promises.forget_through(*self.kept.borrow());
        let next = self.pipeline.base_tick() + 1;
        let halted = now >= self.moved_at.max(self.life.founding.boundary_ms(next)) + 2_500;
        let ordering = self.life.seat.as_ref().map(|seat| *seat.status.borrow());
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
        self.life.outlets.status.send_modify(|status| {
            if status.phase != phase {
                tracing::info!(tick = next - 1, "now {phase:?}");
            }
            status.phase = phase;
            status.leader = ordering.map(|ordering| ordering.leader);
            status.ordered = ordering.map_or(next - 1, |ordering| ordering.ordered);
            (status.executed, status.saved) = (self.pipeline.executed_tick(), self.saved_tick());
            status.attested = status.attested.max(self.attested);
            status.peers =
                self.life.seat.as_ref().map_or(Vec::new(), |seat| seat.voice.peer_statuses(now));
        });
    }

    fn stamp(
        &mut self,
        tick: Tick,
        now: Millis,
        stage: impl FnOnce(&mut Stages) -> &mut Option<i64>,
    ) {
        if let Some(run) = self.pipeline.run_mut(tick) {
            stage(&mut run.stages).get_or_insert(since_boundary(&self.life.founding, tick, now));
        }
    }
}

fn since_boundary(founding: &Founding, tick: Tick, now: Millis) -> i64 {
    now.wrapping_sub(founding.boundary_ms(tick)) as i64
}

async fn or_never<F: Future>(future: Option<F>) -> F::Output {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}
