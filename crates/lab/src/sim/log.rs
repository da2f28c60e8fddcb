//! What a run says while it runs: a log in the workload's time, its warnings and its panics.

use std::{
    cell::{Cell, RefCell},
    fmt, io, panic,
    sync::Once,
};

use tracing::subscriber::DefaultGuard;
use tracing_subscriber::{EnvFilter, Layer, filter::LevelFilter, fmt::format::Writer, prelude::*};

use crate::warnings::Warnings;

thread_local! {
    static TIME_MS: Cell<i64> = const { Cell::new(0) };
    static PANICS: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
    static WARNINGS: RefCell<Warnings> = RefCell::default();
}

pub fn set_time(time_ms: i64) {
    TIME_MS.set(time_ms);
}

/// For this thread, while the guard lives. Silent unless `RUST_LOG` is set.
pub fn in_simulated_time() -> DefaultGuard {
    let timer: fn(&mut Writer) -> fmt::Result =
        |line| write!(line, "{:8.3}", TIME_MS.get() as f64 / 1000.0);
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    let shown = tracing_subscriber::fmt::layer().with_timer(timer).with_ansi(false);
    let counted = tracing_subscriber::fmt::layer().with_timer(timer).with_ansi(false);
    let counter = (|| Counter).with_filter(|line| !hollowmere::logging::is_noise(line));
    let log = tracing_subscriber::registry()
        .with(shown.with_writer(io::stderr).with_filter(filter))
        .with(counted.with_writer(counter).with_filter(LevelFilter::WARN));
    tracing::subscriber::set_default(log)
}

/// Those of this thread since the last call.
pub fn take_warnings() -> Warnings {
    WARNINGS.take()
}

struct Counter;

impl io::Write for Counter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        WARNINGS.with_borrow_mut(|warnings| warnings.read(line));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A world outlives a witness that panics, so nothing else might tell.
/// Returns `None` if `run` itself panics.
pub fn noting_panics<T>(run: impl FnOnce() -> T) -> (Option<T>, Vec<String>) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANICS.with_borrow_mut(|panics| match panics {
                Some(panics) => panics.push(panic.to_string().replace('\n', " ")),
                None => usual(panic),
            });
        }));
    });
    PANICS.set(Some(Vec::new()));
    let result = panic::catch_unwind(panic::AssertUnwindSafe(run)).ok();
    (result, PANICS.take().unwrap_or_default())
}
