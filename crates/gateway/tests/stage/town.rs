//! Real clients against real sessions and doors, on a pretend clock, with witnesses that misbehave on cue.
//!
//! Ordering is left out: a tick holds what was admitted 100 ms before its boundary, and is certified 400 ms
//! after it. A frame takes 10 ms. Every event is checked against the stage's history as it happens.

use super::{Stage, knock, say};
use hollowmere_client::{
    CertificateCache, Client, Command, Config, Event, Fate, Follow, Health, LinkId, Now, Trouble,
};
use hollowmere_gateway::{Door, Limits, Next, Recent, Session};
use hollowmere_protocol::{
    Action, ActionId, Tick,
    api::{HEARTBEAT_MS, Reason, Reply, Update},
    encode,
};
use hollowmere_rules::{Area, Verb};
use std::{collections::BTreeMap, sync::Arc};

pub type Millis = u64;

const STEP_MS: Millis = 10;

#[derive(Clone, Copy)]
pub enum Mood {
    Honest,
    /// Its connections are reset.
    Dead,
    /// Its connections stay open, and nothing happens on them.
    Paused,
    /// It answers, but gets no tick after this one, and its lane reaches nobody.
    CutOff(Tick),
    /// It holds every tick back by this many.
    Stale(Tick),
    Censor,
    Busy,
    CatchingUp,
    /// It loaded or downloaded this tick, and has those before it only as history.
    StartedAt(Tick),
    Liar(fn(&mut Update)),
}

pub struct Town {
    pub stage: Stage,
    pub moods: Vec<Mood>,
    pub people: Vec<Person>,
    pub now: Millis,
    /// No tick is certified before this.
    pub halted_until: Millis,
    /// Each person acts this often; 0 for never.
    pub act_every_ms: Millis,
    /// All doors together say "busy" once this many actions wait for a tick.
    pub capacity: usize,
    pub connects: usize,
    pub knocks: usize,
    pub admitted: usize,
    doors: Vec<Door>,
    lanes: Vec<(Millis, Action)>,
}

pub struct Person {
    pub client: Client,
    pub waits: Vec<Millis>,
    pub rejections: Vec<Fate>,
    pub troubles: Vec<Trouble>,
    pub healths: Vec<Health>,
    pub ticks_from_history: usize,
    last_tick: Option<Tick>,
    sent_at: BTreeMap<ActionId, Millis>,
    wires: Vec<Wire>,
}

struct Wire {
    link: LinkId,
    witness: usize,
    /// `None` until it is accepted.
    session: Option<Session>,
    requests: Vec<Vec<u8>>,
    heartbeat_at: Millis,
}

impl Town {
    /// Person `i` starts on witness `i % witnesses`, and has an order of its own for the rest.
    pub fn new(witnesses: usize, people: u32, seed: u64) -> Self {
        let stage = Stage::new(witnesses, people, 0);
        let certificates = Some(Arc::new(CertificateCache::default()));
        let person = |citizen: u32| {
            let mut gateways: Vec<_> = (0..witnesses).collect();
            let luck = |&at: &usize| hollowmere_rules::hash(seed as u32, citizen, at as u32);
            gateways.sort_by_key(|at| (*at != citizen as usize % witnesses, luck(at)));
            let config = Config::new(Follow::Citizen(citizen), Some(stage.key(citizen)), gateways);
            let config = Config { certificates: certificates.clone(), ..config };
            Person::new(Client::new(stage.founding.clone(), config, Now::on_one_clock(0)))
        };
        Self {
            people: (0..people).map(person).collect(),
            doors: (0..witnesses)
                .map(|_| Door::new(stage.founding.clone(), &Limits::default()))
                .collect(),
            moods: vec![Mood::Honest; witnesses],
            stage,
            now: 0,
            halted_until: 0,
            act_every_ms: 1330,
            capacity: usize::MAX,
            connects: 0,
            knocks: 0,
            admitted: 0,
            lanes: Vec::new(),
        }
    }

