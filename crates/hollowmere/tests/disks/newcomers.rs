//! The shipped client joins a small world that has few slots, through doors that take few newcomers.

use hollowmere_client::{Fate, JoinError, Newcomer, join};
use hollowmere_protocol::{WorldParams, account::lapse_ticks, keys::SecretKey};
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
