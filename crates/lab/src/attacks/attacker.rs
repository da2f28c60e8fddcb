//! What the attacker's connections send. Each writes once a tick, and comes back when it is cut off.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    net::SocketAddr,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use hollowmere_client::now_ms;
use hollowmere_protocol::{
    Action, ActionId, Area, EntityId, Founding, Tick,
    account::AccountVerb,
    api::{self, Follow, Hello, Request},
    keys::SecretKey,
};
use hollowmere_rules::{self as rules, SPEECH_BYTES_MAX, Verb};
use parking_lot::Mutex;
use rand::{Rng, RngExt, distr::Alphanumeric};
use serde::{Deserialize, Serialize};
use tokio::{
    io::AsyncWriteExt,
    net::tcp::OwnedWriteHalf,
    runtime::Handle,
    time::{sleep, timeout},
};

use super::{
    addresses::Origin,
    catalogue::{Attack, Means},
    link::{self, Tally},
    world::{World, middle},
};

/// The crowd gathers from many addresses and through every door, which stands in for patience.
const CROWD_CONNECTIONS: u32 = 288;
const GATHER_PER_S: u32 = 30_000;
const GATHER_MAX: Duration = Duration::from_secs(90);
/// On loopback, doors reopen about this long before a boundary.
const BURST_LEAD_MS: u64 = 20;
/// With the lowest price in its tag, a verb of this length gets the most bytes for each unit of work.
const JUNK_BYTES: usize = 2 * Action::BYTES_PER_WORK - Action::HEAD_BYTES;
const NO_VERB: u8 = 0x1f;
const REDIAL: Duration = Duration::from_millis(100);
/// A little longer than a gateway waits for a reader.
const DEAF: Duration = Duration::from_secs(11);

pub struct Attacker {
    attack: Attack,
    founding: Arc<Founding>,
    doors: Vec<SocketAddr>,
    /// The attacker's citizens. The honest ones have the ids below.
    citizens: Range<EntityId>,
    runtime: Handle,
    tally: Tally,
    dialled: AtomicU32,
    /// The crowd's first actions that no door has taken yet.
    ungathered: AtomicU64,
    has_begun: AtomicBool,
    gathered: Mutex<Option<Gathered>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Gathered {
    /// Of the crowd's first journeys and speeches, the part that was not refused.
    pub percent: u64,
    pub seconds: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub crowd: Option<Gathered>,
    pub seconds: f64,
    pub streams: u64,
    pub frames_sent: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub reasons: BTreeMap<String, u64>,
}

/// One connection's part in the attack.
struct Part {
    means: Means,
    from: Origin,
    /// Its place among `count` parts, which share the citizens and the rate.
    place: u32,
    count: u32,
    door: SocketAddr,
    keys: Vec<(EntityId, SecretKey)>,
    /// Counts its actions, and so is a sequence number that none of its citizens has used.
    sent: u64,
    /// For a crowd: the first actions that are still to be sent, by place in `keys`, and those that were.
    owed: VecDeque<(usize, Verb)>,
    unanswered: HashMap<ActionId, (usize, Verb)>,
}

impl Attacker {
    pub fn new(attack: Attack, world: &World, honest: u32, runtime: Handle) -> Arc<Self> {
        Arc::new(Self {
            attack,
            founding: world.founding.clone(),
            doors: world.doors(),
            citizens: honest..honest + attack.citizens,
            runtime,
            tally: Tally::default(),
            dialled: AtomicU32::new(0),
            ungathered: AtomicU64::new(2 * u64::from(attack.citizens)),
            has_begun: AtomicBool::new(false),
            gathered: Mutex::default(),
        })
    }

    /// Gathers the crowd, if the attack has one.
    pub async fn prepare(self: &Arc<Self>) {
        if !self.attack.means.has_crowd() {
            return;
        }
        let (began, all) = (Instant::now(), self.ungathered.load(Relaxed));
        let count = CROWD_CONNECTIONS.min(self.attack.citizens);
        self.spawn(Means::Crowd, Origin::Scattered, count, &self.doors);
        while self.ungathered.load(Relaxed) > all / 200 && began.elapsed() < GATHER_MAX {
            sleep(self.founding.tick_length()).await;
        }
        sleep(2 * self.founding.tick_length()).await;
        let percent = 100 - 100 * self.ungathered.load(Relaxed) / all.max(1);
        *self.gathered.lock() = Some(Gathered { percent, seconds: began.elapsed().as_secs() });
    }

    pub fn begin(self: &Arc<Self>) {
        let Tally { streams, frames_sent, bytes_sent, bytes_received, reasons } = &self.tally;
        for counter in [streams, frames_sent, bytes_sent, bytes_received] {
            counter.store(0, Relaxed);
        }
        reasons.lock().clear();
        self.has_begun.store(true, Relaxed);
        let Attack { means, from, connections, is_at_every_door, .. } = self.attack;
        if means != Means::Crowd {
            let doors = if is_at_every_door { &self.doors } else { &self.doors[..1] };
            self.spawn(means, from, connections, doors);
        }
    }

