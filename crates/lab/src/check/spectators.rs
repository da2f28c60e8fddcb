//! How late spectators had each tick.
//!
//! Every tick that fell due while a spectator was logged on counts. One that it skipped, or never got, is infinitely late.

use std::collections::{BTreeMap, HashMap};

use hollowmere_protocol::{EntityId, Tick};

use super::{PhaseTally, join::PROMISED_MS};
use crate::bots::Plan;

#[derive(Default)]
pub struct Spectators(HashMap<EntityId, Spectator>);

struct Spectator {
    /// The first tick that is still to be counted.
    due: Tick,
    seen: Option<Tick>,
}

type Phases = BTreeMap<u32, PhaseTally>;

impl Spectators {
    pub fn handle_logged_on(&mut self, plan: &Plan, id: EntityId, at_ms: u64) {
        self.0.insert(id, Spectator { due: plan.tick_at(at_ms).next(), seen: None });
    }

    /// Returns the tick that it was shown before.
    pub fn handle_saw(
        &mut self,
        (plan, phases): (&Plan, &mut Phases),
        id: EntityId,
        (tick, bytes): (Tick, u32),
        at_ms: u64,
    ) -> Option<Tick> {
        let spectator = self.0.get_mut(&id)?;
        if tick >= spectator.due {
            spectator.miss_until(plan, phases, tick);
            spectator.due = tick.next();
            if let Some(tally) = tally_of(plan, phases, tick) {
                let boundary_ms = plan.founding.boundary_ms(tick);
                tally.spectator_tick_ms.add(Some(at_ms.saturating_sub(boundary_ms)));
                tally.spectator_bytes += u64::from(bytes);
            }
        }
        spectator.seen.replace(tick)
    }

    /// The ticks of its last 2 s may still have come in time, and are not counted.
    pub fn handle_logged_off(
        &mut self,
        plan: &Plan,
        phases: &mut Phases,
        id: EntityId,
        at_ms: u64,
    ) {
        if let Some(spectator) = self.0.remove(&id) {
            spectator.miss_until(plan, phases, plan.tick_at(at_ms - PROMISED_MS).next());
        }
    }
}

impl Spectator {
    fn miss_until(&self, plan: &Plan, phases: &mut Phases, end: Tick) {
        for tick in self.due.until(end) {
            tally_of(plan, phases, tick).into_iter().for_each(|it| it.spectator_tick_ms.add(None));
        }
    }
}

fn tally_of<'a>(plan: &Plan, phases: &'a mut Phases, tick: Tick) -> Option<&'a mut PhaseTally> {
    Some(phases.entry(plan.phase_at(plan.founding.boundary_ms(tick))?).or_default())
}
