//! Which witness to listen to.
//!
//! From one connection, a failed witness and a stalled world look alike. So a client that doubts its *own* link keeps
//! it, opens a *rival*, and takes each tick from whichever brings it first. A rival that brings nothing is replaced.
//! The client moves when the own link closes, lies, stays behind the rival or lets no action through. If the own link
//! keeps up, that is a *tie* and the rival is closed, but the third rival in a row wins unless it is behind.
//!
//! Every connection that trouble causes is paid for from one [`Budget`], which bounds what players add to that trouble.
//! But earlier trouble may have used that up, so a client that gets no tick at all asks on without it, more slowly.
//!
//! The second link can also be a *probe*, which says no hello and so gets no ticks. A probe times one ping to a witness
//! that may be nearer, or carries swallowed actions to one more witness.

use crate::{
    Gateway, Instant, Lie,
    choice::{Choice, NEAR, is_nearer},
};
use bytes::Bytes;
use hollowmere_protocol::{
    Tick,
    api::{Goodbye, HEARTBEAT_MS, Request},
    encode,
};
use std::{collections::VecDeque, time::Duration};

/// Names one connection. Ids are never used again, so news of a closed one is simply ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u32);

/// I/O for the caller to do. At most two links are open at a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// To be answered with `handle_connected` or `handle_closed`.
    Connect {
        link: LinkId,
        gateway: Gateway,
    },
    /// One binary frame, only ever on a connected link.
    Send {
        link: LinkId,
        frame: Bytes,
    },
    Close {
        link: LinkId,
    },
}

/// Why a client left a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error("the connection was lost")]
    Closed,
    #[error("it fell silent")]
    Silent,
    #[error("another witness had newer ticks")]
    Stale,
    #[error("another witness was nearer")]
    Far,
    #[error("actions sent to it got no receipt")]
    Swallowing,
    #[error("it held back the surroundings")]
    Withholding,
    #[error("{0}")]
    Goodbye(Goodbye),
    #[error("it lied: {0}")]
    Lied(Lie),
}

const SILENCE: Duration = Duration::from_millis(HEARTBEAT_MS + 500);
/// How long a rival has to answer, then again to bring a tick, and how long it must stay ahead to win.
const TRIAL: Duration = Duration::from_secs(1);
/// The first rival after a silence gets this long, so that one connection outlasts a short pause of the whole world.
const TRIAL_MAX: Duration = Duration::from_secs(3);
/// After a tie on late ticks or a move from a slow witness, lateness opens no rival for this long. The world or the
/// player's line is slow, and a second stream would make it slower.
const STAY: Duration = Duration::from_millis(6500);
/// A tie may have been staged with an accomplice, so a link gets only this many, each within `TIES_KEPT` of the last.
const TIES_MAX: u32 = 2;
const TIES_KEPT: Duration = Duration::from_secs(120);
/// A client that no witness answers tries this often, whatever its budget.
const RETRY: Duration = Duration::from_secs(2);
/// So many other witnesses are asked in each halt, whatever the budget.
const OPINIONS: u32 = 3;
/// A client that has not caught up so long after a halt asks one more witness, however it gains.
const CATCH_UP: Duration = Duration::from_millis(1300);
/// A busy moment delays one answer, so the own link gets this many pings before it counts as far.
const PINGS_MIN: u32 = 2;

/// A token bucket of connections.
struct Budget {
    capacity: u32,
    full_at: Instant,
}

impl Budget {
    /// If a third of 64 witnesses are bad, one client in 90,000 meets the own one and this many more in a row.
    /// One in 5,000 meets more than the six that doubt alone pays for, and then waits 12 s for the next.
    const CAPACITY_MAX: u32 = 8;
    /// The time that earns one connection. In a halt or an overload nothing else does.
    const PRICE: Duration = Duration::from_secs(12);
    /// So long without a tick is a halt.
    const HALT: Duration = Duration::from_secs(6);
    /// Ten ticks in which all is well earn one as well.
    const TICKS_PER_CONNECTION: u32 = 10;

    /// A halt is no reason to ask the same few witnesses again and again.
    fn new(gateway_count: usize) -> Self {
        let capacity = (gateway_count as u32).clamp(Self::CAPACITY_MAX / 2, Self::CAPACITY_MAX);
        Self { capacity, full_at: Instant::default() }
    }

    /// From when `count` connections can be paid for.
    fn holds_at(&self, count: u32) -> Instant {
        self.full_at - Self::PRICE * (self.capacity - count)
    }

