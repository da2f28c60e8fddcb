//! The tasks that do a replica's [`Work`] on one state. A download ends them all.

mod recall;

use super::{
    Driver, Error,
    events::Events,
    feeds,
    history_writer::HistoryWriter,
    housekeeper::{Housekeeper, Replay},
};
use crate::{
    Config, Recent, SavedTick,
    pipeline::Job,
    replica::{Check, Download, Event, Housekeeping, Retired, Work, Write, since_boundary},
    snapshot::Snapshots,
};
use commonware_macros::select;
use commonware_runtime::Handle;
use futures::{FutureExt, TryFutureExt};
use hollowmere_history::History;
use hollowmere_host::{
    Runtime, Tasks, blocking,
    time::{self, Instant},
    watch,
};
use hollowmere_network::Peers;
use hollowmere_protocol::Tick;
use hollowmere_state::{Snapshot, Store};
use std::{future::pending, sync::Arc};
use tokio::sync::{mpsc, oneshot};

/// A task that ends without an error only once its queue is closed.
type Task = Handle<Result<(), Error>>;

pub struct Workers<E> {
    context: E,
    config: Config,
    peers: Peers,
    history: History,
    snapshots: Snapshots,
    recent: watch::Receiver<Arc<Recent>>,
    /// The newest tick that may be passed, and the newest that is known to be certified.
    tips: (watch::Receiver<Tick>, watch::Receiver<Tick>),
    events: Events,
    history_writer: (Task, mpsc::UnboundedSender<Write>),
    housekeeper: (Task, mpsc::UnboundedSender<Retired>),
    store: Arc<Store>,
    /// The last checkpoint that could not wait for the housekeeper.
    checkpoint: Option<Task>,
    has_recalled: bool,
    fetcher: Option<(Handle<()>, mpsc::Receiver<Event>)>,
}

impl<E: Runtime> Workers<E> {
    pub(super) fn start(
        driver: &mut Driver<E>,
        store: &Arc<Store>,
        snapshots: &Snapshots,
        base: &Snapshot,
    ) -> Self {
        let Driver { context, config, history, .. } = driver;
        let header = base.certified().header;
        snapshots.offer(base.world().clone(), base.certified().clone());
        let mut events = Events::default();

        let (writes, work) = mpsc::unbounded_channel();
        let saved = events.add_channel();
        let founding = config.founding.clone();
        let writer = HistoryWriter { history: history.clone(), founding, newest: header, work };
        let then = move |ticks| _ = saved.send(Event::Saved(ticks));
        let writer = context.child("history_writer").spawn(|context| writer.run(context, then));

        let (retired, work) = mpsc::unbounded_channel();
        let done = watch::Sender::new(Housekeeping { tick: header.tick, ..<_>::default() });
        events.add_watch(done.subscribe(), Event::Housekeeping);
        let housekeeper = Housekeeper {
            store: store.clone(),
            replay: Replay::new(config.checkpoint_ticks, config.checkpoint_ms, context.next_u64()),
            recent: driver.shared.recent.subscribe(),
            work,
            done,
        };
        let housekeeper = context.child("housekeeper").spawn(|context| housekeeper.run(context));
        Self {
            context: context.child("workers"),
            config: config.clone(),
            history: history.clone(),
            snapshots: snapshots.clone(),
            peers: driver.peers.clone(),
            recent: driver.shared.recent.subscribe(),
            tips: (driver.passable.subscribe(), driver.certified_tip.subscribe()),
            events,
            history_writer: (writer, writes),
            housekeeper: (housekeeper, retired),
            store: store.clone(),
            checkpoint: None,
            has_recalled: false,
            fetcher: None,
        }
    }

    /// A download is left to the caller.
    pub fn perform(&mut self, work: Work) -> Option<Download> {
        let snapshots = &self.snapshots;
        // A queue is closed only if its task has failed, and `next` then returns the error.
        match work {
            Work::Execute(job) => self.execute(job),
            Work::Check(check) => self.check(check),
            Work::Checkpoint(saved) => self.checkpoint(saved),
            Work::Mend { world, pages } => {
                let (snapshots, peers) = (snapshots.clone(), self.peers.clone());
                let mend = async move { snapshots.mend(&peers, &world, &pages).await };
                self.events.add(async { Ok(Event::Mended(mend.await?)) });
            }
            Work::Fetch(from) => self.fetch(from),
            Work::StopFetching => self.stop_fetching(),
            Work::CopyHistory => {
                let sources = (self.history.clone(), self.peers.clone());
                let copy =
                    feeds::copy(self.context.child("copy"), sources, self.tips.clone(), || None);
                self.events.add(async { Err(copy.await.into()) });
            }
            Work::Write(write) => _ = self.history_writer.1.send(write),
            Work::Retire(retired) => {
                if !retired.expired.is_empty() {
                    snapshots.keep_recent(retired.recent_count);
                }
                snapshots.offer(retired.saved.world.clone(), retired.saved.certified.clone());
                let _ = self.housekeeper.1.send(retired);
            }
            Work::Download(download) => return Some(download),
        }
        None
    }

