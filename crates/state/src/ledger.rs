//! The state as one call of the rules may see and change it.
//!
//! The account is taken off each record that the game reads, and put back on each that it writes.
//! A call that overspends or breaks a limit has failed, and whoever runs the rules must end it.

use crate::{
    CallLedger, Damaged, Note, Spares, Storage, Timer,
    fault::{Cause, Occasion},
    overlay::Overlay,
    upkeep::{CREATED_ID, timer_count},
};
use hollowmere_game::{
    Area, Context, Entity, IDS_MAX, Ledger, OUTCOME_BYTES_MAX, PAGE_BYTES_MAX, PAGES_MAX, Signer,
    TIMERS_MAX, steps,
};
use hollowmere_governance::{tagged, untagged};
use hollowmere_protocol::{EntityId, account::Account, keys::PublicKey};
use std::cell::{Cell, OnceCell};

/// How many ids one call of `create` tries.
const CREATE_TRIES: usize = 256;

/// What a call is, and what it may do.
pub(crate) struct Terms<'a> {
    pub occasion: Occasion<'a>,
    /// The citizen whose action this is, and its account as the action leaves it.
    pub actor: Option<(EntityId, &'a Account)>,
    pub key: Option<&'a PublicKey>,
    /// In steps.
    pub budget: u32,
    pub fuel: u64,
    pub is_strict: bool,
    /// Whether running out of fuel is no fault yet.
    pub has_second_try: bool,
}

pub(crate) struct Guarded<'a, S> {
    pub storage: Overlay<'a, S>,
    context: &'a Context<'a>,
    terms: &'a Terms<'a>,
    pub spent: Cell<u32>,
    /// The first one stands, whatever the rules do or answer after it.
    pub failure: OnceCell<Cause>,
    pub has_written_actor: bool,
    /// Kept from the game, which could otherwise turn a bad disk into an outcome.
    pub health: Result<(), Damaged>,
}

impl<'a, S: Storage> Guarded<'a, S> {
    pub fn new(storage: &'a mut S, context: &'a Context, terms: &'a Terms) -> Self {
        let (storage, spent, failure) = (Overlay::new(storage), Cell::new(0), OnceCell::new());
        Self { storage, context, terms, spent, failure, has_written_actor: false, health: Ok(()) }
    }

    pub fn fault(&self, cause: String) -> Note {
        self.terms.occasion.fault(self.context.tick, cause)
    }

    pub fn check_outcome(&mut self, outcome: &mut Vec<u8>) {
        let length = outcome.len();
        if length > OUTCOME_BYTES_MAX {
            self.break_limit(format!("returned an outcome of {length} bytes"), "it was cut off");
            outcome.truncate(OUTCOME_BYTES_MAX);
        } else if let (true, Some(tag @ 0xfe..)) = (self.terms.is_strict, outcome.first()) {
            self.fail(Cause::BrokenLimit(format!("returned an outcome that begins with {tag:x}")));
        }
    }

    #[cold]
    fn fail(&self, cause: Cause) {
        let _ = self.failure.set(cause);
    }

    #[cold]
    fn break_limit(&mut self, what: String, otherwise: &str) {
        match self.terms.is_strict {
            true => self.fail(Cause::BrokenLimit(what)),
            false => self.storage.note(self.fault(format!("{what}, so {otherwise}"))),
        }
    }

    fn spend(&self, steps: u32) {
        self.spent.set(self.spent.get().saturating_add(steps));
        if self.spent.get() > self.terms.budget {
            self.fail(Cause::OverBudget(self.terms.budget));
        }
    }

    /// For the uses that histories without budgets have made.
    fn spend_if_strict(&self, steps: u32) {
        if self.terms.is_strict {
            self.spend(steps);
        }
    }

    /// The entity and the encoded account of whoever has joined in this slot.
    fn citizen(&self, id: EntityId) -> Option<(Entity<'_>, &[u8])> {
        Entity::split_record(self.storage.record(id)?).filter(|(_, account)| !account.is_empty())
    }

    /// An entity that had its id before that became a slot keeps it until the game removes it.
    fn is_slot(&mut self, id: EntityId) -> bool {
        let Context { world, added_slots, .. } = *self.context;
        id < world.citizen_slots
            || world.is_slot(id, added_slots)
                && (self.citizen(id).is_some()
                    || self.storage.record(id).is_none() && self.storage.page_count(id) == 0)
    }

