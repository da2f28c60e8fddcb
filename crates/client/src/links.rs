//! Which witness to listen to.
//!
//! From one connection, a failed witness and a stalled world look alike. So a client that doubts its *own*
//! link keeps it, opens a *rival*, and takes each tick from whichever brings it first. The client moves only
//! on evidence: the own link closed or lied, stayed behind the rival, or let no action through.
//!
//! While all is well and the own witness is far, the second link is a *probe*: it says no hello, and times one ping.
//! A probe that is nearer becomes a rival, and takes over once it has also kept up with a tick.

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
/// The own link loses once it has been behind the rival for this long without a break. A shorter lead is a race.
const LEAD: Duration = Duration::from_secs(1);
/// How long a rival has to answer, and then again to do better. After a silence the first gets the longest, so
/// that one connection outlasts a pause of the whole world.
const TRIAL: Duration = Duration::from_secs(1);
const TRIAL_MAX: Duration = Duration::from_secs(3);
/// The backoff after each rival in a row. A third of the witnesses may be bad, so the first few follow at once.
const RESTS_MS: [u64; 9] = [0, 0, 0, 0, 0, 500, 1000, 3000, 6500];
/// Lateness opens no rival for this long after a sign that one witness is not its cause: a rival was no quicker, more
/// witnesses were tried than can be bad, or the client has just moved from a slow one. Rivals would only add to the
/// load, on the world or on the player's line.
const STAY_MS: u64 = 6500;
/// If a second rival is no quicker either, the world is slow. Then, for this long, ticks may be `TRIAL_MAX` later.
const PATIENT: Duration = Duration::from_secs(30);
/// A rival that was no quicker may have been the own witness's accomplice. So a link that such rivals have excused in
/// this many spells of lateness is left for the next rival that answers, until the last spell is `EXCUSES_KEPT` old.
const EXCUSES_MAX: u32 = 2;
const EXCUSES_KEPT: Duration = Duration::from_secs(600);
/// A rival that takes this long to answer was stalled too.
const SLOW_GREETING: Duration = Duration::from_millis(500);
/// The backoff starts afresh after this long without a rival.
const SETTLED: Duration = Duration::from_secs(15);
/// Refused connections cost little, and a third of the witnesses may be down.
const FAILURES_WITHOUT_WAIT: u32 = 6;
/// A busy moment delays one answer, so the own link gets this many pings before it counts as far.
const PINGS_MIN: u32 = 2;

pub struct Link {
    pub id: LinkId,
    pub gateway: Gateway,
    /// The tick that it must send next, once that is known.
    pub next: Option<Tick>,
    /// What its hello said.
    pub skip_from: Tick,
    /// When it was last heard, or else opened.
    heard_at: Instant,
    /// How long it took to answer its hello.
    greeting: Option<Duration>,
    /// It has been heard again since.
    is_lively: bool,
    /// A rival has been no quicker since this link's last timely tick.
    is_excused: bool,
    /// How many such spells have ended, and when the last one did.
    excuses: (u32, Instant),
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

    fn excuse_count(&self, now: Instant) -> u32 {
        if now < self.excuses.1 + EXCUSES_KEPT { self.excuses.0 } else { 0 }
    }

    fn ping(&mut self, now: Instant) -> Command {
        // Not from the client's seed, which a witness could guess, and then answer ahead of time.
        let number = rand::random();
        (self.ping, self.pings) = (Some((number, now)), self.pings + 1);
        Command::Send { link: self.id, frame: encode(&Request::Ping(number)).into() }
    }
}

/// Something that the client must act on.
pub enum Change {
    Left(Gateway, Trouble),
    Joined(Gateway),
    /// Actions now go to a witness that has seen none of them.
    Outlet,
}

