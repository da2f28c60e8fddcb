//! Gathering, crafting, fighting, gear and quests.

use crate::{game::*, *};

impl Story {
    /// A world with all six regions.
    fn wide() -> Story {
        let params = Params(WorldParams::derive(SEED, 10, 1700, 1));
        Story { params, ledger: MemoryStorage::found(&params), version: 1, now: 1 }
    }

    /// Leaves the citizen bare, whole and at this level in everything.
    fn start_at(&mut self, id: u32, level: u8) {
        let xp = xp_for(level);
        let xp = Experience { woodcraft: xp, mining: xp, herbalism: xp, crafting: xp, combat: xp };
        self.edit(id, |it| (it.career, it.healed_at) = (Career { xp, ..Career::default() }, 0));
    }

    fn dealt(&mut self, id: u32, creature: u32) -> u8 {
        match self.apply(&self.sign(id, key(id), Verb::Attack { creature })) {
            Some(Outcome::Fought { dealt, .. }) => dealt,
            other => panic!("{other:?}"),
        }
    }
}

fn resource(kind: ResourceKind) -> impl Fn(Record) -> Option<Tile> {
    move |record| match record {
        Record::Resource(it) if it.kind == kind => Some(it.tile),
        _ => None,
    }
}

#[test]
fn the_last_log_goes_to_one_citizen_and_the_tree_grows_back() {
    let mut story = Story::new();
    let gather = Verb::Gather { resource: story.go_to(&[ADA, BRAM, CORA], tree) };
    for id in [ADA, BRAM].repeat(4) {
        assert!(story.act(id, gather.clone()).changed_state());
    }
    assert_eq!(story.act(CORA, gather.clone()), failed(Failure::Exhausted));
    story.wait(2);
    assert!(story.act(ADA, gather.clone()).changed_state());
    assert_eq!(story.act(ADA, gather), failed(Failure::Exhausted));
}

#[test]
fn the_last_blow_earns_no_more_than_its_share_and_the_hare_comes_back() {
    let mut story = Story::new();
    let hare = story.go_to(&[ADA, BRAM], den_of(CreatureKind::Hare));
    let (mut wounds, mut hides) = ([0u64; 2], [0; 2]);
    // Ada does the work, and Bram steps in when one blow is sure to end it.
    for _ in 0..1000 {
        story.wait(8);
        [ADA, BRAM].into_iter().for_each(|id| story.start_at(id, 1));
        while let Record::Creature(it) = story.record(hare)
            && it.health(story.now) > 0
        {
            story.wait(1);
            let id = if it.health(story.now) <= 2 { BRAM } else { ADA };
            let before = story.holds(id, Good::Hide);
            wounds[id as usize] += u64::from(story.dealt(id, hare));
            hides[id as usize] += story.holds(id, Good::Hide) - before;
        }
    }
    assert!(wounds[1] > 500 && wounds[0] + wounds[1] == 12 * 1000, "{wounds:?}");
    assert!((0..2).all(|id| hides[id].abs_diff(wounds[id] / 12) < 70), "{wounds:?} {hides:?}");
    story.wait(7);
    assert_eq!(story.act(ADA, Verb::Attack { creature: hare }), failed(Failure::AlreadySlain));
    story.wait(1);
    assert!(story.dealt(ADA, hare) > 0);
}

#[test]
fn a_wolf_costs_a_salve_or_else_a_tenth_of_the_purse_and_twelve_seconds() {
    for salves in [0, 1] {
        let mut story = Story::new();
        let attack = Verb::Attack { creature: story.go_to(&[ADA], den_of(CreatureKind::Wolf)) };
        story.start_at(ADA, 1);
        story.set_bag(ADA, &[(Good::Coin, 100), (Good::Salve, salves)]);
        let harm = loop {
            story.wait(1);
            let one_health = story.now as u32 + 29;
            story.edit(ADA, |ada| ada.healed_at = one_health);
            match story.act(ADA, attack.clone()) {
                Outcome::Fought { harm: Some(harm), .. } if harm.taken > 0 => break harm,
                _ => {}
            }
        };
        let expected = [(0, None, 10), (30, Some(Good::Salve), 0)][salves as usize];
        assert_eq!((harm.health, harm.remedy, harm.coins_lost), expected);
        assert_eq!(story.holds(ADA, Good::Salve), 0);
        story.wait(u64::from(FAINT_TICKS) - 1);
        assert_eq!(story.act(ADA, attack.clone()) == failed(Failure::Winded), salves == 0);
        story.wait(1);
        assert!(story.act(ADA, attack).changed_state());
    }
}

