//! Which witness to listen to.
//!
//! From one connection, a failed witness and a stalled world look alike. So a client that doubts its *own* link keeps
//! it, opens a *rival*, and takes each tick from whichever brings it first. The client moves when the own link is lost,
//! stays behind the rival or lets no action through. If the own link keeps up, that is a *tie*: the world is slow, and
//! the next rival must wait. This file judges links, and `dialling` says when another is opened.

mod dialling;

use super::{
    ActionNumber, LONG_AGO, MEMORY_TICKS, Ms, NEVER, Output, Settings, TIMELY_MS, Why,
    backoff::Backoff,
    choice::{Choice, FREE_TRIES_MAX, NEAR_MS},
    line::Line,
    patience::Blame,
    sender::Sender,
};
use crate::{Gateway, LinkId};
use hollowmere_protocol::{WitnessId, api::HEARTBEAT_MS};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const SILENCE_MS: Ms = HEARTBEAT_MS as Ms + 500;
/// How long a rival has at least to answer, then again to bring a tick, and how long it must stay ahead to win.
const TRIAL_MS: Ms = 1000;
/// The first rival after a silence gets this long, so that one connection outlasts a short pause of the whole world.
const TRIAL_MS_MAX: Ms = 3000;
/// A tie may have been staged with an accomplice, so a link gets only this many, each within `TIES_KEPT_MS` of the last.
const TIES_MAX: i64 = 2;
const TIES_KEPT_MS: Ms = 120_000;
/// So long without a tick is a halt, which gathers the players at the few witnesses that stayed up.
const HALT_MS: Ms = 6000;
/// A new link sends this many more ticks before it may skip.
const SPARE_TICKS: u64 = 24;
/// How many witnesses a client pings while it is behind after a halt.
const SCOUTS: i64 = 2;
/// How many other witnesses are tried when the own one says that it is crowded.
const CROWDED_TRIES: i64 = 3;
/// The budget's free tries for a witness that is late, slow or crowded, as an honest one is in an overload.
const DOUBTS_FREE: i64 = 3;
const SILENCES_FREE: i64 = 1;

/// What a link was opened for. The own link keeps the role that it had.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Rival,
    /// Says no hello, and times a ping to a witness that may suit better.
    Probe,
    /// A probe that was near enough, and has said hello. It wins by keeping up.
    Candidate,
    /// A probe after a halt. Only a witness that answers promptly has room for a backlog, and becomes a rival.
    Scout,
    /// Says no hello, and delivers actions. Its pong says that the witness has read them.
    Courier,
}

pub struct Link {
    pub id: LinkId,
    pub gateway: Gateway,
    role: Role,
    dialled_at: Ms,
    /// When it was last heard, or else opened.
    heard_at: Ms,
    /// How long it took to answer its hello.
    greeting_ms: Option<Ms>,
    /// Whether it has been heard again since.
    is_lively: bool,
    /// The last tick that it sent, or that its hello named.
    brought: i64,
    ties: i64,
    tied_at: Ms,
    pings: i64,
    pinged_at: Ms,
    /// The shortest so far.
    round_trip_ms: Ms,
    /// How many more witnesses are to be tried since this one said that it is crowded.
    crowded_tries: i64,
    /// How many connections its first such word has paid for, so that they need not wait for the budget.
    passes: Option<i64>,
    /// As the second link: its trial begins when it is opened, and again when it answers.
    trial_at: Ms,
    trial_ms: Ms,
    /// Since when it has been ahead of the own link without a break.
    ahead_since: Option<Ms>,
    has_own_kept_up: bool,
    /// Whether it gets a copy of each action, since the own link is silent or far behind.
    is_carrying: bool,
    /// Whether it has been asked for a proof that the world is full, and has sent none since.
    owes_proof: bool,
}

impl Link {
    fn verdict_at(&self) -> Ms {
        self.ahead_since.map_or(self.trial_at + self.trial_ms, |since| since + TRIAL_MS)
    }

