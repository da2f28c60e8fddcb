//! All that the rest of the program sees of a running witness. It holds nothing uncertified.

use crate::{
    Lease, NewestFullness, RoundTime, ahead,
    reopening::{Ceremony, Command, Refusal, View},
    rounds::Rounds,
    snapshot::Snapshots,
    status::{Stages, Status},
};
use bytes::Bytes;
use futures::future::BoxFuture;
use hollowmere_governance::builds::Builds;
use hollowmere_history::{History, TickReceipts};
use hollowmere_host::{time::Now, watch};
use hollowmere_network::Topic;
use hollowmere_ordering::{Busy, Door, Word};
use hollowmere_protocol::{
    Capacity, Certified, CheckedAction, Founding, Inputs, Receipts, Tick, TickRecord, Upgrade,
    decode, encode, keys::PublicKey,
};
use hollowmere_state::{Executed, World};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// A tick that is certified, and whose record is on this witness's disk.
pub struct SavedTick {
    pub certified: Certified,
    pub world: World,
    /// `None` for a state that was loaded or downloaded; its receipts are in history, if anywhere.
    pub executed: Option<Arc<Executed>>,
    pub stages: Stages,
}

/// The tick after the newest certified one. It is executed, but has no certificate and may be undone.
pub struct Upcoming {
    pub inputs: Arc<Inputs>,
    pub executed: Arc<Executed>,
}

/// The newest saved ticks: consecutive, and oldest first.
#[derive(Clone, Default)]
pub struct Recent {
    pub ticks: VecDeque<Arc<SavedTick>>,
    /// False until the witness has caught up, and whenever it knows that it is behind or wrong.
    /// It cannot know that it is cut off, so an answer about the present also needs [`Handle::confirm`].
    pub current: bool,
}

impl Recent {
    pub const TICKS_MAX: usize = 16;
    /// Players take a younger tick only with its surroundings, which history does not have.
    const TICKS_MIN: usize = hollowmere_protocol::api::YOUNG_TICKS as usize + 1;
    /// A tick holds its receipts and the records that it replaced. All together hold no more work than
    /// the fewest would if they were full, at the default cap.
    const WORK_MAX: usize = Self::TICKS_MIN * 96_000;
    /// What a unit of the cap allows for in rewritten records, which is twice what a usual walk takes.
    pub(crate) const RECORD_BYTES_PER_WORK: usize = 600;
    /// What all ticks together may keep in records, for each unit of a full one: three ticks of the
    /// largest citizens. The brake acts too late for a bound, so this one holds even for young ticks.
    const KEPT_BYTES_PER_WORK: usize = 7_000;
    /// A busy tick rewrites nearly every scene's leaves, which take up to 140 bytes for each citizen.
    const VISIBLE_MAX: usize = 1_000_000;

    /// Adds the next tick, and returns those that no longer fit.
    pub(crate) fn push(&mut self, saved: Arc<SavedTick>) -> Vec<Arc<SavedTick>> {
        self.ticks.push_back(saved);
        let visible = self.ticks.iter().rev().map(|it| it.world.visible_count());
        let count = fitting(self.work(), Self::WORK_MAX).min(fitting(visible, Self::VISIBLE_MAX));
        let executed = self.ticks.iter().rev().map(|it| it.executed.as_ref());
        let bytes = executed.map(|it| it.map_or(0, |it| it.record_bytes));
        let count = count.min(fitting(bytes.clone(), Self::WORK_MAX * Self::RECORD_BYTES_PER_WORK));
        let full_work = self.work().fold(Self::WORK_MAX / Self::TICKS_MIN, usize::max);
        let most = fitting(bytes, full_work * Self::KEPT_BYTES_PER_WORK).max(2);
        let count = count.max(Self::TICKS_MIN).min(most);
        self.ticks.drain(..self.ticks.len().saturating_sub(count)).collect()
    }

