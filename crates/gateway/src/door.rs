//! Decides which actions are worth sending to all witnesses. Only a tick decides what applies.
//!
//! Whatever a door admits costs every witness bandwidth, a signature check and history for ever, so
//! [`Door::offer`] turns away all that it can tell would get no receipt. The rest waits, and
//! [`Door::serve`] takes from that while the lane has room. Usually there is room for all. When there
//! is not, those who wait share the lane's next room max-min fairly by network, address, connection
//! and citizen, whoever came first: see [`Backlog`].
//!
//! The seats' actions wait apart and go first, so that no crowd of players keeps a vote out. They take at
//! most a quarter of what players want too, since a seat may cheat and anybody can forge.
//!
//! A *straggler* is an action that comes after a later one of its key was admitted: it was refused or held back, and is
//! late already. Stragglers wait apart and go last, and leave half of the lane's room to the fresh actions that are yet
//! to come. Otherwise what an overload refused would keep the world full for as long as those actions live.
//!
//! A signature is checked only when its action's turn has come. So a refusal costs no check, a
//! forgery costs its sender a turn, and an unchecked action spends nothing that is a citizen's.

use crate::{
    Limits, Origin, Recent, Source,
    backlog::{Backlog, Waiting},
    joins::{Join, Joins},
    shares::Share,
};
use foldhash::HashMap;
use hollowmere_governance::{amendment, clock, cold_keys};
use hollowmere_host::{Budget, time::Instant};
use hollowmere_protocol::{
    Action, ActionError, ActionId, CheckedAction, EntityId, Founding,
    account::{self, ALLOWANCE_BURST, ALLOWANCE_PER_TICK, AccountVerb},
    api::Reason,
    keys::PublicKey,
    recovery::RecoveryVerb,
};
use hollowmere_state::Rulebook;
use parking_lot::Mutex;
use rand::CryptoRng;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::mpsc::UnboundedSender;

/// Until about when the first copy has its receipt, after which the citizen's record turns copies away.
const COPY: Duration = Duration::from_secs(1);
const SWEEP: Duration = Duration::from_secs(1);
/// One forgery spoils a pool, whose actions are then checked one by one. So for this long after a
/// forgery, pools are small.
const WARINESS: Duration = Duration::from_secs(10);
const WARY_POOL_MAX: usize = 64;
/// Readers wait for the door's lock, so it is given up after so many admissions.
const ADMITTED_AT_ONCE: usize = 32;
/// An honest client forges nothing, but one that is being written should get to read its refusals.
const FORGERIES_MAX: u64 = 16;

pub struct Door {
    founding: Arc<Founding>,
    game: Option<Rulebook<'static>>,
    state: Mutex<State>,
}

/// What a door knows of the world as an action comes.
#[derive(Clone, Copy)]
pub struct Present<'a> {
    recent: &'a Recent,
    /// Nothing that is admitted now would reach a tick.
    is_lane_shut: bool,
}

impl<'a> Present<'a> {
    pub fn at(source: &dyn Source, recent: &'a Recent) -> Self {
        Self { recent, is_lane_shut: !source.takes_actions() && source.room() == 0 }
    }
}

impl<'a> From<&'a Recent> for Present<'a> {
    fn from(recent: &'a Recent) -> Self {
        Self { recent, is_lane_shut: false }
    }
}

struct State {
    players: Backlog<Unchecked>,
    /// The actions under reserved ids: votes, consents, pledges and adoptions.
    seats: Backlog<Unchecked>,
    stragglers: Backlog<Unchecked>,
    checks: Budget,
    wary_until: Instant,
    was_pool_full: bool,
    allowances: HashMap<CallerId, Budget>,
    /// When each action was admitted, by the first bytes of its id and its citizen.
    admitted: HashMap<(u64, EntityId), Instant>,
    swept_at: Instant,
    /// Anybody can sign a join, so no allowance of a citizen bounds them.
    joins: Joins,
    /// The slots of this lane alone for which a join may be on its way: by which key, and until when.
    /// Any witness sees that join, and could otherwise come here as a player and win the same tick.
    promised: BTreeMap<EntityId, (PublicKey, Instant)>,
}

