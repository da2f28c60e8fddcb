//! How much of the link to the witness players' questions can take.
//!
//! Each kind of question has a room of its own, with so many turns and so many bytes a second, which networks share
//! evenly. No network can hold all turns of a room, and all rooms together leave the feed and actions their streams.

use super::{WAITING_MAX, actions, fetches, recalls, standing, ticks};
use crate::{queue::Queue, wire::SCENE_PARTS};
use futures::StreamExt;
use hollowmere_gateway::{Clock, Lookup, Recent, Sender, Turns};
use hollowmere_host::Budget;
use hollowmere_network::links::followers::RELAY_REQUESTS_MAX;
use std::time::Duration;
use tokio::sync::oneshot;

/// A question costs one unit, and one more for so many bytes.
const UNIT_BYTES: usize = 256;
const MB: u64 = 1_000_000;

const HISTORY_TURNS: usize = 192;
const PRESENT_TURNS: usize = 128;
const ACTION_TURNS: usize = 80;
const PAGE_TURNS: usize = 96;

const _: () = {
    let rooms = HISTORY_TURNS + PRESENT_TURNS + ACTION_TURNS + PAGE_TURNS;
    let fetches = fetches::BATCHES_MAX * Recent::TICKS_MAX + 2 * recalls::REQUESTS_MAX;
    // Beside these go a tick that is asked for again, a stamp and a question about gateways.
    let standing = standing::PULSES_MAX + standing::CONFIRMS_MAX;
    let feed = SCENE_PARTS as usize + 2 * ticks::AT_ONCE + standing + 3;
    assert!(rooms + fetches + feed + actions::BATCHES_MAX < RELAY_REQUESTS_MAX as usize);
};

/// What needs history, and so may take long.
const HISTORY_PATHS: [&str; 5] =
    ["/v1/ticks/", "/v1/fate/", "/v1/index", "/v1/peer/history", "/v1/peer/snapshot"];
const ACTION_PATHS: [&str; 2] = ["/v1/actions", "/v1/peer/actions"];

type Shares = Turns<32, 64>;

pub struct Rooms {
    history: Room,
    present: Room,
    actions: Room,
    pages: Room,
    /// For the first two rooms together.
    lookup_shares: Shares,
    action_shares: Shares,
    page_shares: Shares,
}

struct Room {
    /// Each with its cost, and is sent what ends its turn.
    waiting: Queue<(u64, oneshot::Sender<oneshot::Sender<()>>)>,
    turns: usize,
    bytes_per_s: u64,
}

/// Lasts until it is dropped. The witness ends the work on a request that is dropped with it.
pub type Turn = (hollowmere_gateway::Turn, oneshot::Sender<()>);

impl Rooms {
    pub fn new() -> Self {
        let room =
            |turns, bytes_per_s| Room { waiting: Queue::new(WAITING_MAX), turns, bytes_per_s };
        Self {
            history: room(HISTORY_TURNS, 2 * MB),
            present: room(PRESENT_TURNS, MB),
            actions: room(ACTION_TURNS, 2 * MB),
            pages: room(PAGE_TURNS, 2 * MB),
            lookup_shares: Shares::default(),
            action_shares: Shares::default(),
            page_shares: Shares::default(),
        }
    }

    /// `None` if too many wait, and so for the next.
    pub async fn for_lookup(&self, lookup: &Lookup, sender: &Sender) -> Option<Turn> {
        let is_any = |paths: &[&str]| paths.iter().any(|path| lookup.path.starts_with(path));
        let (room, shares) = if is_any(&ACTION_PATHS) {
            (&self.actions, &self.action_shares)
        } else if is_any(&HISTORY_PATHS) {
            (&self.history, &self.lookup_shares)
        } else {
            (&self.present, &self.lookup_shares)
        };
        room.enter(shares, sender, borsh::object_length(lookup).ok()?).await
    }

    pub async fn for_page(&self, sender: &Sender) -> Option<Turn> {
        self.pages.enter(&self.page_shares, sender, 0).await
    }

    /// Never returns.
    pub async fn give_turns(&self, clock: &dyn Clock) {
        let rooms = [&self.history, &self.present, &self.actions, &self.pages];
        futures::future::join_all(rooms.map(|room| room.give_turns(clock))).await;
    }
}

impl Room {
    async fn enter(&self, shares: &Shares, sender: &Sender, bytes: usize) -> Option<Turn> {
        let (share, (turn, given)) = (shares.take(sender.origin).await, oneshot::channel());
        self.waiting.push(sender.path(), 1 + (bytes / UNIT_BYTES) as u64, (bytes as u64, turn));
        Some((share, given.await.ok()?))
    }

    async fn give_turns(&self, clock: &dyn Clock) {
        let mut budget = Budget::per_second(self.bytes_per_s, self.bytes_per_s / 20);
        let waiting =
            self.waiting.batches(1, Duration::ZERO, clock).flat_map(futures::stream::iter);
        let paid = waiting.then(|(bytes, turn)| {
            let debt = budget.charge(if turn.is_closed() { 0 } else { bytes }, clock.now());
            async move {
                if !debt.is_zero() {
                    clock.sleep(debt).await;
                }
                turn
            }
        });
        let give = |turn: oneshot::Sender<_>| async {
            let (held, ended) = oneshot::channel();
            drop(turn.send(held));
            let _ = ended.await;
        };
        paid.for_each_concurrent(self.turns, give).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use hollowmere_gateway::MachineClock;
    use std::net::IpAddr;
    use tokio::time::timeout;

    /// How many of so many lookups from each network get a turn within a second, if none ends.
    async fn turns_given(lookup: Lookup, networks: u8, count: u8) -> usize {
        let (rooms, clock) = (Rooms::new(), MachineClock::default());
        let hosts =
            (0..networks).flat_map(|network| (0..count).map(move |host| [10, 0, network, host]));
        let ask = async |host| {
            let sender = Sender::new(IpAddr::from(host).into(), 0);
            timeout(Duration::from_secs(1), rooms.for_lookup(&lookup, &sender)).await
        };
        tokio::select! {
            () = rooms.give_turns(&clock) => unreachable!(),
            turns = join_all(hosts.map(ask)) => turns.iter().flatten().count(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_network_holds_only_some_turns_and_long_requests_go_at_their_rooms_rate() {
        let lookup = Lookup::get("/v1/peer/snapshot".into());
        assert_eq!(turns_given(lookup.clone(), 1, 250).await, 64);
        assert_eq!(turns_given(lookup.clone(), 8, 250).await, HISTORY_TURNS);
        let long = Lookup { body: vec![0; 64_000].into(), ..lookup };
        assert_eq!(turns_given(long, 8, 250).await, 2_100_000 / 64_000);
    }
}
