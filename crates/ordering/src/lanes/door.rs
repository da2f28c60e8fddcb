//! Where admitted actions wait for the next batch, and how much room the lane has for more.
//! Nothing is decided here: `gateway::Door` reads the room, and chooses who gets it.

use hollowmere_protocol::{Action, CheckedAction};
use std::sync::{Arc, Mutex, MutexGuard};

/// Starts closed.
#[derive(Clone, Default)]
pub struct Door(Arc<Mutex<Waiting>>);

#[derive(Default)]
struct Waiting {
    actions: Vec<Action>,
    /// In units of work.
    room: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this witness's lane is full for now")]
pub struct Busy;

impl Door {
    pub fn submit(&self, action: CheckedAction) -> Result<(), Busy> {
        let mut waiting = self.lock();
        waiting.room = waiting.room.checked_sub(action.work()).ok_or(Busy)?;
        waiting.actions.push(action.into_action());
        Ok(())
    }

    pub fn room(&self) -> usize {
        self.lock().room
    }

    pub fn is_full(&self) -> bool {
        self.lock().room < Action::WORK_MAX
    }

    pub fn take(&self) -> Vec<Action> {
        std::mem::take(&mut self.lock().actions)
    }

    /// Admits more until this much work has been waiting.
    pub fn open_for(&self, work: usize) {
        let mut waiting = self.lock();
        waiting.room = work.saturating_sub(waiting.actions.iter().map(Action::work).sum());
    }

    fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.0.lock().expect("no holder panics")
    }
}
