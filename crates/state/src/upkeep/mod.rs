//! What happens by itself at the end of a tick: timers wake their entities, and a migration moves on.
//!
//! Both keep their place in the state, under reserved ids that stay vacant in a game that uses neither.
//! They share a fixed part of the cap on work, and what does not fit waits for the next tick.

mod migration;
mod timers;

pub use migration::Migration;
pub use timers::Timer;
pub(crate) use timers::{Timers, timer_count};

use crate::{
    Damaged, Entry, Play, Storage,
    fuel::{self, Allowance},
    ledger::Terms,
    overlay::Overlay,
};
use hollowmere_game::{IDS_MAX, WAKE_RETRY_TICKS, steps};
use hollowmere_governance::amendment::{SCHEDULE_ID, Schedule};
use hollowmere_protocol::{EntityId, Founding, Tick, Upgrade};
use std::ops::Range;

pub(crate) const IDS: Range<EntityId> = (1 << 24) - 768..(1 << 24) - 705;
const TIMERS_ID: EntityId = IDS.start;
/// Holds the id that [`hollowmere_game::Ledger::create`] tries next.
pub(crate) const CREATED_ID: EntityId = IDS.start + 2;
const TIMER_PAGE_IDS: Range<EntityId> = IDS.start + 4..IDS.end;

/// Upkeep runs on one thread, so it gets only this part of the cap.
const CAP_DIVISOR: u32 = 16;
/// The units of a tick without actions. After a halt, thousands of those must run in a few seconds.
const EMPTY_TICK_UNITS: u32 = 256;

impl Play<'_> {
    /// Whether [`Self::keep_up`] would do anything if the tick has set no timer.
    pub(crate) fn needs_upkeep(&self, storage: &impl Storage, founding: &Founding) -> bool {
        Timers::open(storage).is_due(self.context.tick)
            || self.migration(storage, founding).is_some()
            || self.rewound(storage, founding).is_some()
    }

    /// Ends the game's part of a tick, whose actions and settlements have set the timers in `set`.
    pub fn keep_up(
        &self,
        storage: &mut impl Storage,
        founding: &Founding,
        set: Vec<Timer>,
        has_actions: bool,
    ) -> Result<(), Damaged> {
        let (context, mut timers) = (&self.context, Timers::open(storage));
        timers.insert_all(storage, set)?;
        let schedule = Schedule::from_record(storage.record(SCHEDULE_ID), founding);
        let share = (schedule.tick_work_at(Tick(context.tick)) / CAP_DIVISOR).max(EMPTY_TICK_UNITS);
        let mut left = if has_actions { share } else { EMPTY_TICK_UNITS };

        if let Some(start) = self.rewound(storage, founding) {
            storage.set_record(Migration::ID, start.record());
        }
        let kept = self.migration(storage, founding).map_or(0, |_| left / 2);
        while left > kept && timers.is_due(context.tick) {
            let id = timers.pop(storage)?.id;
            let units = self.by_itself(storage, &mut timers, &mut Entry::Wake(id))?;
            if units.is_none() {
                let retry = Timer { tick: context.tick + WAKE_RETRY_TICKS, id };
                timers.insert_all(storage, vec![retry])?;
            }
            left = left.saturating_sub(units.unwrap_or(CALL_UNITS));
        }

        left = left.max(kept);
        while left > 0
            && let Some(Migration { version, next }) = self.migration(storage, founding)
        {
            let id = storage.parent().and_then(|parent| parent.occupied_from(next));
            let Some(id) = id.filter(|&id| id < IDS_MAX) else {
                storage.set_record(Migration::ID, Migration::after(version).record());
                // The next migration must find the entities that this one has just created.
                break;
            };
            storage.set_record(Migration::ID, Migration { version, next: id + 1 }.record());
            let is_there = storage.record(id).is_some() || storage.page_count(id) > 0;
            let units = match is_there {
                true => {
                    self.by_itself(storage, &mut timers, &mut Entry::Migrate { version, id })?
                }
                false => Some(1),
            };
            left = left.saturating_sub(units.unwrap_or(CALL_UNITS));
        }
        timers.save(storage);
        Ok(())
    }

    /// The one that is under way.
    fn migration(&self, storage: &impl Storage, founding: &Founding) -> Option<Migration> {
        let saved = Migration::from_record(storage.record(Migration::ID), founding);
        saved.due(self.context.version, |it| self.rules.migrates(it))
    }

    /// The start of a migration that these rules have cut off. Before the upgrade its place stayed, and
    /// the next migration began there.
    fn rewound(&self, storage: &impl Storage, founding: &Founding) -> Option<Migration> {
        let saved = Migration::from_record(storage.record(Migration::ID), founding);
        (self.upgrade >= Upgrade::WHOLE_MIGRATIONS
            && saved.is_cut_off(|it| self.rules.migrates(it)))
        .then_some(Migration { next: 0, ..saved })
    }

    /// Returns the units that the call used, or `None` if it failed.
    fn by_itself(
        &self,
        storage: &mut impl Storage,
        timers: &mut Timers,
        entry: &mut Entry,
    ) -> Result<Option<u32>, Damaged> {
        let terms = Terms { is_strict: true, ..self.terms(entry, Allowance::of(CALL_UNITS)) };
        let mut overlay = Overlay::new(storage);
        let ran = self.run(&mut overlay, &terms, entry)?;
        let set = overlay.pending.timers();
        overlay.commit();
        timers.insert_all(storage, set)?;
        let by_fuel = ran.fuel.div_ceil(fuel::PER_UNIT) as u32;
        Ok(ran.result.ok().map(|_| ran.steps.div_ceil(steps::PER_UNIT).max(by_fuel).max(1)))
    }
}

/// The budget of one call. A call that fails is charged all of it.
const CALL_UNITS: u32 = steps::PER_WAKE / steps::PER_UNIT;
