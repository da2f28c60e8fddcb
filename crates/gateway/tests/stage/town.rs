//! Real clients against real sessions and doors, on a pretend clock, with witnesses that misbehave on cue.
//!
//! Ordering is left out: a tick holds what was admitted 100 ms before its boundary, and is certified 400 ms
//! after it. A frame takes 10 ms. Every event is checked against the stage's history as it happens.

use super::{Stage, knock, say};
use hollowmere_client::{
    CertificateCache, Client, Command, Config, Event, Fate, Follow, Health, LinkId, Now, Trouble,
    UnixMs,
};
use hollowmere_gateway::{
    Door, Limits, Next, OwnPast, Question, Recent, Search, Session, standing,
};
use hollowmere_protocol::{
    Action, ActionId, Fullness, Tick,
    api::{HEARTBEAT_MS, Reason, Refusal, Reply, Request, Update, Wait},
    decode, encode,
};
use hollowmere_rules::{Area, Verb};
use std::{collections::BTreeMap, sync::Arc};

pub type Millis = u64;

const STEP_MS: Millis = 10;
pub const FORBIDDEN: &str = "forbidden";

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
    Stale(u64),
    Censor,
    /// What it admits takes this much longer to reach a tick.
    Tardy(Millis),
    Busy,
    /// It lets one action of each citizen into a tick, and says "busy" to the others, as a fair door in an overload does.
    Rationing,
    /// The same in a far deeper overload: each citizen gets one action in so long, and the first at once.
    Thin(Millis),
    /// It says "busy" to half of all copies, at random.
    Fickle,
    /// As [`Self::Thin`], and what it admits takes this much longer to reach a tick.
    ThinAndTardy(Millis, Millis),
    /// It refuses whoever says [`FORBIDDEN`], after this long, and lets all else through.
    Picky(Millis, Reason),
    CatchingUp,
    /// It loaded or downloaded this tick, and has those before it only as history.
    StartedAt(Tick),
    /// It gives no tick after this one, and none with its surroundings.
    Reminiscing(Tick),
    Liar(fn(&mut Update)),
    /// It answers a recall with the last tick asked for, whatever came before it.
    Hiding,
    HidingHandovers,
    /// It answers a hello, and then needs this long for the first update.
    SlowToStart(Millis),
    /// Its history never answers.
    Forgetful,
    /// It answers a ping before that has come, with a number that it guessed.
    Guessing,
    /// It answers every hello with a place in line, behind so many.
    Full(u32),
    /// Its link is so full that a stream gets only heartbeats, and the answers to its questions.
    Starved,
    /// The same, and it spoils those.
    StarvedLiar(fn(&mut Reply)),
    /// It refuses inquiries, searches and requests for a proof that the world is full, as 0.2.0 does.
    Old,
    /// As [`Self::Old`], with the shortest line.
    FullAndOld,
    /// It has the shortest line, and no tick after the first.
    FullAndCutOff,
    /// It has the shortest line, and gets one tick in two seconds.
    FullAndSlow,
    /// It gets one tick in two seconds.
    Slow,
    /// As [`Self::Starved`], and it ignores every question about fates.
    Claiming,
    /// It says that it is crowded before each status and update.
    Crowded,
}

impl Mood {
    fn line(self) -> Option<u32> {
        match self {
            Self::Full(ahead) => Some(ahead),
            Self::FullAndOld | Self::FullAndCutOff | Self::FullAndSlow => Some(0),
            _ => None,
        }
    }
}

pub struct Town {
    pub stage: Stage,
    pub moods: Vec<Mood>,
    /// The seat that each gateway names. Equal ones stand for the relays of one witness.
    pub seats: Vec<u16>,
    /// How much longer each witness takes to answer a ping. Only this makes a witness near or far here.
    pub pong_ms: Vec<Millis>,
    /// The round trip of a question about fates.
    pub answer_ms: Millis,
    /// A search is late once it has read so many ticks.
    pub search_ticks_max: usize,
    /// What a full gateway names.
    pub return_ms: u32,
    pub people: Vec<Person>,
    pub now: Millis,
    /// No tick is certified before this.
    pub halted_until: Millis,
    /// Each person acts this often; 0 for never.
    pub act_every_ms: Millis,
    /// All doors together say "busy" once this many actions wait for a tick that is still open.
    pub capacity: usize,
    pub connects: usize,
    pub knocks: usize,
    pub history_reads: usize,
    pub admitted: usize,
    doors: Vec<Door>,
    /// The ticks in a row in which the world was full, and the newest proof of that.
    full_ticks: u64,
    fullness: Option<Fullness>,
    /// When a door last refused for lack of [`Self::capacity`].
    exceeded_at: Millis,
    lanes: Vec<(Millis, Action)>,
    /// When each witness last admitted an action of each citizen.
    served_at: std::collections::BTreeMap<(usize, u32), Millis>,
}

