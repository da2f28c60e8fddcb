//! Notices a call of the game's rules that does not end. Nothing can interrupt one, since no two
//! witnesses would do so at the same point. So the node names it, and does not wait for it at a stop.

use std::{
    sync::{
        Once,
        atomic::{AtomicBool, AtomicI32, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use hollowmere_state::RunningCall;
use parking_lot::Mutex;

const PAUSE: Duration = Duration::from_millis(500);
/// Looks are counted and not seconds, so that a process that was paused raises no alarm.
const LOOKS_MAX: u32 = 6;

static ENDLESS: Mutex<Option<String>> = Mutex::new(None);
static IS_STOPPING: AtomicBool = AtomicBool::new(false);
static EXIT_STATUS: AtomicI32 = AtomicI32::new(0);

/// A sentence for the operator, while a call has been running for about three seconds or more.
pub fn call() -> Option<String> {
    ENDLESS.lock().clone()
}

/// Dropped when the node stops serving. From then on, an endless call ends the process.
pub struct Watch(());

impl Watch {
    pub fn start() -> Self {
        static THREAD: Once = Once::new();
        THREAD.call_once(|| drop(thread::spawn(watch)));
        IS_STOPPING.store(false, Relaxed);
        Self(())
    }

    /// The node stops for this error, which an endless call must not hide.
    pub fn handle_error(&self, error: &anyhow::Error) {
        EXIT_STATUS.store(1, Relaxed);
        call().inspect(|_| tracing::error!("{error:#}"));
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        IS_STOPPING.store(true, Relaxed);
    }
}

fn watch() {
    let mut seen = Vec::<(RunningCall, u32)>::new();
    loop {
        thread::sleep(PAUSE);
        let counted = RunningCall::all().into_iter().map(|call| {
            let looks = seen.iter().find(|it| it.0 == call).map_or(1, |it| it.1 + 1);
            (call, looks)
        });
        seen = counted.collect();
        let endless = seen.iter().find(|it| it.1 >= LOOKS_MAX).map(|(it, _)| {
            format!(
                "tick {} is still executing {}: the rules loop, or the state's disk hangs",
                it.tick, it.call
            )
        });
        let before = std::mem::replace(&mut *ENDLESS.lock(), endless.clone());
        let Some(sentence) = endless else { continue };
        if before.as_ref() != Some(&sentence) {
            tracing::error!("{sentence}");
        }
        if IS_STOPPING.load(Relaxed) {
            crate::process::exit(EXIT_STATUS.load(Relaxed));
        }
    }
}
