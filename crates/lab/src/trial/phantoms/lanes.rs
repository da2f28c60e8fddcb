//! Fills each phantom's lane: its [`Throng`] looks at the model's world, and knocks at the lane's door.

use std::{collections::VecDeque, sync::Arc, thread, time::Duration};

use hollowmere_protocol::Tick;
use hollowmere_witness::{Door, Handle};
use parking_lot::Mutex;

use super::report::Tally;
use crate::{
    bots::{Plan, Share, Throng},
    run::unix_ms,
};

const PAUSE: Duration = Duration::from_millis(10);
/// The model's and the leader's work comes first, since the real witness waits for it.
const NICENESS: i32 = 5;

/// Never returns. The model must have saved a tick.
pub fn fill(plan: Arc<Plan>, share: Share, door: &Door, model: &Handle, all: &Mutex<Tally>) {
    hollowmere_host::yield_to_voting(NICENESS);
    // As at a gateway's door.
    let (mut backlog, patience_ms) = (VecDeque::new(), plan.tick_ms() * 3 / 2);
    let first = model.recent().newest().expect("a tick is saved").clone();
    let (mut throng, mut seen) = (Throng::new(plan, share, &first.world), Tick(0));
    drop(first);
    let mut has_begun = false;
    loop {
        thread::sleep(PAUSE);
        let (recent, mut tally) = (model.recent(), Tally::default());
        let Some(newest) = recent.newest() else { continue };
        let unseen = recent.ticks.iter().filter(|saved| saved.certified.tick() > seen);
        for executed in unseen.filter_map(|saved| saved.executed.as_ref()) {
            let (count, changed_count) = throng.handle_tick(&executed.receipts, unix_ms());
            tally.outcomes += count;
            tally.changed_state += changed_count;
        }
        tally.lanes_begun = (tally.outcomes > 0 && !std::mem::replace(&mut has_begun, true)).into();
        seen = newest.certified.tick();
        let now_ms = unix_ms();
        while let Some((action, due_ms)) = throng.poll_action((&newest.world, seen), now_ms) {
            tally.sent += 1;
            backlog.push_back((action, now_ms));
            tally.behind_ms = tally.behind_ms.max(unix_ms().saturating_sub(due_ms));
        }
        let is_stale = |since_ms| since_ms + patience_ms < now_ms;
        while let Some((action, _)) = backlog.pop_front_if(|it| !door.is_full() || is_stale(it.1)) {
            tally.refused += u64::from(door.submit(action).is_err());
        }
        all.lock().merge(tally);
    }
}
