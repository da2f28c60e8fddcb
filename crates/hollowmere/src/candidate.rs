//! A module that somebody wants a world to adopt.

use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use hollowmere_game::Game;
use hollowmere_governance::{chunks::ModuleName, upgrades::Upgrades};
use hollowmere_protocol::{FoundingRecord, Upgrade};
use hollowmere_rules::{Hollowmere, VERSION_SAFE_STAKES, can_lose_stakes};
use hollowmere_sandbox::Module;
use hollowmere_state::{Migration, Rules};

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

    /// The migration that this module would run first as `version`, in a world whose migrations stand at
    /// `place`. Fails if it would skip entities. `is_moving` says whether the rules in force move that place.
    pub fn migration_from(
        &self,
        version: u32,
        (place, is_moving): (Migration, bool),
        upgrades: Upgrades,
    ) -> anyhow::Result<Option<Migration>> {
        let migrates = |version| self.module.migrates(version);
        let Some(due) = place.due(version, migrates) else { return Ok(None) };
        // By this module's first tick, rules that move the place may have gone on to any later migration.
        let last = (due.version..=version).rfind(|&it| migrates(it)).unwrap_or(due.version);
        let may_skip =
            if is_moving { !(place.version..last).all(migrates) } else { place.next > 0 };
        ensure!(
            !may_skip || upgrades.has(Upgrade::WHOLE_MIGRATIONS),
            "the migration to version {} has not ended, so this module's migration could skip \
             entities. First let every seat install a build with {}{}",
            place.version,
            Upgrade::WHOLE_MIGRATIONS,
            if is_moving { ", or wait until that migration has ended" } else { "" }
        );
        let goes_on = is_moving && !place.is_cut_off(migrates);
        Ok(Some(if goes_on { due } else { Migration { next: 0, ..due } }))
    }
}

/// Refuses versions of Hollowmere's own rules at a cap at which they destroy goods.
pub fn check_cap(game: &str, version: u32, tick_work: u32) -> anyhow::Result<()> {
    ensure!(
        game != Hollowmere.name() || !can_lose_stakes(version, tick_work),
        "at a cap of {tick_work}, version {version} of the rules can destroy the stakes of traders; \
         take version {VERSION_SAFE_STAKES} or a later one"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_migration_may_begin_at_anothers_place_until_the_world_has_the_upgrade() {
        // Its version 2 migrates.
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/hostile.wasm");
        let candidate = Candidate::read(path.as_ref()).expect("run `cargo xtask modules` first");
        let start_of = |(version, next), is_moving, newest| {
            let upgrades = Upgrades { newest: Upgrade(newest), ..Upgrades::default() };
            let due =
                candidate.migration_from(2, (Migration { version, next }, is_moving), upgrades);
            due.map(|it| it.map(|it| it.next)).map_err(|it| it.to_string())
        };
        for (place, is_moving) in [((1, 50), true), ((1, 50), false), ((2, 50), false)] {
            assert!(start_of(place, is_moving, 3).unwrap_err().contains("could skip entities"));
            assert_eq!(start_of(place, is_moving, 4), Ok(Some(0)));
        }
        assert!(start_of((1, 0), true, 3).is_err(), "another may be about to begin");
        assert_eq!(start_of((1, 0), false, 3), Ok(Some(0)));
        assert_eq!(start_of((2, 50), true, 3), Ok(Some(50)));
        assert_eq!(start_of((3, 50), true, 3), Ok(None), "a rollback skips nothing");
    }
}
