//! Finds lost fragments while they can still be repaired: the other seats' by challenges, and this
//! one's by a scrub. A failed challenge only stops a pledge from counting, so it can never cause a deletion.

use super::{
    code::Layout,
    exchange::{Request, Run, Source},
    keeper::Keeper,
    make::are_certified,
    rules::Evidence,
    shelf::{Health, Name},
};
use crate::{CodedReader, archive::Stamp, mend::TICK_COST_BYTES, note::Note, scrub::Bookmark};
use futures::future::join_all;
use hollowmere_host::{Budget, time::Instant};
use hollowmere_protocol::{
    Certificate, Tick, WitnessId, decode,
    pledge::{Code, Terms},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use std::{collections::BTreeSet, convert::Infallible};

/// A seat is challenged so often in a day, or else once in each round.
const CHALLENGES_PER_DAY: u32 = 144;

/// One block that a seat has pledged.
#[derive(Clone, Copy)]
struct Challenge {
    chapter: u32,
    layout: Layout,
    stripe: u32,
    /// 0 for the seat's first fragment, and 1 for its second.
    place: usize,
}

/// A seat is asked for the same block until it gives or withdraws it, so that luck cannot clear it.
pub(super) struct Failure {
    pub since: Instant,
    challenge: Challenge,
}

pub(super) async fn challenge(keeper: &Keeper<'_>) -> Infallible {
    let (tasks, fragments) = (&keeper.shared.tasks, keeper.fragments);
    let mut chance = StdRng::seed_from_u64(keeper.shared.salt);
    loop {
        let evidence = keeper.evidence(keeper.view().await);
        let (seat_count, terms) = (evidence.pledges.len() as WitnessId, evidence.sharing.terms);
        let others = (0..seat_count).filter(|&seat| evidence.seat.is_some_and(|own| own != seat));
        let drawn = others.filter_map(|it| Some((it, draw(keeper, &evidence, it, &mut chance)?)));
        let drawn = Vec::from_iter(drawn);
        let failed = |(seat, challenge): (WitnessId, Challenge)| async move {
            let Challenge { layout, stripe, place, .. } = challenge;
            let number = layout.code.fragments_of(seat)?[place];
            let request = Request::Blocks(Run::of(&layout, stripe..stripe + 1), number);
            match fragments.ask_for_blocks(Source::Peer(seat), layout, request).await {
                Some((given, Some(_))) if given == number => None,
                _ => Some((seat, challenge)),
            }
        };
        let failed = join_all(drawn.into_iter().map(failed)).await;
        {
            let failures = &mut *keeper.failures.lock();
            let before = std::mem::take(failures);
            for (seat, challenge) in failed.into_iter().flatten() {
                let since = before.get(&seat).map_or(tasks.now(), |failure| failure.since);
                failures.insert(seat, Failure { since, challenge });
            }
        }
        let period = keeper.time_of(terms.days(1)) / CHALLENGES_PER_DAY;
        tasks.sleep(period.max(keeper.beat(terms))).await;
    }
}

/// `None` if the seat has pledged nothing that counts here.
fn draw(
    keeper: &Keeper,
    evidence: &Evidence,
    seat: WitnessId,
    chance: &mut StdRng,
) -> Option<Challenge> {
    let pledge = &evidence.pledges[usize::from(seat)].as_ref()?.value;
    if let Some(&Failure { challenge: last, .. }) = keeper.failures.lock().get(&seat)
        && pledge
            .holding(last.layout.code)
            .is_some_and(|it| it.fragment_count(last.chapter) > last.place)
    {
        return Some(last);
    }
    let known = pledge.holdings.iter().filter_map(|holding| {
        let start = holding.firsts.start.max(*evidence.known_heads.get(&holding.head)?);
        Some((holding, start..holding.firsts.end.min(holding.head.chapter + 1)))
    });
    let (holding, chapters) = known.filter(|(_, chapters)| !chapters.is_empty()).choose(chance)?;
    let chapter = chance.random_range(chapters);
    let first = evidence.sharing.terms.first_tick(chapter);
    let layout =
        keeper.fragments.shelf.manifest(first, holding.head.code)?.1.layouts().choose(chance)?;
    let place = chance.random_range(0..holding.fragment_count(chapter));
    Some(Challenge { chapter, layout, stripe: chance.random_range(layout.stripes()), place })
}

/// Reads every file now and then, at the pace of the archive's scrub.
pub(super) async fn scrub(keeper: &Keeper<'_>) -> Infallible {
    let Keeper { shared, fragments, .. } = keeper;
    let (config, tasks) = (&shared.config, &shared.tasks);
    let mut budget = Budget::per_second(config.scrub_bytes_per_s, 0);
    loop {
        tasks.sleep(config.scrub_pause).await;
        let (mut chapters, began_at) = (fragments.shelf.chapters(), tasks.now());
        let mut bookmark = Bookmark::open(shared, Note::FragmentScrub, &mut chapters).await.0;
        for chapter in chapters {
            bookmark.move_to(chapter).await;
            fragments.shelf.sweep_drafts(chapter).await;
            keeper.let_ticks_go_first().await;
            for (name, stamp, _) in fragments.shelf.files(chapter) {
                let cost = check(keeper, chapter, name, stamp).await;
                shared.pay_at(config.scrub_bytes_per_s, &mut budget, cost).await;
            }
        }
        tasks.wait(config.scrub_period.saturating_sub(tasks.now() - began_at)).await;
    }
}

/// The last test before a whole chapter goes, against a bug that all seats share.
pub(super) async fn rehearse(keeper: &Keeper<'_>) -> Infallible {
    loop {
        keeper.rehearsal_wanted.notified().await;
        let (wanted, done) = (*keeper.to_rehearse.lock(), *keeper.rehearsed.lock());
        if let Some(chapter) = wanted.filter(|_| wanted != done)
            && read_back(keeper, chapter).await.is_some()
        {
            *keeper.rehearsed.lock() = wanted;
        }
    }
}

/// The ticks that are here must code to the manifest, one of them must be read from the seats'
/// fragments as it will be from now on, and this seat's files must be sound on its disk.
async fn read_back(keeper: &Keeper<'_>, number: u32) -> Option<()> {
    let (shared, shelf, view) = (keeper.shared, &keeper.fragments.shelf, keeper.view().await);
    let (terms, is_coded) = (view.sharing.terms, keeper.coded.lock().contains_key(&number));
    if !is_coded {
        keeper.code(terms, number, Code::for_seats(view.pledges.len()), &[]).await?;
    }
    let chapter = terms.first_tick(number);
    let tick_count = shelf.manifests_at(chapter).await.first()?.last() - chapter + 1;
    let tick = chapter + shared.salt % tick_count;
    let fetched = CodedReader::new(shared.fragments.clone()).fetch(tick).await?;
    keeper.at_leisure(move || fetched.record()?.receipts().ok()).await?;
    let mut budget = shared.mend_budget();
    for (name, stamp, health) in shelf.files(chapter) {
        if health == Health::Sound {
            shared.pay(&mut budget, check(keeper, chapter, name, stamp).await).await;
            (shelf.health(chapter, name) == Some(Health::Sound)).then_some(())?;
        }
    }
    Some(())
}

/// The look just before a copy of a chapter goes, since pledges and the rehearsal may be hours old. This
/// seat must still have a fragment that `stays`, and the seats must give enough blocks in its code.
pub(super) async fn can_be_restored(
    keeper: &Keeper<'_>,
    terms: Terms,
    chapter: u32,
    stays: impl Fn(Code, u16) -> bool,
) -> bool {
    let (fragments, first) = (keeper.fragments, terms.first_tick(chapter));
    let stock = fragments.shelf.stock_anew(terms, first).await.unwrap_or_default().into_iter();
    let codes = stock.filter(|&(_, code, number)| stays(code, number)).map(|(_, code, _)| code);
    let mut chance = StdRng::seed_from_u64(keeper.shared.salt ^ first.0);
    for code in BTreeSet::from_iter(codes) {
        let manifest = fragments.shelf.manifest(first, code);
        if let Some(layout) = manifest.and_then(|(_, it)| it.layouts().choose(&mut chance))
            && fragments.gather(layout, 0..1).await.is_some()
        {
            return true;
        }
    }
    false
}

/// Reads a file from the disk, and finds it sound or damaged. Returns what that cost, counted as bytes.
pub(super) async fn check(keeper: &Keeper<'_>, chapter: Tick, name: Name, stamp: Stamp) -> usize {
    let shelf = &keeper.fragments.shelf;
    let is_for_it =
        |code| !matches!(name, Name::Fragment(of, ..) | Name::Manifest(of) if of != code);
    let manifests = shelf.manifests_at(chapter).await;
    let Some(manifest) = manifests.into_iter().find(|it| is_for_it(it.code)) else { return 0 };
    let was_sound = shelf.health(chapter, name) == Some(Health::Sound);
    let bytes = shelf.read(chapter, name).await.unwrap_or_default();
    let mut cost = bytes.len();
    if name == Name::Certificates && !was_sound {
        cost += (manifest.last() - chapter).min(u16::MAX.into()) as usize * TICK_COST_BYTES;
    }
    let (founding, read) = (keeper.shared.config.founding.clone(), bytes.clone());
    let is_sound = move || match name {
        Name::Manifest(_) => decode(&read).ok().as_ref() == Some(&*manifest),
        Name::Certificates => decode::<Vec<Certificate>>(&read).is_ok_and(|all| {
            manifest.has_headers_of(&all) && (was_sound || are_certified(&all, chapter, &founding))
        }),
        Name::Fragment(_, number, pack) => manifest.layout_of(pack).is_some_and(|layout| {
            layout.pack.first == pack && layout.proves(number, layout.stripes(), &read)
        }),
    };
    if !keeper.at_leisure(is_sound).await {
        shelf.condemn(chapter, name, stamp).await;
    } else if !was_sound && !*keeper.is_intruder.lock() {
        // What somebody else has put here may be in the page cache alone.
        shelf.put(chapter, name, bytes).await;
    }
    cost
}
