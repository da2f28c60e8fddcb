//! The engine's files, kept in memory and made durable through the lanes' log.
//!
//! Left alone, the engine creates, syncs and removes a file for every view, on the path of every
//! vote. Here a vote costs one sync, and since the log is written in order, that same sync covers
//! the cut and the batches that the vote vouches for. The running engine does not wait for that sync:
//! its vote does, in `adapters/outlet.rs`.
//!
//! The journal also knows whether it is *whole*: whether it holds every vote of this key that still
//! matters. Only the founding and rejoining make it so. Its entries are numbered, and each says
//! which earlier ones are needed and which were synced, so a start can tell a lost vote from a write
//! that a power cut tore. What it cannot tell from a power cut is the loss of the log's very end.
//!
//! What cannot be read now may read later. So a journal that is lost for that reason is *suspended*:
//! it writes nothing until the witness rejoins, and a later start judges the same entries afresh.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use commonware_runtime::{
    Blob, BlobVersion, BufMut, Clock, Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions,
    Storage, WriteOptions,
};
use hollowmere_host::{
    Layer,
    wal::{Log, Segment},
};
use hollowmere_protocol::{decode, encode};
use parking_lot::Mutex;
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::SystemTime};
use tokio::sync::oneshot;

/// The first byte of its entries in the log.
pub const JOURNAL: u8 = 3;
/// The engine only appends, so only lost entries leave a hole in a file. A wider one is a false number.
const HOLE_BYTES_MAX: u64 = 1 << 20;
/// The entries of some dozens of views. Beside a disk that hangs, the engine stops after so many.
const AHEAD_ENTRIES_MAX: u64 = 256;

#[derive(BorshSerialize, BorshDeserializeBounded)]
struct Entry {
    number: u64,
    /// The entries from this one on add up to all the files.
    needed_from: u64,
    /// The entries before this one were on the disk by then.
    synced: u64,
    verdict: Verdict,
    name: Vec<u8>,
    change: Change,
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserializeBounded)]
enum Verdict {
    #[default]
    Lost,
    Whole,
    /// Whole as far as it goes, but the key has signed more since.
    Old,
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
enum Change {
    Write {
        offset: u64,
        bytes: Vec<u8>,
    },
    Resize(u64),
    Remove,
    /// For an entry that only says whether the journal is whole.
    Nothing,
}

struct Contents {
    bytes: Vec<u8>,
    /// The number of its first entry, and where that lies.
    first: (u64, Segment),
}

type Files = BTreeMap<Vec<u8>, Contents>;

#[derive(Default)]
struct State {
    files: Files,
    next: u64,
    synced: u64,
    verdict: Verdict,
    /// Where the newest entry lies.
    segment: Segment,
    is_suspended: bool,
}

/// The engine's storage. There is only one partition, whatever the engine calls it.
#[derive(Clone)]
pub struct Journal {
    log: Log,
    state: Arc<Mutex<State>>,
    /// A file's sync ends at once while fewer entries than this are not on the disk.
    ahead_entries_max: u64,
}

impl Journal {
    /// The first entry of a log whose key has never voted.
    pub fn first_entry() -> Vec<u8> {
        let (name, change, verdict) = (Vec::new(), Change::Nothing, Verdict::Whole);
        let entry = Entry { number: 0, needed_from: 0, synced: 0, verdict, name, change };
        encode(&(JOURNAL, entry))
    }

    /// Writes all files anew, so that the next start needs nothing from before this one.
    pub fn recover(log: Log, entries: &[(Segment, bytes::Bytes)]) -> Self {
        let mut state = State::replay(entries);
        // A segment that cannot be read may have held later votes, though batches follow it.
        let oldest = state.files.values().map(|file| file.first.1).fold(state.segment, u64::min);
        if log.has_unreadable_end() || log.last_unreadable().is_some_and(|it| it >= oldest) {
            state.verdict = Verdict::Lost;
        }
        let unreadable = log.last_unreadable().filter(|_| state.verdict == Verdict::Lost);
        let journal = Self { log, state: Arc::new(Mutex::new(state)), ahead_entries_max: 0 };
        if unreadable.is_some() {
            let newest = entries.iter().rfind(|(_, entry)| entry.starts_with(&[JOURNAL]));
            journal.log.await_unreadable(unreadable.max(newest.map(|(segment, _)| *segment)));
            journal.state.lock().is_suspended = true;
        } else {
            journal.write_anew();
        }
        journal
    }

