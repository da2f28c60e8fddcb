//! Certified ticks from wherever they are kept. No place is trusted, and any may have holes.

use hollowmere_host::Tasks;
use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, anyhow, ensure};
use futures::future::join_all;
use hollowmere_governance::chunks::Search;
use hollowmere_history::{
    Archive, CodedReader, Fetch, ReadError, Reader, StateSource, fragments, lacks, newest_of,
    read_log, rescued_inputs_of,
};
use hollowmere_network::Peers;
use hollowmere_protocol::{Founding, Hash, Inputs, Tick, TickRecord};
use tokio::{
    runtime::Runtime,
    time::{error::Elapsed, timeout},
};

use super::rescued::Rescued;
use crate::{
    chain,
    node::folder::files_in,
    remote::{Remotes, is_url},
};

const STATUS_TIME_MAX: Duration = Duration::from_secs(5);
const STALL_MAX: Duration = Duration::from_secs(30);

/// Every call blocks, so keep it off the threads of an async runtime.
pub struct Source {
    runtime: Runtime,
    founding: Arc<Founding>,
    archives: Vec<Archive>,
    /// Of the chapters that the archives hold in fragments.
    coded: Vec<Arc<CodedReader>>,
    remotes: Option<Remotes>,
    peers: Option<Peers>,
    newest: Tick,
    /// The same without the chapters that are only in fragments.
    newest_whole: Tick,
    /// What gave the last tick, and the tick that it would give next.
    cursor: Option<(Cursor, Tick)>,
}

/// No witness gave this tick in time. One may give it later.
#[derive(Debug)]
pub(super) struct Unavailable(Tick);

impl std::fmt::Display for Unavailable {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "no witness gave a true copy of tick {}", self.0)
    }
}

impl std::error::Error for Unavailable {}

/// All sources are URLs, and none has shown a tick.
#[derive(Debug)]
pub(super) struct Silent(String);

impl std::fmt::Display for Silent {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Silent {}

enum Cursor {
    Archive(Box<Reader>),
    Coded(Arc<CodedReader>),
    Peers(Fetch),
}

impl Source {
    /// Each location is an archive (a folder or `s3://bucket/prefix`), a witness's log folder, or
    /// the URL of a witness or a follower. One that has a tick makes up for those that do not.
    /// `founding` learns the hand-overs that any of them holds.
    pub fn open(founding: &Arc<Founding>, locations: &[impl AsRef<str>]) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        let (urls, places): (Vec<_>, Vec<_>) =
            locations.iter().map(AsRef::as_ref).partition(|location| is_url(location));
        // Opening a log checks its certificates, so the hand-overs of all other sources come first.
        let places = places.into_iter().map(|place| Ok((place, log_in(place)?)));
        let mut places = places.collect::<anyhow::Result<Vec<_>>>()?;
        places.sort_by_key(|(_, log)| log.is_some());
        let (mut archives, mut peers, mut newest) = (Vec::new(), None, Tick(0));
        let remotes = (!urls.is_empty()).then(|| Remotes::new(&urls)).transpose()?;
        runtime.block_on(async {
            if let Some(remotes) = &remotes {
                let peers = peers.insert(remotes.peers());
                let answers = newest_of_each(founding, remotes, peers, Tick(0)).await?;
                let advice = match answers.iter().any(Result::is_err) {
                    true => "in time; it may be busy, so try again",
                    false => "of this world; check that it runs, the URL and the founding record",
                };
                let shown = answers.into_iter().filter_map(|answer| answer.ok()?).max();
                ensure!(
                    shown.is_some() || !places.is_empty(),
                    Silent(format!("{} gave no certified tick {advice}", urls.join(" or ")))
                );
                newest = newest.max(shown.unwrap_or(Tick(0)));
            }
            for (place, log) in places {
                if log.is_some() {
                    chain::read_log(Path::new(place), founding)?;
                }
                let archive = open_archive(founding, place, log).await?;
                let chain = archive.read_chain(founding).await;
                chain.with_context(|| format!("cannot read the hand-overs in {place}"))?;
                let last = archive.read(founding, Tick(1)).newest().await;
                newest = newest.max(last.with_context(|| format!("cannot list {place}"))?);
                archives.push(archive);
            }
            Ok(())
        })?;
        let found =
            runtime.block_on(fragments::in_archives(&Tasks::on_tokio(), founding, &archives));
        let newest_whole = newest;
        let newest = found.iter().map(|(_, last)| *last).fold(newest, Tick::max);
        let coded = found.into_iter().map(|(it, _)| Arc::new(CodedReader::new(it))).collect();
        Ok(Self {
            runtime,
            founding: founding.clone(),
            archives,
            coded,
            remotes,
            peers,
            newest,
            newest_whole,
            cursor: None,
        })
    }

