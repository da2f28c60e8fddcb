//! The client's logic, with no socket, clock or thread.

use crate::{
    CertificateCache, Command, Gateway, Instant, Lie, LinkId, Now, Seen, Trouble, UnixMs,
    links::Links, pace::Pace, pending::Pending,
};
use bytes::Bytes;
use hollowmere_protocol::{
    Action, Fate, Founding, Tick,
    api::{self, Follow, Hello, Refusal, Reply, Request, Resume, Update},
    decode, encode,
    keys::SecretKey,
};
use hollowmere_rules::Citizen;
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// A tick that is not here this long after its boundary is worth asking another witness for.
const OVERDUE: Duration = Duration::from_millis(1300);
/// Each client waits up to this much longer, or one late tick would bring every player knocking at once.
const OVERDUE_SPREAD_MS: u64 = 1000;
/// The world's own promise: with a quorum, no tick takes longer.
const LATE: Duration = Duration::from_secs(2);
/// A little short of an action's longest life, for a door that is a few ticks behind.
const LIFE_TICKS: Tick = Action::LIFE_TICKS - 4;
const PENDING_MAX: usize = 256;

#[derive(Clone)]
pub struct Config {
    pub follow: Follow,
    /// Needed to act.
    pub key: Option<SecretKey>,
    /// In the order in which to try them. Shuffle it, or a dead witness's players all go to the same one.
    pub gateways: Vec<Gateway>,
    /// Start with the tick after this one, instead of the newest.
    pub after: Option<Tick>,
    pub certificates: Option<Arc<CertificateCache>>,
    /// Spreads the waits of different clients.
    pub seed: u64,
}

impl Config {
    pub fn new(follow: Follow, key: Option<SecretKey>, gateways: Vec<Gateway>) -> Self {
        let seed = if let Follow::Citizen(citizen) = follow { citizen.into() } else { 0 };
        Self { follow, key, gateways, after: None, certificates: None, seed }
    }
}

#[derive(Clone, Debug)]
pub enum Event {
    /// Always the tick after the last one. It comes before the fates that it settles.
    Tick(Arc<Seen>),
    /// Exactly once for each action.
    Settled {
        action: Action,
        fate: Fate,
    },
    /// Only advice: the action still ends in a fate.
    Refused(Refusal),
    Health(Health),
    /// This gateway is now the client's own.
    Joined(Gateway),
    Left {
        gateway: Gateway,
        trouble: Trouble,
    },
}

/// Goes by the local clock, which should be right to within a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// No witness answers, or none has given a tick yet.
    Connecting,
    /// Ticks are coming, but they are old.
    CatchingUp,
    Live,
    /// Witnesses answer, and have no new tick.
    Halted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ActError {
    #[error("acting needs a citizen to follow and a key")]
    NoKey,
    #[error("the citizen's record has not arrived yet")]
    NotReady,
    #[error("the verb is longer than {} bytes", Action::VERB_BYTES_MAX)]
    Oversized,
    #[error("{PENDING_MAX} actions are still waiting for their fate")]
    TooManyWaiting,
}

/// To drive it: feed it with the `handle_*` calls and [`Self::act`]. After each, drain
/// [`Self::poll_command`] and [`Self::poll_event`], and call [`Self::handle_timeout`] by the time that
/// [`Self::poll_timeout`] names. Hand over waiting frames before a timeout, or a busy caller takes its
/// own delay for the witness's silence.
pub struct Client {
    founding: Arc<Founding>,
    config: Config,
    links: Links,
    pending: Pending,
    pace: Pace,
    events: VecDeque<Event>,
    seen: Option<Arc<Seen>>,
    seen_at: Instant,
    /// The last reading of the clocks, by which the next boundary is turned into a deadline.
    now: Now,
    spread: Duration,
    /// Ticks in a row that were not timely.
    late_ticks: u32,
    health: Health,
    next_sequence: u64,
    /// First ticks that were turned down as old: how many, and the newest of them.
    doubts: (usize, Tick),
}

