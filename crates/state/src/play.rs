//! Where the engine meets the game: one action, or one settlement, against the records.
//!
//! The engine admits an action and updates its account here. The game gets only a [`Guarded`] ledger,
//! which takes the account off each record that it reads and puts it back on each that it writes.

use crate::Damaged;
use hollowmere_game::{
    Applied, Call, Context, Entity, Game, IDS_MAX, Ledger, OUTCOME_BYTES_MAX, PAGE_BYTES_MAX,
    PAGES_MAX, Waiting,
};
use hollowmere_protocol::{
    ActionBody, EntityId, Tick,
    account::{Account, AccountVerb, Admitted, admit},
    keys::SecretKey,
};
use std::collections::BTreeMap;

/// Whole records and pages. A read returns what was last set.
pub trait Storage {
    /// `None` if the id is vacant.
    fn record(&self, id: EntityId) -> Option<&[u8]>;

    /// An empty record makes the id vacant.
    fn set_record(&mut self, id: EntityId, record: Vec<u8>);

    fn page_count(&mut self, id: EntityId) -> u32;

    /// `None` if the entity has no page of this number.
    fn page(&mut self, id: EntityId, number: u32) -> Result<Option<Vec<u8>>, Damaged>;

    /// Replaces one of an entity's pages, or adds the next one.
    fn set_page(&mut self, id: EntityId, number: u32, page: Vec<u8>);
}

/// A game in one tick. After an error the storage may hold half an action, and must be thrown away.
#[derive(Clone, Copy, Debug)]
pub struct Play<'a> {
    pub game: &'a dyn Game,
    pub context: Context<'a>,
}

/// An action, as far as a game may know it.
pub fn call(action: &ActionBody) -> Call<'_> {
    Call { citizen: action.citizen, sequence: action.sequence, verb: &action.verb }
}

impl<'a> Play<'a> {
    /// Writes one entity of the first state.
    pub fn first(&self, storage: &mut impl Storage, id: EntityId) {
        let world = self.context.world;
        let account = (id < world.citizens).then(|| {
            let key = SecretKey::of_founding_citizen(world.seed, id).public();
            Account { has_earned: true, ..Account::new(key) }
        });
        let mut ledger = self.guard(storage, account.as_ref().map(|account| (id, account)));
        self.game.first(&self.context, id, &mut ledger);
        if let Some(account) = &account {
            set_account(storage, id, account);
        }
    }

    /// Returns `None` if the action was refused, and then nothing has changed.
    pub fn apply(
        &self,
        storage: &mut impl Storage,
        action: &ActionBody,
    ) -> Result<Option<Applied>, Damaged> {
        let (context, id) = (&self.context, action.citizen);
        let tick = Tick(context.tick);
        let Ok(Admitted { mut account, newcomer }) =
            admit(context.world, context.added_slots, storage.record(id), action, tick)
        else {
            return Ok(None);
        };
        account.charge(action, tick);
        if newcomer.is_none() && AccountVerb::claims(&action.verb) {
            let outcome = account.perform(action, tick).encode();
            set_account(storage, id, &account);
            return Ok(Some(Applied { outcome, ..Applied::default() }));
        }

        let mut ledger = self.guard(storage, Some((id, &account)));
        let mut applied = match newcomer {
            Some(name) => {
                let outcome = self.game.join(context, id, &name, &mut ledger);
                Applied { outcome, ..Applied::default() }
            }
            None => self.game.apply(context, &call(action), &mut ledger),
        };
        ledger.health?;
        if !ledger.has_written_actor || (applied.has_earned && !account.has_earned) {
            account.has_earned |= applied.has_earned;
            set_account(storage, id, &account);
        }
        applied.outcome.truncate(OUTCOME_BYTES_MAX);
        Ok(Some(applied))
    }