/// A key that revokes another has its own allowance, which the thief of that other cannot use up.
/// So has one that cancels or claims a recovery, and a seat's word on its cold key: a thief who spends that begins its own notice again.
type CallerId = (EntityId, Option<Box<PublicKey>>);

/// One connection, as a door knows it.
#[derive(Clone)]
pub struct Sender {
    pub origin: Origin,
    connection: u64,
    record: Arc<Mutex<Record>>,
}

struct Record {
    forgeries: Budget,
    /// When the last of its actions was admitted.
    served_at: Instant,
    /// The latest of those that its last key signed.
    latest: Option<Numbered>,
    /// Which of its network's shares of the lane it draws on.
    share: Option<Share>,
}

/// An action's place among those of its key.
#[derive(Clone, Copy)]
struct Numbered {
    key: u64,
    sequence: u64,
}

/// Takes the refusal of an action that was queued. Its copy is dropped once the action is decided.
pub type Refusals = UnboundedSender<(ActionId, Reason)>;

/// An action whose signature is not checked yet.
struct Unchecked {
    action: Action,
    ticket: Ticket,
}

/// The actions whose signatures are checked together.
struct Pool {
    actions: Vec<Action>,
    tickets: Vec<Ticket>,
    work: u64,
}

struct Ticket {
    id: ActionId,
    caller: CallerId,
    numbered: Numbered,
    joining: Option<Box<Joining>>,
    sender: Sender,
    refusals: Refusals,
}

struct Joining {
    join: Join,
    /// Its entry in [`State::promised`], if its slot is not common.
    promise: Option<(PublicKey, Instant)>,
}

impl Door {
    /// How often to call [`Self::serve`] while actions wait.
    pub const RETRY: Duration = Duration::from_millis(5);
    /// The most actions that are checked together. A larger pool is hardly cheaper.
    pub const POOL_MAX: usize = 1_024;

    pub fn new(founding: Arc<Founding>, limits: &Limits) -> Self {
        let checks = limits.bounds(&founding).signature_checks_per_s;
        let state = State {
            players: Backlog::new(founding.tick_length()),
            seats: Backlog::new(founding.tick_length()),
            stragglers: Backlog::new(founding.tick_length()),
            checks: Budget::per_second(checks, checks),
            wary_until: Instant::default(),
            was_pool_full: false,
            allowances: HashMap::default(),
            admitted: HashMap::default(),
            swept_at: Instant::default(),
            joins: Joins::new(&founding.in_first_epoch(), limits.joins_per_site),
            promised: BTreeMap::new(),
        };
        Self { founding, game: None, state: state.into() }
    }

    /// The game then turns away the joins that it would refuse.
    pub fn with_game(self, game: Option<Rulebook<'static>>) -> Self {
        Self { game, ..self }
    }

    pub(crate) fn set_checks_per_s(&self, checks: u64) {
        self.state.lock().checks.change_to(Budget::per_second(checks, checks));
    }