    /// Half of the budget is kept for changing witness.
    fn has_spare_at(&self) -> Instant {
        self.holds_at(self.capacity / 2)
    }

    /// The last quarter is kept for a witness that ticks on and lets no action through. A halt would
    /// use up all the rest, and must not leave the player with a censor.
    fn pays_for_doubt_at(&self) -> Instant {
        self.holds_at(1 + self.capacity / 4)
    }

    fn spend(&mut self, now: Instant) {
        self.full_at = (self.full_at.max(now) + Self::PRICE).min(now + Self::PRICE * self.capacity);
    }

    fn handle_tick(&mut self) {
        self.full_at = self.full_at - Self::PRICE / Self::TICKS_PER_CONNECTION;
    }

    /// However many witnesses turned the login away, play begins with the whole budget.
    fn handle_login(&mut self) {
        self.full_at = Instant::default();
    }

    /// A halt uses the budget up, and gathers the players at the witnesses that stayed up. So its end
    /// pays for one doubt, or they could not leave one that has more than it can serve.
    fn handle_halt_over(&mut self, now: Instant) {
        self.full_at = self.full_at - (self.pays_for_doubt_at().max(now) - now);
    }
}

pub struct Link {
    pub id: LinkId,
    pub gateway: Gateway,
    /// The tick that it must send next, once that is known.
    pub next: Option<Tick>,
    /// What its hello said.
    pub skip_from: Tick,
    pub packing: hollowmere_protocol::packed::Packing,
    /// When it was last heard, or else opened.
    heard_at: Instant,
    /// How long it took to answer its hello.
    greeting: Option<Duration>,
    /// Whether it has been heard again since.
    is_lively: bool,
    /// How many ties it has had, and when they will be forgotten.
    ties: u32,
    ties_kept_until: Instant,
    /// The number of the open ping, and when it was sent.
    ping: Option<(u64, Instant)>,
    pings: u32,
    /// The shortest so far. `Duration::MAX` until a ping is answered.
    round_trip: Duration,
}

impl Link {
    pub fn has_answered(&self) -> bool {
        self.greeting.is_some()
    }

    fn tie_count(&self, now: Instant) -> u32 {
        if now < self.ties_kept_until { self.ties } else { 0 }
    }

    fn ping(&mut self, now: Instant) -> Command {
        // Not from the client's seed, which a witness could guess, and then answer ahead of time.
        let number = rand::random();
        self.ping = Some((number, now));
        self.pings += 1;
        Command::Send { link: self.id, frame: encode(&Request::Ping(number)).into() }
    }
}

struct Rival {
    link: Link,
    trial: Duration,
    trial_ends_at: Instant,
    /// Since when it has been ahead of the own link without a break.
    ahead_since: Option<Instant>,
    /// Whether the own link has sent a tick during the trial, and whether the rival has.
    has_own_kept_up: bool,
    has_begun: bool,
    /// Whether it gets a copy of each action, since the own link is silent or far behind.
    is_carrying: bool,
}

impl Rival {
    fn new(link: Link, trial: Duration) -> Self {
        let trial_ends_at = link.heard_at + trial;
        Self {
            link,
            trial,
            trial_ends_at,
            ahead_since: None,
            has_own_kept_up: false,
            has_begun: false,
            is_carrying: false,
        }
    }

    fn verdict_at(&self) -> Instant {
        self.ahead_since.map_or(self.trial_ends_at, |since| since + TRIAL)
    }

    /// Whether it is on trial for being near. No other rival has been pinged.
    fn is_nearer(&self) -> bool {
        self.link.pings > 0
    }
}

struct Probe {
    link: Link,
    /// Whether it only delivers actions. Its pong then says that the witness has read them.
    is_carrying: bool,
}

/// Something that the client must act on.
pub enum Change {
    Left(Gateway, Trouble),
    /// The own link is new. Every action that is on its way must be sent to it.
    Joined(Gateway),
    /// This rival is to get a copy of every action that is on its way.
    Carrying(LinkId),
}

pub struct Links {
    own: Option<Link>,
    rival: Option<Rival>,
    /// Never beside a rival.
    probe: Option<Probe>,
    finds_nearest: bool,
    /// The client's newest tick, and when it came.
    newest: (Tick, Instant),
    pub commands: VecDeque<Command>,
    pub changes: VecDeque<Change>,
    /// Set while the own link lets no action through. Any rival that is not behind is then better.
    blame: Option<Blame>,
    budget: Budget,
    /// When trouble last opened a connection.
    opened_at: Option<Instant>,
    /// How many it has opened since the newest tick.
    tries: u32,
    stay_until: Instant,
    /// After a halt, until a tick is timely or another witness is asked.
    catch_up_by: Option<Instant>,
    choice: Choice,
    opened: u32,
    /// This client's share of the longest waits, from 3/4 to 1, so that clients fall out of step.
    haste: f32,
}

