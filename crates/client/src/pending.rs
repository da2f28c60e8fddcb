//! Actions that have no fate yet, and when to send each again.
//!
//! Sending again is always safe, since a number is used once. It is not free, since every copy that a door
//! admits travels to all witnesses. So an action is sent again only when a tick that should have held it did not.

use hollowmere_protocol::{Action, ActionId, Fate, Receipt, Tick};
use hollowmere_rules::Verb;

/// As many as a citizen's allowance lets through at once.
const RESENDS_PER_TICK_MAX: usize = 16;

#[derive(Default)]
pub struct Pending(Vec<Waiting>);

struct Waiting {
    action: Action,
    /// The tick by which it should have its receipt. `None` while it is held, to be sent.
    due: Option<Tick>,
    misses: u32,
    /// Its last copy was refused, or sent while the world was not on time: a miss is then no surprise.
    is_excused: bool,
}

impl Pending {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_holding(&self) -> bool {
        self.0.iter().any(|waiting| waiting.due.is_none())
    }

    /// A change of keys goes before all else, since a thief may be using the old one.
    pub fn hold(&mut self, action: Action) {
        let place = match changes_keys(&action) {
            true => self.0.partition_point(|waiting| changes_keys(&waiting.action)),
            false => self.0.len(),
        };
        self.0.insert(place, Waiting { action, due: None, misses: 0, is_excused: false });
    }

    pub fn hold_again(&mut self, action: ActionId) {
        if let Some(waiting) = self.find(action) {
            waiting.due = None;
        }
    }

    /// For a new witness.
    pub fn hold_all(&mut self) {
        self.0.iter_mut().for_each(|waiting| waiting.due = None);
    }

    /// Holds those that `tick` should have settled. Returns whether the witness seems to swallow or refuse actions.
    pub fn hold_overdue(&mut self, tick: Tick) -> bool {
        let mut is_blamed = false;
        let late = self.0.iter_mut().filter(|waiting| waiting.due.is_some_and(|due| due <= tick));
        for waiting in late.take(RESENDS_PER_TICK_MAX) {
            is_blamed |= !waiting.is_excused || waiting.misses > 0;
            waiting.misses += 1;
            waiting.due = None;
        }
        is_blamed
    }

    /// The held actions, in their order, while `may_send` agrees. Each should have its receipt by `due`.
    pub fn release(
        &mut self,
        due: Tick,
        is_excused: bool,
        mut may_send: impl FnMut() -> bool,
    ) -> Vec<Action> {
        let held = self.0.iter_mut().filter(|waiting| waiting.due.is_none());
        let release = |waiting: &mut Waiting| {
            waiting.due = Some(due + backoff(waiting.misses));
            waiting.is_excused = is_excused;
            waiting.action.clone()
        };
        held.take_while(|_| may_send()).map(release).collect()
    }

    /// Every tick must pass through here, or an expiry would prove nothing.
    pub fn settle(
        &mut self,
        tick: Tick,
        receipts: &[Receipt],
        mut settled: impl FnMut(Action, Fate),
    ) {
        self.0.retain(|waiting| {
            let fate = Fate::in_tick(&waiting.action, tick, receipts);
            fate.map(|fate| settled(waiting.action.clone(), fate)).is_none()
        });
    }

    pub fn handle_refusal(&mut self, action: ActionId, next_tick: Tick) {
        if let Some(waiting) = self.find(action) {
            waiting.is_excused = true;
            waiting.due = waiting.due.map(|due| due.min(next_tick + backoff(waiting.misses)));
        }
    }

    fn find(&mut self, action: ActionId) -> Option<&mut Waiting> {
        self.0.iter_mut().find(|waiting| waiting.action.id() == action)
    }
}

/// Adding counts too, or a revocation could overtake the key that it names.
fn changes_keys(action: &Action) -> bool {
    matches!(
        Verb::decode(&action.verb),
        Some(Verb::AddKey { .. } | Verb::RevokeKey { .. } | Verb::ReplaceKey { .. })
    )
}

/// Extra ticks of patience. None at first: with a third cheating, four bad witnesses in a row do happen.
fn backoff(misses: u32) -> Tick {
    Tick::from(misses.saturating_sub(4).min(4)).pow(2)
}