    /// Refuses the action, or queues it for [`Self::serve`], which may still refuse it.
    pub fn offer<'a>(
        &self,
        action: Action,
        sender: &Sender,
        refusals: &Refusals,
        present: impl Into<Present<'a>>,
        now: Instant,
    ) -> Result<(), Reason> {
        action.check_form(&self.founding).map_err(flaw)?;
        let Present { recent, is_lane_shut } = present.into();
        let newest =
            recent.newest_if_current().filter(|_| !is_lane_shut).ok_or(Reason::NotReady)?;
        if action.is_join()
            && self
                .game
                .is_some_and(|game| newest.world.refuses_join(game, &self.founding, &action))
        {
            return Err(Reason::Unauthorised);
        }
        let record = newest.world.record(action.citizen);
        let record = record.as_deref();
        let tick = newest.certified.tick() + 1;
        let is_seats = amendment::is_reserved(action.citizen);
        let recovery = RecoveryVerb::decode(&action.verb);
        if is_seats {
            if !hollowmere_governance::admits(&action, &newest.world, tick, &self.founding) {
                return Err(Reason::Unauthorised);
            }
        } else {
            let added_slots = self.founding.committees.at(tick).slots().added();
            let now =
                recovery.as_ref().and_then(|_| clock::moment(&newest.world, tick, &self.founding));
            let terms = (&self.founding.world, added_slots, now.as_ref());
            account::admit_in(Vec::new(), terms, record, &action, tick)?;
        }

        let account_verb = AccountVerb::decode(&action.verb);
        let numbered = Numbered::of(&action);
        let is_routine = account_verb.is_none() && recovery.is_none();
        let straggles = is_routine && sender.record.lock().is_past(numbered);
        let revokes = matches!(account_verb, Some(AccountVerb::RevokeKey { .. }))
            || recovery.is_some()
            || is_seats && cold_keys::is_lasting_word(&action, tick);
        let (id, origin) = (action.id(), sender.origin);
        let joining = action.is_join().then(|| {
            let life = self.founding.tick_length() * (Action::LIFE_TICKS as u32 + 1);
            self.state.lock().joins.follow(&self.founding.in_epoch_at(tick));
            let lane = self.founding.committees.at(tick).slots().lane_of_join(&action);
            let promise = lane.map(|_| (action.key, now + life));
            Box::new(Joining { join: Join { id, expiry: action.expiry, origin }, promise })
        });
        let ticket = Ticket {
            id,
            caller: (action.citizen, revokes.then(|| action.key.into())),
            numbered,
            joining,
            sender: sender.clone(),
            refusals: refusals.clone(),
        };
        let mut state = self.state.lock();
        state.may_enter(&ticket, now)?;
        let backlog = match (is_seats, straggles) {
            (true, _) => &mut state.seats,
            (_, true) => &mut state.stragglers,
            _ => &mut state.players,
        };
        backlog.push(Unchecked { action, ticket }, now);
        Ok(())
    }

    /// Checks one pool of the actions whose turn it is, up to `room` units of work, and hands those
    /// that pass to `submit`. Returns whether there were any to check. One caller at a time.
    pub fn serve(
        &self,
        room: usize,
        now: Instant,
        rng: &mut impl CryptoRng,
        mut submit: impl FnMut(CheckedAction) -> Result<(), Reason>,
    ) -> bool {
        let Pool { actions, tickets, .. } = self.state.lock().take_pool(room as u64, now);
        if actions.is_empty() {
            return false;
        }
        let checked = Action::check_each(actions, &self.founding, rng);
        let (per_tick, burst) = (ALLOWANCE_PER_TICK.into(), ALLOWANCE_BURST.into());
        let allowance = Budget::new(per_tick, self.founding.tick_length(), burst);
        let mut pool = checked.into_iter().zip(&tickets);
        while pool.len() > 0 {
            let mut state = self.state.lock();
            for (action, ticket) in pool.by_ref().take(ADMITTED_AT_ONCE) {
                let admitted = match action {
                    Ok(action) => state.admit(ticket, allowance, now, || submit(action)),
                    Err(error) => {
                        state.wary_until = now + WARINESS;
                        ticket.sender.note_forgery(now);
                        Err(flaw(error))
                    }
                };
                if let Err(reason) = admitted {
                    ticket.refuse(reason);
                }
            }
        }
        true
    }

    /// Whether the last [`Self::serve`] stopped only for the size of its pool.
    pub fn was_pool_full(&self) -> bool {
        self.state.lock().was_pool_full
    }

    /// The units of work that wait.
    pub fn backlog(&self) -> u64 {
        let state = self.state.lock();
        state.players.work() + state.seats.work() + state.stragglers.work()
    }
}

/// Whether a later tick could undo this refusal.
pub(crate) fn rests_on_a_tick(reason: Reason) -> bool {
    use Reason::*;
    matches!(reason, TooEarly | Unauthorised | SlotTaken | OverAllowance)
}

