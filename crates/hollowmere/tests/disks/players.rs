//! Real clients that write down all they send and get, to be held against a replay.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use hollowmere::replay::{Replay, Source};
use hollowmere_client::{CertificateCache, Config, Event, Fate, Follow, Player};
use hollowmere_protocol::{ActionId, EntityId, Founding, Hash, Tick, keys::SecretKey};
use hollowmere_rules::{Good, Hollowmere, Verb};
use hollowmere_state::Threads;
use tokio::{
    sync::watch,
    task::{JoinHandle, block_in_place},
    time::{interval, timeout},
};

use crate::world::World;

pub struct Players {
    stop: watch::Sender<bool>,
    tasks: Vec<JoinHandle<Diary>>,
}

#[derive(Default)]
pub struct Diary {
    pub hashes: BTreeMap<Tick, Hash>,
    pub fates: BTreeMap<ActionId, Fate>,
}

/// By turns it rewrites a record and a cold page.
pub fn verb(number: u64) -> Verb {
    match number % 4 {
        0 => Verb::Deposit { vault: 0, good: Good::Coin, amount: 1 },
        2 => Verb::Withdraw { vault: 0, good: Good::Coin, amount: 1 },
        _ => Verb::Say { text: format!("number {number}") },
    }
}

impl Players {
    pub fn start(founding: &Arc<Founding>, urls: Arc<[String]>, citizens: Range<EntityId>) -> Self {
        Self::start_asking(founding, urls, citizens, false)
    }

    /// A client that does not ask for `every_tick` may skip once it is 16 ticks behind.
    pub fn start_asking(
        founding: &Arc<Founding>,
        urls: Arc<[String]>,
        citizens: Range<EntityId>,
        every_tick: bool,
    ) -> Self {
        let (stop, certificates) = (watch::Sender::new(false), Arc::<CertificateCache>::default());
        let tasks = citizens.map(|citizen| {
            let key = SecretKey::of_founding_citizen(founding.world.seed, citizen);
            let gateways = (0..urls.len()).map(|at| (at + citizen as usize) % urls.len()).collect();
            let mut config = Config::new(Follow::Citizen(citizen), Some(key), gateways);
            config.every_tick = every_tick;
            config.certificates = Some(certificates.clone());
            tokio::spawn(play(
                Player::new(founding.clone(), urls.clone(), config),
                stop.subscribe(),
            ))
        });
        Self { tasks: tasks.collect(), stop }
    }

    /// Waits until each has acted, and every action has its fate.
    pub async fn finish(self) -> Diary {
        self.stop.send_replace(true);
        let mut all = Diary::default();
        for task in self.tasks {
            let own = timeout(Duration::from_secs(120), task).await.expect("every fate").unwrap();
            for (tick, hash) in own.hashes {
                assert_eq!(*all.hashes.entry(tick).or_insert(hash), hash, "tick {tick} forked");
            }
            all.fates.extend(own.fates);
        }
        all
    }
}

async fn play(mut player: Player, stop: watch::Receiver<bool>) -> Diary {
    let (mut diary, mut sent) = (Diary::default(), 0);
    let mut beat = interval(Duration::from_millis(300));
    let goes_on = |sent| !*stop.borrow() || sent < 4;
    while goes_on(sent) || diary.fates.len() < sent {
        tokio::select! {
            _ = beat.tick() => if goes_on(sent) && player.client().waiting() < 8 {
                sent += usize::from(player.act(verb(sent as u64).encode()).is_ok());
            },
            event = player.next() => match event {
                Event::Tick(seen) => {
                    let last = diary.hashes.last_key_value().map(|(tick, _)| *tick);
                    assert!(last.is_none_or(|last| seen.tick() == last + 1), "a gap after {last:?}");
                    diary.hashes.insert(seen.tick(), seen.state_hash);
                }
                Event::Settled { action, fate } => {
                    assert!(diary.fates.insert(action.id(), fate).is_none(), "a second fate");
                }
                _ => {}
            },
        }
    }
    diary
}

impl Diary {
    pub fn last_tick(&self) -> Tick {
        *self.hashes.last_key_value().unwrap().0
    }

    pub fn applied_count(&self) -> usize {
        self.fates.values().filter(|fate| matches!(fate, Fate::Applied { .. })).count()
    }

    /// Replays from tick 0 out of these places alone. Every hash and receipt that a player was
    /// shown must be there, and no action may have a receipt that its player was not shown.
    pub fn holds_against(&self, world: &World, locations: &[&str]) {
        block_in_place(|| {
            let mut source = Source::open(&world.founding, locations).unwrap();
            let folder = tempfile::tempdir().unwrap();
            let replay =
                Replay::open(&world.founding, &Hollowmere, folder.path(), &Threads::ONE, |_, _| ());
            let mut receipt_count = 0;
            let replayed =
                replay.unwrap().run(&mut source, self.last_tick(), |record, executed| {
                    let (tick, hash) = (record.tick(), executed.header.state_hash());
                    assert_eq!(*self.hashes.get(&tick).unwrap_or(&hash), hash);
                    for (_, receipt) in executed.receipts.iter() {
                        if let Some(fate) = self.fates.get(&receipt.action) {
                            assert_eq!(
                                *fate,
                                Fate::Applied { tick, outcome: receipt.outcome.clone() }
                            );
                            receipt_count += 1;
                        }
                    }
                });
            replayed.unwrap();
            assert_eq!(receipt_count, self.applied_count());
            assert!(receipt_count > 0);
        })
    }

    /// The same for a node that is stopped: its archive and its log, and nobody else's.
    pub fn holds_against_disk_of(&self, world: &World, id: usize) {
        let log = world.nodes[id].folder.join("data/log");
        self.holds_against(world, &[&world.nodes[id].archive, log.to_str().unwrap()]);
    }
}