    fn check_id(&mut self, id: EntityId) -> Result<(), &'static str> {
        let is_actor = self.terms.actor.is_some_and(|(actor, _)| actor == id);
        if id >= IDS_MAX {
            Err("that id is the engine's")
        } else if matches!(self.terms.occasion, Occasion::First(own) if own != id) {
            Err("`first` may write only its own entity")
        } else if self.is_slot(id) && !is_actor && self.citizen(id).is_none() {
            Err("nobody has joined in that slot")
        } else {
            Ok(())
        }
    }

    fn write_entity(&mut self, id: EntityId, entity: &Entity) -> Result<(), &'static str> {
        if !entity.fits() {
            return Err("its body or one of its sights is too long");
        }
        self.check_id(id)?;
        let world = self.context.world;
        let entity = Entity { area: entity.area.filter(|&area| world.contains(area)), ..*entity };
        let (actor, spare) = (self.terms.actor, Spares::buffer(self.storage.spares()));
        let record = match actor {
            Some((actor, account)) if actor == id => {
                self.has_written_actor = true;
                account.record_in(spare, &entity)
            }
            _ if self.is_slot(id) => {
                let (old, account) = self.citizen(id).expect("the id was checked");
                let mut record =
                    Entity { area: old.area, ..entity }.begin_record_in(spare, account.len());
                record.extend_from_slice(account);
                if self.terms.is_strict && old.area != entity.area {
                    let why = "only its own actions can move it, so it stayed";
                    self.storage.note(self.fault(format!("moved citizen {id}, but {why}")));
                }
                record
            }
            _ if is_default(&entity) => Vec::new(),
            _ => entity.begin_record_in(spare, 0),
        };
        self.storage.set_record(id, record);
        Ok(())
    }

    fn write_page(&mut self, id: EntityId, number: u32, page: Vec<u8>) -> Result<(), &'static str> {
        if number >= PAGES_MAX || page.len() > PAGE_BYTES_MAX {
            return Err("an entity has at most 4,096 pages of 4,096 bytes");
        }
        self.check_id(id)?;
        if number > self.storage.page_count(id) {
            return Err("the page before it does not exist");
        }
        self.storage.set_page(id, number, page);
        Ok(())
    }

    /// Moves the engine's cursor past the id.
    fn vacant_id(&mut self) -> Option<EntityId> {
        self.storage.parent()?;
        let first = self.context.world.first_ids()[1].end;
        let mut next = self.storage.record(CREATED_ID).and_then(untagged).unwrap_or(first);
        let found = (0..CREATE_TRIES).find_map(|_| {
            let id = [next, first].into_iter().find(|&id| id < IDS_MAX && !self.is_slot(id))?;
            next = id + 1;
            (self.storage.record(id).is_none() && self.storage.page_count(id) == 0).then_some(id)
        });
        self.storage.set_record(CREATED_ID, tagged(&next));
        found
    }
}

/// `==` would call `memcmp` for each empty slice, and with AVX-512 its dangling pointer costs 200 ns.
fn is_default(Entity { area, sights, body }: &Entity) -> bool {
    let is_unseen = || sights.iter().all(|sight| sight.bytes.is_empty() && sight.until.is_none());
    area.is_none() && body.is_empty() && is_unseen()
}

impl<S: Storage> CallLedger for Guarded<'_, S> {
    fn has_failed(&self) -> bool {
        self.failure.get().is_some()
    }

    fn spares(&mut self) -> Option<&mut Spares> {
        self.storage.spares()
    }
}

