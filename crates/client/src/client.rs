//! The client's logic, with no socket, clock or thread.

use crate::{
    CertificateCache, Command, Gateway, Instant, Lie, LinkId, Now, Seen, Trouble, UnixMs,
    gaps::{Gaps, Number, first_free_sequence},
    links::{Blame, Change, Links},
    pending::{Arrival, Pending},
    present::Present,
    verify::verify_certificate,
};
use bytes::Bytes;
use hollowmere_protocol::{
    Action, Epoch, Fate, Founding, Handover, HandoverError, Receipt, Tick,
    account::{Account, AccountVerb},
    api::{
        self, Follow, Goodbye, Hello, Reason, Recalled, Refusal, Reply, Request, Resume, Update,
    },
    decode, encode,
    keys::SecretKey,
};
use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

/// A tick that is not here this long after its boundary is worth asking another witness for.
const OVERDUE: Duration = Duration::from_millis(1300);
/// Each client waits up to this much longer, or one late tick would bring every player knocking at once.
const OVERDUE_SPREAD: Duration = Duration::from_secs(1);
/// The world's own promise: with a quorum, no tick takes longer.
pub(crate) const LATE: Duration = Duration::from_secs(2);
/// How long an action is tried unless the caller says otherwise: 12 s with the usual tick. That outlasts a halt of
/// 3 s with its backlog, or a run of bad witnesses, and it is also the longest that any backlog can last.
pub const LIFE_TICKS_DEFAULT: u64 = 20;
/// A little short of what the rules allow, for a door that is a few ticks behind.
pub const LIFE_TICKS_MAX: u64 = Action::LIFE_TICKS - 4;
/// Half a key's window, so that no action shuts out another that is still being sent.
const ALIVE_MAX: usize = 256;
/// With those that only wait for the proof of their expiry, as in a long halt.
const PENDING_MAX: usize = 4096;
/// A new link sends this many more ticks before it may skip, so a run of bad witnesses costs the player no tick.
const SPARE_TICKS: u64 = 24;
/// After this many ticks without surroundings that look too young for that, with no complete one between them, it is
/// more likely that the local clock is slow than that so many witnesses cheat.
const WITHHELD_MAX: u32 = 12;
/// A witness that has not found a gap's receipts in this time is treated like one that swallows actions.
const RECALL_TIME_MAX: Duration = Duration::from_secs(10);
/// A long search gets that time anew for each so many ticks, which is more than the world makes meanwhile.
const RECALL_STRIDE_TICKS: u64 = 32;
/// Witnesses count as answering for this long after one said that it is not ready. A client retries every 2 s.
const TURNED_AWAY: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Config {
    pub follow: Follow,
    /// Needed to act.
    pub key: Option<SecretKey>,
    /// In the order in which to try them. Shuffle it, or a dead witness's players all go to the same one.
    pub gateways: Vec<Gateway>,
    /// Moves from a far gateway to a near one. Without this the client stays with the first that serves it well.
    pub finds_nearest: bool,
    /// Start with the tick after this one, instead of the newest, and skip none.
    pub after: Option<Tick>,
    /// Never skip to the newest tick, however long catching up takes.
    pub every_tick: bool,
    pub certificates: Option<Arc<CertificateCache>>,
    /// Spreads the waits of different clients.
    pub seed: u64,
    /// How many sequence numbers the first action leaves out. A witness may show a new client an old record. Without
    /// a random jump, the client could then sign the very bytes of an earlier run, and take that receipt for its own.
    /// It jumps as far whenever another program has used its key, or both would count on from the same number.
    /// A jump shrinks with the share of its numbers that the key has left, so that they never run out.
    pub first_jump: u64,
    /// A [`Player`](crate::Player) keeps the chain of hand-overs in `~/.local/state/hollowmere/`, so that no later
    /// run goes back to a past committee. Turn this off only if you keep the chain yourself.
    pub keeps_chain: bool,
}

impl Config {
    pub fn new(follow: Follow, key: Option<SecretKey>, gateways: Vec<Gateway>) -> Self {
        let seed = if let Follow::Citizen(citizen) = follow { citizen.into() } else { 0 };
        Self {
            follow,
            key,
            gateways,
            finds_nearest: true,
            after: None,
            every_tick: false,
            certificates: None,
            seed,
            first_jump: random_jump(),
            keeps_chain: true,
        }
    }
}

/// See [`Config::first_jump`].
pub fn random_jump() -> u64 {
    rand::random_range(1..1 << 40)
}

