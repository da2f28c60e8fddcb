//! Honest players and newcomers, each a shipped client behind an address.
//!
//! A wait runs from an action's scheduled time until its receipt and the surroundings are verified.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use hollowmere_client::{CertificateCache, Config, Event, Fate, Follow, Player};
use hollowmere_protocol::{EntityId, Founding, keys::SecretKey};
use hollowmere_rules::{Area, Failure, Outcome, Verb};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    task::JoinSet,
    time::{sleep, sleep_until, timeout},
};

use super::{
    Args,
    addresses::{self, Proxy, SHARED},
    world::{World, middle},
};

/// After the last action is due, and after a newcomer sets out, so long is waited for the result.
const DRAIN: Duration = Duration::from_secs(6);
const JOIN_MAX: Duration = Duration::from_secs(15);

pub struct Honest {
    proxy: Proxy,
    /// The citizens below this id live in the middle of the map.
    residents: EntityId,
    record: Arc<Mutex<Record>>,
    tasks: JoinSet<()>,
}

#[derive(Default)]
struct Record {
    waits: Vec<Wait>,
    joins: Vec<Duration>,
    reasons: BTreeMap<String, u64>,
    update_bytes_max: usize,
    /// When each of citizen 0's updates came, and its bytes.
    resident_updates: Vec<(Instant, usize)>,
    lag: Duration,
}

struct Wait {
    citizen: EntityId,
    due: Instant,
    /// `None` until it is over, and so for an action that got no receipt.
    took: Option<Duration>,
}

/// A wait is `None` if it never ended.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Waits {
    pub actions: usize,
    pub p50_ms: Option<u64>,
    pub p99_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub waits: Waits,
    /// Parts of `waits`.
    pub own_address: Waits,
    pub shared_address: Waits,
    pub residents: Waits,
    pub while_the_crowd_gathered: Waits,
    /// How long each newcomer that got in took, in rising order.
    pub joins_ms: Vec<u64>,
    pub reasons: BTreeMap<String, u64>,
    pub update_bytes_max: usize,
    /// What one resident was sent during the attack.
    pub resident_kbit_per_s: u64,
    /// The most by which a player overslept. If this is large, the waits measure the lab's machine.
    pub lag_ms: u64,
}

pub fn newcomer_count(is_school: bool) -> u32 {
    if is_school { 200 } else { 20 }
}

fn shares_address(citizen: EntityId) -> bool {
    !citizen.is_multiple_of(3)
}

impl Honest {
    /// Returns once every player is at the attacked witness and has had a receipt. They play until `end`.
    pub async fn arrive(
        world: &World,
        args: &Args,
        residents: EntityId,
        end: &Arc<OnceLock<Instant>>,
    ) -> Result<Self> {
        let (founding, mut doors) = (&world.founding, world.doors());
        doors.truncate(if args.only_attacked { 1 } else { doors.len() });
        let (proxy, cache) = (Proxy::start().await?, Arc::<CertificateCache>::default());
        let mut arriving = JoinSet::new();
        for citizen in 0..args.honest {
            let from = if shares_address(citizen) { SHARED } else { addresses::own(citizen) };
            let mut order: Vec<_> = (0..doors.len()).collect();
            order[1..].rotate_left(citizen as usize % (doors.len() - 1).max(1));
            let key = SecretKey::of_founding_citizen(founding.world.seed, citizen);
            let mut config = Config::new(Follow::Citizen(citizen), Some(key), order);
            // An attack makes its witness slow to answer, and the players are to stay for as long as it serves them.
            config.finds_nearest = false;
            config.certificates = Some(cache.clone());
            let mut player = Player::new(founding.clone(), proxy.urls(from, &doors), config);
            let anywhere = || rand::random_range(0..founding.world.areas_per_side) as u8;
            let home = match citizen < residents {
                true => middle(founding),
                false => Area { x: anywhere(), y: anywhere() },
            };
            arriving.spawn(async move {
                player.perform(Verb::Travel { area: home }.encode()).await?;
                anyhow::Ok((player, citizen, home))
            });
            sleep(Duration::from_millis(5)).await;
        }
        let arrived = timeout(Duration::from_secs(60), arriving.join_all()).await;
        let mut honest = Self { proxy, residents, record: Arc::default(), tasks: JoinSet::new() };
        for one in arrived.context("the honest players could not play even before the attack")? {
            let (player, citizen, home) = one?;
            honest.tasks.spawn(play(player, citizen, home, honest.record.clone(), end.clone()));
        }
        Ok(honest)
    }

