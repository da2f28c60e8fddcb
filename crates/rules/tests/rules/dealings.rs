//! Offers, the bound gift, and land that is abandoned.

use crate::{market::*, *};

fn terms(gives: &[(Good, u64)], wants: &[(Good, u64)]) -> Terms {
    let lots = |all: &[_]| all.iter().map(|&(good, amount)| Lot { good, amount }).collect();
    Terms { gives: lots(gives), wants: lots(wants) }
}

fn wood_for_coins(wood: u64, coins: u64) -> Terms {
    terms(&[(WOOD, wood)], &[(Good::Coin, coins)])
}

fn offer(to: u32, terms: Terms) -> Verb {
    Verb::Offer { to, terms }
}

fn accept(from: u32, terms: Terms) -> Verb {
    Verb::Accept { from, terms }
}

/// Ada, Bram, Cora and a newcomer stand on a free plot.
fn meeting() -> (Story, u32) {
    let mut story = market();
    story.act(NEWCOMER, AccountVerb::Join { name: "Ned".into() });
    let plot = story.go_to(&[ADA, BRAM, CORA, NEWCOMER], game::free_plot);
    (story, plot)
}

#[test]
fn an_offer_touches_nobody_else_and_is_accepted_once_by_the_one_it_was_made_to() {
    let (mut story, _) = meeting();
    let bram = story.ledger.records[&BRAM].clone();
    story.tick(&[(ADA, offer(BRAM, wood_for_coins(5, 20)))]);
    assert_eq!(story.ledger.records[&BRAM], bram);

    let outcomes =
        story.tick(&[CORA, BRAM, BRAM].map(|id| (id, accept(ADA, wood_for_coins(5, 20)))));
    assert_eq!([&outcomes[0], &outcomes[2]], [&failed(Failure::NoSuchOffer); 2]);
    assert_eq!([ADA, BRAM].map(|id| purse(&story, id)), [(1020, 95), (980, 105)]);
}

#[test]
fn whatever_its_maker_does_just_before_an_acceptance_costs_the_other_nothing() {
    for trick in [
        offer(BRAM, wood_for_coins(1, 20)),
        offer(BRAM, wood_for_coins(5, 900)),
        Verb::Deposit { vault: 0, good: WOOD, amount: 96 },
        sell(96, 1),
        Verb::Retract,
    ] {
        let (mut story, _) = meeting();
        story.tick(&[(ADA, offer(BRAM, wood_for_coins(5, 20)))]);
        let outcomes = story.tick(&[(ADA, trick), (BRAM, accept(ADA, wood_for_coins(5, 20)))]);
        assert_eq!(outcomes[1], failed(Failure::NoSuchOffer));
        assert_eq!(purse(&story, BRAM), (1000, 100));
    }
}

#[test]
fn an_offer_needs_both_sides_to_be_there_in_time_and_able_to_pay() {
    let (mut story, _) = meeting();
    story.act(ADA, offer(BRAM, wood_for_coins(5, 1001)));
    assert_eq!(story.act(BRAM, accept(ADA, wood_for_coins(5, 1001))), failed(Failure::NotEnough));
    assert_eq!(purse(&story, ADA), (1000, 100));

    story.act(ADA, offer(BRAM, wood_for_coins(5, 20)));
    story.wait(u64::from(OFFER_TICKS) + 1);
    assert_eq!(story.act(BRAM, accept(ADA, wood_for_coins(5, 20))), failed(Failure::NoSuchOffer));

    story.act(ADA, offer(BRAM, wood_for_coins(5, 20)));
    story.edit(ADA, |ada| ada.walk = Walk::standing(ada.walk.to.offset(9, 0), 0));
    assert_eq!(story.act(BRAM, accept(ADA, wood_for_coins(5, 20))), failed(Failure::OutOfReach));

    let twice = terms(&[(WOOD, 100), (WOOD, 100)], &[]);
    assert_eq!(story.act(BRAM, offer(CORA, twice)), failed(Failure::BadAmount));
    assert_eq!(story.act(BRAM, offer(BRAM, wood_for_coins(1, 1))), failed(Failure::NoSuchTarget));
}

