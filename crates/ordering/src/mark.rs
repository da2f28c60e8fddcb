//! The mark: a note of what this key last signed, kept where no backup reaches and no reboot leaves it.
//!
//! A disk cannot tell whether it was put back from a backup. A mark that is ahead of the log shows
//! that it was, and a fresh one that agrees with the log shows that it was not. Every vote and
//! attestation is marked after its sync and before it leaves, so a mark is never ahead of a whole log.

use crate::{
    MarkSays, Standing,
    engine::{self, VOTES_KEPT, View},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use commonware_consensus::Viewable;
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

    /// Whether that is the mark that the key last ran with. Any other can only show a log to be old.
    fn is_sealed(&self) -> bool {
        true
    }

    /// When this returns, the store holds these bytes or nothing.
    fn write(&self, bytes: &[u8]);

    /// The key's other marks are about to be out of date, since a signature will leave or this
    /// mark will vouch for a log. Called before the write that says so.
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
    /// Stored after the rest, and only if it is not empty.
    #[borsh(skip)]
    reopening: Vec<u8>,
    /// Whether this process last renewed it as sure or vouched.
    #[borsh(skip)]
    is_counted: bool,
}

/// What the mark says of one epoch.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Marked {
    pub says: MarkSays,
    /// The journal has a finalization of this view, or of a later one.
    pub floor: View,
    /// Keeps its place in the stored format.
    _unused: View,
    /// Oldest view first.
    pub votes: Vec<(View, Bytes)>,
}

impl Marked {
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
            self.votes.remove(0);
        }
        true
    }
}

impl Contents {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let longer = decode(bytes).map(|(contents, reopening)| Self { reopening, ..contents });
        longer.or_else(|_| decode(bytes)).ok()
    }

    fn encode(&self) -> Vec<u8> {
        if self.reopening.is_empty() { encode(self) } else { encode(&(self, &self.reopening)) }
    }

    /// The key has not voted in an epoch that the mark lacks, so the standing in the one before holds there too.
    fn of(&self, epoch: Epoch) -> Marked {
        match self.epochs.iter().rfind(|&&(marked, _)| marked <= epoch) {
            Some((same, marked)) if *same == epoch => marked.clone(),
            earlier => Marked {
                says: earlier.map(|(_, it)| it.says).unwrap_or_default(),
                ..Marked::default()
            },
        }
    }
}

impl Mark {
    pub fn open(store: Arc<dyn MarkStore>) -> Self {
        let read = store.read().and_then(|(bytes, age)| Some((Contents::decode(&bytes)?, age)));
        let (mut contents, age): (Contents, _) = read.unwrap_or_default();
        for (_, marked) in &mut contents.epochs {
            if !store.is_sealed() {
                marked.says = MarkSays::Nothing;
            } else if age >= AGE_MAX && marked.says != MarkSays::Nothing {
                marked.says = MarkSays::Stale;
            }
        }
        Self { contents: Arc::new(Mutex::new(contents)), store: Some(store) }
    }

    /// The word that this key has never run. A mark that knows better is left as it is.
    pub fn vouch_for_founding(&self) {
        let is_blank = |(_, it): &(_, Marked)| it.floor == View(0) && it.votes.is_empty();
        let has_voted = !self.contents.lock().epochs.iter().all(is_blank);
        if !has_voted && self.attested() == Tick(0) {
            self.renew(Epoch(0), Standing::Vouched);
        }
    }

    /// The witness enters this epoch, or a reopening of it, in whose votes its key has had no part yet.
    pub fn enter(&self, epoch: Epoch) {
        self.handle_journal(epoch, View(0), &[]);
        self.renew(epoch, Standing::Sure);
    }

    /// The witness moves to a reopening of this epoch that it is no member of.
    pub fn forget(&self, epoch: Epoch) {
        self.handle_journal(epoch, View(0), &[]);
        self.renew(epoch, Standing::Lost);
    }

    /// What [`Self::set_reopening`] was last given.
    pub fn reopening(&self) -> Vec<u8> {
        self.contents.lock().reopening.clone()
    }