pub struct Links {
    own: Option<Link>,
    rival: Option<Link>,
    /// Never beside a rival.
    probe: Option<Link>,
    finds_nearest: bool,
    /// The client's newest tick, and when it came.
    newest: (Tick, Instant),
    pub commands: VecDeque<Command>,
    pub changes: VecDeque<Change>,
    /// The link that actions go to: the own one, or a rival that is clearly in better health.
    outlet: Option<LinkId>,
    /// The own link lets no action through, so any rival that is not behind is better.
    is_swallowing: bool,
    /// Since when the rival has been ahead of the own link.
    behind_since: Option<Instant>,
    /// The rival that last led the own link by two ticks, and when. Once may be a race after a halt.
    outrun_by: Option<(LinkId, Instant)>,
    trial_ends_at: Instant,
    /// The own link has kept up with this rival: it sent a tick and was not outrun, or it broke a silence.
    has_kept_up: bool,
    stay_until: Instant,
    patient_until: Instant,
    /// Rivals that had nothing better since the last tick, and how many witnesses may be bad while the world goes on.
    opinions: usize,
    bad_max: usize,
    /// Rivals in a row, and when the last one ended.
    tries: usize,
    tried_at: Instant,
    /// Links that broke since the last timely tick.
    failures: u32,
    /// No link is opened before this.
    rest_until: Instant,
    choice: Choice,
    opened: u32,
    random: u64,
}

impl Links {
    pub fn new(order: Vec<Gateway>, finds_nearest: bool, bad_max: usize, seed: u64) -> Self {
        Self {
            own: None,
            rival: None,
            probe: None,
            finds_nearest,
            newest: Default::default(),
            commands: VecDeque::new(),
            changes: VecDeque::new(),
            outlet: None,
            is_swallowing: false,
            behind_since: None,
            trial_ends_at: Instant::default(),
            outrun_by: None,
            has_kept_up: false,
            stay_until: Instant::default(),
            patient_until: Instant::default(),
            opinions: 0,
            bad_max,
            tries: 0,
            tried_at: Instant::default(),
            failures: 0,
            rest_until: Instant::default(),
            choice: Choice::new(order),
            opened: 0,
            random: seed,
        }
    }

    pub fn gateway_count(&self) -> usize {
        self.choice.count()
    }

    pub fn get(&mut self, id: LinkId) -> Option<&mut Link> {
        self.own.iter_mut().chain(&mut self.rival).find(|link| link.id == id)
    }

    /// The own link, once it has answered.
    pub fn own(&self) -> Option<&Link> {
        self.own.as_ref().filter(|own| own.has_answered())
    }

    pub fn outlet(&self) -> Option<LinkId> {
        self.outlet
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.own().is_none_or(|own| now >= own.heard_at + SILENCE)
    }

    /// Whether the actions that wait had better wait for the rival.
    pub fn is_moving(&self) -> bool {
        self.is_swallowing && self.rival.is_some()
    }

    /// How many witnesses were tried in vain of late.
    pub fn attempts(&self) -> u64 {
        self.tries as u64 + u64::from(self.failures)
    }

    pub fn send(&mut self, link: LinkId, frame: impl Into<Bytes>) {
        self.commands.push_back(Command::Send { link, frame: frame.into() });
    }

    pub fn set_swallowing(&mut self, is_swallowing: bool) {
        self.is_swallowing = is_swallowing && self.gateway_count() > 1;
    }

    pub fn is_probe(&self, id: LinkId) -> bool {
        self.probe.as_ref().is_some_and(|probe| probe.id == id)
    }

    pub fn handle_probe_connected(&mut self, now: Instant) {
        self.commands.extend(self.probe.as_mut().map(|probe| probe.ping(now)));
    }

    /// Returns whether this made a rival of the probe, which must now say hello.
    pub fn handle_pong(&mut self, id: LinkId, number: u64, now: Instant) -> bool {
        let link = self.own.iter_mut().chain(&mut self.probe).find(|link| link.id == id);
        if let Some(link) = link
            && let Some((_, sent_at)) = link.ping.take_if(|(open, _)| *open == number)
        {
            link.round_trip = link.round_trip.min(now - sent_at);
        }
        let Some(probe) = self.probe.as_ref().filter(|probe| probe.id == id) else { return false };
        let own = self.own().map_or(Duration::ZERO, |own| own.round_trip);
        if own <= NEAR || !is_nearer(probe.round_trip, own) {
            self.choice.set_round_trip(probe.gateway, probe.round_trip);
            self.close_probe();
            return false;
        }
        self.choice.send_back(probe.gateway);
        self.rival = self.probe.take().map(|probe| Link { heard_at: now, ..probe });
        self.trial_ends_at = now + self.trial(now);
        true
    }

