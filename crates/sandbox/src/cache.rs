//! Every module that this process has compiled, by its name.
//!
//! None is ever freed, since rules are lent for the life of the process. Each takes a quorum's vote, so they are few.

use crate::{Invalid, LoadError, Module};
use hollowmere_governance::chunks::ModuleName;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

/// Votes and ticks go first, and yet a busy machine compiles long before any notice ends.
const NICENESS: i32 = 5;
/// A full machine can starve that thread for a minute. Whoever needs the module waits this long, and then compiles it too.
const PATIENCE: Duration = Duration::from_secs(2);

/// Each has a lock of its own, so that compiling a coming module holds up no tick.
#[derive(Default)]
pub struct Entry {
    loaded: OnceLock<Result<Module, Invalid>>,
    /// Held by whoever needs the module now, and by the thread that compiles it ahead.
    needed: Mutex<()>,
    ahead: Mutex<()>,
    has_thread: AtomicBool,
    /// Why this machine could not compile it ahead.
    failure: OnceLock<String>,
}

impl Entry {
    pub fn of(name: ModuleName) -> &'static Self {
        static ALL: Mutex<BTreeMap<ModuleName, &'static Entry>> = Mutex::new(BTreeMap::new());
        ALL.lock().entry(name).or_insert_with(|| Box::leak(Box::default()))
    }

    /// `None` until it has been compiled, or found invalid.
    pub fn get(&self) -> Option<Result<&Module, Invalid>> {
        Some(self.loaded.get()?.as_ref().map_err(Invalid::clone))
    }

    /// `None` once it has been compiled, or found invalid.
    pub fn failure(&self) -> Option<&str> {
        self.failure.get().filter(|_| self.loaded.get().is_none()).map(String::as_str)
    }

    /// Waits for whoever is compiling it. A failure of the machine is not remembered.
    pub fn load(
        &self,
        name: ModuleName,
        wasm: impl FnOnce() -> Option<Vec<u8>>,
    ) -> Result<&Module, LoadError> {
        let is_missing = || self.loaded.get().is_none();
        let _needed = is_missing().then(|| self.needed.lock());
        let _ahead = is_missing().then(|| self.ahead.try_lock_for(PATIENCE));
        self.compile(name, wasm)
    }

    fn compile(
        &self,
        name: ModuleName,
        wasm: impl FnOnce() -> Option<Vec<u8>>,
    ) -> Result<&Module, LoadError> {
        if self.loaded.get().is_none() {
            let wasm = wasm().filter(|wasm| ModuleName::of(wasm) == Some(name));
            let damaged = || LoadError::Machine("its bytes were damaged in memory".into());
            _ = self.loaded.set(match Module::load(&wasm.ok_or_else(damaged)?) {
                Ok(module) => Ok(module),
                Err(LoadError::Invalid(invalid)) => Err(invalid),
                Err(error) => return Err(error),
            });
        }
        Ok(self.get().expect("it was set")?)
    }

    /// Compiles on a new thread, once. After a failure, the tick that needs the module tries again.
    pub fn load_aside(&'static self, name: ModuleName, wasm: &dyn Fn() -> Option<Vec<u8>>) {
        if !self.has_thread.load(Relaxed)
            && let Some(wasm) = wasm()
            && !self.has_thread.swap(true, Relaxed)
        {
            let compile = move || {
                // Only Linux slows one thread alone.
                if cfg!(target_os = "linux") {
                    _ = rustix::process::nice(NICENESS);
                }
                let _ahead = self.ahead.lock();
                let (began, module) = (Instant::now(), format!("{:.16}", name.hash));
                match self.compile(name, || Some(wasm)) {
                    Ok(_) => {
                        let took_ms = began.elapsed().as_millis() as u64;
                        tracing::info!(module, took_ms, "compiled a module of rules");
                    }
                    Err(error) => {
                        tracing::warn!(module, "a module of rules fails: {error}");
                        _ = self.failure.set(error.to_string());
                    }
                }
            };
            _ = thread::Builder::new().name("compiler".into()).stack_size(8 << 20).spawn(compile);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tick_does_not_wait_for_good_behind_a_starved_compiler() {
        let (entry, name) = (Entry::default(), ModuleName::of(b"none").unwrap());
        let _starved = entry.ahead.lock();
        assert!(matches!(entry.load(name, || Some(b"none".into())), Err(LoadError::Invalid(_))));
    }

    #[test]
    fn damaged_bytes_never_make_a_module_invalid() {
        let (entry, name) = (Entry::default(), ModuleName::of(b"none").unwrap());
        assert!(matches!(entry.load(name, || Some(b"nine".into())), Err(LoadError::Machine(_))));
        assert!(entry.get().is_none());
    }
}
