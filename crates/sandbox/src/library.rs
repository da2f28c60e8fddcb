//! The rules of every version of one world: the modules in its state, and native rules for the rest.

use crate::{LoadError, Module};
use hollowmere_governance::modules::{ModuleName, Shelves};
use hollowmere_protocol::Hash;
use hollowmere_state::{Loader, Native, Rules, World};
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// `None` for an invalid module.
type Loaded = Option<&'static Module>;

/// Modules are never freed. Each takes a quorum's vote and the world's notice, so they are few.
#[derive(Debug)]
pub struct Library {
    game: String,
    native: Option<Native<'static>>,
    /// Each has a lock of its own, so that compiling a coming module holds up no tick.
    modules: Mutex<BTreeMap<Hash, &'static Mutex<Option<Loaded>>>>,
}

impl Library {
    /// `game` is the name in the founding record.
    pub fn new(game: &str, native: Option<Native<'static>>) -> Self {
        Self { game: game.into(), native, modules: Mutex::default() }
    }

    /// Compiles the module that `world` has adopted for this version, so that its first tick need not.
    pub fn prepare(&self, version: u32, world: &World) {
        self.adopted(version, world);
    }

    /// `None` if the version is not a module.
    fn adopted(&self, version: u32, world: &World) -> Option<Loaded> {
        let shelves = Shelves::of(world);
        let name = shelves.module_of(version)?;
        let place =
            *self.modules.lock().entry(name.hash).or_insert_with(|| Box::leak(Box::default()));
        let loaded = *place.lock().get_or_insert_with(|| {
            let wasm = shelves.bytes_of(version, world).expect("the module was found");
            assert_eq!(ModuleName::of(&wasm), Some(name), "the module was damaged in memory");
            match Module::load(&wasm) {
                Ok(module) => Some(Box::leak(Box::new(module))),
                Err(LoadError::Invalid(_)) => None,
                Err(error @ LoadError::Machine(_)) => panic!("{error}"),
            }
        });
        Some(loaded.filter(|it| it.about.name == self.game && version <= it.about.version_newest))
    }
}

impl Loader for Library {
    fn rules(&self, version: u32, world: Option<&World>) -> Option<&dyn Rules> {
        match world.and_then(|world| self.adopted(version, world)) {
            Some(module) => Some(module?),
            None => Some(self.native.as_ref().filter(|native| native.has(version))?),
        }
    }

    fn rejects(&self, version: u32, world: &World) -> bool {
        matches!(self.adopted(version, world), Some(None))
    }
}