/// How a witness lets no action through.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Blame {
    /// An honest witness can do the same: it refuses actions, or delivers them late.
    Overloaded,
    Swallowing,
}

impl Links {
    /// `luck` is a random number from 0 to 1.
    pub fn new(order: Vec<Gateway>, finds_nearest: bool, luck: f32) -> Self {
        Self {
            own: None,
            rival: None,
            probe: None,
            finds_nearest,
            newest: Default::default(),
            commands: VecDeque::new(),
            changes: VecDeque::new(),
            blame: None,
            budget: Budget::new(order.len()),
            opened_at: None,
            tries: 0,
            stay_until: Instant::default(),
            catch_up_by: None,
            choice: Choice::new(order),
            opened: 0,
            haste: 1.0 - luck / 4.0,
        }
    }

    pub fn gateway_count(&self) -> usize {
        self.choice.count()
    }

    /// Whether as many other witnesses as a halt calls for have had their turn since the newest tick.
    pub fn has_tried_others(&self) -> bool {
        let wanted = OPINIONS.min((self.gateway_count() as u32).saturating_sub(1));
        self.tries.saturating_sub(self.rival.is_some().into()) >= wanted
    }

    pub fn add_gateway(&mut self, gateway: Gateway) {
        self.choice.add(gateway);
    }

    /// The caller must open no link afterwards.
    pub fn close_all(&mut self) {
        self.close_probe();
        self.close_rival();
        self.commands.extend(self.own.take().map(|own| Command::Close { link: own.id }));
    }

    pub fn get(&mut self, id: LinkId) -> Option<&mut Link> {
        let rival = self.rival.as_mut().map(|rival| &mut rival.link);
        self.own.iter_mut().chain(rival).find(|link| link.id == id)
    }

    /// The own link, once it has answered.
    pub fn own(&self) -> Option<&Link> {
        self.own.as_ref().filter(|own| own.has_answered())
    }

    pub fn is_own(&self, id: LinkId) -> bool {
        self.own.as_ref().is_some_and(|own| own.id == id)
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.own().is_none_or(|own| now >= own.heard_at + SILENCE)
    }

    /// A new tick was timely, and no action has been in trouble of late.
    pub fn handle_calm_tick(&mut self) {
        self.budget.handle_tick();
    }

    /// Whether the actions that wait had better wait for the rival.
    pub fn is_moving(&self, now: Instant) -> bool {
        self.blame.is_some() && self.rival.as_ref().is_some_and(|rival| now < rival.verdict_at())
    }

    pub fn send(&mut self, link: LinkId, frame: impl Into<Bytes>) {
        self.commands.push_back(Command::Send { link, frame: frame.into() });
    }

    /// The own link gets every action, even while a rival carries them too. Only so can it be blamed for any that is lost.
    pub fn submit(&mut self, frame: Bytes) -> bool {
        let Some(own) = self.own().map(|own| own.id) else { return false };
        if let Some(rival) = self.rival.as_ref().filter(|rival| rival.is_carrying) {
            self.send(rival.link.id, frame.clone());
        }
        self.send(own, frame);
        true
    }

    pub fn set_blame(&mut self, blame: Option<Blame>) {
        self.blame = blame.filter(|_| self.gateway_count() > 1);
    }

    pub fn is_probe(&self, id: LinkId) -> bool {
        self.probe.as_ref().is_some_and(|probe| probe.link.id == id)
    }

    /// `copies` is called only for a probe that carries actions.
    pub fn handle_probe_connected(&mut self, copies: impl FnOnce() -> Vec<Bytes>, now: Instant) {
        let Some(Probe { link, is_carrying }) = &mut self.probe else { return };
        if *is_carrying {
            self.commands
                .extend(copies().into_iter().map(|frame| Command::Send { link: link.id, frame }));
        }
        self.commands.push_back(link.ping(now));
    }