    /// For how many ticks batches are kept, for peers that are just behind. Others ask history.
    pub(crate) fn spare_ticks(&self, capacity: Capacity) -> u64 {
        fitting(self.work(), capacity.spare_work()).max(2) as u64
    }

    /// Newest first.
    fn work(&self) -> impl Iterator<Item = usize> {
        self.ticks.iter().rev().map(|it| it.executed.as_ref().map_or(0, |it| it.work))
    }

    pub fn newest(&self) -> Option<&Arc<SavedTick>> {
        self.ticks.back()
    }

    /// `None` while the witness knows that it is behind: old state must not pass for new.
    pub fn newest_if_current(&self) -> Option<&Arc<SavedTick>> {
        self.newest().filter(|_| self.current)
    }

    pub fn get(&self, tick: Tick) -> Option<&Arc<SavedTick>> {
        self.ticks.get(tick.index_from(self.ticks.front()?.certified.tick())?)
    }
}

/// How many ticks may be kept that weigh so much, newest first.
fn fitting(weights: impl Iterator<Item = usize>, weight_max: usize) -> usize {
    let mut sum = 0;
    let too_heavy = weights.take(Recent::TICKS_MAX).position(|weight| {
        sum += weight;
        sum > weight_max
    });
    too_heavy.unwrap_or(Recent::TICKS_MAX)
}

/// What is opened anew each time that the witness starts again from its disk.
#[derive(Clone)]
pub(crate) struct Stores {
    pub history: History,
    /// `None` once the witness has retired.
    pub snapshots: Option<Snapshots>,
}

#[derive(Clone)]
pub struct Handle {
    pub(crate) founding: Arc<Founding>,
    pub(crate) key: Option<PublicKey>,
    /// See [`crate::Config::build`].
    pub(crate) build: Upgrade,
    /// `None` for a follower.
    pub(crate) builds: Option<Arc<Mutex<Builds>>>,
    pub(crate) recent: watch::Receiver<Arc<Recent>>,
    pub(crate) lease: watch::Receiver<Lease>,
    pub(crate) clock: Arc<dyn Fn() -> Now + Send + Sync>,
    pub(crate) sleep: Arc<dyn Fn(Duration) -> BoxFuture<'static, ()> + Send + Sync>,
    pub(crate) rounds: Arc<Rounds>,
    pub(crate) upcoming: watch::Receiver<Option<Arc<Upcoming>>>,
    pub(crate) status: watch::Receiver<Status>,
    pub(crate) stores: watch::Receiver<Option<Stores>>,
    pub(crate) door: Door,
    pub(crate) fullness: NewestFullness,
    pub(crate) delivered: watch::Sender<RoundTime>,
    pub(crate) hops: watch::Sender<Option<u8>>,
    pub(crate) word: watch::Sender<Word>,
    pub(crate) ceremony: Option<Arc<Mutex<Ceremony>>>,
}

impl Handle {
    pub fn founding(&self) -> &Arc<Founding> {
        &self.founding
    }

    /// `None` for a follower.
    pub fn key(&self) -> Option<PublicKey> {
        self.key
    }

    pub fn recent(&self) -> Arc<Recent> {
        self.recent.borrow().clone()
    }

    /// Whether this node had the world's newest tick a moment ago: see [`Lease`].
    pub fn has_lease(&self) -> bool {
        let lease = *self.lease.borrow();
        let has_tick =
            self.recent.borrow().newest().is_some_and(|it| it.certified.tick() >= lease.tick);
        has_tick && !lease.left((self.clock)()).is_zero()
    }

