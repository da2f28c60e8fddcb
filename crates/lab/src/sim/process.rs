//! One life of a witness's process, inside the deterministic runtime.
//!
//! That runtime has one storage, and can only crash as a whole. A [`Process`] gives one witness its
//! own drive, and tasks that can be stopped, woken and killed, also between any two writes.

use std::{
    fmt::Display,
    future::{pending, poll_fn},
    io::{self, ErrorKind},
    ops::RangeInclusive,
    pin::pin,
    sync::Arc,
    task::{Poll, Waker, ready},
    time::{Duration, SystemTime},
};

use bytes::BufMut;
use commonware_runtime::{
    Blob, BlobVersion, Clock, Error, Handle, IoBufs, IoBufsMut, Metrics, Name, ReadOptions,
    Spawner, Storage, Supervisor, WriteOptions, deterministic,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use hollowmere_host::time::{UnixMs, WallClock};
use hollowmere_state::Disk;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, TryCryptoRng, TryRng, rngs::Xoshiro256PlusPlus};

use super::{
    drive::{Drive, File},
    steal::{Seat, Stall, Thief},
};
use crate::workload::{Folder, Setup};

/// The longest that things take on a healthy machine. Each takes a random time up to that.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub sync: Duration,
    /// Each piece of work that is handed to a thread for blocking work.
    pub work: Duration,
}

impl From<Setup> for Pace {
    fn from(Setup { sync_ms, work_ms, .. }: Setup) -> Self {
        Self { sync: Duration::from_millis(sync_ms), work: Duration::from_millis(work_ms) }
    }
}

pub struct Life {
    pub drive: Arc<Drive>,
    /// The log's files as it found them when it last opened each. The real runtime syncs a file as it opens it.
    pub opened: Drive,
    pace: Pace,
    /// Says in each line of the log whose it is.
    span: tracing::Span,
    pulse: Mutex<Pulse>,
}

struct Pulse {
    is_dead: bool,
    /// While it is paused, the tasks that wanted to run.
    paused: Option<Vec<Waker>>,
    /// It dies once it has made this many more changes to its drive.
    fuse: Option<u32>,
    /// How far the task that is being polled has run ahead of the simulated clock, by working.
    worked: Duration,
    thief: Option<Thief>,
    rng: Xoshiro256PlusPlus,
}

impl Life {
    pub fn new(drive: Arc<Drive>, pace: Pace, seed: u64, span: tracing::Span) -> Arc<Self> {
        let rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let pulse = Mutex::new(Pulse {
            is_dead: false,
            paused: None,
            fuse: None,
            worked: Duration::ZERO,
            thief: None,
            rng,
        });
        Arc::new(Self { drive, opened: Drive::default(), pace, span, pulse })
    }

    pub fn is_dead(&self) -> bool {
        self.pulse.lock().is_dead
    }

    pub fn end(&self) {
        self.pulse.lock().is_dead = true;
    }

    pub fn end_after(&self, changes: u32) {
        self.pulse.lock().fuse = Some(changes);
    }

    pub fn set_paused(&self, is_paused: bool) {
        let paused = &mut self.pulse.lock().paused;
        if is_paused {
            paused.get_or_insert_default();
        } else {
            paused.take().into_iter().flatten().for_each(Waker::wake);
        }
    }

    /// Its host takes this part of each core from now on.
    pub fn set_stolen(&self, percent: u32, clock: &deterministic::Context) {
        if percent != self.stolen_percent() {
            let Pulse { thief, rng, .. } = &mut *self.pulse.lock();
            *thief = (percent > 0).then(|| Thief::new(clock.child("thief"), percent, rng.random()));
        }
    }

    fn stolen_percent(&self) -> u32 {
        self.pulse.lock().thief.as_ref().map_or(0, |thief| thief.percent)
    }

    fn stall(&self, seat: &mut Option<Seat>) -> Option<Stall> {
        self.pulse.lock().thief.as_mut()?.wake(seat)
    }

    fn may_run(&self, waker: &Waker) -> bool {
        let pulse = &mut *self.pulse.lock();
        pulse.paused.iter_mut().for_each(|waiting| waiting.push(waker.clone()));
        !pulse.is_dead && pulse.paused.is_none()
    }

    /// Whether it lives to make one more change to its drive.
    fn may_change(&self) -> bool {
        let pulse = &mut *self.pulse.lock();
        pulse.is_dead |= pulse.fuse == Some(0);
        pulse.fuse = pulse.fuse.map(|left| left.saturating_sub(1));
        !pulse.is_dead
    }

