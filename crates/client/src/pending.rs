//! Actions that have no fate yet, and when to send each again.
//!
//! Sending again is always safe, since a number is used once. It is not free, since every copy that a door
//! admits travels to all witnesses. So an action is sent again only when a tick that should have held it did not.

use hollowmere_protocol::{Action, ActionId, Fate, Receipt, Tick};

/// As many as a citizen's allowance lets through at once.
const RESENDS_PER_TICK_MAX: usize = 16;

#[derive(Default)]
pub struct Pending(Vec<Waiting>);

struct Waiting {
    action: Action,
    /// The tick by which it should have its receipt.
    due: Tick,
    misses: u32,
    /// Its last copy was refused, or sent while the world was not on time: a miss is then no surprise.
    is_excused: bool,
}

/// What a tick showed about the actions that are still waiting.
#[derive(Default)]
pub struct Overdue {
    pub resend: Vec<Action>,
    /// The witness seems to swallow or refuse actions.
    pub is_blamed: bool,
}

impl Pending {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, action: Action, due: Tick, is_excused: bool) {
        self.0.push(Waiting { action, due, misses: 0, is_excused });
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
        if let Some(waiting) = self.0.iter_mut().find(|waiting| waiting.action.id() == action) {
            waiting.is_excused = true;
            waiting.due = waiting.due.min(next_tick + backoff(waiting.misses));
        }
    }

    /// `due` is the tick by which an action that is sent now should have its receipt.
    pub fn overdue(&mut self, tick: Tick, due: Tick) -> Overdue {
        let mut overdue = Overdue::default();
        let late = self.0.iter_mut().filter(|waiting| waiting.due <= tick);
        for waiting in late.take(RESENDS_PER_TICK_MAX) {
            overdue.is_blamed |= !waiting.is_excused || waiting.misses > 0;
            waiting.misses += 1;
            waiting.is_excused = false;
            waiting.due = due + backoff(waiting.misses);
            overdue.resend.push(waiting.action.clone());
        }
        overdue
    }

    /// All of them, for a new witness.
    pub fn restart(&mut self, due: Tick, is_excused: bool) -> impl Iterator<Item = &Action> {
        self.0.iter_mut().map(move |waiting| {
            waiting.due = due + backoff(waiting.misses);
            waiting.is_excused = is_excused;
            &waiting.action
        })
    }
}

/// Extra ticks of patience. None at first: with a third cheating, four bad witnesses in a row do happen.
fn backoff(misses: u32) -> Tick {
    Tick::from(misses.saturating_sub(4).min(4)).pow(2)
}
