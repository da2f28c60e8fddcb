//! Decides which actions are worth sending to all witnesses. Only a tick decides what applies.
//!
//! Whatever a door admits costs every witness bandwidth, a signature check and history for ever, so
//! [`Door::offer`] turns away all that it can tell would get no receipt. The rest waits in a
//! [`Fair`] queue, and [`Door::serve`] takes from that while the lane has room. Usually that is at
//! once. When it is not, those who wait share the lane's next room max-min fairly by network,
//! address, connection and citizen, whoever came first.
//!
//! A signature is checked only when its action's turn has come. So a refusal costs no check, a
//! forgery costs its sender a turn, and an unchecked action spends nothing that is a citizen's.

use crate::{
    Fair, Limits, Origin, Recent,
    joins::{Join, Joins},
};
use hollowmere_host::{Budget, time::Instant};
use hollowmere_protocol::{
    Action, ActionError, ActionId, CheckedAction, EntityId, Founding,
    account::{self, ALLOWANCE_BURST, ALLOWANCE_PER_TICK, AccountVerb},
    api::Reason,
    keys::PublicKey,
};
use hollowmere_state::{
    Ballot,
    amendment::{self, Amendment},
    succession,
};
use parking_lot::Mutex;
use rand::CryptoRng;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::sync::mpsc::UnboundedSender;

/// Until about when the first copy has its receipt, after which the citizen's record turns copies away.
const COPY: Duration = Duration::from_secs(1);
const SWEEP: Duration = Duration::from_secs(3);
/// In units of work. This bounds the queue's memory, and is more than a door can check in a tick.
const WAITING_MAX: u64 = 32_768;
/// An honest client forges nothing, but one that is being written should get to read its refusals.
const FORGERIES_MAX: u64 = 16;

pub struct Door {
    founding: Arc<Founding>,
    state: Mutex<State>,
}

struct State {
    waiting: Fair<Box<Unchecked>>,
    /// When each action that was queued must have left, in that order.
    deadlines: VecDeque<(Instant, [u64; 4])>,
    checks: Budget,
    callers: BTreeMap<CallerId, Caller>,
    swept_at: Instant,
    /// Anybody can sign a join, so no allowance of a citizen bounds them.
    joins: Joins,
    /// The slots of this lane alone for which a join may be on its way: by which key, and until when.
    /// Any witness sees that join, and could otherwise come here as a player and win the same tick.
    promised: BTreeMap<EntityId, (PublicKey, Instant)>,
}

/// A key that revokes another has its own allowance, which the thief of that other cannot use up.
type CallerId = (EntityId, Option<PublicKey>);

struct Caller {
    allowance: Budget,
    admitted: Vec<(ActionId, Instant)>,
}

/// One connection, as a door knows it.
#[derive(Clone)]
pub struct Sender {
    pub origin: Origin,
    connection: u64,
    forgeries: Arc<Mutex<Budget>>,
}

/// Takes the refusal of an action that was queued. Its copy is dropped once the action is decided.
pub type Refusals = UnboundedSender<(ActionId, Reason)>;

/// An action whose signature is not checked yet.
struct Unchecked {
    action: Action,
    ticket: Ticket,
}

struct Ticket {
    id: ActionId,
    caller: CallerId,
    join: Option<Join>,
    /// Its entry in [`State::promised`], if it is a join for a slot that is not common.
    promise: Option<(PublicKey, Instant)>,
    deadline: Instant,
    sender: Sender,
    refusals: Refusals,
}

impl Door {
    /// How often to call [`Self::serve`] while actions wait.
    pub const RETRY: Duration = Duration::from_millis(5);
    /// Larger batches are hardly cheaper to check, and one forgery spoils a whole batch.
    pub const BATCH_MAX: u64 = 64;

    pub fn new(founding: Arc<Founding>, limits: &Limits) -> Self {
        let checks = limits.signature_checks_per_s.into();
        let state = State {
            waiting: Fair::default(),
            deadlines: VecDeque::new(),
            checks: Budget::per_second(checks, checks),
            callers: BTreeMap::new(),
            swept_at: Instant::default(),
            joins: Joins::new(&founding, limits.joins_per_site),
            promised: BTreeMap::new(),
        };
        Self { founding, state: state.into() }
    }

