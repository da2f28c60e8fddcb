//! The rules' promises, as short stories in a small world.

mod adventure;
mod attacks;
mod dealings;
mod exactly_once;
mod fairness;
mod founding;
mod game;
mod joining;
mod market;
mod mischief;
mod playthrough;
mod society;
mod tables;
mod vectors;

use borsh::BorshSerialize;
use hollowmere_game::{Applied, Context, Game};
use hollowmere_protocol::{
    Tick, WorldParams,
    account::*,
    api::Reason,
    encode,
    keys::{PublicKey, SecretKey},
};
use hollowmere_rules::*;
use hollowmere_state::Storage;
use hollowmere_testing::{Deed, MemoryStorage, Mob, apply_alone, play, rewritten, sights};

const SEED: u64 = 7;
const ADA: u32 = 0;
const BRAM: u32 = 1;
const CORA: u32 = 2;
const NEWCOMER: u32 = 50;

/// In a story's world.
fn key(citizen: u32) -> PublicKey {
    SecretKey::of_founding_citizen(SEED, citizen).public()
}

/// Stands in for the seed that a tick's leader draws.
fn seed_of(tick: u64) -> [u8; 32] {
    hollowmere_protocol::Domain::named("story").hash_encoded(&tick).0
}

fn failed(failure: Failure) -> Outcome {
    Outcome::Failed(failure)
}

struct Story {
    params: Params,
    ledger: MemoryStorage,
    version: u32,
    now: u64,
}

impl Story {
    fn new() -> Story {
        let params =
            Params(WorldParams { joins_per_tick: 2, ..WorldParams::derive(SEED, 10, 800, 1) });
        Story { params, ledger: MemoryStorage::found(&params), version: 1, now: 1 }
    }

    fn wait(&mut self, ticks: u64) {
        self.now += ticks;
    }

    fn record(&self, id: u32) -> Record {
        Record::decode(self.ledger.record(id).unwrap()).unwrap()
    }

    fn citizen(&self, id: u32) -> Citizen {
        Citizen::decode(self.ledger.record(id).unwrap()).unwrap()
    }

    fn account(&self, id: u32) -> Account {
        Account::of_record(self.ledger.record(id).unwrap()).unwrap()
    }

    fn edit(&mut self, id: u32, edit: impl FnOnce(&mut Citizen)) {
        let mut citizen = self.citizen(id);
        edit(&mut citizen);
        let record = rewritten(&self.ledger.records[&id], &Record::Citizen(citizen));
        self.ledger.set_record(id, record);
    }

    fn set_bag(&mut self, id: u32, amounts: &[(Good, u64)]) {
        self.edit(id, |citizen| citizen.bag = Goods::of(amounts));
    }

    fn holds(&self, id: u32, good: Good) -> u64 {
        self.citizen(id).bag[good]
    }

    /// Finds the first thing for which `tile` gives a place, and stands these citizens there.
    fn go_to(&mut self, citizens: &[u32], tile: impl Fn(Record) -> Option<Tile>) -> u32 {
        let mut things = self.params.things();
        let (id, tile) = things.find_map(|id| Some((id, tile(self.record(id))?))).unwrap();
        for &citizen in citizens {
            self.edit(citizen, |citizen| citizen.walk = Walk::standing(tile, 0));
        }
        id
    }

    /// With the key's next number and the latest expiry.
    fn sign(&self, citizen: u32, key: PublicKey, verb: impl BorshSerialize) -> Deed {
        let keys = self.ledger.record(citizen).and_then(Account::of_record).map(|own| own.keys);
        let known = keys.into_iter().flatten().find(|known| known.public == key);
        let sequence = known.map_or(0, |known| known.window.next());
        Deed { citizen, key, sequence, expiry: self.now + 100, verb: encode(&verb) }
    }

    /// Checks on the way that a refusal changes nothing, and that the door would have foreseen it.
    fn receipt(&mut self, deed: &Deed) -> Result<Vec<u8>, Option<Reason>> {
        let (before, action) = (self.ledger.clone(), deed.action());
        let advice = admit(&self.params, 0, before.record(deed.citizen), &action, Tick(self.now));
        let mut play = play(&self.params, self.version, self.now);
        play.context.seed = seed_of(self.now);
        let Some(applied) = apply_alone(&play, &mut self.ledger, &action) else {
            assert!(self.ledger == before);
            return Err(advice.err());
        };
        assert!(advice.is_ok());
        Ok(applied.outcome)
    }

    /// As `submit`, without the checks, which copy the world.
    fn apply(&mut self, deed: &Deed) -> Option<Outcome> {
        let mut play = play(&self.params, self.version, self.now);
        play.context.seed = seed_of(self.now);
        Outcome::decode(&apply_alone(&play, &mut self.ledger, &deed.action())?.outcome)
    }

    fn submit(&mut self, deed: &Deed) -> Result<Outcome, Option<Reason>> {
        self.receipt(deed).map(|outcome| Outcome::decode(&outcome).unwrap())
    }

    fn change_keys(&mut self, citizen: u32, key: PublicKey, verb: AccountVerb) -> AccountOutcome {
        let outcome = self.receipt(&self.sign(citizen, key, verb)).expect("it gets a receipt");
        AccountOutcome::decode(&outcome).unwrap()
    }

    fn act_with(&mut self, citizen: u32, key: PublicKey, verb: impl BorshSerialize) -> Outcome {
        self.submit(&self.sign(citizen, key, verb)).expect("it gets a receipt")
    }

    fn act(&mut self, citizen: u32, verb: impl BorshSerialize) -> Outcome {
        self.act_with(citizen, key(citizen), verb)
    }

    /// Runs a new tick, with these actions in this order. Checks that it conserves goods.
    fn tick(&mut self, verbs: &[(u32, Verb)]) -> Vec<Outcome> {
        self.wait(1);
        let (params, mut audit) = (self.params, self.ledger.audit());
        let mut play = play(&params, self.version, self.now);
        play.context.seed = seed_of(self.now);
        let (mut actions, mut results) = (Vec::new(), Vec::new());
        for (id, verb) in verbs {
            let action = self.sign(*id, key(*id), verb).action();
            results.push(play.apply(&mut self.ledger, &action).unwrap());
            actions.push(action.body);
        }
        play.settle(&mut self.ledger, actions.iter().enumerate(), &mut results).unwrap();
        let outcome =
            |applied: Option<Applied>| Outcome::decode(&applied.unwrap().outcome).unwrap();
        let outcomes = Vec::from_iter(results.into_iter().map(outcome));
        outcomes.iter().for_each(|outcome| audit.count_outcome(outcome));
        assert_eq!(audit.explains(&self.ledger.audit()), Ok(()));
        outcomes
    }
}