    /// Whether the ticks that are read once this has ended include every one that was certified before
    /// this call. It takes a round of questions, and [`Lease::LENGTH`] at most.
    pub fn confirm(&self) -> BoxFuture<'static, bool> {
        let (now, mut lease) = ((self.clock)(), self.lease.clone());
        if !self.has_lease() {
            return Box::pin(async { false });
        }
        self.rounds.want();
        let (handle, patience) = (self.clone(), (self.sleep)(Lease::LENGTH));
        Box::pin(async move {
            commonware_macros::select! {
                covered = lease.wait_for(|it| it.covers(now.instant)) => covered.is_ok() && handle.has_lease(),
                () = patience => false,
            }
        })
    }

    /// Wakes on each change. A reader may miss many ticks at once, and finds those in history.
    pub fn watch(&self) -> watch::Receiver<Arc<Recent>> {
        self.recent.clone()
    }

    /// For preparing what to send. Nothing of it may be shown until a certificate names its header.
    pub fn watch_upcoming(&self) -> watch::Receiver<Option<Arc<Upcoming>>> {
        self.upcoming.clone()
    }

    pub fn status(&self) -> Status {
        let download =
            self.stores.borrow().as_ref().and_then(|it| it.snapshots.as_ref()?.progress());
        Status { download, ..self.status.borrow().clone() }
    }

    /// Without the progress of a download.
    pub fn watch_status(&self) -> watch::Receiver<Status> {
        self.status.clone()
    }

    /// The operator's word that the log of this [`Status::start`] was not put back from a backup. If
    /// it was, that can fork the world.
    pub fn vouch(&self, start: u64) {
        self.word.send_modify(|word| word.vouch = Some(start));
    }

    /// One step of a [reopening](crate::reopening), on the operator's word.
    pub fn reopen(&self, command: Command) -> Result<(), Refusal> {
        self.ceremony.as_ref().ok_or(Refusal::NoSeat)?.lock().handle_command(command)
    }

    pub fn reopening(&self) -> View {
        self.ceremony.as_ref().map(|ceremony| ceremony.lock().view()).unwrap_or_default()
    }

    /// Whether an action that is admitted now has a way into a tick. If not, a node admits none, and
    /// does not tell players that it is ready.
    pub fn takes_actions(&self) -> bool {
        let awaits_seat = self.key.is_some() && self.status.borrow().witness.is_none();
        let is_shut = awaits_seat || self.status.borrow().is_shut || self.hops.borrow().is_none();
        !is_shut && self.recent.borrow().newest_if_current().is_some()
    }

    /// How often an action that is admitted now is forwarded before it is in a lane. `None` if none is admitted.
    pub fn hops(&self) -> Option<u8> {
        let hops = *self.hops.borrow();
        hops.filter(|_| self.takes_actions())
    }

    /// For whoever forwards a follower's actions. `None` says that its sources lead to no lane.
    pub fn set_hops(&self, hops: Option<u8>) {
        self.hops.send_replace(hops);
    }

    /// Puts an action into this witness's lane. That is no promise: only a receipt is.
    pub fn submit(&self, action: CheckedAction) -> Result<(), Busy> {
        self.door.submit(action)
    }

    /// The witness asks for a cap that its gateway can deliver.
    pub fn handle_round(&self, round: RoundTime) {
        self.delivered.send_replace(round);
    }

    /// Changes as each round ends.
    pub fn watch_rounds(&self) -> watch::Receiver<RoundTime> {
        self.delivered.subscribe()
    }

    /// How long an action can still wait, and be in the lane's next batch. `None` if no batch is due.
    pub fn until_seal(&self) -> Option<crate::NextSeal> {
        self.door.next_seal((self.clock)().instant)
    }

    /// A follower has no lane: whoever runs it takes the waiting actions and forwards them.
    pub fn door(&self) -> &Door {
        &self.door
    }

    pub fn fullness(&self) -> &NewestFullness {
        &self.fullness
    }

    /// `None` while the disk is being opened.
    pub fn history_status(&self) -> Option<hollowmere_history::Status> {
        self.stores.borrow().as_ref().map(|stores| stores.history.status())
    }

    /// An old tick, from history.
    pub async fn receipts(&self, tick: Tick) -> Option<Arc<TickReceipts>> {
        while_open(self.stores.clone(), |stores| async move { stores.history.receipts(tick).await })
            .await?
    }

    /// An old tick's record, from history.
    pub async fn record(&self, tick: Tick) -> Option<Arc<TickRecord>> {
        while_open(self.stores.clone(), |stores| async move { stores.history.get(tick).await })
            .await?
    }

    /// See [`History::receipts_uncached`].
    pub async fn receipts_uncached(&self, tick: Tick) -> Option<Receipts> {
        let read = |stores: Stores| async move { stores.history.receipts_uncached(tick).await };
        while_open(self.stores.clone(), read).await?
    }

    /// See [`History::answer_and_count`].
    pub async fn answer_from_history(&self, request: Bytes) -> (Bytes, usize) {
        let answer = |stores: Stores| async move { stores.history.answer_and_count(request).await };
        while_open(self.stores.clone(), answer).await.unwrap_or_default()
    }

    /// Answers a peer's or a follower's request.
    pub async fn answer(&self, topic: Topic, request: Bytes) -> Bytes {
        if topic == Topic::Handovers {
            return crate::chain::answer(&self.founding, &request);
        }
        if let (Topic::Reopening, Some(ceremony)) = (topic, &self.ceremony) {
            return ceremony.lock().answer(&request).into();
        }
        if topic == Topic::Fullness {
            return encode(&self.fullness.ask()).into();
        }
        if topic == Topic::Lease {
            let Ok(challenge) = decode(&request) else { return Bytes::new() };
            return commonware_macros::select! {
                proof = self.rounds.prove(challenge) => proof.map(|it| encode(&it)).unwrap_or_default().into(),
                () = (self.sleep)(Lease::LENGTH) => Bytes::new(),
            };
        }
        let answer = |stores: Stores| async move {
            match topic {
                Topic::History => Some(stores.history.answer(request).await),
                _ if stores.snapshots.is_none() => None,
                Topic::Snapshot => Some(stores.snapshots?.answer(request).await),
                Topic::Handovers | Topic::Lease | Topic::Reopening | Topic::Fullness => None,
                Topic::Inputs => {
                    ahead::serve_inputs(self.watch_upcoming(), &stores.history, request).await
                }
                Topic::Certificate => ahead::serve_certificate(self.watch(), &request).await,
            }
        };
        while_open(self.stores.clone(), answer).await.flatten().unwrap_or_default()
    }
}