impl Client {
    pub fn new(founding: Arc<Founding>, mut config: Config, now: Now) -> Self {
        let mut links = Links::new(std::mem::take(&mut config.gateways), config.seed);
        let spread = Duration::from_millis(links.up_to(OVERDUE_SPREAD_MS));
        let mut client = Self {
            founding,
            config,
            links,
            pending: Pending::default(),
            pace: Pace::CALM,
            events: VecDeque::new(),
            seen: None,
            seen_at: now.instant,
            now,
            spread,
            late_ticks: 0,
            health: Health::Connecting,
            next_sequence: 0,
            doubts: (0, 0),
        };
        client.handle_timeout(now);
        client
    }

    pub fn founding(&self) -> &Arc<Founding> {
        &self.founding
    }

    pub fn follow(&self) -> Follow {
        self.config.follow
    }

    /// The newest verified tick.
    pub fn seen(&self) -> Option<&Arc<Seen>> {
        self.seen.as_ref()
    }

    pub fn health(&self) -> Health {
        self.health
    }

    pub fn gateway(&self) -> Option<Gateway> {
        self.links.own.as_ref().map(|own| own.gateway)
    }

    /// How many actions have no fate yet.
    pub fn waiting(&self) -> usize {
        self.pending.len()
    }

    /// Signs `verb` under the next free number, and sends it until it has a fate.
    pub fn act(&mut self, verb: Bytes, now: Now) -> Result<Action, ActError> {
        let (Follow::Citizen(citizen), Some(key)) = (self.config.follow, &self.config.key) else {
            return Err(ActError::NoKey);
        };
        let seen = self.seen.as_ref().ok_or(ActError::NotReady)?;
        let (_, record) = seen.record.as_ref().ok_or(ActError::NotReady)?;
        if verb.len() > Action::VERB_BYTES_MAX {
            return Err(ActError::Oversized);
        }
        if self.pending.len() >= PENDING_MAX {
            return Err(ActError::TooManyWaiting);
        }
        let sequence = self.next_sequence.max(first_free_sequence(record, key));
        self.next_sequence = sequence.saturating_add(1);
        // In a long halt, an expiry near the last tick would pass in the rush that follows it.
        let expiry = (seen.tick() + LIFE_TICKS).max(self.tick_at(now) + LIFE_TICKS / 4);
        let action = Action::sign(&self.founding, key, citizen, sequence, expiry, verb);
        self.pending.hold(action.clone());
        self.send_held(now);
        Ok(action)
    }

    /// For a record that is no citizen's, from which the client cannot read the next free number.
    pub fn skip_to_sequence(&mut self, sequence: u64) {
        self.next_sequence = self.next_sequence.max(sequence);
    }

    /// Sends any bytes to the own witness, once, and keeps no track of them. False if there is none.
    pub fn send_untracked(&mut self, frame: Bytes) -> bool {
        let Some(own) = &self.links.own else { return false };
        self.links.commands.push_back(Command::Send { link: own.id, frame });
        true
    }

