//! Serves this node's fragments, and reads coded packs from everybody's. Neither needs a tick or a state.
//!
//! Nobody is trusted, and nobody need know who holds what: any node is asked for any fragment that it
//! has, and each block is held against the manifest, both before it is sent and when it arrives.

use super::{
    code::{Entries, Layout},
    shelf::{Name, Shelf},
};
use crate::{Archive, Coded, Config, Shared, cache::Cache};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use futures::{
    StreamExt,
    future::{join, ready},
    stream::{self, FuturesUnordered},
};
use hollowmere_host::{Budget, Tasks, time::Instant};
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{
    Certificate, Founding, Hash, Tick, WitnessId, decode, encode, pledge::Code,
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

/// Starts each of these requests on the history topic, where it would be a tick that nobody asks for.
const PREFIX: [u8; 8] = *b"HMSHARE1";
/// In one request. The answer then has half a MB, and a rebuild gathers 8 MB in a world of 64.
pub(super) const STRIPES_MAX: u32 = 8;
const CERTIFICATES_MAX: usize = 1_000;
pub(super) const PATIENCE: Duration = Duration::from_secs(5);
/// After so long without an answer, others are asked too.
const HEDGE: Duration = Duration::from_millis(300);
/// A node that was slow or gave nothing is asked last for so long.
const MISS_TIME: Duration = Duration::from_secs(60);
const STRIPES_CACHE_BYTES: usize = 32 << 20;
const CERTIFICATES_CACHE_BYTES: usize = 12 << 20;
/// Lets a tick of the largest worlds be read without a wait.
const BURST_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserializeBounded)]
pub(super) enum Request {
    /// Of the chapter that holds this tick.
    Manifest(Code, Tick),
    /// So many, of this tick and those after it in its chapter.
    Certificates(Tick, u16),
    /// Of the first fragment from this number on that the node holds.
    Blocks(Run, u16),
    /// Of exactly this fragment, which the node makes from those of its peers. Only over witnesses' links.
    Rebuild(Run, u16),
}

/// Consecutive stripes of one pack.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserializeBounded)]
pub(super) struct Run {
    code: Code,
    pack: Tick,
    start: u32,
    end: u32,
}

impl Run {
    pub fn of(layout: &Layout, Range { start, end }: Range<u32>) -> Self {
        Self { code: layout.code, pack: layout.pack.first, start, end }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    Own,
    Peer(WitnessId),
    /// A public port, perhaps a leaver's.
    Port(WitnessId),
}

/// The coded chapters, as one node or one reader of archives sees them.
pub struct Fragments {
    pub(crate) shelf: Shelf,
    peers: Mutex<Option<Peers>>,
    pub(super) ports: Option<Peers>,
    pub(super) status: Mutex<Option<super::SharingStatus>>,
    founding: Arc<Founding>,
    tasks: Tasks,
    /// What is gathered for readers, whom anybody can send, and for seats under repair.
    read_budget: Mutex<Budget>,
    rebuild_budget: Mutex<Budget>,
    /// Readers of one pack take turns, so that the second finds the first one's stripes in the cache.
    read_turns: [tokio::sync::Mutex<()>; 8],
    /// By the pack's root and the stripe's number, the newest first.
    stripes: Mutex<VecDeque<((Hash, u32), Bytes)>>,
    certificates: Mutex<Cache<Arc<[Certificate]>>>,
    missed_at: Mutex<BTreeMap<Source, Instant>>,
    /// Spreads the questions over all peers.
    turn: Mutex<usize>,
}

/// One reader for each archive, with that archive's manifests and certificates and the fragments of
/// all. So a false manifest spoils only its own reader. Each comes with the last tick that it may give.
pub async fn in_archives(
    tasks: &Tasks,
    founding: &Arc<Founding>,
    archives: &[Archive],
) -> Vec<(Arc<Fragments>, Tick)> {
    let open = |it: &Archive| {
        let config =
            Config { mend_bytes_per_s: u64::MAX, ..Config::new(founding.clone(), it.clone()) };
        Fragments::new(tasks, &config, 0)
    };
    let servers = Vec::from_iter(archives.iter().map(open));
    let peers = Peers::new(0..servers.len() as WitnessId, move |peer, _, request| {
        let server = servers[usize::from(peer)].clone();
        async move { server.ask(Source::Own, decode(request.strip_prefix(&PREFIX)?).ok()?).await }
    });
    let mut readers = Vec::new();
    for reader in archives.iter().map(open) {
        *reader.peers.lock() = Some(peers.clone());
        if let Some(manifests) = reader.shelf.last_manifests_by(Tick::MAX).await {
            readers.push((reader, manifests.first().map_or(Tick(0), |it| it.last())));
        }
    }
    readers
}

impl Shared {
    /// `None` if the request is not one for fragments. Also gives how many bytes were read.
    pub(crate) async fn answer_for_fragments(
        &self,
        request: &[u8],
        is_from_a_seat: bool,
    ) -> Option<(Bytes, usize)> {
        let (request, fragments) = (request.strip_prefix(&PREFIX)?, self.fragments.clone());
        let answer = match decode(request) {
            Ok(Request::Rebuild(run, number)) if is_from_a_seat => {
                fragments.help(run, number).await
            }
            Ok(request) => {
                let read = self.in_turn(async move { fragments.answer_from_shelf(request).await });
                self.tasks.timeout(PATIENCE, read).await.flatten().flatten()
            }
            Err(_) => None,
        };
        Some(answer.map(|(bytes, read_bytes)| (bytes.into(), read_bytes)).unwrap_or_default())
    }
}

/// While this lives, [`Fragments`] may ask its peers. They may hold it in turn, which would keep both for ever.
pub(crate) struct Loan(Arc<Fragments>);

impl Drop for Loan {
    fn drop(&mut self) {
        let _peers = self.0.peers.lock().take();
    }
}

impl Fragments {
    pub(crate) fn borrow_peers(self: &Arc<Self>, peers: &Peers) -> Loan {
        *self.peers.lock() = Some(peers.clone());
        Loan(self.clone())
    }

