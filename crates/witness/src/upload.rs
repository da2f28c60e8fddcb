//! Sends the module that the certified state asks for, if this witness has it.
//!
//! The seats take turns, so that the world pays for each chunk about once. A seat that is down, lacks the
//! module, cheats or has a wrong clock wastes only its turn.

use crate::{Handle, SavedTick};
use hollowmere_governance::{
    chunks::{self, ModuleName},
    modules::{MODULES_ID, Shelves, Upload},
};
use hollowmere_protocol::{Action, CheckedAction, Tick, keys::SecretKey};
use hollowmere_state::Loader;
use std::{convert::Infallible, sync::Arc};

/// Several, since the next seat repeats the chunks that are still on their way.
const TURN_TICKS: u64 = 6;
/// Signing these takes about 15 ms.
const CHUNKS_PER_TICK_MAX: usize = 512;

struct Turn {
    upload: Upload,
    number: u64,
    /// Empty if this witness lacks the module.
    verbs: Vec<Vec<u8>>,
    /// The place of the next chunk to send.
    place: usize,
}

impl Handle {
    /// `offered` gives a module that the operator has left for this. `loader` compiles it meanwhile.
    pub async fn upload_modules<F: Future<Output = Option<Vec<u8>>>>(
        &self,
        key: &SecretKey,
        loader: &dyn Loader,
        offered: impl Fn(ModuleName) -> F,
    ) -> Infallible {
        let (mut recent, mut turn, mut seen) = (self.watch(), None::<Turn>, Tick(0));
        while recent.changed().await.is_ok() {
            let newest = recent.borrow_and_update().newest_if_current().cloned();
            let Some(newest) = newest.filter(|it| it.certified.tick() > seen) else { continue };
            seen = newest.certified.tick();
            let Some(upload) = Shelves::of(&newest.world).upload else {
                turn = None;
                continue;
            };
            let is_on_time = self.was_ordered_on_time(&newest);
            let number = seen.since(upload.opened) / TURN_TICKS;
            turn.take_if(|it| (it.upload.opened, it.number) != (upload.opened, number));
            if turn.is_none() {
                let wasm = find(upload.module, newest, &offered).await;
                loader.prepare(upload.module, &|| wasm.clone());
                let verbs = wasm.as_deref().map(chunks::verbs).unwrap_or_default();
                turn = Some(Turn { upload, number, verbs, place: 0 });
            }
            let committee = self.founding.committees.at(seen.next());
            let sender = (upload.opened.0 + number) % committee.size() as u64;
            if let Some(turn) = &mut turn
                && is_on_time
                && committee.witness_with(&key.public()).map(u64::from) == Some(sender)
            {
                turn.place = turn.place.max(upload.place());
                turn.place += self.send_chunks(key, turn, seen);
            }
        }
        std::future::pending().await
    }

    /// Overdue ticks pass by the hundred a second, and hold no chunk. So each of their turns would send
    /// the same chunks again, into every log. Execution does not count, since a module may be the cure for that.
    fn was_ordered_on_time(&self, tick: &SavedTick) -> bool {
        let turn_ms = TURN_TICKS as i64 * i64::from(self.founding.tick_ms);
        tick.stages.proposed.is_some_and(|late_ms| late_ms < turn_ms)
    }

    /// Fills up to half of the lane's share of a tick, and returns the number of chunks.
    fn send_chunks(&self, key: &SecretKey, turn: &Turn, now: Tick) -> usize {
        let share = self.status.borrow().work.map_or(0, |work| work.share);
        let count = (share / 2 / Action::WORK_MAX).clamp(1, CHUNKS_PER_TICK_MAX);
        let sign = |(place, verb): (usize, &Vec<u8>)| {
            let (sequence, expiry) = (turn.upload.sequence(place), now + Action::LIFE_TICKS);
            let verb = verb.clone().into();
            CheckedAction::sign(&self.founding, key, MODULES_ID, sequence, expiry, verb)
        };
        let verbs = turn.verbs.iter().enumerate().skip(turn.place).take(count);
        let actions = Vec::from_iter(verbs.map(sign));
        let count = actions.len();
        self.door.submit_bulk(actions).map_or(0, |()| count)
    }
}

/// A founding module is in the state.
async fn find<F: Future<Output = Option<Vec<u8>>>>(
    module: ModuleName,
    newest: Arc<SavedTick>,
    offered: impl Fn(ModuleName) -> F,
) -> Option<Vec<u8>> {
    let shelved = Shelves::of(&newest.world).bytes_of(module, &newest.world);
    drop(newest);
    let wasm = if shelved.is_some() { shelved } else { offered(module).await };
    wasm.filter(|wasm| ModuleName::of(wasm) == Some(module))
}