    /// Lost for as long as something else that the key has signed cannot be read.
    pub fn suspend(&self) {
        let state = &mut *self.state.lock();
        if !std::mem::replace(&mut state.is_suspended, true) {
            self.log.await_unreadable(Some(state.segment));
        }
        state.verdict = Verdict::Lost;
    }

    /// Moves all files to the end of the log. The engine must not be running.
    pub fn write_anew(&self) {
        let names: Vec<_> = self.state.lock().files.keys().cloned().collect();
        for name in names {
            let file = self.state.lock().files.remove(&name).expect("it was just listed");
            self.change(&name, Change::Write { offset: 0, bytes: file.bytes });
        }
        let verdict = self.state.lock().verdict;
        self.set_verdict(verdict);
    }

    /// True for an [old](Self::is_old) one too.
    pub fn is_whole(&self) -> bool {
        self.state.lock().verdict != Verdict::Lost
    }

    pub fn is_old(&self) -> bool {
        self.state.lock().verdict == Verdict::Old
    }

    pub fn set_whole(&self, is_whole: bool) {
        if is_whole && std::mem::take(&mut self.state.lock().is_suspended) {
            self.write_anew();
            let log = self.log.clone();
            self.log.after_sync(move || log.await_unreadable(None));
        }
        self.set_verdict(if is_whole { Verdict::Whole } else { Verdict::Lost });
    }

    pub fn set_old(&self) {
        if self.is_whole() {
            self.set_verdict(Verdict::Old);
        }
    }

    /// Durable in a moment, so that a restart does not forget that it forgot.
    fn set_verdict(&self, verdict: Verdict) {
        self.state.lock().verdict = verdict;
        self.change(&[], Change::Nothing);
        self.after_sync(|| ());
    }

    /// `None` while it is suspended, since the log then keeps its segments by itself.
    pub fn oldest_segment(&self) -> Option<Segment> {
        let state = Some(self.state.lock()).filter(|it| !it.is_suspended)?;
        state.files.values().map(|file| file.first.1).chain([state.segment]).min()
    }

    fn change(&self, name: &[u8], change: Change) {
        let state = &mut *self.state.lock();
        let State { next: number, synced, verdict, .. } = *state;
        let is_kept = |other: &[u8]| other != name || !matches!(change, Change::Remove);
        let kept = state.files.iter().filter(|(other, _)| is_kept(other));
        let needed_from = kept.map(|(_, file)| file.first.0).fold(number, u64::min);
        let entry = Entry { number, needed_from, synced, verdict, name: name.into(), change };
        if !state.is_suspended {
            state.segment = self.log.append(&[&[JOURNAL], &encode(&entry)]);
            state.next = number.saturating_add(1);
        }
        apply(&mut state.files, entry, state.segment);
    }

    /// The same journal, whose files' syncs make nothing durable. Whoever uses it must let nothing that
    /// depends on an entry leave before [`Self::after_sync`].
    pub fn ahead_of_the_disk(&self) -> Self {
        Self { ahead_entries_max: AHEAD_ENTRIES_MAX, ..self.clone() }
    }

    fn may_go_ahead(&self) -> bool {
        let state = self.state.lock();
        state.next.saturating_sub(state.synced) < self.ahead_entries_max
    }

