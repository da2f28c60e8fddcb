//! The rules, the executor, and the founding record.

use super::{
    Script,
    honest::{HONEST, TICKS},
};
use hollowmere_governance::amendment::{self, Amendment, Schedule};
use hollowmere_protocol::{
    FoundingRecord, Tick,
    account::{Account, AccountOutcome, AccountVerb},
    decode, encode,
};
use hollowmere_rules::{self as rules, Hollowmere, Outcome, Page, Params, Record, Sight, Verb};
use hollowmere_state::{Execute, Executor, Threads};
use hollowmere_testing::{Deed, MemoryStorage, Mob, replica, rewritten, sights};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use std::{collections::BTreeSet, sync::LazyLock};

/// Every encoding of the game, and every function that a client or a diverged witness runs on one.
pub fn values(mut script: Script) {
    static SAMPLES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
        let ledger = replica::contents(&HONEST.newest().world, &HONEST.params);
        let seen = ledger.records.values().flat_map(|record| sights(record, Tick(0)));
        let seen = Vec::from_iter(seen.map(|(_, _, sight)| sight));
        let played = HONEST.records.iter().flat_map(|record| {
            let verbs = record.inputs.iter().map(|action| &action.verb);
            verbs
                .filter(|verb| Verb::decode(verb).is_some())
                .chain(record.outcomes.iter().flatten())
        });
        let stored = ledger.records.into_values().chain(ledger.pages.into_values());
        stored.chain(seen).chain(played.map(|bytes| bytes.to_vec())).collect()
    });
    let honest = script.pick(&SAMPLES);
    let (bytes, tick, params) = (script.spoil(honest), script.number(), &HONEST.params);
    let again = [
        Verb::decode(&bytes).map(|it| it.encode()),
        Outcome::decode(&bytes).map(|it| it.encode()),
        AccountVerb::decode(&bytes).map(|it| it.encode()),
        AccountOutcome::decode(&bytes).map(|it| it.encode()),
        Sight::decode(&bytes).map(|it| it.encode()),
        Page::decode(&bytes).inspect(|page| page.entries().for_each(drop)).map(|it| it.encode()),
    ];
    assert!(again.iter().flatten().all(|again| *again == bytes), "a value has one encoding");
    // Only the engine writes records, so other bytes may well decode to the same one.
    let record = Record::decode(&bytes);
    let is_read_back =
        |record: &Record| Record::decode(&rewritten(&bytes, record)).as_ref() == Some(record);
    assert!(
        bytes != *honest
            || record.as_ref().is_some_and(is_read_back)
            || again.iter().any(Option::is_some)
    );
    if let Some(account) = Account::of_record(&bytes) {
        assert!(bytes.ends_with(&encode(&account)), "an account has one encoding");
    }

    match Sight::decode(&bytes) {
        Some(Sight::Citizen(walk)) => _ = walk.position(tick),
        Some(Sight::Resource(resource)) => _ = resource.stock(tick),
        Some(Sight::Creature(it)) => _ = (it.health(tick), it.position(params, 7, tick)),
        _ => {}
    }
    // A bad build or a flipped bit may leave anything in a record, and a tick must still end.
    let id = script.below(params.id_count() as usize) as u32;
    let world = HONEST.newest().world.with_record(id, bytes);
    let deeds =
        Mob::new(params, tick, 50).deeds(TICKS + 1, 20, |id| HONEST.newest().world.record(id));
    let executor = Executor::new(HONEST.founding.clone(), &Hollowmere, Threads::ONE);
    let executed =
        executor.execute(&world, &HONEST.newest().certified.header, &replica::inputs(deeds));
    let faults = executed.unwrap().faults;
    assert!(!faults.iter().any(|fault| fault.cause.starts_with("panicked")), "{faults:?}");
}