    /// Asks the URLs for later ticks and hand-overs, and says whether any has answered.
    pub(super) fn refresh(&mut self) -> anyhow::Result<bool> {
        let Some((remotes, peers)) = self.remotes.as_ref().zip(self.peers.as_ref()) else {
            return Ok(false);
        };
        let answers = self.block_on(newest_of_each(&self.founding, remotes, peers, self.newest))?;
        let shown = answers.into_iter().filter_map(|answer| answer.ok()?).max();
        self.newest = self.newest.max(shown.unwrap_or_default());
        Ok(shown.is_some())
    }

    /// As it was when the source was opened or refreshed.
    pub fn newest(&self) -> Tick {
        self.newest
    }

    /// Where a replay ends. A seat codes a chapter whose end may still be only in its log, and its archive
    /// then names ticks that its own fragments cannot give.
    pub fn newest_in_reach(&mut self) -> Tick {
        let whole = self.newest_whole;
        let ends_there = (Tick(1)..self.newest).contains(&whole) && self.get(whole + 1).is_err();
        if ends_there { whole } else { self.newest }
    }

    /// Another witness may have shown a tick a moment before these get it, so that one is worth a wait.
    pub fn may_have(&self, tick: Tick) -> bool {
        tick <= self.newest
            || self.peers.is_some() && tick <= self.founding.tick_at(SystemTime::now())
    }

    /// Its certificate, inputs and outcomes are verified. Quick for consecutive ticks, from 1 on.
    pub fn get(&mut self, tick: Tick) -> anyhow::Result<Arc<TickRecord>> {
        self.get_from(true, tick)
    }

    fn get_from(&mut self, asks_peers: bool, tick: Tick) -> anyhow::Result<Arc<TickRecord>> {
        let Self { runtime, founding, archives, coded, peers, cursor, .. } = self;
        let _entered = runtime.enter();
        let last = cursor.take().filter(|(_, next)| *next == tick).map(|(cursor, _)| cursor);
        let was_fetching = matches!(last, Some(Cursor::Peers(_)));
        let readers = archives.iter().map(|it| Cursor::Archive(Box::new(it.read(founding, tick))));
        let readers = readers.chain(coded.iter().cloned().map(Cursor::Coded));
        let start = |peers| Fetch::start(&Tasks::on_tokio(), founding, peers, tick..Tick::MAX);
        let fetch =
            peers.iter().filter(|_| asks_peers && !was_fetching).map(start).map(Cursor::Peers);
        let mut error = None;
        for mut candidate in last.into_iter().chain(readers).chain(fetch) {
            match runtime.block_on(candidate.next(tick)) {
                Ok(Some(record)) => {
                    *cursor = Some((candidate, tick + 1));
                    return Ok(record);
                }
                Ok(None) => {}
                Err(found) => error = error.or(Some(found)),
            }
        }
        Err(error.unwrap_or_else(|| anyhow!("tick {tick} is missing")))
    }

    /// Like [`Self::get`]. If no source has that record but one has the tick's rescued inputs,
    /// this gives the next record that there is, and the inputs that lead up to it.
    pub fn get_past_holes(&mut self, mut tick: Tick) -> anyhow::Result<(Rescued, Arc<TickRecord>)> {
        // One version for each source, whose gaps the others fill.
        let peer_count = self.peers.as_ref().map_or(0, |peers| peers.ids().len());
        let (mut versions, first) = (vec![Vec::new(); self.archives.len() + peer_count], tick);
        loop {
            // Damage often takes a run of records, and waiting for peers is worth it only for the first.
            let asks_peers = tick == first || !self.do_peers_lack(tick);
            let mut error = match self.get_from(asks_peers, tick) {
                Ok(record) => {
                    versions.dedup();
                    return Ok((Rescued(versions), record));
                }
                Err(error) => error,
            };
            let mut found = Vec::new();
            for archive in &self.archives {
                let read = self.runtime.block_on(archive.rescued_inputs(&self.founding, tick));
                if let Err(failure) = &read {
                    error = error.context(format!("cannot read rescued inputs: {failure}"));
                }
                found.push(read.ok().flatten());
            }
            found.extend(self.rescued_by_peers(tick));
            let any = found.iter().flatten().next().ok_or(error)?.clone();
            for (version, own) in versions.iter_mut().zip(found) {
                version.push(own.unwrap_or_else(|| any.clone()));
            }
            tick += 1;
        }
    }

