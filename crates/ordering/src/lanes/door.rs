//! Where admitted actions wait for the next batch, and how much room the lane has for more.
//! The witness's own actions get new room first. `gateway::Door` reads the rest, and chooses who gets it.

use hollowmere_host::time::Instant;
use hollowmere_protocol::{Action, CheckedAction};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// So many of the witness's own actions wait for room: a consent, an adoption, a vote and a pledge.
const OWN_MAX: usize = 4;

/// Starts closed.
#[derive(Clone, Default)]
pub struct Door(Arc<Mutex<Waiting>>);

#[derive(Default)]
struct Waiting {
    actions: Vec<Action>,
    /// These have no room yet.
    own: VecDeque<Action>,
    /// Nor have these, which come after them.
    bulk: VecDeque<Action>,
    room: DoorRoom,
    next_seal: Option<(Instant, bool)>,
    load: LaneLoad,
}

impl Waiting {
    fn admit_own(&mut self) {
        for queue in [&mut self.own, &mut self.bulk] {
            while let Some(room) = queue.front().and_then(|action| self.room.after(action)) {
                self.room = room;
                self.actions.extend(queue.pop_front());
            }
        }
    }
}

/// When the lane will next take what waits at its door.
#[derive(Clone, Copy, Debug)]
pub struct NextSeal {
    pub left: Duration,
    /// An action that misses this one waits a tick longer. To miss any other costs it nothing.
    pub is_closing: bool,
}

/// What lanes demanded in the newest final cut, in units of work for a tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneLoad {
    pub own: u32,
    /// Lies between the demands of two honest lanes.
    pub median: u32,
}

impl LaneLoad {
    /// Of a witness that has the ticks much later than the others, and so should have no players.
    /// It is tiny, since a relay of 0.2.0 takes it into its averages, where a large one would linger.
    pub const TRAILING: Self = Self { own: 1, median: 0 };

    /// Of any other witness. A demand of 1 is the last trace of one that fades.
    pub(crate) fn new(own: u32, median: u32) -> Self {
        Some(Self { own, median }).filter(|&load| load != Self::TRAILING).unwrap_or_default()
    }
}

/// What a lane can still take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DoorRoom {
    /// In units, by its share.
    pub work: usize,
    /// By its owner's link.
    pub bytes: usize,
}

impl DoorRoom {
    /// The work that fits, however long the actions are. Most are shorter, so more will fit afterwards.
    pub fn sure_work(self) -> usize {
        self.work.min(self.bytes / Action::BYTES_PER_WORK)
    }

    /// `None` if the action does not fit.
    pub fn after(self, action: &Action) -> Option<Self> {
        let bytes = self.bytes.checked_sub(Action::HEAD_BYTES + action.verb.len())?;
        Some(Self { work: self.work.checked_sub(action.work())?, bytes })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this witness's lane is full for now")]
pub struct Busy;

impl Door {
    pub fn submit(&self, action: CheckedAction) -> Result<(), Busy> {
        let mut waiting = self.0.lock();
        waiting.room = waiting.room.after(&action).ok_or(Busy)?;
        waiting.actions.push(action.into_action());
        Ok(())
    }

    /// For what the witness says for its seat. In a full lane that waits, and the oldest gives way.
    pub fn submit_own(&self, action: CheckedAction) {
        let mut waiting = self.0.lock();
        if waiting.own.len() == OWN_MAX {
            waiting.own.pop_front();
        }
        waiting.own.push_back(action.into_action());
        waiting.admit_own();
    }

    /// For the chunks of a module, which go before players' actions too. Refuses until the last ones have had room.
    pub fn submit_bulk(&self, actions: Vec<CheckedAction>) -> Result<(), Busy> {
        let mut waiting = self.0.lock();
        waiting.bulk.is_empty().then_some(()).ok_or(Busy)?;
        waiting.bulk.extend(actions.into_iter().map(CheckedAction::into_action));
        waiting.admit_own();
        Ok(())
    }

    /// In units of work.
    pub fn room(&self) -> usize {
        self.0.lock().room.sure_work()
    }

    /// `None` if no batch is due. A follower has no lane.
    pub fn next_seal(&self, now: Instant) -> Option<NextSeal> {
        let (at, is_closing) = self.0.lock().next_seal?;
        (at >= now).then(|| NextSeal { left: at - now, is_closing })
    }

    /// Around a hand-over two sealers share the door, and the earlier seal counts.
    pub(crate) fn expect_seal(&self, at: Instant, is_closing: bool, now: Instant) {
        let next = &mut self.0.lock().next_seal;
        *next = next.filter(|&(other, _)| now < other && other < at).or(Some((at, is_closing)));
    }

    pub fn load(&self) -> LaneLoad {
        self.0.lock().load
    }

    pub(crate) fn set_load(&self, load: LaneLoad) {
        self.0.lock().load = load;
    }

    pub fn is_full(&self) -> bool {
        self.room() < Action::WORK_MAX
    }

    pub fn take(&self) -> Vec<Action> {
        std::mem::take(&mut self.0.lock().actions)
    }

    /// For actions that were admitted once, and whose lane ended without them.
    pub(crate) fn put_back(&self, actions: Vec<Action>) {
        self.0.lock().actions.splice(..0, actions);
    }

    /// Admits more until this much work has been waiting, whatever its bytes.
    pub fn open_for(&self, work: usize) {
        self.open_within(DoorRoom { work, bytes: usize::MAX });
    }

    pub(crate) fn open_within(&self, room: DoorRoom) {
        let mut waiting = self.0.lock();
        waiting.room = waiting.actions.iter().try_fold(room, DoorRoom::after).unwrap_or_default();
        waiting.admit_own();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Scene;

    #[test]
    fn a_fading_demand_in_an_idle_world_is_not_taken_for_trailing() {
        assert!((0..10).all(|own| LaneLoad::new(own, 0) != LaneLoad::TRAILING));
        assert_eq!(LaneLoad::new(9, 0), LaneLoad { own: 9, median: 0 });
    }

    #[test]
    fn the_witnesss_newest_own_actions_get_a_full_lanes_next_room_and_no_more() {
        let (scene, door) = (Scene::new(), Door::default());
        let actions = scene.actions(OWN_MAX + 1);
        for action in &actions {
            door.submit_own(action.clone().check(&scene.founding).unwrap());
        }
        assert_eq!(door.take(), []);
        door.open_for(1);
        assert_eq!((door.room(), &door.take()[..]), (0, &actions[1..2]));
        door.open_for(OWN_MAX);
        assert_eq!((door.room(), &door.take()[..]), (1, &actions[2..]));
    }
}
