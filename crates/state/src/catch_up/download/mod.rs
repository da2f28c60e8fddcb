//! Who is asked for what, and when. Answers and the time go in, and requests come out.
//!
//! A round asks every peer which snapshots it holds, picks one, and works until the local copy matches
//! it. Work is always either in a queue or in a request that is not yet overdue. An overdue request
//! has its work queued again but may still be answered, so a peer that stalls holds up nothing, and
//! a slow link wastes little.

mod answers;
mod asks;

use super::{
    local::{LocalCopy, PagePlace},
    message::*,
    sources::Source,
};
use crate::{PageName, Snapshot, Store, Threads, World, checkpoint::Claim, entity::Entities};
use hollowmere_protocol::{Certified, Founding, Tick, WitnessId};
use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

const OVERDUE_MIN: Duration = Duration::from_secs(1);
/// After a longer round the world has moved so far that another round is cheaper than a replay.
const ROUND_SHORT: Duration = Duration::from_secs(12);
const SAVE_EVERY: Duration = Duration::from_secs(5);

/// Which snapshot will do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wanted {
    pub at_least: Tick,
    /// Taken if peers still hold it, to compare with a diverged world.
    pub preferred: Option<Tick>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AskId(u64);

#[derive(Debug)]
pub struct Ask {
    pub id: AskId,
    pub peer: WitnessId,
    pub request: Request,
    /// If there is no answer by then, say so with an empty one.
    pub patience: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Progress {
    /// `None` while no peer has shown a certified snapshot.
    pub tick: Option<Tick>,
    pub fetched_bytes: u64,
    /// An estimate, which grows while blocks are left, since they name the pages.
    pub left_bytes: u64,
    pub left_s: Option<u64>,
    pub blocks_left: usize,
    pub pages_left: usize,
    pub rounds: u32,
    pub false_answers: u32,
}

enum Work {
    Ticks,
    Top,
    Blocks(Vec<u32>),
    Pages(Vec<PageName>),
}

struct Flight {
    peer: WitnessId,
    round: u32,
    sent_at: Duration,
    work: Work,
    overdue: bool,
}

#[derive(Default)]
struct Round {
    started_at: Duration,
    progressed_at: Duration,
    tick: Option<Tick>,
    certified: Option<Certified>,
    blocks: VecDeque<u32>,
}

/// Times count from its creation, and never go back.
pub struct Download {
    founding: Arc<Founding>,
    store: Arc<Store>,
    wanted: Wanted,
    /// Only for its scenes, so that just those that differ are derived again.
    local: World,
    copy: LocalCopy,
    round: Round,
    last_round_took: Duration,
    pages: VecDeque<PagePlace>,
    sources: BTreeMap<WitnessId, Source>,
    flights: BTreeMap<AskId, Flight>,
    next_id: u64,
    latency: Duration,
    progress: Progress,
    /// When progress was last written, and how many bytes had been fetched by then.
    saved: (Duration, u64),
}

/// A download's progress, on its way to disk.
pub struct Unsaved(Arc<Store>, Entities);

impl Unsaved {
    pub fn save(self) -> io::Result<()> {
        self.0.save(crate::Pace::Fast, &self.1, Claim::Unfinished)
    }
}

impl Download {
    /// Fetched pages go straight into `store`. `local` is any world of that store, or an empty one.
    pub fn new(
        founding: Arc<Founding>,
        store: Arc<Store>,
        local: World,
        peers: &[WitnessId],
        wanted: Wanted,
    ) -> Self {
        let copy = LocalCopy::new(local.entities.clone());
        Self {
            founding,
            store,
            wanted,
            local,
            pages: copy.missing_pages().into(),
            copy,
            round: Round::default(),
            last_round_took: Duration::MAX,
            sources: peers.iter().map(|&peer| (peer, Source::default())).collect(),
            flights: BTreeMap::new(),
            next_id: 0,
            latency: Duration::ZERO,
            progress: Progress { rounds: 1, ..Progress::default() },
            saved: (Duration::ZERO, 0),
        }
    }