    /// Refuses the action, or queues it for [`Self::serve`], which may still refuse it.
    pub fn offer(
        &self,
        action: Action,
        sender: &Sender,
        refusals: &Refusals,
        recent: &Recent,
        now: Instant,
    ) -> Result<(), Reason> {
        action.check_form(&self.founding).map_err(flaw)?;
        let newest = recent.newest_if_current().ok_or(Reason::NotReady)?;
        let record = newest.world.record(action.citizen);
        let record = record.as_deref();
        let tick = newest.certified.tick() + 1;
        if amendment::is_reserved(action.citizen) {
            let is_vote =
                Ballot::<Amendment>::cast_by(&action, record, tick, &self.founding).is_some();
            if !is_vote && !succession::admits(&action, &newest.world, tick, &self.founding) {
                return Err(Reason::Unauthorised);
            }
        } else {
            account::admit(&self.founding.world, record, &action, tick)?;
        }

        let revokes =
            matches!(AccountVerb::decode(&action.verb), Some(AccountVerb::RevokeKey { .. }));
        let (id, origin) = (action.id(), sender.origin);
        let life = self.founding.tick_length() * (Action::LIFE_TICKS as u32 + 1);
        let ticket = Ticket {
            id,
            caller: (action.citizen, revokes.then_some(action.key)),
            join: action.is_join().then_some(Join { id, expiry: action.expiry, origin }),
            promise: self.founding.lane_of_join(&action).map(|_| (action.key, now + life)),
            // A lane gets new room in every tick. This leaves time to share that out.
            deadline: now + self.founding.tick_length() * 3 / 2,
            sender: sender.clone(),
            refusals: refusals.clone(),
        };
        let [network, address, connection] = sender.path();
        let path = [network, address, connection, action.citizen.into()];
        let mut state = self.state.lock();
        state.may_enter(&ticket, now)?;
        state.deadlines.push_back((ticket.deadline, path));
        state.waiting.push(&path, action.work() as u64, Box::new(Unchecked { action, ticket }));
        while state.waiting.weight(&[]) > WAITING_MAX {
            let unchecked = state.waiting.pop_heaviest().expect("something has that weight");
            unchecked.ticket.refuse(Reason::Busy);
        }
        Ok(())
    }

    /// Checks one batch of the actions whose turn it is, up to `room` units of work, and hands those
    /// that pass to `submit`. Returns whether there were any to check. One caller at a time.
    pub fn serve(
        &self,
        room: usize,
        now: Instant,
        rng: &mut impl CryptoRng,
        mut submit: impl FnMut(CheckedAction) -> Result<(), Reason>,
    ) -> bool {
        let (actions, tickets) = self.state.lock().take_batch(room as u64, now);
        if actions.is_empty() {
            return false;
        }
        let checked = Action::check_each(actions, &self.founding, rng);
        let (per_tick, burst) = (ALLOWANCE_PER_TICK.into(), ALLOWANCE_BURST.into());
        let allowance = Budget::new(per_tick, self.founding.tick_length(), burst);
        let mut state = self.state.lock();
        for (action, ticket) in checked.into_iter().zip(tickets) {
            let admitted = match action {
                Ok(action) => state.admit(&ticket, allowance, now, || submit(action)),
                Err(error) => {
                    ticket.sender.forgeries.lock().spend(1, now);
                    Err(flaw(error))
                }
            };
            if let Err(reason) = admitted {
                ticket.refuse(reason);
            }
        }
        true
    }

