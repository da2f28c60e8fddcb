//! A tick's way through a witness: execute, preview, sign, assemble, save, show.
//!
//! This file holds the loop and its state. Each turn of it goes through the files beside it.

mod attest;
mod execute;
mod lag;
mod show;
mod steer;

use super::{
    Error, Life, Stranded,
    feeds::Fed,
    keeper::{Keep, Keeper, Kept},
    scribe::{Scribe, Write},
};
use crate::{
    Recent, SavedTick, Stages,
    attester::Assembled,
    chase::Chase,
    pipeline::{Done, Pipeline},
};
use commonware_macros::select;
use commonware_runtime::Handle;
use futures::{StreamExt, stream::FuturesUnordered};
use hollowmere_network::{
    Channel, Runtime,
    time::{self, Instant, Now, UnixMs},
    watch,
};
use hollowmere_ordering::Agenda;
use hollowmere_protocol::{Attestation, Founding, Tick};
use hollowmere_state::{Executed, Snapshot};
use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};
use tokio::sync::mpsc;

enum Event {
    Executed(Done),
    Assembled(Assembled),
    AttestationsSynced(Vec<Attestation>),
    Saved(Vec<SavedTick>),
}

struct Running<'a, E> {
    life: &'a mut Life<E>,
    /// Its *base* is the newest state that is both executed and certified.
    pipeline: Pipeline,
    agenda: Arc<Agenda>,
    recent: Recent,
    /// Results of blocking work and of syncs. Each is asked for a bounded number of times.
    events: mpsc::UnboundedSender<Event>,
    work: FuturesUnordered<Handle<Event>>,
    executing: bool,
    assembly_count: usize,
    write: mpsc::UnboundedSender<Write>,
    keep: mpsc::UnboundedSender<Keep>,
    /// The newest tick that the keeper is done with.
    kept: watch::Receiver<Kept>,
    feed: Option<(Handle<()>, mpsc::Receiver<Fed>)>,
    /// Ticks that came from its own history, and need not be written there again.
    local: BTreeSet<Tick>,
    /// A state that was downloaded, or that outlived its log, comes without its tick's inputs.
    /// After a restart they may be a hole below the newest tick, which is then shown soon enough.
    first_shown: Tick,

    /// When the base last moved.
    moved_at: Instant,
    lag: lag::Lag,
    executed_again_at: Instant,
    /// Its first result for the tick after the base, if it has since come to doubt it.
    doubted: Option<Arc<Executed>>,
    diverged: bool,
    stopped: Option<String>,
    /// Whether it keeps up well enough to serve players, and to vote.
    serving: Chase,
    voting: Chase,
    attested: Tick,
}

/// Runs until the state at hand will not do.
pub async fn run<E: Runtime>(life: &mut Life<E>, snapshot: Snapshot) -> Result<Stranded, Error> {
    let (world, certified) = snapshot.into_parts();
    let tick = certified.tick();
    let (keep, work) = mpsc::unbounded_channel();
    let (kept_sender, kept) = watch::channel(Kept { tick, page_bytes: 0 });
    let checkpoint_ticks = life.config.checkpoint_ticks.max(1);
    let keeper = Keeper {
        store: life.store.clone(),
        leisure: life.config.leisure.clone(),
        checkpoint_ticks,
        // At a random point, so that the witnesses do not all write at once.
        next_checkpoint: tick + 1 + life.context.next_u64() % checkpoint_ticks,
        work,
        kept: kept_sender,
    };
    let mut keeper = life.context.child("keeper").spawn(|context| keeper.run(context));
    let (events, mut inbox) = mpsc::unbounded_channel();
    let ((write, work), saved) = (mpsc::unbounded_channel(), events.clone());
    let saved = move |ticks| _ = saved.send(Event::Saved(ticks));
    let scribe = Scribe { history: life.history.clone(), work };
    let mut scribe = life.context.child("scribe").spawn(|context| scribe.run(context, saved));
    life.snapshots.offer(world.clone(), certified.clone());
    life.learn(tick);
    life.seat.iter_mut().for_each(|seat| seat.voice.handle_new_base(tick));
    let first = SavedTick {
        certified: certified.clone(),
        world: world.clone(),
        executed: None,
        stages: Stages::default(),
    };
    let now = time::instant(&life.context);
    let agenda = life.agenda.borrow_and_update().clone();
    let mut running = Running {
        pipeline: Pipeline::new(world, certified),
        agenda,
        first_shown: tick + u64::from(life.history.newest() != tick),
        life,
        recent: Recent { ticks: [Arc::new(first)].into(), current: false },
        events,
        work: FuturesUnordered::new(),
        executing: false,
        assembly_count: 0,
        write,
        keep,
        kept,
        feed: None,
        local: BTreeSet::new(),
        moved_at: now,
        lag: lag::Lag::default(),
        executed_again_at: Instant::default(),
        doubted: None,
        diverged: false,
        stopped: None,
        serving: Chase::default(),
        voting: Chase::default(),
        attested: Tick(0),
    };
    running.show();
    let stranded = select! {
        result = &mut keeper => return Err(result?.expect_err("its sender is still here")),
        result = &mut scribe => return Err(result?.expect_err("its sender is still here")),
        stranded = running.run(&mut inbox) => stranded?,
    };
    running.stop_feed();
    // A checkpoint that is still being written must not land on top of the download.
    drop(running);
    scribe.await??;
    keeper.await??;
    Ok(stranded)
}