    async fn change(&self) {
        if !self.may_change() {
            pending().await
        }
    }

    /// A blocking call cannot wait for ever. Its caller runs on for a moment, unheard.
    fn change_blocking(&self) -> io::Result<()> {
        self.may_change().then_some(()).ok_or(ErrorKind::BrokenPipe.into())
    }

    fn up_to(&self, most: Duration) -> Duration {
        most.mul_f64(self.pulse.lock().rng.random())
    }
}

/// Its clock is true: a skew comes from the wrapper around it.
pub struct Process {
    inner: deterministic::Context,
    life: Arc<Life>,
    is_blocking: bool,
}

impl Process {
    pub fn new(inner: deterministic::Context, life: Arc<Life>) -> Self {
        Self { inner, life, is_blocking: false }
    }

    /// Also returns the task with which all of the process's tasks end.
    pub fn begin(context: deterministic::Context, life: &Arc<Life>) -> (Handle<()>, Self) {
        let (sender, receiver) = std::sync::mpsc::channel();
        let root = context.spawn(move |context| {
            let _ = sender.send(context.child("process"));
            pending()
        });
        (root, Self::new(receiver.try_recv().expect("a task is made at once"), life.clone()))
    }

    /// Simulated time stands still within a poll. So the task that calls this sees a later time from
    /// here on, and its result is held back until then.
    pub fn block_until(&self, done_at: SystemTime) {
        self.life.pulse.lock().worked =
            done_at.duration_since(self.inner.current()).unwrap_or_default();
    }

    /// How long work takes on what the host leaves of the cores.
    pub fn stretch(&self, work: Duration) -> Duration {
        work * 100 / (100 - self.life.stolen_percent())
    }

    fn worked(&self) -> Duration {
        self.life.pulse.lock().worked
    }
}

impl Spawner for Process {
    fn shared(self, is_blocking: bool) -> Self {
        Self { is_blocking, ..self }
    }

    fn dedicated(self) -> Self {
        Self { is_blocking: false, ..self }
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, life, is_blocking } = self;
        let work = is_blocking.then(|| inner.sleep(life.up_to(life.pace.work)));
        inner.spawn(move |inner| {
            let blocked = is_blocking.then(|| Self::new(inner.child("blocked"), life.clone()));
            let task = task(Self::new(inner, life.clone()));
            async move {
                let mut task = pin!(async move {
                    futures::future::OptionFuture::from(work).await;
                    let result = task.await;
                    if let Some(blocked) = blocked.filter(|it| !it.worked().is_zero()) {
                        blocked.sleep(blocked.worked()).await;
                    }
                    result
                });
                let (mut seat, mut stall) = (None, None);
                poll_fn(|context| {
                    stall = stall.take().or_else(|| life.stall(&mut seat));
                    if let Some(stall) = &mut stall {
                        ready!(stall.as_mut().poll(context));
                    }
                    stall = None;
                    if !life.may_run(context.waker()) {
                        return Poll::Pending;
                    }
                    let polled = life.span.in_scope(|| task.as_mut().poll(context));
                    let worked = std::mem::take(&mut life.pulse.lock().worked);
                    assert!(is_blocking || worked.is_zero(), "only a blocking task may block");
                    polled
                })
                .await
            }
        })
    }

    async fn stop(self, _value: i32, _timeout: Option<Duration>) -> Result<(), Error> {
        unreachable!("a witness is only ever killed")
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl Disk for Life {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let files = self.drive.state.lock();
        Ok(files.iter().map(|(name, file)| (name.clone(), file.lock().now.length())).collect())
    }

    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.drive.check(Folder::State)?;
        let files = self.drive.state.lock();
        let file = files.get(name).ok_or(ErrorKind::NotFound)?.lock();
        file.now.read(offset, buffer).ok_or(ErrorKind::UnexpectedEof.into())
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change_blocking()?;
        self.drive.state.lock().entry(name.into()).or_default().lock().now.write(offset, bytes);
        Ok(())
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.change_blocking()?;
        let mut files = self.drive.state.lock();
        let File { now, synced } = &mut *files.entry(name.into()).or_default().lock();
        synced.clone_from(now);
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change_blocking()?;
        let mut files = self.drive.state.lock();
        let file = files.remove(from).ok_or(ErrorKind::NotFound)?;
        files.insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change_blocking()?;
        self.drive.state.lock().remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }
}