    pub fn after_sync(&self, then: impl FnOnce() + Send + 'static) {
        let (state, synced) = (self.state.clone(), self.state.lock().next);
        self.log.after_sync(move || {
            state.lock().synced = synced;
            then();
        });
    }
}

impl State {
    fn replay(log: &[(Segment, bytes::Bytes)]) -> Self {
        let mut entries = BTreeMap::new();
        for (segment, bytes) in log {
            if let Some(Ok(entry)) = bytes.strip_prefix(&[JOURNAL]).map(decode::<Entry>) {
                // A start after a torn write uses its numbers again.
                entries.split_off(&entry.number);
                entries.insert(entry.number, (entry, *segment));
            }
        }
        let Some((last, _)) = entries.values().next_back() else { return Self::default() };
        let Entry { number, needed_from, synced, verdict, .. } = *last;
        // No vote left before its sync, so all that follows a gap in the unsynced end can go.
        let mut next = entries.keys().next().map_or(synced, |&oldest| oldest.max(synced));
        // A start copies all files, and the engine may then repeat a vote without a further entry.
        // So a complete copy counts, whatever became of the entries that it was made from.
        if (needed_from..number).all(|needed| entries.contains_key(&needed)) {
            next = next.max(needed_from.min(number));
        }
        while next < u64::MAX && entries.contains_key(&next) {
            next += 1;
        }
        entries.split_off(&next);
        let needed_from = entries.values().next_back().map_or(0, |(last, _)| last.needed_from);
        let needed = entries.split_off(&needed_from);
        let is_complete = next.checked_sub(needed_from) == Some(needed.len() as u64);
        let kept = needed.values().next_back().filter(|_| is_complete);
        let verdict = match (verdict, kept.map_or(Verdict::Lost, |(last, _)| last.verdict)) {
            (Verdict::Lost, _) | (_, Verdict::Lost) => Verdict::Lost,
            (Verdict::Whole, Verdict::Whole) => Verdict::Whole,
            _ => Verdict::Old,
        };
        let segment = needed.values().next_back().map_or(0, |(_, segment)| *segment);
        let mut files = Files::new();
        for (entry, segment) in needed.into_values() {
            if hole_bytes(&files, &entry) <= HOLE_BYTES_MAX {
                apply(&mut files, entry, segment);
            }
        }
        Self { files, next, synced, verdict, segment, is_suspended: false }
    }
}

fn hole_bytes(files: &Files, Entry { name, change, .. }: &Entry) -> u64 {
    let (Change::Write { offset: end, .. } | Change::Resize(end)) = change else { return 0 };
    end.saturating_sub(files.get(name).map_or(0, |file| file.bytes.len() as u64))
}

fn apply(files: &mut Files, Entry { number, name, change, .. }: Entry, segment: Segment) {
    let new = Contents { bytes: Vec::new(), first: (number, segment) };
    match change {
        Change::Write { offset, bytes } => {
            let file = &mut files.entry(name).or_insert(new).bytes;
            let place = offset as usize..offset as usize + bytes.len();
            file.resize(file.len().max(place.end), 0);
            file[place].copy_from_slice(&bytes);
        }
        Change::Resize(length) => files.entry(name).or_insert(new).bytes.resize(length as usize, 0),
        Change::Remove => drop(files.remove(&name)),
        Change::Nothing => {}
    }
}

/// The engine runs on a context that has the journal for its disk.
impl<C: Clock> Layer<C> for Journal {
    type Storage = Self;

    fn storage(&self, _: &C) -> &Self {
        self
    }

    fn current(&self, inner: &C) -> SystemTime {
        inner.current()
    }

    fn sleep_until(&self, inner: &C, at: SystemTime) -> impl Future<Output = ()> + Send + use<C> {
        inner.sleep_until(at)
    }
}

impl Storage for Journal {
    type Blob = File;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(File, u64, BlobVersion), Error> {
        let length = self.state.lock().files.get(name).map_or(0, |file| file.bytes.len());
        Ok((File { journal: self.clone(), name: name.into() }, length as u64, *versions.end()))
    }

    /// Durable with the next sync. Until then a crash only brings back old votes, which is safe.
    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let names = match name {
            Some(name) => vec![name.into()],
            None => self.scan(partition).await?,
        };
        for name in &names {
            self.change(name, Change::Remove);
        }
        Ok(())
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.state.lock().files.keys().cloned().collect())
    }
}

pub struct File {
    journal: Journal,
    name: Vec<u8>,
}