/// An action that has its number, and that no witness has seen yet.
pub struct Unsent {
    action: Action,
    give_up_at: Instant,
}

impl Unsent {
    pub fn action(&self) -> &Action {
        &self.action
    }
}

#[derive(Clone, Debug)]
pub enum Event {
    /// The tick after the last one, or after those just skipped. A tick comes before the fates that it settles.
    Tick(Arc<Seen>),
    /// The client was [`api::SKIP_TICKS`] or more behind, or its clock is too slow to accept them from history,
    /// and it will not be shown these ticks.
    Skipped(Range<Tick>),
    /// All of the citizen's receipts in a skipped tick. Each skipped tick that has any is recalled once.
    Recalled {
        tick: Tick,
        receipts: Vec<Receipt>,
    },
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

/// A tick is fresh by a [proof of the present](Client::require_proof), or else by the local clock. Either way, a
/// client is not `Live` for longer than a tick and 2 s after its last tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// No witness answers, or none has given a tick yet, or the own one has no new tick and others are being asked.
    Connecting,
    /// Ticks are coming, but they are old.
    CatchingUp,
    Live,
    /// Witnesses answer, and have no new tick, or none that they know to be the newest.
    Halted,
    /// The client was shown two certified lines of committees, and cannot tell which is the world's. It has
    /// stopped for good: no more ticks come, and no more fates.
    TwoChains,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ActError {
    #[error("acting needs a citizen to follow and a key")]
    NoKey,
    #[error("the citizen's record has not arrived yet")]
    NotReady,
    #[error("the verb is longer than {} bytes", Action::VERB_BYTES_MAX)]
    Oversized,
    #[error("too many actions are still waiting for their fate")]
    TooManyWaiting,
    #[error(
        "the citizen has lapsed: it earned nothing and stayed away, and an action could now fall \
         to a newcomer who takes its id. Join anew"
    )]
    Lapsed,
    #[error(
        "witnesses show two different chains of hand-overs: the world has forked, or the keys of \
         an old committee have leaked"
    )]
    TwoChains,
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
    gaps: Gaps,
    /// The open question about a gap: to which link, and its first and last tick.
    recall: Option<(LinkId, Tick, Tick)>,
    /// Since when the own witness has had such questions.
    recalling_since: Option<Instant>,
    /// The numbers of the receipts that came without the record, in ticks from history.
    unrecorded: Vec<Number>,
    events: VecDeque<Event>,
    seen: Option<Arc<Seen>>,
    seen_at: Instant,
    /// The last reading of the clocks, by which the next boundary is turned into a deadline.
    now: Now,
    spread: Duration,
    /// Ticks in a row that were not timely.
    late_ticks: u32,
    /// The least age at which one of those came.
    age_least: Duration,
    /// The last tick was clearly younger than all of them. Being younger than the one before is not enough: a
    /// witness could send ticks in pairs, and fall behind for ever.
    is_gaining: bool,
    health: Health,
    next_sequence: u64,
    /// Whether the key had signed no number from `next_sequence` on, when that was set.
    knows_sequence: bool,
    /// See [`Self::expire_by`].
    expiry_max: Tick,
    /// First ticks that were turned down as old: how many, and the newest of them.
    doubts: (usize, Tick),
    /// When a witness last said that it is not ready.
    turned_away_at: Option<Instant>,
    /// The ticks that were turned down for lack of surroundings, since the last complete one.
    withheld: u32,
    /// The link that was asked for the newest tick, only to tell the time by.
    timekeeper: Option<LinkId>,
    /// That tick's boundary in Unix milliseconds, and when it came. No tick is certified before its boundary.
    told_time: Option<(u64, Instant)>,
    present: Present,
    /// The gateways that have said, since the last tick, that they have no newer one.
    stalled: BTreeSet<Gateway>,
}

impl Client {
    pub fn new(founding: Arc<Founding>, mut config: Config, now: Now) -> Self {
        // Fibonacci hashing spreads even consecutive seeds evenly from 0 to 1.
        let luck = config.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) as f32 / u64::MAX as f32;
        let links = Links::new(std::mem::take(&mut config.gateways), config.finds_nearest, luck);
        let spread = OVERDUE_SPREAD.mul_f32(luck);
        config.every_tick |= config.after.is_some();
        let mut client = Self {
            pending: Pending::new(founding.tick_length()),
            founding,
            config,
            links,
            gaps: Gaps::default(),
            recall: None,
            recalling_since: None,
            unrecorded: Vec::new(),
            events: VecDeque::new(),
            seen: None,
            seen_at: now.instant,
            now,
            spread,
            late_ticks: 0,
            age_least: Duration::MAX,
            is_gaining: false,
            health: Health::Connecting,
            next_sequence: 0,
            knows_sequence: false,
            expiry_max: Tick::MAX,
            doubts: (0, Tick(0)),
            turned_away_at: None,
            withheld: 0,
            timekeeper: None,
            told_time: None,
            present: Present::ByClock,
            stalled: BTreeSet::new(),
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
        self.links.own().map(|own| own.gateway)
    }