    pub(crate) fn new(tasks: &Tasks, config: &Config, salt: u64) -> Arc<Self> {
        let Config { founding, archive, mend_bytes_per_s, last_resort, .. } = config;
        let budget = Budget::per_second(mend_bytes_per_s.saturating_mul(2), BURST_BYTES);
        Arc::new(Self {
            shelf: Shelf::new(archive.clone(), founding.id()),
            peers: Mutex::default(),
            ports: last_resort.clone(),
            status: Mutex::default(),
            founding: founding.clone(),
            tasks: tasks.clone(),
            read_budget: Mutex::new(budget),
            rebuild_budget: Mutex::new(budget),
            read_turns: Default::default(),
            stripes: Mutex::default(),
            certificates: Mutex::new(Cache::new(CERTIFICATES_CACHE_BYTES)),
            missed_at: Mutex::default(),
            turn: Mutex::new(salt as usize),
        })
    }

    async fn answer_from_shelf(&self, request: Request) -> Option<(Vec<u8>, usize)> {
        match request {
            Request::Manifest(code, tick) => {
                let manifests = self.shelf.manifests_at(tick).await;
                Some((encode(&**manifests.iter().find(|it| it.code == code)?), 0))
            }
            Request::Certificates(tick, count) => {
                let (all, read_bytes) = self.certificates_at(tick).await?;
                let rest = all.get(tick.index_from(all.first()?.header.tick)?..)?;
                Some((
                    encode(&rest[..rest.len().min(count.into()).min(CERTIFICATES_MAX)]),
                    read_bytes,
                ))
            }
            Request::Blocks(run, least) => {
                let (chapter, layout) = self.locate(run).await?;
                let mut names = self.shelf.files(chapter).into_iter().map(|file| file.0);
                let number = names.find_map(|name| match name {
                    Name::Fragment(_, number, _) if name == Name::of(&layout, number) => {
                        Some(number).filter(|&number| number >= least)
                    }
                    _ => None,
                })?;
                let (name, stripes) = (Name::of(&layout, number), run.start..run.end);
                let read = self.shelf.read_range(chapter, name, layout.place_of(&stripes)).await;
                let entries = read.unwrap_or_default();
                if self.is_proven(layout, number, stripes, &entries).await {
                    return Some((encode(&(number, &entries)), entries.len()));
                }
                self.shelf.doubt(chapter, name);
                // The asker may go on to this node's next fragment.
                Some((encode(&(number, Bytes::new())), entries.len()))
            }
            Request::Rebuild(..) => None,
        }
    }

