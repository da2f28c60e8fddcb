//! Who is asked for what, and when. Answers and the time go in, and requests come out.
//!
//! A round asks every peer which snapshots it holds, picks one, and works until the local copy matches
//! it. Work is always either in a queue or in a request that is not yet overdue. An overdue request
//! has its work queued again but may still be answered, so a peer that stalls holds up nothing, and
//! a slow link wastes little.

use super::{
    local::{False, LocalCopy, PagePlace},
    message::*,
    sources::{Source, choose},
};
use crate::{PageName, Snapshot, Store, Threads, World, checkpoint::Claim, entity::Entities};
use bytes::Bytes;
use hollowmere_protocol::{Certified, Founding, Tick, WitnessId, decode, page_hash};
use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

/// 64 MB: twice what a link of 1 Gbit/s holds in a round trip of 250 ms.
const IN_FLIGHT_MAX: usize = 128;
const OVERDUE_MIN: Duration = Duration::from_secs(1);
const SILENT: Duration = Duration::from_secs(30);
/// How long a round waits for more peers to name their snapshots, and when it asks them again.
const OFFERS_WAIT: Duration = Duration::from_secs(1);
const STUCK: Duration = Duration::from_secs(5);
/// After a longer round the world has moved so far that another round is cheaper than a replay.
const ROUND_SHORT: Duration = Duration::from_secs(12);
const SAVE_EVERY: Duration = Duration::from_secs(5);
/// No honest peer holds more snapshots.
const TICKS_MAX: usize = 64;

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

    /// Call it after answers, and every tenth of a second or so without any.
    pub fn poll_asks(&mut self, now: Duration) -> Vec<Ask> {
        self.requeue_overdue(now);
        self.steer(now);
        let mut asks = Vec::new();
        // Peers take turns, starting from another each time, so that all serve alike.
        let mut peers: VecDeque<_> = self.sources.keys().copied().collect();
        peers.rotate_left(self.next_id as usize % self.sources.len().max(1));
        while let Some(peer) = peers.pop_front() {
            if let Some(work) = self.next_work(peer, now) {
                asks.push(self.ask(peer, work, now));
                peers.push_back(peer);
            }
        }
        asks
    }

    /// Fails only if the disk does.
    pub fn handle_answer(&mut self, id: AskId, answer: &[u8], now: Duration) -> io::Result<()> {
        let Some(flight) = self.flights.remove(&id) else { return Ok(()) };
        self.progress.fetched_bytes += answer.len() as u64;
        let is_current = flight.round == self.progress.rounds;
        let useful = match (&flight.work, decode(answer).ok()) {
            (Work::Pages(names), Some(Answer::Pages(pages))) => self.take_pages(names, &pages)?,
            (Work::Ticks, answer) => {
                if let Some(Answer::Ticks(mut ticks)) = answer {
                    ticks.truncate(TICKS_MAX);
                    self.source(flight.peer).ticks = Some(ticks);
                }
                return Ok(());
            }
            (_, Some(_)) if !is_current => {
                if !flight.overdue {
                    self.requeue(flight.round, &flight.work);
                }
                return Ok(());
            }
            (Work::Top, Some(Answer::Top { certificate, blocks })) => {
                self.take_top(*certificate, blocks)
            }
            (Work::Blocks(asked), Some(Answer::Blocks(blocks))) => self.take_blocks(asked, blocks),
            (_, Some(Answer::Gone)) => {
                self.source(flight.peer).dropped_it = true;
                Ok(false)
            }
            _ if answer.is_empty() => Ok(false),
            _ => Err(False),
        };
        self.progress.false_answers += u32::from(useful.is_err());
        let latency = now - flight.sent_at;
        if let Ok(true) = useful {
            self.source(flight.peer).handle_useful(latency);
            if is_current {
                self.round.progressed_at = now;
            }
            // A slow peer must not teach us to wait for it.
            let latency = latency.min(2 * self.latency + OVERDUE_MIN);
            self.latency = (7 * self.latency + latency) / 8;
        } else {
            self.source(flight.peer).handle_useless(now);
        }
        if !flight.overdue {
            self.requeue(flight.round, &flight.work);
        }
        Ok(())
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
            let world = world.with_entities(self.copy.entities.clone(), threads).0;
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
        self.progress.rounds += 1;
        self.round = Round { started_at: now, progressed_at: now, ..Round::default() };
        self.sources.values_mut().for_each(Source::forget_offer);
    }

    /// Picks the round's snapshot, or gives the round up.
    fn steer(&mut self, now: Duration) {
        let offers = self
            .sources
            .iter()
            .filter_map(|(&peer, source)| Some((peer, source, source.ticks.as_ref()?)));
        let Some(tick) = self.round.tick else {
            let waited = now - self.round.started_at;
            let enough = (self.founding.quorum() - 1).min(self.sources.len());
            if offers.clone().count() >= enough || waited >= OFFERS_WAIT {
                let offers = offers.filter(|(_, source, _)| !source.rests(now));
                let offers = offers.map(|(peer, _, ticks)| (peer, &ticks[..]));
                self.round.tick = choose(offers, self.wanted.at_least, self.wanted.preferred);
                self.round.progressed_at = now;
            }
            if self.round.tick.is_none() && waited >= 2 * OFFERS_WAIT + 2 * self.latency {
                self.start_round(now);
            }
            return;
        };
        let holders = offers.filter(|(.., ticks)| ticks.contains(&tick));
        let is_gone =
            2 * holders.clone().filter(|holder| holder.1.dropped_it).count() > holders.count();
        if is_gone || now - self.round.progressed_at > STUCK + 4 * self.latency {
            self.start_round(now);
        }
    }

    fn next_work(&mut self, peer: WitnessId, now: Duration) -> Option<Work> {
        let source = self.sources.get_mut(&peer)?;
        if source.ticks.is_none() {
            return source.poll_offer(now).then_some(Work::Ticks);
        }
        let tick = self.round.tick?;
        // One that was a tick or two behind when it answered has it by now.
        let may_hold = source.ticks.iter().flatten().any(|&held| held.abs_diff(tick) <= 2);
        let awaited = self.flights.values().filter(|flight| !flight.overdue);
        // A request that was lost on the way must not keep its place until it times out.
        let in_flight = self.flights.values().filter(|flight| {
            let is_lost = now - flight.sent_at > STUCK + 8 * self.latency;
            flight.peer == peer && !is_lost && !matches!(flight.work, Work::Ticks)
        });
        if !may_hold
            || !source.has_room(in_flight.count(), now)
            || awaited.clone().count() >= IN_FLIGHT_MAX
        {
            return None;
        }
        if self.round.certified.is_none() {
            let is_top = |flight: &&Flight| {
                matches!(flight.work, Work::Top) && flight.round == self.progress.rounds
            };
            return (awaited.filter(is_top).count() < 3).then_some(Work::Top);
        }
        // A few blocks are spread over many peers, since one block can fill an answer.
        let count = (self.round.blocks.len() / IN_FLIGHT_MAX).clamp(1, BLOCKS_PER_REQUEST);
        let blocks = std::iter::from_fn(|| self.round.blocks.pop_front());
        let blocks: Vec<_> = blocks.filter(|&block| self.copy.differs(block)).take(count).collect();
        if !blocks.is_empty() {
            return Some(Work::Blocks(blocks));
        }
        let places = std::iter::from_fn(|| self.pages.pop_front());
        let names = places.filter_map(|place| Some(self.copy.missing_page(place)?.0));
        let names: Vec<_> = names.take(PAGES_PER_REQUEST).collect();
        (!names.is_empty()).then_some(Work::Pages(names))
    }

    fn ask(&mut self, peer: WitnessId, work: Work, now: Duration) -> Ask {
        let (id, tick) = (AskId(self.next_id), self.round.tick.unwrap_or_default());
        self.next_id += 1;
        let salt = id.0 as u8;
        let request = match &work {
            Work::Ticks => Request::Ticks,
            Work::Top => Request::Top { tick },
            Work::Blocks(blocks) => {
                let blocks = blocks.iter().map(|&block| self.copy.request(block, salt));
                Request::Blocks { tick, salt, blocks: blocks.collect() }
            }
            Work::Pages(names) => Request::Pages { tick: Some(tick), names: names.clone() },
        };
        let is_offer = matches!(work, Work::Ticks);
        let patience = if is_offer { STUCK } else { SILENT };
        let round = self.progress.rounds;
        self.flights.insert(id, Flight { peer, round, sent_at: now, work, overdue: is_offer });
        Ask { id, peer, request, patience }
    }

    fn requeue_overdue(&mut self, now: Duration) {
        let patience = OVERDUE_MIN.max(3 * self.latency);
        let mut flights = std::mem::take(&mut self.flights);
        for flight in flights.values_mut().filter(|flight| !flight.overdue) {
            if now - flight.sent_at > patience {
                flight.overdue = true;
                self.source(flight.peer).handle_overdue();
                self.requeue(flight.round, &flight.work);
            }
        }
        self.flights = flights;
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

    fn take_top(
        &mut self,
        certificate: hollowmere_protocol::Certificate,
        blocks: Vec<(u32, hollowmere_protocol::Hash)>,
    ) -> Result<bool, False> {
        if self.round.certified.is_none() {
            let certified = certificate.verify(&self.founding).ok();
            let certified =
                certified.filter(|it| Some(it.tick()) == self.round.tick).ok_or(False)?;
            self.round.blocks = self.copy.aim(blocks, &certified.header.entities)?.into();
            self.round.certified = Some(certified);
        }
        Ok(true)
    }

    fn take_blocks(
        &mut self,
        asked: &[u32],
        blocks: Vec<Vec<(u16, Change)>>,
    ) -> Result<bool, False> {
        let mut useful = false;
        for (&block, changes) in asked.iter().zip(blocks) {
            useful |=
                !self.copy.differs(block) || self.copy.adopt(block, changes, &mut self.pages)?;
        }
        Ok(useful)
    }

    fn take_pages(
        &mut self,
        names: &[PageName],
        pages: &[Option<Bytes>],
    ) -> io::Result<Result<bool, False>> {
        let given = names.iter().zip(pages).filter_map(|(name, page)| Some((name, page.as_ref()?)));
        if given.clone().any(|(name, bytes)| page_hash(bytes) != name.hash) {
            return Ok(Err(False));
        }
        let useful = given.clone().next().is_some();
        let wanted = given.filter_map(|(name, bytes)| {
            let (_, page) = self.copy.missing_page((name.entity, name.number))?;
            (page.hash == name.hash).then_some((*name, &**page, &bytes[..]))
        });
        self.store.fill(wanted.collect())?;
        Ok(Ok(useful))
    }
}
