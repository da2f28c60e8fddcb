//! A seat's part in sharing history: it looks at the certified state, deletes what [`rules`] lets go,
//! and pledges what it holds.
//!
//! Only this loop pledges and deletes, one step after another. So nothing is pledged between a verdict
//! and its deletion. Other tasks only add files, or find them damaged.

use super::{
    Fragments, SharingStatus, make,
    plan::{self, Plan},
    rules::{self, Evidence, Held, Keep, Limits},
    shelf::Name,
    watch::{self, Failure},
};
use crate::{Coded, History, Shared, ranges::Ranges};
use futures::future::{OptionFuture, join3};
use hollowmere_host::{Leisure, time::Instant};
use hollowmere_protocol::{
    Tick, Upgrade, WitnessId,
    keys::PublicKey,
    pledge::{Pledge, Recorded, Sharing, Terms},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};
use tokio::sync::Notify;

const PAUSE: Duration = Duration::from_secs(1);
const ERROR_PAUSE: Duration = Duration::from_secs(5);
/// A pledge that is not certified after so many ticks is signed anew.
const AGAIN_TICKS: u64 = 12;

/// What the keeper needs of its witness.
pub trait Seat: Send + Sync {
    fn key(&self) -> PublicKey;
    /// The newest certified state. `None` without one, and until the world has chosen to share.
    fn view(&self) -> Option<View>;
    /// The tick of that state, whatever the world has chosen, or 0 without one.
    fn tick(&self) -> Tick;
    /// The one that the seat names in its pledges now.
    fn upgrade(&self) -> Upgrade;
    /// Signs a pledge for the ticks after `tick`, and hands it in. It may be lost.
    fn pledge(&self, seat: WitnessId, tick: Tick, sequence: u64, pledge: Pledge);
    fn leisure(&self) -> Leisure;
}

#[derive(Clone, Debug)]
pub struct View {
    pub tick: Tick,
    pub sharing: Sharing,
    pub limits: Limits,
    pub seat: Option<WitnessId>,
    /// For each seat, the key and the pledge of its present holder.
    pub keys: Vec<PublicKey>,
    pub pledges: Vec<Option<Recorded<Pledge>>>,
    /// Whether the witness has caught up, and holds a lease.
    pub is_current: bool,
}

pub(super) struct Keeper<'a> {
    pub history: &'a History,
    pub shared: &'a Shared,
    pub fragments: &'a Fragments,
    pub seat: &'a dyn Seat,
    pub failures: Mutex<BTreeMap<WitnessId, Failure>>,
    /// The chapter that should be read back next, and the last one that was.
    pub to_rehearse: Mutex<Option<u32>>,
    pub rehearsed: Mutex<Option<u32>>,
    pub rehearsal_wanted: Notify,
    /// The chapters that this process has coded from its own ticks, and whether each gave its manifest.
    pub coded: Mutex<BTreeMap<u32, bool>>,
    /// Whether the archive is another seat's. Each write here would void that seat's checks of its files.
    pub is_intruder: Mutex<bool>,
    /// By its setting, or by a note that this process has seen.
    is_full_archive: Mutex<bool>,
    whole_from: Mutex<Tick>,
}

/// What the loop remembers from one round to the next.
#[derive(Default)]
struct Rounds {
    signed: Option<(u64, Pledge)>,
    signed_in: Tick,
    /// The tick of the round before.
    tick: Tick,
    listed_in: Tick,
    /// A verdict of this process has let the whole chapters before this one go.
    let_go_end: u32,
    /// Of those, the ones before this are gone for good.
    deleted_end: u32,
    /// When the node started, or last let a chapter go.
    paced_at: Instant,
}

