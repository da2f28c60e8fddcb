//! Where the engine meets the game: one call of the rules, against the records.
//!
//! The engine admits an action and updates its account here. The game gets only a [`Guarded`] ledger,
//! whose writes reach the storage once the call has ended well.

use crate::{
    Damaged, Discipline, Ending, Entry, Native, Spares, Storage,
    fault::{Cause, Occasion},
    fuel::{self, Allowance, Reserve, Settlements},
    ledger::{Guarded, Terms},
    rules::InForce,
};
use hollowmere_game::{Applied, Call, Context, Game, Waiting, steps};
use hollowmere_protocol::{
    ActionBody, EntityId, Hash, Inputs, Tick, Upgrade,
    account::{Account, AccountOutcome, AccountVerb, Admitted, admit_in},
    keys::SecretKey,
    recovery::Moment,
};
use std::collections::BTreeMap;

/// A game in one tick. After an error the storage may hold half a turn, and must be thrown away.
#[derive(Clone, Copy, Debug)]
pub struct Play<'a> {
    pub(crate) rules: InForce<'a>,
    pub context: Context<'a>,
    /// The world's cap, of which metered rules get their shares of [`fuel`].
    pub(crate) tick_work: u32,
    /// `None` in a world that has no guardians yet.
    pub recovery: Option<Moment>,
    /// The world's newest.
    pub(crate) upgrade: Upgrade,
}

/// An action, as far as a game may know it.
pub fn call(action: &ActionBody) -> Call<'_> {
    Call { citizen: action.citizen, sequence: action.sequence, verb: &action.verb }
}

fn price(action: &ActionBody) -> u32 {
    call(action).price().into()
}

/// What came of one call of the rules.
pub(crate) struct Ran {
    /// `None` for a join that was refused. After an error, the call has left nothing but a note of its fault.
    pub result: Result<Option<Applied>, Cause>,
    pub steps: u32,
    /// What it used, or all that it had if it failed.
    pub fuel: u64,
    has_written_actor: bool,
}

impl<'a> Play<'a> {
    pub fn new(game: &'a dyn Game, context: Context<'a>) -> Self {
        Self::outside_ticks(InForce::Native(Native(game)), context)
    }

    pub(crate) fn outside_ticks(rules: InForce<'a>, context: Context<'a>) -> Self {
        Self { rules, context, tick_work: 0, recovery: None, upgrade: Upgrade::NONE }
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
        let terms =
            Terms { actor, ..self.terms(entry, Allowance { units: u32::MAX, fuel: fuel::FIRST }) };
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
            let outcome = self.recover(storage, action, &mut account);
            let outcome = outcome.unwrap_or_else(|| account.perform(action, tick)).encode();
            set_account(storage, id, &account);
            return Ok(Some(Applied { outcome, ..Applied::default() }));
        }