    pub fn handle_heard(&mut self, id: LinkId, now: Instant) {
        if self.own().is_some_and(|own| own.id == id) && self.is_silent(now) {
            let greeting = |rival: &Link| rival.greeting.unwrap_or(now - rival.heard_at);
            self.has_kept_up = true;
            if self.rival.as_ref().is_some_and(|rival| greeting(rival) >= SLOW_GREETING) {
                self.end_trial(now);
            }
        }
        if let Some(link) = self.get(id).filter(|link| link.has_answered()) {
            (link.heard_at, link.is_lively) = (now, true);
        }
    }

    /// `is_near` says that the witness claims to have about the client's last tick, or more.
    pub fn handle_status(&mut self, id: LinkId, is_near: bool, now: Instant) {
        let is_own = self.own.as_ref().is_some_and(|own| own.id == id);
        let Some(link) = self.get(id) else { return };
        if !link.has_answered() {
            (link.greeting, link.heard_at) = (Some(now - link.heard_at), now);
            let gateway = link.gateway;
            if is_own {
                self.changes.push_back(Change::Joined(gateway));
                self.set_outlet(id);
            } else {
                self.trial_ends_at = now + self.trial(now);
            }
        }
        if is_own {
            return;
        }
        if self.own().is_none() {
            self.promote(Trouble::Silent, now);
        } else if is_near && self.is_swallowing {
            self.promote(Trouble::Swallowing, now);
        } else if is_near && self.is_out_of_excuses(now) {
            self.promote(self.lateness(now), now);
        } else if is_near && self.is_silent(now) {
            self.set_outlet(id);
        }
    }

    /// A link has sent a tick, and `last` is the client's newest now.
    pub fn handle_tick(&mut self, id: LinkId, last: Tick, is_timely: bool, now: Instant) {
        let Some(own) = &self.own else { return };
        self.opinions = 0;
        if last > self.newest.0 {
            self.newest = (last, now);
        }
        if self.nearer_rival().is_some_and(|rival| rival.id == id && rival.next > Some(last))
            && now <= self.newest.1 + NEAR
        {
            let trouble = if self.is_swallowing { Trouble::Swallowing } else { Trouble::Far };
            self.leave(trouble);
            return self.replace_own();
        }
        let lag = last.saturating_add(1).since(own.next.unwrap_or(Tick(0)));
        let rival = self.rival.as_ref().map(|rival| rival.id);
        self.has_kept_up |= own.id == id && self.outrun_by.is_none_or(|(by, _)| Some(by) != rival);
        if lag == 0 {
            self.behind_since = None;
            if is_timely {
                self.failures = 0;
                let is_at_ease = !self.is_swallowing && self.nearer_rival().is_none();
                // This earns no backoff, or a cheat would deliver whenever a rival is due, and be late in between.
                if is_at_ease && !self.is_out_of_excuses(now) {
                    self.close_rival();
                }
                if is_at_ease && self.rival.is_none() {
                    self.search(now);
                }
                if let Some(own) = self.own.as_mut().filter(|own| own.is_excused) {
                    (own.is_excused, own.excuses) = (false, (own.excuse_count(now) + 1, now));
                }
            }
        } else if own.id != id {
            self.behind_since.get_or_insert(now);
            if lag >= 2 {
                self.set_outlet(id);
                let earlier = self.outrun_by.replace((id, now));
                if earlier.is_some_and(|(other, at)| other != id && now < at + SETTLED) {
                    self.promote(self.lateness(now), now);
                }
            }
        }
    }