    /// The units of work that wait.
    pub fn backlog(&self) -> u64 {
        self.state.lock().waiting.weight(&[])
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
    fn take_batch(&mut self, mut room: u64, now: Instant) -> (Vec<Action>, Vec<Ticket>) {
        self.sweep(now);
        let (mut actions, mut tickets) = (Vec::new(), Vec::new());
        let count = self.checks.left(now).min(Door::BATCH_MAX);
        while (actions.len() as u64) < count
            && let Some(work) = self.waiting.next_cost().filter(|&work| work <= room)
        {
            let Unchecked { action, ticket } = *self.waiting.pop().expect("it has a cost");
            // Its citizen's or its sender's earlier actions may have been decided since it came.
            match self.may_enter(&ticket, now) {
                Ok(()) => {
                    room -= work;
                    actions.push(action);
                    tickets.push(ticket);
                }
                Err(reason) => ticket.refuse(reason),
            }
        }
        self.checks.spend(actions.len() as u64, now);
        (actions, tickets)
    }

    /// Changes nothing, since the action may be forged.
    fn may_enter(&self, ticket: &Ticket, now: Instant) -> Result<(), Reason> {
        if ticket.sender.is_forger(now) {
            return Err(Reason::Busy);
        }
        self.may_join(ticket, now)?;
        self.callers.get(&ticket.caller).map_or(Ok(()), |caller| caller.may_send(ticket.id, now))
    }

    fn may_join(&self, ticket: &Ticket, now: Instant) -> Result<(), Reason> {
        if let Some((key, _)) = ticket.promise
            && self.promised.get(&ticket.caller.0).is_some_and(|(first, _)| *first != key)
        {
            return Err(Reason::JoinElsewhere);
        }
        ticket.join.map_or(Ok(()), |join| self.joins.may_enter(join, now))
    }

    fn admit(
        &mut self,
        ticket: &Ticket,
        allowance: Budget,
        now: Instant,
        submit: impl FnOnce() -> Result<(), Reason>,
    ) -> Result<(), Reason> {
        let may_join = self.may_join(ticket, now);
        let new = Caller { allowance, admitted: Vec::new() };
        let caller = self.callers.entry(ticket.caller).or_insert(new);
        caller.may_send(ticket.id, now)?;
        may_join?;
        submit()?;
        self.promised.extend(ticket.promise.map(|promise| (ticket.caller.0, promise)));
        if let Some(join) = ticket.join {
            self.joins.count(join, now);
        }
        caller.allowance.spend(1, now);
        caller.admitted.retain(|&(_, at)| now < at + COPY);
        caller.admitted.push((ticket.id, now));
        Ok(())
    }

    fn sweep(&mut self, now: Instant) {
        while let Some((_, path)) = self.deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            if let Some(unchecked) =
                self.waiting.pop_if(&path, |unchecked| unchecked.ticket.deadline <= now)
            {
                unchecked.ticket.refuse(Reason::Busy);
            }
        }
        if now >= self.swept_at + SWEEP {
            self.swept_at = now;
            self.promised.retain(|_, (_, until)| now < *until);
            self.callers.retain(|_, caller| {
                let remembers = caller.admitted.last().is_some_and(|&(_, at)| now < at + COPY);
                remembers || !caller.allowance.is_full(now)
            });
        }
    }
}

impl Caller {
    fn may_send(&self, id: ActionId, now: Instant) -> Result<(), Reason> {
        if self.admitted.iter().any(|&(admitted, at)| admitted == id && now < at + COPY) {
            return Err(Reason::Duplicate);
        }
        if self.allowance.left(now) == 0 { Err(Reason::OverAllowance) } else { Ok(()) }
    }
}

impl Ticket {
    fn refuse(&self, reason: Reason) {
        // Nobody listens if the connection has been closed.
        let _ = self.refusals.send((self.id, reason));
    }
}

impl Sender {
    /// No two open connections to one door may have the same number.
    pub fn new(origin: Origin, connection: u64) -> Self {
        let forgeries = Arc::new(Budget::per_second(1, FORGERIES_MAX).into());
        Self { origin, connection, forgeries }
    }

    /// Whether to close the connection. Its address is not blamed, since that may be others' too.
    pub fn is_forger(&self, now: Instant) -> bool {
        self.forgeries.lock().left(now) == 0
    }

    /// Its place in a [`Fair`] queue.
    pub fn path(&self) -> [u64; 3] {
        [self.origin.network(), self.origin.address(), self.connection]
    }
}

fn flaw(error: ActionError) -> Reason {
    match error {
        ActionError::Oversized => Reason::Oversized,
        ActionError::OtherWorld => Reason::OtherWorld,
        ActionError::Forged => Reason::Forged,
    }
}