/// Such a refusal is good only from a node that is current.
pub(crate) fn refusal_given(is_current: bool, reason: Reason) -> Reason {
    if is_current || !rests_on_a_tick(reason) { reason } else { Reason::NotReady }
}

impl State {
    fn take_pool(&mut self, room: u64, now: Instant) -> Pool {
        self.sweep(now);
        let (checks, wanted) = (self.checks.left(now), self.players.work());
        let pool_max = self.pool_max(now);
        let count = checks.min(pool_max);
        let capacity = count.min(room).min(wanted + self.seats.work()) as usize;
        let (actions, tickets) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let mut pool = Pool { actions, tickets, work: 0 };
        let seats_part =
            |all: u64, one: u64| all.saturating_sub(wanted).max(all / 4).max(one).min(all);
        let for_seats = (seats_part(room, Action::WORK_MAX as u64), seats_part(count, 1));
        self.fill(&mut pool, |it| &mut it.seats, for_seats, now);
        let rest = (room - pool.work, checks - pool.actions.len() as u64);
        self.fill(&mut pool, |it| &mut it.players, rest, now);
        let kept = self.players.next_room() / 2 + self.players.work();
        let rest = ((room - pool.work).saturating_sub(kept), checks - pool.actions.len() as u64);
        self.fill(&mut pool, |it| &mut it.stragglers, rest, now);
        self.was_pool_full = pool.actions.len() as u64 == pool_max;
        self.checks.spend(pool.actions.len() as u64, now);
        pool
    }

    fn pool_max(&self, now: Instant) -> u64 {
        (if now < self.wary_until { WARY_POOL_MAX } else { Door::POOL_MAX }) as u64
    }

    /// Adds to `pool` from one backlog, up to so much work and so many actions.
    fn fill(
        &mut self,
        pool: &mut Pool,
        backlog: impl Fn(&mut Self) -> &mut Backlog<Unchecked>,
        (mut room, checks): (u64, u64),
        now: Instant,
    ) {
        let mut count = checks.min(self.pool_max(now) - pool.actions.len() as u64);
        // While forgers are about, the door's time is short too.
        let servable = if now < self.wary_until { count } else { checks };
        let is_contended = backlog(self).open(room, servable as usize, now);
        while count > 0
            && let Some(Unchecked { action, ticket }) = backlog(self).pop(room)
        {
            // Its citizen's or its sender's earlier actions may have been decided since it came.
            if is_contended && let Err(reason) = self.may_enter(&ticket, now) {
                ticket.refuse(reason);
                continue;
            }
            let work = action.work() as u64;
            (room, count) = (room - work, count - 1);
            pool.work += work;
            pool.actions.push(action);
            pool.tickets.push(ticket);
        }
    }

    /// Changes nothing, since the action may be forged.
    fn may_enter(&self, ticket: &Ticket, now: Instant) -> Result<(), Reason> {
        if now < self.wary_until && ticket.sender.is_forger(now) {
            return Err(Reason::Busy);
        }
        self.may_join(ticket, now)?;
        self.may_send(ticket, now)
    }

    fn may_join(&self, ticket: &Ticket, now: Instant) -> Result<(), Reason> {
        let Some(joining) = &ticket.joining else { return Ok(()) };
        if let Some((key, _)) = joining.promise
            && self.promised.get(&ticket.caller.0).is_some_and(|(first, _)| *first != key)
        {
            return Err(Reason::JoinElsewhere);
        }
        self.joins.may_enter(joining.join, now)
    }

    fn may_send(&self, ticket: &Ticket, now: Instant) -> Result<(), Reason> {
        if self.admitted.get(&ticket.name()).is_some_and(|&at| now < at + COPY) {
            return Err(Reason::Duplicate);
        }
        let is_spent = self.allowances.get(&ticket.caller).is_some_and(|it| it.left(now) == 0);
        if is_spent { Err(Reason::OverAllowance) } else { Ok(()) }
    }

