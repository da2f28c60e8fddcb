//! Questions that need the state or history, neither of which a relay has.
//!
//! Streams that have missed the last minutes want the same few ticks, so those go to the witness in batches. Anything else
//! is one HTTP request: history is asked of a follower first, and the rest of the witness, in its player's name.

use super::{
    PATIENCE, Relay,
    fetches::{by_tick, rising},
};
use crate::{
    Topic,
    wire::{Ids, Request},
    work::{on, within},
};
use futures::{StreamExt, future::join_all};
use hollowmere_gateway::{Lookup, LookupAnswer, Origin, OwnPast, Proofs, Sender, Ticks, json};
use hollowmere_history::SWEPT_TICKS;
use hollowmere_protocol::{
    Certificate, Certified, EntityId, ReceiptsProof, Tick, api::Reason, decode, encode,
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, net::IpAddr, time::Duration};
use tokio::sync::oneshot;

const BATCH_IDS: u64 = 256;
const BATCH_GAP: Duration = Duration::from_millis(5);
const BATCHES_MAX: usize = 4;
/// Lookups and pages that are on their way. So many leave half of the link's streams to ticks and actions.
const TURNS_MAX: usize = 400;
/// A fate can take a hundred ticks of history.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(60);
const GATEWAYS_GAP: Duration = Duration::from_secs(30);
const CERTIFICATES_MAX: usize = 1_024;
/// What a follower answers as well as a witness does.
const HISTORY_PATHS: [&str; 5] =
    ["/v1/ticks/", "/v1/fate/", "/v1/index", "/v1/peer/history", "/v1/peer/snapshot"];

pub struct Recall {
    tick: Tick,
    citizen: EntityId,
    /// Dropped if the witness gives nothing.
    answered: oneshot::Sender<(Certified, ReceiptsProof)>,
}

/// Is sent what ends the turn when it is dropped.
pub type Turn = oneshot::Sender<oneshot::Sender<()>>;

/// The newest that were checked for history's sake, since a check takes a millisecond.
#[derive(Default)]
pub struct Certificates(Mutex<BTreeMap<Tick, Certified>>);

impl Relay {
    pub(super) async fn read_past(
        &self,
        tick: Tick,
        citizen: Option<EntityId>,
        sender: &Sender,
    ) -> Option<OwnPast> {
        let newest = self.held().newest_tick()?;
        if let Some(citizen) = citizen.filter(|_| self.held().shown(tick).is_some()) {
            // The stream will want the later ticks next.
            let ids = [citizen];
            join_all(tick.through(newest).map(|tick| self.fetch(tick, &ids, sender))).await;
            if let Some(shown) = self.held().shown(tick).filter(|shown| shown.knows(citizen))
                && let Some((receipts, proof)) = shown.changes().map(|it| it.receipts(citizen))
            {
                let receipts = ReceiptsProof { receipts: receipts.to_vec(), proof };
                return Some(OwnPast::with_receipts(shown.certified().clone(), receipts));
            }
        }
        let (certified, receipts) = if newest.since(tick) <= SWEPT_TICKS {
            let (answered, answer) = oneshot::channel();
            self.recalls.push(
                sender.path(),
                1,
                Recall { tick, citizen: citizen.unwrap_or(0), answered },
            );
            answer.await.ok()?
        } else {
            self.read_old(tick, citizen.unwrap_or(0), sender).await?
        };
        Some(match citizen {
            Some(_) => OwnPast::with_receipts(certified, receipts),
            None => OwnPast::without_receipts(certified),
        })
    }

    pub(super) async fn serve_recalls(&self) {
        let serve = |mut batch: Vec<Recall>| async {
            batch.retain(|recall| !recall.answered.is_closed());
            let ticks = futures::stream::iter(by_tick(batch, |it| it.tick));
            ticks.for_each_concurrent(16, |it| async { _ = self.recall_all(it).await }).await;
        };
        let batches = self.recalls.batches(BATCH_IDS, BATCH_GAP, &*self.clock);
        batches.for_each_concurrent(BATCHES_MAX, serve).await;
    }

    async fn recall_all(&self, (tick, recalls): (Tick, Vec<Recall>)) -> Option<()> {
        let ids = rising(recalls.iter().map(|recall| recall.citizen));
        let answer: Option<_> =
            self.ask(Request::Receipts { tick, ids: Ids::new(&ids) }, PATIENCE).await?;
        let (certified, proofs) =
            self.unless_false(self.check(tick, ids.clone(), answer?).await)?;
        for Recall { citizen, answered, .. } in recalls {
            let _ = answered
                .send((certified.clone(), proofs[ids.binary_search(&citizen).ok()?].clone()));
        }
        Some(())
    }

