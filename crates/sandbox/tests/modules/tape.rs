//! Records calls of a module with all that their ledgers answered, and has V8 repeat them.

use crate::story::{Observed, load};
use hollowmere_game::{Area, Context, Entity, EntityId, Json, Ledger, Signer};
use hollowmere_sandbox::Module;
use hollowmere_state::{CallLedger, Ending, Entry, Rules};
use parking_lot::Mutex;
use serde_json::json;
use std::{cell::RefCell, process::Command};

/// A module that keeps each of its calls, and what came of it, in the forms of `second_engine.mjs`.
pub struct Taped {
    wasm: Vec<u8>,
    module: &'static Module,
    calls: Mutex<Vec<(Json, Json)>>,
}

impl Taped {
    /// Also returns the rules whose calls it keeps.
    pub fn new(wasm: Vec<u8>) -> (&'static Self, &'static dyn Rules) {
        let taped = Self { module: load(&wasm), wasm, calls: Mutex::default() };
        let taped = &*Box::leak(Box::new(taped));
        (
            taped,
            Observed::leak(taped.module, |_, context, entry, ledger, fuel| {
                taped.call(context, entry, ledger, fuel)
            }),
        )
    }

    /// How many calls were done, trapped, and ran out of fuel.
    pub fn endings(&self) -> [usize; 3] {
        let calls = self.calls.lock();
        ["done", "trapped", "out of fuel"]
            .map(|ending| calls.iter().filter(|it| it.1["ending"] == ending).count())
    }
}

/// Every call must ask its ledger the same, end in the same way, and leave the same fuel.
pub fn assert_v8_agrees(modules: &[&Taped]) {
    let jobs = modules.iter().map(|taped| {
        let calls = Vec::from_iter(taped.calls.lock().iter().map(|it| it.0.clone()));
        json!({ "wasm": hex::encode(&taped.wasm), "calls": calls })
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, Json::from_iter(jobs).to_string()).unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/modules/second_engine.mjs");
    let output = Command::new("node").arg(script).arg(file.path()).output().expect("node runs");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let results: Vec<Vec<Json>> = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(results.len(), modules.len());
    for (number, (taped, results)) in modules.iter().zip(results).enumerate() {
        let calls = taped.calls.lock();
        assert_eq!(results.len(), calls.len());
        for ((call, own), other) in calls.iter().zip(results) {
            assert_eq!(*own, other, "module {number}, {call}");
        }
    }
}

impl Taped {
    fn call(
        &self,
        context: &Context,
        entry: &mut Entry,
        ledger: &mut dyn CallLedger,
        fuel: &mut u64,
    ) -> Ending {
        let mut call = request(context, entry, *fuel);
        let mut tape = Tape { ledger, uses: RefCell::default() };
        let ending = self.module.call(context, entry, &mut tape, fuel);
        let (asked, answers): (Vec<_>, Vec<_>) = tape.uses.take().into_iter().unzip();
        call["answers"] = answers.into();
        let done = |bytes: &[u8], word: u32, flags: u32| {
            let bytes = hex::encode(bytes);
            json!({ "ending": "done", "left": *fuel, "bytes": bytes, "word": word, "flags": flags })
        };
        let mut result = match (&ending, entry) {
            (Ending::Done(_), Entry::Settle(_, waiting)) => {
                let framed = |it: &[u8]| [&(it.len() as u32).to_le_bytes(), it].concat();
                done(&Vec::from_iter(waiting.iter().flat_map(|it| framed(&it.outcome))), 0, 0)
            }
            (Ending::Done(it), _) => {
                let flags = u32::from(it.has_earned) + 2 * u32::from(it.settle.is_some());
                done(&it.outcome, it.settle.unwrap_or(0), flags)
            }
            (Ending::Refused, _) => done(&[], 0, 4),
            (Ending::Trapped(_), _) => json!({ "ending": "trapped" }),
            (Ending::OutOfFuel, _) => json!({ "ending": "out of fuel" }),
        };
        result["asked"] = asked.into();
        self.calls.lock().push((call, result));
        ending
    }
}

/// With the numbers of the specification, not those of the sandbox's source.
fn request(context: &Context, entry: &Entry, fuel: u64) -> Json {
    let (entry_number, id, number, input, waiting): (_, _, _, &[u8], &[_]) = match *entry {
        Entry::First(id) => (2, id, 0, &[], &[]),
        Entry::MayJoin(call, name) => (3, call.citizen, 0, name.as_bytes(), &[]),
        Entry::Join(call, name) => (4, call.citizen, 0, name.as_bytes(), &[]),
        Entry::Apply(call) => (5, call.citizen, call.sequence, call.verb, &[]),
        Entry::Settle(id, ref waiting) => (6, id, 0, &[], waiting),
        Entry::Wake(id) => (7, id, 0, &[], &[]),
        Entry::Migrate { version, id } => (8, id, version.into(), &[], &[]),
    };
    let waiting = Json::from_iter(waiting.iter().map(|it| {
        let (verb, outcome) = (hex::encode(it.call.verb), hex::encode(&it.outcome));
        json!([it.call.sequence.to_string(), it.call.citizen, verb, outcome])
    }));
    let Context { world, added_slots, version, is_seed_secret, .. } = *context;
    let longs = [context.tick, number, world.seed].map(|it| it.to_string());
    let sizes = [world.citizens, world.citizen_slots, world.entities, world.state_mb];
    let rest = [world.areas_per_side, world.joins_per_tick, added_slots, version];
    let words = [&sizes[..], &rest, &[is_seed_secret.into(), id]].concat();
    json!({
        "entry": entry_number, "fuel": fuel, "seed": hex::encode(context.seed), "longs": longs,
        "words": words, "params": context.params, "input": hex::encode(input), "waiting": waiting,
    })
}

struct Tape<'a> {
    ledger: &'a mut dyn CallLedger,
    /// Each question, and its answer with whether the ledger had then failed.
    uses: RefCell<Vec<(Json, Json)>>,
}