    fn has_stream(&self) -> bool {
        matches!(self.role, Role::Rival | Role::Candidate)
    }

    fn use_pass(&mut self) {
        self.passes = self.passes.map(|passes| passes - 1);
    }

    fn ping(&mut self, now: Ms) -> Output {
        (self.pings, self.pinged_at) = (self.pings + 1, now);
        Output::Ping { link: self.id }
    }
}

pub struct Links {
    pub outputs: VecDeque<Output>,
    /// The own link is new, and has seen none of the actions.
    pub has_joined: bool,
    /// Why the last own link was closed.
    pub left_for: Why,
    pub choice: Choice,
    pub line: Line,
    tick_ms: Ms,
    finds_nearest: bool,
    luck: i64,
    own: Option<Link>,
    second: Option<Link>,
    dialled: u32,
    /// Set while the own link lets no action through. Any rival that is not behind is then better.
    blame: Option<Blame>,

    /// The newest tick: its number, when it came, whether it had no surroundings, and the boundary after it.
    pub newest: i64,
    newest_at: Option<Ms>,
    is_newest_bare: bool,
    due_at: Ms,
    /// Ticks in a row that were not timely, and the least age at which one of them came.
    late_ticks: i64,
    age_ms_least: Ms,
    /// The links that were given up since the newest tick.
    pub opinions: i64,
    /// The gateways that have said since then that they have no newer tick, or are not ready.
    stalled: BTreeSet<Gateway>,
    /// As each gateway last named it.
    pub seats: BTreeMap<Gateway, Option<WitnessId>>,
    /// Whether no tick has been timely since a halt.
    is_after_halt: bool,

    /// For every connection that is opened while the own witness talks.
    budget: Backoff,
    /// For every link that asks for ticks, be it paid from the budget or not.
    pace: Backoff,
    /// A silence does not wait for the budget.
    silences: Backoff,
    /// The links that were opened in turn for the same trouble, with no tick and no verdict between them.
    tries: i64,
    /// No tick is overdue before this.
    grace_until: Ms,
    /// The least by which the next tick has been late since the last rival.
    late_ms_least: Ms,
    /// Since the last rival that could tell how late the world is.
    timely_ticks: i64,
    /// The shortest time in which any witness has answered a hello.
    greeting_ms_least: Ms,
    /// How many more scouts may go, and when the next.
    scouts_due: i64,
    scout_at: Ms,
    couriers_due: i64,
    /// Whether one has gone since the last receipt.
    has_sent_courier: bool,
    /// The first gateway, until a courier has taken a join there.
    first_door: Option<Gateway>,
}

impl Links {
    pub fn new(settings: Settings, now: Ms) -> Self {
        let Settings { tick_ms, gateways, finds_nearest, luck, after } = settings;
        let share = |ms: Ms| ms - ms * luck / 4000;
        Self {
            outputs: VecDeque::new(),
            has_joined: false,
            left_for: Why::Lost,
            first_door: gateways.first().copied(),
            choice: Choice::new(gateways),
            line: Line::default(),
            tick_ms,
            finds_nearest,
            luck,
            own: None,
            second: None,
            dialled: 0,
            blame: None,
            newest: after,
            newest_at: None,
            is_newest_bare: false,
            due_at: now,
            late_ticks: 0,
            age_ms_least: NEVER,
            opinions: 0,
            stalled: BTreeSet::new(),
            seats: BTreeMap::new(),
            is_after_halt: false,
            budget: Backoff::new(24_000 + 24 * luck, 1, 10),
            pace: Backoff::new(share(1100), 1, 3),
            silences: Backoff::new(share(6500), 3, 30),
            tries: 0,
            grace_until: now,
            late_ms_least: 0,
            timely_ticks: MEMORY_TICKS,
            greeting_ms_least: NEVER,
            scouts_due: 0,
            scout_at: now,
            couriers_due: 0,
            has_sent_courier: false,
        }
    }

