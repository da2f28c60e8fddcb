use crate::*;
use std::collections::BTreeSet;

const BOT: PublicKey = PublicKey([9; 32]);

fn hello() -> Verb {
    Verb::Say { text: "hello".into() }
}

fn join() -> AccountVerb {
    AccountVerb::Join { name: "Ned".into() }
}

#[test]
fn a_copy_gets_no_receipt_in_any_tick() {
    let mut story = Story::new();
    let deed = story.sign(ADA, key(ADA), hello());
    assert_eq!(story.submit(&deed), Ok(Outcome::Said));
    for _ in 0..=100 {
        assert_eq!(story.submit(&deed), Err(Some(Reason::NumberUsed)));
        story.wait(1);
    }
    assert_eq!(story.submit(&deed), Err(Some(Reason::Expired)));
}

#[test]
fn a_failed_action_does_not_run_again_once_it_could_succeed() {
    let mut story = Story::new();
    story.set_bag(ADA, &[]);
    let deed = story.sign(ADA, key(ADA), Verb::Craft { recipe: Recipe::Plank, times: 1 });
    assert_eq!(story.submit(&deed), Ok(failed(Failure::NotEnough)));
    story.set_bag(ADA, &[(Good::Wood, 2)]);
    assert_eq!(story.submit(&deed), Err(Some(Reason::NumberUsed)));
}

#[test]
fn a_delayed_action_applies_behind_all_that_the_allowance_admits() {
    let mut story = Story::new();
    let delayed = story.sign(ADA, key(ADA), hello());
    let mut sequence = 1;
    for tick in 0..=100 {
        story.wait(u64::from(tick > 0));
        while story.account(ADA).allowance.left(Tick(story.now)) > u8::from(tick == 100) {
            story.submit(&Deed { sequence, ..story.sign(ADA, key(ADA), hello()) }).unwrap();
            sequence += 1;
        }
    }
    assert_eq!(sequence, 416);
    assert_eq!(story.submit(&delayed), Ok(Outcome::Said));
}

#[test]
fn the_window_agrees_with_a_set_of_all_numbers() {
    for start in [0, 1 << 32, u64::MAX - 30_000] {
        let (mut window, mut used) = (Window::default(), BTreeSet::from([start]));
        window.mark_used(start);
        for step in 0..5000 {
            let highest = *used.last().unwrap();
            let ahead = [1, 1, 2, 9, 40, 511, 512, 513][hash(0, step, 0) as usize % 8];
            let behind = u64::from(hash(0, step, 1) % 600) * u64::from(step % 4).min(1);
            let number = highest.saturating_add(ahead).saturating_sub(behind);
            let is_used = used.contains(&number) || highest.saturating_sub(number) >= 512;
            assert_eq!(window.is_used(number), is_used, "{number} below {highest}");
            if !is_used {
                window.mark_used(number);
                used.insert(number);
            }
        }
    }
}

#[test]
fn a_refused_action_uses_nothing_and_can_apply_later() {
    let mut story = Story::new();
    let early =
        Deed { sequence: 99, expiry: story.now + 101, ..story.sign(ADA, key(ADA), hello()) };
    assert_eq!(story.submit(&early), Err(Some(Reason::TooEarly)));
    assert_eq!(story.submit(&story.sign(ADA, key(BRAM), hello())), Err(Some(Reason::Unauthorised)));
    (0..16).for_each(|_| assert_eq!(story.act(ADA, hello()), Outcome::Said));
    let eager = story.sign(ADA, key(ADA), hello());
    assert_eq!(story.submit(&eager), Err(Some(Reason::OverAllowance)));

    story.wait(1);
    assert_eq!([story.submit(&early), story.submit(&eager)], [const { Ok(Outcome::Said) }; 2]);
    assert_eq!(story.account(ADA).allowance.left(Tick(story.now)), 2);
}

#[test]
fn a_key_that_is_revoked_and_added_again_replays_nothing() {
    for ticks_revoked in [0, 1, 99, 100, 101, 102] {
        let mut story = Story::new();
        story.change_keys(ADA, key(ADA), AccountVerb::AddKey { key: BOT, owner: false });
        let deed = story.sign(ADA, BOT, hello());
        story.submit(&deed).unwrap();
        story.change_keys(ADA, key(ADA), AccountVerb::RevokeKey { key: BOT });
        assert_eq!(story.submit(&story.sign(ADA, BOT, hello())), Err(Some(Reason::Unauthorised)));

        story.wait(ticks_revoked);
        // Adding another key is what sweeps out the forgotten ones.
        story.change_keys(
            ADA,
            key(ADA),
            AccountVerb::AddKey { key: PublicKey([8; 32]), owner: false },
        );
        story.change_keys(ADA, key(ADA), AccountVerb::AddKey { key: BOT, owner: false });
        assert!(story.submit(&deed).is_err(), "after {ticks_revoked} ticks");
        assert_eq!(story.act_with(ADA, BOT, hello()), Outcome::Said);
    }
}

