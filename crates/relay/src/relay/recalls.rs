//! Receipts in ticks that the relay does not hold, which streams want after a gap.
//!
//! The relay [sweeps](Sweeps) the wanted ticks as history does, and asks for each with all citizens who wait for it.
//! So the witness rebuilds a tick once in a sweep, and has a few of the relay's requests at a time whatever streams do.
//! A search gets no proof for a tick without receipts, since its player would not be sent that.

use super::Relay;
use crate::{
    wire::{Ids, Recalled, Request, rising},
    work::on,
};
use futures::{StreamExt, future::join_all, stream};
use hollowmere_gateway::{Lookup, OwnPast, Proofs, Searched, Sender, Ticks, json};
use hollowmere_history::sweeps::{Age, Reader, Sweeps};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{Certified, EntityId, ReceiptsProof, Tick, decode};
use parking_lot::Mutex;
use std::{collections::VecDeque, pin::pin, time::Duration};
use tokio::sync::{Notify, oneshot};

/// For each [`Age`]. A stream must name more ticks ahead than this, or the sweep leaves it behind.
pub const REQUESTS_MAX: usize = 8;
const REQUEST_IDS_MAX: usize = 256;
/// A tick may wait for a whole sweep of the witness's history.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(250);
const CERTIFICATES_MAX: usize = 1_024;
/// A witness that has not answered a search may be too old for it, and is asked for all proofs for so long.
const PLAIN_TIME: Duration = Duration::from_secs(60);

type Past = (Certified, ReceiptsProof);
/// Is sent `None` if it searches, and the citizen has no receipts.
type Waiter = Reader<Wish, Option<Past>>;

#[derive(Clone, Copy)]
struct Wish {
    citizen: EntityId,
    is_search: bool,
}

#[derive(Default)]
pub struct Recalls {
    sweeps: Mutex<Sweeps<Wish, Option<Past>>>,
    plain_until: Mutex<Instant>,
    pushed: Notify,
    /// The last that were checked, since a check takes a millisecond.
    certificates: Mutex<VecDeque<Certified>>,
}

impl Recalls {
    fn push(&self, tick: Tick, readers: impl IntoIterator<Item = Waiter>) {
        let mut sweeps = self.sweeps.lock();
        readers.into_iter().for_each(|reader| sweeps.push(tick, reader));
        self.pushed.notify_waiters();
    }
}

impl Relay {
    /// `None` only if the witness has answered without the tick. Until it answers, this waits.
    pub(super) async fn read_past(
        &self,
        tick: Tick,
        citizen: Option<EntityId>,
        sender: &Sender,
    ) -> Option<OwnPast> {
        if let Some(citizen) = citizen
            && let Some(past) = self.read_held(tick, citizen, sender).await
        {
            return Some(past);
        }
        let wish = Wish { citizen: citizen.unwrap_or(0), is_search: false };
        let (certified, receipts) = self.await_sweep(tick, wish, sender).await??;
        Some(match citizen {
            Some(_) => OwnPast::with_receipts(certified, receipts),
            None => OwnPast::without_receipts(certified),
        })
    }

    pub(super) async fn search_past(
        &self,
        tick: Tick,
        citizen: EntityId,
        sender: &Sender,
    ) -> Searched {
        if let Some(past) = self.read_held(tick, citizen, sender).await {
            return Searched::Read(Some(past));
        }
        match self.await_sweep(tick, Wish { citizen, is_search: true }, sender).await {
            Some(None) => Searched::Nothing,
            past => Searched::Read(past.flatten().map(|it| OwnPast::with_receipts(it.0, it.1))),
        }
    }

    /// `None` if nobody has the tick.
    async fn await_sweep(&self, tick: Tick, wish: Wish, sender: &Sender) -> Option<Option<Past>> {
        let (answered, answer) = oneshot::channel();
        self.recalls.push(tick, [(wish, answered)]);
        match answer.await {
            Ok(past) => Some(past),
            Err(_) => self.read_at_follower(tick, wish.citizen, sender).await.map(Some),
        }
    }

    async fn read_held(&self, tick: Tick, citizen: EntityId, sender: &Sender) -> Option<OwnPast> {
        let newest = self.held().newest_tick().filter(|_| self.held().shown(tick).is_some())?;
        // The stream will want the later ticks next.
        let ids = [citizen];
        join_all(tick.through(newest).map(|tick| self.fetch(tick, &ids, sender))).await;
        let held = self.held();
        let shown = held.shown(tick).filter(|shown| shown.knows(citizen))?;
        let (receipts, proof) = shown.changes()?.receipts(citizen);
        let receipts = ReceiptsProof { receipts: receipts.to_vec(), proof };
        Some(OwnPast::with_receipts(shown.certified().clone(), receipts))
    }