    /// How many actions have no fate yet.
    pub fn waiting(&self) -> usize {
        self.pending.actions().len()
    }

    /// Signs `verb` under the next free number, and tries it for [`LIFE_TICKS_DEFAULT`], or a change of keys
    /// for as long as the rules allow.
    pub fn act(&mut self, verb: Bytes, now: Now) -> Result<Action, ActError> {
        let life_ticks = usual_life_ticks(&verb);
        self.act_within(verb, life_ticks, now)
    }

    /// Like [`Self::act`], for an action that is worth trying for `life_ticks` from now, at most
    /// [`LIFE_TICKS_MAX`]. They pass in a halt too. An action needs two or three even when all is well.
    pub fn act_within(
        &mut self,
        verb: Bytes,
        life_ticks: u64,
        now: Now,
    ) -> Result<Action, ActError> {
        let unsent = self.sign(verb, life_ticks, now)?;
        Ok(self.send(unsent, now))
    }

    /// The first half of [`Self::act_within`], for a caller who saves an action before it is sent.
    pub fn sign(&mut self, verb: Bytes, life_ticks: u64, now: Now) -> Result<Unsent, ActError> {
        let (Follow::Citizen(citizen), Some(key)) = (self.config.follow, &self.config.key) else {
            return Err(ActError::NoKey);
        };
        if self.health == Health::TwoChains {
            return Err(ActError::TwoChains);
        }
        let seen = self.seen.as_ref().ok_or(ActError::NotReady)?;
        let (_, record) = seen.record.as_ref().ok_or(ActError::NotReady)?;
        if verb.len() > Action::VERB_BYTES_MAX {
            return Err(ActError::Oversized);
        }
        if self.pending.alive(now.instant) >= ALIVE_MAX || self.waiting() >= PENDING_MAX {
            return Err(ActError::TooManyWaiting);
        }
        if self.expiry_max < Tick::MAX
            && let Some(account) = Account::of_record(record)
            && account.is_still_of(&key.public(), self.expiry_max)
        {
            self.expiry_max = self.expiry_max.max(account.safe_until(&self.founding.world));
        }
        if seen.tick() >= self.expiry_max {
            return Err(ActError::Lapsed);
        }
        // A key that joins has no past, and the caller numbers a voter's actions.
        let has_past = citizen < self.founding.world.citizen_slots && !is_join(&verb);
        let free = first_free_sequence(record, key.public());
        let is_alone =
            std::mem::replace(&mut self.knows_sequence, true) && free <= self.next_sequence;
        let jump = if has_past && !is_alone { self.config.first_jump } else { 0 };
        let sequence = after_jump(self.next_sequence.max(free), jump);
        self.next_sequence = sequence.saturating_add(1);
        let life_ticks = life_ticks.clamp(1, LIFE_TICKS_MAX);
        // Counting on from the last tick is safe, but too little if that tick was old. The wall clock may add
        // as much as cannot make the action too early.
        let counted = seen.tick()
            + (now.instant - self.seen_at).as_millis() as u64 / u64::from(self.founding.tick_ms);
        let expiry =
            (self.tick_at(now) + life_ticks).clamp(counted + life_ticks, counted + LIFE_TICKS_MAX);
        let expiry = expiry.min(self.expiry_max);
        let action = Action::sign(&self.founding, key, citizen, sequence, expiry, verb);
        let give_up_at = now.instant + self.founding.tick_length() * life_ticks as u32;
        Ok(Unsent { action, give_up_at })
    }

    /// The second half, which must follow before this client is given anything else.
    pub fn send(&mut self, Unsent { action, give_up_at }: Unsent, now: Now) -> Action {
        let has_begun = self.last_tick().is_some_and(|last| has_begun(&action, last));
        let may_send = self.links.own().is_some() && has_begun;
        let is_urgent = changes_keys(&action.verb);
        if self.pending.add(action.clone(), is_urgent, give_up_at, may_send, now.instant) {
            self.links.submit(submission(&action));
        }
        action
    }