    /// The result, once there is one. Its pages are on disk, but not yet in a checkpoint.
    pub fn poll_finished(&mut self, now: Duration, threads: &Threads) -> Option<Snapshot> {
        let certified = self.round.certified.clone()?;
        // Answers that came late may have done what is queued.
        while self.round.blocks.pop_front_if(|block| !self.copy.differs(*block)).is_some() {}
        while self.pages.pop_front_if(|at| self.copy.missing_page(*at).is_none()).is_some() {}
        let is_awaited = |flight: &Flight| match flight.work {
            Work::Blocks(_) => !flight.overdue && flight.round == self.progress.rounds,
            Work::Pages(_) => !flight.overdue,
            Work::Ticks | Work::Top => false,
        };
        if self.round.blocks.len() + self.pages.len() > 0 || self.flights.values().any(is_awaited) {
            return None;
        }
        let took = now - self.round.started_at;
        if took > ROUND_SHORT && took < self.last_round_took / 2 {
            self.last_round_took = took;
            self.start_round(now);
            return None;
        }
        let from = |world: &World| {
            let world =
                world.with_entities(self.copy.entities.clone(), certified.tick(), threads).0;
            Snapshot::new(world, certified.clone())
        };
        // The local scenes may be the very thing that went wrong.
        let snapshot = from(&self.local).or_else(|_| from(&World::default()));
        // The entities are certified, so only rules that see them differently can fail this.
        Some(snapshot.expect("this build derives the certified scenes from the certified entities"))
    }

    /// What to write, every few seconds, so that a restart goes on from here.
    pub fn poll_unsaved(&mut self, now: Duration) -> Option<Unsaved> {
        let fetched = self.progress.fetched_bytes;
        // A certified checkpoint is worth more than a little progress: it needs no peer.
        let is_little = self.store.holds_certified() && fetched < self.store.page_file_bytes() / 8;
        if now < self.saved.0 + SAVE_EVERY || self.round.certified.is_none() || is_little {
            return None;
        }
        let is_new = std::mem::replace(&mut self.saved, (now, fetched)).1 != fetched;
        is_new.then(|| Unsaved(self.store.clone(), self.copy.entities.clone()))
    }

    pub fn progress(&self, now: Duration) -> Progress {
        const BLOCK_BYTES: u64 = 128 << 10;
        let (mut blocks_left, mut pages_left) = (self.round.blocks.len(), self.pages.len());
        for flight in self.flights.values().filter(|flight| !flight.overdue) {
            match &flight.work {
                Work::Blocks(blocks) => blocks_left += blocks.len(),
                Work::Pages(names) => pages_left += names.len(),
                Work::Ticks | Work::Top => {}
            }
        }
        let page_bytes = (ANSWER_BYTES / PAGES_PER_REQUEST) as u64;
        let left_bytes = blocks_left as u64 * BLOCK_BYTES + pages_left as u64 * page_bytes;
        let tick = self.round.certified.as_ref().map(Certified::tick);
        let bytes_per_s = self.progress.fetched_bytes / now.as_secs().max(1);
        let left_s = tick.and(left_bytes.checked_div(bytes_per_s));
        Progress { tick, left_bytes, left_s, blocks_left, pages_left, ..self.progress }
    }

    fn source(&mut self, peer: WitnessId) -> &mut Source {
        self.sources.entry(peer).or_default()
    }

    fn start_round(&mut self, now: Duration) {
        self.change_round(None, now);
        self.sources.values_mut().for_each(Source::forget_offer);
    }

    fn change_round(&mut self, tick: Option<Tick>, now: Duration) {
        self.progress.rounds += 1;
        self.round = Round { started_at: now, progressed_at: now, tick, ..Round::default() };
        self.sources.values_mut().for_each(|source| source.dropped_it = false);
    }

    /// Queues whatever part of the work is not done.
    fn requeue(&mut self, round: u32, work: &Work) {
        match work {
            Work::Blocks(blocks) if round == self.progress.rounds => {
                self.round.blocks.extend(blocks.iter().filter(|&&block| self.copy.differs(block)));
            }
            Work::Pages(names) => {
                let places = names.iter().map(|name| (name.entity, name.number));
                self.pages.extend(places.filter(|&at| self.copy.missing_page(at).is_some()));
            }
            _ => {}
        }
    }
}
