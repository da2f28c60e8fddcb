//! What a run says while it runs: a log in the workload's time, and its panics.

use std::{
    cell::{Cell, RefCell},
    fmt, panic,
    sync::Once,
};

use tracing::subscriber::DefaultGuard;
use tracing_subscriber::{EnvFilter, fmt::format::Writer};

thread_local! {
    static TIME_MS: Cell<i64> = const { Cell::new(0) };
    static PANICS: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
}

pub fn set_time(time_ms: i64) {
    TIME_MS.set(time_ms);
}

/// For this thread, while the guard lives. Silent unless `RUST_LOG` is set.
pub fn in_simulated_time() -> DefaultGuard {
    let timer: fn(&mut Writer) -> fmt::Result =
        |line| write!(line, "{:8.3}", TIME_MS.get() as f64 / 1000.0);
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer).with_ansi(false);
    tracing::subscriber::set_default(log.with_writer(std::io::stderr).finish())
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