    pub fn add(&mut self, gateway: Gateway) {
        self.choice.add(gateway, self.luck);
        self.line.handle_new(gateway);
    }

    /// The own link, once it has answered.
    pub fn own(&self) -> Option<&Link> {
        self.own.as_ref().filter(|own| own.greeting_ms.is_some())
    }

    fn is_own(&self, id: LinkId) -> bool {
        self.own.as_ref().is_some_and(|own| own.id == id)
    }

    fn get(&mut self, id: LinkId) -> Option<&mut Link> {
        self.own.iter_mut().chain(&mut self.second).find(|link| link.id == id)
    }

    /// The second link, if it gets ticks.
    fn rival(&self) -> Option<&Link> {
        self.second.as_ref().filter(|second| second.has_stream())
    }

    pub fn is_silent(&self, now: Ms) -> bool {
        self.own().is_none_or(|own| now >= own.heard_at + SILENCE_MS)
    }

    /// Whether the actions that wait had better wait for the rival.
    pub fn is_moving(&self, now: Ms) -> bool {
        self.blame.is_some() && self.rival().is_some_and(|rival| now < rival.verdict_at())
    }

    fn ties(&self, now: Ms) -> i64 {
        self.own().filter(|own| now < own.tied_at + TIES_KEPT_MS).map_or(0, |own| own.ties)
    }

    /// The own link gets every action, even while a rival carries them too. Only so can it be blamed for any that is lost.
    pub fn submit(&mut self, action: ActionNumber) {
        let links = self.own.iter().chain(self.second.iter().filter(|second| second.is_carrying));
        self.outputs.extend(links.map(|link| Output::Submit { link: link.id, action }));
    }

    pub fn ask_full(&mut self, after: i64) {
        if let Some(own) = self.own.as_mut().filter(|it| it.greeting_ms.is_some() && !it.owes_proof)
        {
            own.owes_proof = true;
            self.outputs.push_back(Output::AskFull { link: own.id, after });
        }
    }

    pub fn handle_full(&mut self, id: LinkId, now: Ms) {
        self.handle_heard(id, now);
        self.get(id).into_iter().for_each(|link| link.owes_proof = false);
    }

    /// An overload delays recalls at every witness, and each move would begin the search anew.
    pub fn complain(&mut self) {
        self.set_blame(self.blame.or(Some(Blame::Slow)));
    }

    pub fn set_blame(&mut self, blame: Option<Blame>) {
        self.blame = blame.filter(|_| self.choice.count() > 1);
    }

    /// A run of bad witnesses must cost the player no tick. But if more have stalled than can well be bad, the world has
    /// halted, and no gateway could replay that to all its players at once.
    fn hello(&self, link: LinkId) -> Output {
        let is_halted = self.stalled.len() as i64 >= (self.choice.count() / 3 + 1).clamp(2, 8);
        Output::Hello { link, spare_ticks: if is_halted { 0 } else { SPARE_TICKS } }
    }

    pub fn handle_stalled(&mut self, id: LinkId) {
        let gateway = self.get(id).map(|link| link.gateway);
        self.stalled.extend(gateway);
    }

    pub fn handle_opened(&mut self, id: LinkId, sender: &mut Sender, now: Ms) {
        let (newest, hello) = (self.newest, self.hello(id));
        let Some(link) = self.get(id) else { return };
        link.brought = newest;
        let last = if link.has_stream() { hello } else { link.ping(now) };
        if link.role == Role::Courier {
            self.send_copies(id, sender, now);
        }
        self.outputs.push_back(last);
    }

    pub fn handle_heard(&mut self, id: LinkId, now: Ms) {
        // If the rival was stalled as well, the whole world has paused, and its backlog should be streamed only once.
        if self.own().is_some_and(|own| own.id == id)
            && self.is_silent(now)
            && let Some(rival) = self.rival()
            && rival.greeting_ms.unwrap_or(now - rival.heard_at) >= TRIAL_MS / 2
        {
            self.tie(true, now);
        }
        if let Some(link) = self.get(id).filter(|link| link.greeting_ms.is_some()) {
            (link.heard_at, link.is_lively) = (now, true);
        }
    }