    /// Lets every action get its fate, and returns all waits, rising.
    pub fn finish(&mut self) -> Vec<Millis> {
        self.act_every_ms = 0;
        let end = self.now + 70_000;
        while self.people.iter().any(|person| !person.sent_at.is_empty()) {
            assert!(self.now < end, "an action has no fate");
            self.run(600);
        }
        let mut waits: Vec<_> = self.people.iter().flat_map(|it| it.waits.clone()).collect();
        waits.sort_unstable();
        waits
    }

    pub fn run(&mut self, duration: Millis) {
        for _ in 0..duration / STEP_MS {
            self.now += STEP_MS;
            self.certify();
            let recents: Vec<_> = self.moods.iter().map(|&mood| self.recent(mood)).collect();
            let mut people = std::mem::take(&mut self.people);
            for (citizen, person) in people.iter_mut().enumerate() {
                self.exchange(person, &recents);
                if person.client.poll_timeout().as_ms() <= self.now {
                    person.client.handle_timeout(Now::on_one_clock(self.now));
                }
                let beat = self.now + citizen as Millis * 37 * STEP_MS;
                if self.act_every_ms > 0 && beat.is_multiple_of(self.act_every_ms) {
                    let area = Area { x: (beat % 3) as u8, y: (beat % 7 % 4) as u8 };
                    let verb =
                        if beat.is_multiple_of(4) { say("hello") } else { Verb::Travel { area } };
                    person.act(&verb, self.now);
                }
                self.connects += person.obey();
                person.check(citizen as u32, &self.stage, self.now);
            }
            self.people = people;
        }
    }

    /// After a halt, overdue ticks come one a step, and waiting actions fill the first.
    fn certify(&mut self) {
        let boundary = self.stage.founding.boundary_ms(self.stage.newest() + 1);
        let closed_at = boundary.max(self.halted_until.saturating_sub(400));
        if self.now >= closed_at + 400 {
            let inputs = self.lanes.extract_if(.., |(at, _)| *at + 100 <= closed_at);
            self.stage.advance(inputs.map(|(_, action)| action).collect());
        }
    }

    fn recent(&self, mood: Mood) -> Recent {
        let newest = match mood {
            Mood::CutOff(tick) => tick,
            Mood::Stale(ticks) => self.stage.newest().saturating_sub(ticks),
            _ => self.stage.newest(),
        };
        let mut ticks = self.stage.recent(newest).ticks;
        if let Mood::StartedAt(first) = mood {
            ticks.retain(|saved| saved.certified.tick() >= first);
        }
        Recent { ticks, current: !matches!(mood, Mood::CatchingUp) }
    }

    fn exchange(&mut self, person: &mut Person, recents: &[Recent]) {
        let now = self.now;
        for wire in &mut person.wires {
            let (mood, recent) = (self.moods[wire.witness], &recents[wire.witness]);
            match (mood, &wire.session) {
                (Mood::Paused, _) => {}
                (Mood::Dead, _) => person.client.handle_closed(wire.link, Now::on_one_clock(now)),
                (_, None) => {
                    wire.session = Some(Session::new(self.stage.founding.clone()));
                    person.client.handle_connected(wire.link, Now::on_one_clock(now));
                }
                _ => {
                    for mut reply in self.serve(wire, mood, recent) {
                        if let (Mood::Liar(tell), Reply::Update(update)) = (mood, &mut reply) {
                            tell(update);
                        }
                        person.client.handle_frame(
                            wire.link,
                            &encode(&reply),
                            Now::on_one_clock(now),
                        );
                    }
                }
            }
        }
    }

