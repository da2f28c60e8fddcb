//! The load: newcomers who keep trying the recipe that version 2 of the rules adds.

use std::sync::Arc;

use hollowmere_client::{Config, Event, Fate, Follow, Player};
use hollowmere_host::watch;
use hollowmere_protocol::{EntityId, Founding, Tick, account::AccountVerb, keys::SecretKey};
use hollowmere_rules::{Failure, Outcome, Recipe, Verb};

pub fn player(
    founding: &Arc<Founding>,
    urls: &Arc<[String]>,
    citizen: EntityId,
    key: &SecretKey,
) -> Player {
    Player::new(founding.clone(), urls.clone(), config(urls, citizen, key))
}

/// One for [`play`]. Any other may skip once it is 16 ticks behind, as it is when a stall of 10 s ends.
pub fn newcomer(founding: &Arc<Founding>, urls: &Arc<[String]>, citizen: EntityId) -> Player {
    let config = config(urls, citizen, &SecretKey::from_seed(&rand::random()));
    Player::new(founding.clone(), urls.clone(), Config { every_tick: true, ..config })
}

fn config(urls: &[String], citizen: EntityId, key: &SecretKey) -> Config {
    let gateways = (0..urls.len()).map(|at| (at + citizen as usize) % urls.len()).collect();
    Config::new(Follow::Citizen(citizen), Some(key.clone()), gateways)
}

pub async fn outcome_of(player: &mut Player, verb: Vec<u8>) -> bytes::Bytes {
    match player.perform(verb.clone()).await.unwrap().1 {
        Fate::Applied { outcome, .. } => outcome,
        rejected => panic!("{verb:?} ended as {rejected:?}"),
    }
}

#[derive(Default)]
pub struct Diary {
    /// For each receipt, its tick and whether the rules knew the recipe.
    pub tries: Vec<(Tick, bool)>,
    pub slowest_tick_ms: u64,
}

/// Acts twice in each tick until told to stop. Checks that it sees every tick, and that each of its
/// actions gets one receipt.
pub async fn play(mut player: Player, mut stop: watch::Receiver<bool>) -> Diary {
    let joined =
        outcome_of(&mut player, AccountVerb::Join { name: "tester".into() }.encode()).await;
    assert!(matches!(Outcome::decode(&joined), Some(Outcome::Joined { .. })));
    let (joined_at, founding) =
        (player.client().seen().unwrap().tick(), player.client().founding().clone());
    let (mut diary, mut last, mut sent, mut receipts) = (Diary::default(), None, 0, 0);
    while !*stop.borrow_and_update() || diary.tries.len() < sent {
        match player.next().await {
            Event::Tick(seen) if seen.tick() > joined_at => {
                assert_eq!(seen.tick(), last.unwrap_or(joined_at) + 1);
                last = Some(seen.tick());
                receipts += seen.receipts.len();
                let age_ms =
                    hollowmere_client::now_ms().saturating_sub(founding.boundary_ms(seen.tick()));
                diary.slowest_tick_ms = diary.slowest_tick_ms.max(age_ms);
                for _ in 0..2 {
                    if !*stop.borrow() && player.client().waiting() < 8 {
                        player
                            .act(Verb::Craft { recipe: Recipe::WovenCloak, times: 1 }.encode())
                            .unwrap();
                        sent += 1;
                    }
                }
            }
            Event::Settled { fate: Fate::Applied { tick, outcome }, .. } => {
                let is_known =
                    Outcome::decode(&outcome).unwrap() != Outcome::Failed(Failure::Malformed);
                diary.tries.push((tick, is_known));
            }
            Event::Settled { fate, .. } => panic!("an honest action ended as {fate:?}"),
            _ => {}
        }
    }
    assert_eq!(receipts, sent);
    diary
}