/// What is wanted costs its maker nothing, and JavaScript clients refuse a number from 2^53 up.
#[test]
fn an_offer_shows_no_amount_that_a_client_cannot_read() {
    let (mut story, _) = meeting();
    let most = u64::from(u32::MAX);
    for coins in [most + 1, 1 << 53, u64::MAX] {
        let outcome = story.act(ADA, offer(BRAM, wood_for_coins(1, coins)));
        assert_eq!(outcome, failed(Failure::BadAmount));
    }
    assert!(story.act(ADA, offer(BRAM, wood_for_coins(1, most))).changed_state());
}

#[test]
fn a_gift_is_neither_given_nor_traded_but_what_was_earned_beside_it_is() {
    let (mut story, _) = meeting();
    let present = terms(&[(WOOD, 1)], &[]);
    assert_eq!(story.act(NEWCOMER, offer(ADA, present.clone())), failed(Failure::Bound));
    story.act(ADA, offer(NEWCOMER, wood_for_coins(1, 30)));
    assert_eq!(story.act(NEWCOMER, accept(ADA, wood_for_coins(1, 30))), failed(Failure::Bound));
    assert!(!story.account(NEWCOMER).has_earned);

    story.act(ADA, offer(NEWCOMER, terms(&[(WOOD, 3)], &[])));
    story.act(NEWCOMER, accept(ADA, terms(&[(WOOD, 3)], &[])));
    assert!(story.account(NEWCOMER).has_earned, "or a lapse would delete the present");
    story.tick(&[(NEWCOMER, game::craft(Recipe::Plank)), (NEWCOMER, offer(ADA, present))]);
    let ned = story.citizen(NEWCOMER);
    assert!(ned.offer.is_some());
    assert_eq!([WOOD, Good::Plank].map(|good| ned.spare(good)), [1, 1]);
}

#[test]
fn an_abandoned_plot_comes_free_and_its_house_goes_up_again_elsewhere() {
    let (mut story, plot) = meeting();
    let build = |plot| Verb::Build { plot, material: WOOD };
    for id in [ADA, BRAM] {
        story.edit(id, |citizen| citizen.plot = None);
    }
    story.tick(&vec![(ADA, build(plot)); 5]);
    story.wait(6 * u64::from(DAY_TICKS));
    assert_eq!(story.act(BRAM, build(plot)), failed(Failure::PlotTaken));
    assert!(matches!(story.tick(&[(BRAM, build(plot))])[0], Outcome::Built { size: 1, .. }));

    let other = story.go_to(&[ADA], game::free_plot);
    assert!(matches!(story.act(ADA, build(other)), Outcome::Built { claimed: true, size: 6, .. }));
}

#[test]
fn only_earned_materials_keep_a_plot_and_for_90_days_at_most() {
    let (mut story, plot) = meeting();
    let days_after_building = |story: &mut Story, count| {
        for _ in 0..count {
            story.tick(&[(NEWCOMER, Verb::Build { plot, material: WOOD })]);
        }
        let Record::Plot(it) = story.record(plot) else { panic!() };
        (it.held_until - story.now as u32).div_ceil(DAY_TICKS)
    };
    story.edit(NEWCOMER, |ned| ned.bag.add(Good::Coin, CLAIM_COINS));
    assert_eq!(days_after_building(&mut story, 6), 1);
    story.wait(1000 * u64::from(DAY_TICKS));
    story.edit(NEWCOMER, |ned| ned.bag.add(WOOD, 102));
    assert_eq!(days_after_building(&mut story, 2), 2, "nobody took it, so it is still Ned's");
    assert_eq!(days_after_building(&mut story, 100), 90);
}

#[test]
fn all_that_is_said_in_one_tick_is_shown_or_else_fails() {
    let mut story = Story::new();
    let say = |text: &str| (ADA, Verb::Say { text: text.into() });
    let long = "l".repeat(SPEECH_BYTES_MAX);
    let outcomes = story.tick(&[say("one"), say(&long), say(&long), say(&long), say("two")]);
    assert_eq!(outcomes[3], failed(Failure::TooMuchSaid));
    assert_eq!(story.citizen(ADA).speech.unwrap().text, format!("one\n{long}\n{long}\ntwo"));
    story.tick(&[say("three")]);
    assert_eq!(story.citizen(ADA).speech.unwrap().text, "three");
}
