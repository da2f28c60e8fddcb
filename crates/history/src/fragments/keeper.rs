//! A seat's part in sharing history: it looks at the certified state, deletes what [`rules`] lets go,
//! and pledges what it holds.
//!
//! Only this loop pledges and deletes, one step after another. So nothing is pledged between a verdict
//! and its deletion. Other tasks only add files, or find them damaged.

use super::{
    Fragments, make,
    plan::{self, Plan},
    rules::{self, Evidence, Held, Keep, Limits},
    shelf::Name,
    watch::{self, Failure},
};
use crate::{History, Shared};
use futures::future::join4;
use hollowmere_host::time::Instant;
use hollowmere_protocol::{
    Tick, WitnessId,
    pledge::{Pledge, Recorded, Sharing, Terms},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

const PAUSE: Duration = Duration::from_secs(1);
/// A pledge that is not certified after so many ticks is signed anew.
const AGAIN_TICKS: u64 = 12;

/// What the keeper needs of its witness.
pub trait Seat: Send + Sync {
    /// The newest certified state. `None` without one, and until the world has chosen to share.
    fn view(&self) -> Option<View>;
    /// Signs a pledge for the ticks after `tick`, and hands it in. It may be lost.
    fn pledge(&self, seat: WitnessId, tick: Tick, sequence: u64, pledge: Pledge);
    fn leisure(&self) -> Leisure;
}

/// Runs blocking work on cores that ticks do not need, and returns when it is done.
pub type Leisure = Box<dyn FnOnce(&mut (dyn FnMut() + Send)) + Send>;

#[derive(Clone, Debug)]
pub struct View {
    pub tick: Tick,
    pub sharing: Sharing,
    pub limits: Limits,
    pub seat: Option<WitnessId>,
    /// For each seat, the pledge of its present holder.
    pub pledges: Vec<Option<Recorded<Pledge>>>,
    /// Whether the witness has caught up, and holds a lease.
    pub is_current: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharingStatus {
    /// The tick of the state from which these figures come, or 0 before there is one.
    pub tick: Tick,
    /// From which tick on whole chapters may be deleted. `None` after a vote to stop.
    pub deletes_from: Option<Tick>,
    /// Only full archives keep the ticks before this one whole.
    pub whole_from: Tick,
    /// The first tick and the slack of the thinnest chapter that seats have given up, if they have any.
    pub thinnest: Option<(Tick, i32)>,
    pub slack_needed: i32,
    /// The chapters of which this seat lacks a fragment that it should hold.
    pub lacking_chapters: usize,
    /// The seats that have failed this witness's challenges for a day.
    pub failing_seats: Vec<WitnessId>,
    /// Why the next whole chapter stays, if it is old enough to go.
    pub kept_because: Option<String>,
    pub error: Option<String>,
}

impl SharingStatus {
    /// Whether the pledges in a state of this tick or a later one leave every shared chapter its slack.
    pub fn is_safe_since(&self, tick: Tick) -> bool {
        self.tick >= tick && self.thinnest.is_none_or(|(_, slack)| slack >= self.slack_needed)
    }
}

pub(super) struct Keeper<'a> {
    pub history: &'a History,
    pub shared: &'a Shared,
    pub fragments: &'a Fragments,
    pub seat: &'a dyn Seat,
    pub failures: Mutex<BTreeMap<WitnessId, Failure>>,
    is_full_archive: bool,
    whole_from: Mutex<Tick>,
}

/// What the loop remembers from one round to the next.
struct Rounds {
    signed: Option<(u64, Pledge)>,
    signed_in: Tick,
    /// The tick of the round before.
    tick: Tick,
    listed_in: Tick,
    /// The whole copies of the chapters before this one were deleted since the start.
    deleted_end: u32,
    rehearsed_end: u32,
    /// When the node started, or last gave up a chapter.
    paced_at: Instant,
}

impl History {
    /// Codes, pledges, repairs and deletes, once the world has chosen to share. A full archive does all of
    /// that too, but gives up no whole chapter. Call this once.
    pub async fn share(&self, seat: &dyn Seat, is_full_archive: bool) -> Infallible {
        let (shared, fragments) = (&*self.shared, &*self.shared.fragments);
        self.read_coded_from(shared.fragments.clone());
        let (failures, whole_from) = (Mutex::default(), Mutex::new(Tick(1)));
        let keeper =
            Keeper { history: self, shared, fragments, seat, failures, is_full_archive, whole_from };
        shared.inventory.lock().refills_coded = is_full_archive;
        // After an error, the pledges in the state tell the same a little later.
        if let Some(tick) = fragments.shelf.whole_from().await {
            keeper.give_up_before(tick);
        }
        let tick = keeper.view().await.tick;
        fragments.shelf.list_all().await;
        let mut rounds = Rounds { signed: None, signed_in: tick, tick, listed_in: tick, deleted_end: 0, rehearsed_end: 0, paced_at: shared.tasks.now() };
        let keep = async {
            loop {
                keeper.round(&mut rounds).await;
                keeper.rest(1).await;
            }
        };
        join4(keep, make::run(&keeper), watch::challenge(&keeper), watch::scrub(&keeper)).await.0
    }

    /// `None` unless this node shares history.
    pub fn sharing_status(&self) -> Option<SharingStatus> {
        self.shared.fragments.status.lock().clone()
    }
}

impl Keeper<'_> {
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
            is_full_archive: self.is_full_archive,
            signed: None,
            is_live: false,
            rehearsed_end: 0,
            paced_end: 0,
        }
    }

    fn error(&self) -> Option<String> {
        let fork = self.shared.fork.borrow().as_ref().map(|_| "history has met a fork".into());
        fork.or(self.fragments.shelf.error()).or(self.shared.inventory.lock().archive_error.clone())
    }

    /// The earlier ticks are read from fragments where no whole copy is here. This deletes nothing.
    fn give_up_before(&self, tick: Tick) {
        let whole_from = &mut *self.whole_from.lock();
        if tick > *whole_from {
            // First, so that no leaver is told of these ticks without a look at the pledges.
            self.fragments.status.lock().get_or_insert_default().whole_from = tick;
            self.history.mark_coded(Tick(1)..tick);
            *whole_from = tick;
        }
    }

    async fn round(&self, rounds: &mut Rounds) {
        let View { tick, sharing: Sharing { terms, .. }, .. } = self.view().await;
        if tick.since(rounds.listed_in) >= terms.days(1) / 2 || self.fragments.shelf.error().is_some() {
            rounds.listed_in = tick;
            self.fragments.shelf.list_all().await;
        }
        let is_owner = self.claim_archive().await.is_some();
        let (view, now) = (self.view().await, self.shared.tasks.now());
        let is_live = view.is_current && view.tick > rounds.tick;
        rounds.tick = view.tick;
        self.shared.inventory.lock().refills_coded = self.is_full_archive || !view.limits.has_enough_seats;
        let mut evidence = Evidence { signed: rounds.signed.clone(), is_live, ..self.evidence(view) };
        self.report(&evidence, None);
        self.give_up_before(terms.first_tick(plan::given_up_end(&evidence)));
        let is_due = now - rounds.paced_at >= self.time_of(u64::from(terms.chapter_ticks) / 2);
        evidence.paced_end = self.whole_from(terms) + u32::from(is_due);
        evidence.rehearsed_end = rounds.rehearsed_end;

        let kept = self.delete_chapters(&evidence, rounds).await;
        self.delete_fragments(&evidence).await;
        self.pledge(&evidence, is_owner, rounds);
        let is_rehearsed = self.rehearse(&evidence, rounds).await.is_some();
        self.report(&evidence, Some(if is_rehearsed && kept == Keep::Unrehearsed { Keep::Pace } else { kept }));
    }

    /// Two seats in one archive would lose their fragments together, and delete each other's.
    async fn claim_archive(&self) -> Option<()> {
        let (View { tick, seat, .. }, shelf) = (self.view().await, &self.fragments.shelf);
        let committee = self.shared.config.founding.committees.at(tick);
        let (own, owner) = (committee.cards().get(usize::from(seat?))?.ed25519, shelf.owner().await?);
        if owner == Some(own) {
            return Some(());
        }
        let Some(other) = owner.and_then(|owner| committee.witness_with(&owner)) else {
            return shelf.put_owner(own).await;
        };
        shelf.note_error(format!(
            "this archive is that of seat {other}; give each seat its own `archive`, or if it is a \
             copy, remove fragments/owner.*.note"
        ));
        None
    }

    /// Reads back the next chapters that nothing else keeps. `None` if one of them fails.
    async fn rehearse(&self, evidence: &Evidence, rounds: &mut Rounds) -> Option<()> {
        let (terms, began_at) = (evidence.sharing.terms, self.shared.tasks.now());
        for chapter in rounds.rehearsed_end..=self.whole_from(terms) {
            if rules::verdict(evidence, chapter, Held::Whole) != Err(Keep::Unrehearsed)
                || self.shared.tasks.now() - began_at > self.beat(terms)
            {
                break;
            }
            let first = terms.first_tick(chapter);
            let is_gone = Some(self.shared.inventory.lock()).is_some_and(|it| {
                it.listed && it.archived.first_from(first).is_none_or(|it| it > terms.last_tick(chapter))
            });
            if chapter >= self.whole_from(terms) || !is_gone {
                watch::rehearse(self, first).await?;
            }
            rounds.rehearsed_end = chapter + 1;
        }
        Some(())
    }

    /// Says why the first chapter that stays does so.
    async fn delete_chapters(&self, evidence: &Evidence, rounds: &mut Rounds) -> Keep {
        let (terms, shelf) = (evidence.sharing.terms, &self.fragments.shelf);
        let kept = |chapter| Some((chapter, rules::verdict(evidence, chapter, Held::Whole).err()?));
        let (end, why) = (rounds.deleted_end..).find_map(kept).expect("the newest chapter is young");
        let ticks = terms.first_tick(rounds.deleted_end)..terms.first_tick(end);
        if ticks.is_empty() {
            return why;
        }
        let whole_from = *self.whole_from.lock();
        if shelf.put_whole_from(ticks.end.max(whole_from)).await.is_none() {
            return Keep::Error;
        }
        if ticks.end > whole_from {
            let (last, slack) = (ticks.end.0 - 1, evidence.slack(end - 1));
            tracing::info!(last, slack, "giving up a whole chapter, which the seats have pledged");
            rounds.paced_at = self.shared.tasks.now();
            self.give_up_before(ticks.end);
        }
        match self.history.drop_whole(ticks).await {
            Ok(()) => rounds.deleted_end = end,
            Err(error) => shelf.note_error(error.to_string()),
        }
        why
    }

    async fn delete_fragments(&self, evidence: &Evidence) -> Option<()> {
        let (terms, shelf) = (evidence.sharing.terms, &self.fragments.shelf);
        let (stock, began_at) = (shelf.stock(terms), self.shared.tasks.now());
        let plan = Plan::new(evidence, &stock, self.whole_from(terms))?;
        for first in shelf.chapters() {
            let chapter = terms.chapter_of(first);
            for (name, ..) in shelf.files(first) {
                if let Name::Fragment(code, number, _) = name
                    && !plan.keeps(chapter, code, number)
                    && rules::verdict(evidence, chapter, Held::Fragment(code, number)).is_ok()
                {
                    // The evidence must not grow old, however much there is to delete.
                    let is_fresh = self.shared.tasks.now() - began_at < self.beat(terms);
                    (is_fresh && self.error().is_none()).then_some(())?;
                    shelf.delete(first, name).await?;
                }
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
        heads.extend(shelf.heads(terms));
        let pledge = plan.pledge(&heads, self.shared.salt);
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
            lacking_chapters: Plan::new(evidence, &stock, whole_from).map_or(0, |it| it.missing().len()),
            failing_seats: evidence.failing.clone(),
            kept_because: None,
            error: self.error(),
        };
        let last = &mut *self.fragments.status.lock();
        status.kept_because = match kept {
            None | Some(Keep::PledgeOnItsWay) => last.take().and_then(|last| last.kept_because),
            Some(why @ (Keep::Error | Keep::NoFragment | Keep::Thin | Keep::Unrehearsed)) => Some(why.to_string()),
            Some(_) => None,
        };
        *last = Some(status);
    }
}