pub struct Person {
    pub client: Client,
    /// `None` for the client's default.
    pub life_ticks: Option<u64>,
    /// Its device does nothing at all.
    pub is_asleep: bool,
    /// How far its clocks are behind the town's.
    pub slow_ms: Millis,
    /// How far its wall clock alone is ahead.
    pub fast_ms: Millis,
    pub waits: Vec<Millis>,
    pub rejections: Vec<Fate>,
    /// When each settled action was signed, and its wait. A rejected one waits for ever.
    pub ends: Vec<(Millis, Millis)>,
    pub refusals: usize,
    pub troubles: Vec<Trouble>,
    pub healths: Vec<Health>,
    pub ticks_from_history: usize,
    pub ticks_skipped: u64,
    /// The skipped ticks that hold receipts of its citizen, and were not recalled yet.
    pub unrecalled: Vec<Tick>,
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
    search: Option<Search>,
    /// The tick after which it wants a proof that the world is full.
    full_after: Option<Tick>,
    delayed: Vec<(Millis, Reply)>,
    opened_at: Millis,
    heartbeat_at: Millis,
}

impl Town {
    /// Person `i` starts on witness `i % witnesses`, and has an order of its own for the rest.
    pub fn new(witnesses: usize, people: u32, seed: u64) -> Self {
        Self::with(witnesses, people, seed, |config| config)
    }

    pub fn with(witnesses: usize, people: u32, seed: u64, change: fn(Config) -> Config) -> Self {
        let stage = Stage::new(witnesses, people, 0);
        let certificates = Some(Arc::new(CertificateCache::default()));
        let person = |citizen: u32| {
            let mut gateways: Vec<_> = (0..witnesses).collect();
            let luck = |&at: &usize| hollowmere_rules::hash(seed as u32, citizen, at as u32);
            gateways.sort_by_key(|at| (*at != citizen as usize % witnesses, luck(at)));
            let config = Config::new(Follow::Citizen(citizen), Some(stage.key(citizen)), gateways);
            let config =
                change(Config { certificates: certificates.clone(), first_jump: 0, ..config });
            Person::new(Client::new(stage.founding.fresh().into(), config, Now::on_one_clock(0)))
        };
        Self {
            people: (0..people).map(person).collect(),
            doors: (0..witnesses)
                .map(|_| Door::new(stage.founding.clone(), &Limits::default()))
                .collect(),
            pong_ms: vec![0; witnesses],
            answer_ms: 0,
            return_ms: 5000,
            search_ticks_max: usize::MAX,
            seats: (0..witnesses as u16).collect(),
            moods: vec![Mood::Honest; witnesses],
            stage,
            now: 0,
            halted_until: 0,
            act_every_ms: 1330,
            capacity: usize::MAX,
            connects: 0,
            knocks: 0,
            history_reads: 0,
            admitted: 0,
            full_ticks: 0,
            fullness: None,
            exceeded_at: 0,
            lanes: Vec::new(),
            served_at: Default::default(),
        }
    }

    /// From now on every action is tried for as long as the rules allow.
    pub fn persist(&mut self) {
        for person in &mut self.people {
            person.life_ticks = Some(hollowmere_client::LIFE_TICKS_MAX);
        }
    }

