//! What must hold after every single action, whatever it is.

use crate::*;
use hollowmere_rules::testing::Mob;
use std::{cell::RefCell, collections::BTreeMap};

/// Keeps what was read, and the first old value of all that was written.
#[derive(Default)]
struct Watched {
    ledger: MemoryLedger,
    overwritten: MemoryLedger,
    written: MemoryLedger,
    records_read: RefCell<Vec<u32>>,
    pages_read: Vec<(u32, u32)>,
    is_broken: bool,
}

impl Ledger for Watched {
    type Error = &'static str;

    fn record(&self, id: u32) -> Option<&[u8]> {
        self.records_read.borrow_mut().push(id);
        self.ledger.record(id)
    }

    fn set_record(&mut self, id: u32, record: Vec<u8>) {
        assert!(record.len() <= RECORD_BYTES_MAX);
        self.written.records.insert(id, record.clone());
        let old = self.ledger.records.insert(id, record);
        self.overwritten.records.entry(id).or_insert(old.unwrap_or_default());
    }

    fn page(&mut self, id: u32, number: u32) -> Result<Option<Vec<u8>>, &'static str> {
        self.pages_read.push((id, number));
        if self.is_broken { Err("bad disk") } else { Ok(self.ledger.page(id, number).unwrap()) }
    }

    fn set_page(&mut self, id: u32, number: u32, page: Vec<u8>) {
        let old = self.ledger.page(id, number).unwrap();
        assert_eq!(page.len(), old.as_ref().map_or(1024, Vec::len));
        self.overwritten.pages.entry((id, number)).or_insert(old.unwrap_or_default());
        self.written.pages.insert((id, number), page.clone());
        self.ledger.set_page(id, number, page);
    }
}

/// Calls `check` after each action of a mob.
fn riot(params: Params, first_tick: u64, mut check: impl FnMut(&Deed, Option<Outcome>, &Watched)) {
    let mut ledger = MemoryLedger::found(&params, key);
    let mut mob = Mob::new(&params, params.seed, 35);
    for number in first_tick..first_tick + 300 {
        let tick = Tick::new(&params, 1, number).unwrap();
        for deed in mob.deeds(number, 150, |id| ledger.record(id)) {
            let mut watched = Watched { ledger, ..Watched::default() };
            let outcome = tick.apply(&mut watched, deed.request()).unwrap();
            check(&deed, outcome.map(|bytes| Outcome::decode(&bytes).unwrap()), &watched);
            ledger = watched.ledger;
        }
    }
}

fn worlds() -> [Params; 4] {
    let no_room = Params { citizen_slots: 20, ..Params::derive(4, 18, 400, 0) };
    [
        Params::derive(1, 60, 800, 1),
        Params::derive(2, 0, 200, 1),
        Params::derive(3, 5, 5, 0),
        no_room,
    ]
}

#[test]
fn every_action_conserves_goods_and_reads_only_what_was_foretold() {
    for params in worlds() {
        riot(params, 1, |deed, outcome, watched| {
            let mut audit = watched.overwritten.audit();
            outcome.iter().for_each(|outcome| audit.count_outcome(outcome));
            assert_eq!(audit.explains(&watched.written.audit()), Ok(()), "{outcome:?}");

            let hint = reads(&params, &deed.request());
            assert!(watched.pages_read.iter().all(|&page| Some(page) == hint.page));
            let is_foretold = |&id: &u32| id == deed.citizen || Some(id) == hint.record;
            let is_trade = matches!(outcome, Some(Outcome::Traded { .. }));
            assert!(is_trade || watched.records_read.borrow().iter().all(is_foretold));
        });
    }
}

#[test]
fn a_refusal_changes_nothing_and_a_failure_only_uses_its_number() {
    riot(worlds()[0], 1, |deed, outcome, Watched { overwritten, written, .. }| match outcome {
        None => assert_eq!(*written, MemoryLedger::default()),
        Some(Outcome::Failed(failure)) => {
            assert_eq!((written.records.len(), written.pages.len()), (1, 0), "{failure:?}");
            let [old, new] = [overwritten, written].map(|it| it.record(deed.citizen).unwrap());
            let (mut old, new) = (Citizen::decode(old).unwrap(), Citizen::decode(new).unwrap());
            old.allowance = new.allowance;
            let signer = old.keys.0.iter_mut().find(|key| key.public == deed.key).unwrap();
            signer.window.mark_used(deed.sequence);
            assert_eq!(old, new, "{failure:?}");
        }
        Some(_) => {}
    });
}

#[test]
fn no_action_gets_two_receipts() {
    for params in worlds() {
        let (mut receipts, mut copies) = (BTreeMap::new(), 0);
        riot(params, 1, |deed, outcome, _| {
            copies += usize::from(receipts.contains_key(deed));
            assert!(outcome.is_none_or(|outcome| receipts.insert(deed.clone(), outcome).is_none()));
        });
        assert!(copies > 100);
    }
}

#[test]
fn the_rules_outlive_their_32_bit_clock_without_a_panic() {
    for first_tick in [u64::from(u32::MAX) - 150, u64::MAX - 500] {
        riot(worlds()[0], first_tick, |_, _, _| ());
    }
}

#[test]
fn a_bad_disk_stops_the_tick_and_never_becomes_an_outcome() {
    let story = Story::new();
    let plot = story.citizen(ADA).plot.unwrap();
    for verb in [
        Verb::Say { text: "hello".into() },
        Verb::Deposit { vault: 0, good: Good::Coin, amount: 1 },
        Verb::Withdraw { vault: 0, good: Good::Coin, amount: 1 },
        Verb::Build { plot, material: Good::Wood },
    ] {
        let deed = story.sign(ADA, key(ADA), verb);
        let mut broken =
            Watched { ledger: story.ledger.clone(), is_broken: true, ..<_>::default() };
        assert_eq!(story.tick.apply(&mut broken, deed.request()), Err("bad disk"));
    }
}

#[test]
fn the_audit_notices_one_forged_coin() {
    let mut story = Story::new();
    let before = story.ledger.audit();
    story.edit(ADA, |ada| ada.bag.add(Good::Coin, 1));
    assert_eq!(before.explains(&story.ledger.audit()), Err(Good::Coin));
}

#[test]
fn bots_on_the_standard_mix_change_state_in_nine_actions_of_ten() {
    for params in [Params::derive(1, 200, 1500, 1), Params::derive(1, 0, 1500, 0)] {
        let mut ledger = MemoryLedger::found(&params, key);
        let mut mob = Mob::new(&params, 1, 0);
        let (mut changed, mut count) = (0, 0);
        for number in 1..500 {
            let tick = Tick::new(&params, 1, number).unwrap();
            let deeds = mob.deeds(number, params.citizens as usize / 2 + 8, |id| ledger.record(id));
            for deed in deeds {
                let Ok(Some(outcome)) = tick.apply(&mut ledger, deed.request()) else { continue };
                changed += u32::from(Outcome::decode(&outcome).unwrap().changed_state());
                count += 1;
            }
        }
        assert!(count > 3000 && changed * 10 > count * 9, "{changed} of {count}");
    }
}
