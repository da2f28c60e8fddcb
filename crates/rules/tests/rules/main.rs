//! The rules' promises, as short stories in a small world.

mod exactly_once;
mod founding;
mod game;
mod joining;
mod market;
mod mischief;
mod vectors;

use hollowmere_rules::{testing::Deed, *};

const ADA: u32 = 0;
const BRAM: u32 = 1;
const CORA: u32 = 2;
const NEWCOMER: u32 = 50;

fn key(citizen: u32) -> [u8; 32] {
    let mut key = [0xaa; 32];
    key[..4].copy_from_slice(&citizen.to_le_bytes());
    key
}

fn failed(failure: Failure) -> Outcome {
    Outcome::Failed(failure)
}

struct Story {
    params: Params,
    ledger: MemoryLedger,
    version: u32,
    now: u64,
    tick: Tick,
}

impl Story {
    fn new() -> Story {
        let params = Params { joins_per_tick: 2, ..Params::derive(7, 10, 800, 1) };
        let tick = Tick::new(&params, 1, 1).unwrap();
        Story { params, ledger: MemoryLedger::found(&params, key), version: 1, now: 1, tick }
    }

    fn wait(&mut self, ticks: u64) {
        self.now += ticks;
        self.tick = Tick::new(&self.params, self.version, self.now).unwrap();
    }

    fn record(&self, id: u32) -> Record {
        Record::decode(self.ledger.record(id).unwrap()).unwrap()
    }

    fn citizen(&self, id: u32) -> Citizen {
        Citizen::decode(self.ledger.record(id).unwrap()).unwrap()
    }

    fn edit(&mut self, id: u32, edit: impl FnOnce(&mut Citizen)) {
        let mut citizen = self.citizen(id);
        edit(&mut citizen);
        self.ledger.set_record(id, Record::Citizen(citizen).encode());
    }

    fn set_bag(&mut self, id: u32, amounts: &[(Good, u64)]) {
        self.edit(id, |citizen| citizen.bag = Goods::of(amounts));
    }

    fn holds(&self, id: u32, good: Good) -> u64 {
        self.citizen(id).bag[good]
    }

    /// Finds the first thing for which `tile` gives a place, and stands these citizens there.
    fn go_to(&mut self, citizens: &[u32], tile: impl Fn(Record) -> Option<Tile>) -> u32 {
        let mut things = self.params.first_thing()..self.params.id_count();
        let (id, tile) = things.find_map(|id| Some((id, tile(self.record(id))?))).unwrap();
        for &citizen in citizens {
            self.edit(citizen, |citizen| citizen.walk = Walk::standing(tile, 0));
        }
        id
    }

    /// With the key's next number and the latest expiry.
    fn sign(&self, citizen: u32, key: [u8; 32], verb: Verb) -> Deed {
        let keys = self.ledger.record(citizen).and_then(Citizen::decode).map(|own| own.keys.0);
        let known = keys.into_iter().flatten().find(|known| known.public == key);
        let sequence = known.map_or(0, |known| known.window.next());
        Deed { citizen, key, sequence, expiry: self.now + 100, verb: verb.encode() }
    }

    /// Checks on the way that a refusal changes nothing, and that the door would have foreseen it.
    fn submit(&mut self, deed: &Deed) -> Result<Outcome, Option<Refusal>> {
        let before = self.ledger.clone();
        let advice = admit(&self.params, before.record(deed.citizen), &deed.request(), self.now);
        let Ok(receipt) = self.tick.apply(&mut self.ledger, deed.request());
        let Some(outcome) = receipt else {
            assert!(self.ledger == before);
            return Err(advice.err());
        };
        assert_eq!(advice, Ok(()));
        Ok(Outcome::decode(&outcome).unwrap())
    }

    fn act_with(&mut self, citizen: u32, key: [u8; 32], verb: Verb) -> Outcome {
        self.submit(&self.sign(citizen, key, verb)).expect("it gets a receipt")
    }

    fn act(&mut self, citizen: u32, verb: Verb) -> Outcome {
        self.act_with(citizen, key(citizen), verb)
    }
}
