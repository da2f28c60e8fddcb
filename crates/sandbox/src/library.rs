//! The rules of every version of one world: the modules in its state, and native rules for the rest.

use crate::{Invalid, LoadError, Module, cache::Entry};
use hollowmere_game::Game;
use hollowmere_governance::{chunks::ModuleName, modules::Shelves};
use hollowmere_state::{Loader, Native, NoModule, Rulebook, Rules, World};
use std::sync::OnceLock;

pub struct Library {
    game: String,
    native: Option<Native<'static>>,
    founding: OnceLock<Vec<u8>>,
}

impl Library {
    /// `game` is the name in the founding record. Native rules of another game are left out.
    pub fn new(game: &str, native: Option<&'static dyn Game>) -> &'static Self {
        let native = native.filter(|native| native.name() == game).map(Native);
        Box::leak(Box::new(Self { game: game.into(), native, founding: OnceLock::new() }))
    }

    /// For a world that is founded on this module, and has no native rules.
    pub fn of_module(wasm: &[u8]) -> Result<&'static Self, LoadError> {
        let library = Self::new(&Module::cached(wasm)?.about.name, None);
        library.found_on(wasm).map(|_| library)
    }

    /// The first state will be made by this module, and hold it.
    pub fn found_on(&self, wasm: &[u8]) -> Result<&'static Module, LoadError> {
        let module = Module::cached(wasm)?;
        module.check_fit(&self.game, 1)?;
        self.take_founding_module(wasm);
        Ok(module)
    }

    /// Why this machine has failed to compile a module that others may run.
    pub fn failure_of(&self, name: ModuleName) -> Option<&str> {
        Entry::of(name).failure()
    }
}

impl Module {
    /// Like [`Self::load`], but a process compiles each module only once, and keeps it.
    pub fn cached(wasm: &[u8]) -> Result<&'static Self, LoadError> {
        let Some(name) = ModuleName::of(wasm) else {
            return Err(crate::validate(wasm).expect_err("it is empty or too long").into());
        };
        Entry::of(name).load(name, || Some(wasm.into()))
    }

    /// Whether a world of this game can adopt it as `version`.
    pub fn check_fit(&self, game: &str, version: u32) -> Result<(), Invalid> {
        let (name, newest) = (&self.about.name, self.about.version_newest);
        if name != game {
            return Err(Invalid(format!("its game is {name:?}, and this world's is {game:?}")));
        }
        if !(1..=newest).contains(&version) {
            return Err(Invalid(format!("it has versions 1 to {newest}, and not {version}")));
        }
        Ok(())
    }
}

impl Loader for Library {
    fn rules(&self, version: u32, world: Option<&World>) -> Option<&dyn Rules> {
        match self.founding.get().filter(|_| world.is_none()) {
            Some(wasm) => {
                let module = self.found_on(wasm).inspect_err(|error| tracing::error!("{error}"));
                Some(module.ok().filter(|it| it.check_fit(&self.game, version).is_ok())?)
            }
            None => Some(self.native.as_ref().filter(|native| native.has(version))?),
        }
    }

    fn module(
        &self,
        name: ModuleName,
        version: u32,
        world: &World,
    ) -> Result<&dyn Rules, NoModule> {
        let module = Entry::of(name).load(name, || Shelves::of(world).bytes_of(name, world))?;
        module.check_fit(&self.game, version).map_err(LoadError::from)?;
        Ok(module)
    }

    fn prepare(&self, name: ModuleName, wasm: &dyn Fn() -> Option<Vec<u8>>) -> bool {
        let entry = Entry::of(name);
        let is_ready = entry.get().is_some();
        if !is_ready {
            entry.load_aside(name, wasm);
        }
        is_ready
    }

    fn founding_module(&self) -> Option<&[u8]> {
        Some(self.founding.get()?)
    }

    fn take_founding_module(&self, wasm: &[u8]) {
        assert!(self.founding.get_or_init(|| wasm.into()) == wasm, "a world has one first state");
    }
}

impl From<LoadError> for NoModule {
    fn from(error: LoadError) -> Self {
        match error {
            LoadError::Invalid(_) => Self::Invalid(error.to_string()),
            LoadError::Machine(_) => Self::Here(error.to_string()),
        }
    }
}

impl<'a> From<&'a Library> for Rulebook<'a> {
    fn from(library: &'a Library) -> Self {
        Self::Loader(library)
    }
}

impl std::fmt::Debug for Library {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_tuple("Library").field(&self.game).finish()
    }
}