    /// One step for each timely tick, so the search costs a slow or halted world nothing.
    fn search(&mut self, now: Instant) {
        if self.probe.as_ref().is_some_and(|probe| now >= probe.heard_at + TRIAL_MAX) {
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
            self.probe = Some(self.dial(gateway, now));
        }
    }

    /// The rival, if it is on trial for being near. No other rival has been pinged.
    fn nearer_rival(&self) -> Option<&Link> {
        self.rival.as_ref().filter(|rival| rival.pings > 0)
    }

    pub fn close_probe(&mut self) {
        self.commands.extend(self.probe.take().map(|probe| Command::Close { link: probe.id }));
    }

    /// Closes the other link, whose hello no longer says what the client holds.
    pub fn keep_only(&mut self, id: LinkId, now: Instant) {
        if self.rival.as_ref().is_some_and(|rival| rival.id == id) {
            self.promote(self.lateness(now), now);
        } else {
            self.end_trial(now);
        }
    }

    pub fn fail(&mut self, id: LinkId, trouble: Trouble, now: Instant) {
        let Some(link) = self.get(id) else { return };
        let (gateway, had_answered) = (link.gateway, link.has_answered());
        let is_own = self.own.as_ref().is_some_and(|own| own.id == id);
        let has_lied = matches!(trouble, Trouble::Lied(_));
        if has_lied {
            self.choice.handle_lie(gateway);
        }
        self.choice.pass_over(gateway);
        if is_own && had_answered {
            self.leave(trouble);
        } else if has_lied {
            self.changes.push_back(Change::Left(gateway, trouble));
        }
        if is_own {
            self.replace_own();
        } else {
            self.close_rival();
            self.opinions += 1;
        }
        self.failures += 1;
        // With a link that still answers, there is less hurry.
        let doublings_max = if self.own().is_some() { 6 } else { 4 };
        self.rest_until = match self.failures.checked_sub(FAILURES_WITHOUT_WAIT) {
            Some(beyond) => now + self.about(125 << beyond.min(doublings_max)),
            None => now,
        };
    }

    /// `overdue_at` is when the next tick will have taken too long.
    pub fn handle_timeout(&mut self, overdue_at: Instant, now: Instant) {
        if self.rival.is_some() && now >= self.verdict_at() {
            // A rival that fell silent after its answer is no better, and a move would lose the own link's place.
            let is_lively = self.rival.as_ref().is_some_and(|rival| rival.is_lively);
            if self.behind_since.is_some() || (is_lively && self.is_silent(now)) {
                self.promote(self.lateness(now), now);
            } else {
                self.end_trial(now);
            }
        }
        if self.rival.is_none() && now >= self.open_at(overdue_at) {
            self.open(now);
        }
    }

    pub fn poll_timeout(&self, overdue_at: Instant) -> Instant {
        if self.rival.is_some() { self.verdict_at() } else { self.open_at(overdue_at) }
    }

    fn verdict_at(&self) -> Instant {
        self.behind_since.map_or(self.trial_ends_at, |since| since + LEAD)
    }

    fn open_at(&self, overdue_at: Instant) -> Instant {
        self.rest_until.max(match &self.own {
            Some(own) if !own.has_answered() => own.heard_at + SILENCE,
            Some(own) if !self.is_swallowing => {
                let doubt_at = overdue_at.min(own.heard_at + SILENCE);
                doubt_at.max(self.stay_until).max(self.patient_until.min(doubt_at + TRIAL_MAX))
            }
            _ => Instant::default(),
        })
    }

    fn is_out_of_excuses(&self, now: Instant) -> bool {
        self.own().is_some_and(|own| own.excuse_count(now) >= EXCUSES_MAX)
    }

    fn lateness(&self, now: Instant) -> Trouble {
        if self.is_silent(now) { Trouble::Silent } else { Trouble::Stale }
    }

    fn trial(&self, now: Instant) -> Duration {
        // An overdue tick can open the rival just before the silence would.
        let follows_silence = self.tries == 0 && self.is_silent(now + SILENCE / 4);
        let least =
            if follows_silence || self.nearer_rival().is_some() { TRIAL_MAX } else { TRIAL };
        let greeting = self.own.as_ref().and_then(|own| own.greeting).unwrap_or_default();
        (4 * greeting).clamp(least, TRIAL_MAX)
    }