    /// Puts an action of some other device into a lane.
    pub fn smuggle(&mut self, action: Action) {
        self.lanes.push((self.now, action));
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
            for (citizen, person) in people.iter_mut().enumerate().filter(|it| !it.1.is_asleep) {
                self.exchange(person, &recents);
                if person.client.poll_timeout().as_ms() <= self.now - person.slow_ms {
                    person.client.handle_timeout(person.clocks(self.now));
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

    fn closed_at(&self) -> Millis {
        let boundary = self.stage.founding.boundary_ms(self.stage.newest() + 1);
        boundary.max(self.halted_until.saturating_sub(400))
    }

    fn unsealed(&self) -> impl Iterator<Item = &Action> {
        let is_sealed = self.now + 100 > self.closed_at();
        let open =
            self.lanes.iter().filter(move |(at, _)| !is_sealed || at + 100 > self.closed_at());
        open.map(|(_, action)| action)
    }

    /// After a halt, overdue ticks come one a step, and waiting actions fill the first.
    fn certify(&mut self) {
        let closed_at = self.closed_at();
        if self.now >= closed_at + 400 {
            let inputs = self.lanes.extract_if(.., |(at, _)| *at + 100 <= closed_at);
            self.stage.advance(inputs.map(|(_, action)| action).collect());
            // Demands show it only in the cut after the first refusals.
            self.full_ticks = if self.is_full() { self.full_ticks + 1 } else { 0 };
            if self.full_ticks > 1 {
                let committee = &self.stage.committee;
                let signers = committee.founding.committees.founders().faults_max() + 1;
                self.fullness = Some(committee.prove_full(self.stage.newest(), signers));
            }
        }
    }

    /// Doors that let nothing at all through stand for cheats, whose word proves nothing.
    fn is_full(&self) -> bool {
        let shares =
            |it: &&Mood| matches!(it, Mood::Rationing | Mood::Thin(_) | Mood::ThinAndTardy(..));
        2 * self.moods.iter().filter(shares).count() > self.moods.len()
            || (self.capacity > 0 && self.exceeded_at + 600 > self.now)
    }

    fn recent(&self, mood: Mood) -> Recent {
        let newest = match mood {
            Mood::CutOff(tick) | Mood::Reminiscing(tick) => tick,
            Mood::FullAndCutOff => Tick(1),
            Mood::Slow | Mood::FullAndSlow => Tick(self.now / 2000 + 4),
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
        let (now, clocks) = (self.now, person.clocks(self.now));
        for wire in &mut person.wires {
            let (mood, recent) = (self.moods[wire.witness], &recents[wire.witness]);
            match (mood, &wire.session) {
                (Mood::Paused, _) => {}
                (Mood::Dead, _) => person.client.handle_closed(wire.link, clocks),
                (_, None) => {
                    wire.opened_at = now;
                    wire.session = Some(Session::new(self.stage.founding.clone()));
                    person.client.handle_seat(wire.link, Some(self.seats[wire.witness]));
                    person.client.handle_connected(wire.link, clocks);
                }
                _ => {
                    for mut reply in self.serve(wire, mood, recent) {
                        if let Mood::StarvedLiar(tell) = mood {
                            tell(&mut reply);
                        }
                        if let (Some(ahead), Reply::Status(_)) = (mood.line(), &reply) {
                            reply = Reply::Wait(Wait {
                                ahead,
                                estimate_s: None,
                                return_ms: self.return_ms,
                            });
                        }
                        if let (Mood::Crowded, Reply::Status(_) | Reply::Update(_)) = (mood, &reply)
                        {
                            person.client.handle_frame(wire.link, &encode(&Reply::Crowded), clocks);
                        }
                        if let (Mood::Liar(tell), Reply::Update(update)) = (mood, &mut reply) {
                            tell(update);
                        }
                        if let (Mood::Reminiscing(_), Reply::Update(update)) = (mood, &mut reply) {
                            (update.record, update.surroundings) = (None, None);
                        }
                        let reply = wire.session.as_mut().unwrap().pack(reply);
                        person.client.handle_frame(wire.link, &encode(&reply), clocks);
                    }
                }
            }
        }
    }

    fn serve(&mut self, wire: &mut Wire, mood: Mood, recent: &Recent) -> Vec<Reply> {
        let (session, now) = (wire.session.as_mut().unwrap(), self.now);
        let mut replies = Vec::new();
        for mut frame in wire.requests.drain(..) {
            if let (Mood::Hiding, Ok(Request::Recall { through, .. })) = (mood, decode(&frame)) {
                frame = encode(&Request::Recall { from: through, through });
            }
            if matches!(mood, Mood::Old | Mood::FullAndOld)
                && matches!(
                    decode(&frame),
                    Ok(Request::Inquire(_) | Request::Search { .. } | Request::Full { .. })
                )
            {
                frame = vec![u8::MAX];
            }
            if let (Mood::Picky(ms, reason), Ok(Request::Submit(action))) = (mood, decode(&frame))
                && action.verb == encode(&say(FORBIDDEN))
            {
                let refusal = Refusal::new(Some(action.id()), reason);
                wire.delayed.push((now + ms, Reply::Refusal(refusal)));
                continue;
            }
            replies.extend(session.handle_frame(&frame, true, recent, |action| {
                self.knocks += 1;
                let is_busy = match mood {
                    Mood::Busy => true,
                    Mood::Rationing => self.unsealed().any(|it| it.citizen == action.citizen),
                    Mood::Fickle => {
                        hollowmere_rules::hash(1, self.knocks as u32, 0).is_multiple_of(2)
                    }
                    Mood::Thin(ms) | Mood::ThinAndTardy(ms, _) => self
                        .served_at
                        .get(&(wire.witness, action.citizen))
                        .is_some_and(|&at| now < at + ms),
                    _ if self.unsealed().count() < self.capacity => false,
                    _ => {
                        self.exceeded_at = now;
                        true
                    }
                };
                if is_busy && recent.current {
                    return Err(Reason::Busy);
                }
                knock(&self.doors[wire.witness], action, recent, now, |action| match mood {
                    Mood::Censor | Mood::CutOff(_) => Ok(()),
                    _ => {
                        self.admitted += 1;
                        self.served_at.insert((wire.witness, action.citizen), now);
                        let delay_ms = match mood {
                            Mood::Tardy(ms) | Mood::ThinAndTardy(_, ms) => ms,
                            _ => 0,
                        };
                        self.lanes.push((now + delay_ms, action.into_action()));
                        Ok(())
                    }
                })
            }));
            match session.take_question().filter(|_| !matches!(mood, Mood::Claiming)) {
                Some(Question::Standing(citizen)) => {
                    let newest = recent.newest().unwrap().certified.tick();
                    replies.extend(std::iter::from_fn(|| session.poll_handover()));
                    wire.delayed
                        .push((now + self.answer_ms, standing(recent, newest, citizen).unwrap()));
                }
                Some(Question::Search(search)) => wire.search = Some(search),
                Some(Question::Full(after)) => wire.full_after = Some(after),
                None => {}
            }
        }
        if let Some(proof) = &self.fullness
            && wire.full_after.take_if(|after| *after < proof.tick).is_some()
        {
            replies.push(Reply::Full(proof.clone()));
        }
        if let Some(answer) = self.search(&mut wire.search, mood, recent) {
            wire.delayed.push((now + self.answer_ms, answer));
        }
        let pongs = replies.extract_if(.., |reply| matches!(reply, Reply::Pong(_)));
        wire.delayed.extend(pongs.map(|pong| (now + self.pong_ms[wire.witness], pong)));
        if matches!(mood, Mood::Guessing) && !wire.delayed.is_empty() {
            replies.push(Reply::Pong(0));
        }
        replies.extend(wire.delayed.extract_if(.., |(at, _)| *at <= now).map(|(_, reply)| reply));
        if matches!(mood, Mood::SlowToStart(ms) if now < wire.opened_at + ms) {
            return replies;
        }
        let is_starved = matches!(mood, Mood::Starved | Mood::StarvedLiar(_) | Mood::Claiming);
        while !is_starved && !matches!(replies.last(), Some(Reply::Goodbye(_))) {
            replies.push(match session.poll(recent) {
                Next::Idle => break,
                Next::Send(Reply::Handover(_)) if matches!(mood, Mood::HidingHandovers) => continue,
                Next::Send(reply) => reply,
                Next::Past(_) if matches!(mood, Mood::Forgetful) => break,
                Next::Past(tick) => {
                    self.history_reads += 1;
                    let past = self.stage.past(tick);
                    let reply = session.handle_past(tick, past.as_ref(), recent, now);
                    let Some(reply) = reply else { continue };
                    reply
                }
            });
        }
        if replies.is_empty() && now >= wire.heartbeat_at && session.follow().is_some() {
            replies.push(session.heartbeat(recent));
        }
        if replies
            .iter()
            .any(|reply| !matches!(reply, Reply::Refusal(_) | Reply::Pong(_) | Reply::Full(_)))
        {
            wire.heartbeat_at = now + HEARTBEAT_MS;
        }
        replies
    }

    /// Empties the slot when the search has ended, or hangs.
    fn search(&mut self, slot: &mut Option<Search>, mood: Mood, recent: &Recent) -> Option<Reply> {
        let search = slot.as_mut()?;
        let mut count = 0;
        loop {
            let tick = *search.wanted(recent)?.start();
            count += 1;
            let past = match OwnPast::in_memory(recent, tick, search.citizen()) {
                Some(past) => Some(past),
                None if matches!(mood, Mood::Forgetful) => {
                    *slot = None;
                    return None;
                }
                None => {
                    self.history_reads += 1;
                    self.stage.past(tick).map(|past| OwnPast::new(&past, Some(search.citizen())))
                }
            };
            let is_late = count >= self.search_ticks_max;
            if let Some(answer) =
                search.handle_read(past).or_else(|| is_late.then(|| search.answer())?)
            {
                *slot = None;
                return Some(answer);
            }
        }
    }
}

impl Person {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            life_ticks: None,
            is_asleep: false,
            slow_ms: 0,
            fast_ms: 0,
            waits: Vec::new(),
            rejections: Vec::new(),
            ends: Vec::new(),
            refusals: 0,
            troubles: Vec::new(),
            healths: Vec::new(),
            ticks_from_history: 0,
            ticks_skipped: 0,
            unrecalled: Vec::new(),
            last_tick: None,
            sent_at: BTreeMap::new(),
            wires: Vec::new(),
        }
    }

    pub fn clocks(&self, now: Millis) -> Now {
        let now = now - self.slow_ms;
        Now { wall: UnixMs(now + self.fast_ms), ..Now::on_one_clock(now) }
    }

    pub fn act(&mut self, verb: &impl borsh::BorshSerialize, now: Millis) -> Option<Action> {
        let (verb, at) = (hollowmere_protocol::encode(verb).into(), self.clocks(now));
        let action = match self.life_ticks {
            Some(life_ticks) => self.client.act_within(verb, life_ticks, at).ok()?,
            None => self.client.act(verb, at).ok()?,
        };
        self.sent_at.insert(action.id(), now);
        Some(action)
    }

    /// The witness of its second connection.
    pub fn rival(&self) -> Option<usize> {
        self.wires.get(1).map(|wire| wire.witness)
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
                        search: None,
                        full_after: None,
                        delayed: Vec::new(),
                        opened_at: 0,
                        heartbeat_at: 0,
                    });
                    // The numbers of side links have their top bit set.
                    let sides = self.wires.iter().filter(|wire| wire.link.0 >> 31 == 1).count();
                    assert!(sides <= 1 && self.wires.len() <= 2 + sides);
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
                    let (tick, truth) = (seen.tick(), &stage.ticks[seen.tick().0 as usize]);
                    assert!(self.last_tick.replace(tick).is_none_or(|last| last + 1 == tick));
                    assert_eq!(seen.certified.header, truth.certified.header);
                    let Some(around) = &seen.surroundings else {
                        self.ticks_from_history += 1;
                        continue;
                    };
                    assert_eq!(Some(around.centre), truth.world.area_of(citizen));
                    assert!(around.scenes.iter().all(|(at, it)| it == truth.world.scene(*at)));
                    assert_eq!(
                        seen.record.as_ref().map(|it| &*it.1),
                        truth.world.record(citizen).as_deref()
                    );
                }
                Event::Skipped(ticks) => {
                    assert_eq!(self.last_tick.replace(ticks.end - 1), Some(ticks.start - 1));
                    self.ticks_skipped += ticks.end - ticks.start;
                    let receipts = |tick| stage.past(tick).unwrap().receipts;
                    self.unrecalled.extend(
                        ticks
                            .start
                            .until(ticks.end)
                            .filter(|&it| !receipts(it).of(citizen).is_empty()),
                    );
                }
                Event::Recalled { tick, receipts } => {
                    assert_eq!(receipts, stage.past(tick).unwrap().receipts.of(citizen));
                    assert_eq!(self.unrecalled.extract_if(.., |it| *it == tick).count(), 1);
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
                        self.ends.push((sent_at, now - sent_at));
                    } else {
                        assert_eq!(applied_in.count(), 0);
                        self.rejections.push(fate);
                        self.ends.push((sent_at, Millis::MAX));
                    }
                }
                Event::Left { trouble, .. } => self.troubles.push(trouble),
                Event::Health(health) => self.healths.push(health),
                Event::Refused(_) => self.refusals += 1,
                Event::Joined(_) | Event::InLine(_) => {}
            }
        }
    }
}
