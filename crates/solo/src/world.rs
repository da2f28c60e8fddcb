//! A world for a game's own unit tests. `docs/reference/game-api.md` shows how to use it.

use hollowmere_game::{Area, Context, Entity, EntityId, Game, WorldParams};
use hollowmere_governance::amendment::{Amendment, SCHEDULE_ID, Schedule};
use hollowmere_protocol::{
    Action, ActionBody, Founding, FoundingRecord, Header, Inputs, Seed, Tick,
    account::{Account, AccountOutcome, AccountVerb},
    encode,
    keys::{PublicKey, SecretKey, Signature, WitnessKey},
    page_hash,
};
use hollowmere_state::{Execute, Executor, Fault, Parent, Rulebook, Threads, World};
use std::sync::Arc;

/// Any game on the executor that witnesses use, in memory. Each tick is executed twice, and the test
/// fails if the two results differ.
pub struct TestWorld {
    founding: Arc<Founding>,
    leader: WitnessKey,
    executor: Executor,
    world: World,
    header: Header,
    sequence: u64,
    faults: Vec<Fault>,
}

impl TestWorld {
    /// 3 x 3 areas, 16 founding citizens and 2,000 entities, with the newest rules.
    pub fn new(game: &'static dyn Game) -> Self {
        Self::founded(game, WorldParams::derive(1, 16, 2_000, 0), "", game.version_newest())
    }

    /// `params` are the game's own, and `version` is that of its rules.
    pub fn founded(
        game: &'static dyn Game,
        shape: WorldParams,
        params: &str,
        version: u32,
    ) -> Self {
        let context = Context { params, version, ..Context::new(&shape) };
        shape.check().and_then(|()| game.check(&context)).expect("the world cannot be founded");
        Self::on(game.into(), game.name(), context)
    }

    /// For the rules of a game with this name, which have checked the context.
    pub fn on(rules: Rulebook<'static>, game: &str, context: Context) -> Self {
        let world = World::first(rules, context, &Threads::ONE);
        let (record, mut keys) = crate::found(4, 0, *context.world, world.roots());
        let record = FoundingRecord {
            game: game.into(),
            game_params: context.params.into(),
            rules_version: context.version,
            ..record
        };
        let founding = Arc::new(record.check().expect("the world cannot be founded"));
        let (header, executor) =
            (founding.first_header(), Executor::new(founding.clone(), rules, Threads::ONE));
        let leader = keys.swap_remove(0);
        Self { founding, leader, executor, world, header, sequence: 0, faults: Vec::new() }
    }

    pub fn params(&self) -> &WorldParams {
        &self.founding.world
    }

    /// The public key with which this name [joins](Self::join).
    pub fn key_of(name: &str) -> [u8; 32] {
        SecretKey::from_seed(&page_hash(name.as_bytes()).0).public().0
    }

    /// Runs a tick with a join for the first vacant slot. `None` if it was refused.
    pub fn join(&mut self, name: &str) -> Option<EntityId> {
        let mut slots = 0..self.founding.world.citizen_slots;
        let id = slots.find(|&id| self.world.record(id).is_none())?;
        let verb = AccountVerb::Join { name: name.into() }.encode();
        self.run(&[(id, PublicKey(Self::key_of(name)), &verb)]).remove(0).map(|_| id)
    }

    /// Runs a tick with one action, signed by an owner's key, and returns its outcome.
    pub fn act(&mut self, citizen: EntityId, verb: &[u8]) -> Vec<u8> {
        self.act_together(&[(citizen, verb)]).remove(0)
    }

    /// The same with a guest key. The citizen's first such action takes one more tick, to add that key.
    pub fn act_as_guest(&mut self, citizen: EntityId, verb: &[u8]) -> Vec<u8> {
        let key = PublicKey(Self::key_of(""));
        if self.account(citizen).live_key(&key).is_none() {
            let added = self.act(citizen, &AccountVerb::AddKey { key, owner: false }.encode());
            assert_eq!(AccountOutcome::decode(&added), Some(AccountOutcome::KeysChanged));
        }
        self.run(&[(citizen, key, verb)]).remove(0).expect("one action is within the allowance")
    }