    /// They set out one by one within `spread`, and know only the attacked witness. Half share
    /// an address, or in a school all.
    pub async fn send_newcomers(
        &mut self,
        world: &World,
        is_school: bool,
        spread: Duration,
        visits_crowd: bool,
    ) {
        let count = newcomer_count(is_school);
        for number in 0..count {
            let from =
                if is_school || number % 4 < 2 { SHARED } else { addresses::own(30_000 + number) };
            let urls = self.proxy.urls(from, &world.doors()[..1]);
            let (founding, record) = (world.founding.clone(), self.record.clone());
            self.tasks.spawn(async move {
                let began = Instant::now();
                let goal = visits_crowd.then(|| middle(&founding));
                if timeout(JOIN_MAX, join(founding, urls, goal, &record)).await.is_ok() {
                    record.lock().joins.push(began.elapsed());
                }
            });
            sleep(spread / count).await;
        }
    }

    pub async fn finish(&mut self) -> Result<()> {
        while let Some(ended) = self.tasks.join_next().await {
            ended?;
        }
        Ok(())
    }

    pub fn summary(&self, began: Instant) -> Summary {
        let record = self.record.lock();
        let waits = |counts: &dyn Fn(&Wait) -> bool| {
            let counted = record.waits.iter().filter(|wait| counts(wait));
            let mut took: Vec<_> = counted.map(|wait| wait.took).collect();
            took.sort_by_key(|took| took.unwrap_or(Duration::MAX));
            let at = |percent: usize| {
                let took = took.get((took.len() * percent).div_ceil(100).saturating_sub(1));
                took.map_or(Some(0), |took| took.map(|took| took.as_millis() as u64))
            };
            Waits { actions: took.len(), p50_ms: at(50), p99_ms: at(99) }
        };
        let mut joins_ms: Vec<_> =
            record.joins.iter().map(|took| took.as_millis() as u64).collect();
        joins_ms.sort();
        let updates = record.resident_updates.iter().filter(|&&(at, _)| at >= began);
        let resident_bytes: usize = updates.clone().map(|&(_, bytes)| bytes).sum();
        let resident_ms =
            updates.map(|&(at, _)| (at - began).as_millis() as u64).max().unwrap_or(0);
        Summary {
            waits: waits(&|wait| wait.due >= began),
            own_address: waits(&|wait| wait.due >= began && !shares_address(wait.citizen)),
            shared_address: waits(&|wait| wait.due >= began && shares_address(wait.citizen)),
            residents: waits(&|wait| wait.due >= began && wait.citizen < self.residents),
            while_the_crowd_gathered: waits(&|wait| wait.due < began),
            joins_ms,
            reasons: record.reasons.clone(),
            update_bytes_max: record.update_bytes_max,
            resident_kbit_per_s: 8 * resident_bytes as u64 / resident_ms.max(1),
            lag_ms: record.lag.as_millis() as u64,
        }
    }
}

impl Record {
    fn note(&mut self, event: &Event) {
        let reason = match event {
            Event::Tick(seen) => {
                self.update_bytes_max = self.update_bytes_max.max(seen.frame_bytes);
                return;
            }
            Event::Refused(refusal) => format!("refused: {:?}", refusal.reason),
            Event::Left { trouble, .. } => format!("left: {trouble:?}"),
            Event::Settled { fate: Fate::Applied { outcome, .. }, .. } => {
                match Outcome::decode(outcome) {
                    // Players walk without looking.
                    Some(Outcome::Failed(failure)) if failure != Failure::Blocked => {
                        format!("failed: {failure:?}")
                    }
                    _ => return,
                }
            }
            _ => return,
        };
        self.hear(reason);
    }