impl Storage for Process {
    type Blob = OpenBlob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(OpenBlob, u64, BlobVersion), Error> {
        self.life.change().await;
        let mut log = self.life.drive.log.lock();
        let file = log.entry(partition.into()).or_default().entry(name.into()).or_default();
        // The drive holds one reference, and whoever has it open another.
        if Arc::strong_count(file) > 1 {
            return Err(Error::BlobAlreadyOpen(partition.into(), hex::encode(name)));
        }
        let now = file.lock().now.clone();
        let found = Arc::new(Mutex::new(File { synced: now.clone(), now }));
        self.life.opened.log.lock().entry(partition.into()).or_default().insert(name.into(), found);
        let blob = OpenBlob { file: file.clone(), process: Arc::new(self.child("disk")) };
        Ok((blob, file.lock().now.length(), *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.life.change().await;
        let mut log = self.life.drive.log.lock();
        let folder = log.get_mut(partition).ok_or(Error::PartitionMissing(partition.into()))?;
        let mut opened = self.life.opened.log.lock();
        let Some(name) = name else {
            log.remove(partition);
            opened.remove(partition);
            return Ok(());
        };
        opened.entry(partition.into()).or_default().remove(name);
        folder.remove(name).map(drop).ok_or(Error::BlobMissing(partition.into(), hex::encode(name)))
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let log = self.life.drive.log.lock();
        let folder = log.get(partition).ok_or(Error::PartitionMissing(partition.into()))?;
        Ok(folder.keys().cloned().collect())
    }
}

pub struct OpenBlob {
    file: Arc<Mutex<File>>,
    process: Arc<Process>,
}

impl OpenBlob {
    /// The way to the platter, or back. The process may die at its end.
    fn platter(&self) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        let life = self.process.life.clone();
        let sleep = self.process.sleep(life.up_to(life.pace.sync));
        async move {
            sleep.await;
            life.change().await;
            Ok(())
        }
    }
}

impl Blob for OpenBlob {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let (mut buffers, read) = (buffers.into(), self.read_at(offset, length, options).await?);
        let Some(buffer) = buffers.as_single_mut() else { return Ok(read) };
        buffer.clear();
        buffer.put(read);
        Ok(buffers)
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.process.life.drive.check(Folder::Log).map_err(|_| Error::ReadFailed)?;
        let mut bytes = vec![0; length];
        self.file.lock().now.read(offset, &mut bytes).ok_or(Error::BlobInsufficientLength)?;
        Ok(bytes.into())
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = buffers.into().coalesce();
        self.process.life.change().await;
        self.file.lock().now.write(offset, bytes.as_ref());
        if options.contains(WriteOptions::SYNC) {
            self.process.life.change().await;
            self.file.lock().synced.write(offset, bytes.as_ref());
            self.platter().await?;
        }
        Ok(())
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.process.life.change().await;
        self.file.lock().now.resize(length as usize);
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        self.start_sync().await.await
    }

    /// It saves nothing until somebody waits for it, so whoever does not is found out.
    async fn start_sync(&self) -> Handle<()> {
        let (file, there, back) = (Arc::downgrade(&self.file), self.platter(), self.platter());
        Handle::from_future(async move {
            there.await?;
            if let Some(file) = file.upgrade() {
                let File { now, synced } = &mut *file.lock();
                synced.clone_from(now);
            }
            back.await
        })
    }
}

// The rest is passed through.

impl Supervisor for Process {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self::new(self.inner.child(label), self.life.clone())
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl WallClock for Process {
    fn wall(&self) -> UnixMs {
        UnixMs(self.inner.wall().0 + self.worked().as_millis() as u64)
    }
}

impl Clock for Process {
    fn current(&self) -> SystemTime {
        self.inner.current() + self.worked()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep_until(deadline)
    }
}

impl governor::clock::Clock for Process {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Process {}

impl Metrics for Process {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl TryRng for Process {
    type Error = std::convert::Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Self::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Self::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Self::Error> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for Process {}

#[cfg(test)]
mod tests {
    use commonware_runtime::Runner;

    use super::*;

    #[test]
    fn a_removed_file_no_longer_counts_as_synced_by_its_opening() {
        for name in [Some(&b"file"[..]), None] {
            let life = Life::new(Arc::default(), Setup::default().into(), 0, tracing::Span::none());
            deterministic::Runner::default().start(async |context| {
                let process = Process::new(context, life.clone());
                let (blob, _) = process.open("history", b"file").await.unwrap();
                blob.write_at(0, b"tick".to_vec(), WriteOptions::default()).await.unwrap();
                drop(blob);
                process.open("history", b"file").await.unwrap();
                assert!(life.opened.has_synced("history", b"tick"));
                process.remove("history", name).await.unwrap();
                assert!(!life.opened.has_synced("history", b"tick"));
            });
        }
    }
}