    pub fn handle_status(&mut self, id: LinkId, newest: i64, sender: &mut Sender, now: Ms) {
        self.handle_heard(id, now);
        let Some(link) = self.get(id).filter(|link| link.has_stream()) else { return };
        let is_answer = link.greeting_ms.is_none();
        if is_answer {
            let greeting_ms = now - link.heard_at;
            (link.greeting_ms, link.heard_at, link.trial_at) = (Some(greeting_ms), now, now);
            self.greeting_ms_least = self.greeting_ms_least.min(greeting_ms);
        }
        if newest <= self.newest {
            self.handle_stalled(id);
        }
        let is_level = newest + 1 >= self.newest;
        if self.is_own(id) {
            if is_answer {
                self.join(now);
            }
        } else if self.own().is_none() {
            self.leave(Why::Silent, now);
        } else if is_level && self.blame.is_some() {
            // Where one witness swallows actions, a third of the others may too.
            self.couriers_due =
                self.couriers_due.max(i64::from(self.blame == Some(Blame::Swallowing)));
            self.leave(Why::Swallowing, now);
        } else if is_level && self.ties(now) >= TIES_MAX {
            self.leave_slow(now);
        } else if is_level && self.is_silent(now) {
            self.start_carrying(sender, now);
        }
    }

    pub fn handle_pong(&mut self, id: LinkId, now: Ms) {
        self.handle_heard(id, now);
        let wanted_ms = self.own().map_or(LONG_AGO, |own| match own.round_trip_ms {
            own_ms if own.crowded_tries > 0 => own_ms + NEAR_MS,
            own_ms => self.choice.wanted_ms(own_ms),
        });
        // After the last scout the client must rest, so the further behind it is, the less choosy.
        let spare_ms = if self.scouts_due == 0 { (now - self.due_at).max(0) / 8 } else { 0 };
        let (newest, prompt_ms) = (self.newest, self.greeting_ms_least + NEAR_MS + spare_ms);
        let Some(link) = self.get(id) else { return };
        link.round_trip_ms = link.round_trip_ms.min(now - link.pinged_at);
        let (gateway, round_trip_ms) = (link.gateway, link.round_trip_ms);
        let promotion = match link.role {
            Role::Probe if round_trip_ms <= wanted_ms => Some(Role::Candidate),
            Role::Scout if round_trip_ms <= prompt_ms => Some(Role::Rival),
            _ => None,
        };
        if let Some(role) = promotion {
            (link.role, link.brought) = (role, newest);
            (link.heard_at, link.trial_at) = (now, now);
            self.choice.send_back(gateway);
            self.outputs.push_back(self.hello(id));
        } else if !link.has_stream() {
            self.choice.round_trips_ms.insert(gateway, round_trip_ms);
            self.close_second();
        }
    }

