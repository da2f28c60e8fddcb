//! Where the engine meets the game: one call of the rules, against the records.
//!
//! The engine admits an action and updates its account here. The game gets only a [`Guarded`] ledger,
//! whose writes reach the storage once the call has ended well.

use crate::{
    Damaged, Ending, Entry, Native, Storage,
    fault::Cause,
    ledger::{Guarded, Terms},
    rules::InForce,
};
use hollowmere_game::{Applied, Call, Context, Game, Waiting, steps};
use hollowmere_protocol::{
    ActionBody, EntityId, Hash, Inputs, Tick,
    account::{Account, AccountOutcome, AccountVerb, Admitted, admit},
    keys::SecretKey,
};
use std::collections::BTreeMap;

/// A game in one tick. After an error the storage may hold half a turn, and must be thrown away.
#[derive(Clone, Copy, Debug)]
pub struct Play<'a> {
    pub(crate) rules: InForce<'a>,
    pub context: Context<'a>,
}

/// An action, as far as a game may know it.
pub fn call(action: &ActionBody) -> Call<'_> {
    Call { citizen: action.citizen, sequence: action.sequence, verb: &action.verb }
}

fn budget(call: &Call) -> u32 {
    u32::from(call.price()) * steps::PER_UNIT
}

/// What came of one call of the rules.
pub(crate) struct Ran {
    /// `None` for a join that was refused. After an error, the call has left nothing but a note of its fault.
    pub result: Result<Option<Applied>, Cause>,
    pub steps: u32,
    has_written_actor: bool,
}

impl<'a> Play<'a> {
    pub fn new(game: &'a dyn Game, context: Context<'a>) -> Self {
        Self { rules: InForce::Native(Native(game)), context }
    }

    /// With the dice of its tick, which has these inputs.
    pub fn seeded(mut self, world: Hash, inputs: &Inputs) -> Self {
        self.context.seed = inputs.chance(world, Tick(self.context.tick)).0;
        self.context.is_seed_secret = inputs.seed().is_some();
        self
    }

    /// Writes one entity of the first state. Panics if the call fails, since no world depends on it yet.
    pub fn first(&self, storage: &mut impl Storage, id: EntityId) {
        let world = self.context.world;
        let account = (id < world.citizens).then(|| {
            let key = SecretKey::of_founding_citizen(world.seed, id).public();
            Account { has_earned: true, ..Account::new(key) }
        });
        let actor = account.as_ref().map(|account| (id, account));
        let entry = &mut Entry::First(id);
        let terms = Terms { actor, ..self.terms(entry, u32::MAX) };
        let ran = self.run(storage, &terms, entry);
        if let Err(cause) = ran.expect("no page is on disk yet").result {
            panic!("{} {cause}", terms.occasion);
        }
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
        let (tick, id) = (Tick(self.context.tick), action.citizen);
        let Some(Admitted { mut account, newcomer }) = self.admit(storage, action) else {
            return Ok(None);
        };
        account.charge(action, tick);
        if newcomer.is_none() && AccountVerb::claims(&action.verb) {
            let outcome = account.perform(action, tick).encode();
            set_account(storage, id, &account);
            return Ok(Some(Applied { outcome, ..Applied::default() }));
        }

        let entry = &mut match &newcomer {
            Some(name) => Entry::Join(call(action), name),
            None => Entry::Apply(call(action)),
        };
        let ran = self.run(storage, &self.terms_of(entry, action, &account), entry)?;
        let (applied, has_written_actor) = match ran.result {
            Ok(Some(applied)) => (applied, ran.has_written_actor),
            Err(cause) if newcomer.is_none() => {
                (Applied { outcome: cause.outcome().encode(), ..Applied::default() }, false)
            }
            // Without an account to remember its number, a join with a receipt could get a second one.
            Ok(None) | Err(_) => return Ok(None),
        };
        if !has_written_actor || (applied.has_earned && !account.has_earned) {
            account.has_earned |= applied.has_earned;
            set_account(storage, id, &account);
        }
        Ok(Some(applied))
    }

