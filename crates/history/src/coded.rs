//! What history offers to those who keep old chapters erasure-coded. A coded tick is no hole: it is not
//! fetched again, and nobody is told that it is lacking. This crate never decides to delete one.

use crate::archive::ArchiveError;
use crate::cache::Cache;
use crate::mend::TICK_COST_BYTES;
use crate::pack::{Pack, Packer, Tables};
use crate::read::TABLES_CACHE_BYTES;
use crate::segment::{self, CHAPTER_TICKS, Kind, Span};
use crate::{History, Shared};
use bytes::Bytes;
use futures::future::join3;
use hollowmere_host::Tasks;
use hollowmere_protocol::{Certificate, Domain, Hash, Tick, TickRecord, encode};
use parking_lot::Mutex;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

const ROUND_TRIP: Domain = Domain::named("hollowmere/round-trip");

/// Packs that are kept in pieces. `None` means "not now", and is never taken for absence.
#[async_trait::async_trait]
pub trait Coded: Send + Sync {
    /// The ticks of the pack that holds this one.
    async fn pack_of(&self, tick: Tick) -> Option<RangeInclusive<Tick>>;
    /// Bytes of the pack that starts with the tick `first`, counted from the pack's start.
    async fn read(&self, first: Tick, bytes: Range<u64>) -> Option<Bytes>;
    async fn certificate(&self, tick: Tick) -> Option<Certificate>;
}

/// Reads single ticks, and remembers the last packs' tables.
pub struct CodedReader {
    source: Arc<dyn Coded>,
    tables: Mutex<Cache<Bytes>>,
}

/// All that unpacking one tick takes.
pub(crate) struct CodedTick {
    certificate: Certificate,
    pub tables: Bytes,
    packed: Bytes,
}

impl CodedTick {
    pub fn record(&self) -> Option<TickRecord> {
        Tables::parse(&self.tables)?.record(&self.certificate, &self.packed)
    }
}

impl CodedReader {
    pub fn new(source: Arc<dyn Coded>) -> Self {
        Self { source, tables: Mutex::new(Cache::new(TABLES_CACHE_BYTES)) }
    }

    /// The record is not verified. Unpacking a tick at peak takes the caller's thread for about 10 ms.
    pub async fn record(&self, tick: Tick) -> Option<TickRecord> {
        self.fetch(tick).await?.record()
    }

    pub(crate) async fn certificate(&self, tick: Tick) -> Option<Certificate> {
        self.source.certificate(tick).await.filter(|it| it.header.tick == tick)
    }

    pub(crate) async fn fetch(&self, tick: Tick) -> Option<CodedTick> {
        let ticks = self.source.pack_of(tick).await.filter(|it| it.contains(&tick))?;
        let span = Span { first: *ticks.start(), last: *ticks.end(), kind: Kind::Packed };
        let (certificate, tables, packed) =
            join3(self.certificate(tick), self.tables(span), self.entry(span, tick)).await;
        Some(CodedTick { certificate: certificate?, tables: tables?, packed: packed? })
    }

    async fn tables(&self, span: Span) -> Option<Bytes> {
        if let Some(tables) = self.tables.lock().get(span.first) {
            return Some(tables);
        }
        let (start, end) = (span.frames_start() as u64, self.place(span, span.first).await?.start);
        let tables = self.source.read(span.first, start..end.max(start)).await?;
        self.tables.lock().insert(span.first, tables.clone(), tables.len());
        Some(tables)
    }

    async fn entry(&self, span: Span, tick: Tick) -> Option<Bytes> {
        self.source.read(span.first, self.place(span, tick).await?).await
    }

    async fn place(&self, span: Span, tick: Tick) -> Option<Range<u64>> {
        let at = span.table_entry(tick);
        let offsets = segment::parse_offsets(&self.source.read(span.first, at..at + 8).await?);
        let &[start, end] = &offsets[..] else { return None };
        (start < end).then_some(start..end)
    }
}

impl History {
    /// The canonical pack that starts at `first`, and ends at `last` or sooner. Each tick was held
    /// against its certificate and the tick before it, and was unpacked again to the same bytes.
    /// `None` for a hole, an error or a fork. This runs at the pace of mending.
    pub async fn pack(&self, first: Tick, last: Tick) -> Option<Pack> {
        let shared = &*self.shared;
        let (mut packer, mut budget) = (Packer::default(), shared.mend_budget());
        let (mut certificates, mut hashes) = (Vec::<Certificate>::new(), Vec::new());
        for tick in first.through(last) {
            let read = shared.read(tick, 1, 0).await.ok()?;
            let bytes = read.frames[0].record_bytes();
            let certificate = shared.verify(read).await?.0.certificate;
            if certificates.last().is_some_and(|before| shared.is_fork(before, &certificate)) {
                return None;
            }
            certificates.push(certificate);
            shared.pay(&mut budget, bytes.len() + TICK_COST_BYTES).await;
            let push =
                move || packer.push_encoded(&bytes).map(|()| (packer, ROUND_TRIP.hash(&bytes)));
            let hash;
            (packer, hash) = shared.tasks.compute(push).await?;
            hashes.push(hash);
            if packer.is_full() {
                break;
            }
        }
        finish_and_check(&shared.tasks, packer, certificates, hashes).await
    }

    /// In place of the seats' fragments. Call this once, before any coded tick is read.
    pub fn read_coded_from(&self, source: Arc<dyn Coded>) {
        assert!(self.shared.coded.set(CodedReader::new(source)).is_ok(), "there is one source");
    }

    /// These ticks are no holes, and are read from [`Coded`] where no whole copy is here. They count as
    /// held in what a leaver is told. This deletes nothing, and is forgotten at a restart.
    pub fn mark_coded(&self, ticks: Range<Tick>) {
        if !ticks.is_empty() {
            self.shared.inventory.lock().coded.insert(ticks);
        }
    }

    /// Marks the ticks as coded, and removes the segments near them that hold only ticks which were
    /// given to this call since the start. Ticks that have not reached the archive yet need another call later.
    pub async fn drop_whole(&self, ticks: Range<Tick>) -> Result<(), ArchiveError> {
        if ticks.is_empty() {
            return Ok(());
        }
        let Shared { archive, inventory, .. } = &*self.shared;
        self.mark_coded(ticks.clone());
        inventory.lock().dropped.insert(ticks.clone());
        for chapter in ticks.start.0 / CHAPTER_TICKS..=(ticks.end.0 - 1) / CHAPTER_TICKS {
            for span in archive.list(chapter).await? {
                if inventory.lock().dropped.holes(span.ticks()).is_empty() {
                    self.shared.retire(span).await?;
                }
            }
        }
        // The sealer removes the log files that hold no other ticks.
        self.shared.file_filled.notify_one();
        Ok(())
    }
}

async fn finish_and_check(
    tasks: &Tasks,
    packer: Packer,
    certificates: Vec<Certificate>,
    hashes: Vec<Hash>,
) -> Option<Pack> {
    let (first, last) = (certificates.first()?.header.tick, certificates.last()?.header.tick);
    let finish = move || {
        let parts = packer.finish();
        let tables = Tables::parse(&parts[1])?;
        for ((certificate, hash), packed) in certificates.iter().zip(hashes).zip(&parts[2..]) {
            let mut record = encode(certificate);
            tables.unpack(certificate.header.tick, packed, &mut record)?;
            (ROUND_TRIP.hash(&record) == hash).then_some(())?;
        }
        Some(Pack { first, last, parts, certificates })
    };
    tasks.compute(finish).await
}