    /// Returns whether this made a rival of the probe, which must now say hello.
    pub fn handle_pong(&mut self, id: LinkId, number: u64, now: Instant) -> bool {
        let probe = self.probe.as_mut().map(|probe| &mut probe.link);
        if let Some(link) = self.own.iter_mut().chain(probe).find(|link| link.id == id)
            && let Some((_, sent_at)) = link.ping.take_if(|(open, _)| *open == number)
        {
            link.round_trip = link.round_trip.min(now - sent_at);
        }
        let Some(Probe { link, is_carrying }) = self.probe.take_if(|probe| probe.link.id == id)
        else {
            return false;
        };
        let own = self.own().map_or(Duration::ZERO, |own| own.round_trip);
        if is_carrying || own <= NEAR || !is_nearer(link.round_trip, own) {
            self.choice.set_round_trip(link.gateway, link.round_trip);
            self.commands.push_back(Command::Close { link: id });
            return false;
        }
        self.choice.send_back(link.gateway);
        self.rival = Some(Rival::new(Link { heard_at: now, ..link }, TRIAL_MAX));
        true
    }

    pub fn handle_heard(&mut self, id: LinkId, now: Instant) {
        // If the rival was stalled as well, the whole world has paused, and its backlog should be streamed only once.
        if self.own().is_some_and(|own| own.id == id)
            && self.is_silent(now)
            && let Some(Rival { link, .. }) = &self.rival
            && link.greeting.unwrap_or(now - link.heard_at) >= TRIAL / 2
        {
            self.tie(true, now);
        }
        if let Some(link) = self.get(id).filter(|link| link.has_answered()) {
            link.heard_at = now;
            link.is_lively = true;
        }
    }

    /// `is_level` says that the witness claims to have about the client's last tick, or more.
    pub fn handle_status(&mut self, id: LinkId, is_level: bool, now: Instant) {
        let Some(link) = self.get(id) else { return };
        if !link.has_answered() {
            link.greeting = Some(now - link.heard_at);
            link.heard_at = now;
            let gateway = link.gateway;
            match &mut self.rival {
                Some(rival) if rival.link.id == id => rival.trial_ends_at = now + rival.trial,
                _ => self.changes.push_back(Change::Joined(gateway)),
            }
        }
        if self.is_own(id) {
            return;
        }
        if self.own().is_none() {
            self.move_on(Trouble::Silent);
        } else if is_level && self.blame.is_some() {
            self.leave_blamed(now);
        } else if is_level && self.is_out_of_ties(now) {
            self.leave_slow(now);
        } else if is_level && self.is_silent(now) {
            self.start_carrying();
        }
    }

    /// A link has sent a tick, and `last` is the client's newest now.
    pub fn handle_tick(&mut self, id: LinkId, last: Tick, is_timely: bool, now: Instant) {
        let Some(own) = &self.own else { return };
        if last > self.newest.0 {
            if self.newest.0 == Tick(0) {
                self.budget.handle_login();
            } else if now >= self.newest.1 + Budget::HALT {
                self.budget.handle_halt_over(now);
                self.catch_up_by = Some(now + CATCH_UP.mul_f32(self.haste));
            }
            (self.newest, self.tries) = ((last, now), 0);
        }
        self.catch_up_by.take_if(|_| is_timely);
        let lag = last.saturating_add(1).since(own.next.unwrap_or_default());
        let is_at_ease = lag == 0 && is_timely && self.blame.is_none();
        if let Some(rival) = &mut self.rival {
            let is_abreast = rival.link.next > Some(last) && now <= self.newest.1 + NEAR;
            rival.has_own_kept_up |= own.id == id;
            rival.has_begun |= own.id != id;
            rival.ahead_since = (lag > 0).then(|| rival.ahead_since.unwrap_or(now));
            if rival.is_nearer() {
                if rival.link.id == id && is_abreast {
                    let trouble = self.blame.map_or(Trouble::Far, |_| Trouble::Swallowing);
                    self.move_on(trouble);
                }
            } else if lag >= 2 {
                self.start_carrying();
            } else if is_at_ease && !self.is_out_of_ties(now) {
                self.tie(false, now);
            }
        } else if is_at_ease {
            self.search(now);
        }
    }

    /// One step for each timely tick, so the search costs a slow or halted world nothing.
    fn search(&mut self, now: Instant) {
        if self.probe.as_ref().is_some_and(|probe| now >= probe.link.heard_at + TRIAL_MAX) {
            self.close_probe();
        }
        if !self.finds_nearest || !self.choice.handle_timely_tick() {
            return;
        }
        let Some(own) = self.own.as_mut().filter(|own| own.round_trip > NEAR) else { return };
        let Some(gateway) = self.choice.worth_probing(own.gateway, own.round_trip) else { return };
        self.commands.push_back(own.ping(now));
        if own.pings > PINGS_MIN && self.probe.is_none() {
            self.choice.handle_probe(gateway);
            self.probe = Some(Probe { link: self.dial(gateway, now), is_carrying: false });
        }
    }

