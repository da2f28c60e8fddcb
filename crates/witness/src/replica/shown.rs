//! The saved ticks that players may see. Nothing else decides what a gateway is given.

use super::{Effect, Effects, Retired, Work};
use crate::{Recent, SavedTick, Stages};
use hollowmere_protocol::{Certified, Roots, Tick};
use hollowmere_state::World;
use std::{collections::VecDeque, sync::Arc};

pub struct Shown {
    /// Empty while the replica has no state.
    recent: Recent,
    /// A state is shown only if history ends with its tick. A follower's download comes without that
    /// tick's record, and after a restart the record may be a hole below history's newest tick.
    first_recorded: Tick,
    /// The newest tick that this node showed or signed before this start.
    required: Tick,
}

impl Shown {
    pub fn new(history_tip: Tick) -> Self {
        Self { recent: Recent::default(), first_recorded: history_tip, required: history_tip }
    }

    pub fn require(&mut self, tick: Tick) {
        self.required = self.required.max(tick);
    }

    /// Oldest first.
    pub fn ticks(&self) -> &VecDeque<Arc<SavedTick>> {
        &self.recent.ticks
    }

    pub fn newest(&self) -> Option<&SavedTick> {
        self.recent.newest().map(Arc::as_ref)
    }

    /// The tick of [`Self::newest`], or 0.
    pub fn saved(&self) -> Tick {
        self.newest().map_or(Tick(0), |newest| newest.certified.tick())
    }

    /// Whether this node is back at every tick that it showed or signed before this start.
    pub fn has_regained_tip(&self) -> bool {
        self.newest().is_some_and(|newest| newest.certified.tick() >= self.required)
    }

    /// The newest tick, unless players may have seen a later one, or its record is missing.
    pub fn servable(&self) -> Option<Tick> {
        let tick = self.newest()?.certified.tick();
        (self.has_regained_tip() && tick >= self.first_recorded).then_some(tick)
    }

    pub fn spare_ticks(&self, capacity: hollowmere_protocol::Capacity) -> u64 {
        self.recent.spare_ticks(capacity)
    }

    pub fn handle_state(
        &mut self,
        world: &World,
        certified: &Certified,
        history_tip: Tick,
        effects: &mut Effects,
    ) {
        let tick = certified.tick();
        self.first_recorded = if history_tip == tick { tick } else { tick + 1 };
        self.push(SavedTick {
            certified: certified.clone(),
            world: world.clone(),
            executed: None,
            stages: Stages::default(),
        });
        self.show(effects);
    }

    pub fn handle_saved(&mut self, ticks: Vec<SavedTick>, effects: &mut Effects) {
        assert!(self.newest().is_some(), "ticks are saved only on top of a state");
        let retired = Vec::from_iter(ticks.into_iter().map(|saved| self.push(saved)));
        self.show(effects);
        effects.extend(retired.into_iter().map(|retired| Effect::Work(Work::Retire(retired))));
    }

    pub fn set_current(&mut self, is_current: bool, effects: &mut Effects) {
        if self.recent.current != is_current {
            assert!(
                !is_current || self.servable().is_some(),
                "players never see the world go back"
            );
            self.recent.current = is_current;
            self.show(effects);
        }
    }

    pub fn clear(&mut self, effects: &mut Effects) {
        self.recent = Recent::default();
        self.show(effects);
    }

    fn push(&mut self, saved: SavedTick) -> Retired {
        let header = saved.certified.header;
        let roots = Roots { entities: header.entities, scenes: header.scenes };
        assert!(saved.world.roots() == roots, "only the certified state is shown");
        if let Some(newest) = self.newest() {
            assert_eq!(header.tick, newest.certified.tick() + 1, "ticks are shown in order");
            assert_eq!(header.previous, newest.certified.header.state_hash(), "and in one chain");
        }
        let saved = Arc::new(saved);
        let expired = self.recent.push(saved.clone());
        Retired { saved, expired, recent_count: self.recent.ticks.len() }
    }

    fn show(&self, effects: &mut Effects) {
        let mut shown = self.recent.clone();
        shown.ticks.retain(|saved| saved.certified.tick() >= self.first_recorded);
        effects.push_back(Effect::Show(shown));
    }
}
