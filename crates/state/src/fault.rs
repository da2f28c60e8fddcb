//! Bugs in a game's rules: how one is told from a fault of the engine, and how it is named.
//!
//! A panic is the game's only if no engine code was running under it. The thread counts how deep it is
//! in the engine, and a panic leaves that count as it was.

use crate::RunningCall;
use hollowmere_game::Call;
use hollowmere_protocol::{EntityId, Tick, account::AccountOutcome};
use std::{
    cell::Cell,
    fmt,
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

/// A bug that the rules met in one call. Displays as one sentence. No hash covers it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fault {
    pub tick: Tick,
    /// The citizen who acted, or the entity for which the rules were called.
    pub entity: EntityId,
    /// Such as `citizen 7's action 3 (verb 00ff)`.
    pub call: String,
    pub cause: String,
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "in tick {}, {} {}", self.tick, self.call, self.cause)
    }
}

/// Why the engine calls the game.
#[derive(Clone, Copy)]
pub(crate) enum Occasion<'a> {
    First(EntityId),
    Action(Call<'a>),
    Settlement(EntityId),
    Timer(EntityId),
    Migration(EntityId),
}

impl Occasion<'_> {
    pub fn entity(&self) -> EntityId {
        match *self {
            Self::Action(call) => call.citizen,
            Self::First(id) | Self::Settlement(id) | Self::Timer(id) | Self::Migration(id) => id,
        }
    }
}

impl fmt::Display for Occasion<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::First(id) => write!(f, "the first state of entity {id}"),
            Self::Action(Call { citizen, sequence, verb }) => {
                write!(f, "citizen {citizen}'s action {sequence} (verb {})", hex::encode(verb))
            }
            Self::Settlement(id) => write!(f, "the settlement of entity {id}"),
            Self::Timer(id) => write!(f, "the timer of entity {id}"),
            Self::Migration(id) => write!(f, "the migration of entity {id}"),
        }
    }
}

/// Why a call was undone.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Cause {
    #[error("panicked{0}")]
    Panic(String),
    #[error("overspent its budget of {0} steps")]
    OverBudget(u32),
    #[error("{0}")]
    BrokenLimit(String),
}

impl Cause {
    pub fn outcome(&self) -> AccountOutcome {
        match self {
            Self::Panic(_) => AccountOutcome::RulesPanicked,
            Self::OverBudget(_) => AccountOutcome::OverBudget,
            Self::BrokenLimit(_) => AccountOutcome::BrokenLimit,
        }
    }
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

/// Runs the game's code. A panic under [`in_engine`] goes on to the caller.
#[inline]
pub(crate) fn in_rules<T>(rules: impl FnOnce() -> T) -> Result<T, Cause> {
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
            Err(Cause::Panic(format!("{}: {text:?}", PANIC_LOCATION.take().unwrap_or_default())))
        }
    }
}

/// Runs the engine's code for the game.
#[inline]
pub(crate) fn in_engine<T>(engine: impl FnOnce() -> T) -> T {
    ENGINE_DEPTH.set(ENGINE_DEPTH.get() + 1);
    let value = engine();
    ENGINE_DEPTH.set(ENGINE_DEPTH.get() - 1);
    value
}