    async fn help(&self, run: Run, number: u16) -> Option<(Vec<u8>, usize)> {
        let (layout, stripes) = (self.locate(run).await?.1, run.start..run.end);
        let cost = stripes.len() * layout.stripe_bytes();
        self.rebuild_budget.lock().try_spend(cost as u64, self.tasks.now()).then_some(())?;
        Some((encode(&(number, self.rebuild(layout, stripes, number).await?)), cost))
    }

    /// The run's chapter and pack, if it is one that may be asked for.
    async fn locate(&self, run: Run) -> Option<(Tick, Layout)> {
        let manifests = self.shelf.manifests_at(run.pack).await;
        let manifest = manifests.iter().find(|manifest| manifest.code == run.code)?;
        let layout = manifest.layout_of(run.pack)?;
        let fits = (1..=STRIPES_MAX).contains(&run.end.checked_sub(run.start)?)
            && run.end <= layout.stripes().end;
        fits.then_some((manifest.first(), layout))
    }

    async fn certificates_at(&self, tick: Tick) -> Option<(Arc<[Certificate]>, usize)> {
        let chapter = self.shelf.manifests_at(tick).await.first()?.first();
        if let Some(all) = self.certificates.lock().get(chapter) {
            return Some((all, 0));
        }
        let bytes = self.shelf.read(chapter, Name::Certificates).await.unwrap_or_default();
        let length = bytes.len();
        let Ok(all) = self.tasks.compute(move || decode::<Vec<Certificate>>(&bytes)).await else {
            self.shelf.doubt(chapter, Name::Certificates);
            return None;
        };
        let all = Arc::<[Certificate]>::from(all);
        self.certificates.lock().insert(chapter, all.clone(), length);
        Some((all, length))
    }

    pub(super) fn forget_certificates(&self, chapter: Tick) {
        self.certificates.lock().remove(chapter);
    }

    async fn is_proven(
        &self,
        layout: Layout,
        number: u16,
        run: Range<u32>,
        entries: &Bytes,
    ) -> bool {
        let entries = entries.clone();
        self.tasks.compute(move || layout.proves(number, run, &entries)).await
    }

    /// Everybody, the most promising first, and how many of them have not failed lately.
    pub(super) fn sources(&self) -> (Vec<Source>, usize) {
        let ids = |peers: Option<&Peers>| peers.map(|it| it.ids().to_vec()).unwrap_or_default();
        let mut peers =
            Vec::from_iter(ids(self.peers.lock().as_ref()).into_iter().map(Source::Peer));
        let turn = &mut *self.turn.lock();
        // A prime above any number of peers, so that each comes first equally often.
        *turn = turn.wrapping_add(269);
        let first = *turn % peers.len().max(1);
        peers.rotate_left(first);
        let (missed_at, now) = (self.missed_at.lock(), self.tasks.now());
        let has_missed = |it: &Source| missed_at.get(it).is_some_and(|&at| now < at + MISS_TIME);
        peers.sort_by_key(has_missed);
        let promising = 1 + peers.partition_point(|peer| !has_missed(peer));
        let ports = ids(self.ports.as_ref()).into_iter().map(Source::Port);
        ([Source::Own].into_iter().chain(peers).chain(ports).collect(), promising)
    }

    pub(super) fn note_miss(&self, source: Source) {
        self.missed_at.lock().insert(source, self.tasks.now());
    }

    pub(super) async fn ask(&self, source: Source, request: Request) -> Option<Bytes> {
        let linked = self.peers.lock().clone();
        let (peers, id) = match source {
            Source::Own => return Some(self.answer_from_shelf(request).await?.0.into()),
            Source::Peer(id) => (linked.as_ref()?, id),
            Source::Port(id) => (self.ports.as_ref()?, id),
        };
        let answer = peers.ask(id, Topic::History, encode(&(PREFIX, request)).into());
        self.tasks.timeout(PATIENCE, answer).await?
    }