/// Gives up when the stores are closed. Their work would never end then, and would hold open the
/// files that the next start needs.
pub(crate) async fn while_open<S: Clone, F: Future>(
    mut watch: watch::Receiver<Option<S>>,
    work: impl FnOnce(S) -> F,
) -> Option<F::Output> {
    let stores = watch.borrow_and_update().clone()?;
    commonware_macros::select! {
        output = work(stores) => Some(output),
        _ = watch.changed() => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn work_that_never_ends_lets_go_of_the_stores_when_they_are_closed() {
        let files = Arc::new(());
        let stores = watch::Sender::new(Some(files.clone()));
        let stuck = async |_held: Arc<()>| std::future::pending::<()>().await;
        let mut answer = Box::pin(while_open(stores.subscribe(), stuck));
        assert_eq!(answer.as_mut().now_or_never(), None);
        stores.send_replace(None);
        assert_eq!(answer.as_mut().now_or_never(), Some(None));
        assert_eq!(Arc::strong_count(&files), 1);
    }

    #[test]
    fn the_peak_keeps_every_tick_and_batch_and_full_ticks_keep_few() {
        let kept =
            |max| [0, 27_000, 54_000, 96_000].map(|work| fitting(std::iter::repeat(work), max));
        assert_eq!(kept(Recent::WORK_MAX), [16, 16, 12, 7]);
        let capacity = hollowmere_testing::TestCommittee::of(4).founding.capacity();
        assert_eq!(kept(capacity.spare_work()), [16, 16, 16, 9]);
    }
}