    pub fn set_reopening(&self, bytes: Vec<u8>) {
        self.handle_use();
        let mut contents = self.contents.lock();
        contents.reopening = bytes;
        self.write(&contents);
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
            *marked = Marked { says: marked.says, floor, ..Marked::default() };
            for vote in votes {
                marked.add(vote);
            }
            false
        });
    }

    pub(crate) fn handle_vote(&self, epoch: Epoch, vote: &Bytes) {
        self.handle_use();
        self.change(epoch, |marked| marked.add(vote));
    }

    /// The journal has synced a finalization of this view.
    pub(crate) fn raise_floor(&self, epoch: Epoch, floor: View) {
        self.change(epoch, |marked| {
            marked.floor = marked.floor.max(floor);
            true
        });
    }

    /// Writes the mark even if nothing has changed, which makes it fresh.
    pub(crate) fn renew(&self, epoch: Epoch, standing: Standing) {
        if standing.is_counted() {
            self.handle_use();
        }
        self.contents.lock().is_counted = standing.is_counted();
        self.change(epoch, |marked| {
            marked.says = match standing {
                Standing::Sure => MarkSays::Sure,
                Standing::Vouched => MarkSays::Vouched,
                Standing::Unsure | Standing::Lost => MarkSays::Nothing,
            };
            true
        });
    }

    /// For a process that was sure or vouched until its disk failed. The key still runs here, so the mark
    /// must not grow stale.
    pub fn keep_fresh(&self) {
        let contents = self.contents.lock();
        if contents.is_counted {
            self.write(&contents);
        }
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
            store.write(&contents.encode());
        }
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
        Mark::open(store.clone()).renew(Epoch(1), Standing::Sure);
        let mark = Mark::open(store);
        assert_eq!(
            [0, 1, 2].map(|epoch| mark.of(Epoch(epoch)).says == MarkSays::Sure),
            [false, true, true]
        );
    }

    #[test]
    fn a_mark_without_a_reopening_has_the_bytes_of_the_first_release() {
        let (is_sure, votes) = (true, vec![(View(8), Bytes::from("a vote"))]);
        let bytes = encode(&(Tick(5), vec![(Epoch(0), is_sure, View(7), View(3), votes)]));
        let store = Arc::new(Memory(Mutex::new(Some((bytes.clone(), Duration::from_mins(9))))));
        Mark::open(store.clone()).set_reopening(vec![1, 2]);
        let mark = Mark::open(store.clone());
        let Marked { says, floor, .. } = mark.of(Epoch(0));
        assert_eq!((says, floor, mark.reopening()), (MarkSays::Sure, View(7), vec![1, 2]));
        mark.set_reopening(Vec::new());
        assert_eq!(store.read().unwrap().0, bytes);
    }

    #[test]
    fn the_word_at_a_founding_does_not_cover_a_key_that_has_signed() {
        let says = [0, 5].map(|attested| {
            let mark = Mark::default();
            mark.handle_attested(Tick(attested));
            mark.vouch_for_founding();
            mark.of(Epoch(0)).says
        });
        assert_eq!(says, [MarkSays::Vouched, MarkSays::Nothing]);
    }

    #[test]
    fn only_a_process_that_was_counted_keeps_its_mark_fresh() {
        let store = Arc::new(Memory::default());
        let voter = Mark::open(store.clone());
        voter.renew(Epoch(0), Standing::Sure);
        let says = [Mark::open(store.clone()), voter].map(|mark| {
            store.0.lock().as_mut().unwrap().1 = AGE_MAX;
            mark.keep_fresh();
            Mark::open(store.clone()).of(Epoch(0)).says
        });
        assert_eq!(says, [MarkSays::Stale, MarkSays::Sure]);
    }

    #[test]
    fn a_mark_that_has_grown_old_is_not_made_sure_again_by_a_later_write() {
        let store = Arc::new(Memory::default());
        Mark::open(store.clone()).renew(Epoch(0), Standing::Sure);
        store.0.lock().as_mut().unwrap().1 = AGE_MAX;
        Mark::open(store.clone()).handle_attested(Tick(5));
        let mark = Mark::open(store);
        assert_eq!((mark.of(Epoch(0)).says, mark.attested()), (MarkSays::Stale, Tick(5)));
    }
}