#[test]
fn an_oak_takes_a_level_and_its_boar_strikes_first_for_as_long_as_it_lives() {
    let mut story = Story::wide();
    let oak = story.go_to(&[ADA, BRAM], resource(ResourceKind::Oak));
    story.start_at(ADA, 4);
    assert_eq!(story.act(ADA, Verb::Gather { resource: oak }), failed(Failure::Unskilled));
    story.start_at(ADA, 5);
    let blows_in_twelve_ticks = |story: &mut Story| {
        let is_struck = |_: &u32| {
            story.wait(1);
            let outcome = story.act(ADA, Verb::Gather { resource: oak });
            let Outcome::Gathered { harm, .. } = outcome else { panic!("{outcome:?}") };
            harm.is_some()
        };
        (0..12).filter(is_struck).count()
    };
    assert!(blows_in_twelve_ticks(&mut story) > 0);
    while story.act(BRAM, Verb::Attack { creature: oak + 1 }).changed_state() {
        story.wait(1);
    }
    assert_eq!(blows_in_twelve_ticks(&mut story), 0);
}

#[test]
fn gear_shows_on_the_figure_until_it_breaks_and_coins_mend_it() {
    let mut story = Story::new();
    let gather = Verb::Gather { resource: story.go_to(&[ADA], tree) };
    let good = Good::IronTool;
    story.start_at(ADA, 4);
    story.set_bag(ADA, &[(good, 1), (Good::Coin, 120)]);
    assert_eq!(story.act(ADA, Verb::Equip { good }), failed(Failure::Unskilled));
    story.start_at(ADA, 5);
    assert_eq!(story.act(ADA, Verb::Equip { good }), Outcome::Equipped { good });
    let seen = |story: &Story| match Sight::decode(
        &sights(&story.ledger.records[&ADA], Tick(story.now))[1].2,
    ) {
        Some(Sight::Name { look, .. }) => look.tool,
        other => panic!("{other:?}"),
    };
    for amount in [[2].repeat(600), vec![1]].concat() {
        assert_eq!(seen(&story), (amount == 2).then_some(good));
        story.wait(2);
        let gathered = Outcome::Gathered { good: Good::Wood, amount, harm: None };
        assert_eq!(story.act(ADA, gather.clone()), gathered);
    }
    let slot = Slot::Tool;
    assert_eq!(story.act(ADA, Verb::Mend { slot }), Outcome::Mended { slot, coins: 120 });
    assert_eq!((seen(&story), story.holds(ADA, Good::Coin)), (Some(good), 0));
}

#[test]
fn make_all_stops_at_the_scarcest_material() {
    let mut story = Story::new();
    story.set_bag(ADA, &[(Good::Ore, 15), (Good::Wood, 100)]);
    let (recipe, times) = (Recipe::Iron, u16::MAX);
    assert_eq!(
        story.act(ADA, Verb::Craft { recipe, times }),
        Outcome::Crafted { recipe, times: 7 }
    );
    let left = Goods::of(&[(Good::Ore, 1), (Good::Wood, 93), (Good::Iron, 7)]);
    assert_eq!(story.citizen(ADA).bag, left);
    assert_eq!(story.act(ADA, Verb::Craft { recipe, times }), failed(Failure::NotEnough));
}

#[test]
fn a_quest_pays_once_and_only_when_it_is_done() {
    let mut story = Story::new();
    story.start_at(ADA, 1);
    story.edit(ADA, |ada| ada.career.quest = Quest::HeartOfOak as u8);
    story.set_bag(ADA, &[(Good::Oak, 119)]);
    assert_eq!(story.act(ADA, Verb::Claim), failed(Failure::NotEnough));
    story.set_bag(ADA, &[(Good::Oak, 240)]);
    assert_eq!(story.act(ADA, Verb::Claim), Outcome::Rewarded { quest: Quest::HeartOfOak });
    assert_eq!(story.act(ADA, Verb::Claim), failed(Failure::NotEnough));
    assert_eq!(story.citizen(ADA).bag, Goods::of(&[(Good::Oak, 120), (Good::Coin, 80)]));
}

