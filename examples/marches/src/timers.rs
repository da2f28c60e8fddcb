//! What happens by itself.

use crate::{land::Land, tools::roll, *};

impl Land<'_> {
    pub fn wake(&mut self, id: EntityId) {
        match self.get(id) {
            Some((Some(at), Body::Fort(fort))) => {
                let holder = fort.best_guild.or(fort.holder);
                self.put_fort(at, Fort { holder, ..Fort::default() });
            }
            Some((Some(at), Body::Caravan { owner, to, gold })) => {
                let next = step(at, to);
                let gold = self.after_toll(next, gold.saturating_add(gold.min(100) / 2));
                if next == to {
                    self.ledger.set_entity(id, &Default::default());
                    self.change_player(owner, |player| player.gold += u64::from(gold));
                } else {
                    self.go_on(id, next, &Body::Caravan { owner, to, gold });
                }
            }
            Some((Some(at), Body::Raider { loot })) => self.raid(id, at, loot),
            _ => {}
        }
    }

    fn after_toll(&mut self, at: Area, gold: u32) -> u32 {
        let Some((id, mut guild)) = self.guild(self.fort(at).holder) else { return gold };
        guild.gold += u64::from(gold / 10);
        self.put(id, None, &Body::Guild(guild));
        gold - gold / 10
    }

    fn raid(&mut self, id: EntityId, at: Area, mut loot: u64) {
        let (dice, side) = (roll(self.context, id), u64::from(self.context.world.areas_per_side));
        let next = step(at, Area { x: (dice % side) as u8, y: (dice / side % side) as u8 });
        let there = self.ledger.in_area(next);
        if let Some(&victim) = there.get((dice >> 32) as usize % there.len().max(1)) {
            self.change_player(victim, |player| {
                loot += player.gold / 10;
                player.gold -= player.gold / 10;
            });
        }
        self.go_on(id, next, &Body::Raider { loot });
    }

    fn go_on(&mut self, id: EntityId, at: Area, body: &Body) {
        self.put(id, Some(at), body);
        self.ledger.wake(id, self.context.tick + STEP_TICKS);
    }
}

pub fn step(from: Area, to: Area) -> Area {
    let near = |from: u8, to: u8| to.clamp(from.saturating_sub(1), from.saturating_add(1));
    Area { x: near(from.x, to.x), y: near(from.y, to.y) }
}