    /// Whether this is a join that the engine would admit, and the game would not.
    pub(crate) fn refuses_join(&self, storage: &mut impl Storage, action: &ActionBody) -> bool {
        let Some(Admitted { account, newcomer: Some(name) }) = self.admit(storage, action) else {
            return false;
        };
        let entry = &mut Entry::MayJoin(call(action), &name);
        let ran = self.run(storage, &self.terms_of(entry, action, &account), entry);
        !matches!(ran, Ok(Ran { result: Ok(Some(_)), .. }))
    }

    fn admit(&self, storage: &mut impl Storage, action: &ActionBody) -> Option<Admitted> {
        let (Context { world, added_slots, tick, .. }, id) = (self.context, action.citizen);
        let admitted = admit(world, added_slots, storage.record(id), action, Tick(tick)).ok()?;
        // An added slot may hold an entity of the game's that has pages and no record.
        let is_taken =
            id >= world.citizen_slots && storage.record(id).is_none() && storage.page_count(id) > 0;
        (!is_taken).then_some(admitted)
    }

    /// Settles each entity that some action waits for. `results` has what came of each action, and
    /// `order` their places with the actions themselves, in the order in which they ran.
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
            let budget = waiting.iter().map(|it| budget(&it.call)).fold(0, u32::saturating_add);
            let entry = &mut Entry::Settle(id, &mut waiting);
            let ran = self.run(storage, &self.terms(entry, budget), entry)?;
            waiting.sort_by_key(|waiting| waiting.place);
            for (place, Waiting { outcome, .. }) in places.into_iter().zip(waiting) {
                results[place].as_mut().expect("it was applied").outcome = match ran.result {
                    Ok(_) => outcome,
                    Err(_) => AccountOutcome::SettlementFailed.encode(),
                };
            }
        }
        Ok(())
    }

    pub(crate) fn terms<'b>(&self, entry: &Entry<'b, '_>, budget: u32) -> Terms<'b> {
        let is_strict = self.rules.is_strict(self.context.version);
        Terms { occasion: entry.occasion(), actor: None, key: None, budget, is_strict }
    }

    fn terms_of<'b>(
        &self,
        entry: &Entry<'b, '_>,
        action: &'b ActionBody,
        account: &'b Account,
    ) -> Terms<'b> {
        let (actor, key) = (Some((action.citizen, account)), Some(&action.key));
        Terms { actor, key, ..self.terms(entry, budget(&call(action))) }
    }

    /// Every call of the rules that has a ledger goes through here.
    #[inline]
    pub(crate) fn run(
        &self,
        storage: &mut impl Storage,
        terms: &Terms,
        entry: &mut Entry,
    ) -> Result<Ran, Damaged> {
        let mut ledger = Guarded::new(storage, &self.context, terms);
        let result = match self.rules.call(&self.context, entry, &mut ledger) {
            Ending::Done(mut applied) => {
                ledger.check_outcome(&mut applied.outcome);
                if let Entry::Settle(_, waiting) = entry {
                    waiting.iter_mut().for_each(|it| ledger.check_outcome(&mut it.outcome));
                }
                Ok(Some(applied))
            }
            Ending::Refused if matches!(entry, Entry::MayJoin(..) | Entry::Join(..)) => Ok(None),
            Ending::Refused => Err(Cause::Panic(": it refused what was no join".into())),
            Ending::Trapped(how) => Err(Cause::Panic(how)),
            Ending::OutOfBudget { fuel } => Err(Cause::OutOfFuel(fuel)),
        };
        ledger.health?;
        let result = ledger.failure.take().map_or(result, Err);
        match &result {
            Ok(Some(_)) => ledger.storage.commit(),
            Ok(None) => {}
            Err(cause) => ledger.storage.under.note(ledger.fault(cause.to_string())),
        }
        Ok(Ran { result, steps: ledger.spent.get(), has_written_actor: ledger.has_written_actor })
    }
}

/// Keeps the entity as it is.
fn set_account(storage: &mut impl Storage, id: EntityId, account: &Account) {
    let entity = storage.record(id).and_then(hollowmere_game::Entity::of_record);
    let record = account.record_with(&entity.unwrap_or_default());
    storage.set_record(id, record);
}
