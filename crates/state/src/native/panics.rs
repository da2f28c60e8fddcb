//! How a panic of the game is told from one of the engine.
//!
//! A panic is the game's only if no engine code was running under it. The thread counts how deep it is
//! in the engine, and a panic leaves that count as it was.

use super::RunningCall;
use std::{
    cell::Cell,
    panic::{self, AssertUnwindSafe, PanicHookInfo},
};

#[cfg(panic = "abort")]
compile_error!("remove `panic = \"abort\"`: the engine undoes an action whose rules panic");

/// Rust's own words. `PanicHookInfo::can_unwind` is not stable.
const BEFORE_AN_ABORT: &str = "panic in a destructor during cleanup";

thread_local! {
    /// 0 while the game's own code runs.
    static ENGINE_DEPTH: Cell<u32> = const { Cell::new(1) };
    static PANIC_LOCATION: Cell<Option<String>> = const { Cell::new(None) };
}

/// For a panic hook, which must return at once if this says that the panic is the game's: the
/// executor will catch and report it. One that nothing can catch is reported here.
pub fn is_panic_of_rules(panic: &PanicHookInfo) -> bool {
    let is_of_rules = ENGINE_DEPTH.get() == 0;
    if is_of_rules {
        let before = PANIC_LOCATION.replace(panic.location().map(|it| format!(" at {it}")));
        if panic.payload_as_str() == Some(BEFORE_AN_ABORT) {
            report_abort(&before.unwrap_or_default());
        }
    }
    is_of_rules
}

fn report_abort(location: &str) {
    let call = RunningCall::own()
        .map_or("a call of the rules".into(), |it| format!("in tick {}, {}", it.tick, it.call));
    eprintln!(
        "error: {call} was being undone when a destructor of the game panicked{location}; \
         install a build whose destructors do not panic while `std::thread::panicking()`"
    );
}

/// Runs the game's code, and gives the place and the message of its panic. A panic under [`in_engine`] goes on to the caller.
#[inline]
pub(super) fn in_rules<T>(rules: impl FnOnce() -> T) -> Result<T, String> {
    let outer_depth = ENGINE_DEPTH.replace(0);
    let result = panic::catch_unwind(AssertUnwindSafe(rules));
    match (result, ENGINE_DEPTH.replace(outer_depth)) {
        (Ok(value), 0) => Ok(value),
        (Ok(_), _) => panic!("the game caught a panic of the engine"),
        (Err(panic), 1..) => panic::resume_unwind(panic),
        (Err(panic), 0) => {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
            // The message may quote a player.
            let text = String::from_iter(text.chars().take(300));
            Err(format!("{}: {text:?}", PANIC_LOCATION.take().unwrap_or_default()))
        }
    }
}

/// Runs the engine's code for the game.
#[inline]
pub(super) fn in_engine<T>(engine: impl FnOnce() -> T) -> T {
    ENGINE_DEPTH.set(ENGINE_DEPTH.get() + 1);
    let value = engine();
    ENGINE_DEPTH.set(ENGINE_DEPTH.get() - 1);
    value
}