    /// Takes a tick that no link has brought before, ahead of [`Self::handle_tick`]. Returns the time since the last.
    pub fn handle_news(&mut self, tick: i64, age_ms: Ms, is_bare: bool, now: Ms) -> Ms {
        let last_at = self.newest_at.replace(now);
        (self.newest, self.is_newest_bare) = (tick, is_bare);
        (self.tries, self.opinions, self.couriers_due) = (0, 0, 0);
        self.stalled.clear();
        self.due_at = now - age_ms + self.tick_ms;
        self.late_ms_least = self.late_ms_least.min(now - self.due_at);
        // While the client gains on the world, another witness would be no help. Being younger than the tick before is
        // no gain: a witness could send ticks in pairs, and fall behind for ever.
        let is_gaining = age_ms + self.tick_ms / 4 < self.age_ms_least;
        self.age_ms_least = match self.late_ticks {
            // A late first tick may have been the newest for a while.
            _ if last_at.is_none() && age_ms >= TIMELY_MS => NEVER,
            0 => age_ms,
            _ => self.age_ms_least.min(age_ms),
        };
        self.late_ticks = if age_ms < TIMELY_MS { 0 } else { self.late_ticks + 1 };
        let grace_ms = if is_gaining { TIMELY_MS } else { self.tick_ms / 2 };
        let granted = if age_ms < TIMELY_MS { now } else { self.grace_until };
        self.grace_until = granted.max(now + grace_ms);
        if age_ms < TIMELY_MS {
            (self.scouts_due, self.is_after_halt) = (0, false);
        } else if last_at.is_some_and(|at| now >= at + HALT_MS) {
            // Only those who waited the halt out at one witness were gathered there.
            let has_waited = self.own().is_some_and(|own| now >= own.trial_at + HALT_MS);
            self.scouts_due = if has_waited { SCOUTS } else { 0 };
            self.scout_at = now + 2 * TRIAL_MS - self.luck;
            self.silences.rest(SILENCES_FREE, now);
            self.is_after_halt = true;
            self.rest(now);
        }
        // Whoever logs in just after a stall can tell only by a slow greeting and an old first tick.
        let greeting_ms = self.own().and_then(|own| own.greeting_ms).unwrap_or(0);
        last_at.map_or(greeting_ms + age_ms, |at| now - at)
    }

    /// The wall clock may bring the next tick forward, since the monotonic one stands still while a device sleeps.
    pub fn handle_age(&mut self, age_ms: Ms, now: Ms) {
        self.due_at = self.due_at.min(now - age_ms + self.tick_ms);
    }

    /// A new tick was timely. No honest witness ignores actions for long in such a world, so copies go to two others.
    pub fn handle_timely(&mut self, sender: &Sender, now: Ms) {
        self.timely_ticks += 1;
        self.pace.handle_good_tick();
        self.silences.handle_good_tick();
        if sender.is_content(now) && self.own().is_none_or(|own| own.crowded_tries <= 0) {
            self.budget.handle_good_tick();
        }
        self.couriers_due = if sender.is_ignored() {
            2
        } else if sender.is_ignored_again() && self.budget.level(self.early_couriers_free()) < 0 {
            // A blamed witness's rival is one of the two.
            2 - i64::from(self.blame.is_some())
        } else {
            0
        };
    }

    /// A courier that has got through costs no try, or each censor in a run would use up two.
    pub fn handle_receipt(&mut self) {
        if std::mem::take(&mut self.has_sent_courier) {
            self.budget.refund();
        }
    }

    /// In an overload every witness is late and slow. A pause that runs already is not put off, or a cheat could do
    /// that for ever.
    pub fn handle_busy(&mut self, now: Ms) {
        if self.budget.level(DOUBTS_FREE) < 0 {
            self.budget.rest(DOUBTS_FREE, now);
        }
    }

    pub fn handle_tick(
        &mut self,
        id: LinkId,
        tick: i64,
        (is_news, is_bare): (bool, bool),
        sender: &mut Sender,
        now: Ms,
    ) {
        self.handle_heard(id, now);
        let Some(link) = self.get(id) else { return };
        let (gateway, is_first) = (link.gateway, std::mem::replace(&mut link.brought, tick) < 0);
        let is_own = self.is_own(id);
        if tick == self.newest && self.is_newest_bare && !is_bare {
            // This link's next tick would build on surroundings that the client has not taken. A cheat could shake off
            // every rival so. Hence a rival has tied, and one that has already won is asked again.
            if !is_own {
                return self.tie(false, now);
            }
            self.choice.bring_forward(gateway);
            return self.leave(Why::Stale, now);
        }
        // The other link's hello no longer says what the client holds.
        if is_news && !is_own && (is_first || is_bare) {
            self.leave_slow(now);
        } else if is_first && self.second.is_some() {
            self.tie(true, now);
        }
        self.compare(id, sender, now);
    }