#[test]
fn a_stolen_key_can_neither_take_over_nor_fend_off_its_revocation() {
    let mut story = Story::new();
    story.change_keys(ADA, key(ADA), AccountVerb::AddKey { key: BOT, owner: false });
    for verb in [
        AccountVerb::AddKey { key: PublicKey([8; 32]), owner: true },
        AccountVerb::RevokeKey { key: key(ADA) },
        AccountVerb::ReplaceKey { key: PublicKey([8; 32]) },
    ] {
        assert_eq!(story.change_keys(ADA, BOT, verb), AccountOutcome::NotOwner);
    }
    while story.submit(&story.sign(ADA, BOT, hello())).is_ok() {}
    assert_eq!(
        story.change_keys(ADA, key(ADA), AccountVerb::RevokeKey { key: BOT }),
        AccountOutcome::KeysChanged
    );
    let again = story.sign(ADA, key(ADA), AccountVerb::RevokeKey { key: BOT });
    assert_eq!(story.submit(&again), Err(Some(Reason::OverAllowance)));
}

#[test]
fn the_last_owner_can_be_replaced_but_not_revoked() {
    let mut story = Story::new();
    assert_eq!(
        story.change_keys(ADA, key(ADA), AccountVerb::RevokeKey { key: key(ADA) }),
        AccountOutcome::LastOwner
    );
    assert_eq!(
        story.change_keys(ADA, key(ADA), AccountVerb::ReplaceKey { key: BOT }),
        AccountOutcome::KeysChanged
    );
    assert_eq!(story.submit(&story.sign(ADA, key(ADA), hello())), Err(Some(Reason::Unauthorised)));
    assert_eq!(
        story.change_keys(ADA, BOT, AccountVerb::ReplaceKey { key: key(ADA) }),
        AccountOutcome::KeysChanged
    );
}

#[test]
fn churning_keys_cannot_grow_a_record_past_its_bound() {
    let mut story = Story::new();
    story.edit(ADA, |ada| ada.name = "n".repeat(NAME_BYTES_MAX));
    story.act(ADA, Verb::Say { text: "t".repeat(SPEECH_BYTES_MAX) });
    let outcomes = (10..26).map(|n| {
        story.wait(1);
        let outcome = story.change_keys(
            ADA,
            key(ADA),
            AccountVerb::AddKey { key: PublicKey([n; 32]), owner: false },
        );
        story.change_keys(ADA, key(ADA), AccountVerb::RevokeKey { key: PublicKey([n; 32]) });
        outcome
    });
    assert_eq!(outcomes.skip(15).collect::<Vec<_>>(), [AccountOutcome::TooManyKeys]);
    assert!(story.ledger.records[&ADA].len() <= 2200);
    story.wait(101);
    story.change_keys(ADA, key(ADA), AccountVerb::AddKey { key: BOT, owner: false });
    assert_eq!(story.account(ADA).keys.len(), 2);
}

#[test]
fn of_two_joins_under_one_id_the_first_wins() {
    let mut story = Story::new();
    let [first, second] = [key(NEWCOMER), BOT].map(|key| story.sign(NEWCOMER, key, join()));
    assert!(matches!(story.submit(&first), Ok(Outcome::Joined { .. })));
    assert_eq!(story.submit(&second), Err(Some(Reason::SlotTaken)));
    assert_eq!(story.submit(&first), Err(Some(Reason::NumberUsed)));
    assert_eq!(story.change_keys(NEWCOMER, key(NEWCOMER), join()), AccountOutcome::AlreadyJoined);
}

#[test]
fn nobody_joins_outside_the_slots_or_under_a_false_name() {
    let mut story = Story::new();
    let outside = story.sign(story.params.id_count(), BOT, join());
    assert_eq!(story.submit(&outside), Err(Some(Reason::Unauthorised)));
    for name in ["", "line\nbreak", "twenty-five bytes of name"] {
        let deed = story.sign(NEWCOMER, BOT, AccountVerb::Join { name: name.into() });
        assert_eq!(story.submit(&deed), Err(Some(Reason::Unauthorised)));
    }
}

#[test]
fn no_key_of_small_order_is_ever_registered() {
    let mut story = Story::new();
    let p = |low: &str| format!("{low}{}7f", "ff".repeat(30));
    let order_eight = [
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05".into(),
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a".into(),
    ];
    let others = [format!("{:0<64}", "00"), format!("{:0<64}", "01"), p("ec"), p("ed"), p("ee")];
    for (y, sign) in others.iter().chain(&order_eight).flat_map(|y| [(y, 0), (y, 0x80)]) {
        let mut key: [u8; 32] = hex::decode(y).unwrap().try_into().unwrap();
        key[31] |= sign;
        let key = PublicKey(key);
        assert_eq!(
            story.submit(&story.sign(NEWCOMER, key, join())),
            Err(Some(Reason::Unauthorised))
        );
        assert_eq!(
            story.change_keys(ADA, crate::key(ADA), AccountVerb::AddKey { key, owner: true }),
            AccountOutcome::BadKey
        );
    }
}
