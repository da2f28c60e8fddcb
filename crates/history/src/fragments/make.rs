//! Makes the fragments that a seat lacks: from its own ticks where it has them, and else from its peers' blocks.
//!
//! To rebuild a fragment means to read the whole chapter. So peers each rebuild some stripes, and send
//! only the wanted blocks, which prove themselves. None of this needs a tick, so it goes on in a halt.

use super::{
    code::{Layout, Manifest},
    exchange::{Request, Run, Source, runs},
    keeper::Keeper,
    plan::{self, Plan},
    shelf::{Health, Name},
    watch,
};
use crate::{Pack, mend::TICK_COST_BYTES};
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use hollowmere_host::{Budget, time::Instant};
use hollowmere_protocol::{
    Certificate, Founding, Hash, Tick, decode, encode,
    pledge::{Code, Head, Terms},
};
use std::{collections::BTreeSet, convert::Infallible, ops::Range, time::Duration};

/// Enough for 12 MB/s if each takes half a second.
const REQUESTS_AT_ONCE: usize = 12;
/// After so many helpers have failed, the seat rebuilds the run by itself.
const HELPERS_MAX: usize = 3;
const SEEK_PAUSE: Duration = Duration::from_secs(600);

struct Maker<'a> {
    keeper: &'a Keeper<'a>,
    budget: Budget,
    /// A public port that has given one of this seat's fragments as it is, as its last holder can.
    leaver: Option<Source>,
    /// When all ports may be asked for such a one again.
    seek_at: Instant,
    /// The chapters that have had their turn, so that one which cannot be made stops no other.
    tried: BTreeSet<u32>,
}

pub(super) async fn run(keeper: &Keeper<'_>) -> Infallible {
    let (budget, tried) = (keeper.shared.mend_budget(), BTreeSet::new());
    let mut maker = Maker { keeper, budget, leaver: None, seek_at: Instant::default(), tried };
    loop {
        let is_intruder = *keeper.is_intruder.lock();
        if is_intruder || maker.work_for_a_beat().await {
            maker.tried.clear();
            keeper.rest(1).await;
        }
    }
}

impl Keeper<'_> {
    /// Codes a chapter from its ticks, and keeps its manifest, its certificates and these fragments.
    pub(super) async fn code(
        &self,
        terms: Terms,
        chapter: u32,
        code: Code,
        numbers: &[u16],
    ) -> Option<()> {
        let Keeper { history, shared, fragments, .. } = self;
        let (shelf, first, last) =
            (&fragments.shelf, terms.first_tick(chapter), terms.last_tick(chapter));
        let before = match chapter.checked_sub(1) {
            Some(before) => Some(shelf.manifest(terms.first_tick(before), code)?),
            None => None,
        };
        history.archive_record(last).await;
        let known = shelf.manifest(first, code);
        let (mut packs, mut certificates) = (Vec::new(), Vec::<Certificate>::new());
        while first + (certificates.len() as u64) <= last {
            let pack = history.pack(first + certificates.len() as u64, last).await?;
            let Pack { first: from, last: to, parts, certificates: own } = pack;
            let parent = certificates.last().map(|it| it.header.state_hash());
            let parent = parent.or(before.as_ref().map(|(_, before)| before.state_hash));
            let wanted = numbers.to_vec();
            let encode = move || Layout::encode(code, from..=to, &parts, &wanted);
            let coded = self.at_leisure(encode).await.filter(|(layout, _)| {
                parent.is_none_or(|parent| own[0].header.previous == parent)
                    && known.as_ref().is_none_or(|(_, known)| known.packs.contains(&layout.pack))
            });
            let Some((layout, files)) = coded else {
                shelf
                    .note_error(format!("ticks {from} to {to} do not code as their manifests say"));
                return None;
            };
            for (file, &number) in files.into_iter().zip(numbers) {
                shelf.put(first, Name::of(&layout, number), file.into()).await?;
            }
            packs.push(layout.pack);
            certificates.extend(own);
        }
        self.put_certificates(first, &certificates).await?;
        let (world, state_hash) =
            (shared.config.founding.id(), certificates.last()?.header.state_hash());
        let previous = before.map_or(Hash::EMPTY, |(hash, _)| hash);
        self.put_manifest(chapter, &Manifest { world, code, previous, state_hash, packs }).await?;
        self.coded.lock().entry(chapter).or_insert(true);
        Some(())
    }

    async fn put_certificates(&self, chapter: Tick, certificates: &[Certificate]) -> Option<()> {
        let fragments = self.fragments;
        fragments.shelf.put(chapter, Name::Certificates, encode(certificates).into()).await?;
        fragments.forget_certificates(chapter);
        Some(())
    }

    async fn put_manifest(&self, chapter: u32, manifest: &Manifest) -> Option<()> {
        let (shelf, first) = (&self.fragments.shelf, manifest.first());
        if shelf.manifest(first, manifest.code).is_some_and(|(_, old)| *old != *manifest) {
            return self.dispute(chapter);
        }
        shelf.put(first, Name::Manifest(manifest.code), encode(manifest).into()).await
    }

    /// Two manifests of one chapter mean a bug in packing, a fork, or a cheat's file. Neither replaces the
    /// other, and this process deletes nothing more.
    fn dispute(&self, chapter: u32) -> Option<()> {
        if self.coded.lock().insert(chapter, false) != Some(false) {
            tracing::error!(
                chapter,
                "a chapter has two different manifests, so nothing is deleted"
            );
        }
        None
    }

    /// Waits while the witness catches up with a running world, but not in a halt.
    pub(super) async fn let_ticks_go_first(&self) {
        let mut view = self.view().await;
        while !view.is_current {
            self.shared.tasks.sleep(self.time_of(1)).await;
            if std::mem::replace(&mut view, self.view().await).tick == view.tick {
                break;
            }
        }
    }

    pub(super) async fn at_leisure<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.shared.tasks.at_leisure(self.seat.leisure(), work).await
    }
}

