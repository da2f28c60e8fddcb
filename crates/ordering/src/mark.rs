//! The mark: a note of what this key last signed, kept where no backup reaches and no reboot leaves it.
//!
//! A disk cannot tell whether it was put back from a backup. A mark that is ahead of the log shows
//! that it was, and a fresh one that agrees with the log shows that it was not. Every vote and
//! attestation is marked after its sync and before it leaves, so a mark is never ahead of a whole log.

use crate::engine::{self, VOTES_KEPT, View};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use commonware_consensus::Viewable;
use hollowmere_network::{Channel, Outbox, To};
use hollowmere_protocol::{Epoch, Tick, decode, encode};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// An older mark makes no log sure, since the key may have run on another machine meanwhile.
const AGE_MAX: Duration = Duration::from_mins(10);
/// At most two epochs are open.
const EPOCHS_KEPT: usize = 2;

/// A place that outlives the process, but not the machine's boot, and is in no backup.
pub trait MarkStore: Send + Sync {
    /// What was last written since the machine booted, and how long ago.
    fn read(&self) -> Option<(Vec<u8>, Duration)>;

    /// When this returns, the store holds these bytes or nothing.
    fn write(&self, bytes: &[u8]);

    /// The key's other logs and marks are about to be out of date, since a signature will leave or
    /// this log is sure. Called before the write that says so.
    fn handle_use(&self) {}
}

/// The default one lasts only as long as the process.
#[derive(Clone, Default)]
pub struct Mark {
    contents: Arc<Mutex<Contents>>,
    store: Option<Arc<dyn MarkStore>>,
}

#[derive(Default, BorshSerialize, BorshDeserializeBounded)]
struct Contents {
    attested: Tick,
    epochs: Vec<(Epoch, Marked)>,
}

/// What the mark says of one epoch.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Marked {
    pub is_sure: bool,
    /// The journal has a finalization of this view, or of a later one.
    pub floor: View,
    /// The newest view of a vote that `votes` had no room for.
    dropped: View,
    /// Oldest view first.
    pub votes: Vec<(View, Bytes)>,
}

impl Marked {
    /// The view after which the key has cast no vote but [`Self::votes`], if that is known.
    pub fn complete_after(&self) -> Option<View> {
        self.is_sure.then_some(self.floor.max(self.dropped))
    }

    fn add(&mut self, vote: &Bytes) -> bool {
        let Some(view) = engine::decode_vote(vote).map(|it| View::from(it.view())) else {
            return false;
        };
        if self.votes.iter().any(|(_, marked)| marked == vote) {
            return false;
        }
        let place = self.votes.partition_point(|&(earlier, _)| earlier <= view);
        self.votes.insert(place, (view, vote.clone()));
        if self.votes.len() > VOTES_KEPT {
            self.dropped = self.dropped.max(self.votes.remove(0).0);
        }
        true
    }
}

impl Contents {
    /// The key has not voted in an epoch that the mark lacks, if the mark is sure of the one before.
    fn of(&self, epoch: Epoch) -> Marked {
        match self.epochs.iter().rfind(|&&(marked, _)| marked <= epoch) {
            Some((same, marked)) if *same == epoch => marked.clone(),
            earlier => {
                Marked { is_sure: earlier.is_some_and(|(_, it)| it.is_sure), ..Marked::default() }
            }
        }
    }
}

impl Mark {
    pub fn open(store: Arc<dyn MarkStore>) -> Self {
        let read = store.read().and_then(|(bytes, age)| Some((decode(&bytes).ok()?, age)));
        let (mut contents, age): (Contents, _) = read.unwrap_or_default();
        for (_, marked) in &mut contents.epochs {
            marked.is_sure &= age < AGE_MAX;
        }
        Self { contents: Arc::new(Mutex::new(contents)), store: Some(store) }
    }

    /// The same as [`Self::attested`], of what a store holds.
    pub fn attested_in(bytes: &[u8]) -> Tick {
        decode::<Contents>(bytes).unwrap_or_default().attested
    }

    /// The tick that the key attested last.
    pub fn attested(&self) -> Tick {
        self.contents.lock().attested
    }

    pub fn handle_attested(&self, tick: Tick) {
        self.handle_use();
        let mut contents = self.contents.lock();
        contents.attested = tick;
        self.write(&contents);
    }

    pub(crate) fn of(&self, epoch: Epoch) -> Marked {
        self.contents.lock().of(epoch)
    }

    /// The journal lacks nothing that this mark could tell it, and holds this floor and these votes.
    pub(crate) fn handle_journal(&self, epoch: Epoch, floor: View, votes: &[Bytes]) {
        self.change(epoch, |marked| {
            *marked = Marked { is_sure: marked.is_sure, floor, ..Marked::default() };
            for vote in votes {
                marked.add(vote);
            }
            false
        });
    }

    /// Writes the mark even if nothing has changed, which makes it fresh.
    pub(crate) fn renew(&self, epoch: Epoch, is_sure: bool) {
        if is_sure {
            self.handle_use();
        }
        self.change(epoch, |marked| {
            marked.is_sure = is_sure;
            true
        });
    }

    /// Writes the mark if `change` returns true.
    fn change(&self, epoch: Epoch, change: impl FnOnce(&mut Marked) -> bool) {
        let mut contents = self.contents.lock();
        let mut marked = contents.of(epoch);
        let must_write = change(&mut marked);
        let mut epochs = BTreeMap::from_iter(contents.epochs.drain(..));
        epochs.insert(epoch, marked);
        let excess = epochs.len().saturating_sub(EPOCHS_KEPT);
        contents.epochs.extend(epochs.into_iter().skip(excess));
        if must_write {
            self.write(&contents);
        }
    }

    fn handle_use(&self) {
        if let Some(store) = &self.store {
            store.handle_use();
        }
    }

    fn write(&self, contents: &Contents) {
        if let Some(store) = &self.store {
            store.write(&encode(contents));
        }
    }
}

/// The engine's outbox, which marks each vote before it leaves.
pub(crate) struct Marking {
    pub outbox: Arc<dyn Outbox>,
    pub mark: Mark,
    pub epoch: Epoch,
}

impl Outbox for Marking {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        if channel == Channel::Votes {
            self.mark.handle_use();
            self.mark.change(self.epoch, |marked| marked.add(&message));
        }
        self.outbox.send(to, channel, message);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Memory(Mutex<Option<(Vec<u8>, Duration)>>);

    impl MarkStore for Memory {
        fn read(&self) -> Option<(Vec<u8>, Duration)> {
            self.0.lock().clone()
        }

        fn write(&self, bytes: &[u8]) {
            *self.0.lock() = Some((bytes.into(), Duration::ZERO));
        }
    }

    #[test]
    fn a_mark_is_sure_of_later_epochs_and_not_of_earlier_ones() {
        let store = Arc::new(Memory::default());
        Mark::open(store.clone()).renew(Epoch(1), true);
        let mark = Mark::open(store);
        assert_eq!([0, 1, 2].map(|epoch| mark.of(Epoch(epoch)).is_sure), [false, true, true]);
    }

    #[test]
    fn a_mark_that_has_grown_old_is_not_made_sure_again_by_a_later_write() {
        let store = Arc::new(Memory::default());
        Mark::open(store.clone()).renew(Epoch(0), true);
        store.0.lock().as_mut().unwrap().1 = AGE_MAX;
        Mark::open(store.clone()).handle_attested(Tick(5));
        let mark = Mark::open(store);
        assert_eq!((mark.of(Epoch(0)).is_sure, mark.attested()), (false, Tick(5)));
    }
}