    /// Runs them in one tick, in an order of citizens drawn by lot. Returns the outcome of each.
    pub fn act_together(&mut self, actions: &[(EntityId, impl AsRef<[u8]>)]) -> Vec<Vec<u8>> {
        let signed = actions.iter().map(|(citizen, verb)| {
            let mut keys = self.account(*citizen).keys.into_iter();
            let key = keys.find(|key| key.owner && key.revoked_at.is_none());
            (*citizen, key.expect("each citizen has an owner").public, verb.as_ref())
        });
        let outcomes = self.run(&Vec::from_iter(signed)).into_iter();
        outcomes.map(|it| it.expect("a citizen sent more actions than its allowance")).collect()
    }

    /// Runs so many ticks without actions.
    pub fn pass(&mut self, ticks: u64) {
        (0..ticks).for_each(|_| drop(self.run(&[])));
    }

    /// The number of the last tick.
    pub fn tick(&self) -> u64 {
        self.header.tick.0
    }

    /// Makes this the version of the rules from the next tick on, as an amendment would.
    pub fn begin_version(&mut self, version: u32) {
        let (founding, tick) = (&self.founding, self.header.tick);
        let old = Schedule::from_record(self.world.record(SCHEDULE_ID).as_deref(), founding);
        let amendment = Amendment { version, first_tick: tick.next(), ..old.amendment };
        let schedule = Schedule { version_before: old.version_at(tick), amendment, ..old };
        self.world = self.world.with_record(SCHEDULE_ID, encode(&(0xff_u8, schedule)));
    }

    /// `None` if the id is vacant. [`Entity::of_record`] opens it.
    pub fn record(&self, id: EntityId) -> Option<Vec<u8>> {
        self.world.record(id)
    }

    pub fn body(&self, id: EntityId) -> Option<Vec<u8>> {
        Some(Entity::of_record(&self.record(id)?)?.body.into())
    }

    pub fn page(&self, id: EntityId, number: u32) -> Option<Vec<u8>> {
        self.world.page(id, number).expect("it is memory")
    }

    pub fn area_of(&self, id: EntityId) -> Option<Area> {
        self.world.area_of(id)
    }

    /// The entities that are visible there, by rising id.
    pub fn in_area(&self, area: Area) -> Vec<EntityId> {
        self.world.seen_in(area, usize::MAX)
    }

    /// The panics, overspent budgets and bad writes so far: up to 16 of each tick.
    pub fn faults(&self) -> &[Fault] {
        &self.faults
    }

    fn account(&self, citizen: EntityId) -> Account {
        let account = self.world.record(citizen).as_deref().and_then(Account::of_record);
        account.unwrap_or_else(|| panic!("entity {citizen} is no citizen"))
    }

    fn run(&mut self, actions: &[(EntityId, PublicKey, &[u8])]) -> Vec<Option<Vec<u8>>> {
        let (tick, first) = (self.tick() + 1, self.sequence);
        self.sequence += actions.len() as u64;
        // Signatures are checked before ordering, so a tick takes these blank ones.
        let signed = (first..).zip(actions).map(|(sequence, &(citizen, key, verb))| {
            let (expiry, verb) = (Tick(tick), verb.to_vec().into());
            let body = ActionBody { world: [0; 4], citizen, key, sequence, expiry, verb };
            Action { body, signature: Signature([0; 64]) }
        });
        let committee = self.founding.committees.at(Tick(tick));
        let seed =
            (!actions.is_empty()).then(|| Seed::sign(committee, 0, &self.leader, Tick(tick)));
        let inputs = Inputs::new(signed.collect()).with_seed(seed);
        let [executed, again] = [(); 2].map(|()| {
            let executed = self.executor.execute(&self.world, &self.header, &inputs);
            executed.unwrap_or_else(|error| panic!("{error}"))
        });
        assert!(executed.header == again.header, "the rules are not deterministic in tick {tick}");
        let outcomes = (first..).zip(actions).map(|(sequence, action)| {
            let mut receipts = executed.receipts.of(action.0).iter();
            Some(receipts.find(|it| it.sequence == sequence)?.outcome.to_vec())
        });
        let outcomes = outcomes.collect();
        self.faults.extend(executed.faults);
        (self.world, self.header) = (executed.world, executed.header);
        outcomes
    }
}
