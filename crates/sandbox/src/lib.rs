//! Runs a game's rules from a WebAssembly module. `docs/reference/modules.md` is the specification.
//!
//! Every call behaves as if it had a new instance, and its fuel and depth follow from the module's own
//! instructions. So nothing that a call returns depends on the thread, the processor or Wasmtime's
//! version. When this machine fails a call, for want of memory say, the call panics and gets no outcome.
//!
//! A module is first validated (`validate`), then given code that meters it and records where it
//! writes (`rewrite`), and then compiled. Each thread keeps one instance, and restores it between calls.

mod about;
mod cache;
mod cards;
mod costs;
mod flow;
mod imports;
mod instance;
mod library;
mod probe;
mod rewrite;
mod rules;
mod shared;
mod stack;
mod validate;

pub use about::About;
pub use hollowmere_governance::chunks::MODULE_BYTES_MAX;
pub use library::Library;
pub use probe::probe;
pub use shared::{share_code_in, shared_code};
pub use validate::Invalid;

use hollowmere_governance::chunks::ModuleName;
use hollowmere_state::{Loader, NoModule, Rules, World};
use instance::Compiled;

/// A module that is ready to be called, as [`hollowmere_state::Rules`].
pub struct Module {
    about: About,
    compiled: Compiled,
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// Every machine says the same.
    #[error(transparent)]
    Invalid(#[from] Invalid),
    /// Says nothing about the module, and must not reach any state.
    #[error("this machine cannot compile the module: {0}")]
    Machine(String),
}

/// All that [`Module::load`] checks before it compiles. It takes milliseconds.
pub fn validate(wasm: &[u8]) -> Result<(), Invalid> {
    validate::validate(wasm).map(drop)
}

impl Module {
    /// Takes about a second for a game of Hollowmere's size, on the caller's thread.
    pub fn load(wasm: &[u8]) -> Result<Self, LoadError> {
        let compiled = Compiled::new(&validate::validate(wasm)?)
            .map_err(|error| LoadError::Machine(format!("{error:#}")))?;
        Ok(Self { about: About::ask(&compiled)?, compiled })
    }

    pub fn about(&self) -> &About {
        &self.about
    }
}

impl Loader for Module {
    /// Whatever the world has adopted: for tests, and for trying a module.
    fn rules(&self, _: u32, _: Option<&World>) -> Option<&dyn Rules> {
        Some(self)
    }

    fn module(&self, _: ModuleName, _: u32, _: &World) -> Result<&dyn Rules, NoModule> {
        Ok(self)
    }
}

impl std::fmt::Debug for Module {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_tuple("Module").field(&self.about).finish()
    }
}