#[test]
fn the_wyrm_takes_three_who_have_played_and_no_swarm_will_do() {
    let mut story = Story::wide();
    let swarm = Vec::from_iter(NEWCOMER..NEWCOMER + 100);
    for &id in &swarm {
        story.act(id, AccountVerb::Join { name: "Ned".into() });
    }
    let wyrm = story.go_to(&[&swarm[..], &[ADA, BRAM, CORA]].concat(), den_of(CreatureKind::Wyrm));
    for id in [ADA, BRAM, CORA] {
        story.start_at(id, 25);
        story.set_bag(id, &[(Good::Elixir, 9)]);
    }
    for id in swarm {
        assert_eq!(story.act(id, Verb::Attack { creature: wyrm }), failed(Failure::Unskilled));
    }
    assert_eq!([ADA, BRAM, ADA, BRAM].map(|id| story.dealt(id, wyrm)), [0; 4]);
    assert!([CORA, ADA, BRAM].into_iter().all(|id| story.dealt(id, wyrm) > 0));
    story.wait(u64::from(PARTY_TICKS) - 1);
    assert!([ADA, BRAM].into_iter().all(|id| story.dealt(id, wyrm) > 0));
    story.wait(1);
    assert_eq!([ADA, BRAM].map(|id| story.dealt(id, wyrm)), [0; 2], "Cora has left");
}

/// Every build must answer alike in version 1, also one that has never heard of the good.
#[test]
fn before_version_two_the_woven_cloak_is_as_unknown_as_any_other_tag() {
    let mut story = Story::new();
    let (good, vault, amount) = (Good::WovenCloak, 0, 1);
    let verbs = [
        Verb::Craft { recipe: Recipe::WovenCloak, times: 3 },
        Verb::Equip { good },
        Verb::Deposit { vault, good, amount },
        Verb::Withdraw { vault, good, amount },
        Verb::Trade { side: Side::Sell, good, price: 40, amount: 1 },
    ];
    for verb in &verbs {
        assert_eq!(story.act(ADA, verb), failed(Failure::Malformed));
    }
    story.version = 2;
    story.wait(1);
    assert!(verbs.iter().all(|verb| story.act(ADA, verb).changed_state()));
}

#[test]
fn of_two_devices_that_finish_one_quest_the_second_leaves_the_next_quest_and_its_goods() {
    let mut story = Story::new();
    let quest = Quest::Thatch;
    story.start_at(ADA, LEVEL_MAX);
    story.edit(ADA, |ada| ada.career.quest = quest as u8);
    story.set_bag(ADA, &Good::ALL.map(|good| (good, 10_000)));
    let finish = Verb::Claim.as_seen(&story.citizen(ADA).career).unwrap();
    story.version = 2;
    assert_eq!(story.act(ADA, &finish), failed(Failure::Malformed));
    story.version = Hollowmere.version_newest();
    assert_eq!(story.act(ADA, &finish), Outcome::Rewarded { quest });
    let before = story.citizen(ADA);
    assert_eq!(story.act(ADA, &finish), failed(Failure::NoSuchTarget));
    assert_eq!(story.citizen(ADA), before);
    assert!(story.act(ADA, Verb::Claim).changed_state(), "the next quest was complete too");
}

#[test]
fn a_swap_throws_away_no_piece_that_another_device_has_put_on() {
    let mut story = Story::new();
    story.start_at(ADA, LEVEL_MAX);
    story.edit(ADA, |ada| ada.career.gear.weapon = None);
    story.set_bag(ADA, &[(Good::Sword, 1), (Good::Club, 1)]);
    let swap = |story: &Story, good| Verb::Equip { good }.as_seen(&story.citizen(ADA).career);
    let [sword, club] = [Good::Sword, Good::Club].map(|good| swap(&story, good).unwrap());
    story.version = 2;
    assert_eq!(story.act(ADA, &sword), failed(Failure::Malformed));
    story.version = 3;
    assert_eq!(story.act(ADA, sword), Outcome::Equipped { good: Good::Sword });
    assert_eq!(story.act(ADA, club), failed(Failure::NoSuchTarget));
    let club = swap(&story, Good::Club).unwrap();
    assert_eq!(club, Verb::Swap { good: Good::Club, worn: Some(Good::Sword) });
    assert_eq!(story.act(ADA, club), Outcome::Equipped { good: Good::Club });
}
