//! The shipped client joins a small world that has few slots, through doors that take few newcomers.

use hollowmere_client::{
    Config, Event, Fate, Follow, JoinError, Newcomer, Player, join, made_citizen,
};
use hollowmere_protocol::{
    Action, WorldParams,
    account::{AccountVerb, lapse_ticks},
    api::Reason,
    keys::SecretKey,
};
use hollowmere_rules::{Outcome, Verb};

use crate::world::{FOLLOWER, WITNESSES, World};

const SLOTS: u32 = 2;

async fn enter(world: &World, name: &str) -> Result<(Newcomer, Outcome), JoinError> {
    let (key, urls) = (SecretKey::from_seed(&rand::random()), world.urls((0..=FOLLOWER).rev()));
    let newcomer = join(world.founding.clone(), urls, &key, name, |_| Ok(())).await?;
    let Fate::Applied { outcome, .. } = &newcomer.fate else { panic!("{:?}", newcomer.fate) };
    let outcome = Outcome::decode(outcome).unwrap();
    Ok((newcomer, outcome))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn newcomers_are_sent_on_to_other_doors_and_inherit_only_a_slot_that_earned_nothing() {
    let params = WorldParams { citizen_slots: SLOTS, ..WorldParams::derive(11, 0, 800, 0) };
    let mut world = World::found_with(params, 100, 0);
    world.environment.push(("HOLLOWMERE_JOINS_PER_SITE".into(), "1".into()));
    (0..=FOLLOWER).for_each(|id| world.start(id));
    for id in 0..=FOLLOWER {
        world.recovers(id).await;
    }

    let (mut speaker, _) = enter(&world, "Speaker").await.unwrap();
    assert_eq!(speaker.player.client().gateway(), Some(1), "a follower takes no newcomers");
    speaker.player.perform(Verb::Say { text: "I stay".into() }.encode()).await.unwrap();
    let (visitor, outcome) = enter(&world, "Visitor").await.unwrap();
    assert!(matches!(outcome, Outcome::Joined { inherited: false, .. }));
    assert!((2..=WITNESSES.end).contains(&visitor.player.client().gateway().unwrap()));

    let lapsed_at = visitor.fate.tick() + lapse_ticks(&params) + 1;
    while speaker.player.next_tick().await.tick() < lapsed_at {}
    let (heir, outcome) = enter(&world, "Heir").await.unwrap();
    assert!(matches!(outcome, Outcome::Joined { inherited: true, .. }));
    assert_eq!(heir.join.citizen, visitor.join.citizen);

    let mut heir = heir.player;
    heir.perform(Verb::Say { text: "So do I".into() }.encode()).await.unwrap();
    assert!(matches!(enter(&world, "Late").await, Err(JoinError::Full)));
}

/// Sends a join through one door alone. Returns false if that door sends it elsewhere.
async fn take(world: &World, door: usize, id: u32) -> bool {
    let config = Config::new(Follow::Citizen(id), Some(SecretKey::from_seed(&[6; 32])), vec![0]);
    let mut thief = Player::new(world.founding.clone(), world.urls([door]), config);
    loop {
        while thief.next_tick().await.record.is_none() {}
        thief.act(AccountVerb::Join { name: "Thief".into() }.encode()).unwrap();
        loop {
            match thief.next().await {
                Event::Refused(refusal) if refusal.reason == Reason::JoinElsewhere => return false,
                Event::Settled { fate, .. } if made_citizen(&fate) => return true,
                Event::Settled { .. } => break,
                _ => {}
            }
        }
    }
}

/// The newcomer first knows a follower, the thief and a dead witness.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newcomer_gets_in_though_a_witness_takes_every_id_first_that_its_lane_may_carry() {
    const THIEF: usize = 3;
    let mut world = World::found_with(WorldParams::derive(11, 0, 800, 0), 300, 0);
    (0..=FOLLOWER).for_each(|id| world.start(id));
    for id in 0..=FOLLOWER {
        world.recovers(id).await;
    }
    world.kill(0);

    let mut thefts = Vec::new();
    let steal = |join: &Action| {
        let theft = take(&world, THIEF, join.citizen);
        thefts.push(tokio::task::block_in_place(|| {
            tokio::runtime::Handle::current().block_on(theft)
        }));
        Ok(())
    };
    let (key, urls) = (SecretKey::from_seed(&[1; 32]), world.urls([FOLLOWER, THIEF, 0, 1, 2]));
    let newcomer = join(world.founding.clone(), urls, &key, "Ada", steal).await.unwrap();
    assert!(matches!(
        world.founding.committees.founders().slots().lane_of_join(&newcomer.join),
        Some(1 | 2)
    ));
    assert_eq!((thefts.first(), thefts.last()), (Some(&true), Some(&false)));
}