    fn serve(&mut self, wire: &mut Wire, mood: Mood, recent: &Recent) -> Vec<Reply> {
        let (session, now) = (wire.session.as_mut().unwrap(), self.now);
        let mut replies = Vec::new();
        for frame in wire.requests.drain(..) {
            replies.extend(session.handle_frame(&frame, recent, |action| {
                self.knocks += 1;
                let is_busy = matches!(mood, Mood::Busy) || self.lanes.len() >= self.capacity;
                if is_busy && recent.current {
                    return Err(Reason::Busy);
                }
                knock(&self.doors[wire.witness], action, recent, now, |action| match mood {
                    Mood::Censor | Mood::CutOff(_) => Ok(()),
                    _ => {
                        self.admitted += 1;
                        self.lanes.push((now, action.into_action()));
                        Ok(())
                    }
                })
            }));
        }
        while !matches!(replies.last(), Some(Reply::Goodbye(_))) {
            replies.push(match session.poll(recent) {
                Next::Idle => break,
                Next::Send(reply) => reply,
                Next::Past(tick) => {
                    session.handle_past(self.stage.past(tick).as_ref(), recent, now)
                }
            });
        }
        if replies.is_empty() && now >= wire.heartbeat_at && session.follow().is_some() {
            replies.push(session.heartbeat(recent));
        }
        if replies.iter().any(|reply| !matches!(reply, Reply::Refusal(_))) {
            wire.heartbeat_at = now + HEARTBEAT_MS;
        }
        replies
    }
}

impl Person {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            waits: Vec::new(),
            rejections: Vec::new(),
            troubles: Vec::new(),
            healths: Vec::new(),
            ticks_from_history: 0,
            last_tick: None,
            sent_at: BTreeMap::new(),
            wires: Vec::new(),
        }
    }

    pub fn act(&mut self, verb: &Verb, now: Millis) -> Option<Action> {
        let action = self.client.act(verb.encode().into(), Now::on_one_clock(now)).ok()?;
        self.sent_at.insert(action.id(), now);
        Some(action)
    }

    /// Returns how many connections it opened.
    fn obey(&mut self) -> usize {
        let mut connects = 0;
        while let Some(command) = self.client.poll_command() {
            match command {
                Command::Connect { link, gateway: witness } => {
                    connects += 1;
                    let requests = Vec::new();
                    self.wires.push(Wire {
                        link,
                        witness,
                        session: None,
                        requests,
                        heartbeat_at: 0,
                    });
                    assert!(self.wires.len() <= 2);
                }
                Command::Send { link, frame } => {
                    let wire = self.wires.iter_mut().find(|wire| wire.link == link).unwrap();
                    wire.requests.push(frame.into());
                }
                Command::Close { link } => self.wires.retain(|wire| wire.link != link),
            }
        }
        connects
    }

    fn check(&mut self, citizen: u32, stage: &Stage, now: Millis) {
        while let Some(event) = self.client.poll_event() {
            match event {
                Event::Tick(seen) => {
                    let (tick, truth) = (seen.tick(), &stage.ticks[seen.tick() as usize]);
                    assert!(self.last_tick.replace(tick).is_none_or(|last| last + 1 == tick));
                    assert_eq!(seen.certified.header, truth.certified.header);
                    let Some(around) = &seen.surroundings else {
                        self.ticks_from_history += 1;
                        continue;
                    };
                    assert_eq!(Some(around.centre), truth.world.area_of(citizen));
                    assert!(around.scenes.iter().all(|(at, it)| it == truth.world.scene(*at)));
                    assert_eq!(seen.record.as_ref().map(|it| &*it.1), truth.world.record(citizen));
                }
                Event::Settled { action, fate } => {
                    let id = action.id();
                    let sent_at = self.sent_at.remove(&id).expect("an action has one fate");
                    let applied_in = stage.ticks.iter().filter_map(|saved| {
                        let receipts = saved.executed.as_ref()?.receipts.of(citizen);
                        receipts.iter().any(|it| it.action == id).then(|| saved.certified.tick())
                    });
                    if let Fate::Applied { tick, .. } = fate {
                        assert!(applied_in.eq([tick]));
                        self.waits.push(now - sent_at);
                    } else {
                        assert_eq!(applied_in.count(), 0);
                        self.rejections.push(fate);
                    }
                }
                Event::Left { trouble, .. } => self.troubles.push(trouble),
                Event::Health(health) => self.healths.push(health),
                Event::Joined(_) | Event::Refused(_) => {}
            }
        }
    }
}