impl Maker<'_> {
    /// Returns whether all work has had its turn.
    async fn work_for_a_beat(&mut self) -> bool {
        let Keeper { shared, fragments, .. } = self.keeper;
        let view = self.keeper.view().await;
        let terms = view.sharing.terms;
        for head in plan::true_heads(&self.keeper.evidence(view.clone())).into_values() {
            self.learn(head, terms).await;
        }
        for chapter in fragments.shelf.chapters().into_iter().rev() {
            for (name, stamp, health) in fragments.shelf.files(chapter) {
                if health == Health::Unchecked {
                    let cost = watch::check(self.keeper, chapter, name, stamp).await;
                    shared.pay(&mut self.budget, cost).await;
                }
            }
        }
        let (evidence, stock) = (self.keeper.evidence(view), fragments.shelf.stock(terms));
        let Some(plan) = Plan::new(&evidence, &stock, self.keeper.whole_from(terms)) else {
            return true;
        };
        let until = shared.tasks.now() + self.keeper.beat(terms);
        // Each new chapter waits for the one before, so a whole one is always worth another try.
        self.tried.retain(|&chapter| chapter < self.keeper.whole_from(terms));
        for (chapter, numbers) in plan.missing() {
            if self.tried.contains(&chapter) {
                continue;
            } else if self.make(terms, chapter, plan.code, &numbers).await.is_none() {
                self.tried.insert(chapter);
            } else if self.tried.remove(&(chapter + 1)) || shared.tasks.now() >= until {
                return false;
            }
        }
        true
    }

    /// Fetches the manifests that lead back from a true head, as far as they are not here.
    async fn learn(&mut self, mut head: Head, terms: Terms) -> Option<()> {
        let fragments = self.keeper.fragments;
        while let Some(wanted) = fragments.shelf.first_unknown(head, terms) {
            let first = terms.first_tick(wanted.chapter);
            let check = |answer: Bytes| async move {
                Manifest::decode(&answer).filter(|it| it.hash() == wanted.manifest)
            };
            let manifest =
                fragments.ask_around(Request::Manifest(wanted.code, first), check).await?;
            (manifest.first() == first).then_some(())?;
            self.keeper.put_manifest(wanted.chapter, &manifest).await?;
            head = wanted;
        }
        Some(())
    }

    async fn make(
        &mut self,
        terms: Terms,
        chapter: u32,
        code: Code,
        numbers: &[u16],
    ) -> Option<()> {
        self.keeper.let_ticks_go_first().await;
        let (first, last) = (terms.first_tick(chapter), terms.last_tick(chapter));
        let Keeper { shared, fragments, .. } = self.keeper;
        let is_known =
            |chapter| fragments.shelf.manifest(terms.first_tick(chapter), code).is_some();
        (is_known(chapter) || chapter.checked_sub(1).is_none_or(is_known)).then_some(())?;
        let has_ticks = first.through(last).all(|tick| shared.is_held(tick));
        if self.keeper.coded.lock().get(&chapter) == Some(&false) {
            return None;
        } else if has_ticks && chapter >= self.keeper.whole_from(terms) {
            return self.keeper.code(terms, chapter, code, numbers).await;
        }
        match self.repair(first, code, numbers).await {
            // The ticks can be read in another code, or from whole segments that were copied in.
            None if has_ticks => self.keeper.code(terms, chapter, code, numbers).await,
            repaired => repaired,
        }
    }

    async fn repair(&mut self, chapter: Tick, code: Code, numbers: &[u16]) -> Option<()> {
        let shelf = &self.keeper.fragments.shelf;
        let (_, manifest) = shelf.manifest(chapter, code)?;
        let lacks = |name| shelf.health(chapter, name) != Some(Health::Sound);
        if lacks(Name::Manifest(code)) {
            shelf.put(chapter, Name::Manifest(code), encode(&*manifest).into()).await?;
        }
        for &number in numbers {
            for layout in Vec::from_iter(manifest.layouts()) {
                if lacks(Name::of(&layout, number)) {
                    let file = self.fetch_fragment(layout, number).await?;
                    shelf.put(chapter, Name::of(&layout, number), file.into()).await?;
                }
            }
        }
        if lacks(Name::Certificates) {
            let certificates = self.fetch_certificates(&manifest).await?;
            self.keeper.put_certificates(chapter, &certificates).await?;
        }
        Some(())
    }

    async fn fetch_fragment(&mut self, layout: Layout, number: u16) -> Option<Vec<u8>> {
        self.seek_leaver(layout, number).await;
        let (keeper, leaver) = (self.keeper, self.leaver);
        let fetches =
            runs(layout.stripes()).map(|run| fetch_run(keeper, leaver, layout, run, number));
        let mut fetches = stream::iter(Vec::from_iter(fetches)).buffered(REQUESTS_AT_ONCE);
        let (mut file, mut cost) = (Vec::new(), 0);
        while let Some(fetched) = fetches.next().await {
            let (entries, received_bytes) = fetched?;
            file.extend_from_slice(&entries);
            cost += received_bytes;
        }
        // Only now, since requests that are not polled meanwhile would run out of time.
        keeper.shared.pay(&mut self.budget, cost).await;
        Some(file)
    }

    async fn seek_leaver(&mut self, layout: Layout, number: u16) {
        let Keeper { shared, fragments, .. } = self.keeper;
        if shared.tasks.now() < self.seek_at {
            return;
        }
        self.seek_at = shared.tasks.now() + SEEK_PAUSE;
        let gives = |port| async move {
            let request = Request::Blocks(Run::of(&layout, 0..1), number);
            let answer = fragments.ask_for_blocks(port, layout, request).await?;
            (answer.0 == number && answer.1.is_some()).then_some(port)
        };
        let ports = fragments.ports.as_ref().map(|ports| ports.ids().to_vec()).unwrap_or_default();
        let answers = join_all(ports.into_iter().map(Source::Port).map(gives)).await;
        self.leaver = answers.into_iter().flatten().next();
    }

    async fn fetch_certificates(&mut self, manifest: &Manifest) -> Option<Vec<Certificate>> {
        let (keeper, mut all) = (self.keeper, Vec::new());
        while manifest.first() + (all.len() as u64) <= manifest.last() {
            let from = manifest.first() + all.len() as u64;
            let count = (manifest.last() - from + 1).try_into().unwrap_or(u16::MAX);
            let check = |answer: Bytes| {
                let founding = keeper.shared.config.founding.clone();
                keeper.at_leisure(move || {
                    let some = decode::<Vec<Certificate>>(&answer).ok()?;
                    let fits = (1..=usize::from(count)).contains(&some.len());
                    (fits && are_certified(&some, from, &founding)).then_some(some)
                })
            };
            let some =
                keeper.fragments.ask_around(Request::Certificates(from, count), check).await?;
            keeper.shared.pay(&mut self.budget, some.len() * TICK_COST_BYTES).await;
            all.extend(some);
        }
        manifest.has_headers_of(&all).then_some(all)
    }
}