    pub fn close_probe(&mut self) {
        self.commands.extend(self.probe.take().map(|probe| Command::Close { link: probe.link.id }));
    }

    /// Closes the other link, whose hello no longer says what the client holds.
    pub fn keep_only(&mut self, id: LinkId, now: Instant) {
        if !self.is_own(id) {
            self.leave_slow(now);
        } else if self.rival.is_some() {
            self.tie(true, now);
        }
    }

    /// A tick without surroundings has come first on this link. The own link has a head start, so this ends the trial
    /// only of a rival that has sent a tick too.
    pub fn handle_bare_tick(&mut self, id: LinkId, now: Instant) {
        if self.rival.as_ref().is_some_and(|rival| rival.has_begun || rival.link.id == id) {
            self.keep_only(id, now);
        }
    }

    /// This link must be closed, since another was quicker with a tick without its surroundings. A cheat could shake
    /// off every rival so. Hence a rival has tied, and one that has already won is asked again.
    pub fn handle_outrun(&mut self, id: LinkId, now: Instant) {
        match self.own.as_ref().filter(|own| own.id == id) {
            Some(own) => self.choice.bring_forward(own.gateway),
            None => self.tie(false, now),
        }
    }

    pub fn fail(&mut self, id: LinkId, trouble: Trouble) {
        let Some(link) = self.get(id) else { return };
        let (gateway, had_answered) = (link.gateway, link.has_answered());
        if matches!(trouble, Trouble::Lied(_)) {
            self.choice.handle_lie(gateway);
            if !(self.is_own(id) && had_answered) {
                self.changes.push_back(Change::Left(gateway, trouble));
            }
        }
        self.choice.pass_over(gateway);
        if self.is_own(id) { self.move_on(trouble) } else { self.close_rival() }
    }

    /// `overdue_at` is when the next tick will have taken too long.
    pub fn handle_timeout(&mut self, overdue_at: Instant, now: Instant) {
        if let Some(rival) = self.rival.as_ref().filter(|rival| now >= rival.verdict_at()) {
            // A rival that fell silent after its answer is no better, and a move would lose the own link's place.
            if rival.ahead_since.is_some() || (rival.link.is_lively && self.is_silent(now)) {
                self.leave_slow(now);
            } else if rival.is_nearer() || (rival.has_own_kept_up && self.blame.is_some()) {
                self.close_rival();
            } else if rival.has_own_kept_up {
                self.tie(true, now);
            }
        }
        if now >= self.open_at(overdue_at) {
            self.open(now);
        }
    }

    /// Never earlier than `now` after a call of [`Self::handle_timeout`] at that time.
    pub fn poll_timeout(&self, overdue_at: Instant, now: Instant) -> Instant {
        let verdict_at = self.rival.as_ref().map(Rival::verdict_at).filter(|&at| at > now);
        verdict_at.unwrap_or_else(|| self.open_at(overdue_at))
    }

    /// A rival that has brought nothing stays until the next can be paid for. In a halt it costs only heartbeats.
    fn open_at(&self, overdue_at: Instant) -> Instant {
        let paid_at = self.budget.pays_for_doubt_at();
        let wanted_at = match (&self.own, self.own()) {
            (_, Some(_)) if self.blame.is_some() => self.budget.holds_at(1),
            (_, Some(own)) => {
                let late_at = overdue_at.min(own.heard_at + SILENCE).max(self.stay_until);
                late_at.min(self.catch_up_by.unwrap_or(Instant::MAX)).max(paid_at)
            }
            (own, None) => {
                let retry_at = self.opened_at.unwrap_or_default() + RETRY.mul_f32(self.haste);
                let silent_at = own.as_ref().map(|own| own.heard_at + SILENCE);
                paid_at.min(retry_at).max(silent_at.unwrap_or_default())
            }
        };
        let wanted_at = wanted_at.min(self.starved_at().max(overdue_at));
        wanted_at.max(self.rival.as_ref().map(Rival::verdict_at).unwrap_or_default())
    }

