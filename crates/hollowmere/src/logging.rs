//! Logs go to standard error, so that standard output carries only a command's answer.
//!
//! One thread writes them, and no other ever waits for it: a reader that stalls must not stop a witness.
//! Beyond a bounded queue lines are dropped, and the log says how many once it moves again.

use std::{
    io::{self, IsTerminal, Write},
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender, SyncSender},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{EnvFilter, fmt::writer::MakeWriterExt};

/// Our own crates say what changed; libraries speak only when something is broken.
const QUIET: &str = "error,hollowmere=info";
const QUEUED_LINES_MAX: usize = 8192;
const FLUSH_WAIT_MAX: Duration = Duration::from_secs(2);

static QUEUE: OnceLock<SyncSender<Entry>> = OnceLock::new();
static DROPPED_LINES: AtomicU64 = AtomicU64::new(0);

enum Entry {
    Line(Vec<u8>),
    Flush(Sender<()>),
}

#[derive(clap::Args, Clone, Debug)]
#[group(id = "logging")]
#[command(next_help_heading = "Logging")]
pub struct Args {
    /// What to log, such as `debug` or `warn,hollowmere_witness=debug`.
    #[arg(long, global = true, env = "HOLLOWMERE_LOG_FILTER", default_value = QUIET)]
    log_filter: String,
    /// Log one JSON object a line.
    #[arg(long, global = true, env = "HOLLOWMERE_LOG_JSON", value_parser = clap::builder::BoolishValueParser::new())]
    log_json: bool,
}

impl Args {
    /// Call once, before anything logs.
    pub fn init(&self) -> anyhow::Result<()> {
        let queue = (|| Queue).with_filter(|line| !is_noise(line));
        let logs = tracing_subscriber::fmt().with_env_filter(self.filter()?).with_writer(queue);
        let (queue, entries) = mpsc::sync_channel(QUEUED_LINES_MAX);
        let writer = thread::Builder::new().name("logging".into());
        writer.spawn(|| write_lines(entries)).context("cannot start a thread")?;
        QUEUE.set(queue).expect("logging is set up once");
        if self.log_json {
            logs.json().flatten_event(true).init();
        } else {
            logs.with_ansi(io::stderr().is_terminal()).init();
        }
        Ok(())
    }

    /// The library takes a word such as `warning` for a module's name, and would then log nothing.
    fn filter(&self) -> anyhow::Result<EnvFilter> {
        let filter = self.log_filter.replace(' ', "");
        let filter = if filter.is_empty() { QUIET } else { &filter };
        for level in filter.split(',').filter(|part| !part.contains('=')) {
            ensure!(
                level.parse::<LevelFilter>().is_ok(),
                "{level:?} in --log-filter is none of error, warn, info, debug, trace and MODULE=LEVEL"
            );
        }
        EnvFilter::try_new(filter).context("in --log-filter")
    }
}

/// Whether a library's line would only mislead.
pub fn is_noise(line: &tracing::Metadata) -> bool {
    is_noise_of_a_stop(line.target()) || hollowmere_witness::blames_the_ghost(line)
}

/// A stop ends tasks in any order, and this library logs an error if its task outlives the one that feeds it.
fn is_noise_of_a_stop(target: &str) -> bool {
    target.starts_with("commonware_resolver") && crate::process::is_stopping()
}

/// For a process that is about to end. Returns false if standard error is stalled.
pub fn flush() -> bool {
    let (done, is_done) = mpsc::channel();
    QUEUE.get().is_none_or(|queue| {
        queue.try_send(Entry::Flush(done)).is_ok() && is_done.recv_timeout(FLUSH_WAIT_MAX).is_ok()
    })
}

pub fn dropped_lines() -> u64 {
    DROPPED_LINES.load(Relaxed)
}

struct Queue;

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let shown = crate::node::folder::by_name(&String::from_utf8_lossy(line)).as_bytes().into();
        if QUEUE.get().is_none_or(|queue| queue.try_send(Entry::Line(shown)).is_err()) {
            DROPPED_LINES.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_lines(entries: Receiver<Entry>) {
    let mut reported = 0;
    while let Ok(first) = entries.recv() {
        for entry in [first].into_iter().chain(entries.try_iter()) {
            match entry {
                Entry::Line(line) => _ = io::stderr().write_all(&line),
                Entry::Flush(done) => _ = done.send(()),
            }
        }
        let count = dropped_lines() - reported;
        if count > 0 {
            tracing::warn!(count, "lines were dropped, since the log's reader fell behind");
            reported += count;
        }
    }
}