    /// The module with this hash, which the witnesses have put into the world's first ticks.
    pub fn founding_module(&mut self, hash: Hash) -> anyhow::Result<Vec<u8>> {
        let (mut search, mut tick) = (Search::new(hash), Tick(1));
        let lack = || format!("cannot find the founding module {hash:.16} in history");
        loop {
            ensure!(self.may_have(tick), "{}, which ends with tick {}", lack(), tick - 1);
            let (rescued, record) = self.get_past_holes(tick).with_context(lack)?;
            rescued.0.iter().flatten().for_each(|inputs| _ = search.read(inputs));
            if let Some(wasm) = search.read(&record.inputs) {
                return Ok(wasm.into());
            }
            tick = record.tick().next();
        }
    }

    fn do_peers_lack(&self, tick: Tick) -> bool {
        let Some(peers) = self.peers.as_ref().filter(|_| tick <= self.newest) else { return false };
        let ask = async |&peer| timeout(STATUS_TIME_MAX, lacks(peers, peer, tick)).await;
        self.block_on(join_all(peers.ids().iter().map(ask))).iter().all(|it| *it == Ok(Some(true)))
    }

    /// One entry for each peer.
    fn rescued_by_peers(&self, tick: Tick) -> Vec<Option<Inputs>> {
        let Some(peers) = &self.peers else { return Vec::new() };
        let ask =
            async |&peer| timeout(STALL_MAX, rescued_inputs_of(peers, peer, tick)).await.ok()?;
        self.block_on(join_all(peers.ids().iter().map(ask)))
    }

    pub(super) fn state_sources(&self) -> Vec<StateSource> {
        let peers = self.peers.iter().flat_map(|peers| {
            peers.ids().iter().map(|&id| StateSource::Peer(Tasks::on_tokio(), peers.clone(), id))
        });
        self.archives.iter().cloned().map(StateSource::Archive).chain(peers).collect()
    }

    pub(super) fn block_on<F: Future>(&self, work: F) -> F::Output {
        self.runtime.block_on(work)
    }

    /// Copies every tick into one archive, and names the last.
    pub fn copy_to(&mut self, archive: &Archive) -> anyhow::Result<Tick> {
        let mut writer = archive.write(&self.founding);
        let copied = Tick(1).through(self.newest).try_for_each(|tick| {
            let record = self.get(tick)?;
            anyhow::Ok(self.runtime.block_on(writer.push(&record))?)
        });
        self.runtime.block_on(writer.finish())?;
        copied.map(|()| self.newest)
    }
}

impl Cursor {
    async fn next(&mut self, tick: Tick) -> anyhow::Result<Option<Arc<TickRecord>>> {
        match self {
            Self::Archive(reader) => match reader.next().await {
                Err(ReadError::Missing(_)) => Ok(None),
                record => Ok(record?.map(Arc::new)),
            },
            // The reader has verified the certificate.
            Self::Coded(reader) => {
                let Some(record) = reader.record(tick).await else { return Ok(None) };
                record.receipts().context("a manifest of fragments is false")?;
                Ok(Some(Arc::new(record)))
            }
            Self::Peers(fetch) => {
                let record = fetch.next_unless_stalled(STALL_MAX).await;
                Ok(Some(record.ok_or(Unavailable(tick))?))
            }
        }
    }
}

/// `founding` first learns their hand-overs, without which a later epoch's certificate would not count.
async fn newest_of_each(
    founding: &Founding,
    remotes: &Remotes,
    peers: &Peers,
    known: Tick,
) -> anyhow::Result<Vec<Result<Option<Tick>, Elapsed>>> {
    chain::fetch(remotes, founding).await?;
    let ask = |&peer| timeout(STATUS_TIME_MAX, newest_of(founding, peers, peer, known));
    Ok(join_all(peers.ids().iter().map(ask)).await)
}

async fn open_archive(
    founding: &Founding,
    place: &str,
    log: Option<PathBuf>,
) -> anyhow::Result<Archive> {
    ensure!(place.contains("://") || Path::new(place).is_dir(), "there is no folder {place}");
    Ok(match log {
        Some(log) => read_log(&log, founding).await?,
        None => Archive::open(place)?,
    })
}

/// A log folder that cannot be looked into must not pass for an empty archive.
fn log_in(place: &str) -> anyhow::Result<Option<PathBuf>> {
    let log = files_in(Path::new(place)).join("history");
    match log.metadata() {
        _ if place.contains("://") => Ok(None),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        about => Ok(about.with_context(|| format!("cannot read {place}"))?.is_dir().then_some(log)),
    }
}