    /// When a client that gets no tick asks the next witness, whatever its budget and its stay. What looks like a halt
    /// may be a witness that is cut off, so it seeks a second that answers, and will bring the next tick unasked.
    fn starved_at(&self) -> Instant {
        let Some(own) = self.own() else { return Instant::MAX };
        let pause = match &self.rival {
            _ if self.tries < OPINIONS => Duration::ZERO,
            Some(rival) if own.heard_at < rival.link.heard_at + SILENCE => Budget::PRICE,
            _ => RETRY.mul_f32(self.haste),
        };
        (self.newest.1 + Budget::HALT).max(self.opened_at.unwrap_or_default() + pause)
    }

    fn open(&mut self, now: Instant) {
        // An overdue tick can open the rival just before the silence would.
        let follows_silence = self.own().is_some_and(|own| {
            self.opened_at <= Some(own.heard_at) && self.is_silent(now + SILENCE / 2)
        });
        // A slow line needs longer for any witness.
        let greeting = self.own().and_then(|own| own.greeting).unwrap_or_default();
        let trial =
            if follows_silence { TRIAL_MAX } else { (4 * greeting).clamp(TRIAL, TRIAL_MAX) };
        self.catch_up_by = None;
        self.close_probe();
        self.close_rival();
        let link = self.dial_next(now);
        match self.own {
            Some(_) => self.rival = Some(Rival::new(link, trial)),
            None => self.own = Some(link),
        }
    }

    /// The login is free.
    fn dial_next(&mut self, now: Instant) -> Link {
        if self.opened_at.replace(now).is_some() {
            self.budget.spend(now);
            self.tries = self.tries.saturating_add(1);
        }
        let gateway = self.choice.next(self.own.as_ref().map(|own| own.gateway));
        self.dial(gateway, now)
    }

    fn dial(&mut self, gateway: Gateway, now: Instant) -> Link {
        self.opened += 1;
        let id = LinkId(self.opened);
        self.commands.push_back(Command::Connect { link: id, gateway });
        Link {
            id,
            gateway,
            next: None,
            skip_from: Tick(0),
            packing: Default::default(),
            heard_at: now,
            greeting: None,
            is_lively: false,
            ties: 0,
            ties_kept_until: now,
            ping: None,
            pings: 0,
            round_trip: Duration::MAX,
        }
    }

    fn start_carrying(&mut self) {
        if let Some(rival) = self.rival.as_mut().filter(|rival| !rival.is_carrying) {
            rival.is_carrying = true;
            self.changes.push_back(Change::Carrying(rival.link.id));
        }
    }

    fn is_out_of_ties(&self, now: Instant) -> bool {
        self.own().is_some_and(|own| own.tie_count(now) >= TIES_MAX)
    }

    /// A tie on a timely tick earns no stay, or a cheat would deliver whenever a rival is due, and be late in between.
    fn tie(&mut self, is_late: bool, now: Instant) {
        self.close_rival();
        if let Some(own) = &mut self.own {
            own.ties = own.tie_count(now) + 1;
            own.ties_kept_until = now + TIES_KEPT;
        }
        if is_late {
            self.stay_until = now + STAY.mul_f32(self.haste);
        }
    }

    fn leave_slow(&mut self, now: Instant) {
        if self.own().is_some() {
            self.stay_until = now + STAY.mul_f32(self.haste);
        }
        self.move_on(if self.is_silent(now) { Trouble::Silent } else { Trouble::Stale });
    }

    /// Where one witness swallows actions, a third of the others may too, and each would cost the player two more
    /// ticks. So a probe takes the actions to one more at once.
    fn leave_blamed(&mut self, now: Instant) {
        let hedges = self.blame == Some(Blame::Swallowing);
        self.move_on(Trouble::Swallowing);
        if hedges && now >= self.budget.has_spare_at() {
            self.probe = Some(Probe { link: self.dial_next(now), is_carrying: true });
        }
    }

    /// Closes the own link. The rival takes its place, if there is one.
    fn move_on(&mut self, trouble: Trouble) {
        let rival = self.rival.take().map(|rival| rival.link);
        let old = std::mem::replace(&mut self.own, rival).expect("a rival needs an own link");
        self.commands.push_back(Command::Close { link: old.id });
        self.blame = None;
        if old.has_answered() {
            self.changes.push_back(Change::Left(old.gateway, trouble));
            match trouble {
                Trouble::Far => self.choice.set_round_trip(old.gateway, old.round_trip),
                _ => self.choice.handle_departure(old.gateway),
            }
        }
        self.changes.extend(self.own().map(|own| Change::Joined(own.gateway)));
    }

    fn close_rival(&mut self) {
        self.commands.extend(self.rival.take().map(|rival| Command::Close { link: rival.link.id }));
    }
}
