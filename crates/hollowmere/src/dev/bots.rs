//! Company for a dev world: founding citizens who play through the same client as everybody.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use hollowmere_client::{CertificateCache, Config, Event, Fate, Follow, Health, Player, Seen};
use hollowmere_protocol::{EntityId, Founding, SightKey, keys::SecretKey};
use hollowmere_rules::{
    Area, Citizen, Outcome, PART_THING, Params, Sight, Verb,
    play::{self, STANDARD_MIX, Wish},
};
use rand::seq::{IndexedRandom, SliceRandom};

/// Slow enough to watch: an action every two seconds or so.
const CHANCE_TO_ACT: f64 = 0.3;

/// `applied` counts their receipts.
pub fn spawn(founding: &Arc<Founding>, urls: &Arc<[String]>, count: u32, applied: &Arc<AtomicU64>) {
    let certificates = Arc::new(CertificateCache::default());
    for citizen in 0..count {
        let mut gateways: Vec<_> = (0..urls.len()).collect();
        gateways.shuffle(&mut rand::rng());
        let key = SecretKey::of_founding_citizen(founding.world.seed, citizen);
        let config = Config {
            certificates: Some(certificates.clone()),
            ..Config::new(Follow::Citizen(citizen), Some(key), gateways)
        };
        let player = Player::new(founding.clone(), urls.clone(), config);
        tokio::spawn(play(player, citizen, applied.clone()));
    }
}

async fn play(mut player: Player, citizen: EntityId, applied: Arc<AtomicU64>) {
    let params = Params(player.client().founding().world);
    // Half of them live in the middle, where newcomers arrive.
    let middle = (params.areas_per_side / 2) as u8;
    let home = match citizen % 2 {
        0 => Area { x: middle, y: middle },
        _ => params.area(citizen / 2 % params.area_count()),
    };
    let mut memory = None;
    loop {
        match player.next().await {
            Event::Tick(seen) => {
                let record = seen.record.as_ref().map(|(_, record)| &record[..]);
                memory = memory.or_else(|| Some(play::Player::new(&Citizen::decode(record?)?)));
                let is_idle =
                    player.client().health() == Health::Live && player.client().waiting() == 0;
                if let Some(memory) = &mut memory
                    && is_idle
                    && rand::random_bool(CHANCE_TO_ACT)
                {
                    let _ = player.act(choose(memory, &params, home, &seen).encode());
                }
            }
            Event::Settled { fate: Fate::Applied { outcome, .. }, .. } => {
                applied.fetch_add(1, Ordering::Relaxed);
                if let (Some(memory), Some(outcome)) = (&mut memory, Outcome::decode(&outcome)) {
                    memory.handle_outcome(&outcome);
                }
            }
            _ => {}
        }
    }
}

fn choose(memory: &mut play::Player, params: &Params, home: Area, seen: &Seen) -> Verb {
    let kind =
        STANDARD_MIX.choose_weighted(&mut rand::rng(), |kind| kind.1).expect("it has weights").0;
    let wish =
        Wish { kind, home, tick: seen.tick().0, random: rand::random(), rank: rand::random() };
    let scene = seen.surroundings.as_ref().and_then(|surroundings| surroundings.scene(home));
    memory.choose(params, wish, |id| Sight::decode(scene?.get(SightKey::new(id, PART_THING))?))
}
