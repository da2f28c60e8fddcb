use crate::*;

pub fn tree(record: Record) -> Option<Tile> {
    match record {
        Record::Resource(Resource { kind: ResourceKind::Tree, tile, .. }) => Some(tile),
        _ => None,
    }
}

pub fn den_of(kind: CreatureKind) -> impl Fn(Record) -> Option<Tile> {
    move |record| match record {
        Record::Creature(creature) if creature.kind == kind => Some(creature.den),
        _ => None,
    }
}

pub fn craft(recipe: Recipe) -> Verb {
    Verb::Craft { recipe, times: 1 }
}

pub fn free_plot(record: Record) -> Option<Tile> {
    match record {
        Record::Plot(Plot { owner: None, tile, .. }) => Some(tile),
        _ => None,
    }
}

#[test]
fn a_walk_takes_ticks_and_never_crosses_an_obstacle() {
    let params = Story::new().params;
    let mut cut_short = 0;
    for n in 0..2000 {
        let tile = |side| Tile { x: hash(side, n, 0) as u16 % 70, y: hash(side, n, 1) as u16 % 70 };
        let (from, goal) = (tile(0), tile(1));
        let Some(walk) = Walk::plan(&params, from, goal, 10) else { continue };
        let steps = from.distance(walk.to);
        assert!((1..=steps).all(|step| terrain(&params, from.towards(walk.to, step)).is_open()));
        for ticks in 0..14 {
            assert_eq!(walk.position(10 + u64::from(ticks)).distance(from), steps.min(2 * ticks));
        }
        cut_short += u32::from(walk.to != goal && steps < WALK_TILES_MAX);
    }
    assert!(cut_short > 500);
}

#[test]
fn a_step_in_a_crowd_costs_eleven_bytes_and_travel_changes_the_area_at_once() {
    let mut story = Story::new();
    let area = Area { x: 1, y: 1 };
    story.act(ADA, Verb::Travel { area });
    let before = sights(&story.ledger.records[&ADA], Tick(0));
    assert_eq!(before[0].0, area);
    story.act(ADA, Verb::Move { to: Tile::waystone(area) });
    let mut changed = sights(&story.ledger.records[&ADA], Tick(0));
    changed.retain(|part| !before.contains(part));
    assert!(matches!(&changed[..], [(_, PART_BODY, body)] if body.len() == 11));
}

#[test]
fn speech_fades_and_then_the_citizen_rests_where_it_stood() {
    let mut story = Story::new();
    let area = Some(story.citizen(ADA).walk.to.area());
    let founded = &story.ledger.records[&ADA];
    assert_eq!((sights(founded, Tick(0)), hollowmere_protocol::area_of(founded)), (vec![], area));

    story.wait(999);
    story.act(ADA, Verb::Say { text: "Hark".into() });
    let part_count = |now| sights(&story.ledger.records[&ADA], Tick(now)).len();
    assert_eq!([1019, 1020, 1299, 1300].map(part_count), [3, 2, 2, 0]);
}

#[test]
fn a_newcomer_can_do_every_verb_with_the_gift_and_a_few_earnings() {
    let mut story = Story::new();
    story.act(NEWCOMER, AccountVerb::Join { name: "Ned".into() });
    story.edit(NEWCOMER, |ned| ned.bag.add_all([(Good::Coin, CLAIM_COINS), (Good::Stone, 1)]));
    let does = |story: &mut Story, verb| assert!(story.act(NEWCOMER, verb).changed_state());
    let to = story.citizen(NEWCOMER).walk.to.offset(3, 0);
    does(&mut story, Verb::Move { to });
    does(&mut story, Verb::Say { text: "Hello!".into() });
    does(&mut story, Verb::Craft { recipe: Recipe::Plank, times: 1 });
    does(&mut story, Verb::Trade { side: Side::Sell, good: Good::Stone, price: 4, amount: 1 });
    does(&mut story, Verb::Deposit { vault: 0, good: Good::Herb, amount: 2 });
    let resource = story.go_to(&[NEWCOMER], tree);
    does(&mut story, Verb::Gather { resource });
    let creature = story.go_to(&[NEWCOMER], den_of(CreatureKind::Boar));
    does(&mut story, Verb::Attack { creature });
    let plot = story.go_to(&[NEWCOMER], free_plot);
    does(&mut story, Verb::Build { plot, material: Good::Plank });
}

#[test]
fn a_plot_goes_to_its_first_builder_who_then_builds_from_anywhere() {
    let mut story = Story::new();
    story.act(50, AccountVerb::Join { name: "Ned".into() });
    story.act(51, AccountVerb::Join { name: "Nan".into() });
    story.edit(50, |ned| ned.bag.add(Good::Coin, CLAIM_COINS));
    let plot = story.go_to(&[50, 51], free_plot);
    let (build, material) = (Verb::Build { plot, material: Good::Wood }, Good::Wood);
    assert_eq!(
        story.act(50, build.clone()),
        Outcome::Built { plot, material, claimed: true, size: 1 }
    );
    assert_eq!(story.act(51, build.clone()), failed(Failure::PlotTaken));
    story.act(50, Verb::Travel { area: Area { x: 1, y: 1 } });
    assert_eq!(story.act(50, build), Outcome::Built { plot, material, claimed: false, size: 2 });
    assert_eq!(story.holds(50, Good::Coin), 30);
}

#[test]
fn a_vault_gives_back_what_it_was_given_and_no_more() {
    let mut story = Story::new();
    story.act(NEWCOMER, AccountVerb::Join { name: "Ned".into() });
    story.act(NEWCOMER, Verb::Deposit { vault: 0, good: Good::Wood, amount: 4 });
    let withdraw = |amount| Verb::Withdraw { vault: 0, good: Good::Wood, amount };
    assert_eq!(story.act(NEWCOMER, withdraw(5)), failed(Failure::NotEnough));
    story.act(NEWCOMER, withdraw(4));
    assert_eq!(story.holds(NEWCOMER, Good::Wood), 6);
}

#[test]
fn a_journal_keeps_the_newest_sayings_and_its_size() {
    let mut story = Story::new();
    story.act(NEWCOMER, AccountVerb::Join { name: "Ned".into() });
    let saying = |tick| Verb::Say { text: format!("This is tick {tick:03}.") };
    for _ in 0..200 {
        story.wait(1);
        story.act(NEWCOMER, saying(story.now));
    }
    let bytes = &story.ledger.pages[&(NEWCOMER, 1)];
    assert_eq!(bytes.len(), 1024);
    let journal = Page::decode(bytes).unwrap();
    let entries = journal.entries().map(|(tick, verb)| (tick.into(), Verb::decode(verb).unwrap()));
    assert!(entries.eq((165..=201).rev().map(|tick: u64| (tick, saying(tick)))));
}