    pub fn poll_command(&mut self) -> Option<Command> {
        self.links.commands.pop_front()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn poll_timeout(&self) -> Instant {
        let health_at = match self.health {
            Health::Live => self.next_boundary() + LATE,
            Health::CatchingUp => self.seen_at + LATE,
            Health::Connecting | Health::Halted => Instant::MAX,
        };
        health_at.min(self.links.poll_timeout(self.overdue_at()))
    }

    /// Harmless if it comes early.
    pub fn handle_timeout(&mut self, now: Now) {
        self.now = now;
        self.links.handle_timeout(self.overdue_at(), now.instant);
        let is_answered = self.links.own.is_some() && self.links.suspicion != Some(Trouble::Silent);
        let health = match self.seen {
            Some(_) if now.instant < self.next_boundary() + LATE => Health::Live,
            Some(_) if now.instant < self.seen_at + LATE => Health::CatchingUp,
            Some(_) if is_answered => Health::Halted,
            _ => Health::Connecting,
        };
        if std::mem::replace(&mut self.health, health) != health {
            self.events.push_back(Event::Health(health));
        }
    }

    pub fn handle_connected(&mut self, link: LinkId, _now: Now) {
        let centre = self.seen.as_ref().and_then(|seen| seen.centre());
        let resume = self.last_tick().map(|after| Resume { after, centre });
        let Some(connected) = self.links.get(link) else { return };
        connected.next = resume.map(|resume| resume.after.saturating_add(1));
        let (world, follow) = (self.founding.id(), self.config.follow);
        let hello = Request::Hello(Hello { version: api::VERSION, world, follow, resume });
        self.links.commands.push_back(Command::Send { link, frame: encode(&hello).into() });
    }

    /// The connection ended, or could not be made.
    pub fn handle_closed(&mut self, link: LinkId, now: Now) {
        self.leave(link, Trouble::Closed, now);
        self.handle_timeout(now);
    }

    pub fn handle_frame(&mut self, link: LinkId, frame: &[u8], now: Now) {
        if self.links.get(link).is_none() {
            return;
        }
        self.links.handle_heard(link, now.instant);
        let handled = match decode(frame) {
            Ok(Reply::Update(update)) => self.handle_update(link, update, frame.len(), now),
            Ok(Reply::Status(status)) => {
                self.handle_status(link, status.newest, now);
                Ok(())
            }
            Ok(Reply::Refusal(refusal)) => {
                self.handle_refusal(refusal, now);
                Ok(())
            }
            Ok(Reply::Goodbye(goodbye)) => Err(Trouble::Goodbye(goodbye)),
            Err(_) => Err(Trouble::Lied(Lie::Malformed)),
        };
        if let Err(trouble) = handled {
            self.leave(link, trouble, now);
        }
        self.handle_timeout(now);
    }

    fn handle_status(&mut self, link: LinkId, newest: Tick, now: Now) {
        if !self.links.is_rival(link) {
            return;
        }
        let last = self.last_tick();
        let is_near = last.is_none_or(|last| newest.saturating_add(1) >= last);
        if self.links.own.is_none() || (self.links.suspicion.is_some() && is_near) {
            self.promote(now);
        } else if last.is_some_and(|last| newest < last.saturating_add(self.links.lead_wanted())) {
            self.links.dismiss_rival(now.instant);
        }
        // Otherwise it claims to be ahead, and wins by sending the next tick.
    }

    fn handle_refusal(&mut self, refusal: Refusal, now: Now) {
        match (refusal.action, refusal.reason) {
            (None, _) | (_, api::Reason::Duplicate) => {}
            (Some(action), api::Reason::Busy | api::Reason::OverAllowance) => {
                self.pending.hold_again(action);
                self.pace.handle_refusal();
            }
            (Some(action), _) => {
                let next = self.last_tick().unwrap_or(0).saturating_add(1).max(self.tick_at(now));
                self.pending.handle_refusal(action, next);
            }
        }
        self.events.push_back(Event::Refused(refusal));
    }

    fn handle_update(
        &mut self,
        id: LinkId,
        update: Update,
        frame_bytes: usize,
        now: Now,
    ) -> Result<(), Trouble> {
        let (tick, last) = (update.certificate.header.tick, self.last_tick());
        let link = self.links.get(id).ok_or(Trouble::Closed)?;
        let due = link.next.replace(tick.saturating_add(1)).unwrap_or(tick);
        let due = due.min(last.map_or(tick, |last| last.saturating_add(1)));
        if tick != due {
            return Err(Trouble::Lied(Lie::OutOfOrder { sent: tick, due }));
        }
        if last.is_some_and(|last| tick <= last) {
            // The other link was quicker with this one.
            return Ok(());
        }
        let (follow, cache) = (self.config.follow, self.config.certificates.as_deref());
        let before = self.seen.as_deref();
        let seen = Seen::verify(update, frame_bytes, now, before, follow, &self.founding, cache)
            .map_err(|lie| {
                if lie == Lie::Withheld { Trouble::Withholding } else { Trouble::Lied(lie) }
            })?;
        if last.is_none() {
            self.check_first(tick, now)?;
        }
        let is_complete = seen.is_complete(follow);
        self.show(seen);
        self.links.handle_tick(now.instant);
        if self.links.is_rival(id) {
            self.promote(now);
        } else if last.is_none() || !is_complete {
            // Its hello no longer says what this client holds.
            self.links.close_rival();
        }
        self.late_ticks = if self.is_timely(now) { 0 } else { self.late_ticks.saturating_add(1) };
        if self.late_ticks == 0 {
            self.links.handle_timely();
        } else if now.instant < self.seen_at + self.founding.tick_length() / 2 {
            self.links.handle_gaining(now.instant);
        }
        self.seen_at = now.instant;
        self.resend_overdue(tick, now);
        Ok(())
    }

    /// The stream has no gaps, so a witness that opened it with an ancient tick could keep a player
    /// catching up for days. An old first tick is believed only once three witnesses had nothing newer.
    fn check_first(&mut self, tick: Tick, now: Now) -> Result<(), Trouble> {
        let (count, newest) = self.doubts;
        self.doubts = (count + 1, newest.max(tick));
        let is_recent = tick + 4 * api::YOUNG_TICKS > self.tick_at(now);
        let is_confirmed = count + 1 >= self.links.gateway_count().min(3) && tick >= newest;
        if is_recent || is_confirmed { Ok(()) } else { Err(Trouble::Stale) }
    }

    fn show(&mut self, seen: Seen) {
        let seen = self.seen.insert(Arc::new(seen));
        self.events.push_back(Event::Tick(seen.clone()));
        self.pending.settle(seen.tick(), &seen.receipts, |action, fate| {
            self.events.push_back(Event::Settled { action, fate });
        });
    }

    fn resend_overdue(&mut self, tick: Tick, now: Now) {
        let is_swallowing = self.pending.hold_overdue(tick);
        let (round, is_holding) = (self.tick_at(now), self.pending.is_holding());
        self.pace.handle_round(round, is_holding, |most| self.links.up_to(most));
        // A late tick does not renew its patience, or a cheat would make just that one late.
        let is_blamed = self.is_timely(now) && (self.pace.loses_patience() || is_swallowing);
        if is_blamed && self.links.gateway_count() > 1 {
            // The next witness gets them.
            self.links.suspicion = Some(Trouble::Swallowing);
        } else {
            self.send_held(now);
        }
    }

    fn send_held(&mut self, now: Now) {
        let (due, is_excused) = (self.due(now), !self.is_timely(now));
        for action in self.pending.release(due, is_excused, || self.pace.take()) {
            self.send_untracked(encode(&Request::Submit(action)).into());
        }
    }

    fn promote(&mut self, now: Now) {
        let left = self.links.promote(now.instant);
        self.events.extend(left.map(|(gateway, trouble)| Event::Left { gateway, trouble }));
        self.events.extend(self.gateway().map(Event::Joined));
        self.pending.hold_all();
        self.pace.handle_move();
        self.send_held(now);
    }

    fn leave(&mut self, link: LinkId, trouble: Trouble, now: Now) {
        let left = self.links.fail(link, trouble, now.instant);
        self.events.extend(left.map(|gateway| Event::Left { gateway, trouble }));
    }

    fn last_tick(&self) -> Option<Tick> {
        self.seen.as_ref().map(|seen| seen.tick()).or(self.config.after)
    }

    fn tick_at(&self, now: Now) -> Tick {
        self.founding.tick_at_ms(now.wall.0)
    }

    /// The tick by which an action that is sent now should have its receipt, with one to spare.
    fn due(&self, now: Now) -> Tick {
        self.last_tick().unwrap_or(0).saturating_add(3).max(self.tick_at(now) + 2)
    }

    fn next_boundary(&self) -> Instant {
        let next = self.seen.as_ref().map_or(0, |seen| seen.tick() + 1);
        self.now.instant_at(UnixMs(self.founding.boundary_ms(next)))
    }

    fn overdue_at(&self) -> Instant {
        match self.seen {
            // Or a witness could keep every tick just short of this client's patience.
            Some(_) if self.late_ticks >= 3 => self.next_boundary() + OVERDUE,
            Some(_) => self.next_boundary() + OVERDUE + self.spread,
            None => self.seen_at + LATE,
        }
    }

    /// Whether the newest tick is as fresh as a healthy witness's.
    fn is_timely(&self, now: Now) -> bool {
        let boundary = |seen: &Arc<Seen>| self.founding.boundary_ms(seen.tick());
        self.seen
            .as_ref()
            .is_some_and(|seen| now.wall.0 < boundary(seen) + OVERDUE.as_millis() as u64)
    }
}

/// A revoked key counts too: its numbers stay used if it is added again.
fn first_free_sequence(record: &[u8], key: &SecretKey) -> u64 {
    let keys = Citizen::decode(record).map_or(Vec::new(), |citizen| citizen.keys.0);
    keys.iter().find(|known| known.public == key.public().0).map_or(0, |known| known.window.next())
}
