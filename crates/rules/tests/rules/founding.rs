use crate::*;
use std::collections::BTreeSet;

#[test]
fn a_world_of_any_size_has_as_many_entities_as_asked() {
    for (citizens, entities) in [(0, 0), (0, 5), (1, 1), (3, 14), (0, 900), (100, 100), (700, 5000)]
    {
        let params = WorldParams::derive(3, citizens, entities, 1);
        assert_eq!(params.check().and(Hollowmere.check(&Context::new(&params))), Ok(()));
        assert_eq!(MemoryStorage::found(&params).records.len(), entities as usize);
    }
    assert_eq!(WorldParams::derive(1, 400_000, 3_000_000, 20_000).areas_per_side, 128);
    assert_eq!(WorldParams::derive(1, 9_000_000, 16_000_000, 0).check(), Ok(()));
    assert!(WorldParams::derive(1, 0, u32::MAX, 0).check().unwrap_err().contains("must fit"));
}

#[test]
fn the_first_state_has_the_size_asked_in_uneven_pages_of_noise() {
    for (citizens, entities, state_mb) in [(2000, 10_000, 20), (2000, 15_000, 10), (0, 2000, 5)] {
        let ledger = MemoryStorage::found(&WorldParams::derive(1, citizens, entities, state_mb));
        let bytes: usize = ledger.records.values().chain(ledger.pages.values()).map(Vec::len).sum();
        assert!(bytes.abs_diff(state_mb as usize * 1_000_000) < bytes / 25, "{bytes}");
        assert!(ledger.pages.values().all(|page| (1024..=4096).contains(&page.len())));

        // A compressor lives on repeats, and all but the pages' heads is distinct.
        let words = || ledger.pages.values().flat_map(|page| page.as_chunks::<8>().0);
        assert!(words().collect::<BTreeSet<_>>().len() * 100 > words().count() * 96);
    }
}

#[test]
fn things_stand_apart_on_open_ground_in_their_own_area() {
    let params = Params(WorldParams::derive(5, 2000, 15_000, 0));
    let (mut tiles, mut guards) = (BTreeSet::new(), BTreeSet::new());
    for area in (0..params.area_count()).map(|number| params.area(number)) {
        for id in params.things_in(area) {
            let tile = match first_record(&params, id).unwrap() {
                Record::Resource(it) if it.kind.row().guard.is_some() => {
                    let Some(Record::Creature(guard)) = first_record(&params, id + 1) else {
                        panic!("{it:?} has no guard")
                    };
                    assert_eq!(Some(guard.kind), it.kind.row().guard);
                    assert!(guard.den.distance(it.tile) <= 2);
                    guards.insert(id + 1);
                    it.tile
                }
                Record::Resource(Resource { tile, .. }) | Record::Plot(Plot { tile, .. }) => tile,
                Record::Creature(creature) => {
                    let roams = (0..32).map(|tick| creature.position(&params, id, tick));
                    assert!(roams.into_iter().all(|tile| terrain(&params, tile).is_open()));
                    creature.den
                }
                other => panic!("{other:?} is no thing"),
            };
            assert!(tile.area() == area && terrain(&params, tile).is_open());
            // A guard's den follows from what it guards, and may be another thing's tile.
            if !guards.contains(&id) {
                tiles.insert((tile.x, tile.y));
            }
        }
    }
    assert!(guards.len() > 100 && params.things().len() - guards.len() - tiles.len() < 3);
}

#[test]
fn plots_and_their_founding_owners_name_each_other() {
    for (citizens, entities) in [(10, 800), (500, 800)] {
        let params = Params(WorldParams::derive(1, citizens, entities, 0));
        let (mut claimed, mut owned) = (Vec::new(), Vec::new());
        for id in 0..params.id_count() {
            match first_record(&params, id) {
                Some(Record::Citizen(Citizen { plot: Some(plot), .. })) => claimed.push((id, plot)),
                Some(Record::Plot(Plot { owner: Some(owner), .. })) => owned.push((owner, id)),
                _ => {}
            }
        }
        assert!(!claimed.is_empty() && claimed == owned);
    }
}

#[test]
fn every_founding_page_can_be_rewritten_by_some_action() {
    let mut story = Story::new();
    let first_pages = story.ledger.pages.clone();
    for &(id, number) in first_pages.keys() {
        story.wait(1);
        match story.record(id) {
            Record::Citizen(_) if number % 2 == 0 => {
                story.act(id, Verb::Withdraw { vault: number / 2, good: Good::Coin, amount: 1 });
            }
            Record::Citizen(citizen) => {
                let say = story.sign(id, key(id), Verb::Say { text: "Dear diary".into() });
                let sequence = (say.sequence..)
                    .find(|n| n % u64::from(citizen.vaults) == u64::from(number / 2));
                story.submit(&Deed { sequence: sequence.unwrap(), ..say }).unwrap();
            }
            Record::Plot(plot) => {
                let builder = plot.owner.unwrap_or(id - story.params.first_thing() + 100);
                if plot.owner.is_none() {
                    story.act(builder, AccountVerb::Join { name: "Ned".into() });
                    story.edit(builder, |ned| ned.walk = Walk::standing(plot.tile, 0));
                    story.edit(builder, |ned| ned.bag.add(Good::Coin, CLAIM_COINS));
                }
                story.act(builder, Verb::Build { plot: id, material: Good::Wood });
            }
            other => panic!("{other:?} has a page"),
        }
    }
    assert!(first_pages.len() > 300);
    assert!(first_pages.iter().all(|(name, first)| story.ledger.pages[name] != *first));
}