    /// For a caller who knows that the key has signed no number from `sequence` on, so that no
    /// [jump](Config::first_jump) is needed. The client cannot read that from a record that is no citizen's.
    pub fn skip_to_sequence(&mut self, sequence: u64) {
        self.knows_sequence = true;
        self.next_sequence = self.next_sequence.max(sequence);
    }

    /// No action that is signed from now on outlives the citizen's `Account::safe_until`. A witness could hold one
    /// back, take the lapsed id, add the key and let the action apply, and would then pass for the citizen.
    /// A later record of the same citizen puts the limit off.
    pub fn expire_by(&mut self, safe_until: Tick) {
        self.expiry_max = safe_until;
    }

    /// One more gateway to try, or a new witness in a known gateway's place.
    pub fn add_gateway(&mut self, gateway: Gateway) {
        self.links.add_gateway(gateway);
    }

    /// Sends any bytes to the own witness, once, and keeps no track of them. False if there is none.
    pub fn send_untracked(&mut self, frame: Bytes) -> bool {
        self.links.submit(frame)
    }

    pub fn poll_command(&mut self) -> Option<Command> {
        self.links.commands.pop_front()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn poll_timeout(&self) -> Instant {
        let health_at = match self.health {
            Health::Live => self.live_until(),
            Health::CatchingUp => self.seen_at + LATE,
            Health::Connecting | Health::Halted => Instant::MAX,
            Health::TwoChains => return Instant::MAX,
        };
        health_at.min(self.links.poll_timeout(self.overdue_at(), self.now.instant))
    }

    /// Harmless if it comes early.
    pub fn handle_timeout(&mut self, now: Now) {
        if self.health == Health::TwoChains {
            return;
        }
        self.now = now;
        self.links.handle_timeout(self.overdue_at(), now.instant);
        self.follow_changes(now);
        self.ask_about_gaps(now);
        let is_answered = !self.links.is_silent(now.instant);
        // One witness that has no new tick may be cut off.
        let has_asked_around = self.stalled.len() > 1 || self.links.has_tried_others();
        let is_turned_away = self.turned_away_at.is_some_and(|at| now.instant < at + TURNED_AWAY);
        let health = match self.seen {
            Some(_) if now.instant < self.live_until() => Health::Live,
            Some(_) if self.awaits_first_proof() => Health::Connecting,
            Some(_) if now.instant < self.seen_at + LATE => Health::CatchingUp,
            Some(_) if is_answered && has_asked_around => Health::Halted,
            None if is_turned_away && now.instant >= self.seen_at + LATE => Health::Halted,
            _ => Health::Connecting,
        };
        if std::mem::replace(&mut self.health, health) != health {
            self.events.push_back(Event::Health(health));
        }
    }

    /// Whether ticks keep coming at the world's pace and are all old by the wall clock. Either that clock is ahead or
    /// the witness keeps the client behind, and only a [proof of the present](Self::handle_present) can tell which.
    pub fn doubts_its_clock(&self) -> bool {
        let is_ticking = matches!(self.health, Health::Live | Health::CatchingUp);
        is_ticking
            && !self.is_gaining
            && self.next_boundary() + LATE < self.seen_at + self.founding.tick_length()
    }

    /// From now on the wall clock alone makes no tick pass for the present, since it may be behind. The caller must
    /// fetch a proof whenever the client [wants one](Self::wants_proof). A [`Player`](crate::Player) does both.
    pub fn require_proof(&mut self) {
        self.present = Present::Unproved;
    }

    /// Whether a [proof of the present](Self::handle_present) could make or keep this client live.
    pub fn wants_proof(&self) -> bool {
        let stays_behind = self.health == Health::CatchingUp && !self.is_gaining;
        self.awaits_first_proof() || stays_behind || self.doubts_its_clock()
    }

    fn awaits_first_proof(&self) -> bool {
        matches!(self.present, Present::Unproved)
            && self.seen.is_some()
            && self.now.instant < self.next_boundary() + LATE
    }

    /// Takes what [`prove_present`](crate::prove_present) returned to a call at `asked_at`.
    pub fn handle_present(&mut self, newest: Tick, asked_at: Instant, now: Now) {
        self.present = Present::Proved { newest, asked_at };
        self.handle_timeout(now);
    }

    pub fn handle_connected(&mut self, link: LinkId, now: Now) {
        if self.links.is_probe(link) {
            let copies = || self.pending.copy(now.instant).iter().map(submission).collect();
            self.links.handle_probe_connected(copies, now.instant);
        } else {
            self.say_hello(link);
        }
    }

    fn say_hello(&mut self, link: LinkId) {
        let centre = self.seen.as_ref().and_then(|seen| seen.centre());
        // By a slow clock, ticks from history are always too young, so the client would never catch up through them.
        let starts_anew = self.withheld >= WITHHELD_MAX;
        if starts_anew && self.config.every_tick {
            (self.timekeeper, self.withheld) = (Some(link), 0);
        }
        let resume =
            self.last_tick().filter(|_| !starts_anew).map(|after| Resume { after, centre });
        let next = resume.map(|resume| resume.after.saturating_add(1));
        let spared = next.map_or(Tick(0), |next| next.saturating_add(SPARE_TICKS));
        let skip_from = if self.config.every_tick { Tick::MAX } else { spared };
        let Some(connected) = self.links.get(link) else { return };
        connected.next = next;
        connected.skip_from = skip_from;
        let (world, follow) = (self.founding.id(), self.config.follow);
        let hello = Hello { version: api::VERSION, world, follow, resume, skip_from };
        let committee = self.founding.committees.newest();
        if committee.epoch() > Epoch(0) {
            self.links.send(link, encode(&Request::Knows(committee.id())));
        }
        self.links.send(link, encode(&Request::Hello(hello)));
    }

    /// The connection ended, or could not be made.
    pub fn handle_closed(&mut self, link: LinkId, now: Now) {
        if self.links.is_probe(link) {
            return self.links.close_probe();
        }
        self.links.fail(link, Trouble::Closed);
        self.handle_timeout(now);
    }

    pub fn handle_frame(&mut self, link: LinkId, frame: &[u8], now: Now) {
        if self.links.is_probe(link) {
            match decode(frame) {
                Ok(Reply::Pong(number)) => self.handle_pong(link, number, now),
                // A flood of these must not keep the caller from the timeout.
                Ok(Reply::Refusal(_)) if now.instant >= self.poll_timeout() => {
                    self.handle_timeout(now)
                }
                Ok(Reply::Refusal(_)) => {}
                _ => self.links.close_probe(),
            }
            return;
        }
        if self.links.get(link).is_none() {
            return;
        }
        self.links.handle_heard(link, now.instant);
        let handled = match decode(frame) {
            Ok(Reply::Update(update)) => self.handle_update(link, update, frame.len(), now),
            Ok(Reply::Status(status)) => {
                let is_level =
                    status.newest.saturating_add(1) >= self.last_tick().unwrap_or(Tick(0));
                if self.last_tick().is_some_and(|last| status.newest <= last) {
                    self.stalled.extend(self.links.get(link).map(|link| link.gateway));
                }
                self.links.handle_status(link, is_level, now.instant);
                Ok(())
            }
            Ok(Reply::Refusal(refusal)) => {
                self.handle_refusal(link, refusal, now);
                Ok(())
            }
            Ok(Reply::Recalled(recalled)) => {
                self.handle_recalled(link, recalled).map_err(Trouble::Lied)
            }
            Ok(Reply::Pong(number)) => {
                self.handle_pong(link, number, now);
                Ok(())
            }
            Ok(Reply::Handover(handover)) => self.handle_handover(handover).map_err(Trouble::Lied),
            Ok(Reply::Goodbye(goodbye)) => {
                if goodbye == Goodbye::NotReady {
                    self.turned_away_at = Some(now.instant);
                }
                Err(Trouble::Goodbye(goodbye))
            }
            Err(_) => Err(Trouble::Lied(Lie::Malformed)),
        };
        if let Err(trouble) = handled {
            self.withheld = self.withheld.saturating_add((trouble == Trouble::Withholding).into());
            self.links.fail(link, trouble);
        }
        self.handle_timeout(now);
    }

    fn handle_handover(&mut self, handover: Handover) -> Result<(), Lie> {
        let is_second_chain = match self.founding.learn(handover) {
            // A tick that was shown may turn out to be certified by a committee that had retired.
            Ok(_) => self.seen.as_ref().is_some_and(|seen| {
                seen.certified.header.epoch != self.founding.committees.at(seen.tick()).epoch()
            }),
            Err(HandoverError::TwoChains(_)) => true,
            Err(error) => return Err(error.into()),
        };
        if is_second_chain {
            self.handle_second_chain();
        }
        Ok(())
    }

    pub(crate) fn handle_second_chain(&mut self) {
        self.links.close_all();
        self.health = Health::TwoChains;
        self.events.push_back(Event::Health(self.health));
    }

    fn handle_pong(&mut self, link: LinkId, number: u64, now: Now) {
        if self.links.handle_pong(link, number, now.instant) {
            self.say_hello(link);
        }
    }

    fn handle_refusal(&mut self, link: LinkId, refusal: Refusal, now: Now) {
        // The event names no witness, so a rival's closed door would be taken for the own one's.
        if refusal.reason == Reason::JoinElsewhere && !self.links.is_own(link) {
            return;
        }
        if let Some(action) = refusal.action.filter(|_| self.links.is_own(link)) {
            self.pending.handle_refusal(action, refusal.reason, now.instant);
            if refusal.reason == Reason::JoinElsewhere {
                self.links.set_blame(Some(Blame::Overloaded));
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
        if !link.has_answered() {
            return Err(Trouble::Lied(Lie::Malformed));
        }
        if self.timekeeper == Some(id) {
            let cache = self.config.certificates.as_deref();
            verify_certificate(update.certificate, &self.founding, cache)
                .map_err(|error| Trouble::Lied(error.into()))?;
            let told_ms = self.founding.boundary_ms(tick).max(self.told_ms(now));
            self.told_time = Some((told_ms, now.instant));
            return Err(Trouble::Withholding);
        }
        let due = link.next.replace(tick.saturating_add(1)).unwrap_or(tick);
        if tick != due && !api::may_skip(due, link.skip_from, tick) {
            return Err(Trouble::Lied(Lie::OutOfOrder { sent: tick, due }));
        }
        // This link's next tick would build on surroundings that the client got from neither link.
        let is_bare = |seen: &Arc<Seen>| !seen.is_complete(self.config.follow);
        if last == Some(tick)
            && update.surroundings.is_some()
            && self.seen.as_ref().is_some_and(is_bare)
        {
            self.links.handle_outrun(id, now.instant);
            return Err(Trouble::Stale);
        }
        // This link was far behind, but through the other one the client was not.
        if tick != due && last.is_some_and(|last| last + 1 < tick && tick <= last + api::SKIP_TICKS)
        {
            return Err(Trouble::Stale);
        }
        // Otherwise the other link was quicker with this tick.
        if last.is_none_or(|last| tick > last) {
            let (follow, cache) = (self.config.follow, self.config.certificates.as_deref());
            let is_after_gap = last.is_some_and(|last| last + 1 < tick);
            let before = self.seen.as_deref().filter(|_| !is_after_gap);
            let told = Now { wall: UnixMs(now.wall.0.max(self.told_ms(now))), ..now };
            let seen =
                Seen::verify(update, frame_bytes, told, before, follow, &self.founding, cache)
                    .map_err(|lie| match lie {
                        Lie::Withheld => Trouble::Withholding,
                        lie => Trouble::Lied(lie),
                    })?;
            if last.is_none() {
                self.check_first(tick, now)?;
            } else if is_after_gap && !seen.is_complete(follow) {
                return Err(Trouble::Withholding);
            }
            if last.is_none() {
                self.links.keep_only(id, now.instant);
            } else if !seen.is_complete(follow) {
                self.links.handle_bare_tick(id, now.instant);
            }
            if seen.is_complete(follow) {
                (self.withheld, self.told_time) = (0, None);
            }
            self.follow_changes(now);
            self.handle_tick(seen, now);
        }
        let last = self.last_tick().expect("a tick has come");
        self.links.handle_tick(id, last, self.is_timely(now), now.instant);
        Ok(())
    }

    /// A witness could open the stream with an ancient tick, and keep a client that wants every tick catching up
    /// for days. An old first tick is believed only once three witnesses had nothing newer.
    fn check_first(&mut self, tick: Tick, now: Now) -> Result<(), Trouble> {
        let (count, newest) = self.doubts;
        self.doubts = (count + 1, newest.max(tick));
        let is_recent = tick + 4 * api::YOUNG_TICKS > self.tick_at(now);
        let is_confirmed = count + 1 >= self.links.gateway_count().min(3) && tick >= newest;
        if is_recent || is_confirmed { Ok(()) } else { Err(Trouble::Stale) }
    }

    fn handle_tick(&mut self, seen: Seen, now: Now) {
        let (tick, seen, is_first) = (seen.tick(), Arc::new(seen), self.seen.is_none());
        if !self.config.every_tick {
            self.unrecorded.extend(seen.receipts.iter().map(|it| (it.key, it.sequence)));
        }
        if let Some(before) = self.seen.replace(seen.clone()).filter(|it| it.tick() + 1 < tick) {
            let gap = before.tick() + 1..tick;
            let records = [&before, &seen].map(|it| it.record.as_ref().map_or(&[][..], |it| &it.1));
            let pending = self.pending.actions().filter(|action| {
                matches!(
                    Fate::in_tick(action, tick, &seen.receipts),
                    None | Some(Fate::Expired { .. })
                )
            });
            self.gaps.open(gap.clone(), records, &self.unrecorded, pending);
            self.events.push_back(Event::Skipped(gap));
        }
        if seen.record.as_ref().is_some_and(|(proved_in, _)| *proved_in == tick) {
            self.unrecorded.clear();
        }
        self.stalled.clear();
        self.events.push_back(Event::Tick(seen.clone()));
        let has_applied = self.settle(tick, &seen.receipts);

        let age = self.age(tick, now);
        let since_last = now.instant - std::mem::replace(&mut self.seen_at, now.instant);
        // Whoever logs in just after a stall can tell only by the age of its first tick.
        let since_last = if is_first { since_last.max(age) } else { since_last };
        let receipts = seen.receipts.len();
        let arrival = Arrival { now: now.instant, since_last, since_boundary: age, receipts };
        self.is_gaining = age + self.founding.tick_length() / 4 < self.age_least;
        self.age_least = if self.late_ticks == 0 { age } else { self.age_least.min(age) };
        self.late_ticks = if self.is_timely(now) { 0 } else { self.late_ticks.saturating_add(1) };
        let is_stuck = self.recalling_since.is_some_and(|at| now.instant >= at + RECALL_TIME_MAX);
        let blame = self.pending.handle_tick(arrival).or(is_stuck.then_some(Blame::Overloaded));
        if self.late_ticks == 0 && self.pending.is_calm() {
            self.links.handle_calm_tick();
        }
        if blame.is_some() {
            self.links.set_blame(blame);
            self.links.handle_timeout(self.overdue_at(), now.instant);
        } else if has_applied && !self.links.is_moving(now.instant) {
            self.links.set_blame(None);
        }
        if !self.links.is_moving(now.instant) {
            self.send_held(now);
        }
    }

    /// Returns whether one of this client's actions applied in `tick`.
    fn settle(&mut self, tick: Tick, receipts: &[Receipt]) -> bool {
        let last = self.last_tick().expect("a tick has come");
        let mut settled = |action, fate| self.events.push_back(Event::Settled { action, fate });
        let has_applied = self.pending.settle(tick, receipts, &mut settled);
        self.pending.expire(|action| action.expiry <= last && !self.gaps.may_hold(action), settled);
        has_applied
    }

    fn ask_about_gaps(&mut self, now: Now) {
        let Some(own) = self.links.own().map(|own| own.id) else { return };
        if self.recall.is_some_and(|(link, ..)| link == own) {
            return;
        }
        self.recall = self.gaps.question().map(|(from, through)| (own, from, through));
        match self.recall {
            Some((_, from, through)) => {
                self.recalling_since.get_or_insert(now.instant);
                self.links.send(own, encode(&Request::Recall { from, through }));
            }
            None => self.recalling_since = None,
        }
    }

    fn handle_recalled(&mut self, id: LinkId, recalled: Recalled) -> Result<(), Lie> {
        let tick = recalled.certificate.header.tick;
        let asked = self
            .recall
            .take_if(|&mut (link, from, through)| link == id && (from..=through).contains(&tick));
        let (Some((_, from, _)), Follow::Citizen(citizen)) = (asked, self.config.follow) else {
            return Err(Lie::Malformed);
        };
        let cache = self.config.certificates.as_deref();
        let certified = verify_certificate(recalled.certificate, &self.founding, cache)?;
        recalled.receipts.verify(citizen, &certified.header).map_err(|_| Lie::Receipts)?;
        let receipts = recalled.receipts.receipts;
        if self.gaps.is_long() && tick.0 - tick.0 % RECALL_STRIDE_TICKS >= from.0 {
            self.recalling_since = None;
        }
        if self.gaps.handle_answer(from, tick, &receipts) {
            self.events.push_back(Event::Recalled { tick, receipts: receipts.clone() });
        }
        self.settle(tick, &receipts);
        Ok(())
    }

    fn follow_changes(&mut self, now: Now) {
        while let Some(change) = self.links.changes.pop_front() {
            match change {
                Change::Left(gateway, trouble) => {
                    self.events.push_back(Event::Left { gateway, trouble });
                }
                Change::Joined(gateway) => {
                    self.recalling_since = None;
                    self.events.push_back(Event::Joined(gateway));
                    self.pending.handle_move();
                    self.send_held(now);
                }
                Change::Carrying(link) => {
                    for action in self.pending.copy(now.instant) {
                        self.links.send(link, submission(&action));
                    }
                }
            }
        }
    }

    fn send_held(&mut self, now: Now) {
        let Some(last) = self.last_tick().filter(|_| self.links.own().is_some()) else { return };
        let is_sendable = |action: &Action| has_begun(action, last) && !self.gaps.may_hold(action);
        for action in self.pending.release(now.instant, is_sendable) {
            self.links.submit(submission(&action));
        }
    }

    fn last_tick(&self) -> Option<Tick> {
        self.seen.as_ref().map(|seen| seen.tick()).or(self.config.after)
    }

    /// It is at least this late, whatever the wall clock says.
    fn told_ms(&self, now: Now) -> u64 {
        self.told_time
            .map_or(0, |(ms, at)| ms.saturating_add((now.instant - at).as_millis() as u64))
    }

    fn tick_at(&self, now: Now) -> Tick {
        self.founding.tick_at_ms(now.wall.0)
    }

    fn age(&self, tick: Tick, now: Now) -> Duration {
        Duration::from_millis(now.wall.0.saturating_sub(self.founding.boundary_ms(tick)))
    }

    fn next_boundary(&self) -> Instant {
        let next = self.seen.as_ref().map_or(Tick(0), |seen| seen.tick() + 1);
        let by_wall = self.now.instant_at(UnixMs(self.founding.boundary_ms(next)));
        // No tick comes before its boundary, so a slow clock cannot put the next one off.
        by_wall.min(self.seen_at + self.founding.tick_length())
    }

    fn live_until(&self) -> Instant {
        let tick_length = self.founding.tick_length();
        let seen = (self.last_tick().unwrap_or_default(), self.seen_at);
        self.present.fresh_until(seen, tick_length, tick_length + LATE, self.next_boundary() + LATE)
    }

    fn overdue_at(&self) -> Instant {
        let overdue_at = match self.seen {
            // Or a witness could keep every tick just short of this client's patience.
            Some(_) if self.late_ticks >= 3 => self.next_boundary() + OVERDUE,
            Some(_) => self.next_boundary() + OVERDUE + self.spread,
            None => self.seen_at + LATE,
        };
        // While ticks come faster than the world makes them, another witness would be no help.
        let patience = if self.is_gaining { OVERDUE } else { self.founding.tick_length() / 2 };
        overdue_at.max(self.seen_at + patience)
    }

    /// Whether the newest tick is as fresh as a healthy witness's.
    fn is_timely(&self, now: Now) -> bool {
        self.seen.as_ref().is_some_and(|seen| self.age(seen.tick(), now) < OVERDUE)
    }
}

fn after_jump(sequence: u64, jump: u64) -> u64 {
    sequence + (u128::from(jump) * u128::from(u64::MAX - sequence)).div_ceil(1 << 64) as u64
}

fn submission(action: &Action) -> Bytes {
    encode(&Request::Submit(action.clone())).into()
}

/// Whether a door that holds tick `last` would no longer call the action too early.
fn has_begun(action: &Action, last: Tick) -> bool {
    *action.life().start() <= last + 1
}

/// For how long [`Client::act`] tries an action with this verb.
pub fn usual_life_ticks(verb: &[u8]) -> u64 {
    if changes_keys(verb) { LIFE_TICKS_MAX } else { LIFE_TICKS_DEFAULT }
}

pub(crate) fn is_join(verb: &[u8]) -> bool {
    verb.first() == Some(&Action::JOIN_TAG)
}

/// A change of keys goes before all else, since a thief may be using the old one.
fn changes_keys(verb: &[u8]) -> bool {
    AccountVerb::decode(verb).is_some() && !is_join(verb)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_runs_on_one_key_draw_different_numbers() {
        // Jumps of 24 bits would give about 300 pairs.
        let numbers = BTreeSet::from_iter((0..100_000).map(|_| after_jump(7, random_jump())));
        assert!(numbers.len() > 99_995, "{}", numbers.len());
    }

    #[test]
    fn a_year_of_the_longest_jump_in_every_tick_leaves_a_key_its_numbers() {
        let last = (0..144_000 * 365).fold(0, |sequence, _| after_jump(sequence, 1 << 40));
        assert!(u64::MAX - last > 1 << 59);
    }
}