    /// The link `id` has just sent a tick.
    fn compare(&mut self, id: LinkId, sender: &mut Sender, now: Ms) {
        let Some(own) = &self.own else { return };
        let lag = self.newest - own.brought;
        let is_timely = now < self.due_at - self.tick_ms + TIMELY_MS;
        let is_at_ease = lag == 0 && is_timely && self.blame.is_none();
        let Some(rival) = self.second.as_mut().filter(|second| second.has_stream()) else {
            if is_at_ease {
                self.search(now);
            }
            return;
        };
        rival.has_own_kept_up |= own.id == id;
        rival.ahead_since = (lag > 0).then(|| rival.ahead_since.unwrap_or(now));
        if rival.role == Role::Candidate {
            let is_prompt = self.newest_at.is_some_and(|at| now <= at + NEAR_MS);
            if rival.id == id && rival.brought == self.newest && is_prompt {
                let why = if own.crowded_tries > 0 { Why::Crowded } else { Why::Far };
                self.leave(self.blame.map_or(why, |_| Why::Swallowing), now);
            }
        } else if lag >= 2 {
            self.start_carrying(sender, now);
        } else if is_at_ease && self.ties(now) < TIES_MAX {
            self.tie(false, now);
        }
    }

    pub fn handle_wait(&mut self, id: LinkId, ahead: i64, return_ms: Ms, sender: &Sender, now: Ms) {
        let Some(gateway) = self.get(id).map(|link| link.gateway) else { return };
        self.handle_lost(id, false, now);
        if self.own().is_none() {
            // Only a gateway that is ready names a place.
            self.stalled.clear();
            self.line.handle_wait(gateway, ahead, return_ms, now);
            return;
        }
        // A full gateway has answered, so the next rival is no mere replacement, and waits for the budget.
        self.tries = 0;
        if sender.has_redirected() {
            // A join needs no place.
            self.couriers_due = 1;
        }
    }

    /// A witness and its relays stall together, so they have one opinion. A gateway that names no seat has its own.
    pub fn opinions_among(&self, gateways: &BTreeSet<Gateway>) -> usize {
        let seat = |&gateway| self.seats.get(&gateway).copied().flatten().ok_or(gateway);
        BTreeSet::from_iter(gateways.iter().map(seat)).len()
    }

    /// How many gateways must be heard for so many opinions, if there are that many.
    pub fn gateways_for(&self, opinions: i64) -> i64 {
        let echoes = self.stalled.len() - self.opinions_among(&self.stalled);
        self.choice.count().min(opinions + echoes as i64)
    }

    /// One witness that is not ready may only be starting.
    pub fn is_line_halted(&self) -> bool {
        self.line.best().is_some() && self.stalled.len() as i64 >= self.gateways_for(2).max(1)
    }

    /// Unlike a dead gateway, this one has paid for a handshake, and may be behind because of all who try it.
    pub fn handle_not_ready(&mut self, id: LinkId, now: Ms) {
        let Some(gateway) = self.get(id).map(|link| link.gateway) else { return };
        // A login that waits says that the world has halted, so it keeps its tries.
        if self.newest_at.is_some() {
            self.pace.spend(self.pace_free(), now);
        }
        self.handle_busy(now);
        self.line.handle_not_ready(gateway, now);
        self.choice.handle_not_ready(gateway);
    }

    pub fn handle_crowded(&mut self, id: LinkId, now: Ms) {
        self.handle_heard(id, now);
        let is_own = self.is_own(id);
        match self.get(id) {
            Some(link) if is_own || link.role == Role::Rival => {
                link.crowded_tries = CROWDED_TRIES;
                // In a full world every gateway says so at a hello, and each move would pay for the next.
                link.passes = link.passes.or(link.greeting_ms.map(|_| CROWDED_TRIES));
            }
            Some(_) => self.close_second(),
            None => {}
        }
    }

    pub fn handle_lost(&mut self, id: LinkId, has_lied: bool, now: Ms) {
        let Some(gateway) = self.get(id).map(|link| link.gateway) else { return };
        self.choice.round_trips_ms.insert(gateway, NEVER);
        if has_lied {
            self.choice.liars.insert(gateway);
        }
        if self.is_own(id) { self.leave(Why::Lost, now) } else { self.close_second() }
    }