    async fn read_old(
        &self,
        tick: Tick,
        citizen: EntityId,
        sender: &Sender,
    ) -> Option<(Certified, ReceiptsProof)> {
        let lookup = Lookup::get(format!("/v1/ticks/{tick}/receipts/{citizen}"));
        let read = |answer: Option<LookupAnswer>| async move {
            let json::Receipts { certificate, proof, .. } =
                serde_json::from_slice(&answer?.body).ok()?;
            let answer = (certificate, vec![decode(&proof).ok()?]);
            let (certified, mut proofs) = self.check(tick, vec![citizen], answer).await?;
            Some((certified, proofs.pop()?))
        };
        let _turn = self.take_turn(sender).await?;
        match read(self.line.ask_follower(&lookup).await).await {
            Some(past) => Some(past),
            None => read(self.ask_witness(&lookup, sender.origin).await.ok()).await,
        }
    }

    /// `None` unless these are the tick's certificate, and a true proof for each of the citizens.
    async fn check(
        &self,
        tick: Tick,
        citizens: Vec<EntityId>,
        (certificate, proofs): (Certificate, Vec<ReceiptsProof>),
    ) -> Option<(Certified, Vec<ReceiptsProof>)> {
        let (known, founding) =
            (self.certificates.0.lock().get(&tick).cloned(), self.founding.clone());
        let check = move || {
            let certified = known.or_else(|| certificate.verify(&founding).ok())?;
            let holds =
                |(proof, &id): (&ReceiptsProof, _)| proof.verify(id, &certified.header).is_ok();
            let is_true = proofs.len() == citizens.len() && proofs.iter().zip(&citizens).all(holds);
            (is_true && certified.tick() == tick).then_some((certified, proofs))
        };
        let (certified, proofs) = on(&self.workers.errands, check).await?;
        let mut known = self.certificates.0.lock();
        known.insert(tick, certified.clone());
        if known.len() > CERTIFICATES_MAX {
            known.pop_first();
        }
        Some((certified, proofs))
    }

    pub(super) async fn look_up(
        &self,
        lookup: Lookup,
        sender: &Sender,
    ) -> Result<LookupAnswer, Reason> {
        let _turn = self.take_turn(sender).await.ok_or(Reason::Busy)?;
        self.counters.lock().lookups += 1;
        if HISTORY_PATHS.iter().any(|path| lookup.path.starts_with(path))
            && let Some(answer) = self.line.ask_follower(&lookup).await
            && answer.status == 200
            && !answer.body.is_empty()
        {
            return Ok(answer);
        }
        self.ask_witness(&lookup, sender.origin).await
    }

    async fn ask_witness(&self, lookup: &Lookup, origin: Origin) -> Result<LookupAnswer, Reason> {
        let answer = self.line.ask(Topic::Lookup, encode(&(origin, lookup)).into());
        let answer = within(&*self.clock, LOOKUP_PATIENCE, answer).await.flatten();
        answer.and_then(|answer| decode(&answer).ok()).unwrap_or(Err(Reason::NotReady))
    }

    /// So a relay needs no address list, and players still find other doors while its witness is down.
    pub(super) async fn learn_gateways(&self) {
        let (lookup, origin) = (Lookup::get("/v1/status".into()), IpAddr::from([0; 4]).into());
        loop {
            self.witness_tick_from(Tick(0)).await;
            let answer = self.ask_witness(&lookup, origin).await.ok();
            let status =
                answer.and_then(|it| serde_json::from_slice::<json::Status>(&it.body).ok());
            let pause = status.map_or(Duration::from_secs(1), |status| {
                *self.gateways.lock() = status.gateways;
                GATEWAYS_GAP
            });
            self.clock.sleep(pause).await;
        }
    }

    /// The turn lasts until the result is dropped. `None` if too many wait.
    pub(super) async fn take_turn(&self, sender: &Sender) -> Option<oneshot::Sender<()>> {
        let (turn, given) = oneshot::channel();
        self.turns.push(sender.path(), 1, turn);
        given.await.ok()
    }

    pub(super) async fn give_turns(&self) {
        let give = |turns: Vec<Turn>| async {
            for turn in turns {
                let (held, ended) = oneshot::channel();
                drop(turn.send(held));
                let _ = ended.await;
            }
        };
        self.turns
            .batches(1, Duration::ZERO, &*self.clock)
            .for_each_concurrent(TURNS_MAX, give)
            .await;
    }
}