    pub fn summary(&self, began: Instant) -> Summary {
        Summary {
            crowd: *self.gathered.lock(),
            seconds: began.elapsed().as_millis() as f64 / 1000.0,
            streams: self.tally.streams.load(Relaxed),
            frames_sent: self.tally.frames_sent.load(Relaxed),
            bytes_sent: self.tally.bytes_sent.load(Relaxed),
            bytes_received: self.tally.bytes_received.load(Relaxed),
            reasons: self.tally.reasons.lock().clone(),
        }
    }

    fn spawn(self: &Arc<Self>, means: Means, from: Origin, count: u32, doors: &[SocketAddr]) {
        for (place, &door) in (0..count).zip(doors.iter().cycle()) {
            let attacker = self.clone();
            self.runtime.spawn(async move {
                let (keys, owed, unanswered) = Default::default();
                let mut part =
                    Part { means, from, place, count, door, keys, sent: 0, owed, unanswered };
                attacker.cast(&mut part);
                loop {
                    attacker.visit(&mut part).await;
                }
            });
        }
    }

    /// Gives a part its citizens.
    fn cast(&self, part: &mut Part) {
        let Part { place, count, .. } = *part;
        // The last citizen is the traveller, and no part of the crowd.
        let traveller = self.citizens.end.saturating_sub(1);
        let ids: Vec<_> = match part.means {
            Means::Forge => vec![place % self.citizens.start],
            Means::FollowTraveller if place == 0 => vec![traveller],
            Means::Crowd | Means::Burst | Means::Flood | Means::Junk => {
                (self.citizens.start + place..traveller).step_by(count as usize).collect()
            }
            _ => Vec::new(),
        };
        let key = |id| (id, SecretKey::of_founding_citizen(self.founding.world.seed, id));
        part.keys = ids.into_iter().map(key).collect();
        if part.means == Means::Crowd {
            let travel = Verb::Travel { area: middle(&self.founding) };
            let first = |at| [(at, travel.clone()), (at, speech())];
            part.owed = (0..part.keys.len()).flat_map(first).collect();
        }
    }

    /// One connection, from its opening to its end.
    async fn visit(&self, part: &mut Part) {
        let from = part.from.address(self.dialled.fetch_add(1, Relaxed));
        let (reader, mut writer) = match link::open(from, part.door).await {
            Ok(opened) => opened,
            Err(reason) => {
                self.tally.hear(reason);
                return sleep(REDIAL).await;
            }
        };
        self.tally.streams.fetch_add(1, Relaxed);
        let mut hello = Vec::new();
        link::request(&mut hello, &self.hello(part.means));
        if part.means == Means::Fragments {
            link::frame(&mut hello, link::BINARY_BEGUN, &[]);
        }
        // If this fails, reading says why.
        let _ = writer.write_all(&hello).await;
        if part.means == Means::NeverRead {
            let _ = timeout(DEAF, link::closed(&reader)).await;
            let _ = timeout(DEAF / 10, link::listen(reader, &self.tally, drop)).await;
            return;
        }
        let (refused, is_crowd) = (Mutex::new(Vec::new()), part.means == Means::Crowd);
        let note = |action| refused.lock().extend(is_crowd.then_some(action));
        tokio::select! {
            () = link::listen(reader, &self.tally, note) => sleep(REDIAL).await,
            () = self.speak(part, writer, &refused) => {}
        }
    }

    fn hello(&self, means: Means) -> Request {
        let follow = match means {
            Means::NeverRead => {
                let rules::Area { x, y } = middle(&self.founding);
                Follow::Area(Area { x, y })
            }
            Means::FollowTraveller => Follow::Citizen(self.citizens.end - 1),
            Means::Idle => Follow::Citizen(rand::random_range(0..self.founding.world.citizens)),
            Means::Watch => {
                let anywhere = || rand::random_range(0..self.founding.world.areas_per_side) as u8;
                Follow::Area(Area { x: anywhere(), y: anywhere() })
            }
            _ => Follow::Ticks,
        };
        let world = self.founding.id();
        Request::Hello(Hello {
            version: api::VERSION,
            world,
            follow,
            resume: None,
            skip_from: Tick::MAX,
        })
    }