    /// Ends a trial that is over. A rival stays for as long as neither link brings a tick.
    fn judge(&mut self, now: Ms) {
        let Some(second) = self.second.as_ref().filter(|it| now >= it.verdict_at()) else { return };
        // A rival that fell silent after its answer is no better, and a move would lose the own link's place.
        if second.ahead_since.is_some() || (second.is_lively && self.is_silent(now)) {
            self.leave_slow(now);
        } else if second.role != Role::Rival || (second.has_own_kept_up && self.blame.is_some()) {
            self.close_second();
        } else if second.has_own_kept_up {
            self.tie(true, now);
        }
    }

    fn start_carrying(&mut self, sender: &mut Sender, now: Ms) {
        if let Some(rival) = self.second.as_mut().filter(|rival| !rival.is_carrying) {
            rival.is_carrying = true;
            let id = rival.id;
            self.send_copies(id, sender, now);
        }
    }

    fn send_copies(&mut self, link: LinkId, sender: &mut Sender, now: Ms) {
        let copies = sender.copy(now).into_iter();
        self.outputs.extend(copies.map(|action| Output::Submit { link, action }));
    }

    /// A tie on a timely tick earns no rest, or a cheat would deliver whenever a rival is due, and be late in between.
    fn tie(&mut self, is_late: bool, now: Ms) {
        // If a witness that has room does no better, the world itself is behind.
        if self.rival().is_some_and(|rival| rival.pings > 0) {
            self.scouts_due = 0;
        }
        self.close_second();
        let ties = self.ties(now) + 1;
        if let Some(own) = &mut self.own {
            (own.ties, own.tied_at) = (ties, now);
        }
        self.tries = 0;
        if is_late {
            self.rest(now);
        }
    }

    /// The world or the player's line is slow, and a second stream would make it slower.
    fn rest(&mut self, now: Ms) {
        self.budget.rest(DOUBTS_FREE, now);
        self.late_ms_least = now - self.due_at;
    }

    fn leave_slow(&mut self, now: Ms) {
        self.rest(now);
        self.leave(if self.is_silent(now) { Why::Silent } else { Why::Stale }, now);
    }

    /// Closes the own link. The rival takes its place, if there is one.
    fn leave(&mut self, why: Why, now: Ms) {
        if self.rival().is_none() {
            self.close_second();
        }
        let old = std::mem::replace(&mut self.own, self.second.take())
            .expect("a rival needs an own link");
        self.outputs.push_back(Output::Close { link: old.id });
        (self.blame, self.left_for) = (None, why);
        self.opinions += 1;
        if old.greeting_ms.is_some() {
            self.outputs.push_back(Output::Left { gateway: old.gateway, why });
            match why {
                Why::Far => _ = self.choice.round_trips_ms.insert(old.gateway, old.round_trip_ms),
                Why::Crowded => _ = self.choice.round_trips_ms.insert(old.gateway, NEVER),
                _ => self.choice.handle_departure(old.gateway),
            }
        }
        self.join(now);
    }

    fn join(&mut self, now: Ms) {
        let Some(gateway) = self.own().map(|own| own.gateway) else { return };
        self.outputs.push_back(Output::Joined { gateway });
        self.choice.newcomers.remove(&gateway);
        (self.has_joined, self.tries, self.line) = (true, 0, Line::default());
        self.grace_until = now + if self.newest_at.is_some() { TRIAL_MS } else { 2 * TRIAL_MS };
    }

    fn close_second(&mut self) {
        let Some(second) = self.second.take() else { return };
        self.outputs.push_back(Output::Close { link: second.id });
        match (second.role, &mut self.own) {
            (Role::Rival, _) => self.opinions += 1,
            (Role::Probe | Role::Candidate, Some(own)) => own.crowded_tries -= 1,
            _ => {}
        }
    }
}