    /// The number of the fragment that the source has answered with, and its entries if they are true.
    pub(super) async fn ask_for_blocks(
        &self,
        source: Source,
        layout: Layout,
        request: Request,
    ) -> Option<(u16, Option<Bytes>)> {
        let (Request::Blocks(run, least) | Request::Rebuild(run, least)) = request else {
            unreachable!("only those are answered with blocks");
        };
        let (number, entries): (u16, Bytes) = decode(&self.ask(source, request).await?).ok()?;
        let is_true = self.is_proven(layout, number, run.start..run.end, &entries).await;
        let is_in_range = (least..layout.code.fragment_count()).contains(&number);
        is_in_range.then(|| (number, is_true.then_some(entries)))
    }

    /// Asks as many sources at once as answers are `lacking`, and others when one fails or all are slow.
    /// `ask` is given a source and a count that starts at 0. It says whether the source has helped, and
    /// with which count to ask it again, if at all.
    async fn canvass<F: Future<Output = (bool, Option<u16>)>>(
        &self,
        lacking: impl Fn() -> usize,
        ask: impl Fn(Source, u16) -> F,
    ) {
        let (sources, promising) = self.sources();
        let mut first = VecDeque::from_iter(sources.into_iter().map(|source| (source, 0)));
        let mut last = first.split_off(promising);
        let start = |(source, count)| join(ready(source), ask(source, count));
        let (mut answers, mut prompt) = (FuturesUnordered::new(), BTreeSet::new());
        // Deadlines, which cheats cannot put off by failing one after another.
        let (mut hedge_at, end_at) = (self.tasks.now() + HEDGE, self.tasks.now() + 2 * PATIENCE);
        while lacking() > 0 && self.tasks.now() < end_at {
            while prompt.len() < lacking()
                && let Some(next) = first.pop_front().or_else(|| last.pop_front())
            {
                prompt.insert(next.0);
                answers.push(start(next));
            }
            match self
                .tasks
                .timeout(hedge_at - self.tasks.now().min(hedge_at), answers.next())
                .await
            {
                Some(Some((source, (has_helped, again)))) => {
                    prompt.remove(&source);
                    if has_helped {
                        self.missed_at.lock().remove(&source);
                    } else {
                        self.note_miss(source);
                    }
                    let queue = if has_helped { &mut first } else { &mut last };
                    queue.extend(again.map(|count| (source, count)));
                }
                Some(None) => return,
                None => {
                    // Where some are silent, more will be, so spare questions go out too.
                    answers.extend(first.drain(..first.len().min(prompt.len() + 2)).map(start));
                    std::mem::take(&mut prompt).into_iter().for_each(|slow| self.note_miss(slow));
                    hedge_at = self.tasks.now() + HEDGE;
                }
            }
        }
    }

    /// The first answer that passes `check`. Checks can be slow, so nobody is asked during one.
    pub(super) async fn ask_around<T, F: Future<Output = Option<T>>>(
        &self,
        request: Request,
        check: impl Fn(Bytes) -> F,
    ) -> Option<T> {
        let mut liars = BTreeSet::new();
        loop {
            let found = Mutex::new(None);
            let (place, skipped) = (&found, &liars);
            let ask = |source, _| async move {
                let answer =
                    if skipped.contains(&source) { None } else { self.ask(source, request).await };
                let answer = answer.filter(|answer| !answer.is_empty());
                (answer.map(|answer| *place.lock() = Some((source, answer))).is_some(), None)
            };
            self.canvass(|| usize::from(found.lock().is_none()), ask).await;
            let (source, answer) = found.into_inner()?;
            if let Some(value) = check(answer).await {
                return Some(value);
            }
            self.note_miss(source);
            liars.insert(source);
        }
    }

    pub(super) async fn gather(&self, layout: Layout, stripes: Range<u32>) -> Option<Entries> {
        let (entries, run) = (Mutex::new(Entries::new()), Run::of(&layout, stripes));
        let place = &entries;
        let ask = |source, least| async move {
            let answer = self.ask_for_blocks(source, layout, Request::Blocks(run, least)).await;
            let Some((number, given)) = answer else { return (false, None) };
            (given.map(|given| place.lock().insert(number, given)).is_some(), Some(number + 1))
        };
        self.canvass(|| layout.code.needed().saturating_sub(entries.lock().len()), ask).await;
        Some(entries.into_inner()).filter(|entries| entries.len() >= layout.code.needed())
    }

