//! The world's modules of rules, as this node sees them.

use hollowmere_governance::{amendment::Schedule, chunks::ModuleName, modules::Shelves};
use hollowmere_protocol::{EntityId, Founding, Tick};
use hollowmere_sandbox::Library;
use hollowmere_state::Rulebook;
use hollowmere_witness::Recent;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Modules {
    /// `None` if the rules in force are native.
    pub in_force: Option<ModuleName>,
    pub upload: Option<Upload>,
    /// Why the coming module will not take effect, once this node has found that out.
    pub flaw: Option<String>,
    /// Why this node could not compile the coming module.
    pub failure: Option<String>,
    /// The last amendment's module, if it proved invalid at its first tick.
    pub refused: Option<ModuleName>,
    #[serde(default)]
    pub migration: Option<Migration>,
}

/// One that has begun and not ended.
#[derive(Serialize, Deserialize)]
pub struct Migration {
    pub version: u32,
    /// The entities from this id on are still to come.
    pub next: EntityId,
    /// The rules in force lack it. Only a world without upgrade 4 keeps the place of such a one.
    pub is_cut_off: bool,
}

impl Migration {
    fn of(recent: &Recent, founding: &Founding) -> Option<Self> {
        let mut places = recent
            .ticks
            .iter()
            .rev()
            .map(|it| hollowmere_state::Migration::of(&it.world, founding));
        let place = places.next().filter(|it| it.next > 0)?;
        // One that is under way moves in every tick.
        let is_cut_off = places.next() == Some(place);
        Some(Self { version: place.version, next: place.next, is_cut_off })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Upload {
    pub module: ModuleName,
    pub since: Tick,
    pub received_bytes: u32,
    /// The founding module is in force already, and goes into history for replays.
    pub is_founding: bool,
}

impl Modules {
    pub(super) fn of(
        (shelves, schedule): (&Shelves, &Schedule),
        recent: &Recent,
        founding: &Founding,
        library: &'static Library,
    ) -> Self {
        let world = recent.newest().map(|it| &it.world);
        let tick = world.map_or(Tick(0), |it| it.tick());
        let coming = shelves.coming(schedule, tick);
        Self {
            in_force: shelves.module_at(schedule, tick),
            upload: shelves.upload.map(|upload| Upload {
                module: upload.module,
                since: upload.opened,
                received_bytes: upload.received_bytes,
                is_founding: shelves.is_uploading_founding_module(),
            }),
            flaw: world.and_then(|it| Rulebook::from(library).flaw_of_coming(it, founding)),
            failure: coming.and_then(|it| library.failure_of(it.module()?)).map(String::from),
            refused: shelves.refused,
            migration: Migration::of(recent, founding),
        }
    }

    /// For the operator.
    pub fn sentences(&self) -> impl Iterator<Item = String> {
        let upload = self.upload.as_ref().map(|upload| {
            let Upload { module: ModuleName { hash, length }, since, received_bytes, .. } = upload;
            let progress = format!("{hash:.16} has {received_bytes} of {length} bytes");
            match upload.is_founding {
                true => format!("{progress} in history, where a replay needs it"),
                false => format!(
                    "{progress} uploaded since tick {since}; only a witness whose operator has run \
                     `amend --module` sends it"
                ),
            }
        });
        let flaw = self.flaw.as_ref().map(|flaw| {
            format!("THE ADOPTED ONE WILL NOT TAKE EFFECT: {}", flaw.replace(char::is_control, " "))
        });
        let refused =
            self.refused.map(|it| format!("{:.16} was invalid, so the old rules stayed", it.hash));
        let failure = self.failure.as_ref().map(|why| {
            format!("THIS NODE MAY STOP AT THE ADOPTED ONE'S FIRST TICK: {why}; mend that, and restart it")
        });
        let migration = self.migration.as_ref().map(|&Migration { version, next, is_cut_off }| {
            let state = if is_cut_off { "was cut off" } else { "is under way," };
            format!("the migration to version {version} {state} at entity {next}")
        });
        [upload, flaw, failure, refused, migration].into_iter().flatten()
    }
}