    fn admit(
        &mut self,
        ticket: &Ticket,
        allowance: Budget,
        now: Instant,
        submit: impl FnOnce() -> Result<(), Reason>,
    ) -> Result<(), Reason> {
        self.may_send(ticket, now)?;
        self.may_join(ticket, now)?;
        submit()?;
        if let Some(joining) = &ticket.joining {
            self.promised.extend(joining.promise.map(|promise| (ticket.caller.0, promise)));
            self.joins.count(joining.join, now);
        }
        self.allowances.entry(ticket.caller.clone()).or_insert(allowance).spend(1, now);
        self.admitted.insert(ticket.name(), now);
        let record = &mut *ticket.sender.record.lock();
        record.served_at = now;
        if !record.is_past(ticket.numbered) {
            record.latest = Some(ticket.numbered);
        }
        Ok(())
    }

    fn sweep(&mut self, now: Instant) {
        if now >= self.swept_at + SWEEP {
            self.swept_at = now;
            self.promised.retain(|_, (_, until)| now < *until);
            self.allowances.retain(|_, allowance| !allowance.is_full(now));
            self.admitted.retain(|_, &mut at| now < at + COPY);
        }
    }
}

impl Waiting for Unchecked {
    fn path(&self) -> [u64; 4] {
        let [share, address, connection] = self.ticket.sender.path_of_actions();
        [share, address, connection, self.action.citizen.into()]
    }

    fn served_at(&self) -> Instant {
        self.ticket.sender.record.lock().served_at
    }

    fn work(&self) -> u64 {
        self.action.work() as u64
    }

    fn turn_away(self) {
        self.ticket.refuse(Reason::Busy);
    }
}

impl Ticket {
    /// Only the citizen itself could make two admitted actions share this.
    fn name(&self) -> (u64, EntityId) {
        (u64::from_le_bytes(*self.id.0.first_chunk().expect("a hash is longer")), self.caller.0)
    }

    fn refuse(&self, reason: Reason) {
        // Nobody listens if the connection has been closed.
        let _ = self.refusals.send((self.id, reason));
    }
}

impl Numbered {
    fn of(action: &Action) -> Self {
        let key = u64::from_le_bytes(*action.key.0.first_chunk().expect("a key is longer"));
        Self { key: key ^ u64::from(action.citizen), sequence: action.sequence }
    }
}

impl Record {
    fn is_past(&self, action: Numbered) -> bool {
        self.latest.is_some_and(|it| it.key == action.key && it.sequence > action.sequence)
    }
}

impl Sender {
    /// No two open connections to one door may have the same number.
    pub fn new(origin: Origin, connection: u64) -> Self {
        let forgeries = Budget::per_second(1, FORGERIES_MAX);
        let record = Record { forgeries, served_at: Instant::default(), latest: None, share: None };
        Self { origin, connection, record: Arc::new(record.into()) }
    }

    pub fn note_forgery(&self, now: Instant) {
        self.record.lock().forgeries.spend(1, now);
    }

    pub(crate) fn draw_on(&self, share: Share) {
        self.record.lock().share = Some(share);
    }

    /// Whether to close the connection. Its address is not blamed, since that may be others' too.
    pub fn is_forger(&self, now: Instant) -> bool {
        self.record.lock().forgeries.left(now) == 0
    }

    /// Its place in a [`Fair`] queue.
    pub fn path(&self) -> [u64; 3] {
        [self.origin.network(), self.origin.address(), self.connection]
    }

    /// The same for a queue of actions, in which each [share](crate::shares) of a network counts like a network.
    pub fn path_of_actions(&self) -> [u64; 3] {
        let [network, address, connection] = self.path();
        // The low byte of a network's key is zero.
        let share = self.record.lock().share.as_ref().map_or(0, |share| share.number);
        [network | u64::from(share), address, connection]
    }
}

/// Why an action is refused that is wrong in itself.
pub fn flaw(error: ActionError) -> Reason {
    match error {
        ActionError::Oversized => Reason::Oversized,
        ActionError::OtherWorld => Reason::OtherWorld,
        ActionError::Forged => Reason::Forged,
    }
}