    fn open(&mut self, now: Instant) {
        if now >= self.tried_at + SETTLED {
            self.tries = 0;
        }
        let gateway = self.choice.next(self.own.as_ref().map(|own| own.gateway));
        self.close_probe();
        let link = self.dial(gateway, now);
        let place = if self.own.is_none() { &mut self.own } else { &mut self.rival };
        *place = Some(link);
        self.trial_ends_at = now + self.trial(now);
    }

    fn dial(&mut self, gateway: Gateway, now: Instant) -> Link {
        (self.opened, self.has_kept_up) = (self.opened + 1, false);
        let id = LinkId(self.opened);
        self.commands.push_back(Command::Connect { link: id, gateway });
        Link {
            id,
            gateway,
            next: None,
            skip_from: Tick(0),
            greeting: None,
            is_lively: false,
            is_excused: false,
            excuses: (0, now),
            heard_at: now,
            ping: None,
            pings: 0,
            round_trip: Duration::MAX,
        }
    }

    fn leave(&mut self, trouble: Trouble) {
        let Some((gateway, round_trip)) = self.own().map(|own| (own.gateway, own.round_trip))
        else {
            return;
        };
        self.changes.push_back(Change::Left(gateway, trouble));
        if trouble == Trouble::Far {
            self.choice.set_round_trip(gateway, round_trip);
        } else {
            self.choice.handle_departure(gateway);
        }
    }

    fn promote(&mut self, trouble: Trouble, now: Instant) {
        let was_slow = self.own().is_some() && trouble != Trouble::Swallowing;
        self.leave(trouble);
        self.replace_own();
        self.rest(was_slow, now);
    }

    fn replace_own(&mut self) {
        let old = std::mem::replace(&mut self.own, self.rival.take());
        self.commands.extend(old.map(|old| Command::Close { link: old.id }));
        self.opinions = 0;
        (self.is_swallowing, self.behind_since, self.outrun_by) = (false, None, None);
        match self.own().map(|own| (own.id, own.gateway)) {
            Some((id, gateway)) => {
                self.changes.push_back(Change::Joined(gateway));
                self.set_outlet(id);
            }
            None => self.outlet = None,
        }
    }

    fn end_trial(&mut self, now: Instant) {
        if self.nearer_rival().is_some() {
            self.close_rival();
        } else if self.rival.is_some() {
            self.close_rival();
            self.opinions += 1;
            if let Some(own) = &mut self.own {
                own.is_excused = true;
            }
            if self.has_kept_up && self.tries > 0 {
                self.patient_until = now + PATIENT;
            }
            self.rest(self.has_kept_up || self.opinions >= self.bad_max, now);
        }
    }

    /// What went to the rival is not sent again: it is probably in that witness's lane.
    fn close_rival(&mut self) {
        self.commands.extend(self.rival.take().map(|rival| Command::Close { link: rival.id }));
        (self.outlet, self.behind_since) = (self.own().map(|own| own.id), None);
    }

    fn set_outlet(&mut self, id: LinkId) {
        if self.outlet.replace(id) != Some(id) {
            self.changes.push_back(Change::Outlet);
        }
    }

    fn rest(&mut self, stays: bool, now: Instant) {
        if stays {
            self.stay_until = now + self.about(STAY_MS);
        }
        self.tries = (self.tries + 1).min(RESTS_MS.len() - 1);
        (self.tried_at, self.rest_until) = (now, now + self.about(RESTS_MS[self.tries]));
    }

    /// Up to a quarter less than `wait_ms`, so that clients fall out of step.
    fn about(&mut self, wait_ms: u64) -> Duration {
        Duration::from_millis(wait_ms - self.up_to(wait_ms / 4))
    }

    pub fn up_to(&mut self, most: u64) -> u64 {
        self.random = self.random.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(0x1234_5677);
        (self.random >> 33) % (most + 1)
    }
}