impl<S: Storage> Ledger for Guarded<'_, S> {
    fn entity(&self, id: EntityId) -> Option<Entity<'_>> {
        self.spend_if_strict(steps::ENTITY);
        if id < IDS_MAX { Entity::of_record(self.storage.record(id)?) } else { None }
    }

    fn set_entity(&mut self, id: EntityId, entity: &Entity) {
        let length = entity.body.len().min(Entity::BODY_BYTES_MAX);
        self.spend_if_strict(steps::SET_ENTITY + (length / steps::BODY_BYTES_PER_STEP) as u32);
        if let Err(why) = self.write_entity(id, entity) {
            self.break_limit(format!("wrote entity {id}, but {why}"), "the write was dropped");
        }
    }

    fn page(&mut self, id: EntityId, number: u32) -> Option<Vec<u8>> {
        self.spend_if_strict(steps::PAGE);
        if id >= IDS_MAX {
            return None;
        }
        self.storage.page(id, number).unwrap_or_else(|damaged| {
            self.health = self.health.and(Err(damaged));
            None
        })
    }

    fn set_page(&mut self, id: EntityId, number: u32, page: Vec<u8>) {
        self.spend_if_strict(steps::SET_PAGE);
        if let Err(why) = self.write_page(id, number, page) {
            let what = format!("wrote page {number} of entity {id}, but {why}");
            self.break_limit(what, "the write was dropped");
        }
    }

    fn create(&mut self, entity: &Entity) -> Option<EntityId> {
        self.spend(steps::CREATE);
        self.vacant_id().inspect(|&id| self.set_entity(id, entity))
    }

    fn wake(&mut self, id: EntityId, tick: u64) {
        self.spend(steps::WAKE);
        if self.storage.parent().map_or(0, timer_count) >= TIMERS_MAX {
            self.fail(Cause::BrokenLimit(format!("set a timer, but {TIMERS_MAX} are waiting")));
        }
        self.storage.note(Note::Timer(Timer { tick: tick.max(self.context.tick + 1), id }));
    }

    fn in_area(&self, area: Area) -> Vec<EntityId> {
        // So many ids overspend already. That fails the call, so nobody sees that the list was cut off.
        let steps_left = self.terms.budget.saturating_sub(self.spent.get()) as usize;
        let count_max = steps_left.saturating_mul(steps::IDS_PER_STEP);
        let ids = self.storage.parent().map(|it| it.seen_in(area, count_max)).unwrap_or_default();
        self.spend(steps::IN_AREA + (ids.len() / steps::IDS_PER_STEP) as u32);
        ids
    }

    fn signer(&self) -> Option<Signer> {
        let key = self.terms.actor?.1.live_key(self.terms.key?)?;
        Some(Signer { key: key.public.0, is_owner: key.owner })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Parent, Threads, World};
    use hollowmere_game::WorldParams;

    /// Has nothing but the state before the tick.
    struct After(World);

    impl Storage for After {
        fn record(&self, _: EntityId) -> Option<&[u8]> {
            None
        }

        fn set_record(&mut self, _: EntityId, _: Vec<u8>) {}

        fn page_count(&mut self, _: EntityId) -> u32 {
            0
        }

        fn page(&mut self, _: EntityId, _: u32) -> Result<Option<Vec<u8>>, Damaged> {
            Ok(None)
        }

        fn set_page(&mut self, _: EntityId, _: u32, _: Vec<u8>) {}

        fn parent(&self) -> Option<&dyn Parent> {
            Some(&self.0)
        }
    }

    #[test]
    fn in_area_gathers_no_more_than_its_call_can_pay_for_and_fails_as_if_it_had_all() {
        let params = WorldParams::derive(1, 20, 3000, 0);
        let (context, area) = (Context::new(&params), Area { x: 0, y: 0 });
        let mut storage =
            After(World::first(&hollowmere_rules::Hollowmere, context, &Threads::ONE));
        let all = storage.0.seen_in(area, usize::MAX);
        let price = steps::IN_AREA + (all.len() / steps::IDS_PER_STEP) as u32;
        assert!(price > steps::IN_AREA + 1, "the area has only {} entities", all.len());
        for budget in 0..price + 2 {
            let terms = Terms {
                occasion: Occasion::Timer(0),
                actor: None,
                key: None,
                budget,
                fuel: 0,
                is_strict: true,
                has_second_try: false,
            };
            let ledger = Guarded::new(&mut storage, &context, &terms);
            let ids = ledger.in_area(area);
            assert!(ids.len() <= budget as usize * steps::IDS_PER_STEP, "{budget} steps");
            assert_eq!(ledger.has_failed(), budget < price);
            assert!(ledger.has_failed() || (ids, ledger.spent.get()) == (all.clone(), price));
        }
    }
}