/// Any actions at all, through the executor: goods are conserved, and nothing applies twice.
pub fn ticks(mut script: Script) {
    let executor = Executor::new(HONEST.founding.clone(), &Hollowmere, Threads::ONE);
    let (mut world, mut header) = (HONEST.newest().world.clone(), HONEST.newest().certified.header);
    let (mut sent, mut applied) = (Vec::<Deed>::new(), BTreeSet::new());
    let mut serial = replica::contents(&world, &HONEST.params);
    while !script.is_over() {
        header.tick += u64::from(*script.pick(&[0u8, 0, 0, 1, 7, 49, 99, 100]));
        let tick = header.tick + 1;
        let mut mob = Mob::new(&HONEST.params, script.number(), script.byte().into());
        let mut deeds = mob.deeds(tick.0, script.below(16), |id| world.record(id));
        for _ in 0..script.below(8) {
            let model = if script.byte() < 64 { &sent } else { &deeds };
            let deed = match model.get(script.below(model.len() + 1)) {
                Some(deed) if script.byte() < 128 => decode(&script.spoil(&encode(deed))).ok(),
                Some(deed) => Some(Deed { verb: script.spoil(&deed.verb), ..deed.clone() }),
                None if script.byte() < 128 => Some(vote(&mut script, tick.0)),
                None => Some(motion(&mut script, tick.0)),
            };
            deeds.extend(deed);
        }
        sent.extend(deeds.iter().cloned());
        // The one honest way for a tick to fail is an amendment to rules that this build lacks.
        let inputs = replica::inputs(deeds);
        let Ok(executed) = executor.execute(&world, &header, &inputs) else { break };
        let schedule = Schedule::from_record(
            world.record(amendment::SCHEDULE_ID).as_deref(),
            &HONEST.founding,
        );
        let play = hollowmere_testing::play(&HONEST.params, schedule.version_at(tick), tick.0);
        assert_eq!(executed.faults, []);
        assert!(replica::serial_agrees(&mut serial, (play, &HONEST.founding), &inputs, &executed));
        replica::audit(&world, &executed).expect("goods are conserved");
        assert!(executed.receipts.iter().all(|(_, receipt)| applied.insert(receipt.action)));
        (world, header) = (executed.world, executed.header);
    }
    let contents = replica::contents(&world, &HONEST.params);
    assert_eq!(replica::roots_from_nothing(&contents, header.tick.0), world.roots());
}

fn vote(script: &mut Script, tick: u64) -> Deed {
    let witness = script.below(4);
    let amendment = match script.below(4) as u32 {
        0 => Amendment::NONE,
        version => Amendment {
            version,
            first_tick: Tick(script.number()),
            tick_work: script.number() as u32,
        },
    };
    Deed {
        citizen: amendment::voter_id(witness as u16),
        key: HONEST.founding.witnesses[witness].ed25519,
        sequence: script.number(),
        expiry: tick,
        verb: amendment.verb(),
    }
}

fn motion(script: &mut Script, tick: u64) -> Deed {
    use hollowmere_governance::{
        election::Consent,
        motion::{Candidate, Motion},
        succession::nominator_id,
    };
    use hollowmere_protocol::{CommitteeChange, Epoch, HANDOVER_ID};
    let (witness, number) = (script.below(4), script.number());
    let card = &HONEST.founding.witnesses[witness];
    let candidate = Candidate {
        card: HONEST.founding.witnesses[0].hash(),
        address: String::new(),
        url: String::new(),
    };
    let motion = match script.below(4) {
        0 => Motion::Replace { seat: number as u16, candidate },
        1 => Motion::Remove { seats: script.spoil(&[1]) },
        2 => Motion::Add { count: number as u8, candidates: vec![candidate; 2] },
        _ => Motion::AddSlots { total: number as u32 },
    };
    let votes = motion.votes();
    let (citizen, verb) = match votes.get(script.below(3)) {
        Some(vote) => (nominator_id(witness as u16), vote.verb(Epoch(0))),
        None => (HANDOVER_ID, Consent::verb(card)),
    };
    let record = script.spoil(&encode(&(0xffu8, 1u64, 201u64, u16::MAX, 1u32, 1u8, vec![0u16, 2])));
    assert!(CommitteeChange::of_record(&record).is_none_or(|change| change.record() == record));
    Deed {
        citizen,
        key: card.ed25519,
        sequence: script.number(),
        expiry: tick,
        verb: script.spoil(&verb),
    }
}

pub fn with_other_numbers<T: Serialize + DeserializeOwned>(
    record: &T,
    script: &mut Script,
) -> Option<T> {
    fn change(value: &mut Value, script: &mut Script) {
        match value {
            Value::Number(number) if script.byte() >= 128 => *number = script.number().into(),
            Value::Array(items) => items.iter_mut().for_each(|item| change(item, script)),
            Value::Object(fields) => fields.values_mut().for_each(|field| change(field, script)),
            _ => {}
        }
    }
    let mut value = serde_json::to_value(record).ok()?;
    change(&mut value, script);
    serde_json::from_value(value).ok()
}

/// A founding record from a stranger, as JSON or with any of its numbers changed.
pub fn founding(mut script: Script) {
    let honest: &FoundingRecord = &HONEST.founding;
    let is_honest = script.is_over();
    let record = match script.byte() % 2 {
        0 => serde_json::from_slice(&script.spoil(HONEST.founding.to_json().as_bytes())).ok(),
        _ => with_other_numbers(honest, &mut script),
    };
    let Some(founding) = record.and_then(|record| record.check().ok()) else {
        return assert!(!is_honest);
    };
    founding.tick_at(founding.boundary(Tick(script.number())));
    founding.first_header().state_hash();

    let params: Params = Params(founding.world);
    for id in [0, params.citizens, params.first_thing(), script.number() as u32, u32::MAX] {
        let mut storage = MemoryStorage::default();
        hollowmere_testing::play(&params, 1, 0).first(&mut storage, id);
        rules::first_page(&params, id, storage.pages.len() as u32);
    }
}