    /// Safe to cancel.
    pub async fn next(&mut self, wants_fetched: bool) -> Result<Event, Error> {
        let fetcher = self.fetcher.as_mut().filter(|_| wants_fetched);
        let fetched = async {
            let Some((task, ticks)) = fetcher else { return pending().await };
            match ticks.recv().await {
                Some(event) => Ok(event),
                None => Err(task.await.expect_err("fetching never ends").into()),
            }
        };
        select! {
            ended = &mut self.history_writer.0 => Err(ended?.expect_err("its queue is open")),
            ended = &mut self.housekeeper.0 => Err(ended?.expect_err("its queue is open")),
            event = self.events.next() => event,
            event = fetched => event,
        }
    }

    /// Waits until all that was begun is on the disk.
    pub async fn finish(mut self) -> Result<(), Error> {
        self.stop_fetching();
        drop(self.events);
        drop((self.history_writer.1, self.housekeeper.1));
        self.history_writer.0.await??;
        if let Some(checkpoint) = self.checkpoint {
            checkpoint.await??;
        }
        self.housekeeper.0.await?
    }

    fn execute(&mut self, job: Job) {
        let Config { executor, founding, threads, .. } = &self.config;
        let (executor, founding, threads) = (executor.clone(), founding.clone(), threads.clone());
        let (clock, needs_all) = (self.context.child("execute"), job.needs_all(&threads));
        let run = move |clock: E| {
            // One reading of the wall clock, since a tick's duration counts towards a leader's deadline.
            let began = time::now(&clock);
            let since = |tick, at: Option<Instant>| {
                let at = at.unwrap_or_else(|| time::instant(&clock));
                since_boundary(&founding, tick, began)
                    + (at.as_ms() as i64 - began.instant.as_ms() as i64)
            };
            let run = || job.run(&*executor, &threads, since);
            if needs_all { threads.hurry(run) } else { threads.run(run) }
        };
        let done = if needs_all {
            // A thread of the runtime in between would have to be woken twice.
            let (sender, done) = oneshot::channel();
            self.config.threads.spawn(move || drop(sender.send(run(clock))));
            done.map_err(|_| commonware_runtime::Error::Closed).left_future()
        } else {
            clock.shared(true).spawn(|clock| async { run(clock) }).right_future()
        };
        let executed = async { Ok(Event::Executed(done.await?)) };
        if std::mem::replace(&mut self.has_recalled, true) {
            return self.events.add(executed);
        }
        let config = self.config.clone();
        let memory = blocking(&self.context, move || recall::recall(&config));
        let recalled = async { Ok(Event::Recalled(memory.await??)) };
        self.events.add_in_turn(recalled, executed);
    }

    fn check(&mut self, check: Check) {
        let Config { executor, rulebook, founding, threads, leisure, .. } = self.config.clone();
        let idle = matches!(check, Check::Note(_)).then(|| crate::leisure::on(&leisure));
        let run = move || check.run(&*executor, (rulebook, &founding), (&threads, &leisure));
        if let Some(idle) = idle {
            let tasks = Tasks::new(self.context.child("note"));
            self.events.add(async move { Ok(Event::Checked(tasks.at_leisure(idle, run).await)) });
        } else {
            let checked = blocking(&self.context, run);
            self.events.add(async { Ok(Event::Checked(checked.await?)) });
        }
    }

    fn checkpoint(&mut self, saved: Arc<SavedTick>) {
        let (store, last) = (self.store.clone(), self.checkpoint.take());
        self.checkpoint = Some(self.context.child("checkpoint").spawn(|context| async move {
            if let Some(last) = last {
                last.await??;
            }
            let tick = saved.certified.tick().0;
            let write = move || store.checkpoint(&saved.world, &saved.certified);
            let written = blocking(&context, write).await?;
            match &written {
                Ok(()) => tracing::info!(tick, "the state is saved for a fixed build"),
                Err(error) => tracing::error!(tick, %error, "the state could not be saved"),
            }
            Ok(written?)
        }));
    }

    fn fetch(&mut self, from: Tick) {
        let (out, ticks) = mpsc::channel(2);
        let pages = (self.config.executor.clone(), self.recent.clone());
        let sources = (self.history.clone(), self.peers.clone());
        let fetch = move |context| feeds::records(context, pages, sources, from, out);
        self.fetcher = Some((self.context.child("fetch").spawn(fetch), ticks));
    }

    fn stop_fetching(&mut self) {
        if let Some((task, _)) = self.fetcher.take() {
            task.abort();
        }
    }
}