    fn hear(&mut self, reason: String) {
        *self.reasons.entry(reason).or_default() += 1;
    }
}

/// Acts every two seconds or so, whatever has become of earlier actions.
async fn play(
    mut player: Player,
    citizen: EntityId,
    home: Area,
    record: Arc<Mutex<Record>>,
    end: Arc<OnceLock<Instant>>,
) {
    let pause = |ms| Duration::from_millis(rand::random_range(ms));
    let mut due = Instant::now() + pause(0..2_000);
    // Places in `record.waits`, by how far their actions have come.
    let (mut unsent, mut sent, mut applied) = (VecDeque::new(), BTreeMap::new(), Vec::new());
    loop {
        let is_waiting = unsent.len() + sent.len() + applied.len() > 0;
        let deadline = match end.get() {
            Some(&end) if due >= end && (!is_waiting || Instant::now() >= end + DRAIN) => return,
            Some(&end) if due >= end => end + DRAIN,
            _ => due,
        };
        tokio::select! {
            () = sleep_until(deadline.into()) => if deadline == due {
                let mut record = record.lock();
                record.lag = record.lag.max(due.elapsed());
                unsent.push_back(record.waits.len());
                record.waits.push(Wait { citizen, due, took: None });
                due += pause(1_000..3_000);
            },
            event = player.next() => {
                record.lock().note(&event);
                if let (0, Event::Tick(seen)) = (citizen, &event) {
                    record.lock().resident_updates.push((Instant::now(), seen.frame_bytes));
                }
                if let Event::Settled { action, fate: Fate::Applied { .. } } = event {
                    applied.extend(sent.remove(&action.id()));
                }
            }
        }
        while let Some(&at) = unsent.front()
            && let Ok(action) = player.act(some_verb(home).encode())
        {
            sent.insert(action.id(), at);
            unsent.pop_front();
        }
        if sees_surroundings(&player) {
            for at in applied.drain(..) {
                let wait = &mut record.lock().waits[at];
                wait.took = Some(wait.due.elapsed());
            }
        }
    }
}

fn some_verb(home: Area) -> Verb {
    match rand::random_range(0..10) {
        0 => Verb::Travel { area: home },
        1 | 2 => Verb::Say { text: "Well met!".into() },
        _ => {
            Verb::Move { to: hollowmere_rules::Tile::in_area(home, rand::random_range(0..32), 16) }
        }
    }
}

fn sees_surroundings(player: &Player) -> bool {
    player.client().seen().is_some_and(|seen| seen.surroundings.is_some())
}

/// Returns once the newcomer is a citizen, has travelled to `goal` if it has one, and sees its surroundings.
async fn join(
    founding: Arc<Founding>,
    urls: Arc<[String]>,
    mut goal: Option<Area>,
    record: &Mutex<Record>,
) {
    let key = SecretKey::from_seed(&rand::random());
    let mut player = loop {
        let (founding, urls) = (founding.clone(), urls.clone());
        match hollowmere_client::join(founding, urls, &key, "Newcomer", |_| Ok(())).await {
            Ok(newcomer) => break newcomer.player,
            Err(error) => record.lock().hear(format!("not joined: {error:?}")),
        }
    };
    while let Some(area) = goal {
        if let Ok((_, Fate::Applied { outcome, .. })) =
            player.perform(Verb::Travel { area }.encode()).await
            && let Some(Outcome::Moved(_)) = Outcome::decode(&outcome)
        {
            goal = None;
        }
    }
    while !sees_surroundings(&player) {
        let event = player.next().await;
        record.lock().note(&event);
    }
}