impl<E: Runtime> Running<'_, E> {
    async fn run(
        &mut self,
        synced: &mut mpsc::UnboundedReceiver<Event>,
    ) -> Result<Stranded, Error> {
        let inbox = self.life.seat.as_ref().map(|seat| seat.inbox.clone());
        let mut chores_at = Instant::default();
        loop {
            let now = time::now(&self.life.context);
            for _ in 0..64 {
                let Some(certified) = self.life.hear(now) else { break };
                certified
                    .into_iter()
                    .for_each(|certified| self.pipeline.handle_certificate(certified));
            }
            if let Some(stranded) = self.settle(now).or_else(|| self.steer(now.instant)) {
                return Ok(stranded);
            }
            self.execute();
            self.attest(now);
            self.publish_progress(now);
            if now.instant - chores_at >= Duration::from_millis(100) {
                chores_at = now.instant;
                self.publish_status(now);
            }

            let wants_records = self.pipeline.wants_records();
            let fed =
                self.feed.as_mut().filter(|_| wants_records).map(|(_, records)| records.recv());
            let working = (!self.work.is_empty()).then(|| self.work.next());
            let event = select! {
                event = synced.recv() => event,
                result = or_never(working) => result.transpose()?,
                () = changed(&mut self.life.agenda) => {
                    self.agenda = self.life.agenda.borrow_and_update().clone();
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
            let now = time::now(&self.life.context);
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
                Some(Event::Saved(ticks)) => self.handle_saved(ticks, now),
                None => {}
            }
        }
    }

    /// Whether the tick after the base has been due for so long, with the base standing still.
    fn is_overdue(&self, by: Duration, now: Now) -> bool {
        let boundary = self.life.founding.boundary_ms(self.pipeline.base_tick() + 1);
        now.instant >= self.moved_at.max(now.instant_at(UnixMs(boundary))) + by
    }

    /// Notes when a tick first got through a stage, for the operator.
    fn stamp(&mut self, tick: Tick, now: Now, stage: impl FnOnce(&mut Stages) -> &mut Option<i64>) {
        if let Some(run) = self.pipeline.run_mut(tick) {
            stage(&mut run.stages).get_or_insert(since_boundary(&self.life.founding, tick, now));
        }
    }
}

fn since_boundary(founding: &Founding, tick: Tick, now: Now) -> i64 {
    now.wall.0.wrapping_sub(founding.boundary_ms(tick)) as i64
}

/// A sender that is gone has failed, and its error ends this life, but only once this task yields.
async fn changed<T>(watch: &mut watch::Receiver<T>) {
    if watch.changed().await.is_err() {
        pending().await
    }
}

async fn or_never<F: Future>(future: Option<F>) -> F::Output {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}