    /// Ends the tick: settles each entity that some action waits for. `results` has what came of each
    /// action, and `order` their places with the actions themselves, in the order in which they ran.
    pub fn settle<'b>(
        &self,
        storage: &mut impl Storage,
        order: impl Iterator<Item = (usize, &'b ActionBody)>,
        results: &mut [Option<Applied>],
    ) -> Result<(), Damaged> {
        let mut queues = BTreeMap::<EntityId, (Vec<usize>, Vec<Waiting>)>::new();
        for (place, action) in order {
            if let Some(Applied { outcome, settle: Some(id), .. }) = &mut results[place] {
                let (places, waiting) = queues.entry(*id).or_default();
                let outcome = std::mem::take(outcome);
                waiting.push(Waiting { place: places.len() as u32, call: call(action), outcome });
                places.push(place);
            }
        }
        for (id, (places, mut waiting)) in queues {
            let mut ledger = self.guard(storage, None);
            self.game.settle(&self.context, id, &mut waiting, &mut ledger);
            ledger.health?;
            waiting.sort_by_key(|waiting| waiting.place);
            for (place, Waiting { mut outcome, .. }) in places.into_iter().zip(waiting) {
                outcome.truncate(OUTCOME_BYTES_MAX);
                results[place].as_mut().expect("it was applied").outcome = outcome;
            }
        }
        Ok(())
    }

    fn guard<'b, S>(
        &'b self,
        storage: &'b mut S,
        actor: Option<(EntityId, &'b Account)>,
    ) -> Guarded<'b, S> {
        Guarded { storage, context: &self.context, actor, has_written_actor: false, health: Ok(()) }
    }
}

/// Keeps the entity as it is.
fn set_account(storage: &mut impl Storage, id: EntityId, account: &Account) {
    let entity = storage.record(id).and_then(Entity::of_record).unwrap_or_default();
    let record = account.record_with(&entity);
    storage.set_record(id, record);
}

/// The state as a game may see and change it. [`Ledger`] says what it drops.
struct Guarded<'a, S> {
    storage: &'a mut S,
    context: &'a Context<'a>,
    /// The citizen whose action this is, and its account as the action leaves it.
    actor: Option<(EntityId, &'a Account)>,
    has_written_actor: bool,
    /// Kept from the game, which could otherwise turn a bad disk into an outcome.
    health: Result<(), Damaged>,
}

impl<S: Storage> Guarded<'_, S> {
    /// The area and the encoded account of whoever has joined in this slot.
    fn citizen(&self, id: EntityId) -> Option<(Entity<'_>, &[u8])> {
        Entity::split_record(self.storage.record(id)?).filter(|(_, account)| !account.is_empty())
    }

    /// An entity that had its id before that became a slot keeps it until the game removes it.
    fn is_slot(&self, id: EntityId) -> bool {
        let Context { world, added_slots, .. } = *self.context;
        id < world.citizen_slots
            || world.is_slot(id, added_slots)
                && (self.storage.record(id).is_none() || self.citizen(id).is_some())
    }

    fn may_write(&self, id: EntityId) -> bool {
        id < IDS_MAX && !self.is_slot(id)
            || self.actor.is_some_and(|(actor, _)| actor == id)
            || id < IDS_MAX && self.citizen(id).is_some()
    }
}

impl<S: Storage> Ledger for Guarded<'_, S> {
    fn entity(&self, id: EntityId) -> Option<Entity<'_>> {
        if id < IDS_MAX { Entity::of_record(self.storage.record(id)?) } else { None }
    }

    fn set_entity(&mut self, id: EntityId, entity: &Entity) {
        if !entity.fits() || id >= IDS_MAX {
            return;
        }
        let world = self.context.world;
        let entity = Entity { area: entity.area.filter(|&area| world.contains(area)), ..*entity };
        let record = match self.actor {
            Some((actor, account)) if actor == id => {
                self.has_written_actor = true;
                account.record_with(&entity)
            }
            _ if self.is_slot(id) => {
                let Some((old, account)) = self.citizen(id) else { return };
                let mut record = Entity { area: old.area, ..entity }.begin_record(account.len());
                record.extend_from_slice(account);
                record
            }
            _ if entity == Entity::default() => Vec::new(),
            _ => entity.begin_record(0),
        };
        self.storage.set_record(id, record);
    }

    fn page(&mut self, id: EntityId, number: u32) -> Option<Vec<u8>> {
        if id >= IDS_MAX {
            return None;
        }
        self.storage.page(id, number).unwrap_or_else(|damaged| {
            self.health = self.health.and(Err(damaged));
            None
        })
    }

    fn set_page(&mut self, id: EntityId, number: u32, page: Vec<u8>) {
        let fits = number < PAGES_MAX && page.len() <= PAGE_BYTES_MAX;
        if fits && self.may_write(id) && number <= self.storage.page_count(id) {
            self.storage.set_page(id, number, page);
        }
    }
}