impl Blob for File {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let state = self.journal.state.lock();
        let bytes = state.files.get(&self.name).map_or(&[][..], |file| &file.bytes);
        let bytes = bytes
            .get(offset as usize..offset as usize + length)
            .ok_or(Error::BlobInsufficientLength)?;
        let mut buffers = Some(buffers.into())
            .filter(|given| given.len() <= length)
            .unwrap_or_else(|| IoBufMut::with_capacity(length).into());
        buffers.put_bytes(0, length - buffers.len());
        buffers.copy_from_slice(bytes);
        Ok(buffers)
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at_buf(offset, length, IoBufMut::with_capacity(length), options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = bytes.into().coalesce().as_ref().to_vec();
        self.journal.change(&self.name, Change::Write { offset, bytes });
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.journal.change(&self.name, Change::Resize(length));
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        self.start_sync().await.await
    }

    async fn start_sync(&self) -> Handle<()> {
        if self.journal.may_go_ahead() {
            return Handle::from_future(async { Ok(()) });
        }
        let (sender, synced) = oneshot::channel();
        self.journal.after_sync(move || _ = sender.send(()));
        // If the log fails, the witness starts again. An error would only make the engine panic first.
        Handle::from_future(async {
            match synced.await {
                Ok(()) => Ok(()),
                Err(_) => std::future::pending().await,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, Supervisor, deterministic};
    use hollowmere_host::wal::Opened;

    type Entries = Vec<(Segment, bytes::Bytes)>;

    fn write(offset: u64, text: &str) -> Change {
        Change::Write { offset, bytes: text.into() }
    }

    /// Starts on these entries, makes each group of changes and syncs it, and returns the longer log.
    fn live(mut entries: Entries, groups: Vec<Vec<(&'static str, Change)>>) -> Entries {
        let before = entries.clone();
        let ((), disk) = deterministic::Runner::default().start_and_recover(|context| async move {
            let Opened { log, .. } = Log::open(context, "test", 1 << 20, 0).await.unwrap();
            let journal = Journal::recover(log, &before);
            for group in groups {
                for (name, change) in group {
                    journal.change(name.as_bytes(), change);
                }
                File { journal: journal.clone(), name: Vec::new() }.sync().await.unwrap();
            }
        });
        entries.extend(deterministic::Runner::from(disk).start(|context| async move {
            Log::open_to_read(&context.child("log"), "test", 0).await.unwrap().1
        }));
        entries
    }

    #[test]
    fn an_unreadable_segment_may_have_held_votes_whatever_follows_it() {
        for (unreadable, is_whole) in [(0u64, true), (2, false)] {
            deterministic::Runner::default().start(|context| async move {
                // Each entry gets a segment: an old batch, the start, a vote, and a batch.
                let opened = Log::open(context.child("log"), "test", 1, 0).await.unwrap();
                opened.log.append(&[b"an old batch"]);
                let journal = Journal::recover(opened.log.clone(), &founded());
                journal.change(b"votes", write(0, "a vote"));
                opened.log.append(&[b"a batch"]);
                File { journal, name: Vec::new() }.sync().await.unwrap();
                opened.writer.abort();
                context.sleep(std::time::Duration::from_secs(1)).await;

                let name = unreadable.to_be_bytes();
                context.remove("test", Some(&name)).await.unwrap();
                let version = BlobVersion::new(7);
                context.open_versioned("test", &name, version..=version).await.unwrap();
                let (log, entries) = Log::open_to_read(&context, "test", 0).await.unwrap();
                assert_eq!(Journal::recover(log, &entries).is_whole(), is_whole, "{unreadable}");
            });
        }
    }

    #[test]
    fn a_suspended_journal_leaves_no_trace_until_it_is_made_whole() {
        for is_admitted in [false, true] {
            deterministic::Runner::default().start(|context| async move {
                let opened = Log::open(context.child("log"), "test", 1, 0).await.unwrap();
                let journal = Journal::recover(opened.log.clone(), &founded());
                journal.change(b"a", write(0, "one"));
                journal.suspend();
                assert!(!journal.is_whole());
                journal.set_whole(false);
                journal.change(b"b", write(0, "two"));
                let last = opened.log.append(&[b"a batch"]);
                if is_admitted {
                    journal.set_whole(true);
                }
                opened.log.keep_from(journal.oldest_segment().unwrap_or(last));
                File { journal, name: Vec::new() }.sync().await.unwrap();
                context.sleep(std::time::Duration::from_secs(1)).await;
                opened.writer.abort();
                context.sleep(std::time::Duration::from_secs(1)).await;

                let entries = Log::open_to_read(&context, "test", 0).await.unwrap().1;
                assert_eq!(entries[0].0 > last, is_admitted);
                assert_eq!(
                    read(&entries),
                    (true, if is_admitted { "onetwo" } else { "one" }.into())
                );
            });
        }
    }

    #[test]
    fn a_log_is_whole_again_if_its_segment_reads_again_before_any_further_vote() {
        deterministic::Runner::default().start(|context| async move {
            let is_whole_at_a_start = async || {
                let opened = Log::open(context.child("log"), "test", 1 << 20, 0).await.unwrap();
                let journal = Journal::recover(opened.log, &opened.entries);
                File { journal: journal.clone(), name: Vec::new() }.sync().await.unwrap();
                opened.writer.abort();
                context.sleep(std::time::Duration::from_secs(1)).await;
                journal.is_whole()
            };
            let (name, version) = (0u64.to_be_bytes(), BlobVersion::new(7));
            context.open_versioned("test", &name, version..=version).await.unwrap();
            assert!(!is_whole_at_a_start().await);

            context.remove("test", Some(&name)).await.unwrap();
            Log::create(&context, "whole", 0, &Journal::first_entry()).await.unwrap();
            let (whole, length) = context.open("whole", &name).await.unwrap();
            let bytes = whole.read_at(0, length as usize, ReadOptions::default()).await.unwrap();
            let (segment, _) = context.open("test", &name).await.unwrap();
            segment.write_at(0, bytes.freeze(), WriteOptions::SYNC).await.unwrap();
            drop(segment);
            assert!(is_whole_at_a_start().await, "the log stays lost");
        });
    }

    #[test]
    fn a_journal_that_was_written_anew_needs_no_earlier_segment() {
        deterministic::Runner::default().start(|context| async move {
            let opened = Log::open(context.child("log"), "test", 1, 0).await.unwrap();
            let journal = Journal::recover(opened.log.clone(), &founded());
            journal.change(b"a", write(0, "one"));
            journal.change(b"b", write(0, "two"));
            let last = opened.log.append(&[b"a batch"]);
            journal.write_anew();
            assert_eq!(journal.oldest_segment(), Some(last + 1));
            File { journal, name: Vec::new() }.sync().await.unwrap();
            opened.writer.abort();
            context.sleep(std::time::Duration::from_secs(1)).await;

            let mut entries = Log::open_to_read(&context, "test", 0).await.unwrap().1;
            for torn in ["one", "two"] {
                assert_eq!(read(&without(torn, entries.clone())), (true, "onetwo".into()));
            }
            entries.retain(|(segment, _)| *segment > last);
            assert_eq!(read(&entries), (true, "onetwo".into()));
        });
    }

    #[test]
    fn writing_anew_keeps_files_and_verdict_whichever_of_its_entries_reach_the_disk() {
        for verdict in [Verdict::Lost, Verdict::Whole, Verdict::Old] {
            deterministic::Runner::default().start(|context| async move {
                let opened = Log::open(context.child("log"), "test", 1, 0).await.unwrap();
                let journal = Journal::recover(opened.log.clone(), &founded());
                journal.change(b"c", write(0, "end"));
                journal.change(b"a", write(0, "one"));
                journal.change(b"b", write(0, "two, torn"));
                journal.change(b"b", Change::Resize(3));
                journal.change(b"a", write(3, "six"));
                journal.set_verdict(verdict);
                let file = File { journal: journal.clone(), name: Vec::new() };
                file.sync().await.unwrap();
                journal.write_anew();
                journal.write_anew();
                file.sync().await.unwrap();
                opened.writer.abort();
                context.sleep(std::time::Duration::from_secs(1)).await;

                let entries = Log::open_to_read(&context, "test", 0).await.unwrap().1;
                let (synced, copies) = entries.split_at(entries.len() - 8);
                for mask in 0..1 << 8 {
                    let kept = copies.iter().enumerate().filter(|(at, _)| mask >> at & 1 == 1);
                    let left = Vec::from_iter(synced.iter().chain(kept.map(|it| it.1)).cloned());
                    assert!(State::replay(&left).verdict == verdict, "{mask:b}");
                    assert_eq!(read(&left).1, "onesixtwoend", "{mask:b}");
                }
            });
        }
    }

    fn founded() -> Entries {
        vec![(0, Journal::first_entry().into())]
    }

    fn without(text: &str, mut entries: Entries) -> Entries {
        let at = entries.iter().rposition(|(_, entry)| entry.ends_with(text.as_bytes()));
        entries.remove(at.unwrap());
        entries
    }

    /// Whether it is whole, and its files one after the other.
    fn read(entries: &Entries) -> (bool, String) {
        let State { verdict, files, .. } = State::replay(entries);
        let bytes = files.into_values().flat_map(|file| file.bytes).collect();
        (verdict == Verdict::Whole, String::from_utf8(bytes).unwrap())
    }

    #[test]
    fn only_a_founded_log_is_whole() {
        let vote = || vec![vec![("a", write(0, "one"))]];
        assert_eq!(read(&live(founded(), vote())), (true, "one".into()));
        assert_eq!(read(&live(Vec::new(), vote())), (false, "one".into()));
    }

    #[test]
    fn a_synced_vote_that_is_gone_is_missed_at_every_later_start() {
        let votes = vec![vec![("a", write(0, "one"))], vec![("b", write(0, "two"))]];
        let damaged = without("one", live(founded(), votes));
        assert_eq!(read(&damaged), (false, "two".into()));
        assert_eq!(read(&live(damaged, vec![vec![]])), (false, "two".into()));
    }

    #[test]
    fn a_vote_that_no_longer_matters_is_not_missed() {
        let later = vec![("b", write(0, "two")), ("a", Change::Remove)];
        let entries = live(founded(), vec![vec![("a", write(0, "one"))], later]);
        assert_eq!(read(&without("one", entries)), (true, "two".into()));
    }

    #[test]
    fn a_torn_write_is_no_loss_and_hides_no_later_vote() {
        let torn = vec![("a", write(3, "two")), ("a", write(6, "six")), ("b", write(0, "end"))];
        let entries = without("two", live(founded(), vec![vec![("a", write(0, "one"))], torn]));
        assert_eq!(read(&entries), (true, "one".into()));
        let entries = live(entries, vec![vec![("a", write(3, "ten"))]]);
        assert_eq!(read(&entries), (true, "oneten".into()));
    }

    #[test]
    fn a_start_that_is_torn_while_it_writes_the_files_anew_loses_none() {
        let votes = vec![vec![("a", write(0, "one")), ("b", write(0, "two"))]];
        let entries = live(live(founded(), votes), vec![vec![]]);
        for torn in ["one", "two"] {
            assert_eq!(read(&without(torn, entries.clone())), (true, "onetwo".into()));
        }
    }

    #[test]
    fn a_vote_that_a_start_has_copied_outlasts_the_entry_that_it_came_from() {
        let voted = live(founded(), vec![vec![("a", write(0, "one"))]]);
        let mut entries = live(voted, vec![vec![]]);
        // The first start was killed before that entry's sync, and the power failed after the second.
        entries.remove(entries.iter().position(|(_, entry)| entry.ends_with(b"one")).unwrap());
        assert_eq!(read(&entries), (true, "one".into()));
    }

    #[test]
    fn a_false_offset_under_a_good_checksum_costs_one_entry() {
        let changes =
            [write(0, "one"), write(u64::MAX, "lie"), Change::Resize(1 << 60), write(4, "two")];
        let entry = |(number, change)| {
            let (name, verdict) = ("a".into(), Verdict::Whole);
            let entry = Entry { number, needed_from: 0, synced: 0, verdict, name, change };
            (0, encode(&(JOURNAL, entry)).into())
        };
        assert_eq!(read(&(0..).zip(changes).map(entry).collect()).1, "one\0two");
    }
}
