//! Who gets a slot, and when a slot comes back.

use crate::*;

const HEIR: PublicKey = PublicKey([0x77; 32]);

fn join() -> AccountVerb {
    AccountVerb::Join { name: "Ned".into() }
}

fn is_inherited(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Joined { inherited: true, .. })
}

#[test]
fn no_place_in_the_order_of_a_tick_keeps_a_join_out() {
    let mut story = Story::new();
    for id in NEWCOMER..NEWCOMER + 10 * story.params.joins_per_tick {
        assert!(matches!(story.act(id, join()), Outcome::Joined { inherited: false, .. }));
    }
}

#[test]
fn a_newcomer_who_only_walked_lapses_and_its_gift_passes_on() {
    let mut story = Story::new();
    story.act(NEWCOMER, join());
    story.wait(7);
    story.act(NEWCOMER, Verb::Travel { area: Area { x: 0, y: 0 } });
    story.change_keys(NEWCOMER, key(NEWCOMER), AccountVerb::AddKey { key: key(ADA), owner: true });
    story.wait(lapse_ticks(&story.params));
    assert_eq!(story.submit(&story.sign(NEWCOMER, HEIR, join())), Err(Some(Reason::SlotTaken)));

    story.wait(1);
    let (mut before, mut after) = (Audit::default(), Audit::default());
    before.count_record(story.ledger.record(NEWCOMER).unwrap());
    let outcome = story.act_with(NEWCOMER, HEIR, join());
    before.count_outcome(&outcome);
    after.count_record(story.ledger.record(NEWCOMER).unwrap());
    assert!(is_inherited(outcome));
    assert_eq!(before.explains(&after), Ok(()));
    for old_key in [key(NEWCOMER), key(ADA)] {
        let say = story.sign(NEWCOMER, old_key, Verb::Say { text: "Mine".into() });
        assert_eq!(story.submit(&say), Err(Some(Reason::Unauthorised)));
    }
}

#[test]
fn a_lapsed_citizen_who_comes_back_first_keeps_its_slot() {
    let mut story = Story::new();
    story.act(NEWCOMER, join());
    story.wait(lapse_ticks(&story.params) + 1);
    story.act(NEWCOMER, Verb::Travel { area: Area { x: 0, y: 0 } });
    assert_eq!(story.submit(&story.sign(NEWCOMER, HEIR, join())), Err(Some(Reason::SlotTaken)));
}

#[test]
fn whoever_owns_more_than_the_gift_never_lapses() {
    let mut story = Story::new();
    let [gatherer, seller, speaker] = [50, 51, 52];
    for id in [gatherer, seller, speaker] {
        story.act(id, join());
    }
    let resource = story.go_to(&[gatherer, seller], |record| match record {
        Record::Resource(Resource { kind: ResourceKind::Tree, tile, .. }) => Some(tile),
        _ => None,
    });
    story.act(gatherer, Verb::Gather { resource });
    // All that it earned waits in the order book, so its bag looks untouched.
    story.act(seller, Verb::Gather { resource });
    story.act(seller, Verb::Trade { side: Side::Sell, good: Good::Wood, price: 9999, amount: 1 });
    assert_eq!(story.citizen(seller).bag, Goods::of(&NEWCOMER_GIFT));
    story.act(speaker, Verb::Say { text: "This is in my journal".into() });

    story.wait(100 * lapse_ticks(&story.params));
    for id in [ADA, gatherer, seller, speaker] {
        assert_eq!(story.submit(&story.sign(id, HEIR, join())), Err(Some(Reason::SlotTaken)));
    }
}

/// In the smallest of worlds, where slots come back soonest, two keys take one slot in turn.
#[test]
fn a_slot_that_is_used_again_replays_nothing() {
    let mut story = Story::new();
    story.params.0.citizen_slots = 11;
    story.ledger = MemoryStorage::found(&story.params);
    story.wait(1);
    let (mut applied, mut heirs) = (Vec::new(), [HEIR, key(10)].into_iter().cycle().peekable());
    for _ in 0..1000 {
        let heir = *heirs.peek().unwrap();
        let join = story.sign(10, heir, join());
        if story.submit(&join).is_ok() {
            let travel = story.sign(10, heir, Verb::Travel { area: Area { x: 0, y: 0 } });
            assert!(story.submit(&travel).is_ok());
            applied.extend([join, travel]);
            heirs.next();
        }
        // Fates rest on this too: within an action's life its number is used once.
        for old in &applied {
            assert!(story.submit(old).is_err(), "tick {}: {old:?}", story.now);
        }
        story.wait(1);
        if is_open(&story.params, story.ledger.record(10), Tick(story.now)) {
            assert!(applied.iter().all(|old| old.expiry < story.now));
        }
    }
    assert_eq!(applied.len(), 2 * 10);
}