impl Tape<'_> {
    fn note(&self, question: Json, answer: impl Into<Json>) {
        self.uses.borrow_mut().push((question, json!([answer.into(), self.has_failed()])));
    }
}

fn shown(Entity { area, sights, body }: &Entity) -> Json {
    let sights = sights.map(|it| (hex::encode(it.bytes), it.until.map(|tick| tick.to_string())));
    json!([area.map(|it| [it.x, it.y]), hex::encode(body), sights])
}

impl CallLedger for Tape<'_> {
    fn has_failed(&self) -> bool {
        self.ledger.has_failed()
    }
}

impl Ledger for Tape<'_> {
    fn entity(&self, id: EntityId) -> Option<Entity<'_>> {
        let entity = self.ledger.entity(id);
        self.note(json!(["entity", id]), entity.as_ref().map(shown));
        entity
    }

    fn set_entity(&mut self, id: EntityId, entity: &Entity) {
        self.ledger.set_entity(id, entity);
        self.note(json!(["set_entity", id, shown(entity)]), ());
    }

    fn page(&mut self, id: EntityId, number: u32) -> Option<Vec<u8>> {
        let page = self.ledger.page(id, number);
        self.note(json!(["page", id, number]), page.as_ref().map(hex::encode));
        page
    }

    fn set_page(&mut self, id: EntityId, number: u32, page: Vec<u8>) {
        let question = json!(["set_page", id, number, hex::encode(&page)]);
        self.ledger.set_page(id, number, page);
        self.note(question, ());
    }

    fn create(&mut self, entity: &Entity) -> Option<EntityId> {
        let id = self.ledger.create(entity);
        self.note(json!(["create", shown(entity)]), id);
        id
    }

    fn wake(&mut self, id: EntityId, tick: u64) {
        self.ledger.wake(id, tick);
        self.note(json!(["wake", id, tick.to_string()]), ());
    }

    fn in_area(&self, area: Area) -> Vec<EntityId> {
        let ids = self.ledger.in_area(area);
        self.note(json!(["in_area", area.x, area.y]), &ids[..]);
        ids
    }

    fn signer(&self) -> Option<Signer> {
        let signer = self.ledger.signer();
        self.note(json!(["signer"]), signer.map(|it| json!([hex::encode(it.key), it.is_owner])));
        signer
    }
}