/// The entries of a run, and the bytes that were received for them.
async fn fetch_run(
    keeper: &Keeper<'_>,
    leaver: Option<Source>,
    layout: Layout,
    stripes: Range<u32>,
    number: u16,
) -> Option<(Bytes, usize)> {
    let (fragments, run) = (keeper.fragments, Run::of(&layout, stripes.clone()));
    let mut asks = Vec::from_iter(leaver.map(|leaver| (leaver, Request::Blocks(run, number))));
    let helpers = fragments.sources().0.into_iter().filter(|it| matches!(it, Source::Peer(_)));
    asks.extend(helpers.take(HELPERS_MAX).map(|helper| (helper, Request::Rebuild(run, number))));
    for (source, request) in asks {
        match fragments.ask_for_blocks(source, layout, request).await {
            Some((given, Some(entries))) if given == number => {
                return Some((entries.clone(), entries.len()));
            }
            _ => fragments.note_miss(source),
        }
    }
    let entries = fragments.rebuild(layout, stripes, number).await?;
    Some((entries.clone(), entries.len() * layout.code.needed()))
}

/// Whether they are valid, and of `first` and the ticks after it.
pub(super) fn are_certified(
    certificates: &[Certificate],
    first: Tick,
    founding: &Founding,
) -> bool {
    let is_certified = |(it, tick): (&Certificate, Tick)| {
        it.header.tick == tick && it.clone().verify(founding).is_ok()
    };
    certificates.iter().zip(first.through(Tick::MAX)).all(is_certified)
}
