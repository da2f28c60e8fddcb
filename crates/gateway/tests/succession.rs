//! Clients follow the hand-overs by themselves, and no gateway can lead them off the chain unnoticed.

mod stage;

use hollowmere_client::{ActError, Client, Config, Follow, Health, Now, Trouble};
use hollowmere_governance::succession::{Acceptance, Nomination, nominator_id};
use hollowmere_protocol::{Action, Epoch, HANDOVER_ID, SeatChange, keys::WitnessKey};
use stage::{
    Stage,
    town::{Mood, Person, Town},
};

const NOTICE_MS: u64 = 600 * SeatChange::NOTICE_TICKS;

/// Gives seat 3 to a new key. The stage signs with the other three, so its certificates would also
/// pass under the founders' keys.
fn change_a_seat(town: &mut Town, number: u8) {
    let (key, Stage { founding, committee, .. }) =
        (WitnessKey::from_seed(&[number; 32]), &town.stage);
    let (card, epoch) =
        (key.card(&format!("newcomer-{number}")), founding.committees.newest().epoch().next());
    let nomination = Nomination { epoch, seat: 3, card: card.hash(), ..Nomination::NONE };
    let sign = |key: &WitnessKey, citizen, verb: Vec<u8>| {
        Action::sign(
            founding,
            key.ed25519(),
            citizen,
            epoch.0,
            town.stage.newest() + 9,
            verb.into(),
        )
    };
    let nominate = |(seat, key)| sign(key, nominator_id(seat), nomination.verb());
    let mut actions: Vec<_> = (0..3).zip(&committee.keys).map(nominate).collect();
    actions.push(sign(&key, HANDOVER_ID, Acceptance::new(&nomination, &card).verb()));
    for action in actions {
        town.smuggle(action);
    }
    town.run(1200);
    assert_eq!(town.stage.founding.committees.newest().epoch(), epoch);
}

fn epoch_seen(person: &Person) -> Option<Epoch> {
    person.client.seen().map(|seen| seen.certified.header.epoch)
}

fn stranger(town: &Town) -> Person {
    let config = Config::new(Follow::Ticks, None, vec![0, 1]);
    Person::new(Client::new(
        town.stage.founding.fresh().into(),
        config,
        Now::on_one_clock(town.now),
    ))
}

#[test]
fn players_cross_hand_overs_without_a_wait_and_a_sleeper_and_a_stranger_catch_up() {
    let mut town = Town::new(4, 2, 1);
    town.run(2000);
    town.finish();
    town.people[1].is_asleep = true;
    town.act_every_ms = 1330;
    for number in [1, 2] {
        change_a_seat(&mut town, number);
        town.run(NOTICE_MS + 1200);
    }
    town.people[1].is_asleep = false;
    town.people.push(stranger(&town));
    assert!(town.finish().iter().all(|&wait| wait < 1200));
    town.run(1200);
    for person in &town.people {
        assert_eq!((epoch_seen(person), &person.troubles[..]), (Some(Epoch(2)), &[][..]));
    }
}

#[test]
fn a_gateway_that_keeps_a_hand_over_back_is_left_at_the_first_tick_of_its_epoch() {
    let mut town = Town::new(4, 1, 1);
    town.moods[0] = Mood::HidingHandovers;
    town.run(2000);
    change_a_seat(&mut town, 1);
    town.run(NOTICE_MS - 1800);
    assert_eq!(town.people[0].client.founding().committees.newest().epoch(), Epoch(0));
    town.run(3600);
    assert!(matches!(town.people[0].troubles[..], [Trouble::Lied(_)]));
    assert_eq!(epoch_seen(&town.people[0]), Some(Epoch(1)));
}

#[test]
fn a_client_that_is_shown_a_second_chain_stops_and_says_so() {
    let mut towns = [1, 2].map(|number| {
        let mut town = Town::new(4, 1, 1);
        town.run(2000);
        change_a_seat(&mut town, number);
        town
    });
    // The towns have one founding record. The traveller has followed the first, and goes to the second.
    let known = towns[0].people[0].client.founding().clone();
    let town = &mut towns[1];
    let config = Config::new(Follow::Citizen(0), Some(town.stage.key(0)), vec![0, 1]);
    town.people = vec![Person::new(Client::new(known, config, Now::on_one_clock(town.now)))];
    let connects = town.connects;
    town.run(30_000);
    let traveller = &mut town.people[0];
    assert_eq!((&traveller.healths[..], epoch_seen(traveller)), (&[Health::TwoChains][..], None));
    assert_eq!(
        traveller.client.act("x".into(), Now::on_one_clock(town.now)),
        Err(ActError::TwoChains)
    );
    assert!(town.connects - connects <= 1);
}

#[test]
fn a_released_client_is_told_that_it_is_too_old_once_the_size_changes_and_no_sooner() {
    use hollowmere_protocol::{Tick, api, encode};
    let mut world = hollowmere_testing::TestCommittee::of(4);
    let founding = world.founding.clone();
    let is_too_old = |version| {
        let (world, follow) = (founding.id(), api::Follow::Ticks);
        let hello = api::Hello { version, world, follow, resume: None, skip_from: Tick(0) };
        let mut session = hollowmere_gateway::Session::new(founding.clone());
        let reply = session.handle_frame(
            &encode(&api::Request::Hello(hello)),
            true,
            &hollowmere_gateway::Recent::default(),
            |_| Ok(()),
        );
        reply == Some(api::Reply::Goodbye(api::Goodbye::Version))
    };
    world.hand_over(3, Tick(300));
    assert_eq!([1, 2].map(is_too_old), [false, false]);
    world.add_seats(1, Tick(600));
    assert_eq!([1, 2].map(is_too_old), [true, false]);
}
