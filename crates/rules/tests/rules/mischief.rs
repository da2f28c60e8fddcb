//! What must hold after every single action, whatever it is.

use crate::*;
use hollowmere_protocol::{Entity, Hash};
use hollowmere_state::{Damaged, PageName, call};
use std::{cell::RefCell, collections::BTreeMap};

const DAMAGED: Damaged = Damaged(PageName { entity: 0, number: 0, hash: Hash::EMPTY });

/// Keeps what was read, and the first old value of all that was written.
#[derive(Default)]
struct Watched {
    ledger: MemoryStorage,
    overwritten: MemoryStorage,
    written: MemoryStorage,
    records_read: RefCell<Vec<u32>>,
    pages_read: Vec<(u32, u32)>,
    is_broken: bool,
}

impl Storage for Watched {
    fn record(&self, id: u32) -> Option<&[u8]> {
        self.records_read.borrow_mut().push(id);
        self.ledger.record(id)
    }

    fn set_record(&mut self, id: u32, record: Vec<u8>) {
        assert!(record.len() <= 2200);
        self.written.records.insert(id, record.clone());
        let old = self.ledger.records.insert(id, record);
        self.overwritten.records.entry(id).or_insert(old.unwrap_or_default());
    }

    fn page_count(&mut self, id: u32) -> u32 {
        self.ledger.page_count(id)
    }

    fn page(&mut self, id: u32, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        self.pages_read.push((id, number));
        if self.is_broken { Err(DAMAGED) } else { self.ledger.page(id, number) }
    }

    fn set_page(&mut self, id: u32, number: u32, page: Vec<u8>) {
        let old = self.ledger.page(id, number).unwrap();
        assert!(self.is_broken || page.len() == old.as_ref().map_or(1024, Vec::len));
        self.overwritten.pages.entry((id, number)).or_insert(old.unwrap_or_default());
        self.written.pages.insert((id, number), page.clone());
        self.ledger.set_page(id, number, page);
    }
}

/// Calls `check` after each action of a mob.
fn riot(
    params: WorldParams,
    first_tick: u64,
    mut check: impl FnMut(&Deed, Option<&[u8]>, &Watched),
) {
    let mut ledger = MemoryStorage::found(&params);
    let mut mob = Mob::new(&params, params.seed, 35);
    for number in first_tick..first_tick + 300 {
        let tick = play(&params, 1, number);
        for deed in mob.deeds(number, 150, |id| ledger.record(id)) {
            let mut watched = Watched { ledger, ..Watched::default() };
            let outcome = apply_alone(&tick, &mut watched, &deed.action());
            check(&deed, outcome.as_ref().map(|applied| &applied.outcome[..]), &watched);
            ledger = watched.ledger;
        }
    }
}

fn worlds() -> [WorldParams; 4] {
    let no_room = WorldParams { citizen_slots: 20, ..WorldParams::derive(4, 18, 400, 0) };
    [
        WorldParams::derive(1, 60, 800, 1),
        WorldParams::derive(2, 0, 200, 1),
        WorldParams::derive(3, 5, 5, 0),
        no_room,
    ]
}

#[test]
fn every_action_conserves_goods_and_reads_only_what_was_foretold() {
    for params in worlds() {
        riot(params, 1, |deed, outcome, watched| {
            let outcome = outcome.and_then(Outcome::decode);
            let mut audit = watched.overwritten.audit();
            outcome.iter().for_each(|outcome| audit.count_outcome(outcome));
            assert_eq!(audit.explains(&watched.written.audit()), Ok(()), "{outcome:?}");

            let hint = Hollowmere.reads(&Context::new(&params), &call(&deed.action()));
            assert!(watched.pages_read.iter().all(|&page| Some(page) == hint.page));
            let guard = match hint.entity.and_then(|id| first_record(&Params(params), id)) {
                Some(Record::Resource(it)) => it.kind.row().guard.and(hint.entity).map(|id| id + 1),
                _ => None,
            };
            let is_foretold =
                |&id: &u32| [Some(deed.citizen), hint.entity, guard].contains(&Some(id));
            let is_trade =
                matches!(outcome, Some(Outcome::Traded { .. } | Outcome::Cancelled { .. }));
            // The books and their pools come after all things.
            let is_its_market = |id: &u32| is_trade && *id >= Params(params).things().end;
            let records_read = watched.records_read.borrow();
            assert!(records_read.iter().all(|id| is_foretold(id) || is_its_market(id)));
        });
    }
}

#[test]
fn a_refusal_changes_nothing_and_a_failure_only_uses_its_number() {
    riot(worlds()[0], 1, |deed, outcome, Watched { overwritten, written, .. }| {
        let Some(outcome) = outcome else { return assert_eq!(*written, MemoryStorage::default()) };
        let has_failed = match AccountOutcome::decode(outcome) {
            Some(outcome) => outcome != AccountOutcome::KeysChanged,
            None => !Outcome::decode(outcome).unwrap().changed_state(),
        };
        if has_failed {
            assert_eq!((written.records.len(), written.pages.len()), (1, 0), "{outcome:?}");
            let [old, new] = [overwritten, written].map(|it| it.record(deed.citizen).unwrap());
            assert_eq!(Entity::of_record(old), Entity::of_record(new), "{outcome:?}");
            let [mut old, new] = [old, new].map(|record| Account::of_record(record).unwrap());
            old.allowance = new.allowance;
            let signer = old.keys.iter_mut().find(|key| key.public == deed.key).unwrap();
            signer.window.mark_used(deed.sequence);
            assert_eq!(old, new, "{outcome:?}");
        }
    });
}

#[test]
fn no_action_gets_two_receipts() {
    for params in worlds() {
        let (mut receipts, mut copies) = (BTreeMap::new(), 0);
        riot(params, 1, |deed, outcome, _| {
            copies += usize::from(receipts.contains_key(deed));
            assert!(
                outcome.is_none_or(|outcome| receipts
                    .insert(deed.clone(), outcome.to_vec())
                    .is_none())
            );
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
        assert_eq!(play(&story.params, 1, 1).apply(&mut broken, &deed.action()), Err(DAMAGED));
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
    for params in [WorldParams::derive(1, 200, 1500, 1), WorldParams::derive(1, 0, 1500, 0)] {
        let mut ledger = MemoryStorage::found(&params);
        let mut mob = Mob::new(&params, 1, 0);
        let (mut changed, mut count) = (0, 0);
        for number in 1..500 {
            let tick = play(&params, 1, number);
            let deeds = mob.deeds(number, params.citizens as usize / 2 + 8, |id| ledger.record(id));
            for deed in deeds {
                let Some(applied) = apply_alone(&tick, &mut ledger, &deed.action()) else {
                    continue;
                };
                changed += u32::from(Outcome::decode(&applied.outcome).unwrap().changed_state());
                count += 1;
            }
        }
        assert!(count > 3000 && changed * 10 > count * 9, "{changed} of {count}");
    }
}