        let entry = &mut match &newcomer {
            Some(name) => Entry::Join(call(action), name),
            None => Entry::Apply(call(action)),
        };
        let terms = self.terms_of(entry, (action, &account), Allowance::of(price(action)));
        let ran =
            self.run(storage, &Terms { has_second_try: newcomer.is_none(), ..terms }, entry)?;
        // Without an account to remember its number, a join with a receipt could get a second one.
        if newcomer.is_some() && !matches!(ran.result, Ok(Some(_))) {
            return Ok(None);
        }
        let settle = matches!(ran.result, Err(Cause::OutOfFuel(_))).then_some(id);
        let applied = conclude(storage, (id, account), ran);
        Ok(Some(Applied { settle: applied.settle.or(settle), ..applied }))
    }

    /// Whether the action ran out of its own fuel. It then waits as if for a settlement, so that it
    /// reaches [`Self::settle`]. No metered game can give this outcome itself.
    fn awaits_second_try(&self, applied: &Applied) -> bool {
        applied.settle.is_some()
            && AccountOutcome::decode(&applied.outcome) == Some(AccountOutcome::OverBudget)
            && self.is_metered()
    }

    /// Runs an action again, whose account was charged in its turn. `None` if the reserve is too
    /// low, or if a later action of that turn has revoked the key.
    fn try_again(
        &self,
        storage: &mut impl Storage,
        action: &ActionBody,
        reserve: &mut Reserve,
    ) -> Result<Option<Applied>, Damaged> {
        let (id, price) = (action.citizen, price(action));
        let Some(allowance) = reserve.offer(price) else { return Ok(None) };
        let account = storage.record(id).and_then(Account::of_record);
        let Some(account) = account.filter(|it| it.live_key(&action.key).is_some()) else {
            return Ok(None);
        };
        let entry = &mut Entry::Apply(call(action));
        let ran = self.run(storage, &self.terms_of(entry, (action, &account), allowance), entry)?;
        reserve.charge(price, ran.fuel);
        Ok(Some(conclude(storage, (id, account), ran)))
    }

    /// Whether this is a join that the engine would admit, and the game would not.
    pub(crate) fn refuses_join(&self, storage: &mut impl Storage, action: &ActionBody) -> bool {
        let Some(Admitted { account, newcomer: Some(name) }) = self.admit(storage, action) else {
            return false;
        };
        let entry = &mut Entry::MayJoin(call(action), &name);
        let terms = self.terms_of(entry, (action, &account), Allowance::of(price(action)));
        let ran = self.run(storage, &terms, entry);
        !matches!(ran, Ok(Ran { result: Ok(Some(_)), .. }))
    }

    #[inline]
    fn admit(&self, storage: &mut impl Storage, action: &ActionBody) -> Option<Admitted> {
        let (Context { world, added_slots, tick, .. }, id) = (self.context, action.citizen);
        let keys = storage.spares().map(|it| std::mem::take(&mut it.keys)).unwrap_or_default();
        let terms = (world, added_slots, self.recovery.as_ref());
        let admitted = admit_in(keys, terms, storage.record(id), action, Tick(tick)).ok()?;
        // An added slot may hold an entity of the game's that has pages and no record.
        let is_taken =
            id >= world.citizen_slots && storage.record(id).is_none() && storage.page_count(id) > 0;
        (!is_taken).then_some(admitted)
    }

    /// Gives actions that ran out of fuel their second try, and then settles each entity that some action
    /// waits for. `results` has what came of each action, and `order` their places with the actions
    /// themselves, in the order in which they ran.
    pub fn settle<'b>(
        &self,
        storage: &mut impl Storage,
        order: impl Iterator<Item = (usize, &'b ActionBody)>,
        results: &mut [Option<Applied>],
    ) -> Result<(), Damaged> {
        let mut queues = BTreeMap::<EntityId, (Vec<usize>, Vec<Waiting>)>::new();
        let (mut reserve, mut has_denied) = (Reserve::new(self.tick_work), false);
        for (place, action) in order {
            if let Some(applied) = results[place].as_mut().filter(|it| self.awaits_second_try(it)) {
                applied.settle = None;
                if let Some(again) = self.try_again(storage, action, &mut reserve)? {
                    *applied = again;
                } else if !std::mem::replace(&mut has_denied, true) {
                    // A flood would otherwise keep this one thread writing notes.
                    let cause = Cause::OutOfFuel(fuel::of(price(action)));
                    let cause = format!("{cause}, and was the tick's first to get no second try");
                    storage.note(Occasion::Action(call(action)).fault(self.context.tick, cause));
                }
            }
            if let Some(Applied { outcome, settle: Some(id), .. }) = &mut results[place] {
                let (places, waiting) = queues.entry(*id).or_default();
                let outcome = std::mem::take(outcome);
                waiting.push(Waiting { place: places.len() as u32, call: call(action), outcome });
                places.push(place);
            }
        }
        let prices = |all: &[Waiting]| all.iter().map(|it| u32::from(it.call.price())).sum::<u32>();
        let settlements = match self.is_metered() {
            true => {
                let total = queues.values().map(|(_, waiting)| prices(waiting)).sum();
                Settlements::new(self.tick_work, queues.len() as u32, total)
            }
            false => Settlements::PLAIN,
        };
        for (id, (places, mut waiting)) in queues {
            let allowance = settlements.allowance(prices(&waiting));
            let entry = &mut Entry::Settle(id, &mut waiting);
            let ran = self.run(storage, &self.terms(entry, allowance), entry)?;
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

    fn is_metered(&self) -> bool {
        self.rules.discipline(self.context.version) == Discipline::Metered
    }

    pub(crate) fn terms<'b>(&self, entry: &Entry<'b, '_>, allowance: Allowance) -> Terms<'b> {
        Terms {
            occasion: entry.occasion(),
            actor: None,
            key: None,
            budget: allowance.units.saturating_mul(steps::PER_UNIT),
            fuel: allowance.fuel,
            is_strict: self.rules.discipline(self.context.version) != Discipline::Lenient,
            has_second_try: false,
        }
    }

    fn terms_of<'b>(
        &self,
        entry: &Entry<'b, '_>,
        (action, account): (&'b ActionBody, &'b Account),
        allowance: Allowance,
    ) -> Terms<'b> {
        let (actor, key) = (Some((action.citizen, account)), Some(&action.key));
        Terms { actor, key, ..self.terms(entry, allowance) }
    }

    /// Every call of the rules that has a ledger goes through here.
    #[inline]
    pub(crate) fn run(
        &self,
        storage: &mut impl Storage,
        terms: &Terms,
        entry: &mut Entry,
    ) -> Result<Ran, Damaged> {
        let (mut ledger, mut left) = (Guarded::new(storage, &self.context, terms), terms.fuel);
        let result = match self.rules.call(&self.context, entry, &mut ledger, &mut left) {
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
            Ending::OutOfFuel => Err(Cause::OutOfFuel(terms.fuel)),
        };
        ledger.health?;
        let result = ledger.failure.take().map_or(result, Err);
        match &result {
            Ok(Some(_)) => ledger.storage.commit(),
            Ok(None) => {}
            Err(Cause::OutOfFuel(_)) if terms.has_second_try => {}
            Err(cause) => ledger.storage.under.note(ledger.fault(cause.to_string())),
        }
        let (steps, has_written_actor) = (ledger.spent.get(), ledger.has_written_actor);
        let fuel = terms.fuel - if result.is_ok() { left } else { 0 };
        Ok(Ran { result, steps, fuel, has_written_actor })
    }
}

/// What came of an action that gets a receipt. Its account is written, unless the call has done that.
#[inline]
fn conclude(
    storage: &mut impl Storage,
    (id, mut account): (EntityId, Account),
    ran: Ran,
) -> Applied {
    let (applied, has_written_actor) = match ran.result {
        Ok(applied) => (applied.expect("only a join is refused"), ran.has_written_actor),
        Err(cause) => (Applied { outcome: cause.outcome().encode(), ..Applied::default() }, false),
    };
    if !has_written_actor || (applied.has_earned && !account.has_earned) {
        account.has_earned |= applied.has_earned;
        set_account(storage, id, &account);
    }
    if let Some(spares) = storage.spares() {
        spares.keys = account.keys;
    }
    applied
}

/// Keeps the entity as it is.
pub(crate) fn set_account(storage: &mut impl Storage, id: EntityId, account: &Account) {
    let spare = Spares::buffer(storage.spares());
    let entity = storage.record(id).and_then(hollowmere_game::Entity::of_record);
    let record = account.record_in(spare, &entity.unwrap_or_default());
    storage.set_record(id, record);
}
