//! A module that somebody wants a world to adopt.

use std::path::Path;

use anyhow::{Context, anyhow};
use hollowmere_governance::chunks::ModuleName;
use hollowmere_protocol::FoundingRecord;
use hollowmere_sandbox::Module;
use hollowmere_state::Rules;

use crate::files;

/// Compiled, and so known to be valid.
pub struct Candidate {
    pub wasm: Vec<u8>,
    pub name: ModuleName,
    pub module: &'static Module,
}

impl Candidate {
    pub fn new(wasm: Vec<u8>) -> anyhow::Result<Self> {
        let module = Module::cached(&wasm)?;
        Ok(Self { name: ModuleName::of(&wasm).expect("it is valid"), wasm, module })
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        Self::new(files::read_module(path)?)
            .with_context(|| format!("{} is refused", path.display()))
    }

    /// The version as which this world could run it: the module's newest, unless another is `chosen`.
    pub fn version_in(&self, world: &FoundingRecord, chosen: Option<u32>) -> anyhow::Result<u32> {
        let version = chosen.unwrap_or(self.module.about().version_newest);
        self.module.check_fit(&world.game, version)?;
        let checked = self.module.check(&world.context(version, Default::default()));
        checked.map_err(|flaw| anyhow!("the module refuses this world's parameters: {flaw}"))?;
        Ok(version)
    }
}