    /// Never returns, so that the reader learns why the connection ended.
    async fn speak(
        &self,
        part: &mut Part,
        mut writer: OwnedWriteHalf,
        refused: &Mutex<Vec<ActionId>>,
    ) {
        let tick_ms = u64::from(self.founding.tick_ms);
        let offset_ms = match part.means {
            Means::Burst => tick_ms - BURST_LEAD_MS,
            _ => tick_ms * u64::from(part.place) / u64::from(part.count),
        };
        let until = |at_ms: u64| sleep(Duration::from_millis(at_ms.saturating_sub(now_ms())));
        // Whoever will be cut off for its first frames sends them without waiting for its turn.
        let mut is_hasty = matches!(part.means, Means::Forge | Means::Fragments);
        while self.frames_per_tick(part) > 0 {
            let ahead = u64::from(!std::mem::take(&mut is_hasty));
            let tick = self.founding.tick_at_ms(now_ms() - offset_ms) + ahead;
            let at_ms = self.founding.boundary_ms(tick) + offset_ms;
            // Signing waits a little, or it would hold up the other connections' part of a burst.
            until(at_ms - tick_ms * 5 / 6).await;
            for action in std::mem::take(&mut *refused.lock()) {
                if let Some(owed) = part.unanswered.remove(&action) {
                    part.owed.push_front(owed);
                    self.ungathered.fetch_add(1, Relaxed);
                }
            }
            let (count, mut frames) = (self.frames_per_tick(part), Vec::new());
            self.compose(part, tick + 1, count, &mut frames);
            until(at_ms).await;
            if writer.write_all(&frames).await.is_err() {
                break;
            }
            self.tally.frames_sent.fetch_add(count, Relaxed);
            self.tally.bytes_sent.fetch_add(frames.len() as u64, Relaxed);
        }
        std::future::pending().await
    }

    fn frames_per_tick(&self, part: &Part) -> u64 {
        let per_second = match part.means {
            Means::FollowTraveller => return part.keys.len() as u64,
            Means::Crowd | Means::Burst | Means::Flood | Means::Junk if part.keys.is_empty() => 0,
            Means::Crowd if !part.owed.is_empty() && !self.has_begun.load(Relaxed) => GATHER_PER_S,
            _ => self.attack.per_second,
        };
        let per_tick = u64::from(per_second) * u64::from(self.founding.tick_ms) / 1000;
        per_tick.div_ceil(part.count.into())
    }

    /// Appends the frames that are meant for `tick`.
    fn compose(&self, part: &mut Part, tick: Tick, count: u64, out: &mut Vec<u8>) {
        match part.means {
            Means::Fragments => {
                link::frame(out, link::CONTINUED, &[]);
                *out = out.repeat(count as usize);
            }
            Means::Forge => {
                let mut action = self.sign(part, 0, tick, Verb::Say { text: "!".into() }.encode());
                for _ in 0..count {
                    action.body.sequence = rand::random::<u32>().into();
                    link::request(out, &Request::Submit(action.clone()));
                }
            }
            _ => {
                for _ in 0..count {
                    link::request(out, &Request::Submit(self.next_action(part, tick)));
                }
            }
        }
    }

    fn next_action(&self, part: &mut Part, tick: Tick) -> Action {
        if let Some((at, verb)) = part.owed.pop_front() {
            let action = self.sign(part, at, tick, verb.encode());
            part.unanswered.insert(action.id(), (at, verb));
            self.ungathered.fetch_sub(1, Relaxed);
            return action;
        }
        let verb = match part.means {
            Means::Join => return self.join(tick),
            Means::FollowTraveller => {
                let corner = rules::Area { x: 0, y: 0 };
                let area =
                    if part.sent.is_multiple_of(2) { corner } else { middle(&self.founding) };
                Verb::Travel { area }.encode()
            }
            Means::Flood => Verb::Craft { recipe: rules::Recipe::Sword, times: 1 }.encode(),
            Means::Junk => {
                let mut junk = vec![NO_VERB; JUNK_BYTES];
                rand::rng().fill_bytes(&mut junk[1..]);
                junk
            }
            _ => speech().encode(),
        };
        self.sign(part, part.sent as usize % part.keys.len(), tick, verb)
    }

    fn sign(&self, part: &mut Part, at: usize, tick: Tick, verb: Vec<u8>) -> Action {
        part.sent += 1;
        let (citizen, key) = &part.keys[at];
        Action::sign(&self.founding, key, *citizen, part.sent, expiry(tick), verb.into())
    }

    fn join(&self, tick: Tick) -> Action {
        let id = rand::random_range(self.citizens.end..self.founding.common_slots().end);
        let (key, verb) =
            (SecretKey::from_seed(&rand::random()), AccountVerb::Join { name: "X".into() });
        Action::sign(&self.founding, &key, id, 0, expiry(tick), verb.encode().into())
    }
}

fn expiry(tick: Tick) -> Tick {
    tick + Action::LIFE_TICKS / 2
}

fn speech() -> Verb {
    let letters = rand::rng().sample_iter(Alphanumeric).take(SPEECH_BYTES_MAX);
    Verb::Say { text: letters.map(char::from).collect() }
}