impl History {
    /// Codes, pledges, repairs and deletes, once the world has chosen to share. A full archive does all of
    /// that too, but gives up no whole chapter. Call this once.
    pub async fn share(&self, seat: &dyn Seat, is_full_archive: bool) -> Infallible {
        let (shared, fragments) = (&*self.shared, &*self.shared.fragments);
        shared.inventory.lock().refills_coded = is_full_archive;
        let keeper = &Keeper {
            history: self,
            shared,
            fragments,
            seat,
            failures: Mutex::default(),
            to_rehearse: Mutex::default(),
            rehearsed: Mutex::default(),
            rehearsal_wanted: Notify::new(),
            coded: Mutex::default(),
            is_intruder: Mutex::default(),
            is_full_archive: Mutex::new(is_full_archive),
            whole_from: Mutex::new(Tick(1)),
        };
        let note = OptionFuture::from(is_full_archive.then(|| keeper.note_full_archive()));
        join3(keeper.run(), keeper.presume_while_behind(), note).await.0
    }

    /// `None` unless this node shares history.
    pub fn sharing_status(&self) -> Option<SharingStatus> {
        self.shared.fragments.status.lock().clone()
    }
}

impl Keeper<'_> {
    async fn run(&self) -> Infallible {
        let evidence = self.evidence(self.view().await);
        let (tick, terms, shelf) = (evidence.tick, evidence.sharing.terms, &self.fragments.shelf);
        // The note may have been copied in from a cheat's archive. A true one is at most one chapter
        // ahead of the pledges, since each deletion waits for the pledge that followed the last.
        let end_max = (plan::given_up_end(&evidence) + 1).min(plan::old_end(tick, terms));
        let noted = shelf.whole_from().await.flatten().unwrap_or(Tick(1));
        self.set_whole_from(noted.min(terms.first_tick(end_max)));
        shelf.list_all().await;
        let paced_at = self.shared.tasks.now();
        let mut rounds = Rounds { tick, listed_in: tick, paced_at, ..Rounds::default() };
        let keep = async {
            loop {
                self.round(&mut rounds).await;
                self.rest(1).await;
            }
        };
        let watch = join3(watch::challenge(self), watch::scrub(self), watch::rehearse(self));
        join3(keep, make::run(self), watch).await.0
    }

    /// Long before the world chooses, since the setting may be lost by then. The archive may be
    /// wiped or exchanged meanwhile, so the note is looked after.
    async fn note_full_archive(&self) -> Infallible {
        let Shared { tasks, config, .. } = self.shared;
        loop {
            let is_noted = self.fragments.shelf.note_full_archive(self.seat.key()).await.is_some();
            tasks.sleep(if is_noted { config.scrub_pause } else { ERROR_PAUSE }).await;
        }
    }

    /// A state that is older than a deletion cannot vouch for it, and may need those very ticks. So until
    /// the state has caught up with history, the archive's own note says which ticks are in fragments.
    /// Nothing is pledged, deleted or told to a leaver on that word.
    async fn presume_while_behind(&self) -> Option<()> {
        let Shared { tasks, inventory, .. } = self.shared;
        let (newest, shelf) = (self.history.newest(), &self.fragments.shelf);
        let end = loop {
            if let Some(noted) = shelf.whole_from().await {
                let end = noted.filter(|&end| end > Tick(1))?;
                if let Some(is_coded) = shelf.has_manifest_for(end - 1).await {
                    break is_coded.then_some(end)?;
                }
            }
            tasks.sleep(ERROR_PAUSE).await;
        };
        // A false note must not name a tick that no state will reach.
        while end > newest && self.fragments.certificate(end - 1).await.is_none() {
            (self.seat.tick() < newest.max(Tick(1))).then_some(())?;
            tasks.sleep(ERROR_PAUSE).await;
        }
        inventory.lock().presumed_end = end;
        while self.seat.tick() < newest.max(end) {
            tasks.sleep(PAUSE).await;
        }
        if let Some(view) = self.seat.view() {
            let terms = view.sharing.terms;
            self.give_up_before(plan::given_up_end(&self.evidence(view)), terms);
        }
        inventory.lock().presumed_end = Tick(0);
        Some(())
    }

    pub async fn view(&self) -> View {
        loop {
            match self.seat.view() {
                Some(view) => return view,
                None => self.shared.tasks.sleep(PAUSE).await,
            }
        }
    }

    /// On the monotonic clock.
    pub fn time_of(&self, ticks: u64) -> Duration {
        Duration::from_millis(ticks.saturating_mul(self.shared.config.founding.tick_ms.into()))
    }

    /// The time between two rounds: a minute on the usual terms.
    pub fn beat(&self, terms: Terms) -> Duration {
        self.time_of((terms.day_ticks / 1_440).min(terms.chapter_ticks / 4).max(4).into())
    }

    pub async fn rest(&self, beats: u32) {
        let beat = self.beat(self.view().await.sharing.terms);
        self.shared.tasks.sleep(beats * beat).await;
    }

    pub fn whole_from(&self, terms: Terms) -> u32 {
        terms.chapter_of(*self.whole_from.lock())
    }

    /// Enough to plan by. It lets nothing be deleted until [`Self::round`] has added what only it knows.
    pub fn evidence(&self, view: View) -> Evidence {
        let View { tick, sharing, limits, seat, pledges, .. } = view;
        let holdings = pledges.iter().flatten().flat_map(|pledge| &pledge.value.holdings);
        let heads = BTreeSet::from_iter(holdings.map(|holding| holding.head)).into_iter();
        let known_heads = heads.filter_map(|head| {
            match self.fragments.shelf.first_unknown(head, sharing.terms) {
                Some(unknown) => (unknown != head).then(|| (head, unknown.chapter + 1)),
                None => Some((head, 0)),
            }
        });
        let (now, day) = (self.shared.tasks.now(), self.time_of(sharing.terms.days(1)));
        let failures = self.failures.lock();
        let failing = failures.iter().filter(|(_, failure)| now - failure.since >= day);
        Evidence {
            tick,
            sharing,
            limits,
            seat,
            known_heads: known_heads.collect(),
            pledges,
            failing: failing.map(|(&seat, _)| seat).collect(),
            has_error: self.error().is_some(),
            is_full_archive: *self.is_full_archive.lock(),
            signed: None,
            is_live: false,
            rehearsed_end: 0,
            paced_end: 0,
        }
    }

    fn error(&self) -> Option<String> {
        let fork = self.shared.fork.borrow().as_ref().map(|_| "history has met a fork".into());
        let disputed = self.coded.lock().iter().find(|(_, agrees)| !**agrees).map(|(chapter, _)| {
            format!(
                "chapter {chapter} has two different manifests. If you copied files into its folder \
                 under fragments/, move that folder away and restart; otherwise report a bug"
            )
        });
        let of_archive = self.shared.inventory.lock().archive_error.clone();
        fork.or(disputed).or(self.fragments.shelf.error()).or(of_archive)
    }

    /// The earlier ticks are read from fragments where no whole copy is here. This deletes nothing.
    fn set_whole_from(&self, tick: Tick) {
        if std::mem::replace(&mut *self.whole_from.lock(), tick) != tick {
            // First, so that no leaver is told of these ticks without a look at the pledges.
            self.fragments.status.lock().get_or_insert_default().whole_from = tick;
            let mut coded = Ranges::default();
            if tick > Tick(1) {
                coded.insert(Tick(1)..tick);
            }
            self.shared.inventory.lock().coded = coded;
        }
    }

    fn give_up_before(&self, chapter: u32, terms: Terms) {
        self.set_whole_from(terms.first_tick(chapter.max(self.whole_from(terms))));
    }

    async fn round(&self, rounds: &mut Rounds) {
        let View { tick, sharing: Sharing { terms, .. }, .. } = self.view().await;
        let had_error = self.fragments.shelf.error().is_some();
        if had_error || tick.since(rounds.listed_in) >= terms.days(1) / 2 {
            rounds.listed_in = tick;
            self.fragments.shelf.list_all().await;
        }
        let is_owner = self.claim_archive().await.is_some();
        // After an error, nothing is deleted in this round.
        let is_noted = self.fragments.shelf.is_full_archive(self.seat.key()).await == Some(true);
        *self.is_full_archive.lock() |= is_noted;
        let (view, now) = (self.view().await, self.shared.tasks.now());
        let is_live = view.is_current && view.tick > std::mem::replace(&mut rounds.tick, view.tick);
        let evidence = self.evidence(view);
        self.shared.inventory.lock().refills_coded =
            evidence.is_full_archive || !evidence.limits.has_enough_seats;
        self.give_up_before(plan::given_up_end(&evidence), terms);

        let next = self.next_whole_chapter(rounds, terms);
        let is_due = now - rounds.paced_at >= self.time_of(u64::from(terms.chapter_ticks) / 2);
        let evidence = Evidence {
            signed: rounds.signed.clone(),
            is_live,
            has_error: evidence.has_error || had_error,
            rehearsed_end: next + u32::from(*self.rehearsed.lock() == Some(next)),
            paced_end: next + u32::from(is_due),
            ..evidence
        };
        let kept = self.delete_chapters(&evidence, next, rounds).await;
        self.delete_fragments(&evidence).await;
        self.pledge(&evidence, is_owner, rounds);
        self.report(&evidence, kept);
    }

    /// The first chapter that has still to go, and so waits for its rehearsal and for the pace.
    fn next_whole_chapter(&self, rounds: &Rounds, terms: Terms) -> u32 {
        let (whole_from, inventory) = (self.whole_from(terms), self.shared.inventory.lock());
        match inventory.archived.first_from(terms.first_tick(rounds.let_go_end)) {
            _ if !inventory.listed => rounds.let_go_end,
            Some(tick) => terms.chapter_of(tick).min(whole_from),
            None => whole_from,
        }
    }

    /// Two seats in one archive would lose their fragments together, and delete each other's.
    async fn claim_archive(&self) -> Option<()> {
        let (View { seat, keys, .. }, shelf) = (self.view().await, &self.fragments.shelf);
        let (own, owner) = (keys[usize::from(seat?)], shelf.owner().await?);
        let other = keys.iter().position(|&key| key != own && Some(key) == owner);
        *self.is_intruder.lock() = other.is_some();
        let Some(other) = other else {
            return if owner == Some(own) { Some(()) } else { shelf.put_owner(own).await };
        };
        shelf.note_error(format!(
            "this archive is that of seat {other}; give each seat its own `archive`, or if it is a \
             copy, remove fragments/owner.*.note"
        ));
        None
    }

    /// Says why the first chapter that stays does so, unless that takes only a moment.
    async fn delete_chapters(
        &self,
        evidence: &Evidence,
        next: u32,
        rounds: &mut Rounds,
    ) -> Option<Keep> {
        let (terms, shelf) = (evidence.sharing.terms, &self.fragments.shelf);
        let kept = |chapter| Some((chapter, rules::verdict(evidence, chapter, Held::Whole).err()?));
        let (mut end, mut why) =
            (rounds.deleted_end..).find_map(kept).expect("the newest chapter is young");
        if end > next && !watch::can_be_restored(self, terms, next, |_, _| true).await {
            *self.rehearsed.lock() = None;
            (end, why) = (next.max(rounds.deleted_end), Keep::Unrehearsed);
        }
        if end > rounds.let_go_end {
            let whole_from = terms.first_tick(end.max(self.whole_from(terms)));
            let Some(()) = shelf.put_whole_from(whole_from).await else { return Some(Keep::Error) };
            rounds.let_go_end = end;
            self.give_up_before(end, terms);
        }
        if end > next {
            let (last, slack) = (terms.last_tick(next).0, evidence.slack(next));
            tracing::info!(last, slack, "giving up a whole chapter, which the seats have pledged");
            rounds.paced_at = self.shared.tasks.now();
        }
        // What is still in the log may yet reach the archive, and is judged again then.
        let logged = self.shared.log.lock().places.keys().next().map(|&it| terms.chapter_of(it));
        match self
            .history
            .drop_whole(terms.first_tick(rounds.deleted_end)..terms.first_tick(end))
            .await
        {
            Ok(()) => rounds.deleted_end = logged.map_or(end, |logged| logged.min(end)),
            Err(error) => shelf.note_error(error.to_string()),
        }
        if why == Keep::Unrehearsed {
            self.rehearsal_wanted.notify_one();
            return (self.to_rehearse.lock().replace(end) == Some(end)).then_some(why);
        }
        (why != Keep::PledgeOnItsWay).then_some(why)
    }

    async fn delete_fragments(&self, evidence: &Evidence) -> Option<()> {
        let (terms, shelf) = (evidence.sharing.terms, &self.fragments.shelf);
        let (stock, began_at) = (shelf.stock(terms), self.shared.tasks.now());
        let plan = Plan::new(evidence, &stock, self.whole_from(terms))?;
        for first in shelf.chapters() {
            let chapter = terms.chapter_of(first);
            let stays = |code, number| plan.keeps(chapter, code, number);
            let may_go = |name: &Name| {
                matches!(*name, Name::Fragment(code, number, _) if !stays(code, number)
                    && rules::verdict(evidence, chapter, Held::Fragment(code, number)).is_ok())
            };
            let spare =
                Vec::from_iter(shelf.files(first).into_iter().map(|it| it.0).filter(may_go));
            // The evidence must not grow old, however much there is to delete.
            let is_fresh = || self.shared.tasks.now() - began_at < self.beat(terms);
            if spare.is_empty()
                || !(is_fresh() && watch::can_be_restored(self, terms, chapter, stays).await)
            {
                continue;
            }
            for name in spare {
                (is_fresh() && self.error().is_none()).then_some(())?;
                shelf.delete(first, name).await?;
            }
        }
        Some(())
    }

    /// After each listing, and whenever what the seat holds has changed.
    fn pledge(&self, evidence: &Evidence, is_owner: bool, rounds: &mut Rounds) -> Option<()> {
        let (terms, shelf, seat) = (evidence.sharing.terms, &self.fragments.shelf, evidence.seat?);
        let stock = if is_owner { shelf.stock(terms) } else { Default::default() };
        let plan = Plan::new(evidence, &stock, self.whole_from(terms))?;
        // Until a wiped seat has its manifests back, it names those that it knows to be true.
        let mut heads = plan::true_heads(evidence);
        heads.extend(shelf.heads(terms, plan::pledged_end(evidence)));
        // Not the archive's note, which nobody has vouched for.
        let whole_from = rounds.let_go_end.max(plan::given_up_end(evidence));
        let nonce = Pledge::nonce_from(self.seat.upgrade(), self.shared.salt);
        let pledge = Pledge { nonce, whole_from, holdings: plan.holdings(&heads) };
        let stands = match evidence.own_pledge() {
            Some((_, signed)) => *signed == pledge && rounds.signed_in >= rounds.listed_in,
            None => rounds.signed.is_some() && evidence.tick.since(rounds.signed_in) < AGAIN_TICKS,
        };
        if evidence.is_live && !stands {
            let last = evidence.pledges[usize::from(seat)].as_ref();
            let sequence = last.map_or(0, |last| last.sequence + 1);
            self.seat.pledge(seat, evidence.tick, sequence, pledge.clone());
            (rounds.signed, rounds.signed_in) = (Some((sequence, pledge)), evidence.tick);
        }
        Some(())
    }

    /// Without `kept`, the last reason stands.
    fn report(&self, evidence: &Evidence, kept: Option<Keep>) {
        let Sharing { terms, first_tick } = evidence.sharing;
        let (stock, whole_from) = (self.fragments.shelf.stock(terms), self.whole_from(terms));
        let shared = 0..whole_from.max(plan::given_up_end(evidence));
        let slacks = shared.map(|chapter| (terms.first_tick(chapter), evidence.slack(chapter)));
        let mut status = SharingStatus {
            tick: evidence.tick,
            deletes_from: (first_tick < Tick::MAX).then_some(first_tick),
            whole_from: terms.first_tick(whole_from),
            thinnest: slacks.min_by_key(|&(_, slack)| slack),
            slack_needed: evidence.limits.slack,
            lacking_chapters: Plan::new(evidence, &stock, whole_from)
                .map_or(0, |it| it.missing().len()),
            failing_seats: evidence.failing.clone(),
            is_full_archive: evidence.is_full_archive,
            kept_because: None,
            error: self.error(),
        };
        let last = &mut *self.fragments.status.lock();
        status.kept_because = match kept {
            None => last.take().and_then(|last| last.kept_because),
            Some(why @ (Keep::Error | Keep::NoFragment | Keep::Thin | Keep::Unrehearsed)) => {
                Some(why.to_string())
            }
            Some(_) => None,
        };
        *last = Some(status);
    }
}
