//! Executes the certified inputs afresh, and looks whether bots were shown what was really there.

use std::{collections::BTreeSet, sync::Arc};

use hollowmere_protocol::{Founding, Header, Tick, TickRecord};
use hollowmere_state::{Execute, Executor, Threads, World};

use super::{Findings, Promise};
use crate::bots::record::View;

pub struct Replay {
    founding: Arc<Founding>,
    executor: Executor,
    /// `None` once a tick came out differently, since all later ones then would.
    state: Option<(World, Header)>,
    views: BTreeSet<(Tick, View)>,
}

impl Replay {
    pub fn new(founding: &Arc<Founding>, views: BTreeSet<(Tick, View)>, threads: Threads) -> Self {
        let state = Some((World::first(&founding.world, &threads), founding.first_header()));
        let executor = Executor::new(founding.clone(), threads);
        Self { founding: founding.clone(), executor, state, views }
    }

    pub fn handle_tick(&mut self, record: &TickRecord, findings: &mut Findings) {
        let Some((world, header)) = self.state.take() else { return };
        let tick = record.tick();
        let executed = match self.executor.execute(&world, &header, &record.inputs) {
            Ok(executed) if executed.header == record.certificate.header => executed,
            Ok(_) => {
                return findings.add(Promise::Replay, format!("tick {tick} came out differently"));
            }
            Err(error) => return findings.add(Promise::Replay, error.to_string()),
        };
        while let Some(&(seen_in, view)) = self.views.first().filter(|view| view.0 <= tick) {
            self.views.pop_first();
            let areas = view.centre.surroundings(self.founding.world.areas_per_side);
            let scenes = areas.into_iter().map(|area| executed.world.scene_hash(area));
            if seen_in == tick && view != View::new(view.centre, scenes) {
                let case = format!("a bot was shown false scenes around {:?}", view.centre);
                findings.add(Promise::CertifiedOnly, format!("in tick {tick} {case}"));
            }
        }
        self.state = Some((executed.world, executed.header));
    }
}
