//! A player who comes back after a long time, on real processes.

use hollowmere_client::{Config, Event, Fate, Follow, Player};
use hollowmere_protocol::{Tick, api::Request, encode, keys::SecretKey};
use hollowmere_rules::Verb;

use crate::world::{WITNESSES, World};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_player_who_slept_skips_to_the_newest_tick_and_gets_each_fate_from_history() {
    let mut world = World::found(4, 100, 0);
    world.start_all().await;
    let player = |follow, key, gateways| {
        Player::new(
            world.founding.clone(),
            world.urls(WITNESSES),
            Config::new(follow, key, gateways),
        )
    };
    let key = SecretKey::of_founding_citizen(world.founding.world.seed, 0);
    let mut sleeper = player(Follow::Citizen(0), Some(key), vec![0, 1]);
    let mut courier = player(Follow::Ticks, None, vec![2]);
    sleeper.next_tick().await;
    courier.next_tick().await;

    // Nothing reaches the sleeper from here on, and only the courier gets an action through.
    let own = sleeper.client().gateway().unwrap();
    world.kill(WITNESSES.start + own);
    let say = || Verb::Say { text: "good night".into() }.encode();
    let [carried, lost] = [(); 2].map(|()| sleeper.act_within(say(), 60).unwrap());
    while courier.next_tick().await.tick() <= lost.expiry {
        courier.send_untracked(encode(&Request::Submit(carried.clone())).into());
    }

    let (mut skipped, mut fates) = (Tick(0)..Tick(0), Vec::new());
    while fates.len() < 2 {
        match sleeper.next().await {
            Event::Skipped(ticks) => skipped = ticks,
            Event::Settled { action, fate } => fates.push((action, fate)),
            _ => {}
        }
    }
    assert_eq!(fates[0], (lost.clone(), Fate::Expired { tick: lost.expiry }));
    assert!(matches!(fates[1].1, Fate::Applied { tick, .. } if skipped.contains(&tick)));
}