    pub(super) async fn rebuild(
        &self,
        layout: Layout,
        run: Range<u32>,
        number: u16,
    ) -> Option<Bytes> {
        let entries = self.gather(layout, run.clone()).await?;
        let rebuild =
            move || layout.rebuild(number, &entries).filter(|it| layout.proves(number, run, it));
        self.tasks.compute(rebuild).await.map(Bytes::from)
    }

    async fn read_stripes(&self, layout: Layout, run: Range<u32>) -> Option<Vec<Bytes>> {
        let key = |stripe| (layout.pack.root, stripe);
        let cached =
            |stripe| Some(self.stripes.lock().iter().find(|it| it.0 == key(stripe))?.1.clone());
        let mut stripes = Vec::from_iter(run.clone().map_while(cached));
        let rest = run.start + stripes.len() as u32..run.end;
        if rest.is_empty() {
            return Some(stripes);
        }
        let debt = self.read_budget.lock().debt(self.tasks.now());
        self.tasks.wait(debt).await;
        let cost = rest.len() * layout.stripe_bytes();
        self.read_budget.lock().spend(cost as u64, self.tasks.now());
        let entries = self.gather(layout, rest.clone()).await?;
        let restored = self.tasks.compute(move || layout.restore(&entries)).await?;
        let (cache, mut bytes) = (&mut *self.stripes.lock(), 0);
        rest.zip(&restored)
            .for_each(|(stripe, data)| cache.push_front((key(stripe), data.clone())));
        cache.truncate(256);
        cache.retain(|(_, data)| {
            bytes += data.len();
            bytes <= STRIPES_CACHE_BYTES
        });
        stripes.extend(restored);
        Some(stripes)
    }

    async fn read_pack(&self, layout: Layout, bytes: Range<u64>) -> Option<Bytes> {
        (bytes.start <= bytes.end && bytes.end <= layout.pack.length.into()).then_some(())?;
        let _turn = self.read_turns[usize::from(layout.pack.root.0[0]) % 8].lock().await;
        let stripe_bytes = layout.stripe_bytes() as u64;
        let stripes = (bytes.start / stripe_bytes) as u32..bytes.end.div_ceil(stripe_bytes) as u32;
        let reads = Vec::from_iter(runs(stripes).map(|run| self.read_stripes(layout, run)));
        let (mut reads, mut joined) = (stream::iter(reads).buffered(2), Vec::new());
        while let Some(read) = reads.next().await {
            read?.iter().for_each(|stripe| joined.extend_from_slice(stripe));
        }
        let start = (bytes.start % stripe_bytes) as usize;
        Some(Bytes::from(joined).slice(start..start + (bytes.end - bytes.start) as usize))
    }
}

/// Cuts stripes into runs that fit a request.
pub(super) fn runs(stripes: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let end = stripes.end;
    stripes.step_by(STRIPES_MAX as usize).map(move |start| start..end.min(start + STRIPES_MAX))
}

#[async_trait::async_trait]
impl Coded for Fragments {
    async fn pack_of(&self, tick: Tick) -> Option<RangeInclusive<Tick>> {
        let pack = self.shelf.manifests_at(tick).await.first()?.layout_of(tick)?.pack;
        Some(pack.first..=pack.last)
    }

    /// While the seats recode, either code may be the one that has enough fragments.
    async fn read(&self, first: Tick, bytes: Range<u64>) -> Option<Bytes> {
        let mut manifests = self.shelf.manifests_at(first).await;
        let files = self.shelf.files(manifests.first()?.first());
        let is_held =
            |code| files.iter().any(|it| matches!(it.0, Name::Fragment(of, ..) if of == code));
        manifests.sort_by_key(|manifest| !is_held(manifest.code));
        for manifest in manifests {
            if let Some(read) = self.read_pack(manifest.layout_of(first)?, bytes.clone()).await {
                return Some(read);
            }
        }
        None
    }

    async fn certificate(&self, tick: Tick) -> Option<Certificate> {
        let check = |answer: Bytes| {
            let founding = self.founding.clone();
            self.tasks.compute(move || {
                let certificate = decode::<Vec<Certificate>>(&answer).ok()?.pop()?;
                let certified =
                    certificate.verify(&founding).ok().filter(|it| it.tick() == tick)?;
                Some(certified.certificate().clone())
            })
        };
        self.ask_around(Request::Certificates(tick, 1), check).await
    }
}