    /// A follower may keep what its witness has lost.
    async fn read_at_follower(&self, tick: Tick, id: EntityId, sender: &Sender) -> Option<Past> {
        let lookup = Lookup::get(format!("/v1/ticks/{tick}/receipts/{id}"));
        let _turn = self.rooms.for_lookup(&lookup, sender).await?;
        let answer = self.line.ask_follower(&lookup).await?;
        let json::Receipts { certificate, proof, .. } =
            serde_json::from_slice(&answer.body).ok()?;
        let answer = (certificate, vec![decode(&proof).ok()?]);
        let (certified, mut proofs) = self.check(tick, vec![id], answer).await?;
        Some((certified, proofs.pop()?))
    }

    pub(super) async fn serve_recalls(&self) {
        futures::join!(self.sweep(Age::Recent), self.sweep(Age::Old));
    }

    async fn sweep(&self, age: Age) {
        let ticks = stream::repeat(age).then(|age| self.next_wanted(age)).boxed();
        let requests = ticks.flat_map(|(tick, mut readers)| {
            stream::iter(std::iter::from_fn(move || {
                let part = readers.split_off(readers.len().saturating_sub(REQUEST_IDS_MAX));
                (!part.is_empty()).then_some((tick, part))
            }))
        });
        requests.for_each_concurrent(REQUESTS_MAX, |it| async { _ = self.recall(it).await }).await;
    }

    async fn next_wanted(&self, age: Age) -> (Tick, Vec<Waiter>) {
        let mut newest_seen = self.held.subscribe();
        loop {
            let pushed = pin!(self.recalls.pushed.notified());
            let newest = newest_seen.borrow_and_update().newest_tick().unwrap_or_default();
            {
                let mut sweeps = self.recalls.sweeps.lock();
                if let Some(tick) = sweeps.advance(age, newest, &[]) {
                    return (tick, sweeps.take(tick));
                }
            }
            // A new tick makes another one old.
            futures::future::select(pushed, pin!(newest_seen.changed())).await;
        }
    }

    /// Drops the readers if the witness lacks the tick.
    async fn recall(&self, (tick, readers): (Tick, Vec<Waiter>)) -> Option<()> {
        let may_search = self.clock.now() >= *self.recalls.plain_until.lock();
        let citizens = |is_search| {
            let wishes = readers.iter().filter(|it| (it.0.is_search && may_search) == is_search);
            rising(wishes.map(|it| it.0.citizen))
        };
        let Some(answer) = self.ask_for_receipts(tick, citizens(false), citizens(true)).await
        else {
            self.clock.sleep(PAUSE).await;
            self.recalls.push(tick, readers);
            return None;
        };
        let proved = match answer? {
            Some((ids, recalled)) => {
                let ids = self.unless_false(ids.read())?;
                Some((self.unless_false(self.check(tick, ids.clone(), recalled).await)?, ids))
            }
            None => None,
        };
        for (Wish { citizen, is_search }, answered) in readers {
            let past = proved.as_ref().and_then(|((certified, proofs), ids)| {
                Some((certified.clone(), proofs[ids.binary_search(&citizen).ok()?].clone()))
            });
            if past.is_some() || is_search {
                let _ = answered.send(past);
            }
        }
        Some(())
    }

    /// The answer to a [`Request::Search`], unless the witness is silent.
    async fn ask_for_receipts(
        &self,
        tick: Tick,
        citizens: Vec<EntityId>,
        searched: Vec<EntityId>,
    ) -> Option<Option<Option<(Ids, Recalled)>>> {
        let ids = Ids::new(&citizens);
        if searched.is_empty() {
            let answer: Option<Recalled> =
                self.ask(Request::Receipts { tick, ids }, PATIENCE).await?;
            return Some(answer.map(|recalled| Some((Ids::new(&citizens), recalled))));
        }
        let request = Request::Search { tick, ids, searched: Ids::new(&searched) };
        let answer = self.ask(request, PATIENCE).await;
        if answer.is_none() && self.line.is_linked() {
            *self.recalls.plain_until.lock() = self.clock.now() + PLAIN_TIME;
        }
        answer
    }

    /// `None` unless these are the tick's certificate, and a true proof for each of the citizens.
    async fn check(
        &self,
        tick: Tick,
        citizens: Vec<EntityId>,
        (certificate, proofs): Recalled,
    ) -> Option<(Certified, Vec<ReceiptsProof>)> {
        let known = self.recalls.certificates.lock().iter().rfind(|it| it.tick() == tick).cloned();
        let (is_known, founding) = (known.is_some(), self.founding.clone());
        let check = move || {
            let certified = known.or_else(|| certificate.verify(&founding).ok())?;
            let holds =
                |(proof, &id): (&ReceiptsProof, _)| proof.verify(id, &certified.header).is_ok();
            let is_true = proofs.len() == citizens.len() && proofs.iter().zip(&citizens).all(holds);
            (is_true && certified.tick() == tick).then_some((certified, proofs))
        };
        let (certified, proofs) = on(&self.workers.errands, check).await?;
        let mut known = self.recalls.certificates.lock();
        known.extend((!is_known).then(|| certified.clone()));
        if known.len() > CERTIFICATES_MAX {
            known.pop_front();
        }
        Some((certified, proofs))
    }
}
